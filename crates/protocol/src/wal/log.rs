//! The log writer: one pipelined stream of create-if-absent writes for all of an incarnation's shards.
//!
//! A position is durable only when it and every earlier one are known to be ours. The bucket does the
//! fencing: a successor puts a seal where we would write next, so our create fails however long we were
//! paused. The log can therefore also confirm ownership. A position first sent after some moment becomes
//! durable only if nobody had taken over by that moment.

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, Class, Created, envelope};
use host::{Host, Instant, Set};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    entry::{Batch, Entry, LogObject},
    gate::{Durability, Fate, Gate},
};
use crate::{
    commit::Outcome,
    keys,
    names::{Decision, IncarnationId, Position, TxnId},
    pacer::Pacer,
    tuning::Tuning,
};

/// A batch this large is sent without waiting for its window, and encoded on another thread.
const LARGE_BATCH: usize = 1 << 20;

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

/// The batch that is being filled for the next position.
#[derive(Default)]
struct Open {
    entries: Vec<Entry>,
    prepares: Vec<Outcome>,
    decisions: Vec<(TxnId, Decision)>,
    bytes: usize,
    /// How many appends and confirmations are waiting for this batch.
    demand: usize,
    gate: Fate,
}

/// A batch that has been sent, and is not yet durable.
struct Flight {
    written: Written,
    gate: Fate,
    sent_at: Instant,
    /// Whether the bucket has stored this batch. It is durable once all earlier ones are stored too.
    ours: bool,
}

#[derive(Default)]
struct State {
    open: Open,
    next: Position,
    /// The end of the durable prefix. `flights` holds every position from here up to `next`.
    durable_below: Position,
    flights: VecDeque<Flight>,
    /// Durable batches that the compactor has not taken yet, oldest first.
    durable: VecDeque<Written>,
    ended: bool,
}

pub struct Log {
    host: Host,
    bucket: Bucket,
    writer: IncarnationId,
    state: Mutex<State>,
    /// The size of the deltas in `state.durable`.
    durable_bytes: AtomicUsize,
    /// The size of the deltas that have been appended, and are not yet durable.
    pending_bytes: AtomicUsize,
    work: Notify,
    grew: Notify,
    ended: SetOnce<&'static str>,
}

impl Log {
    pub fn start(host: &Host, bucket: &Bucket, writer: IncarnationId, tuning: &Tuning) -> Arc<Self> {
        let log = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Commit),
            writer,
            state: Mutex::default(),
            durable_bytes: AtomicUsize::new(0),
            pending_bytes: AtomicUsize::new(0),
            work: Notify::new(),
            grew: Notify::new(),
            ended: SetOnce::new(),
        });
        host.duty(log.clone().write(Pacer::new(tuning.batch_window), tuning.positions_in_flight));
        log
    }

    pub fn writer(&self) -> IncarnationId {
        self.writer
    }

    pub(crate) fn append(&self, entry: Entry, prepare: Option<Outcome>) -> Gate {
        // The compactor relies on this outcome to leave an aborted prepare out of its segment.
        assert_eq!(entry.prepare, prepare.as_ref().map(Outcome::txn), "a prepare needs its own outcome");
        self.demand(|open| {
            open.bytes += entry.delta.len();
            self.pending_bytes.fetch_add(entry.delta.len(), Relaxed);
            open.entries.push(entry);
            open.prepares.extend(prepare);
        })
    }

    /// Confirms that we have not been fenced, by waiting for a position that will first be sent after now.
    /// A retry of an earlier position would prove nothing, because its first attempt may have landed before
    /// the seal.
    pub fn confirm(&self) -> Gate {
        self.demand(|_| {})
    }

    fn demand(&self, add: impl FnOnce(&mut Open)) -> Gate {
        let mut state = self.state.lock();
        if !state.ended {
            add(&mut state.open);
            state.open.demand += 1;
            if state.open.demand == 1 || state.open.bytes >= LARGE_BATCH {
                self.work.notify_one();
            }
        }
        state.open.gate.gate()
    }

    /// Records a prepare's decision in the next batch. This is only a hint for recovery, so it does not
    /// cause a batch to be sent.
    pub fn note(&self, txn: TxnId, decision: Decision) {
        self.state.lock().open.decisions.push((txn, decision));
    }

    /// How long the oldest position has been in flight.
    pub fn lag(&self) -> Duration {
        self.state.lock().flights.front().map_or(Duration::ZERO, |flight| self.host.now() - flight.sent_at)
    }

    /// Stops writing for good. Whatever is in flight has an unknown outcome.
    pub fn end(&self, cause: &'static str) {
        let mut state = self.state.lock();
        state.ended = true;
        state.open.gate.open(Durability::NeverSent);
        state.flights.drain(..).for_each(|flight| flight.gate.open(Durability::Unknown));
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
        let count = state.durable.iter().take_while(|written| written.is_decided()).count();
        let taken: Vec<_> = state.durable.drain(..count).collect();
        self.durable_bytes.fetch_sub(taken.iter().map(|written| written.bytes).sum(), Relaxed);
        drop(state);
        let prepares = taken.iter().flat_map(|written| &written.prepares);
        let aborted =
            prepares.filter(|outcome| outcome.get() == Some(Decision::Abort)).map(Outcome::txn).collect();
        (taken.into_iter().map(|written| written.batch).collect(), aborted)
    }

    /// The first position that is not yet durable.
    pub(crate) fn durable_below(&self) -> Position {
        self.state.lock().durable_below
    }

    /// Returns once some durable batch is waiting to be taken.
    pub(crate) async fn grown(&self) {
        while self.state.lock().durable.is_empty() {
            self.grew.notified().await;
        }
    }

    /// How many bytes have been appended, and are not yet durable.
    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes.load(Relaxed)
    }

    /// How many bytes are durable, and stay in memory until they have been compacted.
    pub fn unrolled_bytes(&self) -> usize {
        self.durable_bytes.load(Relaxed)
    }

    /// Returns once this many bytes are waiting for the compactor, and it can take at least one batch.
    pub(crate) async fn grown_to(&self, bytes: usize) {
        while self.unrolled_bytes() < bytes
            || !self.state.lock().durable.front().is_some_and(Written::is_decided)
        {
            self.grew.notified().await;
        }
    }

    async fn write(self: Arc<Self>, mut pacer: Pacer, positions_in_flight: usize) {
        loop {
            let (ready, large) = {
                let state = self.state.lock();
                let ready =
                    !state.ended && state.open.demand > 0 && state.flights.len() < positions_in_flight;
                (ready, state.open.bytes >= LARGE_BATCH)
            };
            let (now, due) = (self.host.now(), pacer.next_send(&self.bucket));
            if !ready {
                self.work.notified().await;
            } else if now < due && !large {
                self.host.timeout(due - now, self.work.notified()).await;
            } else {
                pacer.sent(now, self.send(now));
            }
        }
    }

    /// Closes the open batch and starts its PUT. Returns how many appends and confirmations were waiting
    /// for it.
    fn send(self: &Arc<Self>, now: Instant) -> usize {
        let mut state = self.state.lock();
        if state.ended {
            return 0;
        }
        let Open { entries, prepares, decisions, bytes, demand, gate } = mem::take(&mut state.open);
        let position = state.next;
        assert_eq!(
            position.0,
            state.durable_below.0 + state.flights.len() as u64,
            "the log skipped a position"
        );
        state.next = position.next();
        let batch = Arc::new(Batch { writer: self.writer, position, entries, decisions });
        let written = Written { batch: batch.clone(), prepares, bytes };
        state.flights.push_back(Flight { written, gate, sent_at: now, ours: false });
        drop(state);

        let log = self.clone();
        self.host.duty(async move {
            let encode = move || envelope::wrap(&LogObject::Batch(batch));
            let body = if bytes >= LARGE_BATCH { log.host.offload(encode).await } else { encode() };
            match log.bucket.create(&keys::position(log.writer, position), body).await {
                Created::Ours => log.stored(position),
                Created::Taken(_) => log.end("a successor sealed our log"),
            }
        });
        demand
    }

    /// The durability rule: notes that `position` holds our batch, and extends the durable prefix as far as
    /// there is no gap.
    fn stored(&self, position: Position) {
        let mut gates = Vec::new();
        let mut state = self.state.lock();
        if let Some(flight) =
            state.flights.iter_mut().find(|flight| flight.written.batch.position == position)
        {
            assert!(!flight.ours, "{position:?} was written twice");
            flight.ours = true;
        }
        while let Some(flight) = state.flights.pop_front_if(|flight| flight.ours) {
            assert_eq!(flight.written.batch.position, state.durable_below, "the durable prefix has a gap");
            state.durable_below = state.durable_below.next();
            self.durable_bytes.fetch_add(flight.written.bytes, Relaxed);
            self.pending_bytes.fetch_sub(flight.written.bytes, Relaxed);
            state.durable.push_back(flight.written);
            gates.push(flight.gate);
        }
        drop(state);
        gates.iter().for_each(|gate| gate.open(Durability::Durable));
        self.work.notify_one();
        self.grew.notify_one();
    }
}
