//! Asking until every group's owner has answered. An answer covers whole groups, so each counts once through any failover.

use std::{collections::BTreeMap, time::Duration};

use front::PATIENCE;
use host::{Instant, TICK};
use protocol::{GroupId, IncarnationId};

use crate::{
    incarnation::Incarnation,
    rpc::refusal::{Cause, Refusal},
};

/// Each owner's groups, with whether to [resolve](crate::rpc::message::Request::Owner) who holds them.
type Round = BTreeMap<IncarnationId, Vec<(GroupId, bool)>>;

pub struct Unheard {
    /// Each with its holder, if an answer has named that.
    groups: Vec<(GroupId, Option<IncarnationId>)>,
    /// The fewest that there have been, and since when. `None` before the first round.
    least: Option<(usize, Instant)>,
    pause: Duration,
}

impl Unheard {
    pub fn new(groups: impl IntoIterator<Item = GroupId>) -> Self {
        Self {
            groups: groups.into_iter().map(|group| (group, None)).collect(),
            least: None,
            pause: Duration::ZERO,
        }
    }

    /// For those that a round has missed.
    pub fn extend(&mut self, missed: impl IntoIterator<Item = (GroupId, Option<IncarnationId>)>) {
        self.groups.extend(missed);
    }

    /// Takes them all. `None` once there are none.
    pub async fn next_round(&mut self, node: &Incarnation) -> Result<Option<Round>, Refusal> {
        if self.groups.is_empty() {
            return Ok(None);
        }
        for &(group, holder) in self.groups.iter().filter(|(_, holder)| holder.is_some()) {
            node.router.set_holder(group, holder);
        }
        if self.least.is_some() {
            // The first redirect is no sign of trouble.
            node.shared.host.sleep(std::mem::replace(&mut self.pause, TICK)).await;
        }
        node.health.check()?;
        let now = node.shared.host.now();
        match self.least {
            Some((fewest, since)) if self.groups.len() >= fewest => {
                (now - since <= PATIENCE).then_some(()).ok_or(Cause::Unreachable)?
            }
            _ => self.least = Some((self.groups.len(), now)),
        }
        let mut by_owner = Round::new();
        for (group, holder) in self.groups.drain(..) {
            let (owner, resolve) =
                holder.map_or_else(|| node.router.first_call(group), |holder| (holder, true));
            by_owner.entry(owner).or_default().push((group, resolve));
        }
        Ok(Some(by_owner))
    }
}
