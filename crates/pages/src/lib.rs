//! A versioned page store under SQLite: images, deltas, snapshots, caches and the VFS.
#![allow(unused_variables, dead_code)]

mod delta;
mod dirty;
mod image;
mod page;
mod vfs;

use std::{path::PathBuf, sync::Arc};

use bucket::{Bucket, envelope::Corrupt};
use bytes::Bytes;
pub use fetch::{Held, Miss};
use host::Host;
pub use image::Image;
pub use page::PAGE_SIZE;
pub use vfs::{Connection, MAX_WRITTEN_BYTES, OnMiss, ReadFailure};

mod snapshot {
    use crate::page::Page;
    pub struct Snapshot {
        pub generation: crate::image::Generation,
    }
    #[derive(Default)]
    pub struct Cursor {}
    impl Snapshot {
        pub fn cached(&self, number: u32, cursor: &mut Cursor) -> Option<Page> {
            todo!()
        }
        pub fn key(&self) -> String {
            todo!()
        }
    }
}
mod fetch {
    use crate::{page::Page, *};
    #[derive(Debug)]
    pub struct Miss {}
    #[derive(Default)]
    pub struct Held {}
    #[derive(Default)]
    pub struct Trail {}
    impl Trail {
        pub fn pass(&mut self, page: &Page) {}
        pub fn miss(&self, number: u32) -> Miss {
            todo!()
        }
    }
    impl Image {
        pub async fn fetch(&self, miss: Miss, held: &mut Held) -> Result<(), PageError> {
            todo!()
        }
        pub(crate) fn fetch_blocking(&self, miss: Miss, held: &mut Held) -> Result<Page, ReadFailure> {
            todo!()
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum PageError {
    /// A later owner has collected it, or the bucket has lost it.
    #[error("object {0} is missing")]
    Missing(String),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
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
