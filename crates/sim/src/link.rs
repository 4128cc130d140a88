//! What the simulated bucket can carry: the same model as the local bucket's, on the seeded clock.
//!
//! A transfer books one small quantum at a time, behind all that are already booked, so transfers
//! share the bandwidth evenly. A link without limits sets no timer and draws nothing, and so leaves
//! every seed as it would be without one.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant};
use lab::bucket::{Capacity, Habits};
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
    /// For each way.
    booked_until: [Instant; 2],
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

    /// Returns whether all of the message crossed. A long one does not, once it `is_abandoned`.
    pub async fn carry(&self, way: Way, body_bytes: usize, is_abandoned: impl Fn() -> bool) -> bool {
        let (mut left, mut is_whole) = (HEADER_BYTES + body_bytes, true);
        while let Some(bandwidth) = limit(self.capacity().bandwidth).filter(|_| left > 0) {
            if left > SOCKET_BYTES && is_abandoned() {
                (left, is_whole) = (SOCKET_BYTES, false);
            }
            // A millisecond's worth, since each quantum costs a timer.
            let quantum = left.min((bandwidth as usize / 1000).max(1500));
            let wait = self.book(way, Duration::from_secs_f64(quantum as f64 / bandwidth as f64));
            self.world.timeout(wait, self.resized.notified()).await;
            left -= quantum;
        }
        is_whole
    }

    fn book(&self, way: Way, time: Duration) -> Duration {
        let (now, booked_until) = (self.world.now(), &mut self.state.lock().booked_until[way as usize]);
        *booked_until = now.max(*booked_until) + time;
        *booked_until - now
    }
}

fn limit(setting: Option<u64>) -> Option<u64> {
    setting.filter(|limit| *limit > 0)
}
