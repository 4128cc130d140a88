//! The table in which `bucketbound migrate` records the files that a database has had. Whoever could edit it could have a
//! file applied twice, so no grant covers that.

use catalog::{Catalog, Id, Table, namespace::PUBLIC};
use values::{SqlError, SqlState};

use super::ADMINISTRATOR;
use crate::sqlite::context::Context;

/// Its name, in the schema `public`.
const LEDGER: &str = "bucketbound_migrations";

pub fn ledger(catalog: &Catalog) -> Option<&Table> {
    catalog.tables.iter().find(|table| is_ledger(catalog, table))
}

pub fn is_ledger(catalog: &Catalog, table: &Table) -> bool {
    table.name == LEDGER && catalog.schema_name(table.schema) == Some(PUBLIC)
}

pub fn ledger_denied() -> SqlError {
    let hint = format!(
        "Only its owner, or a role with ALL ON ALL DATABASES, may change it, and not through a view or a function. \
         The administrator can run ALTER TABLE {LEDGER} OWNER TO a role."
    );
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for table {LEDGER}"))
        .with_hint(hint)
}

impl Context {
    /// The tables that other roles have made or own, each after that role's name, and the ledger if such a role has dropped it.
    /// In a database that has no ledger, they may be what is left of files that it has had. The makers must have been loaded.
    pub fn unrecorded_tables(&self) -> Vec<(&str, &str)> {
        let (rights, makers) = (self.rights(), self.makers.as_deref());
        let is_other = |key| self.actor.owns_database() && key != ADMINISTRATOR && key != self.actor.key();
        let holder = |table: &Table| match rights.owners.get(&table.id) {
            Some(&key) => Some((key, rights.role(key).name())),
            None => makers?.roles().find(|&(key, _)| makers.and_then(|it| it.key_of(table.id)) == Some(key)),
        };
        let lasting = self.catalog.tables.iter().filter(|it| !self.catalog.is_temporary(it.schema));
        (rights.suspects.ledger_dropped_by.iter().map(|it| ((it.key(), it.name()), LEDGER)))
            .chain(lasting.filter_map(|table| Some((holder(table)?, &*table.name))))
            .filter_map(|((key, role), table)| is_other(key).then_some((role, table)))
            .collect()
    }

    /// A merchant's triggers run with the platform's rights, so no function may. The rights must have been loaded.
    pub fn may_change_ledger(&self, ledger: Id) -> bool {
        self.is_clients() && (self.is_platform || self.actor.answers_to(self.rights().owner(ledger).key()))
    }
}
