//! The owner's side of a shared database: giving out [copies](super::copies), and recalling them before a change.
//!
//! - A copy is of the tip, once that is settled and we are confirmed.
//! - Nothing changes the database while a copy may be in use. A new owner cannot know, so it takes that to be so.
//! - A recall goes to every node. Each drops its copy, and answers once all that went by it has settled. For a node that is
//!   gone, its log's recovery stands for that answer. Either takes our clock past its stamps.
//! - No copy is given from the start of a recall until its writer has the lock.
//!
//! So whatever went by a version has taken effect before the next exists. `models/shared_copies.py` checks these rules.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use host::{Host, POLL_EVERY};
use pages::Image;
use parking_lot::Mutex;
use protocol::{IncarnationId, Members, ShardId, Timestamp, Tip};
use tokio::sync::{OnceCell, OwnedRwLockReadGuard, RwLock};

use crate::{
    cluster::recovery::Recovery,
    health::Health,
    proof::Prover,
    rpc::{
        message::{Reply, Request},
        peers::Peers,
        place::LOCK_PATIENCE,
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// The version that copies are of.
struct Given {
    tip: Tip<Image>,
    pages: OnceCell<Bytes>,
}

#[derive(Default)]
enum Out {
    /// An earlier owner may have given any.
    #[default]
    Unknown,
    Given(Arc<Given>),
    None,
}

/// What a shard's owner knows of its copies.
#[derive(Default)]
pub struct Sharing {
    /// It becomes `Given` only under the shard's lock.
    out: Mutex<Out>,
    /// Writers share it, and keep whoever would give a copy waiting.
    turn: Arc<RwLock<()>>,
}

/// While it is kept, no copy is given.
pub type Recalled = OwnedRwLockReadGuard<()>;

impl Sharing {
    /// Whether a change to `base` must wait for a recall. A stand-in does not say whether its database was shared.
    pub fn must_recall(&self, base: &Image) -> bool {
        (base.is_shared() || sql::is_condemned(base) && !sql::format13::is_active())
            && !matches!(*self.out.lock(), Out::None)
    }
}

pub struct Sharer {
    host: Host,
    log: Arc<protocol::Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    peers: Arc<Peers>,
    recovery: Arc<Recovery>,
}

impl Sharer {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        peers: &Arc<Peers>,
        recovery: &Arc<Recovery>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            prover: prover.clone(),
            peers: peers.clone(),
            recovery: recovery.clone(),
        })
    }

    /// `lock` takes the shard's lock, and gives its tip.
    pub async fn give<G>(
        &self,
        sharing: &Sharing,
        lock: impl Future<Output = Result<(G, Tip<Image>), Refusal>>,
        known: Option<Timestamp>,
    ) -> Result<Reply, Refusal> {
        let given = {
            let _turn =
                self.host.timeout(LOCK_PATIENCE, sharing.turn.write()).await.ok_or(Cause::LockBusy)?;
            let (_lock, tip) = lock.await?;
            if !tip.state.is_shared() {
                return Ok(Reply::Shared(None));
            }
            let mut out = sharing.out.lock();
            let given = match &*out {
                Out::Given(given) => given.clone(),
                _ => Arc::new(Given { tip, pages: OnceCell::new() }),
            };
            *out = Out::Given(given.clone());
            given
        };
        let (Given { tip, pages }, ticket) = (&*given, given.tip.read_present(&self.log));
        let proven = async {
            let pages = match known == Some(tip.stamp) {
                true => None,
                false => {
                    Some(self.health.within_deadline(pages.get_or_try_init(|| tip.state.whole())).await?)
                }
            };
            let pages = pages.transpose().map_err(|_| Cause::Superseded)?.cloned();
            Ok::<_, Refusal>(self.prover.settle(ticket, false).await?.covers((tip.stamp, pages)))
        };
        let proven = proven.await;
        // It may have been rewound, or stand on a snapshot that has gone.
        let mut out = sharing.out.lock();
        if proven.is_err() && matches!(&*out, Out::Given(it) if Arc::ptr_eq(it, &given)) {
            *out = Out::Unknown;
        }
        proven.map(|it| Reply::Shared(Some(it)))
    }

    /// Readers wait from when they hear of it until the change has settled. So it begins only once every node answers.
    pub async fn recall(&self, shard: &ShardId, sharing: &Sharing) -> Result<Recalled, Refusal> {
        let recall = async {
            self.hear_from_all(|| Request::Time).await;
            let recalled = sharing.turn.clone().read_owned().await;
            if !matches!(*sharing.out.lock(), Out::None) {
                // A node stores its heartbeat before it asks for a copy, so this listing has all that got one.
                self.members.refresh().await;
                self.hear_from_all(|| Request::Recall(shard.clone())).await;
                *sharing.out.lock() = Out::None;
            }
            recalled
        };
        Ok(self.host.timeout(LOCK_PATIENCE, recall).await.ok_or(Cause::Unreachable)?)
    }

    /// Returns once each node has answered, or has been stopped. One that is on standby has no copy.
    async fn hear_from_all(&self, request: impl Fn() -> Request) {
        let roster = self.members.roster();
        let hear = async |node: IncarnationId| {
            while self.members.roster().live.contains_key(&node) {
                if self.peers.ask_promptly(node, request()).await.is_some() {
                    return;
                }
                self.host.sleep(POLL_EVERY).await;
            }
            self.recovery.logs.stop(node, &*self.recovery).await;
        };
        let is_asked =
            |node: &IncarnationId| !roster.live[node].is_on_standby || self.peers.is_answering(*node);
        join_all(roster.live.keys().copied().filter(is_asked).chain(roster.gone.iter().copied()).map(hear))
            .await;
    }
}
