//! Building an index, or rebuilding a table, in a database that may be far larger than memory.
//!
//! Such a statement takes the lock at once and keeps it, as it does in PostgreSQL, so that it can
//! [spill](pages::Spill). Readers go on, and the versions that it appends meanwhile all look the same to them.
//!
//! A lone COPY may be of any size. Its file does not show what defaults and indexes will add, so it also spills once
//! it has turned out not to fit. If the pages that its table already has do not fit either, it moves the table first.
//! That way sorts nothing, so it also serves a load that has found no room for its sorts.

use std::sync::Arc;

use pages::Image;
use protocol::Tip;
use tokio::sync::mpsc::unbounded_channel;
use values::SqlState;

use super::LocalTransactions;
use crate::{
    rpc::{
        place::{Rank, Wait, Waiter},
        plan::{Goal, Part},
        refusal::{Cause, Need, Refusal},
    },
    shard::{
        lock::Guard,
        locker::{Executed, Job},
        run::{Change, Effort},
        state::Shard,
    },
};

/// A smaller database is treated like any other, since all that can be built from it fits in memory.
const LARGE_BYTES: u64 = 32 << 20;
/// What is built, and what is sorted for it, may each be this many times the size of the database.
const MOST_GROWTH: u64 = 4;
/// The same for the rows that wait for the end of a COPY, as the database grows. Each may wait once for its triggers, and
/// once for each key.
const MOST_SPOOLED: u64 = 64;

/// The ways to run a write, each for one that has outgrown the last.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    InMemory,
    Spilling,
    MovingTable,
}

impl Way {
    pub fn next(self) -> Option<Self> {
        match self {
            Self::InMemory => Some(Self::Spilling),
            Self::Spilling => Some(Self::MovingTable),
            Self::MovingTable => None,
        }
    }
}

fn is_lone_copy(part: &Part) -> bool {
    part.earlier.is_empty()
        && part.statements.iter().any(|statement| statement.copies_in())
        && part.statements.iter().all(|statement| statement.copies_in() || statement.is_for_locks())
}

impl LocalTransactions {
    pub(super) fn should_spill(&self, shard: &Shard, part: &Part, goal: Goal) -> bool {
        // Migration tools hold an advisory lock, which every commit checks.
        part.all_statements().all(|statement| statement.may_build() || statement.is_for_locks())
            && part.all_statements().any(|statement| statement.may_build())
            && goal == Goal::Commit
            // One that has spilled cannot go back.
            && part.all_statements().all(|statement| statement.flow == sql::Flow::Run)
            && self.shared.config.tuning.threads_may_block
            && shard.state.lock().history.tip_state().bytes_in_use() > LARGE_BYTES
    }

    /// Whether a lone COPY has failed for a reason that the next [`Way`] may cure.
    pub(super) fn has_outgrown_memory(
        &self,
        shard: &Shard,
        part: &Part,
        goal: Goal,
        executed: &Result<(Guard, Executed), Refusal>,
    ) -> bool {
        let error = match executed {
            Ok((_, executed)) => executed.ran.results.error.as_ref(),
            Err(Refusal::Failed(error)) => Some(&**error),
            Err(_) => None,
        };
        error.is_some_and(|error| {
            error.state == SqlState::OUT_OF_MEMORY
                || error.halt == Some(values::Halt::WritesTooMuch)
                || sql::is_from_sorting(error)
        }) && is_lone_copy(part)
            && !shard.state.lock().history.tip_state().is_shared()
            && goal == Goal::Commit
            && self.shared.config.tuning.threads_may_block
    }

    /// Like [`Locker::run`](crate::shard::locker::Locker::run), but the tip that it returns is its own last spill.
    /// [`Need::Row`] says that it has waited for a locked table, and is to begin again.
    pub(super) async fn build(
        &self,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        way: Way,
    ) -> Result<(Guard, Executed), Refusal> {
        let thread = self.runner.await_thread(part.tenant()).await;
        let lock = shard.lock(&self.host, Wait::new(Waiter::Alone).to_finish()).await?;
        lock.set_rank(Rank::SLOW);
        if !part.all_statements().any(|statement| statement.copies_in()) {
            lock.spare_lockers();
        }
        self.writer.await_light_tip(shard).await;
        let mut tip = shard.tip(self.host.now())?;
        let (image, limits) = (tip.state.clone(), part.terms.limits);
        let most_bytes = MOST_GROWTH * image.bytes_in_use().max(LARGE_BYTES);
        let most_growth = if is_lone_copy(part) { u64::MAX } else { most_bytes };
        let mut room = limits.max_size.map_or(most_growth, |most| most.saturating_sub(image.bytes_in_use()));

        let (send, mut spills) = unbounded_channel();
        let commit = move |image, delta| {
            let (reply, committed) = std::sync::mpsc::sync_channel(1);
            send.send((image, delta, reply)).ok().and_then(|()| committed.recv().ok())
        };
        let mut effort = Effort::default();
        effort.moves_table = way == Way::MovingTable;
        let mut spill = self.shared.pages.spill(&image, limits.temp_file_limit.unwrap_or(most_bytes), commit);
        if limits.temp_file_limit.is_none() {
            spill.count_spools_apart(MOST_SPOOLED, image.bytes_in_use().max(LARGE_BYTES));
        }
        effort.spill = Some(spill);
        let mut run =
            Box::pin(self.runner.run_on(Some(thread), shard, &image, part, Goal::Commit, &mut effort));
        loop {
            let append = async {
                let Some((image, delta, reply)) = spills.recv().await else {
                    return std::future::pending().await;
                };
                let bytes = image.bytes_written_since(&tip.state) as u64;
                room =
                    room.checked_sub(bytes).ok_or_else(|| Refusal::Failed(sql::builds_too_much().into()))?;
                tip = self.append_spill(shard, part, &tip, Change::new(image, delta)).await?;
                let _ = reply.send(tip.state.clone());
                Ok::<_, Refusal>(())
            };
            let ran = tokio::select! {
                biased;
                ran = &mut run => ran,
                appended = append => {
                    appended?;
                    continue;
                }
            };
            return match ran {
                Err(Refusal::Unready(Need::Row)) => {
                    drop((run, lock));
                    let mut passing = effort.passing.expect("it has met the lock");
                    passing.wait(&self.runner.lock_waits, shard, part).await?;
                    Err(passing.failure().map_or(Need::Row.into(), |error| error.clone().into()))
                }
                // Its thread was needed for another tenant.
                Err(Refusal::Unready(_)) => Err(Cause::Overloaded.into()),
                ran => Ok((lock, Job::alone(part, Goal::Commit).executed(tip, ran?))),
            };
        }
    }

    /// Returns the new tip.
    async fn append_spill(
        &self,
        shard: &Arc<Shard>,
        part: &Part,
        base: &Tip<Image>,
        change: Change,
    ) -> Result<Tip<Image>, Refusal> {
        shard.await_write_rate(&self.host, part).await?;
        let (_admitted, image) =
            (self.backpressure.admit_write(part.tenant(), change.delta.len()).await?, change.image.clone());
        shard.advance();
        self.writer.append(shard, part, base, change, None, None)?;
        // An abort may have rewound the shard already.
        let tip = shard.tip(self.host.now())?;
        image.moved(&image, &tip.state).map(|_| tip).ok_or(Cause::Rewound.into())
    }
}
