//! A storm in which payments are aborted all the time, while others hold their locks for long.
//! The plain storm seldom rewinds a shard under a lock, where a part must run a second time.

use futures::future::join_all;

use crate::{Cluster, Halt, Point, Setup, Verb, delays::until, millis, secs};

pub fn prepare(setup: &mut Setup) {
    (setup.running, setup.shape.nodes, setup.shape.databases) = (4, 4, 6);
    (setup.shape.clients, setup.shape.pause) = (24, millis(2));
    setup.network_latency = millis(40);
}

pub async fn storm_of_aborts(cluster: &Cluster) -> Result<(), Halt> {
    let Cluster { dice, traps, wires, .. } = cluster;
    let (end, anyone) = (cluster.world.now() + secs(6), || dice.within(cluster.machines()));
    let lose_votes = async || {
        cluster.sleep(dice.up_to(millis(400))).await;
        wires.reset(anyone(), anyone());
    };
    let hold_up = async || {
        // One hung decision would be overtaken by the next.
        let _trap = match dice.pick(&["/decision/", "/log/"]) {
            "/log/" => traps.stall_one_key(Point::before(Verb::Create, "/log/").by(anyone())),
            about => traps.stall(Point::before(Verb::Create, about).by(anyone())),
        };
        cluster.sleep(dice.up_to(millis(1200))).await;
    };
    cluster.workload.start();
    let hold_ups = join_all((0..dice.within(0..3)).map(|_| until(cluster, end, &hold_up)));
    futures::join!(hold_ups, until(cluster, end, &lose_votes));
    Ok(())
}
