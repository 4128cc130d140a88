//! What the simulated bucket can carry: the same model as the local bucket's, on the seeded clock.
//!
//! A transfer books one small quantum at a time, behind all that are already booked, so transfers
//! share the bandwidth evenly. A link without limits sets no timer and draws nothing, and so leaves
//! every seed as it would be without one.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant};
use lab::bucket::{Capacity, Habits, is_in_slow_sixth};
use parking_lot::Mutex;
use stores::Method;
use tokio::sync::Notify;

/// What HTTP adds to a request or an answer.
const HEADER_BYTES: usize = 500;
/// This much more still leaves a socket after its sender has given up.
const SOCKET_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
pub enum Way {
    Up,
    Down,
}

pub struct Link {
    world: Host,
    state: Mutex<State>,
    habits: Mutex<Habits>,
    resized: Notify,
    /// Each request in flight holds a clone.
    connections: Arc<()>,
}

#[derive(Default)]
struct State {
    capacity: Capacity,
    /// For the whole link and for the slow sixth's, each way.
    booked_until: [[Instant; 2]; 2],
}

/// Open until it is dropped.
pub struct Connection {
    _share: Arc<()>,
}

impl Link {
    pub fn new(world: Host) -> Self {
        Self {
            world,
            state: Mutex::default(),
            habits: Mutex::default(),
            resized: Notify::new(),
            connections: Arc::default(),
        }
    }

    /// What was booked at the old bandwidth is let through, or a squeeze would outlast its end.
    pub fn resize(&self, capacity: Capacity) {
        tracing::info!(?capacity, "the bucket's link");
        *self.state.lock() = State { capacity, ..State::default() };
        self.habits.lock().resize(capacity);
        self.resized.notify_waiters();
    }

    pub fn capacity(&self) -> Capacity {
        self.state.lock().capacity
    }

    /// Idle connections are not modelled, so the limit is one on requests in flight.
    pub fn connect(&self) -> Option<Connection> {
        let open = Arc::strong_count(&self.connections) as u64 - 1;
        let has_room = limit(self.capacity().connection_limit).is_none_or(|limit| open < limit);
        has_room.then(|| Connection { _share: self.connections.clone() })
    }

    /// Whether one more request is within the rates.
    pub fn admit(&self, method: Method, keys: &[String]) -> bool {
        self.habits.lock().admit(method, keys, self.world.now().0).is_ok()
    }

    /// Waits for as long as a listing spends on the markers of deleted keys.
    pub async fn pass_markers(&self, prefix: &str, after: &str, last: Option<&str>) {
        let time = self.habits.lock().time_among_markers(prefix, after, last);
        if !time.is_zero() {
            self.world.sleep(time).await;
        }
    }

    /// Returns whether all of a message about `keys` crossed. A long one does not, once it `is_abandoned`.
    pub async fn carry(
        &self,
        way: Way,
        keys: &[String],
        body_bytes: usize,
        is_abandoned: impl Fn() -> bool,
    ) -> bool {
        let (mut left, mut is_whole) = (HEADER_BYTES + body_bytes, true);
        let is_slow =
            keys.first().and_then(|key| key.split_once('/')).is_some_and(|it| is_in_slow_sixth(it.0));
        loop {
            let Capacity { bandwidth, slow_sixth, .. } = self.capacity();
            let links = [limit(bandwidth), limit(slow_sixth).filter(|_| is_slow)];
            let Some(narrowest) = links.into_iter().flatten().min().filter(|_| left > 0) else {
                return is_whole;
            };
            if left > SOCKET_BYTES && is_abandoned() {
                (left, is_whole) = (SOCKET_BYTES, false);
            }
            // A millisecond's worth, since each quantum costs a timer.
            let quantum = left.min((narrowest as usize / 1000).max(1500));
            self.world.timeout(self.book(way, links, quantum), self.resized.notified()).await;
            left -= quantum;
        }
    }

    /// Returns how long `bytes` take to cross all of the `links`.
    fn book(&self, way: Way, links: [Option<u64>; 2], bytes: usize) -> Duration {
        let (now, mut state) = (self.world.now(), self.state.lock());
        let waits = links.into_iter().zip(&mut state.booked_until).filter_map(|(bandwidth, booked_until)| {
            let (time, booked_until) = (bytes as f64 / bandwidth? as f64, &mut booked_until[way as usize]);
            *booked_until = now.max(*booked_until) + Duration::from_secs_f64(time);
            Some(*booked_until - now)
        });
        waits.max().unwrap_or_default()
    }
}

fn limit(setting: Option<u64>) -> Option<u64> {
    setting.filter(|limit| *limit > 0)
}
