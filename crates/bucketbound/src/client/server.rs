//! Connections to the cluster, which outlast the loss of a node.
//!
//! A [`Session`] sends its query again after 40001, after 40003 and after a lost connection, to the next
//! node if it was given several. So **every query must be safe to run twice.**

use std::{
    ffi::OsString,
    fmt,
    future::poll_fn,
    io,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::TryStreamExt;
use parking_lot::Mutex;
use sql::ALWAYS_THERE;
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow, error::SqlState, tls::MakeTlsConnect};

use super::url::Target;

/// A node gives a client as long to log in.
pub(super) const LOGIN_TIME: Duration = Duration::from_secs(10);
/// A file may run for hours, so no answer is ever late. But this often we check that its node is still there.
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// How long a node that did not answer is passed over, if there are others.
const AVOID_FOR: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub enum Error {
    /// Nothing committed, and sending it again would not help.
    Refused { code: SqlState, message: String },
    /// It may have committed, and may succeed later.
    Unavailable(String),
}

impl Error {
    pub fn is(&self, wanted: &SqlState) -> bool {
        matches!(self, Self::Refused { code, .. } if code == wanted)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Refused { message, .. } | Self::Unavailable(message)) = self;
        out.write_str(message)
    }
}

impl std::error::Error for Error {}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(refusal) = error.as_db_error() else {
            return Self::Unavailable(format!("{:#}", anyhow::Error::new(error)));
        };
        Self::new(refusal.code().clone(), refusal.message(), [refusal.detail(), refusal.hint()])
    }
}

impl Error {
    pub(super) fn new(code: SqlState, message: &str, more: [Option<&str>; 2]) -> Self {
        let message = format!("{message} ({})", code.code());
        let more = more.into_iter().flatten();
        let message = printable(&more.fold(message, |message, more| format!("{message} {more}")));
        match code.code() {
            "40001" | "40003" | "40P01" | "53300" | "57P01" | "57P02" | "57P03" => Self::Unavailable(message),
            _ => Self::Refused { code, message },
        }
    }
}

/// What a merchant has written must not drive the operator's terminal, or fill it.
pub fn printable(text: &str) -> String {
    text.chars().take(1000).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

pub struct Row(SimpleQueryRow);

impl Row {
    fn all_in(messages: Vec<SimpleQueryMessage>) -> Vec<Self> {
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(Row(row)) } else { None };
        messages.into_iter().filter_map(row).collect()
    }

    /// Empty if it is NULL.
    pub fn exact(&self, column: usize) -> String {
        self.0.try_get(column).ok().flatten().unwrap_or_default().into()
    }

    pub fn text(&self, column: usize) -> String {
        printable(&self.exact(column))
    }
}

pub struct Server {
    pub(super) target: Target,
    patience: Duration,
    turn: AtomicUsize,
    silences: Mutex<Vec<Option<Silence>>>,
}

/// A node's unbroken run of failures to answer a login.
#[derive(Clone, Copy)]
struct Silence {
    first: Instant,
    last: Instant,
    /// Waiting may end it, as it would not if our certificates or settings were at fault.
    may_pass: bool,
}

impl Server {
    /// Waits for a cluster that is away. A wrong password or certificate fails at once, and a wrong address is warned of.
    /// `door` is a database that the role may log in to.
    pub async fn reach(target: Target, door: &str, patience: Duration) -> anyhow::Result<Self> {
        let silences = Mutex::new(vec![None; target.nodes.len()]);
        let server = Self { target, patience, turn: AtomicUsize::new(0), silences };
        let mut pause = FIRST_PAUSE;
        loop {
            let mut errors = Vec::new();
            for node in 0..server.target.nodes.len() {
                match server.connect(node, door, None).await {
                    Ok(_) => return Ok(server),
                    Err(error) => errors.push(error.to_string()),
                }
            }
            let is_away = server.silences.lock().iter().all(|it| it.is_some_and(|it| it.may_pass));
            anyhow::ensure!(is_away && !server.is_gone(), "cannot connect: {}", errors.join("; "));
            if pause == FIRST_PAUSE {
                eprintln!("Waiting up to {patience:?} for a node: {}", errors.join("; "));
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// The database in the URL. A role needs the right to read it, to list the others from there.
    pub fn named_database(&self) -> &str {
        self.target.config.get_dbname().unwrap_or(ALWAYS_THERE)
    }

    /// It connects when it is first used.
    pub fn session<'a>(&'a self, database: &'a str) -> Session<'a> {
        Session { server: self, database, options: None, connection: None }
    }

    /// For work that depends on what its connection has done before, and so cannot be sent again on another.
    pub async fn open(&self, database: &str) -> Result<Connection<'_>, Error> {
        self.connect(self.next_node(), database, None).await
    }

    pub fn libpq_variables(&self) -> Vec<(&'static str, OsString)> {
        self.target.libpq_variables()
    }

    fn next_node(&self) -> usize {
        let (silences, turn) = (self.silences.lock(), self.turn.fetch_add(1, Relaxed));
        let mut nodes = (turn..turn + silences.len()).map(|node| node % silences.len());
        let is_usable = |&node: &usize| silences[node].is_none_or(|it| it.last.elapsed() > AVOID_FOR);
        nodes.find(is_usable).unwrap_or(turn % silences.len())
    }

    /// Once the whole cluster has been gone for that long, the databases in the queue do not each wait as long again.
    pub fn is_gone(&self) -> bool {
        self.silences.lock().iter().all(|it| it.is_some_and(|it| it.last - it.first > self.patience))
    }

    async fn connect(
        &self,
        node: usize,
        database: &str,
        options: Option<&str>,
    ) -> Result<Connection<'_>, Error> {
        let (host, port) = &self.target.nodes[node];
        let log_in = async {
            let stream = TcpStream::connect((host.as_str(), *port)).await?;
            stream.set_nodelay(true)?;
            // A connection for each of 40,000 databases would leave more ports in TIME_WAIT than there are.
            stream.set_zero_linger()?;
            let Ok(tls) = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut self.target.tls.clone(), host);
            let mut config = self.target.config.clone();
            if let Some(options) = options {
                config.options(format!("{} {options}", config.get_options().unwrap_or_default()));
            }
            anyhow::Ok(config.dbname(database).connect_raw(stream, tls).await)
        };
        let (may_pass, silence) = match timeout(LOGIN_TIME, log_in).await {
            Ok(Ok(Ok((client, mut driver)))) => {
                self.silences.lock()[node] = None;
                let mut task = JoinSet::new();
                task.spawn(async move {
                    // Left to itself, the driver would log the same notice for each of 40,000 databases.
                    while let Some(Ok(notice)) = poll_fn(|context| driver.poll_message(context)).await {
                        tracing::trace!(?notice);
                    }
                });
                return Ok(Connection { server: self, node, client, _driver: task });
            }
            Ok(Ok(Err(error))) if error.code().is_some_and(|it| *it != SqlState::CANNOT_CONNECT_NOW) => {
                self.silences.lock()[node] = None;
                return Err(error.into());
            }
            Ok(Ok(Err(error))) => (!is_mismatch(&error), Error::from(error).to_string()),
            Ok(Err(error)) => (true, error.to_string()),
            Err(_) => (true, "it does not answer".into()),
        };
        let now = Instant::now();
        let own = &mut self.silences.lock()[node];
        *own = Some(Silence { first: own.map_or(now, |it| it.first), last: now, may_pass });
        Err(Error::Unavailable(format!("{host}:{port}: {silence}")))
    }

    /// Ends when a node no longer answers a login. A paused one closes no connection, so nothing else would tell.
    async fn until_silent(&self, node: usize) -> Error {
        loop {
            sleep(CHECK_EVERY).await;
            if let Err(error) = self.connect(node, ALWAYS_THERE, None).await
                && self.silences.lock()[node].is_some()
            {
                return error;
            }
        }
    }
}

/// Whether a login failed on TLS or on our settings, rather than because its node went away.
fn is_mismatch(error: &tokio_postgres::Error) -> bool {
    let is_cut =
        |cause: &io::Error| !matches!(cause.kind(), io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput);
    error.code().is_none()
        && std::error::Error::source(error).is_some_and(|cause| !cause.downcast_ref().is_some_and(is_cut))
}

pub struct Connection<'a> {
    server: &'a Server,
    node: usize,
    pub client: Client,
    /// Dropping it closes the socket, even if the node is not reading.
    _driver: JoinSet<()>,
}

impl Connection<'_> {
    /// The rows of all its statements. It is sent once.
    pub async fn query(&self, sql: &str) -> Result<Vec<Row>, Error> {
        self.watch(self.client.simple_query(sql)).await.map(Row::all_in)
    }

    /// Waits for a request of `client`, unless its node falls silent.
    pub async fn watch<T>(
        &self,
        request: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T, Error> {
        tokio::select! {
            answer = request => Ok(answer?),
            error = self.server.until_silent(self.node) => Err(error),
        }
    }
}

pub struct Session<'a> {
    server: &'a Server,
    database: &'a str,
    options: Option<&'a str>,
    connection: Option<Connection<'a>>,
}

impl<'a> Session<'a> {
    /// Settings to log in with, written as for libpq's `options`.
    pub fn with_options(self, options: &'a str) -> Self {
        Self { options: Some(options), ..self }
    }

    /// The rows of all its statements. Afterwards no transaction is open.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Row>, Error> {
        self.stream(sql, Vec::new).await.map(Row::all_in)
    }

    /// Hands the answer to a receiver as it arrives. Each attempt has a `new` one.
    pub async fn stream<R: Extend<SimpleQueryMessage>>(
        &mut self,
        sql: &str,
        new: impl Fn() -> R,
    ) -> Result<R, Error> {
        self.persist(&[sql], new, |_| None).await
    }

    /// Sends each once the last has succeeded, on one connection. Each attempt begins with the first.
    pub async fn in_turn(&mut self, queries: &[&str]) -> Result<Vec<SimpleQueryMessage>, Error> {
        self.in_turn_and_then(queries, |_| None).await
    }

    /// The same, and then one more if their answers call for it.
    pub async fn in_turn_and_then(
        &mut self,
        queries: &[&str],
        last: impl Fn(&[SimpleQueryMessage]) -> Option<&'static str>,
    ) -> Result<Vec<SimpleQueryMessage>, Error> {
        self.persist(queries, Vec::new, |answers| last(answers)).await
    }

    async fn persist<R: Extend<SimpleQueryMessage>>(
        &mut self,
        queries: &[&str],
        new: impl Fn() -> R,
        last: impl Fn(&R) -> Option<&'static str>,
    ) -> Result<R, Error> {
        let (mut first_failure, mut pause) = (None, FIRST_PAUSE);
        while !self.server.is_gone() {
            match self.send(queries, new(), &last).await {
                Err(Error::Unavailable(why)) => {
                    self.connection = None;
                    tracing::debug!(database = self.database, why, "a query was not answered");
                    if first_failure.get_or_insert_with(Instant::now).elapsed() >= self.server.patience {
                        return Err(Error::Unavailable(why));
                    }
                }
                Err(refusal) => {
                    self.tidy("ROLLBACK").await;
                    self.reset().await;
                    return Err(refusal);
                }
                rows => return rows,
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        Err(Error::Unavailable("no node answers".into()))
    }

    /// Makes it as good as new.
    pub async fn reset(&mut self) {
        self.tidy("DISCARD ALL").await;
    }

    async fn tidy(&mut self, sql: &str) {
        if self.connection.is_some() && self.send(&[sql], Vec::new(), |_| None).await.is_err() {
            self.connection = None;
        }
    }

    async fn send<R: Extend<SimpleQueryMessage>>(
        &mut self,
        queries: &[&str],
        mut receiver: R,
        last: impl Fn(&R) -> Option<&'static str>,
    ) -> Result<R, Error> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            absent => absent
                .insert(self.server.connect(self.server.next_node(), self.database, self.options).await?),
        };
        let receive = async {
            for sql in queries {
                let mut messages = pin!(connection.client.simple_query_raw(sql).await?);
                while let Some(message) = messages.try_next().await? {
                    receiver.extend([message]);
                }
            }
            if let Some(sql) = last(&receiver) {
                connection.client.batch_execute(sql).await?;
            }
            Ok(receiver)
        };
        connection.watch(receive).await
    }
}
