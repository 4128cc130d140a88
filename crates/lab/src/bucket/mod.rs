//! The local bucket: an S3-compatible server that is as slow as S3, as narrow as its
//! [`Capacity`] says, and fails on request.
//!
//! Nodes reach it exactly as they would reach S3. Every bucket name exists, and so does every access key,
//! whose secret only a secure bucket checks. Its id only tells clients apart, so that one can be given [`Faults`].
//! Beside S3's paths it serves `GET /_stats` and `/_census`, and `PUT` and `DELETE /_faults`; see [`Control`].

mod bodies;
mod capacity;
mod census;
mod control;
mod digests;
mod faults;
mod habits;
mod http;
mod limits;
mod link;
mod objects;
mod s3;
mod security;
mod segment;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use anyhow::Context;
pub use capacity::{Capacity, WIDE_LINK, is_in_slow_sixth};
pub use census::Census;
pub(crate) use control::plain_http;
pub use control::{Control, Stats};
pub use faults::{Faults, Outage};
pub use habits::Habits;
use parking_lot::{Mutex, RwLock};
pub use security::secure_variables;
pub use stores::Latency;
use tokio::task::JoinSet;

use self::{bodies::BodyMemory, faults::Switchboard, limits::Limits, link::Link, objects::Objects};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The address to serve on. Anyone who can reach it can read and write everything
    #[arg(long, env = "BUCKETBOUND_LISTEN", default_value = "127.0.0.1:9000", value_name = "ADDR")]
    pub listen: String,
    /// Where objects are kept
    #[arg(long, env = "BUCKETBOUND_DIR")]
    pub dir: PathBuf,
    /// A folder on another disk, which takes new objects while it has more room
    #[arg(long, env = "BUCKETBOUND_SECOND_DIR", value_name = "DIR")]
    pub second_dir: Option<PathBuf>,
    /// How long each request takes; 0 for no delay
    #[arg(long, env = "BUCKETBOUND_LATENCY", default_value = "20-80ms")]
    pub latency: Latency,
    #[command(flatten)]
    pub capacity: Capacity,
    /// Path segments in the cluster's prefix. Request limits apply to each segment below them
    #[arg(long, env = "BUCKETBOUND_PREFIX_DEPTH", default_value_t = 1, value_name = "SEGMENTS")]
    pub prefix_depth: usize,
    /// Do not hold each prefix to S3's 3,500 writes and 5,500 reads a second
    #[arg(long, env = "BUCKETBOUND_NO_LIMITS")]
    pub no_limits: bool,
}

impl Args {
    /// A bucket on any free port of this machine.
    pub fn new(dir: impl Into<PathBuf>, latency: Latency) -> Self {
        Self {
            listen: "127.0.0.1:0".into(),
            dir: dir.into(),
            second_dir: None,
            latency,
            capacity: Capacity::default(),
            prefix_depth: 1,
            no_limits: false,
        }
    }
}

/// Serves until the process is ended. Every answered write is already in its file by then.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let server = Server::start(args).await?;
    let Stats { objects, bytes, .. } = server.state.stats();
    tracing::info!(url = server.url(), objects, bytes, "the bucket is open");
    std::future::pending().await
}

/// A local bucket inside this process. It stops when dropped.
pub struct Server {
    address: SocketAddr,
    state: Arc<State>,
    _tasks: JoinSet<()>,
}

struct State {
    objects: Objects,
    latency: Latency,
    limits: Option<Limits>,
    /// As it was at the start.
    capacity: Capacity,
    link: Arc<Link>,
    habits: Mutex<Habits>,
    started: Instant,
    budget: BodyMemory,
    faults: RwLock<Switchboard>,
    prefix_depth: usize,
    /// By kind of object.
    requests: Mutex<BTreeMap<&'static str, Stats>>,
}

impl State {
    fn stats(&self) -> Stats {
        let (objects, bytes) = self.objects.totals();
        self.link.describe(Stats { objects, bytes, ..self.requests.lock().values().copied().sum() })
    }

    fn count(&self, path: &str, change: impl FnOnce(&mut Stats)) {
        let kind = census::kind_of(path, self.prefix_depth);
        change(self.requests.lock().entry(kind).or_default());
    }

    async fn reach_server(&self, path: &str, is_answer: bool, bytes: u64) {
        let folder = path.split('/').nth(1 + self.prefix_depth).unwrap_or_default();
        self.link.reach_server(folder, is_answer, bytes).await;
    }

    fn resize(&self, capacity: Capacity) {
        let capacity = capacity.or(self.capacity);
        self.link.resize(capacity);
        self.habits.lock().resize(capacity);
    }

    /// Visits every object.
    fn census(&self) -> Census {
        let mut kinds = self.requests.lock().clone();
        self.objects.visit(|path, facts| {
            let stats = kinds.entry(census::kind_of(path, self.prefix_depth)).or_default();
            stats.objects += 1;
            stats.bytes += facts.size;
        });
        kinds.into_iter().map(|(kind, stats)| (kind.to_owned(), stats)).collect()
    }
}

impl Server {
    pub async fn start(args: Args) -> anyhow::Result<Self> {
        let Args { listen, dir, second_dir, latency, capacity, prefix_depth, no_limits } = args;
        let state = Arc::new(State {
            objects: Objects::open(&dir, second_dir.as_deref())
                .with_context(|| format!("cannot open {}", dir.display()))?,
            latency,
            limits: (!no_limits).then(|| Limits::new(prefix_depth)),
            capacity,
            link: Arc::default(),
            habits: Mutex::default(),
            started: Instant::now(),
            budget: BodyMemory::default(),
            faults: RwLock::default(),
            prefix_depth,
            requests: Mutex::default(),
        });
        state.resize(capacity);
        // Whoever finds the port open must find the certificate.
        let tls = capacity.secure_bucket.then(|| security::acceptor(&dir, &listen)).transpose()?;
        let listener =
            http::listen(&listen, capacity).await.with_context(|| format!("cannot listen on {listen}"))?;
        let address = listener.local_addr()?;
        let mut tasks = JoinSet::new();
        tasks.spawn(http::serve(listener, tls, state.clone()));
        tasks.spawn(reclaim_space(Arc::downgrade(&state)));
        Ok(Self { address, state, _tasks: tasks })
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn control(&self) -> Control {
        Control::new(&self.url())
    }
}

async fn reclaim_space(state: Weak<State>) {
    while let Some(state) = state.upgrade() {
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || state.objects.reclaim()).await {
            tracing::warn!(%error, "cannot reclaim the space of deleted objects");
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// The `AWS_*` variables with which `client` reaches the local bucket at `url`.
pub fn variables(url: &str, client: &str) -> [(String, String); 5] {
    [
        ("AWS_ENDPOINT_URL", url),
        ("AWS_ACCESS_KEY_ID", client),
        ("AWS_SECRET_ACCESS_KEY", security::SECRET),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ALLOW_HTTP", "true"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()))
}
