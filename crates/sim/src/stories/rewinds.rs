//! A payment is aborted just after a second one has built on it.
//!
//! The abort comes from a connection that is reset, and not from a deadline. A node that lets one payment's deadline
//! pass is given up by the next payment too, which would then never reach its race.

use futures::join;
use lab::history::{Action, OPENING_CENTS, Row, Table};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, cluster::list, millis, secs};

/// Long enough for a few messages, and far shorter than any deadline.
const MOMENT: std::time::Duration = millis(10);

#[derive(Clone, Copy)]
struct Party {
    database: u32,
    node: usize,
}

/// Two payments that share the middle database. Each is coordinated by the owner of its earlier name.
struct Chain {
    first: Party,
    middle: Party,
    last: Party,
}

impl Chain {
    /// The middle node is not the sequencer, so that a coordinator needs nothing of it before the lock.
    fn cast(cluster: &Cluster) -> Step<Self> {
        let sequencer = cluster.sequencer()?;
        let party = |database| Some(Party { database, node: cluster.owner(database)? });
        let parties = Vec::from_iter(cluster.databases().filter_map(party));
        let around = |(index, &middle): (usize, &Party)| {
            let first = *parties[..index].iter().find(|it| it.node != middle.node)?;
            let last = *parties[index..].iter().find(|it| ![first.node, middle.node].contains(&it.node))?;
            (middle.node != sequencer).then_some(Self { first, middle, last })
        };
        parties.iter().enumerate().find_map(around).ok_or(Halt::Astray)
    }

    /// Runs `meanwhile` once `payment` is prepared in the middle, and is waiting for its other vote.
    async fn prepare(
        &self,
        cluster: &Cluster,
        payment: &[Action],
        meanwhile: impl Future<Output = ()>,
    ) -> Step {
        let vote = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(self.first.node));
        let watch = async {
            cluster.reach(&vote).await?;
            meanwhile.await;
            drop(vote);
            Ok(())
        };
        join!(cluster.run(self.first.node, payment), watch).1
    }

    /// Loses the vote that the first payment is waiting for, once the second has got as far as it can.
    async fn abort(&self, cluster: &Cluster) {
        cluster.sleep(MOMENT + cluster.dice.up_to(4 * MOMENT)).await;
        cluster.wires.reset(self.middle.node, self.first.node);
        cluster.sleep(MOMENT).await;
    }

    /// The first is aborted after the second has run in the middle, and before it prepares there.
    async fn abort_under_a_lock(&self, cluster: &Cluster, first: &[Action], second: &[Action]) -> Step {
        let hold_up_the_grant = |is_cut| cluster.wires.set_cut(self.middle.node, self.last.node, is_cut);
        let meanwhile = async {
            hold_up_the_grant(true);
            join!(cluster.run(self.last.node, second), async {
                self.abort(cluster).await;
                hold_up_the_grant(false);
            });
        };
        self.prepare(cluster, first, meanwhile).await
    }
}

fn transfer(from: Party, to: Party, cents: i64) -> [Action; 2] {
    let account = |party: Party| Row { database: party.database, table: Table::Accounts, key: 0 };
    [Action::Move(account(from), -cents), Action::Move(account(to), cents)]
}

/// The second is prepared on the first, which aborts before that prepare is durable.
pub async fn an_abort_overtakes_an_early_vote(cluster: &Cluster) -> Step {
    let chain @ Chain { first, middle, last } = Chain::cast(cluster)?;
    let [one, two] = [first, last].map(|other| [middle, other].map(|it| Action::Append(list(it.database))));
    let meanwhile = async {
        let vote = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(middle.node));
        join!(cluster.run(last.node, &two), async {
            chain.abort(cluster).await;
            drop(vote);
        });
    };
    chain.prepare(cluster, &one, meanwhile).await
}

/// A second payment finds a duplicate key under its lock, and then the first is aborted.
pub async fn a_duplicate_outlives_its_original(cluster: &Cluster) -> Step {
    let chain @ Chain { first, middle, last } = Chain::cast(cluster)?;
    let key = Action::Claim(Row { database: middle.database, table: Table::Payments, key: 1 });
    let append = |party: Party| Action::Append(list(party.database));
    let [one, two] = [first, last].map(|other| [key, append(middle), append(other)]);
    chain.abort_under_a_lock(cluster, &one, &two).await
}

/// A debit finds money enough under its lock, and then the credit that brought it is aborted.
pub async fn a_debit_outlives_its_funds(cluster: &Cluster) -> Step {
    let chain @ Chain { first, middle, last } = Chain::cast(cluster)?;
    let (credit, debit) = (transfer(first, middle, OPENING_CENTS), transfer(middle, last, 2 * OPENING_CENTS));
    chain.abort_under_a_lock(cluster, &credit, &debit).await
}

/// The second payment reads what the first wrote, and must not tell its client so once the first is aborted.
pub async fn an_answer_outlives_what_it_saw(cluster: &Cluster) -> Step {
    let chain @ Chain { first, middle, last } = Chain::cast(cluster)?;
    let append = |party: Party| Action::Append(list(party.database));
    let second = [Action::Read(list(middle.database)), append(middle), append(last)];
    chain.abort_under_a_lock(cluster, &[middle, first].map(append), &second).await
}

/// A local debit is built on a credit, and both are dropped. One write then takes the credit's place and goes into
/// a snapshot, so that the debit in the log looks like the next entry.
pub async fn a_dropped_entry_outlives_a_snapshot(cluster: &Cluster) -> Step {
    let chain @ Chain { first, middle, last } = Chain::cast(cluster)?;
    let account = |key| Row { database: middle.database, table: Table::Accounts, key };
    let debit = [(0, -2), (1, 2)].map(|(key, times)| Action::Move(account(key), times * OPENING_CENTS));
    let meanwhile = async {
        join!(cluster.run(middle.node, &debit), chain.abort(cluster));
    };
    chain.prepare(cluster, &transfer(first, middle, OPENING_CENTS), meanwhile).await?;
    cluster.serves(middle.node, middle.database).await;
    cluster.sleep(secs(1)).await;
    cluster.kill(middle.node);
    cluster.expect(async || cluster.serves(last.node, middle.database).await).await
}

// The owner of the later name then coordinates, so the first payment's abort begins in the middle.
pub use a_debit_outlives_its_funds as a_debit_outlives_its_funds_without_shortcuts;
pub use a_duplicate_outlives_its_original as a_duplicate_outlives_its_original_without_shortcuts;
pub use an_abort_overtakes_an_early_vote as an_abort_overtakes_an_early_vote_without_shortcuts;
pub use an_answer_outlives_what_it_saw as an_answer_outlives_what_it_saw_without_shortcuts;
