//! Handles for waiting until an entry, or a confirmation, is durable.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use tokio::sync::SetOnce;

use super::{MOST_FLIGHTS, WINDOW};
use crate::names::Position;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Durable,
    /// The log ended while a position that it needs was in flight, and that may or may not have been stored.
    Unknown,
    /// The entry was never sent to the bucket, so it certainly did not take effect.
    NeverSent,
}

/// A set of positions near the end of the log. They are told apart modulo 128. The oldest that matters is one that
/// the oldest flight carries, and so up to a window before that flight.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Positions(u128);

const _: () = assert!(MOST_FLIGHTS + WINDOW < u128::BITS as u64);

impl Positions {
    pub fn with(self, position: Position) -> Self {
        Self(self.0 | 1 << (position.0 % u64::from(u128::BITS)))
    }

    pub fn without(self, position: Position) -> Self {
        self.except(Self::default().with(position))
    }

    pub fn contains(self, position: Position) -> bool {
        self.with(position) == self
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    pub fn except(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

/// The durability of everything that needs the same positions. The log sets it once, for all who wait.
#[derive(Clone, Default)]
pub(super) struct Fate(Arc<Waiters>);

#[derive(Default)]
struct Waiters {
    needs: Positions,
    is_durable: AtomicBool,
    durability: SetOnce<Durability>,
}

impl Fate {
    pub fn needing(needs: Positions) -> Self {
        Self(Arc::new(Waiters { needs, ..Waiters::default() }))
    }

    pub fn needs(&self) -> Positions {
        self.0.needs
    }

    /// The log marks everything that has become durable before it wakes anyone. Otherwise one client could
    /// be shown a version, and the next be given an older one as the newest that is durable.
    pub fn mark_durable(&self) {
        self.0.is_durable.store(true, Ordering::Release);
    }

    pub fn wake(&self, durability: Durability) {
        let _ = self.0.durability.set(durability);
    }

    pub fn is_decided(&self) -> bool {
        self.0.durability.initialized()
    }

    pub fn gate(&self) -> Gate {
        Gate(Way::Logged(self.clone()))
    }
}

/// Opens when the durability of an entry or a confirmation is known. A deferred entry gets its gate before it has a
/// position, and the gate is joined to that position later.
#[derive(Clone)]
pub struct Gate(Way);

#[derive(Clone)]
enum Way {
    Logged(Fate),
    Deferred(Arc<SetOnce<Fate>>),
}

impl Gate {
    pub(crate) fn decided(fate: Durability) -> Self {
        let is_durable = (fate == Durability::Durable).into();
        Fate(Arc::new(Waiters { needs: Positions::default(), is_durable, durability: fate.into() })).gate()
    }

    pub(crate) fn deferred() -> Self {
        Self(Way::Deferred(Arc::default()))
    }

    /// Ties a deferred gate to `logged`, so that both open together with the same result.
    pub(crate) fn join(&self, logged: &Gate) {
        let (Way::Deferred(deferred), Way::Logged(fate)) = (&self.0, &logged.0) else {
            unreachable!("a deferred gate joins one of the log's");
        };
        assert!(deferred.set(fate.clone()).is_ok(), "an entry is logged once");
    }

    fn fate(&self) -> Option<&Fate> {
        match &self.0 {
            Way::Logged(fate) => Some(fate),
            Way::Deferred(deferred) => deferred.get(),
        }
    }

    /// Whether both open with one gate of the log's. That is not known of one that is still deferred.
    pub fn is(&self, other: &Gate) -> bool {
        self.fate().zip(other.fate()).is_some_and(|(own, other)| Arc::ptr_eq(&own.0, &other.0))
    }

    pub fn is_deferred(&self) -> bool {
        self.fate().is_none()
    }

    /// Returns once the entry has been given to the log, or never will be.
    pub async fn logged(&self) {
        if let Way::Deferred(deferred) = &self.0 {
            deferred.wait().await;
        }
    }

    pub async fn wait(&self) -> Durability {
        self.logged().await;
        *self.fate().expect("it has been logged").0.durability.wait().await
    }

    pub fn is_durable(&self) -> bool {
        self.fate().is_some_and(|fate| fate.0.is_durable.load(Ordering::Acquire))
    }

    /// The positions that may still have to be stored before this gate opens.
    pub(super) fn needs(&self) -> Positions {
        if self.is_durable() {
            Positions::default()
        } else {
            self.fate().expect("it has been logged").needs()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferred_gate_is_the_one_that_it_has_joined() {
        let (deferred, logged) = (Gate::deferred(), Fate::default().gate());
        deferred.join(&logged);
        assert!(deferred.is(&deferred) && deferred.is(&logged) && !deferred.is(&Fate::default().gate()));
    }
}
