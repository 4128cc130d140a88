//! Passing what one node has of a shard in memory to the node that is to serve it next.
//!
//! Only page numbers travel. The next owner reads the pages from the bucket, so a wrong list costs only time.
//! Hundreds of shards may come at once, so what is on its way takes from the node's one allowance for reading ahead.

use std::collections::VecDeque;

use host::{POLL_EVERY, Set};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{
    Image, PageError, PageStore, btree, image::Generation, page::PageNumber, snapshot::Cursor, store::Urgency,
};

/// A larger working set is fetched even on a full link.
const SMALL_SET_PAGES: usize = 1024;
/// A tree that is far larger than memory has this many pages looked for, for each that may be listed.
const LOOKS_FOR_EACH: usize = 16;
/// Where fewer than one in so many of a page's leaves are in memory, they were read at random, and are unlikely to be read again.
const SPARSE: usize = 4;
/// Some may be a few busy rows, so this many are listed all the same, last. Each takes a request.
const MOST_SPARSE_PAGES: usize = 512;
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
            let (mut sparse, mut looks) = (Vec::new(), most * LOOKS_FOR_EACH);
            // Siblings, with whether they are of the schema's tree, whose leaves name the other roots.
            let mut queue = VecDeque::from([(vec![1], true)]);
            while let Some((siblings, is_schema)) = queue.pop_front().filter(|_| found.len() < most) {
                let (mut stored, mut in_memory) = (Vec::new(), 0);
                for &number in &siblings {
                    let (page, is_stored) = match image.0.own(number) {
                        Some(own) => (own.clone(), false),
                        None => {
                            let Some((page, is_inline)) = base.peek(number, &mut cursor) else { continue };
                            (page, !is_inline)
                        }
                    };
                    in_memory += 1;
                    let roots = if is_schema { btree::roots(number, &page) } else { Vec::new() };
                    let is_parent = btree::is_interior(number, &page);
                    match is_stored {
                        true if is_parent => found.push(number),
                        true => stored.push(number),
                        false => {}
                    }
                    if (is_parent || !roots.is_empty()) && parents.insert(number) {
                        for (mut below, is_schema) in
                            [(btree::children(number, &page), is_schema), (roots, false)]
                        {
                            // Rows are appended at the right edge.
                            below.reverse();
                            below.truncate(looks);
                            below.retain(|it| (1..=image.page_count()).contains(it));
                            looks -= below.len();
                            queue.push_back((below, is_schema));
                        }
                    }
                }
                if in_memory * SPARSE >= siblings.len() { &mut found } else { &mut sparse }.extend(stored);
            }
            found.extend(sparse.into_iter().take(MOST_SPARSE_PAGES));
            found.truncate(most);
            found
        };
        store.compute(most.min(self.page_count() as usize) * 64, walk).await
    }

    /// The pages that its next snapshot will give a new place. On a busy shard, those are the ones in use.
    pub fn changed_pages(&self) -> Vec<PageNumber> {
        self.0.changed_since(Generation::default()).iter().map(|(number, _)| *number).collect()
    }

    /// Brings another node's [working set](Self::working_set) into memory. Unless the shard `is_stopped` meanwhile, it waits for
    /// those before it. A small one is left out if transactions are queueing for the link. A large one would then only add to them.
    pub async fn fetch_working_set(
        &self,
        mut numbers: Vec<PageNumber>,
        is_stopped: bool,
    ) -> Result<(), PageError> {
        let Some(base) = &self.0.base else { return Ok(()) };
        let store = &base.shelf.store;
        numbers.retain(|&number| self.is_stored(number));
        numbers.truncate((store.pages_in_memory_at_most() / CACHE_SHARE) as usize);
        let may_be_cold = !is_stopped && numbers.len() <= SMALL_SET_PAGES;
        let at_once = PAGES_AT_ONCE.min(store.most_read_ahead.div_ceil(8));
        let (mut loads, urgency) = (Vec::new(), if is_stopped { Urgency::Opening } else { Urgency::Bulk });
        for numbers in numbers.chunks(at_once) {
            let mut numbers = numbers.to_vec();
            numbers.sort_unstable();
            numbers.dedup();
            let runs = base.runs_for(&numbers).await?;
            let _turn = if is_stopped { None } else { Some(store.warming.lock().await) };
            for run in runs {
                if may_be_cold && store.is_rationed() {
                    return Ok(());
                }
                let room = store.await_read_ahead(run.weight(), is_stopped).await;
                // A read goes on if we give up, so its room must be held until it has ended.
                let (base, (done, loaded)) = (base.clone(), oneshot::channel());
                store.host.spawn(async move {
                    let _ = done.send(base.load_run(run, urgency).await.map(drop));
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
    /// Half is left for scans and for shards that are stopped. Scans never wait for theirs, so a place in the semaphore's own
    /// queue would leave them none.
    async fn await_read_ahead(&self, pages: usize, is_stopped: bool) -> OwnedSemaphorePermit {
        let (pages, left) =
            (pages.min(self.most_read_ahead / 4), if is_stopped { 0 } else { self.most_read_ahead / 2 });
        loop {
            if self.read_ahead.available_permits() >= pages + left
                && let Ok(room) = self.read_ahead.clone().try_acquire_many_owned(pages as u32)
            {
                return room;
            }
            self.host.sleep(POLL_EVERY).await;
        }
    }
}
