//! The first try of a whole transaction, which nearly always succeeds. It keeps none of the statements, so
//! another try needs them again from the session.
//!
//! One that has been lent its client's socket goes in a [batch](crate::rpc::batch), and is heard of again only if it has no replies.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use front::{Cancel, Direct, Outcome};
use futures::FutureExt;
use host::{Counted, Instant, Stage};
use protocol::ShardId;

use super::overdue;
use crate::{
    incarnation::Incarnation,
    metrics::Kind,
    rpc::{
        batch::Entry,
        call::{Asked, CallError, Letter, Recipient, Submitted},
        deadline::Deadline,
        message::{Reply, Request, Task},
        plan::{Plan, Results},
        refusal::Refusal,
    },
};

pub struct Flight {
    incarnation: Arc<Incarnation>,
    shard: ShardId,
    way: Way,
    kind: Kind,
    pub(super) asked_at: Instant,
    pub(super) counted: Option<Box<Counted>>,
}

enum Way {
    Asked(Asked),
    /// If it is still so once its loan has ended, the call has been lost.
    Batched(Submitted),
    NotSent,
    Refused(Box<Refusal>),
}

impl Flight {
    /// `None` at once if the transaction must wait for anything but admission.
    pub(super) async fn launch(
        incarnation: Arc<Incarnation>,
        plan: Arc<Plan>,
        time: Option<Duration>,
        direct: Option<Direct<'_>>,
    ) -> Option<Self> {
        let (host, kind) = (&incarnation.host, Kind::of(&plan)?);
        let (asked_at, mut waited) = (host.now(), Duration::ZERO);
        let mut counted = match &plan.parts[0].terms.tenant {
            Some(merchant) => Some(Box::new(incarnation.shared.under_way.begin(merchant).now_or_never()?)),
            None if incarnation.pacing.may_apply() => return None,
            None => None,
        };
        let part = if let [only] = &plan.parts[..] {
            only
        } else {
            incarnation.coordinator.locking.coordinating(&plan)
        };
        let node = incarnation.router.route(&part.shard).usual(incarnation.me)?;
        (!plan.parts.iter().any(|part| incarnation.router.is_troubled(&part.shard))).then_some(())?;
        let mut admitted = Ok(());
        if !incarnation.admission.is_open(host, Stage::Clients) {
            admitted = Box::pin(async { incarnation.admit(Stage::Clients, &Task::of(&plan)).await }).await;
            waited = host.now() - asked_at;
        }
        let patience = Deadline::of_arrival(asked_at).left(asked_at + waited);
        let (time_left, peers) = (time.map(|it| it.saturating_sub(waited)), &incarnation.peers);
        let way = match (admitted, direct, &plan.parts[..]) {
            (Err(cause), ..) => Way::Refused(Box::new(cause.into())),
            (Ok(()), Some(Direct { form, loan }), [part]) if peers.takes_batches(node) => {
                let (form, heat) = (Bytes::copy_from_slice(form), incarnation.router.heat(&part.shard));
                let entry = Entry { part: part.clone(), form, patience, time_left, heat };
                let recipient = Recipient {
                    loan,
                    counted: counted.take(),
                    may_write: matches!(kind, Kind::Write),
                    asked_at,
                };
                // It is no longer counted, so it must begin afresh.
                Way::Batched(peers.submit(node, &entry, recipient)?)
            }
            (Ok(()), ..) => {
                let (shard, task) = (part.shard.clone(), Task::of(&plan));
                let request = Request::Owner { shard, task, patience, creates: part.creates, resolve: false };
                peers.launch(node, request, time_left).map_or(Way::NotSent, Way::Asked)
            }
        };
        Some(Self { shard: part.shard.clone(), incarnation, way, kind, asked_at, counted })
    }

    /// See [`front::Backend::attend`].
    pub(super) async fn attend(&mut self, cancel: &Cancel) {
        let Way::Batched(submitted) = &self.way else { return std::future::pending().await };
        cancel.wait().await;
        submitted.cancel();
        let may_commit = !matches!(self.kind, Kind::Read);
        self.way =
            Way::Refused(Box::new(overdue::give_up(&self.incarnation.shared, &self.shard, may_commit).await));
    }

    pub(super) fn take_back(&mut self, letter: front::Letter) {
        let Letter { returned, counted } = *letter.downcast().expect("only its recipient has its loan");
        (self.way, self.counted) = (Way::Asked(Asked::ended(returned)), counted);
    }

    pub(super) fn poll(&mut self, context: &mut Context) -> Poll<Option<Outcome>> {
        let Way::Asked(asked) = &mut self.way else { return Poll::Ready(None) };
        let Some((outcome, heat)) = ready!(asked.poll_answers(context)) else { return Poll::Ready(None) };
        let Incarnation { router, shared, host, .. } = &*self.incarnation;
        heat.inspect(|&heat| router.set_heat(&self.shard, heat));
        shared.metrics.time(self.kind, &Ok(Results::default()), host.now() - self.asked_at);
        Poll::Ready(Some(outcome))
    }

    /// Waits for the end of this try at `task`. It is `None` if no owner has had it.
    pub(super) async fn land(self, task: &Task, cancel: &Cancel) -> Option<Result<Reply, Refusal>> {
        let response = match self.way {
            Way::Asked(asked) => asked.response(&self.incarnation.host, Some(cancel)).await,
            Way::Batched(_) => Err(CallError::Lost),
            Way::NotSent => return None,
            Way::Refused(refusal) => return Some(Err(*refusal)),
        };
        let heard = self.incarnation.router.hear(&self.shard, task, response);
        Some(heard).filter(|heard| !matches!(heard, Err(Refusal::Elsewhere(_))))
    }
}
