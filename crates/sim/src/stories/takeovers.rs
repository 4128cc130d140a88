//! What a takeover costs, and what happens when the dead node's index is out of date.

use std::time::Duration;

use node::NodeId;
use stores::Latency;

use super::Step;
use crate::{Cluster, Halt, Point, Setup, Verb, millis, secs};

/// Every request takes this long, so that time counts serial round trips. The batch windows add under one.
const TRIP: Duration = millis(80);
const FIRST_READ_TRIPS: u32 = 4;
const FIRST_READ_BYTES: usize = 128 << 10;
const FIRST_PAYMENT_TRIPS: u32 = 7;
/// Each database has about 4 MB that do not compress away, in a table that is three levels deep.
const ROWS: u32 = 12_000;

pub fn prepare_to_count(setup: &mut Setup) {
    super::watched_trio(setup);
    let trip = TRIP.as_millis() as u64;
    (setup.bucket_latency, setup.work_is_free) = (Latency::millis(trip, trip), true);
    (setup.cache_bytes, setup.memory_bytes) = (64 << 20, 1 << 30);
    setup.node.snapshot_after = secs(20);
}

/// Three databases have snapshots, and changes since. Their owner dies, and all nodes start with empty caches and new ids.
pub async fn first_answers_take_few_round_trips(cluster: &Cluster) -> Step {
    // If all died together, the databases would be opened before anyone asked.
    cluster.machines().skip(1).for_each(|node| cluster.kill(node));
    cluster.sleep(secs(120)).await;
    let ask = async |sql: &str| {
        let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
        let (began, read_before) = (cluster.world.now(), cluster.bucket.bytes_read());
        connection.query(sql).await.map_err(|failure| Halt::Wrong(format!("{failure}, in: {sql}")))?;
        let trips = (cluster.world.now() - began).div_duration_f32(TRIP) as u32;
        Ok((trips, cluster.bucket.bytes_read() - read_before))
    };
    let any_row = || cluster.dice.within(1..ROWS as usize);
    let add = |name| format!("UPDATE {name}.accounts SET cents = cents + 1 WHERE id = {};", any_row());
    for name in ["a", "b", "c"] {
        ask(&format!("CREATE DATABASE {name}")).await?;
        ask(&format!("CREATE TABLE {name}.accounts (id BIGINT PRIMARY KEY, cents BIGINT, notes TEXT)"))
            .await?;
        let notes =
            (0..10).map(|salt| format!("md5((id * 10 + {salt})::text)")).collect::<Vec<_>>().join(" || ");
        ask(&format!("INSERT INTO {name}.accounts SELECT id, 0, {notes} FROM generate_series(1, {ROWS}) id"))
            .await?;
    }
    cluster.sleep(secs(32)).await;
    ask(&["a", "b", "c"].map(add).concat()).await?;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    cluster.machines().for_each(|node| cluster.kill(node));
    futures::future::join_all(cluster.machines().map(|node| cluster.join(node))).await;
    cluster.sleep(secs(4)).await;

    let (read_trips, read_bytes) =
        ask(&format!("SELECT cents FROM a.accounts WHERE id = {}", any_row())).await?;
    let (payment_trips, payment_bytes) = ask(&["b", "c"].map(add).concat()).await?;
    let counts = format!(
        "a first read took {read_trips} round trips and {read_bytes} bytes, and a first payment {payment_trips} and {payment_bytes}"
    );
    tracing::info!("{counts}");
    // An open database would answer a read in one round trip, and a payment in two.
    match (2..=FIRST_READ_TRIPS).contains(&read_trips)
        && read_bytes <= FIRST_READ_BYTES
        && (3..=FIRST_PAYMENT_TRIPS).contains(&payment_trips)
    {
        true => Ok(()),
        false => Err(Halt::Wrong(counts)),
    }
}

pub async fn a_restarted_node_gets_its_database_back(cluster: &Cluster) -> Step {
    cluster.workload.start();
    leave_and_return(cluster).await
}

/// A node takes a database by its dead owner's index, and hands it on. When the new owner dies before its log
/// names the database, that index again predicts a lease which the node's create would find to be its own.
pub async fn an_index_is_older_than_its_databases_last_owner(cluster: &Cluster) -> Step {
    leave_and_return(cluster).await?;
    let [owner, peer, _] = cluster.cast()?;
    let _points = cluster.traps.stall(Point::before(Verb::Create, "/truncation/").by(owner));
    cluster.commit(peer).await?;
    cluster.kill(owner);
    cluster.commit(peer).await?;
    cluster.await_service(peer).await
}

/// Small changes are logged whole, so they replay without any object that has expired.
pub fn prepare_to_expire(setup: &mut Setup) {
    super::trio(setup);
    (setup.pages, setup.cache_bytes) = (pages::Tuning::default(), 4 << 20);
}

/// The dead node's index names a snapshot whose pages have been deleted, and whose manifest is still there.
pub async fn an_index_names_a_snapshot_that_has_expired(cluster: &Cluster) -> Step {
    let [owner, peer, _] = cluster.cast()?;
    let ask = async |sql: &str| cluster.log_in(peer).await?.query(sql).await;
    let change = async |sql| {
        ask(sql).await.map_err(|_| Halt::Astray)?;
        cluster.sleep(secs(2)).await;
        Ok(())
    };
    change(
        "CREATE TABLE d0.wide AS SELECT 2 AS n, repeat(md5(id::text), 60) FROM generate_series(1, 300) id",
    )
    .await?;
    let _points = cluster.traps.stall(Point::before(Verb::Create, "/truncation/").by(owner));
    let (manifest, bucket) =
        (cluster.bucket.keys("/d0/image/").remove(0), cluster.bucket.store(owner, &cluster.executor.world()));
    let body = bucket.get(&manifest, None).await.ok().flatten().ok_or(Halt::Astray)?;
    change("UPDATE d0.wide SET n = 3").await?;
    cluster.kill(owner);
    // As if its deletion had been the only one to fail.
    bucket.put(&manifest, body).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(1)).await;
    match cluster.until(secs(10), async || ask("SELECT sum(n) FROM d0.wide").await.is_ok()).await {
        true => Ok(()),
        false => Err(Halt::Wrong("the successor cannot read the database".into())),
    }
}

/// The owner of database 0 dies, another node serves it, and the owner restarts with its old id.
async fn leave_and_return(cluster: &Cluster) -> Step {
    // Until the cluster has been calm for a while, the database may not be at its home.
    let began = cluster.world.now();
    cluster.expect(async || cluster.serves(0, 0).await && cluster.world.now() - began > secs(7)).await?;
    let [owner, peer, _] = cluster.cast()?;
    let id = cluster.status(owner).and_then(|status| NodeId::parse(&status.id)).ok_or(Halt::Astray)?;
    cluster.kill(owner);
    cluster.commit(peer).await?;
    cluster.start_as(owner, id);
    let is_back = async || cluster.serves(peer, 0).await && cluster.owner(0) == Some(owner);
    match cluster.until(secs(10), is_back).await {
        true => Ok(()),
        false => Err(Halt::Wrong("a database did not return to the node that had it".into())),
    }
}
