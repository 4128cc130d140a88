//! A transaction's place in the order of locks, and how it may wait for the next one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::plan::Heat;

/// How long a transaction waits for its turn, its shards, locks and threads, in all, before its client hears 40001.
pub const LOCK_PATIENCE: Duration = Duration::from_secs(4);
/// How long other locks may be kept waiting for slow work. Giving up at once would cost more than it saves,
/// since most such work is over by then.
pub const GRACE: Duration = Duration::from_millis(30);

/// What a lock's holder tells those who wait for it while they hold other locks.
///
/// Locks are ordered by rank and then by their shard's name. A transaction waits only for a lock that is held at
/// a higher place in that order than any that it holds itself, and otherwise soon gives up. Every chain of waits
/// therefore climbs, and none can close into a deadlock. That is so even when coordinators disagree about heat,
/// because the rank is the one that the holder believed in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u8);

impl Rank {
    /// The holder is doing slow work, or has locked out of order to do some. Nobody who holds a lock waits for it.
    pub const SLOW: Self = Self(0);
    /// The holder will wait for no other lock, so anyone may wait for it.
    pub const LAST: Self = Self(u8::MAX);

    pub fn of(heat: Heat) -> Self {
        Self(heat.0.saturating_add(1))
    }

    /// The least rank that puts another shard after one that is held at this rank.
    pub fn next(self, name_sorts_earlier: bool) -> Self {
        Self(self.0.saturating_add(name_sorts_earlier.into())).max(Self::of(Heat(0)))
    }
}

/// Who is asking for a lock. Waiters are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiter {
    /// It holds all its other locks, and will let go of them as soon as it has this one. It waits only for a holder
    /// of this rank or more.
    Last(Rank),
    /// The same, but it has more locks to take, so it will hold this one for a round trip.
    Middle(Rank),
    /// It writes this shard alone, which is usually done in microseconds.
    Alone,
    /// It takes its first lock of several, and will hold it for a round trip. These can come faster than they go,
    /// and the shard's other work must not wait behind them.
    First,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: Waiter,
    pub patience: Duration,
    /// How long it waits for a holder that is slow.
    pub grace: Duration,
}

impl Wait {
    pub fn new(waiter: Waiter) -> Self {
        Self { waiter, patience: LOCK_PATIENCE, grace: GRACE }
    }

    /// What is left after waiting for `spent`. There is always time for a lock that is passing between holders.
    pub fn after(self, spent: Duration) -> Self {
        Self { patience: self.patience.saturating_sub(spent).max(4 * GRACE), ..self }
    }

    /// For a transaction that has done slow work, which a refusal would only make its client send again.
    pub fn to_finish(self) -> Self {
        Self { patience: 15 * LOCK_PATIENCE, ..self }
    }

    pub fn is_first(self) -> bool {
        self.waiter == Waiter::First
    }
}

/// Where one lock stands among those of its transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    /// The rank at which it will be held.
    pub rank: Rank,
    /// Whether the part has lost its race, and so may run at length.
    pub leads: bool,
}
