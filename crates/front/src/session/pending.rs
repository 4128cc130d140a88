//! Statements that the session has passed but the backend has not answered.
//!
//! Each leaves a gap in the replies, and a mark of the session as it was just then. An answer fills
//! its gap. An error takes the session back to its mark, as if nothing after it had been read.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use sql::{Answer, Effects, Flow, Formats, Statement, asking::Attention, scan::Declaration};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Session,
    asked::Standing,
    effects::Place,
    outflow::CopyOut,
    portal::{PortalId, State},
    prepared::Prepared,
    rewind::{Mark, concerns_them_all},
    savepoint::Savepoint,
    transaction::Status,
    view::Reading,
};
pub use crate::form::Describe;
use crate::{Backend, Outcome, Routed, limits::Limit, roles};

/// Each takes some 300 bytes here besides its text and arguments.
const MAX_STATEMENTS: usize = 250_000;
/// A short Bind can stand for a long statement, so the limit on input does not bound this.
const MAX_BYTES: usize = 320 << 20;

/// How a statement's answer is put to the client.
#[derive(Clone)]
pub enum Reply {
    Rows {
        describe: Describe,
        formats: Formats,
        fetch: Option<Fetch>,
    },
    Copy(Box<CopyOut>),
    /// A piece of a COPY FROM. The last reports how many rows the owner has stored for them all.
    Copied {
        is_first: bool,
        is_last: bool,
    },
    /// The rows are kept for FETCH. `describes` says that the client has asked what DECLARE itself returns.
    Cursor {
        declaration: Box<Declaration>,
        describes: bool,
    },
    /// One of several statements behind a command that has its own tag.
    Silent,
    /// The same, for a procedure that reads [the answer](Pending::kept).
    Kept,
    /// The same, for a command about this role.
    Role(Box<str>),
    /// The same, for a ROLLBACK TO that the session has run ahead through. Later cursors than this end with it.
    RolledBack(PortalId),
}

/// An Execute.
#[derive(Clone)]
pub struct Fetch {
    /// It keeps the rows beyond the limit.
    pub portal: PortalId,
    pub limit: Option<usize>,
    pub prepared: Arc<Prepared>,
    /// That statement has yet to learn its types, or they are a guess.
    pub is_untyped: bool,
}

impl Reply {
    /// The one that is being executed for it. A cursor has none of its own yet.
    pub fn portal(&self) -> Option<PortalId> {
        if let Self::Rows { fetch: Some(fetch), .. } = self { Some(fetch.portal) } else { None }
    }

    pub fn rows(describe: Describe, formats: Formats) -> Self {
        Self::Rows { describe, formats, fetch: None }
    }
}

#[derive(Clone)]
pub struct Gap {
    /// Where in the replies it is.
    at: usize,
    reply: Reply,
    /// Its statement's seed.
    query: u64,
    mark: Mark,
    standing: Standing,
    writes: bool,
    database: Arc<str>,
    /// Its place among the portals, for the cursors that its stored code [leaves open](super::left_open).
    place: PortalId,
    /// Whether the session is to have those.
    expects_cursors: bool,
}

/// Statements that go to the backend together.
#[derive(Clone, Default)]
pub struct Batch {
    pub statements: Vec<Routed>,
    pub time: Allowance,
}

pub fn sets_sequence(statements: &[Routed]) -> bool {
    statements.iter().any(|routed| routed.statement.sets_sequence())
}

pub fn looks_back(statement: &Statement) -> bool {
    statement.flow == Flow::RollBack || statement.asks_what_was_drawn()
}

/// The sum of some statements' timeouts. A database's owner holds each statement to its own while it runs.
/// The session cannot tell which one is running, so it gives up only once they have all had their time.
#[derive(Clone, Copy, Default)]
pub struct Allowance(pub Duration);

impl Allowance {
    pub fn and(self, timeout: Option<Duration>) -> Self {
        Self(self.0.saturating_add(timeout.unwrap_or(Duration::MAX)))
    }

    pub fn limit(self) -> Option<Duration> {
        Some(self.0).filter(|&sum| sum != Duration::MAX)
    }
}

#[derive(Default)]
pub struct Pending {
    batch: Batch,
    /// One for each statement. They stay while the batch is with the backend.
    gaps: Vec<Gap>,
    bytes: usize,
    /// The rows of the latest COPY FROM that have been answered for.
    copied_rows: u64,
    /// Whether one may write another database than the session's own.
    pub writes_elsewhere: bool,
    /// Whether a description must wait for them.
    pub changes_schema: bool,
    /// The session has read nothing since the last of them, but perhaps COMMIT or ROLLBACK.
    pub is_last_read: bool,
    pub kept: Option<Box<Answer>>,
    /// If one of them fails, a savepoint may spare the portals up to this one.
    pub spares_portals: PortalId,
    /// The one that has just failed, if it was run by an Execute.
    pub failed: Option<Arc<Prepared>>,
    /// The same, if its answer was to give it its types.
    pub left_untyped: Option<Arc<Prepared>>,
    /// Those that are with the backend, if `pg_stat_statements.track` is on.
    pub tracked: Option<Box<super::usage::Sent>>,
    pub spread: Vec<super::usage::Spread>,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }

    /// Whether the client is shown nothing of this one's answer.
    pub fn is_for_session(&self, at: usize) -> bool {
        self.gaps.get(at).is_some_and(|gap| matches!(gap.reply, Reply::Silent | Reply::Kept))
    }

    pub fn len(&self) -> usize {
        self.gaps.len()
    }

    pub fn size_in_bytes(&self) -> usize {
        self.bytes + self.gaps.len() * (size_of::<Gap>() + size_of::<Routed>())
    }

    pub fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.gaps.iter().map(|gap| &gap.reply)
    }

    /// The last one's own words call stored code, so its client may mean to fetch from a cursor that this opens.
    pub fn expect_cursors(&mut self) {
        self.gaps.last_mut().into_iter().for_each(|gap| gap.expects_cursors = true);
    }

    pub fn first_gap(&self) -> Option<Gap> {
        self.gaps.first().cloned()
    }

    /// In the place of those that are with the backend.
    pub fn reopen(&mut self, gap: Gap) {
        self.gaps = vec![gap];
    }

    pub fn allowance(&self) -> Allowance {
        self.batch.time
    }

    pub fn allow_at_most(&mut self, time: Allowance) {
        self.batch.time.0 = self.batch.time.0.min(time.0);
    }

    /// The replies before them have changed, so that what was at one place is now at another.
    pub fn move_gaps(&mut self, from: usize, to: usize) {
        self.gaps.iter_mut().for_each(|gap| gap.at = gap.at - from + to);
    }

    /// The innermost savepoint that the statement at this index is under.
    pub fn savepoint_of(&self, index: usize) -> Option<&Arc<Savepoint>> {
        self.gaps.get(index)?.mark.savepoint.as_ref()
    }

    pub fn standing_at(&self, index: usize) -> &Standing {
        &self.gaps[index].standing
    }

    pub fn is_under_savepoint(&self) -> bool {
        self.gaps.iter().any(|gap| gap.mark.savepoint.is_some())
    }

    /// One for each database that has been used since the savepoint of this number. Even a read may lock rows, or open a cursor.
    pub fn rollbacks_to(&self, number: u32) -> Vec<Routed> {
        let is_later = |routed: &&Routed| match routed.statement.flow {
            Flow::RollBack => routed.statement.savepoint > number,
            _ => routed.statement.savepoint >= number,
        };
        let (later, mut databases) =
            (self.batch.statements.iter().rev().take_while(is_later), BTreeSet::new());
        let rollback = |Routed { database, terms, .. }: &Routed| Routed {
            database: database.clone(),
            statement: Statement::rollback_to(number),
            terms: terms.clone(),
        };
        later
            .filter(|it| {
                let only_looks = it.terms.as_of.is_some() || it.database.starts_with("pg_");
                (it.statement.may_come_to_write() || !only_looks) && databases.insert(&it.database)
            })
            .map(rollback)
            .collect()
    }

    /// Whether one of them acts on what those before it have done or drawn.
    pub fn is_program(&self) -> bool {
        self.batch.statements.iter().any(|routed| looks_back(&routed.statement))
    }

    /// How many statements came before the newest savepoint that any of them is under.
    pub fn count_before_newest_savepoint(&self) -> usize {
        let follows_savepoint =
            |&index: &usize| match (self.savepoint_of(index - 1), self.savepoint_of(index)) {
                (Some(before), Some(now)) => !before.is_within(now),
                (_, now) => now.is_some(),
            };
        (1..self.len()).rfind(follows_savepoint).unwrap_or(0)
    }

    /// Whether one of them is a write that will check this statement's guessed types.
    pub fn checks_write(&self, prepared: &Prepared) -> bool {
        let checks = |gap: &Gap| {
            matches!(&gap.reply, Reply::Rows { fetch: Some(Fetch { prepared: own, is_untyped: true, .. }), .. }
                if std::ptr::eq(&**own, prepared))
        };
        prepared.may_write() && self.gaps.iter().rev().any(checks)
    }

    /// Only these can run a definition, which is refused in the middle of a write.
    pub fn may_call_stored_code(&self) -> bool {
        self.batch.statements.iter().any(|routed| routed.statement.if_writes == sql::IfWrites::Ask)
    }

    pub fn sets_sequence(&self) -> bool {
        sets_sequence(&self.batch.statements)
    }

    /// The backend then runs them a step at a time, even if it is given them whole.
    pub fn reads_past_and_more(&self) -> bool {
        self.len() > 1 && self.batch.statements.iter().any(|routed| routed.terms.as_of.is_some())
    }

    /// Raises the attention of the last one, unless the session has gone on since.
    pub fn attend_to_last(&mut self, attention: impl FnOnce(&str) -> Attention) {
        if let Some(Routed { database, statement, .. }) =
            self.batch.statements.last_mut().filter(|_| self.is_last_read)
        {
            statement.sender.attention = statement.sender.attention.max(attention(database));
        }
    }

    /// What [`Pending::put_back`] needs to undo a `take`.
    pub fn copy(&self) -> Batch {
        self.batch.clone()
    }

    pub fn put_back(&mut self, copy: Batch) {
        self.batch = copy;
    }

    /// The statements, to be answered by [`Session::fill_gaps`].
    pub fn take(&mut self) -> Batch {
        (self.bytes, self.writes_elsewhere, self.changes_schema, self.spares_portals) = Default::default();
        // A statement may have been described since it was passed.
        for (gap, routed) in self.gaps.iter().zip(&mut self.batch.statements) {
            if let Reply::Rows { fetch: Some(Fetch { prepared, is_untyped: true, .. }), .. } = &gap.reply {
                prepared.hold_to_types(&mut routed.statement);
            }
        }
        std::mem::take(&mut self.batch)
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn defer(&mut self, routed: Routed, reply: Reply) -> Result<()> {
        let timeout = self.defer_untimed(routed, reply)?;
        self.pending.batch.time = self.pending.batch.time.and(timeout);
        Ok(())
    }

    /// Leaves the statement's timeout out of the batch's allowance, and returns it.
    pub(super) fn defer_untimed(&mut self, mut routed: Routed, reply: Reply) -> Result<Option<Duration>> {
        let timeout = self.timeout(Limit::StatementTimeout, &routed.database);
        routed.statement.timeout = timeout;
        if routed.statement.flow == Flow::Run {
            routed.statement.savepoint = self.block.savepoints;
        }
        if self.asked.for_keys.contains(&routed.database) {
            routed.statement.sender.may_be_asked -= sql::asking::Wants::KEYS;
        }
        self.show_cursors(&mut routed, &reply);
        let pending = &mut self.pending;
        pending.bytes += routed.statement.size_in_bytes();
        if pending.gaps.len() == MAX_STATEMENTS || pending.bytes > MAX_BYTES {
            fail!(
                LIMIT_EXCEEDED,
                "at most {MAX_STATEMENTS} statements or {} MiB may be sent at once",
                MAX_BYTES >> 20
            );
        }
        if pending.is_empty() && !self.may_take_back_drafts() {
            self.statements.note_changes();
        }
        let writes = routed.statement.may_come_to_write();
        self.block.watermark = None;
        if writes {
            self.heed_watermark(&routed)?;
            self.portals.note_write(&routed.database);
            self.block.has_written = true;
            self.block.copied.note_write(&routed.database);
            self.note_settings_of_write(&routed);
            self.pending.writes_elsewhere |= routed.database != self.own;
            routed.statement.lists_rows = self.portals.cursors.iter().any(|it| it.declaration.locks_rows);
            routed.statement.follows_unchecked_write = self.block.has_written_unchecked;
            self.block.has_written_unchecked |= routed.statement.ignores_foreign_keys();
        }
        let (place, expects_cursors) = (self.portals.next_id(), routed.database == self.own);
        let (mark, standing, pending) = (self.mark(), self.standing(), &mut self.pending);
        if let Some(savepoint) = &mark.savepoint {
            pending.spares_portals = pending.spares_portals.max(savepoint.newest_portal);
        }
        let (database, query) = (routed.database.clone(), routed.statement.seed);
        pending.is_last_read = true;
        pending.batch.statements.push(routed);
        let at = self.replies.bytes.len();
        pending.gaps.push(Gap { at, reply, query, mark, standing, writes, database, place, expects_cursors });
        Ok(timeout)
    }

    /// Fills the gaps with the answers. A statement's error takes the session back and is returned
    /// as the outer one; an error after the last answer belongs to the commit, and is the inner one.
    pub(super) fn fill_gaps(&mut self, mut outcome: Outcome) -> Result<Option<SqlError>> {
        self.revise_draws();
        let Some(first) = self.pending.gaps.first().map(|gap| gap.at) else {
            self.revise();
            self.hear_commit(outcome.answers, outcome.effects, outcome.error.as_ref());
            return Ok(outcome.error);
        };
        if matches!(self.block.status, Status::Idle) {
            outcome.bring_notices_forward(self.pending.len());
        }
        let ran_ahead = self.replies.split_off(first);
        let (gaps, mut answers) = (std::mem::take(&mut self.pending.gaps), outcome.answers.into_iter());
        let mut copied = 0;
        for gap in gaps {
            self.replies.extend_from(&ran_ahead, copied..gap.at - first);
            copied = gap.at - first;
            let Some(mut answer) = answers.next() else {
                let error = outcome.error.unwrap_or_else(|| {
                    SqlError::new(SqlState::OUTCOME_UNKNOWN, "a database's owner left a statement unanswered")
                });
                self.rewind(gap.mark, &error);
                if outcome.effects.as_ref().is_none_or(|it| it.drew.is_none()) {
                    self.drew.forget();
                }
                self.revise();
                self.hear_unanswered(outcome.effects);
                self.note_failure(gap.query);
                if let Reply::Rows { fetch: Some(fetch), .. } = &gap.reply {
                    self.pending.failed = Some(fetch.prepared.clone());
                    self.pending.left_untyped =
                        (fetch.is_untyped && !concerns_them_all(&error)).then(|| fetch.prepared.clone());
                }
                return Err(if let Reply::Role(role) = gap.reply {
                    roles::store::explain(error, &role, &gap.database)
                } else {
                    error
                });
            };
            if gap.writes {
                self.portals.cursors.iter_mut().for_each(|cursor| cursor.note_write(&answer));
            }
            let place = gap.expects_cursors.then_some(Place { portal: gap.place, query: Some(gap.query) });
            let reading = Reading::of(&gap.database, &answer).map(|it| (it, gap.reply.portal()));
            let notices = self.take_effects(&gap.database, place, &mut answer);
            self.used.of(&gap.database).count_rows(&answer);
            self.show_origins(&gap.database, &mut answer);
            self.answer_for_now(Some(gap.query), gap.reply, answer, &notices);
            reading.into_iter().for_each(|(reading, portal)| self.portals.note_reading(portal, reading));
        }
        self.replies.extend_from(&ran_ahead, copied..ran_ahead.bytes.len());
        self.stop_noting_changes();
        // A later statement of the same call may have had an earlier one run again.
        self.revise();
        self.hear_commit(answers, outcome.effects, outcome.error.as_ref());
        Ok(outcome.error)
    }

    /// For the answers that no statement of the client's is waiting for.
    fn hear_commit(
        &mut self,
        answers: impl IntoIterator<Item = Answer>,
        effects: Option<Box<Effects>>,
        error: Option<&SqlError>,
    ) {
        answers.into_iter().for_each(|mut answer| self.hear(&mut answer));
        self.hear_unanswered(effects);
        // A commit that was stopped, or whose outcome is unknown, does not say what its deferred triggers drew.
        let is_untold = |error| concerns_them_all(error) && !crate::backend::is_conflict(error);
        if self.block.may_have_deferred && error.is_some_and(is_untold) {
            self.drew.forget();
        }
    }

    /// Unless a [rewind](super::rewind) may yet undo them.
    pub(super) fn stop_noting_changes(&mut self) {
        if self.pending.is_empty() && !self.may_take_back_drafts() {
            self.statements.stop_noting_changes();
        }
    }

    pub(super) fn show_origins(&mut self, database: &Arc<str>, answer: &mut Answer) {
        if !self.sees_schemas() {
            self.origins.show_answer(database, answer);
        }
    }

    pub(super) fn answer(&mut self, reply: Reply, mut answer: Answer) {
        self.hear(&mut answer);
        let (describe, formats, fetch) = match reply {
            Reply::Rows { describe, formats, fetch } => (describe, formats, fetch),
            Reply::Copy(out) => return self.answer_copy(out, &answer),
            Reply::Copied { is_first, is_last } => {
                let rows = answer.count + if is_first { 0 } else { self.pending.copied_rows };
                self.pending.copied_rows = rows;
                if is_last {
                    self.replies.command_complete(answer.command.tag(rows));
                }
                return;
            }
            Reply::Cursor { declaration, describes } => {
                if describes {
                    self.replies.columns(None, &super::TEXT);
                }
                self.portals.declare(*declaration, answer);
                return self.replies.command_complete("DECLARE CURSOR");
            }
            Reply::Kept => return self.pending.kept = Some(answer.into()),
            Reply::RolledBack(newest) => return self.portals.cursors.retain(|cursor| cursor.id <= newest),
            Reply::Silent | Reply::Role(_) => return,
        };
        if answer.command == sql::Command::Explain
            && let Some(sent) = self.block.analyzing_since.take()
        {
            let (pages, waited) = answer.spent.as_ref().map(|it| (it.pages, it.on_pages)).unwrap_or_default();
            answer.add_measurements(pages, waited, self.front.host.now() - sent);
        }
        if let Some(Fetch { prepared, is_untyped: true, .. }) = &fetch {
            prepared.fix_types(
                std::mem::take(&mut answer.parameters),
                answer.columns.as_deref(),
                answer.may_be_outdated,
            );
            if prepared.has_guessed_types() && prepared.may_write() {
                self.block.guesses.push(Arc::downgrade(prepared));
            }
        }
        if describe.wants(&answer) {
            self.replies.columns(answer.columns.as_deref(), &formats);
        }
        let fetch = fetch.filter(|_| answer.columns.is_some());
        if let Some(Fetch { portal, limit: Some(limit), .. }) = fetch {
            let part = answer.split_off_rows(limit);
            self.replies.rows(&part);
            // Like PostgreSQL, we do not look ahead to see whether a full part was the last.
            match part.count as usize == limit {
                true => self.replies.portal_suspended(),
                false => self.replies.command_complete(part.tag()),
            }
            return self.portals.set_state(portal, State::Rest(answer));
        }
        self.replies.rows(&answer);
        self.replies.command_complete(answer.tag());
        if let Some(Fetch { portal, .. }) = fetch {
            self.portals.set_state(portal, State::Rest(answer.emptied()));
        }
    }
}
