//! What a cluster assumes of its bucket, tried at more length than a node can when it starts.

use anyhow::{Result, bail, ensure};
use bucket::{Bucket, Created};
use futures::future::{join_all, try_join_all};
use host::Host;
use stores::S3Store;

const RACES: usize = 40;
const RACERS: usize = 5;
const READERS: usize = 20;
/// For a request that is sent past the [`Bucket`], and so is not repeated for us.
const TRIES: usize = 5;

/// A place in the bucket that nothing else uses.
pub struct Scratch {
    pub host: Host,
    pub store: S3Store,
    pub bucket: Bucket,
    pub prefix: String,
}

impl Scratch {
    pub fn folder(&self, name: &str) -> String {
        format!("{}{name}/", self.prefix)
    }

    pub fn key(&self, folder: &str, number: usize) -> String {
        format!("{}{number:06}", self.folder(folder))
    }

    async fn keys(&self, prefix: &str, after: Option<&str>) -> Vec<String> {
        self.bucket.list(prefix, after).await.into_iter().map(|listed| listed.key).collect()
    }

    pub async fn race_creates(&self) -> Result<()> {
        let race = async |number| {
            let key = self.key("raced", number);
            let creates = (0..RACERS).map(|racer| self.bucket.create(&key, racer.to_string().into()));
            let outcomes = join_all(creates).await;
            let winners = Vec::from_iter((0..RACERS).filter(|&racer| outcomes[racer] == Created::Ours));
            let [winner] = winners[..] else { bail!("{} of {RACERS} creates of one key won", winners.len()) };
            let is_kept = self.bucket.get(&key).await.is_some_and(|found| found == winner.to_string());
            ensure!(is_kept, "a key does not hold what the winner stored");
            Ok(())
        };
        try_join_all((0..RACES).map(race)).await.map(drop)
    }

    pub async fn read_own_writes(&self) -> Result<()> {
        let follow = async |number| {
            let (bucket, key) = (&self.bucket, self.key("read", number));
            // A cache would remember this answer.
            ensure!(bucket.get(&key).await.is_none(), "a key that was never written has an object");
            for body in ["first", "the second"] {
                bucket.put(&key, body.into()).await;
                let (whole, part, listed) =
                    futures::join!(bucket.get(&key), bucket.get_range(&key, 1..4), bucket.list(&key, None));
                ensure!(whole.is_some_and(|it| it == body), "a read missed the write before it");
                ensure!(part.is_some_and(|it| it == body[1..4]), "a read of a range gave other bytes");
                let is_listed = matches!(&listed[..], [only] if only.size == body.len() as u64);
                ensure!(is_listed, "a listing missed the write before it");
            }
            Ok(())
        };
        try_join_all((0..READERS).map(follow)).await.map(drop)
    }

    /// One refusal could have another cause, so several must all leave nothing.
    pub async fn damage_an_upload(&self) -> Result<()> {
        let keys = Vec::from_iter((0..TRIES).map(|number| self.key("damaged", number)));
        join_all(keys.iter().map(|key| self.store.put_damaged(key))).await;
        ensure!(self.keys(&self.folder("damaged"), None).await.is_empty(), "one with a wrong bit was stored");
        Ok(())
    }

    pub async fn has_versioning(&self) -> Option<bool> {
        let keys = Vec::from_iter((0..TRIES).map(|number| self.key("versioned", number)));
        join_all(keys.iter().map(|key| self.store.gives_a_version(key))).await.into_iter().flatten().next()
    }

    /// `stored` is in order. Its folder may also have keys whose creates seemed to fail.
    pub async fn list_all(&self, stored: &[String]) -> Result<()> {
        let Some((folder, _)) = stored.first().and_then(|key| key.rsplit_once('/')) else {
            bail!("every create that was timed failed");
        };
        let middle = stored.len() / 2;
        for (after, expected) in [(None, stored), (Some(&*stored[middle]), &stored[middle + 1..])] {
            let found = self.keys(folder, after).await;
            let missing = expected.iter().filter(|key| found.binary_search(key).is_err()).count();
            ensure!(missing == 0, "it lacks {missing} of {} keys", expected.len());
        }
        Ok(())
    }

    pub async fn clear(&self) -> Result<()> {
        // A request that was sent twice may land again after the first sweep.
        for _ in 0..3 {
            let keys = self.keys(&self.prefix, None).await;
            if keys.is_empty() {
                let is_gone = self.bucket.get(&self.key("read", 0)).await.is_none();
                ensure!(is_gone, "a deleted object can still be read");
                return Ok(());
            }
            self.bucket.delete(keys).await;
        }
        bail!("some are left under {}", self.prefix)
    }
}
