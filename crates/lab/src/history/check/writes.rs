//! The read-back against what clients were told: nothing lost, doubled, torn or invented.

use std::time::Duration;

use super::{Anomaly, Checker, OwnWrites, Version};
use crate::history::{Action, Answer, OPENING_CENTS, Outcome, ReadBack, Row, Table, Value, database_name};

impl Checker<'_> {
    pub(super) fn check_writes(&mut self, read_back: &ReadBack) {
        for (database, error) in &read_back.unreadable {
            let name = database_name(*database);
            self.report(Anomaly::Unreadable, &[], format_args!("{name} could not be read back: {error}"));
        }
        for (row, value) in &read_back.rows {
            self.order_versions(*row, value);
        }
        for index in 0..self.transactions.len() {
            self.check_atomicity(index);
        }
        let balances = read_back.rows.iter().filter_map(|(_, value)| value.cents);
        let surplus: i64 = balances.map(|cents| cents - OPENING_CENTS).sum();
        if surplus != 0 && self.unreadable.is_empty() {
            self.report(Anomaly::MoneyNotConserved, &[], format_args!("the total is off by {surplus} cents"));
        }
    }

    fn order_versions(&mut self, row: Row, value: &Value) {
        let mut versions = Vec::<Version>::with_capacity(value.tail.len());
        let (mut cents, mut begun) = (OPENING_CENTS, Duration::ZERO);
        for &write in &value.tail {
            let Some(writer) = self.writer(row, write) else {
                self.report(
                    Anomaly::WrongContents,
                    &[],
                    format_args!("{row} holds {write}, which nobody sent"),
                );
                continue;
            };
            if self.has_survived(writer, write.step()) {
                self.report(Anomaly::DoubledWrite, &[writer], format_args!("{row} holds {write} twice"));
            } else if versions.last().is_some_and(|last| last.writer == writer && last.write.0 > write.0) {
                self.report(
                    Anomaly::WrongContents,
                    &[writer],
                    format_args!("{row} holds {write} out of order"),
                );
            }
            if let (Table::Payments, Some(first)) = (row.table, versions.first()) {
                self.report(
                    Anomaly::DoubledWrite,
                    &[first.writer, writer],
                    format_args!("{row} is there twice"),
                );
            }
            self.survived[writer] |= 1 << write.step();

            let transaction = &self.transactions[writer];
            cents += transaction.steps[write.step()].action.cents();
            if cents < 0 {
                self.report(Anomaly::WrongContents, &[writer], format_args!("{write} overdrew {row}"));
            }
            begun = begun.max(transaction.start);
            let told = transaction.outcome == Outcome::Committed;
            let acknowledged = if told { transaction.end } else { Duration::MAX };
            versions.push(Version { write, writer, cents, acknowledged, begun });
        }
        let mut earliest = Duration::MAX;
        for version in versions.iter_mut().rev() {
            earliest = earliest.min(version.acknowledged);
            version.acknowledged = earliest;
        }

        let length = value.tail.len();
        if value.length != length || value.cents.is_some_and(|balance| balance != cents) {
            let explanation =
                format_args!("{row} is at {value}, but its {length} entries make {cents} cents");
            self.report(Anomaly::WrongContents, &[], explanation);
        }
        self.versions.insert(row, versions);
    }

    fn check_atomicity(&mut self, index: usize) {
        let transaction = &self.transactions[index];
        let mut own = OwnWrites::default();
        if matches!(transaction.outcome, Outcome::Committed | Outcome::Unknown) {
            (0..transaction.steps.len()).for_each(|number| own.advance(transaction, number));
        }
        if transaction.outcome == Outcome::Unknown && self.took_effect(index) {
            self.findings.unknown_committed += 1;
        }

        for (number, step) in transaction.steps.iter().enumerate() {
            let Some(row) = step.action.written_row() else { continue };
            let (present, expected) = (self.has_survived(index, number), own.steps.contains(&number));
            if present && !expected {
                let explanation = format_args!("step {number} should have left no trace, but is in {row}");
                return self.report(Anomaly::AbortedWrite, &[index], explanation);
            }
            let may_have_changed_nothing = step.answer == Answer::Silence
                && matches!(step.action, Action::Extend(_) | Action::ClaimIfFree(_));
            let excused = may_have_changed_nothing || self.unreadable.contains(&row.database);
            if expected && !present && !excused && self.took_effect(index) {
                return self.report_missing(index, number, row);
            }
        }
    }

    fn report_missing(&mut self, index: usize, number: usize, row: Row) {
        if let (Table::Payments, Some(rival)) = (row.table, self.versions(row).first()) {
            let witnesses = [rival.writer, index];
            self.report(Anomaly::DoubledWrite, &witnesses, format_args!("both committed with the key {row}"));
        } else if self.transactions[index].outcome == Outcome::Committed {
            let explanation = format_args!("step {number} was acknowledged, but is not in {row}");
            self.report(Anomaly::LostWrite, &[index], explanation);
        } else {
            let explanation = format_args!("step {number} is not in {row}, though other steps committed");
            self.report(Anomaly::TornTransaction, &[index], explanation);
        }
    }
}
