//! Volatile calls in every position of a statement, from `generator/volatile.txt`. Each must be evaluated as
//! often as PostgreSQL evaluates it. And triggers that must see what they see there, from `generator/sights.txt`.
//! `ROUNDS` and `SEED` are as for the other generated tests.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;

use crate::{
    generator::Rules,
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

const STEPS_PER_ROUND: usize = 100;

enum Outcome {
    Same,
    Refused(String),
    Different(String),
}

async fn round(mut pair: Pair, grammar: &str, seed: u64) -> Result<Vec<Outcome>> {
    let mut rules = Rules::new(grammar, seed);
    for sql in rules.draw("setup") {
        pair.ours.run(&sql).await?;
        pair.real.run(&sql).await?;
    }
    let mut outcomes = Vec::new();
    for _ in 0..STEPS_PER_ROUND {
        let request = Request::parse(&rules.draw("step").join("; "));
        outcomes.push(match pair.compare(&request).await? {
            Verdict::Same(reply) if reply.state.is_empty() => Outcome::Same,
            Verdict::Same(reply) => {
                Outcome::Different(format!("invalid: {}: {}", request.sql, reply.message))
            }
            Verdict::Refused(ours) => Outcome::Refused(ours.message),
            Verdict::Different { ours, real } => Outcome::Different(report(&request, &ours, &real)),
        });
    }
    Ok(outcomes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn volatile_calls_are_evaluated_as_often_as_in_postgres() -> Result<()> {
    compare(include_str!("generator/volatile.txt"), 32, 50).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn triggers_see_as_much_of_their_statement_as_in_postgres() -> Result<()> {
    compare(include_str!("generator/sights.txt"), 12, 6).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_subquery_has_effects_for_the_same_rows_as_in_postgres() -> Result<()> {
    compare(include_str!("generator/inlets.txt"), 12, 10).await
}

/// One step in `steps_per_refusal` may be refused.
async fn compare(grammar: &'static str, rounds: u64, steps_per_refusal: usize) -> Result<()> {
    let (servers, first) = (Servers::start().await?, setting("SEED", 0));
    let rounds = stream::iter(first..first + setting("ROUNDS", rounds))
        .map(|seed| servers.undisturbed(seed, async move |pair| round(pair, grammar, seed).await));
    let outcomes = rounds.buffer_unordered(16).try_concat().await?;
    let (total, mut refused, mut different) = (outcomes.len(), Vec::new(), Vec::new());
    for outcome in outcomes {
        match outcome {
            Outcome::Same => {}
            Outcome::Refused(message) => refused.push(message),
            Outcome::Different(report) => different.push(report),
        }
    }
    refused.sort();
    refused.chunk_by(PartialEq::eq).for_each(|same| println!("{:7} refused: {}", same.len(), same[0]));
    different.sort_by_key(String::len);
    let count = different.len();
    different.dedup();
    different.iter().take(setting("EXAMPLES", 10) as usize).for_each(|report| println!("{report}"));
    println!("{total} steps, {} refused, {count} different", refused.len());
    assert!(different.is_empty(), "some steps got other answers");
    assert!(refused.len() <= total / steps_per_refusal, "too much was refused");
    Ok(())
}
