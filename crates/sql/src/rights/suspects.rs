//! Code that a role has put where PostgreSQL would not have let it.
//!
//! While no other role's table has row security, CREATE on the database lets a role change anything. So it can put a
//! trigger on the platform's table, or replace the platform's function, and no owner or maker would show that. So such an object
//! is noted with its author until the platform names its owner, and is a [suspect](super::reach) wherever it is used.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Catalog, Id};
use serde::{Deserialize, Serialize};
use values::SqlError;

use super::{Actor, RoleKey, authority::described};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspects {
    /// Who has changed each, as those roles were at the time.
    pub authors: BTreeMap<Id, Vec<Actor>>,
    /// The names of others' objects that such a role has dropped, renamed or taken. Their code may still use them.
    pub freed_names: BTreeSet<String>,
    /// The roles that such a role has allowed to do the same.
    pub deputies: BTreeSet<RoleKey>,
    /// Such roles and their deputies, once they have written any code. Owners and makers may also be the platform's.
    pub merchants: BTreeMap<RoleKey, Actor>,
    /// Such a role has owned the [ledger](super::ledger()), and done away with it.
    pub ledger_dropped_by: Option<Actor>,
}

impl Suspects {
    pub const NONE: Self = Self {
        authors: BTreeMap::new(),
        freed_names: BTreeSet::new(),
        deputies: BTreeSet::new(),
        merchants: BTreeMap::new(),
        ledger_dropped_by: None,
    };
    pub const FIRST_FORMAT: u8 = 15;

    pub fn add(&mut self, object: Id, author: &Actor) {
        let authors = self.authors.entry(object).or_default();
        authors.retain(|it| it.key() != author.key());
        authors.push(author.clone());
    }

    /// Tells how to clear a suspect, in an error that it has caused.
    pub fn explain(error: SqlError, catalog: &Catalog, object: Id, author: &Actor) -> SqlError {
        let (kind, name) = described(catalog, object);
        error
            .with_detail(format!(
                "Role \"{}\" has made or changed {} {name} in a way that could show it hidden rows.",
                author.name(),
                kind.to_lowercase()
            ))
            .with_hint(format!(
                "Have the administrator look it over, and then name its owner with ALTER {kind} ... OWNER TO."
            ))
    }
}
