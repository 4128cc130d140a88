//! Setting aside the rows of a large COPY, in transactions of their own. [`sql::Staging`] says why that is safe.

use std::{collections::VecDeque, pin::pin, time::Duration};

use sql::{DatabaseId, Staging, Statement, advisory::Hold};
use values::Result;

use super::{Origin, Session};
use crate::{
    Backend, Cancel, Ending, Routed,
    copy::{self, Batch},
    may_pass,
};

/// Each slice waits for the bucket twice, so this much of them is on its way while the next is read.
const WINDOW_BYTES: usize = 48 << 20;
const SLICES_IN_WINDOW: usize = 6;
/// The owner has copies of what is on its way, and a small node must have room for a few COPYs.
const WINDOWS_IN_POOL: usize = 12;
/// Once this share of the pool is in use, each keeps only two slices on their way. One COPY alone takes less.
const CROWDED_SHARE: usize = 4;
/// A load that writes each page once is no slower for being staged, and with scattered keys it is quicker.
const ORDERLY_BYTES: usize = 64 << 20;
/// With the pause between them, these outlast a takeover.
const ATTEMPTS: u32 = 30;
const PAUSE: Duration = Duration::from_secs(1);

pub struct Stage<Flight> {
    pub staging: Staging,
    hold: Hold,
    confined_to: Option<DatabaseId>,
    /// The slices that have not been seen to commit, each with its first try. The oldest is first.
    under_way: VecDeque<(Vec<Routed>, Flight)>,
    /// Those that could not be launched. They go together, since they are waited for.
    held_back: Vec<Routed>,
}

impl<Flight> Stage<Flight> {
    /// Each try of a slice has a copy of it.
    pub fn size_in_bytes(&self) -> usize {
        2 * self.bytes_to_land()
    }

    fn bytes_to_land(&self) -> usize {
        let statements = self.under_way.iter().flat_map(|(slice, _)| slice).chain(&self.held_back);
        statements.map(|routed| routed.statement.arguments.size_in_bytes()).sum()
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn window_bytes(&self) -> usize {
        WINDOW_BYTES.min(self.front.transit.size_in_bytes() / WINDOWS_IN_POOL)
    }

    pub(super) fn slice_bytes(&self) -> usize {
        (self.window_bytes() / SLICES_IN_WINDOW).max(copy::BATCH_BYTES)
    }

    /// Only a COPY that is a transaction by itself can be staged, since any other reads a version that lacks the
    /// rows. A staged one uploads an index's pages again whenever it returns to them, so for a table with
    /// indexes and rows that is the last resort.
    pub(super) fn staging_threshold(&self, database: &str, loads_in_order: bool) -> Option<usize> {
        let is_alone = self.position.origin == Origin::Query && !self.block.is_begun();
        (is_alone && self.sees_schemas() && *database == *self.own).then_some(if loads_in_order {
            ORDERLY_BYTES
        } else {
            copy::MAX_BYTES - WINDOW_BYTES / 3
        })
    }

    pub(super) async fn begin_stage(&mut self, confined_to: Option<DatabaseId>) -> Result<Stage<B::Flight>> {
        self.hold_temporary().await?;
        let hold = self.locks.temporary.expect("it has just been taken");
        let (staging, (under_way, held_back)) = (Staging::new(self.front.host.random()), Default::default());
        let stage = Stage { staging, hold, confined_to, under_way, held_back };
        self.commit_aside(vec![self.aside(&stage, staging.create(hold))], None, &self.cancel.clone()).await?;
        Ok(stage)
    }

    /// Sends a slice on its way, and waits until there is room for the next.
    pub(super) async fn stage(&mut self, stage: &mut Stage<B::Flight>, batches: Vec<Batch>) -> Result<()> {
        let mut slice = Vec::new();
        for (fields, _) in batches {
            self.block.sent_bytes += fields.size_in_bytes();
            let statement = stage.staging.append(stage.hold, &fields);
            slice.push(self.aside(stage, statement));
        }
        self.check_may_stage().await?;
        match self.backend.launch(slice.clone(), None, None).await {
            Some(flight) => stage.under_way.push_back((slice, flight)),
            None => stage.held_back.extend(slice),
        }
        while stage.bytes_to_land() > 0 && !self.may_read_on(stage) {
            self.land_oldest(stage).await?;
        }
        Ok(())
    }

    fn may_read_on(&mut self, stage: &Stage<B::Flight>) -> bool {
        let (bytes, slice, pool) = (stage.bytes_to_land(), self.slice_bytes(), &self.front.transit);
        let is_crowded = pool.bytes_held() > pool.size_in_bytes() / CROWDED_SHARE;
        bytes < if is_crowded { slice + slice / 2 } else { self.window_bytes() }
            && self.has_room(stage.size_in_bytes() + 2 * slice)
    }

    pub(super) async fn finish_stage(&mut self, stage: &mut Stage<B::Flight>) -> Result<()> {
        while !stage.under_way.is_empty() || !stage.held_back.is_empty() {
            self.land_oldest(stage).await?;
        }
        Ok(())
    }

    /// If this fails, the rows stay until the session ends.
    pub(super) async fn discard_stage(&mut self, stage: Stage<B::Flight>) {
        let discard = self.aside(&stage, stage.staging.discard(stage.hold));
        drop(stage);
        self.commit_aside(vec![discard], None, &Cancel::default()).await.ok();
    }

    async fn land_oldest(&mut self, stage: &mut Stage<B::Flight>) -> Result<()> {
        let (slice, flight) = stage.under_way.pop_front().unzip();
        let slice = slice.unwrap_or_else(|| std::mem::take(&mut stage.held_back));
        self.commit_aside(slice, flight, &self.cancel.clone()).await
    }

    fn aside(&self, stage: &Stage<B::Flight>, mut statement: Statement) -> Routed {
        statement.confined_to = stage.confined_to;
        Routed { database: self.own.clone(), statement, terms: self.terms(&self.own) }
    }

    async fn check_may_stage(&mut self) -> Result<()> {
        self.keep_rights_fresh().await;
        self.check_access(|access| access.check_writing(&self.own))
    }

    async fn commit_aside(
        &mut self,
        statements: Vec<Routed>,
        mut first_try: Option<B::Flight>,
        cancel: &Cancel,
    ) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let outcome = if let Some(flight) = first_try.take() {
                let resumed = pin!(self.backend.resume(flight, statements.clone(), cancel));
                self.watch.limit(None, cancel, resumed).await
            } else {
                self.check_may_stage().await?;
                let whole = pin!(self.backend.whole(statements.clone(), Ending::Commit, cancel));
                self.watch.limit(None, cancel, whole).await
            };
            self.waited = true;
            match outcome.error {
                Some(error) if may_pass(&error) => {}
                error => return error.map_or(Ok(()), Err),
            }
            self.front.host.timeout(PAUSE, cancel.wait()).await.cloned().map_or(Ok(()), Err)?;
        }
        Err(crate::backend::unanswered(&self.own))
    }
}
