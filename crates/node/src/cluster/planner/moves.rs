//! What a map moves, and the one budget for that.
//!
//! A group whose owner has it in memory is warm at the next within a second. One whose owner needs its disk is read from the
//! bucket for minutes, over the link that the logs use. Stalls wander faster than that, so such *cold* moves are rationed.

use std::collections::{BTreeSet, VecDeque};

use protocol::{GroupId, Layout, NodeId};

use super::{reason::Reason, survey::Survey};

/// So many groups may be moved cold in the seconds that a budget remembers.
const MOST_COLD_MOVES: usize = GroupId::COUNT as usize / 8;

/// The cold moves of each of the last seconds, newest first.
#[derive(Clone, Debug, Default)]
pub struct Budget(VecDeque<usize>);

impl Budget {
    pub fn pass_second(&mut self, remembered: u32) {
        self.0.push_front(0);
        self.0.truncate(remembered.max(1) as usize);
    }

    /// One owner's groups may always go if none have, even where they are more than the budget. Only a late owner gets the rest
    /// of it, so that tidying up never keeps one.
    pub fn allows(&self, survey: Survey, next: &Layout, reason: &Reason) -> bool {
        let spent: usize = self.0.iter().sum();
        let left = if matches!(reason, Reason::Late { .. }) { MOST_COLD_MOVES } else { 0 };
        spent == 0 || price(survey, next, reason) <= left.saturating_sub(spent)
    }

    pub fn spend(&mut self, survey: Survey, next: &Layout, reason: &Reason) {
        self.0.front_mut().into_iter().for_each(|it| *it += price(survey, next, reason));
    }
}

/// How many groups a map takes from owners that outgrow their memory, unless it has no choice.
fn price(survey: Survey, next: &Layout, reason: &Reason) -> usize {
    let cold = BTreeSet::from_iter(survey.cold_owners());
    if cold.is_empty() || reason.is_exempt() {
        return 0;
    }
    let nodes = Vec::from_iter(survey.nodes.iter().map(|it| it.id));
    let homes = survey.layout.homes(&nodes).zip(next.homes(&nodes));
    homes.filter(|(from, to)| from != to && from.is_some_and(|it| cold.contains(&it))).count()
}

/// Gives each new owner the very groups of one that leaves. Hashing anew would move twice as many.
pub fn hand_down(survey: Survey, next: &mut Layout, has_heirs: bool) {
    let last = survey.layout;
    let listed = last.owners.iter().flatten().copied();
    let all = BTreeSet::from_iter(survey.nodes.iter().map(|it| it.id).chain(listed));
    let only_in = |one: &Layout, other: &Layout| {
        Vec::from_iter(all.iter().copied().filter(|&id| one.names(id) && !other.names(id)))
    };
    let (leavers, mut joiners) = (only_in(last, next), only_in(next, last));
    let heirs = if has_heirs { leavers.len().min(joiners.len()) } else { 0 };
    for (leaver, heir) in leavers.into_iter().zip(joiners.drain(..heirs)) {
        next.hashed_as.insert(heir, last.hash_of(leaver));
        next.places.values_mut().filter(|it| **it == leaver).for_each(|it| *it = heir);
    }
    let (mut hashed_as, mut places) = (std::mem::take(&mut next.hashed_as), std::mem::take(&mut next.places));
    places.retain(|_, &mut id| next.names(id));
    hashed_as.retain(|&id, &mut hash| next.names(id) && hash != id);
    // One that comes back may find that its heir has its id.
    for joiner in joiners {
        let mut hash = joiner;
        while hashed_as.values().any(|&it| it == hash) {
            hash = NodeId(hash.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1));
        }
        hashed_as.extend((hash != joiner).then_some((joiner, hash)));
    }
    (next.hashed_as, next.places) = (hashed_as, places);
}
