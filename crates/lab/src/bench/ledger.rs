//! The generator's own books: who exists, what was sent, and what was acknowledged.
//!
//! Every answer is judged against them. A generator is the only writer of its accounts, so it can
//! bound what any read may show. What a row contains follows from the seed and the row's id, so
//! only ids and fates need remembering.

use std::{
    collections::HashSet,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicI64, AtomicU32, Ordering::Relaxed},
    },
    time::SystemTime,
};

use parking_lot::{Mutex, MutexGuard};

use super::{archive::ROW_BYTES, keys::Keys, options::DataOptions, report::Violations};

/// Enough that only a payment meant to overdraw ever does.
pub const OPENING_CENTS: i64 = 100_000_000_000;

/// Loaded invoices have ids below this.
const FIRST_WRITE_ID: i64 = 1 << 40;

pub struct Ledger {
    pub seed: u64,
    pub prefix: String,
    pub merchants: Vec<Merchant>,
    pub generator: u32,
    pub generators: u32,
    pub has_stored_code: bool,
    /// A shared table, in which each write then looks up a rate that is 1.
    pub rates: std::sync::OnceLock<String>,
    pub keys: Keys,
    /// Writes by their ids. It is kept only once it is asked for, since all lanes share its lock.
    pub acknowledged_at: OnceLock<Mutex<Vec<(i64, SystemTime)>>>,
    history: i64,
    writes_begun: AtomicI64,
    violations: Mutex<Violations>,
}

pub struct Merchant {
    pub database: String,
    /// This merchant's share of the traffic and the data, plus that of all busier ones.
    pub cumulative_share: f64,
    /// The numbers of this generator's customers, each of which has one account.
    pub numbers: Range<i64>,
    /// How many it has, numbered from 0. All generators read the same ones.
    pub old_invoices: i64,
    accounts: Vec<Mutex<Account>>,
    last_written: AtomicU32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccountId {
    pub merchant: usize,
    pub number: i64,
}

#[derive(Default)]
pub struct Account {
    pub invoice_count: Count,
    pub leg_count: Count,
    /// The highest invoice id that is known to have committed.
    pub newest_invoice: i64,
    /// Writes that have ended, without the loaded invoices.
    pub invoices: Vec<(i64, Fate)>,
    pub legs: Vec<(Leg, Fate)>,
}

/// A number of rows that only grows.
#[derive(Clone, Copy, Default)]
pub struct Count {
    pub acknowledged: u32,
    /// The most that a read has shown, which later reads must show too.
    pub seen: u32,
    /// Begun, and not known to be refused.
    pub possible: u32,
}

impl Count {
    pub fn at_least(self) -> u32 {
        self.acknowledged.max(self.seen)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Acknowledged,
    Refused,
    Unknown,
}

/// One party's row of a payment. The payer's is number 0, is negative, and names an invoice.
#[derive(Clone, Copy, Debug)]
pub struct Leg {
    pub payment: i64,
    pub number: u8,
    pub parties: u8,
    pub cents: i64,
    pub invoice: Option<i64>,
}

#[derive(Clone, Copy)]
pub struct LineItem {
    pub description: &'static str,
    pub quantity: i64,
    pub cents: i64,
}

impl Ledger {
    pub fn new(options: &DataOptions, seed: u64, prefix: String) -> Self {
        let shares = |zipf: f64| {
            let weights = (1..=options.merchants).map(move |rank| f64::from(rank).powf(-zipf));
            let total: f64 = weights.clone().sum();
            weights.map(move |weight| weight / total)
        };
        let shares = shares(options.zipf).zip(shares(options.data_zipf.unwrap_or(options.zipf)));
        let customers = options.customers.unwrap_or(options.merchants.saturating_mul(10).max(10_000));
        let generator = options.generator.unwrap_or(0);
        let history = i64::from(options.history);
        let loaded = Count { acknowledged: options.history, seen: 0, possible: options.history };
        let account = |number: i64| {
            let newest_invoice = (number + 1) * history - 1;
            Mutex::new(Account { invoice_count: loaded, newest_invoice, ..Account::default() })
        };
        let mut cumulative_share = 0.0;
        let merchants = shares.enumerate().map(|(index, (of_traffic, of_data))| {
            cumulative_share += of_traffic;
            let size = ((of_data * f64::from(customers)).round() as i64).max(2);
            let numbers = i64::from(generator) * size..i64::from(generator + 1) * size;
            Merchant {
                database: format!("{prefix}{index:05}"),
                cumulative_share,
                accounts: numbers.clone().map(account).collect(),
                numbers,
                old_invoices: (of_data * (options.old_invoices / ROW_BYTES) as f64).ceil() as i64,
                last_written: AtomicU32::new(0),
            }
        });
        Self {
            seed,
            merchants: merchants.collect(),
            prefix,
            generator,
            generators: options.generators,
            has_stored_code: options.stored_code,
            rates: Default::default(),
            keys: options.keys,
            acknowledged_at: OnceLock::new(),
            history,
            writes_begun: AtomicI64::new(0),
            violations: Mutex::default(),
        }
    }

    pub fn database(&self, account: AccountId) -> &str {
        &self.merchants[account.merchant].database
    }

    /// The database of the fee row.
    pub fn platform(&self) -> String {
        format!("{}platform", self.prefix)
    }

    pub fn account(&self, id: AccountId) -> MutexGuard<'_, Account> {
        let merchant = &self.merchants[id.merchant];
        merchant.accounts[(id.number - merchant.numbers.start) as usize].lock()
    }

    /// Where a stale read is most likely to show.
    pub fn last_written(&self, merchant: usize) -> AccountId {
        let Merchant { numbers, last_written, .. } = &self.merchants[merchant];
        AccountId { merchant, number: numbers.start + i64::from(last_written.load(Relaxed)) }
    }

    pub fn note_written(&self, id: AccountId) {
        let merchant = &self.merchants[id.merchant];
        merchant.last_written.store((id.number - merchant.numbers.start) as u32, Relaxed);
    }

    /// Ids rise, and no two generators share one.
    pub fn next_id(&self) -> i64 {
        let sequence = self.writes_begun.fetch_add(1, Relaxed);
        FIRST_WRITE_ID + sequence * i64::from(self.generators) + i64::from(self.generator)
    }

    pub fn loaded_invoices(&self, account_number: i64) -> Range<i64> {
        account_number * self.history..(account_number + 1) * self.history
    }

    /// Splits accounts into runs of about `rows` rows each, as they were loaded.
    pub fn batches(&self, numbers: Range<i64>, rows: i64) -> impl Iterator<Item = Range<i64>> + use<> {
        let size = (rows / (2 + 3 * self.history)).max(1);
        numbers.clone().step_by(size as usize).map(move |first| first..numbers.end.min(first + size))
    }

    /// The idempotency key of a write: scattered like a UUID, and unique since scrambling is one to one.
    pub fn key(&self, id: i64) -> String {
        format!("req-{:016x}", self.scramble(id))
    }

    pub fn customer_name(&self, id: AccountId) -> String {
        format!("Customer {:08x}", self.scramble((id.merchant as i64) << 32 | id.number) as u32)
    }

    /// One to three of them.
    pub fn line_items(&self, invoice: i64) -> impl Iterator<Item = LineItem> + use<> {
        const GOODS: [&str; 4] =
            ["Monthly plan", "Extra seats", "Metered usage, in thousands", "Priority support"];
        let bits = self.scramble(invoice);
        (0..=(bits >> 60) % 3).map(move |item| {
            let bits = (bits >> (20 * item)) as i64;
            LineItem {
                description: GOODS[(bits & 3) as usize],
                quantity: 1 + (bits >> 2 & 7),
                cents: 99 + (bits >> 5 & 0x3fff),
            }
        })
    }

    pub fn invoice_total(&self, invoice: i64) -> i64 {
        self.line_items(invoice).map(|item| item.quantity * item.cents).sum()
    }

    /// SplitMix64's finalizer.
    fn scramble(&self, id: i64) -> u64 {
        let bits = (id as u64).wrapping_add(self.seed);
        let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    }

    /// For a forced promotion. Reads may have shown such writes, so what they have seen is forgotten.
    pub fn doubt_all_after(&self, moment: SystemTime) -> usize {
        let times = self.acknowledged_at.get().expect("they have been timed").lock();
        let late: HashSet<_> = times.iter().filter(|(_, at)| *at > moment).map(|(id, _)| *id).collect();
        for account in self.merchants.iter().flat_map(|merchant| &merchant.accounts) {
            let Account { invoice_count, leg_count, invoices, legs, .. } = &mut *account.lock();
            (invoice_count.seen, leg_count.seen) = (0, 0);
            let invoices = invoices.iter_mut().map(|(id, fate)| (*id, fate));
            for (id, fate) in invoices.chain(legs.iter_mut().map(|(leg, fate)| (leg.payment, fate))) {
                if *fate == Fate::Acknowledged && late.contains(&id) {
                    *fate = Fate::Unknown;
                }
            }
        }
        late.len()
    }

    pub fn violation(&self, description: String) {
        let mut violations = self.violations.lock();
        violations.count += 1;
        if violations.examples.len() < 20 {
            violations.examples.push(description);
        }
    }

    pub fn violations(&self) -> Violations {
        self.violations.lock().clone()
    }
}
