//! The owner's side of an interactive transaction: a private overlay on one pinned version.
//!
//! It holds no lock, so an idle client blocks nobody. Nothing here appends. COMMIT takes the shard's lock, and
//! keeps the overlay if the tip is still what was pinned. Otherwise it runs the statements again and compares.

use std::sync::Arc;

use front::{Cancel, Reads, Terms};
use futures::FutureExt;
use host::Host;
use protocol::Cut;
use sql::{Drawn, Statement, schema_fingerprint};

use super::joint_snapshot::JointSnapshots;
use crate::{
    health::Health,
    proof::{Counts, Proof, Prover},
    rpc::{
        message::{Footing, Reply, Reveal},
        plan::{Claim, Goal, Part, Token},
        refusal::Refusal,
    },
    shard::{
        pins::{Basis, Pin, Pins},
        run::{Effort, Runner},
        state::Shard,
        turns::Turns,
    },
    shared::{Context, Shared},
};

/// Runs the steps of interactive transactions on their pins.
pub struct Overlays {
    shared: Arc<Shared>,
    host: Host,
    health: Arc<Health>,
    prover: Arc<Prover>,
    turns: Arc<Turns>,
    pins: Arc<Pins>,
    runner: Arc<Runner>,
    joint_snapshots: Arc<JointSnapshots>,
}

impl Overlays {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        turns: &Arc<Turns>,
        pins: &Arc<Pins>,
        runner: &Arc<Runner>,
        joint_snapshots: &Arc<JointSnapshots>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            health: health.clone(),
            prover: prover.clone(),
            turns: turns.clone(),
            pins: pins.clone(),
            runner: runner.clone(),
            joint_snapshots: joint_snapshots.clone(),
        })
    }

    pub fn frontier(&self, shard: &Shard) -> Result<Reply, Refusal> {
        Ok(Reply::Frontier(shard.serve(self.host.now(), |state| state.history.frontier())?))
    }

    /// The confirmation begins now, so that all the shards of a joint snapshot wait for theirs together.
    pub fn pin(
        &self,
        shard: &Shard,
        token: Token,
        cut: Cut,
        claim: Claim,
        reads: Reads,
    ) -> Result<Reply, Refusal> {
        let Some(base) = shard.serve(self.host.now(), |state| state.history.cut(cut))? else {
            return Ok(Reply::Cut(false));
        };
        let basis = Basis::Ticket(self.prover.ticket(&base, reads));
        self.pins.insert(token, self.pins.make(shard, base, basis, Some(claim)));
        Ok(Reply::Cut(true))
    }

    pub async fn step(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        token: Token,
        footing: Footing,
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let mut has_turn = false;
        // A role that cannot write here would only keep the turn from those who can.
        let may_contest = footing == Footing::Tip && reveal.when_settled && !part.terms.may_only_read;
        if let Some(transaction) = part.interactive.filter(|&it| may_contest && !shard.precedence.is_with(it))
        {
            let turn = self.turns.await_turn(&shard.id, &part.statements, transaction);
            has_turn = self.health.unless_canceled(cancel, turn.map(Ok)).await?;
        }
        let mut pin = match footing {
            Footing::Tip => {
                // A count must hold on the tip when it commits, and a turn is for seeing the last holder's write.
                let needs_tip = has_turn || part.statements.iter().all(Statement::may_write);
                let base = if needs_tip {
                    shard.tip(self.host.now())?
                } else {
                    self.joint_snapshots.version_in_effect(shard).await?
                };
                self.pins.make(shard, base, Basis::Nothing, part.claim)
            }
            Footing::Pinned | Footing::Overlay => self.pins.get(token, shard)?,
        };
        let from = if footing == Footing::Overlay { part.course.from } else { 0 };
        let Some(mut image) = pin.overlay.after(from, &pin.base.state).cloned() else {
            return Ok(Reply::Forgotten);
        };
        if footing == Footing::Overlay && from != part.course.steps {
            let restored =
                Box::pin(self.runner.keep_drawn(shard, &image, &pin.overlay.drawn, usize::MAX)).await?;
            image = restored.map_or(image, |change| change.image);
        }
        let image = &image;
        let mut effort = Effort::default();
        pin.reader.tenant.get_or_init(|| part.tenant().clone());
        let before = image.fetched_so_far();
        let run = self.runner.run_unlocked(shard, image, part, Goal::Pin, &mut effort);
        let mut ran = self.health.unless_canceled(cancel, pin.reader.unless_evicted(run)).await?;
        if let Some(answer) = ran.results.answers.last_mut().filter(|it| it.command == sql::Command::Explain)
        {
            let after = image.fetched_so_far();
            answer.fetched = Some(Box::new((after.0 - before.0, after.1 - before.1)));
        }
        if let Some(after) = &ran.image {
            pin.overlay.advance(part, [&pin.base.state, image, after], self.shared.engine.pool())?;
        }
        pin.overlay.drawn = Drawn::latest(pin.overlay.drawn.iter().chain(&ran.drawn)).collect();

        let proof = self.health.unless_canceled(cancel, self.proof_of(&pin)).await?;
        let reply = match (proof, Counts::of(ran.results)) {
            (None, Ok(counts)) if reveal.early_counts => Reply::Early(counts),
            (None, _) if !reveal.when_settled => return Ok(Reply::Withheld),
            (proof, results) => {
                let proof = match proof {
                    Some(proof) => proof,
                    None => {
                        let ticket = self.prover.ticket(&pin.base, part.terms.reads);
                        self.health.unless_canceled(cancel, self.prover.settle(ticket, false)).await?
                    }
                };
                pin.basis = Basis::Proof(proof);
                Reply::Results(proof.covers(results.map_or_else(|results| *results, Counts::into_inner)))
            }
        };
        pin.used_at = self.host.now();
        match footing {
            Footing::Tip => self.pins.insert(token, pin),
            Footing::Pinned | Footing::Overlay => self.pins.update(token, pin),
        }
        Ok(reply)
    }

    async fn proof_of(&self, pin: &Pin) -> Result<Option<Proof>, Refusal> {
        match &pin.basis {
            Basis::Nothing => Ok(None),
            Basis::Ticket(ticket) => self.prover.settle(ticket.clone(), false).await.map(Some),
            Basis::Proof(proof) => Ok(Some(*proof)),
        }
    }

    /// Inside an interactive transaction, types that the settled schema gives are told `early`. Anything
    /// else waits like any other answer.
    pub async fn describe(
        &self,
        shard: &Shard,
        statement: &Arc<Statement>,
        terms: &Terms,
        pin: Option<Token>,
        early: bool,
    ) -> Result<Reply, Refusal> {
        let tip = shard.tip(self.host.now())?;
        let pin = pin.map(|token| self.pins.get(token, shard)).transpose()?;
        let own_schema =
            pin.filter(|pin| schema_fingerprint(&pin.overlay.latest) != schema_fingerprint(&pin.base.state));
        let image = own_schema.as_ref().map_or(&tip.state, |pin| &pin.overlay.latest);

        let described = self.runner.describe(shard, image, statement, terms, &mut Effort::default()).await?;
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
            None => {
                let version = own_schema.map_or(tip, |pin| pin.base);
                self.prover.settle(self.prover.ticket(&version, terms.reads), false).await?
            }
        };
        Ok(Reply::Described(proof.covers(described)))
    }
}
