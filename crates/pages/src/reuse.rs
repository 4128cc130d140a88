//! How much a node keeps coming back to, of what its memory does not hold.
//!
//! A page that is wanted once gains nothing from any cache. So this counts those that were loaded twice within an hour, on a
//! sample. Loads from the disk count too, or the figure would vanish as soon as the disks had room.

use std::time::Duration;

use host::{Instant, Map};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::page::PageNumber;

const WITHIN: Duration = Duration::from_secs(3600);
/// So many samples stand for one full cache, and no more are kept than stand for sixteen.
const SAMPLES_IN_A_CACHE: u64 = 256;
const MOST_SAMPLES: usize = 16 * SAMPLES_IN_A_CACHE as usize;

/// When each sampled page was last loaded, and when before that.
#[derive(Default)]
pub(crate) struct Reuse(Mutex<Map<u64, (Instant, Option<Instant>)>>);

fn one_in(cached_pages: u64) -> u64 {
    (cached_pages / SAMPLES_IN_A_CACHE).max(1)
}

impl Reuse {
    pub fn note(
        &self,
        shard: &str,
        pages: impl Iterator<Item = PageNumber>,
        cached_pages: u64,
        now: Instant,
    ) {
        let hashes = pages.map(|page| xxh3_64_with_seed(shard.as_bytes(), page.into()));
        for hash in hashes.filter(|it| it.is_multiple_of(one_in(cached_pages))) {
            let mut samples = self.0.lock();
            let before = samples.get(&hash).map(|&(last, _)| last);
            if before.is_some() || samples.len() < MOST_SAMPLES {
                samples.insert(hash, (now, before));
            }
        }
    }

    pub fn pages(&self, cached_pages: u64, now: Instant) -> u64 {
        let mut samples = self.0.lock();
        samples.retain(|_, (last, _)| now - *last < WITHIN);
        let reused = samples.values().filter(|(_, before)| before.is_some_and(|it| now - it < WITHIN));
        reused.count() as u64 * one_in(cached_pages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_loaded_twice_within_an_hour_counts() {
        let (reuse, cache) = (Reuse::default(), 100_000);
        let minute = |count: u64| Instant(Duration::from_secs(60 * count));
        reuse.note("a", 0..1_000_000, cache, minute(0));
        reuse.note("b", 0..200_000, cache, minute(0));
        assert_eq!(reuse.pages(cache, minute(1)), 0);
        reuse.note("a", 0..300_000, cache, minute(30));
        assert!((270_000..330_000).contains(&reuse.pages(cache, minute(31))));
        assert_eq!(reuse.pages(cache, minute(61)), 0);
        reuse.note("c", 0..10_000_000, cache, minute(62));
        assert_eq!(reuse.0.lock().len(), MOST_SAMPLES);
    }
}
