//! Running a part under its shard's lock. One rule keeps the lock free: slow work happens before it is taken.
//!
//! 1. The usual part takes the lock and runs in place, in microseconds.
//! 2. A part that would have to wait for a page, a thread, an upload, its write rate, a row or a recall lets go of
//!    the lock, and *rehearses*: it does all of that on the tip, with no lock. It then takes the lock and adopts the result if
//!    the tip has not moved, or else runs again in place, with its pages now at hand.
//! 3. A slow part whose tip has moved has *lost the race*, and on a busy shard it would lose every time. Only such
//!    a part runs at length under the lock, and it gets its thread before it asks for the lock.
//!
//! So an endless statement never takes the lock, and a cold one never holds it while it fetches.

use std::{future::pending, mem, sync::Arc, time::Duration};

use host::{Host, Thread};
use pages::Image;
use protocol::Tip;

use super::{
    lock::Guard,
    passing::{Passing, may_pass_a_lock},
    run::{Change, Effort, Ran, Runner},
    sharing::{Recalled, Sharer},
    state::Shard,
    uploads::Uploads,
};
use crate::{
    metrics::Awaited,
    rpc::{
        place::{Rank, Wait},
        plan::{Goal, Part},
        refusal::{Cause, Need, Refusal},
    },
    shared::{Context, Shared},
};

/// What a brief part is said to have taken, if it has waited for a row.
pub const ROW_WAIT: Duration = Duration::from_millis(1);

/// A part on its way to the lock, with all that has been done for it so far.
pub struct Job {
    part: Arc<Part>,
    goal: Goal,
    /// A prepare must be durable by the vote deadline, so it cannot wait for uploads once it is appended.
    is_prepare: bool,
    effort: Effort,
    /// Whether its last run left something to upload before it could be appended.
    must_upload: bool,
    /// Whether it has found that it changes a shared database.
    must_recall: bool,
    recalled: Option<Recalled>,
    pub has_rehearsed: bool,
    /// Whether it takes the lock [in company](super::company), if there is one.
    pub may_share: bool,
    has_asked_for_thread: bool,
    /// How long it has waited for threads and for the lock.
    waited: Duration,
    /// With the shard's era at the time.
    rehearsal: Option<Box<(Executed, u64)>>,
}

/// What a part did to one version.
pub struct Executed {
    pub tip: Tip<Image>,
    pub ran: Ran,
    /// What a commit would keep.
    pub change: Option<Change>,
}

impl Job {
    /// For a transaction on one shard.
    pub fn alone(part: &Arc<Part>, goal: Goal) -> Self {
        let (part, effort) = (part.clone(), Effort::default());
        Self {
            part,
            goal,
            is_prepare: false,
            effort,
            must_upload: false,
            must_recall: false,
            recalled: None,
            has_rehearsed: false,
            may_share: false,
            has_asked_for_thread: false,
            waited: Duration::ZERO,
            rehearsal: None,
        }
    }

    /// For a part of a transaction across shards.
    pub fn to_prepare(part: &Arc<Part>, goal: Goal) -> Self {
        Self { is_prepare: true, ..Self::alone(part, goal) }
    }

    /// Whether running it again takes long, even with its pages at hand.
    pub fn is_slow(&self) -> bool {
        self.needs_thread() || self.must_upload
    }

    fn explain(&self, refusal: Refusal) -> Refusal {
        if self.effort.passing.is_some() { refusal.after_a_wait() } else { refusal }
    }

    /// Has its rehearsal take a firm pass on each of its rows. It takes over those of an `earlier` one.
    pub fn insist(&mut self, host: &Host, shard: &Shard, earlier: Option<Self>) {
        let kept = earlier.and_then(|it| it.effort.passing);
        let passing = kept.unwrap_or_else(|| Box::new(Passing::new(host, shard, &self.part)));
        self.effort.passing.insert(passing).insist();
    }

    fn waits_for_rows(&self) -> u32 {
        self.effort.passing.as_ref().map_or(0, |it| it.waits())
    }

    fn lock_wait(&self, wait: Wait) -> Wait {
        if self.has_rehearsed && self.is_slow() || self.effort.passing.is_some() {
            wait.to_finish()
        } else {
            wait.after(self.waited)
        }
    }

    fn needs_thread(&self) -> bool {
        self.effort.long || self.part.is_large()
    }

    pub fn executed(&self, tip: Tip<Image>, mut ran: Ran) -> Executed {
        let commits = self.goal == Goal::Commit;
        if commits && self.is_prepare {
            ran.limit_prepare(&tip.state);
        }
        Executed { change: commits.then(|| ran.change(&tip.state)).flatten(), tip, ran }
    }

    fn check_recalled(
        &mut self,
        shard: &Shard,
        Executed { tip, ran, change }: &Executed,
    ) -> Result<(), Need> {
        let changes = || change.as_ref().is_some_and(|it| !it.delta.is_empty()) || !ran.drawn.is_empty();
        let must_recall = shard.sharing.must_recall(&tip.state) && changes();
        self.must_recall |= must_recall;
        if must_recall { Err(Need::Recall) } else { Ok(()) }
    }

    /// The result of the rehearsal, if `tip` still has the content that it ran on.
    fn adopt(&mut self, shard: &Shard, tip: &Tip<Image>) -> Option<Executed> {
        let (Executed { tip: base, mut ran, mut change }, era) = *self.rehearsal.take()?;
        // One of its rows may have been locked since.
        if shard.row_locks.get().is_some_and(|locks| locks.has_others_than(self.part.interactive))
            && (!self.is_slow()
                || ran.image.is_none()
                || may_pass_a_lock(shard, &self.part, self.goal, &ran.footprint))
        {
            return None;
        }
        // A snapshot may have been published meanwhile, and the result must then stand on that.
        let image = ran.image.as_ref().unwrap_or(&base.state).moved(&base.state, &tip.state)?;
        for stale in ran.image.iter_mut().chain(change.as_mut().map(|change| &mut change.image)) {
            *stale = image.clone();
        }
        (era == shard.era()).then(|| Executed { tip: tip.clone(), ran, change })
    }
}

/// Nearly every lock is free, and counting those would cost more than taking them.
const LEAST_COUNTED_WAIT: Duration = Duration::from_micros(100);

/// Takes shards' locks, and runs parts under them.
pub struct Locker {
    shared: Arc<Shared>,
    host: Host,
    runner: Arc<Runner>,
    uploads: Arc<Uploads>,
    sharer: Arc<Sharer>,
}

impl Locker {
    pub fn new(
        cx: &Context,
        runner: &Arc<Runner>,
        uploads: &Arc<Uploads>,
        sharer: &Arc<Sharer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            runner: runner.clone(),
            uploads: uploads.clone(),
            sharer: sharer.clone(),
        })
    }

    /// Goes through as many of the three steps as it takes.
    pub async fn run(&self, shard: &Shard, job: &mut Job, wait: Wait) -> Result<(Guard, Executed), Refusal> {
        // Bulk loads of one database would each rehearse only to lose to the one that has the lock.
        job.has_rehearsed |= job.part.is_large() && shard.is_held_slowly();
        loop {
            let mut result = self.run_briefly(shard, job, wait).await;
            if can_supply(&result) && job.has_rehearsed && job.is_slow() {
                result = Box::pin(self.run_at_length(shard, job, wait)).await;
            }
            if !can_supply(&result) {
                return result.map_err(|refusal| job.explain(refusal));
            }
            Box::pin(self.rehearse(shard, job, wait)).await.map_err(|refusal| job.explain(refusal))?;
        }
    }

    /// Step 1. Gives [`Refusal::Unready`] rather than wait for anything but the lock.
    pub async fn run_briefly(
        &self,
        shard: &Shard,
        job: &mut Job,
        wait: Wait,
    ) -> Result<(Guard, Executed), Refusal> {
        if job.needs_thread() && job.rehearsal.is_none() {
            return Err(Need::Thread.into());
        }
        let (lock, tip) = self.lock(shard, job, wait).await?;
        let executed = match job.adopt(shard, &tip) {
            Some(mut executed) => {
                job.part.spending.report(&mut executed.ran.results.answers);
                executed
            }
            None => {
                let ran =
                    self.runner.run_in_place(shard, &tip.state, &job.part, job.goal, &mut job.effort).await?;
                job.executed(tip, ran)
            }
        };
        job.check_recalled(shard, &executed)?;
        job.must_upload =
            job.is_prepare && self.uploads.would_vote_late(&executed.tip, executed.change.as_ref());
        if job.must_upload { Err(Need::Upload.into()) } else { Ok((lock, executed)) }
    }

    /// Step 2. Returns how long the part took if it is slow, and otherwise zero.
    pub async fn rehearse(&self, shard: &Shard, job: &mut Job, wait: Wait) -> Result<Duration, Refusal> {
        if job.goal == Goal::Commit {
            shard.await_write_rate(&self.host, &job.part).await?;
        }
        (job.has_rehearsed, job.recalled) = (true, None);
        let waits = job.waits_for_rows();
        // A run in place that has its pages shows whether it needs a thread, for which its patience is limited.
        let (mut began, mut tip, mut era) = (self.host.now(), shard.tip(self.host.now())?, shard.era());
        let (part, goal) = (&job.part.clone(), job.goal);
        let mut ran = self.runner.run_in_place(shard, &tip.state, part, goal, &mut job.effort).await;
        while let Err(Refusal::Unready(Need::Pages(miss))) = ran {
            self.runner.fetch(shard, &tip.state, *miss, Some(part), &mut job.effort).await?;
            ran = self.runner.run_in_place(shard, &tip.state, part, goal, &mut job.effort).await;
        }
        if job.needs_thread() {
            let thread = self.await_thread(job, wait).await?;
            (began, tip, era) = (self.host.now(), shard.tip(self.host.now())?, shard.era());
            ran = self.runner.run_on(Some(thread), shard, &tip.state, part, goal, &mut job.effort).await;
        }
        if matches!(ran, Err(Refusal::Unready(_))) {
            ran = self.runner.run_unlocked(shard, &tip.state, part, goal, &mut job.effort).await;
        }
        match ran {
            Ok(ran) => {
                let executed = self.upload(shard, job, tip, ran).await?;
                _ = job.check_recalled(shard, &executed);
                job.rehearsal = Some(Box::new((executed, era)));
            }
            // There was no room for the version that we ran on, so this race is lost.
            Err(Refusal::Retry(Cause::PinLost, _)) => {}
            Err(refusal) => return Err(refusal),
        }
        // One that has waited for a row must not be refused for being late, as a brief one would be.
        let least = if job.waits_for_rows() > waits { ROW_WAIT } else { Duration::ZERO };
        let took = if job.is_slow() { self.host.now() - began } else { least };
        if job.must_recall {
            job.recalled = Some(Box::pin(self.sharer.recall(&shard.id, &shard.sharing)).await?);
        }
        Ok(took)
    }

    /// Step 3. It still gives [`Refusal::Unready`] if it turns out to lack something, or loses its thread.
    async fn run_at_length(
        &self,
        shard: &Shard,
        job: &mut Job,
        wait: Wait,
    ) -> Result<(Guard, Executed), Refusal> {
        if job.goal == Goal::Commit {
            shard.await_write_rate(&self.host, &job.part).await?;
        }
        let mut thread = match job.needs_thread() {
            // Work that has run once is worth finishing, so this wait is not held to its patience.
            true => Some(self.runner.await_thread(job.part.tenant()).await),
            false => None,
        };
        let (lock, tip) = tokio::select! {
            biased;
            locked = self.lock(shard, job, wait) => locked?,
            () = taken_away(thread.as_ref()) => return Err(Need::Thread.into()),
        };
        lock.set_rank(Rank::SLOW);
        let is_slice = job.part.statements.first().is_some_and(|first| first.slice().is_some());
        thread.iter_mut().for_each(|thread| thread.is_urgent = is_slice);
        let (part, goal, effort) = (&job.part, job.goal, &mut job.effort);
        let ran = match thread {
            Some(_) => self.runner.run_on(thread, shard, &tip.state, part, goal, effort).await,
            None => self.runner.run_in_place(shard, &tip.state, part, goal, effort).await,
        };
        match ran {
            // A snapshot needed the memory. The tip now stands on that snapshot, so this does not happen twice.
            Err(Refusal::Retry(Cause::PinLost, _)) => Err(Need::NewerTip.into()),
            ran => {
                let executed = self.upload(shard, job, tip, ran?).await?;
                job.check_recalled(shard, &executed)?;
                Ok((lock, executed))
            }
        }
    }

    async fn await_thread(&self, job: &mut Job, wait: Wait) -> Result<Thread, Cause> {
        let (began, thread) = (self.host.now(), self.runner.await_thread(job.part.tenant()));
        // A bulk loader would rather be slowed than refused, and so would work that has run once already.
        if job.part.is_large() || mem::replace(&mut job.has_asked_for_thread, true) {
            return Ok(thread.await);
        }
        let thread = self.host.timeout(wait.after(job.waited).patience, thread).await;
        job.waited += self.host.now() - began;
        thread.ok_or(Cause::Overloaded)
    }

    async fn lock(&self, shard: &Shard, job: &mut Job, wait: Wait) -> Result<(Guard, Tip<Image>), Refusal> {
        let check_write_rate = || shard.check_write_rate(&self.host, &job.part, job.goal, job.has_rehearsed);
        check_write_rate()?;
        let wait = job.lock_wait(wait);
        let began = self.host.now();
        let _guest = match job.part.terms.may_only_read {
            // One that holds other locks must not keep them waiting for a crowd.
            true => {
                let patience = if wait.is_first() { wait.patience } else { wait.grace };
                Some(self.host.timeout(patience, shard.guests.lock()).await.ok_or(Cause::LockBusy)?)
            }
            false => None,
        };
        // Any other holder is done in microseconds.
        let _shown =
            shard.lock.slow_write().map(|_| self.runner.show(&job.part, sql::Occupation::DatabaseLock));
        let (lock, now) = (shard.lock_or_share(&self.host, wait, job.may_share).await?, self.host.now());
        job.part.spend(|spent| spent.on_locks += now - began);
        job.waited += now - began;
        if now - began >= LEAST_COUNTED_WAIT {
            self.shared.metrics.waited(Awaited::Lock, now - began);
        }
        // Those who were before us in the queue may have used up the burst.
        check_write_rate()?;
        Ok((lock, shard.tip(now)?))
    }

    /// Does the uploads that would make a prepare's vote late.
    pub async fn upload(
        &self,
        shard: &Shard,
        job: &mut Job,
        tip: Tip<Image>,
        ran: Ran,
    ) -> Result<Executed, Cause> {
        let mut executed = job.executed(tip, ran);
        job.must_upload =
            job.is_prepare && self.uploads.would_vote_late(&executed.tip, executed.change.as_ref());
        if job.must_upload {
            self.uploads.finish(shard, &executed.tip, executed.change.as_mut()).await?;
        }
        Ok(executed)
    }
}

/// Whether a part lacks something that slow work would get. The lock's holder may be waiting for a lock of ours.
fn can_supply<T>(result: &Result<T, Refusal>) -> bool {
    matches!(result, Err(Refusal::Unready(need)) if !matches!(need, Need::Lock))
}

async fn taken_away(thread: Option<&Thread>) {
    match thread {
        Some(thread) => thread.taken_away().await,
        None => pending().await,
    }
}
