//! What the living do about the dead, and what a node does when it finds itself cut off.

use std::{sync::Arc, time::Duration};

use front::Cancel;
use futures::{StreamExt, future::join_all, stream};
use host::{Instant, Set};
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, RecoveryPeers, Rights, Roster, ShardId, TxnId};

use crate::{
    life::Life,
    message::{Reply, Task},
};

pub const CUT_OFF: &str = "we reach the bucket but not our peers";
/// A heartbeat seen this long after a peer fell silent was written after it did.
const STILL_BEATING: Duration = Duration::from_secs(2);
/// Starting again costs every peer two handshakes, so in a large cluster that is only slow, nodes
/// that give up quickly make it slower still. This comes to 8 s at most.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(40);

/// Our peers, as winding up and taking over see them.
pub struct Neighbourhood<'a>(pub &'a Arc<Life>);

impl RecoveryPeers for Neighbourhood<'_> {
    async fn delegate(&self, dead: IncarnationId) -> Option<u64> {
        // One that is no longer listed was wound up long ago.
        if self.0.members.roster().gone.contains(&dead) { self.0.delegate(dead).await } else { None }
    }

    async fn consult(&self, txns: &[TxnId]) {
        let outcomes: Vec<_> = txns.iter().map(|&txn| self.0.decisions.inherit(txn)).collect();
        let _ = self.0.within_deadline(join_all(outcomes.iter().map(|outcome| outcome.wait()))).await;
    }
}

impl Rights for Neighbourhood<'_> {
    async fn is_gone(&self, holder: IncarnationId) -> bool {
        self.0.members.is_gone(holder).await
    }
}

impl Life {
    /// Dials each new node, and starts on the estate of each dead one that hashes to us.
    pub async fn follow_roster(self: Arc<Self>) {
        let executing = Arc::new(Mutex::new(Set::default()));
        let mut before = self.members.roster();
        loop {
            let roster = self.members.roster();
            roster.live.keys().for_each(|&node| self.dial(node));
            if roster.changed_at != before.changed_at {
                self.tell_new_homes(&before, &roster);
                before = roster.clone();
            }
            for &dead in roster.gone.iter().filter(|&&dead| self.is_executor(dead)) {
                if executing.lock().insert(dead) {
                    let (life, executing) = (self.clone(), executing.clone());
                    self.host.duty(async move {
                        if let Err(error) = life.execute_estate(dead).await {
                            tracing::error!(%dead, %error, "cannot settle a dead node's estate");
                        }
                        // Long enough for a listing to show that it has been struck off.
                        life.host.sleep(Duration::from_secs(10)).await;
                        executing.lock().remove(&dead);
                    });
                }
            }
            self.members.changed().await;
        }
    }

    fn is_executor(&self, dead: IncarnationId) -> bool {
        self.members.roster().recovery_owner(dead, |_| true) == Some(self.me)
    }

    async fn execute_estate(self: &Arc<Self>, dead: IncarnationId) -> Result<(), bucket::envelope::Corrupt> {
        let neighbours = Neighbourhood(self);
        let wind_up = async {
            tokio::select! {
                biased;
                estate = self.estates.recover(dead, &neighbours) => estate,
                never = self.call_for_help(dead) => match never {},
            }
        };
        let (estate, ()) = tokio::join!(biased; wind_up, self.members.announce_gone(dead));
        let estate = estate?;
        let mut waiting: Vec<_> = estate.shards().map(|(shard, epoch)| (shard.clone(), epoch)).collect();
        loop {
            self.host.sleep(self.host.jitter(self.shared.config.tuning.collect_estates_after)).await;
            // If a node has joined that this estate hashes to, it is doing the same.
            if !self.is_executor(dead) {
                return Ok(());
            }
            // A few at a time, so that the shards that clients are waiting for go first.
            let at_once = 1 + waiting.len() / 1000;
            let secured = stream::iter(waiting)
                .map(|(shard, epoch)| self.secure(shard, epoch))
                .buffer_unordered(at_once);
            waiting = secured.filter_map(std::future::ready).collect().await;
            if waiting.is_empty() {
                break;
            }
        }
        self.estates.collect(&estate).await?;
        self.members.remove(dead).await;
        tracing::info!(%dead, "collected a dead node's estate");
        Ok(())
    }

    /// Has a shard taken over and snapshotted in an epoch after `epoch`, or gives it back to try later.
    async fn secure(self: &Arc<Self>, shard: ShardId, epoch: Epoch) -> Option<(ShardId, Epoch)> {
        match self.ask_owner(&shard, Task::Snapshot { fresh: false }, false, &Cancel::default()).await {
            Ok((_, Reply::Snapshot(snapshotted))) if snapshotted > epoch => None,
            _ => Some((shard, epoch)),
        }
    }

    /// A node on the smaller side of a partition gives its shards up, by ending its own log. It
    /// comes back standing aside, and takes no clients until it reaches most of its peers again.
    pub async fn watch_isolation(self: Arc<Self>) {
        let mut cut_off = self.members.roster().is_cordoned(self.me);
        let mut in_majority_at = self.host.now();
        loop {
            self.host.sleep(Duration::from_millis(500)).await;
            let (now, roster) = (self.host.now(), self.members.roster());
            let (with_us, beyond) = self.sides(&roster, now, cut_off);
            // Equal sides are told apart by who has the highest id.
            let outnumbered = (beyond.len(), beyond.iter().max()) > (with_us.len(), with_us.iter().max());
            if !outnumbered {
                in_majority_at = now;
            }
            let patience = PATIENCE_PER_NODE * roster.live.len().min(200) as u32;
            if cut_off && with_us.len() > beyond.len() {
                cut_off = false;
                self.shared.front.reopen();
                self.cordon(false).await;
            } else if !cut_off && now - in_majority_at > patience {
                return self.log.end(CUT_OFF);
            }
        }
    }

    /// The nodes that we reach, ourselves included, and those that live beyond our reach. One that is
    /// silent in the bucket too may simply be dead, so it counts against us only once we are `cut_off`.
    fn sides(
        &self,
        roster: &Roster,
        now: Instant,
        cut_off: bool,
    ) -> (Vec<IncarnationId>, Vec<IncarnationId>) {
        let (mut with_us, mut beyond) = (vec![self.me], Vec::new());
        for (&node, member) in
            roster.live.iter().filter(|(node, member)| **node != self.me && !member.cordoned)
        {
            let silent_for = self.peers.silent_for(node, now);
            if silent_for < STILL_BEATING && self.peers.is_connected(node) {
                with_us.push(node);
            } else if cut_off || silent_for > (now - member.beat_at) + STILL_BEATING {
                beyond.push(node);
            }
        }
        (with_us, beyond)
    }
}
