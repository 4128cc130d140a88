//! When a large change is uploaded. See [`pages::Staging`] for how.
//!
//! Usually it is appended first, and its entry waits for the upload with the lock released. But a
//! prepare has only until the vote deadline to become durable. One that is large for the link, or that follows a
//! load's uploads, would miss it every time. So that one waits for the bucket *before* it is appended,
//! holding its lock as a slow statement would, and then goes straight to the log. That is a last resort:
//! a busy database jams if its lock is held across a round trip even a few times a second.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pages::Image;
use protocol::{Gate, Tip};

use super::{LOG_STUCK, Shard, lock::Guard, run::Change, shard::State};
use crate::{
    coordinator::BRIEF_RUN,
    life::Life,
    message::{Cause, Refusal},
};

/// Uploads are awaited for this many of the bucket's longest silences, which is 5 s on an idle link, and as
/// long again for each 256 KiB that the node has to send.
const SILENCES: u32 = 10;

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

impl Life {
    /// Uploads the change that was just appended, and then lets its entry go to the log.
    pub(super) fn stage(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        state: &mut State,
        image: Image,
        delta: Bytes,
        gate: Gate,
    ) {
        let (life, shard, version, bytes) =
            (self.clone(), shard.clone(), state.history.newest(), delta.len());
        self.owner.backpressure.staging_bytes.fetch_add(bytes, Relaxed);
        self.host.duty(async move {
            let _counted = Counted(&life.owner.backpressure.staging_bytes, bytes);
            tokio::select! {
                biased;
                // It has been rewound, and its upload would only slow its retry.
                () = gate.logged() => {}
                logged = shard.upload(&image, delta) => {
                    shard.state.lock().history.supply(&life.log, version, logged);
                }
            }
        });
    }

    /// Whether a prepare of `change` would wait for uploads that may outlast the vote deadline.
    pub(super) fn would_vote_late(&self, tip: &Tip<Image>, change: Option<&Change>) -> bool {
        let own = change.map(|change| change.delta.len()).filter(|&it| self.shared.pages.should_stage(it));
        let queued = || self.owner.backpressure.staging_bytes.load(Relaxed) + own.unwrap_or(0);
        (own.is_some() || tip.deferred().is_some()) && queued() > self.bucket.allowance().prompt_bytes
    }

    /// Returns once a prepare of `change` would wait for no upload. The lock keeps new ones from joining.
    pub(super) async fn upload_ahead(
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
            (&self.owner.backpressure.staging_bytes, change.as_ref().map_or(0, |change| change.delta.len()));
        staging_bytes.fetch_add(bytes, Relaxed);
        let _counted = Counted(staging_bytes, bytes);
        let uploads = self.await_uploads(async {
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

    /// Waits for uploads that have been counted, for as long as they could take on the link as it is.
    pub async fn await_uploads(&self, uploads: impl Future<Output = ()>) -> Result<(), Cause> {
        let (began, mut longest_wait) = (self.host.now(), Duration::ZERO);
        let uploads = pin!(uploads);
        let mut uploads = pin!(host::excused(uploads));
        while self.host.timeout(LOG_STUCK / 8, &mut uploads).await.is_none() {
            let patience = self.bucket.patience() * SILENCES;
            // A crowded link makes the log lag too, and that alone is no reason to put a load in doubt.
            match self.check_health() {
                Err(Cause::BucketSlow) if self.log.lag() < patience => {}
                health => health?,
            }
            // Those that began after ours share the link with it too.
            let bytes = self.owner.backpressure.staging_bytes.load(Relaxed);
            longest_wait = longest_wait.max(patience * (1 + (bytes >> 18) as u32));
            if self.host.now() - began > longest_wait {
                tracing::warn!(bytes, "gave up waiting for an upload");
                return Err(Cause::BucketSlow);
            }
        }
        Ok(())
    }
}
