//! A transaction's place in the order of locks, and how it may wait for the next one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{plan::Heat, workload::has_maps};

/// How long a transaction waits for its turn, its shards, locks and threads, in all, before its client hears 40001.
pub const LOCK_PATIENCE: Duration = Duration::from_secs(4);
/// So much of that may go on waiting for a shard to move.
pub const OUTLASTS_A_HANDOVER: Duration = LOCK_PATIENCE.checked_div(4).unwrap();
/// How long other locks may be kept waiting for slow work. Giving up at once would cost more than it saves,
/// since most such work is over by then.
pub const GRACE: Duration = Duration::from_millis(30);

/// Once there are maps, each heat has so many ranks, so that a map can put the locks of one heat in order.
pub const RANKS_IN_A_HEAT: u8 = 16;
/// Heat is sticky, so a lock may be busier than one of the next heat. Their ranks overlap by so many.
const OVERLAP: u8 = 5;
const HOTTEST: u8 = 14;

/// What a lock's holder tells those who wait for it while they hold other locks.
///
/// Locks are ordered by rank and then by their shard's name. A transaction waits only for a lock that is held at
/// a higher place in that order than any that it holds itself, and otherwise soon gives up. Every chain of waits
/// therefore climbs, and none can close into a deadlock. That is so even when coordinators disagree about heat
/// or follow different maps, because the rank is the one that the holder believed in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u8);

impl Rank {
    /// The holder is doing slow work, or has locked out of order to do some. Nobody who holds a lock waits for it.
    pub const SLOW: Self = Self(0);
    /// The holder will wait for no other lock, so anyone may wait for it.
    pub const LAST: Self = Self(u8::MAX);

    /// The least that a lock of this heat has, by any map.
    pub fn of(heat: Heat) -> Self {
        Self::mapped(heat, Some(0))
    }

    /// A map orders the locks whose heats are the same, or next to each other. It cannot overrule more than that, so one
    /// that is out of date does no harm when a quiet database suddenly becomes the busiest.
    pub fn mapped(heat: Heat, in_map: Option<u8>) -> Self {
        if !has_maps() || heat == Heat(0) {
            return Self(heat.0.saturating_add(1));
        }
        let least = heat.0.min(HOTTEST) * RANKS_IN_A_HEAT;
        Self(
            in_map
                .unwrap_or(least + RANKS_IN_A_HEAT / 2)
                .clamp(least - OVERLAP, least + RANKS_IN_A_HEAT + OVERLAP),
        )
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_orders_only_locks_that_are_about_as_busy() {
        let rank = |heat, in_map| Rank::mapped(Heat(heat), in_map);
        assert!(rank(6, Some(99)) < rank(6, None) && rank(6, None) < rank(6, Some(110)));
        assert!(rank(7, Some(110)) < rank(6, Some(113)), "heat is sticky");
        for heat in 0..HOTTEST - 1 {
            assert!(
                rank(heat, Some(u8::MAX)) < rank(heat + 2, Some(0))
                    && rank(heat, None) < Rank::of(Heat(heat + 1))
            );
        }
        assert!(Rank::SLOW < Rank::of(Heat(0)) && rank(u8::MAX, Some(u8::MAX)).next(true) < Rank::LAST);
    }
}
