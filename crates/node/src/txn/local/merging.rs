//! Writes that have queued for one shard take its lock once, and [make one version](sql::Merged).
//!
//! They share its entry in the log, its stamp and its ticket, so all commit or none does. Whatever would have to wait, or goes
//! wrong, appends nothing and tells nobody. Those writes then run alone, where errors and waits have their one implementation.

use std::sync::Arc;

use super::LocalTransactions;
use crate::{
    rpc::plan::{Goal, Part, Results},
    shard::{run::Merged, state::Shard},
    txn::parking::Awaited,
};

/// Whether a write that commits may be merged with the `first`, which may be itself.
pub fn may_merge(part: &Part, first: &Part) -> bool {
    let (terms, is_whole) = (&part.terms, part.earlier.is_empty() && part.interactive.is_none());
    is_whole
        && (&terms.tenant, terms.limits) == (&first.terms.tenant, first.terms.limits)
        && (terms.write_rate, terms.as_of, terms.may_only_read) == (first.terms.write_rate, None, false)
        && !part.is_large()
}

impl LocalTransactions {
    /// Commits the first of these, which all [may be merged](may_merge), and returns their results. It may be none.
    pub fn write_merged(&self, shard: &Arc<Shard>, parts: &[&Arc<Part>]) -> Vec<(Results, Awaited)> {
        let is_admitted = self.backpressure.admits_at_once(parts.iter().map(|it| it.size_in_bytes()).sum());
        let Some(_lock) = is_admitted.then(|| shard.try_lock()).flatten() else { return Vec::new() };
        // They write on credit together, and no more than one brief write could.
        if shard.check_write_rate(&self.host, parts[0], Goal::Commit, false).is_err() {
            return Vec::new();
        }
        let mut was_wasted = true;
        let written = self.run_and_append(shard, parts, &mut was_wasted).unwrap_or_default();
        shard.merge_size.note(!was_wasted);
        self.shared.metrics.merged_writes.inc_by(written.len() as u64);
        written
    }

    fn run_and_append(
        &self,
        shard: &Arc<Shard>,
        parts: &[&Arc<Part>],
        was_wasted: &mut bool,
    ) -> Option<Vec<(Results, Awaited)>> {
        let tip = shard.tip(self.host.now()).ok().filter(|tip| !shard.sharing.must_recall(&tip.state))?;
        let in_use = parts
            .iter()
            .filter(|it| it.reads_copies())
            .map(|it| self.copies.check(it, tip.deferred().is_some()));
        let in_use = in_use.collect::<Result<Vec<_>, _>>().ok()?;
        let Merged { transactions, change, have_run_twice } =
            self.runner.run_merged(shard, &tip.state, parts)?;
        let (ticket, appended_bytes) = match change {
            None => (tip.read_present(&self.log), None),
            // It would keep them all waiting for an upload, which it has not queued for.
            Some(change) if self.shared.pages.should_stage(change.delta.len()) => return None,
            Some(change) => {
                for (part, (_, footprint)) in parts.iter().zip(&transactions) {
                    shard.release_rows(part, footprint, tip.version);
                }
                let bytes_each = change.delta.len() / transactions.len();
                (self.writer.append(shard, parts[0], &tip, change, None, None).ok()?, Some(bytes_each))
            }
        };
        in_use.into_iter().for_each(|it| self.copies.keep_until_settled(it, &ticket));
        shard.count_merged(transactions.len() as u32);
        *was_wasted = have_run_twice;
        let awaited = || Awaited { ticket: ticket.clone(), may_write: true, appended_bytes };
        Some(
            transactions
                .into_iter()
                .map(|(answers, _)| (Results { answers, ..Results::default() }, awaited()))
                .collect(),
        )
    }
}
