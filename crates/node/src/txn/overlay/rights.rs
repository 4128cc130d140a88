//! Finding whether rights have changed since a transaction's snapshot, which its next step is [held to](sql::RightsChange).

use std::{sync::Arc, time::Duration};

use sql::RightsChange;

use super::{Overlays, windows};
use crate::{
    rpc::{plan::Part, refusal::Refusal},
    shard::{pins::Pin, state::Shard},
    txn::rights::Reader,
};

/// A revoke may have been committed by a successor that we know nothing of. To rule that out at each step would cost each a
/// round trip to the bucket.
pub const CONFIRM_EVERY: Duration = Duration::from_secs(2);

/// Nothing can be revoked from a superuser.
pub fn may_be_bound(part: &Part) -> bool {
    part.statements.iter().any(|statement| statement.role.as_ref().is_some_and(|role| !role.is_superuser))
}

impl Overlays {
    pub(super) async fn confirm_if_due(&self, pin: &mut Pin) -> Result<(), Refusal> {
        let now = self.host.now();
        if now - pin.confirmed_at > CONFIRM_EVERY {
            Box::pin(self.prover.confirm()).await?;
            pin.confirmed_at = now;
        }
        Ok(())
    }

    pub(super) async fn rights_change(
        &self,
        shard: &Shard,
        part: &Part,
        pin: &Pin,
    ) -> Result<Option<Arc<RightsChange>>, Refusal> {
        // Every revoke that has been acknowledged is durable, though we may not have heard yet that it has settled.
        let (snapshot, present) = (&pin.base, shard.state.lock().history.newest_durable());
        if present.version <= snapshot.version {
            return Ok(None);
        }
        let reader = Reader {
            terms: &part.terms,
            statements: &part.statements,
            effort: windows::effort_on(pin, part),
        };
        reader.change(&self.runner, &self.prover, shard, &snapshot.state, &present).await
    }
}
