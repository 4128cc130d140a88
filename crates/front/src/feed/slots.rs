//! Replication slots are rows of a reserved database. A slot holds nothing back: it is only a consumer's position.

use sql::{
    Answer, DatabaseId, Effect,
    feed::{ListedSlot, Lsn},
};
use values::{Result, SqlState};

use crate::{
    Backend, Cancel, Ending, Routed,
    roles::store::{rows, statement},
};

const SLOTS_DATABASE: &str = "pg_slots";

/// Each database has names of its own, since every merchant's consumer will choose the same one.
const TABLE: &str = "CREATE TABLE IF NOT EXISTS slots (database text, name text, identity numeric NOT NULL, \
    role text NOT NULL, is_temporary boolean NOT NULL, process bigint, confirmed numeric NOT NULL, PRIMARY KEY (database, name))";

pub struct Slot {
    pub listed: ListedSlot,
    /// The database that had the name when it was made.
    pub identity: DatabaseId,
    /// Only the role that made it, and an administrator, may use it.
    pub role: String,
}

fn routed(effect: Effect, template: &str, parameters: &[&str]) -> Routed {
    Routed { database: SLOTS_DATABASE.into(), ..statement(effect, template, parameters) }
}

/// The last answer, unless there has never been a slot.
async fn run(backend: &mut impl Backend, statements: Vec<Routed>) -> Result<Option<Answer>> {
    let mut outcome = backend.whole(statements, Ending::Commit, &Cancel::default()).await;
    match outcome.error {
        Some(error) if [SqlState::UNKNOWN_DATABASE, SqlState::UNKNOWN_SCHEMA].contains(&error.state) => {
            Ok(None)
        }
        error => error.map_or(Ok(outcome.answers.pop()), Err),
    }
}

/// Those of one database, or of all.
pub async fn list(backend: &mut impl Backend, database: Option<&str>) -> Result<Vec<Slot>> {
    let query = match database {
        Some(database) => routed(Effect::Read, "SELECT * FROM slots WHERE database = $1", &[database]),
        None => routed(Effect::Read, "SELECT * FROM slots", &[]),
    };
    let slot = |[database, name, identity, role, is_temporary, process, confirmed]: [String; 7]| {
        let (is_temporary, process, confirmed) =
            (is_temporary == "t", process.parse().ok(), Lsn(confirmed.parse().unwrap_or(0)));
        let listed = ListedSlot { database, name, is_temporary, process, confirmed, is_lost: false };
        Slot { listed, identity: DatabaseId(identity.parse().unwrap_or(0)), role }
    };
    Ok(run(backend, vec![query]).await?.iter().flat_map(rows).map(slot).collect())
}

impl Slot {
    pub async fn insert(&self, backend: &mut impl Backend) -> Result<()> {
        let (ListedSlot { database, name, process, .. }, identity) =
            (&self.listed, self.identity.0.to_string());
        let statements = vec![
            routed(Effect::CreateDatabase, &format!("CREATE SCHEMA IF NOT EXISTS {SLOTS_DATABASE}"), &[]),
            routed(Effect::Write, TABLE, &[]),
            routed(
                Effect::Write,
                "INSERT INTO slots VALUES ($1, $2, $3, $4, true, $5, 0)",
                &[database, name, &identity, &self.role, &spell(*process)],
            ),
        ];
        run(backend, statements).await.map(drop)
    }

    /// Stores it as it is now, but held by `process`. Like a deletion, it returns false if another session has taken it.
    pub async fn store(&mut self, backend: &mut impl Backend, process: Option<u32>) -> Result<bool> {
        let ListedSlot { database, name, is_temporary, confirmed, .. } = &self.listed;
        let update = "UPDATE slots SET process = nullif($4::bigint, -1), is_temporary = $5, confirmed = greatest(confirmed, $6) \
            WHERE database = $1 AND name = $2 AND coalesce(process, -1) = $3 RETURNING confirmed";
        let (holders, is_temporary) = ([self.listed.process, process].map(spell), is_temporary.to_string());
        let update = routed(
            Effect::Write,
            update,
            &[database, name, &holders[0], &holders[1], &is_temporary, &confirmed.0.to_string()],
        );
        let Some([confirmed]) = run(backend, vec![update]).await?.iter().flat_map(rows).next() else {
            return Ok(false);
        };
        (self.listed.process, self.listed.confirmed) = (process, Lsn(confirmed.parse().unwrap_or(0)));
        Ok(true)
    }

    pub async fn delete(&self, backend: &mut impl Backend) -> Result<bool> {
        let ListedSlot { database, name, process, .. } = &self.listed;
        let delete = "DELETE FROM slots WHERE database = $1 AND name = $2 AND coalesce(process, -1) = $3";
        let deleted =
            run(backend, vec![routed(Effect::Write, delete, &[database, name, &spell(*process)])]).await?;
        Ok(deleted.is_some_and(|answer| answer.count > 0))
    }
}

fn spell(process: Option<u32>) -> String {
    process.map_or(-1, i64::from).to_string()
}
