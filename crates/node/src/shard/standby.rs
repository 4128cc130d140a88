//! Warm successors.
//!
//! A shard's group would hash to one particular node if its owner died. We tell that node of the newest snapshot of each
//! large and busy shard, and it keeps the objects on its [disk](pages::Standby) if there is room.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant, Map};
use pages::{Head, Standby};
use parking_lot::Mutex;
use protocol::{IncarnationId, Members, ShardId, keys};

use super::{open::Shards, state::Shard, storage::Snapshotted};
use crate::{
    rpc::{message::Notice, peers::Peers},
    shared::{Context, Shared},
    times::LONGEST_OUTAGE,
};

const TELL_EVERY: Duration = Duration::from_secs(2);
/// A smaller shard, of 64 MiB, is fetched in a few seconds.
const FEWEST_PAGES: u32 = 16 << 10;
/// Transactions a second. Following a quieter shard's snapshots would take more requests than its misses would.
const LEAST_RATE: f32 = 5.0;

#[derive(Default)]
struct Followed {
    head: Option<Head>,
    standby: Option<Standby>,
    heard_at: Instant,
}

pub struct Standbys {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    shards: Arc<Shards>,
    followed: Mutex<Map<ShardId, Arc<tokio::sync::Mutex<Followed>>>>,
}

impl Standbys {
    pub fn new(cx: &Context, peers: &Arc<Peers>, shards: &Arc<Shards>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            peers: peers.clone(),
            shards: shards.clone(),
            followed: Mutex::default(),
        })
    }

    /// A node without a disk takes its peers to have none either.
    pub async fn keep_telling(self: Arc<Self>) {
        while self.shared.config.disk_cache.is_some() {
            self.host.sleep(TELL_EVERY).await;
            let now = self.host.now();
            self.shards.all().iter().for_each(|shard| _ = self.tell_of(shard, now));
            self.followed
                .lock()
                .retain(|_, it| it.try_lock().map_or(true, |it| now - it.heard_at < LONGEST_OUTAGE));
        }
    }

    fn tell_of(&self, shard: &Shard, now: Instant) -> Option<()> {
        (now - shard.group.arrived_at > LONGEST_OUTAGE).then_some(())?;
        let state = shard.state.lock();
        (state.history.tip_state().page_count() >= FEWEST_PAGES && state.traffic.rate(now) >= LEAST_RATE)
            .then_some(())?;
        drop(state);
        let successor = self.members.roster().home_of(shard.group.id, |node| node != self.me)?;
        let head = Snapshotted::head(&shard.id, shard.group.state.lock().directory.records.get(&shard.id)?)?;
        self.peers.tell(successor, Notice::StandBy(shard.id.clone(), head.into()));
        Some(())
    }

    pub fn hear(&self, shard: ShardId, head: Head) {
        let followed = self.followed.lock().entry(shard.clone()).or_default().clone();
        let Ok(mut followed) = followed.try_lock_owned() else { return };
        followed.heard_at = self.host.now();
        if followed.head.replace(head) != Some(head) {
            let pages = self.shared.pages.clone();
            self.host.duty(async move {
                let earlier = followed.standby.take();
                followed.standby = pages.stand_by(&keys::shard(&shard), head, earlier).await;
            });
        }
    }
}
