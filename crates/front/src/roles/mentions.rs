//! The databases that may name each role, which are those that DROP ROLE must ask.
//!
//! A mention is stored no later than the definition that it is for, and stays as long as its role. One too many costs only a read.
//! A copy gets those of the roles that its template names. What earlier releases defined is found by one [survey] of all databases.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, stream};
use sql::Effect;
use values::{Result, SqlState};

use super::{ask_first, definers, store};
use crate::{Backend, Cancel, Reads, Routed, Terms, Transaction};

/// A survey asks so many databases at once, and stores how far it has come after each step.
const AT_ONCE: usize = 128;
const STEP: usize = 1024;
/// So many mentions of one database are committed together.
const ROLES_AT_ONCE: usize = 256;

/// An earlier release may have made the other tables.
const TABLE: &str = "CREATE TABLE IF NOT EXISTS mentions (role text REFERENCES roles ON DELETE CASCADE, database text, \
    PRIMARY KEY (role, database))";

/// The last name that has been surveyed, or NULL once all have.
const SURVEY: &str = "CREATE TABLE IF NOT EXISTS survey (id integer PRIMARY KEY, last_name text)";

/// Goes before the roles' first generation, when no database can name one yet.
pub fn sparing_the_survey() -> [Routed; 2] {
    [SURVEY, "INSERT INTO survey SELECT 1, NULL FROM generation WHERE number = 0 ON CONFLICT DO NOTHING"]
        .map(|template| store::statement(Effect::Write, template, &[]))
}

pub fn adding(role: &str, database: &str) -> [Routed; 2] {
    let add = "INSERT INTO mentions SELECT name, $2::text FROM roles WHERE name = $1 ON CONFLICT DO NOTHING";
    [store::statement(Effect::Write, TABLE, &[]), store::statement(Effect::Write, add, &[role, database])]
}

/// Commits those that are not there, together. Only then does it take the lock that a REVOKE needs.
pub async fn add(backend: &mut impl Backend, roles: &[Arc<str>], database: &str) -> Result<()> {
    let find = |role: &Arc<str>| {
        let find = "SELECT role FROM mentions WHERE role = $1 AND database = $2";
        let mut find = store::statement(Effect::Read, find, &[role, database]);
        find.terms.reads = Reads::Leased;
        find
    };
    for roles in roles.chunks(ROLES_AT_ONCE) {
        let found = store::ask(backend, roles.iter().map(find).collect()).await?;
        let found = BTreeSet::from_iter(found.iter().flat_map(store::rows).map(|[role]| role));
        let missing = roles.iter().filter(|role| !found.contains(&role[..]));
        let writes = Vec::from_iter(missing.flat_map(|role| adding(role, database)));
        if !writes.is_empty() {
            store::ask(backend, writes).await?;
        }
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

/// The roles that a database names, now or at a past moment.
pub async fn named_in(
    backend: &mut impl Backend,
    database: &str,
    as_of: Option<i64>,
    cancel: &Cancel,
) -> Result<Vec<Arc<str>>> {
    let question = definers::question(database.into(), Terms { as_of, ..Terms::default() });
    let answer = ask_first(backend, question, cancel).await?;
    Ok(answer
        .iter()
        .flat_map(definers::notes_in)
        .map(|(.., name)| name)
        .filter(|name| **name != *super::ADMINISTRATOR)
        .collect())
}

/// Does nothing once it has been finished. Every node must be storing mentions by now.
pub async fn survey(backend: &mut impl Backend, cancel: &Cancel) -> Result<()> {
    let mut progress = store::statement(Effect::Read, "SELECT last_name IS NULL, last_name FROM survey", &[]);
    progress.terms.reads = Reads::Leased;
    let [is_finished, last] =
        store::ask(backend, vec![progress]).await?.iter().flat_map(store::rows).next().unwrap_or_default();
    if is_finished == "t" {
        return Ok(());
    }
    let mut names = backend.begin().databases(None, &sql::ALWAYS_THERE.into(), cancel).await?;
    names.push(sql::ALWAYS_THERE.into());
    names.retain(|name| *name > last && !name.starts_with("pg_"));
    names.sort();
    for step in names.chunks(STEP).map(<[_]>::to_vec).chain([Vec::new()]).collect::<Vec<_>>() {
        let note = "INSERT INTO survey VALUES (1, nullif($1, '')) \
            ON CONFLICT (id) DO UPDATE SET last_name = excluded.last_name WHERE survey.last_name IS NOT NULL";
        let last = step.last().map_or("", String::as_str);
        let mut writes = vec![
            store::statement(Effect::Write, SURVEY, &[]),
            store::statement(Effect::Write, note, &[last]),
        ];
        let asks = Vec::from_iter(step.into_iter().map(|name| {
            let mut backend = backend.clone();
            async move { named_in(&mut backend, &name, None, cancel).await.map(|roles| (name, roles)) }
        }));
        for found in stream::iter(asks).buffer_unordered(AT_ONCE).collect::<Vec<_>>().await {
            let (database, roles) = match found {
                // Waiting would not mend it, and a restore of it gets mentions of its own.
                Err(error) if error.state == SqlState::CORRUPT => continue,
                found => found?,
            };
            writes.extend(roles.iter().flat_map(|role| adding(role, &database)));
        }
        store::ask(backend, writes).await?;
    }
    Ok(())
}
