//! Committing across shards, such as a payment, as its coordinator sees it.
//!
//! 1. [Lock](super::locking) each shard, and run its part there.
//! 2. Ask each [participant](super::participant) to prepare, which the last has done as it ran. It releases its lock
//!    at once, and votes when its prepare is durable.
//! 3. Propose the transaction to the sequencer, with the undecided transactions that the votes named.
//! 4. Wait for the decision to be stored, then tell the participants and answer the client.
//!
//! That is two waits for the bucket, and no lock is held during either. Nor has the transaction a task during them:
//! from step 2 it is one of the [ballots](super::ballots), and it comes back here only if it has aborted.

use std::{ops::Range, sync::Arc, time::Duration};

use front::Cancel;
use host::{Host, Work};
use protocol::{Decisions, VOTE_TIME};
use tokio::sync::oneshot;

use super::{
    ballots::Ballots,
    locking::{Locking, Progress, must_finish},
    sequencing::Sequencing,
};
use crate::{
    cluster::routes::Router,
    health::Health,
    metrics::Awaited,
    rpc::{
        call::{Caller, Returned, Waiting},
        deadline::Deadline,
        link::HANG_UP_AFTER,
        message::{Reply, Response},
        peers::Peers,
        plan::Plan,
        refusal::{Cause, Refusal},
    },
    shard::state::Shard,
    shared::{Context, Shared},
};

/// A gateway tries again only in a transaction's first second. One that has waited its turn or done slow work would be
/// refused very late, for trouble that is not its fault, so we run it again ourselves.
const RERUNS: usize = 3;
/// A participant that has been away refuses us while it [rejoins](Peers::is_rejoining). So many more outlast that.
const RERUNS_FOR_A_REJOINER: usize = HANG_UP_AFTER.as_millis().div_ceil(VOTE_TIME.as_millis()) as usize;

/// A transaction across shards, with what its attempts so far have taught us.
struct Payment {
    plan: Arc<Plan>,
    deadline: Deadline,
    caller: Caller,
    /// The one whose heat the caller is told.
    shard: Option<Arc<Shard>>,
    progress: Vec<Progress>,
    behind_rows: Option<Arc<()>>,
    reruns: Range<usize>,
    for_a_rejoiner: Range<usize>,
}

impl Payment {
    fn end(self, result: Result<Reply, Refusal>) {
        self.caller.respond(Response { result, heat: self.shard.map(|shard| shard.heat()) });
    }
}

/// Takes a transaction across shards from its first lock to its answer.
pub struct Coordinator {
    shared: Arc<Shared>,
    host: Host,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    sequencing: Arc<Sequencing>,
    pub locking: Locking,
    ballots: Arc<Ballots>,
}

impl Coordinator {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        sequencing: &Arc<Sequencing>,
    ) -> Arc<Self> {
        let ballots = Ballots::new(cx, health, peers, sequencing);
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            sequencing: sequencing.clone(),
            locking: Locking::new(cx, peers, router, sequencing, &ballots),
            ballots,
        })
    }

    /// For a caller that has a task to wait in.
    pub async fn coordinate(
        self: &Arc<Self>,
        plan: &Plan,
        deadline: Deadline,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let (respond, returned) = oneshot::channel();
        let caller = Caller::here(cancel.clone(), Waiting::Task(respond));
        self.begin(Arc::new(plan.clone()), deadline, None, caller).await;
        match returned.await {
            Ok(Returned::Whole(response)) => response.result,
            _ => Err(Refusal::unknown(Cause::Fenced)),
        }
    }

    /// Returns once the prepares have been sent. The caller gets its response in due course.
    pub async fn begin(
        self: &Arc<Self>,
        plan: Arc<Plan>,
        deadline: Deadline,
        shard: Option<Arc<Shard>>,
        caller: Caller,
    ) {
        if !plan.is_sound() {
            return caller.refuse(Refusal::unexpected(Reply::Done));
        }
        let progress = Progress::before_any_attempt(&plan);
        let (reruns, for_a_rejoiner) = (0..RERUNS, 0..RERUNS_FOR_A_REJOINER);
        self.attempt(Payment {
            plan,
            deadline,
            caller,
            shard,
            progress,
            behind_rows: None,
            reruns,
            for_a_rejoiner,
        })
        .await;
    }

    async fn attempt(self: &Arc<Self>, mut payment: Payment) {
        let Payment { plan, deadline, caller: Caller { cancel, .. }, progress, behind_rows, .. } =
            &mut payment;
        // Finding a sequencer can take a while, so it too happens before the locks.
        let locked = async {
            self.health.unless_canceled(cancel, async { Ok(self.sequencing.await_term().await?) }).await?;
            self.locking.lock_all(plan, progress, *deadline, cancel, behind_rows).await
        };
        let (began, locked) = (self.host.now(), locked.await);
        self.shared.metrics.waited(Awaited::AllLocks, self.host.now() - began);
        let (held, agreed) = match locked {
            Ok(locks) => locks.into_held(),
            Err(refusal) => return self.rerun_or_refuse(payment, refusal, false),
        };
        let this = Arc::downgrade(self);
        self.ballots.open(payment.plan.clone(), held, agreed, move |decided| match decided {
            Err(refusal) if let Some(this) = this.upgrade() => this.rerun_or_refuse(payment, refusal, true),
            decided => payment.end(decided),
        });
    }

    fn rerun_or_refuse(self: &Arc<Self>, mut payment: Payment, refusal: Refusal, had_locks: bool) {
        let Refusal::Retry(cause, _) = refusal else { return payment.end(Err(refusal)) };
        // A lock that we had has lapsed only if its owner took us for silent.
        let was_silence =
            matches!(cause, Cause::Unreachable | Cause::Silent) || cause == Cause::LockBusy && had_locks;
        let pause = match cause {
            Cause::Rewound => Duration::ZERO,
            Cause::Moving if payment.behind_rows.is_some() => {
                return payment.end(Err(refusal.after_a_wait()));
            }
            // While a refusal can still be prompt, it is better than another try.
            _ if !payment.deadline.has_passed(self.host.now()) => return payment.end(Err(refusal)),
            Cause::BucketSlow => self.decisions.vote_deadline(),
            // A node that is short of processors is often silent for a moment.
            _ if was_silence => {
                payment.progress.iter_mut().for_each(|part| part.is_overdue = true);
                self.decisions.vote_deadline()
            }
            _ => return payment.end(Err(refusal)),
        };
        let may_rerun = payment.reruns.next().is_some()
            || cause == Cause::Unreachable && payment.for_a_rejoiner.next().is_some();
        if !must_finish(&payment.progress) || payment.caller.cancel.initialized() || !may_rerun {
            return payment.end(Err(refusal));
        }
        let this = self.clone();
        self.host.spawn_for(Work::Payments, async move {
            if !pause.is_zero() {
                this.host.sleep(pause).await;
            }
            this.attempt(payment).await;
        });
    }
}
