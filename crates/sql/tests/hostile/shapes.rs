//! Statements that are deep, wide, or grow exponentially as they are planned.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};

use crate::{Trial, on_a_small_stack, setting, value_bytes};

/// A start, a part that repeats, a middle, another that repeats as often, and an end. `#` stands for the
/// number of the repetition, and `@` for the one before it.
type Shape = [&'static str; 5];

const SHAPES: &[Shape] = &[
    ["SELECT 1 FROM t", " JOIN t", "", "", ""],
    ["SELECT 1 FROM t", " JOIN t a#", "", " ON true", ""],
    ["SELECT 1 FROM t", " LEFT JOIN t a# USING (id)", "", "", ""],
    ["SELECT 1 FROM t", " JOIN t AS on", "", "", ""],
    ["SELECT 1 FROM t", " JOIN (SELECT 1 UNION SELECT 2) a#", "", "", ""],
    ["SELECT 1 FROM t", " CROSS JOIN t a#", "", "", ""],
    ["SELECT 1 FROM t", ", t", "", "", ""],
    ["SELECT 1 FROM wide", " NATURAL FULL JOIN wide a#", "", "", ""],
    ["SELECT 1 FROM ", "(t JOIN ", "t", " ON true)", ""],
    ["SELECT 1", ", 1", "", "", ""],
    ["SELECT 1", ", (SELECT 1)", "", "", ""],
    ["SELECT 1", ", (SELECT 1 FROM wide)", "", "", ""],
    ["SELECT *", ", *", " FROM wide", "", ""],
    ["SELECT ", " ", "1", "/**/", ""],
    ["SELECT 1", ".a", "", "", ""],
    ["SELECT (ARRAY[1])", "[1]", "", "", ""],
    ["SELECT ARRAY", "[", "1", "]", ""],
    ["SELECT 1::", "ARRAY<", "int", ">", ""],
    ["SELECT ", "CAST(", "1", " AS int)", ""],
    ["SELECT ", "POSITION(", "1", ")", ""],
    ["SELECT ", "INTERVAL ", "'1'", "", ""],
    ["SELECT ", "(", "1 1", ", 1)", ""],
    ["SELECT ", "nullif(", "id", ", 1)", " FROM t"],
    ["SELECT ", "(", "id > 0", " BETWEEN true AND true)", " FROM t"],
    ["SELECT ", "CASE ", "id", " WHEN 1 THEN 1 WHEN 2 THEN 2 END", " FROM t"],
    ["SELECT CASE greatest(id", ", id", ")", " WHEN id THEN 1", " END FROM t"],
    ["SELECT greatest(id", ", id", ") IN (id", ", id", ") FROM t"],
    ["SELECT 1 FROM t WHERE id IN (1", ", #", ")", "", ""],
    ["SELECT 1 FROM t WHERE id IN (1", ", id + #", ")", "", ""],
    ["SELECT 1 FROM t WHERE (id, id) IN ((1, 1)", ", (#, #)", ")", "", ""],
    ["SELECT 1 FROM t WHERE true", " AND (id = # OR parent = #)", "", "", ""],
    ["SELECT 1 FROM t WHERE 1e131071 IN (id", ", 1e131071", ")", "", ""],
    ["SELECT 1 FROM t GROUP BY id", ", id + #", "", "", ""],
    ["SELECT 1 FROM t ORDER BY id", ", id + #", "", "", ""],
    ["SELECT * FROM wide ORDER BY c1", ", c999", "", "", ""],
    ["SELECT 1", ", sum(id) OVER (ORDER BY id + #)", " FROM t", "", ""],
    ["SELECT 1", ", count(DISTINCT id + #)", " FROM t", "", ""],
    ["SELECT 1", ", generate_series(1, #)", "", "", ""],
    ["SELECT 1 FROM t WINDOW w0 AS (ORDER BY id)", ", w# AS (w@)", "", "", ""],
    ["SELECT 1", " UNION SELECT 1", "", "", ""],
    ["SELECT * FROM wide", " EXCEPT ALL SELECT * FROM wide", "", "", ""],
    ["SELECT 1 WHERE ", "EXISTS (SELECT 1 FROM t WHERE ", "true", ")", ""],
    ["", "SELECT * FROM (", "TABLE wide", ") s", ""],
    ["VALUES (1)", ", (#)", "", "", ""],
    ["WITH w0 AS (SELECT 1 a)", ", w# AS (SELECT 1)", " TABLE w0", "", ""],
    ["WITH w0 AS (SELECT 1 a)", ", w# AS (SELECT a FROM w@)", " TABLE w#", "", ""],
    ["WITH w0 AS (SELECT 1 a)", ", w# AS (SELECT x.a FROM w@ x, w@ y)", " TABLE w#", "", ""],
    ["WITH w0 AS (SELECT 1 a)", ", w# AS (SELECT a + a a FROM w@)", " TABLE w#", "", ""],
    ["WITH w0 AS (SELECT 1)", ", w# AS (DELETE FROM wide RETURNING *)", " TABLE w0", "", ""],
    [
        "CREATE VIEW v0 AS SELECT 1 a",
        "; CREATE VIEW v# AS SELECT a FROM v@",
        "; DROP VIEW v0 CASCADE",
        "",
        "",
    ],
    ["CREATE VIEW v0 AS SELECT 1 a", "; CREATE VIEW v# AS TABLE v@ UNION TABLE v@", "; TABLE v#", "", ""],
    ["INSERT INTO t VALUES (0, NULL)", ", (#, @)", "; DELETE FROM t WHERE id = 0", "", ""],
    ["INSERT INTO wide (c1) VALUES (0)", ", (#)", "", "", ""],
    ["INSERT INTO t (id", ", id", ") VALUES (1", ", 1", ")"],
    ["UPDATE t SET id = 1", ", id = 1", "", "", ""],
    ["CREATE TABLE u (a int", ", a# int", ")", "", ""],
    ["CREATE TABLE u (a int", " CHECK (a > #)", "); INSERT INTO u SELECT 1000000 FROM t", "", ""],
    ["CREATE TABLE u (a int", ", UNIQUE (a)", ")", "", ""],
    ["CREATE TABLE u (a int", " REFERENCES t", "); DELETE FROM t", "", ""],
    ["CREATE TABLE u (a int", " NULL", ")", "", ""],
    [
        "CREATE TABLE u0 (a int PRIMARY KEY)",
        "; CREATE TABLE u# (a int PRIMARY KEY REFERENCES u@)",
        "",
        "",
        "",
    ],
    ["CREATE INDEX ON t (id", ", (id + #)", ")", "", ""],
    ["ALTER TABLE wide ADD x int", ", ALTER c1 TYPE bigint", "", "", ""],
    ["ALTER TABLE t ADD x int", ", ADD CHECK (id > -#)", "", "", ""],
    ["DROP TABLE IF EXISTS t", ", t#", "", "", ""],
    ["TRUNCATE wide", ", wide", "", "", ""],
    ["SELECT 1", "; CREATE VIEW v# AS TABLE wide", "; TABLE information_schema.columns", "", ""],
    ["SELECT 1", "; SELECT 1", "", "", ""],
    ["SELECT 1", "; DROP DATABASE shop; CREATE DATABASE shop", "", "", ""],
];

/// Ways to put an expression, `$`, inside another.
const WRAPPERS: &[&str] = &[
    "($)",
    "$ + 1",
    "- $",
    "abs($)",
    "$::numeric",
    "nullif($, 1)",
    "coalesce($, 1)",
    "(ARRAY[$])[1]",
    "(CASE $ WHEN 1 THEN 1 WHEN 2 THEN 2 END)",
    "($ BETWEEN 1 AND 2)::int",
    "($ IN (id, parent))::int",
    "($ > 0 AND 1 / id > 0)::int",
    "(SELECT $)",
    "(SELECT max($) FROM t)",
    "(SELECT a + a FROM (SELECT $ a) s)",
    "(SELECT 1 UNION SELECT $ LIMIT 1)",
    "(SELECT 1 FROM t a JOIN t b JOIN t c ON true ON $ > 0)",
    "(SELECT a FROM t, LATERAL (SELECT $ a) s)",
    "(WITH w AS (SELECT $ a) SELECT x.a FROM w x, w y)",
    "(SELECT sum($) OVER (ORDER BY id) FROM t)",
];

fn spell([start, first, middle, second, end]: &Shape, times: usize) -> String {
    let numbered =
        |part: &str, at: usize| part.replace('#', &at.to_string()).replace('@', &(at - 1).to_string());
    let repeat = |part| (1..=times).map(|at| numbered(part, at)).collect::<String>();
    format!("{start}{}{}{}{end}", repeat(first), numbered(middle, times), repeat(second))
}

fn with_tables(test: impl FnOnce(&mut Trial) + Send + 'static) {
    on_a_small_stack(|trial| {
        let wide = spell(&["CREATE TABLE wide (c0 int", ", c# int", ")", "", ""], 999);
        let tables = "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE)";
        let made = trial.database.run(&format!("{wide}; {tables}; INSERT INTO t VALUES (-1), (-2)"));
        assert!(made.ends_with("INSERT 0 2"), "{made}");
        test(trial);
    });
}

fn try_both_ways(trial: &mut Trial, text: &str) {
    // An owner runs nothing longer inline.
    if text.len() <= 32 << 10 {
        trial.inline(text);
    }
    trial.at_length(text, Duration::from_millis(40) * (value_bytes() >> 20) as u32);
}

#[test]
fn every_shape_at_every_size() {
    with_tables(|trial| {
        for shape in SHAPES {
            let longest = (value_bytes() / 8).min(8 << 20) / (shape[1].len() + shape[3].len());
            for times in [12, 30, 60, 99, 400, 1500, longest] {
                try_both_ways(trial, &spell(shape, times));
            }
        }
    });
}

#[test]
fn nestings_of_every_kind_together() {
    with_tables(|trial| {
        for _ in 0..150 * setting("HOSTILE_ROUNDS", 1) {
            let kinds = trial.random.random_range(1..4);
            let wrappers: Vec<_> = WRAPPERS.choose_multiple(&mut trial.random, kinds).collect();
            let depth = 1 << trial.random.random_range(2..10);
            let wrap = |inner: String, _| wrappers.choose(&mut trial.random).unwrap().replace('$', &inner);
            let nested = (0..depth).fold("id".into(), wrap);
            try_both_ways(trial, &format!("SELECT {nested} FROM t"));
        }
    });
}
