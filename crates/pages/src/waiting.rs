//! Lets others see that a run is blocked on its thread until a page comes, and for how long it has been.

use std::{cell::RefCell, sync::Arc, time::Duration};

use host::Host;
use parking_lot::Mutex;

/// Of the threads that it watches, how many are blocked, and the length of their waits that have ended.
#[derive(Clone, Default)]
pub struct Waiters(Arc<Mutex<(usize, Duration)>>);

thread_local! {
    static WATCHING: RefCell<Option<(Waiters, Host)>> = const { RefCell::new(None) };
}

impl Waiters {
    /// Watches this thread while it does `work`.
    pub fn watch<T>(&self, host: &Host, work: impl FnOnce() -> T) -> T {
        let before = WATCHING.replace(Some((self.clone(), host.clone())));
        let done = work();
        WATCHING.set(before);
        done
    }

    pub fn any(&self) -> bool {
        self.0.lock().0 > 0
    }

    pub fn time(&self) -> Duration {
        self.0.lock().1
    }

    /// Counts this thread as blocked during `wait`, if it is watched.
    pub fn count<T>(wait: impl FnOnce() -> T) -> T {
        let Some((waiters, host)) = WATCHING.with_borrow(Option::clone) else { return wait() };
        waiters.0.lock().0 += 1;
        let (began, done) = (host.now(), wait());
        let (count, time) = &mut *waiters.0.lock();
        (*count, *time) = (*count - 1, *time + (host.now() - began));
        done
    }
}
