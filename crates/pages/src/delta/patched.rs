//! A page of the snapshot that was patched while it was not at hand, as happens in recovery.
//!
//! Moves must not be made twice, and the image may be rebased on a snapshot that holds the earlier patches. So each patch
//! keeps the generation that it made, and only those after the snapshot's are applied.

use std::sync::{Arc, OnceLock};

use super::{Patch, checksum, overwrite, take, take_counted};
use crate::{
    image::Generation,
    page::{Page, copy_of},
};

/// The next patch is copied together with no more than this of the earlier ones.
const PIECE_BYTES: usize = 512;

pub struct Patched {
    /// The piece before this one.
    earlier: Option<Arc<Patched>>,
    /// For each patch, its generation: u64, its length: u16, and its ranges.
    patches: Box<[u8]>,
    /// That of the first patch of the first piece.
    oldest: Generation,
    /// That of the page after the last patch.
    checksum: u32,
    resolved: OnceLock<Page>,
}

fn push(patches: &mut Vec<u8>, generation: Generation, ranges: &[u8]) {
    patches.extend(generation.to_bytes());
    patches.extend((ranges.len() as u16).to_le_bytes());
    patches.extend_from_slice(ranges);
}

impl Patched {
    /// `patch` makes `generation`, in an image whose snapshot has that of `base`.
    pub fn new(earlier: Option<&Arc<Self>>, base: Generation, generation: Generation, patch: Patch) -> Self {
        let (mut patches, mut oldest, mut linked) = (Vec::new(), generation, None);
        match earlier {
            Some(earlier) if earlier.oldest <= base => {
                for (generation, ranges) in earlier.after(base) {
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
        let (patches, checksum) = (patches.into(), patch.checksum);
        Self { earlier: linked, patches, oldest, checksum, resolved: OnceLock::new() }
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

    pub fn resolved(&self) -> Option<&Page> {
        self.resolved.get()
    }

    /// `stored` is the page as of `base`. `None` if the patches were made for another.
    pub fn resolve(&self, base: Generation, stored: &Page) -> Option<Page> {
        let mut page = copy_of(&stored[..]);
        let target = Arc::get_mut(&mut page).expect("just made");
        self.after(base).try_for_each(|(_, ranges)| overwrite(target, ranges))?;
        (checksum(target) == self.checksum).then(|| self.resolved.get_or_init(|| page).clone())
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
