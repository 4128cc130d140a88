//! Each kind of plan is stopped at each of its steps in turn.
//!
//! A brief run that uses up its budget is routine, and SQLite then hears of it as a refused allocation or as an
//! interrupt, wherever it happens to be. An allocation costs at least four steps, so every one of them is refused in some run.

use std::thread;

use sql::{Engine, RunOptions, Stop};

use crate::{
    on_a_new_engine,
    support::{Database, attempt, options, show, statements},
};

const TABLES: &str = "
    CREATE TABLE a (id int PRIMARY KEY, x int, word text UNIQUE, amount numeric CHECK (amount >= 0));
    CREATE TABLE b (x int, a int REFERENCES a ON DELETE CASCADE ON UPDATE CASCADE, doc jsonb);
    CREATE TABLE c (x int); CREATE TABLE d (x int); CREATE TABLE notes (note text);
    CREATE TABLE parts (x int, word text) PARTITION BY LIST (x);
    CREATE TABLE odd PARTITION OF parts FOR VALUES IN (1, 3); CREATE TABLE rest PARTITION OF parts DEFAULT;
    CREATE INDEX ON a (amount, x); CREATE INDEX ON b (a) WHERE x > 1;
    INSERT INTO a SELECT n, n % 3, repeat('w', 900 * n), n * 1.5 FROM generate_series(1, 6) n;
    INSERT INTO b SELECT x, id, jsonb_build_array(id) FROM a;
    INSERT INTO c VALUES (1), (2); INSERT INTO d VALUES (1), (2), (NULL); INSERT INTO parts SELECT x, 'p' FROM a;
    CREATE VIEW totals AS SELECT x, sum(amount) AS total FROM a GROUP BY x;
    CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO notes VALUES (TG_OP); RETURN NEW; END';
    CREATE TRIGGER noted BEFORE INSERT OR UPDATE ON c FOR EACH ROW EXECUTE FUNCTION noted();
    CREATE FUNCTION tried(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO a VALUES (n); RETURN 1; EXCEPTION WHEN unique_violation THEN RETURN (SELECT count(*) FROM c JOIN d USING (x)); END $$";

const READS: &[&str] = &[
    // Automatic indexes, with their Bloom filters.
    "SELECT count(*) FROM b JOIN c USING (x) JOIN d USING (x) JOIN a USING (x)",
    "SELECT c.x, d.x FROM c FULL JOIN d USING (x) ORDER BY 1, 2",
    "SELECT b.a, c.x FROM b RIGHT JOIN c ON b.x = c.x LEFT JOIN d ON d.x > c.x ORDER BY 1, 2",
    "SELECT id FROM a WHERE x IN (SELECT x FROM c) AND id NOT IN (SELECT x FROM d WHERE x > 0) ORDER BY 1",
    "SELECT id, (SELECT max(x) FROM c WHERE c.x < a.id) FROM a WHERE EXISTS (SELECT FROM b WHERE b.x = a.x) ORDER BY 1",
    "SELECT id FROM a WHERE id = 1 OR amount > 7 OR word = 'w' ORDER BY 1",
    "SELECT length(word) FROM a ORDER BY x, word DESC LIMIT 3 OFFSET 1",
    "SELECT DISTINCT ON (x) x, id FROM a ORDER BY x, amount DESC",
    "SELECT x, count(DISTINCT amount), md5(string_agg(word, ',' ORDER BY id)) FROM a GROUP BY ROLLUP (x) ORDER BY 1",
    "SELECT rank() OVER w, sum(amount) OVER (w ROWS 1 PRECEDING), min(x) OVER (w ROWS 1 PRECEDING), lag(id) OVER w FROM a WINDOW w AS (PARTITION BY x ORDER BY id)",
    "SELECT x FROM a UNION SELECT x FROM c INTERSECT SELECT x FROM d EXCEPT SELECT 1 ORDER BY 1",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 4) SELECT sum(r.n * s.n) FROM r, r s",
    "SELECT total FROM totals JOIN c USING (x), LATERAL generate_series(1, c.x) ORDER BY 1",
    "SELECT item FROM b, jsonb_array_elements(doc) item WHERE (x, a) IN (VALUES (1, 1), (2, 2)) ORDER BY 1",
    "SELECT count(*) FROM parts JOIN d USING (x)",
    "SELECT pg_relation_size('c') > 0",
];

const WRITES: &[&str] = &[
    "INSERT INTO a SELECT id + 5, x FROM a WHERE id < 3 ON CONFLICT (id) DO UPDATE SET x = 9 RETURNING id, x",
    "UPDATE a SET id = id + 10, word = word || 'x' FROM d WHERE d.x = a.id; SELECT sum(a) FROM b",
    "DELETE FROM a USING c WHERE c.x = a.id; DELETE FROM d; SELECT count(*) FROM b",
    "MERGE INTO c USING d ON c.x = d.x WHEN MATCHED THEN UPDATE SET x = 5 WHEN NOT MATCHED THEN INSERT VALUES (6); TABLE notes",
    "WITH gone AS (DELETE FROM d RETURNING x) INSERT INTO parts SELECT x FROM gone; UPDATE parts SET x = 3 WHERE x = 0",
    "SELECT tried(1), tried(7)",
];

const DEFINITIONS: &[&str] = &[
    "CREATE UNIQUE INDEX ON b (a, (x + 1)); SELECT x FROM b WHERE a = 2",
    "ALTER TABLE d ALTER x TYPE numeric, ADD y int DEFAULT 4; TABLE d",
    "CREATE TABLE e AS SELECT x FROM c JOIN d USING (x); TRUNCATE notes; DROP TABLE d; ANALYZE e",
];

/// On a new engine, the steps of parsing and planning come first. On a warm one, only those of running.
fn stop_at_every_step(texts: &[&str], is_warm: bool) {
    let mut database = Database::new();
    assert!(!database.run(TABLES).contains("ERROR"));
    for text in texts {
        let all = statements(text, 0).unwrap();
        let (expected, warm) = (on_a_new_engine(&database.image, &all), Engine::default());
        assert!(!expected.contains("ERROR"), "{text}: {expected}");
        let run = |engine: &Engine, budget| {
            attempt(engine, &database.image, &all, &RunOptions { budget, ..options(true) })
                .map(|run| show(&run))
        };
        for budget in (0..).step_by(4) {
            let engine = if is_warm { &warm } else { &Engine::default() };
            if is_warm {
                assert_eq!(run(engine, None).unwrap(), expected, "before {budget} steps of {text}");
            }
            // A thread that has just been refused is granted its next few blocks.
            match thread::scope(|scope| scope.spawn(|| run(engine, Some(budget))).join().unwrap()) {
                Err(Stop::OverBudget) => assert_eq!(engine.pool().bytes_held(), 0),
                ended => {
                    assert!(budget > 0);
                    assert_eq!(ended.unwrap(), expected, "with {budget} steps of {text}");
                    break;
                }
            }
        }
    }
}

#[test]
fn a_query_is_stopped_at_every_step() {
    stop_at_every_step(READS, true);
}

#[test]
fn a_write_is_stopped_at_every_step() {
    stop_at_every_step(WRITES, true);
}

#[test]
fn a_definition_is_stopped_at_every_step() {
    stop_at_every_step(DEFINITIONS, true);
}

#[test]
fn a_query_is_stopped_at_every_step_of_its_planning() {
    stop_at_every_step(READS, false);
}

#[test]
fn a_write_is_stopped_at_every_step_of_its_planning() {
    stop_at_every_step(WRITES, false);
}
