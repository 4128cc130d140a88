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
    history::{Action, History, Outage, outages},
};

/// The bar for databases whose owner is healthy, even those in mid-payment with the victim.
const STALL_BAR: Duration = Duration::from_secs(2);
/// A request to a healthy node is not left hanging: it may wait out a killed owner's takeover, but
/// not a lease.
const ANSWER_BAR: Duration = Duration::from_secs(5);
/// Lets restarted nodes take their share before the next fault.
const CALM: Duration = Duration::from_secs(4);
/// By then a handover that was under way has ended, and no silent node has been replaced yet.
const SECOND_LOOK: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct Episode {
    pub blows: Vec<Blow>,
    /// Until every database had served again.
    pub span: Range<Duration>,
    /// The node that owned each database at the start, if any did. `None` if `status` failed.
    pub owners: Option<Vec<Option<usize>>>,
    /// The nodes that were replaced, though every fault was aimed at others.
    pub wrongly_replaced: Vec<usize>,
    #[serde(skip)]
    recovery_bar: Option<Duration>,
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
    /// The same for those with a ROLLBACK TO, which a node may run again.
    pub rerun: Duration,
}

impl Episode {
    pub async fn run(rig: &Rig, faults: &[Fault], random: &mut StdRng) -> anyhow::Result<Self> {
        sleep(CALM).await;
        let lives = async || rig.cluster.manifest().incarnations().await.unwrap_or_default();
        let before = lives().await;
        // Only the timing needs them, and giving up here would waste the whole history.
        let mut owners =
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
        let recovery_bar = if let [fault] = faults { fault.recovery_bar(rig.nodes().count()) } else { None };
        let look_again = async {
            recovery_bar?;
            sleep(SECOND_LOOK).await;
            rig.owners().await.ok()
        };
        let (blows, later) = tokio::join!(try_join_all(blows), look_again);
        let blows = blows?;
        if let (Some(owners), Some(later), Some(victim)) = (&mut owners, later, blows[0].victim) {
            follow_handovers(owners, &later, victim);
        }
        rig.revive_all(Cache::Kept).await?;
        rig.await_service().await;
        let (span, mut after) = (from..rig.workload.now(), lives().await);
        let was_spared = |node| blows.iter().all(|blow| blow.victim.is_some_and(|victim| victim != node));
        after.retain(|&node, life| was_spared(node) && before.get(&node).is_some_and(|first| first != life));
        Ok(Self { blows, span, owners, recovery_bar, wrongly_replaced: after.into_keys().collect() })
    }

    /// `None` unless there was one fault, of a kind that has bars.
    pub fn timing(&self, history: &History) -> Option<Timing> {
        let [Blow { victim: Some(victim), .. }] = self.blows[..] else { return None };
        let owners = self.owners.as_ref()?;
        let requests = history.transactions.iter().filter(|request| request.node != victim);
        let overlaps = |from, until| until > self.span.start && from < self.span.end;
        // From the whole record. Without the commits before the fault, one slow request would pass for an outage.
        let outages = outages(requests.clone(), Duration::ZERO);
        let longest = |of_victim: bool| {
            let owned = |outage: &&Outage| (owners[outage.database as usize] == Some(victim)) == of_victim;
            let ours = outages.iter().filter(owned).filter(|outage| overlaps(outage.from, outage.until));
            ours.map(Outage::length).max().unwrap_or_default()
        };
        let slowest = |could_rerun: bool| {
            let whole =
                requests.clone().filter(|it| it.style != Style::Stepwise && overlaps(it.start, it.end));
            let alike =
                whole.filter(|it| it.steps.iter().any(|step| step.action == Action::Undo) == could_rerun);
            alike.map(|request| request.latency()).max().unwrap_or_default()
        };
        Some(Timing {
            recovery_bar: self.recovery_bar?,
            recovery: longest(true),
            stall: longest(false),
            answer: slowest(false),
            rerun: slowest(true),
        })
    }

    pub fn title(&self) -> String {
        self.blows.iter().map(Blow::title).collect::<Vec<_>>().join(" + ")
    }
}

/// A database may have been on its way to the victim. If that is silent by now, nobody says that they own it.
/// Nor does anybody if a healthy owner was too slow to answer, which must not excuse its databases.
fn follow_handovers(owners: &mut [Option<usize>], later: &[Option<usize>], victim: usize) {
    for (owner, claim) in owners.iter_mut().zip(later) {
        let has_answered = later.contains(owner);
        if claim.map_or(has_answered, |claim| claim == victim) {
            *owner = Some(victim);
        }
    }
}

impl Blow {
    pub fn title(&self) -> String {
        self.victim.map_or_else(|| self.fault.to_string(), |victim| format!("{} {victim}", self.fault))
    }
}

impl Timing {
    /// Each figure's name, its time and its bar.
    pub fn figures(&self) -> [(&'static str, Duration, Duration); 4] {
        [
            ("recovery", self.recovery, self.recovery_bar),
            ("stall", self.stall, STALL_BAR),
            ("answer", self.answer, ANSWER_BAR),
            ("rerun", self.rerun, ANSWER_BAR),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_healthy_owner_that_gave_no_status_keeps_its_databases() {
        let mut owners = [Some(0), Some(1), Some(1), Some(1), Some(2), None];
        follow_handovers(&mut owners, &[None, Some(1), None, Some(0), None, None], 0);
        assert_eq!(owners, [Some(0), Some(1), Some(0), Some(0), Some(2), Some(0)]);
    }
}
