//! Reading objects before they are needed.
//!
//! What a handle from [`Bucket::reading_ahead`] reads is kept, and answers the next read of the same bytes through any
//! other handle. That answer may be seconds old, so it is only for objects that never change, and for readers who could
//! as well have been paused after a read of their own. That an object is absent is never kept.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use host::Map;
use parking_lot::Mutex;

use crate::Bucket;

type Wanted = (String, Option<Range<u64>>);

pub(crate) struct Kept {
    reads: Map<Wanted, Bytes>,
    room: usize,
}

/// What has been read lasts for as long as any handle that reads ahead.
#[derive(Clone, Default)]
pub(crate) struct Ahead {
    of_all: Arc<Mutex<Weak<Mutex<Kept>>>>,
    ours: Option<Arc<Mutex<Kept>>>,
}

impl Bucket {
    /// All such handles together keep no more than the `room` of the first, in bytes.
    pub fn reading_ahead(&self, room: usize) -> Self {
        let mut of_all = self.ahead.of_all.lock();
        let kept = of_all.upgrade().unwrap_or_else(|| Arc::new(Kept { reads: Map::default(), room }.into()));
        *of_all = Arc::downgrade(&kept);
        let mut handle = self.clone();
        handle.ahead.ours = Some(kept);
        handle
    }
}

impl Ahead {
    pub async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        from_bucket: impl Future<Output = Option<Bytes>>,
    ) -> Option<Bytes> {
        let others = self.of_all.lock().upgrade().filter(|_| self.ours.is_none());
        if let Some(found) = others.and_then(|kept| kept.lock().reads.remove(&(key.into(), range.clone()))) {
            return Some(found);
        }
        let found = from_bucket.await?;
        if let Some(mut kept) = self.ours.as_ref().map(|kept| kept.lock())
            && let Some(room) = kept.room.checked_sub(found.len())
        {
            // A small body may be a slice of a connection's large buffer.
            kept.reads.insert((key.into(), range), Bytes::copy_from_slice(&found));
            kept.room = room;
        }
        Some(found)
    }
}
