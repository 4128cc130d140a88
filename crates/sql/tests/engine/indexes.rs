//! Statements use the indexes that could serve them. Steps are counted, not time.

use sql::{Format, Run, RunOptions, Statement, Stop};

use crate::support::*;

fn within(steps: u64, database: &Database, statements: &[Statement]) -> Result<Run, Stop> {
    attempt(
        &database.engine,
        &database.image,
        statements,
        &RunOptions { budget: Some(steps), ..options(true) },
    )
}

/// A scan of any table here would take many times this budget. It covers a statement's first run, planning
/// included, because a run to warm up would hide a scan that happens only once.
fn frugally(database: &Database, statements: &[Statement]) -> Result<Run, Stop> {
    within(10_000, database, statements)
}

fn is_quick(database: &Database, statements: &[Statement]) -> bool {
    frugally(database, statements).is_ok_and(|run| run.result.is_ok())
}

#[track_caller]
fn assert_quick(database: &Database, texts: &[&str]) {
    let slow: Vec<_> =
        texts.iter().filter(|text| !is_quick(database, &statements(text, 0).unwrap())).collect();
    assert!(slow.is_empty(), "{slow:#?}");
}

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
    let scan = statements("SELECT * FROM t WHERE id + 0 = 7", 0).unwrap();
    assert!(matches!(frugally(&database, &scan), Err(Stop::OverBudget)));
    let texts = [
        "SELECT * FROM t WHERE id = 7::bigint OR code = 'c9' ",
        "SELECT * FROM t WHERE id IN (1, 2) UNION SELECT * FROM t WHERE code IN ('c1', 'c2')",
        "SELECT * FROM t WHERE id = ANY (ARRAY[1, 2]) AND code = ANY ('{c1}')",
        "SELECT * FROM t WHERE code = ANY ('{c1}')",
        "SELECT * FROM t WHERE amount BETWEEN 10 AND 20.5",
        "SELECT * FROM t WHERE (day, id) > ('2020-01-01', 5) ORDER BY day, id LIMIT 3",
        "SELECT * FROM t ORDER BY amount DESC LIMIT 3",
        "SELECT * FROM t WHERE state = 'paid' AND amount = abs(coalesce(NULL, -3))",
        "SELECT * FROM t WHERE state = 'paid' AND code = 'c' || (SELECT 7)",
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
        "UPDATE t SET amount = 1 FROM unnest(ARRAY['c1']) u WHERE code = u",
        "UPDATE pairs SET a = 1 WHERE a = 7 AND b = 'c7'",
        "DELETE FROM t WHERE id = 1",
        "DELETE FROM pairs USING t WHERE a = id AND code = 'c7'",
        "INSERT INTO t (id, code) VALUES (0, 'c7') ON CONFLICT (code) DO UPDATE SET amount = 0",
        "ALTER TABLE t ADD flag boolean NOT NULL DEFAULT false, ADD at timestamptz DEFAULT now()",
    ];
    assert_quick(&database, &texts);

    // Planning this one takes the whole of the usual budget. So its first run gets more, and its second far less.
    let joined = "UPDATE t SET amount = v.n FROM (VALUES (1, 5), (2, 6)) v (id, n) WHERE t.id = v.id";
    for steps in [12_000, 2_000] {
        assert_eq!(show(&within(steps, &database, &statements(joined, 0).unwrap()).unwrap()), "UPDATE 2");
    }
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
    let texts = [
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
    assert_quick(&database, &texts);

    for stage in [None, Some(&b"new"[..]), Some(b"open")] {
        let mut prepared = statements("SELECT min(due) FROM bills WHERE stage = $1", 0).unwrap();
        prepared[0].arguments.push_parameter(0, Format::Text, stage);
        assert!(is_quick(&database, &prepared), "{stage:?}");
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
    for _ in 0..2 {
        assert_eq!(show(&frugally(&database, &query).unwrap()), "id\n20000");
        assert_eq!(database.run("DROP INDEX fresh; SELECT 1 / 0"), "DROP INDEX\nERROR 22012");
    }
}

#[test]
fn what_postgres_does_in_its_catalog_alone_visits_no_rows() {
    let mut database = Database::new();
    let loaded = database.run(
        "CREATE TABLE t (code varchar(9) PRIMARY KEY, price numeric(8, 2), at timestamp(0), parent varchar(9) REFERENCES t);
         CREATE INDEX ON t (lower(code)); CREATE INDEX ON t (at) WHERE price > 0; CREATE DOMAIN label AS text;
         ALTER TABLE t ADD CONSTRAINT priced CHECK (price IS NOT NULL AND true) NOT VALID, ADD CONSTRAINT has CHECK (parent IS NOT NULL);
         INSERT INTO t SELECT 'C' || n, n, '2027-01-01', 'C1' FROM generate_series(1, 50000) n",
    );
    assert!(loaded.ends_with("INSERT 0 50000"), "{loaded}");
    let mut is_brief = |text: &str| {
        let run = within(50_000, &database, &statements(text, 0).unwrap());
        run.map(|run| database.image = run.result.unwrap()).is_ok()
    };
    for change in
        ["code TYPE varchar(8)", "price TYPE numeric(9, 3)", "price TYPE numeric(7, 2)", "price SET NOT NULL"]
    {
        assert!(!is_brief(&format!("ALTER TABLE t ALTER {change}")), "{change}");
    }
    for change in [
        "ALTER code TYPE varchar(20)",
        "ALTER code TYPE varchar(30) USING code::varchar(30)",
        "ALTER code TYPE text",
        "ALTER price TYPE numeric(16, 2)",
        "ALTER at TYPE timestamp(3)",
        "ALTER parent SET NOT NULL",
        "VALIDATE CONSTRAINT has",
        "ADD rate float8 NOT NULL DEFAULT 0.25, ADD sign text NOT NULL DEFAULT 'US$', ADD kind label DEFAULT 'x'",
    ] {
        assert!(is_brief(&format!("ALTER TABLE t {change}")), "{change}");
    }
    assert_quick(&database, &["SELECT * FROM t WHERE lower(code) = 'c7'"]);
    database.run(
        "INSERT INTO t VALUES ('a much longer code', 123456789012.345, '2027-01-01 00:00:00.1234', 'C1')",
    );
    assert_eq!(
        database.run("SELECT price, at, rate, sign, kind FROM t WHERE lower(code) IN ('c7', 'a much longer code') ORDER BY 1"),
        "price|at|rate|sign|kind\n7.00|2027-01-01 00:00:00|0.25|US$|x\n123456789012.35|2027-01-01 00:00:00.123|0.25|US$|x"
    );
    let size = database.run("DELETE FROM t WHERE price > 49900; SELECT pg_database_size('shop')");
    assert_eq!(size.lines().last().unwrap(), database.image.bytes_in_use().to_string());
}

/// Going through one table for each row of another would take 25 million steps or more.
#[test]
fn reports_are_not_quadratic_and_a_column_of_one_value_is_found() {
    let mut database = Database::new();
    database.run(
        "CREATE TABLE e (id int PRIMARY KEY, book int, transfer int, code text, amount numeric, day int);
         CREATE INDEX ON e (book); CREATE INDEX ON e (day);
         INSERT INTO e SELECT n, 1, n / 2, 'C' || n, n, n FROM generate_series(1, 5000) n",
    );
    // With the millions of steps that each may take. To compare every pair of rows would take 25 at least.
    for (millions, text) in [
        (2, "SELECT count(*) FROM e a JOIN e b ON a.transfer = b.transfer WHERE a.book = 1 AND b.book = 1"),
        (2, "SELECT count(*) FROM e a JOIN e b ON a.transfer = b.transfer AND a.book = b.book"),
        (2, "SELECT count(b.id) FROM e a LEFT JOIN e b ON a.transfer = b.transfer AND b.book = 1"),
        (16, "SELECT count(*) FROM e a FULL JOIN e b ON lower(a.code) = lower(b.code) AND b.amount > 7"),
        (
            2,
            "SELECT count(*) FROM e a WHERE NOT EXISTS (SELECT FROM e b WHERE b.transfer = a.day AND b.book = 1)",
        ),
        (2, "SELECT count(*) FROM e WHERE (transfer, code) NOT IN (SELECT day, code FROM e)"),
        (2, "SELECT max(s) FROM (SELECT sum(amount) OVER (ORDER BY id ROWS 2500 PRECEDING) s FROM e) x"),
        (20, "SELECT count(*) FROM e a FULL JOIN e b ON a.transfer = b.transfer AND a.amount < b.amount"),
        (
            2,
            "SELECT count(*) FROM e a WHERE EXISTS (SELECT FROM e b JOIN e c ON c.id = b.day WHERE b.transfer = a.day)",
        ),
        (
            2,
            "SELECT id, (SELECT sum(amount) FROM e b WHERE b.transfer = a.day) FROM e a ORDER BY amount DESC LIMIT 3",
        ),
        (9, "SELECT (transfer, code) IN (SELECT day, code FROM e), count(*) FROM e GROUP BY 1"),
        (
            9,
            "CREATE INDEX ON e (transfer, code);
         SELECT count(*) FROM e WHERE transfer IN (SELECT day FROM e) AND code IN (SELECT code FROM e)",
        ),
    ] {
        let run = within(millions * 1_000_000, &database, &statements(text, 0).unwrap());
        assert!(run.is_ok_and(|run| run.result.is_ok()), "{text}");
    }
    assert_quick(
        &database,
        &[
            "SELECT * FROM e WHERE book = 1 AND day BETWEEN 7 AND 9",
            "SELECT * FROM e WHERE book = 1 AND day > 4990",
            "SELECT * FROM e WHERE book = 1 ORDER BY day DESC LIMIT 3",
            "SELECT * FROM e WHERE book = 2",
            "SELECT min(day), max(day), max(id) FROM e",
            "SELECT max(day) - min(day), coalesce(max(id), 0) + 1, 7 FROM e",
            "SELECT * FROM e a WHERE EXISTS (SELECT FROM e b WHERE b.transfer = a.day AND b.id = 7)",
        ],
    );
}

#[test]
fn statistics_follow_small_writes_and_new_indexes() {
    let (mut database, text) = (Database::new(), "SELECT * FROM e WHERE book = 1 AND day BETWEEN 7 AND 9");
    database
        .run("CREATE TABLE e (book int, day int); CREATE INDEX books ON e (book); CREATE INDEX ON e (day)");
    let add = |database: &mut Database, day: u64, seed| {
        let mut all =
            statements(&format!("INSERT INTO e SELECT 1, {day} FROM generate_series(1, 50)"), 0).unwrap();
        all[0].seed = seed;
        database.image = within(100_000, database, &all).unwrap().result.unwrap();
    };
    (0..100).for_each(|day| add(&mut database, day, 0));
    assert!(!is_quick(&database, &statements(text, 0).unwrap()));
    let unlucky = database.image.clone();
    for cure in ["ANALYZE", "DROP INDEX books; CREATE INDEX ON e (book)"] {
        database.run(cure);
        assert_quick(&database, &[text]);
        database.image = unlucky.clone();
    }
    (100..600).for_each(|day| add(&mut database, day, day));
    assert_quick(&database, &[text]);
}
