//! Voting for a prepare, once it is durable.
//!
//! The prepares that wait for one gate of the log are a *group*, with one task and one timer. Nearly every one has all
//! that its vote needs when that gate opens. Any other goes on in a task of its own, and either way it is
//! [`Voter::vote`] that says when it may leave.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use host::{Host, Work};
use parking_lot::Mutex;
use protocol::{Decisions, Durability, Gate, Log, Ticket, TxnId};

use crate::{
    health::Health,
    rpc::{
        call::Caller,
        message::{Reply, Response, Vote},
        plan::Results,
        refusal::{Cause, Refusal},
    },
    shard::state::Shard,
    shared::Context,
};

/// A prepare that has been appended.
pub struct Prepared {
    pub txn: TxnId,
    pub ticket: Ticket,
    /// Our log may lag for so much more than usual, since the coordinator expects us to be slow.
    pub grace: Duration,
    /// Its shard, if the lease had no witness yet.
    pub unwitnessed: Option<Arc<Shard>>,
    /// See [`Vote::rerun`].
    pub rerun: Option<Box<Results>>,
}

type Group = Vec<(Prepared, Caller)>;

pub struct Voter {
    host: Host,
    log: Arc<Log>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    /// A few for each position of the log that is in flight, the newest last.
    groups: Mutex<Vec<(Gate, Group)>>,
}

impl Voter {
    pub fn new(cx: &Context, health: &Arc<Health>) -> Arc<Self> {
        let (log, decisions, health) = (cx.log.clone(), cx.decisions.clone(), health.clone());
        Arc::new(Self { host: cx.host.clone(), log, decisions, health, groups: Mutex::default() })
    }

    /// Whether our log lags by so much that we neither take locks nor vote.
    pub fn is_late(&self) -> bool {
        self.time_to_vote(Duration::ZERO).is_zero()
    }

    /// For [`Prepared::grace`]. A log that is already late may be cut off, and waiting would stall the other shards twice.
    pub fn grace(&self, longer_deadline: Option<Duration>) -> Duration {
        match longer_deadline {
            Some(longer) if !self.is_late() => longer.saturating_sub(self.decisions.vote_deadline()) * 2 / 3,
            _ => Duration::ZERO,
        }
    }

    pub fn vote_when_durable(self: &Arc<Self>, prepared: Prepared, caller: Caller) {
        if prepared.ticket.gate.is_deferred() {
            return self.vote_alone(prepared, caller);
        }
        let (mut groups, gate) = (self.groups.lock(), &prepared.ticket.gate);
        if let Some((_, group)) = groups.iter_mut().rfind(|(own, _)| own.is(gate)) {
            return group.push((prepared, caller));
        }
        let gate = gate.clone();
        groups.push((gate.clone(), vec![(prepared, caller)]));
        drop(groups);
        self.host.spawn(self.clone().vote_together(gate));
    }

    async fn vote_together(self: Arc<Self>, gate: Gate) {
        // Each finds out for itself how this has ended.
        let _ = self.await_durable(&gate, Duration::ZERO).await;
        let group = self.groups.lock().extract_if(.., |(own, _)| own.is(&gate)).next();
        for (mut prepared, caller) in group.expect("only its own task ends a group").1 {
            match self.vote(&mut prepared).now_or_never() {
                Some(result) => caller.respond(Response { result, heat: None }),
                None => self.vote_alone(prepared, caller),
            }
        }
    }

    fn vote_alone(self: &Arc<Self>, mut prepared: Prepared, caller: Caller) {
        let this = self.clone();
        self.host.spawn_for(Work::Payments, async move {
            caller.respond(Response { result: this.vote(&mut prepared).await, heat: None });
        });
    }

    /// It changes nothing before its last await, so it may be dropped and begun again.
    async fn vote(&self, prepared: &mut Prepared) -> Result<Reply, Refusal> {
        let Prepared { txn, ref ticket, grace, ref unwitnessed, ref mut rerun } = *prepared;
        self.await_durable(&ticket.gate, grace).await?;
        // Or the bucket could lose the only batch that leads recovery to the decision.
        if let Some(named) = self.log.names_twice(txn.term) {
            self.await_durable(&named, grace).await?;
        }
        let stored = self.log.stored_so_far();
        if let Some(shard) = unwitnessed {
            Box::pin(self.health.within_deadline(shard.witnessed.wait())).await?;
        }
        let dependency =
            self.health.within_deadline(protocol::dependency(txn, ticket.depends_on.as_ref())).await?;
        let depends_on = dependency.map_err(|_| Cause::Rewound)?;
        Ok(Reply::Vote(Vote { depends_on, stored, rerun: rerun.take() }))
    }

    /// How much longer our log may lag before we neither take locks nor vote. It runs from when the lag began, or
    /// a prepare that we took at the last moment would stall its other shards for a whole deadline more.
    fn time_to_vote(&self, grace: Duration) -> Duration {
        (self.decisions.tolerable_log_lag() + grace).saturating_sub(self.log.lag())
    }

    async fn await_durable(&self, gate: &Gate, grace: Duration) -> Result<(), Cause> {
        while !gate.is_durable() {
            match self.host.timeout(self.time_to_vote(grace), gate.wait()).await {
                Some(Durability::Durable) => break,
                // A rewind drops an entry that was still waiting for an upload.
                Some(Durability::NeverSent) if self.health.check().is_ok() => return Err(Cause::Rewound),
                Some(_) => return Err(Cause::Fenced),
                None if self.time_to_vote(grace).is_zero() => return Err(Cause::BucketSlow),
                None => {}
            }
        }
        Ok(())
    }
}
