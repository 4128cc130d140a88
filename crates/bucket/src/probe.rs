//! The check a node makes before it trusts a bucket.
//!
//! Some S3-compatible servers accept `If-None-Match` and ignore it. On those, everything would
//! seem to work until two nodes owned one shard. A probe cannot prove that creates are atomic,
//! but it catches a server that does not try. Others list keys in no order, or ignore `start-after`. They take every
//! write, and a later node then misses the newest snapshot.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures::{
    future::{join_all, try_join},
    join,
};

use crate::{Bucket, Created, Fault, spread};

/// How long a refusal may last. Silence gets many such turns: running nodes outlive an outage
/// of the bucket, and one that happens to start during it should too.
const TURN: Duration = Duration::from_secs(2);
const TURNS_OF_SILENCE: u32 = 60;
const FIRST: Bytes = Bytes::from_static(b"first");
const SECOND: Bytes = Bytes::from_static(b"second");
/// In the order of their bytes, which is not that of numbers, of a dictionary or of folders.
const LISTED: [&str; 7] = ["k-10", "k-9", "k-Z", "k-a", "k-b/1", "k-b/2", "k-c"];

impl Bucket {
    /// Refuses a store that cannot be reached, whose create-if-absent does not hold, or whose listings are wrong.
    pub async fn probe(&self) -> Result<(), String> {
        let name = format!("{:016x}", self.host.random());
        let prefix = format!("{}/probe/{name}/", spread(&name));
        let refusal = async {
            match self.store.list(&prefix, None, 1).await {
                Err(Fault::Refused(reason)) => Err(format!("the bucket refuses us: {reason}")),
                _ => Ok(()),
            }
        };
        // One unanswered listing must not fail the probe: it is only there to fail early.
        let checks = async {
            tokio::select! {
                biased;
                Err(refused) = refusal => Err(refused),
                verdict = try_join(self.check_creates(&prefix), self.check_listings(&prefix)) => verdict.map(drop),
            }
        };
        self.first_answer(checks).await?
    }

    /// Whether an object shows at once to one who has just asked for it in vain. A cache before the bucket may remember that answer.
    pub async fn shows_new_objects(&self) -> bool {
        let name = format!("{:016x}", self.host.random());
        let key = format!("{}/probe/{name}/new", spread(&name));
        let was_absent = self.is_absent(&key).await;
        self.put(&key, FIRST).await;
        let is_shown = was_absent && !self.is_absent(&key).await;
        let bucket = self.clone();
        self.host.spawn(async move { drop(bucket.delete(vec![key]).await) });
        is_shown
    }

    /// Waits for a node's first requests, unless the bucket refuses them or stays out of reach.
    pub async fn first_answer<T>(&self, requests: impl Future<Output = T>) -> Result<T, String> {
        let mut requests = pin!(requests);
        for _ in 0..TURNS_OF_SILENCE {
            if let Some(answer) = self.host.timeout(TURN, &mut requests).await {
                return Ok(answer);
            }
            if let Some(Fault::Refused(reason)) = self.last_fault() {
                return Err(format!("the bucket refuses us: {reason}"));
            }
        }
        Err(match self.last_fault() {
            Some(fault) => format!("the bucket cannot be reached: {fault}"),
            None => format!("the bucket cannot be reached: no answer in {:?}", TURN * TURNS_OF_SILENCE),
        })
    }

    async fn check_listings(&self, prefix: &str) -> Result<(), String> {
        let keys = LISTED.map(|name| format!("{prefix}{name}"));
        join_all(keys.iter().rev().map(|key| self.put(key, FIRST))).await;
        // We list by the start of a name too, and not only by folder.
        let start = format!("{prefix}k-");
        let (all, part) = join!(self.list(&start, None), self.list_page(&start, Some(&keys[1]), 3));
        self.delete(keys.to_vec()).await;

        for (found, expected) in [(all, &keys[..]), (part, &keys[2..5])] {
            let found = Vec::from_iter(found.into_iter().map(|it| it.key));
            if found != expected {
                let difference = format!("{found:?} in place of {expected:?}").replace(prefix, "");
                return Err(format!(
                    "the bucket's listings are not complete and in order: it gave {difference}"
                ));
            }
        }
        Ok(())
    }

    async fn check_creates(&self, prefix: &str) -> Result<(), String> {
        let (in_turn, raced) = (format!("{prefix}in-turn"), format!("{prefix}raced"));
        let outcomes = join!(
            async { (self.create(&in_turn, FIRST).await, self.create(&in_turn, SECOND).await) },
            async { join!(self.create(&raced, FIRST), self.create(&raced, SECOND)) },
        );
        let keys = [in_turn, raced];
        self.insist_on_deleting(&keys, || self.store.delete(keys.to_vec())).await;

        let first_won = (Created::Ours, Created::Taken(FIRST));
        let second_won = (Created::Taken(SECOND), Created::Ours);
        let problem = match outcomes {
            (in_turn, _) if in_turn != first_won => "a second create replaced the first",
            (_, raced) if raced != first_won && raced != second_won => "two racing creates both won",
            _ => return Ok(()),
        };
        Err(format!("the bucket's create-if-absent (If-None-Match: *) does not hold: {problem}"))
    }
}
