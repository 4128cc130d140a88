//! Slow statements. One must end when its caller does, and must not keep other databases waiting.

use std::time::Duration;

use lab::history::database_name;

use super::Step;
use crate::{Cluster, Halt, millis, secs};

/// Longer than any story.
const ENDLESS: Duration = secs(600);
/// Too many steps to be run in place.
const SLOW_ONE: &str = "(SELECT count(*) FROM generate_series(1, 200000))";

pub async fn a_writer_loses_its_client(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::Up, millis(500), |_| {}).await
}

pub async fn a_writer_loses_its_clients_node(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(1), |gateway| cluster.kill(gateway)).await
}

pub async fn a_writers_node_is_paused(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(4), |gateway| cluster.pause(gateway)).await
}

pub async fn a_writers_node_is_cut_off(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(4), |gateway| cluster.set_isolated(gateway, true)).await
}

/// The deadline passes well before the owner could know that the client's node has stopped.
pub async fn a_deadline_outlives_its_node(cluster: &Cluster) -> Step {
    let timeout = "SET statement_timeout = '1500ms'";
    abandon_a_write(cluster, timeout, Hang::On, millis(1500), |gateway| cluster.pause(gateway)).await
}

/// What the client does when its statement has run for a second.
#[derive(PartialEq)]
enum Hang {
    Up,
    On,
}

/// Starts an endless write to database 0, alone or as part of a payment, and harms its client's node.
/// The database must then take writes again `within` that time.
async fn abandon_a_write(
    cluster: &Cluster,
    setting: &str,
    hang: Hang,
    within: Duration,
    harm: impl FnOnce(usize),
) -> Step {
    let ([owner, gateway, _], [ours, other]) = (cluster.cast()?, create_tables(cluster).await?);
    let mut write = format!("INSERT INTO {ours} VALUES ({SLOW_ONE})");
    if cluster.dice.chance(0.5) && cluster.owner(1) != Some(gateway) {
        write += &format!("; INSERT INTO {other} VALUES (1)");
    }
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    client.query(setting).await.map_err(|_| Halt::Astray)?;
    client.query(&format!("SELECT FROM {ours}")).await.map_err(|_| Halt::Astray)?;

    cluster.process(owner, |process| process.set_long_work(ENDLESS));
    let ended = cluster.world.timeout(secs(1), client.query(&write)).await;
    cluster.process(owner, |process| process.set_long_work(Duration::ZERO));
    if let Some(ended) = ended {
        return Err(Halt::Wrong(format!("an endless write ended with {ended:?}")));
    }
    let _client = (hang == Hang::On).then_some(client);
    harm(gateway);
    match cluster.until(within, async || cluster.serves(owner, 0).await).await {
        true => Ok(()),
        false => Err(Halt::Wrong("a write that nobody wants still holds its database's lock".into())),
    }
}

/// One in each of the first two databases.
async fn create_tables(cluster: &Cluster) -> Step<[String; 2]> {
    let tables = [0, 1].map(|database| format!("{}.slow", database_name(database)));
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    for table in &tables {
        client.query(&format!("CREATE TABLE {table} (n BIGINT)")).await.map_err(|_| Halt::Astray)?;
    }
    Ok(tables)
}
