//! A portal is read in parts that do not match the windows in which its rows are made.

use crate::Server;

#[tokio::test]
async fn a_portal_gives_every_row_once_across_windows() {
    let (_server, mut wire) = Server::with_table().await;
    wire.check("Q INSERT INTO t SELECT generate_series(1, 90)", "C(INSERT 0 90) Z(I)").await;
    let query = "SELECT *, repeat('x', 20000) FROM t ORDER BY 1";
    wire.send(&format!("P - {query} | B p - | E p 2 | E p 2 | E p 30 | E p 1 | E p | E p 1 | S")).await;
    let rows = |range: std::ops::Range<i32>| String::from_iter(range.map(|n| format!("D({n},) ")));
    let [a, b, c, d, e] = [1..3, 3..5, 5..35, 35..36, 36..91].map(rows);
    let replies = wire.receive_until_ready(1).await.replace('x', "");
    assert_eq!(replies, format!("1 2 {a}s {b}s {c}s {d}s {e}C(SELECT 55) C(SELECT 0) Z(I)"));
}

#[tokio::test]
async fn a_fetch_is_described_behind_the_call_that_opens_its_cursor() {
    let (_server, mut wire) = Server::with_table().await;
    let define = "Q CREATE FUNCTION f(c refcursor) RETURNS int LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR SELECT 7 AS n; RETURN 1; END $$";
    wire.check(define, "C(CREATE FUNCTION) Z(I)").await;
    wire.check("Q BEGIN", "C(BEGIN) Z(T)").await;
    wire.send("P - SELECT f('c') | B - - | E - | P - FETCH ALL c | B - - | DP - | E - | S").await;
    let replies = wire.receive_until_ready(1).await;
    assert!(replies.contains("T(n") && replies.contains("D(7)"), "{replies}");
}
