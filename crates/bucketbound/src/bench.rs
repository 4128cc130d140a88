//! `bench`: progress on standard error, results on standard output, and failure if an answer was wrong.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lab::bench::{
    Bench, Options, merge,
    report::{Report, Tick},
};

use crate::process::stop_signal;

/// Seconds between lines of progress.
const PROGRESS_EVERY: f64 = 5.0;

#[derive(clap::Args)]
pub struct Args {
    /// Print the report as JSON, with each rate's timeline
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
    /// Draw the last rate's timeline in this SVG file
    #[arg(long, env = "BUCKETBOUND_PLOT", value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Run nothing, and add up the JSON reports of generators that ran together
    #[arg(long, env = "BUCKETBOUND_MERGE", group = "system", num_args = 1.., value_name = "FILE")]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub async fn run(args: Args) -> Result<()> {
    let say = |text: String| if args.json { eprintln!("{text}") } else { println!("{text}") };
    let stop = stop_signal()?;
    let report = if args.merge.is_empty() {
        tokio::select! {
            report = measure(&args.options, say) => report?,
            () = stop => bail!("stopped before the audit"),
        }
    } else {
        let merged = merge(&args.merge.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?)?;
        merged.stages.iter().for_each(|stage| say(stage.to_string()));
        merged
    };
    say(report.audit.to_string());
    report.violations.examples.iter().for_each(|example| say(format!("VIOLATION: {example}")));
    say(report.headline());
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    if let (Some(path), Some(stage)) = (&args.plot, report.stages.last()) {
        stage.timeline_figure(&report.system).save(path)?;
    }
    ensure!(report.violations.count == 0, "some answers were wrong");
    let idle = report.stages.iter().all(|stage| stage.counts.committed == 0);
    ensure!(args.options.data.load_only || !idle, "nothing committed");
    Ok(())
}

fn read(path: &Path) -> Result<Report> {
    let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&text).with_context(|| format!("{} is not a report", path.display()))
}

async fn measure(options: &Options, say: impl Fn(String)) -> Result<Report> {
    eprintln!("Loading {} merchants", options.data.merchants);
    let bench = Bench::start(options.clone()).await?;
    say(bench.describe());
    let mut stages = Vec::new();
    for rate in options.rates() {
        let mut shown = f64::MIN;
        let progress = |tick: &Tick| {
            if tick.second - shown > PROGRESS_EVERY - 0.01 {
                shown = tick.second;
                eprintln!("{tick}");
            }
        };
        let stage = bench.stage(rate, progress).await?;
        say(stage.to_string());
        stages.push(stage);
    }
    bench.finish(stages).await
}
