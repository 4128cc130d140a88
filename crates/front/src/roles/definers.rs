//! Keeps views and SECURITY DEFINER functions from lending rights that their owners have lost.
//!
//! A database has only a note of each owner's standing, and a REVOKE cannot visit every database. So after each change of
//! the roles, a node asks a database who its *definers* are and reads those roles. Statements carry the result in the notes' place.
//! They carry the dropped roles too, so that no dump gives their grants to a namesake. And a database with row security may
//! know who made its code, but not whether that role is a merchant's or the platform's. They carry that as well.
//!
//! Most databases have no definers, and the platform uses thousands. So for the platform we ask only once a database has
//! [said](sql::asking) that it needs them.

use std::{sync::Arc, time::Duration};

use host::{Instant, Map};
use sql::{Actor, Effect, Privileges, Statement};
use values::Result;

use super::{ALL, Access, grant, store};
use crate::{Backend, Cancel, Reads, Routed, Terms};

/// A grant may commit after its role was dropped, and after we asked.
const ASK_EVERY: Duration = Duration::from_secs(60);
/// Beyond this a node forgets them all.
const MOST_DATABASES: usize = 200_000;

pub(super) type Known = Map<Arc<str>, DefinerRoles>;

#[derive(Clone)]
pub(super) struct DefinerRoles {
    roles: Arc<[Actor]>,
    /// `None` unless the database has asked about some.
    merchants: Option<Arc<[Actor]>>,
    /// The database's answer.
    digest: [u8; 16],
    /// That of the roles, before we asked. `None` once we know that the database has changed.
    generation: Option<i64>,
    asked: Instant,
}

impl DefinerRoles {
    fn go_with(&self, statement: &mut Statement) {
        if !self.roles.is_empty() {
            Arc::make_mut(statement.settings.get_or_insert_default()).definers = Some(self.roles.clone());
        }
        if let Some(merchants) = &self.merchants {
            statement.tell_of_merchants(merchants.clone());
        }
    }
}

impl Access<'_> {
    /// Tells a confined statement of its database's definers. False if they must be looked up first. A statement that
    /// `is_wary` could not be run again, or may show who has which rights.
    pub fn supply_definers(&self, database: &str, statement: &mut Statement, is_wary: bool) -> bool {
        let roles = self.hold.roles;
        match roles.definers.read().get(database) {
            _ if statement.naming.manages_database || database.starts_with("pg_") => true,
            Some(known) => {
                known.go_with(statement);
                known.generation == Some(roles.generation()) && roles.host.now() - known.asked < ASK_EVERY
            }
            None => statement.privileges.contains(Privileges::CREATE) && !(is_wary && roles.generation() > 0),
        }
    }

    /// Has the next statement look them up.
    pub fn doubt_definers(&self, database: &str) {
        let asked = self.hold.roles.host.now();
        self.keep_definers(
            database.into(),
            DefinerRoles { roles: Arc::default(), merchants: None, digest: [0; 16], generation: None, asked },
        );
    }

    /// After a definition, which may have made a new one.
    pub fn forget_definers(&self, database: &str) {
        self.hold.roles.definers.write().remove(database);
    }

    fn keep_definers(&self, database: Arc<str>, definers: DefinerRoles) {
        let mut known = self.hold.roles.definers.write();
        if known.len() == MOST_DATABASES {
            known.clear();
        }
        known.insert(database, definers);
    }

    pub async fn look_up_definers(
        &self,
        backend: &mut impl Backend,
        Routed { database, statement, terms }: &mut Routed,
        cancel: &Cancel,
    ) -> Result<()> {
        let cache = self.hold.roles;
        let (generation, asked) = (Some(cache.generation()), cache.host.now());
        let question = question(database.clone(), terms.clone());
        let Some(answer) = grant::ask_first(backend, question, cancel).await? else { return Ok(()) };
        let digest = answer.digest();
        let old = cache.definers.read().get(database).cloned();
        let (roles, merchants) = match old.filter(|old| (old.generation, old.digest) == (generation, digest))
        {
            Some(unchanged) => (unchanged.roles, unchanged.merchants),
            None => {
                (standings(backend, database, &answer).await?, merchants(backend, database, &answer).await?)
            }
        };
        let found = DefinerRoles { roles, merchants, digest, generation, asked };
        found.go_with(statement);
        self.keep_definers(database.clone(), found);
        Ok(())
    }
}

/// Asks a database which roles it names.
pub(super) fn question(database: Arc<str>, terms: Terms) -> Routed {
    let text = match pages::active_format() >= 15 {
        true => "SELECT pg_catalog.bucketbound_roles(), pg_catalog.bucketbound_authors()",
        false => "SELECT pg_catalog.bucketbound_roles()",
    };
    let statement = Statement::new(text.into(), Default::default(), Effect::Read);
    Routed { database, statement, terms: Terms { reads: Reads::Leased, ..terms } }
}

/// Each role's key, whether it lends its rights, and its name.
pub(super) fn notes_in(listed: &sql::Answer) -> Vec<(u64, bool, Arc<str>)> {
    store::rows(listed).flat_map(|[array]| read_notes(&array)).collect()
}

fn read_notes(array: &str) -> Vec<(u64, bool, Arc<str>)> {
    let read_note = |note: String| {
        let mut parts = note.splitn(3, ' ');
        Some((parts.next()?.parse::<u64>().ok()?, parts.next()? == "true", Arc::<str>::from(parts.next()?)))
    };
    store::names_in(array).into_iter().filter_map(read_note).collect()
}

/// Of the authors that a database has listed, those that are neither gone nor the platform's.
async fn merchants(
    backend: &mut impl Backend,
    database: &str,
    listed: &sql::Answer,
) -> Result<Option<Arc<[Actor]>>> {
    let notes = Vec::from_iter(store::rows(listed).flat_map(|[_, array]| read_notes(&array)));
    if notes.is_empty() {
        return Ok(None);
    }
    let names = Vec::from_iter(notes.iter().map(|(.., name)| name.clone()));
    let (_, read) = store::read(backend, i64::MAX, &names).await?;
    let merchant = |(key, _, name): (u64, bool, Arc<str>)| {
        let role = read.get(&name).filter(|role| !role.privileges(ALL).contains(Privileges::CREATE))?;
        Some(Actor { role: role.as_principal(), privileges: role.privileges(database) })
            .filter(|it| it.key() == key)
    };
    Ok(Some(notes.into_iter().filter_map(merchant).collect()))
}

/// Of the roles that a database has listed, the definers and the dropped ones.
async fn standings(backend: &mut impl Backend, database: &str, listed: &sql::Answer) -> Result<Arc<[Actor]>> {
    let notes = notes_in(listed);
    if notes.is_empty() {
        return Ok(Arc::default());
    }
    let names = Vec::from_iter(notes.iter().map(|(.., name)| name.clone()));
    let (_, read) = store::read(backend, i64::MAX, &names).await?;
    let standing = |(key, lends, name): (u64, bool, Arc<str>)| {
        let now = read
            .get(&name)
            .map(|role| Actor { role: role.as_principal(), privileges: role.privileges(database) });
        match now.filter(|now| now.key() == key) {
            None if [Actor::MONITOR, Actor::MISSING].contains(&&*name) => {
                lends.then(|| Actor::without_rights(&name, key))
            }
            None => Some(Actor::dropped(&name, key)),
            now => now.filter(|_| lends),
        }
    };
    Ok(notes.into_iter().filter_map(standing).collect())
}
