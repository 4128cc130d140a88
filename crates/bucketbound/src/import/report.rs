//! How each database ended. Those that ended alike are printed together.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::{marker::Marker, survey::Tenant};
use crate::client::printable;

/// Of those that share a line. `--json` has them all.
const NAMES_SHOWN: usize = 10;

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "lowercase")]
pub enum Outcome {
    /// It has passed the check.
    Ready,
    Refused {
        reasons: Vec<String>,
    },
    Imported {
        rows: u64,
        #[serde(skip)]
        marker: Marker,
    },
    /// An earlier run had imported it.
    Kept {
        rows: u64,
        #[serde(skip)]
        marker: Marker,
    },
    Failed {
        reasons: Vec<String>,
    },
}

impl From<anyhow::Error> for Outcome {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed { reasons: vec![format!("{error:#}")] }
    }
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    outcome: Outcome,
    tables: usize,
    sequences: usize,
    notes: Vec<String>,
}

#[derive(Default, Serialize)]
struct Totals {
    ready: usize,
    refused: usize,
    imported: usize,
    kept: usize,
    failed: usize,
    rows: u64,
}

#[derive(Default)]
pub struct Report(BTreeMap<String, Line>);

impl Report {
    pub fn set(&mut self, tenant: &Tenant, outcome: Outcome) {
        let (tables, sequences) = (tenant.tables.len(), tenant.sequences.len());
        self.0.insert(tenant.name.clone(), Line { outcome, tables, sequences, notes: tenant.notes.clone() });
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// For a database that the source lacks.
    pub fn refuse(&mut self, name: String, reason: &str) {
        let outcome = Outcome::Refused { reasons: vec![reason.into()] };
        self.0.insert(name, Line { outcome, tables: 0, sequences: 0, notes: Vec::new() });
    }

    /// Of each database that equals its source.
    pub fn markers(&self) -> BTreeMap<String, Marker> {
        let markers = self.0.iter().filter_map(|(name, line)| match &line.outcome {
            Outcome::Imported { marker, .. } | Outcome::Kept { marker, .. } => {
                Some((name.clone(), marker.clone()))
            }
            _ => None,
        });
        markers.collect()
    }

    fn totals(&self) -> Totals {
        let mut totals = Totals::default();
        for line in self.0.values() {
            let (count, rows) = match line.outcome {
                Outcome::Ready => (&mut totals.ready, 0),
                Outcome::Refused { .. } => (&mut totals.refused, 0),
                Outcome::Imported { rows, .. } => (&mut totals.imported, rows),
                Outcome::Kept { rows, .. } => (&mut totals.kept, rows),
                Outcome::Failed { .. } => (&mut totals.failed, 0),
            };
            *count += 1;
            totals.rows += rows;
        }
        totals
    }

    pub fn verdict(&self) -> Result<()> {
        let (Totals { refused, failed, imported, .. }, all) = (self.totals(), self.0.len());
        ensure!(
            refused == 0,
            "{refused} of {all} databases would be refused, so {}",
            if imported == 0 { "nothing was imported" } else { "the import is not finished" }
        );
        ensure!(failed == 0, "{failed} of {all} databases failed, so the import is not finished");
        Ok(())
    }

    pub fn print(&self, as_json: bool) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let totals = self.totals();
        if as_json {
            let mut json = serde_json::to_value(totals)?;
            json["databases"] = serde_json::to_value(&self.0)?;
            println!("{json:#}");
            return Ok(());
        }
        let mut alike = BTreeMap::<_, Vec<&str>>::new();
        for (name, line) in &self.0 {
            let (label, reasons) = match &line.outcome {
                Outcome::Refused { reasons } => ("Refused", &reasons[..]),
                Outcome::Failed { reasons } => ("Failed", &reasons[..]),
                _ => ("", &[][..]),
            };
            for key in reasons.iter().map(|it| (label, it)).chain(line.notes.iter().map(|it| ("Note", it))) {
                alike.entry(key).or_default().push(name);
            }
        }
        for ((label, text), names) in alike {
            let (shown, more) = names.split_at(names.len().min(NAMES_SHOWN));
            let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
            println!(
                "{label} ({}): {}\n  {}{more}",
                names.len(),
                printable(text),
                printable(&shown.join(" "))
            );
        }
        match totals {
            Totals { ready, refused, imported: 0, kept: 0, failed: 0, .. } => {
                println!("{ready} can be imported, {refused} refused.");
            }
            Totals { imported, kept, failed, rows, .. } => {
                println!(
                    "{imported} imported, {kept} kept from an earlier run, {failed} failed. {rows} rows equal the source's."
                );
            }
        }
        Ok(())
    }
}
