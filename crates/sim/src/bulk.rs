//! Clients that write as much as they are allowed to, into databases of their own.
//!
//! Each rewrites its own rows again and again, so that a run's memory stays bounded. A transaction
//! gives all of them the next version, and a body that follows from it and hardly compresses.

use std::{cell::Cell, fmt::Write};

use futures::future::try_join_all;
use lab::client::{Answer, Failure};
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};

use crate::{Cluster, Halt, millis, run::RECOVERY_LIMIT, secs};

const ROW_BYTES: usize = 4_000;
/// In a surge there are this many times the usual writers.
const SURGE: usize = 4;

pub struct Writers<'a> {
    cluster: &'a Cluster,
    databases: usize,
    /// Of each writer, and so in each transaction.
    rows: usize,
    /// The highest version of each writer that has committed.
    acknowledged: Vec<Cell<i64>>,
    commits: Cell<u64>,
    is_surging: Cell<bool>,
    is_stopped: Cell<bool>,
}

impl<'a> Writers<'a> {
    pub async fn create(cluster: &'a Cluster) -> Result<Self, Halt> {
        let dice = &cluster.dice;
        let (databases, rows, usual) =
            (dice.pick(&[1, 2, 4]), dice.pick(&[8, 32, 128]), dice.pick(&[1, 3, 8]));
        tracing::info!(writers = usual, databases, bytes = rows * ROW_BYTES, "the bulk load");
        let (commits, is_surging, is_stopped) = Default::default();
        let acknowledged = vec![Cell::new(0); SURGE * usual];
        let writers = Self { cluster, databases, rows, acknowledged, commits, is_surging, is_stopped };
        for database in 0..databases {
            writers.insist(&format!("CREATE DATABASE bulk{database}")).await?;
            let columns = "id BIGINT PRIMARY KEY, version BIGINT NOT NULL, body TEXT NOT NULL";
            writers.insist(&format!("CREATE TABLE IF NOT EXISTS bulk{database}.blobs ({columns})")).await?;
        }
        Ok(writers)
    }

    pub fn commits(&self) -> u64 {
        self.commits.get()
    }

    pub fn set_surging(&self, is_surging: bool) {
        self.is_surging.set(is_surging);
    }

    pub fn stop(&self) {
        self.is_stopped.set(true);
    }

    /// Returns once they have been stopped.
    pub async fn run(&self) -> Result<(), Halt> {
        try_join_all((0..self.acknowledged.len()).map(|writer| self.write(writer))).await.map(drop)
    }

    async fn write(&self, writer: usize) -> Result<(), Halt> {
        let (mut version, is_usual) = (0, writer < self.acknowledged.len() / SURGE);
        while !self.is_stopped.get() {
            if is_usual || self.is_surging.get() {
                version += 1;
                if self.send(&self.upsert(writer, version)).await?.is_some() {
                    self.acknowledged[writer].set(version);
                    self.commits.set(self.commits.get() + 1);
                    continue;
                }
            }
            self.cluster.sleep(self.cluster.dice.up_to(millis(400))).await;
        }
        Ok(())
    }

    /// A transaction whose outcome was unknown may still run after a later one, and must not undo it.
    fn upsert(&self, writer: usize, version: i64) -> String {
        let mut sql = format!("INSERT INTO {} VALUES ", self.table(writer));
        for id in self.ids(writer) {
            write!(sql, "({id},{version},'{}'),", body(id, version)).expect("a string takes anything");
        }
        sql.pop();
        sql + " ON CONFLICT (id) DO UPDATE SET version = excluded.version, body = excluded.body \
               WHERE blobs.version < excluded.version"
    }

    /// Each writer's rows are those of one transaction, no older than its last acknowledged one.
    pub async fn read_back(&self) -> Result<(), Halt> {
        let check = async |writer: usize| {
            let (table, ids, acknowledged) =
                (self.table(writer), self.ids(writer), self.acknowledged[writer].get());
            let sql = format!(
                "SELECT version, body FROM {table} WHERE id >= {} AND id < {} ORDER BY id",
                ids.start, ids.end
            );
            let rows = self.insist(&sql).await?.pop().map(|answer| answer.rows).unwrap_or_default();
            let version = rows.first().and_then(|row| row.integer(0)).unwrap_or(0);
            let expected = ids.filter(|_| version > 0).map(|id| (Some(version), Some(body(id, version))));
            let is_whole =
                rows.iter().map(|row| (row.integer(0), row.text(1).map(str::to_owned))).eq(expected);
            let problem =
                format!("{sql} gave version {version} (whole: {is_whole}), and {acknowledged} had committed");
            (is_whole && version >= acknowledged).then_some(()).ok_or(Halt::Wrong(problem))
        };
        try_join_all((0..self.acknowledged.len()).map(check)).await.map(drop)
    }

    fn table(&self, writer: usize) -> String {
        format!("bulk{}.blobs", writer % self.databases)
    }

    fn ids(&self, writer: usize) -> std::ops::Range<usize> {
        writer * self.rows..(writer + 1) * self.rows
    }

    async fn insist(&self, sql: &str) -> Result<Vec<Answer>, Halt> {
        let deadline = self.cluster.world.now() + 2 * RECOVERY_LIMIT;
        while self.cluster.world.now() < deadline {
            match self.send(sql).await? {
                Some(answers) => return Ok(answers),
                None => self.cluster.sleep(millis(100)).await,
            }
        }
        Err(Halt::Wrong(format!("{sql} is never answered")))
    }

    /// `None` if it was refused or its outcome is unknown. Any other error is a wrong answer.
    async fn send(&self, sql: &str) -> Result<Option<Vec<Answer>>, Halt> {
        let cluster = self.cluster;
        let (node, start) = (cluster.dice.within(cluster.machines()), cluster.workload.now());
        let attempt = async { cluster.log_in(node).await?.query(sql).await };
        match cluster.world.timeout(secs(30), attempt).await {
            Some(Ok(answers)) => Ok(Some(answers)),
            Some(Err(Failure::Refused(refusal))) => match &*refusal.code {
                // An earlier try has created the database.
                "42P04" => Ok(Some(Vec::new())),
                "40001" | "57P01" | "57P03" => Ok(None),
                _ if cluster.speeds.explain(&refusal.to_string(), node, start, cluster.workload.now()) => {
                    Ok(None)
                }
                _ => Err(Halt::Wrong(format!("{sql:.80} gave {refusal}"))),
            },
            _ => Ok(None),
        }
    }
}

fn body(id: usize, version: i64) -> String {
    let random = SmallRng::seed_from_u64((version as u64) << 32 | id as u64);
    random.sample_iter(Alphanumeric).take(ROW_BYTES).map(char::from).collect()
}
