//! There is one primary again as soon as can be, whatever has become of the shippers and however many standbys are promoted.

use std::{cell::Cell, time::Duration};

use bucket::{FORMAT_KEY, envelope, format};
use futures::join;
use node::{BackupError, Handover, Purpose, ReadBack, Succession};
use protocol::{keys, pairing::Verdict};

use super::{PARTS, PATIENCE, PRIMARYS_PLACE, Regions, SLEEPER, Tool, WINDOWS, fencing::reinstate, wrong};
use crate::{
    Cluster, Point, Verb,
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
        let mut ends = [(self.primary, PRIMARYS_PLACE), (&self.standby, self.place)];
        ends.rotate_left(usize::from(!are_primarys));
        let [(ours, place), (theirs, their_place)] = ends;
        theirs.bucket.replace(FORMAT_KEY, envelope::empty(format::active()));
        ours.watch_other_regions(place, [(their_place.into(), theirs.bucket.clone())].into());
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
    let regions = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let (shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    regions.start_nodes().await;
    regions.let_nodes_watch(cluster.dice.chance(0.5));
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
    if cluster.dice.chance(0.5) || succession.claim().await.is_ok() {
        regions.promote().await?;
    }
    Ok(())
}

/// Both are promoted, in the primary's storm.
pub async fn a_primary_has_one_successor(cluster: &Cluster) -> Step {
    cluster.insist("ALTER SYSTEM SET bucketbound.retention = '24 hours'").await?;
    cluster.open_shop().await?;
    let west = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    let north = Regions::seed_at("s3://north/live", Purpose::Additional, cluster, trio).await?;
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
    for Regions { standby, place, .. } in [&west, &north] {
        let writes =
            async || standby.ask(standby.dice.within(0..3), "UPDATE shop.t SET v = 'paid'").await.is_ok();
        writers.extend(standby.until(FENCED_WITHIN, writes).await.then_some(place));
        standby.machines().for_each(|node| standby.kill(node));
    }
    if writers.len() != 1 || cluster.bucket.keys(keys::SUCCESSOR).is_empty() {
        return Err(wrong(format!("these take writes: {writers:?}")));
    }
    west.expect_retired(fenced_at).await?;
    reinstate(cluster).await;
    Ok(())
}
