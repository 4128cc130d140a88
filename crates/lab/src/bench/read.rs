//! Read-only transactions, and what their answers must be.
//!
//! The statements of one read must agree with each other, show every write that was acknowledged
//! or seen before the read began, and show none that was refused or never sent.

use anyhow::{Context, Result, ensure};

use super::{
    archive::OldInvoice,
    ledger::{Account, AccountId, Count, Ledger, OPENING_CENTS},
};
use crate::client::{Answer, Row, Statement};

#[derive(Clone, Copy, Debug)]
pub enum Page {
    /// What a customer was billed, and the lines of the newest invoice.
    Billing,
    /// A customer's balance, and the last few invoices.
    Balance,
}

impl Page {
    fn count(self, account: &mut Account) -> &mut Count {
        match self {
            Self::Billing => &mut account.invoice_count,
            Self::Balance => &mut account.leg_count,
        }
    }
}

pub struct Read {
    page: Page,
    pub account: AccountId,
    at_least: u32,
    newest_invoice: i64,
    old_invoice: Option<OldInvoice>,
}

impl Read {
    pub fn begin(ledger: &Ledger, page: Page, account: AccountId, old_invoice: Option<OldInvoice>) -> Self {
        let mut known = ledger.account(account);
        Self {
            page,
            account,
            at_least: page.count(&mut known).at_least(),
            newest_invoice: known.newest_invoice,
            old_invoice,
        }
    }

    pub fn statements(&self, ledger: &Ledger) -> Vec<Statement> {
        let db = ledger.database(self.account);
        let of_account = |sql: String| Statement::new(sql).with(self.account.number);
        let of_customer = |sql: String| Statement::new(sql).with(ledger.keys.value(self.account.number));
        let mut statements = match self.page {
            Page::Billing => vec![
                of_customer(format!("SELECT name, billed FROM {db}.customers WHERE id = $1")),
                of_customer(format!("SELECT count(*), sum(total) FROM {db}.invoices WHERE customer = $1")),
                Statement::new(format!(
                    "SELECT i.customer, l.description, l.quantity * l.cents FROM {db}.invoices i \
                     JOIN {db}.line_items l ON l.invoice = i.id WHERE i.id = $1 ORDER BY l.item"
                ))
                .with(ledger.keys.value(self.newest_invoice)),
            ],
            Page::Balance => vec![
                of_account(format!("SELECT cents FROM {db}.balances WHERE account = $1")),
                of_account(format!(
                    "SELECT count(*), coalesce(sum(cents), 0) FROM {db}.payments WHERE account = $1"
                )),
                of_customer(format!(
                    "SELECT id, total FROM {db}.invoices WHERE customer = $1 ORDER BY {} DESC LIMIT 3",
                    ledger.keys.order()
                )),
            ],
        };
        statements.extend(self.old_invoice.map(|invoice| invoice.statement(ledger)));
        statements
    }

    pub fn check(&self, ledger: &Ledger, answers: &[Answer]) -> Result<()> {
        let [head, sums, details, rest @ ..] = answers else { anyhow::bail!("too few answers") };
        ensure!(rest.len() == usize::from(self.old_invoice.is_some()), "each statement needs one answer");
        self.old_invoice.iter().try_for_each(|invoice| invoice.check(rest.first()))?;
        let (head, sums) = (only_row(head)?, only_row(sums)?);
        self.check_count(ledger, integer(sums, 0)?)?;
        match self.page {
            Page::Billing => {
                ensure!(head.text(0) == Some(&ledger.customer_name(self.account)), "the wrong customer");
                ensure!(
                    integer(head, 1)? == integer(sums, 1)?,
                    "the amount billed is not the sum of the invoices"
                );
                self.check_line_items(ledger, &details.rows)
            }
            Page::Balance => {
                let expected = OPENING_CENTS + integer(sums, 1)?;
                ensure!(integer(head, 0)? == expected, "the balance is not the sum of the payments");
                self.check_last_invoices(ledger, &details.rows)
            }
        }
    }

    fn check_count(&self, ledger: &Ledger, shown: i64) -> Result<()> {
        let mut known = ledger.account(self.account);
        let count = self.page.count(&mut known);
        ensure!(shown >= self.at_least.into(), "stale: {shown} rows, but {} had committed", self.at_least);
        ensure!(
            shown <= count.possible.into(),
            "{shown} rows, but only {} can have committed",
            count.possible
        );
        count.seen = count.seen.max(shown as u32);
        Ok(())
    }

    fn check_line_items(&self, ledger: &Ledger, rows: &[Row]) -> Result<()> {
        let shown = rows.iter().map(|row| (ledger.keys.read(row, 0), row.text(1), row.integer(2)));
        let expected = ledger.line_items(self.newest_invoice).map(|item| {
            (Some(self.account.number), Some(item.description), Some(item.quantity * item.cents))
        });
        ensure!(shown.eq(expected), "not the lines of acknowledged invoice {}", self.newest_invoice);
        Ok(())
    }

    fn check_last_invoices(&self, ledger: &Ledger, rows: &[Row]) -> Result<()> {
        let id = |row: &Row| ledger.keys.read(row, 0).with_context(|| format!("{row:?} has no invoice's id"));
        let ids = rows.iter().map(id).collect::<Result<Vec<_>>>()?;
        let newest = *ids.first().context("no invoices")?;
        ensure!(newest >= self.newest_invoice, "stale: invoice {} is missing", self.newest_invoice);
        ensure!(rows.len() <= 3 && ids.is_sorted_by(|a, b| a > b), "not the last three");
        for (row, id) in rows.iter().zip(ids) {
            ensure!(integer(row, 1)? == ledger.invoice_total(id), "a wrong invoice total");
        }
        Ok(())
    }
}

pub fn only_row(answer: &Answer) -> Result<&Row> {
    ensure!(answer.rows.len() == 1, "{} rows where there must be one", answer.rows.len());
    Ok(&answer.rows[0])
}

pub fn integer(row: &Row, column: usize) -> Result<i64> {
    row.integer(column).with_context(|| format!("column {column} of {row:?} is not an integer"))
}
