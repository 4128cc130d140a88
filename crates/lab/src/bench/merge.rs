//! One report from those of several generators that ran together.
//!
//! Percentiles cannot be averaged, so each generator's report carries its histograms, and they are
//! added. Timelines carry none: a merged step shows its slowest generator, which is an upper bound.

use anyhow::{Context, Result, ensure};

use super::{
    meter::Tally,
    report::{Audit, BucketUse, MachineUse, Report, StageReport, Tick, Violations},
};

/// Generators that began further apart than this did not offer their rates together.
const MOST_SECONDS_APART: f64 = 2.0;

pub fn merge(reports: &[Report]) -> Result<Report> {
    let first = reports.first().context("there are no reports")?;
    let same_run = |report: &Report| (report.seed, report.stages.len()) == (first.seed, first.stages.len());
    ensure!(reports.iter().all(same_run), "the reports are of different runs");
    let stage = |index: usize| merge_stage(&Vec::from_iter(reports.iter().map(|it| &it.stages[index])));
    let (mut audit, mut violations) = (Audit::default(), Violations::default());
    for Report { audit: part, violations: found, .. } in reports {
        audit.add(part);
        violations.count += found.count;
        violations.examples.extend_from_slice(&found.examples);
    }
    let stages = (0..first.stages.len()).map(stage).collect::<Result<_>>()?;
    Ok(Report { stages, audit, violations, ..first.clone() })
}

fn merge_stage(parts: &[&StageReport]) -> Result<StageReport> {
    let (mut total, mut starts) = (Tally::default(), Vec::new());
    for part in parts {
        let share = part.share.as_ref().context("a report was made without --generator")?;
        total.add(&share.tally);
        starts.push(share.measured_from);
    }
    starts.sort_by(f64::total_cmp);
    let apart = starts[starts.len() - 1] - starts[0];
    let sum = |value: fn(&StageReport) -> f64| parts.iter().map(|part| value(part)).sum::<f64>();
    let steps = parts.iter().map(|part| part.timeline.len()).min().unwrap_or(0);
    let generator_cpu = |part: &&StageReport| Some(part.machine.generator_cpu_us? * weight(part, &total));
    Ok(StageReport {
        offered_per_second: parts.iter().map(|part| part.offered_per_second).sum(),
        connections: parts.iter().map(|part| part.connections).sum(),
        committed_per_second: sum(|part| part.committed_per_second),
        counts: total.counts,
        latency: total.latency_by_kind(),
        refusals: total.refusals.percentiles(),
        waits: total.waits.percentiles(),
        longest_outage_seconds: total.longest_outage.as_secs_f64(),
        bucket: merge_bucket_use(parts, &total),
        machine: MachineUse { generator_cpu_us: parts.iter().map(generator_cpu).sum(), ..parts[0].machine },
        timeline: (0..steps).map(|step| merge_tick(parts.iter().map(|part| part.timeline[step]))).collect(),
        share: None,
        seconds_apart: Some(apart).filter(|&apart| apart > MOST_SECONDS_APART),
        ..parts[0].clone()
    })
}

/// Turns a figure per transaction of one generator into one per transaction of all.
fn weight(part: &StageReport, total: &Tally) -> f64 {
    part.counts.committed.max(1) as f64 / total.counts.committed.max(1) as f64
}

/// Each bucket server must have been watched by exactly one generator.
fn merge_bucket_use(parts: &[&StageReport], total: &Tally) -> Option<BucketUse> {
    let watched = || parts.iter().filter_map(|part| Some((part.bucket?, weight(part, total))));
    let share = |value: fn(BucketUse) -> f64| watched().map(|(bucket, weight)| value(bucket) * weight).sum();
    let count = |value: fn(BucketUse) -> u64| watched().map(|(bucket, _)| value(bucket)).sum();
    watched().next().map(|_| BucketUse {
        puts_per_thousand: share(|bucket| bucket.puts_per_thousand),
        gets_per_thousand: share(|bucket| bucket.gets_per_thousand),
        lists_per_thousand: share(|bucket| bucket.lists_per_thousand),
        deletes_per_thousand: share(|bucket| bucket.deletes_per_thousand),
        dollars_per_million: share(|bucket| bucket.dollars_per_million),
        throttled: count(|bucket| bucket.throttled),
        objects: count(|bucket| bucket.objects),
        bytes: count(|bucket| bucket.bytes),
    })
}

fn merge_tick(ticks: impl Iterator<Item = Tick>) -> Tick {
    ticks.fold(Tick::default(), |sum, tick| Tick {
        second: tick.second,
        committed_per_second: sum.committed_per_second + tick.committed_per_second,
        failed_per_second: sum.failed_per_second + tick.failed_per_second,
        retries_per_second: sum.retries_per_second + tick.retries_per_second,
        p50_ms: sum.p50_ms.max(tick.p50_ms),
        worst_p99_ms: sum.worst_p99_ms.max(tick.worst_p99_ms),
        longest_outage_seconds: sum.longest_outage_seconds.max(tick.longest_outage_seconds),
        dollars_per_million: None,
        gets_per_second: sum.gets_per_second + tick.gets_per_second,
        fetched_bytes_per_second: sum.fetched_bytes_per_second + tick.fetched_bytes_per_second,
    })
}
