//! Random transactions with nested savepoints, sent whole or cut into random pieces, with PostgreSQL as the model.
//! `ROUNDS` and `SEED` are as for the other generated tests.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::pair::{Pair, Servers};

/// `@` qualifies a name, and `#` is a small number.
const TABLES: &str = "CREATE TABLE @t (id int PRIMARY KEY, n int8); CREATE SEQUENCE @s; \
    CREATE TABLE @child (id int REFERENCES @t DEFERRABLE INITIALLY DEFERRED)";
const ROWS: &[&str] = &[
    "INSERT INTO @t VALUES (#, 0) ON CONFLICT DO NOTHING",
    "UPDATE @t SET n = n + #",
    "DELETE FROM @t WHERE id = # RETURNING n",
    "SELECT * FROM @t ORDER BY id",
];
/// None fails, since a whole transaction that fails under a savepoint draws twice.
const DRAWS: &[&str] = &[
    "SELECT nextval('s')",
    "UPDATE t SET n = nextval('s') WHERE id = #",
    "UPDATE t SET n = currval('s') WHERE id > #",
    "SELECT currval('s'), lastval()",
];
const RISKS: &[&str] = &[
    "INSERT INTO @t VALUES (#, 1)",
    "INSERT INTO @child VALUES (#)",
    "DELETE FROM @child",
    "CREATE TABLE IF NOT EXISTS @extra AS SELECT * FROM @t",
    "SELECT sum(n) FROM @extra",
    "DROP TABLE IF EXISTS @extra",
    "ALTER TABLE @t ALTER n SET DEFAULT #",
    "INSERT INTO @t (id) VALUES (1#)",
];

/// As queries. Half of the transactions are one query.
fn transaction(random: &mut StdRng, more: &[&str], qualifiers: &[&str]) -> Vec<String> {
    let (mut queries, mut depth) = (vec![String::from("BEGIN")], 0);
    let cuts = *[0.0, 0.0, 0.3, 1.0].choose(random).expect("there are choices");
    for left in (0..random.random_range(2..24)).rev() {
        let statement = match random.random_range(0..10) {
            _ if left == 0 => if random.random_ratio(1, 5) { "ROLLBACK" } else { "COMMIT" }.into(),
            0 | 1 => {
                depth += 1;
                format!("SAVEPOINT s{depth}")
            }
            2 | 3 if depth > 0 => {
                depth = random.random_range(1..=depth);
                format!("ROLLBACK TO s{depth}")
            }
            4 if depth > 0 => {
                depth = random.random_range(0..depth);
                format!("RELEASE s{}", depth + 1)
            }
            kind => (if kind < 8 { ROWS } else { more }.choose(random).expect("there are choices"))
                .replace('@', qualifiers.choose(random).expect("there are choices"))
                .replace('#', &random.random_range(1..7).to_string()),
        };
        match queries.last_mut().filter(|_| !random.random_bool(cuts)) {
            Some(query) => *query += &format!("; {statement}"),
            None => queries.push(statement),
        }
    }
    queries.push("ROLLBACK".into());
    queries.extend(qualifiers.iter().map(|it| format!("SELECT * FROM {it}t ORDER BY id")));
    queries
}

async fn round(mut pair: Pair, seed: u64, set_up: &str, more: &[&str], qualifiers: &[&str]) -> Result<()> {
    let (random, mut script) =
        (&mut StdRng::seed_from_u64(seed), vec![TABLES.replace('@', ""), set_up.into()]);
    script.extend((0..12).flat_map(|_| transaction(random, more, qualifiers)));
    pair.compare_script(seed, &script).await
}

async fn play(round: impl AsyncFn(&Servers, u64) -> Result<()>) -> Result<()> {
    let (servers, first) = (Servers::start().await?, setting("SEED", 0));
    let rounds = stream::iter(first..first + setting("ROUNDS", 48)).map(|seed| round(&servers, seed));
    rounds.buffer_unordered(16).try_collect().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn savepoints_undo_rows_definitions_and_errors_across_databases() -> Result<()> {
    play(async |servers, seed| {
        let far = format!("far{seed}.");
        let set_up = format!(
            "DROP SCHEMA IF EXISTS far{seed} CASCADE; CREATE SCHEMA far{seed}; {}",
            TABLES.replace('@', &far)
        );
        servers.undisturbed(seed, async |pair| round(pair, seed, &set_up, RISKS, &["", &far]).await).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn savepoints_undo_no_draw_and_currval_follows_each() -> Result<()> {
    play(async |servers, seed| {
        round(servers.in_new_databases(seed).await?, seed, DRAWS[0], DRAWS, &[""]).await
    })
    .await
}
