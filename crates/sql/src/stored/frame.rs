//! One call's variables, and how its expressions and queries are run on them.

use std::sync::Arc;

use catalog::objects::Declared;

use syntax::plpgsql::{Conflict, Rows, Sql};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::{
    assign::{convert, to_scalar, to_text},
    compile::Compiled,
    nested,
    pause::Pausing,
    prepare::{Meaning, Prepared},
};
use crate::{
    Command,
    plan::{Late, Scalar, Step, Work},
    run::{Collected, Inputs, Row, Runner},
    scan::Placement,
    sqlite::Connection,
    variables::{Datum, Shape, Transition, Variables},
};

/// What PostgreSQL calls the function that a DO is.
pub const INLINE: &str = "inline_code_block";

pub struct Frame<'a> {
    pub connection: &'a Connection,
    pub compiled: &'a Compiled,
    pub data: Vec<Datum>,
    /// Its result, or the rows of that so far.
    pub returned: Vec<Datum>,
    /// Set if it may pause.
    pub pausing: Option<Box<Pausing>>,
    /// PostgreSQL would not let it commit anywhere.
    pub is_atomic: bool,
    /// It is in one of its own blocks with handlers.
    pub is_guarded: bool,
    pub transitions: Vec<Transition>,
    pub row_count: u64,
    /// The error that a handler is dealing with.
    pub handling: Option<SqlError>,
    /// The line that it is at, and what it does there.
    pub place: (usize, &'static str),
}

/// What a statement of SQL gave.
#[derive(Default)]
pub struct Outcome {
    pub shape: Option<Arc<Shape>>,
    pub rows: Vec<Row>,
    /// They are yet to be [fetched](nested::fetch).
    pub are_unfinished: bool,
    pub count: u64,
    /// `None` for an empty statement.
    pub prepared: Option<Arc<Prepared>>,
    pub arguments: Row,
    pub depends_on_user: bool,
}

impl<'a> Frame<'a> {
    pub fn new(connection: &'a Connection, compiled: &'a Compiled) -> Self {
        account::charge(compiled.nulls.len());
        let (returned, pausing, row_count, handling, place) = Default::default();
        let mut frame = Self {
            connection,
            compiled,
            data: compiled.nulls.clone(),
            is_atomic: true,
            is_guarded: false,
            transitions: Vec::new(),
            returned,
            pausing,
            row_count,
            handling,
            place,
        };
        frame.set_found(false);
        frame
    }

    pub fn set_found(&mut self, is_found: bool) {
        if let Some(found) = self.compiled.program.found {
            self.data[found] = Datum::of(Type::Bool, is_found);
        }
    }

    fn schema_to_plan_by(&self) -> Result<Arc<crate::schema::Schema>> {
        let schema = self.connection.context().running().schema.clone();
        if schema.has_row_security {
            crate::permit::prepare(self.connection)?;
        }
        Ok(schema)
    }

    pub fn prepare(&self, sql: Sql) -> Result<Arc<Prepared>> {
        self.prepare_for(sql, false)
    }

    fn prepare_for(&self, sql: Sql, feeds_loop: bool) -> Result<Arc<Prepared>> {
        let (program, mut kept) = (&self.compiled.program, self.compiled.prepared[sql].lock());
        let schema = self.schema_to_plan_by()?;
        let context = self.connection.context();
        if let Some(prepared) = kept.as_ref().filter(|it| {
            it.is_good_for(&schema, context.authority(), &context.path, &self.data, &self.transitions)
        }) {
            return Ok(prepared.clone());
        }
        let fragment = &program.fragments[sql];
        check_placement(&fragment.text)?;
        let find = |parts: &[String]| {
            program.find(fragment.scope, parts, |it| matches!(self.data[it], Datum::Row(..)))
        };
        let variables = Variables {
            find: &find,
            data: &self.data,
            conflict: program.conflict,
            is_of_definition: self.compiled.is_condition,
            feeds_loop,
            transitions: &self.transitions,
        };
        let prepared = Prepared::new(
            &schema,
            context.authority(),
            &context.path,
            &fragment.text,
            variables,
            fragment.is_expression,
        )?;
        Ok(kept.insert(Arc::new(prepared)).clone())
    }

    fn run(
        &self,
        prepared: Arc<Prepared>,
        data: &[Datum],
        mut rows: Collected,
        is_atomic: bool,
    ) -> Result<Outcome> {
        let plan = &prepared.plan;

        if !self.compiled.is_volatile
            && (plan.command != Command::Select || plan.locks_rows || plan.changes_rows())
        {
            let tag = plan.command.tag(0).to_string();
            let message = format!(
                "this {} is not allowed in a non-volatile function",
                tag.trim_end_matches([' ', '0'])
            );
            return Err(SqlError::new(SqlState::NOT_SUPPORTED, message).with_hint("Declare it VOLATILE."));
        }
        let arguments = prepared.uses.read(data)?;
        crate::permit::check_plan(self.connection, plan)?;
        if plan.calls_ahead() {
            rows = rows.finished();
        }
        let user_reads = {
            let mut context = self.connection.context();
            // That counts for the queries that have called us. This one's policies are settled.
            context.running().user_reads += u64::from(!plan.demands.row_rules.is_empty());
            context.running().user_reads
        };
        let is_atomic = is_atomic || !matches!(plan.command, Command::Call | Command::Do);
        let was_atomic = std::mem::replace(&mut self.connection.context().running().is_atomic, is_atomic);
        let count = nested::run(
            self.connection,
            (plan, prepared.hash_of_text),
            &arguments,
            &self.transitions,
            &mut rows,
        );
        self.connection.context().running().is_atomic = was_atomic;
        Ok(Outcome {
            shape: prepared.shape.clone(),
            rows: rows.rows,
            are_unfinished: rows.are_unfinished,
            count: count?,
            prepared: Some(prepared),
            arguments,
            depends_on_user: self.connection.context().running().user_reads != user_reads,
        })
    }

    /// The text and the arguments of an EXECUTE.
    pub fn dynamic(&self, text: Sql, using: &[Sql]) -> Result<(String, Vec<Datum>)> {
        let Some(text) = self.text(text)? else {
            fail!(NULL_NOT_ALLOWED, "query string argument of EXECUTE is null")
        };
        Ok((text, using.iter().map(|&sql| self.evaluate(sql)).collect::<Result<_>>()?))
    }

    pub fn query(&self, query: &Rows, wanted: Collected) -> Result<Outcome> {
        let (text, data) = match query {
            Rows::Written(sql) => {
                return match self.prepare_for(*sql, wanted.feeds_loop()) {
                    Ok(prepared) => self.run(prepared, &self.data, wanted, self.is_atomic || self.is_guarded),
                    Err(error) => self.leave_to_session(&self.compiled.program.fragments[*sql].text, error),
                };
            }
            Rows::Dynamic(..) if let Some(given) = self.pausing.as_ref().and_then(|it| it.given.take()) => {
                return Ok(given);
            }
            Rows::Dynamic(text, using) => self.dynamic(*text, using)?,
        };
        let find = |parts: &[String]| {
            let number = parts[0].strip_prefix('$')?.parse::<usize>().ok()?;
            (1..=data.len()).contains(&number).then(|| (number - 1, 1))
        };
        let variables = Variables {
            find: &find,
            data: &data,
            conflict: Conflict::UseVariable,
            is_of_definition: false,
            feeds_loop: wanted.feeds_loop(),
            transitions: &self.transitions,
        };
        let (mut lexer, mut tokens, mut last) =
            (syntax::lexer::Lexer::new(&text), Vec::new(), Outcome::default());
        while lexer.next_statement(&mut tokens)? {
            if last.are_unfinished {
                fail!(INVALID_CURSOR_DEFINITION, "cannot open multi-query plan as cursor");
            }
            let one = &text[tokens[0].start..tokens[tokens.len() - 1].end];
            let schema = self.schema_to_plan_by()?;
            let context = self.connection.context();
            check_placement(one)?;
            context.check_order_is_moot(one)?;
            if self.compiled.title.ends_with(INLINE) {
                context.check_qualifiers(one, |_| false)?;
            }
            let prepared = Prepared::new(&schema, context.authority(), &context.path, one, variables, false);
            drop(context);
            last = match prepared {
                Ok(prepared) => self.run(Arc::new(prepared), &data, wanted.clone(), true),
                Err(error) => self.leave_to_session(one, error),
            }?;
        }
        Ok(last)
    }

    pub fn evaluate(&self, sql: Sql) -> Result<Datum> {
        let variable = self.compiled.program.fragments[sql].variable.map(|variable| &self.data[variable]);
        if let Some(datum @ (Datum::Scalar(..) | Datum::Row(..))) = variable {
            return datum.copy();
        }
        self.evaluate_prepared(self.prepare(sql)?)
    }

    pub fn evaluate_prepared(&self, prepared: Arc<Prepared>) -> Result<Datum> {
        let (plan, Some(shape)) = (&prepared.plan, &prepared.shape) else {
            fail!(SYNTAX_ERROR, "an expression must give a value")
        };
        match (&prepared.meaning, &plan.work) {
            (Meaning::FirstOf(variables), _) => {
                let first = variables.iter().map(|&it| &self.data[it]).find(|it| !it.is_null());
                return first.map_or(Ok(Datum::Row(None, None)), Datum::copy);
            }
            (Meaning::Column, _) if shape.fields.len() != 1 => {
                fail!(SYNTAX_ERROR, "query returned {} columns", shape.fields.len())
            }
            // It touches no table, and so needs none of what surrounds a statement.
            (Meaning::Column, Work::Steps(_, Step::Late(Late { rows: None, outputs })))
                if plan.is_plain_expression() && matches!(outputs[0], Scalar::Direct(_)) =>
            {
                if !plan.demands.is_empty() {
                    crate::permit::check_plan(self.connection, plan)?;
                }
                let arguments = prepared.uses.read(&self.data)?;
                let runner =
                    Runner { connection: self.connection, arguments: &arguments, types: &plan.parameters };
                return Ok(Datum::Scalar(shape.fields[0].1, runner.value(&outputs[0], Inputs::default())?));
            }
            _ => {}
        }
        let mut rows = self.run(prepared.clone(), &self.data, Collected::first(2), true)?.rows;
        if rows.len() > 1 {
            fail!(CARDINALITY_VIOLATION, "query returned more than one row");
        }
        Ok(match (&prepared.meaning, rows.pop()) {
            (Meaning::Row, row) => Datum::Row(Some(shape.clone()), row),
            (_, row) => {
                Datum::Scalar(shape.fields[0].1, row.and_then(|mut row| row.pop()).unwrap_or_default())
            }
        })
    }

    pub fn value(&self, sql: Sql, ty: Type) -> Result<Value> {
        let (from, value) = to_scalar(self.connection, self.evaluate(sql)?)?;
        convert(self.connection, from, value, Declared::plain(ty))
    }

    pub fn holds(&self, sql: Sql) -> Result<bool> {
        Ok(self.value(sql, Type::Bool)? == Value::Bool(true))
    }

    pub fn text(&self, sql: Sql) -> Result<Option<String>> {
        let (from, value) = to_scalar(self.connection, self.evaluate(sql)?)?;
        to_text(self.connection, from, value)
    }
}

fn check_placement(text: &str) -> Result<()> {
    let tokens = syntax::lexer::Lexer::new(text).all()?;
    let cursor = syntax::cursor::Cursor::new(text, &tokens);
    match Placement::of(cursor) {
        _ if { cursor }.eat("explain") => syntax::refuse("EXPLAIN in stored code"),
        Placement::Alone(command) => {
            fail!(ACTIVE_TRANSACTION, "{command} cannot be executed from a function")
        }
        _ => Ok(()),
    }
}
