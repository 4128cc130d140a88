//! What a backup or a shipper asks of the running cluster.

use std::{future::ready, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{StreamExt, TryStreamExt, stream};
use host::{Host, Map, TICK};
use pages::{Image, PageStore};
use parking_lot::Mutex;
use protocol::{Directory, GroupId, IncarnationId, Members, ShardId, Timestamp, keys};
use values::SqlState;

use super::target::{BackupError, page_store};
use crate::{
    admin::visitor::{Line, Node, Visitor},
    rpc::{
        message::{Forked, Reply, Request, Survey, Task},
        readers,
        refusal::{Cause, Refusal},
        shipping::{Shipment, Slice, has_format_15},
    },
    shard::storage::Snapshotted,
    times::LONGEST_OUTAGE,
};

const LISTINGS_AT_ONCE: usize = 256;
/// In one group.
const MANIFESTS_AT_ONCE: usize = 4;

/// With the stamp of its last change by the backup's moment, if its group's owner could tell that at once.
type Name = (ShardId, Option<Timestamp>);

pub struct Source {
    host: Host,
    pub(crate) bucket: Bucket,
    visitor: Visitor,
    pub(crate) pages: Arc<PageStore>,
    /// Those that answered when we last looked.
    nodes: tokio::sync::Mutex<Vec<Node>>,
    /// A connection for each of 40,000 databases would use up this machine's ports.
    idle: Mutex<Map<IncarnationId, Vec<Line>>>,
}

impl Source {
    pub fn new(host: &Host, bucket: &Bucket, visitor: Visitor) -> Self {
        let (nodes, idle) = Default::default();
        Self {
            host: host.clone(),
            bucket: bucket.clone(),
            visitor,
            pages: page_store(host, bucket),
            nodes,
            idle,
        }
    }

    /// Whether its format has been raised since we last read that. Our moment may then hold what the target's cannot.
    pub(crate) async fn has_been_upgraded(&self) -> bool {
        let known = bucket::format::active();
        known < bucket::format::newest() && self.bucket.follow_format().await.is_ok_and(|now| now > known)
    }

    /// A moment that holds every commit so far, and the retention.
    pub async fn present(&self) -> Result<(Timestamp, Duration), BackupError> {
        match self.insist(|_| Request::Moment).await? {
            Reply::Moment(moment, retention) => Ok((moment, retention)),
            _ => Err(BackupError::Source("a node did not name a moment".into())),
        }
    }

    /// The same, and every name that had held a database by then.
    pub async fn survey(&self) -> Result<(Timestamp, Duration, Vec<Name>), BackupError> {
        let (moment, retention) = self.present().await?;
        let groups = stream::iter(protocol::all_groups(&self.bucket).await);
        let names = groups.map(|group| self.names_in(group, moment)).buffer_unordered(LISTINGS_AT_ONCE);
        Ok((moment, retention, names.try_concat().await?))
    }

    pub(crate) async fn names_in(&self, group: GroupId, moment: Timestamp) -> Result<Vec<Name>, BackupError> {
        match self.insist(|resolve| Request::Catalog { group, survey: Survey::At(moment), resolve }).await? {
            Reply::Catalog(found, _) => {
                Ok(found.into_inner().into_iter().map(|(name, it)| (name, it.changed_at)).collect())
            }
            _ => Err(BackupError::Source(format!("the owner of group {group} did not list it"))),
        }
    }

    /// What a name held at `moment`, unless its last change by then was at `known`. The fork's moment is that change's.
    pub(super) async fn fork(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        known: Timestamp,
    ) -> Result<Option<Forked>, BackupError> {
        let task = Task::BackUp { part: readers::part_of_a_backup(shard), moment, known };
        let request = |resolve| Request::for_owner(shard, task.clone(), resolve);
        match self.insist(request).await? {
            Reply::BackedUp(forked) => Ok(forked.into_inner().map(|forked| *forked)),
            Reply::Done => Ok(None),
            _ => Err(BackupError::Source(format!("the owner of {shard} did not give it"))),
        }
    }

    /// Has a name's owner publish a snapshot with every change so far. `None` if it has no owner.
    pub(crate) async fn publish(&self, shard: &ShardId) -> Result<Option<pages::Head>, BackupError> {
        match self
            .insist(|resolve| Request::for_owner(shard, Task::Snapshot { fresh: true }, resolve))
            .await?
        {
            Reply::Published(head) => Ok(Some(*head)),
            _ => Ok(None),
        }
    }

    /// What [`Source::fork`] gives, as an image, with the stamp of that change.
    pub async fn image(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        known: Timestamp,
    ) -> Result<Option<(Timestamp, Image)>, BackupError> {
        let Some(Forked { moment: changed_at, fork, .. }) = self.fork(shard, moment, known).await? else {
            return Ok(None);
        };
        let mut image = Image::empty();
        self.pages.apply(&keys::shard(shard), &mut image, &fork.into_delta(None))?;
        Ok(Some((changed_at, image)))
    }

    /// The changes after a moment, for about so long.
    pub(crate) async fn shipment(
        &self,
        after: Timestamp,
        span: Duration,
        slice: Slice,
    ) -> Result<Shipment, BackupError> {
        let request = |_| match has_format_15() {
            true => Request::ShipSlice(after, span, slice),
            false => Request::Ship(after, span),
        };
        match self.insist(request).await? {
            Reply::Slice(shipment) => Ok(*shipment),
            Reply::Shipment(whole) => {
                Ok(whole.into_shipment(Timestamp::from_micros(self.host.wall_micros())))
            }
            _ => Err(BackupError::Source("a node did not give a window".into())),
        }
    }

    /// Those of a group's `names` whose manifests cannot be read from here. Only their owner can say whether that is
    /// damage, since the directory may be behind.
    pub(super) async fn doubted(&self, group: GroupId, names: Vec<ShardId>) -> Vec<ShardId> {
        let Ok(Some(directory)) = Directory::newest(&self.bucket, group).await else { return names };
        let doubt = async |shard: ShardId| {
            let head = Snapshotted::head(&shard, directory.records.get(&shard)?)?;
            self.pages.check_manifest(&keys::shard(&shard), head).await.err().map(|_| shard)
        };
        let checks = Vec::from_iter(names.into_iter().map(doubt));
        stream::iter(checks).buffer_unordered(MANIFESTS_AT_ONCE).filter_map(ready).collect().await
    }

    /// Asks any node, and whichever it sends us to. The request is told whether we have been sent on.
    async fn insist(&self, request: impl Fn(bool) -> Request) -> Result<Reply, BackupError> {
        let (began, mut sent_to, mut pause) = (self.host.now(), None, Duration::ZERO);
        loop {
            let node = match self.choose(sent_to).await {
                // They may all be restarting.
                Err(_) if self.host.now() - began < 4 * LONGEST_OUTAGE => {
                    self.host.sleep(20 * TICK).await;
                    continue;
                }
                node => node?,
            };
            let refusal = match self.call(&node, request(sent_to.take().is_some())).await {
                Ok(reply) => return Ok(reply),
                // A deposed owner had filed the name, and logged nothing for it.
                Err(Refusal::NoSuchShard(_)) => return Ok(Reply::Done),
                Err(Refusal::Failed(error)) if error.state == SqlState::INVALID_PARAMETER => {
                    return Err(BackupError::Expired(error.message));
                }
                Err(refusal @ (Refusal::Retry(..) | Refusal::Elsewhere(_)))
                    if self.host.now() - began < 4 * LONGEST_OUTAGE =>
                {
                    refusal
                }
                Err(refusal) if refusal.is_damage() => {
                    return Err(BackupError::Unreadable(refusal.into_error().message));
                }
                Err(refusal) => return Err(BackupError::Source(refusal.into_error().message)),
            };
            match refusal {
                Refusal::Elsewhere(holder) => sent_to = Some(holder),
                Refusal::Retry(Cause::Unreachable, _) => {
                    self.nodes.lock().await.retain(|other| *other != node)
                }
                _ => {}
            }
            // The first redirect is no sign of trouble.
            self.host.sleep(self.host.jitter(pause)).await;
            pause = (pause * 2).clamp(TICK / 10, 20 * TICK);
        }
    }

    /// The node that is `wanted`, if it answers, or else any that does.
    async fn choose(&self, wanted: Option<IncarnationId>) -> Result<Node, BackupError> {
        let mut nodes = self.nodes.lock().await;
        if let Some(wanted) = wanted.filter(|&wanted| nodes.iter().all(|node| node.0 != wanted)) {
            nodes.extend(Members::survey(&self.bucket).await.into_iter().filter(|node| node.0 == wanted));
        }
        if nodes.is_empty() {
            *nodes = self.visitor.running().await;
        }
        let any = nodes.get(self.host.random() as usize % nodes.len().max(1));
        nodes.iter().find(|node| Some(node.0) == wanted).or(any).cloned().ok_or(BackupError::NoNodes)
    }

    async fn call(&self, node: &Node, request: Request) -> Result<Reply, Refusal> {
        let call = async {
            let idle = self.idle.lock().get_mut(&node.0).and_then(Vec::pop);
            let mut line = match idle {
                Some(line) => line,
                None => self.visitor.dial(node).await?,
            };
            let result = line.call(None, request).await?;
            self.idle.lock().entry(node.0).or_default().push(line);
            result
        };
        self.host.timeout(LONGEST_OUTAGE, call).await.ok_or(Cause::Unreachable)?
    }
}
