//! When a large change is uploaded. See [`pages::Staging`] for how.
//!
//! Usually it is appended first, and its entry waits for the upload with the lock released. But a
//! prepare has only until the vote deadline to become durable. One that is large for the link, or that follows a
//! load's uploads, would miss it every time. So that one waits for the bucket *before* it is appended,
//! holding its lock as a slow statement would, and then goes straight to the log. That is a last resort:
//! a busy database jams if its lock is held across a round trip even a few times a second.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use bytes::Bytes;
use host::Host;
use pages::Image;
use protocol::{Gate, Log, Tip};

use super::{
    lock::Guard,
    run::{BRIEF_RUN, Change},
    state::{Shard, State},
};
use crate::{
    health::Health,
    rpc::refusal::Refusal,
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
    async fn upload(&self, image: &Image, delta: Bytes) -> Bytes {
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
        delta: Bytes,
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
        let own = change.map(|change| change.delta.len()).filter(|&it| self.shared.pages.should_stage(it));
        let queued = || self.health.staging_bytes.load(Relaxed) + own.unwrap_or(0);
        (own.is_some() || tip.deferred().is_some())
            && queued() > self.bucket.allowance(self.log.lag()).prompt_bytes
    }

    /// Returns once a prepare of `change` would wait for no upload. The lock keeps new ones from joining.
    pub async fn upload_ahead(
        &self,
        shard: &Shard,
        lock: &Guard,
        tip: &Tip<Image>,
        change: Option<&mut Change>,
        may_run: Option<Duration>,
    ) -> Result<(), Refusal> {
        let slow = || Refusal::Slow(shard.id.clone());
        if may_run.is_some_and(|limit| limit <= BRIEF_RUN) {
            return Err(slow());
        }
        lock.note_slow(self.host.now());
        let change = change.filter(|change| self.shared.pages.should_stage(change.delta.len()));
        let (staging_bytes, bytes) =
            (&self.health.staging_bytes, change.as_ref().map_or(0, |change| change.delta.len()));
        staging_bytes.fetch_add(bytes, Relaxed);
        let _counted = Counted(staging_bytes, bytes);
        let uploads = self.health.await_uploads(async {
            if let Some(change) = change {
                change.pointer = Some(shard.upload(&change.image, change.delta.clone()).await);
            }
            if let Some(earlier) = tip.deferred() {
                earlier.logged().await;
            }
        });
        Ok(match may_run {
            Some(limit) => self.host.timeout(limit, uploads).await.ok_or_else(slow)?,
            None => uploads.await,
        }?)
    }
}
