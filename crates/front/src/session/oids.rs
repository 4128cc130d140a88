//! Which database an oid is from, for a client of `postgres`. [`sql::oids`] says how they are numbered.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use sql::{
    Answer, Argument, Column, Formats, Source,
    oids::{self, Oid},
};

/// A pooled connection may meet every merchant. Beyond these bounds, more oids are refused.
const MAX_DATABASES: usize = 64;
const MAX_COUNTED: usize = 1024;
/// Two databases whose moved ids begin this close together may well have the same ones.
const TOO_CLOSE: u32 = 1 << 12;

/// Each transaction keeps a copy, so the large parts are shared.
#[derive(Clone, Default)]
pub struct Origins {
    /// Those whose catalogs have been read, the latest last.
    databases: Arc<VecDeque<Arc<str>>>,
    counted: Arc<BTreeMap<u32, Giver>>,
    /// Once that is full, it stands for all other numbers.
    overflow: Option<Giver>,
}

/// The database that gave a number last.
#[derive(Clone)]
struct Giver {
    database: Arc<str>,
    /// Another has given it before.
    is_contested: bool,
    /// It gave it as the type of a column or a parameter.
    has_described: bool,
}

impl Origins {
    pub fn note_catalog(&mut self, database: &Arc<str>) {
        let databases = Arc::make_mut(&mut self.databases);
        databases.retain(|own| own != database);
        databases.push_back(database.clone());
        databases.drain(..databases.len().saturating_sub(MAX_DATABASES));
    }

    fn note(&mut self, oid: u32, database: &Arc<str>, describes: bool) {
        let first = || Giver { database: database.clone(), is_contested: false, has_described: false };
        let giver = match self.counted.len() < MAX_COUNTED || self.counted.contains_key(&oid) {
            true => Arc::make_mut(&mut self.counted).entry(oid).or_insert_with(first),
            false => self.overflow.get_or_insert_with(first),
        };
        if giver.database != *database {
            *giver = Giver { is_contested: true, ..first() };
        }
        giver.has_described |= describes;
    }

    pub fn note_types(&mut self, database: &Arc<str>, columns: Option<&[Column]>, parameters: &[u32]) {
        let types = columns.into_iter().flatten().map(|column| column.oid).chain(parameters.iter().copied());
        for oid in types.filter(|&oid| Oid::of(oid.into()) == Some(Oid::Counted(oid))) {
            self.note(oid, database, true);
        }
    }

    /// For a catalog query's rows, where any number may be an oid.
    pub fn note_rows(&mut self, database: &Arc<str>, answer: &Answer, formats: &Formats) {
        for row in answer.rows() {
            for (at, (bytes, column)) in
                row.fields().zip(answer.columns.iter().flat_map(|it| &**it)).enumerate()
            {
                let field = Argument { source: Source::Parameter(formats.of(at)), oid: column.oid, bytes };
                for oid in field.oids() {
                    if let Oid::Counted(oid) = oid {
                        self.note(oid, database, false);
                    }
                }
            }
        }
    }

    /// For a connection that goes back to its pool.
    pub fn forget_counted(&mut self) {
        (self.counted, self.overflow) = Default::default();
    }

    /// The one database that gave it. But a driver looks a result's type up in `pg_type`, and means the latest.
    pub fn of_counted(&self, oid: u32, reads_types: bool) -> Option<&Arc<str>> {
        let giver = self.counted.get(&oid).or(self.overflow.as_ref())?;
        (!giver.is_contested || (giver.has_described && reads_types)).then_some(&giver.database)
    }

    /// The only database that it can be from, among those and the one `at_hand`. Its owner checks that it is.
    pub fn of_moved<'a>(&'a self, oid: u32, at_hand: &'a Arc<str>) -> Option<&'a Arc<str>> {
        let below = |name: &'a Arc<str>| Some((oid.checked_sub(oids::origin(name))?, name));
        let candidates = || self.databases.iter().chain([at_hand]).filter_map(below);
        let (distance, nearest) = candidates().min()?;
        candidates().all(|(other, name)| name == nearest || other > distance + TOO_CLOSE).then_some(nearest)
    }
}
