//! Waiting out a failure, for a client that would not try again.
//!
//! Others are [refused promptly](super::tries), so that their pools stay free for healthy databases.

use front::{Cancel, PATIENCE};
use host::{Host, Instant, TICK};

use crate::rpc::refusal::{Cause, Refusal};

/// It may be the request itself that kills its owners, or makes them give up its pin.
const MOST_LOSSES: u32 = 3;

pub struct Patience {
    host: Host,
    ends_at: Instant,
    losses: u32,
}

impl Patience {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), ends_at: host.now() + PATIENCE, losses: 0 }
    }

    /// Pauses before another try, or else gives the refusal back.
    pub async fn bear(&mut self, refusal: Refusal, cancel: &Cancel) -> Result<(), Refusal> {
        let Refusal::Retry(cause, _) = refusal else { return Err(refusal) };
        self.losses += u32::from(matches!(cause, Cause::Lost | Cause::PinLost));
        let would_recur =
            matches!(cause, Cause::Conflict | Cause::Outlived | Cause::Recalled) || self.losses > MOST_LOSSES;
        if would_recur || self.host.now() > self.ends_at {
            return Err(refusal);
        }
        self.host.timeout(TICK, cancel.wait()).await.map_or(Ok(()), |why| Err(why.clone().into()))
    }
}
