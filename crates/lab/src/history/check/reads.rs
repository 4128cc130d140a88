//! Traces each answer to the versions that could have given it.
//!
//! A transaction that did not commit is checked as a read-only one: a client acts on "duplicate
//! key", and on rows that it read before a ROLLBACK, so these must be as true as any other. The
//! exception is a write's non-zero row count, which only COMMIT vouches for. So are provisional answers,
//! until an error or an ending has vouched for them.

use std::ops::RangeInclusive;

use super::{Anomaly, Checker, OwnWrites};
use crate::{
    client::Style,
    history::{Action, Answer, OPENING_CENTS, Outcome, Row, Step, Value, WriteId},
};

/// `reader` ran when `row` had seen one of these numbers of other transactions' writes.
pub(super) struct Observation {
    pub reader: usize,
    pub row: Row,
    pub lengths: RangeInclusive<usize>,
}

/// One step, with what its own transaction had done to the row before it.
struct Viewpoint {
    reader: usize,
    number: usize,
    row: Row,
    own_writes: Vec<WriteId>,
    own_cents: i64,
}

impl Checker<'_> {
    pub(super) fn check_reads(&mut self) -> Vec<Observation> {
        let mut observations = Vec::new();
        for (reader, transaction) in self.transactions.iter().enumerate() {
            let mut own = OwnWrites::default();
            let unvouched = if self.took_effect(reader) { 0 } else { transaction.unvouched };
            for (number, step) in transaction.steps[..transaction.steps.len() - unvouched].iter().enumerate()
            {
                if let Some(row) = step.action.row().filter(|row| !self.unreadable.contains(&row.database)) {
                    let action = |earlier: &usize| transaction.steps[*earlier].action;
                    let earlier = own.steps.iter().filter(|earlier| action(earlier).row() == Some(row));
                    let own_cents = earlier.clone().map(|earlier| action(earlier).cents()).sum();
                    let own_writes = earlier.map(|&earlier| WriteId::new(transaction.id, earlier)).collect();
                    let lengths = self.trace(&Viewpoint { reader, number, row, own_writes, own_cents }, step);
                    observations.extend(lengths.map(|lengths| Observation { reader, row, lengths }));
                }
                own.advance(transaction, number);
            }
        }
        self.findings.answers = observations.len();
        observations
    }

    /// `None` if the answer says nothing about other transactions, or is wrong.
    fn trace(&mut self, view: &Viewpoint, step: &Step) -> Option<RangeInclusive<usize>> {
        let transaction = &self.transactions[view.reader];
        // An error in a transaction sent whole says that every statement before it succeeded.
        let counts_hold = self.took_effect(view.reader)
            || transaction.outcome == Outcome::Rejected && transaction.style != Style::Stepwise;
        match (step.action, &step.answer) {
            (Action::Read(_), Answer::Holds(value)) => self.trace_value(view, value),
            (Action::Move(_, cents), Answer::Overdrawn) => self.trace_overdraft(view, cents),
            (Action::Claim(_), Answer::Duplicate) | (Action::ClaimIfFree(_), Answer::NoRows) => {
                self.trace_existence(view)
            }
            (Action::Extend(_), Answer::NoRows) => self.trace_absence(view),
            (Action::Extend(_), Answer::Done) if counts_hold => self.trace_existence(view),
            (Action::Claim(_) | Action::ClaimIfFree(_), Answer::Done) if counts_hold => {
                self.trace_absence(view)
            }
            (_, Answer::Done | Answer::Silence) => None,
            _ => self.refute(view, Anomaly::FalseImplication, None, "got an answer that it can never get"),
        }
    }

    fn trace_existence(&mut self, view: &Viewpoint) -> Option<RangeInclusive<usize>> {
        if !view.own_writes.is_empty() {
            return None;
        }
        match self.versions(view.row) {
            [first, ..] if first.writer != view.reader => Some(1..=self.versions(view.row).len()),
            _ => self.refute(view, Anomaly::FalseImplication, None, "implies a write that never committed"),
        }
    }

    fn trace_absence(&mut self, view: &Viewpoint) -> Option<RangeInclusive<usize>> {
        if view.own_writes.is_empty() {
            return Some(0..=0);
        }
        self.refute(view, Anomaly::FalseImplication, None, "missed its own transaction's write")
    }

    /// A failed CHECK names no version, so look for one with too little money among those that
    /// real time allows.
    fn trace_overdraft(&mut self, view: &Viewpoint, cents: i64) -> Option<RangeInclusive<usize>> {
        let (transaction, versions) = (&self.transactions[view.reader], self.versions(view.row));
        let oldest = versions.partition_point(|version| version.acknowledged < transaction.start);
        let newest = versions.partition_point(|version| version.begun <= transaction.end);
        let mut short = (oldest..=newest).filter(|&length| self.cents_at(view, length) + cents < 0);
        match short.next() {
            Some(first) => Some(first..=short.next_back().unwrap_or(first)),
            None => {
                let latest = oldest.checked_sub(1).map(|latest| versions[latest].writer);
                self.refute(view, Anomaly::FalseImplication, latest, "failed, but the money was always there")
            }
        }
    }

    fn trace_value(&mut self, view: &Viewpoint, value: &Value) -> Option<RangeInclusive<usize>> {
        let shown = view.own_writes.len().min(value.tail.len());
        let (others, own) = value.tail.split_at(value.tail.len() - shown);
        let length = value.length.checked_sub(view.own_writes.len()).filter(|length| *length >= others.len());
        let (Some(length), true) = (length, view.own_writes.ends_with(own)) else {
            return self.refute(view, Anomaly::WrongRead, None, "missed its own transaction's writes");
        };

        let versions = self.versions(view.row);
        for (position, &write) in (length - others.len()..).zip(others) {
            if versions.get(position).is_none_or(|version| version.write != write) {
                let writer = self.writer(view.row, write);
                let (anomaly, how) = match writer {
                    None => (Anomaly::WrongRead, "which nobody sent"),
                    Some(writer) if self.has_survived(writer, write.step()) => {
                        (Anomaly::WrongRead, "which committed in another place")
                    }
                    Some(_) => (Anomaly::AbortedRead, "which did not survive"),
                };
                return self.refute(view, anomaly, writer, &format!("saw {write}, {how}"));
            }
        }
        if length > versions.len() {
            return self.refute(view, Anomaly::AbortedRead, None, "saw more writes than survived");
        }
        let writer = length.checked_sub(1).map(|last| versions[last].writer);
        if writer == Some(view.reader) {
            return self.refute(view, Anomaly::WrongRead, None, "saw a write that it had yet to make");
        }
        if writer.is_some() && writer == versions.get(length).map(|next| next.writer) {
            return self.refute(view, Anomaly::IntermediateRead, writer, "saw a transaction half done");
        }
        let cents = self.cents_at(view, length);
        if value.cents.is_some_and(|seen| seen != cents) {
            return self.refute(view, Anomaly::WrongRead, writer, &format!("should have seen {cents} cents"));
        }
        Some(length..=length)
    }

    fn cents_at(&self, view: &Viewpoint, length: usize) -> i64 {
        let committed =
            length.checked_sub(1).map_or(OPENING_CENTS, |last| self.versions(view.row)[last].cents);
        committed + view.own_cents
    }

    fn refute<T>(
        &mut self,
        view: &Viewpoint,
        anomaly: Anomaly,
        other: Option<usize>,
        what: &str,
    ) -> Option<T> {
        let step = WriteId::new(self.transactions[view.reader].id, view.number);
        let witnesses: Vec<_> = other.into_iter().chain([view.reader]).collect();
        self.report(anomaly, &witnesses, format_args!("{step}, on {}, {what}", view.row));
        None
    }
}
