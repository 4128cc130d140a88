//! Hands each request and notice to the part of the incarnation that serves it.

mod batches;
mod merging;

use std::{pin::pin, sync::Arc, time::Duration};

use front::Cancel;
use futures::future::BoxFuture;
use host::{Instant, Pushed, Stage, Work};
use protocol::{ShardId, Timestamp};

use crate::{
    gateway::shipment,
    incarnation::Incarnation,
    rpc::{
        batch::{Batch, Bundle},
        call::{Caller, Handler, Origin, Recipient},
        deadline::Deadline,
        message::{Load, Notice, Reply, Request, Response, Task},
        place::{LOCK_PATIENCE, OUTLASTS_A_HANDOVER, Wait, Waiter},
        refusal::{Cause, Need, Refusal},
        shipping::Slice,
    },
    shard::state::{Shard, Tenure},
    txn::{participant::Order, past::Question, repin::Repinning},
};

/// See [`Request::Owner`] and [`Caller`].
struct Entering {
    creates: bool,
    resolve: bool,
    is_admitted: bool,
}

impl Handler for Incarnation {
    fn serve(self: Arc<Self>, request: Request, caller: Caller) {
        let this = self.clone();
        match &request {
            Request::Owner { shard, task: Task::Run(part, ..), .. } if part.may_write() => {
                self.join_lane(shard.clone(), request, caller, self.host.now());
            }
            // Its large future is made only when it runs, in memory that the read before it has just used.
            Request::Owner { task: Task::Run(..), .. } => {
                self.host.spawn_for(Work::Reads, async move {
                    Box::pin(this.run_if_wanted(request, caller, this.host.now())).await
                });
            }
            Request::Owner { task: Task::Coordinate(plan), .. } if !plan.only_reads() => {
                self.host.spawn_for(Work::Payments, async move { Box::pin(this.pay(request, caller)).await });
            }
            &Request::Prepare { hold, txn, stamp, goal, reached, has_slow_voter, ref voters } => {
                let order = Order { txn, voters: voters.clone(), stamp, goal, reached, has_slow_voter };
                self.participant.prepare(hold, order, caller);
            }
            _ => {
                let work = match request {
                    Request::Owner { task: Task::Step { .. }, .. } => Work::Steps,
                    Request::Owner {
                        task: Task::Coordinate(..) | Task::Lock(..) | Task::LockAnd(..),
                        ..
                    } => Work::Payments,
                    _ => Work::Node,
                };
                self.host.spawn_for(work, async move {
                    let response = this.handle(request, Some(caller.cancel.clone())).await;
                    caller.respond(response);
                });
            }
        }
    }

    fn serve_batch(self: Arc<Self>, batch: Batch, origin: Origin) {
        self.queue_batch(batch, origin);
    }

    fn deliver(self: Arc<Self>, recipients: Vec<Recipient>, bundle: Bundle) {
        self.queue_bundle(recipients, bundle);
    }

    fn handle(&self, request: Request, cancel: Option<Cancel>) -> BoxFuture<'_, Response> {
        let plain = |result| Response { result, heat: None };
        match request {
            Request::Owner { shard, task, patience, creates, resolve } => {
                let deadline = Deadline::with(patience, self.host.now());
                Box::pin(self.as_owner(shard, task, creates, resolve, deadline, cancel.unwrap_or_default()))
            }
            Request::Prepare { .. } => unreachable!("it is served elsewhere"),
            Request::Term { least } => Box::pin(async move { plain(self.sequencing.offer_term(least)) }),
            Request::Inquire(inquiry) => {
                Box::pin(async move { plain(Ok(Reply::Report(self.sequencing.report(inquiry)))) })
            }
            Request::Unlisted(txns) => {
                Box::pin(async move { plain(Ok(Reply::Unlisted(self.sequencing.sequencer.unlisted(txns)))) })
            }
            Request::Dismiss(term, voter) => {
                // Its seals may be void, and their maker may die before it has put that right.
                self.members.declare_gone(voter, "a peer says so");
                Box::pin(async move {
                    plain(Ok(Reply::Dismissed(self.sequencing.sequencer.dismiss(term, voter))))
                })
            }
            Request::Heard(term) => Box::pin(async move { plain(Ok(Reply::Heard(self.log.heard_of(term)))) }),
            Request::Time => {
                self.shared.clock.now();
                Box::pin(std::future::ready(plain(Ok(Reply::Done))))
            }
            Request::Order(step) => {
                Box::pin(async move { plain(self.timekeeper.orderer.answer(step).await) })
            }
            Request::Moment => Box::pin(async move {
                // The present of a standby may hold half of a payment.
                if let Err(cause) = self.shared.expect_primary() {
                    return plain(Err(cause.into()));
                }
                plain(self.timekeeper.fix_present().await.map(|(now, period)| Reply::Moment(now, period)))
            }),
            Request::Confirm => Box::pin(async move {
                let agree = |()| Ok(self.placement.agree_to_take()?);
                plain(self.prover.confirm().await.and_then(agree).map(|()| Reply::Done))
            }),
            Request::Expect(arriving) => Box::pin(async move {
                let is_ready = self.shards.head_starts.expect(*arriving).await;
                plain(is_ready.then_some(Reply::Done).ok_or(Cause::BucketSlow.into()))
            }),
            Request::ExpectNow(arriving) => Box::pin(async move {
                self.shards.head_starts.expect_now(*arriving).await;
                plain(Ok(Reply::Done))
            }),
            Request::MayGive(node) => {
                Box::pin(std::future::ready(plain(Ok(Reply::MayGive(self.placement.may_give_to(node))))))
            }
            Request::Catalog { group, survey, resolve } => Box::pin(async move {
                let listed = self.catalog.list(group, survey, resolve);
                plain(self.health.unless_canceled(&cancel.unwrap_or_default(), listed).await)
            }),
            Request::Holding(holder, groups) => {
                groups.into_iter().for_each(|group| self.router.set_holder(group, Some(holder)));
                Box::pin(std::future::ready(plain(Ok(Reply::Done))))
            }
            Request::Inherit(shard, epoch, lock_transfers) => {
                self.pins.lock_transfers.accept(&shard, epoch, lock_transfers);
                Box::pin(std::future::ready(plain(Ok(Reply::Done))))
            }
            Request::Ended(tokens) => {
                Box::pin(async move { plain(Ok(Reply::Ended(self.shared.claims.ended_among(tokens)))) })
            }
            Request::Sessions(front::Inquiry::HeldAtOwners(processes)) => Box::pin(async move {
                plain(Ok(Reply::Sessions(front::Report {
                    held: self.pins.list_locks(&processes),
                    ..Default::default()
                })))
            }),
            Request::Sessions(inquiry @ front::Inquiry::Work { .. }) => Box::pin(async move {
                plain(Ok(Reply::Work(self.shared.front.answer(&inquiry).work.unwrap_or_default())))
            }),
            Request::Sessions(inquiry) => {
                Box::pin(async move { plain(Ok(Reply::Sessions(self.shared.front.answer(&inquiry)))) })
            }
            Request::Listen(poll) => Box::pin(async move {
                let news = async { Ok(Reply::News(self.notifier.answer(*poll).await)) };
                plain(self.health.unless_canceled(&cancel.unwrap_or_default(), news).await)
            }),
            Request::Scan(scan, groups) => Box::pin(async move {
                let scanned = self.scanner.answer(scan, groups);
                plain(self.health.unless_canceled(&cancel.unwrap_or_default(), scanned).await)
            }),
            Request::ScanForAnswers(mut scan, groups) => {
                Arc::make_mut(&mut scan).gather.keeps_answers = true;
                self.handle(Request::Scan(scan, groups), cancel)
            }
            Request::Recall(shard) => {
                Box::pin(async move { plain(self.shared_copies.give_back(&shard).await) })
            }
            Request::Changes(asked) => Box::pin(async move {
                plain(
                    self.health
                        .unless_canceled(&cancel.unwrap_or_default(), self.feeder.of_groups(*asked))
                        .await,
                )
            }),
            Request::Ship(after, span) => Box::pin(async move {
                let gathered = shipment::gather(self, after, span, Slice::WHOLE);
                let gathered = self.health.unless_canceled(&cancel.unwrap_or_default(), gathered).await;
                plain(gathered.map(|it| Reply::Shipment(Box::new(it.into()))))
            }),
            Request::ShipSlice(after, span, slice) => Box::pin(async move {
                let gathered = shipment::gather(self, after, span, slice);
                let gathered = self.health.unless_canceled(&cancel.unwrap_or_default(), gathered).await;
                plain(gathered.map(|it| Reply::Slice(Box::new(it))))
            }),
            Request::Deltas(asked) => Box::pin(async move {
                let gathered = self.feeder.deltas_of_groups(*asked);
                plain(self.health.unless_canceled(&cancel.unwrap_or_default(), gathered).await)
            }),
            Request::Capture => Box::pin(async move {
                plain(self.timekeeper.consult(self.capture.heed_newest()).await.map(|()| Reply::Done))
            }),
            Request::RecoverLog(dead) => {
                Box::pin(async move { plain(self.recovery.recover_for_peer(dead).await) })
            }
            Request::Reopened => Box::pin(async move {
                self.restart.until_reopened().await;
                plain(Ok(Reply::Done))
            }),
            Request::Role => Box::pin(std::future::ready(plain(Ok(Reply::Role(self.mapper.role()))))),
            Request::Status { shards } => {
                Box::pin(async move { plain(Ok(Reply::Status(Box::new(self.status(shards))))) })
            }
        }
    }

    fn notice(&self, notice: Notice) {
        match notice {
            Notice::Renew(hold) => self.participant.holds.renew(hold, self.host.now()),
            Notice::Release(hold) => self.participant.holds.release(hold),
            Notice::Unlock { pin, transaction, shard, steps } => {
                self.pins.unlock(pin, steps.clone());
                self.pins.lock_transfers.unlock(transaction, &shard, steps);
            }
            Notice::Unpin(pin, ended) => {
                self.pins.remove(pin);
                ended.inspect(|&transaction| self.pins.lock_transfers.forget(transaction, None));
            }
            Notice::Decided(txn, decision, stored_below) => {
                self.decisions.hear(txn.term, stored_below);
                self.decisions.learn(txn, decision);
            }
            Notice::Propose(proposal) => self.sequencing.sequencer.propose(proposal),
            Notice::Sealed(sealed) => self.resolver.hear_sealed(sealed),
            Notice::HandedOver(group, holder) => self.router.set_holder(group, Some(holder)),
            Notice::Testimony(testimony) => self.court.hear(&testimony),
            Notice::Replaced(node, symptom) => self.court.note_replaced(node, symptom),
            Notice::Wanted(owner, shard) => self.heir.expect(owner, shard),
            Notice::StandBy(shard, head) => self.standbys.hear(shard, *head),
            Notice::Opened(term) => self.sequencing.hear_of_successor(term),
            Notice::Alive(node) => self.members.hear_stand_in(node),
            Notice::Workload(node, report) => self.mapper.hear(node, report),
            Notice::Leased(lease) => self.shards.groups.expect(*lease),
            Notice::Succeed(term) => self.sequencing.succeed(term),
            Notice::Succeeded(term) => self.sequencing.hear_of_planned(term),
            Notice::MapChanged => {
                let members = self.members.clone();
                self.host.duty(async move { members.refresh().await });
            }
            Notice::LookAtOtherRegions => *self.shared.asked_to_look_at.lock() = Some(self.host.now()),
            Notice::Unsteady => self.peers.hear_of_hiccups(),
            Notice::RetentionChanged => {
                let retention = self.shared.retention.clone();
                self.host.duty(async move { drop(retention.newest().await) });
            }
        }
    }

    fn load(&self) -> Load {
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u16::MAX);
        Load {
            strain: self.meter.strain(),
            takeover_wait: millis(self.bucket.takeover_wait()),
            decision_lag: millis(self.sequencing.sequencer.lag()),
            is_sequencer: self.sequencing.is_sequencer(),
        }
    }
}

impl Incarnation {
    pub async fn admit(&self, stage: Stage, task: &Task) -> Result<(), Cause> {
        let Some(terms) = task.begins() else { return Ok(()) };
        tokio::select! {
            biased;
            is_in = self.admission.admit(&self.host, stage, terms.tenant.as_ref()) => is_in.then_some(()).ok_or(Cause::Overloaded),
            () = self.host.stopped() => Err(Cause::Fenced),
        }
    }

    fn join_lane(self: &Arc<Self>, shard: ShardId, request: Request, caller: Caller, came: Instant) {
        match self.lanes.push(&shard, (request, caller, came)) {
            Pushed::Queued => {}
            Pushed::First => self.host.spawn_for(Work::Writes, self.clone().run_lane(shard)),
            Pushed::NoRoom((_, caller, _)) => caller.refuse(Cause::Overloaded.into()),
        }
    }

    async fn delay_lane(&self) {
        let delay = self.shared.config.tuning.lane_delay;
        if !delay.is_zero() {
            self.host.sleep(delay).await;
        }
    }

    async fn run_lane(self: Arc<Self>, shard: ShardId) {
        self.delay_lane().await;
        let begin = |next| -> BoxFuture<()> {
            let Some((request, caller, came)) = self.merge_from(&shard, next) else {
                return Box::pin(async {});
            };
            Box::pin(self.run_if_wanted(request, caller, came))
        };
        self.lanes.run(&self.host, &shard, begin).await;
    }

    /// For a whole transaction on one shard, which has been in a queue since it `came`.
    async fn run_if_wanted(&self, request: Request, caller: Caller, came: Instant) {
        let Request::Owner { shard, task, patience, creates, resolve } = &request else { return };
        let Task::Run(part, goal) = task else { return };
        let may_write = part.may_write();
        if may_write && caller.cancel.initialized() {
            return caller.refuse(Refusal::Canceled);
        } else if may_write && self.host.now() - came > LOCK_PATIENCE {
            return caller.refuse(Cause::LockBusy.into());
        }
        let deadline = Deadline::with(*patience, came);
        let entry = Entering { creates: *creates, resolve: *resolve, is_admitted: caller.is_admitted };
        let shard = match self.enter(shard, task, entry, deadline, &caller.cancel).await {
            Ok(shard) => shard.expect("only a plan goes on without its shard"),
            Err(refusal) => return caller.refuse(refusal),
        };
        match self.local.run_alone(&shard, part.clone(), *goal, deadline, &caller.cancel).await {
            Ok((results, awaited)) => self.parking.park(shard, part, results, awaited, caller),
            Err(refusal) => caller.respond(Response { result: Err(refusal), heat: Some(shard.heat()) }),
        }
    }

    /// Ends once the payment has been prepared, which is long before its caller hears.
    async fn pay(&self, request: Request, caller: Caller) {
        let Request::Owner { shard, task, patience, creates, resolve } = request else { return };
        let deadline = Deadline::with(patience, self.host.now());
        let entered = self
            .enter(&shard, &task, Entering { creates, resolve, is_admitted: false }, deadline, &caller.cancel)
            .await;
        let Task::Coordinate(plan) = task else { return };
        match entered {
            Ok(shard) => self.coordinator.begin(plan, deadline, shard, caller).await,
            Err(refusal) => caller.refuse(refusal),
        }
    }

    /// Opens the task's shard, and waits until the task is admitted.
    async fn enter(
        &self,
        shard: &ShardId,
        task: &Task,
        Entering { creates, resolve, is_admitted }: Entering,
        deadline: Deadline,
        cancel: &Cancel,
    ) -> Result<Option<Arc<Shard>>, Refusal> {
        // Its answer could lack what the new primary has acknowledged. A login needs the roles.
        if self.shared.is_retired() && task.runs_in_present() && *shard.0 != *front::ROLES_DATABASE {
            self.shared.expect_in_service()?;
        }
        // A position after its last window would pass over the new primary's first commits.
        if matches!(task, Task::Changes(_)) {
            self.shared.expect_in_service()?;
        }
        // It may hold half of a payment.
        if self.shared.is_standby() && task.runs_in_present() {
            return Err(Cause::Moving.into());
        }
        let (patience, mut is_open) = (task.patience_for_opening(deadline.left(self.host.now())), false);
        let entered = {
            let admitted = pin!(async {
                let mut opened = self.shards.open(shard, creates, resolve, patience).await;
                if let Ok(paused) = &opened
                    && paused.group.is_paused()
                {
                    Box::pin(self.outwait_handover(paused, task, deadline)).await?;
                    opened = self.shards.open(shard, creates, false, patience).await;
                }
                let shard = match (opened, task) {
                    // The shard is ours to open, and the plan will open it along with the others.
                    (Err(Refusal::Unready(_)), Task::Coordinate(..)) => None,
                    (Err(Refusal::Failed(_)), Task::OpenToDrop) => {
                        Box::pin(self.placement.leave_epoch_that_closed(shard)).await?;
                        Some(Box::pin(self.shards.open_to_drop(shard)).await?)
                    }
                    (opened, _) => Some(opened?),
                };
                is_open = true;
                if task.dated().is_some_and(|moment| self.shared.clock.is_beyond_us(moment)) {
                    let message = "the transaction was not committed: the clock of its node has leapt";
                    return Err(Refusal::failed(values::SqlState::RETRY, message));
                }
                if !is_admitted {
                    self.admit(Stage::Shards, task).await?;
                }
                let ordered = self.shared.clock.ordered();
                if let Some(shard) = &shard
                    && shard.stamps.awaits_within(ordered)
                    && task.reads_present()
                {
                    Box::pin(shard.await_ordered(&self.host, ordered)).await;
                }
                Ok(shard)
            });
            self.health.unless_canceled(cancel, admitted).await
        };
        match entered {
            // A takeover used up its time. "Timed out" would tell its client not to try again.
            Err(Refusal::Canceled) if !is_open => Err(Cause::Moving.into()),
            entered => entered,
        }
    }

    /// Keeps new work until its shard has moved or stayed. If it were refused, its client's node would keep asking, and
    /// a payment would take its other lock each time.
    async fn outwait_handover(&self, shard: &Shard, task: &Task, deadline: Deadline) -> Result<(), Refusal> {
        match task {
            Task::Run(part, _) if !part.may_write() && shard.state.lock().tenure != Tenure::Left => {
                return Ok(());
            }
            Task::Lock(bid, _) | Task::LockAnd(bid, ..) if !bid.wait.is_first() => {
                return Err(Need::OpenShard.into());
            }
            Task::Run(..) | Task::Coordinate(_) | Task::Lock(..) | Task::LockAnd(..) | Task::Rehearse(_) => {}
            _ => return Ok(()),
        }
        let patience = OUTLASTS_A_HANDOVER.saturating_sub(deadline.spent(self.host.now()));
        Ok(self.host.timeout(patience, shard.group.outwait_pause()).await.ok_or(Cause::Moving)?)
    }

    async fn as_owner(
        &self,
        shard: ShardId,
        task: Task,
        creates: bool,
        resolve: bool,
        deadline: Deadline,
        cancel: Cancel,
    ) -> Response {
        // Opening it would cost bucket requests, and whoever changes it will have done that.
        if matches!(task, Task::Revision) && !resolve && self.shards.is_home_of_unopened(&shard) {
            return Response { result: Ok(Reply::Revision(1 << 127 | u128::from(self.me.0))), heat: None };
        }
        let cancel = &cancel;
        let shard = match self
            .enter(&shard, &task, Entering { creates, resolve, is_admitted: false }, deadline, cancel)
            .await
        {
            Ok(shard) => shard,
            Err(refusal) => return Response { result: Err(refusal), heat: None },
        };
        if let Task::Coordinate(plan) = &task {
            let result = match plan.only_reads() {
                true => Box::pin(self.joint_snapshots.run(plan, cancel)).await,
                false => Box::pin(self.coordinator.coordinate(plan, deadline, cancel)).await,
            };
            return Response { result, heat: shard.map(|shard| shard.heat()) };
        }
        let shard = shard.expect("only a plan goes on without its shard");
        let may_commit = !task.is_repeatable() && !matches!(task, Task::Step { .. } | Task::LockAnd(..))
            || matches!(task, Task::Apply(_));
        // They are boxed to keep this future small.
        let result = match task {
            // Requests that a cut held up arrive long after their caller left, and nobody would release these locks.
            Task::Lock(..) | Task::LockAnd(..) if cancel.initialized() => Err(Refusal::Canceled),
            Task::Lock(bid, place) => {
                Box::pin(self.health.unless_canceled(cancel, self.participant.lock(&shard, bid, place, None)))
                    .await
            }
            Task::LockAnd(bid, place, shortcut) => {
                let lock = self.participant.lock(&shard, bid, place, Some(shortcut));
                Box::pin(self.health.unless_canceled(cancel, lock)).await
            }
            Task::Rehearse(bid) => {
                Box::pin(self.health.unless_canceled(cancel, self.participant.rehearse(&shard, bid))).await
            }
            Task::Insist(bid) => {
                Box::pin(self.health.unless_canceled(cancel, self.participant.insist(&shard, bid))).await
            }
            Task::Frontier => {
                Box::pin(self.health.unless_canceled(cancel, self.overlays.frontier(&shard))).await
            }
            Task::Pin { pin, cut, claim, reads } => self.overlays.pin(&shard, pin, cut, claim, reads),
            Task::Open | Task::OpenToDrop => Ok(Reply::Done),
            Task::Run(..) | Task::Coordinate(..) => unreachable!("it is served elsewhere"),
            Task::Step { part, pin, start_point, reveal } => {
                Box::pin(self.overlays.step(&shard, &part, pin, start_point, reveal, cancel)).await
            }
            Task::Window(part, pin) => {
                Box::pin(self.health.unless_canceled(cancel, self.overlays.window(&shard, &part, pin))).await
            }
            Task::Prove(pin) => {
                Box::pin(self.health.unless_canceled(cancel, self.overlays.prove(&shard, pin))).await
            }
            Task::AwaitEffect(pin) => {
                Box::pin(self.health.unless_canceled(cancel, self.overlays.await_effect(&shard, pin))).await
            }
            Task::Repin { part, pin, anchor, has_written } => {
                let repinning = Repinning { host: &self.host, pins: &self.pins, past: &self.past };
                let repin = repinning.repin(&shard, part, pin, anchor, has_written);
                Box::pin(self.health.unless_canceled(cancel, repin)).await
            }
            Task::Reserve(part, shortage) => {
                Box::pin(self.sequences.reserve(&shard, &part, &shortage, cancel)).await
            }
            Task::ReadPast(part, moment) => {
                Box::pin(
                    self.health
                        .unless_canceled(cancel, self.past.answer(&shard, moment, Question::Run(&part))),
                )
                .await
            }
            Task::Copy(part) => Box::pin(self.copies.copy(&shard, &part, cancel)).await,
            Task::Lend(part) => Box::pin(self.lending.lend(&shard, &part, cancel)).await,
            Task::Vouch(moment, pinned) => Box::pin(self.lending.vouch(&shard, moment, &pinned)).await,
            Task::BackUp { part, moment, known } => {
                Box::pin(self.lending.back_up(&shard, &part, moment, known)).await
            }
            Task::Changes(asked) => {
                Box::pin(self.health.unless_canceled(cancel, self.feeder.of_shard(&shard, asked))).await
            }
            Task::Existed(moment) => {
                Box::pin(self.health.unless_canceled(cancel, self.past.existed(&shard, moment))).await
            }
            Task::Describe { statement, terms, .. } if let Some(micros) = terms.as_of => {
                let (moment, question) =
                    (Timestamp::from_micros(micros), Question::Describe(&statement, &terms));
                Box::pin(self.health.unless_canceled(cancel, self.past.answer(&shard, moment, question)))
                    .await
            }
            Task::Describe { statement, terms, pin, early } => {
                Box::pin(
                    self.health.unless_canceled(
                        cancel,
                        self.overlays.describe(&shard, &statement, &terms, pin, early),
                    ),
                )
                .await
            }
            Task::Apply(run) => Box::pin(self.applier.apply(&shard, &run)).await,
            Task::Share(known) => {
                let lock = async {
                    Ok((shard.lock(&self.host, Wait::new(Waiter::Alone)).await?, shard.tip(self.host.now())?))
                };
                Box::pin(self.health.unless_canceled(cancel, self.sharer.give(&shard.sharing, lock, known)))
                    .await
            }
            Task::Revision => Ok(Reply::Revision(shard.revision())),
            Task::Exists => Box::pin(self.local.exists(&shard)).await,
            Task::Snapshot { fresh } => Box::pin(self.snapshotter.snapshot_on_request(&shard, fresh)).await,
            Task::SecureDrop => Box::pin(self.snapshotter.secure_drop(&shard)).await.map(|()| Reply::Done),
        };
        let result = match may_commit && result.is_ok() {
            true => self.parking.await_witness(&shard).await.and(result),
            false => result,
        };
        Response { result, heat: Some(shard.heat()) }
    }
}
