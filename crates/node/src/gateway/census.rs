//! Asking databases whether they exist. No object lists them, so that creating one touches nothing shared:
//! the bucket says which names have ever had a lease, and each one's owner whether it exists now.
//!
//! A name that cannot be read is listed. It is taken, whoever uses it hears which object is damaged, and the list is
//! how tools find all the others.

use std::collections::{BTreeMap, BTreeSet};

use front::Cancel;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{ShardId, keys};

use super::client::Client;
use crate::rpc::{
    message::{Existence, Reply, Task},
    refusal::Refusal,
};

/// For requests that go to the bucket, or may make an owner do so.
const AT_ONCE: usize = 128;
/// For those that only wait for a log write, which serves them all.
const QUESTIONS_AT_ONCE: usize = 8192;

/// Each entry was true at a moment of its own. It leaves out the shards that have never held a database.
pub type Census = BTreeMap<ShardId, Existence>;

impl Client {
    pub(super) async fn existence(&self, shard: &ShardId, cancel: &Cancel) -> Result<Existence, Refusal> {
        match self.ask(shard, Task::Exists, false, cancel).await {
            Ok(Reply::Exists(existence)) => Ok(existence.into_inner()),
            Ok(reply) => Err(Refusal::unexpected(reply)),
            Err(Refusal::NoSuchShard(_)) => Ok(Existence::default()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Asks these shards, or with `None` all. The `first` census also opens those that are idle.
    pub(super) async fn census(
        &self,
        among: Option<&BTreeSet<ShardId>>,
        first: bool,
        cancel: &Cancel,
    ) -> Result<Census, Refusal> {
        let shards: Vec<ShardId> = match among {
            Some(among) => among.iter().cloned().collect(),
            None => self.all_shards().await?,
        };
        if first {
            self.open_all(&shards, cancel).await?;
        }
        let ask = |shard| async move {
            match self.existence(&shard, cancel).await {
                Err(refusal) if refusal.is_damage() => {
                    Ok((shard, Existence { exists: true, ..Existence::default() }))
                }
                found => found.map(|found| (shard, found)),
            }
        };
        let mut census: Census =
            stream::iter(shards).map(ask).buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await?;
        census.retain(|_, existence| *existence != Existence::default());
        Ok(census)
    }

    /// Opens those that are idle, at a pace that the bucket can take, unless they are few anyway.
    pub(super) async fn open_all(&self, shards: &[ShardId], cancel: &Cancel) -> Result<(), Refusal> {
        if shards.len() <= AT_ONCE {
            return Ok(());
        }
        let open = |shard: ShardId| async move {
            match self.ask(&shard, Task::Open, false, cancel).await {
                Ok(_) | Err(Refusal::NoSuchShard(_)) => Ok(()),
                Err(refusal) if refusal.is_damage() => Ok(()),
                Err(refusal) => Err(refusal),
            }
        };
        stream::iter(shards.to_vec()).map(open).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Every name that has had a lease.
    pub(super) async fn all_shards(&self) -> Result<Vec<ShardId>, Refusal> {
        let folders = stream::iter(keys::shard_folders()).map(|folder| self.shards_in(folder));
        folders.buffered(AT_ONCE).try_concat().await
    }

    async fn shards_in(&self, folder: String) -> Result<Vec<ShardId>, Refusal> {
        let incarnation = self.node.current();
        Ok(incarnation.health.within_deadline(protocol::shards_in(&incarnation.bucket, folder)).await?)
    }
}
