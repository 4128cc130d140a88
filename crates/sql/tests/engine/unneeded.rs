//! Values that no row needs, and that would fail. PostgreSQL answers each of these queries.

use crate::support::*;

fn assert_answered(query: &str) {
    let mut database = Database::new();
    database.run(
        "CREATE TABLE fields (id int PRIMARY KEY, bill int, kind text, value text); CREATE INDEX ON fields (bill, value);
         CREATE VIEW numbers AS SELECT * FROM fields WHERE kind = 'number';
         INSERT INTO fields VALUES (1, 1, 'number', '7'), (2, 1, 'text', 'abc')",
    );
    let answer = database.run(query);
    assert!(!answer.contains("ERROR"), "the answer is {answer}");
}

#[test]
fn an_unread_column_of_a_lateral_query_is_not_worked_out() {
    assert_answered("SELECT id FROM fields f, LATERAL (SELECT value::int FROM fields g WHERE g.id = f.id) l");
}

#[test]
fn an_unread_aggregate_of_a_subquery_is_not_worked_out() {
    assert_answered("SELECT id FROM (SELECT id, sum(value::int) FROM fields GROUP BY id) s");
}

#[test]
fn an_index_puts_no_cast_before_the_condition_of_a_view() {
    assert_answered("SELECT id FROM numbers WHERE bill = 1 AND value::int > 0");
    assert_answered("UPDATE numbers SET bill = 2 WHERE bill = 1 AND value::int > 0");
    assert_answered("SELECT id FROM (SELECT * FROM numbers) n WHERE bill = 1 AND value::int > 0");
    assert_answered(
        "SELECT id FROM (SELECT * FROM fields) f WHERE bill = 1 AND kind = 'number' AND value::int > 0",
    );
}

#[test]
fn lag_and_its_kin_work_out_no_row_that_they_never_reach() {
    assert_answered("SELECT lag(value::int) OVER (ORDER BY id) FROM fields");
    assert_answered("SELECT coalesce(lead(value::int + id) OVER (ORDER BY id DESC), 0) FROM fields");
    assert_answered("SELECT first_value(value::int) OVER (ORDER BY id) FROM fields");
    assert_answered("SELECT lag(1 / (2 - sum(id))) OVER (ORDER BY id) FROM fields GROUP BY id");
}

#[test]
fn lag_takes_an_ordered_aggregate_in_one_piece() {
    assert_answered(
        "SELECT lag(1 + percentile_disc(0.5) WITHIN GROUP (ORDER BY id)) OVER (ORDER BY kind) FROM fields GROUP BY kind",
    );
}

#[test]
fn one_comparison_of_between_or_in_may_guard_a_constant() {
    assert_answered("UPDATE fields SET bill = CASE WHEN 0 BETWEEN 1 AND id THEN 1 / 0 END");
    assert_answered("UPDATE fields SET bill = CASE WHEN 0 NOT BETWEEN id AND -1 THEN 1 ELSE 1 / 0 END");
    assert_answered("SELECT CASE WHEN 0 IN (0, id) THEN 1 ELSE 1 / 0 END FROM fields");
}

#[test]
fn a_column_of_a_with_may_guard_a_constant() {
    assert_answered(
        "WITH p AS (SELECT 0 AS d) UPDATE fields SET bill = CASE WHEN d <> 0 THEN 1 / 0 END FROM p",
    );
}

#[test]
fn a_guard_that_names_a_column_may_be_decided_by_its_constants() {
    for guard in ["0 IN (0, id)", "NOT 0 NOT IN (id, 1, 0)", "(0, id) <> (1, 1)", "coalesce(1, id) + 1 = 2"] {
        assert_answered(&format!("UPDATE fields SET bill = CASE WHEN {guard} THEN 1 ELSE 1 / 0 END"));
    }
}

#[test]
#[should_panic(expected = "0A000")]
fn known_bug_a_guarded_constant_can_stop_a_write() {
    assert_answered("UPDATE fields SET bill = CASE WHEN (0, id) IN ((1, 1)) THEN 1 / 0 END");
}

#[test]
fn an_aggregate_in_a_dead_arm_is_not_worked_out() {
    assert_answered("SELECT CASE WHEN 0 = 0 THEN 0 ELSE sum(value::int) END FROM fields");
    assert_answered("SELECT CASE 1 WHEN 2 THEN sum(value::int) OVER () END FROM fields");
}

#[test]
#[should_panic(expected = "22P02")]
fn known_bug_a_value_that_no_row_needs_can_fail_a_query() {
    assert_answered("SELECT coalesce(0, sum(value::int)) FROM fields");
}

/// The other way round: PostgreSQL works out every constant before it looks at a row.
#[test]
fn a_failing_constant_in_a_subquery_stops_a_write() {
    let mut database = Database::new();
    database.run("CREATE TABLE bills (id int); CREATE TABLE holds (id int); INSERT INTO bills VALUES (1)");
    for (condition, state) in [
        ("id NOT IN (SELECT id + 1 / 0 FROM holds)", "22012"),
        ("NOT EXISTS (SELECT FROM holds WHERE id = 1 / 0)", "22012"),
        ("id NOT IN (SELECT id FROM (SELECT id + 1 / 0 AS id FROM holds) h)", "0A000"),
    ] {
        let answer = database.run(&format!("DELETE FROM bills WHERE {condition}"));
        assert!(answer.contains(state), "the write went ahead: {answer}");
    }
}

/// PostgreSQL does not fold such a comparison, so it works the constant out, and fails.
#[test]
fn a_comparison_of_rows_guards_no_failing_constant() {
    let mut database = Database::new();
    database.run("CREATE TABLE bills (id int); INSERT INTO bills VALUES (1)");
    let answer = database.run("UPDATE bills SET id = CASE WHEN (0, 1) > (0, 1) THEN 1 / 0 ELSE 2 END");
    assert!(answer.contains("22012"), "the write went ahead: {answer}");
}
