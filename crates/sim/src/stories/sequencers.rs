//! Every payment needs a sequencer, so the loss of that one node must be over quickly for all the others.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::history::{Action, Outcome};

use super::{Step, chains::within, crowds::pay_through};
use crate::{Cluster, Halt, cluster::list, millis, secs};

/// For a transaction that touches none of the lost node's databases, retries included.
const BYSTANDERS_STALL: Duration = secs(1);
const OUTAGE_IN_A_SPLIT: Duration = secs(20);

pub async fn the_sequencer_is_killed(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| cluster.kill(node)).await
}

/// It wakes before its lease has run out, and goes on with its term as if nothing had happened.
pub async fn the_sequencer_is_paused(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| pause(cluster, node).await).await
}

pub async fn the_sequencer_is_cut_from_its_peers(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| {
        cluster.set_isolated(node, true);
        cluster.sleep(secs(3)).await;
        cluster.set_isolated(node, false);
    })
    .await
}

pub async fn the_sequencer_is_cut_from_the_bucket(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| {
        cluster.bucket.set_reachable(node, false);
        cluster.sleep(secs(3)).await;
        cluster.bucket.set_reachable(node, true);
    })
    .await
}

pub async fn the_sequencer_shuts_down(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| cluster.shut_down(node).await).await
}

pub async fn the_busiest_coordinator_is_paused(cluster: &Cluster) -> Step {
    let busiest = |cluster: &Cluster| cluster.owner_of("m0").ok_or(Halt::Astray);
    spare_bystanders(cluster, busiest, async |node| pause(cluster, node).await).await
}

/// Each half has a sequencer of its own, until one half gives its databases up.
pub async fn the_cluster_splits_in_two(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    for from in cluster.machines() {
        cluster.machines().for_each(|to| cluster.wires.set_cut(from, to, from % 2 != to % 2));
    }
    // In the end one half has every database, and so can commit a payment across them all.
    let (began, payment) =
        (cluster.world.now(), Vec::from_iter(cluster.databases().map(list).map(Action::Append)));
    let pays = async |node| cluster.run(node, &payment).await == Outcome::Committed;
    cluster.until(secs(60), async || join_all([0, 1].map(pays)).await.contains(&true)).await;
    let longest = cluster.world.now() - began;
    tracing::info!(?longest, "one half serves every database");
    within(OUTAGE_IN_A_SPLIT, longest)
}

async fn pause(cluster: &Cluster, node: usize) {
    cluster.pause(node);
    cluster.sleep(secs(3)).await;
    cluster.wake(node);
}

/// Harms one node amid a crowd of payments, and times payments among the busiest merchants elsewhere.
async fn spare_bystanders(
    cluster: &Cluster,
    victim: impl FnOnce(&Cluster) -> Step<usize>,
    harm: impl AsyncFnOnce(usize),
) -> Step {
    let fault = async || {
        let victim = victim(cluster)?;
        let owned = |merchant: usize| Some((merchant, cluster.owner_of(&format!("m{merchant}"))?));
        let bystanders: Vec<_> = (0..24).filter_map(owned).filter(|&(_, owner)| owner != victim).collect();
        let stalls =
            bystanders.windows(2).map(|pair| longest_stall(cluster, pair[0].1, [pair[0].0, pair[1].0]));
        let harm = async {
            cluster.sleep(millis(500)).await;
            harm(victim).await;
        };
        let longest = join!(harm, join_all(stalls)).1.into_iter().max().unwrap_or_default();
        tracing::info!(?longest, "the bystanders' longest stall");
        within(BYSTANDERS_STALL, longest)
    };
    pay_through(cluster, secs(30), fault).await.map(drop)
}

/// The longest that a transaction across two merchants took to commit, from its first try.
async fn longest_stall(cluster: &Cluster, node: usize, merchants: [usize; 2]) -> Duration {
    let Ok(mut connection) = cluster.log_in(node).await else { return Duration::MAX };
    let sql = merchants.map(|it| format!("UPDATE m{it}.books SET entries = entries;")).concat();
    let (ends, mut longest) = (cluster.world.now() + secs(6), Duration::ZERO);
    while cluster.world.now() < ends {
        let began = cluster.world.now();
        cluster.until(secs(30), async || connection.query(&sql).await.is_ok()).await;
        longest = longest.max(cluster.world.now() - began);
    }
    longest
}
