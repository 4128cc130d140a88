//! How many of a shard's queued writes to [merge](sql::Merged).
//!
//! One that cannot be merged may make those before it run twice. So the number grows slowly while merges succeed, and halves when
//! that happens. A shard whose writes all notify, or mostly miss a page, hardly ever tries.

use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// They hold the lock for about a millisecond.
const MOST: i32 = 32;
const AT_FIRST: i32 = 4;
/// So many run alone once even two could not be merged.
const REST: i32 = 64;

/// Below two, it counts up through a rest. Only the shard's lane uses it.
pub struct MergeSize(AtomicI32);

impl Default for MergeSize {
    fn default() -> Self {
        Self(AT_FIRST.into())
    }
}

impl MergeSize {
    /// `None` if the next write is to run alone.
    pub fn next(&self) -> Option<usize> {
        match self.0.load(Relaxed) {
            size @ 2.. => Some(size as usize),
            resting => {
                self.0.store(resting + 1, Relaxed);
                None
            }
        }
    }

    pub fn note(&self, has_succeeded: bool) {
        let next = match self.0.load(Relaxed) {
            size if has_succeeded => MOST.min(size + 1 + size / 8),
            ..=2 => 2 - REST,
            size => (size + 1) / 2,
        };
        self.0.store(next, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_that_keep_failing_become_rare_and_grow_again_once_they_succeed() {
        let size = MergeSize::default();
        let tries =
            |succeed| Vec::from_iter((0..1000).filter_map(|_| size.next().inspect(|_| size.note(succeed))));
        assert!(tries(false).len() < 20);
        assert_eq!(tries(true).last(), Some(&(MOST as usize)));
    }
}
