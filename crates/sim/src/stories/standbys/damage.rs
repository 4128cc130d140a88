//! Damage on either side stops only the database that needs the object. That is never served as it was, and is sent again if it can be.

use std::collections::BTreeMap;

use bytes::Bytes;
use node::{Handover, Purpose, ReadBack};
use pages::PAGE_SIZE;
use protocol::{ShardId, keys, lacks::Lack};

use super::{
    PARTS, PATIENCE, Regions, SLEEPER, Tool, WINDOWS,
    fencing::{promote_in_a_storm, reinstate, seed_a_shop},
    wrong,
};
use crate::{Cluster, Halt, Point, Setup, Verb, millis, network::CLIENTS, secs, stories::Step};

const DIGEST: &str = "SELECT md5(string_agg(v, '' ORDER BY n)) FROM frail.t";

/// Loses or garbles each object whose key has both parts, and returns them as they were.
fn spoil(cluster: &Cluster, [part, name]: [&str; 2]) -> BTreeMap<String, Bytes> {
    let mut objects = cluster.bucket.content();
    objects.retain(|key, _| key.contains(part) && key.contains(name));
    for (key, body) in &objects {
        match cluster.dice.chance(0.5) {
            true => _ = cluster.bucket.lose(key),
            false => cluster.bucket.replace(key, body.iter().map(|byte| byte ^ 1).collect()),
        }
    }
    objects
}

async fn restart(cluster: &Cluster) {
    cluster.machines().for_each(|node| cluster.kill(node));
    futures::future::join_all(cluster.machines().map(|node| cluster.join(node))).await;
}

/// Meanwhile each part takes up to a second.
async fn on_a_narrow_link<T>(standby: &Cluster, work: impl Future<Output = T>) -> T {
    let hold_parts_up = async {
        loop {
            let _held = standby.traps.stall(Point::before(Verb::Put, PARTS));
            standby.sleep(secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        never = hold_parts_up => never,
        done = work => done,
    }
}

/// No database shares an object with another, so damage to one's is its own.
pub fn prepare_objects_of_their_own(setup: &mut Setup) {
    crate::stories::copies::keeping_everything(setup);
    setup.node.snapshot_after = millis(300);
    setup.pages.packed_bytes = 0;
}

async fn seed_two_shops(cluster: &Cluster) -> Step<Regions<'_>> {
    cluster.open_shop().await?;
    cluster
        .insist(
            "CREATE DATABASE frail; CREATE TABLE frail.t AS SELECT n, '' AS v FROM generate_series(1, 600) n",
        )
        .await?;
    cluster.rewrite("frail").await?;
    cluster.sleep(secs(5)).await;
    let mut regions = Regions::seed_for(Purpose::Standby, cluster, prepare_objects_of_their_own).await?;
    regions.may_be_mended = |name| ["frail", "copy"].contains(&name);
    Ok(regions)
}

impl Regions<'_> {
    /// Returns once the standby's clients see every commit so far.
    async fn apply_all(&self) -> Step {
        let (present, _) = self.operator.source(self.primary).present().await.map_err(wrong)?;
        let windows = self.windows(&self.operator).await?;
        let applied = self.primary.world.timeout(secs(30), windows.until_applied(present)).await;
        applied.ok_or_else(|| wrong("the standby has stopped"))?.map_err(wrong)
    }

    async fn lacks(&self) -> Vec<Lack> {
        Lack::all(&self.operator.bucket(&self.standby)).await
    }

    async fn expect_refusal(&self, sql: &str) -> Step {
        match self.standby.insist(sql).await {
            Err(Halt::Wrong(failure)) if failure.contains("XX001") => Ok(()),
            Err(Halt::Astray) => Err(Halt::Astray),
            other => Err(wrong(format!("{sql} gave {:?}", other.ok()))),
        }
    }
}

/// A copy of the damaged database cannot be shipped, or the database itself cannot be opened. Its objects may come back.
pub async fn the_primary_has_a_damaged_database(cluster: &Cluster) -> Step {
    let (regions, dice) = (seed_two_shops(cluster).await?, &cluster.dice);
    regions.start_nodes().await;
    let (name, sound) = if dice.chance(0.5) {
        let sound = spoil(cluster, ["/pages/", "/db/frail/"]);
        cluster.insist("CREATE DATABASE copy TEMPLATE frail").await?;
        ("copy", sound)
    } else {
        cluster.insist("UPDATE frail.t SET v = 'last' WHERE n = 1").await?;
        cluster.machines().for_each(|node| cluster.kill(node));
        let sound = spoil(cluster, ["/image/", "/db/frail/"]);
        restart(cluster).await;
        ("frail", sound)
    };
    let (shipper, read) = (regions.ship(CLIENTS), &format!("SELECT count(v) FROM {name}.t"));
    cluster.rewrite("shop").await?;
    regions.apply_all().await?;
    regions.expect_refusal(read).await?;
    let put_back = || sound.iter().for_each(|(key, body)| cluster.bucket.replace(key, body.clone()));
    if dice.chance(0.4) {
        put_back();
        if !cluster.until(PATIENCE, async || regions.lacks().await.is_empty()).await {
            return Err(wrong("the database is never sent again"));
        }
        cluster.rewrite(name).await?;
        regions.compare(regions.hand_over(&Tool::start(cluster, SLEEPER)).await?).await?;
    } else {
        let moment = match dice.chance(0.5) {
            true => regions.hand_over(&Tool::start(cluster, SLEEPER)).await?,
            false => regions.promote().await?,
        };
        drop(shipper);
        put_back();
        cluster.sleep(secs(5)).await;
        regions.compare_all_but(moment, &[ShardId(name.into())]).await?;
        restart(&regions.standby).await;
        regions.expect_refusal(read).await?;
        regions.expect_refusal(&format!("CREATE DATABASE other TEMPLATE {name}")).await?;
        regions.standby.insist(&format!("DROP DATABASE {name}")).await?;
    }
    reinstate(cluster).await;
    Ok(())
}

/// The primary is lost before it can be sent again. Its objects then come back, but not its last changes.
pub async fn a_damaged_standby_is_promoted_by_force(cluster: &Cluster) -> Step {
    let regions = seed_two_shops(cluster).await?;
    let (shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    cluster.insist("UPDATE frail.t SET v = 'last' WHERE n = 1").await?;
    cluster.rewrite("shop").await?;
    regions.catch_up().await?;
    drop(shipper);
    let sound = spoil(standby, ["/image/", "/db/frail/"]);
    let moment = regions.promote().await?;
    regions.start_nodes().await;
    regions.compare_all_but(moment, &[ShardId("frail".into())]).await?;
    standby.rewrite("shop").await?;
    sound.into_iter().for_each(|(key, body)| standby.bucket.replace(&key, body));
    restart(standby).await;
    regions.expect_refusal(DIGEST).await?;
    standby.insist("DROP DATABASE frail").await?;
    standby.insist("CREATE DATABASE frail; CREATE TABLE frail.t (n int, v text)").await?;
    restart(standby).await;
    standby.insist(DIGEST).await.map(drop)
}

/// It may be idle, so that only the fence reads it. A reader at the standby gets its rows or an error.
pub async fn a_damaged_standby_is_mended(cluster: &Cluster) -> Step {
    let (regions, dice) = (seed_two_shops(cluster).await?, &cluster.dice);
    let (_shipper, standby) = (dice.chance(0.7).then(|| regions.ship(CLIENTS)), &regions.standby);
    let is_open = dice.chance(0.5);
    if is_open {
        regions.start_nodes().await;
        standby.insist("SELECT FROM frail.t LIMIT 1").await?;
    }
    spoil(standby, [dice.pick(&["/image/", "/pages/"]), "/db/frail/"]);
    regions.start_nodes().await;
    for n in 0..dice.pick(&[0, 0, 1, 8]) {
        cluster.insist(&format!("UPDATE frail.t SET v = 'paid' WHERE n = {}", 1 + 70 * n)).await?;
        cluster.sleep(secs(1)).await;
    }
    let (digest, tool) = (cluster.insist(DIGEST).await?, Tool::start(cluster, SLEEPER));
    // Each window then has a change of it, which leaves its digest as it is.
    let is_busy = regions.part_bytes > 16 * PAGE_SIZE && dice.chance(0.7);
    let keep_writing = async {
        loop {
            cluster.ask(0, "UPDATE frail.t SET n = n + 1 WHERE n >= 600").await.ok();
            cluster.sleep(millis(100)).await;
        }
    };
    let moment = tokio::select! {
        biased;
        moment = on_a_narrow_link(standby, regions.hand_over(&tool)) => moment?,
        never = keep_writing, if is_busy => never,
    };
    restart(standby).await;
    regions.compare(moment).await?;
    if standby.insist(DIGEST).await? != digest || !regions.lacks().await.is_empty() {
        return Err(wrong("the fence has given up the only sound copy"));
    }
    reinstate(cluster).await;
    Ok(())
}

/// Until the fence begins, the standby keeps losing objects of the databases that come and go, and parts of large changes.
pub async fn a_storm_of_damage_ends_in_a_fence(cluster: &Cluster) -> Step {
    let mut regions = seed_a_shop(cluster).await?;
    regions.may_be_mended = |name| name == "shop" || name.starts_with('x');
    let (standby, dice) = (&regions.standby, &cluster.dice);
    let promote = async {
        for _ in 0..4 {
            let name = dice.pick(&["/db/shop/", "/db/x0/", "/db/x1/"]);
            spoil(standby, [dice.pick(&["/image/", "/pages/"]), name]);
            cluster.sleep(dice.up_to(cluster.setup.storm / 4)).await;
        }
        regions.hand_over(&Tool::start(cluster, SLEEPER)).await
    };
    let moment = promote_in_a_storm(&regions, promote).await?;
    restart(standby).await;
    regions.compare(moment).await?;
    reinstate(cluster).await;
    Ok(())
}

/// Each of its pieces takes a second. It may change meanwhile, and must then hold the others back, or a payment could lose a half.
pub async fn a_slow_copy_holds_no_other_database_back(cluster: &Cluster) -> Step {
    let mut regions = seed_two_shops(cluster).await?;
    (regions.part_bytes, regions.large_copy_bytes) = (PAGE_SIZE, PAGE_SIZE);
    let (_shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    regions.start_nodes().await;
    let pay = async {
        cluster.insist("CREATE DATABASE copy TEMPLATE frail").await?;
        cluster.sleep(secs(3)).await;
        cluster.insist("UPDATE shop.t SET v = 'paid' WHERE n = 1").await?;
        cluster
            .world
            .timeout(secs(10), regions.apply_all())
            .await
            .ok_or_else(|| wrong("a copy holds shipping back"))??;
        regions.expect_refusal("SELECT count(*) FROM copy.t").await?;
        if cluster.dice.chance(0.5) {
            cluster
                .insist("UPDATE shop.t SET v = 'both' WHERE n = 1; UPDATE copy.t SET v = 'both' WHERE n = 1")
                .await?;
            regions.apply_all().await
        } else {
            let has_come = cluster.until(PATIENCE, async || regions.lacks().await.is_empty()).await;
            has_come.then_some(()).ok_or_else(|| wrong("the copy never comes"))
        }
    };
    on_a_narrow_link(standby, pay).await?;
    regions.compare(regions.promote().await?).await?;
    reinstate(cluster).await;
    Ok(())
}

/// A mark has a copy. Any other loss is named, before the primary is given up.
pub async fn the_standby_loses_what_was_shipped(cluster: &Cluster) -> Step {
    let (mut regions, dice) = (seed_two_shops(cluster).await?, &cluster.dice);
    regions.part_bytes = PAGE_SIZE;
    let (shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    regions.start_nodes().await;
    cluster.sleep(secs(25)).await;
    cluster.insist("UPDATE frail.t SET v = 'paid' WHERE n = 1").await?;
    regions.apply_all().await?;
    standby.machines().for_each(|node| standby.kill(node));
    let digest = cluster.insist(DIGEST).await?;
    cluster.sleep(secs(5)).await;
    let (marks, before) = (standby.bucket.keys("/standby/applied/"), standby.bucket.keys(PARTS));
    cluster.insist("UPDATE shop.t SET v = md5(v) WHERE n <= 40").await?;
    cluster.sleep(secs(5)).await;
    drop(shipper);
    cluster.sleep(secs(5)).await;
    let part = standby.bucket.keys(PARTS).into_iter().rfind(|key| !before.contains(key));
    let windows = regions.windows(&regions.operator).await?;
    let one = |key: String| (vec![key.clone()], Some(key));
    let (lost, named) = match dice.within(0..4) {
        0 => (vec![marks[0].clone()], None),
        1 => (marks, Some("/standby/applied/".into())),
        2 => one(standby.bucket.keys(WINDOWS)[2].clone()),
        _ => one(part.ok_or(Halt::Astray)?),
    };
    lost.iter().for_each(|key| _ = standby.bucket.lose(key));
    let checked = windows.check().await.err().map(|it| it.to_string());
    // Its nodes must answer by what they find, before they have applied anything.
    let held = standby.traps.stall(Point::before(Verb::Put, "/standby/applied/"));
    regions.start_nodes().await;
    if standby.ask(0, DIGEST).await.is_ok_and(|found| found != digest) {
        return Err(wrong("the standby has gone back in time"));
    }
    drop(held);
    let tool = Tool::start(cluster, SLEEPER);
    let handover =
        Handover { shipper: &regions.shipper(&tool), place: regions.place, read_back: ReadBack::Directories };
    match (cluster.world.timeout(PATIENCE, handover.run()).await, named, checked) {
        (Some(Ok((moment, _))), _, None) => {
            regions.may_be_mended = |name| name == "shop";
            regions.compare(moment).await?;
        }
        (Some(Err(error)), Some(key), Some(checked))
            if error.to_string().contains(&key) && checked.contains(&key) =>
        {
            if !cluster.bucket.keys(keys::RETIRED).is_empty() {
                return Err(wrong("the primary has been fenced for a standby that cannot take over"));
            }
        }
        other => return Err(wrong(format!("the loss of {lost:?} gave {other:?}"))),
    }
    reinstate(cluster).await;
    Ok(())
}
