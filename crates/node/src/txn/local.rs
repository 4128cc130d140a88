//! A transaction on one shard, from its lock to its answer.
//!
//! The lock is released before the change goes to the bucket, and no answer leaves before the version that it
//! came from is settled and confirmed. Errors and "0 rows" wait just as rows do, because a retried payment that
//! hits a duplicate key concludes that it has been paid.

mod building;
mod merging;

use std::{pin::pin, sync::Arc};

use front::{Cancel, Reads};
use host::Host;
use pages::Image;
use protocol::{Log, Ticket, Tip};
use sql::Answer;

use self::building::Way;
pub use self::merging::may_merge;
use super::{joint_snapshot::JointSnapshots, parking::Awaited};
use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        deadline::Deadline,
        message::{Existence, Reply},
        place::{Wait, Waiter},
        plan::{Goal, Part, Results},
        refusal::{Need, Refusal},
    },
    shard::{
        backpressure::Backpressure,
        copies::Copies,
        locker::{Executed, Job, Locker},
        run::{Change, Effort, Runner},
        state::Shard,
        write::Writer,
    },
    shared::{Context, Shared},
};

/// Runs transactions that touch one of our shards and no other.
pub struct LocalTransactions {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    runner: Arc<Runner>,
    locker: Arc<Locker>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
    joint_snapshots: Arc<JointSnapshots>,
    copies: Arc<Copies>,
}

impl LocalTransactions {
    #[allow(clippy::too_many_arguments)]
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        runner: &Arc<Runner>,
        locker: &Arc<Locker>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
        joint_snapshots: &Arc<JointSnapshots>,
        copies: &Arc<Copies>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            runner: runner.clone(),
            locker: locker.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
            joint_snapshots: joint_snapshots.clone(),
            copies: copies.clone(),
        })
    }

    /// A transaction on one shard: lock, run, append, release. Its results have yet to wait for the bucket.
    pub async fn run_alone(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: Arc<Part>,
        goal: Goal,
        deadline: Deadline,
        cancel: &Cancel,
    ) -> Result<(Results, Awaited), Refusal> {
        if self.copies.lacks_any(&part) {
            Box::pin(self.health.unless_canceled(cancel, self.copies.fetch_for(&part))).await?;
        }
        let may_write = part.may_write();
        let (ticket, appended_bytes, results) = if may_write {
            // Passed by value, this future would be stored twice in ours, which is copied for every transaction.
            self.health.unless_canceled(cancel, pin!(self.write(shard, &part, goal, deadline))).await?
        } else {
            let mut tip = match part.terms.reads {
                // Asking the sequencer would save it little, since it has to wait for its confirmation anyway.
                Reads::Confirmed => {
                    shard.readable_until_left(self.host.now(), self.shared.clock.ordered())?
                }
                Reads::Leased => Box::pin(self.joint_snapshots.version_in_effect(shard)).await?,
            };
            let (mut is_newest, mut passing) = (false, None);
            loop {
                // Asked for now, the confirmation travels while we fetch any pages that are missing.
                let (ticket, mut effort) = (self.prover.ticket(&tip, part.terms.reads), Effort::default());
                (effort.passing, effort.long) = (passing.take(), shard.habit.expects_long(&part));
                let ran = {
                    let run = pin!(self.runner.run_unlocked(shard, &tip.state, &part, goal, &mut effort));
                    self.health.unless_canceled(cancel, run).await?
                };
                shard.habit.note(&part, effort.long);
                // It has waited for a locked row, and must see what its holder wrote.
                if !is_newest && effort.passing.is_some() {
                    (tip, is_newest) = (shard.tip(self.host.now())?, true);
                    passing = effort.passing;
                    continue;
                } else if is_newest || !ran.results.answers.iter().any(Answer::has_read_sequence) {
                    self.copies
                        .keep_until_settled(self.copies.check(&part, tip.deferred().is_some())?, &ticket);
                    break (ticket, None, ran.results);
                }
                // A sequence's values are given out before their reservation is durable.
                (tip, is_newest) = (shard.tip(self.host.now())?, true);
            }
        };
        Ok((results, Awaited { ticket, may_write, appended_bytes }))
    }

    /// Also says how many bytes it appended, if they were a commit or a `setval`. It appends only after its last await, so it is safe to cancel.
    async fn write(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        goal: Goal,
        deadline: Deadline,
    ) -> Result<(Ticket, Option<usize>, Results), Refusal> {
        // Its own work does not count, and nor does a wait for room in the log, which only a load has.
        let waited = deadline.spent(self.host.now());
        // The size of the statements is our first guess at how much they will write.
        let (mut expected_bytes, mut way) = (part.size_in_bytes(), Way::InMemory);
        loop {
            let _admitted = self.backpressure.admit_write(part.tenant(), expected_bytes).await?;
            if way == Way::InMemory && self.should_spill(shard, part, goal) {
                way = Way::Spilling;
            }
            let executed = if way == Way::InMemory {
                let wait = Wait::new(Waiter::Alone).after(waited);
                self.locker.run(shard, &mut Job::alone(part, goal), wait).await
            } else {
                Box::pin(self.build(shard, part, way)).await
            };
            if let Some(next) = way.next().filter(|_| self.has_outgrown_memory(shard, part, goal, &executed))
            {
                way = next;
                continue;
            } else if matches!(executed, Err(Refusal::Unready(Need::Row))) {
                continue;
            }
            let (_lock, Executed { tip, ran, change }) = executed?;
            let commits = goal == Goal::Commit && ran.image.is_some();
            let in_use = self.copies.check(part, self.awaits_upload(&tip, change.as_ref()))?;
            // The next holder waits for the shard's lock before it looks at the tip.
            if commits && change.is_some() {
                shard.release_rows(part, &ran.footprint, tip.version);
            }
            let change = match commits {
                true => change,
                false => Box::pin(self.runner.keep_drawn(shard, &tip.state, &ran.drawn, usize::MAX)).await?,
            };
            match change {
                // A transaction that changes nothing is a read.
                None => {
                    let ticket = tip.read_present(&self.log);
                    self.copies.keep_until_settled(in_use, &ticket);
                    return Ok((ticket, None, ran.results));
                }
                // One that spills has waited its turn for each spill, and must not run again.
                Some(Change { delta, .. })
                    if way == Way::InMemory
                        && self.backpressure.must_queue_again(expected_bytes, delta.len()) =>
                {
                    expected_bytes = delta.len()
                }
                Some(change) => {
                    let bytes = (commits || part.sets_sequence()).then_some(change.delta.len());
                    let ticket = self.writer.append(shard, part, &tip, change, None, None)?;
                    self.copies.keep_until_settled(in_use, &ticket);
                    return Ok((ticket, bytes, ran.results));
                }
            }
        }
    }

    fn awaits_upload(&self, tip: &Tip<Image>, change: Option<&Change>) -> bool {
        tip.deferred().is_some() || change.is_some_and(|it| self.shared.pages.should_stage(it.delta.len()))
    }

    pub async fn exists(&self, shard: &Shard) -> Result<Reply, Refusal> {
        shard.await_ordered(&self.host, self.shared.clock.ordered()).await;
        let (tip, changes) =
            shard.serve(self.host.now(), |state| (state.history.tip(), state.changes_of_existence))?;
        let existence =
            Existence { exists: !tip.state.is_empty(), epoch: shard.epoch, changes, changed_at: None };
        Ok(Reply::Exists(self.prover.settle(tip.read(&self.log), false).await?.covers(existence)))
    }
}
