//! Reading many small parts of one object, while the bucket allows only so many requests a second.
//!
//! After a restart, each database reads a few kilobytes from each of several segments. On a bucket of one partition,
//! those requests alone would take over half a minute. So whole blocks are then fetched, and kept for a while.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Bucket, LONGEST_WAIT};

const BLOCK_BYTES: u64 = 128 << 10;
/// Blocks overlap by this much, so that a smaller part lies within one.
const OVERLAP_BYTES: u64 = 16 << 10;
/// About 56 MB.
const MOST_BLOCKS: usize = 384;

type Block = Arc<OnceCell<Option<Bytes>>>;

/// By key and offset.
#[derive(Clone, Default)]
pub(crate) struct Blocks(Arc<Mutex<BTreeMap<(String, u64), Block>>>);

impl Bucket {
    /// Like [`Bucket::get_range`], for an object that never changes, and whose other parts will be wanted too.
    pub async fn get_part(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let start = range.start - range.start % BLOCK_BYTES;
        let end = start.saturating_add(BLOCK_BYTES + OVERLAP_BYTES);
        if (range.start..=end).contains(&range.end)
            && let Some(block) = self.block(key, start)
            && let Some(bytes) = Box::pin(block.get_or_init(|| self.get_range(key, start..end))).await
            && let Some(part) = bytes.get((range.start - start) as usize..(range.end - start) as usize)
        {
            return Some(Bytes::copy_from_slice(part));
        }
        self.get_range(key, range).await
    }

    fn block(&self, key: &str, start: u64) -> Option<Block> {
        let (name, is_worthwhile) = ((key.to_owned(), start), self.are_requests_scarce());
        let mut blocks = self.blocks.0.lock();
        if is_worthwhile && blocks.len() < MOST_BLOCKS && !blocks.contains_key(&name) {
            blocks.insert(name.clone(), Block::default());
            let (host, blocks, name) = (self.host.clone(), self.blocks.clone(), name.clone());
            self.host.spawn(async move {
                host.sleep(4 * LONGEST_WAIT).await;
                blocks.0.lock().remove(&name);
            });
        }
        blocks.get(&name).cloned()
    }
}
