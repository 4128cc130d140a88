//! Statements that once stopped a node.

use crate::support::Database;

#[test]
fn a_default_that_draws_from_no_sequence_can_be_shown() {
    let mut database = Database::new();
    database.run("CREATE TABLE notes (id bigint DEFAULT nextval(NULL))");
    let shown = database.run("SELECT pg_get_expr(adbin, adrelid) AS it FROM pg_attrdef");
    assert_eq!(shown, "it\nnextval(NULL::regclass)");
}

#[test]
fn a_vector_holds_no_null() {
    for call in
        ["oidvectortypes('{NULL}'::oid[])", "oidvectorout('{1,NULL}'::oid[])", "int2vectorout('{NULL}')"]
    {
        assert_eq!(Database::new().run(&format!("SELECT {call}")), "ERROR 42804");
    }
}

#[test]
fn a_materialized_view_owns_no_sequence() {
    let mut database = Database::new();
    database.run("CREATE TABLE t (a int); CREATE MATERIALIZED VIEW m AS TABLE t; CREATE SEQUENCE s");
    for statement in ["CREATE SEQUENCE other OWNED BY m.a", "ALTER SEQUENCE s OWNED BY m.a"] {
        assert_eq!(database.run(statement), "ERROR 42809");
    }
}

#[test]
fn rows_with_their_fields_in_different_places_are_not_united() {
    let row = "information_schema._pg_expandarray(ARRAY[5])";
    let united = |first: &str| {
        Database::new()
            .run(&format!("SELECT (r).x FROM (SELECT {first}, {row} r UNION ALL SELECT 1, {row}) s"))
    };
    assert_eq!(united("generate_series(1, 1)"), "ERROR 0A000");
    assert_eq!(united("1"), "x\n5\n5");
}

/// Each view is stored before the one that it reads, and is reached in two ways.
#[test]
fn a_drop_finds_the_views_over_a_table_at_every_remove() {
    let mut database = Database::new();
    database.run("CREATE TABLE t (a int); CREATE TABLE other (a int); CREATE VIEW spared AS TABLE other");
    (0..40).for_each(|at| drop(database.run(&format!("CREATE VIEW v{at} AS SELECT 1 AS a"))));
    for at in 0..38 {
        let view =
            format!("CREATE OR REPLACE VIEW v{at} AS SELECT a FROM v{} JOIN v{} USING (a)", at + 1, at + 2);
        assert_eq!(database.run(&view), "CREATE VIEW");
    }
    database.run("CREATE MATERIALIZED VIEW m AS TABLE t; CREATE OR REPLACE VIEW v39 AS TABLE m");
    assert_eq!(database.run("DROP TABLE t CASCADE"), "DROP TABLE");
    let left =
        database.run("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1");
    assert_eq!(left, "relname\nother\nspared\nv38");
}

/// Half of what a node's threads have.
fn on_half_a_stack(test: impl FnOnce(&mut Database) + Send + 'static) {
    let test = || {
        let mut database = Database::new();
        database.run("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 1)");
        database.image = attempt_on_a_path(&database, "CREATE SCHEMA s").result.unwrap();
        test(&mut database);
    };
    std::thread::Builder::new().stack_size(host::STACK_BYTES / 2).spawn(test).unwrap().join().unwrap();
}

/// Runs under a search path of two schemas, where definitions are copied to have their names qualified.
fn attempt_on_a_path(database: &Database, text: &str) -> sql::Run {
    let settings =
        sql::Settings { search_path: Some(vec!["public".into(), "s".into()]), ..Default::default() };
    let mut all = crate::statements(text, 0).unwrap();
    for statement in &mut all {
        (statement.settings, statement.naming.sees_schemas) = (Some(settings.clone().into()), true);
    }
    crate::attempt(&database.engine, &database.image, &all, &crate::options(true)).unwrap()
}

fn run_on_a_path(database: &Database, text: &str) -> String {
    crate::show(&attempt_on_a_path(database, text))
}

#[test]
fn a_thousand_ors_work_wherever_a_condition_does() {
    on_half_a_stack(|database| {
        let ors = Vec::from_iter((0..1000).map(|at| format!("t.a = {at} AND t.b = 1"))).join(" OR ");
        for (statement, answer) in [
            ("SELECT a FROM t WHERE #", "a\n1"),
            ("UPDATE t SET b = 2 WHERE #", "UPDATE 1"),
            ("CREATE VIEW v AS SELECT a FROM t WHERE #; TABLE v", "a\n1"),
            ("CREATE MATERIALIZED VIEW v AS SELECT a FROM t WHERE #; TABLE v", "a\n1"),
            ("MERGE INTO t USING (SELECT a FROM t WHERE #) s ON true WHEN MATCHED THEN DELETE", "MERGE 1"),
            ("ALTER TABLE t ADD CHECK (#); INSERT INTO t VALUES (999, 1)", "INSERT 0 1"),
        ] {
            let found = run_on_a_path(database, &statement.replace('#', &ors));
            assert!(found.ends_with(answer), "{statement}: {found}");
        }
    });
}

/// Each chain is as long as the parser takes, and then longer.
#[test]
fn the_highest_trees_fit_the_stack() {
    on_half_a_stack(|database| {
        let queries = [
            ("SELECT a#  FROM t", " NOTNULL", 1),
            ("SELECT a# FROM t", " + 1", 2),
            ("SELECT a# FROM t", "::int", 2),
            ("SELECT a FROM t WHERE true#", " OR true", 2),
            ("SELECT a FROM t GROUP BY ROLLUP (a, a#)", " NOTNULL", 1),
            ("SELECT a FROM t#", " UNPIVOT(a FOR b IN (c))", 2),
            ("SELECT a FROM t#", " UNION SELECT 1", 2),
        ];
        let places = [
            "#",
            "CREATE VIEW v AS #",
            "CREATE MATERIALIZED VIEW v AS #",
            "MERGE INTO t USING (#) s ON false WHEN MATCHED THEN DELETE",
            "CREATE INDEX ON t (((#)::text COLLATE \"C\"))",
            "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS $$#$$",
        ];
        for (place, (query, link, tokens)) in
            places.iter().flat_map(|place| queries.map(|query| (place, query)))
        {
            for length in [9_900 / tokens, 10_100 / tokens] {
                let found =
                    run_on_a_path(database, &place.replace('#', &query.replace('#', &link.repeat(length))));
                assert!(!found.contains("ERROR XX"), "{place} with {link}: {found}");
                assert!(length * tokens < 10_000 || found == "ERROR 54001", "{place} with {link}: {found}");
            }
        }
        // After a syntax error, the chain is dropped from deep inside the parser.
        let text =
            format!("SELECT {}1{} + + {}", "(SELECT ".repeat(35), " NOTNULL".repeat(9000), ")".repeat(35));
        assert!(database.run(&text).starts_with("ERROR"));
    });
}

#[test]
fn functions_cannot_build_a_higher_tree_than_sqlite_takes() {
    on_half_a_stack(|database| {
        let nested = |name: &str, times, inner| {
            format!("{}{inner}{}", format!("{name}(").repeat(times), ")".repeat(times))
        };
        for (name, body) in [("f", nested("abs", 40, "x")), ("g", nested("f", 10, "x"))] {
            database
                .run(&format!("CREATE FUNCTION {name}(x int) RETURNS int LANGUAGE sql AS 'SELECT {body}'"));
        }
        for (times, answer) in [(2, "INSERT 0 1"), (3, "ERROR 54001"), (12, "ERROR 54001")] {
            assert_eq!(database.run(&format!("INSERT INTO t VALUES ({})", nested("g", times, "1"))), answer);
        }
    });
}

/// Each level has the next at the bottom of a chain that is nearly as long as the parser takes.
#[test]
fn views_and_functions_of_the_highest_trees_fit_the_stack_together() {
    on_half_a_stack(|database| {
        let (unions, ors) = (" UNION ALL SELECT 1".repeat(480), " OR true".repeat(4800));
        database.run("CREATE VIEW v0 AS SELECT a FROM t");
        let is_refused = |level: usize| {
            let answer = database.run(&format!(
                "CREATE FUNCTION f{level}() RETURNS int LANGUAGE sql AS 'SELECT a FROM v{}{unions} LIMIT 1'; \
                 CREATE VIEW v{level} AS SELECT 1 AS a WHERE f{level}() = 1{ors}; TABLE v{level}",
                level - 1
            ));
            assert!(answer.ends_with("a\n1") || answer.ends_with("ERROR 54001"), "{answer}");
            answer.ends_with("ERROR 54001")
        };
        assert!((1..40).position(is_refused).is_some_and(|levels| levels > 4));
    });
}

#[test]
fn what_a_tables_checks_expand_to_is_counted_and_bounded() {
    let mut database = Database::new();
    database.engine = sql::Engine::new(sql::Pool::new(96 << 20).into());
    let bodies =
        [("f", format!("coalesce(a{})", ", a".repeat(19))), ("g", format!("f(f(a || '{:2000}'))", ""))];
    for (name, body) in bodies {
        database.run(&format!(
            "CREATE FUNCTION {name}(a text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT {body}$$"
        ));
    }
    (0..60).for_each(|at| drop(database.run(&format!("CREATE TABLE t{at} (a text CHECK (g(a) <> ''))"))));
    (0..60).for_each(|at| assert_eq!(database.run(&format!("DELETE FROM t{at}")), "DELETE 0"));
    let counted = database.engine.kept_bytes();
    let ((), bytes_freed) = freed_by(|| drop(database.engine));
    assert!(
        bytes_freed < counted + (1 << 20) && counted <= 32 << 20,
        "{bytes_freed} bytes, of which {counted} were counted"
    );
}

#[test]
fn written_pages_are_charged_as_the_allocator_rounds_them() {
    let mut database = Database::new();
    database.run("CREATE TABLE t (a text)");
    let before = database.image.clone();
    database.run("INSERT INTO t SELECT repeat('a', 1000) FROM generate_series(1, 4000)");
    let charged = account::attributed(account::Use::Pages) as usize;
    assert!(charged > database.image.bytes_written_since(&before) / 5 * 6);
}

fn freed_by<T>(work: impl FnOnce() -> T) -> (T, usize) {
    const CREDIT: usize = 1 << 40;
    let (done, left) = account::measure(|| {
        account::allocated(CREDIT as isize);
        work()
    });
    account::allocated(-(CREDIT as isize));
    (done, CREDIT - left)
}

#[test]
fn a_statement_counts_the_sequence_values_that_it_carries() {
    let mut database = Database::new();
    database.run(&String::from_iter((0..100).map(|at| format!("CREATE SEQUENCE s{at};"))));
    let draws = "SELECT count(nextval(oid)) FROM pg_class WHERE relkind = 'S'";
    let mut drew = sql::CurrentValues::default();
    drew.learn(&attempt_on_a_path(&database, draws).answers[0]);
    let mut statement = crate::statements("SELECT lastval()", 0).unwrap().remove(0);
    let (database, path, settings) = Default::default();
    let names = sql::SessionNames {
        database,
        path,
        privileges: sql::Privileges::all(),
        settings,
        drew: Some(drew),
        oids: Vec::new(),
    };
    statement.naming.session = Some(names.into());
    assert!(statement.size_in_bytes() > 100 * 12);
}
