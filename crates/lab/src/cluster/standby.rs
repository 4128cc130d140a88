//! A second cluster that `ship` keeps behind a first, and the commands that an operator runs on the two.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    process::Stdio,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    sync::Mutex,
};

use super::{Cluster, Family, Link, Options};
use crate::history::Moment;

pub struct Standby {
    pub cluster: Cluster,
    tools: Tools,
    shipper: Mutex<Child>,
}

/// What `promote` has said.
#[derive(Deserialize)]
pub struct Promotion {
    moment: String,
    pub lost_nothing: bool,
}

impl Promotion {
    pub fn moment(&self) -> Result<Moment> {
        Moment::parse(&self.moment).with_context(|| format!("`promote` has named {}", self.moment))
    }
}

/// What `status` has said.
#[derive(Deserialize)]
pub struct Lag {
    pub shipped: String,
    pub shipped_lag_seconds: f64,
    pub applied_lag_seconds: f64,
}

struct Place {
    location: String,
    variables: BTreeMap<String, String>,
}

struct Tools {
    binary: PathBuf,
    primary: Place,
    standby: Place,
    log: PathBuf,
    family: Arc<Family>,
    /// While there is one, `ship` reaches both buckets by it. It notes that in them, so all else that fences goes that way too.
    link: parking_lot::Mutex<Option<Link>>,
}

impl Standby {
    /// Who `ship` and `promote` are to both buckets.
    pub const CLIENT: &str = "shipper";

    /// Returns once it has been seeded, and its nodes run.
    pub async fn seed(primary: &Cluster, options: Options) -> Result<Self> {
        Self::seed_over(None, primary, options).await
    }

    /// The same, perhaps over a link to the one server of both buckets.
    pub async fn seed_over(link: Option<Link>, primary: &Cluster, options: Options) -> Result<Self> {
        let binary = options.nodes.iter().find_map(|it| it.binary.clone()).unwrap_or(options.binary.clone());
        let place = |it: &Cluster| Place { location: it.location(), variables: it.variables(Self::CLIENT) };
        let seed = async |standby: &Cluster| {
            let (log, family) = (primary.dir().join("ship.log"), standby.family.clone());
            let tools = Tools {
                binary,
                primary: place(primary),
                standby: place(standby),
                log,
                family,
                link: link.into(),
            };
            let mut shipper = tools.ship()?;
            let mut said = BufReader::new(shipper.stdout.as_mut().context("it was piped")?).lines();
            let why = || fs::read_to_string(&tools.log).unwrap_or_default();
            said.next_line().await?.with_context(|| format!("the standby could not be seeded: {}", why()))?;
            Ok((tools, shipper))
        };
        let (cluster, (tools, shipper)) = Cluster::start_after(options, seed).await?;
        Ok(Self { cluster, tools, shipper: shipper.into() })
    }

    pub async fn kill_shipper(&self) -> Result<()> {
        Ok(self.shipper.lock().await.kill().await?)
    }

    /// Cuts the link for good. Of all that may fence the primary, only a new shipper then reaches both buckets.
    pub fn part_regions(&self) {
        self.tools.link.lock().take().inspect(|link| link.set_cut(true));
    }

    /// Starts one unless it is running, as a supervisor would.
    pub async fn revive_shipper(&self) -> Result<()> {
        let mut shipper = self.shipper.lock().await;
        if shipper.try_wait()?.is_some() {
            *shipper = self.tools.ship()?;
        }
        Ok(())
    }

    pub async fn shipper_ends(&self) -> Result<()> {
        Ok(self.shipper.lock().await.wait().await.map(drop)?)
    }

    /// `None` once it has ended.
    pub async fn shipper_pid(&self) -> Option<u32> {
        self.shipper.lock().await.id()
    }

    pub async fn lag(&self) -> Result<Lag> {
        #[derive(Deserialize)]
        struct Status {
            standby: Lag,
        }
        let mut status = self.tools.command("status", &self.tools.standby);
        status.envs(self.cluster.variables("observer")).args(["--databases", "0"]);
        Ok(answer::<Status>(status).await?.standby)
    }

    pub async fn promote_by_force(&self) -> Result<Promotion> {
        let mut promote = self.tools.command("promote", &self.tools.standby);
        promote.arg("--force");
        answer(promote).await
    }

    pub async fn promote_with_fence(&self) -> Result<Promotion> {
        answer(self.tools.between("promote", &self.tools.standby, "--fence", &self.tools.primary)).await
    }
}

impl Tools {
    fn command(&self, name: &str, Place { location, variables }: &Place) -> Command {
        let mut command = Command::new(&self.binary);
        command.args([name, "--bucket", location]).env_clear().envs(variables);
        command.stdin(Stdio::null()).kill_on_drop(true);
        self.family.adopt(&mut command);
        command
    }

    fn between(&self, name: &str, here: &Place, flag: &str, there: &Place) -> Command {
        let mut command = self.command(name, here);
        command.args([flag, &there.location]);
        if let Some(endpoint) = there.variables.get("AWS_ENDPOINT_URL") {
            command.args([&format!("{flag}-endpoint"), endpoint]);
        }
        command
    }

    fn ship(&self) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut ship = match &*self.link.lock() {
            None => self.between("ship", &self.primary, "--to", &self.standby),
            Some(link) => {
                let mut ship = self.command("ship", &self.primary);
                ship.args(["--to", &self.standby.location]).env("AWS_ENDPOINT_URL", &link.endpoint);
                ship
            }
        };
        Ok(ship.stdout(Stdio::piped()).stderr(log).spawn()?)
    }
}

async fn answer<T: DeserializeOwned>(mut command: Command) -> Result<T> {
    let ended = command.arg("--json").output().await?;
    ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr).trim());
    Ok(serde_json::from_slice(&ended.stdout)?)
}
