//! A backend for one client at a time: images in a map. It records its calls, and fails on demand.

use std::{
    collections::BTreeMap,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use front::{Backend, Cancel, Direct, Ending, Outcome, Routed, Transaction};
use futures::{FutureExt, future::BoxFuture};
use pages::Image;
use parking_lot::Mutex;
use sql::{Answer, Description, Engine, RunOptions};
use values::{SqlError, SqlState};

type Images = BTreeMap<Arc<str>, Image>;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Nothing is answered or kept.
    Refuse(SqlState),
    /// The same, because its answers are out of date.
    Conflict,
    /// Every statement is answered, and then the commit fails.
    FailCommit(SqlState),
    /// The call does all its work, a commit too, and then reports an unknown outcome.
    LoseReply,
    /// Waits to be cancelled, and gives up.
    Hang,
    /// Waits to be cancelled, and commits all the same, as when the commit was already in flight.
    CommitLate,
}

/// Why a node cannot read the roles.
#[derive(Clone, Copy, PartialEq)]
pub enum Outage {
    OfTheirOwner,
    CutOff,
    /// The bucket has the mark of a revoke that it has not read.
    AfterRevoke,
}

/// The marks of revokes, as a node finds them in that outage.
struct Marks(Outage);

impl front::Revocations for Marks {
    fn mark(&self, _: u64) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    fn last_since(&self, generation: u64) -> BoxFuture<'_, u64> {
        match self.0 {
            Outage::OfTheirOwner => async move { generation }.boxed(),
            Outage::CutOff => std::future::pending().boxed(),
            Outage::AfterRevoke => async move { generation + 1 }.boxed(),
        }
    }
}

#[derive(Default)]
struct Shared {
    engine: Engine,
    images: Mutex<Images>,
    calls: Mutex<Vec<String>>,
    calls_of_duties: Mutex<usize>,
    launches: Mutex<usize>,
    filled: Mutex<usize>,
    outage: Mutex<Option<Outage>>,
    /// With how many calls are to pass first.
    fault: Mutex<Option<(usize, Fault)>>,
}

#[derive(Clone, Default)]
pub struct Databases(Arc<Shared>, Caller);

/// Only the calls of sessions are recorded, or made to fail.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Caller {
    #[default]
    Session,
    Duties,
    /// Gets hints that never change.
    MisledDuties,
}

fn options(database: &str) -> RunOptions<'_> {
    RunOptions { budget: Some(10_000_000), last: false, ..RunOptions::new(database) }
}

fn stopped(stop: sql::Stop) -> SqlError {
    match stop {
        sql::Stop::Asks(_, question) => (*question).into(),
        stop => SqlError::new(SqlState::INTERNAL, format!("{stop:?}")),
    }
}

impl Databases {
    /// With no session, and so no check of rights.
    pub async fn run_directly(&self, database: &str, template: &str) {
        let statement = sql::Statement::new(template.into(), Default::default(), sql::Effect::Write);
        let routed = Routed { database: database.into(), statement, terms: Default::default() };
        assert_eq!(self.clone().whole(vec![routed], Ending::Commit, &Cancel::default()).await.error, None);
    }

    pub fn called_by(&self, caller: Caller) -> Self {
        Self(self.0.clone(), caller)
    }

    pub fn copy(&self) -> Self {
        let images = Mutex::new(self.0.images.lock().clone());
        Self(Arc::new(Shared { images, ..Shared::default() }), self.1)
    }

    /// Such as `whole(m1,m2) describe(m1)`.
    pub fn take_calls(&self) -> String {
        std::mem::take(&mut *self.0.calls.lock()).join(" ")
    }

    /// Each would cost a bucket round trip. Hints are not among them.
    pub fn calls_of_duties(&self) -> usize {
        *self.0.calls_of_duties.lock()
    }

    /// How many launches were answered through their sockets.
    pub fn filled(&self) -> usize {
        *self.0.filled.lock()
    }

    pub fn launches(&self) -> usize {
        *self.0.launches.lock()
    }

    pub fn lose_roles(&self, outage: Outage) {
        *self.0.outage.lock() = Some(outage);
    }

    pub fn fail_next(&self, fault: Fault) {
        self.fail_call(Some((0, fault)));
    }

    /// Counts from 0, from now on.
    pub fn fail_call(&self, fault: Option<(usize, Fault)>) {
        *self.0.fault.lock() = fault;
    }

    fn due_fault(&self) -> Option<Fault> {
        let mut planned = (self.1 == Caller::Session).then(|| self.0.fault.lock())?;
        let (passing, fault) = planned.take()?;
        *planned = passing.checked_sub(1).map(|passing| (passing, fault));
        (passing == 0).then_some(fault)
    }

    pub async fn called(&self) {
        while self.0.calls.lock().is_empty() {
            tokio::task::yield_now().await;
        }
    }

    fn record<'a>(&self, call: &str, databases: impl IntoIterator<Item = &'a str>) {
        if self.1 == Caller::Session {
            self.0.calls.lock().push(format!("{call}({})", Vec::from_iter(databases).join(",")));
        } else {
            *self.0.calls_of_duties.lock() += 1;
        }
    }
}

pub struct Overlay {
    databases: Databases,
    changed: Images,
    savepoints: Vec<Images>,
    /// Those that have more rows to give, by their seeds.
    queries: BTreeMap<u64, (Arc<str>, Image, sql::Statement)>,
}

impl Overlay {
    fn image(&self, database: &str) -> Image {
        let committed = self.databases.0.images.lock();
        self.changed.get(database).or(committed.get(database)).cloned().unwrap_or_else(Image::empty)
    }

    async fn apply(&mut self, call: &str, statements: Vec<Routed>, cancel: &Cancel) -> Outcome {
        self.databases.record(call, statements.iter().map(|routed| &*routed.database));
        let fault = self.databases.due_fault();
        let mut outcome = Outcome::default();
        match fault {
            Some(Fault::Refuse(state)) => {
                return Outcome { error: Some(SqlError::new(state, "injected")), ..outcome };
            }
            Some(Fault::Conflict) => {
                return Outcome {
                    error: Some(SqlError::new(SqlState::RETRY, "injected").with_halt(values::Halt::Conflict)),
                    ..outcome
                };
            }
            Some(Fault::Hang) => return Outcome { error: Some(cancel.wait().await.clone()), ..outcome },
            Some(Fault::CommitLate) => drop(cancel.wait().await),
            Some(Fault::FailCommit(state)) => outcome.error = Some(SqlError::new(state, "injected")),
            Some(Fault::LoseReply) | None => {}
        }
        let (mut hearing, mut marks) = (sql::Hearing::default(), BTreeMap::new());
        for Routed { database, statement, .. } in statements {
            if statement.flow != sql::Flow::RollBack {
                marks.entry(statement.savepoint).or_insert_with(|| self.changed.clone());
            } else if let Some((_, earlier)) = marks.split_off(&statement.savepoint).pop_first() {
                self.changed = earlier;
            }
            let mut statement = sql::Statement::clone(&hearing.told(statement, &outcome.answers));
            // A gateway waits until an owner asks for this.
            statement.promote();
            let run = self.databases.0.engine.run(&self.image(&database), &[&statement], &options(&database));
            match run.map_err(stopped).and_then(|run| Ok((run.result?, run.answers))) {
                Ok((image, answers)) => {
                    if answers.iter().any(Answer::has_more) {
                        self.queries.insert(statement.seed, (database.clone(), image.clone(), statement));
                    }
                    self.changed.insert(database, image);
                    outcome.answers.extend(answers);
                }
                Err(error) => {
                    outcome.error = Some(error);
                    break;
                }
            }
        }
        if matches!(call, "whole" | "commit") && outcome.error.is_none() {
            outcome.error = self.store().err();
        }
        match fault {
            Some(Fault::LoseReply) => Outcome::failed(SqlError::new(SqlState::OUTCOME_UNKNOWN, "injected")),
            _ => outcome,
        }
    }

    /// Checks the deferred constraints, and commits.
    fn store(&mut self) -> Result<(), SqlError> {
        for (database, image) in &mut self.changed {
            let options = RunOptions { last: true, ..options(database) };
            *image = self.databases.0.engine.run(image, &[], &options).map_err(stopped)?.result?;
        }
        self.databases.0.images.lock().append(&mut self.changed);
        Ok(())
    }
}

impl Backend for Databases {
    type Transaction = Overlay;
    type Flight = (BoxFuture<'static, Outcome>, Cancel);

    async fn launch(
        &mut self,
        statements: Vec<Routed>,
        _: Option<Duration>,
        direct: Option<Direct<'_>>,
    ) -> Option<Self::Flight> {
        *self.0.launches.lock() += 1;
        let (mut this, cancel) = (self.clone(), Cancel::default());
        let own = cancel.clone();
        let Some(Direct { form, loan }) = direct else {
            return Some((async move { this.whole(statements, Ending::Commit, &own).await }.boxed(), cancel));
        };
        let form = form.to_vec();
        tokio::spawn(async move {
            let outcome = this.whole(statements.clone(), Ending::Commit, &own).await;
            let answered = statements.iter().map(|it| &it.statement).zip(&outcome.answers);
            let is_whole = outcome.error.is_none() && outcome.effects.is_none();
            match is_whole.then(|| front::fill(&form, &statements[0].database, answered)).flatten() {
                Some(filled) => {
                    *this.0.filled.lock() += 1;
                    loan.send(&filled, host::Host::real().wall_micros());
                }
                None => loan.give_back(Box::new(outcome)),
            }
        });
        Some((std::future::pending().boxed(), cancel))
    }

    async fn attend(&mut self, (_, own): &mut Self::Flight, cancel: &Cancel) {
        own.set(cancel.wait().await.clone()).unwrap();
        std::future::pending().await
    }

    fn take_back(&mut self, (call, _): &mut Self::Flight, letter: front::Letter) {
        *call = std::future::ready(*letter.downcast().unwrap()).boxed();
    }

    fn poll_flight(&mut self, (call, _): &mut Self::Flight, context: &mut Context) -> Poll<Option<Outcome>> {
        call.poll_unpin(context).map(|outcome| {
            if outcome.error.is_none() {
                return Some(outcome);
            }
            *call = std::future::ready(outcome).boxed();
            None
        })
    }

    async fn resume(&mut self, (mut call, own): Self::Flight, _: Vec<Routed>, cancel: &Cancel) -> Outcome {
        tokio::select! {
            biased;
            outcome = &mut call => return outcome,
            error = cancel.wait() => own.set(error.clone()).unwrap(),
        }
        call.await
    }

    async fn whole(&mut self, statements: Vec<Routed>, ending: Ending, cancel: &Cancel) -> Outcome {
        match ending {
            Ending::Commit => self.begin().apply("whole", statements, cancel).await,
            Ending::Rollback => self.begin().apply("undone", statements, cancel).await,
        }
    }

    fn begin(&mut self) -> Overlay {
        Overlay {
            databases: self.clone(),
            changed: Images::new(),
            savepoints: Vec::new(),
            queries: BTreeMap::new(),
        }
    }

    async fn describe(
        &mut self,
        statement: Routed,
        _: bool,
        cancel: &Cancel,
    ) -> Result<Description, SqlError> {
        self.begin().describe(statement, cancel).await
    }

    async fn exists(&mut self, database: &str) -> Result<bool, SqlError> {
        self.record("exists", [database]);
        Ok(!self.begin().image(database).is_empty())
    }

    async fn revision(&mut self, _: &str) -> Result<Option<u128>, SqlError> {
        if self.0.outage.lock().is_some() {
            return Err(SqlError::new(SqlState::RETRY, "injected"));
        }
        Ok((self.1 == Caller::MisledDuties).then_some(0))
    }

    fn revocations(&self) -> Option<Box<dyn front::Revocations>> {
        Some(Box::new(Marks((*self.0.outage.lock())?)))
    }
}

impl Transaction for Overlay {
    async fn run(&mut self, statements: Vec<Routed>, early_counts: bool, cancel: &Cancel) -> Outcome {
        self.apply(if early_counts { "run" } else { "run_vouched" }, statements, cancel).await
    }

    async fn describe(
        &mut self,
        Routed { database, statement, .. }: Routed,
        cancel: &Cancel,
    ) -> Result<Description, SqlError> {
        self.databases.record("describe", [&*database]);
        // No description is in doubt, since it cannot commit.
        match self.databases.due_fault() {
            Some(Fault::Refuse(state @ (SqlState::RETRY | SqlState::CANCELED))) => {
                return Err(SqlError::new(state, "injected"));
            }
            Some(Fault::Hang) => return Err(cancel.wait().await.clone()),
            _ => {}
        }
        let engine = &self.databases.0.engine;
        engine.describe(&self.image(&database), &statement, &options(&database)).map_err(stopped)?
    }

    async fn window(&mut self, query: u64, number: u32, _: &Cancel) -> Result<Answer, SqlError> {
        let (database, image, statement) = &self.queries[&query];
        let run = self.databases.0.engine.run(image, &[&statement.for_window(number)], &options(database));
        run.map_err(stopped).and_then(|mut run| run.result.map(|_| run.answers.remove(0)))
    }

    async fn databases(
        &mut self,
        among: Option<Vec<Arc<str>>>,
        _: &Arc<str>,
        _: &Cancel,
    ) -> Result<Vec<String>, SqlError> {
        self.databases.record("databases", among.iter().flatten().map(|name| &**name));
        let mut all = self.databases.0.images.lock().clone();
        all.extend(self.changed.clone());
        all.retain(|name, image| {
            !image.is_empty() && among.as_ref().is_none_or(|among| among.contains(name))
        });
        Ok(all.keys().map(ToString::to_string).collect())
    }

    fn savepoint(&mut self, _: Option<u32>) -> u32 {
        self.savepoints.push(self.changed.clone());
        self.savepoints.len() as u32 - 1
    }

    fn rollback_to(&mut self, savepoint: u32) {
        self.changed = self.savepoints[savepoint as usize].clone();
    }

    async fn commit(&mut self, statements: Vec<Routed>, cancel: &Cancel) -> Outcome {
        self.apply("commit", statements, cancel).await
    }
}
