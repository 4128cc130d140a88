//! A transaction that arrives a statement at a time.
//!
//! It holds no shard's lock while its client thinks. Each statement runs on a private overlay at its
//! shard's owner, and we keep it with a digest of its answer. COMMIT sends them all down the usual
//! path, to be run again and compared. So `balance = balance + 1` never conflicts, and all locks
//! are known before the first is taken. A shard that has not changed meanwhile runs nothing again.
//!
//! An answer that its client has [not heard yet](Unheard) need not stand. A replay gives a new one in its place.
//!
//! Even a transaction that ends in ROLLBACK must not read half a payment. Before its answers
//! reveal a second shard, it takes a joint snapshot of all that it has seen, and compares again.

mod copied;
mod copies;
mod draws;
mod floor;
mod following;
mod listing;
mod moving;
mod provisional;
mod standby;
mod steps;
mod windows;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use front::{Cancel, Outcome, Reads, Routed, Terms, Transaction, Unheard};
use protocol::{ShardId, Timestamp};
use sql::{Answer, Command, Description, Reservation, Shortage, Statement};
use values::{SqlError, SqlState};

pub use self::listing::Asked;
use self::steps::Steps;
use super::{
    client::{Client, Draft, new_part, outcome},
    past::moment_of,
    reservations::Reservations,
};
use crate::rpc::{
    claims::OpenClaim,
    message::{Early, Notice, Reply, Reveal, StartPoint, Task},
    plan::{Anchor, Goal, Part, Results, Step, Token},
    refusal::{Cause, Refusal},
};

/// A step gives up its values each time that it has lost its locks, or has come to another row than they were reserved for.
const MOST_VOIDINGS: usize = 64;
/// A step that waits for a row may see its shard move several times, as when each node is restarted in turn.
const MOST_MOVES: usize = 8;
/// For a step that has no statements, and only readies the overlay.
const UNSEEN: Reveal = Reveal { early: Early::Counts, when_settled: false };

/// What the transaction has done on one shard.
struct Touched {
    shard: ShardId,
    steps: Steps,
    /// The steps stay here until the transaction ends, so their tenant is charged for them.
    step_bytes: usize,
    reservation: Option<Reservation>,
    pin: Token,
    anchor: Option<Anchor>,
    start_point: StartPoint,
    /// Whether the client has seen more of it than counts.
    revealed: bool,
    /// Its pin is not known to be settled, or of one moment with the others, though the client has seen it.
    is_provisional: bool,
    creates: bool,
    /// Those of its latest statement.
    terms: Terms,
}

impl Touched {
    /// For a part that may run on another version than the pinned one.
    fn add_steps_to(&self, part: &mut Part, revisable: Option<&Unheard>) {
        (part.earlier, part.course) = (self.steps.all.clone(), self.steps.course());
        for step in &mut part.earlier {
            step.outline.take_if(|_| !revisable.is_some_and(|it| it.has(step.statement.seed)));
        }
        part.ran_on = Some(self.pin).filter(|_| self.start_point == StartPoint::Overlay);
    }
}

/// A moment that it may not read behind.
struct Floor {
    moment: Timestamp,
    /// The shards whose commits up to that moment are known to be stored. A read would not see the others.
    fixed: BTreeSet<ShardId>,
    /// Whether what it had read already has been moved past that moment.
    is_reached: bool,
}

pub struct Interactive {
    client: Client,
    token: Token,
    claim: OpenClaim,
    touched: Vec<Touched>,
    /// Its reads of the past that have more rows to give. They are no steps.
    past_queries: Vec<Routed>,
    /// How many have been made.
    savepoints: u32,
    /// Those that it can still roll back to, in order.
    open_savepoints: Vec<u32>,
    /// It was asked to roll back to another, so it cannot tell which of its steps should count.
    is_astray: bool,
    /// The shards that the last attempt failed on. If we read one, we snapshot them all at once:
    /// otherwise an audit of busy shards would fail at its second shard every time.
    expected: Vec<ShardId>,
    /// What it has been told of which databases exist, until steps stand for that.
    listing: Option<listing::Listing>,
    /// All that it has asked of that.
    asked: Option<Asked>,
    forecast: listing::Forecast,
    /// Its pins may be of a later moment than its listing.
    is_outdated: bool,
    floor: Option<Floor>,
    wants_provisional: bool,
    /// One of its steps has given only a window of its rows.
    has_windows: bool,
    /// At a standby, the moment that it reads, from its first statement on.
    applied: Option<Timestamp>,
    /// Its session's roles as of that moment.
    roles: Vec<front::RoleVersion>,
    /// The [guard](sql::advisory::guard) of the `setval` that is about to run.
    guard: Option<Routed>,
    unheard: Unheard,
    /// How long its client has waited for its statements, and for their locks.
    spent: Duration,
    began: host::Instant,
    reservations: Reservations,
    /// Its COMMIT could not [draw afresh](draws), or that of the last attempt.
    locks_for_draws: bool,
    /// The rights on sequences that it has only by its own definitions.
    own_rights: sql::SequenceUses,
    /// By their seeds, the statements that have stopped to ask their session. They come again, and keep the values reserved for them.
    stopped: host::Map<u64, Statement>,
    copied: copied::Copied,
}

impl Interactive {
    pub fn new(client: Client, reservations: Reservations) -> Self {
        let expected = std::mem::take(&mut *client.failed_on.lock());
        let forecast = client.failed_listing.lock().take().into();
        let token = client.token();
        Self {
            token,
            claim: client.node.shared.claims.open(token),
            copied: copied::Copied::new(client.node.shared.host.now()),
            began: client.node.shared.host.now(),
            asked: None,
            forecast,
            locks_for_draws: client.locks_for_draws.swap(false, Relaxed),
            client,
            touched: Vec::new(),
            past_queries: Vec::new(),
            savepoints: 0,
            open_savepoints: Vec::new(),
            is_astray: false,
            expected,
            listing: None,
            is_outdated: false,
            floor: None,
            wants_provisional: false,
            has_windows: false,
            applied: None,
            roles: Vec::new(),
            guard: None,
            unheard: Unheard::default(),
            spent: Duration::ZERO,
            reservations,
            own_rights: Default::default(),
            stopped: Default::default(),
        }
    }

    fn touch(&mut self, shard: &ShardId) -> usize {
        self.touched.iter().position(|touched| touched.shard == *shard).unwrap_or_else(|| {
            self.touched.push(Touched {
                shard: shard.clone(),
                steps: Steps::default(),
                step_bytes: 0,
                reservation: None,
                pin: self.client.token(),
                anchor: None,
                start_point: StartPoint::Tip,
                revealed: false,
                is_provisional: false,
                creates: false,
                terms: Terms::default(),
            });
            self.touched.len() - 1
        })
    }

    fn keep_savepoints_up_to(&mut self, innermost: Option<u32>) {
        self.open_savepoints.truncate(self.open_savepoints.partition_point(|&it| Some(it) <= innermost));
        self.is_astray |= self.open_savepoints.last().copied() != innermost;
    }

    /// Only a bug in its session can make this fail.
    fn check_on_course(&self) -> Result<(), Refusal> {
        if self.is_astray {
            tracing::error!("a session has gone back to a savepoint that was released");
            let message = "the transaction cannot go on: its session has lost track of a savepoint";
            return Err(Refusal::failed(SqlState::INTERNAL, message));
        }
        Ok(())
    }

    fn is_leased(&self) -> bool {
        self.touched.iter().any(|touched| touched.terms.reads == Reads::Leased)
    }

    fn has_written(&self) -> bool {
        self.touched.iter().any(|touched| touched.steps.may_write())
    }

    async fn run_group(
        &mut self,
        shard: ShardId,
        mut statements: Vec<Statement>,
        terms: Terms,
        early_counts: bool,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        self.check_on_course()?;
        let index = self.touch(&shard);
        self.touched[index].terms = terms;
        if self.floor.is_some() {
            Box::pin(self.reach_floor(&shard, cancel)).await?;
        }
        if self.forecast.is_due() {
            Box::pin(self.list_ahead(&shard, cancel)).await?;
        }
        loop {
            self.client.writers.promote(&mut statements);
            let again = statements.iter().any(Statement::is_undecided).then(|| statements.clone());
            self.keep_listing(&shard, statements.iter().any(Statement::may_write), cancel).await?;
            statements = match (self.run_on(shard.clone(), statements, early_counts, cancel).await, again) {
                (Err(Refusal::Needs(template)), Some(again)) => {
                    self.client.writers.note(&template);
                    again
                }
                (results, _) => return results,
            };
        }
    }

    /// Runs statements on one shard, and keeps them with their answers.
    async fn run_on(
        &mut self,
        shard: ShardId,
        mut statements: Vec<Statement>,
        early_counts: bool,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let index = self.touch(&shard);
        self.make_room(index, &statements)?;
        // The session may have acted on the values of a statement that has asked it something.
        let has_asked = statements.iter().any(|it| self.stopped.contains_key(&it.seed));
        let mut voidings = 0..if has_asked { 0 } else { MOST_VOIDINGS };
        for statement in &mut statements {
            match self.stopped.remove(&statement.seed) {
                Some(stopped) => statement.keep_grants_of(stopped),
                None => {
                    statement.draw_only_grants(self.token.0);
                    if self.may_draw_without_locks(index) && statement.may_write() {
                        statement.draw_without_locks();
                    }
                }
            }
        }
        self.touched[index].creates |= statements.iter().any(Statement::creates_database);
        let mut patience = self.client.patience();
        // The present lacks a right that this rests on. The newest version will say whether that was revoked, or is our own grant.
        let mut denied: Option<Box<Shortage>> = None;
        let mut is_provisional = early_counts && self.may_answer_provisionally(index);
        let mut results = loop {
            self.copied.update(&mut statements);
            if self.copied.must_move {
                let moved = Box::pin(self.pin_jointly(vec![index], Vec::new(), cancel)).await;
                moved.map_err(|refusal| self.fail(index, refusal))?;
            }
            let answered = match denied {
                Some(_) => Err(Refusal::Outdated),
                None if is_provisional => {
                    let answered = Box::pin(self.answer_provisionally(index, &statements, cancel)).await;
                    let Some(answered) = answered.transpose() else {
                        is_provisional = false;
                        continue;
                    };
                    answered
                }
                None => self.answer(index, &statements, early_counts, cancel).await,
            };
            let answered = match answered {
                Err(Refusal::Outdated) => Box::pin(self.answer_on_newer(index, &statements, cancel)).await,
                answered => answered,
            };
            if let (Some(denied), Err(Refusal::Short(_, again))) = (denied.take(), &answered)
                && denied.depends_on(again)
            {
                self.own_rights.include(again);
            }
            if matches!(&answered, Err(Refusal::Short(..) | Refusal::Asks(_))) {
                self.touched[index].steps.note_shortage();
            }
            let follows_changes = matches!(&answered, Err(Refusal::Short(_, it)) if it.draws())
                && self.has_changes_beside(index);
            let must_lock = follows_changes && !statements.iter().any(Statement::draws_without_locks);
            self.touched[index].steps.has_drawn_without_locks |= follows_changes && !must_lock;
            match answered {
                Ok(results) => break results,
                Err(Refusal::Short(_, shortage)) if shortage.sets() && self.may_replace_ids(&statements) => {
                    self.keep_ids(&mut statements).map_err(|refusal| self.fail(index, refusal))?
                }
                // A `setval` is never undone, so its argument must come from a version that is confirmed.
                Err(Refusal::Short(_, shortage)) if shortage.sets() && is_provisional => {
                    is_provisional = false
                }
                Err(Refusal::Short(_, shortage))
                    if shortage.sets() && (self.is_leased() || !self.touched[index].revealed) =>
                {
                    self.touched.iter_mut().for_each(|touched| touched.terms.reads = Reads::Confirmed);
                    if let Err(refusal) = Box::pin(self.snapshot_jointly(index, &[], cancel)).await {
                        return Err(self.fail(index, refusal));
                    }
                }
                Err(Refusal::Short(at, shortage)) if shortage.voids() => {
                    if voidings.next().and_then(|_| shortage.void(statements.get_mut(at..)?)).is_none() {
                        return Err(self.fail(index, Cause::Conflict.into()));
                    }
                }
                Err(Refusal::Short(..)) if must_lock => {
                    let has_drawn = statements.iter().any(Statement::has_drawn);
                    Box::pin(self.lock_changes_beside(index, has_drawn, cancel)).await?
                }
                Err(Refusal::Short(at, shortage)) if at < statements.len() => {
                    match Box::pin(self.reserve(index, &shortage, &mut statements, at, cancel)).await {
                        Err(Refusal::Outdated) => denied = Some(shortage),
                        reserved => reserved?,
                    }
                }
                Err(Refusal::NoSuchShard(absent)) if absent == shard && !self.touched[index].creates => {
                    match self.client.refusal_of_absent(&self.part(index, &statements)) {
                        Some(error) if self.savepoints == 0 => {
                            return Err(Refusal::Failed(Box::new(error)));
                        }
                        // After ROLLBACK TO the error must stay true, so it has to come from an owner.
                        _ => self.touched[index].creates = true,
                    }
                }
                Err(refusal) if self.copied.is_cause_of(&refusal) => self.give_up_copies(),
                Err(asks @ Refusal::Asks(_)) => {
                    self.stopped =
                        statements.into_iter().filter(|it| it.seed != 0).map(|it| (it.seed, it)).collect();
                    return Err(asks);
                }
                Err(refusal) => Box::pin(self.outlast(index, refusal, &mut patience, cancel)).await?,
            }
        };
        self.revise(&mut results);
        self.has_windows |= results.answers.iter().any(|answer| answer.window.is_some());
        self.touched[index].start_point = StartPoint::Overlay;
        self.record(index, statements, &results);
        Ok(results)
    }

    fn record(&mut self, index: usize, statements: Vec<Statement>, results: &Results) {
        let place = self.touched.iter().map(|touched| touched.steps.all.len()).sum();
        self.touched[index].steps.record(statements, results, self.savepoints, place, &self.unheard);
    }

    /// The answers that a replay may change. A list of databases cannot be revised with them, and they must agree with it.
    fn revisable(&self) -> Option<&Unheard> {
        self.listing.is_none().then_some(&self.unheard)
    }

    /// For the results of a replay on which the transaction now stands.
    fn revise(&mut self, results: &mut Results) {
        let mut revised = host::Map::from_iter(results.take_revised());
        if !revised.is_empty() {
            self.touched.iter_mut().for_each(|touched| touched.steps.revise(&mut revised, &self.unheard));
        }
    }

    fn make_room(&mut self, index: usize, statements: &[Statement]) -> Result<(), Refusal> {
        let Touched { shard, step_bytes, reservation, terms, .. } = &mut self.touched[index];
        let size = |it: &Statement| size_of::<Step>() + it.size_in_bytes();
        let bytes = *step_bytes + statements.iter().map(size).sum::<usize>();
        // Nothing can take these back from an idle session, so a merchant's must not keep others' statements from running.
        let shared = &self.client.node.shared;
        let pool = if terms.tenant.is_some() { &shared.front.transit } else { shared.engine.pool() };
        let covered = pool.cover(reservation, terms.tenant_or(&shard.0), bytes);
        covered.map(|()| *step_bytes = bytes).map_err(|refusal| Refusal::Failed(Box::new(refusal.into())))
    }

    /// Tells the next attempt what to [expect](Self::expected), with the shards that this one had yet to come to.
    fn note_conflict(&self, later: impl IntoIterator<Item = ShardId>) {
        let touched = self.touched.iter().map(|touched| touched.shard.clone());
        *self.client.failed_on.lock() = BTreeSet::from_iter(touched.chain(later)).into_iter().collect();
        self.client.failed_listing.lock().clone_from(&self.asked);
    }

    fn fail(&mut self, index: usize, refusal: Refusal) -> Refusal {
        if refusal.is_conflict() {
            self.touched[index].steps.is_refused = true;
            self.note_conflict([]);
        }
        // The step may still run, so after ROLLBACK TO its pin could not be trusted.
        if let Refusal::Retry(Cause::Unreachable | Cause::Lost | Cause::Overloaded | Cause::Overdue, _) =
            refusal
        {
            self.unpin(&self.touched[index], None);
            self.touched[index].pin = self.client.token();
        }
        refusal
    }

    async fn answer(
        &mut self,
        index: usize,
        statements: &[Statement],
        early_counts: bool,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        if self.is_any_provisional() {
            Box::pin(self.prove_shown(cancel)).await?;
        }
        let touched = &self.touched[index];
        let alone = self.touched.iter().all(|other| !other.revealed)
            && !(self.expected.len() > 1 && self.expected.contains(&touched.shard));
        let early = if early_counts { Early::Counts } else { Early::Nothing };
        let reveal = Reveal { early, when_settled: touched.revealed || alone };
        if reveal.when_settled || (early_counts && statements.iter().all(Statement::may_write)) {
            match self.step(index, statements, reveal, cancel).await? {
                Reply::Early(counts, _) => return Ok(perhaps_outdated(counts.into_inner())),
                Reply::Results(results) => {
                    let (touched, results) = (&mut self.touched[index], results.into_inner());
                    touched.revealed = true;
                    return Ok(if touched.start_point == StartPoint::Tip {
                        results
                    } else {
                        perhaps_outdated(results)
                    });
                }
                Reply::Withheld => {}
                reply => return Err(Refusal::unexpected(reply)),
            }
        }
        Box::pin(self.snapshot_jointly(index, statements, cancel)).await
    }

    async fn step(
        &mut self,
        index: usize,
        statements: &[Statement],
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let touched = &self.touched[index];
        // Until its first read the client has had only counts, so that read may as well be of the
        // newest version. It is then less likely to conflict.
        let is_first_read =
            !touched.revealed && reveal.when_settled && !statements.iter().all(Statement::may_write);
        let start_point = if is_first_read { StartPoint::Tip } else { touched.start_point };
        // Each new owner of its shard lacks the overlay.
        for _ in 0..=MOST_MOVES {
            match self.step_from(start_point, index, statements, reveal, cancel).await? {
                Reply::Forgotten => self.step_from(StartPoint::Pinned, index, &[], UNSEEN, cancel).await?,
                reply => return Ok(reply),
            };
            self.touched[index].steps.note_replay();
        }
        Err(Cause::PinLost.into())
    }

    async fn step_from(
        &mut self,
        start_point: StartPoint,
        index: usize,
        statements: &[Statement],
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        if matches!(start_point, StartPoint::Tip | StartPoint::Newest) {
            self.forecast.spoil();
        }
        let (touched, mut part) = (&self.touched[index], self.part(index, statements));
        match start_point {
            StartPoint::Overlay => part.course = touched.steps.course(),
            StartPoint::Pinned => {
                touched.add_steps_to(&mut part, None);
                part.ran_on = None;
            }
            StartPoint::Tip | StartPoint::Newest => touched.add_steps_to(&mut part, self.revisable()),
        }
        let part = Arc::new(part);
        let task = Task::Step { part: part.clone(), pin: touched.pin, start_point, reveal };
        self.send_step(index, &part, task, cancel).await
    }

    fn part(&self, index: usize, statements: &[Statement]) -> Part {
        let touched = &self.touched[index];
        let part = new_part(touched.shard.clone());
        Part {
            statements: statements.to_vec(),
            creates: part.creates || touched.creates,
            interactive: Some(self.token),
            claim: Some(self.claim.of(self.client.node.current().me)),
            terms: touched.terms.clone(),
            ..part
        }
    }

    /// The steps on these shards, as the parts of a transaction.
    fn draft(&self, indexes: impl IntoIterator<Item = usize>) -> Draft {
        let mut draft = Draft::default();
        for touched in indexes.into_iter().map(|index| &self.touched[index]) {
            let index = draft.part(touched.shard.clone());
            let part = &mut draft.parts[index];
            touched.add_steps_to(part, self.revisable());
            part.creates |= touched.creates;
            (part.interactive, part.terms) = (Some(self.token), touched.terms.clone());
            part.claim = Some(self.claim.of(self.client.node.current().me));
        }
        draft
    }

    /// Moves every revealed shard, and this one, to one moment, and runs `statements` there.
    async fn snapshot_jointly(
        &mut self,
        index: usize,
        statements: &[Statement],
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let Touched { shard, terms, .. } = &self.touched[index];
        let routed = |statement| Routed { database: shard.0.clone(), statement, terms: terms.clone() };
        let statements = statements.iter().cloned().map(routed).collect();
        self.pin_with_expected(index, Vec::new(), statements, cancel).await
    }

    /// If the shard at `index` is among those that are expected, they all join its snapshot, unless they do not exist.
    async fn pin_with_expected(
        &mut self,
        index: usize,
        mut indexes: Vec<usize>,
        statements: Vec<Routed>,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        indexes.push(index);
        let is_expected = self.expected.contains(&self.touched[index].shard);
        let mut expected = if is_expected { std::mem::take(&mut self.expected) } else { Vec::new() };
        expected.retain(|shard| *shard != self.touched[index].shard);
        while !expected.is_empty() {
            let all = expected.iter().map(|shard| self.touch(shard)).chain(indexes.iter().copied()).collect();
            match self.pin_jointly(all, statements.clone(), cancel).await {
                Err(Refusal::NoSuchShard(absent)) if expected.contains(&absent) => {
                    expected.retain(|shard| *shard != absent)
                }
                results => return results,
            }
        }
        self.pin_jointly(indexes, statements, cancel).await
    }

    async fn pin_jointly(
        &mut self,
        indexes: Vec<usize>,
        mut statements: Vec<Routed>,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        if self.copied.is_in_use() {
            match Box::pin(self.try_pinning(indexes.clone(), statements.clone(), cancel)).await {
                Err(refusal) if self.copied.is_cause_of(&refusal) => self.give_up_copies(),
                results => return results,
            }
        }
        self.copied.update(statements.iter_mut().map(|routed| &mut routed.statement));
        self.try_pinning(indexes, statements, cancel).await
    }

    async fn try_pinning(
        &mut self,
        mut indexes: Vec<usize>,
        statements: Vec<Routed>,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        self.forecast.spoil();
        indexes.extend((0..self.touched.len()).filter(|&index| self.touched[index].revealed));
        indexes.sort_unstable();
        indexes.dedup();
        if self.is_any_provisional() {
            Box::pin(self.await_effect_of_shown(cancel)).await;
        }
        let mut draft = self.draft(indexes.iter().copied());
        draft.add(statements);
        match self.client.submit(&draft.plan(Goal::Pin), cancel).await? {
            Reply::Anchored(results, pins) if pins.len() == indexes.len() => {
                for (index, (pin, anchor)) in indexes.into_iter().zip(pins) {
                    self.unpin(&self.touched[index], None);
                    let touched = &mut self.touched[index];
                    (touched.pin, touched.start_point, touched.revealed) = (pin, StartPoint::Overlay, true);
                    (touched.anchor, touched.is_provisional) = (Some(anchor), false);
                    touched.steps.note_replay();
                }
                self.copied.must_move = false;
                let mut results = results.into_inner();
                self.revise(&mut results);
                Ok(results)
            }
            reply => Err(Refusal::unexpected(reply)),
        }
    }

    /// Sequence values are taken in a transaction of their own, so that nobody else ever gets them,
    /// and a replay draws the same ones.
    async fn reserve(
        &mut self,
        index: usize,
        shortage: &Shortage,
        statements: &mut [Statement],
        stopped_at: usize,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        self.drop_overtaken_values(index, shortage, statements, stopped_at, cancel).await?;
        let (shard, statements) = (self.touched[index].shard.clone(), &mut statements[stopped_at..]);
        let reserved = match self.reservations.reuse(&shard, shortage)? {
            None => self.make_reservation(index, shortage, &statements[0], cancel).await?,
            earlier => earlier,
        };
        if shortage.only_reads() {
            shortage.show(statements, reserved.as_ref());
            return Ok(());
        }
        let answer = reserved.filter(|it| shortage.grant(statements, it).is_some()).ok_or(Cause::Conflict)?;
        self.reservations.note(shard, shortage.clone(), answer);
        Ok(())
    }

    /// `None` if the sequence has gone, and [`Refusal::Outdated`] if a right to it has.
    async fn make_reservation(
        &self,
        index: usize,
        shortage: &Shortage,
        stopped: &Statement,
        cancel: &Cancel,
    ) -> Result<Option<Answer>, Refusal> {
        let mut reservation = shortage.reservation(self.client.token().0);
        // The sequence may be one of the session's temporary ones.
        reservation.settings = stopped.settings.clone().filter(|_| shortage.only_reads());
        let mut statements = self.own_rights.check_others(shortage);
        statements.push(reservation);
        let mut part = self.part(index, &statements);
        // It writes a few bytes. The transaction waits for its write rate when it commits.
        part.terms.write_rate = None;
        let reply = match self.guard.clone().filter(|_| shortage.sets()) {
            None if !shortage.only_reads() => {
                let part = Arc::new(part);
                let task = Task::Reserve(part.clone(), Box::new(shortage.clone()));
                self.client.ask_cancellably(&part, task, cancel).await?
            }
            guard => {
                let statements = std::mem::take(&mut part.statements);
                let mut draft = Draft { parts: vec![part], order: Vec::new() };
                draft.add(guard);
                draft.order.extend(statements.iter().map(|_| 0));
                draft.parts[0].statements.extend(statements);
                self.client.submit(&draft.plan(Goal::Commit), cancel).await?
            }
        };
        let mut results = match reply {
            Reply::Reserved(reserved) => return Ok(Some(reserved)),
            Reply::Results(results) => results.into_inner(),
            reply => return Err(Refusal::unexpected(reply)),
        };
        match results.error {
            None => Ok(results.answers.pop()),
            Some(error) if error.state == SqlState::SEQUENCE_EXHAUSTED || error == sql::advisory::lost() => {
                Err(error.into())
            }
            Some(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE && statements.len() > 1 => {
                Err(Refusal::Outdated)
            }
            // Any other error says that the sequence has gone, which is not true of our moment.
            Some(_) => Ok(None),
        }
    }

    async fn commit_in_present(&mut self, mut statements: Vec<Routed>, cancel: &Cancel) -> Outcome {
        if let Err(refusal) = self.check_on_course().and_then(|()| Ok(self.reservations.check_all_used()?)) {
            return outcome(Err(refusal));
        }
        let write = statements.iter().find(|routed| routed.statement.may_write());
        let is_write = write.is_some();
        if write.is_none()
            && !self.has_written()
            && let Err(error) = self.vouch(cancel).await
        {
            return Outcome::failed(error);
        }
        // Stored code that writes must run with the commit, and a step would not hear what the others have drawn.
        let reads_pin = |Routed { database, statement, .. }: &Routed| {
            self.is_pinned(&ShardId(database.clone()))
                && !statement.may_come_to_write()
                && !statement.asks_what_was_drawn()
        };
        let later = Vec::from_iter(statements.iter().map(|routed| ShardId(routed.database.clone())));
        match write {
            // All its answers are true of one moment, so it commits there.
            None if !self.has_written() && (self.listing.is_some() || statements.iter().all(reads_pin)) => {
                let ran = self.run(statements, false, cancel).await;
                if ran.error.is_some() || !self.has_written() {
                    return ran;
                }
                // One of them has called a function that writes.
                let committed = Box::pin(self.commit_in_present(Vec::new(), cancel)).await;
                return match committed.error {
                    Some(error) if error.question().is_some() => {
                        Outcome { answers: ran.answers, ..Outcome::failed(error) }
                    }
                    Some(error) => Outcome::failed(error),
                    None => Outcome { answers: ran.answers, ..committed },
                };
            }
            None => {}
            Some(write) => {
                if let Err(refusal) = self.keep_listing(&ShardId(write.database.clone()), true, cancel).await
                {
                    return outcome(Err(refusal));
                }
            }
        }
        let mut results = loop {
            self.copied.update(statements.iter_mut().map(|routed| &mut routed.statement));
            let mut draft = self
                .draft((0..self.touched.len()).filter(|&index| !self.touched[index].steps.all.is_empty()));
            draft.add(if self.copied.is_in_use() {
                statements.clone()
            } else {
                std::mem::take(&mut statements)
            });
            draft.parts.iter_mut().for_each(|part| part.interactive = Some(self.token));
            self.let_draw_afresh(&mut draft);
            match self.client.finish(draft.plan(Goal::Commit), self.spent, cancel).await {
                Err(refusal) if self.copied.is_cause_of(&refusal) => self.give_up_copies(),
                results => break results,
            }
        };
        if results.as_ref().is_err_and(Refusal::is_conflict) {
            self.client.locks_for_draws.store(self.is_drawing_without_locks(), Relaxed);
            if !self.has_written() && !is_write {
                self.note_conflict(later);
            }
        }
        if let Ok(results) = &mut results {
            self.revise(results);
            self.touched.iter_mut().for_each(|touched| touched.is_provisional = false);
        } else if results.as_ref().is_err_and(Refusal::is_conflict) && self.is_any_provisional() {
            self.back_off().await;
        }
        outcome(results)
    }

    /// Ends its pins and its locks.
    fn release(&mut self) {
        for touched in std::mem::take(&mut self.touched) {
            self.unpin(&touched, touched.steps.may_hold_locks().then_some(self.token));
        }
    }

    fn unpin(&self, touched: &Touched, ended: Option<Token>) {
        if touched.start_point != StartPoint::Tip || ended.is_some() {
            self.tell_owner(touched, Notice::Unpin(touched.pin, ended));
        }
    }

    fn tell_owner(&self, touched: &Touched, notice: Notice) {
        let incarnation = self.client.node.current();
        incarnation.peers.tell(incarnation.router.route(&touched.shard).node, notice);
    }
}

fn perhaps_outdated(mut results: Results) -> Results {
    results.answers.iter_mut().for_each(|answer| answer.may_be_outdated = true);
    results
}

impl Transaction for Interactive {
    async fn run(&mut self, mut statements: Vec<Routed>, early_counts: bool, cancel: &Cancel) -> Outcome {
        if let Err(refusal) = self.date(&mut statements, cancel).await {
            return outcome(Err(refusal));
        }
        self.give_up_copies_before(&statements);
        let (mut statements, mut all) = (statements.into_iter().peekable(), Results::default());
        while let Some(first) = statements.next().filter(|_| all.error.is_none()) {
            // Our version says nothing of who has a lock now, so it is checked with the reservation.
            if first.statement.is_guard() {
                all.answers.push(Answer::counted(Command::Select, 0));
                self.guard = Some(first);
                continue;
            }
            let mut group = vec![first.statement];
            let is_alike = |next: &Routed| {
                next.database == first.database
                    && next.terms.as_of == first.terms.as_of
                    && !next.statement.is_guard()
            };
            // A later statement's lock may move them all to a newer snapshot, which must not change what a `setval` answers.
            while !group.last().is_some_and(Statement::sets_sequence)
                && let Some(next) = statements.next_if(is_alike)
            {
                group.push(next.statement);
            }
            let (shard, began) = (ShardId(first.database), self.client.node.shared.host.now());
            let results = match moment_of(&first.terms) {
                Some(moment) => Box::pin(self.read_past(moment, shard, group, first.terms, cancel))
                    .await
                    .map(perhaps_outdated),
                None => self
                    .run_group(shard.clone(), group, first.terms, early_counts, cancel)
                    .await
                    .map_err(|it| it.at(&shard)),
            };
            self.guard = None;
            self.spent += self.client.node.shared.host.now() - began;
            match results {
                Ok(Results { answers, error, unanswered, revised: _ }) => {
                    all.answers.extend(answers);
                    (all.error, all.unanswered) = (error, unanswered);
                }
                Err(Refusal::Failed(error)) if error.state != SqlState::CANCELED => all.error = Some(*error),
                Err(asks @ Refusal::Asks(_)) => all.error = Some(asks.into_error()),
                Err(refusal) => {
                    if refusal.is_conflict() && !self.has_written() {
                        let present = statements.filter(|routed| routed.terms.as_of.is_none());
                        self.note_conflict(present.map(|routed| ShardId(routed.database)));
                    }
                    return outcome(Err(refusal));
                }
            }
        }
        outcome(Ok(all))
    }

    async fn window(&mut self, query: u64, number: u32, cancel: &Cancel) -> Result<Answer, SqlError> {
        self.read_window(query, number, cancel).await.map_err(Refusal::into_error)
    }

    fn allow_provisional(&mut self, is_allowed: bool) {
        self.wants_provisional = is_allowed;
    }

    fn is_provisional(&self) -> bool {
        self.is_any_provisional()
    }

    async fn vouch(&mut self, cancel: &Cancel) -> Result<(), SqlError> {
        let Some(index) = self.touched.iter().position(|touched| touched.is_provisional) else {
            return Ok(());
        };
        Box::pin(self.prove_shown(cancel)).await.map_err(|refusal| self.fail(index, refusal).into_error())
    }

    fn holds_locks(&self) -> bool {
        self.touched.iter().any(|touched| touched.steps.may_hold_locks())
    }

    fn expect_setval(&mut self) {
        self.locks_for_draws = true;
    }

    async fn lock_changes(&mut self, cancel: &Cancel) -> Result<(), SqlError> {
        self.lock_all_changes(cancel).await.map_err(Refusal::into_error)
    }

    fn has_drawn_without_locks(&self) -> bool {
        self.is_drawing_without_locks()
    }

    fn has_consulted_tables(&self) -> bool {
        self.touched.iter().any(|touched| touched.steps.has_consulted_tables())
    }

    fn may_detach(&self) -> bool {
        !self.has_written()
    }

    fn detach(&self, query: u64) -> Option<Routed> {
        self.as_past(query)
    }

    async fn describe(&mut self, mut routed: Routed, cancel: &Cancel) -> Result<Description, SqlError> {
        self.date(std::slice::from_mut(&mut routed), cancel).await.map_err(Refusal::into_error)?;
        if routed.terms.as_of.is_some() {
            return self.client.describe_on(routed, None, false, cancel).await.map_err(Refusal::into_error);
        }
        let written =
            self.touched.iter().position(|it| it.shard.0 == routed.database && it.steps.may_write());
        match written {
            Some(index) => self.describe_on_pin(index, routed, cancel).await,
            None => self.client.describe_on(routed, None, true, cancel).await,
        }
        .map_err(Refusal::into_error)
    }

    async fn databases(
        &mut self,
        among: Option<Vec<Arc<str>>>,
        beside: &Arc<str>,
        cancel: &Cancel,
    ) -> Result<Vec<String>, SqlError> {
        if let Some(applied) = self.applied_moment(cancel).await.map_err(Refusal::into_error)? {
            return front::Backend::databases_as_of(&mut self.client, applied.micros(), among, cancel).await;
        }
        let listed = self.list(among, &ShardId(beside.clone()), cancel).await;
        if listed.as_ref().is_err_and(Refusal::is_conflict) {
            self.note_conflict([]);
        }
        listed.map_err(Refusal::into_error)
    }

    fn expect_to_read(&mut self, databases: &[Arc<str>]) {
        for shard in databases.iter().map(|name| ShardId(name.clone())) {
            self.expected.extend((!self.expected.contains(&shard)).then_some(shard));
        }
    }

    fn copy_of(&self, database: &Arc<str>) -> Option<front::SharedCopy> {
        self.older_copy(database)
    }

    fn note_copied(&mut self, steps: Vec<front::CopiedStep>) {
        self.copied.note(steps);
    }

    fn allow_revisions(&mut self, unheard: &Unheard) {
        self.unheard = unheard.clone();
    }

    fn savepoint(&mut self, outer: Option<u32>) -> u32 {
        self.keep_savepoints_up_to(outer);
        self.savepoints += 1;
        self.open_savepoints.push(self.savepoints);
        self.touched.iter_mut().for_each(|touched| touched.steps.mark(self.savepoints, outer.unwrap_or(0)));
        self.savepoints
    }

    fn rollback_to(&mut self, savepoint: u32) {
        self.keep_savepoints_up_to(Some(savepoint));
        for index in 0..self.touched.len() {
            if let Some(undone) = self.touched[index].steps.roll_back_to(savepoint) {
                self.touched[index].step_bytes += size_of::<Step>();
                let touched = &self.touched[index];
                let (pin, transaction, shard) = (touched.pin, self.token, touched.shard.clone());
                self.tell_owner(touched, Notice::Unlock { pin, transaction, shard, steps: undone });
            }
        }
    }

    async fn catch_up(&mut self, cancel: &Cancel) {
        if self.listing.is_none() && self.touched.iter().any(|touched| touched.revealed) {
            self.pin_jointly(Vec::new(), Vec::new(), cancel).await.ok();
        }
    }

    async fn read_on_from(&mut self, moment: i64, cancel: &Cancel) {
        self.set_floor(Timestamp::from_micros(moment), cancel).await;
    }

    /// A read of the past cannot go with the commit, so it runs first, and so does whatever comes before it.
    async fn commit(&mut self, mut statements: Vec<Routed>, cancel: &Cancel) -> Outcome {
        if let Err(refusal) = self.date(&mut statements, cancel).await {
            return outcome(Err(refusal));
        }
        self.give_up_copies_before(&statements);
        let Some(last) = statements.iter().rposition(|routed| routed.terms.as_of.is_some()) else {
            return self.commit_in_present(statements, cancel).await;
        };
        let rest = statements.split_off(last + 1);
        let queries = Vec::from_iter(statements.iter().map(|routed| routed.statement.seed));
        queries.iter().for_each(|&query| self.unheard.add(query));
        let unheard = self.unheard.clone();
        let revised = |mut outcome: Outcome| {
            for (&query, answer) in queries.iter().zip(&mut outcome.answers) {
                unheard.remove(query).into_iter().for_each(|revised| *answer = revised);
            }
            outcome
        };
        let mut earlier = Box::pin(self.run(statements, false, cancel)).await;
        if earlier.error.is_some() {
            return revised(earlier);
        }
        let later = Box::pin(self.commit_in_present(rest, cancel)).await;
        let voids_answers = [SqlState::RETRY, SqlState::OUTCOME_UNKNOWN, SqlState::CANCELED];
        if later.error.as_ref().is_some_and(|it| voids_answers.contains(&it.state) && it.question().is_none())
        {
            return later;
        }
        earlier.answers.extend(later.answers);
        revised(Outcome { answers: earlier.answers, ..later })
    }
}

impl Drop for Interactive {
    fn drop(&mut self) {
        self.release();
        *self.client.reservations.lock() = self.reservations.hand_on();
    }
}
