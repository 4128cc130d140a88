//! A merchant's database and its month-end transactions, for the benchmarks.

use rusqlite::{Connection, Result};

pub const SCHEMA: &str = "
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, cents INTEGER);
    CREATE TABLE invoices (id INTEGER PRIMARY KEY, key TEXT, account INTEGER, cents INTEGER, memo TEXT);
    CREATE TABLE items (id INTEGER PRIMARY KEY, invoice INTEGER, cents INTEGER, what TEXT);
    CREATE UNIQUE INDEX by_key ON invoices (key);
    CREATE INDEX by_account ON invoices (account);
    PRAGMA user_version = 1;";

/// What each account adds to the file, roughly.
pub const ACCOUNT_BYTES: u64 = 1600;

/// Adds accounts with four invoices of two items each.
pub fn load(sqlite: &Connection, accounts: std::ops::Range<u64>) -> Result<()> {
    let rows = |each: u64| {
        let (first, last) = (accounts.start * each, accounts.end * each - 1);
        format!("WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i < {last})")
    };
    let text =
        "printf('%x monthly subscription, standard plan, billed in arrears %x', i * 2654435761, i * 40503)";
    sqlite.execute_batch(&format!(
        "BEGIN;
         {} INSERT INTO accounts SELECT i, {text}, 1000000 FROM n;
         {} INSERT INTO invoices SELECT i, printf('%012d-%x', i, i * 2654435761), i / 4, i % 9973, {text} FROM n;
         {} INSERT INTO items SELECT i, i / 2, i % 997, {text} FROM n;
         COMMIT",
        rows(1),
        rows(4),
        rows(8)
    ))
}

/// Bills a random account under a random key: three tables and two indexes.
pub fn bill(sqlite: &Connection, accounts: u64, random: u64) -> Result<()> {
    let account = (random % accounts) as i64;
    let key = format!("{:012}-{random:x}", (random >> 32) % (4 * accounts));
    sqlite.prepare_cached("BEGIN")?.execute([])?;
    sqlite
        .prepare_cached("INSERT INTO invoices VALUES (NULL, ?, ?, 1999, 'month end')")?
        .execute((key, account))?;
    let invoice = sqlite.last_insert_rowid();
    for cents in [999, 1000] {
        sqlite
            .prepare_cached("INSERT INTO items VALUES (NULL, ?, ?, 'subscription')")?
            .execute((invoice, cents))?;
    }
    sqlite.prepare_cached("UPDATE accounts SET cents = cents - 1999 WHERE id = ?")?.execute([account])?;
    sqlite.prepare_cached("COMMIT")?.execute([]).map(drop)
}

/// Reads a random account's balance and invoices.
pub fn enquire(sqlite: &Connection, accounts: u64, random: u64) -> Result<()> {
    let account = [(random % accounts) as i64];
    sqlite.prepare_cached("BEGIN")?.execute([])?;
    for query in
        ["SELECT cents FROM accounts WHERE id = ?", "SELECT cents FROM invoices WHERE account = ? LIMIT 1"]
    {
        sqlite.prepare_cached(query)?.exists(account)?;
    }
    sqlite.prepare_cached("COMMIT")?.execute([]).map(drop)
}
