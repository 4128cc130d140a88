//! A store that reads a real bucket and keeps its own writes in memory.
//!
//! Recovery writes: it seals logs and terms, and publishes floors. Over this store a tool can
//! run the very code that a successor would, with read-only credentials, and fence nobody.

use std::{ops::Range, sync::Arc};

use bucket::{Listed, Reply, Store};
use bytes::Bytes;
use host::Host;

use crate::{Latency, MemoryStore};

#[derive(Clone)]
pub struct Rehearsal {
    real: Arc<dyn Store>,
    written: MemoryStore,
}

impl Rehearsal {
    pub fn new(host: &Host, real: Arc<dyn Store>) -> Self {
        Self { real, written: MemoryStore::new(host.clone(), Latency::NONE) }
    }
}

impl Store for Rehearsal {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let is_ours = self.written.objects().contains_key(key);
        if is_ours { self.written.get(key, range) } else { self.real.get(key, range) }
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.written.put(key, body)
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        let (found, create) = (self.real.get(key, None), self.written.create(key, body));
        Box::pin(async move { Ok(found.await?.is_none() && create.await?) })
    }

    /// The real bucket's objects stay, as they do whenever a collector dies early.
    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.written.delete(keys)
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let (real, written) = (self.real.list(prefix, after, limit), self.written.list(prefix, after, limit));
        Box::pin(async move {
            let mut listed = [written.await?, real.await?].concat();
            listed.sort_by(|one, other| one.key.cmp(&other.key));
            listed.dedup_by(|one, other| one.key == other.key);
            listed.truncate(limit);
            Ok(listed)
        })
    }
}
