//! The faults. Each one starts, lasts a while, and heals.

use std::{fmt, time::Duration};

use bucket::Store;
use clap::ValueEnum;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde::Serialize;
use tokio::time::sleep;

use super::{Rig, cache, wires::Direction};
use crate::{
    bucket::{Capacity, Faults, Outage},
    cluster::Cache,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// kill -9, and a restart with the cache as it was
    Kill,
    /// kill -9, and a restart with no cache
    EmptyCache,
    /// kill -9, and a restart with an earlier copy of the cache
    OldCache,
    /// kill -9, and a restart with a damaged cache
    CorruptCache,
    /// SIGTERM, and a restart
    Terminate,
    /// kill -9, and then the same for a node that is taking over
    DyingSuccessor,
    /// kill -9 for every node at once, and a restart with no caches
    KillAll,
    /// A pause shorter than the lease
    ShortPause,
    /// A pause longer than the lease, with requests waiting in the sleeper's sockets
    LongPause,
    /// A long pause, through which the node's clock stands still
    FrozenPause,
    /// The monotonic clock jumps ahead, and the wall clock either way
    ClockJump,
    /// The clock runs fast or slow, or stops
    ClockDrift,
    /// A node is cut from all its peers
    Partition,
    /// A node cannot hear its peers, or they cannot hear it
    OneWay,
    /// Two nodes are cut from each other only
    BrokenLink,
    /// A node is cut from the bucket
    BucketCut,
    /// Some bucket requests take seconds
    SlowTail,
    /// Creates get 409
    Conflicts,
    /// Bucket requests get 500, whether or not they took effect
    Errors,
    /// Bucket requests get 503
    Throttling,
    /// Bucket requests take effect, and their replies are lost
    LostReplies,
    /// Writes land long after their requests timed out
    LateWrites,
    /// The bucket is out for 60 s
    BucketOutage,
    /// The bucket is cut in turn to a tenth of the bandwidth in use, 150 requests a second, and few connections
    BucketSqueeze,
    /// A node stops for 200 ms in every second, so that the map takes its databases away
    Stall,
    /// The same, and meanwhile the map is damaged, and the next one lost
    LostMap,
}

const MAPS: &str = "nodes/map-";
const BUCKET_OUTAGE: Duration = Duration::from_secs(60);

impl Fault {
    /// Whether only our own bucket can inflict it.
    pub fn needs_local_bucket(self) -> bool {
        self == Self::BucketCut || !self.has_victim() && self != Self::KillAll
    }

    /// Whether it strikes one node rather than all.
    pub fn has_victim(self) -> bool {
        use Fault::*;
        !matches!(
            self,
            KillAll
                | SlowTail
                | Conflicts
                | Errors
                | Throttling
                | LostReplies
                | LateWrites
                | BucketOutage
                | BucketSqueeze
        )
    }

    /// How soon the victim's databases should serve again, if this is the only fault.
    pub fn recovery_bar(self, nodes: usize) -> Option<Duration> {
        use Fault::*;
        let seconds = match self {
            Kill | EmptyCache | OldCache | CorruptCache | Terminate => 3,
            ShortPause | LongPause | FrozenPause | Partition | OneWay | BucketCut if nodes > 2 => 3,
            // A pair has no third node to say whose fault a silence is.
            ShortPause | LongPause | FrozenPause | Partition | OneWay | BucketCut => 20,
            _ => return None,
        };
        Some(Duration::from_secs(seconds))
    }

    /// Returns when the fault has healed.
    pub async fn inflict(self, rig: &Rig, victim: usize, random: &mut StdRng) -> anyhow::Result<()> {
        let peers: Vec<_> = rig.nodes().filter(|node| *node != victim).collect();
        let other = *peers.choose(random).expect("a cluster has two nodes or more");
        let outgoing: Vec<_> = peers.iter().map(|peer| (victim, *peer)).collect();
        let incoming: Vec<_> = peers.iter().map(|peer| (*peer, victim)).collect();
        // Past the bars for a kill and for a lease, so that healing cannot be what meets them.
        let (short, long) = (seconds(random, 6.0, 9.0), seconds(random, 22.0, 30.0));
        let outage =
            Faults { outage: [Outage::Silent, Outage::Reset].choose(random).copied(), ..Faults::default() };
        let node = rig.cluster.node(victim);
        let cache_dir = &node.cache_dir;
        let healthy = Faults::default();

        match self {
            Self::Kill | Self::EmptyCache => {
                rig.kill(victim).await;
                sleep(short).await;
                rig.revive(victim, if self == Self::Kill { Cache::Kept } else { Cache::Empty }).await
            }
            Self::OldCache => {
                let old = cache::copy(cache_dir);
                sleep(short).await;
                rig.kill(victim).await;
                cache::restore(cache_dir, &old)?;
                rig.revive(victim, Cache::Kept).await
            }
            Self::CorruptCache => {
                rig.kill(victim).await;
                cache::corrupt(cache_dir, random)?;
                rig.revive(victim, Cache::Kept).await
            }
            Self::Terminate => {
                rig.terminate(victim).await;
                sleep(short).await;
                rig.revive(victim, Cache::Kept).await
            }
            Self::DyingSuccessor => {
                // A takeover is about ten bucket round trips.
                rig.kill(victim).await;
                sleep(seconds(random, 0.05, 0.8)).await;
                rig.kill(other).await;
                sleep(short).await;
                tokio::try_join!(rig.revive(victim, Cache::Empty), rig.revive(other, Cache::Kept)).map(drop)
            }
            Self::KillAll => rig.replace_all(seconds(random, 0.0, 3.0)).await,
            Self::ShortPause | Self::LongPause => {
                rig.pause(victim, if self == Self::LongPause { long } else { seconds(random, 0.5, 12.0) })
                    .await;
                Ok(())
            }
            Self::FrozenPause => {
                rig.set_clock(victim, |clock| clock.misses_pauses = true).await?;
                rig.pause(victim, long).await;
                sleep(Duration::from_secs(1)).await;
                rig.set_clock(victim, |clock| clock.misses_pauses = false).await
            }
            Self::ClockJump => {
                for _ in 0..3 {
                    let (ahead, offset) = (seconds(random, 1.0, 120.0), random.random_range(-3600..3600));
                    rig.set_clock(victim, |clock| clock.ahead += ahead).await?;
                    rig.set_clock(victim, |clock| clock.wall_offset_seconds = offset).await?;
                    sleep(short / 3).await;
                }
                Ok(())
            }
            Self::ClockDrift => {
                let rate = *[0.0, 0.1, 0.5, 2.0, 10.0].choose(random).expect("there are rates");
                rig.set_clock(victim, |clock| clock.rate = rate).await?;
                sleep(long).await;
                rig.set_clock(victim, |clock| clock.rate = 1.0).await
            }
            Self::Partition => cut(rig, &[outgoing, incoming].concat(), long).await,
            Self::OneWay => cut(rig, if random.random() { &outgoing } else { &incoming }, long).await,
            Self::BrokenLink => cut(rig, &[(victim, other), (other, victim)], 2 * short).await,
            Self::BucketCut => afflict(rig, Some(victim), outage, long).await,
            Self::SlowTail => {
                afflict(rig, None, Faults { slow: 0.1, slow_by: Duration::from_secs(3), ..healthy }, short)
                    .await
            }
            Self::Conflicts => afflict(rig, None, Faults { conflict: 0.3, ..healthy }, short).await,
            Self::Errors => afflict(rig, None, Faults { error: 0.2, ..healthy }, short).await,
            Self::Throttling => afflict(rig, None, Faults { throttle: 0.2, ..healthy }, short).await,
            Self::LostReplies => afflict(rig, None, Faults { lost_reply: 0.2, ..healthy }, short).await,
            Self::LateWrites => afflict(rig, None, Faults { late_write: 0.1, ..healthy }, 2 * short).await,
            Self::BucketSqueeze => squeeze(rig, random, [long, short, short]).await,
            Self::Stall => {
                node.stall(2 * short).await;
                Ok(())
            }
            Self::LostMap => tokio::join!(spoil_maps(rig, short), node.stall(2 * short)).0,
            Self::BucketOutage => {
                // Node by node, so that the end of a fault that all suffer does not end this one.
                let from = rig.workload.now();
                let nodes = rig.nodes().map(|node| afflict(rig, Some(node), outage, BUCKET_OUTAGE));
                futures::future::try_join_all(nodes).await?;
                rig.excuse(from);
                Ok(())
            }
        }
    }
}

/// A request of ours that another fault spoils is not repeated.
async fn spoil_maps(rig: &Rig, pause: Duration) -> anyhow::Result<()> {
    let store = rig.cluster.store()?;
    let maps =
        async || Vec::from_iter(store.list(MAPS, None, 1000).await.into_iter().flatten().map(|it| it.key));
    sleep(pause * 2 / 3).await;
    let newest = maps().await.pop().unwrap_or_else(|| format!("{MAPS}{:012}", 1));
    let _ = store.put(&newest, "damaged".into()).await;
    sleep(pause * 2 / 3).await;
    let lost = maps().await;
    if !lost.is_empty() {
        let _ = store.delete(lost).await;
    }
    Ok(())
}

async fn cut(rig: &Rig, directions: &[Direction], length: Duration) -> anyhow::Result<()> {
    rig.wires.cut(directions);
    sleep(length).await;
    rig.wires.mend(directions);
    Ok(())
}

async fn afflict(rig: &Rig, node: Option<usize>, faults: Faults, length: Duration) -> anyhow::Result<()> {
    rig.cluster.set_faults(node, faults).await?;
    sleep(length).await;
    rig.cluster.set_faults(node, Faults::default()).await
}

async fn squeeze(rig: &Rig, random: &mut StdRng, lengths: [Duration; 3]) -> anyhow::Result<()> {
    let (control, usual) = (rig.cluster.control()?, Capacity::default());
    let before = control.stats().await?;
    sleep(Duration::from_secs(2)).await;
    // Another fault may have stopped the traffic just then.
    let in_use = (control.stats().await?.since(before).bytes_received / 2).max(500_000);
    let mut squeezes = [
        Capacity { bandwidth: Some(in_use / 10), ..usual },
        Capacity { request_limit: Some(150), ..usual },
        Capacity { connection_limit: Some(16 * rig.nodes().len() as u64), ..usual },
    ];
    squeezes.shuffle(random);
    for (capacity, length) in squeezes.into_iter().zip(lengths) {
        eprintln!("The bucket is squeezed to {}", capacity.flags().join(" "));
        control.set_capacity(capacity).await?;
        sleep(length).await;
    }
    control.set_capacity(usual).await
}

pub(super) fn seconds(random: &mut StdRng, least: f64, most: f64) -> Duration {
    Duration::from_secs_f64(random.random_range(least..most))
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}
