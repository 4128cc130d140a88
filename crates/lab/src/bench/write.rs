//! Invoices and payments, and what all the tries of one together say about its fate.
//!
//! Each begins by inserting its idempotency key, so a second delivery or a retry of one that did
//! commit hits a duplicate key and changes nothing. That error is an acknowledgment like any other.

use std::{cell::Cell, fmt::Write as _, time::SystemTime};

use anyhow::{Result, ensure};

use super::{
    keys::Keys,
    ledger::{AccountId, Fate, Ledger, Leg},
};
use crate::client::{Answer, Statement, Value};

pub enum Body {
    Invoice(AccountId),
    /// The legs are in account order, as an application that fears deadlocks would send them.
    Payment {
        legs: Vec<(AccountId, Leg)>,
        fee: i64,
        overdraws: bool,
    },
}

pub struct Write {
    id: i64,
    body: Body,
    committed: Cell<bool>,
    acknowledged: Cell<bool>,
    in_doubt: Cell<bool>,
}

/// What an amount is multiplied by.
fn rate(ledger: &Ledger, account: AccountId) -> String {
    let of_currency =
        |rates| format!(" * (SELECT rate FROM {rates} WHERE currency = {})", account.merchant % 150);
    ledger.rates.get().map(of_currency).unwrap_or_default()
}

impl Write {
    pub fn begin(ledger: &Ledger, id: i64, body: Body) -> Self {
        match &body {
            Body::Invoice(account) => ledger.account(*account).invoice_count.possible += 1,
            Body::Payment { legs, .. } => {
                legs.iter().for_each(|(account, _)| ledger.account(*account).leg_count.possible += 1)
            }
        }
        Self { id, body, committed: false.into(), acknowledged: false.into(), in_doubt: false.into() }
    }

    /// An invoice's account, or a payment's legs.
    pub fn accounts(&self) -> (Option<AccountId>, &[(AccountId, Leg)]) {
        match &self.body {
            Body::Invoice(account) => (Some(*account), &[]),
            Body::Payment { legs, .. } => (None, legs),
        }
    }

    pub fn overdraws(&self) -> bool {
        matches!(self.body, Body::Payment { overdraws: true, .. })
    }

    /// What an interactive client asks first: each total that it is about to change.
    pub fn lookups(&self, ledger: &Ledger) -> Vec<Statement> {
        let lookup = |account: &AccountId, column: &str, table: &str, key: &str, keys: Keys| {
            let db = ledger.database(*account);
            Statement::new(format!("SELECT {column} FROM {db}.{table} WHERE {key} = $1"))
                .with(keys.value(account.number))
        };
        match &self.body {
            Body::Invoice(account) => vec![lookup(account, "billed", "customers", "id", ledger.keys)],
            Body::Payment { legs, .. } => legs
                .iter()
                .map(|(account, _)| lookup(account, "cents", "balances", "account", Keys::Integer))
                .collect(),
        }
    }

    /// Given the totals that the lookups showed, it overwrites them. Given none, it adds to them.
    pub fn statements(&self, ledger: &Ledger, totals: &[i64]) -> Vec<Statement> {
        match &self.body {
            Body::Invoice(account) if ledger.has_stored_code => vec![self.invoice_by_call(ledger, *account)],
            Body::Invoice(account) => self.invoice(ledger, *account, totals.first()),
            Body::Payment { legs, fee, .. } => self.payment(ledger, legs, *fee, totals),
        }
    }

    fn invoice(&self, ledger: &Ledger, account: AccountId, billed: Option<&i64>) -> Vec<Statement> {
        let db = ledger.database(account);
        let (total, keys) = (ledger.invoice_total(self.id), ledger.keys);
        let invoice = Statement {
            sql: format!("INSERT INTO {db}.invoices (id, key, customer, total) VALUES ($1, $2, $3, $4)"),
            parameters: vec![
                keys.value(self.id),
                ledger.key(self.id).into(),
                keys.value(account.number),
                total.into(),
            ],
        };
        let mut lines = Statement::new(format!(
            "INSERT INTO {db}.line_items (invoice, item, description, quantity, cents) VALUES"
        ));
        for (index, item) in ledger.line_items(self.id).enumerate() {
            let (comma, n) = (if index == 0 { "" } else { "," }, index * 5);
            write!(lines.sql, "{comma} (${}, ${}, ${}, ${}, ${})", n + 1, n + 2, n + 3, n + 4, n + 5)
                .expect("strings grow");
            lines = lines
                .with(keys.value(self.id))
                .with(index as i64)
                .with(item.description)
                .with(item.quantity)
                .with(item.cents);
        }
        let (sum, billed) = billed.map_or(("billed + ", 0), |billed| ("", *billed));
        let rate = rate(ledger, account);
        let customer =
            Statement::new(format!("UPDATE {db}.customers SET billed = {sum}$1{rate} WHERE id = $2"));
        vec![invoice, lines, customer.with(billed + total).with(keys.value(account.number))]
    }

    fn invoice_by_call(&self, ledger: &Ledger, account: AccountId) -> Statement {
        let mut call = Statement::new(format!("CALL {}.bill($1", ledger.database(account)));
        call = call
            .with(ledger.keys.value(self.id))
            .with(ledger.key(self.id))
            .with(ledger.keys.value(account.number))
            .with(ledger.invoice_total(self.id));
        for item in ledger.line_items(self.id) {
            call = call.with(item.description).with(item.quantity).with(item.cents);
        }
        call.sql.extend((2..=call.parameters.len()).map(|number| format!(", ${number}")));
        call.sql.push(')');
        call
    }

    fn payment(
        &self,
        ledger: &Ledger,
        legs: &[(AccountId, Leg)],
        fee: i64,
        totals: &[i64],
    ) -> Vec<Statement> {
        let mut statements = Vec::with_capacity(2 * legs.len() + 2);
        for (index, (account, leg)) in legs.iter().enumerate() {
            let db = ledger.database(*account);
            let insert = match ledger.has_stored_code {
                true => format!("SELECT {db}.pay($1, $2, $3, $4, $5)"),
                false => format!(
                    "INSERT INTO {db}.payments (key, leg, account, invoice, cents) VALUES ($1, $2, $3, $4, $5)"
                ),
            };
            let insert = Statement::new(insert).with(ledger.key(self.id)).with(i64::from(leg.number));
            let invoice = leg.invoice.map_or(Value::Null, |number| ledger.keys.value(number));
            statements.push(insert.with(account.number).with(invoice).with(leg.cents));
            if ledger.has_stored_code {
                continue;
            }

            let (sum, cents) = totals.get(index).map_or(("cents + ", 0), |cents| ("", *cents));
            let rate = rate(ledger, *account);
            let update =
                Statement::new(format!("UPDATE {db}.balances SET cents = {sum}$1{rate} WHERE account = $2"));
            statements.push(update.with(cents + leg.cents).with(account.number));
            if let Some(invoice) = leg.invoice {
                let settle = Statement::new(format!("UPDATE {db}.invoices SET paid = true WHERE id = $1"));
                statements.push(settle.with(ledger.keys.value(invoice)));
            }
        }
        if fee > 0 {
            let (db, n) = (ledger.platform(), ledger.generator);
            let collect =
                Statement::new(format!("UPDATE {db}.fees SET cents_{n} = cents_{n} + $1 WHERE id = 1"));
            statements.push(collect.with(fee));
        }
        statements
    }

    /// One try succeeded with these answers.
    pub fn committed(&self, ledger: &Ledger, answers: &[Answer]) -> Result<()> {
        self.acknowledge(ledger);
        ensure!(!self.committed.replace(true), "committed twice under one idempotency key");
        ensure!(!self.overdraws(), "overdrew its account");
        let mut counts = answers.iter().map(Answer::count);
        let right = match &self.body {
            Body::Invoice(_) if ledger.has_stored_code => answers.len() == 1,
            Body::Payment { legs, fee, .. } if ledger.has_stored_code => {
                counts.eq(std::iter::repeat_n(Some(1), legs.len() + usize::from(*fee > 0)))
            }
            Body::Invoice(_) => counts.eq([1, ledger.line_items(self.id).count() as u64, 1].map(Some)),
            Body::Payment { legs, fee, .. } => {
                counts.len() == 2 * legs.len() + 1 + usize::from(*fee > 0)
                    && counts.all(|count| count == Some(1))
            }
        };
        ensure!(right, "wrong row counts");
        Ok(())
    }

    /// From now on every read must show it.
    pub fn acknowledge(&self, ledger: &Ledger) {
        if self.acknowledged.replace(true) {
            return;
        }
        if let Some(times) = ledger.acknowledged_at.get() {
            times.lock().push((self.id, SystemTime::now()));
        }
        match &self.body {
            Body::Invoice(account) => {
                let mut known = ledger.account(*account);
                known.invoice_count.acknowledged += 1;
                known.newest_invoice = known.newest_invoice.max(self.id);
                ledger.note_written(*account);
            }
            Body::Payment { legs, .. } => {
                for (account, _) in legs {
                    ledger.account(*account).leg_count.acknowledged += 1;
                    ledger.note_written(*account);
                }
            }
        }
    }

    /// One try ended with an unknown outcome.
    pub fn doubt(&self) {
        self.in_doubt.set(true);
    }

    /// Enters its fate in the ledger, once every delivery has ended.
    pub fn end(self, ledger: &Ledger) {
        let fate = match (self.acknowledged.get(), self.in_doubt.get()) {
            (true, _) => Fate::Acknowledged,
            (false, true) => Fate::Unknown,
            (false, false) => Fate::Refused,
        };
        if fate == Fate::Acknowledged && !self.committed.get() && !self.in_doubt.get() {
            ledger
                .violation(format!("{} hit a duplicate key, yet every try was refused", ledger.key(self.id)));
        }
        let fate = if self.overdraws() { Fate::Refused } else { fate };
        let refused = u32::from(fate == Fate::Refused);
        match self.body {
            Body::Invoice(account) => {
                let mut known = ledger.account(account);
                known.invoice_count.possible -= refused;
                known.invoices.push((self.id, fate));
            }
            Body::Payment { legs, .. } => {
                for (account, leg) in legs {
                    let mut known = ledger.account(account);
                    known.leg_count.possible -= refused;
                    known.legs.push((leg, fate));
                }
            }
        }
    }
}
