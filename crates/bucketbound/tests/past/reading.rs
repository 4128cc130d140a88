//! Reading a past moment, and putting right a mistake with it.

use anyhow::Result;
use lab::{
    client::{Statement, Style},
    cluster::Cluster,
};

use crate::{RESET, bookmark, expect, replace_every_node, support::*};

const KEEP_A_DAY: &str = "ALTER SYSTEM SET bucketbound.retention = '1 day'";

#[tokio::test(flavor = "multi_thread")]
async fn every_moment_reads_the_same_through_any_node_after_all_are_replaced() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 3, &["--collect-eagerly"])).await?;
    let mut client = connect(&cluster, 0).await?;
    insist(&mut client, KEEP_A_DAY).await?;
    let questions = [
        "SELECT datname FROM pg_database WHERE datname LIKE 's%' ORDER BY 1",
        "SELECT count(*) || ':' || md5(string_agg(note, '' ORDER BY id)) FROM shop.notes",
        "SELECT n::text FROM shop.notes n WHERE id = 7",
        "SELECT column_name FROM shop.information_schema.columns WHERE table_name = 'notes' ORDER BY 1",
        "SELECT cents FROM supplier.balances",
    ];
    let changes = [
        "SELECT 1",
        "CREATE DATABASE shop; CREATE TABLE shop.notes (id BIGINT PRIMARY KEY, note TEXT)",
        "INSERT INTO shop.notes SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, 20000) n",
        "CREATE DATABASE supplier; CREATE TABLE supplier.balances AS SELECT 0 AS cents",
        "UPDATE shop.notes SET note = 'paid' WHERE id = 7; UPDATE supplier.balances SET cents = 1999",
        "ALTER TABLE shop.notes ADD COLUMN seen BOOLEAN DEFAULT false",
        "DELETE FROM shop.notes WHERE id > 5",
        "DROP TABLE shop.notes",
        "DROP DATABASE supplier",
        "CREATE DATABASE supplier; CREATE TABLE supplier.balances AS SELECT 'none' AS cents",
    ];
    let mut moments = Vec::new();
    for (number, change) in changes.into_iter().enumerate() {
        insist(&mut client, change).await?;
        let mut answers = Vec::new();
        for question in questions {
            answers.push(ask(&mut client, question).await);
        }
        moments.push((bookmark(&mut client).await, answers));
        // Some changes then have a snapshot of their own, and others share one.
        tokio::time::sleep(SECOND * (number as u32 % 3)).await;
    }
    assert_eq!(moments[4].1[4], "1999");

    for replaced in [false, true] {
        if replaced {
            replace_every_node(&cluster).await?;
        }
        for (number, (setting, answers)) in moments.iter().enumerate() {
            let mut reader = connect(&cluster, (number + usize::from(replaced)) % 3).await?;
            insist(&mut reader, setting).await?;
            for (question, answer) in questions.iter().zip(answers) {
                assert_eq!(
                    ask(&mut reader, question).await,
                    *answer,
                    "{question}, after {}",
                    changes[number]
                );
            }
        }
    }
    cluster.nodes().iter().for_each(|node| assert!(node.exit_status().is_none()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_past_cannot_be_written_and_has_a_range() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client) = platform(dir.path(), 2, &[]).await?;
    insist(&mut client, "CREATE SEQUENCE m1.s; INSERT INTO m1.t VALUES ('kept')").await?;
    insist(
        &mut client,
        "CREATE FUNCTION m1.erase() RETURNS void LANGUAGE sql SET search_path = m1 AS 'DELETE FROM t'",
    )
    .await?;
    let before = bookmark(&mut client).await;
    insist(&mut client, &format!("UPDATE m1.t SET a = 'changed'; {before}")).await?;
    let writes = [
        "DELETE FROM m1.t",
        "WITH gone AS (DELETE FROM m1.t RETURNING a) SELECT a FROM gone",
        "SELECT nextval('m1.s')",
        "SELECT m1.erase()",
        "TRUNCATE m1.t",
        "DROP TABLE m1.t",
        "CREATE TABLE m1.u AS SELECT * FROM m1.t",
        "CREATE DATABASE m3",
        "DROP DATABASE m1",
        "CREATE USER m3",
        "REVOKE ALL ON DATABASE m1 FROM m1",
        "BEGIN READ WRITE; DELETE FROM m1.t; COMMIT",
    ];
    for write in writes {
        expect(&mut client, &[(write, "25006"), ("ROLLBACK", "")]).await;
    }
    for (moment, problem) in [("2001-01-01", "too old"), ("2200-01-01", "in the future")] {
        let refusal =
            client.query(&format!("SET bucketbound.as_of = '{moment}'")).await.unwrap_err().to_string();
        assert!(refusal.contains(problem) && refusal.contains("range is from 20"), "{refusal}");
    }
    let script = [
        ("SET bucketbound.as_of = 'whenever'", "22023"),
        ("SELECT a FROM m1.t", "kept"),
        (RESET, ""),
        ("SELECT a FROM m1.t", "changed"),
        ("SHOW bucketbound.retention", "24 hours"),
    ];
    expect(&mut client, &script).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_transaction_reads_deleted_rows_and_writes_them_back() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, _) = platform(dir.path(), 2, &[]).await?;
    let mut merchant = log_in(&cluster, 1, "m1", "m1").await?;
    insist(&mut merchant, "INSERT INTO t VALUES ('one'), ('two')").await?;
    let before = bookmark(&mut merchant).await.replace("SET", "SET LOCAL");
    insist(&mut merchant, "DELETE FROM t; INSERT INTO t VALUES ('later')").await?;

    let rows = ask(&mut merchant, &format!("BEGIN; {before}; SELECT json_agg(t) FROM t; {RESET}")).await;
    let insert =
        Statement::new("INSERT INTO t SELECT * FROM json_populate_recordset(NULL::t, $1)").with(rows);
    merchant.send(Style::Pipeline, &[insert, Statement::new("COMMIT")]).await?;
    expect(&mut merchant, &[("SELECT a FROM t ORDER BY 1", "later,one,two")]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_has_the_past_unless_there_is_row_security() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let set_up = "INSERT INTO m1.t VALUES ('open'); INSERT INTO m2.t VALUES ('secret');
        CREATE USER reader PASSWORD 'reader'; GRANT SELECT ON DATABASE m1, m2 TO reader";
    insist(&mut administrator, set_up).await?;
    let before = bookmark(&mut administrator).await;
    insist(&mut administrator, "DELETE FROM m1.t; ALTER TABLE m2.t ENABLE ROW LEVEL SECURITY").await?;
    let script = [(&*before, ""), ("SELECT a FROM t", "open"), ("SELECT a FROM m2.public.t", "42501")];
    expect(&mut log_in(&cluster, 0, "reader", "m1").await?, &script).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn all_on_a_database_opens_the_past_only_of_the_roles_own_row_security() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let set_up = "INSERT INTO m1.t VALUES ('own'); INSERT INTO m2.t VALUES ('secret');
        CREATE USER app PASSWORD 'app'; GRANT ALL ON DATABASE m1, m2 TO app";
    insist(&mut administrator, set_up).await?;
    let before = bookmark(&mut administrator).await;
    insist(&mut administrator, "ALTER TABLE m2.t ENABLE ROW LEVEL SECURITY").await?;
    let script = [
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY", ""),
        (&*before, ""),
        ("SELECT a FROM t", "own"),
        ("SELECT a FROM m2.public.t", "42501"),
    ];
    expect(&mut log_in(&cluster, 0, "app", "m1").await?, &script).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn row_security_closes_only_the_past_of_its_own_table() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let set_up =
        "CREATE USER reader PASSWORD 'reader'; GRANT SELECT ON DATABASE m1 TO reader; SET search_path = m1;
        INSERT INTO t VALUES ('open'); CREATE TABLE notes AS SELECT 'secret' AS a, true AS is_shown;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON notes USING (is_shown);
        CREATE VIEW lent AS SELECT a FROM notes WHERE is_shown;
        CREATE FUNCTION inlined() RETURNS text LANGUAGE sql STABLE AS 'SELECT a FROM lent';
        CREATE FUNCTION lend() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER
            AS 'BEGIN RETURN (SELECT a FROM notes WHERE is_shown); END'";
    insist(&mut administrator, set_up).await?;
    let (mut first, mut second) =
        (log_in(&cluster, 0, "reader", "m1").await?, log_in(&cluster, 1, "reader", "m1").await?);
    let routes = ["SELECT a FROM notes", "TABLE lent", "SELECT inlined()", "SELECT lend()"];
    expect(&mut first, &routes.map(|route| (route, "secret"))).await;
    let before = bookmark(&mut administrator).await;
    let snapshot =
        ask(&mut first, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()").await;
    insist(
        &mut administrator,
        "UPDATE notes SET is_shown = false; DELETE FROM t; CREATE TABLE later (a int)",
    )
    .await?;
    for moment in [&before, &format!("SET TRANSACTION SNAPSHOT '{snapshot}'")] {
        for route in
            routes.into_iter().chain(["COPY notes TO STDOUT", "DECLARE c CURSOR FOR TABLE lent; FETCH c"])
        {
            let begin = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {moment}");
            expect(&mut second, &[(&*begin, ""), ("TABLE t", "open"), (route, "42501"), ("ROLLBACK", "")])
                .await;
        }
    }

    // Its rows may have moved to a table that hides them.
    let column = ask(
        &mut administrator,
        "SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1",
    )
    .await;
    for drop in [&format!("ALTER TABLE t ADD other int, DROP {column}"), "DROP TABLE t"] {
        insist(&mut administrator, drop).await?;
        expect(&mut log_in(&cluster, 0, "reader", "m1").await?, &[(&*before, ""), ("TABLE t", "42501")])
            .await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_merchant_reads_its_own_past_and_nobody_elses() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let set_up = "INSERT INTO m1.t VALUES ('mine'); INSERT INTO m2.t VALUES ('secret'); GRANT ALL ON DATABASE m2 TO m1;
         CREATE DATABASE m3; CREATE TABLE m3.t AS SELECT 'early' AS a";
    insist(&mut administrator, set_up).await?;
    let before = bookmark(&mut administrator).await;
    // A right that has gone, a right that is new, and a name that has passed to another merchant.
    let changes = [
        "REVOKE ALL ON DATABASE m2 FROM m1; GRANT ALL ON DATABASE m3 TO m1",
        "DROP DATABASE m2",
        "CREATE DATABASE m2; CREATE TABLE m2.t (a text); CREATE USER heir PASSWORD 'heir'",
        "GRANT ALL ON DATABASE m2 TO heir",
    ];
    for change in changes {
        insist(&mut administrator, change).await?;
    }
    replace_every_node(&cluster).await?;

    let script = [
        (&*before, ""),
        ("SELECT a FROM t", "mine"),
        ("SELECT a FROM m2.public.t", "42501"),
        ("SELECT a FROM m3.public.t", "early"),
        ("SELECT * FROM pg_access.public.grants", "42501"),
        ("CREATE DATABASE loot TEMPLATE m2", "42501"),
        (RESET, ""),
        ("ALTER SYSTEM SET bucketbound.retention = '0'", "42501"),
    ];
    expect(&mut log_in(&cluster, 0, "m1", "m1").await?, &script).await;

    let mut heir = log_in(&cluster, 1, "heir", "m2").await?;
    insist(&mut heir, &before).await?;
    for question in
        ["SELECT a FROM t", "SELECT tablename FROM pg_tables WHERE schemaname = 'public'", "COPY t TO STDOUT"]
    {
        assert!(heir.query(question).await.is_err(), "{question}");
    }
    assert!(heir.describe("SELECT * FROM t").await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_domains_check_lends_no_hidden_row_of_the_past() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 1, &[]).await?;
    let set_up = "CREATE USER reader PASSWORD 'reader'; GRANT SELECT ON DATABASE m1 TO reader; SET search_path = m1;
        CREATE TABLE vouchers AS SELECT 17 AS code; ALTER TABLE vouchers ENABLE ROW LEVEL SECURITY; CREATE VIEW codes AS TABLE vouchers;
        CREATE FUNCTION known(c int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM codes WHERE code = c)';
        CREATE DOMAIN voucher AS int CHECK (known(VALUE))";
    insist(&mut administrator, set_up).await?;
    let before = bookmark(&mut administrator).await;
    insist(&mut administrator, "DROP VIEW codes CASCADE").await?;
    let script = [(&*before, ""), ("DO $$ DECLARE guess voucher = 17; BEGIN END $$", "42501")];
    expect(&mut log_in(&cluster, 0, "reader", "m1").await?, &script).await;
    Ok(())
}
