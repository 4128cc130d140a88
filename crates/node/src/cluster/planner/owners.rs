//! How many nodes own, and which. They are added within seconds, and removed slowly.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use protocol::{Layout, NodeId};
use serde::Serialize;

use super::{
    BUSY, Candidate, FULL, LASTS, PATIENCE, Plan, RESTS, Reason, Rules, SATURATED, Survey, Totals, Trend,
};
use crate::rpc::workload::Workload;

/// When owners are added, they are as many as bring their mean load and fullness to these percentages.
const LOAD_AIM: usize = 40;
const FULLNESS_AIM: usize = 60;
/// Above this mean load they show only what they can do, and not what is asked of them. That is then taken to be twice as much,
/// since each further step would wait for the moves of the last, and move many of the same groups again.
const OVERRUN: usize = 90;
/// Owners that are less busy than this are quiet. One of two can then go, and the other is not busy.
const QUIET: usize = 25;

/// How many nodes the load needs, for the work of owners and of clients alike, and how many would have room in their caches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Need {
    pub processors: usize,
    pub caches: usize,
}

impl Need {
    pub fn of(workloads: impl Iterator<Item = Workload> + Clone) -> Self {
        let need = |share: fn(Workload) -> u16, aim| {
            workloads.clone().map(|it| usize::from(share(it))).sum::<usize>().div_ceil(aim).max(1)
        };
        Self {
            processors: need(|it| it.busy.max(it.load), LOAD_AIM),
            caches: need(|it| it.fullness, FULLNESS_AIM),
        }
    }
}

/// Why there are too few owners, if there are.
pub fn pressure(totals: Totals) -> Option<Reason> {
    let bearable = if totals.is_cold { SATURATED } else { BUSY };
    if totals.load > bearable * totals.owners {
        Some(Reason::Busy(totals.mean(totals.load)))
    } else if totals.owners_for_data(FULL) > totals.owners {
        Some(Reason::Full(totals.mean(totals.fullness)))
    } else {
        None
    }
}

fn for_load(totals: Totals) -> usize {
    let load = if totals.load > OVERRUN * totals.owners { 2 * totals.load } else { totals.load };
    load.div_ceil(if totals.is_cold { BUSY } else { LOAD_AIM })
}

pub fn needed(totals: Totals) -> usize {
    for_load(totals).max(totals.owners_for_data(FULLNESS_AIM)).max(1)
}

/// Each hop to a busy owner takes longer, and first locks then jam at a lower rate. Avoiding that is not worth a spare's cold
/// cache, or a larger bill than a new cluster's, but it is worth having back a node that has recovered.
pub fn useful(totals: Totals, rules: Rules) -> usize {
    needed(totals).max(totals.load.div_ceil(QUIET).min(rules.first_owners))
}

pub fn is_quiet(totals: Totals) -> bool {
    totals.has_all && totals.busy < QUIET * totals.owners && needed(totals) < totals.owners
}

pub fn resize(survey: Survey, totals: Totals, trend: &Trend, rules: Rules) -> Option<Plan> {
    let named = survey.layout.owners.as_ref();
    let kept = match named {
        Some(named) => named.iter().copied().filter(|&id| survey.node(id).is_some()).collect(),
        None => holders(survey),
    };
    let away = BTreeSet::from_iter(trend.away());
    // Owners that crowd on the few machines which were never late make each other late.
    let is_pressed = trend.pressed_for >= LASTS && named.is_some();
    let late = if is_pressed { trend.still_late(survey.layout) } else { survey.layout.late.clone() };
    let nodes = Vec::from_iter(survey.nodes.iter().filter(|it| !late.contains(&it.id)));

    // Warming a cache is work too, and must not call for the next cold move.
    let has_lasted = |it: &Reason| {
        trend.pressed_for >= if totals.is_cold && matches!(it, Reason::Busy(_)) { RESTS } else { LASTS }
    };

    let (count, reason) = if named.is_none() && nodes.len() > rules.first_owners {
        // A writer that has just come has yet to hear who holds the groups.
        (totals.has_all || trend.mapped_for >= RESTS).then_some(())?;
        // After an upgrade there are warm caches to leave, a little at a time. After a start, databases are still being opened.
        let stay = if rules.is_upgraded && totals.fullness > 100 { kept.len() } else { 0 };
        (needed(totals).max(rules.first_owners).max(stay), Reason::First)
    } else if let Some(reason) = pressure(totals).filter(has_lasted) {
        // Without a list, every node owns already.
        (needed(totals).max(named?.len() - away.len()), reason)
    } else if is_quiet(totals) && trend.quiet_for >= rules.calm_for {
        let now = named.map_or(totals.owners, |named| named.len().min(totals.owners));
        (needed(totals).max(now - now.div_ceil(8).min(now)), Reason::Quiet(totals.mean(totals.busy)))
    } else if trend.absent_for.values().any(|&seconds| seconds >= PATIENCE) && kept.len() < nodes.len() {
        // The load may have added others meanwhile.
        let enough = needed(totals).max(rules.first_owners).max(kept.len());
        (enough.min(named?.len() - away.len()), Reason::Absent)
    } else if named == Some(&kept) && trend.struck_for.is_none_or(|seconds| seconds >= rules.calm_for) {
        // Any sooner, each machine that recovers would add to the moves that the next late one causes.
        (kept.len(), Reason::SharedMachines)
    } else {
        return None;
    };
    let exchanges = if reason == Reason::SharedMachines { survey.owners_at_once() } else { 0 };
    let owners = &Choice::new(survey, &late, nodes, kept).resize(count).spread(exchanges).owners | &away;
    let late = &survey.layout.late - &owners;
    (named != Some(&owners))
        .then(|| Plan::new(Layout { owners: Some(owners), late, ..survey.layout.clone() }, reason))
}

/// The nodes that have their share of the groups. One that has just joined may have claimed a few.
fn holders(survey: Survey) -> BTreeSet<NodeId> {
    let held = survey.owners_reports().map(|(node, it)| (node.id, it.workload.groups));
    let held = held.filter(|&(id, _)| survey.layout.names(id));
    let most = held.clone().map(|(_, groups)| groups).max().unwrap_or(0);
    held.filter(|&(_, groups)| groups > most / 4).map(|(id, _)| id).collect()
}

pub struct Choice<'a> {
    nodes: Vec<&'a Candidate>,
    pub owners: BTreeSet<NodeId>,
    /// Those that have a late node, unless all do. Their other nodes look steady only because they have little to do.
    late_machines: BTreeSet<&'a str>,
    /// Those among the `nodes` have recovered. They would get their old groups, for which their disks are warm.
    struck: &'a BTreeSet<NodeId>,
}

impl<'a> Choice<'a> {
    pub fn new(
        survey: Survey<'a>,
        late: &BTreeSet<NodeId>,
        nodes: Vec<&'a Candidate>,
        owners: BTreeSet<NodeId>,
    ) -> Self {
        let mut late_machines =
            BTreeSet::from_iter(late.iter().filter_map(|&id| Some(survey.node(id)?.machine())));
        if nodes.iter().all(|it| late_machines.contains(it.machine())) {
            late_machines.clear();
        }
        Self { nodes, owners, late_machines, struck: &survey.layout.late }
    }

    /// The spare that would make the best owner, and the worst owner. Each comes with the number of other owners on its machine,
    /// where a spare's late machine counts as full.
    fn best_and_worst(&self) -> [Option<(usize, NodeId)>; 2] {
        let mut on_machine = BTreeMap::<&str, usize>::new();
        let (owners, spares): (Vec<&Candidate>, Vec<_>) =
            self.nodes.iter().partition(|it| self.owners.contains(&it.id));
        owners.iter().for_each(|it| *on_machine.entry(it.machine()).or_default() += 1);
        let rank = |it: &Candidate| {
            let owns = self.owners.contains(&it.id);
            let mut neighbours = on_machine.get(it.machine()).unwrap_or(&0) - usize::from(owns);
            if !owns && self.late_machines.contains(it.machine()) {
                neighbours += self.nodes.len();
            }
            let is_cold = !owns && !self.struck.contains(&it.id);
            (neighbours, is_cold, it.unsteadiness(), Reverse(it.workload().map(|it| it.groups)), it.id)
        };
        let ends = [spares.into_iter().map(rank).min(), owners.into_iter().map(rank).max()];
        ends.map(|end| end.map(|(neighbours, .., id)| (neighbours, id)))
    }

    pub fn resize(mut self, count: usize) -> Self {
        loop {
            match self.best_and_worst() {
                [Some((_, best)), _] if self.owners.len() < count => self.owners.insert(best),
                [_, Some((_, worst))] if self.owners.len() > count => self.owners.remove(&worst),
                _ => return self,
            };
        }
    }

    /// Each exchange makes the machines more even, so there is an end to them.
    fn spread(mut self, mut exchanges: usize) -> Self {
        while let [Some((few, best)), Some((many, worst))] = self.best_and_worst()
            && few < many
            && exchanges > 0
        {
            exchanges -= 1;
            self.owners.remove(&worst);
            self.owners.insert(best);
        }
        self
    }
}
