//! What each tenant has taken of the serving threads, beyond the brief turns of ordinary transactions.

use std::{
    hash::BuildHasher,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use rustc_hash::FxBuildHasher;

use crate::Instant;

/// A tenant may take a fifth of one thread.
const PAID_OFF_IN: u32 = 5;
/// And 20 ms at once, after a rest.
const CREDIT: Duration = Duration::from_millis(100);
/// A turn can seem long only because its thread was not running, so no debt is held for longer.
const MOST_DEBT: Duration = Duration::from_secs(1);
/// Tenants whose names collide share an allowance. That is rare and costs them little, and in return
/// the table needs no lock and never grows.
const ENTRIES: usize = 1 << 14;

/// For each tenant, the moment at which it will have paid off all that it has taken, in nanoseconds.
pub struct Debts(Box<[AtomicU64]>);

impl Default for Debts {
    fn default() -> Self {
        Self((0..ENTRIES).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Debts {
    /// A turn that is no longer than this need not be charged, if a bucket round trip follows it.
    pub const BRIEF: Duration = Duration::from_micros(250);

    pub fn charge(&self, tenant: &str, time: Duration, now: Instant) {
        let [now, cost, most] = [now.0, time * PAID_OFF_IN, MOST_DEBT].map(|time| time.as_nanos() as u64);
        self.entry(tenant).update(Relaxed, Relaxed, |paid_at| (paid_at.max(now) + cost).min(now + most));
    }

    /// For how long the tenant should take only brief turns. `None` if it is within its allowance.
    pub fn owed(&self, tenant: &str, now: Instant) -> Option<Duration> {
        Duration::from_nanos(self.entry(tenant).load(Relaxed)).checked_sub(now.0 + CREDIT)
    }

    fn entry(&self, tenant: &str) -> &AtomicU64 {
        &self.0[FxBuildHasher.hash_one(tenant) as usize % ENTRIES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_takes_all_it_may_gets_a_fifth_of_a_thread() {
        let (debts, turn) = (Debts::default(), Duration::from_millis(1));
        let mut taken = 0;
        for now in (0..10_000).map(|tick| Instant(turn * tick)) {
            if debts.owed("greedy", now).is_none() {
                debts.charge("greedy", turn, now);
                taken += 1;
            }
            assert_eq!(debts.owed("modest", now), None);
        }
        assert!((2000..2030).contains(&taken), "{taken}");
    }
}
