//! A bucket that loses one object, which is more than its contract allows.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use lab::history::database_name;

use super::{Step, trio};
use crate::{Cluster, Halt, Point, Setup, Verb, millis, run::RECOVERY_LIMIT, secs};

const KINDS: [&str; 9] = [
    "/log/",
    "/truncation/",
    "/segment/",
    "/decision/",
    "/lease/",
    "!witness",
    "/image/",
    "/pages/",
    "nodes/",
];
/// How far a log may run past a position that is not stored.
const WINDOW: usize = 16;
const SEAL_BYTES: usize = 18;

/// Each chore is eager or slow, so that every kind of object is sometimes the only one to hold a commit.
pub fn prepare(setup: &mut Setup) {
    let drawn = setup.node.clone();
    trio(setup);
    setup.node = drawn;
}

/// A cluster is killed under load. Without any one object, each database then has the same rows as with it, or gives an
/// error that names an object. It stays so when the nodes that found that are replaced in their turn. Of the last
/// objects, which nothing need speak of, we ask only that no payment is halved.
pub async fn the_bucket_loses_one_object(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    for _ in 0..cluster.dice.within(0..3) {
        let node = cluster.dice.within(cluster.machines());
        cluster.kill(node);
        cluster.join(node).await;
        cluster.sleep(cluster.dice.any_scale(millis(300), secs(3))).await;
    }
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.workload.stop().await;
    cluster.sleep(secs(1)).await;
    let content = cluster.bucket.content();
    let expected = read_through_new_nodes(cluster).await?;
    if let Some(Err(refusal)) = expected.iter().find(|rows| rows.is_err()) {
        return Err(Halt::Wrong(format!("with nothing lost: {refusal}")));
    }

    for _ in 0..3 {
        let kind = cluster.dice.pick(&KINDS);
        let keys =
            Vec::from_iter(content.keys().filter(|key| key.contains(kind) && can_be_missed(key, &content)));
        if keys.is_empty() {
            continue;
        }
        let lost = cluster.dice.pick(&keys);
        cluster.bucket.restore(&content);
        cluster.bucket.lose(lost);
        for _ in 0..2 {
            let found = read_through_new_nodes(cluster).await?;
            let is_wrong = |(found, expected): (&Rows, _)| found.is_ok() && found != expected;
            if let Some(database) = found.iter().zip(&expected).position(is_wrong) {
                return Err(Halt::Wrong(format!("database {database} has other rows without {lost}")));
            }
        }
    }
    for kind in ["/log/", "/decision/"] {
        let last =
            Vec::from_iter(content.keys().filter(|key| key.contains(kind) && !can_be_missed(key, &content)));
        if last.is_empty() {
            continue;
        }
        let lost = cluster.dice.pick(&last);
        cluster.bucket.restore(&content);
        cluster.bucket.lose(lost);
        if total(&read_through_new_nodes(cluster).await?).is_some_and(|found| Some(found) != total(&expected))
        {
            return Err(Halt::Wrong(format!("a payment is halved without {lost}")));
        }
    }
    cluster.bucket.restore(&content);
    Ok(())
}

/// Nodes are killed under load, and one of the last objects of each log is then lost or damaged. No client may notice.
pub async fn the_end_of_a_log_is_harmed(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let victims = cluster.machines().filter(|&node| node == 0 || cluster.dice.chance(0.5));
    let victims: Step<Vec<_>> = victims.map(|node| Ok((node, cluster.incarnation(node)?))).collect();
    let recovery = cluster.traps.stall(Point::before(Verb::List, "/log/"));
    for (node, writer) in victims? {
        cluster.kill(node);
        cluster.sleep(cluster.dice.up_to(millis(100))).await;
        let mut keys = cluster.bucket.keys(&format!("/log/{writer}/"));
        keys.drain(..keys.len().saturating_sub(8));
        if !keys.is_empty() {
            let key = cluster.dice.pick(&keys);
            if cluster.dice.chance(0.5) { _ = cluster.bucket.lose(&key) } else { cluster.bucket.plant(&key) }
        }
    }
    drop(recovery);
    Ok(())
}

/// The money in all databases, if all answer.
fn total(databases: &[Rows]) -> Option<i64> {
    let cents =
        |row: &String| row.split_once(" has ").map_or(0, |(_, cents)| cents.parse().expect("a number"));
    databases.iter().map(|rows| Some(rows.as_ref().ok()?.iter().map(cents).sum::<i64>())).sum()
}

/// Nothing need speak of a term's last decision, or of a log's last window of batches.
fn can_be_missed(key: &str, content: &BTreeMap<String, Bytes>) -> bool {
    let folder = &key[..=key.rfind('/').expect("every key is in a folder")];
    let later = content.iter().filter(|(other, _)| other.as_str() > key && other.starts_with(folder));
    let later = later.filter(|(_, body)| body.len() > SEAL_BYTES).count();
    match content[key].len() > SEAL_BYTES {
        true if key.contains("/log/") => later >= WINDOW,
        true if key.contains("/decision/") => later > 0,
        _ => true,
    }
}

/// All of a database, or the error that says which object is lost.
type Rows = Result<Vec<String>, String>;

/// Starts every node, reads every database, and kills the nodes again.
async fn read_through_new_nodes(cluster: &Cluster) -> Step<Vec<Rows>> {
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    let found = join_all(cluster.databases().map(|database| read(cluster, database))).await;
    cluster.sleep(cluster.dice.up_to(secs(2))).await;
    cluster.machines().for_each(|node| cluster.kill(node));
    // What they have sent still lands.
    cluster.sleep(secs(1)).await;
    found.into_iter().collect()
}

async fn read(cluster: &Cluster, database: u32) -> Step<Rows> {
    let name = database_name(database);
    let query = format!(
        "SELECT id || ' ' || items FROM {name}.lists UNION ALL SELECT id || ' ' || written_by FROM {name}.payments \
         UNION ALL SELECT id || ' has ' || cents FROM {name}.accounts ORDER BY 1"
    );
    let (mut found, mut last) = (None, String::new());
    let is_answered = async || {
        match async { cluster.log_in(cluster.dice.within(cluster.machines())).await?.query(&query).await }
            .await
        {
            Ok(answers) => {
                found =
                    Some(Ok(answers[0].rows.iter().filter_map(|row| row.text(0)).map(String::from).collect()))
            }
            Err(failure) if failure.code() == Some("XX001") => found = Some(Err(failure.to_string())),
            Err(failure) => last = failure.to_string(),
        }
        found.is_some()
    };
    cluster.until(2 * RECOVERY_LIMIT, is_answered).await;
    found.ok_or_else(|| Halt::Wrong(format!("database {database} gives only {last}")))
}
