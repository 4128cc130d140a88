//! The one node that an errand falls to is itself in trouble.

use std::{collections::BTreeSet, time::Duration};

use futures::{future::join_all, join};
use protocol::{IncarnationId, Member, Roster, ShardId};
use stores::Latency;

use super::{LONGEST_STALL, Step, chains::within, crowds::pay_through};
use crate::{Cluster, Halt, Harm, Point, Setup, Trap, Verb, aborts, delays, millis, secs};

const PROMISE: Duration = secs(30);

pub fn eight(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (8, 8, 16);
}

/// Logs are written nearly as often as they may be, so that their tails are long.
pub fn busy(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.shape.databases, setup.shape.clients, setup.shape.pause) = (30, 120, millis(10));
}

pub fn busy_four(setup: &mut Setup) {
    busy(setup);
    (setup.running, setup.shape.nodes, setup.shape.clients) = (4, 4, 250);
}

pub fn distant_eight(setup: &mut Setup) {
    eight(setup);
    setup.bucket_latency = Latency::millis(100, 200);
}

/// It takes any number of requests at once.
pub fn many_on_a_slow_bucket(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.shape.databases, setup.shape.probe_interval) = (400, secs(1000));
    setup.bucket_latency = Latency::millis(510, 600);
}

/// Every abort ends a term, so that dependencies often cross from one to the next.
pub fn aborts_end_terms(setup: &mut Setup) {
    aborts::prepare(setup);
    setup.node.protocol.gaps_per_term = 0;
}

pub fn delays_end_terms(setup: &mut Setup) {
    delays::prepare(setup);
    setup.node.protocol.gaps_per_term = 0;
}

pub async fn aborts_across_terms(cluster: &Cluster) -> Step {
    aborts::storm_of_aborts(cluster).await
}

pub async fn delays_across_terms(cluster: &Cluster) -> Step {
    delays::storm_of_delays(cluster).await
}

/// It answers its peers, and the bucket answers all but its write of the final truncation point.
pub async fn a_recovery_owner_is_stuck(cluster: &Cluster) -> Step {
    outlast_a_stuck_recovery_owner(cluster, |owner| cluster.kill(owner)).await
}

pub async fn the_recovery_owner_of_a_sleeper_is_stuck(cluster: &Cluster) -> Step {
    outlast_a_stuck_recovery_owner(cluster, |owner| cluster.pause(owner)).await
}

/// A lease and a stall in a row take over 20 s. The wait does not become too long because the first fault has ended.
pub async fn a_sleeper_wakes_while_its_recovery_owner_is_stuck(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let recovery_owner = cluster.recovery_owner_of(owner)?;
    let points = format!("/truncation/{}/", cluster.incarnation(owner)?);
    let faults = async {
        let [asleep, _stuck] = [owner, recovery_owner].map(|node| cluster.harm(Harm::Node(node)));
        let _point = cluster.traps.stall(Point::before(Verb::Create, points).by(recovery_owner));
        cluster.pause(owner);
        cluster.sleep(secs(19)).await;
        cluster.wake(owner);
        drop(asleep);
        cluster.sleep(secs(13)).await;
        Ok(())
    };
    cluster.keep_serving(faults).await
}

pub async fn a_recovery_owner_is_stuck_on_a_distant_bucket(cluster: &Cluster) -> Step {
    a_recovery_owner_is_stuck(cluster).await
}

/// Another node recovers the log, and the recovery owner must still get to read the result.
pub async fn a_recovery_owner_cannot_read_a_log(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let recovery_owner = cluster.recovery_owner_of(owner)?;
    let log = format!("/log/{}/", cluster.incarnation(owner)?);
    let _log = cluster.traps.stall(Point::before(Verb::Get, log).by(recovery_owner));
    successors_serve(cluster, owner, recovery_owner).await
}

/// Nobody can read one dead node's log. The databases of the next to die have no need of it.
pub async fn one_log_hangs_and_another_node_dies(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    let _log = cluster.traps.stall(Point::before(Verb::Get, format!("/log/{}/", cluster.incarnation(0)?)));
    cluster.kill(0);
    cluster.sleep(secs(8)).await;
    successors_serve(cluster, 1, 2).await
}

/// To a quiet recovery owner, one key that hangs must not look like the loss of the bucket, or it would pass
/// the log on to the next in line, and that one to the next.
pub async fn one_key_of_a_dead_log_hangs(cluster: &Cluster) -> Step {
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let asker = (owner + 1) % cluster.machines().len();
    cluster.commit(owner).await?;
    let log = format!("/log/{}/", cluster.incarnation(owner)?);
    let key = cluster.traps.stall_one_key(Point::before(Verb::Get, log));
    cluster.kill(owner);
    let count = async {
        cluster.sleep(secs(4)).await;
        drop(key);
        cluster.bucket.census().get(&(Verb::List, "/log/")).copied().unwrap_or(0)
    };
    match join!(count, cluster.commit(asker)).0 {
        ..=1 => Ok(()),
        nodes => Err(Halt::Wrong(format!("{nodes} nodes began to read one log"))),
    }
}

pub async fn an_owner_of_many_dies_on_a_slow_bucket(cluster: &Cluster) -> Step {
    successors_serve(cluster, 0, 1).await
}

/// Kills `owner`, and asks `node` for each of its databases.
async fn successors_serve(cluster: &Cluster, owner: usize, node: usize) -> Step {
    let owned: Vec<_> = cluster.databases().filter(|&it| cluster.owner(it) == Some(owner)).collect();
    cluster.kill(owner);
    let began = cluster.world.now();
    let serves = |database| cluster.until(secs(150), async move || cluster.serves(node, database).await);
    let served = async {
        join_all(owned.into_iter().map(serves)).await;
        cluster.world.now() - began
    };
    within(PROMISE, join!(served, cluster.workload.stop()).0)
}

async fn outlast_a_stuck_recovery_owner(cluster: &Cluster, harm: impl FnOnce(usize)) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let recovery_owner = cluster.recovery_owner_of(owner)?;
    let points = format!("/truncation/{}/", cluster.incarnation(owner)?);
    let _point = cluster.traps.stall(Point::before(Verb::Create, points).by(recovery_owner));
    harm(owner);
    serves_within(cluster, PROMISE, recovery_owner).await
}

/// It cordons itself while their successors are asking it for decisions.
pub async fn a_sequencer_shuts_down_during_a_recovery(cluster: &Cluster) -> Step {
    harm_the_sequencer(cluster, 8, LONGEST_STALL, async |sequencer| {
        cluster.sleep(millis(100)).await;
        cluster.shut_down(sequencer).await;
    })
    .await
}

/// One death is enough, if the others hear of its leaving late.
pub async fn a_sequencer_is_slow_to_say_that_it_leaves(cluster: &Cluster) -> Step {
    harm_the_sequencer(cluster, 1, LONGEST_STALL, async |sequencer| {
        let mark = cluster.traps.stall(Point::before(Verb::Put, "nodes/").by(sequencer));
        let release = async {
            cluster.sleep(millis(600)).await;
            drop(mark);
        };
        join!(cluster.shut_down(sequencer), release);
    })
    .await
}

/// It can still write, so it goes on as sequencer, but it could not seal a term.
pub async fn a_sequencer_cannot_read(cluster: &Cluster) -> Step {
    harm_the_sequencer(cluster, 1, LONGEST_STALL, async |node| {
        let _reads =
            [Verb::Get, Verb::List].map(|verb| cluster.traps.stall(Point::before(verb, "").by(node)));
        cluster.sleep(secs(12)).await;
    })
    .await
}

/// Its other reads are answered, so it cannot tell that the trouble is its own.
pub async fn a_sequencer_cannot_read_decisions(cluster: &Cluster) -> Step {
    harm_the_sequencer(cluster, 1, secs(10), async |node| {
        let _reads = cluster.traps.stall(Point::before(Verb::Get, "/decision/").by(node));
        cluster.sleep(secs(20)).await;
    })
    .await
}

/// Busy owners die, while a decision is held up, and the sequencer comes to `harm`. The other nodes'
/// merchants must not wait longer than `bar`.
async fn harm_the_sequencer(
    cluster: &Cluster,
    deaths: usize,
    bar: Duration,
    harm: impl AsyncFnOnce(usize),
) -> Step {
    let fault = async || {
        let sequencer = cluster.sequencer()?;
        let owner = |merchant: usize| cluster.owner_of(&format!("m{merchant}"));
        let mut seen = BTreeSet::from([sequencer]);
        let victims: Vec<_> = (0..40).filter_map(owner).filter(|&it| seen.insert(it)).take(deaths).collect();
        let is_healthy = |node| node != sequencer && !victims.contains(&node);
        let healthy: Vec<_> = (0..30).filter(|&it| owner(it).is_some_and(is_healthy)).collect();
        let _decision = cluster.traps.stall_one_key(Point::before(Verb::Create, "/decision/"));
        cluster.sleep(millis(500)).await;
        victims.iter().for_each(|&node| cluster.kill(node));
        let stalls = join_all(healthy.iter().map(|&it| longest_stall(cluster, it, secs(12))));
        within(bar, join!(harm(sequencer), stalls).1.into_iter().max().unwrap_or_default())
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
    fn life_of(&self, node: usize) -> Option<IncarnationId> {
        IncarnationId::parse(&self.status(node)?.incarnation)
    }

    /// The sequencer of the highest term in use, or else the node that would be asked for the first.
    pub(super) fn sequencer(&self) -> Step<usize> {
        match self.machines().filter_map(|node| self.status(node)?.term).max() {
            Some((_, life)) => self
                .machines()
                .find(|&node| self.incarnation(node).is_ok_and(|it| it == life))
                .ok_or(Halt::Astray),
            None => self.first_in_line(|roster| roster.home(&ShardId("".into()), |_| true)),
        }
    }

    /// Holds up all that the sequencer writes to its terms, so that another node will seal them.
    pub(super) fn hold_decisions(&self) -> Step<Trap> {
        Ok(self.traps.stall(Point::before(Verb::Create, "/decision/").by(self.sequencer()?)))
    }

    fn recovery_owner_of(&self, node: usize) -> Step<usize> {
        self.first_in_line(|roster| roster.recovery_owner(self.life_of(node)?, |_| true))
    }

    fn first_in_line(&self, choose: impl FnOnce(&Roster) -> Option<IncarnationId>) -> Step<usize> {
        let member = |machine| {
            let node = node::NodeId::parse(&self.status(machine)?.id)?;
            Some(Member {
                node,
                address: "".into(),
                cordoned: false,
                is_on_standby: false,
                beat_at: self.world.now(),
            })
        };
        let live = self.machines().filter_map(|node| Some((self.life_of(node)?, member(node)?))).collect();
        let first = choose(&Roster { live, ..Roster::default() }).ok_or(Halt::Astray)?;
        self.machines().find(|&node| self.life_of(node) == Some(first)).ok_or(Halt::Astray)
    }
}
