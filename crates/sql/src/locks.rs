//! The locks on rows and tables that a statement wants. The engine never waits: it runs the statement, and lists them in its
//! answer. Its caller keeps the locks, and runs the statement again if it had to wait.

mod definitions;
mod draws;
mod findings;
mod footprint;
mod list;
mod notes;
mod partial_run;
mod replay;
mod trace;

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use values::Cell;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::{
    findings::{Findings, RowName},
    footprint::Footprint,
    partial_run::PartialRun,
    replay::Searched,
};
pub(crate) use self::{
    findings::{Look, Order},
    notes::{Loop, Mark, NewRows, Notes},
    trace::Written,
};
use crate::catalog::Id;

/// Stands for a table whose rows are [definitions](Wanted::on_definition).
pub(crate) const DEFINITIONS: Id = Id::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    /// On a row, FOR KEY SHARE.
    AccessShare,
    RowShare,
    /// On a row, it is for a change that has not been read back. Any number of those can be made one after the other.
    RowExclusive,
    ShareUpdateExclusive,
    /// On a row, FOR SHARE.
    Share,
    /// On a row, it is for a change that a draw from a sequence has followed.
    ShareRowExclusive,
    /// On a row, FOR NO KEY UPDATE.
    Exclusive,
    /// On a row, FOR UPDATE.
    AccessExclusive,
    /// Like `RowExclusive`, for a row that is deleted or gets another key. No table is locked so.
    KeyChange,
}

impl Mode {
    /// What a step takes on the rows that it has changed, before it draws from a sequence.
    pub const BEFORE_DRAW: Self = Self::ShareRowExclusive;

    /// For each strength of a locking clause, from the weakest.
    pub(crate) const ON_ROWS: [Self; 4] =
        [Self::AccessShare, Self::Share, Self::Exclusive, Self::AccessExclusive];

    /// As LOCK TABLE spells them. None comes after a beginning of itself.
    pub const NAMES: [(&str, Self); 8] = [
        ("access share", Self::AccessShare),
        ("row share", Self::RowShare),
        ("row exclusive", Self::RowExclusive),
        ("share update exclusive", Self::ShareUpdateExclusive),
        ("share row exclusive", Self::ShareRowExclusive),
        ("share", Self::Share),
        ("exclusive", Self::Exclusive),
        ("access exclusive", Self::AccessExclusive),
    ];

    pub fn excludes(self, other: Self) -> bool {
        const TABLE: [&[u8; 9]; 9] = [
            b".......xx",
            b"......xx.",
            b"....xxxx.",
            b"...xxxxx.",
            b"..xx.xxxx",
            b"..xxxxxxx",
            b".xxxxxxxx",
            b"xxxxxxxxx",
            b"x...xxxx.",
        ];
        TABLE[self as usize][other as usize] == b'x'
    }

    /// Whether it is for a change that has not been read back.
    pub fn is_blind(self) -> bool {
        matches!(self, Self::RowExclusive | Self::KeyChange)
    }

    /// Whether its holder counts on what it has locked to stay as it is.
    pub fn stops_writers(self) -> bool {
        self.excludes(Self::RowExclusive)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Target {
    Table(Id),
    /// A hash of its table and its key.
    Row(u64),
}

impl Target {
    pub(crate) fn row<'a>(table: Id, key: impl Iterator<Item = Cell<'a>>) -> Self {
        Self::Row(hash(table, key))
    }
}

/// A NULL makes no difference.
pub(crate) fn hash<'a>(table: Id, cells: impl Iterator<Item = Cell<'a>>) -> u64 {
    cells.fold(xxh3_64_with_seed(&table.to_le_bytes(), 0), |hash, cell| match cell {
        Cell::Null => hash,
        Cell::Integer(number) => xxh3_64_with_seed(&number.to_le_bytes(), hash),
        Cell::Real(number) => xxh3_64_with_seed(&number.to_le_bytes(), hash),
        Cell::Text(text) => xxh3_64_with_seed(text.as_bytes(), hash),
        Cell::Blob(bytes) => xxh3_64_with_seed(bytes, hash),
    })
}

/// What to do if another transaction has the lock. Of two clauses, the later kind holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IfLocked {
    Wait,
    Skip,
    Fail,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wanted {
    pub table: Id,
    pub target: Target,
    pub mode: Mode,
    pub if_locked: IfLocked,
    /// The `lock_timeout` in milliseconds, if stored code has set that. Only the owner needs it.
    #[serde(skip)]
    pub timeout: Option<u32>,
}

impl Wanted {
    pub(crate) fn on_table(table: Id, mode: Mode, if_locked: IfLocked) -> Self {
        Self { table, target: Target::Table(table), mode, if_locked, timeout: None }
    }

    /// A relation's definition counts as a row, which LOCK TABLE shares and a definition changes. So a definition waits for
    /// those who have locked its table in so many words, and not for all who merely use it.
    pub(crate) fn on_definition(relation: Id, mode: Mode, if_locked: IfLocked) -> Self {
        let target = Target::row(DEFINITIONS, [Cell::Integer(relation.into())].into_iter());
        Self { table: DEFINITIONS, target, mode, if_locked, timeout: None }
    }
}

/// Which locks a run's answers are to list.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Listing {
    /// Those that others hold, for a transaction that ends with this run.
    #[default]
    Taken,
    /// Those that it asks for in so many words.
    Explicit,
    All,
    /// All, but each row is named by all its columns. That is only good for finding whether they have changed.
    Contents,
}

/// Asks the locks that its database has now.
pub type IsTaken = Arc<dyn Fn(&Wanted) -> bool + Send + Sync>;

#[derive(Clone, Default)]
pub struct Locking {
    pub listing: Listing,
    /// `None` if no other holds anything in this database.
    pub is_taken: Option<IsTaken>,
    /// Whether its own transaction keeps writers from that row. Only for a step that has been given values.
    pub is_held: Option<IsTaken>,
    /// Those that an earlier run has waited for in vain. Stored code gets their errors, and may catch them.
    pub refused: Vec<Wanted>,
    /// A replay [keeps](replay) to the rows of its first run.
    pub keeps_rows: bool,
    /// An earlier step [has](crate::Statement::has_drawn).
    pub has_drawn: bool,
    pub findings: Option<Arc<parking_lot::Mutex<Findings>>>,
}

/// What a statement that has run a block with handlers says of its locks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Guarded {
    /// Only blocks that were undone wanted these. They are to be waited for, and then given up.
    pub undone: BTreeSet<Target>,
}
