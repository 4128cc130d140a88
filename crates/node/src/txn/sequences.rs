//! What transactions do to sequences, which is kept whether or not they commit.
//!
//! An interactive transaction reserves its values, usually without waiting for the bucket.
//! A value must never be given out twice, so its reservation must outlive any crash or rewind. Either
//! it has settled itself, or an earlier one has whose ceiling is above it: if ours is then lost, the
//! era has changed, and the sequence skips to that ceiling.

use std::sync::Arc;

use front::Cancel;
use host::Host;
use pages::Image;
use protocol::Log;
use sql::Shortage;

use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        message::Reply,
        place::{Wait, Waiter},
        plan::{Goal, Part, Results},
        refusal::{Cause, Refusal},
    },
    shard::{
        locker::{Executed, Job, Locker},
        run::{Ran, inline},
        state::Shard,
        write::Writer,
    },
    shared::{Context, Shared},
};

/// Reserves sequence values for interactive transactions.
pub struct Sequences {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    locker: Arc<Locker>,
    writer: Arc<Writer>,
}

impl Sequences {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        locker: &Arc<Locker>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            locker: locker.clone(),
            writer: writer.clone(),
        })
    }

    pub async fn reserve(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        shortage: &Shortage,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let mut job = Job::alone(part, Goal::Commit);
        let (lock, Executed { tip, ran, change }) = self
            .health
            .unless_canceled(cancel, self.locker.run(shard, &mut job, Wait::new(Waiter::Alone)))
            .await?;
        let ticket = match change {
            Some(change) => self.writer.append(shard, part, &tip, change, None, None)?,
            None => tip.read(&self.log),
        };
        // Under the lock. Later we might find a ceiling that was raised after ours was rewound.
        let settled = shard.settled().state;
        drop(lock);
        if let Some(stall) = self.shared.config.tuning.stall_after_reserving {
            self.host.sleep(stall).await;
        }
        let Ran { mut results, .. } = ran;
        if !self.is_covered(shard, &settled, shortage, &results) {
            // Values that are in doubt leave at worst a gap. A `setval` could take the sequence back.
            let proof = self.prover.settle(ticket, shortage.sets()).await?;
            if results.error.is_some() {
                return Ok(Reply::Results(proof.covers(results)));
            }
        }
        Ok(Reply::Reserved(results.answers.pop().ok_or(Cause::Conflict)?))
    }

    fn is_covered(&self, shard: &Shard, settled: &Image, shortage: &Shortage, results: &Results) -> bool {
        let Some(cover) = results.answers.last().and_then(|reserved| shortage.cover(reserved)) else {
            return false;
        };
        let run = self.shared.engine.run(settled, &[&cover], &inline(shard, Goal::Rollback));
        run.is_ok_and(|run| run.answers.last().is_some_and(|answer| answer.count == 1))
    }
}
