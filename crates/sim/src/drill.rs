//! One fault under the load of a [forecast](crate::forecast), and who waits for how long.
//!
//! No client uses the node that fails, since such a client waits for its own timeout whatever the cluster does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    time::Duration,
};

use futures::{future::join_all, join};
use host::Instant;
use node::NodeStatus;

use crate::{
    Cluster, Weather, millis, secs,
    sickness::{halve, starve, stutter, wander},
};

pub const LIMIT: Duration = millis(250);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
    /// Its machine is gone, so nothing tells its peers
    Vanish,
    CutFromPeers,
    CutFromBucket,
    /// It runs for a tenth of the time
    Limp,
    /// It stops for 200 ms in every second
    Stall,
    /// It stops for 20 ms in every 120, which aborts nothing, and is enough to be struck off
    Lag,
    /// It is shut down, and hands its databases over
    Leave,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Drill {
    /// Harm one node as the measuring begins, until it ends
    #[arg(long, conflicts_with = "restart")]
    fault: Option<Fault>,
    /// Harm the sequencer, and not another node that owns databases
    #[arg(long, requires = "fault")]
    sequencer: bool,
    /// Nodes that lose a third of their time, in stalls of up to half a second. Owners come first
    #[arg(long, default_value_t = 0, value_name = "NODES")]
    starved: usize,
    /// Every node loses 2, 15 or 43% of its time, and draws that share again about once in so many seconds
    #[arg(long, value_name = "SECONDS")]
    wander: Option<u64>,
    /// The longest of those stalls
    #[arg(long, default_value_t = 100, requires = "wander", value_name = "MILLIS")]
    longest_stall: u64,
    /// Whoever owns one of so many busiest merchants as the measuring begins loses half of its time, in stalls of 10 to 40 ms
    #[arg(long, default_value_t = 0, value_name = "MERCHANTS")]
    halved: usize,
    /// Requests to the bucket that get 503
    #[arg(long, default_value_t = 0, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..100))]
    throttled: u8,
}

impl Drill {
    /// Chooses the victim, unless there is to be none or it would have no peer.
    pub async fn prepare(&self, cluster: &Cluster) -> Option<Toll> {
        cluster
            .bucket
            .set_weather(Weather { throttle: f64::from(self.throttled) / 100.0, ..Weather::default() });
        self.fault.filter(|_| cluster.machines().len() > 1)?;
        let payment = "UPDATE m0.books SET note = 'a'; UPDATE m1.books SET note = 'b'";
        cluster.log_in(0).await.ok()?.query(payment).await.ok()?;
        let statuses = Vec::from_iter(cluster.machines().filter_map(|node| cluster.status(node)));
        let (_, sequencer) = statuses.iter().filter_map(|it| it.term.as_ref()).max()?;
        let will_do = |it: &NodeStatus| match self.sequencer {
            true => it.incarnation == *sequencer,
            false => it.incarnation != *sequencer && it.shards > 0,
        };
        let victim = statuses.iter().position(will_do)?;
        let owned = statuses[victim].busiest.iter().filter_map(|it| it.database[1..].parse().ok()).collect();
        Some(Toll { victim, owned, ..Toll::default() })
    }

    pub async fn inflict(&self, cluster: &Cluster, victim: Option<usize>, lasts: Duration) {
        let mut starved = Vec::from_iter(cluster.machines().filter(|&node| Some(node) != victim));
        starved.sort_by_key(|&node| cluster.role(node).is_some_and(|it| it.is_spare));
        let starved = starved.into_iter().take(self.starved);
        let wandering = cluster.machines().filter_map(|node| {
            Some(wander(cluster, node, secs(self.wander?), millis(self.longest_stall), lasts))
        });
        let halved =
            BTreeSet::from_iter((0..self.halved).filter_map(|it| cluster.owner_of(&format!("m{it}"))));
        join!(
            join_all(starved.map(|node| starve(cluster, node, lasts))),
            join_all(wandering),
            join_all(halved.into_iter().map(|node| halve(cluster, node, lasts))),
            self.harm(cluster, victim, lasts)
        );
    }

    async fn harm(&self, cluster: &Cluster, victim: Option<usize>, lasts: Duration) {
        let Some((fault, node)) = self.fault.zip(victim) else { return };
        cluster.set_isolated(node, matches!(fault, Fault::Vanish | Fault::CutFromPeers));
        match fault {
            Fault::Kill | Fault::Vanish => cluster.kill(node),
            Fault::Pause => cluster.pause(node),
            Fault::CutFromPeers => {}
            Fault::CutFromBucket => cluster.bucket.set_reachable(node, false),
            Fault::Stall => stutter(cluster, node, [millis(200), millis(800)], lasts).await,
            Fault::Lag => stutter(cluster, node, [millis(20), millis(100)], lasts).await,
            Fault::Leave => cluster.shut_down(node).await,
            Fault::Limp => stutter(cluster, node, [millis(180), millis(20)], lasts).await,
        }
    }
}

#[derive(Default)]
pub struct Toll {
    pub victim: usize,
    /// Its merchants.
    owned: BTreeSet<usize>,
    longest_of_owned: Duration,
    /// The other transactions' waits, by the second in which they were due.
    others: BTreeMap<u64, Vec<Duration>>,
    refusals: Vec<Duration>,
}

impl Toll {
    pub fn note(&mut self, merchants: &[usize], life: Range<Instant>) {
        let wait = life.end - life.start;
        match merchants.iter().any(|merchant| self.owned.contains(merchant)) {
            true => self.longest_of_owned = self.longest_of_owned.max(wait),
            false => self.others.entry(life.start.0.as_secs()).or_default().push(wait),
        }
    }

    /// Of the victim's databases, and of the others.
    pub fn longest_waits(&self) -> [Duration; 2] {
        [self.longest_of_owned, self.others.values().flatten().max().copied().unwrap_or_default()]
    }

    pub fn note_refusal(&mut self, took: Duration) {
        self.refusals.push(took);
    }
}

pub fn percentile(waits: &[Duration], percent: usize) -> Duration {
    let mut waits = waits.to_vec();
    waits.sort_unstable();
    waits.get(waits.len() * percent / 100).copied().unwrap_or_default()
}

impl fmt::Display for Toll {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [_, longest] = self.longest_waits();
        let late_seconds = self.others.values().filter(|waits| percentile(waits, 99) > LIMIT).count();
        write!(f, "Its {} databases waited up to {:.2?}. ", self.owned.len(), self.longest_of_owned)?;
        write!(f, "The others waited up to {longest:.2?}, with a p99 over {LIMIT:?} for {late_seconds} s. ")?;
        write!(f, "The median refusal took {:.1?}", percentile(&self.refusals, 50))
    }
}
