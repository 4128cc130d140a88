//! A bucket in memory, for tests and the simulator. It is slow if asked to be, and never fails.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Arc,
};

use bucket::{KEYS_PER_REQUEST, Listed, Reply, Store};
use bytes::Bytes;
use host::Host;
use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

use crate::Latency;

type Objects = BTreeMap<String, Bytes>;

/// Clones share their objects.
#[derive(Clone)]
pub struct MemoryStore {
    host: Host,
    latency: Latency,
    objects: Arc<Mutex<Objects>>,
}

impl MemoryStore {
    /// `latency` is a [`Latency`], a `Duration` or a range of them.
    pub fn new(host: Host, latency: impl Into<Latency>) -> Self {
        Self { host, latency: latency.into(), objects: Arc::default() }
    }

    /// The objects themselves, to inspect or to damage.
    pub fn objects(&self) -> MutexGuard<'_, Objects> {
        self.objects.lock()
    }

    /// All that a LIST would show, at once and at no cost.
    pub fn listing(&self, prefix: &str) -> Vec<Listed> {
        self.objects().iter().filter(|(key, _)| key.starts_with(prefix)).map(describe).collect()
    }

    fn request<T: Send>(&self, effect: impl FnOnce(&mut Objects) -> T + Send + 'static) -> Reply<T> {
        let Self { host, latency, objects } = self.clone();
        Box::pin(async move {
            if latency == Latency::NONE {
                return Ok(effect(&mut objects.lock()));
            }
            let (before, after) = latency.draw(host.random());
            host.sleep(before).await;
            let answer = effect(&mut objects.lock());
            host.sleep(after).await;
            Ok(answer)
        })
    }
}

fn describe((key, body): (&String, &Bytes)) -> Listed {
    Listed { key: key.clone(), size: body.len() as u64, etag: format!("{:016x}", xxh3_64(body)) }
}

impl Store for MemoryStore {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (key, range) = (key.to_owned(), range.unwrap_or(0..u64::MAX));
        self.request(move |objects| {
            let body = objects.get(&key)?;
            let end = range.end.min(body.len() as u64);
            Some(body.slice(range.start.min(end) as usize..end as usize))
        })
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        let key = key.to_owned();
        self.request(move |objects| drop(objects.insert(key, body)))
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        let key = key.to_owned();
        self.request(move |objects| {
            let free = !objects.contains_key(&key);
            objects.entry(key).or_insert(body);
            free
        })
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.request(move |objects| keys.iter().for_each(|key| drop(objects.remove(key))))
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let start = match after {
            Some(after) if after >= prefix => Bound::Excluded(after.to_owned()),
            _ => Bound::Included(prefix.to_owned()),
        };
        let prefix = prefix.to_owned();
        self.request(move |objects| {
            objects
                .range((start, Bound::Unbounded))
                .take_while(|(key, _)| key.starts_with(&prefix))
                .take(limit.min(KEYS_PER_REQUEST))
                .map(describe)
                .collect()
        })
    }
}
