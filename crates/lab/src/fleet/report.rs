//! Puts all the machines' results together: a paragraph and a plot for each stage.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use super::{generator::Outcome, record::Record, stages::Fault};
use crate::{
    bench::{
        dollars, merge,
        report::{StageReport, Tick},
    },
    bucket::Stats,
    plot::{Figure, Panel, Series},
};

pub fn print(dir: &Path) -> Result<()> {
    let files = files_under(dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let outcomes: Vec<Outcome> = read(&files, "generator-")?;
    let first = outcomes.first().context("no generator has left a report")?;
    ensure!(
        outcomes.len() == first.generators,
        "{} generators of {} have reports",
        outcomes.len(),
        first.generators
    );
    let report = merge(&Vec::from_iter(outcomes.iter().map(|outcome| outcome.report.clone())))?;
    let (nodes, servers, machines) =
        (read(&files, "node-")?, read(&files, "bucket-")?, read(&files, "machine-")?);
    println!(
        "{}, loaded in {:.0} s. There are records of {} nodes, {} servers of the bucket and {} machines.\n",
        report.system,
        report.load_seconds,
        nodes.len(),
        servers.len(),
        machines.len()
    );
    for (number, (stage, &fault)) in report.stages.iter().zip(&first.faults).enumerate() {
        let share = first.report.stages[number].share.as_ref().context("a report has no time")?;
        let start = share.measured_from.round() as u64;
        let view = View { stage, start, nodes: &nodes, servers: &servers, machines: &machines };
        println!("Stage {number}, {}: {stage}{}", fault.name(), view.describe(fault));
        let title = format!("{}: {}", report.system, fault.name());
        view.figure(&title).save(&dir.join(format!("{number}-{}.svg", fault.name())))?;
    }
    ensure!(report.violations.count == 0, "some answers were wrong: {:#?}", report.violations.examples);
    ensure!(outcomes.iter().all(|outcome| outcome.is_audited), "the run ended before its audit");
    println!("{}\nEvery answer was right.", report.audit);
    Ok(())
}

fn files_under(dir: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        files.extend(if entry.file_type()?.is_dir() {
            files_under(&entry.path())?
        } else {
            vec![entry.path()]
        });
    }
    Ok(files)
}

fn read<T: DeserializeOwned>(files: &[PathBuf], prefix: &str) -> Result<Vec<T>> {
    let is_wanted = |path: &&PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(prefix) && name.ends_with(".json")
    };
    let parse = |path: &PathBuf| {
        serde_json::from_slice(&fs::read(path)?).with_context(|| format!("cannot read {}", path.display()))
    };
    files.iter().filter(is_wanted).map(parse).collect()
}

/// What all the processes did during one stage.
struct View<'a> {
    stage: &'a StageReport,
    /// In Unix time.
    start: u64,
    nodes: &'a [Record],
    servers: &'a [Record],
    machines: &'a [Record],
}

impl View<'_> {
    /// A figure's sum over some processes, for each second.
    fn sums(&self, records: &[Record], name: &str) -> Vec<f64> {
        let sum = |second| records.iter().map(|record| record.at(name, self.start + second)).sum();
        (1..=self.stage.seconds.ceil() as u64).map(sum).collect()
    }

    fn total(&self, records: &[Record], name: &str) -> f64 {
        self.sums(records, name).iter().fold(0.0, |total, sum| total + sum)
    }

    fn describe(&self, fault: Fault) -> String {
        let mean = |records, name: &str| self.total(records, name) / self.stage.seconds.ceil();
        let [put, get, list, delete] = ["put", "get", "list", "delete"]
            .map(|kind| mean(self.nodes, &format!("bucket_requests_total{{kind={kind}")) as u64);
        let mut text = format!(
            "  {:.1} GB stored; each second {put} PUT, {get} GET, {list} LIST, {delete} DELETE; ${:.0} an hour\n  \
             {:.0} cores busy, and {:.0} withheld by their hosts; {} nodes fenced, {} decisions forced\n",
            mean(self.servers, "stored_bytes") / 1e9,
            dollars(Stats { put, get, list, ..Stats::default() }) * 3600.0,
            mean(self.machines, "core_seconds_total{busy}"),
            mean(self.machines, "core_seconds_total{stolen}"),
            self.total(self.nodes, "fences_total"),
            self.total(self.nodes, "forced_decisions_total"),
        );
        if fault != Fault::None {
            let (median, p99) = (self.settles(|tick| tick.p50_ms), self.settles(|tick| tick.worst_p99_ms));
            let limit = self.stage.limit_ms;
            text += &format!("  each second's median stayed under {limit} ms {median}, and its p99 {p99}\n");
        }
        text
    }

    /// From when a figure of the slowest generator was under the limit for good.
    fn settles(&self, figure: fn(&Tick) -> f64) -> String {
        let is_bad = |tick: &&Tick| figure(tick) >= self.stage.limit_ms || tick.committed_per_second == 0.0;
        match self.stage.timeline.iter().rfind(is_bad).map_or(0.0, |tick| tick.second) {
            second if second < self.stage.seconds => format!("from {second:.0} s"),
            _ => "at no time".into(),
        }
    }

    fn figure(&self, title: &str) -> Figure {
        let panel = |label: &str, records, unit: f64, names: &[(&str, &str)]| {
            let series = |&(legend, name): &(&str, &str)| {
                Series::new(
                    legend,
                    (1..).zip(self.sums(records, name)).map(|(x, y)| (f64::from(x), y / unit)),
                )
            };
            Panel { y_label: label.into(), series: names.iter().map(series).collect(), ..Panel::default() }
        };
        let requests = [("PUT", "put_total"), ("GET", "get_total"), ("LIST", "list_total")];
        let bytes = [("from the bucket", "sent_bytes_total"), ("to the bucket", "received_bytes_total")];
        let states =
            [("open databases", "databases"), ("requests queued", "bucket_queued"), ("in doubt", "in_doubt")];
        let cores = [("busy", "core_seconds_total{busy}"), ("withheld", "core_seconds_total{stolen}")];
        let mut figure = self.stage.timeline_figure(title);
        figure.panels.extend([
            panel("requests a second", self.servers, 1.0, &requests),
            panel("MB/s", self.servers, 1e6, &bytes),
            panel("at the nodes", self.nodes, 1.0, &states),
            panel("cores", self.machines, 1.0, &cores),
        ]);
        figure
    }
}
