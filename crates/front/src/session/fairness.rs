//! A session shares its thread and its node's memory with other merchants' sessions. However much
//! a client sends at once, the session works in short turns, and its replies stay bounded.

use std::{
    cell::RefCell, collections::BTreeSet, convert::Infallible, future::poll_fn, pin::pin, sync::Arc,
    time::Duration,
};

use host::{Debts, Turn, give_way};
use sql::{
    ALWAYS_THERE, Engine, RunOptions, Stop,
    scan::{Control, Scanned, Scanner},
};
use values::{Result, SqlError, SqlState, fail};

use super::{Session, local::stopped, transaction::Status};
use crate::{Backend, Front, Terms, UNCOUNTED_BYTES, link::Link};

/// Statements, of about a microsecond each, that a session handles before others get their turn.
pub const TURN: u32 = 256;
/// A short message can stand for much work, such as copying a prepared statement's literals or the
/// session's settings. So a merchant's turn also ends after this long, whatever it has counted.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// Scanning more than this would take milliseconds, so it is done on another thread.
const LONG_TEXT_BYTES: usize = 256 << 10;
/// Room for the comments and settings that a script has before its BEGIN.
const HEAD_BYTES: usize = 4 << 10;
/// Ample for shorter text, unless it is full of mistakes or stands for far more than it says.
const BRIEF_SCAN_STEPS: u64 = 200_000;
/// Parsing is far slower than scanning.
const LONG_TO_PARSE_BYTES: usize = 4 << 10;
/// Ample for such text, unless it makes the parser go back again and again.
const BRIEF_PARSE_STEPS: u64 = 100_000;
const BYTES_PARSED_PER_WORK: u32 = 4;
/// What a [compact](Scanned::is_compact) statement takes beyond its text: its place in a list that may be half empty, and three small buffers.
const COMPACT_BYTES: usize = 2 * size_of::<Scanned>() + 200;
const MAX_REPLY_BYTES: usize = 512 << 20;
/// A client may send its last request and close its end at once. Brief work is still done for it.
const AFTER_HANG_UP: Duration = Duration::from_millis(50);
/// Of fetching notifications or changes, and of writing them to a socket. A merchant is so sent 4,000 batches or 50 MB a second.
const WAKING_COST: Duration = Duration::from_micros(50);
const COST_OF_A_KIBIBYTE: Duration = Duration::from_micros(4);
pub const CLIENT_HAS_GONE: &str = "terminating connection because its client has gone";

thread_local! {
    /// A session's own buffers would have left the processor's cache since its last request.
    static SCANNER: RefCell<Scanner> = RefCell::default();
}

/// Statements, and how many bytes they take.
type Measured = (Vec<Result<Scanned>>, usize);

fn scan_and_measure(scanner: &mut Scanner, text: &str, declared: usize) -> Result<Measured> {
    let mut scanned = Vec::new();
    let (outcome, bytes) = account::measure(|| scanner.scan(text, declared, &mut scanned));
    // A statement that has a shape shares its template, which must not show.
    let is_usual = |it: &Result<Scanned>| it.as_ref().is_ok_and(Scanned::is_compact);
    let bytes =
        if scanned.iter().all(is_usual) { scanned.len() * COMPACT_BYTES + 2 * text.len() } else { bytes };
    outcome.map(|()| (scanned, bytes))
}

impl<'a, B: Backend> Session<'a, B> {
    pub(super) fn terms(&self, database: &str) -> Terms {
        let settings = &self.settings.current;
        Terms {
            process: self.seat.process,
            lock_timeout: settings.lock_timeout,
            ..self.access.terms(database, &settings.limits)
        }
    }

    /// Whose share the session's own work draws on.
    pub(super) fn tenant(&self) -> Arc<str> {
        self.access.tenant().unwrap_or_else(|| self.own.clone())
    }

    /// As [`Session::feed`], and cancels what is running if the client goes away meanwhile.
    pub(super) async fn feed_while_connected(&mut self, link: &mut Link) -> usize {
        let (input, hang_up) = link.due_and_hang_up();
        let abandon = self.abandon_after(hang_up);
        tokio::select! {
            biased;
            used = self.feed_in_turns(input) => used,
            never = abandon => match never {},
        }
    }

    /// If the role is in debt, waits for a turn, and returns whether the request may still be plain. Read the usual way, it could
    /// take more than a brief turn and be charged. Each request would then keep the next in debt, for as long as they came.
    pub(super) async fn queue_at_rest(&mut self, link: &mut Link) -> bool {
        let Front { host, debts, .. } = self.front;
        if self.has_turn || !self.access.tenant().is_some_and(|it| debts.is_in_debt(&it, host.now())) {
            return false;
        }
        Box::pin(async {
            let abandon = self.abandon_after(link.due_and_hang_up().1);
            tokio::select! {
                biased;
                () = self.await_turn() => {}
                never = abandon => match never {},
            }
        })
        .await;
        self.has_turn = true;
        // A session at rest would act as if these had come before its request.
        !self.cancel.initialized() && self.front.registry.draining().is_none()
    }

    /// Cancels whatever the session runs, once its client has hung up.
    pub(super) fn abandon_after<F: Future>(
        &self,
        hang_up: F,
    ) -> impl Future<Output = Infallible> + use<'a, B, F> {
        let (Front { host, debts, .. }, line, merchant) =
            (self.front, self.seat.line.clone(), self.access.tenant());
        async move {
            hang_up.await;
            // The session gets a new cancel after each error, and the input may hold more work.
            loop {
                host.sleep(AFTER_HANG_UP).await;
                line.cancel.lock().abandon();
                // It would keep its seat, and its place in line, for work that nobody wants.
                if merchant.as_ref().is_some_and(|tenant| debts.is_in_debt(tenant, host.now())) {
                    line.end(CLIENT_HAS_GONE);
                }
            }
        }
    }

    /// Charges a merchant for its long turns, and for its brief ones unless a bucket round trip spaces them out.
    async fn feed_in_turns(&mut self, input: &[u8]) -> usize {
        self.turn_began = None;
        let has_turn = std::mem::take(&mut self.has_turn);
        let Some(tenant) = self.access.tenant() else { return self.feed(input).await };
        Box::pin(async {
            match has_turn {
                true => self.turn_began = Some(self.front.host.now()),
                false => self.await_turn().await,
            }
            // Thousands may be ended at once, and none has had its turn.
            if let Some(why) = self.seat.line.ended.get().filter(|_| self.launched.is_none()) {
                self.closed = Some(why.clone().into());
                return 0;
            }
            let (Front { host, debts, .. }, mut unpaid) = (self.front, Duration::ZERO);
            let used = {
                let mut feed = pin!(self.feed(input));
                let timed = poll_fn(|context| {
                    let (turn, polled) = (Turn::begin(host), feed.as_mut().poll(context));
                    unpaid = turn.elapsed(host);
                    if turn.time_taken(host) > Debts::BRIEF {
                        debts.charge(&tenant, std::mem::take(&mut unpaid), host.now());
                    }
                    polled
                });
                timed.await
            };
            if !self.waited {
                debts.charge(&tenant, unpaid, host.now());
            }
            used
        })
        .await
    }

    /// Charges a merchant for what its client is sent without having asked. That is done by several tasks, and so is not timed.
    pub(super) fn charge_for_sending(&self, bytes: usize) {
        if let Some(tenant) = self.access.tenant() {
            let cost = WAKING_COST + COST_OF_A_KIBIBYTE * (bytes >> 10) as u32;
            self.front.debts.charge(&tenant, cost, self.front.host.now());
        }
    }

    pub(super) fn begin_turn(&mut self) {
        self.turn_began = self.turn_began.map(|_| self.front.host.now());
    }

    pub(super) fn has_overrun_its_turn(&self) -> bool {
        self.turn_began.is_some_and(|began| self.front.host.now() - began > LONGEST_TURN)
    }

    pub(super) async fn end_turn(&mut self) {
        // A turn that was used up is not free, even if it was brief.
        if let Some(tenant) = self.access.tenant().filter(|_| self.spent >= TURN) {
            self.front.debts.charge(&tenant, Debts::BRIEF, self.front.host.now());
        }
        self.spent = 0;
        give_way().await;
        self.await_turn().await;
    }

    /// Waits while the role is in debt. Neither a cancel nor a hang-up cuts that short, or either would be a way past it.
    pub(super) async fn await_turn(&mut self) {
        let (Front { host, debts, .. }, Some(tenant)) = (self.front, self.access.tenant()) else { return };
        tokio::select! {
            biased;
            () = std::future::ready(()), if self.launched.is_some() => {}
            () = debts.await_turn(host, &tenant) => {}
            _ = self.seat.line.ended.wait() => {}
        }
        self.turn_began = Some(host.now());
    }

    /// Does work that is too long for this thread on one of the tenants', within the session's limits.
    pub(super) async fn at_length<T: Send + 'static>(
        &mut self,
        work: impl Fn(&Engine, &RunOptions) -> Result<T, Stop> + Send + Sync + 'static,
    ) -> Result<T> {
        self.at_length_on(None, work).await
    }

    /// The same, or within the limits of the shared database whose copy it reads.
    pub(super) async fn at_length_on<T: Send + 'static>(
        &mut self,
        copied: Option<Arc<str>>,
        work: impl Fn(&Engine, &RunOptions) -> Result<T, Stop> + Send + Sync + 'static,
    ) -> Result<T> {
        let (front, tenant, cancel) = (self.front, self.tenant(), self.cancel.clone());
        let (engine, payer) = (front.engine.clone(), tenant.clone());
        let limits = self.terms(copied.as_ref().unwrap_or(&self.own)).limits;
        let time = copied
            .as_ref()
            .map_or(self.time_limit(), |it| self.timeout(crate::limits::Limit::StatementTimeout, it));
        let work = move |stop| {
            let options = RunOptions {
                cancel: Some(stop),
                payer: Some(&payer),
                limits,
                ..RunOptions::new(copied.as_deref().unwrap_or(ALWAYS_THERE))
            };
            Some(work(&engine, &options)).filter(|done| !matches!(done, Err(Stop::Canceled)))
        };
        let no_thread =
            || SqlError::new(SqlState::RETRY, "this node has more long statements than it can run");
        let run = pin!(async {
            tokio::select! {
                biased;
                error = cancel.wait() => Err(error.clone()),
                done = front.threads.run(&tenant, work) => done.ok_or_else(no_thread),
            }
        });
        let done = self.watch.limit(time, &cancel, run).await;
        self.renew_cancel();
        done?.map_err(stopped)
    }

    /// Does work on a statement's text, here if it is brief.
    pub(super) async fn work_out<T: Send + 'static>(
        &mut self,
        work: impl Fn() -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.spend(TURN / 4).await?;
        let briefly = RunOptions { budget: Some(BRIEF_PARSE_STEPS), ..RunOptions::new(ALWAYS_THERE) };
        match self.front.engine.on_account(&briefly, &work) {
            Ok(done) => done,
            Err(_) => {
                Box::pin(self.at_length(move |engine, options| engine.on_account(options, &work))).await?
            }
        }
    }

    fn check_not_ended(&self) -> Result<()> {
        if self.seat.line.ended.initialized() && self.launched.is_none() {
            fail!(CANCELED, "canceling statement because its session is ending");
        }
        Ok(())
    }

    /// Accounts for work that is about to be done, after giving way if the turn is over.
    pub(super) async fn spend(&mut self, work: u32) -> Result<()> {
        if self.launched.is_some() {
            return Ok(());
        } else if self.replies.size_in_bytes() > MAX_REPLY_BYTES {
            fail!(
                LIMIT_EXCEEDED,
                "the replies to one request may hold at most {} MiB",
                MAX_REPLY_BYTES >> 20
            );
        }
        self.check_not_ended()?;
        let is_turn_over = self.spent >= TURN || self.has_overrun_its_turn();
        if is_turn_over {
            Box::pin(self.end_turn()).await;
        }
        if is_turn_over || self.waited {
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
        }
        self.make_room(0).await?;
        self.spent += work;
        Ok(())
    }

    /// As [`Session::spend`], for a message about a statement. A BEGIN is let through, and the next statement
    /// is refused instead. Otherwise those that were sent ahead would find no block, and would commit one by one.
    /// Nor does a cancel request stop a block's end, since clients take any answer to that to end the block.
    pub(super) async fn spend_on(&mut self, statement: Option<&Scanned>, work: u32) -> Result<()> {
        self.keep_rights_fresh().await;
        let Err(error) = self.spend(work).await else { return Ok(()) };
        let is_let_through = match statement {
            Some(Scanned::Control(Control::Begin { .. })) => matches!(self.block.status, Status::Idle),
            // An empty block gets no such favour, or nothing could stop a query of a million of them.
            Some(Scanned::Control(Control::Commit { .. } | Control::Rollback { .. })) => {
                self.block.has_snapshot
                    && error.state == SqlState::CANCELED
                    && !self.seat.line.ended.initialized()
            }
            _ => false,
        };
        if is_let_through { Ok(()) } else { Err(error) }
    }

    /// Gives the statements, and the bytes that they take beyond their text and literals. A list of roles or of
    /// values takes many times its text.
    pub(super) async fn scan(&mut self, text: &str, declared: usize) -> Result<Measured> {
        self.check_not_ended()?;
        let mut expected_bytes = 0;
        loop {
            let (scanned, bytes) = match self.scan_briefly(text, declared) {
                Some(brief) => brief?,
                None => Box::pin(self.scan_at_length(text, declared, expected_bytes)).await?,
            };
            // The text and literals are counted when they are submitted, and their buffers may be half empty.
            let bytes = bytes.saturating_sub(2 * text.len());
            if bytes < UNCOUNTED_BYTES || self.has_room(bytes) {
                self.memory.scanned_bytes += bytes;
                return Ok((scanned, bytes));
            }
            // A crowd of sessions that waited for room with these in hand would hold any amount.
            drop(scanned);
            expected_bytes = bytes;
            self.make_room(bytes).await?;
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
        }
    }

    /// Notes whether a BEGIN is among the first statements of text that we could not scan or parse to its end.
    /// Only its head is looked at, since the client may have asked us to stop.
    pub(super) fn look_for_begin(&mut self, text: &str) {
        let (head, mut scanned) = (&text[..text.floor_char_boundary(HEAD_BYTES)], Vec::new());
        let briefly = RunOptions { budget: Some(BRIEF_SCAN_STEPS), ..RunOptions::new(ALWAYS_THERE) };
        // The last statement is probably cut short. Those before it are scanned all the same.
        self.front.engine.on_account(&briefly, || Scanner::default().scan(head, 0, &mut scanned)).ok();
        self.opens_block |=
            scanned.iter().any(|it| matches!(it, Ok(Scanned::Control(Control::Begin { .. }))));
    }

    /// `None` if it takes too long for this thread.
    pub(super) fn scan_briefly(&self, text: &str, declared: usize) -> Option<Result<Measured>> {
        if text.len() >= LONG_TEXT_BYTES {
            return None;
        }
        let briefly = RunOptions { budget: Some(BRIEF_SCAN_STEPS), ..RunOptions::new(ALWAYS_THERE) };
        let sees_schemas = self.sees_schemas();
        let scan = || {
            SCANNER.with_borrow_mut(|scanner| {
                scan_and_measure(scanner.seeing_schemas(sees_schemas), text, declared)
            })
        };
        let scanned = self.front.engine.on_account(&briefly, scan).ok();
        if account::panics() > 0 {
            SCANNER.take();
        }
        scanned
    }

    async fn scan_at_length(
        &mut self,
        text: &str,
        declared: usize,
        expected_bytes: usize,
    ) -> Result<Measured> {
        // For our copy of the text, and then for what is made of it.
        self.make_room(text.len().max(expected_bytes)).await?;
        let (text, sees_schemas) = (text.to_owned(), self.sees_schemas());
        let scan = move |engine: &Engine, options: &RunOptions| {
            engine.on_account(options, || {
                scan_and_measure(Scanner::default().seeing_schemas(sees_schemas), &text, declared)
            })
        };
        self.at_length(scan).await?
    }

    /// Parses statements here, which otherwise only their owners do.
    pub(super) async fn check_syntax(&mut self, statements: &[Result<Scanned>]) -> Result<()> {
        let mut prepared = Vec::new();
        for statement in statements {
            if let Ok(Scanned::Control(Control::Prepare { name: _, types, text })) = statement {
                prepared.extend(self.scan(text, types.len()).await?.0);
            }
        }
        let mut templates = BTreeSet::new();
        for statement in statements.iter().chain(&prepared) {
            templates.extend(match statement {
                Ok(Scanned::Query(query)) => Some(query.template.clone()),
                Ok(Scanned::Copy(copy)) => Some(copy.query.template.clone()),
                Err(error) if sql::may_be_syntax_error(error) => return Err(error.clone()),
                Ok(Scanned::Control(_)) | Err(_) => None,
            });
        }
        let bytes: usize = templates.iter().map(|template| template.len()).sum();
        let check = move |engine: &Engine, options: &RunOptions| {
            engine.on_account(options, || templates.iter().cloned().try_for_each(sql::check_syntax))
        };
        if bytes < LONG_TO_PARSE_BYTES {
            self.spend(bytes as u32 / BYTES_PARSED_PER_WORK).await?;
            let briefly = RunOptions { budget: Some(BRIEF_PARSE_STEPS), ..RunOptions::new(ALWAYS_THERE) };
            if let Ok(checked) = check(&self.front.engine, &briefly) {
                return checked;
            }
        }
        self.at_length(check).await?
    }
}
