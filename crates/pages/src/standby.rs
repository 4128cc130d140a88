//! Keeping another node's shard on our disk, so that we would serve it warm.
//!
//! The disk is keyed by objects' nonces, so whoever opens the shard here later finds them. Nothing depends on any of this.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use host::Set;

use crate::{
    Head, PageStore,
    image::Generation,
    manifest::{self, Manifest, Object, Root},
    snapshot::{Contents, Snapshot},
    store::{Request, Urgency},
};

/// A shard is taken on only if it fits in so many tenths of the disk, together with all that we fetch ahead already.
const TENTHS_OF_THE_DISK: u64 = 8;
const SECTIONS_AT_ONCE: usize = 8;

/// Its objects are fetched ahead for as long as this is kept.
pub struct Standby {
    snapshot: Arc<Snapshot>,
    root: Arc<Root>,
}

impl PageStore {
    /// Goes on from the `earlier` snapshot of the same shard. `None` if this one cannot be read, or the disk has no room.
    /// No shard is taken on while our own are cold.
    pub async fn stand_by(
        self: &Arc<Self>,
        prefix: &str,
        head: Head,
        earlier: Option<Standby>,
    ) -> Option<Standby> {
        (earlier.is_some() || !self.prefetcher.is_cold(self.host.now())).then_some(())?;
        let (address, room) = (head.address(prefix), self.disk_capacity()? / 10 * TENTHS_OF_THE_DISK);
        let bytes = self.read_head(&address, head.bytes.into(), Urgency::Ahead).await.ok()?;
        let mut manifest =
            self.compute(bytes.len(), move || Manifest::decode(&address.key, &bytes)).await.ok()?;
        let (contents, root) = (Contents::take(&mut manifest), manifest.root.clone());
        if let Some(Standby { snapshot, root: before }) = earlier {
            let needed = Set::from_iter(root.needs().map(|object| object.nonce));
            let retired = before.needs().filter(|object| !needed.contains(&object.nonce));
            retired.for_each(|object| self.forget_on_disk(object.nonce, object.bytes));
            self.forget_on_disk(manifest::disk_name(&snapshot.key(), snapshot.bytes.into()), snapshot.bytes);
        }
        let bytes: u64 = root.needs().map(|object| u64::from(object.bytes)).sum();
        if self.prefetcher.reserved_bytes() + bytes > room {
            return None;
        }
        let shelf = self.shelf(prefix, root.lenders.clone());
        shelf.is_standby.store(true, Relaxed);
        let snapshot = Snapshot::new(&shelf, &manifest, (head.bytes, head.spot), Generation::next());
        snapshot.cache(&contents);
        *shelf.newest.lock() = Arc::downgrade(&snapshot);
        self.prefetcher.enqueue(&shelf);

        // Whoever reads one of these from the disk checks it.
        let fetch = async |section: Object| {
            let (address, range) = (shelf.address_of(&section), 0..section.bytes.into());
            let request = Request { address, nonce: section.nonce, range, urgency: Urgency::Ahead };
            let _ = self.read(request, |_: &str, _: &Bytes| Ok(())).await;
        };
        let lacking =
            Vec::from_iter(root.sections.values().copied().filter(|it| !self.retain_on_disk(it, 0)));
        stream::iter(lacking).for_each_concurrent(SECTIONS_AT_ONCE, fetch).await;
        Some(Standby { snapshot, root })
    }
}
