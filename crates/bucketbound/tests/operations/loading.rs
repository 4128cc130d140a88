//! Nodes are killed in the midst of large transactions, on a bucket that cannot carry them all.

use std::cell::Cell;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use lab::{
    bucket::Capacity,
    client::Failure,
    cluster::{Cache, Cluster, Options, Storage},
};
use stores::Latency;
use tokio::time::sleep;

use crate::support::*;

const NODES: usize = 3;
const DATABASES: usize = 4;
const LOADERS: usize = 6;
/// In each database that a transaction writes to. With their keys they come to some 150 KB.
const ROWS: usize = 500;

/// What the client may conclude from its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Committed,
    Refused,
    Unknown,
}

/// The first two loaders write to two databases at once.
fn databases_of(loader: usize) -> Vec<usize> {
    (loader..).take(if loader < 2 { 2 } else { 1 }).map(|database| database % DATABASES).collect()
}

/// Text that hardly compresses, and that can be worked out again from its row's key.
fn body() -> String {
    Vec::from_iter((0..8).map(|part| format!("md5((batch * 8000 + n * 8 + {part})::text)"))).join(" || ")
}

/// Sends one batch after another, never the same one twice.
async fn load(
    cluster: &Cluster,
    loader: usize,
    commits: &[Cell<usize>],
    is_over: &Cell<bool>,
) -> Vec<(usize, Fate)> {
    let mut fates = Vec::new();
    for batch in (loader..).step_by(LOADERS).take_while(|_| !is_over.get()) {
        let insert = |database| {
            format!(
                "INSERT INTO m{database}.t SELECT batch, n, {} \
                 FROM (SELECT {batch}::bigint AS batch, n FROM generate_series(1, {ROWS}) n) AS keys",
                body()
            )
        };
        let sql = Vec::from_iter(databases_of(loader).into_iter().map(insert)).join("; ");
        let Ok(mut connection) = connect(cluster, batch / LOADERS % NODES).await else {
            sleep(SECOND / 20).await;
            continue;
        };
        let fate = match connection.query(&sql).await {
            Ok(_) => Fate::Committed,
            Err(Failure::Unknown(_)) => Fate::Unknown,
            Err(Failure::NeverSent(_)) => Fate::Refused,
            Err(failure) if failure.code() == Some("40001") => Fate::Refused,
            Err(failure) => panic!("batch {batch} failed: {failure}"),
        };
        commits[loader].update(|count| count + usize::from(fate == Fate::Committed));
        fates.push((batch, fate));
    }
    fates
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_acknowledged_row_of_a_load_outlives_its_nodes_and_their_caches() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let capacity = Capacity { bandwidth: Some(1_000_000), ..Capacity::default() };
    let storage = Storage::Local { latency: Latency::S3, capacity };
    let cluster =
        Cluster::start(Options { storage, ..options(dir.path(), NODES, &["--collect-eagerly"]) }).await?;
    let mut client = connect(&cluster, 0).await?;
    for m in 0..DATABASES {
        let columns = "batch BIGINT, n BIGINT, body TEXT, PRIMARY KEY (batch, n)";
        insist(&mut client, &format!("CREATE DATABASE m{m}; CREATE TABLE m{m}.t ({columns})")).await?;
    }

    let (commits, is_over) = (vec![Cell::new(0); LOADERS], Cell::new(false));
    let loaders = join_all((0..LOADERS).map(|loader| load(&cluster, loader, &commits, &is_over)));
    let killer = async {
        for victims in [0..1, 0..NODES, 1..NODES] {
            commits.iter().for_each(|count| count.set(0));
            let counts = || commits.iter().map(Cell::get);
            let goes_on = async || Ok(counts().sum::<usize>() >= 12 && counts().min() > Some(0));
            eventually("every loader commits", goes_on).await?;
            let victims = &cluster.nodes()[victims];
            join_all(victims.iter().map(|node| node.kill())).await;
            try_join_all(victims.iter().map(|node| node.restart(Cache::Empty))).await?;
        }
        anyhow::Ok(())
    };
    let (fates, killed) = tokio::join!(loaders, async { (killer.await, is_over.set(true)).0 });
    killed?;
    let in_doubt = fates.iter().flatten().filter(|(_, fate)| *fate == Fate::Unknown);
    assert!(in_doubt.count() >= 5, "the kills should have found transactions in flight");

    // First with the last uploads named by dead nodes' logs alone, and then by nodes that have nothing else.
    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
    cluster.control()?.set_capacity(Capacity { bandwidth: Some(0), ..Capacity::default() }).await?;
    sleep(SECOND).await;
    assert!(printed(&cluster, &["verify"]).await?.contains("Sound databases"));
    try_join_all(cluster.nodes().iter().map(|node| node.restart(Cache::Empty))).await?;

    let (mut client, mut stored) = (connect(&cluster, 0).await?, Vec::new());
    for m in 0..DATABASES {
        let is_whole = format!("count(*) = {ROWS} AND bool_and(body = {})", body());
        let batches =
            insist(&mut client, &format!("SELECT batch, {is_whole} FROM m{m}.t GROUP BY batch")).await?;
        for row in &batches[0].rows {
            assert_eq!(row.text(1), Some("t"), "batch {:?} of m{m} is damaged", row.text(0));
            stored.push((m, row.integer(0).expect("it is a key") as usize));
        }
    }
    for (loader, fates) in fates.iter().enumerate() {
        for &(batch, fate) in fates {
            let found =
                Vec::from_iter(databases_of(loader).into_iter().map(|m| stored.contains(&(m, batch))));
            let expected = if fate == Fate::Unknown { found[0] } else { fate == Fate::Committed };
            assert!(
                found.iter().all(|&it| it == expected),
                "batch {batch} was {fate:?}, and found: {found:?}"
            );
        }
    }
    cluster.stop().await;
    Ok(())
}
