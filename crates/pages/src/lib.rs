//! A versioned page store under SQLite: images, deltas, snapshots, caches and the VFS.
#![allow(unused_variables)]

use std::{path::PathBuf, sync::Arc};

use bucket::{Bucket, envelope::Corrupt};
use bytes::Bytes;
use host::Host;

#[derive(Clone, Debug, thiserror::Error)]
pub enum PageError {
    /// A later owner has collected it, or the bucket has lost it.
    #[error("object {0} is missing")]
    Missing(String),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
}

/// One immutable version of a database file: a snapshot, and the pages changed since. Cloning is
/// cheap, and a clone keeps its snapshot's objects from being collected.
#[derive(Clone)]
pub struct Image;

impl Image {
    /// A file of no pages: a database that does not exist.
    pub fn empty() -> Self {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    /// The descendant of this image that has no pages.
    pub fn truncated(&self) -> Image {
        todo!()
    }
    /// The byte ranges that turn `ancestor` into this image. Empty if and only if nothing changed.
    pub fn delta_from(&self, ancestor: &Image) -> Bytes {
        todo!()
    }
    /// Replays a delta in place. Reads nothing: pages that are not at hand are patched when fetched.
    pub fn apply(&mut self, delta: &[u8]) -> Result<(), Corrupt> {
        todo!()
    }
    /// Memory held by changes that its snapshot lacks. O(1).
    pub fn dirty_bytes(&self) -> usize {
        todo!()
    }
    /// Fetches what a run missed, reading ahead if it looks like a scan, and adds it to `held`.
    pub async fn fetch(&self, miss: Miss, held: &mut Held) -> Result<(), PageError> {
        todo!()
    }
}

/// Pages that a run needed and that were not in memory.
#[derive(Debug)]
pub struct Miss;

/// Pages kept in memory for one transaction's next attempt, so that it makes progress. Bounded.
#[derive(Default)]
pub struct Held;

/// What a read does when its page is not in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnMiss {
    /// Stop the run and report a [`Miss`].
    Stop,
    /// Block this thread until the page is here. For long runs on offloaded threads.
    Wait,
}

/// Orders a shard's snapshots: by their writer's epoch, then by its own count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct SnapshotName {
    pub epoch: u64,
    pub count: u64,
}

impl SnapshotName {
    /// Reads the name from a manifest's key, `<shard prefix>image/<name>`. `None` for other keys.
    pub fn from_key(key: &str) -> Option<Self> {
        todo!()
    }
}

pub struct CacheConfig {
    pub memory_bytes: usize,
    /// A folder and its size. Whatever is found there may be stale, corrupt or gone.
    pub disk: Option<(PathBuf, u64)>,
}

/// A node's caches, shared by all its shards.
pub struct PageStore;

impl PageStore {
    pub fn new(host: Host, bucket: Bucket, config: CacheConfig) -> Arc<Self> {
        todo!()
    }

    /// Opens the newest of `listed`, the snapshots found under `prefix`, for the holder of
    /// `epoch`. Returns its image and the note it was published with; with none listed, an
    /// empty image and no note.
    pub async fn open(
        self: &Arc<Self>,
        prefix: &str,
        listed: &[SnapshotName],
        epoch: u64,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        todo!()
    }
}

/// One shard's snapshots, as written by the holder of one epoch.
pub struct Archive;

impl Archive {
    /// Uploads what `image` changed, compacting as needed, then its manifest. `image` descends
    /// from the last one published or opened, and need not have been rebased.
    pub async fn publish(&mut self, image: &Image, note: Bytes) -> Result<Published, PageError> {
        todo!()
    }
    pub fn newest(&self) -> Option<SnapshotName> {
        todo!()
    }
    /// Fixes the list of keys that the newest snapshot, which must be of our own epoch (else the
    /// list is empty), does not need, sparing what live images use. The caller confirms, then deletes.
    pub async fn garbage(&mut self) -> Vec<String> {
        todo!()
    }
    /// Whether a later call of `garbage` may find more, because live images were spared.
    pub fn has_spared_garbage(&self) -> bool {
        todo!()
    }
}

/// A snapshot that is in the bucket.
#[derive(Clone)]
pub struct Published;

impl Published {
    pub fn name(&self) -> SnapshotName {
        todo!()
    }
    /// The same content as `image`, a descendant of the published image (or that image itself),
    /// standing on this snapshot, so that the changes it holds can leave memory.
    pub fn rebase(&self, image: &Image) -> Image {
        todo!()
    }
}

/// A SQLite connection whose file is whichever image it is given. Its prepared statements stay
/// valid across images, of any shard, that have the same schema and root pages.
pub struct Connection;

impl Connection {
    pub fn open() -> rusqlite::Result<Self> {
        todo!()
    }
    pub fn sqlite(&self) -> &rusqlite::Connection {
        todo!()
    }
    /// Call between SQLite transactions.
    pub fn attach(&self, image: &Image, on_miss: OnMiss) {
        todo!()
    }
    /// Lets go of the file: the image with whatever SQLite committed, or why a read failed, in
    /// which case nothing that SQLite said since `attach` may be believed.
    pub fn detach(&self) -> Result<Image, ReadFailure> {
        todo!()
    }
}

#[derive(Debug)]
pub enum ReadFailure {
    Miss(Miss),
    Failed(PageError),
}

impl Image {
    /// SQLite's 100-byte file header, always at hand. `None` for an empty image.
    pub fn header(&self) -> Option<[u8; 100]> {
        todo!()
    }
}
