//! Dirty pages that have given way to their patches.
//!
//! A change of 30 bytes keeps a whole page in memory until the next snapshot. But the owner has the changes since the last one
//! too, in its [`Past`]. When memory is short it replays those as a successor would, without reading a page, and keeps the
//! patches in place of the pages. Those join the cache, and can be made again from the snapshot's.

use std::sync::Arc;

use crate::{
    Image, Past,
    cache::Key,
    delta::Patched,
    dirty::{Content, Pruned},
    fork,
    image::Generation,
    page::PageNumber,
    rows,
    snapshot::{Cursor, Snapshot},
    staging,
};

pub struct Shrunk {
    /// What the patches apply to.
    base: Arc<Snapshot>,
    /// Each with the generation in which it was last written.
    pages: Vec<(PageNumber, Generation, Arc<Patched>)>,
}

impl Shrunk {
    /// `None` if no page can shrink. None does after a change that went round the log, which a snapshot soon follows anyway.
    pub(crate) fn of(image: &Image, past: &Past) -> Option<Self> {
        let base = past.newest.clone()?;
        let mut replayed = base.image();
        for (_, logged) in past.changes.iter() {
            let delta = &logged[rows::length(logged)..];
            if staging::is_staged(logged) || !fork::split(delta).0.is_empty() {
                return None;
            }
            replayed.apply_on(delta, |version, number| Ok(version.own(number).cloned())).ok()?;
        }
        let (mut pages, mut cursor) = (Vec::new(), Cursor::default());
        for (number, content) in replayed.0.changed_since(base.generation) {
            if let Content::Patched(patches) = content
                && let Some((written, Content::Whole(page))) = image.0.dirty.find(number)
                && (base.shelf.store.tuning.shrinks_any_page || base.is_near(number, &mut cursor))
                && let Some(patched) = patches.in_place_of(page, &base, written)
            {
                base.shelf.insert_page(Key(patched.cached_as, number), page.clone());
                pages.push((number, written, Arc::new(patched)));
            }
        }
        (!pages.is_empty()).then_some(Self { base, pages })
    }

    /// The same content as `image`, which is the one that was shrunk or a descendant. A page that has been written since stays whole.
    pub fn restate(&self, image: &Image) -> Image {
        let mut image = match &image.0.base {
            Some(base) if Arc::ptr_eq(base, &self.base) => image.clone(),
            Some(base) if base.is_before(&self.base) => image.standing_on(&self.base, &mut Pruned::default()),
            _ => return image.clone(),
        };
        for &(number, written, ref patched) in &self.pages {
            if matches!(image.0.dirty.find(number), Some((last, Content::Whole(_))) if last == written) {
                Arc::make_mut(&mut image.0).dirty.insert(written, number, Content::Patched(patched.clone()));
            }
        }
        image
    }
}
