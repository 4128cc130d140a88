//! Finding a shard's owner.
//!
//! Most shards are at the node that they hash to, so routing needs no table and no bucket request.
//! We remember only the exceptions, and which shards are busy. A wrong guess costs a redirect.

use std::sync::Arc;

use front::{Cancel, no_room};
use host::{Host, Map};
use parking_lot::RwLock;
use protocol::{IncarnationId, Members, ShardId};

use crate::{
    rpc::{
        link::HANG_UP_AFTER,
        message::{Reply, Request, Response, Task},
        peers::{CallError, Peers},
        plan::Heat,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// The home, the holder, and the holder's successor.
const REDIRECTS: usize = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Hint {
    holder: Option<IncarnationId>,
    heat: Heat,
}

pub struct Route {
    pub node: IncarnationId,
    resolve: bool,
}

impl Route {
    /// Its node, unless that is a peer that stands in for one which is out of reach.
    pub fn usual(self, me: IncarnationId) -> Option<IncarnationId> {
        (!self.resolve || self.node == me).then_some(self.node)
    }
}

/// Sends each task to the node that owns its shard.
pub struct Router {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    hints: RwLock<Map<ShardId, Hint>>,
}

impl Router {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            peers: peers.clone(),
            hints: RwLock::default(),
        })
    }

    fn hint(&self, shard: &ShardId) -> Hint {
        self.hints.read().get(shard).copied().unwrap_or_default()
    }

    fn update(&self, shard: &ShardId, change: impl FnOnce(&mut Hint)) {
        let mut hints = self.hints.write();
        let hint = hints.entry(shard.clone()).or_default();
        change(hint);
        if *hint == Hint::default() {
            hints.remove(shard);
        }
    }

    pub fn set_holder(&self, shard: &ShardId, holder: Option<IncarnationId>) {
        if self.hint(shard).holder != holder {
            self.update(shard, |hint| hint.holder = holder);
        }
    }

    pub fn set_heat(&self, shard: &ShardId, heat: Heat) {
        if self.heat(shard) != heat {
            self.update(shard, |hint| hint.heat = heat);
        }
    }

    pub fn heat(&self, shard: &ShardId) -> Heat {
        self.hint(shard).heat
    }

    /// Our best guess at who owns a shard, or should. A route to a node that is out of reach is forgotten. Another
    /// node then looks in the bucket for who holds the shard, and claims it if it is an orphan.
    pub fn route(&self, shard: &ShardId) -> Route {
        let roster = self.members.roster();
        let answers = |node| node == self.me || self.peers.silent_for(node, self.host.now()) < HANG_UP_AFTER;
        if let Some(node) = self.hint(shard).holder.filter(|&it| roster.live.contains_key(&it) && answers(it))
        {
            return Route { node, resolve: node == self.me };
        }
        let home = roster.home(shard, |_| true).unwrap_or(self.me);
        if answers(home) {
            return Route { node: home, resolve: false };
        }
        let answering = |node| node == self.me || !self.peers.is_silent(node);
        Route { node: roster.home(shard, answering).unwrap_or(self.me), resolve: true }
    }

    /// Gives a task to a shard's owner, following redirects. Also says who replied.
    pub async fn ask_owner(
        self: &Arc<Self>,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<(IncarnationId, Reply), Refusal> {
        let Route { mut node, mut resolve } = self.route(shard);
        for _ in 0..REDIRECTS {
            let request = Request::Owner { shard: shard.clone(), task: task.clone(), creates, resolve };
            let response = self.peers.call_cancellably(node, request, Some(cancel)).await;
            match self.hear(shard, &task, response) {
                Err(Refusal::Elsewhere(holder)) => {
                    self.set_holder(shard, Some(holder));
                    (node, resolve) = (holder, true);
                }
                result => return result.map(|reply| (node, reply)),
            }
        }
        Err(Cause::Moving.into())
    }

    /// What a node's response to a task comes to.
    pub fn hear(
        &self,
        shard: &ShardId,
        task: &Task,
        response: Result<Response, CallError>,
    ) -> Result<Reply, Refusal> {
        let response = response.map_err(|error| match error {
            CallError::Lost if task.may_commit() => Refusal::Unknown(Cause::Lost),
            CallError::Lost => Refusal::Retry(Cause::Lost),
            CallError::NoRoom if task.may_commit() => Refusal::Unknown(Cause::Overloaded),
            CallError::NoRoom
                if matches!(task, Task::Run(..) | Task::Coordinate(..) | Task::ReadPast(..)) =>
            {
                Refusal::Failed(Box::new(no_room(&self.shared.front.transit)))
            }
            CallError::NoRoom => Refusal::Retry(Cause::Overloaded),
            CallError::NotSent => Refusal::Retry(Cause::Unreachable),
        })?;
        response.heat.inspect(|&heat| self.set_heat(shard, heat));
        if let Err(Refusal::Busier(busiest, heat)) = &response.result {
            self.set_heat(busiest, *heat);
        }
        response.result
    }
}
