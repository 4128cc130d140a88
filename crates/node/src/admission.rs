//! Keeps a node that is offered too much at the load that it can bear.
//!
//! Past its limit, a node's work queues up inside the scheduler, where lock holders, votes and
//! heartbeats wait behind new arrivals, and throughput falls. So we watch how late our own timer
//! runs. While it is always late, new transactions are spaced out at a rate that adapts, and those
//! that would wait too long for their turn are refused before any work is done for them.

use std::{sync::Arc, time::Duration};

use host::Instant;
use parking_lot::Mutex;

use crate::{life::Life, message::Cause};

const PROBE_EVERY: Duration = Duration::from_millis(15);
/// A single late probe is a hiccup. Only this many in a row are a queue.
const PROBES: usize = 5;
/// A payment passes through the schedulers of three nodes about ten times.
const TOO_LATE: Duration = Duration::from_millis(12);
const LONGEST_WAIT: Duration = Duration::from_millis(150);
/// Transactions per second that are never held back: lateness at this load is not their doing.
const LEAST_RATE: f64 = 1000.0;

#[derive(Default)]
pub struct Admission(Mutex<State>);

#[derive(Default)]
struct State {
    admitted: u32,
    /// Transactions per second, while there is a limit.
    rate: Option<f64>,
    next_turn: Instant,
}

impl State {
    /// How long to wait, or `None` to be refused.
    fn turn(&mut self, now: Instant) -> Option<Duration> {
        let wait = self.rate.map_or(Duration::ZERO, |_| self.next_turn - now);
        if wait > LONGEST_WAIT {
            return None;
        }
        if let Some(rate) = self.rate {
            // Arrivals come in bursts, so a little unused time is kept for the next one.
            let earliest = Instant(now.0.saturating_sub(PROBE_EVERY));
            self.next_turn = self.next_turn.max(earliest) + Duration::from_secs_f64(1.0 / rate);
        }
        self.admitted += 1;
        Some(wait)
    }

    /// Returns the rate at which transactions were admitted.
    fn adapt(&mut self, elapsed: Duration, lateness: Duration) -> f64 {
        let admitted = f64::from(std::mem::take(&mut self.admitted)) / elapsed.as_secs_f64().max(0.001);
        self.rate = match self.rate {
            _ if lateness > TOO_LATE => Some((self.rate.unwrap_or(admitted) * 0.92).max(LEAST_RATE)),
            Some(rate) if rate < 2.0 * admitted => Some(rate * 1.03),
            _ => None,
        };
        admitted
    }
}

impl Life {
    pub async fn admit(&self) -> Result<(), Cause> {
        let turn = self.admission.0.lock().turn(self.host.now());
        // A refusal takes a moment too, or clients that retry at once would leave us time for nothing else.
        let wait = turn.unwrap_or(LONGEST_WAIT / 2);
        if wait > Duration::from_millis(1) {
            self.host.sleep(wait).await;
        }
        turn.map(drop).ok_or(Cause::Overloaded)
    }

    pub async fn watch_lateness(self: Arc<Self>) {
        let mut admitted = 0.0;
        loop {
            let (began, mut lateness) = (self.host.now(), Duration::ZERO);
            if admitted < LEAST_RATE / 2.0 {
                self.host.sleep(Duration::from_millis(500)).await;
            } else {
                lateness = Duration::MAX;
                for _ in 0..PROBES {
                    let due = self.host.now() + PROBE_EVERY;
                    self.host.sleep_until(due).await;
                    lateness = lateness.min(self.host.now() - due);
                }
            }
            admitted = self.admission.0.lock().adapt(self.host.now() - began, lateness);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `offered` a second to a node that can do `capacity`. Returns what it admits in the end.
    fn settle(offered: u64, capacity: f64) -> f64 {
        let (mut state, mut now, mut admitted) = (State::default(), Instant::default(), Vec::new());
        let (round, mut last) = (Duration::from_millis(100), 0.0);
        for _ in 0..200 {
            for _ in 0..offered / 10 {
                now = now + Duration::from_nanos(1_000_000_000 / offered);
                state.turn(now);
            }
            last = state.adapt(round, if last > capacity { 2 * TOO_LATE } else { Duration::ZERO });
            admitted.push(last);
        }
        admitted[100..].iter().sum::<f64>() / 100.0
    }

    #[test]
    fn a_node_below_its_limit_refuses_nothing() {
        assert_eq!(settle(9_000, 10_000.0), 9_000.0);
    }

    #[test]
    fn a_node_offered_twice_its_limit_stays_near_it() {
        assert!((8_500.0..10_500.0).contains(&settle(20_000, 10_000.0)));
    }
}
