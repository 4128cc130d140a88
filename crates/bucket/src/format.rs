//! Which formats a build reads, and which one it writes.
//!
//! A cluster has one *active* format, which the object [`FORMAT_KEY`] names. Every node writes that one and sends
//! its peers nothing newer, whatever its build knows, so builds can be mixed and an older one can come back.
//! Only `upgrade --finish` raises it.
//!
//! A process serves one cluster, and every encoder must be able to ask, so the active format is the process's.

use std::sync::{
    OnceLock,
    atomic::{AtomicU8, Ordering::Relaxed},
};

use bytes::Bytes;

use crate::{
    Bucket, Created,
    envelope::{self, Corrupt},
};

/// Holds nothing but its envelope, whose header means the same in every format.
pub const FORMAT_KEY: &str = "cluster/format";
/// Raised by each release that changes what is stored, or what peers send each other.
const NEWEST: u8 = 15;
/// No node that writes an earlier format can run beside us. A cluster in one of those is raised to this when a node starts.
pub const OLDEST_WRITTEN: u8 = 13;
pub const OLDEST_READ: u8 = 9;

static KNOWN: AtomicU8 = AtomicU8::new(NEWEST);
static ACTIVE: AtomicU8 = AtomicU8::new(NEWEST);
static STOP: OnceLock<fn(&str) -> !> = OnceLock::new();

/// The newest format that this process reads.
pub fn newest() -> u8 {
    KNOWN.load(Relaxed)
}

/// The format that this process writes. It may rise at any time, so ask once for each object.
pub fn active() -> u8 {
    ACTIVE.load(Relaxed)
}

/// Writes our oldest format until a cluster's own is known. A program that meets stored clusters begins with this.
/// Tests and the simulator make new ones, so they write the newest.
pub fn begin_with_the_oldest() {
    ACTIVE.store(OLDEST_WRITTEN, Relaxed);
}

/// Makes this process stand in for the next release, whose format differs from ours only in its number.
pub fn rehearse_next() {
    KNOWN.store(NEWEST + 1, Relaxed);
}

/// Says how the process ends when it meets a newer format. Otherwise a caller would take that for damage, and
/// might set the object aside or replace it.
pub fn stop_with(stop: fn(&str) -> !) {
    STOP.get_or_init(|| stop);
}

/// Ends the process if something sound is in a format beyond ours.
pub fn stop_if_newer(what: impl std::fmt::Display, format: u8) {
    if let Some(stop) = STOP.get().filter(|_| format > newest()) {
        stop(&format!("{what} needs a newer release: {}", unknown(format)))
    }
}

pub fn is_known(format: u8) -> bool {
    (OLDEST_READ..=newest()).contains(&format)
}

/// Why we cannot read that format.
pub fn unknown(format: u8) -> String {
    format!("it has format {format}, and this build knows only {OLDEST_READ} to {}", newest())
}

impl Bucket {
    /// For a node. A new cluster gets our newest format, and one that we cannot write gets the oldest that we can, which keeps
    /// earlier builds out.
    pub async fn adopt_format(&self) -> Result<(), String> {
        self.get_or_create(FORMAT_KEY, envelope::empty(newest())).await;
        ACTIVE.fetch_max(self.raise_format(OLDEST_WRITTEN).await?, Relaxed);
        Ok(())
    }

    /// Gives the cluster's format, and writes that from now on. Fails unless there is a cluster here, in a format that we know.
    pub async fn follow_format(&self) -> Result<u8, String> {
        let found = self.get(FORMAT_KEY).await;
        let format =
            decode(&found.ok_or_else(|| format!("no cluster lives there: object {FORMAT_KEY} is missing"))?)?;
        ACTIVE.fetch_max(format, Relaxed);
        Ok(format)
    }

    /// Gives the bucket's format, which is now `least` or newer. No node may be running that cannot read it.
    pub async fn raise_format(&self, least: u8) -> Result<u8, String> {
        let found = decode(&self.get_or_create(FORMAT_KEY, envelope::empty(least)).await)?;
        if found < least {
            self.put(FORMAT_KEY, envelope::empty(least)).await;
        }
        Ok(found.max(least))
    }

    /// What a key holds that is written once, by whoever comes first.
    pub async fn get_or_create(&self, key: &str, body: Bytes) -> Bytes {
        if let Some(found) = self.get(key).await {
            return found;
        }
        match self.create(key, body.clone()).await {
            Created::Ours => body,
            Created::Taken(found) => found,
        }
    }
}

fn decode(found: &[u8]) -> Result<u8, String> {
    let refusal = |Corrupt { key, problem }| format!("object {key} is not one that we know: {problem}");
    envelope::unwrap(FORMAT_KEY, found).map(|()| envelope::format_of(found)).map_err(refusal)
}
