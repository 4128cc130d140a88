//! A transaction on one shard, from its lock to its answer.
//!
//! No lock is held across a bucket request, and no answer leaves before the version that it came
//! from is settled and confirmed. Errors and "0 rows" wait like rows do: a retried payment that
//! hits a duplicate key concludes that it has been paid.

use std::sync::Arc;

use front::Cancel;
use host::Host;
use protocol::{Log, Ticket};

use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        message::{Existence, Patience, Reply},
        plan::{Goal, Part, Results},
        refusal::Refusal,
    },
    shard::{
        backpressure::Backpressure,
        run::{Change, Effort, Runner},
        state::Shard,
        turns::Turns,
        write::Writer,
    },
    shared::Context,
};

/// Runs transactions that touch one of our shards and no other.
pub struct LocalTransactions {
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    turns: Arc<Turns>,
    runner: Arc<Runner>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
}

impl LocalTransactions {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        turns: &Arc<Turns>,
        runner: &Arc<Runner>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            turns: turns.clone(),
            runner: runner.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
        })
    }

    /// A transaction on one shard: lock, run, append, release, and only then wait for the bucket.
    pub async fn run_alone(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: Arc<Part>,
        goal: Goal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (ticket, appended, results) = if part.may_write() {
            self.health.unless_canceled(cancel, self.write(shard, &part, goal)).await?
        } else {
            let tip = shard.newest_durable(self.host.now())?;
            // Asked for now, the confirmation travels while we fetch any pages that are missing.
            let (ticket, mut effort) = (self.prover.ticket(&tip, part.terms.reads), Effort::default());
            let run = self.runner.run_unlocked(shard, &tip.state, &part, goal, &mut effort);
            let ran = self.health.unless_canceled(cancel, run).await?;
            (ticket, false, ran.results)
        };
        drop(self.turns.finish_turn(&part, goal));
        // Freed now, its memory is reused while still in the processor's cache.
        drop(part);
        let proof = match !appended && ticket.gate.is_deferred() {
            // Another's upload can take minutes, and a read has nothing to be in doubt about.
            true => Box::pin(self.health.unless_canceled(cancel, self.prover.settle(ticket, false))).await?,
            false => self.prover.settle(ticket, appended).await?,
        };
        if appended {
            shard.advance();
        }
        Ok(Reply::Results(proof.covers(results)))
    }

    /// Also says whether it appended a commit. It appends only after its last await.
    async fn write(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        goal: Goal,
    ) -> Result<(Ticket, bool, Results), Refusal> {
        // What it sends is our first guess at what it will write.
        let mut expected_bytes = part.size_in_bytes();
        loop {
            let admitted = self.backpressure.admit_write(shard, expected_bytes).await?;
            let (_lock, tip, ran) =
                match self.runner.run_locked(shard, part, goal, Patience::Free, None).await {
                    Err(Refusal::Cold) => {
                        drop(admitted);
                        Box::pin(shard.await_write_rate(&self.host, part)).await?;
                        continue;
                    }
                    ran => ran?,
                };
            let commits = goal == Goal::Commit && ran.image.is_some();
            let change = match commits {
                true => ran.change(&tip.state),
                false => Box::pin(self.runner.keep_drawn(shard, &tip.state, &ran.drawn, usize::MAX)).await?,
            };
            match change {
                // A transaction that changes nothing is a read.
                None => return Ok((tip.read(&self.log), false, ran.results)),
                Some(Change { delta, .. })
                    if self.backpressure.must_queue_again(expected_bytes, delta.len()) =>
                {
                    expected_bytes = delta.len()
                }
                Some(change) => {
                    return Ok((self.writer.append(shard, part, &tip, change, None)?, commits, ran.results));
                }
            }
        }
    }

    pub async fn warm(self: &Arc<Self>, shard: &Arc<Shard>, part: &Arc<Part>) -> Result<Reply, Refusal> {
        shard.await_write_rate(&self.host, part).await?;
        let tip = shard.tip(self.host.now())?;
        let mut effort = Effort::default();
        self.runner.run_unlocked(shard, &tip.state, part, Goal::Rollback, &mut effort).await?;
        Ok(Reply::Warmed { is_slow: effort.long })
    }

    pub async fn exists(&self, shard: &Shard) -> Result<Reply, Refusal> {
        let (tip, changes) =
            shard.serve(self.host.now(), |state| (state.history.tip(), state.changes_of_existence))?;
        let existence = Existence { exists: !tip.state.is_empty(), epoch: shard.epoch, changes };
        Ok(Reply::Exists(self.prover.settle(tip.read(&self.log), false).await?.covers(existence)))
    }
}
