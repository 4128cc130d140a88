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
            let listed = self.bucket.list(keys::NODES, after.as_deref()).await;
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
