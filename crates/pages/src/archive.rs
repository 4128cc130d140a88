//! One owner's dealings with a shard's snapshots: opening the newest, and publishing the next.
//!
//! Publishing deletes nothing. What a snapshot replaces is [history](crate::Past), until it [expires](crate::Expiry).

use std::sync::{Arc, Weak};

use bucket::{Bucket, Class, Created, Listed};
use bytes::Bytes;
use futures::future::OptionFuture;
use host::Set;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Expiry, Image, PageError, PageStore, Past, Shrunk, Staging,
    cache::Shelf,
    chain,
    changes::{Changes, Stamp},
    dirty::Pruned,
    fork::Lenders,
    image::Generation,
    manifest::{self, Era, Manifest, Object, PurgeOwed, Root, SnapshotName, Tail},
    pack::{Address, Packer, Spot},
    page::PAGE_SIZE,
    publish::{Draft, Way},
    purge::Purge,
    snapshot::{Contents, Snapshot},
    store::Urgency,
};

/// One shard's snapshots, as written by the holder of one epoch.
pub struct Archive {
    shelf: Arc<Shelf>,
    epoch: u64,
    newest: Option<Arc<Snapshot>>,
    has_published: bool,
    has_strays: bool,
    /// Whether no manifest has been sent under the next name. Only then may a pack give that name to one.
    is_next_name_free: bool,
    staging: Staging,
    /// Earlier snapshots that images may still stand on.
    superseded: Vec<Weak<Snapshot>>,
    first_stamp: Option<Stamp>,
    purge_owed: Option<PurgeOwed>,
    purge: Option<Purge>,
    /// That of the last image that was shrunk.
    shrunk_through: Generation,
    /// Whether the shard waits for its next snapshot, which is then one request if it can be.
    pub is_awaited: bool,
}

/// All that it takes to open a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub name: SnapshotName,
    /// If this is less than the length of its manifest's head, opening it takes another round trip.
    pub bytes: u32,
    pub spot: Option<Spot>,
}

impl Head {
    pub(crate) fn address(&self, prefix: &str) -> Address {
        Address { key: self.name.key(prefix), spot: self.spot }
    }
}

/// A snapshot that is in the bucket.
#[derive(Clone)]
pub struct Published {
    pub(crate) snapshot: Arc<Snapshot>,
    /// How much of its writer's [`Past`] went into its tail.
    pub(crate) changes_bytes: usize,
    pruned: Arc<Mutex<Pruned>>,
}

impl Published {
    pub fn name(&self) -> SnapshotName {
        self.snapshot.name
    }

    /// Whether it is its shard's first, or changes came with it.
    pub fn has_news(&self) -> bool {
        self.changes_bytes > 0 || self.snapshot.era.height == 0
    }

    /// The same content as `image`, a descendant of the published image (or that image itself),
    /// standing on this snapshot, so that the changes it holds can leave memory. An ancestor, or an
    /// image that stands on this snapshot or a later one already, comes back as it is.
    pub fn rebase(&self, image: &Image) -> Image {
        let is_behind = image.0.base.as_ref().is_none_or(|base| base.is_before(&self.snapshot));
        if is_behind && image.0.generation >= self.snapshot.generation {
            image.standing_on(&self.snapshot, &mut self.pruned.lock())
        } else {
            image.clone()
        }
    }
}

/// Lists the newest manifest of the shard under `prefix`. The size is a guess at that of its head.
pub async fn newest_manifest(bucket: &Bucket, prefix: &str) -> Option<Listed> {
    let newest =
        bucket.first(&manifest::folder(prefix), |key| SnapshotName::under(prefix, key).is_some()).await?;
    Some(Listed { size: manifest::guess_head(newest.size), ..newest })
}

impl PageStore {
    /// As [`Self::open_at`], for a manifest that a listing has shown.
    pub async fn open(
        self: &Arc<Self>,
        prefix: &str,
        newest: Option<&Listed>,
        epoch: u64,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        let head = |Listed { key, size, .. }: &Listed| {
            let name = SnapshotName::from_key(key).expect("that is a manifest's key");
            Head { name, bytes: *size as u32, spot: None }
        };
        self.open_at(prefix, newest.map(head), epoch).await
    }

    /// Opens the `newest` snapshot of the shard under `prefix`, for the holder of `epoch`. Returns its image and the
    /// note it was published with; with none, an empty image and no note.
    pub async fn open_at(
        self: &Arc<Self>,
        prefix: &str,
        newest: Option<Head>,
        epoch: u64,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        self.open_after(None, prefix, newest, epoch).await
    }

    /// The same. If the snapshot descends from that of an `earlier` archive, it finds what was cached for that one.
    pub async fn open_after(
        self: &Arc<Self>,
        earlier: Option<&Archive>,
        prefix: &str,
        newest: Option<Head>,
        epoch: u64,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        self.open_with(prefix, newest, epoch, Urgency::Opening, earlier.and_then(|it| it.newest.as_deref()))
            .await
    }

    /// A snapshot's image for one read, with nothing fetched ahead.
    pub async fn glance(self: &Arc<Self>, prefix: &str, head: Head) -> Result<Image, PageError> {
        Ok(self.open_with(prefix, Some(head), u64::MAX, Urgency::Glance, None).await?.1)
    }

    async fn open_with(
        self: &Arc<Self>,
        prefix: &str,
        newest: Option<Head>,
        epoch: u64,
        urgency: Urgency,
        earlier: Option<&Snapshot>,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        let shelf = self.shelf(prefix, Lenders::default());
        let mut archive = Archive {
            staging: Staging::new(&shelf, epoch),
            shelf,
            epoch,
            newest: None,
            has_published: false,
            has_strays: false,
            is_next_name_free: false,
            superseded: Vec::new(),
            first_stamp: None,
            purge_owed: None,
            purge: None,
            shrunk_through: Generation::default(),
            is_awaited: false,
        };
        let Some(newest) = newest else {
            return Ok((archive, Image::empty(), None));
        };

        let will_serve = urgency == Urgency::Opening;
        if will_serve {
            self.prefetcher.note_opening(self.host.now());
        }
        let address = newest.address(prefix);
        let head = self.read_head(&address, newest.bytes.into(), urgency).await?;
        let head_bytes = head.len();
        let mut manifest = self.compute(head_bytes, move || Manifest::decode(&address.key, &head)).await?;
        let contents = Contents::take(&mut manifest);
        // Unless a fork came between them, a number means the same to both.
        let ancestor = earlier.filter(|earlier| {
            manifest.root.ancestors.iter().any(|it| it.nonce == earlier.nonce)
                && manifest.root.lenders == earlier.shelf.lenders
        });
        if let Some(ancestor) = ancestor {
            archive.shelf = ancestor.shelf.clone();
        } else if manifest.root.lenders != archive.shelf.lenders {
            archive.shelf = self.shelf(prefix, manifest.root.lenders.clone());
        }
        let snapshot =
            archive.install(&manifest, (head_bytes as u32, newest.spot), Generation::next(), &contents);
        if will_serve && ancestor.is_none() && !contents.root.objects.is_empty() {
            self.prefetcher.enqueue(&archive.shelf);
        }
        archive.staging.number_above(snapshot.number);
        Ok((archive, snapshot.image(), Some(manifest.note)))
    }
}

impl Archive {
    pub fn newest(&self) -> Option<SnapshotName> {
        self.newest.as_ref().map(|snapshot| snapshot.name)
    }

    /// That of the newest snapshot.
    pub fn head(&self) -> Option<Head> {
        self.newest.as_ref().map(|it| Head { name: it.name, bytes: it.bytes, spot: it.spot })
    }

    /// That of the shard's first snapshot. No earlier horizon frees anything.
    pub fn first_stamp(&self) -> Option<Stamp> {
        self.first_stamp
    }

    /// Whether the newest snapshot owes a [purge](crate::purge).
    pub fn purge_owed(&self) -> Option<PurgeOwed> {
        self.purge_owed
    }

    /// Has the next snapshots purge what had been deleted by the time of `cleared`. The pages that were free in that image
    /// have been cleared, and the newest snapshot is past that.
    pub fn begin_purge(&mut self, cleared: &Image) {
        self.purge = Some(Purge::new(cleared, self.staging.take_number()));
    }

    /// Makes the next snapshot outnumber all that is stored under our epoch. A backup that nodes have overtaken uses that too,
    /// and its uploads would otherwise stay above our floors.
    pub async fn outnumber_strays(&mut self) {
        let Shelf { store, prefix, .. } = &*self.shelf;
        let (bucket, epoch) = (store.background(), self.epoch);
        let last_in = async |lane| {
            let folder = manifest::lane_prefix(prefix, lane);
            let listed = bucket.list(&format!("{folder}{epoch:016x}"), None).await;
            listed.iter().filter_map(|it| manifest::upload_order(&folder, &it.key)).max()
        };
        let lasts = futures::future::join_all((0..manifest::LANES).map(last_in)).await;
        if let Some((_, last)) = lasts.into_iter().flatten().max().filter(|it| it.1 < u64::MAX / 2) {
            self.has_strays |= self.newest.as_ref().is_some_and(|newest| last >= newest.era.floor);
            self.staging.number_above(last);
        }
    }

    /// Whether a snapshot is worth publishing even though nothing has changed.
    pub fn wants_snapshot(&self) -> bool {
        self.has_strays || self.is_purging()
    }

    pub fn is_purging(&self) -> bool {
        self.purge.is_some()
    }

    /// For a holder that had closed the shard, when its [next number](Self::close) was this. An upload that was given up
    /// would otherwise stay above the floors of later snapshots, and so never expire.
    pub fn resume(&mut self, next_number: u64) {
        self.has_published = self.own_count() > 0;
        self.staging.number_above(next_number);
    }

    pub fn close(self) -> u64 {
        self.staging.take_number()
    }

    pub fn staging(&self) -> Staging {
        self.staging.clone()
    }

    /// The past up to the newest snapshot. The owner adds each change that follows.
    pub fn past(&self) -> Past {
        let (shelf, newest) = (self.shelf.clone(), self.newest.clone());
        let Era { stamp, expired_bytes, .. } = newest.as_ref().map(|newest| newest.era).unwrap_or_default();
        Past { shelf, newest, changes: Changes::default(), stamp, expired_bytes }
    }

    /// `None` until there is a snapshot.
    pub fn expiry(&self) -> Option<Expiry> {
        let (newest, superseded) =
            (self.newest.clone()?, [self.superseded.clone(), self.staging.origins()].concat());
        Some(Expiry { newest, has_published: self.has_published, superseded })
    }

    /// How many snapshots our epoch has.
    fn own_count(&self) -> u64 {
        self.newest().filter(|name| name.epoch == self.epoch).map_or(0, |name| name.count)
    }

    /// Makes this the newest snapshot.
    fn install(
        &mut self,
        manifest: &Manifest,
        head: (u32, Option<Spot>),
        generation: Generation,
        contents: &Contents,
    ) -> Arc<Snapshot> {
        let snapshot = Snapshot::new(&self.shelf, manifest, head, generation);
        snapshot.cache(contents);
        *self.shelf.newest.lock() = Arc::downgrade(&snapshot);
        self.superseded.retain(|snapshot| snapshot.strong_count() > 0);
        self.superseded.extend(self.newest.replace(snapshot.clone()).as_ref().map(Arc::downgrade));
        self.purge_owed = manifest.root.purge_owed;
        self.first_stamp =
            Some(manifest.root.ancestors.first().map_or(manifest.era.stamp, |first| first.stamp));
        snapshot
    }

    /// Works out which of an image's dirty pages can give way to their patches. The arguments are as for [`Self::publish`],
    /// and no earlier image may be published afterwards.
    pub async fn shrink(&mut self, image: &Image, past: Past) -> Option<Shrunk> {
        assert_eq!(
            past.newest.as_ref().map(|it| it.name),
            self.newest(),
            "the changes follow the last snapshot"
        );
        self.shrunk_through = self.shrunk_through.max(image.0.generation);
        let (image, work) = (image.clone(), past.changes.len() + image.memory_bytes() / 16);
        self.shelf.store.compute(work, move || Shrunk::of(&image, &past)).await
    }

    /// Uploads what `image` changed, compacting as needed, then its manifest. `image` descends from the last one
    /// published or opened, and need not have been rebased. `past` has the changes from that one to it.
    ///
    /// The future may be dropped. Its manifest may then still land, and hold the image given here.
    pub async fn publish(&mut self, image: &Image, past: &Past, note: Bytes) -> Result<Published, PageError> {
        self.publish_with(None, image, past, note).await
    }

    /// The same, but its small uploads go to a `packer`.
    pub async fn publish_with(
        &mut self,
        packer: Option<Packer>,
        image: &Image,
        past: &Past,
        note: Bytes,
    ) -> Result<Published, PageError> {
        assert!(image.0.generation >= self.shrunk_through, "a snapshot holds all of a patch, or none");
        let previous = self.newest.clone();
        assert_eq!(
            past.newest.as_ref().map(|it| it.name),
            self.newest(),
            "the changes follow the last snapshot"
        );
        // A fork since the previous snapshot has brought other pages, and so has a shelf of its own.
        let is_new_fork =
            |base: &Arc<Snapshot>| previous.as_ref().is_none_or(|previous| previous.is_before(base));
        let basis = image.0.base.clone().filter(is_new_fork).or(previous.clone());
        let (shelf, image) = match &basis {
            Some(basis) => {
                assert!(image.0.generation >= basis.generation, "snapshots follow one history");
                (basis.shelf.clone(), image.standing_on(basis, &mut Pruned::default()))
            }
            None => (self.shelf.clone(), image.clone()),
        };
        let (old_root, basis_root) = futures::join!(root_of(previous.as_deref()), root_of(basis.as_deref()));
        // A database that has taken a dropped one's name needs nothing of that one's manifest, which may be damaged.
        let has_every_page =
            || image.0.changed_since(Generation::default()).len() >= image.0.stored_pages() as usize;
        let basis_root = basis_root.or_else(|error| has_every_page().then_some(None).ok_or(error))?;
        let old_root = old_root.ok().flatten();
        let before = basis.as_deref().zip(basis_root.as_deref());
        // If this snapshot fails, the next is an ordinary one, which reads less.
        let purge = self.purge.take();
        let way = if self.is_awaited { Way::AtOnce } else { Way::Usual(packer.as_ref()) };
        let Draft { mut root, superseded, purge, .. } =
            Draft::write(&shelf, &image, before, &self.staging, purge, past.stamp, way).await?;
        root.wide |= old_root.as_ref().map_or(previous.is_some(), |old| old.wide);
        let earlier = old_root.as_ref().map_or(&[][..], |old| &old.ancestors);
        root.ancestors = previous.as_ref().map(|it| chain::ancestors(earlier, it.link())).unwrap_or_default();

        let pages = image.read(&root.inline).await?;
        let (nonce, changes) = (shelf.store.host.random(), past.changes.clone());
        let tail = shelf.store.compute(changes.len(), move || Tail::encode(nonce, changes.packed())).await;
        let retired = self.retired_by(&image, &root, old_root.as_deref());
        let retired_bytes = retired.iter().map(|object| u64::from(object.bytes)).sum::<u64>()
            + previous.as_ref().map_or(0, |previous| previous.era.retired_bytes + u64::from(previous.bytes));
        let number = self.staging.take_number();
        let era = Era {
            stamp: past.stamp,
            height: previous.as_ref().map_or(0, |previous| previous.era.height + 1),
            floor: self.staging.first_after(&image).map_or(number, |staged| staged.min(number)),
            tail_bytes: tail.len() as u64,
            retired_bytes: retired_bytes + tail.len() as u64,
            expired_bytes: past.expired_bytes,
        };
        let manifest = Manifest {
            name: SnapshotName { epoch: self.epoch, count: self.own_count() + 1 },
            nonce,
            number,
            era,
            note,
            page_count: image.page_count(),
            header: Bytes::copy_from_slice(&image.0.header),
            root: root.into(),
            pages: pages.iter().map(|page| &page[..]).collect::<Vec<_>>().concat().into(),
        };
        let is_name_free = std::mem::take(&mut self.is_next_name_free);
        let (manifest, head) = self.create(manifest, tail, packer, is_name_free).await;
        self.is_next_name_free = true;

        // The disk is for the present.
        retired.iter().for_each(|object| shelf.store.forget_on_disk(object.nonce, object.bytes));
        if let Some(previous) = &previous {
            shelf
                .store
                .forget_on_disk(manifest::disk_name(&previous.key(), previous.bytes.into()), previous.bytes);
        }
        basis.inspect(|basis| _ = basis.superseded.set(superseded));
        (self.shelf, self.purge) = (shelf, purge);
        self.staging.forget_through(&image);
        (self.has_published, self.has_strays) = (true, false);
        let contents = Contents { root: manifest.root.clone(), pages };
        let snapshot = self.install(&manifest, head, image.0.generation, &contents);
        Ok(Published { snapshot, changes_bytes: past.changes.len(), pruned: Arc::default() })
    }

    /// The objects that the present needs until `image` is published with `root`, and not afterwards.
    fn retired_by(&self, image: &Image, root: &Root, old_root: Option<&Root>) -> Vec<Object> {
        let needed: Set<_> = root.needs().map(|object| object.nonce).collect();
        let staged = self.staging.through(image).into_iter().map(|staged| staged.object);
        let is_own = |object: &Object| self.shelf.lenders.of(object.number).is_none();
        let before = old_root.into_iter().flat_map(Root::needs).copied().filter(is_own).chain(staged);
        before.filter(|object| !needed.contains(&object.nonce)).collect()
    }

    /// Takes the first free name. An abandoned manifest was sent to the same one, so it either
    /// wins and is outranked at once, or loses: it can never land above ours. Returns the length of the head too, and its spot.
    async fn create(
        &self,
        mut manifest: Manifest,
        tail: Bytes,
        mut packer: Option<Packer>,
        is_name_free: bool,
    ) -> (Manifest, (u32, Option<Spot>)) {
        let store = &self.shelf.store;
        // Its database is stopped meanwhile, so it passes the other snapshots.
        let bucket =
            if self.is_awaited { store.bucket.at_front(Class::Takeover) } else { store.bucket.clone() };
        loop {
            let size = manifest.root.inline.len() * PAGE_SIZE + size_of_val(manifest.root.recent.extents());
            let head;
            (head, manifest) = store.compute(size, move || (manifest.encode(), manifest)).await;
            let (key, body) =
                (manifest.name.key(&self.shelf.prefix), Bytes::from([&head[..], &tail].concat()));
            let (head_bytes, body_bytes) = (head.len(), body.len() as u64);
            let spot = packer.as_ref().filter(|_| is_name_free).and_then(|packer| packer.add(&key, &body));
            OptionFuture::from(packer.take().map(Packer::finish)).await;
            if spot.is_some() || bucket.create(&key, body).await == Created::Ours {
                store.count(|totals| {
                    totals.snapshots += 1;
                    totals.bucket_bytes_written += body_bytes;
                });
                store.keep_on_disk(manifest::disk_name(&key, head_bytes as u64), 0, head);
                return (manifest, (head_bytes as u32, spot));
            }
            manifest.name.count += 1;
        }
    }
}

pub(crate) async fn root_of(snapshot: Option<&Snapshot>) -> Result<Option<Arc<Root>>, PageError> {
    OptionFuture::from(snapshot.map(Snapshot::root)).await.transpose()
}
