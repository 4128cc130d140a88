//! Finding whether rights have changed since a transaction's snapshot, which its next step is [held to](sql::RightsChange).

use std::{sync::Arc, time::Duration};

use pages::Image;
use sql::{Engine, RightsChange, schema_fingerprint};

use super::{Overlays, windows};
use crate::{
    rpc::{plan::Part, refusal::Refusal},
    shard::{pins::Pin, run::Effort, state::Shard},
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
        let is_gone = |image: &Image| image.is_empty() || sql::is_condemned(image);
        if present.version <= snapshot.version
            || is_gone(&snapshot.state)
            || is_gone(&present.state)
            || snapshot.state.identity() != present.state.identity()
        {
            return Ok(None);
        }
        let read = async |image, mut effort| {
            Ok::<_, Refusal>(
                self.runner.inspect(shard, image, &part.terms, &mut effort, Engine::permissions).await??,
            )
        };
        let is_redefined = schema_fingerprint(&snapshot.state) != schema_fingerprint(&present.state);
        let now = read(&present.state, Effort::default()).await?;
        if !is_redefined && !now.has_rights() {
            return Ok(None);
        }
        let then = read(&snapshot.state, windows::effort_on(pin, part)).await?;
        if !is_redefined && now.has_rights_of(&then) {
            return Ok(None);
        }
        // No error may come from a revoke that is then aborted. The change has most often settled long ago.
        let settled = shard.settled();
        let is_same = schema_fingerprint(&settled.state) == schema_fingerprint(&present.state);
        if !is_same || !read(&settled.state, Effort::default()).await?.has_rights_of(&now) {
            self.prover.settle(self.prover.ticket(&present, part.terms.reads), false).await?;
        }
        Ok(Some(Arc::new(RightsChange::new(then, now, &part.statements))))
    }
}
