//! Databases that share an owner, and what the owner says of those that it has not opened.

use protocol::ShardId;

use super::Step;
use crate::{Cluster, Halt, Point, Setup, Verb, secs, storm::storm};

/// Other names in a database's group.
pub fn neighbours_of(database: &str) -> impl Iterator<Item = String> + use<> {
    let group = ShardId(database.into()).group();
    (0..)
        .map(|number| format!("n{number}"))
        .filter(move |name| ShardId(name.as_str().into()).group() == group)
}

/// Three of the six databases are in one group, and there is a machine for it to be handed over to.
pub fn crowd_a_group(setup: &mut Setup) {
    assert!(["d3", "d5"].iter().all(|name| crate::leases_of(name) == crate::leases_of("d0")));
    (setup.shape.databases, setup.shape.nodes) = (6, setup.running + 1);
}

pub async fn storm_of_neighbours(cluster: &Cluster) -> Step {
    storm(cluster).await
}

/// Its successor adds a name to the group. The deposed owner has none of the group's databases open, and its own
/// directory would say that there is no such name.
pub async fn a_deposed_owner_is_asked_for_a_new_name(cluster: &Cluster) -> Step {
    let ask = async |node, sql: &str| cluster.log_in(node).await?.query(sql).await;
    let name = neighbours_of("d0").next().expect("there is no end of them");
    cluster.sleep(secs(2)).await;
    cluster.machines().for_each(|node| cluster.kill(node));
    futures::future::join_all(cluster.machines().map(|node| cluster.join(node))).await;
    cluster.sleep(secs(4)).await;
    // A list claims the group only if it must open a database. Otherwise a node does so unasked, within a minute or so.
    let claim = cluster.traps.stall(Point::after(Verb::Create, crate::leases_of("d0")));
    let claimed = async move { cluster.world.timeout(secs(120), claim.sprung()).await.ok_or(Halt::Astray) };
    let (listed, owner) = futures::join!(ask(0, "SELECT datname FROM pg_database"), claimed);
    let (before, owner) = (listed.map_err(|_| Halt::Astray)?[0].rows.len(), owner?);
    let mut client = cluster.log_in(owner).await.map_err(|_| Halt::Astray)?;
    client.query("SELECT FROM pg_database").await.map_err(|_| Halt::Astray)?;

    let _ignorance = cluster.make_zombie(owner);
    cluster.slow_clock(owner);
    let create = format!("CREATE DATABASE {name}; CREATE TABLE {name}.t (n INT)");
    cluster.expect(async || ask((owner + 1) % 3, &create).await.is_ok()).await?;
    let is_stale = match cluster.dice.chance(0.5) {
        true => {
            client.query("SELECT datname FROM pg_database").await.is_ok_and(|it| it[0].rows.len() == before)
        }
        false => client
            .query(&format!("TABLE {name}.t"))
            .await
            .is_err_and(|it| it.to_string().contains("does not exist")),
    };
    if is_stale { Err(Halt::Wrong(format!("a deposed owner denied that {name} exists"))) } else { Ok(()) }
}
