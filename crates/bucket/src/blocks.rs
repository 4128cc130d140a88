//! Reading many small parts of one object, while the bucket allows only so many requests a second.
//!
//! After a restart, each database reads a few kilobytes from each of several segments. On a bucket of one partition,
//! those requests alone would take over half a minute. So whole blocks are then fetched, and kept for a while.
//! If it is connections that are scarce, the link has little to spare either, and the blocks are small.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Bucket, LONGEST_WAIT};

struct Grid {
    step: u64,
    /// Blocks overlap by this much, so that a smaller part lies within one.
    overlap: u64,
    /// A larger part is worth a request of its own.
    largest_part: u64,
}

const LARGE: Grid = Grid { step: 128 << 10, overlap: 16 << 10, largest_part: u64::MAX };
const SMALL: Grid = Grid { step: 8 << 10, overlap: 2 << 10, largest_part: 2 << 10 };
const MOST_BYTES: u64 = 54 << 20;

type Block = Arc<OnceCell<Option<Bytes>>>;

#[derive(Default)]
pub(crate) struct Kept {
    /// By key, start and end.
    blocks: BTreeMap<(String, u64, u64), Block>,
    bytes: u64,
}

pub(crate) type Blocks = Arc<Mutex<Kept>>;

impl Bucket {
    /// Like [`Bucket::get_range`], for an object that never changes, and whose other parts will be wanted too.
    pub async fn get_part(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        if let Some((block, Range { start, end })) = self
            .block(key, &range, LARGE, self.are_requests_scarce())
            .or_else(|| self.block(key, &range, SMALL, self.do_takeovers_lack_connections()))
            && let Some(bytes) = Box::pin(block.get_or_init(|| self.get_range(key, start..end))).await
            && let Some(part) = bytes.get((range.start - start) as usize..(range.end - start) as usize)
        {
            return Some(Bytes::copy_from_slice(part));
        }
        self.get_range(key, range).await
    }

    fn block(
        &self,
        key: &str,
        part: &Range<u64>,
        grid: Grid,
        is_worthwhile: bool,
    ) -> Option<(Block, Range<u64>)> {
        let start = part.start - part.start % grid.step;
        let end = start.saturating_add(grid.step + grid.overlap);
        ((part.start..=end).contains(&part.end) && part.end - part.start <= grid.largest_part)
            .then_some(())?;
        let (name, mut kept) = ((key.to_owned(), start, end), self.blocks.lock());
        if is_worthwhile && kept.bytes < MOST_BYTES && !kept.blocks.contains_key(&name) {
            kept.blocks.insert(name.clone(), Block::default());
            kept.bytes += end - start;
            let (host, kept, name) = (self.host.clone(), self.blocks.clone(), name.clone());
            self.host.spawn(async move {
                host.sleep(4 * LONGEST_WAIT).await;
                let mut kept = kept.lock();
                kept.blocks.remove(&name);
                kept.bytes -= end - start;
            });
        }
        Some((kept.blocks.get(&name)?.clone(), start..end))
    }
}
