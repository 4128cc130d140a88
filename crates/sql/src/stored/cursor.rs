//! Cursors. Each holds all of its rows. One that is still open when its statement ends goes to the session.
//!
//! In PostgreSQL a cursor has the privileges and policies of the role that opens it, but `current_user` is whoever fetches.
//! Where that may show, a SECURITY DEFINER function's cursor holds its rows twice: for its owner, and for the statement's sender.

use std::{collections::BTreeMap, sync::Arc};

use catalog::{Id, objects::Declared};
use serde::{Deserialize, Serialize};
use syntax::plpgsql::{Motion, Place, Rows, Sql, Typing, Var};
use values::{Result, SqlError, Type, Value, fail};

use super::{
    exception::may_catch,
    frame::{Frame, Outcome},
    nested,
};
use crate::{
    Answer, Column, Effects,
    rights::RoleKey,
    run::{self, Collected, Row},
    sqlite::Connection,
    steering::LeftOpen,
    variables::{Datum, Shape},
};

const UNNAMED: &str = "<unnamed portal";

#[derive(Default, Serialize, Deserialize)]
pub struct Cursors {
    open: BTreeMap<String, Cursor>,
    /// How many have been opened.
    pub count: u64,
    /// A function that takes or returns one has been called, so the client may learn the name of any.
    pub are_shared: bool,
    /// The tables that the queries of the FOR loops under way read.
    #[serde(skip)]
    pub looped_over: Vec<Id>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cursor {
    shape: Arc<Shape>,
    columns: Option<Arc<[Column]>>,
    rows: Arc<[Row]>,
    /// The row that it is on, counted from 1.
    at: i64,
    number: u64,
    /// A FOR loop is going through it.
    is_pinned: bool,
    /// No cursor of a function that lends rights outlasts a procedure's pause.
    #[serde(skip)]
    reader: Reader,
    /// If its query locks rows: its [watch](super::unfetched), and whether it may pass over those that have been changed.
    #[serde(skip)]
    locking: Option<(usize, bool)>,
    /// Those that it reads. After a COMMIT it has only its rows.
    #[serde(skip)]
    tables: Arc<[Id]>,
}

/// Whose rows a cursor has.
#[derive(Clone, Default)]
enum Reader {
    #[default]
    Anyone,
    Only(RoleKey),
    SenderOr(RoleKey),
    /// Nothing has been fetched, so the sender's may yet take the place of the opener's.
    Undecided {
        opener: RoleKey,
        senders: Result<Arc<[Row]>>,
    },
}

impl Cursor {
    fn pass_to(&mut self, reader: RoleKey, sender: RoleKey) -> Result<()> {
        match &self.reader {
            Reader::Anyone => return Ok(()),
            Reader::SenderOr(opener) if [*opener, sender].contains(&reader) => return Ok(()),
            Reader::Only(own) | Reader::Undecided { opener: own, .. } if *own == reader => {}
            Reader::Undecided { senders, .. } if reader == sender => self.rows = senders.clone()?,
            _ => {
                return Err(SqlError::unsupported(
                    "passing a cursor between these roles, when its rows depend on current_user,",
                    "Fetch all its rows in the function that opens it, or none.",
                ));
            }
        }
        self.reader = Reader::Only(reader);
        Ok(())
    }
}

impl Cursors {
    pub fn are_reading(&self, table: Id) -> bool {
        account::charge(self.open.len());
        self.looped_over.contains(&table) || self.open.values().any(|it| it.tables.contains(&table))
    }

    pub fn close_after(&mut self, count: u64) {
        account::charge(self.open.len());
        self.open.retain(|_, it| it.number <= count);
    }

    pub fn end_transaction(&mut self) {
        self.open.retain(|_, it| it.is_pinned);
    }

    pub fn leave_to_session(self, connection: &Connection) -> Result<Vec<LeftOpen>> {
        let left = |(name, mut cursor): (String, Cursor)| {
            let sender = connection.context().actor.key();
            cursor.pass_to(sender, sender)?;
            let Cursor { shape, columns, rows, at, tables, .. } = cursor;
            let effects = Effects { tables: tables.to_vec(), ..Effects::default() }.boxed();
            let types = Vec::from_iter(shape.fields.iter().map(|field| field.1.ty));
            // A query that its session has run comes with no plan.
            let column = |(name, declared): &(String, Declared)| Column::new(name, declared.ty.oid(), -1);
            let columns = columns.or_else(|| Some(shape.fields.iter().map(column).collect()));
            Ok(LeftOpen {
                name,
                rows: Answer { columns, effects, ..run::answer_of(connection, &types, &rows)? },
                position: at,
            })
        };
        self.open
            .into_iter()
            .filter(|(name, _)| self.are_shared || !name.starts_with(UNNAMED))
            .map(left)
            .collect()
    }
}

impl Frame<'_> {
    pub(super) fn open(
        &mut self,
        cursor: Var,
        arguments: &[(Var, Sql)],
        query: &Rows,
        is_pinned: bool,
    ) -> Result<()> {
        let mut context = self.connection.context();
        let running = context.running();
        running.cursors.count += 1;
        let number = running.cursors.count;
        let name = match (&self.data[cursor], &self.compiled.program.variables[cursor]) {
            (Datum::Scalar(_, Value::Text(name)), _) => name.clone(),
            (_, own) if own.is_constant => {
                fail!(ERROR_IN_ASSIGNMENT, "variable \"{}\" is declared CONSTANT", own.name)
            }
            // Only the session knows how many its other statements have opened.
            _ => format!("{UNNAMED} {}>", (running.caller.seed >> 16) + number),
        };
        if running.cursors.open.contains_key(&name) || context.has_cursor(&name) {
            fail!(DUPLICATE_PORTAL, "cursor \"{name}\" already in use");
        }
        drop(context);
        arguments.iter().try_for_each(|&(parameter, value)| self.set(parameter, self.evaluate(value)?))?;
        let watch = self.connection.context().running().overlap.watch_query();
        let outcome = self.watched_query(query, Collected::all(), watch)?;
        let locking =
            outcome.prepared.as_ref().filter(|it| it.plan.locks_rows).map(|it| (watch, it.may_lose_rows));
        let Some(shape) = outcome.shape.clone() else {
            fail!(INVALID_CURSOR_DEFINITION, "cannot open this query as cursor")
        };
        if outcome.prepared.as_ref().is_some_and(|it| it.plan.writes || it.plan.reads_afresh) {
            // PostgreSQL would work out each row only when it is fetched.
            return Err(SqlError::unsupported(
                "a cursor whose query writes or calls a VOLATILE function",
                "Use a FOR loop over the query.",
            ));
        }
        let reader = if is_pinned { Reader::Anyone } else { self.reader_of(&outcome)? };
        let tables =
            outcome.prepared.as_ref().map(|it| it.plan.tables_kept_open()).unwrap_or_default().into();
        let columns = outcome.prepared.and_then(|it| it.plan.columns.clone());
        self.data[cursor] = Datum::of(Type::Text, &*name);
        let opened = Cursor {
            shape,
            columns,
            rows: outcome.rows.into(),
            at: 0,
            number,
            is_pinned,
            reader,
            locking,
            tables,
        };
        self.connection.context().running().cursors.open.insert(name, opened);
        Ok(())
    }

    fn reader_of(&self, opened: &Outcome) -> Result<Reader> {
        let connection = self.connection;
        let (opener, sender) = {
            let mut context = connection.context();
            (context.actor.key(), context.running().caller.actor())
        };
        let Some(prepared) = opened.prepared.as_ref().filter(|_| opened.depends_on_user) else {
            return Ok(Reader::Anyone);
        };
        if opener == sender.key() {
            return Ok(Reader::Only(opener));
        }
        let (mut rows, told) = (Collected::all(), connection.context().running().notices.len());
        let plan = (&prepared.plan, prepared.hash_of_text);
        let read = crate::permit::as_role(connection, sender, || {
            nested::run(connection, plan, &opened.arguments, &self.transitions, &mut rows)
        });
        connection.context().running().notices.truncate(told);
        let senders = match read {
            Ok(_) if rows.rows == opened.rows => return Ok(Reader::SenderOr(opener)),
            Ok(_) => Ok(rows.rows.into()),
            Err(error) if may_catch(connection, &error) => Err(error),
            Err(error) => return Err(error),
        };
        connection.context().running().is_raising = false;
        Ok(Reader::Undecided { opener, senders })
    }

    fn cursor(&self, cursor: Var) -> Result<(String, Cursor)> {
        let (own, mut context) = (&self.compiled.program.variables[cursor], self.connection.context());
        let (Datum::Scalar(_, Value::Text(name)), all) = (&self.data[cursor], &context.running().cursors)
        else {
            fail!(NULL_NOT_ALLOWED, "cursor variable \"{}\" is null", own.name);
        };
        match all.open.get(name) {
            Some(found) => Ok((name.clone(), found.clone())),
            None if all.count == 0 && matches!(own.typing, Typing::Cursor(None)) => {
                Err(SqlError::unsupported(
                    "using an earlier statement's cursor in stored code",
                    "Send FETCH from the client.",
                ))
            }
            None => fail!(UNKNOWN_PORTAL, "cursor \"{name}\" does not exist"),
        }
    }

    pub(super) fn close(&mut self, cursor: Var) -> Result<()> {
        let ((name, found), mut context) = (self.cursor(cursor)?, self.connection.context());
        context.running().cursors.open.remove(&name);
        if let Some((watch, _)) = found.locking {
            context.running().overlap.unfetched.0.remove(&watch);
        }
        Ok(())
    }

    pub(super) fn fetch(&mut self, cursor: Var, motion: &Motion, places: &[Place]) -> Result<()> {
        self.row_count = self.advance(cursor, motion, places)?;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    /// Returns how many rows count as fetched.
    pub(super) fn advance(&mut self, cursor: Var, motion: &Motion, places: &[Place]) -> Result<u64> {
        let (name, mut found) = self.cursor(cursor)?;
        if !matches!(found.reader, Reader::Anyone) {
            let context = &mut *self.connection.context();
            found.pass_to(context.actor.key(), context.running().caller.actor().key())?;
            context.running().cursors.open.insert(name.clone(), found.clone());
        }
        let Cursor { shape, rows, at: from, locking, .. } = found;
        let end = rows.len() as i64 + 1;
        let number = |sql| match self.value(sql, Type::Int4)? {
            Value::Int(number) => Ok(number),
            _ => fail!(NULL_NOT_ALLOWED, "relative or absolute cursor position is null"),
        };
        let absolute = |number: i64| if number < 0 { end + number } else { number };
        let (to, counts_all) = match *motion {
            Motion::By(steps) => (from + steps, false),
            Motion::To(number) => (absolute(number), false),
            Motion::ByValue(sql, sign, counts_all) => (from + sign * number(sql)?, counts_all),
            Motion::ToValue(sql) => (absolute(number(sql)?), false),
            Motion::All(sign) => (sign * end, true),
        };
        if to <= from && from > 0 && self.compiled.program.forward_only.contains(&cursor) {
            fail!(WRONG_OBJECT_STATE, "cursor can only scan forward");
        }
        let mut to = to.clamp(0, end);
        if let Some((watch, may_lose_rows)) = locking {
            let mut context = self.connection.context();
            let overlap = &context.running().overlap;
            if may_lose_rows && to == from + 1 && !counts_all {
                while overlap.has_lost(watch, to as usize - 1) {
                    to += 1;
                }
            } else if (from..to).any(|row| overlap.has_lost(watch, row as usize)) {
                return Err(super::unfetched::lost_row());
            }
        }
        let row = usize::try_from(to - 1).ok().and_then(|at| rows.get(at));
        let row = row.map(|row| row.iter().map(Value::copy).collect::<Result<Vec<_>>>()).transpose()?;
        let passed = if counts_all { from.abs_diff(to).saturating_sub(1) } else { 0 };
        let count = passed + u64::from(row.is_some());
        self.connection.context().running().cursors.open.entry(name).and_modify(|it| it.at = to);
        self.put_row(places, &shape, row).map(|()| count)
    }
}
