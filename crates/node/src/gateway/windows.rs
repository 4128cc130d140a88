//! Asking every group's [owner](crate::txn::changes) for the same window, for the change feed or for a standby.

use front::{Cancel, Commit};
use futures::future::join_all;
use pages::Logged;
use protocol::{GroupId, IncarnationId, ShardId, Timestamp};

use super::groups::Unheard;
use crate::{
    incarnation::Incarnation,
    rpc::{
        changes::{Changes, Gathered, GroupsWindow},
        message::{Reply, Request},
        refusal::Refusal,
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

/// What one of so many owners may send, for one of so many windows that a reader asks for at once.
pub fn share_of_bytes(node: &Incarnation, owners: usize, windows: usize) -> usize {
    MOST_BYTES.min(node.shared.front.transit.size_in_bytes() / (2 * windows).max(8)) / owners.max(1)
}

/// Asks until every group's owner has answered. The window ends where the shortest answer does.
pub async fn of_groups<T: Item>(
    node: &Incarnation,
    groups: impl Iterator<Item = GroupId>,
    mut asked: GroupsWindow,
) -> Result<(Vec<T>, Timestamp), Refusal> {
    let (mut unheard, mut all) = (Unheard::new(groups), Vec::<T>::new());
    while let Some(by_owner) = unheard.next_round(node).await? {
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
    }
    Ok((all, asked.through))
}
