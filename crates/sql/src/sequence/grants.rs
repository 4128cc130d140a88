//! How an interactive transaction uses a sequence that others can see.
//!
//! Such a transaction runs twice, on different versions, and may never commit. So it does not touch
//! the counter. A statement that calls `nextval` or `setval` stops with a [`Shortage`], a separate
//! transaction does the work at once, and the statement runs again with a *grant* that stands for it.
//! The grant stays with the statement, so a replay draws the same values and sets nothing.
//!
//! A batch runs again from its start after each shortage, so one shortage has to cover the whole batch.
//! [`Lack`] finds out how many values that takes.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
};

use serde::{Deserialize, Serialize};

use super::{
    Counter, call,
    readings::{self, Positions, Untold},
    uses::Uses,
};
use crate::{Answer, DatabaseId, Statement, catalog::Id};

/// Where a counter stands: its last value, and whether that has been given out.
pub(super) type Position = (i64, bool);

/// What some statements in a row need of one sequence, beyond what they were granted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortage {
    sequence: Id,
    pub(super) life: i64,
    /// How many calls it is for, in the statement that stopped and in each of those after it.
    calls: Vec<u32>,
    want: Want,
    /// That of the statement. The reservation runs on the newest version, which may be of another database.
    pub(crate) confined_to: Option<DatabaseId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Want {
    Values,
    /// Calls of `setval`, the last of them with these arguments.
    Setting(Position),
    /// Where the counter really stands, since in the transaction's own version it may have been left here.
    Position(Position),
    /// To [read](readings) these counters.
    Readings(Untold),
    /// Any of the others, if these rights still stand. From format 13 on.
    Provided(Box<Want>, Uses),
    /// To give up so many of each of its grants, which were reserved before a lock that they must follow. From format 14 on.
    Void(Vec<u32>),
}

impl Shortage {
    /// Has a step [give up](Self::void) all its values, whichever sequences they are of. From format 14 on.
    pub fn of_no_values() -> Self {
        Self { sequence: 0, life: 0, calls: vec![1], want: Want::Void(Vec::new()), confined_to: None }
    }

    fn want(&self) -> &Want {
        if let Want::Provided(want, _) = &self.want { want } else { &self.want }
    }

    /// The rights that it rests on, if a REVOKE inside the database could take them away.
    pub fn uses(&self) -> Option<&Uses> {
        if let Want::Provided(_, uses) = &self.want { Some(uses) } else { None }
    }

    /// Whether it is for `setval`, whose effect should not rest on a version that may yet be lost.
    pub fn sets(&self) -> bool {
        matches!(self.want(), Want::Setting(_))
    }

    pub fn draws(&self) -> bool {
        matches!(self.want(), Want::Values)
    }

    pub fn voids(&self) -> bool {
        matches!(self.want(), Want::Void(_))
    }

    /// Takes the unused values from the statement that stopped, and all from those after it. `None` if a `setval` follows them.
    pub fn void(&self, statements: &mut [Statement]) -> Option<()> {
        let Want::Void(unused) = self.want() else { return None };
        let mut unused = unused.iter();
        for grants in statements.iter_mut().filter_map(|statement| statement.grants.as_mut()) {
            for grant in &mut grants.given {
                let unused = unused.next().copied().unwrap_or(grant.left);
                match grant.given {
                    Given::Settings if unused > 0 => return None,
                    Given::Values { .. } => grant.left = grant.left.checked_sub(unused)?,
                    Given::Settings | Given::Position { .. } | Given::NoLocks | Given::KeptAt(_) => {}
                }
            }
        }
        Some(())
    }

    /// How many statements it reaches over, from the one that stopped to the last with a call.
    pub fn statements(&self) -> usize {
        self.calls.iter().rposition(|&calls| calls > 0).unwrap_or(0) + 1
    }

    /// One whose reservation only says where the same counter stands.
    pub fn of_position(&self) -> Self {
        let position = Want::Position((0, false));
        let want = match self.uses() {
            Some(uses) => Want::Provided(position.into(), uses.clone()),
            None => position,
        };
        Self { want, ..self.clone() }
    }

    /// Whether nobody else has drawn since the first of these reservations of one counter. `position` answers [`Self::of_position`].
    pub fn are_the_last<'a>(
        reserved: impl Iterator<Item = (&'a Self, &'a Answer)>,
        position: &Answer,
    ) -> bool {
        let mut left_at: Option<Position> = None;
        for (shortage, answer) in reserved {
            if let (Some((last, true)), Some(before)) = (left_at, shortage.value_before(answer))
                && last != before
            {
                return false;
            }
            left_at = shortage.moved_to(answer).or(left_at);
        }
        numbers(position).is_some_and(|[last, _, called, _]| left_at == Some((last, called == 1)))
    }

    /// Whether what it is given may depend on the reservation for `other`.
    pub fn depends_on(&self, other: &Self) -> bool {
        self.life == other.life || self.untold().is_some_and(|untold| untold.contains_key(&other.life))
    }

    pub(super) fn untold(&self) -> Option<&Untold> {
        if let Want::Readings(untold) = self.want() { Some(untold) } else { None }
    }

    /// A statement, to be committed on its own, that does what is wanted. `seed` must be fresh.
    pub fn reservation(&self, seed: u64) -> Statement {
        let (sequence, life) = (self.sequence.into(), self.life);
        let reserve = |count| call("SELECT bucketbound_reserve($1, $2, $3)", &[sequence, life, count]);
        let statement = match *self.want() {
            Want::Values => reserve(self.calls.iter().copied().map(i64::from).sum()),
            Want::Position(_) => reserve(0),
            Want::Provided(..) => unreachable!("it wraps only the others"),
            Want::Void(_) => unreachable!("it needs no reservation"),
            Want::Readings(ref untold) => readings::query(untold),
            Want::Setting((last, called)) => {
                call("SELECT WHERE bucketbound_set($1, $2, $3)", &[life, last, called.into()])
            }
        };
        Statement { seed, confined_to: self.confined_to, ..statement }
    }

    /// A query that gives a row if the image has a ceiling over all that was `reserved`.
    pub fn cover(&self, reserved: &Answer) -> Option<Statement> {
        let [.., series] = numbers(reserved).filter(|[_, increment, ..]| *increment > 0)?;
        let (last, _) = self.moved_to(reserved)?;
        Some(call("SELECT WHERE bucketbound_covers($1, $2, $3)", &[self.sequence.into(), series, last]))
    }

    /// Where the reservation has left the counter, if it moved that.
    pub(super) fn moved_to(&self, reserved: &Answer) -> Option<Position> {
        match *self.want() {
            Want::Values => {
                let [next, increment, count, _] = numbers(reserved)?;
                Some((next.wrapping_add(increment.wrapping_mul(count.wrapping_sub(1))), true))
            }
            Want::Setting(position) => Some(position),
            Want::Position(_) | Want::Readings(_) | Want::Provided(..) | Want::Void(_) => None,
        }
    }

    /// If the reservation has drawn values, the one that comes before them.
    pub(super) fn value_before(&self, reserved: &Answer) -> Option<i64> {
        numbers(reserved).filter(|_| self.draws()).map(|[next, increment, ..]| next.wrapping_sub(increment))
    }

    /// Shares out what [`Shortage::reservation`] returned. `statements` begin with the one that stopped.
    /// `None` if `reserved` is the answer to something else, such as a counter that has been restarted since.
    pub fn grant(&self, statements: &mut [Statement], reserved: &Answer) -> Option<()> {
        let (first, later) = statements.split_first_mut()?;
        for grants in later.iter_mut().filter_map(|statement| statement.grants.as_mut()) {
            grants.known.0.extend(self.moved_to(reserved).map(|position| (self.life, position)));
        }
        let grant = |left, given| Grant { sequence: self.sequence, life: self.life, left, given };
        let only = match (self.want(), numbers(reserved)) {
            (Want::Values, Some([mut next, increment, count, _])) => {
                // Values that later statements got earlier are lower than these, and a session's values must rise.
                for grants in later.iter_mut().filter_map(|statement| statement.grants.as_mut()) {
                    grants
                        .given
                        .retain(|it| it.life != self.life || !matches!(it.given, Given::Values { .. }));
                }
                let mut left = u32::try_from(count).ok()?;
                for (statement, &calls) in statements.iter_mut().zip(&self.calls) {
                    let share = calls.min(left);
                    let values = (share > 0).then(|| grant(share, Given::Values { next, increment }));
                    let grants = statement.grants.as_mut()?;
                    grants.given.extend(values);
                    if i64::from(left) < count {
                        grants.known.0.insert(self.life, (next.wrapping_sub(increment), true));
                    }
                    (next, left) = (next.wrapping_add(increment.wrapping_mul(share.into())), left - share);
                }
                return Some(());
            }
            (Want::Setting(_), _) if reserved.count == 1 => grant(*self.calls.first()?, Given::Settings),
            (&Want::Position(seen), Some([last, _, called, _])) => {
                grant(0, Given::Position { seen: Some(seen), real: (last, called == 1) })
            }
            _ => return None,
        };
        first.grants.as_mut()?.given.push(only);
        Some(())
    }
}

/// What [`super::reserve`] returned.
fn numbers(reserved: &Answer) -> Option<[i64; 4]> {
    let text = str::from_utf8(reserved.rows().next()?.fields().next()??).ok()?;
    text.split(' ').filter_map(|number| number.parse().ok()).collect::<Vec<_>>().try_into().ok()
}

/// One statement's grants, in the order in which it asked for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grants {
    /// Names the interactive transaction.
    pub transaction: u64,
    given: Vec<Grant>,
    /// What it is to [read](super::readings) in place of these counters.
    pub(super) known: Positions,
    /// Once it has been answered, the rows that SKIP LOCKED gave it and its [searches](crate::Answer::searches), in order.
    pub took: Option<std::sync::Arc<[crate::locks::Searched]>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Grant {
    sequence: Id,
    life: i64,
    /// How many more calls it stands for.
    left: u32,
    given: Given,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Given {
    Values {
        next: i64,
        increment: i64,
    },
    Settings,
    Position {
        seen: Option<Position>,
        real: Position,
    },
    /// It is for no counter, and says that the values need no locks, since they may be drawn [afresh](super::afresh). From format 15 on.
    NoLocks,
    /// The values and readings are kept only if the counter stands here. From format 15 on.
    KeptAt(Option<Position>),
}

impl Grants {
    pub fn has_values(&self) -> bool {
        self.given.iter().any(|it| matches!(it.given, Given::Values { .. }))
    }

    pub fn none(transaction: u64) -> Self {
        Self { transaction, given: Vec::new(), known: Positions::default(), took: None }
    }

    pub(super) fn waive_locks(&mut self) {
        self.given.push(Grant { sequence: 0, life: 0, left: 0, given: Given::NoLocks });
    }

    pub(super) fn require_locks(&mut self) {
        self.given.retain(|it| !matches!(it.given, Given::NoLocks));
    }

    pub(super) fn waives_locks(&self) -> bool {
        self.given.iter().any(|it| matches!(it.given, Given::NoLocks))
    }

    /// For the counters that it has drawn from or read. `position` is given one's life, and gives `None` if the transaction has not drawn from it.
    pub(super) fn keep_only_at(&mut self, position: impl Fn(i64) -> Option<Option<Position>>) {
        let values = self.given.iter().filter(|it| matches!(it.given, Given::Values { .. }));
        let lives = BTreeSet::from_iter(values.map(|it| it.life).chain(self.known.0.keys().copied()));
        let condition =
            |life| Some(Grant { sequence: 0, life, left: 0, given: Given::KeptAt(position(life)?) });
        self.given.extend(lives.into_iter().filter_map(condition));
    }

    pub(super) fn may_be_replaced(&self) -> bool {
        self.given.iter().any(|it| matches!(it.given, Given::KeptAt(_)))
    }

    /// Whether this counter stands where its values are kept. `None` if they are kept anyway.
    pub(super) fn stand_at(&self, life: i64, here: Position) -> Option<bool> {
        self.given.iter().find_map(|grant| match grant.given {
            Given::KeptAt(position) if grant.life == life => Some(position == Some(here)),
            _ => None,
        })
    }

    /// Its statement has been rolled back. A counter that it redefined is gone, so a replay may as well begin that
    /// where the first run did, though the transaction goes on to draw from the old one.
    pub fn undo(&mut self) {
        for grant in &mut self.given {
            if let Given::Position { seen, .. } = &mut grant.given {
                *seen = None;
            }
        }
    }

    /// A grant from another life of the counter is void, since this one gives the same values to others.
    fn of(&mut self, counter: &Counter) -> impl Iterator<Item = &mut Grant> {
        let wanted = (counter.sequence, counter.life);
        self.given.iter_mut().filter(move |grant| (grant.sequence, grant.life) == wanted)
    }

    /// What is left of each grant, if any is left for this counter.
    pub(super) fn unused_of(&mut self, counter: &Counter) -> Option<Vec<u32>> {
        let is_any = self.of(counter).any(|grant| grant.left > 0);
        is_any.then(|| self.given.iter().map(|grant| grant.left).collect())
    }

    pub(super) fn draw(&mut self, counter: &Counter) -> Option<i64> {
        let grant = self.of(counter).find(|grant| grant.left > 0)?;
        let Given::Values { next, increment } = &mut grant.given else { return None };
        grant.left -= 1;
        Some(std::mem::replace(next, next.wrapping_add(*increment)))
    }

    /// Whether this call of `setval` has been made already. Values left from before it are void.
    pub(super) fn set(&mut self, counter: &Counter) -> bool {
        self.of(counter).filter(|grant| grant.left > 0).any(|grant| {
            let is_setting = matches!(grant.given, Given::Settings);
            grant.left = if is_setting { grant.left - 1 } else { 0 };
            is_setting
        })
    }

    /// Where the counter really stands. A replay on a later version than the first run's can see that for itself.
    pub(super) fn position(&mut self, counter: &Counter) -> Option<Position> {
        let here = (counter.last, counter.called);
        self.of(counter).find_map(|grant| match grant.given {
            Given::Position { seen, real } => {
                Some(if seen.is_none_or(|seen| here == seen) { real } else { here })
            }
            _ => None,
        })
    }
}

/// What a run lacks. From its first shortage the run is lost, but it goes on with made-up values that
/// nobody will see, to learn how many calls the same reservation can serve.
///
/// Made-up values follow the last one that the run was granted, so unless another session draws meanwhile
/// they are the very values that will be reserved. Only then does the run go on past the end of the
/// statement. Otherwise it might reserve values for statements that the real run never reaches.
#[derive(Default)]
pub struct Lack {
    shortage: Option<Shortage>,
    /// Whether the reservation can serve no further calls.
    is_complete: bool,
    looks_ahead: bool,
    /// Where this run's grants have left each counter, by its life. The stored counters do not show that.
    granted: BTreeMap<i64, Position>,
    /// Of the statement at hand, and of all since the shortage.
    pub(super) uses: Uses,
}

impl Lack {
    pub(super) fn note_granted(&mut self, counter: &Counter, position: Position) {
        self.granted.insert(counter.life, position);
    }

    /// Whether an earlier statement ran short of this counter. Its reservation will void later grants.
    pub(super) fn has_run_out(&self, counter: &Counter) -> bool {
        self.shortage
            .as_ref()
            .is_some_and(|shortage| shortage.life == counter.life && shortage.calls.len() > 1)
    }

    /// Before a call is [noted](Self::note). No reservation reaches past a lock that has to be waited for.
    pub(super) fn heed_locks(&mut self, counter: &Counter, locks: &mut crate::locks::Notes) {
        if !self.is_complete && self.shortage.as_ref().is_none_or(|it| it.sequence == counter.sequence) {
            self.is_complete = !locks.note_lack();
        }
    }

    /// Notes a call that had no grant. Returns where grants had left the counter, for made-up values to follow.
    pub(super) fn note(&mut self, counter: &Counter, want: Want) -> Option<Position> {
        let granted = self.granted.remove(&counter.life);
        let Some(shortage) = &mut self.shortage else {
            let (sequence, life) = (counter.sequence, counter.life);
            self.looks_ahead = granted.is_some() && matches!(want, Want::Values);
            self.shortage = Some(Shortage { sequence, life, calls: vec![1], want, confined_to: None });
            return granted;
        };
        let is_same = shortage.sequence == counter.sequence;
        if is_same
            && !shortage.voids()
            && discriminant(&shortage.want) == discriminant(&want)
            && !self.is_complete
        {
            let calls = shortage.calls.last_mut().expect("each statement has a count");
            (*calls, shortage.want) = (calls.saturating_add(1), want);
        } else {
            // Values drawn after a `setval` must be reserved after it, and a made-up value must never be set.
            self.is_complete |= is_same || shortage.sets();
        }
        granted
    }

    /// Notes a counter that was read without being known. What follows may rest on a value that is out of date.
    pub(super) fn note_reading(&mut self, sequence: Id, life: i64, stored: Position) {
        self.is_complete = true;
        let want = Want::Readings(Untold::new());
        let first = Shortage { sequence, life, calls: vec![1], want, confined_to: None };
        if let Want::Readings(untold) = &mut self.shortage.get_or_insert(first).want {
            untold.insert(life, (sequence, stored));
        }
    }

    /// Ends the statement at this index. If the run should stop, returns the shortage and the index of its
    /// first statement.
    pub fn end_statement(&mut self, index: usize, ends_run: bool) -> Option<(usize, Shortage)> {
        if ends_run {
            self.granted.clear();
        }
        let Some(shortage) = &mut self.shortage else {
            self.uses = Uses::default();
            return None;
        };
        if self.looks_ahead && !self.is_complete && !ends_run {
            shortage.calls.push(0);
            return None;
        }
        let read = BTreeSet::from_iter(shortage.untold().into_iter().flatten().map(|(_, (id, _))| *id));
        let uses = std::mem::take(&mut self.uses).only(|id| *id == shortage.sequence || read.contains(id));
        if let Some(uses) = uses {
            shortage.want = Want::Provided(shortage.want.clone().into(), uses);
        }
        std::mem::take(self).shortage.map(|shortage| (index + 1 - shortage.calls.len(), shortage))
    }
}
