//! Object storage: keys, the three outcomes of a write, retries, hedged requests and request counts.
//!
//! A [`Store`] makes one request, which may fail without saying whether it took effect. A
//! [`Bucket`] retries requests until the outcome is known, so its callers see no errors, only
//! time passing. Every request passes one scheduler (`flow`), which learns how much the bucket can
//! carry. Nothing here knows what an object means.

mod ahead;
mod blocks;
mod client;
mod deletion;
pub mod envelope;
mod flow;
pub mod format;
mod probe;
mod rest;
mod retry;
mod sounding;
mod stall;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
pub use client::Bucket;
pub use flow::{Allowance, Class, ClassReport, LONGEST_WAIT, Limit, Report};
pub use format::FORMAT_KEY;
use futures::future::BoxFuture;
use parking_lot::Mutex;
pub use rest::Rest;
pub use stall::{Likeness, NARROWEST_LINK, Unanswered};

/// The most keys that S3 lists, or deletes, in one request.
pub const KEYS_PER_REQUEST: usize = 1000;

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
    /// Wrong credentials, or no such bucket: it will go on failing until a person acts.
    #[error("{0}")]
    Refused(String),
    /// The connection could not be made, or ended with no response.
    #[error("{0}")]
    Disconnected(String),
    #[error("{0}")]
    Unknown(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub size: u64,
    /// Changes when the object's content does.
    pub etag: String,
    /// When it was written by the bucket's clock, in microseconds since 1970. S3 counts whole seconds.
    pub modified: Option<i64>,
}

/// The outcome of one request.
pub type Reply<T> = BoxFuture<'static, Result<T, Fault>>;

/// Single requests, never retried. Keys are relative to the cluster's prefix.
pub trait Store: Send + Sync + 'static {
    /// A range that runs past the object's end is cut short, to nothing if it starts there.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>>;
    fn put(&self, key: &str, body: Bytes) -> Reply<()>;
    /// `true` if this request stored the object. `false` says neither who did, nor that anyone did.
    fn create(&self, key: &str, body: Bytes) -> Reply<bool>;
    /// At most 1,000 keys. Those that do not exist are ignored.
    fn delete(&self, keys: Vec<String>) -> Reply<()>;
    /// The first `limit` (at most 1,000) keys above `after` that start with `prefix`, in order.
    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>>;
    /// The same, for one of several attempts. A store that needs several requests for it goes on from the `bookmark`.
    fn resume_list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        _bookmark: &Bookmark,
    ) -> Reply<Vec<Listed>> {
        self.list(prefix, after, limit)
    }
    /// The date that came with the answer to the last write, in microseconds since 1970. Each is given only once.
    fn take_date(&self) -> Option<i64> {
        None
    }
}

/// How far the attempts at one listing have got: the keys so far, and the token that asks for more. Among delete markers
/// S3 sends one empty page after another, and a listing that started over at each failure might never end.
pub type Bookmark = Arc<Mutex<(Vec<Listed>, Option<String>)>>;

/// Who holds a key after [`Bucket::create`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Created {
    /// It holds our bytes, from this request or an earlier attempt at it.
    Ours,
    Taken(Bytes),
}

/// Requests sent so far, retries and hedges included.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Counts {
    pub get: u64,
    pub put: u64,
    pub list: u64,
    pub delete: u64,
    /// Hedged requests: extra attempts at one that was overdue.
    pub resent: u64,
    pub throttled: u64,
    pub failed: u64,
}

/// S3 Standard's prices in us-east-1. Deletes are free.
pub const DOLLARS_PER_PUT_OR_LIST: f64 = 0.005 / 1000.0;
pub const DOLLARS_PER_GET: f64 = 0.0004 / 1000.0;
pub const DOLLARS_PER_BYTE_MONTH: f64 = 0.023 / (1u64 << 30) as f64;

impl Counts {
    /// Each kind of request, how many were sent, and what they cost in dollars.
    pub fn priced(&self) -> [(&'static str, u64, f64); 4] {
        let prices = [
            ("put", self.put, DOLLARS_PER_PUT_OR_LIST),
            ("get", self.get, DOLLARS_PER_GET),
            ("list", self.list, DOLLARS_PER_PUT_OR_LIST),
            ("delete", self.delete, 0.0),
        ];
        prices.map(|(kind, count, price)| (kind, count, count as f64 * price))
    }

    pub fn dollars(&self) -> f64 {
        self.priced().iter().map(|(_, _, dollars)| dollars).sum()
    }
}
