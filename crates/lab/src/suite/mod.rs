//! Runs the benchmark cases, keeps their reports, and writes the results into a document.
//!
//! Each run is a `bench` process of its own. Its report is kept as JSON beside the plots, so some
//! cases can be run again while the tables still show the rest. Every run is kept, the worse ones too.

mod cases;
mod render;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use self::cases::{CASES, Case, Group};
use crate::bench::report::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The cases to run [default: all, which takes about two hours]
    #[arg(value_parser = PossibleValuesParser::new(CASES.iter().map(|case| case.name)))]
    cases: Vec<String>,
    /// The document to write the tables into. Reports and plots go in a directory of the same name
    #[arg(long, env = "BUCKETBOUND_DOCUMENT", default_value = "journal/suite.md", value_name = "FILE")]
    document: PathBuf,
    /// Runs of each case [default: 3 for the systems that are compared, otherwise 1]
    #[arg(long, env = "BUCKETBOUND_REPEATS")]
    repeats: Option<usize>,
    /// The `bucketbound` of the first version, without which its case is left out
    #[arg(long, env = "BUCKETBOUND_BASELINE", value_name = "PATH")]
    baseline: Option<PathBuf>,
    /// Run nothing, and redraw from the reports that are kept
    #[arg(long, env = "BUCKETBOUND_REDRAW", conflicts_with = "cases")]
    redraw: bool,
    /// Flags that override each case's own, such as `-- --duration 10s`
    #[arg(last = true, value_name = "BENCH_FLAGS")]
    overrides: Vec<String>,
}

/// All that is kept of one case.
#[derive(Serialize, Deserialize)]
struct Results {
    flags: String,
    cores: usize,
    /// An error is a run that ended without a report.
    runs: Vec<Result<Report, String>>,
}

pub async fn run(args: Args) -> Result<()> {
    let directory = args.document.with_extension("");
    fs::create_dir_all(&directory)?;
    let mut chosen: Vec<_> =
        CASES.iter().filter(|case| args.wants(case)).map(|case| (case, args.no_results(case))).collect();
    let mut wrong = Vec::new();
    // Round by round, so that a slow spell of the machine falls on every system alike.
    for round in 0..args.repeats.unwrap_or(3) {
        for (case, results) in &mut chosen {
            if round > 0 && args.repeats.is_none() && case.group == Group::Situation {
                continue;
            }
            eprintln!("\n== {}, run {}: bucketbound bench {}", case.name, round + 1, results.flags);
            let report = args.bench(case, &results.flags).await.map_err(|error| format!("{error:#}"));
            if !report.as_ref().is_ok_and(|report| report.violations.count == 0) {
                wrong.push(case.name);
            }
            results.runs.push(report);
            fs::write(Results::path(&directory, case), serde_json::to_string(results)? + "\n")?;
        }
    }

    let mut kept = Vec::new();
    for case in CASES {
        let Ok(json) = fs::read(Results::path(&directory, case)) else { continue };
        kept.push((case, serde_json::from_slice(&json).with_context(|| format!("reading {}", case.name))?));
    }
    render::write(&args.document, &directory, &kept)?;
    println!("Wrote {} and {}/", args.document.display(), directory.display());
    ensure!(wrong.is_empty(), "these cases went wrong: {}", wrong.join(", "));
    Ok(())
}

impl Args {
    fn wants(&self, case: &Case) -> bool {
        let by_default = self.cases.is_empty() && (case.group != Group::Baseline || self.baseline.is_some());
        !self.redraw && (by_default || self.cases.iter().any(|name| name == case.name))
    }

    fn no_results(&self, case: &Case) -> Results {
        let flags: Vec<_> =
            case.flags.split_whitespace().chain(self.overrides.iter().map(String::as_str)).collect();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Results { flags: flags.join(" "), cores, runs: Vec::new() }
    }

    async fn bench(&self, case: &Case, flags: &str) -> Result<Report> {
        let mut bench = Command::new(std::env::current_exe()?);
        bench.args(["bench", "--json"]).args(flags.split(' ')).stdout(Stdio::piped());
        if case.group == Group::Baseline {
            bench.arg("--binary").arg(self.baseline.as_ref().context("this case needs --baseline")?);
        }
        let output = bench.spawn()?.wait_with_output().await?;
        ensure!(!output.stdout.is_empty(), "bench ended with {}", output.status);
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

impl Results {
    fn path(directory: &Path, case: &Case) -> PathBuf {
        directory.join(case.name).with_extension("json")
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.runs.iter().flatten()
    }
}
