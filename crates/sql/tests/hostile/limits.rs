//! Each limit has its own error, and a run that is refused leaves nothing behind.

use std::{sync::Arc, time::Duration};

use account::{Account, Refusal, Terms};
use sql::{Engine, Limits, Pool, RunOptions, Stop};
use values::{Env, Type};

use crate::{
    on_a_new_engine, processor_time,
    support::{Database, attempt, options, show, statements},
};

const MIB: u64 = 1 << 20;

/// The answer, or the limit's error in full.
fn run(database: &mut Database, limits: Limits, text: &str) -> String {
    let options = RunOptions { limits, ..options(true) };
    match attempt(&database.engine, &database.image, &statements(text, 0).unwrap(), &options) {
        Ok(run) => {
            run.result.iter().for_each(|image| database.image = image.clone());
            show(&run)
        }
        Err(Stop::OverLimit(error)) => error.to_string(),
        Err(stop) => panic!("{stop:?}"),
    }
}

#[test]
fn memory_is_limited_for_each_statement_of_a_run() {
    let (database, limits) =
        (&mut Database::new(), Limits { statement_memory: Some(MIB), ..Limits::default() });
    assert_eq!(
        run(database, limits, "SELECT length(repeat('x', 2000000))"),
        "53200: out of memory: statement exceeds bucketbound.statement_memory (1024kB)"
    );
    let within = ["SELECT repeat('x', 100) FROM generate_series(1, 3000)"; 10].join("; ");
    assert_eq!(run(database, limits, &within).lines().count(), 10 * 3001);
    let sorted =
        "SELECT count(*) FROM (SELECT DISTINCT repeat('x', 100) || n FROM generate_series(1, 100000) n) s";
    assert_eq!(run(database, limits, sorted), "count\n100000", "what spills is scratch space");
}

#[test]
fn rows_that_are_held_count_as_memory() {
    // With nothing set, a statement may have half of the pool.
    let (database, limits) = (&mut Database::new(), Limits::default());
    database.engine = Engine::new(Arc::new(Pool::new(64 << 20)));
    database.run("CREATE TABLE t (id int NOT NULL, huge numeric DEFAULT 1e131071)");
    for text in [
        "SELECT repeat('x', 1000000) FROM generate_series(1, 1000000)",
        "SELECT max(n) FROM (SELECT generate_series(1, 2000000000) AS n) rows",
        "SELECT string_agg(repeat('x', 1000), '') IS NULL FROM generate_series(1, 2000000000)",
        // This reads its own table, so its rows are all held before the first is found to have no id.
        "INSERT INTO t SELECT NULL FROM generate_series(1, 3000) WHERE NOT EXISTS (SELECT FROM t)",
    ] {
        let refusal = "53200: out of memory: statement exceeds bucketbound.statement_memory (32768kB)";
        assert_eq!(run(database, limits, text), refusal, "{text}");
    }
    let gathered = "SELECT string_agg(repeat('x', 1000), '') IS NULL FROM generate_series(1, 2000000000)";
    assert_eq!(Database::new().run(gathered), "ERROR 54000", "one value has a limit of its own");
}

/// One call that compares everything in one argument with everything in another must count its steps as it
/// goes, or be quick. Otherwise nothing could stop it, and each of these would take ten seconds or more.
/// The functions are called directly, because a brief run would be refused while it built their arguments.
#[test]
fn an_endless_search_ends_with_its_budget() {
    const LONG: usize = 100_000;
    const BUDGET: u64 = 20_000_000;
    const MOST: Duration = Duration::from_secs(3);
    let (env, pool) = (Env::default(), Arc::new(Pool::new(1 << 30)));
    let items = |item: &str, n| (Type::Jsonb, format!(r#"[{}"z"]"#, format!(r#""{item}","#).repeat(n)));
    let keys = |key: &str, n| (Type::Text.array().unwrap(), format!("{{{}}}", vec![key; n].join(",")));
    let text = |letter: &str, n| (Type::Text, letter.repeat(n));
    let searches = |n, m| {
        [
            ("?|", vec![items("a", n), keys("b", m)]),
            ("?&", vec![items("a", n), keys("z", m)]),
            ("-", vec![items("a", n), keys("b", m)]),
            ("@>", vec![items("a", n), items("z", m)]),
            ("translate", vec![text("a", n), text("b", m), text("", 0)]),
        ]
    };
    let call = |name, arguments: Vec<(Type, String)>, steps| {
        let function = values::function(name, &Vec::from_iter(arguments.iter().map(|(ty, _)| *ty))).unwrap();
        let values = Vec::from_iter(arguments.iter().map(|(ty, text)| ty.parse_text(text, &env).unwrap()));
        let (steps, reservation) = (Some(steps), Some(pool.reservation("shop")));
        let terms = Terms { steps, stop: None, memory_bytes: 1 << 29, scratch_bytes: 0, reservation };
        let (started, account) = (processor_time(), Account::open(terms));
        let is_answered = function.call(&values, &env).is_ok();
        (account.close().map(|()| assert!(is_answered, "{name}")), processor_time() - started)
    };

    // Reading either argument takes a small part of the budget, so the search itself does begin.
    for (name, arguments) in searches(LONG, 1).into_iter().chain(searches(1, LONG)) {
        assert_eq!(call(name, arguments, BUDGET / 4).0, Ok(()), "{name}");
    }
    for (name, arguments) in searches(LONG, LONG) {
        let (end, taken) = call(name, arguments, BUDGET);
        assert!(
            matches!(end, Ok(()) | Err(Refusal::Budget)) && taken < MOST,
            "{name}: {end:?} after {taken:?}"
        );
    }
}

#[test]
fn scratch_space_is_limited() {
    let (database, limits) =
        (&mut Database::new(), Limits { temp_file_limit: Some(MIB), ..Limits::default() });
    let sorted = "SELECT n FROM generate_series(1, 100000) n ORDER BY repeat('x', 100) || n OFFSET 99999";
    assert_eq!(run(database, limits, sorted), "53400: temporary file size exceeds temp_file_limit (1024kB)");
    assert_eq!(run(database, Limits::default(), sorted), "n\n99999");
}

#[test]
fn a_database_over_its_size_may_shrink_and_not_grow() {
    let (database, limits) = (&mut Database::new(), Limits { max_size: Some(MIB), ..Limits::default() });
    let insert =
        |rows| format!("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, {rows}) n");
    database.run(&format!("CREATE TABLE t (id int, pad text); {}", insert(3000)));
    assert_eq!(
        run(database, limits, &insert(10)),
        "53100: database size exceeds bucketbound.max_size (1024kB)"
    );
    assert_eq!(run(database, limits, "UPDATE t SET id = 0 WHERE id = 1"), "UPDATE 1");
    assert_eq!(run(database, limits, "DELETE FROM t WHERE id > 2000"), "DELETE 1000");
    assert!(run(database, limits, &insert(10)).starts_with("53100"));
    assert_eq!(run(database, limits, "DELETE FROM t WHERE id > 500"), "DELETE 1500");
    assert_eq!(run(database, limits, &insert(10)), "INSERT 0 10");
}

#[test]
fn a_database_that_has_its_share_leaves_room_for_others() {
    let (mut database, pool) = (Database::new(), Arc::new(Pool::new(128 << 20)));
    database.engine = Engine::new(pool.clone());
    database.run("CREATE TABLE t (pad text)");
    let mut other_statements = pool.reservation("shop");
    other_statements.resize(95 << 20).unwrap();
    for large in [
        "SELECT length(repeat('x', 5000000))",
        "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 10000)",
        "SELECT n FROM generate_series(1, 100000) n ORDER BY repeat('x', 100) || n OFFSET 99999",
    ] {
        assert!(run(&mut database, Limits::default(), large).contains("its share of the node's --memory"));
        let another = RunOptions { payer: Some("another"), ..options(true) };
        let run = attempt(&database.engine, &database.image, &statements(large, 0).unwrap(), &another);
        assert!(run.unwrap().result.is_ok(), "{large}");
    }
    assert_eq!(run(&mut database, Limits::default(), "INSERT INTO t VALUES ('small')"), "INSERT 0 1");
    assert_eq!(pool.bytes_held(), 95 << 20);
}

#[test]
fn long_values_are_ordered_by_their_first_difference() {
    let text = "SELECT string_agg(n::text, '' ORDER BY repeat('x', 65534 + n) || 'a' || repeat('z', 200000) DESC) FROM generate_series(0, 4) n";
    assert_eq!(Database::new().run(text), "string_agg\n43210");
}

/// A refusal can come in any function, in the parser, and at any allocation or page of SQLite's. Code that
/// then stops short makes nonsense, none of which may stay in a cache or reach an answer.
#[test]
fn a_run_refused_at_any_step_changes_no_later_answer() {
    let mut database = Database::new();
    database.run(
        "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE, doc jsonb UNIQUE,
             amount numeric DEFAULT '1234567890123456789012345678901234567890.5' CHECK (amount > '-1e30'));
         INSERT INTO t SELECT n, nullif(n / 2, 0), jsonb_build_array(n, repeat('x', 200)) FROM generate_series(1, 40) n",
    );
    for text in [
        "SELECT '{1,2,3}'::int[]::text, '[1, {\"a\": 2}]'::jsonb, '2027-01-31 12:00'::date, upper('abc') GROUP BY 1 + 1",
        "SELECT log(2.5, 1e30), 2.5 ^ 10.5, 1e30 ^ -2, sqrt(1e40), 1e40 / 3e30, 1e40 % 7, to_char(1e25, 'FM9')",
        "SELECT regexp_replace(doc::text, '(x+)', '<\\1>'), doc @> '[1]', md5(doc::text) FROM t ORDER BY doc LIMIT 3",
        "SELECT array_agg(DISTINCT amount), ARRAY[1, 2] <@ array_agg(id), sum(amount) FROM t, generate_series(1, 2)",
        "INSERT INTO t (id, doc) VALUES (41, '[0]'), (1, '1') ON CONFLICT (id) DO UPDATE SET parent = 1 RETURNING *",
        "DELETE FROM t WHERE id = 3; UPDATE t SET doc = doc || '1'; SELECT count(*), max(doc::text) FROM t",
        "CREATE INDEX ON t (amount, (id + 1)); ALTER TABLE t ALTER parent TYPE bigint; SELECT sum(parent) FROM t",
    ] {
        let all = statements(text, 0).unwrap();
        let expected = on_a_new_engine(&database.image, &all);
        let mut engine = Engine::default();
        for (turn, budget) in
            std::iter::successors(Some(0), |steps| Some(steps + 11 + steps / 100)).enumerate()
        {
            // With what is cached, the same budget runs out further on.
            if turn % 3 == 0 {
                engine = Engine::default();
            }
            match attempt(
                &engine,
                &database.image,
                &all,
                &RunOptions { budget: Some(budget), ..options(true) },
            ) {
                Err(Stop::OverBudget) => {}
                Ok(run) if turn % 3 == 0 => {
                    assert_eq!(show(&run), expected, "{text}");
                    break;
                }
                run => assert_eq!(show(&run.unwrap()), expected, "{text}"),
            }
            if turn % 3 != 0 {
                let again = attempt(&engine, &database.image, &all, &options(true)).unwrap();
                assert_eq!(show(&again), expected, "after {budget} steps of {text}");
            }
        }
    }
}
