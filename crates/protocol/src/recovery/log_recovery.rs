//! The steps that recover a dead incarnation's log. `mod.rs` explains their order.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
    time::Duration,
};

use bucket::{
    Bucket, Class, Created,
    envelope::{self, Corrupt},
};
use futures::{
    FutureExt,
    future::{OptionFuture, join, join_all},
};
use host::{Host, Instant, Map, Set};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{
    losses,
    seal::{self, Tail, expect_stored, seal},
    sealed_log::SealedLog,
};
use crate::{
    clock::Clock,
    commit::{Decisions, Resolver},
    keys,
    names::{Decision, IncarnationId, Position, ShardId, Term, TxnId},
    stored::{Damage, Stored, Terms},
    wal::{
        Entry,
        entry::Batch,
        fence, read_lease, rolls,
        segment::{self, Chunk, SegmentName},
        truncation::{self, TruncationPoint, Unread},
    },
};

/// A sealed log's index is dropped from memory when it has not been used for this long.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// The help that other nodes can give in recovering a log. A sound bucket needs none of it, so an implementation
/// may do nothing.
pub trait RecoveryPeers: Send + Sync {
    /// Asks the recovery owner of `writer` to recover the log, unless that is us, and waits while it works.
    /// Returns the [number](SealedLog::point_number) of the final truncation point, if that node found it.
    fn delegate(&self, writer: IncarnationId) -> impl Future<Output = Option<u64>> + Send;
    /// Gives live sequencers time to decide these transactions, so that we need not seal their terms.
    fn consult(&self, txns: &[TxnId]) -> impl Future<Output = ()> + Send;
    /// Whether `node` may be running.
    fn is_live(&self, node: IncarnationId) -> bool;
    /// Has the term's sequencer [dismiss](commit::Sequencer::dismiss) a voter, so that we need not seal the term.
    fn dismiss(&self, term: Term, voter: IncarnationId) -> impl Future<Output = Option<Stored>> + Send;
    /// How far `node` has heard that a term is stored, if it answers promptly.
    fn heard_by(&self, node: IncarnationId, term: Term) -> impl Future<Output = Option<Position>> + Send;
}

/// For a tool, which takes every node for dead.
pub struct Alone;

impl RecoveryPeers for Alone {
    async fn delegate(&self, _: IncarnationId) -> Option<u64> {
        None
    }
    async fn consult(&self, _: &[TxnId]) {}
    fn is_live(&self, _: IncarnationId) -> bool {
        false
    }
    async fn dismiss(&self, _: Term, _: IncarnationId) -> Option<Stored> {
        None
    }
    async fn heard_by(&self, _: IncarnationId, _: Term) -> Option<Position> {
        None
    }
}

/// Callers that want the same log share one recovery, and its result. Only later callers try again after a failure.
type Slot = Arc<OnceCell<Result<Arc<SealedLog>, Corrupt>>>;

pub struct LogRecovery {
    pub(super) host: Host,
    pub(super) bucket: Bucket,
    pub(crate) clock: Arc<Clock>,
    pub(crate) me: IncarnationId,
    resolver: Arc<Resolver>,
    known: Mutex<Map<IncarnationId, (Slot, Instant)>>,
    /// The writers of damaged logs that we have [fenced](Self::fence).
    fenced: Mutex<Set<IncarnationId>>,
}

impl LogRecovery {
    pub fn new(
        host: &Host,
        bucket: &Bucket,
        clock: &Arc<Clock>,
        me: IncarnationId,
        resolver: &Arc<Resolver>,
    ) -> Self {
        let (host, bucket, resolver) = (host.clone(), bucket.for_class(Class::Recovery), resolver.clone());
        let (known, fenced) = Default::default();
        Self { host, bucket, clock: clock.clone(), me, resolver, known, fenced }
    }

    pub(crate) fn of_a_tool(host: &Host, bucket: &Bucket) -> Self {
        let resolver = Resolver::new(host, bucket, &Decisions::new(host, bucket));
        Self::new(host, bucket, &Clock::new(host), IncarnationId(host.random()), &resolver)
    }

    /// Whether we know that `writer`'s log is sealed, without asking anyone.
    pub fn has_recovered(&self, writer: IncarnationId) -> bool {
        self.known.lock().get(&writer).is_some_and(|(slot, _)| matches!(slot.get(), Some(Ok(_))))
    }

    /// Whether the bucket shows that someone has recovered `writer`'s log. It writes nothing, so a living writer is safe.
    pub async fn finds_sealed(&self, writer: IncarnationId) -> bool {
        truncation::newest(&self.bucket, writer, 0).await.is_ok_and(|point| point.sealed_index.is_some())
    }

    /// Seals and indexes `writer`'s log, unless that has been done already. Once this succeeds, none of that
    /// writer's leases is current.
    pub async fn recover(
        &self,
        writer: IncarnationId,
        peers: &impl RecoveryPeers,
    ) -> Result<Arc<SealedLog>, Corrupt> {
        let slot = {
            let (now, mut known) = (self.host.now(), self.known.lock());
            if !known.contains_key(&writer) {
                known.retain(|_, (_, used_at)| now - *used_at < FORGET_AFTER);
            }
            let (slot, used_at) = known.entry(writer).or_default();
            if matches!(slot.get(), Some(Err(_))) {
                *slot = Slot::default();
            }
            *used_at = now;
            slot.clone()
        };
        slot.get_or_init(|| self.reach_final_point(writer, peers)).await.clone()
    }

    /// Closes the log from its newest truncation point, and repeats that until the newest point is a final
    /// one.
    async fn reach_final_point(
        &self,
        writer: IncarnationId,
        peers: &impl RecoveryPeers,
    ) -> Result<Arc<SealedLog>, Corrupt> {
        let named = match peers.delegate(writer).await {
            Some(number) => truncation::read(&self.bucket, &keys::truncation_point(writer, number)).await,
            None => None,
        };
        let mut point = match named {
            Some(point) => point,
            None => truncation::newest(&self.bucket, writer, 0).await?,
        };
        // The key of an object that was missing, and the number of the truncation point that needed it.
        let mut missing: Option<(String, u64)> = None;
        loop {
            if point.sealed_index.is_some() {
                self.clock.observe(point.clock);
                return Ok(Arc::new(SealedLog::new(writer, point)));
            }
            // Nothing is deleted before a newer point is published. There is none, so the object has been lost.
            if let Some((key, _)) = missing.filter(|(_, named_by)| *named_by == point.number) {
                return Err(Corrupt::new(&key, "it is missing"));
            }
            missing = match self.close(writer, &point, peers).await {
                Ok(Some(next))
                    if next.sealed_index.is_none()
                        || truncation::is_newest(&self.bucket, writer, next.number).await =>
                {
                    (point, missing) = (next, None);
                    continue;
                }
                Ok(_) => None,
                Err(Damage::Missing(key)) => Some((key, point.number)),
                Err(Damage::Corrupt(corrupt)) => return Err(corrupt),
            };
            point = truncation::newest(&self.bucket, writer, point.number).await?;
        }
    }

    /// For whoever goes on without the log's contents. Once this returns, `writer` confirms nothing more. A recovery that
    /// fails does not show that: it may have stopped before its seals.
    pub async fn stop(&self, writer: IncarnationId, peers: &impl RecoveryPeers) {
        if self.recover(writer, peers).await.is_err() {
            Box::pin(self.fence(writer)).await;
        }
    }

    /// Ends `writer`'s leases, though its log cannot be recovered. That stays possible, once the damage is mended.
    pub(crate) async fn fence(&self, writer: IncarnationId) {
        if !self.fenced.lock().contains(&writer) {
            seal::fence(&self.bucket, writer).await;
            join(self.store_fence(writer), read_lease::wait_out(&self.host)).await;
            self.fenced.lock().insert(writer);
        }
    }

    /// For a log that is sealed.
    pub(crate) async fn store_fence(&self, writer: IncarnationId) {
        fence::store(&self.bucket, writer).await;
    }

    /// Drops our cached index of the log, so that the next caller reads the newest truncation point again.
    pub(crate) fn forget(&self, writer: IncarnationId) {
        self.known.lock().remove(&writer);
    }

    /// Seals the log, compacts its tail, and tries to publish a final truncation point as the successor of
    /// `point`. The caller must then look for a newer point: if `point` was stale, our seal may be void, and
    /// our point is not the newest. For the same reason, a missing object need not be lost.
    ///
    /// Returns that successor, whoever published it. A living writer's may be stale too, and is as safe to close from.
    async fn close(
        &self,
        writer: IncarnationId,
        point: &TruncationPoint,
        peers: &impl RecoveryPeers,
    ) -> Result<Option<TruncationPoint>, Damage> {
        let indexes =
            join_all(point.segments.iter().map(|&name| segment::read_index(&self.bucket, writer, name)));
        let indexes = indexes.map(Ok);
        point.terms.iter().for_each(|(&term, &end)| self.resolver.decisions.hear(term, end));
        // Only a live sequencer must wait for the seals, or it could dismiss a voter that goes on.
        let ended = Vec::from_iter(point.terms.keys().copied().filter(|term| !peers.is_live(term.sequencer)));
        let voted = self.close_votes(writer, &ended, peers).map(Ok);
        let unrolled = rolls::unroll(&self.bucket, writer, point.clone());
        let (tail, read, voted, point) =
            tokio::try_join!(biased; seal(&self.bucket, writer, point.position), indexes, voted, unrolled)?;
        let (batches, seal) = (&tail.batches, tail.first_seal);
        assert!(seal >= point.position, "a log cannot end before its truncation point");
        let (mut segments, mut indexes) = (point.segments.clone(), Vec::new());
        let mut unread = Vec::new();
        for (number, (&name, index)) in segments.iter().zip(read).enumerate() {
            let missing = || Damage::Missing(keys::segment(writer, name.id));
            let mut index = match index.map_err(Damage::from).and_then(|index| index.ok_or_else(missing)) {
                Ok(index) => index,
                Err(damage) => {
                    unread.push((Unread::Segment(name), point.contents_of(number).ok_or(damage)?));
                    continue;
                }
            };
            index.retain(|(shard, chunk)| {
                point.holdings.get(shard).is_some_and(|held| chunk.last > held.covered)
            });
            indexes.push(index);
        }

        // Every successor needs the final point before it can serve, so waiting here is enough for them all.
        let has_read_lease = point.has_read_lease || batches.iter().any(|batch| batch.has_read_lease);
        let lease_ends = OptionFuture::from(has_read_lease.then(|| read_lease::wait_out(&self.host)));
        let mut terms = losses::furthest(batches.iter().map(|batch| &batch.terms).chain([&point.terms]));
        let other_terms = Vec::from_iter(terms.keys().copied().filter(|term| !ended.contains(term)));
        let voted_since = self.close_votes(writer, &other_terms, peers);
        let (decisions, _, voted_since) =
            tokio::join!(biased; self.decide(batches, &mut terms, peers), lease_ends, voted_since);
        expect_stored(writer, point.position, &tail, point.stored.max(voted).max(voted_since))?;
        let undecided = decisions.iter().filter(|(_, it)| it.is_none()).map(|(&txn, _)| txn).collect();
        let clock = batches.iter().map(|batch| batch.clock).fold(point.clock, Ord::max);
        let (id, Tail { batches, damaged, .. }) = (self.host.random(), tail);
        unread.extend(damaged.into_iter().map(|(position, contents)| (Unread::Batch(position), contents)));
        let compact = move || {
            let counts =
                |entry: &Entry| entry.prepare.is_none_or(|txn| decisions[&txn] != Some(Decision::Abort));
            let parts = (0..).zip(segment::divide(segment::frames(&batches, counts)));
            Vec::from_iter(parts.map(|(step, part)| segment::encode(id.wrapping_add(step), &part)))
        };
        let store = |(name, index, body): (SegmentName, _, _)| async move {
            self.bucket.put(&keys::segment(writer, name.id), body).await;
            (name, index)
        };
        let stored = join_all(self.host.offload(compact).await.into_iter().map(store));
        // Whoever finds the final point may serve at once, so the fence comes first.
        for (name, index) in join(stored, self.store_fence(writer)).await.0 {
            segments.push(name);
            indexes.push(index);
        }

        let mut chunks: BTreeMap<ShardId, Vec<Chunk>> = BTreeMap::new();
        indexes.into_iter().flatten().for_each(|(shard, chunk)| chunks.entry(shard).or_default().push(chunk));
        let last = TruncationPoint {
            number: point.number + 1,
            position: seal,
            segments,
            holdings: point.holdings.clone(),
            has_read_lease: false,
            clock,
            sealed_index: Some(chunks),
            stored: Stored::default(),
            terms,
            undecided,
            needs: Vec::new(),
            unread,
            summaries: point.summaries.clone(),
            filed: point.filed.clone(),
            ..TruncationPoint::default()
        };
        let key = keys::truncation_point(writer, last.number);
        let (bucket, ours) = (self.bucket.clone(), envelope::wrap(&last));
        let Created::Taken(body) = self.bucket.create(&key, ours.clone()).await else {
            // No takeover waits for it, since nothing is deleted for this point's sake.
            let number = last.number;
            self.host.duty(async move { truncation::store_copy(&bucket, writer, number, ours).await });
            tracing::info!(%writer, seal = seal.0, tail = seal.0 - point.position.0, "recovered a log");
            return Ok(Some(last));
        };
        Ok(TruncationPoint::decode(&key, &body).ok())
    }

    /// Returns all that the votes in these terms will ever say of `writer`'s log. To read the last decision so far
    /// would not do: one that is on its way could commit a prepare that the bucket has lost.
    async fn close_votes(&self, writer: IncarnationId, terms: &[Term], peers: &impl RecoveryPeers) -> Stored {
        let close = async |term| match peers.dismiss(term, writer).await {
            Some(voted) => voted,
            None => self.resolver.seal_and_read_votes(term, writer).await,
        };
        join_all(terms.iter().copied().map(close)).await.into_iter().max().unwrap_or_default()
    }

    /// Finds the decision for every prepare in `batches`. It tries the cheapest source first: the log's own
    /// records, then live sequencers, and last the sealing of their terms. A prepare has none if its term is damaged.
    /// `terms` gets all that we have then heard of theirs.
    async fn decide(
        &self,
        batches: &[Arc<Batch>],
        terms: &mut Terms,
        peers: &impl RecoveryPeers,
    ) -> Map<TxnId, Option<Decision>> {
        let decisions = &self.resolver.decisions;
        terms.iter().for_each(|(&term, &end)| decisions.hear(term, end));
        let mut found = Map::default();
        for &(txn, decision) in batches.iter().flat_map(|batch| &batch.decisions) {
            found.insert(txn, Some(decision));
            // If we have sealed its term we know as much, unless that had lost an object.
            if !decisions.is_sealed(txn.term) {
                decisions.learn(txn, decision);
            }
        }
        let (mut unnoted, mut partners) = (Vec::new(), BTreeSet::<IncarnationId>::new());
        for batch in batches {
            let prepares = batch.entries.iter().filter_map(|entry| entry.prepare);
            for txn in prepares.filter(|txn| !found.contains_key(txn)) {
                unnoted.push(txn);
                partners.extend(&batch.partners);
            }
        }
        let in_doubt = Vec::from_iter(unnoted.iter().copied().filter(|&txn| decisions.get(txn).is_none()));
        let resolving = async {
            tokio::select! {
                biased;
                () = peers.consult(&in_doubt) => {}
                () = self.resolver.found_damaged(&in_doubt) => {}
            }
            self.resolver.resolve_each(unnoted).await
        };
        // An abort that only a sealed term shows may be a commit whose decision is lost. The other voters would have
        // heard of that, so we ask the logs of those that are dead, and begin before we know whether we must.
        let read_logs =
            |writers: Vec<_>| join_all(writers.into_iter().map(|it| losses::heard_by(&self.bucket, it)));
        let (living, dead): (Vec<_>, _) = partners.into_iter().partition(|&it| peers.is_live(it));
        let hearing = read_logs(dead).shared();
        let resolved = tokio::select! {
            biased;
            resolved = resolving => resolved,
            never = hearing.clone().then(|_| pending()) => never,
        };
        // Those that are alive know all that their logs say, and may have written nothing since they heard more.
        let doubted = resolved.iter().filter(|(txn, decision)| {
            decision.is_err() || **decision == Ok(Decision::Abort) && decisions.is_sealed(txn.term)
        });
        let questions =
            BTreeSet::from_iter(doubted.flat_map(|(txn, _)| living.iter().map(|&it| (it, txn.term))));
        let ask = async |(partner, term)| {
            let heard = peers.heard_by(partner, term).await.inspect(|&end| decisions.hear(term, end));
            heard.is_none().then_some(partner)
        };
        let mut silent = Vec::from_iter(join_all(questions.into_iter().map(ask)).await.into_iter().flatten());
        silent.dedup();
        let hearing = join(hearing, read_logs(silent)).map(|(dead, silent)| [dead, silent].concat()).shared();
        for (txn, decision) in resolved {
            let (mut decision, sealed) = (decision.ok(), decisions.sealed(txn.term));
            let mut end = decisions.stored_below(txn.term);
            if decision.is_none() || (decision == Some(Decision::Abort) && sealed.is_some()) {
                let heard = hearing.clone().await.into_iter().filter_map(|it| it.get(&txn.term).copied());
                end = heard.fold(end, Ord::max);
                decision.take_if(|_| sealed.is_some_and(|sealed| sealed.expect(end).is_err()));
            }
            // After a commit too, since the other voters' logs may not have heard of it.
            terms.entry(txn.term).and_modify(|known| *known = end.max(*known)).or_insert(end);
            found.insert(txn, decision);
        }
        found
    }
}
