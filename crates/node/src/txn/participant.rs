//! A shard's side of a cross-shard transaction: lock and run, then prepare, release and vote.
//!
//! The lock is released as soon as the prepare is appended. Later transactions build on it at
//! once and settle only after it does. Holding the lock until the decision would allow a shard
//! about seven payments a second.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use host::Host;
use pages::Image;
use protocol::{
    Clock, Decision, Decisions, Durability, Gate, IncarnationId, Log, Outcome, Position, Ticket, Timestamp,
    Tip, TxnId,
};

use super::holds::{Hold, Holds};
use crate::{
    health::Health,
    rpc::{
        message::{Bid, Notice, Reply, Vote},
        peers::Peers,
        place::{Place, Rank},
        plan::{Goal, Results, Token},
        refusal::{Cause, Need, Refusal},
    },
    shard::{
        backpressure::{Admitted, Backpressure},
        locker::{Executed, Job, Locker},
        pins::{Basis, Pins},
        run::{Change, Effort, Runner},
        state::Shard,
        write::Writer,
    },
    shared::Context,
};

/// Locks our shards for coordinators, and prepares and votes for them.
pub struct Participant {
    host: Host,
    clock: Arc<Clock>,
    log: Arc<Log>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    pins: Arc<Pins>,
    runner: Arc<Runner>,
    locker: Arc<Locker>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
    pub holds: Holds,
}

impl Participant {
    #[allow(clippy::too_many_arguments)]
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        pins: &Arc<Pins>,
        runner: &Arc<Runner>,
        locker: &Arc<Locker>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            pins: pins.clone(),
            runner: runner.clone(),
            locker: locker.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
            holds: Holds::default(),
        })
    }

    /// Does the part's slow work with no lock, and keeps the result for [`Self::lock`].
    pub async fn rehearse(&self, shard: &Shard, bid: Bid) -> Result<Reply, Refusal> {
        self.rehearse_as(shard, Job::to_prepare(&bid.part, bid.goal), bid).await
    }

    /// The same, but the part keeps its rows until then.
    pub async fn insist(&self, shard: &Shard, bid: Bid) -> Result<Reply, Refusal> {
        let mut job = Job::to_prepare(&bid.part, bid.goal);
        job.insist(&self.host, shard, self.holds.take_rehearsal(bid.hold));
        self.rehearse_as(shard, job, bid).await
    }

    async fn rehearse_as(&self, shard: &Shard, mut job: Job, bid: Bid) -> Result<Reply, Refusal> {
        bid.term.inspect(|&term| self.log.name_ahead(term));
        // Slow work under the lock is about to move the tip, and our coordinator could not wait for it later.
        let began = self.host.now();
        if shard.is_held_slowly() {
            drop(shard.lock(&self.host, bid.wait).await?);
        }
        // If it aborted, it would take a [wave](super::waves) into the next term.
        let nearest = shard.state.lock().history.tip().depends_on;
        if let Some(earlier) = nearest.filter(|it| Some(it.txn().term) < bid.term) {
            self.host.timeout(bid.wait.patience, earlier.wait()).await.ok_or(Cause::LockBusy)?;
        }
        let _admitted = self.admit(&bid).await?;
        let took = self.locker.rehearse(shard, &mut job, bid.wait.after(self.host.now() - began)).await?;
        self.holds.keep_rehearsal(bid.hold, bid.coordinator, job, self.host.now());
        Ok(Reply::Rehearsed(took))
    }

    /// Runs the part under the shard's lock, and keeps the lock until the coordinator prepares or releases it.
    pub async fn lock(&self, shard: &Arc<Shard>, bid: Bid, place: Place) -> Result<Reply, Refusal> {
        let mut job =
            self.holds.take_rehearsal(bid.hold).unwrap_or_else(|| Job::to_prepare(&bid.part, bid.goal));
        job.has_rehearsed |= place.leads;
        bid.term.filter(|_| place.leads).inspect(|&term| self.log.name_ahead(term));
        // A transaction is let in once, and never while it holds a lock.
        let _admitted = match bid.wait.is_first() && !job.has_rehearsed {
            true => self.admit(&bid).await?,
            false => Admitted::default(),
        };
        if self.would_spread_trouble(shard) {
            return Err(Cause::BucketSlow.into());
        } else if self.peers.is_rejoining(bid.coordinator) {
            return Err(Cause::Unreachable.into());
        }
        let asked_at = self.host.now();
        let (lock, mut executed) = match place.leads {
            false => self.locker.run_briefly(shard, &mut job, bid.wait).await?,
            true if bid.wait.is_first() => Box::pin(self.locker.run(shard, &mut job, bid.wait)).await?,
            // The locks of the earlier leaders are waiting. Our grace is how long the briefest of those rehearsed.
            true => {
                let run = Box::pin(self.locker.run(shard, &mut job, bid.wait));
                self.host.timeout(bid.wait.grace.saturating_mul(4), run).await.ok_or(Need::Lock)??
            }
        };
        if let Some(change) = &executed.change {
            shard.state.lock().check_damage(&change.image, &change.delta)?;
            crate::shard::capture::leave_positions_for_rows(&self.clock, &change.image);
        }
        lock.set_rank(place.rank);
        lock.expect_stamp_above(self.clock.latest());
        // A coordinator that has gone quiet may have left a queue of requests, and each would hold the lock until
        // it lapsed.
        if self.holds.has_lapsed_since(bid.coordinator, asked_at) {
            return Err(Cause::LockBusy.into());
        }
        // The order was planned when this shard seemed quieter. A queue of such requests would each hold the lock
        // out of order for a round trip, so the coordinator must plan again.
        if !place.leads && place.rank < Rank::of(shard.heat()) && shard.is_wanted() {
            return Err(Cause::LockBusy.into());
        }
        let results = mem::take(&mut executed.ran.results);
        let term = executed.tip.depends_on.as_ref().map(|nearest| nearest.txn().term);
        self.holds.keep(Hold { lock: Some(lock), shard: shard.clone(), bid, executed }, self.host.now());
        Ok(Reply::Locked(results, term))
    }

    async fn admit(&self, bid: &Bid) -> Result<Admitted, Cause> {
        match bid.goal == Goal::Commit && bid.part.may_write() {
            true => self.backpressure.admit_write(bid.part.tenant(), bid.part.size_in_bytes()).await,
            false => Ok(Admitted::default()),
        }
    }

    fn would_spread_trouble(&self, shard: &Shard) -> bool {
        // Our vote would come too late, and the abort would rewind healthy shards.
        let is_late = self.time_to_vote(Duration::ZERO).is_zero();
        let held_up_by = shard.state.lock().history.held_up_by();
        // Each payment that joined the chain would stall another shard.
        is_late || held_up_by.is_some_and(|outcome| self.decisions.is_stalled(&outcome))
    }

    /// Runs a part again on the tip that its shard was rewound to under its lock. Returns the new answers.
    ///
    /// Refusing instead would abort a transaction that has just prepared on a busier shard, and all
    /// that followed it there. Each of those would do the same, and the wave need never end.
    async fn run_again(&self, hold: &mut Hold, tip: Tip<Image>) -> Result<Box<Results>, Cause> {
        let (Hold { shard, bid, .. }, mut effort) = (&*hold, Effort::default());
        let attempt = self.runner.attempt(shard, &tip.state, &bid.part, bid.goal, &mut effort);
        // The rest of the time is for our prepare to become durable.
        let Some(Ok(ran)) = self.host.timeout(self.decisions.vote_deadline() / 3, attempt).await else {
            return Err(Cause::Rewound);
        };
        // A large change is uploaded first, as at its first run, or each late vote would cause the next.
        let mut job = Job::to_prepare(&bid.part, bid.goal);
        let upload = self.locker.upload(shard, &mut job, tip, ran);
        let mut again =
            self.host.timeout(self.decisions.vote_deadline() / 2, upload).await.ok_or(Cause::Rewound)??;
        // The other shards have been told whether to keep their changes, which rests on whether this part failed.
        if hold.executed.ran.image.is_some() != again.ran.image.is_some() {
            return Err(Cause::Rewound);
        }
        let rerun = Box::new(mem::take(&mut again.ran.results));
        hold.executed = again;
        Ok(rerun)
    }

    /// Appends the prepare, releases the lock, and votes once the prepare is durable.
    ///
    /// A participant that keeps nothing still appends an empty prepare. Without it, a transaction
    /// could carry an undecided write from this shard to another without the dependency.
    pub async fn prepare(
        self: &Arc<Self>,
        hold: Token,
        (txn, voters): (TxnId, Arc<[IncarnationId]>),
        stamp: Timestamp,
        goal: Goal,
        reached: usize,
        longer_deadline: Option<Duration>,
    ) -> Result<Reply, Refusal> {
        let mut held = self.holds.take(hold).ok_or(Cause::LockBusy)?;
        // A sequencer finds the seals only by writing, and a transaction that is aborted here is never proposed.
        if self.decisions.is_sealed(txn.term) {
            return Ok(Reply::Sealed(txn.term));
        }
        let (newest, mut rerun) = (held.shard.state.lock().history.tip(), None);
        if newest.version < held.executed.tip.version {
            rerun = Some(Box::pin(self.run_again(&mut held, newest)).await?);
        }
        let Hold { lock, shard, bid, executed: Executed { tip, ran, change } } = held;
        let change = match goal {
            Goal::Commit => change,
            Goal::Rollback => {
                Box::pin(self.runner.keep_drawn(&shard, &tip.state, &ran.drawn, reached)).await?
            }
            Goal::Pin => None,
        };
        let outcome = self.decisions.watch(txn);
        outcome.set_voters(voters);
        let no_change = || Change::new(tip.state.clone(), Bytes::new());
        let change = change.unwrap_or_else(no_change);
        let ticket =
            self.writer.append(&shard, &bid.part, &tip, change, Some(outcome.clone()), Some(stamp))?;
        if goal == Goal::Commit {
            shard.release_rows(&bid.part, &ran.footprint, tip.version);
        }
        drop(lock);
        let pin = (goal == Goal::Pin).then_some(hold);
        if let Some(pin) = pin {
            let basis =
                Basis::Ticket(Ticket { gate: ticket.gate.clone(), depends_on: Some(outcome.clone()) });
            self.pins.insert(pin, self.pins.make(&shard, tip, basis, bid.part.claim));
        }
        let unwitnessed = (!shard.witnessed.initialized()).then(|| shard.clone());
        self.host.duty(self.clone().await_decision(shard, outcome, pin));

        // A log that is already too late to take a lock may be cut off, and waiting would stall the other shards twice.
        let longer_deadline = longer_deadline.filter(|_| !self.time_to_vote(Duration::ZERO).is_zero());
        let grace =
            longer_deadline.unwrap_or_default().saturating_sub(self.decisions.vote_deadline()) * 2 / 3;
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
        Ok(Reply::Vote(Vote { depends_on: dependency.map_err(|_| Cause::Rewound)?, stored, rerun }))
    }

    /// How much longer our log may lag before we neither take locks nor vote. It runs from when the lag began, or
    /// a prepare that we took at the last moment would stall its other shards for a whole deadline more.
    fn time_to_vote(&self, grace: Duration) -> Duration {
        (self.decisions.tolerable_log_lag() + grace).saturating_sub(self.log.lag())
    }

    /// Our log may lag for `grace` more than usual, since the coordinator expects us to be slow.
    async fn await_durable(&self, gate: &Gate, grace: Duration) -> Result<(), Cause> {
        loop {
            match self.host.timeout(self.time_to_vote(grace), gate.wait()).await {
                Some(Durability::Durable) => return Ok(()),
                // A rewind drops an entry that was still waiting for an upload.
                Some(Durability::NeverSent) if self.health.check().is_ok() => return Err(Cause::Rewound),
                Some(_) => return Err(Cause::Fenced),
                None if self.time_to_vote(grace).is_zero() => return Err(Cause::BucketSlow),
                None => {}
            }
        }
    }

    async fn await_decision(self: Arc<Self>, shard: Arc<Shard>, outcome: Outcome, pin: Option<Token>) {
        let decision = outcome.wait().await;
        self.log.note(&outcome, decision);
        if decision == Decision::Commit {
            return shard.advance();
        }
        pin.inspect(|&pin| self.pins.remove(pin));
        // The news must outrun the transactions that are still building on these, on other shards.
        let doomed = shard.rewind(&outcome);
        for txn in doomed.iter().map(Outcome::txn) {
            self.decisions.learn(txn, Decision::Abort);
            self.peers.tell_persistently(txn.coordinator, Notice::Decided(txn, Decision::Abort, Position(0)));
        }
    }
}
