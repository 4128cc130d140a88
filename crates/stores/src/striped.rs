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

/// One database can have more pages under a prefix than a small machine has disk, so those lie on several.
const PAGES: &str = "pages/";
const SERVERS_OF_PAGES: usize = 48;

pub struct Striped<S>(Vec<S>);

impl<S> Striped<S> {
    pub fn new(servers: Vec<S>) -> Self {
        assert!(!servers.is_empty(), "a store needs a server");
        Self(servers)
    }

    /// Where keys with this prefix may be, counting round and round the servers. Keys begin with a hash from 00 to ff,
    /// and each server has a range of those. The first server has the few others.
    fn places(&self, prefix: &str) -> Range<usize> {
        let Some((hash, rest)) = prefix.split_once('/') else { return 0..self.0.len() };
        let Ok(hash) = u8::from_str_radix(hash, 16) else { return 0..1 };
        let first = usize::from(hash) * self.0.len() / 256;
        let has_pages = rest.starts_with(PAGES) || PAGES.starts_with(rest);
        first..first + if has_pages { SERVERS_OF_PAGES.min(self.0.len()) } else { 1 }
    }

    fn index(&self, key: &str) -> usize {
        let places = self.places(key);
        (places.start + xxh3_64(key.as_bytes()) as usize % places.len()) % self.0.len()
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
        let servers = Vec::from_iter(self.places(prefix).map(|place| &self.0[place % self.0.len()]));
        if let [only] = servers[..] {
            return only.resume_list(prefix, after, limit, bookmark);
        }
        let replies = try_join_all(servers.iter().map(|server| server.list(prefix, after, limit)));
        Box::pin(async move {
            let mut found = replies.await?.concat();
            found.sort_unstable_by(|a, b| a.key.cmp(&b.key));
            found.truncate(limit.min(KEYS_PER_REQUEST));
            Ok(found)
        })
    }

    fn take_date(&self) -> Option<i64> {
        self.0.iter().filter_map(S::take_date).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every node lists the heartbeats all the time, and must not depend on the slowest of many servers for that.
    #[test]
    fn only_a_listing_that_may_have_pages_asks_several_servers() {
        let striped = Striped::new(vec![(); 256]);
        let asked =
            ["nodes/", "07/log/", "07/", "07/pages/ab/", ""].map(|prefix| striped.places(prefix).len());
        assert_eq!(asked, [1, 1, SERVERS_OF_PAGES, SERVERS_OF_PAGES, 256]);
    }
}
