//! How a moment that a client has been told outlives every node that heard of it.
//!
//! No later write may be stamped within that moment, even by a new node whose clock is behind. Such a node reads no
//! log before its first write, but it does list `nodes/`. So the moment is stored there as the key of a *time mark*,
//! and every listing moves its reader's clock up to the latest.
//!
//! A mark is deleted only once a later one has been seen. Later ones sort last, so a listing that is too late for one
//! finds its replacement. It begins shortly before the last mark that we know of, as [signposts](signpost) explain.

use std::{mem, time::Duration};

use bucket::{Bucket, Class, Listed, envelope};
use host::TICK;
use parking_lot::Mutex;

use crate::{clock::Clock, keys, names::Timestamp, signpost};

/// Our listings begin this long before the latest mark, to find and delete those of nodes whose clocks are behind.
const LOOK_BACK: Duration = Duration::from_secs(20);

/// The signpost counts in ticks, which is as often as a node stores a mark.
fn ticks(moment: Timestamp) -> u64 {
    moment.micros().max(0) as u64 / TICK.as_micros() as u64
}

/// A time mark's moment, or the date of a node's mark.
fn time_told_by(mark: &Listed) -> Option<Timestamp> {
    let date = || keys::parse_mark(&mark.key).and(mark.modified).map(Timestamp::from_micros);
    keys::parse_time_mark(&mark.key).or_else(date)
}

pub struct TimeMarks {
    bucket: Bucket,
    /// All but the latest of those in our last listing.
    outdated: Mutex<Vec<(Timestamp, String)>>,
    latest: Mutex<Timestamp>,
}

impl TimeMarks {
    pub(super) fn new(bucket: &Bucket) -> Self {
        Self {
            bucket: bucket.for_class(Class::Heartbeat),
            outdated: Mutex::default(),
            latest: Mutex::default(),
        }
    }

    /// How long to leave between two marks. Each takes three of the most urgent requests, and must not crowd out commits.
    pub fn gap(&self) -> Duration {
        TICK.max(3 * self.bucket.fair_gap())
    }

    pub async fn store(&self, moment: Timestamp) {
        self.bucket.put(&keys::time_mark(moment), envelope::wrap(&moment)).await;
    }

    /// For a new node, before its first listing.
    pub(super) async fn read_signpost(&self) {
        let micros = signpost::read(&self.bucket, keys::TIME).await.saturating_mul(TICK.as_micros() as u64);
        *self.latest.lock() = Timestamp::from_micros(micros.try_into().unwrap_or(0));
    }

    /// Lists all nodes' marks and the latest time mark, and moves the `clock` up to that.
    pub(super) async fn list_nodes(&self, clock: &Clock) -> Vec<Listed> {
        loop {
            let known = Some(*self.latest.lock()).filter(|&moment| moment > Timestamp::default());
            let after = known.map(|moment| keys::time_mark(moment.minus(LOOK_BACK)));
            let mut listed = self.bucket.list(keys::NODES, after.as_deref()).await;
            // No checksum covers a listing, and the clock never goes back.
            if listed.iter().filter_map(time_told_by).any(|moment| clock.is_far_ahead(moment)) {
                listed = self.bucket.list(keys::NODES, after.as_deref()).await;
            }
            let mut marks = Vec::from_iter(
                listed.iter().filter_map(|it| Some((keys::parse_time_mark(&it.key)?, it.key.clone()))),
            );
            marks.sort_unstable();
            let latest = marks.pop().map(|(moment, _)| moment);
            clock.observe(latest.unwrap_or_default());
            *self.latest.lock() = latest.unwrap_or_default();
            *self.outdated.lock() = marks;
            if latest.is_some() || known.is_none() {
                return listed;
            }
        }
    }

    pub async fn delete_outdated(&self) {
        let (moments, marks): (Vec<_>, _) = mem::take(&mut *self.outdated.lock()).into_iter().unzip();
        let (Some(&oldest), latest) = (moments.first(), *self.latest.lock()) else { return };
        self.bucket.delete(marks).await;
        signpost::advance(&self.bucket, keys::TIME, ticks(oldest), ticks(latest)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use host::Host;
    use stores::{Latency, MemoryStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_leap_in_time_is_believed_only_if_a_second_listing_shows_it() {
        for is_real in [false, true] {
            let host = Host::paused(|| u64::MAX / 2);
            let (store, clock) = (MemoryStore::new(host.clone(), Latency::millis(40, 40)), Clock::new(&host));
            let marks = TimeMarks::new(&Bucket::new(host.clone(), Arc::new(store.clone())));
            let tomorrow = clock.now().plus(Duration::from_secs(86_400));
            marks.store(tomorrow).await;
            let after_one_listing = async {
                host.sleep(Duration::from_millis(40)).await;
                store.objects().retain(|_, _| is_real);
            };
            tokio::join!(biased; marks.list_nodes(&clock), after_one_listing);
            assert_eq!(clock.latest() >= tomorrow, is_real);
        }
    }
}
