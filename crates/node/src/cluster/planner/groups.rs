//! Which groups belong elsewhere than they hash to, and the order of their locks.

use std::collections::BTreeMap;

use protocol::{GroupId, NodeId};

use super::{
    AT_EASE, BUSY, Candidate, LASTS, Plan, RESTS, Reason, Rules, SATURATED, Survey, Trend,
    lateness::{LEAST_RATE, is_much_steadier},
};
use crate::rpc::{
    place::RANKS_IN_A_HEAT,
    plan::Heat,
    workload::{GroupLoad, Report},
};

/// A busy owner gives groups away once it has the first times the mean load, until it has the second.
const UNEVEN: f32 = 1.25;
const EVEN: f32 = 1.1;
/// A group with this percentage of its owner's capacity fills it, and stays there alone.
const FILLS: f32 = 70.0;
/// So many groups count as the busiest, if each has this share of all transactions.
const BUSIEST: usize = 8;
const BUSIEST_SHARE: f32 = 0.01;
/// Locks are ordered from the first rate, and a map is written for that from the second. A lock that is held for a round trip
/// of 4 ms is then held for half of the time.
const ORDERED_RATE: f32 = 32.0;
const CONTENDED_RATE: f32 = 128.0;
/// The busiest must be wanted so many times as often as some other.
const UNLIKE: f32 = 2.0;
const MOST_ORDERED: usize = 256;

/// Whatever keeps a node busy, it is no place for more.
fn strain(report: &Report) -> f32 {
    report.workload.load.max(report.workload.busy).into()
}

fn mean_strain(survey: Survey) -> f32 {
    survey.owners_reports().map(|(_, it)| strain(it)).sum::<f32>()
        / survey.owners_reports().count().max(1) as f32
}

/// The load that an owner should come down to, if it has too much. Its heaviest group stays, since moving that would cost most.
fn aim_of(report: &Report, mean: f32) -> Option<f32> {
    let (load, heaviest) =
        (f32::from(report.workload.load), report.groups.iter().map(|it| it.load).fold(0.0, f32::max));
    let bearable = if report.workload.outgrows_memory { SATURATED } else { BUSY };
    if load <= (bearable as f32).max(UNEVEN * mean) || report.groups.len() < 2 {
        None
    } else if heaviest >= FILLS {
        Some(0.0)
    } else {
        (load > UNEVEN * heaviest).then_some(EVEN * mean.max(heaviest))
    }
}

pub fn is_uneven(survey: Survey) -> bool {
    let mean = mean_strain(survey);
    survey.owners_reports().any(|(_, it)| aim_of(it, mean).is_some())
}

/// The owners that could take a group, each with its strain once it has those that it has been given.
struct Takers<'a>(Vec<(&'a Candidate, f32)>);

impl<'a> Takers<'a> {
    fn of(survey: Survey<'a>) -> Self {
        let named = survey.owners_reports().filter(|(it, _)| survey.layout.names(it.id));
        Self(named.map(|(node, report)| (node, strain(report))).collect())
    }

    /// Gives it to the steadiest that `will_do` with that much more strain, and of those to the least busy.
    fn give(&mut self, group: &GroupLoad, will_do: impl Fn(&Candidate, f32) -> bool) -> Option<NodeId> {
        let fit = self.0.iter_mut().filter(|(node, strain)| will_do(node, strain + group.load));
        let (node, strain) =
            fit.min_by(|a, b| a.0.unsteadiness().cmp(&b.0.unsteadiness()).then(a.1.total_cmp(&b.1)))?;
        *strain += group.load;
        Some(node.id)
    }
}

fn may_move(group: GroupId, trend: &Trend, rules: Rules) -> bool {
    trend.placed_for.get(&group).is_none_or(|&seconds| seconds >= rules.calm_for)
}

fn place(survey: Survey, moves: BTreeMap<GroupId, NodeId>, reason: Reason) -> Option<Plan> {
    let mut layout = survey.layout.clone();
    layout.places.extend(moves);
    (layout != *survey.layout).then(|| Plan::new(layout, reason))
}

/// Heavy groups move first, so that few need to.
pub fn even_out(survey: Survey, trend: &Trend, rules: Rules) -> Option<Plan> {
    let lasts = if survey.cold_owners().next().is_some() { RESTS } else { LASTS };
    if trend.uneven_for < lasts {
        return None;
    }
    let (mean, mut takers, mut moves) = (mean_strain(survey), Takers::of(survey), BTreeMap::new());
    let mut givers =
        Vec::from_iter(survey.owners_reports().filter_map(|(node, it)| Some((node, it, aim_of(it, mean)?))));
    givers.sort_by_key(|(_, report, _)| std::cmp::Reverse(report.workload.load));
    for &(_, report, aim) in &givers {
        let (mut groups, mut ours) = (report.groups.clone(), f32::from(report.workload.load));
        groups.sort_by(|one, other| other.load.total_cmp(&one.load));
        for group in groups.iter().skip(1).filter(|it| may_move(it.id, trend, rules)) {
            // Each move leaves its taker about even, or else less busy than the giver.
            let is_even = |_: &Candidate, theirs| theirs <= EVEN * mean;
            let is_less = |_: &Candidate, theirs| theirs <= ours - group.load;
            if ours > aim
                && (group.load > 0.0 || aim == 0.0)
                && let Some(taker) = takers.give(group, is_even).or_else(|| takers.give(group, is_less))
            {
                moves.insert(group.id, taker);
                ours -= group.load;
            }
        }
    }
    let (node, report, _) = givers.first()?;
    let reason = Reason::Uneven {
        node: node.address.clone(),
        load: report.workload.load,
        mean: mean as u16,
        moved: moves.len(),
    };
    place(survey, moves, reason)
}

/// Most payments are built on one of these within a few steps, so their owners' stalls spread furthest.
pub fn steady_the_busiest(survey: Survey, trend: &Trend, rules: Rules) -> Option<Plan> {
    let least = (survey.rate() as f32 * BUSIEST_SHARE).max(LEAST_RATE as f32);
    let groups = survey
        .owners_reports()
        .filter(|(_, it)| !it.workload.outgrows_memory)
        .flat_map(|(node, it)| it.groups.iter().map(move |group| (node, it, group)));
    let mut busiest =
        Vec::from_iter(groups.filter(|(.., group)| group.rate >= least && trend.settled_for >= RESTS));
    busiest.sort_by(|one, other| other.2.rate.total_cmp(&one.2.rate));
    let mut takers = Takers::of(survey);
    busiest.into_iter().take(BUSIEST).filter(|it| may_move(it.2.id, trend, rules)).find_map(
        |(node, report, group)| {
            let will_do = |it: &Candidate, strain| {
                is_much_steadier(it, node) && strain - group.load <= AT_EASE as f32 && strain <= BUSY as f32
            };
            let reason = Reason::UnsteadyOwner {
                node: node.address.clone(),
                millis: report.workload.lateness.mean as u16,
            };
            place(survey, [(group.id, takers.give(group, will_do)?)].into(), reason)
        },
    )
}

fn rank(group: &GroupLoad) -> u8 {
    (Heat::level(group.lock_rate) * f32::from(RANKS_IN_A_HEAT)) as u8
}

/// The contended locks about which the map is wrong by half a heat. One alone needs no order. Nor do locks that are all
/// about as busy: any order will do for them, and each change wastes a pass of their queues.
pub fn out_of_order(survey: Survey) -> Vec<GroupId> {
    let is_wrong = |group: &&GroupLoad| {
        let mapped = survey.layout.lock_order.get(&group.id);
        mapped.is_none_or(|it| it.abs_diff(rank(group)) > RANKS_IN_A_HEAT / 2)
    };
    let contended = Vec::from_iter(busiest_locks(survey, CONTENDED_RATE, MOST_ORDERED / 8));
    let quietest = busiest_locks(survey, ORDERED_RATE, MOST_ORDERED).last().map_or(0.0, |it| it.lock_rate);
    if contended.len() < 2 || contended[0].lock_rate < UNLIKE * quietest {
        Vec::new()
    } else {
        contended.into_iter().filter(is_wrong).map(|it| it.id).collect()
    }
}

fn busiest_locks<'a>(survey: Survey<'a>, rate: f32, most: usize) -> impl Iterator<Item = &'a GroupLoad> {
    let mut groups =
        Vec::from_iter(survey.reports().flat_map(|(_, it)| &it.groups).filter(|it| it.lock_rate >= rate));
    groups.sort_by(|one, other| other.lock_rate.total_cmp(&one.lock_rate));
    groups.into_iter().take(most)
}

pub fn order_locks(survey: Survey, trend: &Trend) -> Option<Plan> {
    trend.out_of_order_for.values().any(|&seconds| seconds >= LASTS).then(|| {
        let mut layout = survey.layout.clone();
        layout.lock_order =
            busiest_locks(survey, ORDERED_RATE, MOST_ORDERED).map(|it| (it.id, rank(it))).collect();
        Plan::new(layout, Reason::Order)
    })
}
