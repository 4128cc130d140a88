//! At a [standby](crate::gateway::standby), all of a transaction's statements read one moment.

use front::{Cancel, Routed};
use protocol::Timestamp;
use values::SqlState;

use super::Interactive;
use crate::rpc::refusal::Refusal;

impl Interactive {
    /// `None` at a primary.
    pub(super) async fn applied_moment(&mut self, cancel: &Cancel) -> Result<Option<Timestamp>, Refusal> {
        if self.applied.is_none() && self.client.is_at_standby() {
            self.applied = Box::pin(self.client.applied_moment(cancel)).await?;
            self.roles = self.client.relied_on.lock().clone();
        } else if self.applied.is_some() {
            self.client.relied_on.lock().iter().try_for_each(|role| role.expect_among(&self.roles))?;
        }
        Ok(self.applied)
    }

    /// A statement that names a moment keeps it.
    pub(super) async fn date(&mut self, statements: &mut [Routed], cancel: &Cancel) -> Result<(), Refusal> {
        for Routed { statement, terms, .. } in statements {
            let Some(applied) = self.applied_moment(cancel).await? else { break };
            // A read-only transaction may take one, but here its row would be kept nowhere, and exclude nobody.
            if statement.is_for_locks() && statement.may_write() {
                let message = "cannot take an advisory lock at a standby";
                return Err(Refusal::failed(SqlState::READ_ONLY_TRANSACTION, message));
            }
            terms.as_of.get_or_insert(applied.micros());
            statement.read_only = true;
        }
        Ok(())
    }
}
