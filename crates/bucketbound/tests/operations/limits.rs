//! Each limit that ALTER ROLE and ALTER DATABASE set, on real processes.

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Rows of about a kilobyte.
fn insert(table: &str, rows: usize) -> String {
    format!("INSERT INTO {table} SELECT repeat(md5(n::text), 31) FROM generate_series(1, {rows}) n")
}

#[tokio::test]
async fn timeouts_bind_a_database_whichever_one_the_client_connected_to() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let mut pool = log_in(&cluster, 1, "postgres", "postgres").await?;
    let set = "ALTER DATABASE m1 SET statement_timeout = 300; ALTER ROLE m2 SET idle_in_transaction_session_timeout = 100";
    insist(&mut administrator, set).await?;
    let mut merchant = log_in(&cluster, 1, "m2", "m2").await?;
    let endless = "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) \
                   INSERT INTO m1.t SELECT count(*) FROM r";
    assert_eq!(tokio::time::timeout(30 * SECOND, ask(&mut pool, endless)).await?, "57014");
    merchant.query("SET idle_in_transaction_session_timeout = 0; BEGIN").await?;
    sleep(SECOND).await;
    assert!(merchant.query("COMMIT").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_write_rate_slows_every_kind_of_writer_and_no_reader() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    insist(&mut administrator, "ALTER DATABASE m1 SET bucketbound.write_rate = '100kB'").await?;
    let mut pool = log_in(&cluster, 1, "postgres", "postgres").await?;
    let (write, other) = (insert("m1.t", 100), insert("m2.t", 1));
    let kinds = [
        vec![write.clone()],
        vec![format!("{other}; {write}")],
        vec!["BEGIN".into(), write, "COMMIT".into()],
    ];
    // The first two are the burst and the credit.
    let began = Instant::now();
    for statement in kinds.iter().cycle().take(6).flatten() {
        assert_eq!(ask(&mut pool, statement).await, "");
    }
    assert!(began.elapsed() >= 7 * SECOND / 2, "{:?}", began.elapsed());

    assert_eq!(ask(&mut pool, &insert("m1.t", 10_000)).await, "");
    let mut merchant = log_in(&cluster, 0, "m1", "m1").await?;
    assert_eq!(ask(&mut merchant, &insert("t", 1)).await, "53400");
    assert_eq!(ask(&mut pool, &format!("{other}; {}", insert("m1.t", 1))).await, "53400");
    assert_eq!(ask(&mut pool, &format!("{other}; SELECT count(*) FROM m1.t")).await, "10600");
    assert_eq!(ask(&mut pool, "SELECT count(*) FROM m2.t").await, "3");
    Ok(())
}

#[tokio::test]
async fn memory_scratch_and_size_are_held_to_what_is_stored() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let rows = "FROM generate_series(1, 30000) n";
    let cases = [
        (
            "bucketbound.statement_memory",
            format!("INSERT INTO DB.t SELECT left(string_agg(repeat('x', 1000), ''), 1) {rows}"),
            "53200",
        ),
        (
            "temp_file_limit",
            format!(
                "INSERT INTO DB.t SELECT min(x) FROM (SELECT DISTINCT repeat('x', 1000) || n AS x {rows}) s"
            ),
            "53400",
        ),
        ("bucketbound.max_size", insert("DB.t", 12_000), "53100"),
    ];
    for (limit, statement, code) in cases {
        let (in_m1, in_m2) = (statement.replace("DB", "m1.public"), statement.replace("DB", "m2.public"));
        let set = format!("ALTER DATABASE m1 RESET ALL; ALTER DATABASE m1 SET {limit} = '8MB'");
        insist(&mut administrator, &set).await?;
        for (node, user, database) in [(0, "m1", "m1"), (1, "m1", "postgres"), (1, "postgres", "m2")] {
            let mut client = log_in(&cluster, node, user, database).await?;
            assert_eq!(ask(&mut client, &in_m1).await, code, "{limit} for {user}");
            client.query("BEGIN").await?;
            assert_eq!(ask(&mut client, &in_m1).await, code, "{limit} for {user}, interactively");
            client.query("COMMIT").await?;
        }
        let both = format!("INSERT INTO m2.t VALUES ('half'); {in_m1}");
        assert_eq!(ask(&mut log_in(&cluster, 0, "postgres", "postgres").await?, &both).await, code);

        let mut other = log_in(&cluster, 1, "m2", "m2").await?;
        assert_eq!(ask(&mut other, &format!("SET LOCAL {limit} = '8MB'; {in_m2}")).await, code);
        assert_eq!(ask(&mut other, &in_m2).await, "", "{limit}");
    }
    let kept = "SELECT count(*) FROM m1.t; SELECT count(*) FROM m2.t WHERE a = 'half'";
    assert_eq!(ask(&mut administrator, kept).await, "0,0");
    Ok(())
}
