//! Deleting, which is the one request that is not repeated until it works.
//!
//! A bucket may refuse to delete a single key for days, and it then fails, or never answers, every request that names
//! that key. Whoever waited for that would stop truncating its log or expiring history. So the keys of a request that
//! keeps failing are tried one by one. Those that still fail are *owed*: the caller goes on, and a background task
//! tries them again. That is safe, because any DELETE that was sent may take effect at any later time.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::{Bucket, Class, LONGEST_WAIT, Reply, flow::Verb};

/// Each key counts against its prefix's 3,500 writes a second, which commits need too. A hundred
/// per round trip is about 2,000 a second.
const KEYS_PER_DELETE: usize = 100;
/// If a tenth of all requests fail, this many failures in a row split one request in 10,000.
const FAILURES_BEFORE_SPLIT: u32 = 4;
/// About 2 MB. Any more are left for the listings by which each deleter finds its leftovers.
const MOST_OWED: usize = 20_000;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Owed {
    keys: BTreeSet<String>,
    is_being_repaid: bool,
}

impl Bucket {
    /// Deletes in no particular order within a hundred keys, and one hundred after another. Returns the keys that may
    /// still be there. They are tried again in the background.
    pub async fn delete(&self, keys: Vec<String>) -> BTreeSet<String> {
        let (known, fresh): (Vec<_>, Vec<_>) = {
            let owed = self.owed.lock();
            keys.into_iter().partition(|key| owed.keys.contains(key))
        };
        let mut left = self.try_to_delete(&fresh).await;
        if let Some(key) = left.first() {
            tracing::warn!(
                key,
                keys = left.len(),
                "the bucket does not delete an object, so we go on without that"
            );
            let mut owed = self.owed.lock();
            let room = MOST_OWED - owed.keys.len();
            owed.keys.extend(left.iter().take(room).cloned());
            if !std::mem::replace(&mut owed.is_being_repaid, true) {
                self.host.spawn(self.for_class(Class::Background).repay());
            }
        }
        left.extend(known);
        left
    }

    async fn repay(self) {
        let mut rest = SHORTEST_REST;
        loop {
            self.host.sleep(rest).await;
            rest = (2 * rest).min(LONGEST_REST);
            let mut keys = Vec::from_iter(self.owed.lock().keys.iter().cloned());
            // A hundred that are stuck must not always come first.
            let first = self.host.random() as usize % keys.len();
            keys.rotate_left(first);
            let left = self.try_to_delete(&keys).await;
            let mut owed = self.owed.lock();
            keys.iter().filter(|key| !left.contains(*key)).for_each(|key| _ = owed.keys.remove(key));
            if owed.keys.is_empty() {
                owed.is_being_repaid = false;
                return;
            }
        }
    }

    async fn try_to_delete(&self, keys: &[String]) -> BTreeSet<String> {
        let (mut left, mut batches) = (BTreeSet::new(), keys.chunks(KEYS_PER_DELETE));
        for batch in batches.by_ref() {
            if self.delete_together(batch, FAILURES_BEFORE_SPLIT).await {
                continue;
            }
            let are_gone = join_all(batch.chunks(1).map(|key| self.delete_together(key, 1))).await;
            left.extend(batch.iter().zip(&are_gone).filter(|(_, is_gone)| !**is_gone).map(|it| it.0.clone()));
            // Then no one key is to blame, and the other batches would only take as long to fail.
            if !are_gone.contains(&true) {
                break;
            }
        }
        left.extend(batches.flatten().cloned());
        left
    }

    /// One request, given up after so many `failures`, or after a long silence. Time in our own queue does not count.
    async fn delete_together(&self, keys: &[String], failures: u32) -> bool {
        let (sent, failed) = (Semaphore::new(0), Arc::new(Semaphore::new(0)));
        let send = || -> Reply<()> {
            let (reply, failed) = (self.store.delete(keys.to_vec()), failed.clone());
            sent.add_permits(1);
            Box::pin(async move { reply.await.inspect_err(|_| failed.add_permits(1)) })
        };
        let give_up = async {
            drop(sent.acquire().await);
            self.host.timeout(LONGEST_WAIT + 4 * self.latency(), failed.acquire_many(failures)).await;
        };
        tokio::select! {
            biased;
            () = self.insist_on_deleting(keys, send) => true,
            () = give_up => false,
        }
    }

    pub(crate) async fn insist_on_deleting(&self, keys: &[String], send: impl Fn() -> Reply<()>) {
        self.with_retries(&keys[0], self.request(Verb::Delete, &keys[0], 0, keys.len()), send).await
    }
}
