//! What a logged delta does to its file as a whole.
//!
//! The last release logged no [rows](crate::Rows) with a copy, a drop or a definition. The change feed finds those by this.

use std::ops::Range;

use crate::{
    delta::{Delta, HEADER},
    fork,
    image::IDENTITY,
};

/// Where a file's header has the two halves of its schema's fingerprint.
pub const FINGERPRINT: [Range<usize>; 2] = [68..72, 60..64];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outline {
    Keeps,
    Creates,
    Drops,
    /// It writes the file's identity. Unless that is the same as before, it drops the file and creates another.
    MayReplace,
    Redefines,
}

impl Outline {
    /// The delta may lack the pages that were staged whole.
    pub(crate) fn of(delta: &[u8]) -> Self {
        if !fork::split(delta).0.is_empty() {
            return Self::Creates;
        }
        let Some(Delta { pages_before, pages_after, patches }) = Delta::parse_up_to(delta, HEADER) else {
            return Self::Keeps;
        };
        let changes = |field: &Range<usize>| patches.iter().any(|header| header.writes_to(field));
        match (pages_before, pages_after) {
            (0, 0) => Self::Keeps,
            (0, _) => Self::Creates,
            (_, 0) => Self::Drops,
            _ if changes(&IDENTITY) => Self::MayReplace,
            _ if FINGERPRINT.iter().any(changes) => Self::Redefines,
            _ => Self::Keeps,
        }
    }
}
