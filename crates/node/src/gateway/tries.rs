//! Whether a request that was refused is sent again, and when.
//!
//! A request has one [`Deadline`]. Each cause of a refusal is worth some share of that,
//! and after it the client hears 40001. A slow refusal fills the client's pool, so one that is sure to recur is worth none.
//! But while every node [restarts](super::pacing) the pool is full anyway, and a refusal would double its client's wait.

use std::time::Duration;

use host::Instant;

use super::pacing::Aftermath;
use crate::rpc::{
    deadline::Deadline,
    message::{StartPoint, Task},
    place::{LOCK_PATIENCE, OUTLASTS_A_HANDOVER},
    refusal::{Cause, Refusal},
};

/// The pause doubles from the first of these to the second.
const PAUSE_MILLIS: [u64; 2] = [2, 50];

pub struct Tries {
    pub deadline: Deadline,
    pub aftermath: Aftermath,
    /// When it was first sent.
    began: Instant,
    pause_millis: u64,
    losses: u32,
    last_cause: Option<Cause>,
}

impl Tries {
    pub fn new(deadline: Deadline, began: Instant) -> Self {
        Self { deadline, aftermath: Aftermath::None, began, pause_millis: 0, losses: 0, last_cause: None }
    }

    /// `None` if the client should hear the refusal.
    pub fn pause_after(&mut self, refusal: &Refusal, task: &Task, now: Instant) -> Option<Duration> {
        tracing::trace!(?refusal, waited = ?now - self.began, "a try was refused");
        let cause = match *refusal {
            // A coordinator hands a plan back only before the deadline, but we may hear of it after.
            Refusal::Busier(..) => Cause::LockBusy,
            // A wait for a row may be of any length, and only the session's own limits end it.
            Refusal::Retry(Cause::QueueMoved, _) => {
                *self = Self::new(Deadline::of_arrival(now), now);
                Cause::Moving
            }
            Refusal::Retry(cause, _)
                if !self.deadline.has_passed(now) && now - self.began < self.worth(cause, task) =>
            {
                cause
            }
            _ => return None,
        };
        self.losses += u32::from(cause == Cause::Lost);
        // The abort that ends a stall of the bucket is no reason to back off.
        if self.last_cause.replace(cause) == Some(Cause::BucketSlow) && cause == Cause::Rewound {
            self.pause_millis = 0;
        }
        self.pause_millis = (2 * self.pause_millis).clamp(PAUSE_MILLIS[0], PAUSE_MILLIS[1]);
        Some(Duration::from_millis(self.pause_millis))
    }

    fn worth(&self, cause: Cause, task: &Task) -> Duration {
        use Cause::*;
        match (cause, task) {
            // Its pinned version has gone.
            (Rewound, Task::Step { start_point: StartPoint::Pinned | StartPoint::Overlay, .. }) => {
                Duration::ZERO
            }
            (LockBusy, _) => LOCK_PATIENCE,
            (
                BucketSlow | Rewound | Moving | Unreachable | Silent | Overloaded,
                Task::Run(..) | Task::Coordinate(..),
            ) if self.aftermath == Aftermath::Opening => LOCK_PATIENCE,
            // The work that was put off can fill a slow server of the bucket, and stall the sequencer for two seconds.
            (BucketSlow | Rewound, Task::Coordinate(..)) if self.aftermath == Aftermath::CatchingUp => {
                LOCK_PATIENCE
            }
            // A transaction across shards is aborted as soon as one log is late, to spare the other shards. Its client
            // need not hear of a stall that is over by now.
            (BucketSlow, Task::Coordinate(..)) => LOCK_PATIENCE / 2,
            (Rewound | Moving | QueueMoved | Outrun | Superseded, _) => OUTLASTS_A_HANDOVER,
            // The step may have changed its overlay, or may yet.
            (Unreachable, Task::Step { .. }) => Duration::ZERO,
            // It may be the request that kills them, and it must not be taken to every node in turn.
            (Lost, _) if self.losses > 0 || !task.is_repeatable() => Duration::ZERO,
            // Long enough for every node to find that a process has died.
            (Unreachable | Lost | Fenced, _) => Duration::from_millis(20),
            (Silent | Conflict | BucketSlow | PinLost | Overloaded | Overdue | Outlived | Recalled, _) => {
                Duration::ZERO
            }
        }
    }
}
