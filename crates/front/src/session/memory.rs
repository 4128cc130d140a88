//! What a session holds in memory, which is counted against its tenant's [`Room`].
//!
//! Whatever can grow by much asks first, and a refusal is an ordinary error. The rest is counted after
//! each request, and a session that has grown when there was no room for it is closed.

use values::{Result, SqlError, SqlState};

use super::Session;
use crate::{
    Backend,
    room::Room,
    tally::{Tally, Weight},
};

/// A session has one unnamed statement, and most are replaced at once. Up to this size it is part of the seat.
const USUAL_UNNAMED_BYTES: usize = 16 << 10;

pub struct Memory {
    room: Room,
    /// What the session's settings, savepoints and prepared statements hold.
    tally: Tally,
    /// The statements that the current message was scanned into, beyond their text and literals.
    pub scanned_bytes: usize,
    /// What the session held when it last waited for its client.
    resting_bytes: usize,
    /// The platform's pools keep hundreds of prepared statements on each of thousands of connections.
    /// No tenant must be able to take their room, so only a merchant's own are counted here.
    counts_prepared: bool,
}

impl Memory {
    pub fn new(room: Room, tally: Tally, counts_prepared: bool) -> Self {
        Self { room, tally, scanned_bytes: 0, resting_bytes: 0, counts_prepared }
    }
}

impl<B: Backend> Session<'_, B> {
    fn bytes_held(&self) -> usize {
        self.replies.uncounted_bytes()
            + self.memory.scanned_bytes
            + self.pending.size_in_bytes()
            + self.portals.uncounted_bytes()
            + self.copying.as_ref().map_or(0, |copy| copy.size_in_bytes())
            + self.drew.size_in_bytes()
            + self.memory.tally.bytes()
    }

    pub(super) fn weigh_prepared(&self, name: &str, bytes: usize) -> Result<Option<Weight>> {
        let (of_platform, most_bytes) = &self.front.prepared;
        if self.memory.counts_prepared || (name.is_empty() && bytes <= USUAL_UNNAMED_BYTES) {
            return Ok(self.memory.counts_prepared.then(|| self.memory.tally.weigh(bytes)));
        }
        // One statement is bounded by its message, and a node that keeps next to none must not refuse it.
        if of_platform.bytes() >= *most_bytes && self.launched.is_none() {
            let megabytes = most_bytes >> 20;
            let message =
                format!("out of memory: the node's {megabytes} MiB for prepared statements are taken");
            let hint = "Have the driver keep fewer on each connection, or give the node more --memory.";
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint(hint));
        }
        Ok(Some(of_platform.weigh(bytes)))
    }

    /// For all that it holds, and so much more.
    pub(super) async fn make_room(&mut self, bytes: usize) -> Result<()> {
        let bytes = self.bytes_held() + bytes;
        self.memory.room.resize(bytes, Some(&self.cancel)).await
    }

    /// The same, if that takes no waiting.
    pub(super) fn has_room(&mut self, bytes: usize) -> bool {
        let bytes = self.bytes_held() + bytes;
        self.memory.room.try_resize(bytes)
    }

    /// They cannot be refused, since they may say that a transaction has committed. But the results in them
    /// were counted where they were made, so no tenant gets far beyond its share.
    pub(super) fn count_replies(&mut self) {
        let bytes = self.bytes_held();
        self.memory.room.insist(bytes);
    }

    /// Once the replies have gone.
    pub(super) async fn count_the_rest(&mut self) -> Result<()> {
        let bytes = self.bytes_held();
        let Memory { room, resting_bytes, .. } = &mut self.memory;
        room.insist(bytes.min(std::mem::replace(resting_bytes, bytes)));
        room.resize(bytes, None).await
    }
}
