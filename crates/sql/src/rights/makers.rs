//! Who made the tables, functions and types that belong to the whole database.
//!
//! It matters only for row security, a merchant's code, and a foreign key's action that fires triggers. So this is a row of its own,
//! which no other query reads, and a role that is named only here can be dropped. `postgres` is noted only for such an action's table.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use catalog::{Catalog, Id};
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};
use values::{Result, fail};

use super::{ADMINISTRATOR, Actor, Rights, RoleKey};
use crate::sqlite::{Connection, failure, layout::CATALOG};

/// Each role's name, and what it has made.
#[derive(Default, Serialize, Deserialize)]
pub struct Makers(BTreeMap<RoleKey, (String, BTreeSet<Id>)>);

impl Makers {
    pub const FIRST_FORMAT: u8 = 14;

    pub fn load(connection: &Connection) -> Result<Self> {
        let query = format!("SELECT catalog FROM {CATALOG} WHERE id = 3");
        let stored: Option<Vec<u8>> =
            connection.prepare(&query)?.query_row((), |row| row.get(0)).optional().map_err(failure)?;
        let Some(stored) = stored else { return Ok(Self::default()) };
        account::spend(stored.len())?;
        postcard::from_bytes(&stored).or_else(|_| fail!(CORRUPT, "the database's rights are damaged"))
    }

    /// Also forgets what the catalog no longer has.
    pub fn add(connection: &Connection, catalog: &Catalog, maker: &Actor, made: &[Id]) -> Result<()> {
        if made.is_empty() || pages::active_format() < Self::FIRST_FORMAT {
            return Ok(());
        }
        let mut all = Self::load(connection)?;
        all.0.entry(maker.key()).or_insert_with(|| (maker.name().into(), BTreeSet::new())).1.extend(made);
        let live = host::Set::from_iter(
            catalog.tables.iter().map(|it| it.id).chain(catalog.objects().map(|it| it.id)),
        );
        all.remove(|_, id| !live.contains(&id));
        all.store(connection)
    }

    /// For the objects that are given an owner.
    pub fn forget(connection: &Connection, is_given: impl Fn(RoleKey, Id) -> bool) -> Result<()> {
        let mut all = Self::load(connection)?;
        if all.remove(is_given) { all.store(connection) } else { Ok(()) }
    }

    /// Returns whether any has gone.
    fn remove(&mut self, goes: impl Fn(RoleKey, Id) -> bool) -> bool {
        let gone =
            self.0.iter_mut().map(|(&key, (_, made))| made.extract_if(.., |&id| goes(key, id)).count());
        let has_changed = gone.sum::<usize>() > 0;
        self.0.retain(|_, (_, made)| !made.is_empty());
        has_changed
    }

    fn store(self, connection: &Connection) -> Result<()> {
        let encoded = postcard::to_stdvec(&self).expect("plain data serializes");
        connection.context().makers = Some(Arc::new(self));
        connection.execute(&format!("REPLACE INTO {CATALOG} VALUES (3, ?)"), [&encoded])
    }

    pub fn of(&self, object: Id) -> Option<Actor> {
        let (&key, (name, _)) = self.0.iter().find(|(_, (_, made))| made.contains(&object))?;
        Some(if key == ADMINISTRATOR { Actor::default() } else { Actor::without_rights(name, key) })
    }

    pub fn key_of(&self, object: Id) -> Option<RoleKey> {
        self.0.iter().find(|(_, (_, made))| made.contains(&object)).map(|it| *it.0)
    }

    pub fn roles(&self) -> impl Iterator<Item = (RoleKey, &str)> {
        self.0.iter().map(|(&key, (name, _))| (key, &**name))
    }

    /// Whether PostgreSQL would take this role for the object's owner.
    pub fn is_of(&self, actor: &Actor, rights: &Rights, object: Id) -> bool {
        let owner = rights.owners.get(&object).copied().or_else(|| self.key_of(object));
        owner.is_some_and(|owner| actor.answers_to(owner))
    }
}
