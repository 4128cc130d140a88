//! `import`: makes a database of each matching schema, or database, of a PostgreSQL server.
//!
//! It is an ordinary client of both sides, and keeps nothing of its own. Each database that it makes has a
//! [marker], which says how far it has come. A snapshot does not outlive the run that took it, so a later run keeps
//! a database only after finding it equal to its own snapshot.
//!
//! | Module | Does |
//! |---|---|
//! | `source`, `inventory` | Hold a snapshot of one of the source's databases, and list what is in it |
//! | `dump`, `definitions`, `moving` | Run `pg_dump`, sort its statements, and move them to the schema `public` |
//! | `survey` | Puts those together, as a [`Tenant`] for each database to be made |
//! | `check` | Finds what would be refused, by trying the definitions in a scratch database |
//! | `target`, `marker` | Claim a database in the cluster, and write to it |
//! | `load`, `contents` | Fill one database, and compare it with its source |
//! | `report` | Says how it all ended |

mod check;
mod contents;
mod definitions;
mod dump;
mod inventory;
mod load;
mod marker;
mod moving;
mod report;
mod source;
mod survey;
mod target;

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::JoinSet};

use self::{
    report::{Outcome, Report},
    source::Snapshot,
    survey::{Survey, Tenant},
};
use crate::{
    client::{self, Server},
    process::stop_signal,
    progress,
};

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every database equals its source, and otherwise with 1. If anything would be \
                  refused, nothing is imported. Run it again to resume."
)]
#[command(group = clap::ArgGroup::new("what").required(true))]
#[command(mut_arg("url", |arg| arg.help(
    "One node or several: postgres://USER@HOST:PORT,HOST:PORT. The password may be in BUCKETBOUND_PASSWORD"
)))]
pub struct Args {
    /// The PostgreSQL server: postgres://USER@HOST:PORT/DATABASE. The password may be in PGPASSWORD
    #[arg(long, env = "BUCKETBOUND_FROM", hide_env_values = true, value_name = "URL")]
    from: String,
    /// Make a database of each of these schemas, with commas between. * stands for any characters, and ? for one
    #[arg(long, env = "BUCKETBOUND_SCHEMAS", group = "what", value_delimiter = ',', value_name = "PATTERN")]
    schemas: Vec<String>,
    /// Make a database of each of these databases, with all its schemas
    #[arg(
        long,
        env = "BUCKETBOUND_DATABASES",
        group = "what",
        value_delimiter = ',',
        value_name = "PATTERN"
    )]
    databases: Vec<String>,
    #[command(flatten)]
    cluster: client::Cluster,
    /// List all that would be refused, and import nothing
    #[arg(long, env = "BUCKETBOUND_CHECK")]
    check: bool,
    /// How many databases to fill at once. Each takes a connection to the source, or with --databases up to three
    #[arg(long, env = "BUCKETBOUND_CONCURRENCY", default_value = "24", value_name = "N")]
    concurrency: NonZeroUsize,
    /// The pg_dump to run. It must be at least as new as the source
    #[arg(long, env = "BUCKETBOUND_PG_DUMP", default_value = "pg_dump", value_name = "PATH")]
    pg_dump: PathBuf,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

/// What all the tasks of a run share.
struct Import {
    args: Args,
    source: Server,
    cluster: Server,
    rehearsals: check::Rehearsals,
    report: Mutex<Report>,
}

pub async fn run(args: Args) -> Result<()> {
    let (source, cluster) = args.cluster.connect_beside(&args.from, "import").await?;
    let import =
        Arc::new(Import { args, source, cluster, rehearsals: Default::default(), report: Mutex::default() });
    let stop = stop_signal()?;
    let ended = tokio::select! {
        ended = import.work() => ended,
        () = stop => Err(anyhow::anyhow!("interrupted. Run the command again to resume")),
    };
    import.report.lock().print(import.args.json)?;
    ended
}

impl Import {
    async fn work(self: &Arc<Self>) -> Result<()> {
        if self.args.schemas.is_empty() {
            self.import_databases().await?;
        } else {
            self.import_schemas().await?;
        }
        self.report.lock().verdict()?;
        if self.args.check { Ok(()) } else { self.finish().await }
    }

    async fn import_schemas(self: &Arc<Self>) -> Result<()> {
        let survey = Survey::take(self, self.source.named_database()).await?;
        let bytes = self.check(&survey).await?;
        self.report.lock().verdict()?;
        if !self.args.check {
            let bar = progress::bar("Importing", "bytes", bytes);
            self.load(&survey, &bar).await;
            bar.finish_and_clear();
        }
        Ok(())
    }

    /// Databases cannot share a snapshot, and each snapshot takes a connection. So none is kept from the check to the load.
    async fn import_databases(self: &Arc<Self>) -> Result<()> {
        let names = source::databases(&self.source, &self.args.databases).await?;
        ensure!(!names.is_empty(), "no database but postgres matches {}", self.args.databases.join(","));
        let bar = progress::bar("Checking", "pos", names.len() as u64);
        let sizes =
            self.each(names.iter().map(|name| (name.clone(), bar.clone())), async |import, (name, bar)| {
                import.check(&Survey::take(&import, &name).await?).await.inspect(|_| bar.inc(1))
            });
        let bytes = sizes.await.into_iter().sum::<Result<u64>>()?;
        bar.finish_and_clear();
        drop(bar);
        self.report.lock().verdict()?;
        if self.args.check {
            return Ok(());
        }
        let bar = progress::bar("Importing", "bytes", bytes);
        let loads =
            self.each(names.into_iter().map(|name| (name, bar.clone())), async |import, (name, bar)| {
                import.load(&Survey::take(&import, &name).await?, &bar).await;
                Ok(())
            });
        let loaded = loads.await.into_iter().collect();
        bar.finish_and_clear();
        loaded
    }

    /// Reports what would be refused, and says how many bytes there are to load.
    async fn check(self: &Arc<Self>, survey: &Survey<'_>) -> Result<u64> {
        let tenants = survey.tenants.iter().map(|tenant| (tenant.clone(), survey.snapshot.clone()));
        let sizes = self.each(tenants, |import, (tenant, snapshot)| async move {
            let mut reasons = check::refusals(&import, &tenant).await?;
            if import.args.check {
                reasons.extend(check::refused_values(&import, &snapshot, &tenant).await?);
            }
            let outcome = if reasons.is_empty() { Outcome::Ready } else { Outcome::Refused { reasons } };
            import.report.lock().set(&tenant, outcome);
            Ok(tenant.bytes())
        });
        sizes.await.into_iter().sum()
    }

    async fn load(self: &Arc<Self>, survey: &Survey<'_>, bar: &ProgressBar) {
        let mut tenants = survey.tenants.clone();
        // The largest must not be left to run alone at the end.
        tenants.sort_by_key(|tenant| std::cmp::Reverse(tenant.bytes()));
        let loads = self.each(tenants, |import, tenant: Arc<Tenant>| {
            let (snapshot, bar): (Snapshot, _) = (survey.snapshot.clone(), bar.clone());
            async move {
                let outcome = load::bring(&import, &snapshot, &tenant, bar).await;
                import.report.lock().set(&tenant, outcome.unwrap_or_else(Outcome::from));
            }
        });
        loads.await;
    }

    /// From now on the databases are their users', and no run replaces them.
    async fn finish(self: &Arc<Self>) -> Result<()> {
        let attempts = self.report.lock().attempts();
        let marked = self.each(attempts, |import, (name, attempt)| async move {
            marker::finish(&import.cluster, &name, &attempt).await
        });
        marked.await.into_iter().collect()
    }

    /// Does the work for each item, `--concurrency` at a time. The results come in any order.
    fn each<T, F>(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(Arc<Self>, T) -> F,
    ) -> futures::future::BoxFuture<'static, Vec<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (room, mut tasks) = (Arc::new(Semaphore::new(self.args.concurrency.get())), JoinSet::new());
        let jobs = Vec::from_iter(items.into_iter().map(|item| Box::pin(work(self.clone(), item))));
        Box::pin(async move {
            for job in jobs {
                let place = room.clone().acquire_owned().await;
                tasks.spawn(async move {
                    let _place = place;
                    job.await
                });
            }
            tasks.join_all().await
        })
    }
}
