//! Sequences. As in PostgreSQL, `nextval` and `setval` are never rolled back, so that no value is given twice.
//!
//! A counter is a row in the database, and rows *are* rolled back. Three things make up for that:
//!
//! - A run reports each counter that it moved as [`Drawn`]. Whoever discards the run's other changes,
//!   after an error or a rollback, writes these back.
//! - An interactive transaction runs on a private version, so it uses a counter that others can see
//!   only through [`grants`]. One that it made or restarted itself, it simply moves.
//! - A reservation that has not settled may be lost, and the counter would then go back. So each also
//!   notes a *ceiling*, some way ahead, with the [era](crate::RunOptions::era). Whoever draws in another
//!   era first skips to the ceiling. Values under a ceiling that has settled can thus be granted at
//!   once, and yet follow each other without gaps for as long as the era lasts.
//!
//! Creating, restarting or redefining a sequence begins a new *life* of its counter. That is rolled back,
//! as in PostgreSQL, together with whatever was drawn in that life.

mod afresh;
mod current;
mod grants;
mod nested;
pub mod readings;
pub mod uses;

use std::collections::{BTreeMap, BTreeSet};

pub use afresh::LeftAt;
pub use current::{CurrentValues, Hearing, currval};
pub(crate) use grants::Grants;
pub use grants::Shortage;
use grants::{Lack, Want};
use serde::{Deserialize, Serialize};
use values::{Result, Value, fail};

use crate::{
    Answer, Arguments, Command, Effect, Statement,
    catalog::{Id, Sequence},
    rights::Allowed,
    sqlite::{Connection, context::Context, failure, layout::SEQUENCES},
};

/// How many values a ceiling is ahead. A sequence that gives more in a bucket round trip waits for the bucket.
const HEADROOM: i64 = 256;

/// A statement of our own that calls one of the functions below.
fn call(template: &str, numbers: &[i64]) -> Statement {
    let mut arguments = Arguments::default();
    numbers.iter().for_each(|number| arguments.push_number(&number.to_string()));
    Statement::new(template.into(), arguments, Effect::Write)
}

/// Where a statement left a counter, even if it then failed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Drawn {
    /// The statement's index in its run.
    pub statement: usize,
    /// Names the counter. Its sequence's id would not: a replay may create it under another.
    pub life: i64,
    last: i64,
    called: bool,
}

impl Drawn {
    /// The last word on each counter.
    pub fn latest<'a>(all: impl IntoIterator<Item = &'a Self>) -> impl Iterator<Item = Self> {
        let mut latest = BTreeMap::new();
        all.into_iter().for_each(|drawn| _ = latest.insert(drawn.life, *drawn));
        latest.into_values()
    }

    /// A statement that puts the counter back here, unless that life is over.
    pub fn restoration(&self) -> Statement {
        let numbers = [self.life, self.last, self.called.into()];
        call("SELECT WHERE bucketbound_set($1, $2, $3) IS NULL", &numbers)
    }

    /// What every restoration answers.
    pub fn restored() -> Answer {
        Answer { columns: Some([].into()), ..Answer::counted(Command::Select, 0) }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Counter {
    sequence: Id,
    last: i64,
    /// Whether `last` has been given out.
    called: bool,
    /// A random number, new with each life.
    life: i64,
    /// The interactive transaction in which this life began, if it did in one.
    made_in: Option<i64>,
    ceiling: Option<Ceiling>,
}

/// Replaces a ceiling's era once a transaction has used a value that was granted under it and then lost.
const OUTRUN: u64 = u64::MAX;

/// Values up to this one may have been granted in this era. It is the row under its sequence's negated id.
#[derive(Clone, Copy, PartialEq)]
struct Ceiling {
    value: i64,
    era: u64,
    /// A random number that stays while the counter only rises. A ceiling says nothing of another series.
    series: i64,
}

impl Counter {
    /// Skips what may have been granted in an earlier era.
    fn enter_era(&mut self, era: u64) {
        if let Some(stale) = self.ceiling.take_if(|ceiling| ceiling.era != era) {
            self.last = self.last.max(stale.value);
        }
    }

    fn set(&mut self, last: i64, called: bool, era: u64) {
        self.ceiling.take_if(|ceiling| ceiling.era != era || !called || last < self.last);
        (self.last, self.called) = (last, called);
    }

    /// Takes up to `wanted` values in a row, and returns the first and how many.
    fn advance(&mut self, sequence: &Sequence, wanted: u32, era: u64) -> Result<(i64, u32)> {
        let Sequence { name, increment, min, max, .. } = sequence;
        self.enter_era(era);
        let (from, to) = if *increment > 0 { (*min, *max) } else { (*max, *min) };
        let next = if self.called { self.last.checked_add(*increment) } else { Some(self.last) };
        let first = match next.filter(|next| (min..=max).contains(&next)) {
            Some(next) => next,
            None if sequence.cycle => from,
            None => {
                let end = if *increment > 0 { "maximum" } else { "minimum" };
                fail!(SEQUENCE_EXHAUSTED, "nextval: reached {end} value of sequence \"{name}\" ({to})")
            }
        };
        let more = (to.abs_diff(first) / increment.unsigned_abs()).min(u64::from(wanted.max(1) - 1));
        (self.last, self.called) = (first.wrapping_add(increment.wrapping_mul(more as i64)), true);
        Ok((first, more as u32 + 1))
    }

    /// Only for a plain, ascending sequence with so much room that it can afford to skip.
    fn raise_ceiling(&mut self, sequence: &Sequence, era: u64, series: i64) {
        let room = sequence.max.abs_diff(self.last) / sequence.increment.unsigned_abs();
        if sequence.increment > 0 && !sequence.cycle && room > (HEADROOM * HEADROOM) as u64 {
            let value = self.last + sequence.increment * HEADROOM;
            let ceiling = self.ceiling.get_or_insert(Ceiling { value, era, series });
            ceiling.value = ceiling.value.max(value);
        }
    }

    /// `before` is the counter as it is stored, if that is known.
    fn store(&self, connection: &Connection, before: Option<&Self>) -> Result<()> {
        static SQL: account::Lazy<String> =
            account::Lazy::new(|| format!("REPLACE INTO {SEQUENCES} VALUES (?, ?, ?, ?, ?)"));
        connection.context().counters.moved.push(*self);
        let negated = -i64::from(self.sequence);
        connection.execute(&SQL, (self.sequence, self.last, self.called, self.life, self.made_in))?;
        match self.ceiling {
            _ if before.is_some_and(|before| before.ceiling == self.ceiling) => Ok(()),
            Some(Ceiling { value, era, series }) => {
                connection.execute(&SQL, (negated, value, true, series, era as i64))
            }
            None => connection.execute(&format!("DELETE FROM {SEQUENCES} WHERE id = ?"), [negated]),
        }
    }
}

/// The counters that one statement has at hand. They are read before SQLite runs anything that may
/// draw, and written back afterwards, because a callback cannot use its own connection.
#[derive(Default)]
pub struct Counters {
    /// Each as it is now, and as it is stored.
    loaded: Vec<(Counter, Counter)>,
    /// Those that the statement has written back.
    moved: Vec<Counter>,
    pub era: u64,
    pub is_past: bool,
    /// The sequences from which the statement has used a value whose reservation was lost.
    outrun: BTreeSet<Id>,
    /// The statement's own random number.
    stamp: i64,
    grants: Option<Grants>,
    lack: Lack,
    /// For the statement's answer.
    pub drew: Option<CurrentValues>,
    pub read: Option<Box<readings::Positions>>,
    /// Whether the statement has read any sequence as a table.
    pub has_been_read: bool,
    /// The sequences whose `currval` it has asked for, and `None` for `lastval`.
    asked: BTreeSet<Option<Id>>,
}

impl Counters {
    pub fn begin(&mut self, statement: &Statement) {
        self.stamp = statement.seed as i64 ^ statement.now;
        self.grants = statement.grants.as_deref().cloned();
        (self.drew, self.read, self.has_been_read) = (None, None, false);
        self.asked.clear();
        self.outrun.clear();
    }

    /// Ends the statement at this index, whether or not it failed, and notes what it drew. If the run has to
    /// stop for a shortage, returns that with the index of its first statement.
    pub fn end(
        &mut self,
        statement: usize,
        ends_run: bool,
        drawn: &mut Vec<Drawn>,
    ) -> Option<(usize, Shortage)> {
        let unstored = self.loaded.drain(..).filter(|(counter, stored)| counter != stored);
        let moved = self.moved.drain(..).chain(unstored.map(|(counter, _)| counter));
        drawn.extend(moved.map(|Counter { life, last, called, .. }| Drawn { statement, life, last, called }));
        self.lack.end_statement(statement, ends_run)
    }

    /// Begins a new life of a counter, in which `next` is the first value.
    pub fn restart(connection: &Connection, sequence: Id, next: i64) -> Result<()> {
        let (life, made_in) = {
            let counters = &mut connection.context().counters;
            counters.loaded.retain(|(counter, _)| counter.sequence != sequence);
            (counters.new_life(), counters.transaction())
        };
        Counter { sequence, last: next, called: false, life, made_in, ceiling: None }.store(connection, None)
    }

    /// Begins a new life of a counter where the old one stands, because the sequence now counts another way.
    pub fn redefine(connection: &Connection, sequence: Id) -> Result<()> {
        Self::load(connection, Some(sequence))?;
        connection.context().counters.renew(sequence);
        Self::store(connection)
    }

    /// For a copy of the database. No grant is good for it, and it skips whatever a lost reservation gave out.
    pub fn renew_all(connection: &Connection, statement: &Statement) -> Result<()> {
        connection.context().counters.begin(statement);
        Self::load(connection, None)?;
        let sequences = Vec::from_iter(connection.context().counters.loaded.iter().map(|it| it.0.sequence));
        sequences.into_iter().for_each(|sequence| connection.context().counters.renew(sequence));
        Self::store(connection)
    }

    fn renew(&mut self, sequence: Id) {
        let mut counter = *self.get(sequence);
        counter.enter_era(self.era);
        match self.grants_for(&counter).map(|grants| grants.position(&counter)) {
            Some(Some(position)) => (counter.last, counter.called) = position,
            Some(None) => _ = self.lack.note(&counter, Want::Position((counter.last, counter.called))),
            None => {}
        }
        // A replay may find the counter further on. What was drawn from here must not be restored there.
        (counter.life, counter.made_in, counter.ceiling) =
            (self.new_life() ^ counter.last, self.transaction(), None);
        *self.get(sequence) = counter;
    }

    /// Reads one sequence's counter, or all.
    pub fn load(connection: &Connection, only: Option<Id>) -> Result<()> {
        let has = |counters: &Self, id| counters.loaded.iter().any(|(counter, _)| counter.sequence == id);
        if only.is_some_and(|id| has(&connection.context().counters, id)) {
            return Ok(());
        }
        static SQL: account::Lazy<String> = account::Lazy::new(|| {
            format!(
                "SELECT own.*, ceiling.last, ceiling.life, ceiling.made_in FROM {SEQUENCES} own
                 LEFT JOIN {SEQUENCES} ceiling ON ceiling.id = -own.id WHERE own.id BETWEEN ? AND ?"
            )
        });
        let mut select = connection.prepare(&SQL)?;
        let read = |row: &rusqlite::Row| {
            let ceiling = match row.get(5)? {
                Some(value) => {
                    Some(Ceiling { value, series: row.get(6)?, era: row.get::<_, i64>(7)? as u64 })
                }
                None => None,
            };
            let (sequence, last, called) = (row.get(0)?, row.get(1)?, row.get(2)?);
            Ok(Counter { sequence, last, called, life: row.get(3)?, made_in: row.get(4)?, ceiling })
        };
        for counter in
            select.query_map((only.unwrap_or(0), only.unwrap_or(Id::MAX)), read).map_err(failure)?
        {
            let counter = counter.map_err(failure)?;
            let counters = &mut connection.context().counters;
            if !has(counters, counter.sequence) {
                counters.loaded.push((counter, counter));
            }
        }
        // A stand-in page would have hidden counters that are about to be drawn from.
        connection.stop_if_doomed()
    }

    pub fn store(connection: &Connection) -> Result<()> {
        let loaded = std::mem::take(&mut connection.context().counters.loaded);
        let mut changed = loaded.iter().filter(|(counter, stored)| counter != stored);
        changed.try_for_each(|(counter, stored)| counter.store(connection, Some(stored)))?;
        let outrun = std::mem::take(&mut connection.context().counters.outrun);
        outrun.into_iter().try_for_each(|id| {
            let mark = format!("UPDATE {SEQUENCES} SET made_in = ?1 WHERE id = -?2 AND made_in <> ?3");
            let era = connection.context().counters.era;
            connection.execute(&mark, (OUTRUN as i64, id, era as i64))
        })
    }

    /// Whether values up to a ceiling of this era may have been granted, though the counter does not show them.
    /// The past must not depend on the present era, so it goes by what its own version records.
    fn may_have_lost(&self, era: u64) -> bool {
        if self.is_past { era == OUTRUN } else { era != self.era }
    }

    fn get(&mut self, id: Id) -> &mut Counter {
        let found = self.loaded.iter_mut().find(|(counter, _)| counter.sequence == id);
        &mut found.expect("counters are loaded before anything draws from them").0
    }

    /// One statement may begin several.
    fn new_life(&mut self) -> i64 {
        self.stamp = self.stamp.wrapping_add(0x61c8_8646_80b5_83eb);
        self.stamp
    }

    fn transaction(&self) -> Option<i64> {
        self.grants.as_ref().map(|grants| grants.transaction as i64)
    }

    /// The statement's grants, if it may use this counter only through them.
    fn grants_for(&mut self, counter: &Counter) -> Option<&mut Grants> {
        let is_own = counter.made_in == self.transaction();
        self.grants.as_mut().filter(|_| !is_own)
    }
}

pub fn nextval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    context.check_sequence(arguments[0].int() as Id)?;
    uses::admit(context, arguments[0].int() as Id, Allowed::USAGE | Allowed::UPDATE)?;
    next_identity(context, arguments)
}

/// The same for an identity column, which takes no privilege on its sequence.
pub fn next_identity(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let id = arguments[0].int() as Id;
    let value = draw(context, id)?;
    current::note(context, id, value, true)?;
    Ok(value.into())
}

fn draw(context: &mut Context, id: Id) -> Result<i64> {
    let sequence = context.catalog.sequence(id)?;
    let counters = &mut context.counters;
    let (counter, era) = (*counters.get(sequence.id), counters.era);
    let has_run_out = counters.lack.has_run_out(&counter);
    if let Some(grants) = counters.grants_for(&counter) {
        let is_in_order = context.locks.before_draw();
        // The counter does not show a value whose reservation was lost, so such a one may be the later.
        let hides_values = counter.ceiling.is_some_and(|ceiling| ceiling.era == OUTRUN);
        let stands = grants
            .stand_at(counter.life, (counter.last, counter.called))
            .map(|stands| stands && !hides_values);
        if stands == Some(false) {
            return Ok(counters.get(sequence.id).advance(sequence, 1, era)?.0);
        }
        let too_early = if is_in_order { None } else { grants.unused_of(&counter).map(Want::Void) };
        if too_early.is_none()
            && let Some(value) = grants.draw(&counter).filter(|_| !has_run_out)
        {
            let is_passed = counter.last.cmp(&value) == sequence.increment.cmp(&0);
            if stands.is_none() {
                context.locks.note_grant(sequence, value, is_passed || hides_values);
            }
            counters.lack.note_granted(&counter, (value, true));
            if counter.ceiling.is_some_and(|ceiling| ceiling.era != era) && value > counter.last {
                counters.outrun.insert(id);
            }
            return Ok(value);
        }
        counters.lack.heed_locks(&counter, &mut context.locks);
        // The values that are made up from here on must not collide with those that were granted.
        if let Some((last, called)) = counters.lack.note(&counter, too_early.unwrap_or(Want::Values)) {
            counters.get(sequence.id).set(last, called, era);
        }
    }
    Ok(counters.get(sequence.id).advance(sequence, 1, era)?.0)
}

pub fn setval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    context.check_sequence(arguments[0].int() as Id)?;
    uses::admit(context, arguments[0].int() as Id, Allowed::UPDATE)?;
    let Sequence { id, name, min, max, .. } = context.catalog.sequence(arguments[0].int() as Id)?;
    let last = arguments[1].int();
    if !(min..=max).contains(&&last) {
        fail!(OUT_OF_RANGE, "setval: value {last} is out of bounds for sequence \"{name}\" ({min}..{max})");
    }
    let (id, called) = (*id, arguments.get(2).is_none_or(Value::bool));
    if called {
        current::note(context, id, last, false)?;
    }
    let counters = &mut context.counters;
    let (counter, era) = (*counters.get(id), counters.era);
    if let Some(grants) = counters.grants_for(&counter) {
        if grants.set(&counter) {
            counters.lack.note_granted(&counter, (last, called));
            return Ok(last.into());
        }
        counters.lack.heed_locks(&counter, &mut context.locks);
        counters.lack.note(&counter, Want::Setting((last, called)));
    }
    counters.get(id).set(last, called, era);
    Ok(last.into())
}

/// Takes values for a grant. Asked for none, it says where the counter stands.
pub fn reserve(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let (era, stamp) = (context.counters.era, context.counters.stamp);
    let sequence = context.catalog.sequence(arguments[0].int() as Id)?;
    let counter = context.counters.get(sequence.id);
    if counter.life != arguments[1].int() {
        return Ok(Value::Null);
    }
    if arguments[2].int() == 0 {
        counter.enter_era(era);
        return Ok(format!("{} 0 {} 0", counter.last, u8::from(counter.called)).into());
    }
    let (first, count) = counter.advance(sequence, u32::try_from(arguments[2].int()).unwrap_or(1), era)?;
    counter.raise_ceiling(sequence, era, stamp);
    let series = counter.ceiling.map_or(stamp, |ceiling| ceiling.series);
    Ok(format!("{first} {} {count} {series}", sequence.increment).into())
}

/// Sets a counter for a grant or a [restoration](Drawn::restoration), and says whether it was there.
pub fn set(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let (Counters { loaded, era, .. }, life) = (&mut context.counters, arguments[0].int());
    let found = loaded.iter_mut().find(|(counter, _)| counter.life == life);
    Ok(found
        .map(|(counter, _)| counter.set(arguments[1].int(), arguments[2].int() != 0, *era))
        .is_some()
        .into())
}

/// For [`Shortage::cover`].
pub fn covers(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let counter = context.counters.get(context.catalog.sequence(arguments[0].int() as Id)?.id);
    let ceiling = counter.ceiling.filter(|ceiling| ceiling.series == arguments[1].int());
    Ok(ceiling.is_some_and(|ceiling| arguments[2].int() <= ceiling.value).into())
}
