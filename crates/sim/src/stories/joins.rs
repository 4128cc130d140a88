//! Statements that read several databases.

use futures::join;

use super::Step;
use crate::{Cluster, Halt, millis, storm::storm};

/// The common checker takes a row that was brought like any other that was read.
pub async fn storm_of_joins(cluster: &Cluster) -> Step {
    cluster.workload.join_databases();
    storm(cluster).await
}

/// One transaction moves a table to the front of the search path, and empties the one behind. So no moment has no row.
pub async fn a_table_appears_before_a_statement_that_passed_it_over(cluster: &Cluster) -> Step {
    let log_in =
        async || cluster.log_in(cluster.dice.within(cluster.machines())).await.map_err(|_| Halt::Astray);
    let (mut reader, mut mover) = (log_in().await?, log_in().await?);
    reader
        .query("CREATE TABLE d1.moved AS SELECT 1 AS n; SET search_path = d0, d1")
        .await
        .map_err(|_| Halt::Astray)?;
    for _ in 0..10 {
        let moved = async {
            cluster.sleep(cluster.dice.any_scale(millis(1), millis(300))).await;
            mover.query("CREATE TABLE d0.moved AS SELECT 1 AS n; DELETE FROM d1.moved").await
        };
        let counted = async {
            cluster.sleep(cluster.dice.any_scale(millis(1), millis(300))).await;
            reader.query("SELECT count(*) FROM moved").await
        };
        let (moved, counted) = join!(moved, counted);
        if counted.map_err(|_| Halt::Astray)?[0].rows[0].integer(0) != Some(1) {
            return Err(Halt::Wrong(
                "a table was read that an earlier entry of the search path had hidden".into(),
            ));
        }
        moved.map_err(|_| Halt::Astray)?;
        mover
            .query("DROP TABLE d0.moved; INSERT INTO d1.moved VALUES (1)")
            .await
            .map_err(|_| Halt::Astray)?;
    }
    Ok(())
}
