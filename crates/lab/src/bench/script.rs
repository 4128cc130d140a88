//! The month-end's data, transactions and checks, for a driver that has its own clock and connections.

use std::{sync::Arc, time::Duration};

use anyhow::Result;

use super::{
    Options,
    ledger::Ledger,
    load,
    meter::Ending,
    workload::{Job, Workload},
};
use crate::client::{Answer, Failure, Statement};

pub struct Script {
    ledger: Arc<Ledger>,
    workload: Workload,
}

/// One transaction, through all its tries.
pub struct Order {
    ledger: Arc<Ledger>,
    job: Job,
}

impl Script {
    pub fn new(options: Options, seed: u64) -> Self {
        let ledger = Arc::new(Ledger::new(&options.data, seed, "m".into()));
        Self { workload: Workload::new(ledger.clone(), Arc::new(options), seed), ledger }
    }

    /// The transactions that create and fill a merchant's database.
    pub fn load(&self, merchant: usize) -> Result<Vec<String>> {
        load::script(&self.ledger, merchant)
    }

    /// A query for a merchant's last account, and that account's number.
    pub fn last_account(&self, merchant: usize) -> (String, i64) {
        let merchant = &self.ledger.merchants[merchant];
        let last = merchant.numbers.end - 1;
        (format!("SELECT account FROM {}.balances WHERE account = {last}", merchant.database), last)
    }

    /// The time to the next arrival.
    pub fn gap(&mut self, rate: f64) -> Duration {
        self.workload.gap(rate)
    }

    pub fn draw(&mut self) -> Order {
        Order { ledger: self.ledger.clone(), job: self.workload.draw().1 }
    }

    /// The first few answers that were wrong.
    pub fn violations(&self) -> Vec<String> {
        self.ledger.violations().examples
    }
}

impl Order {
    pub fn merchants(&self) -> impl Iterator<Item = usize> {
        self.job.merchants()
    }

    pub fn statements(&self) -> Vec<Statement> {
        self.job.statements(&self.ledger, &[])
    }

    /// Checks what a try was told. Returns false if there should be another.
    pub fn is_answered_by(&self, result: Result<Vec<Answer>, Failure>) -> bool {
        self.job.judge(&self.ledger, result, Ending::Committed).is_some()
    }

    pub fn end(self) {
        if let Job::Write(write) = self.job {
            write.end(&self.ledger);
        }
    }
}
