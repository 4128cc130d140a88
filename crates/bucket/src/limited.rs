//! A store with a bound on the requests that are waited for, and so on all but its lingering connections.
//!
//! When a bucket slows down, requests and their copies pile up, and each opens a connection, until
//! ports or files run out. Here they wait their turn instead, and a copy that is no longer needed is
//! never sent. Reads and writes queue apart, so that a recovery's reads cannot hold up the log.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::{Listed, Reply, Store};

/// `S` must not start a request until its reply is polled.
pub struct Limited<S> {
    store: S,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
}

impl<S> Limited<S> {
    pub fn new(store: S, requests: usize) -> Self {
        let half = || Arc::new(Semaphore::new((requests / 2).clamp(1, Semaphore::MAX_PERMITS)));
        Self { store, reads: half(), writes: half() }
    }
}

fn in_turn<T: 'static>(turns: &Arc<Semaphore>, reply: Reply<T>) -> Reply<T> {
    let turns = turns.clone();
    Box::pin(async move {
        let _turn = turns.acquire().await;
        reply.await
    })
}

impl<S: Store> Store for Limited<S> {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        in_turn(&self.reads, self.store.get(key, range))
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        in_turn(&self.writes, self.store.put(key, body))
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        in_turn(&self.writes, self.store.create(key, body))
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        in_turn(&self.writes, self.store.delete(keys))
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        in_turn(&self.reads, self.store.list(prefix, after, limit))
    }
}
