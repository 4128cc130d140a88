//! Bounds the transactions that one merchant has under way through a node.
//!
//! A brief transaction is charged to nobody, and admission holds it back only once the node is behind. By then everyone
//! waits: each write to the bucket ends thousands of them at once. So a merchant's further connections queue here,
//! where they cost the others nothing.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Map;

/// At a tenth of a second each, they take about a quarter of the thread.
const FOR_EACH_THREAD: usize = 128;
const LEAST: usize = 256;

type Permits = Mutex<Map<Arc<str>, Arc<Semaphore>>>;

pub struct UnderWay {
    most: usize,
    /// Only those who have a transaction under way, or waiting.
    by_merchant: Arc<Permits>,
}

/// Counts one transaction, until it is dropped.
pub struct Counted {
    all: Arc<Permits>,
    merchant: Arc<str>,
    permit: Option<OwnedSemaphorePermit>,
}

impl UnderWay {
    pub fn new(threads: usize) -> Self {
        Self { most: LEAST.max(FOR_EACH_THREAD * threads), by_merchant: Arc::default() }
    }

    /// Waits for the merchant's earlier transactions, in order of arrival.
    pub async fn begin(&self, merchant: &Arc<str>) -> Counted {
        let mut counted = Counted { all: self.by_merchant.clone(), merchant: merchant.clone(), permit: None };
        let new = || Arc::new(Semaphore::new(self.most));
        let permits = self.by_merchant.lock().entry(merchant.clone()).or_insert_with(new).clone();
        counted.permit = permits.acquire_owned().await.ok();
        counted
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.permit = None;
        let mut by_merchant = self.all.lock();
        if by_merchant.get(&self.merchant).is_some_and(|permits| Arc::strong_count(permits) == 1) {
            by_merchant.remove(&self.merchant);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_queues_only_behind_itself_and_leaves_nothing() {
        let (under_way, flood) = (UnderWay::new(1), Arc::from("flood"));
        let mut counted = Vec::from_iter(std::iter::from_fn(|| under_way.begin(&flood).now_or_never()));
        assert_eq!(counted.len(), LEAST);
        assert!(under_way.begin(&"other".into()).now_or_never().is_some());
        counted.pop();
        assert!(under_way.begin(&flood).now_or_never().is_some());
        counted.clear();
        assert!(under_way.by_merchant.lock().is_empty());
    }
}
