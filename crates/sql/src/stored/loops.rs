//! LOOP, WHILE, FOR and FOREACH. A query's rows are all read before the body first runs, so that may change its tables.
//! The VOLATILE calls in its select list are made only when PostgreSQL would fetch their rows, and any others are [watched](super::unfetched).

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};
use syntax::plpgsql::{Cycle, Motion, Place, Rows, Sql, Statement};
use values::{Result, Type, Value, fail};

use super::{
    assign::conform,
    frame::{Frame, Outcome},
    interpret::Flow,
    nested,
    pause::Turn,
    prepare::Prepared,
    unfetched::{self, SETTINGS},
};
use crate::{
    Command,
    locks::Loop,
    objects::Declared,
    run::{Collected, Row},
    steering::Setting,
    variables::{Datum, Shape},
};

/// What a loop has yet to go through.
#[derive(Serialize, Deserialize)]
pub enum Course {
    /// Its condition or its cursor says.
    Open,
    Numbers {
        next: i64,
        last: i64,
        step: i64,
    },
    Rows {
        shape: Arc<Shape>,
        rows: VecDeque<Row>,
        is_of_write: bool,
        /// A pause finishes them all.
        #[serde(skip)]
        rest: Option<Box<Unfinished>>,
    },
    Elements(Declared, VecDeque<Value>),
}

/// The rows that PostgreSQL has yet to fetch.
pub struct Unfinished {
    query: Arc<Prepared>,
    /// The query's arguments, if its rows lack their late outputs.
    arguments: Option<Row>,
    rows: VecDeque<Row>,
    /// How many there were.
    count: usize,
    watch: usize,
    /// As the last fetch left them.
    settings: Vec<Setting>,
}

/// How many rows PostgreSQL fetches at a time, unless the code may commit.
const FIRST_BATCH: usize = 10;
const LATER_BATCH: usize = 50;

impl<'a> Frame<'a> {
    #[inline(never)]
    pub(super) fn repeat(
        &mut self,
        label: Option<&str>,
        cycle: &'a Cycle,
        body: &'a [Statement],
    ) -> Result<Flow<'a>> {
        let mut watch = None;
        let outer = self.connection.context().running().cursors.looped_over.len();
        let flow = self.go_round(label, cycle, body, &mut watch);
        self.connection.context().running().cursors.looped_over.truncate(outer);
        let watch = watch.and_then(|it| self.connection.context().running().overlap.unfetched.0.remove(&it));
        flow.and_then(|flow| watch.map_or(Ok(()), |it| it.check_nothing_is_left()).map(|()| flow))
    }

    fn go_round(
        &mut self,
        label: Option<&str>,
        cycle: &'a Cycle,
        body: &'a [Statement],
        watch: &mut Option<usize>,
    ) -> Result<Flow<'a>> {
        let (place, mut has_run, mut claiming) = (self.place, false, None);
        let mut course = if let Some(Turn::Loop(course)) = self.retrace() {
            course
        } else {
            self.set_out(cycle, &mut claiming, watch)?
        };
        let flow = loop {
            self.place = place;
            self.fetch_batch(&mut course, LATER_BATCH)?;
            if let (Some(claiming), Course::Rows { rows, .. }) = (&claiming, &course) {
                self.connection.context().locks.turn(claiming, rows.front().map(|row| &row[..]));
            }
            if !self.is_retracing() && !self.next_turn(cycle, &mut course)? {
                break Flow::On;
            }
            has_run = true;
            let flow = self.statements(body);
            claiming.iter().for_each(|claiming| self.connection.context().locks.turn(claiming, None));
            match flow? {
                Flow::On => {}
                Flow::Continue(target) if target.is_none() || target == label => {}
                Flow::Exit(target) if target.is_none() || target == label => break Flow::On,
                Flow::Pause(_) if matches!(course, Course::Rows { is_of_write: true, .. }) => {
                    fail!(
                        WRONG_OBJECT_STATE,
                        "cannot perform transaction commands inside a cursor loop that is not read-only"
                    )
                }
                pause @ Flow::Pause(_) => {
                    self.fetch_more(&mut course, usize::MAX)?;
                    return Ok(self.leave(pause, || Turn::Loop(course)));
                }
                further => break further,
            }
        };
        if let Cycle::Cursor { cursor, .. } = cycle {
            self.close(*cursor)?;
        }
        if !matches!(cycle, Cycle::While(_)) {
            self.set_found(has_run);
        }
        Ok(flow)
    }

    fn fetch_batch(&self, course: &mut Course, count: usize) -> Result<()> {
        match course {
            Course::Rows { rows, .. } if rows.is_empty() => {
                self.fetch_more(course, if self.is_atomic { count } else { 1 })
            }
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn fetch_more(&self, course: &mut Course, count: usize) -> Result<()> {
        let Course::Rows { rows, rest: Some(rest), .. } = course else { return Ok(()) };
        self.drop_lost_rows(rest, count)?;
        let (plan, before) = (&rest.query.plan, rows.len());
        if self.connection.context().running().settings != rest.settings {
            self.connection.context().affect(SETTINGS)?;
        }
        match &rest.arguments {
            Some(arguments) => {
                rows.extend(nested::fetch(self.connection, plan, arguments, &mut rest.rows, count)?)
            }
            None => rows.extend(rest.rows.drain(..count.min(rest.rows.len()))),
        }
        let end = if rows.len() - before < count { usize::MAX } else { rest.count - rest.rows.len() };
        let mut context = self.connection.context();
        rest.settings.clone_from(&context.running().settings);
        let due =
            context.running().overlap.unfetched.0.get_mut(&rest.watch).map(|it| it.fetch(end)).transpose()?;
        drop(context);
        due.filter(|it| !it.is_empty()).map_or(Ok(()), |calls| nested::repeat(self.connection, plan, calls))
    }

    /// Among the next `count`, FOR UPDATE passes over those that have been changed since the query began.
    fn drop_lost_rows(&self, rest: &mut Unfinished, count: usize) -> Result<()> {
        let mut context = self.connection.context();
        let (overlap, mut at) = (&context.running().overlap, 0);
        while at < count.min(rest.rows.len()) {
            if !overlap.has_lost(rest.watch, rest.count - rest.rows.len() + at) {
                at += 1;
            } else if rest.query.may_lose_rows {
                rest.rows.remove(at);
            } else {
                return Err(unfetched::lost_row());
            }
        }
        Ok(())
    }

    /// Runs the query of a loop or a cursor under this watch, which it ends unless that has something to watch for.
    pub(super) fn watched_query(&self, query: &Rows, wanted: Collected, watch: usize) -> Result<Outcome> {
        let settings = self.connection.context().running().settings.clone();
        let outcome = self.query(query, wanted);
        let mut context = self.connection.context();
        let (running, mut is_needed) = (context.running(), false);
        let is_set = running.settings != settings;
        // A query that writes runs to its end first in PostgreSQL too.
        if let Ok(Outcome { prepared: Some(prepared), rows, .. }) = &outcome
            && let Some(own) =
                running.overlap.unfetched.0.get_mut(&watch).filter(|_| !prepared.plan.changes_rows())
        {
            let sites = prepared.plan.calls_ahead().then_some(prepared.plan.call_sites);
            is_needed = own.end_query(rows.len(), sites, is_set && prepared.plan.is_volatile);
        }
        if !is_needed {
            running.overlap.unfetched.0.remove(&watch);
        }
        outcome
    }

    /// If the loop over this query may be there to claim its rows, a replay must know which of them are new.
    fn begin_claiming(&self, query: &Prepared, arguments: &[Value]) -> Option<Box<Loop>> {
        let mentions = |word: &str| {
            let mut windows =
                self.compiled.program.fragments.iter().flat_map(|it| it.text.as_bytes().windows(word.len()));
            windows.any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
        };
        let locks = &mut self.connection.context().locks;
        let may_claim = || mentions("pg_try_advisory_xact") || mentions("locked");
        if !locks.is_step() || !self.compiled.may_claim.get_or_init(may_claim) {
            return None;
        }
        locks.begin_loop(&query.plan, query.hash_of_text, arguments).map(Box::new)
    }

    #[inline(never)]
    fn set_out(
        &mut self,
        cycle: &Cycle,
        claiming: &mut Option<Box<Loop>>,
        watch: &mut Option<usize>,
    ) -> Result<Course> {
        Ok(match cycle {
            Cycle::While(_) => Course::Open,
            &Cycle::Count { variable: _, is_reversed, from, to, step } => {
                let (next, last) = (self.bound(from, "lower bound")?, self.bound(to, "upper bound")?);
                let step = step.map_or(Ok(1), |step| self.bound(step, "BY value"))?;
                if step <= 0 {
                    fail!(INVALID_PARAMETER, "BY value of FOR loop must be greater than zero");
                }
                Course::Numbers { next, last, step: if is_reversed { -step } else { step } }
            }
            Cycle::Rows(places, query) => {
                let watch = *watch.insert(self.connection.context().running().overlap.watch_query());
                let mut outcome = self.watched_query(query, Collected::for_loop(), watch)?;
                *claiming =
                    outcome.prepared.as_ref().and_then(|it| self.begin_claiming(it, &outcome.arguments));
                let Some(shape) = outcome.shape else {
                    fail!(INVALID_CURSOR_DEFINITION, "cannot open this query as cursor")
                };
                let tables = outcome.prepared.iter().flat_map(|it| it.plan.tables_kept_open());
                self.connection.context().running().cursors.looped_over.extend(tables);
                let is_of_write =
                    outcome.prepared.as_ref().is_some_and(|it| it.plan.command != Command::Select);
                let mut context = self.connection.context();
                let is_watched = context.running().overlap.unfetched.0.contains_key(&watch);
                let rest = outcome.prepared.filter(|_| outcome.are_unfinished || is_watched).map(|query| {
                    let rows = VecDeque::from(std::mem::take(&mut outcome.rows));
                    let arguments = outcome.are_unfinished.then_some(outcome.arguments);
                    let settings = context.running().settings.clone();
                    Box::new(Unfinished { query, arguments, count: rows.len(), rows, watch, settings })
                });
                drop(context);
                let mut course = Course::Rows { shape, rows: outcome.rows.into(), is_of_write, rest };
                self.fetch_batch(&mut course, FIRST_BATCH)?;
                if let Course::Rows { shape, rows, .. } = &course
                    && rows.is_empty()
                {
                    self.put_row(places, shape, None)?;
                }
                course
            }
            Cycle::Cursor { row: _, cursor, arguments, query } => {
                self.open(*cursor, arguments, query, true).map(|()| Course::Open)?
            }
            Cycle::Elements(places, array) => match (self.evaluate(*array)?, &places[..]) {
                (null, _) if null.is_null() => fail!(NULL_NOT_ALLOWED, "FOREACH expression must not be null"),
                (_, [Place(target, None)]) if matches!(self.data[*target], Datum::Scalar(own, _) if own.ty.is_array()) =>
                {
                    fail!(DATATYPE_MISMATCH, "FOREACH loop variable must not be of an array type")
                }
                (Datum::Scalar(whole, Value::Array(items)), _)
                    if let Some(ty) = whole.ty.element()
                        && (places.len() == 1 || ty.holds_composites() || ty.holds_records()) =>
                {
                    Course::Elements(Declared { ty, domain: None, ..whole }, items.into())
                }
                _ => {
                    fail!(DATATYPE_MISMATCH, "FOREACH expression must yield an array that fits its variables")
                }
            },
        })
    }

    /// Readies the variables for another turn, if there is one.
    #[inline(never)]
    fn next_turn(&mut self, cycle: &Cycle, course: &mut Course) -> Result<bool> {
        match (cycle, course) {
            (Cycle::While(condition), _) => return condition.map_or(Ok(true), |it| self.holds(it)),
            (Cycle::Cursor { row, cursor, .. }, _) => {
                return Ok(self.advance(*cursor, &Motion::By(1), &[Place(*row, None)])? > 0);
            }
            (Cycle::Count { variable, .. }, Course::Numbers { next, last, step })
                if (*last - *next) * step.signum() >= 0 =>
            {
                self.data[*variable] = Datum::of(Type::Int4, *next);
                *next += *step;
            }
            (Cycle::Rows(places, _), Course::Rows { shape, rows, .. }) if !rows.is_empty() => {
                self.put_row(places, shape, rows.pop_front())?
            }
            (Cycle::Elements(places, _), Course::Elements(element, items)) if !items.is_empty() => {
                self.put_item(places, Datum::Scalar(*element, items.pop_front().unwrap_or_default()))?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn put_item(&mut self, places: &[Place], item: Datum) -> Result<()> {
        if let [only] = places {
            return self.put(only, item);
        }
        match conform(self.connection, item, &Datum::Row(None, None))? {
            Datum::Row(Some(shape), row) => self.put_row(places, &shape, row),
            null => places.iter().try_for_each(|place| self.put(place, null.clone())),
        }
    }

    fn bound(&self, sql: Sql, what: &str) -> Result<i64> {
        let Value::Int(number) = self.value(sql, Type::Int4)? else {
            fail!(NULL_NOT_ALLOWED, "{what} of FOR loop cannot be null")
        };
        Ok(number)
    }
}
