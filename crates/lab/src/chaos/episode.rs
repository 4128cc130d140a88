//! An episode is one fault, or a few that overlap, from a calm cluster to a calm cluster.

use std::{ops::Range, time::Duration};

use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde::Serialize;
use tokio::time::sleep;

use super::{Fault, Rig, fault::seconds};
use crate::{
    client::Style,
    cluster::Cache,
    history::{History, Outage, outages},
};

/// The bar for databases whose owner is healthy, even those in mid-payment with the victim.
pub const STALL_BAR: Duration = Duration::from_secs(2);
/// A request to a healthy node is not left hanging: it may wait out a killed owner's takeover, but
/// not a lease.
pub const ANSWER_BAR: Duration = Duration::from_secs(5);
/// Lets restarted nodes take their share before the next fault.
const CALM: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Serialize)]
pub struct Episode {
    pub blows: Vec<Blow>,
    /// Until every database had served again.
    pub span: Range<Duration>,
    /// The node that owned each database at the start, if any did. `None` if `status` failed.
    pub owners: Option<Vec<Option<usize>>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Blow {
    pub fault: Fault,
    pub victim: Option<usize>,
    pub span: Range<Duration>,
}

/// How a lone fault looked to the clients of the other nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timing {
    pub recovery_bar: Duration,
    /// The longest outage among the victim's databases.
    pub recovery: Duration,
    /// The longest outage among the others.
    pub stall: Duration,
    /// The longest that a transaction sent whole waited for any answer.
    pub answer: Duration,
}

impl Episode {
    pub async fn run(rig: &Rig, faults: &[Fault], random: &mut StdRng) -> anyhow::Result<Self> {
        sleep(CALM).await;
        // Only the timing needs them, and giving up here would waste the whole history.
        let owners =
            rig.owners().await.inspect_err(|error| eprintln!("this episode is not timed: {error:#}")).ok();
        let from = rig.workload.now();
        let mut victims: Vec<_> = rig.nodes().collect();
        victims.shuffle(random);
        let blows = faults.iter().zip(victims).enumerate().map(|(number, (&fault, victim))| {
            // Faults draw from generators of their own, so that timing cannot change what a seed means.
            let mut random = StdRng::seed_from_u64(random.random());
            async move {
                if number > 0 {
                    sleep(seconds(&mut random, 0.0, 5.0)).await;
                    // A successor may be this one's victim, and then has 30 s of its own.
                    rig.excuse(rig.workload.now());
                }
                let from = rig.workload.now();
                fault.inflict(rig, victim, &mut random).await?;
                let victim = fault.has_victim().then_some(victim);
                anyhow::Ok(Blow { fault, victim, span: from..rig.workload.now() })
            }
        });
        let blows = try_join_all(blows).await?;
        rig.revive_all(Cache::Kept).await?;
        rig.await_service().await;
        Ok(Self { blows, span: from..rig.workload.now(), owners })
    }

    /// `None` unless there was one fault, of a kind that has bars.
    pub fn timing(&self, history: &History) -> Option<Timing> {
        let [Blow { fault, victim: Some(victim), .. }] = self.blows[..] else { return None };
        let owners = self.owners.as_ref()?;
        let window = self.span.start..self.span.end + CALM;
        let requests = (history.transactions.iter()).filter(|request| {
            request.node != victim && request.end > window.start && request.start < window.end
        });
        let outages = outages(requests.clone(), Duration::ZERO);
        let longest = |of_victim: bool| {
            let owned = |outage: &&Outage| (owners[outage.database as usize] == Some(victim)) == of_victim;
            let ours = outages.iter().filter(owned).filter(|outage| outage.from < self.span.end);
            ours.map(Outage::length).max().unwrap_or_default()
        };
        let whole =
            requests.filter(|request| request.style != Style::Stepwise && request.start < self.span.end);
        Some(Timing {
            recovery_bar: fault.recovery_bar()?,
            recovery: longest(true),
            stall: longest(false),
            answer: whole.map(|request| request.latency()).max().unwrap_or_default(),
        })
    }

    pub fn title(&self) -> String {
        self.blows.iter().map(Blow::title).collect::<Vec<_>>().join(" + ")
    }
}

impl Blow {
    pub fn title(&self) -> String {
        self.victim.map_or_else(|| self.fault.to_string(), |victim| format!("{} {victim}", self.fault))
    }
}

impl Timing {
    pub fn meets_bars(&self) -> bool {
        self.recovery <= self.recovery_bar && self.stall <= STALL_BAR && self.answer <= ANSWER_BAR
    }
}
