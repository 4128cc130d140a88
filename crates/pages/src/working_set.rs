//! Passing what one node has of a shard in memory to the node that is to serve it next.
//!
//! Only page numbers travel. The next owner reads the pages from the bucket, so a wrong list costs only time.
//! Hundreds of shards may come at once, so what is on its way takes from the node's one allowance for reading ahead.

use std::collections::VecDeque;

use host::{POLL_EVERY, Set};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{Image, PageError, PageStore, btree, page::PageNumber, snapshot::Cursor, store::Urgency};

/// A tree that is far larger than memory has this many pages looked for, for each that may be listed.
const LOOKS_FOR_EACH: usize = 16;
/// About what one round of requests brings.
const PAGES_AT_ONCE: usize = 4096;
/// One shard may take this share of the cache.
const CACHE_SHARE: u64 = 8;

impl Image {
    /// Up to `most` pages that are in memory and would take a request of their own, the upper levels of the trees first.
    pub async fn working_set(&self, most: usize) -> Vec<PageNumber> {
        let Some(base) = self.0.base.clone() else { return Vec::new() };
        let (image, store) = (self.clone(), base.shelf.store.clone());
        let walk = move || {
            let (mut found, mut cursor, mut parents) = (Vec::new(), Cursor::default(), Set::default());
            // Each with whether it is of the schema's tree, whose leaves name the other roots.
            let (mut queue, mut looks) = (VecDeque::from([(1, true)]), most * LOOKS_FOR_EACH);
            while let Some((number, is_schema)) = queue.pop_front().filter(|_| found.len() < most) {
                let page = match image.0.own(number) {
                    Some(own) => own.clone(),
                    None => {
                        let Some((page, is_inline)) = base.peek(number, &mut cursor) else { continue };
                        found.extend((!is_inline).then_some(number));
                        page
                    }
                };
                let mut below =
                    Vec::from_iter(btree::children(number, &page).into_iter().map(|it| (it, is_schema)));
                if is_schema {
                    below.extend(btree::roots(number, &page).into_iter().map(|it| (it, false)));
                }
                if !below.is_empty() && parents.insert(number) {
                    // Rows are appended at the right edge.
                    let taken = below.len().min(looks);
                    queue.extend(
                        below
                            .into_iter()
                            .rev()
                            .take(taken)
                            .filter(|it| it.0 > 0 && it.0 <= image.page_count()),
                    );
                    looks -= taken;
                }
            }
            found
        };
        store.compute(most.min(self.page_count() as usize) * 64, walk).await
    }

    /// Brings another node's [working set](Self::working_set) into memory, unless transactions are queueing for the link.
    pub async fn fetch_working_set(&self, mut numbers: Vec<PageNumber>) -> Result<(), PageError> {
        let Some(base) = &self.0.base else { return Ok(()) };
        let store = &base.shelf.store;
        numbers.retain(|&number| self.is_stored(number));
        numbers.truncate((store.pages_in_memory_at_most() / CACHE_SHARE) as usize);
        let at_once = PAGES_AT_ONCE.min(store.most_read_ahead.div_ceil(8));
        let mut loads = Vec::new();
        for numbers in numbers.chunks(at_once).take_while(|_| !store.is_rationed()) {
            let mut numbers = numbers.to_vec();
            numbers.sort_unstable();
            numbers.dedup();
            let runs = base.runs_for(&numbers).await?;
            let _turn = store.warming.lock().await;
            for run in runs.into_iter().take_while(|_| !store.is_rationed()) {
                let room = store.await_read_ahead(run.weight()).await;
                // A read goes on if we give up, so its room must be held until it has ended.
                let (base, (done, loaded)) = (base.clone(), oneshot::channel());
                store.host.spawn(async move {
                    let _ = done.send(base.load_run(run, Urgency::Bulk).await.map(drop));
                    drop(room);
                });
                loads.push(loaded);
            }
        }
        for loaded in loads {
            loaded.await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }
}

impl PageStore {
    /// Half is left for scans. They never wait for theirs, so a place in the semaphore's own queue would leave them none.
    async fn await_read_ahead(&self, pages: usize) -> OwnedSemaphorePermit {
        let pages = pages.min(self.most_read_ahead / 4);
        loop {
            if self.read_ahead.available_permits() >= pages + self.most_read_ahead / 2
                && let Ok(room) = self.read_ahead.clone().try_acquire_many_owned(pages as u32)
            {
                return room;
            }
            self.host.sleep(POLL_EVERY).await;
        }
    }
}
