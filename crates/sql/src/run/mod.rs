//! Carrying out a plan: its queries run in SQLite, and their rows go to the client or into a write.
//!
//! `write` works out which rows change, `table` changes each one under its constraints, and `foreign`
//! settles foreign keys at the end. An error ends the whole transaction, so nothing here tidies up after one.

mod ahead;
mod analyze;
mod construct;
mod copy;
mod deferred;
mod explain;
mod foreign;
mod in_place;
mod load;
mod member;
mod policies;
mod route;
mod selects;
mod stand_ins;
mod table;
mod tally;
mod transition;
mod trigger;
mod waiting;
mod write;

use std::ops::ControlFlow;

use account::Metered;
use pages::heap::may_refuse;
use rusqlite::types::ValueRef;
use values::{Result, SqlError, Type, Value};

pub use deferred::{fire_deferred, set_constraints};
pub use explain::explain;
pub use foreign::{
    check_deferred, forget_unvalidated, has_pending_checks, note_unvalidated, orphan, orphan_in,
};
pub use load::may_build_indexes_last;
pub use member::MemberRows;
pub use stand_ins::{missing_keys, note_missing_keys};
pub use tally::Tallies;
pub use trigger::fire_truncation;

use self::table::Changer;
use crate::{
    Answer, Format, Formats, Piece, Statement,
    folding::{self, Fold},
    oids,
    plan::{Direct, LateRows, Member, Plan, Scalar, Slot, Sql, Step},
    schema::Schema,
    sequence::Counters,
    sqlite::{
        Bound, Connection,
        context::{self, STEPS_PER_ROW},
        failure, read,
    },
};

pub type Row = Vec<Value>;

/// The row at hand, in two pieces so that two rows can be seen as one without copying.
#[derive(Clone, Copy, Default)]
pub struct Inputs<'a>(&'a [Value], &'a [Value]);

impl<'a> Inputs<'a> {
    pub fn of(row: &'a [Value]) -> Self {
        Self(row, &[])
    }
}

/// Evaluates one statement's SQL and scalars.
#[derive(Clone, Copy)]
pub struct Runner<'a> {
    pub connection: &'a Connection,
    pub arguments: &'a [Value],
    pub types: &'a [Type],
}

impl<'a> Runner<'a> {
    fn slot(self, slot: Slot, inputs: Inputs<'a>) -> Bound<&'a Value> {
        match slot {
            Slot::Argument(index) => Bound(self.types[index], &self.arguments[index]),
            Slot::Input(index, ty) => {
                Bound(ty, inputs.0.get(index).unwrap_or_else(|| &inputs.1[index - inputs.0.len()]))
            }
        }
    }

    /// Hands `visit` each row as SQLite has it.
    #[inline]
    fn each_stored(
        self,
        sql: &Sql,
        inputs: Inputs<'a>,
        mut visit: impl FnMut(&rusqlite::Row) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut statement = self.bound(sql, inputs)?;
        let mut rows = statement.raw_query();
        while let Some(row) = may_refuse(true, || rows.next()).map_err(failure)?
            && visit(row)?.is_continue()
        {}
        Ok(())
    }

    fn bound(self, sql: &Sql, inputs: Inputs<'a>) -> Result<pages::Prepared<'a>> {
        if sql.draws {
            Counters::load(self.connection, None)?;
        }
        let mut statement = match sql.is_analyzed {
            true => explain::counting(self.connection, sql)?,
            false => self.connection.prepared(&sql.text)?,
        };
        for (at, &slot) in sql.slots.iter().enumerate() {
            may_refuse(true, || statement.raw_bind_parameter(at + 1, self.slot(slot, inputs)))
                .map_err(failure)?;
        }
        Ok(statement)
    }

    /// Hands `visit` each row, as values of these types. It may take the row.
    pub fn each(
        self,
        sql: &Sql,
        inputs: Inputs<'a>,
        types: &[Type],
        mut visit: impl FnMut(&mut Row) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut values = Row::new();
        self.each_stored(sql, inputs, |row| {
            account::spend(STEPS_PER_ROW + types.len())?;
            values.clear();
            values.reserve_exact(types.len());
            for (at, &ty) in types.iter().enumerate() {
                // A literal of unknown type is taken from the plan by whoever gave it a type.
                values.push(if ty == Type::Unknown {
                    Value::Null
                } else {
                    read(ty, row.get_ref_unwrap(at))?
                });
            }
            visit(&mut values)
        })
    }

    pub fn first(self, sql: &Sql, inputs: Inputs<'a>, types: &[Type]) -> Result<Option<Row>> {
        let mut first = None;
        self.each(sql, inputs, types, |row| {
            first = Some(std::mem::take(row));
            Ok(ControlFlow::Break(()))
        })?;
        Ok(first)
    }

    fn exists(self, sql: &Sql, row: &'a [Value]) -> Result<bool> {
        Ok(self.first(sql, Inputs::of(row), &[])?.is_some())
    }

    #[inline]
    pub fn value(self, scalar: &Scalar, inputs: Inputs<'a>) -> Result<Value> {
        match scalar {
            Scalar::Direct(direct) => self.direct(direct, inputs),
            Scalar::Query(sql, ty) => {
                Ok(self.first(sql, inputs, &[*ty])?.and_then(|mut row| row.pop()).unwrap_or_default())
            }
        }
    }

    /// See [`folding::fold`].
    pub fn fold(self, constants: &[Fold], writes: bool) -> Result<Option<SqlError>> {
        if constants.is_empty() {
            return Ok(None);
        }
        folding::fold(constants, writes, &|constant| self.value(constant, Inputs::default()).map(Some))
    }

    fn values(self, scalars: &[Scalar], inputs: Inputs<'a>) -> Result<Row> {
        account::spend(STEPS_PER_ROW + scalars.len())?;
        // With room for a rowid.
        let mut row = Row::with_capacity(scalars.len() + 1);
        for scalar in scalars {
            row.push(self.value(scalar, inputs)?);
        }
        Ok(row)
    }

    /// The outputs for one of these rows, if it passes their conditions.
    pub fn finish(self, from: &LateRows, outputs: &[Scalar], row: &'a [Value]) -> Result<Option<Row>> {
        for condition in &from.conditions {
            if self.value(condition, Inputs::of(row))? != Value::Bool(true) {
                return Ok(None);
            }
        }
        self.values(outputs, Inputs::of(row)).map(Some)
    }

    /// A row of INSERT's VALUES. PostgreSQL works out its constants before it draws from any sequence, so a
    /// value that does not fit its column leaves no gap among the ids.
    fn new_row(self, scalars: &[Scalar], order: Option<&[usize]>) -> Result<Row> {
        let draws = |scalar: &Scalar| matches!(scalar, Scalar::Direct(direct) if direct.draws());
        let is_constant = |scalar: &Scalar| matches!(scalar, Scalar::Direct(direct) if !direct.draws());
        if order.is_none() && !scalars.iter().any(draws) {
            return self.values(scalars, Inputs::default());
        }
        account::spend(STEPS_PER_ROW + scalars.len())?;
        let mut row = Row::with_capacity(scalars.len() + 1);
        row.resize(scalars.len(), Value::Null);
        for constants in [true, false] {
            let columns = (0..scalars.len()).map(|at| order.map_or(at, |order| order[at]));
            for at in columns.filter(|&at| is_constant(&scalars[at]) == constants) {
                row[at] = self.value(&scalars[at], Inputs::default())?;
            }
        }
        Ok(row)
    }

    /// Most operands are leaves, which are spared the call.
    #[inline]
    pub fn direct(self, direct: &Direct, inputs: Inputs<'a>) -> Result<Value> {
        match direct {
            Direct::Constant(value) => value.copy(),
            Direct::Slot(slot) => self.slot(*slot, inputs).1.copy(),
            other => self.computed(other, inputs),
        }
    }

    #[inline(never)]
    fn computed(self, direct: &Direct, inputs: Inputs<'a>) -> Result<Value> {
        let all = |arguments: &[Direct]| {
            arguments.iter().map(|argument| self.direct(argument, inputs)).collect::<Result<Row>>()
        };
        match direct {
            Direct::Constant(_) | Direct::Slot(_) => self.direct(direct, inputs),
            Direct::Call(function, arguments) => {
                let call = |arguments: &[Value]| function.call(arguments, &self.connection.context().env);
                match &arguments[..] {
                    [only] => call(&[self.direct(only, inputs)?]),
                    [left, right] => call(&[self.direct(left, inputs)?, self.direct(right, inputs)?]),
                    _ => call(&all(arguments)?),
                }
            }
            Direct::Construct(construct, operands) => self.construct(construct, operands, inputs),
            Direct::Stored(function, arguments) => {
                crate::stored::value(self.connection, **function, all(arguments)?)
            }
            Direct::Builtin(builtin, arguments) => {
                let arguments = all(arguments)?;
                if let (true, Some(&Value::Int(sequence))) = (builtin.draws, arguments.first()) {
                    let moved_from = self.connection.context().moved_from(sequence as u32);
                    Counters::load(self.connection, Some(moved_from.unwrap_or(sequence as u32)))?;
                }
                builtin.call(&mut self.connection.context(), &arguments, true)
            }
        }
    }
}

/// Where a step's result goes.
enum Output<'a> {
    Client(&'a [Type], &'a Formats, &'a mut Vec<u8>),
    /// A WITH member's rows, as handles.
    Shelf(&'a [Type], &'a mut Vec<usize>),
    Collected(&'a [Type], &'a mut Collected),
}

/// The rows of a statement that stored code runs.
#[derive(Clone, Default)]
pub struct Collected {
    pub rows: Vec<Row>,
    most: usize,
    /// Whether a query stops once it has so many. A write never stops.
    stops: bool,
    /// Whether the rows may be left without their [late outputs](crate::plan::Late), and whether they have been.
    may_wait: bool,
    pub are_unfinished: bool,
}

impl Collected {
    pub fn none() -> Self {
        Self::first_of_all(0)
    }

    pub fn first(most: usize) -> Self {
        Self { stops: true, ..Self::first_of_all(most) }
    }

    pub fn first_of_all(most: usize) -> Self {
        Self { rows: Vec::new(), most, ..Self::default() }
    }

    pub fn all() -> Self {
        Self::first_of_all(usize::MAX)
    }

    pub fn for_loop() -> Self {
        Self { may_wait: true, ..Self::all() }
    }

    pub fn finished(self) -> Self {
        Self { may_wait: false, ..self }
    }

    pub fn feeds_loop(&self) -> bool {
        self.may_wait
    }

    pub fn stops_early(&self) -> bool {
        self.stops
    }
}

impl<'a> Output<'a> {
    fn types(&self) -> &'a [Type] {
        let (Self::Client(types, ..) | Self::Shelf(types, _) | Self::Collected(types, _)) = self;
        types
    }

    fn is_full(&self) -> bool {
        matches!(self, Self::Collected(_, own) if own.stops && own.rows.len() == own.most)
    }

    fn push(&mut self, connection: &Connection, row: &[Value]) -> Result<()> {
        let context = &mut *connection.context();
        let (types, formats, buffer) = match self {
            Self::Client(types, formats, buffer) => (types, formats, buffer),
            Self::Collected(_, own) => {
                own.rows.extend((own.rows.len() < own.most).then(|| row.to_vec()));
                context.reach_row(own.rows.len());
                return Ok(());
            }
            Self::Shelf(types, handles) => {
                return context.shelve_values(types, row).map(|handle| handles.push(handle));
            }
        };
        let open = |(ty, value): (&Type, &Value)| context.catalog.open(*ty, value);
        let row = match types.iter().any(|ty| ty.holds_composites()) {
            true => &types.iter().zip(row).map(open).collect::<Result<Row>>()?,
            false => row,
        };
        make_room(buffer, row.iter().map(Value::size).sum())?;
        length_prefixed(buffer, |buffer| {
            for (column, (ty, value)) in types.iter().zip(row).enumerate().metered() {
                write_field(context, *ty, formats.of(column), value, buffer);
            }
        });
        Ok(())
    }

    /// Most of a client's fields are copied straight from their cells.
    fn push_stored(&mut self, connection: &Connection, row: &rusqlite::Row) -> Result<()> {
        account::spend(STEPS_PER_ROW + self.types().len())?;
        // A literal of unknown type is taken from the plan by whoever gave it a type.
        let cell = |at: usize, ty| if ty == Type::Unknown { ValueRef::Null } else { row.get_ref_unwrap(at) };
        let Self::Client(types, formats, buffer) = self else {
            let values = self.types().iter().enumerate().map(|(at, &ty)| read(ty, cell(at, ty)));
            return self.push(connection, &values.collect::<Result<Row>>()?);
        };
        /// What most fields fit in.
        const SHORT_BYTES: usize = 20;
        let mut context = None;
        make_room(buffer, 4 + types.len() * (4 + SHORT_BYTES))?;
        length_prefixed(buffer, |buffer| {
            for (at, &ty) in types.iter().enumerate() {
                match (cell(at, ty), formats.of(at)) {
                    (ValueRef::Null, _) => buffer.extend((-1i32).to_be_bytes()),
                    (ValueRef::Integer(number), Format::Text) if ty.is_integer() => {
                        put_field(buffer, itoa::Buffer::new().format(number).as_bytes())
                    }
                    (ValueRef::Text(text), format)
                        if (ty.is_sent_as_stored() || format == Format::Text && ty.is_stored_as_shown())
                            && (text.is_ascii() || str::from_utf8(text).is_ok()) =>
                    {
                        account::spend_on(text.len())?;
                        make_room(buffer, text.len() + (types.len() - at) * (4 + SHORT_BYTES))?;
                        put_field(buffer, text);
                    }
                    (cell, format) => {
                        let (context, mut value) =
                            (context.get_or_insert_with(|| connection.context()), read(ty, cell)?);
                        if ty.holds_composites() {
                            value = context.catalog.open(ty, &value)?;
                        }
                        make_room(buffer, value.size() + (types.len() - at) * (4 + SHORT_BYTES))?;
                        write_field(context, ty, format, &value, buffer);
                        account::spend(1)?;
                    }
                }
            }
            Ok(())
        })
    }
}

/// Doubling would charge the statement for up to twice what its result takes.
#[inline]
fn make_room(buffer: &mut Vec<u8>, bytes: usize) -> Result<()> {
    if buffer.capacity() - buffer.len() < bytes {
        let room = bytes.max(buffer.len().min(1 << 20)).max(buffer.len() / 4);
        account::afford(room)?;
        buffer.reserve_exact(room);
    }
    Ok(())
}

#[inline]
fn put_field(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.extend((bytes.len() as u32).to_be_bytes());
    buffer.extend_from_slice(bytes);
}

#[inline]
fn write_field(context: &context::Context, ty: Type, format: Format, value: &Value, buffer: &mut Vec<u8>) {
    match (value, format) {
        (Value::Null, _) => buffer.extend((-1i32).to_be_bytes()),
        (_, Format::Text) => length_prefixed(buffer, |buffer| ty.write_text(value, &context.env, buffer)),
        (_, Format::Binary) => {
            length_prefixed(buffer, |buffer| oids::write_binary(ty, value, buffer, |oid| context.moved(oid)))
        }
    }
}

#[inline]
fn length_prefixed<T>(buffer: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let start = buffer.len();
    buffer.extend([0; 4]);
    let written = write(buffer);
    let bytes = buffer.len() - start;
    buffer[start..start + 4].copy_from_slice(&(bytes as u32 - 4).to_be_bytes());
    written
}

/// The same rows, with a lower bound of 0 on the arrays of numbers in these columns.
fn counted_from_zero(rows: &[u8], columns: &[usize], formats: &Formats) -> Vec<u8> {
    const LOWER_BOUND: std::ops::Range<usize> = 16..20;
    let mut buffer = Vec::with_capacity(rows.len());
    let write = |buffer: &mut Vec<u8>, at, field: &[u8]| match formats.of(at) {
        Format::Text if columns.contains(&at) && field != b"{}" => {
            let last = field.iter().filter(|&&byte| byte == b',').count();
            buffer.extend([format!("[0:{last}]=").as_bytes(), field].concat());
        }
        Format::Binary if columns.contains(&at) && field.len() > LOWER_BOUND.end => {
            buffer.extend([&field[..LOWER_BOUND.start], &[0; 4], &field[LOWER_BOUND.end..]].concat());
        }
        _ => buffer.extend(field),
    };
    for row in crate::Row(rows).fields().flatten().metered() {
        length_prefixed(&mut buffer, |buffer| {
            for (at, field) in crate::Row(row).fields().enumerate() {
                match field {
                    Some(field) => length_prefixed(buffer, |buffer| write(buffer, at, field)),
                    None => buffer.extend((-1i32).to_be_bytes()),
                }
            }
        });
    }
    buffer
}

/// What the earlier pieces of a COPY have left for foreign keys to settle, since a row may refer to a later one.
#[derive(Default)]
pub struct Carried {
    unsettled: waiting::Queue,
    /// The pieces so far as one statement, if none of them may see another's rows.
    pieces: Option<Box<Statement>>,
    /// Whether the run has another statement after this one.
    pub may_wait: bool,
    /// Whether the statement at hand is a [`load`].
    pub builds_indexes_last: bool,
    /// Set if the statement's rows are for stored code, and not for the client.
    pub collected: Option<Collected>,
}

impl Carried {
    pub fn collecting(rows: Collected) -> Self {
        Self { collected: Some(rows), ..Self::default() }
    }
}

/// All parts of a statement see the database as it was before it. So when there are several, each
/// only works out its changes, and they are made at the end, in the order in which PostgreSQL would
/// come to them: the members that nothing reads run last, in reverse.
pub fn steps(
    runner: Runner,
    schema: &Schema,
    plan: &Plan,
    members: &[Member],
    last: &Step,
    statement: &Statement,
    carried: &mut Carried,
) -> Result<Answer> {
    let Some(whole) = carried.join_pieces(last, statement)? else {
        return Ok(Answer::counted(plan.command, 0));
    };
    let statement = &*whole;
    let refusal = runner.fold(&plan.constants, plan.writes).map_err(|it| it.in_phase(values::Phase::Bind))?;
    plan.checks.iter().try_for_each(|check| runner.value(check, Inputs::default()).map(drop))?;
    let unsettled = std::mem::take(&mut carried.unsettled);
    let mut changer = Changer { statement: Some(statement), unsettled, ..Changer::new(runner, schema) };
    changer.builds_indexes_last = std::mem::take(&mut carried.builds_indexes_last);
    changer.calls_code = plan.call_sites > 0;
    if statement.lists_rows {
        (changer.listed, changer.locked) = (Some(Vec::new()), &plan.locked);
    }
    let (mut changes, mut unread) = (Vec::new(), Vec::new());
    let writes = members.iter().map(|member| &member.step).chain([last]).filter_map(|step| match step {
        Step::Write(write) => Some(write),
        _ => None,
    });
    changer.parts.left = writes.clone().count();
    let has_several_writes = changer.parts.left > 1;
    for member @ Member { step, types, needed, may_wait: _ } in members {
        if let Some(rows) = MemberRows::put_off(runner, member) {
            runner.connection.context().shelf.members.push(rows);
            continue;
        }
        let mut handles = Vec::new();
        let is_write = matches!(step, Step::Write(_));
        if *needed {
            let count = changer.step(step, &mut Output::Shelf(types, &mut handles), Some(&mut changes))?;
            changer.parts.may_take_turns |= is_write && count > 1;
            changer.end_part(plan, step, count)?;
        } else if is_write {
            unread.push(member);
        }
        runner.connection.context().shelf.members.push(MemberRows::Made(context::list(handles)));
    }
    let mut rows = Vec::with_capacity(if plan.columns.is_some() { 256 } else { 0 });
    let later = (!members.is_empty()).then_some(&mut changes);
    let mut output = match &mut carried.collected {
        Some(collected) => Output::Collected(&plan.types, collected),
        None => Output::Client(&plan.types, &statement.result_formats, &mut rows),
    };
    changer.cutter = crate::window::Cutter::new(plan, statement).map(Box::new);
    let (count, cutter) = (changer.step(last, &mut output, later)?, changer.cutter.take());
    if !members.is_empty() {
        changer.end_part(plan, last, count)?;
    }
    for Member { step, types, .. } in unread.into_iter().rev() {
        changer.step(step, &mut Output::Shelf(types, &mut Vec::new()), Some(&mut changes))?;
    }
    if !plan.callers.is_empty() {
        changer.with_overlap(crate::stored::Overlap::end_turns);
    }
    changer.apply_together(changes)?;
    if has_several_writes {
        // Each part's statement triggers are judged as it ends, so their WHEN may not read what the others change.
        writes.for_each(|write| changer.put_off(&write.table));
        changer.end_events()?;
    }
    match statement.piece {
        Piece::Early if carried.may_wait => carried.unsettled = changer.unsettled,
        _ => changer.keep_foreign_keys()?,
    }
    refusal.map_or(Ok(()), Err)?;
    if !plan.from_zero.is_empty() {
        rows = counted_from_zero(&rows, &plan.from_zero, &statement.result_formats);
    }
    let mut answer = Answer {
        columns: plan.columns.clone(),
        rows: rows.into(),
        reads_afresh: plan.reads_afresh,
        listed_rows: changer.listed.unwrap_or_default().into(),
        ..Answer::counted(plan.command, count)
    };
    if let Some(cutter) = cutter {
        cutter.finish(&mut answer);
    }
    Ok(answer)
}

/// These rows as a client gets them, in the text format.
pub fn answer_of(connection: &Connection, types: &[Type], rows: &[Row]) -> Result<Answer> {
    let (mut buffer, formats) = (Vec::new(), Formats::All(Format::Text));
    let mut output = Output::Client(types, &formats, &mut buffer);
    rows.iter().try_for_each(|row| output.push(connection, row))?;
    Ok(Answer { rows: buffer.into(), ..Answer::counted(crate::Command::Select, rows.len() as u64) })
}
