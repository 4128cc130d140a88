//! After a restart of every node, the databases in the dead nodes' logs are opened before clients are let in.
//!
//! Those are the databases that were in use, and the bucket's link sets how soon they can all be open. A client that is let
//! in earlier gains little, and its requests spend their deadlines in the queue of takeovers. One that is refused goes to the
//! back of its client's own queue, which doubles its database's outage. A connection that is being made keeps its place.
//!
//! Each log's recovery owner has its databases opened, the busiest first. Every node waits for all of those, so that clients
//! are let in everywhere at once, and their pools do not crowd onto the first node. This only saves time, and has a limit.

use std::{cmp::Reverse, collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use front::Cancel;
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use host::{Host, POLL_EVERY, Set, TICK};
use protocol::{IncarnationId, Members, ShardId};
use tokio::sync::SetOnce;

use super::{recovery::Recovery, routes::Router};
use crate::{
    rpc::{
        message::{Request, Task},
        peers::Peers,
        place::LOCK_PATIENCE,
        refusal::Refusal,
    },
    shared::Context,
    times::{LATELY, SETTLES_IN},
};

/// How many databases a node is opening at a time. At four round trips each, the most make over 2,000 a second.
const FEWEST_AT_ONCE: usize = 16;
const FIRST_AT_ONCE: usize = 64;
const MOST_AT_ONCE: usize = 512;
/// Clients do not wait for the last one in so many. Those keep the link busy meanwhile, and some may be stuck.
const STRAGGLERS: usize = 10;

pub struct Restart {
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    /// Set once most of the databases in our share of the logs are open, or there is no such restart.
    has_reopened: SetOnce<()>,
    /// The same for every node.
    is_over: SetOnce<()>,
}

impl Restart {
    pub fn new(
        cx: &Context,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            peers: peers.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            has_reopened: SetOnce::new(),
            is_over: SetOnce::new(),
        })
    }

    /// For a process that has just greeted its peers. One that has only been fenced still has its clients.
    pub fn begin(self: &Arc<Self>, is_new_process: bool) {
        if !is_new_process || !self.may_be_under_way() {
            return self.end();
        }
        let this = self.clone();
        self.host.duty(async move {
            // Any that are left would only stand before those that clients ask for.
            let reopen = this.reopen().then(|()| pending());
            let either = async {
                tokio::select! { biased; () = this.await_every_node() => {} () = reopen => {} }
            };
            this.host.timeout(LATELY, either).await;
            tracing::info!("letting clients in after a restart of the cluster");
            this.end();
        });
    }

    pub fn end(&self) {
        let _ = (self.has_reopened.set(()), self.is_over.set(()));
    }

    pub async fn until_reopened(&self) {
        self.has_reopened.wait().await;
    }

    pub async fn until_over(&self) {
        self.is_over.wait().await;
    }

    /// The first nodes to start may have yet to find that the others are dead.
    fn may_be_under_way(&self) -> bool {
        self.members.roster().is_restarting_without(|node| node != self.me && !self.peers.has_answered(node))
    }

    /// Until then a database could be opened at a node that would soon have to hand it over.
    async fn until_nodes_are_back(&self) {
        loop {
            let roster = self.members.roster();
            let are_back = roster.gone.iter().all(|dead| roster.successors.contains_key(dead));
            if are_back && roster.is_restarting() || self.host.now() - roster.changed_at >= SETTLES_IN / 3 {
                return;
            }
            self.host.sleep(POLL_EVERY).await;
        }
    }

    async fn reopen(&self) {
        self.until_nodes_are_back().await;
        let mut shards = self.busiest_first().await.into_iter();
        let (unawaited, mut at_once) = (shards.len() / STRAGGLERS, FIRST_AT_ONCE);
        let mut opening = FuturesUnordered::new();
        loop {
            let room = at_once.saturating_sub(opening.len());
            opening.extend(shards.by_ref().take(room).map(|shard| self.open(shard)));
            if shards.len() + opening.len() <= unawaited {
                let _ = self.has_reopened.set(());
            }
            let Some(took) = opening.next().await else { return };
            // A client's takeover may soon stand behind these, so their queue must stay well within its deadline.
            at_once = if took < LOCK_PATIENCE / 4 { at_once + 1 } else { FEWEST_AT_ONCE.max(at_once - 1) };
            at_once = at_once.min(MOST_AT_ONCE);
        }
    }

    /// The shards with entries in our share of the logs. Damage is for those who want its databases to report.
    async fn busiest_first(&self) -> Vec<ShardId> {
        let (roster, mut bytes) = (self.members.roster(), BTreeMap::<ShardId, u64>::new());
        let ours = roster.gone.iter().filter(|&&dead| roster.recovery_owner(dead, |_| true) == Some(self.me));
        let logs = join_all(ours.map(|&dead| self.recovery.logs.recover(dead, &*self.recovery))).await;
        for (shard, logged) in logs.iter().flatten().flat_map(|log| log.bytes_by_shard()) {
            *bytes.entry(shard.clone()).or_default() += logged;
        }
        let mut shards = Vec::from_iter(bytes.keys().cloned());
        shards.sort_by_cached_key(|shard| Reverse(bytes[shard]));
        shards
    }

    /// Returns how long it took. A takeover outlasts a refusal, so it keeps its turn.
    async fn open(&self, shard: ShardId) -> Duration {
        let (began, cancel) = (self.host.now(), Cancel::default());
        while let Err(Refusal::Retry(..)) = self.router.ask_owner(&shard, Task::Exists, false, &cancel).await
        {
            self.host.sleep(TICK).await;
        }
        self.host.now() - began
    }

    async fn await_every_node(&self) {
        self.until_reopened().await;
        let mut asked = Set::from_iter([self.me]);
        while bucket::format::active() >= 15 {
            let roster = self.members.roster();
            let peers = Vec::from_iter(roster.live.keys().copied().filter(|&node| asked.insert(node)));
            if peers.is_empty() {
                return;
            }
            join_all(peers.into_iter().map(|peer| self.peers.call(peer, Request::Reopened))).await;
        }
    }
}
