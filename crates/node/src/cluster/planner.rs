//! One pure function from what the nodes report to the next [map](protocol::OwnerMap).
//!
//! Each owner writes a log, and payments wait for the slowest. So there are as few as the load and the data need, and they are
//! the steadiest. A move pauses its group and leaves a warm cache behind, so every rule waits for a cause that lasts, and stops
//! well short of what would set off another. Each map follows from one rule, and says which.

mod groups;
mod lateness;
mod moves;
mod owners;
mod reason;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use protocol::{GroupId, Layout, NodeId};

use self::{moves::Budget, survey::Totals};
pub use self::{
    owners::Need,
    reason::Reason,
    survey::{Candidate, Survey},
};
use crate::times::LONGEST_OUTAGE;

/// An owner is busy above this percentage of load, and full above that of its cache.
const BUSY: usize = 60;
const FULL: usize = 80;
/// A late owner, or a cold one, does less harm than a load above this.
const SATURATED: usize = 75;
/// What gains only a little is done one step at a time: if it leaves the owners under this load, and so many seconds after
/// the last moves have ended.
const AT_EASE: usize = 40;
const RESTS: u32 = 10;
/// A cause must have lasted for so many seconds.
const LASTS: u32 = 3;
/// An owner that is back within so many seconds finds its place kept, and its caches of use.
const PATIENCE: u32 = LONGEST_OUTAGE.as_secs() as u32;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// How many own in a new cluster, whose load is not known yet.
    pub first_owners: usize,
    /// For how many seconds the owners must have been quiet before some go, a node steady before its lateness is forgotten,
    /// and a group in its place before it is moved again.
    pub calm_for: u32,
    /// Whether every node knows [`Layout::hashed_as`].
    pub has_heirs: bool,
    /// Whether we have served in a format that has no maps.
    pub is_upgraded: bool,
}

pub struct Plan {
    pub layout: Layout,
    pub reason: Reason,
    /// The node that should take over as sequencer.
    pub sequencer: Option<NodeId>,
}

impl Plan {
    fn new(layout: Layout, reason: Reason) -> Self {
        Self { layout, reason, sequencer: None }
    }
}

/// How many seconds each condition has lasted. They are counted in surveys, so a pause or a leap of the clock is one.
#[derive(Clone, Debug, Default)]
pub struct Trend {
    layout: Layout,
    /// Since a map last gave groups other homes, and since they have all been there.
    mapped_for: u32,
    settled_for: u32,
    pressed_for: u32,
    short_for: u32,
    quiet_for: u32,
    uneven_for: u32,
    out_of_order_for: BTreeMap<GroupId, u32>,
    absent_for: BTreeMap<NodeId, u32>,
    very_late_for: BTreeMap<NodeId, u32>,
    /// Of those that are struck off.
    steady_for: BTreeMap<NodeId, u32>,
    /// How often each node has lately been struck off, and for how long it has been back.
    strikes: BTreeMap<NodeId, (u32, u32)>,
    placed_for: BTreeMap<GroupId, u32>,
    /// Since another sequencer was last asked for.
    sequenced_for: Option<u32>,
    /// Since a late node was last taken back because it was needed.
    needed_for: Option<u32>,
    /// Since a node was last struck off.
    struck_for: Option<u32>,
    budget: Budget,
}

fn count(so_far: u32, goes_on: bool) -> u32 {
    if goes_on { so_far.saturating_add(1) } else { 0 }
}

fn next<K: Ord>(counts: &BTreeMap<K, u32>, key: K, goes_on: bool) -> (K, u32) {
    let so_far = counts.get(&key).copied().unwrap_or(0);
    (key, count(so_far, goes_on))
}

impl Trend {
    /// Moves on by a second.
    pub fn observe(&mut self, survey: Survey, rules: Rules) {
        let (before, layout) = (std::mem::replace(&mut self.layout, survey.layout.clone()), survey.layout);
        let has_same_owners = (&before.owners, &before.late) == (&layout.owners, &layout.late);
        self.mapped_for = count(self.mapped_for, has_same_owners && before.places == layout.places);
        let is_moving = survey.reports().any(|(_, it)| it.workload.leaving > 0);
        self.settled_for =
            count(self.settled_for, self.mapped_for > 0 && (!is_moving || self.mapped_for > PATIENCE));

        // What was measured with other owners says nothing of these.
        if !has_same_owners {
            (self.pressed_for, self.short_for, self.quiet_for) = (0, 0, 0);
        }
        let named = layout.owners.iter().flatten();
        self.absent_for = named.map(|&id| next(&self.absent_for, id, survey.node(id).is_none())).collect();
        let totals = Totals::of(survey, self.away().count());
        self.pressed_for = count(self.pressed_for, totals.is_some_and(|it| owners::pressure(it).is_some()));
        self.short_for =
            count(self.short_for, totals.is_some_and(|it| owners::useful(it, rules) > it.owners));
        if totals.is_some_and(|it| it.has_all) {
            self.quiet_for = count(self.quiet_for, totals.is_some_and(owners::is_quiet));
        }
        self.uneven_for = count(self.uneven_for, self.settled_for > 0 && groups::is_uneven(survey));
        let out_of_order = if self.settled_for > 0 { groups::out_of_order(survey) } else { Vec::new() };
        self.out_of_order_for =
            out_of_order.into_iter().map(|id| next(&self.out_of_order_for, id, true)).collect();

        let very_late = survey.cold_owners().filter(|&id| lateness::stays_very_late(survey, id));
        self.very_late_for = very_late.map(|id| next(&self.very_late_for, id, true)).collect();
        let is_steady = |id| survey.node(id).is_none_or(|it| lateness::is_steady(survey, it));
        self.steady_for = layout.late.iter().map(|&id| next(&self.steady_for, id, is_steady(id))).collect();
        layout.late.difference(&before.late).for_each(|&id| self.strikes.entry(id).or_default().0 += 1);
        self.strikes.retain(|id, (_, back_for)| {
            *back_for = count(*back_for, !layout.late.contains(id));
            *back_for < rules.calm_for
        });
        self.placed_for
            .values_mut()
            .chain(&mut self.sequenced_for)
            .chain(&mut self.needed_for)
            .chain(&mut self.struck_for)
            .for_each(|it| *it = count(*it, true));
        if !layout.late.is_subset(&before.late) {
            self.struck_for = Some(0);
        }
        let moved = layout.places.iter().filter(|(group, node)| before.places.get(group) != Some(node));
        self.placed_for.extend(moved.map(|(&group, _)| (group, 0)));
        self.budget.pass_second(rules.calm_for);
    }

    /// The absent owners whose places are kept.
    fn away(&self) -> impl Iterator<Item = NodeId> {
        self.absent_for.iter().filter(|(_, seconds)| (1..PATIENCE).contains(seconds)).map(|(&id, _)| id)
    }

    /// Whether a node that was struck off has been steady for long enough to own again. It may seem so only because it has
    /// less to do, so each time that it is struck off again doubles that time.
    fn has_recovered(&self, id: NodeId) -> bool {
        let strikes = self.strikes.get(&id).map_or(1, |&(strikes, _)| strikes);
        self.steady_for
            .get(&id)
            .is_some_and(|&it| it >= RESTS.saturating_mul(2u32.saturating_pow(strikes - 1)))
    }

    fn still_late(&self, layout: &Layout) -> BTreeSet<NodeId> {
        layout.late.iter().copied().filter(|&id| !self.has_recovered(id)).collect()
    }

    /// Remembers what no layout shows.
    pub fn note(&mut self, survey: Survey, plan: &Plan) {
        self.budget.spend(survey, &plan.layout, &plan.reason);
        if plan.sequencer.is_some() {
            self.sequenced_for = Some(0);
        }
        if plan.reason == Reason::Needed {
            self.needed_for = Some(0);
        }
    }
}

/// The next map, if there should be one.
pub fn plan(survey: Survey, trend: &Trend, rules: Rules) -> Option<Plan> {
    let totals = Totals::of(survey, trend.away().count())?;
    let priced = |plan: Option<Plan>| {
        let mut plan = plan?;
        moves::hand_down(survey, &mut plan.layout, rules.has_heirs);
        trend.budget.allows(survey, &plan.layout, &plan.reason).then_some(plan)
    };
    let mut plan = priced(lateness::strike_off(survey, totals, trend))
        .or_else(|| priced(owners::resize(survey, totals, trend, rules)))
        .or_else(|| priced(lateness::forget(survey, trend, rules)))
        .or_else(|| priced(lateness::take_back(survey, totals, trend, rules)))
        .or_else(|| priced(lateness::make_do(survey, totals, trend)))
        .or_else(|| priced(groups::even_out(survey, trend, rules)))
        .or_else(|| priced(groups::steady_the_busiest(survey, trend, rules)))
        .or_else(|| groups::order_locks(survey, trend));
    if let Some((node, reason)) = lateness::steadier_sequencer(survey, plan.as_ref(), trend) {
        plan.get_or_insert_with(|| Plan::new(survey.layout.clone(), reason)).sequencer = Some(node);
    }
    plan
}

#[cfg(test)]
mod cases;
