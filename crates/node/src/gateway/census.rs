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
use protocol::{
    GroupId, ShardId,
    keys::{self, DirectoryKey},
};

use super::client::{Client, why_canceled};
use crate::rpc::{
    message::{Edition, Existence, Listed, Reply, Survey, Task},
    place::LOCK_PATIENCE,
    refusal::{Cause, Refusal},
};

/// For requests that may make an owner go to the bucket.
pub(super) const QUESTIONS_AT_ONCE: usize = 1024;

/// What a group's owner said. The names are in order, so that a million are compared without a search.
type Return = (Listed, Option<Edition>);

/// Each entry was true at a moment of its own.
#[derive(Default)]
pub struct Census(BTreeMap<GroupId, Return>);

impl Census {
    pub fn count(&self) -> usize {
        self.0.values().map(|(names, _)| names.len()).sum()
    }

    /// Takes in a census that was taken `since` this one. Returns the shards of which the two do not say the same.
    pub fn update(&mut self, mut since: Self) -> BTreeSet<ShardId> {
        let mut changed = BTreeSet::new();
        self.0.keys().for_each(|&group| _ = since.0.entry(group).or_default());
        for (group, new) in since.0 {
            let old = self.0.entry(group).or_default();
            if new.1.is_none() || new.1 != old.1 {
                changed.extend(unlike(&old.0, &new.0).chain(unlike(&new.0, &old.0)).cloned());
                *old = new;
            }
        }
        changed
    }

    pub fn into_listed(self) -> Listed {
        self.0.into_values().flat_map(|(names, _)| names).collect()
    }
}

fn unlike<'a>(ours: &'a Listed, theirs: &'a Listed) -> impl Iterator<Item = &'a ShardId> {
    let mut theirs = theirs.iter().peekable();
    let differs = move |ours: &&(ShardId, Existence)| {
        while theirs.next_if(|it| it.0 < ours.0).is_some() {}
        theirs.peek() != Some(ours)
    };
    ours.iter().filter(|it| it.1 != Existence::default()).filter(differs).map(|(shard, _)| shard)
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

    /// Asks these shards, or with `None` all. One that cannot be read counts as existing. Groups that have not changed
    /// `since` an earlier census leave out their names.
    pub(super) async fn census(
        &self,
        among: Option<&BTreeSet<ShardId>>,
        since: Option<&Census>,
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
        let Some(among) = among.cloned() else {
            let known = |group| since?.0.get(&group)?.1;
            return self
                .list_all(
                    |group, listed| Survey::Present { new_names_wait, known: known(group), listed },
                    cancel,
                )
                .await;
        };
        let mut found: Listed =
            stream::iter(among).map(ask).buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await?;
        found.sort_by(|a, b| a.0.cmp(&b.0));
        let mut census = Census::default();
        found.into_iter().for_each(|it| census.0.entry(it.0.group()).or_default().0.push(it));
        Ok(census)
    }

    /// Every name, and whether it holds a database.
    pub(super) async fn list_all(
        &self,
        survey: impl Fn(GroupId, Option<(DirectoryKey, u64)>) -> Survey,
        cancel: &Cancel,
    ) -> Result<Census, Refusal> {
        let incarnation = self.node.current();
        let list_folder = async |folder: String| {
            let full = incarnation.router.full_folders.read().get(&folder).cloned();
            let groups: Vec<_> = match full {
                Some(groups) => groups.into_iter().map(|group| (group, None)).collect(),
                None => {
                    let listed = protocol::groups_in(&incarnation.bucket, folder.clone());
                    let listed = incarnation.health.within_deadline(listed).await?;
                    listed.into_iter().map(|(group, newest)| (group, Some(newest))).collect()
                }
            };
            let lists = groups
                .into_iter()
                .map(|(group, listed)| self.list_group(group, survey(group, listed), cancel));
            let lists: Vec<_> = FuturesUnordered::from_iter(lists).try_collect().await?;
            let held = lists.iter().filter(|(_, (_, edition))| matches!(edition, Some(Edition::Held(..))));
            if held.clone().count() == keys::GROUPS_IN_A_FOLDER {
                incarnation
                    .router
                    .full_folders
                    .write()
                    .insert(folder, held.map(|(group, _)| *group).collect());
            }
            Ok::<_, Refusal>(lists)
        };
        let listed = FuturesUnordered::from_iter(keys::group_folders().map(list_folder)).try_concat();
        tokio::select! {
            biased;
            _ = cancel.wait() => Err(why_canceled(cancel)),
            listed = listed => Ok(Census(BTreeMap::from_iter(listed?))),
        }
    }

    async fn list_group(
        &self,
        group: GroupId,
        survey: Survey,
        cancel: &Cancel,
    ) -> Result<(GroupId, Return), Refusal> {
        let (host, mut first_refused) = (&self.node.shared.host, None);
        loop {
            let cause = match self.node.current().router.ask_for_catalog(group, survey, cancel).await {
                Ok(Reply::Catalog(found, edition)) => return Ok((group, (found.into_inner(), edition))),
                Ok(reply) => return Err(Refusal::unexpected(reply)),
                Err(Refusal::Retry(cause, _)) => cause,
                Err(Refusal::Canceled) => return Err(why_canceled(cancel)),
                Err(refusal) => return Err(refusal),
            };
            // One refusal fails the whole list, and there are thousands to ask, so a move gets two deadlines.
            let limit = if matches!(cause, Cause::Moving | Cause::Silent) {
                2 * LOCK_PATIENCE
            } else {
                LOCK_PATIENCE / 4
            };
            if host.now() - *first_refused.get_or_insert(host.now()) > limit {
                return Err(cause.into());
            }
            host.sleep(host.jitter(TICK)).await;
        }
    }
}
