//! A sample that `make_sample` made, put into a bucket of its own.

use std::{fs, process::Command, sync::Arc};

use anyhow::{Context, Result, ensure};
use bucket::Bucket;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use lab::{
    client::Connection,
    cluster::{Cluster, NodeOptions},
};
use serde::Deserialize;
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::support::*;

/// The database to connect to, a query, and what the build that made the sample answered.
pub type Answered = (String, String, String);

#[derive(Deserialize)]
pub struct Moment {
    pub name: String,
    pub at: String,
    pub answers: Vec<Answered>,
}

#[derive(Deserialize)]
pub struct Record {
    pub past: Vec<Moment>,
    pub present: Vec<Answered>,
    /// The keys of the transfers that had been acknowledged when every node was killed.
    pub transfers: Vec<String>,
}

pub struct Sample {
    pub cluster: Cluster,
    pub record: Record,
    _dir: TempDir,
}

impl Sample {
    /// The `live` cluster or its `backup`, with no node yet.
    pub async fn unpack(name: impl std::fmt::Display, part: &str) -> Result<Self> {
        let archive = format!("{}/tests/formats/samples/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let dir = tempfile::tempdir()?;
        let unpacked = Command::new("tar").args(["-xmzf", &archive]).current_dir(&dir).status()?;
        ensure!(unpacked.success(), "cannot unpack {archive}");
        let record = serde_json::from_slice(&fs::read(dir.path().join("answers.json"))?)?;

        let cluster = Cluster::start(without_latency(&dir.path().join("cluster"), 0)).await?;
        let (bucket, root) = (Bucket::new(Host::real(), Arc::new(cluster.store()?)), dir.path().join(part));
        let upload = async |file: walkdir::DirEntry| {
            if file.file_type().is_file() {
                let key = file.path().strip_prefix(&root)?.to_str().context("a key is not text")?;
                bucket.put(key, fs::read(file.path())?.into()).await;
            }
            anyhow::Ok(())
        };
        stream::iter(WalkDir::new(&root)).map(|file| Ok(file?)).try_for_each_concurrent(16, &upload).await?;
        Ok(Self { cluster, record, _dir: dir })
    }

    /// Starts two nodes at once. They take snapshots soon, so that old objects get new ones built on them.
    pub async fn start(&self) -> Result<()> {
        let node = NodeOptions {
            args: vec!["--snapshot-after".into(), "1s".into()],
            env: [("BUCKETBOUND_PASSWORD".into(), "postgres".into())].into(),
            ..NodeOptions::default()
        };
        futures::try_join!(self.cluster.add_node(node.clone()), self.cluster.add_node(node)).map(drop)
    }

    /// A role's password is its name. A refusal is `ERROR` and its code.
    pub async fn log_in(&self, user: &str, database: &str) -> Result<Connection, String> {
        let mut tries = 0..300;
        loop {
            match log_in(&self.cluster, 0, user, database).await {
                Err(failure) if failure.code() == Some("40001") && tries.next().is_some() => {
                    tokio::time::sleep(SECOND / 10).await;
                }
                outcome => return outcome.map_err(|failure| spell(&failure)),
            }
        }
    }

    /// Sends the queries in turn on a new connection. Gives the first error, or the last one's rows as psql prints them.
    pub async fn ask(&self, user: &str, database: &str, queries: &[&str]) -> String {
        let rows = async {
            let (mut connection, mut answers) = (self.log_in(user, database).await?, Vec::new());
            for query in queries {
                answers = insist(&mut connection, query).await.map_err(|failure| spell(&failure))?;
            }
            let lines = answers.iter().flat_map(|answer| &answer.rows).map(|row| {
                Vec::from_iter((0..row.width()).map(|column| row.text(column).unwrap_or("NULL"))).join("|")
            });
            Ok(Vec::from_iter(lines).join("\n"))
        };
        rows.await.unwrap_or_else(|error| error)
    }
}

fn spell(failure: &lab::client::Failure) -> String {
    format!("ERROR {}", failure.code().map_or_else(|| failure.to_string(), str::to_owned))
}
