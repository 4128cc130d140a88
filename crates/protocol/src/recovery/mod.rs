//! Log recovery: fencing a node that seems dead, and making its log quick for successors to read.
//!
//! We can never know that a node has stopped, so we make sure that it can commit nothing more.
//! [`LogRecovery::recover`] takes these steps:
//!
//! 1. Read the log's newest truncation point.
//! 2. Read the batches from there on, and put a *seal* in the first free position, and in each free one
//!    within a window of it.
//! 3. Get a decision for every prepare in those batches. One whose term is damaged stays undecided.
//! 4. Compact the batches into one more segment, leaving out the prepares that aborted, and store the log's
//!    [fence](crate::wal::fence).
//! 5. Publish a *final* truncation point, which records the first seal and indexes all the segments by shard.
//! 6. List the truncation points again, and start over unless the newest is a final one.
//!
//! The last step is needed because the writer may be alive and truncating. We may then have sealed a
//! position that it had already deleted. Such a seal is *void*, and the writer's newer truncation
//! point shows it. So the rule is:
//!
//! > **A log has ended when its newest truncation point is a final one.**
//!
//! A free position that some batch or decision knows to have been stored is a loss, and the log is then not recovered.
//! So that no later decision can know more, each term in which the log has voted dismisses it as a voter, or is sealed.
//!
//! A damaged batch or segment is left unread, if another object says whose entries it has. Only those shards then need it.
//!
//! The result is a [`SealedLog`], from which each successor reads only its own shards' entries.
//!
//! One node, the *recovery owner*, normally does this work for everyone. If each of 200 successors read
//! the log's tail for itself, they would make millions of requests. That is only an optimisation: the
//! result depends on the bucket alone, so any node may recover any log, and nodes that race agree.
//!
//! Once every shard in the log has a later snapshot, [`LogRecovery::collect`] deletes the log. The seals, the fence
//! and the final truncation points stay for ever, so that a writer that wakes up still finds them.

mod collection;
mod log_recovery;
mod losses;
mod occupy;
mod preview;
mod seal;
mod sealed_log;

pub use log_recovery::{Alone, LogRecovery, RecoveryPeers};
pub use preview::Preview;
pub use sealed_log::SealedLog;
