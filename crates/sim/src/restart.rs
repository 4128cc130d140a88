//! `bucketbound scale restart` at a fraction of its size, on the simulated clock.
//!
//! The data, the transactions, their checks and the clients' habits are the benchmark's. Work takes no time here, so
//! what is left is the wait for the bucket, and a busy machine cannot disturb it.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    fmt,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use host::{Instant, Stream};
use lab::{
    bench::{Options, Order, Script},
    bucket::Capacity,
    client::{Answer, Connection, Failure, Statement, Style},
};
use node::NodeId;
use stores::Latency;
use tokio::sync::Semaphore;

use crate::{Census, Cluster, Executor, Setup, Verb, millis, secs, stories::watched_trio};

/// How long a client waits for one answer, and after how long it gives a transaction up.
const TIMEOUT: Duration = secs(5);
const PATIENCE: Duration = secs(30);
/// The time that one line of the timeline covers.
const STEP: Duration = secs(3);
/// The kinds of object whose bytes it shows.
const KINDS: [&str; 6] = ["/log/", "/segment/", "/lease/", "/image/", "/db/", ""];

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Round {
    /// The nodes come back with empty caches
    Empty,
    /// The same, and they are all killed again 3 s later
    Twice,
    /// One sixth of the keys are behind a tenth of the bandwidth
    Slow,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct Restart {
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Of 40,000 databases, 10 GB, 30,000 transactions a second, a link of 200 MB/s, and all counts of connections
    #[arg(long, default_value_t = 2.0)]
    percent: f64,
    #[arg(long, value_delimiter = ',', default_value = "empty,twice,slow")]
    rounds: Vec<Round>,
    /// Seconds of load before the first kill
    #[arg(long, default_value_t = 130)]
    warm_up: u64,
    /// A round that has not caught up after so many seconds is the last
    #[arg(long, default_value_t = 120)]
    round_limit: u64,
    /// Milliseconds from a kill until the nodes are started again
    #[arg(long, default_value_t = 1000)]
    down_millis: u64,
    /// The bucket's connections at the full size, or 0 for no limit
    #[arg(long, default_value_t = 4000)]
    connection_limit: usize,
    #[arg(long, default_value = "20-80ms")]
    latency: Latency,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// What happened in one [`STEP`].
#[derive(Default)]
struct Line {
    answered: usize,
    refused: usize,
    given_up: usize,
    /// For one of the load's connections.
    longest_queue: Duration,
    longest_try: Duration,
    /// From when a transaction was due until any that uses its database had an answer.
    longest_outage: Duration,
    /// How many databases have yet to answer the question that each is asked.
    unasked: usize,
    requests: Census,
    bytes: Census,
}

pub struct Timeline(Vec<(Round, Vec<Line>)>);

impl Timeline {
    /// How many transactions had no answer 30 s after they were due. That counts the clients' own queue.
    pub fn given_up(&self) -> usize {
        self.0.iter().flat_map(|(_, lines)| lines).map(|line| line.given_up).sum()
    }

    pub fn longest_outage(&self) -> Duration {
        self.0.iter().flat_map(|(_, lines)| lines).map(|line| line.longest_outage).max().unwrap_or_default()
    }

    /// By when every database had answered after a kill, in the slowest round.
    pub fn all_answered_by(&self) -> Duration {
        self.0.iter().map(|(_, lines)| all_answered_by(lines)).max().unwrap_or_default()
    }
}

fn all_answered_by(lines: &[Line]) -> Duration {
    STEP * (1 + lines.iter().filter(|line| line.unasked > 0).count() as u32)
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (round, lines) in &self.0 {
            write!(f, "{round:?}\n   s  tx/s refused given-up unasked queue   try outage")?;
            writeln!(f, " | reads/s, kB/s read, and kB/s written, of {KINDS:?}")?;
            for (step, line) in (1..).zip(lines) {
                let Line { answered, refused, given_up, unasked, .. } = line;
                let (at, rate) = ((STEP * step).as_secs(), *answered as u64 / STEP.as_secs());
                write!(f, "{at:4} {rate:5} {refused:7} {given_up:8} {unasked:7}")?;
                let waits = [line.longest_queue, line.longest_try, line.longest_outage];
                waits.iter().try_for_each(|wait| write!(f, " {:5.1}", wait.as_secs_f64()))?;
                let (reads, writes) = ([Verb::Get, Verb::List], [Verb::Put, Verb::Create]);
                for (census, verbs, unit) in
                    [(&line.requests, reads, 1), (&line.bytes, reads, 1000), (&line.bytes, writes, 1000)]
                {
                    write!(f, " |")?;
                    for kind in KINDS {
                        let sum: u64 = verbs.iter().filter_map(|&verb| census.get(&(verb, kind))).sum();
                        write!(f, " {:4}", sum / unit / STEP.as_secs())?;
                    }
                }
                writeln!(f)?;
            }
        }
        for (round, lines) in &self.0 {
            let (asked, took) = (all_answered_by(lines).as_secs(), STEP.as_secs() * lines.len() as u64);
            let outage = lines.iter().map(|line| line.longest_outage).max().unwrap_or_default();
            let [refused, given_up] = [|it: &Line| it.refused, |it: &Line| it.given_up]
                .map(|of| lines.iter().map(of).sum::<usize>());
            write!(f, "{round:?}: all had answered by {asked} s, the longest outage was {outage:.1?}, ")?;
            writeln!(f, "{refused} were refused and {given_up} given up, in {took} s")?;
        }
        Ok(())
    }
}

impl Restart {
    /// Fails if an answer is wrong.
    pub fn run(&self) -> Result<Timeline, String> {
        let executor = Executor::new(self.seed);
        let mut setup = Setup::draw(&executor.dice);
        watched_trio(&mut setup);
        (setup.running, setup.shape.nodes, setup.bucket_latency) = (self.nodes, self.nodes, self.latency);
        (setup.cache_bytes, setup.memory_bytes) = (1 << 30, 4 << 30);
        executor.make_work_free();
        let cluster = Cluster::new(&executor, setup);
        let timeline = executor.block_on(self.measure(&cluster));
        let panic = executor.first_panic();
        executor.clear();
        panic.map_or(timeline.unwrap_or(Err("the run never ends".into())), Err)
    }

    fn share_of(&self, whole: usize) -> usize {
        (whole as f64 * self.percent / 100.0) as usize
    }

    async fn measure(&self, cluster: &Cluster) -> Result<Timeline, String> {
        start_all(cluster).await;
        let merchants = self.share_of(40_000);
        let flags = format!("--nodes 1 --merchants {merchants} --customers {}", self.share_of(18_000_000));
        let options = Options::from_flags(&flags).map_err(|error| error.to_string())?;
        let load = Load {
            cluster,
            script: Script::new(options, self.seed).into(),
            pool: Pool::new(cluster, self.share_of(4500)),
            askers: Pool::new(cluster, self.share_of(2000)),
            demands: vec![(0, None); merchants].into(),
            unasked: Cell::new(0),
            line: RefCell::default(),
        };
        let fill = |merchant| load.fill(merchant);
        stream::iter(0..merchants).map(Ok).try_for_each_concurrent(20, fill).await?;

        let rounds = async {
            cluster.sleep(secs(self.warm_up)).await;
            let mut timeline = Vec::new();
            for &round in &self.rounds {
                let (lines, has_caught_up) = self.play(round, &load).await?;
                timeline.push((round, lines));
                if !has_caught_up {
                    break;
                }
            }
            Ok(Timeline(timeline))
        };
        let timeline = tokio::select! {
            biased;
            timeline = rounds => timeline,
            () = load.offer(self.share_of(30_000) as f64) => unreachable!("the load has no end"),
        };
        load.script.borrow().violations().into_iter().next().map_or(timeline, Err)
    }

    async fn play(&self, round: Round, load: &Load<'_>) -> Result<(Vec<Line>, bool), String> {
        let (cluster, bandwidth) = (load.cluster, self.share_of(200_000_000) as u64);
        let restart = async || {
            tracing::debug!("killing every node");
            cluster.machines().for_each(|node| cluster.kill(node));
            [&load.pool, &load.askers].iter().for_each(|pool| pool.idle.borrow_mut().clear());
            cluster.sleep(millis(self.down_millis)).await;
            start_all(cluster).await;
        };
        cluster.bucket.link.resize(Capacity {
            bandwidth: Some(bandwidth),
            connection_limit: Some(self.share_of(self.connection_limit) as u64),
            slow_sixth: (round == Round::Slow).then_some(bandwidth / 10),
            ..Capacity::default()
        });
        let merchants = load.demands.borrow().len();
        load.unasked.set(merchants);
        let recover = async {
            restart().await;
            if round == Round::Twice {
                cluster.sleep(secs(3)).await;
                restart().await;
            }
            let ask = |merchant| load.ask(merchant);
            stream::iter(0..merchants).map(Ok).try_for_each_concurrent(self.share_of(2000), ask).await?;
            std::future::pending().await
        };
        let watch = async {
            let (mut lines, mut has_caught_up) = (Vec::new(), false);
            load.line.take();
            while !has_caught_up && STEP * (lines.len() as u32) < secs(self.round_limit) {
                let before = [cluster.bucket.census(), cluster.bucket.bytes()];
                cluster.sleep(STEP).await;
                let mut after = [cluster.bucket.census(), cluster.bucket.bytes()];
                for (after, before) in after.iter_mut().zip(before) {
                    after.iter_mut().for_each(|(kind, count)| *count -= before.get(kind).unwrap_or(&0));
                }
                let [requests, bytes] = after;
                let line = Line { unasked: load.unasked.get(), requests, bytes, ..load.line.take() };
                has_caught_up = line.unasked == 0 && line.answered > 0 && line.longest_queue < secs(1);
                lines.push(line);
            }
            Ok((lines, has_caught_up))
        };
        tokio::select! {
            biased;
            watched = watch => watched,
            failed = recover => failed,
        }
    }
}

/// A node with an empty disk takes its id from its address, and so is home to the same groups as before.
async fn start_all(cluster: &Cluster) {
    cluster.machines().for_each(|node| cluster.start_as(node, NodeId::of_address(&node.to_string())));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
}

/// Connections to nodes at random, handed out first come, first served.
struct Pool<'a> {
    cluster: &'a Cluster,
    turns: Semaphore,
    idle: RefCell<VecDeque<Connection<Box<dyn Stream>>>>,
}

impl<'a> Pool<'a> {
    fn new(cluster: &'a Cluster, size: usize) -> Self {
        Self { cluster, turns: Semaphore::new(size), idle: RefCell::default() }
    }

    /// For one who has a turn. It keeps that until some node takes a connection.
    async fn send(&self, statements: Vec<Statement>) -> Result<Vec<Answer>, Failure> {
        let cluster = self.cluster;
        let mut found = self.idle.borrow_mut().pop_front();
        let mut connection = loop {
            if let Some(connection) = found {
                break connection;
            }
            cluster.sleep(millis(20)).await;
            let login = cluster.log_in(cluster.dice.within(cluster.machines()));
            found = cluster.world.timeout(secs(2), login).await.and_then(Result::ok);
        };
        let result = cluster.world.timeout(TIMEOUT, connection.hand_over(Style::Text, statements)).await;
        self.idle.borrow_mut().extend((!connection.is_broken()).then_some(connection));
        result.unwrap_or_else(|| Err(Failure::Unknown("no answer in time".into())))
    }

    async fn insist(&self, sql: &str) -> Result<Vec<Answer>, String> {
        let _turn = self.turns.acquire().await;
        loop {
            match self.send(vec![Statement::new(sql)]).await {
                Err(failure) if matches!(failure.code(), None | Some("40001")) => self.back_off(4).await,
                result => return result.map_err(|failure| format!("{sql:.100}: {failure}")),
            }
        }
    }

    async fn back_off(&self, tries: u32) {
        self.cluster.sleep(self.cluster.dice.up_to(millis(5) * (1 << tries.min(6)))).await;
    }
}

struct Load<'a> {
    cluster: &'a Cluster,
    script: RefCell<Script>,
    pool: Pool<'a>,
    askers: Pool<'a>,
    /// For each merchant, how many transactions are waiting, and since when it has gone unanswered.
    demands: RefCell<Vec<(u32, Option<Instant>)>>,
    unasked: Cell<usize>,
    line: RefCell<Line>,
}

impl Load<'_> {
    async fn fill(&self, merchant: usize) -> Result<(), String> {
        let transactions = self.script.borrow().load(merchant).map_err(|error| error.to_string())?;
        for sql in transactions {
            self.pool.insist(&sql).await?;
        }
        Ok(())
    }

    async fn ask(&self, merchant: usize) -> Result<(), String> {
        let (sql, last) = self.script.borrow().last_account(merchant);
        let found = self.askers.insist(&sql).await?[0].rows.first().and_then(|row| row.integer(0));
        self.unasked.update(|count| count - 1);
        (found == Some(last)).then_some(()).ok_or(format!("{sql} gave {found:?}"))
    }

    /// Starts transactions when they are due, however many are still under way.
    async fn offer(&self, rate: f64) {
        let world = &self.cluster.world;
        let arrivals = stream::unfold(world.now(), async |last| {
            let due = last + self.script.borrow_mut().gap(rate);
            world.sleep_until(due).await;
            Some((due, due))
        });
        arrivals.for_each_concurrent(None, |due| self.deliver(self.script.borrow_mut().draw(), due)).await;
    }

    async fn deliver(&self, order: Order, due: Instant) {
        for merchant in order.merchants() {
            let (waiting, since) = &mut self.demands.borrow_mut()[merchant];
            (*waiting, *since) = (*waiting + 1, since.or(Some(due)));
        }
        let is_answered = self.try_until(&order, due + PATIENCE).await;
        let (now, mut line) = (self.cluster.world.now(), self.line.borrow_mut());
        *if is_answered { &mut line.answered } else { &mut line.given_up } += 1;
        for merchant in order.merchants() {
            let (waiting, since) = &mut self.demands.borrow_mut()[merchant];
            line.longest_outage = line.longest_outage.max(now - since.unwrap_or(now));
            *waiting -= 1;
            if is_answered {
                *since = (*waiting > 0).then_some(now);
            }
        }
        order.end();
    }

    /// Each try goes to the back of the queue for a connection.
    async fn try_until(&self, order: &Order, gives_up_at: Instant) -> bool {
        let world = &self.cluster.world;
        for tries in 0.. {
            let queued_at = world.now();
            let Some(turn) = world.timeout(gives_up_at - queued_at, self.pool.turns.acquire()).await else {
                break;
            };
            let sent_at = world.now();
            let result = self.pool.send(order.statements()).await;
            if let Err(failure) = &result {
                tracing::debug!(waited = ?(world.now() - sent_at), %failure, "a try failed");
            }
            let is_answered = order.is_answered_by(result);
            drop(turn);
            {
                let mut line = self.line.borrow_mut();
                line.longest_queue = line.longest_queue.max(sent_at - queued_at);
                line.longest_try = line.longest_try.max(world.now() - sent_at);
                line.refused += usize::from(!is_answered);
            }
            if is_answered || world.now() >= gives_up_at {
                return is_answered;
            }
            self.pool.back_off(tries).await;
        }
        false
    }
}
