//! A session's place among the notifications of one database, or of all.
//!
//! It polls its *sources*: the database's owner, or else every node. It follows a handover, a node that joins and one that
//! leaves. A node that dies may have committed what it never [published](crate::shard::notifier), so the listener then fails.
//!
//! After a handover, two nodes have notifications of one database. The giver published all of its own before the clock in
//! the taker's lease. So the taker's wait until every other source has been heard beyond that clock.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use front::{Cancel, Heard, Interest, Listener};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use host::TICK;
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, ShardId, Timestamp};
use values::{SqlError, SqlState};

use crate::{
    incarnation::Incarnations,
    rpc::{
        message::{Reply, Request, Task},
        news::{Continuation, Item, News, Poll},
        refusal::Refusal,
    },
    times::LONGEST_OUTAGE,
};

/// What the replies of all sources may hold together, beyond one notification each.
const MOST_BYTES: usize = 32 << 10;

const DIED: &str = "A node has failed, and its last commits may have notified.";
const UNREACHABLE: &str = "A node cannot be reached.";
const BEHIND: &str = "The session has fallen too far behind.";

#[derive(Default)]
struct Source {
    /// `None` until it has said where the present is.
    after: Option<u64>,
    /// Fetched, and not yet given to the session. It is polled only while there are none.
    items: VecDeque<Item>,
    clock: Timestamp,
    /// That of its last reply, if that was to a poll with the present interest.
    continuation: Option<Continuation>,
    is_polled: bool,
}

impl Source {
    fn from_its_start() -> Self {
        Self { after: Some(0), ..Self::default() }
    }

    /// The session has had all that it published before this moment.
    fn heard_until(&self) -> Timestamp {
        self.items.front().map_or(self.clock, |first| first.published_at)
    }
}

pub struct Follower {
    node: Arc<Incarnations>,
    /// With the epoch that its one source owns it in.
    database: Option<(ShardId, Epoch)>,
    interest: Interest,
    sources: BTreeMap<IncarnationId, Source>,
    /// The nodes that owe it nothing.
    finished: BTreeSet<IncarnationId>,
    /// How many of the node's [departures](crate::shared::Shared::departures) it has looked at.
    departures: usize,
    /// The lock is never taken. It only lets a session be shared between threads.
    polls: Mutex<FuturesUnordered<BoxFuture<'static, Answered>>>,
    failure: Option<&'static str>,
}

/// `None` if the source is gone, or out of reach.
type Answered = (IncarnationId, Option<News>);

impl Follower {
    pub async fn begin(node: Arc<Incarnations>, database: Option<ShardId>) -> Result<Self, Refusal> {
        let departures = node.shared.departures.lock().len();
        let (database, sources) = match database {
            None => (None, node.current().peers.everyone()),
            Some(id) => loop {
                match node.current().router.ask_owner(&id, Task::Exists, false, &Cancel::default()).await {
                    Ok((owner, Reply::Exists(found))) => {
                        break (Some((id, found.into_inner().epoch)), vec![owner]);
                    }
                    Ok((_, reply)) => return Err(Refusal::unexpected(reply)),
                    Err(Refusal::Retry(..)) => node.shared.host.sleep(TICK).await,
                    Err(refusal) => return Err(refusal),
                }
            },
        };
        let sources = sources.into_iter().map(|id| (id, Source::default())).collect();
        let (interest, finished, polls, failure) = Default::default();
        Ok(Self { node, database, interest, sources, finished, departures, polls, failure })
    }

    /// Takes on the nodes that have joined, and fails for one that came and went while the session was busy.
    fn follow_roster(&mut self) -> Result<(), &'static str> {
        let is_new = |this: &Self, id| !this.finished.contains(id) && !this.sources.contains_key(id);
        let (everyone, shared) = (self.node.current().peers.everyone(), self.node.shared.clone());
        let departures = shared.departures.lock();
        for id in &everyone {
            if is_new(self, id) {
                self.sources.insert(*id, Source::from_its_start());
            }
        }
        let unseen = &departures[std::mem::replace(&mut self.departures, departures.len())..];
        if unseen.iter().any(|id| is_new(self, id)) { Err(DIED) } else { Ok(()) }
    }

    fn send_polls(&mut self) {
        let most_bytes = MOST_BYTES / self.sources.len().max(1);
        for (&id, source) in self.sources.iter_mut().filter(|(_, it)| !it.is_polled && it.items.is_empty()) {
            source.is_polled = true;
            let (database, interest) = (self.database.clone(), self.interest.clone());
            let waits = source.continuation == Some(Continuation::NothingYet);
            let poll = Poll { database, interest, after: source.after, waits, most_bytes };
            self.polls.get_mut().push(ask(self.node.clone(), id, poll).map(move |news| (id, news)).boxed());
        }
    }

    fn take_in(&mut self, (id, news): Answered) -> Result<(), &'static str> {
        let source = self.sources.get_mut(&id).expect("a source stays until it has answered");
        match news {
            Some(News { continuation: Continuation::Dropped, .. }) => return Err(BEHIND),
            Some(News { items, through, clock, continuation }) => {
                let (after, continuation) = (Some(through), Some(continuation));
                *source = Source { after, items: items.into(), clock, continuation, is_polled: false };
            }
            // It has had no database, and we take it on from its start if it comes back.
            None if self.database.is_none() && source.after.unwrap_or(0) == 0 && is_away(&self.node, id) => {
                self.sources.remove(&id);
            }
            None if is_live(&self.node, id) => return Err(UNREACHABLE),
            // It went before the session had begun to listen.
            None if source.after.is_none() && self.database.is_none() => {
                source.continuation = Some(Continuation::Ended)
            }
            None => return Err(DIED),
        }
        Ok(())
    }

    /// Takes out the notifications that no earlier one of their database can still follow.
    fn release(&mut self) -> Vec<Heard> {
        let mut released = Vec::new();
        loop {
            let (before, least) = (released.len(), self.sources.values().map(Source::heard_until).min());
            let is_due = |item: &mut Item| Some(item.owned_since) < least || Some(item.published_at) == least;
            for source in self.sources.values_mut() {
                released.extend(std::iter::from_fn(|| source.items.pop_front_if(is_due)));
            }
            let has_retired = self.retire_source();
            if released.len() == before && !has_retired {
                return released.into_iter().map(|item| item.heard).collect();
            }
        }
    }

    /// Lets go of a source that has nothing more for us, if there is one.
    fn retire_source(&mut self) -> bool {
        let is_over = |_: &_, source: &mut Source| {
            source.items.is_empty()
                && matches!(source.continuation, Some(Continuation::Ended | Continuation::Passed(..)))
        };
        let Some((id, source)) = self.sources.extract_if(.., is_over).next() else { return false };
        match (source.continuation, &mut self.database) {
            (Some(Continuation::Passed(holder, next)), Some((_, epoch))) => {
                *epoch = next;
                self.sources.insert(holder, Source::from_its_start());
            }
            _ => _ = self.finished.insert(id),
        }
        true
    }

    async fn advance(&mut self) -> Result<Vec<Heard>, &'static str> {
        self.failure.map_or(Ok(()), Err)?;
        if self.database.is_none() {
            self.follow_roster()?;
        }
        self.send_polls();
        // No source is left if ours was the last node, and is leaving.
        let answered = self.polls.get_mut().next().await.ok_or(UNREACHABLE)?;
        self.take_in(answered)?;
        while let Some(Some(answered)) = self.polls.get_mut().next().now_or_never() {
            self.take_in(answered)?;
        }
        Ok(self.release())
    }
}

impl Listener for Follower {
    fn ask_for(&mut self, interest: Interest) {
        self.interest = interest;
        self.polls.get_mut().clear();
        for source in self.sources.values_mut() {
            source.is_polled = false;
            source.continuation.take_if(|continuation| *continuation == Continuation::NothingYet);
        }
    }

    fn has_caught_up(&self) -> bool {
        self.sources.values().all(|source| !matches!(source.continuation, None | Some(Continuation::More)))
    }

    fn next(&mut self) -> BoxFuture<'_, Result<Vec<Heard>, SqlError>> {
        Box::pin(async {
            let heard = self.advance().await;
            heard.map_err(|why| SqlError::new(SqlState::SHUTTING_DOWN, *self.failure.insert(why)))
        })
    }
}

fn is_live(node: &Incarnations, source: IncarnationId) -> bool {
    node.current().members.roster().live.contains_key(&source)
}

fn is_away(node: &Incarnations, source: IncarnationId) -> bool {
    is_live(node, source) && !node.current().peers.counts(source)
}

async fn ask(node: Arc<Incarnations>, source: IncarnationId, poll: Poll) -> Option<News> {
    let (host, mut failing_since) = (&node.shared.host, None);
    loop {
        let (peers, request) = (node.current().peers.clone(), Request::Listen(Box::new(poll.clone())));
        let response = peers.call_cancellably(source, request, Some(&Cancel::default())).await;
        if let Ok(Ok(Reply::News(news))) = response.map(|response| response.result) {
            return Some(news);
        } else if !node.current().peers.counts(source)
            || host.now() - *failing_since.get_or_insert(host.now()) > LONGEST_OUTAGE
        {
            return None;
        }
        host.sleep(TICK).await;
    }
}
