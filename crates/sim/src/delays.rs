//! A storm in which several kinds of request are held up at all times, and deposed owners are kept
//! from the news. The plain storm seldom has two delays at once, and the rules for deleting only
//! matter when there are.

use futures::future::join_all;
use host::Instant;

use crate::{Cluster, Halt, Point, Setup, Side, Verb, millis, secs, storm::recovery_point};

/// Nodes enough to succeed each other, which collect often enough to get in each other's way.
pub fn prepare(setup: &mut Setup) {
    setup.shape.nodes = setup.shape.nodes.max(3);
    (setup.running, setup.shape.databases) = (setup.shape.nodes, setup.shape.databases.min(3));
    setup.shape.pause = setup.shape.pause.clamp(millis(60), millis(250));
    (setup.pages, setup.cache_bytes) = (pages::Tuning::tiny(), 48 << 10);
    let (node, soon) = (&mut setup.node, millis(400));
    node.protocol.compact_every = node.protocol.compact_every.min(soon);
    node.protocol.trim_every = node.protocol.trim_every.min(soon);
    node.clean_up_after = node.clean_up_after.min(soon);
    node.snapshot_after = node.snapshot_after.min(secs(1));
}

pub async fn storm_of_delays(cluster: &Cluster) -> Result<(), Halt> {
    let Cluster { dice, traps, wires, .. } = cluster;
    let end = cluster.world.now() + cluster.setup.storm.clamp(secs(5), secs(10));
    let (anyone, a_while) = (|| dice.within(cluster.machines()), || millis(200) + dice.up_to(secs(3)));
    let stall = async || {
        let _trap = traps.stall(Point { node: dice.chance(0.7).then(anyone), ..collection_point(cluster) });
        cluster.sleep(a_while()).await;
    };
    let cut = async || {
        let (from, to) = (anyone(), anyone());
        wires.set_cut(from, to, true);
        cluster.sleep(dice.up_to(millis(450))).await;
        wires.set_cut(from, to, false);
        cluster.sleep(dice.up_to(millis(600))).await;
    };
    let replace = async || {
        cluster.sleep(a_while() / 2).await;
        let node = cluster.owner(0).unwrap_or_else(anyone);
        match dice.within(0..5) {
            0 => cluster.kill(node),
            1 => drop(cluster.world.timeout(secs(35), cluster.shut_down(node)).await),
            _ => {
                let snapshots = traps.stall(Point::before(Verb::Create, "/image/").by(node));
                cluster.sleep(dice.up_to(millis(600))).await;
                let news = [Point::before(Verb::List, "nodes/"), Point::after(Verb::Create, "/log/")];
                let _ignorance = news.map(|point| traps.stall(point.by(node)));
                cluster.denounce(node);
                cluster.sleep(a_while() / 2).await;
                drop(snapshots);
                cluster.sleep(a_while() / 3).await;
                cluster.wake(node);
            }
        }
        cluster.machines().for_each(|node| cluster.start(node));
    };
    cluster.workload.start();
    let stalls = join_all((0..dice.within(1..6)).map(|_| until(cluster, end, &stall)));
    futures::join!(stalls, until(cluster, end, &cut), until(cluster, end, &replace));
    Ok(())
}

pub async fn until(cluster: &Cluster, end: Instant, fault: &impl AsyncFn()) {
    while cluster.world.now() < end {
        fault().await;
    }
}

/// A step of recovering, or of replacing what recovery reads.
fn collection_point(cluster: &Cluster) -> Point {
    let dice = &cluster.dice;
    let (verb, about) = match dice.within(0..4) {
        0 => (Verb::Create, dice.pick(&["/image/", "/decision/", "/decision/"])),
        1 => dice.pick(&[(Verb::Get, "/pages/"), (Verb::Delete, "/db/"), (Verb::Delete, "/log/")]),
        _ => return recovery_point(cluster),
    };
    Point { side: dice.pick(&[Side::Before, Side::After]), ..Point::before(verb, about) }
}
