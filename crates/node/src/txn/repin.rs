//! Making an open transaction's pin again, after its shard has changed owners.
//!
//! The client's node keeps the steps and an [`Anchor`]. A version that the client has seen had settled, so the history
//! holds it at its own stamp, and the transaction goes on with the very same snapshot. Its writes are run again there.

use std::sync::Arc;

use protocol::Version;

use super::past::Past;
use crate::{
    rpc::{
        message::Reply,
        plan::{Anchor, Part, Token},
        refusal::{Cause, Refusal},
    },
    shard::{
        overlay::Overlay,
        pins::{Basis, Pins},
        run::Effort,
        state::Shard,
    },
};

pub struct Repinning<'a> {
    pub host: &'a host::Host,
    pub pins: &'a Pins,
    pub past: &'a Past,
}

impl Repinning<'_> {
    pub async fn repin(
        self,
        shard: &Shard,
        part: Arc<Part>,
        token: Token,
        anchor: Anchor,
        has_written: bool,
    ) -> Result<Reply, Refusal> {
        // A pin that we have ended stays so. But one that was rebuilt may only have lost its pages to a newer snapshot.
        let was_ended =
            anchor.epoch == shard.epoch && !self.pins.get(token, shard).is_ok_and(|pin| pin.is_rebuilt);
        let locks = shard.row_locks_of(&part);
        if was_ended || part.course.stops_writers && locks.is_none() {
            return Err(Cause::PinLost.into());
        }
        let mut pin = match anchor.moment {
            None => self.pins.make(shard, shard.tip(self.host.now())?, Basis::Nothing, part.claim),
            Some(moment) => {
                let (proof, mut base) = self.past.fix(shard, moment).await?;
                let is_rebuilt = base.stamp > moment;
                if is_rebuilt {
                    let (_, recalled) =
                        self.past.recall(shard, moment, part.tenant(), &mut Effort::on_the_past()).await?;
                    // Its number matters only in that it is before every version of ours.
                    (base.version, base.stamp, base.state) =
                        (Version::default(), moment, recalled.image.clone());
                }
                let mut pin = self.pins.make(shard, base, Basis::Proof(proof), part.claim);
                pin.is_rebuilt = is_rebuilt;
                pin
            }
        };
        pin.locks = locks;
        if !has_written {
            pin.overlay = Overlay::after_reads(&pin.base.state, part.course.from);
        }
        self.pins.insert(token, pin);
        part.interactive
            .inspect(|&transaction| self.pins.lock_transfers.forget(transaction, Some(&shard.id)));
        Ok(Reply::Done)
    }
}
