//! A node's metrics in Prometheus's text format.

use std::{
    fmt::{Display, Write},
    sync::atomic::Ordering::Relaxed,
};

use bucket::ClassReport;

use crate::{
    incarnation::Incarnation,
    metrics::{Event, Histogram, KINDS, LATENCIES, OUTCOMES},
};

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

impl Incarnation {
    /// In Prometheus's text format.
    pub fn metrics(&self) -> String {
        let (metrics, status) = (&self.shared.metrics, self.status(0));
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
            .value(u8::from(self.trouble().is_none()));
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
