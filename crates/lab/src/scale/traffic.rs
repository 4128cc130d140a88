//! An open loop over [`documents`](super::documents), timed from each transaction's intended start.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rand::seq::IndexedRandom;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::documents::{self, Database, Document};
use crate::bench::{meter::Durations, pool::Pool, report::Percentiles};

/// The part of each database that skewed traffic favours: its newest rows.
const RECENT: i64 = 50;

#[derive(Clone)]
pub struct Traffic {
    pub pool: Arc<Pool>,
    /// Each gets traffic in proportion to its size.
    pub databases: Arc<[Arc<Database>]>,
    pub rate: u32,
    /// The share that only reads. A fifth of the others write two rows, usually in two databases.
    pub reads: f64,
    /// The share that goes to recent rows. The rest goes anywhere.
    pub skew: f64,
}

pub struct Outcome {
    pub latency: Percentiles,
    pub per_second: f64,
}

impl Traffic {
    /// Retries are part of a transaction, so the slowest of them shows the longest outage.
    pub async fn run(&self, duration: Duration) -> Result<Outcome> {
        self.run_until(|elapsed| elapsed >= duration).await
    }

    pub async fn run_until(&self, is_over: impl Fn(Duration) -> bool) -> Result<Outcome> {
        let transaction = || {
            let traffic = self.clone();
            (0, async move { traffic.transaction().await })
        };
        let ([latency], per_second) = offer(self.rate, is_over, transaction).await?;
        Ok(Outcome { latency, per_second })
    }

    async fn transaction(&self) -> Result<()> {
        if rand::random_bool(self.reads) {
            documents::read(&self.pool, self.document()).await
        } else if rand::random_bool(0.2) {
            documents::write(&self.pool, &[self.document(), self.document()]).await
        } else {
            documents::write(&self.pool, &[self.document()]).await
        }
    }

    fn document(&self) -> Document<'_> {
        let database = self.databases.choose_weighted(&mut rand::rng(), |database| database.rows);
        let database = database.expect("there are rows");
        match rand::random_bool(self.skew) {
            true => (database, database.rows - 1 - database.any_row() / RECENT),
            false => (database, database.any_row()),
        }
    }
}

/// Begins so many transactions a second, each of one of the `KINDS`. Gives each kind's latency, and the rate at which they ended.
pub async fn offer<const KINDS: usize, Transaction: Future<Output = Result<()>> + Send + 'static>(
    rate: u32,
    is_over: impl Fn(Duration) -> bool,
    next: impl Fn() -> (usize, Transaction),
) -> Result<([Percentiles; KINDS], f64)> {
    let (start, mut running) = (Instant::now(), JoinSet::new());
    let mut latency: [Durations; KINDS] = std::array::from_fn(|_| Durations::default());
    let mut record = |(kind, took): (usize, Duration)| latency[kind].record(took);
    let (gap, mut count) = (Duration::from_secs(1) / rate, 0);
    while !is_over(gap * count) {
        let due = start + gap * count;
        count += 1;
        sleep_until(due).await;
        let (kind, transaction) = next();
        running.spawn(async move { transaction.await.map(|()| (kind, due.elapsed())) });
        while let Some(ended) = running.try_join_next() {
            record(ended??);
        }
    }
    while let Some(ended) = running.join_next().await {
        record(ended??);
    }
    Ok((latency.map(|it| it.percentiles()), f64::from(count) / start.elapsed().as_secs_f64()))
}
