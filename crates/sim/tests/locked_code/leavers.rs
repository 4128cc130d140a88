//! Locks, and those who wait for them, when a node is told to stop.

use std::cell::Cell;

use futures::{future::join_all, join};
use sim::{Cluster, Point, Verb};

use super::{Client, JOBS, LOCK, NEXT_JOB, SECOND, SET_TO_500, ask, on_three_nodes, two_after};
use crate::one_node::{on_the_first_of, with_bucket};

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

/// Two connections to a node that stays, and the number of the one that owns their database.
async fn beside_the_owner(cluster: &Cluster, set_up: &str) -> (Client, Client, usize) {
    two_after(cluster, set_up).await;
    let owner = cluster.owner_of("shop").unwrap();
    (Client::new(cluster, owner + 1).await, Client::new(cluster, owner + 1).await, owner)
}

#[test]
fn a_waiter_outlasts_several_moves_of_its_database() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut waiter, owner) = beside_the_owner(cluster, "").await;
        assert_eq!(holder.say(LOCK).await, "100");
        assert_eq!(waiter.say("BEGIN; INSERT INTO noise VALUES (1) RETURNING n").await, "1");
        let restart = async {
            for _ in 0..2 {
                cluster.sleep(SECOND).await;
                cluster.shut_down(owner).await;
                cluster.sleep(SECOND).await;
                cluster.join(owner).await;
                assert!(cluster.until(60 * SECOND, async || cluster.owner_of("shop") == Some(owner)).await);
            }
            cluster.sleep(SECOND).await;
            holder.say(SET_TO_500).await
        };
        waiter.say("SET LOCAL statement_timeout = 0").await;
        assert_eq!(
            join!(waiter.say("SELECT cents FROM balance FOR UPDATE"), restart),
            ("500".into(), "".into())
        );
    });
}

#[test]
fn a_step_that_draws_for_the_row_that_it_changes_outlasts_a_handover() {
    let deposit = "WITH paid AS (UPDATE accounts SET cents = cents + 1 WHERE id = $ RETURNING cents)
        INSERT INTO entries SELECT cents FROM paid";
    on_three_nodes(async |cluster| {
        let set_up = "CREATE TABLE accounts (id int PRIMARY KEY, cents int); CREATE TABLE entries (cents int, id serial);
            INSERT INTO accounts SELECT generate_series(0, 199), 0";
        let (.., owner) = beside_the_owner(cluster, set_up).await;
        let is_over = Cell::new(false);
        let work = async |number: usize| {
            let mut client = Client::new(cluster, owner + 1).await;
            while !is_over.get() {
                let deposits = (0..20).map(|row| deposit.replace('$', &(20 * number + row).to_string()));
                for sql in ["BEGIN".to_owned()].into_iter().chain(deposits).chain(["COMMIT".to_owned()]) {
                    assert_eq!(client.say(&sql).await, "", "{sql}");
                }
            }
        };
        let restart = async {
            cluster.sleep(SECOND).await;
            cluster.shut_down(owner).await;
            cluster.sleep(SECOND).await;
            is_over.set(true);
        };
        join!(join_all((0..10).map(work)), restart);
    });
}

#[test]
fn a_leaving_node_sends_on_those_who_wait_for_a_row() {
    // On so quick a bucket, a node can be gone before a waiter looks again.
    with_bucket("1-2ms".parse().unwrap(), Default::default(), 3, Default::default(), async |cluster| {
        join!(cluster.join(1), cluster.join(2));
        cluster.sleep(30 * SECOND).await;
        let (mut holder, _, owner) = beside_the_owner(cluster, "").await;
        assert_eq!(holder.say(LOCK).await, "100");
        let wait = async |number: u32| {
            let mut waiter = Client::new(cluster, owner + 1).await;
            cluster.sleep(number * SECOND / 77).await;
            let steps: &[&str] = if number.is_multiple_of(2) {
                &["UPDATE balance SET cents = 500"]
            } else {
                &[LOCK, "COMMIT"]
            };
            for sql in steps {
                assert_eq!(waiter.0.query(sql).await.err().map(|failure| failure.to_string()), None, "{sql}");
            }
        };
        let leave = async {
            cluster.sleep(SECOND).await;
            cluster.shut_down(owner).await;
            cluster.sleep(SECOND).await;
            holder.say(SET_TO_500).await
        };
        assert_eq!(join!(join_all((0..10).map(wait)), leave).1, "");
    });
}
