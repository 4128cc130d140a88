//! Claiming the groups that nobody asks for.
//!
//! Only an owner expires history, and a group gets one only when it is asked for. So a database that was dropped just
//! before its node died would stay in the bucket for ever. After each change of membership, every node therefore walks
//! slowly through the groups, and claims those that hash to it.
//!
//! A dead node's PUT may land after all that. So the walk is repeated, ever more rarely, and it also looks for what has
//! landed in a log since that was collected. It gives lone pins their twins too, since nothing else looks at an idle copy.
//! And in a cluster that began as a backup, it clears up after a run or a shipper that was still going when nodes started.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class};
use futures::future::join_all;
use host::{Host, Instant};
use protocol::{GroupId, IncarnationId, Members, ShardId, keys};

use super::{
    claims::NotClaimed,
    expiry::{REST, gap_before_look},
    open::Shards,
    snapshots::Snapshotter,
};
use crate::{
    admin::backup::target::{Target, Traces},
    cluster::recovery::Recovery,
    rpc::place::LOCK_PATIENCE,
    shared::{Context, Shared},
    shipping::windows,
};

/// A walk takes a quarter of the retention, within these. The longest adds 1% to an idle node's requests.
const SHORTEST_WALK: Duration = Duration::from_secs(30);
const LONGEST_WALK: Duration = Duration::from_secs(6 * 3600);
/// How long a backup may go on uploading one database.
const LONGEST_UPLOAD: Duration = Duration::from_secs(7 * 24 * 3600);

pub struct UnownedGroups {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    recovery: Arc<Recovery>,
    shards: Arc<Shards>,
    snapshotter: Arc<Snapshotter>,
}

impl UnownedGroups {
    pub fn new(
        cx: &Context,
        recovery: &Arc<Recovery>,
        shards: &Arc<Shards>,
        snapshotter: &Arc<Snapshotter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.for_class(Class::Background),
            me: cx.me,
            members: cx.members.clone(),
            recovery: recovery.clone(),
            shards: shards.clone(),
            snapshotter: snapshotter.clone(),
        })
    }

    /// While no node comes or goes, no group can lose its owner, and this sends ever less.
    pub async fn keep_claiming(self: Arc<Self>) {
        let (mut walked, mut repeats, mut repeat_at) = (None, 0, Instant::default());
        loop {
            self.host.sleep(REST).await;
            let roster = self.members.roster();
            let live = Vec::from_iter(roster.live.keys().copied());
            let membership = Some((roster.homes_changed_at, live, bucket::format::active()));
            if (walked != membership || self.host.now() >= repeat_at) && self.walk().await {
                repeats = if walked == membership { repeats + 1 } else { 0 };
                repeat_at = self.host.now() + gap_before_look(self.shared.retention.known().period, repeats);
                walked = membership;
            }
        }
    }

    /// Returns whether it left none that could be claimed later.
    async fn walk(&self) -> bool {
        let mut folders: Vec<_> = keys::group_folders().collect();
        let (count, mut is_complete) = (folders.len(), true);
        // A node that restarts often must not always begin with the same names.
        folders.rotate_left(self.host.random() as usize % count);
        let (_, was_backup) =
            tokio::join!(biased; self.shared.retention.newest(), Target::has_been_one(&self.bucket));
        if was_backup {
            windows::tidy(&self.host, &self.bucket).await;
        }
        for folder in folders {
            let walk = (self.shared.retention.known().period / 4).clamp(SHORTEST_WALK, LONGEST_WALK);
            let pace = self.host.sleep(walk / count as u32);
            let groups = protocol::groups_in(&self.bucket, folder.clone());
            let (groups, (), ()) = tokio::join!(biased; groups, self.sweep(&folder), pace);
            is_complete &= self.claim_ours(groups.into_keys()).await;
            if was_backup {
                let traces = Target::traces_beside(&self.bucket, &folder).await.into_iter();
                let ours = traces.filter(|(id, _)| self.shards.expect_route(id.group(), false).is_ok());
                let cleared = ours.map(|(id, traces)| self.host.timeout(REST, self.clear_up(id, traces)));
                is_complete &= join_all(cleared).await.iter().all(|it| it.flatten().is_some());
            }
        }
        is_complete
    }

    /// The walk's claims alone, one folder right after another for as long as it `may_go_on`. Returns whether it has made all.
    pub async fn claim_all(&self, may_go_on: impl Fn() -> bool) -> bool {
        let mut is_complete = true;
        for folder in keys::group_folders() {
            if !may_go_on() {
                return false;
            }
            is_complete &= self.claim_ours(protocol::groups_in(&self.bucket, folder).await.into_keys()).await;
        }
        is_complete
    }

    async fn claim_ours(&self, groups: impl Iterator<Item = GroupId>) -> bool {
        let ours = groups.filter(|&group| self.shards.expect_route(group, false).is_ok());
        !join_all(Vec::from_iter(ours.map(|group| self.claim(group)))).await.contains(&false)
    }

    /// A backup's uploads cannot be told from ours by their keys. So the name gets a snapshot, and its expiry deletes them.
    async fn clear_up(&self, id: ShardId, Traces { staged, mut begun }: Traces) -> Option<()> {
        match self.shards.open(&id, true, false, Some(LOCK_PATIENCE)).await {
            Ok(shard) => {
                shard.archive.lock().await.outnumber_strays().await;
                self.snapshotter.snapshot(&shard).await.ok()?;
            }
            Err(refusal) if refusal.is_damage() => begun.clear(),
            Err(_) => return None,
        }
        let long_ago = self.shared.clock.bucket_time().minus(LONGEST_UPLOAD).micros();
        let over = begun.into_iter().filter(|it| it.modified.is_some_and(|at| at < long_ago));
        self.bucket.delete(over.map(|it| it.key).chain(staged).collect()).await;
        Some(())
    }

    /// Each folder's logs and pins are for one node.
    async fn sweep(&self, folder: &str) {
        let roster = self.members.roster();
        if roster.home(&ShardId(folder.into()), |_| true) == Some(self.me) {
            let is_listed = |node| roster.live.contains_key(&node) || roster.gone.contains(&node);
            let (logs, pins) =
                (self.recovery.logs.collect_again(folder, is_listed), keys::pins_beside(folder));
            tokio::join!(biased; logs, pages::mend_pins(&self.bucket, &pins));
        }
    }

    /// Returns false if it is worth another try.
    async fn claim(&self, group: GroupId) -> bool {
        // Those who ask for the group meanwhile wait for these requests.
        let bucket = self.bucket.for_task(Class::Takeover);
        !matches!(self.shards.groups.hold(group, &bucket).await, Err(NotClaimed::Contended))
    }
}
