//! Odd calls and odd definitions. Any answer or error will do, but not XX000 and not a panic.
//!
//! A definition that is stored does its harm later, so each is followed by reading the catalogs, as a dump would.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use sql::{RunOptions, Stop};
use values::{Type, is_aggregate, is_set_function};

use crate::{
    Trial, on_a_small_stack, setting,
    support::{options, statements},
};

/// Parted by `|`. Each is offered to every type, which keeps those that it can read.
const VALUES: &str = r#"|0|1|-1|2|63|64|-32768|32767|2147483647|-2147483648|4294967295|9223372036854775807|-9223372036854775808|
    1e308|-1e308|5e-324|1e-300|0.5|-0|1e1000|NaN|Infinity|-Infinity|16385|16386|16387|16388|16389|16390|1259|23|
    t|f|a|é|💶| |%|_|\|\1|"|(|()|(,)|%1$s|%*s|%2147483647s|%0$s|$|$.a[*]|$[last]|$[-2147483648]|$.**|strict $.a ? (@ > 1)|
    g|hex|utf8|year|epoch|week|millennium|microseconds|timezone|UTC|Asia/Tokyo|+15:59|YYYY-MM-DD|J|IYYY-IW|FM999.99|RN|9.9EEEE|S9V9|TH|
    s|t.a|public.t|a.b.c.d|integer|int[]|f(int)|select|postgres|public|
    0001-01-01|9999-12-31 23:59:59.999999|4714-11-24 BC|294276-12-31|5874897-12-31|24:00|
    178956970 years|-178956970 years -8 months|2147483647 days|-2147483648 days|2562047788 hours|-2562047788 hours|1 microsecond|
    null|[]|{}|[null]|[[]]|{"a": null}|{"": [1, {}]}|""|{NULL}|{1,NULL}|{NULL,NULL}|{-1}|{a,b,c}|{-2147483648}|{""}|{a=b}|
    \x|\xff|\x00|0.0.0.0/0|255.255.255.255|::/0|ffff::ffff/127|00000000-0000-0000-0000-000000000000"#;

/// Where the functions that see the catalog, and those with a syntax of their own, are named.
const SOURCES: [&str; 6] = [
    include_str!("../../src/system/functions.rs"),
    include_str!("../../src/system/objects.rs"),
    include_str!("../../src/system/alias.rs"),
    include_str!("../../src/system/session.rs"),
    include_str!("../../src/bind/function.rs"),
    include_str!("../../src/bind/system.rs"),
];

/// Parted by `;`. `@` stands for a relation, `#` for a column, `^` for a type and `?` for an expression.
const DEFINITIONS: &str = "CREATE TABLE @ (a int PRIMARY KEY, b ^); CREATE TABLE @ (a serial, b ^ DEFAULT ?, c int UNIQUE);
    CREATE TABLE @ (a int GENERATED ALWAYS AS IDENTITY, b ^ CHECK (? IS NULL)); CREATE TABLE @ (LIKE @ INCLUDING ALL);
    CREATE TABLE @ AS SELECT ? AS c FROM @; CREATE TABLE @ (); CREATE VIEW @ AS TABLE @; CREATE OR REPLACE VIEW @ AS SELECT a, ? AS b FROM @;
    CREATE MATERIALIZED VIEW @ AS SELECT a, ? AS b FROM @; REFRESH MATERIALIZED VIEW @; CREATE INDEX @ ON @ (#); CREATE UNIQUE INDEX @ ON @ (#) INCLUDE (#);
    CREATE INDEX ON @ ((?)) WHERE ? IS NULL; CREATE SEQUENCE @; CREATE SEQUENCE @ OWNED BY @.#; ALTER SEQUENCE @ OWNED BY @.#; ALTER SEQUENCE @ OWNED BY NONE;
    CREATE TYPE @ AS ENUM ('a'); CREATE TYPE @ AS (a ^, b ^); CREATE DOMAIN @ AS ^ DEFAULT ? CHECK (VALUE IS NOT NULL); ALTER TYPE @ RENAME TO @;
    CREATE OR REPLACE FUNCTION f(a int) RETURNS ^ LANGUAGE sql IMMUTABLE AS $$SELECT ?$$; CREATE FUNCTION g() RETURNS SETOF @ LANGUAGE sql AS 'TABLE @';
    ALTER TABLE @ ADD # ^; ALTER TABLE @ ADD # serial; ALTER TABLE @ ADD # ^ GENERATED ALWAYS AS (?) STORED; ALTER TABLE @ DROP #; ALTER TABLE @ DROP # CASCADE;
    ALTER TABLE @ ALTER # TYPE ^; ALTER TABLE @ ALTER # TYPE ^ USING ?; ALTER TABLE @ ALTER # SET DEFAULT ?; ALTER TABLE @ ALTER # DROP DEFAULT;
    ALTER TABLE @ ALTER # ADD GENERATED ALWAYS AS IDENTITY; ALTER TABLE @ ALTER # DROP IDENTITY; ALTER TABLE @ ALTER # SET NOT NULL;
    ALTER TABLE @ RENAME TO @; ALTER TABLE @ RENAME # TO #; ALTER TABLE @ ADD CONSTRAINT @ PRIMARY KEY (#); ALTER TABLE @ ADD CONSTRAINT @ UNIQUE (#) DEFERRABLE;
    ALTER TABLE @ ADD UNIQUE USING INDEX @; ALTER TABLE @ ADD CONSTRAINT @ FOREIGN KEY (#) REFERENCES @ (#) ON DELETE SET DEFAULT; ALTER TABLE @ ADD FOREIGN KEY (#) REFERENCES @ NOT VALID;
    ALTER TABLE @ DROP CONSTRAINT @ CASCADE; ALTER TABLE @ SET SCHEMA other; CREATE SCHEMA other; DROP SCHEMA other CASCADE; COMMENT ON COLUMN @.# IS 'a'; COMMENT ON INDEX @ IS 'a';
    DROP TABLE @ CASCADE; DROP TABLE @, @; DROP VIEW @ CASCADE; DROP MATERIALIZED VIEW @ CASCADE; DROP INDEX @ CASCADE; DROP SEQUENCE @ CASCADE; DROP TYPE @ CASCADE;
    DROP FUNCTION f CASCADE; DROP FUNCTION g; TRUNCATE @ RESTART IDENTITY CASCADE; INSERT INTO @ DEFAULT VALUES; INSERT INTO @ VALUES (1) ON CONFLICT DO NOTHING RETURNING *;
    UPDATE @ SET # = ?; DELETE FROM @; TABLE @; SELECT * FROM g()";
const TYPES: &str = "int; int; int; bigint; text; text; int[]; numeric(3); @; @[]";
const EXPRESSIONS: &str = "1; NULL; #; #; (#).a; # + 1; nextval('@'); nextval(NULL); '@'::regclass::int; NULL::^; f(1); f(#); ROW(1, 2)::^; (?)::^; coalesce(?, ?)";

const READINGS: &str = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef; SELECT pg_get_constraintdef(oid) FROM pg_constraint;
    SELECT pg_get_viewdef(oid), pg_get_indexdef(oid), obj_description(oid) FROM pg_class WHERE oid > 16000;
    SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid > 16000; TABLE pg_depend; TABLE pg_description; TABLE pg_sequences;
    SELECT * FROM information_schema.columns WHERE table_schema = 'public'; TABLE information_schema.sequences; TABLE information_schema.views;
    TABLE information_schema.key_column_usage; TABLE information_schema.view_column_usage; TABLE information_schema.domains";

fn pick<'a>(list: &'a str, random: &mut StdRng) -> &'a str {
    Vec::from_iter(list.split(';')).choose(random).unwrap().trim()
}

/// Runs a transaction, and gives whether it committed.
fn commits(trial: &mut Trial, text: &str) -> bool {
    let Ok(mut all) = statements(text, 0) else { return false };
    all.iter_mut().for_each(|statement| statement.naming.sees_schemas = true);
    let options = RunOptions { budget: Some(2_000_000), ..options(true) };
    let run = trial.database.engine.run(&trial.database.image, &Vec::from_iter(&all), &options);
    let result = run.map(|run| run.result);
    let is_internal = matches!(&result, Ok(Err(error)) if error.state.as_str().starts_with("XX"));
    if is_internal || account::panics() > 0 || matches!(result, Err(Stop::OverLimit(_))) {
        trial.bugs.push(text.into());
    }
    let Ok(Ok(image)) = result else { return false };
    trial.database.image = image;
    true
}

fn literals() -> Vec<String> {
    let quoted =
        VALUES.split('|').map(|value| format!("'{}'", value.strip_prefix("\n    ").unwrap_or(value)));
    quoted.chain(["NULL".into()]).collect()
}

/// The call as a query, and then as a view and a default, which are shown again.
fn try_call(trial: &mut Trial, name: &str, call: &str) {
    let query = match trial.random.random_range(0..3) {
        0 if is_aggregate(name) => {
            format!("SELECT {call} OVER (ROWS 1 PRECEDING) FROM generate_series(1, 3)")
        }
        0 if is_set_function(name) => format!("SELECT * FROM {call} LIMIT 9"),
        _ => format!("SELECT {call} FROM generate_series(1, 2)"),
    };
    commits(trial, &query);
    if trial.random.random_ratio(1, 5) {
        let before = trial.database.image.clone();
        commits(trial, &format!("CREATE VIEW v AS {query}; SELECT pg_get_viewdef('v'::regclass)"));
        commits(
            trial,
            &format!(
                "ALTER TABLE t ALTER b SET DEFAULT ({call})::text; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"
            ),
        );
        trial.database.image = before;
    }
}

fn with_some_objects(test: impl FnOnce(&mut Trial) + Send + 'static) {
    on_a_small_stack(|trial| {
        let objects = "CREATE TABLE t (a serial PRIMARY KEY, b text CHECK (b > '')); CREATE SEQUENCE s; CREATE VIEW a AS TABLE t;
            CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE EXTENSION pgcrypto; CREATE EXTENSION citext";
        objects.split(';').for_each(|object| assert!(commits(trial, object), "{object}"));
        test(trial);
    });
}

#[test]
fn every_function_and_operator_on_extreme_values() {
    with_some_objects(|trial| {
        let mut readable = BTreeMap::new();
        for (name, types) in crate::calls::overloads(false).chain(crate::calls::overloads(true)) {
            for ty in &types {
                readable.entry(ty.oid()).or_insert_with(|| {
                    let cast = literals().into_iter().map(|value| format!("{value}::{ty}"));
                    Vec::from_iter(cast.filter(|value| commits(trial, &format!("SELECT {value}"))))
                });
            }
            for _ in 0..3 * types.len() * setting("HOSTILE_ROUNDS", 1) {
                let value = |ty: &Type| {
                    readable[&ty.oid()].choose(&mut trial.random).map_or("NULL".into(), String::clone)
                };
                let call = crate::calls::spell(&name, &Vec::from_iter(types.iter().map(value)));
                try_call(trial, &name, &call);
            }
        }
    });
}

#[test]
fn every_function_of_the_catalogs_on_any_values() {
    let is_name =
        |word: &&str| word.len() > 2 && word.bytes().all(|it| it.is_ascii_lowercase() || b"_2".contains(&it));
    let names = BTreeSet::from_iter(SOURCES.iter().flat_map(|source| source.split('"')).filter(is_name));
    assert!(names.len() > 150);
    with_some_objects(|trial| {
        let literals = literals();
        for name in names {
            for _ in 0..20 * setting("HOSTILE_ROUNDS", 1) {
                let count = *[0, 1, 1, 1, 2, 2, 2, 3, 3, 4].choose(&mut trial.random).unwrap();
                let value = |_| match trial.random.random_range(0..3) {
                    0 => pick(
                        "NULL; 0; -1; 1; 2147483647; true; 't'::regclass; '{NULL}'; 't'; 'a'",
                        &mut trial.random,
                    )
                    .into(),
                    1 => trial.random.random_range(16384..16400).to_string(),
                    _ => literals.choose(&mut trial.random).unwrap().clone(),
                };
                let call = format!("{name}({})", Vec::from_iter((0..count).map(value)).join(", "));
                try_call(trial, name, &call);
            }
        }
    });
}

fn fill(pattern: &str, random: &mut StdRng) -> String {
    let part = |sign| match sign {
        '@' => pick("p; q; r; s; t", random).into(),
        '#' => pick("a; a; b; c", random).into(),
        '^' => fill(pick(TYPES, random), random),
        '?' => fill(pick(EXPRESSIONS, random), random),
        other => String::from(other),
    };
    pattern.chars().map(part).collect()
}

#[test]
fn any_run_of_definitions_leaves_a_catalog_that_can_be_read() {
    on_a_small_stack(|trial| {
        let blank = trial.database.image.clone();
        for _ in 0..10 * setting("HOSTILE_ROUNDS", 1) {
            let (mut story, earlier_bugs) = (Vec::new(), trial.bugs.len());
            trial.database.image = blank.clone();
            for _ in 0..400 {
                let text = fill(pick(DEFINITIONS, &mut trial.random), &mut trial.random);
                if commits(trial, &text) {
                    story.push(text);
                    READINGS.split(';').for_each(|reading| _ = commits(trial, reading));
                }
                if let Some(bug) = trial.bugs.get_mut(earlier_bugs) {
                    *bug = format!("{}; {bug}", story.join("; "));
                    trial.bugs.truncate(earlier_bugs + 1);
                    break;
                }
            }
        }
    });
}
