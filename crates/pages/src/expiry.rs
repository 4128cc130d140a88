//! What may be deleted, once no moment before a *horizon* needs to be read.
//!
//! The snapshot that the horizon is read from is the *base*. Garbage is every manifest older than the base, and every
//! upload below its floor that it does not need. No later snapshot or change can need such an upload, since each names
//! only what its predecessor did, or what was uploaded after that one's floor.
//!
//! A manifest that has been [pinned](crate::pin) keeps all that it needs, whether it is older than the base or newer. If
//! it is gone, it keeps all that it may have needed.
//!
//! The rule needs only the base and a listing. So it also finds what deposed owners and abandoned snapshots have left,
//! and whatever an earlier expiry failed to delete.
//!
//! Until we have published, the newest snapshot is not ours to reason from: its writer, deposed or not, may yet
//! publish a newer one, which begins another chain. Once we have, ours outranks all that an earlier epoch can ever
//! write. A *later* owner may stand on what we call garbage, which is why the caller confirms before deleting.

use std::sync::{Arc, Weak};

use bucket::{Bucket, Listed};
use futures::future::join_all;
use host::Set;

use crate::{
    PageError, PageStore, Past,
    cache::Shelf,
    chain::Stretch,
    changes::Stamp,
    image::Generation,
    manifest::{self, LANES, Manifest, ObjectNumber, Root, SnapshotName},
    pack::Address,
    pin::{self, Pinned, What, pin_of_receipt},
    snapshot::Snapshot,
    store::Urgency,
};

/// A lane is listed oldest first, and mostly holds history that has yet to expire.
const LISTED_AT_ONCE: usize = 250;

/// An [archive](crate::Archive) as it was at one moment. Nothing that is published afterwards makes it wrong.
pub struct Expiry {
    pub(crate) newest: Arc<Snapshot>,
    pub(crate) has_published: bool,
    /// Earlier snapshots, and borrowed ones, that images of the present may still stand on.
    pub(crate) superseded: Vec<Weak<Snapshot>>,
}

/// The oldest snapshot that history still needs.
pub struct Base {
    expiry: Expiry,
    /// `None` if the horizon is before the first.
    snapshot: Option<Arc<Snapshot>>,
    /// The horizon at which the next snapshot becomes the base. `None` if this is the newest.
    pub lasts_until: Option<Stamp>,
}

#[derive(Default)]
pub struct Garbage {
    /// The manifests come last, so that a shard with only one has nothing left to expire.
    pub keys: Vec<String>,
    /// Those of the members of packs that were asked about.
    pub packed: Set<String>,
    /// Whether there will be more for the same base, because something older is still in use.
    pub has_spared: bool,
    /// The pins that may be the reason.
    pub spared_for: Vec<Pinned>,
}

impl Garbage {
    /// A pin goes before its receipt, which is the only way to find it. Returns false if anything is left.
    pub async fn delete(mut self, bucket: &Bucket) -> bool {
        let pins = self.keys.iter().filter_map(|key| pin_of_receipt(key)).flat_map(pin::with_twin).collect();
        let pins_left = bucket.delete(pins).await;
        self.keys.retain(|key| {
            pin_of_receipt(key).is_none_or(|pin| !pins_left.iter().any(|left| left.starts_with(&pin)))
        });
        bucket.delete(self.keys).await.is_empty() && pins_left.is_empty()
    }
}

impl Expiry {
    /// Whether we have yet to publish, so that nothing is garbage.
    pub fn is_inherited(&self) -> bool {
        !self.has_published
    }

    /// Sees to it that the pin of a fork that still borrows is stored twice.
    pub async fn mend_pin(&self) {
        if let Ok(root) = self.newest.root().await
            && let Some(pin) = &root.pin
        {
            let Shelf { store, prefix, .. } = &*self.newest.shelf;
            pin::mend_pins(&store.background(), &pin.key(prefix)).await;
        }
    }

    /// All that images may stand on.
    pub(crate) fn into_snapshots(self) -> Vec<Arc<Snapshot>> {
        self.superseded.iter().filter_map(Weak::upgrade).chain([self.newest]).collect()
    }

    pub async fn base(self, horizon: Stamp) -> Result<Base, PageError> {
        let Stretch { base, next } = Stretch::find(&self.newest, horizon).await?;
        let snapshot = self.newest.ancestor_if_any(base).await?;
        Ok(Base { expiry: self, snapshot, lasts_until: next.map(|next| next.era.stamp) })
    }
}

impl Base {
    /// Whether anything would be garbage if we had published, or would be spared only for a pin.
    pub async fn has_leftovers(&self) -> Result<bool, PageError> {
        let Some(base) = &self.snapshot else { return Ok(false) };
        Ok(!base.older_manifests().await.is_empty() || base.has_unneeded_uploads(&*base.root().await?).await)
    }

    /// Whether the name has uploads, though it holds no database from the horizon on.
    pub async fn has_strays(&self) -> bool {
        self.lasts_until.is_none() && self.expiry.newest.has_strays().await
    }

    /// There is none unless we have published. It spares what forks have [pinned](crate::pin), and the snapshots that
    /// live images stand on. The caller confirms, and then deletes.
    pub async fn garbage(&self) -> Result<Garbage, PageError> {
        self.garbage_with(&[]).await
    }

    /// The same rule also judges these keys of members of [packs](crate::pack), which no listing shows.
    pub async fn garbage_with(&self, packed: &[String]) -> Result<Garbage, PageError> {
        let Some(base) = self.snapshot.as_ref().filter(|_| self.expiry.has_published) else {
            return Ok(Garbage::default());
        };
        let (Shelf { store, prefix, .. }, root) = (&*base.shelf, base.root().await?);
        let (mut uploads, mut manifests) =
            futures::join!(base.uploads_below_floor(&root), base.older_manifests());
        let mut listed = Set::from_iter(uploads.iter().chain(manifests.iter().map(|(_, key)| key)).cloned());
        for key in packed {
            match SnapshotName::under(prefix, key) {
                Some(name) => manifests.extend((name < base.name).then(|| (name, key.clone()))),
                None if order_of(prefix, key).is_some_and(|it| it < base.floor()) => {
                    uploads.push(key.clone())
                }
                None => {}
            }
        }
        let needed: Set<_> = owned_by(&root, prefix).collect();
        uploads.retain(|key| !needed.contains(key));
        if uploads.is_empty() && manifests.is_empty() {
            return Ok(Garbage::default());
        }
        // Only the pins say that nothing is pinned. A shard that shows no uploads may have them all in packs.
        let pinned = store.list_pins(prefix).await;

        let (mut spared, mut dead_pins) = (Set::default(), Vec::new());
        for snapshot in self.expiry.superseded.iter().filter_map(Weak::upgrade).collect::<Vec<_>>() {
            if let Some(pin) = &snapshot.held_by {
                spared.insert(pin.receipt(prefix));
            } else if snapshot.name < base.name {
                spared.extend(owned_by(&*snapshot.root().await?, prefix).chain([snapshot.key()]));
            }
        }
        for what in &pinned {
            let What::Manifest(name) = what else { continue };
            // One that is newer than the base need not descend from it, and may then need what the base does not.
            let is_at_stake = !uploads.is_empty() || manifests.iter().any(|(older, _)| older == name);
            if !is_at_stake {
                continue;
            }
            if let Some(root) = base.shelf.read_pinned(*name).await? {
                spared.extend(owned_by(&root, prefix).chain([name.key(prefix)]));
            } else if let Some(pins) = store.ownerless_pins(prefix, *what).await {
                // They spare nothing, so nobody would ever doubt them.
                dead_pins.extend(pins.into_iter().filter(|_| *name < base.name));
            } else {
                // It may have been lost, and its forks can be read without it.
                spared.extend(uploads.iter().filter(|key| may_need(*name, prefix, key)).cloned());
                // A pack may still hold it.
                spared.insert(name.key(prefix));
                // Another stays in its place, to show a later owner that there is something to expire.
                spared.extend(manifests.first().map(|(_, key)| key.clone()));
            }
        }
        let first_lane = manifest::lane_prefix(prefix, 0);
        let is_pinned = |key: &String| {
            manifest::upload_order(&first_lane, key)
                .is_some_and(|(epoch, number)| pinned.contains(&What::Receipt(epoch, number)))
        };
        spared.extend(uploads.iter().filter(|key| is_pinned(key)).cloned());
        // With only one manifest, a shard that lost its owner would never be opened to let go of its pin.
        if uploads.iter().any(|key| spared.contains(key) && pin_of_receipt(key).is_some()) {
            spared.extend(manifests.first().map(|(_, key)| key.clone()));
        }
        let candidates = uploads.into_iter().chain(manifests.into_iter().map(|(_, key)| key));
        let (kept, mut keys): (Vec<_>, _) = candidates.partition(|key| spared.contains(key));
        let packed = &Set::from_iter(packed.iter().cloned()) & &Set::from_iter(keys.iter().cloned());
        keys.retain(|key| listed.remove(key));
        keys.extend(dead_pins);
        let has_spared = !kept.is_empty();
        let spared_for =
            pinned.into_iter().filter(|_| has_spared).map(|it| Pinned::new(prefix, it)).collect();
        Ok(Garbage { keys, packed, has_spared, spared_for })
    }
}

/// The uploads that a snapshot keeps. A borrowed object gives a key that is not there.
fn owned_by<'a>(root: &'a Root, prefix: &'a str) -> impl Iterator<Item = String> + 'a {
    root.needs().map(|object| object.key(prefix)).chain(root.pin.iter().map(|pin| pin.receipt(prefix)))
}

fn order_of(prefix: &str, key: &str) -> Option<(u64, ObjectNumber)> {
    (0..LANES).find_map(|lane| manifest::upload_order(&manifest::lane_prefix(prefix, lane), key))
}

/// Whether a manifest that we cannot read may need this upload. Not a pin of the shard on itself, which would keep itself.
fn may_need(name: SnapshotName, prefix: &str, key: &str) -> bool {
    order_of(prefix, key).is_some_and(|(epoch, _)| epoch <= name.epoch)
        && !pin_of_receipt(key).is_some_and(|pin| pin.starts_with(&pin::folder(prefix)))
}

impl Past {
    /// Notes that the garbage of this base has been deleted.
    pub fn note_expiry(&mut self, base: &Base) {
        let expired = base.snapshot.as_ref().map_or(0, |base| base.era.retired_bytes);
        self.expired_bytes = self.expired_bytes.max(expired);
    }
}

impl PageStore {
    /// For a shard that holds no database, and so uses only its first lane.
    pub async fn has_uploads(&self, prefix: &str) -> bool {
        let lane = manifest::lane_prefix(prefix, 0);
        self.background().first(&lane, |key| manifest::upload_order(&lane, key).is_some()).await.is_some()
    }

    /// Whether a shard whose only manifest is this one needs an owner, to purge it or to delete an upload that came late.
    /// Caches nothing.
    pub async fn needs_cleaning(self: &Arc<Self>, prefix: &str, only: &Listed) -> Result<bool, PageError> {
        let head =
            self.read_head(&Address::of(&only.key), manifest::guess_head(only.size), Urgency::Bulk).await?;
        let (manifest, shelf) = (Manifest::decode(&only.key, &head)?, self.shelf(prefix, Default::default()));
        let snapshot = Snapshot::new(&shelf, &manifest, (head.len() as u32, None), Generation::next());
        Ok(manifest.root.purge_owed.is_some()
            || snapshot.has_unneeded_uploads(&manifest.root).await
            || snapshot.has_strays().await)
    }
}

impl Snapshot {
    fn floor(&self) -> (u64, ObjectNumber) {
        (self.name.epoch, self.era.floor)
    }

    async fn has_strays(&self) -> bool {
        self.page_count == 0 && self.shelf.store.has_uploads(&self.shelf.prefix).await
    }

    async fn has_unneeded_uploads(&self, root: &Root) -> bool {
        let needed: Set<_> = owned_by(root, &self.shelf.prefix).collect();
        self.uploads_below_floor(root).await.iter().any(|key| !needed.contains(key))
    }

    async fn older_manifests(&self) -> Vec<(SnapshotName, String)> {
        let Shelf { store, prefix, .. } = &*self.shelf;
        let listing = store.background().list(&manifest::folder(prefix), Some(&self.key())).await;
        listing
            .into_iter()
            .filter_map(|listed| Some((SnapshotName::under(prefix, &listed.key)?, listed.key)))
            .collect()
    }

    async fn uploads_below_floor(&self, root: &Root) -> Vec<String> {
        // A dropped database must leave nothing, not even what a deposed owner uploaded as it grew.
        let lanes = if root.wide || self.page_count == 0 { LANES } else { 1 };
        let mut folders: Vec<_> =
            (0..lanes).map(|lane| manifest::lane_prefix(&self.shelf.prefix, lane)).collect();
        folders.sort_unstable();
        folders.dedup();
        join_all(folders.iter().map(|folder| self.list_below_floor(folder))).await.concat()
    }

    async fn list_below_floor(&self, folder: &str) -> Vec<String> {
        let (bucket, floor) = (self.shelf.store.background(), self.floor());
        let (mut below, mut after) = (Vec::new(), None::<String>);
        loop {
            let page = bucket.list_page(folder, after.as_deref(), LISTED_AT_ONCE).await;
            after = page.get(LISTED_AT_ONCE - 1).map(|last| last.key.clone());
            for Listed { key, .. } in page {
                match manifest::upload_order(folder, &key) {
                    Some(order) if order < floor => below.push(key),
                    Some(_) => return below,
                    None => {}
                }
            }
            if after.is_none() {
                return below;
            }
        }
    }
}

impl Shelf {
    /// Caches nothing, because a manifest that is not in our chain may give our objects' numbers to others.
    /// `None` if it is gone, as when the pin came too late.
    pub(crate) async fn read_pinned(&self, name: SnapshotName) -> Result<Option<Arc<Root>>, PageError> {
        let key = name.key(&self.prefix);
        match self.store.read_head(&Address::of(&key), manifest::guess_head(u64::MAX), Urgency::Bulk).await {
            Err(PageError::Missing(_)) => Ok(None),
            head => Ok(Some(Manifest::decode(&key, &head?)?.root)),
        }
    }
}
