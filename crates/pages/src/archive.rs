//! One owner's dealings with a shard's snapshots: opening, publishing, and finding garbage.
//!
//! Until we have published, the newest snapshot is not ours to reason from: its writer, deposed or
//! not, may yet publish a newer one that needs any object. Once we have, ours outranks all that an
//! earlier epoch can ever write, and only our own live images need anything that it does not. A
//! *later* owner may need what we call garbage, which is why the caller confirms before deleting.

use std::{
    ops::Range,
    sync::{Arc, OnceLock, Weak},
};

use bucket::{Created, Listed, envelope};
use bytes::Bytes;
use futures::future::join_all;
use host::Set;
use parking_lot::Mutex;

use crate::{
    Image, PageError, PageStore, Staging,
    cache::Shelf,
    dirty::{Dirty, Pruned},
    image::{Generation, Version},
    manifest::{self, LANES, Manifest, ObjectNumber, Root, SnapshotName},
    page::PAGE_SIZE,
    publish::Draft,
    snapshot::{Contents, Snapshot},
    spare,
    upload::Uploads,
};

/// One shard's snapshots, as written by the holder of one epoch.
pub struct Archive {
    shelf: Arc<Shelf>,
    epoch: u64,
    newest: Option<Arc<Snapshot>>,
    has_published: bool,
    uploads: Uploads,
    staging: Staging,
    /// Earlier snapshots that images may still stand on.
    superseded: Vec<Weak<Snapshot>>,
    retired: Vec<Retired>,
    /// The count of the snapshot after which to look for orphans.
    next_sweep: u64,
}

/// An object that the newest snapshot does not need.
struct Retired {
    key: String,
    /// The numbers of the snapshots that do.
    needed_by: Range<ObjectNumber>,
}

impl Retired {
    fn unneeded(key: String) -> Self {
        Self { key, needed_by: 0..0 }
    }
}

/// A snapshot that is in the bucket.
#[derive(Clone)]
pub struct Published {
    snapshot: Arc<Snapshot>,
    pruned: Arc<Mutex<Pruned>>,
}

impl Published {
    pub fn name(&self) -> SnapshotName {
        self.snapshot.name
    }

    /// The same content as `image`, a descendant of the published image (or that image itself),
    /// standing on this snapshot, so that the changes it holds can leave memory. An ancestor, or an
    /// image that stands on this snapshot or a later one already, comes back as it is.
    pub fn rebase(&self, image: &Image) -> Image {
        let is_behind = image.0.base.as_ref().is_none_or(|base| base.number < self.snapshot.number);
        if is_behind && image.0.generation >= self.snapshot.generation {
            image.standing_on(&self.snapshot, &mut self.pruned.lock())
        } else {
            image.clone()
        }
    }
}

impl PageStore {
    /// Opens the newest snapshot among the objects `listed` under `prefix`, for the holder of
    /// `epoch`. Returns its image and the note it was published with; with none listed, an
    /// empty image and no note.
    pub async fn open(
        self: &Arc<Self>,
        prefix: &str,
        listed: &[Listed],
        epoch: u64,
    ) -> Result<(Archive, Image, Option<Bytes>), PageError> {
        let shelf = self.shelf(prefix);
        let mut archive = Archive {
            staging: Staging::new(&shelf, epoch),
            shelf,
            epoch,
            newest: None,
            has_published: false,
            uploads: Uploads::default(),
            superseded: Vec::new(),
            retired: Vec::new(),
            next_sweep: self.tuning.sweep_snapshots,
        };
        let listed: Vec<_> =
            listed.iter().filter_map(|it| Some((SnapshotName::from_key(&it.key)?, it.size))).collect();
        let newest = listed.iter().max();
        let Some(&(name, size)) = newest else { return Ok((archive, Image::empty(), None)) };

        let key = name.key(prefix);
        self.prefetcher.note_opening(self.host.now());
        let bytes = self.read_manifest(&key, size).await?;
        let size = bytes.len();
        let manifest = self.compute(size, move || Manifest::decode(&key, &bytes)).await?;
        let snapshot = archive.snapshot(&manifest, size, Generation::next());
        let version = Version {
            generation: snapshot.generation,
            page_count: manifest.page_count,
            header: manifest.header[..].try_into().expect("checked in decoding"),
            dirty: Dirty::default(),
            base: Some(snapshot.clone()),
        };
        let note = manifest.note.clone();
        let contents = Contents::from(manifest);
        snapshot.cache(&contents);
        if !contents.root.objects.is_empty() {
            self.prefetcher.enqueue(&archive.shelf);
        }

        let older = listed.iter().map(|(older, _)| older).filter(|older| **older < name);
        archive.retired = older.map(|older| Retired::unneeded(older.key(prefix))).collect();
        archive.uploads.next_number = snapshot.number + 1;
        archive.newest = Some(snapshot);
        archive.next_sweep = archive.sweep_after(archive.own_count());
        Ok((archive, version.into(), Some(note)))
    }
}

impl Archive {
    pub fn newest(&self) -> Option<SnapshotName> {
        self.newest.as_ref().map(|snapshot| snapshot.name)
    }

    pub fn staging(&self) -> Staging {
        self.staging.clone()
    }

    /// Has the next collection look for orphans, however small the database. An earlier owner staged some.
    pub fn expect_orphans(&mut self) {
        self.next_sweep = 0;
    }

    /// How many snapshots our epoch has.
    fn own_count(&self) -> u64 {
        self.newest().filter(|name| name.epoch == self.epoch).map_or(0, |name| name.count)
    }

    fn snapshot(&self, manifest: &Manifest, bytes: usize, generation: Generation) -> Arc<Snapshot> {
        let Manifest { name, nonce, number, page_count, .. } = *manifest;
        let spare = spare::pages(manifest.header[..].try_into().expect("checked in decoding"));
        let (shelf, bytes, superseded) = (self.shelf.clone(), bytes as u32, OnceLock::new());
        let snapshot = Arc::new(Snapshot {
            shelf,
            name,
            nonce,
            number,
            bytes,
            page_count,
            spare,
            generation,
            superseded,
        });
        *self.shelf.newest.lock() = Arc::downgrade(&snapshot);
        snapshot
    }

    /// Uploads what `image` changed, compacting as needed, then its manifest. `image` descends
    /// from the last one published or opened, and need not have been rebased.
    ///
    /// The future may be dropped. Its manifest may then still land, and hold the image given here.
    pub async fn publish(&mut self, image: &Image, note: Bytes) -> Result<Published, PageError> {
        let (shelf, previous) = (self.shelf.clone(), self.newest.clone());
        let (image, old_root) = match &previous {
            Some(previous) => {
                assert!(image.0.generation >= previous.generation, "snapshots follow one history");
                (image.standing_on(previous, &mut Pruned::default()), Some(previous.root().await?))
            }
            None => (image.clone(), None),
        };
        let before = previous.as_deref().zip(old_root.as_deref());
        let Draft { root, superseded, .. } =
            Draft::write(&shelf, &image, before, self.staging.through(&image), &mut self.uploads, self.epoch)
                .await?;

        let pages = image.read(&root.inline).await?;
        let manifest = Manifest {
            name: SnapshotName { epoch: self.epoch, count: self.own_count() + 1 },
            nonce: shelf.store.host.random(),
            number: self.uploads.take_number(),
            note,
            page_count: image.page_count(),
            header: Bytes::copy_from_slice(&image.0.header),
            root,
            pages: pages.iter().map(|page| &page[..]).collect::<Vec<_>>().concat().into(),
        };
        let (manifest, size) = self.create(manifest).await;

        let snapshot = self.snapshot(&manifest, size, image.0.generation);
        let needed: Set<_> = manifest.root.needs().map(|object| object.number).collect();
        if let Some((previous, old_root)) = before {
            self.retire(previous, old_root, &needed, snapshot.number);
            let _ = previous.superseded.set(superseded);
        }
        self.superseded.retain(|snapshot| snapshot.strong_count() > 0);
        self.superseded.extend(previous.as_ref().map(Arc::downgrade));
        self.retire_abandoned_uploads(&manifest.root);
        self.retire_staged(&image, &manifest.root);
        // A database that has never left its manifests seldom has orphans worth a LIST.
        if image.is_empty() || (self.own_count() == 0 && !needed.is_empty()) {
            self.next_sweep = 0;
        }
        snapshot.cache(&Contents { root: Arc::new(manifest.root), pages });
        (self.newest, self.has_published) = (Some(snapshot.clone()), true);
        Ok(Published { snapshot, pruned: Arc::default() })
    }

    /// Takes the first free name. An abandoned manifest was sent to the same one, so it either
    /// wins and is outranked at once, or loses: it can never land above ours.
    async fn create(&mut self, mut manifest: Manifest) -> (Manifest, usize) {
        let store = &self.shelf.store;
        let mut outranked = Vec::new();
        loop {
            let size = manifest.root.inline.len() * PAGE_SIZE + size_of_val(manifest.root.recent.extents());
            let body;
            (body, manifest) =
                store.compute(size, move || (envelope::wrap_tightly(&manifest), manifest)).await;
            let key = manifest.name.key(&self.shelf.prefix);
            if store.bucket.create(&key, body.clone()).await == Created::Ours {
                let size = body.len();
                store.count(|totals| {
                    totals.snapshots += 1;
                    totals.bucket_bytes_written += size as u64;
                });
                store.keep_on_disk(manifest::disk_name(&key, size as u64), 0, body);
                self.retired.extend(outranked);
                return (manifest, size);
            }
            outranked.push(Retired::unneeded(key));
            manifest.name.count += 1;
        }
    }

    /// Retires `previous`, and those of its objects that the snapshot numbered `successor` dropped.
    fn retire(
        &mut self,
        previous: &Snapshot,
        root: &Root,
        needed: &Set<ObjectNumber>,
        successor: ObjectNumber,
    ) {
        let Shelf { store, prefix, .. } = &*self.shelf;
        store.forget_on_disk(manifest::disk_name(&previous.key(), previous.bytes.into()), previous.bytes);
        self.retired.push(Retired { key: previous.key(), needed_by: previous.number..successor });
        for object in root.needs().filter(|object| !needed.contains(&object.number)) {
            store.forget_on_disk(object.nonce, object.bytes);
            self.retired.push(Retired { key: object.key(prefix), needed_by: object.number..successor });
        }
    }

    fn retire_abandoned_uploads(&mut self, root: &Root) {
        let mut abandoned = std::mem::take(&mut self.uploads.unpublished);
        let first_new = self.newest.as_ref().map_or(0, |previous| previous.number);
        let new = root.needs().filter(|object| object.number >= first_new);
        let published: Set<_> = new.map(|object| object.key(&self.shelf.prefix)).collect();
        abandoned.retain(|key| !published.contains(key));
        self.retired.extend(abandoned.into_iter().map(Retired::unneeded));
    }

    /// No image reads a staged object, and recovery from this snapshot on does not.
    fn retire_staged(&mut self, image: &Image, root: &Root) {
        let passed = self.staging.take_through(image);
        let adopted: Set<_> = root.objects.iter().filter(|it| it.was_staged()).map(|it| it.nonce).collect();
        for object in passed.into_iter().filter(|object| !adopted.contains(&object.nonce)) {
            self.shelf.store.forget_on_disk(object.nonce, object.bytes);
            self.retired.push(Retired::unneeded(object.key(&self.shelf.prefix)));
        }
    }

    /// Fixes the list of keys that the newest snapshot, which we must have published ourselves (else
    /// the list is empty), does not need, sparing what live images use. The caller confirms, then
    /// deletes. Keys that it fails to delete turn up again in a later sweep.
    pub async fn garbage(&mut self) -> Vec<String> {
        let Some(newest) = self.newest.clone().filter(|_| self.has_published) else { return Vec::new() };
        let mut garbage = Vec::new();
        if self.own_count() >= self.next_sweep || !self.has_published {
            match self.orphans(&newest).await {
                Ok(orphans) => (garbage, self.next_sweep) = (orphans, self.sweep_after(self.own_count())),
                Err(error) => tracing::warn!(%error, "orphans cannot be told from what a snapshot needs"),
            }
        }
        let live: Vec<_> =
            self.superseded.iter().filter_map(|snapshot| Some(snapshot.upgrade()?.number)).collect();
        let unused = |retired: &mut Retired| !live.iter().any(|number| retired.needed_by.contains(number));
        garbage.extend(self.retired.extract_if(.., unused).map(|retired| retired.key));
        self.retired.shrink_to_fit();
        garbage
    }

    /// Whether a later call of `garbage` may find more, because live images were spared.
    pub fn has_spared_garbage(&self) -> bool {
        self.has_published && !self.retired.is_empty()
    }

    fn sweep_after(&self, count: u64) -> u64 {
        let early = self.shelf.store.tuning.sweep_snapshots;
        if count < early { early } else { (count + 1).next_multiple_of(16 * early) }
    }

    /// What no snapshot of ours has ever named: the uploads and manifests of earlier owners, which
    /// may go on arriving for as long as those sleep, and late copies of what we have deleted.
    async fn orphans(&self, newest: &Snapshot) -> Result<Vec<String>, PageError> {
        let Shelf { store, prefix, .. } = &*self.shelf;
        let root = newest.root().await?;
        let lanes = if root.wide || newest.page_count == 0 { LANES } else { 1 };
        let mut folders: Vec<_> = (0..lanes).map(|lane| manifest::lane_prefix(prefix, lane)).collect();
        folders.sort_unstable();
        folders.dedup();
        let manifests = format!("{prefix}image/");
        folders.push(manifests.clone());
        let listings = join_all(folders.iter().map(|folder| store.bucket.list(folder, None))).await;

        let mut known: Set<_> = root.needs().map(|object| object.key(prefix)).collect();
        known.extend(
            self.retired.iter().map(|retired| &retired.key).chain(&self.uploads.unpublished).cloned(),
        );
        known.extend(self.staging.keys());
        let is_outranked = |folder: &String, key: &str| match *folder == manifests {
            true => {
                SnapshotName::from_key(key).is_some_and(|name| name < newest.name && name.key(prefix) == key)
            }
            false => manifest::uploader(folder, key).is_some_and(|epoch| epoch <= self.epoch),
        };
        let listed = folders.iter().zip(listings).flat_map(|(folder, listing)| {
            listing.into_iter().map(|listed| listed.key).filter(|key| is_outranked(folder, key))
        });
        Ok(listed.filter(|key| !known.contains(key)).collect())
    }
}
