//! Reading one of our shards as of a past moment.
//!
//! A moment holds the entries that are stamped at or before it. A transaction has one stamp, which is above all that
//! it ran on, so every moment holds whole transactions and all that they depended on. What is left is to *fix* the
//! moment, so that no entry can join it after we have answered:
//!
//! 1. Our clock goes up to it. No write that we stamp from now on is within it.
//! 2. We wait for a coordinator that took the lock earlier, since its stamp may be within it.
//! 3. We wait for the entries within it to settle.
//! 4. We wait until our log has stored a clock that has reached it. No successor's write is within it either.
//!
//! For a moment that is more than a round trip old, none of these waits at all. No lock is taken and no entry is
//! written, and each shard is fixed alone: 40,000 that are read at one moment need no coordination.
//! `models/timestamps.py` checks these rules.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use front::Terms;
use host::{Host, Instant};
use pages::{Image, PageError};
use parking_lot::Mutex;
use protocol::{Epoch, Log, ShardId, Timestamp, Tip};
use sql::{Reservation, Statement};

use crate::{
    cluster::time::Timekeeper,
    health::Health,
    proof::{Proof, Prover},
    rpc::{
        message::{Existence, Reply},
        plan::{Goal, Part},
        refusal::Refusal,
    },
    shard::{
        run::{Effort, Runner},
        state::Shard,
        streams::Ground,
    },
    shared::{Context, Shared},
};

/// A session reads one moment many times over, as `pg_dump` does, so an image that had to be rebuilt is kept a little.
const KEEP_FOR: Duration = Duration::from_secs(2);
const MOST_KEPT: usize = 64;

/// A shard's content at a moment.
pub struct Recalled {
    pub image: Image,
    /// For the changes that were replayed to make it.
    _reservation: Option<Reservation>,
}

impl From<Image> for Recalled {
    fn from(image: Image) -> Self {
        Self { image, _reservation: None }
    }
}

struct Kept {
    of: (ShardId, Epoch, Timestamp),
    recalled: Arc<Recalled>,
    used_at: Instant,
}

/// What is asked of a past image.
#[derive(Clone, Copy)]
pub enum Question<'a> {
    Run(&'a Arc<Part>),
    Describe(&'a Arc<Statement>, &'a Terms),
}

/// Answers for our shards as of past moments.
pub struct Past {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    timekeeper: Arc<Timekeeper>,
    runner: Arc<Runner>,
    /// At most one for each shard, least recently used first.
    kept: Mutex<VecDeque<Kept>>,
    /// No successor of ours has applied a standby's change of this moment or earlier.
    applied_through: AtomicU64,
}

impl Past {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        timekeeper: &Arc<Timekeeper>,
        runner: &Arc<Runner>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            timekeeper: timekeeper.clone(),
            runner: runner.clone(),
            kept: Mutex::default(),
            applied_through: AtomicU64::new(if cx.shared.is_standby() { 0 } else { u64::MAX }),
        })
    }

    /// The four steps. Also returns the moment's version, or if that is no longer in memory a later one.
    pub async fn fix(&self, shard: &Shard, moment: Timestamp) -> Result<(Proof, Tip<Image>), Refusal> {
        self.fix_if(shard, moment, true).await
    }

    async fn fix_if(
        &self,
        shard: &Shard,
        moment: Timestamp,
        is_use: bool,
    ) -> Result<(Proof, Tip<Image>), Refusal> {
        self.shared.clock.observe(moment);
        shard.stamps.through(moment).await;
        let version = shard.serve_if(is_use.then(|| self.host.now()), |state| state.history.as_of(moment))?;
        if moment.0 > self.applied_through.load(SeqCst) {
            Box::pin(self.confirm_applied(moment)).await?;
        }
        let proof = self.prover.settle(version.read_as_of(&self.log, moment), false).await?;
        Ok((proof, version))
    }

    /// At a standby the fourth step proves nothing, since a successor appends changes with the primary's old stamps. But a reader
    /// names only a moment that has been applied. So if we are still an owner after it has asked, we have all of that moment.
    async fn confirm_applied(&self, moment: Timestamp) -> Result<(), Refusal> {
        let through = if self.shared.is_standby() { moment.0 } else { u64::MAX };
        self.prover.confirm().await?;
        self.applied_through.fetch_max(through, SeqCst);
        Ok(())
    }

    pub async fn answer(
        &self,
        shard: &Shard,
        moment: Timestamp,
        question: Question<'_>,
    ) -> Result<Reply, Refusal> {
        let mut has_lost_before = false;
        loop {
            let mut effort = Effort::on_the_past();
            let reply = self.attempt(shard, moment, question, &mut effort).await;
            let Some(error) = effort.lost else { return reply };
            self.judge_loss(shard, moment, *error, &mut has_lost_before).await?;
        }
    }

    /// For a reader that has missed an object. Unless this fails, it should try again.
    ///
    /// Expiry spares nothing for a reader. If the moment is still in range, a newer snapshot has replaced the one that
    /// it began with, which can happen only once.
    pub async fn judge_loss(
        &self,
        shard: &Shard,
        moment: Timestamp,
        error: PageError,
        has_lost_before: &mut bool,
    ) -> Result<(), Refusal> {
        self.forget(&shard.id);
        self.timekeeper.check_horizon(moment).await?;
        match std::mem::replace(has_lost_before, true) {
            true => Err(self.runner.blame(shard, error).await),
            false => Ok(()),
        }
    }

    /// Fixes a moment, and finds the shard's content then.
    pub async fn recall(
        &self,
        shard: &Shard,
        moment: Timestamp,
        tenant: &str,
        effort: &mut Effort,
    ) -> Result<(Proof, Arc<Recalled>), Refusal> {
        let (proof, version) = self.fix(shard, moment).await?;
        if version.stamp <= moment {
            return Ok((proof, Arc::new(version.state.into())));
        }
        drop(version);
        Ok((proof, self.rebuild(shard, moment, tenant).await?.map_err(|error| effort.lose(error))?))
    }

    /// The same for a reader of all shards, which must keep none from closing. It has a proof of its own.
    pub async fn glance(
        &self,
        shard: &Shard,
        moment: Timestamp,
        tenant: &str,
    ) -> Result<Result<Arc<Recalled>, PageError>, Refusal> {
        match self.fix_if(shard, moment, false).await? {
            (_, version) if version.stamp <= moment => return Ok(Ok(Arc::new(version.state.into()))),
            later => drop(later),
        }
        Box::pin(self.rebuild(shard, moment, tenant)).await
    }

    async fn attempt(
        &self,
        shard: &Shard,
        moment: Timestamp,
        question: Question<'_>,
        effort: &mut Effort,
    ) -> Result<Reply, Refusal> {
        let tenant = match question {
            Question::Run(part) => part.tenant(),
            Question::Describe(_, terms) => terms.tenant_or(&shard.id.0),
        };
        let (proof, recalled) = self.recall(shard, moment, tenant, effort).await?;
        Ok(match question {
            Question::Run(part) => {
                effort.ground = part.window().and(part.claim).map(|claim| {
                    let reader = self.runner.pins.readers.join(&shard.id, &recalled.image);
                    reader.tenant.get_or_init(|| tenant.clone());
                    Ground::Moment(moment, reader, claim).into()
                });
                let ran =
                    self.runner.run_unlocked(shard, &recalled.image, part, Goal::Rollback, effort).await?;
                Reply::Results(proof.covers(ran.results))
            }
            Question::Describe(statement, terms) => {
                let described =
                    self.runner.describe(shard, &recalled.image, statement, terms, effort).await?;
                Reply::Described(proof.covers(described))
            }
        })
    }

    /// Whether the shard held a database. That seldom changes, so its image need seldom be rebuilt to tell.
    pub async fn existed(&self, shard: &Shard, moment: Timestamp) -> Result<Reply, Refusal> {
        let (proof, version) = self.fix(shard, moment).await?;
        let exists = if version.stamp <= moment || shard.state.lock().existence_changed_at <= moment {
            !version.state.is_empty()
        } else {
            let probe =
                Arc::new(Part { statements: vec![Statement::probe()], ..Part::new(shard.id.clone()) });
            match self.answer(shard, moment, Question::Run(&probe)).await? {
                Reply::Results(results) => results.into_inner().answers.iter().any(|it| it.count == 1),
                reply => return Err(Refusal::unexpected(reply)),
            }
        };
        let changed_at = Some(Timestamp(shard.past().stamp())).filter(|&stamp| stamp <= moment);
        Ok(Reply::Exists(proof.covers(Existence { exists, changed_at, ..Existence::default() })))
    }

    /// Makes the image of a moment that is fixed from the shard's history, at the tenant's expense.
    async fn rebuild(
        &self,
        shard: &Shard,
        moment: Timestamp,
        tenant: &str,
    ) -> Result<Result<Arc<Recalled>, PageError>, Refusal> {
        let of = (shard.id.clone(), shard.epoch, moment);
        // What an image takes is only guessed until it has been made, so few are made at once.
        let _turn = shard.rebuilds.acquire().await.expect("it is never closed");
        let recalled = match self.forget(&shard.id).filter(|kept| kept.of == of) {
            Some(kept) => kept.recalled,
            None => {
                let mut reservation = None;
                let mut charge = |bytes| {
                    let covered = self.shared.engine.pool().cover(&mut reservation, tenant, bytes);
                    covered.map_err(|refusal| Refusal::Failed(Box::new(refusal.into())))
                };
                let replay = match self.health.within_deadline(shard.past().locate(moment.0)).await? {
                    Ok(replay) => replay,
                    Err(error) => return Ok(Err(error)),
                };
                charge(replay.bytes())?;
                let image = match self.health.within_deadline(replay.run()).await? {
                    Ok(image) => image,
                    Err(error) => return Ok(Err(error)),
                };
                charge(image.memory_bytes())?;
                Arc::new(Recalled { image, _reservation: reservation })
            }
        };
        self.keep(Kept { of, recalled: recalled.clone(), used_at: self.host.now() });
        Ok(Ok(recalled))
    }

    fn keep(&self, newest: Kept) {
        let _replaced = self.forget(&newest.of.0);
        let mut kept = self.kept.lock();
        kept.push_back(newest);
        if kept.len() > MOST_KEPT {
            kept.pop_front();
        }
    }

    fn forget(&self, shard: &ShardId) -> Option<Kept> {
        let mut kept = self.kept.lock();
        let index = kept.iter().position(|it| it.of.0 == *shard)?;
        kept.remove(index)
    }

    pub fn lapse(&self, now: Instant) {
        self.kept.lock().retain(|it| now - it.used_at < KEEP_FOR);
    }
}
