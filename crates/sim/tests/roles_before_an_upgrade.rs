//! Roles that were made in format 12. The active format is the process's, so this file has one test.

#[allow(dead_code)]
mod one_node;

use std::sync::Arc;

use bucket::{Bucket, format};
use one_node::{SECOND, ask, on_one_node, restart};
use stores::{Latency, MemoryStore};

#[test]
fn a_damaged_database_does_not_stop_the_survey_of_roles() {
    format::begin_with_the_oldest();
    on_one_node(SECOND, async |cluster| {
        let give = "CREATE ROLE idle; CREATE ROLE staff; GRANT SELECT ON mill.balance TO staff";
        for step in [give, "UPDATE shop.balance SET cents = 70"] {
            assert_eq!(ask(cluster, step).await, "");
            cluster.sleep(10 * SECOND).await;
        }
        cluster.kill(0);
        assert!(cluster.bucket.lose(&cluster.bucket.keys("/shop/image/")[0]));
        restart(cluster).await;
        assert!(ask(cluster, "SELECT cents FROM shop.balance").await.contains("XX001"));

        let host = &cluster.world;
        let newer = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        newer.adopt_format().await.unwrap();
        assert_eq!(newer.raise_format(13).await, Ok(13));
        assert_eq!(ask(cluster, "DROP ROLE idle").await, "");
        assert!(ask(cluster, "DROP ROLE staff").await.contains("2BP01"));
    });
}
