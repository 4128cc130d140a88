//! Taking [precedence](crate::shard::precedence) on shards, and keeping it from lapsing.
//!
//! It is taken in the order of the shards' names, so no two transactions wait long for each other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use host::TICK;
use parking_lot::Mutex;
use protocol::ShardId;

use crate::{
    incarnation::Incarnations,
    rpc::{
        message::{Notice, Task},
        place::{Wait, Waiter},
        plan::{Claim, Token},
    },
};

/// How long a transaction that has no precedence yet lets waiting writers go first. They may have to wait for another
/// such transaction, on another shard.
const INTERMISSION: Duration = Duration::from_secs(2);
/// For a shard that comes before one that the transaction has already. Its holder may be waiting for that.
const PATIENCE_OUT_OF_ORDER: Duration = Duration::from_millis(300);

/// The shards that a transaction has asked for. They are released when this is dropped.
pub struct Ahead {
    node: Arc<Incarnations>,
    token: Token,
    shards: Arc<Mutex<BTreeSet<ShardId>>>,
}

impl Ahead {
    pub fn new(node: &Arc<Incarnations>, token: Token) -> Self {
        let ahead = Self { node: node.clone(), token, shards: Arc::default() };
        let (host, node, shards) = (&node.shared.host, node.clone(), Arc::downgrade(&ahead.shards));
        host.duty(async move {
            while let Some(shards) = shards.upgrade().map(|shards| shards.lock().clone()) {
                tell_owners(&node, &shards, Notice::Renew(token));
                node.shared.host.sleep(TICK).await;
            }
        });
        ahead
    }

    /// What to ask this shard's owner, unless it has been asked.
    pub fn ask_for(&self, shard: &ShardId) -> Option<Task> {
        let mut shards = self.shards.lock();
        let wait = match shards.last() {
            None => Wait { grace: INTERMISSION, ..Wait::new(Waiter::First).to_finish() },
            Some(last) if last < shard => Wait::new(Waiter::Alone).to_finish(),
            Some(_) => Wait { patience: PATIENCE_OUT_OF_ORDER, ..Wait::new(Waiter::Alone) },
        };
        let claim = Claim { node: self.node.current().me, token: self.token };
        shards.insert(shard.clone()).then_some(Task::Precede(claim, wait))
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        tell_owners(&self.node, &self.shards.lock(), Notice::Release(self.token));
    }
}

fn tell_owners(node: &Incarnations, shards: &BTreeSet<ShardId>, notice: Notice) {
    let incarnation = node.current();
    for shard in shards {
        incarnation.peers.tell(incarnation.router.route(shard).node, notice.clone());
    }
}
