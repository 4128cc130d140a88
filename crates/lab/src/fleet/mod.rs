//! Month-end on many machines. Each runs the same command, and finds its part in the lists of hosts.
//!
//! A machine may serve a share of the bucket, run nodes, generate load, or all three. None tells another what to do:
//! all know the stages from their flags, and agree on when each begins through marks in the bucket.
//! Each records its processes' figures every second, and `--report` puts the machines' folders together.

mod generator;
mod machine;
mod marks;
mod nodes;
mod probe;
mod record;
mod report;
mod results;
mod stages;
mod time;

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};

use self::{
    marks::{Marks, Step},
    probe::Probe,
    record::{Recorder, Source},
    stages::Stage,
};
use crate::{
    bench,
    bucket::Control,
    cluster::{Family, Launch, Process},
};

/// The bucket outlasts the last audit by this much, so that every machine sees that the run is over.
const LINGER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// This machine, as the lists name it
    #[arg(long, env = "BUCKETBOUND_HOST", default_value = "127.0.0.1")]
    host: String,
    /// A server of the bucket runs on each of these. It checks no credentials, so keep the network private
    #[arg(long, env = "BUCKETBOUND_BUCKET_HOSTS", value_delimiter = ',', default_value = "127.0.0.1")]
    bucket_hosts: Vec<String>,
    /// The --nodes are dealt out to these in turn
    #[arg(long, env = "BUCKETBOUND_NODE_HOSTS", value_delimiter = ',', default_value = "127.0.0.1")]
    node_hosts: Vec<String>,
    /// A generator runs on each of these, with its share of --rate and --connections
    #[arg(long, env = "BUCKETBOUND_GENERATOR_HOSTS", value_delimiter = ',', default_value = "127.0.0.1")]
    generator_hosts: Vec<String>,
    /// A folder on another disk, which this machine's servers of the bucket use as well
    #[arg(long, env = "BUCKETBOUND_SECOND_DIR", value_name = "DIR")]
    second_dir: Option<PathBuf>,
    /// Ports are numbered from this: one for each server of the bucket, and then three for each node. The probe has this one, for UDP
    #[arg(long, env = "BUCKETBOUND_FIRST_PORT", default_value_t = 9000, value_name = "PORT")]
    first_port: u16,
    /// What to measure, in order: calm, pause (one node), kill (the busiest owner), loss (a tenth of them) or restart (all, with empty
    /// disks), each with its length, and perhaps a rate of its own, as in calm:30s@120000
    #[arg(
        long,
        env = "BUCKETBOUND_STAGES",
        value_delimiter = ',',
        default_value = "calm:5m,pause:1m,loss:1m,restart:3m"
    )]
    stages: Vec<Stage>,
    /// Load customers for this many runs over the same --dir
    #[arg(long, env = "BUCKETBOUND_RUNS", default_value_t = 1)]
    runs: u32,
    /// Which of those runs this is. It loads whatever is still missing
    #[arg(long, env = "BUCKETBOUND_RUN", default_value_t = 0)]
    run: u32,
    /// Only create the merchants, and load so many of the largest. They take longest, and a few nodes are enough for them.
    /// The run that follows needs the same servers of the bucket, and as many generators
    #[arg(long, env = "BUCKETBOUND_HEAD_START", value_name = "MERCHANTS", conflicts_with = "stages")]
    head_start: Option<u32>,
    /// Where this machine's logs, records and reports go
    #[arg(long, env = "BUCKETBOUND_RESULTS", value_name = "DIR")]
    results: PathBuf,
    /// Run nothing. Add up and plot the results of all machines, which have been copied under --results
    #[arg(long, env = "BUCKETBOUND_REPORT", group = "system")]
    report: bool,
    #[command(flatten)]
    bench: bench::Options,
}

pub async fn run(mut args: Args) -> Result<()> {
    if args.report {
        return report::print(&args.results);
    }
    if args.head_start.is_some() {
        args.stages.clear();
    }
    let fleet = Fleet::new(args)?;
    let servers = try_join_all(fleet.ours(&fleet.args.bucket_hosts).map(|it| fleet.serve_bucket(it))).await?;
    fleet.recorder.watch(&format!("machine-{}", fleet.args.host), Source::Machine);
    let probe = Probe::new(&fleet).await?;
    let relay = tokio::spawn(probe.clone().relay());
    let generators = fleet.ours(&fleet.args.generator_hosts).map(|it| generator::run(&fleet, &probe, it));
    let outcome = tokio::try_join!(try_join_all(generators), nodes::run(&fleet));
    relay.abort();
    if outcome.is_err() {
        // Our own error says more than that the others could not be told of it.
        let _ = tokio::time::timeout(LINGER, fleet.marks.set(Step::Failed, &fleet.args.host)).await;
    }
    fleet.recorder.save()?;
    if !servers.is_empty() {
        tokio::time::sleep(LINGER).await;
    }
    // The next run must not take one of these for its own server.
    join_all(servers.iter().map(Process::kill)).await;
    outcome.map(drop)
}

/// This machine's view of the run.
struct Fleet {
    args: Args,
    nodes: usize,
    dir: PathBuf,
    binary: PathBuf,
    family: Arc<Family>,
    marks: Marks,
    /// How far all runs have got with loading.
    progress: Marks,
    recorder: Recorder,
}

impl Fleet {
    fn new(args: Args) -> Result<Self> {
        let bench::Options { target, data, traffic, .. } = &args.bench;
        let nodes = usize::from(target.nodes.context("say how many --nodes there are in all")?);
        let dir = target.dir.clone().context("say with --dir where the bucket and the caches are kept")?;
        let seed = data.seed.context("give every machine the same --seed")?;
        ensure!(traffic.rate.len() == 1, "give one --rate. A stage may have its own, as in calm:30s@120000");
        ensure!(args.run < args.runs, "--run must be less than --runs");
        let last_port = usize::from(args.first_port) + args.bucket_hosts.len() + 3 * nodes;
        ensure!(last_port <= usize::from(u16::MAX), "--first-port leaves too few ports");
        let mut hosts = args.bucket_hosts.iter().chain(&args.node_hosts).chain(&args.generator_hosts);
        ensure!(hosts.any(|host| *host == args.host), "--host {} is in none of the lists", args.host);
        ensure!(
            target.password.is_some() || args.node_hosts.iter().all(|host| loopback(host).is_some()),
            "nodes that listen on a network need a --password"
        );
        for dir in [&dir, &args.results] {
            std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        }
        let first_server = format!("http://{}:{}", args.bucket_hosts[0], args.first_port);
        let marks = |name: &str| Marks::new(&first_server, seed, name, args.generator_hosts.len());
        let head_start = args.head_start.map(|merchants| format!("-ahead-{merchants}")).unwrap_or_default();
        Ok(Self {
            nodes,
            dir,
            binary: target.binary.clone().map_or_else(std::env::current_exe, Ok)?,
            family: Family::new()?,
            marks: marks(&format!("{}{head_start}", args.run))?,
            progress: marks("data")?,
            recorder: Recorder::new(&args.results),
            args,
        })
    }

    /// The places in a list that name this machine.
    fn ours(&self, hosts: &[String]) -> impl Iterator<Item = usize> {
        (0..hosts.len()).filter(|&index| hosts[index] == self.args.host)
    }

    fn bucket_port(&self, server: usize) -> u16 {
        self.args.first_port + server as u16
    }

    fn bucket_url(&self, server: usize) -> String {
        format!("http://{}:{}", self.args.bucket_hosts[server], self.bucket_port(server))
    }

    fn node_host(&self, node: usize) -> &str {
        &self.args.node_hosts[node % self.args.node_hosts.len()]
    }

    /// For clients, for peers and for metrics.
    fn node_ports(&self, node: usize) -> [u16; 3] {
        [0, 1, 2].map(|port| self.bucket_port(self.args.bucket_hosts.len() + 3 * node + port))
    }

    fn metrics(&self, node: usize) -> Source {
        Source::Node(format!("http://{}:{}/metrics", self.node_host(node), self.node_ports(node)[2]))
    }

    /// A rehearsal on one machine opens no port to the network.
    fn listen(&self, port: u16) -> SocketAddr {
        (loopback(&self.args.host).unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port).into()
    }

    fn spawn(
        &self,
        name: &str,
        argv: Vec<String>,
        env: BTreeMap<String, String>,
        port: u16,
    ) -> Result<Process> {
        let address = (loopback(&self.args.host).unwrap_or(Ipv4Addr::LOCALHOST.into()), port).into();
        let log = self.args.results.join(format!("{name}.log"));
        Process::spawn(self.family.clone(), Launch { argv, env, log, address, yields: false })
    }

    async fn serve_bucket(&self, server: usize) -> Result<Process> {
        let (name, port, target) =
            (format!("bucket-{server}"), self.bucket_port(server), &self.args.bench.target);
        let (binary, dir) = (self.binary.display(), self.dir.join(&name));
        let mut argv = crate::cluster::words(&[&binary, &"bucket", &"--listen", &self.listen(port)]);
        argv.extend(crate::cluster::words(&[&"--dir", &dir.display(), &"--latency", &target.latency]));
        if let Some(dir) = &self.args.second_dir {
            argv.extend(crate::cluster::words(&[&"--second-dir", &dir.join(&name).display()]));
        }
        argv.extend(target.capacity.flags());
        let process = self.spawn(&name, argv, BTreeMap::new(), port)?;
        process.ready().await?;
        self.recorder.watch(&name, Source::Bucket(Control::new(&self.bucket_url(server))));
        Ok(process)
    }
}

fn loopback(host: &str) -> Option<IpAddr> {
    let address = if host == "localhost" { Ipv4Addr::LOCALHOST.into() } else { host.parse().ok()? };
    Some(address).filter(IpAddr::is_loopback)
}
