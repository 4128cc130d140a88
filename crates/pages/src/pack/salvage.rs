//! Dissolving a pack whose table is damaged.
//!
//! Whoever names a member also says where it lies. So a shard's manifests show all that it can still read from the pack: those
//! from the horizon on, those that are pinned, and those that images in memory stand on. The rest is garbage.

use std::{collections::BTreeMap, sync::Arc};

use super::{Member, PackName};
use crate::{
    Expiry, Head, PageError, PageStore, Stamp,
    manifest::{Manifest, Root},
    pin::What,
    store::Urgency,
};

/// One shard's members of some packs, by key.
struct Found<'a> {
    packs: &'a [PackName],
    prefix: &'a str,
    members: BTreeMap<String, Member>,
}

impl Found<'_> {
    fn add_objects(&mut self, root: &Root) {
        for object in root.needs().filter(|it| root.lenders.of(it.number).is_none()) {
            if let Some(spot) = object.spot.filter(|it| self.packs.contains(&it.pack)) {
                let key = object.key(self.prefix);
                self.members.insert(key.clone(), spot.member(key, object.bytes.into()));
            }
        }
    }

    /// `None` if it lies elsewhere.
    fn add_manifest(&mut self, head: Head, tail_bytes: u64) -> Option<&Member> {
        let (spot, key) = (head.spot.filter(|it| self.packs.contains(&it.pack))?, head.name.key(self.prefix));
        let member = spot.member(key.clone(), tail_bytes.saturating_add(head.bytes.into()));
        Some(self.members.entry(key).or_insert(member))
    }
}

impl PageStore {
    /// All that the shard under `prefix` may still need from these `packs`. If it is open, its archive says what is `in_use`.
    /// It fails if that cannot be told for an object outside the packs, which may yet be mended.
    pub async fn salvage(
        self: &Arc<Self>,
        packs: &[PackName],
        prefix: &str,
        newest: Option<Head>,
        in_use: Option<Expiry>,
        horizon: Stamp,
    ) -> Result<Vec<Member>, PageError> {
        let mut found = Found { packs, prefix, members: BTreeMap::new() };
        // Before the pins are listed, since a lender keeps its image until its copy's pin is stored.
        for snapshot in in_use.map(Expiry::into_snapshots).unwrap_or_default() {
            if !snapshot.is_borrowed() {
                let head = Head { name: snapshot.name, bytes: snapshot.bytes, spot: snapshot.spot };
                found.add_manifest(head, snapshot.era.tail_bytes);
                match snapshot.root().await {
                    Ok(root) => found.add_objects(&root),
                    Err(_) => drop(self.search_manifest(head, &mut found).await?),
                }
            }
        }
        let mut next = newest;
        while let Some(head) = next {
            let manifest = self.search_manifest(head, &mut found).await?.filter(|it| it.era.stamp > horizon);
            let previous = manifest.and_then(|it| it.root.ancestors.last().copied());
            next = previous.map(|link| Head { name: link.name, bytes: link.head_bytes, spot: link.spot });
        }
        let shelf = self.shelf(prefix, Default::default());
        for what in self.list_pins(prefix).await {
            let What::Manifest(name) = what else { continue };
            match shelf.read_pinned(name).await? {
                Some(root) => found.add_objects(&root),
                None if self.ownerless_pins(prefix, what).await.is_none() => {
                    return Err(PageError::Missing(name.key(prefix)));
                }
                None => {}
            }
        }
        Ok(found.members.into_values().collect())
    }

    /// `None` if the damage to the packs has struck this manifest too. Whoever mends that brings back its objects as well.
    async fn search_manifest(
        &self,
        head: Head,
        found: &mut Found<'_>,
    ) -> Result<Option<Manifest>, PageError> {
        let address = head.address(found.prefix);
        let read = || self.read_head(&address, head.bytes.into(), Urgency::Bulk);
        let bytes = read().await?;
        match Manifest::decode(&address.key, &bytes) {
            Ok(manifest) => {
                found.add_manifest(head, manifest.era.tail_bytes);
                found.add_objects(&manifest.root);
                Ok(Some(manifest))
            }
            Err(_) if read().await? == bytes && found.add_manifest(head, 0).is_some() => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
