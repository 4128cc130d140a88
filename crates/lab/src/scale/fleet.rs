//! A fleet that is mostly idle. Nothing here should cost much more with a million databases than with 40,000.

use std::{
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    findings::MIB,
    site::{self, audit, census, census_since},
};
use crate::{
    bench::{Bench, pool::Pool},
    bucket::Stats,
    cluster::Cluster,
    units::duration,
};

/// Connections that create databases while the fleet is listed.
const CREATORS: usize = 16;

#[derive(clap::Args)]
pub struct Fleet {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8)]
    nodes: u16,
    /// Databases under month-end load
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// Empty databases beside them
    #[arg(long, env = "BUCKETBOUND_IDLE", default_value_t = 960_000)]
    idle: u32,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 60_000)]
    rate: u32,
    /// How long each load is measured, and how long requests are counted without one
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "20s", value_parser = duration)]
    duration: Duration,
    /// Connections that create the idle databases, and ask the others after a restart
    #[arg(long, env = "BUCKETBOUND_ASKERS", default_value_t = 2_000)]
    askers: usize,
    /// End with two backups. The first makes several requests for each database
    #[arg(long, env = "BUCKETBOUND_BACK_UP")]
    back_up: bool,
}

impl Fleet {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let (Self { nodes, merchants, idle, .. }, millis) = (&self, self.duration.as_millis());
        let flags = format!(
            "--nodes {nodes} --merchants {merchants} --warm-up {}ms --duration {millis}ms",
            millis / 4
        );
        let bench = site.month_end(&flags).await?;
        let cluster = bench.cluster().context("it started one")?;
        let alone = self.offer_load(&bench, findings).await?;
        findings.note("worst p99 of the merchants alone", alone, "ms");

        let (pool, began) = (site::connect(cluster, self.askers).await?, Instant::now());
        let names = (0..*idle).map(|number| format!("idle{number}")).collect();
        pool.for_each("Creating idle databases", names, |name| create(pool.clone(), name)).await?;
        findings.note(format!("creating {idle} idle databases"), began.elapsed().as_secs_f64(), "s");
        drop(pool);
        site::await_collection(cluster).await?;
        let before = census(cluster).await?;
        sleep(self.duration).await;
        let requests = census_since(cluster, &before).await?;
        findings.note_traffic("without load: ", &requests);
        let for_databases = ["image", "pages"].iter().filter_map(|kind| requests.get(*kind));
        let for_databases = for_databases.map(Stats::requests).sum::<u64>() as f64;
        findings.bar("without load: requests for single databases", for_databases, "", 0.0);
        let beside = self.offer_load(&bench, findings).await?;
        findings.bar("worst p99 beside the idle databases", beside, "ms", 1.1 * alone);
        findings.note("peak resident memory of a node", site::peak_resident_bytes(cluster)? / MIB, "MiB");

        self.restart(&bench, findings).await?;
        site::await_collection(cluster).await?;
        self.list(cluster, findings).await?;
        if self.back_up {
            site::connect(cluster, 1)
                .await?
                .insist("ALTER SYSTEM SET bucketbound.retention = '1 day'")
                .await?;
            for which in ["first backup", "backup with nothing changed"] {
                back_up(cluster, which, findings).await?;
            }
        }
        audit(&bench).await
    }

    /// Returns the worst p99.
    async fn offer_load(&self, bench: &Bench, findings: &mut Findings) -> Result<f64> {
        let stage = bench.stage(Some(self.rate), |_| {}).await?;
        stage
            .machine
            .server_cpu_us
            .inspect(|&it| findings.note("processor time for a transaction", it, "us"));
        Ok(stage.worst_p99_ms())
    }

    async fn restart(&self, bench: &Bench, findings: &mut Findings) -> Result<()> {
        let cluster = bench.cluster().context("it started one")?;
        let (before, began) = (census(cluster).await?, Instant::now());
        try_join_all(cluster.nodes().iter().map(|node| node.wipe())).await?;
        site::restart_all_empty(cluster).await?;
        let pool = site::connect(cluster, self.askers).await?;
        findings.note("from a restart until all have connected", began.elapsed().as_secs_f64(), "s");
        let ask = |name| {
            let pool = pool.clone();
            async move {
                let answers = pool.insist(&format!("SELECT FROM {name}.balances LIMIT 1")).await?;
                ensure!(answers[0].rows.len() == 1, "{name} has lost its accounts");
                Ok(())
            }
        };
        let names = bench.databases().map(|(name, _)| name.to_owned()).collect();
        pool.for_each("Asking every merchant", names, ask).await?;
        findings.bar(
            "from a restart until every merchant has answered",
            began.elapsed().as_secs_f64(),
            "s",
            15.0,
        );
        let requests = census_since(cluster, &before).await?;
        findings.note_traffic("for that: ", &requests);
        let of = |kind| requests.get(kind).copied().unwrap_or_default();
        let count =
            of("lease").put + of("lease").list + of("image").list + of("pages").list + of("pack").list;
        findings.bar("PUTs and LISTs for that, apart from logs and snapshots", count as f64, "", 16_000.0);
        Ok(())
    }

    async fn list(&self, cluster: &Cluster, findings: &mut Findings) -> Result<()> {
        site::kill_all(cluster).await;
        site::restart_all_empty(cluster).await?;
        let pool = &site::connect(cluster, CREATORS + 1).await?;
        // The nodes find each other meanwhile.
        sleep(self.duration / 4).await;
        // With the platform's, and `postgres`.
        let all = i64::from(self.merchants + self.idle) + 2;
        let (at_most, is_over) = ((all as f64 / 1e5).max(1.0), &AtomicBool::new(false));
        let mut count = async |name| {
            let began = Instant::now();
            let answers =
                pool.insist("SELECT count(*) FROM pg_database WHERE datname NOT LIKE 'new%'").await?;
            findings.bar(name, began.elapsed().as_secs_f64(), "s", at_most);
            let listed = answers[0].rows[0].integer(0);
            ensure!(listed == Some(all), "{listed:?} databases were listed, of {all}");
            Ok(())
        };
        count("listing the cold fleet").await?;
        count("listing it again").await?;
        let creator = async |lane| {
            for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                create(pool.clone(), format!("new{lane}_{number}")).await?;
            }
            Ok(())
        };
        let meanwhile = async {
            count("listing it while others are being created").await.map(|()| is_over.store(true, Relaxed))
        };
        tokio::try_join!(try_join_all((0..CREATORS).map(creator)), meanwhile).map(drop)
    }
}

async fn create(pool: Arc<Pool>, name: String) -> Result<()> {
    pool.insist(&format!("CREATE DATABASE {name}")).await.map(drop)
}

async fn back_up(cluster: &Cluster, which: &str, findings: &mut Findings) -> Result<()> {
    let (before, began, source) = (cluster.stats().await?, Instant::now(), cluster.location());
    let mut backup = tokio::process::Command::new(std::env::current_exe()?);
    backup.args(["backup", "--bucket", &source, "--to", &format!("{source}-backup"), "--concurrency", "512"]);
    let ended = backup.envs(cluster.variables("backup")).stdout(Stdio::null()).status().await?;
    ensure!(ended.success(), "the backup failed");
    findings.note(which, began.elapsed().as_secs_f64(), "s");
    findings.note(
        format!("{which}, requests"),
        Stats::requests(&cluster.stats().await?.since(before)) as f64,
        "",
    );
    Ok(())
}
