//! A shard's side of a cross-shard transaction: lock and run, then prepare, release and [vote](super::voter).
//!
//! The lock is released as soon as the prepare is appended. Later transactions build on it at
//! once and settle only after it does. Holding the lock until the decision would allow a shard
//! about seven payments a second.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use host::{Host, Work};
use pages::Image;
use protocol::{
    Clock, Decision, Decisions, IncarnationId, Log, Outcome, Position, Remainder, Ticket, Timestamp, Tip,
    TxnId,
};
use tokio::sync::oneshot;

use super::{
    holds::{Hold, Holds},
    voter::{Prepared, Voter},
};
use crate::{
    health::Health,
    rpc::{
        call::Caller,
        message::{Bid, Notice, Offer, Reply, Response, Shortcut},
        peers::Peers,
        place::{Place, Rank},
        plan::{Goal, Results, Token},
        refusal::{Cause, Need, Refusal},
    },
    shard::{
        backpressure::{Admitted, Backpressure},
        company::{self, Member},
        copies::Copies,
        lock::Guard,
        locker::{Executed, Job, Locker},
        pins::{Basis, Pins},
        run::{Change, Effort, Runner},
        state::Shard,
        write::Writer,
    },
    shared::Context,
};

/// What a coordinator says in [`Request::Prepare`](crate::rpc::message::Request::Prepare).
pub struct Order {
    pub txn: TxnId,
    pub voters: Arc<[IncarnationId]>,
    pub stamp: Timestamp,
    pub goal: Goal,
    pub reached: usize,
    pub has_slow_voter: bool,
}

/// Locks our shards for coordinators, and prepares and votes for them.
pub struct Participant {
    host: Host,
    me: IncarnationId,
    clock: Arc<Clock>,
    log: Arc<Log>,
    decisions: Arc<Decisions>,
    peers: Arc<Peers>,
    pins: Arc<Pins>,
    runner: Arc<Runner>,
    locker: Arc<Locker>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
    copies: Arc<Copies>,
    voter: Arc<Voter>,
    pub holds: Holds,
}

impl Participant {
    #[allow(clippy::too_many_arguments)]
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        pins: &Arc<Pins>,
        runner: &Arc<Runner>,
        locker: &Arc<Locker>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
        copies: &Arc<Copies>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            decisions: cx.decisions.clone(),
            peers: peers.clone(),
            pins: pins.clone(),
            runner: runner.clone(),
            locker: locker.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
            copies: copies.clone(),
            voter: Voter::new(cx, health),
            holds: Holds::default(),
        })
    }

    /// Does the part's slow work with no lock, and keeps the result for [`Self::lock`].
    pub async fn rehearse(&self, shard: &Shard, bid: Bid) -> Result<Reply, Refusal> {
        self.rehearse_as(shard, Job::to_prepare(&bid.part, bid.goal), bid).await
    }

    /// The same, but the part keeps its rows until then.
    pub async fn insist(&self, shard: &Shard, bid: Bid) -> Result<Reply, Refusal> {
        let mut job = Job::to_prepare(&bid.part, bid.goal);
        job.insist(&self.host, shard, self.holds.take_rehearsal(bid.hold));
        self.rehearse_as(shard, job, bid).await
    }

    async fn rehearse_as(&self, shard: &Shard, mut job: Job, bid: Bid) -> Result<Reply, Refusal> {
        bid.term.inspect(|&term| self.log.name_ahead(term));
        self.copies.fetch_for(&bid.part).await?;
        // Slow work under the lock is about to move the tip, and our coordinator could not wait for it later.
        let began = self.host.now();
        if shard.is_held_slowly() {
            drop(shard.lock(&self.host, bid.wait).await?);
        }
        // If it aborted, it would take a [wave](super::waves) into the next term.
        let nearest = shard.state.lock().history.tip().depends_on;
        if let Some(earlier) = nearest.filter(|it| Some(it.txn().term) < bid.term) {
            self.host.timeout(bid.wait.patience, earlier.wait()).await.ok_or(Cause::LockBusy)?;
        }
        let _admitted = self.admit(&bid).await?;
        let took = self.locker.rehearse(shard, &mut job, bid.wait.after(self.host.now() - began)).await?;
        self.holds.keep_rehearsal(bid.hold, bid.coordinator, job, self.host.now());
        Ok(Reply::Rehearsed(took))
    }

    /// Runs the part under the shard's lock, and keeps the lock until the coordinator prepares or releases it.
    /// It appends nothing unless it replies that it has, and waits for nothing after that.
    pub async fn lock(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        bid: Bid,
        place: Place,
        shortcut: Option<Shortcut>,
    ) -> Result<Reply, Refusal> {
        let mut job =
            self.holds.take_rehearsal(bid.hold).unwrap_or_else(|| Job::to_prepare(&bid.part, bid.goal));
        job.has_rehearsed |= place.leads;
        bid.term.filter(|_| place.leads).inspect(|&term| self.log.name_ahead(term));
        // A transaction is let in once, and never while it holds a lock.
        let _admitted = match bid.wait.is_first() && !job.has_rehearsed {
            true => self.admit(&bid).await?,
            false => Admitted::default(),
        };
        if self.would_spread_trouble(shard) {
            return Err(Cause::BucketSlow.into());
        } else if self.peers.is_rejoining(bid.coordinator) {
            return Err(Cause::Unreachable.into());
        }
        // Its writer may be waiting for a lock that our coordinator has.
        if self.copies.lacks_any(&bid.part) {
            return Err(Need::Copy.into());
        }
        let asked_at = self.host.now();
        job.may_share =
            !place.leads && shortcut.as_ref().is_some_and(|it| self.may_share(shard, &job, &bid, it));
        let (mut lock, mut executed) = match place.leads {
            false => self.run_briefly(shard, &mut job, &bid, shortcut.as_ref()).await?,
            true if bid.wait.is_first() => Box::pin(self.locker.run(shard, &mut job, bid.wait)).await?,
            // The locks of the earlier leaders are waiting. Our grace is how long the briefest of those rehearsed.
            true => {
                let run = Box::pin(self.locker.run(shard, &mut job, bid.wait));
                self.host.timeout(bid.wait.grace.saturating_mul(4), run).await.ok_or(Need::Lock)??
            }
        };
        if let Some(change) = &executed.change {
            shard.state.lock().check_damage(&change.image, &change.delta)?;
            crate::shard::capture::leave_positions_for_rows(&self.clock, &change.image);
        }
        let in_use = self.copies.check(&bid.part, false)?;
        lock.set_rank(place.rank);
        let seat = shard.stamps.seat(&self.clock);
        // A coordinator that has gone quiet may have left a queue of requests, and each would hold the lock until
        // it lapsed.
        if self.holds.has_lapsed_since(bid.coordinator, asked_at) {
            return Err(Cause::LockBusy.into());
        }
        // The order was planned when this shard seemed quieter. A queue of such requests would each hold the lock
        // out of order for a round trip, so the coordinator must plan again.
        if !place.leads && place.rank < Rank::of(shard.heat()) && shard.is_wanted() {
            return Err(Cause::LockBusy.into());
        }
        let results = mem::take(&mut executed.ran.results);
        shard.caution.note(results.error.as_ref(), asked_at);
        let term = executed.tip.depends_on.as_ref().map(|nearest| nearest.txn().term);
        let mut remainder = None;
        if let Some(image) = executed.ran.image.as_ref().filter(|it| job.may_share && company::is_fit(it))
            && matches!(shortcut, Some(Shortcut::Share))
        {
            remainder = Some(seat.take_remainder(Remainder::of(bid.hold.0)));
            lock = lock.share(bid.term, image);
        }
        let hold = Hold { lock: Some((seat, lock)), shard: shard.clone(), bid, executed, in_use };
        // Its coordinator must hear of another term, which may be a firebreak.
        if let Some(Shortcut::Prepare(offer)) = shortcut
            && term.is_none_or(|term| term == offer.txn.term)
            && !self.decisions.is_sealed(offer.txn.term)
        {
            let stamp = self.take_offer(hold, offer, results.error.is_some())?;
            return Ok(Reply::Stamped(results, stamp));
        }
        self.holds.keep(hold, self.host.now());
        Ok(match remainder {
            Some(remainder) => Reply::LockedInCompany(results, term, remainder),
            None => Reply::Locked(results, term),
        })
    }

    /// A second run would wait for a locked row, and a coordinator elsewhere could keep the others waiting until its lock lapsed.
    fn may_share(&self, shard: &Shard, job: &Job, bid: &Bid, shortcut: &Shortcut) -> bool {
        let now = self.host.now();
        if shard.row_locks.get().is_some_and(|locks| locks.has_others_than(None)) {
            shard.caution.raise(now);
        }
        company::is_sociable(&bid.part)
            && !job.is_slow()
            && !shard.caution.is_due(now)
            && (bid.coordinator == self.me || matches!(shortcut, Shortcut::Prepare(_)))
    }

    /// A part that does not fit the company that it has met waits to have the lock alone.
    async fn run_briefly(
        &self,
        shard: &Shard,
        job: &mut Job,
        bid: &Bid,
        shortcut: Option<&Shortcut>,
    ) -> Result<(Guard, Executed), Refusal> {
        let remainder = if let Some(Shortcut::Prepare(offer)) = shortcut { offer.remainder } else { None };
        loop {
            let (lock, executed) = self.locker.run_briefly(shard, job, bid.wait).await?;
            let Some(member) = lock.member() else { return Ok((lock, executed)) };
            let run = async |others: &Image| {
                let effort = &mut Effort::default();
                let ran = self.runner.run_in_place(shard, others, &bid.part, bid.goal, effort).await.ok()?;
                shard.caution.note_trial(ran.results.error.as_ref(), self.host.now());
                ran.image
            };
            if executed.ran.image.as_ref().is_some_and(company::is_fit)
                && remainder.is_none_or(|it| !shard.stamps.awaits(it))
                && Box::pin(member.fits(bid.term, run)).await
            {
                return Ok((lock, executed));
            }
            job.may_share = false;
        }
    }

    /// Stamps the transaction, and begins to append its prepare.
    fn take_offer(self: &Arc<Self>, hold: Hold, offer: Offer, has_failed: bool) -> Result<Timestamp, Cause> {
        let Offer { txn, reached, has_slow_voter, mut voters, remainder, .. } = offer;
        // Its coordinator has given us up, and it would take all that we built on it along.
        if self.decisions.get(txn).is_some() {
            return Err(Cause::Unreachable);
        }
        voters.push(self.me);
        voters.sort();
        voters.dedup();
        let goal = if has_failed || offer.has_failed { Goal::Rollback } else { hold.bid.goal };
        let in_company = hold.lock.as_ref().filter(|(_, lock)| lock.member().is_some());
        let remainder = remainder.or_else(|| Some(in_company?.0.take_remainder(Remainder::of(txn.serial))));
        // The call has brought the clocks of all the other owners, so this stamp is above all that the parts ran on.
        let (token, stamp) = (hold.bid.hold, self.clock.stamp_with(remainder));
        let order = Order { txn, voters: voters.into(), stamp, goal, reached, has_slow_voter };
        let (appending, (appended, unasked)) = (self.accept(hold, order)?, oneshot::channel());
        self.holds.keep_unasked(token, unasked, self.host.now());
        self.host.begin_for(Work::Payments, async move { drop(appended.send(appending.await)) });
        Ok(stamp)
    }

    async fn admit(&self, bid: &Bid) -> Result<Admitted, Cause> {
        match bid.goal == Goal::Commit && bid.part.may_write() {
            true => self.backpressure.admit_write(bid.part.tenant(), bid.part.size_in_bytes()).await,
            false => Ok(Admitted::default()),
        }
    }

    fn would_spread_trouble(&self, shard: &Shard) -> bool {
        // Our vote would come too late, and the abort would rewind healthy shards.
        let is_late = self.voter.is_late();
        let held_up_by = shard.state.lock().history.held_up_by();
        // Each payment that joined the chain would stall another shard.
        is_late || held_up_by.is_some_and(|outcome| self.decisions.is_stalled(&outcome))
    }

    /// Runs a part again on the tip that a rewind or its company has left under its lock. Returns the new answers.
    ///
    /// Refusing instead would abort a transaction that has just prepared on a busier shard, and all
    /// that followed it there. Each of those would do the same, and the wave need never end.
    async fn run_again(&self, hold: &mut Hold, tip: Tip<Image>) -> Result<Box<Results>, Cause> {
        let (Hold { shard, bid, .. }, mut effort) = (&*hold, Effort::default());
        let attempt = self.runner.attempt(shard, &tip.state, &bid.part, bid.goal, &mut effort);
        // The rest of the time is for our prepare to become durable.
        let Some(Ok(ran)) = self.host.timeout(self.decisions.vote_deadline() / 3, attempt).await else {
            return Err(Cause::Rewound);
        };
        // A large change is uploaded first, as at its first run, or each late vote would cause the next.
        let mut job = Job::to_prepare(&bid.part, bid.goal);
        let upload = self.locker.upload(shard, &mut job, tip, ran);
        let mut again =
            self.host.timeout(self.decisions.vote_deadline() / 2, upload).await.ok_or(Cause::Rewound)??;
        // The other shards have been told whether to keep their changes, which rests on whether this part failed.
        if hold.executed.ran.image.is_some() != again.ran.image.is_some() {
            return Err(Cause::Rewound);
        }
        let rerun = Box::new(mem::take(&mut again.ran.results));
        hold.executed = again;
        Ok(rerun)
    }

    /// Appends the prepare and releases the lock, nearly always before it returns. The caller gets the vote.
    pub fn prepare(self: &Arc<Self>, hold: Token, order: Order, caller: Caller) {
        if let Some(unasked) = self.holds.take_unasked(hold) {
            return self.vote(async { unasked.await.map_err(|_| Cause::Fenced)? }, caller);
        }
        let Some(held) = self.holds.take(hold) else { return caller.refuse(Cause::LockBusy.into()) };
        // A sequencer finds the seals only by writing, and a transaction that is aborted here is never proposed.
        if self.decisions.is_sealed(order.txn.term) {
            return caller.respond(Response { result: Ok(Reply::Sealed(order.txn.term)), heat: None });
        }
        match self.accept(held, order) {
            Ok(appending) => self.vote(appending, caller),
            Err(cause) => caller.refuse(cause.into()),
        }
    }

    fn accept(
        self: &Arc<Self>,
        held: Hold,
        order: Order,
    ) -> Result<impl Future<Output = Result<Prepared, Refusal>> + use<>, Cause> {
        let longer_deadline = order.has_slow_voter.then(|| self.decisions.allow_for_own_slow_vote());
        if held.lock.as_ref().is_some_and(|(seat, _)| !seat.accept(order.stamp)) {
            return Err(Cause::LockBusy);
        }
        let this = self.clone();
        Ok(async move { this.append(held, order, longer_deadline).await })
    }

    fn vote(
        &self,
        appending: impl Future<Output = Result<Prepared, Refusal>> + Send + 'static,
        caller: Caller,
    ) {
        let voter = self.voter.clone();
        self.host.begin_for(Work::Payments, async move {
            match appending.await {
                Ok(prepared) => voter.vote_when_durable(prepared, caller),
                Err(refusal) => caller.refuse(refusal),
            }
        });
    }

    /// A participant that keeps nothing still appends an empty prepare. Without it, a transaction
    /// could carry an undecided write from this shard to another without the dependency.
    async fn append(
        self: &Arc<Self>,
        mut held: Hold,
        Order { txn, voters, stamp, goal, reached, .. }: Order,
        longer_deadline: Option<Duration>,
    ) -> Result<Prepared, Refusal> {
        let mut has_been_passed = false;
        if let Some((seat, member)) = held.lock.as_ref().and_then(|(seat, lock)| Some((seat, lock.member()?)))
        {
            seat.await_turn(&self.host, stamp).await;
            has_been_passed = member.has_been_passed();
        }
        // Either would take all that is appended next along, and so feed a wave of aborts.
        if self.decisions.get(txn) == Some(Decision::Abort) {
            return Err(Cause::Rewound.into());
        }
        let nearest = held.shard.state.lock().history.tip().depends_on;
        nearest.filter(|it| it.get() == Some(Decision::Abort)).inspect(|it| self.rewind(&held.shard, it));
        let (newest, mut rerun) = (held.shard.state.lock().history.tip(), None);
        if newest.version < held.executed.tip.version || has_been_passed {
            let shard = held.shard.clone();
            let warn = |_: &_| {
                if has_been_passed {
                    shard.caution.raise(self.host.now());
                }
            };
            rerun = Some(Box::pin(self.run_again(&mut held, newest)).await.inspect_err(warn)?);
        }
        if has_been_passed && !held.executed.ran.image.as_ref().is_some_and(company::is_fit) {
            return Err(Cause::Rewound.into());
        }
        let Hold { lock, shard, bid, executed: Executed { tip, ran, change }, in_use } = held;
        let change = match goal {
            Goal::Commit => change,
            Goal::Rollback => {
                Box::pin(self.runner.keep_drawn(&shard, &tip.state, &ran.drawn, reached)).await?
            }
            Goal::Pin => None,
        };
        let outcome = self.decisions.watch(txn);
        outcome.set_voters(voters);
        let no_change = || Change::new(tip.state.clone(), Bytes::new());
        let change = change.unwrap_or_else(no_change);
        let ticket =
            self.writer.append(&shard, &bid.part, &tip, change, Some(outcome.clone()), Some(stamp))?;
        if goal == Goal::Commit {
            shard.release_rows(&bid.part, &ran.footprint, tip.version);
        }
        lock.iter().filter_map(|(_, lock)| lock.member()).for_each(Member::note_appended);
        drop(lock);
        // It has as many hops before it as behind it. A clock that is wrong costs only PUTs.
        bid.part
            .dated()
            .inspect(|&came| self.log.make_up_for(self.clock.now().since(came).saturating_mul(2)));
        let pin = (goal == Goal::Pin).then_some(bid.hold);
        if let Some(pin) = pin {
            let basis =
                Basis::Ticket(Ticket { gate: ticket.gate.clone(), depends_on: Some(outcome.clone()) });
            self.pins.insert(pin, self.pins.make(&shard, tip, basis, bid.part.claim));
        }
        let unwitnessed = (!shard.witnessed.initialized()).then(|| shard.clone());
        let (this, decided) = (self.clone(), outcome.clone());
        self.decisions.when_decided(&outcome, move |decision| {
            this.act_on(decision, &decided, &shard, pin);
            drop(in_use);
        });
        Ok(Prepared { txn, ticket, grace: self.voter.grace(longer_deadline), unwitnessed, rerun })
    }

    fn act_on(&self, decision: Decision, outcome: &Outcome, shard: &Shard, pin: Option<Token>) {
        self.log.note(outcome, decision);
        if decision == Decision::Commit {
            return shard.advance();
        }
        pin.inspect(|&pin| self.pins.remove(pin));
        self.rewind(shard, outcome);
    }

    fn rewind(&self, shard: &Shard, outcome: &Outcome) {
        // The news must outrun the transactions that are still building on these, on other shards.
        let doomed = shard.rewind(outcome);
        for txn in doomed.iter().map(Outcome::txn) {
            self.decisions.learn(txn, Decision::Abort);
            self.peers.tell_persistently(txn.coordinator, Notice::Decided(txn, Decision::Abort, Position(0)));
        }
    }
}
