//! Consumers of the feed move to a promoted standby. Each must end equal to it, or get 55000.

use lab::client::{Consumer, Event, Failure, Login};
use node::Purpose;

use super::{Regions, SLEEPER, Tool, fencing::reinstate, wrong};
use crate::{
    Cluster,
    network::CLIENTS,
    secs,
    stories::{Step, trio},
};

/// The number of changed rows in the next transaction after a position, and where that ends.
async fn next_in_feed(cluster: &Cluster, slot: &str, from: u64) -> Step<Result<(usize, u64), Failure>> {
    let (stream, login) =
        (cluster.connect(0).map_err(wrong)?, Login { database: "shop".into(), ..Login::default() });
    let next = async {
        let mut consumer = Consumer::start(stream, &login, slot, "feed", from).await?;
        loop {
            if let Event::Transaction { changes, end, .. } = consumer.next().await? {
                return Ok((changes.len(), end));
            }
        }
    };
    let next = cluster.world.timeout(secs(20), next).await.ok_or_else(|| wrong("the feed is silent"));
    // Until the slot is free again.
    cluster.sleep(secs(3)).await;
    next
}

async fn in_shop(cluster: &Cluster, sql: &str) -> Result<(), Failure> {
    cluster.log_in_to(0, "shop").await?.query(sql).await.map(drop)
}

/// Makes a slot and two commits. Returns each one's rows and position, after those of a consumer that names none.
async fn publish(cluster: &Cluster) -> Step<Vec<(usize, u64)>> {
    for sql in [
        "ALTER TABLE t REPLICA IDENTITY FULL",
        "CREATE PUBLICATION feed FOR TABLE t",
        "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
        "UPDATE t SET v = 'a' WHERE n = 1",
        "UPDATE t SET v = md5(v)",
    ] {
        in_shop(cluster, sql).await.map_err(wrong)?;
    }
    let mut positions = vec![(0, 0)];
    for last in 0..2 {
        positions.push(next_in_feed(cluster, "slot", positions[last].1).await?.map_err(wrong)?);
    }
    Ok(positions)
}

/// The consumer confirms nothing, and goes on from positions of the promoted cluster's own.
async fn expect_own_commits(promoted: &Cluster, slot: &str, mut position: u64) -> Step {
    for rows in [5, 6] {
        in_shop(promoted, &format!("UPDATE t SET v = 'own' WHERE n <= {rows}")).await.map_err(wrong)?;
        let (found, end) = next_in_feed(promoted, slot, position).await?.map_err(wrong)?;
        position =
            (found == rows).then_some(end).ok_or_else(|| wrong(format!("{found} of {rows} rows came")))?;
    }
    Ok(())
}

pub async fn a_slot_follows_to_the_standby(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    regions.start_nodes().await;
    let positions = publish(cluster).await?;
    regions.compare(regions.hand_over(&Tool::start(cluster, SLEEPER)).await?).await?;
    for pair in positions.windows(2) {
        let found = next_in_feed(&regions.standby, "slot", pair[0].1).await?.map_err(wrong)?;
        if found != pair[1] {
            return Err(wrong(format!(
                "the primary's feed had {:?}, and the standby's has {found:?}",
                pair[1]
            )));
        }
    }
    expect_own_commits(&regions.standby, "slot", positions[2].1).await?;
    reinstate(cluster).await;
    Ok(())
}

/// The consumer has been sent commits that are lost, and may come back with any position that it has had, or with none.
pub async fn a_forced_promotion_loses_every_slot(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, trio).await?;
    let (shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    let mut positions = publish(cluster).await?;
    regions.catch_up().await?;
    drop(shipper);
    let moment = regions.promote().await?;
    // By its time, the second could be the standby's own.
    for is_late in [false, true] {
        if is_late {
            regions.start_nodes().await;
            regions.compare(moment).await?;
        }
        in_shop(cluster, "UPDATE t SET v = md5(v) WHERE n < 3").await.map_err(wrong)?;
        let last = positions[positions.len() - 1].1;
        positions.push(next_in_feed(cluster, "slot", last).await?.map_err(wrong)?);
    }
    in_shop(standby, "UPDATE t SET v = 'next' WHERE n = 1").await.map_err(wrong)?;
    let expect_refusal = |what: &str, failure: Option<Failure>| match failure {
        Some(failure) if failure.code() == Some("55000") => Ok(()),
        other => Err(wrong(format!("{what} gave {other:?}"))),
    };
    for (_, position) in positions {
        expect_refusal(
            &format!("position {position}"),
            next_in_feed(standby, "slot", position).await?.err(),
        )?;
    }
    for sql in [
        "SELECT FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')",
        "SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())",
    ] {
        expect_refusal(sql, in_shop(standby, sql).await.err())?;
    }
    if standby.insist("SELECT wal_status FROM pg_replication_slots").await? != "lost" {
        return Err(wrong("the slot is not listed as lost"));
    }
    in_shop(standby, "SELECT pg_create_logical_replication_slot('new', 'pgoutput')").await.map_err(wrong)?;
    expect_own_commits(standby, "new", 0).await
}
