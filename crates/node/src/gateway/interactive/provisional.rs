//! Provisional answers, for a session that has asked for them.
//!
//! Each comes at once from its shard's tip. That may yet be rewound, its owner may have been replaced, and two shards may be
//! shown half a payment. None of it can change what commits, since a writer's COMMIT runs every step again under its locks.
//! Any other ending [vouches](Interactive::prove_shown) for the answers, or fails.
//!
//! So does any step that is not provisional, before it runs. It therefore finds an ordinary transaction, on one proven
//! snapshot. `models/provisional.py` checks the rules.

use front::Cancel;
use futures::future::join_all;
use sql::Statement;

use super::{Interactive, perhaps_outdated};
use crate::rpc::{
    message::{Early, Reply, Reveal, StartPoint, Task},
    plan::Results,
    refusal::{Cause, Refusal},
};

const AT_ONCE: Reveal = Reveal { early: Early::Anything, when_settled: true };

/// After a conflict, a transaction pauses for up to so many times as long as it had been open.
const BACKOFF: u32 = 8;

impl Interactive {
    /// Clients that one write of the log has answered together begin again together, and only one of them can commit. With
    /// provisional answers nothing else would set them apart.
    pub(super) async fn back_off(&mut self) {
        let host = self.client.node.shared.host.clone();
        let longest = ((host.now() - self.began) * BACKOFF).min(host::TICK);
        self.release();
        host.sleep(longest.mul_f64(host.random() as f64 / u64::MAX as f64)).await;
    }

    pub(super) fn is_any_provisional(&self) -> bool {
        self.touched.iter().any(|touched| touched.is_provisional)
    }

    /// A list of databases, a floor, a copy of a shared database and a query with more windows each rest on a moment. And a transaction that is expected
    /// to read several shards takes one snapshot of them all, or it could fail at its end every time.
    pub(super) fn may_answer_provisionally(&self, index: usize) -> bool {
        let shard = &self.touched[index].shard;
        self.wants_provisional
            && pages::active_format() >= 14
            && !shard.0.starts_with("pg_")
            && !(self.listing.is_some()
                || self.floor.is_some()
                || self.copied.is_in_use()
                || self.has_windows)
            && !(self.expected.len() > 1 && self.expected.contains(shard))
    }

    /// `None` if the owner will give these answers only with a proof. It has then kept nothing of them.
    pub(super) async fn answer_provisionally(
        &mut self,
        index: usize,
        statements: &[Statement],
        cancel: &Cancel,
    ) -> Result<Option<Results>, Refusal> {
        let reply = match self.step(index, statements, AT_ONCE, cancel).await {
            Err(Refusal::Outdated) => {
                // This shard moves alone, and may do so though we never hear of it.
                self.touched[index].is_provisional = self.touched[index].revealed;
                self.step_from(StartPoint::Newest, index, statements, AT_ONCE, cancel).await
            }
            reply => reply,
        };
        let touched = &mut self.touched[index];
        let results = match reply? {
            Reply::Provisional(results, anchor) => {
                (touched.anchor, touched.revealed, touched.is_provisional) = (Some(anchor), true, true);
                results
            }
            // Its pin has been proven already.
            Reply::Results(results) if touched.revealed => results.into_inner(),
            Reply::Withheld => return Ok(None),
            reply => return Err(Refusal::unexpected(reply)),
        };
        Ok(Some(perhaps_outdated(results)))
    }

    /// Waits until all that the client has been shown is known to be true of one moment since the transaction began.
    pub(super) async fn prove_shown(&mut self, cancel: &Cancel) -> Result<(), Refusal> {
        let Some(index) = self.touched.iter().position(|touched| touched.is_provisional) else {
            return Ok(());
        };
        if self.touched.iter().filter(|touched| touched.revealed).count() == 1 {
            let touched = &mut self.touched[index];
            match self.client.ask(&touched.shard, Task::Prove(touched.pin), false, cancel).await {
                Ok(Reply::Anchored(_, anchors)) if anchors.len() == 1 => {
                    (touched.anchor, touched.is_provisional) = (Some(anchors[0].1), false);
                    return Ok(());
                }
                Ok(reply) => return Err(Refusal::unexpected(reply)),
                // The same answers may be true of another version.
                Err(Refusal::Retry(Cause::PinLost | Cause::Rewound, _)) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        match Box::pin(self.pin_jointly(Vec::new(), Vec::new(), cancel)).await {
            Err(Refusal::Outdated) => Err(Cause::Conflict.into()),
            pinned => pinned.map(drop),
        }
    }

    /// Comes before a joint snapshot, which would otherwise be older than the tips that were shown. It only spares conflicts.
    pub(super) async fn await_effect_of_shown(&self, cancel: &Cancel) {
        let shown = self.touched.iter().filter(|touched| touched.is_provisional);
        join_all(shown.map(|it| self.client.ask(&it.shard, Task::AwaitEffect(it.pin), false, cancel))).await;
    }
}
