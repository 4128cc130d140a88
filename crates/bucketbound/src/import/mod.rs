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
//! | `strings`, `routines`, `lending` | Find what would mean something else after the move, or lend the importer's rights |
//! | `survey` | Puts those together, as a [`Tenant`] for each database to be made |
//! | `check` | Finds what would be refused, by trying the definitions in a scratch database |
//! | `leftovers` | Finds what an earlier run has imported, and the source no longer has |
//! | `target`, `marker` | Claim a database in the cluster, and write to it |
//! | `load`, `contents` | Fill one database, and compare it with its source |
//! | `follow` | Applies what the source commits afterwards, and cuts over |
//! | `report` | Says how it all ended |

mod check;
mod contents;
mod definitions;
mod dump;
mod follow;
mod inventory;
mod leftovers;
mod lending;
mod load;
mod marker;
mod moving;
mod report;
mod routines;
mod source;
mod strings;
mod survey;
mod target;

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use postgres_protocol::escape::escape_identifier;
use sql::{ALWAYS_THERE, across::SHARED};
use tokio::{sync::Semaphore, task::JoinSet};

use self::{
    marker::{Marker, State},
    report::{Outcome, Report},
    survey::{Survey, Tenant},
};
use crate::{
    client::{self, Server},
    process::stop_signal,
    progress,
};

/// By default. Each database that is being filled holds up to 16 MiB of rows here.
const MOST_AT_ONCE: usize = 64;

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
    /// With --schemas, also make a shared database of this name from the schema public
    #[arg(long, env = "BUCKETBOUND_PUBLIC", conflicts_with = "databases", value_name = "NAME")]
    public: Option<String>,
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
    /// Then keep up with the source. Stop its writers and send SIGUSR1 to cut over
    #[arg(long, env = "BUCKETBOUND_FOLLOW")]
    follow: bool,
    /// Give up a --follow that was stopped: drop its slot and its publication. The databases stay
    #[arg(long, env = "BUCKETBOUND_ABANDON", conflicts_with = "check")]
    abandon: bool,
    /// How many databases to fill at once. Each takes a connection to the source, or with --databases up to three
    /// [default: as many as take half of the source's free connections, up to 64]
    #[arg(long, env = "BUCKETBOUND_CONCURRENCY", value_name = "N")]
    concurrency: Option<NonZeroUsize>,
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
    concurrency: usize,
    rehearsals: check::Rehearsals,
    report: Mutex<Report>,
}

pub async fn run(args: Args) -> Result<()> {
    let (source, cluster) = args.cluster.connect_beside(&args.from, "import").await?;
    let concurrency = match args.concurrency {
        Some(chosen) => chosen.get(),
        None => {
            let connections_each = if args.schemas.is_empty() { 3 } else { 1 };
            (source::free_connections(&source).await? / 2 / connections_each).clamp(1, MOST_AT_ONCE)
        }
    };
    let import = Arc::new(Import {
        args,
        source,
        cluster,
        concurrency,
        rehearsals: Default::default(),
        report: Mutex::default(),
    });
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
        let Args { schemas, databases, check, follow, abandon, .. } = &self.args;
        let sources = match schemas.is_empty() {
            true => source::databases(&self.source, databases).await?,
            false => vec![self.source.named_database().into()],
        };
        ensure!(!sources.is_empty(), "no database but postgres matches {}", databases.join(","));
        if *check {
            return self.check_all(&sources).await.map(drop);
        } else if *abandon {
            return follow::abandon(self, &sources).await;
        } else if *follow {
            return follow::run(self, &sources).await;
        } else if let [only] = &sources[..] {
            let survey = Survey::take(self, only).await?;
            let bytes = self.check(&survey).await?;
            leftovers::refuse(self).await?;
            self.report.lock().verdict()?;
            self.load(&survey, None, &progress::bar("Importing", "bytes", bytes)).await;
        } else {
            let bar = progress::bar("Importing", "bytes", self.check_all(&sources).await?);
            let sources = sources.into_iter().map(|name| (name, bar.clone()));
            let loads = self.each(sources, async |import, (name, bar)| {
                import.load(&Survey::take(&import, &name).await?, None, &bar).await;
                Ok(())
            });
            loads.await.into_iter().collect::<Result<()>>()?;
        }
        self.report.lock().verdict()?;
        self.finish().await
    }

    /// Each database's snapshot takes a connection, so none is kept for the load.
    async fn check_all(self: &Arc<Self>, sources: &[String]) -> Result<u64> {
        let bar = progress::bar("Checking", "pos", sources.len() as u64);
        let sources = sources.iter().map(|name| (name.clone(), bar.clone()));
        let sizes = self.each(sources, async |import, (name, bar)| {
            import.check(&Survey::take(&import, &name).await?).await.inspect(|_| bar.inc(1))
        });
        let bytes = sizes.await.into_iter().sum::<Result<u64>>()?;
        leftovers::refuse(self).await?;
        self.report.lock().verdict().map(|()| bytes)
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

    async fn load(self: &Arc<Self>, survey: &Survey<'_>, slot: Option<&str>, bar: &ProgressBar) {
        let mut tenants = survey.tenants.clone();
        // The largest must not be left to run alone at the end.
        tenants.sort_by_key(|tenant| std::cmp::Reverse(tenant.bytes()));
        let loads = self.each(tenants, |import, tenant: Arc<Tenant>| {
            let (snapshot, slot, bar) = (survey.snapshot.clone(), slot.map(String::from), bar.clone());
            async move {
                let outcome = load::bring(&import, &snapshot, &tenant, slot.as_deref(), bar).await;
                import.report.lock().set(&tenant, outcome.unwrap_or_else(Outcome::from));
            }
        });
        loads.await;
    }

    /// From now on the databases are their users', and no run replaces them.
    async fn finish(self: &Arc<Self>) -> Result<()> {
        leftovers::refuse(self).await?;
        self.report.lock().verdict()?;
        let markers = self.report.lock().markers();
        let marked = self
            .each(markers, |import, (name, marker)| async move { import.finish_one(&name, &marker).await });
        marked.await.into_iter().collect()
    }

    async fn finish_one(&self, name: &str, marker: &Marker) -> Result<()> {
        if self.args.public.as_deref() == Some(name) && marker.state != State::Finished {
            let share = format!("ALTER DATABASE {} SET {SHARED} = on", escape_identifier(name));
            match self.cluster.session(ALWAYS_THERE).query(&share).await {
                // It can be read all the same.
                Err(refusal @ client::Error::Refused { .. }) => {
                    eprintln!("{} is not shared: {refusal}", client::printable(name));
                }
                shared => drop(shared?),
            }
        }
        marker::finish(&self.cluster, name, &marker.attempt).await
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
        let (room, mut tasks) = (Arc::new(Semaphore::new(self.concurrency)), JoinSet::new());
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
