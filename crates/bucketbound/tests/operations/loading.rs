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
use tokio::time::{Instant, sleep};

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

/// Enough to be set aside in slices before they are copied.
const COPIED_ROWS: usize = 80_000;

/// The owner dies as the first slices are set aside, and then ever later, up to the statement that copies them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_staged_copy_whose_owner_dies_leaves_all_of_its_rows_or_none() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 2, &["--collect-eagerly"])).await?;
    let set_up = "CREATE DATABASE m; CREATE TABLE m.t (batch int, n int, body text)";
    insist(&mut connect(&cluster, 0).await?, set_up).await?;
    let filler = "x".repeat(990);

    let (mut fates, mut undisturbed) = (Vec::new(), SECOND);
    for (batch, share) in [None, Some(0.0), Some(0.4), Some(0.8)].into_iter().enumerate() {
        let mut owner = None;
        eventually("the database has an owner", async || {
            insist(&mut connect(&cluster, 0).await?, "SELECT 1 FROM m.t LIMIT 1").await?;
            owner = cluster.manifest().owners().await?.get("m").copied();
            Ok(owner.is_some())
        })
        .await?;
        let owner = owner.expect("it has been waited for");
        let bystander = async || log_in(&cluster, 1 - owner, "postgres", "m").await;
        let (mut client, mut watcher) = (bystander().await?, bystander().await?);
        let stages = "SELECT tablename FROM pg_tables WHERE schemaname LIKE 'pg_temp%'";
        let (earlier, is_over) = (ask(&mut watcher, stages).await, Cell::new(false));

        let rows = String::from_iter((0..COPIED_ROWS).map(|n| format!("{batch}\t{n}\t{filler}{n}\n")));
        let copy = async {
            let answer = client.copy_in("COPY t FROM STDIN", rows.as_bytes()).await;
            is_over.set(true);
            (answer, Instant::now())
        };
        let killer = async {
            let is_new = |name: &str| name.starts_with("bucketbound_copy") && !earlier.contains(name);
            while !ask(&mut watcher, stages).await.split(',').any(is_new) {
                assert!(!is_over.get(), "the COPY was never staged");
                sleep(SECOND / 50).await;
            }
            let staged_at = Instant::now();
            if let Some(share) = share {
                sleep(undisturbed.mul_f64(share)).await;
                cluster.node(owner).kill().await;
                cluster.node(owner).restart(Cache::Empty).await?;
            }
            anyhow::Ok(staged_at)
        };
        let ((answer, ended_at), staged_at) = tokio::join!(copy, killer);
        let lasted = ended_at - staged_at?;
        undisturbed = share.map_or(lasted, |_| undisturbed);
        fates.push(match answer {
            Ok(_) => Fate::Committed,
            Err(Failure::Unknown(_)) if share.is_some() => Fate::Unknown,
            Err(failure) if share.is_some() && failure.code() == Some("40001") => Fate::Refused,
            Err(failure) => panic!("batch {batch} failed: {failure}"),
        });
    }
    println!("{fates:?}, and {undisturbed:?} undisturbed");

    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
    sleep(SECOND).await;
    assert!(printed(&cluster, &["verify"]).await?.contains("Sound databases"));
    try_join_all(cluster.nodes().iter().map(|node| node.restart(Cache::Empty))).await?;

    let mut client = connect(&cluster, 0).await?;
    for (batch, fate) in fates.into_iter().enumerate() {
        let census = format!(
            "SELECT count(*) || ' ' || count(DISTINCT n) FILTER (WHERE body = '{filler}' || n) \
             FROM m.t WHERE batch = {batch}"
        );
        let found = ask(&mut client, &census).await;
        let may_be = |fates: [Fate; 2], rows| fates.contains(&fate) && found == format!("{rows} {rows}");
        assert!(
            may_be([Fate::Committed, Fate::Unknown], COPIED_ROWS)
                || may_be([Fate::Refused, Fate::Unknown], 0),
            "batch {batch} was {fate:?}, and has {found} rows"
        );
    }
    cluster.stop().await;
    Ok(())
}
