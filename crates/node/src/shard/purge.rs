//! When deleted rows are purged from a database that stays. `pages/src/purge.rs` says what that takes.
//!
//! A purge may rewrite most of a database, so it waits for a day, and then serves every deletion so far. One that VACUUM FULL
//! has asked for must be over early enough for [expiry](super::expiry) to delete what it replaced within two hours after the retention.

use std::{sync::Arc, time::Duration};

use host::{Host, Set};
use pages::{Image, PageError, Siblings};
use protocol::{Log, Ticket};
use sql::Leftovers;
use tokio::sync::Semaphore;

use super::{
    run::{Change, Effort, Runner},
    snapshots::Snapshotter,
    state::Shard,
    write::Writer,
};
use crate::{
    proof::Prover,
    rpc::{
        place::{Wait, Waiter},
        plan::{Goal, Part},
        refusal::{Cause, Refusal, unreadable},
    },
    shared::{Context, Shared},
};

/// Each may have some tens of megabytes of objects in memory.
const SHARDS_AT_ONCE: usize = 2;
/// Free pages that one change clears. They take the lock for about a millisecond.
const PAGES_AT_ONCE: usize = 512;
/// After each batch. Pages that are in memory are read without a wait, and would otherwise keep a thread for seconds.
const PAUSE: Duration = Duration::from_millis(5);
/// The longest that writers wait for it at each try, if those pages have left memory again. In a small or busy cache they
/// always have, so the last try may fetch them.
const HOLDS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];
/// Of a very large database's trees, before the purge is put off.
const WALKS: usize = 8;

pub struct Purger {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    prover: Arc<Prover>,
    runner: Arc<Runner>,
    snapshotter: Arc<Snapshotter>,
    writer: Arc<Writer>,
    turns: Semaphore,
}

impl Purger {
    pub fn new(
        cx: &Context,
        prover: &Arc<Prover>,
        runner: &Arc<Runner>,
        snapshotter: &Arc<Snapshotter>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            prover: prover.clone(),
            runner: runner.clone(),
            snapshotter: snapshotter.clone(),
            writer: writer.clone(),
            turns: Semaphore::new(SHARDS_AT_ONCE),
        })
    }

    pub fn start_if_due(self: &Arc<Self>, shard: &Arc<Shard>) {
        let mut state = shard.state.lock();
        let due = state.purge_at(&self.shared.config.tuning);
        let is_due = due.is_some_and(|due| due <= self.shared.clock.bucket_time());
        if is_due && !std::mem::replace(&mut state.is_purging, true) {
            let (this, shard) = (self.clone(), shard.clone());
            self.host.duty(async move { this.run(&shard).await });
        }
    }

    async fn run(&self, shard: &Arc<Shard>) {
        let _turn = self.turns.acquire().await;
        let (began, purged) = (self.shared.clock.bucket_time(), self.purge(shard).await);
        if let Err(Refusal::Failed(error)) = &purged {
            tracing::warn!(shard = %shard.id, %error, "deleted rows cannot be purged");
        }
        let mut state = shard.state.lock();
        state.is_purging = false;
        // A passing trouble leaves it due. But a standby may clear no page, and must wait until the primary has.
        if matches!(purged, Ok(()) | Err(Refusal::Failed(_))) || self.shared.is_standby() {
            state.purged_at = began;
        }
    }

    /// They may hold copies of the deleted rows, on pages that are not free.
    async fn drop_leftovers(&self, shard: &Shard) -> Result<(), Refusal> {
        let query = Arc::new(Part { statements: vec![Leftovers::query()], ..Part::new(shard.id.clone()) });
        let (image, mut effort) = (shard.settled().state, Effort::default());
        if image.is_empty() {
            return Ok(());
        }
        let results =
            self.runner.run_unlocked(shard, &image, &query, Goal::Rollback, &mut effort).await?.results;
        let error = match results.answers.first().and_then(Leftovers::of) {
            Some(found) => {
                self.shared.expect_primary()?;
                let drop_leftovers = self.shared.drop_leftovers.get().ok_or(Cause::Overloaded)?;
                drop_leftovers(shard.id.0.clone(), found).await.err()
            }
            None => results.error,
        };
        match error {
            Some(error) if front::may_pass(&error) => return Err(Cause::Overloaded.into()),
            Some(error) => tracing::warn!(shard = %shard.id, %error, "abandoned rows cannot be dropped"),
            None => {}
        }
        Ok(())
    }

    async fn purge(&self, shard: &Arc<Shard>) -> Result<(), Refusal> {
        self.drop_leftovers(shard).await?;
        // Whatever is freed from here on belongs to a later deletion, or held only rows that are still there.
        let image = shard.settled().state;
        self.clear_trees(shard).await?;
        // A page may have been freed before the walk came to it.
        let free = shard.settled().state.free_pages().await.map_err(|error| lost(shard, error))?;
        for numbers in free.chunks(PAGES_AT_ONCE) {
            self.clear(shard, Pages::Free(numbers)).await?;
        }
        self.snapshotter.snapshot(shard).await?;
        shard.archive.lock().await.begin_purge(&image);
        drop(image);
        while shard.archive.lock().await.is_purging() {
            self.snapshotter.snapshot(shard).await?;
        }
        Ok(())
    }

    /// Each walk after the first is for the pages that moved during the one before.
    async fn clear_trees(&self, shard: &Arc<Shard>) -> Result<(), Refusal> {
        let mut wanted = None::<Set<u32>>;
        for _ in 0..WALKS {
            let (mut walk, mut moved) = (shard.settled().state.walk_trees(), Set::default());
            while let Some(mut siblings) = walk.step().await.map_err(|error| lost(shard, error))? {
                siblings.numbers.retain(|number| wanted.as_ref().is_none_or(|it| it.contains(number)));
                moved.extend(self.clear(shard, Pages::OfTree(&siblings)).await?);
            }
            if wanted.insert(moved).is_empty() {
                return Ok(());
            }
        }
        Err(Cause::Overloaded.into())
    }

    /// Returns those that have moved in their tree.
    async fn clear(&self, shard: &Arc<Shard>, pages: Pages<'_>) -> Result<Vec<u32>, Refusal> {
        // This also fetches the pages, before the lock.
        let (needed, mut moved) = pages.cleared(shard, &shard.settled().state).await?;
        if needed.is_some() {
            let ticket;
            (ticket, moved) = match self.append(shard, pages, HOLDS[0]).await? {
                Some(appended) => appended,
                None => self.append(shard, pages, HOLDS[1]).await?.ok_or(Cause::Overloaded)?,
            };
            self.prover.settle(ticket, true).await?;
        }
        self.host.sleep(PAUSE).await;
        Ok(moved)
    }

    /// Appends a change that clears those of these pages that are still what they were. `None` if it cannot read them within `hold`.
    async fn append(
        &self,
        shard: &Arc<Shard>,
        pages: Pages<'_>,
        hold: Duration,
    ) -> Result<Option<(Ticket, Vec<u32>)>, Refusal> {
        let _lock = shard.lock(&self.host, Wait::new(Waiter::Alone)).await?;
        let tip = shard.tip(self.host.now())?;
        let Some(cleared) = self.host.timeout(hold, pages.cleared(shard, &tip.state)).await else {
            return Ok(None);
        };
        let (image, moved) = cleared?;
        let Some(image) = image else { return Ok(Some((tip.read(&self.log), moved))) };
        let change = Change::new(image.clone(), image.delta_from(&tip.state));
        let ticket = self.writer.append(shard, &Part::new(shard.id.clone()), &tip, change, None, None)?;
        Ok(Some((ticket, moved)))
    }
}

/// What one change clears.
#[derive(Clone, Copy)]
enum Pages<'a> {
    Free(&'a [u32]),
    OfTree(&'a Siblings),
}

impl Pages<'_> {
    async fn cleared(self, shard: &Shard, image: &Image) -> Result<(Option<Image>, Vec<u32>), Refusal> {
        let cleared = match self {
            Self::Free(numbers) => image.with_cleared(numbers).await.map(|it| (it, Vec::new())),
            Self::OfTree(siblings) => image.with_cleared_siblings(siblings).await,
        };
        cleared.map_err(|error| lost(shard, error))
    }
}

fn lost(shard: &Shard, error: PageError) -> Refusal {
    unreadable(&shard.id, error)
}
