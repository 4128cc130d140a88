//! When a key or a constraint trigger is checked.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    pub deferrable: bool,
    pub deferred: bool,
}
