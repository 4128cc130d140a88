//! How the machines keep in step: each generator stores an empty object when it is ready for the next step.
//!
//! The key ends with the time. A step begins shortly after the last of those, so the machines' clocks must agree.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ::bucket::Store;
use anyhow::{Result, bail, ensure};
use stores::S3Store;
use tokio::time::{Instant, sleep, timeout};

use crate::bucket;

const LOOK_EVERY: Duration = Duration::from_millis(700);
/// Time for every machine to see the last mark.
const NOTICE: Duration = Duration::from_secs(2);
/// Machines are started within this of each other.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub enum Step {
    Created,
    Loaded,
    Stage(usize),
    /// One machine's mark names the node that this stage kills.
    Victim(usize),
    Audited,
    /// Any one machine's mark ends the run.
    Failed,
}

impl Step {
    fn folder(self) -> String {
        match self {
            Self::Created => "created/".into(),
            Self::Loaded => "loaded/".into(),
            Self::Stage(number) => format!("stage-{number}/"),
            Self::Victim(number) => format!("victim-{number}/"),
            Self::Audited => "audited/".into(),
            Self::Failed => "failed/".into(),
        }
    }
}

pub struct Marks {
    store: S3Store,
    generators: usize,
}

impl Marks {
    pub fn new(server: &str, seed: u64, run: &str, generators: usize) -> Result<Self> {
        let store = S3Store::with_variables(
            &format!("s3://marks/{seed}-{run}"),
            bucket::variables(server, "observer"),
        );
        Ok(Self { store: store.map_err(anyhow::Error::msg)?, generators })
    }

    pub async fn set(&self, step: Step, who: &str) -> Result<()> {
        let key = format!("{}{who}/{}", step.folder(), UNIX_EPOCH.elapsed()?.as_millis());
        insist(|| self.store.put(&key, Default::default())).await
    }

    /// Waits until every generator is ready for a step, and says when it begins.
    pub async fn wait(&self, step: Step) -> Result<SystemTime> {
        loop {
            let marks = self.list(step).await?;
            ensure!(
                marks.len() <= self.generators,
                "this run has been made already: see --run, or empty --dir"
            );
            if marks.len() == self.generators {
                let last = marks.iter().filter_map(|key| key.rsplit('/').next()?.parse().ok()).max();
                return Ok(UNIX_EPOCH + Duration::from_millis(last.unwrap_or(0)) + NOTICE);
            }
            self.pause().await?;
        }
    }

    /// Waits for a step's only mark, and says whom it names.
    pub async fn wait_for_name(&self, step: Step) -> Result<String> {
        loop {
            if let Some(name) = self.name(step).await? {
                return Ok(name);
            }
            self.pause().await?;
        }
    }

    async fn pause(&self) -> Result<()> {
        if let Some(name) = self.name(Step::Failed).await? {
            bail!("{name} has failed");
        }
        sleep(LOOK_EVERY).await;
        Ok(())
    }

    async fn name(&self, step: Step) -> Result<Option<String>> {
        Ok(self.list(step).await?.first().and_then(|key| key.split('/').nth(1)).map(Into::into))
    }

    pub async fn has(&self, step: Step) -> Result<bool> {
        Ok(!self.list(step).await?.is_empty())
    }

    async fn list(&self, step: Step) -> Result<Vec<String>> {
        let listing = insist(|| self.store.list(&step.folder(), None, self.generators + 1)).await?;
        Ok(listing.into_iter().map(|listed| listed.key).collect())
    }
}

async fn insist<T>(request: impl Fn() -> ::bucket::Reply<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match timeout(NOTICE, request()).await {
            Ok(Ok(answer)) => return Ok(answer),
            _ if began.elapsed() < PATIENCE => sleep(LOOK_EVERY).await,
            _ => bail!("the first of the --bucket-hosts does not answer"),
        }
    }
}
