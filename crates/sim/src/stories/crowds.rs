//! Thousands of payments a second, among a few busy merchants and many quiet ones, on a slow
//! network. Only at such a rate can aborts cause each other faster than the news of them travels.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use futures::{
    TryStreamExt,
    future::{join_all, try_join_all},
    join,
    stream::FuturesUnordered,
    try_join,
};
use host::{Instant, Stream};
use lab::client::{Answer, Connection};

use super::{LONGEST_STALL, Step, chains::within};
use crate::{Cluster, Halt, Point, Setup, Verb, millis, secs};

const MERCHANTS: usize = 500;
const CONNECTIONS: usize = 2400;
const PER_SECOND: u32 = 2000;
const LOAD: Duration = secs(8);
pub(super) const FAULT_AT: Duration = secs(2);
/// A payment that is due this long after the fault must not notice it.
const RECOVERY: Duration = secs(5);
const PROMPT: Duration = secs(1);
/// More clients than this are refused a lock only if a convoy has formed on it.
const CONVOY: u32 = 50;
const FEW_READS: u64 = 100;
const PILE_UP: Duration = secs(12);
/// Transactions in doubt, summed over all nodes. The crowd must stop a few seconds into a stall.
const LARGEST_PILE: usize = 3000;
/// Requests a second, which is about what the crowd needs when all is well.
const WEAK: u32 = 1500;

pub fn prepare(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes) = (10, 10);
    (setup.network_latency, setup.work_is_free) = (millis(10), true);
    (setup.cache_bytes, setup.memory_bytes) = (64 << 20, 1 << 30);
}

/// As in one data centre.
pub fn prepare_nearby(setup: &mut Setup) {
    prepare(setup);
    setup.network_latency = millis(1);
}

pub fn prepare_twenty(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes, setup.node.first_owners) = (20, 20, 20);
}

/// The busiest merchant's owner is killed, which aborts most of the payments in flight.
pub async fn a_wave_of_aborts_dies_out(cluster: &Cluster) -> Step {
    let kill = async || cluster.owner_of("m0").map(|owner| cluster.kill(owner)).ok_or(Halt::Astray);
    match pay_through(cluster, RECOVERY, kill).await? {
        ..=CONVOY => Ok(()),
        busy_locks => Err(Halt::Wrong(format!("{busy_locks} tries were refused a lock"))),
    }
}

/// One decision never arrives, and few need to look for it.
pub async fn few_go_to_the_bucket_for_a_stall(cluster: &Cluster) -> Step {
    let stall = async || {
        let _decision = cluster.traps.stall_one_key(Point::before(Verb::Create, "/decision/"));
        cluster.sleep(secs(2)).await;
        Ok(())
    };
    pay_through(cluster, RECOVERY, stall).await?;
    read_at_most(cluster, "/decision/", FEW_READS)
}

/// Payments pile up behind decisions that are held up. Then every node dies, and their successors find
/// a bucket with little to spare: enough to read everything once, but not once each.
pub async fn successors_share_a_weak_bucket(cluster: &Cluster) -> Step {
    let restart = async || {
        let _decisions = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
        cluster.sleep(PILE_UP).await;
        let statuses = cluster.machines().filter_map(|node| cluster.status(node));
        if let pile @ LARGEST_PILE.. = statuses.map(|status| status.in_doubt).sum() {
            return Err(Halt::Wrong(format!("{pile} transactions have piled up")));
        }
        restart_all(cluster, WEAK);
        Ok(())
    };
    pay_through(cluster, PILE_UP + secs(29), restart).await?;
    read_at_most(cluster, "/decision/", 3 * LARGEST_PILE as u64)
}

/// With half as much bucket it takes longer, but the logs must not be read many times over.
pub async fn successors_share_a_weaker_bucket(cluster: &Cluster) -> Step {
    let most = Cell::new(0);
    let restart = async || {
        // Payments are refused as soon as decisions hang, so that alone would leave the logs short.
        let _points = cluster.traps.stall(Point::before(Verb::Create, "/truncation/"));
        cluster.sleep(PILE_UP / 3).await;
        let _decisions = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
        cluster.sleep(PILE_UP * 2 / 3).await;
        most.set(reads(cluster, "/log/") + 3 * cluster.bucket.keys("/log/").len() as u64);
        restart_all(cluster, 800);
        Ok(())
    };
    pay_through(cluster, secs(200), restart).await?;
    read_at_most(cluster, "/log/", most.get())
}

/// Payments that all touch two busy databases hold one of the two locks for a round trip, as urgent waiters.
pub async fn plain_writes_pass_three_way_payments(cluster: &Cluster) -> Step {
    const PAYERS: usize = 40;
    let mut admin = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    for it in 0..PAYERS + 2 {
        admin.query(&format!("CREATE DATABASE m{it}")).await.map_err(|_| Halt::Astray)?;
        let tables = format!("CREATE TABLE m{it}.books (entries BIGINT); INSERT INTO m{it}.books VALUES (0)");
        admin.query(&tables).await.map_err(|_| Halt::Astray)?;
    }
    let ends = cluster.world.now() + secs(12);
    let add = |it: usize| format!("UPDATE m{it}.books SET entries = entries + 1;");
    let repeat = async |sql: String, after| {
        cluster.sleep(after).await;
        let mut connection = cluster.log_in(cluster.dice.pick(&cluster.alive())).await.ok()?;
        let (mut served_at, mut longest) = (cluster.world.now(), Duration::ZERO);
        while cluster.world.now() < ends {
            let is_served = connection.query(&sql).await.is_ok();
            longest = longest.max(cluster.world.now() - served_at);
            if is_served {
                served_at = cluster.world.now();
            } else {
                cluster.sleep(cluster.dice.up_to(millis(20))).await;
            }
        }
        Some(longest)
    };
    let payments = join_all((2..PAYERS + 2).map(|payer| repeat([payer, 0, 1].map(add).concat(), millis(0))));
    let (_, plain) = join!(payments, join_all([0, 1].map(|it| repeat(add(it), secs(2)))));
    within(LONGEST_STALL, plain.into_iter().flatten().max().ok_or(Halt::Astray)?)
}

fn restart_all(cluster: &Cluster, requests_per_second: u32) {
    cluster.bucket.limit_rate(requests_per_second);
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.machines().for_each(|node| cluster.start(node));
}

fn reads(cluster: &Cluster, kind: &'static str) -> u64 {
    cluster.bucket.census().get(&(Verb::Get, kind)).copied().unwrap_or(0)
}

fn read_at_most(cluster: &Cluster, kind: &'static str, most: u64) -> Step {
    match reads(cluster, kind) {
        count if count <= most => Ok(()),
        count => Err(Halt::Wrong(format!("{count} reads under {kind}, where {most} would do"))),
    }
}

/// Checks that the crowd gets over a `fault` in the time for `recovery`. Returns how often it was refused a lock.
pub(super) async fn pay_through(
    cluster: &Cluster,
    recovery: Duration,
    fault: impl AsyncFnOnce() -> Step,
) -> Step<u32> {
    pay_for(cluster, LOAD, recovery, fault).await
}

/// The same, with payments falling due for as long as `load`.
pub(super) async fn pay_for(
    cluster: &Cluster,
    load: Duration,
    recovery: Duration,
    fault: impl AsyncFnOnce() -> Step,
) -> Step<u32> {
    try_join_all((0..MERCHANTS).map(|merchant| open_books(cluster, merchant))).await?;
    let crowd = Crowd::draw(cluster, load, recovery);
    let clients: FuturesUnordered<_> = (0..CONNECTIONS).map(|_| crowd.pay(Client::new(cluster))).collect();
    let meanwhile = async {
        cluster.sleep(FAULT_AT).await;
        fault().await
    };
    let (busy_locks, ()) = try_join!(clients.try_fold(0, async |sum, count| Ok(sum + count)), meanwhile)?;
    let took = cluster.world.now() - crowd.began;
    tracing::info!(late = crowd.late.get(), busy_locks, ?took, "the crowd has paid");
    try_join_all((0..MERCHANTS).map(|merchant| crowd.audit(Client::new(cluster), merchant))).await?;
    Ok(busy_locks)
}

async fn open_books(cluster: &Cluster, merchant: usize) -> Step {
    let (mut client, deadline) = (Client::new(cluster), cluster.world.now() + secs(30));
    let tables = format!(
        "CREATE TABLE m{merchant}.payments (key BIGINT PRIMARY KEY); \
         CREATE TABLE m{merchant}.books (entries BIGINT); INSERT INTO m{merchant}.books VALUES (0)"
    );
    client.insist(&format!("CREATE DATABASE m{merchant}"), deadline).await?;
    client.insist(&tables, deadline).await.map(drop)
}

/// An open loop: each payment is due at a fixed time, whatever became of those before it.
struct Crowd {
    began: Instant,
    recovery: Duration,
    payments: Vec<[usize; 2]>,
    next: Cell<usize>,
    /// Each merchant's entries are numbered, and no two payments may be told the same number.
    told: RefCell<BTreeSet<(usize, Option<i64>)>>,
    late: Cell<u32>,
}

impl Crowd {
    /// By Zipf 0.8, so the busiest merchant has a part in one payment in six.
    fn draw(cluster: &Cluster, load: Duration, recovery: Duration) -> Self {
        let add = |sum: &mut f64, rank| {
            *sum += (rank as f64).powf(-0.8);
            Some(*sum)
        };
        let sums: Vec<f64> = (1..=MERCHANTS).scan(0.0, add).collect();
        let merchant = || {
            let point = sums[MERCHANTS - 1] * cluster.dice.bits() as f64 / u64::MAX as f64;
            sums.partition_point(|&sum| sum < point)
        };
        let pairs = std::iter::repeat_with(|| [merchant(), merchant()]).filter(|[from, to]| from != to);
        let payments = pairs.take((load * PER_SECOND).as_secs() as usize).collect();
        let (next, told, late) = Default::default();
        Self { began: cluster.world.now(), recovery, payments, next, told, late }
    }

    /// Takes payments as they fall due. Returns how often it was refused a lock.
    async fn pay(&self, mut client: Client<'_>) -> Step<u32> {
        let world = &client.cluster.world;
        loop {
            let key = self.next.replace(self.next.get() + 1);
            let Some(merchants) = self.payments.get(key) else { return Ok(client.busy_locks) };
            let due = self.began + secs(key as u64) / PER_SECOND;
            let leg = |merchant| {
                format!(
                    "INSERT INTO m{merchant}.payments VALUES ({key}); \
                     UPDATE m{merchant}.books SET entries = entries + 1 RETURNING entries;"
                )
            };
            world.sleep_until(due).await;
            let deadline = due.max(self.began + FAULT_AT + self.recovery) + PROMPT;
            let answers = client.insist(&merchants.map(leg).concat(), deadline).await?;
            self.late.update(|late| late + u32::from(world.now() - due > PROMPT));
            let numbers = answers.iter().flat_map(|answer| &answer.rows).map(|row| row.integer(0));
            for (&merchant, number) in merchants.iter().zip(numbers) {
                if !self.told.borrow_mut().insert((merchant, number)) {
                    return Err(Halt::Wrong(format!("two payments were entry {number:?} of m{merchant}")));
                }
            }
        }
    }

    async fn audit(&self, mut client: Client<'_>, merchant: usize) -> Step {
        let paid = self.payments.iter().filter(|payment| payment.contains(&merchant)).count() as i64;
        let deadline = client.cluster.world.now() + secs(30);
        let answers = client.insist(&format!("SELECT entries FROM m{merchant}.books"), deadline).await?;
        match answers[0].rows[0].integer(0) {
            Some(entries) if entries == paid => Ok(()),
            entries => Err(Halt::Wrong(format!("m{merchant} has {entries:?} entries for {paid} payments"))),
        }
    }
}

/// One connection of an application's pool, to a node at random.
struct Client<'a> {
    cluster: &'a Cluster,
    connection: Option<Connection<Box<dyn Stream>>>,
    busy_locks: u32,
}

impl<'a> Client<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, connection: None, busy_locks: 0 }
    }

    /// Retries until it commits. There are no answers if an earlier try had.
    async fn insist(&mut self, sql: &str, deadline: Instant) -> Step<Vec<Answer>> {
        let Self { cluster, connection, busy_locks } = self;
        let retry = async {
            let (mut pause, mut in_doubt) = (millis(5), false);
            loop {
                let Some(open) = connection.as_mut().filter(|it| !it.is_broken()) else {
                    *connection = cluster.log_in(cluster.dice.pick(&cluster.alive())).await.ok();
                    if connection.is_none() {
                        cluster.sleep(millis(100)).await;
                    }
                    continue;
                };
                match open.query(sql).await {
                    Ok(answers) => return Ok(answers),
                    Err(failure) => match failure.code() {
                        Some("23505") if in_doubt => return Ok(Vec::new()),
                        Some("40001") => *busy_locks += u32::from(failure.to_string().contains("lock")),
                        None => in_doubt = true,
                        Some(_) => return Err(Halt::Wrong(format!("{failure}, in: {sql}"))),
                    },
                }
                cluster.sleep(cluster.dice.up_to(pause)).await;
                pause = (pause * 2).min(millis(320));
            }
        };
        let in_time = cluster.world.timeout(deadline - cluster.world.now(), retry).await;
        in_time.unwrap_or_else(|| Err(Halt::Wrong(format!("it is jammed: {sql}"))))
    }
}

pub use a_wave_of_aborts_dies_out as a_wave_of_aborts_dies_out_without_shortcuts;
