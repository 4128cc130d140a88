//! A lone COPY that is larger than its statement's memory.

use crate::written::differs;

/// Of a kilobyte each.
fn lines(count: usize) -> String {
    (0..count).map(|id| format!("{id}\t{}|", "x".repeat(1000))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_after_trigger_does_not_limit_the_size_of_a_lone_copy() {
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
async fn a_stable_default_that_cannot_see_a_lone_copy_does_not_limit_its_size() {
    differs(&format!(
        "CREATE TABLE rates AS SELECT 7 AS rate\n\
         CREATE FUNCTION todays() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate FROM rates); END'\n\
         CREATE TABLE priced (id int, note text, rate int DEFAULT todays())\n\
         SET bucketbound.statement_memory = '32MB'\n\
         COPY priced (id, note) FROM STDIN \\data {}\n\
         SELECT count(*), sum(rate) FROM priced",
        lines(40_000)
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_room_for_what_waits_grows_with_a_lone_copy() {
    differs(&format!(
        "CREATE TABLE items (id int, up int DEFAULT 69999, terms text DEFAULT repeat('t', 1000), PRIMARY KEY (id))\n\
         ALTER TABLE items ADD FOREIGN KEY (up) REFERENCES items\n\
         CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'\n\
         CREATE TRIGGER watch AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION watch()\n\
         SET bucketbound.statement_memory = '32MB'\n\
         SET statement_timeout = 0\n\
         COPY items (id) FROM STDIN \\data {}\n\
         SELECT count(*) FROM items",
        String::from_iter((0..70_000).map(|id| format!("{id}|")))
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_copy_into_a_heap_builds_its_key_last_and_keeps_it_unique() {
    let lines = lines(60_000);
    differs(&format!(
        "CREATE TABLE t (id text PRIMARY KEY, note text); INSERT INTO t VALUES ('old', 'x')\n\
         SET bucketbound.statement_memory = '32MB'\n\
         COPY t FROM STDIN \\data {lines}777\tagain|\n\
         COPY t FROM STDIN \\data {lines}old\tagain|\n\
         COPY t FROM STDIN \\data {lines}\n\
         INSERT INTO t VALUES ('31337')\n\
         SELECT count(*), count(note), min(id), max(id) FROM t"
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vacuum_full_makes_a_heap_of_a_table_of_any_size() {
    differs(&format!(
        "CREATE TABLE t (id text PRIMARY KEY); ALTER TABLE t ADD note text\n\
         SET bucketbound.statement_memory = '32MB'\n\
         SET statement_timeout = 0\n\
         COPY t FROM STDIN \\data {}\n\
         VACUUM FULL\n\
         SELECT pg_indexes_size('t') < 4000000, count(*), count(DISTINCT note), max(id) FROM t",
        lines(60_000)
    ))
    .await;
}
