//! Running a part's statements on an image, without ever holding up a thread that serves others.
//!
//! The usual statement takes microseconds, and runs where it is. One that misses a page lets go of
//! its lock, fetches, and starts again. One that runs long starts again on a thread of its own.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use front::count_answers;
use host::{Debts, Host};
use pages::{Held, Image, Miss, OnMiss, PageError};
use protocol::Tip;
use sql::{Drawn, Engine, Progress, Run, RunOptions, Stop};

use super::{
    lock::{Guard, Queue},
    pins::Pins,
    state::Shard,
    turns::{Contest, Turns},
};
use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        message::Patience,
        plan::{Goal, Part, Results, Step, digests},
        refusal::{Cause, Refusal, unreadable},
    },
    shared::{Context, Shared},
};

/// Several times what a billing transaction takes.
const BRIEF_STEPS: u64 = 10_000;
/// After this many fetches it is a scan, and starting again each time would be quadratic.
const INLINE_MISSES: u32 = 24;
/// How long a transaction that holds nothing waits for a lock.
pub const QUEUE_PATIENCE: Duration = Duration::from_secs(2);
/// Ends the deadlock that a change of heat can cause among those who were already waiting.
const HOLDER_PATIENCE: Duration = Duration::from_millis(200);
/// How often a long run is looked at, and so by how much a statement may overrun its timeout.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// What a part gave on one image.
pub struct Ran {
    pub results: Results,
    /// `None` after an error.
    pub image: Option<Image>,
    pub drawn: Vec<Drawn>,
    /// From the image that it ran on, if that was worked out on the run's own thread.
    delta: Option<Bytes>,
}

/// A new image, and the delta that gives it.
pub struct Change {
    pub image: Image,
    pub delta: Bytes,
    /// What to log in place of the delta, if that has been uploaded already.
    pub pointer: Option<Bytes>,
}

impl Ran {
    /// `None` if nothing changed.
    pub fn change(&self, base: &Image) -> Option<Change> {
        let image = self.image.as_ref()?;
        let delta = self.delta.clone().unwrap_or_else(|| image.delta_from(base));
        (!delta.is_empty()).then(|| Change { image: image.clone(), delta, pointer: None })
    }
}

/// What earlier attempts at a part have taught us.
#[derive(Default)]
pub struct Effort {
    held: Held,
    misses: u32,
    pub long: bool,
    /// For how long it may run at length, if other locks are waiting for it.
    may_run: Option<Duration>,
}

enum Halt {
    Stopped(Stop),
    /// A replayed statement gave another answer.
    Conflict(Contest),
}

/// Runs statements, fetching the pages that they miss.
pub struct Runner {
    shared: Arc<Shared>,
    host: Host,
    health: Arc<Health>,
    prover: Arc<Prover>,
    turns: Arc<Turns>,
    pins: Arc<Pins>,
}

impl Runner {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        turns: &Arc<Turns>,
        pins: &Arc<Pins>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            health: health.clone(),
            prover: prover.clone(),
            turns: turns.clone(),
            pins: pins.clone(),
        })
    }

    /// The one change that a transaction makes if it fails or is rolled back: what its first `reached`
    /// statements drew from sequences stays drawn, since their client may have seen it. The caller holds the lock.
    pub async fn keep_drawn(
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

    /// Takes the shard's lock and runs on its tip.
    pub async fn run_locked(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        goal: Goal,
        patience: Patience,
        may_run: Option<Duration>,
    ) -> Result<(Guard, Tip<Image>, Ran), Refusal> {
        let wait = match patience {
            Patience::Free | Patience::First => QUEUE_PATIENCE,
            Patience::Holding { least, .. } if shard.heat() >= least => HOLDER_PATIENCE,
            Patience::Holding { .. } => Duration::ZERO,
        };
        let queue = match patience {
            Patience::Free => Queue::Brief,
            Patience::First => Queue::Lengthy,
            Patience::Holding { .. } => Queue::Urgent,
        };
        let mut effort = Effort { may_run, ..Effort::default() };
        let check_write_rate = || shard.check_write_rate(&self.host, part, goal, patience);
        loop {
            check_write_rate()?;
            let lock = shard.lock(&self.host, wait, queue).await.map_err(|cause| {
                let is_slow = matches!(queue, Queue::Urgent) && shard.is_slow(self.host.now());
                if is_slow { Refusal::Slow(shard.id.clone()) } else { cause.into() }
            })?;
            // Those who were before us in the queue may have used up the burst.
            check_write_rate()?;
            let tip = shard.tip(self.host.now())?;
            let attempt = match self.attempt(shard, &tip.state, part, goal, &mut effort, Some(&lock)).await {
                // A snapshot needed the memory. The tip now stands on it, so this does not happen twice.
                Err(Refusal::Retry(Cause::PinLost)) => continue,
                attempt => attempt?,
            };
            match attempt {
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

    pub async fn run_unlocked(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        loop {
            match self.attempt(shard, image, part, goal, effort, None).await? {
                Ok(ran) => return Ok(ran),
                Err(miss) => Box::pin(self.fetch(shard, image, miss, effort)).await?,
            }
        }
    }

    pub async fn fetch(
        &self,
        shard: &Shard,
        image: &Image,
        miss: Miss,
        effort: &mut Effort,
    ) -> Result<(), Refusal> {
        effort.misses += 1;
        effort.long |= effort.misses > INLINE_MISSES || effort.held.is_full();
        match self.health.within_deadline(image.fetch(miss, &mut effort.held)).await? {
            Ok(()) => Ok(()),
            Err(error) => Err(self.blame(shard, error).await),
        }
    }

    /// A missing object is damage only if we still own the shard. Otherwise a successor deleted it.
    pub async fn blame(&self, shard: &Shard, error: PageError) -> Refusal {
        match self.prover.confirm().await.is_ok() && shard.tip(self.host.now()).is_ok() {
            true => unreadable(&shard.id, error),
            false => Cause::Moving.into(),
        }
    }

    pub async fn attempt(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
        lock: Option<&Guard>,
    ) -> Result<Result<Ran, Miss>, Refusal> {
        effort.long |= part.is_large();
        let overlay = self.pins.overlay_of(part, shard, image);
        loop {
            let performed = if effort.long {
                let slow = || Refusal::Slow(shard.id.clone());
                lock.inspect(|lock| lock.note_slow(self.host.now()));
                // A run that waits holds its own pages, and needs the allowance that these take up.
                if self.shared.config.tuning.threads_may_block {
                    effort.held = Held::default();
                }
                let gives_way = lock.is_some() && part.gives_way();
                let run = Box::pin(async {
                    tokio::select! {
                        biased;
                        performed = self.perform_at_length(shard, image, overlay.clone(), part, goal) => performed,
                        () = shard.await_rival(&self.host), if gives_way => Err(Cause::GaveWay),
                    }
                });
                match effort.may_run {
                    Some(limit) => self.host.timeout(limit, run).await.ok_or_else(slow)??,
                    None => run.await?,
                }
            } else {
                let engine = &self.shared.engine;
                self.briefly(part.tenant(), inline(shard, goal), |options| {
                    perform(engine, image, overlay.as_ref(), part, options)
                })
            };
            match performed {
                Ok(mut ran) => {
                    // Now, while a refusal can still say that nothing was committed.
                    let counted =
                        count_answers(&mut ran.results.answers, &self.shared.front.transit, part.tenant());
                    return counted.map(|()| Ok(ran)).map_err(|error| Refusal::Failed(Box::new(error)));
                }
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
                Err(Halt::Conflict(contest)) => {
                    self.turns.note_conflict(contest, self.host.now());
                    return Err(Cause::Conflict.into());
                }
            }
        }
    }

    async fn perform_at_length(
        &self,
        shard: &Shard,
        image: &Image,
        overlay: Option<Image>,
        part: &Arc<Part>,
        goal: Goal,
    ) -> Result<Result<Ran, Halt>, Cause> {
        let (base, whole) = (image.clone(), part.clone());
        // The wait for a thread counts against the first statement.
        let progress = Arc::new(Progress::default());
        progress.begin(part.all_statements().next().and_then(|first| first.timeout));
        let watched = progress.clone();
        let work = move |engine: &Engine, options: RunOptions| {
            let options = RunOptions { progress: Some(&progress), ..options };
            match perform(engine, &base, overlay.as_ref(), &whole, options) {
                Err(Halt::Stopped(stop)) => Err(stop),
                // Comparing a hundred megabytes of pages would hold a serving thread up too.
                Ok(ran) if goal == Goal::Commit => {
                    Ok(Ok(Ran { delta: ran.image.as_ref().map(|image| image.delta_from(&base)), ..ran }))
                }
                performed => Ok(performed),
            }
        };
        let done = tokio::select! {
            biased;
            done = self.at_length(shard, part.tenant(), image, goal, work) => done?,
            () = overrun(&self.host, &watched) => Err(Stop::OverLimit(Box::new(sql::timed_out()))),
        };
        Ok(done.unwrap_or_else(|stop| Err(Halt::Stopped(stop))))
    }

    /// Does work on this thread, within a budget. A tenant that has often needed most
    /// of that gets a smaller one, or a stream of such statements would crowd everyone else out.
    pub fn briefly<T>(&self, tenant: &str, mut options: RunOptions, work: impl FnOnce(RunOptions) -> T) -> T {
        let (debts, began) = (&self.shared.front.debts, self.host.now());
        let most_steps = debts.owed(tenant, began).map_or(u64::MAX, |_| BRIEF_STEPS);
        options.budget = Some(self.shared.config.tuning.inline_steps.min(most_steps));
        let (done, now) = (work(options), self.host.now());
        if now - began > Debts::BRIEF {
            debts.charge(tenant, now - began, now);
        }
        done
    }

    /// Does work that reads `image` on one of the tenants' threads. Dropping this future stops it.
    pub async fn at_length<T: Send + 'static>(
        &self,
        shard: &Shard,
        tenant: &Arc<str>,
        image: &Image,
        goal: Goal,
        work: impl Fn(&Engine, RunOptions) -> Result<T, Stop> + Send + Sync + 'static,
    ) -> Result<Result<T, Stop>, Cause> {
        let (shared, database, era, payer) =
            (self.shared.clone(), shard.id.0.clone(), shard.era(), tenant.clone());
        let run = move |stop| {
            // A large write keeps its lock while it waits here, or it might never finish.
            let on_miss = if shared.config.tuning.threads_may_block { OnMiss::Wait } else { OnMiss::Stop };
            let options = RunOptions {
                last: goal == Goal::Commit,
                era,
                on_miss,
                cancel: Some(stop),
                payer: Some(&payer),
                ..RunOptions::new(&database)
            };
            Some(work(&shared.engine, options)).filter(|done| !matches!(done, Err(Stop::Canceled)))
        };
        let readers = shard.join_readers(image);
        tokio::select! {
            biased;
            done = self.shared.front.threads.run(tenant, run) => match done {
                // A thread that waits for its pages misses one only when it has waited far too long.
                Some(Err(Stop::Miss(_))) if self.shared.config.tuning.threads_may_block => Err(Cause::BucketSlow),
                done => done.ok_or(Cause::Overloaded),
            },
            _ = readers.evicted.wait() => Err(Cause::PinLost),
        }
    }
}

pub fn inline(shard: &Shard, goal: Goal) -> RunOptions<'_> {
    RunOptions {
        last: goal == Goal::Commit,
        era: shard.era(),
        budget: Some(BRIEF_STEPS),
        ..RunOptions::new(&shard.id.0)
    }
}

/// Ends when one statement of a run has taken longer than its timeout.
async fn overrun(host: &Host, progress: &Progress) {
    let ((mut watched, _), mut spent) = (progress.current(), Duration::ZERO);
    loop {
        let (running, timeout) = progress.current();
        if mem::replace(&mut watched, running) != running {
            spent = Duration::ZERO;
        }
        let (left, began) = (timeout.unwrap_or(Duration::MAX).saturating_sub(spent), host.now());
        if left.is_zero() {
            return;
        }
        host.sleep(left.min(LOOK_EVERY)).await;
        // If the clock jumped or the process was paused, the statement did not run for that long.
        spent += (host.now() - began).min(10 * LOOK_EVERY);
    }
}

/// Replays the part's earlier steps, those that were undone too, and then runs its statements. Given the
/// `overlay` that those steps made of this image, it goes on from there instead.
fn perform(
    engine: &Engine,
    image: &Image,
    overlay: Option<&Image>,
    part: &Part,
    options: RunOptions,
) -> Result<Ran, Halt> {
    let (image, earlier) = overlay.map_or((image, &part.earlier[..]), |overlay| (overlay, &[]));
    let mut options = RunOptions { limits: part.terms.limits, ..options };
    let last = mem::replace(&mut options.last, false);
    let mut standing: Vec<&Step> = Vec::new();
    for step in earlier {
        undo(engine, image, &mut standing, step.depth, &options)?;
        standing.push(step);
    }
    undo(engine, image, &mut standing, part.depth, &options)?;
    options.last = last;
    let Run { mut answers, result, mut drawn } =
        replay(engine, image, &standing, &part.statements, &options)?;
    answers.drain(..standing.len().min(answers.len()));
    drawn.retain(|drawn| drawn.statement >= standing.len());
    drawn.iter_mut().for_each(|drawn| drawn.statement -= standing.len());
    let own = if part.interactive.is_some() && !last { drawn.clone() } else { Vec::new() };
    let (image, error) = result.map_or_else(|error| (None, Some(error)), |image| (Some(image), None));
    Ok(Ran { results: Results { answers, error, drawn: own }, image, drawn, delta: None })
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
        let mut digests_now = digests(&run.answers, run.result.as_ref().err());
        steps.iter().find(|step| digests_now.next() != Some(step.digest))
    };
    differs.map_or(Ok(run), |step| Err(conflict(step)))
}

/// A part may run this long under any lock. Going out of order for less would cost more than it saves: a busy
/// shard that is locked first stays locked for round trips, and can deadlock with those who keep the order.
pub const BRIEF_RUN: Duration = Duration::from_millis(30);
