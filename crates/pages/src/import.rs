//! Writing an image from another bucket into this one, as a shard's only snapshot. Backups are made so.
//!
//! It is a snapshot like any other, whose predecessor happens to be elsewhere. So the objects that it still needs are
//! copied as they are, and the next import finds most of them here already. Borrowed ones become the shard's own.
//!
//! Nothing that is here already is counted on until it has been [checked](PageStore::check_import).

use std::sync::Arc;

use bucket::envelope::Corrupt;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use host::{Map, Set};

use crate::{
    Expiry, Head, Image, PageError, PageStore, Staging,
    archive::root_of,
    changes::Stamp,
    check_object,
    image::Generation,
    manifest::{self, Era, Manifest, Object, Root, SnapshotName},
    newest_manifest,
    pack::Address,
    publish::{Draft, Way},
    snapshot::{Contents, Snapshot},
    store::{Urgency, Wanted},
};

/// For one database. The store bounds those of all together.
const COPIES_AT_ONCE: usize = 16;

/// An import is the one snapshot of its epoch.
pub fn imported_as(epoch: u64) -> SnapshotName {
    SnapshotName { epoch, count: 1 }
}

/// How closely the objects of an earlier import are looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrutiny {
    EveryByte,
    /// That finds an object that is lost or cut short, but no other damage.
    Length,
}

impl PageStore {
    /// Checks all that an import needs, given its manifest. Returns whether it holds a database.
    pub async fn check_import(
        &self,
        prefix: &str,
        epoch: u64,
        manifest: &[u8],
        scrutiny: Scrutiny,
    ) -> Result<bool, PageError> {
        let Manifest { root, page_count, .. } = Manifest::decode(&imported_as(epoch).key(prefix), manifest)?;
        let checks = Vec::from_iter(root.needs().map(|object| self.check_stored(prefix, object, scrutiny)));
        stream::iter(checks).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        Ok(page_count > 0)
    }

    async fn check_stored(&self, prefix: &str, object: &Object, scrutiny: Scrutiny) -> Result<(), PageError> {
        let _turn = self.copying.acquire().await;
        let (address, bytes) = (Address::of(object.key(prefix)), u64::from(object.bytes));
        if scrutiny == Scrutiny::EveryByte {
            return self.read_sound(self, address, object).await.map(drop);
        }
        let end = self.bucket.get_range(&address.key, bytes.saturating_sub(1)..bytes + 1).await;
        match end.ok_or_else(|| address.missing())?.len() {
            1 => Ok(()),
            _ => Err(Corrupt::new(&address.key, "it has the wrong length").into()),
        }
    }

    /// Fails unless a snapshot's manifest can be read. Caches nothing.
    pub async fn check_manifest(&self, prefix: &str, head: Head) -> Result<(), PageError> {
        let address = head.address(prefix);
        Manifest::decode(&address.key, &self.read_head(&address, head.bytes.into(), Urgency::Bulk).await?)?;
        Ok(())
    }

    /// Uploads all that `image` needs, as the holder of `epoch`, and returns its manifest. `stamp` is that of the image's
    /// last change. If it `builds_on_last`, the import of the epoch before has been [installed](Self::install) and checked.
    pub async fn import(
        self: &Arc<Self>,
        prefix: &str,
        (epoch, builds_on_last): (u64, bool),
        image: &Image,
        stamp: Stamp,
        note: Bytes,
    ) -> Result<Bytes, PageError> {
        let shelf = self.shelf(prefix, Default::default());
        let (staging, origin) = (Staging::new(&shelf, epoch), image.0.base.as_deref());
        let origin_root = root_of(origin).await?;
        origin.inspect(|origin| staging.number_above(origin.number));
        let draft = Draft::write(
            &shelf,
            image,
            origin.zip(origin_root.as_deref()),
            &staging,
            None,
            stamp,
            Way::Usual(None),
        );
        let last = self.import_of(prefix, epoch.checked_sub(1).filter(|_| builds_on_last));
        let (Draft { mut root, .. }, last) = futures::try_join!(draft, last)?;
        root.ancestors.clear();
        // An import that we know nothing of may have left objects in any lane.
        root.wide |= last.as_ref().map_or(epoch > 0, |last| last.wide);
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

    async fn import_of(&self, prefix: &str, epoch: Option<u64>) -> Result<Option<Arc<Root>>, PageError> {
        let Some(key) = epoch.map(|epoch| imported_as(epoch).key(prefix)) else { return Ok(None) };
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

        let (from, present) = (&origin.shelf.store, &present);
        let copy = async |(source, object): (Address, Object)| {
            let key = object.key(prefix);
            if present.contains(&key) && self.check_stored(prefix, &object, Scrutiny::EveryByte).await.is_ok()
            {
                return Ok(());
            }
            let _turn = self.copying.acquire().await;
            // Damage must be found while the source can still be mended, and not on the day that the backup is needed.
            let body = self.read_sound(from, source, &object).await?;
            self.count(|totals| totals.bucket_bytes_written += body.len() as u64);
            self.bucket.put(&key, body).await;
            Ok(())
        };
        let copies = Vec::from_iter(wanted.into_iter().map(copy));
        stream::iter(copies).buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    async fn read_sound(
        &self,
        from: &PageStore,
        address: Address,
        object: &Object,
    ) -> Result<Bytes, PageError> {
        let bytes = object.bytes as usize;
        let body = from.download(&address, Wanted::Whole(object.bytes.into()), Urgency::Bulk).await?;
        let check = move || match check_object(&address.key, &body)? && body.len() == bytes {
            true => Ok(body),
            false => Err(Corrupt::new(&address.key, "it has the wrong length")),
        };
        Ok(self.compute(bytes, check).await?)
    }

    /// Makes an import the shard's newest snapshot, and deletes what only earlier ones needed. It may be repeated, and
    /// by several at once, at any later time.
    pub async fn install(self: &Arc<Self>, prefix: &str, epoch: u64, body: Bytes) -> Result<(), PageError> {
        let key = imported_as(epoch).key(prefix);
        let mut manifest = Manifest::decode(&key, &body)?;
        // Its epoch has no later snapshot, so whatever else is there was left by a run that never committed.
        manifest.era.floor = u64::MAX;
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
