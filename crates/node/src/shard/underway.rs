//! The handovers that are under way, of which a node that is leaving must know. A group that arrived after it had gone would
//! lose its locks and its listeners.
//!
//! A giver counts a handover before it looks at its taker's cordon for the last time. So once it has seen the cordon and counts
//! none, no more can come from it.

use host::Map;
use parking_lot::Mutex;
use protocol::{IncarnationId, Members};

#[derive(Default)]
pub struct Underway {
    /// For each taker, how many of ours can no longer be called off.
    outgoing: Mutex<Map<IncarnationId, usize>>,
    /// Whether we have ever agreed to take a group.
    pub has_agreed: Mutex<bool>,
}

pub struct Counted<'a>(&'a Underway, IncarnationId);

fn takes_groups(members: &Members, node: IncarnationId) -> bool {
    members.roster().live.get(&node).is_some_and(|member| !member.cordoned)
}

impl Underway {
    /// `None` if the node has stopped taking groups.
    pub fn count(&self, members: &Members, taker: IncarnationId) -> Option<Counted<'_>> {
        *self.outgoing.lock().entry(taker).or_default() += 1;
        let counted = Counted(self, taker);
        takes_groups(members, taker).then_some(counted)
    }

    pub fn may_give_to(&self, members: &Members, taker: IncarnationId) -> bool {
        takes_groups(members, taker) || self.outgoing.lock().contains_key(&taker)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.outgoing.lock().retain(|&taker, count| {
            *count -= usize::from(taker == self.1);
            *count > 0
        });
    }
}
