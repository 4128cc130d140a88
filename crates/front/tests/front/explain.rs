//! EXPLAIN. Its lines are our own, so PostgreSQL cannot say what they should be.

use crate::Server;

#[tokio::test]
async fn a_plan_is_told_in_the_clients_names_and_run_only_with_analyze() {
    let (_server, mut wire) = Server::with_table().await;
    wire.check(
        "Q EXPLAIN (COSTS OFF) DELETE FROM t AS doomed WHERE a = 1",
        "T(QUERY PLAN:25) D(Delete on t) D(  ->  Index Scan using t_pkey on t doomed (a = ?)) C(EXPLAIN) Z(I)",
    )
    .await;
    wire.check("Q EXPLAIN INSERT INTO t VALUES (1)", "T(QUERY PLAN:25) D(Insert on t) C(EXPLAIN) Z(I)").await;
    wire.check(
        "Q EXPLAIN SELECT count(*) FROM t",
        "T(QUERY PLAN:25) D(Select) D(  ->  Seq Scan on t) C(EXPLAIN) Z(I)",
    )
    .await;
    wire.send("Q EXPLAIN ANALYZE INSERT INTO t VALUES (2), (3)").await;
    let reply = wire.receive_until_ready(1).await;
    assert!(
        reply.starts_with("T(QUERY PLAN:25) D(Insert on t (actual rows=2)) D(Pages Fetched: "),
        "{reply}"
    );
    wire.check("Q SELECT a FROM t", "T(a:23) D(2) D(3) C(SELECT 2) Z(I)").await;
}

#[tokio::test]
async fn tracked_statements_are_counted_by_their_templates_and_only_so_many() {
    const USAGE: &str =
        "Q SELECT query AS q, calls AS c, rows AS r FROM pg_stat_statements ORDER BY 2 DESC LIMIT 1";
    let (_server, mut wire) = Server::with_table().await;
    wire.check("Q INSERT INTO t VALUES (1)", "C(INSERT 0 1) Z(I)").await;
    wire.check("Q SET pg_stat_statements.track = top", "C(SET) Z(I)").await;
    for a in [2, 3] {
        wire.check(&format!("Q INSERT INTO t VALUES ({a})"), "C(INSERT 0 1) Z(I)").await;
    }
    let flood = String::from_iter((0..600).map(|alias| format!("DELETE FROM t t{alias} WHERE a = 0;")));
    wire.send(&format!("Q {flood}")).await;
    wire.receive_until_ready(1).await;
    wire.send(USAGE).await;
    let reply = wire.receive_until_ready(1).await;
    assert!(reply.contains("D(INSERT INTO t VALUES ($1),2,2)"), "{reply}");
    let count =
        "Q SELECT count(*) BETWEEN 400 AND 500 AS a FROM pg_stat_statements WHERE mean_exec_time >= 0";
    wire.check(count, "T(a:16) D(t) C(SELECT 1) Z(I)").await;
    wire.check("Q SELECT dealloc > 0 AS a FROM pg_stat_statements_info", "T(a:16) D(t) C(SELECT 1) Z(I)")
        .await;
    wire.check("Q SELECT pg_stat_statements_reset() AS a", "T(a:2278) D() C(SELECT 1) Z(I)").await;
    wire.check(count, "T(a:16) D(f) C(SELECT 1) Z(I)").await;
}

#[tokio::test]
async fn every_format_has_the_rows_of_each_step() {
    let (_server, mut wire) = Server::with_table().await;
    wire.check("Q INSERT INTO t SELECT generate_series(1, 7)", "C(INSERT 0 7) Z(I)").await;
    for (format, label) in [
        ("TEXT", "actual rows="),
        ("JSON", "\"Actual Rows\": "),
        ("XML", "<Actual-Rows>"),
        ("YAML", "Actual Rows: "),
    ] {
        wire.send(&format!("Q EXPLAIN (ANALYZE, FORMAT {format}) SELECT a % 3 FROM t WHERE a <> 4 GROUP BY 1 ORDER BY count(*) LIMIT 2")).await;
        let reply = wire.receive_until_ready(1).await;
        let counts = Vec::from_iter(reply.split(label).skip(1).map(|rest| &rest[..1]));
        assert_eq!(counts, ["2", "7", "6", "3", "3", "2"], "{reply}");
    }
}

#[tokio::test]
async fn what_analyze_measures_is_inside_the_one_document() {
    let (_server, mut wire) = Server::with_table().await;
    let mut document = async |format: &str, oid: u32| {
        wire.send(&format!("Q EXPLAIN (ANALYZE, FORMAT {format}) SELECT * FROM t WHERE a > 1")).await;
        let reply = wire.receive_until_ready(1).await;
        let rest = reply.strip_prefix(&format!("T(QUERY PLAN:{oid}) D(")).expect(&reply);
        let document = rest.strip_suffix(") C(EXPLAIN) Z(I)").expect(&reply);
        assert!(!document.contains(") D("), "{reply}");
        document.to_owned()
    };
    let json: serde_json::Value = serde_json::from_str(&document("JSON", 114).await).unwrap();
    assert_eq!(json[0]["Plan"]["Actual Rows"], 0);
    assert!(json[0]["Execution Time"].is_number() && json[0]["Pages Fetched"].is_number(), "{json}");
    let xml = document("XML", 142).await;
    assert!(xml.contains("<Index-Cond>(a &gt; ?)</Index-Cond>"), "{xml}");
    assert!(xml.ends_with("</Execution-Time>\n  </Query>\n</explain>"), "{xml}");
    let yaml = document("YAML", 25).await;
    assert!(
        yaml.starts_with("- Plan:\n    Actual Rows: 0\n    Node Type: \"Select\"\n    Plans:\n      - "),
        "{yaml}"
    );
    assert!(yaml.lines().last().unwrap().starts_with("  Execution Time: "), "{yaml}");
}
