//! Getting ready to take over from a node while the judge is still waiting for it.
//!
//! From half a second into that wait, the node is a *suspect*. Requests for its shards are refused at once, and each tells the
//! node that would inherit the shard. That one reads the shard's snapshot and log, and opens it the moment that its owner
//! is given up. Until then it only reads, so a suspect that recovers has cost some GETs.

use std::sync::Arc;

use bucket::{Bucket, Class, LONGEST_WAIT};
use host::{Host, Map, Set};
use parking_lot::Mutex;
use protocol::{Directory, GroupId, IncarnationId, Members, Preview, Rebuild, Roster, ShardId};
use tokio::sync::{OnceCell, Semaphore, SetOnce};

use super::{open::Shards, storage::Snapshotted};
use crate::{
    cluster::{recovery::Recovery, routes::Router},
    shared::{Context, Shared},
};

/// A shard takes a few requests, so this about fills a resting window of them.
const SHARDS_AT_ONCE: usize = 48;
/// What is read ahead may take this share of the memory.
const MEMORY_SHARE: usize = 16;

/// What one suspect would leave to us.
struct Estate {
    owner: IncarnationId,
    ahead: Bucket,
    log: OnceCell<Option<Preview>>,
    directories: Mutex<Map<GroupId, Arc<OnceCell<Option<Directory>>>>>,
    wanted: Mutex<Set<ShardId>>,
    turns: Semaphore,
    /// It is false once we have stopped waiting for that.
    is_given_up: SetOnce<bool>,
}

pub struct Heir {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    shards: Arc<Shards>,
    estates: Mutex<Map<IncarnationId, Arc<Estate>>>,
}

impl Heir {
    pub fn new(
        cx: &Context,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
        shards: &Arc<Shards>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.for_class(Class::Takeover),
            me: cx.me,
            members: cx.members.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            shards: shards.clone(),
            estates: Mutex::default(),
        })
    }

    pub fn follow(&self, roster: &Roster) {
        for estate in self.estates.lock().values().filter(|it| !roster.live.contains_key(&it.owner)) {
            let _ = estate.is_given_up.set(true);
        }
    }

    /// The judge's suspects have changed.
    pub fn suspect(self: &Arc<Self>, nodes: Vec<IncarnationId>) {
        nodes.iter().for_each(|&node| drop(self.estate_of(node)));
        self.router.set_suspects(nodes);
    }

    /// Whether the logs of those who have gone since the `former` roster are recovered, and our share of their shards is
    /// nearly open. Every owner is an heir, so ours stands for the others'. A spare cannot tell.
    pub fn has_caught_up(&self, former: &Roster) -> bool {
        if self.members.roster().is_spare(self.me) {
            return false;
        }
        former.live.keys().all(|&it| !self.members.has_departed(it) || self.recovery.logs.has_recovered(it))
            && self.shards.count_opening() <= SHARDS_AT_ONCE
    }

    /// A client has been refused a shard of a suspect, or of a node that has just failed.
    pub fn expect(self: &Arc<Self>, owner: IncarnationId, shard: ShardId) {
        if self.members.has_departed(owner) {
            let this = self.clone();
            self.host.duty(async move { this.open(&shard).await });
        } else if let Some(estate) = self.estate_of(owner).filter(|it| it.wanted.lock().insert(shard.clone()))
        {
            self.host.duty(self.clone().inherit(estate, shard));
        }
    }

    fn estate_of(self: &Arc<Self>, owner: IncarnationId) -> Option<Arc<Estate>> {
        let mut estates = self.estates.lock();
        (owner != self.me && self.members.roster().live.contains_key(&owner)).then_some(())?;
        let begin = || {
            let estate = Arc::new(Estate {
                owner,
                ahead: self.bucket.reading_ahead(self.shared.config.memory_bytes / MEMORY_SHARE),
                log: OnceCell::new(),
                directories: Mutex::default(),
                wanted: Mutex::default(),
                turns: Semaphore::new(SHARDS_AT_ONCE),
                is_given_up: SetOnce::new(),
            });
            self.host.duty(self.clone().look_after(estate.clone()));
            estate
        };
        Some(estates.entry(owner).or_insert_with(begin).clone())
    }

    async fn look_after(self: Arc<Self>, estate: Arc<Estate>) {
        let read_tail = async {
            if self.members.roster().recovery_owner(estate.owner, |_| true) == Some(self.me)
                && let Some(log) = self.log_of(&estate).await
            {
                log.read_tail(&estate.ahead.for_class(Class::Recovery)).await;
            }
        };
        tokio::join!(biased; self.until_verdict(&estate, read_tail), self.host.sleep(LONGEST_WAIT));
        self.estates.lock().remove(&estate.owner);
        let _ = estate.is_given_up.set(false);
    }

    /// After it the takeover reads for itself, and must not share a narrow link with a second copy of each read.
    async fn until_verdict(&self, estate: &Estate, reads: impl Future) {
        tokio::select! {
            biased;
            _ = self.host.timeout(LONGEST_WAIT, estate.is_given_up.wait()) => {}
            _ = reads => {}
        }
    }

    async fn log_of<'a>(&self, estate: &'a Estate) -> Option<&'a Preview> {
        estate.log.get_or_init(|| Preview::read(&self.bucket, &estate.ahead, estate.owner)).await.as_ref()
    }

    async fn inherit(self: Arc<Self>, estate: Arc<Estate>, shard: ShardId) {
        self.until_verdict(&estate, Box::pin(self.read_ahead(&estate, &shard))).await;
        if *estate.is_given_up.wait().await {
            self.open(&shard).await;
        }
    }

    async fn open(&self, shard: &ShardId) {
        if self.shards.expect_route(shard.group(), false).is_ok() {
            let _ = self.shards.await_open(shard, false).await;
        }
    }

    async fn read_ahead(&self, estate: &Estate, shard: &ShardId) -> Option<()> {
        let directory = estate.directories.lock().entry(shard.group()).or_default().clone();
        let read = async || Directory::newest(&self.bucket, shard.group()).await.ok()?;
        let (log, directory) = tokio::join!(biased; self.log_of(estate), directory.get_or_init(read));
        let directory = directory.as_ref().filter(|it| it.lease.holder == estate.owner)?;
        let _turn = estate.turns.acquire().await;
        self.router.is_suspect(estate.owner).then_some(())?;
        let rebuild = Rebuild {
            bucket: &estate.ahead.for_task(Class::Takeover),
            recovery: &self.recovery.logs,
            snapshots: &Snapshotted(&self.shared.pages),
            peers: &*self.recovery,
            shard,
            epoch: directory.epoch.next(),
        };
        let head_start = rebuild.read_ahead(directory.records.get(shard)?.clone(), directory.epoch, log?);
        let head_start = Box::pin(head_start).await?;
        self.shards.head_starts.keep(shard, head_start).await;
        Some(())
    }
}
