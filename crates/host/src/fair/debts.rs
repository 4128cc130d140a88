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
/// All tenants together may take a quarter of the threads.
const ALL_PAID_OFF_IN: u32 = 4;

/// Each debt is the moment at which it will have been paid off, in nanoseconds.
pub struct Debts {
    of_each: Box<[AtomicU64]>,
    of_all: AtomicU64,
    threads: u32,
}

impl Debts {
    /// A turn that is no longer than this need not be charged, if a bucket round trip follows it.
    pub const BRIEF: Duration = Duration::from_micros(250);

    pub fn new(threads: usize) -> Self {
        let of_each = (0..ENTRIES).map(|_| AtomicU64::new(0)).collect();
        Self { of_each, of_all: AtomicU64::new(0), threads: threads as u32 }
    }

    /// While all together take more than their part, the price rises until they do not.
    pub fn charge(&self, tenant: &str, time: Duration, now: Instant) {
        let owed_by_all = add(&self.of_all, time * ALL_PAID_OFF_IN / self.threads, now);
        let price = 1.0 + 2.0 * owed_by_all.div_duration_f64(CREDIT);
        add(self.entry(tenant), (time * PAID_OFF_IN).mul_f64(price), now);
    }

    /// For how long the tenant should take only brief turns. `None` if it is within its allowance.
    pub fn owed(&self, tenant: &str, now: Instant) -> Option<Duration> {
        Duration::from_nanos(self.entry(tenant).load(Relaxed)).checked_sub(now.0 + CREDIT)
    }

    fn entry(&self, tenant: &str) -> &AtomicU64 {
        &self.of_each[FxBuildHasher.hash_one(tenant) as usize % ENTRIES]
    }
}

/// Returns how far beyond its credit the debt was before.
fn add(debt: &AtomicU64, cost: Duration, now: Instant) -> Duration {
    let [at, cost, most] = [now.0, cost, MOST_DEBT].map(|time| time.as_nanos() as u64);
    let before = debt.update(Relaxed, Relaxed, |paid_at| (paid_at.max(at) + cost).min(at + most));
    Duration::from_nanos(before).saturating_sub(now.0 + CREDIT)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of ten thousand milliseconds tenants get on a node of two threads, if they take all they may.
    fn taken_by(tenants: usize) -> usize {
        let (debts, turn) = (Debts::new(2), Duration::from_millis(1));
        let (names, mut taken): (Vec<_>, _) = ((0..tenants).map(|it| format!("greedy{it}")).collect(), 0);
        for now in (0..10_000).map(|tick| Instant(turn * tick)) {
            for name in names.iter().filter(|name| debts.owed(name, now).is_none()) {
                debts.charge(name, turn, now);
                taken += 1;
            }
            assert_eq!(debts.owed("modest", now), None);
        }
        taken
    }

    #[test]
    fn one_tenant_gets_a_fifth_of_a_thread_and_many_a_quarter_of_all() {
        assert!((2000..2050).contains(&taken_by(1)), "{}", taken_by(1));
        assert!((5000..5500).contains(&taken_by(20)), "{}", taken_by(20));
    }
}
