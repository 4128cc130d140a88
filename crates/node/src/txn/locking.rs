//! How a coordinator gets the lock of every shard in a plan, with each part run under its lock.
//!
//! **The busiest shard is locked last,** and its lock is held for no network round trip. A payment's last part is prepared in
//! the call that locks it, and the owner of its first coordinates, and [shares](crate::shard::company) that lock while it waits.
//! Any other transaction is coordinated by the owner of its last.
//! Each owner says roughly how busy its shard is, and the map orders those that are about as busy. So coordinators agree on
//! the order except just after a change. A wrong order costs time but never deadlocks: [`Rank`] explains why.
//!
//! **Slow work happens before the locks.** If a part cannot run briefly, we release every lock, have all the parts
//! [rehearse](crate::shard::locker) at the same time, and try again. A part that still cannot has lost its race,
//! and then *leads*: it is locked before the others, so that it runs at length under no lock but its own. If
//! several lead, the slowest goes first, and each of the rest may take only a few times as long as those before.
//! So one merchant's slow statement never holds another's lock for long. A part whose role may only read its shard
//! never leads, so that role cannot stall the shard's writers.
//!
//! Two transactions can lead in opposite orders, and each then holds the lock that the other needs. So leaders that are
//! about as slow go in the usual order. Otherwise the first to give up lets the other through, and waits longer next time.
//!
//! **Locked rows** are waited for in a rehearsal too. If others keep taking them in between, the transaction *insists*: its
//! parts rehearse in the client's order, and each keeps its rows while the rest get theirs. A part gives a row up
//! to whoever would otherwise deadlock, so they go round until none has had to wait. That brings them into the lockers' order.

use std::{cmp::Reverse, pin::pin, sync::Arc, time::Duration};

use front::Cancel;
use futures::{StreamExt, stream::FuturesUnordered};
use host::{Host, Instant, TICK};
use protocol::{IncarnationId, ShardId};

use super::{
    ballots::{Agreed, Ballots},
    sequencing::Sequencing,
};
use crate::{
    cluster::routes::Router,
    rpc::{
        deadline::Deadline,
        link::LEAST_PATIENCE,
        message::{Bid, Notice, Reply, Shortcut, Task},
        peers::Peers,
        place::{GRACE, Place, Rank, Wait, Waiter},
        plan::{Goal, Heat, Part, Plan, Results, Token},
        refusal::{Cause, Need, Refusal},
    },
    shard::locker::ROW_WAIT,
    shared::Context,
};

/// Each attempt may find another part unready, or another shard out of order.
const ATTEMPTS: usize = 64;
/// A brief part leads only after this many, because a busy shard that is locked first is held for round trips.
const ORDERLY_ATTEMPTS: usize = 4;
/// A leader gets more time after each of so many overruns, so that it outwaits a rival that has had fewer.
const COUNTED_OVERRUNS: u32 = 2;
/// A transaction that has met locked rows insists once a rehearsal has been in vain, and it has taken this long.
const INSISTS_AFTER: Duration = Duration::from_millis(500);
/// After so many it tries for the locks anyway.
const INSISTENT_ROUNDS: usize = 16;
/// Each lock is chosen from so many parts. A transaction may have thousands.
const RECONSIDERED: usize = 16;

/// A part that has run under its shard's lock.
pub struct Locked {
    pub part: usize,
    pub node: IncarnationId,
    pub hold: Token,
    pub results: Results,
    /// How many of its statements come no later than the transaction's first error.
    pub reached: usize,
}

/// One attempt's locks and rehearsals, which are released when it is dropped.
pub struct Locks<'a> {
    locking: &'a Locking,
    /// In the order in which they were taken.
    held: Vec<Locked>,
    rehearsed: Vec<(IncarnationId, Token)>,
    /// Each part's token is this plus its index.
    first_token: u64,
    renewed_at: Instant,
    agreed: Agreed,
}

impl Locks<'_> {
    /// For prepares, which release them.
    pub fn into_held(mut self) -> (Vec<Locked>, Agreed) {
        self.rehearsed.clear();
        (std::mem::take(&mut self.held), self.agreed)
    }

    fn token(&self, part: usize) -> Token {
        Token(self.first_token.wrapping_add(part as u64))
    }

    fn tell_all(&self, notice: fn(Token) -> Notice) {
        let held = self.held.iter().map(|locked| (locked.node, locked.hold));
        for (node, token) in held.chain(self.rehearsed.iter().copied()) {
            self.locking.peers.tell(node, notice(token));
        }
    }

    /// Waits for `reply`, and keeps what we hold from lapsing. It gives up once `is_hopeless`.
    async fn renew_until<T>(
        &mut self,
        reply: impl Future<Output = T>,
        is_hopeless: impl Fn() -> bool,
    ) -> Result<T, Cause> {
        let (host, mut reply) = (&self.locking.host, pin!(reply));
        loop {
            if let Some(reply) = host.timeout(self.renewed_at + TICK - host.now(), &mut reply).await {
                return Ok(reply);
            } else if is_hopeless() {
                return Err(Cause::Unreachable);
            }
            self.tell_all(Notice::Renew);
            self.renewed_at = host.now();
        }
    }
}

impl Drop for Locks<'_> {
    fn drop(&mut self) {
        self.tell_all(Notice::Release);
    }
}

/// What earlier attempts have taught us about one part.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// How long it rehearsed if it is slow, and otherwise zero.
    took: Duration,
    must_rehearse: bool,
    leads: bool,
    /// How often it has led, and not got its lock and run in time.
    overruns: u32,
    /// Whether the transaction is being run again because its refusal would have been late.
    pub is_overdue: bool,
}

impl Progress {
    pub fn before_any_attempt(plan: &Plan) -> Vec<Self> {
        let must_rehearse = plan.parts.iter().any(|part| part.is_large());
        vec![Self { must_rehearse, ..Self::default() }; plan.parts.len()]
    }
}

/// The order of locking: leaders first, slowest first, and then the rest, busiest last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Turn<'p> {
    leads_for: Reverse<Option<Duration>>,
    rank: Rank,
    shard: &'p ShardId,
    part: usize,
}

/// Takes the locks of the plans that this node coordinates.
pub struct Locking {
    host: Host,
    me: IncarnationId,
    peers: Arc<Peers>,
    router: Arc<Router>,
    sequencing: Arc<Sequencing>,
    ballots: Arc<Ballots>,
    takes_shortcuts: bool,
    /// Each transaction keeps a copy while it takes its locks, and until it ends if it has met a locked row.
    waiting: Arc<()>,
}

impl Locking {
    pub fn new(
        cx: &Context,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        sequencing: &Arc<Sequencing>,
        ballots: &Arc<Ballots>,
    ) -> Self {
        let (peers, router, sequencing) = (peers.clone(), router.clone(), sequencing.clone());
        Self {
            host: cx.host.clone(),
            me: cx.me,
            peers,
            router,
            sequencing,
            ballots: ballots.clone(),
            takes_shortcuts: cx.shared.config.tuning.takes_shortcuts,
            waiting: Arc::default(),
        }
    }

    /// Those may outlast the handover of all our shards, and their clients would not learn how they ended.
    pub fn has_any_waiting(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }

    /// The part whose owner should coordinate. No lock is then held for a round trip that need not be.
    pub fn coordinating<'a>(&self, plan: &'a Plan) -> &'a Part {
        let rank_and_name = |part: &&'a Arc<Part>| (self.router.rank(&part.shard), &part.shard);
        let last = plan.parts.iter().max_by_key(rank_and_name).expect("a plan has parts");
        // Over a slow link the last shard stays undecided for up to six hops, where its own owner needs two. That is worth
        // a first lock that is held alone only if many are waiting for that shard.
        let is_far =
            |part: &Arc<Part>| self.peers.patience(self.router.route(&part.shard).node) > LEAST_PATIENCE;
        let would_hold_up = || self.router.heat(&last.shard) > Heat(0) && plan.parts.iter().any(is_far);
        match self.has_shortcuts(plan) && !would_hold_up() {
            true => plan.parts.iter().min_by_key(rank_and_name).unwrap_or(last),
            false => last,
        }
    }

    pub async fn lock_all(
        &self,
        plan: &Plan,
        progress: &mut [Progress],
        deadline: Deadline,
        cancel: &Cancel,
        behind_rows: &mut Option<Arc<()>>,
    ) -> Result<Locks<'_>, Refusal> {
        let (began, mut has_rehearsed) = (self.host.now(), false);
        let _waiting = self.waiting.clone();
        for attempt in 1..=ATTEMPTS {
            plan.parts.iter().try_for_each(|part| self.router.spare_suspect(&part.shard))?;
            if let Some(part) = plan.parts.iter().find(|part| self.is_unreachable(&part.shard)) {
                return Err(Refusal::from(Cause::Silent).at(&part.shard));
            }
            let (first_token, renewed_at) = (self.host.random(), self.host.now());
            let (held, rehearsed) = (Vec::with_capacity(plan.parts.len()), Vec::new());
            let agreed = Agreed::Nothing(None);
            let mut locks = Locks { locking: self, held, rehearsed, first_token, renewed_at, agreed };
            if has_rehearsed && behind_rows.is_some() && self.host.now() - began >= INSISTS_AFTER {
                Box::pin(self.insist(plan, progress, &mut locks, cancel)).await?;
            } else if progress.iter().any(|part| part.must_rehearse) {
                let wait = self.wait(Waiter::First, deadline, progress);
                Box::pin(self.rehearse(plan, progress, wait, &mut locks, cancel)).await?;
                // We may have stood in for an owner that is back. From here, its whole backlog would hold a busy
                // lock for a round trip each.
                if self.router.heat(&self.coordinating(plan).shard) > Heat(0)
                    && !self.is_out_of_time(deadline, progress)
                {
                    self.hand_on_to_busiest(plan, progress)?;
                }
                // The sequencer may have failed meanwhile, which takes longer to get over once we have prepared.
                let _ = locks.renew_until(Box::pin(self.sequencing.await_term()), || false).await;
            }
            has_rehearsed |= !locks.rehearsed.is_empty();

            let locked = self.lock_in_order(plan, progress, deadline, &mut locks, cancel).await;
            if matches!(locked, Err((_, Refusal::Unready(Need::Row))))
                || progress.iter().any(|it| it.took == ROW_WAIT)
            {
                behind_rows.get_or_insert_with(|| self.waiting.clone());
            }
            match locked {
                Ok(()) => return Ok(locks),
                Err((loser, Refusal::Unready(_))) if has_rehearsed => {
                    note_loser(plan, loser, attempt, progress)?
                }
                Err((_, Refusal::Unready(_))) => {
                    progress.iter_mut().for_each(|part| part.must_rehearse = true)
                }
                // Each reply has told us its shard's heat, so the next order is a better one.
                Err((_, Refusal::Retry(Cause::LockBusy, _))) if !self.is_out_of_time(deadline, progress) => {
                    self.hand_on_to_busiest(plan, progress)?;
                    progress.iter_mut().for_each(|part| part.must_rehearse = has_rehearsed && !part.leads);
                }
                Err((part, refusal)) => return Err(refusal.at(&plan.parts[part].shard)),
            }
            if cancel.initialized() {
                return Err(Refusal::Canceled);
            } else if attempt > ORDERLY_ATTEMPTS && self.is_out_of_time(deadline, progress) {
                break;
            }
        }
        Err(Cause::LockBusy.into())
    }

    /// Fails if another node should coordinate, since we would hold its lock for a round trip. Slow work is not handed on, since that node would begin it again.
    fn hand_on_to_busiest(&self, plan: &Plan, progress: &[Progress]) -> Result<(), Refusal> {
        let busiest = &self.coordinating(plan).shard;
        if self.router.route(busiest).node != self.me && !must_finish(progress) && !self.has_shortcuts(plan) {
            return Err(Refusal::Busier(busiest.clone(), self.router.heat(busiest)));
        }
        Ok(())
    }

    /// Opens the shards, fetches their pages and does all other slow work, for all the parts at once.
    async fn rehearse(
        &self,
        plan: &Plan,
        progress: &mut [Progress],
        wait: Wait,
        locks: &mut Locks<'_>,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        let ask = |index: usize| {
            let (part, task) = (&plan.parts[index], Task::Rehearse(self.bid(plan, index, locks, wait)));
            async move { (index, self.router.ask_owner(&part.shard, task, part.creates, cancel).await) }
        };
        let mut replies: FuturesUnordered<_> =
            (0..progress.len()).filter(|&index| progress[index].must_rehearse).map(ask).collect();
        while let Some((index, replied)) = locks.renew_until(replies.next(), || false).await? {
            let (node, reply) = replied?;
            let Reply::Rehearsed(took) = reply else { return Err(Refusal::unexpected(reply)) };
            (progress[index].took, progress[index].must_rehearse) = (took, false);
            locks.rehearsed.push((node, locks.token(index)));
        }
        Ok(())
    }

    async fn insist(
        &self,
        plan: &Plan,
        progress: &mut [Progress],
        locks: &mut Locks<'_>,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        for _ in 0..INSISTENT_ROUNDS {
            let mut has_waited = false;
            for (index, (part, progress)) in plan.parts.iter().zip(&mut *progress).enumerate() {
                let task = Task::Insist(self.bid(plan, index, locks, Wait::new(Waiter::First).to_finish()));
                let asking = self.router.ask_owner(&part.shard, task, part.creates, cancel);
                let (node, reply) = locks.renew_until(asking, || false).await??;
                let Reply::Rehearsed(took) = reply else { return Err(Refusal::unexpected(reply)) };
                has_waited |= took == ROW_WAIT;
                (progress.took, progress.must_rehearse) = (progress.took.max(took), false);
                // With its rows in hand it is brief.
                progress.leads &= progress.took != ROW_WAIT;
                if !locks.rehearsed.contains(&(node, locks.token(index))) {
                    locks.rehearsed.push((node, locks.token(index)));
                }
            }
            if !has_waited {
                break;
            }
        }
        Ok(())
    }

    /// Puts the part to lock next at the end, and returns its index and rank.
    /// It is chosen afresh for each lock, since heats may have changed while we waited for the one before.
    fn next(&self, unlocked: &mut [Reverse<Turn>]) -> Option<(usize, Rank)> {
        let nearest = unlocked.rchunks_mut(RECONSIDERED).next()?;
        nearest.iter_mut().for_each(|Reverse(turn)| turn.rank = self.router.rank(turn.shard));
        nearest.sort_unstable();
        nearest.last().map(|Reverse(turn)| (turn.part, turn.rank))
    }

    /// Fails with the index of the part that it could not lock.
    async fn lock_in_order(
        &self,
        plan: &Plan,
        progress: &[Progress],
        deadline: Deadline,
        locks: &mut Locks<'_>,
        cancel: &Cancel,
    ) -> Result<(), (usize, Refusal)> {
        let mut highest: Option<(Rank, &ShardId)> = None;
        let mut earliest = None;
        let slowest = progress.iter().map(|part| part.took).max().unwrap_or_default();
        let mut unlocked = Vec::from_iter(progress.iter().enumerate().map(|(part, progress)| {
            let (shard, took) = (&plan.parts[part].shard, progress.leads.then_some(progress.took));
            let leads_for = Reverse(took.map(|took| round_up(took, slowest)));
            Reverse(Turn { leads_for, rank: self.router.rank(shard), shard, part })
        }));
        unlocked.sort_unstable();
        while let Some((index, usual_rank)) = self.next(&mut unlocked) {
            let (part, leads) = (&plan.parts[index], progress[index].leads);
            let is_last = locks.held.len() + 1 == plan.parts.len();
            let rank = match (is_last, leads) {
                (true, _) => Rank::LAST,
                (false, true) => Rank::SLOW,
                (false, false) => usual_rank,
            };
            let waiter = match highest.map(|(held, name)| held.next(&part.shard < name)) {
                None => Waiter::First,
                Some(least) if is_last => Waiter::Last(least),
                Some(least) => Waiter::Middle(least),
            };
            // A lock may be kept waiting for about as long as its own part took.
            let shortest =
                locks.held.iter().map(|locked| progress[locked.part].took).min().unwrap_or_default();
            let grace = GRACE.max(shortest * (1 + progress[index].overruns.min(COUNTED_OVERRUNS)));
            let wait = Wait { grace, ..self.wait(waiter, deadline, progress) };
            let (bid, place) = (self.bid(plan, index, locks, wait), Place { rank, leads });
            let shortcut = self.shortcut(plan, index, locks);
            let offered = match &shortcut {
                Some(Shortcut::Prepare(offer)) => Some((offer.txn, offer.has_slow_voter)),
                _ => None,
            };
            let task = match shortcut {
                Some(shortcut) => Task::LockAnd(bid, place, shortcut),
                None => Task::Lock(bid, place),
            };
            let asking = self.router.ask_owner(&part.shard, task, part.creates, cancel);
            let asked = locks.renew_until(asking, || self.is_unreachable(&part.shard)).await;
            // The lock may have been granted, and its reply held up with all else from that node.
            let owner = || self.router.route(&part.shard).node;
            let release = |_: &_| self.peers.tell(owner(), Notice::Release(locks.token(index)));
            let asked = asked.inspect_err(release).map_err(Refusal::from).flatten();
            if let Some((txn, _)) = offered {
                self.ballots.hear_of_offer(txn, owner, asked.as_ref().map(|(_, reply)| reply));
            }
            let (node, results, term) = match asked {
                Ok((node, Reply::Locked(results, term))) => (node, results, term),
                Ok((node, Reply::LockedInCompany(results, term, remainder))) => {
                    locks.agreed = Agreed::Nothing(Some(remainder));
                    (node, results, term)
                }
                Ok((node, Reply::Stamped(results, stamp))) if let Some((txn, has_slow_voter)) = offered => {
                    locks.agreed = Agreed::Stamp { txn, stamp, has_slow_voter };
                    // It is too late to let go.
                    earliest = None;
                    (node, results, None)
                }
                Ok((_, reply)) => return Err((index, Refusal::unexpected(reply))),
                // The shard has become busier, so it comes later. The locks that we hold are still in order.
                Err(Refusal::Retry(Cause::LockBusy, _))
                    if !locks.held.is_empty() && self.router.rank(&part.shard) > usual_rank =>
                {
                    continue;
                }
                Err(refusal) => return Err((index, refusal)),
            };
            unlocked.pop();
            term.inspect(|&term| self.sequencing.hear_of(term, self.host.now()));
            locks.held.push(Locked {
                part: index,
                node,
                hold: locks.token(index),
                results,
                reached: usize::MAX,
            });
            highest = highest.max(Some((rank, &part.shard)));
            // A wave of aborts must not cross into a new term. The rehearsal waits for the earlier one's decisions.
            earliest = earliest.into_iter().chain(term).min();
            if earliest < self.sequencing.term()
                && earliest.is_some_and(|it| !self.sequencing.has_ended_by_plan(it))
                && !progress.iter().any(|it| it.leads)
            {
                return Err((index, Refusal::Unready(Need::Decision)));
            }
        }
        Ok(())
    }

    /// Only a payment has them. With more parts, a busy lock before the last is held for a round trip whoever coordinates,
    /// and for longer if a gateway has misjudged the order.
    fn has_shortcuts(&self, plan: &Plan) -> bool {
        let is_payment = plan.parts.len() == 2 && plan.goal == Goal::Commit && !plan.only_reads();
        is_payment && self.takes_shortcuts && bucket::format::active() >= 15
    }

    fn shortcut(&self, plan: &Plan, index: usize, locks: &Locks) -> Option<Shortcut> {
        self.has_shortcuts(plan).then_some(())?;
        let ([_], Agreed::Nothing(remainder)) = (&locks.held[..], locks.agreed) else {
            return Some(Shortcut::Share);
        };
        let owner = self.router.route(&plan.parts[index].shard).node;
        self.ballots.offer(plan, &locks.held, (index, owner), remainder).map(Shortcut::Prepare)
    }

    fn wait(&self, waiter: Waiter, deadline: Deadline, progress: &[Progress]) -> Wait {
        let wait = Wait::new(waiter);
        if must_finish(progress) { wait.to_finish() } else { wait.after(deadline.spent(self.host.now())) }
    }

    fn is_out_of_time(&self, deadline: Deadline, progress: &[Progress]) -> bool {
        deadline.has_passed(self.host.now()) && !must_finish(progress)
    }

    fn bid(&self, plan: &Plan, index: usize, locks: &Locks, wait: Wait) -> Bid {
        let (part, hold) = (plan.parts[index].clone(), locks.token(index));
        Bid { part, goal: plan.goal, hold, wait, coordinator: self.me, term: self.sequencing.term() }
    }

    /// We give a silent owner up sooner than its link does, since the locks that we hold keep others waiting.
    fn is_unreachable(&self, shard: &ShardId) -> bool {
        let owner = self.router.route(shard).node;
        self.peers.is_unresponsive(owner) || self.peers.is_rejoining(owner)
    }
}

/// The least of `slowest`, its half, its quarter and so on that is no less than `took`.
fn round_up(took: Duration, slowest: Duration) -> Duration {
    let halvings = slowest.as_nanos().checked_div(took.as_nanos()).and_then(u128::checked_ilog2);
    halvings.map_or(Duration::ZERO, |halvings| slowest / 2_u32.saturating_pow(halvings))
}

/// Whether a refusal would waste slow work, or come too late to be of use.
pub fn must_finish(progress: &[Progress]) -> bool {
    progress.iter().any(|part| !part.took.is_zero() || part.is_overdue)
}

/// Plans the next attempt, now that the part at `loser` was unready even after a rehearsal.
fn note_loser(plan: &Plan, loser: usize, attempt: usize, progress: &mut [Progress]) -> Result<(), Cause> {
    if !plan.parts[loser].may_lead() && !progress[loser].took.is_zero() {
        return Err(Cause::Outrun);
    }
    for (index, (part, progress)) in plan.parts.iter().zip(progress).enumerate() {
        // A leader that ran out of time is measured again.
        let has_overrun = progress.leads && index == loser;
        progress.overruns += u32::from(has_overrun);
        // Every slow part leads, since its rehearsal is spent or soon will be out of date.
        let must_lead = !progress.took.is_zero() || (index == loser && attempt >= ORDERLY_ATTEMPTS);
        progress.leads |= must_lead && part.may_lead();
        progress.must_rehearse = !progress.leads || has_overrun;
    }
    Ok(())
}
