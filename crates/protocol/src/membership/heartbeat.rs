//! Heartbeats whose order shows in a listing.
//!
//! A PUT that timed out can land a minute later, and must not make a dead node look alive. A listing
//! gives only an ETag and a size, so each heartbeat is one byte longer than the last, in a cycle.

use bucket::envelope;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SIZES: u64 = 100;
/// One that is up to this many behind is late. Further behind than that, it is ahead.
const MOST_BEHIND: u64 = 20;
/// From here on, the envelope adds the same to every size.
const LEAST_BYTES: u64 = 16;

/// Noise, so that it does not compress.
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
