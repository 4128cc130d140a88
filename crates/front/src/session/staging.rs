//! Setting aside the rows of a large COPY, in transactions of their own. [`sql::Staging`] says why that is safe.

use std::{pin::pin, time::Duration};

use sql::{Arguments, DatabaseId, Staging, Statement, advisory::Hold};
use values::{Result, SqlState};

use super::{Origin, Session};
use crate::{Backend, Cancel, Ending, Routed, copy};

/// Each slice waits for the bucket twice, so they are large.
const SLICE_BYTES: usize = 32 << 20;
/// A COPY holds three slices while it sets one aside, and a small node must have room for a few such.
const SLICES_IN_POOL: usize = 12;
/// A load that writes each page once is no slower for being staged, and with scattered keys it is quicker.
const ORDERLY_BYTES: usize = 2 * SLICE_BYTES;
/// With the pause between them, these outlast a takeover.
const ATTEMPTS: u32 = 30;
const PAUSE: Duration = Duration::from_secs(1);

pub struct Stage {
    pub staging: Staging,
    hold: Hold,
    confined_to: Option<DatabaseId>,
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn slice_bytes(&self) -> usize {
        SLICE_BYTES.min(self.front.transit.size_in_bytes() / SLICES_IN_POOL)
    }

    /// Only a COPY that is a transaction by itself can be staged, since any other reads a version that lacks the
    /// rows. A staged one uploads an index's pages again whenever it returns to them, so for a table with
    /// indexes and rows that is the last resort.
    pub(super) fn staging_threshold(&self, database: &str, loads_in_order: bool) -> Option<usize> {
        let is_alone = self.position.origin == Origin::Query && !self.block.is_begun();
        (is_alone && self.sees_schemas() && *database == *self.own).then_some(if loads_in_order {
            ORDERLY_BYTES
        } else {
            copy::MAX_BYTES - SLICE_BYTES / 2
        })
    }

    pub(super) async fn begin_stage(&mut self, confined_to: Option<DatabaseId>) -> Result<Stage> {
        self.hold_temporary().await?;
        let hold = self.locks.temporary.expect("it has just been taken");
        let stage = Stage { staging: Staging::new(self.front.host.random()), hold, confined_to };
        self.commit_aside(&stage, vec![stage.staging.create(hold)], &self.cancel.clone()).await?;
        Ok(stage)
    }

    pub(super) async fn stage(&mut self, stage: &mut Stage, batches: Vec<Arguments>) -> Result<()> {
        self.block.sent_bytes += batches.iter().map(Arguments::size_in_bytes).sum::<usize>();
        let statements =
            batches.into_iter().map(|fields| stage.staging.append(stage.hold, &fields)).collect();
        self.commit_aside(stage, statements, &self.cancel.clone()).await
    }

    /// If this fails, the rows stay until the session ends.
    pub(super) async fn discard_stage(&mut self, stage: Stage) {
        self.commit_aside(&stage, vec![stage.staging.discard(stage.hold)], &Cancel::default()).await.ok();
    }

    async fn commit_aside(
        &mut self,
        stage: &Stage,
        statements: Vec<Statement>,
        cancel: &Cancel,
    ) -> Result<()> {
        let route = |statement: Statement| {
            let mut routed = Routed { database: self.own.clone(), statement, terms: self.terms(&self.own) };
            routed.statement.confined_to = stage.confined_to;
            routed
        };
        let statements = Vec::from_iter(statements.into_iter().map(route));
        for _ in 0..ATTEMPTS {
            self.keep_rights_fresh().await;
            self.check_access(|access| access.check_writing(&self.own))?;
            let outcome = {
                let whole = pin!(self.backend.whole(statements.clone(), Ending::Commit, cancel));
                self.watch.limit(None, cancel, whole).await
            };
            self.waited = true;
            match outcome.error {
                Some(error) if [SqlState::RETRY, SqlState::OUTCOME_UNKNOWN].contains(&error.state) => {}
                error => return error.map_or(Ok(()), Err),
            }
            self.front.host.timeout(PAUSE, cancel.wait()).await.cloned().map_or(Ok(()), Err)?;
        }
        Err(crate::backend::unanswered(&self.own))
    }
}
