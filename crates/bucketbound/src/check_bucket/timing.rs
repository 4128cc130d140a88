//! Times single requests, sent at the pace of a busy node's log. None is repeated, so these are the bucket's own times.

use std::time::Duration;

use bucket::{Reply, Store};
use futures::{StreamExt, stream::FuturesOrdered};
use serde::Serialize;

use super::{PATIENCE, trials::Scratch};
use crate::progress;

/// The default of a node's `--batch-window`.
pub const WINDOW: Duration = Duration::from_millis(10);
const BATCH_BYTES: usize = 32 << 10;

/// How long each request took, in the order in which they were sent. `None` for one that failed.
pub type Trace = Vec<Option<Duration>>;

pub struct Timing {
    pub creates: Trace,
    pub stored: Vec<String>,
    pub latencies: Vec<Latencies>,
}

#[derive(Serialize)]
pub struct Latencies {
    pub request: &'static str,
    pub sent: usize,
    pub failed: usize,
    pub median_ms: u128,
    pub p99_ms: u128,
    pub longest_ms: u128,
}

/// The time that this share of them do not exceed.
pub fn quantile(times: &mut [Duration], share: f64) -> Option<Duration> {
    let rank = (times.len().checked_sub(1)? as f64 * share).ceil() as usize;
    Some(*times.select_nth_unstable(rank).1)
}

impl Latencies {
    fn of(request: &'static str, trace: &Trace) -> Self {
        let mut times = Vec::from_iter(trace.iter().flatten().copied());
        let [median_ms, p99_ms, longest_ms] =
            [0.5, 0.99, 1.0].map(|share| quantile(&mut times, share).unwrap_or_default().as_millis());
        Self { request, sent: trace.len(), failed: trace.len() - times.len(), median_ms, p99_ms, longest_ms }
    }
}

pub async fn measure(scratch: &Scratch, duration: Duration) -> Timing {
    let (store, read, listed) = (&scratch.store, scratch.key("read", 0), scratch.folder("raced"));
    let count = duration.div_duration_f64(WINDOW) as usize;
    let batch = Vec::from_iter((0..BATCH_BYTES).map(|_| scratch.host.random() as u8));
    let bar = progress::bar("Timing requests", "pos", count as u64);
    let create = |number| {
        bar.inc(1);
        store.create(&scratch.key("timed", number), batch.clone().into())
    };
    let (creates, gets, lists) = futures::join!(
        paced(scratch, count, WINDOW, create, |is_stored| *is_stored),
        paced(scratch, count / 2, 2 * WINDOW, |_| store.get(&read, None), Option::is_some),
        paced(scratch, count / 5, 5 * WINDOW, |_| store.list(&listed, None, 100), |_| true),
    );
    bar.finish_and_clear();
    let latencies = [("PUT", &creates), ("GET", &gets), ("LIST", &lists)];
    Timing {
        latencies: latencies.map(|(request, trace)| Latencies::of(request, trace)).into(),
        stored: (0..count).filter(|&it| creates[it].is_some()).map(|it| scratch.key("timed", it)).collect(),
        creates,
    }
}

async fn paced<T>(
    Scratch { host, .. }: &Scratch,
    count: usize,
    gap: Duration,
    send: impl Fn(usize) -> Reply<T>,
    is_right: impl Fn(&T) -> bool,
) -> Trace {
    let began = host.now();
    let time = async |number: usize| {
        host.sleep_until(began + gap * number as u32).await;
        let sent = host.now();
        host.timeout(PATIENCE, send(number)).await?.ok().filter(&is_right).map(|_| host.now() - sent)
    };
    FuturesOrdered::from_iter((0..count).map(time)).collect().await
}
