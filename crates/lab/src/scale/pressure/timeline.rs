//! Second by second: what month-end's clients got, and what the bucket carried.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::Result;
use serde::Serialize;
use tokio::sync::{mpsc, watch};

use super::{Common, MB, cluster_of};
use crate::{
    bench::{Bench, report::StageReport},
    plot::{Figure, Mark, Panel, Series},
    scale::Findings,
};

/// One good second may be luck. Recovery is the first of this many in a row.
const STEADY_SECONDS: usize = 3;

/// The second that ended at `second`, which counts from the end of the warm-up. Amounts are per second.
#[derive(Clone, Copy, Serialize)]
pub struct Second {
    pub second: f64,
    pub committed: f64,
    pub failed: f64,
    pub p50_ms: f64,
    pub worst_p99_ms: f64,
    pub loaded_mb: f64,
    pub to_bucket_mb: f64,
    pub from_bucket_mb: f64,
    /// A batch of deletions counts once for each key.
    pub requests: f64,
    pub throttled: f64,
    pub connections: u64,
}

#[derive(Default)]
pub struct Timeline {
    seconds: watch::Sender<Vec<Second>>,
    /// For a bulk load to add to.
    pub loaded_bytes: Arc<AtomicU64>,
}

impl Timeline {
    /// Runs one stage of the month-end workload.
    pub async fn record(&self, bench: &Bench, rate: u32, common: &Common) -> Result<StageReport> {
        let (cluster, (tell, mut ticks)) = (cluster_of(bench)?, mpsc::unbounded_channel());
        let stage = bench.stage(Some(rate), move |tick| _ = tell.send(*tick));
        let keep = async {
            let sample = async || {
                anyhow::Ok((cluster.stats().await?, self.loaded_bytes.load(Relaxed), Instant::now()))
            };
            let mut before = sample().await?;
            while let Some(tick) = ticks.recv().await {
                let now = sample().await?;
                let (bucket, seconds) = (now.0.since(before.0), (now.2 - before.2).as_secs_f64());
                let rate = |count: u64| count as f64 / seconds;
                let second = Second {
                    second: tick.second,
                    committed: tick.committed_per_second,
                    failed: tick.failed_per_second,
                    p50_ms: tick.p50_ms,
                    worst_p99_ms: tick.worst_p99_ms,
                    loaded_mb: rate(now.1 - before.1) / MB,
                    to_bucket_mb: rate(bucket.bytes_received) / MB,
                    from_bucket_mb: rate(bucket.bytes_sent) / MB,
                    requests: rate(bucket.requests()),
                    throttled: rate(bucket.throttled),
                    connections: bucket.connections,
                };
                if common.timeline {
                    eprintln!("{second}");
                }
                self.seconds.send_modify(|seconds| seconds.push(second));
                before = now;
            }
            Ok(())
        };
        Ok(tokio::try_join!(stage, keep)?.0)
    }

    pub async fn until(&self, second: f64) {
        let has_come = |seconds: &Vec<Second>| seconds.last().is_some_and(|last| last.second > second - 0.01);
        drop(self.seconds.subscribe().wait_for(has_come).await);
    }

    /// Of the seconds that lie inside `span`, from the least.
    fn sorted(&self, span: Range<f64>, value: fn(&Second) -> f64) -> Vec<f64> {
        let is_inside = |it: &&Second| it.second > span.start + 0.01 && it.second < span.end + 0.01;
        let mut values: Vec<_> = self.seconds.borrow().iter().filter(is_inside).map(value).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    pub fn mean(&self, span: Range<f64>, value: fn(&Second) -> f64) -> f64 {
        let values = self.sorted(span, value);
        values.iter().sum::<f64>() / values.len().max(1) as f64
    }

    pub fn median(&self, span: Range<f64>, value: fn(&Second) -> f64) -> f64 {
        let values = self.sorted(span, value);
        values.get(values.len() / 2).copied().unwrap_or_default()
    }

    /// Notes the p99 before `trouble`, and how long after it service was as before: infinity if never.
    pub fn note_recovery(&self, trouble: &Range<f64>, at_most: f64, findings: &mut Findings) {
        let usual_p99_ms = self.median(0.0..trouble.start, |it| it.worst_p99_ms);
        let usual_commits = self.median(0.0..trouble.start, |it| it.committed);
        let is_usual =
            |it: &Second| it.worst_p99_ms <= 1.5 * usual_p99_ms && it.committed >= 0.8 * usual_commits;
        let seconds = self.seconds.borrow();
        let after = &seconds[seconds.partition_point(|it| it.second < trouble.end + 0.01)..];
        let steady = after.windows(STEADY_SECONDS).position(|run| run.iter().all(is_usual));
        findings.note("usual p99, of the worst kind", usual_p99_ms, "ms");
        let recovery = steady.map_or(f64::INFINITY, |seconds| seconds as f64);
        findings.bar("until p99 is within 1.5 times that again", recovery, "s", at_most);
    }

    /// Hands the seconds to `findings`, and draws them if that was asked for.
    pub fn publish(&self, title: &str, mark: Mark, common: &Common, findings: &mut Findings) -> Result<()> {
        let seconds = self.seconds.borrow();
        findings.timeline.clone_from(&seconds);
        let Some(path) = &common.plot else { return Ok(()) };
        let series = |name: &str, value: fn(&Second) -> f64| {
            Series::new(name, seconds.iter().filter(|it| it.second >= 0.0).map(|it| (it.second, value(it))))
        };
        let panel = |y_label: &str, mut series: Vec<Series>| {
            series.retain(|series| series.points.iter().any(|point| point.1 > 0.0));
            Panel { y_label: y_label.into(), series, logarithmic: y_label == "ms", limit: None }
        };
        let panels = vec![
            panel(
                "transactions a second",
                vec![series("committed", |it| it.committed), series("failed", |it| it.failed)],
            ),
            panel(
                "ms",
                vec![series("p50", |it| it.p50_ms), series("worst kind's p99", |it| it.worst_p99_ms)],
            ),
            panel(
                "MB a second",
                vec![
                    series("to the bucket", |it| it.to_bucket_mb),
                    series("from the bucket", |it| it.from_bucket_mb),
                    series("loaded", |it| it.loaded_mb),
                ],
            ),
            panel(
                "at the bucket",
                vec![
                    series("requests a second", |it| it.requests),
                    series("throttled a second", |it| it.throttled),
                    series("connections", |it| it.connections as f64),
                ],
            ),
        ];
        Figure { title: title.into(), x_label: "seconds".into(), panels, marks: vec![mark] }.save(path)
    }
}

impl fmt::Display for Second {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { second, committed, failed, p50_ms, worst_p99_ms, loaded_mb, .. } = self;
        let Self { to_bucket_mb, from_bucket_mb, requests, throttled, connections, .. } = self;
        write!(
            out,
            "{second:>4.0} s {committed:>6.0} tx/s {failed:>6.0} failed  p50 {p50_ms:>4.0} p99 {worst_p99_ms:>5.0} ms  \
             MB/s: {loaded_mb:>5.1} loaded {to_bucket_mb:>6.2} up {from_bucket_mb:>6.2} down  \
             {requests:>5.0} requests {throttled:>4.0} throttled {connections:>4} connections"
        )
    }
}
