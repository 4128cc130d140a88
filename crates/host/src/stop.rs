//! The end of a scope, which thousands of tasks wait for at any moment and nearly none sees.
//!
//! A list of them would be linked through the tasks themselves, so joining and leaving it would touch others' memory, which
//! has left the processor's cache. Here their wakers lie side by side, and a task that is polled again takes no lock.

use std::{
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use slab::Slab;

#[derive(Default)]
pub struct Stop {
    has_come: AtomicBool,
    waiting: Mutex<Slab<Waker>>,
}

impl Stop {
    pub fn has_come(&self) -> bool {
        self.has_come.load(SeqCst)
    }

    pub fn set(&self) {
        self.has_come.store(true, SeqCst);
        let waiting = Vec::from_iter(self.waiting.lock().iter().map(|(_, waker)| waker.clone()));
        waiting.into_iter().for_each(Waker::wake);
    }

    pub fn wait(&self) -> impl Future<Output = ()> {
        Waiting { stop: self, place: None }
    }
}

struct Waiting<'a> {
    stop: &'a Stop,
    /// With a copy of the waker that is there.
    place: Option<(usize, Waker)>,
}

impl Waiting<'_> {
    fn leave(&mut self) {
        // The last waker of a task drops that task, so it must outlive the lock.
        let _wakers = self.place.take().map(|(key, waker)| (self.stop.waiting.lock().remove(key), waker));
    }
}

impl Future for Waiting<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let waker = context.waker();
        if !self.place.as_ref().is_some_and(|(_, own)| own.will_wake(waker)) {
            self.leave();
            let key = self.stop.waiting.lock().insert(waker.clone());
            self.place = Some((key, waker.clone()));
        }
        if self.stop.has_come() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::Arc};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn it_wakes_whoever_polled_last_and_keeps_nobody_who_has_left() {
        for _ in 0..200 {
            let stop = Arc::new(Stop::default());
            let wait = |stop: Arc<Stop>| async move {
                let mut waiting = pin!(stop.wait());
                if waiting.as_mut().now_or_never().is_none() {
                    waiting.await;
                }
            };
            let tasks = Vec::from_iter((0..20).map(|_| tokio::spawn(wait(stop.clone()))));
            assert!(stop.wait().now_or_never().is_none());
            stop.set();
            futures::future::try_join_all(tasks).await.unwrap();
            assert!(stop.waiting.lock().is_empty());
        }
    }
}
