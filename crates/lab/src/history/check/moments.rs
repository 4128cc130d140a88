//! Reads of the past: one timestamp for each transaction must explain them all.
//!
//! Clients are never told a transaction's timestamp, but their answers bound it. A read that saw a
//! write puts that transaction at or before its moment, and with it everything that the transaction
//! depended on. A read that missed a write puts it after. `now()` does both, for the transactions
//! before and after it. If no bounds cross, then every moment holds whole transactions with
//! their dependencies, reads the same every time, and holds all that an earlier moment does.

use std::cmp::Reverse;

use host::Map;

use super::{Anomaly, Checker, reads::Observation};
use crate::history::{Contents, Moment, Now, Outcome, Row};

/// Evidence that `moment` holds `writer`'s transaction, or that it lacks it.
#[derive(Clone, Copy)]
struct Bound {
    moment: Moment,
    writer: usize,
    source: Source,
}

#[derive(Clone, Copy)]
enum Source {
    Read { reader: usize, row: Row },
    Now { node: usize },
}

#[derive(Default)]
struct Bounds {
    holds: Vec<Bound>,
    lacks: Vec<Bound>,
}

impl Checker<'_> {
    pub(super) fn check_moments(&mut self, observations: &[Observation], nows: &[Now]) {
        let mut bounds = Bounds::default();
        self.bound_by_reads(observations, &mut bounds);
        self.bound_by_nows(nows, &mut bounds);
        let earliest = self.earliest_moments(observations, bounds.holds);
        for lacks in bounds.lacks {
            if let Some(holds) = earliest[lacks.writer].filter(|holds| holds.moment <= lacks.moment) {
                self.report_crossing(holds, lacks);
            }
        }
    }

    fn bound_by_reads(&self, observations: &[Observation], bounds: &mut Bounds) {
        for &Observation { reader, row, ref lengths } in observations {
            let Some(moment) = self.as_of(reader) else { continue };
            let versions = self.versions(row);
            let source = Source::Read { reader, row };
            let bound =
                |position| Some(Bound { moment, writer: versions.get::<usize>(position)?.writer, source });
            bounds.holds.extend(lengths.start().checked_sub(1).and_then(bound));
            bounds.lacks.extend(bound(*lengths.end()));
        }
    }

    /// `now()` is after whatever any node had acknowledged, and before whatever began later.
    fn bound_by_nows(&self, nows: &[Now], bounds: &mut Bounds) {
        let writers = Vec::from_iter((0..self.transactions.len()).filter(|&it| self.survived[it] != 0));
        let bound =
            |now: &Now, writer| Bound { moment: now.moment, writer, source: Source::Now { node: now.node } };

        // Of the moments that were given before a transaction began, only the greatest matters.
        let mut greatest = Vec::from_iter(nows);
        greatest.sort_by_key(|now| now.asked.end);
        greatest.dedup_by(|later, earlier| later.moment <= earlier.moment);
        for &writer in &writers {
            let before =
                &greatest[..greatest.partition_point(|now| now.asked.end < self.transactions[writer].start)];
            bounds.lacks.extend(before.last().map(|now| bound(now, writer)));
        }

        // Of the moments that were given after a commit, only the least matters.
        let mut least = Vec::from_iter(nows);
        least.sort_by_key(|now| Reverse(now.asked.start));
        least.dedup_by(|earlier, later| earlier.moment >= later.moment);
        for writer in writers.into_iter().filter(|&it| self.transactions[it].outcome == Outcome::Committed) {
            let after =
                &least[..least.partition_point(|now| self.transactions[writer].end < now.asked.start)];
            bounds.holds.extend(after.last().map(|now| bound(now, writer)));
        }
    }

    /// For each transaction, the earliest moment that must hold it: for its own sake, or for that of
    /// a transaction that overwrote or read what it wrote.
    fn earliest_moments(&self, observations: &[Observation], mut holds: Vec<Bound>) -> Vec<Option<Bound>> {
        let mut depends_on = vec![Vec::new(); self.transactions.len()];
        for pair in self.versions.values().flat_map(|versions| versions.windows(2)) {
            depends_on[pair[1].writer].push(pair[0].writer);
        }
        for Observation { reader, row, lengths } in observations {
            let seen = lengths.start().checked_sub(1);
            depends_on[*reader].extend(seen.map(|last| self.versions(*row)[last].writer));
        }

        let mut earliest = vec![None; self.transactions.len()];
        holds.sort_by_key(|bound| bound.moment);
        for bound in holds {
            let mut reached = vec![bound.writer];
            while let Some(writer) = reached.pop() {
                if earliest[writer].is_none() {
                    earliest[writer] = Some(bound);
                    reached.extend(&depends_on[writer]);
                }
            }
        }
        earliest
    }

    fn report_crossing(&mut self, holds: Bound, lacks: Bound) {
        let id = |index: usize| self.transactions[index].id;
        let (mut anomaly, mut witnesses) = (Anomaly::BrokenMoment, vec![holds.writer, lacks.writer]);
        witnesses.dedup();
        let [why_held, why_lacking] =
            [(holds, "was acknowledged before"), (lacks, "began after")].map(|(bound, when)| {
                match bound.source {
                    Source::Read { reader, row } => {
                        witnesses.push(reader);
                        format!("as T{} read {row}", id(reader))
                    }
                    Source::Now { node } => {
                        anomaly = Anomaly::WrongNow;
                        format!("it {when} node {node} gave that as now()")
                    }
                }
            });
        witnesses.dedup();
        let link = if holds.writer == lacks.writer { "" } else { ", which that depends on" };
        let explanation = format!(
            "{} holds T{} ({why_held}), but {} lacks T{}{link} ({why_lacking})",
            holds.moment,
            id(holds.writer),
            lacks.moment,
            id(lacks.writer)
        );
        self.report(anomaly, &witnesses, explanation);
    }

    /// A copy holds what it was made with, whatever happens to its template, and so does a copy of it.
    pub(super) fn check_copies(&mut self) {
        let mut firsts = Map::default();
        for (index, reading) in (self.first_reading()..).zip(self.readings) {
            let Some(copy) = &reading.copy else { continue };
            let &mut (first, digest) = firsts.entry(&copy.original).or_insert((index, copy.digest));
            if digest != copy.digest {
                let Contents { name, original, .. } = copy;
                let explanation = format_args!("{name} does not hold what {original} was made with");
                self.report(Anomaly::ChangedCopy, &[first, index], explanation);
            }
        }
        self.findings.copies = firsts.len();
    }
}
