//! Heartbeats whose order can be told from a listing.
//!
//! A PUT that timed out can land a minute later, and must not make a dead node look alive. A listing shows
//! only an ETag and a size, so we encode a counter in the size: each heartbeat is one byte longer than the
//! last, and the sizes wrap around.

use bucket::envelope;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SIZES: u64 = 100;
/// A heartbeat up to this many steps behind the last one is a late arrival. If it seems further behind than
/// that, the sizes have wrapped around and it is newer.
const MOST_BEHIND: u64 = 20;
/// The smallest body. From this size up, the envelope adds a constant number of bytes.
const LEAST_BYTES: u64 = 16;

/// The body of heartbeat number `count`. It is random, so that compression cannot change its size.
pub(crate) fn body(count: u64, seed: u64) -> Bytes {
    let noise = (0..LEAST_BYTES + count % SIZES).map(|index| xxh3_64_with_seed(&[index as u8], seed) as u8);
    envelope::wrap(&noise.collect::<Vec<_>>())
}

/// A heartbeat, as a listing shows it.
#[derive(Default)]
pub(crate) struct Beat {
    pub etag: String,
    pub size: u64,
}

impl Beat {
    pub fn is_news_after(&self, last: &Beat) -> bool {
        let behind = (last.size % SIZES + SIZES - self.size % SIZES) % SIZES;
        self.etag != last.etag && !(1..=MOST_BEHIND).contains(&behind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_heartbeat_is_news() {
        let beat = |count: u64| Beat { etag: count.to_string(), size: body(count, count).len() as u64 };
        for seen in MOST_BEHIND..3 * SIZES {
            assert!((seen - MOST_BEHIND..=seen).all(|late| !beat(late).is_news_after(&beat(seen))));
            assert!(
                (seen + 1..seen + SIZES - MOST_BEHIND).all(|later| beat(later).is_news_after(&beat(seen)))
            );
        }
    }
}
