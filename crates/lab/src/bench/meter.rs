//! Counts and times what one lane does. The lanes' meters add up to a stage's figures.
//!
//! Latency runs from the intended start, so time spent waiting for the generator, for a connection
//! or between retries is never left out. It belongs to the measurement if the transaction was due
//! inside it. Throughput goes by when transactions end, so that a backlog does not inflate it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    report::{Counts, Percentiles},
    workload::Kind,
};

/// How one delivery of a transaction ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Committed,
    /// A second delivery, answered rightly. It adds nothing to throughput.
    Repeated,
    /// An overdraft, answered rightly.
    Declined,
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bins", into = "Bins")]
pub struct Durations(Histogram<u64>);

/// Microseconds, and how many took that long.
type Bins = Vec<(u64, u64)>;

impl From<Durations> for Bins {
    fn from(durations: Durations) -> Self {
        durations.0.iter_recorded().map(|bin| (bin.value_iterated_to(), bin.count_at_value())).collect()
    }
}

impl From<Bins> for Durations {
    fn from(bins: Bins) -> Self {
        let mut durations = Self::default();
        for (micros, count) in bins {
            durations.0.record_n(micros.min(u32::MAX.into()), count).expect("the histogram grows");
        }
        durations
    }
}

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Durations {
    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn percentiles(&self) -> Percentiles {
        let milliseconds = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            count: self.0.len(),
            p50_ms: milliseconds(0.5),
            p90_ms: milliseconds(0.9),
            p99_ms: milliseconds(0.99),
            p999_ms: milliseconds(0.999),
            max_ms: milliseconds(1.0),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Counts,
    pub latency: [Durations; Kind::ALL.len()],
    /// From sending a try to hearing 40001.
    pub refusals: Durations,
    /// From the intended start to the first write: the generator's own share of the latency.
    pub waits: Durations,
    pub longest_outage: Duration,
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.counts.committed += other.counts.committed;
        self.counts.repeated += other.counts.repeated;
        self.counts.declined += other.counts.declined;
        self.counts.failed += other.counts.failed;
        self.counts.retries += other.counts.retries;
        self.latency.iter_mut().zip(&other.latency).for_each(|(ours, theirs)| ours.add(theirs));
        self.refusals.add(&other.refusals);
        self.waits.add(&other.waits);
        self.longest_outage = self.longest_outage.max(other.longest_outage);
    }

    /// Of the kinds that occurred.
    pub fn latency_by_kind(&self) -> BTreeMap<Kind, Percentiles> {
        let kinds = Kind::ALL.into_iter().map(|kind| (kind, self.latency[kind as usize].percentiles()));
        kinds.filter(|(_, percentiles)| percentiles.count > 0).collect()
    }

    fn count(&mut self, ending: Ending, retries: u32) {
        self.counts.retries += u64::from(retries);
        match ending {
            Ending::Committed => self.counts.committed += 1,
            Ending::Repeated => self.counts.repeated += 1,
            Ending::Declined => self.counts.declined += 1,
            Ending::Failed => self.counts.failed += 1,
        }
    }
}

pub struct Meter {
    measured: Range<Instant>,
    /// The least latency that a failure counts as.
    late: Duration,
    pub total: Tally,
    /// What has ended since the timeline's last step.
    pub recent: Tally,
}

impl Meter {
    pub fn new(measured: Range<Instant>, late: Duration) -> Self {
        Self { measured, late, total: Tally::default(), recent: Tally::default() }
    }

    pub fn sent(&mut self, due: Instant, now: Instant) {
        if self.measured.contains(&due) {
            self.total.waits.record(now - due);
        }
    }

    pub fn refused(&mut self, sent: Instant, now: Instant) {
        if self.measured.contains(&sent) {
            self.total.refusals.record(now - sent);
        }
    }

    /// One of a transaction's databases had been out for this long when it ended.
    pub fn outage(&mut self, outage: Duration, now: Instant) {
        self.recent.longest_outage = self.recent.longest_outage.max(outage);
        if now >= self.measured.start {
            self.total.longest_outage = self.total.longest_outage.max(outage);
        }
    }

    pub fn ended(&mut self, kind: Kind, ending: Ending, retries: u32, due: Instant, now: Instant) {
        let latency = if ending == Ending::Failed { self.late.max(now - due) } else { now - due };
        self.recent.count(ending, retries);
        self.recent.latency[kind as usize].record(latency);
        if self.measured.contains(&due) {
            self.total.latency[kind as usize].record(latency);
        }
        let counted_at = if ending == Ending::Failed { due } else { now };
        if self.measured.contains(&counted_at) {
            self.total.count(ending, retries);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlogs_and_failures_flatter_nothing() {
        let start = Instant::now();
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut meter = Meter::new(at(1000)..at(2000), Duration::from_secs(30));
        meter.ended(Kind::Read, Ending::Committed, 0, at(0), at(900));
        meter.ended(Kind::Read, Ending::Committed, 0, at(1900), at(5900));
        meter.ended(Kind::Write, Ending::Failed, 0, at(1500), at(1501));
        assert_eq!((meter.total.counts.committed, meter.total.counts.failed), (0, 1));
        let [reads, writes, ..] = meter.total.latency.map(|durations| durations.percentiles());
        assert!(reads.count == 1 && reads.p50_ms >= 4000.0 && writes.p50_ms >= 30_000.0);
    }
}
