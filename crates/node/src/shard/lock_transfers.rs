//! The [row locks](super::row_locks) that come with a shard that is handed to us.
//!
//! They arrive before the lease exists, so they are in force from the first request. Each is kept here until its
//! transaction has a pin with us, or has ended. Those who were only waiting ask again.
//!
//! So are the locks of a step that has stopped for a sequence, since it leaves no pin.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use host::Map;
use parking_lot::Mutex;
use protocol::{Epoch, GroupId, ShardId};

use super::row_locks::{Claimant, Holder, RowLocks};
use crate::rpc::plan::{Claim, LockTransfer, Token};

struct Kept {
    shard: (ShardId, Epoch),
    claim: Claim,
    locks: Arc<RowLocks>,
    holder: Arc<Holder>,
}

#[derive(Default)]
pub struct LockTransfers(Mutex<Map<Token, Vec<Kept>>>);

impl LockTransfers {
    pub fn accept(&self, shard: &ShardId, epoch: Epoch, lock_transfers: Vec<LockTransfer>) {
        let locks = Arc::<RowLocks>::default();
        for LockTransfer { claim, process, granted } in lock_transfers {
            let holder = locks.enter(claim.token);
            holder.inherit(
                Claimant { transaction: claim.token, process, node: Some(claim.node), is_firm: false },
                granted,
            );
            self.0.lock().entry(claim.token).or_default().push(Kept {
                shard: (shard.clone(), epoch),
                claim,
                locks: locks.clone(),
                holder,
            });
        }
    }

    pub fn keep(&self, shard: &super::state::Shard, claim: Claim, holder: Arc<Holder>) {
        let mut all = self.0.lock();
        let own = all.entry(claim.token).or_default();
        if !own.iter().any(|it| Arc::ptr_eq(&it.holder, &holder)) {
            let locks = shard.row_locks.get_or_init(Arc::default).clone();
            own.push(Kept { shard: (shard.id.clone(), shard.epoch), claim, locks, holder });
        }
    }

    pub fn locks_on(&self, shard: &ShardId, epoch: Epoch) -> Option<Arc<RowLocks>> {
        let all = self.0.lock();
        all.values()
            .flatten()
            .find(|it| it.shard.0 == *shard && it.shard.1 == epoch)
            .map(|it| it.locks.clone())
    }

    pub fn locks_in(&self, group: GroupId, epoch: Epoch) -> BTreeMap<ShardId, Arc<RowLocks>> {
        let kept = self.0.lock();
        let own = kept.values().flatten().filter(|it| it.shard.1 == epoch && it.shard.0.group() == group);
        own.map(|it| (it.shard.0.clone(), it.locks.clone())).collect()
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.0.lock().values().flatten().map(|it| it.shard.0.clone()).collect()
    }

    pub fn claims(&self) -> Vec<Claim> {
        self.0.lock().values().flatten().map(|it| it.claim).collect()
    }

    pub fn unlock(&self, transaction: Token, shard: &ShardId, steps: Range<usize>) {
        let all = self.0.lock();
        let own = all.get(&transaction).into_iter().flatten().filter(|it| it.shard.0 == *shard);
        own.for_each(|it| it.holder.undo(steps.clone()));
    }

    /// On one shard, or on all.
    pub fn forget(&self, transaction: Token, shard: Option<&ShardId>) {
        let mut all = self.0.lock();
        let mut own = all.remove(&transaction).unwrap_or_default();
        own.retain(|it| shard.is_some_and(|shard| it.shard.0 != *shard));
        all.extend((!own.is_empty()).then_some((transaction, own)));
    }
}
