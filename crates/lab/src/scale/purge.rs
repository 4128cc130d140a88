//! What it costs to delete one row in each database, and to have it erased.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tokio::time::sleep;

use super::{
    Findings, Site, cold,
    documents::{self, Database},
    site::{self, census, census_since},
};
use crate::units::{duration, size};

/// With the usual wait for a snapshot, so many take two hours.
const SNAPSHOTS_AWAITED: u32 = 48;

#[derive(clap::Args)]
pub struct Purge {
    /// Databases, all on one node
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 100)]
    merchants: usize,
    /// The size of them all together
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "200MB", value_parser = size)]
    size: u64,
    /// Stands for two hours. The node's waits shrink with it, but for the day that a purge waits unless it is asked for
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "96s", value_parser = duration)]
    duration: Duration,
}

impl Purge {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let each = self.size / self.merchants as u64;
        let databases = Vec::from_iter((0..self.merchants).map(|number| Database::new(each, number)));
        let flags = format!("--snapshot-after {}ms", (self.duration / SNAPSHOTS_AWAITED).as_millis());
        let cluster = site.cluster(1, &flags).await?;
        cold::load(&cluster, &databases, findings).await?;
        site::await_collection(&cluster).await?;
        let (pool, stored) = (site::connect(&cluster, 16).await?, self.size as f64);

        let rewritten_by = async |sql: &str| {
            let before = census(&cluster).await?;
            let send = |database: Arc<Database>| {
                let (pool, sql) = (pool.clone(), sql.replace("{db}", &database.name));
                async move { pool.insist(&sql).await }
            };
            pool.for_each("Asking every database", databases.clone(), send).await?;
            sleep(self.duration).await;
            let requests = census_since(&cluster, &before).await?;
            anyhow::Ok(100.0 * requests.values().map(|it| it.bytes_received as f64).sum::<f64>() / stored)
        };
        let unasked = rewritten_by("DELETE FROM {db}.documents WHERE id = 0").await?;
        findings.bar("data uploaded again after a DELETE in each database", unasked, "%", 5.0);
        let asked = rewritten_by("VACUUM FULL {db}.documents").await?;
        findings.note("and after a VACUUM FULL in each", asked, "%");
        for database in &databases {
            documents::scan(&pool, database, 1..database.rows).await?;
        }
        Ok(())
    }
}
