//! Sees that the audit log's lines leave the process, whatever becomes of standard error.
//!
//! A session waits for that before it does what a line records, so a node that dies has done nothing unrecorded. But no
//! node may depend on its log. Lines that standard error does not take promptly are therefore stored in the bucket.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class};
use futures::future::BoxFuture;
use host::Host;
use protocol::keys;
use tokio::sync::watch;

use crate::logging;

/// For standard error to take a line.
const LOG_PATIENCE: Duration = Duration::from_millis(500);
/// For the bucket to take it instead. After that, what it records is refused.
const PATIENCE: Duration = Duration::from_secs(5);

/// Knows how many lines have left the process.
pub struct Keeper(watch::Receiver<u64>);

impl Keeper {
    pub fn start(host: &Host, bucket: &Bucket) -> Arc<Self> {
        let (sender, kept) = watch::channel(0);
        host.duty(keep(host.clone(), bucket.for_class(Class::Read), sender));
        Arc::new(Self(kept))
    }
}

impl front::AuditKeeper for Keeper {
    fn keep(&self, log: &dyn Fn()) -> BoxFuture<'static, bool> {
        let lost = logging::lost_audit_lines();
        log();
        let (mut kept, logged, is_whole) =
            (self.0.clone(), logging::audit_lines(), logging::lost_audit_lines() == lost);
        Box::pin(async move {
            let has_left = tokio::time::timeout(PATIENCE, kept.wait_for(|&kept| kept >= logged));
            is_whole && matches!(has_left.await, Ok(Ok(_)))
        })
    }
}

async fn keep(host: Host, bucket: Bucket, kept: watch::Sender<u64>) {
    let mut count = 0;
    loop {
        let unwritten;
        (count, unwritten) = logging::settle_audit_lines(count, LOG_PATIENCE).await;
        if !unwritten.is_empty() {
            bucket.put(&keys::audit_lines(host.wall_micros(), host.random()), unwritten.into()).await;
        }
        kept.send_replace(count);
    }
}
