//! The billing schema, and the data that a run starts with.

use std::{fmt::Write, ops::Range, sync::Arc};

use anyhow::Result;
use tokio::sync::Semaphore;

use super::{
    archive,
    ledger::{AccountId, Ledger, Merchant, OPENING_CENTS},
    pool::{Dialect, Pool},
};

/// The indexes cover the sums that reads ask for, so a read costs about the same late in a run.
const SCHEMA: &str = "
    CREATE TABLE {db}.customers (
        id {key} PRIMARY KEY,
        name TEXT NOT NULL,
        email TEXT NOT NULL,
        billed BIGINT NOT NULL CHECK (billed >= 0));
    CREATE TABLE {db}.balances (
        account BIGINT PRIMARY KEY,
        cents BIGINT NOT NULL CHECK (cents >= 0));
    CREATE TABLE {db}.invoices (
        id {key} PRIMARY KEY,
        key TEXT NOT NULL UNIQUE,
        customer {key} NOT NULL REFERENCES {db}.customers (id),
        total BIGINT NOT NULL CHECK (total > 0),
        paid BOOLEAN NOT NULL DEFAULT false);
    CREATE INDEX invoices_by_customer ON {db}.invoices (customer, id, total);
    CREATE TABLE {db}.line_items (
        invoice {key} NOT NULL REFERENCES {db}.invoices (id),
        item SMALLINT NOT NULL,
        description TEXT NOT NULL,
        quantity INTEGER NOT NULL CHECK (quantity > 0),
        cents BIGINT NOT NULL,
        PRIMARY KEY (invoice, item));
    CREATE TABLE {db}.payments (
        key TEXT NOT NULL,
        leg SMALLINT NOT NULL,
        account BIGINT NOT NULL,
        invoice {key},
        cents BIGINT NOT NULL,
        PRIMARY KEY (key, leg));
    CREATE INDEX payments_by_account ON {db}.payments (account, cents);";

/// The same statements that a client would otherwise send. An invoice has up to three lines.
const STORED_CODE: &str = "
    ALTER TABLE {db}.customers ADD updated_at TIMESTAMPTZ;
    ALTER TABLE {db}.balances ADD updated_at TIMESTAMPTZ;
    CREATE FUNCTION {db}.touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
    CREATE TRIGGER touch BEFORE UPDATE ON {db}.customers FOR EACH ROW EXECUTE FUNCTION {db}.touch();
    CREATE TRIGGER touch BEFORE UPDATE ON {db}.balances FOR EACH ROW EXECUTE FUNCTION {db}.touch();
    CREATE PROCEDURE {db}.bill(number {key}, once TEXT, who {key}, amount BIGINT, d0 TEXT, q0 BIGINT, c0 BIGINT,
        d1 TEXT = NULL, q1 BIGINT = NULL, c1 BIGINT = NULL, d2 TEXT = NULL, q2 BIGINT = NULL, c2 BIGINT = NULL)
    LANGUAGE plpgsql SET search_path = {db} AS 'BEGIN
        INSERT INTO invoices (id, key, customer, total) VALUES (number, once, who, amount);
        INSERT INTO line_items VALUES (number, 0, d0, q0, c0);
        IF d1 IS NOT NULL THEN INSERT INTO line_items VALUES (number, 1, d1, q1, c1); END IF;
        IF d2 IS NOT NULL THEN INSERT INTO line_items VALUES (number, 2, d2, q2, c2); END IF;
        UPDATE customers SET billed = billed + amount WHERE id = who;
    END';
    CREATE FUNCTION {db}.pay(once TEXT, part BIGINT, who BIGINT, settled {key}, amount BIGINT) RETURNS boolean
    LANGUAGE plpgsql SET search_path = {db} AS 'BEGIN
        INSERT INTO payments VALUES (once, part, who, settled, amount);
        UPDATE balances SET cents = cents + amount WHERE account = who;
        IF FOUND AND settled IS NOT NULL THEN UPDATE invoices SET paid = true WHERE id = settled; END IF;
        RETURN FOUND;
    END';";

/// About 150 KB of SQL.
const ROWS_PER_TRANSACTION: i64 = 3_000;
/// Enough to keep a database's lock busy. Hundreds would only queue for it, and some be refused for a minute.
const LOADERS_PER_MERCHANT: usize = 4;
/// Full transactions that keep a core busy while some wait for the bucket. Any more would only queue for it.
const TRANSACTIONS_PER_CORE: usize = 12;

/// Most merchants take two transactions: one creates the database, one its tables and rows.
/// If several `generators` load together, this one loads its share of the merchants. The servers have so many `cores`.
pub async fn load(pool: &Arc<Pool>, ledger: &Arc<Ledger>, generators: usize, cores: usize) -> Result<()> {
    let full =
        ledger.batches(0..ROWS_PER_TRANSACTION, ROWS_PER_TRANSACTION).next().map_or(1, Iterator::count);
    let customers_in_flight =
        Arc::new(Semaphore::new(full * (TRANSACTIONS_PER_CORE * cores).div_ceil(generators)));
    let batches = |merchant: usize| {
        let customers =
            ledger.merchants[merchant].numbers.clone().count() as i64 * i64::from(ledger.generators);
        ledger.batches(0..customers, ROWS_PER_TRANSACTION).map(move |numbers| (merchant, numbers))
    };
    let merchants = (ledger.generator as usize..ledger.merchants.len()).step_by(generators);
    let first = merchants.clone().map(|merchant| batches(merchant).take(1).collect()).collect();
    let share = |merchant, loader| batches(merchant).skip(1 + loader).step_by(LOADERS_PER_MERCHANT).collect();
    let rest = merchants
        .flat_map(|merchant| (0..LOADERS_PER_MERCHANT).map(move |loader| share(merchant, loader)))
        .collect();
    for (label, shares) in [("Creating merchants", first), ("Loading large merchants", rest)] {
        let task = |share: Vec<(usize, Range<i64>)>| {
            let (pool, ledger, in_flight) = (pool.clone(), ledger.clone(), customers_in_flight.clone());
            async move {
                for (merchant, numbers) in share {
                    let _turn = in_flight.acquire_many((numbers.end - numbers.start) as u32).await?;
                    load_batch(pool.clone(), ledger.clone(), merchant, numbers).await?;
                }
                Ok(())
            }
        };
        pool.for_each(label, shares, task).await?;
    }
    archive::load(pool, ledger, ledger.merchants.len(), generators, cores).await?;

    if ledger.generator > 0 {
        return Ok(());
    }
    // A column per generator lets each audit its own part of the one contended row.
    let platform = ledger.platform();
    let columns: String =
        (0..ledger.generators).map(|n| format!(", cents_{n} BIGINT NOT NULL DEFAULT 0")).collect();
    let fees = format!(
        "CREATE TABLE {platform}.fees (id INTEGER PRIMARY KEY{columns}); INSERT INTO {platform}.fees (id) VALUES (1)"
    );
    create_database(pool, &platform, &fees).await
}

pub async fn create_database(pool: &Arc<Pool>, name: &str, contents: &str) -> Result<()> {
    let noun = match pool.servers().dialect {
        Dialect::Bucketbound => "DATABASE",
        Dialect::Postgres(_) => "SCHEMA",
    };
    pool.insist(&format!("CREATE {noun} {name}")).await?;
    pool.insist(contents).await?;
    Ok(())
}

async fn load_batch(
    pool: Arc<Pool>,
    ledger: Arc<Ledger>,
    merchant: usize,
    numbers: Range<i64>,
) -> Result<()> {
    let database = &ledger.merchants[merchant].database;
    let rows = inserts(&ledger, merchant, numbers.clone())?;
    if numbers.start == 0 {
        let code = if ledger.has_stored_code { STORED_CODE } else { "" };
        create_database(&pool, database, &(fill_in(&[SCHEMA, code].concat(), &ledger, database) + &rows))
            .await
    } else {
        pool.insist(&rows).await.map(drop)
    }
}

/// The transactions that create and fill one merchant, to be sent one after another.
pub fn script(ledger: &Ledger, merchant: usize) -> Result<Vec<String>> {
    let Merchant { database, numbers, .. } = &ledger.merchants[merchant];
    let definitions = [format!("CREATE DATABASE {database}"), fill_in(SCHEMA, ledger, database)];
    let batches = ledger.batches(numbers.clone(), ROWS_PER_TRANSACTION);
    definitions.into_iter().map(Ok).chain(batches.map(|numbers| inserts(ledger, merchant, numbers))).collect()
}

fn fill_in(definitions: &str, ledger: &Ledger, database: &str) -> String {
    definitions.replace("{key}", ledger.keys.sql_type()).replace("{db}", database)
}

fn inserts(ledger: &Ledger, merchant: usize, numbers: Range<i64>) -> Result<String> {
    let [mut customers, mut balances, mut invoices, mut line_items] = [const { String::new() }; 4];
    for number in numbers {
        let (customer, mut billed) = (ledger.keys.literal(number), 0);
        for invoice in ledger.loaded_invoices(number) {
            let (id, total) = (ledger.keys.literal(invoice), ledger.invoice_total(invoice));
            billed += total;
            write!(invoices, ",({id},'{}',{customer},{total},false)", ledger.key(invoice))?;
            for (index, item) in ledger.line_items(invoice).enumerate() {
                write!(
                    line_items,
                    ",({id},{index},'{}',{},{})",
                    item.description, item.quantity, item.cents
                )?;
            }
        }
        let name = ledger.customer_name(AccountId { merchant, number });
        write!(customers, ",({customer},'{name}','billing-{number}@example.com',{billed})")?;
        write!(balances, ",({number},{OPENING_CENTS})")?;
    }
    let database = &ledger.merchants[merchant].database;
    let tables = [
        ("customers", customers),
        ("balances", balances),
        ("invoices", invoices),
        ("line_items", line_items),
    ];
    Ok(tables.map(|(table, rows)| format!("INSERT INTO {database}.{table} VALUES {}", &rows[1..])).join(";"))
}
