//! What a run found, for people, for scripts, and as a plot.

use std::{collections::BTreeSet, fmt, ops::Range, path::Path, time::Duration};

use serde::Serialize;

use super::episode::{Episode, Timing};
use crate::{
    history::{Findings, History, Outcome, Spell, Transaction, check, outages, spells},
    plot::{Figure, Mark, Panel, Series},
};

/// Shorter outages cannot be told from the gaps between probes.
const NOTABLE: Duration = Duration::from_secs(2);

const PROMISES: [&str; 6] = [
    "An acknowledged commit is in the bucket",
    "All transactions fit one order that agrees with real time",
    "Nobody sees a write that was made without a lease",
    "What was refused is absent, and what is unknown is whole or absent",
    "A database serves again within 30 s",
    "A past moment, or a copy, holds whole transactions and never changes",
];

#[derive(Debug, Serialize)]
pub struct Report {
    /// Whether every promise held, and no node crashed.
    pub promises_kept: bool,
    pub bars_met: bool,
    /// The figures that were over their bars in some episode.
    pub bars_missed: BTreeSet<&'static str>,
    pub seconds: f64,
    pub promises: Vec<Promise>,
    pub crashes: Vec<String>,
    pub episodes: Vec<(Episode, Option<Timing>)>,
    /// Where no faults are known, when databases were out.
    pub spells: Vec<Spell>,
    pub findings: Findings,
}

#[derive(Debug, Serialize)]
pub struct Promise {
    pub promise: &'static str,
    pub violations: usize,
}

impl Report {
    pub fn new(history: &History, episodes: Vec<Episode>, crashes: Vec<String>) -> Self {
        let findings = check(history);
        let timings: Vec<_> = episodes.iter().map(|episode| episode.timing(history)).collect();
        let figures = timings.iter().flatten().flat_map(Timing::figures);
        let bars_missed =
            BTreeSet::from_iter(figures.filter(|(_, time, bar)| time > bar).map(|(name, ..)| name));
        let promise = |(promise, number)| Promise { promise, violations: findings.broken(number) };
        // The last is not said to be kept unless something put it to the test.
        let tested = PROMISES.len() - usize::from(history.past.readings.is_empty());
        Self {
            promises_kept: findings.passed() && crashes.is_empty(),
            bars_met: bars_missed.is_empty(),
            bars_missed,
            seconds: history.transactions.iter().map(|it| it.end).max().unwrap_or_default().as_secs_f64(),
            promises: PROMISES.into_iter().take(tested).zip(1..).map(promise).collect(),
            crashes,
            spells: if episodes.is_empty() {
                spells(outages(&history.transactions, NOTABLE))
            } else {
                Vec::new()
            },
            episodes: episodes.into_iter().zip(timings).collect(),
            findings,
        }
    }

    /// Throughput and latency, second by second, with the faults shaded.
    pub fn plot(&self, history: &History, title: String, path: &Path) -> anyhow::Result<()> {
        let mut seconds = vec![Vec::<&Transaction>::new(); self.seconds as usize + 1];
        for transaction in &history.transactions {
            seconds[transaction.end.as_secs() as usize].push(transaction);
        }
        seconds.iter_mut().for_each(|second| second.sort_by_key(|transaction| transaction.latency()));
        let timed = || seconds.iter().enumerate().map(|(time, second)| (time as f64 + 0.5, second));
        let rate = |name: &str, outcome: Outcome| {
            let count = |second: &[&Transaction]| second.iter().filter(|it| it.outcome == outcome).count();
            Series::new(name, timed().map(|(time, second)| (time, count(second) as f64)))
        };
        let latency = |name: &str, percentile: usize| {
            let point = |(time, second): (f64, &Vec<&Transaction>)| {
                Some((time, second.get(second.len() * percentile / 100)?.latency().as_secs_f64() * 1e3))
            };
            Series::new(name, timed().filter_map(point))
        };
        let rates = vec![
            rate("committed", Outcome::Committed),
            rate("refused", Outcome::Refused),
            rate("unknown", Outcome::Unknown),
        ];
        let latencies = vec![latency("median", 50), latency("p99", 99)];
        let marks = self.episodes.iter().flat_map(|(episode, _)| &episode.blows).map(|blow| Mark {
            label: blow.title(),
            from: blow.span.start.as_secs_f64(),
            to: blow.span.end.as_secs_f64(),
        });
        let panels = vec![
            Panel { y_label: "transactions a second".into(), series: rates, ..Panel::default() },
            Panel { y_label: "ms to any answer".into(), series: latencies, logarithmic: true, limit: None },
        ];
        Figure { title, x_label: "seconds".into(), panels, marks: marks.collect() }.save(path)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.episodes.is_empty() {
            writeln!(
                f,
                "{:>7}  {:<44}{:>16}{:>16}{:>16}{:>16}",
                "at", "faults", "victim's back", "others stall", "answers in", "reruns in"
            )?;
        }
        for (episode, timing) in &self.episodes {
            write!(f, "{:>5} s  {:<44}", episode.span.start.as_secs(), episode.title())?;
            for (_, time, bar) in timing.iter().flat_map(Timing::figures) {
                let verdict = if time > bar { format!(" > {}", bar.as_secs()) } else { String::new() };
                write!(f, "{:>16}", format!("{:.1}{verdict} s", time.as_secs_f64()))?;
            }
            writeln!(f)?;
        }
        if !self.episodes.is_empty() {
            let count: usize = self.episodes.iter().map(|(episode, _)| episode.wrongly_replaced.len()).sum();
            writeln!(f, "Healthy nodes replaced: {count}")?;
        }
        for Spell { span: Range { start, end }, databases, longest } in &self.spells {
            let count = databases.len();
            writeln!(
                f,
                "From {start:.1?} to {end:.1?}, {count} databases were out, for up to {longest:.1?}"
            )?;
        }
        writeln!(f, "\nIn {:.0} s: {}", self.seconds, self.findings)?;
        let longest =
            self.findings.outages.iter().map(|outage| outage.length()).max().unwrap_or(Duration::ZERO);
        writeln!(
            f,
            "{} answers traced to their versions. Longest outage: {longest:.1?}\n",
            self.findings.answers
        )?;
        self.crashes.iter().try_for_each(|crash| writeln!(f, "CRASH   {crash}"))?;
        for (Promise { promise, violations }, number) in self.promises.iter().zip(1..) {
            writeln!(f, "{}  {number}. {promise}", if *violations == 0 { "kept  " } else { "BROKEN" })?;
        }
        Ok(())
    }
}
