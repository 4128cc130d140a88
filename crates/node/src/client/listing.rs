//! Which databases there are. No object lists them, so that creating one touches nothing shared:
//! the bucket says which names have ever had a lease, and each one's owner whether it exists now.

use front::{Backend, Cancel};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{ShardId, keys};
use sql::ALWAYS_THERE;
use values::SqlError;

use super::Client;

const AT_ONCE: usize = 128;
const PAGE: usize = 1000;

impl Client {
    pub(super) async fn list_databases(&self, cancel: &Cancel) -> Result<Vec<String>, SqlError> {
        let folders = stream::iter(keys::shard_folders()).map(|folder| self.shards_in(folder));
        let shards = folders.buffered(AT_ONCE).concat().await;
        let found = stream::iter(shards).map(|ShardId(name)| async move {
            match cancel.get() {
                Some(error) => Err(error.clone()),
                None => Ok(self.clone().exists(&name).await?.then(|| name.to_string())),
            }
        });
        let found: Vec<_> = found.buffered(AT_ONCE).try_collect().await?;
        let others = found.into_iter().flatten().filter(|name| name != ALWAYS_THERE);
        Ok(others.chain([ALWAYS_THERE.into()]).collect())
    }

    async fn shards_in(&self, folder: String) -> Vec<ShardId> {
        let mut shards: Vec<ShardId> = Vec::new();
        loop {
            // Past every key of the last shard, however many it has.
            let after = shards.last().map(|last| keys::shard(last) + "~");
            let page = self.node.shared.bucket.list_page(&folder, after.as_deref(), PAGE).await;
            let known = shards.len();
            shards.extend(page.iter().filter_map(|listed| keys::shard_of(&listed.key)));
            shards.dedup();
            if page.len() < PAGE || shards.len() == known {
                return shards;
            }
        }
    }
}
