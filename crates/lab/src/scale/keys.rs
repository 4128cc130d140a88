//! Loading payments whose idempotency keys are random: one COPY into the empty table, and then batches on a cold node.

use std::{io::Write, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::{Findings, Site, site};
use crate::{
    client::{Connection, Login},
    cluster::Cluster,
    units::size,
};

/// So that the snapshots which a load brings on are counted with it.
const AFTERMATH: Duration = Duration::from_secs(2);
/// All of a line but its note.
const LEAST_ROW_BYTES: u64 = 80;

#[derive(clap::Args)]
pub struct Keys {
    /// The first COPY's file, which this process holds in memory
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "1GB", value_parser = size)]
    size: u64,
    /// About how long each line of a file is
    #[arg(long, env = "BUCKETBOUND_ROW_BYTES", default_value_t = 250)]
    row_bytes: u64,
    /// Make the random key the primary one
    #[arg(long, env = "BUCKETBOUND_PRIMARY")]
    primary: bool,
    /// Each later COPY's file
    #[arg(long, env = "BUCKETBOUND_BATCH", default_value = "10MB", value_parser = size)]
    batch: u64,
    /// How many of those are sent, once the node has lost its caches
    #[arg(long, env = "BUCKETBOUND_BATCHES", default_value_t = 3)]
    batches: u64,
    /// The node's memory
    #[arg(long, env = "BUCKETBOUND_MEMORY", default_value = "4GiB", value_parser = size)]
    memory: u64,
    /// The node's disk cache
    #[arg(long, env = "BUCKETBOUND_CACHE_SIZE", default_value = "32MB", value_parser = size)]
    cache_size: u64,
}

impl Keys {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let cluster =
            &site.cluster(1, &format!("--memory {} --cache-size {}", self.memory, self.cache_size)).await?;
        let pool = site::connect(cluster, 1).await?;
        let keys = if self.primary { "PRIMARY KEY (key)" } else { "PRIMARY KEY (id), UNIQUE (key)" };
        pool.insist(&format!(
            "CREATE DATABASE m;
             CREATE TABLE m.payments (id bigint, key text, account int, amount numeric(12, 2), paid timestamptz, note text, {keys})"
        ))
        .await?;
        let [first, batch] = [self.size, self.batch].map(|bytes| bytes / self.row_bytes.max(LEAST_ROW_BYTES));

        let (rate, uploads) = self.load(cluster, std::iter::once(0..first)).await?;
        findings.floor("one COPY", rate, "MB/s", 40.0);
        findings.bar("one COPY: uploaded for each byte", uploads, "bytes", 3.0);

        site::kill_all(cluster).await;
        site::restart_all_empty(cluster).await?;
        pool.insist("SELECT FROM m.payments LIMIT 1").await?;
        let batches = (0..self.batches).map(|number| first + number * batch..first + (number + 1) * batch);
        let (rate, uploads) = self.load(cluster, batches).await?;
        findings.floor("batches", rate, "MB/s", 3.0);
        findings.note("batches: uploaded for each byte", uploads, "bytes");

        let rows = first + self.batches * batch;
        let check = format!(
            "SELECT WHERE (SELECT count(DISTINCT key) FROM payments) = {rows}
             AND (SELECT sum(id + 1) FROM payments WHERE account = id % 5000) = {rows}::numeric * ({rows} + 1) / 2"
        );
        let answers = log_in(cluster).await?.query(&check).await?;
        ensure!(
            answers.last().is_some_and(|answer| answer.rows.len() == 1),
            "the table or its index lacks rows"
        );
        Ok(())
    }

    /// Sends a COPY of each range of rows. Returns their MB/s, and the bytes uploaded for each of theirs.
    async fn load(&self, cluster: &Cluster, ranges: impl Iterator<Item = Range<u64>>) -> Result<(f64, f64)> {
        let (mut connection, before) = (log_in(cluster).await?, cluster.stats().await?.bytes_received);
        let (mut bytes, mut took) = (0.0, Duration::ZERO);
        for range in ranges {
            let (file, began) = (self.file(range)?, Instant::now());
            connection.copy_in("COPY payments FROM STDIN", &file).await?;
            (bytes, took) = (bytes + file.len() as f64, took + began.elapsed());
        }
        sleep(AFTERMATH).await;
        Ok((
            bytes / 1e6 / took.as_secs_f64(),
            (cluster.stats().await?.bytes_received - before) as f64 / bytes,
        ))
    }

    /// Its notes are random too, so that compression flatters nothing.
    fn file(&self, rows: Range<u64>) -> Result<Vec<u8>> {
        let mut file = Vec::new();
        for id in rows {
            let (key, account, cents) = (rand::random::<u128>(), id % 5000, id % 100);
            write!(
                file,
                "{id}\t{key:032x}\t{account}\t{}.{cents:02}\t2027-01-31 12:{:02}:00+00\t",
                id % 999,
                id % 60
            )?;
            for _ in 0..self.row_bytes.saturating_sub(LEAST_ROW_BYTES) / 16 {
                write!(file, "{:016x}", rand::random::<u64>())?;
            }
            file.push(b'\n');
        }
        Ok(file)
    }
}

async fn log_in(cluster: &Cluster) -> Result<Connection> {
    let login = Login { user: "postgres".into(), password: None, database: "m".into() };
    let mut connection = Connection::connect(&cluster.node(0).sql.to_string(), &login).await?;
    connection.query("SET statement_timeout = 0").await?;
    Ok(connection)
}
