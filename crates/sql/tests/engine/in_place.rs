//! An UPDATE in place gives what the general way does.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sql::{RunOptions, Stop};

use crate::support::{Database, attempt, options, show, statements};

const COLUMNS: &str = "id int NOT NULL, gone int, code text NOT NULL, n int NOT NULL CHECK (n < 900), cost amount DEFAULT 7, note varchar(6),
    parent int REFERENCES parents, twice int GENERATED ALWAYS AS (n * 2) STORED, rate float8, tags int[], CHECK (rate < 50 OR n > 0)";
const KEYS: [&str; 4] =
    ["PRIMARY KEY (id)", "PRIMARY KEY (code, id)", "UNIQUE (code)", "PRIMARY KEY (id), UNIQUE (n, id)"];
const ASSIGNMENTS: [&[&str]; 8] = [
    &[
        "n = n + 1",
        "n = n * 100",
        "n = -n",
        "n = nullif(n, 3)",
        "n = 10 / (id - 4)",
        "n = length(note)",
        "n = twice",
    ],
    &["cost = cost - 2.505", "cost = DEFAULT", "cost = CASE WHEN rate > 3 THEN n ELSE cost END"],
    &["note = note || 'x'", "note = code", "note = NULL", "note = (SELECT max(note) FROM t)"],
    &["rate = rate * 3", "rate = 'NaN'", "rate = coalesce(cost, n)", "rate = '-0'"],
    &["tags = tags || n", "tags = '{}'"],
    &["twice = DEFAULT"],
    &["parent = id"],
    &["code = code || n"],
];
const FILTERS: [&str; 7] = ["id = 3", "id = 4", "code = 'c2'", "id = 99", "n > 2", "note < 'o'", "true"];
const RETURNING: [&str; 3] = ["", "RETURNING *", "RETURNING code, n IN (1, 2), twice"];

/// A statement that may follow an unchecked write looks at each row's foreign keys, and so goes the general way.
fn in_either_way(text: &str, generally: bool) -> Vec<sql::Statement> {
    let mut all = statements(text, 0).unwrap();
    all[0].follows_unchecked_write = generally;
    all
}

#[test]
fn both_ways_give_the_same_answers_and_rows() {
    let (mut changed, mut failed) = (0, 0);
    for seed in 0..40 {
        let (mut random, mut database) = (StdRng::seed_from_u64(seed), Database::new());
        let made = database.run(&format!(
            "CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE >= 0); CREATE TABLE parents (id int PRIMARY KEY);
             CREATE TABLE t ({COLUMNS}, {}); ALTER TABLE t DROP gone; CREATE INDEX ON t (n); CREATE INDEX ON t (note) WHERE rate > 2;
             INSERT INTO parents VALUES (1), (3);
             INSERT INTO t (id, code, n, note, parent, rate) SELECT i, 'c' || i, i, 'n' || i, 1, i FROM generate_series(1, 6) i",
            KEYS[seed as usize % KEYS.len()]
        ));
        assert!(made.ends_with("INSERT 0 6"), "{made}");
        for _ in 0..60 {
            let count = random.random_range(1..4);
            let columns = Vec::from_iter(ASSIGNMENTS.choose_multiple(&mut random, count));
            let set = Vec::from_iter(columns.iter().map(|all| *all.choose(&mut random).unwrap())).join(", ");
            let (filter, returning) =
                (FILTERS.choose(&mut random).unwrap(), RETURNING.choose(&mut random).unwrap());
            let text = format!(
                "UPDATE t SET {set} WHERE {filter} {returning}; SELECT * FROM t ORDER BY id; SELECT n FROM t ORDER BY n"
            );
            let [fast, general] = [false, true].map(|generally| {
                attempt(&database.engine, &database.image, &in_either_way(&text, generally), &options(true))
                    .unwrap()
            });
            let lines = |run| std::collections::BTreeSet::from_iter(show(run).lines().map(String::from));
            match (&fast.result, &general.result) {
                // Of several rows that fail, either may be met first.
                (Err(fast), Err(general)) => {
                    assert!(fast == general || !filter.contains('='), "{text}: {fast:?} {general:?}");
                    failed += 1;
                }
                _ => {
                    assert_eq!(lines(&fast), lines(&general), "{text}");
                    changed += fast.answers[0].count;
                    database.image = fast.result.unwrap();
                }
            }
        }
    }
    assert!(changed > 1000 && failed > 200, "{changed} {failed}");
}

#[test]
fn it_does_not_hold_the_rows_that_it_changes() {
    let mut database = Database::new();
    database.run("CREATE TABLE t AS SELECT n, md5(n::text) AS note FROM generate_series(1, 100000) n");
    let mut small: RunOptions = options(true);
    small.limits.statement_memory = Some(8 << 20);
    let run = |generally| {
        attempt(
            &database.engine,
            &database.image,
            &in_either_way("UPDATE t SET n = n + 1", generally),
            &small,
        )
    };
    assert_eq!(show(&run(false).unwrap()), "UPDATE 100000");
    assert!(matches!(run(true), Err(Stop::OverLimit(_))));
}
