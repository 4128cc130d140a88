//! `bucketbound query`.

use std::{
    net::SocketAddr,
    process::{Output, Stdio},
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use anyhow::Result;
use futures::future::try_join_all;
use lab::cluster::{Cache, Cluster};
use rand::seq::index::sample;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader, copy},
    net::{TcpListener, TcpStream},
    process::Command,
};

use crate::support::*;

const BY_OWNERS: &str = "SELECT cents FROM balances";
const BY_LOGINS: &str = "SELECT cents FROM balances WHERE current_database() <> ''";

fn query(addresses: &[SocketAddr], flags: &[&str], sql: &str) -> Command {
    let url = format!("postgres://{}", Vec::from_iter(addresses.iter().map(ToString::to_string)).join(","));
    let mut command = Command::new(BINARY);
    command.args(["query", "--url", &url, "--databases", "m*"]).args(flags).arg(sql).kill_on_drop(true);
    command
}

/// Its exit code, what it printed, and what it complained of.
async fn run(cluster: &Cluster, flags: &[&str], sql: &str) -> Result<(i32, String, String)> {
    let Output { status, stdout, stderr } = query(&cluster.sql_addresses(), flags, sql).output().await?;
    Ok((status.code().unwrap_or(-1), String::from_utf8(stdout)?, String::from_utf8(stderr)?))
}

/// `m00`, `m01` and so on, with 1,000 cents each.
async fn create_merchants(cluster: &Cluster, count: usize) -> Result<()> {
    let create = async |number| {
        let name = format!("m{number:02}");
        let sql = format!("CREATE DATABASE {name}; CREATE TABLE {name}.balances AS SELECT 1000 AS cents");
        anyhow::Ok(insist(&mut connect(cluster, 0).await?, &sql).await?)
    };
    try_join_all((0..count).map(create)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_total_is_exact_while_payments_flow_and_a_node_dies() -> Result<()> {
    const MERCHANTS: usize = 40;
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 3, &[])).await?;
    create_merchants(&cluster, MERCHANTS).await?;

    let payer = async |_| -> Result<()> {
        let mut connection = connect(&cluster, 0).await?;
        loop {
            let pair = sample(&mut rand::rng(), MERCHANTS, 2);
            let (from, to, cents) = (pair.index(0), pair.index(1), rand::random_range(1..1000));
            let payment = format!(
                "UPDATE m{from:02}.balances SET cents = cents - {cents}; UPDATE m{to:02}.balances SET cents = cents + {cents}"
            );
            let _ = connection.query(&payment).await;
        }
    };
    // Few at a time, so that many payments commit between the first database and the last.
    let balances = async |sql| {
        let (code, rows, said) = run(&cluster, &["--concurrency", "2"], sql).await?;
        assert_eq!((code, rows.lines().count()), (0, 1 + MERCHANTS), "{rows}{said}");
        let cents = rows.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse::<i64>().unwrap());
        assert_eq!(cents.sum::<i64>(), 1000 * MERCHANTS as i64, "{rows}{said}");
        anyhow::Ok((rows, said.split_once("as of ").unwrap().1.lines().next().unwrap().to_owned()))
    };
    let audits = async {
        let (first, moment) = balances(BY_OWNERS).await?;
        for round in 0..12 {
            let victim = cluster.node(1 + round % 2);
            tokio::try_join!(balances([BY_LOGINS, BY_OWNERS][round / 6]), victim.restart(Cache::Empty))?;
        }
        assert_ne!(balances(BY_LOGINS).await?.0, first, "no payment was made");
        for sql in [BY_OWNERS, BY_LOGINS] {
            assert_eq!(run(&cluster, &["--as-of", &moment], sql).await?.1, first);
        }
        anyhow::Ok(())
    };
    tokio::select! {
        audited = audits => audited,
        paid = try_join_all((0..30).map(payer)) => paid.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_reads_the_databases_of_its_moment_and_names_those_that_fail() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 2)).await?;
    create_merchants(&cluster, 3).await?;
    let mut client = connect(&cluster, 0).await?;
    insist(
        &mut log_in(&cluster, 0, "postgres", "m01").await?,
        "CREATE SCHEMA m00; CREATE TABLE m00.balances AS SELECT 7 AS cents",
    )
    .await?;
    let moment = ask(&mut client, "SELECT now()").await;
    let changes = "DROP DATABASE m01; ALTER TABLE m02.balances ADD currency text; CREATE DATABASE m03";
    insist(&mut client, changes).await?;
    let then = ["--as-of", &*moment];

    let (code, rows, _) = run(&cluster, &then, "SELECT * FROM balances").await?;
    assert_eq!((code, &*rows), (0, "database,cents\nm00,1000\nm01,1000\nm02,1000\n"));

    let (code, rows, said) = run(&cluster, &[], "SELECT * FROM balances").await?;
    assert_eq!((code, &*rows), (1, "database,cents\nm00,1000\n"));
    for complaint in ["m02: its columns are (cents, currency)", "m03: relation", "2 of 3 databases failed"] {
        assert!(said.contains(complaint), "{said}");
    }

    // Here `m00` is a schema of each database, which only the one that has since been dropped had.
    let (_, rows, said) =
        run(&cluster, &then, "SELECT cents, current_database() AS own FROM m00.balances").await?;
    assert_eq!(rows, "database,cents,own\nm01,7,m01\n", "{said}");

    let awkward = "SELECT NULL AS \"a,b\", '' AS empty, E'say \"hi\"\\n' AS text FROM balances WHERE cents > 0 -- why not";
    let (_, rows, _) = run(&cluster, &then, awkward).await?;
    assert!(rows.starts_with("database,\"a,b\",empty,text\nm00,,\"\",\"say \"\"hi\"\"\n\"\nm01,"), "{rows}");
    let (_, rows, _) = run(&cluster, &["--json", "--as-of", &moment], awkward).await?;
    assert_eq!(
        rows.lines().next(),
        Some(r#"{"database":"m00","a,b":null,"empty":"","text":"say \"hi\"\n"}"#)
    );

    let refusals = [
        (&[][..], "DELETE FROM balances", "must only read"),
        (&["--as-of", "2001-01-01"], "SELECT 1", "too old"),
        (&["--as-of", "whenever"], "SELECT 1", "invalid input syntax"),
    ];
    for (flags, sql, complaint) in refusals {
        let (code, rows, said) = run(&cluster, flags, sql).await?;
        assert!(code == 1 && rows.is_empty() && said.contains(complaint), "{sql}: {rows}{said}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_result_takes_little_memory_and_a_broken_connection_repeats_no_row() -> Result<()> {
    const MERCHANTS: usize = 30;
    const ROWS: usize = 10_000;
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    create_merchants(&cluster, MERCHANTS).await?;

    // It hangs up on every third connection after 5 MB, in the middle of its database.
    static CUTS: AtomicUsize = AtomicUsize::new(0);
    let (proxy, node) = (TcpListener::bind("127.0.0.1:0").await?, cluster.node(0).sql);
    let address = proxy.local_addr()?;
    tokio::spawn(async move {
        let mut limits = [u64::MAX, u64::MAX, 5_000_000].into_iter().cycle();
        while let (Ok((mut client, _)), Ok(mut node)) = (proxy.accept().await, TcpStream::connect(node).await)
        {
            let limit = limits.next().unwrap();
            tokio::spawn(async move {
                let ((mut requests, mut to_client), (answers, mut to_node)) = (client.split(), node.split());
                let mut answers = answers.take(limit);
                tokio::select! {
                    _ = copy(&mut requests, &mut to_node) => {}
                    _ = copy(&mut answers, &mut to_client) => { CUTS.fetch_add(usize::from(answers.limit() == 0), SeqCst); }
                }
            });
        }
    });

    let sql = format!("SELECT n, repeat('x', cents) FROM balances, generate_series(1, {ROWS}) n ORDER BY n");
    let mut child = query(&[address], &["--concurrency", "4"], &sql).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_eq!(lines.next_line().await?.as_deref(), Some("database,n,repeat"));
    for merchant in 0..MERCHANTS {
        // Before the last database, which cannot fit in the pipe, so that the process is still there.
        if merchant == MERCHANTS - 1 {
            let status = std::fs::read_to_string(format!("/proc/{}/status", child.id().unwrap()))?;
            let peak = status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next());
            assert!(peak.unwrap().parse::<usize>()? < 100_000, "300 MB of rows took {peak:?} kB");
        }
        for row in 1..=ROWS {
            assert!(lines.next_line().await?.unwrap().starts_with(&format!("m{merchant:02},{row},x")));
        }
    }
    assert!(lines.next_line().await?.is_none() && child.wait().await?.success() && CUTS.load(SeqCst) > 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_means_what_it_does_to_a_client_of_each_database() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    create_merchants(&cluster, 3).await?;
    for (database, schema) in [("m00", "billing"), ("m01", "postgres")] {
        let create = format!("CREATE SCHEMA {schema}; CREATE TABLE {schema}.balances AS SELECT 7 AS cents");
        insist(&mut log_in(&cluster, 0, "postgres", database).await?, &create).await?;
    }
    let settings =
        "ALTER DATABASE m00 SET search_path = billing; ALTER DATABASE m02 SET TimeZone = 'Asia/Tokyo'";
    insist(&mut connect(&cluster, 0).await?, settings).await?;

    let sql = "SELECT cents, '2027-01-31 20:00+00'::timestamptz::date AS day FROM balances";
    let (_, rows, said) = run(&cluster, &[], sql).await?;
    assert_eq!(
        rows, "database,cents,day\nm00,7,2027-01-31\nm01,7,2027-01-31\nm02,1000,2027-02-01\n",
        "{said}"
    );

    for sql in ["SELECT cents AS database FROM balances", "SELECT sum(cents), sum(-cents) FROM balances"] {
        let (code, rows, said) = run(&cluster, &["--json"], sql).await?;
        assert!(code == 1 && rows.is_empty() && said.contains("in each object twice"), "{rows}{said}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_database_is_listed_and_fails_alone() -> Result<()> {
    const MERCHANTS: usize = 130;
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    create_merchants(&cluster, MERCHANTS).await?;
    // An export has the owner publish a snapshot.
    printed(&cluster, &["export", "m01"]).await?;
    crate::common::until_snapshot_counts(&cluster, "m01").await?;
    cluster.node(0).kill().await;
    let bucket = bucket::Bucket::new(host::Host::real(), std::sync::Arc::new(cluster.store()?));
    let prefix = protocol::keys::shard(&protocol::ShardId("m01".into()));
    let manifest = pages::newest_manifest(&bucket, &prefix).await.unwrap().key;
    bucket.put(&manifest, "damaged".into()).await;
    cluster.node(0).restart(Cache::Empty).await?;

    let listed =
        ask(&mut connect(&cluster, 0).await?, "SELECT count(*) FROM pg_database WHERE datname LIKE 'm%'")
            .await;
    assert_eq!(listed, MERCHANTS.to_string());
    let (code, rows, said) = run(&cluster, &[], "SELECT cents FROM balances").await?;
    assert_eq!((code, rows.lines().count()), (1, MERCHANTS), "{said}");
    assert!(said.contains("m01: ") && said.contains(&manifest), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owners_give_what_logins_would_or_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 2)).await?;
    create_merchants(&cluster, 3).await?;
    let views = "CREATE SCHEMA postgres; CREATE TABLE postgres.own AS SELECT date '2027-01-31' AS day;
        CREATE FUNCTION place() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_database() || current_schema; END';
        CREATE VIEW named AS SELECT place(), current_user AS who;
        CREATE VIEW set AS SELECT current_setting('search_path') AS path";
    for database in ["m00", "m01", "m02"] {
        insist(&mut log_in(&cluster, 0, "postgres", database).await?, views).await?;
    }
    let mut client = connect(&cluster, 0).await?;
    insist(&mut client, "DELETE FROM m01.balances; ALTER DATABASE m02 SET TimeZone = 'Asia/Tokyo'").await?;
    let moment = ask(&mut client, "SELECT now()").await;
    let cases = [
        ("SELECT sum(cents), count(*) FROM balances", true),
        (
            "SELECT *, E'\"\\\\\\n' AS text, NULL AS none, ARRAY[1.50] AS list FROM public.balances ORDER BY 1 LIMIT 1",
            true,
        ),
        ("SELECT day::timestamptz FROM own JOIN postgres.own AS same USING (day)", true),
        ("TABLE named", false),
        ("TABLE set", false),
        ("SELECT count(*) FROM pg_tables", false),
    ];
    for (sql, is_gathered) in cases {
        let each = format!("SET bucketbound.as_of = '{moment}'; EXECUTE $q${sql}$q$ ON DATABASES 'm*'");
        let gathered = client.query(&each).await;
        if !is_gathered {
            assert_eq!(gathered.unwrap_err().code(), Some("0A000"), "{sql}");
            continue;
        }
        assert_eq!(gathered?[1].rows.len(), 3, "{sql}");
        let by_logins = format!("SELECT * FROM ({sql}) q WHERE current_database() <> ''");
        let (first, second) = (
            run(&cluster, &["--as-of", &moment], sql).await?,
            run(&cluster, &["--as-of", &moment], &by_logins).await?,
        );
        assert!(first.0 == 0 && first == second, "{first:?} {second:?}");
    }
    let (_, rows, _) = run(&cluster, &[], "SELECT gen_random_uuid(), random() FROM own").await?;
    let drawn = std::collections::BTreeSet::from_iter(rows.lines().flat_map(|row| row.split(',')));
    assert_eq!(drawn.len(), 12, "{rows}");

    let refusals = [
        ("", "DELETE FROM balances", "0A000"),
        ("", "TABLE m00.public.balances", "0A000"),
        ("SET ROLE analyst;", BY_OWNERS, "42501"),
    ];
    insist(&mut connect(&cluster, 0).await?, "CREATE ROLE analyst; GRANT SELECT ON ALL DATABASES TO analyst")
        .await?;
    for (role, sql, state) in refusals {
        let each = format!("{role} SET bucketbound.as_of = '{moment}'; EXECUTE '{sql}' ON DATABASES 'm*'");
        assert_eq!(connect(&cluster, 0).await?.query(&each).await.unwrap_err().code(), Some(state), "{sql}");
    }
    Ok(())
}
