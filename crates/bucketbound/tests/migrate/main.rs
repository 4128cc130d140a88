//! `migrate`, on real processes.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod gate;
mod usage;

use std::{fmt::Display, fs, path::PathBuf};

use anyhow::Result;
use common::{command::*, *};
use futures::future::try_join_all;
use lab::cluster::{Cluster, Options};
use tempfile::TempDir;
use tokio::process::Command;

/// A cluster with the merchants `m01`, `m02` and so on, each with one balance of 0, and a folder for files.
struct Fleet {
    cluster: Cluster,
    merchants: usize,
    dir: TempDir,
}

impl Fleet {
    async fn start(merchants: usize, options: impl FnOnce(&std::path::Path) -> Options) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let fleet = Self { cluster: Cluster::start(options(dir.path())).await?, merchants, dir };
        fs::create_dir(fleet.folder())?;
        try_join_all(fleet.names().map(async |name| fleet.create(&name).await)).await?;
        Ok(fleet)
    }

    async fn small(merchants: usize) -> Result<Self> {
        Self::start(merchants, |dir| without_latency(dir, 2)).await
    }

    fn names(&self) -> impl Iterator<Item = String> {
        (1..=self.merchants).map(|number| format!("m{number:02}"))
    }

    async fn create(&self, name: &str) -> Result<()> {
        let create = format!(
            "CREATE DATABASE {name}; CREATE TABLE {name}.balances (account int PRIMARY KEY, cents bigint);
             INSERT INTO {name}.balances VALUES (1, 0)"
        );
        self.sql(&create).await.map(drop)
    }

    /// The first field of each row, on a connection to `postgres`.
    async fn sql(&self, sql: &str) -> Result<String> {
        let answers = insist(&mut connect(&self.cluster, 0).await?, sql).await?;
        let rows = answers.iter().flat_map(|answer| &answer.rows);
        Ok(Vec::from_iter(rows.map(|row| row.text(0).unwrap_or("NULL"))).join(","))
    }

    async fn balances(&self) -> Result<Vec<i64>> {
        let of = async |name| Ok(self.sql(&format!("SELECT cents FROM {name}.balances")).await?.parse()?);
        try_join_all(self.names().map(of)).await
    }

    fn folder(&self) -> PathBuf {
        self.dir.path().join("migrations")
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder().join(name), text).unwrap();
    }

    /// Starts the command on `m*`, at these addresses.
    fn spawn(&self, addresses: &[impl Display], flags: &str) -> Run {
        let url =
            format!("postgres://{}", Vec::from_iter(addresses.iter().map(ToString::to_string)).join(","));
        let mut command = Command::new(BINARY);
        command.args(["migrate", "--url", &url, "--databases", "m*"]).args(flags.split_whitespace());
        Run::start(command.arg(self.folder()))
    }

    async fn migrate(&self, flags: &str) -> Ended {
        self.spawn(&self.cluster.sql_addresses(), flags).ended().await
    }
}
