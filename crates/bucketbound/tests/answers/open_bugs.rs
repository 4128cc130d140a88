//! Answers of stored code and of the catalogs that are still wrong. In each script, only the last request differs.

use crate::written::differs;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "GRANT USAGE")]
async fn known_bug_a_grant_on_a_type_is_not_checked() {
    differs("GRANT USAGE ON TYPE missing TO PUBLIC").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "FROM pg_largeobject")]
async fn known_bug_any_role_reads_a_closed_catalog() {
    differs(
        "CREATE ROLE clerk; GRANT USAGE ON SCHEMA public TO clerk\n\
         SET ROLE clerk\n\
         SELECT count(*) FROM pg_largeobject",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT (proargtypes")]
async fn known_bug_a_vector_of_oids_counts_from_one() {
    differs(
        "CREATE FUNCTION two(int, text) RETURNS int LANGUAGE sql AS 'SELECT 1'\n\
         SELECT (proargtypes::regtype[])[1]::text FROM pg_proc WHERE proname = 'two'",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "cardinal_number")]
async fn known_bug_a_domain_of_information_schema_is_not_checked() {
    differs("SELECT (-1)::information_schema.cardinal_number").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT mode")]
async fn known_bug_the_catalogs_show_a_definitions_lock_as_a_writes() {
    differs(
        "CREATE TABLE t (n int)\n\
         BEGIN; ALTER TABLE t RENAME TO u\n\
         SELECT mode FROM pg_locks WHERE relation::regclass::text = 'u'",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT relfilenode")]
async fn known_bug_the_catalogs_show_no_rewrite() {
    differs(
        "CREATE TABLE t (n int); ALTER TABLE t ADD id serial\n\
         SELECT relfilenode = oid FROM pg_class WHERE relname = 't'",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT connoinherit")]
async fn known_bug_the_catalogs_forget_that_a_key_was_attached() {
    differs(
        "CREATE TABLE t (n int PRIMARY KEY) PARTITION BY LIST (n); CREATE TABLE part (n int PRIMARY KEY)\n\
         ALTER TABLE t ATTACH PARTITION part DEFAULT\n\
         SELECT connoinherit FROM pg_constraint WHERE conname = 'part_pkey'",
    )
    .await;
}
