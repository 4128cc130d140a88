//! Whether this node captures the changed rows of every table, as it must while the fleet's changes are followed.
//!
//! > **No write that lacks its rows is stamped after we have said that we capture.**
//!
//! Whoever begins to follow stores that in the retention record, and then tells every node in a later listing. A node that is
//! not in that listing reads the record after its first heartbeat, and captures until then. So does one on standby, which
//! may not be told, once it has enlisted. `models/feed.py` checks this.

use std::{sync::Arc, time::Duration};

use bucket::envelope::Corrupt;
use host::{Host, TICK};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Clock, Members};

use super::open::Shards;
use crate::shared::{Context, Shared};

/// Nobody waits for a node to stop capturing, so it may learn of that only in passing.
const LOOK_EVERY: Duration = Duration::from_secs(60);

/// Before a change is stamped, and under its shard's lock. Its rows take the positions just before its commit's, and those count
/// time. A clock that is ahead of the wall moves by only a microsecond for each stamp, which may leave too few.
pub fn leave_positions_for_rows(clock: &Clock, image: &Image) {
    if let Some(rows) = sql::Owed::of(image).and_then(|owed| owed.rows.as_ref()) {
        clock.observe(clock.latest().plus(rows.time_for_positions()));
    }
}

pub struct Capture {
    shared: Arc<Shared>,
    host: Host,
    shards: Arc<Shards>,
    members: Arc<Members>,
    /// Whether we have read the record since we enlisted. The lock is held from looking at the record to setting the
    /// switch, so that no older record has the last word.
    is_in_step: Mutex<bool>,
}

impl Capture {
    pub fn new(cx: &Context, shards: &Arc<Shards>) -> Arc<Self> {
        cx.shared.engine.capture.set(true);
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            shards: shards.clone(),
            members: cx.members.clone(),
            is_in_step: Mutex::default(),
        })
    }

    pub async fn keep_in_step(self: Arc<Self>) {
        while !self.members.has_enlisted() {
            self.host.sleep(TICK).await;
        }
        while self.heed_newest().await.is_err() {
            self.host.sleep(LOOK_EVERY).await;
        }
        loop {
            self.host.sleep(LOOK_EVERY).await;
            self.heed_known();
        }
    }

    pub async fn heed_newest(&self) -> Result<(), Corrupt> {
        let has_enlisted = self.members.has_enlisted();
        self.shared.retention.newest().await?;
        *self.is_in_step.lock() |= has_enlisted;
        self.heed_known();
        // A write looks at the switch and takes its stamp under this lock.
        self.shards.all().iter().for_each(|shard| drop(shard.state.lock()));
        Ok(())
    }

    fn heed_known(&self) {
        let is_in_step = self.is_in_step.lock();
        self.shared.engine.capture.set(self.shared.retention.following().is_some() || !*is_in_step);
    }
}
