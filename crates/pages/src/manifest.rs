//! What a snapshot is in the bucket, and under which keys.
//!
//! ```text
//! <prefix>image/<epoch>-<count>                 a manifest, created only if absent
//! <hash>/pages/<prefix><epoch>-<nonce>          a page object or a section of the index
//! <hash>/pages/<prefix><epoch>-<nonce>.first    the same, staged before the database had committed
//! ```
//!
//! A page is looked for among the manifest's inline pages, then in its recent extents, then in its
//! section. The first answer is the true one; those behind it may name objects long deleted.

use std::{collections::BTreeMap, ops::Range};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    frame::{FRAME_BYTES, Span},
    index::Index,
    page::{HEADER_SIZE, PAGE_SIZE, PageNumber},
};

/// How many key prefixes a wide database uses: 44,000 reads a second, and as many LISTs a sweep.
pub const LANES: u8 = 8;

/// Ends the key of an object whose origin is [`Origin::FirstTransaction`].
const FIRST: &str = ".first";

/// Counts a shard's objects and manifests in the order that they were made. It names an object in
/// the index and in memory. Rival owners reuse numbers, so keys have a random nonce instead.
pub type ObjectNumber = u64;

/// Orders a shard's snapshots: by their writer's epoch, then by its own count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotName {
    pub epoch: u64,
    pub count: u64,
}

impl SnapshotName {
    /// Reads the name from a manifest's key, `<shard prefix>image/<name>`. `None` for other keys.
    pub fn from_key(key: &str) -> Option<Self> {
        let (epoch, count) = parse_pair(key.rsplit_once("image/")?.1)?;
        Some(Self { epoch, count })
    }

    pub fn key(&self, prefix: &str) -> String {
        format!("{prefix}image/{:016x}-{:016x}", self.epoch, self.count)
    }
}

/// Stands for a manifest's nonce on the disk, since a node that restarts knows only what a listing shows. Two
/// manifests can have the same key and size, so what is found under this name must be checked.
pub fn disk_name(key: &str, size: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), size)
}

pub fn parse_pair(name: &str) -> Option<(u64, u64)> {
    let number = |digits: &str| u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
    let (first, second) = name.split_once('-')?;
    Some((number(first)?, number(second)?))
}

pub fn lane(nonce: u64, is_wide: bool) -> u8 {
    if is_wide { nonce as u8 % LANES } else { 0 }
}

/// Where a shard's objects in one lane are listed.
pub fn lane_prefix(prefix: &str, lane: u8) -> String {
    format!("{}/pages/{prefix}", bucket::spread(format!("{prefix}{lane}")))
}

/// The epoch and the nonce in the last part of an object's key.
pub fn parse_object(name: &str) -> Option<(u64, u64)> {
    parse_pair(name.strip_suffix(FIRST).unwrap_or(name))
}

/// Whether the page object at `key` could only have been uploaded once its database had committed.
pub fn implies_commit(key: &str) -> bool {
    !key.ends_with(FIRST)
}

/// The epoch of the owner that uploaded `key`, if it is an object directly under `lane_prefix`.
pub fn uploader(lane_prefix: &str, key: &str) -> Option<u64> {
    Some(parse_object(key.strip_prefix(lane_prefix)?)?.0)
}

/// A page object, or a section, which has no pages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Object {
    pub number: ObjectNumber,
    pub epoch: u64,
    pub nonce: u64,
    pub lane: u8,
    pub bytes: u32,
    pub pages: u32,
    /// How many of its pages the snapshot uses.
    pub live: u32,
    pub origin: Origin,
}

/// What uploaded an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Snapshot,
    /// A large transaction, in a database whose creation had settled.
    Transaction,
    /// A large transaction, in a database that may yet turn out never to have existed. The key says so,
    /// because `verify` takes any other object without a database for a sign that a snapshot was lost.
    FirstTransaction,
}

impl Object {
    pub fn key(&self, prefix: &str) -> String {
        let suffix = if self.origin == Origin::FirstTransaction { FIRST } else { "" };
        format!("{}{:016x}-{:016x}{suffix}", lane_prefix(prefix, self.lane), self.epoch, self.nonce)
    }

    /// The bytes of these frames, as far as the object goes.
    pub fn range_of(&self, frames: Range<usize>) -> Range<u64> {
        let offset = |frame: usize| frame.saturating_mul(FRAME_BYTES).min(self.bytes as usize) as u64;
        offset(frames.start)..offset(frames.end)
    }

    pub fn was_staged(&self) -> bool {
        self.origin != Origin::Snapshot
    }
}

/// The top of a snapshot's index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Root {
    /// The pages in the manifest itself, in order.
    pub inline: Vec<PageNumber>,
    /// The weight of those that were put there for being warm.
    pub warm_bytes: usize,
    /// No extent crosses from one section's range to the next.
    pub recent: Index,
    pub section_pages: u32,
    pub sections: BTreeMap<u32, Object>,
    /// In order of number.
    pub objects: Vec<Object>,
    /// Whether the shard has ever used more than its first lane.
    pub wide: bool,
}

/// Where a page is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Inline,
    Frame(ObjectNumber, Span),
}

impl Place {
    pub fn in_index(index: &Index, number: PageNumber) -> Option<Place> {
        index.find(number).map(|extent| Place::Frame(extent.object, extent.span(number)))
    }
}

impl Root {
    pub fn empty(section_pages: u32, wide: bool) -> Self {
        let (inline, recent, sections, objects) = Default::default();
        Self { inline, warm_bytes: 0, recent, section_pages, sections, objects, wide }
    }

    /// `None` if only the page's section knows.
    pub fn place(&self, number: PageNumber) -> Option<Place> {
        match self.inline.binary_search(&number) {
            Ok(_) => Some(Place::Inline),
            Err(_) => Place::in_index(&self.recent, number),
        }
    }

    pub fn section_of(&self, number: PageNumber) -> u32 {
        number / self.section_pages
    }

    pub fn section(&self, number: PageNumber) -> Option<&Object> {
        self.sections.get(&self.section_of(number))
    }

    /// The object's position in [`Self::objects`].
    pub fn position(&self, object: ObjectNumber) -> Option<usize> {
        self.objects.binary_search_by_key(&object, |object| object.number).ok()
    }

    /// Everything that the snapshot needs besides its manifest.
    pub fn needs(&self) -> impl Iterator<Item = &Object> {
        self.objects.iter().chain(self.sections.values())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub name: SnapshotName,
    pub nonce: u64,
    /// Above that of every object that it names.
    pub number: ObjectNumber,
    pub note: Bytes,
    pub page_count: u32,
    pub header: Bytes,
    pub root: Root,
    /// The inline pages, end to end.
    pub pages: Bytes,
}

impl Manifest {
    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let manifest: Self = envelope::unwrap(key, bytes)?;
        let root = &manifest.root;
        let sound = SnapshotName::from_key(key) == Some(manifest.name)
            && manifest.header.len() == HEADER_SIZE
            && manifest.pages.len() == root.inline.len() * PAGE_SIZE
            && manifest.number.max(manifest.name.count) < u64::MAX / 2
            && root.section_pages > 0
            && root.inline.first() != Some(&0)
            && root.inline.is_sorted_by(|earlier, later| earlier < later)
            && root.objects.is_sorted_by(|earlier, later| earlier.number < later.number)
            && root.needs().all(|object| object.number < manifest.number && object.live <= object.pages);
        if sound { Ok(manifest) } else { Err(Corrupt::new(key, "it contradicts itself or its key")) }
    }
}

/// The index of one range of pages, as of the snapshot that last flushed it.
#[derive(Serialize, Deserialize)]
pub struct Section {
    pub nonce: u64,
    pub index: Index,
}
