//! The table in each database that says which files it has had.
//!
//! A file's transaction begins with a *guard*, which fails unless the ledger holds exactly as many files
//! as come before it, and then adds the file's own line. Transactions are serializable, so of all the
//! attempts at one file, by any number of runs, only one can commit. That makes every query here safe to
//! send again after an unknown outcome. After an error, the ledger says whether it was the file's fault.
//!
//! No grant on a database lets a role change this table. But a merchant may have made it, and may have taken lines out. So no
//! file is applied by a ledger that is another role's, or that has anything attached. Such a role's ledger is
//! [taken over](take_over) only while it lacks no file. What we read from one is bounded, and counts for that database alone.
//! Nor does a database pass for a new one just because it [has no ledger](find_lost_lines).

use std::collections::BTreeSet;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::ALWAYS_THERE;
use tokio_postgres::error::SqlState;

use super::folder::File;
use crate::client::{Error, Row, Session};

pub const TABLE: &str = "public.bucketbound_migrations";
/// A line without `applied_at` is an attempt that failed. `schema_hash` is explained in `schema`.
const COLUMNS: &str = "version bigint PRIMARY KEY, name text NOT NULL, checksum text NOT NULL, \
                       applied_at timestamptz, error text, schema_hash text";
/// Of a row of `pg_class`. Whatever else a relation has could hide or drop a line. Foreign keys count as triggers.
const IS_PLAIN: &str = "relkind = 'r' AND NOT (relhastriggers OR relrowsecurity OR relispartition)";
const IS_OURS: &str = "pg_get_userbyid(relowner) IN ('postgres', current_user)";
const WAIT_FOR_OTHER_RUN: &str = "10min";

/// Where a database stands.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    /// How many of the folder's files it has had, from the first on.
    pub applied: usize,
    pub trouble: Option<Trouble>,
    /// The hash of the schema that the last of those left.
    pub recorded_schema: Option<String>,
    /// Its ledger is another role's.
    pub is_anothers: bool,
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
    pub fn of(rows: &[Row], files: &[File]) -> Self {
        let Some((owner, lines)) = rows.split_first() else { return Self::default() };
        let mut standing = Self { is_anothers: owner.text(1) != "t", ..Self::default() };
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
        if standing.is_anothers && standing.can_advance(files) {
            standing.trouble = Some(Trouble::Diverged(format!(
                "its ledger belongs to {}, which may have taken lines out. If it lists every file that the database \
                 has had, run ALTER TABLE {TABLE} OWNER TO postgres there",
                owner.text(0)
            )));
        }
        standing
    }

    /// From the error of [`select`], if that says anything of the ledger.
    pub fn of_error(error: Error) -> Result<Self, Error> {
        if error.is(&SqlState::UNDEFINED_TABLE) || error.is(&SqlState::INVALID_SCHEMA_NAME) {
            Ok(Self::default())
        } else if error.is(&SqlState::DIVISION_BY_ZERO) {
            let how = "its ledger is no plain table. Drop its triggers, foreign keys and row security, detach it if it is a \
                       partition, and see that it lists every file that the database has had";
            Ok(Self { trouble: Some(Trouble::Diverged(how.into())), ..Self::default() })
        } else {
            Err(error)
        }
    }

    pub fn can_be_taken_over(&self, files: &[File]) -> bool {
        self.is_anothers && self.trouble.is_none() && self.applied == files.len()
    }
}

/// Fails unless this holds of the ledger's row in `pg_class`.
fn guard(condition: &str) -> String {
    format!("SELECT 1 / ({condition})::int FROM pg_catalog.pg_class WHERE oid = '{TABLE}'::regclass")
}

/// Gives the ledger's owner, and then its lines. It can be sent on a connection to any database. One line more than there are
/// files shows that there are too many. Only a plain table is read, since a view or a policy could run a merchant's code.
pub fn select(database: &str, files: &[File]) -> String {
    let table = format!("{}.{TABLE}", escape_identifier(database));
    format!(
        "SELECT pg_get_userbyid(relowner), {IS_OURS}, 1 / ({IS_PLAIN})::int FROM pg_catalog.pg_class WHERE oid = {}::regclass; \
         SELECT version::bigint, left(name, 255), left(checksum, 65), applied_at IS NOT NULL, left(error, 1000), \
         left(schema_hash, 64) FROM {table} ORDER BY applied_at IS NULL, 1 LIMIT {}",
        escape_literal(&table),
        files.len() + 1
    )
}

pub async fn read(session: &mut Session<'_>, database: &str, files: &[File]) -> Result<Standing, Error> {
    session
        .query(&select(database, files))
        .await
        .map_or_else(Standing::of_error, |rows| Ok(Standing::of(&rows, files)))
}

/// Why a database whose ledger has no file may have had some all the same. `pooled` is connected to `postgres`.
///
/// A merchant that restores its own database makes every table anew, and may leave the ledger out or drop it.
pub async fn find_lost_lines(
    own: &mut Session<'_>,
    pooled: &mut Session<'_>,
    files: &[File],
) -> Result<Option<Trouble>, Error> {
    let names = match own.query("SELECT pg_catalog.unnest(pg_catalog.bucketbound_unrecorded_tables())").await
    {
        // The nodes of an earlier release cannot tell.
        Err(error) if error.is(&SqlState::UNDEFINED_FUNCTION) => return Ok(None),
        names => names?,
    };
    let mut platforms = BTreeSet::new();
    for [role, table] in names.as_chunks().0 {
        let deed = match table.exact(0) {
            _ if platforms.contains(&role.exact(0)) => continue,
            name if TABLE.strip_prefix("public.") == Some(&name) => "dropped it".into(),
            name => match files.iter().find(|file| has_name(&file.text, &name)) {
                Some(file) => format!("made the table {}, which {} names", table.text(0), file.name),
                None => continue,
            },
        };
        let is_platform = format!(
            "SELECT pg_catalog.has_database_privilege({}, '{ALWAYS_THERE}', 'CREATE')",
            escape_literal(&role.exact(0))
        );
        match pooled.query(&is_platform).await {
            Ok(rows) if rows.first().is_some_and(|row| row.text(0) == "t") => platforms.insert(role.exact(0)),
            Err(error) if !error.is(&SqlState::UNDEFINED_OBJECT) => return Err(error),
            _ => {
                return Ok(Some(Trouble::Diverged(format!(
                    "no ledger says which files it has had, and {} has {deed}. If it has had some, restore its ledger. \
                     If it has had none, pass --accept-unrecorded",
                    role.text(0)
                ))));
            }
        };
    }
    Ok(None)
}

fn has_name(text: &str, name: &str) -> bool {
    let (text, name) = (text.to_lowercase(), name.replace('"', "\"\"").to_lowercase());
    let is_of_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    text.match_indices(&name)
        .any(|(at, _)| !text[..at].ends_with(is_of_word) && !text[at + name.len()..].starts_with(is_of_word))
}

/// Makes the ledger afresh from its lines, if it still has every file. So nothing is left that its maker has put on it.
/// One that cannot be dropped is taken as it is, since its maker must not keep it.
pub async fn take_over(session: &mut Session<'_>, files: &[File]) -> Result<(), Error> {
    let all = Vec::from_iter(files.iter().map(|file| file.version.to_string())).join(",");
    let has_all = |table| {
        format!(
            "SELECT 1 / (coalesce(string_agg(version::text, ',' ORDER BY version), '') = '{all}')::int
             FROM {table} WHERE applied_at IS NOT NULL"
        )
    };
    let (is_plain, copy) = (guard(IS_PLAIN), &*format!("{TABLE}_taken"));
    let remake = format!(
        "{is_plain}; CREATE TABLE {copy} ({COLUMNS});
         INSERT INTO {copy} SELECT version, name, checksum, applied_at, error, schema_hash FROM {TABLE}; {};
         DROP TABLE {TABLE}; {} INSERT INTO {TABLE} SELECT * FROM {copy}; DROP TABLE {copy}",
        has_all(copy),
        create()
    );
    match session.query(&remake).await {
        Err(error) if !matches!(error, Error::Unavailable(_)) => {
            let take = format!("{is_plain}; {}; ALTER TABLE {TABLE} OWNER TO CURRENT_USER", has_all(TABLE));
            session.query(&take).await.map(drop)
        }
        remade => remade.map(drop),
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
        "{create} {};
         SELECT 1 / (count(applied_at) = {before})::int FROM {TABLE};
         DELETE FROM {TABLE} WHERE applied_at IS NULL;
         INSERT INTO {TABLE} (version, name, checksum, applied_at, schema_hash) VALUES ({}, now(), {schema_hash})",
        guard(&format!("{IS_PLAIN} AND {IS_OURS}")),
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
