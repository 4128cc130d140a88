//! Which nodes should own databases: one pure function from what the nodes report to the next [map](OwnerMap).
//!
//! Each owner writes a log, and payments wait for the slowest. So there are as few as the load and the data need. They are added
//! within seconds and removed slowly, since a move pauses its group and leaves a warm cache behind.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use protocol::{MapReason, NodeId};
use serde::Serialize;

use crate::{rpc::workload::Workload, times::LONGEST_OUTAGE};

/// Owners are added once their mean load has been over this percentage for so many seconds, and then as many as bring it to the aim.
pub const BUSY: usize = 60;
const BUSY_FOR: u32 = 3;
const LOAD_AIM: usize = 40;
/// The same for their caches.
const FULL: usize = 80;
const FULLNESS_AIM: usize = 60;
/// Owners that are less busy than this are quiet. One of two can then go, and the other is not busy.
const QUIET: usize = 25;
/// An owner that is back within so many seconds finds its place kept, and its caches of use.
const ABSENT_FOR: u32 = LONGEST_OUTAGE.as_secs() as u32;
/// Timers that differ by less are equally prompt.
const LATE_MILLIS: u16 = 5;

/// A node that could own.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub id: NodeId,
    /// Nodes on one machine stall together, and share its disk.
    pub machine: Arc<str>,
    /// `None` if it has not reported lately.
    pub workload: Option<Workload>,
}

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// How many own in a new cluster, whose load is not known yet.
    pub first_owners: usize,
    /// For how many seconds the owners must have been quiet before some go.
    pub quiet_for: u32,
}

/// What the function decides by.
#[derive(Clone, Copy)]
pub struct Survey<'a> {
    pub nodes: &'a [Candidate],
    /// Those that the last map names, if there was one.
    pub named: Option<&'a BTreeSet<NodeId>>,
    /// Those that are given groups now, which are all unless a map holds.
    pub owners: &'a BTreeSet<NodeId>,
}

/// How many seconds each condition has lasted. They are counted in surveys, so a pause or a leap of the clock is one.
#[derive(Clone, Debug, Default)]
pub struct Trend {
    pressed_for: u32,
    quiet_for: u32,
    absent_for: BTreeMap<NodeId, u32>,
}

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

/// Sums over the owners, in percent of one node.
struct Totals {
    owners: usize,
    load: usize,
    busy: usize,
    fullness: usize,
    has_all: bool,
}

impl Totals {
    /// Owners that have not reported are taken to be like the rest, if those are most.
    fn of(survey: Survey) -> Option<Self> {
        let owners = || survey.nodes.iter().filter(|it| survey.owners.contains(&it.id));
        let (count, known) = (owners().count(), Vec::from_iter(owners().filter_map(|it| it.workload)));
        if known.is_empty() || 2 * known.len() < count {
            return None;
        }
        let sum = |share: fn(&Workload) -> u16| {
            known.iter().map(|it| usize::from(share(it))).sum::<usize>() * count / known.len()
        };
        // A spare's groups are on their way to the owners.
        let spares =
            survey.nodes.iter().filter(|it| !survey.owners.contains(&it.id)).filter_map(|it| it.workload);
        let coming: usize = spares.map(|it| usize::from(it.fullness)).sum();
        Some(Self {
            owners: count,
            // Long statements that queue for one database say nothing of how many more owners would help.
            load: sum(|it| it.load.min(100)),
            busy: sum(|it| it.busy.max(it.load)),
            fullness: sum(|it| it.fullness) + coming,
            has_all: known.len() == count,
        })
    }

    fn mean(&self, sum: usize) -> u16 {
        (sum / self.owners).try_into().unwrap_or(u16::MAX)
    }

    /// Why there are too few owners, if there are.
    fn pressure(&self) -> Option<MapReason> {
        if self.load > BUSY * self.owners {
            Some(MapReason::Busy(self.mean(self.load)))
        } else if self.fullness > FULL * self.owners {
            Some(MapReason::Full(self.mean(self.fullness)))
        } else {
            None
        }
    }

    fn needed(&self) -> usize {
        self.load.div_ceil(LOAD_AIM).max(self.fullness.div_ceil(FULLNESS_AIM)).max(1)
    }

    fn is_quiet(&self) -> bool {
        self.has_all && self.busy < QUIET * self.owners && self.needed() < self.owners
    }
}

impl Trend {
    /// The trend a second later.
    pub fn after(&self, survey: Survey) -> Self {
        let totals = Totals::of(survey);
        let count = |so_far: u32, goes_on: bool| if goes_on { so_far.saturating_add(1) } else { 0 };
        let absent =
            survey.named.into_iter().flatten().filter(|&&id| survey.nodes.iter().all(|it| it.id != id));
        Self {
            pressed_for: count(self.pressed_for, totals.as_ref().is_some_and(|it| it.pressure().is_some())),
            quiet_for: totals
                .filter(|it| it.has_all)
                .map_or(self.quiet_for, |it| count(self.quiet_for, it.is_quiet())),
            absent_for: absent
                .map(|id| (*id, count(self.absent_for.get(id).copied().unwrap_or(0), true)))
                .collect(),
        }
    }
}

/// The owners of the next map, if there should be one.
pub fn plan(survey: Survey, trend: &Trend, rules: Rules) -> Option<(BTreeSet<NodeId>, MapReason)> {
    let totals = Totals::of(survey)?;
    let present = |id: &&NodeId| survey.nodes.iter().any(|it| it.id == **id);
    let kept = BTreeSet::from_iter(survey.named.into_iter().flatten().filter(present).copied());
    let choose = |count| Choice { nodes: survey.nodes, owners: kept.clone() }.resize(count).spread().owners;

    let (owners, reason) = if survey.named.is_none() && survey.nodes.len() > rules.first_owners {
        // Where there is much to move, as after an upgrade, it moves a little at a time.
        let count =
            if totals.fullness > 100 { totals.owners } else { totals.needed().max(rules.first_owners) };
        (choose(count), MapReason::First)
    } else if let Some(reason) = totals.pressure().filter(|_| trend.pressed_for >= BUSY_FOR) {
        // Without a map, every node owns already.
        (choose(totals.needed().max(survey.named?.len())), reason)
    } else if totals.is_quiet() && trend.quiet_for >= rules.quiet_for {
        let now = survey.named.map_or(totals.owners, |named| named.len().min(totals.owners));
        (
            choose(totals.needed().max(now - now.div_ceil(8).min(now))),
            MapReason::Quiet(totals.mean(totals.busy)),
        )
    } else if trend.absent_for.values().any(|&seconds| seconds >= ABSENT_FOR)
        && kept.len() < survey.nodes.len()
    {
        (choose(survey.named?.len()), MapReason::Absent)
    } else if survey.named == Some(&kept) {
        (choose(kept.len()), MapReason::SharedMachines)
    } else {
        return None;
    };
    (survey.named != Some(&owners)).then_some((owners, reason))
}

struct Choice<'a> {
    nodes: &'a [Candidate],
    owners: BTreeSet<NodeId>,
}

impl Choice<'_> {
    /// The spare that would make the best owner, and the worst owner. Each comes with the number of other owners on its machine.
    fn best_and_worst(&self) -> [Option<(usize, NodeId)>; 2] {
        let mut on_machine = BTreeMap::<&str, usize>::new();
        let (owners, spares): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|it| self.owners.contains(&it.id));
        owners.iter().for_each(|it| *on_machine.entry(&it.machine).or_default() += 1);
        let rank = |it: &Candidate| {
            let neighbours =
                on_machine.get(&*it.machine).unwrap_or(&0) - usize::from(self.owners.contains(&it.id));
            let lateness = it.workload.map_or(u16::MAX, |it| it.late_millis / LATE_MILLIS);
            (neighbours, lateness, Reverse(it.workload.map(|it| it.groups)), it.id)
        };
        let ends = [spares.into_iter().map(rank).min(), owners.into_iter().map(rank).max()];
        ends.map(|end| end.map(|(neighbours, .., id)| (neighbours, id)))
    }

    fn resize(mut self, count: usize) -> Self {
        loop {
            match self.best_and_worst() {
                [Some((_, best)), _] if self.owners.len() < count => self.owners.insert(best),
                [_, Some((_, worst))] if self.owners.len() > count => self.owners.remove(&worst),
                _ => return self,
            };
        }
    }

    /// Each exchange makes the machines more even, so there is an end to them.
    fn spread(mut self) -> Self {
        while let [Some((few, best)), Some((many, worst))] = self.best_and_worst()
            && few < many
        {
            self.owners.remove(&worst);
            self.owners.insert(best);
        }
        self
    }
}

#[cfg(test)]
mod cases;
