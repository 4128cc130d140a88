//! What statements over several databases may cost, on real nodes. Their answers are in `cases/across.sql`.

use anyhow::{Result, ensure};

use crate::{
    pair::Servers,
    wire::{Request, Wire},
};

/// Each statement gives this SQLSTATE, or this for its first row.
pub async fn check(wire: &mut Wire, steps: &[(&str, &str)]) -> Result<()> {
    for (sql, expected) in steps {
        let reply = wire.send(&Request::parse(sql)).await?;
        let row = reply.lines.iter().find(|line| line.starts_with('\'')).map(|it| it.replace('\'', ""));
        let got = if reply.state.is_empty() { row.unwrap_or_default() } else { reply.state };
        ensure!(got == *expected, "{sql} gave {got} {}", reply.message);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_rows_and_columns_that_matter_are_brought() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pool = servers.pool(0).await?.ours;
    pool.run(
        "CREATE SCHEMA mine; CREATE SCHEMA theirs; CREATE TABLE mine.t AS SELECT generate_series(7, 8) AS a",
    )
    .await?;
    pool.run(
        "CREATE TABLE theirs.large AS SELECT a, repeat('x', 100000) AS body FROM generate_series(1, 170) a",
    )
    .await?;
    let steps = [
        ("SELECT length(body) FROM mine.t JOIN theirs.large USING (a)", "54000"),
        ("SELECT count(*) FROM mine.t JOIN theirs.large USING (a)", "2"),
        ("SELECT length(body) FROM mine.t JOIN theirs.large USING (a) WHERE a = 7", "100000"),
        (
            "SELECT length(body) FROM mine.t LEFT JOIN theirs.large l ON l.a = t.a WHERE t.a IN (7, 9)",
            "100000",
        ),
        ("SELECT count(body) FROM mine.t, theirs.large l WHERE abs(l.a) % 100 = 0", "2"),
        (
            "SELECT count(*) FROM mine.t WHERE EXISTS (SELECT body FROM theirs.large l WHERE l.a < 9 AND l.a = t.a)",
            "2",
        ),
        ("SELECT n FROM mine.t, (SELECT sum(length(body)) AS n FROM theirs.large) l", "17000000"),
        (
            "SELECT length(body) FROM mine.t, (SELECT body FROM theirs.large ORDER BY a DESC LIMIT 2) l",
            "100000",
        ),
        ("SELECT * FROM mine.t WHERE a IN (SELECT a FROM theirs.large) ORDER BY 1", "7"),
        ("SELECT count(*) FROM (SELECT * FROM mine.t) t JOIN theirs.large USING (a)", "2"),
        ("SELECT count(*) FROM (SELECT *, 1 AS select FROM (mine.t CROSS JOIN theirs.large l)) x", "54000"),
        // The limit is for all parts together.
        (
            "SELECT count(x.body || y.body) FROM mine.t, theirs.large x, theirs.large y WHERE x.a < 90 AND y.a > 80",
            "54000",
        ),
        ("SELECT sum(length(body)) FROM theirs.large JOIN mine.t USING (a)", "200000"),
    ];
    check(&mut pool, &steps).await
}
