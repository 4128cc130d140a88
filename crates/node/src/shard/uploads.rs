//! When a large change is uploaded. See [`pages::Staging`] for how.
//!
//! Usually the change is appended first, and its entry waits for the upload with the lock released. But a
//! prepare has only until the vote deadline to become durable. If it is large for the link, or follows a bulk
//! load's uploads, it would miss that every time. Such a prepare finishes the uploads *before* it is appended.
//! They count as slow work, so the [locker](super::locker) does them without the lock if it can.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bucket::Bucket;
use bytes::Bytes;
use host::Host;
use pages::{Difference, Image};
use protocol::{Gate, Log, Tip};

use super::{
    run::Change,
    state::{Shard, State},
};
use crate::{
    health::Health,
    rpc::refusal::Cause,
    shared::{Context, Shared},
};

/// Bytes that count as being staged until this is dropped.
struct Counted<'a>(&'a AtomicUsize, usize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Shard {
    /// Uploads the bulk of a change, and returns what to log in its place.
    async fn upload(&self, image: &Image, delta: Difference) -> Bytes {
        let is_first = self.state.lock().history.settled().state.is_empty();
        self.staging.stage(image, delta, is_first).await
    }
}

/// Uploads the changes that are too large for the log.
pub struct Uploads {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    health: Arc<Health>,
}

impl Uploads {
    pub fn new(cx: &Context, health: &Arc<Health>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            health: health.clone(),
        })
    }

    /// Uploads the change that was just appended, and then lets its entry go to the log.
    pub fn stage(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        state: &mut State,
        image: Image,
        delta: Difference,
        gate: Gate,
    ) {
        let (this, shard, version, bytes) =
            (self.clone(), shard.clone(), state.history.newest(), delta.len());
        self.health.staging_bytes.fetch_add(bytes, Relaxed);
        self.host.duty(async move {
            let _counted = Counted(&this.health.staging_bytes, bytes);
            tokio::select! {
                biased;
                // It has been rewound, and its upload would only slow its retry.
                () = gate.logged() => {}
                logged = shard.upload(&image, delta) => {
                    shard.state.lock().history.supply(&this.log, version, logged);
                }
            }
        });
    }

    /// Whether a prepare of `change` would wait for uploads that may outlast the vote deadline.
    pub fn would_vote_late(&self, tip: &Tip<Image>, change: Option<&Change>) -> bool {
        let own = change.filter(|change| self.is_due(change)).map(|change| change.delta.len());
        let queued = || self.health.staging_bytes.load(Relaxed) + own.unwrap_or(0);
        (own.is_some() || tip.deferred().is_some())
            && queued() > self.bucket.allowance(self.log.lag()).prompt_bytes
    }

    /// Uploads `change` if it is large, and waits for the uploads of the versions before it.
    pub async fn finish(
        &self,
        shard: &Shard,
        tip: &Tip<Image>,
        change: Option<&mut Change>,
    ) -> Result<(), Cause> {
        let change = change.filter(|change| self.is_due(change));
        let (staging_bytes, bytes) =
            (&self.health.staging_bytes, change.as_ref().map_or(0, |change| change.delta.len()));
        staging_bytes.fetch_add(bytes, Relaxed);
        let _counted = Counted(staging_bytes, bytes);
        let uploads = async {
            if let Some(change) = change {
                let unlogged = shard.state.lock().unlogged_uploads.clone();
                change.uploaded = Some((shard.upload(&change.image, change.delta.clone()).await, unlogged));
            }
            if let Some(earlier) = tip.deferred() {
                earlier.logged().await;
            }
        };
        self.health.await_uploads(uploads).await
    }

    fn is_due(&self, change: &Change) -> bool {
        change.uploaded.is_none() && self.shared.pages.should_stage(change.delta.len())
    }
}
