//! A large database on a node that has none of it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    documents::{self, Database},
    findings::MIB,
    site::{self, census, census_since},
    traffic::Traffic,
};
use crate::{
    bench::{meter::Durations, pool::Pool},
    cluster::Cluster,
    units::{duration, size},
};

/// Loads what is missing, if anything is, and says how fast that went.
pub async fn load(cluster: &Cluster, databases: &[Arc<Database>], findings: &mut Findings) -> Result<bool> {
    let connections = if databases.len() > 100 { 32 } else { 4 } * cluster.nodes().len().max(2);
    let (pool, started) = (site::connect(cluster, connections).await?, Instant::now());
    let bytes = documents::load(&pool, databases).await? as f64;
    if bytes > 0.0 {
        findings.note("loading", bytes / 1e6 / started.elapsed().as_secs_f64(), "MB/s");
    }
    Ok(bytes > 0.0)
}

#[derive(clap::Args)]
pub struct Cold {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3)]
    nodes: usize,
    /// The large database
    #[arg(long, env = "BUCKETBOUND_LARGE", default_value = "10GB", value_parser = size)]
    large: u64,
    /// The small one
    #[arg(long, env = "BUCKETBOUND_SMALL", default_value = "1MB", value_parser = size)]
    small: u64,
    /// First reads of each, and as many first commits. All nodes are killed and wiped before every one
    #[arg(long, env = "BUCKETBOUND_SAMPLES", default_value_t = 100)]
    samples: usize,
}

impl Cold {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let databases = [Database::new(self.small, 0), Database::new(self.large, 0)];
        let cluster = site.cluster(self.nodes, "--cache-size 1GiB").await?;
        load(&cluster, &databases, findings).await?;
        // A database that has gone cold has long had its snapshot.
        site::await_collection(&cluster).await?;

        let mut times: [[Durations; 2]; 2] = Default::default();
        for commits in [false, true].into_iter().cycle().take(2 * self.samples) {
            site::restart_all_empty(&cluster).await?;
            let pool = site::connect(&cluster, databases.len()).await?;
            // Meanwhile they recover their predecessors' logs, which is the takeover case's to time.
            sleep(Duration::from_millis(600)).await;
            let firsts =
                try_join_all(databases.iter().map(|database| first(&pool, database, commits))).await?;
            times.iter_mut().zip(firsts).for_each(|(times, time)| times[usize::from(commits)].record(time));
        }
        for (bytes, times) in [self.small, self.large].into_iter().zip(times) {
            for (what, times) in ["read", "commit"].into_iter().zip(times) {
                let name = format!("first {what} on {} MB", bytes / 1_000_000);
                findings.note_latency(&name, times.percentiles(), Some(1000.0));
            }
        }
        documents::audit(&site::connect(&cluster, 16).await?, &databases).await.map(drop)
    }
}

async fn first(pool: &Arc<Pool>, database: &Database, commits: bool) -> Result<Duration> {
    let (document, started) = ((database, database.any_row()), Instant::now());
    match commits {
        true => documents::write(pool, &[document]).await?,
        false => documents::read(pool, document).await?,
    }
    Ok(started.elapsed())
}

#[derive(clap::Args)]
pub struct Takeover {
    /// The database
    #[arg(long, env = "BUCKETBOUND_LARGE", default_value = "10GB", value_parser = size)]
    large: u64,
    /// Transactions offered per second, on rows anywhere in it. Half of them write
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1_000)]
    rate: u32,
    /// How long each owner serves before it is killed
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30s", value_parser = duration)]
    duration: Duration,
    /// Owners to kill, one after another
    #[arg(long, env = "BUCKETBOUND_KILLS", default_value_t = 3)]
    kills: usize,
}

impl Takeover {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let database = Database::new(self.large, 0);
        let databases: Arc<[_]> = [database.clone()].into();
        // The dead stay dead, so each successor has never seen the database.
        let cluster = site.cluster(self.kills + 1, "--cache-size 1GiB").await?;
        load(&cluster, &databases, findings).await?;
        let pool = site::connect(&cluster, self.rate as usize).await?;
        let traffic = Traffic { pool: pool.clone(), databases, rate: self.rate, reads: 0.5, skew: 0.0 };

        let kills = async {
            for kill in 1..=self.kills {
                sleep(self.duration).await;
                let owner = site::owner_of(&cluster, &database.name).await?;
                findings.note(
                    "peak resident memory of the owner",
                    owner.peak_resident_bytes()? as f64 / MIB,
                    "MiB",
                );
                // Its own connections, so that it does not queue behind the load's.
                let probe = Pool::open(pool.servers(), 8).await?;
                let (before, killed_at) = (census(&cluster).await?, Instant::now());
                owner.kill().await;
                first(&probe, &database, true).await?;
                findings.bar(
                    format!("from kill {kill} to a commit"),
                    killed_at.elapsed().as_secs_f64(),
                    "s",
                    5.0,
                );
                findings.note_requests(&census_since(&cluster, &before).await?);
            }
            anyhow::Ok(())
        };
        let (outcome, ()) = tokio::try_join!(traffic.run(self.duration * (self.kills as u32 + 1)), kills)?;
        findings.note_latency("the load", outcome.latency, None);
        findings.note(
            "written rows found again",
            documents::audit(&pool, &traffic.databases).await? as f64,
            "",
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Successor {
    /// The database. Each of three nodes has a quarter of that as memory, and at least 256 MiB
    #[arg(long, env = "BUCKETBOUND_LARGE", default_value = "4GB", value_parser = size)]
    large: u64,
    /// Transactions offered per second, on rows anywhere in it. Half of them write
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1_000)]
    rate: u32,
    /// How long the owner serves before it is killed, and its successor afterwards
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "2m", value_parser = duration)]
    duration: Duration,
}

impl Successor {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let databases: Arc<[_]> = [Database::new(self.large, 0)].into();
        let flags = format!("--memory {} --cache-size 100GB", (self.large / 4).max(256 << 20));
        let cluster = site.cluster(3, &flags).await?;
        load(&cluster, &databases, findings).await?;
        let pool = site::connect(&cluster, self.rate as usize).await?;
        let traffic = Traffic { pool, databases, rate: self.rate, reads: 0.5, skew: 0.0 };
        findings.note_latency("under its owner", traffic.run(self.duration).await?.latency, None);

        let (owner, grace) =
            (site::owner_of(&cluster, &traffic.databases[0].name).await?, Duration::from_secs(5));
        let before = census(&cluster).await?;
        owner.kill().await;
        let later = async {
            sleep(grace).await;
            traffic.run(self.duration).await
        };
        let (first, later) = tokio::try_join!(traffic.run(grace), later)?;
        findings.note_latency("for 5 s after the kill", first.latency, None);
        findings.note_latency("from then on", later.latency, Some(250.0));
        findings.note_traffic("since the kill: ", &census_since(&cluster, &before).await?);
        documents::audit(&traffic.pool, &traffic.databases).await.map(drop)
    }
}
