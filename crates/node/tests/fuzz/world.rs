//! Nodes on one thread and a paused clock, with a bucket in memory and wires that can be tampered with.

use std::{collections::BTreeMap, io, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{FutureExt, future::BoxFuture};
use host::{Access, ConnectError, Host, Machine, Network, Stream};
use lab::client::{Connection, Failure, Login, Statement, Style};
use node::{Config, Node, Tuning};
use pages::{CacheConfig, PageStore};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stores::MemoryStore;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    sync::{SetOnce, mpsc},
    time::{sleep, timeout},
};

pub const SECOND: Duration = Duration::from_secs(1);
pub const DATABASES: usize = 4;
/// Twice as long as a database may be out.
const PATIENCE: Duration = Duration::from_secs(60);

/// Is given the body of each frame between nodes, and returns the bytes to deliver in its place.
pub type Tamper = Box<dyn FnMut(Vec<u8>, &mut SmallRng) -> Vec<u8> + Send>;

pub struct World {
    pub random: Mutex<SmallRng>,
    pub tamper: Mutex<Option<Tamper>>,
    started: tokio::time::Instant,
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<DuplexStream>>>,
    panic: SetOnce<String>,
}

/// Runs a story to its end, or until something panics.
pub fn run<T>(seed: u64, story: impl AsyncFnOnce(&Arc<World>) -> Result<T, String>) -> Result<T, String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let earlier_panics = account::all_panics();
    let ended = runtime.unwrap().block_on(async {
        let (random, started) = (SmallRng::seed_from_u64(seed).into(), tokio::time::Instant::now());
        let (tamper, listeners, panic) = Default::default();
        let world = Arc::new(World { random, tamper, started, listeners, panic });
        tokio::select! {
            biased;
            panic = world.panic.wait() => Err(panic.clone()),
            ended = AssertUnwindSafe(story(&world)).catch_unwind() => ended.unwrap_or_else(|it| Err(words(it))),
        }
    })?;
    if account::all_panics() > earlier_panics { Err("a panic in a statement".into()) } else { Ok(ended) }
}

fn words(panic: Box<dyn std::any::Any + Send>) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    format!("a panic: {}", text.unwrap_or_default())
}

/// One process: its tasks end when it is killed.
struct Process {
    world: Arc<World>,
    killed: Arc<SetOnce<()>>,
}

impl Machine for Process {
    fn now(&self) -> host::Instant {
        host::Instant(self.world.started.elapsed())
    }
    fn wall_micros(&self) -> i64 {
        self.now().0.as_micros() as i64
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(sleep(duration))
    }
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let (world, killed) = (self.world.clone(), self.killed.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = killed.wait() => {}
                ended = AssertUnwindSafe(task).catch_unwind() => drop(ended.map_err(|it| world.panic.set(words(it)))),
            }
        });
    }
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { work() }));
    }
    fn random(&self) -> u64 {
        self.world.random.lock().random()
    }

    fn secret(&self) -> [u8; 32] {
        [0; 32]
    }
}

pub struct Port(Arc<World>, tokio::sync::Mutex<mpsc::UnboundedReceiver<DuplexStream>>);

impl Network for Port {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        let ((ours, near), (far, theirs)) = (tokio::io::duplex(1 << 20), tokio::io::duplex(1 << 20));
        let heard =
            self.0.listeners.lock().get(address).is_some_and(|listener| listener.send(theirs).is_ok());
        let (world, (near_in, near_out), (far_in, far_out)) =
            (self.0.clone(), tokio::io::split(near), tokio::io::split(far));
        tokio::spawn(async move {
            futures::try_join!(world.relay(near_in, far_out), world.relay(far_in, near_out))
        });
        Box::pin(async move { if heard { Ok(Box::new(ours) as _) } else { Err(ConnectError::Refused) } })
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>> {
        Box::pin(async {
            Ok((
                Box::new(self.1.lock().await.recv().await.ok_or(io::ErrorKind::NotFound)?) as _,
                Access::Write,
            ))
        })
    }
}

pub fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

impl World {
    pub fn host(self: &Arc<Self>) -> Host {
        Host::new(Arc::new(Process { world: self.clone(), killed: Arc::default() }))
    }

    pub fn store(self: &Arc<Self>) -> MemoryStore {
        MemoryStore::new(self.host(), SECOND / 50..SECOND / 12)
    }

    pub fn listen(self: &Arc<Self>, address: &str) -> Arc<Port> {
        let (listener, callers) = mpsc::unbounded_channel();
        self.listeners.lock().insert(address.into(), listener);
        Arc::new(Port(self.clone(), callers.into()))
    }

    async fn relay(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        // The preamble.
        to.write_u64(from.read_u64().await?).await?;
        loop {
            // On a connection through a third node, what we take for a length may be part of a second preamble.
            let (length, mut body) = (from.read_u32_le().await?, Vec::new());
            if (&mut from).take(length.into()).read_to_end(&mut body).await? < length as usize {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let bytes = match &mut *self.tamper.lock() {
                Some(tamper) => tamper(body, &mut self.random.lock()),
                None => framed(&body),
            };
            sleep(SECOND / 1000).await;
            to.write_all(&bytes).await?;
        }
    }

    /// A node whose small databases behave like large ones.
    pub async fn start(self: &Arc<Self>, store: &MemoryStore, address: &str, tuning: Tuning) -> Running {
        let killed = Arc::<SetOnce<()>>::default();
        let host = Host::new(Arc::new(Process { world: self.clone(), killed: killed.clone() }));
        let bucket = Bucket::new(host.clone(), Arc::new(store.clone()));
        let caches = CacheConfig { memory_bytes: 8 << 20, disk: None };
        let pages = PageStore::with_tuning(host.clone(), bucket.clone(), caches, pages::Tuning::tiny());
        let config = Config {
            id: node::NodeId::of_address(address),
            advertise: address.into(),
            memory_bytes: 64 << 20,
            disk_cache: None,
            front: front::Config::default(),
            tuning: Tuning { threads_may_block: false, ..tuning },
            is_standby: false,
            has_been_standby: false,
        };
        let node = Node::start_with(host.clone(), bucket, self.listen(address), pages, config).await;
        Running { node, host, killed }
    }
}

/// Dropping it kills the node.
pub struct Running {
    node: Arc<Node>,
    host: Host,
    killed: Arc<SetOnce<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.killed.set(());
    }
}

impl Running {
    /// One attempt, on a connection of its own. `None` if no answer comes.
    pub async fn attempt(&self, style: Style, statements: &[String]) -> Option<Result<(), Failure>> {
        let ((ours, theirs), node) = (tokio::io::duplex(1 << 20), self.node.clone());
        self.host.spawn(async move { node.serve(theirs).await });
        let statements: Vec<_> = statements.iter().map(Statement::new).collect();
        let run =
            async { Connection::open(ours, &Login::default()).await?.transaction(style, &statements).await };
        Some(timeout(PATIENCE, run).await.ok()?.map(drop))
    }

    /// Retries until the answer is final. Fails if it never is. "That database exists" is a success
    /// only after an attempt with an unknown outcome.
    pub async fn insist(&self, statements: &[String]) -> Result<Result<(), Failure>, String> {
        let (began, mut last) = (self.host.now(), "no answer".into());
        let mut may_have_committed = false;
        while self.host.now() - began < PATIENCE {
            match self.attempt(Style::Text, statements).await {
                Some(Err(failure)) if matches!(failure.code(), None | Some("40001")) => {
                    may_have_committed |= matches!(failure, Failure::Unknown(_));
                    last = failure.to_string()
                }
                Some(Err(failure)) if may_have_committed && failure.code() == Some("42P04") => {
                    return Ok(Ok(()));
                }
                Some(answer) => return Ok(answer),
                None => may_have_committed = true,
            }
            sleep(SECOND / 2).await;
        }
        Err(format!("a hang: {} got {last}", statements[0]))
    }

    pub async fn create(&self, name: &str) -> Result<(), String> {
        let schema = [
            format!("CREATE DATABASE {name}"),
            format!("CREATE TABLE {name}.t (id SERIAL PRIMARY KEY, cents NUMERIC, note TEXT)"),
            format!("CREATE INDEX ON {name}.t (note)"),
            format!(
                "INSERT INTO {name}.t (cents, note) SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, 100) n"
            ),
        ];
        self.insist(&schema).await?.map_err(|failure| failure.to_string())
    }

    /// A transaction of any style on one or two databases, whatever comes of it.
    pub async fn transact(&self) -> Option<()> {
        let pick = |choices: usize| self.host.random() as usize % choices;
        let statement = |_| {
            let (table, id) = (format!("m{}.t", pick(DATABASES)), pick(100));
            match pick(8) {
                0 | 1 => format!("SELECT id, cents, note FROM {table} WHERE id = {id}"),
                2 => format!("INSERT INTO {table} (cents, note) VALUES (1.5, 'new') RETURNING id"),
                3 => format!("INSERT INTO {table} (id) VALUES ({id})"),
                _ => format!("UPDATE {table} SET cents = cents + 1 WHERE id = {id}"),
            }
        };
        let statements: Vec<_> = (0..1 + pick(3)).map(statement).collect();
        self.attempt([Style::Text, Style::Prepared, Style::Stepwise][pick(3)], &statements).await.map(drop)
    }
}
