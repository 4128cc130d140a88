//! Timers that are used again.
//!
//! Each transaction sets about four time limits of some seconds, and none of them is ever reached. Setting
//! a timer of tokio's and dropping it each take a lock that all threads share. Moving one to a later time
//! takes none. So a thread keeps the timers that it has finished with, still set, and moves them on.

use std::{
    cell::RefCell,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::BoxFuture;
use tokio::{
    runtime::{Handle, Id},
    time::Sleep,
};

/// Timers are kept by their length in whole seconds, so that a move is nearly always to a later time.
const LENGTHS: usize = 5;
/// A log write ends some hundreds of waits at once.
const MOST_KEPT: usize = 256;

/// A timer works only with the runtime that made it.
type Spare = (Id, Pin<Box<Sleep>>);

thread_local! {
    static SPARES: [RefCell<Vec<Spare>>; LENGTHS] = const { [const { RefCell::new(Vec::new()) }; LENGTHS] };
}

pub fn sleep(runtime: &Handle, duration: Duration) -> BoxFuture<'static, ()> {
    let Some(length) = (1..=LENGTHS as u64).position(|seconds| seconds == duration.as_secs()) else {
        return Box::pin(tokio::time::sleep(duration));
    };
    let timer = match SPARES.with(|spares| spares[length].borrow_mut().pop()) {
        Some((id, mut timer)) if id == runtime.id() => {
            timer.as_mut().reset(tokio::time::Instant::now() + duration);
            timer
        }
        _ => {
            let _entered = runtime.enter();
            Box::pin(tokio::time::sleep(duration))
        }
    };
    Box::pin(Borrowed { spare: Some((runtime.id(), timer)), length })
}

struct Borrowed {
    spare: Option<Spare>,
    length: usize,
}

impl Future for Borrowed {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.spare.as_mut().expect("it is given back only when dropped").1.as_mut().poll(context)
    }
}

impl Drop for Borrowed {
    /// The timer keeps its last waker until it is used again or ends. That can wake a task once for nothing.
    fn drop(&mut self) {
        let _ = SPARES.try_with(|spares| {
            let mut spares = spares[self.length].borrow_mut();
            if spares.len() < MOST_KEPT {
                spares.extend(self.spare.take());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_timer_that_is_used_again_ends_at_its_new_time() {
        let sleep = |milliseconds| sleep(&Handle::current(), Duration::from_millis(milliseconds));
        // Moved on, moved back, and set again after it has ended.
        for (first, idle, second) in [(2000, 500, 2000), (2900, 0, 2100), (2000, 3000, 2000)] {
            assert_eq!(sleep(first).now_or_never(), None);
            tokio::time::sleep(Duration::from_millis(idle)).await;
            let began = Instant::now();
            sleep(second).await;
            assert_eq!(began.elapsed(), Duration::from_millis(second));
            assert_eq!(SPARES.with(|spares| spares[1].borrow().len()), 1);
        }
    }
}
