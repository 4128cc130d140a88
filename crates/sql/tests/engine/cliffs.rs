//! Shapes that ORMs and reports make do about as much work as in PostgreSQL. Steps are counted, not time.

use sql::{Principal, Privileges, RunOptions};

use crate::support::*;

/// Each table has 20,000 rows, and a scan of one takes more.
const LOOKUP: u64 = 20_000;
/// Enough to read and sort each table a few times. To compare every row with every other takes a hundred times more.
const SCAN: u64 = 4_000_000;

fn loaded(definitions: &str) -> Database {
    let mut database = Database::new();
    let answers = database.run(definitions);
    assert!(!answers.contains("ERROR"), "{answers}");
    database.run("ANALYZE");
    database
}

/// The budget covers each statement's first run, planning included.
#[track_caller]
fn assert_within(steps: u64, database: &Database, texts: &[&str]) {
    let problem = |text: &&str| {
        let within = |steps| {
            let options = RunOptions { budget: Some(steps), ..options(true) };
            attempt(&database.engine, &database.image, &statements(text, 0).unwrap(), &options).ok()
        };
        match within(steps) {
            Some(run) => run.result.err().map(|error| format!("{text}: {error:?}")),
            None => Some(format!(
                "{text}: {:?} times the budget is enough",
                [2, 4, 16].into_iter().find(|times| within(times * steps).is_some())
            )),
        }
    };
    let problems = Vec::from_iter(texts.iter().filter_map(problem));
    assert!(problems.is_empty(), "{problems:#?}");
}

const BILLING: &str = "
    CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, joined date NOT NULL, code text);
    CREATE TABLE payments (id bigint PRIMARY KEY, customer_id bigint, invoice_id bigint, payer text, at timestamptz NOT NULL, cents int);
    INSERT INTO customers SELECT n, 'c' || n, date '1990-01-01' + n, 'c' || n FROM generate_series(1, 20000) n;
    INSERT INTO payments SELECT n, n % 10000, n, 'C' || n % 10000, timestamptz '1990-01-01' + n * interval '9 hours', n % 90 FROM generate_series(1, 20000) n;
    CREATE INDEX ON payments (customer_id, at); CREATE INDEX ON payments (at); CREATE INDEX ON customers (joined);
    CREATE VIEW balances AS SELECT customer_id, sum(cents) AS cents FROM payments GROUP BY customer_id;
    CREATE VIEW debtors AS SELECT * FROM balances WHERE cents > 0";

#[test]
fn a_join_to_computed_rows_is_not_quadratic() {
    let database = loaded(BILLING);
    // Once a sort has taken a large block of memory, each of SQLite's instructions counts as many steps.
    assert_within(
        100 * SCAN,
        &database,
        &[
            "SELECT count(*) FROM customers c LEFT JOIN (SELECT lower(payer) AS key, sum(cents) FROM payments GROUP BY 1) p ON p.key = c.code",
            "SELECT count(p.sum) FROM customers c LEFT JOIN (SELECT at::date AS key, sum(cents) FROM payments GROUP BY 1) p ON p.key = c.joined",
            "WITH p AS (SELECT coalesce(customer_id, 0) AS id, count(*) FROM payments GROUP BY 1) SELECT sum(count) FROM customers LEFT JOIN p USING (id)",
            "SELECT count(*) FROM (SELECT DISTINCT id + 1 AS id FROM payments) p JOIN customers USING (id) JOIN (SELECT DISTINCT id - 1 AS id FROM payments) q USING (id)",
            "SELECT count(*) FROM (SELECT DISTINCT id, customer_id FROM customers LEFT JOIN balances ON customer_id = id) s",
            "SELECT id, customer_id FROM customers LEFT JOIN balances ON customer_id = id ORDER BY 1, 2",
            "SELECT id, count(*) FROM customers LEFT JOIN balances ON customer_id = id GROUP BY id, customer_id",
            "SELECT count(u) FROM customers c LEFT JOIN (SELECT id + 1 AS u FROM payments UNION SELECT 0) p ON u = c.id",
        ],
    );
    assert_within(
        SCAN,
        &database,
        &[
            "SELECT count(u) FROM payments LEFT JOIN unnest(ARRAY(SELECT generate_series(1, 2000))) u ON u = invoice_id",
            "SELECT count(*) FROM unnest(ARRAY(SELECT generate_series(1, 2000))) u JOIN payments ON invoice_id = u",
            "UPDATE payments SET cents = u.n FROM unnest(ARRAY(SELECT generate_series(1, 500))) WITH ORDINALITY u (id, n) WHERE invoice_id = u.id",
            "UPDATE payments SET cents = 1 FROM (SELECT n + 1 AS id FROM generate_series(1, 500) n GROUP BY 1) u WHERE invoice_id = u.id",
            "DELETE FROM payments USING jsonb_to_recordset((SELECT jsonb_agg(jsonb_build_object('id', id)) FROM customers WHERE id < 500)) u (id bigint) WHERE invoice_id = u.id",
            "SELECT count(*) FROM generate_series(1, 2000) n JOIN payments ON invoice_id = n",
            "SELECT count(*) FROM unnest(ARRAY(SELECT generate_series(1, 2000)::text)) u JOIN payments ON invoice_id = u::int",
            "SELECT count(id) FROM generate_series(1, 2000) n LEFT JOIN payments ON invoice_id = n",
            "SELECT count(id) FROM unnest(ARRAY(SELECT generate_series(1, 2000))) n LEFT JOIN payments ON invoice_id = n",
            "WITH v AS (UPDATE customers SET code = '' WHERE id <= 500 RETURNING id) UPDATE payments SET cents = 1 FROM v WHERE invoice_id = v.id",
        ],
    );
}

#[test]
fn a_date_is_looked_up_by_another_rows_time() {
    assert_within(
        2 * SCAN,
        &loaded(BILLING),
        &[
            "SELECT count((SELECT id FROM customers WHERE joined <= p.at ORDER BY joined DESC LIMIT 1)) FROM payments p WHERE id < 9000",
            "SELECT count(*) FROM payments p JOIN customers ON joined BETWEEN p.at AND p.at + interval '1 day' WHERE p.id < 9000",
        ],
    );
}

#[test]
fn an_optional_filter_uses_its_index() {
    let mut database = loaded(BILLING);
    database.run(
        "CREATE FUNCTION page(who bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
           RETURN (SELECT id FROM payments WHERE who IS NULL OR customer_id = who ORDER BY at DESC LIMIT 1); END $$;
         CREATE FUNCTION pages(who bigint) RETURNS SETOF payments LANGUAGE sql STABLE AS $$ SELECT * FROM payments WHERE who IS NULL OR customer_id = who $$",
    );
    assert_within(
        LOOKUP,
        &database,
        &[
            "SELECT id FROM payments WHERE (77 IS NULL OR customer_id = 77) AND (NULL IS NULL OR payer = NULL) ORDER BY at DESC LIMIT 20",
            "SELECT id FROM customers WHERE email = 'c7' OR 'c7'::text IS NULL",
            "SELECT id FROM payments WHERE customer_id = coalesce(77, customer_id)",
            "SELECT id FROM payments WHERE CASE WHEN 77 IS NOT NULL THEN customer_id = 77 ELSE true END",
            "SELECT page(NULL)",
            "SELECT page(77)",
            "SELECT * FROM pages(77)",
        ],
    );
}

#[test]
fn a_grouped_view_makes_only_the_groups_that_are_asked_for() {
    assert_within(
        LOOKUP,
        &loaded(BILLING),
        &[
            "SELECT * FROM balances WHERE customer_id = ANY ('{7,8}')",
            "SELECT * FROM customers JOIN debtors ON customer_id = id WHERE email = 'c7'",
            "SELECT * FROM customers LEFT JOIN balances ON customer_id = id WHERE id IN (7, 8)",
            "SELECT * FROM debtors WHERE customer_id = ANY ('{7,8}')",
            "SELECT * FROM balances WHERE customer_id = (SELECT id FROM customers WHERE email = 'c7')",
            "SELECT * FROM balances WHERE customer_id IN (SELECT id FROM customers WHERE email = 'c7')",
            "SELECT * FROM customers LEFT JOIN balances ON customer_id = id AND customer_id = ANY ('{7}') WHERE id = 7",
        ],
    );
}

#[test]
fn exists_over_a_join_begins_with_the_rows_that_an_index_finds() {
    let text = "SELECT id FROM customers c WHERE EXISTS (SELECT FROM payments p JOIN payments q ON q.invoice_id = p.id WHERE p.customer_id = c.id AND q.id = 7)";
    assert_within(LOOKUP, &loaded(BILLING), &[text]);
}

#[test]
fn a_loop_over_an_array_is_not_quadratic() {
    let looping = |body: &str| {
        format!(
            "DO $$ DECLARE ids bigint[] := ARRAY(SELECT id FROM customers LIMIT 10000); more bigint[]; i int := 1; sum bigint := 0; BEGIN
             WHILE i <= array_length(ids, 1) LOOP {body}; i := i + 1; END LOOP; END $$"
        )
    };
    let texts = [
        "sum := sum + ids[i] + coalesce(ids[i - 1], cardinality(ids))",
        "sum := sum + (SELECT cents FROM payments WHERE id = ids[i])",
        "more := array_append(more, ids[i])",
        "more := more || ARRAY[sum, i]",
    ]
    .map(looping);
    assert_within(SCAN, &loaded(BILLING), &texts.each_ref().map(String::as_str));
}

#[test]
fn partitions_are_read_by_their_indexes() {
    let database = loaded(&format!(
        "{BILLING}; CREATE TABLE events (id bigint, customer_id bigint, at timestamptz, units int, PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
         CREATE TABLE old PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2000-01-01'); CREATE TABLE recent PARTITION OF events DEFAULT;
         CREATE INDEX ON events (at); CREATE INDEX ON events (customer_id, at); INSERT INTO events SELECT id, customer_id, at, cents FROM payments"
    ));
    assert_within(
        LOOKUP,
        &database,
        &[
            "SELECT id FROM events ORDER BY at DESC LIMIT 20",
            "SELECT units FROM events WHERE at < now() ORDER BY at, id LIMIT 20 OFFSET 5",
            "SELECT max(at) FROM events",
            "SELECT max(at) - min(at) FROM events",
            "SELECT sum(units) FROM customers c JOIN events ON customer_id = c.id WHERE email = 'c77'",
            "SELECT e.id FROM customers c LEFT JOIN events e ON customer_id = c.id WHERE email = 'c77'",
        ],
    );
}

#[test]
fn a_page_under_a_policy_stops_when_it_is_full() {
    let database = loaded(&format!(
        "{BILLING}; ALTER TABLE payments ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON payments USING (cents > 9)"
    ));
    let as_clerk = |text| {
        let mut all = statements(text, 0).unwrap();
        let clerk = Principal {
            name: "clerk".into(),
            key: Default::default(),
            is_superuser: false,
            bypasses_row_security: false,
            groups: Vec::new(),
        };
        (all[0].role, all[0].privileges) = (Some(clerk.into()), Privileges::SELECT);
        show(
            &attempt(
                &database.engine,
                &database.image,
                &all,
                &RunOptions { budget: Some(LOOKUP), ..options(true) },
            )
            .unwrap(),
        )
    };
    assert_eq!(
        as_clerk("SELECT id FROM payments WHERE lower(payer) <> '' AND id < 19985 ORDER BY at DESC LIMIT 2"),
        "id\n19979\n19978"
    );
}

#[test]
fn a_queue_is_not_sorted_for_each_job() {
    let database = loaded(
        "CREATE TABLE jobs (id bigint PRIMARY KEY, priority int NOT NULL, run_at timestamp, locked_at timestamp); CREATE INDEX ON jobs (priority, run_at);
         INSERT INTO jobs SELECT n, n % 2, timestamp '2026-01-01' + n * interval '1 s' FROM generate_series(1, 20000) n;
         CREATE TABLE loose (LIKE jobs INCLUDING ALL); ALTER TABLE loose ALTER priority DROP NOT NULL; INSERT INTO loose SELECT * FROM jobs",
    );
    assert_within(
        LOOKUP,
        &database,
        &[
            "UPDATE jobs SET locked_at = now() WHERE id IN (SELECT id FROM jobs WHERE locked_at IS NULL ORDER BY priority, run_at LIMIT 1 FOR UPDATE SKIP LOCKED)",
            "SELECT id FROM jobs ORDER BY priority DESC, run_at DESC LIMIT 5",
            "SELECT id FROM loose WHERE run_at <= '2027-01-01' AND locked_at IS NULL ORDER BY priority, run_at LIMIT 5",
        ],
    );
}

#[test]
fn a_partial_index_serves_a_query_that_implies_its_predicate() {
    let database = loaded(
        "CREATE TABLE outbox (id bigint PRIMARY KEY, sent boolean NOT NULL, status text NOT NULL, tries int, due int NOT NULL, gone date);
         INSERT INTO outbox SELECT n, n <= 19990, CASE WHEN n <= 19990 THEN 'done' ELSE 'new' END, n / 19990, n FROM generate_series(1, 20000) n;
         CREATE INDEX ON outbox (due) WHERE NOT sent AND gone IS NULL; CREATE INDEX ON outbox (due) WHERE status IN ('new', 'retry', 'held');
         CREATE INDEX ON outbox (due) WHERE tries >= 1",
    );
    let texts = [
        "sent = false AND gone IS NULL",
        "gone IS NULL AND sent IS FALSE",
        "status = 'new'",
        "status IN ('held', 'new')",
        "status = ANY ('{new,retry}')",
        "tries = 1",
    ]
    .map(|condition| format!("SELECT id FROM outbox WHERE {condition} ORDER BY due LIMIT 5"));
    assert_within(LOOKUP, &database, &texts.each_ref().map(String::as_str));
}
