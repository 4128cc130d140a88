//! A client's session: its messages, in order, with PostgreSQL's rules for errors.
//!
//! Every trip to the backend costs a bucket round trip, so the session runs ahead. It handles
//! message after message as if each statement had succeeded, leaving a gap in the replies where the
//! statement's answer belongs, and calls the backend only when the transaction ends or the input
//! does. If a statement then turns out to have failed, the session goes back to that message and
//! carries on from there as PostgreSQL would have. No reply leaves while a gap is open.
//!
//! [`pending`] has the gaps, [`rewind`] the going back, [`transaction`] the backend calls, [`extended`]
//! the messages from Parse to Close, and [`control`] the statements that the session answers itself.
//! [`rerun`] goes back further, to run a transaction again after a conflict. The commonest requests need none of this
//! unless they fail: see [`express`].

mod across;
mod activity;
mod administer;
mod advisory;
mod along_path;
mod asked;
mod authority;
mod bringing;
mod catalog;
mod control;
mod copies;
mod copying;
mod cursor;
mod dotted;
mod effects;
mod expecting;
mod express;
mod extended;
mod fairness;
mod fleet;
mod gaps;
mod grantees;
mod leaving;
mod left_open;
mod listening;
mod local;
mod lookahead;
mod memory;
mod modes;
mod named;
mod naming;
mod oids;
mod other_catalogs;
mod outflow;
mod past;
mod pending;
mod plain;
mod portal;
mod prepared;
mod presumed;
pub mod procedure;
mod provisional;
mod publications;
mod references;
mod replication;
mod rerun;
mod revision;
mod rewind;
mod savepoint;
mod slots;
mod snapshot;
mod staging;
mod totals;
mod transaction;
mod usage;
mod view;
mod watermark;

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use host::{Debts, Instant};
use sql::{
    Arguments, Format, Formats, Statement,
    scan::{Control, Placement, Query, Scanned},
};
use values::{Result, SqlError, SqlState, fail};

use self::{
    copying::CopyIn,
    express::Launched,
    listening::Listening,
    memory::Memory,
    outflow::Outflow,
    pending::{Describe, Pending, Reply},
    portal::{PortalId, Portals},
    prepared::Statements,
    presumed::Presumed,
    rerun::Checkpoint,
    rewind::{InDoubt, concerns_them_all},
    transaction::{Block, Status},
};
use crate::{
    Backend, Cancel, Front,
    limits::Limit,
    link::{Closed, Link, PARTING},
    registry::{HIDDEN, Seat},
    roles::Access,
    room::Room,
    settings::{Scoped, Settings, Values},
    startup::Client,
    watch::Watch,
    wire::{Frame, Replies},
};

const TEXT: Formats = Formats::All(Format::Text);
/// Replies beyond this are sent even in the middle of a pipeline.
const SEND_BYTES: usize = 1 << 20;

/// Where the session is in its input.
#[derive(Clone, Copy, Default)]
struct Position {
    /// The start of the next message.
    next: usize,
    /// How many of its statements are over, if it is a query whose last transaction is to run again.
    done: usize,
    origin: Origin,
    /// How many requests have been ended with ReadyForQuery.
    request: u64,
    /// The portal that the message is running.
    portal: Option<PortalId>,
    presumed: Presumed,
}

/// The kind of message being handled, which decides what follows an error.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Origin {
    /// The rest of the query is dropped, and the client is told that we are ready.
    Query,
    /// The client is told that we are ready.
    Sync,
    /// Messages are dropped up to the next Sync.
    #[default]
    Extended,
}

/// What every transaction needs comes first, in a few cache lines.
#[repr(C)]
struct Session<'a, B: Backend> {
    front: &'a Front,
    backend: B,
    seat: Seat<'a>,
    access: Access<'a>,
    /// The database that the client connected to.
    own: Arc<str>,
    settings: Scoped,
    replies: Replies,
    used: totals::Used,
    /// What RESET returns to.
    initial: Arc<Settings>,
    /// The settings as they were last reported to the client.
    told: Option<Values>,
    statements: Statements,
    portals: Portals,
    drew: sql::CurrentValues,
    locks: advisory::Locks,
    block: Block<B::Transaction>,
    copying: Option<Box<CopyIn<B::Flight>>>,
    outflow: Option<Box<Outflow>>,
    listening: Option<Box<Listening>>,
    replication: replication::Replication,
    origins: oids::Origins,
    asked: asked::Asked,

    position: Position,
    /// An error has made us drop messages up to the next Sync.
    skipping: bool,
    /// Whether the request that is being served begins a block and, as far as we have read, leaves it open.
    opens_block: bool,
    in_doubt: Option<Box<InDoubt>>,
    /// The CALL or DO that is running has ended a transaction of its own.
    call_has_committed: bool,
    checkpoint: Option<Checkpoint<B::Transaction>>,
    /// A COMMIT or ROLLBACK is [among the rest of the input](lookahead).
    end_has_arrived: bool,
    pending: Pending,
    launched: Option<Box<Launched<B::Flight>>>,
    /// The backend has answered since replies were last sent.
    waited: bool,
    /// Why the role's rights could not be checked for these messages.
    unchecked: Option<SqlError>,
    /// Its last transaction stored settings, which its next request should find in force.
    has_changed_settings: bool,
    /// The database whose past it was last allowed to read, and when.
    past_allowed: Option<Box<past::PastAllowed>>,
    /// Why the connection ends, once the replies so far are sent.
    closed: Option<Closed>,
    cancel: Cancel,
    watch: Watch,
    memory: Memory,
    /// Work done since other connections last had their turn.
    spent: u32,
    /// When that was, if this is a merchant's session. Its turns are timed as well as counted.
    turn_began: Option<Instant>,
    /// Its next request has waited in its role's line already.
    has_turn: bool,
}

#[repr(C)]
pub struct Connection<'a, B: Backend> {
    link: Link,
    session: Session<'a, B>,
}

impl<'a, B: Backend> Connection<'a, B> {
    pub fn open(front: &'a Front, mut link: Link, client: Client<'a>, backend: B) -> Box<Self> {
        let tenant = client.access.tenant();
        let room = || Room::new(&front.host, &front.transit, tenant.as_deref(), &client.database);
        link.room = Some(room());
        let memory = Memory::new(room(), client.settings.tally().clone(), tenant.is_some());
        Box::new(Self { link, session: Session::new(front, client, backend, memory) })
    }

    pub async fn serve(&mut self) {
        let Self { link, session } = self;
        let Err(why) = session.converse(link).await;
        (session.block, session.launched) = Default::default();
        Box::pin(session.front.host.timeout(PARTING, link.close(why))).await;
        Box::pin(session.leave_no_locks()).await;
        if session.replication.may_hold_slots {
            session.drop_temporary_slots().boxed().await;
        }
        session.count_transaction(false);
        session.forget_dropped().await;
    }
}

impl<'a, B: Backend> Session<'a, B> {
    fn new(front: &'a Front, client: Client<'a>, backend: B, memory: Memory) -> Self {
        let initial = Arc::new(client.settings);
        let cancel = client.seat.line.cancel.lock().clone();
        Self {
            front,
            backend,
            seat: client.seat,
            access: client.access,
            own: client.database,
            settings: Scoped::new(&initial),
            initial,
            told: None,
            statements: Statements::default(),
            portals: Portals::default(),
            drew: Default::default(),
            locks: Default::default(),
            block: Block::default(),
            copying: None,
            outflow: None,
            listening: None,
            replication: Default::default(),
            origins: Default::default(),
            position: Position { origin: Origin::Sync, ..Position::default() },
            skipping: false,
            opens_block: false,
            in_doubt: None,
            call_has_committed: false,
            checkpoint: None,
            end_has_arrived: false,
            pending: Pending::default(),
            launched: None,
            replies: client.replies,
            used: Default::default(),
            waited: false,
            unchecked: None,
            has_changed_settings: false,
            past_allowed: None,
            asked: Default::default(),
            closed: None,
            cancel,
            watch: Watch::new(front.host.clone()),
            memory,
            spent: 0,
            turn_began: None,
            has_turn: false,
        }
    }

    async fn converse(&mut self, link: &mut Link) -> Result<std::convert::Infallible, Closed> {
        // Coming and going cost as much as a brief turn, and no bucket round trip spaces them out.
        if let Some(tenant) = self.access.tenant() {
            self.await_turn().await;
            self.front.debts.charge(&tenant, Debts::BRIEF, self.front.host.now());
        }
        self.replies.authentication(0, &[]);
        self.settings.current.report(&mut self.told, &mut self.replies);
        self.replies.cancel_key(self.seat.process, self.seat.line.secret);
        self.ready();
        loop {
            tokio::select! {
                biased;
                sent = link.send(&mut self.replies) => sent?,
                // A client that does not read must not outlast its role.
                _ = self.seat.line.ended.wait().then(|_| self.front.host.sleep(PARTING)) => {
                    return Err(Closed::Quietly);
                }
            }
            if let Some(why) = self.closed.take() {
                return Err(why);
            } else if self.replication.stream.is_some() {
                self.stream_changes(link).boxed().await?;
                continue;
            }
            self.show_waiting();
            self.forget_dropped().await;
            self.count_the_rest().await?;
            if self.is_at_rest() && self.serve_plain_requests(link).await? == express::Left::Replies {
                continue;
            }
            if self.launched.is_none() {
                if self.outflow.is_none() {
                    self.receive(link).await?;
                }
                self.check_role().await?;
                if self.is_at_rest() && self.queue_at_rest(link).await {
                    continue;
                }
            }
            self.backend.set_patient(self.is_debezium());
            let used = self.feed_while_connected(link).await;
            self.check_not_launched()?;
            self.end_checkpoint();
            link.consume(used);
            self.memory.scanned_bytes = 0;
            self.count_replies();
        }
    }

    /// Waits for the client, for as long as its timeout and a draining node allow.
    async fn receive(&mut self, link: &mut Link) -> Result<(), Closed> {
        let in_transaction = self.block.is_begun() || self.copying.is_some();
        let idle_timeout = in_transaction.then(|| self.idle_limit()).flatten();
        let (Front { host, debts, .. }, merchant) = (self.front, self.access.tenant());
        let deadline_from_now = || idle_timeout.map(|timeout| host.now() + timeout);
        let (mut idle_deadline, mut has_queued) = (deadline_from_now(), false);
        // A cancel request is void if it comes too late for one request, or too early for the next.
        // A COPY is still running while it waits for rows.
        let is_idle = self.copying.is_none();
        if is_idle {
            self.renew_cancel();
        }
        let was_under_way = loop {
            let draining = self.front.registry.draining();
            // Debezium must find its stream ended first, or it takes our error for the end of a table.
            let may_stay = in_transaction || self.is_debezium();
            if draining.is_some_and(|deadline| !may_stay || self.front.host.now() >= deadline) {
                let message =
                    "terminating connection because this node is shutting down, or cut off from its peers";
                return Err(SqlError::new(SqlState::SHUTTING_DOWN, message).into());
            }
            let tenant = merchant.as_deref().filter(|_| !has_queued);
            let is_ready = self.is_ready_for_notifications();
            let listening = self.listening.as_deref_mut().filter(|_| is_ready);
            let must_wait = move || tenant.is_some_and(|tenant| debts.is_in_debt(tenant, host.now()));
            tokio::select! {
                biased;
                received = link.receive(&self.cancel, must_wait, || self.backend.begin_request()) => match received? {
                    Some(was_under_way) => break was_under_way,
                    None => {
                        self.await_turn().await;
                        self.seat.line.ended.get().cloned().map_or(Ok(()), Err)?;
                        (idle_deadline, has_queued) = (deadline_from_now(), true);
                    }
                },
                error = self.seat.line.ended.wait() => return Err(error.clone().into()),
                () = self.seat.line.drain.notified() => {}
                heard = Listening::wait(listening, &self.access) => {
                    heard.map_err(listening::may_have_missed)?;
                    self.pass_on_notifications().boxed().await;
                    return Ok(());
                }
                () = self.watch.until(draining.or(idle_deadline)) => if draining.is_none() {
                    let message = "terminating connection due to idle-in-transaction timeout";
                    return Err(SqlError::new(SqlState::IDLE_IN_TRANSACTION, message).into());
                }
            }
        };
        // Reading is work too, and it is all that a client gets who has left the line.
        if let Some(tenant) = merchant.filter(|_| has_queued) {
            debts.charge(&tenant, Debts::BRIEF, host.now());
            if link.due_and_hang_up().1.now_or_never().is_some() {
                return Err(SqlError::new(SqlState::SHUTTING_DOWN, fairness::CLIENT_HAS_GONE).into());
            }
        }
        self.block.received = None;
        if is_idle && !was_under_way {
            self.renew_cancel();
        }
        Ok(())
    }

    fn renew_cancel(&mut self) {
        if self.cancel.initialized() {
            self.cancel = Cancel::default();
            *self.seat.line.cancel.lock() = self.cancel.clone();
            self.seat.line.ended.get().inspect(|_| self.seat.line.interrupt());
        }
    }

    /// Handles whole messages until there are replies to send, and returns how many bytes it took.
    async fn feed(&mut self, input: &[u8]) -> usize {
        (self.position.next, self.waited, self.spent) = (0, false, 0);
        let (mut last_end, mut must_lock) = (None, false);
        loop {
            self.memory.scanned_bytes = 0;
            if self.has_overrun_its_turn() {
                Box::pin(self.end_turn()).await;
            }
            let handled = match Frame::first(&input[self.position.next..]) {
                _ if std::mem::take(&mut must_lock) => self.run_again_with_locks().boxed().await,
                _ if self.outflow.is_some() => Box::pin(self.continue_outflow()).await,
                Some(frame) => {
                    if !matches!(frame.tag, b'B' | b'D' | b'E') {
                        self.position.presumed = Presumed::Nothing;
                    }
                    if frame.tag != b'S' {
                        self.set_checkpoint(self.position);
                    }
                    self.position.next += frame.size();
                    // A query looks through its own statements.
                    let rest = self.position.next - if frame.tag == b'Q' { 0 } else { frame.size() };
                    self.end_has_arrived = (frame.tag == b'Q' || self.block.is_begun())
                        && self.checkpoint.is_some()
                        && rest < *last_end.get_or_insert_with(|| self.find_last_end(input, rest));
                    (self.position.origin, self.position.portal) = (Origin::Extended, None);
                    match self.in_doubt.take() {
                        Some(doubt) => self.answer_in_doubt(doubt, frame),
                        None => self.handle(frame, Frame::first(&input[self.position.next..])).await,
                    }
                }
                None if self.owes_locks() => self.run_again_with_locks().boxed().await,
                None if self.pending.is_empty() => return self.position.next,
                None => self.run_pending_to_stay_open().await,
            };
            if let Err(error) = handled {
                if self.launched.is_some() {
                    return self.position.next;
                }
                Box::pin(self.fail(error)).await;
                if self.must_expect_databases() {
                    self.expect_named_databases(input).boxed().await;
                }
            }
            // An answer should not wait for the next transaction in the pipeline.
            let worth_sending = self.waited && self.position.origin != Origin::Extended
                || self.replies.size_in_bytes() > SEND_BYTES && self.position.presumed == Presumed::Nothing;
            if self.closed.is_some() || worth_sending && self.pending.is_empty() && !self.holds_replies_back()
            {
                must_lock = self.closed.is_none() && self.owes_locks();
                if !must_lock {
                    return self.position.next;
                }
            }
        }
    }

    async fn handle(&mut self, frame: Frame<'_>, next: Option<Frame<'_>>) -> Result<()> {
        match frame.tag {
            b'd' | b'c' | b'f' | b'H' | b'S' if self.copying.is_some() => {
                Box::pin(self.continue_copy(frame)).await
            }
            b'S' => {
                (self.position.origin, self.skipping) = (Origin::Sync, false);
                self.finish_request().await
            }
            b'P' | b'B' | b'D' | b'E' | b'C' | b'Q' | b'F' if self.skipping => Ok(()),
            b'P' | b'B' | b'D' | b'E' | b'C' | b'Q' | b'F' if self.copying.is_some() => {
                self.interrupt_copy(frame)
            }
            b'P' => self.parse(frame.body, next).await.map_err(|error| {
                sql::scan::locate(error, frame.body.parse().map_or("", |(_, text, _)| text))
            }),
            b'B' => self.bind(frame.body, next).await,
            b'D' => {
                let before = self.replies.bytes.len();
                self.describe(frame.body, next).await?;
                self.position.presumed =
                    self.position.presumed.described_in(self.replies.bytes.len() - before);
                Ok(())
            }
            b'E' => {
                self.execute(frame.body).await?;
                self.position.presumed = Presumed::Nothing;
                Ok(())
            }
            b'C' => self.close(frame.body).await,
            b'Q' => {
                self.position.origin = Origin::Query;
                let done = std::mem::take(&mut self.position.done);
                let start = Position { next: self.position.next - frame.size(), done, ..self.position };
                let text = frame.body.query()?;
                if self.initial.is_replication
                    && let Some(command) = sql::feed::ReplicationCommand::parse(text)?
                {
                    return self.replication_command(command, text).boxed().await;
                }
                self.query(text, start).await.map_err(|error| sql::scan::locate(error, text))
            }
            b'F' => {
                self.position.origin = Origin::Query;
                Err(SqlError::unsupported("the fast-path function call", "Call the function in a SELECT."))
            }
            // Replies are sent when the input ends, and COPY data may trail an error.
            b'H' | b'd' | b'c' | b'f' => Ok(()),
            tag => {
                self.run_pending().await?;
                let violation = format!("invalid frontend message type {tag}");
                self.closed = Some(match tag {
                    b'X' => Closed::Quietly,
                    _ => SqlError::new(SqlState::PROTOCOL_VIOLATION, violation).into(),
                });
                Ok(())
            }
        }
    }

    async fn query(&mut self, text: &str, start: Position) -> Result<()> {
        self.statements.remove("");
        let (scanned, _) = self.scan(text, 0).await.inspect_err(|_| self.look_for_begin(text))?;
        let is_control = scanned.iter().all(|it| matches!(it, Ok(Scanned::Control(_))));
        let may_be_shown = scanned.iter().all(activity::may_be_shown);
        self.show_running(if may_be_shown { text } else { HIDDEN }, is_control);
        let is_kept = may_be_shown && self.sees_schemas() && text.len() <= asked::MOST_QUERY_BYTES;
        self.asked.query = is_kept.then(|| (text.into(), scanned.len()));
        if let Some(Err(error)) =
            scanned.iter().find(|it| it.as_ref().is_err_and(|it| it.state == SqlState::SYNTAX_ERROR))
        {
            return Err(error.clone());
        }
        // PostgreSQL parses everything first. An error undoes all but what a COMMIT before it has kept.
        let commits = |it: &Result<Scanned>| matches!(it, Ok(Scanned::Control(Control::Commit { .. })));
        if let Some(commit) = scanned.iter().position(commits).filter(|commit| commit + 1 < scanned.len()) {
            let checked = Box::pin(self.check_syntax(&scanned[commit + 1..])).await;
            checked.inspect_err(|_| self.look_for_begin(text))?;
        }
        if scanned.is_empty() {
            self.replies.empty_query();
        } else {
            self.close_portal("").await?;
        }
        let is_implicit = scanned.len() > 1;
        let has = |kind: fn(&Control) -> bool| {
            scanned.iter().any(|it| matches!(it, Ok(Scanned::Control(it)) if kind(it)))
        };
        if start.done == 0 {
            self.opens_block = has(|it| matches!(it, Control::Begin { .. }))
                && !has(|it| matches!(it, Control::Commit { .. } | Control::Rollback { .. }));
        }
        let ends_later = self.end_has_arrived;
        let last_end = scanned.iter().rposition(|it| it.as_ref().is_ok_and(lookahead::ends_block));
        let mut statements = scanned.into_iter().enumerate().skip(start.done);
        while let Some((done, statement)) = statements.next() {
            self.end_has_arrived = ends_later || last_end >= Some(done);
            self.set_checkpoint(Position { done, ..start });
            self.spend_on(statement.as_ref().ok(), 1).await?;
            self.begin_statement(statement.as_ref().ok(), is_implicit)?;
            let reply = Reply::rows(Describe::IfAny, TEXT);
            match statement? {
                Scanned::Query(Query { parameters: 1.., .. }) => {
                    fail!(UNDEFINED_PARAMETER, "there is no parameter $1")
                }
                Scanned::Query(mut query) => {
                    let (database, literals) = (self.route(&query)?, std::mem::take(&mut query.literals));
                    let statement = self.statement(&query, literals, TEXT);
                    self.submit(database, statement, &query, reply).await?;
                }
                Scanned::Control(control) => self.control(&control, &Arguments::default(), reply).await?,
                Scanned::Copy(copy) => Box::pin(self.copy(&copy, statements.len() == 0)).await?,
            }
            if self.outflow.is_some() && statements.len() > 0 {
                self.drain_outflow().boxed().await?;
            }
        }
        drop(statements);
        if self.copying.is_some() || self.outflow.is_some() { Ok(()) } else { self.finish_request().await }
    }

    fn ready(&mut self) {
        self.asked.query = None;
        (self.position.request, self.opens_block) = (self.position.request + 1, false);
        self.settings.current.report(&mut self.told, &mut self.replies);
        self.replies.ready(match self.block.status {
            Status::Idle => b'I',
            Status::Open => b'T',
            Status::Failed(_) => b'E',
        });
    }

    /// Reports an error. Statements before it still get their answers, and the client hears the
    /// first error among them instead, as it would have if they had run at once.
    async fn fail(&mut self, error: SqlError) {
        let mut error = self.answer_without_keeping().await.err().unwrap_or(error);
        if let Some(prepared) = &self.pending.failed {
            error = sql::scan::locate(error, prepared.whole_text());
        }
        error = self.explain_refused_write(error);
        self.take_back(&error);
        let left_untyped = self.pending.left_untyped.take();
        if self.run_again(&error) {
            return;
        }
        error = self.explain_late_fleet(error);
        if let Some(prepared) = left_untyped {
            self.type_after_failure(prepared).await;
        }
        Box::pin(self.note_denial(&error)).await;
        if error == sql::advisory::lost() {
            self.seat.line.end(&error.message);
        }
        self.renew_cancel();
        if let Some(why) = self.seat.line.ended.get() {
            self.closed = Some(why.clone().into());
            if error.state == SqlState::CANCELED {
                return;
            }
        }
        self.vouch_before_abort(&error).await;
        self.tell(error.details.as_ref().map_or(&[], |details| &details.notices));
        if std::mem::take(&mut self.call_has_committed) {
            error = procedure::after_commit(error);
        }
        self.report_for_now(&error);
        (self.copying, self.outflow) = (None, None);
        // The client may have sent the rest of the block already, and that must not commit by itself.
        if self.opens_block && concerns_them_all(&error) && matches!(self.block.status, Status::Idle) {
            self.block.status = Status::Open;
        }
        // Only a statement's own error would come again, and only a savepoint lets its transaction go on.
        let mut lacks_locks = false;
        if let Some(savepoint) = &self.block.savepoint {
            self.owe_no_locks_since(savepoint.number);
            lacks_locks = concerns_them_all(&error) && self.has_returned_unlocked_rows();
        }
        if concerns_them_all(&error) || self.block.savepoint.is_none() {
            self.end_checkpoint();
        }
        self.abort(error);
        if lacks_locks && self.block.savepoint.is_some() {
            self.fail_for_want_of_locks();
        }
        match self.position.origin {
            Origin::Query | Origin::Sync => self.ready(),
            Origin::Extended => self.skipping = true,
        }
    }

    /// The database that a statement goes to, if the role may use it so. `None` if it needs none.
    fn route(&self, query: &Query) -> Result<Option<Arc<str>>> {
        let Some(database) = self.named_database(query)? else { return Ok(None) };
        self.check_use(database, query)?;
        Ok(Some(database.clone()))
    }

    /// Each piece of a statement over several databases is checked by itself.
    fn check_use(&self, database: &str, query: &Query) -> Result<()> {
        self.check_access(|access| if self.is_spread(query) { Ok(()) } else { access.check(database, query) })
    }

    fn statement(&mut self, query: &Query, arguments: Arguments, formats: Formats) -> Statement {
        let mut statement = self.undated_statement(query, arguments, formats);
        self.introduce(query, &mut statement);
        self.pending.is_last_read = false;
        (statement.now, statement.elapsed) = self.start_time();
        statement
    }

    fn undated_statement(&self, query: &Query, arguments: Arguments, formats: Formats) -> Statement {
        let mut statement = Statement::new(query.template.clone(), arguments, query.effect);
        (statement.naming, statement.role) = (self.naming(query), self.access.principal.clone());
        (statement.seed, statement.secret) = (self.front.host.random(), self.front.host.secret());
        statement.settings = self.settings.current.for_statements.clone();
        // A copy is the one write that may come from the past, and is then a restore.
        let is_copy = query.copied_database.is_some();
        statement.read_only = if is_copy { self.has_read_only_mode() } else { self.is_read_only() };
        if query.names.may_call_stored_code && query.cursor.is_none() {
            statement.if_writes = sql::IfWrites::Ask;
        }
        (statement.result_formats, statement.is_unaudited) = (formats, true);
        statement.sender.may_be_asked = self.may_be_asked(statement.naming.reached);
        statement.sender.may_be_asked.set(sql::asking::Wants::LOOK_UP, query.may_spread());
        statement.sender.sends_views = !sql::format13::is_active();
        statement
    }

    async fn submit(
        &mut self,
        database: Option<Arc<str>>,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        match database {
            Some(database) if across::may_run_across(query, &database) => {
                self.call_procedure(database, statement, query, reply).boxed().await
            }
            database => self.send(database, statement, query, reply).await,
        }
    }

    async fn send(
        &mut self,
        database: Option<Arc<str>>,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        match self.must_look_up(query, &statement.naming) {
            true => self.send_across_tracked(database, statement, query, reply).boxed().await,
            false if self.may_refer_elsewhere(query) => {
                self.send_referring(database, statement, query, reply).boxed().await
            }
            false => self.send_to_one(database, statement, query, reply).await,
        }
    }

    async fn send_to_one(
        &mut self,
        database: Option<Arc<str>>,
        mut statement: Statement,
        query: &Query,
        mut reply: Reply,
    ) -> Result<()> {
        self.check_placement(query.placement)?;
        if self.is_in_block() {
            statement.steering = sql::steering::Steering::InBlock;
        }
        if let Some(session) = statement.naming.session.as_mut().filter(|_| query.names.asks_what_was_drawn) {
            // Its owner could not know whether another had drawn last.
            if self.pending.writes_elsewhere && query.template.to_ascii_lowercase().contains("lastval") {
                Box::pin(self.run_pending_in_passing()).await?;
            }
            session.drew = Some(self.drew.clone());
        }
        if let Some(declaration) = &query.cursor {
            reply = self.declare(declaration, &mut statement, reply).boxed().await?;
        } else if query.is_explain_analyze() {
            Box::pin(self.run_pending_in_passing()).await?;
            self.block.analyzing_since = Some(self.front.host.now());
        }
        if query.may_change_schema && self.awaits_reading() {
            Box::pin(self.run_pending_in_passing()).await?;
        }
        // A whole transaction goes back if its pending statements ask for keys. Any other must find out now.
        if query.sets_constraints()
            && (self.may_lack_keys() || self.block.interactive.is_some() || !self.may_have_arrived_whole())
        {
            Box::pin(self.run_pending_in_passing()).await?;
            self.fetch_keys().boxed().await?;
        }
        let mut is_awaited = false;
        match database {
            Some(mut database) => {
                if query.is_block() || self.is_much_asked() {
                    is_awaited = self.supply_asked(query, &mut statement).boxed().await?;
                }
                let is_aimed = statement.sender.neighbours().is_some();
                if query.names.catalog && !query.may_change_schema && !self.sees_schemas() && !is_aimed {
                    database = match Box::pin(self.aim_at_catalog(query, &mut statement, database)).await? {
                        along_path::Aim::One(database) => database,
                        along_path::Aim::Several(shares) => {
                            return self.send_shares(shares, statement, query, reply).boxed().await;
                        }
                    };
                }
                if statement.naming.leads == sql::Leads::Onward && query.may_excuse_absence() {
                    self.supply_later_names(&database, &mut statement).boxed().await?;
                }
                if query.names.lists_databases
                    || query.names.lists_stored_settings
                    || query.names.lists_roles
                    || query.names.lists_search_path
                {
                    Box::pin(self.supply_catalogs(query, &mut statement, &database)).await?;
                }
                if query.names.names_roles {
                    self.supply_roles(query, &mut statement, &database).boxed().await?;
                    self.revoke_from_disowned(query).boxed().await?;
                }
                if query.names.lists_locks || query.names.lists_sessions || query.names.asks_own_process {
                    self.supply_sessions(query, &mut statement, &database).boxed().await?;
                }
                if query.names.lists_published && *database == *sql::ALWAYS_THERE {
                    self.supply_published(&mut statement).boxed().await?;
                }
                if query.manages_database && !statement.read_only {
                    Box::pin(self.manage_database(&database, query)).await?;
                } else if query.may_change_schema && !statement.read_only {
                    self.mention_roles(query, &statement, &database).boxed().await?;
                    self.note_definition(&database, query);
                    // That saves a first try, which would leave gaps in sequences.
                    if query.is_block_that_defines() {
                        self.note_stored_definition(&database);
                        statement.is_unaudited = false;
                    }
                }
                if query.names.makes_temporary
                    && !statement.read_only
                    && self.sees_schemas()
                    && database == self.own
                {
                    self.hold_temporary().boxed().await?;
                }
                if let Some(deferred) = query.defers_all() {
                    self.settings.change(true, |settings| settings.defer_all(deferred))?;
                }
                self.block.has_written_unchecked |= query.switches_triggers();
                self.pending.changes_schema |= query.may_change_schema;
                self.block.fresh_starts.extend(query.begins_afresh().then(|| query.template.clone()));
                // What the nodes say of themselves would be different each time.
                if database.starts_with("pg_") {
                    statement.piece = sql::Piece::Last;
                }
                self.make_room(statement.size_in_bytes()).await?;
                let routed = self.routed(database, statement).await?;
                if routed.statement.sets_sequence() && !routed.statement.read_only {
                    self.guard_setval().boxed().await?;
                }
                self.defer(routed, reply).inspect(|()| {
                    if query.names.may_call_stored_code {
                        self.pending.expect_cursors();
                    }
                })
            }
            None if query.names.concern_only_sessions() => {
                statement.piece = sql::Piece::Last;
                Box::pin(self.consult_sessions(statement, query, reply)).await
            }
            None => {
                if query.tells_time() {
                    self.agree_on_time(&mut statement).boxed().await?;
                }
                self.run_without_tables(statement, query, reply).boxed().await
            }
        }?;
        if is_awaited {
            self.await_stored_code().boxed().await?;
        } else if query.cursor.is_some() || self.block.analyzing_since.is_some() {
            Box::pin(self.run_pending_in_passing()).await?;
        }
        if let Placement::Alone(_) = query.placement {
            self.commit_alone().await?;
            // PostgreSQL counts it towards the rest of its pipeline.
            self.block.statements = 1;
        }
        Ok(())
    }

    /// Where unqualified names lead.
    fn current_database(&self) -> &Arc<str> {
        self.settings.current.database.as_ref().unwrap_or(&self.own)
    }

    fn timeout(&self, limit: Limit, database: &str) -> Option<Duration> {
        self.access.timeout(limit, database, &self.settings.current.limits)
    }

    /// A database's limit binds every transaction that has used it, wherever the search path leads now.
    fn idle_limit(&self) -> Option<Duration> {
        let databases =
            [Some(self.current_database()), self.block.least_patient.as_ref()].into_iter().flatten();
        databases.filter_map(|database| self.timeout(Limit::IdleInTransaction, database)).min()
    }

    fn time_limit(&self) -> Option<Duration> {
        self.timeout(Limit::StatementTimeout, self.current_database())
    }
}
