//! Random schemas, rows, queries and writes, in rounds of one database each.
//!
//! `ROUNDS=420` makes it over 100,000 statements, and `SEED` picks the first round. `SCRIPT=1` prints each
//! round's requests, which with `ROUNDS=1` is a script for psql.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;

use crate::{
    generator::Generator,
    pair::{Servers, Verdict, report},
    wire::{Reply, Request},
};

const STATEMENTS_PER_ROUND: usize = 250;

/// What became of the requests, each kind with its count and examples.
type Tally = BTreeMap<String, Vec<String>>;

/// SQL does not say which rows an expression is tried on, or in what order. So whether a division by
/// zero or the like is met at all, and which of two violations is met first, is up to the plan.
fn depends_on_plan(ours: &Reply, real: &Reply) -> Option<&'static str> {
    let in_expression = |reply: &Reply| reply.state.starts_with("22") || reply.state == "21000";
    let in_row = |reply: &Reply| in_expression(reply) || reply.state.starts_with("23");
    match (ours.state.as_str(), real.state.as_str()) {
        ("", _) if in_expression(real) => Some("plan: only PostgreSQL met an error"),
        (_, "") if in_expression(ours) => Some("plan: only we met an error"),
        _ => (in_row(ours) && in_row(real)).then_some("plan: each met another error first"),
    }
}

async fn round(servers: &Servers, seed: u64) -> Result<Vec<(String, String)>> {
    let mut pair = servers.pair(seed).await?;
    let mut generator = Generator::new(seed);
    let mut outcomes = Vec::new();
    let mut requests = generator.setup();
    while outcomes.len() < STATEMENTS_PER_ROUND {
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
                    let kind = depends_on_plan(&ours, &real)
                        .map_or(format!("DIFFERENT: {} and {}", ours.state, real.state), str::to_owned);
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
    let servers = Servers::start().await?;
    let first = setting("SEED", 0);
    let rounds = stream::iter(first..first + setting("ROUNDS", 64)).map(|seed| round(&servers, seed));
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
    assert!(count("plan") <= total / 100, "too many errors differ to blame the plans");
    assert!(count("refused") <= total / 20, "too much was refused");
    assert!(count("same answer") >= total * 3 / 4, "too few requests were valid");
    Ok(())
}
