//! Indexes that are built, and constraints that are validated, a slice at a time between writes.

use sql::{Answer, Headway, Piece, Slice, Statement};

use crate::support::*;

const ROWS: u64 = 30_000;

/// `key` is what follows the columns.
fn loaded(key: &str) -> Database {
    let mut database = Database::new();
    let loaded = database.run(&format!(
        "CREATE TABLE t (id int NOT NULL, code text NOT NULL, amount numeric NOT NULL, rate float8, note text{key});
         INSERT INTO t SELECT n, md5(n::text), n % 977 * 1.5, n % 5, nullif('Note ' || n % 7, 'Note 0') FROM generate_series(1, {ROWS}) n"
    ));
    assert!(loaded.ends_with(&format!("INSERT 0 {ROWS}")), "{loaded}");
    database
}

const BEGIN: Slice = Slice::Begin { process: 7 };

/// The error is its code.
fn answer(database: &mut Database, text: &str, shape: impl FnOnce(&mut Statement)) -> Result<Answer, String> {
    let mut all = statements(text, 0).unwrap();
    all[0].seed = 1;
    shape(&mut all[0]);
    let mut run = attempt(&database.engine, &database.image, &all, &options(true)).unwrap();
    database.image = run.result.map_err(|error| format!("{} {error:?}", error.state.as_str()))?;
    Ok(run.answers.remove(0))
}

fn send(database: &mut Database, text: &str, slice: Slice) -> Result<Headway, String> {
    answer(database, text, |it| it.piece = Piece::Slice(slice)).map(|it| Headway::of(&it))
}

/// Loads two batches, and marks only the first. Returns whether there are more.
fn load_some(database: &mut Database, text: &str) -> Result<bool, String> {
    let snapshot = database.image.clone();
    let mut sort = |window| answer(database, text, |it| it.piece = Piece::Slice(Slice::Sort { window }));
    let (first, second) = (sort(0)?, sort(1)?);
    database.image = snapshot;
    answer(database, text, |it| it.load(&second, None))?;
    answer(database, text, |it| it.load(&first, Some(&first))).map(|_| first.has_more())
}

/// As if each snapshot were soon lost. `between` is told how many steps there have been.
fn define(
    database: &mut Database,
    text: &str,
    mut between: impl FnMut(&mut Database, u64),
) -> Result<u64, String> {
    let steps = [
        BEGIN,
        Slice::Report { checked: 0 },
        Slice::Load,
        Slice::CatchUp,
        Slice::Check,
        Slice::CatchUp,
        Slice::CatchUp,
        Slice::Finish,
    ];
    let (mut at, mut count) = (0, 0);
    loop {
        let mut step = || match steps[at] {
            Slice::Load => load_some(database, text),
            Slice::Check => {
                let committed = database.image.clone();
                while send(database, text, Slice::Check)? == Headway::Unfinished {}
                database.image = committed;
                Ok(false)
            }
            slice => Ok(send(database, text, slice)? == Headway::Unfinished && at > 1),
        };
        match step() {
            Ok(has_more) => at += usize::from(!has_more),
            Err(error) => {
                while send(database, text, Slice::Abandon).unwrap() != Headway::Done {}
                return Err(error);
            }
        }
        if at == steps.len() {
            return Ok(count);
        }
        count += 1;
        between(database, count);
    }
}

fn write(database: &mut Database, turn: u64) {
    let written = database.run(&format!(
        "UPDATE t SET amount = amount + 1, note = nullif(upper(note), 'NOTE 1') WHERE id % 499 = {turn};
         UPDATE t SET amount = amount * 1.0 WHERE id % 503 = {turn}; UPDATE t SET rate = rate + 0.5 WHERE id % 509 = {turn};
         UPDATE t SET id = -id WHERE id % 521 = {turn}; UPDATE t SET code = md5(code) WHERE id % 1000 = 1;
         DELETE FROM t WHERE id % 523 = {turn};
         INSERT INTO t SELECT n, md5(n::text), n, NULL, 'new' FROM generate_series({turn} * 100000, {turn} * 100000 + 40) n"
    ));
    assert!(!written.contains("ERROR"), "{written}");
}

/// SQLite's own check compares each index with its table.
#[track_caller]
pub fn assert_sound(database: &Database, indexes: usize) {
    let connection = sql::file::reader_of(&database.image).unwrap();
    let ask = |sql: &str| -> String { connection.sqlite().query_row(sql, (), |row| row.get(0)).unwrap() };
    let mut check = connection.sqlite().prepare("PRAGMA integrity_check(1000)").unwrap();
    let findings =
        Vec::from_iter(check.query_map((), |row| row.get::<_, String>(0)).unwrap().map(Result::unwrap))
            .join("\n");
    let (unused, others): (Vec<_>, Vec<_>) =
        findings.lines().skip(1).partition(|line| line.ends_with("never used"));
    assert_eq!((unused.len() as u32, others), (database.image.spare_pages(), Vec::new()));
    let counts = "SELECT sum(type = 'index') || ' ' || sum(name LIKE 'bucketbound job%') FROM sqlite_schema";
    assert_eq!(ask(counts), format!("{indexes} 0"));
}

#[test]
fn an_index_that_is_built_between_writes_is_like_its_table() {
    // The last is a heap, whose key is an index too.
    for (key, own) in [
        ("", 0),
        (", PRIMARY KEY (id)", 0),
        (", PRIMARY KEY (amount, code, id)", 0),
        (", PRIMARY KEY (amount, code)", 1),
    ] {
        let database = &mut loaded(key);
        let indexes = [
            "UNIQUE INDEX CONCURRENTLY ON t (code)",
            "INDEX CONCURRENTLY ON t (rate DESC, amount, id)",
            "UNIQUE INDEX CONCURRENTLY ON t (lower(note), (60 / rate), code) WHERE rate > 0",
        ];
        for (at, index) in indexes.into_iter().enumerate() {
            assert!(define(database, &format!("CREATE {index}"), write).unwrap() > 8);
            write(database, 400 + at as u64);
            assert_sound(database, own + at + 1);
            database.run("DELETE FROM t WHERE abs(id) >= 100000");
        }
        assert!(database.run("INSERT INTO t SELECT 0, min(code), -1 FROM t").starts_with("ERROR 23505"));
    }
}

#[test]
fn a_duplicate_fails_a_unique_index_whenever_it_comes() {
    const CREATE: &str = "CREATE UNIQUE INDEX CONCURRENTLY ON t (code)";
    let database = &mut loaded(", PRIMARY KEY (id)");
    let before = database.image.clone();
    // A key that moves to a later row is read twice, and is no duplicate.
    let moves = |database: &mut Database, turn| {
        database.run(&format!(
            "DELETE FROM t WHERE id = {turn}; UPDATE t SET code = md5('{turn}') WHERE id = {ROWS} - {turn}"
        ));
    };
    let slices = define(database, CREATE, moves).unwrap();
    assert_sound(database, 1);
    for when in [1, 2, slices / 2, slices - 2, slices] {
        database.image = before.clone();
        let spoil = |database: &mut Database, turn| {
            moves(database, turn);
            database.run(&format!("UPDATE t SET code = md5('20000') WHERE id = 999 AND {turn} = {when}"));
        };
        assert!(define(database, CREATE, spoil).unwrap_err().starts_with("23505"), "{when}");
        assert_sound(database, 0);
    }
}

#[test]
fn a_job_is_taken_up_where_it_was_left_unless_its_table_has_changed() {
    const CREATE: &str = "CREATE INDEX CONCURRENTLY ON t (code)";
    let database = &mut loaded("");
    let before = database.image.clone();
    let slices = define(database, CREATE, |_, _| ()).unwrap();
    database.image = before.clone();
    send(database, CREATE, BEGIN)
        .and_then(|_| load_some(database, CREATE).and(load_some(database, CREATE)))
        .unwrap();
    let shown = database.run("SELECT pid, relid::regclass, phase, tuples_total, tuples_done > 0 AS some FROM pg_stat_progress_create_index");
    assert!(shown.ends_with(&format!("7|t|building index: loading tuples in tree|{ROWS}|t")), "{shown}");
    answer(database, CREATE, |it| (it.piece, it.seed) = (Piece::Slice(BEGIN), 2)).unwrap();
    let elsewhere =
        |database: &mut Database, turn| drop(database.run(&format!("CREATE TABLE u{turn} (a int)")));
    assert_eq!(define(database, CREATE, elsewhere), Ok(slices - 2));
    assert_sound(database, 1);
    for (change, code) in [
        ("ALTER TABLE t ALTER code TYPE text USING id", "40001"),
        ("ALTER TABLE t DROP code", "42703"),
        ("DROP TABLE t", "42P01"),
    ] {
        database.image = before.clone();
        let disturb =
            |database: &mut Database, turn| assert!(turn != 5 || !database.run(change).contains("ERROR"));
        assert_eq!(define(database, CREATE, disturb).unwrap_err()[..5], *code, "{change}");
        assert_sound(database, 0);
    }
}

#[test]
fn every_row_is_validated() {
    let database = &mut loaded(", PRIMARY KEY (id)");
    database.run("ALTER TABLE t ADD parent int DEFAULT 1");
    let before = database.image.clone();
    for (constraint, code) in
        [("CHECK (parent > 0)", "23514"), ("FOREIGN KEY (parent) REFERENCES t", "23503")]
    {
        for broken in [0, 1, ROWS / 2, ROWS] {
            database.image = before.clone();
            database.run(&format!("UPDATE t SET parent = 0 WHERE id = {broken}; ALTER TABLE t ADD CONSTRAINT c {constraint} NOT VALID"));
            let error = define(database, "ALTER TABLE t VALIDATE CONSTRAINT c", |_, _| ()).err();
            assert_eq!(error.as_ref().map(|error| &error[..5]), (broken > 0).then_some(code));
            let shown = database.run("SELECT convalidated FROM pg_constraint WHERE conname = 'c'");
            assert_eq!(shown.ends_with('t'), broken == 0);
            assert_sound(database, 0);
        }
    }
}

#[test]
fn an_orphan_that_moves_behind_the_scan_is_found() {
    let database = &mut loaded(", PRIMARY KEY (id)");
    database
        .run(&format!("ALTER TABLE t ADD parent int DEFAULT 1; UPDATE t SET parent = 0 WHERE id = {ROWS}"));
    database.run("ALTER TABLE t ADD CONSTRAINT c FOREIGN KEY (parent) REFERENCES t NOT VALID");
    let moves = |database: &mut Database, _| {
        drop(database.run("UPDATE t SET id = -id WHERE id = (SELECT max(id) FROM t)"))
    };
    assert!(define(database, "ALTER TABLE t VALIDATE CONSTRAINT c", moves).unwrap_err().starts_with("23503"));
    database.run("DELETE FROM t WHERE parent = 0");
    define(database, "ALTER TABLE t VALIDATE CONSTRAINT c", moves).unwrap();
    assert_sound(database, 0);
}

#[test]
fn an_abandoned_job_soon_stops_failing_writes_and_is_then_never_finished() {
    const CREATE: &str = "CREATE INDEX CONCURRENTLY ON t ((1000 / id))";
    let database = &mut loaded("");
    send(database, CREATE, BEGIN).and_then(|_| load_some(database, CREATE)).unwrap();
    let mut insert = |seconds: i64| {
        answer(database, "INSERT INTO t VALUES (0, '', 0)", |it| it.now += seconds * 1_000_000)
    };
    assert!(insert(10).unwrap_err().starts_with("22012"));
    insert(60).unwrap();
    assert!(send(database, CREATE, Slice::Finish).unwrap_err().starts_with("40001"));
    while Headway::of(
        &answer(database, CREATE, |it| (it.piece, it.seed) = (Piece::Slice(Slice::Abandon), 2)).unwrap(),
    ) != Headway::Done
    {}
    assert_sound(database, 0);
}

#[test]
fn a_duplicate_that_was_there_from_the_start_fails_a_unique_index() {
    let database = &mut loaded("");
    database.run("UPDATE t SET note = NULL; UPDATE t SET note = 'same' WHERE id = 5");
    define(database, "CREATE UNIQUE INDEX CONCURRENTLY ON t (note DESC)", |_, _| ()).unwrap();
    database.run("UPDATE t SET amount = id; UPDATE t SET amount = 7.00 WHERE id = 20000");
    assert!(
        define(database, "CREATE UNIQUE INDEX CONCURRENTLY ON t (amount)", |_, _| ())
            .unwrap_err()
            .starts_with("23505")
    );
    assert_sound(database, 1);
}

#[test]
#[should_panic(expected = "the check: OverLimit(SqlError { state: 53200")]
fn known_bug_a_concurrent_index_outgrows_a_small_pool() {
    let (mut database, text) =
        (loaded(", PRIMARY KEY (id)"), "CREATE INDEX CONCURRENTLY ON t (repeat(code, 24))");
    send(&mut database, text, BEGIN).unwrap();
    while load_some(&mut database, text).unwrap() {}
    database.engine = sql::Engine::new(account::Pool::new(16 << 20).into());
    assert_eq!(send(&mut database, text, Slice::CatchUp), Ok(Headway::Ready));
    let committed = database.image.clone();
    assert_eq!(send(&mut database, text, Slice::Check), Ok(Headway::Ready));
    database.image = committed;
    for first in (0..6000).step_by(200) {
        let update = format!("UPDATE t SET code = md5(code) WHERE id > {first} AND id <= {first} + 200");
        assert_eq!(database.run(&update), "UPDATE 200");
    }
    let mut check = statements(text, 0).unwrap();
    (check[0].seed, check[0].piece) = (1, Piece::Slice(Slice::Check));
    attempt(&database.engine, &database.image, &check, &options(true)).expect("the check").result.unwrap();
}
