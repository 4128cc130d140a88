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
    wire.send("Q EXPLAIN ANALYZE INSERT INTO t VALUES (2), (3)").await;
    let reply = wire.receive_until_ready(1).await;
    assert!(
        reply.starts_with("T(QUERY PLAN:25) D(Insert on t (actual rows=2)) D(Execution Time: "),
        "{reply}"
    );
    wire.check("Q SELECT a FROM t", "T(a:23) D(2) D(3) C(SELECT 2) Z(I)").await;
}
