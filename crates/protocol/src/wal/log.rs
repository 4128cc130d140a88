//! The log writer: one pipelined stream of create-if-absent writes for all of an incarnation's shards.
//!
//! An object counts as soon as it is stored, so a slow PUT holds up only the shards that have an entry in it. An entry
//! is durable once [two stored objects](super::copies) hold its batch, and the entry that it builds on is durable. A read
//! is confirmed by *any* two that were first sent after it ran.
//!
//! A batch is *exposed* until we know of those two objects. The writer never sends a position [`WINDOW`] or
//! more past an exposed batch. That is what lets a successor fence it with a bounded number of seals.
//! `models/wal.py` checks these rules.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, Class, Created, envelope, format};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{OptionFuture, join, join_all},
};
use host::{Host, Instant, Set};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    carrying::{Carrier, Exposed},
    copies::{Holders, Object},
    entry::{Batch, Contents, Entry, LogObject, Parcel},
    fence::{self, Checks, Standing},
    gate::{Durability, Fate, Gate, Positions},
    pause::{Ended, Pauses},
    read_lease::{ReadLease, Validity},
};
use crate::{
    clock::Clock,
    commit::{Decisions, Outcome},
    keys,
    names::{Decision, IncarnationId, Position, Term, Timestamp, TxnId},
    pacer::{Pace, Pacer},
    stored::{Stored, Terms},
    tuning::Tuning,
};

/// Part of the stored format. It lets the log run for 160 ms past an exposed batch, which is time for another
/// request to store that. Each position costs a successor one PUT, and leaves one seal for ever.
pub(crate) const WINDOW: u64 = 16;
/// How far the log runs past a slow PUT whose batch has been carried. It is as many as [`Stored`] can describe.
pub(crate) const MOST_FLIGHTS: u64 = 64;
/// A batch this large is sent without waiting for its window, and encoded on another thread.
const LARGE_BATCH: usize = 1 << 20;
/// How many terms a batch names. Recovery reads the last decision of each.
const TERMS_NAMED: usize = 4;

/// A batch, and the outcomes of the prepares in it.
struct Written {
    batch: Arc<Batch>,
    prepares: Vec<Outcome>,
    bytes: usize,
}

impl Written {
    fn is_decided(&self) -> bool {
        self.prepares.iter().all(|outcome| outcome.get().is_some())
    }
}

/// How long entries have taken to be stored, in sum.
#[derive(Clone, Copy, Default)]
pub struct LogWaits {
    pub entries: u64,
    /// Until their batch was sent, and from then until two objects held it.
    pub batching: Duration,
    pub storing: Duration,
}

/// Those who wait for one position.
#[derive(Default)]
struct Waiting {
    /// One for each set of positions that its entries need. Most need only this one.
    entries: Vec<Fate>,
    /// The reads that this position, or any later one, will confirm.
    reads: Option<Fate>,
    /// Those that a check of the fence may confirm sooner.
    present_reads: Vec<Fate>,
}

impl Waiting {
    fn is_anyone(&self) -> bool {
        !self.entries.is_empty()
            || self.reads.is_some()
            || self.present_reads.iter().any(|it| !it.is_decided())
    }

    fn fail(self, durability: Durability) {
        self.entries
            .iter()
            .chain(&self.reads)
            .chain(&self.present_reads)
            .for_each(|fate| fate.wake(durability));
    }
}

/// The batch that is being filled for the next position.
#[derive(Default)]
struct Open {
    entries: Vec<Entry>,
    prepares: Vec<Outcome>,
    decisions: Vec<(TxnId, Decision)>,
    bytes: usize,
    /// When the last entry was added.
    grew_at: Instant,
    /// How many appends and confirmations are waiting for this batch.
    demand: usize,
    /// How many reads of the present have run since the last batch or check was sent. The last of `present_reads` is theirs.
    unchecked_reads: usize,
    waiting: Waiting,
    /// The terms that it is the first to name. The next then follows at once, so that the bucket can lose either and
    /// the other still leads recovery to their decisions.
    new_terms: Vec<Term>,
    follows_at_once: bool,
}

/// A batch that has been sent, and is not yet part of the stored prefix of the log.
struct Flight {
    written: Written,
    waiting: Waiting,
    sent_at: Instant,
    /// The encoded batch, for later positions to carry.
    body: Arc<OnceLock<Bytes>>,
    carries: Positions,
    copy_carries: bool,
    /// Our uptime when it was sent, if it is marked for a read lease.
    lease_from: Option<Duration>,
    /// How many of its own objects are not known to be stored.
    awaited: usize,
    holders: Holders,
    /// The objects of this position and of later ones.
    confirmers: Holders,
}

/// A term that our batches name.
struct Named {
    term: Term,
    /// How far it is known to be stored.
    end: Position,
    /// That of the first batch to name it, and once that has been sent, of the second too.
    gate: Gate,
}

#[derive(Default)]
struct State {
    open: Open,
    next: Position,
    /// What the position before that has.
    last_sent: Option<Contents>,
    /// Every position from the first that is not known to be stored, up to `next`.
    flights: VecDeque<Flight>,
    /// Which of those are not known to be stored.
    unstored: Positions,
    /// Which of those have not been carried by a stored position either.
    exposed: Positions,
    carrier: Carrier,
    /// The batches of the stored prefix that the compactor has not taken yet, oldest first.
    durable: VecDeque<Written>,
    /// The terms of our latest prepares, oldest first.
    terms: VecDeque<Named>,
    pacer: Pacer,
    checks: Checks,
    pauses: Pauses,
    /// Whether a position has been sent with a copy, as all later ones then are.
    has_sent_a_copy: bool,
    /// The first such position, until its mark is stored. Only its copy shows as much, so that must not be deleted.
    unmarked: Option<Position>,
    waits: LogWaits,
    ended: bool,
}

impl State {
    /// Counts what the open batch's entries have waited since the last was added.
    fn count_batching(&mut self, now: Instant) {
        let since = mem::replace(&mut self.open.grew_at, now);
        self.waits.batching += (now - since) * self.open.entries.len() as u32;
    }

    /// The durable batches that the compactor may take.
    fn takeable(&self) -> impl Iterator<Item = &Written> {
        self.durable.iter().take_while(|it| it.is_decided() && Some(it.batch.position) != self.unmarked)
    }

    fn durable_below(&self) -> Position {
        Position(self.next.0 - self.flights.len() as u64)
    }

    fn stored(&self) -> Stored {
        let sent = self.flights.iter().map(|flight| flight.written.batch.position);
        Stored::new(self.durable_below(), sent.filter(|&position| !self.unstored.contains(position)))
    }

    fn exposed(&self) -> impl DoubleEndedIterator<Item = &Flight> {
        self.flights.iter().filter(|flight| self.exposed.contains(flight.written.batch.position))
    }

    /// What the next position is to carry.
    fn choose_carried(&mut self, own_bytes: usize, bucket: &Bucket, now: Instant) -> (Positions, Vec<Bytes>) {
        // Databases that are being opened need the link more.
        if bucket.are_takeovers_queueing() {
            return Default::default();
        }
        let flights = self.flights.iter().map(|Flight { written, sent_at, body, .. }| Exposed {
            position: written.batch.position,
            sent_at: *sent_at,
            body: body.get(),
        });
        let exposed = Vec::from_iter(flights.filter(|batch| self.exposed.contains(batch.position)));
        self.carrier.choose(&exposed, (self.next, own_bytes), bucket.queueing_after(), now)
    }

    fn has_room(&self, window: u64) -> bool {
        let first_exposed = self.exposed().next().map_or(self.next, |flight| flight.written.batch.position);
        self.next.0 < first_exposed.0 + window && (self.flights.len() as u64) < MOST_FLIGHTS
    }

    /// When to send the open batch, if there is any need and the `window` has room.
    fn due(&self, window: u64, bucket: &Bucket, now: Instant) -> Option<Instant> {
        if self.ended || !self.has_room(window) {
            return None;
        } else if self.open.bytes >= LARGE_BATCH || self.open.follows_at_once {
            return Some(Instant::default());
        }
        // Some bucket may take no second try at a slow PUT for a second. The positions that are left must outlast that.
        let paced = match self.flights.len() as u64 >= MOST_FLIGHTS / 2 {
            true => self.pacer.next_sparing_send(bucket),
            false => self.pacer.next_send(bucket),
        };
        if self.open.demand > 0 || self.open.unchecked_reads > 0 && !self.checks.will_do(bucket) {
            return Some(paced);
        }
        // Nothing else will carry an overdue batch, so a position is sent just for that.
        let fits = |flight: &&Flight| flight.written.bytes < self.carrier.room(0, now);
        let last = self.exposed().next_back().filter(fits).filter(|it| it.waiting.is_anyone())?;
        bucket
            .refuses_hedges()
            .then(|| paced.max(last.sent_at + bucket.round_trip().min(bucket.queueing_after() / 2)))
    }

    fn prepare_in(&mut self, term: Term) {
        if !self.terms.iter().any(|named| named.term == term) {
            if self.terms.len() == TERMS_NAMED {
                self.terms.pop_front();
            }
            let gate = self.gate_after(&Gate::decided(Durability::Durable));
            self.terms.push_back(Named { term, end: Position(0), gate });
            self.open.new_terms.push(term);
        }
    }

    /// Makes the open batch the second to name a term.
    fn name_again(&mut self, term: Term) {
        if let Some(index) = self.terms.iter().position(|named| named.term == term) {
            self.terms[index].gate = self.gate_after(&self.terms[index].gate.clone());
            (self.open.demand, self.open.follows_at_once) = (1, true);
        }
    }

    fn terms(&mut self, decisions: &Decisions) -> Terms {
        self.terms.iter_mut().for_each(|named| named.end = decisions.stored_below(named.term).max(named.end));
        self.terms.iter().map(|named| (named.term, named.end)).collect()
    }

    /// A gate that opens when the open position is stored, and all that `earlier` is waiting for.
    fn gate_after(&mut self, earlier: &Gate) -> Gate {
        let needs = earlier.needs().among(self.exposed).with(self.next);
        let fates = &mut self.open.waiting.entries;
        // Fates are marked durable in order, so we take the last that fits. An earlier one would let another
        // thread see this entry durable while its base is not.
        match fates.iter().rfind(|fate| fate.needs().among(self.exposed).with(self.next) == needs) {
            Some(fate) => fate.gate(),
            None => fates.push_mut(Fate::needing(needs)).gate(),
        }
    }
}

pub struct Log {
    host: Host,
    bucket: Bucket,
    writer: IncarnationId,
    window: u64,
    clock: Arc<Clock>,
    decisions: Arc<Decisions>,
    /// The highest clock in a batch that is stored.
    stored_clock: AtomicU64,
    state: Mutex<State>,
    /// The size of the deltas in `state.durable`.
    durable_bytes: AtomicUsize,
    /// The size of the deltas that have been appended, and are not yet durable.
    pending_bytes: AtomicUsize,
    /// The part of that which is in large entries.
    pending_large_bytes: AtomicUsize,
    read_lease: ReadLease,
    /// Set once the bucket [shows where our copies begin](super::copies).
    shows_copies: SetOnce<()>,
    /// The gate of the first read of the present in a format that has fences.
    first_batch: SetOnce<Gate>,
    work: Notify,
    grew: Notify,
    resumed: Notify,
    ended: SetOnce<&'static str>,
}

impl Log {
    pub fn start(
        host: &Host,
        bucket: &Bucket,
        clock: &Arc<Clock>,
        decisions: &Arc<Decisions>,
        writer: IncarnationId,
        tuning: &Tuning,
    ) -> Arc<Self> {
        let log = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Commit),
            writer,
            window: WINDOW.min(tuning.positions_in_flight as u64),
            clock: clock.clone(),
            decisions: decisions.clone(),
            stored_clock: AtomicU64::new(0),
            state: Mutex::new(State {
                pacer: Pacer::new(tuning.batch_window, Pace::OF_A_LOG),
                carrier: Carrier::new(tuning.carried_bytes),
                ..State::default()
            }),
            durable_bytes: AtomicUsize::new(0),
            pending_bytes: AtomicUsize::new(0),
            pending_large_bytes: AtomicUsize::new(0),
            read_lease: ReadLease::default(),
            shows_copies: SetOnce::new(),
            first_batch: SetOnce::new(),
            work: Notify::new(),
            grew: Notify::new(),
            resumed: Notify::new(),
            ended: SetOnce::new(),
        });
        host.duty(log.clone().write());
        host.duty(log.clone().begin_checks());
        log
    }

    pub fn writer(&self) -> IncarnationId {
        self.writer
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.clock
    }

    /// Whether every successor will stamp its writes above `moment`, because it will find that much in our log.
    pub(crate) fn has_passed(&self, moment: Timestamp) -> bool {
        Timestamp(self.stored_clock.load(Relaxed)) >= moment
    }

    /// `base` is the gate of the entry that this one builds on.
    pub(crate) fn append(&self, entry: Entry, prepare: Option<Outcome>, base: &Gate) -> Gate {
        // The compactor relies on this outcome to leave an aborted prepare out of its segment.
        assert_eq!(entry.prepare, prepare.as_ref().map(Outcome::txn), "a prepare needs its own outcome");
        self.demand(|state| {
            if let Some(txn) = entry.prepare {
                state.prepare_in(txn.term);
                if state.pacer.note_prepare(|| self.host.now()) {
                    self.work.notify_one();
                }
            }
            state.count_batching(self.host.now());
            let open = &mut state.open;
            open.bytes += entry.delta.len();
            self.pending_bytes.fetch_add(entry.delta.len(), Relaxed);
            self.pending_large_bytes.fetch_add(entry.large_bytes(), Relaxed);
            open.entries.push(entry);
            open.prepares.extend(prepare);
            state.gate_after(base)
        })
    }

    /// Confirms that we have not been fenced, by waiting for a position that will first be sent after now.
    /// A retry of an earlier position would prove nothing, because its first attempt may have landed before
    /// the seal.
    pub fn confirm(&self) -> Gate {
        self.demand(|state| state.open.waiting.reads.get_or_insert_default().gate())
    }

    /// Confirms that no successor has served yet, by a batch or by a check of our [fence], whichever is answered first.
    pub(super) fn confirm_present(&self) -> Gate {
        let mut guard = self.state.lock();
        let State { open, checks, ended, .. } = &mut *guard;
        if *ended || !checks.is_usable() {
            let is_first = checks.standing == Standing::Untried && format::active() >= fence::FIRST_FORMAT;
            if is_first {
                checks.standing = Standing::Unusable;
            }
            drop(guard);
            let gate = self.confirm();
            if is_first {
                let _ = self.first_batch.set(gate.clone());
            }
            return gate;
        }
        open.unchecked_reads += 1;
        if open.unchecked_reads == 1 {
            open.waiting.present_reads.retain(|reads| !reads.is_decided());
            checks.add(open.waiting.present_reads.push_mut(Fate::default()).clone());
            self.work.notify_one();
        }
        open.waiting.present_reads.last().expect("the first read has added it").gate()
    }

    /// Sends the next batch or check sooner, since whoever waits for it keeps others from rows or jobs meanwhile.
    pub fn hurry(&self) {
        let mut state = self.state.lock();
        if state.pacer.hurry() | state.checks.hurry() {
            self.work.notify_one();
        }
    }

    /// The prepare that has just been appended waits for company as if it had come this much earlier.
    pub fn make_up_for(&self, lost: Duration) {
        if self.state.lock().pacer.backdate_prepare(Instant(self.host.now().0.saturating_sub(lost))) {
            self.work.notify_one();
        }
    }

    /// No entry that is appended from now on becomes durable until this [pause](super::pause) ends, or lapses after `longest`.
    pub fn pause(&self, id: u64, longest: Duration) {
        self.state.lock().pauses.begin(id, self.host.now() + longest);
    }

    /// `None` if the pause has lapsed. The gate opens once we know that no successor has shown what it kept back.
    pub fn resume(&self, id: u64) -> Option<Gate> {
        let ended = self.state.lock().pauses.end(id);
        self.resumed.notify_waiters();
        match ended {
            Ended::Idle => Some(Gate::decided(Durability::Durable)),
            Ended::KeptBack => Some(self.confirm_present()),
            Ended::Lapsed => None,
        }
    }

    async fn outlast_pauses(&self, position: Position) {
        loop {
            let (resumed, now) = (self.resumed.notified(), self.host.now());
            let Some(until) = self.state.lock().pauses.keep_until(position, now) else { return };
            self.host.timeout(until - now, resumed).await;
        }
    }

    /// Like [`Log::confirm`], but also waits for the entry whose gate is `entry`.
    pub(crate) fn confirm_after(&self, entry: &Gate) -> Gate {
        if entry.is_durable() { self.confirm() } else { self.demand(|state| state.gate_after(entry)) }
    }

    fn demand(&self, add: impl FnOnce(&mut State) -> Gate) -> Gate {
        let mut state = self.state.lock();
        if state.ended {
            return Gate::decided(Durability::NeverSent);
        }
        let gate = add(&mut state);
        state.open.demand += 1;
        if state.open.demand == 1 || state.open.bytes >= LARGE_BATCH {
            self.work.notify_one();
        }
        gate
    }

    /// Whether no successor can have served yet, provided that the clocks run true.
    pub(crate) fn is_within_read_lease(&self) -> bool {
        let validity = self.read_lease.check(&self.host);
        if let Validity::Expiring = validity {
            self.confirm();
        }
        !matches!(validity, Validity::Expired)
    }

    /// Whether any batch so far may have been marked for a read lease.
    pub(crate) fn has_read_lease(&self) -> bool {
        self.read_lease.is_wanted()
    }

    /// Records a prepare's decision in the next batch. This is only a hint for recovery, so it does not
    /// cause a batch to be sent.
    pub fn note(&self, outcome: &Outcome, decision: Decision) {
        let mut state = self.state.lock();
        outcome.noted_at().get_or_init(|| state.next);
        state.open.decisions.push((outcome.txn(), decision));
    }

    /// Opens once a stored batch says that the term of this commit is stored far enough to hold it. Any batch that
    /// is sent from now on does.
    pub fn speak_of(&self, commit: &Outcome) -> Gate {
        match commit.noted_at().get().is_some_and(|&position| position < self.durable_below()) {
            true => Gate::decided(Durability::Durable),
            false => self.confirm(),
        }
    }

    /// Begins to name a term in which we are about to prepare, so that the vote need not wait for that.
    pub fn name_ahead(&self, term: Term) {
        if self.names_twice(term).is_none() {
            self.demand(|state| {
                state.prepare_in(term);
                Gate::decided(Durability::Durable)
            });
        }
    }

    /// Opens once two stored batches name the term of a prepare that has been sent.
    pub fn names_twice(&self, term: Term) -> Option<Gate> {
        self.state.lock().terms.iter().find(|named| named.term == term).map(|named| named.gate.clone())
    }

    pub fn stored_so_far(&self) -> Stored {
        self.state.lock().stored()
    }

    pub(crate) fn terms(&self) -> Terms {
        self.state.lock().terms(&self.decisions)
    }

    /// How far we have heard that a term is stored. It is no less than our newest batch says.
    pub fn heard_of(&self, term: Term) -> Position {
        self.terms().get(&term).copied().unwrap_or_else(|| self.decisions.stored_below(term))
    }

    /// The shortest gap between batches at present.
    pub fn batch_window(&self) -> Duration {
        self.state.lock().pacer.window()
    }

    /// How long the oldest batch has waited to be stored, or else the open one for room in the window.
    pub fn lag(&self) -> Duration {
        let state = self.state.lock();
        let blocking = state.flights.back().filter(|_| !state.has_room(self.window));
        state.exposed().next().or(blocking).map_or(Duration::ZERO, |flight| self.host.now() - flight.sent_at)
    }

    /// How many times each byte that is appended must be uploaded before it is durable.
    pub fn uploads_of_a_batch(&self) -> usize {
        Object::OF_A_POSITION.len()
    }

    /// Stops writing for good. Whatever is in flight has an unknown outcome.
    pub fn end(&self, cause: &'static str) {
        let mut state = self.state.lock();
        state.ended = true;
        mem::take(&mut state.open.waiting).fail(Durability::NeverSent);
        state.flights.iter_mut().for_each(|flight| mem::take(&mut flight.waiting).fail(Durability::Unknown));
        let _ = self.ended.set(cause);
    }

    /// Waits for the log to end, and returns the cause.
    pub async fn ended(&self) -> &'static str {
        self.ended.wait().await
    }

    /// Takes the oldest durable batches, stopping at the first that has an undecided prepare. Also returns
    /// the transactions in them that aborted.
    pub(crate) fn take_decided(&self) -> (Vec<Arc<Batch>>, Set<TxnId>) {
        let mut state = self.state.lock();
        let count = state.takeable().count();
        let taken: Vec<_> = state.durable.drain(..count).collect();
        self.durable_bytes.fetch_sub(taken.iter().map(|written| written.bytes).sum(), Relaxed);
        drop(state);
        let prepares = taken.iter().flat_map(|written| &written.prepares);
        let aborted =
            prepares.filter(|outcome| outcome.get() == Some(Decision::Abort)).map(Outcome::txn).collect();
        (taken.into_iter().map(|written| written.batch).collect(), aborted)
    }

    /// The position that the next entry will be in.
    pub(crate) fn next_position(&self) -> Position {
        self.state.lock().next
    }

    /// The first position that is not known to be stored.
    pub(crate) fn durable_below(&self) -> Position {
        self.state.lock().durable_below()
    }

    /// Returns once some durable batch is waiting to be taken.
    pub(crate) async fn grown(&self) {
        while self.state.lock().durable.is_empty() {
            self.grew.notified().await;
        }
    }

    pub fn waits(&self) -> LogWaits {
        self.state.lock().waits
    }

    /// How many bytes have been appended, and are not yet durable.
    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes.load(Relaxed)
    }

    /// How many of the pending bytes are in the batch that has yet to be sent, or were sent when the log was already late.
    pub fn unsent_bytes(&self) -> usize {
        let (allowed, state) = (self.bucket.queueing_after(), self.state.lock());
        let mut exposed = state.exposed();
        let late_at = exposed.next().map(|oldest| oldest.sent_at + allowed);
        state.open.bytes
            + exposed.filter(|it| Some(it.sent_at) > late_at).map(|it| it.written.bytes).sum::<usize>()
    }

    /// How many of the pending bytes are in entries far larger than a payment's.
    pub fn pending_large_bytes(&self) -> usize {
        self.pending_large_bytes.load(Relaxed)
    }

    /// How many bytes are durable, and stay in memory until they have been compacted.
    pub fn uncompacted_bytes(&self) -> usize {
        self.durable_bytes.load(Relaxed)
    }

    /// Returns once this many bytes are waiting for the compactor, and it can take at least one batch.
    pub(crate) async fn grown_to(&self, bytes: usize) {
        while self.uncompacted_bytes() < bytes || self.state.lock().takeable().next().is_none() {
            self.grew.notified().await;
        }
    }

    async fn write(self: Arc<Self>) {
        loop {
            let (batch_at, check_at) = {
                let state = self.state.lock();
                let check_at = state.checks.due(state.open.demand > 0, &self.bucket);
                (state.due(self.window, &self.bucket, self.host.now()), check_at)
            };
            match (batch_at.into_iter().chain(check_at).min(), self.host.now()) {
                (None, _) => self.work.notified().await,
                (Some(due), now) if now < due => {
                    self.host.timeout(due - now, self.work.notified()).await;
                }
                (due, now) if due == check_at => self.check_fence(now),
                (_, now) => self.send(now),
            }
        }
    }

    /// Lets checks of the fence confirm reads, once one is wanted and they can be believed.
    async fn begin_checks(self: Arc<Self>) {
        let (first_batch, bucket) = (self.first_batch.wait().await, self.bucket.for_class(Class::Background));
        if !bucket.shows_new_objects().await {
            tracing::warn!(
                "the bucket has hidden a new object, so reads are confirmed only by writing to it"
            );
        } else if first_batch.wait().await == Durability::Durable {
            self.state.lock().checks.standing = Standing::Prompt;
        }
    }

    /// Asks for each copy of our fence. Unless two are known in time to be absent, the log confirms the reads.
    fn check_fence(self: &Arc<Self>, now: Instant) {
        let mut state = self.state.lock();
        let (number, reads) = (state.checks.send(now), mem::take(&mut state.open.unchecked_reads));
        match state.checks.will_do(&self.bucket) {
            true => state.pacer.note_checked(reads),
            false => state.open.demand += reads,
        }
        drop(state);

        let log = self.clone();
        self.host.duty(async move {
            let ask = async |(copy, key): (usize, String)| {
                let is_absent = log.bucket.at_front(Class::Read).is_absent(&key).await;
                if is_absent {
                    let confirmed = log.state.lock().checks.note_absence(number, copy, log.host.now() - now);
                    confirmed.iter().for_each(Fate::mark_durable);
                    confirmed.iter().for_each(|reads| reads.wake(Durability::Durable));
                }
                is_absent
            };
            let answers = join_all(keys::fence(log.writer).into_iter().enumerate().map(ask));
            let answers = log.host.timeout(2 * log.bucket.round_trip(), answers).await;
            let State { open, checks, .. } = &mut *log.state.lock();
            let standing = match answers {
                Some(answers) if answers.contains(&false) => Standing::Unusable,
                _ if checks.has_passed(number) => Standing::Prompt,
                _ => Standing::Late,
            };
            if checks.is_usable() {
                checks.standing = standing;
            }
            if standing != Standing::Prompt {
                open.demand += usize::from(open.waiting.is_anyone());
                log.work.notify_one();
            }
        });
    }

    /// Closes the open batch and starts its PUT.
    fn send(self: &Arc<Self>, now: Instant) {
        let mut state = self.state.lock();
        if state.ended {
            return;
        }
        state.open.demand += state.open.unchecked_reads;
        state.count_batching(now);
        let Open { entries, prepares, decisions, bytes, demand, waiting, new_terms, follows_at_once, .. } =
            mem::take(&mut state.open);
        let (position, stored, terms) = (state.next, state.stored(), state.terms(&self.decisions));
        assert!(state.has_room(WINDOW), "a successor would not seal {position:?}");
        let (carries, carried) = state.choose_carried(bytes, &self.bucket, now);
        (state.next, state.unstored) = (position.next(), state.unstored.with(position));
        state.exposed = state.exposed.with(position);
        if !entries.is_empty() {
            state.pauses.note_entries_sent(position);
        }
        // The first two batches to name a term must be two objects.
        let (may_be_carried, body) =
            (new_terms.is_empty() && !follows_at_once, Arc::<OnceLock<_>>::default());
        state.pacer.sent(now, demand);
        state.checks.note_batch_sent(now);
        let has_read_lease = self.has_read_lease();
        let lease_from = has_read_lease.then(|| self.host.uptime());
        let (writer, clock) = (self.writer, self.clock.now());
        let voters = prepares.iter().flat_map(Outcome::voters).copied();
        let partners = Vec::from_iter(BTreeSet::from_iter(voters.filter(|&voter| voter != writer)));
        let mut contents = Contents::new();
        contents.extend(entries.iter().map(|entry| (entry.shard.clone(), entry.version)));
        let previous = state.last_sent.replace(contents);
        let batch = Arc::new(Batch {
            writer,
            position,
            entries,
            decisions,
            has_read_lease,
            clock,
            stored,
            terms,
            partners,
            previous,
        });
        let written = Written { batch: batch.clone(), prepares, bytes };
        // A position that is sent only to carry an overdue batch may have none after it, to be the second holder.
        let (objects, copy_carries) = (Object::OF_A_POSITION, demand == 0);
        let begins_copies = !mem::replace(&mut state.has_sent_a_copy, true);
        if begins_copies {
            state.unmarked = Some(position);
        }
        state.flights.push_back(Flight {
            written,
            waiting,
            sent_at: now,
            lease_from,
            body: body.clone(),
            carries,
            copy_carries,
            awaited: objects.len(),
            holders: Holders::default(),
            confirmers: Holders::default(),
        });
        new_terms.into_iter().for_each(|term| state.name_again(term));
        drop(state);

        let log = self.clone();
        self.host.duty(async move {
            let encode = move || envelope::wrap(&LogObject::Batch(batch));
            let own = if bytes >= LARGE_BATCH { log.host.offload(encode).await } else { encode() };
            if may_be_carried {
                body.get_or_init(|| own.clone());
            }
            let parcel = Parcel::encode(own.clone(), carried);
            let bodies = [parcel.clone(), if copy_carries { parcel } else { own }];
            let creates = objects.into_iter().zip(keys::position_and_copy(writer, position)).zip(bodies);
            let creates = creates.map(|((object, key), body)| {
                log.create(position, object, key, body).inspect(|()| {
                    if begins_copies {
                        let _ = log.shows_copies.set(());
                    }
                })
            });
            let mark = begins_copies.then(|| log.mark_copies(position));
            join(join_all(creates), OptionFuture::from(mark)).await;
        });
    }

    async fn mark_copies(&self, first: Position) {
        self.bucket.put(&keys::copies_begin(self.writer, first), envelope::wrap(&())).await;
        self.state.lock().unmarked = None;
        let _ = self.shows_copies.set(());
        self.grew.notify_one();
    }

    async fn create(&self, position: Position, object: Object, key: String, body: Bytes) {
        if object == Object::Position {
            self.shows_copies.wait().await;
        }
        let created = self.bucket.create(&key, body).await;
        self.outlast_pauses(position).await;
        match created {
            Created::Ours => self.stored(position, object),
            // This is the fence. Nothing that needs this position is ever marked durable, so no client hears of it.
            Created::Taken(_) => self.end("a successor sealed our log"),
        }
    }

    /// The durability rule. An `object` of ours counts for every read that was waiting when its `position` was sent, and
    /// for every batch that it holds. An entry is durable when it needs no batch that is still exposed.
    fn stored(&self, position: Position, object: Object) {
        let (now, mut guard, mut ready) = (self.host.now(), self.state.lock(), Vec::new());
        let state = &mut *guard;
        assert!(state.unstored.contains(position), "{position:?} was written twice");
        let index = (position.0 - state.durable_below().0) as usize;
        state.flights[index].awaited -= 1;
        let Flight { sent_at, carries, copy_carries, awaited, .. } = state.flights[index];
        if awaited == 0 {
            state.unstored = state.unstored.without(position);
        }
        if object != Object::Copy {
            state.pacer.stored(now - sent_at);
            state.checks.note_put(now - sent_at);
            state.carrier.note_stored(position, now - sent_at, now);
        }
        // An entry needs no later batch than its own.
        for Flight { written, waiting, holders, confirmers, lease_from, sent_at, .. } in &mut state.flights {
            let Batch { position: its, clock, .. } = *written.batch;
            if its <= position && confirmers.add(object) {
                lease_from.take().inspect(|&sent_at| self.read_lease.extend(sent_at));
                self.stored_clock.fetch_max(clock.0, Relaxed);
                ready.extend(waiting.reads.take());
                ready.append(&mut waiting.present_reads);
            }
            let is_held =
                its == position || (copy_carries || object != Object::Copy) && carries.contains(its);
            if is_held && holders.add(object) {
                if state.exposed.contains(its) {
                    state.waits.entries += written.batch.entries.len() as u64;
                    state.waits.storing += (now - *sent_at) * written.batch.entries.len() as u32;
                }
                state.exposed = state.exposed.without(its);
            }
            ready.extend(waiting.entries.extract_if(.., |fate| fate.needs().among(state.exposed).is_empty()));
        }
        ready.iter().for_each(Fate::mark_durable);

        let is_stored = |flight: &mut Flight| flight.awaited == 0;
        while let Some(Flight { written, .. }) = state.flights.pop_front_if(is_stored) {
            self.durable_bytes.fetch_add(written.bytes, Relaxed);
            self.pending_bytes.fetch_sub(written.bytes, Relaxed);
            self.pending_large_bytes
                .fetch_sub(written.batch.entries.iter().map(Entry::large_bytes).sum(), Relaxed);
            state.durable.push_back(written);
        }
        drop(guard);
        ready.iter().for_each(|fate| fate.wake(Durability::Durable));
        self.work.notify_one();
        self.grew.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another thread may look at a shard between any two marks.
    #[test]
    fn an_entry_is_never_marked_durable_before_its_base() {
        let (mut state, settled) = (State::default(), Gate::decided(Durability::Durable));
        let in_flight = state.gate_after(&settled);
        (state.open, state.exposed) = (Open::default(), state.exposed.with(state.next));
        state.next = state.next.next();

        let _of_another_shard = state.gate_after(&settled);
        let base = state.gate_after(&in_flight);
        state.exposed = Positions::default();
        let entry = state.gate_after(&base);
        for fate in &state.open.waiting.entries {
            fate.mark_durable();
            assert!(base.is_durable() || !entry.is_durable());
        }
    }
}
