//! What the bucket still holds of a merchant, long after it was erased as `docs/the-past.md` says.

mod one_node;

use one_node::{SECOND, ask, on_one_node, restart};
use sim::Cluster;

/// It repeats nothing, so compression leaves it as it is.
const SECRET: &str = "Qx7Lm2Vb9Kd4Zr1Tw8Hn5Jc3";
const PAYMENTS: &str = "CREATE TABLE shop.payments (id INT PRIMARY KEY, payer TEXT)";

fn with_a_short_retention(story: impl AsyncFnOnce(&Cluster)) {
    on_one_node(20 * SECOND, async |cluster| {
        run(cluster, &["ALTER SYSTEM SET bucketbound.retention = '2s'", PAYMENTS]).await;
        story(cluster).await;
    });
}

async fn run(cluster: &Cluster, transactions: &[&str]) {
    for transaction in transactions {
        assert_eq!(ask(cluster, transaction).await, "");
    }
}

async fn let_history_expire(cluster: &Cluster) {
    cluster.sleep(300 * SECOND).await;
}

fn is_in(cluster: &Cluster, folder: &str) -> bool {
    let holds = |body: &[u8]| body.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    cluster.bucket.content().iter().any(|(key, body)| key.contains(folder) && holds(body))
}

/// The merchant's payment, among so many of others.
fn payments(others: u32) -> String {
    format!(
        "INSERT INTO shop.payments SELECT n, CASE n WHEN 0 THEN '{SECRET}' ELSE md5(n::text) END \
         FROM generate_series(-{others} / 2, {others} / 2) n"
    )
}

#[test]
fn a_dropped_database_is_erased_though_its_name_is_used_again_at_once() {
    for (has_snapshot, restarts) in [(false, false), (true, false), (true, true)] {
        with_a_short_retention(async |cluster| {
            if has_snapshot {
                let_history_expire(cluster).await;
            }
            run(cluster, &[&payments(0), "DROP DATABASE shop", "CREATE DATABASE shop"]).await;
            assert!(is_in(cluster, ""));
            if restarts {
                restart(cluster).await;
            }
            let_history_expire(cluster).await;
            assert!(!is_in(cluster, ""), "{has_snapshot}, {restarts}");
        });
    }
}

/// It stays in the free space of its page, and among the changes with which the newest manifest ends.
#[test]
#[should_panic(expected = "the newest manifest holds the deleted row")]
fn known_bug_a_deleted_row_stays_in_a_small_database() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(2), "DELETE FROM shop.payments WHERE id = 0"]).await;
        let_history_expire(cluster).await;
        assert!(!is_in(cluster, "/shop/image/"), "the newest manifest holds the deleted row");
    });
}

/// An object is rewritten only once a database has many dead pages.
#[test]
#[should_panic(expected = "a dead page holds the deleted row")]
fn known_bug_a_deleted_row_stays_in_a_dead_page() {
    with_a_short_retention(async |cluster| {
        for transaction in [&payments(5000), "DELETE FROM shop.payments WHERE id = 0"] {
            run(cluster, &[transaction]).await;
            let_history_expire(cluster).await;
        }
        assert!(!is_in(cluster, "/pages/"), "a dead page holds the deleted row");
    });
}

/// A repeat of the pin's PUT lands after its receipt, which is the only way to find it, has been deleted.
#[test]
#[should_panic(expected = "the late pin keeps the pages")]
fn known_bug_a_late_pin_keeps_a_dropped_database() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000)]).await;
        let_history_expire(cluster).await;
        run(cluster, &["CREATE DATABASE branch TEMPLATE shop"]).await;
        let pin = cluster.bucket.keys("/pins/").remove(0);
        run(cluster, &["DROP DATABASE branch"]).await;
        let_history_expire(cluster).await;
        assert!(cluster.bucket.keys("/pins/").is_empty());
        cluster.bucket.plant(&pin);
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        assert!(!is_in(cluster, "/pages/"), "the late pin keeps the pages");
    });
}
