//! Shards whose snapshots we have opened before they are ours.
//!
//! A [giver](super::handover) announces a shard while it still serves it, so that we fetch the pages that it has in memory.
//! It does so again with its last snapshot, which we then read while it stores our lease. An [heir](super::heir) reads ahead
//! unasked. Either only saves time: a rebuild uses a head start only if its record names that very snapshot.

use std::sync::Arc;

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

    /// Returns whether it has all that was asked for. Damage is for the transaction that needs the page to report.
    pub async fn expect(self: &Arc<Self>, Arriving { shard, epoch, record, rates, pages }: Arriving) -> bool {
        let fetch = async {
            let slot = self.slot(&shard);
            let mut expected = slot.lock().await;
            expected.rates = Some(rates);
            // Otherwise the rebuild may well begin from a later one.
            (record.logs.is_empty() && !record.is_former).then_some(())?;
            if !expected.head_start.as_ref().is_some_and(|it| it.is_for(&record, epoch)) {
                let earlier = expected.head_start.as_ref().map(|it| &it.state().0);
                let opened =
                    Snapshotted(&self.pages).open_after(earlier, &shard, &record, epoch).await.ok()?;
                expected.head_start = Some(HeadStart::new(&record, epoch, opened));
            }
            let image = expected.head_start.as_ref()?.state().1.clone();
            drop(expected);
            image.fetch_working_set(pages).await.ok()
        };
        self.host.timeout(LONGEST_PAUSE, fetch).await.is_some()
    }
}
