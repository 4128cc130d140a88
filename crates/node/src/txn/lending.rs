//! Giving one of our shards, as it was at a moment, to a [copy](super::copy) or to a backup.
//!
//! It is a read of the [past](super::past), even if the moment is the present, so no writer waits for it. We keep
//! nothing for the borrower, and may be replaced between any two of its requests.

use std::sync::Arc;

use front::Cancel;
use pages::{Image, Pinned};
use protocol::Timestamp;
use sql::Copying;
use values::{SqlError, SqlState};

use super::past::Past;
use crate::{
    cluster::time::Timekeeper,
    health::Health,
    proof::Prover,
    rpc::{
        message::{Forked, Reply},
        plan::{Goal, Part},
        refusal::{Cause, Refusal, unreadable},
    },
    shard::{
        run::{Effort, Runner},
        snapshots::Snapshotter,
        state::Shard,
    },
    shared::{Context, Shared},
};

/// More changes than this are quicker to publish than to send, since a load's pages are in the bucket already.
const MOST_SENT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Borrower<'a> {
    Copy(&'a Copying),
    Backup { known: Timestamp },
}

/// Makes forks of our shards.
pub struct Lending {
    shared: Arc<Shared>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    timekeeper: Arc<Timekeeper>,
    runner: Arc<Runner>,
    snapshotter: Arc<Snapshotter>,
    past: Arc<Past>,
}

impl Lending {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        timekeeper: &Arc<Timekeeper>,
        runner: &Arc<Runner>,
        snapshotter: &Arc<Snapshotter>,
        past: &Arc<Past>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            health: health.clone(),
            prover: prover.clone(),
            timekeeper: timekeeper.clone(),
            runner: runner.clone(),
            snapshotter: snapshotter.clone(),
            past: past.clone(),
        })
    }

    /// For the copy that `part` makes.
    pub async fn lend(&self, shard: &Arc<Shard>, part: &Part, cancel: &Cancel) -> Result<Reply, Refusal> {
        let (copying, as_of) = (part.copying()?, part.terms.as_of.map(Timestamp::from_micros));
        if as_of.is_none() && shard.state.lock().dirty_bytes > MOST_SENT_BYTES {
            self.snapshotter.snapshot(shard).await?;
        }
        // The present is above every commit that we have acknowledged, and every moment that the copy's owner has read.
        let moment = as_of.unwrap_or_else(|| self.shared.clock.stamp());
        let answer = self.answer(shard, part, moment, Borrower::Copy(&copying));
        match self.health.unless_canceled(cancel, answer).await {
            // With hardly any retention, even that moment can expire.
            Err(Refusal::Failed(error)) if as_of.is_none() && error.state == SqlState::INVALID_PARAMETER => {
                Err(Cause::Superseded.into())
            }
            reply => reply,
        }
    }

    /// For a backup, which has the version whose last change was at `known`.
    pub async fn back_up(
        &self,
        shard: &Shard,
        part: &Part,
        moment: Timestamp,
        known: Timestamp,
    ) -> Result<Reply, Refusal> {
        self.timekeeper.check(moment).await?;
        self.answer(shard, part, moment, Borrower::Backup { known }).await
    }

    /// Says whether a pin that is in the bucket now will be heeded.
    ///
    /// An expiry that has not listed the pins yet will see it. Any other went by a horizon no later than the one that
    /// we read here, and so keeps what that horizon is read from. A successor's comes after our confirmation.
    ///
    /// But an image in memory may stand on an older snapshot, which is spared only while that image lasts. So an expiry
    /// that is under way starts again if we have vouched for anything meanwhile.
    pub async fn vouch(&self, shard: &Shard, moment: Timestamp, pinned: &Pinned) -> Result<Reply, Refusal> {
        let policy = self.timekeeper.consult(self.shared.retention.newest());
        let (policy, ()) = tokio::try_join!(biased; policy, self.prover.confirm())?;
        let (moment, mut effort) = (moment.max(policy.horizon), Effort::on_the_past());
        match self.past.recall(shard, moment, &shard.id.0, &mut effort).await {
            Ok((_, recalled)) if recalled.image.pinned().as_ref() == Some(pinned) => {
                shard.state.lock().expires.vouches += 1;
                Ok(Reply::Done)
            }
            Err(refusal) if effort.lost.is_none() => Err(refusal),
            _ => Err(Cause::Superseded.into()),
        }
    }

    async fn answer(
        &self,
        shard: &Shard,
        part: &Part,
        moment: Timestamp,
        borrower: Borrower<'_>,
    ) -> Result<Reply, Refusal> {
        let mut has_lost_before = false;
        loop {
            let mut effort = Effort::on_the_past();
            let reply = match borrower {
                Borrower::Copy(copying) => {
                    self.fork_for_copy(shard, part, moment, copying, &mut effort).await
                }
                Borrower::Backup { known } => {
                    self.fork_for_backup(shard, part, moment, known, &mut effort).await
                }
            };
            let Some(error) = effort.lost else { return reply };
            self.past.judge_loss(shard, moment, *error, &mut has_lost_before).await?;
        }
    }

    async fn fork_for_copy(
        &self,
        shard: &Shard,
        part: &Part,
        moment: Timestamp,
        copying: &Copying,
        effort: &mut Effort,
    ) -> Result<Reply, Refusal> {
        let (proof, recalled) = self.past.recall(shard, moment, part.tenant(), effort).await?;
        sql::expect_shipped(&recalled.image, &shard.id.0)?;
        let preparation = Arc::new(Part { statements: vec![copying.preparation()], ..part.clone() });
        let ran =
            self.runner.run_unlocked(shard, &recalled.image, &preparation, Goal::Rollback, effort).await?;
        let image = ran.image.ok_or_else(|| ran.results.error.expect("a run without an image has failed"))?;
        let image = copying.finish(image, &part.terms.limits)?;
        let forked = self.fork(&image, moment, part, effort).await?;
        if forked.fork.needs().is_some() {
            self.health
                .within_deadline(image.unpack_manifest())
                .await?
                .map_err(|error| effort.lose(error))?;
        }
        Ok(Reply::Forked(proof.covers(forked)))
    }

    async fn fork_for_backup(
        &self,
        shard: &Shard,
        part: &Part,
        moment: Timestamp,
        known: Timestamp,
        effort: &mut Effort,
    ) -> Result<Reply, Refusal> {
        let (proof, _) = self.past.fix(shard, moment).await?;
        let changed_at = self.health.within_deadline(shard.past().last_change(moment.0)).await?;
        let changed_at = Timestamp(changed_at.map_err(|error| effort.lose(error))?);
        if changed_at == known {
            return Ok(Reply::BackedUp(proof.covers(None)));
        }
        let (_, recalled) = self.past.recall(shard, moment, part.tenant(), effort).await?;
        // A stand-in would take the place of the backup's last good copy.
        sql::expect_shipped(&recalled.image, &shard.id.0)?;
        if sql::is_condemned(&recalled.image) {
            return Err(unreadable(&shard.id, "it was damaged, and its owner has opened it only to drop it"));
        }
        Ok(Reply::BackedUp(proof.covers(Some(self.fork(&recalled.image, changed_at, part, effort).await?))))
    }

    async fn fork(
        &self,
        image: &Image,
        moment: Timestamp,
        part: &Part,
        effort: &mut Effort,
    ) -> Result<Box<Forked>, Refusal> {
        // The delta is about as large as the changed pages at most.
        let (pool, mut _reservation) = (self.shared.engine.pool(), None);
        pool.cover(&mut _reservation, part.tenant(), image.dirty_bytes()).map_err(SqlError::from)?;
        let fork = self.health.within_deadline(image.fork()).await?.map_err(|error| effort.lose(error))?;
        Ok(Box::new(Forked { moment, fork, _reservation }))
    }
}
