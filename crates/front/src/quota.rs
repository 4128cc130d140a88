//! Counts of recent events by key, for whatever a client must not be able to do without end.

use std::{collections::BTreeMap, time::Duration};

use host::Instant;

/// Strangers choose some keys, so there is a bound. Beyond it, a new key takes another's place.
const MAX_KEYS: usize = 1 << 16;
const PRUNE_EVERY: Duration = Duration::from_secs(10);

/// A leaky bucket for each key: it holds `burst` events, and forgets one in each `interval`.
pub struct Quota<K> {
    burst: u32,
    interval: Duration,
    /// When each key's bucket will be empty.
    empty_at: BTreeMap<K, Instant>,
    pruned_at: Instant,
}

impl<K: Ord> Quota<K> {
    pub fn new(burst: u32, interval: Duration) -> Self {
        Self { burst, interval, empty_at: BTreeMap::new(), pruned_at: Instant::default() }
    }

    /// The events that have not been forgotten yet.
    pub fn recent(&self, key: &K, now: Instant) -> u32 {
        let left = self.empty_at.get(key).map_or(Duration::ZERO, |&empty_at| empty_at - now);
        left.as_nanos().div_ceil(self.interval.as_nanos()) as u32
    }

    /// Counts an event, unless the bucket is full.
    pub fn take(&mut self, key: K, now: Instant) -> bool {
        if self.recent(&key, now) >= self.burst {
            return false;
        }
        if now - self.pruned_at >= PRUNE_EVERY {
            self.empty_at.retain(|_, empty_at| *empty_at > now);
            self.pruned_at = now;
        }
        if self.empty_at.len() >= MAX_KEYS && !self.empty_at.contains_key(&key) {
            self.empty_at.pop_first();
        }
        let empty_at = self.empty_at.entry(key).or_default();
        *empty_at = now.max(*empty_at) + self.interval;
        true
    }
}
