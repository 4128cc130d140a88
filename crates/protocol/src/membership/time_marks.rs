//! How a moment that a client has been told outlives every node that heard of it.
//!
//! No later write may be stamped within that moment, even by a new node whose clock is behind. Such a node reads no
//! log before its first write, but it does list `nodes/`. So the moment is stored there as the key of a *time mark*,
//! and every listing moves its reader's clock up to the latest.
//!
//! A mark is deleted only once a later one has been seen. Later ones sort last, so a listing that is too late for one
//! finds its replacement.

use std::{mem, time::Duration};

use bucket::{Bucket, Class, Listed, envelope};
use host::TICK;
use parking_lot::Mutex;

use crate::{clock::Clock, keys, names::Timestamp};

pub struct TimeMarks {
    bucket: Bucket,
    /// All but the latest of those in our last listing.
    outdated: Mutex<Vec<Timestamp>>,
}

impl TimeMarks {
    pub(super) fn new(bucket: &Bucket) -> Self {
        Self { bucket: bucket.for_class(Class::Heartbeat), outdated: Mutex::default() }
    }

    /// How long to leave between two marks. Each takes three of the most urgent requests, and must not crowd out commits.
    pub fn gap(&self) -> Duration {
        TICK.max(3 * self.bucket.fair_gap())
    }

    pub async fn store(&self, moment: Timestamp) {
        self.bucket.put(&keys::time_mark(moment), envelope::wrap(&moment)).await;
    }

    pub(super) fn see(&self, listed: &[Listed], clock: &Clock) {
        let mut marks = Vec::from_iter(listed.iter().filter_map(|it| keys::parse_time_mark(&it.key)));
        clock.observe(marks.pop().unwrap_or_default());
        *self.outdated.lock() = marks;
    }

    pub async fn delete_outdated(&self) {
        let outdated = mem::take(&mut *self.outdated.lock());
        self.bucket.delete(outdated.into_iter().map(keys::time_mark).collect()).await;
    }
}
