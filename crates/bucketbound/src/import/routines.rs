//! What moving one definition must know of the source's other functions.

use std::collections::{HashMap, HashSet};

use anyhow::Result;

use super::{
    inventory::{IS_USERS, is_no_extensions},
    strings::{lex, looks_names_up},
};
use crate::client::Connection;

/// All those of one name in one schema.
#[derive(Default)]
struct Family {
    /// The types of each one's parameters, without their schemas.
    signatures: HashSet<String>,
    /// Whether a string that it is given may be taken for a name, by it or by what it calls.
    looks_names_up: bool,
}

/// By schema and name.
#[derive(Default)]
pub struct Routines(HashMap<String, HashMap<String, Family>>);

impl Routines {
    pub async fn read(source: &Connection<'_>) -> Result<Self> {
        let select = format!(
            "SELECT nspname, proname, prosrc,
                 ARRAY(SELECT (SELECT typname FROM pg_type WHERE oid = ty) FROM unnest(proargtypes::oid[]) ty)
             FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE {IS_USERS} AND {}",
            is_no_extensions("p.oid")
        );
        let (mut rows, mut all) = (source.query(&select).await?, Self::default());
        for row in &rows {
            all.entry(row.exact(0), row.exact(1)).signatures.insert(row.exact(3));
        }
        // Each round finds the callers of those that the last one found.
        loop {
            let count = rows.len();
            rows.retain(|row| {
                let (schema, body) = (row.exact(0), row.exact(2));
                let does = lex(&body)
                    .is_some_and(|code| looks_names_up(&code, |name| all.looks_names_up(&schema, name)));
                all.entry(schema, row.exact(1)).looks_names_up |= does;
                !does
            });
            if rows.len() == count {
                return Ok(all);
            }
        }
    }

    fn entry(&mut self, schema: String, name: String) -> &mut Family {
        self.0.entry(schema).or_default().entry(name).or_default()
    }

    fn family(&self, schema: &str, name: &str) -> Option<&Family> {
        self.0.get(schema)?.get(name)
    }

    pub fn looks_names_up(&self, schema: &str, name: &str) -> bool {
        self.family(schema, name).is_some_and(|it| it.looks_names_up)
    }

    /// Whether both have the name, and a call may choose the other's though that is later in the search path.
    pub fn is_overloaded_in(&self, schema: &str, name: &str, other: &str) -> bool {
        let both = self.family(schema, name).zip(self.family(other, name));
        both.is_some_and(|(own, others)| !others.signatures.is_subset(&own.signatures))
    }
}
