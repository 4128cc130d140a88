//! What transactions do to sequences, which is kept whether or not they commit.
//!
//! An interactive transaction reserves its values, usually without waiting for the bucket.
//! A value must never be given out twice, so its reservation must outlive any crash or rewind. Either
//! it has settled itself, or an earlier one has whose ceiling is above it: if ours is then lost, the
//! era has changed, and the sequence skips to that ceiling.

use std::sync::Arc;

use front::Cancel;
use host::broken;
use pages::Image;
use sql::{Drawn, Shortage};

use super::{
    Shard,
    run::{Change, Effort, Ran, inline},
};
use crate::{
    life::Life,
    message::{Cause, Goal, Part, Patience, Refusal, Reply, Told},
};

impl Life {
    /// The one change that a transaction makes if it fails or is rolled back: what its first `reached`
    /// statements drew from sequences stays drawn, since their client may have seen it. The caller holds the lock.
    pub(super) async fn keep_drawn(
        &self,
        shard: &Shard,
        base: &Image,
        drawn: &[Drawn],
        reached: usize,
    ) -> Result<Option<Change>, Refusal> {
        let kept = Drawn::latest(drawn.iter().filter(|drawn| drawn.statement < reached));
        let statements: Vec<_> = kept.map(|drawn| drawn.restoration()).collect();
        if statements.is_empty() {
            return Ok(None);
        }
        let part = Arc::new(Part { statements, ..Part::new(shard.id.clone()) });
        // It fails only if the database itself was created by the transaction, and then nothing is left to keep.
        Ok(self.run_unlocked(shard, base, &part, Goal::Rollback, &mut Effort::default()).await?.change(base))
    }

    pub(super) async fn reserve(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        shortage: &Shortage,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (lock, tip, ran) = self
            .unless_canceled(cancel, self.run_locked(shard, part, Goal::Commit, Patience::Free, None))
            .await?;
        let ticket = match ran.change(&tip.state) {
            Some(change) => self.append(shard, part, &tip, change, None)?,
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
