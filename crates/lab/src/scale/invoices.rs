//! Databases of wide invoices with uuid keys and three more indexes, whose every row can be checked.
//!
//! What a row holds follows from its number. Only an invoice's `paid` changes, and that only rises, so a payment can be
//! repeated. A new invoice that is sent again meets its own key.

use std::{fmt::Write, ops::Range, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use crate::{
    bench::{
        keys::{number_in, uuid},
        pool::Pool,
    },
    client::{Answer, Row},
};

/// With its share of the indexes, and of the room that pages have left.
const BYTES_PER_INVOICE: u64 = 1000;
const MEMO_BYTES: Range<usize> = 250..900;
const INVOICES_PER_CUSTOMER: i64 = 20;
/// About 6 MB of SQL.
const ROWS_PER_TRANSACTION: i64 = 8_000;
const SCHEMA: &str = "
    CREATE TABLE {db}.customers (id UUID PRIMARY KEY, name TEXT NOT NULL, billed BIGINT NOT NULL);
    CREATE TABLE {db}.invoices (
        id UUID PRIMARY KEY,
        customer UUID NOT NULL REFERENCES {db}.customers,
        number BIGINT NOT NULL UNIQUE,
        status TEXT NOT NULL DEFAULT 'open',
        due DATE NOT NULL,
        total BIGINT NOT NULL,
        paid BIGINT NOT NULL DEFAULT 0,
        memo TEXT NOT NULL);
    CREATE INDEX ON {db}.invoices (customer, number);
    CREATE INDEX ON {db}.invoices (status, due);";
/// What [`Database::check`] takes.
const COLUMNS: &str = "i.id, i.customer, i.total, i.memo, i.paid";

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// Reads an invoice, and its customer.
    Invoice,
    /// Reads a customer's last three invoices.
    Statement,
    /// Adds an invoice, and changes its customer.
    Bill,
    /// Changes an invoice, and so its place in an index.
    Pay,
}

pub const KINDS: [Kind; 4] = [Kind::Invoice, Kind::Statement, Kind::Bill, Kind::Pay];

pub struct Database {
    name: String,
    seed: u64,
    /// Invoice `n` is of customer `n % customers`.
    customers: i64,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    /// How many invoices each customer has beyond those that were loaded: begun, and the last one acknowledged.
    added: FxHashMap<i64, Progress>,
    /// What each invoice has been paid.
    paid: FxHashMap<i64, Progress>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    begun: i64,
    acknowledged: i64,
}

fn progress(of: &FxHashMap<i64, Progress>, key: i64) -> Progress {
    of.get(&key).copied().unwrap_or_default()
}

fn begin(of: &mut FxHashMap<i64, Progress>, key: i64) -> i64 {
    let progress = of.entry(key).or_default();
    progress.begun += 1;
    progress.begun
}

fn acknowledge(of: &mut FxHashMap<i64, Progress>, key: i64, reached: i64) {
    of.entry(key).and_modify(|it| it.acknowledged = reached.max(it.acknowledged));
}

fn total(invoice: i64) -> i64 {
    100 + invoice * 7919 % 90_000
}

fn only_row(answers: &[Answer]) -> Result<&Row> {
    match answers.first().map(|answer| &answer.rows[..]) {
        Some([row]) => Ok(row),
        other => anyhow::bail!("{other:?} is not one row"),
    }
}

impl Database {
    pub fn new(bytes: u64, number: u64) -> Arc<Self> {
        let customers = (bytes / BYTES_PER_INVOICE) as i64 / INVOICES_PER_CUSTOMER;
        let (name, seed) = (format!("b{number}"), rand::random());
        Arc::new(Self { name, seed, customers: customers.max(1), books: Mutex::default() })
    }

    fn loaded(&self) -> i64 {
        self.customers * INVOICES_PER_CUSTOMER
    }

    /// It compresses to about half, as prose does.
    fn memo(&self, invoice: i64) -> String {
        let mut random = SmallRng::seed_from_u64(self.seed ^ invoice as u64);
        let length = random.random_range(MEMO_BYTES);
        (0..length).map(|_| char::from(b"etaoinshrdlucmw "[random.random_range(0..16)])).collect()
    }

    /// The number of a customer's invoice that comes so many after those that were loaded.
    fn added_invoice(&self, customer: i64, count: i64) -> i64 {
        (INVOICES_PER_CUSTOMER - 1 + count) * self.customers + customer
    }

    fn insert(&self, invoices: impl Iterator<Item = i64>) -> String {
        let mut sql =
            format!("INSERT INTO {}.invoices (id, customer, number, due, total, memo) VALUES ", self.name);
        for number in invoices {
            let [id, customer] = [number, number % self.customers].map(uuid);
            let due = format!("2027-{:02}-{:02}", 1 + number % 12, 1 + number / 12 % 28);
            let (total, memo) = (total(number), self.memo(number));
            write!(sql, "('{id}','{customer}',{number},'{due}',{total},'{memo}'),").expect("strings grow");
        }
        sql.pop();
        sql
    }

    async fn load(&self, pool: &Arc<Pool>) -> Result<()> {
        let db = &self.name;
        pool.insist(&format!("CREATE DATABASE {db}")).await?;
        pool.insist(&SCHEMA.replace("{db}", db)).await?;
        let batches = |count: i64| {
            (0..count)
                .step_by(ROWS_PER_TRANSACTION as usize)
                .map(move |it| it..count.min(it + ROWS_PER_TRANSACTION))
        };
        for customers in batches(self.customers) {
            let row = |customer| {
                let billed: i64 = (customer..self.loaded()).step_by(self.customers as usize).map(total).sum();
                format!("('{}','Customer {customer}',{billed})", uuid(customer))
            };
            let rows = Vec::from_iter(customers.map(row)).join(",");
            pool.insist(&format!("INSERT INTO {db}.customers VALUES {rows}")).await?;
        }
        for invoices in batches(self.loaded()) {
            pool.insist(&self.insert(invoices)).await?;
        }
        Ok(())
    }

    /// Gives the invoice's number.
    fn check(&self, row: &Row, least_paid: i64) -> Result<i64> {
        let number = row.text(0).and_then(number_in).with_context(|| format!("{row:?} has no sound id"))?;
        let paid = least_paid..=progress(&self.books.lock().paid, number).begun;
        let is_right = row.text(1) == Some(&uuid(number % self.customers))
            && row.integer(2) == Some(total(number))
            && row.text(3) == Some(&self.memo(number))
            && row.integer(4).is_some_and(|it| paid.contains(&it));
        ensure!(is_right, "invoice {number} of {}, paid {paid:?}, is {row:?}", self.name);
        Ok(number)
    }

    /// One transaction, on any of its rows.
    pub async fn transact(&self, pool: &Arc<Pool>, kind: Kind) -> Result<()> {
        let (db, invoice) = (&self.name, rand::random_range(0..self.loaded()));
        let customer = invoice % self.customers;
        let [id, who] = [invoice, customer].map(uuid);
        match kind {
            Kind::Invoice => {
                let least = progress(&self.books.lock().paid, invoice).acknowledged;
                let from = format!("{db}.invoices i JOIN {db}.customers c ON c.id = i.customer");
                let answers =
                    pool.insist(&format!("SELECT {COLUMNS}, c.name FROM {from} WHERE i.id = '{id}'")).await?;
                let row = only_row(&answers)?;
                let is_it = self.check(row, least)? == invoice
                    && row.text(5) == Some(&format!("Customer {customer}"));
                ensure!(is_it, "{row:?} is not invoice {invoice} of {db}");
            }
            Kind::Statement => {
                let least =
                    self.added_invoice(customer, progress(&self.books.lock().added, customer).acknowledged);
                let last = format!("WHERE customer = '{who}' ORDER BY number DESC LIMIT 3");
                let answers = pool.insist(&format!("SELECT {COLUMNS} FROM {db}.invoices i {last}")).await?;
                let rows = answers.iter().flat_map(|answer| &answer.rows);
                let numbers = rows.map(|row| self.check(row, 0)).collect::<Result<Vec<_>>>()?;
                let is_right = matches!(numbers[..], [a, b, c] if a >= least && a > b && b > c)
                    && numbers.iter().all(|number| number % self.customers == customer);
                ensure!(
                    is_right,
                    "{numbers:?} are not the last of customer {customer} of {db}, who has {least}"
                );
            }
            Kind::Bill => {
                let count = begin(&mut self.books.lock().added, customer);
                let number = self.added_invoice(customer, count);
                let (insert, total) = (self.insert([number].into_iter()), total(number));
                pool.insist(&format!(
                    "{insert}; UPDATE {db}.customers SET billed = billed + {total} WHERE id = '{who}'"
                ))
                .await?;
                acknowledge(&mut self.books.lock().added, customer, count);
            }
            Kind::Pay => {
                let paid = begin(&mut self.books.lock().paid, invoice);
                let set = format!("SET status = 'paid', paid = greatest(paid, {paid})");
                let answers = pool
                    .insist(&format!("UPDATE {db}.invoices i {set} WHERE id = '{id}' RETURNING {COLUMNS}"))
                    .await?;
                ensure!(
                    self.check(only_row(&answers)?, paid)? == invoice,
                    "another invoice than {invoice} was paid"
                );
                acknowledge(&mut self.books.lock().paid, invoice, paid);
            }
        }
        Ok(())
    }

    /// Every transaction must have ended.
    async fn audit(&self, pool: &Arc<Pool>) -> Result<()> {
        let db = &self.name;
        let sums = format!(
            "SELECT count(*), sum(total), sum(paid), (SELECT sum(billed) FROM {db}.customers), \
             (SELECT count(*) FROM {db}.invoices WHERE status = 'paid') FROM {db}.invoices"
        );
        let (answers, books) = (pool.insist(&sums).await?, self.books.lock());
        let added =
            books.added.iter().flat_map(|(&who, it)| (1..=it.begun).map(move |n| self.added_invoice(who, n)));
        let all = (0..self.loaded()).chain(added);
        let (count, billed) = (all.clone().count() as i64, all.map(total).sum());
        let expected =
            [count, billed, books.paid.values().map(|it| it.begun).sum(), billed, books.paid.len() as i64];
        let row = only_row(&answers)?;
        ensure!(
            (0..5).map(|at| row.integer(at)).eq(expected.map(Some)),
            "{db} has {row:?}, not {expected:?}"
        );
        Ok(())
    }
}

pub async fn load(pool: &Arc<Pool>, databases: &[Arc<Database>]) -> Result<()> {
    let load = |database: Arc<Database>| {
        let pool = pool.clone();
        async move { database.load(&pool).await }
    };
    pool.for_each("Loading invoices", databases.to_vec(), load).await.map(drop)
}

pub async fn audit(pool: &Arc<Pool>, databases: &[Arc<Database>]) -> Result<()> {
    let audit = |database: Arc<Database>| {
        let pool = pool.clone();
        async move { database.audit(&pool).await }
    };
    pool.for_each("Auditing", databases.to_vec(), audit).await.map(drop)
}
