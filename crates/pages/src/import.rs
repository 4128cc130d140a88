//! Writing an image from another bucket into this one, as a shard's only snapshot. Backups are made so.
//!
//! It is a snapshot like any other, whose predecessor happens to be elsewhere. So the objects that it still needs are
//! copied as they are, and the next import finds most of them here already. Borrowed ones become the shard's own.

use std::sync::Arc;

use bucket::envelope::Corrupt;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use host::{Map, Set};

use crate::{
    Expiry, Image, PageError, PageStore, Staging,
    archive::root_of,
    changes::Stamp,
    check_object,
    image::Generation,
    manifest::{self, Era, Manifest, Object, Root, SnapshotName},
    newest_manifest,
    pack::Address,
    publish::Draft,
    snapshot::{Contents, Snapshot},
    store::{Urgency, Wanted},
};

/// For one database. The store bounds those of all together.
const COPIES_AT_ONCE: usize = 16;

/// An import is the one snapshot of its epoch.
pub fn imported_as(epoch: u64) -> SnapshotName {
    SnapshotName { epoch, count: 1 }
}

impl PageStore {
    /// Uploads all that `image` needs, as the holder of `epoch`, and returns its manifest. The import of the epoch
    /// before has been [installed](Self::install). `stamp` is that of the image's last change.
    pub async fn import(
        self: &Arc<Self>,
        prefix: &str,
        epoch: u64,
        image: &Image,
        stamp: Stamp,
        note: Bytes,
    ) -> Result<Bytes, PageError> {
        let shelf = self.shelf(prefix, Default::default());
        let (staging, origin) = (Staging::new(&shelf, epoch), image.0.base.as_deref());
        let origin_root = root_of(origin).await?;
        origin.inspect(|origin| staging.number_above(origin.number));
        let draft =
            Draft::write(&shelf, image, origin.zip(origin_root.as_deref()), &staging, None, stamp, None);
        let (Draft { mut root, .. }, last) = futures::try_join!(draft, self.last_import(prefix, epoch))?;
        root.ancestors.clear();
        root.wide |= last.as_ref().is_some_and(|last| last.wide);
        if let Some(origin) = origin {
            self.copy_objects(prefix, epoch, origin, last.as_deref(), &mut root).await?;
        }

        let (pages, number) = (image.read(&root.inline).await?, staging.take_number());
        let manifest = Manifest {
            name: imported_as(epoch),
            nonce: self.host.random(),
            number,
            era: Era { stamp, floor: number, ..Era::default() },
            note,
            page_count: image.page_count(),
            header: Bytes::copy_from_slice(&image.0.header),
            root: root.into(),
            pages: pages.iter().map(|page| &page[..]).collect::<Vec<_>>().concat().into(),
        };
        let body = self.compute(manifest.pages.len(), move || manifest.encode()).await;
        self.count(|totals| totals.bucket_bytes_written += body.len() as u64);
        Ok(body)
    }

    async fn last_import(&self, prefix: &str, epoch: u64) -> Result<Option<Arc<Root>>, PageError> {
        let Some(key) = epoch.checked_sub(1).map(|last| imported_as(last).key(prefix)) else {
            return Ok(None);
        };
        let head = self.download(&Address::of(&key), Wanted::Whole(0), Urgency::Bulk).await?;
        Ok(Some(Manifest::decode(&key, &head)?.root))
    }

    /// Copies those of the origin's objects that `root` needs and we lack, and makes it name ours.
    async fn copy_objects(
        &self,
        prefix: &str,
        epoch: u64,
        origin: &Snapshot,
        last: Option<&Root>,
        root: &mut Root,
    ) -> Result<(), PageError> {
        // Any other object of an earlier epoch that is here may be about to be deleted.
        let kept: Map<_, _> = last.into_iter().flat_map(Root::needs).map(|it| (it.nonce, it.epoch)).collect();
        let mut wanted = Vec::new();
        for object in root.objects.iter_mut().chain(root.sections.values_mut()) {
            if object.number <= origin.number {
                let source = origin.shelf.address_of(object);
                object.spot = None;
                object.epoch = kept.get(&object.nonce).copied().unwrap_or(epoch);
                wanted.extend((object.epoch == epoch).then_some((source, *object)));
            }
        }
        // A run that was cut short has left some.
        let lanes: Set<_> = wanted.iter().map(|(_, object)| object.lane).collect();
        let folders = Vec::from_iter(
            lanes.iter().map(|&it| format!("{}{epoch:016x}", manifest::lane_prefix(prefix, it))),
        );
        let listings = join_all(folders.iter().map(|folder| self.bucket.list(folder, None))).await;
        let present: Set<_> = listings.into_iter().flatten().map(|listed| listed.key).collect();
        wanted.retain(|(_, object)| !present.contains(&object.key(prefix)));

        let from = &origin.shelf.store;
        let copies = Vec::from_iter(
            wanted.into_iter().map(|(source, object)| self.copy(from, source, object, prefix)),
        );
        stream::iter(copies).buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    async fn copy(
        &self,
        from: &PageStore,
        source: Address,
        object: Object,
        prefix: &str,
    ) -> Result<(), PageError> {
        let _turn = self.copying.acquire().await;
        let body = from.download(&source, Wanted::Whole(object.bytes.into()), Urgency::Bulk).await?;
        let key = source.key;
        // Damage must be found while the source can still be mended, and not on the day that the backup is needed.
        let check = move || match check_object(&key, &body)? && body.len() == object.bytes as usize {
            true => Ok(body),
            false => Err(Corrupt::new(&key, "it has the wrong length")),
        };
        let body = self.compute(object.bytes as usize, check).await?;
        self.count(|totals| totals.bucket_bytes_written += body.len() as u64);
        self.bucket.put(&object.key(prefix), body).await;
        Ok(())
    }

    /// Makes an import the shard's newest snapshot, and deletes what only earlier ones needed. It may be repeated, and
    /// by several at once, at any later time.
    pub async fn install(self: &Arc<Self>, prefix: &str, epoch: u64, body: Bytes) -> Result<(), PageError> {
        let key = imported_as(epoch).key(prefix);
        let mut manifest = Manifest::decode(&key, &body)?;
        let contents = Contents::take(&mut manifest);
        let shelf = self.shelf(prefix, Default::default());
        let newest = Snapshot::new(&shelf, &manifest, (body.len() as u32, None), Generation::next());
        self.bucket.create(&key, body).await;
        newest.cache(&contents);
        let expiry = Expiry { newest, has_published: true, superseded: Vec::new() };
        expiry.base(Stamp::MAX).await?.garbage().await?.delete(&self.bucket).await;
        Ok(())
    }

    /// Fails unless the import of `epoch` has been installed.
    pub async fn expect_installed(&self, prefix: &str, epoch: u64) -> Result<(), PageError> {
        let newest =
            newest_manifest(&self.bucket, prefix).await.and_then(|it| SnapshotName::from_key(&it.key));
        if newest >= Some(imported_as(epoch)) {
            Ok(())
        } else {
            Err(PageError::Missing(imported_as(epoch).key(prefix)))
        }
    }
}
