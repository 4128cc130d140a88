//! Temporary tables. They are plain tables in a schema of the session's own, which comes first on its search path.
//!
//! The schema belongs to the session's hold of an [advisory lock](crate::advisory), and goes in the transaction that
//! removes that hold's row. A session that has lost its tables commits nothing, and fails at its next statement, so it
//! cannot take a lasting table of the same name for one of them. No other session may read or change them.

use std::sync::Arc;

pub use catalog::temporary::{OnCommit, PG_TEMP};
use values::{Result, quote_identifier as quote};

use crate::{
    Arguments, Naming, Privileges, Settings, Statement,
    advisory::{self, Change, Hold},
    catalog::{Catalog, Namespace},
    sqlite::Connection,
};

/// Comes before a statement's names are looked up. While the session's schema is there, so is its hold.
pub fn check_not_lost(connection: &Connection, catalog: &Catalog, statement: &Statement) -> Result<()> {
    match statement.settings.as_deref() {
        Some(Settings { temporary: Some(hold), expects_hold: true, .. })
            if catalog.temporary_schema(Some(*hold)).is_none() =>
        {
            advisory::check(connection, &[*hold])
        }
        _ => Ok(()),
    }
}

/// Drops the schemas whose holds a change of locks ends. `beside` has brought it.
pub fn clearings(catalog: &Catalog, change: &Change, beside: &Statement) -> Vec<Statement> {
    let clear = |schema: &Namespace| {
        let hold = schema.holder.filter(|hold| change.ends(hold))?;
        Some(clearing(format!("DROP SCHEMA {} CASCADE", quote(&schema.name)), hold, beside))
    };
    catalog.schemas.iter().filter_map(clear).collect()
}

/// Carries out ON COMMIT. A hold is checked only as its session commits.
pub fn on_commit(catalog: &Catalog, change: &Change, beside: &Statement) -> Vec<Statement> {
    let mut all = Vec::new();
    for schema in &catalog.schemas {
        let Some(hold) = schema.holder.filter(|hold| change.check.contains(hold) && !change.ends(hold))
        else {
            continue;
        };
        for (action, verb) in [(OnCommit::DeleteRows, "TRUNCATE"), (OnCommit::Drop, "DROP TABLE")] {
            let tables =
                catalog.tables.iter().filter(|it| it.schema == schema.id && it.on_commit == Some(action));
            let names =
                Vec::from_iter(tables.map(|table| catalog.stored_name(schema.id, &table.name).quoted()));
            if !names.is_empty() {
                all.push(clearing(format!("{verb} {} CASCADE", names.join(", ")), hold, beside));
            }
        }
    }
    all
}

impl Change {
    fn ends(&self, hold: &Hold) -> bool {
        self.remove.contains(hold) || self.discard == Some(*hold)
    }
}

fn clearing(template: String, hold: Hold, beside: &Statement) -> Statement {
    // As a replica's, so that it fires no trigger.
    let settings = Settings { temporary: Some(hold), ignores_foreign_keys: true, ..Settings::default() };
    Statement {
        template: template.into(),
        arguments: Arguments::default(),
        settings: Some(Arc::new(settings)),
        naming: Naming { sees_schemas: true, ..Naming::default() },
        // The session that clears them away need not be one that could have made them.
        privileges: Privileges::all(),
        role: None,
        ..beside.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::advisory::{Key, Lock};

    /// An earlier release let a session give its schema any name.
    #[test]
    fn a_renamed_schema_is_dropped_by_its_exact_name_and_by_any_role() {
        let hold =
            Hold { lock: Lock { key: Key::Temporary, is_shared: true }, node: 1, process: 1, token: 1 };
        let mut catalog = Catalog::default();
        catalog.schemas.push(Namespace {
            id: 20_000,
            name: "Public".into(),
            comment: None,
            holder: Some(hold),
        });
        let change = Change { remove: vec![hold], ..Change::default() };
        let beside = Statement { privileges: Privileges::SELECT | Privileges::INSERT, ..change.statement() };
        let clearing = &clearings(&catalog, &change, &beside)[0];
        assert_eq!(&*clearing.template, "DROP SCHEMA \"Public\" CASCADE");
        assert!(clearing.privileges.contains(Privileges::CREATE));
    }
}
