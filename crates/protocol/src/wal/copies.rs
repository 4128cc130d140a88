//! Nothing counts while one object alone holds it. What the bucket loses of a log's last moments could not otherwise be
//! told from what never arrived.
//!
//! So each batch also goes to a second key, as a *copy* that seldom carries anything. We wait for any two objects, and not for a
//! position and its own copy, so that the quickest PUTs still count. `models/batch_copies.py` checks the rule.
//!
//! A batch of format 12 counted alone, so a successor must be able to tell which kind a damaged one was. No position that has a
//! copy is therefore sent before the log's first copy is stored, or a *mark* that says where copies begin and outlasts truncation.

/// One of the objects that a position is sent as.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Object {
    Position,
    Copy,
}

impl Object {
    /// In the order of [their keys](crate::keys::position_and_copy).
    pub const OF_A_POSITION: [Self; 2] = [Self::Position, Self::Copy];
}

/// The stored objects that hold something.
#[derive(Default)]
pub(super) struct Holders {
    count: usize,
    /// A successor that has yet to hear of format 13 seals no copies, so those alone prove nothing.
    has_position: bool,
}

impl Holders {
    /// Returns whether they are now enough.
    pub fn add(&mut self, object: Object) -> bool {
        self.count += 1;
        self.has_position |= object != Object::Copy;
        self.count >= 2 && self.has_position
    }
}
