//! RAISE, and blocks that catch errors.

use std::sync::Arc;

use syntax::plpgsql::{self, Block, Diagnostic, Raise, Report};
use values::{Level, Notice, Result, SqlError, SqlState, Type, fail};

use super::{frame::Frame, interpret::Flow, overlap::ONE_AT_A_TIME, pause::Turn, running::Running};
use crate::{
    naming,
    schema::Schema,
    sequence::Counters,
    sqlite::{Connection, savepoint::Mark},
    variables::Datum,
};

/// Whether PostgreSQL would have raised it too. A handler that caught one of our refusals or limits would turn it into an answer.
fn is_postgres_error(error: &SqlError) -> bool {
    !error.is_refusal()
        && error.question().is_none()
        && !matches!(&error.state.0[..2], b"53" | b"54" | b"57" | b"XX")
}

/// Whether stored code may go on after this error.
pub(super) fn may_catch(connection: &Connection, error: &SqlError) -> bool {
    let mut context = connection.context();
    // What a stopped run has seen says nothing of the data, and nor does an error from a page that is not there.
    let is_void = context.stop.is_some() || connection.file.is_doomed() || account::spend(0).is_err();
    !is_void && (context.running().is_raising || is_postgres_error(error))
}

/// Goes back to a mark, which was made under this schema.
fn undo(connection: &Connection, mark: Option<Mark>, schema: Arc<Schema>) -> Result<()> {
    let refusal = || {
        SqlError::unsupported(
            "undoing the writes of a function that is called in the middle of a query",
            ONE_AT_A_TIME,
        )
    };
    connection.roll_back_to(&mark.ok_or_else(refusal)?)?;
    if !Arc::ptr_eq(&schema, &connection.context().running().schema) {
        connection.set_replanning(schema.has_partial_indexes)?;
        Counters::survive_rollback(connection)?;
        let settings = connection.context().settings.clone();
        let rights = crate::permit::load(connection, &schema.catalog, settings.as_deref())?;
        connection.context().rights = rights;
        let makers = crate::rights::Makers::load(connection)?;
        connection.context().makers = Some(Arc::new(makers));
        connection.context().adopt(schema);
    }
    Ok(())
}

/// What stored code goes back to, for a handler or for ROLLBACK.
pub struct Subtransaction {
    schema: Arc<Schema>,
    depth: usize,
    touched: usize,
    cursors: u64,
    notifications: Option<crate::Notifications>,
    rows: Option<crate::feed::Captured>,
    settings: super::settings::Kept,
    subrequests: usize,
    locks: crate::locks::Mark,
    /// Once it has ended, if it has written.
    mark: Option<Option<Mark>>,
}

impl Subtransaction {
    pub fn begin(connection: &Connection) -> Self {
        let mut context = connection.context();
        let (rows, settings) = (context.owed.rows.clone(), context.keep_settings());
        let locks = context.locks.begin_block();
        let (notifications, running) = (context.owed.notifications.clone(), context.running());
        running.guarded += 1;
        let (touched, cursors) = (running.overlap.touched.len(), running.cursors.count);
        Self {
            schema: running.schema.clone(),
            depth: running.guarded - 1,
            touched,
            cursors,
            notifications,
            rows,
            settings,
            subrequests: running.effects.subrequests.len(),
            locks,
            mark: None,
        }
    }

    pub fn end(&mut self, running: &mut Running) {
        self.mark = (running.marks.len() > self.depth).then(|| running.marks.pop().flatten());
        running.guarded = self.depth;
    }

    pub fn undo(self, connection: &Connection) -> Result<()> {
        connection.context().owed.notifications = self.notifications;
        connection.context().owed.rows = self.rows;
        connection.context().locks.undo_block(self.locks);
        connection.context().restore_settings(self.settings);
        connection.context().running().overlap.touched.truncate(self.touched);
        self.mark.map_or(Ok(()), |mark| undo(connection, mark, self.schema))
    }
}

impl<'a> Frame<'a> {
    #[inline(never)]
    pub(super) fn guarded(&mut self, block: &'a Block) -> Result<Flow<'a>> {
        if let Some(Turn::Handler(at, error)) = self.retrace() {
            return self.handle(block, at, error);
        }
        let connection = self.connection;
        let mut subtransaction = Subtransaction::begin(connection);
        let was_guarded = std::mem::replace(&mut self.is_guarded, true);
        let done = self.statements(&block.body);
        self.is_guarded = was_guarded;
        let mut context = connection.context();
        subtransaction.end(context.running());
        let done =
            done.map_err(|error| naming::explain_call(context.catalog.explain(error), &context.naming));
        drop(context);
        let error = match done {
            Err(error) if may_catch(connection, &error) => error,
            done => return done,
        };
        let handler =
            block.handlers.iter().position(|it| it.conditions.iter().any(|it| it.matches(error.state)));
        let Some(handler) = handler else { return Err(error) };
        connection.context().running().is_raising = false;
        connection.context().running().cursors.close_after(subtransaction.cursors);
        connection.context().running().effects.subrequests.truncate(subtransaction.subrequests);
        subtransaction.undo(connection)?;
        self.data[block.caught[0]] = Datum::of(Type::Text, error.state.as_str());
        self.data[block.caught[1]] = Datum::of(Type::Text, &*error.message);
        self.handle(block, handler, self.placed(error))
    }

    fn handle(&mut self, block: &'a Block, at: usize, error: SqlError) -> Result<Flow<'a>> {
        let outer = self.handling.replace(error.clone());
        let done = self.statements(&block.handlers[at].body);
        self.handling = outer;
        done.map(|flow| self.leave(flow, || Turn::Handler(at, error)))
    }

    /// Adds to an error where this call was.
    pub(super) fn placed(&self, mut error: SqlError) -> SqlError {
        const MAX_BYTES: usize = 4 << 10;
        error.details.get_or_insert_default().phase = values::Phase::Execute;
        let (title, context) =
            (&self.compiled.title, error.details.get_or_insert_default().context.get_or_insert_default());
        let line = match self.place {
            (_, PLACED) => return error,
            _ if context.len() > MAX_BYTES => return error,
            (0, _) => title.clone(),
            (number, _) if self.compiled.is_sql => format!("{title} statement {number}"),
            (line, doing) => format!("{title} line {line} at {doing}"),
        };
        context.extend([if context.is_empty() { "" } else { "\n" }, &line]);
        error
    }

    pub(super) fn raise_again(&mut self) -> SqlError {
        let Some(error) = self.handling.clone() else {
            return SqlError::new(
                SqlState::NO_ACTIVE_HANDLER,
                "RAISE without parameters cannot be used outside an exception handler",
            );
        };
        (self.place.1, self.connection.context().running().is_raising) = (PLACED, true);
        error
    }

    #[inline(never)]
    pub(super) fn raise(&self, Raise { level, state, format, options }: &Raise) -> Result<()> {
        let mut parts = Vec::from_iter(state.iter().map(|(_, written)| (Report::Errcode, written.clone())));
        if let Some((pieces, values)) = format {
            let mut message = pieces[0].clone();
            for (&value, piece) in values.iter().zip(&pieces[1..]) {
                message.extend([self.text(value)?.as_deref().unwrap_or("<NULL>"), piece]);
            }
            parts.push((Report::Message, message));
        }
        for &(report, value) in options {
            let Some(text) = self.text(value)? else {
                fail!(NULL_NOT_ALLOWED, "RAISE statement option cannot be null")
            };
            if parts.iter().any(|(given, _)| *given == report) {
                fail!(
                    SYNTAX_ERROR,
                    "RAISE option already specified: {}",
                    format!("{report:?}").to_uppercase()
                );
            }
            parts.push((report, text));
        }
        let part = |wanted| {
            parts.iter().find(|(own, _)| *own == wanted).map(|(_, text)| values::abridged(text.clone()))
        };
        let state = match (part(Report::Errcode).map(|it| plpgsql::state_named(&it)).transpose()?, level) {
            (None | Some(SqlState::NOTICE), None) => SqlState::RAISE_EXCEPTION,
            // These tell a client, and a node, something that only we can know.
            (Some(SqlState::OUTCOME_UNKNOWN | SqlState::CORRUPT), None) => {
                return syntax::refuse("raising this SQLSTATE");
            }
            (Some(state), _) => state,
            (None, Some(Level::Warning)) => SqlState::WARNING,
            (None, Some(_)) => SqlState::NOTICE,
        };
        let message =
            part(Report::Message).or(part(Report::Errcode)).unwrap_or_else(|| state.as_str().into());
        let mut error = SqlError { hint: part(Report::Hint), ..SqlError::new(state, message) };
        if parts.iter().any(|(own, _)| !matches!(own, Report::Errcode | Report::Message | Report::Hint)) {
            let details = error.details.get_or_insert_default();
            (details.detail, details.column, details.constraint) =
                (part(Report::Detail), part(Report::Column), part(Report::Constraint));
            (details.table, details.schema, details.data_type) =
                (part(Report::Table), part(Report::Schema), part(Report::Datatype));
        }
        let mut context = self.connection.context();
        match *level {
            Some(level) => context.running().tell(Notice { level, report: error }),
            None => {
                context.running().is_raising = true;
                Err(error)
            }
        }
    }

    pub(super) fn diagnostic(&self, item: Diagnostic) -> Result<Datum> {
        let Diagnostic::Stacked(report) = item else {
            return Ok(Datum::of(Type::Int8, self.row_count as i64));
        };
        let Some(error) = &self.handling else {
            fail!(NO_ACTIVE_HANDLER, "GET STACKED DIAGNOSTICS cannot be used outside an exception handler");
        };
        let details = error.details.as_deref().cloned().unwrap_or_default();
        let text = match report {
            Report::Errcode => Some(error.state.as_str().into()),
            Report::Message => Some(error.message.clone()),
            Report::Hint => error.hint.clone(),
            Report::Detail => details.detail,
            Report::Column => details.column,
            Report::Constraint => details.constraint,
            Report::Datatype => details.data_type,
            Report::Table => details.table,
            Report::Schema => details.schema,
            Report::Context => details.context,
        };
        Ok(Datum::of(Type::Text, text.unwrap_or_default()))
    }
}

/// In [`Frame::place`], says that the error on its way has this call's line already.
const PLACED: &str = "placed";
