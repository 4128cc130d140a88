//! Estimates of the bucket's latency and of a transfer's pace, and the waits that follow from them.

use std::{collections::VecDeque, time::Duration};

use host::Instant;

use super::{
    Request, Verb,
    admission::Path,
    request::{Direction, SMALL_BYTES},
};

/// What we expect of a bucket until we have measured it.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// No bucket that we can work well with takes longer over a small request, unless it is queueing it.
pub const SLOWEST: Duration = Duration::from_secs(1);
/// The longest that one request to the bucket is expected to take. No measurement lengthens a wait past this.
pub const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// How many recent latencies are kept, and how many arrive between two estimates.
const SAMPLES: usize = 128;
const ESTIMATE_EVERY: u64 = 16;
/// Bytes a second. Transfers that are slower than this are crowding each other, and with them the
/// log: 64 KiB then takes 8 ms. One connection to S3 manages several times as much, so the link fills first.
const CROWDED_RATE: f64 = 8e6;
/// Bytes a second. A sounding shares the link with the load that it is to slow, so it shows less than an upload will get.
const LEAST_SOUNDED_RATE: usize = 256 << 10;
/// Listing or deleting this many keys takes about one more round trip.
const KEYS_PER_ROUND_TRIP: u32 = 2000;

/// What [sounding](crate::sounding) the link has shown.
#[derive(Clone, Copy)]
pub struct Sounding {
    /// Seconds a byte, or `None` if a step was lost.
    pub pace: Option<f64>,
    pub at: Instant,
    /// Whether it ended at a step that was late.
    pub is_narrow: bool,
}

impl Sounding {
    /// The longest wait for `bytes` that the link explains, which is twice what they should take.
    pub fn explains(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(2.0 * self.pace.unwrap_or(0.0) * bytes as f64)
    }
}

pub struct Timing {
    latencies: VecDeque<Duration>,
    samples: u64,
    /// The round trip that the last estimate gave.
    estimate: Duration,
    /// After how long a small request is overdue.
    pub round_trip: Duration,
    /// The mean of the last eight or so small requests, by path.
    pub means: [Duration; 2],
    /// The latency when nothing is queueing. It falls at once, and rises by a tenth of the time that passes.
    pub baseline: Duration,
    sampled_at: Instant,
    /// Of the small requests that have been answered, when the last was sent and what it took.
    newest: (Instant, Duration),
    /// Seconds a byte for one transfer, by direction. It rises at once, and falls over a few transfers.
    paces: [f64; 2],
    /// Of downloads and of uploads.
    soundings: [Option<Sounding>; 2],
    /// How many seconds our clock gains in one of the bucket's.
    pub clock_gain: u32,
}

impl Default for Timing {
    fn default() -> Self {
        let (latencies, samples, baseline, sampled_at, soundings) = Default::default();
        let (estimate, means, paces) = (USUAL_ROUND_TRIP, [USUAL_ROUND_TRIP / 2; 2], [1.0 / CROWDED_RATE; 2]);
        Self {
            latencies,
            samples,
            estimate,
            round_trip: estimate,
            means,
            baseline,
            sampled_at,
            newest: (Instant::default(), Duration::MAX),
            paces,
            soundings,
            clock_gain: 0,
        }
    }
}

impl Timing {
    pub fn note_latency(&mut self, path: Path, took: Duration, now: Instant) {
        let took = took.min(LONGEST_WAIT);
        self.means[path as usize] = (self.means[path as usize] * 7 + took) / 8;
        if path == Path::Slow {
            return;
        }
        (self.baseline, self.sampled_at) = (took.min(self.baseline + (now - self.sampled_at) / 10), now);
        let sent = Instant(now.0.saturating_sub(took));
        if sent >= self.newest.0 {
            self.newest = (sent, took);
        }

        if self.latencies.len() == SAMPLES {
            self.latencies.pop_front();
        }
        self.latencies.push_back(took);
        self.samples += 1;
        if self.samples.is_multiple_of(ESTIMATE_EVERY) {
            // We add a margin to the 90th percentile, which the tail that we mean to cut cannot drag
            // upwards. At 20-80 ms that is 74 ms * 1.18 = 87 ms.
            let mut latencies = Vec::from(self.latencies.clone());
            let usual = *latencies.select_nth_unstable(self.latencies.len() * 9 / 10).1;
            // Below 20 ms, lateness says more about our own threads than about the bucket.
            self.estimate = usual.mul_f64(1.18).clamp(USUAL_ROUND_TRIP / 5, SLOWEST);
        }
        // When every request takes seconds, samples are few, and the percentile would be ten seconds late.
        // A pause of our own looks the same, so this lasts only until the next prompt answer.
        let is_slow = self.latencies.iter().rev().take(4).filter(|&&took| took > SLOWEST).count() == 4;
        self.round_trip = if is_slow { SLOWEST } else { self.estimate };
    }

    pub fn latency(&self) -> Duration {
        self.means[Path::Usual as usize].min(4 * self.round_trip)
    }

    /// The mean latency, unless the newest request was quicker. After a stall, the mean is slow to fall.
    pub fn present_latency(&self) -> Duration {
        self.means[Path::Usual as usize].min(self.newest.1)
    }

    /// A transfer that has not ended can show only that the pace is slower than we thought.
    pub fn note_pace(&mut self, request: &Request, took: Duration, has_ended: bool) {
        let added = took.min(LONGEST_WAIT).saturating_sub(self.round_trip);
        let sample = added.as_secs_f64() / request.bytes.max(SMALL_BYTES) as f64;
        let pace = &mut self.paces[request.kind().direction as usize];
        *pace = sample.max(if has_ended { *pace * 0.75 + sample * 0.25 } else { *pace });
    }

    pub fn note_sounding(&mut self, verb: Verb, sounding: Sounding) {
        self.soundings[usize::from(verb.has_body())] = Some(sounding);
    }

    /// A sounding counts until the next has had time to end.
    pub fn sounding(&self, verb: Verb, now: Instant) -> Option<Sounding> {
        self.soundings[usize::from(verb.has_body())].filter(|it| now - it.at < 2 * LONGEST_WAIT)
    }

    /// A transfer is allowed twice the time that recent ones took.
    pub fn overdue_after(&self, request: &Request) -> Duration {
        let pace = if request.is_transfer() { self.paces[request.kind().direction as usize] } else { 0.0 };
        let transfer = Duration::from_secs_f64(2.0 * pace * request.bytes as f64);
        let keys = USUAL_ROUND_TRIP * request.keys as u32 / KEYS_PER_ROUND_TRIP;
        (self.round_trip + transfer + keys).min(LONGEST_WAIT)
    }

    /// The silence after which a request is taken to be lost. The mean follows a growing queue sooner than
    /// the percentile does.
    pub fn lost_after(&self, request: &Request, path: Path) -> Duration {
        // By a clock that races, all that stands in a short queue would seem lost, and its repeats would keep it long.
        let longest = LONGEST_WAIT * (1 + self.clock_gain);
        (3 * self.overdue_after(request)).max(6 * self.means[path as usize]).clamp(SLOWEST, longest)
    }

    /// If `bytes` take longer than this to get through, too many bytes are in flight.
    pub fn allowed_for(&self, bytes: usize) -> Duration {
        let queueing = 2 * (self.baseline + USUAL_ROUND_TRIP);
        (queueing + Duration::from_secs_f64(bytes as f64 / CROWDED_RATE)).min(LONGEST_WAIT)
    }

    /// If a small request takes longer than this, too many requests are in flight. A standing queue raises
    /// the baseline, so the bar has a low cap.
    pub fn allowed_latency(&self) -> Duration {
        (2 * self.allowed_for(0)).min(SLOWEST)
    }

    /// How many bytes a second one upload moves on a crowded link. The pace is learnt only as transfers end, so
    /// it can be far too quick for as long as a large one lasts. A sounding shows that meanwhile.
    pub fn crowded_rate(&self, now: Instant) -> usize {
        let pace = self.sounding(Verb::Put, now).filter(|it| it.is_narrow).and_then(|it| it.pace);
        let sounded = pace.map_or(usize::MAX, |pace| LEAST_SOUNDED_RATE.max(pace.recip() as usize));
        self.uploaded_in(Duration::from_secs(1)).min(sounded)
    }

    /// How many bytes one upload moves in this `time`.
    pub fn uploaded_in(&self, time: Duration) -> usize {
        let pace = self.paces[Direction::Write as usize].max(1.0 / (8.0 * CROWDED_RATE));
        SMALL_BYTES.max((time.as_secs_f64() / pace) as usize)
    }
}

/// The mean wait after a failure. The low cap is how long an outage outlasts its cause.
pub fn backoff(earlier_failures: u32) -> Duration {
    (USUAL_ROUND_TRIP / 10 * (1 << earlier_failures.min(6))).min(4 * USUAL_ROUND_TRIP)
}
