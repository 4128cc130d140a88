//! Rows on their way out, a [window](sql::window) at a time: those of a COPY TO, a FETCH or an Execute.
//!
//! The session asks for the next window only when its client has taken the last, so a result of any size passes through
//! in a megabyte or two. It reads no other message meanwhile.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use host::Instant;
use sql::{
    Answer, Command, Statement,
    scan::{Copy, CopyOptions, Query},
    window::Window,
};
use values::{Result, SqlError, SqlState};

use super::{
    Origin, Session,
    cursor::Fetching,
    pending::Reply,
    portal::{PortalId, State},
};
use crate::{Backend, Routed, Transaction, copy};

pub struct Outflow {
    source: Source,
    /// How many rows it has given.
    count: u64,
    origin: Origin,
    /// As for a COPY FROM, only a `statement_timeout` that somebody chose limits the whole.
    deadline: Option<Instant>,
}

pub enum Source {
    /// With the window that was sent last.
    Copy(Box<CopyOut>, Window),
    Cursor(Fetching),
    /// With how many rows are still wanted.
    Portal(PortalId, usize),
}

#[derive(Clone)]
pub struct CopyOut {
    database: Option<Arc<str>>,
    query: Query,
    options: CopyOptions,
}

impl CopyOut {
    /// For a query that has turned out to run elsewhere, or in another form.
    pub fn note_sent(&mut self, database: Option<Arc<str>>, query: Query) {
        (self.database, self.query) = (database, query);
    }
}

impl<B: Backend> Session<'_, B> {
    /// Has a query give its rows in windows. A transaction that runs again takes them all at once, so that they can be revised.
    pub(super) fn ask_for_windows(&self, statement: &mut Statement, least_rows: usize) {
        if !self.is_running_again() {
            statement.ask_for_first_window(least_rows);
        }
    }

    pub(super) async fn copy_out(
        &mut self,
        database: Option<Arc<str>>,
        copy: &Copy,
        ends_query: bool,
    ) -> Result<()> {
        let Copy { query, options, .. } = copy;
        let mut statement = self.exporting(query, query.literals.clone(), options);
        // A transaction that arrived whole must not conflict, which it could once some of its replies have left.
        let streams = ends_query && self.pending.is_empty() && !statement.may_write();
        if streams {
            self.ask_for_windows(&mut statement, 0);
        }
        let out = CopyOut { database: database.clone(), query: query.clone(), options: options.clone() };
        self.submit(database, statement, query, Reply::Copy(out.into())).await?;
        if streams { self.run_pending_in_passing().await } else { Ok(()) }
    }

    /// For its first window, or all its rows.
    pub(super) fn answer_copy(&mut self, out: Box<CopyOut>, answer: &Answer) {
        copy::write_slice(&mut self.replies, answer, &out.options, true);
        match answer.window.as_deref().filter(|window| window.has_more) {
            Some(&window) => self.begin_outflow(Source::Copy(out, window), answer.count),
            None => copy::finish(&mut self.replies, answer.count, &out.options),
        }
    }

    /// After `count` rows have been given.
    pub(super) fn begin_outflow(&mut self, source: Source, count: u64) {
        let database = if let Source::Copy(out, _) = &source { out.database.as_ref() } else { None };
        let deadline = self.copy_deadline(database.unwrap_or(self.current_database()));
        self.outflow = Some(Box::new(Outflow { source, count, origin: self.position.origin, deadline }));
    }

    pub(super) async fn continue_outflow(&mut self) -> Result<()> {
        self.flow_on().await?;
        match (&self.outflow, self.position.origin) {
            (None, Origin::Query) => self.finish_request().await,
            _ => Ok(()),
        }
    }

    /// For one that has more statements behind it in its query, before whose end no reply can leave.
    pub(super) async fn drain_outflow(&mut self) -> Result<()> {
        while self.outflow.is_some() {
            self.flow_on().await?;
            self.make_room(0).await?;
        }
        Ok(())
    }

    async fn flow_on(&mut self) -> Result<()> {
        let mut outflow = self.outflow.take().expect("rows are flowing out");
        let Outflow { source, count, origin, deadline } = &mut *outflow;
        self.position.origin = *origin;
        if deadline.is_some_and(|deadline| self.front.host.now() >= deadline) {
            self.cancel.time_out();
        }
        self.cancel.get().cloned().map_or(Ok(()), Err)?;
        self.spend(0).await?;
        match source {
            Source::Copy(out, sent) => {
                self.keep_rights_fresh().await;
                out.database
                    .iter()
                    .try_for_each(|it| self.check_access(|access| access.check(it, &out.query)))?;
                let answer = self.window_after(sent, None).await?;
                copy::write_slice(&mut self.replies, &answer, &out.options, false);
                *count += answer.count;
                match answer.window.filter(|window| window.has_more) {
                    Some(window) => *sent = *window,
                    None => {
                        copy::finish(&mut self.replies, *count, &out.options);
                        return Ok(());
                    }
                }
            }
            Source::Cursor(fetching) => {
                let part = self.fetch_part(fetching).await?;
                self.replies.rows(&part);
                *count += part.count;
                if fetching.is_over() {
                    self.replies.command_complete(Command::Fetch.tag(*count));
                    return Ok(());
                }
            }
            Source::Portal(id, wanted) => {
                let Some(State::Rest(mut rest)) =
                    self.portals.with_id(*id).map(|portal| portal.state.clone())
                else {
                    unreachable!("nothing else happens while rows are flowing out")
                };
                if let Some(window) = rest.window.as_deref().filter(|_| rest.count == 0) {
                    let next = self.window_after(window, None).await?;
                    rest.columns = std::mem::replace(&mut rest, next).columns;
                }
                let (part, has_more) = (rest.split_off_rows(*wanted), rest.has_more());
                self.portals.set_state(*id, State::Rest(rest));
                self.replies.rows(&part);
                (*count, *wanted) = (*count + part.count, *wanted - part.count as usize);
                if *wanted == 0 {
                    self.replies.portal_suspended();
                    return Ok(());
                } else if !has_more {
                    self.replies.command_complete(part.command.tag(*count));
                    return Ok(());
                }
            }
        }
        self.outflow = Some(outflow);
        Ok(())
    }

    /// `detached` is for a query whose transaction has ended.
    pub(super) async fn window_after(&mut self, last: &Window, detached: Option<Routed>) -> Result<Answer> {
        let mut answer = self.window(last.query, last.number + 1, detached, |it| it.follows(last)).await?;
        self.tell(&answer.effects.take().map(|it| it.notices).unwrap_or_default());
        Ok(answer)
    }

    /// Its query may have had to run again, so it must be seen to fit with the rows that the client has had.
    pub(super) async fn window(
        &mut self,
        query: u64,
        number: u32,
        detached: Option<Routed>,
        fits: impl Fn(&Window) -> bool,
    ) -> Result<Answer> {
        let lost = || {
            SqlError::new(SqlState::RETRY, "the rest of the query's rows can no longer be read")
                .with_hint("Run it again.")
        };
        let limit = self.block.sent_time.and(self.time_limit()).limit();
        let read = match (detached, &mut self.block.interactive) {
            (Some(query), _) => self.backend.window(query, number, &self.cancel).boxed(),
            (None, Some(transaction)) => transaction.window(query, number, &self.cancel).boxed(),
            (None, None) => return Err(lost()),
        };
        let answer = self.watch.limit(limit, &self.cancel, pin!(read)).await;
        self.waited = true;
        self.begin_turn();
        if self.cancel.has_timed_out() {
            self.renew_cancel();
        }
        Some(answer?).filter(|answer| answer.window.as_deref().is_some_and(&fits)).ok_or_else(lost)
    }
}
