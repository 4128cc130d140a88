//! What a snapshot is in the bucket, and under which keys.
//!
//! ```text
//! <hash>/history/<prefix>image/<epoch>-<count>           a manifest, created only if absent; newest first
//! <hash>/pages/<prefix><epoch>-<number>-<nonce>          a page object or a section of the index
//! <hash>/pages/<prefix><epoch>-<number>-<nonce>.first    the same, staged before the database had committed
//!
//! manifest = length of the head: u32, head, tail
//! ```
//!
//! The head is the snapshot, and is all that a takeover reads. The tail has the changes since the snapshot before.
//!
//! A page is looked for among the manifest's inline pages, then in its recent extents, then in its
//! section. The first answer is the true one; those behind it may name objects long deleted.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    chain::Link,
    changes::{self, Stamp},
    fork::Lenders,
    frame::{FRAME_BYTES, Span},
    index::Index,
    pack::Spot,
    page::{HEADER_SIZE, PAGE_SIZE, PageNumber},
    pin::Pin,
};

/// How many key prefixes a wide database uses: 44,000 reads a second, and as many LISTs an expiry.
pub const LANES: u8 = 8;

/// Ends the key of an object whose origin is [`Origin::FirstTransaction`].
const FIRST: &str = ".first";

/// Follows the numbers in the key of a [pin](crate::pin)'s receipt.
pub const RECEIPT: &str = ".pin/";

/// The length of a head, which is what a manifest begins with.
pub const LENGTH_BYTES: usize = 4;

/// Counts a shard's objects and manifests in the order that they were made. It names an object in
/// the index and in memory. Rival owners reuse numbers, so keys also have an epoch and a random nonce.
pub type ObjectNumber = u64;

/// Orders a shard's snapshots: by their writer's epoch, then by its own count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotName {
    pub epoch: u64,
    pub count: u64,
}

impl SnapshotName {
    /// Reads the name from a manifest's key. `None` for other keys.
    pub fn from_key(key: &str) -> Option<Self> {
        let [epoch, count] = parse_numbers(key.rsplit_once("image/")?.1)?;
        Some(Self { epoch: !epoch, count: !count })
    }

    /// The same, if it is a manifest of the shard under `prefix`.
    pub(crate) fn under(prefix: &str, key: &str) -> Option<Self> {
        Self::from_key(key).filter(|name| name.key(prefix) == key)
    }

    /// The numbers are inverted, so that a listing begins with the newest.
    pub fn key(&self, prefix: &str) -> String {
        format!("{}{:016x}-{:016x}", folder(prefix), !self.epoch, !self.count)
    }
}

/// Where a shard's manifests are listed. There are hundreds, so they are kept out of the way of whoever lists shards.
pub fn folder(prefix: &str) -> String {
    format!("{}/history/{prefix}image/", bucket::spread(prefix))
}

/// How much to read first of a manifest that was listed with this size. That is the whole head of most databases.
pub fn guess_head(size: u64) -> u64 {
    size.min(64 << 10)
}

/// The length of the head of the manifest that begins with these bytes.
pub fn head_bytes(start: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*start.first_chunk::<LENGTH_BYTES>()?) as usize)
}

/// Stands for a manifest's nonce on the disk, since a node that restarts knows only its key and the size of
/// its head. Two manifests can have both the same, so what is found under this name must be checked.
pub fn disk_name(key: &str, size: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), size)
}

pub fn parse_numbers<const COUNT: usize>(name: &str) -> Option<[u64; COUNT]> {
    let number = |digits: &str| u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
    name.split('-').map(number).collect::<Option<Vec<_>>>()?.try_into().ok()
}

pub fn lane(nonce: u64, is_wide: bool) -> u8 {
    if is_wide { nonce as u8 % LANES } else { 0 }
}

/// Where a shard's objects in one lane are listed.
pub fn lane_prefix(prefix: &str, lane: u8) -> String {
    format!("{}/pages/{prefix}", bucket::spread(format!("{prefix}{lane}")))
}

/// The epoch, the number and the nonce in the last part of an object's key.
pub fn parse_object(name: &str) -> Option<[u64; 3]> {
    parse_numbers(name.strip_suffix(FIRST).unwrap_or(name))
}

/// Whether `key` is that of an upload by the shard under `prefix`.
pub fn is_upload(prefix: &str, key: &str) -> bool {
    upload_epoch(prefix, key).is_some()
}

/// If so, the epoch of its uploader.
pub fn upload_epoch(prefix: &str, key: &str) -> Option<u64> {
    (0..LANES).find_map(|lane| upload_order(&lane_prefix(prefix, lane), key)).map(|(epoch, _)| epoch)
}

/// Whether the page object at `key` could only have been uploaded once its database had committed.
pub fn implies_commit(key: &str) -> bool {
    !key.ends_with(FIRST) && crate::pin_of_receipt(key).is_none()
}

/// The epoch and the number of `key`, if it is an upload under `lane_prefix`. Keys sort by them.
pub fn upload_order(lane_prefix: &str, key: &str) -> Option<(u64, ObjectNumber)> {
    let name = key.strip_prefix(lane_prefix)?;
    let [epoch, number, _] = parse_object(name.split_once(RECEIPT).map_or(name, |(upload, _)| upload))?;
    Some((epoch, number))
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
    /// A manifest stores these after its other fields, since earlier ones lack them.
    #[serde(skip)]
    pub spot: Option<Spot>,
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
        let Self { epoch, number, nonce, .. } = self;
        format!("{}{epoch:016x}-{number:016x}-{nonce:016x}{suffix}", lane_prefix(prefix, self.lane))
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
    /// Some of the earlier snapshots, ending with the last. They are here so that they leave memory with the rest.
    pub ancestors: Vec<Link>,
    pub lenders: Lenders,
    /// What keeps the lenders' objects, for as long as it needs any.
    pub pin: Option<Pin>,
    /// Whether a [purge](crate::purge) is owed. It is stored after the manifest's other fields, since earlier ones lack it.
    #[serde(skip)]
    pub purge_owed: Option<PurgeOwed>,
}

/// Earlier formats have only a flag, and so read as having owed it for ever.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PurgeOwed {
    /// The stamp of the first snapshot to hold those deleted rows.
    pub since: Stamp,
    pub is_asked_for: bool,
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
        let (inline, recent, sections, objects, ancestors, lenders, pin) = Default::default();
        Self {
            inline,
            warm_bytes: 0,
            recent,
            section_pages,
            sections,
            objects,
            wide,
            ancestors,
            lenders,
            pin,
            purge_owed: None,
        }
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

    /// Those of all that it names.
    fn spots(&self) -> Vec<Option<Spot>> {
        self.needs().map(|it| it.spot).chain(self.ancestors.iter().map(|it| it.spot)).collect()
    }

    fn set_spots(&mut self, spots: Vec<Option<Spot>>) {
        let objects = self.objects.iter_mut().chain(self.sections.values_mut()).map(|it| &mut it.spot);
        let all = objects.chain(self.ancestors.iter_mut().map(|it| &mut it.spot));
        all.zip(spots).for_each(|(field, spot)| *field = spot);
    }
}

/// A snapshot's place in its shard's history.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Era {
    /// That of the last change that it holds.
    pub stamp: Stamp,
    /// How many snapshots it descends from.
    pub height: u64,
    /// An object of its epoch with a lower number, or of an earlier epoch, is needed after it only if it is by it.
    pub floor: ObjectNumber,
    pub tail_bytes: u64,
    /// All the bytes that the present has ever ceased to need.
    pub retired_bytes: u64,
    /// How many of those are known to have been deleted.
    pub expired_bytes: u64,
}

/// A manifest's head.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub name: SnapshotName,
    pub nonce: u64,
    /// Above that of every object that it names.
    pub number: ObjectNumber,
    pub era: Era,
    pub note: Bytes,
    pub page_count: u32,
    pub header: Bytes,
    pub root: Arc<Root>,
    /// The inline pages, end to end.
    pub pages: Bytes,
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        let wrapped = envelope::wrap_tightly(&(self, self.root.purge_owed, self.root.spots()));
        [&((LENGTH_BYTES + wrapped.len()) as u32).to_le_bytes(), &wrapped[..]].concat().into()
    }

    pub fn decode(key: &str, head: &[u8]) -> Result<Self, Corrupt> {
        if head_bytes(head) != Some(head.len()) {
            return Err(Corrupt::new(key, "its head has the wrong length"));
        }
        let (mut manifest, purge_owed, spots): (Self, _, _) = envelope::unwrap(key, &head[LENGTH_BYTES..])?;
        Arc::make_mut(&mut manifest.root).purge_owed = purge_owed;
        Arc::make_mut(&mut manifest.root).set_spots(spots);
        let (root, era) = (&manifest.root, manifest.era);
        let sound = SnapshotName::from_key(key) == Some(manifest.name)
            && manifest.header.len() == HEADER_SIZE
            && manifest.pages.len() == root.inline.len() * PAGE_SIZE
            && manifest.number.max(manifest.name.count).max(era.height).max(era.retired_bytes) < u64::MAX / 2
            && era.floor <= manifest.number
            && root.ancestors.last().map(|previous| previous.height) == era.height.checked_sub(1)
            && root.ancestors.iter().all(|link| link.height < era.height && link.stamp <= era.stamp)
            && root.section_pages > 0
            && root.inline.first() != Some(&0)
            && root.inline.is_sorted_by(|earlier, later| earlier < later)
            && root.objects.is_sorted_by(|earlier, later| earlier.number < later.number)
            && root.needs().all(|object| object.number < manifest.number && object.live <= object.pages);
        if sound { Ok(manifest) } else { Err(Corrupt::new(key, "it contradicts itself or its key")) }
    }
}

/// The end of a manifest. One with no changes has none.
#[derive(Serialize, Deserialize)]
pub struct Tail {
    nonce: u64,
    changes: Bytes,
}

impl Tail {
    pub fn encode(nonce: u64, changes: Bytes) -> Bytes {
        if changes.is_empty() { changes } else { envelope::wrap_tightly(&Self { nonce, changes }) }
    }

    pub fn decode(key: &str, nonce: u64, bytes: &[u8]) -> Result<Vec<(Stamp, Bytes)>, Corrupt> {
        let tail = Some(envelope::unwrap::<Self>(key, bytes)?).filter(|tail| tail.nonce == nonce);
        let changes = tail.and_then(|tail| changes::unpack(tail.changes));
        changes.ok_or_else(|| Corrupt::new(key, "its changes are malformed, or another manifest's"))
    }
}

/// The index of one range of pages, as of the snapshot that last flushed it.
#[derive(Serialize, Deserialize)]
pub struct Section {
    pub nonce: u64,
    pub index: Index,
}
