//! Open bugs, as cases that get another answer than PostgreSQL's. When one is fixed, its case moves to `cases/`.

use crate::written::differs;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT current_setting")]
async fn known_bug_an_undone_setting_is_null_after_many_names() {
    let sets = String::from_iter((0..50).map(|number| format!("SET app.n{number} = '1'; ")));
    differs(&format!("BEGIN; {sets}ROLLBACK\nSELECT current_setting('app.n49', true)")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "TABLE charges")]
async fn known_bug_a_subquery_with_a_window_takes_in_no_condition() {
    let script = [
        "CREATE TABLE accounts AS SELECT generate_series(1, 3) id; CREATE TABLE charges (id int)",
        "CREATE FUNCTION debit(who int) RETURNS int LANGUAGE sql AS 'INSERT INTO charges VALUES (who) RETURNING id'",
        "SELECT * FROM (SELECT id, debit(id), count(*) OVER (PARTITION BY id) FROM accounts) s WHERE id = 2",
        "TABLE charges",
    ];
    differs(&script.join("\n")).await;
}
