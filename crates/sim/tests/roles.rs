//! Roles, where they meet what only a node does. The `known_bug_` test is expected to fail.

#[allow(dead_code)]
mod one_node;

use one_node::{SECOND, ask, on_one_node};

#[test]
#[should_panic(expected = "the copy has lost its owner")]
fn known_bug_drop_role_misses_a_copy_of_a_database() {
    on_one_node(60 * SECOND, async |cluster| {
        let is_kept = async || ask(cluster, "DROP ROLE staff").await.contains("2BP01");
        let give =
            "CREATE ROLE staff; CREATE TABLE shop.owned (a int); ALTER TABLE shop.owned OWNER TO staff";
        for step in [give, "CREATE DATABASE copied TEMPLATE shop"] {
            assert_eq!(ask(cluster, step).await, "");
        }
        assert!(is_kept().await);
        assert_eq!(ask(cluster, "DROP TABLE shop.owned").await, "");
        assert!(is_kept().await, "the copy has lost its owner");
    });
}
