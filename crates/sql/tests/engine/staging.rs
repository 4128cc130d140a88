//! A COPY whose rows were set aside stores all of them, or fails.

use std::sync::Arc;

use sql::{
    Arguments, Effect, Format, Piece, Staging, Statement,
    advisory::{Change, Hold, Key, Lock},
};

use crate::support::{Database, attempt, options, show};

const HOLD: Hold =
    Hold { lock: Lock { key: Key::Temporary, is_shared: true }, node: 1, process: 1, token: 1 };

fn run(database: &mut Database, statement: Statement) -> String {
    let run = attempt(&database.engine, &database.image, &[statement], &options(true)).unwrap();
    run.result.iter().for_each(|image| database.image = image.clone());
    show(&run)
}

fn row() -> Arguments {
    let mut fields = Arguments::default();
    fields.push_parameter(0, Format::Text, Some(b"7"));
    fields
}

/// A database in which two rows have been set aside.
fn staged() -> (Database, Staging) {
    let (mut database, mut staging) = (Database::new(), Staging::new(5));
    database.run("CREATE TABLE t (a int)");
    run(&mut database, Change { add: Some(HOLD), ..Change::default() }.statement());
    assert_eq!(run(&mut database, staging.create(HOLD)), "CREATE TABLE");
    for _ in 0..2 {
        assert_eq!(run(&mut database, staging.append(HOLD, &row())), "INSERT 0 1");
    }
    (database, staging)
}

#[test]
fn a_copy_fails_unless_its_batches_are_as_it_left_them() {
    for (change, expected) in [
        ("n = n", "COPY 2"),
        ("n = n + 2", "ERROR 40001"),
        ("fields = NULL", "ERROR 40001"),
        ("fields = ''", "ERROR 40001"),
        ("fields = fields || fields", "ERROR 40001"),
    ] {
        let (mut database, staging) = staged();
        let Statement { settings, naming, .. } = staging.create(HOLD);
        let own = |text: &str| {
            let mut statement = Statement::new(Arc::from(text), Arguments::default(), Effect::Write);
            (statement.settings, statement.naming) = (settings.clone(), naming.clone());
            statement
        };
        assert_eq!(run(&mut database, own(&format!("UPDATE bucketbound_copy_5 SET {change}"))), "UPDATE 2");
        let mut copy = own("COPY t (a) FROM STDIN");
        copy.piece = Piece::Staged(staging);
        assert_eq!(run(&mut database, copy), expected, "{change}");
    }
}

#[test]
fn a_session_that_has_lost_its_hold_sets_nothing_aside() {
    let (mut database, mut staging) = staged();
    run(&mut database, Change { remove: vec![HOLD], ..Change::default() }.statement());
    assert_eq!(run(&mut database, staging.append(HOLD, &row())), "ERROR 57P01");
    assert_eq!(run(&mut database, staging.create(HOLD)), "ERROR 57P01");
}

/// Copies these rows into `t`, with or without setting them aside.
fn copy(database: &mut Database, columns: &str, rows: &[Vec<String>], is_staged: bool) -> String {
    let copy = copying(database, columns, rows, is_staged);
    let answer = run(database, copy);
    run(database, Staging::new(6).discard(HOLD));
    answer
}

fn copying(database: &mut Database, columns: &str, rows: &[Vec<String>], is_staged: bool) -> Statement {
    let batch = |rows: &[Vec<String>]| {
        let mut fields = Arguments::default();
        for field in rows.iter().flatten() {
            fields.push_parameter(0, Format::Text, (field != "NULL").then_some(field.as_bytes()));
        }
        fields
    };
    let mut staging = Staging::new(6);
    let mut copy =
        Statement::new(format!("COPY t ({columns}) FROM STDIN").into(), batch(rows), Effect::Write);
    if is_staged {
        run(database, Change { add: Some(HOLD), ..Change::default() }.statement());
        run(database, staging.create(HOLD));
        rows.chunks(70).for_each(|rows| _ = run(database, staging.append(HOLD, &batch(rows))));
        let Statement { settings, naming, .. } = staging.create(HOLD);
        (copy.settings, copy.naming) = (settings, naming);
        (copy.piece, copy.arguments) = (Piece::Staged(staging), Arguments::default());
    }
    copy
}

#[test]
fn a_load_that_builds_its_indexes_last_does_what_any_copy_does() {
    let row = |n: u32| {
        let code = if n.is_multiple_of(9) { "NULL".into() } else { format!("C{}", n * 311 % 1009) };
        vec![(n * 577 % 1009).to_string(), code, format!("{}.50", n * 13 % 1009)]
    };
    let rows = Vec::from_iter((1..500).map(row));
    let last_rows = [
        ["2000", "new", "1"],
        ["577", "new", "1"],
        ["2000", "C311", "1"],
        ["2000", "c311", "1"],
        ["2000", "old", "1"],
        ["2000", "new", "13.5"],
        ["2000", "new", "-1"],
        ["NULL", "new", "1"],
        ["2000", "new", "many"],
    ];
    for keys in [
        "PRIMARY KEY (id), UNIQUE (code)",
        "PRIMARY KEY (amount), UNIQUE (id)",
        "PRIMARY KEY (amount, id), UNIQUE NULLS NOT DISTINCT (id, code)",
        "UNIQUE (amount), UNIQUE (code, id)",
        "PRIMARY KEY (serial), UNIQUE (id), FOREIGN KEY (id) REFERENCES t (id)",
    ] {
        for last in last_rows {
            let [usual, loaded] = [false, true].map(|is_staged| {
                let mut database = Database::new();
                let made = database.run(&format!(
                    "CREATE TABLE t (serial serial, gone int, id int, code text, amount numeric CHECK (amount > 0), {keys});
                     ALTER TABLE t DROP gone; CREATE INDEX ON t (code DESC, amount);
                     CREATE UNIQUE INDEX ON t (lower(code)) WHERE id > 500;
                     INSERT INTO t (id, code, amount) VALUES (3000, 'old', 0.1)"
                ));
                assert!(made.ends_with("INSERT 0 1"), "{made}");
                let rows = [&rows[..], &[last.map(String::from).into()]].concat();
                copy(&mut database, "id, code, amount", &rows, is_staged)
                    + &database.run(
                        "SELECT * FROM t ORDER BY serial; SELECT code FROM t WHERE code > 'C5' ORDER BY code DESC;
                         SELECT serial FROM t WHERE lower(code) = 'c311' AND id > 500; SELECT id FROM t WHERE amount = 13.5",
                    )
            });
            assert_eq!(usual, loaded, "{keys}: {last:?}");
            assert!(last != last_rows[0] || loaded.starts_with("COPY 500"), "{keys}: {loaded}");
        }
    }
}

#[test]
fn a_duplicate_that_is_found_last_names_its_line() {
    for (index, code, line) in [
        ("(code)", "C7", 300),
        ("(code)", "C400", 400),
        ("(code)", "old", 300),
        ("(lower(code), (id / 1000))", "c7", 300),
        ("(length(code)) WHERE id > 497", "new", 499),
    ] {
        let mut database = Database::new();
        database.run(&format!(
            "CREATE TABLE t (n serial, id int PRIMARY KEY, code varchar(9)); CREATE UNIQUE INDEX ON t {index};
             INSERT INTO t (id, code) VALUES (0, 'old')"
        ));
        let row = |n| vec![format!("{n}"), if n == 300 { code.into() } else { format!("C{n}") }];
        let copy = copying(&mut database, "id, code", &Vec::from_iter((1..500).map(row)), true);
        let error = attempt(&database.engine, &database.image, &[copy], &options(true)).unwrap().result;
        let context = error.unwrap_err().details.unwrap().context;
        assert_eq!(context, Some(format!("COPY t, line {line}")), "{index} {code}");
    }
}
