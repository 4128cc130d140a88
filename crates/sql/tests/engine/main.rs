//! What the engine promises besides answers.

mod bulk;
mod caches;
mod cliffs;
mod crashes;
mod explain;
mod heaps;
mod in_place;
mod indexes;
mod limits;
mod online;
mod sequences;
mod staging;
mod stored;
#[path = "../support/mod.rs"]
mod support;
mod tidy;
mod unneeded;

use std::sync::Arc;

use pages::Image;
use sql::{Arguments, Effect, Engine, Format, Formats, Run, RunOptions, Settings, Statement};
use support::{Database, attempt, options, show, statements};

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
    let create = "CREATE DATABASE shop; CREATE TABLE t (a int); CREATE DATABASE IF NOT EXISTS shop";
    let created = run(&engine, &empty, create).result.unwrap();
    assert_eq!(show(&run(&engine, &created, "TABLE t; CREATE DATABASE shop")), "a\nERROR 42P04");
    assert!(run(&engine, &created, "DROP DATABASE shop").result.unwrap().is_empty());

    let postgres = RunOptions { database: "postgres", ..options(true) };
    let on_postgres = |text| attempt(&engine, &empty, &statements(text, 0).unwrap(), &postgres).unwrap();
    assert!(on_postgres("SELECT 1; SELECT * FROM pg_class").result.unwrap().is_empty());
    assert!(!on_postgres("CREATE TABLE t (a int)").result.unwrap().is_empty());
    assert_eq!(show(&on_postgres("CREATE DATABASE postgres")), "ERROR 42P04");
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
        "SELECT $1 + cents, TIMESTAMPTZ '2027-01-31 12:00' AT TIME ZONE 'UTC', session_user FROM invoices";
    let mut statement = Statement::new(template.into(), arguments, Effect::Read);
    statement.result_formats = Formats::Each([Format::Binary, Format::Text, Format::Text].into());
    for (time_zone, hour) in [("Europe/Oslo", 11), ("UTC", 12)] {
        statement.settings = Some(Arc::new(Settings {
            user: "ann".into(),
            time_zone: time_zone.into(),
            ..Settings::default()
        }));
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
fn an_orphan_is_not_updated_in_the_transaction_that_adds_its_key() {
    let mut database = Database::new();
    database.run("CREATE TABLE t (id int PRIMARY KEY, parent int); INSERT INTO t VALUES (1, 9)");
    let text = "UPDATE t SET id = 2; ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t NOT VALID; UPDATE t SET id = 3";
    assert_eq!(database.run(text), "UPDATE 1\nALTER TABLE\nERROR 0A000");
}

/// In PostgreSQL the type has collation "C", which knows no letters beyond ASCII.
#[test]
fn a_name_knows_no_letters_beyond_ascii() {
    assert_eq!(Database::new().run("SELECT upper('é'::name)"), "upper\né");
}
