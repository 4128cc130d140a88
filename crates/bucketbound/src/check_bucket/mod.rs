//! `check-bucket`: whether a cluster may live in a bucket, and how fast and dear it would be there.

mod forecast;
mod timing;
mod trials;

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use bucket::{Bucket, spread};
use host::{Host, units};
use serde::Serialize;

use self::{forecast::Forecast, timing::Latencies, trials::Scratch};
use crate::location::Location;

/// For one trial, which takes a second or two.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// How long to time requests for, from 1s to 10m. Each second costs about a tenth of a cent
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "15s", value_parser = units::duration)]
    duration: Duration,
    /// How many busy nodes to forecast the bill for
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3, value_name = "N")]
    nodes: u16,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    usable: bool,
    checks: Vec<Check>,
    versioning: Option<bool>,
    latencies: Vec<Latencies>,
    forecast: Option<Forecast>,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    problem: Option<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    ensure!((1..=600).contains(&args.duration.as_secs()), "--duration must be from 1s to 10m");
    let (host, store) = (Host::real(), args.location.servers()?.swap_remove(0));
    let bucket = Bucket::new(host.clone(), Arc::new(store.clone()));
    let name = format!("{:016x}", host.random());
    let scratch = Scratch { host, store, bucket, prefix: format!("{}/probe/{name}/", spread(&name)) };

    let mut report = Report::default();
    report.fill(&scratch, &args).await;
    report.usable = report.checks.iter().all(|check| check.problem.is_none());
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        report.print();
    }
    ensure!(report.usable, "a node must not use this bucket");
    Ok(())
}

impl Report {
    async fn fill(&mut self, scratch: &Scratch, args: &Args) -> Option<()> {
        let at_start = "Access, create-if-absent, the order of listings and start-after";
        self.check(scratch, at_start, async { scratch.bucket.probe().await.map_err(anyhow::Error::msg) })
            .await?;
        self.check(scratch, "Racing creates have one winner", scratch.race_creates()).await;
        self.check(scratch, "Reads and listings show each write at once", scratch.read_own_writes()).await;
        self.check(scratch, "Checksums: a damaged upload is refused", scratch.damage_an_upload()).await;
        self.versioning = scratch.host.timeout(PATIENCE, scratch.has_versioning()).await.flatten();

        let timing = timing::measure(scratch, args.duration).await;
        self.check(scratch, "A long listing is whole and in order", scratch.list_all(&timing.stored)).await;
        self.check(scratch, "Deleted objects are gone", scratch.clear()).await;
        self.forecast = Forecast::of(&timing.creates, args.nodes);
        self.latencies = timing.latencies;
        Some(())
    }

    async fn check(
        &mut self,
        Scratch { host, bucket, .. }: &Scratch,
        name: &'static str,
        trial: impl Future<Output = anyhow::Result<()>>,
    ) -> Option<()> {
        let problem = match host.timeout(PATIENCE, trial).await {
            Some(verdict) => verdict.err().map(|problem| format!("{problem:#}")),
            None => Some(match bucket.last_fault() {
                Some(fault) => format!("it did not end in {PATIENCE:?}: {fault}"),
                None => format!("it did not end in {PATIENCE:?}"),
            }),
        };
        self.checks.push_mut(Check { name, problem }).problem.is_none().then_some(())
    }

    fn print(&self) {
        for Check { name, problem } in &self.checks {
            match problem {
                None => println!("ok      {name}"),
                Some(problem) => println!("FAILED  {name}: {problem}"),
            }
        }
        match self.versioning {
            Some(true) => println!("\nVersioning is on. Expire noncurrent versions and delete markers."),
            Some(false) => println!("\nVersioning is off."),
            None => {}
        }
        if !self.latencies.is_empty() {
            println!("\nRequest    Sent  Failed  Median     p99  Longest (ms)");
        }
        for Latencies { request, sent, failed, median_ms, p99_ms, longest_ms } in &self.latencies {
            println!("{request:7}{sent:8}{failed:8}{median_ms:8}{p99_ms:8}{longest_ms:9}");
        }
        if let Some(Forecast { payment_p99_ms, nodes, dollars_an_hour }) = &self.forecast {
            println!("\nForecast: payments' p99 is about {payment_p99_ms} ms from this machine.");
            println!(
                "The logs of {nodes} busy nodes cost up to ${dollars_an_hour:.2} an hour at S3's prices."
            );
        }
    }
}
