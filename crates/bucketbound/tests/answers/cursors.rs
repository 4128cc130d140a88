//! Random moves of cursors over many windows of rows, with PostgreSQL as the model.

use anyhow::Result;
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::pair::Servers;

const QUERIES: [&str; 5] = [
    "SELECT id, repeat(memo, 40) FROM t ORDER BY id",
    "SELECT id, repeat(memo, 40) FROM t ORDER BY memo",
    "SELECT n, repeat('x', 1000) FROM generate_series(1, 1500) n",
    // Its rows end exactly where its first window does.
    "SELECT repeat('x', 1016) FROM t LIMIT 64",
    "SELECT id FROM t ORDER BY id LIMIT 3",
];

fn script(random: &mut StdRng) -> Vec<String> {
    let (query, scrolls, holds) = (QUERIES.choose(random).unwrap(), random.random(), random.random());
    let [scroll, hold] = [if scrolls { "SCROLL" } else { "NO SCROLL" }, if holds { "WITH HOLD" } else { "" }];
    let mut script = vec![
        format!("COPY ({query}) TO STDOUT"),
        format!("BEGIN; DECLARE c {scroll} CURSOR {hold} FOR {query}"),
    ];
    let motions =
        ["#", "#", "#", "RELATIVE #", "ALL", "BACKWARD #", "BACKWARD ALL", "ABSOLUTE #", "ABSOLUTE -#", "0"];
    for turn in 0..14 {
        let count = *[1, 50, 64, 300, 1100].choose(random).unwrap() + random.random_range(0..2);
        let motion =
            motions[..if scrolls { 10 } else { 5 }].choose(random).unwrap().replace('#', &count.to_string());
        let [verb, rest] =
            [["FETCH", "MOVE"], ["", "; FETCH c"]].map(|choices| *choices.choose(random).unwrap());
        script.push(match turn {
            3 => "UPDATE t SET memo = md5(memo)".into(),
            6 if holds => "COMMIT".into(),
            _ => format!("{verb} {motion} FROM c{rest}"),
        });
    }
    script.push("CLOSE c; ROLLBACK".into());
    script
}

#[tokio::test]
async fn cursors_over_many_rows_move_as_in_postgres() -> Result<()> {
    let (servers, first) = (Servers::start().await?, setting("SEED", 0));
    let mut pair = servers.in_new_databases(0).await?;
    let create = "CREATE TABLE t (id int PRIMARY KEY, memo text); \
                  INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 2000) n";
    pair.compare_script(first, &[create.into()]).await?;
    for seed in first..first + setting("ROUNDS", 25) {
        pair.compare_script(seed, &script(&mut StdRng::seed_from_u64(seed))).await?;
    }
    Ok(())
}
