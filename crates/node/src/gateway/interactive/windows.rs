//! Asking for more of a query's rows, a [window](sql::window) at a time.
//!
//! The query stays one step, which comes to ask for the furthest window that the client has had. That answer's digest
//! covers all the rows before it, so a transaction keeps nothing more however many it reads.
//!
//! A client cannot ask for a window again, as it can for a transaction. So we do, for as long as a takeover may last.

use front::{Cancel, Routed, Terms};
use host::Instant;
use protocol::{ShardId, Timestamp};
use sql::{Answer, Statement};

use super::Interactive;
use crate::{
    gateway::client::{Client, why_canceled},
    rpc::{
        message::{Reply, Task},
        plan::{Part, Results},
        refusal::{Cause, Refusal},
    },
};

impl Interactive {
    /// The indexes of a query's shard, and of its step there.
    fn find_step(&self, query: u64) -> Option<(usize, usize)> {
        self.touched.iter().enumerate().find_map(|(index, touched)| {
            Some((index, touched.steps.all.iter().position(|step| step.statement.seed == query)?))
        })
    }

    pub(super) async fn read_window(
        &mut self,
        query: u64,
        number: u32,
        cancel: &Cancel,
    ) -> Result<Answer, Refusal> {
        let Some((index, at)) = self.find_step(query) else {
            return self
                .client
                .read_past_window(self.as_past(query).ok_or(Cause::PinLost)?, number, cancel)
                .await;
        };
        let began = self.client.node.shared.host.now();
        loop {
            match self.ask_for_window(index, at, number, cancel).await {
                Err(refusal) => self.client.outwait(refusal, began, cancel).await?,
                answer => return answer,
            }
        }
    }

    async fn ask_for_window(
        &mut self,
        index: usize,
        at: usize,
        number: u32,
        cancel: &Cancel,
    ) -> Result<Answer, Refusal> {
        let (pin, steps) = (self.touched[index].pin, &self.touched[index].steps.all);
        let statement = steps[at].statement.for_window(number);
        let mut part = self.part(index, std::slice::from_ref(&statement));
        part.course.from = if steps[..at].iter().any(|step| step.statement.may_write()) { at } else { 0 };
        let mut reply = self.send_step(index, &part, Task::Window(part.clone().into(), pin), cancel).await?;
        if let Reply::Forgotten = reply {
            part.earlier = self.touched[index].steps.all[..at].to_vec();
            reply = self.send_step(index, &part, Task::Window(part.clone().into(), pin), cancel).await?;
        }
        let Reply::Results(results) = reply else { return Err(Refusal::unexpected(reply)) };
        let (results, steps) = (results.into_inner(), &mut self.touched[index].steps);
        match results.answers.first() {
            // An error tells the client something of the data too.
            None => steps.record(vec![statement], &results, self.savepoints, 0, &Default::default()),
            Some(answer) if steps.all[at].statement.window() < Some(number) => {
                (steps.all[at].statement, steps.all[at].digest) = (statement, answer.digest());
            }
            Some(_) => {}
        }
        only_answer(results)
    }

    pub(super) async fn read_past(
        &mut self,
        moment: Timestamp,
        shard: ShardId,
        statements: Vec<Statement>,
        terms: Terms,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let part = self.client.past_part(shard, statements, terms);
        let results = self.client.read_past(moment, &part, cancel).await?;
        let Part { shard, statements, terms, .. } = &*part;
        for (statement, _) in statements.iter().zip(&results.answers).filter(|(_, it)| it.has_more()) {
            let index = self.touch(shard);
            self.touched[index].terms.tenant.clone_from(&terms.tenant);
            self.make_room(index, std::slice::from_ref(statement))?;
            let (database, statement, terms) = (shard.0.clone(), statement.clone(), terms.clone());
            self.past_queries.push(Routed { database, statement, terms });
        }
        Ok(results)
    }

    /// The same query, as of the moment that it has been reading.
    pub(super) fn as_past(&self, query: u64) -> Option<Routed> {
        let Some((index, at)) = self.find_step(query) else {
            return self.past_queries.iter().find(|it| it.statement.seed == query).cloned();
        };
        let touched = &self.touched[index];
        let moment = touched
            .anchor?
            .moment
            .filter(|_| touched.steps.all[..at].iter().all(|it| !it.statement.may_write()))?;
        let terms = Terms { as_of: Some(moment.micros()), ..touched.terms.clone() };
        Some(Routed {
            database: touched.shard.0.clone(),
            statement: touched.steps.all[at].statement.clone(),
            terms,
        })
    }
}

impl Client {
    /// The moment was in range for the first window. If it is that of the database's last change, it may be of any age.
    pub async fn read_past_window(
        &self,
        query: Routed,
        number: u32,
        cancel: &Cancel,
    ) -> Result<Answer, Refusal> {
        let Routed { database, statement, terms } = query;
        let (moment, statements) =
            (Timestamp::from_micros(terms.as_of.ok_or(Cause::PinLost)?), vec![statement.for_window(number)]);
        let part = self.past_part(ShardId(database), statements, terms);
        let began = self.node.shared.host.now();
        loop {
            match self.ask_cancellably(&part, Task::ReadPast(part.clone(), moment), cancel).await {
                Ok(Reply::Results(results)) => return only_answer(results.into_inner()),
                Ok(reply) => return Err(Refusal::unexpected(reply)),
                Err(refusal) => self.outwait(refusal, began, cancel).await?,
            }
        }
    }

    /// Pauses before a window is asked for again, or else gives the refusal back.
    async fn outwait(&self, refusal: Refusal, began: Instant, cancel: &Cancel) -> Result<(), Refusal> {
        use Cause::{BucketSlow, Fenced, Lost, Moving, Silent, Unreachable};
        let host = &self.node.shared.host;
        let may_pass =
            matches!(refusal, Refusal::Retry(Unreachable | Silent | Lost | Fenced | Moving | BucketSlow, _));
        if !may_pass || host.now() - began > crate::times::LONGEST_OUTAGE {
            return Err(refusal);
        }
        host.timeout(host::TICK, cancel.wait()).await.map_or(Ok(()), |_| Err(why_canceled(cancel)))
    }
}

fn only_answer(mut results: Results) -> Result<Answer, Refusal> {
    results.error.map_or(Ok(()), Err)?;
    results.answers.pop().ok_or(Cause::Lost.into())
}
