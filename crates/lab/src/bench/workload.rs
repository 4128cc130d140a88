//! Draws the next transaction: its kind by the mix, its merchants by Zipf, its customers evenly.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use super::{
    archive::OldInvoice,
    ledger::{AccountId, Ledger, Leg, OPENING_CENTS},
    meter::Ending,
    options::Options,
    pool::is_transient,
    read::{Page, Read},
    write::{Body, Write},
};
use crate::client::{Answer, Failure, Statement};

const FEE_CENTS: i64 = 30;

/// Latency is reported, and limited, for each of these apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Read,
    Write,
    Payment,
    /// The first request of a merchant that was idle.
    First,
    /// A contender's write of the one contended row.
    Contended,
}

impl Kind {
    pub const ALL: [Self; 5] = [Self::Read, Self::Write, Self::Payment, Self::First, Self::Contended];

    pub fn name(self) -> &'static str {
        ["read", "write", "payment", "first", "contended"][self as usize]
    }
}

pub enum Job {
    Read(Read),
    Write(Write),
}

impl Job {
    pub fn statements(&self, ledger: &Ledger, totals: &[i64]) -> Vec<Statement> {
        match self {
            Self::Read(read) => read.statements(ledger),
            Self::Write(write) => write.statements(ledger, totals),
        }
    }

    /// Checks what one try was told. `None` means that it should be tried again.
    pub fn judge(
        &self,
        ledger: &Ledger,
        result: Result<Vec<Answer>, Failure>,
        success: Ending,
    ) -> Option<Ending> {
        let complain = |wrong: String| {
            let statements: Vec<_> = self.statements(ledger, &[]).iter().map(Statement::to_string).collect();
            ledger.violation(format!("{wrong}, in: {}", statements.join("; ")));
        };
        match (result, self) {
            (Ok(answers), _) => {
                let checked = match self {
                    Job::Read(read) => read.check(ledger, &answers),
                    Job::Write(write) => write.committed(ledger, &answers),
                };
                checked.unwrap_or_else(|wrong| complain(format!("{wrong}: {answers:?}")));
                Some(success)
            }
            (Err(Failure::Unknown(_)), Job::Write(write)) => {
                write.doubt();
                None
            }
            (Err(failure), _) if is_transient(&failure) => None,
            (Err(failure), Job::Write(write)) if write.overdraws() && failure.code() == Some("23514") => {
                Some(Ending::Declined)
            }
            (Err(failure), Job::Write(write)) if !write.overdraws() && failure.code() == Some("23505") => {
                write.acknowledge(ledger);
                Some(success)
            }
            (Err(failure), _) => {
                complain(failure.to_string());
                Some(Ending::Failed)
            }
        }
    }

    pub fn merchants(&self) -> impl Iterator<Item = usize> {
        let (only, legs) = match self {
            Self::Read(read) => (Some(read.account), &[][..]),
            Self::Write(write) => write.accounts(),
        };
        only.into_iter().chain(legs.iter().map(|&(account, _)| account)).map(|account| account.merchant)
    }
}

pub struct Workload {
    ledger: Arc<Ledger>,
    options: Arc<Options>,
    /// The cumulative shares of the merchants that are not kept idle, packed for the search.
    shares: Vec<f64>,
    random: SmallRng,
}

impl Workload {
    pub fn new(ledger: Arc<Ledger>, options: Arc<Options>, seed: u64) -> Self {
        let active = &ledger.merchants[..ledger.merchants.len() - options.trouble.wave as usize];
        let shares = active.iter().map(|merchant| merchant.cumulative_share).collect();
        Self { ledger, options, shares, random: SmallRng::seed_from_u64(seed) }
    }

    /// The time to the next arrival of a Poisson process.
    pub fn gap(&mut self, rate: f64) -> Duration {
        Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / rate)
    }

    /// Whether a write is delivered again, and how much later. Half of those race the first delivery.
    pub fn redelivery(&mut self) -> Option<Duration> {
        let twice = self.percent(self.options.traffic.duplicates);
        twice.then(|| Duration::from_millis(self.random.random_range(0..600u64).saturating_sub(300)))
    }

    pub fn draw(&mut self) -> (Kind, Job) {
        let mix = self.options.traffic.mix;
        let merchant = self.merchant();
        match self.random.random::<f64>() {
            draw if draw < mix.reads => (Kind::Read, self.read(merchant)),
            draw if draw < mix.reads + mix.writes => (Kind::Write, self.invoice(merchant)),
            _ => (Kind::Payment, self.payment(merchant)),
        }
    }

    pub fn first_request(&mut self, merchant: usize) -> Job {
        if self.random.random() { self.read(merchant) } else { self.invoice(merchant) }
    }

    pub fn contended_invoice(&self) -> Job {
        let account = AccountId { merchant: 0, number: self.ledger.merchants[0].numbers.start };
        self.write(self.ledger.next_id(), Body::Invoice(account))
    }

    fn read(&mut self, merchant: usize) -> Job {
        let page = if self.random.random() { Page::Billing } else { Page::Balance };
        let account =
            if self.random.random() { self.ledger.last_written(merchant) } else { self.account(merchant) };
        let rows = self.ledger.merchants[merchant].old_invoices;
        let old_invoice = (rows > 0 && self.percent(self.options.traffic.old_reads))
            .then(|| OldInvoice { merchant, id: self.random.random_range(0..rows) });
        Job::Read(Read::begin(&self.ledger, page, account, old_invoice))
    }

    fn invoice(&mut self, merchant: usize) -> Job {
        let account = self.account(merchant);
        self.write(self.ledger.next_id(), Body::Invoice(account))
    }

    /// A customer of `merchant` pays the newest invoice, and the money goes to other databases.
    fn payment(&mut self, merchant: usize) -> Job {
        let payment = self.ledger.next_id();
        let parties = self.options.traffic.parties;
        let fee = if self.options.traffic.fee { FEE_CENTS } else { 0 };
        let overdraws = self.percent(self.options.traffic.overdrafts);
        let each = if overdraws { 1000 * OPENING_CENTS } else { self.random.random_range(100..50_000) };

        let payer = self.account(merchant);
        let invoice = Some(self.ledger.account(payer).newest_invoice);
        let cents = -(each * i64::from(parties - 1) + fee);
        let mut legs = vec![(payer, Leg { payment, number: 0, parties, cents, invoice })];
        let apart = self.shares.len() >= usize::from(parties);
        while legs.len() < usize::from(parties) {
            let merchant = self.merchant();
            let payee = self.account(merchant);
            if legs.iter().all(|(other, _)| if apart { other.merchant != merchant } else { *other != payee })
            {
                legs.push((
                    payee,
                    Leg { payment, number: legs.len() as u8, parties, cents: each, invoice: None },
                ));
            }
        }
        legs.sort_unstable_by_key(|(account, _)| *account);
        self.write(payment, Body::Payment { legs, fee, overdraws })
    }

    fn write(&self, id: i64, body: Body) -> Job {
        Job::Write(Write::begin(&self.ledger, id, body))
    }

    fn merchant(&mut self) -> usize {
        let draw = self.random.random::<f64>() * self.shares[self.shares.len() - 1];
        self.shares.partition_point(|share| *share < draw)
    }

    fn account(&mut self, merchant: usize) -> AccountId {
        AccountId {
            merchant,
            number: self.random.random_range(self.ledger.merchants[merchant].numbers.clone()),
        }
    }

    fn percent(&mut self, percent: f64) -> bool {
        self.random.random::<f64>() * 100.0 < percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interactive_mix_changes_only_defaults() {
        let Options { data, clients, .. } = Options::from_flags("--nodes 8 --interactive --zipf 0").unwrap();
        assert_eq!((data.merchants, data.zipf, clients.think), (1000, 0.0, Some(Duration::ZERO)));
    }

    #[test]
    fn the_defaults_are_the_month_end() {
        let options = Arc::new(Options::from_flags("--nodes 8").unwrap());
        let ledger = Arc::new(Ledger::new(&options.data, 1, "m".into()));
        assert_eq!(
            (ledger.merchants[0].numbers.end + 200) / 400,
            27,
            "the busiest has 2.7% of the customers"
        );
        let mut workload = Workload::new(ledger, options, 1);
        let (mut kinds, mut busiest, mut twice, mut time) = ([0; 3], 0, 0, Duration::ZERO);
        for _ in 0..200_000 {
            let (kind, job) = workload.draw();
            kinds[kind as usize] += 1;
            busiest += i32::from(job.merchants().any(|merchant| merchant == 0));
            twice += i32::from(workload.redelivery().is_some());
            time += workload.gap(50_000.0);
        }
        let near = |got: i32, expected: i32| (got - expected).abs() < expected / 10;
        assert!(near(kinds[0], 100_000) && near(kinds[1], 80_000) && near(kinds[2], 20_000), "{kinds:?}");
        assert!(near(busiest, 5_940) && near(twice, 2_000) && near(time.as_millis() as i32, 4_000));
    }
}
