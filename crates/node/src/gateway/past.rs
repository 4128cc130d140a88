//! Statements that are sent as of a past moment.
//!
//! Such an answer is true for ever, so it is no part of its client's transaction: it needs no pin, joins no snapshot,
//! and is not compared at COMMIT. Each statement simply goes to its shard's [owner](crate::txn::past).

use std::{collections::BTreeSet, sync::Arc};

use front::{Cancel, Terms};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{ShardId, Timestamp};
use sql::{ALWAYS_THERE, Statement};

use super::client::{Client, new_part};
use crate::rpc::{
    message::{Reply, Survey, Task, existing},
    plan::{Part, Results},
    refusal::Refusal,
};

/// Most are answered from memory, and the rest take a few bucket requests each.
const QUESTIONS_AT_ONCE: usize = 512;

/// The moment that a statement reads, unless it is the present.
pub fn moment_of(terms: &Terms) -> Option<Timestamp> {
    terms.as_of.map(Timestamp::from_micros)
}

impl Client {
    /// Refuses a moment that is too old, or in the future.
    pub async fn check_moment(&self, moment: Timestamp, cancel: &Cancel) -> Result<(), Refusal> {
        if self.is_at_standby() {
            Box::pin(self.await_applied(moment, cancel)).await?;
        }
        let incarnation = self.node.current();
        incarnation.health.unless_canceled(cancel, incarnation.timekeeper.check(moment)).await
    }

    /// From now on, a name that is found in no directory had no database at `moment`, and never will have had.
    pub async fn fix_names(&self, moment: Timestamp, cancel: &Cancel) -> Result<(), Refusal> {
        let (incarnation, retention) = (self.node.current(), &self.node.shared.retention);
        let fix = incarnation.timekeeper.consult(retention.fix_names(moment));
        incarnation.health.unless_canceled(cancel, fix).await
    }

    /// Like [`Client::ask`], for a task about `moment`. [`Refusal::NoSuchShard`] is then true of that moment.
    pub async fn ask_as_of(
        &self,
        moment: Timestamp,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        self.check_moment(moment, cancel).await?;
        let names_are_fixed = self.node.shared.retention.known().fixed >= moment;
        match self.ask(shard, task.clone(), creates, cancel).await {
            Err(Refusal::NoSuchShard(_)) if !names_are_fixed => {
                self.fix_names(moment, cancel).await?;
                self.ask(shard, task, creates, cancel).await
            }
            reply => reply,
        }
    }

    /// An owner may keep its query waiting for as long as our client's connection lasts.
    pub fn past_part(&self, shard: ShardId, statements: Vec<Statement>, terms: Terms) -> Arc<Part> {
        let part = Part { statements, terms, ..new_part(shard) };
        let claim = || self.claim.get_or_init(|| self.node.shared.claims.open(self.token()));
        Arc::new(Part { claim: part.window().map(|_| claim().of(self.node.current_id())), ..part })
    }

    pub async fn read_past(
        &self,
        moment: Timestamp,
        part: &Arc<Part>,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let ask = |creates| {
            self.ask_as_of(moment, &part.shard, Task::ReadPast(part.clone(), moment), creates, cancel)
        };
        let reply = match ask(part.creates).await {
            Err(Refusal::NoSuchShard(_)) => match self.refusal_of_absent(part) {
                Some(error) => return Ok(Results { error: Some(error), ..Results::default() }),
                // The statement does not mind, and only an owner may answer it.
                None => ask(true).await?,
            },
            reply => reply?,
        };
        let Reply::Results(results) = reply else { return Err(Refusal::unexpected(reply)) };
        Ok(results.into_inner())
    }

    /// Which of these databases existed at `moment`, or with `None` which did at all.
    pub async fn existed(
        &self,
        moment: Timestamp,
        among: Option<BTreeSet<ShardId>>,
        cancel: &Cancel,
    ) -> Result<Vec<ShardId>, Refusal> {
        self.check_moment(moment, cancel).await?;
        let mut names = match among {
            Some(among) => among,
            None => {
                self.fix_names(moment, cancel).await?;
                let always = ShardId(ALWAYS_THERE.into());
                let mut found =
                    existing(self.list_all(|_, _| Survey::At(moment), cancel).await?.into_listed());
                found.remove(&always);
                return Ok(found.into_iter().chain([always]).collect());
            }
        };
        let always = names.take(&ShardId(ALWAYS_THERE.into()));
        let existed = |shard: ShardId| async move {
            match self.ask_as_of(moment, &shard, Task::Existed(moment), false, cancel).await {
                Ok(Reply::Exists(existence)) => Ok(existence.into_inner().exists.then_some(shard)),
                Ok(reply) => Err(Refusal::unexpected(reply)),
                Err(Refusal::NoSuchShard(_)) => Ok(None),
                Err(refusal) if refusal.is_damage() => Ok(Some(shard)),
                Err(refusal) => Err(refusal),
            }
        };
        let found: Vec<_> =
            stream::iter(names).map(existed).buffered(QUESTIONS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().chain(always).collect())
    }
}
