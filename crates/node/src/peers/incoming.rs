//! The calls that one peer has open with us. Their work stops when the peer cancels them, and when
//! the peer itself is gone: otherwise a statement could hold its database's lock for ever.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use front::Cancel;
use host::{Host, Map};
use parking_lot::Mutex;

use super::link::{HANG_UP_AFTER, REASSURE_EVERY};

#[derive(Default)]
pub struct Incoming {
    calls: Mutex<Map<u64, Cancel>>,
    heard: AtomicBool,
}

impl Incoming {
    pub fn open(&self, host: &Host, id: u64, time_left: Option<Duration>) -> Cancel {
        let cancel = Cancel::default();
        // A little more, so that a caller that is alive is the first to know, even if its clock is slower.
        cancel.allow(host, time_left.map(|time| time.saturating_add(time / 500 + Duration::from_millis(20))));
        self.calls.lock().insert(id, cancel.clone());
        cancel
    }

    pub fn close(&self, id: u64) {
        self.calls.lock().remove(&id);
    }

    pub fn cancel(&self, id: u64) {
        self.calls.lock().get(&id).inspect(|cancel| cancel.abandon());
    }

    pub fn hear(&self) {
        self.heard.store(true, Relaxed);
    }

    /// Never ends. Abandons the open calls when the peer falls silent, as one that is paused or cut off
    /// does, and when this future is dropped with the connection.
    pub async fn watch(&self, host: &Host) -> std::convert::Infallible {
        let calls = Abandoning(self);
        // Counted in rounds and not by the clock, so that a pause of our own is not held against the peer.
        let mut quiet_for = Duration::ZERO;
        loop {
            host.sleep(REASSURE_EVERY).await;
            quiet_for =
                if self.heard.swap(false, Relaxed) { Duration::ZERO } else { quiet_for + REASSURE_EVERY };
            if quiet_for >= HANG_UP_AFTER {
                calls.abandon();
            }
        }
    }
}

struct Abandoning<'a>(&'a Incoming);

impl Abandoning<'_> {
    fn abandon(&self) {
        self.0.calls.lock().values().for_each(|cancel| cancel.abandon());
    }
}

impl Drop for Abandoning<'_> {
    fn drop(&mut self) {
        self.abandon();
    }
}
