//! What a client hears after the bucket has lost, or damaged, one particular object.

mod one_node;

use std::collections::BTreeMap;

use bytes::Bytes;
use one_node::{SECOND, ask, on_one_node, restart};
use sim::{Cluster, Point, Verb};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const PAYMENT: &str =
    "UPDATE shop.balance SET cents = cents - 30; UPDATE mill.balance SET cents = cents + 30";

fn without_snapshots(story: impl AsyncFnOnce(&Cluster)) {
    on_one_node(3600 * SECOND, story);
}

async fn restart_without(cluster: &Cluster, key: &str) {
    cluster.kill(0);
    assert!(cluster.bucket.lose(key));
    restart(cluster).await;
}

/// The refusal must last, so no node may have covered up the loss.
async fn expect_refusal(cluster: &Cluster, naming: &str) {
    for _ in 0..2 {
        let heard = ask(cluster, BALANCE).await;
        assert!(heard.contains("XX001") && heard.contains(naming), "{heard} does not name {naming}");
        cluster.sleep(120 * SECOND).await;
        restart(cluster).await;
    }
}

async fn withdraw(cluster: &Cluster) {
    assert_eq!(ask(cluster, "UPDATE shop.balance SET cents = 70").await, "");
}

fn folder(key: &str) -> &str {
    &key[..=key.rfind('/').unwrap()]
}

#[test]
fn a_lost_newest_snapshot_is_named() {
    on_one_node(SECOND, async |cluster| {
        cluster.sleep(5 * SECOND).await;
        withdraw(cluster).await;
        cluster.sleep(10 * SECOND).await;
        let newest = &cluster.bucket.keys("/shop/image/")[0];
        restart_without(cluster, newest).await;
        expect_refusal(cluster, newest).await;
        assert_eq!(ask(cluster, "SELECT cents FROM mill.balance").await, "100");
    });
}

/// Its maker dies before it has named it in a truncation point of its own.
#[test]
fn a_lost_snapshot_for_whose_sake_a_log_was_collected_is_missed() {
    without_snapshots(async |cluster| {
        let first = cluster.status(0).unwrap().incarnation;
        restart(cluster).await;
        let points = format!("/truncation/{}/", cluster.status(0).unwrap().incarnation);
        let _never = cluster.traps.stall(Point::before(Verb::Create, format!("{points}000000000001")));
        let is_collected = async || cluster.bucket.keys(&format!("nodes/{first}")).is_empty();
        assert!(cluster.until(600 * SECOND, is_collected).await);
        let only = &cluster.bucket.keys("/shop/image/")[0];
        cluster.kill(0);
        drop(_never);
        cluster.sleep(SECOND).await;
        cluster.bucket.keys(&points).iter().for_each(|late| _ = cluster.bucket.lose(late));
        restart_without(cluster, only).await;
        expect_refusal(cluster, folder(only)).await;
    });
}

#[test]
fn a_lost_newest_lease_is_named() {
    for earlier_owners in 0..3 {
        without_snapshots(async |cluster| {
            for _ in 0..earlier_owners {
                restart(cluster).await;
                assert_eq!(ask(cluster, BALANCE).await, "100");
            }
            withdraw(cluster).await;
            let newest = &cluster.bucket.keys("/shop/lease/")[0];
            restart_without(cluster, newest).await;
            // A sealed log may say what the lease did.
            for _ in 0..3 {
                let heard = ask(cluster, BALANCE).await;
                assert!(heard == "70" || heard.contains(newest), "{heard}");
                restart(cluster).await;
            }
        });
    }
}

#[test]
fn a_lost_truncation_point_is_missed() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        let point = cluster.bucket.keys("/truncation/").pop().unwrap();
        restart_without(cluster, &point).await;
        expect_refusal(cluster, folder(&point)).await;
    });
}

#[test]
fn a_lost_batch_is_named_even_if_it_was_empty() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        let compaction = cluster.traps.stall(Point::before(Verb::Put, "/segment/"));
        assert_eq!(ask(cluster, "UPDATE mill.balance SET cents = 0").await, "");
        for _ in 0..20 {
            ask(cluster, BALANCE).await;
        }
        withdraw(cluster).await;
        let empty = &cluster.bucket.keys("/log/")[2];
        restart_without(cluster, empty).await;
        drop(compaction);
        expect_refusal(cluster, empty).await;
    });
}

/// A writer may die while any of its last positions is on its way, and a log cannot say which have arrived.
#[test]
#[should_panic(expected = "the last batch went unmissed")]
fn known_bug_a_lost_last_batch_undoes_its_commits() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        withdraw(cluster).await;
        restart_without(cluster, &cluster.bucket.keys("/log/").pop().unwrap()).await;
        assert!(ask(cluster, BALANCE).await != "100", "the last batch went unmissed");
    });
}

/// The bucket is then just as if the sequencer had died before it decided.
#[test]
#[should_panic(expected = "the last decision went unmissed")]
fn known_bug_a_lost_last_decision_undoes_its_payments() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, PAYMENT).await, "");
        restart_without(cluster, &cluster.bucket.keys("/decision/").pop().unwrap()).await;
        assert!(ask(cluster, BALANCE).await != "100", "the last decision went unmissed");
    });
}

#[test]
#[should_panic(expected = "the newest retention record went unmissed")]
fn known_bug_a_lost_newest_retention_record_brings_back_the_one_before() {
    without_snapshots(async |cluster| {
        for period in ["30 days", "60 days"] {
            assert_eq!(
                ask(cluster, &format!("ALTER SYSTEM SET bucketbound.retention = '{period}'")).await,
                ""
            );
        }
        restart_without(cluster, &cluster.bucket.keys("/retention/")[0]).await;
        let period = ask(cluster, "SHOW bucketbound.retention").await;
        assert!(period != "30 days", "the newest retention record went unmissed");
    });
}

/// Its successor replays a change to a page that it cannot read, so it can make no snapshot.
#[test]
fn a_database_that_can_have_no_snapshot_stops_only_its_own_writers_and_can_be_dropped() {
    on_one_node(20 * SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes (id INT PRIMARY KEY, note TEXT); \
                     INSERT INTO shop.notes SELECT n, md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "UPDATE shop.notes SET note = upper(note) WHERE id = 2500").await, "");
        let pages =
            cluster.bucket.keys("/pages/").into_iter().max_by_key(|key| cluster.bucket.stored_bytes(key));
        let pages = pages.unwrap();
        restart_without(cluster, &pages).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
        cluster.sleep(60 * SECOND).await;

        for write in ["UPDATE shop.balance SET cents = 0", PAYMENT] {
            let heard = ask(cluster, write).await;
            assert!(heard.contains("XX001") && heard.contains(&pages), "{heard}");
        }
        assert_eq!(ask(cluster, BALANCE).await, "100");
        assert_eq!(ask(cluster, "UPDATE mill.balance SET cents = cents + 1 RETURNING cents").await, "101");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        assert_eq!(ask(cluster, "CREATE DATABASE shop TEMPLATE mill").await, "");
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "UPDATE shop.balance SET cents = 5 RETURNING cents").await, "5");
    });
}

/// The node dies just after a payment, whose decision is then damaged. Returns the key of that, and databases that
/// took no part.
async fn damage_a_decision(cluster: &Cluster) -> (String, Vec<String>) {
    let bystanders = Vec::from_iter((0..10).map(|number| format!("other{number}")));
    for name in &bystanders {
        assert_eq!(ask(cluster, &format!("CREATE DATABASE {name} TEMPLATE mill")).await, "");
    }
    cluster.sleep(10 * SECOND).await;
    assert_eq!(ask(cluster, PAYMENT).await, "");
    let decision = cluster.bucket.keys("/decision/").pop().unwrap();
    cluster.bucket.plant(&decision);
    restart(cluster).await;
    (decision, bystanders)
}

#[test]
fn all_who_wait_for_a_damaged_decision_are_soon_told() {
    without_snapshots(async |cluster| {
        let ((decision, bystanders), began) = (damage_a_decision(cluster).await, cluster.world.now());
        let read = async |name| ask(cluster, &format!("SELECT cents FROM {name}.balance")).await;
        for heard in futures::future::join_all(bystanders.iter().map(read)).await {
            assert!(heard == "100" || heard.contains(&decision), "{heard}");
        }
        assert!(cluster.world.now() - began < 8 * SECOND);
    });
}

#[test]
#[should_panic(expected = "a bystander is refused")]
fn known_bug_a_damaged_decision_stops_every_database_of_a_dead_node() {
    without_snapshots(async |cluster| {
        let (decision, bystanders) = damage_a_decision(cluster).await;
        let heard = ask(cluster, &format!("SELECT cents FROM {}.balance", bystanders[0])).await;
        assert!(!heard.contains(&decision), "a bystander is refused");
    });
}

#[test]
fn a_database_that_cannot_be_opened_can_be_dropped_and_its_name_used_again() {
    on_one_node(SECOND, async |cluster| {
        assert_eq!(ask(cluster, "CREATE ROLE clerk; GRANT ALL ON DATABASE shop TO clerk").await, "");
        cluster.sleep(10 * SECOND).await;
        let before = ask(cluster, "SELECT now()").await;
        let newest = &cluster.bucket.keys("/shop/image/")[0];
        restart_without(cluster, newest).await;
        // None of these may give up what the database holds.
        for statement in
            ["DROP SCHEMA shop", "BEGIN; DROP DATABASE shop; ROLLBACK", "DROP DATABASE shop; SELECT 1 / 0"]
        {
            assert_ne!(ask(cluster, statement).await, "");
            assert!(ask(cluster, BALANCE).await.contains(newest), "{statement}");
        }
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
        let past = ask(cluster, &format!("SET bucketbound.as_of = '{before}'; {BALANCE}")).await;
        assert!(past.contains("XX001"), "{past}");
        assert_eq!(ask(cluster, "CREATE DATABASE shop TEMPLATE mill").await, "");
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
    });
}

/// Its last owner may be alive, and cannot be fenced.
#[test]
#[should_panic(expected = "the drop is refused")]
fn known_bug_a_database_whose_last_owners_log_is_unreadable_cannot_be_dropped() {
    without_snapshots(async |cluster| {
        let (decision, _) = damage_a_decision(cluster).await;
        assert!(!ask(cluster, "DROP DATABASE shop").await.contains(&decision), "the drop is refused");
    });
}

/// Restarts without the newest manifest of `shop`, and returns its key.
async fn lose_newest_snapshot(cluster: &Cluster) -> String {
    cluster.sleep(10 * SECOND).await;
    let newest = cluster.bucket.keys("/shop/image/").remove(0);
    restart_without(cluster, &newest).await;
    newest
}

#[test]
fn a_drop_whose_transaction_cannot_commit_gives_up_nothing() {
    on_one_node(SECOND, async |cluster| {
        let newest = lose_newest_snapshot(cluster).await;
        for roles in ["SELECT", "CREATE ROLE clerk"] {
            assert_eq!(ask(cluster, roles).await, "");
            let now = ask(cluster, "SELECT now()").await;
            for statement in [
                "BEGIN READ ONLY; DROP DATABASE shop; COMMIT",
                "SET default_transaction_read_only = on; COMMIT; DROP DATABASE shop",
                &format!("SET bucketbound.as_of = '{now}'; DROP DATABASE shop"),
                "DROP DATABASE shop; SET statement_timeout = 'never'",
                "BEGIN; SAVEPOINT s; DROP DATABASE shop; ROLLBACK TO s; COMMIT",
                "DROP DATABASE shop; DROP ROLE nobody",
                "BEGIN; DROP ROLE nobody; DROP DATABASE shop; COMMIT",
            ] {
                assert_ne!(ask(cluster, statement).await, "");
                assert!(ask(cluster, BALANCE).await.contains(&newest), "{statement}");
            }
        }
        assert_eq!(ask(cluster, "DROP DATABASE shop; DROP ROLE clerk").await, "");
    });
}

#[test]
fn the_objects_of_a_damaged_database_stay_for_the_retention_after_its_drop() {
    on_one_node(SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '10 minutes'").await, "");
        cluster.sleep(900 * SECOND).await;
        withdraw(cluster).await;
        lose_newest_snapshot(cluster).await;
        let pages = cluster.bucket.keys("/pages/");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        cluster.sleep(300 * SECOND).await;
        assert!(!pages.is_empty() && cluster.bucket.keys("/pages/") == pages);
        cluster.sleep(600 * SECOND).await;
        assert!(cluster.bucket.keys("/pages/").is_empty());
    });
}

#[test]
fn a_copy_keeps_its_pages_though_the_manifest_that_it_pinned_is_lost() {
    on_one_node(SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, "CREATE DATABASE branch TEMPLATE shop").await, "");
        lose_newest_snapshot(cluster).await;
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        cluster.sleep(120 * SECOND).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(DISTINCT md5) FROM branch.notes").await, "5000");
        assert_eq!(ask(cluster, "DROP DATABASE branch").await, "");
        cluster.sleep(300 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/pages/"), [""; 0]);
    });
}

/// No commit waits for the witness, and a late repeat of an earlier holder's can take its place.
#[test]
#[should_panic(expected = "the lease went unmissed")]
fn known_bug_a_lost_lease_goes_unmissed_if_its_witness_is_behind() {
    without_snapshots(async |cluster| {
        cluster.sleep(SECOND).await;
        let (earlier, witness) = (cluster.bucket.content(), cluster.bucket.keys("/shop!witness").remove(0));
        restart(cluster).await;
        withdraw(cluster).await;
        cluster.sleep(SECOND).await;
        put_back(cluster, &witness, &earlier);
        // Its holder's sealed log would show the loss, if it were recovered first.
        let _slow = cluster.traps.stall(Point::before(
            Verb::List,
            format!("/truncation/{}/", cluster.status(0).unwrap().incarnation),
        ));
        restart_without(cluster, &cluster.bucket.keys("/shop/lease/")[0]).await;
        assert!(ask(cluster, BALANCE).await != "100", "the lease went unmissed");
    });
}

fn put_back(cluster: &Cluster, key: &str, earlier: &BTreeMap<String, Bytes>) {
    let mut content = cluster.bucket.content();
    content.insert(key.into(), earlier[key].clone());
    cluster.bucket.restore(&content);
}

/// Nothing can be logged for a database that has no readable version, so it is given up first.
#[test]
#[should_panic(expected = "it was given up without being dropped")]
fn known_bug_an_interrupted_drop_of_a_damaged_database_cannot_be_taken_back() {
    on_one_node(SECOND, async |cluster| {
        cluster.sleep(10 * SECOND).await;
        let whole = cluster.bucket.content();
        let newest = lose_newest_snapshot(cluster).await;
        let published = cluster.traps.freeze(Point::after(Verb::Create, "/shop/image/"));
        let dropping = Box::pin(ask(cluster, "DROP DATABASE shop"));
        futures::future::select(dropping, Box::pin(published.sprung())).await;
        drop(published);
        put_back(cluster, &newest, &whole);
        restart(cluster).await;
        assert!(!ask(cluster, BALANCE).await.contains("given up"), "it was given up without being dropped");
    });
}
