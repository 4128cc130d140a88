//! A bucket in memory, for tests and the simulator. It is slow if asked to be, and never fails.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Arc,
};

use bucket::{KEYS_PER_REQUEST, Listed, Reply, Store};
use bytes::Bytes;
use host::{Host, Map};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Latency, Method};

type Objects = BTreeMap<String, Bytes>;

#[derive(Default)]
struct Content {
    objects: Objects,
    /// When each was written, unless a test put it there by hand.
    dates: Map<String, i64>,
}

impl Content {
    fn insert(&mut self, key: String, body: Bytes, now: i64) {
        self.dates.insert(key.clone(), now - now.rem_euclid(1_000_000));
        self.objects.insert(key, body);
    }

    fn remove(&mut self, key: &str) {
        self.dates.remove(key);
        self.objects.remove(key);
    }

    fn describe(&self, (key, body): (&String, &Bytes)) -> Listed {
        let (etag, modified) = (format!("{:016x}", xxh3_64(body)), self.dates.get(key).copied());
        Listed { key: key.clone(), size: body.len() as u64, etag, modified }
    }
}

/// Clones share their objects.
#[derive(Clone)]
pub struct MemoryStore {
    host: Host,
    latency: Latency,
    content: Arc<Mutex<Content>>,
}

impl MemoryStore {
    /// `latency` is a [`Latency`], a `Duration` or a range of them.
    pub fn new(host: Host, latency: impl Into<Latency>) -> Self {
        Self { host, latency: latency.into(), content: Arc::default() }
    }

    /// The objects themselves, to inspect or to damage.
    pub fn objects(&self) -> MappedMutexGuard<'_, Objects> {
        MutexGuard::map(self.content.lock(), |content| &mut content.objects)
    }

    /// All that a LIST would show, at once and at no cost.
    pub fn listing(&self, prefix: &str) -> Vec<Listed> {
        let content = self.content.lock();
        content
            .objects
            .iter()
            .filter(|(key, _)| key.starts_with(prefix))
            .map(|it| content.describe(it))
            .collect()
    }

    fn request<T: Send>(
        &self,
        method: Method,
        effect: impl FnOnce(&mut Content) -> T + Send + 'static,
    ) -> Reply<T> {
        let Self { host, latency, content } = self.clone();
        Box::pin(async move {
            if latency == Latency::NONE {
                return Ok(effect(&mut content.lock()));
            }
            let (before, after) = latency.draw(method, host.random());
            host.sleep(before).await;
            let answer = effect(&mut content.lock());
            host.sleep(after).await;
            Ok(answer)
        })
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (key, range) = (key.to_owned(), range.unwrap_or(0..u64::MAX));
        self.request(Method::Get, move |content| {
            let body = content.objects.get(&key)?;
            let end = range.end.min(body.len() as u64);
            Some(body.slice(range.start.min(end) as usize..end as usize))
        })
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        let (key, host) = (key.to_owned(), self.host.clone());
        self.request(Method::Put, move |content| content.insert(key, body, host.wall_micros()))
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        let (key, host) = (key.to_owned(), self.host.clone());
        self.request(Method::Put, move |content| {
            let free = !content.objects.contains_key(&key);
            if free {
                content.insert(key, body, host.wall_micros());
            }
            free
        })
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.request(Method::Delete, move |content| keys.iter().for_each(|key| content.remove(key)))
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let start = match after {
            Some(after) if after >= prefix => Bound::Excluded(after.to_owned()),
            _ => Bound::Included(prefix.to_owned()),
        };
        let prefix = prefix.to_owned();
        self.request(Method::List, move |content| {
            content
                .objects
                .range((start, Bound::Unbounded))
                .take_while(|(key, _)| key.starts_with(&prefix))
                .take(limit.min(KEYS_PER_REQUEST))
                .map(|object| content.describe(object))
                .collect()
        })
    }
}
