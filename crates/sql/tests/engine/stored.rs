//! Stored code keeps the engine's promises: the same result however it is run, and an end when it is told to stop.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use sql::{Effect, Engine, IfWrites, Limits, RunOptions, Stop};

use crate::{
    billing,
    caches::{cold_copy, run_cold},
    run,
    support::{Database, attempt, options, show, statements},
};

/// Its handlers would take any error for an answer.
fn with_functions() -> Database {
    let mut database = billing(10_000);
    let made = database.run(
        "CREATE FUNCTION cents_of(which int) RETURNS bigint LANGUAGE plpgsql AS
           'BEGIN RETURN cents FROM invoices WHERE id = which; EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN -1; END';
         CREATE FUNCTION bill(k text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE made int; BEGIN
           INSERT INTO lines VALUES (9000, gen_random_uuid());
           INSERT INTO invoices (key, cents) VALUES (k, cents_of(7000)) RETURNING id INTO made;
           RAISE NOTICE 'made %', random(); RETURN made;
         EXCEPTION WHEN OTHERS OR query_canceled THEN
           INSERT INTO lines VALUES (1, gen_random_uuid()); RETURN SQLSTATE; END $$",
    );
    assert_eq!(made, "CREATE FUNCTION\nCREATE FUNCTION");
    database
}

#[tokio::test]
async fn stored_code_gives_the_same_answers_and_rows_warm_cold_and_replayed() {
    let warm = with_functions();
    let (engine, cold) = (Engine::default(), cold_copy(&warm.image, 0).await);
    for (text, expected) in [
        ("SELECT sum(cents_of(n * 3000)) FROM generate_series(1, 3) n", "sum\n18000"),
        (
            "SELECT bill(md5('77')), bill('new'); SELECT count(DISTINCT note) FROM lines",
            "bill|bill\n23505|10002\ncount\n2",
        ),
        ("SELECT max(bill(md5(n::text))) FROM generate_series(10001, 10002) n", "max\n10002"),
        (
            "DO 'BEGIN CREATE UNIQUE INDEX ON invoices ((id / 9999)); EXCEPTION WHEN OTHERS THEN PERFORM bill(SQLSTATE); END'",
            "DO",
        ),
    ] {
        let first = run(&warm.engine, &warm.image, text);
        assert_eq!(show(&first), expected);
        let all_of = |run: sql::Run| {
            (Vec::from_iter(run.answers.iter().map(sql::Answer::digest)), run.result.unwrap())
        };
        let (digests, image) = all_of(first);
        let again = all_of(run(&Engine::default(), &warm.image, text));
        assert!(
            again.0 == digests && again.1.delta_from(&warm.image) == image.delta_from(&warm.image),
            "{text}"
        );
        for budget in [None, Some(50_000_000)] {
            let from_cold = all_of(run_cold(&engine, &cold, text, budget).await.0);
            assert_eq!(from_cold.0, digests, "{text}");
            let mut replayed = warm.image.clone();
            replayed.apply(&from_cold.1.delta_from(&cold)).unwrap();
            let contents = "TABLE lines; SELECT * FROM invoices WHERE id > 9990";
            assert_eq!(
                show(&run(&engine, &replayed, contents)),
                show(&run(&engine, &image, contents)),
                "{text}"
            );
        }
    }
}

#[test]
fn a_read_that_comes_to_write_is_sent_back_or_fails() {
    let Database { engine, image, .. } = with_functions();
    let read = |text, if_writes, read_only| {
        let mut all = statements(text, 0).unwrap();
        all.iter_mut()
            .for_each(|it| (it.effect, it.if_writes, it.read_only) = (Effect::Read, if_writes, read_only));
        attempt(&engine, &image, &all, &options(true)).map(|run| show(&run))
    };
    assert_eq!(read("SELECT cents_of(5)", IfWrites::Ask, false).unwrap(), "cents_of\n5");
    assert!(matches!(read("SELECT 1; SELECT bill('a')", IfWrites::Ask, false), Err(Stop::Needs(1, _))));
    assert_eq!(read("SELECT bill('a')", IfWrites::Refuse, false).unwrap(), "ERROR 0A000");
    assert_eq!(read("SELECT bill('a')", IfWrites::Ask, true).unwrap(), "ERROR 25006");
}

#[test]
fn no_handler_outlasts_a_limit_or_a_cancellation() {
    let Database { engine, image, .. } = billing(1);
    let stop = |body: &str, options: RunOptions| {
        let text = format!(
            "DO $$ DECLARE s text := 'x'; a int[] := '{{1}}'; BEGIN LOOP BEGIN {body} EXCEPTION WHEN OTHERS OR query_canceled THEN END; END LOOP; END $$"
        );
        attempt(&engine, &image, &statements(&text, 0).unwrap(), &options).map(|run| show(&run))
    };
    for body in ["", "LOOP END LOOP;", "PERFORM count(*) FROM invoices;", "EXECUTE 'SELECT 1 / 0';"] {
        assert!(matches!(
            stop(body, RunOptions { budget: Some(100_000), ..options(true) }),
            Err(Stop::OverBudget)
        ));
        let cancel = Arc::new(AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(20));
                cancel.store(true, Relaxed);
            });
            assert!(matches!(
                stop(body, RunOptions { cancel: Some(cancel.clone()), ..options(true) }),
                Err(Stop::Canceled)
            ));
        });
    }
    let limits = Limits { statement_memory: Some(20 << 20), ..Limits::default() };
    for body in ["s := s || s;", "a[2000000000] := 1;"] {
        assert!(
            matches!(stop(body, RunOptions { limits, ..options(true) }), Err(Stop::OverLimit(_))),
            "{body}"
        );
    }
    assert_eq!(stop("RAISE NOTICE 'again';", options(true)).unwrap(), "ERROR 54000");
}

#[test]
fn endless_recursion_is_an_error_by_any_route() {
    let test = || {
        for body in [
            "RETURN f();",
            "RETURN max(f()) FROM invoices;",
            "EXECUTE 'DO ''BEGIN PERFORM * FROM f() g; END''';",
            "RETURN f(); EXCEPTION WHEN OTHERS THEN RETURN f();",
        ] {
            let text = format!(
                "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {body} END $$; SELECT f()"
            );
            assert_eq!(billing(1).run(&text), "CREATE FUNCTION\nERROR 54001", "{body}");
        }
    };
    std::thread::Builder::new().stack_size(host::STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn no_statement_overwrites_what_its_function_has_written() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + 100 RETURNING 1';
        CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (2, 0); RETURN NULL; END'";
    for text in [
        "UPDATE t SET v = v + f() WHERE id = 1",
        "DELETE FROM t WHERE id = 1 AND f() = 1",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = t.v + f()",
        "MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = v + f()",
        "CREATE TRIGGER g BEFORE UPDATE ON t EXECUTE FUNCTION g(); UPDATE t SET v = 1",
    ] {
        let answer = billing(1).run(&format!("{setup}; {text}"));
        assert!(
            answer.contains("CREATE FUNCTION\nCREATE FUNCTION") && answer.ends_with("ERROR 0A000"),
            "{text}: {answer}"
        );
    }
}
