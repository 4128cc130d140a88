//! Moving a transaction to a newer snapshot, because what it has just locked has changed since its own.
//!
//! Its earlier statements run again there, and it goes on only if their answers stand. All the shards that it has seen
//! move together, since moving one alone could show it half a payment.

use std::sync::Arc;

use front::Cancel;
use sql::Statement;

use super::Interactive;
use crate::rpc::{
    message::{Early, Notice, Reply, Reveal, StartPoint, Task},
    plan::{Results, Token},
    refusal::{Cause, Refusal},
};

/// Each needs the statements to have found other rows than those that they have just locked.
const ATTEMPTS: usize = 16;

impl Interactive {
    pub(super) async fn answer_on_newer(
        &mut self,
        index: usize,
        statements: &[Statement],
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        self.prove_shown(cancel).await?;
        // No step stands for what it was told of which databases exist, so that could not be compared.
        if self.listing.is_some() {
            return Err(Cause::Conflict.into());
        } else if self.touched.iter().enumerate().all(|(at, touched)| at == index || !touched.revealed) {
            let reveal = Reveal { early: Early::Nothing, when_settled: true };
            return match self.step_from(StartPoint::Newest, index, statements, reveal, cancel).await? {
                Reply::Results(results) => {
                    self.touched[index].revealed = true;
                    Ok(results.into_inner())
                }
                reply => Err(Refusal::unexpected(reply)),
            };
        }
        let locks = self.client.token();
        let results = self.lock_and_move_jointly(index, statements, locks, cancel).await;
        self.tell_owner(&self.touched[index], Notice::Unpin(locks, None));
        results
    }

    /// The locks are first taken on a `pin` of their own, of which the client sees nothing.
    async fn lock_and_move_jointly(
        &mut self,
        index: usize,
        statements: &[Statement],
        pin: Token,
        cancel: &Cancel,
    ) -> Result<Results, Refusal> {
        let mut part = self.part(index, statements);
        self.touched[index].add_steps_to(&mut part, self.revisable());
        let (part, reveal) = (Arc::new(part), Reveal { early: Early::Nothing, when_settled: false });
        for _ in 0..ATTEMPTS {
            let lock = Task::Step { part: part.clone(), pin, start_point: StartPoint::Newest, reveal };
            self.client.ask_cancellably(&part, lock, cancel).await?;
            match self.snapshot_jointly(index, statements, cancel).await {
                Err(Refusal::Outdated) => {}
                results => return results,
            }
        }
        Err(Cause::Conflict.into())
    }
}
