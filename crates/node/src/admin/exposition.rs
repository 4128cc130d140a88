//! Every metric that a node exports: its name, its help, and where its value comes from.
//!
//! Most values are kept elsewhere for other purposes, so a registry is filled afresh for each scrape.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bucket::ClassReport;
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use crate::{incarnation::Incarnation, metrics::Labelled};

/// A table of names, help and values.
macro_rules! register {
    ($registry:ident; $($name:ident, $help:literal => $value:expr;)*) => {
        $($registry.register(stringify!($name), $help, $value);)*
    };
}

impl Incarnation {
    /// The encoder adds `_total` to the name of a counter.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let (shared, status) = (&self.shared, self.status(0));
        let (metrics, requests, flow, cache) =
            (&shared.metrics, status.requests, &status.flow, shared.pages.stats());
        let by_class = |value: fn(&ClassReport) -> u64| {
            flow.classes.iter().map(move |(class, it)| (class.name(), value(it)))
        };
        let limits = flow.limits.iter().map(|&(limit, value)| (limit.name(), value.unwrap_or(0) as u64));
        let binding =
            flow.limits.iter().map(|&(limit, _)| (limit.name(), u64::from(flow.binding == Some(limit))));
        let troubles =
            [("resent", requests.resent), ("throttled", requests.throttled), ("failed", requests.failed)];
        let (need, role, logged) = (self.mapper.need(), self.mapper.role(), self.log.waits());
        let memory = [
            ("cache", cache.memory_bytes),
            ("changes", status.dirty_bytes as u64),
            ("log", (self.log.uncompacted_bytes() + self.health.staging_bytes.load(Relaxed)) as u64),
            ("plans", (shared.engine.kept_bytes() + shared.front.plan_bytes()) as u64),
            ("prepared", shared.front.prepared_bytes() as u64),
            ("sessions", shared.front.seated_bytes() as u64),
            ("statements", shared.engine.pool().bytes_held() as u64),
            ("transit", shared.front.transit.bytes_held() as u64),
        ];

        register! { registry;
            transactions, "Transactions of this node's clients. retry is 40001, and unknown 40003"
                => metrics.outcomes.clone();
            transaction_seconds, "From a whole transaction or a COMMIT to its answer"
                => metrics.latencies.clone();
            wait_seconds, "Waits for a page or a database's lock, and the steps of payments that this node coordinates"
                => metrics.waits.clone();
            log_entries, "Changes that this node's log has stored" => ConstCounter::new(logged.entries);
            log_batching_seconds, "How long those waited for their batches to be sent"
                => ConstCounter::new(logged.batching.as_secs_f64());
            log_storing_seconds, "How long they then waited for the bucket"
                => ConstCounter::new(logged.storing.as_secs_f64());
            aborts, "Tries of cross-database transactions that aborted. Most are tried again unnoticed"
                => metrics.aborts.clone();
            merged_writes, "Writes that had queued for one database, and were committed together with others"
                => metrics.merged_writes.clone();
            in_doubt, "Cross-database transactions that await a decision" => ConstGauge::new(status.in_doubt);
            longest_doubt_seconds, "The longest of those waits" => seconds(status.longest_doubt_ms);

            ready, "Whether this node should be sent clients"
                => ConstGauge::new(u32::from(self.trouble().is_none()));
            live_nodes, "Nodes that this one takes to be alive" => ConstGauge::new(status.live_nodes);
            spare, "Whether the map leaves this node to serve clients and stand by"
                => ConstGauge::new(u32::from(role.is_spare));
            stalled_ratio, "The share of their working time for which its threads have lately been kept from running"
                => ConstGauge::new(f64::from(role.workload.lateness.mean) / 1000.0);
            nodes_needed, "How many nodes the load needs. One node says so, and the others say 0"
                => gauges("for", [("processors", need.processors as u64), ("caches", need.caches as u64)]);
            owner_rate, "The transactions a second that this node's databases serve"
                => ConstGauge::new(role.workload.rate);
            claimed_groups, "Groups of databases that this node became the owner of"
                => metrics.claimed_groups.clone();
            databases, "Databases that this node owns and has open" => ConstGauge::new(status.shards);
            log_lag_seconds, "How long the oldest log write has been in flight" => seconds(status.log_lag_ms);
            standby_lag_seconds, "The age of the moment that a standby holds. One of its nodes says so, and the others say 0"
                => ConstGauge::new(self.follower.lag().as_secs_f64());
            standby_lacking_databases, "Databases that a standby cannot serve, as they have not been shipped whole. One of its nodes says so"
                => ConstGauge::new(shared.alarms.lacking_databases.load(Relaxed));
            old_primary_unfenced, "Whether this cluster has been promoted, and its old primary may still take writes. One node says so"
                => ConstGauge::new(u32::from(shared.alarms.has_unfenced_primary.load(Relaxed)));
            fences, "Times that this node lost all its leases" => metrics.fences.clone();
            takeovers, "Databases that this node became the owner of" => metrics.takeovers.clone();
            forced_decisions, "Decisions that this node went to the bucket for"
                => metrics.forced_decisions.clone();
            overdue_requests, "Requests that waited far longer than any should"
                => metrics.overdue_requests.clone();

            bucket_requests, "Requests sent to the bucket, retries and hedges included"
                => counters("kind", requests.priced().map(|(kind, count, _)| (kind, count)));
            bucket_troubles, "Requests that were overdue and resent, were throttled, or failed"
                => counters("kind", troubles);
            bucket_dollars, "What those requests cost on S3 Standard"
                => ConstCounter::new(requests.dollars());
            bucket_round_trip_seconds, "After how long a small request counts as overdue"
                => ConstGauge::new(shared.bucket.round_trip().as_secs_f64());
            bucket_queued, "Requests that wait to be sent"
                => gauges("class", by_class(|it| it.queued as u64));
            bucket_in_flight, "Attempts that await an answer"
                => gauges("class", by_class(|it| it.in_flight as u64));
            bucket_repeated, "Retries and hedges" => counters("class", by_class(|it| it.repeated));
            bucket_refused, "Attempts that the bucket answered with 503"
                => counters("class", by_class(|it| it.refused));
            bucket_sent_bytes, "Bodies sent, retries and hedges included"
                => counters("class", by_class(|it| it.bytes_sent));
            bucket_limit, "What the node allows itself now. 0 is no limit" => gauges("limit", limits);
            bucket_limit_binding, "1 for the limit that is keeping requests waiting"
                => gauges("limit", binding);
            waiting_writers, "Writes that wait for the bucket to catch up"
                => ConstGauge::new(status.waiting_writers);
            refused_writes, "Writes that waited too long for that, and got 40001"
                => metrics.refused_writes.clone();

            cache_misses, "Times that a statement needed a page that was not in memory"
                => ConstCounter::new(cache.misses);
            page_reads, "Reads that brought pages into memory. Those from disk are its cache's hits"
                => counters("from", [("disk", cache.disk_reads), ("bucket", cache.bucket_reads)]);
            snapshots, "Snapshots published" => ConstCounter::new(cache.snapshots);
            history_bytes, "What this node's databases keep in the bucket only for reading the past"
                => ConstGauge::new(status.history_bytes);
            disk_cache_bytes, "What the cache folder holds" => ConstGauge::new(cache.disk_bytes);
            memory_bytes, "What the node knows that it holds, for each use"
                => gauges("use", memory);
            memory_budget_bytes, "The --memory setting" => ConstGauge::new(shared.config.memory_bytes);
        }
    }
}

fn seconds(milliseconds: u64) -> ConstGauge<f64> {
    ConstGauge::new(milliseconds as f64 / 1e3)
}

fn counters(label: &'static str, values: impl IntoIterator<Item = (&'static str, u64)>) -> Labelled<Counter> {
    let family = Labelled::<Counter>::default();
    values.into_iter().for_each(|(name, value)| _ = family.get_or_create(&[(label, name)]).inc_by(value));
    family
}

fn gauges(
    label: &'static str,
    values: impl IntoIterator<Item = (&'static str, u64)>,
) -> Labelled<Gauge<u64, AtomicU64>> {
    let family = Labelled::<Gauge<_, _>>::default();
    values.into_iter().for_each(|(name, value)| _ = family.get_or_create(&[(label, name)]).set(value));
    family
}
