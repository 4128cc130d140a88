//! Asking for a transaction's last lock and its prepare in one call.
//!
//! Nothing is left to wait for once that part has run, so its owner chooses the stamp and appends at once. Any node can then
//! coordinate without holding a busy lock for a round trip. The transaction needs its id beforehand, but has no ballot until the reply.

use protocol::{IncarnationId, Remainder, Timestamp, TxnId};

use super::{Ballots, count_reached};
use crate::{
    rpc::{
        message::{Offer, Reply},
        plan::Plan,
        refusal::{Cause, Refusal},
    },
    txn::locking::Locked,
};

/// What a transaction's locks have settled for its ballot.
#[derive(Clone, Copy)]
pub enum Agreed {
    /// Only the remainder of its stamp, if its first lock is shared.
    Nothing(Option<Remainder>),
    /// Its last part has been prepared.
    Stamp { txn: TxnId, stamp: Timestamp, has_slow_voter: bool },
}

impl Ballots {
    /// For the `last` part, which we take for `owner`'s.
    pub fn offer(
        &self,
        plan: &Plan,
        held: &[Locked],
        (last, owner): (usize, IncarnationId),
        remainder: Option<Remainder>,
    ) -> Option<Offer> {
        let term = self.sequencing.term().filter(|&it| self.sequencing.is_usable(it))?;
        let voters = Vec::from_iter(held.iter().map(|locked| locked.node));
        let now = self.host.now();
        Some(Offer {
            txn: self.decisions.name(term, self.me),
            has_failed: held.iter().any(|locked| locked.results.error.is_some()),
            reached: count_reached(plan, held).map_or(usize::MAX, |reached| reached[last]),
            has_slow_voter: self.is_any_slow(&voters, now) || self.is_any_slow(&[owner], now),
            voters,
            remainder,
        })
    }

    /// Each id that never commits takes room in every later decision, so one that was surely not prepared is used again.
    /// A refusal that the way back could have made of a reply does not show that.
    pub fn hear_of_offer(
        &self,
        txn: TxnId,
        owner: impl FnOnce() -> IncarnationId,
        heard: Result<&Reply, &Refusal>,
    ) {
        match heard {
            Ok(Reply::Stamped(..)) => {}
            Ok(Reply::Locked(..))
            | Err(Refusal::Unready(_) | Refusal::Retry(Cause::LockBusy | Cause::Moving, _)) => {
                self.decisions.take_back(txn)
            }
            _ => {
                // Dropping its ballot aborts it.
                let outcome = self.decisions.begin(txn).outcome();
                self.sequencing.proclaim(outcome, vec![owner()]);
            }
        }
    }
}
