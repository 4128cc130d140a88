//! Choosing who recovers a dead node's log. Many nodes need the result, and one does the work for all.
//!
//! Anyone may do it, and those who race agree. But the time when it is slow is the worst time for
//! everyone to start: so the slower the bucket, the longer a node is waited for, and when it must be
//! passed over, all pass to the same one. Whoever is asked does the work itself, so waits never circle.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::future::join_all;
use host::{Host, Instant, Map, Set};
use parking_lot::Mutex;
use protocol::{Decisions, IncarnationId, LogRecovery, Members, RecoveryPeers, Rights, TxnId, keys};
use tokio::sync::oneshot;

use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        message::{Reply, Request, Response},
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// For one that may be stuck, though it answers us and the bucket answers it. It is counted in the
/// bucket's [patience](bucket::Bucket::patience), so 5 s on a healthy one, and doubles for each next.
const PATIENCE: u32 = 10;

/// Gets a dead node's log recovered, by us or by the node that it hashes to.
pub struct Recovery {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    peers: Arc<Peers>,
    pub logs: LogRecovery,
    /// The dead nodes whose logs peers are waiting for us to recover, and how many are waiting.
    requested: Mutex<Map<IncarnationId, usize>>,
}

impl Recovery {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        peers: &Arc<Peers>,
        logs: LogRecovery,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            prover: prover.clone(),
            peers: peers.clone(),
            logs,
            requested: Mutex::default(),
        })
    }

    /// The reply of the first in line who can do it, unless that is us.
    async fn leave_to_others(
        &self,
        dead: IncarnationId,
        mut passed_over: Set<IncarnationId>,
    ) -> Option<Reply> {
        let mut patience = PATIENCE;
        let is_ours = || self.requested.lock().contains_key(&dead);
        loop {
            let first = self.members.roster().recovery_owner(dead, |node| !passed_over.contains(&node));
            let node = first.filter(|&node| node != self.me && !is_ours())?;
            let began = self.host.now();
            let is_overdue = || self.is_overdue(began, patience);
            let response = self.peers.call(node, Request::RecoverLog(dead));
            let response =
                self.unless(|| is_ours() || self.peers.is_silent(node) || is_overdue(), response).await;
            patience = patience.saturating_mul(1 + u32::from(is_overdue()));
            match response {
                Some(Ok(Response { result: Ok(reply), .. })) => return Some(reply),
                _ if self.bucket.is_answering() => drop(passed_over.insert(node)),
                // We would do no better.
                _ => self.host.sleep(5 * CHECK_EVERY).await,
            }
        }
    }

    fn is_overdue(&self, began: Instant, patience: u32) -> bool {
        self.host.now() - began > self.bucket.patience() * patience
    }

    /// Passes ourselves over as recovery owner if we are stuck, since there may be nobody else waiting who would.
    pub async fn call_for_help(&self, dead: IncarnationId) -> Infallible {
        let began = self.host.now();
        self.unless(|| self.is_overdue(began, PATIENCE), pending::<()>()).await;
        self.leave_to_others(dead, Set::from_iter([self.me])).await;
        pending().await
    }

    /// Gives the number of the dead node's final truncation point, if another node has found it for us.
    pub async fn delegate_to_others(&self, dead: IncarnationId) -> Option<u64> {
        match self.leave_to_others(dead, Set::default()).await? {
            Reply::LogRecovered { point } => Some(point),
            _ => None,
        }
    }

    /// If an object is corrupt we reply `Done`, and the peer will find out why for itself.
    pub async fn recover_for_peer(self: &Arc<Self>, dead: IncarnationId) -> Result<Reply, Refusal> {
        if !self.bucket.is_answering() {
            return Err(Cause::BucketSlow.into());
        }
        let (this, (done, reply)) = (self.clone(), oneshot::channel());
        // It goes on though we stop waiting, or the next to ask would have it begun again.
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
        let reply = self.unless(|| !self.bucket.is_answering(), reply).await.ok_or(Cause::BucketSlow)?;
        Ok(reply.map_err(|_| Cause::Fenced)?)
    }

    /// To a quiet node, one key that hangs looks like the loss of the bucket. So we try some others.
    pub async fn sound_bucket(self: Arc<Self>) {
        loop {
            self.host.sleep(CHECK_EVERY).await;
            let it_matters = !self.requested.lock().is_empty();
            if it_matters && self.bucket.silence() > 0.5 {
                let key = keys::probe(self.host.random());
                let sounding = async { tokio::join!(biased; self.bucket.get(&key), self.prover.confirm()) };
                self.host.timeout(4 * self.bucket.round_trip(), sounding).await;
            }
        }
    }

    async fn unless<T>(&self, is_in_vain: impl Fn() -> bool, wait: impl Future<Output = T>) -> Option<T> {
        let watch = async {
            while !is_in_vain() {
                self.host.sleep(CHECK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            done = wait => Some(done),
            () = watch => None,
        }
    }
}

impl RecoveryPeers for Recovery {
    async fn delegate(&self, dead: IncarnationId) -> Option<u64> {
        // One that is no longer listed had its log recovered long ago.
        if self.members.roster().gone.contains(&dead) { self.delegate_to_others(dead).await } else { None }
    }

    async fn consult(&self, txns: &[TxnId]) {
        let outcomes: Vec<_> = txns.iter().map(|&txn| self.decisions.inherit(txn)).collect();
        let _ = self.health.within_deadline(join_all(outcomes.iter().map(|outcome| outcome.wait()))).await;
    }
}

impl Rights for Recovery {
    async fn is_gone(&self, holder: IncarnationId) -> bool {
        self.members.is_gone(holder).await
    }
}
