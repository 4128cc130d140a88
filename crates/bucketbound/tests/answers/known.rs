//! Scripts whose last request still gets another answer than PostgreSQL's.

use crate::{
    pair::{Servers, Verdict},
    wire::Request,
};

async fn assert_same(script: &str) {
    let servers = Servers::start().await.unwrap();
    let mut pair = servers.pair(0).await.unwrap();
    for sql in script.lines().map(str::trim) {
        let ours = match pair.compare(&Request::parse(sql)).await.unwrap() {
            Verdict::Same(_) => continue,
            Verdict::Refused(ours) | Verdict::Different { ours, real: _ } => ours,
        };
        panic!("{sql} gives [{}]", ours.state);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "FETCH NEXT c gives []")]
async fn known_bug_a_cursor_for_update_gives_a_row_that_was_changed_ahead_of_it() {
    assert_same(
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)
         BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE; FETCH c; UPDATE t SET v = 0 WHERE id = 2
         FETCH NEXT c",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "UPDATE t SET v = 2 gives []")]
async fn known_bug_an_orphan_stored_with_triggers_disabled_is_updated_unchecked() {
    assert_same(
        "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p, v int)
         BEGIN; ALTER TABLE t DISABLE TRIGGER ALL; INSERT INTO t VALUES (1, 1); ALTER TABLE t ENABLE TRIGGER ALL
         UPDATE t SET v = 2",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "FROM (SELECT 1))) gives [42601]")]
async fn known_bug_a_syntax_error_in_a_constraint_may_follow_a_commit() {
    assert_same(
        "CREATE TABLE t (a int)
         INSERT INTO t VALUES (1); COMMIT; ALTER TABLE t ADD CHECK (a IN (SELECT 1 FROM (SELECT 1)))",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT * FROM t ORDER BY id gives []")]
async fn known_bug_new_columns_draw_one_after_another_through_a_function() {
    assert_same(
        "CREATE SEQUENCE s; CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('s')$$
         CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
         ALTER TABLE t ADD a bigint DEFAULT f(), ADD b bigint DEFAULT f()
         SELECT * FROM t ORDER BY id",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "gives [42704]")]
async fn known_bug_a_valid_name_of_a_domain_is_not_found_by_prepare() {
    assert_same(
        "CREATE DOMAIN cents bigint
         PREPARE p (cents) AS SELECT $1",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "gives [42883]")]
async fn known_bug_a_valid_name_of_a_function_is_not_found_beside_a_lock() {
    assert_same(
        "CREATE FUNCTION key() RETURNS bigint LANGUAGE sql AS 'SELECT 7::bigint'
         SELECT pg_try_advisory_xact_lock(key())",
    )
    .await
}
