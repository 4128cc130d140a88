//! The table in each database that says which files it has had.
//!
//! A file's transaction begins with a *guard*, which fails unless the ledger holds exactly as many files
//! as come before it, and then adds the file's own line. Transactions are serializable, so of all the
//! attempts at one file, by any number of runs, only one can commit. That makes every query here safe to
//! send again after an unknown outcome. After an error, the ledger says whether it was the file's fault.
//!
//! No grant on a database lets a role change this table, and each file's transaction takes it over. But a merchant may have
//! made it, so what we read from it is bounded, and is trusted for that database alone.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio_postgres::error::SqlState;

use super::folder::File;
use crate::client::{Error, Row, Session};

pub const TABLE: &str = "public.bucketbound_migrations";
/// A line without `applied_at` is an attempt that failed. `schema_hash` is explained in `schema`.
const COLUMNS: &str = "version bigint PRIMARY KEY, name text NOT NULL, checksum text NOT NULL, \
                       applied_at timestamptz, error text, schema_hash text";
const WAIT_FOR_OTHER_RUN: &str = "10min";

/// Where a database stands.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    /// How many of the folder's files it has had, from the first on.
    pub applied: usize,
    pub trouble: Option<Trouble>,
    /// The hash of the schema that the last of those left.
    pub recorded_schema: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Trouble {
    /// The next file was tried, and gave this error.
    Failed(String),
    /// It has had another text of the next file.
    Changed,
    /// Its ledger is not a beginning of the folder, in this way.
    Diverged(String),
    /// Its schema was altered by hand, in this way.
    Altered(String),
    /// We could not find out, for this reason.
    Unknown(String),
}

impl Standing {
    pub fn can_advance(&self, files: &[File]) -> bool {
        self.applied < files.len() && matches!(self.trouble, None | Some(Trouble::Failed(_)))
    }

    pub fn changed_file(&self) -> Option<usize> {
        (self.trouble == Some(Trouble::Changed)).then_some(self.applied)
    }

    /// From the answer to [`select`].
    pub fn of(lines: &[Row], files: &[File]) -> Self {
        let mut standing = Self::default();
        // We make the table together with its first line.
        if lines.is_empty() {
            let how = "its ledger has been emptied. If it has had no file, drop bucketbound_migrations";
            standing.trouble = Some(Trouble::Diverged(how.into()));
        }
        for line in lines {
            let [version, name, checksum, is_applied, error, schema] =
                std::array::from_fn(|at| line.text(at));
            let is_named = |file: &&File| version.parse() == Ok(file.version);
            let next = files.get(standing.applied);
            standing.trouble = match (next.filter(is_named), is_applied == "t") {
                (Some(_), false) => Some(Trouble::Failed(error)),
                // The file that failed has since been taken out, or given another number.
                (None, false) => continue,
                (Some(file), true) if file.checksum == checksum => None,
                (Some(_), true) => Some(Trouble::Changed),
                (None, true) => Some(Trouble::Diverged(match next.zip(files.iter().find(is_named)) {
                    Some((next, _)) => {
                        format!("it has had {name}, but not {}, which comes before", next.name)
                    }
                    None => format!("it has had {name}, which is not in the folder"),
                })),
            };
            match standing.trouble {
                None => standing.applied += 1,
                Some(Trouble::Failed(_)) => continue,
                Some(_) => break,
            }
            standing.recorded_schema = Some(schema).filter(|hash| !hash.is_empty());
        }
        standing
    }
}

/// It can be sent on a connection to any database. One line more than there are files shows that there are too many.
pub fn select(database: &str, files: &[File]) -> String {
    format!(
        "SELECT version::bigint, left(name, 255), left(checksum, 65), applied_at IS NOT NULL, left(error, 1000), \
         left(schema_hash, 64) FROM {}.{TABLE} ORDER BY applied_at IS NULL, 1 LIMIT {}",
        escape_identifier(database),
        files.len() + 1
    )
}

pub fn is_absent(error: &Error) -> bool {
    error.is(&SqlState::UNDEFINED_TABLE) || error.is(&SqlState::INVALID_SCHEMA_NAME)
}

pub async fn read(session: &mut Session<'_>, database: &str, files: &[File]) -> Result<Standing, Error> {
    match session.query(&select(database, files)).await {
        Err(error) if is_absent(&error) => Ok(Standing::default()),
        lines => Ok(Standing::of(&lines?, files)),
    }
}

/// Applies the file that has so many before it. The transaction is sent whole, so it never conflicts with
/// the merchant's own, and holds no lock across a round trip.
pub async fn apply(
    session: &mut Session<'_>,
    file: &File,
    before: usize,
    schema_hash: Option<&str>,
) -> Result<(), Error> {
    let schema_hash = schema_hash.map_or("NULL".into(), escape_literal);
    let create = if before == 0 { create() } else { String::new() };
    let claim = format!(
        "{create} ALTER TABLE {TABLE} OWNER TO CURRENT_USER;
         SELECT 1 / (count(applied_at) = {before})::int FROM {TABLE};
         DELETE FROM {TABLE} WHERE applied_at IS NULL;
         INSERT INTO {TABLE} (version, name, checksum, applied_at, schema_hash) VALUES ({}, now(), {schema_hash})",
        identity(file)
    );
    run_claimed(session, &claim, file).await
}

/// Whether [`apply_large`] may succeed where [`apply`] gave this error.
pub fn was_too_large(file: &File, error: &Error) -> bool {
    let limits =
        [SqlState::PROGRAM_LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY, SqlState::CONFIGURATION_LIMIT_EXCEEDED];
    file.only_builds && limits.iter().any(|limit| error.is(limit))
}

/// A node builds an index of any size only in a transaction of nothing but CREATE INDEX and ALTER TABLE.
/// So this claims the file with an ALTER TABLE, which marks the line of its failure as applied. The guard
/// is a division, which fails if that line has been marked already. Whoever has deleted it has applied some
/// file that does not come `before`, so the other division fails on that one's line.
pub async fn apply_large(session: &mut Session<'_>, file: &File, before: &[File]) -> Result<(), Error> {
    let File { version, checksum, .. } = file;
    let known = Vec::from_iter(before.iter().chain([file]).map(|file| file.version.to_string())).join(", ");
    let claim = format!(
        "ALTER TABLE {TABLE} ALTER applied_at TYPE timestamptz USING CASE
             WHEN 1 / (applied_at IS NULL OR version IN ({known}))::int = 0 THEN NULL
             WHEN version <> {version} THEN applied_at
             WHEN 1 / (applied_at IS NULL AND checksum = '{checksum}')::int = 1 THEN now() END"
    );
    run_claimed(session, &claim, file).await
}

async fn run_claimed(session: &mut Session<'_>, claim: &str, file: &File) -> Result<(), Error> {
    if file.runs_alone {
        return run_alone(session, claim, file).await;
    }
    // The file's own BEGIN does nothing, and its COMMIT, which can only come last, takes the place of ours.
    // The line break ends a last comment.
    let level = file.isolation.map_or(String::new(), |level| format!("ISOLATION LEVEL {level}"));
    session.query(&format!("BEGIN {level}; {claim};\n{}\n;COMMIT", file.text)).await?;
    // What a file has SET must not reach the next, or a run that resumed between them would differ.
    session.reset().await;
    Ok(())
}

/// Such a file is no part of its claim's transaction. So the claim is tried first, and a lock keeps another run from applying
/// this file and later ones in between, after which it would no longer be harmless.
async fn run_alone(session: &mut Session<'_>, claim: &str, file: &File) -> Result<(), Error> {
    let lock = format!(
        "SET lock_timeout = '{WAIT_FOR_OTHER_RUN}'; SELECT pg_advisory_lock(hashtextextended('{TABLE}', 0)); RESET lock_timeout"
    );
    match session.in_turn(&[&lock, &format!("BEGIN; {claim}; ROLLBACK"), &file.text, claim]).await {
        Err(error) if error.is(&SqlState::LOCK_NOT_AVAILABLE) => {
            return Err(Error::Unavailable(format!(
                "another run may still be applying {}: {error}",
                file.name
            )));
        }
        ran => ran?,
    };
    session.reset().await;
    Ok(())
}

/// Keeps the error for `--status`, unless the file has been applied after all.
pub async fn record_failure(session: &mut Session<'_>, file: &File, error: &str) -> Result<(), Error> {
    let upsert = format!(
        "{} INSERT INTO {TABLE} AS line (version, name, checksum, error) VALUES ({}, {})
         ON CONFLICT (version) DO UPDATE SET name = excluded.name, checksum = excluded.checksum, error = excluded.error
         WHERE line.applied_at IS NULL",
        create(),
        identity(file),
        escape_literal(error)
    );
    session.query(&upsert).await.map(drop)
}

/// Makes the ledger say that it was this text of the file that was applied.
pub async fn accept(session: &mut Session<'_>, file: &File) -> Result<(), Error> {
    let File { version, checksum, .. } = file;
    let update = format!("UPDATE {TABLE} SET checksum = '{checksum}' WHERE version = {version} RETURNING 1");
    session.query(&update).await.map(drop)
}

fn create() -> String {
    format!("CREATE TABLE IF NOT EXISTS {TABLE} ({COLUMNS});")
}

fn identity(file: &File) -> String {
    format!("{}, {}, '{}'", file.version, escape_literal(&file.name), file.checksum)
}
