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
