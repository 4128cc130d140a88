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

use bucket::{Bucket, LONGEST_WAIT, NARROWEST_LINK};
use front::Cancel;
use host::Host;
use protocol::{Clock, Log, Members};

use crate::{
    rpc::refusal::{Cause, Refusal},
    shared::Context,
};

/// How long an answer waits for the bucket or a decision. A payment is two writes in a row.
pub const ANSWER_DEADLINE: Duration = LONGEST_WAIT.saturating_mul(2);
/// A slow bucket still answers some writes. After this long without any answer we are cut off, and a client hears so within 5 s.
const CUT_OFF: Duration = Duration::from_millis(4250);

/// Judges whether the incarnation can work, and bounds every wait for the bucket.
pub struct Health {
    host: Host,
    bucket: Bucket,
    clock: Arc<Clock>,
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
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            staging_bytes: AtomicUsize::default(),
        })
    }

    /// Fails if new work would be in vain, because we have lost our lease or our log is so far behind that
    /// no answer would be in time. A log that is merely slow serves slowly. Nor do we take work that we could not date.
    pub fn check(&self) -> Result<(), Cause> {
        if self.host.is_stopped() || !self.members.is_member() {
            Err(Cause::Fenced)
        } else if self.log.lag() > LONGEST_WAIT || !self.clock.is_current() {
            Err(Cause::BucketSlow)
        } else {
            Ok(())
        }
    }

    /// Drops `work` where it stands once its caller has given up, so it must not append anything.
    /// Work that is ready at once is never refused.
    pub async fn unless_canceled<T>(
        &self,
        cancel: &Cancel,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            _ = cancel.wait() => Err(Refusal::Canceled),
            () = self.host.stopped() => Err(Cause::Fenced.into()),
        }
    }

    /// Waits for the bucket or for a decision, but not for ever and not beyond this incarnation.
    ///
    /// The request's own deadline cannot end this wait. Once a write is in the log, its client should hear
    /// whether it committed, and only a bucket that does not answer makes that unknown.
    pub async fn within_deadline<T>(&self, wait: impl Future<Output = T>) -> Result<T, Cause> {
        let (ends, mut wait) = (self.host.now() + ANSWER_DEADLINE, pin!(wait));
        // A usual wait ends before the first look.
        let mut look_in = CUT_OFF / 16;
        loop {
            tokio::select! {
                biased;
                done = self.host.timeout(look_in, &mut wait) => if let Some(done) = done { return Ok(done) },
                () = self.host.stopped() => return Err(Cause::Fenced),
            }
            look_in = CUT_OFF.saturating_sub(self.bucket.silence()).min(ends - self.host.now());
            if look_in.is_zero() {
                return Err(Cause::BucketSlow);
            }
        }
    }

    /// Waits for uploads that have been counted. If they are stuck and the fault is ours, we are replaced
    /// before this gives up.
    pub async fn await_uploads(&self, uploads: impl Future<Output = ()>) -> Result<(), Cause> {
        let (began, mut uploads, mut most_bytes) = (self.host.now(), pin!(uploads), 0);
        loop {
            // Uploads that began after ours share the link with it too.
            most_bytes = self.staging_bytes.load(Relaxed).max(most_bytes);
            // Giving up puts a load in doubt, so there is ample room for other nodes' share and for retries.
            let longest =
                2 * ANSWER_DEADLINE + 10 * Duration::from_secs_f64(most_bytes as f64 / NARROWEST_LINK);
            match self.within_deadline(&mut uploads).await {
                Err(Cause::BucketSlow) if self.host.now() - began < longest => {}
                ended => return ended,
            }
        }
    }
}
