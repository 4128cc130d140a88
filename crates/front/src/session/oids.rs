//! Which database an oid is from, for a client of `postgres`. [`sql::oids`] says how they are numbered.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use sql::{
    Answer, Column, Description,
    oids::{self, Oid},
};
use values::Type;

/// A pooled connection may meet every merchant. Beyond these bounds, more oids are refused.
const MAX_DATABASES: usize = 64;
const MAX_TYPES: usize = 256;
/// Beyond this it forgets them all, which only costs a look at the other databases.
const MAX_SHOWN: usize = 2048;
/// Two databases whose moved ids begin this close together may well have the same ones.
const TOO_CLOSE: u32 = oids::STRIDE << 12;

/// Each transaction keeps a copy, so the parts are shared.
#[derive(Clone, Default)]
pub struct Origins {
    /// Those whose catalogs have been read, the latest last.
    databases: Arc<VecDeque<Arc<str>>>,
    /// The types that the client has been told of, and that its driver may look up, the latest last.
    types: Arc<VecDeque<(u32, Arc<str>)>>,
    /// The last few whose tables a result has named, which a driver may look up next. Nearly every request changes this.
    described: [Option<Arc<str>>; 4],
    /// The oids of the last few of those tables.
    described_tables: [u32; 12],
    /// The oids that have been among the rows of results: see [`key`].
    shown: Arc<BTreeSet<(u32, u32)>>,
}

/// Makes `item` the last of at most `most`.
fn note<T: Clone + PartialEq>(latest: &mut Arc<VecDeque<T>>, item: T, most: usize) {
    if latest.back() != Some(&item) {
        let latest = Arc::make_mut(latest);
        latest.retain(|own| *own != item);
        latest.push_back(item);
        latest.drain(..latest.len().saturating_sub(most));
    }
}

/// An object, its type and that type's arrays count as one.
fn key(database: &str, oid: u32) -> (u32, u32) {
    (oids::of_name(database), oid / oids::STRIDE)
}

pub fn may_have(database: &str, oid: u32) -> bool {
    oid.checked_sub(oids::origin(database)).is_some_and(|distance| distance <= TOO_CLOSE)
}

impl Origins {
    pub fn note_catalog(&mut self, database: &Arc<str>) {
        note(&mut self.databases, database.clone(), MAX_DATABASES);
        // Its catalog may show a number that is also a type of another database's.
        let is_shared = |(oid, giver): &&(u32, Arc<str>)| giver != database && may_have(database, *oid);
        for oid in Vec::from_iter(self.types.iter().filter(is_shared).map(|it| it.0)) {
            note(&mut self.types, (oid, database.clone()), MAX_TYPES);
        }
    }

    fn show_type(&mut self, database: &Arc<str>, oid: u32) -> Option<u32> {
        let moved = oids::of_type(oid, database);
        // A driver looks a type up as soon as it has been described.
        let is_outdated = |(oid, giver): &(u32, Arc<str>)| {
            Some(oid / oids::STRIDE) == moved.map(|it| it / oids::STRIDE) && giver != database
        };
        if moved.is_some() && self.types.iter().any(is_outdated) {
            Arc::make_mut(&mut self.types).retain(|it| !is_outdated(it));
        }
        if moved.is_some() || Oid::of(oid.into()) == Some(Oid::Extension(oid)) {
            note(&mut self.types, (moved.unwrap_or(oid), database.clone()), MAX_TYPES);
        }
        moved
    }

    pub fn show_answer(&mut self, database: &Arc<str>, answer: &mut Answer) {
        self.show_columns(database, &mut answer.columns);
        let columns = answer.columns.as_deref().unwrap_or_default();
        let holds_oid = |column: &Column| column.oid == Type::Oid.oid();
        if !columns.iter().any(holds_oid) || !self.databases.contains(database) {
            return;
        }
        let fields = answer.rows().flat_map(|row| row.fields().zip(columns));
        for field in fields.filter(|(_, column)| holds_oid(column)).filter_map(|(field, _)| field) {
            // As text, a moved oid has ten digits.
            let in_binary = field.try_into().ok().map(u32::from_be_bytes);
            let oid = in_binary.or_else(|| str::from_utf8(field).ok()?.parse().ok());
            if let Some(oid) = oid.filter(|&oid| may_have(database, oid)) {
                let shown = Arc::make_mut(&mut self.shown);
                if shown.len() == MAX_SHOWN {
                    shown.clear();
                }
                shown.insert(key(database, oid));
            }
        }
    }

    /// Whether a query by this oid is sure to mean `database`, though another may have the same number. That is so for a driver
    /// that looks up what has been described to it, and for a client that was shown the oid there and whose path leads there.
    pub fn vouch_for(&self, database: &Arc<str>, oid: u32, is_on_path: bool, asks_of_columns: bool) -> bool {
        let is_described =
            self.described_tables.contains(&oid) && self.described.iter().flatten().any(|it| it == database);
        self.givers(oid).any(|giver| giver == database)
            || is_described && (is_on_path || asks_of_columns)
            || is_on_path && self.shown.contains(&key(database, oid))
    }

    /// Gives the types and tables of a database's own the oids that the client knows them by.
    fn show_columns(&mut self, database: &Arc<str>, columns: &mut Option<Arc<[Column]>>) {
        let Some(columns) = columns else { return };
        for at in 0..columns.len() {
            if let Some(moved) = self.show_type(database, columns[at].oid) {
                Arc::make_mut(columns)[at].moved_oid = Some(moved);
            }
            if let Some((relation, number)) = columns[at].source
                && let Some(moved) = oids::of_type(relation, database)
            {
                Arc::make_mut(columns)[at].source = Some((moved, number));
                self.note_table(database, moved);
            }
        }
    }

    /// A result has named one of this database's tables by this oid.
    pub fn note_table(&mut self, database: &Arc<str>, moved: u32) {
        if !self.described_tables.contains(&moved) {
            self.described_tables.rotate_right(1);
            self.described_tables[0] = moved;
        }
        if self.described[0].as_ref() != Some(database) {
            self.described.rotate_right(1);
            self.described[0] = Some(database.clone());
        }
    }

    pub fn show_description(&mut self, database: &Arc<str>, description: &mut Description) {
        self.show_columns(database, &mut description.columns);
        for oid in &mut description.parameters {
            *oid = self.show_type(database, *oid).unwrap_or(*oid);
        }
    }

    /// The databases that have described this type, the latest first. An array and its element count as one.
    pub fn givers(&self, oid: u32) -> impl Iterator<Item = &Arc<str>> {
        self.types.iter().rev().filter(move |it| it.0 / oids::STRIDE == oid / oids::STRIDE).map(|it| &it.1)
    }

    /// The only database that it can be from, among those and the one `at_hand`. Its owner checks that it is.
    pub fn of_moved<'a>(&'a self, oid: u32, at_hand: &'a Arc<str>) -> Option<&'a Arc<str>> {
        let mut givers = self.givers(oid);
        if let Some(giver) = givers.next() {
            let on_path = Some(at_hand).filter(|it| ***it != *sql::ALWAYS_THERE && may_have(it, oid));
            return givers.chain(on_path).all(|other| other == giver).then_some(giver);
        }
        let below = |name: &'a Arc<str>| Some((oid.checked_sub(oids::origin(name))?, name));
        let candidates = || {
            self.databases.iter().chain(self.described.iter().flatten()).chain([at_hand]).filter_map(below)
        };
        let (distance, nearest) = candidates().min()?;
        candidates().all(|(other, name)| name == nearest || other > distance + TOO_CLOSE).then_some(nearest)
    }
}
