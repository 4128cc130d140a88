//! The table that marks a database as made by `import`, and says how far it has come.
//!
//! It is made in the transaction that makes its database, so a database without one is somebody else's.
//! Each change is guarded by the row that its author read, and so is safe to send twice.

use anyhow::{Context, Result, bail, ensure};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::ALWAYS_THERE;
use tokio_postgres::error::SqlState;

use crate::client::Server;

pub const TABLE: &str = "bucketbound_import";
const COLUMNS: [&str; 7] = ["origin", "attempt", "state", "definitions", "contents", "feed", "horizon"];
pub const TAKEN: &str = "another import has taken this database over";

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    /// It is incomplete, and any run may replace it.
    Loading,
    /// It equalled some snapshot, but other databases may be from another.
    Loaded,
    Finished,
}

#[derive(Clone)]
pub struct Marker {
    /// A random name for the last try at this database, by any run.
    pub attempt: String,
    pub state: State,
    /// Hashes of what it was loaded with.
    pub definitions: String,
    pub contents: String,
    /// Stands for the slot and the tables that have had every change since. It is two hashes, of which either
    /// shows that no table has been altered. Empty if none has had them.
    pub feed: String,
    /// That of the snapshot which it equalled.
    pub horizon: String,
}

pub enum Found {
    Nothing,
    Ours(Marker),
    Foreign,
}

pub const FOREIGN: &str = "the cluster has a database of this name that was not imported from this source";

fn table(database: &str) -> String {
    format!("{}.public.{TABLE}", escape_identifier(database))
}

pub fn new_attempt() -> String {
    hex::encode(rand::random::<[u8; 8]>())
}

pub async fn read(cluster: &Server, database: &str, origin: &str) -> Result<Found> {
    let mut session = cluster.session(ALWAYS_THERE);
    let exists = format!("SELECT 1 FROM pg_database WHERE datname = {}", escape_literal(database));
    if session.query(&exists).await?.is_empty() {
        return Ok(Found::Nothing);
    }
    let select = format!("SELECT {} FROM {} LIMIT 2", COLUMNS.join(", "), table(database));
    let rows = match session.query(&select).await {
        Err(error) if error.is(&SqlState::UNDEFINED_TABLE) || error.is(&SqlState::UNDEFINED_COLUMN) => {
            Vec::new()
        }
        rows => rows?,
    };
    let [row] = &rows[..] else { return Ok(Found::Foreign) };
    let [made_from, attempt, state, definitions, contents, feed, horizon] =
        std::array::from_fn(|at| row.exact(at));
    let state = match &*state {
        _ if made_from != signature(origin, database) => return Ok(Found::Foreign),
        "loading" => State::Loading,
        "loaded" => State::Loaded,
        _ => State::Finished,
    };
    Ok(Found::Ours(Marker { attempt, state, definitions, contents, feed, horizon }))
}

/// What a database's marker says that it was made from, unless it has none of its own that we may read.
pub async fn signature_of(cluster: &Server, database: &str) -> Result<Option<String>> {
    const HAS_NONE: [SqlState; 3] =
        [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::INSUFFICIENT_PRIVILEGE];
    let select = format!("SELECT origin FROM {} LIMIT 1", table(database));
    let rows = match cluster.session(ALWAYS_THERE).query(&select).await {
        Err(error) if HAS_NONE.iter().any(|code| error.is(code)) => Vec::new(),
        rows => rows?,
    };
    Ok(rows.first().map(|row| row.exact(0)).filter(|it| it.ends_with(&signature("", database))))
}

/// It has the database's name, since a copy of a database has its marker too.
fn signature(origin: &str, database: &str) -> String {
    format!("{origin}/{database}")
}

/// A statement that fails its transaction unless the database is still this attempt's to change.
pub fn guard(database: &str, attempt: &str) -> String {
    let (table, attempt) = (table(database), escape_literal(attempt));
    format!("SELECT 1 / count(*) FROM {table} WHERE attempt = {attempt} AND state <> 'finished';")
}

/// Makes an empty database, in place of the one that has the marker `old`. Returns the new attempt.
pub async fn create(cluster: &Server, database: &str, origin: &str, old: Option<&Marker>) -> Result<String> {
    let (name, table, attempt) = (escape_identifier(database), table(database), new_attempt());
    let drop_old =
        old.map_or(String::new(), |old| format!("{} DROP DATABASE {name};", guard(database, &old.attempt)));
    let create = format!(
        "{drop_old} CREATE DATABASE {name}; CREATE TABLE {table} ({} text);
         INSERT INTO {table} (origin, attempt, state) VALUES ({}, '{attempt}', 'loading')",
        COLUMNS.join(" text, "),
        escape_literal(&signature(origin, database))
    );
    let Err(error) = cluster.session(ALWAYS_THERE).query(&create).await else { return Ok(attempt) };
    match read(cluster, database, origin).await? {
        Found::Ours(marker) if marker.attempt == attempt => Ok(attempt),
        Found::Ours(marker) if old.is_none_or(|old| old.attempt != marker.attempt) => bail!(TAKEN),
        _ => Err(error).context("cannot create the database"),
    }
}

/// Records that the database equals this run's snapshot. `marker` names a new attempt, if the load was another run's.
pub async fn set_loaded(cluster: &Server, database: &str, old_attempt: &str, marker: &Marker) -> Result<()> {
    let [attempt, definitions, contents, feed, horizon] =
        [&marker.attempt, &marker.definitions, &marker.contents, &marker.feed, &marker.horizon]
            .map(|it| escape_literal(it));
    let changes = format!(
        "state = 'loaded', attempt = {attempt}, definitions = {definitions}, contents = {contents},
         feed = {feed}, horizon = {horizon}"
    );
    let guard = format!("attempt IN ({}, {attempt}) AND state <> 'finished'", escape_literal(old_attempt));
    update(cluster, database, &changes, &guard).await
}

pub async fn finish(cluster: &Server, database: &str, attempt: &str) -> Result<()> {
    update(cluster, database, "state = 'finished'", &format!("attempt = {}", escape_literal(attempt))).await
}

/// Has the next run compare the database, and not trust that it has had every change.
pub async fn doubt(cluster: &Server, database: &str, attempt: &str) -> Result<()> {
    update(cluster, database, "feed = ''", &format!("attempt = {}", escape_literal(attempt))).await
}

async fn update(cluster: &Server, database: &str, changes: &str, guard: &str) -> Result<()> {
    let update = format!("UPDATE {} SET {changes} WHERE {guard} RETURNING 1", table(database));
    ensure!(!cluster.session(ALWAYS_THERE).query(&update).await?.is_empty(), TAKEN);
    Ok(())
}
