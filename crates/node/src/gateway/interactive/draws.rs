//! Before a transaction draws from a sequence, it locks the rows that it has changed, so that ids follow those rows' changes.
//! The owner of the sequence's shard sees to its own rows. Each other shard needs a step.

use front::Cancel;
use sql::Statement;

use super::Interactive;
use crate::rpc::{message::Notice, refusal::Refusal};

impl Interactive {
    pub(super) fn has_changes_beside(&self, index: usize) -> bool {
        let mut others = self.touched.iter().enumerate().filter(|(at, _)| *at != index);
        pages::active_format() >= 14 && others.any(|(_, touched)| touched.steps.unlocked_write().is_some())
    }

    /// For a step that has stopped for values, and is then to run again.
    pub(super) async fn lock_changes_beside(
        &mut self,
        index: usize,
        has_drawn: bool,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        // Locks are taken in the client's order, so that step gives up its own until it runs again, unless its values rest on them.
        if !has_drawn && self.touched[..index].iter().any(|touched| touched.steps.unlocked_write().is_some())
        {
            let touched = &self.touched[index];
            let (pin, shard, step) = (touched.pin, touched.shard.clone(), touched.steps.all.len());
            self.tell_owner(
                touched,
                Notice::Unlock { pin, transaction: self.token, shard, steps: step..step + 1 },
            );
        }
        for other in (0..self.touched.len()).filter(|&other| other != index) {
            let touched = &self.touched[other];
            let Some(latest) = touched.steps.unlocked_write() else { continue };
            let (shard, lock) =
                (touched.shard.clone(), Statement::lock_changes(latest, self.client.token().0));
            let results =
                self.run_on(shard.clone(), vec![lock], true, cancel).await.map_err(|it| it.at(&shard))?;
            results.error.map_or(Ok(()), Err)?;
        }
        Ok(())
    }
}
