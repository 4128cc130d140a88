//! Flow control: the one scheduler that every request to the bucket passes.
//!
//! A node does not know how much its bucket can carry, and shares it with other nodes. If it took every
//! late request for a lost one and sent it again, all the others would get later still, and an overload
//! would outlive its cause. So everything here serves one rule: **a slower bucket makes a node send less.**
//!
//! - A request [waits](admission) until there is room in two [windows](window), one of requests and one of
//!   bytes. Both start small, widen with prompt answers and narrow with late ones. After 503s there is a
//!   [rate] limit too, and after connections are refused, a limit on [those](connections).
//! - A request is [repeated](repeats) only if others are being answered, and mostly out of one budget.
//! - [Measurements](timing) may shorten a wait, but never lengthen it past [`LONGEST_WAIT`]. The one exception is
//!   [a bulk transfer](patience) to a server that is known to be far behind.
//! - The windows also slow the sources of load: logs write less often, and writers wait before they run.
//!
//! Nothing here can change what is true. It only decides when a request is sent.

mod admission;
mod connections;
mod patience;
mod rate;
mod repeats;
mod report;
mod request;
mod state;
mod timing;
mod window;

use std::{sync::Arc, time::Duration};

use admission::Waiter;
use host::Host;
use parking_lot::{Mutex, MutexGuard};
pub use repeats::Flight;
pub use report::{Allowance, ClassReport, Limit, Report};
pub use request::{Class, Request, SMALL_BYTES, Verb};
pub use state::State;
pub use timing::{LONGEST_WAIT, Sounding, backoff};
use tokio::sync::oneshot;

pub struct Scheduler {
    host: Host,
    state: Mutex<State>,
}

/// Permission to send one attempt. It is held for as long as the attempt is in flight.
pub struct Connection(Arc<Scheduler>, Class);

/// A request's place in the windows. It is held from the first attempt until the answer.
pub struct Slot {
    scheduler: Arc<Scheduler>,
    pub flight: Flight,
}

type Permit = (Connection, Option<Slot>);

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.change(|state| state.admission.classes[self.1 as usize].in_flight -= 1);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.scheduler.change(|state| state.release(&mut self.flight, self.scheduler.host.now()));
    }
}

impl Scheduler {
    pub fn new(host: Host) -> Arc<Self> {
        Arc::new(Self { host, state: Mutex::default() })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Waits for a connection and, unless the attempt is a repeat, for a slot. A repeat uses the slot of its
    /// first attempt. Otherwise lost requests could hold every slot and block their own repeats.
    pub async fn acquire(self: &Arc<Self>, request: Request, is_repeat: bool) -> Permit {
        let ((granted, permit), since) = (oneshot::channel(), self.host.now());
        self.change(|state| state.admission.push(Waiter { request, is_repeat, since, granted }));
        permit.await.expect("a waiter is dropped only after its caller")
    }

    /// Changes the state, and then admits every waiting request that now has room.
    pub fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let result = change(&mut state);
        let admitted: Vec<_> = std::iter::from_fn(|| state.admit(now)).collect();
        let alarm = state.set_alarm(now);
        drop(state);

        alarm.into_iter().for_each(|wait| self.wake_after(wait));
        for (waiter, flight) in admitted {
            let slot = flight.map(|flight| Slot { scheduler: self.clone(), flight });
            drop(waiter.granted.send((Connection(self.clone(), waiter.request.class), slot)));
        }
        result
    }

    /// Answers make room in the windows, but only time passing lifts the limits on the rate and on connections.
    fn wake_after(self: &Arc<Self>, wait: Duration) {
        let scheduler = self.clone();
        self.host.spawn(async move {
            scheduler.host.sleep(wait.max(Duration::from_millis(1))).await;
            scheduler.change(|state| state.has_alarm = false);
        });
    }
}
