//! Plain requests that meet trouble in a batch, or while their replies wait in a group.

#[allow(dead_code)]
mod one_node;

use std::time::Duration;

use futures::{future::join_all, join};
use lab::client::{Connection, Failure};
use one_node::{SECOND, ask, with_tuning};
use sim::Cluster;
use tokio::io::AsyncWriteExt;

const ADD: &str = "UPDATE shop.balance SET cents = cents + 1";
const READ: &str = "SELECT cents FROM shop.balance";

type Client = Connection<Box<dyn host::Stream>>;

/// The story is given the owner of `shop`, and the other node. Each batch of writes is in a queue for `delay`.
fn on_two_nodes(delay: Duration, story: impl AsyncFnOnce(&Cluster, usize, usize)) {
    let tuning = node::Tuning { lane_delay: delay, ..Default::default() };
    with_tuning(Default::default(), 2, tuning, async |cluster| {
        cluster.join(1).await;
        for _ in 0..30 {
            ask(cluster, READ).await;
            cluster.sleep(SECOND).await;
        }
        let owner = cluster.owner_of("shop").unwrap();
        story(cluster, owner, 1 - owner).await;
    });
}

/// The first field of the last answer's rows, or the error's code.
async fn say(client: &mut Client, sql: &str) -> String {
    match client.query(sql).await {
        Ok(answers) => answers.last().unwrap().rows.iter().filter_map(|row| row.text(0)).collect(),
        Err(Failure::Unknown(_)) if !client.is_broken() => "40003".into(),
        Err(failure) => failure.code().map_or_else(|| failure.to_string(), Into::into),
    }
}

/// Cancels a statement so long after it was sent.
async fn cancel(cluster: &Cluster, node: usize, client: &mut Client, sql: &str, after: Duration) -> String {
    let (request, began) = (client.cancel_request(), cluster.world.now());
    let cancel = async {
        cluster.sleep(after).await;
        let mut stream = cluster.connect(node).unwrap();
        stream.write_all(&request).await.unwrap();
        stream
    };
    let heard = join!(say(client, sql), cancel).0;
    assert!(cluster.world.now() - began < after + SECOND, "it was left to its timeout");
    heard
}

#[test]
fn a_write_whose_link_is_lost_is_unknown_and_a_read_is_sent_again() {
    on_two_nodes(Duration::ZERO, async |cluster, owner, gateway| {
        let client = &mut cluster.log_in(gateway).await.unwrap();
        for (sql, expected) in [(ADD, "40003"), (READ, "101")] {
            let reset = async {
                cluster.sleep(SECOND / 60).await;
                cluster.wires.reset(owner, gateway);
            };
            assert_eq!(join!(say(client, sql), reset).0, expected);
            cluster.sleep(SECOND).await;
        }
        assert_eq!(ask(cluster, READ).await, "101");
    });
}

#[test]
fn a_cancel_or_a_timeout_reaches_a_write_in_its_batch() {
    on_two_nodes(SECOND * 2 / 5, async |cluster, owner, gateway| {
        for node in [owner, gateway] {
            let client = &mut cluster.log_in(node).await.unwrap();
            assert_eq!(cancel(cluster, node, client, ADD, SECOND / 4).await, "57014");
            assert_eq!(say(client, "SET statement_timeout = 250").await, "");
            assert_eq!(say(client, ADD).await, "57014");
            assert_eq!(say(client, "RESET statement_timeout").await, "");
            assert_eq!(say(client, READ).await, "100");
        }
    });
}

/// Its client has heard of an unknown outcome, and may have written the row again since.
#[test]
fn a_write_does_not_leave_its_batch_once_its_link_is_lost() {
    on_two_nodes(SECOND * 2 / 5, async |cluster, owner, gateway| {
        let client = &mut cluster.log_in(gateway).await.unwrap();
        let reset = async {
            cluster.sleep(SECOND / 4).await;
            cluster.wires.reset(owner, gateway);
        };
        assert_eq!(join!(say(client, ADD), reset).0, "40003");
        cluster.sleep(2 * SECOND).await;
        assert_eq!(ask(cluster, READ).await, "100");
    });
}

#[test]
fn a_write_of_a_batch_waits_for_a_locked_row_and_holds_up_no_other() {
    on_two_nodes(Duration::ZERO, async |cluster, owner, gateway| {
        let (holder, waiter) =
            (&mut cluster.log_in(owner).await.unwrap(), &mut cluster.log_in(gateway).await.unwrap());
        let other = &mut cluster.log_in(gateway).await.unwrap();
        assert_eq!(say(other, "CREATE TABLE shop.notes (n int)").await, "");
        assert_eq!(say(holder, "BEGIN; SELECT cents FROM shop.balance FOR UPDATE").await, "100");
        assert_eq!(cancel(cluster, gateway, waiter, ADD, SECOND).await, "57014");
        let meanwhile = async {
            assert_eq!(say(other, "INSERT INTO shop.notes VALUES (1)").await, "");
            assert_eq!(say(holder, "UPDATE shop.balance SET cents = 200; COMMIT").await, "");
        };
        let add = format!("{ADD} RETURNING cents");
        assert_eq!(join!(say(waiter, &add), meanwhile).0, "201");
    });
}

#[test]
fn statistics_see_replies_that_their_session_never_did() {
    const TOTALS: &str = "SELECT format('%s %s %s', xact_commit, tup_updated, tup_returned) FROM pg_stat_database WHERE datname = 'mill'";
    const STATES: &str = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'TABLE mill%' AND state = 'idle' AND xact_start IS NULL";
    on_two_nodes(Duration::ZERO, async |cluster, _, _| {
        let totals = async || {
            Vec::from_iter(ask(cluster, TOTALS).await.split(' ').map(|it| it.parse::<u64>().unwrap()))
        };
        let before = totals().await;
        let work = async |number: usize| {
            let mut client = cluster.log_in(number % 2).await.unwrap();
            assert_eq!(say(&mut client, &ADD.replace("shop", "mill")).await, "");
            say(&mut client, "TABLE mill.balance").await;
            client
        };
        let _clients = join_all((0..100).map(work)).await;
        assert_eq!(ask(cluster, STATES).await, "100");
        assert_eq!(totals().await, [before[0] + 200, before[1] + 100, before[2] + 100]);
        assert_eq!(ask(cluster, "TABLE mill.balance").await, "200");
    });
}

/// Transactions take no time here, so only their number can put the node behind.
#[test]
fn admission_counts_the_transactions_of_batches() {
    let (admission, host) = (host::Admission::default(), sim::Executor::new(1).world().host());
    let batches = Vec::from_iter((0..100).map(|_| admission.queue(12)));
    assert!(!admission.is_open(&host, host::Stage::Shards));
    drop(batches);
    assert!(admission.is_open(&host, host::Stage::Shards));
}
