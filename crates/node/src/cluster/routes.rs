//! Finding a shard's owner.
//!
//! Most groups are at the node that they hash to, so routing needs no table and no bucket request.
//! We remember only the exceptions, and which shards are busy. A wrong guess costs a redirect.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use front::{Cancel, no_room};
use host::{Host, Instant, Map, Set};
use parking_lot::RwLock;
use protocol::{GroupId, IncarnationId, Members, ShardId};

use super::judge::FRESH;
use crate::{
    rpc::{
        crowd::{Crowd, Full, Waiting},
        deadline::Deadline,
        link::HANG_UP_AFTER,
        message::{Notice, Reply, Request, Response, Survey, Task},
        peers::{CallError, Peers},
        place::Rank,
        plan::Heat,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// The home, the holder, and the holder's successor.
const REDIRECTS: usize = 4;

#[derive(Clone, Copy)]
struct Hint {
    holder: IncarnationId,
    /// When we were last told so, or began to check it.
    checked_at: Instant,
}

pub struct Route {
    pub node: IncarnationId,
    resolve: bool,
    /// The node that we take for the holder, if we go round it because it is silent.
    silent: Option<Hint>,
}

impl Route {
    /// Its node, unless that is a peer that stands in for one which is out of reach, or the holder is silent.
    pub fn usual(self, me: IncarnationId) -> Option<IncarnationId> {
        (self.silent.is_none() && (!self.resolve || self.node == me)).then_some(self.node)
    }
}

/// Sends each task to the node that owns its shard.
pub struct Router {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    hints: RwLock<Map<GroupId, Hint>>,
    heats: RwLock<Map<ShardId, Heat>>,
    /// Those whom the judge is about to replace, with the shards of which we have told their heirs.
    suspects: RwLock<Map<IncarnationId, Set<ShardId>>>,
    has_suspects: AtomicBool,
    pub crowd: Crowd,
    /// The folders in which every group had a holder at our last [census](crate::gateway::census). They need no listing.
    pub full_folders: RwLock<Map<String, Vec<GroupId>>>,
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
            heats: RwLock::default(),
            suspects: RwLock::default(),
            has_suspects: AtomicBool::default(),
            crowd: Crowd::default(),
            full_folders: RwLock::default(),
        })
    }

    pub fn set_suspects(&self, nodes: Vec<IncarnationId>) {
        self.has_suspects.store(!nodes.is_empty(), Relaxed);
        let mut suspects = self.suspects.write();
        *suspects =
            nodes.into_iter().map(|node| (node, suspects.remove(&node).unwrap_or_default())).collect();
    }

    pub fn is_suspect(&self, node: IncarnationId) -> bool {
        self.has_suspects.load(Relaxed) && self.suspects.read().contains_key(&node)
    }

    /// Refuses new work for a suspect's shard, and tells its [heir](crate::shard::heir) that the shard is wanted.
    pub fn spare_suspect(&self, shard: &ShardId) -> Result<(), Refusal> {
        let owner = self.has_suspects.load(Relaxed).then(|| self.route(shard).node);
        let Some(owner) = owner.filter(|&it| self.is_suspect(it)) else { return Ok(()) };
        let is_news = self.suspects.write().get_mut(&owner).is_some_and(|told| told.insert(shard.clone()));
        if is_news && let Some(heir) = self.members.roster().home(shard, |node| !self.is_suspect(node)) {
            self.peers.tell(heir, Notice::Wanted(owner, shard.clone()));
        }
        Err(Refusal::from(Cause::Silent).at(shard))
    }

    /// The node that owned a shard until it failed, a moment ago.
    fn late_owner(&self, shard: &ShardId) -> Option<IncarnationId> {
        let (former, group) = (self.crowd.former_roster(shard)?, shard.group());
        let hint = self.hints.read().get(&group).map(|it| it.holder);
        let has_failed = |node: &_| former.live.contains_key(node) && self.members.has_departed(*node);
        hint.into_iter().chain(former.home_of(group, |_| true)).find(has_failed)
    }

    /// Whether a transaction on this shard must be [admitted](Self::admit).
    pub fn is_troubled(&self, shard: &ShardId) -> bool {
        self.has_suspects.load(Relaxed) && self.is_suspect(self.route(shard).node)
            || self.late_owner(shard).is_some()
    }

    /// Refuses a client's transaction if it would wait for a suspect, or for an orphan among too many others.
    pub fn admit<'a>(
        &self,
        shards: impl IntoIterator<Item = &'a ShardId>,
    ) -> Result<Option<Waiting>, Refusal> {
        let mut waiting = None;
        for shard in shards {
            self.spare_suspect(shard)?;
            let Some(owner) = self.late_owner(shard) else { continue };
            waiting =
                Some(self.crowd.join(shard, self.shared.front.sessions()).map_err(|Full { is_first }| {
                    if is_first {
                        self.peers.tell(self.route(shard).node, Notice::Wanted(owner, shard.clone()));
                    }
                    Refusal::from(Cause::Silent).at(shard)
                })?);
        }
        Ok(waiting)
    }

    pub fn set_holder(&self, group: GroupId, holder: Option<IncarnationId>) {
        let mut hints = self.hints.write();
        match holder {
            Some(holder) => hints.insert(group, Hint { holder, checked_at: self.host.now() }),
            None => hints.remove(&group),
        };
    }

    pub fn set_heat(&self, shard: &ShardId, heat: Heat) {
        if self.heat(shard) != heat {
            let mut heats = self.heats.write();
            if heat == Heat::default() {
                heats.remove(shard)
            } else {
                heats.insert(shard.clone(), heat)
            };
        }
    }

    pub fn heat(&self, shard: &ShardId) -> Heat {
        self.heats.read().get(shard).copied().unwrap_or_default()
    }

    /// Where a shard comes in the order of locks.
    pub fn rank(&self, shard: &ShardId) -> Rank {
        match self.heat(shard) {
            Heat(0) => Rank::of(Heat(0)),
            heat => {
                let roster = self.members.roster();
                Rank::mapped(
                    heat,
                    roster.map.as_ref().and_then(|it| it.layout.lock_order.get(&shard.group()).copied()),
                )
            }
        }
    }

    pub fn route(&self, shard: &ShardId) -> Route {
        self.route_to(shard.group())
    }

    /// Our best guess at who owns a group, or should. A route to a node that is out of reach is passed over. Another
    /// node then looks in the bucket for who holds the group, and claims it if it is an orphan.
    pub fn route_to(&self, group: GroupId) -> Route {
        let roster = self.members.roster();
        let answers = |node| node == self.me || self.peers.silent_for(node, self.host.now()) < HANG_UP_AFTER;
        let hint = self.hints.read().get(&group).copied().filter(|it| roster.live.contains_key(&it.holder));
        if let Some(Hint { holder: node, .. }) = hint.filter(|it| answers(it.holder)) {
            return Route { node, resolve: node == self.me, silent: None };
        }
        let home = roster.home_of(group, |_| true).unwrap_or(self.me);
        if answers(home) {
            return Route { node: home, resolve: false, silent: hint };
        }
        let answering = |node| node == self.me || !self.peers.is_silent(node);
        Route { node: roster.home_of(group, answering).unwrap_or(self.me), resolve: true, silent: hint }
    }

    /// Whom to ask about a group, and whether that node must resolve its owner, for a caller that follows redirects itself.
    pub fn first_call(&self, group: GroupId) -> (IncarnationId, bool) {
        let Route { node, resolve, .. } = self.route_to(group);
        (node, resolve)
    }

    /// For a task that has yet to wait for anything.
    pub fn ask_owner(
        self: &Arc<Self>,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<(IncarnationId, Reply), Refusal>> {
        self.ask_owner_by(Deadline::of_arrival(self.host.now()), shard, task, creates, cancel)
    }

    /// Gives a task to a shard's owner, following redirects. Also says who replied.
    pub async fn ask_owner_by(
        self: &Arc<Self>,
        deadline: Deadline,
        shard: &ShardId,
        task: Task,
        creates: bool,
        cancel: &Cancel,
    ) -> Result<(IncarnationId, Reply), Refusal> {
        let task = &task;
        task.begins().map_or(Ok(()), |_| self.spare_suspect(shard))?;
        self.follow(shard.group(), |node, resolve| async move {
            let patience = deadline.left(self.host.now());
            let request =
                Request::Owner { shard: shard.clone(), task: task.clone(), patience, creates, resolve };
            let response = self.peers.call_cancellably(node, request, Some(cancel)).await;
            self.hear(shard, task, response)
        })
        .await
        .map_err(|refusal| refusal.at(shard))
    }

    /// Asks a group's owner which of its names hold a database.
    pub async fn ask_for_catalog(
        &self,
        group: GroupId,
        survey: Survey,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let ask = |node, resolve| async move {
            let response =
                self.peers.call_cancellably(node, Request::Catalog { group, survey, resolve }, Some(cancel));
            response.await.map_err(|error| self.refusal(error, &Task::Exists))?.result
        };
        Ok(self.follow(group, ask).await?.1)
    }

    async fn follow<F: Future<Output = Result<Reply, Refusal>>>(
        &self,
        group: GroupId,
        ask: impl Fn(IncarnationId, bool) -> F,
    ) -> Result<(IncarnationId, Reply), Refusal> {
        let Route { mut node, mut resolve, silent } = self.route_to(group);
        // A slow refusal would fill the client's pool with retries, which healthy databases would have to wait for.
        if let Some(Hint { holder, checked_at }) = silent {
            // Now and then, one request goes to see whether the group has moved on.
            if self.host.now() - checked_at < FRESH {
                return Err(Cause::Unreachable.into());
            }
            self.set_holder(group, Some(holder));
        }
        for _ in 0..REDIRECTS {
            match ask(node, resolve).await {
                Err(Refusal::Elsewhere(holder)) => {
                    self.set_holder(group, Some(holder));
                    (node, resolve) = (holder, true);
                }
                result => {
                    // The group has moved on.
                    if silent.is_some() && result.is_ok() {
                        self.set_holder(group, resolve.then_some(node));
                    }
                    return result.map(|reply| (node, reply));
                }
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
        let response = response.map_err(|error| self.refusal(error, task))?;
        response.heat.inspect(|&heat| self.set_heat(shard, heat));
        match &response.result {
            Ok(_) => self.crowd.note_answer(shard),
            Err(Refusal::Busier(busiest, heat)) => self.set_heat(busiest, *heat),
            Err(_) => {}
        }
        response.result
    }

    fn refusal(&self, error: CallError, task: &Task) -> Refusal {
        match error {
            CallError::Lost if task.may_commit() => Refusal::unknown(Cause::Lost),
            CallError::Lost => Cause::Lost.into(),
            CallError::NoRoom if task.may_commit() => Refusal::unknown(Cause::Overloaded),
            CallError::NoRoom
                if matches!(task, Task::Run(..) | Task::Coordinate(..) | Task::ReadPast(..)) =>
            {
                Refusal::Failed(Box::new(no_room(&self.shared.front.transit)))
            }
            CallError::NoRoom => Cause::Overloaded.into(),
            CallError::NotSent => Cause::Unreachable.into(),
            CallError::Silent => Cause::Silent.into(),
        }
    }
}
