//! Taking [precedence](crate::shard::precedence) on shards, and keeping it from lapsing.
//!
//! A shard's writers must not suffer for trouble elsewhere. So a transaction waits only briefly for a second shard, and
//! gives up all that it has once its session has stood still for a moment, unless it is at work on its only shard.
//! Other work, which the session or an owner must report, counts only for as long as writers can wait.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use host::TICK;
use parking_lot::Mutex;
use protocol::ShardId;
use sql::scan::Right;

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
/// For each further shard, whose holder may be waiting for one of ours. It is jittered, so that one of the two wins.
const PATIENCE: Duration = Duration::from_millis(200);
/// A few round trips.
const MOST_IDLE_TICKS: u32 = 4;
/// Half of a writer's patience, so that none is refused for slow work in another database.
const MOST_WORKING_TICKS: u32 = 20;

/// The shards that a transaction has asked for. They are released when this is dropped.
pub struct Ahead {
    node: Arc<Incarnations>,
    token: Token,
    state: Arc<Mutex<State>>,
    is_ahead: Arc<AtomicBool>,
}

#[derive(Default)]
struct State {
    shards: BTreeSet<ShardId>,
    /// The number of the session's call that concerns its only shard, and nothing else.
    own_call: Option<u64>,
    /// Whether the session itself is running a statement at length.
    is_at_work: bool,
    is_given_up: bool,
}

impl Ahead {
    /// `calls` counts the session's calls that have ended. `is_ahead` is set for as long as this lasts.
    pub fn new(
        node: &Arc<Incarnations>,
        token: Token,
        calls: Arc<AtomicU64>,
        is_ahead: Arc<AtomicBool>,
    ) -> Self {
        is_ahead.store(true, Relaxed);
        let ahead = Self { node: node.clone(), token, state: Arc::default(), is_ahead };
        let (host, node, state) = (&node.shared.host, node.clone(), Arc::downgrade(&ahead.state));
        host.duty(async move {
            let (mut seen, mut idle_ticks, mut working_ticks) = (calls.load(Relaxed), 0, 0);
            while idle_ticks < MOST_IDLE_TICKS {
                node.shared.host.sleep(TICK).await;
                let Some(state) = state.upgrade() else { return };
                let (mut state, call) = (state.lock(), calls.load(Relaxed));
                // An owner may still hear us when we do not hear it.
                let is_on_own_call = state.own_call == Some(call) && hears_owners(&node, &state.shards);
                let is_idle = std::mem::replace(&mut seen, call) == call && !is_on_own_call;
                let is_working = (node.shared.claims.has_worked(token) || state.is_at_work)
                    && working_ticks < MOST_WORKING_TICKS;
                working_ticks += u32::from(is_idle && is_working);
                idle_ticks = if is_idle && !is_working { idle_ticks + 1 } else { 0 };
                state.is_given_up = idle_ticks == MOST_IDLE_TICKS;
                let notice = if state.is_given_up { Notice::Release } else { Notice::Renew };
                tell_owners(&node, &state.shards, notice(token));
            }
        });
        ahead
    }

    pub fn is_given_up(&self) -> bool {
        self.state.lock().is_given_up
    }

    pub fn set_at_work(&self, is_at_work: bool) {
        self.state.lock().is_at_work = is_at_work;
    }

    /// The session's call of this number is for one shard alone.
    pub fn note_call(&self, call: u64, shard: &ShardId) {
        let mut state = self.state.lock();
        state.own_call = state.shards.iter().all(|own| own == shard).then_some(call);
    }

    /// What to ask this shard's owner, unless it has been asked. `patience` is for the first shard.
    pub fn ask_for(&self, shard: &ShardId, right: Right, patience: Duration) -> Option<Task> {
        let shards = &mut self.state.lock().shards;
        let wait = match shards.is_empty() {
            true => Wait { waiter: Waiter::First, patience, grace: INTERMISSION },
            false => Wait { patience: self.node.shared.host.jitter(PATIENCE), ..Wait::new(Waiter::Alone) },
        };
        let claim = Claim { node: self.node.current().me, token: self.token };
        shards.insert(shard.clone()).then_some(Task::Precede(claim, wait, right))
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        self.is_ahead.store(false, Relaxed);
        tell_owners(&self.node, &self.state.lock().shards, Notice::Release(self.token));
    }
}

fn hears_owners(node: &Incarnations, shards: &BTreeSet<ShardId>) -> bool {
    let incarnation = node.current();
    !shards.iter().any(|shard| incarnation.peers.is_unresponsive(incarnation.router.route(shard).node))
}

fn tell_owners(node: &Incarnations, shards: &BTreeSet<ShardId>, notice: Notice) {
    let incarnation = node.current();
    for shard in shards {
        incarnation.peers.tell(incarnation.router.route(shard).node, notice.clone());
    }
}
