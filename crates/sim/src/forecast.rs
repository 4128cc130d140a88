//! The month-end mix on the simulated clock: what each kind of transaction waits, and what its requests cost.
//!
//! Work takes no time here unless it is [asked to](crate::processors), so these are the waits of the protocol alone. A busy machine cannot disturb them, and a
//! real cluster can only add to them.

use std::{cell::RefCell, collections::BTreeMap, fmt, time::Duration};

use bucket::{DOLLARS_PER_GET, DOLLARS_PER_PUT_OR_LIST};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use host::{Instant, Stream};
use lab::{
    bucket::Capacity,
    client::{Answer, Connection, Failure},
};
use stores::Latency;
use tokio::sync::Semaphore;

use crate::{
    Census, Cluster, Executor, Setup, Verb,
    drill::{Drill, LIMIT, Toll, percentile},
    millis,
    processors::Processors,
    secs,
    stories::watched_trio,
};

const KINDS: [&str; 3] = ["read", "write", "payment"];
const ZIPF: f64 = 0.8;
const WARM_UP: Duration = secs(3);
const RATES: &str =
    "CREATE DATABASE reference; CREATE TABLE reference.rates (currency int PRIMARY KEY, rate int);
    INSERT INTO reference.rates SELECT n, 1 FROM generate_series(0, 149) n;
    ALTER DATABASE reference SET bucketbound.shared = on";

#[derive(Clone, Debug, clap::Parser)]
pub struct Forecast {
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// How many of them own databases. Load adds none unless work takes time [default: as a new cluster begins]
    #[arg(long)]
    owners: Option<usize>,
    /// Transactions a second: half reads, 40% writes and 10% payments
    #[arg(long, default_value_t = 200)]
    rate: u32,
    /// The load begins at this fraction of the rate, and has all of it as the measuring begins
    #[arg(long, default_value_t = 1, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..))]
    rises: u32,
    /// What a transaction costs the one processor of each owner that it needs
    #[arg(long, default_value_t = 0)]
    work_micros: u64,
    /// Send only the payments among those, which is far quicker to simulate
    #[arg(long)]
    only_payments: bool,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(2..))]
    merchants: u32,
    /// Give each merchant so many customers, one of whom each transaction changes or reads
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    customers: u32,
    /// Each node's memory for pages
    #[arg(long, default_value_t = 256 << 10)]
    cache_kib: usize,
    /// Each node's disk for pages [default: none]
    #[arg(long)]
    disk_kib: Option<u64>,
    /// Simulated seconds to measure
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Of the bucket: milliseconds, or s3-fast, s3, s3-slow or long-tail
    #[arg(long, default_value = "20-80ms")]
    latency: Latency,
    /// The mean time that a message takes from one machine to another
    #[arg(long, default_value_t = 100)]
    hop_micros: u64,
    /// The mean time for which a node's task waits for a thread, each time that it is woken
    #[arg(long, default_value_t = 0)]
    queue_micros: u64,
    /// The most transactions that clients have under way. The rest wait for a connection
    #[arg(long)]
    connections: Option<usize>,
    /// Restart every node as the measuring begins, and show the commits in each second
    #[arg(long)]
    restart: bool,
    /// Have every write read a table of rates in a shared database, which changes once in so many seconds
    #[arg(long, value_name = "SECONDS")]
    shared_rates: Option<std::num::NonZeroU64>,
    /// Keep summing all merchants through a fleet table, with this pause between two sums
    #[arg(long)]
    sum_after_millis: Option<u64>,
    #[command(flatten)]
    drill: Drill,
    #[command(flatten)]
    capacity: Capacity,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub struct Figures {
    /// Of reads, writes and payments, each in order.
    waits: [Vec<Duration>; 3],
    /// By their reason.
    refused: BTreeMap<String, usize>,
    aborted: u64,
    toll: Option<Toll>,
    /// Empty unless the nodes were restarted.
    commits_by_second: Vec<usize>,
    /// Of all kinds, by the second in which they were due.
    p99_by_second: Vec<Duration>,
    /// Why the last few maps were written.
    maps: Vec<String>,
    requests: Census,
    uploaded_bytes: usize,
    time: Duration,
}

impl Figures {
    /// The wait within which this `share` of reads, of writes and of payments was answered.
    pub fn waits(&self, share: f64) -> [Duration; 3] {
        self.waits
            .each_ref()
            .map(|it| it.get((it.len() as f64 * share) as usize).copied().unwrap_or_default())
    }

    /// How many reads, writes and payments took longer than 250 ms.
    pub fn late(&self) -> [usize; 3] {
        self.waits.each_ref().map(|waits| waits.iter().filter(|&&wait| wait > LIMIT).count())
    }

    /// How many tries were refused, or followed an abort.
    pub fn setbacks(&self) -> u64 {
        self.refused.values().sum::<usize>() as u64 + self.aborted
    }

    /// How often a group got a new lease. Each has a witness.
    pub fn moves(&self) -> u64 {
        self.requests.get(&(Verb::Create, "/lease/")).map_or(0, |count| count / 2)
    }

    pub fn p99_by_second(&self) -> &[Duration] {
        &self.p99_by_second
    }

    /// After a fault: of the victim's databases, and of the others.
    pub fn longest_waits(&self) -> Option<[Duration; 2]> {
        self.toll.as_ref().map(Toll::longest_waits)
    }

    pub fn dollars_an_hour(&self) -> f64 {
        let price = |verb| match verb {
            Verb::Get => DOLLARS_PER_GET,
            Verb::Delete => 0.0,
            _ => DOLLARS_PER_PUT_OR_LIST,
        };
        let dollars: f64 = self.requests.iter().map(|(&(verb, _), &count)| price(verb) * count as f64).sum();
        dollars * 3600.0 / self.time.as_secs_f64()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (seconds, dollars) = (self.time.as_secs_f64(), self.dollars_an_hour());
        for (index, kind) in KINDS.into_iter().enumerate() {
            let [median, p99, p999] = [0.5, 0.99, 0.999].map(|share| self.waits(share)[index].as_millis());
            write!(f, "{kind} {median}/{p99}/{p999}, ")?;
        }
        writeln!(
            f,
            "in ms at p50/p99/p99.9. {} tries were refused, and {} followed an abort",
            self.refused.values().sum::<usize>(),
            self.aborted
        )?;
        self.refused.iter().try_for_each(|(reason, count)| writeln!(f, "{count} because {reason}"))?;
        writeln!(
            f,
            "{:?} of those kinds took over {LIMIT:?}, and groups moved {} times",
            self.late(),
            self.moves()
        )?;
        self.toll.iter().try_for_each(|toll| writeln!(f, "{toll}"))?;
        let p99s = Vec::from_iter(self.p99_by_second.iter().map(Duration::as_millis));
        writeln!(f, "The p99 over all kinds in each second: {p99s:?}")?;
        self.maps.iter().try_for_each(|reason| writeln!(f, "A map was written because {reason}"))?;
        if !self.commits_by_second.is_empty() {
            let longest = self.waits.iter().flatten().max().copied().unwrap_or_default();
            writeln!(
                f,
                "Commits in each second: {:?}. The longest wait was {longest:.1?}",
                self.commits_by_second
            )?;
        }
        for ((verb, kind), count) in self.requests.iter().filter(|(_, count)| **count as f64 >= seconds) {
            write!(f, "{verb:?} {} {:.0}, ", kind.trim_matches('/'), *count as f64 / seconds)?;
        }
        writeln!(f, "and {:.2} MB uploaded, in each second", self.uploaded_bytes as f64 / 1e6 / seconds)?;
        write!(f, "${dollars:.2} an hour, or ${:.0} a month", dollars * 730.0)
    }
}

impl Forecast {
    /// Fails if a transaction does, or if the books do not balance at the end.
    pub fn run(&self) -> Result<Figures, String> {
        let executor = Executor::new(self.seed);
        let mut setup = Setup::draw(&executor.dice);
        watched_trio(&mut setup);
        (setup.running, setup.shape.nodes) = (self.nodes, self.nodes);
        (setup.bucket_latency, setup.network_latency) =
            (self.latency, Duration::from_micros(2 * self.hop_micros));
        (setup.cache_bytes, setup.memory_bytes) = (self.cache_kib << 10, 4 << 30);
        setup.disk_bytes = self.disk_kib.map(|kib| kib << 10);
        setup.node.first_owners = self.owners.unwrap_or(setup.node.first_owners);
        executor.make_work_free();
        executor.set_queueing(Duration::from_micros(self.queue_micros));
        let cluster = Cluster::new(&executor, setup);
        let figures = executor.block_on(self.measure(&cluster));
        let panic = executor.first_panic();
        executor.clear();
        panic.map_or(figures.unwrap_or(Err("the run never ends".into())), Err)
    }

    async fn measure(&self, cluster: &Cluster) -> Result<Figures, String> {
        join_all(cluster.machines().map(|node| cluster.join(node))).await;
        if self.nodes > cluster.setup.node.first_owners {
            let has_map = |node| cluster.role(node).is_some_and(|it| it.map.is_some());
            cluster.until(secs(10), async || cluster.machines().all(has_map)).await;
        }
        let clients = &Clients::new(cluster, self);
        let merchants = || stream::iter(0..self.merchants as usize).map(Ok);
        merchants().try_for_each_concurrent(20 * self.nodes, |merchant| clients.create(merchant)).await?;
        if self.shared_rates.is_some() {
            clients.send(RATES, &[]).await?;
        }
        cluster.bucket.link.resize(self.capacity);
        *clients.toll.borrow_mut() = self.drill.prepare(cluster).await;

        let (world, time, waits) = (&cluster.world, secs(self.seconds), &RefCell::<[Vec<_>; 3]>::default());
        let from = world.now() + WARM_UP;
        let arrivals = stream::unfold(world.now(), async |last| {
            let mean_gap = secs(if last < from { self.rises.into() } else { 1 });
            let due = last + mean_gap.mul_f64(-(1.0 - clients.fraction()).ln()) / self.rate;
            world.sleep_until(due).await;
            (due < from + time).then_some((Ok(due), due))
        });
        let commits = &RefCell::new(vec![0; if self.restart { self.seconds as usize } else { 0 }]);
        let by_second = &RefCell::new(vec![Vec::new(); self.seconds as usize]);
        let load = arrivals.try_for_each_concurrent(None, async |due| {
            let Some(kind) = clients.transact(due, self).await? else { return Ok(()) };
            if due >= from {
                waits.borrow_mut()[kind].push(world.now() - due);
                by_second.borrow_mut()[(due - from).as_secs() as usize].push(world.now() - due);
            }
            if let Some(count) = commits.borrow_mut().get_mut((world.now() - from).as_secs() as usize) {
                *count += usize::from(world.now() > from);
            }
            Ok::<_, String>(())
        });
        let totals_at = async |moment| {
            world.sleep_until(moment).await;
            (cluster.bucket.census(), cluster.bucket.bytes_written(), clients.refused.take())
        };
        let restart = async {
            world.sleep_until(from).await;
            for node in cluster.machines().filter(|_| self.restart) {
                cluster.kill(node);
                cluster.start(node);
                clients.idle.borrow_mut()[node].clear();
            }
            self.drill.inflict(cluster, clients.victim(), time).await;
        };
        let changes = async {
            let Some(every) = self.shared_rates.map(|it| secs(it.get())) else { return Ok(()) };
            for due in
                (0..).map(|count| from + every / 2 + every * count).take_while(|&due| due < from + time)
            {
                world.sleep_until(due).await;
                clients.send("UPDATE reference.rates SET rate = rate + 1", &[]).await?;
            }
            Ok(())
        };
        let sums = clients.keep_summing(self.sum_after_millis.map(millis), from + time);
        let (load, before, after, (), changes, sums) =
            futures::join!(load, totals_at(from), totals_at(from + time), restart, changes, sums);
        load.and(changes).and(sums)?;
        merchants().try_for_each_concurrent(20 * self.nodes, |merchant| clients.audit(merchant)).await?;

        let (mut waits, mut requests) = (waits.take(), after.0);
        waits.iter_mut().for_each(|waits| waits.sort_unstable());
        requests.iter_mut().for_each(|(kind, count)| *count -= before.0.get(kind).unwrap_or(&0));
        let map = cluster.machines().find_map(|node| cluster.role(node)?.map);
        Ok(Figures {
            waits,
            commits_by_second: commits.take(),
            p99_by_second: by_second.take().iter().map(|waits| percentile(waits, 99)).collect(),
            maps: map.iter().flat_map(|it| it.reasons.values().cloned()).collect(),
            refused: after.2,
            aborted: cluster.cascaded_aborts(),
            toll: clients.toll.take(),
            requests,
            uploaded_bytes: after.1 - before.1,
            time,
        })
    }
}

struct Clients<'a> {
    cluster: &'a Cluster,
    customers: u32,
    processors: Processors<'a>,
    idle: RefCell<Vec<Vec<Client>>>,
    /// Each try waits its turn for a connection, and gives it back before it pauses.
    pool: Semaphore,
    /// The sum of the merchants' weights, up to each.
    weights: Vec<f64>,
    /// What each merchant should have, and how far transactions with unknown outcomes may have moved that.
    cents: RefCell<Vec<(i64, u64)>>,
    refused: RefCell<BTreeMap<String, usize>>,
    toll: RefCell<Option<Toll>>,
}

type Client = Connection<Box<dyn Stream>>;

impl<'a> Clients<'a> {
    fn new(
        cluster: &'a Cluster,
        &Forecast { merchants, customers, connections, work_micros, .. }: &Forecast,
    ) -> Self {
        let weights = Vec::from_iter((1..=merchants).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-ZIPF);
            Some(*sum)
        }));
        let (idle, cents) =
            (Vec::from_iter(cluster.machines().map(|_| Vec::new())), vec![(0, 0); weights.len()]);
        Self {
            cluster,
            customers,
            processors: Processors::new(cluster, Duration::from_micros(work_micros)),
            idle: idle.into(),
            pool: Semaphore::new(connections.unwrap_or(usize::MAX).clamp(1, Semaphore::MAX_PERMITS)),
            weights,
            cents: cents.into(),
            refused: RefCell::default(),
            toll: RefCell::default(),
        }
    }

    fn victim(&self) -> Option<usize> {
        self.toll.borrow().as_ref().map(|toll| toll.victim)
    }

    fn fraction(&self) -> f64 {
        (self.cluster.dice.bits() >> 11) as f64 / (1_u64 << 53) as f64
    }

    fn merchant(&self) -> usize {
        let draw = self.fraction() * self.weights[self.weights.len() - 1];
        self.weights.partition_point(|&sum| sum < draw)
    }

    async fn attempt(&self, sql: &str) -> Result<Vec<Answer>, Failure> {
        let _turn = self.pool.acquire().await;
        let mut nodes = std::iter::repeat_with(|| self.cluster.dice.within(self.cluster.machines()));
        let node = nodes.find(|&node| Some(node) != self.victim()).expect("there is no end to them");
        let idle = self.idle.borrow_mut()[node].pop();
        let mut client = match idle {
            Some(client) => client,
            None => self.cluster.log_in(node).await.map_err(|it| Failure::NeverSent(it.to_string()))?,
        };
        let sent = self.cluster.world.now();
        let answers = client.query(sql).await;
        if let (Err(failure), Some(toll)) = (&answers, &mut *self.toll.borrow_mut())
            && failure.code() == Some("40001")
        {
            toll.note_refusal(self.cluster.world.now() - sent);
        }
        if matches!(answers, Ok(_) | Err(Failure::Refused(_))) {
            self.idle.borrow_mut()[node].push(client);
        }
        answers
    }

    /// Through any node, until it commits. `legs` is what it adds to each merchant.
    async fn send(&self, sql: &str, legs: &[(usize, i64)]) -> Result<Vec<Answer>, String> {
        let mut pause = millis(20);
        loop {
            match self.attempt(sql).await {
                Err(Failure::NeverSent(_)) => {}
                Err(failure) if failure.code() == Some("40001") => {
                    let reason = failure
                        .to_string()
                        .rsplit([':', '"'])
                        .next()
                        .unwrap_or_default()
                        .trim_matches([',', ' '])
                        .to_string();
                    *self.refused.borrow_mut().entry(reason).or_default() += 1;
                }
                Err(failure) if matches!(failure, Failure::Unknown(_)) || failure.code() == Some("40003") => {
                    for &(merchant, cents) in legs {
                        self.cents.borrow_mut()[merchant].1 += cents.unsigned_abs();
                    }
                }
                answers => return answers.map_err(|failure| format!("{sql}: {failure}")),
            }
            self.cluster.sleep(self.cluster.dice.up_to(pause)).await;
            pause = millis(500).min(2 * pause);
        }
    }

    async fn create(&self, merchant: usize) -> Result<(), String> {
        let table = match self.customers {
            1 => format!("CREATE TABLE m{merchant}.books AS SELECT 0::bigint AS cents, ''::text AS note"),
            count => format!(
                "CREATE TABLE m{merchant}.books (id int PRIMARY KEY, cents bigint, note text);
                 INSERT INTO m{merchant}.books
                 SELECT id, 0, md5(id::text) || repeat(' ', 160) FROM generate_series(1, {count}) id"
            ),
        };
        self.send(&format!("CREATE DATABASE m{merchant}; {table}"), &[]).await.map(drop)
    }

    /// A clause that picks one of them.
    fn customer(&self) -> String {
        match self.customers {
            1 => String::new(),
            count => format!(" WHERE id = {}", self.cluster.dice.within(1..count as usize + 1)),
        }
    }

    async fn balance(&self, merchant: usize, clause: &str) -> Result<Option<i64>, String> {
        let answers = self.send(&format!("SELECT cents FROM m{merchant}.books{clause}"), &[]).await?;
        Ok(answers[0].rows.iter().map(|row| row.integer(0)).reduce(|sum, it| Some(sum? + it?)).flatten())
    }

    /// Returns the index of its kind, unless it was left out.
    async fn transact(&self, due: Instant, flags: &Forecast) -> Result<Option<usize>, String> {
        let merchant = self.merchant();
        let mut others = std::iter::repeat_with(|| self.merchant()).filter(|&other| other != merchant);
        let note = |merchants: &[usize]| {
            self.toll
                .borrow_mut()
                .iter_mut()
                .for_each(|toll| toll.note(merchants, due..self.cluster.world.now()))
        };
        let legs = match self.cluster.dice.within(0..10) {
            0..9 if flags.only_payments => return Ok(None),
            0..5 => {
                self.processors.work_for(merchant).await;
                self.balance(merchant, &self.customer()).await?;
                note(&[merchant]);
                return Ok(Some(0));
            }
            5..9 => vec![(merchant, 7)],
            _ => vec![(merchant, -5), (others.next().expect("there are two at least"), 5)],
        };
        for &(merchant, _) in &legs {
            self.processors.work_for(merchant).await;
        }
        // The note gives each entry about the size of an invoice's.
        let update = |(merchant, cents): &(usize, i64)| {
            let note = String::from_iter((0..12).map(|_| format!("{:016x}", self.cluster.dice.bits())));
            let (change, customer) = (format!("cents = cents + {cents}, note = '{note}'"), self.customer());
            match flags.shared_rates {
                None => format!("UPDATE m{merchant}.books SET {change}{customer};"),
                Some(_) => format!(
                    "UPDATE m{merchant}.books SET {change} || (SELECT rate FROM reference.rates WHERE currency = {}){customer};",
                    merchant % 150
                ),
            }
        };
        self.send(&String::from_iter(legs.iter().map(update)), &legs).await?;
        legs.iter().for_each(|&(merchant, cents)| self.cents.borrow_mut()[merchant].0 += cents);
        note(&Vec::from_iter(legs.iter().map(|leg| leg.0)));
        Ok(Some(legs.len()))
    }

    /// A write adds 7 cents, and a whole payment adds none.
    async fn keep_summing(&self, pause: Option<Duration>, until: Instant) -> Result<(), String> {
        let Some(pause) = pause else { return Ok(()) };
        self.send("CREATE FOREIGN TABLE books (cents bigint) SERVER fleet OPTIONS (databases 'm*')", &[])
            .await?;
        while self.cluster.world.now() < until {
            let sum = self.send("SELECT sum(cents) FROM books", &[]).await?[0].rows[0].integer(0);
            if sum.is_none_or(|sum| sum % 7 != 0) {
                return Err(format!("all merchants together had {sum:?}"));
            }
            self.cluster.sleep(pause).await;
        }
        Ok(())
    }

    async fn audit(&self, merchant: usize) -> Result<(), String> {
        let (found, (expected, doubt)) = (self.balance(merchant, "").await?, self.cents.borrow()[merchant]);
        let is_right = found.is_some_and(|found| found.abs_diff(expected) <= doubt);
        is_right.then_some(()).ok_or_else(|| format!("m{merchant} has {found:?} of {expected}"))
    }
}
