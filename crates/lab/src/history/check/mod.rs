//! The checker, in four passes.
//!
//! 1. [`writes`]: the read-back orders each row's versions. Each transaction's writes must be all
//!    there or all absent, as its client was told.
//! 2. [`reads`]: each answer must be true of one of those versions. Errors and "0 rows" are answers
//!    too, and so is whatever a transaction read before it failed or rolled back.
//! 3. [`moments`]: one timestamp for each transaction must explain all reads of the past.
//! 4. [`cycles`]: versions, answers and real time order the transactions. If these orders form no
//!    cycle, then one total order fits them all: the history is strictly serializable. That includes
//!    reads of fleet tables, and of a moment that `now()` gave, which count as made during that query.
//!
//! The method is that of Adya's dependency graphs, with the traceable lists of Kingsbury and
//! Alvaro's Elle.

mod cycles;
mod moments;
mod reads;
mod writes;

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use host::Map;
use serde::Serialize;

use super::{
    Action, Answer, History, Moment, Outage, Outcome, Reading, Row, Transaction, WriteId, database_name,
    outages,
};

/// Promise 5.
const LONGEST_OUTAGE: Duration = Duration::from_secs(30);

/// One bug can break thousands of transactions, and a few of each kind tell the story.
const EXAMPLES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Anomaly {
    /// An acknowledged write is not in the read-back.
    LostWrite,
    /// The read-back holds what no sequence of the clients' writes would leave.
    WrongContents,
    MoneyNotConserved,
    Unreadable,
    /// No serial order explains the answers.
    Cycle,
    /// A serial order may explain them, but none that agrees with real time.
    RealTimeCycle,
    /// A read saw some of a transaction's writes to a row, and not the rest.
    IntermediateRead,
    /// A read matches no version of its row, or misses its own transaction's writes.
    WrongRead,
    /// A duplicate key, a failed CHECK or a row count implied something that was not true.
    FalseImplication,
    /// A read saw a write that did not survive: an aborted one, or a deposed owner's.
    AbortedRead,
    /// A write is in the read-back though it was refused, rejected or rolled back.
    AbortedWrite,
    /// A transaction with an unknown outcome is partly there.
    TornTransaction,
    /// A write was applied twice, or two payments committed with one idempotency key.
    DoubledWrite,
    UnexpectedError,
    LongOutage,
    /// A past moment holds part of a transaction, lacks what one depended on, or has changed.
    BrokenMoment,
    /// `now()` was before a commit that its node had acknowledged, or after one that began later.
    WrongNow,
    /// A copy does not hold what it was made with.
    ChangedCopy,
}

impl Anomaly {
    /// The number of the promise that it breaks.
    pub fn promise(self) -> usize {
        use Anomaly::*;
        match self {
            LostWrite | WrongContents | MoneyNotConserved | Unreadable => 1,
            Cycle | RealTimeCycle | IntermediateRead | WrongRead | FalseImplication => 2,
            AbortedRead => 3,
            AbortedWrite | TornTransaction | DoubledWrite | UnexpectedError => 4,
            LongOutage => 5,
            BrokenMoment | WrongNow | ChangedCopy => 6,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub anomaly: Anomaly,
    pub explanation: String,
    /// The few transactions that show it.
    pub witnesses: Vec<Transaction>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub anomalies: BTreeMap<Anomaly, usize>,
    /// The first few of each anomaly.
    pub violations: Vec<Violation>,
    pub committed: usize,
    pub refused: usize,
    pub rejected: usize,
    pub rolled_back: usize,
    pub unknown: usize,
    /// Unknown outcomes whose writes are in the read-back.
    pub unknown_committed: usize,
    /// Answers that were traced to the versions they came from.
    pub answers: usize,
    /// Transactions that read the past to their end.
    pub past_reads: usize,
    /// Copies of the workload's databases that were read.
    pub copies: usize,
    /// Moments that were refused as too old, or in the future.
    pub out_of_range: usize,
    /// The longest of each database.
    pub outages: Vec<Outage>,
}

pub fn check(history: &History) -> Findings {
    let readings = &history.past.readings[..];
    let transactions = history.transactions.iter().chain(readings.iter().map(|it| &it.transaction));
    let transactions = &Vec::from_iter(transactions)[..];
    let mut checker = Checker {
        transactions,
        readings,
        by_id: transactions.iter().enumerate().map(|(index, transaction)| (transaction.id, index)).collect(),
        unreadable: history.read_back.unreadable.iter().map(|(database, _)| *database).collect(),
        versions: Map::default(),
        survived: vec![0; transactions.len()],
        findings: Findings { out_of_range: history.past.out_of_range, ..Findings::default() },
    };
    assert_eq!(checker.by_id.len(), transactions.len(), "two transactions share an id");
    checker.check_outcomes();
    checker.check_writes(&history.read_back);
    let observations = checker.check_reads();
    checker.check_moments(&observations, &history.past.nows);
    checker.check_cycles(&observations, &history.past.nows);
    checker.check_copies();
    checker.check_outages(&history.transactions, &history.excused);
    checker.findings
}

/// Transactions are known by their index in `transactions`.
struct Checker<'a> {
    transactions: &'a [&'a Transaction],
    /// Their transactions are the last in `transactions`.
    readings: &'a [Reading],
    by_id: Map<u64, usize>,
    /// Nothing can be said of these databases' rows.
    unreadable: Vec<u32>,
    /// For each row, what made its first version, its second, and so on.
    versions: Map<Row, Vec<Version>>,
    /// For each transaction, a bit for each step whose write is in the read-back.
    survived: Vec<u128>,
    findings: Findings,
}

#[derive(Clone, Copy)]
struct Version {
    write: WriteId,
    writer: usize,
    cents: i64,
    /// When a client was first told that this version, or a later one, had committed.
    acknowledged: Duration,
    /// When the last of the transactions up to this version began.
    begun: Duration,
}

impl Checker<'_> {
    fn report(&mut self, anomaly: Anomaly, witnesses: &[usize], explanation: impl fmt::Display) {
        let count = self.findings.anomalies.entry(anomaly).or_default();
        *count += 1;
        if *count <= EXAMPLES {
            let witnesses = witnesses.iter().map(|&index| self.transactions[index].clone()).collect();
            let explanation = explanation.to_string();
            self.findings.violations.push(Violation { anomaly, explanation, witnesses });
        }
    }

    fn reading(&self, index: usize) -> Option<&Reading> {
        self.readings.get(index.checked_sub(self.first_reading())?)
    }

    fn first_reading(&self) -> usize {
        self.transactions.len() - self.readings.len()
    }

    fn as_of(&self, index: usize) -> Option<Moment> {
        self.reading(index)?.as_of
    }

    fn versions(&self, row: Row) -> &[Version] {
        self.versions.get(&row).map_or(&[], Vec::as_slice)
    }

    /// The transaction that sent this write to this row, if any did.
    fn writer(&self, row: Row, write: WriteId) -> Option<usize> {
        let writer = *self.by_id.get(&write.transaction())?;
        let step = self.transactions[writer].steps.get(write.step())?;
        (step.action.written_row() == Some(row)).then_some(writer)
    }

    fn has_survived(&self, writer: usize, step: usize) -> bool {
        self.survived[writer] >> step & 1 == 1
    }

    /// Whether it was acknowledged, or turned out to have committed.
    fn took_effect(&self, index: usize) -> bool {
        self.transactions[index].outcome == Outcome::Committed || self.survived[index] != 0
    }

    fn check_outcomes(&mut self) {
        for (index, transaction) in self.transactions.iter().enumerate() {
            match &transaction.outcome {
                Outcome::Unexpected(error) => self.report(Anomaly::UnexpectedError, &[index], error),
                outcome if index >= self.first_reading() => {
                    let is_copy = self.reading(index).is_some_and(|reading| reading.copy.is_some());
                    self.findings.past_reads += usize::from(*outcome == Outcome::Committed && !is_copy);
                }
                Outcome::Committed => self.findings.committed += 1,
                Outcome::RolledBack => self.findings.rolled_back += 1,
                Outcome::Refused => self.findings.refused += 1,
                Outcome::Unknown => self.findings.unknown += 1,
                Outcome::Rejected => self.findings.rejected += 1,
            }
        }
    }

    fn check_outages(&mut self, transactions: &[Transaction], excused: &[Range<Duration>]) {
        let outages = outages(transactions, Duration::from_millis(1));
        for of_database in outages.chunk_by(|a, b| a.database == b.database) {
            self.findings.outages.extend(of_database.iter().max_by_key(|outage| outage.length()));
        }
        for outage in outages {
            if outage.longest_stretch_outside(excused) > LONGEST_OUTAGE {
                let Outage { database, from, until } = outage;
                let name = database_name(database);
                let explanation = format_args!("{name} did not serve from {from:.1?} to {until:.1?}");
                self.report(Anomaly::LongOutage, &[], explanation);
            }
        }
    }
}

/// A transaction's own writes as it runs: the steps that have changed a row and not been undone.
#[derive(Default)]
struct OwnWrites {
    steps: Vec<usize>,
    savepoint: usize,
}

impl OwnWrites {
    /// An unanswered write counts, since it ran if its transaction committed.
    fn advance(&mut self, transaction: &Transaction, number: usize) {
        let step = &transaction.steps[number];
        match (step.action, &step.answer) {
            (Action::Savepoint, _) => self.savepoint = self.steps.len(),
            (Action::Undo, _) => self.steps.truncate(self.savepoint),
            (action, Answer::Done | Answer::Silence) if action.written_row().is_some() => {
                self.steps.push(number);
            }
            _ => {}
        }
    }
}

impl Findings {
    pub fn passed(&self) -> bool {
        self.anomalies.is_empty()
    }

    /// How many violations of this promise there were.
    pub fn broken(&self, promise: usize) -> usize {
        self.anomalies
            .iter()
            .filter(|(anomaly, _)| anomaly.promise() == promise)
            .map(|(_, count)| count)
            .sum()
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:?} (promise {}): {}", self.anomaly, self.anomaly.promise(), self.explanation)?;
        self.witnesses.iter().try_for_each(|witness| writeln!(f, "{witness}"))
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { committed, refused, rejected, rolled_back, unknown, unknown_committed, .. } = self;
        write!(
            f,
            "{committed} committed, {refused} refused, {rejected} rejected by a constraint, {rolled_back} \
             rolled back, {unknown} unknown ({unknown_committed} of them committed writes)"
        )?;
        let Self { past_reads, copies, out_of_range, .. } = self;
        if past_reads + copies + out_of_range > 0 {
            write!(
                f,
                ". {past_reads} reads of the past, {copies} copies, {out_of_range} moments out of range"
            )?;
        }
        if !self.passed() {
            writeln!(f, "\nAnomalies: {:?}", self.anomalies)?;
        }
        self.violations.iter().try_for_each(|violation| write!(f, "\n{violation}"))
    }
}
