//! The table in which `bucketbound migrate` records the files that a database has had. Whoever could edit it could have a
//! file applied twice, so no grant covers that.

use catalog::{Catalog, Id, Table, namespace::PUBLIC};
use values::{SqlError, SqlState};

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
    /// A merchant's triggers run with the platform's rights, so no function may. The rights must have been loaded.
    pub fn may_change_ledger(&self, ledger: Id) -> bool {
        self.is_clients() && (self.is_platform || self.actor.answers_to(self.rights().owner(ledger).key()))
    }
}
