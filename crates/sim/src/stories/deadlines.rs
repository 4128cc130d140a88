//! Who coordinates a payment, and how late it may be refused. A refusal comes within five seconds, however many
//! queues the time was spent in. A payment that has outlasted that deadline for a good reason is seen through.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::client::Failure;

use super::{
    Step,
    chains::within,
    locks::{send, set_long_work},
    tenants::{SLOW_ONE, create_tables},
};
use crate::{Cluster, Halt, Point, Verb, millis, secs};

const REFUSED_WITHIN: Duration = secs(5);

/// The owners of databases 0 and 1, and the third node.
fn owners(cluster: &Cluster) -> Step<[usize; 3]> {
    match [0, 1].map(|database| cluster.owner(database)) {
        [Some(first), Some(second)] if first != second => Ok([first, second, 3 - first - second]),
        _ => Err(Halt::Astray),
    }
}

fn payment(tables: &[String; 2], value: &str) -> String {
    tables.each_ref().map(|table| format!("INSERT INTO {table} VALUES ({value})")).join("; ")
}

async fn send_to(cluster: &Cluster, node: usize, sql: &str) -> Result<(), Failure> {
    cluster.log_in(node).await?.query(sql).await.map(drop)
}

fn must_commit(ended: Result<(), Failure>) -> Step {
    ended.map_err(|failure| Halt::Wrong(format!("a payment ended with {failure}")))
}

/// Writes to a table through `node` often enough to make its database warm.
async fn heat(cluster: &Cluster, node: usize, table: &str, lasts: Duration) {
    let write = async |number| {
        cluster.sleep(millis(10) * number).await;
        send_to(cluster, node, &format!("INSERT INTO {table} VALUES (0)")).await
    };
    join_all((0..lasts.div_duration_f64(millis(10)) as u32).map(write)).await;
}

/// Database 1 has to be taken over, and its pages fetched. Only then does its new owner hear that database 0 is busier.
pub async fn a_payment_that_is_slow_to_open_is_not_handed_back(cluster: &Cluster) -> Step {
    let (tables, [first, second, _]) = (create_tables(cluster).await?, owners(cluster)?);
    let fill = format!("INSERT INTO {} SELECT generate_series(1, 3000)", tables[1]);
    send(cluster, &fill).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(3)).await;
    let leases = cluster.traps.stall(Point::before(Verb::List, crate::leases_of("d1")));
    cluster.kill(second);
    cluster.join(second).await;
    let pay = async {
        cluster.sleep(secs(1)).await;
        send_to(cluster, second, &payment(&tables, "1")).await
    };
    let pages = cluster.traps.stall(Point::before(Verb::Get, "/pages/"));
    let release = async {
        cluster.sleep(secs(3)).await;
        drop(leases);
        cluster.sleep(millis(2300)).await;
        drop(pages);
    };
    let (paid, (), ()) = join!(pay, release, heat(cluster, first, &tables[0], secs(6)));
    must_commit(paid)
}

/// The gateway has given the busy database's owner up, and sends its payment to a node that would take over. The owner
/// is back before that happens, and must coordinate, or its backlog would hold its lock for a round trip each.
pub async fn a_stand_in_hands_its_payment_back(cluster: &Cluster) -> Step {
    let (tables, [owner, _, gateway]) = (create_tables(cluster).await?, owners(cluster)?);
    let life = cluster.incarnation(owner)?;
    heat(cluster, gateway, &tables[0], secs(2)).await;
    // A pause would have it replaced.
    let set_cut = |is_cut| cluster.wires.set_cut(owner, gateway, is_cut);
    set_cut(true);
    cluster.sleep(millis(3500)).await;
    let leases = cluster.traps.stall(Point::before(Verb::List, crate::leases_of("d0")));
    let mut coordinator = None;
    let watch = async {
        let reached = cluster.reach(&leases).await;
        set_cut(false);
        heat(cluster, owner, &tables[0], secs(2)).await;
        drop(leases);
        let is_in_doubt = async || {
            coordinator = cluster.status(owner).and_then(|it| Some(it.doubts.first()?.coordinator.clone()));
            coordinator.is_some()
        };
        cluster.expect(is_in_doubt).await.and(reached)
    };
    let sql = payment(&tables, "1");
    join!(send_to(cluster, gateway, &sql), watch).1?;
    (coordinator == Some(life))
        .then_some(())
        .ok_or(Halt::Wrong("a stand-in coordinated a busy database".into()))
}

/// A node that is short of processors can be silent for some tenths of a second. One is, just as a slow payment is ready.
pub async fn a_slow_payment_outlasts_a_silence(cluster: &Cluster) -> Step {
    let (tables, [first, second, _]) = (create_tables(cluster).await?, owners(cluster)?);
    set_long_work(cluster, second, secs(6));
    let sql = format!("INSERT INTO {} VALUES (1); INSERT INTO {} VALUES ({SLOW_ONE})", tables[0], tables[1]);
    let starve = async {
        cluster.sleep(millis(5700) + cluster.dice.up_to(millis(300))).await;
        cluster.pause(first);
        cluster.sleep(millis(600) + cluster.dice.up_to(millis(600))).await;
        cluster.wake(first);
    };
    let (paid, ()) = join!(send_to(cluster, second, &sql), starve);
    set_long_work(cluster, second, Duration::ZERO);
    must_commit(paid)
}

/// A write waits for its database's takeover, and then for a thread, all of which are taken.
pub async fn the_waits_before_a_refusal_share_one_deadline(cluster: &Cluster) -> Step {
    let (tables, [_, second, gateway]) = (create_tables(cluster).await?, owners(cluster)?);
    let leases = cluster.traps.stall(Point::before(Verb::List, crate::leases_of("d1")));
    cluster.kill(second);
    cluster.machines().for_each(|node| set_long_work(cluster, node, secs(8)));
    let write = format!("INSERT INTO {} VALUES ({SLOW_ONE})", tables[1]);
    let refusal_after = async |_| {
        let began = cluster.world.now();
        send_to(cluster, gateway, &write).await.err().map(|_| cluster.world.now() - began)
    };
    let release = async {
        cluster.sleep(secs(3)).await;
        drop(leases);
        cluster.sleep(secs(2)).await;
        cluster.machines().for_each(|node| set_long_work(cluster, node, Duration::ZERO));
    };
    let (refusals, ()) = join!(join_all((0..12).map(refusal_after)), release);
    within(REFUSED_WITHIN, refusals.into_iter().flatten().max().ok_or(Halt::Astray)?)
}
