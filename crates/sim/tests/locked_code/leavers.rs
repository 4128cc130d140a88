//! Locks on databases that are on their way to a node when it is told to stop.

use futures::join;
use sim::{Point, Verb};

use super::{Client, JOBS, NEXT_JOB, SECOND, ask};
use crate::one_node::on_the_first_of;

/// A node joins, and is stopped once a request has come to this point. All such requests are held up for so long.
fn stop_a_newcomer_at(point: impl Fn() -> Point, delays_in_tenths: &[u32]) {
    for &tenths in delays_in_tenths {
        on_the_first_of(2, 60 * SECOND, async |cluster| {
            let session = async |name: &str| Client(cluster.log_in_to(0, name).await.unwrap());
            let mut workers = Vec::new();
            for name in (0..12).map(|n| format!("m{n}")) {
                assert_eq!(ask(cluster, &format!("CREATE DATABASE {name}")).await, "");
                let mut worker = session(&name).await;
                assert_eq!(worker.say(&format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await, "");
                assert_eq!(worker.say(&format!("BEGIN; {NEXT_JOB}")).await, "1");
                workers.push((name, worker));
            }
            let stall = cluster.traps.stall(point());
            cluster.join(1).await;
            stall.sprung().await;
            let began = cluster.world.now();
            join!(cluster.shut_down(1), async move {
                cluster.sleep(tenths * SECOND / 10).await;
                drop(stall);
            });
            assert!(cluster.world.now() - began < tenths * SECOND / 10 + 3 * SECOND, "it stayed too long");
            cluster.sleep(2 * SECOND).await;
            for (name, mut worker) in workers {
                assert_eq!(session(&name).await.say(NEXT_JOB).await, "", "{name}, after {tenths} tenths");
                assert_eq!(worker.say("DELETE FROM jobs RETURNING id").await, "1");
                assert_eq!(worker.say("COMMIT").await, "");
            }
        });
    }
}

#[test]
fn a_leaving_node_passes_on_the_locks_that_were_on_their_way_to_it() {
    stop_a_newcomer_at(|| Point::before(Verb::Create, "/lease/").by(0), &[0, 1, 5, 20, 50]);
}

#[test]
fn a_leaving_node_passes_on_the_locks_of_databases_that_it_has_yet_to_open() {
    stop_a_newcomer_at(|| Point::before(Verb::Get, "/db/m").by(1), &[0, 5, 60]);
}
