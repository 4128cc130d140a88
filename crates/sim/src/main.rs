//! Runs many seeds, or one with its logs.

use std::{
    fmt,
    ops::{ControlFlow, Range},
    process::ExitCode,
    time::{Duration, Instant},
};

use clap::Parser;
use indicatif::ProgressBar;
use sim::{Census, Forecast, Report, Restart, STORIES, Story};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

/// Simulates clusters of real nodes under faults, and checks what their clients saw.
#[derive(Parser)]
struct Args {
    /// The seeds to run
    #[arg(long, default_value = "0..1000", value_parser = seeds, value_name = "A..B")]
    seeds: Range<u64>,
    /// Run one seed with its logs. RUST_LOG=debug,sim=trace adds every bucket request
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// What happens to the cluster
    #[arg(long, default_value = "storm", value_parser = story)]
    story: Story,
    /// Store every table apart from its primary key
    #[arg(long)]
    only_heaps: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Times the month-end mix in fair weather, and prices its requests
    Forecast(Box<Forecast>),
    /// Restarts every node under the month-end mix, on a narrow bucket, and shows where the time goes
    Restart(Restart),
}

fn seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.ok_or("expected a range, such as 0..1000")
}

fn story(name: &str) -> Result<Story, String> {
    let names = || STORIES.iter().map(|story| story.name).collect::<Vec<_>>().join(", ");
    Story::named(name).ok_or_else(|| format!("the stories are {}", names()))
}

#[derive(Default)]
struct Totals {
    runs: u64,
    failed: Vec<u64>,
    astray: u64,
    /// A seed for each healthy node that was replaced.
    wrongly_replaced: Vec<u64>,
    simulated: Duration,
    committed: usize,
    refused: usize,
    unknown: usize,
    past_reads: usize,
    copies: usize,
    out_of_range: usize,
    census: Census,
}

impl Totals {
    fn add(&mut self, report: Report) {
        self.runs += 1;
        self.astray += u64::from(report.went_astray);
        self.wrongly_replaced.extend(std::iter::repeat_n(report.seed, report.wrongly_replaced));
        self.simulated += report.simulated;
        report.census.iter().for_each(|(&kind, count)| *self.census.entry(kind).or_default() += count);
        match report.result {
            Ok(findings) => {
                self.committed += findings.committed;
                self.refused += findings.refused;
                self.unknown += findings.unknown;
                self.past_reads += findings.past_reads;
                self.copies += findings.copies;
                self.out_of_range += findings.out_of_range;
            }
            Err(_) => self.failed.push(report.seed),
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            runs,
            failed,
            astray,
            wrongly_replaced,
            simulated,
            committed,
            refused,
            unknown,
            past_reads,
            copies,
            out_of_range,
            census,
        } = self;
        let requests: Vec<_> = census
            .iter()
            .map(|((verb, kind), count)| format!("{verb:?} {} {count}", kind.trim_matches('/')))
            .collect();
        writeln!(f, "Bucket requests: {}", requests.join(", "))?;
        writeln!(f, "Transactions: {committed} committed, {refused} refused, {unknown} unknown")?;
        if !wrongly_replaced.is_empty() {
            let first = &wrongly_replaced[..wrongly_replaced.len().min(20)];
            writeln!(f, "Healthy nodes replaced: {}, first in {first:?}", wrongly_replaced.len())?;
        }
        if past_reads + copies + out_of_range > 0 {
            writeln!(
                f,
                "The past: {past_reads} reads, {copies} copies, {out_of_range} moments out of range"
            )?;
        }
        write!(
            f,
            "{runs} seeds, {simulated:.0?} simulated, {astray} astray, {} failed {:?}",
            failed.len(),
            &failed[..failed.len().min(20)]
        )
    }
}

fn stamp(line: &mut Writer) -> fmt::Result {
    let (now, node) = sim::polling();
    write!(line, "{:10.6} {}", now.as_secs_f64(), node.map_or("world".into(), |node| format!("node{node}")))
}

fn log(filter: EnvFilter) {
    let stamp: fn(&mut Writer) -> fmt::Result = stamp;
    tracing_subscriber::fmt().with_env_filter(filter).with_timer(stamp).with_ansi(false).init();
}

fn main() -> ExitCode {
    let Args { seeds, seed, threads, story, only_heaps, command } = Args::parse();
    if only_heaps {
        sql::make_every_table_a_heap();
    }
    if let Some(command) = command {
        EnvFilter::try_from_default_env().into_iter().for_each(log);
        let shown = match command {
            Command::Forecast(forecast) => forecast.run().map(|figures| println!("{figures}")),
            Command::Restart(restart) => restart.run().map(|timeline| println!("{timeline}")),
        };
        let shown = shown.map_err(|problem| println!("{problem}"));
        return if shown.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let seeds = seed.map_or(seeds, |seed| seed..seed + 1);
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let mut progress = ProgressBar::new(seeds.end.saturating_sub(seeds.start));
    if seed.is_some() {
        progress = ProgressBar::hidden();
        log(EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("debug,sqlparser=off")));
    }

    let (began, mut totals) = (Instant::now(), Totals::default());
    story.sweep(seeds, threads, |report| {
        if let Err(failure) = &report.result {
            progress.suspend(|| println!("seed {}: {failure}", report.seed));
        }
        totals.add(report);
        progress.inc(1);
        ControlFlow::Continue(())
    });
    progress.finish_and_clear();
    totals.failed.sort_unstable();
    println!("{totals}, in {:.1?}", began.elapsed());
    if totals.failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
