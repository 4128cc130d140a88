//! Old invoices: the bulk of a real merchant's data, which is seldom read and never written.
//!
//! The server computes the rows, which spares the generators' links. A document is random, so that it does not
//! compress, and its row holds its digest, so that a reader can check it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    ledger::Ledger,
    pool::Pool,
    read::{integer, only_row},
};
use crate::client::{Answer, Statement};

/// Four rows fill a page.
pub const ROW_BYTES: u64 = 1024;
const DOCUMENT_BYTES: usize = 960;
/// 48 MB, beside which the bucket's round trips count for little.
const ROWS_PER_TRANSACTION: i64 = 48_000;
/// A slow node can have a long queue of those.
const PATIENCE: Duration = Duration::from_secs(600);
/// At once, in the whole cluster. All of them may come to wait for the slowest server of the bucket.
const MOST_TRANSACTIONS: usize = 100;
/// A database takes one transaction at a time. So the largest, which decide how long the load takes, wait for no others,
/// and run one transaction while the last is being uploaded.
const LARGEST: usize = 32;
const LOADERS_OF_LARGEST: usize = 2;
const SAY_EVERY: Duration = Duration::from_secs(30);

const SCHEMA: &str = "
    SET LOCAL search_path = {db};
    CREATE EXTENSION IF NOT EXISTS pgcrypto;
    CREATE TABLE IF NOT EXISTS old_invoices (
        id BIGINT PRIMARY KEY,
        total BIGINT NOT NULL,
        document BYTEA NOT NULL,
        digest TEXT GENERATED ALWAYS AS (md5(document)) STORED)";

/// Loads what our share of the first `merchants` still lacks, as one of so many `generators`. The servers have so many `cores`.
pub async fn load(
    pool: &Arc<Pool>,
    ledger: &Arc<Ledger>,
    merchants: usize,
    generators: usize,
    cores: usize,
) -> Result<()> {
    let turns = Arc::new(Semaphore::new((2 * cores).min(MOST_TRANSACTIONS).div_ceil(generators)));
    let task = |merchant: usize| {
        let (pool, ledger, turns) = (pool.clone(), ledger.clone(), turns.clone());
        async move {
            let _turn = turns.acquire_many(u32::from(merchant >= LARGEST)).await?;
            load_merchant(&pool, &ledger, merchant).await
        }
    };
    let ours = our_share(ledger, generators).into_iter().filter(|&merchant| merchant < merchants);
    pool.for_each("Loading old invoices", ours.collect(), task).await.map(drop)
}

fn our_share(ledger: &Ledger, generators: usize) -> Vec<usize> {
    let ours = (ledger.generator as usize..ledger.merchants.len()).step_by(generators);
    ours.filter(|&merchant| ledger.merchants[merchant].old_invoices > 0).collect()
}

async fn load_merchant(pool: &Arc<Pool>, ledger: &Ledger, merchant: usize) -> Result<()> {
    pool.insist_for(PATIENCE, &SCHEMA.replace("{db}", &ledger.merchants[merchant].database)).await?;
    let loaders = if merchant < LARGEST { LOADERS_OF_LARGEST } else { 1 };
    try_join_all((0..loaders).map(|loader| fill(pool, ledger, merchant, loader == 0))).await.map(drop)
}

/// Each transaction goes on from the last row. So it may be repeated, and several may be sent at once.
async fn fill(pool: &Arc<Pool>, ledger: &Ledger, merchant: usize, says_progress: bool) -> Result<()> {
    let (db, rows) = (&ledger.merchants[merchant].database, ledger.merchants[merchant].old_invoices);
    let (least, so_far) = (total(merchant, 0), "coalesce((SELECT max(id) FROM old_invoices) + 1, 0)");
    let sql = format!(
        "SET LOCAL search_path = {db}; SET LOCAL statement_timeout = 0;
         INSERT INTO old_invoices (id, total, document) SELECT n, n + {least}, gen_random_bytes({DOCUMENT_BYTES}) \
         FROM generate_series({so_far}, least({so_far} + {ROWS_PER_TRANSACTION}, {rows}) - 1) n;
         SELECT {so_far}"
    );
    let mut said_at = Instant::now();
    loop {
        let answers = pool.insist_for(PATIENCE, &sql).await?;
        let loaded = integer(only_row(answers.last().context("no answer")?)?, 0)?;
        if loaded >= rows {
            return Ok(());
        }
        if says_progress && said_at.elapsed() > SAY_EVERY {
            said_at = Instant::now();
            tracing::info!(db, loaded, rows, "loading old invoices");
        }
    }
}

/// Differs between merchants, so that a row of the wrong database shows.
fn total(merchant: usize, id: i64) -> i64 {
    100 + merchant as i64 + id
}

#[derive(Clone, Copy)]
pub struct OldInvoice {
    pub merchant: usize,
    pub id: i64,
}

impl OldInvoice {
    pub fn statement(self, ledger: &Ledger) -> Statement {
        let db = &ledger.merchants[self.merchant].database;
        Statement::new(format!("SELECT total, document, digest FROM {db}.old_invoices WHERE id = $1"))
            .with(self.id)
    }

    pub fn check(self, answer: Option<&Answer>) -> Result<()> {
        let row = only_row(answer.context("no answer")?)?;
        ensure!(integer(row, 0)? == total(self.merchant, self.id), "not old invoice {}", self.id);
        let document =
            hex::decode(row.text(1).and_then(|text| text.strip_prefix("\\x")).unwrap_or_default())?;
        let digest = format!("{:x}", md5::compute(&document));
        let is_whole = document.len() == DOCUMENT_BYTES && row.text(2) == Some(&digest);
        ensure!(is_whole, "old invoice {} is damaged", self.id);
        Ok(())
    }
}

/// Reads the last old invoice, and one at random, of each merchant in our share. Reading all would take hours.
pub async fn audit(pool: &Arc<Pool>, ledger: &Arc<Ledger>) -> Result<()> {
    let task = |merchant: usize| {
        let (pool, ledger) = (pool.clone(), ledger.clone());
        async move {
            let rows = ledger.merchants[merchant].old_invoices;
            let sample = [rows - 1, rand::random_range(0..rows)].map(|id| OldInvoice { merchant, id });
            let answers = pool.insist(&sample.map(|it| it.statement(&ledger).to_string()).join(";")).await?;
            for (index, invoice) in sample.into_iter().enumerate() {
                if let Err(wrong) = invoice.check(answers.get(index)) {
                    ledger.violation(format!("{}: {wrong}", ledger.merchants[merchant].database));
                }
            }
            Ok(())
        }
    };
    pool.for_each("Auditing old invoices", our_share(ledger, ledger.generators as usize), task)
        .await
        .map(drop)
}
