//! Choosing a sequencer, and the messages that carry decisions. Losing any of them costs only time.
//!
//! A coordinator sends its proposal to the sequencer, hears the decision from it, and tells the
//! participants. Any node may be sequencer, but a busy shard is slow while its transactions alternate
//! between terms. So every node uses the highest term that it has heard of, for as long as that term's
//! sequencer is well. When it is not, all ask the same first in line for a higher one.
//!
//! A sequencer is never its own judge. It must answer about as promptly as most of our peers do, and the lag
//! that it reports must not be much more than our own. So one slow node is replaced, and if all are slow, none is.
//! Before we blame a sequencer for silence, we check that other peers do answer. Otherwise a node that has been
//! cut off would seal a healthy term, and come back with a higher one.

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{StreamExt, stream::FuturesUnordered};
use host::{Host, Instant, Map, Set, TICK};
use parking_lot::Mutex;
use protocol::{
    Decision, DecisionQuery, DecisionReport, Decisions, IncarnationId, Log, Members, NoAnswer, Outcome,
    Sequencer, Sequencers, ShardId, Stored, Term,
};
use tokio::sync::Notify;

use crate::{
    health::Health,
    rpc::{
        message::{Notice, Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// How many nodes we ask to be sequencer before we give up. The last of them is ourselves.
const CANDIDATES: usize = 4;
/// How many other peers we call to find out whether a silent sequencer is to blame, or our own network.
const WITNESSES: usize = 2;
/// How long we pass over a sequencer whose term was sealed, so that two slow nodes do not take turns.
const PASSED_OVER_FOR: Duration = Duration::from_secs(20);

/// Our choice of sequencer, and our own sequencer for whoever chooses us.
pub struct Sequencing {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    log: Arc<Log>,
    members: Arc<Members>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    pub sequencer: Sequencer,
    /// The highest term that we have heard of, and when we last had reason to think it open.
    highest: Mutex<Option<(Term, Instant)>>,
    /// The terms that we have lately found sealed, and when.
    sealed: Mutex<Map<Term, Instant>>,
    renewing: Arc<tokio::sync::Mutex<()>>,
    /// The last sequencer that we gave up waiting for, and until when we will not ask it again.
    unanswered: Mutex<Option<(IncarnationId, Instant)>>,
    gave_up: Notify,
}

impl Sequencing {
    pub fn new(cx: &Context, health: &Arc<Health>, peers: &Arc<Peers>, sequencer: Sequencer) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            sequencer,
            highest: Mutex::default(),
            sealed: Mutex::default(),
            renewing: Arc::default(),
            unanswered: Mutex::default(),
            gave_up: Notify::new(),
        })
    }

    pub fn term(&self) -> Option<Term> {
        self.highest.lock().map(|(term, _)| term)
    }

    /// An undecided prepare is in this term. One that is built on it must not be in a lower one.
    pub fn hear_of(&self, term: Term, now: Instant) {
        let mut highest = self.highest.lock();
        if highest.is_none_or(|(highest, _)| term > highest) {
            *highest = Some((term, now));
        }
    }

    /// Only those who seal a term, and a sequencer that goes on writing to it, find that out for themselves.
    pub fn hear_of_seal(&self, term: Term) {
        let now = self.host.now();
        self.hear_of(term, now);
        self.sealed.lock().entry(term).or_insert(now);
    }

    fn is_sealed(&self, term: Term) -> bool {
        self.decisions.is_sealed(term) || self.sealed.lock().contains_key(&term)
    }

    /// The sequencers whose terms have lately been sealed. If that leaves nobody, only the last of them.
    fn deposed(&self) -> Set<IncarnationId> {
        let (now, roster) = (self.host.now(), self.members.roster());
        let current = self.term().filter(|&term| self.is_sealed(term));
        current.inspect(|&term| self.hear_of_seal(term));
        let mut sealed = self.sealed.lock();
        sealed.retain(|&term, at| Some(term) == current || now - *at < PASSED_OVER_FOR);
        let mut deposed = Set::from_iter(sealed.keys().map(|term| term.sequencer));
        if roster.live.keys().all(|&node| deposed.contains(&node) || roster.is_cordoned(node)) {
            deposed.retain(|&node| current.is_some_and(|term| term.sequencer == node));
        }
        deposed
    }

    /// Returns once a sequencer has lately offered our term. A transaction waits for that before it takes locks.
    /// While we coordinate, we ask again in each tick. That is how we hear of a new term, and of trouble.
    pub async fn await_term(self: &Arc<Self>) -> Result<(), Cause> {
        if self.has_term_within(2 * TICK) {
            if !self.has_term_within(TICK)
                && let Ok(renewing) = self.renewing.clone().try_lock_owned()
            {
                let this = self.clone();
                self.host.duty(async move { drop((this.renew_term().await, renewing)) });
            }
            return Ok(());
        }
        let asked_at = self.host.now();
        let _renewing = self.renewing.lock().await;
        if self.has_term_within(2 * TICK) {
            Ok(())
        } else if self.host.now() - asked_at > self.decisions.vote_deadline() {
            // Those before us have failed, and those behind us must not each try in turn.
            Err(Cause::BucketSlow)
        } else {
            Box::pin(self.renew_term()).await
        }
    }

    fn has_term_within(&self, age: Duration) -> bool {
        let highest = *self.highest.lock();
        highest.is_some_and(|(term, at)| self.host.now() - at < age && self.is_usable(term))
    }

    /// A proposal that we could not send would hold its shards up until it expired.
    pub fn is_usable(&self, term: Term) -> bool {
        let is_reachable = term.sequencer == self.me || self.peers.is_connected(term.sequencer);
        is_reachable && !self.is_sealed(term)
    }

    async fn renew_term(self: &Arc<Self>) -> Result<(), Cause> {
        let mut passed_over = Set::default();
        for candidate in 1..=CANDIDATES {
            // A slow node is content with itself as sequencer. If it went on after its peers had sealed its term,
            // they would seal the next one too, and no payment through it would ever commit.
            let deposed = self.deposed();
            let (now, patience, roster) =
                (self.host.now(), self.patience_with_sequencer(), self.members.roster());
            let is_eligible = |node| {
                !passed_over.contains(&node)
                    && !deposed.contains(&node)
                    && self.peers.silent_for(node, now) < patience
            };
            let current = self.term();
            let incumbent =
                current.filter(|&term| !self.is_sealed(term)).map(|term| term.sequencer).filter(|&node| {
                    !passed_over.contains(&node)
                        && roster.live.contains_key(&node)
                        && !roster.is_cordoned(node)
                });
            // The first in line is where a shard without a name would be.
            let node = incumbent.or_else(|| roster.home(&ShardId("".into()), is_eligible));
            let node = node.filter(|_| candidate < CANDIDATES).unwrap_or(self.me);
            let least = current.map_or(0, |term| {
                let goes_on = term.sequencer == node && !self.is_sealed(term);
                term.number.saturating_add(u64::from(!goes_on))
            });
            match self.ask_sequencer(node, || Request::Term { least }).await {
                Ok(Reply::Term(term, lag)) if lag <= self.tolerable_lag() => {
                    let mut highest = self.highest.lock();
                    *highest = highest.max(Some((term, self.host.now())));
                }
                Ok(Reply::Sealed(term)) => self.hear_of_seal(term),
                Err(NoAnswer::OurFault) => return Err(Cause::Unreachable),
                _ => drop(passed_over.insert(node)),
            }
            if self.has_term_within(TICK) {
                return Ok(());
            }
        }
        Err(Cause::BucketSlow)
    }

    /// Offers to be a peer's sequencer, if we reach the bucket. Only one who knows that our last term was sealed can
    /// have us begin another.
    pub fn offer_term(&self, least: u64) -> Result<Reply, Refusal> {
        self.health.check()?;
        if let Some(term) = self.sequencer.sealed_term().filter(|term| term.number >= least) {
            return Ok(Reply::Sealed(term));
        }
        Ok(Reply::Term(self.sequencer.open_term(least).ok_or(Cause::BucketSlow)?, self.sequencer.lag()))
    }

    fn patience_with_sequencer(&self) -> Duration {
        self.decisions.write_patience().max(self.peers.usual_patience())
    }

    /// About twice what our own writes take, whether of late or at this moment.
    fn tolerable_lag(&self) -> Duration {
        self.decisions.write_patience().max(2 * self.log.lag().max(self.bucket.latency()))
    }

    /// A sequencer answers from memory, so it is not given long, and not that long twice running.
    async fn ask_sequencer(
        &self,
        node: IncarnationId,
        request: impl Fn() -> Request,
    ) -> Result<Reply, NoAnswer> {
        let (quarter, was_rejoining) = (self.patience_with_sequencer() / 4, self.peers.is_rejoining(node));
        let answer = async {
            loop {
                match self.peers.call(node, request()).await {
                    Ok(response) => return response.result.or(Err(NoAnswer::ItsFault)),
                    Err(_) if !self.members.roster().live.contains_key(&node) => {
                        return Err(NoAnswer::ItsFault);
                    }
                    Err(_) => self.host.sleep(quarter / 2).await,
                }
            }
        };
        // The time is counted in steps, so that a pause of our own is not held against the sequencer. Its last
        // step comes after the witnesses have answered, in case our network has only just come back.
        let out_of_patience = async {
            self.host.sleep(quarter).await;
            let witnessed = self.host.timeout(2 * quarter, self.reaches_others(node));
            let (witnessed, ()) = tokio::join!(biased; witnessed, self.host.sleep(2 * quarter));
            self.host.sleep(quarter).await;
            // If we have only just rejoined, our link to the sequencer may be the last to come back.
            witnessed == Some(true) && !was_rejoining
        };
        tokio::select! {
            biased;
            () = self.given_up(node) => return Err(NoAnswer::ItsFault),
            answer = answer => return answer,
            reaches_others = out_of_patience => if !reaches_others {
                return Err(NoAnswer::OurFault);
            }
        }
        let until = self.host.now() + self.decisions.vote_deadline() * 3 / 2;
        *self.unanswered.lock() = Some((node, until));
        self.gave_up.notify_waiters();
        // If it comes back, it will use its old term until it finds the seals. That must not hold up the
        // transactions that are running again because of its silence.
        self.peers.rejoin_at(node, until);
        Err(NoAnswer::ItsFault)
    }

    /// Returns once another question to `node` has gone unanswered, so that all who wait for it give up together.
    async fn given_up(&self, node: IncarnationId) {
        loop {
            let news = self.gave_up.notified();
            if self.unanswered.lock().is_some_and(|(silent, until)| silent == node && self.host.now() < until)
            {
                return;
            }
            news.await;
        }
    }

    /// Whether some peer other than `suspect` answers us, if there is one.
    async fn reaches_others(&self, suspect: IncarnationId) -> bool {
        let roster = self.members.roster();
        let is_other =
            |&node: &IncarnationId| node != self.me && node != suspect && !roster.is_cordoned(node);
        let others = || roster.live.keys().copied().filter(is_other);
        let witnesses = others().filter(|&node| !self.peers.is_silent(node)).take(WITNESSES);
        let echoes = FuturesUnordered::from_iter(witnesses.map(|node| self.peers.call(node, Request::Echo)));
        others().next().is_none() || echoes.any(|echo| std::future::ready(echo.is_ok())).await
    }

    /// Has the term's sequencer dismiss a voter. `None` if it is to blame for not doing so.
    pub async fn dismiss(&self, term: Term, voter: IncarnationId) -> Option<Stored> {
        loop {
            match self.ask_sequencer(term.sequencer, || Request::Dismiss(term, voter)).await {
                Ok(Reply::Dismissed(voted)) => return voted,
                Err(NoAnswer::OurFault) => {}
                _ => return None,
            }
        }
    }

    /// Tells participants the decision of one of our transactions, however long after its client gave up.
    pub fn proclaim(self: &Arc<Self>, outcome: Outcome, participants: Vec<IncarnationId>) {
        let Some(decision) = outcome.get() else {
            let this = self.clone();
            return self.host.duty(async move {
                outcome.wait().await;
                this.proclaim(outcome, participants);
            });
        };
        let stored_below = self.decisions.stored_below(outcome.txn().term);
        for node in participants.into_iter().filter(|&node| node != self.me) {
            let notice = Notice::Decided(outcome.txn(), decision, stored_below);
            // A participant soon asks for a commit that it has missed. The sequencer may not know of an abort, so the
            // prepare would wait until it expired, and a lost connection is what aborts many transactions.
            match decision {
                Decision::Commit if self.peers.is_connected(node) => self.peers.tell(node, notice),
                _ => self.peers.tell_persistently(node, notice),
            }
        }
    }
}

/// Our peers, as resolving a transaction in doubt sees them.
#[derive(Clone)]
pub struct PeerSequencers(pub Arc<Sequencing>);

impl Sequencers for PeerSequencers {
    fn is_gone(&self, node: IncarnationId) -> bool {
        self.0.members.roster().gone.contains(&node)
    }

    fn is_unresponsive(&self, node: IncarnationId) -> bool {
        self.0.peers.is_unresponsive(node)
    }

    fn tolerable_lag(&self) -> Duration {
        self.0.tolerable_lag()
    }

    async fn ask(&self, query: DecisionQuery) -> Result<DecisionReport, NoAnswer> {
        match self.0.ask_sequencer(query.term.sequencer, || Request::Inquire(query.clone())).await? {
            Reply::Report(report) => Ok(report),
            _ => Err(NoAnswer::ItsFault),
        }
    }
}
