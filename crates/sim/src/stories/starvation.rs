//! Busy databases, on machines that stall and with peers that are slow. Neither aborts nor waits for locks may feed themselves.

use std::{cell::Cell, time::Duration};

use futures::{future::join_all, join};
use lab::history::Action;

use super::{Step, chains::within, payments::Payment};
use crate::{Cluster, Halt, Point, Setup, Verb, cluster::list, millis, secs, sickness::stutter};

/// Pays every 15 ms while `meanwhile` goes on, so that each payment is built on others.
async fn pay_during(cluster: &Cluster, payment: &Payment, meanwhile: impl Future<Output = Step>) -> Step {
    let (actions, is_over) = ([payment.far, payment.near].map(list).map(Action::Append), Cell::new(false));
    let pay = async |payer| {
        cluster.sleep(millis(15) * payer).await;
        while !is_over.get() {
            join!(cluster.run(payment.coordinator, &actions), cluster.sleep(millis(450)));
        }
    };
    join!(join_all((0..30).map(pay)), async { (meanwhile.await, is_over.set(true)).0 }).1
}

/// A node stalls several times, and then for longer than would abort a payment among steady nodes.
pub async fn payments_wait_for_a_node_that_keeps_stalling(cluster: &Cluster) -> Step {
    let payment = Payment::cast(cluster)?;
    payment.send(cluster).await;
    let sequencer = cluster.sequencer()?;
    let starved = if payment.participant == sequencer { payment.coordinator } else { payment.participant };
    // A new map would strike the node off, and no payment would need it by the time of its long stalls.
    let _no_map = cluster.traps.stall(Point::before(Verb::Create, "nodes/map-"));
    let stall = async {
        stutter(cluster, starved, [millis(250), millis(500)], secs(4)).await;
        cluster.sleep(secs(2)).await;
        let before = cluster.cascaded_aborts();
        stutter(cluster, starved, [millis(700), secs(1)], secs(4)).await;
        match cluster.cascaded_aborts() - before {
            0 => Ok(()),
            aborts => Err(Halt::Wrong(format!("{aborts} payments followed an abort"))),
        }
    };
    pay_during(cluster, &payment, stall).await
}

/// A participant is slow to learn that a dead sequencer's term has aborted its prepare. A payment of the next term that
/// was built on that would hold up its other database, and then rewind it.
pub async fn no_abort_crosses_into_the_next_term(cluster: &Cluster) -> Step {
    let coordinator = cluster.sequencer()?;
    let (participant, third) = ((coordinator + 1) % 3, (coordinator + 2) % 3);
    let owned_by = |node| cluster.databases().find(|&it| cluster.owner(it) == Some(node)).ok_or(Halt::Astray);
    let (near, far, healthy) = (owned_by(coordinator)?, owned_by(participant)?, owned_by(third)?);
    let listing = cluster.traps.stall(Point::before(Verb::List, "/decision/").by(participant));
    let (decision, doomed) = (cluster.hold_decisions()?, Payment { near, far, coordinator, participant });
    let write = async {
        cluster.sleep(millis(200)).await;
        let began = cluster.world.now();
        let serve = async { (cluster.serves(third, healthy).await, cluster.world.now() - began).1 };
        join!(serve, async { (cluster.sleep(millis(600)).await, drop(listing)) }).0
    };
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.kill(coordinator);
        cluster.sleep(millis(300)).await;
        let actions = [far, healthy].map(list).map(Action::Append);
        within(millis(400), join!(cluster.run(third, &actions), write).1)
    };
    join!(doomed.send(cluster), meanwhile).1
}

pub fn far_apart(setup: &mut Setup) {
    super::crowds::prepare(setup);
    (setup.running, setup.shape.nodes, setup.network_latency) = (3, 3, millis(60));
}

/// Payments between two busy databases each hold the quieter one's lock for a round trip, in which hundreds of its
/// writes gather. All of those must pass before the next payment.
pub async fn a_backlog_of_payments_starves_no_busy_database(cluster: &Cluster) -> Step {
    let mut admin = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    for it in ["quieter", "the_busier"] {
        let create = format!("CREATE DATABASE {it}; CREATE TABLE {it}.books AS SELECT 0 AS entries");
        admin.query(&create).await.map_err(|_| Halt::Astray)?;
    }
    let (quieter, busier) =
        cluster.owner_of("quieter").zip(cluster.owner_of("the_busier")).ok_or(Halt::Astray)?;
    if quieter == busier {
        return Err(Halt::Astray);
    }
    let (ends, add) =
        (cluster.world.now() + secs(3), |it| format!("UPDATE {it}.books SET entries = entries + 1;"));
    let repeat = async |node, sql: String| {
        cluster.sleep(cluster.dice.up_to(millis(300))).await;
        let (mut connection, mut longest) = (cluster.log_in(node).await.ok()?, Duration::ZERO);
        while cluster.world.now() < ends {
            let began = cluster.world.now();
            let _ = connection.query(&sql).await;
            longest = longest.max(cluster.world.now() - began);
            cluster.world.sleep_until(began + millis(400)).await;
        }
        Some(longest)
    };
    let crowd = |clients, node, sql: String| join_all((0..clients).map(move |_| repeat(node, sql.clone())));
    let (waits, ..) = join!(
        crowd(500, quieter, add("quieter")),
        crowd(800, busier, add("the_busier")),
        crowd(20, busier, add("quieter") + &add("the_busier"))
    );
    within(secs(1), waits.into_iter().flatten().max().ok_or(Halt::Astray)?)
}
