//! Sequence values for an interactive transaction, usually without waiting for the bucket.
//!
//! A value must never be given out twice, so its reservation must outlive any crash or rewind. Either
//! it has settled itself, or an earlier one has whose ceiling is above it: if ours is then lost, the
//! era has changed, and the sequence skips to that ceiling.

use std::sync::Arc;

use front::Cancel;
use host::broken;
use pages::Image;
use sql::Shortage;

use super::{
    Shard,
    run::{Ran, inline},
};
use crate::{
    life::Life,
    message::{Cause, Goal, Part, Patience, Refusal, Reply, Told},
};

impl Life {
    pub(super) async fn reserve(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        shortage: &Shortage,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (lock, tip, ran) =
            self.unless_canceled(cancel, self.run_locked(shard, part, Goal::Commit, Patience::Free)).await?;
        let ticket = match ran.change(&tip.state) {
            Some((image, delta)) => self.append(shard, part, &tip, image, delta, None)?,
            None => tip.read(&self.log),
        };
        // Under the lock. Later we might find a ceiling that was raised after ours was rewound.
        let settled = shard.settled().state;
        drop(lock);
        if let Some(stall) = self.shared.config.tuning.stall_after_reserving {
            self.host.sleep(stall).await;
        }
        let Ran { mut told, .. } = ran;
        if !self.is_covered(shard, &settled, shortage, &told) && !broken("grant-above-ceiling") {
            // If it is in doubt, then at worst the sequence has a gap.
            let proof = self.settle(ticket, false).await?;
            if told.error.is_some() {
                return Ok(Reply::Told(proof.covers(told)));
            }
        }
        Ok(Reply::Reserved(told.answers.pop().ok_or(Cause::Conflict)?))
    }

    fn is_covered(&self, shard: &Shard, settled: &Image, shortage: &Shortage, told: &Told) -> bool {
        let Some(cover) = told.answers.first().and_then(|reserved| shortage.cover(reserved)) else {
            return false;
        };
        let run = self.shared.engine.run(settled, &[&cover], &inline(shard, Goal::Rollback));
        run.is_ok_and(|run| run.answers.first().is_some_and(|answer| answer.count == 1))
    }
}
