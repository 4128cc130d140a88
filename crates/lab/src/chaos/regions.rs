//! A standby beside the rig's cluster, which takes its place while the clients run. Their one history is then read back there.

use std::{
    net::SocketAddr,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use rand::{Rng, rngs::StdRng};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::sleep,
};

use super::{Rig, fault::seconds};
use crate::{
    client::{Connection, Login},
    cluster::{Cache, Cluster, Options, Storage},
    history::History,
};

/// A shipper that is further behind than the retention gives up, and the bucket's faults last for a minute.
pub const LEAST_RETENTION: Duration = Duration::from_secs(600);
/// For so long after the promotion, clients try both clusters.
const OVERLAP: Duration = Duration::from_secs(10);

pub struct Standby {
    cluster: Cluster,
    shipper: Child,
}

impl Standby {
    /// Its place is in the same bucket, so it shares the faults that strike all of that.
    pub async fn seed(rig: &Rig, mut options: Options) -> anyhow::Result<Self> {
        let (primary, nodes) = (&rig.cluster, std::mem::take(&mut options.nodes));
        let mut connection = Connection::connect(&primary.node(0).sql.to_string(), &Login::default()).await?;
        let seconds = LEAST_RETENTION.as_secs();
        connection.query(&format!("ALTER SYSTEM SET bucketbound.retention = '{seconds} s'")).await?;

        let url = format!("{}-standby", primary.location());
        let mut shipper = ship(primary, &url)?;
        let mut said = BufReader::new(shipper.stdout.take().context("it was piped")?).lines();
        said.next_line().await?.context("the standby could not be seeded: see ship.log")?;
        let storage = Storage::External { url, variables: primary.variables("standby") };
        let cluster =
            Cluster::start(Options { dir: options.dir.join("standby"), storage, nodes, ..options }).await?;
        Ok(Self { cluster, shipper })
    }

    /// Between episodes, the shipper or one of our nodes may be killed and started again.
    pub async fn disturb(&mut self, rig: &Rig, random: &mut StdRng) -> anyhow::Result<()> {
        if random.random() || self.shipper.try_wait()?.is_some() {
            self.shipper.kill().await?;
            self.shipper = ship(&rig.cluster, &self.cluster.location())?;
        }
        if random.random() {
            self.cluster.node(random.random_range(rig.nodes())).restart(Cache::Empty).await?;
        }
        Ok(())
    }

    /// One of the primary's nodes sleeps through the fence, with requests in its sockets. Returns as [`Rig::finish`] does.
    pub async fn take_over(
        mut self,
        rig: &Rig,
        random: &mut StdRng,
    ) -> anyhow::Result<(History, Vec<String>)> {
        let (sleeper, delay) = (random.random_range(rig.nodes()), seconds(random, 1.0, 4.0));
        let (began, from) = (Instant::now(), rig.workload.now());
        let promote = async {
            let mut promote = tool(&rig.cluster, &["promote", "--bucket", &self.cluster.location()])?;
            let promoted = promote.args(["--fence", &rig.cluster.location()]).output().await?;
            let said = String::from_utf8_lossy(&[promoted.stdout, promoted.stderr].concat()).into_owned();
            ensure!(said.contains("nothing was lost"), "the promotion has failed: {said}");
            eprintln!("The standby has taken over, {:.1?} after `promote --fence`", began.elapsed());
            rig.excuse(from);
            rig.direct([self.cluster.sql_addresses(), rig.cluster.sql_addresses()].into());
            anyhow::Ok(())
        };
        let pause = async {
            sleep(delay).await;
            rig.pause(sleeper, 2 * OVERLAP).await;
        };
        tokio::join!(promote, pause).0?;
        sleep(OVERLAP).await;
        self.shipper.kill().await?;
        rig.direct(vec![self.cluster.sql_addresses()]);
        rig.await_service().await;

        let nodes = self.cluster.nodes();
        let ended = nodes.iter().filter(|node| node.exit_status().is_some());
        let ended = Vec::from_iter(
            ended.map(|node| format!("the standby's node {} ended:\n{}", node.index, node.log_tail())),
        );
        join_all(nodes.iter().map(|node| node.kill())).await;
        rig.workload.stop().await;
        try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await?;
        let (history, crashes) = rig.read_back().await?;
        self.cluster.stop().await;
        Ok((history, [crashes, ended].concat()))
    }
}

/// The clusters that clients choose between, each with its nodes' addresses.
pub type Clusters = Vec<Vec<SocketAddr>>;

fn tool(primary: &Cluster, args: &[&str]) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(args).env_clear().envs(primary.variables("tool")).stdin(Stdio::null()).kill_on_drop(true);
    Ok(command)
}

fn ship(primary: &Cluster, to: &str) -> anyhow::Result<Child> {
    let log = std::fs::File::options().create(true).append(true).open(primary.dir().join("ship.log"))?;
    let mut ship = tool(primary, &["ship", "--bucket", &primary.location(), "--to", to])?;
    Ok(ship.stdout(Stdio::piped()).stderr(log).spawn()?)
}
