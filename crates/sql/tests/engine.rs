//! What the engine promises besides answers: shared caches never show, stops leave no trace, and
//! hostile statements get errors.

mod support;

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use bucket::{Bucket, MemoryStore};
use host::Host;
use pages::{CacheConfig, Held, Image, PageStore};
use sql::{
    Arguments, Effect, Engine, Format, Formats, Run, RunOptions, Settings, Statement, Stop,
    schema_fingerprint,
};
use support::{Database, options, show, statements};

const BILLING: &str = "
    CREATE TABLE invoices (id serial PRIMARY KEY, key text UNIQUE, cents bigint CHECK (cents > 0));
    CREATE INDEX ON invoices (cents);
    CREATE TABLE lines (invoice int REFERENCES invoices DEFERRABLE INITIALLY DEFERRED, note text)";

fn billing(invoices: u32) -> Database {
    let mut database = Database::new();
    database.run(BILLING);
    let load = format!(
        "INSERT INTO invoices (key, cents) SELECT md5(n::text), n FROM generate_series(1, {invoices}) n"
    );
    assert_eq!(database.run(&load), format!("INSERT 0 {invoices}"));
    database
}

fn attempt(engine: &Engine, image: &Image, all: &[Statement], options: &RunOptions) -> Result<Run, Stop> {
    engine.run(image, &all.iter().collect::<Vec<_>>(), options)
}

fn run(engine: &Engine, image: &Image, text: &str) -> Run {
    attempt(engine, image, &statements(text, 1000).unwrap(), &options(true)).unwrap()
}

#[test]
fn an_empty_image_is_no_database_unless_it_is_postgres() {
    let (engine, empty) = (Engine::default(), Image::empty());
    assert_eq!(show(&run(&engine, &empty, "SELECT 1")), "ERROR 3D000");
    assert_eq!(
        show(&run(&engine, &empty, "DROP DATABASE IF EXISTS shop; DROP DATABASE shop")),
        "DROP DATABASE\nERROR 3D000"
    );
    let created = run(
        &engine,
        &empty,
        "CREATE DATABASE shop; CREATE TABLE t (a int); CREATE DATABASE IF NOT EXISTS shop",
    )
    .result
    .unwrap();
    assert_eq!(show(&run(&engine, &created, "TABLE t; CREATE DATABASE shop")), "a\nERROR 42P04");
    assert!(run(&engine, &created, "DROP DATABASE shop").result.unwrap().is_empty());

    let postgres = RunOptions { database: "postgres", ..options(true) };
    let on_postgres = |text| attempt(&engine, &empty, &statements(text, 0).unwrap(), &postgres).unwrap();
    assert!(on_postgres("SELECT 1; SELECT * FROM pg_class").result.unwrap().is_empty());
    assert!(!on_postgres("CREATE TABLE t (a int)").result.unwrap().is_empty());
    assert_eq!(show(&on_postgres("CREATE DATABASE postgres")), "ERROR 42P04");
}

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
    for n in (0..400).map(|turn| turn * 37 % 160) {
        let answer = show(&run(
            &engine,
            &images[n],
            "INSERT INTO t DEFAULT VALUES; SELECT sum(a) AS a, sum(b) AS b FROM t",
        ));
        assert_eq!(answer, format!("INSERT 0 1\na|b\n{}|{n}", n * 2));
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

#[tokio::test]
async fn a_run_that_misses_pages_ends_as_one_that_does_not() {
    let empty = Image::empty();
    let Database { engine, image: warm, .. } = billing(100_000);
    let host = Host::real();
    let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Duration::ZERO)));
    let store =
        || PageStore::new(host.clone(), bucket.clone(), CacheConfig { memory_bytes: 64 << 20, disk: None });
    let (mut archive, mut image, _) = store().open("shop/", &[], 1).await.unwrap();
    image.apply(&warm.delta_from(&empty)).unwrap();
    let name = archive.publish(&image, Default::default()).await.unwrap().name();

    let text = "UPDATE invoices SET cents = cents + 1 WHERE id % 1000 = 0; DELETE FROM invoices WHERE cents < 3000;
                CREATE INDEX ON invoices (key, id); SELECT sum(cents) FROM invoices; INSERT INTO invoices (key) VALUES (md5('19999'))";
    let (_archive, cold, _) = store().open("shop/", &[name], 2).await.unwrap();
    let (cold_engine, mut held, mut misses) = (Engine::default(), Held::default(), 0);
    let finished = loop {
        match attempt(&cold_engine, &cold, &statements(text, 1000).unwrap(), &options(true)) {
            Err(Stop::Miss(miss)) => cold.fetch(miss, &mut held).await.unwrap(),
            other => break other.unwrap(),
        }
        misses += 1;
    };
    assert!(misses > 1, "the image was not cold");
    assert_eq!(show(&finished), show(&run(&engine, &warm, text)));
}

#[test]
fn a_replay_draws_the_values_that_were_granted() {
    let Database { engine, image: pinned, .. } = billing(1);
    let text = "INSERT INTO invoices (cents) SELECT n FROM generate_series(1, 3) n RETURNING id";
    let mut insert = statements(text, 2000).unwrap();
    insert[0].draw_only_grants();
    let Err(Stop::Short(0, shortage)) = attempt(&engine, &pinned, &insert, &options(false)) else {
        panic!("it has no grant")
    };

    let tip = run(&engine, &pinned, "INSERT INTO invoices (cents) VALUES (1)").result.unwrap();
    let reserved = attempt(&engine, &tip, &[shortage.reservation()], &options(true)).unwrap();
    insert[0].grant(&shortage, &reserved.answers[0]).unwrap();
    let later =
        run(&engine, &reserved.result.unwrap(), "INSERT INTO invoices (cents) VALUES (1) RETURNING id");
    assert_eq!(show(&later), "id\n6\nINSERT 0 1");
    for image in [pinned, later.result.unwrap()] {
        assert_eq!(
            show(&attempt(&engine, &image, &insert, &options(false)).unwrap()),
            "id\n3\n4\n5\nINSERT 0 3"
        );
    }
}

#[test]
fn a_grant_is_void_once_its_sequence_has_restarted() {
    let Database { engine, image: pinned, .. } = billing(1);
    let mut insert = statements("INSERT INTO invoices (cents) VALUES (1)", 2000).unwrap();
    insert[0].draw_only_grants();
    let Err(Stop::Short(0, shortage)) = attempt(&engine, &pinned, &insert, &options(false)) else {
        panic!("it has no grant")
    };
    let reserve = |image| attempt(&engine, image, &[shortage.reservation()], &options(true)).unwrap();
    let reserved = reserve(&pinned);
    insert[0].grant(&shortage, &reserved.answers[0]).unwrap();

    let truncate = "TRUNCATE invoices RESTART IDENTITY CASCADE";
    let restarted = run(&engine, &reserved.result.unwrap(), truncate).result.unwrap();
    assert!(matches!(attempt(&engine, &restarted, &insert, &options(false)), Err(Stop::Short(0, _))));
    assert_eq!(insert[0].grant(&shortage, &reserve(&restarted).answers[0]), None);
}

#[test]
fn a_sequence_has_no_gaps_within_an_era_and_skips_to_its_ceiling_after() {
    let Database { engine, image, .. } = billing(1);
    let insert = "INSERT INTO invoices (cents) VALUES (1) RETURNING id";
    let mut step = statements(insert, 2000).unwrap();
    step[0].draw_only_grants();
    let Err(Stop::Short(0, shortage)) = attempt(&engine, &image, &step, &options(false)) else {
        panic!("it has no grant")
    };
    let reserve = |image| attempt(&engine, image, &[shortage.reservation()], &options(true)).unwrap();
    let settled = reserve(&image).result.unwrap();
    let cover = [shortage.cover(&reserve(&settled).answers[0]).unwrap()];
    let covers = |image| attempt(&engine, image, &cover, &options(true)).unwrap().answers[0].count == 1;
    assert_eq!([covers(&image), covers(&settled)], [false, true]);

    for (era, id) in [(0, 3), (1, 259)] {
        let drawn =
            attempt(&engine, &settled, &statements(insert, 0).unwrap(), &RunOptions { era, ..options(true) });
        assert_eq!(show(&drawn.unwrap()), format!("id\n{id}\nINSERT 0 1"));
    }
}

#[test]
fn a_transaction_needs_no_grant_for_a_sequence_that_it_made() {
    let Database { engine, mut image, .. } = Database::new();
    for mut statement in statements("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES", 7).unwrap() {
        statement.draw_only_grants();
        image = attempt(&engine, &image, &[statement], &options(false)).unwrap().result.unwrap();
    }
    assert_eq!(show(&run(&engine, &image, "TABLE t")), "id\n1");
}

#[test]
fn a_deferred_key_is_due_in_the_last_run_of_its_transaction() {
    let Database { engine, image, .. } = billing(1);
    let step =
        attempt(&engine, &image, &statements("INSERT INTO lines VALUES (2)", 0).unwrap(), &options(false));
    let overlay = step.unwrap().result.unwrap();
    for rest in ["", "SELECT 1"] {
        assert_eq!(run(&engine, &overlay, rest).result.err().unwrap().state.as_str(), "23503");
    }
    let mended = run(&engine, &overlay, "INSERT INTO invoices (cents) VALUES (5)").result.unwrap();
    assert!(run(&engine, &mended, "SELECT 1").result.unwrap().delta_from(&mended).is_empty());
}

#[test]
fn parameters_get_the_types_that_postgres_infers() {
    let Database { engine, image, .. } = billing(1);
    let (int8, int4, text, boolean, int4_array, numeric) = (20, 23, 25, 16, 1007, 1700);
    let cases: [(&str, Result<&[u32], &str>); 8] = [
        ("UPDATE invoices SET cents = cents + $2 WHERE key = $1", Ok(&[text, int8])),
        ("INSERT INTO invoices SELECT $1, $2, $3 WHERE $4", Ok(&[int4, text, int8, boolean])),
        (
            "SELECT $1, $2::numeric FROM invoices WHERE id = ANY($3) LIMIT $4",
            Ok(&[text, numeric, int4_array, int8]),
        ),
        ("SELECT 1 FROM invoices WHERE id IN ($1, $2) AND $3 BETWEEN id AND cents", Ok(&[int4, int4, int4])),
        ("COPY invoices (cents, key) FROM STDIN", Ok(&[int8, text])),
        ("SELECT $2::int", Err("42P18")),
        ("SELECT $1 + $2", Err("42725")),
        ("CREATE DATABASE other", Ok(&[])),
    ];
    for (template, expected) in cases {
        let statement = Statement::new(template.into(), Arguments::default(), Effect::Write);
        let described = engine.describe(&image, &statement, &options(true)).unwrap();
        let found = described
            .as_ref()
            .map(|description| &description.parameters[..])
            .map_err(|error| error.state.as_str());
        assert_eq!(found, expected, "{template}");
    }
}

#[test]
fn a_statement_brings_its_own_formats_and_settings() {
    let Database { engine, image, .. } = billing(1);
    let mut arguments = Arguments::default();
    arguments.push_parameter(21, Format::Binary, Some(&[1, 0]));
    let template =
        "SELECT $1 + cents, TIMESTAMPTZ '2027-01-31 12:00' AT TIME ZONE 'UTC', current_user FROM invoices";
    let mut statement = Statement::new(template.into(), arguments, Effect::Read);
    statement.result_formats = Formats::Each([Format::Binary, Format::Text, Format::Text].into());
    for (time_zone, hour) in [("Europe/Oslo", 11), ("UTC", 12)] {
        statement.settings = Some(Arc::new(Settings { user: "ann".into(), time_zone: time_zone.into() }));
        let answer =
            show(&attempt(&engine, &image, std::slice::from_ref(&statement), &options(true)).unwrap());
        assert_eq!(
            answer.lines().nth(1).unwrap(),
            format!("\0\0\0\0\0\0\x01\x01|2027-01-31 {hour}:00:00|ann")
        );
    }
    for text in
        ["DELETE FROM lines", "SELECT nextval('invoices_id_seq')", "DROP TABLE lines", "DROP DATABASE shop"]
    {
        let mut write = statements(text, 0).unwrap();
        write[0].read_only = true;
        assert_eq!(show(&attempt(&engine, &image, &write, &options(true)).unwrap()), "ERROR 25006");
    }
}

#[test]
fn copy_takes_its_fields_row_after_row() {
    let Database { engine, image, .. } = billing(1);
    let mut fields = Arguments::default();
    for field in [Some("5"), Some("a"), Some("6"), None] {
        fields.push_parameter(0, Format::Text, field.map(str::as_bytes));
    }
    let mut all = vec![Statement::new("COPY invoices (cents, key) FROM STDIN".into(), fields, Effect::Write)];
    all.extend(statements("SELECT * FROM invoices WHERE id > 1", 0).unwrap());
    assert_eq!(
        show(&attempt(&engine, &image, &all, &options(true)).unwrap()),
        "COPY 2\nid|key|cents\n2|a|5\n3|NULL|6"
    );
}

#[test]
fn a_result_that_is_too_large_is_refused() {
    let mut database = Database::new();
    assert_eq!(database.run("SELECT repeat('x', 1000000) FROM generate_series(1, 1000000)"), "ERROR 54000");
    assert_eq!(
        database.run("SELECT max(n) FROM (SELECT generate_series(1, 2000000000) AS n) rows"),
        "ERROR 54000"
    );
    let gathered = "SELECT string_agg(repeat('x', 1000), '') IS NULL FROM generate_series(1, 2000000000)";
    assert_eq!(database.run(gathered), "ERROR 54000");
    // This reads its own table, so its rows are all held before the first is found to have no id.
    database.run("CREATE TABLE t (id int NOT NULL, huge numeric DEFAULT 1e131071)");
    let held = "INSERT INTO t SELECT NULL FROM generate_series(1, 3000) WHERE NOT EXISTS (SELECT FROM t)";
    assert_eq!(database.run(held), "ERROR 54000");
}

/// A scan of these tables would take many times the budget.
#[test]
fn what_an_index_could_answer_an_index_does() {
    let mut database = Database::new();
    let loaded = database.run(
        "CREATE TABLE t (id int PRIMARY KEY, code varchar(9) UNIQUE, amount numeric, day date, state text, data jsonb);
         CREATE TABLE pairs (a bigint REFERENCES t, b text, c uuid, PRIMARY KEY (a, b));
         CREATE INDEX ON t (amount); CREATE INDEX ON t (day, id); CREATE INDEX ON pairs (c);
         CREATE INDEX ON t (id) WHERE state = 'open'; CREATE INDEX ON t (lower(code)); CREATE INDEX ON t ((data ->> 'k'));
         CREATE VIEW joined AS SELECT * FROM t JOIN pairs ON a = id;
         INSERT INTO t SELECT n, 'c' || n, n * 1.5, DATE '2000-01-01' + n, 'paid', jsonb_build_object('k', n) FROM generate_series(1, 20000) n;
         INSERT INTO pairs SELECT id, code, md5(code)::uuid FROM t WHERE id > 1",
    );
    assert!(loaded.ends_with("INSERT 0 19999"), "{loaded}");
    let frugal = RunOptions { budget: Some(10_000), ..options(true) };
    let within_budget =
        |text| attempt(&database.engine, &database.image, &statements(text, 0).unwrap(), &frugal);
    assert!(matches!(within_budget("SELECT * FROM t WHERE id + 0 = 7"), Err(Stop::OverBudget)));
    let slow = [
        "SELECT * FROM t WHERE id = 7::bigint OR code = 'c9' ",
        "SELECT * FROM t WHERE id IN (1, 2) UNION SELECT * FROM t WHERE code IN ('c1', 'c2')",
        "SELECT * FROM t WHERE id = ANY (ARRAY[1, 2]) AND code = ANY ('{c1}')",
        "SELECT * FROM t WHERE code = ANY ('{c1}')",
        "SELECT * FROM t WHERE amount BETWEEN 10 AND 20.5",
        "SELECT * FROM t WHERE (day, id) > ('2020-01-01', 5) ORDER BY day, id LIMIT 3",
        "SELECT * FROM t ORDER BY amount DESC LIMIT 3",
        "SELECT * FROM t ORDER BY code LIMIT 3",
        "SELECT * FROM t WHERE day > current_date - 1 AND day < current_date + 9",
        "SELECT * FROM t WHERE day > now() - INTERVAL '1 day' AND TIMESTAMP '2027-02-09' >= day",
        "SELECT * FROM t WHERE code LIKE '%7' ORDER BY id LIMIT 3",
        "SELECT * FROM t WHERE code LIKE 'c1234%' ORDER BY id LIMIT 3",
        "SELECT * FROM t WHERE code LIKE 'c1234' || '%'",
        "SELECT * FROM t WHERE state = 'open'",
        "SELECT * FROM t WHERE lower(code) = 'c7'",
        "SELECT * FROM t WHERE data ->> 'k' = '7'",
        "SELECT * FROM pairs WHERE c = md5('c7')::uuid",
        "SELECT * FROM pairs WHERE (a, b) IN ((7, 'c7'), (8, 'c8'))",
        "SELECT * FROM joined WHERE code = 'c7'",
        "SELECT * FROM t LEFT JOIN LATERAL (SELECT * FROM pairs WHERE a = id LIMIT 1) p ON true WHERE id < 3",
        "WITH later AS (SELECT * FROM t) SELECT * FROM later WHERE id = 7 AND EXISTS (SELECT FROM pairs WHERE a = id)",
        "UPDATE t SET amount = v.n FROM (VALUES (1, 5), (2, 6)) v (id, n) WHERE t.id = v.id",
        "UPDATE t SET amount = 1 FROM unnest(ARRAY['c1']) u WHERE code = u",
        "UPDATE pairs SET a = 1 WHERE a = 7 AND b = 'c7'",
        "DELETE FROM t WHERE id = 1",
        "DELETE FROM pairs USING t WHERE a = id AND code = 'c7'",
        "INSERT INTO t (id, code) VALUES (0, 'c7') ON CONFLICT (code) DO UPDATE SET amount = 0",
        "ALTER TABLE t ADD flag boolean NOT NULL DEFAULT false, ADD at timestamptz DEFAULT now()",
    ];
    let slow: Vec<_> =
        slow.into_iter().filter(|text| !within_budget(text).is_ok_and(|run| run.result.is_ok())).collect();
    assert!(slow.is_empty(), "{slow:#?}");
}

/// SQLite has no statistics, and is told which columns look like categories.
#[test]
fn an_index_on_a_status_is_the_last_resort() {
    let mut database = Database::new();
    let load = "CREATE TABLE bills (id int PRIMARY KEY, payer int, stage text CHECK (stage IN ('new', 'open', 'paid')),
                             due int, owed numeric(9, 2), sent boolean);
         CREATE INDEX ON bills (payer, due); CREATE INDEX ON bills (due) WHERE stage = 'open';
         CREATE INDEX ON bills (owed); CREATE INDEX ON bills (id) WHERE owed > 0 AND due < 9;
         CREATE INDEX ON bills (stage, id); CREATE INDEX ON bills (sent);
         INSERT INTO bills SELECT n, n, CASE n % 2 WHEN 0 THEN 'open' ELSE 'paid' END, n, n, true FROM generate_series(1, 20000) n";
    assert!(database.run(load).ends_with("INSERT 0 20000"));
    let frugal = RunOptions { budget: Some(10_000), ..options(true) };
    let is_quick = |statements: &[Statement]| {
        attempt(&database.engine, &database.image, statements, &frugal).is_ok_and(|run| run.result.is_ok())
    };
    let slow = [
        "SELECT * FROM bills WHERE stage = 'paid' AND payer = 7",
        "SELECT * FROM bills WHERE sent = true AND payer = 7",
        "SELECT * FROM bills WHERE stage = 'paid' AND owed BETWEEN 5 AND 9",
        "SELECT * FROM bills WHERE stage = 'new' ORDER BY id LIMIT 10",
        "SELECT * FROM bills WHERE stage = 'new' AND owed > 5",
        "SELECT * FROM bills WHERE stage = ANY ('{new}') AND owed > 5 ORDER BY id",
        "SELECT * FROM bills WHERE stage = ANY ('{open,paid}') AND payer = 7",
        // The plan for the first must not be taken for the second.
        "SELECT * FROM bills WHERE stage = 'new' AND due < 500 ORDER BY due LIMIT 10",
        "SELECT * FROM bills WHERE stage = 'open' AND due < 500 ORDER BY due LIMIT 10",
        "SELECT min(due) FROM bills WHERE stage = 'open'",
        "SELECT * FROM bills WHERE owed > 0 AND due < 9 ORDER BY id",
        "SELECT max(owed) FROM bills",
    ];
    let slow: Vec<_> = slow.into_iter().filter(|text| !is_quick(&statements(text, 0).unwrap())).collect();
    assert!(slow.is_empty(), "{slow:#?}");

    for stage in [None, Some(&b"new"[..]), Some(b"open")] {
        let mut prepared = statements("SELECT min(due) FROM bills WHERE stage = $1", 0).unwrap();
        prepared[0].arguments.push_parameter(0, Format::Text, stage);
        assert!(is_quick(&prepared), "{stage:?}");
    }
}

/// Only SQLite can see that a number sent as a parameter fits the index, and only if it plans again.
#[test]
fn a_partial_index_still_serves_after_its_drop_is_undone() {
    let mut database = Database::new();
    database.run(
        "CREATE TABLE jobs (id int PRIMARY KEY, tries int); CREATE INDEX fresh ON jobs (id) WHERE tries = 0;
         INSERT INTO jobs SELECT n, n % 20000 FROM generate_series(1, 20000) n",
    );
    let mut query = statements("SELECT id FROM jobs WHERE tries = $1", 0).unwrap();
    query[0].arguments.push_parameter(0, Format::Text, Some(b"0"));
    let frugal = RunOptions { budget: Some(10_000), ..options(true) };
    for _ in 0..2 {
        assert_eq!(show(&attempt(&database.engine, &database.image, &query, &frugal).unwrap()), "id\n20000");
        assert_eq!(database.run("DROP INDEX fresh; SELECT 1 / 0"), "DROP INDEX\nERROR 22012");
    }
}

/// Each shape at every size up to the largest that is taken, and then far beyond.
#[test]
fn no_nesting_overflows_a_small_stack() {
    let shapes = [
        ("SELECT ", "(", "1", ")", ""),
        ("SELECT ", "", "1", " + 1", ""),
        ("SELECT ", "", "1", "::int", ""),
        ("SELECT ", "NOT ", "true", "", ""),
        ("SELECT ", "", "true", " OR true", ""),
        ("SELECT ", "", "true", " IS NULL", ""),
        ("SELECT ", "", "true", " BETWEEN true AND true", ""),
        ("SELECT ", "abs(", "1", ")", ""),
        ("SELECT ", "CASE WHEN true THEN ", "1", " END", ""),
        ("SELECT ", "(SELECT ", "1", ")", ""),
        ("SELECT ", "", "1", " UNION SELECT 1", ""),
        ("SELECT 1::int", "", "", "[]", ""),
        ("SELECT 1::int", "", "", " ARRAY", ""),
        ("CREATE VIEW v AS SELECT ", "", "1", " UNION SELECT 1", "; DROP VIEW v"),
        ("CREATE TABLE t (a int DEFAULT ", "", "1", " + 1", "); DROP TABLE t"),
        ("EXPLAIN SELECT ", "", "1", " + 1", ""),
        ("", "SELECT * FROM (", "SELECT 1", ") t", ""),
        ("", "WITH t AS (", "SELECT 1", ") SELECT 1 FROM t a, t b", ""),
        ("", "SELECT a + a + a - a - a AS a FROM (", "SELECT 1 AS a", ") t", ""),
        ("SELECT 1 FROM ", "(", "pg_am", ")", ""),
        ("CREATE TABLE t (a int CHECK (0 < ", "", "a", " + 1", ")); INSERT INTO t VALUES (1); DROP TABLE t"),
        ("CREATE TABLE t (a bool CHECK (", "", "a", " OR a", ")); INSERT INTO t VALUES (true); DROP TABLE t"),
        ("CREATE VIEW v AS SELECT ", "", "true", " OR true", "; TABLE v; DROP VIEW v"),
        ("SELECT 1 FROM ", "", "pg_am PIVOT (sum(1", " + 1", ") FOR a IN (1))"),
    ];
    let test = move || {
        let mut database = Database::new();
        for (before, open, middle, close, after) in shapes {
            for depth in [2, 8, 20, 35, 45, 55, 110, 245, 490, 990, 2400, 4900, 9900, 100_000] {
                let answer = database.run(&format!(
                    "{before}{}{middle}{}{after}",
                    open.repeat(depth),
                    close.repeat(depth)
                ));
                assert!(!answer.contains("ERROR XX"), "{before}{open}{middle}{close} at {depth}: {answer}");
            }
        }
        assert_eq!(database.run(&format!("SELECT 1{}", " + 1".repeat(200))), "?column?\n201");
    };
    // Half of what a thread has by default, to leave room for its callers.
    std::thread::Builder::new().stack_size(1 << 20).spawn(test).unwrap().join().unwrap();
}
