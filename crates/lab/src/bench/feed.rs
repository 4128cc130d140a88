//! Consumes the fleet's change feed beside the traffic, and measures how far behind it is.

use std::{
    fmt,
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    ledger::Ledger,
    pool::{Pool, Servers},
    report::Audit,
};
use crate::client::{Change, Consumer, Event, Failure};

const YEAR_2000: Duration = Duration::from_secs(946_684_800);
/// A node says something every ten seconds.
const SILENCE: Duration = Duration::from_secs(15);
const CATCH_UP_WITHIN: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedReport {
    pub transactions: u64,
    pub rows: u64,
    /// From a transaction's stamp until all of it has arrived: the median, the 99th percentile and the worst.
    pub lag_ms: [u64; 3],
}

pub struct Follower {
    /// Of both the publication and the slot.
    name: String,
    /// The position at which to stop.
    end: Arc<OnceLock<u64>>,
    task: JoinSet<Result<FeedReport>>,
}

struct Tally {
    ledger: Arc<Ledger>,
    position: u64,
    rows: u64,
    lags: Histogram<u64>,
}

impl Follower {
    pub async fn start(pool: &Arc<Pool>, servers: &Arc<Servers>, ledger: &Arc<Ledger>) -> Result<Self> {
        let (name, prefix) = (format!("bench_{:x}_{}", ledger.seed, ledger.generator), &ledger.prefix);
        pool.insist(&format!("CREATE PUBLICATION {name} FOR ALL TABLES WITH (databases = '{prefix}*')"))
            .await?;
        pool.insist(&format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")).await?;
        let tally = Tally { ledger: ledger.clone(), position: 0, rows: 0, lags: Histogram::new(3)? };
        let (end, mut task) = (Arc::default(), JoinSet::new());
        task.spawn(tally.follow(servers.clone(), name.clone(), Arc::clone(&end)));
        Ok(Self { name, end, task })
    }

    pub async fn finish(mut self, pool: &Arc<Pool>, ledger: &Ledger, audit: &Audit) -> Result<FeedReport> {
        let present = pool.insist("SELECT pg_current_wal_lsn() - '0/0'").await?;
        self.end.get_or_init(|| present[0].rows[0].integer(0).unwrap_or(0) as u64);
        let ended = timeout(CATCH_UP_WITHIN, self.task.join_next()).await.ok().flatten();
        let report = ended.context("the feed has not caught up")???;
        if report.transactions < audit.acknowledged {
            ledger.violation(format!(
                "the feed had {} of {} acknowledged writes",
                report.transactions, audit.acknowledged
            ));
        }
        pool.insist(&format!("SELECT pg_drop_replication_slot('{0}'); DROP PUBLICATION {0}", self.name))
            .await?;
        Ok(report)
    }
}

impl Tally {
    async fn follow(
        mut self,
        servers: Arc<Servers>,
        name: String,
        end: Arc<OnceLock<u64>>,
    ) -> Result<FeedReport> {
        for address in servers.addresses.iter().cycle() {
            let consume = async {
                let stream = TcpStream::connect(address)
                    .await
                    .map_err(|error| Failure::NeverSent(error.to_string()))?;
                let silent = |_| Failure::Unknown("the node is silent".into());
                let start = Consumer::start(stream, &servers.login, &name, &name, self.position);
                let mut consumer = timeout(SILENCE, start).await.map_err(silent)??;
                while end.get().is_none_or(|end| self.position < *end) {
                    match timeout(SILENCE, consumer.next()).await.map_err(silent)?? {
                        Event::Transaction { changes, end, time } => self.count(&changes, end, time),
                        Event::Reached(position) => {
                            self.position = self.position.max(position);
                            consumer.confirm(self.position).await?;
                        }
                    }
                }
                Ok::<_, Failure>(())
            };
            match consume.await {
                Ok(()) => break,
                Err(failure)
                    if matches!(
                        failure.code(),
                        None | Some("40001" | "40003" | "55006" | "57P01" | "57P03")
                    ) =>
                {
                    sleep(Duration::from_millis(100)).await
                }
                Err(failure) => return Err(failure).context("consuming the feed"),
            }
        }
        let lag_ms = [0.5, 0.99, 1.0].map(|quantile| self.lags.value_at_quantile(quantile));
        Ok(FeedReport { transactions: self.lags.len(), rows: self.rows, lag_ms })
    }

    fn count(&mut self, changes: &[Change], end: u64, time: u64) {
        if end <= std::mem::replace(&mut self.position, end) {
            self.ledger.violation(format!("the feed went back to {end:X}"));
        } else if changes.iter().filter(|change| change.table.name == "payments").count() == 1 {
            self.ledger.violation(format!("the feed has half of a payment: {changes:?}"));
        }
        let lag = SystemTime::now().duration_since(UNIX_EPOCH + YEAR_2000 + Duration::from_micros(time));
        self.lags.record(lag.unwrap_or_default().as_millis() as u64).expect("it grows as needed");
        self.rows += changes.len() as u64;
    }
}

impl fmt::Display for FeedReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { transactions, rows, lag_ms: [median, p99, worst] } = self;
        write!(
            out,
            "feed of {transactions} transactions and {rows} rows, behind by p50 {median}, p99 {p99}, at worst {worst} ms"
        )
    }
}
