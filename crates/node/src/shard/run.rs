//! Running a part's statements on an image, without ever holding up a thread that serves others.
//!
//! The usual statement takes microseconds, and runs in place. One that misses a page stops, and starts again once
//! the page has been fetched. One that runs long starts again on a thread of its own. Nothing here takes a lock.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use front::{Terms, count_answers};
use host::{Debts, Host, POLL_EVERY, Thread, Turn};
use pages::{Difference, Held, Image, Miss, OnMiss, PageError, Spill};
use parking_lot::Mutex;
use sql::{
    Description, Drawn, Engine, Occupation, Progress, RunOptions, Statement, Stop,
    locks::{Footprint, Wanted},
};
use values::{SqlError, SqlState};

use super::{
    earlier::Earlier,
    lock_waits::LockWaits,
    passing::{Obstacle, Passing, locking, may_pass_a_lock},
    pins::Pins,
    state::{Shard, Tenure, UnloggedUploads},
    streams::Ground,
};
use crate::{
    health::Health,
    metrics::Awaited,
    proof::Prover,
    rpc::{
        peers::Peers,
        plan::{Goal, Part, Results, Revised},
        refusal::{Cause, Need, Refusal, unreadable},
    },
    shared::{Context, Shared},
};

/// Several times what a billing transaction takes.
const BRIEF_STEPS: u64 = 10_000;
/// After this many fetches it is a scan, and starting again each time would be quadratic.
const INLINE_MISSES: u32 = 24;
/// Every database of a transaction across shards may stay locked while this much is uploaded.
const LARGEST_PREPARE: usize = 64 << 20;

/// What a part gave on one image.
pub struct Ran {
    pub results: Results,
    /// `None` after an error.
    pub image: Option<Image>,
    /// Its own statements are counted from 1 here, and 0 stands for all its earlier steps.
    pub drawn: Vec<Drawn>,
    /// See [`sql::Run::unanswered`].
    pub unanswered: Option<Box<sql::Answer>>,
    pub footprint: Box<Footprint>,
    /// Only a step can have this. Its answers then serve only to list the locks that must come first.
    pub short: Option<Box<Short>>,
    /// From the image that it ran on, if that was worked out on the run's own thread.
    delta: Option<Difference>,
    /// The first lock that its answers list.
    first_lock: Option<Box<Obstacle>>,
    round: sql::feed::Round,
}

/// The statement at `index` needs values from a sequence.
pub struct Short {
    index: usize,
    pub shortage: Box<sql::Shortage>,
    /// See [`sql::locks::PartialRun::tentative`].
    pub tentative: usize,
}

impl Short {
    /// The step is to give up all its values, and ask for new ones.
    pub fn of_no_values() -> Self {
        Self { index: 0, shortage: sql::Shortage::of_no_values().into(), tentative: 0 }
    }
}

impl From<Short> for Refusal {
    fn from(Short { index, shortage, .. }: Short) -> Self {
        Self::Short(index, shortage)
    }
}

/// A new image, and the delta that gives it.
pub struct Change {
    pub image: Image,
    pub delta: Difference,
    /// What to log in place of the delta, if that has been uploaded already.
    pub uploaded: Option<(Bytes, UnloggedUploads)>,
    /// When the statements that made it began to run, if any did. See [`super::capture`].
    pub round: Option<sql::feed::Round>,
}

impl Change {
    pub fn new(image: Image, delta: impl Into<Difference>) -> Self {
        Self { image, delta: delta.into(), uploaded: None, round: None }
    }
}

/// See [`sql::Merged`].
pub struct Merged {
    pub transactions: Vec<(Vec<sql::Answer>, Footprint)>,
    pub change: Option<Change>,
    pub have_run_twice: bool,
}

impl Ran {
    fn of_image(image: Image, round: sql::feed::Round) -> Self {
        let (results, drawn, unanswered, footprint, short, delta, first_lock) = Default::default();
        Self { results, image: Some(image), drawn, unanswered, footprint, short, delta, first_lock, round }
    }

    /// `None` if it has neither changed anything nor notified.
    pub fn change(&self, base: &Image) -> Option<Change> {
        let image = self.image.as_ref()?;
        let mut delta = self.delta.clone().unwrap_or_else(|| image.delta_from(base).into());
        if let Some(rows) = sql::Owed::of(image).and_then(|owed| owed.rows.as_ref()) {
            delta.attach_rows(image.identity(), rows.pieces());
        } else if base.is_empty() && !image.is_empty() && self.round.captures_all() {
            // The feed would take it for a copy that the last release has made.
            delta.attach_rows(image.identity(), Vec::new());
        }
        (!delta.is_empty() || image.note().is_some())
            .then(|| Change { round: Some(self.round), ..Change::new(image.clone(), delta) })
    }

    /// Its answers, and then the effects of what has none.
    pub fn effects(&self) -> impl Iterator<Item = &sql::Answer> {
        self.results.answers.iter().chain(self.unanswered.as_deref())
    }

    /// Whether it has run an earlier step again that wants a lock.
    pub fn has_replayed_lock(&self) -> bool {
        self.first_lock.as_ref().is_some_and(|it| it.statement.is_none() && !it.has_handlers)
    }

    /// Whether another that has committed since may have later values of a sequence than its steps, here or elsewhere.
    fn may_have_drawn_too_early(&self, part: &Part) -> bool {
        self.footprint.has_overtaken_draws()
            || part.earlier.iter().any(|it| it.statement.only_locks_changes())
    }

    /// Readies for the session the effects of a failed statement or of COMMIT. Only a step has more use for their locks.
    fn report_effects(&mut self, part: &Part, goal: Goal) {
        if let Some(effects) = self.unanswered.as_mut().and_then(|it| it.effects.take()) {
            self.results.add_effects(effects);
            crate::rpc::format13::fold_commit(&mut self.results, part);
        }
        self.unanswered
            .take_if(|it| goal == Goal::Commit || !it.has_locks_or_searches() && self.short.is_none());
    }

    /// As if the statement at this index had failed.
    pub fn fail_at(&mut self, index: usize, error: SqlError) {
        self.results.answers.truncate(index);
        self.drawn.retain(|drawn| drawn.statement <= index);
        (self.results.error, self.image, self.unanswered) = (Some(error), None, None);
        (self.short, self.results.unanswered) = (None, None);
    }

    /// Fails a part that wrote too much. It is an error like any other, which follows the part's answers.
    pub fn limit_prepare(&mut self, base: &Image) {
        if self.image.as_ref().is_some_and(|it| it.dirty_bytes() > base.dirty_bytes() + LARGEST_PREPARE) {
            let message =
                format!("a transaction across databases may write {} MiB to each", LARGEST_PREPARE >> 20);
            (self.results.error, self.image) = (Some(SqlError::new(SqlState::LIMIT_EXCEEDED, message)), None);
        }
    }
}

/// What earlier attempts at a part have taught us.
#[derive(Default)]
pub struct Effort {
    held: Held,
    misses: u32,
    /// Whether it needs a thread of its own.
    pub long: bool,
    /// Once it has, it is no longer refused for want of another.
    has_had_thread: bool,
    /// For its next attempt on a thread.
    pub spill: Option<Box<Spill>>,
    /// See [`RunOptions::moves_table`].
    pub moves_table: bool,
    /// An object of the past may have expired, which is no damage. So its loss is left here for the caller to judge.
    is_on_the_past: bool,
    pub lost: Option<Box<PageError>>,
    /// See [`Listing::Contents`](sql::locks::Listing::Contents).
    pub compares_rows: bool,
    /// Its caller deals with a run that is [`Short`].
    pub locks_first: bool,
    /// For a step: see [`Locking::refused`](sql::locks::Locking::refused).
    pub refused: Vec<Wanted>,
    /// Set once it has met a locked row.
    pub passing: Option<Box<Passing>>,
    /// Set if a query that gives a window of its rows may be asked for the next.
    pub ground: Option<Box<Ground>>,
    /// See [`RunOptions::rights_change`].
    pub rights_change: Option<Arc<sql::RightsChange>>,
}

impl Effort {
    pub fn on_the_past() -> Self {
        Self { is_on_the_past: true, ..Self::default() }
    }

    pub fn lose(&mut self, error: PageError) -> Refusal {
        self.lost = Some(Box::new(error));
        Cause::PinLost.into()
    }
}

enum Halt {
    Stopped(Stop),
    /// A replayed statement gave another answer.
    Conflict,
}

/// Runs statements, fetching the pages that they miss.
pub struct Runner {
    shared: Arc<Shared>,
    host: Host,
    health: Arc<Health>,
    prover: Arc<Prover>,
    pub pins: Arc<Pins>,
    pub lock_waits: LockWaits,
}

impl Runner {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        pins: &Arc<Pins>,
        peers: &Arc<Peers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            health: health.clone(),
            prover: prover.clone(),
            pins: pins.clone(),
            lock_waits: LockWaits::new(cx, peers),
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
        let kept = Drawn::latest(drawn.iter().filter(|drawn| drawn.statement <= reached));
        let statements: Vec<_> = kept.map(|drawn| drawn.restoration()).collect();
        if statements.is_empty() {
            return Ok(None);
        }
        let part = Arc::new(Part { statements, ..Part::new(shard.id.clone()) });
        // It fails only if the database itself was created by the transaction, and then nothing is left to keep.
        Ok(self.run_unlocked(shard, base, &part, Goal::Rollback, &mut Effort::default()).await?.change(base))
    }

    /// Runs to the end, fetching pages and waiting for a thread as needed.
    pub async fn run_unlocked(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        loop {
            match self.attempt(shard, image, part, goal, effort).await {
                Err(Refusal::Unready(Need::Pages(miss))) => {
                    Box::pin(self.fetch(shard, image, *miss, Some(part), effort)).await?
                }
                Err(Refusal::Unready(Need::Row)) => {
                    let passing = effort.passing.as_mut().expect("it has met the row's lock");
                    let began = self.host.now();
                    Box::pin(passing.wait(&self.lock_waits, shard, part)).await?;
                    part.spend(|spent| spent.on_locks += self.host.now() - began);
                }
                // It has lost its thread. The pool's own loop keeps its time on record between turns, without which
                // a crowd would go on taking threads from each other.
                Err(Refusal::Unready(Need::Thread)) => effort.has_had_thread = false,
                result => return result,
            }
        }
    }

    /// One attempt, which moves to a thread if it has to. It is [`Refusal::Unready`] if it misses a page, or loses its thread.
    pub async fn attempt(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        match self.run_in_place(shard, image, part, goal, effort).await {
            Err(Refusal::Unready(Need::Thread)) => {
                Box::pin(self.run_on(None, shard, image, part, goal, effort)).await
            }
            result => result,
        }
    }

    /// One attempt on this thread. It is [`Refusal::Unready`] if it misses a page or needs a thread of its own.
    pub async fn run_in_place(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Part,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        effort.long |= part.is_large() || effort.ground.is_some() && part.window().is_some_and(|it| it > 0);
        if effort.long {
            return Err(Need::Thread.into());
        }
        let (earlier, locking) = self.starting_point(shard, image, part, goal, effort);
        let turn = Turn::begin(&self.host);
        let performed = self.briefly(part.tenant(), |budget| {
            let (locking, rights_change) = (locking.clone(), effort.rights_change.as_ref());
            let options = RunOptions { budget, locking, rights_change, ..inline(shard, goal) };
            perform(
                &|image, all, options| self.shared.engine.run(image, all, options),
                &self.shared.engine,
                image,
                &earlier,
                part,
                options,
            )
        });
        let took = turn.time_taken(&self.host);
        self.count(shard, part, goal, performed.as_ref().ok(), took);
        part.spend(|spent| spent.on_processor += took);
        self.conclude(shard, part, goal, performed, effort).await
    }

    /// Runs the first of these whole transactions, which have the same tenant and limits, to one change. The rest must run alone.
    pub fn run_merged(&self, shard: &Shard, image: &Image, parts: &[&Arc<Part>]) -> Option<Merged> {
        let (first, front, engine) = (parts[0], &self.shared.front, &self.shared.engine);
        let locking = Some(locking(shard, first, Goal::Commit, None)).filter(|it| it.is_taken.is_none())?;
        let (budget, limits) = (Some(self.budget_of(first.tenant())), first.terms.limits);
        let options = RunOptions { budget, limits, locking, ..inline(shard, Goal::Commit) };
        let (round, turn) = (engine.capture.round(), Turn::begin(&self.host));
        let merged =
            engine.run_merged(image, &Vec::from_iter(parts.iter().map(|it| &it.statements[..])), &options);
        let count = merged.as_ref().map_or(0, |it| it.transactions.len());
        let took = turn.time_taken_by(&self.host, count);
        if took > Debts::BRIEF * count.max(1) as u32 {
            front.debts.charge(first.tenant(), took, self.host.now());
        }
        let ran = merged.as_ref().map(|it| Ran::of_image(it.image.clone(), round));
        self.count(shard, first, Goal::Commit, ran.as_ref(), took);
        let sql::Merged { mut transactions, have_run_twice, .. } = merged?;
        for ((answers, _), part) in transactions.iter_mut().zip(parts) {
            part.spend(|spent| spent.on_processor += took / count as u32);
            part.spending.report(answers);
            count_answers(answers, &front.transit, first.tenant()).ok()?;
        }
        Some(Merged { transactions, change: ran?.change(image), have_run_twice })
    }

    /// Adds an attempt to `pg_stat_database`.
    fn count(&self, shard: &Shard, part: &Part, goal: Goal, ran: Option<&Ran>, processor_time: Duration) {
        let is_present = part.terms.as_of.is_none() && (goal == Goal::Commit || !part.may_write());
        let image = ran.and_then(|ran| ran.image.as_ref()).filter(|_| is_present);
        let size = image.map(|image| (shard.epoch.0, image.bytes_in_use())).unwrap_or_default();
        let totals = sql::DatabaseTotals { processor_time, size, ..Default::default() };
        self.shared.front.totals().add(&shard.id.0, &totals);
    }

    /// The overlay that spares it its earlier steps, and what it must know of locks.
    fn starting_point(
        &self,
        shard: &Shard,
        image: &Image,
        part: &Part,
        goal: Goal,
        effort: &Effort,
    ) -> (Earlier, sql::locks::Locking) {
        let mut locking = locking(shard, part, goal, effort.passing.as_deref());
        locking.refused.extend(&effort.refused);
        if effort.compares_rows {
            (locking.listing, locking.keeps_rows) = (sql::locks::Listing::Contents, true);
        }
        // Running them again is how it comes to wait for a row that has been locked since.
        let is_clear = |overlay: &Image| {
            let owed = sql::Owed::of(overlay).filter(|_| locking.is_taken.is_some());
            !owed.is_some_and(|owed| may_pass_a_lock(shard, part, goal, &owed.footprint))
        };
        let overlay = self.pins.overlay_of(part, shard, image).filter(is_clear);
        let pin = part.ran_on.filter(|_| part.has_searched()).and_then(|pin| self.pins.get(pin, shard).ok());
        let searched = pin.and_then(|pin| Some(Box::new((pin.base.state, shard.row_locks_of(part)?))));
        (Earlier { overlay, searched }, locking)
    }

    /// Finds a statement's types, fetching pages and moving to a thread as needed.
    pub async fn describe(
        &self,
        shard: &Shard,
        image: &Image,
        statement: &Arc<Statement>,
        terms: &Terms,
        effort: &mut Effort,
    ) -> Result<Result<Description, SqlError>, Refusal> {
        let statement = statement.clone();
        let describe = move |engine: &Engine, image: &Image, options: &RunOptions| {
            engine.describe(image, &statement, options)
        };
        self.inspect(shard, image, terms, effort, describe).await
    }

    /// Asks the engine about an image in the same way.
    pub async fn inspect<T: Send + 'static>(
        &self,
        shard: &Shard,
        image: &Image,
        terms: &Terms,
        effort: &mut Effort,
        ask: impl Fn(&Engine, &Image, &RunOptions) -> Result<T, Stop> + Clone + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        let (tenant, limits) = (terms.tenant_or(&shard.id.0), terms.limits);
        loop {
            let (own, ask) = (image.clone(), ask.clone());
            let ask = move |engine: &Engine, options: RunOptions| {
                ask(engine, &own, &RunOptions { limits, ..options })
            };
            let answered = match effort.long {
                false => self.within(self.budget_of(tenant), tenant, |budget| {
                    ask(&self.shared.engine, RunOptions { budget, ..inline(shard, Goal::Pin) })
                }),
                true => self.at_length(None, shard, tenant, image, Goal::Pin, ask).await?,
            };
            match answered {
                Ok(answer) => return Ok(answer),
                Err(Stop::OverBudget) if !effort.long => effort.long = true,
                Err(Stop::Miss(miss)) => self.fetch(shard, image, miss, None, effort).await?,
                Err(Stop::Unreadable(error)) if effort.is_on_the_past => return Err(effort.lose(error)),
                Err(Stop::Unreadable(error)) => return Err(self.blame(shard, error).await),
                Err(Stop::OverLimit(error)) => return Err(Refusal::Failed(error)),
                Err(Stop::Asks(_, question)) => return Err(Refusal::Asks(question)),
                Err(Stop::OverBudget | Stop::Canceled | Stop::Short(..) | Stop::Needs(..)) => {
                    return Err(Refusal::Canceled);
                }
            }
        }
    }

    /// In `pg_stat_activity`, until the result is dropped.
    pub fn show(&self, part: &Part, occupation: Occupation) -> front::waits::Occupied<'_> {
        self.shared.front.occupations().begin(part.terms.process, occupation)
    }

    pub async fn await_thread(&self, tenant: &Arc<str>) -> Thread {
        self.shared.front.threads.reserve(tenant).await
    }

    pub async fn fetch(
        &self,
        shard: &Shard,
        image: &Image,
        miss: Miss,
        part: Option<&Part>,
        effort: &mut Effort,
    ) -> Result<(), Refusal> {
        // A cold write can fetch for seconds, and after a handover it could only be refused at the end of them.
        if shard.state.lock().tenure == Tenure::Left {
            return Err(Cause::Moving.into());
        }
        effort.misses += 1;
        effort.long |= effort.misses > INLINE_MISSES || effort.held.is_full();
        let _shown = part.map(|part| self.show(part, Occupation::Pages));
        let began = self.host.now();
        let fetched = self.health.within_deadline(image.fetch(miss, &mut effort.held)).await;
        let waited = self.host.now() - began;
        part.inspect(|part| part.spend(|spent| spent.on_pages += waited));
        self.shared.metrics.waited(Awaited::Page, waited);
        match fetched? {
            Ok(()) => Ok(()),
            Err(error) if effort.is_on_the_past => Err(effort.lose(error)),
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

    /// Turns the end of an attempt into its result, or into what the next attempt needs.
    async fn conclude(
        &self,
        shard: &Shard,
        part: &Part,
        goal: Goal,
        performed: Result<Ran, Halt>,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        let stop = match performed {
            Ok(Ran { short: Some(short), .. }) if !part.keeps_locks(goal) || !effort.locks_first => {
                return Err((*short).into());
            }
            Ok(mut ran) => {
                effort.passing.iter().for_each(|passing| passing.secure(shard, &ran.footprint));
                let has_lost_locks = || {
                    part.course.stops_writers
                        && shard.row_locks_of(part).is_none_or(|holder| holder.count() == 0)
                };
                let lacks_lock = || {
                    let holder = shard.row_locks_of(part);
                    let is_held = |wanted| holder.as_ref().is_some_and(|it| it.stops_writers_of(&wanted));
                    !ran.footprint.locks_before_draws().all(is_held)
                };
                if goal == Goal::Commit
                    && ran.may_have_drawn_too_early(part)
                    && (has_lost_locks() || lacks_lock())
                    || goal == Goal::Commit
                        && ran.footprint.has_drawn_without_locks()
                        && ran.footprint.has_overtaken_draws()
                {
                    return Err(Cause::Conflict.into());
                }
                if let Some(first) = ran.first_lock.take_if(|_| !part.keeps_locks(goal)) {
                    // To wait for them again would be out of its order, and could deadlock.
                    if first.statement.is_none() && has_lost_locks() {
                        return Err(Cause::Conflict.into());
                    }
                    let passing =
                        effort.passing.get_or_insert_with(|| Box::new(Passing::new(&self.host, shard, part)));
                    match (first.statement, passing.meet(*first)) {
                        (_, None) => return Err(Need::Row.into()),
                        (Some(index), Some(error)) => ran.fail_at(index, error),
                        (None, Some(error)) => return Err(error.into()),
                    }
                }
                ran.report_effects(part, goal);
                part.spending.report(&mut ran.results.answers);
                // The answers' memory is counted now, while a refusal can still say that nothing was committed.
                let Results { answers, revised, unanswered, error: _ } = &mut ran.results;
                let unanswered = unanswered.as_deref_mut().map(std::slice::from_mut);
                let revised = revised.as_mut().map(|revised| &mut revised.answers[..]);
                for answers in revised.into_iter().chain(unanswered).chain([&mut answers[..]]) {
                    count_answers(answers, &self.shared.front.transit, part.tenant())?;
                }
                return Ok(ran);
            }
            Err(Halt::Conflict) => return Err(Cause::Conflict.into()),
            Err(Halt::Stopped(stop)) => stop,
        };
        match stop {
            Stop::OverBudget => effort.long = true,
            Stop::Miss(miss) => return Err(Need::Pages(Box::new(miss)).into()),
            Stop::Unreadable(error) if effort.is_on_the_past => return Err(effort.lose(error)),
            Stop::Unreadable(error) => return Err(Box::pin(self.blame(shard, error)).await),
            Stop::Needs(_, template) => return Err(Refusal::Needs(template)),
            Stop::Asks(_, question) => return Err(Refusal::Asks(question)),
            Stop::Canceled => return Err(Refusal::Canceled),
            Stop::OverLimit(error) => return Err(Refusal::Failed(error)),
            Stop::Short(..) => unreachable!("it has been made a result"),
        }
        Err(Need::Thread.into())
    }

    /// One attempt on a thread of its own. Without a `thread`, it waits for one.
    pub async fn run_on(
        &self,
        thread: Option<Thread>,
        shard: &Shard,
        image: &Image,
        part: &Arc<Part>,
        goal: Goal,
        effort: &mut Effort,
    ) -> Result<Ran, Refusal> {
        let shown = self.show(part, Occupation::Running);
        let thread = match mem::replace(&mut effort.has_had_thread, true) && thread.is_none() {
            true => Some(self.await_thread(part.tenant()).await),
            false => thread,
        };
        // A run that waits holds its own pages, and needs the allowance that these take up.
        if self.shared.config.tuning.threads_may_block {
            effort.held = Held::default();
        }
        let (earlier, locking) = self.starting_point(shard, image, part, goal, effort);
        let (base, whole, pages) = (image.clone(), part.clone(), self.shared.pages.clone());
        let progress = Arc::new(Progress::new(part.all_statements().next().and_then(|it| it.timeout)));
        let (watched, spill) = (progress.clone(), Mutex::new(effort.spill.take()));
        let (moves_table, rights_change) = (effort.moves_table, effort.rights_change.clone());
        let streaming = effort.ground.clone().map(|ground| (ground, self.pins.clone(), self.shared.clone()));
        let (host, waiters) = (self.host.clone(), shown.waiters());
        let work = move |engine: &Engine, options: RunOptions| {
            let run: Run<'_> = &|image, statements, options| match (&streaming, statements) {
                (Some((ground, pins, shared)), [only]) => {
                    pins.streams.run(shared, ground, image, only, options)
                }
                _ => engine.run(image, statements, options),
            };
            let options = RunOptions {
                progress: Some(&progress),
                moves_table,
                locking: locking.clone(),
                rights_change: rights_change.as_ref(),
                ..options
            };
            let run = || waiters.watch(&host, || perform(run, engine, &base, &earlier, &whole, options));
            let readings = || (host.thread_time(), waiters.time());
            let mut before = None;
            whole.spend(|_| before = Some(readings()));
            let (performed, ran_on) = match spill.lock().take() {
                Some(spill) => {
                    spill.during(run).map_err(|error| Stop::OverLimit(sql::cannot_sort(&error).into()))?
                }
                None => (run(), base.clone()),
            };
            if let Some((before, after)) = before.map(|before| (before, readings())) {
                let (busy, waited) = (after.0.saturating_sub(before.0), after.1 - before.1);
                whole.spend(|it| {
                    (it.on_processor, it.on_pages) = (it.on_processor + busy, it.on_pages + waited)
                });
            }
            match performed {
                Err(Halt::Stopped(stop)) => Err(stop),
                // Comparing a hundred megabytes of pages would hold a serving thread up too.
                Ok(ran) if goal == Goal::Commit => Ok(Ok(Ran {
                    delta: ran.image.as_ref().map(|image| pages.difference(image, &ran_on)),
                    ..ran
                })),
                performed => Ok(performed),
            }
        };
        let done = tokio::select! {
            biased;
            done = self.at_length(thread, shard, part.tenant(), image, goal, work) => done?,
            () = overrun(&self.host, &watched) => Err(Stop::OverLimit(Box::new(sql::timed_out()))),
        };
        let performed = done.unwrap_or_else(|stop| Err(Halt::Stopped(stop)));
        self.count(shard, part, goal, performed.as_ref().ok(), Duration::ZERO);
        self.conclude(shard, part, goal, performed, effort).await
    }

    /// Runs on this thread, within a budget. A debtor's is too small to make some plans, and until this thread has them,
    /// ordinary statements would all queue for threads of their own. So now and then it gets a whole one.
    fn briefly(&self, tenant: &str, run: impl Fn(Option<u64>) -> Result<Ran, Halt>) -> Result<Ran, Halt> {
        let (budget, whole) = (self.budget_of(tenant), self.shared.config.tuning.inline_steps);
        match self.within(budget, tenant, &run) {
            Err(Halt::Stopped(Stop::OverBudget))
                if budget < whole && self.shared.front.debts.pardon(tenant, self.host.now()) =>
            {
                self.within(whole, tenant, &run)
            }
            ran => ran,
        }
    }

    /// A tenant that has often needed most of its budget gets a smaller one, or a stream of such statements would crowd
    /// everyone else out.
    fn budget_of(&self, tenant: &str) -> u64 {
        let is_in_debt = self.shared.front.debts.is_in_debt(tenant, self.host.now());
        self.shared.config.tuning.inline_steps.min(if is_in_debt { BRIEF_STEPS } else { u64::MAX })
    }

    /// Does work on this thread, and charges the tenant if it was not brief.
    fn within<T>(&self, budget: u64, tenant: &str, work: impl FnOnce(Option<u64>) -> T) -> T {
        let (turn, done) = (Turn::begin(&self.host), work(Some(budget)));
        let took = turn.time_taken(&self.host);
        if took > Debts::BRIEF {
            self.shared.front.debts.charge(tenant, took, self.host.now());
        }
        done
    }

    /// Does work that reads `image` on one of the tenants' threads. Dropping this future stops it. A caller
    /// that brings its `thread` never waits for another, and gets [`Refusal::Unready`] if that one is taken away.
    pub async fn at_length<T: Send + 'static>(
        &self,
        thread: Option<Thread>,
        shard: &Shard,
        tenant: &Arc<str>,
        image: &Image,
        goal: Goal,
        work: impl Fn(&Engine, RunOptions) -> Result<T, Stop> + Send + Sync + 'static,
    ) -> Result<Result<T, Stop>, Refusal> {
        let (shared, database, era, payer) =
            (self.shared.clone(), shard.id.0.clone(), shard.era(), tenant.clone());
        let run = move |stop| {
            // A scan waits for its pages here, since starting again at each miss might never finish.
            let on_miss = if shared.config.tuning.threads_may_block { OnMiss::Wait } else { OnMiss::Stop };
            let options = RunOptions {
                last: goal == Goal::Commit,
                era,
                on_miss,
                cancel: Some(stop),
                payer: Some(&payer),
                ..RunOptions::new(&database)
            };
            let began = shared.host.thread_time();
            let done = work(&shared.engine, options);
            let processor_time = shared.host.thread_time().saturating_sub(began);
            shared
                .front
                .totals()
                .add(&database, &sql::DatabaseTotals { processor_time, ..Default::default() });
            Some(done).filter(|done| !matches!(done, Err(Stop::Canceled)))
        };
        let done = async {
            match thread {
                Some(thread) => thread.run(run).await.ok_or(Cause::Overloaded)?.ok_or(Need::Thread.into()),
                None => Ok(self.shared.front.threads.run(tenant, run).await.ok_or(Cause::Overloaded)?),
            }
        };
        let done = match goal {
            // The pin is a reader already, and pays for its overlay too.
            Goal::Pin => done.await?,
            _ => {
                let reader = self.pins.readers.join(&shard.id, image);
                reader.tenant.get_or_init(|| tenant.clone());
                reader.unless_evicted(done).await?
            }
        };
        match done {
            // A thread that waits for its pages misses one only when it has waited far too long.
            Err(Stop::Miss(_)) if self.shared.config.tuning.threads_may_block => {
                Err(Cause::BucketSlow.into())
            }
            done => Ok(done),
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
        host.sleep(left.min(POLL_EVERY)).await;
        // If the clock jumped or the process was paused, the statement did not run for that long.
        spent += (host.now() - began).min(10 * POLL_EVERY);
    }
}

/// [`Engine::run`], or what stands for it.
type Run<'a> = &'a dyn Fn(&Image, &[&Statement], &RunOptions) -> Result<sql::Run, Stop>;

/// A replay gives SKIP LOCKED every free row, as a serial order would. Only if its client was told otherwise does it keep to
/// the rows of the first run.
fn perform(
    run: Run,
    engine: &Engine,
    image: &Image,
    earlier: &Earlier,
    part: &Part,
    options: RunOptions,
) -> Result<Ran, Halt> {
    let round = engine.capture.round();
    if earlier.overlay.is_some() || !part.has_searched() {
        return perform_once(run, round, image, earlier.overlay.as_ref(), part, options);
    }
    let findings = Arc::<Mutex<sql::locks::Findings>>::default();
    let judged = |keeps_rows, findings: &Arc<_>| {
        let locking = sql::locks::Locking {
            keeps_rows,
            findings: Some(Arc::clone(findings)),
            ..options.locking.clone()
        };
        RunOptions { locking, cancel: options.cancel.clone(), ..options }
    };
    // A running total is another one now, but not because of the job that has come.
    let is_explained = |findings: &sql::locks::Findings| {
        let Some((snapshot, _)) = earlier.searched.as_deref() else { return Ok(false) };
        let without =
            engine.without_passed_rows(findings, [snapshot, image], &options).map_err(Halt::Stopped)?;
        let (control, steps) = (Arc::default(), Part { statements: Vec::new(), ..part.clone() });
        let options = RunOptions { last: false, ..judged(true, &control) };
        perform_once(run, round, &without.ok_or(Halt::Conflict)?, None, &steps, options)?;
        Ok(findings.is_explained_by(&control.lock()))
    };
    let attempt = |keeps_rows| {
        let ran = perform_once(run, round, image, None, part, judged(keeps_rows, &findings))?;
        let findings = findings.lock();
        let stands = earlier.excuses(&findings, engine, image, &options).map_err(Halt::Stopped)?
            && (!findings.needs_explaining() || is_explained(&findings)?);
        stands.then_some(ran).ok_or(Halt::Conflict)
    };
    match attempt(false) {
        Err(Halt::Conflict) => attempt(true),
        // It may have failed for a job that its client never had.
        Ok(free) if free.image.is_none() && free.short.is_none() => match attempt(true) {
            Err(Halt::Conflict) => Ok(free),
            kept => kept,
        },
        free => free,
    }
}

/// Replays the part's earlier steps, those that were undone too, and then runs its statements. Given the
/// `overlay` that those steps made of this image, it goes on from there instead.
fn perform_once(
    run: Run,
    round: sql::feed::Round,
    image: &Image,
    overlay: Option<&Image>,
    part: &Part,
    options: RunOptions,
) -> Result<Ran, Halt> {
    let (image, earlier) = overlay.map_or((image, &part.earlier[..]), |overlay| (overlay, &[]));
    let options = RunOptions { limits: part.terms.limits, is_past: part.terms.as_of.is_some(), ..options };
    let statements: Vec<_> = earlier.iter().map(|step| &step.statement).chain(&part.statements).collect();
    let mut short = None;
    let sql::Run { mut answers, result, mut drawn, unanswered, footprint } =
        match run(image, &statements, &options) {
            Ok(run) => run,
            // It needed no more than it had when its client was answered.
            Err(Stop::Short(index, ..) | Stop::Needs(index, _) | Stop::Asks(index, _))
                if index < earlier.len() =>
            {
                return Err(Halt::Conflict);
            }
            Err(Stop::Short(index, shortage, partial_run)) => {
                let sql::locks::PartialRun { mut answers, tentative } = *partial_run;
                short = Some(Box::new(Short {
                    index: index - earlier.len(),
                    shortage: shortage.into(),
                    tentative,
                }));
                let (unanswered, result) = (
                    answers.pop().map(Box::new),
                    Err(SqlError::new(SqlState::CANCELED, "the run was stopped")),
                );
                sql::Run { answers, result, drawn: Vec::new(), unanswered, footprint: Footprint::default() }
            }
            Err(other) => return Err(Halt::Stopped(other)),
        };
    let lock_of = |(at, answer): (usize, &sql::Answer)| {
        let (statement, has_handlers) = (at.checked_sub(earlier.len()), answer.guarded.is_some());
        Some(Box::new(Obstacle { wanted: *answer.locks.first()?, statement, has_handlers }))
    };
    let stands = |(at, _): &(usize, _)| earlier.get(*at).is_none_or(|step| !step.is_undone);
    let first_lock = answers.iter().chain(unanswered.as_deref()).enumerate().filter(stands).find_map(lock_of);
    let (mut again, mut revised) = (answers.drain(..earlier.len().min(answers.len())), None::<Box<Revised>>);
    for step in earlier {
        match again.next() {
            Some(answer) if answer.digest() == step.digest => {}
            Some(answer) if step.is_revised_by(&answer) => {
                revised.get_or_insert_default().add(step.statement.seed, answer)
            }
            _ => return Err(Halt::Conflict),
        }
    }
    drop(again);
    drawn.iter_mut().for_each(|drawn| drawn.statement = (drawn.statement + 1).saturating_sub(earlier.len()));
    let (image, error) = result.map_or_else(|error| (None, Some(error)), |image| (Some(image), None));
    Ok(Ran {
        results: Results { answers, error, revised, unanswered: None },
        image,
        drawn,
        unanswered,
        footprint: footprint.into(),
        short,
        delta: None,
        first_lock,
        round,
    })
}
