//! Replication slots are rows of a reserved database. A slot holds nothing back: it is only a consumer's position.

use std::time::Duration;

use host::{Host, TICK};
use sql::{
    ALWAYS_THERE, Answer, DatabaseId, Effect,
    feed::{ListedSlot, Lsn},
};
use values::{Result, SqlState};

use crate::{
    Backend, Cancel, Ending, Routed, may_pass,
    roles::{
        Role,
        store::{rows, statement},
    },
};

const SLOTS_DATABASE: &str = "pg_slots";
/// For seeing a write through. That database has a new owner within this time.
const PATIENCE: Duration = Duration::from_secs(30);

/// Each database has names of its own, since every merchant's consumer will choose the same one.
const TABLE: &str = "CREATE TABLE IF NOT EXISTS slots (database text, name text, identity numeric NOT NULL, \
    role text NOT NULL, is_temporary boolean NOT NULL, process bigint, confirmed numeric NOT NULL, PRIMARY KEY (database, name))";
const LATER_COLUMNS: &str =
    "ALTER TABLE slots ADD COLUMN IF NOT EXISTS role_key numeric, ADD COLUMN IF NOT EXISTS quiet text";

pub struct Slot {
    pub listed: ListedSlot,
    /// The database that had the name when it was made.
    pub identity: DatabaseId,
    /// Only the role that made it, and an administrator, may use it.
    pub role: String,
    /// Tells that role from its namesakes. A slot of format 12 has none until its role next takes it.
    pub role_key: Option<u64>,
    /// The last two, in order. A consumer that has been sent a transaction may yet come back without it.
    pub quiet: Vec<Quiet>,
}

/// A stretch in which a stream has found nothing to send. Positions count time, and Debezium confirms only those of changes.
/// Without this, its slot would be lost whenever its merchant had written nothing for as long as the retention.
#[derive(Clone, PartialEq)]
pub struct Quiet {
    /// A consumer that asks for what follows this has had every change before the stretch.
    pub since: Lsn,
    pub through: Lsn,
    /// The names that the stream asked for.
    pub publications: String,
}

impl Quiet {
    fn parse(text: &str) -> Option<Self> {
        let [since, through, publications] = Vec::from_iter(text.splitn(3, ' '))[..] else { return None };
        Some(Self {
            since: since.parse().ok()?,
            through: through.parse().ok()?,
            publications: publications.into(),
        })
    }

    fn spell(&self) -> String {
        format!("{} {} {}", self.since, self.through, self.publications)
    }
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

/// Runs a write until its outcome is known, or with `insists` until it is done. A slot would otherwise stay with a session that
/// does not know of it, or pass changes that nobody was given. `write` is told whether an earlier try may have committed.
async fn see_through(
    host: &Host,
    backend: &mut impl Backend,
    insists: bool,
    write: impl Fn(bool) -> Vec<Routed>,
) -> Result<Option<Answer>> {
    let (gives_up_at, mut doubt) = (host.now() + PATIENCE, None);
    loop {
        match run(backend, write(doubt.is_some())).await {
            Err(error) if error.state == SqlState::OUTCOME_UNKNOWN => doubt = Some(error),
            Err(error) if may_pass(&error) && (doubt.is_some() || insists && host.now() < gives_up_at) => {}
            Err(error) => return Err(doubt.unwrap_or(error)),
            known => return known,
        }
        if let Some(doubt) = doubt.take_if(|_| host.now() >= gives_up_at) {
            return Err(doubt);
        }
        host.sleep(TICK).await;
    }
}

/// Ends the fleet's capture, unless it still has a slot. One has just gone, so no failure here may say that it has not.
pub async fn end_unused_capture(host: &Host, backend: &mut impl Backend) {
    let gives_up_at = host.now() + PATIENCE;
    while let Ok(mut feed) = backend.feed() {
        match feed.end(Box::pin(async { Ok(list(backend, Some(ALWAYS_THERE)).await?.is_empty()) })).await {
            Ok(()) => return,
            Err(error) if may_pass(&error) && host.now() < gives_up_at => host.sleep(TICK).await,
            Err(error) => {
                return tracing::warn!(%error, "the fleet's changes may be recorded until its next slot is dropped");
            }
        }
    }
}

/// Those of one database, or of all.
pub async fn list(backend: &mut impl Backend, database: Option<&str>) -> Result<Vec<Slot>> {
    let query = match database {
        Some(database) => routed(Effect::Read, "SELECT * FROM slots WHERE database = $1", &[database]),
        None => routed(Effect::Read, "SELECT * FROM slots", &[]),
    };
    let slot =
        |[database, name, identity, role, is_temporary, process, confirmed, role_key, quiet]: [String; 9]| {
            let (is_temporary, process, confirmed) =
                (is_temporary == "t", process.parse().ok(), Lsn(confirmed.parse().unwrap_or(0)));
            let listed = ListedSlot { database, name, is_temporary, process, confirmed, is_lost: false };
            Slot {
                listed,
                identity: DatabaseId(identity.parse().unwrap_or(0)),
                role,
                role_key: role_key.parse().ok(),
                quiet: quiet.lines().filter_map(Quiet::parse).collect(),
            }
        };
    Ok(run(backend, vec![query]).await?.iter().flat_map(rows).map(slot).collect())
}

pub fn forgetting(database: &str) -> Routed {
    routed(Effect::Write, "DELETE FROM slots WHERE database = $1", &[database])
}

impl Slot {
    pub fn is_made_by(&self, role: &Role) -> bool {
        self.role == *role.name && self.role_key.is_none_or(|key| key == role.key())
    }

    pub fn note_quiet(&mut self, quiet: Quiet) {
        self.quiet.retain(|it| it.since != quiet.since && it.publications == quiet.publications);
        self.quiet.insert(self.quiet.partition_point(|it| it.since < quiet.since), quiet);
        self.quiet.drain(..self.quiet.len().saturating_sub(2));
    }

    /// Returns false if its name is taken.
    pub async fn insert(&self, host: &Host, backend: &mut impl Backend) -> Result<bool> {
        let ListedSlot { database, name, process, .. } = &self.listed;
        let (identity, key) = (self.identity.0.to_string(), self.role_key.unwrap_or(0).to_string());
        let insert = "INSERT INTO slots VALUES ($1, $2, $3, $4, true, $5, 0, $6) ON CONFLICT (database, name) \
            DO UPDATE SET confirmed = 0 WHERE slots.process = excluded.process AND slots.confirmed = 0";
        let write = |_| {
            vec![
                routed(Effect::CreateDatabase, &format!("CREATE SCHEMA IF NOT EXISTS {SLOTS_DATABASE}"), &[]),
                routed(Effect::Write, TABLE, &[]),
                routed(Effect::Write, LATER_COLUMNS, &[]),
                routed(
                    Effect::Write,
                    insert,
                    &[database, name, &identity, &self.role, &spell(*process), &key],
                ),
            ]
        };
        Ok(see_through(host, backend, false, write).await?.is_some_and(|answer| answer.count > 0))
    }

    /// Brings a slot of format 12 up to date, as far as this role can.
    pub async fn adopt(&self, backend: &mut impl Backend, role: &Role) -> Result<()> {
        if self.role_key.is_none() {
            let update = "UPDATE slots SET role_key = $2 WHERE role = $1 AND role_key IS NULL";
            let update = routed(Effect::Write, update, &[&role.name, &role.key().to_string()]);
            run(backend, vec![routed(Effect::Write, LATER_COLUMNS, &[]), update]).await?;
        }
        Ok(())
    }

    /// Stores it as it is now, but held by `process`. Returns false if another session has taken it.
    pub async fn store(
        &mut self,
        host: &Host,
        backend: &mut impl Backend,
        process: Option<u32>,
    ) -> Result<bool> {
        let ListedSlot { database, name, is_temporary, confirmed, .. } = &self.listed;
        let update = "UPDATE slots SET process = nullif($4::bigint, -1), is_temporary = $5, confirmed = greatest(confirmed, $6), \
            quiet = $8 WHERE database = $1 AND name = $2 AND coalesce(process, -1) IN ($3, $7) RETURNING confirmed";
        let [old, new] = [self.listed.process, process].map(spell);
        let (is_temporary, confirmed) = (is_temporary.to_string(), confirmed.0.to_string());
        let quiet = Vec::from_iter(self.quiet.iter().map(Quiet::spell)).join("\n");
        let write = |is_again| {
            let or_else = if is_again { &new } else { &old };
            vec![routed(
                Effect::Write,
                update,
                &[database, name, &old, &new, &is_temporary, &confirmed, or_else, &quiet],
            )]
        };
        let stored = see_through(host, backend, process.is_none(), write).await?;
        let Some([confirmed]) = stored.iter().flat_map(rows).next() else { return Ok(false) };
        (self.listed.process, self.listed.confirmed) = (process, Lsn(confirmed.parse().unwrap_or(0)));
        Ok(true)
    }

    /// Unless another session has taken it.
    pub async fn delete(&self, host: &Host, backend: &mut impl Backend) -> Result<()> {
        let ListedSlot { database, name, process, .. } = &self.listed;
        let delete = "DELETE FROM slots WHERE database = $1 AND name = $2 AND coalesce(process, -1) = $3";
        let write = |_| vec![routed(Effect::Write, delete, &[database, name, &spell(*process)])];
        see_through(host, backend, true, write).await.map(drop)
    }
}

fn spell(process: Option<u32>) -> String {
    process.map_or(-1, i64::from).to_string()
}
