//! The check a node makes before it trusts a bucket.
//!
//! Some S3-compatible servers accept `If-None-Match` and ignore it. On those, everything would
//! seem to work until two nodes owned one shard. A probe cannot prove that creates are atomic,
//! but it catches a server that does not try.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures::join;

use crate::{Bucket, Created, Fault, spread};

/// How long a refusal may last. Silence gets several such turns: running nodes outlive an outage
/// of the bucket, and one that happens to start during it should too.
const TURN: Duration = Duration::from_secs(15);
const TURNS_OF_SILENCE: u32 = 8;
const FIRST: Bytes = Bytes::from_static(b"first");
const SECOND: Bytes = Bytes::from_static(b"second");

impl Bucket {
    /// Refuses a store that cannot be reached, or whose create-if-absent does not hold.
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
                verdict = self.check_creates(&prefix) => verdict,
            }
        };
        let mut checks = pin!(checks);
        for _ in 0..TURNS_OF_SILENCE {
            if let Some(verdict) = self.host.timeout(TURN, &mut checks).await {
                return verdict;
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

    async fn check_creates(&self, prefix: &str) -> Result<(), String> {
        let (in_turn, raced) = (format!("{prefix}in-turn"), format!("{prefix}raced"));
        let outcomes = join!(
            async { (self.create(&in_turn, FIRST).await, self.create(&in_turn, SECOND).await) },
            async { join!(self.create(&raced, FIRST), self.create(&raced, SECOND)) },
        );
        self.delete(vec![in_turn, raced]).await;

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
