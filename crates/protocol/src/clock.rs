//! A node's hybrid clock, which gives each write a moment that is above all that it could have seen.
//!
//! There is one rule: whatever a node sends or stores carries its clock, and whoever reads that moves their own
//! up to it. So the order of stamps agrees with cause and effect however wrong the machines' clocks are.
//! `models/timestamps.py` checks that.
//!
//! The wall clock only keeps stamps near the time that people mean by them. One that is a year fast would drag every
//! node along for a year, so we believe it only as far as it agrees with the bucket's. That clock can be wrong too, so a leap
//! in its dates needs a second witness: see [`leaps`].

mod leaps;

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicI64, AtomicU32, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use host::{Host, Instant};
use parking_lot::Mutex;

use self::leaps::{Leaps, Sighting};
use crate::names::{Remainder, Timestamp};

/// How far the wall clock may be ahead of our estimate of the bucket's. That estimate is up to three seconds late,
/// since a listing counts whole seconds and we make one every 1.4 s.
const MOST_LEAD: Duration = Duration::from_secs(7);
/// How far the estimate runs on from the last date that we saw. Heartbeats bring one every four seconds, and if they stop we
/// ask for one. A clock that has leapt cannot be told from a bucket that is out, so the time then stands still.
const MOST_EXTRAPOLATION: Duration = Duration::from_secs(5);
/// It does so once the last date is this old, and nothing may be dated until there is another.
pub(crate) const STALE_AFTER: Duration = MOST_EXTRAPOLATION.saturating_add(MOST_LEAD);
/// How far apart that leaves two nodes' clocks.
pub(crate) const MOST_SKEW: Duration = Duration::from_secs(15);
const UNKNOWN: i64 = i64::MIN;
/// Our first date is far from the wall clock, and we have yet to hear our peers' clocks.
const DISPUTED: i64 = UNKNOWN + 1;

pub struct Clock {
    host: Host,
    latest: AtomicU64,
    ordered: AtomicU64,
    bucket_time: AtomicU64,
    /// What the bucket's clock read when this machine's uptime was zero, by our estimate.
    bucket_time_at_boot: AtomicI64,
    /// The earliest uptime at which the bucket can have given its last date.
    dated_at: AtomicI64,
    /// How many of the machine's seconds make one of the bucket's.
    speed: AtomicU32,
    leaps: Mutex<Leaps>,
}

impl Clock {
    pub fn new(host: &Host) -> Arc<Self> {
        let (latest, bucket_time, dated_at, leaps) = Default::default();
        let (bucket_time_at_boot, speed) = (UNKNOWN.into(), 1.into());
        Arc::new(Self {
            host: host.clone(),
            latest,
            ordered: AtomicU64::new(0),
            bucket_time,
            bucket_time_at_boot,
            dated_at,
            speed,
            leaps,
        })
    }

    /// The highest moment that we have given out or heard of. It is what messages and objects carry.
    pub fn latest(&self) -> Timestamp {
        Timestamp(self.latest.load(SeqCst))
    }

    /// Makes every later stamp higher than `moment`.
    pub fn observe(&self, moment: Timestamp) {
        // Most of what we hear is old, and a write would take the cache line from every other thread.
        if moment > self.latest() {
            self.latest.fetch_max(moment.0, SeqCst);
        }
    }

    /// The latest moment that is being given a place in the order of the present. A read of the present must take in every
    /// write within it, though that is not durable yet.
    pub fn ordered(&self) -> Timestamp {
        Timestamp(self.ordered.load(SeqCst))
    }

    pub fn put_in_order(&self, moment: Timestamp) {
        self.observe(moment);
        self.ordered.fetch_max(moment.0, SeqCst);
    }

    /// A moment that is no lower than any stamp so far, and lower than any to come.
    pub fn now(&self) -> Timestamp {
        let wall = self.wall();
        wall.max(Timestamp(self.latest.fetch_max(wall.0, SeqCst)))
    }

    /// The moment of a new write.
    pub fn stamp(&self) -> Timestamp {
        self.stamp_with(None)
    }

    pub fn stamp_with(&self, remainder: Option<Remainder>) -> Timestamp {
        let wall = self.wall().0;
        let least = |latest: u64| wall.max(latest.saturating_add(1));
        let after = |latest| remainder.map_or(least(latest), |it| it.round_up(least(latest)));
        Timestamp(after(self.latest.update(SeqCst, SeqCst, after)))
    }

    /// Whether a stamp would be of the present. After an outage or a pause it is not, until the bucket has given a date.
    pub fn is_current(&self) -> bool {
        match self.bucket_time_at_boot.load(Relaxed) {
            UNKNOWN => true,
            DISPUTED => false,
            _ => self.age_of_date() <= STALE_AFTER,
        }
    }

    /// The time to tell a client. While ours stands still this goes on by the machine's clocks. They may have leapt, so no
    /// stamp follows it, and an owner runs nothing that is dated [beyond its own time](Self::is_beyond_us).
    pub fn time_of_day(&self) -> Timestamp {
        let now = self.now();
        if self.is_current() {
            return now;
        }
        now.max(self.machine_time().min(self.bucket_time().plus(self.age_of_date() + MOST_LEAD)))
    }

    /// Whether `moment` is later than any node's clock can have made it.
    pub fn is_beyond_us(&self, moment: Timestamp) -> bool {
        moment > self.latest().plus(MOST_SKEW) && moment > self.now().plus(MOST_SKEW)
    }

    /// Whether another node's clock may have reached `moment`, though ours has not.
    pub fn may_be_behind(&self, moment: Timestamp) -> bool {
        moment > self.now() && moment <= self.wall().plus(MOST_SKEW)
    }

    /// Whether `moment` is well beyond every time that we know of.
    pub(crate) fn is_far_ahead(&self, moment: Timestamp) -> bool {
        moment > self.machine_time().max(self.latest()).max(self.bucket_time()).plus(MOST_SKEW)
    }

    /// A time up to which this machine's own clocks bear out that `period` has passed, whatever the bucket says.
    /// A wall clock that is slow cannot, but having run for that long does.
    pub(crate) fn vouched_time(&self, period: Duration) -> Timestamp {
        let first = self.leaps.lock().first.map(|(date, seen_at)| (date, self.host.now() - seen_at));
        let counted =
            first.filter(|&(_, run_for)| run_for >= period).map(|(date, run_for)| date.plus(run_for));
        self.machine_time().max(counted.unwrap_or_default()).plus(MOST_SKEW)
    }

    /// A time that the bucket's clock has passed. No node's clock can move it, so retention goes by this.
    pub fn bucket_time(&self) -> Timestamp {
        Timestamp(self.bucket_time.load(Relaxed))
    }

    /// Takes note of the date that the bucket gave to a write, which was sent at `sent_at` or later.
    pub(crate) fn see_bucket_time(&self, date: Timestamp, sent_at: Instant) {
        let mut leaps = self.leaps.lock();
        let (now, wall, latest) = (self.host.now(), self.machine_time(), self.latest());
        let last = (self.bucket_time(), self.age_of_bucket_time());
        let Some(time) = leaps.read(Sighting { date, sent_at, now, wall, latest, last }) else {
            if leaps.first.is_none() {
                self.bucket_time_at_boot.store(DISPUTED, Relaxed);
            }
            return;
        };
        if time != self.bucket_time() {
            self.bucket_time.store(time.0, Relaxed);
            self.bucket_time_at_boot.store(time.micros() - self.uptime_micros(), Relaxed);
        }
        // A write that was repeated throughout an outage was first sent long before it got its date.
        let by_wall = if leaps::agree(time, wall) { wall.since(time) } else { Duration::MAX };
        let age = by_wall.min(now - sent_at);
        self.dated_at.fetch_max(self.uptime_micros() - age.as_micros() as i64, Relaxed);
        // Our peers hear it, and one whose clocks have been stopped needs that to believe the bucket.
        self.now();
    }

    /// For a new node, once it has heard whatever peers it has.
    pub fn end_dispute(&self) {
        let disputed = self.leaps.lock().end_dispute();
        if let Some((date, sent_at)) = disputed {
            self.see_bucket_time(date, sent_at);
        }
    }

    /// By a clock that races, every date would be stale before it had come.
    pub(crate) fn note_speed(&self, speed: u32) {
        self.speed.store(speed, Relaxed);
    }

    /// How old the bucket's last date can be.
    pub(crate) fn age_of_date(&self) -> Duration {
        let micros = self.uptime_micros().saturating_sub(self.dated_at.load(Relaxed)).max(0) as u64;
        Duration::from_micros(micros / u64::from(self.speed.load(Relaxed)))
    }

    /// How long ago we last saw the bucket's time move.
    pub(crate) fn age_of_bucket_time(&self) -> Duration {
        let seen_at = self.bucket_time().micros().saturating_sub(self.bucket_time_at_boot.load(Relaxed));
        Duration::from_micros(self.uptime_micros().saturating_sub(seen_at).max(0) as u64)
    }

    fn wall(&self) -> Timestamp {
        let wall = self.machine_time();
        match self.bucket_time_at_boot.load(Relaxed) {
            UNKNOWN => wall,
            DISPUTED => Timestamp::default(),
            at_boot => {
                let estimate = Timestamp::from_micros(at_boot.saturating_add(self.uptime_micros()));
                let estimate = estimate.min(self.bucket_time().plus(MOST_EXTRAPOLATION));
                wall.clamp(estimate, estimate.plus(MOST_LEAD))
            }
        }
    }

    fn machine_time(&self) -> Timestamp {
        Timestamp::from_micros(self.host.wall_micros())
    }

    fn uptime_micros(&self) -> i64 {
        self.host.uptime().as_micros() as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: Duration = Duration::from_secs(365 * 86_400);

    #[tokio::test]
    async fn a_stamp_is_above_all_that_we_have_heard_or_told() {
        let clock = Clock::new(&Host::real());
        let heard = clock.now().plus(YEAR);
        clock.observe(heard);
        let (first, told, second) = (clock.stamp(), clock.now(), clock.stamp());
        assert!(heard < first && first <= told && told < second);
    }

    #[tokio::test]
    async fn the_time_does_not_run_far_on_from_the_buckets() {
        let clock = Clock::new(&Host::real());
        let bucket_time = Timestamp::from_micros(clock.host.wall_micros()).minus(YEAR);
        clock.see_bucket_time(bucket_time, clock.host.now());
        clock.end_dispute();
        // As if the machine's uptime had leapt.
        clock.bucket_time_at_boot.fetch_add(YEAR.as_micros() as i64, Relaxed);
        assert_eq!(clock.now(), bucket_time.plus(MOST_EXTRAPOLATION + MOST_LEAD));
    }

    #[tokio::test]
    async fn a_wall_clock_counts_only_as_far_as_the_bucket_agrees() {
        let host = Host::real();
        let wall = Timestamp::from_micros(host.wall_micros());
        for bucket_time in [wall.minus(YEAR), wall.plus(YEAR)] {
            let clock = Clock::new(&host);
            clock.see_bucket_time(bucket_time, host.now());
            clock.end_dispute();
            assert!((bucket_time..bucket_time.plus(YEAR / 365)).contains(&clock.stamp()));
        }
    }
}
