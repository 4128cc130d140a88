//! Cleaning up after a dead node: recovering its log, and deleting that once its shards have snapshots.

use std::sync::Arc;

use front::Cancel;
use futures::{StreamExt, stream};
use host::{Host, REST_AFTER_FAILURE, Set};
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, Members, Roster, ShardId};

use super::{recovery::Recovery, routes::Router};
use crate::{
    rpc::message::{Reply, Task},
    shard::claims::Groups,
    shared::{Context, Shared},
};

/// While no more nodes than this are dead, everyone reads their logs' indexes ahead, so that even the first
/// takeover from each is one round trip. With more, that would be every index times every node.
const FEW_DEAD: usize = 8;
/// These only wait for an owner's next truncation point, which serves them all.
const QUESTIONS_AT_ONCE: usize = 1024;
/// A shard that has no snapshot after so many requests is probably damaged, and the others cease to wait for it.
const ROUNDS_BEFORE_TRIMMING: u64 = 10;

/// Cleans up after the dead nodes whose recovery we own.
pub struct Cleanup {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    groups: Arc<Groups>,
    in_progress: Mutex<Set<IncarnationId>>,
}

impl Cleanup {
    pub fn new(
        cx: &Context,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
        groups: &Arc<Groups>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            groups: groups.clone(),
            in_progress: Mutex::default(),
        })
    }

    /// Starts on each dead node that hashes to us, or on all if they are few, unless we are already at work on it.
    pub fn follow(self: &Arc<Self>, roster: &Roster) {
        for &dead in
            roster.gone.iter().filter(|&&dead| roster.gone.len() <= FEW_DEAD || self.is_recovery_owner(dead))
        {
            if self.in_progress.lock().insert(dead) {
                let this = self.clone();
                self.host.duty(async move {
                    if let Err(error) = this.clean_up(dead).await {
                        tracing::error!(%dead, %error, "cannot clean up after a dead node");
                    }
                    // After a success, this is long enough for a listing to show that the node has been removed.
                    this.host.sleep(REST_AFTER_FAILURE).await;
                    this.in_progress.lock().remove(&dead);
                });
            }
        }
    }

    fn is_recovery_owner(&self, dead: IncarnationId) -> bool {
        self.members.roster().recovery_owner(dead, |_| true) == Some(self.me)
    }

    async fn clean_up(self: &Arc<Self>, dead: IncarnationId) -> Result<(), bucket::envelope::Corrupt> {
        let recovery = self.recovery.logs.recover(dead, &*self.recovery);
        let announce = async {
            if self.is_recovery_owner(dead) {
                self.members.announce_gone(dead).await;
            }
        };
        let (sealed, ()) = tokio::join!(biased; recovery, announce);
        let sealed = sealed?;
        let (groups, its_groups) = (self.groups.clone(), sealed.groups().collect());
        self.host.duty(async move { groups.read_ahead(dead, its_groups).await });
        let mut waiting: Vec<_> = sealed.shards().map(|(shard, epoch)| (shard.clone(), epoch)).collect();
        // How many were waiting when we last trimmed the log.
        let mut trimmed_to = usize::MAX;
        for round in 1.. {
            self.host.sleep(self.host.jitter(self.shared.config.tuning.clean_up_after)).await;
            // The rest is for one node alone, and that may have changed since we began.
            if !self.is_recovery_owner(dead) {
                return Ok(());
            }
            // A few at a time, so that the shards that clients are waiting for go first.
            let at_once = 1 + waiting.len() / 1000;
            let snapshot = async |(shard, epoch)| (self.ask_for_snapshot(&shard).await, shard, epoch);
            let secured = stream::iter(waiting)
                .map(snapshot)
                .buffer_unordered(at_once)
                .map(|(reply, shard, epoch)| self.secure(reply, shard, epoch))
                .buffer_unordered(QUESTIONS_AT_ONCE);
            waiting = secured.filter_map(std::future::ready).collect().await;
            if waiting.is_empty() {
                break;
            } else if round % ROUNDS_BEFORE_TRIMMING == 0 && waiting.len() < trimmed_to {
                let kept = waiting.iter().map(|(shard, _)| shard.clone()).collect();
                if self.recovery.logs.trim(&sealed, &kept).await {
                    trimmed_to = waiting.len();
                }
            }
        }
        self.recovery.logs.collect(&sealed).await?;
        self.members.remove(dead).await;
        tracing::info!(%dead, "cleaned up after a dead node");
        Ok(())
    }

    /// Has a shard opened and snapshotted in its present epoch.
    async fn ask_for_snapshot(&self, shard: &ShardId) -> Option<Reply> {
        Some(
            self.router
                .ask_owner(shard, Task::Snapshot { fresh: false }, false, &Cancel::default())
                .await
                .ok()?
                .1,
        )
    }

    /// Gives a shard back to try later, unless every successor would now start from a snapshot after `epoch`.
    async fn secure(
        &self,
        mut reply: Option<Reply>,
        shard: ShardId,
        epoch: Epoch,
    ) -> Option<(ShardId, Epoch)> {
        if let Some(Reply::Published(_)) = reply {
            reply = self.ask_for_snapshot(&shard).await;
        }
        match reply {
            Some(Reply::Snapshot(snapshotted)) if snapshotted > epoch => None,
            _ => Some((shard, epoch)),
        }
    }
}
