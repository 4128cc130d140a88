//! Tables and plots from kept reports. Only the document's text between two markers is replaced.

use std::{fmt::Write, fs, path::Path};

use anyhow::{Context, Result};

use super::{
    Results,
    cases::{Case, Group},
};
use crate::{
    bench::{
        Kind,
        report::{Percentiles, Report, StageReport},
    },
    plot::{Figure, Panel, Series},
};

const START: &str = "<!-- `bucketbound suite` writes from here -->";
const END: &str = "<!-- to here -->";

const FIGURES: &str =
    "Committed tx/s | p50 ms | p99 ms | Server µs | Peak MiB | PUTs per 1,000 | $ per million | Answers |";
const RULES: &str = "---:|---:|---:|---:|---:|---:|---:|---|";

type Kept<'a> = (&'a Case, Results);

pub fn write(document: &Path, directory: &Path, kept: &[Kept]) -> Result<()> {
    let (situations, rivals): (Vec<_>, Vec<_>) =
        kept.iter().partition(|(case, _)| case.group == Group::Situation);
    let mut page = Page { text: String::new(), directory };
    page.situations(&situations)?;
    page.rivals(&rivals)?;
    page.ladders(kept)?;
    page.commands(kept)?;
    let old = fs::read_to_string(document).unwrap_or_else(|_| "# Performance\n\n".into());
    Ok(fs::write(document, splice(&old, &page.text))?)
}

fn splice(document: &str, results: &str) -> String {
    let (before, rest) = document.split_once(START).unwrap_or((document, ""));
    let after = rest.split_once(END).map_or("\n", |(_, after)| after);
    format!("{before}{START}\n{results}\n{END}{after}")
}

struct Page<'a> {
    text: String,
    directory: &'a Path,
}

impl Page<'_> {
    fn situations(&mut self, kept: &[&Kept]) -> Result<()> {
        if kept.is_empty() {
            return Ok(());
        }
        writeln!(
            self.text,
            "\n## Results\n\nLatencies are for reads / local writes / payments. Of several rates, a row"
        )?;
        writeln!(self.text, "shows the highest that held the p99, and a p99 in bold did not hold.\n")?;
        writeln!(self.text, "| Case | Bar | {FIGURES}\n|---|---|{RULES}")?;
        for (case, results) in kept {
            for run in &results.runs {
                writeln!(self.text, "| {} | {} | {}", case.title, case.bar, figures(run))?;
            }
        }
        writeln!(self.text)?;
        for (case, results) in kept {
            let stages = results.reports().filter_map(Report::best_stage);
            for remarks in stages.map(StageReport::remarks).filter(|remarks| !remarks.is_empty()) {
                writeln!(self.text, "- **{}:** {}.", case.title, remarks.join("; "))?;
            }
        }
        for (case, results) in kept {
            let has_trouble =
                |stage: &&StageReport| !stage.faults.is_empty() || results.flags.contains("--throttled");
            let stages = results.reports().flat_map(|report| &report.stages).filter(has_trouble);
            if let Some(worst) = stages.max_by(|a, b| a.worst_p99_ms().total_cmp(&b.worst_p99_ms())) {
                self.plot(&format!("{}.svg", case.name), &worst.timeline_figure(case.title))?;
            }
        }
        Ok(())
    }

    fn rivals(&mut self, kept: &[&Kept]) -> Result<()> {
        if kept.is_empty() {
            return Ok(());
        }
        writeln!(
            self.text,
            "\n## Side by side\n\nThe highest rate that held the p99, in every run that was made.\n"
        )?;
        writeln!(self.text, "| System | Run | {FIGURES}\n|---|---:|{RULES}")?;
        for (case, results) in kept {
            for (index, run) in results.runs.iter().enumerate() {
                writeln!(self.text, "| {} | {} | {}", case.title, index + 1, figures(run))?;
            }
        }
        let panel = |y_label: &str, limit, latency: fn(&StageReport) -> f64| {
            let series =
                kept.iter().map(|(case, results)| Series::new(case.title, median_curve(results, latency)));
            Panel { y_label: y_label.into(), logarithmic: true, limit, series: series.collect() }
        };
        let read_p50 =
            |stage: &StageReport| stage.latency.get(&Kind::Read).map_or(0.0, |latency| latency.p50_ms);
        let figure = Figure {
            title: "Latency against load, median of the runs".into(),
            x_label: "transactions offered a second".into(),
            panels: vec![
                panel("worst kind's p99, ms", Some(250.0), StageReport::worst_p99_ms),
                panel("reads' p50, ms", None, read_p50),
            ],
            marks: Vec::new(),
        };
        self.plot("latency-against-load.svg", &figure)
    }

    fn ladders(&mut self, kept: &[Kept]) -> Result<()> {
        writeln!(
            self.text,
            "\n## Every rate\n\nOffered → committed tx/s, with the worst kind's p99 in ms.\n"
        )?;
        writeln!(self.text, "| Case | Run | Rates |\n|---|---:|---|")?;
        let rung = |stage: &StageReport| {
            let (offered, committed) = (stage.offered_per_second.unwrap_or(0), stage.committed_per_second);
            let bold = if stage.holds() { "" } else { "**" };
            format!("{offered} → {committed:.0} ({bold}{:.0}{bold})", stage.worst_p99_ms())
        };
        for (case, results) in kept {
            for (index, report) in results.reports().enumerate().filter(|(_, run)| run.stages.len() > 1) {
                let rungs: Vec<_> = report.stages.iter().map(rung).collect();
                writeln!(self.text, "| {} | {} | {} |", case.title, index + 1, rungs.join(", "))?;
            }
        }
        Ok(())
    }

    fn commands(&mut self, kept: &[Kept]) -> Result<()> {
        writeln!(self.text, "\n## The commands\n\n| Case | Cores | `bucketbound bench` |\n|---|---:|---|")?;
        for (case, results) in kept {
            writeln!(self.text, "| `{}` | {} | `{}` |", case.name, results.cores, results.flags)?;
        }
        Ok(())
    }

    fn plot(&mut self, file: &str, figure: &Figure) -> Result<()> {
        figure.save(&self.directory.join(file))?;
        let directory = self.directory.file_name().context("the document has no name")?;
        Ok(writeln!(self.text, "\n![{}]({}/{file})", figure.title, directory.display())?)
    }
}

/// The cells under [`FIGURES`].
fn figures(run: &Result<Report, String>) -> String {
    let (report, stage) = match run.as_ref().map(|report| (report, report.best_stage())) {
        Ok((report, Some(stage))) => (report, stage),
        Ok((_, None)) => return "| | | | | | | nothing was run |".into(),
        Err(error) => return format!("| | | | | | | **{error}** |"),
    };
    let by_kind = |pick: fn(&Percentiles) -> f64| {
        let kinds = [Kind::Read, Kind::Write, Kind::Payment];
        kinds.map(|kind| number(stage.latency.get(&kind).map(pick), 0)).join(" / ")
    };
    let bold = if stage.holds() { "" } else { "**" };
    let cells = [
        format!("{:.0}", stage.committed_per_second),
        by_kind(|latency| latency.p50_ms),
        format!("{bold}{}{bold}", by_kind(|latency| latency.p99_ms)),
        number(stage.machine.server_cpu_us, 0),
        number(stage.machine.peak_resident_bytes.map(|bytes| (bytes >> 20) as f64), 0),
        number(stage.bucket.map(|bucket| bucket.puts_per_thousand), 1),
        number(stage.bucket.map(|bucket| bucket.dollars_per_million), 2),
        match report.violations.count {
            0 => "right".into(),
            count => format!("**{count} wrong**"),
        },
    ];
    cells.join(" | ") + " |"
}

fn number(value: Option<f64>, decimals: usize) -> String {
    value.map_or("–".into(), |value| format!("{value:.decimals$}"))
}

/// For each offered rate, the median over the runs.
fn median_curve(results: &Results, value: fn(&StageReport) -> f64) -> Vec<(f64, f64)> {
    let stages = results.reports().flat_map(|report| &report.stages);
    let mut points: Vec<_> =
        stages.filter_map(|stage| Some((stage.offered_per_second?, value(stage)))).collect();
    points.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let medians = points.chunk_by(|a, b| a.0 == b.0).map(|runs| runs[runs.len() / 2]);
    medians.map(|(rate, value)| (rate.into(), value)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prose_around_the_results_survives() {
        let first = splice("Before.\n", "old") + "After.\n";
        assert_eq!(splice(&first, "new"), format!("Before.\n{START}\nnew\n{END}\nAfter.\n"));
    }
}
