//! Retiring a primary whose standby takes its place, so that it acknowledges no more writes.
//!
//! Whoever does it first stores a *bar* beside the heartbeats, and then lists them and seals every log. A node that joins first
//! stores its heartbeat, and then lists. So either it sees the bar and writes nothing, or it is seen and sealed. It takes only the
//! bucket, so it works while every node is down, paused or out of reach. `models/standby.py` checks this.
//!
//! Retired nodes go on running, since only they can give the last window, or show what a forced promotion has lost.

use bucket::{Bucket, envelope};
use futures::future::{join, join_all};
use host::Host;

use crate::{
    keys,
    membership::upgrade::{Unsealed, unsealed},
    names::Timestamp,
    recovery::{Alone, LogRecovery},
};

/// `None` without a bar, and else whether every log has been sealed too.
pub async fn progress(bucket: &Bucket) -> Option<bool> {
    let listed = bucket.list(keys::RETIRED, None).await;
    listed.iter().filter_map(|it| keys::parse_retired(&it.key)).map(|(_, is_sealed)| is_sealed).max()
}

/// The standby holds the moment `shipped` at least, so the retention counts back from there for ever.
/// Any number may do this at once, or again.
pub async fn retire(host: &Host, bucket: &Bucket, shipped: Timestamp) {
    // The nodes that are running now would only be restarted.
    if progress(bucket).await == Some(true) {
        return;
    }
    bucket.put(&keys::retired(shipped, false), envelope::wrap(&())).await;
    let logs = &LogRecovery::of_a_tool(host, bucket);
    let seal = async |Unsealed { incarnation, .. }| {
        // An idle node would not notice the seal, and its peers would wait for it.
        let gone = keys::mark(incarnation, "gone");
        let announce = bucket.put(&gone, envelope::wrap(&logs.me));
        if let Err(damage) = join(logs.recover(incarnation, &Alone), announce).await.0 {
            tracing::error!(%damage, "a log of the old primary cannot be recovered");
            logs.fence(incarnation).await;
        }
    };
    join_all(unsealed(bucket).await.into_iter().map(seal)).await;
    bucket.put(&keys::retired(shipped, true), envelope::wrap(&())).await;
}
