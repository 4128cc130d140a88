//! Choosing a sequencer, and the messages that carry decisions. Losing any of them costs only time.
//!
//! A coordinator sends its proposal to the sequencer, hears the decision from it, and tells the
//! participants. Any node may be sequencer, but a busy shard is slow while its transactions alternate
//! between terms. So every node uses the highest term that it has heard of, for as long as that term's
//! sequencer is well. When it is not, all ask the same first in line for a higher one.
//!
//! Whether it is well is for [the judge](crate::cluster::judge) to say, on the word of its observers. If each node went
//! by its own waits, the unluckiest of hundreds would depose a healthy sequencer every second.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant, Map, Set, TICK};
use parking_lot::Mutex;
use protocol::{
    Decision, DecisionQuery, DecisionReport, Decisions, IncarnationId, Members, Outcome, Sequencer,
    Sequencers, Stored, Term,
};

use crate::{
    cluster::court::Court,
    health::Health,
    rpc::{
        link::HANG_UP_AFTER,
        message::{Notice, Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
    times::LATELY,
};

/// How many nodes we ask to be sequencer before we give up. The last of them is ourselves.
const CANDIDATES: usize = 4;

/// Our choice of sequencer, and our own sequencer for whoever chooses us.
pub struct Sequencing {
    host: Host,
    me: IncarnationId,
    court: Arc<Court>,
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
    /// When we were last asked for a term.
    offered_at: Mutex<Option<Instant>>,
    /// The last of our terms that we have told everyone of.
    announced: Mutex<Option<Term>>,
    /// The last that was begun because the map asked for it.
    planned: Mutex<Option<Term>>,
}

impl Sequencing {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        court: &Arc<Court>,
        sequencer: Sequencer,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            court: court.clone(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            sequencer,
            highest: Mutex::default(),
            sealed: Mutex::default(),
            renewing: Arc::default(),
            offered_at: Mutex::default(),
            announced: Mutex::default(),
            planned: Mutex::default(),
        })
    }

    pub fn term(&self) -> Option<Term> {
        self.highest.lock().map(|(term, _)| term)
    }

    /// An undecided prepare is in this term. One that is built on it must not be in a lower one.
    pub fn hear_of(&self, term: Term, now: Instant) {
        let mut highest = self.highest.lock();
        if highest.is_none_or(|(highest, _)| term > highest) {
            let last = highest.replace((term, now)).map(|(last, _)| last.sequencer);
            last.filter(|&last| last != term.sequencer).inspect(|&last| self.court.note_deposed(last));
        }
    }

    /// Nodes look for a new sequencer at different moments, between which the first in line may change. Two would
    /// then each begin a term, and payments would alternate between those.
    pub fn hear_of_successor(&self, term: Term) {
        if self.term().is_some_and(|ours| self.is_sealed(ours) || self.is_avoided(ours.sequencer))
            && !self.is_avoided(term.sequencer)
        {
            self.hear_of(term, self.host.now());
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

    /// The sequencers whose terms have lately been sealed, so that two slow nodes do not take turns.
    /// If that leaves nobody, only the last of them.
    fn deposed(&self) -> Set<IncarnationId> {
        let (now, roster) = (self.host.now(), self.members.roster());
        let current = self.term().filter(|&term| self.is_sealed(term));
        current.inspect(|&term| self.hear_of_seal(term));
        let mut sealed = self.sealed.lock();
        sealed.retain(|&term, at| Some(term) == current || now - *at < 2 * LATELY);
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
            let roster = self.members.roster();
            let is_fit = |node| !passed_over.contains(&node) && !self.is_avoided(node);
            let is_eligible = |node| {
                is_fit(node)
                    && !deposed.contains(&node)
                    && self.peers.silent_for(node, self.host.now()) < HANG_UP_AFTER
            };
            let current = self.term();
            let incumbent = current
                .filter(|&term| !self.is_sealed(term))
                .map(|term| term.sequencer)
                .filter(|&node| is_fit(node) && !roster.is_cordoned(node));
            let node = incumbent.or_else(|| roster.first_in_line(is_eligible));
            let node = node.filter(|_| candidate < CANDIDATES).unwrap_or(self.me);
            let least = current.map_or(0, |term| {
                let goes_on = term.sequencer == node && !self.is_sealed(term);
                term.number.saturating_add(u64::from(!goes_on))
            });
            match self.ask_sequencer(node, || Request::Term { least }).await {
                Some(Ok(Reply::Term(term))) => {
                    self.hear_of(term, self.host.now());
                    let mut highest = self.highest.lock();
                    *highest = highest.max(Some((term, self.host.now())));
                }
                Some(Ok(Reply::Sealed(term))) => self.hear_of_seal(term),
                None if !self.is_avoided(node) => return Err(Cause::Unreachable),
                _ => drop(passed_over.insert(node)),
            }
            if self.has_term_within(TICK) {
                return Ok(());
            }
        }
        Err(Cause::BucketSlow)
    }

    /// Asks a term's sequencer for the next, to [end a wave of aborts](super::waves).
    pub async fn move_on_from(self: Arc<Self>, term: Term) {
        let request = Request::Term { least: term.number.saturating_add(1) };
        if self.term() == Some(term)
            && self.is_usable(term)
            && let Some(Reply::Term(next)) = self.peers.ask_promptly(term.sequencer, request).await
        {
            tracing::debug!(?next, "aborts are causing each other, so we use a new term");
            self.hear_of(next, self.host.now());
        }
    }

    /// Takes over from a sequencer that is well enough for the judge, but less steady than we are. It is asked for once,
    /// and is not part of the map, so nodes that follow different maps do not take turns.
    pub fn succeed(&self, last: Term) {
        if self.term() <= Some(last)
            && let Ok(Reply::Term(term)) = self.offer_term(last.number.saturating_add(1))
        {
            self.hear_of_planned(term);
            self.peers.tell_all(&Notice::Succeeded(term));
        }
    }

    pub fn hear_of_planned(&self, term: Term) {
        *self.planned.lock() = Some(term);
        self.hear_of(term, self.host.now());
    }

    /// Whether a term gave way to ours with nothing amiss: its sequencer is leaving, or the map has chosen another. Its last
    /// transactions will commit, so no [firebreak](super::waves) is needed, and only the votes that follow them wait.
    pub fn has_ended_by_plan(&self, earlier: Term) -> bool {
        let (ours, last) = (self.term(), earlier.sequencer);
        let is_planned = *self.planned.lock() == ours || self.members.roster().is_cordoned(last);
        is_planned
            && ours.is_some_and(|it| it.sequencer != last)
            && self.is_usable(earlier)
            && !self.is_avoided(last)
    }

    /// The term in use, if we are its sequencer.
    pub fn own_term(&self) -> Option<Term> {
        let highest = self.term().max(self.sequencer.newest_term());
        highest.filter(|term| term.sequencer == self.me && self.is_sequencer())
    }

    /// Whether anyone has lately asked us for a term, so that our observers should watch us closely.
    pub fn is_sequencer(&self) -> bool {
        self.offered_at.lock().is_some_and(|at| self.host.now() - at < 2 * LATELY)
    }

    /// Offers to be a peer's sequencer, if we reach the bucket. Only one who knows that our last term was sealed can
    /// have us begin another.
    pub fn offer_term(&self, least: u64) -> Result<Reply, Refusal> {
        self.health.check()?;
        *self.offered_at.lock() = Some(self.host.now());
        if self.court.avoids(self.me) && self.sequencer.lag() > self.decisions.vote_deadline() {
            return Err(Cause::BucketSlow.into());
        } else if let Some(term) = self.sequencer.sealed_term().filter(|term| term.number >= least) {
            return Ok(Reply::Sealed(term));
        }
        let last = self.sequencer.newest_term();
        let term = self.sequencer.open_term(least).ok_or(Cause::BucketSlow)?;
        if last != Some(term) {
            let cause = match last.filter(|&last| self.term() <= Some(last)) {
                None => "we have become the sequencer",
                Some(last) if self.is_sealed(last) => "the last was sealed",
                Some(last) if least > last.number => "aborts are causing each other",
                Some(_) => "the last has no room",
            };
            tracing::info!(term = term.number, cause, "began a new term");
        }
        let succeeds_another = self.term().is_some_and(|last| last.sequencer != self.me);
        if succeeds_another && self.announced.lock().replace(term) != Some(term) {
            self.peers.tell_all(&Notice::Opened(term));
            self.hear_of_successor(term);
        }
        Ok(Reply::Term(term))
    }

    fn is_avoided(&self, node: IncarnationId) -> bool {
        self.court.avoids(node) || !self.members.roster().live.contains_key(&node)
    }

    /// A sequencer answers from memory. `None` if it has not, once the judge has had the time to say whose fault that is.
    async fn ask_sequencer(
        &self,
        node: IncarnationId,
        request: impl Fn() -> Request,
    ) -> Option<Result<Reply, Refusal>> {
        let answer = async {
            loop {
                match self.peers.call(node, request()).await {
                    Ok(response) => return Some(response.result),
                    Err(_) if !self.members.roster().live.contains_key(&node) => return None,
                    Err(_) => self.host.sleep(TICK / 4).await,
                }
            }
        };
        let given_up = async {
            self.court.avoided(node).await;
            // One that is only slow to write can still tell us what it has decided.
            while !self.peers.is_unresponsive(node) {
                self.host.sleep(TICK / 4).await;
            }
            // If it comes back, it will use its old term until it finds the seals. That must not hold up the
            // transactions that are running again because of its silence.
            self.peers.rejoin_at(node, self.host.now() + self.decisions.vote_deadline() * 3 / 2);
        };
        tokio::select! {
            biased;
            answer = self.host.timeout(self.decisions.vote_deadline(), answer) => answer.flatten(),
            () = given_up => None,
        }
    }

    /// Answers a participant whose transactions are late.
    pub fn report(self: &Arc<Self>, query: DecisionQuery) -> DecisionReport {
        let peers = PeerSequencers(self.clone());
        self.sequencer.expire_orphans(query.term, |node| peers.is_lost(node));
        self.sequencer.report(query)
    }

    /// Has the term's sequencer dismiss a voter. `None` if it is to blame for not doing so.
    pub async fn dismiss(&self, term: Term, voter: IncarnationId) -> Option<Stored> {
        loop {
            match self.ask_sequencer(term.sequencer, || Request::Dismiss(term, voter)).await {
                Some(Ok(Reply::Dismissed(voted))) => return voted,
                None if !self.is_avoided(term.sequencer) => {}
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

    /// Whether to abort the payments that wait for this node, for the sake of those that are built on them.
    pub fn is_past_waiting_for(&self, node: IncarnationId) -> bool {
        self.peers.is_past_waiting_for(node) || self.court.finds_starved(node)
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
        // We ping only those that we observe or call, and a coordinator that has our vote may be neither.
        // But its observers find it silent between any two answers, if its links are slower than the rest.
        let Sequencing { peers, court, .. } = &*self.0;
        self.0.is_past_waiting_for(node)
            || court.gives_up_on(node) && peers.patience(node) <= peers.usual_patience()
    }

    fn is_avoided(&self, node: IncarnationId) -> bool {
        self.0.is_avoided(node)
    }

    async fn ask(&self, query: DecisionQuery) -> Option<DecisionReport> {
        match self.0.ask_sequencer(query.term.sequencer, || Request::Inquire(query.clone())).await? {
            Ok(Reply::Report(report)) => Some(report),
            _ => None,
        }
    }
}
