//! Keeping shards on our disk that we do not have open, so that we would serve them warm: another node's, and our idle ones.
//!
//! The disk is keyed by objects' nonces, so whoever opens the shard here later finds them. Nothing depends on any of this.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use host::{Set, TICK};

use crate::{
    Head, PageStore,
    frame::FRAME_BYTES,
    image::Generation,
    manifest::{self, Manifest, Object, Root},
    snapshot::{Contents, Snapshot},
    store::{Checked, Request, Urgency},
};

/// A shard is taken on only if it fits in so many tenths of the disk, together with all that we fetch ahead already.
const TENTHS_OF_THE_DISK: u64 = 8;
/// Idle shards get only room that is free. Their pages leave a tenth of that limit to the manifests and indexes of the rest.
const TENTHS_FOR_IDLE_PAGES: u64 = 7;
const READS_AT_ONCE: usize = 8;

/// Its objects are fetched ahead for as long as this is kept.
pub struct Standby {
    snapshot: Arc<Snapshot>,
    root: Arc<Root>,
    checked: Checked,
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
        let room = self.tenths_of_the_disk(TENTHS_OF_THE_DISK)?;
        let standby = Standby::read(self, prefix, head).await?;
        if let Some(Standby { snapshot, root: before, .. }) = earlier {
            let needed = Set::from_iter(standby.root.needs().map(|object| object.nonce));
            let retired = before.needs().filter(|object| !needed.contains(&object.nonce));
            retired.for_each(|object| self.forget_on_disk(object.nonce, object.bytes));
            self.forget_on_disk(manifest::disk_name(&snapshot.key(), snapshot.bytes.into()), snapshot.bytes);
        }
        if self.prefetcher.reserved_bytes() + standby.bytes() > room {
            return None;
        }
        self.prefetcher.enqueue(&standby.snapshot.shelf);
        standby.fetch_sections().await;
        Some(standby)
    }

    /// Whether no transactions have lately been waiting for the bucket's pages, or queueing for its link.
    pub fn is_quiet(&self) -> bool {
        !self.prefetcher.is_cold(self.host.now())
            && !self.is_rationed()
            && !self.bucket.are_takeovers_queueing()
    }

    /// Whether the open shards have all that they are going to get, and have left room on the disk.
    pub fn has_room_for_idle(&self) -> bool {
        let room = self.tenths_of_the_disk(TENTHS_OF_THE_DISK);
        self.is_quiet() && self.prefetcher.is_idle() && room.is_some_and(|it| self.stats().disk_bytes < it)
    }

    /// Fetches the manifests and indexes of shards that are not open, and the pages of those that fit, earliest first. Each
    /// is given by its prefix and by the snapshot that its record names. The result is `None` for one that cannot be read.
    pub async fn fetch_idle(self: &Arc<Self>, shards: Vec<(String, Head)>) -> Vec<Option<Checked>> {
        let read = |(prefix, head): (String, Head)| async move {
            let standby = Standby::read(self, &prefix, head).await?;
            standby.fetch_sections().await;
            Some(standby)
        };
        let read: Vec<_> = stream::iter(shards).map(read).buffered(READS_AT_ONCE).collect().await;
        let limit = self.tenths_of_the_disk(TENTHS_FOR_IDLE_PAGES).unwrap_or(0);
        let mut room = limit.saturating_sub(self.stats().disk_bytes);
        for standby in read.iter().flatten().filter(|it| !it.root.objects.is_empty()) {
            if let Some(left) = room.checked_sub(standby.bytes()) {
                room = left;
                self.prefetcher.enqueue(&standby.snapshot.shelf);
            }
        }
        while !self.prefetcher.is_idle() {
            self.host.sleep(TICK).await;
        }
        read.into_iter().map(|standby| Some(standby?.checked)).collect()
    }

    fn tenths_of_the_disk(&self, tenths: u64) -> Option<u64> {
        Some(self.disk_capacity()? / 10 * tenths)
    }
}

impl Standby {
    async fn read(store: &Arc<PageStore>, prefix: &str, head: Head) -> Option<Self> {
        let address = head.address(prefix);
        let bytes = store.read_head(&address, head.bytes.into(), Urgency::Ahead).await.ok()?;
        let checked = Checked::new(store, &address.key, &bytes)?;
        let mut manifest =
            store.compute(bytes.len(), move || Manifest::decode(&address.key, &bytes)).await.ok()?;
        let (contents, root) = (Contents::take(&mut manifest), manifest.root.clone());
        let shelf = store.shelf(prefix, root.lenders.clone());
        shelf.is_standby.store(true, Relaxed);
        let snapshot = Snapshot::new(&shelf, &manifest, (head.bytes, head.spot), Generation::next());
        snapshot.cache(&contents);
        *shelf.newest.lock() = Arc::downgrade(&snapshot);
        Some(Self { snapshot, root, checked })
    }

    /// What its objects take on the disk.
    fn bytes(&self) -> u64 {
        self.root.needs().map(|it| (it.bytes as usize).next_multiple_of(FRAME_BYTES) as u64).sum()
    }

    /// Whoever reads one of these from the disk checks it.
    async fn fetch_sections(&self) {
        let shelf = &self.snapshot.shelf;
        let fetch = async |section: Object| {
            let (address, range) = (shelf.address_of(&section), 0..section.bytes.into());
            let request = Request { address, nonce: section.nonce, range, urgency: Urgency::Ahead };
            let _ = shelf.store.read(request, |_: &str, _: &Bytes| Ok(())).await;
        };
        let sections = self.root.sections.values().copied();
        let lacking = Vec::from_iter(sections.filter(|it| !shelf.store.retain_on_disk(it, 0)));
        stream::iter(lacking).for_each_concurrent(READS_AT_ONCE, fetch).await;
    }
}
