//! The [row locks](super::row_locks) that come with a shard that is handed to us.
//!
//! They arrive before the lease exists, so they are in force from the first request. Each is kept here until its
//! transaction has a pin with us, or has ended. Those who were only waiting ask again.

use std::{ops::Range, sync::Arc};

use parking_lot::Mutex;
use protocol::{Epoch, ShardId};

use super::row_locks::{Claimant, Holder, RowLocks};
use crate::rpc::plan::{Bequest, Claim, Token};

struct Kept {
    shard: (ShardId, Epoch),
    claim: Claim,
    locks: Arc<RowLocks>,
    holder: Arc<Holder>,
}

#[derive(Default)]
pub struct Bequests(Mutex<Vec<Kept>>);

impl Bequests {
    pub fn accept(&self, shard: &ShardId, epoch: Epoch, bequests: Vec<Bequest>) {
        let locks = Arc::<RowLocks>::default();
        for Bequest { claim, process, granted } in bequests {
            let holder = locks.enter(claim.token);
            holder.inherit(
                Claimant { transaction: claim.token, process, node: Some(claim.node), is_firm: false },
                granted,
            );
            self.0.lock().push(Kept { shard: (shard.clone(), epoch), claim, locks: locks.clone(), holder });
        }
    }

    pub fn locks_on(&self, shard: &ShardId, epoch: Epoch) -> Option<Arc<RowLocks>> {
        self.0.lock().iter().find(|it| it.shard.0 == *shard && it.shard.1 == epoch).map(|it| it.locks.clone())
    }

    pub fn claims(&self) -> Vec<Claim> {
        self.0.lock().iter().map(|it| it.claim).collect()
    }

    pub fn unlock(&self, transaction: Token, shard: &ShardId, steps: Range<usize>) {
        let kept = self.0.lock();
        let own = kept.iter().find(|it| it.claim.token == transaction && it.shard.0 == *shard);
        own.inspect(|it| it.holder.undo(steps));
    }

    /// On one shard, or on all.
    pub fn forget(&self, transaction: Token, shard: Option<&ShardId>) {
        self.0
            .lock()
            .retain(|it| it.claim.token != transaction || shard.is_some_and(|shard| it.shard.0 != *shard));
    }
}
