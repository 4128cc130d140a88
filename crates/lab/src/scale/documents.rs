//! Databases of any size whose every row can be checked.
//!
//! A row's reference and body follow from its database and id, and the body does not compress. Its
//! stamp only ever rises, so a write can be repeated, and a read must show at least the highest
//! stamp that was acknowledged before it began.

use std::{
    fmt::Write,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{bench::pool::Pool, client::Answer};

/// A size counts bodies alone, and four rows fill a page.
pub const BODY_BYTES: u64 = 960;
const ROWS_PER_STATEMENT: usize = 100;
const ROWS_PER_TRANSACTION: i64 = 2_000;
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS {db}.documents (
        id BIGINT PRIMARY KEY,
        reference TEXT NOT NULL UNIQUE,
        stamp BIGINT NOT NULL,
        body TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS {db}.loaded (rows BIGINT PRIMARY KEY);
    SELECT rows FROM {db}.loaded";

pub struct Database {
    pub name: String,
    pub rows: i64,
    /// The highest acknowledged stamp of each row that we have written.
    stamps: Mutex<FxHashMap<i64, i64>>,
    /// Starts from the time, so that it is above what earlier runs wrote.
    next_stamp: AtomicI64,
}

pub type Document<'a> = (&'a Database, i64);

impl Database {
    /// The `number`th database of this size.
    pub fn new(bytes: u64, number: usize) -> Arc<Self> {
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(1, |since| since.as_micros() as i64);
        Arc::new(Self {
            name: format!("d{bytes}_{number}"),
            rows: bytes.div_ceil(BODY_BYTES).max(1) as i64,
            stamps: Mutex::default(),
            next_stamp: now.into(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.rows as u64 * BODY_BYTES
    }

    pub fn any_row(&self) -> i64 {
        rand::random_range(0..self.rows)
    }

    pub fn body(&self, id: i64) -> String {
        const LETTERS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
        let mut body = vec![0; BODY_BYTES as usize];
        SmallRng::seed_from_u64(xxh3_64_with_seed(self.name.as_bytes(), id as u64)).fill_bytes(&mut body);
        body.iter_mut().for_each(|byte| *byte = LETTERS[usize::from(*byte % 64)]);
        String::from_utf8(body).expect("they are letters")
    }

    fn acknowledged(&self, id: i64) -> i64 {
        self.stamps.lock().get(&id).copied().unwrap_or(0)
    }

    fn check(&self, id: i64, least_stamp: i64, answer: Option<&Answer>) -> Result<()> {
        let name = &self.name;
        let row =
            answer.and_then(|answer| answer.rows.first()).with_context(|| format!("{name} lacks {id}"))?;
        ensure!(row.text(1) == Some(&self.body(id)), "row {id} of {name} has the wrong body");
        let (stamp, possible) = (row.integer(0).unwrap_or(-1), least_stamp..self.next_stamp.load(Relaxed));
        ensure!(possible.contains(&stamp), "row {id} of {name} has stamp {stamp}, not one in {possible:?}");
        Ok(())
    }

    /// Whether it is there from an earlier run.
    async fn create(self: Arc<Self>, pool: Arc<Pool>) -> Result<bool> {
        match pool.insist(&format!("CREATE DATABASE {}", self.name)).await {
            Err(error) if !error.to_string().contains("42P04") => return Err(error),
            _ => {}
        }
        let answers = pool.insist(&SCHEMA.replace("{db}", &self.name)).await?;
        Ok(answers.last().is_some_and(|loaded| !loaded.rows.is_empty()))
    }

    async fn insert(self: Arc<Self>, pool: Arc<Pool>, ids: Range<i64>) -> Result<()> {
        let mut sql = String::new();
        for ids in Vec::from_iter(ids).chunks(ROWS_PER_STATEMENT) {
            write!(sql, "INSERT INTO {}.documents VALUES ", self.name)?;
            for &id in ids {
                write!(sql, "({id},'{}',0,'{}'),", reference(id), self.body(id))?;
            }
            sql.pop();
            sql.push_str(" ON CONFLICT DO NOTHING;");
        }
        pool.insist(&sql).await.map(drop)
    }
}

fn reference(id: i64) -> String {
    format!("doc-{id:012}")
}

/// Loads those that are not there yet, and returns how many bytes that was.
pub async fn load(pool: &Arc<Pool>, databases: &[Arc<Database>]) -> Result<u64> {
    let create = |database: Arc<Database>| {
        let created = database.clone().create(pool.clone());
        async { Ok((!created.await?).then_some(database)) }
    };
    let missing = pool.for_each("Creating databases", databases.to_vec(), create).await?;
    let missing: Vec<_> = missing.into_iter().flatten().collect();

    let batches = missing.iter().flat_map(|database| {
        let starts = (0..database.rows).step_by(ROWS_PER_TRANSACTION as usize);
        starts.map(move |first| (database.clone(), first..database.rows.min(first + ROWS_PER_TRANSACTION)))
    });
    // All grow together, so that no one database's lock holds the load up.
    let mut batches: Vec<_> = batches.collect();
    batches.sort_by_key(|(database, ids)| ids.start * 1_000_000 / database.rows);
    pool.for_each("Loading documents", batches, |(database, ids)| database.insert(pool.clone(), ids)).await?;

    let finish = |database: Arc<Database>| {
        let (pool, Database { name, rows, .. }) = (pool.clone(), &*database);
        let sql = format!("INSERT INTO {name}.loaded VALUES ({rows})");
        async move { pool.insist(&sql).await }
    };
    pool.for_each("Finishing", missing.clone(), finish).await?;
    Ok(missing.iter().map(|database| database.bytes()).sum())
}

/// Goes through the index and then the table, so it descends two trees.
pub async fn read(pool: &Arc<Pool>, (database, id): Document<'_>) -> Result<()> {
    let least = database.acknowledged(id);
    let sql =
        format!("SELECT stamp, body FROM {}.documents WHERE reference = '{}'", database.name, reference(id));
    database.check(id, least, pool.insist(&sql).await?.first())
}

/// Stamps all of these in one transaction.
pub async fn write(pool: &Arc<Pool>, documents: &[Document<'_>]) -> Result<()> {
    let (mut sql, mut stamps) = (String::new(), Vec::new());
    for (Database { name, next_stamp, .. }, id) in documents {
        let (stamp, reference) = (next_stamp.fetch_add(1, Relaxed), reference(*id));
        stamps.push(stamp);
        write!(sql, "UPDATE {name}.documents SET stamp = GREATEST(stamp, {stamp}) ")?;
        write!(sql, "WHERE reference = '{reference}' RETURNING stamp, body;")?;
    }
    let answers = pool.insist(&sql).await?;
    for (index, (&(database, id), stamp)) in documents.iter().zip(stamps).enumerate() {
        database.check(id, stamp, answers.get(index))?;
        let mut stamps = database.stamps.lock();
        let highest = stamps.entry(id).or_default();
        *highest = stamp.max(*highest);
    }
    Ok(())
}

/// Reads every page of these rows.
pub async fn scan(pool: &Arc<Pool>, database: &Database, ids: Range<i64>) -> Result<()> {
    let (name, Range { start, end }) = (&database.name, ids);
    let sql =
        format!("SELECT sum(octet_length(body)) FROM {name}.documents WHERE id >= {start} AND id < {end}");
    let found = pool.insist(&sql).await?.first().and_then(|answer| answer.rows.first()?.integer(0));
    ensure!(found == Some((end - start) * BODY_BYTES as i64), "{sql} gave {found:?}");
    Ok(())
}

/// Checks that every acknowledged write is still there, and returns how many rows that was.
pub async fn audit(pool: &Arc<Pool>, databases: &[Arc<Database>]) -> Result<usize> {
    let mut batches = Vec::new();
    for database in databases {
        let mut ids: Vec<i64> = database.stamps.lock().keys().copied().collect();
        ids.sort_unstable();
        batches.extend(ids.chunks(8).map(|ids| (database.clone(), ids.to_vec())));
    }
    let check = |(database, ids): (Arc<Database>, Vec<i64>)| {
        let pool = pool.clone();
        async move {
            let select = |id| format!("SELECT stamp, body FROM {}.documents WHERE id = {id};", database.name);
            let answers = pool.insist(&ids.iter().map(select).collect::<String>()).await?;
            for (index, &id) in ids.iter().enumerate() {
                database.check(id, database.acknowledged(id), answers.get(index))?;
            }
            Ok(ids.len())
        }
    };
    Ok(pool.for_each("Auditing", batches, check).await?.iter().sum())
}
