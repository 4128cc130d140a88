//! Choosing who recovers a dead node's log. Many nodes need the result, and one does the work for all.
//!
//! Anyone may do it, and those who race agree. But the time when it is slow is the worst time for everyone
//! to start, so we wait for that one node for as long as it answers. If it is stuck, its peers replace it like any
//! other node, and all pass to the same next one. Whoever is asked does the work itself, so waits never form a circle.

use std::sync::Arc;

use futures::{FutureExt, future::join_all};
use host::{Host, Instant, Map, TICK};
use parking_lot::Mutex;
use protocol::{
    Decisions, IncarnationId, LogRecovery, Members, Position, RecoveryPeers, Roster, Stored, Term, TxnId,
};
use tokio::sync::oneshot;

use super::watchdog::SLOW;
use crate::{
    health::Health,
    rpc::{
        link::HANG_UP_AFTER,
        message::{Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
    times::SETTLES_IN,
    txn::sequencing::Sequencing,
};

/// Gets a dead node's log recovered, by us or by the node that it hashes to.
pub struct Recovery {
    host: Host,
    me: IncarnationId,
    joined_at: Instant,
    members: Arc<Members>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    sequencing: Arc<Sequencing>,
    pub logs: LogRecovery,
    /// The dead nodes whose logs peers are waiting for us to recover, and how many are waiting.
    requested: Mutex<Map<IncarnationId, usize>>,
}

impl Recovery {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        sequencing: &Arc<Sequencing>,
        logs: LogRecovery,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            joined_at: cx.host.now(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            sequencing: sequencing.clone(),
            logs,
            requested: Mutex::default(),
        })
    }

    /// If an object is corrupt we reply `Done`, and the peer will find out why for itself.
    pub async fn recover_for_peer(self: &Arc<Self>, dead: IncarnationId) -> Result<Reply, Refusal> {
        let (this, (done, reply)) = (self.clone(), oneshot::channel());
        // It goes on though the peer stops waiting, or the next to ask would have it begun again.
        self.host.duty(async move {
            *this.requested.lock().entry(dead).or_default() += 1;
            this.members.declare_gone(dead, "a peer says so");
            let sealed = this.logs.recover(dead, &*this).await;
            this.requested.lock().retain(|&requested, askers| {
                *askers -= usize::from(requested == dead);
                *askers > 0
            });
            let _ = done.send(
                sealed.map_or(Reply::Done, |sealed| Reply::LogRecovered { point: sealed.point_number }),
            );
        });
        Ok(reply.await.map_err(|_| Cause::Fenced)?)
    }

    /// Whether a lease's holder is dead. If we have never heard of it, that takes a listing of the nodes, which the bucket
    /// may refuse for hours. But a node's marks are deleted only once its log is sealed, and that can be seen too.
    pub async fn is_dead(&self, holder: IncarnationId) -> bool {
        let is_sealed = async {
            self.host.sleep(SLOW).await;
            self.logs.finds_sealed(holder).await
        };
        self.logs.has_recovered(holder)
            || tokio::select! {
                biased;
                is_gone = self.members.is_gone(holder) => is_gone,
                true = is_sealed.boxed() => true,
            }
    }

    fn is_requested(&self, dead: IncarnationId) -> bool {
        self.requested.lock().contains_key(&dead)
    }

    /// Whether the dead node's own successor may be about to join. The first nodes to start would otherwise begin on
    /// every log, and each later node on its share of them again.
    fn expects_successor(&self, roster: &Roster, dead: IncarnationId) -> bool {
        let now = self.host.now();
        let are_joining = now - self.joined_at < SETTLES_IN && now - roster.changed_at < SETTLES_IN / 3;
        let is_awaited = roster.gone.contains(&dead) && !roster.successors.contains_key(&dead);
        are_joining && is_awaited && roster.is_restarting() && !self.is_requested(dead)
    }

    async fn left_to_us(&self, dead: IncarnationId) {
        while !self.is_requested(dead) {
            self.host.sleep(TICK).await;
        }
    }
}

impl RecoveryPeers for Recovery {
    async fn delegate(&self, dead: IncarnationId) -> Option<u64> {
        loop {
            let roster = self.members.roster();
            if self.expects_successor(&roster, dead) {
                self.host.sleep(TICK).await;
                continue;
            }
            // A node that is no longer listed had its log recovered long ago.
            let is_theirs =
                |&node: &_| node != self.me && !self.is_requested(dead) && roster.gone.contains(&dead);
            // One that is only late, as many are when a cluster starts, would read the log as well as we.
            let is_in_reach = |node| self.peers.silent_for(node, self.host.now()) < HANG_UP_AFTER;
            let node = roster.recovery_owner(dead, is_in_reach).filter(is_theirs)?;
            tokio::select! {
                biased;
                response = self.peers.call(node, Request::RecoverLog(dead)) => match response.map(|it| it.result) {
                    Ok(Ok(Reply::LogRecovered { point })) => return Some(point),
                    Ok(Ok(_)) => return None,
                    _ => self.host.sleep(TICK).await,
                },
                () = self.left_to_us(dead) => {}
            }
        }
    }

    async fn consult(&self, txns: &[TxnId]) {
        let outcomes: Vec<_> = txns.iter().map(|&txn| self.decisions.inherit(txn)).collect();
        let _ = self.health.within_deadline(join_all(outcomes.iter().map(|outcome| outcome.wait()))).await;
    }

    fn is_live(&self, node: IncarnationId) -> bool {
        self.members.roster().live.contains_key(&node)
    }

    async fn dismiss(&self, term: Term, voter: IncarnationId) -> Option<Stored> {
        (self.is_live(term.sequencer) && !self.decisions.is_sealed(term)).then_some(())?;
        self.health.within_deadline(self.sequencing.dismiss(term, voter).boxed()).await.ok()?
    }

    async fn heard_by(&self, node: IncarnationId, term: Term) -> Option<Position> {
        (!self.peers.is_unresponsive(node)).then_some(())?;
        let response =
            self.host.timeout(self.peers.patience(node), self.peers.call(node, Request::Heard(term))).await;
        let Reply::Heard(end) = response?.ok()?.result.ok()? else { return None };
        Some(end)
    }
}
