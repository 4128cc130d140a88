//! FOR UPDATE and its kin, between the connections of one simulated cluster.

#[allow(dead_code)]
mod one_node;

use one_node::{SECOND, ask, on_one_node};

#[test]
fn rows_are_claimed_without_waiting_only_by_a_transaction_that_ends_at_once() {
    on_one_node(60 * SECOND, async |cluster| {
        const FREE: &str = "SELECT cents FROM shop.balance FOR UPDATE SKIP LOCKED";
        const PROBE: &str = "SELECT cents FROM shop.balance FOR SHARE NOWAIT";
        assert_eq!(ask(cluster, &format!("CREATE VIEW shop.free AS {FREE}")).await, "");
        let claim = format!("UPDATE shop.balance SET cents = 7 WHERE cents IN ({FREE}) RETURNING cents");
        for lock in [FREE, PROBE, "LOCK shop.balance NOWAIT", "TABLE shop.free", &claim] {
            assert!(ask(cluster, &format!("BEGIN; {lock}")).await.contains("0A000"), "{lock}");
        }
        assert!(ask(cluster, PROBE).await.contains("0A000"));
        assert_eq!(ask(cluster, &claim).await, "7");
    });
}
