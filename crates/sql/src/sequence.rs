//! Sequences, and the grants that let a replayed statement draw the same values again.

use serde::{Deserialize, Serialize};

use crate::{Answer, Statement};

/// A sequence of which a statement needs more values than it was granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shortage;

impl Shortage {
    /// A statement, to be committed on its own, that takes the values from the sequence.
    pub fn reservation(&self) -> Statement {
        todo!()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grants;

impl Grants {
    pub fn add(&mut self, shortage: &Shortage, reserved: &Answer) {
        todo!()
    }
}
