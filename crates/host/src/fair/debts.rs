//! What each tenant has taken of the serving threads, beyond the brief turns of ordinary transactions.
//!
//! The cost of a turn is known only afterwards. So a tenant in debt waits in one line, with all its sessions, and each
//! goes on only when the turn before it has been paid for. More sessions make that line longer, and gain it nothing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Host, Instant, Map};

/// A tenant may take a fifth of one thread.
const PAID_OFF_IN: u32 = 5;
/// And 20 ms at once, after a rest.
const CREDIT: Duration = Duration::from_millis(100);
/// A long turn counts a pause of its thread too, so no debt is held for longer.
const MOST_DEBT: Duration = Duration::from_secs(1);
/// All tenants together may take a quarter of the threads.
const ALL_PAID_OFF_IN: u32 = 4;

pub struct Debts {
    state: Mutex<State>,
    /// From this moment on, in nanoseconds, nobody is beyond its credit. It keeps ordinary transactions from the lock.
    all_clear_at: AtomicU64,
    threads: u32,
}

/// Each debt is the moment at which it will have been paid off.
#[derive(Default)]
struct State {
    of_each: Map<Box<str>, Debtor>,
    of_all: Instant,
    pruned_at: Instant,
    next_pardon: Instant,
}

#[derive(Default)]
struct Debtor {
    paid_at: Instant,
    line: Arc<Line>,
    next_pardon: Instant,
}

type Line = tokio::sync::Mutex<()>;

impl Debts {
    /// A turn that is no longer than this need not be charged, if a bucket round trip follows it.
    pub const BRIEF: Duration = Duration::from_micros(250);

    pub fn new(threads: usize) -> Self {
        Self { state: Mutex::default(), all_clear_at: AtomicU64::new(0), threads: threads as u32 }
    }

    /// While all together take more than their part, the price rises until they do not. It rises with the
    /// tenant's own debt too, so that one who is seldom slow does not pay for the greedy.
    pub fn charge(&self, tenant: &str, time: Duration, now: Instant) {
        let State { of_each, of_all, pruned_at, .. } = &mut *self.state.lock();
        if now - *pruned_at > MOST_DEBT {
            *pruned_at = now;
            of_each.retain(|_, debtor| debtor.paid_at > now || Arc::strong_count(&debtor.line) > 1);
        }
        let add = |paid_at: &mut Instant, cost| *paid_at = (now.max(*paid_at) + cost).min(now + MOST_DEBT);
        let (own, cost) = (&mut of_each.entry(tenant.into()).or_default().paid_at, time * PAID_OFF_IN);
        let greed = (*own - now + cost).div_duration_f64(CREDIT / 2).min(1.0);
        add(own, cost.mul_f64(1.0 + 2.0 * greed * (*of_all - (now + CREDIT)).div_duration_f64(CREDIT)));
        add(of_all, time * ALL_PAID_OFF_IN / self.threads);
        self.all_clear_at.fetch_max(own.0.saturating_sub(CREDIT).as_nanos() as u64, Relaxed);
    }

    pub fn is_in_debt(&self, tenant: &str, now: Instant) -> bool {
        self.owed(tenant, now).is_some()
    }

    /// Whether a tenant in debt may take one whole turn all the same. Each may ten times a second, and all together forty.
    pub fn pardon(&self, tenant: &str, now: Instant) -> bool {
        let State { of_each, next_pardon, .. } = &mut *self.state.lock();
        let due = of_each.get_mut(tenant).filter(|it| it.next_pardon.max(*next_pardon) <= now);
        due.map(|it| (it.next_pardon, *next_pardon) = (now + CREDIT, now + CREDIT / ALL_PAID_OFF_IN))
            .is_some()
    }

    pub async fn await_turn(&self, host: &Host, tenant: &str) {
        let Some((_, line)) = self.owed(tenant, host.now()) else { return };
        let _first = line.lock().await;
        while let Some((time, _)) = self.owed(tenant, host.now()) {
            host.sleep(time).await;
        }
    }

    /// How long it is until the tenant is within its credit again.
    fn owed(&self, tenant: &str, now: Instant) -> Option<(Duration, Arc<Line>)> {
        if now.0 >= Duration::from_nanos(self.all_clear_at.load(Relaxed)) {
            return None;
        }
        let state = self.state.lock();
        let Debtor { paid_at, line, .. } =
            state.of_each.get(tenant).filter(|it| it.paid_at > now + CREDIT)?;
        Some((*paid_at - (now + CREDIT), line.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of ten thousand milliseconds tenants get on a node of two threads, if they take all they may.
    fn taken_by(tenants: usize) -> usize {
        let (debts, turn) = (Debts::new(2), Duration::from_millis(1));
        let (names, mut taken): (Vec<_>, _) = ((0..tenants).map(|it| format!("greedy{it}")).collect(), 0);
        for now in (0..10_000).map(|tick| Instant(turn * tick)) {
            for name in names.iter().filter(|name| !debts.is_in_debt(name, now)) {
                debts.charge(name, turn, now);
                taken += 1;
            }
            assert!(!debts.is_in_debt("modest", now));
        }
        taken
    }

    #[test]
    fn pardons_are_few_and_no_debtor_can_take_them_all() {
        let (debts, mut pardons) = (Debts::new(2), [0; 20]);
        for now in (0..1000).map(|tick| Instant(Duration::from_millis(tick))) {
            for (tenant, pardons) in pardons.iter_mut().enumerate() {
                debts.charge(&tenant.to_string(), MOST_DEBT, now);
                *pardons += usize::from(debts.pardon(&tenant.to_string(), now));
            }
        }
        assert_eq!((pardons[0], pardons[1], pardons.iter().sum()), (10, 10, 40));
    }

    #[test]
    fn one_tenant_gets_a_fifth_of_a_thread_and_many_a_quarter_of_all() {
        assert!((2000..2050).contains(&taken_by(1)), "{}", taken_by(1));
        assert!((5000..5500).contains(&taken_by(20)), "{}", taken_by(20));
    }
}
