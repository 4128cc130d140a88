//! What a node counts, over all its incarnations. Nothing here is per shard.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family, histogram::Histogram};
use protocol::{IncarnationId, Resolver, ShardId};

use crate::rpc::{
    plan::{Plan, Results},
    refusal::Refusal,
};

/// Upper bounds in seconds, closest around one and two bucket round trips.
const LATENCIES: [f64; 12] = [0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.25, 0.5, 1.0, 2.5, 5.0];

const WAITS: [f64; 10] = [0.002, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 1.0];

/// One metric for each value of one label.
pub type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// A cause, and the node that it lies with.
type Reason = (&'static str, Option<IncarnationId>);

#[derive(Clone, Copy)]
pub enum Kind {
    Read,
    Write,
    CrossDatabase,
}

impl Kind {
    pub fn of(plan: &Plan) -> Option<Self> {
        match &plan.parts[..] {
            [] => None,
            [only] if only.may_write() => Some(Self::Write),
            [_] => Some(Self::Read),
            _ => Some(Self::CrossDatabase),
        }
    }
}

/// What a transaction waits for at an owner. The last three are a payment's steps, and include the first two.
#[derive(Clone, Copy)]
pub enum Awaited {
    Page,
    Lock,
    AllLocks,
    Votes,
    Decision,
}

pub struct Metrics {
    pub outcomes: Labelled<Counter>,
    pub latencies: Labelled<Histogram>,
    pub waits: Labelled<Histogram>,
    /// The members of those families, since every transaction would otherwise lock and search them.
    by_outcome: [Counter; 4],
    by_kind: [Histogram; 3],
    by_awaited: [Histogram; 5],
    pub claimed_groups: Counter,
    pub refused_writes: Counter,
    pub merged_writes: Counter,
    pub aborts: Labelled<Counter>,
    pub fences: Labelled<Counter>,
    pub all_fences: Counter,
    pub takeovers: Labelled<Counter>,
    pub forced_decisions: Labelled<Counter>,
    pub overdue_requests: Counter,
    /// How many takeovers for each reason have yet to be logged, and the first of them.
    unlogged: Mutex<BTreeMap<Reason, (u64, ShardId)>>,
}

impl Default for Metrics {
    fn default() -> Self {
        let outcomes = Labelled::<Counter>::default();
        let latencies = Labelled::<Histogram>::new_with_constructor(|| Histogram::new(LATENCIES));
        // These series start at zero, or an alarm on their rate would miss the first event.
        let by_outcome = ["success", "error", "retry", "unknown"]
            .map(|it| outcomes.get_or_create_owned(&[("outcome", it)]));
        let by_kind =
            ["read", "write", "cross_database"].map(|it| latencies.get_or_create_owned(&[("kind", it)]));
        let waits = Labelled::<Histogram>::new_with_constructor(|| Histogram::new(WAITS));
        let by_awaited = ["page", "lock", "all_locks", "votes", "decision"]
            .map(|it| waits.get_or_create_owned(&[("for", it)]));
        let (fences, takeovers, forced_decisions, overdue_requests) = Default::default();
        let (refused_writes, unlogged) = Default::default();
        Self {
            outcomes,
            latencies,
            by_outcome,
            by_kind,
            waits,
            by_awaited,
            claimed_groups: Counter::default(),
            refused_writes,
            merged_writes: Counter::default(),
            aborts: Labelled::default(),
            fences,
            all_fences: Counter::default(),
            takeovers,
            forced_decisions,
            overdue_requests,
            unlogged,
        }
    }
}

impl Metrics {
    pub fn time(&self, kind: Kind, result: &Result<Results, Refusal>, took: Duration) {
        let [success, error, retry, unknown] = &self.by_outcome;
        let outcome = match result {
            Ok(Results { error: None, .. }) => success,
            Ok(_) | Err(Refusal::Failed(_) | Refusal::NoSuchShard(_) | Refusal::Canceled) => error,
            Err(Refusal::Unknown(..)) => unknown,
            Err(_) => retry,
        };
        outcome.inc();
        self.by_kind[kind as usize].observe(took.as_secs_f64());
    }

    pub fn waited(&self, awaited: Awaited, time: Duration) {
        self.by_awaited[awaited as usize].observe(time.as_secs_f64());
    }

    pub fn took_over(&self, shard: &ShardId, cause: &'static str, from: Option<IncarnationId>) {
        self.unlogged.lock().entry((cause, from)).or_insert_with(|| (0, shard.clone())).0 += 1;
    }

    /// Logs one line for each reason, since a node's death brings thousands of events for the same one.
    pub fn log_events(&self, resolver: &Resolver) {
        let takeovers = std::mem::take(&mut *self.unlogged.lock());
        for ((cause, from), (databases, first)) in takeovers {
            self.takeovers.get_or_create(&[("cause", cause)]).inc_by(databases);
            tracing::info!(databases, %first, cause, from = from.map(tracing::field::display), "took databases over");
        }
        for ((cause, sequencer), transactions) in resolver.take_forced() {
            self.forced_decisions.get_or_create(&[("cause", cause)]).inc_by(transactions);
            tracing::warn!(transactions, cause, %sequencer, "forced decisions");
        }
    }
}
