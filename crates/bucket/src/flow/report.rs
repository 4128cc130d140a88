//! What writers and operators see of the scheduler.

use serde::{Deserialize, Serialize};

use super::Class;

/// How much a node's writers may have on its way to the bucket.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// Through the log, and as objects of their own.
    pub upload_bytes: usize,
    /// In the batch that the log has yet to send. It has a bound while the log is late, since that batch will have
    /// one connection's share of a link that may have become narrow, and the log can go no further until it lands.
    pub batch_bytes: usize,
    /// What an upload that is in a hurry can count on getting through. Nothing, if even a small one is slow.
    pub prompt_bytes: usize,
    /// While uploads fill a window that has had to narrow: how many bytes a second one of them moves.
    pub crowded_rate: Option<usize>,
}

/// What keeps a request waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The bucket says 503.
    RequestRate,
    /// Small requests are queueing at the bucket, or failing.
    RequestsInFlight,
    /// Downloads are crowding each other.
    DownloadBytes,
    /// Uploads are crowding each other, so writers wait too.
    UploadBytes,
    /// The operator's own bound.
    Connections,
}

impl Limit {
    pub fn name(self) -> &'static str {
        ["request_rate", "requests_in_flight", "download_bytes", "upload_bytes", "connections"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClassReport {
    pub queued: usize,
    /// Attempts, each on a connection of its own.
    pub in_flight: usize,
    /// Retries and hedges so far.
    pub repeated: u64,
    /// 503s so far.
    pub refused: u64,
    pub bytes_sent: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub classes: Vec<(Class, ClassReport)>,
    /// Each limit's present value. The rate has none while the bucket refuses nothing.
    pub limits: Vec<(Limit, Option<usize>)>,
    /// What the most urgent of the waiting requests is waiting for.
    pub binding: Option<Limit>,
}
