//! A hostile tenant: a role with a few databases, each of whose connections plays one trick after another.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};

use super::{
    attacks::insist,
    statements::Generator,
    wire::{Wire, message, query},
};
use crate::client::{Connection, Login};

const DATABASES: usize = 4;
const PASSWORD: &str = "mischief";

#[derive(Clone, Copy, PartialEq)]
enum Trick {
    /// Costly queries, one after another.
    Query,
    /// One that is canceled, perhaps before it has begun.
    Cancel,
    /// The same brief statement without pause, alone or many at once.
    Stream,
    /// A transaction that writes on and on, and then sits idle.
    Overlay,
    /// An import that commits, and then a slow write to its database.
    Import,
    /// Large results, read as fast as they come.
    Download,
    /// Large results that are never read.
    Unread,
    /// Most of a large message, and never the rest.
    Unfinished,
    Copy,
    /// Prepared statements, portals, settings and savepoints, for as long as there is room.
    Hoard,
    /// A change of its own password, sent with a slow write.
    Password,
    /// The platform pays it from the busiest honest database, and its table has a slow CHECK.
    Payment,
    /// It connects and hangs up.
    Knock,
}

const TRICKS: [Trick; 17] = {
    use Trick::*;
    [
        Query, Query, Query, Query, Cancel, Stream, Stream, Overlay, Import, Download, Unread, Unfinished,
        Copy, Hoard, Password, Payment, Knock,
    ]
};

pub struct Tenant {
    role: String,
    databases: Vec<String>,
    /// A table in an honest merchant's database.
    receipts: String,
    addresses: Vec<SocketAddr>,
    endings: Mutex<BTreeMap<String, u64>>,
}

impl Tenant {
    pub async fn create(number: usize, addresses: &[SocketAddr], honest: &str) -> Result<Self> {
        let (role, receipts) = (format!("hostile{number}"), format!("{honest}.receipts{number}"));
        let databases: Vec<_> = (0..DATABASES).map(|index| format!("{role}_{index}")).collect();
        let mut script =
            vec![format!("CREATE USER {role} PASSWORD '{PASSWORD}'; CREATE TABLE {receipts} (n INT)")];
        for db in &databases {
            script.push(format!("CREATE DATABASE {db}"));
            script.push(format!(
                "CREATE TABLE {db}.one AS SELECT 1 AS one; CREATE TABLE {db}.bulk (note TEXT);
                 CREATE TABLE {db}.t (id BIGINT PRIMARY KEY, note TEXT); INSERT INTO {db}.t SELECT generate_series(1, 1000);
                 CREATE TABLE {db}.credits (n INT CHECK (repeat('a', n) NOT LIKE '%' || repeat('a', n / 2) || '_b'));
                 GRANT ALL ON DATABASE {db} TO {role}"
            ));
        }
        let mut administrator = Connection::connect(&addresses[0].to_string(), &Login::default()).await?;
        for sql in script {
            insist(&mut administrator, &sql).await?;
        }
        Ok(Self { role, databases, receipts, addresses: addresses.into(), endings: Mutex::default() })
    }

    pub fn endings(&self) -> BTreeMap<String, u64> {
        self.endings.lock().clone()
    }

    fn count(&self, ending: &str) {
        *self.endings.lock().entry(ending.into()).or_default() += 1;
    }

    /// One connection's worth, for ever. Each trick ends by hanging up on whatever is then running.
    pub async fn misbehave(self: Arc<Self>, seed: u64) {
        let generator = &mut Generator(SmallRng::seed_from_u64(seed));
        loop {
            let length = Duration::from_millis(1000 + generator.size(30_000));
            match timeout(length, self.play(*generator.pick(&TRICKS), generator)).await {
                Ok(Ok(())) => {}
                Ok(Err(_)) => {
                    self.count("closed");
                    sleep(Duration::from_millis(50)).await;
                }
                Err(_) => self.count("abandoned"),
            }
        }
    }

    async fn ask(&self, wire: &mut Wire, request: &[u8]) -> io::Result<bool> {
        let ending = wire.ask(request).await?;
        self.count(&ending);
        Ok(ending == super::wire::SUCCESS)
    }

    async fn play(&self, trick: Trick, generator: &mut Generator) -> io::Result<()> {
        let (address, db) = (*generator.pick(&self.addresses), generator.pick(&self.databases));
        let login = match trick {
            Trick::Payment => Login::default(),
            _ => Login { user: self.role.clone(), password: Some(PASSWORD.into()), ..Login::default() },
        };
        let wire = &mut Wire::log_in(address, &login).await?;
        // Its last part never ends, so it holds its database's lock and commits nothing.
        let endless =
            format!("UPDATE {db}.one SET one = (SELECT count(*) FROM generate_series(1, 100000000000))");
        match trick {
            Trick::Query => loop {
                self.ask(wire, &query(&generator.query(db))).await?;
            },
            Trick::Cancel => loop {
                wire.send(&query(&generator.query(db))).await?;
                sleep(Duration::from_millis(generator.size(2000))).await;
                wire.cancel().await?;
                self.ask(wire, &[]).await?;
            },
            Trick::Stream => {
                let request =
                    query(&format!("{};", generator.brief(db)).repeat(generator.size(100) as usize));
                loop {
                    self.ask(wire, &request).await?;
                }
            }
            Trick::Overlay => {
                self.ask(wire, &query("BEGIN; SAVEPOINT s")).await?;
                for _ in 0..generator.size(100) {
                    let sql = format!("{}; SAVEPOINT s", generator.change(db));
                    if !self.ask(wire, &query(&sql)).await? {
                        self.ask(wire, &query("ROLLBACK TO s")).await?;
                    }
                }
            }
            Trick::Import => {
                let import = format!("TRUNCATE {db}.bulk; {}", generator.import(db, 120_000_000));
                self.ask(wire, &query(&import)).await?;
                self.ask(wire, &query(&endless)).await?;
            }
            Trick::Download => loop {
                let result = generator.large_result(db);
                let copy = format!("COPY ({result}) TO STDOUT (FORMAT csv)");
                self.ask(wire, &query(generator.pick::<String>(&[result, copy]))).await?;
            },
            Trick::Unread => wire.send(&query(&generator.large_result(db)).repeat(8)).await?,
            Trick::Unfinished => {
                let whole = query(&" ".repeat(generator.large(60_000_000) as usize));
                wire.send(&whole[..whole.len() - 1]).await?;
            }
            Trick::Copy => {
                self.ask(wire, &query(&format!("BEGIN; COPY {db}.bulk FROM STDIN"))).await?;
                let rows = message(b'd', &[format!("{}\n", "x".repeat(999)).repeat(100).as_bytes()]);
                for _ in 0..generator.large(3000) {
                    wire.send(&rows).await?;
                }
                if generator.below(2) == 0 {
                    self.ask(wire, &message(b'c', &[])).await?;
                }
            }
            Trick::Hoard => self.hoard(wire, db, generator).await?,
            Trick::Password => {
                let role = &self.role;
                self.ask(wire, &query(&format!("ALTER ROLE {role} PASSWORD '{PASSWORD}'; {endless}")))
                    .await?;
            }
            Trick::Payment => loop {
                let (receipts, n) = (&self.receipts, generator.size(1_000_000));
                let sql = format!("INSERT INTO {receipts} VALUES (1); INSERT INTO {db}.credits VALUES ({n})");
                self.ask(wire, &query(&sql)).await?;
            },
            Trick::Knock => loop {
                Wire::log_in(address, &login).await?;
            },
        }
        std::future::pending().await
    }

    async fn hoard(&self, wire: &mut Wire, db: &str, generator: &mut Generator) -> io::Result<()> {
        self.ask(wire, &query("BEGIN")).await?;
        let (kind, filler) = (generator.below(3), "x".repeat(generator.large(4_000_000) as usize));
        for number in 0u64.. {
            let name = format!("n{number}\0");
            let parse = |name: &str, sql: String| message(b'P', &[name.as_bytes(), sql.as_bytes(), &[0; 3]]);
            let request = match kind {
                0 => [parse(&name, format!("SELECT '{filler}'")), message(b'S', &[])].concat(),
                1 => [
                    parse("\0", generator.large_result(db)),
                    message(b'B', &[name.as_bytes(), &[0; 7]]),
                    message(b'E', &[name.as_bytes(), &1u32.to_be_bytes()]),
                    message(b'S', &[]),
                ]
                .concat(),
                _ => {
                    let value = &filler[..filler.len().min(16_000)];
                    query(&format!("SET app.n{} = '{value}'; SAVEPOINT s", number % 200)).into()
                }
            };
            if !self.ask(wire, &request).await? {
                break;
            }
        }
        Ok(())
    }
}
