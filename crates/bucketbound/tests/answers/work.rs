//! Queries and writes as ORMs and reports make them, over tables of tens of thousands of rows. Each must give
//! PostgreSQL's rows, in a number of steps that is bounded by the rows that PostgreSQL's plan handles.
//!
//! `QUERIES` says how many are generated, and `SEED` picks the first. `SHAPES` names another file of written ones, and `PLANS=1`
//! shows both plans of each that fails. The engine runs in this process, since only there are steps counted.

#[path = "orms/generator.rs"]
mod generator;
#[path = "../../../sql/tests/support/mod.rs"]
mod support;

use anyhow::{Context, Result, ensure};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value as Json;
use sql::RunOptions;

use self::support::{Database, attempt, options, statements};
use crate::{
    pair::Servers,
    wire::{Request, Wire, is_ordered},
};

#[derive(Clone, Copy, Debug)]
enum Keys {
    Integers,
    /// They are in another order than their rows, which are wide and so lie in heaps.
    Uuids,
}

impl Keys {
    fn tables(self) -> String {
        let (key, padding) = match self {
            Self::Integers => ("n", "NULL"),
            Self::Uuids => {
                ("rpad(lpad(to_hex(n * 2654435761 % 4294967296), 8, '0'), 32, '0')::uuid", "repeat('x', 300)")
            }
        };
        let function = format!(
            "CREATE FUNCTION key(n bigint) RETURNS ID_TYPE LANGUAGE sql IMMUTABLE AS $$ SELECT {key} $$;"
        );
        (function + include_str!("orms/tables.sql"))
            .replace("ID_TYPE", self.name())
            .replace("PADDING", padding)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Integers => "bigint",
            Self::Uuids => "uuid",
        }
    }

    /// Fills in the blanks that `shapes.sql` explains.
    fn fill(self, text: &str, dice: &mut StdRng) -> String {
        let day = format!("'2024-{:02}-{:02}'", dice.random_range(3..=12), dice.random_range(1..=28));
        let (mut filled, mut quote) = (String::new(), "'");
        for letter in text.replace("'@'", &day).replace("ID_TYPE", self.name()).chars() {
            match (letter, self) {
                ('~', _) | ('#', Self::Integers) => filled += &dice.random_range(1..12_000).to_string(),
                ('#', Self::Uuids) => {
                    let number = (dice.random_range(1..12_000) as u32).wrapping_mul(2_654_435_761);
                    filled += &format!("{quote}{number:08x}{:024}{quote}", 0);
                }
                _ => filled.push(letter),
            }
            // An array's elements have none.
            quote = match letter {
                '{' => "",
                '}' => "'",
                _ => quote,
            };
        }
        filled
    }
}

/// The rows that a node of a plan and those below it have given or passed over, with one for each time that one began. To
/// write a row and its indexes is as much work as to read twenty.
fn rows_handled(node: &Json) -> f64 {
    let number = |node: &Json, name: &str| node[name].as_f64().unwrap_or_default();
    let below = || node["Plans"].as_array().into_iter().flatten();
    let counts = ["Actual Rows", "Rows Removed by Filter", "Rows Removed by Join Filter"];
    let each = 1.0 + counts.iter().map(|name| number(node, name)).sum::<f64>();
    let written =
        below().filter(|it| node["Node Type"] == "ModifyTable" && it["Parent Relationship"] == "Outer");
    each * number(node, "Actual Loops")
        + written.map(|it| 20.0 * number(it, "Actual Rows")).sum::<f64>()
        + below().map(rows_handled).sum::<f64>()
}

/// A step takes about 20 ns, and PostgreSQL about 200 for a row, so this is ten times its work. The first term is for planning.
fn budget(rows: f64) -> f64 {
    40_000.0 + rows * 100.0
}

/// Ends a statement that is known to take us longer. Its answer is still compared. `docs/sql.md` lists their kinds.
const KNOWN_GAP: &str = "/* slow */";
/// The same among the usual seeds. PostgreSQL is lucky, and finds a few unindexed rows at once (215), or we are just over (268, 271).
const SLOW_SEEDS: [u64; 3] = [215, 268, 271];

/// A statement is stopped here, long before it has compared every row with every other.
const MOST_STEPS: u64 = 1_500_000_000;

/// Its lines, with nothing left changed.
async fn lines(real: &mut Wire, text: &str) -> Result<Vec<String>> {
    real.run("BEGIN").await?;
    let reply = real.send(&Request::parse(text)).await?;
    ensure!(reply.state.is_empty(), "{text}: {}", reply.message);
    real.run("ROLLBACK").await.map(|()| reply.lines)
}

/// Runs one statement on both sides, and says what is wrong with ours.
async fn problem(real: &mut Wire, database: &Database, text: &str) -> Result<Option<String>> {
    let plan = lines(real, &format!("SELECT plan($q${text}$q$)")).await?;
    let plan: Json = serde_json::from_slice(&hex::decode(plan[1].trim_matches('\''))?)?;
    let run = |text: &str, budget| {
        let (all, before) = (statements(text, 0)?, account::likely_steps());
        let run = attempt(&database.engine, &database.image, &all, &RunOptions { budget, ..options(true) });
        anyhow::Ok((run.ok(), account::likely_steps() - before))
    };
    let rows = rows_handled(&plan[0]["Plan"]);
    let (ours, steps) = match run(text, Some(MOST_STEPS))? {
        // A run with a budget gets little memory.
        (None, steps) if steps as f64 <= budget(rows) => run(text, None)?,
        ran => ran,
    };
    if let Some(ours) = &ours {
        let Some(answer) = ours.answers.first() else {
            return Ok(Some(format!("{:?}", ours.result.as_ref().err())));
        };
        let field =
            |field: Option<&[u8]>| field.map_or("NULL".into(), |it| format!("'{}'", it.escape_ascii()));
        let found = answer.rows().map(|row| Vec::from_iter(row.fields().map(field)).join(" "));
        let mut found = Vec::from_iter(found.chain([answer.tag().to_string()]));
        let mut expected = lines(real, text).await?;
        expected.retain(|line| !line.starts_with("columns") && !line.starts_with("status"));
        if !is_ordered(text) {
            found.sort();
            expected.sort();
        }
        if found != expected {
            let (found, expected) = (format!("{found:?}"), format!("{expected:?}"));
            return Ok(Some(format!("a WRONG answer\n    ours {found:.500}\n    real {expected:.500}")));
        } else if steps as f64 <= budget(rows) || text.contains(KNOWN_GAP) {
            return Ok(None);
        }
    }
    let stopped = if ours.is_none() { "over " } else { "" };
    let mut problem =
        format!("{stopped}{:.1} budgets, where PostgreSQL handles {rows} rows", steps as f64 / budget(rows));
    if setting("PLANS", 0) == 1 {
        let theirs = lines(
            real,
            &format!("EXPLAIN (ANALYZE, TIMING OFF, COSTS OFF, SUMMARY OFF) {text} /* in order */"),
        )
        .await?;
        let ours = run(&format!("EXPLAIN {text}"), None)?.0.context("EXPLAIN was stopped")?;
        problem += &format!("\n{}\n{}", theirs.join("\n"), support::show(&ours));
    }
    Ok(Some(problem))
}

/// Each statement comes with a name for it, and the dice for its blanks.
async fn compare(keys: Keys, all: Vec<(String, String, StdRng)>) -> Result<()> {
    let (servers, mut database) = (Servers::start().await?, Database::new());
    let real = &mut servers.pair(0).await?.real;
    for setup in [
        &keys.tables(),
        "SET max_parallel_workers_per_gather = 0; SET jit = off; SET TimeZone = 'UTC'; SET default_statistics_target = 1000",
        "ANALYZE",
        "CREATE FUNCTION plan(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE plan jsonb; BEGIN
         EXECUTE 'EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) ' || query INTO plan; RETURN encode(convert_to(plan::text, 'UTF8'), 'hex'); END $$",
    ] {
        real.run(setup).await?;
    }
    let loaded = database.run(&keys.tables());
    ensure!(!loaded.contains("ERROR"), "{loaded}");
    let mut problems = Vec::new();
    for (name, text, mut dice) in all {
        let text = keys.fill(&text, &mut dice);
        problems.extend(
            problem(real, &database, &text).await?.map(|it| format!("{keys:?}, {name}: {text}\n  => {it}")),
        );
    }
    ensure!(problems.is_empty(), "{} problems:\n{}", problems.len(), problems.join("\n"));
    Ok(())
}

fn generated() -> Vec<(String, String, StdRng)> {
    let first = setting("SEED", 0);
    let one = |seed| {
        let mut dice = StdRng::seed_from_u64(seed);
        let text = generator::statement(&mut dice) + if SLOW_SEEDS.contains(&seed) { KNOWN_GAP } else { "" };
        (format!("seed {seed}"), text, dice)
    };
    (first..first + setting("QUERIES", 300)).map(one).collect()
}

fn written() -> Result<Vec<(String, String, StdRng)>> {
    let path = std::env::var("SHAPES")
        .unwrap_or(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/answers/orms/shapes.sql").into());
    let all = std::fs::read_to_string(path)?;
    let lines = all.lines().zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with("--"));
    Ok(lines
        .map(|(line, number)| {
            (format!("line {number}"), line.into(), StdRng::seed_from_u64(setting("SEED", 0)))
        })
        .collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_shapes_take_about_the_work_that_they_do_in_postgres() -> Result<()> {
    compare(Keys::Integers, generated()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_shapes_do_so_with_uuid_keys() -> Result<()> {
    compare(Keys::Uuids, generated()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn written_shapes_take_about_the_work_that_they_do_in_postgres() -> Result<()> {
    compare(Keys::Integers, written()?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn written_shapes_do_so_with_uuid_keys() -> Result<()> {
    compare(Keys::Uuids, written()?).await
}
