//! A procedure or DO that leaves its statement, for its session to [do something](crate::steering), and goes on in another.
//!
//! On the way out, each block, branch and loop notes where it was. On the way back in, each takes that note in place of deciding again.

use std::{cell::Cell, sync::Arc};

use catalog::{objects::Declared, routine::Function};
use serde::{Deserialize, Serialize};
use syntax::{
    lexer::Lexer,
    plpgsql::{Action, Cycle, Program, Rows},
};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::{
    assign::to_scalar,
    cursor::Cursors,
    exception::Subtransaction,
    frame::{Frame, Outcome},
    interpret::Flow,
    loops::Course,
    prepare::opaque::OPAQUE,
};
use crate::{
    Answer, Arguments, Format,
    scan::{Query, Scanned, Scanner},
    steering::{Awaited, Resumption, Setting, Steering, Subrequest},
    variables::{Datum, Shape},
};

/// A frame travels to its session and back at each pause.
const MAX_FRAME_BYTES: usize = 4 << 20;

pub struct Pausing {
    is_across: bool,
    /// From the innermost.
    trail: Vec<Turn>,
    /// For the EXECUTE at which it paused.
    pub given: Cell<Option<Outcome>>,
}

#[derive(Serialize, Deserialize)]
pub enum Turn {
    /// Among statements, or arms.
    At(usize),
    Loop(Course),
    Handler(usize, SqlError),
}

#[derive(Serialize, Deserialize)]
struct Saved {
    definition: [u8; 32],
    trail: Vec<Turn>,
    data: Vec<Datum>,
    row_count: u64,
    settings: Vec<Setting>,
    cursors: Cursors,
}

fn fingerprint(function: &Function) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(function).expect("definitions serialize")).into()
}

fn needs_no_database(query: &str) -> Result<bool> {
    let mut scanned = Vec::new();
    Scanner::default().scan(query, 0, &mut scanned)?;
    let any = Arc::default();
    Ok(
        matches!(&scanned[..], [Ok(Scanned::Query(Query { names, .. }))] if matches!(names.resolve(&any, &any), Ok(None))),
    )
}

/// Whether it uses tables only through EXECUTE, and may qualify them.
fn can_run_across(program: &Program) -> Result<bool> {
    let mut may_qualify = false;
    for fragment in &program.fragments {
        if program.has_handlers || !needs_no_database(&fragment.text)? {
            return Ok(false);
        }
        let is_dotted = |text: &str| text.contains('.') && text.ends_with(['\'', '$']);
        may_qualify |=
            Lexer::new(&fragment.text).all()?.iter().any(|token| is_dotted(token.text(&fragment.text)));
    }
    Ok(may_qualify)
}

impl<'a> Frame<'a> {
    /// Runs the code that a client's statement has called.
    pub(super) fn run_steered(&mut self, function: &Function, steering: Steering) -> Result<Vec<Datum>> {
        let may_pause = self.compiled.may_end_transactions && self.compiled.program.ends_transactions;
        match steering {
            Steering::Across(from) => {
                self.check_across().and_then(|()| self.run_pausing(function, true, from))
            }
            Steering::Alone(from) if may_pause || from.is_some() => self.run_pausing(function, false, from),
            _ => self.run_body(),
        }
    }

    /// Its error has no context, by which a session knows that the code has not begun.
    fn check_across(&self) -> Result<()> {
        let (compiled, caller) = (self.compiled, self.connection.context().running().caller.clone());
        if compiled.can_run_across.get().is_none() {
            let can = compiled.may_end_transactions && can_run_across(&compiled.program)?;
            account::spend(0).map(|()| compiled.can_run_across.get_or_init(|| can))?;
        }
        let arguments = caller.template.split_once('(').unwrap_or_default().1;
        let are_plain =
            !arguments.contains(char::is_alphabetic) || needs_no_database(&format!("SELECT ({arguments}"))?;
        syntax::refuse_any(&[(
            compiled.can_run_across.get() != Some(&true) || !are_plain,
            "this call across databases",
        )])
    }

    #[inline(never)]
    fn run_pausing(
        &mut self,
        function: &Function,
        is_across: bool,
        from: Option<Arc<Resumption>>,
    ) -> Result<Vec<Datum>> {
        let (connection, mut pausing) =
            (self.connection, Pausing { is_across, trail: Vec::new(), given: Cell::default() });
        if let Some(Resumption { frame, answer }) = from.as_deref() {
            account::spend(frame.len() / 8)?;
            let Some(saved) =
                postcard::from_bytes::<Saved>(frame).ok().filter(|it| it.definition == fingerprint(function))
            else {
                return Err(SqlError::unsupported(
                    "going on with a procedure that has been replaced since its COMMIT",
                    "Call it again.",
                ));
            };
            (pausing.trail, self.data, self.row_count) = (saved.trail, saved.data, saved.row_count);
            connection.context().running().cursors = saved.cursors;
            connection.context().resume_settings(saved.settings)?;
            pausing.given.set(answer.as_ref().map(|answer| self.outcome_of(answer)).transpose()?);
        }
        self.pausing = Some(Box::new(pausing));
        let mut transaction = Subtransaction::begin(connection);
        let flow = self.run_to_pause();
        transaction.end(connection.context().running());
        let flow = match flow {
            // In PostgreSQL they would have run by now, and an error among them would have come first.
            Err(error) if is_across && !connection.context().running().effects.subrequests.is_empty() => {
                let cause = connection.context().error.take();
                let error = self.placed(cause.unwrap_or(error));
                connection.context().running().effects.failure = Some(error.into());
                connection.context().running().effects.pause = Some((Awaited::Failure, Default::default()));
                return Ok(Vec::new());
            }
            flow => flow?,
        };
        let Flow::Pause(awaited) = flow else { return Ok(std::mem::take(&mut self.returned)) };
        if awaited == Awaited::Rollback {
            transaction.undo(connection)?;
        }
        let mut cursors = std::mem::take(&mut connection.context().running().cursors);
        if awaited != Awaited::Answer {
            cursors.end_transaction();
        }
        let (trail, data) =
            (self.pausing.take().map(|it| it.trail).unwrap_or_default(), std::mem::take(&mut self.data));
        let mut settings = std::mem::take(&mut connection.context().running().settings);
        connection.context().owed.note_settings(&settings);
        settings.retain(|it| !it.is_local);
        // The session takes these on now, so that they outlast an error after the COMMIT.
        connection.context().running().settings.clone_from(&settings);
        let saved = Saved {
            definition: fingerprint(function),
            settings,
            trail,
            data,
            row_count: self.row_count,
            cursors,
        };
        let Some(frame) = postcard::to_stdvec(&saved).ok().filter(|frame| frame.len() <= MAX_FRAME_BYTES)
        else {
            let message = format!(
                "a procedure may keep {} MiB of variables and rows across a COMMIT",
                MAX_FRAME_BYTES >> 20
            );
            return Err(SqlError::new(SqlState::LIMIT_EXCEEDED, message)
                .with_hint("Loop over a batch of rows at a time."));
        };
        connection.context().running().effects.pause = Some((awaited, frame.into()));
        Ok(Vec::new())
    }

    pub(super) fn is_retracing(&self) -> bool {
        self.pausing.as_ref().is_some_and(|it| !it.trail.is_empty())
    }

    pub(super) fn retrace(&mut self) -> Option<Turn> {
        self.pausing.as_mut()?.trail.pop()
    }

    pub(super) fn leave(&mut self, flow: Flow<'a>, turn: impl FnOnce() -> Turn) -> Flow<'a> {
        if let (Flow::Pause(_), Some(pausing)) = (&flow, &mut self.pausing) {
            pausing.trail.push(turn());
        }
        flow
    }

    pub(super) fn end_transaction(&self, commits: bool) -> Result<Flow<'a>> {
        let mut context = self.connection.context();
        match (&self.pausing, context.running()) {
            (Some(_), running) if running.guarded == 1 => {
                Ok(Flow::Pause(if commits { Awaited::Commit } else { Awaited::Rollback }))
            }
            (Some(_), _) => {
                fail!(INVALID_TERMINATION, "cannot end a transaction while a subtransaction is active")
            }
            (None, running) if self.compiled.may_end_transactions && !running.is_in_block => {
                Err(SqlError::unsupported(
                    "COMMIT or ROLLBACK in this place",
                    "Put it in the outermost procedure, and send that CALL by itself.",
                ))
            }
            (None, _) => fail!(INVALID_TERMINATION, "invalid transaction termination"),
        }
    }

    /// `None` unless the action has an EXECUTE that must go to the session.
    #[inline(never)]
    pub(super) fn send_subrequest(&self, action: &Action) -> Result<Option<Flow<'a>>> {
        let (Action::Run(Rows::Dynamic(text, using), _)
        | Action::Open(_, _, Rows::Dynamic(text, using))
        | Action::Loop { cycle: Cycle::Rows(_, Rows::Dynamic(text, using)), .. }) = action
        else {
            return Ok(None);
        };
        let Some(pausing) = self.pausing.as_ref().filter(|it| it.is_across && it.trail.is_empty()) else {
            return Ok(None);
        };
        if let given @ Some(_) = pausing.given.take() {
            pausing.given.set(given);
            return Ok(None);
        }
        let ((text, data), mut arguments) = (self.dynamic(*text, using)?, Arguments::default());
        for datum in data {
            let (Declared { ty, .. }, value) = to_scalar(self.connection, datum)?;
            let text = (!value.is_null()).then(|| ty.to_text(&value, &self.connection.context().env));
            arguments.push_parameter(ty.oid(), Format::Text, text.as_ref().map(String::as_bytes));
        }
        self.connection.context().running().effects.subrequests.push(Subrequest { text, arguments });
        let goes_on = matches!(action, Action::Run(_, None)) && !self.compiled.program.reads_row_count;
        Ok(Some(if goes_on { Flow::On } else { Flow::Pause(Awaited::Answer) }))
    }

    /// A value of another database's own type is [its text](super::prepare::opaque).
    fn outcome_of(&self, answer: &Answer) -> Result<Outcome> {
        let known = |oid| {
            Type::scalars()
                .flat_map(|ty| [Some(ty), ty.array()])
                .flatten()
                .find(|ty| ty.oid() == oid && *ty != Type::Void && !ty.holds_records())
        };
        let field = |column: &crate::Column| {
            (column.name.to_string(), known(column.oid).map_or(OPAQUE, Declared::plain))
        };
        let fields = Vec::from_iter(answer.columns.iter().flat_map(|all| all.iter().map(field)));
        let env = &self.connection.context().env;
        let read = |(text, field): (Option<&[u8]>, &(String, Declared))| {
            account::spend(1)?;
            text.map_or(Ok(Value::Null), |text| field.1.ty.read_text(text, env))
        };
        let rows =
            answer.rows().map(|row| row.fields().zip(&fields).map(read).collect()).collect::<Result<_>>()?;
        let shape = answer.columns.is_some().then(|| Arc::new(Shape { fields, ty: None }));
        Ok(Outcome { shape, rows, count: answer.count, ..Outcome::default() })
    }
}
