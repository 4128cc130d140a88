//! EXPLAIN ANALYZE says how many rows each step has had.

use crate::support::*;

const TABLES: &str = "
    CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, country text);
    CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint, cents int);
    CREATE TABLE items (invoice_id bigint, line int, note text, PRIMARY KEY (invoice_id, line));
    CREATE TABLE events (kind int, note text);
    INSERT INTO customers SELECT n, 'c' || n, 'k' || n % 4 FROM generate_series(1, 100) n;
    INSERT INTO invoices SELECT n, 1 + n % 50, n FROM generate_series(1, 1000) n;
    INSERT INTO items SELECT n / 3, n % 3, '' FROM generate_series(3, 32) n;
    INSERT INTO events SELECT n % 7, 'it''s (\") s1' FROM generate_series(1, 70) n;
    CREATE INDEX ON invoices (customer_id);
    CREATE VIEW small WITH (security_barrier) AS SELECT * FROM invoices WHERE cents < 6";

/// Each statement, and the counts of its plan from the top down.
const CASES: &[(&str, &[u64])] = &[
    ("SELECT * FROM invoices WHERE cents > 990", &[10, 1000]),
    ("SELECT id FROM invoices WHERE customer_id = 7 AND cents < 100", &[2, 20]),
    ("SELECT id FROM invoices ORDER BY id LIMIT 5", &[5, 5, 5]),
    ("SELECT count(*) FROM invoices", &[1, 1000, 1]),
    ("SELECT * FROM items WHERE invoice_id = 2", &[3, 3]),
    ("SELECT kind FROM events WHERE note <> ') s1 \"' AND kind = 1", &[10, 70]),
    (
        "SELECT * FROM customers c JOIN invoices i ON i.customer_id = c.id WHERE c.email = 'c7'",
        &[20, 1, 20, 20],
    ),
    ("SELECT * FROM customers c, invoices i WHERE c.id = 7 AND i.id = 5000", &[0, 1, 0, 0]),
    ("SELECT i.id FROM customers c LEFT JOIN invoices i ON i.customer_id = c.id", &[1050, 100, 1000, 1050]),
    ("SELECT c.id FROM customers c LEFT JOIN invoices i ON i.id = c.id", &[100, 100]),
    (
        "SELECT (SELECT sum(cents) FROM invoices WHERE customer_id = c.id) FROM customers c WHERE id < 4",
        &[3, 3, 60, 60, 3],
    ),
    ("SELECT * FROM invoices WHERE id = 1 OR customer_id = 7", &[21, 21]),
    (
        "SELECT * FROM (SELECT country, count(*) n FROM customers GROUP BY 1) s ORDER BY n, 1",
        &[4, 100, 100, 4, 4, 4],
    ),
    ("SELECT n FROM generate_series(1, 9) n WHERE n % 3 = 0", &[3, 9]),
    ("SELECT id FROM customers WHERE id < 3 UNION ALL SELECT kind FROM events", &[72, 2, 70]),
    ("SELECT * FROM customers WHERE id < 3 FOR UPDATE", &[2, 2, 2]),
    ("SELECT * FROM small", &[5]),
    ("SELECT count(*) FROM small WHERE id > 2", &[1, 3, 1]),
    // The scan, the sort and the limit.
    ("SELECT id FROM invoices WHERE cents > 900 ORDER BY cents LIMIT 5 OFFSET 2", &[5, 1000, 100, 5]),
    // Two scans, their join, the sort that groups, the groups, their sort, and the limit.
    (
        "SELECT country, sum(cents) FROM customers c JOIN invoices i ON i.customer_id = c.id WHERE c.id < 5 AND cents + c.id > 500 \
         GROUP BY 1 HAVING country <> 'k0' ORDER BY 2 LIMIT 2",
        &[2, 80, 80, 31, 31, 3, 3, 2],
    ),
    ("SELECT DISTINCT note FROM events WHERE kind < 2", &[1, 70, 20, 1]),
    (
        "SELECT c.id, i.cents FROM customers c LEFT JOIN invoices i ON i.customer_id = c.id WHERE i.cents IS NULL",
        &[50, 100, 1000, 50],
    ),
    ("SELECT max(id) FROM invoices", &[1, 1, 1]),
    ("SELECT kind, count(*) FROM events GROUP BY 1 UNION ALL SELECT 0, 0", &[8, 70, 70, 7, 8]),
    // To count this limit would change the plan.
    (
        "SELECT id FROM invoices WHERE id IN (SELECT kind FROM events ORDER BY 1 DESC LIMIT 15)",
        &[2, 2, 70, 70],
    ),
    ("UPDATE invoices SET cents = 0 WHERE cents = 500", &[1, 1000]),
    (
        "WITH gone AS (DELETE FROM events WHERE kind = 0 RETURNING 1) SELECT count(*) FROM gone",
        &[1, 10, 10, 1, 70],
    ),
    ("DELETE FROM events WHERE kind = 1", &[10, 60]),
];

#[test]
fn each_step_has_its_rows() {
    let (mut database, mut problems) = (Database::new(), Vec::new());
    assert!(!database.run(TABLES).contains("ERROR"));
    for (text, expected) in CASES {
        let plan = database.run(&format!("EXPLAIN ANALYZE {text}"));
        let counts =
            plan.split("(actual rows=").skip(1).filter_map(|it| it.split_once(')')?.0.parse::<u64>().ok());
        if !counts.eq(expected.iter().copied()) {
            problems.push(format!("{text}: expected {expected:?} in {plan}"));
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
    assert_eq!(database.run("SELECT count(*) FROM events"), "count\n50");
}
