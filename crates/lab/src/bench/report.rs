//! What a run found, as JSON and as text.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use super::{meter::Tally, workload::Kind};
use crate::plot::{Figure, Mark, Panel, Series};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub system: String,
    pub seed: u64,
    pub merchants: u32,
    pub load_seconds: f64,
    pub stages: Vec<StageReport>,
    pub audit: Audit,
    pub violations: Violations,
    pub feed: Option<super::feed::FeedReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub seconds: f64,
    pub accounts: u64,
    /// Writes and payments, by what their clients were told.
    pub acknowledged: u64,
    pub refused: u64,
    pub unknown: u64,
    /// Over all balances and fees. Anything but zero is a violation.
    pub cents_gained: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageReport {
    /// `None` for a closed loop.
    pub offered_per_second: Option<u32>,
    pub connections: u32,
    pub seconds: f64,
    pub committed_per_second: f64,
    pub counts: Counts,
    pub limit_ms: f64,
    pub latency: BTreeMap<Kind, Percentiles>,
    /// From sending a try to hearing 40001.
    pub refusals: Percentiles,
    /// The part of the latency that was spent before sending, in the generator or its pool.
    pub waits: Percentiles,
    /// The longest that any database was wanted and gave no answer.
    #[serde(default)]
    pub longest_outage_seconds: f64,
    pub bucket: Option<BucketUse>,
    pub machine: MachineUse,
    pub faults: Vec<FaultReport>,
    /// How often a local node lost its lease, though no fault struck it.
    #[serde(default)]
    pub healthy_replaced: usize,
    /// The commits of each contender, fewest first.
    pub contenders: Vec<u64>,
    pub runaway: Option<RunawayReport>,
    pub flood: Option<FloodReport>,
    pub timeline: Vec<Tick>,
    /// From one of several generators.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Share>,
    /// In a merged report, how far apart the generators began, if they were not together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds_apart: Option<f64>,
}

/// What merging needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// In Unix time.
    #[serde(rename = "began_at")]
    pub(crate) measured_from: f64,
    pub(super) tally: Tally,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub committed: u64,
    /// Second deliveries.
    pub repeated: u64,
    /// Overdrafts.
    pub declined: u64,
    /// Given up on. They count as late.
    pub failed: u64,
    pub retries: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// Requests of every cause, over committed transactions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BucketUse {
    pub puts_per_thousand: f64,
    pub gets_per_thousand: f64,
    pub lists_per_thousand: f64,
    pub deletes_per_thousand: f64,
    pub dollars_per_million: f64,
    pub throttled: u64,
    pub objects: u64,
    pub bytes: u64,
}

/// Processor time per committed transaction, for processes that we started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineUse {
    pub server_cpu_us: Option<f64>,
    pub bucket_cpu_us: Option<f64>,
    pub generator_cpu_us: Option<f64>,
    /// Of the largest node.
    pub peak_resident_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultReport {
    pub what: String,
    pub second: f64,
    pub length_seconds: f64,
    /// How many the node owned.
    pub databases: usize,
    /// The longest wait of a transaction that touched one of them, and of any other.
    pub outage_seconds: f64,
    pub stall_seconds: f64,
    /// The same of those that were sent to the node itself, if it kept their connections open. They count in neither of those.
    #[serde(default)]
    pub own_clients_seconds: f64,
    /// In how many seconds over 1% of those others were later than the limit.
    #[serde(default)]
    pub others_late_seconds: usize,
    /// Until a node that limped was replaced.
    #[serde(default)]
    pub replaced_seconds: Option<f64>,
    /// Until every kind's p99 was back under the limit to stay. `None` if it never was.
    pub recovery_seconds: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunawayReport {
    pub seconds: f64,
    /// From the cancel request to the end. `None` if the query ended before one was sent.
    pub cancel_ms: Option<f64>,
    pub ending: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FloodReport {
    pub seconds: f64,
    pub committed: u64,
    pub refused: u64,
    pub unknown: u64,
}

/// The transactions that ended in the step before `second`, which counts from the end of the warm-up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub second: f64,
    pub committed_per_second: f64,
    pub failed_per_second: f64,
    pub retries_per_second: f64,
    pub p50_ms: f64,
    /// Of the kind for which it is highest.
    pub worst_p99_ms: f64,
    #[serde(default)]
    pub longest_outage_seconds: f64,
    pub dollars_per_million: Option<f64>,
    #[serde(default)]
    pub gets_per_second: f64,
    #[serde(default)]
    pub fetched_bytes_per_second: f64,
}

impl Report {
    /// The fastest stage that stayed under its limit, or else the one that came closest.
    pub fn best_stage(&self) -> Option<&StageReport> {
        let holding = self.stages.iter().filter(|stage| stage.holds());
        let fastest = holding.max_by(|a, b| a.committed_per_second.total_cmp(&b.committed_per_second));
        fastest.or(self.stages.iter().min_by(|a, b| a.worst_p99_ms().total_cmp(&b.worst_p99_ms())))
    }

    /// One line, for people and for scripts.
    pub fn headline(&self) -> String {
        let verdict = match self.violations.count {
            0 => "every answer right".into(),
            count => format!("{count} VIOLATIONS"),
        };
        let Some(stage) = self.best_stage() else { return verdict };
        let kinds =
            stage.latency.iter().map(|(kind, latency)| format!("{} {:.0}", kind.name(), latency.p99_ms));
        let mut parts = vec![
            format!("{:.0} tx/s", stage.committed_per_second),
            format!("worst p99 {:.0} ms ({})", stage.worst_p99_ms(), kinds.collect::<Vec<_>>().join(", ")),
            format!("{} {} ms", if stage.holds() { "under" } else { "OVER" }, stage.limit_ms),
        ];
        parts.extend(stage.machine.server_cpu_us.map(|micros| format!("{micros:.0} us server CPU")));
        parts.extend(stage.bucket.map(|bucket| format!("{:.1} PUTs per thousand", bucket.puts_per_thousand)));
        parts.extend(stage.bucket.map(|bucket| format!("${:.2} per million", bucket.dollars_per_million)));
        parts.extend(self.feed.as_ref().map(ToString::to_string));
        parts.push(verdict);
        parts.join("; ")
    }
}

impl StageReport {
    pub fn worst_p99_ms(&self) -> f64 {
        self.latency.values().map(|latency| latency.p99_ms).fold(0.0, f64::max)
    }

    pub fn holds(&self) -> bool {
        self.counts.committed > 0 && self.worst_p99_ms() < self.limit_ms
    }

    /// A sentence for each kind of trouble that the stage saw.
    pub fn remarks(&self) -> Vec<String> {
        let mut remarks: Vec<_> = self.faults.iter().map(FaultReport::to_string).collect();
        if self.healthy_replaced > 0 || !self.faults.is_empty() {
            remarks.push(format!("{} healthy nodes were replaced", self.healthy_replaced));
        }
        remarks.extend(self.latency.get(&Kind::First).map(
            |Percentiles { count, p50_ms, p99_ms, .. }| {
                format!("{count} first requests took {p50_ms:.0} ms at p50 and {p99_ms:.0} ms at p99")
            },
        ));
        remarks.extend(self.seconds_apart.map(|apart| format!("the generators began {apart:.0} s apart")));
        let due: u64 = self.latency.values().map(|latency| latency.count).sum();
        if due > self.waits.count {
            remarks.push(format!("{} transactions never got a connection", due - self.waits.count));
        }
        if self.refusals.count > 0 {
            let Percentiles { count, p50_ms, p99_ms, .. } = self.refusals;
            remarks.push(format!(
                "{count} tries got 40001, after {p50_ms:.0} ms at p50 and {p99_ms:.0} ms at p99"
            ));
        }
        if let (Some(fewest), Some(most)) = (self.contenders.first(), self.contenders.last()) {
            let longest = self.latency.get(&Kind::Contended).map_or(0.0, |latency| latency.max_ms);
            let clients = self.contenders.len();
            remarks.push(format!(
                "{clients} contenders got {fewest} to {most} commits each, and waited up to {longest:.0} ms"
            ));
        }
        remarks.extend(self.runaway.iter().map(|RunawayReport { seconds, cancel_ms, ending }| {
            let cancel =
                cancel_ms.map_or(String::new(), |ms| format!(", {ms:.0} ms after it was cancelled,"));
            format!("the runaway query ran {seconds:.1} s and ended{cancel} with {ending}")
        }));
        remarks.extend(self.flood.map(|FloodReport { seconds, committed, refused, .. }| {
            format!("the flood got {committed} commits and {refused} refusals in {seconds:.0} s")
        }));
        remarks
    }

    pub fn timeline_figure(&self, title: &str) -> Figure {
        let series = |name: &str, value: fn(&Tick) -> f64| {
            Series::new(name, self.timeline.iter().map(|tick| (tick.second, value(tick))))
        };
        let throughput = vec![
            series("committed", |tick| tick.committed_per_second),
            series("failed", |tick| tick.failed_per_second),
        ];
        let latency =
            vec![series("p50", |tick| tick.p50_ms), series("worst kind's p99", |tick| tick.worst_p99_ms)];
        let mark = |fault: &FaultReport| Mark {
            label: fault.what.clone(),
            from: fault.second,
            to: fault.second + fault.length_seconds,
        };
        Figure {
            title: title.into(),
            x_label: "seconds".into(),
            panels: vec![
                Panel { y_label: "transactions a second".into(), series: throughput, ..Panel::default() },
                Panel {
                    y_label: "ms".into(),
                    logarithmic: true,
                    limit: Some(self.limit_ms),
                    series: latency,
                },
            ],
            marks: self.faults.iter().map(mark).collect(),
        }
    }
}

impl fmt::Display for StageReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let offered =
            self.offered_per_second.map_or("A closed loop".into(), |rate| format!("{rate} tx/s offered"));
        let Self { connections, seconds, committed_per_second, .. } = self;
        writeln!(
            out,
            "{offered} on {connections} connections for {seconds:.0} s: {committed_per_second:.0} tx/s committed"
        )?;
        writeln!(
            out,
            "  {:<10}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}",
            "ms", "count", "p50", "p90", "p99", "p99.9", "max"
        )?;
        let kinds = self.latency.iter().map(|(kind, latency)| (kind.name(), latency));
        for (name, Percentiles { count, p50_ms, p90_ms, p99_ms, p999_ms, max_ms }) in
            kinds.chain([("(unsent)", &self.waits)])
        {
            writeln!(
                out,
                "  {name:<10}{count:>10}{p50_ms:>9.1}{p90_ms:>9.1}{p99_ms:>9.1}{p999_ms:>9.1}{max_ms:>9.1}"
            )?;
        }
        let Counts { failed, retries, repeated, declined, .. } = self.counts;
        writeln!(
            out,
            "  {failed} failed, {retries} retries, {repeated} second deliveries, {declined} overdrafts declined"
        )?;
        writeln!(out, "  no database went unanswered for more than {:.1} s", self.longest_outage_seconds)?;
        if let Some(bucket) = self.bucket {
            writeln!(
                out,
                "  per thousand: {:.1} PUT, {:.1} GET, {:.1} LIST, {:.1} DELETE; ${:.3} per million; {} throttled",
                bucket.puts_per_thousand,
                bucket.gets_per_thousand,
                bucket.lists_per_thousand,
                bucket.deletes_per_thousand,
                bucket.dollars_per_million,
                bucket.throttled
            )?;
        }
        let MachineUse { server_cpu_us, bucket_cpu_us, generator_cpu_us, peak_resident_bytes } = self.machine;
        let cpu = [("servers", server_cpu_us), ("bucket", bucket_cpu_us), ("generator", generator_cpu_us)];
        let cpu: Vec<_> =
            cpu.iter().filter_map(|(name, micros)| Some(format!("{name} {:.0} us", (*micros)?))).collect();
        if !cpu.is_empty() {
            let memory = peak_resident_bytes.map(|bytes| format!("; largest node {} MiB", bytes >> 20));
            writeln!(out, "  CPU per transaction: {}{}", cpu.join(", "), memory.unwrap_or_default())?;
        }
        self.remarks().iter().try_for_each(|remark| writeln!(out, "  {remark}"))
    }
}

impl fmt::Display for FaultReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { what, second, databases, outage_seconds, stall_seconds, .. } = self;
        write!(out, "{what} at {second:.0} s: its {databases} databases waited up to {outage_seconds:.1} s")?;
        write!(out, ", the others {stall_seconds:.1} s")?;
        if self.others_late_seconds > 0 {
            write!(out, " (their p99 was over for {} s)", self.others_late_seconds)?;
        }
        if let Some(seconds) = self.replaced_seconds {
            write!(out, ", it was replaced after {seconds:.1} s")?;
        }
        if self.own_clients_seconds > 0.0 {
            write!(out, ", its own clients {:.1} s", self.own_clients_seconds)?;
        }
        match self.recovery_seconds {
            Some(seconds) => write!(out, ", and p99 was back after {seconds:.1} s"),
            None => write!(out, ", and p99 did not come back"),
        }
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { seconds, accounts, acknowledged, refused, unknown, cents_gained } = self;
        write!(
            out,
            "Audited {accounts} accounts in {seconds:.1} s: {acknowledged} writes acknowledged, {refused} refused, \
             {unknown} unknown; the books are off by {cents_gained} cents"
        )
    }
}

impl fmt::Display for Tick {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{:>5.0} s {:>7.0} tx/s   p50 {:>4.0} ms   p99 {:>5.0} ms   {:>5.0} retries/s   {:.0} failed/s",
            self.second,
            self.committed_per_second,
            self.p50_ms,
            self.worst_p99_ms,
            self.retries_per_second,
            self.failed_per_second
        )?;
        if self.fetched_bytes_per_second >= 1e6 {
            let (gets, megabytes) = (self.gets_per_second, self.fetched_bytes_per_second / 1e6);
            write!(out, "   {gets:.0} GETs/s   {megabytes:.0} MB/s fetched")?;
        }
        self.dollars_per_million.map_or(Ok(()), |dollars| write!(out, "   ${dollars:.2} per million"))
    }
}
