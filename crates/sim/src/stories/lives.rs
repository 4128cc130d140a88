//! [Lineages](super::lineages) under everything at once that deletes an object, or leaves work half done.
//!
//! The names share a group, so their snapshots go into packs. The retention is short, and idle databases may be closed.
//! Copies are cancelled, requests are held up, and a database that has lost its manifest is dropped and made again.
//! In the end the bucket must pass `verify`, and nodes with empty caches must read what the model holds.

use std::convert::Infallible;

use futures::future::join_all;
use lab::client::Failure;

use super::{
    Step,
    lineages::{Lineages, upsert},
};
use crate::{Cluster, Halt, Point, Setup, Verb, leases_of, millis, secs};

const STEPS: usize = 40;
/// With so many rows changed, a template publishes a snapshot before it is copied.
const MANY_ROWS: usize = 1200;

const NAMES: [&str; 3] = ["n66", "n5255", "n9511"];

/// The seed chooses the rest: the size of objects, and whether databases are closed.
pub fn prepare(setup: &mut Setup) {
    assert!(NAMES.iter().all(|name| leases_of(name) == leases_of(NAMES[0])));
    let drawn = setup.storm.as_micros() as usize;
    (setup.running, setup.shape.nodes, setup.shape.databases) = (1 + drawn % 2, 1 + drawn % 2, 1);
    let node = &mut setup.node;
    (node.snapshot_after, node.snapshot_bytes) = (millis([300, 1000, 4000][drawn / 2 % 3]), 8 << 20);
    (node.expire_every, node.clean_up_after) = (millis(100), millis(300));
    node.protocol.compact_every = millis(200);
    node.most_open = [None, Some(0)][drawn / 6 % 2];
    // Unless a change is staged, all of a database's objects can lie in packs.
    setup.pages.staged_bytes = [setup.pages.staged_bytes, 8 << 20, 8 << 20][drawn / 12 % 3];
    (setup.cache_bytes, setup.memory_bytes) = (setup.cache_bytes.max(128 << 10), 256 << 20);
}

pub async fn storm_of_lives(cluster: &Cluster) -> Step {
    let mut lives = Lineages::new(cluster, &NAMES);
    // A backup needs its moment to last.
    let (retention, backs_up) = cluster.dice.pick(&[("0", false), ("1 s", false), ("10 s", true)]);
    lives.keep_for(retention).await?;
    tokio::select! {
        biased;
        lived = live(cluster, &mut lives, backs_up) => lived?,
        never = hold_up_requests(cluster) => match never {},
    }
    // Longer than the retention, so that no moment from before a loss is left.
    cluster.sleep(secs(30)).await;
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.sleep(secs(5)).await;
    cluster.verify().await.map_err(|problem| Halt::Wrong(format!("the bucket is not sound: {problem}")))?;
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    lives.check(None, &lives.present).await?;
    lives.check_backup().await?;
    lives.erase().await
}

async fn live(cluster: &Cluster, lives: &mut Lineages<'_>, backs_up: bool) -> Step {
    let dice = &cluster.dice;
    // The past needs the manifest that is lost, so it is read only until then.
    let (losses_from, mut has_past) = (dice.within(0..2 * STEPS), true);
    for step in 0..STEPS {
        let (name, other) = (dice.pick(&NAMES), dice.pick(&NAMES));
        match (lives.present.contains_key(name), lives.present.contains_key(other), dice.within(0..10)) {
            (true, false, 0..3) => copy_in_haste(cluster, lives, (name, other), step).await?,
            (true, _, 3 | 4) if step >= losses_from => {
                (has_past, lives.past) = (false, Vec::new());
                damage_and_drop(cluster, lives, name).await?
            }
            (true, _, 4..8) => lives.write(name, dice.within(0..100), dice.pick(&[0, 10, 40]), step).await?,
            _ => lives.change(name, step).await?,
        }
        if has_past {
            lives.note_moment().await?;
        }
        match dice.chance(0.25) {
            true => lives.disturb(backs_up).await?,
            false => cluster.sleep(dice.up_to(2 * cluster.setup.node.snapshot_after)).await,
        }
        // A read opens a database, and so would keep all from being closed.
        if dice.chance(0.4) {
            lives.check_a_moment_and_the_present().await?;
        }
    }
    Ok(())
}

/// The statement may time out at any point. Its template may just have been made again, with many changes.
async fn copy_in_haste(
    cluster: &Cluster,
    lives: &mut Lineages<'_>,
    (template, copy): (&'static str, &'static str),
    version: usize,
) -> Step {
    let dice = &cluster.dice;
    if dice.chance(0.5) {
        lives.drop_database(template).await?;
        lives.create_empty(template).await?;
        lives.run(None, &upsert(template, 0, MANY_ROWS, version)).await?;
        lives.present.insert(template, (0..=MANY_ROWS).map(|id| (id, version)).collect());
    }
    let attempt = async {
        let mut connection = cluster.log_in(dice.within(cluster.machines())).await?;
        let patience = dice.any_scale(millis(20), millis(600)).as_millis();
        connection.query(&format!("SET statement_timeout = {patience}")).await?;
        connection.query(&format!("CREATE DATABASE {copy} TEMPLATE {template}")).await
    };
    match attempt.await {
        Ok(_) => _ = lives.present.insert(copy, lives.present[template].clone()),
        Err(Failure::Refused(refusal)) if !matches!(&*refusal.code, "57014" | "40001") => {
            return Err(Halt::Wrong(format!("a copy of {template} gave {refusal}")));
        }
        Err(Failure::Unknown(_)) => return Err(Halt::Astray),
        Err(_) => {}
    }
    Ok(())
}

/// The bucket loses a database's manifests, unless a copy may need them. Whether it is open or closed, it is then dropped.
async fn damage_and_drop(cluster: &Cluster, lives: &mut Lineages<'_>, name: &'static str) -> Step {
    let is_pinned = !cluster.bucket.keys(&format!("/pins/{}/db/{name}/", bucket::spread(name))).is_empty();
    if is_pinned {
        return Ok(());
    }
    // Its packs go first, since they are its neighbours' too.
    cluster.sleep(cluster.dice.up_to(8 * cluster.setup.node.snapshot_after)).await;
    cluster.bucket.keys(&format!("/db/{name}/image/")).iter().for_each(|key| _ = cluster.bucket.lose(key));
    lives.drop_database(name).await
}

/// Now and then, one step in the life of a snapshot, a pack or a pin comes late.
async fn hold_up_requests(cluster: &Cluster) -> Infallible {
    let dice = &cluster.dice;
    loop {
        let manifests = format!("/{}/image/", dice.pick(&NAMES));
        let (verb, about) = dice.pick(&[
            (Verb::Create, &*manifests),
            (Verb::Create, &*manifests),
            (Verb::Delete, &*manifests),
            (Verb::Put, "/pack/"),
            (Verb::Delete, "/pack/"),
            (Verb::Create, "/pages/"),
            (Verb::Put, "/pins/"),
            (Verb::List, "/pins/"),
        ]);
        let point = dice.pick(&[Point::before(verb, about), Point::after(verb, about)]);
        let stall = cluster.traps.stall_one_key(point);
        cluster.sleep(dice.any_scale(millis(100), secs(6))).await;
        drop(stall);
    }
}
