//! A lone COPY that is larger than its statement's memory.

use crate::written::differs;

/// Of a kilobyte each.
fn lines(count: usize) -> String {
    (0..count).map(|id| format!("{id}\t{}|", "x".repeat(1000))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_waits_for_the_end_of_a_lone_copy_does_not_limit_its_size() {
    let lines = lines(80_000);
    differs(&format!(
        "CREATE TABLE watched (id int PRIMARY KEY, note text, last int DEFAULT 79999 REFERENCES watched)\n\
         CREATE TABLE seen (turn serial, id int, length int, last int)\n\
         CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN \
             INSERT INTO seen (id, length, last) SELECT NEW.id, length(NEW.note), max(id) FROM watched; RETURN NULL; END'\n\
         CREATE TRIGGER watch AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION watch()\n\
         SET bucketbound.statement_memory = '32MB'\n\
         COPY watched (id, note) FROM STDIN \\data {lines}\n\
         SELECT count(*), sum(length), min(last), count(*) FILTER (WHERE id + 1 = place) \
             FROM (SELECT *, row_number() OVER (ORDER BY turn) AS place FROM seen) numbered"
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_triggers_handler_does_not_limit_the_size_of_a_lone_copy() {
    let lines = lines(80_000);
    differs(&format!(
        "CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE kinds (id int PRIMARY KEY); CREATE TABLE tries (LIKE orders)\n\
         CREATE FUNCTION sort() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN \
             INSERT INTO tries SELECT NEW.id, NEW.note FROM generate_series(1, CASE WHEN NEW.id % 20000 = 0 THEN 9000 ELSE 1 END); \
             INSERT INTO kinds VALUES (NEW.id % 30000); RETURN NEW; EXCEPTION WHEN unique_violation THEN RETURN NEW; END'\n\
         CREATE TRIGGER sort BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.id % 100 = 0) EXECUTE FUNCTION sort()\n\
         SET bucketbound.statement_memory = '32MB'\n\
         COPY orders FROM STDIN \\data {lines}\n\
         SELECT count(*), sum(id), sum(length(note)) FROM orders\n\
         SELECT count(*), sum(id), sum(length(note)), (SELECT sum(id) FROM kinds) FROM tries"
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
