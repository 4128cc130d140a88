//! A backlog that was recorded in format 12. The active format is the process's, so this file has one test.

#[allow(dead_code)]
mod one_node;

use std::sync::Arc;

use bucket::{Bucket, format};
use one_node::{SECOND, ask, on_one_node};
use stores::{Latency, MemoryStore};

#[test]
fn a_backlog_of_format_12_has_its_partitions_and_outlasts_a_rename() {
    format::begin_with_the_oldest();
    on_one_node(2 * SECOND, async |cluster| {
        let run = async |database: &str, sql: &str| {
            let answers = cluster.log_in_to(0, database).await.unwrap().query(sql).await.unwrap();
            String::from_iter(answers.last().unwrap().rows.iter().filter_map(|row| row.text(0)))
        };
        // Each row is one digit.
        let fed = async |database, publication| {
            let query = format!(
                "SELECT chr(get_byte(data, length(data) - 1)) FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, \
                 'proto_version', '1', 'publication_names', '{publication}') WHERE get_byte(data, 0) = ascii('I')"
            );
            run(database, &query).await
        };
        run("shop", "CREATE TABLE dues (n int) PARTITION BY RANGE (n); CREATE TABLE part (n int)").await;
        for (database, fleet) in [("shop", ""), ("postgres", "WITH (databases = 'shop')")] {
            run(database, &format!("CREATE PUBLICATION feed FOR TABLE dues {fleet}")).await;
            run(database, "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')").await;
        }
        for sql in [
            "INSERT INTO part VALUES (1)",
            "ALTER TABLE dues ATTACH PARTITION part DEFAULT",
            "INSERT INTO dues VALUES (2); INSERT INTO balance VALUES (3)",
            "INSERT INTO part VALUES (4)",
            "ALTER TABLE dues DETACH PARTITION part",
            "INSERT INTO part VALUES (5)",
            "CREATE TABLE brief PARTITION OF dues DEFAULT",
            "INSERT INTO dues VALUES (6); DROP TABLE brief",
        ] {
            run("shop", sql).await;
        }

        assert_eq!(format::active(), 12);
        let host = &cluster.world;
        let newer = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        newer.adopt_format().await.unwrap();
        assert_eq!(
            ask(cluster, "SET search_path = shop; ALTER PUBLICATION feed RENAME TO renamed").await,
            ""
        );
        assert_eq!([fed("postgres", "feed").await, fed("shop", "renamed").await], ["246", "246"]);
    });
}
