//! One client's slow or greedy work, and what the others see of it.

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use lab::{
    bucket::Faults,
    chaos::MEMORY_OVERHEAD,
    client::{Connection, Login},
    cluster::Cluster,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::support::*;

const ENDLESS: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r";

/// Sends a write to `m.t` that turns endless under the lock, and returns once it holds that.
///
/// A slow write takes the lock only if its first run ends and the database has changed meanwhile. So this one counts
/// to a bound, which is lifted while it counts. If the lifting comes too early or too late, we try again.
async fn hold_lock(cluster: &Cluster, gateway: usize, other: &mut Connection) -> Result<Connection> {
    let count = ENDLESS.replace("FROM r)", "FROM r WHERE n < (SELECT n FROM m.bound))");
    let write = format!("INSERT INTO m.t {count}");
    for _ in 0..10 {
        insist(other, "UPDATE m.bound SET n = 2000000").await?;
        let mut writer = connect(cluster, gateway).await?;
        writer.query("SET statement_timeout = 0").await?;
        let is_locked = async {
            sleep(SECOND / 10).await;
            let _ = other.query("UPDATE m.bound SET n = 1000000000000000").await;
            for _ in 0..100 {
                if other.query("DELETE FROM m.t").await.is_err_and(|failure| failure.code() == Some("40001"))
                {
                    return true;
                }
                sleep(SECOND / 10).await;
            }
            false
        };
        let mut is_locked = std::pin::pin!(is_locked);
        tokio::select! {
            ended = writer.query(&write) => drop((ended?, is_locked.await)),
            is_locked = &mut is_locked => if is_locked { return Ok(writer) },
        }
    }
    anyhow::bail!("the write never took the lock")
}

#[tokio::test]
async fn a_write_stops_when_its_client_or_its_clients_node_is_gone() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 3)).await?;
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE m; CREATE TABLE m.t (n BIGINT)").await?;
    insist(&mut connect(&cluster, 0).await?, "CREATE TABLE m.bound AS SELECT 0::bigint AS n").await?;
    let mut owner = None;
    eventually("m has an owner", async || {
        owner = cluster.manifest().owners().await?.get("m").copied();
        Ok(owner.is_some())
    })
    .await?;
    let owner = owner.context("just seen")?;
    let (gateway, mut other) = ((owner + 1) % 3, connect(&cluster, owner).await?);

    for fate in ["hangs up", "is paused", "is killed"] {
        let gateway = if fate == "is killed" { (gateway + 1) % 3 } else { gateway };
        let writer = hold_lock(&cluster, gateway, &mut other).await?;
        match fate {
            "hangs up" => drop(writer),
            "is paused" => cluster.node(gateway).pause().await,
            _ => cluster.node(gateway).kill().await,
        }
        let write = timeout(25 * SECOND, insist(&mut other, "INSERT INTO m.t VALUES (1)")).await;
        write.with_context(|| format!("the lock is still held after its caller {fate}"))??;
        cluster.node(gateway).resume();
    }
    Ok(())
}

/// Through the owner and through its peer, so that both whole frames and pieces are counted.
#[tokio::test]
async fn large_requests_and_unread_results_are_bounded_and_leave_room_for_others() -> Result<()> {
    const MEMORY: u64 = 256 << 20;
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 2, &["--memory", &MEMORY.to_string()])).await?;
    let mut honest = [connect(&cluster, 0).await?, connect(&cluster, 1).await?];
    insist(&mut honest[0], "CREATE DATABASE greedy; CREATE TABLE greedy.t AS SELECT 1 AS n").await?;
    insist(&mut honest[0], "CREATE USER greedy PASSWORD 'p'; GRANT SELECT ON DATABASE greedy TO greedy")
        .await?;
    insist(&mut honest[0], "CREATE DATABASE m; CREATE TABLE m.t (note TEXT)").await?;

    // Three gigabytes in all.
    let report = "SELECT repeat('x', 1000000) FROM t, generate_series(1, 30)";
    let login = Login { user: "greedy".into(), password: Some("p".into()), database: "greedy".into() };
    let ask = async |node: usize| {
        let mut stream = TcpStream::connect(cluster.node(node % 2).sql).await?;
        Connection::open(&mut stream, &login).await?;
        let length = (report.len() as u32 + 5).to_be_bytes();
        stream.write_all(&[b"Q", &length[..], report.as_bytes(), b"\0"].concat()).await?;
        let mut beginning = [0; 32];
        stream.read_exact(&mut beginning).await?;
        anyhow::Ok((beginning, stream))
    };
    let unread = try_join_all((0..100).map(ask)).await?;
    let count =
        |text: &[u8]| unread.iter().filter(|(it, _)| it.windows(text.len()).any(|it| it == text)).count();
    let [answered, refused, threadless] = [b"repeat", b"C53200", b"C40001"].map(|text| count(text));
    assert!(
        answered > 0 && refused > 0,
        "{answered} answered, {refused} had no room, {threadless} no thread"
    );

    let note: String = (0..100_000).map(|number| format!("{number:08x}")).collect();
    for connection in &mut honest {
        let sql = format!("INSERT INTO m.t VALUES ('{note}') RETURNING note");
        assert_eq!(insist(connection, &sql).await?[0].rows[0].text(0), Some(&*note));
        // Large rows that the session makes itself keep their place among those that it waits for.
        let [here, there] = ["", " FROM m.t LIMIT 1"].map(|from| format!("SELECT repeat('x', 100000){from}"));
        let answers = insist(connection, &format!("{here}; {there}; SELECT 1; {here}; {there}")).await?;
        let lengths =
            Vec::from_iter(answers.iter().flat_map(|it| &it.rows).map(|row| row.text(0).map(str::len)));
        assert_eq!(lengths, [100_000, 100_000, 1, 100_000, 100_000].map(Some));
        assert!(answers.iter().all(|answer| answer.rows.len() == 1));
    }
    for node in cluster.nodes() {
        let peak = node.peak_resident_bytes()?;
        assert!(peak < MEMORY + MEMORY_OVERHEAD, "a node took {} MiB", peak >> 20);
    }
    Ok(())
}

/// The endless statements outlast the test, so whatever waited for one of them would fail it.
#[tokio::test]
async fn a_crowd_of_endless_statements_keeps_neither_a_report_nor_a_revoke_waiting() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory", "512MiB"])).await?;
    let mut honest = connect(&cluster, 0).await?;
    insist(&mut honest, "CREATE USER greedy PASSWORD 'p'").await?;
    for name in ["g0", "g1", "g2", "g3", "m"] {
        let create = format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 1::bigint AS n");
        insist(&mut honest, &format!("{create}; GRANT ALL ON DATABASE {name} TO greedy")).await?;
    }
    let login = Login { user: "greedy".into(), password: Some("p".into()), ..Login::default() };
    let address = cluster.node(0).sql.to_string();
    let mut crowd = try_join_all((0..70).map(|_| Connection::connect(&address, &login))).await?;
    let send = async |(number, connection): (usize, &mut Connection)| {
        let sql = match number {
            0 => format!("ALTER ROLE greedy PASSWORD 'p'; INSERT INTO g0.t {ENDLESS}"),
            _ => format!("SELECT ({ENDLESS}) FROM g{}.t", number % 4),
        };
        connection.query(&sql).await
    };
    let others = async {
        sleep(SECOND).await;
        honest.query("SELECT count(*) FROM m.t, generate_series(1, 1000000)").await?;
        honest.query("REVOKE ALL ON DATABASE m FROM greedy").await
    };
    tokio::select! {
        _ = join_all(crowd.iter_mut().enumerate().map(send)) => anyhow::bail!("the endless statements ended"),
        done = timeout(30 * SECOND, others) => done??,
    };
    Ok(())
}

/// The role writes a database of its own, and so needs the lock of the merchant that it may only read.
#[tokio::test]
async fn a_role_that_may_only_read_a_database_cannot_keep_its_writers_waiting() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 2)).await?;
    let mut merchant = connect(&cluster, 0).await?;
    for name in ["m", "own", "payee"] {
        let create = format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 1::bigint AS n");
        insist(&mut merchant, &create).await?;
    }
    let grants = "GRANT SELECT ON DATABASE m TO reader; GRANT ALL ON DATABASE own TO reader";
    insist(&mut merchant, &format!("CREATE USER reader PASSWORD 'p'; {grants}")).await?;
    let login = Login { user: "reader".into(), password: Some("p".into()), ..Login::default() };
    let mut reader = Connection::connect(&cluster.node(1).sql.to_string(), &login).await?;

    // While nobody else wants the lock, such a transaction commits however slow its parts are.
    let slow = "SELECT count(*) FROM generate_series(1, 300000)";
    let report = format!("SELECT ({slow}) FROM m.t; INSERT INTO own.t {slow}");
    assert_eq!(insist(&mut reader, &report).await?[0].rows[0].integer(0), Some(300_000));

    // The first attack's read ends, but loses unless the writer stalls for the whole of it, which is over half a second.
    let losing =
        format!("SELECT ({}) FROM m.t; INSERT INTO own.t VALUES (2)", slow.replace("300000", "50000000"));
    let endless_read = format!("SELECT ({ENDLESS}) FROM m.t; INSERT INTO own.t VALUES (2)");
    let endless_write = format!("SELECT n FROM m.t; INSERT INTO own.t SELECT 2 FROM ({ENDLESS}) AS counted");
    let brief =
        format!("SELECT ({}) FROM m.t; INSERT INTO own.t VALUES (3)", slow.replace("300000", "5000000"));
    let mut brief_commits = 0;
    for write in ["UPDATE m.t SET n = n + 1", "UPDATE m.t SET n = n - 1; UPDATE payee.t SET n = n + 1"] {
        // A briefer read can fit between two writes by chance. If it could keep the lock, it would always commit.
        let mut merchant = connect(&cluster, 0).await?;
        let writes = async {
            loop {
                merchant.query(write).await?;
            }
        };
        let until_refused = async {
            for _ in 0..20 {
                let Err(failure) = reader.query(&brief).await else {
                    brief_commits += 1;
                    continue;
                };
                return assert_eq!(failure.code(), Some("40001"), "{failure}");
            }
            panic!("the brief attack always committed");
        };
        tokio::select! {
            () = until_refused => {}
            failed = writes => return failed,
        }

        for attack in [&losing, &endless_read, &endless_write] {
            let mut reader = Connection::connect(&cluster.node(1).sql.to_string(), &login).await?;
            let mut merchant = connect(&cluster, 0).await?;
            // A write that had to wait out its patience would be refused, and none is tried twice.
            let writes = async {
                loop {
                    merchant.query(write).await?;
                }
            };
            let patience = if attack == &losing { 50 * SECOND } else { 5 * SECOND };
            let ended = tokio::select! {
                ended = timeout(patience, reader.query(attack)) => ended,
                failed = writes => return failed,
            };
            let expected = (attack == &losing).then_some("40001");
            let failure = ended.ok().map(|ended| ended.expect_err("the attack committed"));
            assert_eq!(failure.as_ref().and_then(|it| it.code()), expected, "{attack}: {failure:?}");
        }
    }
    assert_eq!(insist(&mut reader, "SELECT FROM own.t WHERE n = 2").await?[0].rows.len(), 0);
    let kept = insist(&mut reader, "SELECT FROM own.t WHERE n = 3").await?;
    assert_eq!(kept[0].rows.len(), brief_commits);
    Ok(())
}

/// Each would keep its turn for half a second, so in a queue the last would wait for five or more.
#[tokio::test]
async fn a_role_that_may_only_read_keeps_nobody_waiting_after_a_conflict() -> Result<()> {
    const READ: &str = "SELECT a FROM t";
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 1, &[]).await?;
    insist(&mut administrator, "INSERT INTO m1.t VALUES ('old')").await?;
    insist(&mut administrator, "GRANT SELECT ON DATABASE m1 TO m2").await?;
    let mut readers = try_join_all((0..30).map(|_| log_in(&cluster, 0, "m2", "m1"))).await?;
    try_join_all(readers.iter_mut().map(|reader| reader.query("BEGIN"))).await?;

    let mut merchant = log_in(&cluster, 0, "m1", "m1").await?;
    for step in ["BEGIN", READ] {
        merchant.query(step).await?;
    }
    insist(&mut administrator, "UPDATE m1.t SET a = 'new'").await?;
    let lost = merchant.query("UPDATE t SET a = 'mine'; COMMIT").await.unwrap_err();
    assert_eq!(lost.code(), Some("40001"));

    let reads = try_join_all(readers.iter_mut().map(|reader| reader.query(READ)));
    timeout(9 * SECOND / 2, reads).await.context("the readers are taking turns")??;
    Ok(())
}

/// A node of two threads has 256 of them under way, so the last waits for five of the bucket's answers, or is refused.
#[tokio::test]
async fn a_merchants_flood_of_brief_transactions_queues_behind_itself() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--threads", "2"])).await?;
    let administrator = &mut connect(&cluster, 0).await?;
    insist(
        administrator,
        "CREATE DATABASE m; CREATE TABLE m.t (a int); CREATE USER m; GRANT ALL ON DATABASE m TO m",
    )
    .await?;
    let mut flood = try_join_all((0..1100).map(|_| log_in(&cluster, 0, "m", "m"))).await?;
    cluster.set_faults(Some(0), Faults { delay: SECOND / 2, ..Faults::default() }).await?;
    let began = std::time::Instant::now();
    join_all(flood.iter_mut().map(|connection| connection.query("TABLE t"))).await;
    assert!(began.elapsed() >= 2 * SECOND);
    Ok(())
}
