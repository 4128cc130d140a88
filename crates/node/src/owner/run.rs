//! Running a part's statements on an image, without ever holding up a thread that serves others.
//!
//! The usual statement takes microseconds, and runs where it is. One that misses a page lets go of
//! its lock, fetches, and starts again. One that runs long starts again on a thread of its own.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use host::broken;
use pages::{Held, Image, Miss, OnMiss, PageError};
use protocol::Tip;
use sql::{Engine, Run, RunOptions, Stop};
use tokio::sync::Semaphore;

use super::{
    Shard,
    lock::{Guard, Queue},
    open::unreadable,
    turns::Contest,
};
use crate::{
    client::digests,
    life::Life,
    message::{Cause, Goal, Part, Patience, Refusal, Step, Told},
};

/// About two milliseconds of SQLite.
const INLINE_STEPS: u64 = 100_000;
/// Text and arguments that take about as long to parse.
const INLINE_BYTES: usize = 32 << 10;
/// After this many fetches it is a scan, and starting again each time would be quadratic.
const INLINE_MISSES: u32 = 24;
/// How long a transaction that holds nothing waits for a lock, a thread or memory.
pub(super) const QUEUE_PATIENCE: Duration = Duration::from_secs(2);
/// Ends the deadlock that a change of heat can cause among those who were already waiting.
const HOLDER_PATIENCE: Duration = Duration::from_millis(200);

/// What a part gave on one image.
pub struct Ran {
    pub told: Told,
    /// `None` after an error.
    pub image: Option<Image>,
}

impl Ran {
    /// The new image and its delta, unless nothing changed.
    pub fn change(&self, base: &Image) -> Option<(Image, Bytes)> {
        let image = self.image.as_ref()?;
        let delta = image.delta_from(base);
        (!delta.is_empty()).then(|| (image.clone(), delta))
    }
}

/// What earlier attempts at a part have taught us.
#[derive(Default)]
pub struct Effort {
    held: Held,
    misses: u32,
    long: bool,
}

enum Halt {
    Stopped(Stop),
    /// A replayed statement gave another answer.
    Conflict(Contest),
    Overloaded,
}

/// The statements that are running on threads of their own.
pub struct LongRuns {
    threads: Arc<Semaphore>,
}

impl LongRuns {
    pub fn new(threads: usize) -> Self {
        Self { threads: Arc::new(Semaphore::new(threads)) }
    }
}

/// Stops a run on another thread once nobody waits for it.
#[derive(Default)]
struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Life {
    /// Takes the shard's lock and runs on its tip.
    pub(super) async fn run_locked(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        goal: Goal,
        patience: Patience,
    ) -> Result<(Guard, Tip<Image>, Ran), Refusal> {
        let wait = match patience {
            _ if broken("no-lock-order") => Duration::from_secs(3600),
            Patience::Free | Patience::First => QUEUE_PATIENCE,
            Patience::Holding { least, .. } if shard.heat() >= least => HOLDER_PATIENCE,
            Patience::Holding { .. } => Duration::ZERO,
        };
        if !matches!(patience, Patience::Holding { .. }) && self.is_short_of_memory() {
            Box::pin(self.host.timeout(QUEUE_PATIENCE, self.await_memory()))
                .await
                .ok_or(Cause::Overloaded)?;
        }
        let queue = match patience {
            Patience::Free => Queue::Brief,
            Patience::First => Queue::Lengthy,
            Patience::Holding { .. } => Queue::Urgent,
        };
        let mut effort = Effort::default();
        loop {
            let lock = shard.lock(&self.host, wait, queue).await?;
            let tip = shard.tip(self.host.now())?;
            match self.attempt(shard, &tip.state, part, goal, &mut effort).await? {
                Ok(ran) => return Ok((lock, tip, ran)),
                Err(_) if matches!(patience, Patience::Holding { warmed: false, .. }) => {
                    return Err(Refusal::Cold);
                }
                Err(miss) => {
                    drop(lock);
                    Box::pin(self.fetch(shard, &tip.state, miss, &mut effort)).await?;
                }
            }
        }
    }

    pub(super) async fn run_unlocked(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        mut effort: Effort,
    ) -> Result<Ran, Refusal> {
        loop {
            match self.attempt(shard, image, part, goal, &mut effort).await? {
                Ok(ran) => return Ok(ran),
                Err(miss) => Box::pin(self.fetch(shard, image, miss, &mut effort)).await?,
            }
        }
    }

    pub(super) async fn fetch(
        &self,
        shard: &Shard,
        image: &Image,
        miss: Miss,
        effort: &mut Effort,
    ) -> Result<(), Refusal> {
        effort.misses += 1;
        effort.long |= effort.misses > INLINE_MISSES || effort.held.is_full();
        match self.within_deadline(image.fetch(miss, &mut effort.held)).await? {
            Ok(()) => Ok(()),
            Err(error) => Err(self.blame(shard, error).await),
        }
    }

    /// A missing object is damage only if we still own the shard. Otherwise a successor deleted it.
    pub(super) async fn blame(&self, shard: &Shard, error: PageError) -> Refusal {
        match self.confirm().await.is_ok() && shard.tip(self.host.now()).is_ok() {
            true => unreadable(&shard.id, error),
            false => Cause::Moving.into(),
        }
    }

    pub(super) async fn attempt(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Result<Ran, Miss>, Refusal> {
        let size =
            |statement: &sql::Statement| statement.template.len() + statement.arguments.size_in_bytes();
        effort.long |= part.all_statements().map(size).sum::<usize>() > INLINE_BYTES;
        loop {
            let performed = match effort.long {
                false => perform(&self.shared.engine, image, part, inline(shard, goal)),
                true => {
                    // A run that waits holds its own pages, and needs the allowance that these take up.
                    if self.shared.config.tuning.threads_may_block {
                        effort.held = Held::default();
                    }
                    Box::pin(self.perform_at_length(shard, image, part, goal)).await
                }
            };
            match performed {
                Ok(ran) => return Ok(Ok(ran)),
                Err(Halt::Stopped(Stop::OverBudget)) => effort.long = true,
                Err(Halt::Stopped(Stop::Miss(miss))) => return Ok(Err(miss)),
                Err(Halt::Stopped(Stop::Unreadable(error))) => {
                    return Err(Box::pin(self.blame(shard, error)).await);
                }
                Err(Halt::Stopped(Stop::Canceled)) => return Err(Refusal::Canceled),
                Err(Halt::Stopped(Stop::OverLimit(error))) => return Err(Refusal::Failed(error)),
                Err(Halt::Stopped(Stop::Short(index, shortage))) => {
                    return Err(Refusal::Short(index, Box::new(shortage)));
                }
                Err(Halt::Overloaded) => return Err(Cause::Overloaded.into()),
                Err(Halt::Conflict(contest)) => {
                    self.owner.turns.note_conflict(contest, self.host.now());
                    return Err(Cause::Conflict.into());
                }
            }
        }
    }

    async fn perform_at_length(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
    ) -> Result<Ran, Halt> {
        let long_runs = &self.owner.long_runs;
        let stop = StopOnDrop::default();
        let cancel = Some(stop.0.clone());
        let turns = async {
            (shard.long_runs.clone().acquire_owned().await, long_runs.threads.clone().acquire_owned().await)
        };
        let turns = self.host.timeout(QUEUE_PATIENCE * 5, turns).await.ok_or(Halt::Overloaded)?;
        let (shared, image, part) = (self.shared.clone(), image.clone(), part.clone());
        let era = shard.era();
        let run = move || {
            let _turns = turns;
            // A large write keeps its lock while it waits here, or it might never finish.
            let on_miss = if shared.config.tuning.threads_may_block { OnMiss::Wait } else { OnMiss::Stop };
            let options = RunOptions {
                last: goal == Goal::Commit,
                era,
                on_miss,
                cancel,
                ..RunOptions::new(&part.shard.0)
            };
            perform(&shared.engine, &image, &part, options)
        };
        self.host.offload(run).await
    }
}

pub(super) fn inline(shard: &Shard, goal: Goal) -> RunOptions<'_> {
    RunOptions {
        last: goal == Goal::Commit,
        era: shard.era(),
        budget: Some(INLINE_STEPS),
        ..RunOptions::new(&shard.id.0)
    }
}

/// Replays the part's earlier steps, those that were undone too, and then runs its statements.
fn perform(engine: &Engine, image: &Image, part: &Part, options: RunOptions) -> Result<Ran, Halt> {
    let mut options = RunOptions { limits: part.terms.limits, payer: Some(part.tenant()), ..options };
    let last = std::mem::replace(&mut options.last, false);
    let mut standing: Vec<&Step> = Vec::new();
    for step in &part.earlier {
        undo(engine, image, &mut standing, step.depth, &options)?;
        standing.push(step);
    }
    undo(engine, image, &mut standing, part.depth, &options)?;
    options.last = last;
    let Run { mut answers, result } = replay(engine, image, &standing, &part.statements, &options)?;
    answers.drain(..standing.len().min(answers.len()));
    Ok(match result {
        Ok(image) => Ran { told: Told { answers, error: None }, image: Some(image) },
        Err(error) => Ran { told: Told { answers, error: Some(error) }, image: None },
    })
}

/// Steps that were rolled back to a savepoint still told the client something.
fn undo(
    engine: &Engine,
    image: &Image,
    standing: &mut Vec<&Step>,
    depth: usize,
    options: &RunOptions,
) -> Result<(), Halt> {
    if depth < standing.len() {
        replay(engine, image, standing, &[], options)?;
        standing.truncate(depth);
    }
    Ok(())
}

fn replay(
    engine: &Engine,
    image: &Image,
    steps: &[&Step],
    then: &[sql::Statement],
    options: &RunOptions,
) -> Result<Run, Halt> {
    let conflict = |step: &Step| Halt::Conflict(Contest::over(options.database, &step.statement));
    let statements: Vec<_> = steps.iter().map(|step| &step.statement).chain(then).collect();
    let run = engine.run(image, &statements, options).map_err(|stop| match stop {
        Stop::Short(index, _) if index < steps.len() => conflict(steps[index]),
        Stop::Short(index, shortage) => Halt::Stopped(Stop::Short(index - steps.len(), shortage)),
        other => Halt::Stopped(other),
    })?;
    let differs = {
        let mut now_told = digests(&run.answers, run.result.as_ref().err());
        steps.iter().find(|step| now_told.next() != Some(step.told))
    };
    differs.map_or(Ok(run), |step| Err(conflict(step)))
}
