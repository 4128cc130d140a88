//! An open transaction whose statements have gone by [copies](crate::shard::copies) of shared databases.
//!
//! Each such statement names its version, and every run of it is refused unless that is still the present one. Once it is
//! not, or the transaction writes that database, what was read from copies becomes steps on the databases themselves. So it
//! gets 40001 only if those rows have changed, as it would have without a copy.

use std::sync::Arc;

use front::{CopiedStep, Routed, SharedCopy};
use protocol::ShardId;

use super::Interactive;
use crate::rpc::message::StartPoint;

impl Interactive {
    /// A version that was in effect before its snapshots were taken, and still is, belongs in them. A newer one may not.
    pub(super) fn older_copy(&self, database: &Arc<str>) -> Option<SharedCopy> {
        let copies = &self.client.node.current().shared_copies;
        let Some((copy, got_at)) = copies.get(database) else {
            copies.ask_for(database);
            return None;
        };
        let is_older = got_at < self.copied.began || self.touched.is_empty();
        (is_older && !self.copied.is_given_up).then_some(copy)
    }

    /// For statements that are about to run. A write would recall the copy that they stand on.
    pub(super) fn give_up_copies_before(&mut self, statements: &[Routed]) {
        let is_written = |(read, _): &CopiedStep| {
            statements.iter().any(|it| it.database == read.database && it.statement.may_come_to_write())
        };
        if self.copied.is_given_up || self.copied.steps.iter().any(is_written) {
            self.give_up_copies();
        }
    }

    pub(super) fn give_up_copies(&mut self) {
        self.copied.is_given_up = true;
        for (Routed { database, mut statement, terms }, digest) in std::mem::take(&mut self.copied.steps) {
            let index = self.touch(&ShardId(database));
            let touched = &mut self.touched[index];
            statement.draw_only_grants(self.token.0);
            touched.steps.adopt(statement, digest, self.savepoints);
            (touched.terms, touched.revealed) = (terms, true);
            // Its pin has not run that step.
            touched.start_point = StartPoint::Tip;
            self.copied.must_move = true;
        }
        let steps = self.touched.iter_mut().flat_map(|touched| &mut touched.steps.all);
        self.copied.update(steps.map(|step| &mut step.statement));
    }
}
