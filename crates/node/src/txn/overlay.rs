//! The owner's side of an interactive transaction: a private overlay on one pinned version.
//!
//! It holds no lock but those on rows and tables. Nothing here appends. COMMIT takes the shard's lock, and
//! keeps the overlay if the tip is still what was pinned. Otherwise it runs the statements again and compares.

mod arrival;
mod locks;
mod provisional;
mod rights;
mod windows;

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use front::{Cancel, Reads, Terms};
use host::{Host, Instant};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Cut, Gate, Log};
use sql::{Drawn, Statement, locks::Wanted, schema_fingerprint};

use self::{arrival::Arrival, locks::Taken};
use super::joint_snapshot::JointSnapshots;
use crate::{
    health::Health,
    proof::{Counts, Proof, Prover},
    rpc::{
        message::{Early, Reply, Reveal, StartPoint},
        plan::{Claim, Goal, Part, Token},
        refusal::{Cause, Refusal},
    },
    shard::{
        copies::Copies,
        pins::{Basis, Pin, Pins},
        run::{Effort, Ran, Runner, Short},
        state::{Shard, State},
    },
    shared::{Context, Shared},
};

/// A step runs again only if another transaction has got in between its run and its locks.
const MOST_RUNS: usize = 256;

/// When this incarnation last knew that it had not been replaced. One serves all its provisional steps.
#[derive(Default)]
struct Confirmations {
    latest: Option<Instant>,
    /// With when it was asked for.
    next: Option<(Instant, Gate)>,
}

/// Runs the steps of interactive transactions on their pins.
pub struct Overlays {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    pins: Arc<Pins>,
    runner: Arc<Runner>,
    joint_snapshots: Arc<JointSnapshots>,
    copies: Arc<Copies>,
    confirmations: Mutex<Confirmations>,
}

impl Overlays {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        pins: &Arc<Pins>,
        runner: &Arc<Runner>,
        joint_snapshots: &Arc<JointSnapshots>,
        copies: &Arc<Copies>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            pins: pins.clone(),
            runner: runner.clone(),
            joint_snapshots: joint_snapshots.clone(),
            copies: copies.clone(),
            confirmations: Mutex::default(),
        })
    }

    pub async fn frontier(&self, shard: &Shard) -> Result<Reply, Refusal> {
        // Otherwise the pin that follows would be refused.
        let ordered = {
            let history = &shard.state.lock().history;
            history.within_after(self.shared.clock.ordered(), history.settled().version)
        };
        if let Some(version) = ordered {
            self.health.within_deadline(self.joint_snapshots.await_effect(shard, version)).await??;
        }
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
        // Another of its shards may show a write that came after this moment, so this one must lack none within it.
        let ordered = self.shared.clock.ordered();
        let awaits_prepare = shard.stamps.awaits_within(ordered);
        let base = shard.serve(self.host.now(), |State { history, .. }| {
            let base = history.cut(cut)?;
            let is_behind = awaits_prepare || history.within_after(ordered, base.version).is_some();
            (!is_behind).then_some(base)
        })?;
        let Some(base) = base else { return Ok(Reply::Cut(false)) };
        let basis = Basis::Ticket(self.prover.ticket(&base, reads));
        self.pins.insert(token, self.pins.make(shard, base, basis, Some(claim)));
        Ok(Reply::Cut(true))
    }

    pub async fn step(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        token: Token,
        start_point: StartPoint,
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        if self.copies.lacks_any(part) {
            Box::pin(self.health.unless_canceled(cancel, self.copies.fetch_for(part))).await?;
        }
        let waits = || shard.row_locks.get().map_or(0, |locks| locks.waits());
        let before = waits();
        let reply = self.run_step(shard, part, token, start_point, reveal, cancel).await;
        reply.map_err(|refusal| if waits() == before { refusal } else { refusal.after_a_wait() })
    }

    async fn run_step(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        token: Token,
        start_point: StartPoint,
        reveal: Reveal,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let is_provisional = reveal.early == Early::Anything;
        // A count must hold on the tip when it commits, and so must a provisional answer.
        let needs_tip = is_provisional
            || start_point == StartPoint::Newest
            || part.statements.iter().all(Statement::may_write);
        let (is_new, mut locks) =
            (matches!(start_point, StartPoint::Tip | StartPoint::Newest), shard.row_locks_of(part));
        let mut arrival = Arrival { newest: shard.state.lock().history.newest(), durable: None };
        if is_new && !needs_tip && reveal.when_settled {
            let durable = shard.readable(self.host.now(), self.shared.clock.ordered())?;
            arrival.durable = Some((durable.version, self.prover.ticket(&durable, part.terms.reads).gate));
        }
        let (mut runs, mut newer, mut has_moved) = (0..MOST_RUNS, None, false);
        let mut refused = Vec::new();
        let (mut pin, image, mut ran) = loop {
            runs.next().ok_or(Cause::Conflict)?;
            let on = |version| self.pins.make(shard, version, Basis::Nothing, part.claim);
            let is_interrupted = locks.as_ref().is_some_and(|it| it.is_interrupted.load(SeqCst));
            let checks_all = start_point == StartPoint::Overlay || is_interrupted && newer.is_none();
            let mut pin = match newer.take() {
                Some(version) => on(version),
                None if !is_new => self.pins.get(token, shard)?,
                None if needs_tip || has_moved => on(shard.tip(self.host.now())?),
                None => on(self.joint_snapshots.version_in_effect(shard).await?),
            };
            if is_provisional {
                let has_rights = Box::pin(self.has_proven_rights(shard, part, &mut pin));
                if part.reads_copies() || !self.health.unless_canceled(cancel, has_rights).await? {
                    return Ok(Reply::Withheld);
                }
            } else if !is_new && rights::may_be_bound(part) {
                self.health.unless_canceled(cancel, pin!(self.confirm_if_due(&mut pin))).await?;
            }
            pin.locks = locks.take();
            if pin.watch.is_none() && part.keeps_locks(Goal::Pin) {
                pin.watch =
                    Some(shard.row_locks.get_or_init(Arc::default).past_holders.watch(pin.base.version));
            }
            let Some((image, mut ran)) = self
                .health
                .unless_canceled(cancel, pin!(self.run(shard, part, &pin, start_point, &refused)))
                .await?
            else {
                return Ok(Reply::Forgotten);
            };
            // A step that is to run on a joint snapshot waits only once that has turned out to be necessary.
            let is_told_here =
                reveal.when_settled || ran.results.answers.iter().all(sql::Answer::is_nonzero_count);
            let may_wait =
                start_point == StartPoint::Newest || start_point != StartPoint::Pinned && is_told_here;
            let taken = self
                .health
                .unless_canceled(
                    cancel,
                    pin!(self.take_locks(shard, part, &mut pin, &ran, may_wait, checks_all)),
                )
                .await?;
            match taken {
                Taken::All => break (pin, image, ran),
                Taken::AfterDrawing => {
                    ran.short = Some(Short::of_no_values().into());
                    break (pin, image, ran);
                }
                Taken::Refused(index @ 1.., error) if reveal.when_settled => {
                    ran.fail_at(index, error);
                    break (pin, image, ran);
                }
                Taken::Refused(_, error) => return Err(error.into()),
                _ if cancel.initialized() => return Err(Refusal::Canceled),
                Taken::Busy(wanted) => refused.push(wanted),
                Taken::Missed if may_wait => {}
                Taken::Outdated(version) if is_new => (newer, has_moved) = (Some(version), true),
                Taken::Missed | Taken::Outdated(_) => {
                    if !is_new {
                        self.pins.update(token, pin);
                    }
                    return Err(Refusal::Outdated);
                }
            }
            locks = pin.locks;
        };
        let _in_use = self.copies.check(part, pin.base.deferred().is_some())?;
        if is_provisional && ran.short.is_none() && Self::needs_proof(&ran) {
            pin.locks.iter().for_each(|holder| holder.is_interrupted.store(true, SeqCst));
            return Ok(Reply::Withheld);
        }
        // Any other may yet be withheld, and its joint snapshot must then be checked.
        let is_told = reveal.when_settled || start_point == StartPoint::Newest;
        if ran.short.is_some() || is_told && !part.statements.is_empty() {
            pin.locks.iter().for_each(|holder| holder.is_interrupted.store(ran.short.is_some(), SeqCst));
        }
        if let Some(short) = ran.short {
            if let (Some(holder), Some(claim)) = (pin.locks, part.claim) {
                self.pins.lock_transfers.keep(shard, claim, holder);
            }
            // A `setval` is never undone, so its argument must come from a version that is confirmed.
            if short.shortage.sets() && start_point == StartPoint::Newest {
                let ticket = self.prover.ticket(&pin.base, Reads::Confirmed);
                Box::pin(self.health.unless_canceled(cancel, self.prover.settle(ticket, false))).await?;
            }
            return Err((*short).into());
        }
        // A step that only takes the locks for a joint snapshot needs them all until then.
        if let Some(holder) =
            pin.locks.as_ref().filter(|_| reveal.when_settled || start_point != StartPoint::Newest)
        {
            locks::release_undone(holder, part.course.steps, &ran);
        }
        locks::abridge(&mut ran);
        if let Some(holder) =
            pin.locks.as_ref().filter(|_| reveal.when_settled || start_point != StartPoint::Newest)
        {
            holder.report_waits(part);
        }
        part.spending.report(&mut ran.results.answers);
        let has_locked =
            part.course.stops_writers || ran.results.answers.iter().any(|answer| !answer.locks.is_empty());
        if let Some(after) = &ran.image {
            pin.overlay.advance(part, [&pin.base.state, &image, after], self.shared.engine.pool())?;
        }
        pin.overlay.drawn = Drawn::latest(pin.overlay.drawn.iter().chain(&ran.drawn)).collect();

        if has_locked && matches!(&pin.basis, Basis::Ticket(ticket) if !ticket.gate.is_durable()) {
            self.log.hurry();
        }
        let proof = self.health.unless_canceled(cancel, pin!(self.proof_of(&pin))).await?;
        let reply = match (proof, Counts::of(ran.results)) {
            (None, results) if is_provisional => {
                // Those who build on each other's writes are held up only by their own commits, so those should not wait for company.
                if !pin.base.gate().is_durable() {
                    self.log.hurry();
                }
                Reply::Provisional(results.map_or_else(|results| *results, Counts::into_inner), pin.anchor())
            }
            (None, Ok(counts)) if reveal.early == Early::Counts => Reply::Early(counts, pin.anchor()),
            // The pin is wanted for its locks, and the joint snapshot that follows must hold its version.
            (None, _) if !reveal.when_settled && start_point == StartPoint::Newest => {
                let in_effect =
                    self.health.within_deadline(self.joint_snapshots.await_effect(shard, pin.base.clone()));
                Box::pin(self.health.unless_canceled(cancel, async { Ok(in_effect.await??) })).await?;
                Reply::Withheld
            }
            (None, _) if !reveal.when_settled => return Ok(Reply::Withheld),
            (proof, results) => {
                let proof = match proof {
                    Some(proof) => proof,
                    None => {
                        if has_locked {
                            self.log.hurry();
                        }
                        let ticket =
                            arrival.hasten(&pin.base, self.prover.ticket(&pin.base, part.terms.reads));
                        self.health.unless_canceled(cancel, self.prover.settle(ticket, false)).await?
                    }
                };
                pin.basis = Basis::Proof(proof);
                let results = results.map_or_else(|results| *results, Counts::into_inner);
                Reply::Anchored(proof.covers(results), vec![(token, pin.anchor())])
            }
        };
        pin.used_at = self.host.now();
        match is_new {
            true => self.pins.insert(token, pin),
            false => self.pins.update(token, pin),
        }
        Ok(reply)
    }

    /// Also returns the image that it ran on. `None` if the pin has not kept that.
    async fn run(
        &self,
        shard: &Shard,
        part: &Arc<Part>,
        pin: &Pin,
        start_point: StartPoint,
        refused: &[Wanted],
    ) -> Result<Option<(Image, Ran)>, Refusal> {
        let from = if start_point == StartPoint::Overlay { part.course.from } else { 0 };
        let Some(mut image) = pin.overlay.after(from, &pin.base.state).cloned() else {
            return Ok(None);
        };
        if start_point == StartPoint::Overlay && from != part.course.steps {
            let restored =
                Box::pin(self.runner.keep_drawn(shard, &image, &pin.overlay.drawn, usize::MAX)).await?;
            image = restored.map_or(image, |change| change.image);
        }
        let mut effort = windows::effort_on(pin, part);
        (effort.refused, effort.locks_first) = (refused.to_vec(), true);
        if matches!(start_point, StartPoint::Overlay | StartPoint::Pinned) && rights::may_be_bound(part) {
            effort.rights_change = Box::pin(self.rights_change(shard, part, pin)).await?;
        }
        pin.reader.tenant.get_or_init(|| part.tenant().clone());
        let before = image.fetched_so_far();
        let ran = pin
            .reader
            .unless_evicted(pin!(self.runner.run_unlocked(shard, &image, part, Goal::Pin, &mut effort)))
            .await;
        let precedes_locks =
            || pin.locks.as_ref().is_some_and(|it| pin.base.version < *it.holds_since.lock());
        let mut ran = match ran {
            Err(Refusal::Retry(Cause::Conflict, _))
                if matches!(pin.basis, Basis::Ticket(_)) && precedes_locks() =>
            {
                return Err(Box::pin(self.outdate(shard)).await?);
            }
            // A whole read must see what the holder wrote.
            Ok(_)
                if effort.passing.as_ref().is_some_and(|it| it.failure().is_none())
                    && part.interactive.is_none()
                    && shard.state.lock().history.newest() != pin.base.version =>
            {
                return Err(Refusal::Outdated);
            }
            ran => ran?,
        };
        if let Some(answer) = ran.results.answers.last_mut().filter(|it| it.command == sql::Command::Explain)
        {
            let after = image.fetched_so_far();
            let spent = answer.spent.get_or_insert_default();
            (spent.pages, spent.on_pages) = (after.0 - before.0, after.1 - before.1);
        }
        Ok(Some((image, ran)))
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
