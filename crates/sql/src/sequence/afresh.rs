//! Values that COMMIT may draw afresh.
//!
//! Nobody sees the ids of a transaction that arrived whole until it has committed. So its steps draw them without
//! [locking](crate::locks) the rows that they have changed. COMMIT has those rows and the counter to itself. If the counter
//! stands where the transaction left it, no other has a later value, and its own are in order. Otherwise it takes new ones there.
//! `models/draws.py` checks the rule.

use std::collections::BTreeMap;

use super::{Shortage, grants::Position};
use crate::{Answer, Statement};

/// Where a transaction's reservations have left one database's counters, by their lives. Each says whether others have
/// drawn between two of those.
#[derive(Default)]
pub struct LeftAt(BTreeMap<i64, (Position, bool)>);

impl LeftAt {
    /// For each reservation, in order.
    pub fn note(&mut self, shortage: &Shortage, reserved: &Answer) {
        let Some(position) = shortage.moved_to(reserved) else { return };
        let has_gap = self
            .0
            .get(&shortage.life)
            .is_some_and(|&((last, _), has_gap)| has_gap || shortage.value_before(reserved) != Some(last));
        self.0.insert(shortage.life, (position, has_gap));
    }
}

impl Statement {
    /// For a step that is about to run. From format 15 on.
    pub fn draw_without_locks(&mut self) {
        self.grants.iter_mut().for_each(|grants| grants.waive_locks());
    }

    /// Takes that back.
    pub fn draw_with_locks(&mut self) {
        self.grants.iter_mut().for_each(|grants| grants.require_locks());
    }

    pub fn draws_without_locks(&self) -> bool {
        self.grants.as_ref().is_some_and(|grants| grants.waives_locks())
    }

    /// For a step that goes with its COMMIT. From format 15 on.
    pub fn draw_afresh_if_overtaken(&mut self, left_at: &LeftAt) {
        let position = |life| left_at.0.get(&life).map(|&(at, has_gap)| Some(at).filter(|_| !has_gap));
        self.grants.iter_mut().for_each(|grants| grants.keep_only_at(position));
    }

    pub fn may_draw_afresh(&self) -> bool {
        self.grants.as_ref().is_some_and(|grants| grants.may_be_replaced())
    }
}

impl Answer {
    /// Its [outline](Self::outline), whichever values it has drawn.
    pub fn outline_without_values(&self) -> Option<[u8; 16]> {
        let mut bare = self.clone();
        bare.effects.iter_mut().flat_map(|it| &mut it.drew).for_each(|drew| drew.blank());
        bare.outline()
    }
}
