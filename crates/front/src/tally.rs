//! Counts what a session keeps for as long as it lives, whoever holds it.
//!
//! Prepared statements, settings and savepoints are shared. A portal or a pending statement can keep one
//! alive long after the session has replaced it, so adding up what the session can still name misses
//! gigabytes. Each of them carries a [`Weight`] instead, which leaves the [`Tally`] when it is dropped.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The sum of one session's weights, in bytes.
#[derive(Clone, Default)]
pub struct Tally(Arc<AtomicUsize>);

pub struct Weight {
    tally: Tally,
    bytes: usize,
}

impl Tally {
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn weigh(&self, bytes: usize) -> Weight {
        self.0.fetch_add(bytes, Relaxed);
        Weight { tally: self.clone(), bytes }
    }
}

impl Weight {
    pub fn tally(&self) -> &Tally {
        &self.tally
    }
}

/// A copy of the value takes as much memory again.
impl Clone for Weight {
    fn clone(&self) -> Self {
        self.tally.weigh(self.bytes)
    }
}

impl Drop for Weight {
    fn drop(&mut self) {
        self.tally.0.fetch_sub(self.bytes, Relaxed);
    }
}
