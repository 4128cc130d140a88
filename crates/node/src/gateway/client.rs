//! A client connection's side of a transaction: split it by shard, send it on, and try again when
//! that is both safe and likely to help.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use front::{Backend, Cancel, Direct, Ending, Inquiry, Letter, Outcome, Report, Routed, Transaction};
use futures::{FutureExt, future::join_all};
use host::Stage;
use pages::Image;
use parking_lot::Mutex;
use protocol::{ShardId, Timestamp};
use sql::{ALWAYS_THERE, Description, Effect, RunOptions};
use values::{SqlError, SqlState};

use super::{
    flight::Flight, interactive::Interactive, overdue, past::moment_of, patience::Patience,
    reservations::Reservations, slices, tries::Tries,
};
use crate::{
    admin::views::is_for_views,
    health::ANSWER_DEADLINE,
    incarnation::{Incarnation, Incarnations},
    metrics::Kind,
    proof::Proven,
    rpc::{
        deadline::Deadline,
        link::HANG_UP_AFTER,
        message::{Notice, Reply, Request, Task},
        place::LOCK_PATIENCE,
        plan::{Goal, Part, Plan, Results, Token},
        refusal::{Cause, Refusal},
    },
    shared::Shared,
};

#[derive(Clone)]
pub struct Client {
    pub(super) writers: Arc<super::promotion::Writers>,
    pub node: Arc<Incarnations>,
    /// The shards that the last interactive attempt read, if it failed.
    pub failed_on: Arc<Mutex<Vec<ShardId>>>,
    /// What that transaction had asked of which databases exist, if anything.
    pub failed_listing: Arc<Mutex<Option<super::interactive::Asked>>>,
    /// Its next transaction is to lock the rows that its ids follow, even if it has arrived whole.
    pub locks_for_draws: Arc<AtomicBool>,
    /// Those that it would need to run again.
    pub reservations: Arc<Mutex<Reservations>>,
    pub claim: Arc<std::sync::OnceLock<crate::rpc::claims::OpenClaim>>,
    /// The incarnation in which its request arrived. It is zero for the node's own work.
    arrived_in: Arc<AtomicU64>,
    /// The first try of the next whole transaction, if that has been launched already.
    resumed: Arc<Mutex<Option<Box<Flight>>>>,
    /// See [`Patience`].
    is_patient: Arc<AtomicBool>,
    pub(super) began_at_standby: bool,
    /// At a standby, the roles by which this request's statements have been allowed.
    pub(super) relied_on: Arc<Mutex<Vec<front::RoleVersion>>>,
}

/// A transaction being put together.
#[derive(Default)]
pub struct Draft {
    pub parts: Vec<Part>,
    pub order: Vec<usize>,
}

impl Draft {
    pub fn part(&mut self, shard: ShardId) -> usize {
        self.parts.iter().rposition(|part| part.shard == shard).unwrap_or_else(|| {
            self.parts.push(new_part(shard));
            self.parts.len() - 1
        })
    }

    pub fn add(&mut self, statements: impl IntoIterator<Item = Routed>) {
        for Routed { database, statement, terms } in statements {
            let index = self.part(ShardId(database));
            self.parts[index].terms = terms;
            self.parts[index].creates |= statement.creates_database();
            self.parts[index].statements.push(statement);
            self.order.push(index);
        }
    }

    pub fn plan(self, goal: Goal) -> Arc<Plan> {
        Arc::new(Plan { parts: self.parts.into_iter().map(Arc::new).collect(), order: self.order, goal })
    }
}

impl Client {
    pub(super) fn token(&self) -> Token {
        Token::new(&self.node.shared.host)
    }

    pub(crate) fn new(node: Arc<Incarnations>) -> Self {
        let (failed_on, reservations, claim, arrived_in, resumed, writers, is_patient) = Default::default();
        Self {
            node,
            failed_on,
            failed_listing: Arc::default(),
            locks_for_draws: Arc::default(),
            reservations,
            claim,
            arrived_in,
            resumed,
            writers,
            is_patient,
            began_at_standby: false,
            relied_on: Arc::default(),
        }
    }

    pub(crate) fn of_a_session(node: Arc<Incarnations>) -> Self {
        Self { began_at_standby: node.shared.is_standby() || node.shared.is_retired(), ..Self::new(node) }
    }

    pub(super) fn patience(&self) -> Option<Patience> {
        self.is_patient.load(Relaxed).then(|| Patience::new(&self.node.shared.host))
    }

    /// The incarnation through which a change may be sent. A request from before a fence may have waited for any time,
    /// and its client may have written again through another node, so no later incarnation takes it on.
    fn sender_of_changes(&self) -> Result<Arc<Incarnation>, Refusal> {
        let incarnation = self.node.current();
        let is_ours = [0, incarnation.me.0].contains(&self.arrived_in.load(Relaxed));
        is_ours.then_some(incarnation).ok_or(Cause::Outlived.into())
    }

    /// Asks a shard's owner until it replies, or there is no point, or time is up. Cancelling only stops
    /// work that has appended nothing, and the reply says whether it did, so a commit in flight is
    /// never reported as a failure.
    pub async fn ask(
        &self,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (may_commit, has_deadline) = (task.may_commit(), !matches!(task, Task::Exists | Task::Revision));
        let overdue = async {
            if has_deadline {
                cancel.wait().await;
            }
            overdue::give_up(&self.node.shared, shard, may_commit).await
        };
        // A step may have changed its pin, so its transaction sends it again.
        let patience = self.patience().filter(|_| !matches!(task, Task::Step { .. }));
        let tries = match patience {
            None => self.retry(shard, task, creates, cancel).left_future(),
            Some(patience) => self.insist(patience, shard, task, creates, cancel).boxed().right_future(),
        };
        tokio::select! {
            biased;
            reply = tries => reply.map_err(|refusal| refusal.at(shard)),
            refusal = overdue => Err(refusal),
        }
    }

    async fn insist(
        &self,
        mut patience: Patience,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        loop {
            match self.retry(shard, task.clone(), creates, cancel).await {
                asked @ (Ok(_) | Err(Refusal::Retry(Cause::PinLost, _))) => return asked,
                Err(refusal) => patience.bear(refusal, cancel).await?,
            }
        }
    }

    /// A merchant's transaction may spend half of its time behind its others.
    async fn count_under_way(&self, merchant: &Arc<str>, cancel: &Cancel) -> Result<host::Counted, Refusal> {
        let shared = &self.node.shared;
        tokio::select! {
            biased;
            counted = shared.under_way.begin(merchant) => Ok(counted),
            _ = cancel.wait() => Err(why_canceled(cancel)),
            () = async { shared.host.sleep(LOCK_PATIENCE / 2).await } => Err(Cause::Overloaded.into()),
        }
    }

    async fn admit(&self, task: &Task, cancel: &Cancel) -> Result<Option<Box<host::Counted>>, Refusal> {
        let counted = match task.begins().and_then(|terms| terms.tenant.as_ref()) {
            Some(merchant) => Some(Box::new(Box::pin(self.count_under_way(merchant, cancel)).await?)),
            _ => None,
        };
        self.node.current().admit(Stage::Clients, task).await?;
        Ok(counted)
    }

    async fn retry(
        &self,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        if is_for_views(shard, &task) {
            let incarnation = self.node.current();
            let consulted =
                Box::pin(incarnation.health.unless_canceled(cancel, incarnation.views.consult(task))).await;
            return match consulted {
                Err(Refusal::Canceled) => Err(why_canceled(cancel)),
                consulted => consulted,
            };
        }
        let host = &self.node.shared.host;
        // Every queue on the way, here and at the owner, counts towards one deadline.
        let mut flight =
            self.resumed.lock().take_if(|_| matches!(task, Task::Run(..) | Task::Coordinate(..)));
        let asked_at = flight.as_ref().map_or_else(|| host.now(), |flight| flight.asked_at);
        let (_counted, began) = match &mut flight {
            Some(flight) => (flight.counted.take(), asked_at),
            None => (self.admit(&task, cancel).await?, host.now()),
        };
        let mut tries = Tries::new(Deadline::of_arrival(asked_at), began);
        loop {
            let asked = if let Some(flight) = flight.take()
                && let Some(heard) = Box::pin(flight.land(&task, cancel)).await
            {
                heard
            } else {
                let incarnation =
                    if task.may_commit() { self.sender_of_changes()? } else { self.node.current() };
                let _waiting = match &task {
                    _ if creates || task.begins().is_none() => None,
                    Task::Coordinate(plan) => {
                        incarnation.router.admit(plan.parts.iter().map(|it| &it.shard))?
                    }
                    _ => incarnation.router.admit([shard])?,
                };
                let (shard, creates) = match &task {
                    // The last attempt may have shown another of its shards to be the busiest.
                    Task::Coordinate(plan) => {
                        let part = incarnation.coordinator.locking.coordinating(plan);
                        (&part.shard, part.creates)
                    }
                    _ => (shard, creates),
                };
                incarnation
                    .router
                    .ask_owner_by(tries.deadline, shard, task.clone(), creates, cancel)
                    .await
                    .map(|(_, reply)| reply)
            };
            let pause = match asked {
                Ok(reply) => return crate::rpc::format13::unless_asking(reply, shard, &task),
                Err(Refusal::Canceled) => break,
                // Ours may be the older of two copies with the same content, which no recall would end.
                Err(Refusal::Retry(Cause::Recalled, Some(shared))) => {
                    self.node.current().shared_copies.ask_for(&shared.0);
                    return Err(Refusal::Retry(Cause::Recalled, Some(shared)));
                }
                Err(refusal) => {
                    tries.aftermath = self.node.current().pacing.aftermath();
                    tries.pause_after(&refusal, &task, host.now()).ok_or(refusal)?
                }
            };
            if cancel.initialized() {
                break;
            }
            host.sleep(host.jitter(pause)).await;
        }
        Err(why_canceled(cancel))
    }

    pub async fn ask_cancellably(&self, part: &Part, task: Task, cancel: &Cancel) -> Result<Reply, Refusal> {
        self.ask(&part.shard, task, part.creates, cancel).await
    }

    pub async fn submit(&self, plan: &Arc<Plan>, cancel: &Cancel) -> Result<Reply, Refusal> {
        let Some(first) = plan.parts.first() else { return Ok(Reply::Results(Proven::silence())) };
        self.ask_cancellably(first, Task::of(plan), cancel).await
    }

    /// Runs a transaction to its end, after its earlier statements have taken `spent`.
    pub async fn finish(
        &self,
        plan: Arc<Plan>,
        spent: Duration,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let Shared { host, metrics, .. } = &*self.node.shared;
        let began = self.resumed.lock().as_ref().map_or_else(|| host.now(), |flight| flight.asked_at);
        let mut plan = self.writers.promoted(&plan).unwrap_or(plan);
        let result = loop {
            let result = self.see_through(&plan, cancel).await;
            let Err(Refusal::Needs(template)) = &result else { break result };
            self.writers.note(template);
            let Some(promoted) = self.writers.promoted(&plan) else { break result };
            plan = promoted;
        };
        Kind::of(&plan).inspect(|&kind| metrics.time(kind, &result, spent + (host.now() - began)));
        let dropped = plan.dropped();
        if result.is_ok() && !dropped.is_empty() {
            let secured = dropped.into_iter().map(|shard| self.ask(shard, Task::SecureDrop, false, cancel));
            // The drop has committed, so no failure here may say otherwise.
            Box::pin(host.timeout(ANSWER_DEADLINE, join_all(Vec::from_iter(secured)))).await;
        }
        result
    }

    async fn see_through(&self, whole: &Arc<Plan>, cancel: &Cancel) -> Result<Results, Refusal> {
        // A damaged database's stand-in does not go with it to a new owner.
        const MOST_STAND_INS: usize = 4;
        let (mut plan, mut missing, mut stand_ins) = (whole.clone(), None, 0);
        loop {
            match self.submit(&plan, cancel).await {
                Ok(Reply::Results(results)) => {
                    let results = results.into_inner();
                    let Some((shard, error)) = missing.take().filter(|_| results.error.is_none()) else {
                        return Ok(results);
                    };
                    // The answers are newer than the error, which must be true of their moment too.
                    if results.answers.is_empty() || Box::pin(self.has_no_lease(&shard)).await? {
                        return Ok(Results { error: Some(error), unanswered: None, ..results });
                    } else if plan.sets_sequence() {
                        return Err(Cause::Conflict.into());
                    }
                    plan = whole.clone();
                }
                Ok(reply) => return Err(Refusal::unexpected(reply)),
                Err(Refusal::NoSuchShard(shard)) => {
                    let error;
                    (plan, error) = self.without(&plan, &shard)?;
                    missing = error.map(|error| (shard, error)).or(missing);
                }
                Err(Refusal::Failed(error))
                    if error.state == SqlState::CORRUPT && stand_ins < MOST_STAND_INS =>
                {
                    let Some((shard, rest)) = plan.only_drops() else { return Err(Refusal::Failed(error)) };
                    stand_ins += 1;
                    // Its owner will not try to read it again, so the rest of the transaction must be able to commit.
                    if Box::pin(self.see_through(&Arc::new(rest), cancel)).await?.error.is_some() {
                        return Err(Refusal::Failed(error));
                    }
                    Box::pin(self.ask(shard, Task::OpenToDrop, false, cancel)).await?;
                }
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// CREATE DATABASE with a template, as a transaction of its own.
    async fn copy(
        &self,
        Routed { database, statement, terms }: Routed,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        if let Some(moment) = moment_of(&terms) {
            self.check_moment(moment, cancel).await?;
            // A template that turns out to have no lease must never have had one.
            self.fix_names(moment, cancel).await?;
        }
        let part = Arc::new(Part { statements: vec![statement], terms, ..Part::new(ShardId(database)) });
        // A mistake must not leave a lease behind for ever.
        part.copying()?;
        match self.ask(&part.shard, Task::Copy(part.clone()), true, cancel).await? {
            Reply::Results(results) => Ok(results.into_inner()),
            reply => Err(Refusal::unexpected(reply)),
        }
    }

    async fn has_no_lease(&self, shard: &ShardId) -> Result<bool, Refusal> {
        match self.ask(shard, Task::Exists, false, &Cancel::default()).await {
            Err(Refusal::NoSuchShard(_)) => Ok(true),
            reply => reply.map(|_| false),
        }
    }

    /// What is left to do when a shard has never existed: the statements before its first, which
    /// fails. A mistyped name must not leave a lease behind for ever. If that statement does not
    /// mind (DROP DATABASE IF EXISTS), the shard is claimed after all.
    fn without(&self, plan: &Plan, shard: &ShardId) -> Result<(Arc<Plan>, Option<SqlError>), Refusal> {
        let mut draft = Draft {
            parts: plan.parts.iter().map(|part| Part::clone(part)).collect(),
            order: plan.order.clone(),
        };
        let index =
            draft.parts.iter().position(|part| part.shard == *shard && !part.creates).ok_or(Cause::Moving)?;
        let Some(error) = self.refusal_of_absent(&draft.parts[index]) else {
            draft.parts[index].creates = true;
            return Ok((draft.plan(plan.goal), None));
        };
        draft.order.truncate(draft.order.iter().position(|&part| part == index).ok_or(Cause::Conflict)?);
        draft.parts.remove(index);
        draft.order.iter_mut().for_each(|part| *part -= usize::from(*part > index));
        for (index, part) in draft.parts.iter_mut().enumerate() {
            part.statements.truncate(draft.order.iter().filter(|&&owner| owner == index).count());
        }
        Ok((draft.plan(Goal::Rollback), Some(error)))
    }

    /// The error that a part's first statement gets from a database that does not exist.
    pub fn refusal_of_absent(&self, part: &Part) -> Option<SqlError> {
        let options = on_nothing(&part.shard);
        let first: Vec<_> = part.statements.iter().take(1).collect();
        self.node.shared.engine.run(&Image::empty(), &first, &options).ok()?.result.err()
    }

    pub async fn describe_on(
        &self,
        routed: Routed,
        pin: Option<Token>,
        early: bool,
        cancel: &Cancel,
    ) -> Result<Description, Refusal> {
        let (shard, statement) = (ShardId(routed.database), Arc::new(routed.statement));
        let (moment, creates) = (moment_of(&routed.terms), *shard.0 == *ALWAYS_THERE);
        let task = Task::Describe { statement: statement.clone(), terms: routed.terms, pin, early };
        let reply = match moment {
            Some(moment) => Box::pin(self.ask_as_of(moment, &shard, task, creates, cancel)).await,
            // A drop looks the same whatever it drops, and that may be unreadable.
            None if sql::drops_database(&statement, &shard.0) => Err(Refusal::NoSuchShard(shard)),
            None => self.ask(&shard, task, creates, cancel).await,
        };
        match reply {
            Ok(Reply::Described(described)) => {
                let may_be_outdated = pin.is_some() || moment.is_some();
                Ok(Description { may_be_outdated, ..described.into_inner()? })
            }
            Ok(Reply::Forecast(description)) if early => {
                Ok(Description { may_be_outdated: true, ..description })
            }
            Ok(reply) => Err(Refusal::unexpected(reply)),
            Err(Refusal::NoSuchShard(shard)) => {
                let options = on_nothing(&shard);
                let described = self.node.shared.engine.describe(&Image::empty(), &statement, &options);
                Ok(described.map_err(|_| Refusal::NoSuchShard(shard.clone()))??)
            }
            Err(refusal) => Err(refusal),
        }
    }
}

impl slices::Committer for Client {
    fn host(&self) -> &host::Host {
        &self.node.shared.host
    }

    fn detached(&self) -> Self {
        Self::new(self.node.clone())
    }

    async fn commit(&self, statements: Vec<Routed>, cancel: &Cancel) -> Result<Results, Refusal> {
        let mut draft = Draft::default();
        draft.add(statements);
        self.finish(draft.plan(Goal::Commit), Duration::ZERO, cancel).await
    }
}

impl Backend for Client {
    type Transaction = Interactive;
    type Flight = Flight;

    fn begin_request(&mut self) {
        self.arrived_in.store(self.node.current_id().0, Relaxed);
        if self.began_at_standby {
            self.relied_on.lock().clear();
        }
    }

    fn rely_on(&mut self, version: front::RoleVersion) {
        let mut relied_on = self.relied_on.lock();
        if !relied_on.contains(&version) {
            relied_on.push(version);
        }
    }

    fn is_standby(&self) -> bool {
        self.is_at_standby()
    }

    fn set_patient(&mut self, is_patient: bool) {
        self.is_patient.store(is_patient, Relaxed);
    }

    async fn launch(
        &mut self,
        statements: Vec<Routed>,
        time: Option<Duration>,
        direct: Option<Direct<'_>>,
    ) -> Option<Flight> {
        if self.is_at_standby() {
            return None;
        }
        let mut draft = Draft::default();
        draft.add(statements);
        let plan = draft.plan(Goal::Commit);
        Flight::launch(
            self.sender_of_changes().ok()?,
            self.writers.promoted(&plan).unwrap_or(plan),
            time,
            direct,
        )
        .await
    }

    async fn attend(&mut self, flight: &mut Flight, cancel: &Cancel) {
        flight.attend(cancel).await;
    }

    fn take_back(&mut self, flight: &mut Flight, letter: Letter) {
        flight.take_back(letter);
    }

    fn poll_flight(&mut self, flight: &mut Flight, context: &mut Context) -> Poll<Option<Outcome>> {
        flight.poll(context)
    }

    async fn resume(&mut self, flight: Flight, statements: Vec<Routed>, cancel: &Cancel) -> Outcome {
        *self.resumed.lock() = Some(Box::new(flight));
        let resumed = self.whole(statements, Ending::Commit, cancel).await;
        // Whatever came of it without hearing the first try, that may have committed.
        self.resumed.lock().take().map_or(resumed, |_| outcome(Err(Refusal::unknown(Cause::Lost))))
    }

    async fn whole(&mut self, statements: Vec<Routed>, ending: Ending, cancel: &Cancel) -> Outcome {
        if let ([only], Ending::Commit) = (&statements[..], ending)
            && only.statement.effect == Effect::CopyDatabase
            && !self.is_at_standby()
        {
            return outcome(Box::pin(self.copy(only.clone(), cancel)).await);
        } else if self.is_at_standby() || statements.iter().any(|routed| routed.terms.as_of.is_some()) {
            return match ending {
                Ending::Commit => Box::pin(self.begin().commit(statements, cancel)).await,
                Ending::Rollback => Box::pin(self.begin().run(statements, false, cancel)).await,
            };
        } else if ending == Ending::Commit && slices::go_in_slices(&statements) {
            return outcome(Box::pin(slices::define_in_slices(self, statements, cancel)).await);
        }
        let mut draft = Draft::default();
        draft.add(statements);
        let goal = if ending == Ending::Commit { Goal::Commit } else { Goal::Rollback };
        let (plan, incarnation) = (draft.plan(goal), self.node.current());
        if incarnation.pacing.may_apply() && plan.parts.iter().all(|part| part.terms.tenant.is_none()) {
            return outcome(
                Box::pin(incarnation.pacing.pace(self.finish(plan, Duration::ZERO, cancel), cancel)).await,
            );
        }
        drop(incarnation);
        outcome(self.finish(plan, Duration::ZERO, cancel).await)
    }

    fn begin(&mut self) -> Interactive {
        Interactive::new(self.clone(), Reservations::default())
    }

    fn begin_again(&mut self) -> Interactive {
        let mut again = Interactive::new(self.clone(), std::mem::take(&mut self.reservations.lock()));
        again.expect_setval();
        again
    }

    async fn describe(
        &mut self,
        statement: Routed,
        early: bool,
        cancel: &Cancel,
    ) -> Result<Description, SqlError> {
        if self.is_at_standby() {
            return Box::pin(self.begin().describe(statement, cancel)).await;
        }
        self.describe_on(statement, None, early, cancel).await.map_err(Refusal::into_error)
    }

    async fn window(&mut self, query: Routed, number: u32, cancel: &Cancel) -> Result<sql::Answer, SqlError> {
        self.read_past_window(query, number, cancel).await.map_err(|refusal| match refusal.into_error() {
            // Its client has named no moment.
            error if error.state == SqlState::INVALID_PARAMETER => {
                SqlError::new(SqlState::SNAPSHOT_TOO_OLD, "snapshot too old")
                    .with_hint("Read a cursor WITH HOLD within bucketbound.retention.")
            }
            error => error,
        })
    }

    async fn exists(&mut self, database: &str) -> Result<bool, SqlError> {
        if database == ALWAYS_THERE {
            return Ok(true);
        } else if self.is_at_standby() {
            let (name, cancel) = (Arc::from(database), Cancel::default());
            let mut transaction = self.begin();
            let found = transaction.databases(Some(vec![Arc::clone(&name)]), &name, &cancel);
            return Ok(!Box::pin(found).await?.is_empty());
        }
        let existence = self.existence(&ShardId(database.into()), &Cancel::default()).await;
        existence.map(|existence| existence.exists).map_err(Refusal::into_error)
    }

    async fn revision(&mut self, database: &str) -> Result<Option<u128>, SqlError> {
        // An owner's is ahead of what we would read.
        if self.is_at_standby() {
            return Ok(None);
        }
        match self.ask(&ShardId(database.into()), Task::Revision, false, &Cancel::default()).await {
            Ok(Reply::Revision(revision)) => Ok(Some(revision)),
            Ok(reply) => Err(Refusal::unexpected(reply).into_error()),
            Err(Refusal::NoSuchShard(_)) => Ok(Some(u128::MAX)),
            Err(refusal) => Err(refusal.into_error()),
        }
    }

    fn now(&self) -> Option<i64> {
        Some(self.node.shared.clock.time_of_day().micros())
    }

    async fn agree_on_time(&mut self, cancel: &Cancel) -> Result<Option<i64>, SqlError> {
        let incarnation = self.node.current();
        let agreed =
            incarnation.health.unless_canceled(cancel, incarnation.timekeeper.agree_in_order()).await;
        agreed.map(|now| Some(now.micros())).map_err(as_error(cancel))
    }

    async fn agree_on_moment(&mut self, cancel: &Cancel) -> Result<Option<i64>, SqlError> {
        match self.applied_moment(cancel).await.map_err(Refusal::into_error)? {
            Some(applied) => Ok(Some(applied.micros())),
            None => self.agree_on_time(cancel).await,
        }
    }

    async fn check_range(&mut self, moment: i64, cancel: &Cancel) -> Result<(), SqlError> {
        self.check_moment(Timestamp::from_micros(moment), cancel).await.map_err(as_error(cancel))
    }

    async fn databases_as_of(
        &mut self,
        moment: i64,
        among: Option<Vec<Arc<str>>>,
        cancel: &Cancel,
    ) -> Result<Vec<String>, SqlError> {
        let among = among.map(|names| names.into_iter().map(ShardId).collect());
        let found = self.existed(Timestamp::from_micros(moment), among, cancel).await;
        Ok(found.map_err(as_error(cancel))?.iter().map(ShardId::to_string).collect())
    }

    async fn gather(
        &mut self,
        gather: sql::across::Gather,
        terms: front::Terms,
        is_agreed: bool,
        cancel: &Cancel,
    ) -> Result<bytes::Bytes, SqlError> {
        let moment = super::past::moment_of(&terms).unwrap_or_default();
        let scan = Arc::new(crate::rpc::fleet::Scan { gather, terms, moment });
        Box::pin(self.scan(scan, is_agreed, cancel)).await.map_err(as_error(cancel))
    }

    async fn copy_of(&mut self, database: &Arc<str>, cancel: &Cancel) -> Option<front::SharedCopy> {
        let copies = self.node.current().shared_copies.clone();
        if copies.get(database).is_none() {
            tokio::select! {
                biased;
                () = Box::pin(copies.await_asking(database)) => {}
                _ = cancel.wait() => {}
            }
        }
        copies.get(database).map(|(copy, _)| copy)
    }

    async fn retention(&mut self, cancel: &Cancel) -> Result<Duration, SqlError> {
        let (incarnation, retention) = (self.node.current(), &self.node.shared.retention);
        let policy = incarnation.timekeeper.consult(retention.recent());
        let policy = incarnation.health.unless_canceled(cancel, policy).await;
        policy.map(|policy| policy.period).map_err(as_error(cancel))
    }

    async fn set_retention(&mut self, period: Option<Duration>) -> Result<(), SqlError> {
        let (incarnation, retention) =
            (self.sender_of_changes().map_err(Refusal::into_error)?, &self.node.shared.retention);
        // No owner stands between us and this record, to refuse it if we have been replaced.
        incarnation.prover.confirm().await.map_err(Refusal::into_error)?;
        incarnation.timekeeper.consult(retention.set_period(period)).await.map_err(
            |refusal| match refusal {
                // The new record may yet land.
                Refusal::Retry(cause, _) => Refusal::unknown(cause).into_error(),
                refusal => refusal.into_error(),
            },
        )?;
        let roster = incarnation.members.roster();
        roster.live.keys().for_each(|&node| incarnation.peers.tell(node, Notice::RetentionChanged));
        Ok(())
    }

    async fn listen(&mut self, database: Option<Arc<str>>) -> Result<Box<dyn front::Listener>, SqlError> {
        self.expect_primary("LISTEN")?;
        let follower = super::listener::Follower::begin(self.node.clone(), database.map(ShardId)).await;
        Ok(Box::new(follower.map_err(Refusal::into_error)?))
    }

    fn feed(&self) -> Result<Box<dyn front::Feed>, SqlError> {
        self.expect_primary("logical replication")?;
        Ok(Box::new(super::feed::Reader::new(self.node.clone())))
    }

    fn revocations(&self) -> Option<Box<dyn front::Revocations>> {
        // The marks are not shipped.
        if self.is_at_standby() {
            None
        } else {
            Some(Box::new(super::revocations::Marks::of(&self.node.shared)))
        }
    }

    fn number_transaction(&self) -> Option<std::num::NonZeroU64> {
        Some(self.node.current().numbers.next(self.node.shared.clock.now()))
    }

    async fn ask_peers(&mut self, inquiry: &Inquiry) -> Vec<Option<Report>> {
        let incarnation = &self.node.current();
        // A node that we do not know may have just joined, and its sessions' locks are not free.
        if inquiry.goes_beyond(incarnation.members.roster().live.values().map(|member| &*member.address))
            && self.node.shared.host.timeout(HANG_UP_AFTER, incarnation.members.refresh()).await.is_none()
        {
            return vec![None];
        }
        let everyone = incarnation.peers.everyone();
        let ask = async |&node| match incarnation
            .peers
            .ask_promptly(node, Request::Sessions(inquiry.clone()))
            .await?
        {
            Reply::Sessions(report) => Some(report),
            Reply::Work(work) => Some(Report { work: Some(work), ..Report::default() }),
            _ => None,
        };
        let is_for_owners = matches!(inquiry, Inquiry::HeldAtOwners(_));
        futures::future::join_all(
            everyone.iter().filter(|&&node| is_for_owners || node != incarnation.me).map(ask),
        )
        .await
    }
}

/// For a statement on a database that does not exist, which fails before it has done much.
fn on_nothing(shard: &ShardId) -> RunOptions<'_> {
    RunOptions { last: false, budget: Some(100_000), ..RunOptions::new(&shard.0) }
}

/// Only the session knows why. If it has not given up at all, then the owner's clock has jumped, or the owner
/// took us for gone.
pub(super) fn why_canceled(cancel: &Cancel) -> Refusal {
    cancel.get().map_or(Cause::Unreachable.into(), |error| Refusal::Failed(Box::new(error.clone())))
}

/// A cancel has its own error, which tells a timeout from a client's request.
fn as_error(cancel: &Cancel) -> impl FnOnce(Refusal) -> SqlError {
    move |refusal| match refusal {
        Refusal::Canceled => why_canceled(cancel).into_error(),
        refusal => refusal.into_error(),
    }
}

pub fn new_part(shard: ShardId) -> Part {
    Part { creates: *shard.0 == *ALWAYS_THERE, ..Part::new(shard) }
}

pub fn outcome(result: Result<Results, Refusal>) -> Outcome {
    result.map_or_else(|refusal| Outcome::failed(refusal.into_error()), Outcome::from)
}
