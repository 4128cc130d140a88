//! `node`: one node. The bucket is all it knows of the cluster.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use bucket::Bucket;
use host::{Host, Tcp, units};
use node::{ClusterKey, Config, Node, NodeId, SecureNetwork, Standing, Target, Tuning, Writers};
use tokio::net::TcpListener;

use crate::{
    adoption, allocator, audit::Keeper, certificate, http, identity::Identity, location::Location,
    process::stop_signal,
};

/// A killed process keeps its ports until the kernel has freed its memory, which can take seconds.
const PORT_PATIENCE: Duration = Duration::from_secs(5);
/// A cache disk that takes longer than this over one small file counts as hung.
const DISK_PATIENCE: Duration = Duration::from_secs(2);
/// For logins, monitors, peers and the bucket together.
const OTHER_FILES: usize = 3072;
const FEWEST_SEATS: usize = 1024;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Where PostgreSQL clients connect. Without a password, only a loopback address
    #[arg(long, env = "BUCKETBOUND_LISTEN", default_value = "127.0.0.1:5544", value_name = "ADDR")]
    listen: String,
    /// Where other nodes connect
    #[arg(long, env = "BUCKETBOUND_PEER_LISTEN", default_value = "127.0.0.1:0", value_name = "ADDR")]
    peer_listen: String,
    /// The address that other nodes should use [default: that of --peer-listen]
    #[arg(long, env = "BUCKETBOUND_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where to serve /metrics, /health and /ready [default: nowhere]
    #[arg(long, env = "BUCKETBOUND_HTTP_LISTEN", value_name = "ADDR")]
    http_listen: Option<String>,
    /// A folder for cached pages and the node's id. Losing it costs only time [default: no disk cache]
    #[arg(long, env = "BUCKETBOUND_CACHE_DIR", value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that the cache folder holds [default: half of the room on its file system]
    #[arg(long, env = "BUCKETBOUND_CACHE_SIZE", value_parser = units::size)]
    cache_size: Option<u64>,
    /// Memory for cached pages, unsnapshotted changes and buffers
    #[arg(long, env = "BUCKETBOUND_MEMORY", default_value = "4GiB", value_parser = units::size)]
    pub memory: u64,
    /// The administrator's password
    #[arg(long, env = "BUCKETBOUND_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    #[command(flatten)]
    certificate: certificate::Files,
    /// Clients beyond this many are refused [default: 8192 for each GiB of --memory, from 1024 to 20000, if the
    /// limit on open files allows]
    #[arg(long, env = "BUCKETBOUND_MAX_CONNECTIONS", value_name = "N")]
    max_connections: Option<usize>,
    /// The default of bucketbound.reads. Leased reads skip the bucket, and can be stale if a clock stops
    #[arg(long, env = "BUCKETBOUND_READS", default_value = "confirmed", value_name = "confirmed|leased")]
    reads: front::Reads,
    /// The shortest gap between log writes. Doubling it halves the bill, and adds about that much latency
    #[arg(long, env = "BUCKETBOUND_BATCH_WINDOW", default_value = "10ms", value_parser = units::duration)]
    batch_window: Duration,
    /// Do not hedge overdue bucket requests, for measuring what hedging buys
    #[arg(long, hide = true, env = "BUCKETBOUND_NO_RESENDS")]
    no_resends: bool,
    /// Snapshot and delete as early as the rules allow, for testing them
    #[arg(long, hide = true, env = "BUCKETBOUND_COLLECT_EAGERLY")]
    collect_eagerly: bool,
    /// Store every new table apart from its primary key, for testing that layout
    #[arg(long, hide = true, env = "BUCKETBOUND_ONLY_HEAPS")]
    only_heaps: bool,
    /// How long a changed database waits for its snapshot, to shorten benchmarks
    #[arg(long, hide = true, env = "BUCKETBOUND_SNAPSHOT_AFTER", value_parser = units::duration)]
    snapshot_after: Option<Duration>,
    /// How many nodes own in a new cluster, for measuring how more are added
    #[arg(long, hide = true, env = "BUCKETBOUND_FIRST_OWNERS")]
    first_owners: Option<usize>,
    /// Let this file make the clock jump, drift or stand still, as `chaos` does
    #[cfg(feature = "lab")]
    #[arg(long, hide = true, env = "BUCKETBOUND_CLOCK_FILE")]
    clock_file: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    allocator::tune_for_node(args.memory);
    if args.only_heaps {
        sql::make_every_table_a_heap();
    }
    let mut stop = std::pin::pin!(stop_signal()?);
    let monitored = http::Slot::default();
    if let Some(address) = &args.http_listen {
        let listener = once_free(address, || TcpListener::bind(address)).await?;
        tracing::info!(address = %listener.local_addr()?, "serving /metrics, /health and /ready");
        tokio::spawn(http::serve(listener, monitored.clone()));
    }
    let (node, clients) = tokio::select! {
        started = start(args) => started?,
        () = &mut stop => return Ok(()),
    };
    monitored.get_or_init(|| node.clone());
    tokio::select! {
        () = server::accept(&node, &clients) => {}
        () = stop => {}
    }
    tracing::info!("shutting down");
    drop(clients);
    node.shut_down().await;
    Ok(())
}

async fn start(args: Args) -> anyhow::Result<(Arc<Node>, TcpListener)> {
    let (host, tuning) = (args.host(), args.tuning());
    let password = args.password.filter(|password| !password.is_empty());
    let tls = args.certificate.follow()?;
    let address = tokio::net::lookup_host(&args.listen).await.ok().and_then(|mut found| found.next());
    let address = address.with_context(|| format!("--listen {} is not an address", args.listen))?;
    ensure!(
        password.is_some() || address.ip().is_loopback(),
        "set BUCKETBOUND_PASSWORD to listen on {address}: without one, a node listens on loopback only"
    );
    // Bound now, so that a taken port is an error before we join. It accepts once we are ready.
    let socket = once_free(&args.listen, || async { host::bind(address) }).await?;
    let peers = once_free(&args.peer_listen, || Tcp::listen(&args.peer_listen)).await?;
    ensure!(
        args.advertise.is_some() || !peers.address().ip().is_unspecified(),
        "with --peer-listen {}, say with --advertise where other nodes can reach this one",
        args.peer_listen
    );

    let bucket = args.location.open(&host)?.with_resends(!args.no_resends);
    let (key, standing) =
        open_cluster(&host, &args.location, &bucket).await.context("refusing this bucket")?;
    let advertise = args.advertise.unwrap_or_else(|| peers.address().to_string());
    let writers = Writers::join(&host, &bucket, &advertise);
    let config = Config {
        id: node_id(args.cache_dir.clone(), &advertise).await,
        advertise,
        memory_bytes: args.memory as usize,
        disk_cache: args.cache_dir.map(|dir| (dir, args.cache_size)),
        front: front::Config {
            password,
            max_connections: Some(seats(args.max_connections, args.memory as usize)),
            tls,
            secret: key.login_secret(),
            reads: args.reads,
            audit_keeper: Some(Keeper::start(&host, &bucket)),
            ..front::Config::default()
        },
        tuning,
        is_standby: standing == Standing::Standby,
        has_been_standby: standing != Standing::NeverATarget,
    };
    let network = Arc::new(SecureNetwork::new(&host, peers, &key, writers));
    let node = server::start(host, bucket, network, config).await;
    node.watch_other_regions(args.location.reach_of_a_node());
    let clients = socket.listen(4096).with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(address = %clients.local_addr()?, "accepting clients");
    Ok((node, clients))
}

/// Binds a port, waiting briefly if it is taken, since its holder may be the process that we replace.
async fn once_free<T, F>(address: &str, bind: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let (began, mut has_warned) = (tokio::time::Instant::now(), false);
    loop {
        match bind().await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && began.elapsed() < PORT_PATIENCE => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(address, "the port is taken, so we wait up to {PORT_PATIENCE:?} for it");
                }
                tokio::time::sleep(host::POLL_EVERY).await;
            }
            bound => return bound.with_context(|| format!("cannot listen on {address}")),
        }
    }
}

/// The id is kept with the cache, so that a disk's databases follow it to a new address. Like the rest of
/// the folder, the file may be lost, damaged or out of reach at no cost but time.
async fn node_id(cache_dir: Option<PathBuf>, address: &str) -> NodeId {
    let by_address = NodeId::of_address(address);
    let Some(dir) = cache_dir else { return by_address };
    let kept = tokio::task::spawn_blocking(move || keep_id(&dir, by_address));
    let Ok(Ok(id)) = tokio::time::timeout(DISK_PATIENCE, kept).await else {
        tracing::warn!("the cache disk does not answer, so the node takes its id from its address");
        return by_address;
    };
    id
}

/// The id that the folder has, which is `new` if it had none.
fn keep_id(dir: &Path, new: NodeId) -> NodeId {
    let file = dir.join("node-id");
    let kept = std::fs::read_to_string(&file).ok().and_then(|text| NodeId::parse(text.trim()));
    kept.unwrap_or_else(|| {
        if let Err(error) =
            std::fs::create_dir_all(dir).and_then(|()| std::fs::write(&file, format!("{new}\n")))
        {
            tracing::warn!(%error, file = %file.display(), "cannot keep the node's id");
        }
        new
    })
}

/// Clients must not be able to take the files that peers, the bucket and the cache need, or over half the memory.
fn seats(asked: Option<usize>, memory_bytes: usize) -> usize {
    let files = rlimit::Resource::NOFILE.get().map_or(usize::MAX, |(soft, _)| soft as usize);
    let most = files - (files / 2).min(OTHER_FILES);
    let usual = (memory_bytes / 2 / front::SEAT_BYTES).clamp(FEWEST_SEATS, front::DEFAULT_MAX_CONNECTIONS);
    let seats = asked.unwrap_or(most.min(usual));
    if most < asked.unwrap_or(usual) {
        tracing::info!(files, seats, "the limit on open files is low for this many clients");
    }
    seats
}

impl Args {
    fn host(&self) -> Host {
        #[cfg(feature = "lab")]
        if let Some(file) = self.clock_file.clone() {
            return Host::new(Arc::new(lab::chaos::FaultyClock::new(
                Arc::new(host::RealMachine::new()),
                file,
            )));
        }
        Host::real()
    }

    fn tuning(&self) -> Tuning {
        let mut tuning = if self.collect_eagerly { Tuning::eager() } else { Tuning::default() };
        tuning.protocol.batch_window = self.batch_window;
        tuning.snapshot_after = self.snapshot_after.unwrap_or(tuning.snapshot_after);
        tuning.first_owners = self.first_owners.unwrap_or(tuning.first_owners);
        tuning
    }
}

/// A backup is refused before anything is written to it. This also says whether it is a standby.
async fn open_cluster(
    host: &Host,
    location: &Location,
    bucket: &Bucket,
) -> anyhow::Result<(ClusterKey, Standing)> {
    let target = Target::new(host, bucket);
    bucket.first_answer(target.standing()).await.map_err(anyhow::Error::msg)??.expect_cluster()?;
    let key = adoption::adopt(host, location, bucket).await?;
    let standing = tokio::join!(target.prepare_to_serve(), Identity::keep(location, bucket, &key)).0?;
    Ok((key, standing))
}
