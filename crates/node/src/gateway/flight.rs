//! The first try of a whole transaction, which nearly always succeeds. It keeps none of the statements, so
//! another try needs them again from the session.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use front::{Cancel, Forwarded, Layout, Outcome};
use futures::FutureExt;
use host::{Counted, Instant, Stage};
use protocol::ShardId;

use super::draft::Draft;
use crate::{
    incarnation::Incarnation,
    metrics::Kind,
    rpc::{
        call::Asked,
        deadline::Deadline,
        message::{Reply, Request, Task},
        plan::{Goal, Results},
        refusal::{Cause, Refusal},
    },
};

const FORWARDED_SINCE_FORMAT: u8 = 14;

/// Turns a [`Request::Forwarded`] into the task that it stands for, and says how its answers are to be written. From there on it is
/// like any other, so its limits, its locks and its errors have one implementation.
pub fn expand(request: Request, layout: &mut Option<Layout>) -> Request {
    match request {
        Request::Forwarded { shard, statements, patience } if statements.firsts().next().is_some() => {
            let mut draft = Draft::default();
            *layout = Some(statements.expand(|routed| draft.add([routed])));
            let creates = draft.parts.iter().any(|part| part.shard == shard && part.creates);
            Request::Owner {
                shard,
                task: Task::of(&draft.plan(Goal::Commit)),
                patience,
                creates,
                resolve: false,
            }
        }
        other => other,
    }
}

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
        statements: Forwarded,
        time: Option<Duration>,
    ) -> Option<Self> {
        let (host, terms) = (&incarnation.host, &statements.firsts().next()?.terms);
        let (asked_at, mut waited) = (host.now(), Duration::ZERO);
        let counted = match &terms.tenant {
            Some(merchant) => Some(Box::new(incarnation.shared.under_way.begin(merchant).now_or_never()?)),
            None if incarnation.pacing.may_apply() => return None,
            None => None,
        };
        let mut shards = Vec::from_iter(statements.firsts().map(|it| ShardId(it.database.clone())));
        shards.dedup();
        let (shard, kind) = match &shards[..] {
            [only] if statements.firsts().any(|it| it.statement.may_write()) => (only.clone(), Kind::Write),
            [only] => (only.clone(), Kind::Read),
            several => {
                let busiest = several.iter().max_by_key(|it| incarnation.coordinator.locking.place_of(it))?;
                (busiest.clone(), Kind::CrossDatabase)
            }
        };
        let node = incarnation.router.route(&shard).usual(incarnation.me)?;
        (!shards.iter().any(|shard| incarnation.router.is_troubled(shard))).then_some(())?;
        let mut admitted = Ok(());
        if !incarnation.admission.is_open(host, Stage::Clients) {
            admitted = Box::pin(incarnation.admit_on(terms, Stage::Clients)).await;
            waited = host.now() - asked_at;
        }
        let asked = admitted.and_then(|()| {
            let patience = Deadline::of_arrival(asked_at).left(asked_at + waited);
            let mut request = Request::Forwarded { shard: shard.clone(), statements, patience };
            if bucket::format::active() < FORWARDED_SINCE_FORMAT {
                request = expand(request, &mut None);
            }
            incarnation
                .peers
                .launch(node, request, time.map(|it| it.saturating_sub(waited)))
                .ok_or(Cause::Unreachable)
        });
        Some(Self { shard, incarnation, asked, kind, asked_at, counted })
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
