//! `bucketbound.write_rate`: a token bucket for the bytes that one database adds to its node's log.
//!
//! A transaction's size is known only after it has run, so it writes on credit, and the next writer
//! waits for the debt to be paid off. It waits before it takes the lock, so readers, and writers who
//! have no limit, are never held up.

use std::{num::NonZeroU64, time::Duration};

use host::{Host, Instant};
use parking_lot::Mutex;
use values::SqlState;

use super::state::Shard;
use crate::rpc::{
    plan::{Goal, Part},
    refusal::{Need, Refusal},
};

/// A database may run this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);
/// A client would sooner hear why than wait longer than its statements usually may.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Bytes, and when they were last added to. Writers may have different rates, and each reckons at its
/// own how much has been paid since. So one that chooses a low rate slows nobody but itself.
#[derive(Default)]
pub struct Debt(Mutex<(f64, Instant)>, Mutex<Option<NonZeroU64>>);

fn unpaid((bytes, at): (f64, Instant), rate: NonZeroU64, now: Instant) -> f64 {
    (bytes - rate.get() as f64 * (now - at).as_secs_f64()).max(0.0)
}

impl Debt {
    pub fn add(&self, bytes: usize, rate: NonZeroU64, now: Instant) {
        let mut debt = self.0.lock();
        *debt = (unpaid(*debt, rate, now) + bytes as f64, now);
        *self.1.lock() = Some(rate);
    }

    /// At the rate of its last writer.
    pub fn is_paid(&self, now: Instant) -> bool {
        let rate = *self.1.lock();
        rate.is_none_or(|rate| self.time_to_pay(rate, now).is_zero())
    }

    fn time_to_pay(&self, rate: NonZeroU64, now: Instant) -> Duration {
        Duration::from_secs_f64(unpaid(*self.0.lock(), rate, now) / rate.get() as f64)
    }
}

impl Shard {
    /// How far the shard is ahead of the rate that binds this part.
    fn ahead_of_write_rate(&self, host: &Host, part: &Part) -> Duration {
        let rate = part.terms.write_rate.filter(|_| part.may_write());
        rate.map_or(Duration::ZERO, |rate| self.debt.time_to_pay(rate, host.now()))
    }

    /// Refuses a writer that must wait, so that it first lets go of all that others could be waiting for.
    pub fn check_write_rate(
        &self,
        host: &Host,
        part: &Part,
        goal: Goal,
        has_waited: bool,
    ) -> Result<(), Refusal> {
        // One that has waited already should not lose its place again.
        let burst = if has_waited { 2 * BURST } else { BURST };
        match goal == Goal::Commit && self.ahead_of_write_rate(host, part) > burst {
            true => Err(Need::WriteRate.into()),
            false => Ok(()),
        }
    }

    pub async fn await_write_rate(&self, host: &Host, part: &Part) -> Result<(), Refusal> {
        loop {
            match self.ahead_of_write_rate(host, part) {
                ahead if ahead <= BURST => return Ok(()),
                ahead if ahead > LONGEST_WAIT => {
                    let (database, seconds) = (&self.id, ahead.as_secs());
                    let message = format!(
                        "database \"{database}\" is over bucketbound.write_rate for {seconds} more seconds"
                    );
                    return Err(Refusal::failed(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message));
                }
                // Long enough to make room for many small writes, so that they do not all wake for each.
                ahead => host.sleep(ahead - BURST * 3 / 4).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_writer_pays_off_the_debt_at_its_own_rate() {
        let (debt, at) = (Debt::default(), |seconds| Instant(Duration::from_secs(seconds)));
        let [slow, fast] = [10, 1000].map(|rate| NonZeroU64::new(rate).unwrap());
        debt.add(2000, slow, at(100));
        assert_eq!(debt.time_to_pay(slow, at(101)).as_secs(), 199);
        assert_eq!(debt.time_to_pay(fast, at(101)).as_secs(), 1);
        // Idle time earns no credit.
        debt.add(3000, fast, at(900));
        assert_eq!(debt.time_to_pay(fast, at(900)).as_secs(), 3);
    }
}
