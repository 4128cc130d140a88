//! The one node that an errand falls to is itself in trouble.

use std::{collections::BTreeSet, time::Duration};

use futures::{future::join_all, join};
use protocol::{Incarnation, Member, Roster, ShardId};

use super::{LONGEST_STALL, Step, chains::within, crowds::pay_through};
use crate::{Cluster, Halt, Point, Setup, Verb, aborts, delays, millis, secs};

const PROMISE: Duration = secs(30);

pub fn eight(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (8, 8, 16);
}

/// Small clusters seldom walk far enough to turn to the teller.
pub fn refer_aborts(setup: &mut Setup) {
    aborts::prepare(setup);
    setup.node.protocol.short_walk = 1;
}

pub fn refer_delays(setup: &mut Setup) {
    delays::prepare(setup);
    setup.node.protocol.short_walk = 0;
}

pub async fn aborts_of_referrals(cluster: &Cluster) -> Step {
    aborts::storm_of_aborts(cluster).await
}

pub async fn delays_of_referrals(cluster: &Cluster) -> Step {
    delays::storm_of_delays(cluster).await
}

/// It answers its peers, and the bucket answers all but its write of the last floor.
pub async fn an_executor_is_stuck(cluster: &Cluster) -> Step {
    outlast_a_stuck_executor(cluster, |owner| cluster.kill(owner)).await
}

pub async fn the_executor_of_a_sleeper_is_stuck(cluster: &Cluster) -> Step {
    outlast_a_stuck_executor(cluster, |owner| cluster.pause(owner)).await
}

async fn outlast_a_stuck_executor(cluster: &Cluster, harm: impl FnOnce(usize)) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let executor = cluster.executor_of(owner)?;
    let floors = format!("/floor/{}/", cluster.incarnation(owner)?);
    let _floor = cluster.traps.stall(Point::before(Verb::Create, floors).by(executor));
    harm(owner);
    serves_within(cluster, PROMISE, executor).await
}

/// It stands aside in mid-walk, and turns to the next in line, who is still waiting for it.
pub async fn a_teller_shuts_down_during_a_walk(cluster: &Cluster) -> Step {
    harm_the_teller(cluster, 8, LONGEST_STALL, async |teller| {
        cluster.sleep(millis(100)).await;
        cluster.shut_down(teller).await;
    })
    .await
}

/// One death is enough, if the others hear of its leaving late.
pub async fn a_teller_is_slow_to_say_that_it_leaves(cluster: &Cluster) -> Step {
    harm_the_teller(cluster, 1, LONGEST_STALL, async |teller| {
        let mark = cluster.traps.stall(Point::before(Verb::Put, "-aside").by(teller));
        let release = async {
            cluster.sleep(millis(600)).await;
            drop(mark);
        };
        join!(cluster.shut_down(teller), release);
    })
    .await
}

/// It can still write, so it goes on saying that it has payments in hand. It need not be the teller.
pub async fn a_coordinator_cannot_read(cluster: &Cluster) -> Step {
    harm_the_teller(cluster, 1, LONGEST_STALL, async |node| {
        let _reads =
            [Verb::Get, Verb::List].map(|verb| cluster.traps.stall(Point::before(verb, "").by(node)));
        cluster.sleep(secs(12)).await;
    })
    .await
}

/// Its other reads are answered, so it cannot tell that the trouble is its own.
pub async fn a_coordinator_cannot_read_records(cluster: &Cluster) -> Step {
    harm_the_teller(cluster, 1, secs(10), async |node| {
        let _reads = cluster.traps.stall(Point::before(Verb::Get, "/record/").by(node));
        cluster.sleep(secs(20)).await;
    })
    .await
}

/// Busy owners die, one with a record held up, and the teller comes to `harm`. The other nodes'
/// merchants must not wait longer than `bar`.
async fn harm_the_teller(
    cluster: &Cluster,
    deaths: usize,
    bar: Duration,
    harm: impl AsyncFnOnce(usize),
) -> Step {
    let fault = async || {
        let teller = cluster.first_in_line(|roster| roster.home(&ShardId("".into()), |_| true))?;
        let owner = |merchant: usize| cluster.owner_of(&format!("m{merchant}"));
        let mut seen = BTreeSet::from([teller]);
        let victims: Vec<_> = (0..40).filter_map(owner).filter(|&it| seen.insert(it)).take(deaths).collect();
        let is_healthy = |node| node != teller && !victims.contains(&node);
        let healthy: Vec<_> = (0..30).filter(|&it| owner(it).is_some_and(is_healthy)).collect();
        let _record = cluster.traps.stall_one_key(Point::before(Verb::Create, "/record/").by(victims[0]));
        cluster.sleep(millis(500)).await;
        victims.iter().for_each(|&node| cluster.kill(node));
        let stalls = join_all(healthy.iter().map(|&it| longest_stall(cluster, it, secs(12))));
        within(bar, join!(harm(teller), stalls).1.into_iter().max().unwrap_or_default())
    };
    pay_through(cluster, PROMISE, fault).await.map(drop)
}

async fn serves_within(cluster: &Cluster, bar: Duration, node: usize) -> Step {
    let began = cluster.world.now();
    cluster.until(secs(150), async || cluster.serves(node, 0).await).await;
    within(bar, cluster.world.now() - began)
}

/// The longest that a read of `merchant` waited, over `span`.
async fn longest_stall(cluster: &Cluster, merchant: usize, span: Duration) -> Duration {
    let Some(owner) = cluster.owner_of(&format!("m{merchant}")) else { return Duration::ZERO };
    let Ok(mut connection) = cluster.log_in(owner).await else { return Duration::ZERO };
    let (began, mut longest) = (cluster.world.now(), Duration::ZERO);
    let (mut served_at, sql) = (began, format!("SELECT entries FROM m{merchant}.books"));
    while cluster.world.now() - began < span {
        let is_served = connection.query(&sql).await.is_ok();
        longest = longest.max(cluster.world.now() - served_at);
        if is_served {
            served_at = cluster.world.now();
        }
        cluster.sleep(millis(20)).await;
    }
    longest
}

impl Cluster {
    fn life_of(&self, node: usize) -> Option<Incarnation> {
        Incarnation::parse(&self.status(node)?.incarnation)
    }

    fn executor_of(&self, node: usize) -> Step<usize> {
        self.first_in_line(|roster| roster.executor(self.life_of(node)?, |_| true))
    }

    fn first_in_line(&self, choose: impl FnOnce(&Roster) -> Option<Incarnation>) -> Step<usize> {
        let member = Member { address: "".into(), aside: false, beat_at: self.world.now() };
        let live = self.machines().filter_map(|node| Some((self.life_of(node)?, member.clone()))).collect();
        let first = choose(&Roster { live, ..Roster::default() }).ok_or(Halt::Astray)?;
        self.machines().find(|&node| self.life_of(node) == Some(first)).ok_or(Halt::Astray)
    }
}
