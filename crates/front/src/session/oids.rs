//! Which database an oid is from, for a client of `postgres`. [`sql::oids`] says how they are numbered.

use std::{collections::VecDeque, sync::Arc};

use sql::{
    Column, Description,
    oids::{self, Oid},
};

/// A pooled connection may meet every merchant. Beyond these bounds, more oids are refused.
const MAX_DATABASES: usize = 64;
const MAX_TYPES: usize = 256;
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

fn may_have(database: &str, oid: u32) -> bool {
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

    /// Gives the types and tables of a database's own the oids that the client knows them by.
    pub fn show_columns(&mut self, database: &Arc<str>, columns: &mut Option<Arc<[Column]>>) {
        let Some(columns) = columns else { return };
        for at in 0..columns.len() {
            if let Some(moved) = self.show_type(database, columns[at].oid) {
                Arc::make_mut(columns)[at].moved_oid = Some(moved);
            }
            if let Some((relation, number)) = columns[at].source
                && let Some(moved) = oids::of_type(relation, database)
            {
                Arc::make_mut(columns)[at].source = Some((moved, number));
                if self.described[0].as_ref() != Some(database) {
                    self.described.rotate_right(1);
                    self.described[0] = Some(database.clone());
                }
            }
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
