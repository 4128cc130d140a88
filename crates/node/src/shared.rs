//! What a node keeps from one incarnation to the next, and what each incarnation hands to its parts.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use bucket::Bucket;
use front::Front;
use futures::future::BoxFuture;
use host::{Host, Instant, Network, UnderWay};
use pages::PageStore;
use protocol::{Clock, Decisions, IncarnationId, Log, Members, Retention, ShardId, lacks::Lack};
use sql::Engine;
use values::SqlState;

use crate::{
    budget::Budget,
    config::Config,
    metrics::Metrics,
    rpc::{
        claims::Claims,
        refusal::{Cause, Refusal},
    },
    shipping::applied::Applied,
};

/// See [`Front::drop_leftovers`].
pub type DropLeftovers =
    dyn Fn(Arc<str>, sql::Leftovers) -> BoxFuture<'static, values::Result<()>> + Send + Sync;

/// The caches, connections and counters that outlive a fence.
pub struct Shared {
    pub host: Host,
    pub bucket: Bucket,
    pub clock: Arc<Clock>,
    pub retention: Arc<Retention>,
    pub network: Arc<dyn Network>,
    pub pages: Arc<PageStore>,
    pub engine: Engine,
    pub front: Arc<Front>,
    /// It acts as a client, and so is set only once the node has started.
    pub drop_leftovers: OnceLock<Box<DropLeftovers>>,
    pub under_way: UnderWay,
    pub claims: Claims,
    /// Every incarnation that we have found to be gone, in order. The roster forgets them.
    pub departures: parking_lot::Mutex<Vec<IncarnationId>>,
    /// Set from the start, or else once our standby has been promoted.
    pub is_primary: tokio::sync::SetOnce<()>,
    /// There if we started as a standby.
    pub applied: Option<Applied>,
    /// Set once we have seen that a standby has [taken our cluster's place](protocol::retirement).
    pub is_retired: AtomicBool,
    /// Set if we have found since the promotion that no database is [lacking](protocol::lacks).
    pub lacks_nothing: tokio::sync::OnceCell<bool>,
    pub alarms: Alarms,
    /// When the first in line last asked our [warden](crate::shipping::warden) for help.
    pub asked_to_look_at: parking_lot::Mutex<Option<Instant>>,
    pub metrics: Metrics,
    pub started_at: Instant,
    pub budget: Budget,
    pub config: Config,
}

/// What the [warden](crate::shipping::warden) has found, while this node is first in line.
#[derive(Default)]
pub struct Alarms {
    pub has_unfenced_primary: AtomicBool,
    pub lacking_databases: AtomicUsize,
}

/// What nearly every part of an incarnation is built from. Each part keeps only what it uses.
pub struct Context {
    pub shared: Arc<Shared>,
    /// Stops when the log ends, and all the incarnation's background tasks with it.
    pub host: Host,
    pub bucket: Bucket,
    pub me: IncarnationId,
    pub log: Arc<Log>,
    pub members: Arc<Members>,
    pub decisions: Arc<Decisions>,
}

impl Shared {
    pub fn is_standby(&self) -> bool {
        !self.is_primary.initialized()
    }

    /// For what only a primary may do. Whoever asks it of us has heard of the promotion first, and should try again.
    pub fn expect_primary(&self) -> Result<(), Cause> {
        if self.is_standby() { Err(Cause::Moving) } else { Ok(()) }
    }

    /// For a cluster that has been a standby. No note is stored after its promotion.
    pub async fn lacks_of(&self, shard: &ShardId, bucket: &Bucket) -> Vec<Lack> {
        let look = async || Lack::all(bucket).await.is_empty();
        let is_whole = !self.is_standby() && *self.lacks_nothing.get_or_init(look).await;
        if is_whole { Vec::new() } else { Lack::of(bucket, shard).await }
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(SeqCst)
    }

    /// An incarnation must call this before it serves. One that learns of it only later is about to be sealed.
    pub fn heed_retirement(&self, members: &Members) {
        if let Some(shipped) = members.retired()
            && !self.is_retired()
        {
            tracing::warn!("a standby has taken this cluster's place, so only its past can be read");
            self.retention.hold_at(Some(shipped));
            self.front.retire();
            // Only now, since a client that begins from here on must have named a moment.
            self.is_retired.store(true, SeqCst);
        }
    }

    /// For a write, or a read of the present. The client's next connection finds the new primary.
    pub fn expect_in_service(&self) -> Result<(), Refusal> {
        if self.is_retired() {
            let message = "the transaction was not committed: a standby has taken this cluster's place";
            return Err(Refusal::failed(SqlState::RETRY, message));
        }
        Ok(())
    }

    pub fn note_departures(&self, gone: &[IncarnationId]) {
        let mut departures = self.departures.lock();
        let new = Vec::from_iter(gone.iter().filter(|&node| !departures.iter().rev().any(|old| old == node)));
        departures.extend(new);
    }
}
