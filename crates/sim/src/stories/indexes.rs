//! Indexes are built, and a constraint is validated, beside writers and under faults.

use std::cell::Cell;

use futures::join;

use super::Step;
use crate::{Cluster, Halt, Setup, millis, secs, storm::storm};

const CREATE: &str = "CREATE DATABASE shop; CREATE TABLE shop.t (id int PRIMARY KEY, a int, b int); \
    INSERT INTO shop.t SELECT n, n * 7919 % 100003, nullif(n % 9, 0) FROM generate_series(1, 17000) n; \
    ALTER TABLE shop.t ADD CONSTRAINT small CHECK (b < 10) NOT VALID";
const DEFINITIONS: [&str; 3] = [
    "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_a ON shop.t (a)",
    "ALTER TABLE shop.t VALIDATE CONSTRAINT small",
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_b ON shop.t (b)",
];

pub fn prepare(setup: &mut Setup) {
    (setup.pages, setup.cache_bytes, setup.memory_bytes) = (pages::Tuning::default(), 16 << 20, 1 << 30);
}

/// Snapshots come often, so pages pass through the disk cache, and a node that restarts finds them there.
pub fn prepare_disks(setup: &mut Setup) {
    prepare(setup);
    (setup.cache_bytes, setup.disk_bytes, setup.node.snapshot_after) = (2 << 20, Some(4 << 20), millis(300));
}

pub async fn storm_with_indexes_on_disk(cluster: &Cluster) -> Step {
    storm_with_indexes(cluster).await
}

pub async fn storm_with_indexes(cluster: &Cluster) -> Step {
    cluster.ask(0, CREATE).await.map_err(|_| Halt::Astray)?;
    let is_over = Cell::new(false);
    let write = async {
        for turn in (1..).take_while(|_| !is_over.get()) {
            let id = cluster.dice.within(1..17_000);
            let write = format!(
                "UPDATE shop.t SET a = -{turn}, b = (b + 1) % 9 WHERE id = {id}; DELETE FROM shop.t WHERE id = {id} + 1; \
                 INSERT INTO shop.t VALUES (-{turn}, 200000 + {turn}, 1)"
            );
            cluster
                .world
                .timeout(secs(2), cluster.ask(cluster.dice.within(cluster.machines()), &write))
                .await;
            cluster.sleep(millis(20)).await;
        }
    };
    let define = async {
        let all = async {
            for definition in DEFINITIONS {
                insist(cluster, definition).await?;
            }
            Ok(())
        };
        let defined: Step = all.await;
        is_over.set(true);
        defined
    };
    let (weather, defined, ()) = join!(storm(cluster), define, write);
    defined.and(weather)?;
    for column in ["a", "b"] {
        let sum = |key: &str| {
            format!(
                "SELECT count(*) || ' ' || sum(id::int8 * {column}) FROM shop.t WHERE {key} BETWEEN -999999 AND 999999"
            )
        };
        let plan = insist(
            cluster,
            &format!("EXPLAIN SELECT id FROM shop.t WHERE {column} BETWEEN -999999 AND 999999"),
        )
        .await?;
        let is_alike =
            insist(cluster, &format!("SELECT ({}) = ({})", sum(column), sum(&format!("{column} + 0"))))
                .await?;
        if is_alike != "t" || !plan.contains(&format!("by_{column}")) {
            return Err(Halt::Wrong(format!(
                "the index on {column} is missing, or unlike its table: {plan}"
            )));
        }
    }
    Ok(())
}

/// For what does no harm if it is sent twice. Returns the first field of every row.
pub async fn insist(cluster: &Cluster, sql: &str) -> Step<String> {
    let ask = async {
        loop {
            let node = cluster.dice.within(cluster.machines());
            match cluster
                .world
                .timeout(secs(90), async { cluster.log_in(node).await?.query(sql).await })
                .await
            {
                Some(Ok(answers)) => {
                    return Ok(answers[0].rows.iter().filter_map(|row| row.text(0)).collect());
                }
                Some(Err(failure))
                    if failure
                        .code()
                        .is_some_and(|code| !["40001", "40003", "57P01", "57P03"].contains(&code)) =>
                {
                    return Err(Halt::Wrong(format!("{sql}: {failure}")));
                }
                _ => cluster.sleep(millis(200)).await,
            }
        }
    };
    cluster.world.timeout(secs(300), ask).await.ok_or(Halt::Wrong(format!("{sql} is never answered")))?
}
