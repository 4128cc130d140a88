//! Estimates of latency and throughput from recent requests, and the timeouts that follow from them.

use std::{collections::VecDeque, time::Duration};

use host::Instant;

use super::Request;

/// How many recent latencies are kept, and how many arrive between two estimates.
const SAMPLES: usize = 128;
const ESTIMATE_EVERY: u64 = 16;
/// What we expect of a bucket until we have measured it.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// No bucket that we can work with takes longer over a small request, unless it is queueing it.
pub const SLOWEST: Duration = Duration::from_secs(1);

/// Bytes a second. Transfers that are slower than this are crowding each other, and with them the
/// log: 64 KiB then takes 8 ms. One connection to S3 manages several times as much, so the link fills first.
const CROWDED_RATE: f64 = 8e6;
/// What listing or deleting one key adds to a request.
const PER_KEY: Duration = Duration::from_micros(40);
/// More keys than this say little about latency.
const FEW_KEYS: usize = 128;

pub struct Timing {
    latencies: VecDeque<Duration>,
    samples: u64,
    round_trip: Duration,
    /// The mean of the last eight or so small requests.
    latency: Duration,
    /// The same, when nothing is queueing. It falls at once, and takes some five seconds to rise.
    baseline: Duration,
    sampled_at: Instant,
    /// Decaying sums over recent transfers: their bytes, and the seconds that those added.
    transferred: (f64, f64),
    /// Seconds a byte for the last one alone, which shows a sudden change sooner.
    last_pace: f64,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            latencies: VecDeque::new(),
            samples: 0,
            round_trip: USUAL_ROUND_TRIP,
            latency: USUAL_ROUND_TRIP / 2,
            baseline: USUAL_ROUND_TRIP / 2,
            sampled_at: Instant::default(),
            transferred: (CROWDED_RATE / 100.0, 0.01),
            last_pace: 0.0,
        }
    }
}

impl Timing {
    pub fn note(&mut self, request: &Request, took: Duration, now: Instant) {
        if request.is_transfer() {
            let (bytes, seconds) = &mut self.transferred;
            *bytes = *bytes * 0.875 + request.bytes as f64;
            let added = took.saturating_sub(self.latency).as_secs_f64();
            *seconds = *seconds * 0.875 + added;
            self.last_pace = added / request.bytes as f64;
        } else if request.keys <= FEW_KEYS {
            self.note_latency(took, now);
        }
    }

    /// A transfer that is given up has shown how slow the link is at best.
    pub fn note_at_least(&mut self, request: &Request, took: Duration) {
        let pace = took.saturating_sub(self.latency).as_secs_f64() / request.bytes as f64;
        self.last_pace = self.last_pace.max(pace);
    }

    fn note_latency(&mut self, took: Duration, now: Instant) {
        self.latency = (self.latency * 7 + took) / 8;
        let drift = (now - self.sampled_at).div_duration_f64(5 * SLOWEST).min(0.1);
        let risen = self.baseline + self.latency.saturating_sub(self.baseline).mul_f64(drift);
        (self.baseline, self.sampled_at) = (risen.min(self.latency), now);

        if self.latencies.len() == SAMPLES {
            self.latencies.pop_front();
        }
        self.latencies.push_back(took);
        self.samples += 1;
        if self.samples.is_multiple_of(ESTIMATE_EVERY) {
            // A margin over the 90th percentile, which the tail that we mean to cut cannot drag
            // upwards. At 20-80 ms that is 74 ms * 1.18 = 87 ms.
            let mut latencies = Vec::from(self.latencies.clone());
            let usual = *latencies.select_nth_unstable(self.latencies.len() * 9 / 10).1;
            // Below 20 ms, lateness says more about our own threads than about the bucket.
            self.round_trip = usual.mul_f64(1.18).clamp(USUAL_ROUND_TRIP / 5, SLOWEST);
        }
    }

    /// After how long a small request is overdue.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    /// Allows a transfer twice the time that recent ones took.
    pub fn overdue_after(&self, request: &Request) -> Duration {
        let (bytes, seconds) = self.transferred;
        let transfer = if request.is_transfer() { request.bytes as f64 * seconds / bytes } else { 0.0 };
        self.round_trip + Duration::from_secs_f64(2.0 * transfer) + PER_KEY * request.keys as u32
    }

    /// How much one transfer moves in two usual round trips, going by recent ones or by the last if that was slower.
    pub fn prompt_bytes(&self) -> usize {
        let (bytes, seconds) = self.transferred;
        let pace = (seconds / bytes).max(self.last_pace).max(1.0 / (8.0 * CROWDED_RATE));
        ((2 * USUAL_ROUND_TRIP).as_secs_f64() / pace) as usize
    }

    /// The silence after which a request is taken to be lost. A transfer's allowance is generous already,
    /// and all its database's later writes wait for it.
    pub fn lost_after(&self, request: &Request) -> Duration {
        let longest = match request.is_transfer() {
            true => self
                .overdue_after(request)
                .max(Duration::from_secs_f64(2.0 * request.bytes as f64 * self.last_pace)),
            false => 3 * self.overdue_after(request),
        };
        // The round trip is slow to follow a queue that is growing, and the mean latency is not. But one pause
        // of ours can make the mean anything, and it stays so until some other request is answered.
        (6 * self.latency).clamp(SLOWEST, 4 * SLOWEST).max(longest)
    }

    /// The silence that a queue would not explain. The round trip lags behind one that is growing.
    pub fn patience(&self) -> Duration {
        let last = self.latencies.back().copied().unwrap_or_default();
        (SLOWEST / 2).max(4 * self.round_trip).max(2 * last)
    }

    /// A small request that takes longer must have stood in a queue. 20-80 ms is jitter, and so is a
    /// busy node's own lateness, so the bar is high.
    pub fn longest_latency(&self) -> Duration {
        (4 * self.baseline).clamp(4 * USUAL_ROUND_TRIP, SLOWEST)
    }

    /// Whether that goes for most requests of late, and not just for one.
    pub fn is_queueing(&self) -> bool {
        self.latency > self.longest_latency()
    }

    /// Whether a transfer that took this long had too small a share of the link.
    pub fn shows_crowding(&self, request: &Request, took: Duration) -> bool {
        let latency = (2 * self.baseline).max(USUAL_ROUND_TRIP);
        took > latency + Duration::from_secs_f64(request.bytes as f64 / CROWDED_RATE)
    }
}

/// When one attempt is given up. It is generous, since repeats do not wait for it. A transfer may be sharing
/// a narrow link with a whole window of others, and giving them all up would throw away all that it carried.
pub fn time_limit(request: &Request) -> Duration {
    let limit = 30 * SLOWEST + Duration::from_secs_f64(100.0 * request.bytes as f64 / CROWDED_RATE);
    if request.is_transfer() { 20 * limit } else { limit }
}

/// The mean wait after a failure. The low cap is how long an outage outlasts its cause.
pub fn backoff(earlier_failures: u32) -> Duration {
    (USUAL_ROUND_TRIP / 10 * (1 << earlier_failures.min(6))).min(4 * USUAL_ROUND_TRIP)
}
