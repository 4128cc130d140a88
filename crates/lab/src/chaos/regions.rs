//! A standby beside the rig's cluster. It has faults of its own, and is promoted while the clients run.
//!
//! It must then hold every database as the primary did at the promotion's moment. After a fence the clients move there, and their
//! one history is read back there. After a forced promotion their history has more than the standby was sent, so the fence is undone.
//! If the regions are apart, the primary is held to every promise throughout, and is fenced only afterwards.

mod contents;

use std::{
    cell::Cell,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bucket::Bucket;
use futures::future::{join_all, try_join_all};
use host::Host;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};

use self::contents::{Access, churn, expect_equal, insist, load};
use super::{Rig, fault::seconds};
use crate::{
    client::{Connection, Login},
    cluster::{Cache, Cluster, Link, Node, Options, Standby, Storage},
    history::{History, Moment},
};

/// A shipper that is further behind than the retention gives up, and the bucket's faults last for a minute.
pub const LEAST_RETENTION: Duration = Duration::from_secs(600);
/// For so long after the promotion, clients try both clusters.
const OVERLAP: Duration = Duration::from_secs(10);
/// After a forced promotion.
const FENCED_WITHIN: Duration = Duration::from_secs(10);
/// For a shipper or a promotion, once nothing is harmed.
const PATIENCE: Duration = Duration::from_secs(120);

/// The clusters that clients choose between, each with its nodes' addresses.
pub type Clusters = Vec<Vec<SocketAddr>>;

pub struct Regions {
    standby: Standby,
    crashes: Mutex<Vec<String>>,
}

impl Regions {
    /// Its place is in the same bucket, so it shares the faults that strike all of that.
    pub async fn seed(rig: &Rig, options: Options, may_be_cut: bool) -> Result<Self> {
        let (primary, seconds) = (&rig.cluster, LEAST_RETENTION.as_secs());
        insist(primary, "postgres", None, &format!("ALTER SYSTEM SET bucketbound.retention = '{seconds} s'"))
            .await?;
        let url = format!("{}-standby", primary.location());
        let storage = Storage::External { url, variables: primary.variables("standby") };
        let options = Options { dir: options.dir.join("standby"), storage, ..options };
        let link = if may_be_cut { Some(Link::to(primary.control()?.url()).await?) } else { None };
        let standby = Standby::seed_over(link, primary, options).await?;
        contents::begin(primary).await?;
        Ok(Self { standby, crashes: Mutex::default() })
    }

    /// Throughout the episode our nodes and the shipper are harmed, and the primary's databases, roles and slots come and go.
    pub async fn beside<T>(
        &self,
        rig: &Rig,
        seed: u64,
        episode: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (is_over, random) = (&Cell::new(false), &mut StdRng::seed_from_u64(seed));
        let churn = churn(&rig.cluster, random.random(), is_over);
        let harm = async {
            while !is_over.get() {
                sleep(seconds(random, 0.0, 3.0)).await;
                self.harm(random).await?;
            }
            anyhow::Ok(())
        };
        let episode = async { (episode.await, is_over.set(true)).0 };
        Ok(tokio::try_join!(episode, harm, churn)?.0)
    }

    /// Returns once it has healed.
    async fn harm(&self, random: &mut StdRng) -> Result<()> {
        let (nodes, length) = (self.standby.cluster.nodes(), seconds(random, 0.0, 5.0));
        let node = &nodes[random.random_range(0..nodes.len())];
        match random.random_range(0..8) {
            0..2 => {
                self.standby.kill_shipper().await?;
                sleep(length).await;
            }
            2..4 => {
                node.pause().await;
                sleep(length).await;
                node.resume();
            }
            4 => _ = try_join_all(nodes.iter().map(|it| self.replace(it, length, Cache::Empty))).await?,
            5 => self.replace(node, length, Cache::Empty).await?,
            _ => self.replace(node, length, Cache::Kept).await?,
        }
        self.standby.revive_shipper().await
    }

    /// It keeps trying as a supervisor would, since the bucket may be out.
    async fn replace(&self, node: &Node, down_for: Duration, cache: Cache) -> Result<()> {
        if node.exit_status().is_some() {
            self.crashes.lock().push(format!(
                "the standby's node {} ended:\n{}",
                node.index,
                node.log_tail()
            ));
        }
        node.kill().await;
        sleep(down_for).await;
        let began = Instant::now();
        while let Err(error) = node.restart(cache).await {
            ensure!(began.elapsed() < PATIENCE, error);
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }

    /// One of the primary's nodes sleeps through the fence, with requests in its sockets. Returns as [`Rig::finish`] does.
    pub async fn fence(self, rig: &Rig, random: &mut StdRng) -> Result<(History, Vec<String>)> {
        let (primary, standby) = (&rig.cluster, &self.standby.cluster);
        let (sleeper, delay) = (random.random_range(rig.nodes()), seconds(random, 1.0, 4.0));
        let (access, began, from) = (Access::of(primary).await?, Instant::now(), rig.workload.now());
        let promote = async {
            let promotion = self.standby.promote_with_fence().await?;
            ensure!(promotion.lost_nothing, "`promote --fence` does not say that it lost nothing");
            eprintln!("The standby has taken over, {:.1?} after `promote --fence`", began.elapsed());
            rig.excuse(from);
            rig.direct([standby.sql_addresses(), primary.sql_addresses()].into());
            promotion.moment()
        };
        let pause = async {
            sleep(delay).await;
            rig.pause(sleeper, 2 * OVERLAP).await;
        };
        let (moment, (), (), harmed) = tokio::join!(promote, pause, load(primary), self.harm(random));
        let moment = harmed.and(moment)?;
        let compare = expect_equal(primary, moment, standby, Some(moment));
        tokio::join!(compare, sleep(OVERLAP)).0?;
        self.standby.kill_shipper().await?;
        rig.direct(vec![standby.sql_addresses()]);
        rig.await_service().await;

        tokio::join!(rig.workload.stop(), self.replace_all()).1?;
        access.expect_at(standby).await?;
        let (history, crashes) = rig.read_back().await?;
        standby.stop().await;
        Ok((history, [crashes, self.crashes.into_inner()].concat()))
    }

    /// The shipper is lost soon after one of the primary's nodes. Returns when the promotion began, and its moment.
    async fn promote_by_force(&self, rig: &Rig, random: &mut StdRng) -> Result<(Duration, Moment)> {
        let shipped = self.until_all_is_shipped(rig).await?;
        let (victim, delay) = (random.random_range(rig.nodes()), seconds(random, 0.0, 4.0));
        let cut = async {
            rig.kill(victim).await;
            sleep(delay).await;
            self.standby.kill_shipper().await
        };
        tokio::join!(cut, load(&rig.cluster)).0?;
        self.standby.part_regions();
        let node = self.standby.cluster.node(random.random_range(rig.nodes()));
        let (down_for, began) = (seconds(random, 0.0, 4.0), rig.workload.now());
        let (promotion, ..) = tokio::try_join!(
            self.standby.promote_by_force(),
            self.replace(&node, down_for, Cache::Empty),
            rig.revive(victim, Cache::Kept)
        )?;
        let moment = promotion.moment()?;
        ensure!(moment >= shipped, "it is promoted as of {moment}, though {shipped} had been shipped");
        Ok((began, moment))
    }

    async fn expect_primary_as_of(&self, rig: &Rig, moment: Moment, access: Access) -> Result<()> {
        let standby = &self.standby.cluster;
        insist(standby, "postgres", None, "CREATE TABLE IF NOT EXISTS promoted (n int)").await?;
        self.replace_all().await?;
        expect_equal(&rig.cluster, moment, standby, None).await?;
        access.expect_at(standby).await
    }

    /// Nothing can fence the primary until a shipper is back, and none of its time is excused. Returns as [`Rig::finish`] does.
    pub async fn force_apart(self, rig: &Rig, random: &mut StdRng) -> Result<(History, Vec<String>)> {
        let access = Access::of(&rig.cluster).await?;
        let (_, moment) = self.promote_by_force(rig, random).await?;
        self.expect_primary_as_of(rig, moment, access).await?;
        let (history, crashes) = rig.finish().await?;
        self.standby.revive_shipper().await?;
        tokio::try_join!(
            async { timeout(PATIENCE, self.standby.shipper_ends()).await? },
            rig.revive_all(Cache::Kept)
        )?;
        expect_no_writes(&rig.cluster, "`ship` has met the promotion").await?;
        self.standby.cluster.stop().await;
        Ok((history, [crashes, self.crashes.into_inner()].concat()))
    }

    /// The primary is fenced under load, with no shipper. Returns likewise.
    pub async fn force(self, rig: &Rig, random: &mut StdRng) -> Result<(History, Vec<String>)> {
        let (primary, standby) = (&rig.cluster, &self.standby.cluster);
        let access = Access::of(primary).await?;
        let (promoted_from, moment) = self.promote_by_force(rig, random).await?;
        sleep(FENCED_WITHIN).await;
        expect_no_writes(primary, "both buckets can be reached").await?;
        self.expect_primary_as_of(rig, moment, access).await?;

        self.standby.revive_shipper().await?;
        timeout(PATIENCE, self.standby.shipper_ends()).await??;
        standby.stop().await;

        // As the manual says to undo a fence.
        join_all(rig.nodes().map(|node| rig.kill(node))).await;
        let bucket = Bucket::new(Host::real(), Arc::new(primary.store()?));
        for prefix in ["nodes/retired-", "cluster/standbys/"] {
            bucket.delete(bucket.list(prefix, None).await.into_iter().map(|it| it.key).collect()).await;
        }
        rig.revive_all(Cache::Kept).await?;
        rig.excuse(promoted_from);
        let (history, crashes) = rig.finish().await?;
        Ok((history, [crashes, self.crashes.into_inner()].concat()))
    }

    /// Returns a moment that holds every commit before this call.
    async fn until_all_is_shipped(&self, rig: &Rig) -> Result<Moment> {
        let (now, began) = (contents::now(&rig.cluster).await?, Instant::now());
        while Moment::parse(&self.standby.lag().await?.shipped) < Some(now) {
            ensure!(began.elapsed() < PATIENCE, "the shipper never catches up: see ship.log");
        }
        Ok(now)
    }

    /// What they serve afterwards must have been in their bucket.
    async fn replace_all(&self) -> Result<()> {
        let nodes = self.standby.cluster.nodes();
        let replaced = join_all(nodes.iter().map(|node| self.replace(node, Duration::ZERO, Cache::Empty)));
        replaced.await.into_iter().collect()
    }
}

async fn expect_no_writes(primary: &Cluster, though: &str) -> Result<()> {
    for address in primary.sql_addresses() {
        let write = async {
            let mut connection = Connection::connect(&address.to_string(), &Login::default()).await?;
            connection.query("UPDATE d0.accounts SET cents = cents + 1").await
        };
        ensure!(write.await.is_err(), "the old primary takes writes, though {though}");
    }
    Ok(())
}
