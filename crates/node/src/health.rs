//! Whether this incarnation can do any work, and how long a request may wait for the bucket.
//!
//! Nothing here is needed for safety, which comes from the seal. It only decides when to give up.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use front::Cancel;
use host::Host;
use protocol::{Log, Members};

use crate::{
    rpc::refusal::{Cause, Refusal},
    shared::Context,
};

/// With the log this far behind, new work is refused at once rather than left to time out.
pub const LOG_STUCK: Duration = Duration::from_secs(2);

/// How long an answer waits for the bucket or a decision: well past the time it takes to force one.
const ANSWER_DEADLINE: Duration = Duration::from_secs(5);

/// Uploads are awaited for this many of the bucket's longest silences, which is 5 s on an idle link, and as
/// long again for each 256 KiB that the node has to send.
const SILENCES: u32 = 10;

/// Judges whether the incarnation can work, and bounds every wait for the bucket.
pub struct Health {
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    members: Arc<Members>,
    /// The bytes of large changes that are being uploaded.
    pub staging_bytes: AtomicUsize,
}

impl Health {
    pub fn new(cx: &Context) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            staging_bytes: AtomicUsize::default(),
        })
    }

    /// Fails if new work would be in vain, because we have lost our lease or our log is stuck.
    pub fn check(&self) -> Result<(), Cause> {
        if self.host.is_stopped() || !self.members.lease_is_running() {
            Err(Cause::Fenced)
        } else if self.log.lag() > LOG_STUCK {
            Err(Cause::BucketSlow)
        } else {
            Ok(())
        }
    }

    /// Drops `work` where it stands once its caller has given up, so it must not append anything.
    /// Work that is ready at once is never refused, and costs no timer.
    pub async fn unless_canceled<T>(
        &self,
        cancel: &Cancel,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            refusal = async { Box::pin(self.until_canceled(cancel)).await } => Err(refusal),
        }
    }

    async fn until_canceled(&self, cancel: &Cancel) -> Refusal {
        tokio::select! {
            biased;
            () = cancel.due(&self.host) => Refusal::Canceled,
            () = self.host.stopped() => Cause::Fenced.into(),
        }
    }

    /// Waits for the bucket's word, but not for ever and not beyond this this.
    #[track_caller]
    pub fn within_deadline<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, Cause>> {
        let here = host::waiting_here();
        async move {
            tokio::select! {
                biased;
                done = wait => Ok(done),
                () = self.host.stopped() => Err(Cause::Fenced),
                () = self.patience() => Err(Cause::BucketSlow),
                never = here => match never {},
            }
        }
    }

    /// Ends sooner if our own log is stuck, since then we are probably cut off from the bucket.
    async fn patience(&self) {
        let deadline = self.host.now() + ANSWER_DEADLINE;
        self.host.sleep(LOG_STUCK).await;
        while self.host.now() < deadline && self.log.lag() < LOG_STUCK {
            self.host.sleep(LOG_STUCK / 8).await;
        }
    }

    /// Waits for uploads that have been counted, for as long as they could take on the link as it is.
    pub async fn await_uploads(&self, uploads: impl Future<Output = ()>) -> Result<(), Cause> {
        let (began, mut longest_wait) = (self.host.now(), Duration::ZERO);
        let uploads = pin!(uploads);
        let mut uploads = pin!(host::excused(uploads));
        while self.host.timeout(LOG_STUCK / 8, &mut uploads).await.is_none() {
            let patience = self.bucket.patience() * SILENCES;
            // A crowded link makes the log lag too, and that alone is no reason to put a load in doubt.
            match self.check() {
                Err(Cause::BucketSlow) if self.log.lag() < patience => {}
                health => health?,
            }
            // Those that began after ours share the link with it too.
            let bytes = self.staging_bytes.load(Relaxed);
            longest_wait = longest_wait.max(patience * (1 + (bytes >> 18) as u32));
            if self.host.now() - began > longest_wait {
                tracing::warn!(bytes, "gave up waiting for an upload");
                return Err(Cause::BucketSlow);
            }
        }
        Ok(())
    }
}
