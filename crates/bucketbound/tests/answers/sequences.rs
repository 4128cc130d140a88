//! Random work on sequences, in transactions that end in every way, with PostgreSQL as the model. Every
//! value must be the very one that it gives. `ROUNDS` and `SEED` are as for the other generated tests.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::pair::{Pair, Servers};

const SET_UP: &str = "CREATE SEQUENCE a; CREATE SEQUENCE b MAXVALUE 9 CYCLE; CREATE TABLE t (id serial PRIMARY KEY, n int CHECK (n > 0))";

/// `@` is a sequence, and `#` a small number.
const USES: &[&str] = &[
    "SELECT nextval('@')",
    "SELECT nextval('@')",
    "SELECT nextval('@') FROM generate_series(1, #)",
    "SELECT setval('@', #)",
    "SELECT setval('@', #, false)",
    "SELECT setval('@', n) FROM generate_series(1, #) n",
    "SELECT nextval('@'), setval('@', #), nextval('@')",
    "SELECT setval('@', nextval('@') + #)",
    "SELECT 1 / (nextval('@') * 0)",
    "INSERT INTO t (n) VALUES (#) RETURNING id",
    "INSERT INTO t (n) VALUES (#)",
    "INSERT INTO t (n) VALUES (-#)",
    "SELECT setval('t_id_seq', max(id)) FROM t",
];
const DEFINITIONS: &[&str] = &[
    "CREATE SEQUENCE IF NOT EXISTS @ START #",
    "CREATE SEQUENCE IF NOT EXISTS @ MAXVALUE 1# CYCLE",
    "DROP SEQUENCE IF EXISTS c",
    "ALTER SEQUENCE @ RESTART",
    "ALTER SEQUENCE @ RESTART WITH #",
    "ALTER SEQUENCE @ INCREMENT 1#",
    "ALTER TABLE IF EXISTS c RENAME TO d",
    "ALTER TABLE IF EXISTS d RENAME TO c",
    "TRUNCATE t RESTART IDENTITY",
    "TRUNCATE t",
];

struct Generator(StdRng);

impl Generator {
    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.0).expect("there are choices")
    }

    fn statement(&mut self) -> String {
        let choices = if self.0.random_ratio(1, 4) { DEFINITIONS } else { USES };
        let (form, sequence) = (self.pick(choices), self.pick(&["a", "a", "b", "c", "t_id_seq"]));
        // PostgreSQL begins a new life of the counter even if the increment stays, which only leaves us a gap.
        let number = match form.contains("INCREMENT") {
            true => self.0.random_range(0..1_000_000),
            false => self.0.random_range(1..10),
        };
        form.replace('@', sequence).replace('#', &number.to_string())
    }

    fn several(&mut self) -> String {
        Vec::from_iter((0..self.0.random_range(1..4)).map(|_| self.statement())).join("; ")
    }

    /// As queries. No savepoint arrives with the transaction's end, where an error would leave a gap.
    fn transaction(&mut self) -> Vec<String> {
        let end = self.pick(&["COMMIT", "ROLLBACK"]);
        match self.0.random_range(0..4) {
            0 => vec![self.several()],
            1 => vec![format!("BEGIN; {}; {end}", self.several()), "ROLLBACK".into()],
            _ => {
                let mut queries = vec!["BEGIN".into(), self.several(), "SAVEPOINT s".into()];
                for _ in 0..self.0.random_range(1..6) {
                    queries.extend([
                        self.several(),
                        self.pick(&["SAVEPOINT s", "ROLLBACK TO s", "ROLLBACK TO s"]).into(),
                    ]);
                }
                queries.extend(match self.0.random_ratio(1, 2) {
                    true => [self.statement(), end.into()],
                    false => [format!("RELEASE s; {end}"), "ROLLBACK".into()],
                });
                queries
            }
        }
    }
}

async fn round(mut pair: Pair, seed: u64) -> Result<()> {
    let mut generator = Generator(StdRng::seed_from_u64(seed));
    let mut script = vec![SET_UP.to_owned()];
    script.extend((0..12).flat_map(|_| generator.transaction()));
    pair.compare_script(seed, &script).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sequences_give_the_values_that_postgres_gives() -> Result<()> {
    let (servers, first) = (Servers::start().await?, setting("SEED", 0));
    let rounds = stream::iter(first..first + setting("ROUNDS", 100))
        .map(|seed| servers.undisturbed(seed, async move |pair| round(pair, seed).await));
    rounds.buffer_unordered(16).try_collect().await
}
