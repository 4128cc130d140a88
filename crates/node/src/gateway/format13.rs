//! In format 13, a run that needs more of its session fails with an error, where now it is [stopped](Refusal::Asks).

use protocol::ShardId;
use values::Question;

use crate::rpc::{
    message::{Reply, Task},
    refusal::Refusal,
};

/// Turns that error into the refusal. Such a run has kept a `setval`, so no session sends one again.
pub fn unless_asking(reply: Reply, shard: &ShardId, task: &Task) -> Result<Reply, Refusal> {
    let asked = match &reply {
        Reply::Results(results) | Reply::Anchored(results, _) => {
            results.error().and_then(|(answered, error)| Some((answered, error.question()?.clone())))
        }
        Reply::Described(described) => {
            described.error().and_then(sql::format13::question_in).map(|it| (0, it))
        }
        _ => None,
    };
    let Some((answered, question)) = asked else { return Ok(reply) };
    let asker = match task {
        // A deferred trigger comes after the last statement, and could be any part's.
        Task::Coordinate(plan) => match plan.order.get(answered) {
            Some(&part) => &plan.parts[part].shard,
            None => {
                plan.parts.iter().map(|it| &it.shard).find(|it| it.0 == question.database).unwrap_or(shard)
            }
        },
        _ => shard,
    };
    Err(Refusal::Asks(Box::new(Question { database: asker.0.clone(), ..question })))
}
