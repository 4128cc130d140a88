//! What `pg_stat_activity` shows of this session, and this session's own queries of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use sql::{
    Activity, Answer, Occupation, SessionState, Sessions, Signal, Statement,
    scan::{Control, Query, Scanned},
};
use tokio::sync::MutexGuard;
use values::{Result, SqlError, SqlState};

use super::{Session, pending::Reply, transaction::Status};
use crate::{
    Backend, Routed,
    limits::Limit,
    registry::{Inquiry, Report, shown},
    roles::{Role, RoleId},
    wire::Severity,
};

/// Sessions, of up to 1.3 kB each.
const LONG_LIST: usize = 500;

/// A statement that the scanner refused may be a mistyped one about a role.
pub fn may_be_shown(statement: &Result<Scanned>) -> bool {
    !matches!(statement, Ok(Scanned::Control(Control::Role { .. })) | Err(_))
}

impl<B: Backend> Session<'_, B> {
    /// Shows a statement as the one that is running. The session runs ahead, so a COMMIT that came
    /// with the real work does not replace it.
    pub(super) fn show_running(&mut self, text: &str, is_control: bool) {
        if is_control && !self.pending.is_empty() {
            return;
        }
        let now = self.received_at();
        self.show_active(text, now, None);
    }

    pub(super) fn show_active(&self, text: &str, now: i64, sent: Option<&Routed>) {
        let mut activity = self.seat.line.activity.lock();
        (activity.state, activity.state_changed) = (SessionState::Active, now);
        activity.query_started = Some(now);
        activity.transaction_started.get_or_insert(now);
        activity.query.clear();
        activity.query.push_str(shown(text));
        activity.using.clear();
        activity.using.extend(sent.map(|it| &*it.database));
    }

    /// For as long as a call to the backend lasts.
    pub(super) fn show_using(&self, database: Option<&Arc<str>>) {
        let using = &mut self.seat.line.activity.lock().using;
        using.clear();
        using.extend(database.map(|it| &**it));
    }

    pub(super) fn show_idle(&self) {
        let mut activity = self.seat.line.activity.lock();
        self.end_request(&mut activity, SessionState::Idle);
        activity.transaction_started = None;
    }

    fn end_request(&self, activity: &mut Activity, state: SessionState) {
        let (now, database) = (self.now(), self.used.last.as_ref().unwrap_or(&self.own));
        let took = Duration::from_micros((now - activity.state_changed).try_into().unwrap_or(0));
        let is_slow = || self.timeout(Limit::SlowStatement, database).is_some_and(|limit| took >= limit);
        if activity.state == SessionState::Active && is_slow() {
            self.front.slow_log.write(self.front.host.now(), activity, database, took);
        }
        (activity.state, activity.state_changed) = (state, now);
    }

    pub(super) fn show_waiting(&self) {
        let mut activity = self.seat.line.activity.lock();
        let state = match self.block.status {
            _ if self.copying.is_some() || self.outflow.is_some() => return,
            Status::Failed(_) => SessionState::InFailedTransaction,
            _ if self.block.is_begun() => SessionState::InTransaction,
            _ => SessionState::Idle,
        };
        self.end_request(&mut activity, state);
        activity.transaction_started.take_if(|_| !self.block.is_begun());
        let application = self.settings.current.application_name();
        if activity.application != application {
            activity.application = application.into();
        }
    }

    /// Runs a query of sessions here, with the advisory locks that it takes, and then sends its signals.
    pub(super) async fn consult_sessions(
        &mut self,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        let answer = self.evaluate_among_sessions(statement, query).await;
        self.end_fetches(answer.is_ok()).boxed().await;
        // It ran without a database, so the function may well exist.
        if query.names.may_call_stored_code
            && answer.as_ref().is_err_and(|it| it.state == SqlState::UNDEFINED_FUNCTION)
        {
            return Err(values::SqlError::unsupported(
                "a database's own function beside one that the session answers",
                "Call each in a statement of its own.",
            ));
        }
        self.answer(reply, answer?);
        Ok(())
    }

    async fn evaluate_among_sessions(&mut self, mut statement: Statement, query: &Query) -> Result<Answer> {
        // A signal cannot be taken back if a statement before it turns out to have failed.
        self.run_pending_in_passing().await?;
        self.check_access(|_| Ok(()))?;
        if query.names.lists_search_path {
            self.supply_search_path(&mut statement).boxed().await?;
        }
        let (front, role) = (self.front, self.access.only_role());
        let (own_role, mut turn) = (self.access.role.clone(), None);
        if query.names.lists_sessions || query.names.lists_usage || query.names.lists_totals {
            turn = self.await_turn_to_list(&own_role).await?;
        }
        let mut visible = Vec::new();
        if query.names.lists_sessions {
            visible = self.list_sessions(query).await;
            self.add_work(&mut visible).boxed().await;
        }
        let (mut usage, mut usage_losses) = (Vec::new(), 0);
        if query.names.lists_usage {
            for report in
                self.ask_all_nodes(Inquiry::Usage { role: self.only_role_seen(), resets: false }).await
            {
                usage.extend(report.usage);
                usage_losses += report.usage_losses;
            }
            sql::Usage::merge(&mut usage);
            if usage.is_empty() && !self.settings.current.tracks_statements {
                self.warn(
                    SqlState::WARNING,
                    "statements are counted only where pg_stat_statements.track is set to top",
                );
            }
        }
        let databases =
            if query.names.lists_totals { self.visible_totals().await } else { Default::default() };
        // A slow query of a short list must not keep the role from finding it and cancelling it.
        turn.take_if(|_| visible.len() + usage.len() + databases.len() < LONG_LIST);
        let slots = Some(self.slots_for(query).boxed().await?);
        let sessions = Arc::new(Sessions {
            usage,
            usage_losses,
            databases,
            slots,
            can_act: true,
            ..self.among(visible)
        });
        statement.sessions = Some(sessions.clone());
        let answer = loop {
            let evaluated = self.evaluate_locally(statement.clone()).await;
            if let Some(slots) = &sessions.slots
                && self.make_slot_call(slots).boxed().await?
            {
                continue;
            }
            let Some(call) = sessions.lock_calls.lock().next.take() else { break evaluated? };
            // Erasing its type keeps the session's future within the compiler's limit on nesting.
            let result = self.call_lock_function(call).boxed().await?;
            sessions.lock_calls.lock().results.push((call, result));
        };

        if *sessions.resets_usage.lock() {
            front.inquire(&mut self.backend, Inquiry::Usage { role: role.clone(), resets: true }).await;
        }
        let signals = Vec::from_iter(std::mem::take(&mut *sessions.signals.lock()));
        if !signals.is_empty() {
            self.commit_to_this_run();
        }
        for &(process, signal) in &signals {
            let action = if signal == Signal::Cancel { "cancel" } else { "terminate" };
            front.audit.signal(&self.seat.line, action, process).await?;
        }
        if !signals.is_empty() {
            self.ask_all_nodes(Inquiry::Signal { role, signals }).await;
        }
        // It may have signalled itself.
        self.cancel.get().cloned().map_or(Ok(()), Err)?;
        Ok(answer)
    }

    /// For a statement that reads `pg_locks` or takes a lock together with its database, and takes what it needs to that one's owner.
    pub(super) async fn supply_sessions(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        database: &str,
    ) -> Result<()> {
        let leading = sql::advisory::leading_query(statement);
        let lists_sessions = query.names.lists_sessions && self.sees_schemas();
        if leading.is_none() && !query.names.lists_locks && !lists_sessions {
            return Ok(());
        }
        self.run_pending_in_passing().await?;
        self.check_access(|_| Ok(()))?;
        let mut sessions = self.among(Vec::new());
        if let Some(mut leading) = leading {
            if query.names.lists_search_path {
                self.supply_search_path(&mut leading).boxed().await?;
            }
            let own = Arc::new(Sessions { can_act: true, ..self.among(Vec::new()) });
            leading.sessions = Some(own.clone());
            let evaluated = self.evaluate_locally(leading).await;
            let next = own.lock_calls.lock().next.take();
            let Some(call @ sql::advisory::Call::Lock { lock, for_transaction: true, .. }) = next else {
                return evaluated.map(drop);
            };
            sessions.leading_lock = Some((lock, self.call_lock_function(call).boxed().await?));
        }
        if query.names.lists_sessions {
            let role = self.access.role.clone();
            let _turn = self.await_turn_to_list(&role).await?;
            sessions.visible = self.list_sessions(query).await;
        }
        // The statement may pass what it reads to that merchant's functions.
        if *database != *self.own {
            sessions.visible.iter_mut().for_each(|it| it.query = "<insufficient privilege>".into());
        }
        statement.sessions = Some(Arc::new(sessions));
        Ok(())
    }

    fn among(&self, visible: Vec<Activity>) -> Sessions {
        Sessions {
            only_role: self.access.only_role().map(|role| role.name.as_str().into()),
            visible,
            ..Sessions::default()
        }
    }

    /// A list may be of megabytes, so each role has one at a time. It keeps nobody else waiting.
    async fn await_turn_to_list<'r>(&mut self, role: &'r Role) -> Result<Option<MutexGuard<'r, ()>>> {
        if self.access.only_role().is_none() {
            return Ok(None);
        }
        let (limit, cancel) = (self.time_limit(), self.cancel.clone());
        let waiting = std::pin::pin!(async {
            tokio::select! {
                biased;
                turn = role.listing.lock() => Ok(Some(turn)),
                error = cancel.wait() => Err(error.clone()),
            }
        });
        self.watch.limit(limit, &cancel, waiting).await
    }

    /// Those that its role may see, in the order of their processes.
    async fn list_sessions(&mut self, query: &Query) -> Vec<Activity> {
        let (mut visible, mut waits) = (BTreeMap::new(), Vec::new());
        for report in self.ask_all_nodes(Inquiry::List { role: self.only_role_seen() }).await {
            visible.extend(report.sessions.into_iter().map(|session| (session.process, session)));
            waits.extend(report.waits);
        }
        for wait in waits {
            visible.entry(wait.waiter.process).and_modify(|it| {
                it.waits_for = Some((wait.lock.clone(), wait.began(), wait.blocking_processes()))
            });
        }
        if query.names.lists_locks {
            let reports = self.ask_all_nodes(Inquiry::HeldAtOwners(visible.keys().copied().collect())).await;
            for (process, lock) in reports.into_iter().flat_map(|report| report.held) {
                visible.entry(process).and_modify(|session| _ = session.locks.insert(lock));
            }
        }
        visible.into_values().collect()
    }

    /// For sessions in the order of their processes.
    async fn add_work(&mut self, sessions: &mut [Activity]) {
        let others = sessions.iter().filter(|it| it.state == SessionState::Active).map(|it| it.process);
        let processes = BTreeSet::from_iter(others.filter(|&process| process != self.seat.process));
        if processes.is_empty() || sql::format13::is_active() {
            return;
        }
        let inquiry = Inquiry::Work { role: self.only_role_seen(), processes };
        let (mut databases, mut occupations) = (BTreeMap::new(), BTreeSet::new());
        for work in self.front.inquire(&mut self.backend, inquiry).await.into_iter().filter_map(|it| it?.work)
        {
            databases.extend(work.databases);
            occupations.extend(work.occupations);
        }
        let occupations = BTreeMap::from_iter(occupations);
        for session in sessions {
            let Some(database) = databases.remove(&session.process) else { continue };
            session.occupation =
                Some(occupations.get(&session.process).copied().unwrap_or(Occupation::Bucket));
            // The others are our own, about roles and the like.
            if !database.starts_with("pg_") {
                session.using = database;
            }
        }
    }

    async fn ask_all_nodes(&mut self, inquiry: Inquiry) -> Vec<Report> {
        let reports = self.front.inquire(&mut self.backend, inquiry).await;
        reports.iter().filter(|report| report.is_none()).for_each(|_| self.warn_of_silence());
        reports.into_iter().flatten().collect()
    }

    fn only_role_seen(&self) -> Option<RoleId> {
        self.access.only_role().filter(|_| !self.access.may_monitor())
    }

    pub(super) fn warn_of_silence(&mut self) {
        let warning = SqlError::new(SqlState::WARNING, "a node did not answer, so its sessions are left out");
        self.replies.error(Severity::Warning, &warning);
    }
}
