//! A store that reads a real bucket and keeps its own writes in memory.
//!
//! Recovery writes: it seals logs and terms, and publishes floors. Over this store a tool can
//! run the very code that a successor would, with read-only credentials, and fence nobody.
//!
//! But such a seal stops no writer, and hides what that writes in its place. So a result counts only if the bucket
//! stood still. Every change that matters adds a key to a folder that recovery lists, and a folder's keys are deleted
//! only after a later one is stored. So if each listing is still the same at the end, all were true at one instant.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bucket::{Bookmark, Bucket, Listed, Reply, Store};
use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use parking_lot::Mutex;

use crate::{Latency, MemoryStore};

/// Its prefix, the key that it begins after, and its limit.
type Listing = (String, Option<String>, usize);

#[derive(Clone)]
pub struct Rehearsal {
    host: Host,
    real: Arc<dyn Store>,
    /// The keys that the real bucket first gave for each.
    listings: Arc<Mutex<BTreeMap<Listing, Vec<String>>>>,
    written: MemoryStore,
}

impl Rehearsal {
    pub fn new(host: &Host, real: Arc<dyn Store>) -> Self {
        let written = MemoryStore::new(host.clone(), Latency::NONE);
        Self { host: host.clone(), real, listings: Arc::default(), written }
    }

    /// Whether the real bucket has moved on from what we have seen of it.
    pub async fn is_outdated(&self) -> bool {
        let (real, listings) =
            (Bucket::new(self.host.clone(), self.real.clone()), self.listings.lock().clone());
        let differs = async |((prefix, after, limit), keys): (Listing, Vec<String>)| {
            !real.list_page(&prefix, after.as_deref(), limit).await.into_iter().map(|it| it.key).eq(keys)
        };
        join_all(listings.into_iter().map(differs)).await.contains(&true)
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
        self.resume_list(prefix, after, limit, &Bookmark::default())
    }

    fn resume_list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        bookmark: &Bookmark,
    ) -> Reply<Vec<Listed>> {
        let (real, written) =
            (self.real.resume_list(prefix, after, limit, bookmark), self.written.list(prefix, after, limit));
        let (listings, listing) = (self.listings.clone(), (prefix.into(), after.map(String::from), limit));
        Box::pin(async move {
            let (written, real) = (written.await?, real.await?);
            listings.lock().entry(listing).or_insert_with(|| real.iter().map(|it| it.key.clone()).collect());
            let mut listed = [written, real].concat();
            listed.sort_by(|one, other| one.key.cmp(&other.key));
            listed.dedup_by(|one, other| one.key == other.key);
            listed.truncate(limit);
            Ok(listed)
        })
    }
}
