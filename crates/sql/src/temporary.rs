//! Temporary tables. They are plain tables in a schema of the session's own, which comes first on its search path.
//!
//! The schema belongs to the session's hold of an [advisory lock](crate::advisory), and goes in the transaction that
//! removes that hold's row. So a session that has lost its tables commits nothing, and cannot take a lasting table of the
//! same name for one of them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Arguments, Naming, Settings, Statement,
    advisory::Change,
    catalog::{Catalog, Id},
};

/// What a session calls its own schema.
pub const PG_TEMP: &str = "pg_temp";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OnCommit {
    Drop,
    DeleteRows,
}

impl Catalog {
    pub fn temporary_schema(&self, settings: Option<&Settings>) -> Option<Id> {
        let hold = settings?.temporary?;
        self.schemas.iter().find(|schema| schema.holder == Some(hold)).map(|schema| schema.id)
    }

    pub fn is_temporary(&self, id: Id) -> bool {
        account::charge(self.schemas.len() / 8);
        self.schemas.iter().any(|schema| schema.id == id && schema.holder.is_some())
    }
}

/// What must run with a change of locks, which `beside` has brought. A hold is checked only as its session commits.
pub fn clearings(catalog: &Catalog, change: &Change, beside: &Statement) -> Vec<Statement> {
    let mut all = Vec::new();
    for schema in &catalog.schemas {
        let Some(hold) = schema.holder else { continue };
        let mut add = |template: String| {
            all.push(Statement {
                template: template.into(),
                arguments: Arguments::default(),
                settings: Some(Arc::new(Settings { temporary: Some(hold), ..Settings::default() })),
                naming: Naming { sees_schemas: true, ..Naming::default() },
                ..beside.clone()
            });
        };
        if change.remove.contains(&hold) {
            add(format!("DROP SCHEMA {} CASCADE", schema.name));
        } else if change.check.contains(&hold) {
            for (action, verb) in [(OnCommit::DeleteRows, "TRUNCATE"), (OnCommit::Drop, "DROP TABLE")] {
                let tables =
                    catalog.tables.iter().filter(|it| it.schema == schema.id && it.on_commit == Some(action));
                let names =
                    Vec::from_iter(tables.map(|table| catalog.stored_name(schema.id, &table.name).quoted()));
                if !names.is_empty() {
                    add(format!("{verb} {} CASCADE", names.join(", ")));
                }
            }
        }
    }
    all
}
