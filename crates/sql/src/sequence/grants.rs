//! How an interactive transaction uses a sequence that others can see.
//!
//! Such a transaction runs twice, on different versions, and may never commit. So it does not touch
//! the counter. A statement that calls `nextval` or `setval` stops with a [`Shortage`], a separate
//! transaction does the work at once, and the statement runs again with a *grant* that stands for it.
//! The grant stays with the statement, so a replay draws the same values and sets nothing.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::{Counter, call};
use crate::{Answer, DatabaseId, Statement, catalog::Id};

/// Where a counter stands: its last value, and whether that has been given out.
pub(super) type Position = (i64, bool);

/// What a statement needs of a sequence, beyond what it was granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shortage {
    sequence: Id,
    life: i64,
    /// How many calls in a row it is for.
    calls: u32,
    want: Want,
    /// That of the statement. The reservation runs on the newest version, which may be of another database.
    pub(crate) confined_to: Option<DatabaseId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Want {
    Values,
    /// Calls of `setval`, the last of them with these arguments.
    Setting(Position),
    /// Where the counter really stands, since in the transaction's own version it may have been left here.
    Position(Position),
}

impl Shortage {
    /// Whether it is for `setval`, whose effect should not rest on a version that may yet be lost.
    pub fn sets(&self) -> bool {
        matches!(self.want, Want::Setting(_))
    }

    /// A statement, to be committed on its own, that does what is wanted. `seed` must be fresh.
    pub fn reservation(&self, seed: u64) -> Statement {
        let (sequence, life) = (self.sequence.into(), self.life);
        let reserve = |count| call("SELECT bucketbound_reserve($1, $2, $3)", &[sequence, life, count]);
        let statement = match self.want {
            Want::Values => reserve(self.calls.into()),
            Want::Position(_) => reserve(0),
            Want::Setting((last, called)) => {
                call("SELECT WHERE bucketbound_set($1, $2, $3)", &[life, last, called.into()])
            }
        };
        Statement { seed, confined_to: self.confined_to, ..statement }
    }

    /// A query that gives a row if the image has a ceiling over all that was `reserved`.
    pub fn cover(&self, reserved: &Answer) -> Option<Statement> {
        let [next, increment, count, series] =
            numbers(reserved).filter(|[_, increment, ..]| *increment > 0)?;
        let last = next.wrapping_add(increment.wrapping_mul(count.wrapping_sub(1)));
        Some(call("SELECT WHERE bucketbound_covers($1, $2, $3)", &[self.sequence.into(), series, last]))
    }

    fn grant(&self, reserved: &Answer) -> Option<Grant> {
        let (left, given) = match (self.want, numbers(reserved)) {
            (Want::Values, Some([next, increment, count, _])) => {
                (u32::try_from(count).ok()?, Given::Values { next, increment })
            }
            (Want::Setting(_), _) if reserved.count == 1 => (self.calls, Given::Settings),
            (Want::Position(seen), Some([last, _, called, _])) => {
                (0, Given::Position { seen, real: (last, called == 1) })
            }
            _ => return None,
        };
        Some(Grant { sequence: self.sequence, life: self.life, left, given })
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
    Values { next: i64, increment: i64 },
    Settings,
    Position { seen: Position, real: Position },
}

impl Grants {
    pub fn none(transaction: u64) -> Self {
        Self { transaction, given: Vec::new() }
    }

    pub fn add(&mut self, shortage: &Shortage, reserved: &Answer) -> Option<()> {
        shortage.grant(reserved).map(|grant| self.given.push(grant))
    }

    /// A grant from another life of the counter is void, since this one gives the same values to others.
    fn of(&mut self, counter: &Counter) -> impl Iterator<Item = &mut Grant> {
        let wanted = (counter.sequence, counter.life);
        self.given.iter_mut().filter(move |grant| (grant.sequence, grant.life) == wanted)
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

    /// The value that was granted last, unless the counter has been set since.
    pub(super) fn last_value(&mut self, counter: &Counter) -> Option<i64> {
        let Given::Values { next, increment } = self.of(counter).last()?.given else { return None };
        Some(next.wrapping_sub(increment))
    }

    /// Where the counter really stands. A replay on a later version than the first run's can see that for itself.
    pub(super) fn position(&mut self, counter: &Counter) -> Option<Position> {
        let here = (counter.last, counter.called);
        self.of(counter).find_map(|grant| match grant.given {
            Given::Position { seen, real } => Some(if here == seen { real } else { here }),
            _ => None,
        })
    }
}

/// What a run lacks. From its first shortage the run is lost, but it goes on with values that nobody
/// will see, to learn how many calls the same reservation can serve.
#[derive(Default)]
pub struct Lack {
    shortage: Option<Shortage>,
    is_complete: bool,
}

impl Lack {
    /// Notes a call that had no grant, and says whether it was the first.
    pub(super) fn note(&mut self, counter: &Counter, want: Want) -> bool {
        let Some(shortage) = &mut self.shortage else {
            self.shortage = Some(Shortage {
                sequence: counter.sequence,
                life: counter.life,
                calls: 1,
                want,
                confined_to: None,
            });
            return true;
        };
        let is_same = shortage.sequence == counter.sequence;
        if is_same && discriminant(&shortage.want) == discriminant(&want) && !self.is_complete {
            (shortage.calls, shortage.want) = (shortage.calls.saturating_add(1), want);
        } else {
            // Values drawn after a `setval` must be reserved after it, and a made-up value must never be set.
            self.is_complete |= is_same || shortage.sets();
        }
        false
    }

    pub fn take(&mut self) -> Option<Shortage> {
        std::mem::take(self).shortage
    }
}
