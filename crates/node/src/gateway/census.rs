//! Asking which databases exist. The bucket says which groups have ever had a name, and each one's
//! [owner](crate::txn::catalog) which of its names hold a database.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use front::Cancel;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use host::TICK;
use protocol::{GroupId, ShardId, keys};

use super::client::{Client, why_canceled};
use crate::rpc::{
    message::{Existence, Listed, Reply, Survey, Task},
    refusal::{Cause, Refusal},
};

/// For requests that may make an owner go to the bucket.
pub(super) const QUESTIONS_AT_ONCE: usize = 1024;
/// For how long a group is asked again while it moves. One refusal fails the whole list, and there are thousands to ask.
const MOVES_WITHIN: Duration = Duration::from_secs(8);
/// The same for any other trouble.
const PASSES_WITHIN: Duration = Duration::from_secs(1);

/// Each entry was true at a moment of its own. It leaves out the shards that have never held a database.
/// Each group's are in order, so that a million are compared without a search.
#[derive(Default)]
pub struct Census(BTreeMap<GroupId, Listed>);

impl Census {
    pub fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Those of our shards of which `other` does not say the same.
    pub fn unlike<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a ShardId> {
        self.0.iter().filter(|(group, ours)| other.0.get(group) != Some(ours)).flat_map(|(group, ours)| {
            let theirs = other.0.get(group).map_or(&[][..], Vec::as_slice);
            let find = |shard| theirs.binary_search_by_key(&shard, |it| &it.0).ok().map(|at| theirs[at].1);
            ours.iter().filter(move |(shard, it)| find(shard) != Some(*it)).map(|(shard, _)| shard)
        })
    }

    pub fn into_listed(self) -> Listed {
        self.0.into_values().flatten().collect()
    }
}

impl Client {
    pub(super) async fn existence(&self, shard: &ShardId, cancel: &Cancel) -> Result<Existence, Refusal> {
        match self.ask(shard, Task::Exists, false, cancel).await {
            Ok(Reply::Exists(existence)) => Ok(existence.into_inner()),
            Ok(reply) => Err(Refusal::unexpected(reply)),
            Err(Refusal::NoSuchShard(_)) => Ok(Existence::default()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Asks these shards, or with `None` all. One that cannot be read counts as existing.
    pub(super) async fn census(
        &self,
        among: Option<&BTreeSet<ShardId>>,
        new_names_wait: Duration,
        cancel: &Cancel,
    ) -> Result<Census, Refusal> {
        let ask = |shard| async move {
            match self.existence(&shard, cancel).await {
                Err(refusal) if refusal.is_damage() => {
                    Ok((shard, Existence { exists: true, ..Existence::default() }))
                }
                found => found.map(|found| (shard, found)),
            }
        };
        let mut found = match among.cloned() {
            Some(among) => {
                stream::iter(among).map(ask).buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await?
            }
            None => self.list_all(Survey::Present { new_names_wait }, cancel).await?,
        };
        found.retain(|(_, existence)| *existence != Existence::default());
        let mut census = Census::default();
        found.into_iter().for_each(|it| census.0.entry(it.0.group()).or_default().push(it));
        census.0.values_mut().for_each(|listed| listed.sort_by(|a, b| a.0.cmp(&b.0)));
        Ok(census)
    }

    /// Every name, and whether it holds a database.
    pub(super) async fn list_all(&self, survey: Survey, cancel: &Cancel) -> Result<Listed, Refusal> {
        let incarnation = self.node.current();
        let list_folder = async |folder| {
            let groups = incarnation.router.groups_in(&incarnation.bucket, folder);
            let groups = incarnation.health.within_deadline(groups).await?;
            let lists = groups.into_iter().map(|group| self.list_group(group, survey, cancel));
            FuturesUnordered::from_iter(lists).try_concat().await
        };
        let listed = FuturesUnordered::from_iter(keys::group_folders().map(list_folder)).try_concat();
        tokio::select! {
            biased;
            _ = cancel.wait() => Err(why_canceled(cancel)),
            listed = listed => listed,
        }
    }

    async fn list_group(&self, group: GroupId, survey: Survey, cancel: &Cancel) -> Result<Listed, Refusal> {
        let (host, mut first_refused) = (&self.node.shared.host, None);
        loop {
            let cause = match self.node.current().router.ask_for_catalog(group, survey, cancel).await {
                Ok(Reply::Catalog(found)) => return Ok(found.into_inner()),
                Ok(reply) => return Err(Refusal::unexpected(reply)),
                Err(Refusal::Retry(cause, _)) => cause,
                Err(refusal) => return Err(refusal),
            };
            let limit =
                if matches!(cause, Cause::Moving | Cause::Silent) { MOVES_WITHIN } else { PASSES_WITHIN };
            if host.now() - *first_refused.get_or_insert(host.now()) > limit {
                return Err(cause.into());
            }
            host.sleep(host.jitter(TICK)).await;
        }
    }
}
