//! Finding out where a future is waiting.
//!
//! A task that hangs has no stack to print. But polling it once more goes down through everything that it
//! waits in, so each such place only has to say that it was reached. Until somebody is looking, that costs
//! one read of a thread-local flag, and nothing is recorded or allocated.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    fmt,
    future::poll_fn,
    panic::Location,
    pin::Pin,
    task::Poll,
    time::Duration,
};

use crate::Host;

thread_local! {
    static IS_LOOKING: Cell<bool> = const { Cell::new(false) };
    static TRAIL: RefCell<Trail> = RefCell::default();
}

/// The places at which a future was found waiting, the innermost first.
#[derive(Default)]
pub struct Trail {
    places: Vec<&'static Location<'static>>,
    /// One of them is [`excused`].
    pub is_excused: bool,
}

impl fmt::Display for Trail {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let places = self.places.iter().map(|place| format!("{}:{}", place.file(), place.line()));
        f.write_str(&places.collect::<Vec<_>>().join(" in "))
    }
}

fn note(place: &'static Location<'static>, is_excused: bool) {
    if IS_LOOKING.get() {
        TRAIL.with_borrow_mut(|trail| {
            trail.is_excused |= is_excused;
            if !trail.places.contains(&place) {
                trail.places.push(place);
            }
        });
    }
}

/// Never ends. As a branch of a `select!`, it puts its caller's place on the trail.
#[track_caller]
pub fn waiting_here() -> impl Future<Output = Infallible> {
    let place = Location::caller();
    poll_fn(move |_| {
        note(place, false);
        Poll::Pending
    })
}

/// For a wait that may rightly take any time, because it is the work itself or because something else bounds it.
#[track_caller]
pub fn excused<F: Future + Unpin>(mut wait: F) -> impl Future<Output = F::Output> {
    let place = Location::caller();
    poll_fn(move |context| {
        let polled = Pin::new(&mut wait).poll(context);
        if polled.is_pending() {
            note(place, true);
        }
        polled
    })
}

impl Host {
    /// Awaits `work`, and shows `goes_on` where it is waiting after each `interval`. `None` if that says no.
    /// Work that is ready at once costs no timer.
    pub async fn watch<T>(
        &self,
        interval: Duration,
        mut work: Pin<&mut impl Future<Output = T>>,
        mut goes_on: impl FnMut(Trail) -> bool,
    ) -> Option<T> {
        loop {
            if let Some(done) = self.timeout(interval, &mut work).await {
                return Some(done);
            }
            let look = poll_fn(|context| {
                IS_LOOKING.set(true);
                let polled = work.as_mut().poll(context);
                IS_LOOKING.set(false);
                Poll::Ready((polled, TRAIL.take()))
            });
            match look.await {
                (Poll::Ready(done), _) => return Some(done),
                (Poll::Pending, trail) => goes_on(trail).then_some(())?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, pin::pin};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_watch_finds_each_place_and_can_end_a_wait_that_nothing_else_would() {
        let (host, mut seen) = (Host::paused(|| 0), Vec::new());
        let first_line = line!() + 2;
        let work = pin!(async {
            let inner = host.timeout(3 * SECOND / 2, pending::<()>());
            host.timeout(9 * SECOND, inner).await;
            excused(host.sleep(SECOND)).await;
            pending::<()>().await;
        });
        let look = |trail: Trail| {
            seen.push((
                Vec::from_iter(trail.places.iter().map(|place| place.line() - first_line)),
                trail.is_excused,
            ));
            seen.len() < 3
        };
        assert_eq!(host.watch(SECOND, work, look).await, None);
        assert_eq!(seen, [(vec![0, 1], false), (vec![2], true), (vec![], false)]);
    }
}
