//! The consumers of PostgreSQL's logical replication take the change feed unchanged.

use std::{collections::BTreeMap, fmt::Write, time::Duration};

use pgoutput::Message;
use tokio::process::Command;

use crate::{
    applications::{Both, Server, application, assert_same, installed, prints_the_same},
    run,
};

fn psql(server: &Server, database: &str) -> Command {
    let mut psql = server.client("psql");
    psql.args(["--quiet", "--no-align", "--tuples-only", "--dbname", database]);
    psql
}

async fn ask(server: &Server, database: &str, sql: &str) -> String {
    run(psql(server, database).args(["--command", sql])).await
}

/// Each change with its table's description. Oids, positions, and how often a table is described may differ.
fn spell(messages: &str) -> String {
    let (mut tables, mut spelt) = (BTreeMap::new(), String::new());
    for digits in messages.lines() {
        let bytes = values::Type::Bytea.parse_text(digits, &Default::default()).expect(digits);
        match pgoutput::parse(bytes.bytes()).unwrap() {
            Message::Relation(oid, mut shape) => {
                shape.columns.iter_mut().for_each(|it| it.data_type.0 = it.data_type.0.min(10_000));
                tables.insert(oid, shape);
                Ok(())
            }
            Message::Begin { .. } => writeln!(spelt, "begin"),
            Message::Commit { .. } => writeln!(spelt, "commit"),
            Message::Insert(oid, new) => writeln!(spelt, "insert {new:?} {:?}", tables[&oid]),
            Message::Update(oid, old, new) => writeln!(spelt, "update {old:?} {new:?} {:?}", tables[&oid]),
            Message::Delete(oid, old) => writeln!(spelt, "delete {old:?} {:?}", tables[&oid]),
            Message::Truncate(oids) => {
                writeln!(spelt, "truncate {:?}", Vec::from_iter(oids.iter().map(|oid| &tables[oid].name)))
            }
            Message::Other => Ok(()),
        }
        .unwrap();
    }
    spelt
}

#[tokio::test]
async fn a_merchants_feed_says_what_postgresqls_does() {
    let both = Both::start().await;
    let hear = async |server| {
        let printed = run(psql(server, "shop").arg("--file").arg(application("published.sql"))).await;
        let changes = "SELECT data FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, \
            'proto_version', '1', 'publication_names', 'books, \"Logs\"')";
        format!("{printed}\n{}", spell(&ask(server, "shop", changes).await))
    };
    let (ours, real) = tokio::join!(hear(&both.ours), hear(&both.real));
    assert_same(&ours, &real);
}

const MERCHANTS: &str = "CREATE SCHEMA m1; CREATE TABLE m1.balances (account int PRIMARY KEY, cents bigint);
    CREATE SCHEMA m2; CREATE TABLE m2.balances (account int PRIMARY KEY, cents bigint)";
const OPENING: &str = "INSERT INTO m1.balances SELECT n, 100 FROM generate_series(1, 1000) n; INSERT INTO m2.balances VALUES (1, 0);
    CREATE PUBLICATION fleet FOR TABLE balances WITH (databases = 'm*')";
const PAYMENT: &str =
    "UPDATE m1.balances SET cents = cents - 7 WHERE account = 1; UPDATE m2.balances SET cents = cents + 7";

#[tokio::test]
async fn pg_recvlogical_gets_a_payment_as_one_transaction_and_only_once() {
    let Both { ours, .. } = &Both::start().await;
    ask(ours, "postgres", &format!("{MERCHANTS}; {OPENING}")).await;
    let receive = async |flags: &str| {
        run(ours.client("pg_recvlogical").args(["--dbname=postgres", "--slot=slot"]).args(flags.split(' ')))
            .await
    };
    receive("--create-slot --plugin=pgoutput").await;
    for balances in [["93", "7"], ["86", "14"]] {
        ask(ours, "postgres", PAYMENT).await;
        let end = ask(ours, "postgres", "SELECT pg_current_wal_lsn()").await;
        let flags = format!(
            "--start --no-loop --file=- --endpos={end} -o proto_version=1 -o publication_names=fleet"
        );
        let received = receive(&flags).await;
        assert!(
            received.starts_with('B')
                && received.contains("m1\0balances")
                && received.contains("m2\0balances"),
            "{received:?}"
        );
        assert!(balances.iter().all(|cents| received.contains(&format!("{cents}\n"))), "{received:?}");
        assert_eq!(["\nU\0\0", "\nC\0"].map(|start| received.matches(start).count()), [2, 1], "{received:?}");
    }
    receive("--drop-slot").await;
    assert_eq!(ask(ours, "postgres", "SELECT count(*) FROM pg_replication_slots").await, "0");
}

/// Payments go on while the tables are copied.
#[tokio::test]
async fn postgresql_subscribes_to_a_merchant_and_to_the_fleet() {
    let Both { ours, real, .. } = &Both::start().await;
    let notes = "CREATE TABLE notes (id serial PRIMARY KEY, note text, at timestamptz DEFAULT now())";
    ask(real, "shop", &format!("{MERCHANTS}; {notes}")).await;
    ask(ours, "postgres", &format!("{MERCHANTS}; {OPENING}")).await;
    ask(
        ours,
        "shop",
        &format!(
            "{notes}; INSERT INTO notes (note) VALUES ('first'); CREATE PUBLICATION own FOR TABLE notes"
        ),
    )
    .await;
    for (database, name) in [("shop", "own"), ("postgres", "fleet")] {
        let source = format!("host=127.0.0.1 port={} user=postgres dbname={database}", ours.port);
        ask(real, "shop", &format!("CREATE SUBSCRIPTION {name} CONNECTION '{source}' PUBLICATION {name}"))
            .await;
    }
    let contents =
        |notes: &str| format!("TABLE m1.balances ORDER BY 1; TABLE m2.balances; TABLE {notes} ORDER BY 1");
    let follow = async {
        let mut is_ready = false;
        while !is_ready {
            is_ready = ask(real, "shop", "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'")
                .await
                == "3";
            ask(ours, "postgres", &format!("{PAYMENT}; INSERT INTO shop.notes (note) VALUES ('paid')")).await;
        }
        let expected = ask(ours, "postgres", &contents("shop.notes")).await;
        while ask(real, "shop", &contents("notes")).await != expected {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), follow).await.expect("the subscriber does not catch up");
    let errors = "SELECT sum(apply_error_count + sync_error_count) FROM pg_stat_subscription_stats";
    assert_eq!(ask(real, "shop", errors).await, "0");
    for name in ["own", "fleet"] {
        ask(real, "shop", &format!("DROP SUBSCRIPTION {name}")).await;
    }
    assert_eq!(ask(ours, "postgres", "SELECT count(*) FROM pg_replication_slots").await, "0");
}

#[tokio::test]
#[ignore = "needs the frameworks: run ./test applications"]
async fn applications_such_as_debezium_copy_follow_and_resume() {
    prints_the_same(|server| {
        let mut java = server.client("java");
        java.env("CLASSPATH", installed("debezium/*")).arg(application("debezium/WithDebezium.java"));
        java
    })
    .await;
}

#[tokio::test]
async fn debeziums_closing_watermark_commits_beside_a_rival_as_on_postgres() {
    prints_the_same(|server| {
        let mut psql = psql(server, "shop");
        psql.args(["--set=ON_ERROR_STOP=1", "--file"]).arg(application("debezium/watermark.sql"));
        psql
    })
    .await;
}

#[tokio::test]
async fn a_poll_gets_a_copy_that_is_larger_than_its_usual_batch() {
    let both = Both::start().await;
    for sql in [
        "CREATE TABLE shop.files AS SELECT repeat('x', 100000) FROM generate_series(1, 340)",
        "CREATE PUBLICATION feed FOR TABLE files WITH (databases = 'copy')",
        "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
        "CREATE DATABASE copy TEMPLATE shop",
    ] {
        ask(&both.ours, "postgres", sql).await;
    }
    let inserts = "SELECT count(*) FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, \
        'proto_version', '1', 'publication_names', 'feed') WHERE get_byte(data, 0) = ascii('I')";
    assert_eq!(ask(&both.ours, "postgres", inserts).await.trim(), "340");
}
