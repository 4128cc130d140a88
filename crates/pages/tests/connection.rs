//! One connection serving many images: what it must forget, what it should keep, and its limits.

use std::sync::Arc;

use account::{Account, Pool, Refusal, Terms};
use pages::{Connection, Image, OnMiss};
use rusqlite::{ErrorCode, StatementStatus, types::Value};

fn run(connection: &Connection, image: &Image, sql: &str) -> Image {
    connection.attach(image, OnMiss::Stop);
    connection.sqlite().execute_batch(sql).unwrap();
    connection.detach().unwrap()
}

fn ask(connection: &Connection, image: &Image, sql: &str) -> String {
    connection.attach(image, OnMiss::Stop);
    let answer = connection.sqlite().prepare_cached(sql).unwrap().query_row([], |row| row.get(0)).unwrap();
    connection.detach().unwrap();
    answer
}

/// The error's code, having checked that the image is unharmed.
fn refusal(connection: &Connection, image: &Image, sql: &str) -> Option<ErrorCode> {
    connection.attach(image, OnMiss::Stop);
    let error = connection.sqlite().execute_batch(sql).unwrap_err();
    assert!(connection.detach().unwrap().delta_from(image).is_empty());
    error.sqlite_error_code()
}

fn one_row(connection: &Connection, value: &str) -> Image {
    let sql = format!("CREATE TABLE t (v); PRAGMA user_version = 7; INSERT INTO t VALUES ('{value}')");
    run(connection, &Image::empty(), &sql)
}

const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

#[test]
fn a_different_commit_after_a_rewind_is_not_served_from_the_page_cache() {
    let (writer, reader) = (Connection::open().unwrap(), Connection::open().unwrap());
    let start = one_row(&writer, "start");
    let lost = run(&writer, &start, "UPDATE t SET v = 'lost'");
    let kept = run(&writer, &start, "UPDATE t SET v = 'kept'");
    for (image, value) in [(&lost, "lost"), (&kept, "kept"), (&start, "start")] {
        // A write transaction goes through the page cache, where a read would not.
        assert_eq!(ask(&reader, image, "UPDATE t SET v = v RETURNING v"), value);
    }
}

#[test]
fn a_different_table_after_a_rewind_is_not_read_through_the_old_schema() {
    for fingerprints in [[0, 0], [1, 2]] {
        let connection = Connection::open().unwrap();
        let tables = |first: &str, second: &str, fingerprint: u32| {
            let sql = format!(
                "CREATE TABLE {first} AS SELECT '{first}' AS v; CREATE TABLE {second} AS SELECT '{second}' AS v;
                 PRAGMA user_version = {fingerprint}"
            );
            run(&connection, &Image::empty(), &sql)
        };
        let images = [tables("a", "b", fingerprints[0]), tables("b", "a", fingerprints[1])];
        for image in images.iter().cycle().take(4) {
            assert_eq!(ask(&connection, image, "SELECT v FROM a"), "a");
        }
    }
}

#[test]
fn shards_with_one_fingerprint_share_prepared_statements_whatever_their_history() {
    let (maker, shared) = (Connection::open().unwrap(), Connection::open().unwrap());
    let plain = one_row(&maker, "plain");
    let migrated = run(&maker, &one_row(&maker, "migrated"), "CREATE TABLE gone (v); DROP TABLE gone");
    for (image, value) in [(&plain, "plain"), (&migrated, "migrated"), (&plain, "plain")] {
        assert_eq!(ask(&shared, image, "SELECT v FROM t"), value);
    }
    let statement = shared.sqlite().prepare_cached("SELECT v FROM t").unwrap();
    assert_eq!(statement.get_status(StatementStatus::Run), 3);
    assert_eq!(statement.get_status(StatementStatus::RePrepare), 0);
}

#[test]
fn a_delta_holds_what_changed_and_nothing_else() {
    let connection = Connection::open().unwrap();
    let start = one_row(&connection, "aaaa");
    let changed = run(&connection, &start, "UPDATE t SET v = 'aaba'");
    assert_eq!(changed.delta_from(&start).len(), 8 + 10 + 4 + 1, "one range of one byte");
    for idle in ["UPDATE t SET v = v", "BEGIN; UPDATE t SET v = 'b'; ROLLBACK", "BEGIN; DELETE FROM t"] {
        assert!(run(&connection, &start, idle).delta_from(&start).is_empty(), "{idle}");
    }
    assert!(run(&connection, &changed, "UPDATE t SET v = 'aaaa'").delta_from(&start).is_empty());
}

#[test]
fn a_dropped_database_is_created_again_in_one_delta_or_two() {
    let connection = Connection::open().unwrap();
    let old = run(&connection, &one_row(&connection, "old"), "INSERT INTO t VALUES (zeroblob(50000))");
    let dropped = old.truncated();
    let new = run(&connection, &dropped, "CREATE TABLE u AS SELECT 'new' AS v");
    for deltas in [vec![new.delta_from(&old)], vec![dropped.delta_from(&old), new.delta_from(&dropped)]] {
        let mut replayed = Image::empty();
        replayed.apply(&old.delta_from(&Image::empty())).unwrap();
        deltas.iter().for_each(|delta| replayed.apply(delta).unwrap());
        assert_eq!(replayed.header(), new.header());
        assert_eq!(ask(&connection, &replayed, "SELECT v FROM u"), "new");
        assert_eq!(ask(&connection, &replayed, "PRAGMA integrity_check"), "ok");
    }
}

#[test]
fn pages_that_sqlite_allocates_and_frees_without_writing_are_replayed_too() {
    let connection = Connection::open().unwrap();
    let mut replayed = one_row(&connection, "start");
    let fill = format!("{ENDLESS} INSERT INTO t SELECT zeroblob(500) FROM n LIMIT 500");
    let holed = run(&connection, &replayed, &format!("BEGIN; {fill}; DELETE FROM t; COMMIT"));
    replayed.apply(&holed.delta_from(&replayed)).unwrap();
    assert_eq!(replayed.dirty_bytes(), replayed.page_count() as usize * pages::PAGE_SIZE);
    assert_eq!(ask(&connection, &run(&connection, &replayed, &fill), "PRAGMA integrity_check"), "ok");
}

#[test]
fn a_delta_that_is_damaged_or_meant_for_another_version_is_refused() {
    let connection = Connection::open().unwrap();
    let start = one_row(&connection, "start");
    let delta = run(&connection, &start, "INSERT INTO t VALUES ('next')").delta_from(&start);
    assert!(one_row(&connection, "other").apply(&delta).is_err());
    for index in 0..delta.len() {
        let (mut damaged, mut image) = (delta.to_vec(), start.clone());
        damaged[index] ^= 0x41;
        assert!(image.apply(&damaged).is_err(), "byte {index}");
        assert!(image.delta_from(&start).is_empty());
    }
}

#[test]
fn a_statement_left_half_way_does_not_pin_the_old_image() {
    let connection = Connection::open().unwrap();
    let (first, second) = (one_row(&connection, "first"), one_row(&connection, "second"));
    connection.attach(&first, OnMiss::Stop);
    let mut statement = connection.sqlite().prepare("SELECT v FROM t").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap();
    connection.detach().unwrap();
    assert_eq!(ask(&connection, &second, "SELECT v FROM t"), "second");
}

#[test]
fn writes_and_sorts_are_bounded() {
    let connection = Connection::open().unwrap();
    let start = one_row(&connection, "start");
    let insert = format!("{ENDLESS} INSERT INTO t SELECT zeroblob(100000) FROM n");
    let sort = format!("{ENDLESS} SELECT i, printf('%.*c', 100000 + i % 2, 'x') FROM n ORDER BY -i");
    let (pool, scratch_bytes) = (Arc::new(Pool::new(1 << 30)), 64 << 20);
    for (sql, code, verdict) in [
        (insert, ErrorCode::DiskFull, Ok(())),
        (sort, ErrorCode::SystemIoFailure, Err(Refusal::Scratch(scratch_bytes))),
    ] {
        let reservation = Some(pool.reservation("test"));
        let account = Account::open(Terms {
            steps: None,
            stop: None,
            memory_bytes: 16 << 20,
            scratch_bytes,
            reservation,
        });
        assert_eq!(refusal(&connection, &start, &sql), Some(code));
        assert_eq!(account.close(), verdict);
        assert_eq!(ask(&connection, &start, "SELECT group_concat(v) FROM t"), "start");
    }
}

#[test]
fn no_statement_reaches_a_real_file() {
    let (connection, folder) = (Connection::open().unwrap(), tempfile::tempdir().unwrap());
    let (start, path) = (one_row(&connection, "start"), folder.path().join("leak"));
    for target in [format!("{}", path.display()), format!("file:{}?vfs=unix", path.display())] {
        refusal(&connection, &start, &format!("ATTACH '{target}' AS leak; CREATE TABLE leak.t (v)"));
        refusal(&connection, &start, &format!("VACUUM INTO '{target}'"));
    }
    assert!(!path.exists());
}

/// Such a row has no jump and allocates nothing, so only its comparisons can notice that it must end.
#[test]
fn one_row_of_comparisons_pays_for_each() {
    let connection = Connection::open().unwrap();
    let long = "x".repeat(1 << 20);
    for value in [Value::Text(long.clone()), Value::Blob(long.into())] {
        let verdict = |comparisons: usize| {
            let sql = format!("SELECT {}", vec!["?1 = ?2"; comparisons].join(", "));
            let terms = Terms {
                steps: Some(500_000),
                stop: None,
                memory_bytes: 16 << 20,
                scratch_bytes: 0,
                reservation: None,
            };
            let mut statement = connection.sqlite().prepare(&sql).unwrap();
            (1..=2).for_each(|at| statement.raw_bind_parameter(at, &value).unwrap());
            let account = Account::open(terms);
            statement.raw_query().next().unwrap();
            account.close()
        };
        assert_eq!([verdict(1), verdict(100)], [Ok(()), Err(Refusal::Budget)]);
    }
}
