//! The owner's side of an interactive transaction: a private overlay on one pinned version.
//!
//! It holds no lock, so an idle client blocks nobody. Nothing here is ever committed: COMMIT runs
//! the statements again on the tip, and compares the answers.

use std::{sync::Arc, time::Duration};

use front::{Cancel, Terms};
use futures::FutureExt;
use host::{Instant, Map};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, Outcome, Tip};
use sql::{Engine, RunOptions, Statement, Stop, schema_fingerprint};

use super::{
    Shard,
    readers::Readers,
    run::{Effort, inline},
    written::Written,
};
use crate::{
    life::Life,
    message::{Cause, Footing, Goal, Part, Refusal, Reply, Reveal, Token},
    proof::{Counts, Proof},
};

/// A pin keeps old pages in memory and in the bucket, so a forgotten one must end.
const PIN_TERM: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Pin {
    pub epoch: Epoch,
    pub base: Tip<Image>,
    pub overlay: Image,
    pub written: Written,
    pub basis: Basis,
    pub used_at: Instant,
    pub readers: Arc<Readers>,
    pub gateway: Option<IncarnationId>,
}

/// What shows that a pinned version is settled and confirmed.
#[derive(Clone)]
pub enum Basis {
    Nothing,
    Proof(Proof),
    /// It is part of this joint snapshot.
    Decision(Outcome),
}

#[derive(Default)]
pub struct Pins(Mutex<Map<Token, Pin>>);

impl Pins {
    pub fn insert(&self, token: Token, pin: Pin) {
        let _replaced = self.0.lock().insert(token, pin);
    }

    pub fn remove(&self, token: Token) {
        let _removed = self.0.lock().remove(&token);
    }

    /// If the shard has left us and come back, those who held it since have not spared the pin's pages.
    fn get(&self, token: Token, shard: &Shard) -> Result<Pin, Cause> {
        self.0.lock().get(&token).filter(|pin| pin.epoch == shard.epoch).cloned().ok_or(Cause::PinLost)
    }
}

impl Life {
    /// Ends the pins that are forgotten, or evicted, or whose clients' nodes are gone.
    pub(super) fn lapse_pins(&self) {
        let (now, roster) = (self.host.now(), self.members.roster());
        let has_lapsed = |pin: &Pin| {
            now - pin.used_at >= PIN_TERM
                || pin.readers.evicted.initialized()
                || pin.gateway.is_some_and(|node| roster.gone.contains(&node))
        };
        let _lapsed: Vec<_> = self.owner.pins.0.lock().extract_if(|_, pin| has_lapsed(pin)).collect();
    }

    pub(super) async fn step(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        token: Token,
        footing: Footing,
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        if let Some(transaction) = part.interactive.filter(|_| footing == Footing::Tip && reveal.when_settled)
        {
            let turn = self.await_turn(&shard.id, &part.statements, transaction);
            self.unless_canceled(cancel, turn.map(Ok)).await?;
        }
        let now = self.host.now();
        let mut pin = match footing {
            Footing::Tip => shard.tip(now).map(|base| Pin {
                epoch: shard.epoch,
                overlay: base.state.clone(),
                readers: shard.join_readers(&base.state),
                base,
                gateway: part.gateway,
                written: Written::default(),
                basis: Basis::Nothing,
                used_at: now,
            })?,
            Footing::Pinned | Footing::Overlay => self.owner.pins.get(token, shard)?,
        };
        let image = if footing == Footing::Overlay { &pin.overlay } else { &pin.base.state };
        let mut effort = Effort::default();
        let run = self.run_unlocked(shard, image, part, Goal::Pin, &mut effort);
        let ran = self.unless_canceled(cancel, run).await?;
        if let Some(after) = &ran.image {
            pin.written.add([&pin.base.state, image, after], self.shared.engine.pool(), part.tenant())?;
        }

        let reply = match (self.proof_of(&pin).await?, Counts::of(ran.told)) {
            (None, Ok(counts)) if reveal.early_counts => Reply::Early(counts),
            (None, _) if !reveal.when_settled => return Ok(Reply::Withheld),
            (proof, told) => {
                let proof = match proof {
                    Some(proof) => proof,
                    None => self.settle(pin.base.read(&self.log), false).await?,
                };
                pin.basis = Basis::Proof(proof);
                Reply::Told(proof.covers(told.map_or_else(|told| *told, Counts::into_inner)))
            }
        };
        pin.used_at = now;
        pin.overlay = ran.image.unwrap_or(pin.overlay);
        self.owner.pins.insert(token, pin);
        Ok(reply)
    }

    async fn proof_of(&self, pin: &Pin) -> Result<Option<Proof>, Cause> {
        match &pin.basis {
            Basis::Nothing => Ok(None),
            Basis::Proof(proof) => Ok(Some(*proof)),
            // The coordinator has said that it committed, but its word to us may still be on the way.
            Basis::Decision(outcome) => {
                self.within_deadline(outcome.wait()).await?;
                Proof::of_commit(outcome).ok_or(Cause::PinLost).map(Some)
            }
        }
    }

    /// Inside an interactive transaction, types that the settled schema gives are told `early`. Anything
    /// else waits like any other answer.
    pub(super) async fn describe(
        &self,
        shard: &Shard,
        statement: &Arc<Statement>,
        terms: &Terms,
        pin: Option<Token>,
        early: bool,
    ) -> Result<Reply, Refusal> {
        let tip = shard.tip(self.host.now())?;
        let pin = pin.map(|token| self.owner.pins.get(token, shard)).transpose()?;
        let own_schema =
            pin.filter(|pin| schema_fingerprint(&pin.overlay) != schema_fingerprint(&pin.base.state));
        let image = own_schema.as_ref().map_or(&tip.state, |pin| &pin.overlay);

        let mut effort = Effort::default();
        let described = loop {
            let (tenant, limits) = (terms.tenant_or(&shard.id.0), terms.limits);
            let (described, statement) = (image.clone(), statement.clone());
            let describe = move |engine: &Engine, options: RunOptions| {
                engine.describe(&described, &statement, &RunOptions { limits, ..options })
            };
            let described = match effort.long {
                false => self.briefly(tenant, inline(shard, Goal::Pin), |options| {
                    describe(&self.shared.engine, options)
                }),
                true => self.at_length(shard, tenant, image, Goal::Pin, describe).await?,
            };
            match described {
                Ok(described) => break described,
                Err(Stop::OverBudget) if !effort.long => effort.long = true,
                Err(Stop::Miss(miss)) => self.fetch(shard, image, miss, &mut effort).await?,
                Err(Stop::Unreadable(error)) => return Err(self.blame(shard, error).await),
                Err(Stop::OverLimit(error)) => return Err(Refusal::Failed(error)),
                Err(Stop::OverBudget | Stop::Canceled | Stop::Short(..)) => return Err(Refusal::Canceled),
            }
        };
        let is_settled = || schema_fingerprint(image) == schema_fingerprint(&shard.settled().state);
        let proof = match (&own_schema, described.as_ref()) {
            (Some(pin), _) => self.proof_of(pin).await?,
            (None, Ok(description)) if early && is_settled() => {
                return Ok(Reply::Forecast(description.clone()));
            }
            (None, _) => None,
        };
        let proof = match proof {
            Some(proof) => proof,
            None => self.settle(own_schema.map_or(tip, |pin| pin.base).read(&self.log), false).await?,
        };
        Ok(Reply::Described(proof.covers(described)))
    }
}
