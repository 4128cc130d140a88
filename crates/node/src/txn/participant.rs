//! A shard's side of a cross-shard transaction: lock and run, then prepare, release and vote.
//!
//! The lock is released as soon as the prepare is appended. Later transactions build on it at
//! once and settle only after it does. Holding the lock until the decision would allow a shard
//! about seven payments a second.

use std::{mem, sync::Arc, time::Duration};

use bucket::Bucket;
use bytes::Bytes;
use host::{Host, Instant, Map};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Decision, Decisions, Durability, Gate, IncarnationId, Log, Outcome, Ticket, Tip, TxnId};
use values::{SqlError, SqlState};

use crate::{
    health::Health,
    rpc::{
        link::SILENT_AFTER_PATIENCES,
        message::{Bid, Notice, Patience, Reply, Vote},
        peers::Peers,
        plan::{Goal, Results, Token},
        refusal::{Cause, Refusal},
    },
    shard::{
        backpressure::Backpressure,
        lock::Guard,
        pins::{Basis, Pin, Pins},
        run::{Change, Effort, QUEUE_PATIENCE, Ran, Runner},
        state::Shard,
        turns::{Turn, Turns},
        uploads::Uploads,
        write::Writer,
    },
    shared::Context,
};

/// A lock that [gives way](Bid::gives_way) is safe for this long, in which brief parts can finish.
const GIVE_WAY_AFTER: Duration = Duration::from_millis(100);
/// Every database of the transaction may stay locked while this much is uploaded.
const LARGEST_PREPARE: usize = 64 << 20;

/// A lock held for a coordinator, and what its statements did.
pub struct Hold {
    lock: Option<Guard>,
    shard: Arc<Shard>,
    bid: Bid,
    tip: Tip<Image>,
    ran: Ran,
    /// What a commit would keep.
    change: Option<Change>,
    turn: Option<Turn>,
    granted_at: Instant,
    renewed_at: Instant,
}

#[derive(Default)]
pub struct Holds {
    held: Mutex<Map<Token, Hold>>,
    /// When each coordinator last let a lock lapse.
    lapsed_at: Mutex<Map<IncarnationId, Instant>>,
}

impl Holds {
    pub fn take(&self, hold: Token) -> Option<Hold> {
        self.held.lock().remove(&hold)
    }

    pub fn renew(&self, hold: Token, now: Instant) {
        self.held.lock().entry(hold).and_modify(|hold| hold.renewed_at = now);
    }

    /// A lock lapses when its coordinator has been quiet for as long as makes a peer count as silent.
    pub fn lapse(&self, now: Instant, peers: &Peers) {
        let mut lapsed_at = self.lapsed_at.lock();
        lapsed_at.retain(|_, at| now - *at < QUEUE_PATIENCE);
        self.held.lock().retain(|_, hold| {
            if hold.bid.gives_way && now - hold.granted_at >= GIVE_WAY_AFTER && hold.shard.is_wanted() {
                return false;
            }
            let term = peers.patience(hold.bid.coordinator).mul_f64(SILENT_AFTER_PATIENCES);
            let has_lapsed = now - hold.renewed_at >= term;
            if hold.lock.take_if(|_| has_lapsed).is_some() {
                lapsed_at.insert(hold.bid.coordinator, now);
            }
            !has_lapsed
        });
    }
}

/// Locks our shards for coordinators, and prepares and votes for them.
pub struct Participant {
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    turns: Arc<Turns>,
    pins: Arc<Pins>,
    runner: Arc<Runner>,
    backpressure: Arc<Backpressure>,
    uploads: Arc<Uploads>,
    writer: Arc<Writer>,
    pub holds: Holds,
}

impl Participant {
    #[allow(clippy::too_many_arguments)]
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        turns: &Arc<Turns>,
        pins: &Arc<Pins>,
        runner: &Arc<Runner>,
        backpressure: &Arc<Backpressure>,
        uploads: &Arc<Uploads>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            turns: turns.clone(),
            pins: pins.clone(),
            runner: runner.clone(),
            backpressure: backpressure.clone(),
            uploads: uploads.clone(),
            writer: writer.clone(),
            holds: Holds::default(),
        })
    }

    pub async fn lock(&self, shard: &Arc<Shard>, bid: Bid) -> Result<Reply, Refusal> {
        // One that holds other locks must not wait, and has been let in at its first.
        let is_new_write =
            bid.patience == Patience::First && bid.goal == Goal::Commit && bid.part.may_write();
        let _admitted = match is_new_write {
            true => Some(self.backpressure.admit_write(shard, bid.part.size_in_bytes()).await?),
            false => None,
        };
        if self.would_spread_trouble(shard) {
            return Err(Cause::BucketSlow.into());
        } else if self.peers.is_rejoining(bid.coordinator) {
            return Err(Cause::Unreachable.into());
        }
        let asked_at = self.host.now();
        let (lock, tip, ran) =
            self.runner.run_locked(shard, &bid.part, bid.goal, bid.patience, bid.may_run).await?;
        // A coordinator that has gone quiet may have left a queue of requests, each good for a whole term.
        if self.holds.lapsed_at.lock().get(&bid.coordinator).is_some_and(|&at| at > asked_at) {
            return Err(Cause::LockBusy.into());
        }
        // It was planned when we seemed quieter. A queue of such would each hold the lock for a round trip.
        if bid.last.is_some_and(|last| last < shard.heat()) && shard.is_wanted() {
            return Err(Cause::LockBusy.into());
        }
        let mut ran = limit_size(ran, &tip.state, bid.goal);
        let mut change = (bid.goal == Goal::Commit).then(|| ran.change(&tip.state)).flatten();
        if self.uploads.would_vote_late(&tip, change.as_ref()) {
            Box::pin(self.uploads.upload_ahead(shard, &lock, &tip, change.as_mut(), bid.may_run)).await?;
        }
        let results = mem::take(&mut ran.results);
        let (shard, now) = (shard.clone(), self.host.now());
        let turn = self.turns.finish_turn(&bid.part, bid.goal);
        let term = tip.depends_on.as_ref().map(|nearest| nearest.txn().term);
        let held =
            Hold { lock: Some(lock), shard, bid, tip, ran, change, turn, granted_at: now, renewed_at: now };
        self.holds.held.lock().insert(held.bid.hold, held);
        Ok(Reply::Locked(results, term))
    }

    fn would_spread_trouble(&self, shard: &Shard) -> bool {
        // Our vote would come too late, and the abort would rewind healthy shards.
        let is_late = self.log.lag() > self.decisions.vote_deadline() * 2 / 3;
        let held_up_by = shard.state.lock().history.held_up_by();
        // Each payment that joined the chain would stall another shard.
        let is_stalled = |outcome| self.decisions.is_stalled(&outcome) || !self.bucket.is_answering();
        is_late || held_up_by.is_some_and(is_stalled)
    }

    /// Runs a part again on the tip that its shard was rewound to under its lock. Returns the new answers.
    ///
    /// Refusing instead would abort a transaction that has just prepared on a busier shard, and all
    /// that followed it there. Each of those would do the same, and the wave need never end.
    async fn run_again(&self, hold: &mut Hold, tip: Tip<Image>) -> Result<Box<Results>, Cause> {
        let (Hold { shard, bid, .. }, mut effort) = (&*hold, Effort::default());
        let attempt = self.runner.attempt(shard, &tip.state, &bid.part, bid.goal, &mut effort, None);
        // The rest of the time is for our prepare to become durable.
        let Some(Ok(Ok(ran))) = self.host.timeout(self.decisions.vote_deadline() / 3, attempt).await else {
            return Err(Cause::Rewound);
        };
        let mut ran = limit_size(ran, &tip.state, bid.goal);
        // The other shards have been told whether to keep their changes, which rests on this.
        if hold.ran.image.is_some() != ran.image.is_some() {
            return Err(Cause::Rewound);
        }
        let rerun = Box::new(mem::take(&mut ran.results));
        let change = (bid.goal == Goal::Commit).then(|| ran.change(&tip.state)).flatten();
        (hold.tip, hold.ran, hold.change) = (tip, ran, change);
        Ok(rerun)
    }

    /// A participant that keeps nothing still appends an empty prepare. Without it, a transaction
    /// could carry an undecided write from this shard to another without the dependency.
    pub async fn prepare(
        self: &Arc<Self>,
        hold: Token,
        txn: TxnId,
        goal: Goal,
        reached: usize,
    ) -> Result<Reply, Refusal> {
        let mut held = self.holds.take(hold).ok_or(Cause::LockBusy)?;
        let (newest, mut rerun) = (held.shard.state.lock().history.tip(), None);
        if newest.version < held.tip.version {
            rerun = Some(Box::pin(self.run_again(&mut held, newest)).await?);
        }
        let Hold { lock, shard, bid, tip, ran, change, turn, .. } = held;
        let change = match goal {
            Goal::Commit => change,
            Goal::Rollback => {
                Box::pin(self.runner.keep_drawn(&shard, &tip.state, &ran.drawn, reached)).await?
            }
            Goal::Pin => None,
        };
        let outcome = self.decisions.watch(txn);
        let no_change = || Change { image: tip.state.clone(), delta: Bytes::new(), pointer: None };
        let change = change.unwrap_or_else(no_change);
        let ticket = self.writer.append(&shard, &bid.part, &tip, change, Some(outcome.clone()))?;
        drop((lock, turn));
        let pin = (goal == Goal::Pin).then_some(hold);
        if let Some(pin) = pin {
            let basis =
                Basis::Ticket(Ticket { gate: ticket.gate.clone(), depends_on: Some(outcome.clone()) });
            self.pins.insert(pin, Pin::new(&shard, tip, basis, bid.part.gateway, self.host.now()));
        }
        self.host.duty(self.clone().await_decision(shard, outcome, pin));

        self.await_durable(&ticket.gate).await?;
        let dependency =
            self.health.within_deadline(protocol::dependency(txn, ticket.depends_on.as_ref())).await?;
        Ok(Reply::Vote(Vote { depends_on: dependency.map_err(|_| Cause::Rewound)?, rerun }))
    }

    /// The vote deadline runs from when our log began to lag. Otherwise a prepare that we took just before
    /// we began to refuse them would stall its other shards for a whole deadline more.
    async fn await_durable(&self, gate: &Gate) -> Result<(), Cause> {
        let (lag, deadline) = (self.log.lag(), self.decisions.vote_deadline());
        if lag > deadline / 6
            && self.host.timeout(deadline.saturating_sub(lag), gate.wait()).await.is_none()
            && self.log.lag() >= deadline
        {
            return Err(Cause::BucketSlow);
        }
        if gate.wait().await == Durability::Durable { Ok(()) } else { Err(Cause::Fenced) }
    }

    async fn await_decision(self: Arc<Self>, shard: Arc<Shard>, outcome: Outcome, pin: Option<Token>) {
        let decision = outcome.wait().await;
        self.log.note(outcome.txn(), decision);
        if decision == Decision::Commit {
            return shard.advance();
        }
        pin.inspect(|&pin| self.pins.remove(pin));
        // The news must outrun the transactions that are still building on these, on other shards.
        let doomed = shard.rewind(&outcome);
        for txn in doomed.iter().map(Outcome::txn) {
            self.decisions.learn(txn, Decision::Abort);
            self.peers.tell(txn.coordinator, Notice::Decided(txn, Decision::Abort));
        }
    }
}

/// An error like any other: it comes after the part's answers, and waits for them to settle.
fn limit_size(mut ran: Ran, base: &Image, goal: Goal) -> Ran {
    let written = ran.image.as_ref().map_or(0, |it| it.dirty_bytes().saturating_sub(base.dirty_bytes()));
    if goal == Goal::Commit && written > LARGEST_PREPARE {
        let message =
            format!("a transaction across databases may write {} MiB to each", LARGEST_PREPARE >> 20);
        (ran.results.error, ran.image) = (Some(SqlError::new(SqlState::LIMIT_EXCEEDED, message)), None);
    }
    ran
}
