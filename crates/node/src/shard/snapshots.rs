//! When shards get snapshots.
//!
//! A snapshot costs a PUT or more, so it is put off: until the shard has much in the log, or has
//! been waiting for minutes, or the node needs memory that [shrinking](super::shrinking) has not freed. Unless it does, snapshots also give way on a full link.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bucket::{Rest, envelope};
use host::{Host, Instant, TICK};
use pages::{Archive, Head};
use parking_lot::Mutex;
use protocol::{Durability, Holding, Log, ShardId, Summary, Timestamp, keys};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::{
    checkpoints,
    filing::Filer,
    run::Runner,
    state::{Shard, State, Tenure},
    storage::Snapshotted,
};
use crate::{
    budget::Budget,
    proof::Prover,
    rpc::{
        message::Reply,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// A smaller load costs a successor about as much as a manifest would.
const SMALLEST_LOAD: usize = 64 << 10;
/// At two or three round trips each, at most some 200 snapshots a second.
const SNAPSHOTS_AT_ONCE: usize = 32;
/// After a sign that the link is full, only this many are under way, and one more for each second since.
const FEWEST_AT_ONCE: usize = 2;
/// A snapshot is late, which is such a sign, once it has had a second and another for each this many bytes.
const PROMPT_BYTES: f64 = 8e6;
/// A snapshot that has been late for this long says no more about the link, and gives its turn to others.
const STUCK: Duration = Duration::from_secs(15);
/// When to look again at a snapshot that failed.
const LOOK_AGAIN: Duration = Duration::from_secs(10);
/// How long a drop waits for its snapshot, if the one before is sound.
const DROP_PATIENCE: Duration = Duration::from_secs(2);
/// How long to wait for memory that a commit or a snapshot is about to free.
const SETTLING: Duration = Duration::from_millis(20);

/// The shards that await a snapshot, soonest first.
#[derive(Default)]
pub struct Backlog {
    due: Mutex<BTreeMap<(Instant, ShardId), Arc<Shard>>>,
    dirty_bytes: AtomicUsize,
    /// The part of that in shards with a large transaction since their last snapshot.
    loaded_bytes: AtomicUsize,
    changed: Notify,
    pub(super) shrinks_above: usize,
    /// Told of each change that leaves it with more than that.
    pub(super) is_filling: Notify,
}

impl Backlog {
    pub fn dirty_bytes(&self) -> usize {
        self.dirty_bytes.load(Ordering::Relaxed)
    }

    /// Loads have a queue of their own that holds them back, so all that they have dirtied counts for little against others.
    pub fn dirty_bytes_but_for_loads(&self, budget: &Budget) -> usize {
        let counted = (budget.most_dirty - budget.dirty) / 2;
        self.dirty_bytes().saturating_sub(self.loaded_bytes.load(Ordering::Relaxed).saturating_sub(counted))
    }

    pub(super) fn waiting(&self) -> Vec<Arc<Shard>> {
        self.due.lock().values().cloned().collect()
    }

    fn schedule(&self, shard: &Arc<Shard>, state: &mut State, at: Instant) {
        if state.snapshot_due.is_none_or(|due| at < due) {
            let mut due = self.due.lock();
            state.snapshot_due.replace(at).and_then(|old| due.remove(&(old, shard.id.clone())));
            due.insert((at, shard.id.clone()), shard.clone());
            self.changed.notify_one();
        }
    }

    pub(super) fn account(&self, state: &mut State) {
        let dirty_bytes = match state.tenure {
            Tenure::Left => 0,
            // No snapshot will free these, so nobody must wait for one.
            _ if state.damage.is_some() => 0,
            _ => state.history.tip_state().memory_bytes() + state.past().memory_bytes(),
        };
        let before = std::mem::replace(&mut state.dirty_bytes, dirty_bytes);
        self.dirty_bytes.fetch_add(dirty_bytes.wrapping_sub(before), Ordering::Relaxed);
        let was_loaded = std::mem::replace(&mut state.is_loaded, state.staged > state.covered);
        if was_loaded || state.is_loaded {
            let (before, after) =
                (before * usize::from(was_loaded), dirty_bytes * usize::from(state.is_loaded));
            self.loaded_bytes.fetch_add(after.wrapping_sub(before), Ordering::Relaxed);
        }
    }
}

/// Publishes our shards' snapshots.
pub struct Snapshotter {
    shared: Arc<Shared>,
    pub(super) host: Host,
    log: Arc<Log>,
    prover: Arc<Prover>,
    runner: Arc<Runner>,
    filer: Arc<Filer>,
    pub backlog: Backlog,
    /// When a snapshot was last late, or transactions were queueing for the link.
    crowded_at: Mutex<Option<Instant>>,
    rest: Rest,
}

impl Snapshotter {
    pub fn new(cx: &Context, prover: &Arc<Prover>, runner: &Arc<Runner>, filer: &Arc<Filer>) -> Arc<Self> {
        let shrinks_above = cx.shared.config.tuning.shrink_above.unwrap_or(cx.shared.budget.whole);
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            prover: prover.clone(),
            runner: runner.clone(),
            filer: filer.clone(),
            backlog: Backlog { shrinks_above, ..Backlog::default() },
            crowded_at: Mutex::default(),
            rest: Rest::default(),
        })
    }

    pub fn snapshot_soon(&self, shard: &Arc<Shard>) {
        self.backlog.schedule(shard, &mut shard.state.lock(), self.host.now());
    }

    /// Counts the time that a shard's changes have `waited` under earlier owners. If each takeover began that wait
    /// afresh, the logs would grow with every restart, and so would the next outage.
    pub fn note_inherited(&self, shard: &Arc<Shard>, waited: Duration) {
        let usual = self.host.jitter(self.shared.config.tuning.snapshot_after);
        // One that is overdue still lets the other takeovers go first.
        let wait = usual.saturating_sub(waited).max(usual / 10);
        self.backlog.schedule(shard, &mut shard.state.lock(), self.host.now() + wait);
    }

    pub fn note_change(&self, shard: &Arc<Shard>, state: &mut State, logged_bytes: usize) {
        let (backlog, tuning) = (&self.backlog, &self.shared.config.tuning);
        backlog.account(state);
        if backlog.dirty_bytes() > backlog.shrinks_above {
            backlog.is_filling.notify_one();
        }
        let now = self.host.now();
        state.logged_bytes += logged_bytes;
        if state.snapshot_due.is_none() {
            state.changed_since = now;
        }
        // In a mass restart, all that is in the logs must cross one link. For a given number of snapshots, it is
        // least if each shard has one when the product of its bytes and their age reaches the same bound.
        let seconds = (now - state.changed_since).as_secs().max(1) as usize;
        if state.logged_bytes * seconds >= tuning.snapshot_bytes
            || state.unpublished_bytes() >= self.shared.budget.dirty.min(tuning.snapshot_bytes * 4)
        {
            backlog.schedule(shard, state, now);
        } else if state.is_loaded && state.dirty_bytes >= SMALLEST_LOAD {
            // A successor would fetch the whole of a bulk load, and a snapshot has only to name it.
            backlog.schedule(shard, state, now + self.host.jitter(tuning.snapshot_after / 10));
        } else if state.snapshot_due.is_none() && checkpoints::takes_part(&self.shared, &shard.group, state) {
            backlog.schedule(shard, state, checkpoints::next(&self.shared, &shard.group));
        } else if state.snapshot_due.is_none() {
            backlog.schedule(shard, state, now + self.host.jitter(tuning.snapshot_after));
        }
    }

    pub async fn keep_snapshots(self: Arc<Self>) {
        let (backlog, turns) = (&self.backlog, Arc::new(Semaphore::new(SNAPSHOTS_AT_ONCE)));
        loop {
            let turn = turns.clone().acquire_owned().await;
            let shard = loop {
                let now = self.host.now();
                let has_memory = backlog.dirty_bytes() <= self.shared.budget.dirty;
                // The first snapshot after a takeover fetches every page that the log had changed, and so it
                // gives way, for a while, to the transactions that are queueing for pages.
                let gives_way = has_memory && self.shared.pages.is_rationed();
                let delay = self.shared.config.tuning.snapshot_after / 3 * u32::from(gives_way);
                let under_way = SNAPSHOTS_AT_ONCE - 1 - turns.available_permits();
                let has_room =
                    under_way < self.most_at_once(gives_way, now) && !self.rest.lasts(now) || !has_memory;
                let wait = match backlog.due.lock().first_entry() {
                    Some(first) if first.key().0 + delay <= now && !has_room => SETTLING,
                    Some(first) if first.key().0 + delay <= now => break first.remove(),
                    // Memory can fill up, and the link can clear, without the backlog changing.
                    Some(first) => (first.key().0 + delay - now).min(Duration::from_millis(250)),
                    None => Duration::from_secs(3600),
                };
                if has_memory {
                    self.host.timeout(wait, backlog.changed.notified()).await;
                } else if !self.hurry_dirtiest() {
                    self.host.sleep(wait.min(SETTLING)).await;
                }
            };
            // Its upload is a copy of its dirty pages, so a large one takes several turns.
            let bytes = shard.state.lock().unpublished_bytes();
            let share = bytes * SNAPSHOTS_AT_ONCE / self.shared.budget.dirty.max(1);
            let more_turns = turns.clone().acquire_many_owned(share.min(SNAPSHOTS_AT_ONCE / 2) as u32).await;
            let this = self.clone();
            self.host.duty(async move {
                let mut allowed = time_for(bytes);
                let mut snapshot = pin!(this.snapshot_to_the_end(&shard, true));
                let due = this.host.now() + allowed;
                while this.host.timeout(allowed, &mut snapshot).await.is_none() {
                    if this.host.now() > due + STUCK {
                        drop((turn, more_turns));
                        return drop(snapshot.await);
                    }
                    *this.crowded_at.lock() = Some(this.host.now());
                    allowed = TICK;
                }
                this.rest.note_end(due, this.host.now());
                drop((turn, more_turns));
            });
        }
    }

    /// The scheduler cannot see to this. If one of the bucket's servers is slow, the uploads to the others keep its
    /// window open, and ours pile up on that one, where some node's log must share the link with each of them.
    fn most_at_once(&self, is_crowded: bool, now: Instant) -> usize {
        let mut crowded_at = self.crowded_at.lock();
        if is_crowded {
            *crowded_at = Some(now);
        }
        FEWEST_AT_ONCE + (now - crowded_at.unwrap_or_default()).as_secs() as usize
    }

    /// Whether there has lately been a sign that the link is full.
    pub fn is_link_crowded(&self) -> bool {
        self.shared.pages.is_rationed()
            || self.crowded_at.lock().is_some_and(|at| self.host.now() - at < STUCK)
    }

    /// Makes the snapshots of the dirtiest shards due, until the others hold two thirds of the budget. A snapshot costs
    /// a few requests whatever its size, so these free the most memory for them. Returns whether any was needed.
    fn hurry_dirtiest(&self) -> bool {
        let waiting = self.backlog.waiting();
        let mut waiting: Vec<_> =
            waiting.iter().map(|shard| (shard.state.lock().dirty_bytes, shard)).collect();
        waiting.sort_by_key(|(bytes, _)| *bytes);
        let (mut kept_bytes, most) = (0, self.shared.budget.dirty / 3 * 2);
        let hurried = waiting.iter().skip_while(|(bytes, _)| {
            kept_bytes += bytes;
            kept_bytes <= most
        });
        hurried.for_each(|(_, shard)| self.snapshot_soon(shard));
        kept_bytes > most
    }

    /// Replies `Published` if it has made one. Unless `fresh`, it replies `Snapshot` if there was one, once a successor would find it.
    pub async fn snapshot_on_request(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        fresh: bool,
    ) -> Result<Reply, Refusal> {
        if fresh {
            self.prover.settle(shard.tip(self.host.now())?.read(&self.log), false).await?;
        } else if shard.state.lock().covered.is_some() {
            // A new snapshot would be followed by an expiry, which a lender that has restored a receipt counts on.
            let stamp = Timestamp(shard.past().stamp());
            shard.state.lock().expires.expect_at(stamp);
            self.host
                .timeout(LOOK_AGAIN, self.filer.compactor.has_named(&shard.id))
                .await
                .ok_or(Cause::BucketSlow)?;
            return Ok(Reply::Snapshot(shard.epoch));
        } else if self.shared.pages.is_rationed() {
            // Only some cleaning up is waiting, and it will ask again.
            self.backlog.schedule(shard, &mut shard.state.lock(), self.host.now() + LOOK_AGAIN);
            return Err(Cause::Overloaded.into());
        }
        Ok(Reply::Published(self.snapshot(shard).await?.into()))
    }

    /// A successor opens the last snapshot even if its database has been dropped since, so damage to that would stop the next
    /// database of the name. This returns once a snapshot from after the drop has taken its place.
    pub async fn secure_drop(self: &Arc<Self>, shard: &Arc<Shard>) -> Result<(), Refusal> {
        let mut replaced = pin!(async {
            if shard.state.lock().awaits_snapshot_of_drop() && shard.archive.lock().await.head().is_some() {
                // The client's node may have heard of the commit before we have.
                self.snapshot_on_request(shard, true).await?;
            }
            self.filer.compactor.name_at_once(&shard.id).await;
            Ok(())
        });
        if let Some(replaced) = self.host.timeout(DROP_PATIENCE, &mut replaced).await {
            return replaced;
        }
        let record = shard.group.state.lock().directory.records.get(&shard.id).cloned();
        if let Some(head) = record.and_then(|it| Snapshotted::head(&shard.id, &it))
            && shard.state.lock().awaits_snapshot_of_drop()
            && self.shared.pages.check_manifest(&keys::shard(&shard.id), head).await.is_ok()
        {
            return Ok(());
        }
        self.host.timeout(LOOK_AGAIN, replaced).await.ok_or(Cause::BucketSlow)?
    }

    /// Publishes the settled version, unless our newest snapshot holds it.
    ///
    /// The future may be dropped. A snapshot that has begun goes on, since it takes several steps to store and to name.
    pub async fn snapshot(self: &Arc<Self>, shard: &Arc<Shard>) -> Result<Head, Refusal> {
        // Callers who give up leave no queue of tasks behind one slow snapshot.
        drop(shard.archive.lock().await);
        let (this, shard) = (self.clone(), shard.clone());
        seen_through(&self.host, async move { this.snapshot_to_the_end(&shard, false).await }).await
    }

    /// A `scheduled` call stands for the shard's place in the backlog.
    async fn snapshot_to_the_end(&self, shard: &Arc<Shard>, scheduled: bool) -> Result<Head, Refusal> {
        let mut archive = shard.archive.lock().await;
        let published = self.publish(shard, &mut archive).await;

        let (backlog, mut state) = (&self.backlog, shard.state.lock());
        if scheduled {
            state.snapshot_due.take().and_then(|due| backlog.due.lock().remove(&(due, shard.id.clone())));
        }
        let is_dropped = state.history.tip_state().is_empty();
        state.damage = published.clone().err().filter(|it| matches!(it, Refusal::Failed(_)) && !is_dropped);
        if state.tenure == Tenure::Left {
            backlog.account(&mut state);
        } else if published.is_ok() && state.covered < Some(state.history.newest()) {
            self.note_change(shard, &mut state, 0);
        } else if published.is_err() {
            backlog.account(&mut state);
            backlog.schedule(shard, &mut state, self.host.now() + LOOK_AGAIN);
        }
        published
    }

    async fn publish(&self, shard: &Shard, archive: &mut Archive) -> Result<Head, Refusal> {
        let released = shard.state.lock().history.advance_fully();
        drop(released);
        let (settled, through, news) = {
            let mut state = shard.state.lock();
            // A snapshot of a stand-in would give up the database, though it has not been dropped.
            if state.tenure == Tenure::Left || sql::is_condemned(&state.history.settled().state) {
                return Err(Cause::Moving.into());
            }
            let through = state.history.settled_through();
            state.logged_bytes = 0;
            // Nothing is unsettled or about to be appended, so any later upload was rewound or given up.
            if through == state.history.newest() && !state.unlogged_uploads.exist() {
                shard.staging.abandon_after(&state.history.settled().state);
            }
            // A handover's lease must name our last snapshot, so a purge makes none of its own meanwhile.
            let purges = archive.wants_snapshot() && state.tenure == Tenure::Serving;
            let news = (state.covered < Some(through) || purges).then(|| state.past().clone());
            (state.history.settled().clone(), through, news)
        };
        let Some(mut past) = news else {
            // What holds the memory has yet to settle, so do not come straight back.
            self.host.sleep(SETTLING).await;
            return Ok(archive.head().expect("this epoch has a snapshot"));
        };
        // The snapshot may hold a payment of which only our log can tell its other side, if the decision is lost.
        let last_commit = shard.state.lock().history.last_commit();
        archive.is_awaited = shard.state.lock().tenure == Tenure::Leaving;
        if let Some(spoken) = last_commit.map(|commit| self.log.speak_of(&commit)) {
            if archive.is_awaited && !spoken.is_durable() {
                self.log.hurry();
            }
            if spoken.wait().await != Durability::Durable {
                return Err(Cause::Fenced.into());
            }
        }
        let follows_drop = settled.state.is_empty() || shard.state.lock().awaits_snapshot_of_drop();
        let may_pack = !follows_drop
            && !archive.is_awaited
            && checkpoints::takes_part(&self.shared, &shard.group, &shard.state.lock());
        loop {
            let packer = may_pack.then(|| checkpoints::packer(&self.shared, &shard.group));
            let published = match archive
                .publish_with(packer, &settled.state, &past, envelope::wrap(&settled.version))
                .await
            {
                Ok(published) => published,
                Err(error) => return Err(self.runner.blame(shard, error).await),
            };
            // Where a database has been dropped, we end with a second manifest that says nothing new. The newest never
            // expires, so it must not hold the last rows. And having two shows that there is something to expire.
            let is_final = !(follows_drop && published.has_news());
            let head = archive.head().expect("it has just published");
            past.rebase(&published);
            if is_final {
                let holding = Holding {
                    epoch: shard.epoch,
                    snapshot: Some(Snapshotted::id(head.name)),
                    snapshot_bytes: head.bytes,
                    covered: through,
                };
                let summary = Summary {
                    exists: !settled.state.is_empty(),
                    changed_at: Timestamp(past.stamp()),
                    packed: head.spot.map(|spot| (Timestamp(spot.pack.stamp), spot.offset)),
                };
                self.filer.note_snapshot(&shard.group, &shard.id, holding, summary);
            }
            // Without the shard's lock, which a slow write may hold for a minute.
            let mut state = shard.state.lock();
            state.past().rebase(&published);
            state.expires.expect_at(Timestamp(past.stamp()));
            state.purge_owed = archive.purge_owed();
            state.history.restate(|image| published.rebase(image));
            (state.published, state.shrunk, state.shrunk_to_bytes) = (Some(published), None, 0);
            self.backlog.account(&mut state);
            if is_final {
                (state.covered, state.snapshotted_at) = (Some(through), Some(self.host.now()));
                drop(state);
                self.filer.note_chores_of(shard);
                return Ok(head);
            }
        }
    }
}

/// Runs `work` in a task of its own, so that it is never left half done because its caller has gone.
pub async fn seen_through<T: Send + 'static>(
    host: &Host,
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
) -> Result<T, Refusal> {
    let (done, result) = oneshot::channel();
    host.duty(async move { drop(done.send(work.await)) });
    result.await.map_err(|_| Cause::Fenced)?
}

/// A snapshot of so many dirty bytes is late if it takes longer.
pub fn time_for(bytes: usize) -> Duration {
    Duration::from_secs_f64(1.0 + bytes as f64 / PROMPT_BYTES)
}
