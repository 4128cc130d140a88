//! How soon a lost node's databases serve again, and how little the others notice. These bars are
//! well inside promise 5, and simulated time makes them exact.

use std::time::Duration;

use lab::history::{Action, Outcome, outages};

use super::{LONGEST_STALL, Step};
use crate::{Cluster, Halt, cluster::list, millis, secs};

const AFTER_ONE_FAILURE: Duration = secs(3);
const DETOUR_WITHIN: Duration = secs(20);

pub async fn an_owner_is_killed(cluster: &Cluster) -> Step {
    recovers_within(cluster, |owner| cluster.kill(owner)).await
}

pub async fn an_owner_is_paused(cluster: &Cluster) -> Step {
    recovers_within(cluster, |owner| cluster.pause(owner)).await
}

pub async fn an_owner_is_cut_from_its_peers(cluster: &Cluster) -> Step {
    recovers_within(cluster, |owner| cluster.set_isolated(owner, true)).await
}

pub async fn an_owner_is_cut_from_the_bucket(cluster: &Cluster) -> Step {
    recovers_within(cluster, |owner| cluster.bucket.set_reachable(owner, false)).await
}

/// The owner cannot know whether the write will land, but it must not keep the client waiting to find out.
pub async fn a_write_to_an_owner_that_is_cut_from_the_bucket_is_soon_answered(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, gateway, _] = cluster.cast()?;
    cluster.bucket.set_reachable(owner, false);
    tokio::select! {
        biased;
        _ = cluster.serves(gateway, 0) => Ok(()),
        () = cluster.sleep(secs(5)) => Err(Halt::Wrong("a write had no answer after 5 s".into())),
    }
}

/// Slow refusals would fill the client's pool, which healthy databases share.
pub async fn a_refusal_is_prompt_and_names_its_database(cluster: &Cluster) -> Step {
    let [owner, gateway, _] = cluster.cast()?;
    let healthy = cluster.databases().find(|&it| cluster.owner(it) != Some(owner)).ok_or(Halt::Astray)?;
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    let write = |database| format!("CREATE TABLE d{database}.refused (n int);");
    cluster.executor.make_work_free();
    cluster.pause(owner);
    cluster.sleep(millis(1100)).await;
    for sql in [write(0), write(healthy) + &write(0)] {
        let mut times = [Duration::ZERO; 5];
        for time in &mut times {
            let (sent, heard) = (cluster.world.now(), client.query(&sql).await);
            if !heard.as_ref().is_err_and(|it| it.to_string().contains("\"d0\", its owner has stopped")) {
                return Err(Halt::Wrong(format!("{sql} gave {heard:?}")));
            }
            *time = cluster.world.now() - sent;
        }
        // The median, since any task may be scheduled late.
        times.sort();
        super::chains::within(millis(5), times[2])?;
    }
    Ok(())
}

/// Its heir reads a snapshot and a log that are out of date by the time that it is replaced.
pub async fn a_suspect_goes_on_committing(cluster: &Cluster) -> Step {
    let [owner, gateway, _] = cluster.cast()?;
    let write_through = async |node, time| {
        let ends = cluster.world.now() + time;
        while cluster.world.now() < ends {
            futures::join!(cluster.serves(node, 0), cluster.sleep(millis(50)));
        }
    };
    write_through(owner, secs(1)).await;
    cluster.set_isolated(owner, true);
    futures::join!(write_through(owner, secs(2)), write_through(gateway, secs(3)));
    Ok(())
}

/// Both still reach the third node, so neither is replaced. Once the cut has healed, the third is not needed.
pub async fn two_nodes_are_cut_from_each_other(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let ([one, other, third], lives) =
        (cluster.cast()?, || [0, 1, 2].map(|node| cluster.incarnation(node).ok()));
    let (before, payment) = (lives(), Vec::from_iter(cluster.databases().map(list).map(Action::Append)));
    let set_cut =
        |is_cut| [(one, other), (other, one)].map(|(from, to)| cluster.wires.set_cut(from, to, is_cut));
    set_cut(true);
    let pays_through = async |node| cluster.run(node, &payment).await == Outcome::Committed;
    let all_serve =
        async || cluster.serves(other, 0).await && pays_through(one).await && pays_through(other).await;
    if !cluster.until(DETOUR_WITHIN, all_serve).await || lives() != before {
        return Err(Halt::Wrong("a cut between two nodes was not bypassed".into()));
    }
    set_cut(false);
    cluster.sleep(secs(4)).await;
    cluster.pause(third);
    match cluster.until(LONGEST_STALL, async || cluster.serves(other, 0).await).await {
        true => Ok(()),
        false => Err(Halt::Wrong("a detour outlived its cut".into())),
    }
}

async fn recovers_within(cluster: &Cluster, harm: impl FnOnce(usize)) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    let [victim, ..] = cluster.cast()?;
    let harmed: Vec<_> = cluster.databases().filter(|&it| cluster.owner(it) == Some(victim)).collect();
    harm(victim);
    cluster.sleep(secs(22)).await;

    let found = cluster.workload.inspect(|transactions| outages(transactions, LONGEST_STALL));
    tracing::info!(longest = ?found.iter().map(|it| it.length()).max(), "the outages");
    match found
        .iter()
        .find(|outage| outage.length() > AFTER_ONE_FAILURE || !harmed.contains(&outage.database))
    {
        Some(outage) => Err(Halt::Wrong(format!("{outage:?}, with {harmed:?} on the lost node"))),
        None => Ok(()),
    }
}
