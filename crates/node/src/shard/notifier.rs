//! The notifications of this node's commits, from their append until listeners have had time to fetch them.
//!
//! A commit's notifications are *published* once it has settled and so have its database's earlier ones. They are then kept
//! for a while, whoever listens, so a listener can follow a database to a new owner, or find a new node, after the fact.
//! Nothing is stored. What cannot be handed out is owned up to: see [`Continuation`], and `gateway/listener.rs` for a node's death.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use front::Heard;
use futures::FutureExt;
use host::{Host, Instant, Map};
use parking_lot::Mutex;
use protocol::{Clock, Epoch, GroupId, IncarnationId, Outcome, Settlement, ShardId, Ticket, Timestamp};
use sql::{ALWAYS_THERE, DatabaseId, Notification, Reservation};
use tokio::sync::{Notify, SetOnce};

use super::state::Shard;
use crate::{
    rpc::{
        news::{Continuation, Item, News, Poll},
        plan::Part,
        refusal::Cause,
    },
    shared::{Context, Shared},
};

/// Four of the largest transactions. Beyond it, the databases that have most lose their oldest.
const MOST_KEPT_BYTES: usize = 32 << 20;
/// A listener fetches nothing while it is in a transaction.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// How long a poll waits. One for all databases also brings our clock, which other nodes' notifications may be waiting for.
const WAIT_FOR_ONE: Duration = Duration::from_secs(10);
const WAIT_FOR_ALL: Duration = Duration::from_secs(1);
/// One poll holds the lock for about a tenth of a millisecond.
const MOST_LOOKED_AT: usize = 2000;
/// A waiting poll is woken by commits that it does not want. After one, it rests so long for each other poll that is waiting too,
/// so that thousands of them take a small part of a thread.
const REST_FOR_EACH: Duration = Duration::from_micros(50);
/// With fewer, the rest would be shorter than a timer's tick.
const CROWD: usize = 20;

/// One transaction's notifications in one database.
struct Commit {
    database: ShardId,
    identity: DatabaseId,
    epoch: Epoch,
    owned_since: Timestamp,
    process: u32,
    notifications: Vec<Notification>,
    bytes: usize,
}

struct Unsettled {
    commit: Commit,
    ticket: Ticket,
    witnessed: Arc<SetOnce<()>>,
    _reservation: Reservation,
}

struct Published {
    commit: Commit,
    /// The number of its last notification.
    last: u64,
    at: Timestamp,
    expires: Instant,
}

#[derive(Default)]
struct Database {
    unsettled: VecDeque<Unsettled>,
    /// Whether a task is waiting for those.
    is_awaited: bool,
    kept: VecDeque<Arc<Published>>,
    bytes: usize,
    /// The last notification that is no longer kept, and its epoch.
    dropped: (u64, Epoch),
    polled_at: Option<Instant>,
    changed: Arc<Notify>,
}

/// What all databases keep, by the last number of each commit.
#[derive(Default)]
struct Kept {
    commits: BTreeMap<u64, Arc<Published>>,
    bytes: usize,
    newest: u64,
    newest_dropped: u64,
}

#[derive(Default)]
struct State {
    databases: Map<ShardId, Database>,
    kept: Kept,
    /// For each group that we have handed over, our last epoch, and its next holder with that one's epoch.
    passed: Map<GroupId, (Epoch, IncarnationId, Epoch)>,
    is_closed: bool,
}

pub struct Notifier {
    shared: Arc<Shared>,
    host: Host,
    state: Mutex<State>,
    changed: Arc<Notify>,
}

impl Notifier {
    pub fn new(cx: &Context) -> Arc<Self> {
        let (state, changed) = Default::default();
        Arc::new(Self { shared: cx.shared.clone(), host: cx.host.clone(), state, changed })
    }

    pub fn kept_bytes(&self) -> usize {
        self.state.lock().kept.bytes
    }

    /// Has `append` add an entry to its shard, and publishes these once that has settled.
    pub fn append(
        self: &Arc<Self>,
        shard: &Shard,
        part: &Part,
        (identity, notifications): (DatabaseId, Vec<Notification>),
        prepare: Option<Outcome>,
        append: impl FnOnce() -> Result<Ticket, Cause>,
    ) -> Result<Ticket, Cause> {
        let bytes =
            2 * size_of::<Published>() + notifications.iter().map(Notification::size_in_bytes).sum::<usize>();
        let commit = Commit {
            database: shard.id.clone(),
            identity,
            epoch: shard.epoch,
            owned_since: shard.group.lease.clock,
            process: part.terms.process,
            notifications,
            bytes,
        };
        let mut reservation = self.shared.engine.pool().reservation(part.tenant());
        if !reservation.is_within_share() {
            return Err(Cause::Overloaded);
        }
        reservation.insist(bytes);
        let mut state = self.state.lock();
        let ticket = if state.is_closed { Err(Cause::Moving) } else { append() }?;
        let (database, witnessed) =
            (state.databases.entry(shard.id.clone()).or_default(), shard.witnessed.clone());
        // A prepare's ticket is for its vote, and so does not wait for its own decision.
        let settled = Ticket { gate: ticket.gate.clone(), depends_on: prepare.or(ticket.depends_on.clone()) };
        database.unsettled.push_back(Unsettled {
            commit,
            ticket: settled,
            witnessed,
            _reservation: reservation,
        });
        if !std::mem::replace(&mut database.is_awaited, true) {
            self.host.duty(self.clone().publish_in_turn(shard.id.clone()));
        }
        Ok(ticket)
    }

    async fn publish_in_turn(self: Arc<Self>, id: ShardId) {
        loop {
            let (ticket, witnessed) = {
                let mut state = self.state.lock();
                self.publish_settled(&mut state, &id);
                let database = state.databases.entry(id.clone()).or_default();
                let Some(first) = database.unsettled.front() else {
                    (database.is_awaited, database.unsettled) = Default::default();
                    return;
                };
                (first.ticket.clone(), first.witnessed.clone())
            };
            witnessed.wait().await;
            // We have been fenced, and our listeners will find that we are gone.
            if ticket.wait().await == Settlement::Unknown {
                return;
            }
        }
    }

    fn publish_settled(&self, State { databases, kept, .. }: &mut State, id: &ShardId) {
        let Some(database) = databases.get_mut(id) else { return };
        let unsettled = database.unsettled.len();
        while let Some(first) = database.unsettled.front().filter(|first| first.witnessed.initialized())
            && let Some(settlement @ (Settlement::Settled | Settlement::Dropped)) =
                first.ticket.wait().now_or_never()
            && let Some(Unsettled { commit, .. }) = database.unsettled.pop_front()
        {
            if settlement == Settlement::Settled {
                kept.newest += commit.notifications.len() as u64;
                (kept.bytes, database.bytes) = (kept.bytes + commit.bytes, database.bytes + commit.bytes);
                let (at, expires) = (self.shared.clock.stamp(), self.host.now() + KEPT_FOR);
                let published = Arc::new(Published { commit, last: kept.newest, at, expires });
                kept.commits.insert(kept.newest, published.clone());
                database.kept.push_back(published);
            }
        }
        if database.unsettled.len() < unsettled {
            database.changed.notify_waiters();
            self.changed.notify_waiters();
        }
        // It makes room for many at once, since it has to go through all databases.
        let (is_full, mut share) = (kept.bytes > MOST_KEPT_BYTES, MOST_KEPT_BYTES);
        while is_full && kept.bytes > MOST_KEPT_BYTES / 8 * 7 {
            share = share / 4 * 3;
            for database in databases.values_mut() {
                while database.bytes > share {
                    database.drop_oldest(kept);
                }
            }
        }
    }

    pub fn lapse(&self, now: Instant) {
        let State { databases, kept, .. } = &mut *self.state.lock();
        while let Some(oldest) = kept.commits.values().next().filter(|oldest| oldest.expires <= now)
            && let Some(database) = databases.get_mut(&oldest.commit.database)
        {
            database.drop_oldest(kept);
        }
    }

    /// Waits until a database's commits so far have been published, or rewound.
    pub async fn await_published(&self, id: &ShardId) {
        let Some(changed) = self.state.lock().databases.get(id).map(|it| it.changed.clone()) else { return };
        loop {
            let change = changed.notified();
            if self.state.lock().databases[id].unsettled.is_empty() {
                return;
            }
            change.await;
        }
    }

    /// The groups whose databases may have listeners, which can follow only a handover.
    pub fn listened_to(&self, now: Instant) -> BTreeSet<GroupId> {
        let state = self.state.lock();
        let polled = state
            .databases
            .iter()
            .filter(|(_, it)| it.polled_at.is_some_and(|at| now - at < 2 * WAIT_FOR_ONE));
        polled.map(|(id, _)| id.group()).collect()
    }

    /// Sends a group's listeners on from our `epoch` to the next lease.
    pub fn pass_on(&self, group: GroupId, epoch: Epoch, holder: IncarnationId, next: Epoch) {
        let mut state = self.state.lock();
        state.passed.insert(group, (epoch, holder, next));
        let listened_to = state.databases.iter().filter(|(_, it)| Arc::strong_count(&it.changed) > 1);
        listened_to.filter(|(id, _)| id.group() == group).for_each(|(_, it)| it.changed.notify_waiters());
    }

    /// Takes no more commits that notify, so that those who listen to all databases can do without this node.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_waiters();
    }

    pub async fn answer(&self, mut poll: Poll) -> News {
        let (changed, wait) = match &poll.database {
            Some((id, _)) => {
                let mut state = self.state.lock();
                let database = state.databases.entry(id.clone()).or_default();
                database.polled_at = Some(self.host.now());
                (database.changed.clone(), WAIT_FOR_ONE)
            }
            None => (self.changed.clone(), WAIT_FOR_ALL),
        };
        let own = poll.database.as_ref().map_or_else(|| ShardId(ALWAYS_THERE.into()), |(id, _)| id.clone());
        let (ends, mut was_woken) = (self.host.now() + wait, false);
        loop {
            let change = changed.notified();
            let news = {
                let mut state = self.state.lock();
                // The listener's own commit may have been answered before our task has had its turn.
                self.publish_settled(&mut state, &own);
                state.news(&poll, &self.shared.clock)
            };
            if !poll.waits || !news.items.is_empty() || news.continuation != Continuation::NothingYet {
                return news;
            }
            poll.after = Some(news.through);
            if let crowd @ CROWD.. = Arc::strong_count(&changed)
                && was_woken
            {
                self.host.sleep(REST_FOR_EACH * crowd as u32).await;
            }
            was_woken = true;
            poll.waits =
                self.host.timeout(ends - self.host.now(), change).await.is_some() && self.host.now() < ends;
        }
    }
}

impl Database {
    fn drop_oldest(&mut self, kept: &mut Kept) {
        let oldest = self.kept.pop_front().expect("a database that takes room keeps something");
        kept.commits.remove(&oldest.last);
        (kept.bytes, self.bytes) = (kept.bytes - oldest.commit.bytes, self.bytes - oldest.commit.bytes);
        self.dropped = (oldest.last, oldest.commit.epoch);
        kept.newest_dropped = kept.newest_dropped.max(oldest.last);
        if self.kept.len() <= self.kept.capacity() / 4 {
            self.kept.shrink_to_fit();
        }
    }
}

impl State {
    fn news(&self, poll: &Poll, clock: &Clock) -> News {
        let after = poll.after.unwrap_or(self.kept.newest);
        let only = |continuation| News {
            items: Vec::new(),
            through: self.kept.newest,
            clock: clock.stamp(),
            continuation,
        };
        let Some((id, epoch)) = &poll.database else {
            let has_gap =
                |(id, it): (&ShardId, &Database)| it.dropped.0 > after && poll.interest.covers(&id.0);
            if self.kept.newest_dropped > after && self.databases.iter().any(has_gap) {
                return only(Continuation::Dropped);
            }
            let has_ended = self.is_closed && self.databases.values().all(|it| it.unsettled.is_empty());
            let later = self.kept.commits.range((Bound::Excluded(after), Bound::Unbounded)).map(|(_, it)| it);
            return gather(
                later,
                poll,
                after,
                only(if has_ended { Continuation::Ended } else { Continuation::NothingYet }),
            );
        };
        let Database { kept, dropped, .. } = &self.databases[id];
        let continuation = match self.passed.get(&id.group()) {
            _ if dropped.0 > after && dropped.1 >= *epoch => return only(Continuation::Dropped),
            // The group has been back and has left again, so we no longer know where it went in between.
            Some((ours, ..)) if ours > epoch => return only(Continuation::Dropped),
            Some(&(ours, holder, next)) if ours == *epoch => Continuation::Passed(holder, next),
            _ => Continuation::NothingYet,
        };
        let later = kept.range(kept.partition_point(|it| it.last <= after || it.commit.epoch < *epoch)..);
        let later =
            later.take_while(|it| it.commit.epoch == *epoch || continuation == Continuation::NothingYet);
        gather(later, poll, after, only(continuation))
    }
}

/// Adds what the poll wants of these commits to `news`, and cuts that short if they are many.
fn gather<'a>(
    commits: impl Iterator<Item = &'a Arc<Published>>,
    poll: &Poll,
    after: u64,
    mut news: News,
) -> News {
    let (mut bytes, mut looked_at) = (0, 0);
    for Published { commit, last, at, .. } in commits.map(Arc::as_ref) {
        let Commit { database: ShardId(database), identity, process, owned_since, notifications, .. } =
            commit;
        let before = last - notifications.len() as u64;
        let first = after.max(before);
        for (through, Notification { channel, payload }) in
            (first..).zip(&notifications[(first - before) as usize..])
        {
            if bytes > poll.most_bytes || looked_at == MOST_LOOKED_AT {
                return News { through, clock: *at, continuation: Continuation::More, ..news };
            }
            looked_at += 1;
            if poll.interest.covers(database) && poll.interest.wants(database, channel) {
                let (database, channel, payload) = (database.clone(), channel.clone(), payload.clone());
                let heard = Heard { database, identity: *identity, process: *process, channel, payload };
                bytes += heard.size_in_bytes();
                news.items.push(Item { heard, published_at: *at, owned_since: *owned_since });
            }
        }
    }
    news
}
