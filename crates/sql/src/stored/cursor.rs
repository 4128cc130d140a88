//! Cursors that stay within one call. Each holds all of its rows.

use syntax::plpgsql::{Motion, Place, Rows, Sql, Typing, Var};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::frame::Frame;
use crate::run::Collected;

impl Frame<'_> {
    pub(super) fn open(&mut self, cursor: Var, arguments: &[(Var, Sql)], query: &Rows) -> Result<()> {
        if self.cursors.contains_key(&cursor) {
            fail!(
                DUPLICATE_PORTAL,
                "cursor \"{}\" already in use",
                self.compiled.program.variables[cursor].name
            );
        }
        arguments.iter().try_for_each(|&(parameter, value)| self.set(parameter, self.evaluate(value)?))?;
        let outcome = self.query(query, Collected::all())?;
        if outcome.shape.is_none() {
            fail!(INVALID_CURSOR_DEFINITION, "cannot open this query as cursor");
        } else if outcome.prepared.as_ref().is_some_and(|it| it.plan.writes || it.plan.reads_afresh) {
            // PostgreSQL would work out each row only when it is fetched.
            return Err(SqlError::unsupported(
                "a cursor whose query writes or calls a VOLATILE function",
                "Use a FOR loop over the query.",
            ));
        }
        self.cursors.insert(cursor, (outcome, 0));
        Ok(())
    }

    fn not_open(&self, cursor: Var) -> SqlError {
        let own = &self.compiled.program.variables[cursor];
        match own.typing {
            Typing::Cursor(None) => {
                SqlError::new(SqlState::NULL_NOT_ALLOWED, format!("cursor variable \"{}\" is null", own.name))
            }
            _ => SqlError::new(SqlState::UNKNOWN_PORTAL, format!("cursor \"{}\" does not exist", own.name)),
        }
    }

    pub(super) fn close(&mut self, cursor: Var) -> Result<()> {
        self.cursors.remove(&cursor).map(drop).ok_or_else(|| self.not_open(cursor))
    }

    pub(super) fn fetch(&mut self, cursor: Var, motion: &Motion, places: &[Place]) -> Result<()> {
        self.row_count = self.advance(cursor, motion, places)?;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    /// Returns how many rows count as fetched.
    pub(super) fn advance(&mut self, cursor: Var, motion: &Motion, places: &[Place]) -> Result<u64> {
        let (outcome, at) = self.cursors.get(&cursor).ok_or_else(|| self.not_open(cursor))?;
        let (from, end) = (*at as i64, outcome.rows.len() as i64 + 1);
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
        let to = to.clamp(0, end);
        let row = usize::try_from(to - 1).ok().and_then(|at| outcome.rows.get(at));
        let row = row.map(|row| row.iter().map(Value::copy).collect::<Result<Vec<_>>>()).transpose()?;
        let passed = if counts_all { from.abs_diff(to).saturating_sub(1) } else { 0 };
        let (count, shape) = (passed + u64::from(row.is_some()), outcome.shape.clone());
        self.cursors.entry(cursor).and_modify(|(_, at)| *at = to as usize);
        shape.map_or(Ok(()), |shape| self.put_row(places, &shape, row)).map(|()| count)
    }
}
