//! History goes when it has expired, and nothing else goes with it.

use futures::future::join_all;
use lab::history::Moment;

use super::{Step, trio};
use crate::{Cluster, Halt, Point, Setup, Verb, millis, secs};

/// A manifest of no pages and no changes takes less.
const EMPTY_MANIFEST_BYTES: usize = 250;

pub fn keep_for_a_while(setup: &mut Setup) {
    trio(setup);
    (setup.node.protocol.retention, setup.node.expire_every) = (secs(20), millis(500));
}

pub async fn a_dropped_database_is_erased(cluster: &Cluster) -> Step {
    live_and_be_dropped(cluster).await?;
    await_erasure(cluster).await
}

/// Every node dies after its last snapshot, and nobody ever asks for it again.
pub async fn a_dropped_database_is_erased_without_an_owner(cluster: &Cluster) -> Step {
    live_and_be_dropped(cluster).await?;
    cluster.machines().for_each(|node| cluster.kill(node));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    await_erasure(cluster).await
}

async fn live_and_be_dropped(cluster: &Cluster) -> Step {
    let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let rows = |count| format!("INSERT INTO gone.t SELECT md5(n::text) FROM generate_series(1, {count}) n");
    // The last rows are few, so that they go through the log.
    let create = "CREATE DATABASE gone; CREATE TABLE gone.t (note TEXT)".to_owned();
    let life = [
        (create, 0),
        (rows(500), 1),
        (rows(5), 1),
        (rows(7), 0),
        (rows(7), 0),
        ("DROP DATABASE gone".into(), 3),
    ];
    for (sql, pause) in life {
        connection.query(&sql).await.map_err(|_| Halt::Astray)?;
        cluster.sleep(secs(pause)).await;
    }
    match cluster.bucket.keys("/db/gone/0").is_empty() {
        true => Err(Halt::Wrong("pages were deleted within the retention".into())),
        false => Ok(()),
    }
}

async fn await_erasure(cluster: &Cluster) -> Step {
    let left = || (cluster.bucket.keys("/db/gone/0"), cluster.bucket.stored_bytes("/db/gone/image/"));
    let is_erased = async || matches!(left(), (pages, ..EMPTY_MANIFEST_BYTES) if pages.is_empty());
    match cluster.until(secs(150), is_erased).await {
        true => Ok(()),
        false => Err(Halt::Wrong(format!("a dropped database has left these pages and bytes: {:?}", left()))),
    }
}

/// An heir begins its snapshot after a tenth of this, and no expiry runs beside a snapshot. So one can come first.
pub fn with_unhurried_snapshots(setup: &mut Setup) {
    trio(setup);
    setup.node.snapshot_after = secs(4);
}

/// Two owners in turn begin a snapshot from the same one, and are deposed. The third stands on the first's, which the
/// horizon has passed. The second's then lands above that, and the third dies without one of its own. So the past is
/// read from the snapshot that both began with.
pub async fn two_deposed_owners_publish_rival_snapshots(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.workload.stop().await;
    cluster.sleep(secs(1)).await;
    let ([first, one, another], traps) = (cluster.cast()?, &cluster.traps);
    let publishing = |node| traps.stall(Point::before(Verb::Create, "/d0/image/").by(node));
    // Its next write would tell it that it has been sealed.
    let depose =
        |node| [traps.stall(Point::before(Verb::Create, "/log/").by(node)), cluster.make_zombie(node)];
    let (firsts, mut others) =
        (publishing(first), vec![(one, publishing(one)), (another, publishing(another))]);
    cluster.commit(first).await?;
    cluster.reach(&firsts).await?;
    // Another database's snapshot moves the horizon, and there it stays for a while.
    cluster.expect(async || cluster.serves(one, 1).await).await?;
    cluster.sleep(millis(6500)).await;
    let mut connection = cluster.log_in(one).await.map_err(|_| Halt::Astray)?;
    connection.query("ALTER SYSTEM SET bucketbound.retention = '20 s'").await.map_err(|_| Halt::Astray)?;
    let now = connection.query("SELECT now()").await.map_err(|_| Halt::Astray)?;
    let moment = now[0].rows[0].text(0).and_then(Moment::parse).ok_or(Halt::Astray)?;
    let first_is_deposed = depose(first);
    cluster.commit(one).await?;

    let successor = |(node, _): &(usize, _)| {
        cluster.status(*node).is_some_and(|it| it.busiest.iter().any(|it| it.database == "d0"))
    };
    let (second, seconds) = others.swap_remove(others.iter().position(successor).ok_or(Halt::Astray)?);
    let third = others[0].0;
    cluster.reach(&seconds).await?;
    drop(firsts);
    cluster.sleep(millis(300)).await;
    let second_is_deposed = depose(second);
    cluster.commit(third).await?;
    cluster.sleep(secs(2)).await;
    drop(seconds);
    cluster.sleep(millis(300)).await;
    cluster.machines().for_each(|node| cluster.kill(node));
    drop((first_is_deposed, second_is_deposed));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    cluster.await_service(third).await?;
    let mut connection = cluster.log_in(third).await.map_err(|_| Halt::Astray)?;
    connection.query(&moment.setting()).await.map_err(|_| Halt::Astray)?;
    match connection.query("SELECT count(*) FROM d0.accounts").await {
        Err(failure) if !matches!(failure.code(), Some("40001" | "22023")) => {
            Err(Halt::Wrong(format!("as of {moment}: {failure}")))
        }
        _ => Ok(()),
    }
}
