//! The locks on rows and tables that a statement wants. The engine never waits: it runs the statement, and lists them in its
//! answer. Its caller keeps the locks, and runs the statement again if it had to wait.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use values::Cell;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::Id;

/// A statement that locks more rows than this locks their tables instead.
const MOST_ROWS: usize = 50_000;
/// One that changes more without reading them back holds no lock on the rest.
const MOST_CHANGES: usize = 1000;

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
    ShareRowExclusive,
    /// On a row, FOR NO KEY UPDATE.
    Exclusive,
    /// On a row, FOR UPDATE.
    AccessExclusive,
    /// Like `RowExclusive`, for a row that is deleted or gets another key. No table is locked so.
    KeyChange,
}

impl Mode {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub table: Id,
    pub target: Target,
    pub mode: Mode,
    pub if_locked: IfLocked,
}

impl Wanted {
    pub(crate) fn on_table(table: Id, mode: Mode, if_locked: IfLocked) -> Self {
        Self { table, target: Target::Table(table), mode, if_locked }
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

/// Says whether another transaction stands in the way.
pub type IsTaken = Arc<dyn Fn(&Wanted) -> bool + Send + Sync>;

#[derive(Clone, Default)]
pub struct Locking {
    pub listing: Listing,
    /// `None` if no other holds anything in this database.
    pub is_taken: Option<IsTaken>,
}

/// The locks of the statement that is running.
#[derive(Default)]
pub(crate) struct Notes {
    pub locking: Locking,
    /// In a replay, the rows that SKIP LOCKED took the first time, in order. It skips all others.
    pub took: Option<Arc<[Target]>>,
    /// Whether it shows its client what it changes.
    pub returns_rows: bool,
    pub wanted: Vec<Wanted>,
    /// The advisory locks among them.
    pub advisory: Vec<crate::advisory::Lock>,
    /// How many [calls](crate::advisory::Calls) the run has left to its session.
    pub calls: usize,
}

impl Notes {
    pub fn is_taken(&self, wanted: &Wanted) -> bool {
        self.locking.is_taken.as_ref().is_some_and(|is_taken| is_taken(wanted))
    }

    pub fn skips(&self, wanted: &Wanted) -> bool {
        self.took
            .as_ref()
            .map_or_else(|| self.is_taken(wanted), |took| took.binary_search(&wanted.target).is_err())
    }

    pub fn want(&mut self, mut wanted: Wanted) {
        if self.locking.listing == Listing::Taken {
            // A row that was not skipped was free, and whoever has locked it since comes after us.
            let may_matter = self.wanted.is_empty() && wanted.if_locked != IfLocked::Skip;
            return self.wanted.extend((may_matter && self.is_taken(&wanted)).then_some(wanted));
        } else if self.wanted.len() >= MOST_ROWS && wanted.if_locked != IfLocked::Skip {
            wanted.target = Target::Table(wanted.table);
        }
        if !self.wanted.iter().rev().take(8).any(|recent| *recent == wanted) {
            self.wanted.push(wanted);
        }
    }

    pub fn heeds_changes(&self) -> bool {
        match self.locking.listing {
            Listing::Taken => self.locking.is_taken.is_some() && self.wanted.is_empty(),
            Listing::Explicit => false,
            Listing::All | Listing::Contents => self.returns_rows || self.wanted.len() < MOST_CHANGES,
        }
    }

    pub fn note_write(&mut self, table: Id) {
        if self.heeds_changes() {
            self.want(Wanted::on_table(table, Mode::RowExclusive, IfLocked::Wait));
        }
    }

    /// A foreign key has come to refer to this row.
    pub fn note_reference<'a>(&mut self, table: Id, key: impl Iterator<Item = Cell<'a>>) {
        let on_table = Wanted::on_table(table, Mode::RowShare, IfLocked::Wait);
        self.want(on_table);
        self.want(Wanted { target: Target::row(table, key), mode: Mode::AccessShare, ..on_table });
    }

    pub fn note_change<'a>(&mut self, table: Id, key: impl Iterator<Item = Cell<'a>>, keeps_keys: bool) {
        if self.heeds_changes() {
            let is_read_back = self.returns_rows && self.locking.listing == Listing::All;
            let mode = match (is_read_back, keeps_keys) {
                (true, true) => Mode::Exclusive,
                (true, false) => Mode::AccessExclusive,
                (false, true) => Mode::RowExclusive,
                (false, false) => Mode::KeyChange,
            };
            self.want(Wanted { table, target: Target::row(table, key), mode, if_locked: IfLocked::Wait });
        }
    }
}
