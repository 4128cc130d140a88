//! One shard in its owner's memory. While idle it costs no timers and no requests.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use host::{Host, Instant};
use pages::{Archive, Difference, Image, Past, Published, PurgeOwed, Staging};
use parking_lot::Mutex;
use protocol::{Epoch, History, Outcome, ShardId, Timestamp, Tip, Version};

use super::{
    company::Caution,
    expires::Expires,
    group::{Closed, Group},
    habit::Habit,
    lock::{Guard, Lock},
    merging::MergeSize,
    stamps::Stamps,
    write_rate::Debt,
};
use crate::config::Tuning;
use crate::rpc::{
    arrival::Rates,
    link::LEAST_PATIENCE,
    place::{LOCK_PATIENCE, Rank, Wait, Waiter},
    plan::Heat,
    plan::Part,
    refusal::{Cause, Need, Refusal},
};

/// A merchant that floods its database waits in its own queue, and no further than this.
pub const LONGEST_QUEUE: usize = 4096;
const REBUILDS_AT_ONCE: usize = 4;
const RATE_WINDOW: Duration = Duration::from_millis(500);
/// How long every purge waits, in times that a snapshot does. That is half an hour.
const PURGE_AFTER_SNAPSHOTS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    Serving,
    /// The shard is settling for a handover, which may still be called off.
    Leaving,
    /// The next lease may exist, so this epoch is never served or snapshotted again.
    Left,
}

pub struct Shard {
    pub id: ShardId,
    pub epoch: Epoch,
    pub group: Arc<Group>,
    /// Its [group's](Group::witnessed).
    pub witnessed: Arc<tokio::sync::SetOnce<()>>,
    pub state: Mutex<State>,
    /// Held while a snapshot is written.
    pub archive: tokio::sync::Mutex<Archive>,
    pub staging: Staging,
    pub debt: Debt,
    pub habit: Habit,
    pub merge_size: MergeSize,
    pub(super) lock: Arc<Lock>,
    pub stamps: Arc<Stamps>,
    pub caution: Caution,
    /// Made when the first is taken.
    pub row_locks: std::sync::OnceLock<Arc<super::row_locks::RowLocks>>,
    /// Roles that may only read the database queue here, so that at most one of them is ahead of a writer.
    pub guests: tokio::sync::Mutex<()>,
    /// One permit for each past image that may be in the making.
    pub rebuilds: tokio::sync::Semaphore,
    /// Each pin has a clone.
    pub pins: Arc<()>,
    pub sharing: super::sharing::Sharing,
    /// Changed only while `state` is locked.
    rewinds: AtomicU64,
}

pub struct State {
    pub history: History<Image>,
    /// It lags behind `history`. See [`State::past`].
    past: Past,
    pub expires: Expires,
    /// Set while its newest snapshot holds deleted rows.
    pub purge_owed: Option<PurgeOwed>,
    /// When we last began a [purge](super::purge) that is not worth repeating at once.
    pub purged_at: Timestamp,
    pub is_purging: bool,
    pub tenure: Tenure,
    /// A handover was called off because it settled late. The next is not, or a slow shard could never move.
    pub was_put_off: bool,
    /// A [copy](crate::txn::copy) is on its way, and may take effect at a moment that has passed.
    pub awaits_copy: bool,
    pub traffic: Traffic,
    /// How far our newest snapshot covers the log. `None` until there is one in this epoch.
    pub covered: Option<Version>,
    /// What it has logged since its last snapshot began, and since when it has been waiting for the next.
    pub logged_bytes: usize,
    pub changed_since: Instant,
    /// Versions that have created or dropped the database, rewound or not.
    pub changes_of_existence: u64,
    /// No version after this moment has done so.
    pub existence_changed_at: Timestamp,
    /// No later version has dropped a database, whether or not it put another in its place.
    pub dropped_by: Option<Version>,
    /// What this shard has added to the node's total of changes that no snapshot holds, as pages and as deltas.
    pub dirty_bytes: usize,
    /// Whether those bytes are counted as a bulk load's.
    pub is_loaded: bool,
    /// The newest version that bypassed the log.
    pub staged: Option<Version>,
    pub unlogged_uploads: UnloggedUploads,
    pub snapshot_due: Option<Instant>,
    pub snapshotted_at: Option<Instant>,
    /// Why its last snapshot failed, if it could not read an object.
    pub damage: Option<Refusal>,
    /// Our newest snapshot, until the next append, whose writer may have begun before it was published.
    pub published: Option<Published>,
    /// The pages that have last shrunk, for the same reason.
    pub shrunk: Option<Box<pages::Shrunk>>,
    /// How much of its `dirty_bytes` that left as small as it can be. Zero after a snapshot.
    pub shrunk_to_bytes: usize,
}

/// Tells the databases that have had one name apart.
pub fn database_in(image: &Image) -> Option<u64> {
    (!image.is_empty()).then(|| image.identity())
}

impl State {
    /// Without snapshots a shard's changes would fill the node's memory, so the only one that it takes is its own drop.
    pub fn check_damage(&self, image: &Image, delta: &Difference) -> Result<(), Refusal> {
        self.damage.as_ref().filter(|_| !delta.is_empty() && !image.is_empty()).cloned().map_or(Ok(()), Err)
    }

    /// Whether it has logged something that no snapshot can hold, since it is damaged or a stand-in.
    pub fn is_stuck_in_log(&self) -> bool {
        self.history.newest().counter > 0
            && (self.damage.is_some() || sql::is_condemned(&self.history.settled().state))
    }

    /// What its next snapshot has to go through, where a page counts whole even if it has shrunk.
    pub fn unpublished_bytes(&self) -> usize {
        self.history.tip_state().dirty_bytes() + self.past.memory_bytes()
    }

    pub fn awaits_snapshot_of_drop(&self) -> bool {
        self.dropped_by > self.covered
    }

    pub fn purge_at(&self, tuning: &Tuning) -> Option<Timestamp> {
        let PurgeOwed { since, is_asked_for } = self.purge_owed?;
        let soonest =
            self.purged_at.max(Timestamp(since)).plus(tuning.snapshot_after * PURGE_AFTER_SNAPSHOTS);
        Some(if is_asked_for { soonest } else { Timestamp(since).plus(tuning.purge_after).max(soonest) })
    }

    /// The way to every image before the settled one.
    pub fn past(&mut self) -> &mut Past {
        self.history.take_settled().iter().for_each(|(stamp, logged)| self.past.push(stamp.0, logged));
        &mut self.past
    }
}

/// Each prepare that has uploaded its change and may yet be appended keeps a clone of this. While there is one, a
/// snapshot must not take that upload for abandoned.
#[derive(Clone, Default)]
pub struct UnloggedUploads(Arc<()>);

impl UnloggedUploads {
    pub fn exist(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl Shard {
    pub fn new(
        id: ShardId,
        group: &Arc<Group>,
        history: History<Image>,
        past: Past,
        archive: Archive,
        now: Instant,
    ) -> Self {
        let state = State {
            existence_changed_at: history.settled().stamp,
            history,
            past,
            expires: Expires { at: archive.first_stamp().map(Timestamp), ..Expires::default() },
            purge_owed: archive.purge_owed(),
            purged_at: Timestamp::default(),
            is_purging: false,
            tenure: Tenure::Serving,
            was_put_off: false,
            awaits_copy: false,
            traffic: Traffic { since: now, used_at: now, ..Traffic::default() },
            covered: None,
            logged_bytes: 0,
            changed_since: now,
            changes_of_existence: 0,
            dropped_by: None,
            dirty_bytes: 0,
            is_loaded: false,
            staged: None,
            unlogged_uploads: UnloggedUploads::default(),
            snapshot_due: None,
            snapshotted_at: None,
            damage: None,
            published: None,
            shrunk: None,
            shrunk_to_bytes: 0,
        };
        Self {
            id,
            epoch: group.epoch,
            group: group.clone(),
            witnessed: group.witnessed.clone(),
            state: Mutex::new(state),
            staging: archive.staging(),
            archive: archive.into(),
            debt: Debt::default(),
            habit: Habit::default(),
            merge_size: MergeSize::default(),
            lock: Arc::default(),
            stamps: Arc::default(),
            caution: Caution::default(),
            row_locks: Default::default(),
            guests: Default::default(),
            rebuilds: tokio::sync::Semaphore::new(REBUILDS_AT_ONCE),
            pins: Arc::default(),
            sharing: Default::default(),
            rewinds: AtomicU64::new(0),
        }
    }

    /// Whether its record says all that it holds, and no transaction has anything here.
    pub fn may_close(&self, now: Instant) -> bool {
        let state = self.state.lock();
        let newest = state.history.newest();
        (newest.counter == 0 || state.covered == Some(newest))
            && state.tenure == Tenure::Serving
            && !state.unlogged_uploads.exist()
            && Arc::strong_count(&self.pins) == 1
            && Arc::strong_count(&self.lock) == 1
            && self.row_locks.get().is_none_or(|locks| Arc::strong_count(locks) == 1)
            && self.debt.is_paid(now)
    }

    pub fn close(self) -> Closed {
        Closed {
            uploads: self.archive.into_inner().close(),
            rewinds: self.rewinds.into_inner(),
            changes_of_existence: self.state.into_inner().changes_of_existence,
        }
    }

    pub fn resume(&mut self, Closed { uploads, rewinds, changes_of_existence }: Closed) {
        self.archive.get_mut().resume(uploads);
        (self.rewinds, self.state.get_mut().changes_of_existence) = (rewinds.into(), changes_of_existence);
    }

    /// The version for a transaction that may write.
    pub fn tip(&self, now: Instant) -> Result<Tip<Image>, Cause> {
        self.serve(now, |state| state.history.tip())
    }

    /// The version for a transaction that only reads. It waits for no write that is still on its way, except for those within
    /// the moment that was last [`ordered`](protocol::Clock::ordered).
    pub fn readable(&self, now: Instant, ordered: Timestamp) -> Result<Tip<Image>, Cause> {
        self.serve(now, |state| state.history.taking_in(ordered, state.history.newest_durable()))
    }

    /// The same for a read that takes no lock and keeps nothing. That is served until the next lease may exist.
    pub fn readable_until_left(&self, now: Instant, ordered: Timestamp) -> Result<Tip<Image>, Cause> {
        let mut state = self.state.lock();
        if state.tenure == Tenure::Left || state.awaits_copy {
            return Err(Cause::Moving);
        }
        state.traffic.count_use(now);
        Ok(state.history.taking_in(ordered, state.history.newest_durable()))
    }

    /// Counts one use of the shard, unless we have stopped serving it.
    pub fn serve<T>(&self, now: Instant, read: impl FnOnce(&State) -> T) -> Result<T, Cause> {
        self.serve_if(Some(now), read)
    }

    /// Without `used_at`, it counts as no use.
    pub fn serve_if<T>(&self, used_at: Option<Instant>, read: impl FnOnce(&State) -> T) -> Result<T, Cause> {
        let mut state = self.state.lock();
        if state.tenure != Tenure::Serving || state.awaits_copy {
            return Err(Cause::Moving);
        }
        used_at.into_iter().for_each(|now| state.traffic.count_use(now));
        Ok(read(&state))
    }

    pub fn settled(&self) -> Tip<Image> {
        self.advance();
        self.state.lock().history.settled().clone()
    }

    /// The way to the image of any moment up to which every entry has settled.
    pub fn past(&self) -> Past {
        self.with_past(Past::clone)
    }

    pub fn with_past<T>(&self, read: impl FnOnce(&Past) -> T) -> T {
        let mut state = self.state.lock();
        let (released, past) = (state.history.advance_fully(), read(state.past()));
        drop((state, released));
        past
    }

    pub fn advance(&self) {
        let released = self.state.lock().history.advance();
        drop(released);
    }

    /// Drops an aborted prepare and all that was built on it. Returns the later prepares among those.
    pub fn rewind(&self, aborted: &Outcome) -> Vec<Outcome> {
        let mut state = self.state.lock();
        self.rewinds.fetch_add(1, Ordering::Relaxed);
        state.history.rewind(aborted)
    }

    /// Names a stretch of this shard's history in which no version was lost. Call it after taking the tip.
    /// The epoch alone would not do, since a backup's begin again.
    pub fn era(&self) -> u64 {
        (self.group.lease.holder.0 ^ self.epoch.0).rotate_left(32) ^ self.rewinds.load(Ordering::Relaxed)
    }

    /// The version that a read would see, as one number.
    /// Its epoch is an earlier owner's until we first write.
    pub fn revision(&self) -> u128 {
        let Version { epoch, counter } = self.state.lock().history.newest_durable().version;
        u128::from(epoch.0) << 64 | u128::from(counter)
    }

    pub fn heat(&self) -> Heat {
        self.state.lock().traffic.heat
    }

    pub fn row_locks_of(&self, part: &Part) -> Option<Arc<super::row_locks::Holder>> {
        self.row_locks.get()?.holder(part.interactive?)
    }

    /// The part commits on top of `version`. If it has no steps, it is only a transaction's draw from a sequence.
    pub fn release_rows(&self, part: &Part, footprint: &sql::locks::Footprint, version: protocol::Version) {
        let is_new = |lock: &sql::locks::Wanted| lock.mode.stops_writers() && !part.statements.is_empty();
        let mut passed = footprint.locks().filter(is_new).peekable();
        let transaction =
            part.interactive.filter(|_| part.course.steps > 0 && self.row_locks.get().is_some());
        if transaction.is_some() || passed.peek().is_some() {
            self.row_locks.get_or_init(Arc::default).finish(transaction, passed, version);
        }
    }

    /// A waiter that holds other locks gives up if this one's holder is out of order, or stays slow.
    pub async fn lock(&self, host: &Host, wait: Wait) -> Result<Guard, Refusal> {
        self.lock_or_share(host, wait, false).await
    }

    pub async fn lock_or_share(
        &self,
        host: &Host,
        Wait { waiter, patience, grace }: Wait,
        may_share: bool,
    ) -> Result<Guard, Refusal> {
        // Heat follows demand. If it followed grants, a jam would cool the shard and so move it
        // earlier in everyone's order, where its lock is held for longer still.
        self.state.lock().traffic.locks += 1;
        if let Some(guard) =
            self.lock.try_take(waiter).or_else(|| may_share.then(|| self.lock.try_join(waiter))?)
        {
            return Ok(guard);
        } else if self.lock.waiting() >= LONGEST_QUEUE {
            return Err(Cause::Overloaded.into());
        }
        let must_give_up = async {
            let (Waiter::Last(least) | Waiter::Middle(least)) = waiter else {
                return std::future::pending().await;
            };
            // A holder that is merely out of order may be waiting for us. Whole queues can disagree about the
            // order, so if each of those deadlocks lasted for a grace, they would add up to a jam.
            while self.lock.held_below(least).await == Rank::SLOW {
                host.sleep(grace).await;
                if self.is_held_slowly() {
                    return Need::Lock.into();
                }
            }
            Cause::LockBusy.into()
        };
        let since = Instant(host.now().0.saturating_sub(LOCK_PATIENCE.saturating_sub(patience)));
        tokio::select! {
            biased;
            guard = host.timeout(patience, self.lock.take(waiter, since)) => Ok(guard.ok_or(Cause::LockBusy)?),
            guard = self.lock.join_next(waiter), if may_share => Ok(guard),
            refusal = must_give_up => Err(refusal),
        }
    }

    /// For writes that are merged. They are [counted](Self::count_merged) once it is known how many they are.
    pub fn try_lock(&self) -> Option<Guard> {
        self.lock.try_take(Waiter::Alone)
    }

    /// Taking the tip has counted the first as a use.
    pub fn count_merged(&self, writes: u32) {
        let Traffic { locks, uses, all_uses, .. } = &mut self.state.lock().traffic;
        (*locks, *uses, *all_uses) =
            (*locks + writes, *uses + writes - 1, all_uses.saturating_add(writes - 1));
    }

    /// Waits until no prepare can be appended within a moment, for a read of the present, which must not wait long for a lock. A holder that is slow
    /// has hardly ever been stamped yet, so it loses nothing if we refuse a stamp within the moment.
    pub async fn await_ordered(&self, host: &Host, ordered: Timestamp) {
        if !self.is_held_slowly() {
            host.timeout(LEAST_PATIENCE, self.stamps.through(ordered)).await;
        }
        self.stamps.refuse_within(ordered);
        self.stamps.through(ordered).await;
    }

    pub fn is_held_slowly(&self) -> bool {
        self.lock.rank() == Rank::SLOW
    }

    /// Whether anyone is waiting for the lock.
    pub fn is_wanted(&self) -> bool {
        self.lock.waiting() > 0
    }
}

/// How busy a shard has been of late.
#[derive(Default)]
pub struct Traffic {
    since: Instant,
    pub used_at: Instant,
    /// Since it was opened.
    pub all_uses: u32,
    uses: u32,
    locks: u32,
    use_rate: f32,
    lock_rate: f32,
    heat: Heat,
}

impl Traffic {
    fn count_use(&mut self, now: Instant) {
        (self.uses, self.used_at) = (self.uses + 1, now);
        self.all_uses = self.all_uses.saturating_add(1);
        let elapsed = now - self.since;
        if elapsed < RATE_WINDOW && self.locks < 256 {
            return;
        }
        let seconds = elapsed.as_secs_f32().max(0.001);
        let weight = (seconds / 2.0).clamp(0.1, 1.0);
        self.use_rate += (self.uses as f32 / seconds - self.use_rate) * weight;
        self.lock_rate += (self.locks as f32 / seconds - self.lock_rate) * weight;
        (self.since, self.uses, self.locks) = (now, 0, 0);
        // Coordinators order locks by heat, and agree only while it holds still, so it is sticky.
        let level = Heat::level(self.lock_rate);
        if !(-0.3..1.3).contains(&(level - f32::from(self.heat.0))) {
            self.heat = Heat(level as u8);
        }
    }

    pub fn rates(&self, now: Instant) -> Rates {
        Rates { uses: self.rate(now), locks: self.lock_rate(now), heat: self.heat }
    }

    /// Goes on from what its last owner measured.
    pub fn resume(&mut self, Rates { uses, locks, heat }: Rates) {
        if uses.is_finite() && locks.is_finite() {
            (self.use_rate, self.lock_rate, self.heat) = (uses, locks, heat);
        }
    }

    /// Transactions per second.
    pub fn rate(&self, now: Instant) -> f32 {
        match now - self.since {
            elapsed if elapsed > 4 * RATE_WINDOW => self.uses as f32 / elapsed.as_secs_f32(),
            _ => self.use_rate,
        }
    }

    /// How often its lock is wanted each second.
    pub fn lock_rate(&self, now: Instant) -> f32 {
        self.lock_rate.min(2.0 * self.rate(now))
    }

    pub fn idle_for(&self, now: Instant) -> Duration {
        now - (self.since + RATE_WINDOW)
    }
}
