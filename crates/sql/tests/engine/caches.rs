//! What an engine keeps between runs never shows, and a run that is stopped leaves no trace.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use bucket::Bucket;
use host::Host;
use pages::{CacheConfig, Held, Image, PageStore};
use sql::{Engine, Run, RunOptions, Stop, schema_fingerprint};
use stores::MemoryStore;

use crate::{billing, run, support::*};

#[test]
fn a_warm_engine_writes_the_bytes_that_a_new_one_does() {
    let Database { engine: warm, mut image, .. } = billing(2000);
    for text in [
        "CREATE INDEX ON invoices (key, cents); UPDATE invoices SET cents = 1 + 1000 * random() WHERE id % 3 = 0",
        "INSERT INTO invoices (key, cents) SELECT gen_random_uuid(), cents FROM invoices RETURNING id, key, now()",
        "ALTER TABLE invoices ALTER cents TYPE numeric; DELETE FROM invoices WHERE cents > 900",
        "INSERT INTO invoices (key, cents) SELECT 'k' || n, n FROM generate_series(1, 500) n",
        "DROP TABLE invoices CASCADE; CREATE TABLE invoices AS SELECT 1 AS id",
    ] {
        let (first, again) = (run(&warm, &image, text), run(&Engine::default(), &image, text));
        assert_eq!(first.answers, again.answers, "{text}");
        let (first, again) = (first.result.unwrap(), again.result.unwrap());
        assert!(first.delta_from(&image) == again.delta_from(&image), "{text}");
        image = first;
    }
}

#[test]
fn the_same_definitions_give_the_same_fingerprint_whatever_data_came_between() {
    let [mut small, mut large] = [billing(1), billing(5000)];
    let before = schema_fingerprint(&small.image);
    for database in [&mut small, &mut large] {
        database.run("CREATE TABLE refunds (id int PRIMARY KEY); CREATE INDEX ON invoices (cents, key); DROP TABLE lines");
    }
    assert_eq!(schema_fingerprint(&small.image), schema_fingerprint(&large.image));
    assert_ne!(schema_fingerprint(&small.image), before);
}

#[test]
fn a_fingerprint_cannot_be_worked_out_without_the_clusters_secret() {
    let blank = Database::new().image;
    let [ours, again, theirs] = [1, 1, 2].map(|secret| {
        let engine = Engine::default().with_secret(&[secret; 32]);
        schema_fingerprint(&run(&engine, &blank, "CREATE TABLE t (a int)").result.unwrap())
    });
    assert!(ours == again && ours != theirs);
}

/// More schemas than there are connections, all with the same names, and all descending from one image.
#[test]
fn databases_that_share_an_engine_see_only_their_own() {
    let Database { engine, image: blank, .. } = Database::new();
    let make = |n: usize| {
        let padding: String = (0..n % 40).map(|at| format!("CREATE TABLE other{at} (a int);")).collect();
        let text =
            format!("{padding} CREATE TABLE t (a bigint DEFAULT {n}, b int); INSERT INTO t (b) VALUES ({n})");
        assert!(run(&engine, &blank, &format!("{text}; SELECT 1 / 0")).result.is_err());
        run(&engine, &blank, &text).result.unwrap()
    };
    let images: Vec<_> = (0..160).map(make).collect();
    let text = "INSERT INTO t DEFAULT VALUES; SELECT sum(a) AS a, sum(b) AS b FROM t";
    for n in (0..400).map(|turn| turn * 37 % 160) {
        assert_eq!(show(&run(&engine, &images[n], text)), format!("INSERT 0 1\na|b\n{}|{n}", n * 2));
    }
}

#[test]
fn a_plan_that_rests_on_a_literal_serves_that_value_only() {
    let mut database = billing(6);
    for _ in 0..2 {
        for (modulus, groups) in [(2, "3\n3"), (3, "2\n2\n2"), (1, "6")] {
            let text = format!(
                "SELECT count(*) FROM invoices GROUP BY cents % {modulus} ORDER BY cents % {modulus}"
            );
            assert_eq!(database.run(&text), format!("count\n{groups}"));
        }
    }
}

#[test]
fn a_stopped_run_leaves_the_engine_as_it_was() {
    let Database { engine, image, .. } = billing(1000);
    let endless = [
        "DELETE FROM invoices; WITH RECURSIVE n (n) AS (SELECT 1 UNION ALL SELECT n FROM n) SELECT count(*) FROM n",
        "CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 2000000000)",
        "UPDATE invoices SET cents = (SELECT count(*) FROM invoices a, invoices b, invoices c WHERE a.id < c.cents)",
    ];
    for text in endless {
        let all = statements(text, 0).unwrap();
        let limited = RunOptions { budget: Some(100_000), ..options(true) };
        assert!(matches!(attempt(&engine, &image, &all, &limited), Err(Stop::OverBudget)), "{text}");
        let canceled = RunOptions { cancel: Some(Arc::new(AtomicBool::new(true))), ..options(true) };
        assert!(matches!(attempt(&engine, &image, &all, &canceled), Err(Stop::Canceled)), "{text}");
        assert_eq!(
            show(&run(&engine, &image, "SELECT sum(cents) FROM invoices; TABLE t")),
            "sum\n500500\nERROR 42P01"
        );
    }
}

/// The same database as a node with empty caches sees it. With no memory, every transaction finds it cold.
pub async fn cold_copy(warm: &Image, memory_bytes: usize) -> Image {
    let host = Host::real();
    let objects = MemoryStore::new(host.clone(), Duration::ZERO);
    let bucket = Bucket::new(host.clone(), Arc::new(objects.clone()));
    let store = || PageStore::new(host.clone(), bucket.clone(), CacheConfig { memory_bytes, disk: None });
    let (mut archive, mut image, _) = store().open("shop/", None, 1).await.unwrap();
    image.apply(&warm.delta_from(&Image::empty())).unwrap();
    archive.publish(&image, &archive.past(), Default::default()).await.unwrap();
    let newest = objects.listing("").into_iter().find(|listed| listed.key.contains("/image/"));
    store().open("shop/", newest.as_ref(), 2).await.unwrap().1
}

/// Also returns how often it had to stop and fetch.
pub async fn run_cold(engine: &Engine, cold: &Image, text: &str, budget: Option<u64>) -> (Run, usize) {
    let (all, options) = (statements(text, 1000).unwrap(), RunOptions { budget, ..options(true) });
    let (mut held, mut fetches) = (Held::default(), 0);
    loop {
        match attempt(engine, cold, &all, &options) {
            Err(Stop::Miss(miss)) => cold.fetch(miss, &mut held).await.unwrap(),
            other => return (other.unwrap(), fetches),
        }
        fetches += 1;
    }
}

#[tokio::test]
async fn a_run_that_misses_pages_ends_as_one_that_does_not() {
    let Database { engine, image: warm, .. } = billing(100_000);
    let text = "UPDATE invoices SET cents = cents + 1 WHERE id % 1000 = 0; DELETE FROM invoices WHERE cents < 3000;
                CREATE INDEX ON invoices (key, id); SELECT sum(cents) FROM invoices; INSERT INTO invoices (key) VALUES (md5('19999'))";
    let (finished, fetches) =
        run_cold(&Engine::default(), &cold_copy(&warm, 64 << 20).await, text, None).await;
    assert!(fetches > 1, "the image was not cold");
    assert_eq!(show(&finished), show(&run(&engine, &warm, text)));
}

#[tokio::test]
async fn a_brief_run_finds_all_that_it_lacks_at_once_and_the_stand_ins_leave_no_trace() {
    let mut warm = billing(10_000);
    // So many that their counters fill several pages.
    warm.run(&(0..400).map(|n| format!("CREATE SEQUENCE s{n};")).collect::<String>());
    let (engine, cold) = (Engine::default(), cold_copy(&warm.image, 0).await);
    let lookups =
        "SELECT cents FROM invoices WHERE id = 1000; DELETE FROM invoices WHERE id = 4000 AND cents < 0;
                   SELECT cents FROM invoices WHERE id = 7000; SELECT cents FROM invoices WHERE id = 9000";
    for text in [
        "UPDATE invoices SET cents = 1 WHERE id = 1000; SELECT id FROM invoices WHERE key = md5('77')",
        "SELECT nextval('s200')",
        "SELECT setval('s300', 5); ALTER SEQUENCE s100 INCREMENT 2",
        "INSERT INTO invoices (key, cents) VALUES (md5('77'), 5) ON CONFLICT (key) DO UPDATE SET cents = 6 RETURNING id",
        "INSERT INTO invoices (key, cents) VALUES ('new', 5), (md5('78'), 5)",
        "DELETE FROM invoices WHERE id BETWEEN 0 AND 400 RETURNING cents; SELECT min(id), min(key) FROM invoices",
        "UPDATE invoices SET key = key || 'x', id = id + 20000 WHERE key < '01'; SELECT count(*) FROM invoices WHERE key IS NULL",
        "SELECT cents FROM invoices WHERE id = 5000; CREATE TABLE copy AS SELECT * FROM invoices WHERE id < 300; TABLE copy",
        lookups,
    ] {
        let (found, expected) = (
            run_cold(&engine, &cold, text, Some(u64::MAX / 2)).await.0,
            run(&warm.engine, &warm.image, text),
        );
        assert_eq!(show(&found), show(&expected), "{text}");
    }
    // One fetch is for the manifest's pages, which this cache does not keep.
    assert_eq!(run_cold(&engine, &cold, lookups, Some(100_000)).await.1, 2);
    assert_eq!(run_cold(&engine, &cold, lookups, None).await.1, 5);
}

#[tokio::test]
async fn the_rows_behind_an_index_are_fetched_together_whatever_their_keys() {
    // The integers are far apart, negative too, and take all of their 64 bits.
    for (key, value) in [("uuid", "md5(n::text)::uuid"), ("bigint", "(n - 600) * 9000000000000000")] {
        let mut warm = Database::new();
        warm.run(&format!(
            "CREATE TABLE t (id {key} PRIMARY KEY, customer int, memo text); CREATE INDEX ON t (customer);
             INSERT INTO t SELECT {value}, n % 150, repeat(md5(n::text), 20) FROM generate_series(1, 1200) n"
        ));
        let (engine, cold) = (Engine::default(), cold_copy(&warm.image, 0).await);
        let brief = async |text| run_cold(&engine, &cold, text, Some(1_000_000)).await;
        for text in [
            "UPDATE t SET customer = customer + 1 WHERE customer = 40; SELECT count(memo) FROM t WHERE customer = 41",
            "DELETE FROM t WHERE customer IN (7, 90) RETURNING length(memo)",
            "SELECT count(*) FROM t a JOIN t b ON b.customer = a.customer + 1 WHERE a.customer = 3 AND a.memo < b.memo",
        ] {
            assert_eq!(show(&brief(text).await.0), show(&run(&warm.engine, &warm.image, text)), "{text}");
        }
        let (_, for_one) = brief("SELECT memo FROM t WHERE customer = 70 LIMIT 1").await;
        let (_, for_eight) = brief("SELECT memo FROM t WHERE customer = 70").await;
        assert_eq!(for_eight, for_one, "{key}");
    }
}

#[tokio::test]
async fn a_split_is_not_taken_for_a_scan() {
    let mut warm = Database::new();
    warm.run(
        "CREATE TABLE t (a text, b text); INSERT INTO t SELECT md5(n::text), md5(n || 'b') FROM generate_series(1, 8000) n;
         CREATE INDEX ON t (a); CREATE INDEX ON t (b)",
    );
    let (engine, cold) = (Engine::default(), cold_copy(&warm.image, 64 << 20).await);
    // An index that has just been built has only full leaves.
    let (done, fetches) =
        run_cold(&engine, &cold, "INSERT INTO t VALUES (md5('x'), md5('y'))", Some(1_000_000)).await;
    let (pages, _) = cold.fetched_so_far();
    assert!(done.result.is_ok() && fetches <= 2 && pages <= 14, "{pages} pages in {fetches} fetches");
}

#[tokio::test]
async fn splitting_an_interior_page_reads_none_of_its_children() {
    let mut warm = Database::new();
    warm.run("CREATE TABLE t (key text PRIMARY KEY); INSERT INTO t SELECT lpad(n::text, 300, '0') FROM generate_series(1, 30000) n");
    let text = "INSERT INTO t SELECT lpad('15000', 300, '0') || n FROM generate_series(1, 600) n";
    let (_, fetches) = run_cold(&warm.engine, &cold_copy(&warm.image, 0).await, text, None).await;
    assert!(fetches <= 12, "{fetches}");
}
