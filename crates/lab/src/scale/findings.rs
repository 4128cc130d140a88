//! The figures of one case, printed as they come.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use super::pressure::Second;
use crate::{bench::report::Percentiles, bucket::Census};

pub const MIB: f64 = (1 << 20) as f64;

#[derive(Serialize)]
struct Figure {
    name: String,
    value: f64,
    unit: &'static str,
    at_most: Option<f64>,
    at_least: Option<f64>,
}

impl Figure {
    fn is_missed(&self) -> bool {
        self.at_most.is_some_and(|bar| self.value > bar) || self.at_least.is_some_and(|bar| self.value < bar)
    }
}

pub struct Findings {
    json: bool,
    figures: Vec<Figure>,
    pub timeline: Vec<Second>,
}

impl Findings {
    pub fn new(json: bool) -> Self {
        Self { json, figures: Vec::new(), timeline: Vec::new() }
    }

    pub fn note(&mut self, name: impl Into<String>, value: f64, unit: &'static str) {
        self.add(Figure { name: name.into(), value, unit, at_most: None, at_least: None });
    }

    pub fn bar(&mut self, name: impl Into<String>, value: f64, unit: &'static str, at_most: f64) {
        self.add(Figure { name: name.into(), value, unit, at_most: Some(at_most), at_least: None });
    }

    pub fn floor(&mut self, name: impl Into<String>, value: f64, unit: &'static str, at_least: f64) {
        self.add(Figure { name: name.into(), value, unit, at_most: None, at_least: Some(at_least) });
    }

    /// Timings on a shared machine mean little without it.
    pub fn note_load(&mut self, when: &str) {
        let averages = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        if let Some(Ok(load)) = averages.split(' ').next().map(str::parse) {
            self.note(format!("machine's load average {when}"), load, "");
        }
    }

    pub fn note_latency(&mut self, name: &str, latency: Percentiles, p99_at_most: Option<f64>) {
        self.note(format!("{name}, p50"), latency.p50_ms, "ms");
        self.add(Figure {
            name: format!("{name}, p99"),
            value: latency.p99_ms,
            unit: "ms",
            at_most: p99_at_most,
            at_least: None,
        });
        self.note(format!("{name}, slowest of {}", latency.count), latency.max_ms, "ms");
    }

    pub fn note_requests(&mut self, requests: &Census) {
        for (kind, stats) in requests {
            let verbs =
                [("PUT", stats.put), ("GET", stats.get), ("LIST", stats.list), ("DELETE", stats.delete)];
            for (verb, count) in verbs.into_iter().filter(|(_, count)| *count > 0) {
                self.note(format!("{verb} {kind}"), count as f64, "");
            }
        }
    }

    /// The requests, and the bodies that went each way, for each kind of object.
    pub fn note_traffic(&mut self, prefix: &str, requests: &Census) {
        for (kind, stats) in requests {
            let counts = [("PUT", stats.put), ("GET", stats.get), ("LIST", stats.list)];
            for (verb, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
                self.note(format!("{prefix}{verb} {kind}"), count as f64, "");
            }
            let ways = [("fetched", stats.bytes_sent), ("stored", stats.bytes_received)];
            for (way, bytes) in ways.into_iter().filter(|(_, bytes)| *bytes >= 10_000) {
                self.note(format!("{prefix}{kind} {way}"), bytes as f64 / 1e6, "MB");
            }
        }
    }

    fn add(&mut self, figure: Figure) {
        let Figure { name, value, unit, at_most, at_least } = &figure;
        let verdict = if figure.is_missed() { "MISSED" } else { "met" };
        let bar = match (at_most, at_least) {
            (Some(bar), _) => format!("{verdict}: at most {}", round(*bar)),
            (None, Some(bar)) => format!("{verdict}: at least {}", round(*bar)),
            (None, None) => String::new(),
        };
        let line = format!("{name:<64}{:>10} {unit:<6}{bar}", round(*value));
        if self.json {
            eprintln!("{}", line.trim_end())
        } else {
            println!("{}", line.trim_end())
        }
        self.figures.push(figure);
    }

    /// The figures of a case that failed are still worth having.
    pub fn finish(self, outcome: Result<()>) -> Result<()> {
        let Self { json, figures, timeline } = self;
        let missed = figures.iter().filter(|figure| figure.is_missed()).count();
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        if json {
            println!(
                "{}",
                json!({ "figures": figures, "missed": missed, "timeline": timeline, "error": error })
            );
        } else if error.is_none() {
            println!("every answer right; bars missed: {missed}");
        }
        outcome
    }
}

fn round(value: f64) -> String {
    let decimals = if value.fract() == 0.0 || value.abs() >= 100.0 { 0 } else { 2 };
    format!("{value:.decimals$}")
}
