//! LOOP, WHILE, FOR and FOREACH. A query's rows are all read before the body first runs, so that may change its tables.

use syntax::plpgsql::{Cycle, Motion, Place, Sql, Statement};
use values::{Result, Type, Value, fail};

use super::{assign::conform, frame::Frame, interpret::Flow};
use crate::{objects::Declared, run::Collected, variables::Datum};

impl<'a> Frame<'a> {
    #[inline(never)]
    pub(super) fn repeat(
        &mut self,
        label: Option<&str>,
        cycle: &'a Cycle,
        body: &'a [Statement],
    ) -> Result<Flow<'a>> {
        // `next` readies the variables for another turn, if there is one.
        let turns = |frame: &mut Self, next: &mut dyn FnMut(&mut Self) -> Result<bool>| {
            let (place, mut has_run) = (frame.place, false);
            let flow = loop {
                frame.place = place;
                if !next(frame)? {
                    break Flow::On;
                }
                has_run = true;
                match frame.statements(body)? {
                    Flow::On => {}
                    Flow::Continue(target) if target.is_none() || target == label => {}
                    Flow::Exit(target) if target.is_none() || target == label => break Flow::On,
                    further => break further,
                }
            };
            if !matches!(cycle, Cycle::While(_)) {
                frame.set_found(has_run);
            }
            Ok(flow)
        };
        match cycle {
            Cycle::While(condition) => {
                turns(self, &mut |frame| condition.map_or(Ok(true), |it| frame.holds(it)))
            }
            &Cycle::Count { variable, is_reversed, from, to, step } => {
                let (from, to) = (self.bound(from, "lower bound")?, self.bound(to, "upper bound")?);
                let step = step.map_or(Ok(1), |step| self.bound(step, "BY value"))?;
                if step <= 0 {
                    fail!(INVALID_PARAMETER, "BY value of FOR loop must be greater than zero");
                }
                let sign = if is_reversed { -1 } else { 1 };
                let mut numbers = (sign * from..=sign * to).step_by(step as usize);
                turns(self, &mut |frame| {
                    Ok(numbers
                        .next()
                        .map(|it| frame.data[variable] = Datum::of(Type::Int4, sign * it))
                        .is_some())
                })
            }
            Cycle::Rows(places, query) => {
                let outcome = self.query(query, Collected::all())?;
                let Some(shape) = outcome.shape else {
                    fail!(INVALID_CURSOR_DEFINITION, "cannot open this query as cursor")
                };
                if outcome.rows.is_empty() {
                    self.put_row(places, &shape, None)?;
                }
                let mut rows = outcome.rows.into_iter();
                turns(self, &mut |frame| {
                    rows.next()
                        .map_or(Ok(false), |row| frame.put_row(places, &shape, Some(row)).map(|()| true))
                })
            }
            Cycle::Cursor { row, cursor, arguments, query } => {
                self.open(*cursor, arguments, query)?;
                let flow = turns(self, &mut |frame| {
                    Ok(frame.advance(*cursor, &Motion::By(1), &[Place(*row, None)])? > 0)
                });
                self.cursors.remove(cursor);
                flow
            }
            Cycle::Elements(places, array) => {
                let (element, mut items) = match (self.evaluate(*array)?, &places[..]) {
                    (null, _) if null.is_null() => {
                        fail!(NULL_NOT_ALLOWED, "FOREACH expression must not be null")
                    }
                    (_, [Place(target, None)]) if matches!(self.data[*target], Datum::Scalar(own, _) if own.ty.is_array()) =>
                    {
                        fail!(DATATYPE_MISMATCH, "FOREACH loop variable must not be of an array type")
                    }
                    (Datum::Scalar(whole, Value::Array(items)), _)
                        if let Some(ty) = whole.ty.element()
                            && (places.len() == 1 || ty.holds_composites() || ty.holds_records()) =>
                    {
                        (Declared { ty, domain: None, ..whole }, items.into_iter())
                    }
                    _ => fail!(
                        DATATYPE_MISMATCH,
                        "FOREACH expression must yield an array that fits its variables"
                    ),
                };
                turns(self, &mut |frame| {
                    let Some(item) = items.next().map(|it| Datum::Scalar(element, it)) else {
                        return Ok(false);
                    };
                    if let [only] = &places[..] {
                        return frame.put(only, item).map(|()| true);
                    }
                    match conform(frame.connection, item, &Datum::Row(None, None))? {
                        Datum::Row(Some(shape), row) => frame.put_row(places, &shape, row)?,
                        null => places.iter().try_for_each(|place| frame.put(place, null.clone()))?,
                    }
                    Ok(true)
                })
            }
        }
    }

    fn bound(&self, sql: Sql, what: &str) -> Result<i64> {
        let Value::Int(number) = self.value(sql, Type::Int4)? else {
            fail!(NULL_NOT_ALLOWED, "{what} of FOR loop cannot be null")
        };
        Ok(number)
    }
}
