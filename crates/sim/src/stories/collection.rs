//! Deleting while someone else recovers.

use futures::join;
use lab::history::{Action, Row, Table};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, cluster::list, millis, secs};

/// A successor reads the directory. The old owner then publishes a newer snapshot, and drops from its
/// log what that holds.
pub async fn the_log_is_truncated_behind_a_listing(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let point_read = cluster.traps.stall(Point::before(Verb::List, "/truncation/"));
    let _old_snapshot_stays = cluster.traps.stall(Point::before(Verb::Delete, "/db/").by(owner));
    let _ignorance = cluster.make_zombie(owner);
    cluster.sleep(millis(500)).await;
    cluster.read(other, 0).await;
    cluster.commit(owner).await?;
    cluster.sleep(secs(2)).await;
    drop(point_read);
    cluster.commit(other).await
}

/// The third owner reads a directory that names the first owner's log. The second, deposed but unaware, then publishes a
/// snapshot and collects that log. It can do so only until its own is sealed, which the third does before it reads a segment.
pub async fn a_sealed_log_is_collected_before_its_truncation_point_is_read(cluster: &Cluster) -> Step {
    let ([first, ..], traps) = (cluster.cast()?, &cluster.traps);
    let (second, third, dead) = (1 - first, 2, cluster.incarnation(first)?);
    cluster.commit(first).await?;
    let publishing = traps.stall(Point::before(Verb::Create, "/d0/image/").by(second));
    cluster.kill(first);
    cluster.reach(&publishing).await?;

    // The third must not reach the second, which would tell it where the first's log ends. And the second must
    // not find its seal.
    let _ignorance =
        [cluster.make_zombie(second), traps.stall(Point::before(Verb::Create, "/log/").by(second))];
    let hold = |writer| traps.stall(Point::before(Verb::List, format!("/truncation/{writer}/")).by(third));
    let held = [hold(cluster.incarnation(second)?), hold(dead.clone())];
    cluster.join(third).await;
    cluster.sleep(millis(500)).await;
    let collect = async {
        cluster.sleep(millis(600)).await;
        drop(publishing);
        cluster.expect(async || cluster.bucket.keys(&format!("/segment/{dead}/")).is_empty()).await?;
        drop(held);
        Ok(())
    };
    join!(cluster.read(third, 0), collect).1?;
    cluster.await_service(third).await
}

/// The second owner has the index of the first one's log, and is deposed before it reads a segment. The third collects that
/// log. To the second, the segment is then missing, which must pass neither for the end of the log nor for damage.
pub async fn a_sealed_log_is_collected_before_its_segment_is_read(cluster: &Cluster) -> Step {
    let ([first, ..], traps) = (cluster.cast()?, &cluster.traps);
    let (second, third, dead) = (1 - first, 2, cluster.incarnation(first)?);
    cluster.commit(first).await?;
    let mut client = cluster.log_in(second).await.map_err(|_| Halt::Astray)?;
    let recovered = traps.stall(Point::after(Verb::Create, format!("/truncation/{dead}/")).by(second));
    cluster.kill(first);
    cluster.reach(&recovered).await?;
    let segments = format!("/segment/{dead}/");
    let reading = traps.stall(Point::before(Verb::Get, segments.clone()).by(second));
    drop(recovered);
    cluster.reach(&reading).await?;
    cluster.sleep(millis(300)).await;
    if cluster.owner(0).is_some() {
        return Err(Halt::Astray);
    }

    let writes = ["/log/", "/truncation/"].map(|it| traps.stall(Point::before(Verb::Create, it).by(second)));
    let ignorance = cluster.make_zombie(second);
    cluster.slow_clock(second);
    let collect = async {
        cluster.join(third).await;
        cluster.expect(async || cluster.bucket.keys(&segments).is_empty()).await?;
        let missed = traps.stall(Point::after(Verb::Get, segments).by(second));
        drop(reading);
        cluster.reach(&missed).await?;
        drop(missed);
        cluster.sleep(secs(1)).await;
        drop((writes, ignorance));
        Ok(())
    };
    let (heard, collected) = join!(client.query("TABLE d0.accounts"), collect);
    collected?;
    match heard.map_err(|failure| failure.to_string()) {
        Err(failure) if !failure.contains("XX001") => cluster.await_service(third).await,
        heard => Err(Halt::Wrong(format!("a deposed owner answered: {:?}", heard.map(|it| it.len())))),
    }
}

/// Whatever its final truncation point names must still be there.
pub async fn the_owner_dies_before_its_next_truncation(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, other, _] = cluster.cast()?;
    let raising = cluster.traps.freeze(Point::before(Verb::Create, "/truncation/").by(owner));
    cluster.reach(&raising).await?;
    cluster.kill(owner);
    cluster.commit(other).await
}

/// Its pages were uploaded before it was deposed. Its successor stands on the snapshot before, and
/// dies without one of its own.
pub async fn a_deposed_owner_publishes_a_snapshot(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let ([owner, one, another], traps) = (cluster.cast()?, &cluster.traps);
    let publishing = |node| traps.stall(Point::before(Verb::Create, "/d0/image/").by(node));
    let late_snapshot = publishing(owner);
    cluster.reach(&late_snapshot).await?;
    cluster.sleep(millis(200)).await;
    // Its next write would tell it that it has been sealed.
    let no_news = traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let _held = [publishing(one), publishing(another), cluster.make_zombie(owner), no_news];
    cluster.commit(one).await?;
    cluster.sleep(millis(300)).await;
    drop(late_snapshot);
    cluster.sleep(secs(1)).await;

    let successor = cluster.owner(0).filter(|&node| node != owner).unwrap_or(one);
    cluster.kill(successor);
    join!(cluster.commit(one + another - successor), cluster.sleep(secs(1))).0
}

/// The snapshot that its successor stands on is garbage to it, and only confirming says otherwise.
pub async fn a_deposed_owner_collects_under_its_successor(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let ([owner, one, another], traps) = (cluster.cast()?, &cluster.traps);
    let late_snapshot = traps.stall(Point::before(Verb::Create, "/d0/image/").by(owner));
    cluster.reach(&late_snapshot).await?;
    // Transactions under way would keep the old snapshot's pages from being garbage.
    cluster.workload.stop().await;
    let fetches = [one, another].map(|node| traps.stall(Point::before(Verb::Get, "/db/d0/0").by(node)));
    let _ignorance = cluster.make_zombie(owner);
    cluster.sleep(millis(100)).await;
    let account = Row { database: 0, table: Table::Accounts, key: 0 };
    let reads = [account, list(0), Row { table: Table::Payments, ..account }].map(Action::Read);
    join!(cluster.run(one, &reads), async {
        cluster.sleep(millis(1500)).await;
        drop(late_snapshot);
        cluster.sleep(millis(600)).await;
        drop(fetches);
    });
    Ok(())
}
