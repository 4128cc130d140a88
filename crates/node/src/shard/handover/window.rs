//! The one bound on what a node is handing over at a time, in the bytes that it must upload for that.
//!
//! A handover waits here while its group is still served, and counts for what it has yet to upload until its taker serves. So no group is stopped
//! behind a queue of uploads. Nobody knows what the link has to spare, or who else is moving. The window therefore begins
//! small for each wave of moves, and each handover widens or narrows it by how early or late its slowest step was. The last two
//! steps are requests of the size of a log's, so it stops growing when commits begin to feel it.

use std::{collections::BTreeMap, time::Duration};

use bucket::{Bucket, LONGEST_WAIT};
use host::{Host, Instant, TICK};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::times::LATELY;

/// What a shard counts for beside its changes: a manifest, a lease and their requests.
pub const SHARD_BYTES: usize = 32 << 10;
const FIRST_BYTES: usize = 32 * SHARD_BYTES;
const LEAST_BYTES: usize = 16 * SHARD_BYTES;
/// A handover moves the window by up to so many times its share. On an idle link that doubles it for each round of them.
const GAIN: f64 = 3.0;
/// On a quicker bucket, a step's time says more about our threads than about the link.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(80);

pub struct Window {
    host: Host,
    bucket: Bucket,
    /// Snapshots hold copies of their pages, so memory sets a bound too.
    most_bytes: usize,
    /// Held by the first in line.
    line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    size: usize,
    /// The bytes of each handover, by when it began and its number.
    shares: BTreeMap<(Instant, u64), usize>,
    count: u64,
    ended_at: Option<Instant>,
    /// As it was with no handover under way. It includes our own stalls, which fewer moves would not cure.
    round_trip: Duration,
}

impl State {
    /// One that is stuck, as on a slow server of the bucket, must not keep the others from moving.
    fn used(&self, now: Instant) -> usize {
        self.shares.iter().filter(|((began, _), _)| now - *began < LONGEST_WAIT).map(|(_, bytes)| bytes).sum()
    }
}

/// A handover's part of the window.
pub struct Share<'a> {
    window: &'a Window,
    key: (Instant, u64),
    /// What it counted for at first.
    bytes: usize,
    round_trip: Duration,
    /// The time that its slowest step took, as a multiple of what was allowed.
    lateness: Mutex<Option<f64>>,
}

impl Window {
    pub fn new(host: &Host, bucket: &Bucket, most_bytes: usize) -> Self {
        Self {
            host: host.clone(),
            bucket: bucket.clone(),
            most_bytes: most_bytes.max(FIRST_BYTES),
            line: tokio::sync::Mutex::default(),
            state: Mutex::default(),
            freed: Notify::new(),
        }
    }

    /// Waits for room, in order of arrival, and only then asks for the `bytes`.
    pub async fn enter(&self, bytes: impl Fn() -> usize) -> Share<'_> {
        let _first = self.line.lock().await;
        while !self.has_room() {
            self.host.timeout(TICK, self.freed.notified()).await;
        }
        self.join(bytes())
    }

    fn has_room(&self) -> bool {
        let state = self.state.lock();
        state.shares.is_empty() || state.used(self.host.now()) < state.size
    }

    /// Takes a share whether or not there is room.
    pub fn join(&self, bytes: usize) -> Share<'_> {
        let (now, mut state) = (self.host.now(), self.state.lock());
        if state.shares.is_empty() {
            state.round_trip = self.bucket.round_trip().max(LEAST_ROUND_TRIP);
            if state.ended_at.is_none_or(|at| now - at > LATELY) {
                state.size = FIRST_BYTES;
            }
        }
        state.count += 1;
        // One large group leaves room for the others to pass it.
        let (key, bytes) = ((now, state.count), bytes.min(state.size / 2));
        state.shares.insert(key, bytes);
        Share { window: self, key, bytes, round_trip: state.round_trip, lateness: Mutex::default() }
    }
}

impl Share<'_> {
    pub fn round_trips(&self, count: f64) -> Duration {
        self.round_trip.mul_f64(count)
    }

    /// Makes room for the next, when no more than this is left to upload.
    pub fn shrink_to(&self, left_bytes: usize) {
        self.window.state.lock().shares.insert(self.key, self.bytes.min(left_bytes));
        self.window.freed.notify_one();
    }

    /// Runs a step, which is late if it takes longer than `allowed`. That counts even if it is given up.
    pub async fn time<T>(&self, allowed: Duration, step: impl Future<Output = T>) -> T {
        let _timer = Timer { share: self, began: self.window.host.now(), allowed };
        step.await
    }
}

struct Timer<'a> {
    share: &'a Share<'a>,
    began: Instant,
    allowed: Duration,
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let lateness = (self.share.window.host.now() - self.began).div_duration_f64(self.allowed);
        let mut worst = self.share.lateness.lock();
        *worst = Some(worst.map_or(lateness, |worst| worst.max(lateness)));
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let (now, mut state) = (self.window.host.now(), self.window.state.lock());
        let used = state.used(now);
        state.shares.remove(&self.key);
        let step = GAIN * self.bytes as f64;
        if let Some(lateness) = *self.lateness.get_mut() {
            let size = if lateness <= 1.0 {
                // A few prompt moves say nothing of what hundreds would do.
                (state.size + (step * (1.0 - lateness)) as usize).min(state.size.max(4 * used))
            } else {
                state.size.saturating_sub((step * (1.0 - lateness.recip())) as usize)
            };
            state.size = size.clamp(LEAST_BYTES, self.window.most_bytes);
        }
        state.ended_at = Some(now);
        self.window.freed.notify_one();
    }
}
