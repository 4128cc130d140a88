//! A shard's side of a cross-shard transaction: lock and run, then prepare, release and vote.
//!
//! The lock is released as soon as the prepare is appended. Later transactions build on it at
//! once and settle only after it does. Holding the lock until the record would allow a shard
//! about seven payments a second.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use host::{Instant, Map, broken};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Durability, Incarnation, Outcome, Tip, TxnId, Verdict};
use values::{SqlError, SqlState};

use super::{
    Shard,
    lock::Guard,
    pins::Pin,
    run::{QUEUE_PATIENCE, Ran},
    turns::Turn,
};
use crate::{
    life::Life,
    message::{Cause, Goal, Notice, Part, Patience, Refusal, Reply, Token},
};

/// A lock lapses when its coordinator has been quiet this long.
const LOCK_TERM: Duration = Duration::from_millis(600);
/// For this long after a rewind, a shard grants no payment its first lock.
const CALM: Duration = Duration::from_millis(300);
/// A larger one cannot be durable by the vote deadline, and its client would be told to retry for ever.
const LARGEST_PREPARE: usize = 64 << 20;

/// A lock held for a coordinator, and what its statements did.
pub struct Hold {
    lock: Option<Guard>,
    shard: Arc<Shard>,
    tip: Tip<Image>,
    ran: Ran,
    turn: Option<Turn>,
    coordinator: Incarnation,
    renewed_at: Instant,
}

#[derive(Default)]
pub struct Holds {
    held: Mutex<Map<Token, Hold>>,
    /// When each coordinator last let a lock lapse.
    lapsed_at: Mutex<Map<Incarnation, Instant>>,
}

impl Holds {
    pub fn take(&self, hold: Token) -> Option<Hold> {
        self.held.lock().remove(&hold)
    }

    pub fn renew(&self, hold: Token, now: Instant) {
        self.held.lock().entry(hold).and_modify(|hold| hold.renewed_at = now);
    }

    pub fn lapse(&self, now: Instant) {
        let mut lapsed_at = self.lapsed_at.lock();
        lapsed_at.retain(|_, at| now - *at < QUEUE_PATIENCE);
        self.held.lock().retain(|_, hold| {
            let has_lapsed = now - hold.renewed_at >= LOCK_TERM;
            if hold.lock.take_if(|_| has_lapsed).is_some() {
                lapsed_at.insert(hold.coordinator, now);
            }
            !has_lapsed || broken("prepare-without-lock")
        });
    }
}

impl Life {
    pub(super) async fn lock(
        &self,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        goal: Goal,
        hold: Token,
        patience: Patience,
        coordinator: Incarnation,
    ) -> Result<Reply, Refusal> {
        // Our vote would come too late, and the abort would rewind healthy shards.
        if self.log.lag() > self.verdicts.vote_deadline() * 2 / 3 {
            return Err(Cause::BucketSlow.into());
        }
        let asked_at = self.host.now();
        let unquiet_until = || {
            let until = shard.state.lock().rewound_at.map(|at| at + CALM);
            until.filter(|&until| patience == Patience::Free && until > self.host.now())
        };
        while let Some(until) = unquiet_until().filter(|_| self.host.now() - asked_at < QUEUE_PATIENCE) {
            self.host.sleep_until(until).await;
        }
        let (lock, tip, mut ran) = self.run_locked(shard, part, goal, patience).await?;
        if unquiet_until().is_some() {
            return Err(Cause::LockBusy.into());
        }
        // A coordinator that has gone quiet may have left a queue of requests, each good for a whole term.
        if self.owner.holds.lapsed_at.lock().get(&coordinator).is_some_and(|&at| at > asked_at) {
            return Err(Cause::LockBusy.into());
        }
        let written =
            ran.image.as_ref().map_or(0, |it| it.dirty_bytes().saturating_sub(tip.state.dirty_bytes()));
        if goal == Goal::Commit && written > LARGEST_PREPARE {
            let message =
                format!("a transaction across databases may write {} MiB to each", LARGEST_PREPARE >> 20);
            // An error like any other: it comes after the part's answers, and waits for them to settle.
            (ran.told.error, ran.image) = (Some(SqlError::new(SqlState::LIMIT_EXCEEDED, message)), None);
        }
        let told = std::mem::take(&mut ran.told);
        let (shard, renewed_at) = (shard.clone(), self.host.now());
        let turn = self.finish_turn(part, goal);
        let held = Hold { lock: Some(lock), shard, tip, ran, turn, coordinator, renewed_at };
        self.owner.holds.held.lock().insert(hold, held);
        Ok(Reply::Told(told))
    }

    /// A participant that keeps nothing still appends an empty prepare. Without it, a transaction
    /// could carry an undecided write from this shard to another without the dependency.
    pub async fn prepare(
        self: &Arc<Self>,
        hold: Token,
        txn: TxnId,
        keep: bool,
        pin: bool,
    ) -> Result<Reply, Refusal> {
        let Hold { lock, shard, tip, ran, turn, .. } = self.owner.holds.take(hold).ok_or(Cause::LockBusy)?;
        let (outcome, _) = self.verdicts.watch(txn);
        let change = if keep { ran.change(&tip.state) } else { None };
        let (image, delta) = change.unwrap_or_else(|| (tip.state.clone(), Bytes::new()));
        let ticket = match broken("no-empty-prepare") && delta.is_empty() {
            true => tip.read(&self.log),
            false => self.append(&shard, &tip, image, delta, Some(outcome.clone()))?,
        };
        drop((lock, turn));
        if pin {
            // Its token reaches the client's node only if the verdict is commit, which vouches for it.
            let overlay = ran.image.unwrap_or_else(|| tip.state.clone());
            let (epoch, used_at) = (shard.epoch, self.host.now());
            self.owner.pins.insert(hold, Pin { epoch, base: tip, overlay, vouched: true, used_at });
        }
        self.host.duty(self.clone().await_verdict(shard, outcome, pin.then_some(hold)));

        if !broken("vote-before-durable") && ticket.gate.wait().await != Durability::Durable {
            return Err(Cause::Fenced.into());
        }
        match ticket.follows.as_ref().map(|follows| (follows.txn(), follows.get())) {
            Some((_, Some(_))) if broken("vote-skips-aborted") => Ok(Reply::Vote(None)),
            Some((_, Some(Verdict::Abort))) => Err(Cause::Rewound.into()),
            Some((follows, None)) => Ok(Reply::Vote(Some(follows))),
            Some((_, Some(Verdict::Commit))) | None => Ok(Reply::Vote(None)),
        }
    }

    async fn await_verdict(self: Arc<Self>, shard: Arc<Shard>, outcome: Outcome, pin: Option<Token>) {
        let verdict = outcome.wait().await;
        self.log.note(outcome.txn(), verdict);
        if verdict == Verdict::Commit {
            return shard.advance();
        }
        pin.inspect(|&pin| self.owner.pins.remove(pin));
        // The news must outrun the transactions that are still building on these, on other shards.
        let doomed = shard.rewind(&outcome);
        shard.state.lock().rewound_at = Some(self.host.now());
        for txn in doomed.iter().map(Outcome::txn).filter(|_| !broken("vote-skips-aborted")) {
            self.verdicts.learn(txn, Verdict::Abort);
            self.tell(txn.record.coordinator, Notice::Decided(txn, Verdict::Abort));
        }
    }
}
