//! Transactions that bypass the log. In the first stories every write is taken for a large one.
//! In the others they really are large, and the link to the bucket is narrow.

use std::cell::Cell;

use futures::{future::join_all, join};
use lab::{
    bucket::Capacity,
    client::Failure,
    history::{Action, Outcome, Row},
};
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};

use super::{LONGEST_STALL, Step, payments::Payment};
use crate::{Cluster, Effect, Halt, Point, Requests, Setup, Verb, cluster::list, millis, secs};

pub fn stage_everything(setup: &mut Setup) {
    setup.pages.staged_bytes = 1;
}

pub fn prepare(setup: &mut Setup) {
    super::trio(setup);
    stage_everything(setup);
}

/// The log goes on, and confirms whoever asks, while a write that a read has seen is in no log at all.
pub async fn the_owner_dies_during_an_upload(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let upload = cluster.traps.stall(Point::before(Verb::Put, "/db/d0/").by(owner));
    let write = [Action::Append(list(0))];
    let read = async {
        cluster.reach(&upload).await?;
        // A plain read does not see the write at all. A write that changes nothing does, as it runs on the tip.
        let no_change = [Action::Read(list(0)), Action::Extend(Row { key: list(0).key + 1, ..list(0) })];
        join!(cluster.read(other, 0), cluster.run(other, &no_change));
        Ok(())
    };
    let kill = async {
        cluster.sleep(secs(1)).await;
        cluster.kill(owner);
    };
    join!(cluster.run(other, &write), read, kill).1?;
    cluster.commit(other).await
}

/// Only its own database waits for it.
pub async fn an_upload_hangs(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let neighbour = cluster.databases().skip(1).find(|&it| cluster.owner(it) == Some(owner));
    let neighbour = neighbour.ok_or(Halt::Astray)?;
    let upload = cluster.traps.stall(Point::before(Verb::Put, "/db/d0/").by(owner));
    let meanwhile = async {
        cluster.reach(&upload).await?;
        cluster.sleep(millis(500)).await;
        let is_served = cluster.until(LONGEST_STALL, async || cluster.serves(other, neighbour).await).await;
        drop(upload);
        is_served
            .then_some(())
            .ok_or(Halt::Wrong(format!("database {neighbour} waited for another's upload")))
    };
    join!(cluster.commit(other), meanwhile).1
}

/// It takes far longer to upload than a coordinator waits for votes.
pub async fn a_large_payment_crosses_a_narrow_link(cluster: &Cluster) -> Step {
    narrow(cluster, 200_000).await?;
    let sizes = [cluster.dice.pick(&[200, 400]), cluster.dice.pick(&[1, 100, 400])];
    let payment = format!("{}; {}", insert(cluster, 0, sizes[0]), insert(cluster, 1, sizes[1]));
    must_commit(cluster, "a large payment", &payment).await?;
    // Our successors have only the bucket to go by.
    cluster.machines().for_each(|node| cluster.kill(node));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    let count = format!("SELECT FROM d0.blobs HAVING sum(length(body)) = {}", sizes[0] * 1000);
    let is_whole = async || send(cluster, &count).await.is_ok_and(|rows| rows == 1);
    cluster.until(secs(30), is_whole).await.then_some(()).ok_or(Halt::Wrong("the payment was lost".into()))
}

/// The participant is too prompt to be replaced. One of its writes fits the vote deadline, and two in a row do not.
pub async fn a_large_payment_reaches_a_node_that_is_a_little_slow(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let Payment { near, far, participant, .. } = Payment::cast(cluster)?;
    let its_requests = Requests { node: Some(participant), ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(its_requests, Effect::Delay(millis(310)));
    cluster.workload.start();
    cluster.sleep(secs(5)).await;
    // Each row is large, and the statement that makes it is not.
    let fill = |database| {
        let digests = "string_agg(md5(n::text), '') FROM generate_series(1, 3000) AS n";
        format!("INSERT INTO d{database}.blobs SELECT {digests};")
    };
    must_commit(cluster, "a large payment", &(fill(far) + &fill(near))).await
}

/// The database always has uploads on their way, and a prepare would queue behind them.
pub async fn payments_reach_a_database_that_is_being_loaded(cluster: &Cluster) -> Step {
    narrow(cluster, 300_000).await?;
    let is_over = Cell::new(false);
    let load = async |_| {
        while !is_over.get() {
            must_commit(cluster, "a load", &insert(cluster, 0, 150)).await?;
        }
        Ok(())
    };
    let pay = async {
        cluster.sleep(secs(2)).await;
        let (payment, mut paid) = ([Action::Append(list(0)), Action::Append(list(1))], 0);
        for _ in 0..5 {
            paid += usize::from(cluster.run(0, &payment).await == Outcome::Committed);
        }
        is_over.set(true);
        (paid >= 4).then_some(()).ok_or(Halt::Wrong(format!("{paid} of 5 payments committed")))
    };
    let (loaded, paid) = join!(join_all((0..4).map(load)), pay);
    loaded.into_iter().chain([paid]).collect()
}

/// The load is just small enough for the log, and each of its writes fills the window for over a second.
pub async fn small_writes_pass_a_load_in_the_log(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let [owner, ..] = cluster.cast()?;
    let neighbour =
        cluster.databases().skip(1).find(|&it| cluster.owner(it) == Some(owner)).ok_or(Halt::Astray)?;
    let large = Requests { node: Some(owner), about: "/log/", least_bytes: 16 << 10, ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(large, Effect::Delay(millis(1500)));
    let write = async {
        let mut refused = 0;
        for _ in 0..5 {
            cluster.sleep(millis(150)).await;
            refused += usize::from(!cluster.serves(owner, neighbour).await);
        }
        (refused == 0).then_some(()).ok_or(Halt::Wrong(format!("{refused} of 5 small writes were refused")))
    };
    let load = insert(cluster, 0, 40);
    join!(send(cluster, &load), write).1
}

/// The windows are still wide, so everything is sent at once and nothing arrives for most of a minute.
pub async fn a_crowd_of_loaders_finds_the_link_narrow(cluster: &Cluster) -> Step {
    narrow(cluster, 100_000).await?;
    let load = async |loader: u32| must_commit(cluster, "a load", &insert(cluster, loader % 4, 120)).await;
    let loaded = join_all((0..50).map(load)).await;
    cluster.bucket.link.resize(Capacity::default());
    loaded.into_iter().collect()
}

/// A payment is delivered again and again. Each copy uploads its pages, and then fails in the other database.
pub async fn the_uploads_of_failed_payments_are_collected(cluster: &Cluster) -> Step {
    narrow(cluster, 300_000).await?;
    for _ in 0..3 {
        let payment = format!("{}; INSERT INTO d1.blobs VALUES (NULL)", insert(cluster, 0, 1100));
        send(cluster, &payment).await.err().ok_or(Halt::Wrong("a null was stored".into()))?;
    }
    await_collection(cluster).await
}

/// The database is small enough for its manifest, so no snapshot ever names the upload.
pub async fn a_successor_collects_what_it_replayed(cluster: &Cluster) -> Step {
    narrow(cluster, 0).await?;
    let [owner, other, _] = cluster.cast()?;
    let _no_snapshot = cluster.traps.stall(Point::before(Verb::Put, "/image/").by(owner));
    must_commit(cluster, "a large write", &insert(cluster, 0, 100)).await?;
    if uploads(cluster).is_empty() {
        return Err(Halt::Wrong("a large write went through the log".into()));
    }
    cluster.kill(owner);
    cluster.commit(other).await?;
    await_collection(cluster).await
}

pub fn with_prompt_snapshots(setup: &mut Setup) {
    super::watched_trio(setup);
    setup.node.snapshot_after = secs(2);
    setup.node.protocol.retention = secs(0);
}

pub fn with_roomy_manifests(setup: &mut Setup) {
    with_prompt_snapshots(setup);
    setup.pages.inline_bytes = 512 << 10;
}

/// The page objects of database 0.
fn uploads(cluster: &Cluster) -> Vec<String> {
    cluster.bucket.keys("/db/d0/").into_iter().filter(|key| key.contains("/pages/")).collect()
}

async fn await_collection(cluster: &Cluster) -> Step {
    let is_clean = cluster.until(secs(30), async || uploads(cluster).is_empty()).await;
    is_clean.then_some(()).ok_or(Halt::Wrong(format!("{:?} are never deleted", uploads(cluster))))
}

/// Gives every database a table, and then the link this many bytes a second. Zero is no limit.
pub(super) async fn narrow(cluster: &Cluster, bandwidth: u64) -> Step {
    for database in cluster.databases() {
        let create = format!("CREATE TABLE d{database}.blobs (body TEXT NOT NULL)");
        send(cluster, &create).await.map_err(|_| Halt::Astray)?;
    }
    cluster.bucket.link.resize(Capacity { bandwidth: Some(bandwidth), ..Capacity::default() });
    Ok(())
}

pub(super) fn insert(cluster: &Cluster, database: u32, kilobytes: usize) -> String {
    format!("INSERT INTO d{database}.blobs VALUES ('{}')", noise(cluster, kilobytes))
}

/// Text that hardly compresses.
pub(super) fn noise(cluster: &Cluster, kilobytes: usize) -> String {
    let text = SmallRng::seed_from_u64(cluster.dice.bits()).sample_iter(Alphanumeric).map(char::from);
    text.take(kilobytes * 1000).collect()
}

/// Returns the number of rows in the first answer.
async fn send(cluster: &Cluster, sql: &str) -> Result<usize, Failure> {
    Ok(cluster.log_in(0).await?.query(sql).await?[0].rows.len())
}

/// Nothing is wrong with the cluster, so it may be refused twice at most, and is never in doubt.
async fn must_commit(cluster: &Cluster, what: &str, sql: &str) -> Step {
    let mut refusals = 0;
    while let Err(failure) = send(cluster, sql).await {
        refusals += 1;
        if failure.code() != Some("40001") || refusals == 3 {
            return Err(Halt::Wrong(format!("{what} ended with {failure} at try {refusals}")));
        }
    }
    Ok(())
}
