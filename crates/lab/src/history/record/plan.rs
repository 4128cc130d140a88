//! Which transactions to run. Traffic is uneven over databases and over rows, because conflicts
//! and chains of undecided transactions only form where it is dense.

use std::collections::VecDeque;

use rand::{
    Rng, SeedableRng,
    distr::weighted::WeightedIndex,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    client::Style,
    history::{Action, Row, Table},
};

pub(super) const ACCOUNTS: u64 = 4;
/// Lists in use in each database. Only probes write the last.
const LISTS: usize = 5;
/// A read returns a whole list, so one this long is retired for a new one.
const LIST_LENGTH: u64 = 24;
/// How many recent payments may be delivered again.
const REDELIVERABLE: usize = 16;
const STYLES: [Style; 6] =
    [Style::Text, Style::Text, Style::Pipeline, Style::Prepared, Style::Stepwise, Style::Stepwise];

/// What a client means to do.
#[derive(Clone, Debug)]
pub struct Plan {
    pub style: Style,
    pub actions: Vec<Action>,
    /// It ends with ROLLBACK otherwise.
    pub commits: bool,
}

pub(super) struct Planner {
    random: StdRng,
    databases: WeightedIndex<f64>,
    /// For each database, how many appends have been planned for each of its lists.
    appends: Vec<[u64; LISTS]>,
    payments: VecDeque<Vec<Action>>,
    last_key: u64,
    last_transaction: u64,
    /// Whether a transaction with a ROLLBACK TO is always sent a statement at a time.
    pub avoids_reruns: bool,
}

impl Planner {
    pub fn new(databases: u32, seed: u64) -> Self {
        let zipf = (1..=databases).map(|rank| 1.0 / f64::from(rank));
        Self {
            random: StdRng::seed_from_u64(seed),
            databases: WeightedIndex::new(zipf).expect("the weights are positive"),
            appends: vec![[0; LISTS]; databases as usize],
            payments: VecDeque::new(),
            last_key: 0,
            last_transaction: 0,
            avoids_reruns: false,
        }
    }

    pub fn transaction_id(&mut self) -> u64 {
        self.last_transaction += 1;
        self.last_transaction
    }

    pub fn next(&mut self) -> Plan {
        let actions = match self.random.random_range(0..100) {
            0..35 => self.lists(),
            35..55 => self.payment(),
            55..63 => self.redelivery(),
            63..70 => self.inquiry(),
            70..90 => self.audit(),
            _ => self.second_thoughts(),
        };
        let style = *STYLES.choose(&mut self.random).expect("there are styles");
        let commits = !self.random.random_bool(if style == Style::Stepwise { 0.2 } else { 0.04 });
        let could_rerun = actions.contains(&Action::Undo);
        Plan {
            style: if could_rerun && self.avoids_reruns { Style::Stepwise } else { style },
            actions,
            commits,
        }
    }

    /// A write that conflicts with nothing, so that only an outage refuses it.
    pub fn probe(&mut self, database: u32) -> Plan {
        let actions = vec![Action::Append(self.list(database, LISTS - 1, true))];
        Plan { style: Style::Text, actions, commits: true }
    }

    /// Reads the rows of one database that change most, and may write one.
    pub fn touch(&mut self, database: u32, writes: bool) -> Plan {
        let account = Row { database, table: Table::Accounts, key: 0 };
        let list = self.list(database, LISTS - 1, writes);
        let mut actions = vec![Action::Read(account), Action::Read(list)];
        actions.extend(writes.then_some(Action::Append(list)));
        Plan { style: Style::Text, actions, commits: true }
    }

    /// Only reads, for a session that looks at the past: accounts, lists, and the rows of a recent payment.
    pub fn retrospect(&mut self) -> Plan {
        let mut actions = self.audit();
        for _ in 0..self.random.random_range(0..6) {
            let (database, slot) = (self.database(), self.random.random_range(0..LISTS));
            actions.push(Action::Read(self.list(database, slot, false)));
        }
        let payment = self.payments.get(self.random.random_range(0..REDELIVERABLE));
        actions.extend(payment.into_iter().flatten().filter_map(|action| action.row()).map(Action::Read));
        actions.shuffle(&mut self.random);
        actions.truncate(self.random.random_range(1..=2 * actions.len()));
        Plan { style: *STYLES.choose(&mut self.random).expect("there are styles"), actions, commits: true }
    }

    /// Reads and appends. Across databases, some participants only read.
    fn lists(&mut self) -> Vec<Action> {
        let count = *[1, 1, 2, 2, 3].choose(&mut self.random).expect("there are counts");
        let databases: Vec<_> = (0..count).map(|_| self.database()).collect();
        let steps = self.random.random_range(count..count + 4);
        (0..steps).map(|step| self.list_action(databases[step % count])).collect()
    }

    fn list_action(&mut self, database: u32) -> Action {
        let slot = self.hot(LISTS as u64 - 1) as usize;
        match self.random.random_range(0..10) {
            0..4 => Action::Read(self.list(database, slot, false)),
            4..8 => Action::Append(self.list(database, slot, true)),
            8 => Action::Extend(self.list(database, slot, false)),
            // The list that comes next, which may not have been started yet.
            _ => {
                let row = self.list(database, slot, false);
                Action::Extend(Row { key: row.key + LISTS as u64, ..row })
            }
        }
    }

    /// An idempotency key, then money from one account to one or two others. Balances wander, so
    /// the CHECK fails often.
    fn payment(&mut self) -> Vec<Action> {
        let (payer, cents) = (self.account(), self.random.random_range(1..300));
        let payees = if self.random.random_bool(0.2) { 2 } else { 1 };
        let mut actions: Vec<_> = (0..payees).map(|_| Action::Move(self.account(), cents)).collect();
        actions.push(Action::Move(payer, -cents * payees));
        actions.shuffle(&mut self.random);
        if self.random.random_bool(0.25) {
            actions.insert(self.random.random_range(0..=actions.len()), Action::Read(payer));
        }
        self.last_key += 1;
        let database = if self.random.random_bool(0.7) { payer.database } else { self.database() };
        actions.insert(0, Action::Claim(Row { database, table: Table::Payments, key: self.last_key }));
        self.payments.push_front(actions.clone());
        self.payments.truncate(REDELIVERABLE);
        actions
    }

    /// A payment again, often while its first delivery is undecided.
    fn redelivery(&mut self) -> Vec<Action> {
        let recent = self.hot(REDELIVERABLE as u64) as usize;
        self.payments.get(recent).cloned().unwrap_or_else(|| self.payment())
    }

    /// Asks whether a recent payment was made, and looks at one of its accounts.
    fn inquiry(&mut self) -> Vec<Action> {
        let rows: Vec<_> = self.redelivery().iter().filter_map(|action| action.row()).collect();
        let ask = if self.random.random_bool(0.5) { Action::ClaimIfFree } else { Action::Read };
        vec![ask(rows[0]), Action::Read(rows[rows.len() - 1])]
    }

    /// Only reads: every account of up to three databases.
    fn audit(&mut self) -> Vec<Action> {
        let databases: Vec<_> = (0..self.random.random_range(1..=3)).map(|_| self.database()).collect();
        let accounts = |database| (0..ACCOUNTS).map(move |key| Row { database, table: Table::Accounts, key });
        databases.into_iter().flat_map(accounts).map(Action::Read).collect()
    }

    /// Work that is rolled back to a savepoint, with other work around it.
    fn second_thoughts(&mut self) -> Vec<Action> {
        let database = self.database();
        let mut actions = vec![self.list_action(database), Action::Savepoint];
        actions.extend(match self.random.random_range(0..3) {
            0 => self.lists(),
            1 => self.payment(),
            _ => self.redelivery(),
        });
        let last = actions[actions.len() - 1].row().expect("plans end with a row");
        actions.extend([Action::Undo, Action::Read(last), self.list_action(database)]);
        actions
    }

    fn database(&mut self) -> u32 {
        self.random.sample(&self.databases) as u32
    }

    fn account(&mut self) -> Row {
        Row { database: self.database(), table: Table::Accounts, key: self.hot(ACCOUNTS) }
    }

    fn list(&mut self, database: u32, slot: usize, appends_to_it: bool) -> Row {
        let appends = &mut self.appends[database as usize][slot];
        let key = *appends / LIST_LENGTH * LISTS as u64 + slot as u64;
        *appends += u64::from(appends_to_it);
        Row { database, table: Table::Lists, key }
    }

    /// Below `count`, and more often low than high.
    fn hot(&mut self, count: u64) -> u64 {
        self.random.random_range(0..count).min(self.random.random_range(0..count))
    }
}
