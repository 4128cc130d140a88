//! `import`, from a real PostgreSQL into real nodes.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod following;
mod meaning;
mod usage;

use std::{fs, os::unix::fs::PermissionsExt, process::Stdio};

use anyhow::Result;
use common::{command::*, *};
use lab::{
    cluster::Cluster,
    postgres::{self, Postgres},
};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::process::Command;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

const PASSWORD: &str = "rye&flour";

struct Move {
    source: Postgres,
    cluster: Cluster,
    dir: TempDir,
}

impl Move {
    async fn start() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let options = postgres::Options {
            settings: vec!["wal_level=logical".into()],
            password: Some(PASSWORD.into()),
            ..Default::default()
        };
        let source = Postgres::start(&options)?;
        Ok(Self { source, cluster: Cluster::start(without_latency(dir.path(), 2)).await?, dir })
    }

    /// With the schemas `m1`, `m2` and so on, each with one balance of 0.
    async fn with_merchants(count: usize) -> Result<Self> {
        let both = Self::start().await?;
        let merchant = |n| {
            format!(
                "CREATE SCHEMA m{n} CREATE TABLE balances (account int PRIMARY KEY, cents bigint)
                 CREATE TABLE entries (id serial, cents bigint); INSERT INTO m{n}.balances VALUES (1, 0);"
            )
        };
        both.there(&String::from_iter((1..=count).map(merchant))).await?;
        Ok(both)
    }

    async fn source_client(&self, database: &str) -> Result<Client> {
        client(self.source.port(), database).await
    }

    async fn there(&self, sql: &str) -> Result<String> {
        answer(&self.source_client("postgres").await?, sql).await
    }

    async fn here(&self, database: &str, sql: &str) -> Result<String> {
        answer(&client(self.cluster.node(0).sql.port(), database).await?, sql).await
    }

    fn spawn(&self, flags: &str) -> Run {
        let nodes = Vec::from_iter(self.cluster.sql_addresses().iter().map(ToString::to_string));
        let mut command = Command::new(BINARY);
        command
            .args(["import", "--url", &format!("postgres://{}", nodes.join(","))])
            .args(flags.split_whitespace());
        command.env("BUCKETBOUND_FROM", self.source.url()).env("PGPASSWORD", PASSWORD);
        Run::start(command.stdin(Stdio::null()))
    }

    async fn import(&self, flags: &str) -> Ended {
        self.spawn(flags).ended().await
    }

    /// The flag for a `pg_dump` that notes its arguments, and then has the source run this. That is after the snapshot.
    fn meddling(&self, sql: &str) -> Result<String> {
        let path = self.dir.path().join("pg_dump");
        let script = format!(
            "#!/bin/sh -e\necho \"$@\" >> $0.arguments\npg_dump \"$@\"\n[ $2 = pre-data ] || psql -q {} -c '{sql}'",
            self.source.url()
        );
        fs::write(&path, script)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755))?;
        Ok(format!("--pg-dump {}", path.display()))
    }
}

fn payment(from: usize, to: usize, cents: i64) -> String {
    let mut halves = [(from, -cents), (to, cents)];
    // In one order, so that payments do not deadlock.
    halves.sort();
    let half = |(n, cents)| {
        format!(
            "UPDATE m{n}.balances SET cents = cents + {cents}; INSERT INTO m{n}.entries (cents) VALUES ({cents});"
        )
    };
    halves.map(half).concat()
}

/// A statement for each merchant, with its name in place of each @.
fn for_merchants(count: usize, sql: &str) -> String {
    (1..=count).map(|n| sql.replace('@', &format!("m{n}")) + ";").collect()
}

async fn client(port: u16, database: &str) -> Result<Client> {
    let mut config = tokio_postgres::Config::new();
    config.host("127.0.0.1").port(port).user("postgres").password(PASSWORD).dbname(database);
    let (client, driver) = config.connect(NoTls).await?;
    tokio::spawn(driver);
    Ok(client)
}

/// With bars between fields, and commas between rows.
async fn answer(client: &Client, sql: &str) -> Result<String> {
    let line = |message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join("|"))
    };
    Ok(Vec::from_iter(client.simple_query(sql).await?.into_iter().filter_map(line)).join(","))
}
