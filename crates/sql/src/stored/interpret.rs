//! Carrying out a program's statements.

use std::sync::Arc;

use syntax::{
    plpgsql::{Action, Block, Into, Place, Rows, Sql, Statement, Typing, Var},
    refuse,
};
use values::{Coercion, Result, SqlError, SqlState, Type, Typmod, Value, fail};

use super::{
    assign::{check_structure, conform, convert, to_scalar},
    compile::Compiled,
    frame::{Frame, Outcome},
    pause::Turn,
    prepare::Meaning,
};
use crate::{
    Command,
    objects::Declared,
    plan::{Direct, Late, Scalar, Slot, Step, Work},
    run::{Collected, Inputs, Row, Runner},
    steering::Awaited,
    variables::{Datum, Shape, Use, unassigned},
};

const STEPS_PER_STATEMENT: usize = 5;

/// Where to go after a statement.
pub enum Flow<'p> {
    On,
    Exit(Option<&'p str>),
    Continue(Option<&'p str>),
    Return,
    Pause(Awaited),
}

impl<'a> Frame<'a> {
    pub(super) fn block(&mut self, block: &'a Block) -> Result<Flow<'a>> {
        for &variable in if self.is_retracing() { &[] } else { &block.declared[..] } {
            self.data[variable] = self.compiled.nulls[variable].clone();
            let own = &self.compiled.program.variables[variable];
            match (own.default, &self.data[variable]) {
                _ if let Typing::Cursor(Some(_)) = own.typing => {
                    self.data[variable] = Datum::of(Type::Text, &*own.name)
                }
                (Some(default), _) => self.set(variable, self.evaluate(default)?)?,
                // Its domain may forbid NULL.
                (None, null @ Datum::Scalar(..)) => self.set(variable, null.clone())?,
                _ => {}
            }
        }
        let flow =
            if block.handlers.is_empty() { self.statements(&block.body) } else { self.guarded(block) }?;
        Ok(if matches!(flow, Flow::Exit(label @ Some(_)) if label == block.label.as_deref()) {
            Flow::On
        } else {
            flow
        })
    }

    pub(super) fn statements(&mut self, statements: &'a [Statement]) -> Result<Flow<'a>> {
        account::spend(STEPS_PER_STATEMENT)?;
        let first = if let Some(Turn::At(at)) = self.retrace() { at } else { 0 };
        for (at, Statement { line, action }) in statements.iter().enumerate().skip(first) {
            account::spend(STEPS_PER_STATEMENT)?;
            self.place = (*line, action.name());
            match self.act(action)? {
                Flow::On => {}
                other => {
                    return Ok(self.leave(other, || {
                        Turn::At(at + usize::from(matches!(action, Action::EndTransaction { .. })))
                    }));
                }
            }
        }
        Ok(Flow::On)
    }

    fn act(&mut self, action: &'a Action) -> Result<Flow<'a>> {
        match action {
            _ if self.pausing.is_some()
                && let Some(flow) = self.send_subrequest(action)? =>
            {
                return Ok(flow);
            }
            Action::Block(block) => return self.block(block),
            Action::If(arms, otherwise) => return self.branch(arms, Some(otherwise)),
            Action::Case { subject, arms, otherwise } => {
                if let Some((variable, value)) = subject.filter(|_| !self.is_retracing()) {
                    self.data[variable] = self.evaluate(value)?;
                }
                return self.branch(arms, otherwise.as_deref());
            }
            Action::Loop { label, cycle, body } => return self.repeat(label.as_deref(), cycle, body),
            Action::Leave { condition: Some(condition), .. } if !self.holds(*condition)? => {}
            Action::Leave { goes_on: true, label, .. } => return Ok(Flow::Continue(label.as_deref())),
            Action::Leave { label, .. } => return Ok(Flow::Exit(label.as_deref())),
            Action::Return(None) if self.compiled.returns_set => return Ok(Flow::Return),
            Action::Return(value) => return self.give(*value).map(|()| Flow::Return),
            Action::ReturnNext(value) => self.give(*value)?,
            Action::ReturnQuery(query) => self.give_rows(query)?,
            Action::ReturnRowsOf(sql) => return self.give_rows(&Rows::Written(*sql)).map(|()| Flow::Return),
            Action::Assign(Place(variable, None), None, value) if self.append(*variable, *value)? => {}
            Action::Assign(place, None, value) => self.put(place, self.evaluate(*value)?)?,
            Action::Assign(place, Some(subscript), value) => self.put_element(place, *subscript, *value)?,
            Action::Raise(raise) => self.raise(raise)?,
            Action::RaiseAgain => return Err(self.raise_again()),
            Action::Assert(condition, _) if self.holds(*condition)? => {}
            Action::Assert(_, message) => {
                let message = message.map(|message| self.text(message)).transpose()?.flatten();
                fail!(ASSERT_FAILURE, "{}", message.as_deref().unwrap_or("assertion failed"));
            }
            Action::Perform(sql) if self.only_passes_void_on()? => {
                return self.give(Some(*sql)).map(|()| Flow::Return);
            }
            Action::Perform(sql) => {
                self.row_count = self.query(&Rows::Written(*sql), Collected::none())?.count;
                self.set_found(self.row_count > 0);
            }
            Action::Run(query, into) => self.run_statement(query, into.as_ref())?,
            Action::Diagnostics(items) => {
                items.iter().try_for_each(|(place, item)| self.put(place, self.diagnostic(*item)?))?
            }
            Action::Open(cursor, arguments, query) => self.open(*cursor, arguments, query, false)?,
            Action::Fetch(cursor, motion, places) => self.fetch(*cursor, motion, places)?,
            Action::Close(cursor) => self.close(*cursor)?,
            Action::EndTransaction { commits } => return self.end_transaction(*commits),
            Action::Nothing => {}
        }
        Ok(Flow::On)
    }

    fn branch(
        &mut self,
        arms: &'a [(Sql, Vec<Statement>)],
        otherwise: Option<&'a [Statement]>,
    ) -> Result<Flow<'a>> {
        let at = if let Some(Turn::At(at)) = self.retrace() { at } else { self.first_arm(arms)? };
        let Some(body) = arms.get(at).map(|arm| &arm.1[..]).or(otherwise) else {
            return Err(SqlError::new(SqlState::CASE_NOT_FOUND, "case not found")
                .with_hint("CASE statement is missing ELSE part."));
        };
        self.statements(body).map(|flow| self.leave(flow, || Turn::At(at)))
    }

    fn first_arm(&self, arms: &[(Sql, Vec<Statement>)]) -> Result<usize> {
        for (at, (test, _)) in arms.iter().enumerate() {
            if self.holds(*test)? {
                return Ok(at);
            }
        }
        Ok(arms.len())
    }

    #[inline(never)]
    fn run_statement(&mut self, query: &Rows, into: Option<&Into>) -> Result<()> {
        let is_written = matches!(query, Rows::Written(_));
        // EXECUTE runs its whole query, whatever is kept of it.
        let first = if is_written { Collected::first } else { Collected::first_of_all };
        let wanted = into.map_or(Collected::none(), |into| first(1 + usize::from(into.is_strict)));
        if let Rows::Written(sql) = *query
            && into.is_none()
            && self.call_procedure(sql)?
        {
            return Ok(());
        }
        let Outcome { shape, rows, count, prepared, .. } = self.query(query, wanted)?;
        let command = prepared.map(|it| it.plan.command);
        let changes =
            matches!(command, Some(Command::Insert | Command::Update | Command::Delete | Command::Merge));
        self.row_count = count;
        if is_written && (changes || shape.is_some()) {
            self.set_found(count > 0);
        }
        match (into, shape) {
            (None, Some(_)) if is_written => {
                Err(SqlError::new(SqlState::SYNTAX_ERROR, "query has no destination for result data")
                    .with_hint("If you want to discard the results of a SELECT, use PERFORM instead."))
            }
            (None, _) => Ok(()),
            (Some(_), None) => fail!(SYNTAX_ERROR, "INTO used with a command that cannot return data"),
            (Some(into), _) if into.is_strict && count == 0 => fail!(NO_DATA_FOUND, "query returned no rows"),
            (Some(into), _) if count > 1 && (into.is_strict || changes && is_written) => {
                fail!(TOO_MANY_ROWS, "query returned more than one row")
            }
            (Some(into), Some(shape)) => self.put_row(&into.places, &shape, rows.into_iter().next()),
        }
    }

    /// CALL puts a procedure's results in the variables that were given for them. False for any other statement.
    fn call_procedure(&mut self, sql: Sql) -> Result<bool> {
        let program = &self.compiled.program;
        let fragment = &program.fragments[sql];
        if !fragment.text.get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case("call")) {
            return Ok(false);
        }
        let (prepared, catalog) = (self.prepare(sql)?, self.connection.context().catalog.clone());
        let (Work::Steps(_, Step::Call(routine, _)), Some(shape)) = (&prepared.plan.work, &prepared.shape)
        else {
            return Ok(false);
        };
        let procedure =
            catalog.object(routine.id).and_then(|it| it.as_function()).expect("it was just planned");
        let mut places = Vec::new();
        for name in crate::bind::output_arguments(&fragment.text[4..], procedure)? {
            let Some((variable, _)) = name.and_then(|name| program.find(fragment.scope, &[name], |_| false))
            else {
                fail!(SYNTAX_ERROR, "the argument for an output parameter of a procedure is not writable");
            };
            if program.variables[variable].is_constant {
                fail!(
                    ERROR_IN_ASSIGNMENT,
                    "variable \"{}\" is declared CONSTANT",
                    program.variables[variable].name
                );
            }
            places.push(Place(variable, None));
        }
        let row = self.query(&Rows::Written(sql), Collected::first(1))?.rows.pop();
        self.put_columns(&places, shape, row.unwrap_or_default()).map(|()| true)
    }

    pub(super) fn set(&mut self, variable: Var, datum: Datum) -> Result<()> {
        let own = &self.compiled.program.variables[variable];
        if own.not_null && datum.is_null() {
            fail!(
                NULL_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                own.name
            );
        }
        if let Datum::Row(Some(_), _) = self.compiled.nulls[variable]
            && self.connection.context().running().has_defined
        {
            self.compiled.check_type_stands(variable, &self.connection.context().catalog)?;
        }
        // NEW and OLD are records, but keep their fields when they are set to NULL.
        let keeps_shape = matches!(own.typing, Typing::Given) && datum.is_null();
        let model = if keeps_shape { &self.data[variable] } else { &self.compiled.nulls[variable] };
        self.data[variable] = conform(self.connection, datum, model)?;
        Ok(())
    }

    /// A field, or a variable that is no row.
    fn cell(&mut self, Place(variable, field): &Place) -> Result<(Declared, &mut Value)> {
        let name = &self.compiled.program.variables[*variable].name;
        match (&mut self.data[*variable], field) {
            (Datum::Scalar(declared, value), None) => Ok((*declared, value)),
            (Datum::Row(Some(shape), row), Some(field)) => {
                let at = shape.position(name, field)?;
                Ok((shape.fields[at].1, &mut row.get_or_insert_with(|| shape.nulls())[at]))
            }
            (Datum::Row(None, _), Some(_)) => Err(unassigned(name)),
            (_, Some(field)) => fail!(SYNTAX_ERROR, "\"{name}.{field}\" is not a known variable"),
            (_, None) => fail!(DATATYPE_MISMATCH, "cannot subscript \"{name}\""),
        }
    }

    pub(super) fn put(&mut self, place: &Place, datum: Datum) -> Result<()> {
        let (connection, Some(_)) = (self.connection, &place.1) else { return self.set(place.0, datum) };
        let ((from, value), (to, cell)) = (to_scalar(connection, datum)?, self.cell(place)?);
        convert(connection, from, value, to).map(|value| *cell = value)
    }

    /// `ids := ids || id` adds to the array where it is. False for any other assignment.
    #[inline(never)]
    fn append(&mut self, variable: Var, sql: Sql) -> Result<bool> {
        let Datum::Scalar(Declared { ty, typmod: Typmod::NONE, domain: None }, Value::Array(_)) =
            self.data[variable]
        else {
            return Ok(false);
        };
        if self.compiled.program.fragments[sql].variable.is_some() {
            return Ok(false);
        }
        let prepared = self.prepare(sql)?;
        let (plan, uses) = (&prepared.plan, &prepared.uses);
        let (Work::Steps(_, Step::Late(Late { rows: None, outputs })), Meaning::Column) =
            (&plan.work, &prepared.meaning)
        else {
            return Ok(false);
        };
        let [Scalar::Direct(Direct::Call(function, operands))] = &outputs[..] else { return Ok(false) };
        let [Direct::Slot(Slot::Argument(whole)), added] = &operands[..] else { return Ok(false) };
        if !["||", "array_append", "array_cat"].contains(&function.name)
            || (function.args[0], function.result) != (ty, ty)
            || (uses.arguments[*whole] != Use::Value(variable) || uses.readers[*whole] != 1)
            || (!plan.is_plain_expression() || !plan.demands.is_empty())
        {
            return Ok(false);
        }
        let arguments = uses.read_without(Some(*whole), &self.data)?;
        let runner = Runner { connection: self.connection, arguments: &arguments, types: &plan.parameters };
        let added = runner.direct(added, Inputs::default())?;
        let Datum::Scalar(_, Value::Array(items)) = &mut self.data[variable] else {
            unreachable!("it was matched above")
        };
        account::afford(added.size())?;
        match added {
            Value::Array(more) => items.extend(more),
            Value::Null if function.args[1] == ty => {}
            item => items.push(item),
        }
        Ok(true)
    }

    #[inline(never)]
    fn put_element(&mut self, place: &Place, subscript: Sql, value: Sql) -> Result<()> {
        let (connection, whole) = (self.connection, self.cell(place)?.0);
        let element = match whole.ty.element() {
            Some(ty) if whole.domain.is_none() => Declared { ty, ..whole },
            None if whole.ty != Type::Jsonb => fail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {} because it does not support subscripting",
                whole.ty
            ),
            _ => return refuse("assigning to a part of jsonb, or of a domain,"),
        };
        let (subscript, (from, value)) =
            (self.value(subscript, Type::Int4)?, to_scalar(connection, self.evaluate(value)?)?);
        let Value::Int(number) = subscript else {
            fail!(NULL_NOT_ALLOWED, "array subscript in assignment must not be null")
        };
        let (value, (_, cell)) = (convert(connection, from, value, element)?, self.cell(place)?);
        match cell {
            Value::Array(items) if number >= 1 && !items.is_empty() => {
                account::afford((number as usize).saturating_sub(items.len()) * size_of::<Value>())?;
                items.resize(items.len().max(number as usize), Value::Null);
                items[number as usize - 1] = value;
            }
            _ if number == 1 => *cell = Value::Array(vec![value]),
            _ => return refuse("an array that does not count from 1"),
        }
        Ok(())
    }

    /// Puts a query's row in one variable that is a row, or in several others. Without one, all becomes NULL.
    pub(super) fn put_row(&mut self, places: &[Place], shape: &Arc<Shape>, row: Option<Row>) -> Result<()> {
        let (row, is_row) = (row.unwrap_or_else(|| shape.nulls()), |it: &Place| {
            it.1.is_none() && matches!(self.data[it.0], Datum::Row(..))
        });
        match places {
            [only] if is_row(only) => self.set(only.0, Datum::Row(Some(shape.clone()), Some(row))),
            _ if places.iter().any(is_row) => {
                fail!(SYNTAX_ERROR, "record variable cannot be part of multiple-item INTO list")
            }
            _ => self.put_columns(places, shape, row),
        }
    }

    fn put_columns(&mut self, places: &[Place], shape: &Shape, row: Row) -> Result<()> {
        let mut given = shape.fields.iter().zip(row).map(|(field, value)| Datum::Scalar(field.1, value));
        places
            .iter()
            .try_for_each(|place| self.put(place, given.next().unwrap_or(Datum::of(Type::Text, Value::Null))))
    }

    /// PostgreSQL puts such a function in SQL in the place of its call. Any other that returns void gives NULL.
    fn only_passes_void_on(&self) -> Result<bool> {
        let Compiled { is_sql: true, may_be_inlined: true, prepared, .. } = self.compiled else {
            return Ok(false);
        };
        let only = (prepared.len() == 1).then(|| self.prepare(0)).transpose()?;
        Ok(only.is_some_and(|it| {
            it.plan.types == [Type::Void]
                && matches!(it.plan.work, Work::Steps(_, Step::Late(Late { rows: None, .. })))
        }))
    }

    /// Adds a value to the result, or else what the OUT parameters hold.
    #[inline(never)]
    pub(super) fn give(&mut self, value: Option<Sql>) -> Result<()> {
        let (connection, result) = (self.connection, &self.compiled.result);
        let datum = match (value, &self.compiled.outputs[..], result) {
            (Some(value), _, _) => self.evaluate(value)?.spread()?,
            (None, [], _) if self.compiled.is_sql => result.clone(),
            (None, [], _) => Datum::of(Type::Void, ""),
            (None, outputs, Datum::Row(Some(shape), _)) if shape.ty.is_none() => {
                let field = |&variable: &Var| Ok(to_scalar(connection, self.data[variable].copy()?)?.1);
                Datum::Row(Some(shape.clone()), Some(outputs.iter().map(field).collect::<Result<_>>()?))
            }
            (None, outputs, _) => self.data[outputs[0]].copy()?,
        };
        match (&datum, result) {
            (Datum::Row(Some(_), _), Datum::Scalar(..)) if self.compiled.returns_set => {
                fail!(DATATYPE_MISMATCH, "wrong record type supplied in RETURN NEXT")
            }
            (Datum::Row(Some(given), Some(_)), Datum::Row(..)) => {
                check_structure(given, result, "returned record type does not match expected record type")?
            }
            (Datum::Scalar(given, value), Datum::Row(..))
                if !value.is_null() && !matches!(given.ty, Type::Composite(_)) =>
            {
                fail!(
                    DATATYPE_MISMATCH,
                    "cannot return non-composite value from function returning composite type"
                )
            }
            _ => {}
        }
        self.returned.push(conform(connection, datum, result)?);
        Ok(())
    }

    #[inline(never)]
    fn give_rows(&mut self, query: &Rows) -> Result<()> {
        let (result, is_set) = (&self.compiled.result, self.compiled.returns_set);
        let Outcome { shape, rows, .. } =
            self.query(query, if is_set { Collected::all() } else { Collected::first(1) })?;
        let is_whole = match (&shape, self.compiled.is_sql) {
            (shape, true) => check_final_statement(shape.as_deref(), result)?,
            (Some(shape), false) => {
                check_structure(shape, result, "structure of query does not match function result type")
                    .map(|()| matches!(result, Datum::Scalar(..)))?
            }
            (None, false) => fail!(SYNTAX_ERROR, "the query of RETURN QUERY does not return tuples"),
        };
        self.row_count = rows.len() as u64;
        self.set_found(!rows.is_empty());
        self.returned.extend((rows.is_empty() && !is_set).then(|| result.clone()));
        for mut row in rows {
            account::spend(row.len())?;
            let datum = match &shape {
                Some(shape) if is_whole => Datum::Scalar(shape.fields[0].1, row.swap_remove(0)),
                _ => Datum::Row(shape.clone(), Some(row)),
            };
            self.returned.push(conform(self.connection, datum, result)?);
        }
        Ok(())
    }
}

/// For a function in SQL. Returns whether the statement's one column is the whole result, and not a field of it.
pub fn check_final_statement(given: Option<&Shape>, result: &Datum) -> Result<bool> {
    let fits = |given: &(String, Declared), to: Type| values::can_cast(given.1.ty, to, Coercion::Assignment);
    match (given.map(|shape| &shape.fields[..]), result) {
        (Some([only]), Datum::Scalar(to, _)) if fits(only, to.ty) => Ok(true),
        (Some([only]), Datum::Row(Some(to), _)) if to.ty == Some(only.1.ty) => Ok(true),
        (Some([only]), Datum::Row(to, _))
            if only.1.ty == Type::Record || (to.is_none() && only.1.ty.opened() == Type::Record) =>
        {
            syntax::refuse("returning this row as one column")
        }
        (Some(_), Datum::Row(None, _)) => Ok(false),
        (Some(all), Datum::Row(Some(to), _))
            if all.len() == to.fields.len()
                && all.iter().zip(&to.fields).all(|(it, to)| fits(it, to.1.ty)) =>
        {
            Ok(false)
        }
        _ => fail!(INVALID_FUNCTION_DEFINITION, "return type mismatch in function"),
    }
}
