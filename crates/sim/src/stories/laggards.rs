//! One node is too slow for the deadlines of a payment, and too prompt to be replaced. Payments must go on.

use std::time::Duration;

use futures::{future::join_all, join};

use super::{
    Step,
    chains::within,
    payments::Payment,
    staging::{insert, narrow, stage_everything},
};
use crate::{
    Cluster, Effect, Halt, Point, Requests, Setup, Verb, impairment::Impaired, millis, run::RECOVERY_LIMIT,
    secs,
};

pub fn prepare(setup: &mut Setup) {
    super::trio_of_owners(setup);
    stage_everything(setup);
}

/// A write to the log may then have to wait for the one before it.
pub fn with_one_position_in_flight(setup: &mut Setup) {
    super::trio_of_owners(setup);
    setup.node.protocol.positions_in_flight = 1;
}

/// Its peers seal its term while it has nothing to write, so that only they know of the seals. It coordinates, and
/// none of its payments gets as far as a proposal.
pub async fn a_term_is_sealed_behind_its_sequencers_back(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, participant } = Payment::cast_at(cluster, cluster.sequencer()?)?;
    let [_ignorance, sealing] = [coordinator, participant]
        .map(|node| cluster.traps.stall(Point::before(Verb::List, "/decision/").by(node)));
    let decisions = cluster.hold_decisions()?;
    let release = async { cluster.reach(&sealing).await.map(|_| drop(decisions)) };
    join!(pay_for(cluster, coordinator, [near, far], millis(100)), release).1?;
    cluster.sleep(secs(1)).await;
    drop(sealing);
    cluster.sleep(secs(1)).await;
    within(secs(1), pay_for(cluster, coordinator, [near, far], secs(1)).await)
}

/// It coordinates every payment, and would be content with itself.
pub async fn a_slow_sequencer_does_not_succeed_itself(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, .. } = Payment::cast_at(cluster, cluster.sequencer()?)?;
    let _slow = slow_down(cluster, coordinator, millis(280));
    join_all((0..4).map(|_| pay_for(cluster, coordinator, [near, far], secs(12)))).await;
    match cluster.machines().filter_map(|node| cluster.status(node)?.term).max() {
        Some((sealed @ 2.., _)) => Err(Halt::Wrong(format!("{sealed} terms were sealed"))),
        _ => Ok(()),
    }
}

/// Each abort has the next payment run again under its lock, which must not make that one late in its turn.
pub async fn large_payments_get_over_an_abort_beside_a_slow_node(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let slow = cluster.dice.pick(&[coordinator, participant]);
    let _slow = slow_down(cluster, slow, millis(280));
    let blips = async {
        for _ in 0..3 {
            cluster.sleep(secs(4)).await;
            let _slower = slow_down(cluster, slow, millis(1500));
            cluster.sleep(millis(500)).await;
        }
    };
    let payers = join_all((0..4).map(|_| pay_for(cluster, participant, [near, far], secs(20))));
    within(secs(12), join!(payers, blips).0.into_iter().max().unwrap_or_default())
}

/// Both parts of each payment upload under their locks, and it is chance which has been the slower.
pub async fn large_payments_beside_a_slow_node_take_turns(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let neighbour = cluster.databases().skip(1).find(|&it| cluster.owner(it) == Some(owner));
    let databases = [0, neighbour.ok_or(Halt::Astray)?];
    let _slow = slow_down(cluster, owner, millis(325));
    // A payment keeps the locks for two uploads, so a turn of all takes 6 s.
    let waits = join_all((0..8).map(|payer| pay_for(cluster, payer % 3, databases, secs(15)))).await;
    within(secs(14), waits.into_iter().max().unwrap_or_default())
}

/// The slower part is locked first, so each of the two payers takes the lock that the other needs next.
pub async fn payments_that_are_slow_at_opposite_ends_take_turns(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, .. } = Payment::cast(cluster)?;
    let uploads = Requests { reads: Some(false), about: "/pages/", ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(uploads, Effect::Crawl(400_000));
    let pay = async |[heavy, light]: [u32; 2]| {
        let sql = format!("{}; {}", insert(cluster, heavy, 400), insert(cluster, light, 120));
        repeat_for(cluster, coordinator, &sql, secs(6)).await
    };
    let waits = join_all([[near, far], [far, near], [near, far], [far, near]].map(pay)).await;
    within(RECOVERY_LIMIT, waits.into_iter().max().unwrap_or_default())
}

/// Each of its requests fits the vote deadline, and a vote that takes two of them does not.
pub async fn a_slow_voter_is_waited_for(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let _slow = slow_down(cluster, participant, millis(340));
    cluster.workload.start();
    cluster.sleep(secs(4)).await;
    within(secs(5), pay_for(cluster, coordinator, [near, far], secs(15)).await)
}

/// Nobody knows yet that it votes slowly. Its upload comes before its prepare, so that the first try is in time.
pub async fn a_slow_nodes_first_large_payment_is_not_aborted(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, participant } = Payment::cast_at(cluster, cluster.sequencer()?)?;
    let _slow = slow_down(cluster, participant, millis(310));
    for _ in 0..8 {
        cluster.serves(participant, far).await;
    }
    within(millis(1250), pay_for(cluster, coordinator, [near, far], millis(1)).await)
}

/// Its other requests are prompt, so it would take each of its large log writes for a stall, and give its vote up.
pub async fn a_voter_bears_with_its_own_large_log_writes(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let large =
        Requests { node: Some(participant), about: "/log/", least_bytes: 16 << 10, ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(large, Effect::Delay(millis(550)));
    let sql = format!("{}; INSERT INTO d{near}.blobs VALUES ('')", insert(cluster, far, 30));
    let paid = cluster.log_in(coordinator).await.map_err(|_| Halt::Astray)?.query(&sql).await;
    paid.map(drop).map_err(|failure| Halt::Wrong(format!("the payment ended with {failure}")))
}

/// No node has failed, so the payment's client need not hear of it.
pub async fn a_payment_outlasts_a_pause_of_the_bucket(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, coordinator, .. } = Payment::cast(cluster)?;
    let mut connection = cluster.log_in(coordinator).await.map_err(|_| Halt::Astray)?;
    let pause = async {
        let _held = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
        cluster.sleep(millis(500) + cluster.dice.up_to(secs(1))).await;
    };
    let sql = payment([near, far]);
    let (paid, ()) = join!(connection.query(&sql), pause);
    paid.map(drop).map_err(|failure| Halt::Wrong(format!("the payment ended with {failure}")))
}

fn slow_down(cluster: &Cluster, node: usize, delay: Duration) -> Impaired {
    let requests = Requests { node: Some(node), ..Requests::default() };
    cluster.bucket.impairments.add(requests, Effect::Delay(delay))
}

fn payment(databases: [u32; 2]) -> String {
    databases.map(|database| format!("INSERT INTO d{database}.blobs VALUES ('');")).concat()
}

/// Sends one payment after another. Returns the longest that one took, retries included.
async fn pay_for(cluster: &Cluster, node: usize, databases: [u32; 2], time: Duration) -> Duration {
    repeat_for(cluster, node, &payment(databases), time).await
}

async fn repeat_for(cluster: &Cluster, node: usize, sql: &str, time: Duration) -> Duration {
    let (ends, mut longest) = (cluster.world.now() + time, Duration::ZERO);
    let pays = async || async { cluster.log_in(node).await?.query(sql).await }.await.is_ok();
    while cluster.world.now() < ends {
        let began = cluster.world.now();
        cluster.until(secs(20), pays).await;
        longest = longest.max(cluster.world.now() - began);
    }
    longest
}
