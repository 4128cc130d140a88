//! One store kept by several servers, each of which has some of the prefixes.
//!
//! S3 divides a bucket like this behind one name. The local bucket is one process, which a large
//! cluster outgrows, so for those the client does the dividing. A key has one server, and so
//! create-if-absent still has one referee, provided that every client has the same list.

use std::ops::Range;

use bucket::{Bookmark, KEYS_PER_REQUEST, Listed, Reply, Store};
use bytes::Bytes;
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

pub struct Striped<S>(Vec<S>);

impl<S> Striped<S> {
    pub fn new(servers: Vec<S>) -> Self {
        assert!(!servers.is_empty(), "a store needs a server");
        Self(servers)
    }

    fn index(&self, key: &str) -> usize {
        let first_segment = key.split('/').next().unwrap_or(key);
        (xxh3_64(first_segment.as_bytes()) % self.0.len() as u64) as usize
    }

    fn server(&self, key: &str) -> &S {
        &self.0[self.index(key)]
    }
}

impl<S: Store> Store for Striped<S> {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        self.server(key).get(key, range)
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.server(key).put(key, body)
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        self.server(key).create(key, body)
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        let mut shares = vec![Vec::new(); self.0.len()];
        keys.into_iter().for_each(|key| shares[self.index(&key)].push(key));
        let asked = self.0.iter().zip(shares).filter(|(_, share)| !share.is_empty());
        let replies = try_join_all(asked.map(|(server, share)| server.delete(share)));
        Box::pin(async { replies.await.map(drop) })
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
        if prefix.contains('/') {
            return self.server(prefix).resume_list(prefix, after, limit, bookmark);
        }
        let replies = try_join_all(self.0.iter().map(|server| server.list(prefix, after, limit)));
        Box::pin(async move {
            let mut found = replies.await?.concat();
            found.sort_unstable_by(|a, b| a.key.cmp(&b.key));
            found.truncate(limit.min(KEYS_PER_REQUEST));
            Ok(found)
        })
    }
}
