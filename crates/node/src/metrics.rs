//! What a node counts, over all its lives, and its text for Prometheus. Nothing here is per shard.

use std::{
    collections::BTreeMap,
    fmt::{Display, Write},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bucket::ClassReport;
use parking_lot::Mutex;
use protocol::{IncarnationId, ShardId};

use crate::{
    Node,
    life::Life,
    message::{Plan, Refusal, Told},
};

/// Upper bounds in milliseconds, closest around one and two bucket round trips.
const LATENCIES: [u64; 12] = [25, 50, 75, 100, 125, 150, 200, 250, 500, 1000, 2500, 5000];
const KINDS: [&str; 3] = ["read", "write", "cross_database"];
const OUTCOMES: [&str; 4] = ["success", "error", "retry", "unknown"];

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
struct Histogram {
    /// The last is for what no bound holds.
    counts: [AtomicU64; LATENCIES.len() + 1],
    micros: AtomicU64,
}

/// A cause, and the node that it lies with.
type Reason = (&'static str, Option<IncarnationId>);

#[derive(Default)]
pub struct Metrics {
    outcomes: [AtomicU64; OUTCOMES.len()],
    latencies: [Histogram; KINDS.len()],
    refused_writes: AtomicU64,
    events: Mutex<BTreeMap<(Event, &'static str), u64>>,
    /// Not yet logged: how many, and the first of them.
    takeovers: Mutex<BTreeMap<Reason, (u64, ShardId)>>,
    /// When we may next log a request that is overdue, and one that is given up.
    pub next_overdue_line: Mutex<[host::Instant; 2]>,
}

impl Metrics {
    pub fn time(&self, plan: &Plan, result: &Result<Told, Refusal>, took: Duration) {
        let outcome = match result {
            Ok(Told { error: None, .. }) => Outcome::Success,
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

impl Life {
    /// One line for each reason, since a node's death brings thousands of events for the same one.
    pub fn log_events(&self) {
        let metrics = &self.shared.metrics;
        let takeovers = std::mem::take(&mut *metrics.takeovers.lock());
        for ((cause, from), (databases, first)) in takeovers {
            metrics.count(Event::Takeover, cause, databases);
            tracing::info!(databases, %first, cause, from = from.map(tracing::field::display), "took databases over");
        }
        for ((cause, sequencer), transactions) in self.resolver.take_forced() {
            metrics.count(Event::ForcedDecision, cause, transactions);
            tracing::warn!(transactions, cause, %sequencer, "forced decisions");
        }
    }
}

/// Prometheus's text format. Label values are our own constants, and need no escaping.
#[derive(Default)]
struct Exposition {
    text: String,
    family: &'static str,
}

impl Exposition {
    /// Names that end in `_total` are counters.
    fn family(&mut self, name: &'static str, help: &str) -> &mut Self {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.typed_family(name, kind, help)
    }

    fn typed_family(&mut self, name: &'static str, kind: &str, help: &str) -> &mut Self {
        writeln!(self.text, "# HELP bucketbound_{name} {help}\n# TYPE bucketbound_{name} {kind}")
            .expect("strings grow");
        self.family = name;
        self
    }

    fn sample(&mut self, suffix: impl Display, value: impl Display) {
        writeln!(self.text, "bucketbound_{}{suffix} {value}", self.family).expect("strings grow");
    }

    fn value(&mut self, value: impl Display) {
        self.sample("", value);
    }

    fn by<'a>(&mut self, label: &str, values: impl IntoIterator<Item = (&'a str, u64)>) {
        values
            .into_iter()
            .for_each(|(name, value)| self.sample(format_args!("{{{label}=\"{name}\"}}"), value));
    }

    fn flow(&mut self, flow: &bucket::Report) {
        let mut by_class = |name, help, value: fn(&ClassReport) -> u64| {
            self.family(name, help)
                .by("class", flow.classes.iter().map(|(class, it)| (class.name(), value(it))));
        };
        by_class("bucket_queued", "Requests that wait for their turn", |it| it.queued as u64);
        by_class("bucket_in_flight", "Attempts that await an answer", |it| it.in_flight as u64);
        by_class("bucket_repeated_total", "Retries and hedges", |it| it.repeated);
        by_class("bucket_refused_total", "Attempts that the bucket answered with 503", |it| it.refused);
        by_class("bucket_sent_bytes_total", "Bodies sent, repeats included", |it| it.bytes_sent);
        let limits = || flow.limits.iter().map(|&(limit, value)| (limit, value.unwrap_or(0) as u64));
        self.family("bucket_limit", "What the node allows itself now. 0 is no limit")
            .by("limit", limits().map(|(limit, value)| (limit.name(), value)));
        self.family("bucket_limit_binding", "1 for the limit that is keeping requests waiting")
            .by("limit", limits().map(|(limit, _)| (limit.name(), u64::from(flow.binding == Some(limit)))));
    }

    fn histogram(&mut self, kind: &str, histogram: &Histogram) {
        let bounds = LATENCIES.iter().map(|&bound| seconds(bound).to_string()).chain(["+Inf".into()]);
        let mut total = 0;
        for (bound, count) in bounds.zip(&histogram.counts) {
            total += count.load(Relaxed);
            self.sample(format_args!("_bucket{{kind=\"{kind}\",le=\"{bound}\"}}"), total);
        }
        self.sample(format_args!("_sum{{kind=\"{kind}\"}}"), histogram.micros.load(Relaxed) as f64 / 1e6);
        self.sample(format_args!("_count{{kind=\"{kind}\"}}"), total);
    }
}

fn seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1e3
}

impl Node {
    /// In Prometheus's text format.
    pub fn metrics(&self) -> String {
        let (metrics, status) = (&self.shared.metrics, self.life().status(0));
        let mut out = Exposition::default();

        out.family(
            "transactions_total",
            "Transactions of this node's clients. retry is 40001, and unknown 40003",
        )
        .by("outcome", OUTCOMES.into_iter().zip(metrics.outcomes.iter().map(|count| count.load(Relaxed))));
        out.typed_family(
            "transaction_seconds",
            "histogram",
            "From a whole transaction or a COMMIT to its answer",
        );
        KINDS.iter().zip(&metrics.latencies).for_each(|(kind, histogram)| out.histogram(kind, histogram));
        out.family("in_doubt", "Cross-database transactions that await a decision").value(status.in_doubt);
        out.family("longest_doubt_seconds", "The longest of those waits")
            .value(seconds(status.longest_doubt_ms));

        out.family("ready", "Whether this node should be sent clients")
            .value(u8::from(self.readiness().is_ok()));
        out.family("live_nodes", "Nodes that this one takes to be alive").value(status.live_nodes);
        out.family("databases", "Databases that this node owns and has open").value(status.shards);
        out.family("log_lag_seconds", "How long the oldest log write has been in flight")
            .value(seconds(status.log_lag_ms));
        let events = metrics.events.lock().clone();
        for (event, name, help) in [
            (Event::Fence, "fences_total", "Times that this node lost all its leases"),
            (Event::Takeover, "takeovers_total", "Databases that this node became the owner of"),
            (
                Event::ForcedDecision,
                "forced_decisions_total",
                "Decisions that this node went to the bucket for",
            ),
            (Event::Overdue, "overdue_requests_total", "Requests that waited far longer than any should"),
        ] {
            let causes = events.iter().filter(|((it, _), _)| *it == event);
            out.family(name, help).by("cause", causes.map(|(&(_, cause), &count)| (cause, count)));
        }

        let requests = status.requests;
        out.family("bucket_requests_total", "Requests sent to the bucket, copies included")
            .by("kind", requests.priced().map(|(kind, count, _)| (kind, count)));
        out.family(
            "bucket_troubles_total",
            "Requests that were overdue and resent, were throttled, or failed",
        )
        .by(
            "kind",
            [("resent", requests.resent), ("throttled", requests.throttled), ("failed", requests.failed)],
        );
        out.family("bucket_dollars_total", "What those requests cost on S3 Standard")
            .value(requests.dollars());
        out.family("bucket_round_trip_seconds", "After how long a small request counts as overdue")
            .value(self.shared.bucket.round_trip().as_secs_f64());

        out.flow(&status.flow);
        out.family("waiting_writers", "Writes that wait for the bucket to catch up")
            .value(status.waiting_writers);
        out.family("refused_writes_total", "Writes that waited too long for that, and got 40001")
            .value(metrics.refused_writes.load(Relaxed));

        let cache = self.shared.pages.stats();
        out.family("cache_misses_total", "Times that a statement needed a page that was not in memory")
            .value(cache.misses);
        out.family(
            "page_reads_total",
            "Reads that brought pages into memory. Those from disk are its cache's hits",
        )
        .by("from", [("disk", cache.disk_reads), ("bucket", cache.bucket_reads)]);
        out.family("snapshots_total", "Snapshots published").value(cache.snapshots);
        out.family("disk_cache_bytes", "What the cache folder holds").value(cache.disk_bytes);
        out.family(
            "memory_bytes",
            "Cached pages, changes that await a snapshot, and what tenants' work holds",
        )
        .by(
            "use",
            [
                ("cache", cache.memory_bytes),
                ("changes", status.dirty_bytes as u64),
                ("statements", self.shared.engine.pool().bytes_held() as u64),
                ("transit", self.shared.front.transit.bytes_held() as u64),
            ],
        );
        out.family("memory_budget_bytes", "The --memory setting").value(self.shared.config.memory_bytes);
        out.text
    }
}
