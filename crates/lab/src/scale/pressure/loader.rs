//! A bulk load of random bytes, which no compression shrinks, and the check that all of it is there.
//!
//! The load is a row of numbered batches, each one transaction. A row's body follows from its id.

use std::{
    collections::BTreeMap,
    fmt::Write,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Result, bail, ensure};
use bytes::BufMut;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashSet;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    bench::pool::{Pool, backoff},
    client::Failure,
    units,
};

/// Four rows fill a page, with less than 3% to spare.
const ROW_BYTES: usize = 1000;

#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Options {
    /// How much to load, counting the rows' bodies alone
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "3GB", value_parser = units::size)]
    pub size: u64,
    /// Connections that load, each one transaction after another
    #[arg(long, env = "BUCKETBOUND_CONNECTIONS", default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: u32,
    /// How much each transaction loads
    #[arg(long, env = "BUCKETBOUND_TRANSACTION", default_value = "1MB", value_parser = units::size)]
    transaction: u64,
    /// Databases to load into, evenly
    #[arg(long, env = "BUCKETBOUND_DATABASES", default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    databases: u64,
    /// How the rows are sent
    #[arg(long, env = "BUCKETBOUND_BY", default_value = "copy")]
    by: Method,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Method {
    /// COPY FROM STDIN, in the binary format
    Copy,
    /// One INSERT of many rows
    Insert,
}

pub struct Loader {
    options: Options,
    /// Tells this run's databases from an earlier one's.
    run: u32,
    batches_begun: AtomicU64,
    acknowledged: Mutex<FxHashSet<u64>>,
    acknowledged_bytes: Arc<AtomicU64>,
    /// Tries that failed, by SQLSTATE or for want of one by what is known of them.
    pub errors: Mutex<BTreeMap<String, u64>>,
}

impl Loader {
    /// Creates the databases, empty.
    pub async fn prepare(
        options: Options,
        pool: &Arc<Pool>,
        acknowledged_bytes: Arc<AtomicU64>,
    ) -> Result<Arc<Self>> {
        let (batches_begun, acknowledged, errors) = Default::default();
        let loader =
            Self { options, run: rand::random(), batches_begun, acknowledged, acknowledged_bytes, errors };
        let create = |batch| {
            let (pool, name) = (pool.clone(), loader.database(batch));
            async move {
                pool.insist(&format!("CREATE DATABASE {name}")).await?;
                pool.insist(&format!(
                    "CREATE TABLE {name}.blobs (id BIGINT PRIMARY KEY, body BYTEA NOT NULL)"
                ))
                .await
            }
        };
        pool.for_each("Creating databases", (0..options.databases).collect(), create).await?;
        Ok(Arc::new(loader))
    }

    fn database(&self, batch: u64) -> String {
        format!("bulk{:x}_{}", self.run, batch % self.options.databases)
    }

    /// Empty for a batch beyond the last.
    fn ids(&self, batch: u64) -> Range<u64> {
        let [all, each] =
            [self.options.size, self.options.transaction].map(|bytes| bytes.div_ceil(ROW_BYTES as u64));
        all.min(batch * each)..all.min((batch + 1) * each)
    }

    /// Returns when everything is loaded. Dropping it stops the load.
    pub async fn load(self: &Arc<Self>, pool: &Arc<Pool>) -> Result<()> {
        let mut clients: JoinSet<_> =
            (0..self.options.connections).map(|_| self.clone().client(pool.clone())).collect();
        while let Some(ended) = clients.join_next().await {
            ended??;
        }
        Ok(())
    }

    async fn client(self: Arc<Self>, pool: Arc<Pool>) -> Result<()> {
        loop {
            let batch = self.batches_begun.fetch_add(1, Relaxed);
            let rows = self.ids(batch).count();
            if rows == 0 {
                return Ok(());
            }
            self.insist(&pool, batch).await?;
            self.acknowledged.lock().insert(batch);
            self.acknowledged_bytes.fetch_add((rows * ROW_BYTES) as u64, Relaxed);
        }
    }

    /// A loader waits for each answer however long it takes, and tries again after any failure.
    async fn insist(self: &Arc<Self>, pool: &Arc<Pool>, batch: u64) -> Result<()> {
        // Not on the runtime's own threads, which keep the timeline.
        let loader = self.clone();
        let (sql, data) = tokio::task::spawn_blocking(move || loader.encode(batch)).await?;
        let (rows, mut in_doubt, mut tries) = (format!(" {}", self.ids(batch).count()), false, 0);
        loop {
            let mut pooled = pool.take(None).await;
            let result = match &data {
                Some(data) => pooled.connection.copy_in(&sql, data).await,
                None => pooled.connection.query(&sql).await,
            };
            pool.give_back(pooled);
            let error = match result {
                Ok(answers) if answers.len() == 1 && answers[0].tag.ends_with(&rows) => return Ok(()),
                Ok(answers) => bail!("loading{rows} rows gave {answers:?}"),
                Err(Failure::Refused(refusal)) if in_doubt && refusal.code == "23505" => return Ok(()),
                // Rollbacks, a want of resources and interventions. Anything else would only recur.
                Err(Failure::Refused(refusal))
                    if ["40", "53", "57"].iter().any(|class| refusal.code.starts_with(class)) =>
                {
                    refusal.code
                }
                Err(Failure::Refused(refusal)) => bail!("{refusal}, in: {sql:.100}"),
                Err(Failure::NeverSent(_)) => "never sent".into(),
                Err(Failure::Unknown(_)) => {
                    in_doubt = true;
                    "unknown outcome".into()
                }
            };
            *self.errors.lock().entry(error).or_default() += 1;
            tries += 1;
            sleep(backoff(tries)).await;
        }
    }

    /// The statement, and for a COPY its data.
    fn encode(&self, batch: u64) -> (String, Option<Vec<u8>>) {
        let table = format!("{}.blobs", self.database(batch));
        match self.options.by {
            Method::Insert => {
                let mut sql = format!("INSERT INTO {table} VALUES ");
                for id in self.ids(batch) {
                    write!(sql, "({id},'\\x{}'),", hex::encode(body(id))).expect("a string takes anything");
                }
                sql.pop();
                (sql, None)
            }
            Method::Copy => {
                // The signature, no flags and no extension; then each row's fields, with their lengths.
                let mut data = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0".to_vec();
                for id in self.ids(batch) {
                    data.put_i16(2);
                    data.put_i32(8);
                    data.put_u64(id);
                    data.put_i32(ROW_BYTES as i32);
                    data.put_slice(&body(id));
                }
                data.put_i16(-1);
                (format!("COPY {table} FROM STDIN (FORMAT binary)"), Some(data))
            }
        }
    }

    /// Every batch that was acknowledged is there, and any other is whole or absent.
    pub async fn audit(&self, pool: &Arc<Pool>) -> Result<()> {
        let check = |batch| {
            let (pool, name, ids) = (pool.clone(), self.database(batch), self.ids(batch));
            let may_be_absent = !self.acknowledged.lock().contains(&batch);
            async move {
                let Range { start, end } = ids;
                let sql = format!(
                    "SELECT md5(body) FROM {name}.blobs WHERE id >= {start} AND id < {end} ORDER BY id"
                );
                let rows = pool.insist(&sql).await?.pop().map(|answer| answer.rows).unwrap_or_default();
                let found = rows.iter().map(|row| row.text(0).unwrap_or_default().to_owned());
                let is_whole = found.eq(ids.map(|id| format!("{:x}", md5::compute(body(id)))));
                ensure!(
                    is_whole || may_be_absent && rows.is_empty(),
                    "{sql} gave {} rows, not those loaded",
                    rows.len()
                );
                Ok(())
            }
        };
        let begun = (0..self.batches_begun.load(Relaxed)).filter(|batch| !self.ids(*batch).is_empty());
        pool.for_each("Reading the load back", begun.collect(), check).await.map(drop)
    }
}

fn body(id: u64) -> [u8; ROW_BYTES] {
    let mut body = [0; ROW_BYTES];
    SmallRng::seed_from_u64(id).fill_bytes(&mut body);
    body
}
