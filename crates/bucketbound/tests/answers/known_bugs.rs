//! Open bugs, as cases that get another answer than PostgreSQL's. When one is fixed, its case moves to `cases/`.

use crate::{pair::Servers, written::play};

/// Panics with the first request that differs, so a mistake earlier in the script is not taken for the bug.
async fn differs(script: &str) {
    let servers = Servers::start().await.unwrap();
    let (_, problems) = play(&servers, 0, &format!("(connected to it)\n{script}")).await.unwrap();
    if let Some(first) = problems.first() {
        panic!("{first:.400}");
    }
}

/// Of a kilobyte each.
fn lines(count: usize) -> String {
    (0..count).map(|id| format!("{id}\t{}|", "x".repeat(1000))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "COPY watched")]
async fn known_bug_an_after_trigger_limits_the_size_of_a_lone_copy() {
    let lines = lines(80_000);
    differs(&format!(
        "CREATE TABLE plain (id int, note text); CREATE TABLE watched (LIKE plain)\n\
         CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'\n\
         CREATE TRIGGER watch AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION watch()\n\
         SET bucketbound.statement_memory = '32MB'\n\
         COPY plain FROM STDIN \\data {lines}\n\
         COPY watched FROM STDIN \\data {lines}"
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "INSERT INTO local")]
async fn known_bug_a_table_with_a_keyword_for_its_name_takes_no_insert() {
    differs("CREATE TABLE local (n int)\nINSERT INTO local VALUES (1)").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "ALTER TABLE ONLY")]
async fn known_bug_a_definition_on_partitions_passes_that_postgres_refuses() {
    differs(
        "CREATE TABLE t (n int, twice int GENERATED ALWAYS AS (2 * n) STORED) PARTITION BY LIST (n)\n\
         CREATE TABLE rest PARTITION OF t DEFAULT\n\
         ALTER TABLE ONLY t ALTER twice DROP EXPRESSION",
    )
    .await;
}
