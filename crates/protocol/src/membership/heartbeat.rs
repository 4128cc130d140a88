//! A node's state, in a form that a listing shows.
//!
//! One LIST must tell us about every node, and it gives only each object's key and size. So the key holds
//! the node's address, and the size holds the rest: whether the node is cordoned, and a counter. The counter
//! orders heartbeats, because a PUT that timed out can land a minute later. It must then neither make a dead
//! node look alive, nor bring back a cordon that has been lifted.

use bucket::{envelope, format};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The counter wraps around at this.
const COUNTS: u64 = 64;
/// A heartbeat up to this many steps behind the last one is a late arrival. If it seems further behind than
/// that, the counter has wrapped around and it is newer.
const MOST_BEHIND: u64 = 20;
/// The smallest body. From this size up to the largest, the envelope adds a constant number of bytes.
const LEAST_BYTES: u64 = 128;
const ENVELOPE_BYTES: u64 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    count: u8,
    pub cordoned: bool,
}

impl Beat {
    pub(crate) fn next(self, cordoned: bool) -> Self {
        Self { count: (self.count + 1) % COUNTS as u8, cordoned }
    }

    pub(crate) fn is_after(self, last: Self) -> bool {
        (u64::from(last.count) + COUNTS - u64::from(self.count) % COUNTS) % COUNTS > MOST_BEHIND
    }

    /// The body begins with the newest format that we read. The rest is random, so that compression cannot change its size.
    pub(crate) fn encode(self, seed: u64) -> Bytes {
        let length = LEAST_BYTES + 2 * u64::from(self.count) + u64::from(self.cordoned);
        let noise = (1..length).map(|index| xxh3_64_with_seed(&[index as u8], seed) as u8);
        envelope::wrap(&Vec::from_iter([format::newest()].into_iter().chain(noise)))
    }

    pub(crate) fn of_size(size: u64) -> Self {
        let code = size.saturating_sub(LEAST_BYTES + ENVELOPE_BYTES);
        Self { count: (code / 2 % COUNTS) as u8, cordoned: code % 2 == 1 }
    }
}

/// The format that a heartbeat's node wrote it in, and the newest that it reads.
pub(super) fn formats(body: &[u8]) -> Option<(u8, u8)> {
    let said = *envelope::unwrap::<Vec<u8>>("", body).ok()?.first()?;
    let written = envelope::format_of(body);
    Some((written, if envelope::is_outdated(body) { written } else { said }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_shows_the_whole_heartbeat() {
        for (count, cordoned) in (0..COUNTS as u8).flat_map(|count| [(count, false), (count, true)]) {
            let beat = Beat { count, cordoned };
            assert_eq!(Beat::of_size(beat.encode(count.into()).len() as u64), beat);
        }
    }

    #[test]
    fn only_a_later_heartbeat_is_news() {
        let beat = |count: u64| Beat { count: (count % COUNTS) as u8, cordoned: false };
        for seen in MOST_BEHIND..3 * COUNTS {
            assert!((seen - MOST_BEHIND..=seen).all(|late| !beat(late).is_after(beat(seen))));
            assert!((seen + 1..seen + COUNTS - MOST_BEHIND).all(|later| beat(later).is_after(beat(seen))));
        }
    }
}
