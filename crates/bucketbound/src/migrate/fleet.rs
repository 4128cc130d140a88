//! Visits the databases, many at a time, and keeps what is known of each.
//!
//! Workers take names from one queue, so a slow merchant holds up one worker and nobody else.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use sql::ALWAYS_THERE;
use tokio::task::JoinSet;
use tokio_postgres::error::SqlState;

use super::{
    folder::File,
    ledger::{self, Standing, Trouble},
    schema::{self, Sample},
};
use crate::{
    client::{self, Error, Server, Session},
    progress,
};

pub struct Fleet {
    pub server: Server,
    pub files: Vec<File>,
    pub databases: Mutex<BTreeMap<String, Database>>,
    sample: Mutex<Sample>,
    concurrency: usize,
    /// A database that has no ledger is new, whatever it holds.
    accepts_unrecorded: bool,
}

pub struct Database {
    pub standing: Standing,
    /// How many files it had when we first looked.
    pub applied_before: Option<usize>,
    /// The hash of its schema now, if it has been inspected.
    pub schema: Option<String>,
}

#[derive(Clone, Copy)]
pub enum Visit {
    /// Reads the ledger.
    Survey,
    /// Reads the ledger and the schema.
    Inspect,
    AcceptChanged,
    TakeOver,
    /// Finds what would stop a migration before its first file.
    Rehearse,
    Migrate,
}

impl Fleet {
    pub fn new(server: Server, files: Vec<File>, concurrency: usize, accepts_unrecorded: bool) -> Arc<Self> {
        Arc::new(Self {
            server,
            files,
            databases: Mutex::default(),
            sample: Mutex::default(),
            concurrency,
            accepts_unrecorded,
        })
    }

    /// Gives the matching databases that are new to us or seem sound, in order, and forgets those that have been
    /// dropped. The sound ones have to be read again, since a name may hold another database by now.
    pub async fn list(&self, patterns: &[String]) -> Result<Vec<String>> {
        let names = client::matching(&self.server, patterns, "").await?;
        let mut databases = self.databases.lock();
        let mut known = std::mem::take(&mut *databases);
        let mut to_read = Vec::new();
        for name in names {
            if known.get(&name).is_none_or(|database| database.standing.trouble.is_none()) {
                to_read.push(name.clone());
            }
            let database = known.remove(&name).unwrap_or_else(|| {
                let trouble = Some(Trouble::Unknown("the run ended before it was read".into()));
                Database {
                    standing: Standing { trouble, ..Standing::default() },
                    applied_before: None,
                    schema: None,
                }
            });
            databases.insert(name, database);
        }
        Ok(to_read)
    }

    pub fn among(&self, names: &[String], is_wanted: impl Fn(&Standing) -> bool) -> Vec<String> {
        let databases = self.databases.lock();
        names
            .iter()
            .filter(|&name| databases.get(name).is_some_and(|it| is_wanted(&it.standing)))
            .cloned()
            .collect()
    }

    pub fn update(&self, name: &str, change: impl FnOnce(&mut Database)) {
        self.databases.lock().get_mut(name).map(change);
    }

    /// Refuses to give some databases an edited file when others have had the original, since no later run
    /// could make them alike. If any has had this very text, it is the odd ledgers that are wrong.
    pub fn check_unchanged(&self) -> Result<()> {
        let databases = self.databases.lock();
        let standings = || databases.values().map(|database| &database.standing);
        let furthest = standings().map(|standing| standing.applied).max();
        if let Some(file) = furthest.filter(|_| standings().any(|it| it.changed_file() == furthest)) {
            bail!(
                "{} has changed since it was applied, so the run has stopped. Restore it and put the change in a \
                 new file, or pass --accept-changed",
                self.files[file].name
            );
        }
        Ok(())
    }

    /// The files that any of these databases lacks, unless one of them cannot be run.
    pub fn lacking(&self, names: &[String]) -> Result<&[File]> {
        let first = names.iter().map(|name| self.standing(name).applied).min();
        let files = &self.files[first.unwrap_or(self.files.len())..];
        let Some((file, objection)) = files.iter().find_map(|it| Some((it, it.objection.as_ref()?))) else {
            return Ok(files);
        };
        let has_had_it =
            |it: &Database| self.files[..it.standing.applied].iter().any(|it| it.version == file.version);
        let advice = match self.databases.lock().values().any(has_had_it) {
            true => ". Some databases have had it, so if you edit it, pass --accept-changed",
            false => "",
        };
        bail!("{}: {objection}{advice}", file.name)
    }

    /// Dropping this future stops the workers.
    pub async fn visit(self: &Arc<Self>, visit: Visit, names: Vec<String>) {
        let label = match visit {
            Visit::Survey | Visit::Inspect | Visit::Rehearse => "Checking",
            Visit::AcceptChanged => "Accepting changes",
            Visit::TakeOver => "Taking ledgers over",
            Visit::Migrate => "Migrating",
        };
        let bar = progress::bar(label, "pos", names.len() as u64);
        let workers = self.concurrency.min(names.len());
        let queue = Arc::new(Mutex::new(names.into_iter()));
        let worker = |_| {
            let (fleet, queue, bar) = (self.clone(), queue.clone(), bar.clone());
            async move {
                let mut pooled = fleet.server.session(ALWAYS_THERE);
                let next = || queue.lock().next();
                while let Some(name) = next() {
                    match fleet.visit_one(visit, &name, &mut pooled).await {
                        Ok(()) => {}
                        Err(error) if error.is(&SqlState::INVALID_CATALOG_NAME) => {
                            fleet.databases.lock().remove(&name);
                        }
                        Err(error) => {
                            fleet.update(&name, |it| {
                                it.standing.trouble = Some(Trouble::Unknown(error.to_string()))
                            });
                        }
                    }
                    bar.inc(1);
                }
            }
        };
        JoinSet::from_iter((0..workers).map(worker)).join_all().await;
        bar.finish_and_clear();
    }

    /// Only a ledger can be read through the `pooled` connection to `postgres`. All else needs one to the
    /// database itself, where names mean what they do in PostgreSQL.
    async fn visit_one(&self, visit: Visit, name: &str, pooled: &mut Session<'_>) -> Result<(), Error> {
        let own = &mut self.server.session(name);
        match visit {
            Visit::Survey => self.read(pooled, name).await.map(drop),
            Visit::Inspect => {
                let (standing, schema) = schema::inspect(own, name, &self.files).await?;
                self.update(name, |it| (it.standing, it.schema) = (standing, schema));
                self.check_is_new(own, pooled, name).await
            }
            Visit::AcceptChanged => {
                for (at, file) in self.files.iter().enumerate() {
                    if self.standing(name).changed_file() == Some(at) {
                        ledger::accept(own, file).await?;
                        self.read(own, name).await?;
                    }
                }
                Ok(())
            }
            Visit::TakeOver => {
                ledger::take_over(own, &self.files).await?;
                self.read(own, name).await.map(drop)
            }
            Visit::Rehearse => self.check_is_new(own, pooled, name).await,
            Visit::Migrate => {
                self.check_is_new(own, pooled, name).await?;
                self.migrate(own, name).await
            }
        }
    }

    async fn check_is_new(
        &self,
        own: &mut Session<'_>,
        pooled: &mut Session<'_>,
        name: &str,
    ) -> Result<(), Error> {
        let standing = self.standing(name);
        if standing.applied == 0
            && standing.can_advance(&self.files)
            && !self.accepts_unrecorded
            && let Some(trouble) = ledger::find_lost_lines(own, pooled, &self.files).await?
            // Another run may have begun meanwhile, and made those tables.
            && self.read(own, name).await?.applied == 0
        {
            self.update(name, |it| it.standing.trouble = Some(trouble));
        }
        Ok(())
    }

    fn standing(&self, name: &str) -> Standing {
        self.databases.lock()[name].standing.clone()
    }

    async fn read(&self, session: &mut Session<'_>, name: &str) -> Result<Standing, Error> {
        let standing = ledger::read(session, name, &self.files).await?;
        self.update(name, |database| {
            database.applied_before.get_or_insert(standing.applied);
            database.standing = standing.clone();
        });
        Ok(standing)
    }

    async fn migrate(&self, session: &mut Session<'_>, name: &str) -> Result<(), Error> {
        // Two steps for each file are plenty, unless the merchant keeps taking lines out of its ledger.
        for _ in 0..2 * self.files.len() {
            let standing = self.standing(name);
            if !standing.can_advance(&self.files) || !self.advance(session, name, standing.applied).await? {
                break;
            }
        }
        if let Standing { applied, trouble: None, recorded_schema: None, is_anothers: false } =
            self.standing(name)
            && applied == self.files.len()
        {
            match schema::record(session, &self.files[applied - 1]).await {
                Ok(hash) => hash.into_iter().for_each(|hash| self.sample.lock().add(hash)),
                // The files are applied all the same, and `--status` can go by the others' records.
                Err(error) => tracing::debug!(database = name, %error, "cannot record the schema"),
            }
        }
        Ok(())
    }

    /// Tries the file at `next`. False if the file itself fails.
    async fn advance(&self, session: &mut Session<'_>, name: &str, next: usize) -> Result<bool, Error> {
        let file = &self.files[next];
        // The database may have been replaced since we looked at what it lacks.
        if let Some(objection) = &file.objection {
            self.update(name, |it| it.standing.trouble = Some(Trouble::Failed(objection.clone())));
            return Ok(false);
        }
        let mut recorded_schema = self.sample.lock().agreed.clone().filter(|_| next + 1 == self.files.len());
        let mut outcome = ledger::apply(session, file, next, recorded_schema.as_deref()).await;
        if let Err(error) = &outcome
            && ledger::was_too_large(file, error)
        {
            ledger::record_failure(session, file, &error.to_string()).await?;
            (outcome, recorded_schema) =
                (ledger::apply_large(session, file, &self.files[..next]).await, None);
        }
        let error = match outcome {
            Ok(()) => {
                self.update(name, |it| {
                    it.standing =
                        Standing { applied: next + 1, trouble: None, recorded_schema, is_anothers: false }
                });
                return Ok(true);
            }
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) => error.to_string(),
        };
        // It may have been the guard, after another run's commit or an earlier one of our own.
        let standing = self.read(session, name).await?;
        if standing.applied != next || !standing.can_advance(&self.files) {
            return Ok(true);
        }
        self.update(name, |it| it.standing.trouble = Some(Trouble::Failed(error.clone())));
        if let Err(error) = ledger::record_failure(session, file, &error).await {
            tracing::debug!(database = name, %error, "cannot record the failure");
        }
        Ok(false)
    }
}
