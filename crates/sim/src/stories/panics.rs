//! A statement that meets a bug fails alone.

use lab::client::Failure;

use super::{
    Step,
    locks::{keep_writing, send},
    tenants::create_tables,
    watched_trio,
};
use crate::{Cluster, Halt, Setup, millis};

pub fn plant_a_bug(setup: &mut Setup) {
    watched_trio(setup);
    setup.node.planted_bug = Some(|statement| assert!(!statement.template.contains("cursed"), "planted"));
}

/// Each write is brief, so it runs under its lock. In a payment the other database is locked too, and has run its part.
pub async fn statements_panic_under_locks_and_in_payments(cluster: &Cluster) -> Step {
    let tables = &create_tables(cluster).await?;
    // A bystander that runs again may keep writers waiting for longer than a prompt write takes.
    cluster.workload.avoid_reruns(true);
    cluster.warm_up().await;
    panic_and_write(cluster, tables, async |table| keep_writing(cluster, table, millis(100)).await).await?;

    cluster.workload.avoid_reruns(false);
    panic_and_write(cluster, tables, async |table| {
        let written = send(cluster, &format!("INSERT INTO {table} VALUES (0)")).await;
        written.map_err(|failure| Halt::Wrong(format!("a write to {table} ended with {failure}")))
    })
    .await
}

/// After each transaction that panics, `write` is called for each table.
async fn panic_and_write(cluster: &Cluster, tables: &[String; 2], write: impl AsyncFn(&str) -> Step) -> Step {
    let [one, other] = tables;
    let sound = |table| format!("INSERT INTO {table} VALUES (7)");
    let cursed = |table| format!("INSERT INTO {table} AS cursed VALUES (7)");
    for transaction in [
        format!("{}; {}", sound(one), cursed(one)),
        format!("{}; {}", sound(one), cursed(other)),
        format!("{}; {}", cursed(one), sound(other)),
        format!("SELECT n AS cursed FROM {one}"),
    ] {
        let ended = send(cluster, &transaction).await;
        if ended.as_ref().err().and_then(Failure::code) != Some("XX000") {
            return Err(Halt::Wrong(format!("{transaction} ended with {ended:?}")));
        }
        for table in tables {
            write(table).await?;
            // It divides by zero if any of the transaction's rows is there.
            let checked = send(cluster, &format!("SELECT 1 / (n - 7) FROM {table}")).await;
            checked.map_err(|failure| Halt::Wrong(format!("after {transaction}: {failure}")))?;
        }
    }
    Ok(())
}
