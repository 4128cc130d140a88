//! What clients sent and got back, and whether that keeps the promises.
//!
//! The [`Workload`] is built so that answers can be traced. Every write carries an id of its own,
//! and every row remembers the ids of the writes that made it, in order. So the final read-back
//! says which transactions committed, and every answer says which version of a row it came from.
//! [`check`] needs nothing else: it never looks inside a node or the bucket.

mod check;
mod outage;
mod past;
mod record;

use std::{
    fmt,
    fs::File,
    io::{BufReader, BufWriter, Write},
    ops::Range,
    path::Path,
    time::Duration,
};

use anyhow::Context;
pub use check::{Anomaly, Findings, Violation, check};
pub use outage::{Outage, Spell, outages, spells};
pub use past::{Contents, Moment, Now, Past, Reading};
pub use record::{Connect, Hindsight, Plan, Session, Shape, Workload};
use serde::{Deserialize, Serialize};

use crate::client::Style;

/// What every account holds before its first write.
pub const OPENING_CENTS: i64 = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub transactions: Vec<Transaction>,
    pub read_back: ReadBack,
    pub past: Past,
    /// Times when no database can be expected to serve: the bucket was down, or every node was.
    pub excused: Vec<Range<Duration>>,
}

/// Everything in the databases after the last transaction. Rows that are not listed are unwritten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadBack {
    pub rows: Vec<(Row, Value)>,
    /// Databases that could not be read, each with its last error.
    pub unreadable: Vec<(u32, String)>,
}

/// One attempt. A retry is another transaction, with the same idempotency key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    pub id: u64,
    /// The node that the client was connected to.
    pub node: usize,
    pub style: Style,
    /// Before the first byte was sent, on the one clock that all clients share.
    pub start: Duration,
    /// After the last answer came, or when the client gave up.
    pub end: Duration,
    pub steps: Vec<Step>,
    pub outcome: Outcome,
    /// How many of its last steps had provisional answers, for which no error or ending has vouched.
    #[serde(default)]
    pub unvouched: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    /// The client sent ROLLBACK, or never sent COMMIT.
    RolledBack,
    /// 40001.
    Refused,
    /// 40003, a lost connection, or no answer in time.
    Unknown,
    /// A step broke a constraint, as its answer says.
    Rejected,
    /// An error or an answer that the workload gives no reason for.
    Unexpected(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub action: Action,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Read(Row),
    /// Appends to a list, or starts it.
    Append(Row),
    /// Appends to a list that exists, and otherwise updates no rows.
    Extend(Row),
    /// Adds cents to an account. A CHECK forbids a balance below zero.
    Move(Row, i64),
    /// Inserts an idempotency key.
    Claim(Row),
    /// Inserts an idempotency key, or no rows if it is there.
    ClaimIfFree(Row),
    Savepoint,
    /// Rolls back to the latest savepoint.
    Undo,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// None arrived.
    Silence,
    Done,
    NoRows,
    Holds(Value),
    /// 23505.
    Duplicate,
    /// 23514.
    Overdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    pub database: u32,
    pub table: Table,
    pub key: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Lists,
    Accounts,
    Payments,
}

/// A row after `length` writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Value {
    pub length: usize,
    /// The latest of those writes, oldest first: all of them, except when a client reads an account.
    pub tail: Vec<WriteId>,
    /// Only accounts have a balance.
    pub cents: Option<i64>,
}

/// Names a step. In decimal it reads as the transaction's id, then two digits for the step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteId(pub u64);

impl WriteId {
    pub fn new(transaction: u64, step: usize) -> Self {
        assert!(step < 100, "a step's number must fit two digits");
        Self(transaction * 100 + step as u64)
    }

    pub fn transaction(self) -> u64 {
        self.0 / 100
    }

    pub fn step(self) -> usize {
        (self.0 % 100) as usize
    }
}

impl Action {
    pub fn row(self) -> Option<Row> {
        match self {
            Self::Read(row) => Some(row),
            _ => self.written_row(),
        }
    }

    pub fn written_row(self) -> Option<Row> {
        match self {
            Self::Append(row)
            | Self::Extend(row)
            | Self::Move(row, _)
            | Self::Claim(row)
            | Self::ClaimIfFree(row) => Some(row),
            Self::Read(_) | Self::Savepoint | Self::Undo => None,
        }
    }

    fn cents(self) -> i64 {
        if let Self::Move(_, cents) = self { cents } else { 0 }
    }
}

impl Transaction {
    /// The databases that it names, in ascending order.
    pub fn databases(&self) -> Vec<u32> {
        let mut databases: Vec<_> =
            self.steps.iter().filter_map(|step| Some(step.action.row()?.database)).collect();
        databases.sort_unstable();
        databases.dedup();
        databases
    }

    pub fn latency(&self) -> Duration {
        self.end - self.start
    }
}

impl History {
    /// Writes JSON lines: one for each transaction, after one for everything else.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        serde_json::to_writer(&mut file, &(&self.excused, &self.read_back, &self.past))?;
        for transaction in &self.transactions {
            writeln!(file)?;
            serde_json::to_writer(&mut file, transaction)?;
        }
        writeln!(file)?;
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        let mut lines = serde_json::Deserializer::from_reader(BufReader::new(file));
        let (excused, read_back, past) =
            Deserialize::deserialize(&mut lines).context("reading the read-back")?;
        let transactions = lines.into_iter().collect::<Result<_, _>>().context("reading transactions")?;
        Ok(Self { transactions, read_back, past, excused })
    }
}

/// The name of a database in SQL.
pub fn database_name(database: u32) -> String {
    format!("d{database}")
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let table = match self.table {
            Table::Lists => "lists",
            Table::Accounts => "accounts",
            Table::Payments => "payments",
        };
        write!(f, "{}.{table}[{}]", database_name(self.database), self.key)
    }
}

impl fmt::Display for WriteId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "T{}.{}", self.transaction(), self.step())
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "version {}", self.length)?;
        if let Some(last) = self.tail.last() {
            write!(f, " by {last}")?;
        }
        self.cents.map_or(Ok(()), |cents| write!(f, ", {cents} cents"))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.action {
            Action::Read(row) => write!(f, "read {row}"),
            Action::Append(row) => write!(f, "append to {row}"),
            Action::Extend(row) => write!(f, "append to {row} if it exists"),
            Action::Move(row, cents) => write!(f, "add {cents} to {row}"),
            Action::Claim(row) => write!(f, "insert {row}"),
            Action::ClaimIfFree(row) => write!(f, "insert {row} if it is free"),
            Action::Savepoint => write!(f, "savepoint"),
            Action::Undo => write!(f, "roll back to the savepoint"),
        }?;
        match &self.answer {
            Answer::Silence => write!(f, ": no answer"),
            Answer::Done => Ok(()),
            Answer::NoRows => write!(f, ": 0 rows"),
            Answer::Holds(value) => write!(f, ": {value}"),
            Answer::Duplicate => write!(f, ": duplicate key"),
            Answer::Overdrawn => write!(f, ": CHECK failed"),
        }
    }
}

impl fmt::Display for Transaction {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { id, node, style, outcome, .. } = self;
        let (start, end) = (self.start.as_secs_f64(), self.end.as_secs_f64());
        write!(f, "T{id}, {start:.6} to {end:.6} s, {style:?} through node {node}: {outcome:?}")?;
        self.steps.iter().enumerate().try_for_each(|(number, step)| write!(f, "\n  {number:>2} {step}"))
    }
}
