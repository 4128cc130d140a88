//! How far one of the source's databases has been followed: a row in a database of its own, in the cluster.
//!
//! The slot's name is random and is kept here, so that two clusters can follow one source.

use anyhow::{Context, Result, ensure};
use postgres_protocol::escape::escape_literal;
use sql::ALWAYS_THERE;
use tokio_postgres::error::SqlState;

use crate::{
    client::Server,
    import::{
        Import,
        definitions::hash,
        marker::new_attempt,
        source::{self, Snapshot},
    },
};

pub const TAKEN: &str = "another run has taken over, or a database has been replaced";

#[derive(Clone)]
pub struct Bookmark {
    /// The source's database.
    pub source: String,
    home: String,
    /// The name of the publication too.
    pub slot: String,
    /// Only the newest run may move it.
    run: String,
    /// Every transaction that ends at or before this place in the source's log has been applied.
    pub position: u64,
    /// The cluster's time at the cutover. Empty until then.
    pub cut_at: String,
}

impl Bookmark {
    /// It is not stored yet.
    pub(super) async fn new(import: &Import, source: &str) -> Result<Self> {
        let origin = Snapshot::take(&source::connect(&import.source, source).await?).await?.origin;
        Ok(Self {
            source: source.into(),
            home: format!(
                "bucketbound_follow_{}",
                hash(&format!(
                    "{origin} {}",
                    import
                        .args
                        .schemas
                        .iter()
                        .chain(&import.args.public)
                        .cloned()
                        .collect::<Vec<_>>()
                        .join(",")
                ))
            ),
            slot: format!("bucketbound_{}", new_attempt()),
            run: new_attempt(),
            position: 0,
            cut_at: String::new(),
        })
    }

    /// Moved on, past nothing that was to be applied. It is not stored yet.
    pub fn at(self, position: u64) -> Self {
        Self { position, ..self }
    }

    pub fn is_cut(&self) -> bool {
        !self.cut_at.is_empty()
    }

    pub async fn stored(&self, cluster: &Server) -> Result<Option<Self>> {
        let select = format!(
            "SELECT slot, run, lsn, cut_at FROM {}.bookmark WHERE slot ~ '^bucketbound_[0-9a-f]+$'",
            self.home
        );
        let rows = match cluster.session(ALWAYS_THERE).query(&select).await {
            Err(error)
                if error.is(&SqlState::UNDEFINED_TABLE) || error.is(&SqlState::INVALID_SCHEMA_NAME) =>
            {
                return Ok(None);
            }
            rows => rows?,
        };
        let row = rows.first().with_context(|| format!("{} has been altered. Drop it", self.home))?;
        let [slot, run, position, cut_at] = std::array::from_fn(|at| row.exact(at));
        Ok(Some(Self { slot, run, position: position.parse()?, cut_at, ..self.clone() }))
    }

    /// Stores it, or else takes the stored one over from whichever run had it.
    pub async fn take(self, cluster: &Server) -> Result<Self> {
        let Self { home, slot, run, .. } = &self;
        let take = format!(
            "CREATE SCHEMA IF NOT EXISTS {home};
             CREATE TABLE IF NOT EXISTS {home}.bookmark (one int PRIMARY KEY, slot text, run text, lsn numeric, cut_at text);
             INSERT INTO {home}.bookmark AS b VALUES (1, '{slot}', '{run}', 0)
             ON CONFLICT (one) DO UPDATE SET run = excluded.run WHERE b.cut_at IS NULL"
        );
        cluster.session(ALWAYS_THERE).query(&take).await?;
        self.still_ours(cluster).await
    }

    pub async fn still_ours(&self, cluster: &Server) -> Result<Self> {
        self.stored(cluster).await?.filter(|stored| stored.run == self.run).context(TAKEN)
    }

    /// Two statements, which fail their transaction with a division by zero unless the bookmark is as we know it.
    pub fn moving_to(&self, end: u64) -> String {
        let Self { home, run, position, .. } = self;
        format!(
            "SELECT 1 / count(*) FROM {home}.bookmark WHERE run = '{run}' AND lsn = {position};
             UPDATE {home}.bookmark SET lsn = {end};"
        )
    }

    /// Stores where its slot begins.
    pub async fn begin(self, cluster: &Server, position: u64) -> Result<Self> {
        let Self { home, run, .. } = &self;
        let update = format!("UPDATE {home}.bookmark SET lsn = {position} WHERE run = '{run}' RETURNING 1");
        ensure!(!cluster.session(ALWAYS_THERE).query(&update).await?.is_empty(), TAKEN);
        Ok(self.at(position))
    }

    /// After this, no run writes to the databases.
    pub async fn cut(&mut self, cluster: &Server) -> Result<()> {
        let mut session = cluster.session(ALWAYS_THERE);
        self.cut_at =
            session.query("SET DateStyle = ISO; SELECT now()").await?.first().context("no time")?.exact(0);
        let (Self { home, run, position, .. }, now) = (&*self, escape_literal(&self.cut_at));
        let update = format!(
            "UPDATE {home}.bookmark SET cut_at = {now}, lsn = {position} WHERE run = '{run}' RETURNING 1"
        );
        ensure!(!session.query(&update).await?.is_empty(), TAKEN);
        Ok(())
    }

    pub async fn remove(&self, cluster: &Server) -> Result<()> {
        cluster.session(ALWAYS_THERE).query(&format!("DROP DATABASE IF EXISTS {}", self.home)).await?;
        Ok(())
    }
}
