//! Runs a [batch](crate::rpc::batch) of plain requests in one task, and writes a bundle of replies to their sockets in another.
//!
//! Each entry runs the ordinary code, so it meets row locks, write rates and backpressure as any transaction does. Nearly all
//! are parked at their first poll, and the next reuses their memory. Only one that has to wait becomes a task.

use std::{sync::Arc, time::Duration};

use host::{Instant, Stage, Work, give_way};
use tokio::task::coop::{has_budget_remaining, unconstrained};

use crate::{
    incarnation::Incarnation,
    metrics::Kind,
    rpc::{
        batch::{Batch, Bundle, Class, Entry},
        call::{Caller, Form, Origin, Recipient},
        message::{Request, Task},
        plan::{Goal, Heat, Results},
        refusal::Cause,
    },
};

/// For how long a batch keeps its thread from other tasks.
const TURN: Duration = Duration::from_millis(2);
/// From about 500 locks a second, two threads would often meet at a shard's lock. Its writes then keep to its lane.
const BUSY: Heat = Heat(6);

fn work_of(class: Class) -> Work {
    if class.may_write { Work::Writes } else { Work::Reads }
}

impl Incarnation {
    pub(super) fn queue_batch(self: Arc<Self>, batch: Batch, origin: Origin) {
        let (this, queued, came) = (self.clone(), self.admission.queue(batch.count.into()), self.host.now());
        self.host.spawn_for(work_of(batch.class), async move {
            drop(queued);
            this.run_batch(batch, origin, came).await;
        });
    }

    /// Whether the entries are all admitted. If not, each takes its merchant's turn.
    async fn admit_batch(&self, batch: &Batch) -> Result<bool, Cause> {
        if self.admission.is_open(&self.host, Stage::Shards) {
            return Ok(true);
        } else if !batch.class.is_platforms {
            return Ok(false);
        }
        tokio::select! {
            biased;
            is_in = self.admission.admit_batch(&self.host, batch.count.into()) => is_in.then_some(true).ok_or(Cause::Overloaded),
            () = self.host.stopped() => Err(Cause::Fenced),
        }
    }

    async fn run_batch(self: Arc<Self>, batch: Batch, origin: Origin, came: Instant) {
        if batch.class.may_write {
            self.delay_lane().await;
        }
        let admitted = self.admit_batch(&batch).await;
        let are_all_busy = !self.shared.config.tuning.lane_delay.is_zero();
        let mut turn_ends = self.host.now() + TURN;
        for entry in batch.entries() {
            let Some((call, Entry { part, form, patience, time_left, heat })) = entry else {
                // Only the end of the connection can tell the callers of the rest.
                return origin.incoming().supersede();
            };
            let mut now = self.host.now();
            if now > turn_ends || !has_budget_remaining() {
                give_way().await;
                now = self.host.now();
                turn_ends = now + TURN;
            }
            let mut caller =
                Caller::batched(&origin, call, part.tenant().clone(), Form { bytes: form, heat });
            caller.cancel.allow(&self.host, time_left.map(|left| left.saturating_sub(now - came)));
            caller.is_admitted = match admitted {
                Ok(is_admitted) => is_admitted,
                Err(cause) => {
                    caller.refuse(cause.into());
                    continue;
                }
            };
            let (shard, creates, may_write) = (part.shard.clone(), part.creates, part.may_write());
            let lane = (may_write && (heat >= BUSY || are_all_busy)).then(|| shard.clone());
            let request = Request::Owner {
                shard,
                task: Task::Run(part, Goal::Commit),
                patience,
                creates,
                resolve: false,
            };
            if let Some(lane) = lane {
                self.join_lane(lane, request, caller, came);
                continue;
            }
            let this = self.clone();
            self.host.begin_for(work_of(batch.class), async move {
                this.run_if_wanted(request, caller, came).await
            });
        }
    }

    pub(super) fn queue_bundle(self: Arc<Self>, recipients: Vec<Recipient>, bundle: Bundle) {
        let this = self.clone();
        // Tokio would refuse some of the writes, only to end our turn.
        self.host
            .spawn_for(Work::Sessions, unconstrained(async move { this.write_replies(recipients, &bundle) }));
    }

    fn write_replies(&self, recipients: Vec<Recipient>, bundle: &Bundle) {
        bundle.heats.iter().for_each(|(shard, heat)| self.router.set_heat(shard, *heat));
        let (now, time_of_day) = (self.host.now(), self.shared.clock.time_of_day().micros());
        for (Recipient { loan, counted, may_write, asked_at }, replies) in
            recipients.into_iter().zip(bundle.replies())
        {
            // Its client's next request may come at once.
            drop(counted);
            let kind = if may_write { Kind::Write } else { Kind::Read };
            self.shared.metrics.time(kind, &Ok(Results::default()), now - asked_at);
            loan.send(replies, time_of_day);
        }
    }
}
