//! Random schemas, rows, queries and writes, in rounds of one database each.
//!
//! `ROUNDS=420` makes it over 100,000 statements, and `SEED` picks the first round. `SCRIPT=1` prints each
//! round's requests, which with `ROUNDS=1` is a script for psql.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;

use crate::{
    generator::Generator,
    pair::{Pair, Servers, Verdict, report},
    wire::{Reply, Request},
};

const STATEMENTS_PER_ROUND: usize = 250;

/// What became of the requests, each kind with its count and examples.
type Tally = BTreeMap<String, Vec<String>>;

/// SQL does not say which rows an expression is tried on, so whether a query meets an overflow is up to its plan. These
/// have been read, and are of that kind: the round, how the query begins, and our SQLSTATE and PostgreSQL's. No write
/// belongs here, nor a pair of errors. Other seeds fail on about one such query in 5,000, which must then be read too.
const LEFT_TO_THE_PLAN: [(u64, &str, [&str; 2]); 2] = [
    // The overflow is of constants, in a subquery, and no row of ours needs it.
    (10, "SELECT CASE WHEN r2.ok THEN r2.id ELSE position(r1.t IN r1.t) END AS c1,", ["", "22003"]),
    // It is in the last member of a NOT IN, which PostgreSQL tries first as the cheapest.
    (41, "SELECT justify_interval(r1.span) AS c1, (r1.i / nullif((r1.id + (0 + r1.id", ["", "22003"]),
];

fn kind_of_difference(seed: u64, request: &Request, ours: &Reply, real: &Reply) -> String {
    let is_listed = LEFT_TO_THE_PLAN.iter().any(|(round, start, states)| {
        *round == seed && request.sql.starts_with(start) && *states == [&*ours.state, &*real.state]
    });
    let what = if is_write(request) { "write" } else { "query" };
    match is_listed {
        true => "left to the plan".into(),
        false => format!("DIFFERENT: {} and {} for a {what}", ours.state, real.state),
    }
}

/// Puts each table into a database of its own, with no foreign keys, and all three on the search path.
fn spread(setup: Vec<Request>, seed: u64) -> Vec<Request> {
    let [a, b, c] = ["a", "b", "c"].map(|table| format!("s{seed}_{table}"));
    let mut script = Vec::from_iter(
        [&a, &b, &c].map(|it| format!("DROP SCHEMA IF EXISTS {it} CASCADE; CREATE SCHEMA {it}")),
    );
    for Request { sql, .. } in setup {
        let words = Vec::from_iter(sql.split(' ').take(4));
        match words[..] {
            ["CREATE", "TABLE", table, _] => {
                script.extend([format!("SET search_path = s{seed}_{table}"), sql])
            }
            ["CREATE", "VIEW", ..] => script.extend([format!("SET search_path = {b}"), sql]),
            ["ALTER", ..] => {}
            _ => script.extend([sql]),
        }
        if script.last().is_some_and(|it| it.starts_with("INSERT") || it.starts_with("CREATE VIEW")) {
            script.push(format!("SET search_path = {a}, {b}, {c}"));
        }
    }
    script.iter().map(|sql| Request::parse(sql)).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    OneDatabase,
    ThreeDatabases,
    /// The same, and the last two are shared.
    Shared,
    /// Only queries.
    Fleet,
}

/// Deals each relation's rows out to three databases, and makes its name that of a fleet table over them.
async fn deal_out(Pair { ours, real }: &mut Pair) -> Result<()> {
    let first_cell = |reply: Reply| reply.lines[1].trim_matches('\'').replace("\\", "");
    let own = first_cell(ours.send(&Request::parse("SELECT current_schema")).await?);
    for name in ["0", "1", "2", "fleet"] {
        ours.run(&format!("CREATE DATABASE {own}_{name}")).await?;
    }
    for table in ["a", "b", "c", "v"] {
        let list = "string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)";
        let columns =
            format!("SELECT {list} FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attnum > 0");
        let columns = first_cell(real.send(&Request::parse(&columns)).await?);
        for number in 0..3 {
            let rows = format!("SELECT * FROM {own}.{table} r WHERE length(r::text) % 3 = {number}");
            let share = format!("{own}_{number}.{table}");
            ours.run(&format!("CREATE TABLE {share} ({columns}); INSERT INTO {share} {rows}")).await?;
        }
        let options = format!("SERVER fleet OPTIONS (databases '{own}_?')");
        ours.run(&format!("CREATE FOREIGN TABLE {own}_fleet.{table} ({columns}) {options}")).await?;
    }
    // Agreeing on a moment for each query would take most of the time.
    let now = first_cell(ours.send(&Request::parse("SELECT now()")).await?);
    ours.run(&format!("SET search_path = {own}_fleet; SET bucketbound.as_of = '{now}'")).await
}

async fn round(mut pair: Pair, seed: u64, layout: Layout) -> Result<Vec<(String, String)>> {
    let mut generator = Generator::new(seed);
    let mut outcomes = Vec::new();
    let mut requests = generator.setup();
    if layout == Layout::ThreeDatabases {
        requests = spread(requests, seed);
    } else if layout == Layout::Shared {
        for request in spread(std::mem::take(&mut requests), seed) {
            ensure!(matches!(pair.compare(&request).await?, Verdict::Same(_)), "{}", request.sql);
        }
        for table in ["b", "c"] {
            pair.ours.run(&format!("ALTER DATABASE s{seed}_{table} SET bucketbound.shared = on")).await?;
        }
    } else if layout == Layout::Fleet {
        for request in requests.drain(..) {
            ensure!(matches!(pair.compare(&request).await?, Verdict::Same(_)), "{}", request.sql);
        }
        deal_out(&mut pair).await?;
    }
    while outcomes.len() < STATEMENTS_PER_ROUND {
        requests.iter_mut().for_each(|request| request.without_sources = layout != Layout::OneDatabase);
        let writes = |it: &Request| {
            is_write(it)
                || ["INSERT", "UPDATE", "DELETE", "SAVEPOINT"].iter().any(|verb| it.sql.contains(verb))
        };
        if layout == Layout::Fleet && requests.iter().any(writes) {
            requests.clear();
        }
        for request in &requests {
            if setting("SCRIPT", 0) == 1 {
                println!("{};", request.sql);
            }
            match pair.compare(request).await? {
                Verdict::Same(reply) if reply.state.is_empty() => {
                    outcomes.push(("same answer".into(), String::new()))
                }
                Verdict::Same(reply) => outcomes.push((format!("same error {}", reply.state), String::new())),
                Verdict::Refused(ours) => {
                    let without_names: String = ours.message.split('"').step_by(2).collect();
                    outcomes.push((format!("refused: {without_names}"), request.sql.clone()));
                    pair.roll_back().await?;
                    break;
                }
                Verdict::Different { ours, real } => {
                    let kind = kind_of_difference(seed, request, &ours, &real);
                    outcomes.push((kind, format!("round {seed}: {}", report(request, &ours, &real))));
                    // After a write that only one of them made, all else would differ too.
                    if is_write(request) && (ours.state.is_empty() || real.state.is_empty()) {
                        return Ok(outcomes);
                    }
                    pair.roll_back().await?;
                    break;
                }
            }
        }
        requests = generator.next();
    }
    Ok(outcomes)
}

fn is_write(request: &Request) -> bool {
    !request.sql.starts_with(['S', 'W', '('])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_statements_get_postgres_answers() -> Result<()> {
    compare(Servers::start().await?, 64, Layout::OneDatabase).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_statements_over_three_databases_get_postgres_answers() -> Result<()> {
    compare(Servers::start().await?, 32, Layout::ThreeDatabases).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_statements_over_shared_databases_get_postgres_answers() -> Result<()> {
    compare(Servers::start().await?, 32, Layout::Shared).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_queries_of_fleet_tables_get_postgres_answers() -> Result<()> {
    compare(Servers::start().await?, 16, Layout::Fleet).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_statements_on_heaps_get_postgres_answers() -> Result<()> {
    compare(Servers::with_only_heaps().await?, 32, Layout::OneDatabase).await
}

async fn compare(servers: Servers, rounds: u64, layout: Layout) -> Result<()> {
    let first = setting("SEED", 0);
    let rounds = stream::iter(first..first + setting("ROUNDS", rounds))
        .map(|seed| servers.undisturbed(seed, async move |pair| round(pair, seed, layout).await));
    let mut tally = Tally::new();
    for (kind, example) in rounds.buffer_unordered(32).try_concat().await? {
        tally.entry(kind).or_default().push(example);
    }
    for (kind, examples) in &mut tally {
        println!("{:7} {kind}", examples.len());
        examples.sort_by_key(String::len);
        let shown = if kind.starts_with("refused") { 1 } else { setting("EXAMPLES", 3) as usize };
        for example in examples.iter().filter(|example| !example.is_empty()).take(shown) {
            println!("  {example}");
        }
    }
    let count = |prefix| {
        let kinds = tally.iter().filter(|(kind, _)| kind.starts_with(prefix));
        kinds.map(|(_, examples)| examples.len()).sum::<usize>()
    };
    let total = count("");
    println!("{total} requests");
    assert_eq!(count("DIFFERENT"), 0, "some requests got other answers");
    assert!(count("refused") <= total / 20, "too much was refused");
    assert!(count("same answer") >= total * 3 / 4, "too few requests were valid");
    Ok(())
}
