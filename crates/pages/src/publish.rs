//! Working out and uploading the next snapshot, all but its manifest.
//!
//! Changed pages ride in the manifest until there are too many. Then they *spill* into objects,
//! together with what compaction rescues, and the manifest starts again from the warm set.
//!
//! Every page has exactly one place, and each object counts the pages that still have theirs in it.
//! An object leaves the snapshot when that count is zero. Nothing here changes what the archive
//! knows, so a draft can be abandoned at any await.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bucket::envelope;
use futures::{StreamExt, stream};

use crate::{
    Image, Packer, PageError, Staging, btree,
    cache::{Cached, Key, Shelf},
    changes::Stamp,
    compact,
    frame::{self, Packed},
    image::Generation,
    index::Index,
    manifest::{Object, Place, Root, Section},
    page::{PAGE_SIZE, Page, PageNumber},
    purge::{self, Purge, deletion_mark},
    snapshot::Snapshot,
    spare,
    staging::{Staged, StagedPage},
    store::Urgency,
    upload::Uploader,
    warm,
};

/// Pages that one thread compresses at a time, and how many threads do.
const BATCH_PAGES: usize = 1024;
const PARALLEL_BATCHES: usize = 4;

/// One that spills all the same sends objects of this size, side by side.
const OBJECT_BYTES_WHEN_AWAITED: usize = 1 << 20;

/// The snapshot before this one, and its root.
pub type Previous<'a> = (&'a Snapshot, &'a Root);

/// A snapshot that is awaited has so many times the usual room for changed pages in its manifest.
const ROOM_WHEN_AWAITED: usize = 32;

#[derive(Clone, Copy)]
pub enum Way<'a> {
    /// Its small uploads go to the packer, if there is one.
    Usual(Option<&'a Packer>),
    /// It spills only if it must, and then in a hurry. It leaves compaction to the next.
    AtOnce,
}

pub struct Draft<'a> {
    shelf: &'a Arc<Shelf>,
    /// It stands on the previous snapshot, if on any.
    image: &'a Image,
    /// `None` if nothing of it is kept.
    previous: Option<Previous<'a>>,
    pub root: Root,
    /// Cache entries that the new snapshot has no use for.
    pub superseded: Vec<Key>,
    /// Afterwards, it is `None` unless the next snapshot should go on with it.
    pub purge: Option<Purge>,
}

impl<'a> Draft<'a> {
    /// Returns once every object that the root names is in the bucket, or with the `packer`.
    pub async fn write(
        shelf: &'a Arc<Shelf>,
        image: &'a Image,
        previous: Option<Previous<'a>>,
        staging: &Staging,
        purge: Option<Purge>,
        stamp: Stamp,
        way: Way<'_>,
    ) -> Result<Self, PageError> {
        let (tuning, page_count) = (&shelf.store.tuning, image.page_count());
        let changed: Vec<_> =
            image.0.changed_since(Generation::default()).iter().map(|(number, _)| *number).collect();
        let wide = page_count > tuning.wide_pages || previous.is_some_and(|(_, root)| root.wide);
        let mark = previous.map_or(0, |(snapshot, _)| deletion_mark(&snapshot.header));
        let owed = purge::owed(previous.and_then(|(_, root)| root.purge_owed), mark, image, stamp);
        let previous = previous.filter(|_| changed.len() < image.0.stored_pages() as usize);
        let root = previous
            .map_or(Root::empty(tuning.section_pages, wide), |(_, root)| Root { wide, ..root.clone() });
        let mut draft = Self { shelf, image, previous, root, superseded: Vec::new(), purge };

        let cut_off = previous.map_or(0, |(snapshot, _)| snapshot.page_count).saturating_sub(page_count);
        let spare = draft.spare_pages();
        let mut displaced: BTreeSet<_> = spare.clone().collect();
        displaced.extend(changed.iter().copied().chain((1..=cut_off).map(|past| page_count + past)));
        draft.displace(displaced.into_iter()).await?;
        let carried = draft.root.inline.iter().copied().filter(|it| *it <= page_count && !spare.contains(it));
        let mut inline: BTreeSet<_> = carried.chain(changed).collect();
        let (packer, inline_bytes, must_compact) = match way {
            Way::Usual(packer) => {
                (packer, tuning.inline_bytes, compact::excess(&draft.root, image.0.stored_pages()) > 0)
            }
            Way::AtOnce => (None, tuning.inline_bytes.saturating_mul(ROOM_WHEN_AWAITED), false),
        };
        let room = draft.root.warm_bytes.max(tuning.warm_bytes).saturating_add(inline_bytes);
        if draft.has_more_to_purge() || must_compact || !fits(image, &inline, room).await? {
            let mut uploader = Uploader::new(shelf, staging, packer, wide, draft.root.section_pages);
            let is_awaited = matches!(way, Way::AtOnce);
            if is_awaited {
                uploader.hurry(OBJECT_BYTES_WHEN_AWAITED);
            }
            inline = draft.spill(inline, staging.through(image), &mut uploader, is_awaited).await?;
            uploader.finish().await;
        }
        draft.root.inline = inline.into_iter().collect();
        let borrows = draft.root.needs().any(|object| shelf.lenders.of(object.number).is_some());
        let pin = previous.and_then(|(snapshot, root)| snapshot.held_by.as_deref().or(root.pin.as_ref()));
        (draft.root.lenders, draft.root.pin) = (shelf.lenders.clone(), pin.filter(|_| borrows).cloned());
        let ended = if draft.has_more_to_purge() { None } else { draft.purge.take() };
        draft.root.purge_owed = ended.map_or(owed, |purge| purge.leaves(image, stamp));
        Ok(draft)
    }

    fn has_more_to_purge(&self) -> bool {
        self.purge.is_some_and(|purge| self.root.needs().any(|object| purge.must_rewrite(self.shelf, object)))
    }

    /// They have no place. But they may have had one, in a database of the same name that has been dropped.
    fn spare_pages(&self) -> Range<PageNumber> {
        let spare = spare::pages(&self.image.0.header);
        spare.start..spare.end.min(self.image.page_count().saturating_add(1))
    }

    /// Notes that pages, given in order, no longer have the place that they had.
    async fn displace(&mut self, numbers: impl Iterator<Item = PageNumber>) -> Result<(), PageError> {
        let Some((snapshot, root)) = self.previous else { return Ok(()) };
        let numbers: Vec<_> = numbers.filter(|&number| snapshot.holds(number)).collect();
        for (&number, place) in numbers.iter().zip(snapshot.places(root, &numbers).await?) {
            if let Place::Frame(object, _) = place {
                let live = self.root.position(object).map(|position| &mut self.root.objects[position].live);
                let miscounted = || snapshot.corrupt(format!("it does not count page {number} as live"));
                *live.filter(|live| **live > 0).ok_or_else(miscounted)? -= 1;
                self.superseded.push(Key(object, number));
            }
        }
        self.root.objects.retain(|object| object.live > 0);
        Ok(())
    }

    /// Uploads the pages that have no place, except for the warm set, which it returns.
    async fn spill(
        &mut self,
        mut placeless: BTreeSet<PageNumber>,
        staged: Vec<Staged>,
        uploader: &mut Uploader<'_>,
        is_awaited: bool,
    ) -> Result<BTreeSet<PageNumber>, PageError> {
        let (store, image) = (&self.shelf.store, self.image);
        let warm;
        (warm, self.root.warm_bytes) = warm::choose(image, &store.tuning).await;
        self.displace(warm.difference(&placeless).copied()).await?;
        let mut outgoing: BTreeSet<_> = placeless.difference(&warm).copied().collect();
        let changed = outgoing.len();
        placeless.extend(&warm);
        staged.into_iter().for_each(|staged| adopt(image, staged, &mut outgoing, uploader));
        let outgoing = Vec::from_iter(outgoing);

        let batch_pages = if is_awaited { OBJECT_BYTES_WHEN_AWAITED / PAGE_SIZE } else { BATCH_PAGES };
        let batches: Vec<_> =
            outgoing.chunks(batch_pages).map(|numbers| compress(self.shelf, image, numbers)).collect();
        let mut batches = stream::iter(batches).buffered(PARALLEL_BATCHES);
        while let Some(batch) = batches.next().await {
            for (packed, page) in batch? {
                uploader.add(packed, Some(page)).await;
            }
        }
        // Compaction reads whole objects, so it waits for the link and for memory until there are twice as many dead pages as allowed.
        let stored = image.0.stored_pages();
        if let Some(purge) = self.purge {
            let (victims, before) = (purge.victims(self.shelf, &self.root), self.root.objects.len());
            let is_idle = victims.is_empty();
            self.rescue(victims, &placeless, uploader).await;
            // If none could be read, it is given up, and still owed.
            self.purge.take_if(|_| !is_idle && self.root.objects.len() == before);
        } else if !is_awaited
            && (store.may_compact() || compact::excess(&self.root, stored.saturating_mul(2)) > 0)
        {
            self.rescue(compact::victims(&self.root, stored, changed, &store.tuning), &placeless, uploader)
                .await;
        }

        let (objects, extents) = uploader.take_objects().await;
        self.root.objects.extend(objects);
        self.root.objects.sort_by_key(|object| object.number);
        self.root.recent = self.root.recent.under(&Index::new(extents));
        self.flush_sections(uploader).await?;
        Ok(warm)
    }

    /// Moves the live pages out of `victims`. One that cannot be read stays, so that a damaged object
    /// does not also stop the snapshots, and with them the collection of logs.
    async fn rescue(
        &mut self,
        victims: Vec<Object>,
        displaced: &BTreeSet<PageNumber>,
        uploader: &mut Uploader<'_>,
    ) {
        let Some(previous) = self.previous else { return };
        let page_count = self.image.page_count().min(previous.0.page_count);
        let displaced = &displaced.iter().copied().chain(self.spare_pages()).collect();
        let reads: Vec<_> =
            victims.iter().map(|victim| survivors(previous, victim, displaced, page_count)).collect();
        let mut reads = stream::iter(reads).buffered(uploader.make_room_for(&victims).await);
        for victim in &victims {
            match reads.next().await.expect("one for each victim") {
                Ok(survivors) => {
                    self.shelf.store.count(|totals| totals.pages_compacted += survivors.len() as u64);
                    for packed in survivors {
                        let key = Key(victim.number, packed.number);
                        self.superseded.push(key);
                        // The index wants to know the interior pages, and so does the cache.
                        let interior =
                            || packed.inflate().filter(|page| btree::is_interior(packed.number, page));
                        let page = self.shelf.peek_page(key).or_else(interior);
                        uploader.add(packed, page).await;
                    }
                    self.root.objects.retain(|object| object.number != victim.number);
                }
                Err(error) => tracing::warn!(%error, "an object cannot be compacted"),
            }
        }
    }

    async fn flush_sections(&mut self, uploader: &mut Uploader<'_>) -> Result<(), PageError> {
        let store = &self.shelf.store;
        let (staying, going) = compact::overflow(&self.root, self.image.page_count(), &store.tuning);
        let mut going =
            BTreeMap::from_iter(going.into_iter().map(|it| (self.root.section_of(it[0].first), it)));
        for (&position, section) in &self.root.sections {
            if self.purge.is_some_and(|purge| purge.must_rewrite(self.shelf, section)) {
                going.entry(position).or_default();
            }
        }
        for (position, extents) in going {
            let old = match (self.previous, self.root.sections.get(&position)) {
                (Some((snapshot, _)), Some(old)) => {
                    self.superseded.push(Key::index(old.number));
                    snapshot.section(old).await?
                }
                _ => Arc::default(),
            };
            let (nonce, size) = (store.host.random(), size_of_val(old.extents()) + size_of_val(&extents[..]));
            let encode = move || {
                let section = Section { nonce, index: old.under(&Index::new(extents)) };
                (envelope::wrap_tightly(&section), section.index)
            };
            let (body, index) = store.compute(size, encode).await;
            let section = uploader.send_section(nonce, body).await;
            self.shelf.insert(Key::index(section.number), Cached::Section(Arc::new(index)));
            self.root.sections.insert(position, section);
        }
        self.root.recent = Index::new(staying);
        Ok(())
    }
}

/// Whether these pages would take no more than `room` in a manifest.
async fn fits(image: &Image, numbers: &BTreeSet<PageNumber>, room: usize) -> Result<bool, PageError> {
    if numbers.len() * frame::LEAST_WEIGHT > room {
        return Ok(false);
    }
    let pages = image.read(&Vec::from_iter(numbers.iter().copied())).await?;
    Ok(pages.iter().try_fold(room, |room, page| room.checked_sub(frame::weight(page))).is_some())
}

/// Lets a staged object be the place of those `outgoing` pages that have not changed since, if it is mostly such.
fn adopt(image: &Image, staged: Staged, outgoing: &mut BTreeSet<PageNumber>, uploader: &mut Uploader) {
    let is_current = |page: &&StagedPage| {
        outgoing.contains(&page.number) && image.0.dirty.written(page.number) == Some(page.written)
    };
    let current: Vec<_> = staged.pages.iter().filter(is_current).collect();
    if !current.is_empty() && 2 * current.len() >= staged.object.pages as usize {
        current.iter().for_each(|page| _ = outgoing.remove(&page.number));
        let place = |page: &StagedPage| (page.number, page.span, image.0.own(page.number).cloned());
        uploader.adopt(staged.object, current.into_iter().map(place).collect());
    }
}

async fn compress(
    shelf: &Shelf,
    image: &Image,
    numbers: &[PageNumber],
) -> Result<Vec<(Packed, Page)>, PageError> {
    let pages: Vec<_> = numbers.iter().copied().zip(image.read(numbers).await?).collect();
    let compress =
        move || pages.into_iter().map(|(number, page)| (Packed::tightly(number, &page), page)).collect();
    Ok(shelf.store.compute(numbers.len() * PAGE_SIZE, compress).await)
}

/// The pages that still have their place in `victim`.
async fn survivors(
    (snapshot, root): Previous<'_>,
    victim: &Object,
    displaced: &BTreeSet<PageNumber>,
    page_count: u32,
) -> Result<Vec<Packed>, PageError> {
    let stored = snapshot.shelf.read_frames(victim, 0..usize::MAX, Urgency::Bulk).await?;
    let candidates: Vec<_> = stored
        .iter()
        .filter(|packed| packed.number <= page_count && !displaced.contains(&packed.number))
        .collect();
    let numbers: Vec<_> = candidates.iter().map(|packed| packed.number).collect();
    let places = snapshot.places(root, &numbers).await?;
    let here = |place: &Place| matches!(place, Place::Frame(object, _) if *object == victim.number);
    // Copied, or a few survivors would keep each whole victim in memory until their object is full.
    let copy = |packed: &Packed| Packed { number: packed.number, bytes: packed.bytes.to_vec().into() };
    let survivors: Vec<_> = candidates
        .into_iter()
        .zip(places)
        .filter(|(_, place)| here(place))
        .map(|(packed, _)| copy(packed))
        .collect();
    if survivors.len() != victim.live as usize {
        return Err(
            snapshot.corrupt(format!("it miscounts the live pages of {}", snapshot.shelf.key_of(victim)))
        );
    }
    Ok(survivors)
}
