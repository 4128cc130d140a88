//! A storm of transactions that read several databases, in the faults of every other storm.
//!
//! A wrong snapshot shows only if the rows that it read were being written at that moment. The usual workload
//! spreads itself over many rows and kinds of transaction. Here each database has one row in use, and the links are
//! slow enough for a write to become durable between any two calls of a joint snapshot.

use std::cell::Cell;

use front::Reads;
use futures::future::join_all;
use lab::{
    client::Style,
    history::{Action, Plan, Row, Session},
};

use super::{staging::stage_everything, tenants::make_statements_slow};
use crate::{
    Cluster, Dice, Halt, Setup, aborts::storm_of_aborts, chores::storm_with_chores, cluster::list,
    delays::storm_of_delays, millis, secs, storm::storm,
};

/// A read returns a whole list, so one that has had this many appends is retired for a new one.
const LIST_LENGTH: u64 = 40;

pub fn prepare(setup: &mut Setup) {
    // The seed's other choices are kept, so these come from one of them.
    let dice = Dice::new(setup.storm.as_nanos() as u64);
    setup.running = setup.running.max(3);
    (setup.shape.nodes, setup.shape.databases) = (setup.shape.nodes.max(3), dice.pick(&[2, 3, 3, 4]));
    (setup.shape.clients, setup.storm) = (1, setup.storm.min(secs(8)));
    setup.network_latency = millis(dice.pick(&[2, 15, 40]));
    setup.reads = dice.pick(&[Reads::Confirmed, Reads::Leased]);
    // Each of these has a storm of its own, and only here do they meet.
    let hardships: [fn(&mut Setup); 4] = [
        stage_everything,
        make_statements_slow,
        |setup| setup.node.protocol.gaps_per_term = 0,
        |setup| setup.memory_bytes = 512 << 10,
    ];
    hardships.into_iter().filter(|_| dice.chance(0.25)).for_each(|impose| impose(setup));
}

pub async fn storm_of_audits(cluster: &Cluster) -> Result<(), Halt> {
    let dice = &cluster.dice;
    let auditors = Auditors {
        cluster,
        appends: cluster.databases().map(|_| Cell::new(0)).collect(),
        is_over: Cell::new(false),
    };
    let faults = async {
        let stormed = match dice.within(0..5) {
            0 => storm_of_delays(cluster).await,
            1 => storm_of_aborts(cluster).await,
            2 => storm_with_chores(cluster).await,
            _ => storm(cluster).await,
        };
        auditors.is_over.set(true);
        stormed
    };
    // With few writers most snapshots take no lock, and with many they fall back on locks.
    let writers = (0..dice.within(1..6)).map(|_| auditors.client(Auditors::write));
    let readers = (0..dice.within(3..8)).map(|_| auditors.client(Auditors::audit));
    futures::join!(faults, join_all(writers), join_all(readers)).0
}

struct Auditors<'a> {
    cluster: &'a Cluster,
    /// For each database, how many appends have been planned.
    appends: Vec<Cell<u64>>,
    is_over: Cell<bool>,
}

impl Auditors<'_> {
    async fn client(&self, plan: fn(&Self) -> Vec<Action>) {
        let Cluster { dice, workload, .. } = self.cluster;
        let (mut session, longest_pause) = (None, dice.any_scale(millis(10), millis(200)));
        while !self.is_over.get() {
            self.cluster.sleep(dice.up_to(longest_pause)).await;
            if session.as_ref().is_none_or(Session::is_broken) || dice.chance(0.05) {
                session = workload.session(dice.within(self.cluster.machines())).await;
            }
            let Some(session) = &mut session else { continue };
            let style = dice.pick(&[Style::Text, Style::Pipeline, Style::Stepwise, Style::Stepwise]);
            session.run(&Plan { style, actions: plan(self), commits: dice.chance(0.9) }).await;
        }
    }

    /// Reads up to three databases, and perhaps one of them again.
    fn audit(&self) -> Vec<Action> {
        (0..self.cluster.dice.within(1..5)).map(|_| Action::Read(self.row(false))).collect()
    }

    /// Up to two appends, blind or after an audit. Some are made under a savepoint, and taken back.
    fn write(&self) -> Vec<Action> {
        let (dice, append) = (&self.cluster.dice, || Action::Append(self.row(true)));
        let mut actions = if dice.chance(0.4) { self.audit() } else { Vec::new() };
        if dice.chance(0.15) {
            let at = dice.within(0..actions.len() + 1);
            actions
                .splice(at..at, [Action::Savepoint, append(), Action::Read(self.row(false)), Action::Undo]);
        }
        actions.extend((0..dice.within(1..3)).map(|_| append()));
        actions.extend(dice.chance(0.2).then(|| Action::Read(self.row(false))));
        actions
    }

    /// The list that is in use in some database.
    fn row(&self, appends_to_it: bool) -> Row {
        let database = self.cluster.dice.within(0..self.appends.len());
        let appends = self.appends[database].get();
        self.appends[database].set(appends + u64::from(appends_to_it));
        let first = list(database as u32);
        Row { key: first.key + 1 + appends / LIST_LENGTH, ..first }
    }
}
