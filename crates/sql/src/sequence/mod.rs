//! Sequences, and the grants that let a replayed statement draw the same values again.
//!
//! A counter is a row in the database, so a transaction that arrives whole simply advances it. An
//! interactive one runs twice, on different versions, and must not conflict with every other insert:
//! it draws only values that a separate transaction has reserved for it. The exception is a counter
//! that its own transaction made or set, which no other transaction can see yet.
//!
//! A grant is void once its counter has been set or made again, for that counter will give out the
//! same values to others.
//!
//! A reservation that has not settled may be lost, and the counter would then go back. So each also
//! notes a *ceiling*, some way ahead, with the [era](crate::RunOptions::era). Whoever draws in another
//! era first skips to the ceiling. Values under a ceiling that has settled can thus be granted at
//! once, and yet follow each other without gaps for as long as the era lasts.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use values::{Result, Value, fail};

use crate::{
    Answer, Arguments, Effect, Statement,
    catalog::{Id, Sequence},
    sqlite::{Connection, context::Context, failure, layout::SEQUENCES},
};

/// How many values a ceiling is ahead. A sequence that gives more in a bucket round trip waits for the bucket.
const HEADROOM: i64 = 256;

/// A sequence of which a statement needs more values than it was granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shortage {
    sequence: Id,
    set_at: i64,
    count: u32,
}

impl Shortage {
    /// A statement, to be committed on its own, that takes the values from the sequence.
    pub fn reservation(&self) -> Statement {
        self.statement("SELECT bucketbound_reserve($1, $2)", &[self.count.into()])
    }

    /// A query that gives a row if the image has a ceiling over all that was `reserved`.
    pub fn cover(&self, reserved: &Answer) -> Option<Statement> {
        let Grant { next, increment, left, set_at, .. } =
            self.grant(reserved).filter(|it| it.increment > 0)?;
        let last = next.wrapping_add(increment.wrapping_mul(i64::from(left) - 1));
        Some(self.statement("SELECT WHERE bucketbound_covers($1, $2, $3)", &[set_at, last]))
    }

    fn statement(&self, template: &str, numbers: &[i64]) -> Statement {
        let mut arguments = Arguments::default();
        [self.sequence.into()]
            .iter()
            .chain(numbers)
            .for_each(|it: &i64| arguments.push_number(&it.to_string()));
        Statement::new(template.into(), arguments, Effect::Write)
    }

    fn grant(&self, reserved: &Answer) -> Option<Grant> {
        let field = reserved.rows().next().and_then(|row| row.fields().next().flatten());
        let text = field.and_then(|field| str::from_utf8(field).ok()).unwrap_or_default();
        let numbers: Vec<i64> = text.split(' ').filter_map(|number| number.parse().ok()).collect();
        let [next, increment, count, set_at] = numbers[..] else { return None };
        let left = u32::try_from(count).ok()?;
        (set_at == self.set_at).then_some(Grant { sequence: self.sequence, set_at, next, increment, left })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grants(Vec<Grant>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Grant {
    sequence: Id,
    set_at: i64,
    next: i64,
    increment: i64,
    left: u32,
}

impl Grants {
    pub fn add(&mut self, shortage: &Shortage, reserved: &Answer) -> Option<()> {
        shortage.grant(reserved).map(|grant| self.0.push(grant))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Counter {
    pub sequence: Id,
    pub last: i64,
    /// Whether `last` has been given out.
    pub called: bool,
    /// The time of the transaction that made or set it, by which that transaction knows it as its own.
    pub set_at: i64,
    ceiling: Option<Ceiling>,
}

/// Values up to this one may have been granted in this era. It is the row under its sequence's negated id.
#[derive(Clone, Copy, PartialEq)]
struct Ceiling {
    value: i64,
    era: u64,
}

impl Counter {
    pub fn set(sequence: Id, last: i64, called: bool, set_at: i64) -> Self {
        Self { sequence, last, called, set_at, ceiling: None }
    }

    /// Takes up to `wanted` values in a row, and returns the first and how many.
    fn advance(&mut self, sequence: &Sequence, wanted: u32, era: u64) -> Result<(i64, u32)> {
        let Sequence { name, increment, min, max, .. } = sequence;
        if let Some(stale) = self.ceiling.take_if(|ceiling| ceiling.era != era).filter(|_| *increment > 0) {
            self.last = self.last.max(stale.value);
        }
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
    fn raise_ceiling(&mut self, sequence: &Sequence, era: u64) {
        let room = sequence.max.abs_diff(self.last) / sequence.increment.unsigned_abs();
        if sequence.increment > 0 && !sequence.cycle && room > (HEADROOM * HEADROOM) as u64 {
            let value = self.last + sequence.increment * HEADROOM;
            self.ceiling =
                Some(Ceiling { value: self.ceiling.map_or(value, |old| old.value.max(value)), era });
        }
    }

    /// `before` is the counter as it is stored, if that is known.
    pub fn store(&self, connection: &Connection, before: Option<&Self>) -> Result<()> {
        static SQL: LazyLock<String> =
            LazyLock::new(|| format!("REPLACE INTO {SEQUENCES} VALUES (?, ?, ?, ?)"));
        let negated = -i64::from(self.sequence);
        connection.execute(&SQL, (self.sequence, self.last, self.called, self.set_at))?;
        match self.ceiling {
            _ if before.is_some_and(|before| before.ceiling == self.ceiling) => Ok(()),
            Some(Ceiling { value, era }) => connection.execute(&SQL, (negated, value, true, era as i64)),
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
    pub era: u64,
    grants: Option<Grants>,
    pub shortage: Option<Shortage>,
}

impl Counters {
    pub fn begin(&mut self, grants: Option<&Grants>) {
        self.loaded.clear();
        self.grants = grants.cloned();
        self.shortage = None;
    }

    /// Reads one sequence's counter, or all.
    pub fn load(connection: &Connection, only: Option<Id>) -> Result<()> {
        let has = |counters: &Self, id| counters.loaded.iter().any(|(counter, _)| counter.sequence == id);
        if only.is_some_and(|id| has(&connection.context().counters, id)) {
            return Ok(());
        }
        static SQL: LazyLock<String> = LazyLock::new(|| {
            format!(
                "SELECT own.*, ceiling.last, ceiling.set_at FROM {SEQUENCES} own
                 LEFT JOIN {SEQUENCES} ceiling ON ceiling.id = -own.id WHERE own.id BETWEEN ? AND ?"
            )
        });
        let mut select = connection.prepare(&SQL)?;
        let read = |row: &rusqlite::Row| {
            let ceiling = Option::zip(row.get(4)?, row.get::<_, Option<i64>>(5)?);
            let ceiling = ceiling.map(|(value, era)| Ceiling { value, era: era as u64 });
            Ok(Counter { ceiling, ..Counter::set(row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?) })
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
        Ok(())
    }

    pub fn store(connection: &Connection) -> Result<()> {
        let loaded = std::mem::take(&mut connection.context().counters.loaded);
        let mut changed = loaded.iter().filter(|(counter, stored)| counter != stored);
        changed.try_for_each(|(counter, stored)| counter.store(connection, Some(stored)))
    }

    fn get(&mut self, id: Id) -> &mut Counter {
        let found = self.loaded.iter_mut().find(|(counter, _)| counter.sequence == id);
        &mut found.expect("counters are loaded before anything draws from them").0
    }
}

pub fn nextval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let sequence = context.catalog.sequence(arguments[0].int() as Id)?;
    let counters = &mut context.counters;
    let (set_at, era) = (counters.get(sequence.id).set_at, counters.era);
    let own = set_at == context.env.transaction_time;
    if let Some(Grants(grants)) = counters.grants.as_mut().filter(|_| !own) {
        grants.retain(|grant| grant.sequence != sequence.id || grant.set_at == set_at);
        if let Some(grant) = grants.iter_mut().find(|grant| grant.sequence == sequence.id && grant.left > 0) {
            let value = grant.next;
            (grant.next, grant.left) = (value.wrapping_add(grant.increment), grant.left - 1);
            return Ok(value.into());
        }
        // This run is lost. It goes on with values that nobody will see, to learn how many it needs.
        let granted = grants.iter().rfind(|grant| grant.sequence == sequence.id);
        let after_grants = granted.map(|grant| grant.next.wrapping_sub(grant.increment));
        let shortage = counters.shortage.get_or_insert(Shortage { sequence: sequence.id, set_at, count: 0 });
        if shortage.sequence == sequence.id {
            shortage.count = shortage.count.saturating_add(1);
            if let (1, Some(last)) = (shortage.count, after_grants) {
                *counters.get(sequence.id) = Counter::set(sequence.id, last, true, set_at);
            }
        }
    }
    Ok(counters.get(sequence.id).advance(sequence, 1, era)?.0.into())
}

pub fn setval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let Sequence { id, name, min, max, .. } = context.catalog.sequence(arguments[0].int() as Id)?;
    let last = arguments[1].int();
    if !(min..=max).contains(&&last) {
        fail!(OUT_OF_RANGE, "setval: value {last} is out of bounds for sequence \"{name}\" ({min}..{max})");
    }
    let called = arguments.get(2).is_none_or(Value::bool);
    *context.counters.get(*id) = Counter::set(*id, last, called, context.env.transaction_time);
    Ok(last.into())
}

/// Takes values for [`Grants::add`].
pub fn reserve(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let sequence = context.catalog.sequence(arguments[0].int() as Id)?;
    let wanted = u32::try_from(arguments[1].int()).unwrap_or(1);
    let (era, counter) = (context.counters.era, context.counters.get(sequence.id));
    let (first, count) = counter.advance(sequence, wanted, era)?;
    counter.raise_ceiling(sequence, era);
    Ok(format!("{first} {} {count} {}", sequence.increment, counter.set_at).into())
}

/// For [`Shortage::cover`].
pub fn covers(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let counter = context.counters.get(context.catalog.sequence(arguments[0].int() as Id)?.id);
    let ceiling = counter.ceiling.filter(|_| counter.set_at == arguments[1].int());
    Ok(ceiling.is_some_and(|ceiling| arguments[2].int() <= ceiling.value).into())
}
