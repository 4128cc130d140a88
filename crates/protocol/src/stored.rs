//! What objects say of each other, so that one which the bucket has lost is missed.
//!
//! A writer may die while any of its last positions is on its way, so a gap proves nothing by itself. But whoever has
//! heard that a position was stored says so in the next object that it writes anyway. That stays true for ever,
//! whatever becomes of the speaker, so a sound bucket never contradicts it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::names::{Position, Term};

/// The positions of one write-ahead log that its writer knew to be stored. Of two, the greater says more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stored {
    below: Position,
    /// One bit for each position from there on.
    beyond: u64,
}

impl Stored {
    pub(crate) fn new(below: Position, beyond: impl Iterator<Item = Position>) -> Self {
        Self { below, beyond: beyond.map(|position| 1 << (position.0 - below.0)).sum() }
    }

    pub(crate) fn contains(self, position: Position) -> bool {
        position.0.checked_sub(self.below.0).is_none_or(|bit| bit < 64 && self.beyond >> bit & 1 == 1)
    }
}

/// The terms in which a log has lately prepared, each with the position after the last that it is known to have stored.
pub(crate) type Terms = BTreeMap<Term, Position>;

/// An object that recovery needs is absent or unreadable.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Damage {
    #[error("object {0} is missing")]
    Missing(String),
    #[error(transparent)]
    Corrupt(#[from] bucket::envelope::Corrupt),
}
