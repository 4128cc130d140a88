//! A right inside a database is revoked and granted again, under open transactions that keep using it.

use std::{cell::Cell, time::Duration};

use futures::{future::try_join_all, join};

use super::{Step, indexes::insist};
use crate::{Cluster, Halt, millis, secs, storm::storm};

const CREATE: &str = "CREATE ROLE clerk; CREATE DATABASE shop; GRANT CONNECT ON DATABASE shop TO clerk; \
    CREATE TABLE shop.notes AS SELECT 0 AS turn; GRANT SELECT ON shop.notes TO clerk";
const BEGIN: &str = "BEGIN; SET LOCAL ROLE clerk";
const READ: &str = "SELECT turn FROM shop.notes";
/// A replaced owner may go on for 2 s by its own clock.
const BINDS_WITHIN: Duration = secs(3);

/// A try that arrives after the next change fails, so it cannot undo that.
async fn change(cluster: &Cluster, turn: u32) -> Step {
    let change =
        if turn % 2 == 1 { "REVOKE SELECT ON shop.notes FROM" } else { "GRANT SELECT ON shop.notes TO" };
    let guard =
        format!("SELECT 1 / (turn <= {turn})::int FROM shop.notes; UPDATE shop.notes SET turn = {turn}");
    insist(cluster, &format!("{guard}; {change} clerk")).await.map(drop)
}

pub async fn storm_with_revokes(cluster: &Cluster) -> Step {
    cluster.ask(0, CREATE).await.map_err(|_| Halt::Astray)?;
    // From when a revoke must bind, until the next grant is sent.
    let (is_over, revoked) = (Cell::new(false), Cell::new(None));
    let revoke = async {
        for turn in (1..).step_by(2).take_while(|_| !is_over.get()) {
            cluster.sleep(cluster.dice.up_to(secs(3))).await;
            change(cluster, turn).await?;
            revoked.set(Some(cluster.world.now() + BINDS_WITHIN));
            cluster.sleep(BINDS_WITHIN + cluster.dice.up_to(secs(5))).await;
            revoked.set(None);
            change(cluster, turn + 1).await?;
        }
        Ok(())
    };
    // Ends without an error only if it has read what it may not.
    let transaction = async |node| {
        let mut session = cluster.log_in(node).await?;
        session.query(BEGIN).await?;
        loop {
            let binding = revoked.get().filter(|&since| since <= cluster.world.now());
            session.query(READ).await?;
            if binding.is_some() && binding == revoked.get() {
                return Ok::<_, lab::client::Failure>(());
            }
            cluster.sleep(cluster.dice.any_scale(millis(50), secs(8))).await;
        }
    };
    let read = async |node| {
        while !is_over.get() {
            if let Some(Ok(())) = cluster.world.timeout(secs(60), transaction(node)).await {
                is_over.set(true);
                return Err(Halt::Wrong("an open transaction has read a table after its revoke".into()));
            }
            cluster.sleep(millis(500)).await;
        }
        Ok(())
    };
    let weather = async {
        let weather = storm(cluster).await;
        is_over.set(true);
        weather
    };
    let (weather, changed, read) = join!(weather, revoke, try_join_all(cluster.machines().map(read)));
    read.and(changed).and(weather)
}

/// It wakes with the transaction's snapshot, and has seen nothing of the revoke.
pub async fn a_right_is_revoked_while_its_owner_sleeps(cluster: &Cluster) -> Step {
    cluster.ask(0, CREATE).await.map_err(|_| Halt::Astray)?;
    let owner = cluster.owner_of("shop").ok_or(Halt::Astray)?;
    let mut session = cluster.log_in(owner).await.map_err(|_| Halt::Astray)?;
    for step in [BEGIN, READ] {
        session.query(step).await.map_err(|_| Halt::Astray)?;
    }
    let _harm = cluster.harm(crate::Harm::Node(owner));
    cluster.pause(owner);
    cluster.sleep(BINDS_WITHIN).await;
    let other = cluster.machines().find(|&node| node != owner).ok_or(Halt::Astray)?;
    let revoke = async || cluster.ask(other, "REVOKE SELECT ON shop.notes FROM clerk").await.is_ok();
    let is_revoked = cluster.until(secs(30), revoke).await;
    cluster.set_isolated(owner, true);
    let wake = async {
        cluster.sleep(millis(10)).await;
        cluster.wake(owner);
    };
    let (answer, ()) = join!(cluster.world.timeout(secs(60), session.query(READ)), wake);
    cluster.set_isolated(owner, false);
    match answer {
        _ if !is_revoked => Err(Halt::Astray),
        Some(Ok(_)) => Err(Halt::Wrong("a replaced owner has shown a table after its revoke".into())),
        _ => Ok(()),
    }
}
