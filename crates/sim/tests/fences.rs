//! Fences around an upgrade, and for a log that cannot be read. The active format is the process's, so these take turns.

#[allow(dead_code)]
mod one_node;

use std::time::Duration;

use bucket::{Bucket, FORMAT_KEY, envelope, format};
use one_node::{SECOND, ask, on_the_first_of};
use parking_lot::Mutex;
use protocol::ShardId;
use sim::{Cluster, Point, Trap, Verb};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const WITHDRAWAL: &str = "UPDATE shop.balance SET cents = 70";

/// Node 0 owns `shop`, and has read it. Nodes 1 and 2 have yet to start.
fn in_format(active: u8, story: impl AsyncFnOnce(&Cluster)) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    format::begin_with_the_oldest();
    on_the_first_of(3, 3600 * SECOND, async |cluster| {
        hear_of(cluster, active).await;
        for _ in 0..3 {
            assert_eq!(ask(cluster, BALANCE).await, "100");
            cluster.sleep(SECOND).await;
        }
        assert_eq!(checks(cluster) > 0, active >= 14);
        story(cluster).await;
    });
}

async fn hear_of(cluster: &Cluster, active: u8) {
    cluster.bucket.replace(FORMAT_KEY, envelope::empty(active));
    let process = cluster.executor.world();
    assert_eq!(
        Bucket::new(process.host(), cluster.bucket.store(0, &process)).follow_format().await,
        Ok(active)
    );
}

fn checks(cluster: &Cluster) -> u64 {
    cluster.bucket.census().get(&(Verb::Get, "/fence/")).copied().unwrap_or(0)
}

/// The others give node 0 up. It hears nothing of that, from them or from its log, until the result is dropped.
async fn depose(cluster: &Cluster) -> [Trap; 2] {
    let news = [(Verb::List, "nodes/"), (Verb::Create, "/log/")];
    let ignorance = news.map(|(verb, about)| cluster.traps.stall(Point::before(verb, about).by(0)));
    cluster.process(0, |process| process.set_clock_speed(2));
    cluster.denounce(0);
    futures::join!(cluster.join(1), cluster.join(2));
    ignorance
}

async fn commit_elsewhere(cluster: &Cluster, sql: &str) {
    let commits = async || async { cluster.log_in(1).await?.query(sql).await }.await.is_ok();
    assert!(cluster.until(60 * SECOND, commits).await, "{sql} never commits");
}

async fn expect_no_old_balance(cluster: &Cluster) {
    for _ in 0..3 {
        let read = async { cluster.log_in(0).await?.query(BALANCE).await };
        if let Some(Ok(answers)) = cluster.world.timeout(Duration::from_secs(3), read).await {
            assert_ne!(answers[0].rows[0].integer(0), Some(100), "the read is stale");
        }
    }
}

#[test]
fn no_fence_is_stored_or_asked_for_before_an_upgrade() {
    in_format(13, async |cluster| {
        let _ignorance = depose(cluster).await;
        commit_elsewhere(cluster, WITHDRAWAL).await;
        expect_no_old_balance(cluster).await;
        assert_eq!((cluster.bucket.keys("/fence/"), checks(cluster)), (vec![], 0));
    });
}

#[test]
fn an_owner_that_was_sealed_before_an_upgrade_wakes_after_it() {
    in_format(13, async |cluster| {
        let _ignorance = depose(cluster).await;
        commit_elsewhere(cluster, WITHDRAWAL).await;
        hear_of(cluster, 14).await;
        expect_no_old_balance(cluster).await;
    });
}

#[test]
fn an_owner_hears_of_an_upgrade_before_its_sealer() {
    for has_lost_format in [false, true] {
        in_format(14, async |cluster| {
            let _ignorance = depose(cluster).await;
            format::begin_with_the_oldest();
            if has_lost_format {
                cluster.bucket.replace(FORMAT_KEY, envelope::empty(13));
                cluster.bucket.replace("nodes/upgrade-14", envelope::wrap(&()));
            }
            commit_elsewhere(cluster, WITHDRAWAL).await;
            expect_no_old_balance(cluster).await;
        });
    }
}

/// Leaves `shop` in a group that node 1 or 2 has claimed without recovering the log of node 0.
async fn claim_past_a_damaged_log(cluster: &Cluster) -> [Trap; 2] {
    let points = format!("/truncation/{}/", cluster.status(0).unwrap().incarnation);
    assert!(cluster.until(600 * SECOND, async || !cluster.bucket.keys(&points).is_empty()).await);
    cluster.sleep(10 * SECOND).await;
    cluster.bucket.keys(&points).iter().for_each(|key| cluster.bucket.plant(key));
    assert_eq!(ask(cluster, BALANCE).await, "100");
    cluster.sleep(SECOND).await;
    let ignorance = depose(cluster).await;
    let group = |name: &str| ShardId(name.into()).group();
    let neighbour =
        (0..).map(|number| format!("n{number}")).find(|name| group(name) == group("shop")).unwrap();
    commit_elsewhere(cluster, &format!("CREATE DATABASE {neighbour}")).await;
    ignorance
}

#[test]
fn a_log_that_cannot_be_read_gets_a_fence() {
    in_format(14, async |cluster| {
        let _ignorance = claim_past_a_damaged_log(cluster).await;
        assert_eq!(cluster.bucket.keys("/fence/").len(), 3);
    });
}

/// An older build that made the claim would have stored none.
#[test]
fn a_database_whose_log_cannot_be_read_is_dropped_only_after_its_fence() {
    in_format(14, async |cluster| {
        let _ignorance = claim_past_a_damaged_log(cluster).await;
        cluster.bucket.keys("/fence/").iter().for_each(|key| _ = cluster.bucket.lose(key));
        commit_elsewhere(cluster, "DROP DATABASE shop").await;
        expect_no_old_balance(cluster).await;
        assert_eq!(cluster.bucket.keys("/fence/").len(), 3);
    });
}
