//! Whether the cluster's machines keep stalling for a moment, as they do when their hosts are short of processors.
//!
//! A payment is aborted for a node's silence so that those built on it need not wait for that node. But on busy shards
//! those are thousands, which must all run again, so it pays only if silence is rare and means failure. While nodes keep
//! falling silent and coming back, the cluster is *unsteady*, and payments wait for longer. Whoever sees that tells everyone,
//! since any participant can have a payment aborted. See journal/holding-on-starved-machines.md.

use std::{collections::VecDeque, time::Duration};

use host::{Instant, TICK};

use super::link::longest_patience;
use crate::times::LATELY;

/// The cluster is unsteady after so many hiccups, one after another, within half of [`LATELY`]. A single fault causes one or two.
const MANY: usize = 4;

#[derive(Default)]
pub struct Hiccups {
    /// When the last few ended, oldest first.
    ended_at: VecDeque<Instant>,
    unsteady_until: Instant,
}

impl Hiccups {
    /// Notes that a peer's answer or a timer of ours was late. Returns whether to tell everyone that the cluster is unsteady.
    pub fn note(&mut self, now: Instant, late_by: Duration) -> bool {
        if late_by < TICK || self.ended_at.back().is_some_and(|&last| now - last < late_by) {
            return false;
        }
        self.ended_at.retain(|&at| now - at < LATELY / 2);
        self.ended_at.push_back(now);
        self.ended_at.len() >= MANY && self.unsteady_until - now < LATELY
    }

    pub fn hear(&mut self, now: Instant) {
        self.unsteady_until = now + 2 * LATELY;
    }

    /// The silence that a healthy node may keep.
    pub fn longest(&self, now: Instant) -> Duration {
        if now < self.unsteady_until { longest_patience() } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_separate_hiccups_count_and_not_for_ever() {
        let (mut hiccups, at) = (Hiccups::default(), |ticks: u32| Instant(TICK * ticks));
        assert!(!(0..50).any(|_| hiccups.note(at(30), 20 * TICK)), "one pause makes many answers late");
        assert!(!(5..50).any(|turn| hiccups.note(at(20 * turn), 2 * TICK)), "these are too seldom");
        assert_eq!(
            [2000, 2010, 2020, 2030].map(|it| hiccups.note(at(it), 2 * TICK)),
            [false, false, false, true]
        );
        hiccups.hear(at(2030));
        assert!(!hiccups.note(at(2040), 2 * TICK), "everyone knows");
        assert_eq!([2200, 2240].map(|it| hiccups.longest(at(it))), [longest_patience(), Duration::ZERO]);
    }
}
