//! Payments that hold one shard's lock together.
//!
//! A payment keeps its first lock while its other part gets a stamp, which takes a round trip. One at a time, they would jam
//! as soon as that took longer than the gaps between them. So whoever has a first lock opens it to a *company*: other payments
//! that want it as their first or their last. Each runs on the tip, and they are appended in the order of their
//! [stamps](super::stamps). One that another has passed runs again.
//!
//! Its other part has been prepared by then, so a second run that fails aborts all that was built on that. So only a part
//! that succeeds both with and without the others' changes may join. That says nothing of each subset of them, so nobody
//! shares while a shard gives reason for [`Caution`]. `models/company.py` checks the order.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU16, AtomicUsize, Ordering::SeqCst},
};

use host::Instant;
use pages::Image;
use parking_lot::Mutex;
use protocol::{Remainder, Term};
use tokio::sync::Notify;
use values::{SqlError, SqlState};

use crate::{rpc::plan::Part, times::LATELY};

/// Where a lock's company is found.
#[derive(Default)]
pub struct Door {
    open: Mutex<Weak<Open>>,
    opened: Notify,
}

/// Whether a shard has lately shown that the order of its payments may decide how they end: one failed only after others,
/// many fail, or rows were locked. A few are declined everywhere, which shows nothing.
#[derive(Default)]
pub struct Caution {
    until: Mutex<Instant>,
    /// A bit for each of the last parts, which is set if it failed.
    failures: AtomicU16,
}

/// Of the last sixteen.
const MANY_FAILURES: u32 = 4;

/// A second delivery fails on the first in any order, which a trial finds.
fn may_depend_on_order(error: Option<&SqlError>) -> bool {
    error.is_some_and(|it| it.state != SqlState::UNIQUE_VIOLATION)
}

impl Caution {
    pub fn raise(&self, now: Instant) {
        *self.until.lock() = now + LATELY;
    }

    /// For each part that has run on the tip.
    pub fn note(&self, error: Option<&SqlError>, now: Instant) {
        let shift = |failures: u16| failures << 1 | u16::from(may_depend_on_order(error));
        if shift(self.failures.update(SeqCst, SeqCst, shift)).count_ones() >= MANY_FAILURES {
            self.raise(now);
        }
    }

    /// For one that has succeeded there, and has then run on its company's changes.
    pub fn note_trial(&self, error: Option<&SqlError>, now: Instant) {
        if may_depend_on_order(error) {
            self.raise(now);
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now < *self.until.lock()
    }
}

/// Only first locks keep it open, since the others need no round trip, and would otherwise never let go.
struct Open(Arc<Company>);

struct Company {
    _lock: Box<dyn Send + Sync>,
    /// A [wave of aborts](crate::txn::waves) must not cross into another.
    term: Option<Term>,
    /// The tip with the changes of all who have joined, in that order.
    trial: tokio::sync::Mutex<Image>,
    joined: AtomicUsize,
    appended: AtomicUsize,
}

/// The lock is released once all of these have been dropped.
pub struct Member {
    company: Arc<Company>,
    _open: Option<Arc<Open>>,
    appended_before: usize,
}

impl Door {
    /// For one whose part has given `image`.
    pub fn open(&self, lock: impl Send + Sync + 'static, term: Option<Term>, image: Image) -> Member {
        let (_lock, trial, joined, appended) = (Box::new(lock), image.into(), 1.into(), 0.into());
        let company = Arc::new(Company { _lock, term, trial, joined, appended });
        let open = Arc::new(Open(company.clone()));
        *self.open.lock() = Arc::downgrade(&open);
        self.opened.notify_waiters();
        Member { company, _open: Some(open), appended_before: 0 }
    }

    pub fn join(&self, is_first: bool) -> Option<Member> {
        let open = self.open.lock().upgrade()?;
        let company = open.0.clone();
        let appended_before = company.appended.load(SeqCst);
        (company.joined.fetch_add(1, SeqCst) < Remainder::COUNT as usize).then(|| Member {
            company,
            _open: is_first.then_some(open),
            appended_before,
        })
    }

    pub async fn opened(&self) {
        self.opened.notified().await;
    }
}

impl Member {
    /// Whether it may stay. `run` runs its part on the others' changes.
    pub async fn fits(&self, term: Option<Term>, run: impl AsyncFnOnce(&Image) -> Option<Image>) -> bool {
        if term != self.company.term {
            return false;
        }
        let mut trial = self.company.trial.lock().await;
        run(&trial).await.filter(is_fit).map(|image| *trial = image).is_some()
    }

    /// Whether another has been appended since we joined.
    pub fn has_been_passed(&self) -> bool {
        self.company.appended.load(SeqCst) != self.appended_before
    }

    pub fn note_appended(&self) {
        self.company.appended.fetch_add(1, SeqCst);
    }
}

/// Whether it may run again at little risk. An open transaction's answers must stay the same, which another's change would spoil.
pub fn is_sociable(part: &Part) -> bool {
    part.interactive.is_none() && !part.creates && !part.terms.may_only_read && !part.sets_sequence()
}

/// The rows that a feed captures need a gap between two stamps, which a company does not leave.
pub fn is_fit(image: &Image) -> bool {
    sql::Owed::of(image).is_none_or(|owed| owed.rows.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The month-end declines one payment in 200.
    #[test]
    fn a_few_declined_payments_end_no_sharing_and_many_do() {
        let is_due_with_one_in = |every: usize| {
            let (caution, now) = (Caution::default(), Instant::default());
            let declined = SqlError::new(SqlState::CHECK_VIOLATION, "it would overdraw");
            (0..10_000).for_each(|part| caution.note(Some(&declined).filter(|_| part % every == 0), now));
            caution.is_due(now)
        };
        assert_eq!([200, 20, 4].map(is_due_with_one_in), [false, false, true]);
    }
}
