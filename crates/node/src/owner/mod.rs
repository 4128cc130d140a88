//! What a node does for the shards that it owns.
//!
//! No lock is held across a bucket request, and no answer leaves before the version that it came
//! from is settled and confirmed. Errors and "0 rows" wait like rows do: a retried payment that
//! hits a duplicate key concludes that it has been paid.

mod backpressure;
mod lock;
mod open;
mod participant;
mod pins;
mod readers;
mod reserve;
mod run;
mod shard;
mod snapshots;
mod turns;
mod uploads;
mod write_rate;
mod written;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use front::Cancel;
use host::broken;
pub use open::{Shards, Snapshotted};
use pages::Image;
use protocol::{Outcome, ShardId, Ticket, Tip};
use run::{Change, Effort};
pub use shard::{Shard, Tenure};

use crate::{
    admission::Door,
    budget::Budget,
    life::Life,
    message::{Bid, Cause, Existence, Goal, Part, Patience, Refusal, Reply, Response, Task, Told},
};

/// With the log this far behind, new work is refused at once rather than left to time out.
pub const LOG_STUCK: Duration = Duration::from_secs(2);

pub struct Owner {
    pub shards: Shards,
    pub holds: participant::Holds,
    pub pins: pins::Pins,
    pub turns: turns::Turns,
    /// What [`readers`] keep.
    old_versions: Arc<sql::Pool>,
    pub backlog: snapshots::Backlog,
    pub backpressure: backpressure::Backpressure,
    load: AtomicU32,
}

impl Owner {
    pub fn new(budget: &Budget) -> Self {
        let (shards, holds, pins, turns, backlog, backpressure, load) = Default::default();
        Self {
            shards,
            holds,
            pins,
            turns,
            old_versions: Arc::new(sql::Pool::new(budget.old_versions)),
            backlog,
            backpressure,
            load,
        }
    }

    /// Transactions per second.
    pub fn load(&self) -> u32 {
        self.load.load(Ordering::Relaxed)
    }

    pub fn set_load(&self, load: u32) {
        self.load.store(load, Ordering::Relaxed);
    }
}

impl Life {
    pub async fn as_owner(
        self: &Arc<Self>,
        shard: ShardId,
        task: Task,
        creates: bool,
        insist: bool,
        cancel: Cancel,
    ) -> Response {
        // Opening it would cost bucket requests, and whoever changes it will have done that.
        if matches!(task, Task::Revision) && !insist && self.is_home_of_closed(&shard) {
            return Response { result: Ok(Reply::Revision(1 << 127 | u128::from(self.me.0))), heat: None };
        }
        let cancel = &cancel;
        let may_wait = !matches!(task, Task::Lock(Bid { patience: Patience::Holding { .. }, .. }));
        let admitted = async {
            let shard = self.open(&shard, creates, insist, may_wait).await?;
            if task.begins_transaction() {
                self.admit(Door::Shards).await?;
            }
            Ok(shard)
        };
        let shard = match self.unless_canceled(cancel, admitted).await {
            Ok(shard) => shard,
            Err(refusal) => return Response { result: Err(refusal), heat: None },
        };
        // All but the commonest task are boxed, to keep its future small.
        let result = match task {
            Task::Run(part, goal) => self.run_alone(&shard, part, goal, cancel).await,
            Task::Coordinate(plan) => Box::pin(self.coordinate(&plan, cancel)).await,
            // Requests that a cut held up arrive long after their caller left, and nobody would release these locks.
            Task::Lock(_) if cancel.is_due(&self.host) => Err(Refusal::Canceled),
            Task::Lock(bid) => Box::pin(self.unless_canceled(cancel, self.lock(&shard, bid))).await,
            Task::Warm(part) => Box::pin(self.unless_canceled(cancel, self.warm(&shard, &part))).await,
            Task::Step { part, pin, footing, reveal } => {
                Box::pin(self.step(&shard, &part, pin, footing, reveal, cancel)).await
            }
            Task::Reserve(part, shortage) => Box::pin(self.reserve(&shard, &part, &shortage, cancel)).await,
            Task::Describe { statement, terms, pin, early } => {
                Box::pin(self.unless_canceled(cancel, self.describe(&shard, &statement, &terms, pin, early)))
                    .await
            }
            Task::Revision => Ok(Reply::Revision(shard.revision())),
            Task::Exists => Box::pin(self.exists(&shard)).await,
            Task::Snapshot { fresh } => Box::pin(self.snapshot_on_request(&shard, fresh)).await,
        };
        Response { result, heat: Some(shard.heat()) }
    }

    /// Whether there is any point in starting work. Safety does not rest on it.
    pub fn check_health(&self) -> Result<(), Cause> {
        if self.host.is_stopped() || !self.members.lease_is_running() {
            Err(Cause::Fenced)
        } else if self.log.lag() > LOG_STUCK {
            Err(Cause::BucketSlow)
        } else {
            Ok(())
        }
    }

    /// A transaction on one shard: lock, run, append, release, and only then wait for the bucket.
    async fn run_alone(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: Arc<Part>,
        goal: Goal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (ticket, appended, told) = if part.may_write() {
            self.unless_canceled(cancel, self.write(shard, &part, goal)).await?
        } else {
            let tip = shard.tip(self.host.now())?;
            let tip = if broken("read-last-settled") { shard.settled() } else { tip };
            let mut effort = Effort::default();
            let run = self.run_unlocked(shard, &tip.state, &part, goal, &mut effort);
            let ran = self.unless_canceled(cancel, run).await?;
            (tip.read(&self.log), false, ran.told)
        };
        drop(self.finish_turn(&part, goal));
        // Freed now, its memory is reused while still in the processor's cache.
        drop(part);
        let proof = match !appended && ticket.gate.is_deferred() {
            // Another's upload can take minutes, and a read has nothing to be in doubt about.
            true => Box::pin(self.unless_canceled(cancel, self.settle(ticket, false))).await?,
            false => self.settle(ticket, appended).await?,
        };
        if appended {
            shard.advance();
        }
        Ok(Reply::Told(proof.covers(told)))
    }

    /// Also says whether it appended a commit. It appends only after its last await.
    async fn write(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        goal: Goal,
    ) -> Result<(Ticket, bool, Told), Refusal> {
        // What it sends is our first guess at what it will write.
        let mut expected_bytes = part.size_in_bytes();
        loop {
            let admitted = self.admit_write(shard, expected_bytes).await?;
            let (_lock, tip, ran) = match self.run_locked(shard, part, goal, Patience::Free, None).await {
                Err(Refusal::Cold) => {
                    drop(admitted);
                    Box::pin(self.await_write_rate(shard, part)).await?;
                    continue;
                }
                ran => ran?,
            };
            let commits = goal == Goal::Commit && ran.image.is_some();
            let change = match commits {
                true => ran.change(&tip.state),
                false => Box::pin(self.keep_drawn(shard, &tip.state, &ran.drawn, usize::MAX)).await?,
            };
            match change {
                // A transaction that changes nothing is a read.
                None => return Ok((tip.read(&self.log), false, ran.told)),
                Some(Change { delta, .. }) if self.must_queue_again(expected_bytes, delta.len()) => {
                    expected_bytes = delta.len()
                }
                Some(change) => {
                    return Ok((self.append(shard, part, &tip, change, None)?, commits, ran.told));
                }
            }
        }
    }

    /// Makes a change's image the shard's tip. The caller holds its lock.
    fn append(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Part,
        base: &Tip<Image>,
        Change { image, delta, pointer }: Change,
        prepare: Option<Outcome>,
    ) -> Result<Ticket, Cause> {
        part.terms.write_rate.inspect(|&rate| shard.debt.add(delta.len(), rate, self.host.now()));
        // An entry takes room in the log even if its delta is empty.
        let (logged_bytes, mut state) = (delta.len() + 32, shard.state.lock());
        state.changes_of_existence += u64::from(image.is_empty() != base.state.is_empty());
        let image = state.published.take().map(|snapshot| snapshot.rebase(&image)).unwrap_or(image);
        let is_large = self.shared.pages.should_stage(delta.len());
        let (logged, staged) = match pointer {
            None if is_large => (None, Some((image.clone(), delta))),
            _ => (pointer.or(Some(delta)), None),
        };
        let ticket =
            state.history.append(&self.log, base, image, logged, prepare).map_err(|_| Cause::Rewound)?;
        if is_large {
            state.staged = Some(state.history.newest());
        }
        if let Some((image, delta)) = staged {
            self.stage(shard, &mut state, image, delta, ticket.gate.clone());
        }
        self.note_change(shard, &mut state, logged_bytes);
        Ok(ticket)
    }

    async fn warm(self: &Arc<Self>, shard: &Arc<Shard>, part: &Arc<Part>) -> Result<Reply, Refusal> {
        self.await_write_rate(shard, part).await?;
        let tip = shard.tip(self.host.now())?;
        let mut effort = Effort::default();
        self.run_unlocked(shard, &tip.state, part, Goal::Rollback, &mut effort).await?;
        Ok(Reply::Warmed { is_slow: effort.long })
    }

    async fn exists(&self, shard: &Shard) -> Result<Reply, Refusal> {
        let (tip, changes) = shard.tip_with(self.host.now(), |state| state.changes_of_existence)?;
        let existence = Existence { exists: !tip.state.is_empty(), epoch: shard.epoch, changes };
        Ok(Reply::Exists(self.settle(tip.read(&self.log), false).await?.covers(existence)))
    }

    /// Keeps the cache smaller by as much as tenants' work holds: see [`Budget`].
    pub async fn lend_cache(self: Arc<Self>) {
        let pools = [self.shared.engine.pool(), &self.shared.front.transit, &self.owner.old_versions];
        let mut lent = 0;
        loop {
            // It grows back slowly, since a cache that is emptied every few moments is no use.
            lent = (lent - lent / 16).max(pools.iter().map(|pool| pool.bytes_held()).sum());
            self.shared.pages.lend_memory(lent).await;
            self.host.sleep(Duration::from_millis(250)).await;
        }
    }

    /// Lets go of the locks and pins of those who have gone quiet, and logs what has happened.
    pub async fn sweep(self: Arc<Self>) {
        for round in 0u64.. {
            self.host.sleep(Duration::from_millis(100)).await;
            self.owner.holds.lapse(self.host.now());
            if round % 10 == 0 {
                self.log_events();
            }
            self.owner.turns.lapse(self.host.now());
            if round % 20 == 0 {
                self.lapse_pins();
            }
        }
    }
}
