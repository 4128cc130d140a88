//! Shapes of report that SQLite alone would take quadratic time over. The test holds their answers to PostgreSQL's,
//! and with more rows it is the benchmark:
//!
//! ```text
//! ROWS=100000 cargo test --release -p bucketbound --test answers reports -- --nocapture
//! ```

use std::time::Instant;

use anyhow::{Result, ensure};
use lab::fuzz::setting;

use crate::{
    pair::{Servers, report},
    wire::{Reply, Request, Wire},
};

const TABLES: &str = "
    CREATE TABLE customers (id int PRIMARY KEY, email text, region text, credit numeric(12, 2));
    CREATE TABLE invoices (id bigint PRIMARY KEY, customer int, email text, amount numeric(12, 2), issued timestamptz);
    CREATE TABLE payments (invoice bigint, amount numeric(12, 2));
    CREATE INDEX ON invoices (customer);
    CREATE VIEW totals AS SELECT customer, count(*) AS invoices, sum(amount) AS total FROM invoices GROUP BY customer;
    INSERT INTO customers SELECT n, 'c' || n || '@example.com', 'r' || n % 7, n % 500 FROM generate_series(1, ROWS / 5) n;
    INSERT INTO invoices SELECT n, nullif(n % (ROWS / 4), 3), 'C' || n % (ROWS / 4) || '@example.com', n % 1000 / 4.0,
        timestamptz '2026-01-01 00:00+00' + n % 9000 * interval '1 hour' FROM generate_series(1, ROWS) n;
    INSERT INTO payments SELECT nullif(n * 3 / 2, 30), n % 1000 / 4.0 FROM generate_series(1, ROWS) n;
    CREATE TABLE kept AS SELECT * FROM invoices;
    ANALYZE";

const SHAPES: [(&str, &str); 15] = [
    ("a lookup, which is the least cost", "SELECT region FROM customers WHERE id = 17"),
    ("a join on expressions", "SELECT count(*), sum(c.id) FROM customers c JOIN invoices i ON lower(i.email) = lower(c.email)"),
    ("a left join on an expression", "SELECT count(*), count(i.id) FROM customers c LEFT JOIN invoices i ON lower(i.email) = c.email AND i.id > 9"),
    (
        "a daily report",
        "SELECT d::date, count(i.id), sum(i.amount) FROM generate_series(date '2026-01-01', date '2026-12-31', '1 day') d
         LEFT JOIN invoices i ON i.issued::date = d::date GROUP BY 1",
    ),
    (
        "a daily report by date_trunc",
        "SELECT d, count(i.id) FROM generate_series(timestamptz '2026-01-01', '2026-12-31', '1 day') d
         LEFT JOIN invoices i ON date_trunc('day', i.issued) = d GROUP BY d",
    ),
    ("NOT EXISTS", "SELECT count(*) FROM invoices i WHERE NOT EXISTS (SELECT 1 FROM payments p WHERE p.invoice = i.id)"),
    ("EXISTS", "SELECT count(*) FROM invoices i WHERE EXISTS (SELECT 1 FROM payments p WHERE p.invoice = i.id AND p.amount > 5)"),
    ("a right join", "SELECT count(*), count(i.id) FROM invoices i RIGHT JOIN payments p ON p.invoice = i.id"),
    ("a full join", "SELECT count(*), count(i.id), count(p.amount) FROM invoices i FULL JOIN payments p ON p.invoice = i.id"),
    (
        "a full join of subqueries",
        "SELECT count(*), sum(billed), sum(paid) FROM (SELECT id AS invoice, amount AS billed FROM invoices) i
         FULL JOIN (SELECT invoice, sum(amount) AS paid FROM payments GROUP BY invoice) p USING (invoice)",
    ),
    (
        "a key inside OR",
        "SELECT count(*) FROM invoices i, payments p WHERE (p.invoice = i.id AND i.amount > 200) OR (p.invoice = i.id AND p.amount < 9)",
    ),
    ("a left join to a grouped view", "SELECT c.id, total FROM customers c LEFT JOIN totals t ON t.customer = c.id WHERE c.id = 17"),
    ("GROUP BY numeric", "SELECT amount, count(*) FROM invoices GROUP BY amount"),
    ("an update joined on an expression", "UPDATE customers c SET region = 'x' FROM payments p WHERE p.invoice + 1 = c.id * 50"),
    ("a large delete", "DELETE FROM invoices WHERE id > 0"),
];

/// In milliseconds.
async fn median_of_three(wire: &mut Wire, sql: &str) -> Result<(Reply, f64)> {
    let (mut reply, mut times) = (Reply::default(), [0.0; 3]);
    for time in &mut times {
        let began = Instant::now();
        reply = wire.send(&Request::parse(sql)).await?;
        *time = began.elapsed().as_secs_f64() * 1000.0;
        if sql.starts_with("DELETE") {
            wire.run("INSERT INTO invoices SELECT * FROM kept").await?;
        }
    }
    times.sort_by(f64::total_cmp);
    Ok((reply, times[1]))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_get_postgres_answers() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.pair(0).await?;
    for statement in TABLES.replace("ROWS", &setting("ROWS", 400).to_string()).split(';') {
        pair.ours.run(statement).await?;
        pair.real.run(statement).await?;
    }
    for (name, sql) in SHAPES {
        let (ours, our_time) = median_of_three(&mut pair.ours, sql).await?;
        let (real, real_time) = median_of_three(&mut pair.real, sql).await?;
        println!(
            "{name:35} {our_time:7.1} ms, PostgreSQL {real_time:7.1} ms: {:5.1} times",
            our_time / real_time
        );
        ensure!(ours.lines == real.lines, "{}", report(&Request::parse(sql), &ours, &real));
    }
    Ok(())
}
