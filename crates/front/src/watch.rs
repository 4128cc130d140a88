//! Time limits and cancel requests. Both only ask the backend to stop: it alone knows whether a
//! commit is already in flight, so its future always runs to the end.

use std::{pin::Pin, time::Duration};

use futures::future::BoxFuture;
use host::{Host, Instant};

use crate::Cancel;

/// A time limit is counted down in steps of this. If the clock jumps, or the process is paused, that costs
/// a statement one step, and its client is not told that it ran for too long when it hardly ran at all.
const STEP: Duration = Duration::from_secs(5);

/// The time of several pieces of work that have one limit between them.
pub struct Laps {
    /// `None` if the first is not to count.
    last: Option<Instant>,
    spent: Duration,
}

impl Laps {
    pub fn from(start: Option<Instant>) -> Self {
        Self { last: start, spent: Duration::ZERO }
    }

    /// At the end of each. A jump of the clock looks like a long one, so none counts for more than a step, or a quarter of the limit.
    pub fn exceed(&mut self, limit: Duration, now: Instant) -> bool {
        let lap = self.last.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.spent += lap.min(STEP.max(limit / 4));
        self.spent > limit
    }
}

/// One timer for all of a connection's deadlines. A deadline later than the one that it is set for
/// waits for that one to pass, so a busy connection sets it once in a few seconds, not once a transaction.
pub struct Watch {
    host: Host,
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
}

impl Watch {
    pub fn new(host: Host) -> Self {
        Self { host, timer: None }
    }

    pub fn wakes_by(&self, deadline: Instant) -> bool {
        self.timer.as_ref().is_some_and(|(set_for, _)| *set_for <= deadline)
    }

    pub fn unset(&mut self) {
        self.timer = None;
    }

    /// `None` never comes.
    pub async fn until(&mut self, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return std::future::pending().await };
        loop {
            match &mut self.timer {
                Some((set_for, timer)) if *set_for <= deadline => {
                    timer.await;
                    if self.timer.take().is_some_and(|(set_for, _)| set_for == deadline) {
                        return;
                    }
                }
                _ => self.timer = Some((deadline, self.host.sleep_until(deadline))),
            }
        }
    }

    /// Awaits `work`, and sets `cancel` if it takes longer than `limit`.
    pub async fn limit<T>(
        &mut self,
        limit: Option<Duration>,
        cancel: &Cancel,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        let mut left = limit;
        let done = loop {
            cancel.allow(&self.host, left);
            let step_ends = left.map(|left| self.host.now() + left.min(STEP));
            tokio::select! {
                biased;
                done = &mut work => break done,
                () = self.until(step_ends) => left = left.map(|left| left.saturating_sub(STEP)),
            }
            if left == Some(Duration::ZERO) {
                cancel.time_out();
                break work.await;
            }
        };
        cancel.allow(&self.host, None);
        done
    }
}
