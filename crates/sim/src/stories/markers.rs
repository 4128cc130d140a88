//! A bucket with versioning, whose listings take time for every key that has ever been deleted.

use bucket::envelope;
use futures::future::join_all;
use lab::{bucket::Capacity, history::Action};

use super::{Step, chains::within};
use crate::{Cluster, Effect, Halt, Point, Requests, Setup, Verb, cluster::list, millis, secs};

pub fn prepare(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.node.protocol.compact_every, setup.work_is_free) = (millis(1), true);
}

fn charge_for_markers(cluster: &Cluster, micros: u64) {
    cluster.bucket.link.resize(Capacity { versioning: Some(micros), ..Capacity::default() });
}

/// Each key that `history` deletes stands for 200. All nodes then restart, and must soon serve again.
async fn restart_after(cluster: &Cluster, history: impl Future<Output = Step>) -> Step {
    charge_for_markers(cluster, 1);
    history.await?;
    cluster.warm_up().await;
    cluster.machines().for_each(|node| cluster.kill(node));
    charge_for_markers(cluster, 10_000);
    cluster.machines().for_each(|node| cluster.start(node));
    let serves = |database| cluster.until(secs(10), async move || cluster.serves(0, database).await);
    let served = join_all(cluster.databases().map(serves)).await;
    charge_for_markers(cluster, 0);
    let problem = || Halt::Wrong(format!("10 s after a restart, the databases serve: {served:?}"));
    served.iter().all(|&it| it).then_some(()).ok_or_else(problem)
}

/// The owner of a database that is paid only at first has heard little of the term.
pub async fn every_node_restarts_among_delete_markers(cluster: &Cluster) -> Step {
    let pay = async |from, to| cluster.run(0, &[Action::Append(list(from)), Action::Read(list(to))]).await;
    restart_after(cluster, async {
        pay(2, 3).await;
        for _ in 0..1000 {
            pay(0, 1).await;
        }
        Ok(())
    })
    .await
}

/// Every node's listing of its peers is also that of the time marks.
pub async fn the_time_is_told_among_delete_markers(cluster: &Cluster) -> Step {
    restart_after(cluster, async {
        let mut session = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
        for _ in 0..1500 {
            session.query("SELECT now()").await.map_err(|_| Halt::Astray)?;
            cluster.sleep(millis(100)).await;
        }
        Ok(())
    })
    .await
}

/// As when the other objects have been put back to an earlier version.
pub async fn signposts_point_past_the_end(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.machines().for_each(|node| cluster.kill(node));
    let mut content = cluster.bucket.content();
    for key in [cluster.bucket.keys("/decision/"), cluster.bucket.keys("/truncation/")].concat() {
        let (folder, _) = key.rsplit_once('/').ok_or(Halt::Astray)?;
        content.insert(protocol::keys::signpost(folder), envelope::wrap(&5000_u64));
    }
    cluster.bucket.restore(&content);
    Ok(())
}

/// A listing from a signpost begins later than the plain one beside it. These are answered in bursts, so either may win.
pub async fn listings_from_wrong_signposts_are_answered_first(cluster: &Cluster) -> Step {
    signposts_point_past_the_end(cluster).await?;
    cluster.machines().for_each(|node| cluster.start(node));
    for _ in 0..20 {
        let _held = cluster.traps.stall(Point::before(Verb::List, "/truncation/"));
        cluster.sleep(millis(300)).await;
    }
    Ok(())
}

/// Other listings are answered meanwhile, so the lost ones look as if they were stepping over markers.
pub async fn a_recoverys_listings_are_lost_for_a_while(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, other, _] = cluster.cast()?;
    let about = format!("/truncation/{}/", cluster.incarnation(owner)?).leak();
    let loss = cluster.bucket.impairments.add(Requests { about, ..Requests::default() }, Effect::Lose);
    cluster.kill(owner);
    cluster.sleep(secs(3) + cluster.dice.up_to(secs(10))).await;
    drop(loss);
    let ended = cluster.world.now();
    cluster.until(secs(20), async || cluster.serves(other, 0).await).await;
    within(secs(5), cluster.world.now() - ended)
}
