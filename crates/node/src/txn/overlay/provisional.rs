//! The owner's side of [provisional answers](crate::gateway::interactive): which it may give, and their proof when that is asked for.

use front::Reads;
use host::Instant;
use protocol::Ticket;
use sql::{Engine, schema_fingerprint};

use super::{Confirmations, Overlays, rights};
use crate::{
    proof::Proof,
    rpc::{
        message::Reply,
        plan::{Part, Results, Token},
        refusal::Refusal,
    },
    shard::{
        pins::{Basis, Pin},
        run::{Effort, Ran},
        state::Shard,
    },
};

impl Overlays {
    /// An application takes a duplicate key to mean "already paid", and a worker starts on the job that its search has found. Later
    /// windows must come from the same version as the first, even at another owner.
    pub(super) fn needs_proof(ran: &Ran) -> bool {
        ran.results.error.is_some()
            || ran.effects().any(|answer| answer.has_searched() || answer.window.is_some())
    }

    /// Whether the pin's definitions and rights are sure to hold. A role must see no row by a grant that is then aborted, or
    /// by a row that a policy, or another role's view or function, goes by. Nor may it go on reading at an owner whose successor has revoked its rights.
    pub(super) async fn has_proven_rights(
        &self,
        shard: &Shard,
        part: &Part,
        pin: &mut Pin,
    ) -> Result<bool, Refusal> {
        let (is_bound, base) = (rights::may_be_bound(part), &pin.base);
        if is_bound {
            pin.confirmed_at = self.recent_confirmation(shard).await?;
        }
        let own = Ticket { gate: base.gate().clone(), depends_on: base.depends_on.clone() };
        if Proof::of_ticket(&own).is_some() {
            return Ok(true);
        }
        let settled = shard.settled().state;
        if settled.is_empty()
            || base.state.is_empty()
            || settled.identity() != base.state.identity()
            || schema_fingerprint(&settled) != schema_fingerprint(&base.state)
        {
            return Ok(false);
        } else if !is_bound {
            return Ok(true);
        }
        let read = async |image| {
            let mut effort = Effort::default();
            Ok::<_, Refusal>(
                self.runner.inspect(shard, image, &part.terms, &mut effort, Engine::permissions).await?.ok(),
            )
        };
        let both = read(&base.state).await?.zip(read(&settled).await?);
        let Some((shown, settled)) = both else { return Ok(false) };
        let borrows_rows = part.statements.iter().any(|statement| shown.lends_rows_to(statement));
        Ok(shown.has_rights_of(&settled) && !shown.has_row_security() && !borrows_rows)
    }

    /// The next is asked for in good time, so only the first step after a lull has to wait.
    async fn recent_confirmation(&self, shard: &Shard) -> Result<Instant, Refusal> {
        let (now, settled) = (self.host.now(), shard.settled());
        let (asked_at, gate) = {
            let Confirmations { latest, next } = &mut *self.confirmations.lock();
            *latest = next.take_if(|(_, gate)| gate.is_durable()).map(|(at, _)| at).or(*latest);
            next.take_if(|(at, _)| now - *at > rights::CONFIRM_EVERY);
            let age = latest.map_or(rights::CONFIRM_EVERY, |at| now - at);
            if let Some(latest) = *latest
                && age < rights::CONFIRM_EVERY / 2
            {
                return Ok(latest);
            }
            let next = next
                .get_or_insert_with(|| (now, self.prover.ticket(&settled, Reads::Confirmed).gate))
                .clone();
            match *latest {
                Some(latest) if age < rights::CONFIRM_EVERY => return Ok(latest),
                _ => next,
            }
        };
        self.prover.settle(Ticket { gate, depends_on: None }, false).await.map(|_| asked_at)
    }

    pub async fn prove(&self, shard: &Shard, token: Token) -> Result<Reply, Refusal> {
        let mut pin = self.pins.get(token, shard)?;
        let proof = match self.proof_of(&pin).await? {
            Some(proof) => proof,
            None => {
                let ticket = self.prover.ticket(&pin.base, Reads::Confirmed);
                if pin.locks.is_some() {
                    self.log.hurry();
                }
                self.prover.settle(ticket, false).await?
            }
        };
        pin.basis = Basis::Proof(proof);
        self.pins.note_proof(token, pin.base.version, proof);
        Ok(Reply::Anchored(proof.covers(Results::default()), vec![(token, pin.anchor())]))
    }

    pub async fn await_effect(&self, shard: &Shard, token: Token) -> Result<Reply, Refusal> {
        let base = self.pins.get(token, shard)?.base;
        self.health.within_deadline(self.joint_snapshots.await_effect(shard, base)).await??;
        Ok(Reply::Done)
    }
}
