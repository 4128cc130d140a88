//! Numbers for `txid_current()`, each of which only one transaction in the cluster has.
//!
//! A number is a microsecond that its node gives out once, and that incarnation's *series*. Nobody hands those out. An
//! incarnation's id hashes to a few candidates, and it takes one that is no candidate of any other in its roster. Each stores
//! its heartbeat before it lists, so of any two, at least one keeps clear of all that the other may take.

use std::{
    num::NonZeroU64,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use protocol::{IncarnationId, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a `bigint` has to spare beside the time.
const SERIES: u64 = 2048;
/// With a hundred incarnations in its roster, one in 16,000 finds all of its own among theirs. It then takes the one that they
/// would come to last, which is all but sure to be free.
const CANDIDATES: usize = 14;

pub struct Numbers {
    series: u64,
    last_micros: AtomicU64,
}

fn candidates(node: IncarnationId) -> impl DoubleEndedIterator<Item = usize> {
    (0..CANDIDATES as u64).map(move |turn| (xxh3_64_with_seed(&node.0.to_le_bytes(), turn) % SERIES) as usize)
}

impl Numbers {
    /// The dead count among the `others`, since their clocks may have been ahead of ours.
    pub fn new(me: IncarnationId, others: impl Iterator<Item = IncarnationId>) -> Self {
        let mut soonest = [CANDIDATES; SERIES as usize];
        for (turn, series) in others.filter(|&it| it != me).flat_map(|it| candidates(it).enumerate()) {
            soonest[series] = soonest[series].min(turn);
        }
        let series = candidates(me).rev().max_by_key(|&series| soonest[series]);
        Self { series: series.expect("there are candidates") as u64, last_micros: AtomicU64::new(0) }
    }

    pub fn next(&self, now: Timestamp) -> NonZeroU64 {
        let after = |last: u64| now.0.max(last + 1);
        let micros = after(self.last_micros.update(Relaxed, Relaxed, after));
        NonZeroU64::new(micros.wrapping_mul(SERIES) + self.series).unwrap_or(NonZeroU64::MIN)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn nodes_that_join_in_any_order_share_no_number_while_the_time_stands_still() {
        for seed in 0..300 {
            let draw = |turn: usize| xxh3_64_with_seed(&turn.to_le_bytes(), seed);
            let (nodes, mut given) = (Vec::from_iter((0..100).map(draw).map(IncarnationId)), BTreeSet::new());
            for (at, &me) in nodes.iter().enumerate() {
                let listed = at + draw(100 + at) as usize % (1 + seed as usize % 100);
                let numbers = Numbers::new(me, nodes.iter().copied().take(listed));
                assert!((0..3).all(|_| given.insert(numbers.next(Timestamp(7)))), "seed {seed}");
            }
        }
    }
}
