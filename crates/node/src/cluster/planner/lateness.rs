//! Keeping the databases and the sequencer off nodes that stall.
//!
//! Lateness counts only beside that of the other owners. So when all are late together nothing moves, and when several are,
//! the worst go first, for as long as the rest have room. Spares are no measure, since a node with little to do is seldom late.
//!
//! A host withholds processors for seconds or minutes, and then another host does. So a node that was struck off is wanted
//! back as soon as it has [recovered](Trend::has_recovered), or the owners would dwindle until the late ones had to stay.

use std::collections::BTreeSet;

use protocol::{Layout, NodeId};

use super::{
    AT_EASE, BUSY, Candidate, FULL, LASTS, PATIENCE, Plan, RESTS, Reason, Rules, SATURATED, Survey, Totals,
    Trend,
    owners::{Choice, needed, useful},
};
use crate::rpc::workload::{Lateness, Workload};

/// A node that loses this in most seconds is very late, and makes payments miss their limit. Only that counts if its data would
/// be cold elsewhere. Likewise among nodes that share a machine: they take turns at waiting for its processors, so only what
/// stops a node whole can tell them apart.
const VERY_LATE_MILLIS: f32 = 75.0;
/// It must then have been so for this many seconds. A host withholds processors for up to a minute as a rule, and a cold cache
/// does more harm than the rest of such a spell.
const OUTLASTS_A_SPELL: u32 = 120;
/// One that loses this on average costs a payment about 20 ms. On sixteen virtual machines, good ones lost up to 17 under load.
const LATE_ON_AVERAGE: f32 = 30.0;
/// At most one node in so many is struck off for that, so that the rest can take a rise in load without more moves.
const FEW: usize = 8;
/// Below this mean, a node is steady enough even for what all payments wait for.
const STEADY_MILLIS: f32 = 20.0;
/// It must also be so many times as late as those that would get its work.
const MARGIN: f32 = 3.0;
/// A cluster with fewer transactions a second has few that meet a stall, and moves nothing for that.
pub const LEAST_RATE: u32 = 100;

/// The lateness of a steady owner: one that a third of the others are no later than.
#[derive(Clone, Copy)]
struct Standard {
    recent: f32,
    mean: f32,
    is_of_neighbours: bool,
}

impl Standard {
    fn beside(survey: Survey, node: &Candidate) -> Option<Self> {
        let others = survey.reports().filter(|(it, _)| it.id != node.id);
        // Where there is hardly another owner, the spares must do.
        let others = others.filter(|(it, _)| survey.owners.len() < 3 || survey.owners.contains(&it.id));
        let is_of_neighbours = others.clone().all(|(it, _)| it.machine() == node.machine());
        let third = |measure: fn(Lateness) -> f32| {
            let all = others
                .clone()
                .map(|(_, it)| if is_of_neighbours { it.workload.stops } else { it.workload.lateness });
            let mut all = Vec::from_iter(all.map(measure));
            all.sort_by(f32::total_cmp);
            all.get(all.len() / 3).copied()
        };
        // Trouble that comes to all at once shows in this a second before it shows in anyone's recent lateness.
        // Reports are up to a second apart, so some show it only in their newest.
        let recent = third(|it| it.reached_in(2).max(it.last[0].into()))?;
        Some(Self { recent, mean: third(|it| it.mean)?, is_of_neighbours })
    }

    /// These go by `share` of the usual limits.
    fn is_far_missed_by(self, node: Workload, share: f32) -> bool {
        let it = if self.is_of_neighbours { node.stops } else { node.lateness };
        it.recent() >= share * VERY_LATE_MILLIS.max(MARGIN * self.recent)
    }

    fn is_missed_by(self, node: Workload, share: f32) -> bool {
        let is_late = node.lateness.lasting() >= share * LATE_ON_AVERAGE.max(MARGIN * self.mean);
        self.is_far_missed_by(node, share) || is_late && !self.is_of_neighbours && !node.outgrows_memory
    }
}

/// Whether it is well short of being late. A lull of some seconds does not make up for a bad minute.
pub fn is_steady(survey: Survey, node: &Candidate) -> bool {
    let Some((standard, it)) = Standard::beside(survey, node).zip(node.workload()) else { return true };
    let was_late = it.lateness.mean > standard.mean.max(LATE_ON_AVERAGE / 2.0) && !standard.is_of_neighbours;
    !was_late && !standard.is_missed_by(it, 0.5)
}

/// A short lull does not end that.
pub fn stays_very_late(survey: Survey, id: NodeId) -> bool {
    let is_late = |node| Some(Standard::beside(survey, node)?.is_far_missed_by(node.workload()?, 0.5));
    survey.node(id).and_then(is_late).unwrap_or(false)
}

pub fn is_much_steadier(one: &Candidate, than: &Candidate) -> bool {
    let Some((its, theirs)) = one.workload().zip(than.workload()) else { return false };
    let worst = its.lateness.mean.max(its.lateness.reached_in(2));
    one.machine() != than.machine() && theirs.lateness.lasting() >= STEADY_MILLIS.max(MARGIN * worst)
}

/// Nobody takes a late owner's place unless the load needs one. Its groups then go to the heirs that are warm for them.
pub fn strike_off(survey: Survey, totals: Totals, trend: &Trend) -> Option<Plan> {
    // Owners that are overrun jam each other, and so seem to have room for a moment.
    if trend.needed_for.is_some_and(|seconds| seconds < 2 * PATIENCE) {
        return None;
    }
    let named =
        survey.owners_reports().filter(|(it, _)| survey.layout.names(it.id) && survey.rate() >= LEAST_RATE);
    let named = named.filter(|(_, it)| it.workload.lateness.usual() >= LATE_ON_AVERAGE);
    // Where one machine after another is late, most spells are over before a move has paid for itself.
    let share = if trend.struck_for.is_some_and(|seconds| seconds < 2 * PATIENCE) { 2.0 } else { 1.0 };
    let mut late = Vec::from_iter(named.filter_map(|(node, report)| {
        let (standard, lateness) = (Standard::beside(survey, node)?, report.workload.lateness);
        let is_very_late =
            standard.is_far_missed_by(report.workload, 1.0) && lateness.recent() >= share * VERY_LATE_MILLIS;
        let is_late = match report.workload.outgrows_memory {
            true => is_very_late && trend.very_late_for.get(&node.id) >= Some(&OUTLASTS_A_SPELL),
            false => standard.is_missed_by(report.workload, 1.0),
        };
        is_late.then_some((node, lateness.usual(), standard, is_very_late))
    }));
    late.sort_by(|one, other| other.3.cmp(&one.3).then(other.1.total_cmp(&one.1)));
    let &(_, _, standard, is_urgent) = late.first()?;
    if is_urgent {
        late.retain(|&(.., is_very_late)| is_very_late);
    } else if trend.settled_for >= RESTS && survey.layout.late.len() < survey.nodes.len().div_ceil(FEW) {
        late.truncate(1);
    } else {
        return None;
    }
    // Those that cost nothing go first, and then the others one by one.
    let is_cold = |node: &Candidate| node.workload().is_some_and(|it| it.outgrows_memory);
    if late.iter().all(|it| is_cold(it.0)) {
        late.truncate(1);
    } else {
        late.retain(|it| !is_cold(it.0));
    }
    let is_fit = |it: &&Candidate| match survey.layout.late.contains(&it.id) {
        _ if survey.owners.contains(&it.id) || it.report.is_none() => false,
        true => trend.has_recovered(it.id),
        // A spare may look steady only because it has little to do. Once more have failed than own, the rest will do no better.
        false => survey.layout.late.len() <= totals.owners && is_steady(survey, it),
    };
    let spares = Vec::from_iter(survey.nodes.iter().filter(is_fit));
    let fewest =
        totals.load.div_ceil(if is_urgent { BUSY } else { AT_EASE }).max(totals.owners_for_data(FULL)).max(1);
    // A map that leaves out most nodes must list its owners, which would keep nodes that join from owning.
    let fewest =
        if survey.layout.owners.is_none() { fewest.max(survey.nodes.len().div_ceil(2)) } else { fewest };
    late.truncate((totals.owners + spares.len()).saturating_sub(fewest));

    let mut layout = survey.layout.clone();
    for (node, ..) in &late {
        layout.late.insert(node.id);
        layout.owners.iter_mut().for_each(|owners| _ = owners.remove(&node.id));
    }
    let wanted = needed(totals).max(fewest).min(totals.owners);
    add_owners(survey, trend, &mut layout, spares, wanted.saturating_sub(totals.owners - late.len()));
    let nodes = Vec::from_iter(late.iter().map(|(it, millis, ..)| (it.address.clone(), *millis as u16)));
    (!nodes.is_empty())
        .then(|| Plan::new(layout, Reason::Late { nodes, others: standard.recent.max(standard.mean) as u16 }))
}

/// Makes owners of the best `count` of the `spares`, though they were struck off.
fn add_owners<'a>(
    survey: Survey<'a>,
    trend: &Trend,
    layout: &mut Layout,
    spares: Vec<&'a Candidate>,
    count: usize,
) {
    let stay = Vec::from_iter(
        survey.nodes.iter().filter(|it| survey.owners.contains(&it.id) && layout.names(it.id)),
    );
    let owners = BTreeSet::from_iter(stay.iter().map(|it| it.id));
    let choice = Choice::new(survey, &trend.still_late(layout), [stay, spares].concat(), owners.clone());
    for id in &choice.resize(owners.len() + count).owners - &owners {
        layout.late.remove(&id);
        layout.owners.iter_mut().for_each(|owners| _ = owners.insert(id));
    }
}

/// Where the map lists no owners, this makes one of a node that has long been steady.
pub fn forget(survey: Survey, trend: &Trend, rules: Rules) -> Option<Plan> {
    let mut layout = survey.layout.clone();
    let steady = trend.steady_for.iter().filter(|&(_, &seconds)| seconds >= rules.calm_for);
    steady.take(survey.owners_at_once()).for_each(|(id, _)| _ = layout.late.remove(id));
    (layout != *survey.layout).then(|| Plan::new(layout, Reason::Steady))
}

/// Those that have recovered own again if there is work for them.
pub fn take_back(survey: Survey, totals: Totals, trend: &Trend, rules: Rules) -> Option<Plan> {
    let recovered = survey.reports().map(|(it, _)| it).filter(|it| trend.has_recovered(it.id));
    let (recovered, mut layout) = (Vec::from_iter(recovered), survey.layout.clone());
    if trend.short_for >= LASTS && !recovered.is_empty() {
        let wanted = useful(totals, rules).saturating_sub(totals.owners);
        add_owners(survey, trend, &mut layout, recovered, wanted.min(survey.owners_at_once()));
    }
    // A rival's map may list a node as both late and an owner.
    (layout != *survey.layout).then(|| Plan::new(layout, Reason::Recovered))
}

/// The least late own again, if the owners cannot do without them.
pub fn make_do(survey: Survey, totals: Totals, trend: &Trend) -> Option<Plan> {
    let mut layout = survey.layout.clone();
    let mut late = Vec::from_iter(survey.nodes.iter().filter(|it| layout.late.contains(&it.id)));
    let short =
        totals.load.div_ceil(SATURATED).max(totals.owners_for_data(100)).saturating_sub(totals.owners);
    if short == 0 || late.is_empty() || trend.pressed_for < LASTS {
        return None;
    }
    late.sort_by_key(|it| it.unsteadiness());
    for node in late.into_iter().take(short) {
        layout.late.remove(&node.id);
        layout.owners.iter_mut().for_each(|owners| _ = owners.insert(node.id));
    }
    Some(Plan::new(layout, Reason::Needed))
}

/// Every payment waits for the sequencer. It needs no data, so a spare will do.
pub fn steadier_sequencer(survey: Survey, next: Option<&Plan>, trend: &Trend) -> Option<(NodeId, Reason)> {
    let late = &next.map_or(survey.layout, |it| &it.layout).late;
    let (sequencer, report) =
        survey.reports().filter(|(_, it)| it.term.is_some()).max_by_key(|(_, it)| it.term)?;
    let others = survey.reports().filter(|(it, _)| it.id != sequencer.id && !late.contains(&it.id));
    let (best, its) = others.min_by_key(|(it, report)| (it.unsteadiness(), report.workload.busy))?;
    let [ours, theirs] = [report, its].map(|it| it.workload.lateness);
    let has_lasted = |seconds| trend.sequenced_for.is_none_or(|it| it >= seconds);
    let is_late = Standard::beside(survey, sequencer)?.is_far_missed_by(report.workload, 1.0);
    let should_move =
        is_late && has_lasted(2 * LASTS) || is_much_steadier(best, sequencer) && has_lasted(2 * PATIENCE);
    (should_move && survey.rate() >= LEAST_RATE).then(|| {
        let [millis, others] = [ours, theirs].map(|it| it.usual() as u16);
        (best.id, Reason::UnsteadySequencer { node: sequencer.address.clone(), millis, others })
    })
}
