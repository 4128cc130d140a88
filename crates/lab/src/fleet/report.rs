//! Puts all the machines' results together: where the time went in the load and in each stage, and a plot of each stage.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::{
    probe::Trips,
    record::Record,
    results::Machine,
    stages::Fault,
    time::{Stretch, finishes, phase},
};
use crate::{
    bench::{
        dollars, merge,
        report::{StageReport, Tick},
    },
    bucket::Stats,
    plot::{Figure, Panel, Series},
};

/// A machine has loaded its part once it has uploaded this much of it. The rest is snapshots and heartbeats.
const NEARLY_ALL: f64 = 0.99;

pub fn print(dir: &Path) -> Result<()> {
    let all = Machine::read_all(dir)?;
    let outcomes = Vec::from_iter(all.iter().flat_map(|machine| &machine.generators));
    let first = outcomes.first().context("no generator has left a report")?;
    ensure!(
        outcomes.len() == first.generators,
        "{} generators of {} have reports",
        outcomes.len(),
        first.generators
    );
    let report = merge(&Vec::from_iter(outcomes.iter().map(|outcome| outcome.report.clone())))?;
    let nodes = Vec::from_iter(all.iter().flat_map(|machine| &machine.nodes));
    let servers = Vec::from_iter(all.iter().flat_map(|machine| &machine.servers));
    let machines = Vec::from_iter(all.iter().map(|machine| &machine.itself));
    println!(
        "{}, loaded in {:.0} s. There are records of {} nodes, {} servers of the bucket and {} machines.",
        report.system,
        report.load_seconds,
        nodes.len(),
        servers.len(),
        machines.len()
    );
    for (number, (stage, &fault)) in report.stages.iter().zip(&first.faults).enumerate() {
        let share = first.report.stages[number].share.as_ref().context("a report has no time")?;
        let start = share.measured_from.round() as u64;
        if number == 0 {
            let began = machines.iter().map(|machine| machine.first_second).min().unwrap_or(start);
            println!("{}", describe_load(&Stretch { machines: &all, seconds: began..start }));
        }
        let stretch = Stretch { machines: &all, seconds: start + 1..start + 1 + stage.seconds.ceil() as u64 };
        let parts = Vec::from_iter(outcomes.iter().map(|outcome| &outcome.report.stages[number]));
        let view = View { stage, parts, stretch, nodes: &nodes, servers: &servers, machines: &machines };
        let mut trips = Trips::default();
        outcomes.iter().for_each(|outcome| trips.add(&outcome.trips[number]));
        println!("Stage {number}, {}: {stage}{}{}", fault.name(), trips.beside(stage), view.describe(fault));
        let title = format!("{}: {}", report.system, fault.name());
        view.figure(&title).save(&dir.join(format!("{number}-{}.svg", fault.name())))?;
    }
    ensure!(report.violations.count == 0, "some answers were wrong: {:#?}", report.violations.examples);
    ensure!(outcomes.iter().all(|outcome| outcome.is_audited), "the run ended before its audit");
    println!("{}\nEvery answer was right.", report.audit);
    Ok(())
}

/// Of all that came before the first stage.
fn describe_load(before: &Stretch) -> String {
    let seconds = || before.seconds.clone();
    let started = |machine: &Machine| {
        let is_ready = |&second: &u64| machine.nodes.iter().all(|node| node.at("ready", second) > 0.0);
        seconds().find(is_ready).unwrap_or(before.seconds.end).saturating_sub(machine.itself.first_second)
            as f64
    };
    let loaded = |machine: &Machine| {
        let mut left = NEARLY_ALL * machine.of_nodes("bucket_sent_bytes", &before.seconds);
        let is_done = |second: u64| {
            left -= machine.of_nodes("bucket_sent_bytes", &(second..second + 1));
            left <= 0.0
        };
        seconds().position(is_done).unwrap_or(0) as f64
    };
    let loads = Vec::from_iter(before.with_nodes().map(|machine| (loaded(machine), machine)));
    let [_, most, _] = finishes(loads.iter().map(|load| load.0));
    let until_most = before.seconds.start..before.seconds.start + most as u64 + 1;
    format!(
        "{}{}  Until 90% had:\n{}{}",
        phase("a machine's nodes were ready", before.with_nodes().map(started)),
        phase("it had uploaded its part of the load", loads.iter().map(|load| load.0)),
        Stretch { seconds: until_most, ..*before }.cores(),
        before.stragglers("seconds", loads),
    )
}

/// From when a figure was under the limit for good. It is the stage's length if it never was.
fn settles(stage: &StageReport, figure: fn(&Tick) -> f64) -> f64 {
    let is_bad = |tick: &&Tick| figure(tick) >= stage.limit_ms || tick.committed_per_second == 0.0;
    stage.timeline.iter().rfind(is_bad).map_or(0.0, |tick| tick.second.clamp(0.0, stage.seconds))
}

/// What all the processes did during one stage.
struct View<'a> {
    stage: &'a StageReport,
    /// Each generator's.
    parts: Vec<&'a StageReport>,
    stretch: Stretch<'a>,
    nodes: &'a [&'a Record],
    servers: &'a [&'a Record],
    machines: &'a [&'a Record],
}

impl View<'_> {
    /// A figure's sum over some processes, for each second.
    fn sums(&self, records: &[&Record], name: &str) -> Vec<f64> {
        let sum = |second| records.iter().map(|record| record.at(name, second)).sum();
        self.stretch.seconds.clone().map(sum).collect()
    }

    fn describe(&self, fault: Fault) -> String {
        let Self { stage, stretch, .. } = self;
        let mean = |records, name: &str| self.sums(records, name).iter().sum::<f64>() / stage.seconds.ceil();
        let [put, get, list, delete] = ["put", "get", "list", "delete"]
            .map(|kind| mean(self.nodes, &format!("bucket_requests_total{{kind={kind}")) as u64);
        let is_late = |tick: &&Tick| tick.second > 0.0 && tick.worst_p99_ms >= stage.limit_ms;
        let mut text = format!(
            "  {:.1} GB stored; each second {put} PUT, {get} GET, {list} LIST, {delete} DELETE; ${:.0} an hour\n  \
             {:.0} owners; {:.0} groups moved, {:.0} nodes fenced, {:.0} payments aborted, {:.0} decisions forced\n  \
             each second {:.0} reads of pages from the bucket, and {:.0} from disk\n  \
             some generator's p99 was over {} ms in {} seconds\n",
            mean(self.servers, "stored_bytes") / 1e9,
            dollars(Stats { put, get, list, ..Stats::default() }) * 3600.0,
            mean(self.nodes, "ready") - mean(self.nodes, "spare"),
            stretch.of_nodes("claimed_groups_total"),
            stretch.of_nodes("fences_total"),
            stretch.of_nodes("aborts_total"),
            stretch.of_nodes("forced_decisions_total"),
            mean(self.nodes, "page_reads_total{from=bucket"),
            mean(self.nodes, "page_reads_total{from=disk"),
            stage.limit_ms,
            stage.timeline.iter().filter(is_late).count(),
        );
        if fault == Fault::Restart {
            text +=
                &phase("a machine's nodes answered again", stretch.with_nodes().map(|it| self.silence(it)));
        }
        if fault != Fault::None {
            let settled = |figure| self.parts.iter().map(move |part| settles(part, figure));
            text += &phase("a generator's median stayed under the limit", settled(|tick| tick.p50_ms));
            text += &phase("its p99 did", settled(|tick| tick.worst_p99_ms));
        }
        let late = stretch.with_nodes().map(|machine| (self.late_percent(machine), machine));
        text + &stretch.cores() + &stretch.waits() + &stretch.stragglers("% late", late.collect())
    }

    /// Until the last second in which one of its nodes answered nobody.
    fn silence(&self, machine: &Machine) -> f64 {
        let successes = "transactions_total{outcome=success";
        let is_silent = |&second: &u64| machine.nodes.iter().any(|node| node.at(successes, second) == 0.0);
        let seconds = &self.stretch.seconds;
        seconds.clone().rfind(is_silent).map_or(0.0, |second| (second + 1 - seconds.start) as f64)
    }

    /// Of its own clients' transactions, those that took over 250 ms.
    fn late_percent(&self, machine: &Machine) -> f64 {
        let sum = |name: &str| machine.of_nodes(name, &self.stretch.seconds);
        let prompt = ["read", "write", "cross_database"]
            .map(|kind| sum(&format!("transaction_seconds_bucket{{kind={kind},le=0.25}}")));
        let (prompt, all) = (prompt.iter().sum::<f64>(), sum("transaction_seconds_count"));
        100.0 * (all - prompt) / all.max(1.0)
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
