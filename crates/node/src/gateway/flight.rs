//! The first try of a whole transaction, which nearly always succeeds. It keeps none of the statements, so
//! another try needs them again from the session.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use front::{Cancel, Outcome};
use futures::FutureExt;
use host::{Counted, Instant, Stage};
use protocol::ShardId;

use crate::{
    incarnation::Incarnation,
    metrics::Kind,
    rpc::{
        call::Asked,
        deadline::Deadline,
        message::{Reply, Request, Task},
        plan::{Plan, Results},
        refusal::{Cause, Refusal},
    },
};

pub struct Flight {
    incarnation: Arc<Incarnation>,
    shard: ShardId,
    asked: Result<Asked, Cause>,
    kind: Kind,
    pub(super) asked_at: Instant,
    pub(super) counted: Option<Box<Counted>>,
}

impl Flight {
    /// `None` at once if the transaction must wait for anything but admission.
    pub(super) async fn launch(
        incarnation: Arc<Incarnation>,
        plan: Arc<Plan>,
        time: Option<Duration>,
    ) -> Option<Self> {
        let (host, kind) = (&incarnation.host, Kind::of(&plan)?);
        let (asked_at, mut waited) = (host.now(), Duration::ZERO);
        let counted = match &plan.parts[0].terms.tenant {
            Some(merchant) => Some(Box::new(incarnation.shared.under_way.begin(merchant).now_or_never()?)),
            None if incarnation.pacing.may_apply() => return None,
            None => None,
        };
        let part =
            if let [only] = &plan.parts[..] { only } else { incarnation.coordinator.locking.busiest(&plan) };
        let node = incarnation.router.route(&part.shard).usual(incarnation.me)?;
        (!plan.parts.iter().any(|part| incarnation.router.is_troubled(&part.shard))).then_some(())?;
        let mut admitted = Ok(());
        if !incarnation.admission.is_open(host, Stage::Clients) {
            admitted = Box::pin(async { incarnation.admit(Stage::Clients, &Task::of(&plan)).await }).await;
            waited = host.now() - asked_at;
        }
        let asked = admitted.and_then(|()| {
            let (shard, task) = (part.shard.clone(), Task::of(&plan));
            let patience = Deadline::of_arrival(asked_at).left(asked_at + waited);
            let request = Request::Owner { shard, task, patience, creates: part.creates, resolve: false };
            incarnation
                .peers
                .launch(node, request, time.map(|it| it.saturating_sub(waited)))
                .ok_or(Cause::Unreachable)
        });
        Some(Self { shard: part.shard.clone(), incarnation, asked, kind, asked_at, counted })
    }

    pub(super) fn poll(&mut self, context: &mut Context) -> Poll<Option<Outcome>> {
        let Ok(asked) = &mut self.asked else { return Poll::Ready(None) };
        let Some((outcome, heat)) = ready!(asked.poll_answers(context)) else { return Poll::Ready(None) };
        let Incarnation { router, shared, host, .. } = &*self.incarnation;
        heat.inspect(|&heat| router.set_heat(&self.shard, heat));
        shared.metrics.time(self.kind, &Ok(Results::default()), host.now() - self.asked_at);
        Poll::Ready(Some(outcome))
    }

    /// Waits for the end of this try at `task`. It is `None` if no owner has had it.
    pub(super) async fn land(self, task: &Task, cancel: &Cancel) -> Option<Result<Reply, Refusal>> {
        let response = match self.asked {
            Ok(asked) => asked.response(&self.incarnation.host, Some(cancel)).await,
            Err(Cause::Unreachable) => return None,
            Err(cause) => return Some(Err(cause.into())),
        };
        let heard = self.incarnation.router.hear(&self.shard, task, response);
        Some(heard).filter(|heard| !matches!(heard, Err(Refusal::Elsewhere(_))))
    }
}
