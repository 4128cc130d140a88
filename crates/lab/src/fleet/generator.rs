//! One generator's part: its share of the load, of each stage and of the audit.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use super::{
    Fleet,
    marks::{PATIENCE, Step},
    nodes::sleep_until,
    probe::{Probe, Trips},
    stages::Fault,
};
use crate::bench::{self, Bench, report::Report};

/// What a generator leaves in its file.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub generators: usize,
    /// One for each of the report's stages.
    pub faults: Vec<Fault>,
    /// Likewise.
    pub trips: Vec<Trips>,
    pub is_audited: bool,
    pub report: Report,
}

pub async fn run(fleet: &Fleet, probe: &Probe, index: usize) -> Result<()> {
    let (args, marks, name) = (&fleet.args, &fleet.marks, format!("generator-{index}"));
    let generators = args.generator_hosts.len();
    let options = |run: u32| options(fleet, run * generators as u32 + index as u32);
    let meet = async |step| {
        marks.set(step, &name).await?;
        marks.wait(step).await
    };
    for address in &options(0).target.addresses {
        let accepts = async {
            while TcpStream::connect(address).await.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        };
        timeout(PATIENCE, accepts).await.with_context(|| format!("no node listens on {address}"))?;
    }

    let began = Instant::now();
    let load = |run| {
        let mut options = options(run);
        (options.data.load_only, options.data.old_invoices) = (true, 0);
        Bench::start(options)
    };
    if !fleet.progress.has(Step::Created).await? {
        try_join_all((0..args.runs).map(load)).await?;
        // Or another generator's small statements would queue behind our large ones.
        meet(Step::Created).await?;
        fleet.progress.set(Step::Created, &name).await?;
    }
    if !fleet.progress.has(Step::Loaded).await? {
        let mut options = options(0);
        options.data.generators = generators as u32;
        let merchants = args.head_start.unwrap_or(options.data.merchants);
        Bench::start(options).await?.load_old_invoices(merchants).await?;
    }
    meet(Step::Loaded).await?;
    let load_seconds = began.elapsed().as_secs_f64();
    tracing::info!("{name}: loaded in {load_seconds:.0} s");
    if args.head_start.is_some() {
        return marks.set(Step::Audited, &name).await;
    }
    fleet.progress.set(Step::Loaded, &name).await?;

    let (bench, mut stages, mut trips) = (Bench::start(options(args.run)).await?, Vec::new(), Vec::new());
    let save = |report: Report, trips, is_audited| {
        let faults = args.stages.iter().map(|stage| stage.fault).collect();
        let outcome =
            Outcome { generators, faults, trips, is_audited, report: Report { load_seconds, ..report } };
        anyhow::Ok(std::fs::write(args.results.join(format!("{name}.json")), serde_json::to_vec(&outcome)?)?)
    };
    for (number, stage) in args.stages.iter().enumerate() {
        let rate = stage.rate.unwrap_or(args.bench.traffic.rate[0]).div_ceil(generators as u32);
        let say = |tick: &_| eprintln!("{name}, {}: {tick}", stage.fault.name());
        let probing = async {
            sleep_until(marks.wait(Step::Stage(number)).await? + args.bench.traffic.warm_up).await;
            Ok(probe.measure(index, stage.length).await)
        };
        let (measured, probed) = tokio::try_join!(
            bench.stage_together(rate, stage.length, meet(Step::Stage(number)), say),
            probing
        )?;
        stages.push(measured);
        trips.push(probed);
        save(bench.report(stages.clone(), Default::default()), trips.clone(), false)?;
    }
    let report = bench.finish(stages).await?;
    let violations = report.violations.clone();
    save(report, trips, true)?;
    marks.set(Step::Audited, &name).await?;
    ensure!(violations.count == 0, "some answers were wrong: {:#?}", violations.examples);
    Ok(())
}

/// Each run has customers of its own, so to `bench` its generators are further ones.
fn options(fleet: &Fleet, generator: u32) -> bench::Options {
    let (mut options, generators) = (fleet.args.bench.clone(), fleet.args.generator_hosts.len() as u32);
    let address = |node| format!("{}:{}", fleet.node_host(node), fleet.node_ports(node)[0]);
    (options.target.nodes, options.target.addresses) = (None, (0..fleet.nodes).map(address).collect());
    (options.data.generator, options.data.generators) = (Some(generator), generators * fleet.args.runs);
    options.clients.connections = options.clients.connections.map(|all| all.div_ceil(generators));
    options
}
