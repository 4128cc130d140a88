//! FOR UPDATE and its kin, between the connections of a calm cluster.

mod locked_code;
#[allow(dead_code)]
mod one_node;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures::{future::join_all, join};
use lab::client::Connection;
use one_node::{SECOND, ask, on_the_first_of};
use sim::Cluster;

struct Client(Connection<Box<dyn host::Stream>>);

impl Client {
    async fn new(cluster: &Cluster, number: usize) -> Self {
        Self(cluster.log_in_to(number % 3, "shop").await.unwrap())
    }

    /// The first field of the last answer's rows, or the error's code.
    async fn say(&mut self, sql: &str) -> String {
        match self.0.query(sql).await {
            Ok(answers) => answers.last().unwrap().rows.iter().filter_map(|row| row.text(0)).collect(),
            Err(failure) => failure.code().unwrap().into(),
        }
    }
}

fn on_three_nodes(story: impl AsyncFnOnce(&Cluster)) {
    on_the_first_of(3, 60 * SECOND, async |cluster| {
        join!(cluster.join(1), cluster.join(2));
        // Only databases that are in use move to their new homes.
        for _ in 0..30 {
            ask(cluster, "TABLE shop.balance; TABLE mill.balance").await;
            cluster.sleep(SECOND).await;
        }
        story(cluster).await;
    });
}

const LOCK: &str = "BEGIN; SELECT cents FROM balance FOR UPDATE";

#[test]
fn sixteen_workers_do_each_job_once() {
    for (reads, least) in [("confirmed", 120), ("leased", 180)] {
        on_three_nodes(async |cluster| {
            let create = "CREATE TABLE shop.jobs (id int PRIMARY KEY); INSERT INTO shop.jobs SELECT generate_series(1, 9999)";
            assert_eq!(ask(cluster, create).await, "");
            let (done, end) = (RefCell::new(BTreeSet::new()), cluster.world.now() + 10 * SECOND);
            let work = async |number| {
                let mut worker = Client::new(cluster, number).await;
                worker.say(&format!("SET bucketbound.reads = {reads}")).await;
                while cluster.world.now() < end {
                    let job = worker
                        .say("BEGIN; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
                        .await;
                    assert!(done.borrow_mut().insert(job.clone()), "{job} was given out twice");
                    // A job that comes to stand before the others must not disturb those who have theirs.
                    let urgent = format!("INSERT INTO jobs SELECT -({job}) WHERE {job} % 10 = 1");
                    assert_eq!(worker.say(&format!("DELETE FROM jobs WHERE id = {job}; {urgent}")).await, "");
                    assert_eq!(worker.say("COMMIT").await, "");
                }
            };
            join_all((0..16).map(work)).await;
            println!("{} jobs a second with {reads} reads", done.borrow().len() / 10);
            assert!(done.borrow().len() / 10 >= least);
        });
    }
}

#[test]
fn waiters_are_served_in_order_at_one_commit_for_each_round_trip() {
    on_three_nodes(async |cluster| {
        let clients = join_all((0..32).map(|number| Client::new(cluster, number))).await;
        let (began, may_start) = (Cell::new(cluster.world.now()), Cell::new(0));
        // Sending first is not arriving first, so each starts only once the one before it is seen in the queue.
        let line_up = async || {
            const WAITING: &str = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
            for number in 1..32 {
                may_start.set(number);
                assert!(
                    cluster.until(SECOND, async || ask(cluster, WAITING).await == number.to_string()).await
                );
            }
            began.set(cluster.world.now());
        };
        let next_to_ask = Cell::new(100);
        let count = async |(number, mut client): (usize, Client)| {
            while may_start.get() < number {
                cluster.sleep(SECOND / 50).await;
            }
            for round in 0..3 {
                let cents = 100 + 32 * round + number;
                // Two commits can be acknowledged together, and their clients must still come back in turn.
                while next_to_ask.get() < cents {
                    cluster.sleep(SECOND / 100).await;
                }
                cluster.sleep(SECOND / 50).await;
                next_to_ask.set(cents + 1);
                assert_eq!(client.say(LOCK).await, cents.to_string());
                if cents == 100 {
                    line_up().await;
                }
                assert_eq!(client.say(&format!("UPDATE balance SET cents = {}", cents + 1)).await, "");
                assert_eq!(client.say("COMMIT").await, "");
            }
        };
        join_all(clients.into_iter().enumerate().map(count)).await;
        let rate = 96.0 / (cluster.world.now() - began.get()).as_secs_f64();
        println!("{rate:.1} commits a second");
        assert!(rate > 11.0);
    });
}

#[test]
fn a_deadlock_fails_only_the_last_to_wait_for_a_row() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = (Client::new(cluster, 1).await, Client::new(cluster, 2).await);
        first.say("CREATE TABLE other (a int)").await;
        for other in
            ["LOCK other", "SELECT FROM mill.public.balance FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"]
        {
            assert_eq!(first.say(LOCK).await, "100");
            assert_eq!(second.say(&format!("BEGIN; {other}")).await, "");
            let later = async {
                cluster.sleep(3 * SECOND).await;
                second.say("UPDATE balance SET cents = 0").await
            };
            assert_eq!(join!(first.say(other), later), ("".into(), "40P01".into()), "{other}");
            join!(first.say("COMMIT"), second.say("ROLLBACK"));
        }
    });
}

#[test]
fn whole_transactions_wait_for_as_long_as_it_takes_and_are_seen_to() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut waiter) = (Client::new(cluster, 1).await, Client::new(cluster, 2).await);
        let expected = format!("transactionid{{{}}}", holder.say("SELECT pg_backend_pid()").await);
        for sql in [
            "SELECT cents + 1 FROM balance FOR SHARE",
            "UPDATE balance SET cents = cents + 1 RETURNING cents",
            "UPDATE mill.public.balance SET cents = cents - 1; UPDATE balance SET cents = cents + 1 RETURNING cents",
        ] {
            let cents: u32 = holder.say(LOCK).await.parse().unwrap();
            let hold = async {
                cluster.sleep(20 * SECOND).await;
                let waits = "SELECT wait_event || pg_blocking_pids(pid)::text FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
                assert_eq!(ask(cluster, waits).await, expected);
                assert_eq!(
                    ask(cluster, "UPDATE mill.balance SET cents = 5; TABLE shop.balance").await,
                    cents.to_string()
                );
                holder.say("UPDATE balance SET cents = cents * 2; COMMIT").await
            };
            assert_eq!(join!(waiter.say(sql), hold), ((cents * 2 + 1).to_string(), "".into()), "{sql}");
        }
    });
}

#[test]
fn a_waiter_that_gives_up_leaves_the_queue_and_an_idle_holder_is_ended() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut waiter) = (Client::new(cluster, 1).await, Client::new(cluster, 2).await);
        holder.say(&format!("SET idle_in_transaction_session_timeout = '5s'; {LOCK}")).await;
        waiter.say("BEGIN; TABLE balance; SAVEPOINT s").await;
        for (setting, code) in [("statement_timeout", "57014"), ("lock_timeout", "55P03")] {
            assert_eq!(waiter.say(&format!("SET LOCAL {setting} = '1s'; DELETE FROM balance")).await, code);
            waiter.say("ROLLBACK TO s").await;
        }
        assert_eq!(Client::new(cluster, 0).await.say(LOCK).await, "100");
    });
}

#[test]
fn every_way_to_claim_a_row_locks_it() {
    on_three_nodes(async |cluster| {
        const FREE: &str = "SELECT cents FROM balance FOR UPDATE SKIP LOCKED";
        let (mut first, mut second) = (Client::new(cluster, 1).await, Client::new(cluster, 1).await);
        assert_eq!(
            first.say(&format!("CREATE VIEW free AS {FREE}; CREATE VIEW plain AS TABLE balance")).await,
            ""
        );
        let function = "CREATE FUNCTION claim(OUT found_cents int) LANGUAGE plpgsql AS $$ BEGIN @ INTO found_cents; END $$";
        assert_eq!(first.say(&function.replace('@', FREE)).await, "");
        for claim in [
            "SELECT claim()",
            "DO $$ BEGIN EXECUTE '@'; END $$",
            "TABLE free",
            "TABLE plain FOR UPDATE",
            "TABLE plain FOR UPDATE SKIP LOCKED",
            "SELECT FROM (TABLE plain) x, generate_series(1, 2) FOR KEY SHARE",
            "CREATE TEMP TABLE batch AS @",
            "DECLARE c CURSOR FOR @",
            "SELECT EXISTS (@)",
            "SELECT count(*) FROM (@) x",
        ] {
            first.say(&format!("BEGIN; {}", claim.replace('@', FREE))).await;
            assert_eq!(second.say(FREE).await, "", "{claim}");
            first.say("ROLLBACK").await;
            assert_eq!(second.say(FREE).await, "100");
        }
    });
}

#[test]
fn a_worker_that_has_given_a_job_back_commits_its_next() {
    on_three_nodes(async |cluster| {
        let claim = |after| {
            format!("SELECT id FROM jobs WHERE id > {after} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
        };
        let (mut first, mut second) = (Client::new(cluster, 1).await, Client::new(cluster, 2).await);
        first.say("CREATE TABLE jobs AS SELECT generate_series(1, 3) AS id").await;
        assert_eq!(first.say(&format!("BEGIN; SAVEPOINT s; {}", claim(0))).await, "1");
        assert_eq!(first.say(&format!("ROLLBACK TO s; {}", claim(1))).await, "2");
        assert_eq!(second.say("SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT").await, "1");
        let work = format!("DELETE FROM jobs WHERE id = ({}) RETURNING id", claim(0));
        assert_eq!(second.say(&work).await, "3");
        assert_eq!(first.say("DELETE FROM jobs WHERE id = 2; COMMIT").await, "");
        assert_eq!(second.say(&work).await, "1");
    });
}

#[test]
fn pg_locks_shows_what_is_held_and_wanted_on_all_nodes() {
    on_three_nodes(async |cluster| {
        let mut clients = join_all((0..3).map(|number| Client::new(cluster, number))).await;
        let [watcher, holder, waiter] = &mut clients[..] else { unreachable!() };
        for (lock, held, wanted) in [
            (
                "SELECT FROM balance FOR UPDATE",
                "relation RowShareLock balance;transactionid ExclusiveLock;",
                "transactionid ShareLock;",
            ),
            (
                "LOCK balance",
                "relation AccessExclusiveLock balance;",
                "relation AccessExclusiveLock balance;",
            ),
            (
                "SELECT pg_advisory_xact_lock(-2)",
                "advisory ExclusiveLock 4294967295 4294967294 1;",
                "advisory ExclusiveLock 4294967295 4294967294 1;",
            ),
        ] {
            let process = holder.say(&format!("BEGIN; {lock}; SELECT pg_backend_pid()")).await;
            let watch = async {
                cluster.sleep(SECOND).await;
                let list = "SELECT concat_ws(' ', locktype, mode, relation::regclass, classid, objid, objsubid) || ';' FROM pg_locks";
                assert_eq!(
                    watcher
                        .say(&format!(
                            "{list} WHERE granted AND pid = {process} AND locktype <> 'virtualxid' ORDER BY 1"
                        ))
                        .await,
                    held
                );
                let here = "database = (SELECT oid FROM pg_database WHERE datname = current_database())";
                let waiting = format!(
                    "{list}, balance WHERE NOT granted AND waitstart IS NOT NULL AND coalesce({here}, true)"
                );
                assert_eq!(watcher.say(&waiting).await, wanted);
                let blocker = "SELECT pid FROM pg_locks h JOIN pg_stat_activity USING (pid) WHERE granted AND EXISTS (SELECT FROM pg_locks w \
                    WHERE NOT granted AND w.locktype = h.locktype AND w.transactionid IS NOT DISTINCT FROM h.transactionid)";
                assert_eq!(ask(cluster, blocker).await, process);
                holder.say("COMMIT").await
            };
            assert_eq!(
                join!(async { waiter.say(&format!("BEGIN; {lock}; COMMIT")).await }, watch),
                ("".into(), "".into())
            );
            cluster.sleep(SECOND).await;
            assert_eq!(watcher.say("SELECT locktype FROM pg_locks").await, "virtualxid");
        }
        holder.say("BEGIN; LOCK balance; SELECT pg_advisory_lock(20000)").await;
        let found = "SELECT count(*) FROM pg_locks WHERE relation = 'shop.balance'::regclass OR objid::text = '20000'";
        assert_eq!(ask(cluster, found).await, "2");
    });
}
