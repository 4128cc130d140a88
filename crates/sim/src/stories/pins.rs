//! A pin lasts as long as its transaction, and no longer. The calm after each story checks that none is left.

use host::Stream;
use lab::{client::Connection, history::database_name};

use super::Step;
use crate::{Cluster, Halt, millis, secs};

/// Runs `meanwhile` on an open transaction, while its client's node is cut off too briefly to be given up.
async fn cut(
    cluster: &Cluster,
    meanwhile: impl AsyncFnOnce(&mut Connection<Box<dyn Stream>>),
) -> Step<Connection<Box<dyn Stream>>> {
    let ([owner, gateway, _], table) = (cluster.cast()?, format!("{}.notes", database_name(0)));
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    for sql in [
        format!("CREATE TABLE {table} (n int)"),
        format!("BEGIN; INSERT INTO {table} VALUES (1) RETURNING n"),
    ] {
        client.query(&sql).await.map_err(|_| Halt::Astray)?;
    }
    cluster.set_isolated(gateway, true);
    meanwhile(&mut client).await;
    cluster.sleep(millis(100)).await;
    cluster.wires.reset(gateway, owner);
    cluster.set_isolated(gateway, false);
    Ok(client)
}

pub async fn a_transaction_ends_while_its_owner_cannot_be_told(cluster: &Cluster) -> Step {
    cut(cluster, async |client| drop(client.query("ROLLBACK").await)).await.map(drop)
}

pub async fn an_idle_transaction_keeps_its_pin_through_a_cut(cluster: &Cluster) -> Step {
    let mut client = cut(cluster, async |_| {}).await?;
    cluster.sleep(secs(20)).await;
    let read = client.query(&format!("TABLE {}.notes", database_name(0))).await;
    read.map(drop).map_err(|failure| Halt::Wrong(format!("an open transaction lost its pin: {failure:?}")))
}
