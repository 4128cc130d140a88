//! When dirty pages [shrink](pages::Shrunk) to their patches, which spares a snapshot that only memory would ask for.
//!
//! A snapshot must read a page that has shrunk once more, and it costs a few requests whatever its size. So only shards with few
//! dirty pages shrink. The numbers are in `journal/dirty-pages-shrink.md`.

use std::{cmp::Reverse, sync::Arc};

use host::TICK;

use super::{
    snapshots::Snapshotter,
    state::{Shard, State, Tenure},
};

/// A shard that holds this much frees it more cheaply by a snapshot.
const WORTH_A_SNAPSHOT: usize = 512 << 10;
/// A round takes no more shards than this, so that it ends in a few milliseconds.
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
            let (mut held_bytes, mut gains) = (0, Vec::new());
            for shard in self.backlog.waiting() {
                let state = shard.state.lock();
                if state.dirty_bytes < WORTH_A_SNAPSHOT {
                    held_bytes += state.dirty_bytes;
                    gains.extend(likely_gain(&state).map(|gain| (gain, shard.clone())));
                }
            }
            gains.sort_by_key(|(gain, _)| Reverse(*gain));
            let mut excess = held_bytes.saturating_sub(self.backlog.shrinks_above);
            for (gain, shard) in gains.into_iter().take(MOST_AT_ONCE) {
                if excess == 0 {
                    break;
                }
                self.shrink(&shard).await;
                excess = excess.saturating_sub(gain / 2);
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
        let mut state = shard.state.lock();
        if let Some(shrunk) = shrunk {
            state.history.restate(|image| shrunk.restate(image));
            state.shrunk = Some(Box::new(shrunk));
        }
        self.backlog.account(&mut state);
        // What had yet to settle can shrink next time.
        let unsettled = state.history.tip_state().bytes_written_since(&settled);
        state.shrunk_to_bytes = state.dirty_bytes.saturating_sub(unsettled);
    }
}
