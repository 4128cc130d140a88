//! Closing idle shards, when more are open than the node has memory for, or than it can cheaply go through.
//!
//! > **A shard is closed only if its record says all that it holds, and nobody has a hold on it.**
//!
//! So closing sends no request, and it is opened again as any other is. Its epoch has not ended, so it then goes on with
//! its [counts](super::group::Closed). `models/groups.py` checks both rules.

use std::{sync::Arc, time::Duration};

use host::Host;

use super::{open::Shards, snapshots::Snapshotter, state::Shard};
use crate::{budget::OPEN_SHARD_BYTES, shared::Context};

/// Placement looks at every open shard each second. Beyond so many, those that have long been idle are closed.
const MANY_OPEN: usize = 8192;
/// Each use keeps a shard open for 15 s, up to five minutes in all. So a sweep over the fleet, or a flood of new databases,
/// is closed again before the merchants that were at work.
const RESTS_FOR_A_USE: u32 = 30;
const MOST_USES: u32 = 20;

pub struct Closer {
    host: Host,
    snapshotter: Arc<Snapshotter>,
    shards: Arc<Shards>,
    most_open: usize,
    /// Between two rounds. A shard that was used within it stays open, since one transaction may come several times.
    rest: Duration,
}

impl Closer {
    pub fn new(cx: &Context, snapshotter: &Arc<Snapshotter>, shards: &Arc<Shards>) -> Self {
        let tuning = &cx.shared.config.tuning;
        Self {
            host: cx.host.clone(),
            snapshotter: snapshotter.clone(),
            shards: shards.clone(),
            most_open: tuning.most_open.unwrap_or(cx.shared.budget.open_shards / OPEN_SHARD_BYTES),
            rest: tuning.expire_every / 20,
        }
    }

    pub async fn keep_closing(self) {
        loop {
            self.shards.outnumber(self.most_open.min(MANY_OPEN)).await;
            self.host.timeout(self.rest * RESTS_FOR_A_USE, self.shards.outnumber(self.most_open)).await;
            self.close_idlest().await;
            self.host.sleep(self.rest).await;
        }
    }

    /// It leaves some room, so that the next round is not due at once.
    async fn close_idlest(&self) {
        let (now, mut shards) = (self.host.now(), self.shards.all());
        let kept_until = |shard: &Arc<Shard>| {
            let traffic = &shard.state.lock().traffic;
            traffic.used_at + self.rest * RESTS_FOR_A_USE * traffic.all_uses.clamp(1, MOST_USES)
        };
        shards.sort_by_cached_key(kept_until);
        let excess = shards.len().checked_sub(self.most_open).map_or(0, |over| over + self.most_open / 8);
        let (mut closed, beyond_many) = (0, shards.len().saturating_sub(MANY_OPEN));
        for (rank, shard) in shards.into_iter().enumerate() {
            if closed >= excess && (closed >= beyond_many || now < kept_until(&shard)) {
                break;
            } else if now - shard.state.lock().traffic.used_at < self.rest {
                continue;
            } else if shard.state.lock().snapshot_due.is_none() {
                closed += usize::from(self.shards.close(shard));
            } else if rank < excess {
                self.snapshotter.snapshot_soon(&shard);
            }
            tokio::task::consume_budget().await;
        }
    }
}
