//! Reads every row back after the run and compares it with the ledger.
//!
//! An acknowledged write must be there exactly once, a refused one absent, and an unknown one whole
//! or absent; every total must be the sum of its rows; and money must be conserved.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};

use super::{
    archive,
    keys::Keys,
    ledger::{Account, AccountId, Fate, Ledger, OPENING_CENTS},
    pool::Pool,
    read::{integer, only_row},
    report::Audit,
};
use crate::client::{Answer, Row};

/// As loaded. A long run multiplies them.
const ROWS_PER_QUERY: i64 = 1_000;

/// What some accounts contribute to the checks that span all of them.
#[derive(Default)]
struct Findings {
    totals: Audit,
    /// For each leg found of a payment whose outcome is unknown: the payment, and its parties.
    unknown_legs: Vec<(i64, u8)>,
}

/// Wrong rows become violations in the ledger. An error means that the audit could not be done.
pub async fn audit(pool: &Arc<Pool>, ledger: &Arc<Ledger>) -> Result<Audit> {
    let started = Instant::now();
    let batches = ledger.merchants.iter().enumerate().flat_map(|(index, merchant)| {
        ledger.batches(merchant.numbers.clone(), ROWS_PER_QUERY).map(move |numbers| (index, numbers))
    });
    let task = |(merchant, numbers)| audit_batch(pool.clone(), ledger.clone(), merchant, numbers);
    let mut audit = Audit::default();
    let mut legs_found = BTreeMap::new();
    for findings in pool.for_each("Auditing", batches.collect(), task).await? {
        audit.add(&findings.totals);
        findings.unknown_legs.into_iter().for_each(|leg| *legs_found.entry(leg).or_insert(0) += 1);
    }
    for ((payment, parties), found) in legs_found {
        if found != parties {
            ledger.violation(format!(
                "torn: payment {} has {found} of its {parties} legs",
                ledger.key(payment)
            ));
        }
    }
    archive::audit(pool, ledger).await?;
    let fees =
        pool.insist(&format!("SELECT cents_{} FROM {}.fees", ledger.generator, ledger.platform())).await?;
    audit.cents_gained += integer(only_row(fees.first().context("no answer")?)?, 0)?;
    if audit.cents_gained != 0 {
        ledger.violation(format!("money is not conserved: {:+} cents", audit.cents_gained));
    }
    Ok(Audit { seconds: started.elapsed().as_secs_f64(), ..audit })
}

async fn audit_batch(
    pool: Arc<Pool>,
    ledger: Arc<Ledger>,
    merchant: usize,
    numbers: Range<i64>,
) -> Result<Findings> {
    let db = &ledger.merchants[merchant].database;
    let [customers, range] = [ledger.keys, Keys::Integer].map(|keys| keys.among(numbers.clone()));
    let sql = format!(
        "SELECT id, billed FROM {db}.customers WHERE id {customers};
         SELECT account, cents FROM {db}.balances WHERE account {range};
         SELECT i.customer, i.id, i.key, i.total, i.paid, l.description, l.quantity, l.cents
         FROM {db}.invoices i LEFT JOIN {db}.line_items l ON l.invoice = i.id
         WHERE i.customer {customers} ORDER BY i.customer, i.id, l.item;
         SELECT account, key, leg, invoice, cents FROM {db}.payments WHERE account {range}"
    );
    let mut answers = pool.insist(&sql).await?;
    ensure!(answers.len() == 4, "four statements gave {} answers", answers.len());
    let keys = [ledger.keys, Keys::Integer, ledger.keys, Keys::Integer];
    for (answer, keys) in answers.iter_mut().zip(keys) {
        answer.rows.sort_by_cached_key(|row| keys.read(row, 0));
    }
    let mut findings = Findings::default();
    for number in numbers {
        let id = AccountId { merchant, number };
        let [customer, balance, lines, legs] =
            [0, 1, 2, 3].map(|table| rows_of(&answers[table], keys[table], number));
        let stored =
            Stored { ledger: &ledger, id, known: &ledger.account(id), customer, balance, lines, legs };
        if let Err(wrong) = stored.check(&mut findings) {
            ledger.violation(format!("{db}, account {number}: {wrong}"));
        }
    }
    Ok(findings)
}

fn rows_of(answer: &Answer, keys: Keys, account: i64) -> &[Row] {
    let first_of = |account| answer.rows.partition_point(|row| keys.read(row, 0) < Some(account));
    &answer.rows[first_of(account)..first_of(account + 1)]
}

/// One account's rows, beside what the ledger knows of it.
struct Stored<'a> {
    ledger: &'a Ledger,
    id: AccountId,
    known: &'a Account,
    customer: &'a [Row],
    balance: &'a [Row],
    /// Invoices joined with their line items.
    lines: &'a [Row],
    legs: &'a [Row],
}

impl Stored<'_> {
    fn check(&self, findings: &mut Findings) -> Result<()> {
        let ([customer], [balance]) = (self.customer, self.balance) else { bail!("lost or doubled") };
        let gained = integer(balance, 1)? - OPENING_CENTS;
        findings.totals.accounts += 1;
        findings.totals.cents_gained += gained;
        let (moved, paid) = self.check_payments(findings)?;
        ensure!(gained == moved, "the balance changed by {gained}, but the payments add up to {moved}");
        let (billed, invoiced) = (integer(customer, 1)?, self.check_invoices(&paid, findings)?);
        ensure!(billed == invoiced, "billed {billed}, but the invoices add up to {invoiced}");
        Ok(())
    }

    /// Gives their sum, and the invoices that they paid.
    fn check_payments(&self, findings: &mut Findings) -> Result<(i64, BTreeSet<i64>)> {
        let mut rows: BTreeMap<_, _> =
            self.legs.iter().map(|row| (row.text(1).unwrap_or("NULL"), row)).collect();
        ensure!(rows.len() == self.legs.len(), "a payment is there twice");
        let (mut moved, mut paid) = (0, BTreeSet::new());
        for &(leg, fate) in &self.known.legs {
            let key = self.ledger.key(leg.payment);
            let row = rows.remove(key.as_str());
            check_presence(fate, row.is_some(), "payment", &key)?;
            if leg.number == 0 {
                findings.totals.count(fate);
            }
            let Some(row) = row else { continue };
            let expected = (Some(leg.number.into()), leg.invoice, Some(leg.cents));
            ensure!(
                (row.integer(2), self.ledger.keys.read(row, 3), row.integer(4)) == expected,
                "{row:?} should be {leg:?}"
            );
            moved += leg.cents;
            paid.extend(leg.invoice);
            if fate == Fate::Unknown {
                findings.unknown_legs.push((leg.payment, leg.parties));
            }
        }
        ensure!(rows.is_empty(), "payments that nobody sent: {:?}", rows.values());
        ensure!(self.legs.len() >= self.known.leg_count.seen as usize, "a payment that was read is gone");
        Ok((moved, paid))
    }

    /// Gives their sum.
    fn check_invoices(&self, paid: &BTreeSet<i64>, findings: &mut Findings) -> Result<i64> {
        let invoices = self.lines.chunk_by(|a, b| a.text(1) == b.text(1));
        let mut rows: BTreeMap<_, _> =
            invoices.map(|lines| (self.ledger.keys.read(&lines[0], 1), lines)).collect();
        ensure!(rows.len() >= self.known.invoice_count.seen as usize, "an invoice that was read is gone");
        self.known.invoices.iter().for_each(|(_, fate)| findings.totals.count(*fate));
        let loaded = self.ledger.loaded_invoices(self.id.number).map(|id| (id, Fate::Acknowledged));
        let mut invoiced = 0;
        for (id, fate) in loaded.chain(self.known.invoices.iter().copied()) {
            let (key, total) = (self.ledger.key(id), self.ledger.invoice_total(id));
            let lines = rows.remove(&Some(id));
            check_presence(fate, lines.is_some(), "invoice", &key)?;
            let Some(lines) = lines else { continue };
            let head = (lines[0].text(2), lines[0].integer(3), lines[0].boolean(4));
            let items = lines.iter().map(|line| (line.text(5), line.integer(6), line.integer(7)));
            let expected = self.ledger.line_items(id);
            let right = head == (Some(key.as_str()), Some(total), Some(paid.contains(&id)))
                && items
                    .eq(expected.map(|item| (Some(item.description), Some(item.quantity), Some(item.cents))));
            ensure!(right, "invoice {key} is not as it was written: {lines:?}");
            invoiced += total;
        }
        ensure!(rows.is_empty(), "invoices that nobody sent: {:?}", rows.values());
        Ok(invoiced)
    }
}

fn check_presence(fate: Fate, present: bool, noun: &str, key: &str) -> Result<()> {
    ensure!(present || fate != Fate::Acknowledged, "lost: {noun} {key} was acknowledged");
    ensure!(!present || fate != Fate::Refused, "{noun} {key} was refused, yet is there");
    Ok(())
}

impl Audit {
    fn count(&mut self, fate: Fate) {
        match fate {
            Fate::Acknowledged => self.acknowledged += 1,
            Fate::Refused => self.refused += 1,
            Fate::Unknown => self.unknown += 1,
        }
    }

    /// The parts ran side by side, so together they took as long as the slowest.
    pub(super) fn add(&mut self, other: &Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.accounts += other.accounts;
        self.acknowledged += other.acknowledged;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.cents_gained += other.cents_gained;
    }
}
