//! `bucketbound.answers = provisional`: inside a block, a statement whose client is waiting is answered before anything vouches
//! for that. The session keeps one rule. Unless its client has been told to run the transaction again, an ending succeeds only
//! if the backend has vouched for every answer.

use std::pin::pin;

use futures::FutureExt;
use values::{Result, SqlError};

use super::{Session, transaction::not_committed};
use crate::{Backend, Transaction, backend::run_it_again};

/// Whether it tells the client that nothing of its transaction stands. A ROLLBACK then has nothing to vouch for.
pub fn voids_answers(error: &SqlError) -> bool {
    error.state.as_str().starts_with("40")
}

pub fn unvouched() -> SqlError {
    run_it_again("its provisional answers could not be proven")
}

impl<B: Backend> Session<'_, B> {
    /// Debezium's reads end at a [watermark](super::watermark), and not with their block.
    pub(super) fn wants_provisional(&self) -> bool {
        self.settings.current.wants_provisional && !self.is_debezium()
    }

    pub(super) async fn vouch(&mut self) -> Result<()> {
        if !self.block.interactive.as_ref().is_some_and(Transaction::is_provisional) {
            return Ok(());
        }
        let time = self.block.sent_time.and(self.time_limit());
        let transaction = self.block.interactive.as_mut().expect("it has given answers");
        let vouched =
            self.watch.limit(time.limit(), &self.cancel, pin!(transaction.vouch(&self.cancel).boxed())).await;
        self.renew_cancel();
        vouched.map_err(not_committed)
    }

    /// Without a savepoint, an error ends the transaction and frees its locks before its client ends the block.
    pub(super) async fn vouch_before_abort(&mut self, error: &SqlError) {
        if self.block.savepoint.is_none() && !voids_answers(error) && self.vouch().await.is_err() {
            self.block.is_unvouched = true;
        }
    }
}
