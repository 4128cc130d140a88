//! The locks that open transactions hold on one shard's rows and tables, and the queue for each.
//!
//! They decide only who waits, and never what is true: COMMIT still compares every answer. So they are kept in memory
//! alone, and losing one costs its holder a 40001.
//!
//! A transaction that ends with the run at hand holds nothing. If it has to wait, it is given a *pass*, which keeps the
//! next holder out while it runs again. One that keeps losing its rows so is given *firm* passes on all of them.
//!
//! A row that SKIP LOCKED has taken and ROLLBACK TO has *given back* keeps nobody waiting, but other workers go on skipping it.
//! COMMIT compares that answer too, so if one of them did the job, the giver would fail after it had done its next one.
//!
//! For the same reason, a row *lingers* with a transaction whose handler has undone the block that locked it. Anybody may lock
//! it, but whoever changes it waits for a while, and then goes on without an error.
//!
//! Those who have changed a row side by side take it [alone](Mode::BEFORE_DRAW) to draw from a sequence. Such a row is seldom
//! free, so its waiters keep their places: newcomers who passed them would starve whoever wants to lock it. Where that is the
//! rule, they take [turns](super::turns) from the start.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use host::{Instant, Map, Set};
use parking_lot::Mutex;
use protocol::{IncarnationId, Version};
use sql::{
    ListedLock, Reservation,
    locks::{IfLocked, Mode, Target, Wanted},
};
use tokio::sync::Notify;

use super::{past_holders::PastHolders, turns::Turns};
use crate::rpc::plan::{Claim, Granted, LockTransfer, Part, Token};

/// So many of those in a waiter's way are named.
const MOST_BLOCKERS: usize = 32;

#[derive(Clone, Copy)]
pub struct Claimant {
    pub transaction: Token,
    pub process: u32,
    /// Its session's. `None` if it wants only passes.
    pub node: Option<IncarnationId>,
    /// Its passes last until it has those of its other shards too, and its locks until it commits. Either gives way to a cycle.
    pub is_firm: bool,
}

impl Claimant {
    /// See [`sql::Statement::hold_tables`]. It need not wait for those who have written, since their commits wait for it.
    pub fn holds_tables(self) -> bool {
        self.is_firm && self.node.is_some()
    }
}

#[derive(Clone)]
struct Entry {
    by: Claimant,
    mode: Mode,
    /// The shard's last owner does not say.
    table: Option<u32>,
    /// How many of its transaction's steps came before it. A pass comes after them all.
    step: usize,
    /// Set until it is granted.
    waiter: Option<Arc<Notify>>,
    /// When somebody was first kept waiting by it.
    in_the_way_since: Option<Instant>,
    /// It is for SKIP LOCKED.
    skips: bool,
    is_given_back: bool,
    /// Nobody passes it while it waits for a row.
    keeps_place: bool,
    /// It is for a change, and does not share its row with another that says so.
    takes_turn: bool,
}

impl Entry {
    fn new(by: Claimant, &Wanted { table, mode, if_locked, .. }: &Wanted, step: usize) -> Self {
        let skips = if_locked == IfLocked::Skip;
        let table = Some(table);
        Self {
            by,
            mode,
            table,
            step,
            waiter: None,
            in_the_way_since: None,
            skips,
            is_given_back: false,
            keeps_place: false,
            takes_turn: false,
        }
    }

    /// The same, for one that may have to wait its turn in this queue.
    fn joining(queue: &[Self], turns: &Turns, by: Claimant, wanted: &Wanted, step: usize) -> Self {
        let is_open_change =
            by.node.is_some() && wanted.mode.is_blind() && matches!(wanted.target, Target::Row(_));
        let takes_turn = is_open_change
            && (turns.are_taken_in(wanted.table) || queue.iter().any(|it| it.mode == Mode::BEFORE_DRAW));
        Self { takes_turn, ..Self::new(by, wanted, step) }
    }

    fn lingers(&self) -> bool {
        self.is_given_back && !self.skips
    }

    fn is_held_by(&self, by: Claimant) -> bool {
        self.by.transaction == by.transaction && self.waiter.is_none() && !self.is_given_back
    }
}

/// Those that an entry must wait for, if `place` entries of the queue are older than itself.
fn obstacles<'q>(
    queue: &'q [Entry],
    place: usize,
    &Entry { by, mode, skips, takes_turn, .. }: &Entry,
    target: Target,
) -> impl Iterator<Item = usize> + use<'q> {
    let is_row = matches!(target, Target::Row(_));
    let has = move |wanted: fn(Mode) -> bool| queue.iter().any(|it| it.is_held_by(by) && wanted(it.mode));
    let is_obstacle = move |&at: &usize| {
        let other = &queue[at];
        let is_rival = other.by.transaction != by.transaction && other.by.node.or(by.node).is_some();
        is_rival
            && (other.mode.excludes(mode) || other.takes_turn && takes_turn)
            && match other.waiter {
                None if other.lingers() => mode.is_blind(),
                None if other.is_given_back => skips,
                // Their commits wait for it instead. One that has waited has a pass.
                None if (is_row && mode == Mode::BEFORE_DRAW || by.holds_tables())
                    && other.mode.is_blind() =>
                {
                    other.by.node.is_none()
                }
                // Those who have all changed a row unseen would wait for each other, where PostgreSQL has them take turns.
                None => !(is_row && other.mode.is_blind() && has(Mode::is_blind)),
                // As in PostgreSQL, whoever gets on with a row's holders passes those who wait for it, and so does whoever
                // they may be waiting for at a table.
                Some(_) => at < place && (!is_row || other.keeps_place) && !has(|_| true),
            }
    };
    (0..queue.len()).filter(is_obstacle)
}

/// In the order in which they came.
fn admit_waiters(queue: &mut [Entry], target: Target) {
    for at in 0..queue.len() {
        if queue[at].waiter.is_some() && obstacles(queue, at, &queue[at], target).next().is_none() {
            queue[at].waiter.take().inspect(|waiter| waiter.notify_one());
        }
    }
}

/// What a transaction has asked for, and at which step, in order.
type Requests = Vec<(Target, usize)>;

#[derive(Default)]
struct State {
    queues: Map<Target, Vec<Entry>>,
    holders: Map<Token, (Weak<Holder>, Requests)>,
    waits: u64,
    turns: Turns,
}

impl State {
    fn has_asked(&self, transaction: Token, target: Target) -> bool {
        self.queues.get(&target).into_iter().flatten().any(|it| it.by.transaction == transaction)
    }

    fn note_needless_turns(&mut self, transaction: Token) {
        let asked = self.holders.get(&transaction).into_iter().flat_map(|(_, asked)| asked);
        let tables = asked.filter_map(|(target, _)| {
            let own = || {
                self.queues.get(target).into_iter().flatten().filter(|it| it.by.transaction == transaction)
            };
            own().find(|it| it.takes_turn).filter(|_| !own().any(|it| it.mode.stops_writers()))?.table
        });
        BTreeSet::from_iter(tables).into_iter().for_each(|table| self.turns.note_needless(table));
    }

    fn release(&mut self, transaction: Token, steps: Range<usize>, is_kept: impl Fn(Target, usize) -> bool) {
        let Some((_, asked)) = self.holders.get_mut(&transaction) else { return };
        let first = asked.partition_point(|&(_, step)| step < steps.start);
        for (target, step) in
            asked.extract_if(first.., |&mut (target, step)| step < steps.end && !is_kept(target, step))
        {
            let Some(queue) = self.queues.get_mut(&target) else { continue };
            queue.retain(|entry| (entry.by.transaction, entry.step) != (transaction, step));
            admit_waiters(queue, target);
            if queue.is_empty() {
                self.queues.remove(&target);
            }
        }
        self.queues.shrink_to(4 * self.queues.len() + 16);
    }
}

#[derive(Default)]
pub struct RowLocks {
    state: Mutex<State>,
    is_in_use: AtomicBool,
    pub past_holders: Arc<PastHolders>,
}

/// One transaction's locks on one shard. They end when this is dropped.
pub struct Holder {
    locks: Arc<RowLocks>,
    pub transaction: Token,
    pub reservation: Mutex<Option<Reservation>>,
    /// The tip when it last took a lock. Its rows have not changed since, but may have changed and changed back before.
    pub holds_since: Mutex<Version>,
    /// Rows that its searches may pass over, though the snapshot that it has moved to has them.
    pub written_by_others: Mutex<Set<Target>>,
    /// Its step has taken locks and stopped for a sequence. The snapshot on which it goes on may be too old for them.
    pub is_interrupted: AtomicBool,
    /// Its earlier steps have lost their locks here, so it may now wait out of its client's order.
    pub has_lost_locks: AtomicBool,
    is_broken: AtomicBool,
    /// How long it has waited since it last told its session. A step that has waited is often sent again.
    pub waited: Mutex<Duration>,
}

pub enum Asked {
    HeldAlready,
    Granted,
    Queued(Arc<Notify>),
}

/// The step of a pass.
pub const LAST_STEP: usize = usize::MAX - 1;
const ALL_STEPS: Range<usize> = 0..usize::MAX;

impl RowLocks {
    /// How many have begun so far.
    pub fn waits(&self) -> u64 {
        self.state.lock().waits
    }

    pub fn has_others_than(&self, transaction: Option<Token>) -> bool {
        self.is_in_use.load(SeqCst)
            && self.state.lock().holders.keys().any(|&holder| Some(holder) != transaction)
    }

    /// Whether others have locked a row of one of these tables, and not merely for a change of their own.
    pub fn has_rows_locked_in(&self, tables: &[u32], by: Claimant) -> bool {
        let counts = |entry: &Entry| {
            !entry.mode.is_blind()
                && entry.by.node.is_some()
                && entry.by.transaction != by.transaction
                && entry.table.is_none_or(|table| tables.contains(&table))
        };
        let has_any =
            |(target, queue): (_, &Vec<_>)| matches!(target, &Target::Row(_)) && queue.iter().any(counts);
        !tables.is_empty() && self.state.lock().queues.iter().any(has_any)
    }

    pub fn is_taken(&self, by: Claimant, wanted @ &Wanted { target, mode, .. }: &Wanted) -> bool {
        let State { queues, turns, .. } = &*self.state.lock();
        queues.get(&target).is_some_and(|queue| {
            // A transaction that is about to end keeps nobody waiting, so it need not queue behind those who wait.
            let place = if by.node.is_some() { queue.len() } else { 0 };
            let entry = Entry::joining(queue, turns, by, wanted, LAST_STEP);
            !is_held(queue, by, mode) && obstacles(queue, place, &entry, target).next().is_some()
        })
    }

    /// Gives a pass, unless that would have to wait.
    pub fn grant_if_free(&self, by: Claimant, wanted @ &Wanted { target, mode, .. }: &Wanted) -> bool {
        let State { queues, holders, .. } = &mut *self.state.lock();
        let (queue, entry) = (queues.entry(target).or_default(), Entry::new(by, wanted, LAST_STEP));
        if !is_held(queue, by, mode) && obstacles(queue, 0, &entry, target).next().is_none() {
            queue.push(entry);
            holders.entry(by.transaction).or_default().1.push((target, LAST_STEP));
        }
        is_held(queue, by, mode)
    }

    pub fn holder(&self, transaction: Token) -> Option<Arc<Holder>> {
        self.is_in_use.load(SeqCst).then(|| self.state.lock().holders.get(&transaction)?.0.upgrade())?
    }

    pub fn enter(self: &Arc<Self>, transaction: Token) -> Arc<Holder> {
        let mut state = self.state.lock();
        self.is_in_use.store(true, SeqCst);
        let (known, _) = state.holders.entry(transaction).or_default();
        known.upgrade().unwrap_or_else(|| {
            let (reservation, holds_since, written_by_others, is_interrupted, is_broken) = Default::default();
            let holder = Arc::new(Holder {
                locks: self.clone(),
                transaction,
                reservation,
                holds_since,
                written_by_others,
                is_interrupted,
                waited: Mutex::default(),
                has_lost_locks: AtomicBool::default(),
                is_broken,
            });
            *known = Arc::downgrade(&holder);
            holder
        })
    }

    /// Its commit has been appended after `version`. The next in line builds on that, and does not wait for the bucket.
    /// `passed` are the rows that it has locked only in its last run.
    pub fn finish(&self, transaction: Option<Token>, passed: impl Iterator<Item = Wanted>, version: Version) {
        let state = &mut *self.state.lock();
        let asked =
            transaction.and_then(|it| state.holders.get(&it)).into_iter().flat_map(|(_, asked)| asked);
        let table_of = |target| state.queues.get(target)?.iter().find_map(|entry| entry.table);
        let locked =
            asked.map(|it| (it.0, table_of(&it.0))).chain(passed.map(|it| (it.target, Some(it.table))));
        self.past_holders.add(locked, version);
        if let Some(transaction) = transaction {
            state.note_needless_turns(transaction);
            state.release(transaction, ALL_STEPS, |_, _| false);
        }
    }

    /// What the open transactions hold, for the shard's next owner.
    pub fn lock_transfers(&self) -> Vec<LockTransfer> {
        let mut all = std::collections::BTreeMap::new();
        for (&target, queue) in &self.state.lock().queues {
            for &Entry { by, mode, step, skips, is_given_back, .. } in
                queue.iter().filter(|it| it.waiter.is_none())
            {
                let Some(node) = by.node else { continue };
                let (claim, process) = (Claim { node, token: by.transaction }, by.process);
                let lock_transfer =
                    all.entry(claim.token.0).or_insert(LockTransfer { claim, process, granted: Vec::new() });
                lock_transfer.granted.push(Granted { target, mode, step, skips, is_given_back });
            }
        }
        all.values_mut().for_each(|it| it.granted.sort_by_key(|it| it.step));
        all.into_values().collect()
    }
}

fn is_held(queue: &[Entry], by: Claimant, mode: Mode) -> bool {
    let has = |mode| queue.iter().any(|it| it.is_held_by(by) && it.mode == mode);
    let others = || queue.iter().filter(|it| it.by.transaction != by.transaction && it.is_held_by(it.by));
    match mode {
        // One that shared the row has since drawn a value, or another holds the table. That one must commit first.
        _ if mode.is_blind() => {
            has(mode) && !others().any(|it| it.mode == Mode::BEFORE_DRAW || it.by.holds_tables())
        }
        Mode::BEFORE_DRAW if has(Mode::Exclusive) || has(Mode::AccessExclusive) => {
            has(mode) || !others().any(|it| it.mode.is_blind())
        }
        _ => has(mode),
    }
}

impl Holder {
    pub fn report_waits(&self, part: &Part) {
        part.spend(|spent| spent.on_locks += std::mem::take(&mut *self.waited.lock()));
    }

    pub fn ask(&self, by: Claimant, wanted @ &Wanted { target, mode, .. }: &Wanted, step: usize) -> Asked {
        let State { queues, holders, waits, turns } = &mut *self.locks.state.lock();
        let queue = queues.entry(target).or_insert_with(|| Vec::with_capacity(1));
        // A step that runs again has waited already, even if one that shares its row has drawn since.
        let is_granted = |it: &Entry| it.is_held_by(by) && (it.mode, it.step) == (mode, step);
        if is_held(queue, by, mode) || by.node.is_some() && queue.iter().any(is_granted) {
            return Asked::HeldAlready;
        } else if wanted.is_before_draw() {
            turns.note_draw(wanted.table);
        }
        let entry = Entry::joining(queue, turns, by, wanted, step);
        let waiter = obstacles(queue, queue.len(), &entry, target).next().map(|_| Arc::new(Notify::new()));
        *waits += u64::from(waiter.is_some());
        queue.push(Entry { waiter: waiter.clone(), ..entry });
        if queue.iter().any(|it| it.mode == Mode::BEFORE_DRAW || it.takes_turn) {
            queue.iter_mut().for_each(|it| it.keeps_place = true);
        }
        holders.entry(self.transaction).or_default().1.push((target, step));
        waiter.map_or(Asked::Granted, Asked::Queued)
    }

    /// Takes what the shard's last owner had granted.
    pub fn inherit(&self, by: Claimant, granted: Vec<Granted>) {
        let State { queues, holders, .. } = &mut *self.locks.state.lock();
        for Granted { target, mode, step, skips, is_given_back } in granted {
            queues.entry(target).or_default().push(Entry {
                by,
                mode,
                table: None,
                step,
                waiter: None,
                in_the_way_since: None,
                skips,
                is_given_back,
                keeps_place: false,
                takes_turn: false,
            });
            holders.entry(self.transaction).or_default().1.push((target, step));
        }
    }

    /// Those that it waits for, each with the time since which it has kept somebody waiting while it held the lock.
    pub fn blockers(&self, target: Target, now: Instant) -> Vec<(Claimant, Instant)> {
        let mut state = self.locks.state.lock();
        let Some(queue) = state.queues.get_mut(&target) else { return Vec::new() };
        let own = self.place_in(queue);
        let all = own.iter().flat_map(|&at| obstacles(queue, at, &queue[at], target));
        let note = |at: usize, queue: &mut [Entry]| match &mut queue[at] {
            Entry { by, waiter: None, in_the_way_since, .. } => (*by, *in_the_way_since.get_or_insert(now)),
            waiting => (waiting.by, now),
        };
        Vec::from_iter(all.take(MOST_BLOCKERS)).into_iter().map(|at| note(at, queue)).collect()
    }

    fn place_in(&self, queue: &[Entry]) -> Option<usize> {
        queue.iter().position(|it| it.by.transaction == self.transaction && it.waiter.is_some())
    }

    pub fn is_only_behind_waiters(&self, target: Target) -> bool {
        self.locks.state.lock().queues.get(&target).is_some_and(|queue| {
            self.place_in(queue).is_some_and(|at| obstacles(queue, 0, &queue[at], target).next().is_none())
        })
    }

    pub fn go_first(&self, target: Target) {
        if let Some(queue) = self.locks.state.lock().queues.get_mut(&target)
            && let Some(at) = self.place_in(queue)
        {
            queue[..=at].rotate_right(1);
            admit_waiters(queue, target);
        }
    }

    /// Whose turn it is at a row where this transaction waits for its own.
    pub fn turn_before_ours(&self, target: Target) -> Option<Token> {
        let state = self.locks.state.lock();
        let queue = state.queues.get(&target)?;
        let own = self.place_in(queue).filter(|&at| queue[at].takes_turn)?;
        let mut held = obstacles(queue, 0, &queue[own], target).map(|at| &queue[at]);
        held.find(|it| it.takes_turn).map(|it| it.by.transaction)
    }

    /// From now on that transaction shares the row with those who only change it.
    pub fn end_turn_of(&self, transaction: Token, target: Target) {
        if let Some(queue) = self.locks.state.lock().queues.get_mut(&target) {
            queue.iter_mut().for_each(|it| it.takes_turn &= it.by.transaction != transaction);
            admit_waiters(queue, target);
        }
    }

    /// The transactions with which this row merely lingers.
    pub fn lingerers(&self, target: Target) -> Set<Token> {
        let state = self.locks.state.lock();
        let granted = || state.queues.get(&target).into_iter().flatten().filter(|it| it.waiter.is_none());
        let only_lingers = |entry: &&Entry| entry.lingers() && !granted().any(|it| it.is_held_by(entry.by));
        granted().filter(only_lingers).map(|it| it.by.transaction).collect()
    }

    /// Those of these that linger with other transactions.
    pub fn lingering_among(&self, targets: &Set<Target>) -> Set<Target> {
        let state = self.locks.state.lock();
        let is_of_other = |it: &Entry| it.lingers() && it.by.transaction != self.transaction;
        let lingers = |target: &Target| state.queues.get(target).is_some_and(|it| it.iter().any(is_of_other));
        targets.iter().copied().filter(lingers).collect()
    }

    /// For a row that it waits for.
    pub fn end_lingering(&self, target: Target) {
        if let Some(queue) = self.locks.state.lock().queues.get_mut(&target) {
            queue.retain(|entry| !entry.lingers());
            admit_waiters(queue, target);
        }
    }

    /// Takes away what another has been granted here: its passes on `target`, its hold on that table, or else all its locks.
    pub fn oust(&self, other: Claimant, target: Target) {
        if other.holds_tables() {
            if let Some(queue) = self.locks.state.lock().queues.get_mut(&target) {
                let is_hold = |it: &Entry| it.is_held_by(other) && it.by.holds_tables();
                queue.retain(|it| !is_hold(it));
                admit_waiters(queue, target);
            }
            return;
        } else if other.node.is_none() {
            return self
                .locks
                .state
                .lock()
                .release(other.transaction, LAST_STEP..usize::MAX, |it, _| it != target);
        }
        self.locks.holder(other.transaction).inspect(|holder| holder.is_broken.store(true, SeqCst));
        self.locks.state.lock().release(other.transaction, ALL_STEPS, |_, _| false);
    }

    /// What it has been granted, as `pg_locks` shows it, if it is one of `processes`.
    pub fn list(&self, database: &Arc<str>, processes: &BTreeSet<u32>) -> BTreeSet<(u32, ListedLock)> {
        let state = self.locks.state.lock();
        let asked = state.holders.get(&self.transaction).into_iter().flat_map(|(_, asked)| asked);
        let mut listed = BTreeSet::new();
        for (target, _) in asked {
            let Target::Table(table) = *target else { continue };
            let own = state
                .queues
                .get(target)
                .into_iter()
                .flatten()
                .filter(|it| it.by.transaction == self.transaction);
            for &Entry { by, mode, .. } in
                own.filter(|it| it.waiter.is_none() && processes.contains(&it.by.process))
            {
                let shown = mode.shown(table, |label| state.has_asked(self.transaction, label)).into_iter();
                listed
                    .extend(shown.map(|mode| (by.process, ListedLock::Table(database.clone(), table, mode))));
                listed.extend(
                    matches!(mode, Mode::RowShare | Mode::RowExclusive)
                        .then_some((by.process, ListedLock::Rows)),
                );
            }
        }
        listed
    }

    /// The mode in which `pg_locks` shows that it waits for a table.
    pub fn shown_mode(&self, table: u32, mode: Mode) -> Mode {
        let state = self.locks.state.lock();
        mode.shown(table, |label| state.has_asked(self.transaction, label)).pop().unwrap_or(mode)
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken.load(SeqCst)
    }

    pub fn count(&self) -> usize {
        self.locks.state.lock().holders.get(&self.transaction).map_or(0, |(_, asked)| asked.len())
    }

    /// Whether nobody else can change that row or table.
    pub fn stops_writers_of(&self, wanted: &Wanted) -> bool {
        let state = self.locks.state.lock();
        let queues = [wanted.target, Target::Table(wanted.table)].map(|it| state.queues.get(&it));
        let is_own = |it: &&Entry| it.by.transaction == self.transaction && it.is_held_by(it.by);
        queues.into_iter().flatten().flatten().filter(is_own).any(|it| it.mode.stops_writers())
    }

    /// What it has asked for from this step on.
    pub fn asked_since(&self, step: usize) -> Set<Target> {
        let state = self.locks.state.lock();
        let asked =
            state.holders.get(&self.transaction).into_iter().flat_map(|(_, asked)| asked.iter().rev());
        asked.take_while(|(_, own)| *own >= step).map(|&(target, _)| target).collect()
    }

    /// Gives up what it has asked for at these steps.
    pub fn release(&self, steps: Range<usize>, is_kept: impl Fn(Target) -> bool) {
        self.locks.state.lock().release(self.transaction, steps, |target, _| is_kept(target));
    }

    /// These steps have been rolled back.
    pub fn undo(&self, steps: Range<usize>) {
        self.give_back(steps, |_| false, |_, entry| entry.skips);
    }

    /// Handlers have undone all that these steps did, except for what stands.
    pub fn undo_blocks(&self, steps: Range<usize>, stands: impl Fn(Target) -> bool) {
        self.give_back(steps, stands, |target, entry| {
            matches!(target, Target::Row(_)) && entry.mode.stops_writers()
        });
    }

    fn give_back(
        &self,
        steps: Range<usize>,
        stands: impl Fn(Target) -> bool,
        leaves_trace: fn(Target, &Entry) -> bool,
    ) {
        let (state, mut given_back) = (&mut *self.locks.state.lock(), Set::default());
        let Some((_, asked)) = state.holders.get(&self.transaction) else { return };
        let first = asked.partition_point(|&(_, step)| step < steps.start);
        for &(target, step) in asked[first..].iter().take_while(|(_, step)| *step < steps.end) {
            let Some(queue) = state.queues.get_mut(&target).filter(|_| !stands(target)) else { continue };
            let is_undone = |entry: &Entry| (entry.by.transaction, entry.step) == (self.transaction, step);
            if queue.iter().any(|entry| is_undone(entry) && leaves_trace(target, entry)) {
                queue.retain(|entry| !is_undone(entry) || leaves_trace(target, entry));
                queue.iter_mut().for_each(|entry| entry.is_given_back |= is_undone(entry));
                admit_waiters(queue, target);
                given_back.insert((target, step));
            }
        }
        state.release(self.transaction, steps, |target, step| {
            stands(target) || given_back.contains(&(target, step))
        });
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let mut state = self.locks.state.lock();
        // Unless the transaction has just entered again.
        if state.holders.get(&self.transaction).is_some_and(|(known, _)| known.strong_count() == 0) {
            state.release(self.transaction, ALL_STEPS, |_, _| false);
            state.holders.remove(&self.transaction);
            self.locks.is_in_use.store(!state.holders.is_empty(), SeqCst);
        }
    }
}
