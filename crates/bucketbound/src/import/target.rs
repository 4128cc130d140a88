//! The connection that fills a new database.
//!
//! Rows are not safe to send twice. So after an unknown outcome the database is made afresh, and whatever the old
//! connection still has under way must not land in the new one. That connection holds an advisory lock, which goes
//! with its database, and a session that has lost a lock commits nothing. The same keeps two runs apart.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::error::SqlState;

use super::{
    Import,
    marker::{self, Marker},
    survey::Tenant,
};
use crate::client::{Connection, Error, Server};

pub const PAUSE: Duration = Duration::from_millis(250);

pub async fn connect<'a>(cluster: &'a Server, database: &str) -> Result<Connection<'a>> {
    let connection = cluster.open(database).await?;
    let settings = "SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET search_path = public;
                    SET statement_timeout = 0; SET check_function_bodies = off";
    connection.query(settings).await?;
    Ok(connection)
}

pub struct Target<'a> {
    pub connection: Connection<'a>,
    pub attempt: String,
    patience: Duration,
}

impl<'a> Target<'a> {
    /// A database with nothing but its marker and the tenant's extensions.
    pub(super) async fn create(
        import: &'a Import,
        name: &str,
        tenant: &Tenant,
        old: Option<&Marker>,
    ) -> Result<Self> {
        let attempt = marker::create(&import.cluster, name, &tenant.origin, old).await?;
        let connection = connect(&import.cluster, name).await?;
        connection.query(&format!("SELECT pg_advisory_lock(hashtextextended('{attempt}', 0))")).await?;
        let own =
            connection.query(&format!("SELECT 1 FROM {} WHERE attempt = '{attempt}'", marker::TABLE)).await?;
        ensure!(!own.is_empty(), marker::TAKEN);
        let target = Self { connection, attempt, patience: import.args.cluster.patience };
        for extension in &tenant.definitions.extensions {
            target.refusal_of(extension).await?;
        }
        Ok(target)
    }

    pub async fn run(&self, sql: &str) -> Result<(), Error> {
        self.insist(|| self.connection.client.batch_execute(sql)).await
    }

    pub async fn refusal_of(&self, sql: &str) -> Result<Option<Error>, Error> {
        match self.run(sql).await {
            Err(refusal @ Error::Refused { .. }) => Ok(Some(refusal)),
            ran => ran.map(|()| None),
        }
    }

    pub async fn copy(&self, sql: &str, rows: &Bytes) -> Result<(), Error> {
        self.insist(|| async {
            let mut sink = pin!(self.connection.client.copy_in(sql).await?);
            sink.send(rows.clone()).await?;
            sink.finish().await.map(drop)
        })
        .await
    }

    /// Sends a transaction again for as long as it is known not to have committed, and may yet.
    async fn insist<F>(&self, send: impl Fn() -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), tokio_postgres::Error>>,
    {
        let may_pass =
            |code: &SqlState| [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::OUT_OF_MEMORY].contains(code);
        let tries = async {
            let mut first_failure = None;
            loop {
                let sent = send().await;
                if !sent.as_ref().is_err_and(|error| error.code().is_some_and(may_pass))
                    || first_failure.get_or_insert_with(Instant::now).elapsed() >= self.patience
                {
                    return sent;
                }
                tokio::time::sleep(PAUSE).await;
            }
        };
        self.connection.watch(tries).await
    }
}

/// Starts the work over when a node or a connection fails under it, for `--patience` from the first failure.
pub(super) async fn patiently<T, F: Future<Output = Result<T>>>(
    import: &Import,
    work: impl Fn() -> F,
) -> Result<T> {
    let mut first_failure = None;
    loop {
        match work().await {
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::Unavailable(_)))
                    && first_failure.get_or_insert_with(Instant::now).elapsed()
                        < import.args.cluster.patience
                    && !import.cluster.is_gone()
                    && !import.source.is_gone() =>
            {
                tracing::debug!("starting a database over: {error:#}");
            }
            ended => return ended,
        }
        tokio::time::sleep(PAUSE).await;
    }
}
