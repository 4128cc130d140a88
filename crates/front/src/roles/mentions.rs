//! The databases that may name each role, which are those that DROP ROLE must ask.
//!
//! A mention is stored no later than the definition that it is for, and stays as long as its role. One too many costs only a read.

use std::{collections::BTreeSet, sync::Arc};

use sql::Effect;
use values::Result;

use super::store;
use crate::{Backend, Reads, Routed};

/// An earlier release may have made the other tables.
const TABLE: &str = "CREATE TABLE IF NOT EXISTS mentions (role text REFERENCES roles ON DELETE CASCADE, database text, \
    PRIMARY KEY (role, database))";

pub fn adding(role: &str, database: &str) -> [Routed; 2] {
    let add = "INSERT INTO mentions SELECT name, $2::text FROM roles WHERE name = $1 ON CONFLICT DO NOTHING";
    [store::statement(Effect::Write, TABLE, &[]), store::statement(Effect::Write, add, &[role, database])]
}

/// Commits one, unless it is there. Only then does it take the lock that a REVOKE needs.
pub async fn add(backend: &mut impl Backend, role: &str, database: &str) -> Result<()> {
    let find = "SELECT 1 FROM mentions WHERE role = $1 AND database = $2";
    let mut find = store::statement(Effect::Read, find, &[role, database]);
    find.terms.reads = Reads::Leased;
    if store::ask(backend, vec![find]).await?.iter().all(|found| found.count == 0) {
        store::ask(backend, adding(role, database).into()).await?;
    }
    Ok(())
}

pub async fn of(backend: &mut impl Backend, role: &str) -> Result<BTreeSet<Arc<str>>> {
    let list = store::statement(Effect::Read, "SELECT database FROM mentions WHERE role = $1", &[role]);
    Ok(store::ask(backend, vec![list])
        .await?
        .iter()
        .flat_map(store::rows)
        .map(|[name]| name.into())
        .collect())
}
