//! An owner's part in the change feed: the rows that its shards changed between two moments.
//!
//! The later moment is [fixed](super::past) as for any reader of the past, so nothing can join the window afterwards, and a
//! transaction's one stamp puts all its parts in the same. The rows are those in the shard's history. So the feed stores
//! nothing of its own, and a successor gives the same answer. `models/feed.py` checks this.
//!
//! A [standby](crate::shipping) gets the same windows, with whole deltas in place of rows.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bucket::Bucket;
use front::{Commit, Window};
use futures::{StreamExt, TryStreamExt, stream};
use host::{Host, Instant, Map, POLL_EVERY, TICK};
use pages::{Extract, Found, Logged, Outline, PageError, Rows};
use parking_lot::Mutex;
use protocol::{GroupId, Log, ShardId, Ticket, Timestamp, keys};
use sql::{
    DatabaseId,
    feed::{Event, Patterns},
};
use values::SqlState;

use super::{feed_room::FeedRooms, past::Past};
use crate::{
    health::Health,
    proof::{Proof, Prover},
    rpc::{
        changes::{Changes, Gathered, GroupsWindow, Missed, ShardWindow},
        message::Reply,
        refusal::{Cause, Refusal},
    },
    shard::{
        open::Shards,
        state::{Shard, Tenure},
    },
    shared::{Context, Shared},
};

const MOST_BYTES_OF_ONE: usize = 1 << 20;
/// An empty window may cost a log write.
const WAIT_FOR_ONE: Duration = Duration::from_secs(5);
/// Each may have to be claimed, or opened, or read from the bucket.
const GROUPS_AT_ONCE: usize = 64;
/// The last window of a fence takes every group over, and no cluster takes writes until it has.
const SHIPPED_GROUPS_AT_ONCE: usize = 256;
const SHARDS_OF_A_GROUP_AT_ONCE: usize = 4;
const STAGED_AT_ONCE: usize = 32;
/// Each takes a few requests, one after another, so a long history of few rows could outlast the window's deadline.
const MOST_STRETCHES: usize = 16;
/// A reader that is behind takes many windows to get through what one manifest holds, so that is kept a little.
const KEEP_FOR: Duration = Duration::from_secs(10);
const MOST_KEPT_BYTES: usize = 64 << 20;
/// What a commit takes beside its rows.
const COMMIT_BYTES: usize = 100;

/// A shard's changes from one moment to another.
struct Stretch<T> {
    moments: std::ops::Range<u64>,
    found: Found<T>,
    bytes: usize,
}

struct Kept<T> {
    /// At most one for each shard, with when it was last used.
    stretches: Map<ShardId, (Arc<Stretch<T>>, Instant)>,
    bytes: usize,
}

impl<T> Kept<T> {
    fn new() -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { stretches: Map::default(), bytes: 0 }))
    }

    fn lapse(&mut self, now: Instant) {
        self.stretches.retain(|_, (_, used_at)| now - *used_at < KEEP_FOR);
        self.bytes = self.stretches.values().map(|(stretch, _)| stretch.bytes).sum();
    }
}

type IsWanted<'w> = dyn Fn(&ShardId) -> bool + Sync + 'w;

/// A window in the making. It ends earlier as it fills.
struct Gathering<T> {
    after: u64,
    through: u64,
    found: Vec<(ShardId, T)>,
    bytes: usize,
    most_bytes: usize,
    kept: Arc<Mutex<Kept<T>>>,
}

impl<T: Extract> Gathering<T> {
    fn new(
        after: Timestamp,
        through: Timestamp,
        most_bytes: usize,
        kept: &Arc<Mutex<Kept<T>>>,
    ) -> Mutex<Self> {
        let (after, through, kept) = (after.0, through.0, kept.clone());
        Mutex::new(Self { after, through, found: Vec::new(), bytes: 0, most_bytes, kept })
    }

    fn add(&mut self, shard: &ShardId, changes: &[T], is_wanted: bool) {
        for change in changes {
            if change.stamp() > self.through {
                break;
            }
            let change = if is_wanted { change.clone() } else { change.withheld() };
            self.bytes += COMMIT_BYTES + change.size_in_bytes();
            self.found.push((shard.clone(), change));
            if self.bytes > 2 * self.most_bytes {
                self.cut();
            }
        }
    }

    fn cut(&mut self) {
        if self.bytes <= self.most_bytes {
            return;
        }
        self.found.sort_by_key(|(_, change)| change.stamp());
        let mut bytes = 0;
        let last = self.found.iter().find(|(_, change)| {
            bytes += COMMIT_BYTES + change.size_in_bytes();
            bytes >= self.most_bytes
        });
        self.end_by(last.map_or(self.through, |(_, change)| change.stamp()));
        self.bytes = self.most_bytes;
    }

    fn end_by(&mut self, moment: u64) {
        self.through = self.through.min(moment);
        self.found.retain(|(_, change)| change.stamp() <= self.through);
    }
}

pub struct Feeder {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    shards: Arc<Shards>,
    past: Arc<Past>,
    kept_rows: Arc<Mutex<Kept<Rows>>>,
    kept_deltas: Arc<Mutex<Kept<Logged>>>,
    pub rooms: FeedRooms,
}

impl Feeder {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        shards: &Arc<Shards>,
        past: &Arc<Past>,
    ) -> Self {
        Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            shards: shards.clone(),
            past: past.clone(),
            kept_rows: Kept::new(),
            kept_deltas: Kept::new(),
            rooms: FeedRooms::new(&cx.shared.front.transit),
        }
    }

    pub async fn of_shard(
        &self,
        shard: &Shard,
        ShardWindow { after, waits }: ShardWindow,
    ) -> Result<Reply, Refusal> {
        let gives_up_at = self.host.now() + WAIT_FOR_ONE;
        let is_quiet = || after.is_some_and(|after| has_not_changed(shard, after.0));
        while waits && is_quiet() && self.host.now() < gives_up_at {
            self.host.sleep(TICK / 2).await;
        }
        let through = self.shared.clock.now();
        let gathering = Gathering::new(after.unwrap_or(through), through, MOST_BYTES_OF_ONE, &self.kept_rows);
        let (proof, identity) = self.gather(shard, &gathering, true).await?;
        let mut gathering = gathering.into_inner();
        gathering.cut();
        gathering.found.retain(|(_, rows)| rows.is_captured);
        let bytes = gathering.found.iter().map(|(_, rows)| COMMIT_BYTES + rows.size_in_bytes()).sum();
        let room = self.rooms.wait_for(&self.host, &shard.id.0, bytes).await?;
        let mut window = self.finish(gathering, through, false).await?;
        room.tie(&mut window);
        window.identity = identity.filter(|_| window.is_current);
        Ok(Reply::Changes(proof.covers(Box::new(Changes { window, missed: Vec::new() }))))
    }

    pub async fn of_groups(&self, asked: GroupsWindow) -> Result<Reply, Refusal> {
        let (patterns, through) = (Patterns::new(&asked.patterns), asked.through);
        let (proof, gathering, missed) = self
            .gather_groups(asked, GROUPS_AT_ONCE, &self.kept_rows, &|name| patterns.cover(&name.0))
            .await?;
        let window = self.finish(gathering, through, true).await?;
        Ok(Reply::Changes(proof.covers(Box::new(Changes { window, missed }))))
    }

    /// Of every database, whatever the patterns say.
    pub async fn deltas_of_groups(&self, asked: GroupsWindow) -> Result<Reply, Refusal> {
        let (proof, mut gathering, missed) =
            self.gather_groups(asked, SHIPPED_GROUPS_AT_ONCE, &self.kept_deltas, &|_| true).await?;
        gathering.cut();
        let gathered = Gathered { found: gathering.found, through: Timestamp(gathering.through), missed };
        Ok(Reply::Deltas(proof.covers(Box::new(gathered))))
    }

    async fn gather_groups<T: Extract>(
        &self,
        asked: GroupsWindow,
        at_once: usize,
        kept: &Arc<Mutex<Kept<T>>>,
        is_wanted: &IsWanted<'_>,
    ) -> Result<(Proof, Gathering<T>, Missed), Refusal> {
        self.health.check()?;
        // Whatever is opened from here on, by us or by a successor, is written after the window.
        self.shared.clock.observe(asked.through);
        let proof = self.prover.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false).await?;
        let gathering = Gathering::new(asked.after, asked.through, asked.most_bytes, kept);
        let shared = &gathering;
        let miss = |(id, resolve)| async move {
            match self.gather_group(id, resolve, shared, is_wanted).await {
                Ok(()) => Ok(Vec::new()),
                Err(Refusal::Elsewhere(holder)) => Ok(vec![(id, Some(holder))]),
                Err(Refusal::Retry(..)) => Ok(vec![(id, None)]),
                Err(refusal) => Err(refusal),
            }
        };
        let missed = stream::iter(asked.groups).map(miss).buffer_unordered(at_once).try_concat().await?;
        let (mut gathering, in_part) =
            (gathering.into_inner(), BTreeSet::from_iter(missed.iter().map(|it| it.0)));
        gathering.found.retain(|(shard, _)| in_part.is_empty() || !in_part.contains(&shard.group()));
        Ok((proof, gathering, missed))
    }

    async fn gather_group<T: Extract>(
        &self,
        id: GroupId,
        resolve: bool,
        gathering: &Mutex<Gathering<T>>,
        is_wanted: &IsWanted<'_>,
    ) -> Result<(), Refusal> {
        let group = self.shards.hold(id, resolve, &self.bucket).await?;
        let (after, through) = {
            let gathering = gathering.lock();
            (gathering.after, Timestamp(gathering.through))
        };
        let changed = {
            let state = group.state.lock();
            let may_have_changed =
                |(name, record): &(&ShardId, &protocol::Record)| match self.shards.get(name) {
                    Some(shard) => shard.stamps.awaits_within(through) || !has_not_changed(&shard, after),
                    None => record.known().is_none_or(|known| known.changed_at.0 > after),
                };
            let changed =
                state.directory.records.iter().filter(may_have_changed).map(|(name, _)| name.clone());
            (!state.is_leaving).then(|| Vec::from_iter(changed)).ok_or(Cause::Moving)?
        };
        let gather =
            |name: ShardId| async move { self.gather_or_leave_gap(&name, gathering, is_wanted(&name)).await };
        stream::iter(changed).map(gather).buffer_unordered(SHARDS_OF_A_GROUP_AT_ONCE).try_collect().await
    }

    /// An object is lost only if we miss it twice, since a newer snapshot may have replaced the one that we began with.
    async fn gather_or_leave_gap<T: Extract>(
        &self,
        name: &ShardId,
        gathering: &Mutex<Gathering<T>>,
        is_wanted: bool,
    ) -> Result<(), Refusal> {
        let mut has_missed = false;
        loop {
            let gather = async {
                let shard =
                    self.shards.open(name, false, true, Some(crate::rpc::place::LOCK_PATIENCE)).await?;
                self.gather(&shard, gathering, is_wanted).await.map(drop)
            };
            let damage = match gather.await {
                Err(damage) if damage.is_damage() => damage,
                gathered => return gathered,
            };
            let mut gathering = gathering.lock();
            let gap = T::gap(gathering.after + 1, &damage.clone().into_error().message).ok_or(damage)?;
            gathering.found.retain(|(shard, _)| shard != name);
            if std::mem::replace(&mut has_missed, true) {
                gathering.add(name, &[gap], true);
                return Ok(());
            }
        }
    }

    /// Also says which database the shard held at the window's end, unless that is no longer in memory.
    async fn gather<T: Extract>(
        &self,
        shard: &Shard,
        gathering: &Mutex<Gathering<T>>,
        is_wanted: bool,
    ) -> Result<(Proof, Option<DatabaseId>), Refusal> {
        let (mut reached, through) = {
            let gathering = gathering.lock();
            (gathering.after, Timestamp(gathering.through))
        };
        let (proof, version) = loop {
            match self.past.fix(shard, through).await {
                Err(Refusal::Retry(Cause::Rewound, _)) => self.host.sleep(POLL_EVERY).await,
                fixed => break fixed?,
            }
        };
        self.health.within_deadline(shard.witnessed.wait()).await?;
        let mut stretches = 0..MOST_STRETCHES;
        while reached < gathering.lock().through {
            if let Some(Found { changes, lost_through }) =
                shard.with_past(|past| past.recent(reached, through.0))
            {
                expect_rows(&shard.id, is_wanted && lost_through > reached)?;
                gathering.lock().add(&shard.id, &changes, is_wanted);
                break;
            } else if stretches.next().is_none() {
                gathering.lock().end_by(reached);
                break;
            }
            let kept = gathering.lock().kept.clone();
            let Stretch { moments, found: Found { changes, lost_through }, .. } =
                &*Box::pin(self.stretch(shard, reached, through, &kept)).await?;
            expect_rows(&shard.id, is_wanted && *lost_through > reached)?;
            gathering.lock().add(
                &shard.id,
                &changes[changes.partition_point(|it| it.stamp() <= reached)..],
                is_wanted,
            );
            reached = moments.end;
        }
        Ok((proof, (version.stamp <= through).then(|| DatabaseId::of(&version.state))))
    }

    async fn stretch<T: Extract>(
        &self,
        shard: &Shard,
        after: u64,
        through: Timestamp,
        kept: &Mutex<Kept<T>>,
    ) -> Result<Arc<Stretch<T>>, Refusal> {
        if let Some((stretch, used_at)) = kept.lock().stretches.get_mut(&shard.id)
            && stretch.moments.contains(&after)
        {
            *used_at = self.host.now();
            return Ok(stretch.clone());
        }
        let (found, end) = match self.health.within_deadline(shard.past().stored::<T>(after)).await? {
            Ok(stored) => stored,
            Err(error) => return Err(self.judge_loss(&shard.id, after, error).await),
        };
        let bytes =
            COMMIT_BYTES + found.changes.iter().map(|it| COMMIT_BYTES + it.size_in_bytes()).sum::<usize>();
        let (stretch, kept) = (Arc::new(Stretch { moments: after..end, found, bytes }), &mut *kept.lock());
        kept.bytes -= kept.stretches.remove(&shard.id).map_or(0, |(earlier, _)| earlier.bytes);
        let may_be_cut = end > through.0 || bytes > MOST_BYTES_OF_ONE;
        if may_be_cut && kept.bytes + bytes <= MOST_KEPT_BYTES.min(self.shared.budget.dirty / 4) {
            kept.bytes += bytes;
            kept.stretches.insert(shard.id.clone(), (stretch.clone(), self.host.now()));
        }
        Ok(stretch)
    }

    async fn judge_loss(&self, id: &ShardId, after: u64, error: PageError) -> Refusal {
        let Some(shard) = self.shards.get(id) else { return Cause::Moving.into() };
        let judged = self.past.judge_loss(&shard, Timestamp(after), error, &mut true).await;
        judged.err().unwrap_or(Cause::Moving.into())
    }

    async fn finish(
        &self,
        mut gathering: Gathering<Rows>,
        asked_through: Timestamp,
        is_for_fleet: bool,
    ) -> Result<Window, Refusal> {
        gathering.cut();
        let Gathering { after, through, found, .. } = gathering;
        let fetch = |(shard, rows): (ShardId, Rows)| async move {
            let Rows { stamp, transaction, identity, is_captured, .. } = rows;
            let fetched = match self.shared.pages.fetch_rows(|| keys::shard(&shard), rows).await {
                Ok((rows, Outline::MayReplace)) if is_for_fleet && !Event::is_any_drop(&rows) => {
                    let past = self.shards.get(&shard).ok_or(Cause::Moving)?.past();
                    Box::pin(past.outline_of_replacement(stamp)).await.map(|outline| (rows, outline))
                }
                fetched => fetched,
            };
            let rows = match fetched {
                Ok((rows, outline)) if is_for_fleet => Event::supply(is_captured.then_some(rows), outline)?,
                Ok((rows, _)) => rows,
                Err(error) => return Err(Box::pin(self.judge_loss(&shard, after, error)).await),
            };
            Ok(Commit { stamp, transaction, database: shard.0, identity: DatabaseId(identity), rows })
        };
        let commits = stream::iter(found).map(fetch).buffered(STAGED_AT_ONCE).try_collect().await?;
        Ok(Window { commits, through, is_current: through == asked_through.0, ..Window::default() })
    }

    pub fn lapse(&self, now: Instant) {
        self.kept_rows.lock().lapse(now);
        self.kept_deltas.lock().lapse(now);
    }
}

/// To go on without them would give only the other halves of that database's payments.
fn expect_rows(shard: &ShardId, are_lost: bool) -> Result<(), Refusal> {
    if !are_lost {
        return Ok(());
    }
    let problem = format!(
        "database \"{shard}\" was damaged, and DROP DATABASE has given up changes that have yet to be sent. \
         Make the slot again and copy the tables afresh, or seed a new standby"
    );
    Err(Refusal::failed(SqlState::CORRUPT, problem))
}

/// Unlike fixing a moment, this does not count as a use, which would keep the shard open.
fn has_not_changed(shard: &Shard, after: u64) -> bool {
    let state = shard.state.lock();
    let is_known = !state.awaits_copy && !sql::is_condemned(state.history.tip_state());
    state.tenure == Tenure::Serving && is_known && state.history.tip_stamp().0 <= after
}
