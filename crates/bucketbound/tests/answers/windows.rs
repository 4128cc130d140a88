//! Each kind of aggregate, over each kind of frame, with filters that reject random rows.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pair::Servers;

const AGGREGATES: [&str; 9] = [
    "count(*)",
    "count(1)",
    "sum(cents)",
    "sum(2)",
    "min(cents)",
    "avg(cents::numeric)",
    "array_agg(cents)",
    "string_agg(n::text, ',')",
    "json_agg(cents)",
];
const BOUNDS: [&str; 7] = [
    "UNBOUNDED PRECEDING",
    "3 PRECEDING",
    "1 PRECEDING",
    "CURRENT ROW",
    "1 FOLLOWING",
    "3 FOLLOWING",
    "UNBOUNDED FOLLOWING",
];

fn script(seed: u64) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut pick = |all: &[&'static str]| all[random.random_range(0..all.len())];
    let rows = Vec::from_iter((0..14).map(|n| {
        format!(
            "({n}, {}, {}, {})",
            pick(&["1", "2"]),
            pick(&["NULL", "5", "70", "-3"]),
            pick(&["true", "false", "NULL"])
        )
    }));
    let table = "CREATE TABLE t (n int PRIMARY KEY, part int, cents int, due boolean)";
    let mut script = vec![format!("{table}; INSERT INTO t VALUES {}", rows.join(", "))];
    let calls = AGGREGATES.map(|it| format!("{it} FILTER (WHERE due) OVER w")).join(", ");
    for units in ["ROWS", "RANGE", "GROUPS"] {
        for (at, start) in BOUNDS[..BOUNDS.len() - 1].iter().enumerate() {
            script.extend(BOUNDS[at.max(1)..].iter().map(|end| {
                let window = format!("PARTITION BY part ORDER BY n {units} BETWEEN {start} AND {end}");
                format!("SELECT n, {calls} FROM t WINDOW w AS ({window}) ORDER BY n")
            }));
        }
    }
    script
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filtered_windows_give_the_values_that_postgres_gives() -> Result<()> {
    let (servers, first) = (Servers::start().await?, setting("SEED", 0));
    let rounds = stream::iter(first..first + setting("ROUNDS", 8)).map(|seed| {
        servers.undisturbed(seed, async move |mut pair| pair.compare_script(seed, &script(seed)).await)
    });
    rounds.buffer_unordered(8).try_collect().await
}
