//! What the scheduler knows of a request: whom it is for, and what it costs.

use serde::{Deserialize, Serialize};

/// Up to this size, the time that a request takes is the bucket's latency. Above it, it is a transfer.
pub const SMALL_BYTES: usize = 64 << 10;

/// What a request is for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// Staying alive, and seeing who else is.
    Heartbeat,
    /// Log appends and decisions, which every answer waits for.
    Commit,
    /// Sealing a dead node's log and deciding what is in doubt, which many takeovers wait for.
    Recovery,
    /// Pages that a short transaction is waiting for.
    Read,
    /// Claiming and recovering one database.
    Takeover,
    /// Snapshots, segments, large transactions and scans.
    Bulk,
    /// Prefetching and deleting, which nobody waits for.
    Background,
}

impl Class {
    pub const ALL: [Self; 7] = [
        Self::Heartbeat,
        Self::Commit,
        Self::Recovery,
        Self::Read,
        Self::Takeover,
        Self::Bulk,
        Self::Background,
    ];

    pub fn name(self) -> &'static str {
        ["heartbeat", "commit", "recovery", "read", "takeover", "bulk", "background"][self as usize]
    }

    /// While several classes are waiting, each gets turns in inverse proportion to this.
    pub(super) fn stride(self) -> u64 {
        [1, 4, 8, 16, 16, 64, 256][self as usize]
    }

    /// Requests that it may have in flight however full the window is. Commits have enough for a
    /// log and a sequencer's term at a usual round trip.
    pub(super) fn reserve(self) -> usize {
        [4, 16, 4, 4, 2, 2, 1][self as usize]
    }

    pub(super) fn reads_logs(self) -> bool {
        matches!(self, Self::Recovery | Self::Takeover)
    }

    /// Whether a delay to one of its requests holds up the whole node.
    pub(crate) fn is_urgent(self) -> bool {
        self <= Self::Commit
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    Get,
    List,
    Put,
    Create,
    Delete,
}

impl Verb {
    pub fn has_body(self) -> bool {
        matches!(self, Self::Put | Self::Create)
    }
}

/// A bucket can fail or fill up in one direction alone, so each is judged apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    Read,
    Write,
}

/// Requests of one kind can be compared with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub direction: Direction,
    pub is_transfer: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub class: Class,
    /// Within a class, the lowest goes first.
    pub rank: u64,
    pub verb: Verb,
    /// A hash of the key's first segment, by which a bucket divides its keys among its servers.
    pub prefix: u64,
    /// A hash of the key without its last segment.
    pub folder: u64,
    /// The body, or the range asked for. Zero if the size is not known.
    pub bytes: usize,
    /// How many keys it lists or deletes.
    pub keys: usize,
    /// Whether its latency counts. A stream of GETs that find nothing would make every PUT seem overdue.
    pub is_typical: bool,
}

impl Request {
    pub(super) fn kind(&self) -> Kind {
        let is_read = matches!(self.verb, Verb::Get | Verb::List);
        Kind {
            direction: if is_read { Direction::Read } else { Direction::Write },
            is_transfer: self.is_transfer(),
        }
    }

    /// Uploads of pages and reads of a dead node's log come in crowds, so the bar is lower for them. On a narrow link,
    /// a crowd of middling ones that each took itself for a straggler would multiply until none got through.
    pub fn is_transfer(&self) -> bool {
        let most_bytes = match self.verb.has_body() {
            true if self.class >= Class::Bulk => SMALL_BYTES / 8,
            // A resting window of requests then holds no more than the first window of downloads.
            false if self.class.reads_logs() => SMALL_BYTES / 4,
            _ => SMALL_BYTES,
        };
        self.bytes > most_bytes
    }
}
