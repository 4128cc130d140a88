//! Every request has a bounded life, and one that is overdue says where it is waiting.
//!
//! Each wait on a request's path has a limit of its own, of a few seconds. This is the net under them, for
//! the one that we forgot, for a wake-up that gets lost, and for a loop of waits that never ends. A request
//! is watched on each node that it reaches, and is given up once it has been found waiting too often.
//!
//! Some waits are [excused](host::excused). A statement that is running on a thread is bounded by
//! `statement_timeout`, and a write that is held back by a limit that grows with its size. A call to a peer
//! is watched there, and the peer says each time that it still has it. A call of which the peer says nothing
//! is failed by its [link](super::link).

use std::{pin::Pin, time::Duration};

use protocol::ShardId;

use super::{
    message::{Request, Task},
    refusal::{Cause, Refusal},
};
use crate::shared::Shared;

pub const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Counted in looks and not by the clock, so that a pause of our own is not held against anyone.
/// One may find an ordinary wait for the bucket about to end, so the second is the first to be logged.
const LOGGED_AT: u32 = 2;
/// Thirty seconds. A cold database on a slow bucket can rightly take several waits in a row.
pub const GIVEN_UP_AT: u32 = 6;
/// When one request is overdue, thousands may be.
const LOG_EVERY: Duration = Duration::from_secs(1);

/// What to say of a request, should it become overdue.
pub struct Label {
    kind: &'static str,
    database: Option<ShardId>,
    may_commit: bool,
    /// It takes as long as its work on the bucket does, and whoever asked has a patience of its own.
    is_lengthy: bool,
}

impl Label {
    pub fn of_task(shard: &ShardId, task: &Task) -> Self {
        let kind = match task {
            Task::Run(..) => "run",
            Task::Coordinate(_) => "coordinate",
            Task::Lock(_) => "lock",
            Task::Warm(_) => "warm",
            Task::Step { .. } => "step",
            Task::Describe { .. } => "describe",
            Task::Exists | Task::Revision => "exists",
            Task::Snapshot { .. } => "snapshot",
            Task::Reserve(..) => "reserve",
        };
        let is_lengthy = matches!(task, Task::Snapshot { .. });
        Self { kind, database: Some(shard.clone()), may_commit: task.may_commit(), is_lengthy }
    }

    pub fn of(request: &Request) -> Self {
        let kind = match request {
            Request::Owner { shard, task, .. } => return Self::of_task(shard, task),
            Request::Prepare { .. } => "prepare",
            _ => "between nodes",
        };
        Self {
            kind,
            database: None,
            may_commit: false,
            is_lengthy: matches!(request, Request::RecoverLog(_)),
        }
    }
}

impl Shared {
    /// Awaits a request, unless it has to be given up. Calls `on_look` every few seconds while it lives.
    pub async fn watch<T>(
        &self,
        label: Label,
        request: Pin<&mut impl Future<Output = T>>,
        on_look: impl Fn(),
    ) -> Result<T, Refusal> {
        let mut found_waiting = 0;
        let goes_on = |trail: host::Trail| {
            on_look();
            if trail.is_excused || label.is_lengthy {
                return true;
            }
            found_waiting += 1;
            if found_waiting == LOGGED_AT || found_waiting == GIVEN_UP_AT {
                let database = label.database.as_ref().map(|shard| &*shard.0);
                self.report_overdue(label.kind, database, found_waiting, &trail);
            }
            found_waiting < GIVEN_UP_AT
        };
        self.host.watch(LOOK_EVERY, request, goes_on).await.ok_or(match label.may_commit {
            true => Refusal::Unknown(Cause::Overdue),
            false => Refusal::Retry(Cause::Overdue),
        })
    }

    pub fn report_overdue(
        &self,
        request: &str,
        database: Option<&str>,
        looks: u32,
        at: &dyn std::fmt::Display,
    ) {
        let given_up = looks >= GIVEN_UP_AT;
        let cause = if given_up { "given up" } else { "still waiting" };
        self.metrics.overdue_requests.get_or_create(&[("cause", cause)]).inc();
        let (now, mut next_line) = (self.host.now(), self.metrics.next_overdue_line.lock());
        if now >= next_line[usize::from(given_up)] {
            next_line[usize::from(given_up)] = now + LOG_EVERY;
            let seconds = (LOOK_EVERY * looks).as_secs();
            tracing::warn!(request, database, seconds, waiting_at = %at, given_up, "a request is overdue");
        }
    }
}
