//! Large transactions go round the log.
//!
//! Through the log, a loaded byte is sent three times: in a batch, in a roll-up and in a snapshot. And
//! every database on the node waits behind that batch. So the pages that a large transaction fills
//! are *staged*: uploaded as page objects, which a small log entry then names. The next snapshot
//! adopts those objects as they are, so each byte is sent once.
//!
//! - An entry is logged only after all that it names is stored.
//! - A staged object stays above our snapshots' floors until one is past its transaction. By then the
//!   snapshot either names it, or holds what it held, or the transaction was rewound.
//! - A successor that replays the entry copies the pages into its image. Only history then needs the objects.

use std::sync::{Arc, Weak};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use host::Map;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Image, PageError, PageStore,
    cache::Shelf,
    delta::{Delta, Difference, Encoder},
    fork,
    frame::{self, Packed, Span},
    image::Generation,
    manifest::{self, Object, ObjectNumber, Origin},
    page::{PAGE_SIZE, Page, PageNumber, ZEROS, copy_of},
    pin::{Pin, Pinned},
    rows::{self, Attached},
    snapshot::Snapshot,
    store::{Urgency, Wanted},
};

/// Where an ordinary delta has the length of the file, which is never this.
const MARK: [u8; 4] = u32::MAX.to_le_bytes();
/// Objects of one transaction that are being compressed, sent or fetched at once.
const AT_ONCE: usize = 8;

/// What the log holds in place of a large delta.
#[derive(Serialize, Deserialize)]
struct Pointer {
    /// The pages that were mostly rewritten, whole.
    pages: Vec<Object>,
    /// The delta without the ranges of those pages.
    rest: Rest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Rest {
    Inline(Bytes),
    /// This many bytes, cut into pieces that are stored as if they were pages.
    Stored(usize, Vec<Object>),
}

/// An object that a snapshot may adopt.
#[derive(Clone)]
pub(crate) struct Staged {
    /// That of the transaction's image.
    generation: Generation,
    pub object: Object,
    /// In order of number. Empty until the object is stored.
    pub pages: Arc<[StagedPage]>,
}

#[derive(Clone, Copy)]
pub(crate) struct StagedPage {
    pub number: PageNumber,
    pub span: Span,
    /// An image whose page was written in this generation has these very bytes.
    pub written: Generation,
}

/// One owner's staged objects for one shard, and the numbering of all that it uploads.
#[derive(Clone)]
pub struct Staging {
    shelf: Arc<Shelf>,
    pub(crate) epoch: u64,
    uploads: Arc<Mutex<Uploads>>,
}

#[derive(Default)]
struct Uploads {
    next_number: ObjectNumber,
    /// In order of number.
    staged: Vec<Staged>,
    /// The snapshots that the shard has been forked from.
    origins: Vec<Weak<Snapshot>>,
}

impl Uploads {
    fn take_number(&mut self) -> ObjectNumber {
        self.next_number += 1;
        self.next_number - 1
    }
}

impl Staging {
    pub(crate) fn new(shelf: &Arc<Shelf>, epoch: u64) -> Self {
        Self { shelf: shelf.clone(), epoch, uploads: Arc::default() }
    }

    pub(crate) fn take_number(&self) -> ObjectNumber {
        self.uploads.lock().take_number()
    }

    pub(crate) fn number_above(&self, taken: ObjectNumber) {
        let mut uploads = self.uploads.lock();
        uploads.next_number = uploads.next_number.max(taken + 1);
    }

    /// Replays a delta on an image of the present, as [`PageStore::apply`] does.
    pub fn apply(&self, image: &mut Image, delta: &[u8]) -> Result<(), Corrupt> {
        self.shelf.store.apply(&self.shelf.prefix, image, delta)?;
        if let Some(origin) = image.0.base.as_ref().filter(|_| !fork::split(delta).0.is_empty()) {
            self.number_above(origin.number);
            let origins = &mut self.uploads.lock().origins;
            origins.retain(|origin| origin.strong_count() > 0);
            origins.push(Arc::downgrade(origin));
        }
        Ok(())
    }

    pub(crate) fn origins(&self) -> Vec<Weak<Snapshot>> {
        self.uploads.lock().origins.clone()
    }

    /// Names a pin for the fork that will be the shard's next change. Its receipt counts as staged for that change.
    pub fn pin(&self, on: Pinned) -> Pin {
        let mut uploads = self.uploads.lock();
        let (epoch, number, nonce) = (self.epoch, uploads.take_number(), self.shelf.store.host.random());
        let origin = Origin::FirstTransaction;
        let object =
            Object { number, epoch, nonce, lane: 0, bytes: 0, pages: 0, live: 0, origin, spot: None };
        uploads.staged.push(Staged { generation: Generation::next(), object, pages: Arc::default() });
        Pin { epoch, number, nonce, on }
    }

    /// Uploads the bulk of `delta`, which gave `image`, and returns what to log in its place.
    /// `is_first` says that no settled version holds the database yet.
    pub async fn stage(&self, image: &Image, delta: impl Into<Difference>, is_first: bool) -> Bytes {
        let origin = if is_first { Origin::FirstTransaction } else { Origin::Transaction };
        let (store, whole) = (&self.shelf.store, image.clone());
        // What names a fork's origin stays in the log.
        let difference: Difference = delta.into();
        let (bytes, mut delta) = (difference.len(), difference.bytes);
        let kept = delta.split_to(fork::split(&delta).0.len());
        let (pages, rest) = store.compute(bytes - kept.len(), move || split(&whole, &delta)).await;
        let rest = async {
            match store.should_stage(rest.len()) {
                true => self.upload_rest(image, vec![rest.into()], origin).await,
                false => Rest::Inline(rest.into()),
            }
        };
        let rows = async {
            let rows = *difference.rows?;
            if !store.should_stage(rows.len()) {
                return Some(rows);
            }
            let stored = envelope::wrap(&self.upload_rest(image, rows.pieces, origin).await);
            Some(Attached { pieces: vec![stored], is_staged: true, ..rows })
        };
        let (pages, rest, rows) = futures::join!(self.upload(image, pages, origin, true), rest, rows);
        let logged = [&kept[..], &MARK, &envelope::wrap(&Pointer { pages, rest })].concat();
        match rows {
            Some(rows) => rows.before(&logged),
            None => logged.into(),
        }
    }

    async fn upload_rest(&self, image: &Image, parts: Vec<Bytes>, origin: Origin) -> Rest {
        let length = parts.iter().map(Bytes::len).sum();
        let piece = |bytes: &[u8]| copy_of(&[bytes, &ZEROS[bytes.len()..]].concat());
        let cut = move || {
            let (mut pieces, mut rest) = (Vec::new(), Vec::new());
            for part in parts.iter().flat_map(|part| part.chunks(PAGE_SIZE)) {
                rest.extend_from_slice(part);
                if rest.len() >= PAGE_SIZE {
                    pieces.push(copy_of(rest.drain(..PAGE_SIZE).as_slice()));
                }
            }
            (1..).zip(pieces.into_iter().chain(rest.chunks(PAGE_SIZE).map(piece))).collect()
        };
        let pieces = self.shelf.store.compute(length, cut).await;
        Rest::Stored(length, self.upload(image, pieces, origin, false).await)
    }

    async fn upload(
        &self,
        image: &Image,
        pages: Vec<(PageNumber, Page)>,
        origin: Origin,
        are_pages: bool,
    ) -> Vec<Object> {
        let per_object = self.shelf.store.object_bytes().div_ceil(PAGE_SIZE);
        let uploads: Vec<_> = pages
            .chunks(per_object)
            .map(|pages| self.upload_one(image, pages.to_vec(), origin, are_pages))
            .collect();
        stream::iter(uploads).buffered(AT_ONCE).collect().await
    }

    async fn upload_one(
        &self,
        image: &Image,
        pages: Vec<(PageNumber, Page)>,
        origin: Origin,
        are_pages: bool,
    ) -> Object {
        let (store, generation) = (&self.shelf.store, image.0.generation);
        let numbers: Vec<_> = pages.iter().map(|(number, _)| *number).collect();
        let (nonce, frame_pages) = (store.host.random(), store.tuning.frame_pages);
        let pack = move || {
            let packed: Vec<_> = pages.iter().map(|(number, page)| Packed::new(*number, page)).collect();
            frame::pack(nonce, &packed, frame_pages)
        };
        let (body, spans) = store.compute(numbers.len() * PAGE_SIZE, pack).await;

        // Garbage is looked for only in the lanes that a published snapshot has opened.
        let is_wide = image
            .0
            .base
            .as_ref()
            .is_some_and(|base| !base.is_borrowed() && base.page_count > store.tuning.wide_pages);
        let (lane, bytes, pages) = (manifest::lane(nonce, is_wide), body.len() as u32, numbers.len() as u32);
        // It is noted as it takes its number, so that no snapshot's floor can pass it unawares.
        let object = {
            let mut uploads = self.uploads.lock();
            let (number, epoch) = (uploads.take_number(), self.epoch);
            let object = Object { number, epoch, nonce, lane, bytes, pages, live: 0, origin, spot: None };
            uploads.staged.push(Staged { generation, object, pages: Arc::default() });
            object
        };
        store.count(|totals| totals.bucket_bytes_written += body.len() as u64);
        if are_pages {
            store.keep_on_disk(nonce, 0, body.clone());
        }
        store.bucket.put(&object.key(&self.shelf.prefix), body).await;

        let place =
            |(number, span)| Some(StagedPage { number, span, written: image.0.dirty.written(number)? });
        let pages = numbers.into_iter().zip(spans).filter(|_| are_pages).filter_map(place).collect();
        if let Some(staged) =
            self.uploads.lock().staged.iter_mut().find(|staged| staged.object.nonce == nonce)
        {
            staged.pages = pages;
        }
        object
    }

    /// No transaction that has run on `image` can commit any more, so the next snapshot is past them too.
    pub fn abandon_after(&self, image: &Image) {
        let staged = &mut self.uploads.lock().staged;
        for staged in staged.iter_mut().filter(|staged| staged.generation > image.0.generation) {
            (staged.generation, staged.pages) = (Generation::default(), Arc::default());
        }
    }

    /// The objects of the transactions that a snapshot of `image` would be past.
    pub(crate) fn through(&self, image: &Image) -> Vec<Staged> {
        self.uploads.lock().staged.iter().filter(|staged| staged.is_within(image)).cloned().collect()
    }

    /// The lowest number among the others.
    pub(crate) fn first_after(&self, image: &Image) -> Option<ObjectNumber> {
        self.uploads
            .lock()
            .staged
            .iter()
            .find(|staged| !staged.is_within(image))
            .map(|staged| staged.object.number)
    }

    /// Once a snapshot of `image` is published.
    pub(crate) fn forget_through(&self, image: &Image) {
        self.uploads.lock().staged.retain(|staged| !staged.is_within(image));
    }
}

impl Staged {
    fn is_within(&self, image: &Image) -> bool {
        self.generation <= image.0.generation
    }
}

/// The pages that are worth storing whole, and the delta with their patches emptied. The checksums stay.
fn split(image: &Image, delta: &[u8]) -> (Vec<(PageNumber, Page)>, Vec<u8>) {
    // An update that changes no value has only its rows.
    if delta.is_empty() {
        return Default::default();
    }
    let delta = Delta::parse(delta).expect("we have just made it");
    let (mut pages, mut rest) = (Vec::new(), Encoder::new(delta.pages_before, delta.pages_after));
    for patch in delta.patches {
        match image.0.own(patch.number).filter(|_| patch.is_rewritten(delta.pages_before)) {
            Some(page) => {
                pages.push((patch.number, page.clone()));
                rest.replace(patch, &[]);
            }
            None => {
                assert!(!patch.is_left_out(), "an image keeps its pages until they are staged");
                rest.copy(patch);
            }
        }
    }
    (pages, rest.finish())
}

/// Whether a logged delta only points to the real one.
pub fn is_staged(logged: &[u8]) -> bool {
    pointer_in(logged).is_some()
}

fn pointer_in(logged: &[u8]) -> Option<&[u8]> {
    fork::split(&logged[rows::length(logged)..]).1.strip_prefix(&MARK)
}

/// That of a staged delta.
pub(crate) fn rest_of(logged: &[u8]) -> Option<Rest> {
    envelope::unwrap("", pointer_in(logged)?).ok().map(|Pointer { rest, .. }| rest)
}

/// About how long the delta is that a log entry stands for.
pub fn unstaged_bytes(logged: &[u8]) -> usize {
    let pointer = pointer_in(logged).and_then(|it| envelope::unwrap("", it).ok());
    let Some(Pointer { pages, rest }) = pointer else { return logged.len() };
    let pieces = if let Rest::Stored(_, pieces) = rest { pieces } else { Vec::new() };
    logged.len() + pages.iter().chain(&pieces).map(|object| object.pages as usize * PAGE_SIZE).sum::<usize>()
}

impl PageStore {
    pub fn should_stage(&self, bytes: usize) -> bool {
        bytes >= self.tuning.staged_bytes
    }

    /// What turns `ancestor` into `image`, in little memory however large it is.
    pub fn difference(&self, image: &Image, ancestor: &Image) -> Difference {
        image.difference_from(ancestor, self.tuning.staged_bytes)
    }

    /// The delta that a log entry of the shard under `prefix` stands for.
    pub async fn unstage(&self, prefix: &str, logged: Bytes) -> Result<Bytes, PageError> {
        self.unstage_for(prefix, logged, Urgency::Opening).await
    }

    pub(crate) async fn unstage_for(
        &self,
        prefix: &str,
        logged: Bytes,
        urgency: Urgency,
    ) -> Result<Bytes, PageError> {
        let logged = rows::without_rows(logged);
        let (kept, pointer) = fork::split(&logged);
        let (kept, Some(pointer)) = (kept.to_vec(), pointer.strip_prefix(&MARK)) else { return Ok(logged) };
        let Pointer { pages, rest } = envelope::unwrap(prefix, pointer)?;
        let rest = self.fetch_rest(prefix, rest, urgency);
        let (pages, rest) = futures::try_join!(self.fetch_staged(prefix, &pages, urgency), rest)?;
        if rest.is_empty() {
            return Ok(rest);
        }
        let size = pages.len() * PAGE_SIZE + rest.len();
        let join = move || {
            let (pages, delta) = (Map::from_iter(pages), Delta::parse(&rest)?);
            let mut joined = Encoder::new(delta.pages_before, delta.pages_after);
            delta.patches.into_iter().for_each(|patch| match pages.get(&patch.number) {
                Some(page) => joined.replace(patch, &page[..]),
                None => joined.copy(patch),
            });
            Some(if kept.is_empty() { joined.finish() } else { [kept, joined.finish()].concat() }.into())
        };
        let joined = self.compute(size, join).await;
        joined.ok_or_else(|| Corrupt::new(prefix, "a staged delta is malformed").into())
    }

    pub(crate) async fn fetch_rest(
        &self,
        prefix: &str,
        rest: Rest,
        urgency: Urgency,
    ) -> Result<Bytes, PageError> {
        match rest {
            Rest::Inline(rest) => Ok(rest),
            Rest::Stored(length, objects) => {
                let pieces = self.fetch_staged(prefix, &objects, urgency).await?;
                let mut rest = Vec::from_iter(pieces.iter().map(|(_, piece)| &piece[..])).concat();
                rest.truncate(length);
                Ok(rest.into())
            }
        }
    }

    async fn fetch_staged(
        &self,
        prefix: &str,
        objects: &[Object],
        urgency: Urgency,
    ) -> Result<Vec<(PageNumber, Page)>, PageError> {
        let fetch = async |object: Object| {
            let key = object.key(prefix);
            let body = self
                .download(&crate::pack::Address::of(&key), Wanted::Whole(object.bytes.into()), urgency)
                .await?;
            let inflate = move || {
                let packed =
                    frame::unpack(object.nonce, 0, &body).map_err(|problem| Corrupt::new(&key, problem))?;
                let pages: Vec<_> = packed.iter().filter_map(|it| Some((it.number, it.inflate()?))).collect();
                let is_whole = pages.len() == object.pages as usize;
                is_whole.then_some(pages).ok_or_else(|| Corrupt::new(&key, "it lacks pages").into())
            };
            self.compute(object.bytes as usize, inflate).await
        };
        let fetches: Vec<_> = objects.iter().copied().map(fetch).collect();
        stream::iter(fetches).buffered(AT_ONCE).try_concat().await
    }
}
