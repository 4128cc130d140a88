//! Applies the transactions of one of the source's databases, in the order that they committed.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use postgres_protocol::escape::escape_identifier;
use sql::ALWAYS_THERE;
use tokio::time::{sleep, timeout};
use tokio_postgres::{error::SqlState, types::PgLsn};

use super::{
    bookmark::{self, Bookmark},
    changes::{Batch, Changes, Followed, START_OVER},
    horizon::Horizon,
    slot,
    transaction::{Statement, Transaction},
};
use crate::{
    client::{
        Error, Session, printable,
        replication::{Event, Stream, lost},
    },
    import::{
        Import,
        marker::{self, Marker},
        source::{self, SETTINGS},
        survey::Tenant,
        target::PAUSE,
    },
};

/// The source has run the checks, the triggers and the actions of foreign keys, and sends what they did.
const OPTIONS: &str = "-c session_replication_role=replica -c bucketbound.replica_checks=off \
    -c TimeZone=UTC -c DateStyle=ISO -c IntervalStyle=postgres";
const GATHER_FOR: Duration = Duration::from_millis(50);
/// How often we say how far we are, and let the slot go on though none of our tables was written.
const REPORT_EVERY: Duration = Duration::from_secs(5);
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
const FROM_1970_TO_2000: Duration = Duration::from_secs(946_684_800);

/// The slot's transactions after the bookmark.
pub(super) async fn stream(import: &Import, bookmark: &Bookmark) -> Result<Stream> {
    let (slot, from) = (&bookmark.slot, PgLsn::from(bookmark.position));
    let start = format!(
        "START_REPLICATION SLOT {slot} LOGICAL {from} (proto_version '1', publication_names '{slot}')"
    );
    Stream::open(&import.source, &bookmark.source, &SETTINGS, Some(&start)).await
}

fn is_too_much(error: &anyhow::Error) -> bool {
    let limits = [SqlState::PROGRAM_LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY, SqlState::QUERY_CANCELED];
    error.downcast_ref().is_some_and(|error: &Error| limits.iter().any(|limit| error.is(limit)))
}

struct Feed<'a> {
    stream: Stream,
    changes: Changes<'a>,
    heard_at: Instant,
}

impl Feed<'_> {
    /// Nothing is lost if it is cancelled.
    async fn fill(&mut self, most_transactions: u64) -> Result<()> {
        while !self.changes.whole.is_full(most_transactions) {
            let left = LONGEST_SILENCE.saturating_sub(self.heard_at.elapsed());
            match timeout(left, self.stream.next()).await.map_err(lost)?? {
                Event::Data(bytes) => self.changes.take(pgoutput::parse(&bytes)?)?,
                Event::Reached(position) => self.changes.reach(position),
            }
            self.heard_at = Instant::now();
        }
        Ok(())
    }
}

pub struct Follower<'a> {
    import: &'a Import,
    pub bookmark: Bookmark,
    pub followed: BTreeMap<&'a str, Followed<'a>>,
    session: Session<'a>,
    feed: Option<Feed<'a>>,
    failing_since: Option<Instant>,
    /// There is nothing to apply between the bookmark and here.
    pub reached: u64,
    pub transactions: u64,
    /// In one batch. Nothing in a statement says how many pages it will write, so only a refusal can tell.
    most_transactions: u64,
    reported_at: Instant,
}

impl<'a> Follower<'a> {
    pub(super) fn new(
        import: &'a Import,
        bookmark: Bookmark,
        tenants: &'a [Arc<Tenant>],
        markers: &'a BTreeMap<String, Marker>,
    ) -> Result<Self> {
        let followed = tenants.iter().map(|tenant| {
            let Marker { attempt, horizon, .. } = &markers[&tenant.name];
            Ok((&*tenant.name, Followed { tenant, attempt, horizon: Horizon::parse(horizon)?.into() }))
        });
        Ok(Self {
            import,
            reached: bookmark.position,
            bookmark,
            followed: followed.collect::<Result<_>>()?,
            session: import.cluster.session(ALWAYS_THERE).with_options(OPTIONS),
            feed: None,
            failing_since: None,
            transactions: 0,
            most_transactions: u64::MAX,
            reported_at: Instant::now(),
        })
    }

    /// After a load has been resumed, databases may be from different snapshots. They agree once it has passed them all.
    pub async fn pass_the_snapshots(&mut self) -> Result<()> {
        let horizons = || self.followed.values().map(|it| &it.horizon);
        if horizons().zip(horizons().skip(1)).any(|(a, b)| a != b)
            && horizons().any(|it| it.end_of_log > self.reached)
        {
            let source = source::connect(&self.import.source, &self.bookmark.source).await?;
            self.catch_up_to(slot::mark_log(&source).await?).await?;
        }
        Ok(())
    }

    pub async fn catch_up_to(&mut self, position: u64) -> Result<()> {
        while self.reached < position {
            self.step().await?;
        }
        Ok(())
    }

    /// Applies one batch, and meanwhile reads the next.
    pub async fn step(&mut self) -> Result<()> {
        let mut feed = match self.gather().await {
            Ok(feed) => feed,
            Err(error) => return self.bear(error).await,
        };
        self.failing_since = None;
        let batch = std::mem::take(&mut feed.changes.whole);
        let most = self.most_transactions;
        let (applied, filled) = {
            let mut applying = pin!(self.apply(&batch));
            tokio::select! {
                applied = &mut applying => (applied, Ok(())),
                filled = feed.fill(most) => (applying.await, filled),
            }
        };
        if batch.transactions > 1 && applied.as_ref().is_err_and(is_too_much) {
            // The slot sends them again.
            self.most_transactions = batch.transactions / 2;
            return Ok(());
        }
        applied?;
        self.most_transactions = most.saturating_add(batch.transactions.div_ceil(32));
        if let Err(error) = filled {
            return self.bear(error).await;
        }
        feed.stream.confirm(self.bookmark.position);
        self.feed = Some(feed);
        Ok(())
    }

    async fn gather(&mut self) -> Result<Feed<'a>> {
        let mut feed = match self.feed.take() {
            Some(feed) => feed,
            None => Feed {
                stream: stream(self.import, &self.bookmark).await?,
                changes: Changes::new(&self.followed),
                heard_at: Instant::now(),
            },
        };
        if feed.changes.whole.transactions == 0 {
            timeout(GATHER_FOR, feed.fill(self.most_transactions)).await.unwrap_or(Ok(()))?;
        }
        Ok(feed)
    }

    /// The source may restart, and a run that we have replaced may hold the slot until it finds that out.
    async fn bear(&mut self, error: anyhow::Error) -> Result<()> {
        let may_pass = error
            .downcast_ref()
            .is_some_and(|it: &Error| matches!(it, Error::Unavailable(_)) || it.is(&SqlState::OBJECT_IN_USE));
        if !may_pass
            || self.failing_since.get_or_insert_with(Instant::now).elapsed()
                >= self.import.args.cluster.patience
        {
            return Err(error);
        }
        sleep(PAUSE).await;
        Ok(())
    }

    async fn apply(&mut self, batch: &Batch<'a>) -> Result<()> {
        let (end, is_due) = (self.reached.max(batch.end), self.reported_at.elapsed() >= REPORT_EVERY);
        ensure!(batch.transactions == 0 || end > self.bookmark.position, "the source's log has gone back");
        if batch.transactions > 0 || is_due {
            self.commit(batch, end).await?;
            self.bookmark.position = end;
        }
        self.reached = end;
        self.transactions += batch.transactions;
        if is_due {
            self.reported_at = Instant::now();
            let committed = batch
                .time
                .map(|time| SystemTime::UNIX_EPOCH + FROM_1970_TO_2000 + Duration::from_micros(time));
            let lag = committed.and_then(|time| time.elapsed().ok()).unwrap_or_default().as_secs_f64();
            eprintln!(
                "{}: {} transactions applied, {lag:.1} s behind",
                printable(&self.bookmark.source),
                self.transactions
            );
        }
        Ok(())
    }

    async fn commit(&mut self, batch: &Batch<'a>, end: u64) -> Result<()> {
        let entries = Vec::from_iter(batch.databases.keys().map(|&database| {
            // A generated column may call a function that finds another by the search path.
            let path = format!("SET LOCAL search_path = {};", escape_identifier(database));
            [path, marker::guard(database, self.followed[database].attempt)]
                .map(|sql| Statement::new(sql, false))
        }));
        let mut statements =
            (batch.databases.iter().zip(&entries)).flat_map(|((&database, changes), entry)| {
                entry.iter().chain(changes).map(move |statement| (database, statement))
            });
        let transaction = Transaction {
            opening: format!("BEGIN; SET CONSTRAINTS ALL DEFERRED; {}", self.bookmark.moving_to(end)),
            statements: statements.clone().map(|(_, statement)| statement).collect(),
            is_divisible: batch.transactions > 1,
        };
        let error = match transaction.commit(&mut self.session).await {
            Ok(None) => return Ok(()),
            Ok(Some(missed)) => {
                let (database, _) = statements.nth(missed).context("no such statement was sent")?;
                marker::doubt(&self.import.cluster, database, self.followed[database].attempt).await?;
                bail!("{} lacks a row that the source has changed. {START_OVER}", printable(database));
            }
            Err(error) => error,
        };
        // An earlier try may have committed, and lost its answer.
        if matches!(error, Error::Refused { .. })
            && self.bookmark.still_ours(&self.import.cluster).await?.position == end
        {
            return Ok(());
        }
        let names = Vec::from_iter(batch.databases.keys().copied());
        ensure!(!error.is(&SqlState::DIVISION_BY_ZERO), bookmark::TAKEN);
        Err(error).with_context(|| {
            format!("cannot apply the source's changes to {:.200}", printable(&names.join(" ")))
        })
    }
}
