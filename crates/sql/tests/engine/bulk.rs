//! What drivers and ORMs write for a few thousand rows.

use crate::support::Database;

#[test]
fn long_lists_are_answered() {
    let each = |count, item: fn(u32) -> String, between| Vec::from_iter((1..=count).map(item)).join(between);
    let mut database = Database::new();
    database.run("CREATE TABLE t (id int PRIMARY KEY, cents int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 50) g");
    let ids = each(5000, |n| n.to_string(), ",");
    let listed =
        format!("SELECT count(*), (ARRAY[{ids}]::bigint[])[4321] FROM t WHERE id = ANY (ARRAY[{ids}])");
    assert_eq!(database.run(&listed), "count|array\n50|4321");
    let arms = each(3000, |n| format!("WHEN (t.id = {}) THEN {n}", 3001 - n), " ");
    assert_eq!(
        database.run(&format!("UPDATE t SET cents = CASE {arms} END; SELECT min(cents) FROM t")),
        "UPDATE 50\nmin\n2951"
    );
    let terms = each(600, |n| format!("SELECT {n}, 0"), " UNION ALL ");
    assert_eq!(database.run(&format!("SELECT count(*) FROM ({terms}) u")), "count\n600");
}
