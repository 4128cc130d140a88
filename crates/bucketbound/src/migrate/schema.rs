//! Finds schemas that were altered by hand.
//!
//! A schema is described as lines of text, one for each column, constraint, index and so on, without oids or
//! positions. So a change that was made and undone leaves no trace. When a run has brought a database up to
//! date, it records the hash of those lines in the ledger. That costs a node more than most files do, so once
//! a [`Sample`] of databases has agreed on the hash, the rest are simply given it.
//!
//! A database's own record is not enough, because it takes in whatever was altered before the run. So what we
//! expect is the hash that most databases recorded at the same file, and its own only where there is no majority.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;

use super::{
    fleet::{Database, Fleet},
    folder::File,
    ledger::{self, Standing, TABLE, Trouble},
};
use crate::client::{Error, Session};

/// With an empty path, names are spelled in full whatever the database's settings.
const SETTINGS: &str = "SET LOCAL search_path = ''; SET LOCAL TimeZone = 'UTC'";
/// How the names begin of what our own commands keep in a database. Those are no part of its schema.
const OUR_TABLES: &str = "^bucketbound_(migrations|import)";
/// What was left out of the hashes that earlier releases recorded.
const ONLY_LEDGER: &str = "^bucketbound_migrations";
/// Of the relations that [`lines`] picks. A database's own objects have oids from 16384 up.
const LINES: &str = "
    SELECT 'schema ' || nspname AS line FROM pg_namespace WHERE oid >= 16384 AND nspname NOT LIKE 'pg\\_%'
    UNION ALL SELECT CASE relkind WHEN 'i' THEN pg_get_indexdef(oid) WHEN 'S' THEN 'sequence ' || name
        WHEN 'r' THEN 'table ' || name WHEN 'c' THEN 'type ' || name
        ELSE 'view ' || name || ' ' || pg_get_viewdef(oid) END FROM relation
    UNION ALL SELECT concat_ws(' ', 'column', name || '.' || attname, format_type(atttypid, atttypmod),
        CASE WHEN attnotnull THEN 'NOT NULL' END, CASE WHEN attidentity <> '' THEN 'IDENTITY' END,
        'DEFAULT ' || pg_get_expr(adbin, adrelid))
        FROM relation JOIN pg_attribute ON attrelid = relation.oid
        LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        WHERE relkind IN ('r', 'c') AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT concat_ws(' ', 'constraint', conname, 'on ' || name, pg_get_constraintdef(k.oid))
        FROM pg_constraint k LEFT JOIN relation ON conrelid = relation.oid WHERE conrelid = 0 OR name IS NOT NULL
    UNION ALL SELECT 'label ' || enumlabel || ' of ' || format_type(enumtypid, NULL) FROM pg_enum
    UNION ALL SELECT 'function ' || proname || ' ' || prosrc FROM pg_proc WHERE oid >= 16384";
/// How many drifted databases are read again to say how they differ, and how many differences each shows.
const MOST_EXPLAINED: usize = 50;
const MOST_DIFFERENCES: usize = 3;

fn lines(left_out: &str) -> String {
    format!(
        "WITH relation AS (
            SELECT c.oid, c.relkind, n.nspname || '.' || c.relname AS name
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE c.oid >= 16384 AND c.relpersistence <> 't' AND c.relname !~ '{left_out}') {LINES}"
    )
}

fn select_hash(left_out: &str) -> String {
    format!(
        "SELECT coalesce(md5(string_agg(line, chr(10) ORDER BY line)), 'empty') FROM ({}) lines",
        lines(left_out)
    )
}

/// How often each hash has been recorded in this run.
#[derive(Default)]
pub struct Sample {
    counts: BTreeMap<String, usize>,
    size: usize,
    /// The hash of nine in ten, once there have been enough.
    pub agreed: Option<String>,
}

impl Sample {
    const ENOUGH: usize = 32;

    pub fn add(&mut self, hash: String) {
        let count = self.counts.entry(hash.clone()).or_default();
        (*count, self.size) = (*count + 1, self.size + 1);
        if self.size >= Self::ENOUGH && 10 * *count >= 9 * self.size {
            self.agreed = Some(hash);
        }
    }
}

/// Records the schema that `file` has left and gives its hash, unless the ledger has moved on or has a record already.
pub async fn record(session: &mut Session<'_>, file: &File) -> Result<Option<String>, Error> {
    let update = format!(
        "{SETTINGS}; UPDATE {TABLE} SET schema_hash = ({}), error = NULL
         WHERE version = {} AND schema_hash IS NULL
         AND version = (SELECT max(version) FROM {TABLE} WHERE applied_at IS NOT NULL) RETURNING schema_hash",
        select_hash(OUR_TABLES),
        file.version
    );
    Ok(session.query(&update).await?.first().map(|row| row.text(0)))
}

/// The ledger and the hash of the schema, at one moment, so that a run in progress does not look like drift.
pub async fn inspect(
    session: &mut Session<'_>,
    database: &str,
    files: &[File],
) -> Result<(Standing, Option<String>), Error> {
    let (ledger, hash) = (ledger::select(database, files), select_hash(OUR_TABLES));
    let mut rows = match session.query(&format!("{SETTINGS}; {ledger}; {hash}")).await {
        Err(error) => return Ok((Standing::of_error(error)?, None)),
        Ok(rows) => rows,
    };
    let hash = rows.pop().map(|row| row.text(0));
    let mut standing = Standing::of(&rows, files);
    if standing.recorded_schema.is_some() && standing.recorded_schema != hash {
        let earlier = session.query(&format!("{SETTINGS}; {}", select_hash(ONLY_LEDGER))).await?;
        if standing.recorded_schema == earlier.first().map(|row| row.text(0)) {
            standing.recorded_schema.clone_from(&hash);
        }
    }
    Ok((standing, hash))
}

/// Marks the databases whose schema is not the expected one. All have been inspected.
pub async fn find_drift(fleet: &Fleet) {
    let drifted = drifted(&fleet.databases.lock());
    let explain = async |(at, (name, model)): (usize, (String, Option<String>))| {
        let how = match model.filter(|_| at < MOST_EXPLAINED) {
            Some(model) => differences(fleet, &name, &model).await.unwrap_or_default(),
            None => String::new(),
        };
        fleet.update(&name, |database| {
            let how = match database.standing.trouble.take() {
                Some(Trouble::Failed(error)) => format!("{how}. The next file failed: {error}"),
                _ => how,
            };
            database.standing.trouble = Some(Trouble::Altered(how));
        });
    };
    join_all(drifted.into_iter().enumerate().map(explain)).await;
}

/// Each comes with a database that has the schema that it should have, if there is one.
fn drifted(databases: &BTreeMap<String, Database>) -> Vec<(String, Option<String>)> {
    let mut by_file = BTreeMap::<_, Vec<_>>::new();
    for (name, Database { standing, schema, .. }) in databases {
        if let (Some(schema), 1.., None | Some(Trouble::Failed(_))) =
            (schema, standing.applied, &standing.trouble)
        {
            let recorded = standing.recorded_schema.as_ref().unwrap_or(schema);
            by_file.entry(standing.applied).or_default().push((name, recorded, schema));
        }
    }
    let mut drifted = Vec::new();
    for peers in by_file.values() {
        let mut votes = BTreeMap::<_, usize>::new();
        peers.iter().for_each(|&(_, recorded, _)| *votes.entry(recorded).or_default() += 1);
        let majority = votes.into_iter().find(|&(_, votes)| 2 * votes > peers.len()).map(|(hash, _)| hash);
        let models = BTreeMap::from_iter(peers.iter().map(|&(name, _, schema)| (schema, name)));
        for &(name, recorded, schema) in peers {
            let expected = majority.unwrap_or(recorded);
            if schema != expected {
                drifted.push((name.clone(), models.get(expected).map(|&model| model.clone())));
            }
        }
    }
    drifted
}

async fn differences(fleet: &Fleet, name: &str, model: &str) -> Result<String, Error> {
    let select = format!(
        "{SETTINGS}; SELECT left(line, 300) FROM ({}) lines ORDER BY 1 LIMIT 50000",
        lines(OUR_TABLES)
    );
    let lines = async |database| {
        let rows = fleet.server.session(database).query(&select).await?;
        Ok::<_, Error>(BTreeSet::from_iter(rows.iter().map(|row| row.text(0))))
    };
    let (own, expected) = (lines(name).await?, lines(model).await?);
    let extra = own.difference(&expected).map(|line| format!("; it has {line}"));
    let missing = expected.difference(&own).map(|line| format!("; it lacks {line}"));
    let mut all = Vec::from_iter(extra.chain(missing));
    if all.len() > MOST_DIFFERENCES + 1 {
        let more = all.drain(MOST_DIFFERENCES..).count();
        all.push(format!("; and {more} more differences"));
    }
    Ok(all.concat())
}
