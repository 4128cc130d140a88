//! Shards whose snapshots we have opened before they are ours.
//!
//! A [giver](super::handover) announces a shard while it still serves it, so that we fetch the pages that it has in memory.
//! It does so again with its last snapshot, which we then read, with the pages that it changed, while it stores our lease. An [heir](super::heir) reads ahead
//! unasked. Either only saves time: a rebuild uses a head start only if its record names that very snapshot.

use std::{pin::pin, sync::Arc, time::Duration};

use host::{Host, Instant, Map};
use pages::{Archive, Image, PageStore};
use parking_lot::Mutex;
use protocol::{HeadStart, ShardId};

use super::{handover::LONGEST_PAUSE, storage::Snapshotted};
use crate::{
    rpc::arrival::{Arriving, Rates},
    shared::Context,
    times::LATELY,
};

/// Two round trips: one for an index, and one for the pages.
const PATIENCE_FOR_LAST_PAGES: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Expected {
    pub head_start: Option<HeadStart<(Archive, Image)>>,
    pub rates: Option<Rates>,
}

/// It is locked while its snapshot is being opened.
type Slot = Arc<tokio::sync::Mutex<Expected>>;

pub struct HeadStarts {
    host: Host,
    pages: Arc<PageStore>,
    /// Each with when we last heard of it.
    slots: Mutex<Map<ShardId, (Slot, Instant)>>,
}

impl HeadStarts {
    pub fn new(cx: &Context) -> Arc<Self> {
        Arc::new(Self { host: cx.host.clone(), pages: cx.shared.pages.clone(), slots: Mutex::default() })
    }

    /// It is dropped if its shard does not come.
    fn slot(self: &Arc<Self>, shard: &ShardId) -> Slot {
        let (this, id, now) = (self.clone(), shard.clone(), self.host.now());
        self.host.duty(async move {
            this.host.sleep(LATELY).await;
            let mut slots = this.slots.lock();
            if slots.get(&id).is_some_and(|&(_, heard_at)| heard_at == now) {
                slots.remove(&id);
            }
        });
        let mut slots = self.slots.lock();
        let (slot, heard_at) = slots.entry(shard.clone()).or_default();
        *heard_at = now;
        slot.clone()
    }

    pub async fn keep(self: &Arc<Self>, shard: &ShardId, head_start: HeadStart<(Archive, Image)>) {
        self.slot(shard).lock().await.head_start = Some(head_start);
    }

    /// Waits for a snapshot that is being opened.
    pub async fn take(&self, shard: &ShardId) -> Expected {
        let Some((slot, _)) = self.slots.lock().remove(shard) else { return Expected::default() };
        std::mem::take(&mut *slot.lock().await)
    }

    /// Returns false if it ran out of time. Damage is for the transaction that needs the page to report.
    pub async fn expect(self: &Arc<Self>, arriving: Arriving) -> bool {
        let fetch = async {
            let image = self.open(&mut *self.slot(&arriving.shard).lock().await, &arriving).await?;
            image.fetch_working_set(arriving.pages, false).await.ok()
        };
        self.host.timeout(LONGEST_PAUSE, fetch).await.is_some()
    }

    /// The shard is opened only once it has these pages. They come in a few requests, where each write would miss several.
    pub async fn expect_now(self: &Arc<Self>, arriving: Arriving) {
        let fetch = async {
            let slot = self.slot(&arriving.shard);
            let mut expected = slot.lock().await;
            let image = self.open(&mut expected, &arriving).await?;
            let mut fetch = pin!(image.fetch_working_set(arriving.pages, true));
            if self.host.timeout(PATIENCE_FOR_LAST_PAGES, &mut fetch).await.is_none() {
                drop(expected);
                fetch.await.ok()?;
            }
            Some(())
        };
        self.host.timeout(LONGEST_PAUSE, fetch).await;
    }

    async fn open(&self, expected: &mut Expected, arriving: &Arriving) -> Option<Image> {
        let Arriving { shard, epoch, record, rates, .. } = arriving;
        expected.rates = Some(*rates);
        // Otherwise the rebuild may well begin from a later one.
        if !record.logs.is_empty() || record.is_former {
            return None;
        }
        if !expected.head_start.as_ref().is_some_and(|it| it.is_for(record, *epoch)) {
            let earlier = expected.head_start.as_ref().map(|it| &it.state().0);
            let opened = Snapshotted(&self.pages).open_after(earlier, shard, record, *epoch).await.ok()?;
            expected.head_start = Some(HeadStart::new(record, *epoch, opened));
        }
        Some(expected.head_start.as_ref()?.state().1.clone())
    }
}
