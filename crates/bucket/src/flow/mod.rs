//! Flow control: the one scheduler that every request to the bucket passes.
//!
//! A node does not know how much its bucket can carry, and shares it with nodes that it does not ask.
//! We once took every late request for a lost one and sent it again. Behind a finite link that made
//! all the others later, and the overload outlived its cause. Hence the rule that everything here
//! serves: **a slower bucket makes a node send less.**
//!
//! - Requests wait in a [queue] by [`Class`], and go when the [limits] have room: requests a second,
//!   requests in flight, and bytes in flight each way. All are learnt from answers.
//! - A request is retried or hedged only [on evidence](State::may_retry) that it, and not the bucket, is slow.
//! - Those who make the load read the limits back: logs write larger batches less often, and writers
//!   wait before they run.
//!
//! Nothing here can change what is true. It only decides when a request is sent.

mod limits;
mod queue;
mod report;
mod request;
mod state;
mod timing;

use std::{sync::Arc, time::Duration};

use host::{Host, Instant};
use parking_lot::{Mutex, MutexGuard};
use queue::Waiter;
pub use report::{Allowance, ClassReport, Limit, Report};
pub use request::{Class, Request, SMALL_BYTES, Verb};
pub use state::{RetryReason, Sent, State};
pub use timing::{SLOWEST, backoff, time_limit};
use tokio::sync::oneshot;

pub struct Scheduler {
    host: Host,
    state: Mutex<State>,
}

/// Permission to send one attempt.
pub struct Permit {
    pub sent: Sent,
    pub connection: Connection,
    pub slot: Option<Slot>,
}

/// Held for as long as an attempt is in flight.
pub struct Connection(Arc<Scheduler>, Class);

/// A request's place in the windows. It is held across retries, until the request is answered or
/// turns out to be stuck for a reason of its own.
pub struct Slot(Arc<Scheduler>, Request, Sent);

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.change(|state| state.disconnect(self.1));
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let now = self.0.host.now();
        self.0.change(|state| state.release_slot(&self.1, self.2, now));
    }
}

impl Scheduler {
    pub fn new(host: Host) -> Arc<Self> {
        Arc::new(Self { host, state: Mutex::default() })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub async fn acquire(self: &Arc<Self>, request: Request, needs_slot: bool) -> Permit {
        let (granted, permit) = oneshot::channel();
        self.change(|state| state.queue.push(Waiter { request, needs_slot, granted }));
        permit.await.expect("a waiter is dropped only after its caller")
    }

    /// Changes the state, and then admits every waiting request that now fits the limits.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        change(&mut state);
        let admitted: Vec<_> = std::iter::from_fn(|| state.admit(now)).collect();
        let alarm = state.set_alarm(now);
        drop(state);

        for (Waiter { request, needs_slot, granted }, sent) in admitted {
            let slot = needs_slot.then(|| Slot(self.clone(), request, sent));
            drop(granted.send(Permit { sent, connection: Connection(self.clone(), request.class), slot }));
        }
        if let Some(alarm) = alarm {
            self.wake_after(alarm, alarm - now);
        }
    }

    /// Answers free the other limits, but only time passing frees the rate limit, so it needs a timer.
    fn wake_after(self: &Arc<Self>, alarm: Instant, wait: Duration) {
        let scheduler = self.clone();
        self.host.spawn(async move {
            scheduler.host.sleep(wait.max(Duration::from_millis(1))).await;
            scheduler.change(|state| state.clear_alarm(alarm));
        });
    }
}
