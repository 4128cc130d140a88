//! What a dead incarnation leaves behind, and how it is wound up and collected.
//!
//! Winding up seals the log, reads its tail, gets a decision for every prepare there, rolls the tail
//! up, and publishes a last floor that indexes all the roll-ups. One node does that for everyone:
//! with 200 successors, each reading the tail would be millions of requests. But the result depends
//! on the bucket alone, so anyone may, and those who race agree.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bucket::{
    Bucket, Class, Created,
    envelope::{self, Corrupt},
};
use futures::future::try_join_all;
use host::{Host, Instant, Map, broken};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Decision, Entry, Epoch, Incarnation, Position, Resolver, ShardId, Trouble, TxnId, Version, commit,
    entry::Batch,
    floor::{self, Floor},
    keys,
    rollup::{self, Chunk},
    seal::seal,
};

const FORGET_AFTER: Duration = Duration::from_secs(120);
const LOOK_UP_EVERY: Duration = Duration::from_secs(3);

/// A sealed log, as its last floor describes it.
pub struct Estate {
    pub(crate) writer: Incarnation,
    /// That floor was once the newest, so it is not void, and it stays for ever. Whoever is told its
    /// number need not list: a later floor can only hold less.
    pub floor_number: u64,
    seal: Position,
    chunks: BTreeMap<ShardId, Vec<Chunk>>,
    /// When we read that floor, by [`Estates::moment`].
    pub(crate) read_at: u64,
}

impl Estate {
    /// The shards with entries here, and the last epoch in which each wrote some.
    pub fn shards(&self) -> impl Iterator<Item = (&ShardId, Epoch)> {
        self.chunks.iter().filter_map(|(shard, chunks)| Some((shard, chunks.last()?.last.epoch)))
    }

    /// A shard's entries in one epoch, but none that are surely at or before `after`.
    pub(crate) async fn entries(
        &self,
        bucket: &Bucket,
        shard: &ShardId,
        epoch: Epoch,
        after: Version,
    ) -> Result<Vec<Entry>, Trouble> {
        let chunks = self.chunks.get(shard).into_iter().flatten();
        let chunks: Vec<_> = chunks.filter(|chunk| chunk.last > after && chunk.last.epoch >= epoch).collect();
        let read =
            try_join_all(chunks.iter().map(|chunk| rollup::read_chunk(bucket, self.writer, chunk))).await?;
        let mut entries = Vec::new();
        for (chunk, read) in chunks.iter().zip(read) {
            let read = read.or_else(|| broken("missing-is-end").then(Vec::new));
            let read = read.ok_or_else(|| Trouble::Missing(keys::rollup(self.writer, chunk.rollup)))?;
            entries.extend(read.into_iter().filter(|entry| entry.version.epoch == epoch));
        }
        Ok(entries)
    }
}

/// Who else can help to wind a log up. They only save time, and may do nothing.
pub trait Neighbours: Send + Sync {
    /// Asks the node that `writer` hashes to, unless that is us, and waits while it is at work.
    /// Gives the [number](Estate::floor_number) of the estate's floor, if that node has it.
    fn delegate(&self, writer: Incarnation) -> impl Future<Output = Option<u64>> + Send;
    /// Gives living sequencers time to decide these, so that we need not seal their terms.
    fn consult(&self, txns: &[TxnId]) -> impl Future<Output = ()> + Send;
}

type Slot = Arc<OnceCell<Arc<Estate>>>;

pub struct Estates {
    host: Host,
    bucket: Bucket,
    me: Incarnation,
    resolver: Arc<Resolver>,
    known: Mutex<Map<Incarnation, (Slot, Instant)>>,
    moments: AtomicU64,
}

impl Estates {
    pub fn new(host: &Host, bucket: &Bucket, me: Incarnation, resolver: &Arc<Resolver>) -> Self {
        let (host, bucket, resolver) = (host.clone(), bucket.for_class(Class::Recovery), resolver.clone());
        Self { host, bucket, me, resolver, known: Mutex::default(), moments: AtomicU64::new(0) }
    }

    /// Orders floor reads against listings of snapshots, without trusting a clock.
    pub(crate) fn moment(&self) -> u64 {
        self.moments.fetch_add(1, Ordering::SeqCst)
    }

    /// Ends `writer`'s log, unless it has ended already. After this its leases are not current.
    pub async fn wind_up(
        &self,
        writer: Incarnation,
        neighbours: &impl Neighbours,
    ) -> Result<Arc<Estate>, Corrupt> {
        let slot = {
            let (now, mut known) = (self.host.now(), self.known.lock());
            if !known.contains_key(&writer) {
                known.retain(|_, (_, used_at)| now - *used_at < FORGET_AFTER);
            }
            let (slot, used_at) = known.entry(writer).or_default();
            *used_at = now;
            slot.clone()
        };
        slot.get_or_try_init(|| self.reach_last_floor(writer, neighbours)).await.cloned()
    }

    /// Closes the log from its newest floor, again and again, until the newest is a last floor.
    async fn reach_last_floor(
        &self,
        writer: Incarnation,
        neighbours: &impl Neighbours,
    ) -> Result<Arc<Estate>, Corrupt> {
        let named = match neighbours.delegate(writer).await {
            Some(number) => floor::read(&self.bucket, &keys::floor(writer, number)).await?,
            None => None,
        };
        let mut floor = match named {
            Some(floor) => floor,
            None => floor::newest(&self.bucket, writer).await?,
        };
        // A roll-up that was not there, and the number of the floor that named it.
        let mut missing: Option<(String, u64)> = None;
        loop {
            if let Some(chunks) = floor.estate {
                let (floor_number, seal, read_at) = (floor.number, floor.position, self.moment());
                return Ok(Arc::new(Estate { writer, floor_number, seal, chunks, read_at }));
            }
            // Only a newer floor could explain that.
            if let Some((key, _)) = missing.filter(|(_, named_by)| *named_by == floor.number) {
                return Err(Corrupt::new(&key, "it is missing"));
            }
            missing = tokio::select! {
                biased;
                closed = self.close(writer, &floor, neighbours) => closed?.map(|key| (key, floor.number)),
                overtaken = self.overtaken(writer) => overtaken.map(|()| None)?,
            };
            floor = if broken("no-floor-recheck") {
                floor::read(&self.bucket, &keys::floor(writer, floor.number + 1)).await?.unwrap_or(floor)
            } else {
                floor::newest(&self.bucket, writer).await?
            };
        }
    }

    /// Returns once someone else has published a last floor. If we are slow or stuck, someone will.
    async fn overtaken(&self, writer: Incarnation) -> Result<(), Corrupt> {
        loop {
            self.host.sleep(LOOK_UP_EVERY).await;
            if floor::newest(&self.bucket, writer).await?.estate.is_some() {
                return Ok(());
            }
        }
    }

    /// Reads the floor afresh next time, because something that it named is missing.
    pub(crate) fn forget(&self, writer: Incarnation) {
        self.known.lock().remove(&writer);
    }

    /// Tries to publish the last floor after `floor`. The caller then reads the newest floor: if
    /// `floor` was stale, our seal may be void, and ours is not the newest. Returns the key of a
    /// roll-up that was missing, if one was.
    async fn close(
        &self,
        writer: Incarnation,
        floor: &Floor,
        neighbours: &impl Neighbours,
    ) -> Result<Option<String>, Corrupt> {
        let indexes =
            try_join_all(floor.rollups.iter().map(|&name| rollup::read_index(&self.bucket, writer, name)));
        let ((batches, seal), read) =
            tokio::try_join!(biased; seal(&self.bucket, writer, floor.position, self.me), indexes)?;
        let (mut rollups, mut indexes) = (floor.rollups.clone(), Vec::new());
        for (name, index) in rollups.iter().zip(read) {
            let Some(index) = index else { return Ok(Some(keys::rollup(writer, name.id))) };
            indexes.push(index);
        }

        let decisions = self.decide(&batches, neighbours).await?;
        let id = self.host.random();
        let roll_up = move || {
            let counts = |entry: &Entry| entry.prepare.is_none_or(|txn| decisions[&txn] == Decision::Commit);
            let frames = rollup::frames(&batches, counts);
            (!frames.is_empty()).then(|| rollup::encode(id, &frames))
        };
        if let Some((name, index, body)) = self.host.offload(roll_up).await {
            self.bucket.put(&keys::rollup(writer, id), body).await;
            rollups.push(name);
            indexes.push(index);
        }

        let mut chunks: BTreeMap<ShardId, Vec<Chunk>> = BTreeMap::new();
        indexes.into_iter().flatten().for_each(|(shard, chunk)| chunks.entry(shard).or_default().push(chunk));
        let last = Floor { number: floor.number + 1, position: seal, rollups, estate: Some(chunks) };
        if self.bucket.create(&keys::floor(writer, last.number), envelope::wrap(&last)).await == Created::Ours
        {
            tracing::info!(%writer, seal = seal.0, tail = seal.0 - floor.position.0, "wound up a log");
        }
        Ok(None)
    }

    async fn decide(
        &self,
        batches: &[Arc<Batch>],
        neighbours: &impl Neighbours,
    ) -> Result<Map<TxnId, Decision>, Corrupt> {
        let decisions = &self.resolver.decisions;
        batches
            .iter()
            .flat_map(|batch| &batch.decisions)
            .for_each(|&(txn, decision)| decisions.learn(txn, decision));
        let prepares: Vec<_> =
            batches.iter().flat_map(|batch| &batch.entries).filter_map(|entry| entry.prepare).collect();
        let in_doubt: Vec<_> = prepares.iter().copied().filter(|&txn| decisions.get(txn).is_none()).collect();
        neighbours.consult(&in_doubt).await;
        self.resolver.resolve(prepares).await
    }

    /// Deletes a dead incarnation's log, and trims its terms. Every one of the estate's
    /// [shards](Estate::shards) must have a snapshot from a later epoch.
    pub async fn collect(&self, estate: &Estate) -> Result<(), Corrupt> {
        let (bucket, writer) = (&self.bucket.for_class(Class::Background), estate.writer);
        let position = if broken("floor-past-seal") { estate.seal.next() } else { estate.seal };
        if !estate.chunks.is_empty() {
            let number = estate.floor_number + 1;
            let bare = Floor { number, position, rollups: Vec::new(), estate: Some(BTreeMap::new()) };
            // Whoever else took this number wrote the same.
            bucket.create(&keys::floor(writer, number), envelope::wrap(&bare)).await;
        }
        let the_seal = keys::position(writer, position);
        for folder in (0..keys::ROLLUP_PREFIXES)
            .map(|variant| keys::rollups(writer, variant))
            .chain([keys::log(writer)])
        {
            let listed = bucket.list(&folder, None).await.into_iter().map(|object| object.key);
            bucket.delete(listed.filter(|key| *key != the_seal || broken("delete-seal")).collect()).await;
        }
        self.forget(writer);
        commit::log::trim(bucket, &keys::terms(writer)).await;
        Ok(())
    }
}
