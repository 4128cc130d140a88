//! Hashes of what an open transaction has written, and of which tables each write may have come from. A replay that has
//! [passed over a free row](super::replay) stands only if they are those of the first run.

use values::{Type, Value};

use super::{Target, footprint::include, replay::hash_of};
use crate::catalog::Id;

/// Beyond so many rows, a transaction's writes count as different in every run.
const MOST_ROWS: usize = 100_000;

/// How far a search that has passed over a free row rests on the table as it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reliance {
    /// The row is one that another transaction has written here since.
    Absence,
    /// Its rows are from here, and any change may have brought one in.
    Rows,
    /// It has only consulted the table.
    Contents,
}

/// A hash for a first run to note, and why a replay must have the same, if it must.
pub(super) type Witness = (u64, Option<Reliance>);

#[derive(Clone, Default)]
struct OfTable {
    id: Id,
    /// The rows that the transaction has left in it.
    written: u64,
    /// All that statements which read it have written, anywhere.
    derived: u64,
    /// A statement that looks for free rows has used it.
    is_searched: bool,
    reliance: Option<Reliance>,
}

/// It goes with the transaction's image.
#[derive(Clone, Default)]
pub(super) struct Trace {
    tables: Vec<OfTable>,
    rows: usize,
}

/// What one statement has done so far.
#[derive(Default)]
pub(super) struct Doings {
    /// Without those that only plain searches have read.
    pub read: Vec<Id>,
    pub searched: Vec<Id>,
    pub written: Vec<Id>,
    /// Which rows it has changed.
    pub keys: u64,
    /// How it has changed them.
    values: u64,
}

/// A row that is inserted, updated or deleted.
pub(crate) struct Written<'a> {
    pub table: Id,
    /// `None` for a row of the transaction's own that has no primary key.
    pub key: Option<Target>,
    pub types: &'a [Type],
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
}

/// The order does not count.
fn add(sum: &mut u64, parts: &impl serde::Serialize) {
    *sum = sum.wrapping_add(hash_of(parts));
}

/// To add to a number is the same write, whatever others have added first.
fn difference(((old, new), ty): ((&Value, &Value), &Type)) -> u64 {
    match (old, new) {
        _ if old == new => 0,
        (Value::Int(old), Value::Int(new)) if matches!(ty, Type::Int2 | Type::Int4 | Type::Int8) => {
            hash_of(&new.wrapping_sub(*old))
        }
        (Value::Numeric(old), Value::Numeric(new)) => {
            hash_of(&new.subtract(old).unwrap_or_else(|_| new.clone()))
        }
        _ => hash_of(new),
    }
}

impl Trace {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.rows >= MOST_ROWS
    }

    pub fn has_searched(&self) -> bool {
        self.tables.iter().any(|it| it.is_searched)
    }

    fn entry(&mut self, id: Id) -> &mut OfTable {
        match self.tables.iter().position(|it| it.id == id) {
            Some(at) => &mut self.tables[at],
            None => self.tables.push_mut(OfTable { id, ..OfTable::default() }),
        }
    }

    /// Zero if the transaction has not written it.
    pub fn own_rows(&self, table: Id) -> u64 {
        self.tables.iter().find(|it| it.id == table).map_or(0, |it| it.written)
    }

    /// An update that reads nothing but its own row is `blind`, and is named by its text and arguments.
    pub fn note_row(&mut self, doings: &mut Doings, row: Written, blind: Option<u64>) {
        let Written { table, key, types, old, new } = row;
        let key = hash_of(&(table, key));
        let contents = hash_of(&(key, new));
        let how = match (old, new) {
            (Some(old), Some(new)) => blind.unwrap_or_else(|| {
                old.iter().zip(new).zip(types).map(difference).fold(0, |sum, next| hash_of(&(sum, next)))
            }),
            _ => contents,
        };
        self.rows += 1;
        self.note(doings, table, [key, contents, how]);
    }

    /// For rows that nobody has looked at. A replay that is judged must not find them the same.
    pub fn note_unknown_rows(&mut self, doings: &mut Doings, table: Id, is_judged: bool) {
        self.note(doings, table, [is_judged.into(); 3]);
    }

    fn note(&mut self, doings: &mut Doings, table: Id, [key, contents, how]: [u64; 3]) {
        add(&mut self.entry(table).written, &contents);
        add(&mut doings.keys, &key);
        add(&mut doings.values, &(key, how));
        include(&mut doings.written, table);
    }

    pub fn rely_on(&mut self, table: Id, reliance: Reliance) {
        let table = self.entry(table);
        table.reliance = table.reliance.max(Some(reliance));
    }

    pub fn end_statement(&mut self, doings: &Doings, has_probed: bool) {
        for &table in doings.read.iter().filter(|_| !doings.written.is_empty()) {
            add(&mut self.entry(table).derived, &doings.values);
        }
        for &table in doings.read.iter().chain(&doings.searched).chain(&doings.written).filter(|_| has_probed)
        {
            self.entry(table).is_searched = true;
        }
    }

    pub fn witnesses(&self) -> impl Iterator<Item = Witness> {
        self.tables.iter().filter(|it| it.is_searched).flat_map(|it| {
            [
                (hash_of(&(it.id, false, it.derived)), it.reliance),
                (hash_of(&(it.id, true, it.written)), it.reliance.filter(|&it| it > Reliance::Absence)),
            ]
        })
    }

    /// For a statement that has no first run to be compared with: whether it may have stored a newer state of a table than
    /// a search went by.
    pub fn is_contradicted_by(&self, doings: &Doings) -> bool {
        let is_outdated = |it: &OfTable| it.reliance == Some(Reliance::Contents);
        !doings.written.is_empty()
            && self.tables.iter().any(|it| is_outdated(it) && doings.read.contains(&it.id))
    }
}
