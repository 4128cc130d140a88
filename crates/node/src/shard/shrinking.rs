//! When dirty pages [shrink](pages::Shrunk) to their patches, which spares a snapshot that only memory would ask for.

use std::{cmp::Reverse, sync::Arc};

use host::TICK;

use super::{
    snapshots::Snapshotter,
    state::{Shard, State, Tenure},
};

/// A round takes no more shards than this, so that it ends in a few milliseconds if they are small.
const MOST_AT_ONCE: usize = 256;

/// What it has added since it last shrank. That replays all since its snapshot, so it waits until it has grown by half.
fn likely_gain(state: &State) -> Option<usize> {
    let gain = state.dirty_bytes.saturating_sub(state.shrunk_to_bytes);
    (gain > state.shrunk_to_bytes / 2 && !state.is_loaded).then_some(gain)
}

impl Snapshotter {
    pub async fn keep_shrinking(self: Arc<Self>) {
        loop {
            self.backlog.is_filling.notified().await;
            let waiting = self.backlog.waiting().into_iter();
            let mut gains = Vec::from_iter(waiting.filter_map(|shard| {
                let gain = likely_gain(&shard.state.lock())?;
                Some((gain, shard))
            }));
            gains.sort_by_key(|(gain, _)| Reverse(*gain));
            for (_, shard) in gains.into_iter().take(MOST_AT_ONCE) {
                if self.backlog.dirty_bytes() <= self.backlog.shrinks_above / 4 * 3 {
                    break;
                }
                self.shrink(&shard).await;
            }
            self.host.sleep(TICK).await;
        }
    }

    async fn shrink(&self, shard: &Shard) {
        // A snapshot that is under way may hold only some of a page's patches.
        let Ok(mut archive) = shard.archive.try_lock() else { return };
        shard.advance();
        let (settled, past) = {
            let mut state = shard.state.lock();
            if state.tenure != Tenure::Serving || state.damage.is_some() {
                return;
            }
            (state.history.settled().state.clone(), state.past().clone())
        };
        let shrunk = archive.shrink(&settled, past).await;
        // The pages are freed after the lock.
        let _tip;
        let mut state = shard.state.lock();
        _tip = state.history.tip_state().clone();
        if let Some(shrunk) = shrunk {
            state.history.restate(|image| shrunk.restate(image));
            state.shrunk = Some(Box::new(shrunk));
        }
        self.backlog.account(&mut state);
        state.shrunk_to_bytes = state.dirty_bytes;
    }
}
