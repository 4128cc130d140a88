//! A client of a [standby](crate::shipping). Each of its transactions reads as of the [applied moment](crate::shipping::applied).
//!
//! Its session does not know that. It checks rights as it would for the present, and each database has its own grants and
//! policies as of that moment. The node reads the roles in the same way.
//!
//! A client that a [retired](protocol::retirement) cluster has let in is served likewise, as of that cluster's end.

use front::Cancel;
use protocol::Timestamp;
use values::{SqlError, SqlState, Zone};

use super::client::{Client, why_canceled};
use crate::{rpc::refusal::Refusal, shipping::windows::POLL_FOR_WINDOW};

impl Client {
    /// A session that began at a standby stays there, and ends with the promotion.
    pub fn is_at_standby(&self) -> bool {
        self.began_at_standby || self.node.shared.is_standby()
    }

    /// The moment for a transaction that begins now. `None` at a primary.
    pub async fn applied_moment(&self, cancel: &Cancel) -> Result<Option<Timestamp>, Refusal> {
        let (shared, incarnation) = (&self.node.shared, self.node.current());
        let health = &incarnation.health;
        if self.began_at_standby && shared.is_retired() {
            return Box::pin(health.unless_canceled(cancel, incarnation.timekeeper.agree())).await.map(Some);
        }
        let Some(applied) = shared.applied.as_ref().filter(|_| self.is_at_standby()) else { return Ok(None) };
        let newest = async { Ok(health.within_deadline(applied.newest()).await?) };
        match Box::pin(health.unless_canceled(cancel, newest)).await {
            Ok(Ok(Some(moment))) => {
                let roles = self.relied_on.lock().clone();
                Box::pin(shared.front.expect_roles_as_of(&roles, moment.0)).await?;
                Ok(Some(moment))
            }
            Ok(Ok(None)) => Err(Refusal::failed(
                SqlState::RETRY,
                "the transaction was not run: this standby is being promoted",
            )),
            Ok(Err(damage)) => Err(Refusal::failed(SqlState::CORRUPT, damage)),
            Err(Refusal::Canceled) => Err(why_canceled(cancel)),
            Err(refusal) => Err(refusal),
        }
    }

    /// For a moment that a client has named. The primary's `now()` is soon applied, so a client can read its own writes here.
    pub(super) async fn await_applied(&self, moment: Timestamp, cancel: &Cancel) -> Result<(), Refusal> {
        let (shared, began) = (&self.node.shared, self.node.shared.host.now());
        while !shared.is_retired()
            && shared.applied.as_ref().is_some_and(|it| it.known() < moment)
            && let Some(applied) = self.applied_moment(cancel).await?
            && applied < moment
        {
            if shared.clock.is_beyond_us(moment) || shared.host.now() - began > bucket::LONGEST_WAIT {
                let [moment, applied] = [moment, applied].map(|it| Zone::UTC.spell_moment(it.micros()));
                let message = format!(
                    "the moment {moment} is in the future of this standby, which has applied up to {applied}"
                );
                return Err(Refusal::failed(SqlState::INVALID_PARAMETER, message));
            }
            shared.host.sleep(POLL_FOR_WINDOW).await;
        }
        Ok(())
    }

    /// For what has no meaning at the applied moment.
    pub(super) fn expect_primary(&self, what: &str) -> Result<(), SqlError> {
        if self.is_at_standby() {
            return Err(SqlError::unsupported(
                format_args!("{what} at a standby"),
                "Connect to the primary.",
            ));
        }
        Ok(())
    }
}
