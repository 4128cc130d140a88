//! What a node counts, over all its incarnations. Nothing here is per shard.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{IncarnationId, Resolver, ShardId};

use crate::rpc::{
    plan::{Plan, Results},
    refusal::Refusal,
};

/// Upper bounds in milliseconds, closest around one and two bucket round trips.
pub const LATENCIES: [u64; 12] = [25, 50, 75, 100, 125, 150, 200, 250, 500, 1000, 2500, 5000];
pub const KINDS: [&str; 3] = ["read", "write", "cross_database"];
pub const OUTCOMES: [&str; 4] = ["success", "error", "retry", "unknown"];

/// In the order of [`KINDS`].
enum Kind {
    Read,
    Write,
    CrossDatabase,
}

/// In the order of [`OUTCOMES`].
enum Outcome {
    Success,
    Error,
    Retry,
    Unknown,
}

/// Something that an operator will want explained.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Fence,
    Takeover,
    ForcedDecision,
    Overdue,
}

#[derive(Default)]
pub struct Histogram {
    /// The last is for what no bound holds.
    pub counts: [AtomicU64; LATENCIES.len() + 1],
    pub micros: AtomicU64,
}

/// A cause, and the node that it lies with.
type Reason = (&'static str, Option<IncarnationId>);

#[derive(Default)]
pub struct Metrics {
    pub outcomes: [AtomicU64; OUTCOMES.len()],
    pub latencies: [Histogram; KINDS.len()],
    pub refused_writes: AtomicU64,
    pub events: Mutex<BTreeMap<(Event, &'static str), u64>>,
    /// Not yet logged: how many, and the first of them.
    takeovers: Mutex<BTreeMap<Reason, (u64, ShardId)>>,
    /// When we may next log a request that is overdue, and one that is given up.
    pub next_overdue_line: Mutex<[host::Instant; 2]>,
}

impl Metrics {
    pub fn time(&self, plan: &Plan, result: &Result<Results, Refusal>, took: Duration) {
        let outcome = match result {
            Ok(Results { error: None, .. }) => Outcome::Success,
            Ok(_) | Err(Refusal::Failed(_) | Refusal::NoSuchShard(_) | Refusal::Canceled) => Outcome::Error,
            Err(Refusal::Unknown(_)) => Outcome::Unknown,
            Err(_) => Outcome::Retry,
        };
        let kind = match &plan.parts[..] {
            [] => return,
            [only] if only.may_write() => Kind::Write,
            [_] => Kind::Read,
            _ => Kind::CrossDatabase,
        };
        let (histogram, micros) = (&self.latencies[kind as usize], took.as_micros() as u64);
        self.outcomes[outcome as usize].fetch_add(1, Relaxed);
        histogram.counts[LATENCIES.partition_point(|bound| bound * 1000 < micros)].fetch_add(1, Relaxed);
        histogram.micros.fetch_add(micros, Relaxed);
    }

    pub fn refuse_write(&self) {
        self.refused_writes.fetch_add(1, Relaxed);
    }

    pub fn count(&self, event: Event, cause: &'static str, times: u64) {
        *self.events.lock().entry((event, cause)).or_default() += times;
    }

    pub fn took_over(&self, shard: &ShardId, cause: &'static str, from: Option<IncarnationId>) {
        self.takeovers.lock().entry((cause, from)).or_insert_with(|| (0, shard.clone())).0 += 1;
    }
}

impl Metrics {
    /// One line for each reason, since a node's death brings thousands of events for the same one.
    pub fn log_events(&self, resolver: &Resolver) {
        let takeovers = std::mem::take(&mut *self.takeovers.lock());
        for ((cause, from), (databases, first)) in takeovers {
            self.count(Event::Takeover, cause, databases);
            tracing::info!(databases, %first, cause, from = from.map(tracing::field::display), "took databases over");
        }
        for ((cause, sequencer), transactions) in resolver.take_forced() {
            self.count(Event::ForcedDecision, cause, transactions);
            tracing::warn!(transactions, cause, %sequencer, "forced decisions");
        }
    }
}
