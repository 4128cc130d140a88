//! Precedence, for a transaction that arrived whole but has to run a step at a time.
//!
//! On a busy row it would conflict at every try. So while it runs again, the shard's other writers wait. It never waits
//! for its client, and those who have waited go before the next such transaction, so they wait for a few round trips.
//! A role that may only read the shard is a *guest*. Guests have it briefly, and for a fifth of the time between them.
//! Safety does not rest on any of this: COMMIT still compares.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use host::{Host, Instant};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};

use crate::rpc::{
    place::Wait,
    plan::{Part, Token},
};

/// Enough for a handful of round trips.
const GUESTS_TERM: Duration = Duration::from_millis(750);
/// After a guest, the writers have the shard to themselves for so many times as long.
const REST_AFTER_GUEST: u32 = 4;

#[derive(Default)]
pub struct Precedence {
    /// The token of the transaction that has it, or zero.
    holder: AtomicU64,
    seat: Arc<Mutex<()>>,
    ended: Notify,
    /// For transactions that have it on no other shard.
    line: Mutex<()>,
    passes: AtomicUsize,
    passed: Notify,
    /// When the next guest may have it. A guest keeps this from before its turn until after.
    next_guest_at: Arc<Mutex<Instant>>,
    /// How many of the holder's statements are running on threads.
    at_work: AtomicUsize,
}

/// Precedence lasts until this is dropped.
pub struct Ahead {
    precedence: Arc<Precedence>,
    _seat: OwnedMutexGuard<()>,
    visit: Option<Visit>,
}

/// A guest's time with precedence.
struct Visit {
    host: Host,
    began: Instant,
    next_guest_at: OwnedMutexGuard<Instant>,
}

pub struct AtWork<'a>(&'a Precedence);

/// Keeps the next transaction back, for a writer that is about to ask for the lock again. A payment has one on each of
/// its shards, or it might never find them all free at once.
pub struct Pass(Arc<Precedence>);

impl Precedence {
    /// Writers with passes go first, for as long as the grace of `wait`.
    pub async fn take(self: &Arc<Self>, host: &Host, transaction: Token, wait: Wait) -> Ahead {
        // They may be waiting for one that has precedence elsewhere, so that one must not have to wait behind us.
        let _place = if wait.is_first() { Some(self.line.lock().await) } else { None };
        let (mut seat, mut grace) = (self.seat.clone().lock_owned().await, wait.grace);
        while let passed = self.passed.notified()
            && self.passes.load(SeqCst) > 0
            && !grace.is_zero()
        {
            let (began, kept) = (host.now(), (!wait.is_first()).then_some(seat));
            host.timeout(grace, passed).await;
            grace = grace.saturating_sub(host.now() - began);
            seat = match kept {
                Some(seat) => seat,
                None => self.seat.clone().lock_owned().await,
            };
        }
        self.holder.store(transaction.0, SeqCst);
        Ahead { precedence: self.clone(), _seat: seat, visit: None }
    }

    /// One that has precedence elsewhere does not wait for its turn, since it would keep those writers waiting.
    pub async fn take_as_guest(
        self: &Arc<Self>,
        host: &Host,
        transaction: Token,
        wait: Wait,
    ) -> Option<Ahead> {
        let next_guest_at = match wait.is_first() {
            true => self.next_guest_at.clone().lock_owned().await,
            false => self.next_guest_at.clone().try_lock_owned().ok().filter(|at| **at <= host.now())?,
        };
        host.sleep(*next_guest_at - host.now()).await;
        let mut ahead = self.take(host, transaction, wait).await;
        ahead.visit = Some(Visit { host: host.clone(), began: host.now(), next_guest_at });
        Some(ahead)
    }

    /// For a part that is about to run at length.
    pub fn note_work(&self, part: &Part) -> Option<AtWork<'_>> {
        part.interactive.filter(|&transaction| self.is_with(transaction))?;
        self.at_work.fetch_add(1, SeqCst);
        Some(AtWork(self))
    }

    pub fn is_with(&self, transaction: Token) -> bool {
        self.holder.load(SeqCst) == transaction.0
    }

    /// Changes to advisory locks alter nobody's answers, and the holder's own session makes some.
    pub fn holds_up(&self, part: &Part) -> bool {
        let holder = self.holder.load(SeqCst);
        holder != 0
            && part.interactive != Some(Token(holder))
            && part.all_statements().any(|statement| statement.may_write() && !statement.is_for_locks())
    }

    pub fn pass(self: &Arc<Self>) -> Pass {
        self.passes.fetch_add(1, SeqCst);
        Pass(self.clone())
    }

    pub async fn await_end(&self) {
        let ended = self.ended.notified();
        if self.holder.load(SeqCst) != 0 {
            ended.await;
        }
    }
}

impl Ahead {
    pub fn is_at_work(&self) -> bool {
        self.precedence.at_work.load(SeqCst) > 0
    }

    pub fn has_overstayed(&self, now: Instant) -> bool {
        self.visit.as_ref().is_some_and(|visit| now - visit.began >= GUESTS_TERM)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        // If the node was paused meanwhile, it was not the guest that kept the writers waiting.
        let now = self.host.now();
        *self.next_guest_at = now + (now - self.began).min(2 * GUESTS_TERM) * REST_AFTER_GUEST;
    }
}

impl Drop for AtWork<'_> {
    fn drop(&mut self) {
        self.0.at_work.fetch_sub(1, SeqCst);
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        if self.0.passes.fetch_sub(1, SeqCst) == 1 {
            self.0.passed.notify_waiters();
        }
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        self.precedence.holder.store(0, SeqCst);
        self.precedence.ended.notify_waiters();
    }
}
