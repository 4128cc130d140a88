//! There is one primary again as soon as can be, whatever has become of the shippers and however many standbys are promoted.

use std::{cell::Cell, time::Duration};

use bucket::{FORMAT_KEY, envelope, format};
use futures::join;
use node::{BackupError, Handover, Purpose, ReadBack, Succession};
use protocol::{keys, pairing::Verdict};

use super::{PARTS, PATIENCE, PLACE, Regions, SLEEPER, Tool, WINDOWS, fencing::reinstate, wrong};
use crate::{
    Cluster, Halt, Point, Verb,
    network::{ABROAD, CLIENTS},
    run::heal,
    secs,
    stories::{Step, trio},
    storm::inflict_faults,
};

/// From when somebody can reach both buckets.
const FENCED_WITHIN: Duration = secs(10);

impl Regions<'_> {
    /// Those of the primary, or else those of the standby, can reach the other's bucket.
    pub(super) fn let_nodes_watch(&self, are_primarys: bool) {
        self.let_one_node_watch(are_primarys, None);
    }

    fn let_one_node_watch(&self, are_primarys: bool, only_link: Option<usize>) {
        let [east, west] = self.addresses();
        let mut ends = [(self.primary, east), (&self.standby, west)];
        ends.rotate_left(usize::from(!are_primarys));
        let [(ours, here), (theirs, there)] = ends;
        theirs.bucket.replace(FORMAT_KEY, envelope::empty(format::active()));
        ours.watch_other_regions(&here.place, [(there, theirs.bucket.clone())].into(), only_link);
    }

    /// `promote --force`, by a tool that reaches both buckets.
    async fn force(&self, tool: &Tool) -> Result<(), BackupError> {
        let (source, target) = (&tool.bucket(self.primary), &tool.target(&self.standby));
        let succession = Succession { host: &tool.host, source, target, place: self.place };
        succession.expect_to_succeed().await?;
        succession.take_turn(PATIENCE).await?;
        let windows = target.windows().await?.ok_or(BackupError::NoStandby)?;
        succession.conclude(windows.close(None).await?.through).await.map(drop)
    }

    async fn fence(&self, tool: &Tool) -> Result<(), BackupError> {
        let (shipper, place) = (&self.shipper(tool), self.place);
        Handover { shipper, place, read_back: ReadBack::Nothing }.run().await.map(drop)
    }

    async fn is_promoted(&self) -> bool {
        self.operator.target(&self.standby).promoted_as_of().await.is_ok_and(|it| it.is_some())
    }

    async fn expect_a_prompt_fence(&self) -> Step {
        let cluster = self.primary;
        if !cluster.until(FENCED_WITHIN, async || self.is_fenced().await).await {
            return Err(wrong("the old primary has not been fenced in time"));
        }
        let (fenced_at, bucket) = (cluster.workload.now(), &self.operator.bucket(&self.standby));
        if !cluster
            .until(FENCED_WITHIN, async || Verdict::of(bucket).await == Ok(Some(Verdict::Fenced)))
            .await
        {
            return Err(wrong("the promoted cluster never hears of the fence"));
        }
        self.expect_retired(fenced_at).await?;
        reinstate(cluster).await;
        Ok(())
    }
}

/// The shipper is dead, and the regions are apart for a while.
pub async fn nodes_fence_the_old_primary(cluster: &Cluster) -> Step {
    fence_by_nodes(cluster, None).await
}

/// The same, but only one node has a link to the other region.
pub async fn any_node_fences_the_old_primary(cluster: &Cluster) -> Step {
    fence_by_nodes(cluster, Some(cluster.dice.within(0..3))).await
}

async fn fence_by_nodes(cluster: &Cluster, only_link: Option<usize>) -> Step {
    let regions = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let (shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    regions.start_nodes().await;
    regions.let_one_node_watch(cluster.dice.chance(0.5), only_link);
    cluster.workload.start();
    regions.catch_up().await?;
    drop(shipper);
    let link = |is_up| [cluster, standby].map(|it| it.bucket.set_reachable(ABROAD, is_up));
    link(false);
    regions.promote().await?;
    // It never waits for its standby.
    let apart =
        async { (regions.await_service().await, cluster.sleep(cluster.dice.up_to(secs(40))).await).0 };
    cluster.keep_serving(apart).await?;
    link(true);
    regions.expect_a_prompt_fence().await
}

/// Its upload never ends.
pub async fn a_busy_shipper_fences(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let mut regions = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    regions.part_bytes = pages::PAGE_SIZE;
    let _shipper = regions.ship(SLEEPER);
    let upload = regions.standby.traps.stall(Point::before(Verb::Put, PARTS));
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    cluster.reach(&upload).await?;
    regions.promote().await?;
    regions.expect_a_prompt_fence().await
}

/// The numbers that it would use next have been freed meanwhile, so its creates succeed.
pub async fn a_shipper_that_was_cut_off_takes_over(cluster: &Cluster) -> Step {
    let regions = Regions::seed(cluster, trio).await?;
    let (_first, standby) = (regions.ship(SLEEPER), &regions.standby);
    regions.start_nodes().await;
    cluster.workload.start();
    let create = standby.traps.stall(Point::before(Verb::Create, WINDOWS).by(SLEEPER));
    cluster.reach(&create).await?;
    let second = regions.ship(CLIENTS);
    standby.bucket.set_reachable(SLEEPER, false);
    cluster.sleep(secs(40)).await;
    standby.bucket.set_reachable(SLEEPER, true);
    drop(create);
    cluster.sleep(secs(5)).await;
    drop(second);
    cluster
        .world
        .timeout(secs(10), regions.catch_up())
        .await
        .ok_or_else(|| wrong("no shipper takes over"))??;
    regions.compare(regions.promote().await?).await
}

/// With a fence, or by force. That one may fail to reach the primary's bucket, and it leaves the rest to others.
async fn promote_somehow(regions: &Regions<'_>, machine: usize) -> Step {
    let (cluster, tool) = (regions.primary, Tool::start(regions.primary, machine));
    let (shipper, source, place) = (&regions.shipper(&tool), &tool.bucket(cluster), regions.place);
    cluster.sleep(cluster.dice.any_scale(crate::millis(1), cluster.setup.storm)).await;
    if cluster.dice.chance(0.5) {
        while let Err(error) = (Handover { shipper, place, read_back: ReadBack::Directories }).run().await {
            if matches!(error, BackupError::Beaten(_)) {
                break;
            }
        }
        return Ok(());
    }
    let succession = Succession { host: &tool.host, source, target: &shipper.backup.target, place };
    if cluster.dice.chance(0.5) || succession.take_turn(PATIENCE).await.is_ok() {
        regions.promote().await?;
    }
    Ok(())
}

/// Both are promoted, in the primary's storm.
pub async fn a_primary_has_one_successor(cluster: &Cluster) -> Step {
    promote_both(cluster, "s3://north/live").await
}

pub async fn standbys_of_one_name_are_told_apart(cluster: &Cluster) -> Step {
    promote_both(cluster, PLACE).await
}

async fn promote_both(cluster: &Cluster, second: &'static str) -> Step {
    cluster.insist("ALTER SYSTEM SET bucketbound.retention = '24 hours'").await?;
    cluster.open_shop().await?;
    let west = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let north = Regions::seed_at((second, "north"), Purpose::Additional, cluster, trio).await?;
    let is_over = Cell::new(false);
    for regions in [&west, &north] {
        regions.let_nodes_watch(false);
        regions.start_nodes().await;
    }
    cluster.workload.start();
    let storm = async {
        inflict_faults(cluster).await;
        heal(cluster);
        cluster.machines().for_each(|node| cluster.start(node));
    };
    let promote = async {
        let both = async { join!(promote_somehow(&west, CLIENTS - 2), promote_somehow(&north, CLIENTS - 3)) };
        let ended = cluster.world.timeout(5 * PATIENCE, both).await;
        is_over.set(true);
        ended.ok_or_else(|| wrong("a promotion never ends")).and_then(|(one, other)| one.and(other))
    };
    join!(promote, storm, west.ship_fitfully(CLIENTS, &is_over), north.ship_fitfully(SLEEPER, &is_over)).0?;
    if !cluster.until(PATIENCE, async || west.is_fenced().await).await {
        return Err(wrong("nobody has fenced the primary"));
    }
    let fenced_at = cluster.workload.now();
    cluster.sleep(3 * FENCED_WITHIN).await;
    let mut writers = Vec::<&&str>::new();
    for Regions { standby, server, .. } in [&west, &north] {
        let writes =
            async || standby.ask(standby.dice.within(0..3), "UPDATE shop.t SET v = 'paid'").await.is_ok();
        writers.extend(standby.until(FENCED_WITHIN, writes).await.then_some(server));
        standby.machines().for_each(|node| standby.kill(node));
    }
    if writers.len() != 1 || cluster.bucket.keys(keys::SUCCESSOR).is_empty() {
        return Err(wrong(format!("these take writes: {writers:?}")));
    }
    west.expect_retired(fenced_at).await?;
    reinstate(cluster).await;
    Ok(())
}

/// Both have applied what there is, and have nodes.
async fn seed_two(cluster: &Cluster) -> Step<[Regions<'_>; 2]> {
    let west = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let north = Regions::seed_at((PLACE, "north"), Purpose::Additional, cluster, trio).await?;
    join!(west.start_nodes(), north.start_nodes());
    Ok([west, north])
}

/// The command dies at one of its writes, and that standby's region is lost with it.
pub async fn an_interrupted_promotion_shuts_no_standby_out(cluster: &Cluster) -> Step {
    let ([west, north], dice) = (seed_two(cluster).await?, &cluster.dice);
    let (tool, is_forced) = (Tool::start(cluster, SLEEPER), dice.chance(0.5));
    let trap = match (is_forced, dice.chance(0.5)) {
        (true, true) => cluster.traps.stall(Point::after(Verb::Create, keys::RETIRED).by(SLEEPER)),
        (true, false) => west.standby.traps.stall(Point::before(Verb::Create, WINDOWS).by(SLEEPER)),
        (false, true) => cluster.traps.stall(Point::before(Verb::Put, keys::RETIRED).by(SLEEPER)),
        (false, false) => cluster.traps.stall(Point::after(Verb::Put, "-sealed").by(SLEEPER)),
    };
    let promote = async { if is_forced { west.force(&tool).await } else { west.fence(&tool).await } };
    tokio::select! {
        biased;
        reached = cluster.reach(&trap) => reached.map(drop)?,
        _ = promote => return Err(Halt::Astray),
    };
    drop(tool);
    west.standby.machines().for_each(|node| west.standby.kill(node));
    let tool = &Tool::start(cluster, CLIENTS - 2);
    let promote = async { if dice.chance(0.5) { north.force(tool).await } else { north.fence(tool).await } };
    cluster.world.timeout(PATIENCE, promote).await.ok_or_else(|| wrong("it never ends"))?.map_err(wrong)?;
    north.await_service().await?;
    drop(trap);
    north.expect_a_prompt_fence().await
}

/// Nothing is cut off, so the loser must be refused before it could take a write.
pub async fn two_standbys_are_promoted_at_once(cluster: &Cluster) -> Step {
    let ([west, north], dice) = (seed_two(cluster).await?, &cluster.dice);
    let promote = async |regions: &Regions<'_>, machine| {
        let tool = &Tool::start(cluster, machine);
        cluster.sleep(dice.any_scale(crate::millis(1), secs(1))).await;
        let ended = if dice.chance(0.8) { regions.force(tool).await } else { regions.fence(tool).await };
        (ended.is_ok(), regions.is_promoted().await)
    };
    match join!(promote(&west, CLIENTS - 2), promote(&north, CLIENTS - 3)) {
        ((true, true), (false, false)) => west.expect_a_prompt_fence().await,
        ((false, false), (true, true)) => north.expect_a_prompt_fence().await,
        ended => Err(wrong(format!("each has succeeded, and is promoted: {ended:?}"))),
    }
}

/// The copy cannot reach the real standby's bucket. It takes the primary's place only if its operator names that.
pub async fn a_copy_of_a_standby_is_not_the_standby(cluster: &Cluster) -> Step {
    let real = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let (shipper, tool) = (real.ship(CLIENTS), &Tool::start(cluster, SLEEPER));
    cluster.workload.start();
    real.catch_up().await?;
    let (forced, named) = (real.copy(), real.copy());
    cluster.sleep(secs(10)).await;
    real.catch_up().await?;
    drop(shipper);
    join!(forced.start_nodes(), named.start_nodes());
    forced.let_nodes_watch(false);
    forced.force(tool).await.map_err(wrong)?;
    cluster.sleep(FENCED_WITHIN).await;
    if !cluster.bucket.keys(keys::RETIRED).iter().all(|key| key.contains(keys::TURNS)) {
        return Err(wrong("a copy has fenced the primary"));
    }
    forced.standby.machines().for_each(|node| forced.standby.kill(node));
    if cluster.dice.chance(0.5) {
        real.force(tool).await.map_err(wrong)?;
        return real.expect_a_prompt_fence().await;
    }
    named.hand_over(tool).await?;
    match real.force(tool).await {
        Err(BackupError::Beaten(_)) => named.expect_a_prompt_fence().await,
        ended => Err(wrong(format!("a standby was promoted after its copy: {ended:?}"))),
    }
}
