//! `status`, `pg_cluster`, metrics, readiness and logs, while things go wrong.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::Result;
use lab::{
    bucket::{Faults, Outage},
    chaos::{self, Rig},
    client::{Connection, Login, Statement, Style},
    cluster::{Cluster, Port},
};
use serde_json::Value;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};

use crate::support::*;

async fn rows(connection: &mut Connection, sql: &str) -> Result<String> {
    Ok(format!("{:?}", insist(connection, sql).await?.pop().unwrap().rows))
}

async fn get(address: SocketAddr, path: &str) -> Result<(u16, String)> {
    let client = reqwest::Client::builder().no_proxy().build()?;
    let response = client.get(format!("http://{address}{path}")).send().await?;
    Ok((response.status().as_u16(), response.text().await?))
}

/// The sum of the samples whose names and labels start so.
pub async fn metric(address: SocketAddr, start: &str) -> Result<f64> {
    let (_, text) = get(address, "/metrics").await?;
    let samples =
        text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
    let samples: BTreeMap<_, f64> = samples.map(|(name, value)| (name, value.parse().unwrap())).collect();
    let start = format!("bucketbound_{start}");
    Ok(samples.iter().filter(|(name, _)| name.starts_with(&start)).map(|(_, value)| value).sum())
}

fn events(cluster: &Cluster, node: usize, message: &str) -> Result<Vec<Value>> {
    let log = log_of(cluster, node)?;
    let events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    Ok(events.filter(|event| event["message"].as_str().unwrap().starts_with(message)).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_the_views_agree_on_who_owns_what_and_only_the_administrator_sees_them() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 3, &[])).await?;
    let mut admin = connect(&cluster, 0).await?;
    for number in 0..9 {
        insist(&mut admin, &format!("CREATE DATABASE m{number}; CREATE TABLE m{number}.t (n INT)")).await?;
    }
    // Nodes hold these two names open, but neither is a database.
    for emptying in ["CREATE DATABASE gone", "DROP DATABASE gone", "DROP DATABASE IF EXISTS never"] {
        insist(&mut admin, emptying).await?;
    }
    assert_eq!(
        rows(&mut admin, "SELECT name FROM pg_cluster.databases WHERE name NOT LIKE 'm_'").await?,
        "[]"
    );
    let busiest = "SELECT name FROM pg_cluster.databases WHERE transactions_per_second > 3";
    // It must still be busy when `status` looks, however long that takes.
    let mut writer = connect(&cluster, 0).await?;
    let writing = tokio::spawn(async move {
        loop {
            insist(&mut writer, "INSERT INTO m4.t VALUES (1)").await.unwrap();
        }
    });
    eventually("m4 is the busy one", async || Ok(rows(&mut admin, busiest).await? == r#"[["m4"]]"#)).await?;

    let said: Value =
        serde_json::from_str(&printed(&cluster, &["status", "--database", "m4", "--json"]).await?)?;
    let join = "SELECT node, incarnation FROM pg_cluster.databases JOIN pg_cluster.nodes USING (node) WHERE name = $1";
    for style in [Style::Text, Style::Prepared, Style::Stepwise] {
        let answers = admin.transaction(style, &[Statement::new(join).with("m4")]).await?;
        assert_eq!(format!("{:?}", answers[0].rows), format!("[[{}, {}]]", said["owner"], said["holder"]));
    }
    let totals = "SELECT count(*), sum(databases), count(trouble) FROM pg_cluster.nodes";
    assert_eq!(rows(&mut admin, totals).await?, r#"[["3", "9", "0"]]"#);
    let bill =
        "SELECT kind FROM pg_cluster.bucket_requests GROUP BY kind HAVING sum(dollars) > 0 ORDER BY kind";
    assert_eq!(rows(&mut admin, bill).await?, r#"[["get"], ["list"], ["put"]]"#);
    let text = printed(&cluster, &["status"]).await?;
    println!("{text}");
    assert!(text.split("busiest").nth(1).unwrap().lines().nth(1).unwrap().starts_with("m4"));
    writing.abort();
    assert!(writing.await.is_err_and(|end| end.is_cancelled()), "the writes failed");
    assert!(complaint(&cluster, &["status", "--database", "nobody"]).await?.contains("has never existed"));

    let code = async |connection: &mut Connection, sql| {
        connection.query(sql).await.unwrap_err().code().unwrap().to_owned()
    };
    assert_eq!(code(&mut admin, "DELETE FROM pg_cluster.nodes").await, "42501");
    assert_eq!(code(&mut admin, "SELECT * FROM pg_cluster.nodes; SELECT * FROM m1.t").await, "0A000");
    insist(&mut admin, "CREATE USER platform PASSWORD 'p'; GRANT ALL ON ALL DATABASES TO platform").await?;
    let login = Login { user: "platform".into(), password: Some("p".into()), database: "m1".into() };
    let mut platform = Connection::connect(&cluster.node(1).sql.to_string(), &login).await?;
    assert_eq!(code(&mut platform, "SELECT * FROM pg_cluster.nodes").await, "42501");

    cluster.node(2).pause().await;
    // Both at once, since it is replaced within seconds.
    let troubled = rows(&mut admin, "SELECT node FROM pg_cluster.nodes WHERE trouble IS NOT NULL");
    let (silent, status) = tokio::try_join!(troubled, printed(&cluster, &["status"]))?;
    assert_eq!(silent, format!("[[\"{}\"]]", cluster.node(2).peer));
    assert!(status.contains("does not answer"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_cut_from_the_bucket_shows_in_readiness_doubts_metrics_and_logs() -> Result<()> {
    let (dir, ports) = (tempfile::tempdir()?, [Port::any()?, Port::any()?]);
    let (http, mut options) =
        (ports.each_ref().map(Port::address), options(dir.path(), 2, &["--log-format", "json"]));
    for (node, address) in options.nodes.iter_mut().zip(http) {
        node.args.extend(["--http-listen".into(), address.to_string()]);
    }
    let rig = Rig::start(options, chaos::shape(2, 24, 40), 1).await?;
    let cluster = &rig.cluster;
    let payments = "transaction_seconds_count{kind=\"cross_database\"}";
    eventually("payments are timed", async || Ok(metric(http[0], payments).await? > 20.0)).await?;
    for name in
        ["wait_seconds_sum{for=\"votes\"}", "wait_seconds_sum{for=\"decision\"}", "log_storing_seconds_total"]
    {
        assert!(metric(http[0], name).await? + metric(http[1], name).await? > 0.0, "{name}");
    }
    assert_eq!(get(http[1], "/ready").await?.0, 200);
    assert!(metric(http[0], "transactions_total{outcome=\"success\"}").await? > 20.0);
    assert!(metric(http[0], "bucket_requests_total{kind=\"put\"}").await? > 20.0);
    let (_, text) = get(http[0], "/metrics").await?;
    assert!(!text.contains(&lab::history::database_name(0)), "{text}");
    let (mut admin, doubts) = (connect(cluster, 0).await?, "SELECT DISTINCT true FROM pg_cluster.in_doubt");
    eventually("a payment is in doubt", async || Ok(rows(&mut admin, doubts).await? != "[]")).await?;

    // When the sequencer cannot write its decisions, the other node must force them.
    let silence = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    let mut sequencers = String::new();
    eventually("a sequencer is named", async || {
        sequencers = rows(&mut admin, "SELECT sequencer FROM pg_cluster.in_doubt LIMIT 1").await?;
        Ok(sequencers != "[]")
    })
    .await?;
    let first = events(cluster, 0, "joined the cluster")?[0]["incarnation"].as_str().unwrap().to_owned();
    let other = usize::from(sequencers.contains(&first));
    cluster.set_faults_on(1 - other, "/decision/", silence).await?;
    eventually("decisions are forced", async || {
        Ok(metric(http[other], "forced_decisions_total").await? > 0.0)
    })
    .await?;
    assert_eq!(events(cluster, other, "forced decisions")?[0]["cause"], "its sequencer is stuck");

    cluster.clear_faults().await?;
    cluster.set_faults(Some(1), silence).await?;
    eventually("it is not ready", async || Ok(get(http[1], "/ready").await?.0 == 503)).await?;
    assert_eq!((get(http[1], "/health").await?.0, get(http[0], "/ready").await?.0), (200, 200));
    eventually("its log lags", async || Ok(metric(http[1], "log_lag_seconds").await? >= 2.0)).await?;
    let orphans = "takeovers_total{cause=\"its owner is gone\"}";
    // Takeovers are counted and logged once a second, and the first such count may hold only one.
    eventually("the other has them all", async || Ok(metric(http[0], "takeovers_total").await? >= 24.0))
        .await?;

    cluster.clear_faults().await?;
    eventually("it is fenced", async || Ok(metric(http[1], "fences_total").await? == 1.0)).await?;
    eventually("it is ready again", async || Ok(get(http[1], "/ready").await?.0 == 200)).await?;
    let (fence, gone) = (&events(cluster, 1, "fenced")?[0], &events(cluster, 0, "a node is gone")?[0]);
    assert!(
        fence["cause"].is_string() && gone["cause"] == "it does not reach the bucket, and its observers do",
        "{fence} {gone}"
    );
    let mut takeovers = events(cluster, 0, "took databases over")?;
    takeovers.retain(|event| event["from"] == fence["incarnation"]);
    let logged: f64 = takeovers.iter().map(|event| event["databases"].as_f64().unwrap()).sum();
    assert_eq!(logged, metric(http[0], orphans).await?);
    assert!(logged > takeovers.len() as f64, "each has a line of its own: {takeovers:?}");
    Ok(())
}

#[tokio::test]
async fn idle_and_slow_connections_do_not_keep_a_monitor_waiting() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, Port::any()?);
    let _cluster =
        Cluster::start(options(dir.path(), 1, &["--http-listen", &port.address().to_string()])).await?;
    let mut strangers = Vec::new();
    for number in 0..600 {
        let mut stranger = TcpStream::connect(port.address()).await?;
        stranger.write_all(&b"GET /health HTTP/1.1\r\nHost: a"[..number % 30]).await?;
        strangers.push(stranger);
    }
    assert_eq!(timeout(5 * SECOND, get(port.address(), "/health")).await??.0, 200);
    Ok(())
}

#[tokio::test]
async fn a_report_whose_reader_has_gone_ends_quietly() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let mut status = std::process::Command::new(BINARY);
    status.args(["status", "--bucket", &cluster.location()]).envs(cluster.variables("operator"));
    let (_, unread) = std::io::pipe()?;
    let ended = status.stdout(unread).output()?;
    assert_eq!((ended.status.code(), &*String::from_utf8(ended.stderr)?), (Some(141), ""));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_metrics_show_the_map_and_spares_serve_clients() -> Result<()> {
    const NODES: usize = 18;
    let (dir, ports) =
        (tempfile::tempdir()?, (0..NODES).map(|_| Port::any()).collect::<Result<Vec<_>, _>>()?);
    let mut options = options(dir.path(), NODES, &[]);
    for (node, port) in options.nodes.iter_mut().zip(&ports) {
        node.args.extend(["--http-listen".into(), port.address().to_string()]);
    }
    let (cluster, mut map) = (Cluster::start(options).await?, Value::Null);
    let count = |list: &Value| list.as_array().map_or(0, Vec::len);
    eventually("two nodes are spare", async || {
        map = serde_json::from_str::<Value>(&printed(&cluster, &["status", "--json"]).await?)?["map"].take();
        Ok((count(&map["owners"]), count(&map["spares"])) == (16, 2))
    })
    .await?;
    let text = printed(&cluster, &["status"]).await?;
    assert!(text.contains(" was written because ") && text.contains("Nodes needed: "), "{text}");
    let sum = async |name| -> Result<f64> {
        let of_each = ports.iter().map(|port| metric(port.address(), name));
        Ok(futures::future::try_join_all(of_each).await?.into_iter().sum())
    };
    eventually("the metrics agree", async || {
        Ok((sum("spare").await?, sum("nodes_needed{for=\"caches\"}").await?) == (2.0, 1.0))
    })
    .await?;

    let is_spare = |&node: &usize| map["spares"][0] == cluster.node(node).peer.to_string();
    let mut client = connect(&cluster, (0..NODES).find(is_spare).unwrap()).await?;
    for number in 0..60 {
        insist(
            &mut client,
            &format!("CREATE DATABASE m{number}; CREATE TABLE m{number}.t AS SELECT {number} AS n"),
        )
        .await?;
    }
    let at_spares = format!(
        "SELECT count(*) FROM pg_cluster.databases WHERE node IN ('{}', '{}')",
        map["spares"][0].as_str().unwrap(),
        map["spares"][1].as_str().unwrap()
    );
    assert_eq!(rows(&mut client, &at_spares).await?, r#"[["0"]]"#);

    let owner = rows(&mut client, "SELECT node FROM pg_cluster.databases WHERE name = 'm0'").await?;
    let is_owner = |&node: &usize| owner == format!("[[\"{}\"]]", cluster.node(node).peer);
    cluster.node((0..NODES).find(is_owner).unwrap()).kill().await;
    for number in 0..60 {
        assert_eq!(
            rows(&mut client, &format!("SELECT n FROM m{number}.t")).await?,
            format!("[[\"{number}\"]]")
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_scan_is_shown_waiting_for_its_pages() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--memory=192MiB", "--cache-size=1MB"])).await?;
    let (mut scanner, mut admin) = (connect(&cluster, 0).await?, connect(&cluster, 0).await?);
    insist(&mut admin, "CREATE DATABASE shop; CREATE TABLE shop.notes (note text)").await?;
    // It is more than the caches hold.
    for _ in 0..15 {
        insist(
            &mut admin,
            "INSERT INTO shop.notes SELECT repeat(md5(i::text), 30) FROM generate_series(1, 10000) i",
        )
        .await?;
    }
    scanner.query("SET application_name = scanner; SET pg_stat_statements.track = top").await?;
    // It has a thread of its own before it lacks a page, and keeps that to its end.
    let scan =
        "SELECT count(*) FROM generate_series(1, 9000000) UNION ALL SELECT count(note) FROM shop.notes";
    for sql in [scan, &format!("BEGIN; DECLARE c CURSOR FOR {scan}; FETCH 2 c; COMMIT")] {
        let is_seen = std::cell::Cell::new(false);
        let mut watch = async || -> Result<()> {
            for event in ["IS NULL", "= 'DataFileRead'"] {
                let sql = format!(
                    "SELECT FROM pg_stat_activity WHERE application_name = 'scanner' AND state = 'active' AND wait_event {event}"
                );
                while insist(&mut admin, &sql).await?[0].rows.is_empty() {}
            }
            is_seen.set(true);
            std::future::pending().await
        };
        tokio::select! {
            scanned = scanner.query(sql) => drop(scanned?),
            failed = watch() => failed?,
        }
        assert!(is_seen.get(), "{sql} was never shown to wait");
    }
    let longest =
        "SELECT bool_and(page_wait_time > 0) FROM pg_stat_statements WHERE query LIKE 'SELECT count%'";
    assert_eq!(rows(&mut admin, longest).await?, r#"[["t"]]"#);
    Ok(())
}
