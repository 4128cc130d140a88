//! Following a shard to its next owner. That one knows nothing of the transaction's pin, and is asked to
//! [make it again](crate::txn::repin).

use std::sync::Arc;

use front::{Cancel, Routed};
use protocol::Epoch;
use sql::Description;

use super::{Interactive, MOST_MOVES};
use crate::gateway::patience::Patience;
use crate::rpc::{
    message::{Notice, Reply, Task},
    plan::Part,
    refusal::{Cause, Refusal},
};

impl Interactive {
    /// Keeps the anchor that comes with the reply.
    pub(super) async fn send_step(
        &mut self,
        index: usize,
        part: &Part,
        step: Task,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        // Unboxed, this large future would be copied at each level of its callers.
        let mut reply = Box::pin(self.client.ask_cancellably(part, step.clone(), cancel)).await;
        let mut moves = 0..MOST_MOVES;
        while matches!(reply, Err(Refusal::Retry(Cause::PinLost, _))) && moves.next().is_some() {
            Box::pin(self.repin(index, cancel)).await?;
            reply = Box::pin(self.client.ask_cancellably(part, step.clone(), cancel)).await;
        }
        let (reply, anchor) = match reply? {
            Reply::Anchored(results, anchors) if anchors.len() == 1 => {
                (Reply::Results(results), anchors[0].1)
            }
            Reply::Early(counts, anchor) => (Reply::Early(counts, anchor), anchor),
            other => return Ok(other),
        };
        self.touched[index].anchor = Some(anchor);
        Ok(reply)
    }

    pub(super) async fn describe_on_pin(
        &mut self,
        index: usize,
        routed: Routed,
        cancel: &Cancel,
    ) -> Result<Description, Refusal> {
        let pin = Some(self.touched[index].pin);
        if !self.touched[index].steps.has_gone_back() {
            match self.client.describe_on(routed.clone(), pin, true, cancel).await {
                Err(Refusal::Retry(Cause::PinLost, _)) => {}
                described => return described,
            }
        }
        // A step with no statements brings the overlay to where the transaction stands.
        let stepped = self.step(index, &[], super::UNSEEN, cancel).await;
        stepped.map_err(|refusal| self.fail(index, refusal))?;
        self.record(index, Vec::new(), &Default::default());
        self.client.describe_on(routed, pin, true, cancel).await
    }

    /// Readies a step that was refused to be sent again, or else fails it. It goes to a new pin of the same snapshot, which
    /// would not have the old one's locks.
    pub(super) async fn outlast(
        &mut self,
        index: usize,
        refusal: Refusal,
        patience: &mut Option<Patience>,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        let refusal = self.fail(index, refusal);
        let Some(patience) = patience.as_mut().filter(|_| !self.touched[index].steps.may_hold_locks()) else {
            return Err(refusal);
        };
        patience.bear(refusal, cancel).await?;
        self.tell_owner(&self.touched[index], Notice::Unpin(self.touched[index].pin, None));
        self.touched[index].pin = self.client.token();
        // The owner may be the same, and must not take it for a pin that it has ended.
        self.touched[index].anchor.iter_mut().for_each(|anchor| anchor.epoch = Epoch(u64::MAX));
        Ok(())
    }

    async fn repin(&mut self, index: usize, cancel: &Cancel) -> Result<(), Refusal> {
        let touched = &self.touched[index];
        // No history is sure to hold a version that was shown before it had settled.
        let anchor = touched.anchor.filter(|_| !touched.is_provisional).ok_or(Cause::PinLost)?;
        let has_written = touched.steps.may_write();
        let part = Arc::new(Part { course: touched.steps.course(), ..self.part(index, &[]) });
        let task = Task::Repin { part: part.clone(), pin: touched.pin, anchor, has_written };
        let repinned = self.client.ask_cancellably(&part, task, cancel).await;
        repinned.map(drop).map_err(|refusal| self.fail(index, refusal))
    }
}
