//! Keeps a node that is offered too much at the load that it can bear.
//!
//! Past its limit, a node's work queues up inside the scheduler, where lock holders, votes and
//! heartbeats wait behind new arrivals, and throughput falls. So while that queue never empties,
//! new transactions are spaced out at a rate that adapts, and those that would wait too long for
//! their turn are refused.
//!
//! There are two doors. Refusing our own clients is cheap, as nothing has been forwarded yet. But a
//! node that is swamped by one of its shards must refuse that work, whoever's client sent it. So we
//! narrow the door that is letting more in.

use std::{sync::Arc, time::Duration};

use host::Instant;
use parking_lot::Mutex;

use crate::{life::Life, message::Cause};

const PROBE_EVERY: Duration = Duration::from_millis(12);
/// Every log write wakes a crowd. Only a backlog at this many probes in a row is a queue.
const PROBES: usize = 4;
/// Tasks per thread: a few milliseconds, which a payment meets about ten times.
const TOO_LONG: usize = 32;
const LONGEST_WAIT: Duration = Duration::from_millis(120);
/// Transactions per second that are never held back: a backlog at this load is not their doing.
const LEAST_RATE: f64 = 1000.0;
/// Nor is this share of the best rate of late. The backlog at the start of an overload takes a
/// while to clear, and cutting until it has would leave the node half idle.
const KEEP: f64 = 0.7;
const FORGET: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum Door {
    Clients,
    Shards,
}

#[derive(Default)]
pub struct Admission([Mutex<Pace>; 2]);

#[derive(Default)]
struct Pace {
    admitted: u32,
    recent: f64,
    /// Transactions per second, while there is a limit.
    rate: Option<f64>,
    next_turn: Instant,
}

impl Pace {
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

    /// Returns the recent rate of admissions.
    fn measure(&mut self, elapsed: Duration) -> f64 {
        let latest = f64::from(std::mem::take(&mut self.admitted)) / elapsed.as_secs_f64().max(0.001);
        self.recent += (latest - self.recent) * (elapsed.as_secs_f64() * 4.0).min(1.0);
        self.recent
    }

    fn narrow(&mut self, floor: f64) {
        self.rate = Some((self.rate.unwrap_or(f64::MAX).min(self.recent * 1.1) * 0.95).max(floor));
    }

    fn widen(&mut self) {
        self.rate = self.rate.map(|rate| rate * 1.02).filter(|&rate| rate < 2.0 * self.recent);
    }
}

impl Life {
    pub async fn admit(&self, door: Door) -> Result<(), Cause> {
        let turn = self.admission.0[door as usize].lock().turn(self.host.now());
        // A refusal takes a moment too, or clients that retry at once would leave us time for nothing else.
        let wait = turn.unwrap_or(LONGEST_WAIT / 2);
        if wait > Duration::from_millis(1) {
            self.host.sleep(wait).await;
        }
        turn.map(drop).ok_or(Cause::Overloaded)
    }

    pub async fn watch_backlog(self: Arc<Self>) {
        let [clients, shards] = &self.admission.0;
        let (mut busy, mut before, mut best) = (false, 0, 0.0);
        loop {
            let (began, mut backlog) = (self.host.now(), if busy { usize::MAX } else { 0 });
            for _ in 0..if busy { PROBES } else { 1 } {
                self.host.sleep(if busy { PROBE_EVERY } else { 25 * PROBE_EVERY }).await;
                backlog = backlog.min(self.host.backlog());
            }
            let elapsed = self.host.now() - began;
            let (sent, served) = (clients.lock().measure(elapsed), shards.lock().measure(elapsed));
            best = served.max(best * (1.0 - elapsed.as_secs_f64() / FORGET.as_secs_f64()));
            if backlog <= TOO_LONG {
                self.admission.0.iter().for_each(|pace| pace.lock().widen());
            } else if backlog >= before - before / 8 {
                // A queue that is shrinking needs only time.
                (if served > 1.25 * sent { shards } else { clients })
                    .lock()
                    .narrow(LEAST_RATE.max(best * KEEP));
            }
            (busy, before) = (sent + served > LEAST_RATE / 2.0, backlog);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `offered` a second to a node that can do `capacity`. Returns what it admits in the end.
    fn settle(offered: u64, capacity: f64) -> f64 {
        let (mut pace, mut now, mut admitted) = (Pace::default(), Instant::default(), Vec::new());
        for _ in 0..200 {
            for _ in 0..offered / 10 {
                now = now + Duration::from_nanos(1_000_000_000 / offered);
                pace.turn(now);
            }
            let rate = f64::from(pace.admitted) * 10.0;
            pace.measure(Duration::from_millis(100));
            if rate > capacity {
                pace.narrow(LEAST_RATE)
            } else {
                pace.widen()
            }
            admitted.push(rate);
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
