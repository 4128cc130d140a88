//! Reading several shards at one moment, with no lock and nothing written.
//!
//! Every write has a moment at which it takes effect. A transaction across shards does when its sequencer
//! lists it. A write of one shard does when it is durable, and all before it on that shard have taken effect.
//! No client hears of a write before that moment, so the versions in effect at any one moment are a snapshot.
//! Taking effect is not yet committing: a list can still be lost, and then so are the snapshots that hold it.
//!
//! To find them we ask each owner for its newest durable version, and then ask the sequencer which prepares
//! in those it has not listed yet. That answer is our moment. Each version is cut before its first unlisted
//! prepare. Where there is none, the owner checks that nothing newer has become durable meanwhile. The answers
//! then wait for one bucket round trip, which confirms the owners and stores what was listed.
//!
//! It would be simpler to take each tip under its lock. But a tip may hold a payment that has not reached its
//! other shard yet, and then later writes to all our shards must wait for that payment too. Only an empty
//! transaction makes them do so. That takes two round trips, so it is what we fall back on when the shards
//! keep moving. `models/joint_snapshot.py` checks the rule, and shows what goes wrong with simpler ones.

use std::{sync::Arc, time::Duration};

use front::Cancel;
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use host::{Host, Set};
use pages::Image;
use protocol::{Clock, Cut, Decision, Frontier, IncarnationId, Outcome, Tip, TxnId};

use super::{ballots::merge, coordinator::Coordinator};
use crate::{
    cluster::routes::Router,
    proof::Proven,
    rpc::{
        claims::Claims,
        deadline::Deadline,
        message::{Early, Notice, Reply, Request, Reveal, StartPoint, Task},
        peers::Peers,
        plan::{Anchor, Claim, Goal, Part, Plan, Results, Token},
        refusal::{Cause, Refusal},
    },
    shard::state::Shard,
    shared::Context,
};

/// An attempt fails if a write becomes durable on one of the shards within three network round trips.
const ATTEMPTS: usize = 4;
/// For so long it makes up to four times as many, which is still less than the fallback adds.
const PERSEVERE_FOR: Duration = Duration::from_millis(40);
const ASK_AGAIN: Duration = Duration::from_millis(5);
const PARTS_AT_ONCE: usize = 64;

/// Runs transactions that only read, and the joint snapshots of interactive ones.
pub struct JointSnapshots {
    host: Host,
    me: IncarnationId,
    clock: Arc<Clock>,
    claims: Claims,
    peers: Arc<Peers>,
    router: Arc<Router>,
    coordinator: Arc<Coordinator>,
}

impl JointSnapshots {
    pub fn new(
        cx: &Context,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        coordinator: &Arc<Coordinator>,
    ) -> Arc<Self> {
        let (peers, router, coordinator) = (peers.clone(), router.clone(), coordinator.clone());
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            clock: cx.shared.clock.clone(),
            claims: cx.shared.claims.clone(),
            peers,
            router,
            coordinator,
        })
    }

    /// Pins one moment, and runs each part on its pin. The pins stay only if they are the plan's goal.
    pub async fn run(&self, plan: &Plan, cancel: &Cancel) -> Result<Reply, Refusal> {
        if !plan.is_sound() {
            return Err(Refusal::unexpected(Reply::Done));
        }
        let mut pins: Vec<_> = plan.parts.iter().map(|_| Token::new(&self.host)).collect();
        // Pins that are to stay have the claim of their transaction.
        let ours = self.claims.open(Token::new(&self.host));
        let claim = plan.parts.first().and_then(|part| part.claim).unwrap_or(ours.of(self.me));
        let results = async {
            if self.pin_without_locks(plan, &pins, claim, cancel).await? {
                let (parts, anchors) = self.run_parts(plan, &pins, cancel).await?;
                // A sequence's values are given out before their reservation is durable, so only a tip shows them all.
                if plan.goal == Goal::Pin || !parts.iter().any(Proven::has_read_sequence) {
                    return Ok((Proven::jointly(parts, |parts| merge(plan, parts)), anchors));
                }
            }
            self.unpin(plan, &pins);
            pins = self.pin_under_locks(plan, claim, cancel).await?;
            let (parts, anchors) = self.run_parts(plan, &pins, cancel).await?;
            Ok((Proven::jointly(parts, |parts| merge(plan, parts)), anchors))
        };
        match (results.await, plan.goal) {
            (Ok((results, anchors)), Goal::Pin) => Ok(Reply::Anchored(results, anchors)),
            // It has waited for a locked row. On a busy one, every snapshot would be too old by then.
            (Err(Refusal::Outdated), Goal::Commit | Goal::Rollback) => {
                self.unpin(plan, &pins);
                Box::pin(self.coordinator.coordinate(plan, Deadline::of_arrival(self.host.now()), cancel))
                    .await
            }
            (results, _) => {
                self.unpin(plan, &pins);
                results.map(|(results, _)| Reply::Results(results))
            }
        }
    }

    /// The same rule for one of our own shards alone. A read of the newest durable version is right too, but it
    /// would wait for prepares that are still waiting for their other shards.
    pub async fn version_in_effect(&self, shard: &Shard) -> Result<Tip<Image>, Cause> {
        let frontier = [shard.state.lock().history.frontier()];
        let unlisted = self.unlisted(&frontier).await;
        shard.serve(self.host.now(), |state| {
            let cut = unlisted.and_then(|unlisted| state.history.cut(cut_of(&frontier[0], &unlisted)));
            let in_effect = cut.unwrap_or_else(|| state.history.newest_durable());
            state.history.taking_in(self.clock.ordered(), in_effect)
        })
    }

    /// Waits until every joint snapshot holds this version, or if it is rewound a later one. That is a round trip before it has settled.
    pub async fn await_effect(&self, shard: &Shard, mut version: Tip<Image>) -> Result<(), Cause> {
        loop {
            let gate = version.gate();
            gate.wait().await;
            let outcome = version.depends_on.clone().filter(|it| it.get() != Some(Decision::Commit));
            let frontier =
                Frontier { version: version.version, undecided: outcome.iter().map(Outcome::txn).collect() };
            let is_listed = self.unlisted(&[frontier]).await.is_some_and(|unlisted| unlisted.is_empty());
            if !gate.is_durable() || outcome.is_some_and(|it| it.get() == Some(Decision::Abort)) {
                version = shard.tip(self.host.now())?;
            } else if is_listed {
                return Ok(());
            }
            self.host.sleep(ASK_AGAIN).await;
        }
    }

    /// Returns whether it succeeded.
    async fn pin_without_locks(
        &self,
        plan: &Plan,
        pins: &[Token],
        claim: Claim,
        cancel: &Cancel,
    ) -> Result<bool, Refusal> {
        let began = self.host.now();
        for _ in
            (0..4 * ATTEMPTS).take_while(|&made| made < ATTEMPTS || self.host.now() - began < PERSEVERE_FOR)
        {
            let mut frontiers =
                try_join_all(plan.parts.iter().map(|part| self.frontier(part, cancel))).await?;
            // The busiest is our own, and has probably moved on while the others answered.
            for (part, frontier) in plan.parts.iter().zip(&mut frontiers) {
                if self.router.route(&part.shard).node == self.me {
                    *frontier = self.frontier(part, cancel).await?;
                }
            }
            let Some(unlisted) = self.unlisted(&frontiers).await else { break };
            let pin = async |index: usize| {
                let (part, cut) = (&plan.parts[index], cut_of(&frontiers[index], &unlisted));
                let task = Task::Pin { pin: pins[index], cut, claim, reads: part.terms.reads };
                match self.ask(part, task, cancel).await? {
                    Reply::Cut(is_pinned) => Ok(is_pinned),
                    reply => Err(Refusal::unexpected(reply)),
                }
            };
            // Each call runs to its end, or a late one could replace the next attempt's pin.
            let pinned: Result<Vec<_>, _> = join_all((0..pins.len()).map(pin)).await.into_iter().collect();
            if !pinned?.contains(&false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn frontier(&self, part: &Part, cancel: &Cancel) -> Result<Frontier, Refusal> {
        match self.ask(part, Task::Frontier, cancel).await? {
            Reply::Frontier(frontier) => Ok(frontier),
            reply => Err(Refusal::unexpected(reply)),
        }
    }

    /// `None` if the sequencer is silent, or the prepares belong to several terms.
    async fn unlisted(&self, frontiers: &[Frontier]) -> Option<Set<TxnId>> {
        let undecided: Vec<_> = frontiers.iter().flat_map(|frontier| &frontier.undecided).copied().collect();
        let Some(sequencer) = undecided.first().map(|txn| txn.term.sequencer) else {
            return Some(Set::default());
        };
        let call = self.peers.call(sequencer, Request::Unlisted(undecided));
        match self.host.timeout(self.peers.patience(sequencer), call).await?.ok()?.result {
            Ok(Reply::Unlisted(unlisted)) => unlisted.map(Set::from_iter),
            _ => None,
        }
    }

    /// Commits an empty transaction, which pins each tip. No statement runs under the locks.
    async fn pin_under_locks(
        &self,
        plan: &Plan,
        claim: Claim,
        cancel: &Cancel,
    ) -> Result<Vec<Token>, Refusal> {
        let bare = |part: &Arc<Part>| {
            let (creates, terms, claim) = (part.creates, part.terms.clone(), Some(claim));
            Arc::new(Part { creates, terms, claim, ..Part::new(part.shard.clone()) })
        };
        let empty = Plan { parts: plan.parts.iter().map(bare).collect(), order: Vec::new(), goal: Goal::Pin };
        match Box::pin(self.coordinator.coordinate(&empty, Deadline::of_arrival(self.host.now()), cancel))
            .await?
        {
            Reply::Pinned(_, pins) => Ok(pins),
            reply => Err(Refusal::unexpected(reply)),
        }
    }

    /// Many at once, so that they fetch their pages together. Slow parts can then queue behind each other for
    /// their tenant's few threads until they are refused, and those go again one at a time.
    async fn run_parts(
        &self,
        plan: &Plan,
        pins: &[Token],
        cancel: &Cancel,
    ) -> Result<(Vec<Proven<Results>>, Vec<(Token, Anchor)>), Refusal> {
        let step = |index: usize| self.step(&plan.parts[index], pins[index], cancel);
        let first_try = |index| async move {
            match step(index).await {
                Err(Refusal::Retry(Cause::Overloaded, _)) => Ok(None),
                results => results.map(Some),
            }
        };
        let tried: Vec<_> =
            stream::iter(0..pins.len()).map(first_try).buffered(PARTS_AT_ONCE).try_collect().await?;
        let mut parts = Vec::with_capacity(pins.len());
        for (index, results) in tried.into_iter().enumerate() {
            parts.push(if let Some(results) = results { results } else { step(index).await? });
        }
        Ok(parts.into_iter().unzip())
    }

    async fn step(
        &self,
        part: &Arc<Part>,
        pin: Token,
        cancel: &Cancel,
    ) -> Result<(Proven<Results>, (Token, Anchor)), Refusal> {
        let reveal = Reveal { early: Early::Nothing, when_settled: true };
        match self
            .ask(
                part,
                Task::Step { part: part.clone(), pin, start_point: StartPoint::Pinned, reveal },
                cancel,
            )
            .await
        {
            Ok(Reply::Anchored(results, anchors)) if anchors.len() == 1 => Ok((results, anchors[0])),
            Ok(reply) => Err(Refusal::unexpected(reply)),
            // The client has seen nothing of this pin, so its node may simply try again.
            Err(Refusal::Retry(Cause::PinLost, _)) => Err(Cause::Moving.into()),
            Err(refusal) => Err(refusal),
        }
    }

    async fn ask(&self, part: &Part, task: Task, cancel: &Cancel) -> Result<Reply, Refusal> {
        self.router.ask_owner(&part.shard, task, part.creates, cancel).await.map(|(_, reply)| reply)
    }

    fn unpin(&self, plan: &Plan, pins: &[Token]) {
        for (part, &pin) in plan.parts.iter().zip(pins) {
            self.peers.tell(self.router.route(&part.shard).node, Notice::Unpin(pin, None));
        }
    }
}

fn cut_of(frontier: &Frontier, unlisted: &Set<TxnId>) -> Cut {
    let first_unlisted = frontier.undecided.iter().find(|txn| unlisted.contains(txn));
    first_unlisted.map_or(Cut::At(frontier.version), |&txn| Cut::Before(txn))
}
