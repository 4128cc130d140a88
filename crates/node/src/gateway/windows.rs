//! Asking every group's [owner](crate::txn::changes) for the same window, for the change feed or for a standby.

use std::{collections::BTreeMap, time::Duration};

use front::{Cancel, Commit, PATIENCE};
use futures::future::join_all;
use host::TICK;
use pages::Logged;
use protocol::{GroupId, IncarnationId, ShardId, Timestamp};

use crate::{
    incarnation::Incarnation,
    rpc::{
        changes::{Changes, Gathered, GroupsWindow},
        message::{Reply, Request},
        refusal::{Cause, Refusal},
    },
};

/// What the owners' replies may hold together, beyond one stamp each. Month-end fills it in about two seconds.
const MOST_BYTES: usize = 32 << 20;

/// What a window has for each change.
pub trait Item: Sized {
    fn request(asked: Box<GroupsWindow>) -> Request;
    fn in_reply(reply: Reply) -> Option<Gathered<Self>>;
    fn stamp(&self) -> u64;
}

impl Item for Commit {
    fn request(asked: Box<GroupsWindow>) -> Request {
        Request::Changes(asked)
    }

    fn in_reply(reply: Reply) -> Option<Gathered<Self>> {
        let Reply::Changes(changes) = reply else { return None };
        let Changes { window, missed } = *changes.into_inner();
        Some(Gathered { found: window.commits, through: Timestamp(window.through), missed })
    }

    fn stamp(&self) -> u64 {
        self.stamp
    }
}

impl Item for (ShardId, Logged) {
    fn request(asked: Box<GroupsWindow>) -> Request {
        Request::Deltas(asked)
    }

    fn in_reply(reply: Reply) -> Option<Gathered<Self>> {
        if let Reply::Deltas(gathered) = reply { Some(*gathered.into_inner()) } else { None }
    }

    fn stamp(&self) -> u64 {
        self.1.stamp
    }
}

/// What one of so many owners may send.
pub fn share_of_bytes(node: &Incarnation, owners: usize) -> usize {
    MOST_BYTES.min(node.shared.front.transit.size_in_bytes() / 8) / owners.max(1)
}

/// Asks until every group's owner has answered. The window ends where the shortest answer does.
pub async fn of_groups<T: Item>(
    node: &Incarnation,
    groups: impl Iterator<Item = GroupId>,
    mut asked: GroupsWindow,
) -> Result<(Vec<T>, Timestamp), Refusal> {
    let mut unheard: Vec<(GroupId, Option<IncarnationId>)> = groups.map(|group| (group, None)).collect();
    let (mut all, mut pause) = (Vec::<T>::new(), Duration::ZERO);
    let (mut fewest, mut advanced_at) = (usize::MAX, node.shared.host.now());
    while !unheard.is_empty() {
        node.health.check()?;
        if unheard.len() < fewest {
            (fewest, advanced_at) = (unheard.len(), node.shared.host.now());
        } else if node.shared.host.now() - advanced_at > PATIENCE {
            return Err(Cause::Unreachable.into());
        }
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (group, holder) in unheard.drain(..) {
            let (owner, resolve) =
                holder.map_or_else(|| node.router.first_call(group), |holder| (holder, true));
            by_owner.entry(owner).or_default().push((group, resolve));
        }
        let ask = async |(owner, groups): (IncarnationId, Vec<_>)| {
            let request = T::request(Box::new(GroupsWindow { groups: groups.clone(), ..asked.clone() }));
            let response = node.peers.call_cancellably(owner, request, Some(&Cancel::default())).await;
            match response.map(|it| it.result.map(T::in_reply)) {
                Ok(Ok(Some(gathered))) => Ok(gathered),
                Ok(Err(refusal @ Refusal::Failed(_))) => Err(refusal),
                _ => Ok(Gathered {
                    found: Vec::new(),
                    through: asked.through,
                    missed: groups.into_iter().map(|(group, _)| (group, None)).collect(),
                }),
            }
        };
        for answer in join_all(Vec::from_iter(by_owner.into_iter().map(ask))).await {
            let Gathered { found, through, missed } = answer?;
            asked.through = asked.through.min(through);
            all.extend(found);
            unheard.extend(missed);
        }
        all.retain(|item| item.stamp() <= asked.through.0);
        for &(group, holder) in unheard.iter().filter(|(_, holder)| holder.is_some()) {
            node.router.set_holder(group, holder);
        }
        if !unheard.is_empty() {
            // The first redirect is no sign of trouble.
            node.shared.host.sleep(std::mem::replace(&mut pause, TICK)).await;
        }
    }
    Ok((all, asked.through))
}
