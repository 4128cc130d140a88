//! Buckets that earlier builds wrote open whole, with their history and roles.
//!
//! `make_sample` says what a sample holds. Formats 9 to 14 were made by the commits a89d946d, 6d2203e4, 83518944,
//! a3d88760, db2d051f and e8630075. Before a released format is replaced, add its sample, made by the last build that writes it.

#[path = "../common/mod.rs"]
mod common;
mod earlier_nodes;
mod rights;
mod sample;
#[allow(dead_code, reason = "the operator's tests use the rest")]
#[path = "../operations/support.rs"]
mod support;
mod unfinished;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use lab::cluster::Cache;
// SQLite is compiled to call a function of this crate.
use pages as _;
use sample::{Answered, Sample};
use support::*;

/// A role, the database that it connects to, a query and its answer.
type Step = (&'static str, &'static str, &'static str, &'static str);

/// None of these changes anything.
const ROLES: &[Step] = &[
    ("keeper", "shop", "UPDATE customers SET name = name WHERE id = 1 RETURNING name", "Ann"),
    ("keeper", "shop", "CREATE TABLE mine (a int); TRUNCATE mine; DROP TABLE mine", ""),
    ("keeper", "shop", "SELECT * FROM m0.public.balance", "ERROR 42501"),
    ("keeper", "shop", "SHOW statement_timeout", "45s"),
    ("keeper", "shop", "SHOW idle_in_transaction_session_timeout", "7min"),
    ("reader", "shop", "SELECT count(*) FROM fees", "3"),
    ("reader", "shop", "DELETE FROM public.bookings", "ERROR 42501"),
    ("demoted", "shop", "SELECT room FROM bookings", "1"),
    ("demoted", "shop", "DELETE FROM bookings", "ERROR 42501"),
    ("demoted", "shop", "DROP TABLE bookings", "ERROR 42501"),
    ("platform", "postgres", "UPDATE m3.balance SET cents = cents RETURNING 1", "1"),
    ("reports", "m0", "SHOW TimeZone", "Asia/Tokyo"),
    ("reports", "postgres", "SELECT * FROM idle.t", "the first idle"),
    ("reports", "postgres", "DELETE FROM idle.t", "ERROR 42501"),
    ("heir", "reborn", "SELECT life FROM t", "2"),
    ("former", "reborn", "SELECT life FROM t", "ERROR 42501"),
    ("barred", "shop", "SELECT 1", "ERROR 28000"),
    ("removed", "shop", "SELECT 1", "ERROR 28P01"),
    (
        "platform",
        "idle",
        "INSERT INTO t SELECT repeat('x', 999) FROM generate_series(1, 2000)",
        "ERROR 53100",
    ),
    ("postgres", "postgres", "SELECT rolconnlimit FROM pg_roles WHERE rolname = 'single'", "1"),
    ("postgres", "postgres", "SHOW bucketbound.retention", "36000 days"),
];

/// Each definition of `shop.sql` is still shown, and still refuses what it should.
const DEFINITIONS: &[(&str, &str)] = &[
    ("INSERT INTO customers VALUES (1, NULL, 'New')", "ERROR 23505"),
    ("INSERT INTO customers VALUES (-1, 'BOB@example.com', 'New')", "ERROR 23505"),
    ("INSERT INTO customers VALUES (-1, NULL, 'BOB')", "ERROR 23505"),
    ("INSERT INTO customers VALUES (-1, NULL, '')", "ERROR 23514"),
    ("INSERT INTO customers VALUES (-1, NULL, NULL)", "ERROR 23502"),
    ("INSERT INTO kinds (exact) VALUES (9.00)", "ERROR 23505"),
    ("INSERT INTO bookings VALUES (2, '[4,9)')", "ERROR 23P01"),
    ("UPDATE invoices SET state = 'draft' WHERE id = 1", "ERROR 23505"),
    ("UPDATE invoices SET customer = -1 WHERE id = 1", "ERROR 23503"),
    ("UPDATE invoices SET total = -1 WHERE id = 1", "ERROR 23514"),
    ("UPDATE small SET total = 5000", "ERROR 44000"),
    ("DROP FUNCTION fee", "ERROR 2BP01"),
    ("DROP TYPE price", "ERROR 2BP01"),
    ("DROP SEQUENCE numbers", "ERROR 2BP01"),
    ("SELECT obj_description('invoices'::regclass, 'pg_class')", "What is owed"),
    ("SELECT enumlabel FROM pg_enum ORDER BY enumsortorder", "draft\nsent\npaid"),
    ("SELECT pg_get_serial_sequence('customers', 'id')", "public.customers_id_seq"),
    (
        "SELECT indexdef FROM pg_indexes WHERE indexname = 'by_name'",
        "CREATE UNIQUE INDEX by_name ON public.customers USING btree (lower(name))",
    ),
];

/// The database to connect to, a write, a query that shows it, and that query's answer.
const WRITES: &[(&str, &str, &str, &str)] = &[
    (
        "shop",
        "INSERT INTO customers (name) VALUES ('New');
         INSERT INTO invoices (customer, total, quoted) SELECT max(id), 55, ROW(0.55, 'NOK')::price FROM customers",
        "SELECT name, country, vip FROM customers ORDER BY id DESC LIMIT 1;
         SELECT state, tax, quoted FROM invoices ORDER BY id DESC LIMIT 1;
         SELECT tax, number % 10 FROM invoices WHERE number = (SELECT max(number) FROM invoices)",
        "New|NO|f\ndraft|11|(0.55,NOK)\n11|0",
    ),
    ("shop", "CREATE TABLE drawn AS SELECT nextval('unused')", "SELECT * FROM drawn", "7"),
    ("shop", "DELETE FROM customers WHERE id = 3", "SELECT count(*) FROM invoices_of(3)", "0"),
    (
        "shop",
        "REFRESH MATERIALIZED VIEW reports.totals",
        "SELECT total FROM reports.totals WHERE state = 'draft'",
        "555",
    ),
    (
        "shop",
        "ALTER TABLE kinds ADD more int DEFAULT 4; CREATE INDEX ON kinds (more)",
        "SELECT count(*) FROM kinds WHERE more = 4",
        "4",
    ),
    (
        "postgres",
        "INSERT INTO m0.payments VALUES ('new', -5); INSERT INTO m11.payments VALUES ('new', 5)",
        "SELECT cents FROM m0.payments WHERE key = 'new'; SELECT cents FROM m11.payments WHERE key = 'new'",
        "-5\n5",
    ),
    (
        "postgres",
        "UPDATE twin.notes SET note = 'new' || note WHERE id > 500",
        "SELECT count(*) FROM twin.notes WHERE note LIKE 'new%'; SELECT count(*) FROM archive.notes WHERE note LIKE 'new%'",
        "700\n0",
    ),
    (
        "postgres",
        "CREATE DATABASE gone TEMPLATE orphan",
        "SELECT count(*), sum(length(note)) FROM gone.notes",
        "1200|1152000",
    ),
];

async fn check_answers(sample: &Sample, at: Option<&str>, answers: &[Answered]) {
    let set = at.map_or("RESET bucketbound.as_of".into(), |at| format!("SET bucketbound.as_of = '{at}'"));
    for (database, query, answer) in answers {
        assert_eq!(&sample.ask("postgres", database, &[&set, query]).await, answer, "{set}; {query}");
    }
}

async fn finish_upgrade(sample: &Sample) -> Result<()> {
    let finishes = async || Ok(command(&sample.cluster, &["upgrade", "--finish"]).await?.status.success());
    eventually("the sample's own nodes are sealed", finishes).await?;
    let all_write_it = async || {
        let shown: serde_json::Value =
            serde_json::from_str(&printed(&sample.cluster, &["upgrade", "--json"]).await?)?;
        let writes = shown["nodes"].as_array().context("no nodes")?.iter().map(|node| &node["writes"]);
        Ok(writes.filter(|&format| *format == shown["newest"]).count() == 2)
    };
    eventually("both nodes write the new format", all_write_it).await?;
    Ok(())
}

async fn check_past(sample: &Sample) {
    for moment in &sample.record.past {
        check_answers(sample, Some(&moment.at), &moment.answers).await;
    }
    // A merchant reads its own past, but not that of an earlier database of the same name.
    let set = format!("SET bucketbound.as_of = '{}'", sample.record.past[0].at);
    assert_eq!(sample.ask("keeper", "shop", &[&set, "SELECT count(*) FROM invoices"]).await, "5");
    assert_eq!(sample.ask("heir", "reborn", &[&set, "SELECT * FROM t"]).await, "ERROR 42501");
}

async fn check_roles_and_definitions(sample: &Sample) {
    for (user, database, query, answer) in ROLES {
        assert_eq!(sample.ask(user, database, &[query]).await, *answer, "{user}: {query}");
    }
    for (query, answer) in DEFINITIONS {
        assert_eq!(sample.ask("keeper", "shop", &[query]).await, *answer, "{query}");
    }
}

/// Transfers were in flight at the kill. Each is in both of its databases or in neither, and in both if acknowledged.
async fn whole_transfers(sample: &Sample) -> Vec<String> {
    let (mut halves, mut cents) = (BTreeMap::<String, usize>::new(), 0);
    for merchant in (0..12).map(|n| format!("m{n}")) {
        for key in sample.ask("platform", &merchant, &["SELECT key FROM transfers"]).await.lines() {
            *halves.entry(key.into()).or_default() += 1;
        }
        cents += sample.ask("platform", &merchant, &["SELECT * FROM balance"]).await.parse::<i64>().unwrap();
        let payments = "SELECT count(*) FROM payments WHERE key LIKE '%-m%'";
        assert_eq!(sample.ask("platform", &merchant, &[payments]).await, "12", "{merchant}");
    }
    assert_eq!(cents, 120_000);
    assert!(halves.values().all(|&count| count == 2), "{halves:?}");
    assert!(sample.record.transfers.iter().all(|key| halves.contains_key(key)), "{halves:?}");
    halves.into_keys().collect()
}

/// Runs `verify` and `export` on a cluster that has no running node.
async fn check_tools(sample: &Sample, databases: usize, customers: &str) -> Result<()> {
    let verified = printed(&sample.cluster, &["verify"]).await?;
    let is_sound = verified.contains(&format!("Sound databases: {databases}."));
    assert!(is_sound && !verified.contains("not ours"), "{verified}");
    for (database, query, answer) in [
        ("shop", "SELECT group_concat(name ORDER BY id) FROM customers", customers),
        ("orphan", "SELECT count(*) || ' ' || sum(length(note)) FROM notes", "1200 1152000"),
        ("twin", "SELECT note FROM notes WHERE id = 7", "only in the copy"),
    ] {
        let file = format!("{database}-of-{databases}.sqlite");
        printed(&sample.cluster, &["export", database, "--output", &file]).await?;
        let sqlite = rusqlite::Connection::open(sample.cluster.dir().join(file))?;
        let ask = |query| sqlite.query_row(query, (), |row| row.get::<_, String>(0));
        assert_eq!((ask("PRAGMA integrity_check")?, ask(query)?), ("ok".into(), answer.into()));
    }
    Ok(())
}

async fn kill_all(sample: &Sample) {
    for node in sample.cluster.nodes() {
        node.kill().await;
    }
}

/// Checks the present, writes, and loses every node with its disk. Then what was the present is a past moment.
async fn carry_on(sample: &Sample, present: &[Answered]) -> Result<()> {
    check_answers(sample, None, present).await;
    check_roles_and_definitions(sample).await;
    let before = sample.ask("postgres", "postgres", &["SELECT now()"]).await;
    for (database, write, query, answer) in WRITES {
        assert_eq!(sample.ask("platform", database, &[write, query]).await, *answer, "{write}");
    }
    check_answers(sample, Some(&before), present).await;

    kill_all(sample).await;
    let nodes = sample.cluster.nodes();
    futures::future::try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await?;
    for (database, _, query, answer) in WRITES {
        assert_eq!(sample.ask("platform", database, &[query]).await, *answer, "{query}");
    }
    check_answers(sample, Some(&before), present).await;
    check_roles_and_definitions(sample).await;
    Ok(())
}

async fn a_killed_cluster_opens_whole(format: u8) -> Result<()> {
    let sample = Sample::unpack(format, "live").await?;
    check_tools(&sample, 21, "Ann,Bob,Zoë").await?;
    sample.start().await?;
    check_past(&sample).await;
    let transfers = whole_transfers(&sample).await;
    assert_eq!(sample.ask("newcomer", "shop", &["SELECT room FROM bookings"]).await, "1");

    carry_on(&sample, &sample.record.present).await?;
    check_past(&sample).await;
    assert_eq!(whole_transfers(&sample).await, transfers);
    let set = format!("SET bucketbound.as_of = '{}'", sample.record.past[0].at);
    let restore = "CREATE DATABASE lender TEMPLATE lender";
    let queries = [&set, restore, "RESET bucketbound.as_of", "SELECT count(*) FROM lender.notes"];
    assert_eq!(sample.ask("postgres", "postgres", &queries).await, "1200");

    kill_all(&sample).await;
    check_tools(&sample, 23, "Ann,Bob,New").await
}

async fn a_backup_opens_whole(format: u8) -> Result<()> {
    let sample = Sample::unpack(format, "backup").await?;
    let objects = bucket_of(&sample.cluster)?.list("", None).await;
    assert!(complaint(&sample.cluster, &["node"]).await?.contains("bucketbound promote"));
    assert_eq!(bucket_of(&sample.cluster)?.list("", None).await, objects);
    check_tools(&sample, 20, "Ann,Bob,Zoë").await?;
    printed(&sample.cluster, &["promote"]).await?;
    sample.start().await?;
    let moment = sample.record.past.iter().find(|it| it.name == "backup").context("no backup's moment")?;
    carry_on(&sample, &moment.answers).await?;
    kill_all(&sample).await;
    check_tools(&sample, 21, "Ann,Bob,New").await
}

/// Takes back the last of what a conversion has stored, as if it had been killed at each of its stages in turn.
#[tokio::test(flavor = "multi_thread")]
async fn a_conversion_that_is_killed_is_finished_by_the_next() -> Result<()> {
    let sample = Sample::unpack(11, "live").await?;
    let host = host::Host::real();
    let bucket = bucket::Bucket::new(host.clone(), std::sync::Arc::new(sample.cluster.store()?));
    let keys = async || Vec::from_iter(bucket.list("", None).await.into_iter().map(|it| it.key));
    let (old, mut converted) = (keys().await, None);
    // Stops, leases, witnesses, and the mark.
    let stages = ["/db/", ".main", "!witness", "cluster/"];
    for killed_at in 0..3 {
        protocol::convert(&host, &bucket).await;
        let all = keys().await;
        assert_eq!(converted.get_or_insert(all.clone()), &all);
        // Or a paused node of the earlier build could wake, and serve a name that no directory has.
        assert_eq!(all.iter().filter(|key| key.contains("/retention/") && !old.contains(key)).count(), 2);
        for (stage, part) in stages.iter().enumerate().skip(killed_at) {
            let stored = all.iter().filter(|key| key.contains(part) && !old.contains(key)).cloned();
            let undone = Vec::from_iter(stored.step_by(if stage == killed_at { 2 } else { 1 }));
            assert!(!undone.is_empty() && bucket.delete(undone).await.is_empty());
        }
        assert!(printed(&sample.cluster, &["verify"]).await?.contains("Sound databases: 21."));
    }
    sample.start().await?;
    check_past(&sample).await;
    whole_transfers(&sample).await;
    // Nor does it matter if the bucket loses the mark.
    bucket.delete(vec!["cluster/groups".into()]).await;
    carry_on(&sample, &sample.record.present).await
}

macro_rules! samples {
    ($($name:ident: $format:literal),*) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread")]
            async fn a_killed_cluster_opens_whole() -> anyhow::Result<()> {
                super::a_killed_cluster_opens_whole($format).await
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn a_backup_opens_whole() -> anyhow::Result<()> {
                super::a_backup_opens_whole($format).await
            }
        }
    )*};
}

samples!(format_9: 9, format_10: 10, format_11: 11, format_12: 12, format_13: 13, format_14: 14);
