//! Sequences, and the grants that let a replayed statement draw the same values again.
//!
//! A counter is a row in the database, so a transaction that arrives whole simply advances it. An
//! interactive one runs twice, on different versions, and must not conflict with every other insert:
//! it draws only values that a separate transaction has reserved for it. The exception is a counter
//! that its own transaction made or set, which no other transaction can see yet.
//!
//! A grant is void once its counter has been set or made again, for that counter will give out the
//! same values to others.

use serde::{Deserialize, Serialize};
use values::{Result, Value, fail};

use crate::{
    Answer, Arguments, Effect, Statement,
    catalog::{Id, Sequence},
    sqlite::{Connection, context::Context, failure, layout::SEQUENCES},
};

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
        let mut arguments = Arguments::default();
        arguments.push_number(&self.sequence.to_string());
        arguments.push_number(&self.count.to_string());
        Statement::new("SELECT bucketbound_reserve($1, $2)".into(), arguments, Effect::Write)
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
        let field = reserved.rows().next().and_then(|row| row.fields().next().flatten());
        let text = field.and_then(|field| str::from_utf8(field).ok()).unwrap_or_default();
        let numbers: Vec<i64> = text.split(' ').filter_map(|number| number.parse().ok()).collect();
        let [next, increment, count, set_at] = numbers[..] else { return None };
        let left = u32::try_from(count).ok()?;
        let grant = Grant { sequence: shortage.sequence, set_at, next, increment, left };
        (set_at == shortage.set_at).then(|| self.0.push(grant))
    }
}

#[derive(Clone, Copy)]
pub struct Counter {
    pub sequence: Id,
    pub last: i64,
    /// Whether `last` has been given out.
    pub called: bool,
    /// The time of the transaction that made or set it, by which that transaction knows it as its own.
    pub set_at: i64,
}

impl Counter {
    /// Takes up to `wanted` values in a row, and returns the first and how many.
    fn advance(&mut self, sequence: &Sequence, wanted: u32) -> Result<(i64, u32)> {
        let Sequence { name, increment, min, max, .. } = sequence;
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

    pub fn store(&self, connection: &Connection) -> Result<()> {
        static SQL: std::sync::LazyLock<String> =
            std::sync::LazyLock::new(|| format!("INSERT OR REPLACE INTO {SEQUENCES} VALUES (?, ?, ?, ?)"));
        connection.execute(&SQL, (self.sequence, self.last, self.called, self.set_at))
    }
}

/// The counters that one statement has at hand. They are read before SQLite runs anything that may
/// draw, and written back afterwards, because a callback cannot use its own connection.
#[derive(Default)]
pub struct Counters {
    /// With whether each has changed.
    loaded: Vec<(Counter, bool)>,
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
        let mut select =
            connection.prepare(&format!("SELECT * FROM {SEQUENCES} WHERE id BETWEEN ? AND ?"))?;
        let read = |row: &rusqlite::Row| {
            Ok(Counter { sequence: row.get(0)?, last: row.get(1)?, called: row.get(2)?, set_at: row.get(3)? })
        };
        for counter in
            select.query_map((only.unwrap_or(0), only.unwrap_or(Id::MAX)), read).map_err(failure)?
        {
            let counter = counter.map_err(failure)?;
            let counters = &mut connection.context().counters;
            if !has(counters, counter.sequence) {
                counters.loaded.push((counter, false));
            }
        }
        Ok(())
    }

    pub fn store(connection: &Connection) -> Result<()> {
        let loaded = std::mem::take(&mut connection.context().counters.loaded);
        loaded.iter().filter(|(_, changed)| *changed).try_for_each(|(counter, _)| counter.store(connection))
    }

    pub fn get(&mut self, id: Id) -> &mut (Counter, bool) {
        let found = self.loaded.iter_mut().find(|(counter, _)| counter.sequence == id);
        found.expect("counters are loaded before anything draws from them")
    }

    fn change(&mut self, id: Id) -> &mut Counter {
        let (counter, changed) = self.get(id);
        *changed = true;
        counter
    }
}

pub fn nextval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let sequence = context.catalog.sequence(arguments[0].int() as Id)?;
    let counters = &mut context.counters;
    let set_at = counters.get(sequence.id).0.set_at;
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
                let counter = counters.change(sequence.id);
                (counter.last, counter.called) = (last, true);
            }
        }
    }
    Ok(counters.change(sequence.id).advance(sequence, 1)?.0.into())
}

pub fn setval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let Sequence { id, name, min, max, .. } = context.catalog.sequence(arguments[0].int() as Id)?;
    let last = arguments[1].int();
    if !(min..=max).contains(&&last) {
        fail!(OUT_OF_RANGE, "setval: value {last} is out of bounds for sequence \"{name}\" ({min}..{max})");
    }
    let called = arguments.get(2).is_none_or(Value::bool);
    *context.counters.change(*id) =
        Counter { sequence: *id, last, called, set_at: context.env.transaction_time };
    Ok(last.into())
}

/// Takes values for [`Grants::add`].
pub fn reserve(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let sequence = context.catalog.sequence(arguments[0].int() as Id)?;
    let wanted = u32::try_from(arguments[1].int()).unwrap_or(1);
    let counter = context.counters.change(sequence.id);
    let (first, count) = counter.advance(sequence, wanted)?;
    Ok(format!("{first} {} {count} {}", sequence.increment, counter.set_at).into())
}
