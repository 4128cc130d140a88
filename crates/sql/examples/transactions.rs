//! What the engine costs: creating databases, loading them, and billing transactions over many.
//!
//!     cargo run --release -p sql --example transactions -- [DATABASES [THREADS [SCHEMAS]]]
//!
//! Databases are drawn evenly, so their pages are seldom in the processor's caches.

use std::{env, thread, time::Instant};

use pages::Image;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sql::{
    Engine, RunOptions, Statement,
    scan::{Scanned, Scanner},
};

const SCHEMA: &str = "
    CREATE DATABASE m;
    CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, billed bigint NOT NULL CHECK (billed >= 0));
    CREATE TABLE balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
    CREATE TABLE invoices (id bigint PRIMARY KEY, key text NOT NULL UNIQUE, customer bigint NOT NULL REFERENCES customers,
        total bigint NOT NULL CHECK (total > 0), paid boolean NOT NULL DEFAULT false);
    CREATE INDEX ON invoices (customer, id, total);
    CREATE TABLE items (invoice bigint REFERENCES invoices, item smallint, description text, cents bigint, PRIMARY KEY (invoice, item));
    CREATE TABLE payments (key text PRIMARY KEY, invoice bigint, cents bigint NOT NULL)";
const ROWS: &str = "
    INSERT INTO customers SELECT n, 'Customer ' || n, 0 FROM generate_series(0, 99) n;
    INSERT INTO balances SELECT n, 0 FROM generate_series(0, 9) n;
    INSERT INTO invoices SELECT n, 'old-' || n, n % 100, 100 FROM generate_series(0, 189) n";
const TRANSACTIONS: u64 = 50_000;

/// Is given a number that no other transaction of its kind has had.
type Text = fn(u64) -> String;

const KINDS: [(&str, Text); 3] = [
    ("read (3 statements)", |n| {
        format!(
            "SELECT name, billed FROM customers WHERE id = {0};
             SELECT id, total FROM invoices WHERE customer = {0} ORDER BY id DESC LIMIT 5;
             SELECT cents FROM balances WHERE account = 1",
            n % 100
        )
    }),
    ("invoice (3 statements, 4 rows)", |n| {
        format!(
            "INSERT INTO invoices (id, key, customer, total) VALUES ({n}, 'key-{n}', {0}, 1999);
             INSERT INTO items VALUES ({n}, 1, 'Subscription', 999), ({n}, 2, 'Usage', 1000);
             UPDATE customers SET billed = billed + 1999 WHERE id = {0}",
            n % 100
        )
    }),
    ("payment (3 statements)", |n| {
        format!(
            "INSERT INTO payments VALUES ('pay-{n}', {0}, 1999);
             UPDATE invoices SET paid = true WHERE id = {0};
             UPDATE balances SET cents = cents + 1999 WHERE account = 1",
            n % 190
        )
    }),
];

fn scan(text: &str) -> Vec<Statement> {
    let mut scanned = Vec::new();
    Scanner::default().scan(text, 0, &mut scanned).unwrap();
    let statement = |scanned| match scanned {
        Ok(Scanned::Query(query)) => Statement::new(query.template, query.literals, query.effect),
        other => panic!("{other:?}"),
    };
    scanned.into_iter().map(statement).collect()
}

/// Returns the seconds spent in the engine.
fn commit(engine: &Engine, image: &mut Image, statements: &[Statement]) -> f64 {
    let options = RunOptions::new("m");
    let statements: Vec<_> = statements.iter().collect();
    let start = Instant::now();
    let run = engine.run(image, &statements, &options).unwrap();
    let seconds = start.elapsed().as_secs_f64();
    *image = run.result.unwrap();
    seconds
}

/// The median and mean of each phase, in microseconds.
fn measure(engine: &Engine, databases: usize, schemas: usize) -> Vec<(&'static str, f64, f64)> {
    let mut phases = Vec::new();
    let mut note = |name, mut seconds: Vec<f64>| {
        seconds.sort_by(f64::total_cmp);
        phases.push((
            name,
            seconds[seconds.len() / 2] * 1e6,
            seconds.iter().sum::<f64>() / seconds.len() as f64 * 1e6,
        ));
    };
    let mut images = vec![Image::empty(); databases];
    let schema = |n: usize| scan(&format!("{SCHEMA}; COMMENT ON TABLE items IS 'version {}'", n % schemas));
    note(
        "create (5 tables)",
        images.iter_mut().enumerate().map(|(n, image)| commit(engine, image, &schema(n))).collect(),
    );
    let rows = scan(ROWS);
    note("load (300 rows)", images.iter_mut().map(|image| commit(engine, image, &rows)).collect());
    let values = |rows: u64| {
        let rows: Vec<_> = (0..rows).map(|n| format!("('old-{n}', {n}, 1999)")).collect();
        let insert = scan(&format!("INSERT INTO payments VALUES {}", rows.join(", ")));
        commit(engine, &mut images[0].clone(), &insert) / rows.len() as f64
    };
    note("a row of VALUES, new template", (1000..1100).map(values).collect());
    note("a row of VALUES, known template", [1000; 100].map(values).into());
    let mut random = StdRng::seed_from_u64(1);
    for (name, text) in KINDS {
        let one = |n| commit(engine, &mut images[random.random_range(0..databases)], &scan(&text(1000 + n)));
        note(name, (0..TRANSACTIONS).map(one).collect());
    }
    phases
}

fn main() {
    let number =
        |at, default| env::args().nth(at).map_or(default, |text: String| text.parse().expect("a number"));
    let (databases, threads, schemas) = (number(1, 5000), number(2, 1), number(3, 1));
    let engine = Engine::default();
    let phases = thread::scope(|scope| {
        let running: Vec<_> =
            (0..threads).map(|_| scope.spawn(|| measure(&engine, databases / threads, schemas))).collect();
        running.into_iter().map(|thread| thread.join().unwrap()).next_back().expect("at least one thread")
    });
    println!("{databases} databases, {threads} threads, {schemas} schemas: median and mean, in microseconds");
    for (name, median, mean) in phases {
        println!("{name:32}{median:8.1}{mean:8.1}");
    }
}
