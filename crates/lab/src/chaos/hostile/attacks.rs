//! Attacks that once worked. Each is made by one login, and runs by itself beside the honest load.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::wire::{Wire, message, query};
use crate::{
    bucket::{Capacity, Control},
    client::{Connection, Login},
};

pub const PLATFORM: &str = "platform";
const SECOND: Duration = Duration::from_secs(1);
const ENDLESS: &str = "(SELECT count(*) FROM generate_series(1, 100000000000))";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Attack {
    /// Not an attack: the platform's own pools reconnect, migrate and report. Nothing may be refused
    Platform,
    /// A quarter of the crowd pipelines 60 KB each, and closes its sending side
    HalfClosed,
    /// The whole crowd fills its sessions, and then each sends one costly request at the same moment
    Crowd,
    /// Endless reports take the busiest database's threads, and large inserts there wait for one
    Reports,
    /// A role that may only read the busiest database queues for its lock
    Readers,
    /// A role keeps listing its sessions, slowly
    Listing,
    /// A role fills the pool with an open transaction and goes idle, while a neighbour sorts
    Idler,
    /// Open transactions each keep another version of a table
    Versions,
    /// A large schema is changed again and again
    Schemas,
    /// Updates with small deltas queue behind an upload. The bucket's link is slow, and so is everyone
    Backlog,
}

/// Where the attacks are made. They all come through one node.
pub struct Site {
    pub address: SocketAddr,
    pub bucket: Control,
    /// The two busiest honest databases.
    pub victims: [String; 2],
    pub crowd: usize,
}

impl Site {
    pub async fn prepare(&self) -> Result<()> {
        let [busiest, second] = &self.victims;
        let script = format!(
            "CREATE USER {PLATFORM} PASSWORD '{PLATFORM}'; GRANT ALL ON ALL DATABASES TO {PLATFORM}
             CREATE USER month_end; GRANT ALL ON ALL DATABASES TO month_end; CREATE USER attacker; CREATE USER neighbour
             CREATE DATABASE lair; CREATE TABLE lair.bulk (note TEXT); CREATE TABLE lair.one AS SELECT 1 AS n
             CREATE DATABASE archive; CREATE DATABASE wide; CREATE TABLE {busiest}.notes (note TEXT)
             GRANT ALL ON DATABASE lair, wide TO attacker; GRANT SELECT ON DATABASE lair TO neighbour
             GRANT SELECT ON DATABASE {busiest}, {second} TO attacker"
        );
        let mut administrator = self.connect("postgres").await?;
        for line in script.lines() {
            insist(&mut administrator, line).await?;
        }
        Ok(())
    }

    /// Goes on for at least `length`, beside honest clients who upload `honest_bytes` a second. An error says
    /// which of them was harmed.
    pub async fn attack(&self, attack: Attack, length: Duration, honest_bytes: f64) -> Result<()> {
        let for_length = async |work| timeout(length, work).await.unwrap_or(Ok(()));
        match attack {
            Attack::Platform => self.platform().await,
            Attack::Versions => self.versions().await,
            Attack::Schemas => self.schemas().await,
            Attack::Idler => self.idler().await,
            Attack::Backlog => self.backlog(length, honest_bytes).await,
            _ => for_length(self.without_end(attack)).await,
        }
    }

    async fn without_end(&self, attack: Attack) -> Result<()> {
        let [busiest, second] = &self.victims;
        match attack {
            Attack::HalfClosed => self.half_closed().await,
            Attack::Crowd => self.crowd().await,
            Attack::Reports => {
                let report = format!("SELECT {ENDLESS} FROM {busiest}.customers LIMIT 1");
                let insert = format!("INSERT INTO {busiest}.notes VALUES ('{}')", "x".repeat(40_000));
                tokio::join!(self.flood("postgres", 8, &report), self.flood("postgres", 2, &insert));
            }
            Attack::Readers => {
                let [ours, theirs] =
                    [busiest, second].map(|db| format!("SELECT FROM {db}.customers LIMIT 1"));
                let (reads, writes) =
                    (format!("{ours}; {theirs}"), format!("{ours}; UPDATE lair.one SET n = 1"));
                let each = self.crowd / 16;
                tokio::join!(self.flood("attacker", each, &reads), self.flood("attacker", each, &writes));
            }
            _ => {
                let slow = format!("SELECT {ENDLESS} FROM pg_stat_activity");
                let mut neighbour = self.connect("neighbour").await?;
                let list = async {
                    loop {
                        sleep(SECOND / 2).await;
                        let listed =
                            timeout(3 * SECOND, neighbour.query("SELECT pid FROM pg_stat_activity")).await;
                        listed.context("a neighbour could not list its sessions")??;
                    }
                };
                tokio::select! {
                    () = self.flood("attacker", 600, &slow) => {}
                    failed = list => return failed,
                }
            }
        }
        Ok(())
    }

    /// All but the platform have no password, so that hashing does not slow the attacks down.
    fn login(user: &str) -> Login {
        Login { user: user.into(), password: Some(user.into()), ..Login::default() }
    }

    async fn connect(&self, user: &str) -> Result<Connection> {
        Ok(Connection::connect(&self.address.to_string(), &Self::login(user)).await?)
    }

    /// As many as the node lets in.
    async fn wires(&self, user: &str, count: usize) -> Vec<Wire> {
        let login = &Self::login(user);
        let logins = stream::iter(0..count).map(|_| Wire::log_in(self.address, login)).buffer_unordered(500);
        logins.filter_map(async |wire| wire.ok()).collect().await
    }

    async fn flood(&self, user: &str, connections: usize, sql: &str) {
        let request = &query(sql);
        let repeat = async |mut wire: Wire| while wire.ask(request).await.is_ok() {};
        join_all(self.wires(user, connections).await.into_iter().map(repeat)).await;
    }

    pub async fn half_closed(&self) {
        let request = &query("SELECT count(*) FROM generate_series(1, 300)").repeat(1200);
        loop {
            let wires = self.wires("attacker", self.crowd / 4).await;
            join_all(wires.into_iter().map(|wire| wire.send_last(request))).await;
            sleep(SECOND / 10).await;
        }
    }

    async fn crowd(&self) {
        let text = format!("SELECT '{}'\0", "x".repeat(25_000));
        let parse = |name: &[u8]| message(b'P', &[name, text.as_bytes(), &[0; 2]]);
        let fill = &[parse(b"a\0"), parse(b"b\0"), message(b'S', &[])].concat();
        let costly = &query(&"SELECT count(*) FROM generate_series(1, 300);".repeat(1200));
        let mut wires = self.wires("attacker", self.crowd).await;
        join_all(wires.iter_mut().map(|wire| wire.ask(fill))).await;
        join_all(wires.iter_mut().map(|wire| wire.ask(costly))).await;
        std::future::pending().await
    }

    /// One process hashes all the passwords, one after another.
    async fn platform(&self) -> Result<()> {
        let reconnect = async {
            let logins = join_all((0..self.crowd * 3 / 8).map(|_| self.connect(PLATFORM))).await;
            logins.into_iter().collect::<Result<Vec<_>>>().context("a login of the platform's failed")
        };
        let mut connection = self.connect(PLATFORM).await?;
        let script = "CREATE TABLE archive.lines (id BIGINT PRIMARY KEY, note TEXT)
            INSERT INTO archive.lines SELECT g, repeat(md5(g::text), 10) FROM generate_series(1, 100000) g
            ALTER TABLE archive.lines ADD COLUMN month INT
            UPDATE archive.lines SET month = id % 12
            CREATE INDEX ON archive.lines (month)
            SELECT count(DISTINCT note) FROM archive.lines
            SELECT month, count(*), max(note) FROM archive.lines GROUP BY month ORDER BY 3";
        let _pool = reconnect.await?;
        for line in script.lines() {
            connection
                .query(line)
                .await
                .with_context(|| format!("the platform was refused: {}", line.trim()))?;
        }
        Ok(())
    }

    async fn idler(&self) -> Result<()> {
        let (mut idler, mut neighbour) = (self.connect("attacker").await?, self.connect("neighbour").await?);
        let more =
            "SAVEPOINT s; INSERT INTO lair.bulk SELECT repeat('x', 100000) FROM generate_series(1, 30)";
        idler.query("BEGIN").await?;
        while idler.query(more).await.is_ok() {}
        sleep(2 * SECOND).await;
        let sort = "SELECT max(note) FROM (SELECT repeat(md5(g::text), 30) AS note \
                    FROM lair.one, generate_series(1, 40000) g ORDER BY 1 OFFSET 1) sorted";
        for _ in 0..3 {
            neighbour.query(sort).await.context("a neighbour's sort failed")?;
        }
        Ok(())
    }

    /// A table with a page for each row, all of which one small change replaces.
    async fn create_pages(&self, connection: &mut Connection, table: &str, pages: usize) -> Result<String> {
        let rows = format!("SELECT 2 AS n, repeat('x', 3000) AS pad FROM generate_series(1, {pages})");
        insist(connection, &format!("CREATE TABLE lair.{table} AS {rows}")).await?;
        Ok(format!("UPDATE lair.{table} SET n = 5 - n"))
    }

    async fn versions(&self) -> Result<()> {
        let (mut writer, mut readers) = (self.connect("attacker").await?, Vec::new());
        let update = self.create_pages(&mut writer, "versions", 4500).await?;
        for _ in 0..98 {
            let _ = writer.query(&update).await;
            let mut reader = self.connect("attacker").await?;
            let _ = reader.query("BEGIN; SELECT n FROM lair.versions LIMIT 1").await;
            readers.push(reader);
        }
        Ok(())
    }

    async fn schemas(&self) -> Result<()> {
        let mut owner = self.connect("attacker").await?;
        let columns = Vec::from_iter((0..1000).map(|at| format!("c{at} INT"))).join(", ");
        let views: String = (0..150).map(|at| format!("; CREATE VIEW wide.v{at} AS TABLE wide.t")).collect();
        insist(&mut owner, &format!("CREATE TABLE wide.t ({columns}){views}")).await?;
        for number in 0..50 {
            insist(&mut owner, &format!("COMMENT ON TABLE wide.t IS '{number}'")).await?;
        }
        Ok(())
    }

    async fn backlog(&self, length: Duration, honest_bytes: f64) -> Result<()> {
        let mut loader = self.connect("attacker").await?;
        let update = self.create_pages(&mut loader, "backlog", 1000).await?;
        // The load needs all that the honest clients leave of the link, for the whole scene.
        let bandwidth = Some((honest_bytes + 30e6 / length.as_secs_f64()) as u64);
        self.bucket.set_capacity(Capacity { bandwidth, ..Capacity::default() }).await?;
        let noise = "(SELECT string_agg(md5(g::text || h::text), '') FROM generate_series(1, 1000) h)";
        let load = format!("INSERT INTO lair.bulk SELECT {noise} FROM generate_series(1, 1000) g");
        let updates = async {
            // The load's rows are there for writers as soon as its upload begins.
            let mut probe = self.connect("attacker").await?;
            while timeout(SECOND, probe.query("UPDATE lair.one SET n = n + 1")).await.is_ok() {}
            self.flood("attacker", 600, &update).await;
            anyhow::Ok(())
        };
        tokio::select! {
            _ = loader.query(&load) => {}
            _ = updates => {}
        }
        self.bucket.set_capacity(Capacity::default()).await
    }
}

pub async fn insist(connection: &mut Connection, sql: &str) -> Result<()> {
    while let Err(failure) = connection.query(sql).await {
        ensure!(failure.code() == Some("40001"), "{failure}, in: {sql:.200}");
    }
    Ok(())
}
