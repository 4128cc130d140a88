//! When to send a request again. Plain rules over what the bucket has been seen to do.
//!
//! One slow write holds up a whole log, so copies of an overdue request go out quickly. But when
//! *every* request is overdue (an outage, a throttled prefix, a starved CPU) copies only add load.
//! So answers pay for copies, and without that credit a request is repeated just once a second.

use std::{collections::VecDeque, time::Duration};

use host::Instant;

/// How many recent latencies are kept, and how many arrive between two estimates.
const WINDOW: usize = 128;
const ESTIMATE_EVERY: u64 = 16;
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Below this, lateness says more about our own scheduler than about the bucket.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(20);
const MOST_ROUND_TRIP: Duration = Duration::from_secs(1);

/// Larger requests say little about latency.
pub const SMALL_BYTES: usize = 256 << 10;
/// A modest rate for one connection to S3: a megabyte adds 20 ms to the time allowed.
const BYTES_PER_SECOND: f64 = 50e6;

/// An answer earns one credit, so copies add at most a fifth to the traffic, after a burst of 32.
const COPY_PRICE: u32 = 5;
const MOST_CREDIT: u32 = 32 * COPY_PRICE;
const WAIT_WITHOUT_CREDIT: Duration = Duration::from_secs(1);
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const THROTTLE_MEMORY: Duration = Duration::from_secs(1);

pub struct Pace {
    latencies: VecDeque<Duration>,
    samples: u64,
    round_trip: Duration,
    credit: u32,
    throttled_at: Option<Instant>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            latencies: VecDeque::new(),
            samples: 0,
            round_trip: FIRST_ROUND_TRIP,
            credit: MOST_CREDIT,
            throttled_at: None,
        }
    }
}

impl Pace {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn overdue_after(&self, bytes: usize) -> Duration {
        self.round_trip + transfer_time(bytes)
    }

    pub fn answered(&mut self, latency: Duration, bytes: usize) {
        self.credit = MOST_CREDIT.min(self.credit + 1);
        if bytes > SMALL_BYTES {
            return;
        }
        if self.latencies.len() == WINDOW {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
        self.samples += 1;
        if self.samples.is_multiple_of(ESTIMATE_EVERY) {
            self.estimate();
        }
    }

    /// A margin over the 90th percentile, which the tail we mean to cut cannot drag upwards.
    /// At 20-80 ms that is 74 ms * 1.18 = 87 ms.
    fn estimate(&mut self) {
        let mut latencies = Vec::from(self.latencies.clone());
        let rank = latencies.len() * 9 / 10;
        let usual = *latencies.select_nth_unstable(rank).1;
        self.round_trip = usual.mul_f64(1.18).clamp(LEAST_ROUND_TRIP, MOST_ROUND_TRIP);
    }

    pub fn throttled(&mut self, now: Instant) {
        self.throttled_at = Some(now);
    }

    pub fn is_throttling(&self, now: Instant) -> bool {
        self.throttled_at.is_some_and(|then| now - then < THROTTLE_MEMORY)
    }

    /// Whether an overdue request may be copied now. If so, the copy has been paid for.
    pub fn buy_copy(&mut self, now: Instant) -> bool {
        let allowed = self.credit >= COPY_PRICE && !self.is_throttling(now);
        if allowed {
            self.credit -= COPY_PRICE;
        }
        allowed
    }

    /// The silence that a queue would not explain. The estimate lags behind one that is growing.
    pub fn patience(&self) -> Duration {
        let last = self.latencies.back().copied().unwrap_or_default();
        LEAST_PATIENCE.max(4 * self.round_trip).max(2 * last)
    }

    /// The silence after which a request is repeated, credit or not.
    pub fn lost_after(&self, bytes: usize) -> Duration {
        WAIT_WITHOUT_CREDIT.max(3 * self.overdue_after(bytes))
    }
}

fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

/// When one attempt is given up. Generous, since copies do not wait for it.
pub fn time_limit(bytes: usize) -> Duration {
    Duration::from_secs(30) + 100 * transfer_time(bytes)
}

/// The mean wait after a failure. The low cap is how long an outage outlasts its cause.
pub fn backoff(earlier_failures: u32) -> Duration {
    Duration::from_millis(400.min(10 << earlier_failures.min(6)))
}
