//! Takeovers wait here while the node has no memory for the changes that they would replay.
//!
//! Those count against the same share as any other changes that await a snapshot, and snapshots free it. A takeover has only
//! a guess of its size until it has read its entries, so it asks twice. It waits only for those that came before it, so the
//! first always goes on, and like a writer it may overfill the share by any amount.

use std::{collections::BTreeMap, sync::Arc};

use host::POLL_EVERY;
use parking_lot::Mutex;

use super::snapshots::Snapshotter;
use crate::shared::{Context, Shared};

/// A change is in memory as it was read, as pages, and as history.
const COPIES: usize = 3;

pub struct Replays {
    shared: Arc<Shared>,
    snapshotter: Arc<Snapshotter>,
    /// Held by the first of those that have yet to be let in.
    line: tokio::sync::Mutex<()>,
    /// What each of the others may take, in the order in which they were let in.
    admitted: Mutex<BTreeMap<u64, usize>>,
}

/// One takeover's memory. It is held until its shard counts for itself.
pub struct Replay<'a> {
    replays: &'a Replays,
    place: Mutex<Option<u64>>,
}

impl Replays {
    pub fn new(cx: &Context, snapshotter: &Arc<Snapshotter>) -> Self {
        Self {
            shared: cx.shared.clone(),
            snapshotter: snapshotter.clone(),
            line: tokio::sync::Mutex::default(),
            admitted: Mutex::default(),
        }
    }

    pub fn begin(&self) -> Replay<'_> {
        Replay { replays: self, place: Mutex::default() }
    }

    /// Takeovers stop where the largest writes do, which leaves the last third of the room above `dirty` to small ones.
    async fn await_room_before(&self, place: u64) {
        let budget = &self.shared.budget;
        let most = budget.dirty + (budget.most_dirty - budget.dirty) / 3 * 2;
        let earlier = || self.admitted.lock().range(..place).map(|(_, bytes)| bytes).sum::<usize>();
        while self.snapshotter.backlog.dirty_bytes_but_for_loads(budget) + earlier() >= most {
            self.snapshotter.host.sleep(POLL_EVERY).await;
        }
    }
}

impl Replay<'_> {
    /// Returns once there is room for changes of this size in all.
    pub async fn make_room(&self, change_bytes: usize) {
        let (replays, bytes) = (self.replays, COPIES * change_bytes);
        let place = *self.place.lock();
        if let Some(place) = place {
            if bytes > replays.admitted.lock()[&place] {
                replays.await_room_before(place).await;
            }
            replays.admitted.lock().insert(place, bytes);
        } else if bytes > 0 {
            let _first = replays.line.lock().await;
            replays.await_room_before(u64::MAX).await;
            let mut admitted = replays.admitted.lock();
            let place = admitted.last_key_value().map_or(0, |(last, _)| last + 1);
            admitted.insert(place, bytes);
            *self.place.lock() = Some(place);
        }
    }
}

impl Drop for Replay<'_> {
    fn drop(&mut self) {
        if let Some(place) = self.place.get_mut() {
            self.replays.admitted.lock().remove(place);
        }
    }
}
