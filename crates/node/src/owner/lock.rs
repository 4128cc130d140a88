//! A shard's lock. It is not fair, on purpose.
//!
//! A fair lock is handed to a task that is not running, and stays idle until the scheduler gets
//! round to it. On a busy node that is a millisecond or more for 30 µs of work, so once a queue
//! forms on a hot shard it never drains. Here a release frees the lock and wakes one waiter, and
//! whoever is running first takes it.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use tokio::sync::Notify;

#[derive(Default)]
pub struct Lock {
    held: AtomicBool,
    waiting: AtomicUsize,
    released: Notify,
}

pub struct Guard(Arc<Lock>);

impl Lock {
    pub fn try_take(self: &Arc<Self>) -> Option<Guard> {
        (!self.held.swap(true, Ordering::SeqCst)).then(|| Guard(self.clone()))
    }

    pub fn waiting(&self) -> usize {
        self.waiting.load(Ordering::Relaxed)
    }

    pub async fn take(self: &Arc<Self>) -> Guard {
        self.waiting.fetch_add(1, Ordering::SeqCst);
        let _place = Place(&self.waiting);
        loop {
            // In the queue before we try, or a release in between could go unnoticed.
            let mut released = pin!(self.released.notified());
            released.as_mut().enable();
            if let Some(guard) = self.try_take() {
                return guard;
            }
            released.await;
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.held.store(false, Ordering::SeqCst);
        if self.0.waiting.load(Ordering::SeqCst) > 0 {
            self.0.released.notify_one();
        }
    }
}

struct Place<'a>(&'a AtomicUsize);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn one_holds_it_at_a_time_and_nobody_is_forgotten() {
        let (lock, inside) = (Arc::new(Lock::default()), Arc::new(AtomicBool::new(false)));
        let contend = |contender: usize| {
            let (lock, inside) = (lock.clone(), inside.clone());
            tokio::spawn(async move {
                for _ in 0..500 {
                    // Some give up waiting, perhaps just as they are woken.
                    let patience = if contender.is_multiple_of(2) { Duration::ZERO } else { Duration::MAX };
                    let Ok(_guard) = tokio::time::timeout(patience, lock.take()).await else { continue };
                    assert!(!inside.swap(true, Ordering::SeqCst));
                    tokio::task::yield_now().await;
                    inside.store(false, Ordering::SeqCst);
                }
            })
        };
        futures::future::try_join_all((0..16).map(contend)).await.unwrap();
        assert_eq!(lock.waiting(), 0);
    }
}
