//! A connection's messages against real processes, where a fault or a migration comes between them.

mod common;

use anyhow::Result;
use common::{connect, insist, options};
use lab::{bucket::Faults, cluster::Cluster, conversation::Line};
use tokio::net::TcpStream;

async fn open(cluster: &Cluster, node: usize) -> Result<Line<TcpStream>> {
    Ok(Line::open(TcpStream::connect(cluster.node(node).sql).await?).await?)
}

/// The replies up to the `count`th that starts with `last`.
async fn ask(line: &mut Line<TcpStream>, requests: &str, count: usize, last: &str) -> Result<String> {
    line.send(requests).await?;
    let mut replies = Vec::new();
    for _ in 0..count {
        replies.extend(line.read_through(last).await?);
    }
    Ok(replies.join(" "))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_whose_decision_is_never_answered_is_applied_once() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let mut other = connect(&cluster, 0).await?;
    for name in ["m1", "m2"] {
        other.query(&format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 0 AS n")).await?;
    }
    other.query("CREATE TABLE m1.payments (key text)").await?;

    let mut line = open(&cluster, 0).await?;
    cluster.set_faults_on(0, "/decision/", Faults { lost_reply: 1.0, ..Faults::default() }).await?;
    let payment = "Q INSERT INTO payments VALUES ('once'); BEGIN | \
                   Q UPDATE m1.t SET n = n + 1; UPDATE m2.t SET n = n + 1 | Q COMMIT";
    let first = ask(&mut line, payment, 1, "Z").await?;
    cluster.clear_faults().await?;
    let rest = [line.read_through("Z").await?, line.read_through("Z").await?].concat().join(" ");

    let sides = "SELECT 1 FROM m1.payments; SELECT generate_series(1, n) FROM m1.t; \
                 SELECT generate_series(1, n) FROM m2.t";
    let sides = insist(&mut connect(&cluster, 0).await?, sides).await?;
    let times = Vec::from_iter(sides.iter().map(|side| side.rows.len()));
    let replies = format!("{first} {rest}");
    match &*replies {
        "E(40003) Z(E) E(40003) Z(E) E(40003) Z(I)" => {
            assert!(times == [1; 3] || times == [0; 3], "{times:?}")
        }
        // On a starved machine a vote may come too late.
        "E(40001) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)" => assert_eq!(times, [0; 3]),
        _ => panic!("{replies}, and applied {times:?} times"),
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_sent_for_one_schema_is_not_stored_under_another() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 2, &[])).await?;
    let (mut line, mut migrator) = (open(&cluster, 0).await?, connect(&cluster, 1).await?);
    insist(&mut migrator, "CREATE DATABASE m1; CREATE TABLE m1.t (a int, b int)").await?;

    assert_eq!(ask(&mut line, "Q COPY t FROM STDIN | d 1→2⏎", 1, "G").await?, "G");
    insist(&mut migrator, "ALTER TABLE m1.t DROP b").await?;
    assert_eq!(ask(&mut line, "d 3→4⏎ | c", 1, "Z").await?, "E(40001) Z(I)");

    // COMMIT runs the COPY again, on a table that has changed since it was answered.
    let copied = ask(&mut line, "Q BEGIN; COPY t FROM STDIN | d 1⏎2⏎ | c", 1, "Z").await?;
    assert_eq!(copied, "C(BEGIN) G C(COPY 2) Z(T)");
    insist(&mut migrator, "ALTER TABLE m1.t ADD b int").await?;
    assert_eq!(ask(&mut line, "Q COMMIT", 1, "Z").await?, "E(40001) Z(I)");

    // The same for a parameter whose type was inferred. Its four bytes would do for a real as well.
    let inserted =
        ask(&mut line, "Q BEGIN | P - INSERT INTO t VALUES ($1) | B - - %1999 | E - | S", 2, "Z").await?;
    assert_eq!(inserted, "C(BEGIN) Z(T) 1 2 C(INSERT 0 1) Z(T)");
    insist(&mut migrator, "ALTER TABLE m1.t ALTER a TYPE real").await?;
    assert_eq!(ask(&mut line, "Q COMMIT", 1, "Z").await?, "E(40001) Z(I)");

    assert!(insist(&mut migrator, "TABLE m1.t").await?[0].rows.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn types_that_were_described_in_one_database_serve_in_another() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let create = "CREATE DATABASE m1; CREATE TABLE m1.t AS SELECT 0::int8 AS n; \
                  CREATE DATABASE m2; CREATE TABLE m2.t AS SELECT 0::int4 AS n";
    insist(&mut connect(&cluster, 0).await?, create).await?;
    let mut line = open(&cluster, 0).await?;
    ask(&mut line, "Q BEGIN | P add UPDATE t SET n = n + $1 | DS add | S", 2, "Z").await?;
    let payment = "B - add -5 | E - | S | Q SET LOCAL search_path = m2 | B - add 5 | E - | S";
    let replies = ask(&mut line, payment, 3, "Z").await?;
    assert_eq!(replies, "2 C(UPDATE 1) Z(T) C(SET) Z(T) 2 C(UPDATE 1) Z(T)");

    ask(&mut line, "Q PREPARE take AS UPDATE t SET n = n - $1", 1, "Z").await?;
    let replies = ask(&mut line, "Q SET LOCAL search_path = m1; EXECUTE take (1)", 1, "Z").await?;
    assert_eq!(replies, "C(SET) C(UPDATE 1) Z(T)");

    // These types come from a definition that is not committed.
    ask(
        &mut line,
        "Q ALTER TABLE t ALTER n TYPE numeric | P put INSERT INTO t VALUES ($1) | DS put | S",
        2,
        "Z",
    )
    .await?;
    let replies = ask(&mut line, &payment.replace("add", "put"), 3, "Z").await?;
    assert_eq!(replies, "2 C(INSERT 0 1) Z(T) C(SET) Z(T) 2 C(INSERT 0 1) Z(T)");
    Ok(())
}

/// The types come from a definition that is not committed, and the statement never runs there.
#[tokio::test(flavor = "multi_thread")]
async fn types_from_a_transactions_own_definition_serve_in_another_database() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let create = "CREATE DATABASE m1; CREATE TABLE m1.t (n int4); CREATE TABLE m1.u (n int8); \
                  CREATE DATABASE m2; CREATE TABLE m2.t (n int4); CREATE TABLE m2.u (n numeric)";
    let mut other = connect(&cluster, 0).await?;
    insist(&mut other, create).await?;
    let mut line = open(&cluster, 0).await?;
    let widen = "Q BEGIN; ALTER TABLE t ALTER n TYPE int8 | P add INSERT INTO t VALUES ($1) | DS add | S";
    ask(&mut line, widen, 2, "Z").await?;
    let replies =
        ask(&mut line, "Q SET LOCAL search_path = m2 | B - add 5 | E - | S | Q COMMIT", 3, "Z").await?;
    assert_eq!(replies, "C(SET) Z(T) 2 C(INSERT 0 1) Z(T) C(COMMIT) Z(I)");

    // Types that only an outdated snapshot has must not be committed with.
    ask(&mut line, "Q BEGIN; CREATE TABLE v (n int); TABLE v", 1, "Z").await?;
    insist(&mut other, "ALTER TABLE m1.u ALTER n TYPE numeric").await?;
    let stale =
        "P put INSERT INTO u VALUES ($1) | DS put | S | Q SET LOCAL search_path = m2 | B - put 5 | E - | S";
    ask(&mut line, stale, 3, "Z").await?;
    assert_ne!(ask(&mut line, "Q COMMIT", 1, "Z").await?, "C(COMMIT) Z(I)");
    Ok(())
}
