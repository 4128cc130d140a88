//! Payments that wait behind one whose record is held up, and how soon they hear when it is not.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::history::Action;

use super::{Step, payments::Payment};
use crate::{Cluster, Halt, Point, Verb, cluster::list, millis, secs};

/// The last of the chain must not wait for a message from each link to the next.
pub async fn a_long_chain_is_decided_at_once(cluster: &Cluster) -> Step {
    let ends_after = hold_up_a_chain(cluster, 22, millis(720)).await?;
    within(millis(230), ends_after)
}

/// By the time that the record arrives, every client and every question has run out of time.
pub async fn a_chain_outlasts_every_deadline(cluster: &Cluster) -> Step {
    hold_up_a_chain(cluster, 100, secs(7)).await?;
    within(secs(2), time_to_serve(cluster, 0, 0).await)
}

/// Every question about a verdict is lost, and the teller has forgotten the chain when the record arrives.
pub async fn connections_are_reset_under_a_chain(cluster: &Cluster) -> Step {
    let reset = async {
        cluster.sleep(millis(1200)).await;
        [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(one, other)| cluster.wires.reset(one, other));
    };
    let (ends_after, ()) = join!(hold_up_a_chain(cluster, 22, millis(2300)), reset);
    within(millis(500), ends_after?)
}

/// A coordinator's second record is stored and its first in flight, when it loses the bucket. It must
/// not go on saying that it has the second in hand.
pub async fn a_coordinator_loses_the_bucket_with_a_payment_in_hand(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let is_elsewhere = |&other: &u32| other != far && cluster.owner(other) != Some(coordinator);
    let other = (0..near).find(is_elsewhere).ok_or(Halt::Astray)?;
    let _record = cluster.traps.stall_one_key(Point::before(Verb::Create, "/record/").by(coordinator));
    let pay = async |from, delay| {
        cluster.sleep(delay).await;
        cluster.run(coordinator, &[from, near].map(list).map(Action::Append)).await
    };
    let cut = async {
        cluster.sleep(millis(450)).await;
        cluster.bucket.set_reachable(coordinator, false);
        time_to_serve(cluster, participant, far).await
    };
    within(secs(2), join!(pay(other, millis(0)), pay(far, millis(150)), cut).2)
}

/// Two coordinators take turns on database 0, behind a record that is held for so long. Returns how
/// long after its release the last payment ended.
async fn hold_up_a_chain(cluster: &Cluster, links: u32, hold: Duration) -> Step<Duration> {
    let owner = |database| cluster.owner(database).ok_or(Halt::Astray);
    let owners = [owner(1)?, owner(2)?];
    if owners[0] == owners[1] {
        return Err(Halt::Astray);
    }
    let record = cluster.traps.stall_one_key(Point::before(Verb::Create, "/record/"));
    let pay = async |link: u32| {
        cluster.sleep(millis(24) * link).await;
        cluster.run(owners[link as usize % 2], &[0, 1 + link % 2].map(list).map(Action::Append)).await
    };
    let release = async {
        cluster.sleep(hold).await;
        drop(record);
        cluster.world.now()
    };
    let (_, released_at) = join!(join_all((0..links).map(pay)), release);
    Ok(cluster.world.now() - released_at)
}

async fn time_to_serve(cluster: &Cluster, node: usize, database: u32) -> Duration {
    let began = cluster.world.now();
    cluster.until(secs(30), async || cluster.serves(node, database).await).await;
    cluster.world.now() - began
}

pub(super) fn within(bar: Duration, took: Duration) -> Step {
    if took <= bar { Ok(()) } else { Err(Halt::Wrong(format!("it took {took:?}, and may take {bar:?}"))) }
}
