//! A versioned page store under SQLite: images, deltas, snapshots, caches and the VFS.
//!
//! An [`Image`] is one version of a database file. A [`Connection`] runs SQLite on an image and
//! gives back its successor; the delta between the two is what goes in a log, or round it by
//! [`Staging`] if it is large. From time to time an
//! [`Archive`] publishes an image as a snapshot, after which its pages can leave memory and come
//! back on demand through the node's [`PageStore`].
//!
//! ```text
//! image ── dirty pages, shared with its ancestors
//!   └── snapshot ── manifest: a note, the warm and newest pages, and the root of the index
//!                     ├── sections: the rest of the index, by page range (large databases only)
//!                     └── page objects: frames of compressed pages, read by ranged GETs
//! ```
//!
//! Each manifest also names the one before, and ends with the changes between the two. That is how a [`Past`]
//! gives the image of any earlier moment, until an [`Expiry`] finds that nothing needs it.
//!
//! The small objects of several snapshots can be uploaded together, in a [`Pack`].
//!
//! Nothing in the bucket is ever overwritten, and the caches are keyed by where a page is stored,
//! so no cache needs invalidating. Nothing here knows of leases, logs or SQL text.

mod archive;
mod btree;
mod cache;
mod chain;
mod changes;
mod columns;
mod compact;
mod delta;
mod dirty;
mod disk;
mod expiry;
mod export;
mod fetch;
mod fork;
mod frame;
mod image;
mod import;
mod index;
mod manifest;
mod outline;
mod pack;
mod page;
mod past;
mod pin;
mod prefetch;
mod publish;
mod purge;
mod rowids;
mod rows;
mod shipping;
mod shrunk;
mod snapshot;
mod spare;
mod staging;
mod stand_in;
mod standby;
mod store;
mod streak;
mod trail;
mod tuning;
mod upload;
mod vfs;
mod waiting;
mod warm;
mod working_set;

pub use archive::{Archive, Head, Published, newest_manifest};
use bucket::envelope::Corrupt;
pub use bucket::format::active as active_format;
pub use changes::{Extract, Stamp};
pub use delta::Difference;
pub use expiry::{Base, Expiry, Garbage};
pub use export::check_object;
pub use fetch::Held;
pub use fork::Fork;
pub use frame::pages_in;
pub use image::Image;
pub use import::{Scrutiny, imported_as};
pub use manifest::{PurgeOwed, SnapshotName, implies_commit, is_upload, parse_numbers, upload_epoch};
pub use outline::{FINGERPRINT, Outline};
pub use pack::{Member, Pack, PackName, Packer, Spot, members_in};
pub use page::{PAGE_FOOTPRINT, PAGE_SIZE};
pub use past::{Found, Past, Replay};
pub use pin::{Pin, Pinned, mend_pins, pin_of_receipt};
pub use purge::trees::{Siblings, TreeWalk};
pub use rows::{Rows, in_transaction, without_rows};
pub use shipping::{Detached, Logged, Pieces};
pub use shrunk::Shrunk;
pub use staging::{Staging, is_staged, unstaged_bytes};
pub use standby::Standby;
pub use store::{CacheConfig, CacheStats, Checked, PageStore};
pub use trail::Miss;
pub use tuning::Tuning;
pub use vfs::{
    Connection, MAX_WRITTEN_BYTES, Mark, OnMiss, Prepared, ReadFailure, Spill, Spool, Text, add_collation,
    heap,
};
pub use waiting::Waiters;

#[derive(Clone, Debug, thiserror::Error)]
pub enum PageError {
    /// It has expired, or the bucket has lost it.
    #[error("object {0} is missing")]
    Missing(String),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
}
