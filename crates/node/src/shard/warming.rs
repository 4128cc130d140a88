//! Getting idle databases ready, so that a merchant's first answer takes no longer than its second.
//!
//! That answer would wait for its group's claim, for its manifest, and for a page at each level of each tree. So a quiet node
//! claims the groups that a dead node has left, and fetches the databases that are not open to its [disk](pages::Standby).
//! It opens none of them, so they take no memory, and the map does not count them.

use std::{cmp::Reverse, sync::Arc};

use host::{Host, Map};
use pages::{Checked, Head};
use protocol::{IncarnationId, Members, ShardId, keys};

use super::{expiry::REST, open::Shards, storage::Snapshotted, unowned::UnownedGroups};
use crate::{
    shared::{Context, Shared},
    times::{LONGEST_OUTAGE, SETTLES_IN},
};

/// The index of each is in memory until all have been fetched.
const SHARDS_AT_ONCE: usize = 64;

pub struct Warmer {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    shards: Arc<Shards>,
    unowned: Arc<UnownedGroups>,
    /// The snapshots that have had their turn. None is fetched twice, even if the disk has let it go.
    fetched: Map<ShardId, (Head, Option<Checked>)>,
}

impl Warmer {
    pub fn new(cx: &Context, shards: &Arc<Shards>, unowned: &Arc<UnownedGroups>) -> Self {
        Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            shards: shards.clone(),
            unowned: unowned.clone(),
            fetched: Map::default(),
        }
    }

    /// Once that is done, it sends nothing until a node dies or a database is closed.
    pub async fn keep_warming(mut self) {
        let (began, mut may_have_unowned, mut looked_at) = (self.host.now(), false, None);
        loop {
            self.host.sleep(SETTLES_IN).await;
            let (now, roster) = (self.host.now(), self.members.roster());
            may_have_unowned |= !roster.gone.is_empty();
            if now - began < LONGEST_OUTAGE || !self.is_calm() {
                continue;
            }
            // Those who died meanwhile, or are still listed, may have claimed groups after we had passed them.
            if may_have_unowned && roster.gone.is_empty() {
                may_have_unowned = !self.unowned.claim_all(|| self.is_calm()).await;
                looked_at = None;
            }
            if self.shared.pages.has_room_for_idle() && looked_at.is_none_or(|at| now - at > REST) {
                self.fetch_idle().await;
                looked_at = Some(self.host.now());
            }
        }
    }

    /// Whether our groups are likely to stay, and nobody would wait behind our requests.
    fn is_calm(&self) -> bool {
        let roster = self.members.roster();
        self.host.now() - roster.homes_changed_at > LONGEST_OUTAGE
            && !roster.is_spare(self.me)
            && !roster.is_cordoned(self.me)
            && self.shared.pages.is_quiet()
    }

    /// If the disk has no room for all, those that changed last are the likeliest to be used next.
    async fn fetch_idle(&mut self) {
        let (mut before, mut wanted) = (std::mem::take(&mut self.fetched), Vec::new());
        for group in self.shards.groups.held() {
            tokio::task::consume_budget().await;
            for (id, record) in &group.state.lock().directory.records {
                let Some(head) = Snapshotted::head(id, record) else { continue };
                if let Some(kept) = before.remove(id).filter(|(kept, _)| *kept == head) {
                    self.fetched.insert(id.clone(), kept);
                } else if record.summary.is_none_or(|it| it.exists) && self.shards.get(id).is_none() {
                    wanted.push((record.summary.map(|it| it.changed_at), id.clone(), head));
                }
            }
        }
        drop(before);
        wanted.sort_by_key(|(changed_at, ..)| Reverse(*changed_at));
        for shards in wanted.chunks(SHARDS_AT_ONCE) {
            if !self.is_calm() || !self.shared.pages.has_room_for_idle() {
                return;
            }
            let heads = shards.iter().map(|(_, id, head)| (keys::shard(id), *head)).collect();
            for ((_, id, head), checked) in shards.iter().zip(self.shared.pages.fetch_idle(heads).await) {
                self.fetched.insert(id.clone(), (*head, checked));
            }
        }
    }
}
