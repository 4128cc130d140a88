//! A reader of the change feed. It asks one shard's [owner](crate::txn::changes) for each window, or every group's.
//!
//! A group that does not exist has no owner to promise anything. So the fleet's window ends at a moment that every node's
//! clock has passed, and the roll of groups is read only after that. `models/feed.py` checks this.

use std::{sync::Arc, time::Duration};

use front::{Cancel, Feed, PATIENCE, Scope, Window, slot_is_lost};
use futures::future::{BoxFuture, join_all};
use host::{Instant, TICK};
use protocol::{Following, ShardId, Timestamp};
use sql::ALWAYS_THERE;
use values::{SqlError, SqlState};

use super::windows::{of_groups, share_of_bytes};
use crate::{
    incarnation::{Incarnation, Incarnations},
    rpc::{
        changes::{GroupsWindow, ShardWindow},
        message::{Reply, Request, Task},
        refusal::{Cause, Refusal},
    },
};

/// Between two of the fleet's windows that reach the present. Each costs a PUT, two LISTs, and a log write at each idle node.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_IF_EMPTY: Duration = Duration::from_secs(1);

const TOO_OLD: &str = "Its position is older than bucketbound.retention.";
const GIVEN_UP: &str = "This cluster was promoted, and may lack commits that the slot has sent.";
const NOT_CAPTURED: &str = "The changes after its position were not captured.";

pub struct Reader {
    node: Arc<Incarnations>,
    /// The last moment that every clock is known to have passed, and what the retention record said afterwards.
    agreed: Option<(Timestamp, Following)>,
    agrees_next_at: Instant,
    /// How long a window of the fleet should be, once one has been cut short. What other owners send beyond a cut is wasted.
    span: Duration,
}

impl Reader {
    pub fn new(node: Arc<Incarnations>) -> Self {
        Self { node, agreed: None, agrees_next_at: Instant::default(), span: Duration::MAX }
    }

    /// `None`, after a pause, if it is worth trying again. Each try goes through the node's present incarnation.
    async fn settle<T>(&self, began: Instant, tried: Result<T, Refusal>) -> Option<Result<T, SqlError>> {
        match tried {
            Ok(done) => Some(Ok(done)),
            Err(Refusal::Failed(error)) if error.state == SqlState::INVALID_PARAMETER => {
                Some(Err(slot_is_lost(TOO_OLD)))
            }
            Err(refusal @ (Refusal::Failed(_) | Refusal::NoSuchShard(_))) => Some(Err(refusal.into_error())),
            Err(refusal) if self.node.shared.host.now() - began > PATIENCE => Some(Err(refusal.into_error())),
            Err(_) => {
                self.node.shared.host.sleep(TICK).await;
                None
            }
        }
    }

    async fn try_to_read(&mut self, scope: &Scope, after: Timestamp, waits: bool) -> Result<Window, Refusal> {
        let (node, retention) = (self.node.current(), self.node.shared.retention.clone());
        if !retention.has_been_read() {
            node.timekeeper.consult(retention.newest()).await?;
        }
        // What has expired is missed where it is read, so an old record will do until it says so.
        let is_too_old = |policy| after < retention.oldest(policy);
        if is_too_old(retention.known()) && is_too_old(node.timekeeper.consult(retention.newest()).await?) {
            return Err(slot_is_lost(TOO_OLD).into());
        } else if retention.was_given_up(after) {
            return Err(slot_is_lost(GIVEN_UP).into());
        }
        let patterns = match scope {
            Scope::Database(name) => {
                let mut window = of_shard(&node, name, ShardWindow { after: Some(after), waits }).await?;
                // It has come from a peer. A crowd that waited for room with theirs in hand would hold any amount.
                if !window.is_counted {
                    node.feeder.rooms.take(name, window.size_in_bytes())?.tie(&mut window);
                }
                return Ok(window);
            }
            Scope::Fleet(patterns) => patterns.clone(),
        };
        let (present, following) = match self.agreed.filter(|(moment, _)| *moment > after) {
            Some(agreed) => agreed,
            None => {
                node.host.sleep_until(self.agrees_next_at).await;
                self.agrees_next_at = node.host.now() + PAUSE;
                let present = node.timekeeper.agree().await?;
                node.timekeeper.consult(retention.newest()).await?;
                *self.agreed.insert((present, retention.following().unwrap_or_default()))
            }
        };
        if following.since.is_none_or(|since| since > after) {
            return Err(slot_is_lost(NOT_CAPTURED).into());
        }
        let through = present.min(after.plus(self.span));
        let most_bytes = share_of_bytes(&node, node.members.roster().live.len(), 1);
        let asked = GroupsWindow { groups: Vec::new(), after, through, patterns, most_bytes };
        let (commits, reached) = of_groups(&node, following.roll.groups(), asked).await?;
        let mut window = Window { commits, through: reached.0, ..Window::default() };
        node.feeder.rooms.insist(ALWAYS_THERE, window.size_in_bytes()).tie(&mut window);
        self.span = match window.through < through.0 {
            true => Timestamp(window.through).since(after),
            false => self.span.saturating_mul(2),
        };
        window.is_current = window.through == present.0;
        if waits && window.is_current && window.commits.is_empty() {
            self.agrees_next_at = node.host.now() + PAUSE_IF_EMPTY;
        }
        Ok(window)
    }

    async fn try_to_begin(&self, scope: &Scope) -> Result<Window, Refusal> {
        let (node, retention) = (self.node.current(), &self.node.shared.retention);
        if let Scope::Database(name) = scope {
            let window = of_shard(&node, name, ShardWindow { after: None, waits: false }).await?;
            return window.identity.map(|_| window).ok_or(Cause::Rewound.into());
        }
        let asked = node.timekeeper.consult(retention.ask_to_follow()).await?.ok_or(Cause::Conflict)?;
        let mut listed = Vec::new();
        if asked.since.is_none() {
            node.health.within_deadline(node.members.refresh()).await?;
            tell_everyone(&node).await.then_some(()).ok_or(Cause::Unreachable)?;
            listed = protocol::all_groups(&node.bucket).await;
        }
        let present = node.timekeeper.agree().await?;
        node.timekeeper.consult(retention.begin_following(asked, present, &listed)).await?;
        let has_begun = retention.following().and_then(|it| it.since).is_some_and(|since| since <= present);
        has_begun
            .then(|| Window { through: present.0, is_current: true, ..Window::default() })
            .ok_or(Cause::Conflict.into())
    }
}

impl Feed for Reader {
    fn begin(&mut self, scope: Scope) -> BoxFuture<'_, Result<Window, SqlError>> {
        Box::pin(async move {
            let began = self.node.shared.host.now();
            loop {
                if let Some(begun) = self.settle(began, self.try_to_begin(&scope).await).await {
                    return begun;
                }
            }
        })
    }

    fn read(&mut self, scope: Scope, after: u64, waits: bool) -> BoxFuture<'_, Result<Window, SqlError>> {
        Box::pin(async move {
            let began = self.node.shared.host.now();
            loop {
                let tried = self.try_to_read(&scope, Timestamp(after), waits).await;
                if let Some(read) = self.settle(began, tried).await {
                    return read;
                }
            }
        })
    }

    fn oldest(&mut self) -> BoxFuture<'_, Result<(u64, u64), SqlError>> {
        Box::pin(async {
            let (node, retention) = (self.node.current(), &self.node.shared.retention);
            let policy =
                node.timekeeper.consult(retention.newest_for_many()).await.map_err(Refusal::into_error)?;
            let oldest = retention.oldest(policy).max(retention.forced_at().unwrap_or_default());
            let since = retention.following().and_then(|it| it.since);
            Ok((oldest.0, since.map_or(u64::MAX, |since| since.max(oldest).0)))
        })
    }

    fn end<'f>(
        &'f mut self,
        is_unused: BoxFuture<'f, Result<bool, SqlError>>,
    ) -> BoxFuture<'f, Result<(), SqlError>> {
        Box::pin(async {
            let (node, retention) = (self.node.current(), &self.node.shared.retention);
            node.timekeeper.consult(retention.newest()).await.map_err(Refusal::into_error)?;
            if let Some(seen) = retention.following()
                && is_unused.await?
            {
                node.timekeeper.consult(retention.end_following(seen)).await.map_err(Refusal::into_error)?;
                tell_everyone(&node).await;
            }
            Ok(())
        })
    }
}

/// Returns whether every node now captures as the newest retention record says.
async fn tell_everyone(node: &Incarnation) -> bool {
    let responses =
        join_all(node.peers.everyone().into_iter().map(|peer| node.peers.call(peer, Request::Capture))).await;
    responses.into_iter().all(|response| response.is_ok_and(|response| response.result.is_ok()))
}

async fn of_shard(node: &Incarnation, name: &Arc<str>, asked: ShardWindow) -> Result<Window, Refusal> {
    match node
        .router
        .ask_owner(&ShardId(name.clone()), Task::Changes(asked), false, &Cancel::default())
        .await?
    {
        (_, Reply::Changes(changes)) => Ok(changes.into_inner().window),
        (_, reply) => Err(Refusal::unexpected(reply)),
    }
}
