//! A dirty page that is kept as the patches since its snapshot. It was not at hand when they were replayed, or has
//! [shrunk](crate::Shrunk) since. The page that they give is an entry of the cache.
//!
//! Moves must not be made twice, and the image may be rebased on a snapshot that holds the earlier patches. So each patch
//! keeps the generation that it made, and only those after the snapshot's are applied.

use std::sync::Arc;

use super::{Patch, checksum, overwrite, take, take_counted};
use crate::{
    image::Generation,
    manifest::ObjectNumber,
    page::{Page, copy_of},
    snapshot::Snapshot,
};

/// The next patch is copied together with no more than this of the earlier ones.
const PIECE_BYTES: usize = 512;
/// What a piece takes beside its patches, with its share of the trie.
const OVERHEAD_BYTES: usize = 160;

pub struct Patched {
    /// The piece before this one.
    earlier: Option<Arc<Patched>>,
    /// For each patch, its generation: u64, its length: u16, and its ranges.
    patches: Box<[u8]>,
    /// That of the first patch of the first piece.
    oldest: Generation,
    /// That of the page after the last patch.
    checksum: u32,
    /// Of all the pieces.
    pub memory_bytes: usize,
    /// The cache has the page as if it were in an object of this number.
    pub cached_as: ObjectNumber,
}

fn push(patches: &mut Vec<u8>, generation: Generation, ranges: &[u8]) {
    patches.extend(generation.to_bytes());
    patches.extend((ranges.len() as u16).to_le_bytes());
    patches.extend_from_slice(ranges);
}

impl Patched {
    /// `patch` makes `generation`, in an image that stands on `base`.
    pub fn new(earlier: Option<&Arc<Self>>, base: &Snapshot, generation: Generation, patch: Patch) -> Self {
        let (mut patches, mut oldest, mut linked) = (Vec::new(), generation, None);
        match earlier {
            Some(earlier) if earlier.oldest <= base.generation => {
                for (generation, ranges) in earlier.after(base.generation) {
                    oldest = oldest.min(generation);
                    push(&mut patches, generation, ranges);
                }
            }
            Some(earlier) if earlier.patches.len() > PIECE_BYTES => {
                (oldest, linked) = (earlier.oldest, Some(earlier.clone()));
            }
            Some(earlier) => {
                patches.extend_from_slice(&earlier.patches);
                (oldest, linked) = (earlier.oldest, earlier.earlier.clone());
            }
            None => {}
        }
        push(&mut patches, generation, patch.ranges);
        Self {
            memory_bytes: OVERHEAD_BYTES + patches.len() + linked.as_ref().map_or(0, |it| it.memory_bytes),
            earlier: linked,
            patches: patches.into(),
            oldest,
            checksum: patch.checksum,
            cached_as: base.shelf.unused_number(),
        }
    }

    /// The same as one patch, which makes `generation`. `None` unless they end in `page`, and take less than half as much.
    pub fn in_place_of(&self, page: &Page, base: &Snapshot, generation: Generation) -> Option<Self> {
        if self.memory_bytes >= page.len() / 2 || self.checksum != checksum(&page[..]) {
            return None;
        }
        let (ranges, checksum) = self.joined(base.generation);
        Some(Self::new(None, base, generation, Patch { number: 0, checksum, ranges: &ranges }))
    }

    /// The patches that made later generations than this, in order.
    fn after(&self, since: Generation) -> impl Iterator<Item = (Generation, &[u8])> {
        let pieces = Vec::from_iter(std::iter::successors(Some(self), |piece| piece.earlier.as_deref()));
        let patches = pieces.into_iter().rev().flat_map(|piece| {
            let mut rest = &piece.patches[..];
            std::iter::from_fn(move || {
                Some((Generation::from_bytes(take(&mut rest)?), take_counted(&mut rest)?))
            })
        });
        patches.filter(move |(generation, _)| *generation > since)
    }

    /// The ranges of one patch that does what those after `since` do, and its checksum.
    pub fn joined(&self, since: Generation) -> (Vec<u8>, u32) {
        (Vec::from_iter(self.after(since).map(|(_, ranges)| ranges)).concat(), self.checksum)
    }

    /// `stored` is the page as of `base`. `None` if the patches were made for another.
    pub fn resolve(&self, base: Generation, stored: &Page) -> Option<Page> {
        let mut page = copy_of(&stored[..]);
        let target = Arc::get_mut(&mut page).expect("just made");
        self.after(base).try_for_each(|(_, ranges)| overwrite(target, ranges))?;
        (checksum(target) == self.checksum).then_some(page)
    }
}

impl Drop for Patched {
    /// A busy page has thousands of pieces, which is too deep for the stack.
    fn drop(&mut self) {
        while let Some(mut earlier) = self.earlier.take().and_then(Arc::into_inner) {
            self.earlier = earlier.earlier.take();
        }
    }
}
