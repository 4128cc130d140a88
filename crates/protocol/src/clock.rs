//! A node's hybrid clock, which gives each write a moment that is above all that it could have seen.
//!
//! There is one rule: whatever a node sends or stores carries its clock, and whoever reads that moves their own
//! up to it. So the order of stamps agrees with cause and effect however wrong the machines' clocks are.
//! `models/timestamps.py` checks that.
//!
//! The wall clock only keeps stamps near the time that people mean by them. One that is a year fast would drag every
//! node along for a year, so we believe it only as far as it agrees with the bucket's.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicI64, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use host::Host;

use crate::names::Timestamp;

/// How far the wall clock may be ahead of our estimate of the bucket's. That estimate is up to three seconds late,
/// since a listing counts whole seconds and we make one every 1.4 s.
const MOST_LEAD: Duration = Duration::from_secs(7);
/// How far the estimate runs on from the last date that we saw. Heartbeats bring one every four seconds, and if they stop we
/// ask for one. A clock that has leapt cannot be told from a bucket that is out, so the time then stands still, and so do commits.
const MOST_EXTRAPOLATION: Duration = Duration::from_secs(5);
/// How far apart that leaves two nodes' clocks.
pub(crate) const MOST_SKEW: Duration = Duration::from_secs(15);
const UNKNOWN: i64 = i64::MIN;

pub struct Clock {
    host: Host,
    latest: AtomicU64,
    bucket_time: AtomicU64,
    /// What the bucket's clock read when this machine's uptime was zero, by our estimate.
    bucket_time_at_boot: AtomicI64,
}

impl Clock {
    pub fn new(host: &Host) -> Arc<Self> {
        let (latest, bucket_time) = Default::default();
        Arc::new(Self { host: host.clone(), latest, bucket_time, bucket_time_at_boot: UNKNOWN.into() })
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

    /// A moment that is no lower than any stamp so far, and lower than any to come.
    pub fn now(&self) -> Timestamp {
        let wall = self.wall();
        wall.max(Timestamp(self.latest.fetch_max(wall.0, SeqCst)))
    }

    /// The moment of a new write.
    pub fn stamp(&self) -> Timestamp {
        let wall = self.wall().0;
        let after = |latest: u64| wall.max(latest.saturating_add(1));
        Timestamp(after(self.latest.update(SeqCst, SeqCst, after)))
    }

    /// Whether another node's clock may have reached `moment`, though ours has not.
    pub fn may_be_behind(&self, moment: Timestamp) -> bool {
        moment > self.now() && moment <= self.wall().plus(MOST_SKEW)
    }

    /// Whether `moment` is well beyond every time that we know of.
    pub(crate) fn is_far_ahead(&self, moment: Timestamp) -> bool {
        let wall = Timestamp::from_micros(self.host.wall_micros());
        moment > wall.max(self.latest()).max(self.bucket_time()).plus(MOST_SKEW)
    }

    /// A time that the bucket's clock has passed. No node's clock can move it, so retention goes by this.
    pub fn bucket_time(&self) -> Timestamp {
        Timestamp(self.bucket_time.load(Relaxed))
    }

    /// Takes note of the date of an object that was written a moment ago.
    pub(crate) fn see_bucket_time(&self, modified: Timestamp) {
        if self.bucket_time.swap(modified.0, Relaxed) != modified.0 {
            self.bucket_time_at_boot.store(modified.micros() - self.uptime_micros(), Relaxed);
        }
    }

    /// How long ago we last saw the bucket's time move.
    pub(crate) fn age_of_bucket_time(&self) -> Duration {
        let seen_at = self.bucket_time().micros().saturating_sub(self.bucket_time_at_boot.load(Relaxed));
        Duration::from_micros(self.uptime_micros().saturating_sub(seen_at).max(0) as u64)
    }

    fn wall(&self) -> Timestamp {
        let wall = Timestamp::from_micros(self.host.wall_micros());
        match self.bucket_time_at_boot.load(Relaxed) {
            UNKNOWN => wall,
            at_boot => {
                let estimate = Timestamp::from_micros(at_boot.saturating_add(self.uptime_micros()));
                let estimate = estimate.min(self.bucket_time().plus(MOST_EXTRAPOLATION));
                wall.clamp(estimate, estimate.plus(MOST_LEAD))
            }
        }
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
        clock.see_bucket_time(bucket_time);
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
            clock.see_bucket_time(bucket_time);
            assert!((bucket_time..bucket_time.plus(YEAR / 365)).contains(&clock.stamp()));
        }
    }
}
