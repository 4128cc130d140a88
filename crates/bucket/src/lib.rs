//! Object storage: keys, the three outcomes of a write, retries, resends and request counts.
//!
//! A [`Store`] makes one request, which may fail without saying whether it took effect. A
//! [`Bucket`] repeats requests until the outcome is known, so its callers see no errors, only
//! time passing. Nothing here knows what an object means.

pub mod envelope;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use host::Host;

/// The first path segment for keys that belong to `name`. S3 limits requests per prefix, so
/// keys begin with a hash.
pub fn spread(name: impl AsRef<[u8]>) -> String {
    format!("{:02x}", xxhash_rust::xxh3::xxh3_64(name.as_ref()) as u8)
}

/// Why one request gave no answer. A write that failed may have taken effect, or may do so later.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    #[error("the bucket asked us to slow down")]
    Throttled,
    #[error("{0}")]
    Unknown(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub size: u64,
    /// Changes when the object's content does.
    pub etag: String,
}

/// Single requests, never retried. Keys are relative to the cluster's prefix.
pub trait Store: Send + Sync + 'static {
    /// A range that runs past the object's end is cut short.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> BoxFuture<'static, Result<Option<Bytes>, Fault>>;
    fn put(&self, key: &str, body: Bytes) -> BoxFuture<'static, Result<(), Fault>>;
    /// `true` if this request stored the object. `false` says neither who did, nor that anyone did.
    fn create(&self, key: &str, body: Bytes) -> BoxFuture<'static, Result<bool, Fault>>;
    fn delete(&self, keys: Vec<String>) -> BoxFuture<'static, Result<(), Fault>>;
    /// The first `limit` (at most 1,000) keys above `after` that start with `prefix`, in order.
    fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> BoxFuture<'static, Result<Vec<Listed>, Fault>>;
}

/// Who holds a key after [`Bucket::create`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Created {
    /// It holds our bytes, from this request or an earlier copy of it.
    Ours,
    Taken(Bytes),
}

/// Requests sent so far, resends included.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Counts {
    pub get: u64,
    pub put: u64,
    pub list: u64,
    pub delete: u64,
    pub resent: u64,
    pub throttled: u64,
    pub failed: u64,
}

/// A store that answers in the end. Callers bound their wait by dropping the future.
#[derive(Clone)]
pub struct Bucket;

#[allow(unused_variables)]
impl Bucket {
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        todo!()
    }
    /// Refuses a store that cannot be reached, or whose create-if-absent does not hold.
    pub async fn probe(&self) -> Result<(), String> {
        todo!()
    }
    pub async fn get(&self, key: &str) -> Option<Bytes> {
        todo!()
    }
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        todo!()
    }
    pub async fn put(&self, key: &str, body: Bytes) {
        todo!()
    }
    /// Sends the same bytes until the key is occupied, and copies of a request that is overdue.
    pub async fn create(&self, key: &str, body: Bytes) -> Created {
        todo!()
    }
    pub async fn delete(&self, keys: Vec<String>) {
        todo!()
    }
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Vec<Listed> {
        todo!()
    }
    pub async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Listed> {
        todo!()
    }
    /// How long a small request takes before it counts as overdue: about 90 ms at 20-80 ms.
    pub fn round_trip(&self) -> Duration {
        todo!()
    }
    /// Whether the bucket said 503 in the last second or so.
    pub fn is_throttling(&self) -> bool {
        todo!()
    }
    pub fn counts(&self) -> Counts {
        todo!()
    }
}
