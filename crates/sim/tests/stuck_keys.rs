//! A key that the bucket will not delete stays, and stops nothing else.

#[allow(dead_code)]
mod one_node;

use futures::FutureExt;
use one_node::{SECOND, ask, on_one_node, restart};
use sim::{Cluster, Effect, Impaired, Point, Requests, Verb};

const PAYMENT: &str = "UPDATE shop.balance SET cents = cents - 1; UPDATE mill.balance SET cents = cents + 1";
const NOTES: &str = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";

/// Every request that would delete `key` fails as a whole, or is never answered.
fn stick(cluster: &Cluster, key: &str, effect: Effect) -> Impaired {
    let requests = Requests { about: key.to_owned().leak(), reads: Some(false), ..Requests::default() };
    cluster.bucket.impairments.add(requests, effect)
}

async fn work(cluster: &Cluster, seconds: u32) {
    for second in 0..seconds {
        assert_eq!(ask(cluster, PAYMENT).await, "");
        if second % 10 == 0 {
            assert_eq!(ask(cluster, "UPDATE shop.notes SET md5 = md5(md5)").await, "");
        }
        cluster.sleep(SECOND).await;
    }
}

#[test]
fn a_running_node_deletes_everything_else_and_the_key_too_once_it_can() {
    let kinds = ["/log/", "/truncation/", "/segment/", "/decision/", "/shop/image/", "/pages/"];
    for (kind, effect) in kinds.into_iter().flat_map(|kind| [(kind, Effect::Fail), (kind, Effect::Lose)]) {
        on_one_node(5 * SECOND, async |cluster| {
            assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
            assert_eq!(ask(cluster, NOTES).await, "");
            work(cluster, 12).await;
            while cluster.bucket.keys(kind).is_empty() {
                assert_eq!(ask(cluster, PAYMENT).await, "");
            }
            let key = cluster.bucket.keys(kind).remove(0);
            let (stuck, incarnation) = (stick(cluster, &key, effect), cluster.status(0).unwrap().incarnation);
            work(cluster, 30).await;
            let earlier = kinds.map(|kind| cluster.bucket.keys(kind)).concat();
            work(cluster, 60).await;
            let mut left = Vec::from_iter(earlier.iter().filter(|key| !cluster.bucket.keys(key).is_empty()));
            // A truncation point's copy has a key that begins with the point's, and so is stuck with it.
            left.retain(|other| **other != format!("{key}.copy"));
            assert_eq!(left, [&key], "{effect:?}");
            assert_eq!(cluster.status(0).unwrap().incarnation, incarnation);

            drop(stuck);
            cluster.sleep(90 * SECOND).await;
            assert!(cluster.bucket.keys(&key).is_empty(), "{key} was forgotten");
        });
    }
}

#[test]
fn a_dead_node_is_cleaned_up_after() {
    for kind in ["/log/", "/segment/", "nodes/"] {
        on_one_node(3600 * SECOND, async |cluster| {
            cluster.sleep(5 * SECOND).await;
            assert_eq!(ask(cluster, PAYMENT).await, "");
            let dead = cluster.status(0).unwrap().incarnation;
            let key = cluster.bucket.keys(&format!("{kind}{dead}")).remove(0);
            let _stuck = stick(cluster, &key, Effect::Fail);
            // Not even for a moment, which a look at the keys could miss.
            let deleting_mark = Point::before(Verb::Delete, format!("nodes/{dead}-gone"));
            let unmarking = (kind == "nodes/").then(|| cluster.traps.stall(deleting_mark));
            restart(cluster).await;
            cluster.sleep(20 * SECOND).await;
            let seems_alive = async || matches!(&cluster.bucket.keys(&format!("nodes/{dead}"))[..], [only] if only.contains("-at-"));
            assert!(!cluster.until(280 * SECOND, seems_alive).await);
            assert!(unmarking.is_none_or(|trap| trap.sprung().now_or_never().is_none()));
            let left = ["/segment/", "nodes/"].map(|kind| cluster.bucket.keys(&format!("{kind}{dead}")));
            let mut left = left.concat();
            left.retain(|other| *other != key);
            // A heartbeat alone would pass for that of a living node.
            let gone = (kind == "nodes/").then(|| format!("nodes/{dead}-gone"));
            assert_eq!(left, Vec::from_iter(gone));
        });
    }
}

#[test]
fn a_pin_that_stays_keeps_its_receipt_and_none_of_its_copys_rows() {
    on_one_node(SECOND, async |cluster| {
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        assert_eq!(ask(cluster, NOTES).await, "");
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, "CREATE DATABASE branch TEMPLATE shop").await, "");
        cluster.sleep(10 * SECOND).await;
        let pin = cluster.bucket.keys("/pins/").remove(0);
        let stuck = stick(cluster, &pin, Effect::Fail);
        let manifests = cluster.bucket.keys("/branch/image/");
        assert_eq!(ask(cluster, "DROP DATABASE branch").await, "");
        cluster.sleep(120 * SECOND).await;
        let is_receipt = |key: &String| pages::pin_of_receipt(key).as_ref() == Some(&pin);
        let has_receipt = || cluster.bucket.keys("/pages/").iter().any(is_receipt);
        assert!(has_receipt());
        assert!(manifests.iter().all(|key| cluster.bucket.keys(key).is_empty()));

        drop(stuck);
        cluster.sleep(120 * SECOND).await;
        assert!(!has_receipt() && cluster.bucket.keys(&pin).is_empty());
    });
}
