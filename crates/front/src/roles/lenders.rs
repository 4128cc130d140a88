//! Keeps views and SECURITY DEFINER functions from lending rights that their owners have lost.
//!
//! A database has only a note of each owner's standing, and a REVOKE cannot visit every database. So after each change of
//! the roles, a node asks a database who its *lenders* are and reads those roles. Statements carry the result in the notes' place.

use std::{sync::Arc, time::Duration};

use host::{Instant, Map};
use sql::{Actor, Effect, Privileges, Statement};
use values::Result;

use super::{Access, grant, store};
use crate::{Backend, Cancel, Reads, Routed, Terms};

/// A definition may commit after its role was demoted, and after we asked.
const ASK_EVERY: Duration = Duration::from_secs(60);
/// Beyond this a node forgets them all.
const MOST_DATABASES: usize = 200_000;

pub(super) type Known = Map<Arc<str>, Lenders>;

#[derive(Clone)]
pub(super) struct Lenders {
    roles: Arc<[Actor]>,
    /// That of the roles, before we asked.
    generation: i64,
    asked: Instant,
}

impl Lenders {
    fn go_with(&self, statement: &mut Statement) {
        if !self.roles.is_empty() {
            Arc::make_mut(statement.settings.get_or_insert_default()).lenders = Some(self.roles.clone());
        }
    }
}

/// An owner of the whole database can borrow nothing that it lacks. But what it refreshes, others read.
fn may_borrow(database: &str, statement: &Statement) -> bool {
    let refreshes = || statement.template.get(..7).is_some_and(|it| it.eq_ignore_ascii_case("refresh"));
    (!statement.privileges.contains(Privileges::CREATE) || refreshes()) && !database.starts_with("pg_")
}

impl Access<'_> {
    /// Tells a confined statement of its database's lenders. False if they must be looked up first.
    pub fn supply_lenders(&self, database: &str, statement: &mut Statement) -> bool {
        let roles = self.hold.roles;
        !may_borrow(database, statement)
            || roles.lenders.read().get(database).is_some_and(|known| {
                known.go_with(statement);
                known.generation == roles.generation() && roles.host.now() - known.asked < ASK_EVERY
            })
    }

    pub async fn look_up_lenders(
        &self,
        backend: &mut impl Backend,
        Routed { database, statement, terms }: &mut Routed,
        cancel: &Cancel,
    ) -> Result<()> {
        let cache = self.hold.roles;
        let (generation, asked) = (cache.generation(), cache.host.now());
        let question = Routed {
            database: database.clone(),
            statement: Statement::new(
                "SELECT pg_catalog.bucketbound_lenders()".into(),
                Default::default(),
                Effect::Read,
            ),
            terms: Terms { reads: Reads::Leased, ..terms.clone() },
        };
        let Some(answer) = grant::ask_first(backend, question, cancel).await? else { return Ok(()) };
        let names = store::rows(&answer).flat_map(|[array]| store::names_in(&array));
        let names = Vec::from_iter(names.map(Arc::<str>::from));
        let unchanged = cache.lenders.read().get(database).cloned().filter(|old| {
            old.generation == generation && old.roles.iter().map(Actor::name).eq(names.iter().map(|it| &**it))
        });
        let roles = match unchanged {
            Some(old) => old.roles,
            None if names.is_empty() => Arc::default(),
            None => {
                let (_, read) = store::read(backend, i64::MAX, &names).await?;
                let standing = |name: &Arc<str>| {
                    let role =
                        read.get(name).cloned().unwrap_or_else(|| super::Role::unknown(name.clone()).into());
                    Actor { role: role.as_principal(), privileges: role.privileges(database) }
                };
                names.iter().map(standing).collect()
            }
        };
        let (found, mut known) = (Lenders { roles, generation, asked }, cache.lenders.write());
        found.go_with(statement);
        if known.len() == MOST_DATABASES {
            known.clear();
        }
        known.insert(database.clone(), found);
        Ok(())
    }
}
