//! Finds the writes at the head of a lane that can be [merged](crate::txn::local).

use std::sync::Arc;

use host::{Instant, Stage};
use protocol::ShardId;

use crate::{
    incarnation::Incarnation,
    rpc::{
        call::Caller,
        message::{Request, Task},
        place::LOCK_PATIENCE,
        plan::{Goal, Part},
    },
    txn::local::may_merge,
};

type Queued = (Request, Caller, Instant);

impl Incarnation {
    /// Commits the lane's `next` write with those behind it, if it can. Returns one that is to run alone, if that comes next.
    pub(super) fn merge_from(&self, id: &ShardId, next: Queued) -> Option<Queued> {
        let shard =
            (self.lanes.has_queue(id) && self.health.check().is_ok()).then(|| self.shards.get(id)).flatten();
        let Some((size, shard)) = shard.and_then(|it| Some((it.merge_size.next()?, it))) else {
            return Some(next);
        };
        let (now, is_open) = (self.host.now(), self.admission.is_open(&self.host, Stage::Shards));
        let Some(first) = self.part_to_merge(&next, now, is_open).filter(|it| may_merge(it, it)).cloned()
        else {
            return Some(next);
        };
        let mut queued = vec![next];
        self.lanes.take(id, size - 1, &mut queued);
        let parts = Vec::from_iter(
            queued
                .iter()
                .map_while(|it| self.part_to_merge(it, now, is_open).filter(|it| may_merge(it, &first))),
        );
        let written = if parts.len() > 1 { self.local.write_merged(&shard, &parts) } else { Vec::new() };
        let (is_cut_short, mut queued) = (written.len() < parts.len().max(2), queued.into_iter());
        for ((results, awaited), (request, caller, _)) in written.into_iter().zip(&mut queued) {
            let Request::Owner { task: Task::Run(part, _), .. } = &request else {
                unreachable!("it has been merged")
            };
            self.parking.park(shard.clone(), part, results, awaited, caller);
        }
        let alone = is_cut_short.then(|| queued.next()).flatten();
        self.lanes.put_back(id, queued);
        alone
    }

    /// `None` unless it commits, and would [enter](Self::enter) at once.
    fn part_to_merge<'a>(
        &self,
        (request, caller, came): &'a Queued,
        now: Instant,
        is_open: bool,
    ) -> Option<&'a Arc<Part>> {
        let Request::Owner { task: task @ Task::Run(part, Goal::Commit), .. } = request else { return None };
        let is_wanted = !caller.cancel.initialized() && now - *came <= LOCK_PATIENCE;
        let has_leapt = task.dated().is_some_and(|date| self.shared.clock.is_beyond_us(date));
        (is_wanted && (is_open || caller.is_admitted) && !has_leapt).then_some(part)
    }
}
