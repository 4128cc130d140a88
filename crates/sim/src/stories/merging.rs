//! Writes that queue for one database, and so are merged. A savepoint makes each a call of its own, which always joins the lane.

use std::cell::Cell;

use futures::{future::join_all, join};
use lab::history::{Action, Row, Table, database_name};

use super::{Step, payments::Payment};
use crate::{Cluster, Halt, Setup, cluster::list, millis, secs};

const WRITERS: usize = 10;

pub fn prepare(setup: &mut Setup) {
    super::trio_of_owners(setup);
    (setup.pages, setup.cache_bytes) = (pages::Tuning::default(), 16 << 20);
    setup.node.lane_delay = millis(10);
}

/// Some are second deliveries, which cut a merge short, and some are built on payments that abort.
pub async fn merged_writes_meet_duplicates_payments_and_a_death(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let write = async |writer: usize| {
        for _ in 0..8 {
            let key =
                Row { database: far, table: Table::Payments, key: cluster.dice.within(1..300_usize) as _ };
            let other = if writer == 0 { near } else { far };
            let actions = [Action::Append(list(other)), Action::Savepoint, Action::Claim(key)];
            cluster.run(writer % 3, &actions).await;
        }
    };
    let kill = async {
        cluster.sleep(millis(400) + cluster.dice.up_to(millis(400))).await;
        cluster.kill(cluster.dice.pick(&[coordinator, participant]));
    };
    join!(join_all((0..WRITERS).map(write)), kill);
    Ok(())
}

pub async fn queued_writes_wait_for_a_locked_row(cluster: &Cluster) -> Step {
    let table = format!("{}.counters", database_name(0));
    let mut holder = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let create =
        format!("CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)");
    for sql in [create, format!("BEGIN; SELECT n FROM {table} WHERE id = 1 FOR UPDATE")] {
        holder.query(&sql).await.map_err(|_| Halt::Astray)?;
    }
    let written = Cell::new(0);
    let write = async |_| {
        let Ok(mut writer) = cluster.log_in(0).await else { return };
        let sql = format!("BEGIN; SAVEPOINT s; UPDATE {table} SET n = n + 1 WHERE id = 1; COMMIT");
        let has_written = writer.query(&sql).await.is_ok();
        written.set(written.get() + usize::from(has_written));
    };
    let hold = async {
        cluster.sleep(secs(1)).await;
        let passed = written.get();
        holder.query("COMMIT").await.map_err(|_| Halt::Astray)?;
        if passed == 0 { Ok(()) } else { Err(Halt::Wrong(format!("{passed} writes passed the row's lock"))) }
    };
    join!(join_all((0..WRITERS).map(write)), hold).1
}

/// Each write takes half a second of the rate. Those that have waited may run two seconds ahead, and then a merge writes on credit.
pub async fn queued_writes_keep_to_their_write_rate(cluster: &Cluster) -> Step {
    let table = format!("{}.notes", database_name(0));
    let mut creator = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    creator.query(&format!("CREATE TABLE {table} (body text)")).await.map_err(|_| Halt::Astray)?;
    let (began, most_ahead) = (cluster.world.now(), Cell::new(0));
    let written = Cell::new(0_u128);
    let write = async |_| {
        let Ok(mut writer) = cluster.log_in(0).await else { return };
        let Ok(_) = writer.query("SET bucketbound.write_rate = '2kB'").await else { return };
        let insert = format!("INSERT INTO {table} VALUES (repeat(md5(random()::text), 32))");
        for _ in 0..4 {
            let has_written = writer.query(&format!("BEGIN; SAVEPOINT s; {insert}; COMMIT")).await.is_ok();
            written.set(written.get() + u128::from(has_written));
            let ahead = written.get().saturating_sub((cluster.world.now() - began).as_millis() / 500);
            most_ahead.set(most_ahead.get().max(ahead));
        }
    };
    join_all((0..WRITERS).map(write)).await;
    match most_ahead.get() {
        ahead if ahead <= 5 + WRITERS as u128 => Ok(()),
        ahead => Err(Halt::Wrong(format!("{ahead} writes were ahead of their rate"))),
    }
}
