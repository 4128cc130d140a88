//! A whole transaction stays encoded while it waits for its turn at its owner.
//!
//! Decoded, it is a dozen allocations. Each would be a miss in the processor's cache when the link's task made it, and again
//! when another thread ran it. Decoded just before it runs, it takes the blocks that the last transaction has freed.

use bytes::Bytes;

use super::{
    call::Caller,
    message::{Queue, Reply, Request, Task},
    refusal::Refusal,
};

/// A larger one has enough SQL that a few misses do not matter.
const MOST_BYTES: usize = 4 << 10;

impl Request {
    pub fn queue(&self) -> Queue {
        match self {
            Self::Packed(queue, _) => queue.clone(),
            Self::Owner { shard, task: Task::Run(part, ..), .. } if part.may_write() => {
                Queue::Lane(shard.clone())
            }
            Self::Owner { task: Task::Run(..), .. } => Queue::Reads,
            Self::Owner { task: Task::Step { .. }, .. } => Queue::Steps,
            _ => Queue::Node,
        }
    }

    pub fn pack(self) -> Self {
        match postcard::to_slice(&self, &mut [0; MOST_BYTES]) {
            Ok(bytes) => Self::Packed(self.queue(), Bytes::copy_from_slice(bytes)),
            Err(_) => self,
        }
    }

    /// `None` if it is malformed, or has waited in the wrong queue. Its caller has then been refused.
    pub fn unpack(self, mut caller: Caller) -> Option<(Self, Caller)> {
        let Self::Packed(queue, bytes) = self else { return Some((self, caller)) };
        host::prefetch(&bytes[..]);
        host::prefetch(&*caller.cancel);
        let Some(request) = postcard::from_bytes::<Self>(&bytes).ok().filter(|it| it.queue() == queue) else {
            caller.refuse(Refusal::unexpected(Reply::Done));
            return None;
        };
        caller.charge_to(request.tenant().cloned());
        Some((request, caller))
    }
}
