//! A merchant that misbehaves, in a database of its own, while the others are measured.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{
    Bench,
    ledger::Ledger,
    load::create_database,
    pool::{Dialect, Pool, Pooled, is_transient},
    read::{integer, only_row},
    report::{FloodReport, RunawayReport},
    stage::Stage,
};
use crate::client::Failure;

const ROWS: u32 = 1_000;
const CANCEL_PATIENCE: Duration = Duration::from_secs(10);

fn database(ledger: &Ledger) -> String {
    format!("{}noisy{}", ledger.prefix, ledger.generator)
}

pub async fn load(pool: &Arc<Pool>, ledger: &Ledger) -> Result<()> {
    let db = database(ledger);
    let rows: Vec<_> = (0..ROWS).map(|id| format!("({id}, 0)")).collect();
    let table = format!("CREATE TABLE {db}.meters (id BIGINT PRIMARY KEY, units BIGINT NOT NULL)");
    create_database(pool, &db, &format!("{table}; INSERT INTO {db}.meters VALUES {}", rows.join(","))).await
}

/// A join of a million million rows, and then a cancel request.
pub async fn runaway(bench: &Bench, stage: &Stage) -> Result<Option<RunawayReport>> {
    if !stage.options.trouble.runaway {
        return Ok(None);
    }
    let (servers, during) = (&bench.target.servers, stage.middle_third());
    let Pooled { mut connection, node } = servers.connect().await?;
    if let Dialect::Postgres(_) = servers.dialect {
        // At SERIALIZABLE, a flood on the same table may have it aborted before it is cancelled.
        connection.query("SET default_transaction_isolation = 'repeatable read'").await?;
    }
    let cancel_request = connection.cancel_request();
    let table = format!("{}.meters", database(&stage.ledger));
    let sql = format!(
        "SELECT count(*) FROM {table} a, {table} b, {table} c, {table} d WHERE a.id + b.id + c.id + d.id < 0"
    );
    sleep_until(during.start).await;
    let mut query = std::pin::pin!(connection.query(&sql));
    let (result, cancelled) = match timeout_at(during.end, &mut query).await {
        Ok(result) => (Ok(result), false),
        Err(_) => {
            TcpStream::connect(&servers.addresses[node]).await?.write_all(&cancel_request).await?;
            (timeout(CANCEL_PATIENCE, query).await, true)
        }
    };
    let ending = match result {
        Ok(Ok(_)) => "an answer".into(),
        Ok(Err(failure)) => failure.to_string(),
        Err(_) => "nothing: it ran on".into(),
    };
    let cancel_ms = cancelled.then(|| during.end.elapsed().as_secs_f64() * 1000.0);
    Ok(Some(RunawayReport { seconds: during.start.elapsed().as_secs_f64(), cancel_ms, ending }))
}

/// Each connection updates a row and scans the table, without pause and without backing off.
pub async fn flood(bench: &Bench, stage: &Stage) -> Result<Option<FloodReport>> {
    let connections = stage.options.trouble.flood;
    if connections == 0 {
        return Ok(None);
    }
    let (db, during) = (database(&stage.ledger), stage.middle_third());
    let pool = Pool::open(&bench.target.servers, connections as usize).await?;
    let scan = format!("SELECT coalesce(sum(units), 0) FROM {db}.meters");
    let units = async || integer(only_row(pool.insist(&scan).await?.first().context("no answer")?)?, 0);
    let before = units().await?;
    sleep_until(during.start).await;

    let clients = (0..connections).map(|client| {
        let sql = format!("UPDATE {db}.meters SET units = units + 1 WHERE id = {}; {scan}", client % ROWS);
        tokio::spawn(repeat(
            pool.clone(),
            stage.ledger.clone(),
            sql,
            during.end,
            stage.options.clients.timeout,
        ))
    });
    let mut report =
        FloodReport { seconds: (during.end - during.start).as_secs_f64(), ..FloodReport::default() };
    for part in join_all(clients).await {
        let part = part?;
        report.committed += part.committed;
        report.refused += part.refused;
        report.unknown += part.unknown;
    }
    let added = units().await? - before;
    if !(report.committed..=report.committed + report.unknown).contains(&(added as u64)) {
        stage.ledger.violation(format!("the flood added {added} units: {report:?}"));
    }
    Ok(Some(report))
}

async fn repeat(
    pool: Arc<Pool>,
    ledger: Arc<Ledger>,
    sql: String,
    until: Instant,
    patience: Duration,
) -> FloodReport {
    let mut report = FloodReport::default();
    while Instant::now() < until {
        let Ok(mut pooled) = timeout_at(until, pool.take(None)).await else { break };
        match timeout(patience, pooled.connection.query(&sql)).await {
            Ok(Ok(_)) => report.committed += 1,
            Ok(Err(Failure::Unknown(_))) | Err(_) => report.unknown += 1,
            Ok(Err(failure)) if is_transient(&failure) => report.refused += 1,
            Ok(Err(failure)) => ledger.violation(format!("{failure}, in: {sql}")),
        }
        pool.give_back(pooled);
    }
    report
}
