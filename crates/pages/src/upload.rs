//! Writing the objects of one snapshot, in bounded memory.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bucket::{Bucket, Class};
use bytes::Bytes;
use tokio::sync::{SemaphorePermit, oneshot};

use crate::{
    Packer, Staging, btree,
    cache::{Cached, Key, Shelf},
    frame::{self, Packed, Span},
    index::Extent,
    manifest::{self, Object, ObjectNumber, Origin},
    page::{Page, PageNumber},
    store::LEAST_COMPACTING,
};

const PARALLEL_UPLOADS: usize = 8;
/// For room to compact. Whoever has it may be stuck on one of the bucket's servers.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Uploader<'a> {
    shelf: &'a Arc<Shelf>,
    staging: &'a Staging,
    packer: Option<&'a Packer>,
    wide: bool,
    section_pages: u32,
    bucket: Bucket,
    most_object_bytes: usize,
    /// Pages for the next object, each with its content if that should stay in the cache.
    waiting: Vec<(Packed, Option<Page>)>,
    waiting_bytes: usize,
    in_flight: VecDeque<oneshot::Receiver<()>>,
    most_in_flight: usize,
    _room: Option<SemaphorePermit<'a>>,
    objects: Vec<Object>,
    extents: Vec<Extent>,
}

impl<'a> Uploader<'a> {
    pub fn new(
        shelf: &'a Arc<Shelf>,
        staging: &'a Staging,
        packer: Option<&'a Packer>,
        wide: bool,
        section_pages: u32,
    ) -> Self {
        let (waiting, in_flight, objects, extents) = Default::default();
        let (waiting_bytes, most_in_flight, _room) = (0, PARALLEL_UPLOADS, None);
        Self {
            shelf,
            staging,
            packer,
            wide,
            section_pages,
            bucket: shelf.store.bucket.clone(),
            most_object_bytes: usize::MAX,
            waiting,
            waiting_bytes,
            in_flight,
            most_in_flight,
            _room,
            objects,
            extents,
        }
    }

    /// For a database that is stopped meanwhile. Its objects pass the other snapshots', and are no larger than this.
    pub fn hurry(&mut self, most_object_bytes: usize) {
        (self.bucket, self.most_object_bytes) = (self.bucket.at_front(Class::Takeover), most_object_bytes);
    }

    /// Waits for the memory that rewriting `victims` takes, and says how many may be read at once. Changed pages are
    /// counted by their owner, but dozens of snapshots may each compact many times as much.
    pub async fn make_room_for(&mut self, victims: &[Object]) -> usize {
        let (store, most_at_once) = (&self.shelf.store, PARALLEL_UPLOADS / 2);
        let (room, all_bytes) = &store.compacting;
        let cost =
            |it: &Object| it.bytes as usize * (it.pages + 2 * it.live) as usize / it.pages.max(1) as usize;
        let (bytes, at_once) =
            (victims.iter().map(cost).sum::<usize>(), most_at_once.min(all_bytes / LEAST_COMPACTING));
        let allowed = at_once * LEAST_COMPACTING;
        if bytes > 0 {
            self._room = store
                .host
                .timeout(PATIENCE, room.acquire_many(bytes.min(allowed) as u32))
                .await
                .and_then(Result::ok);
        }
        let at_once = if bytes <= allowed { most_at_once } else { at_once };
        self.most_in_flight = 2 * at_once;
        at_once
    }

    pub async fn add(&mut self, packed: Packed, page: Option<Page>) {
        self.waiting_bytes += packed.bytes.len();
        self.waiting.push((packed, page));
        if self.waiting_bytes >= self.shelf.store.object_bytes().min(self.most_object_bytes) {
            self.close_object().await;
        }
    }

    /// Takes an object that is in the bucket already, for the sake of these pages in these frames.
    pub fn adopt(&mut self, object: Object, pages: Vec<(PageNumber, Span, Option<Page>)>) {
        let object = Object { live: pages.len() as u32, ..object };
        self.extents.extend(place(self.shelf, object.number, self.section_pages, pages));
        self.objects.push(object);
    }

    /// The page objects so far, and where each page went.
    pub async fn take_objects(&mut self) -> (Vec<Object>, Vec<Extent>) {
        self.close_object().await;
        (std::mem::take(&mut self.objects), std::mem::take(&mut self.extents))
    }

    async fn close_object(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let waiting = std::mem::take(&mut self.waiting);
        let bytes = std::mem::take(&mut self.waiting_bytes);
        let (number, nonce) = (self.staging.take_number(), self.shelf.store.host.random());
        let (shelf, section_pages, pages) = (self.shelf.clone(), self.section_pages, waiting.len() as u32);
        let pack = move || pack(&shelf, number, nonce, section_pages, waiting);
        let (body, extents) = self.shelf.store.compute(bytes, pack).await;
        let object = self.send(number, nonce, body).await;
        self.objects.push(Object { pages, live: pages, ..object });
        self.extents.extend(extents);
    }

    pub async fn send_section(&mut self, nonce: u64, body: Bytes) -> Object {
        let number = self.staging.take_number();
        self.send(number, nonce, body).await
    }

    /// Starts the PUT. Nobody else ever writes this key, so it needs no condition.
    async fn send(&mut self, number: ObjectNumber, nonce: u64, body: Bytes) -> Object {
        self.drain_to(self.most_in_flight - 1).await;
        let (epoch, lane, bytes) = (self.staging.epoch, manifest::lane(nonce, self.wide), body.len() as u32);
        let object = Object {
            number,
            epoch,
            nonce,
            lane,
            bytes,
            pages: 0,
            live: 0,
            origin: Origin::Snapshot,
            spot: None,
        };
        let (key, store) = (object.key(&self.shelf.prefix), self.shelf.store.clone());
        store.count(|totals| totals.bucket_bytes_written += body.len() as u64);
        store.keep_on_disk(nonce, 0, body.clone());
        if let spot @ Some(_) = self.packer.and_then(|packer| packer.add(&key, &body)) {
            return Object { spot, ..object };
        }
        let (bucket, (mut done, stored)) = (self.bucket.clone(), oneshot::channel());
        self.in_flight.push_back(stored);
        self.shelf.store.host.spawn(async move {
            tokio::select! {
                biased;
                () = done.closed() => {}
                () = bucket.put(&key, body) => drop(done.send(())),
            }
        });
        object
    }

    /// Waits until everything sent is in the bucket, but for what went into a pack.
    pub async fn finish(mut self) {
        self.drain_to(0).await;
    }

    async fn drain_to(&mut self, in_flight: usize) {
        while self.in_flight.len() > in_flight {
            if self.in_flight.pop_front().expect("just counted").await.is_err() {
                // The machine is shutting down. A manifest must not follow an object that is not there.
                std::future::pending::<()>().await;
            }
        }
    }
}

/// An object's body, and where each page is in it.
fn pack(
    shelf: &Shelf,
    object: ObjectNumber,
    nonce: u64,
    section_pages: u32,
    mut pages: Vec<(Packed, Option<Page>)>,
) -> (Bytes, Vec<Extent>) {
    pages.sort_unstable_by_key(|(packed, _)| packed.number);
    let (packed, contents): (Vec<_>, Vec<_>) = pages.into_iter().unzip();
    let (body, spans) = frame::pack(nonce, &packed, shelf.store.tuning.frame_pages);
    let pages = packed.into_iter().zip(spans).zip(contents);
    (body, place(shelf, object, section_pages, pages.map(|((it, span), page)| (it.number, span, page))))
}

/// The extents of an object's pages, which are in order. Those that come with their content are cached.
fn place(
    shelf: &Shelf,
    object: ObjectNumber,
    section_pages: u32,
    pages: impl IntoIterator<Item = (PageNumber, Span, Option<Page>)>,
) -> Vec<Extent> {
    let mut extents: Vec<Extent> = Vec::new();
    for (number, span, content) in pages {
        let is_interior = content.as_ref().is_some_and(|page| btree::is_interior(number, page));
        let extent = Extent::of_page(number, object, span, is_interior);
        if number.is_multiple_of(section_pages)
            || !extents.last_mut().is_some_and(|last| last.absorb(&extent))
        {
            extents.push(extent);
        }
        if let Some(page) = content {
            shelf.insert(Key(object, number), Cached::Page(page));
        }
    }
    extents
}
