//! What a dead incarnation leaves behind, and how it is wound up and collected.
//!
//! Winding up seals the log, reads its tail, gets a verdict for every prepare there, rolls the tail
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
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use host::{Host, Instant, Map, broken};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Entry, Epoch, Incarnation, Position, RecordId, ShardId, Trouble, TxnId, Verdict, Version, Walker,
    entry::Batch,
    floor::{self, Floor},
    keys,
    ledger::Ranges,
    record::{self, Ruling, Summary},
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
    /// Gives living coordinators time to decide these, so that we need not force their records.
    fn consult(&self, txns: &[TxnId]) -> impl Future<Output = ()> + Send;
}

type Slot = Arc<OnceCell<Arc<Estate>>>;

pub struct Estates {
    host: Host,
    bucket: Bucket,
    me: Incarnation,
    walker: Arc<Walker>,
    known: Mutex<Map<Incarnation, (Slot, Instant)>>,
    moments: AtomicU64,
}

impl Estates {
    pub fn new(host: &Host, bucket: &Bucket, me: Incarnation, walker: &Arc<Walker>) -> Self {
        let (host, bucket, walker) = (host.clone(), bucket.for_class(Class::Recovery), walker.clone());
        Self { host, bucket, me, walker, known: Mutex::default(), moments: AtomicU64::new(0) }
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

        let verdicts = self.decide(&batches, neighbours).await?;
        let id = self.host.random();
        let roll_up = move || {
            let counts = |entry: &Entry| entry.prepare.is_none_or(|txn| verdicts[&txn] == Verdict::Commit);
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
    ) -> Result<Map<TxnId, Verdict>, Corrupt> {
        let verdicts = &self.walker.verdicts;
        batches
            .iter()
            .flat_map(|batch| &batch.verdicts)
            .for_each(|&(txn, verdict)| verdicts.learn(txn, verdict));
        let prepares: Vec<_> =
            batches.iter().flat_map(|batch| &batch.entries).filter_map(|entry| entry.prepare).collect();
        let in_doubt: Vec<_> = prepares.iter().copied().filter(|&txn| verdicts.get(txn).is_none()).collect();
        neighbours.consult(&in_doubt).await;
        for txn in in_doubt.into_iter().filter(|&txn| verdicts.get(txn).is_none()) {
            self.walker.note_forced(txn, "it is prepared in a dead node's log");
        }
        self.walker.force(prepares).await
    }

    /// Deletes a dead incarnation's log and records. Every one of the estate's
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
        self.collect_records(writer).await
    }

    async fn collect_records(&self, coordinator: Incarnation) -> Result<(), Corrupt> {
        let last_number =
            async |folder: String| keys::number(&self.bucket.list(&folder, None).await.pop()?.key);
        let first = last_number(keys::summaries(coordinator)).await.map_or(0, |last| last + 1);
        let Some(last) = last_number(keys::records(coordinator)).await.filter(|&last| last >= first) else {
            return Ok(());
        };
        // A summary covers only records that exist, so this fills the gaps with empty ones.
        let rulings =
            stream::iter(first..=last).map(|number| self.walker.ruling(RecordId { coordinator, number }));
        let rulings: Vec<_> = rulings.buffered(8).try_collect().await?;

        let (mut committed, mut listed, mut not_empty) = (Ranges::default(), Vec::new(), Vec::new());
        for (number, ruling) in (first..).zip(&rulings) {
            match ruling.as_ref() {
                Ruling::Summary(summary) => committed.extend(&summary.committed),
                Ruling::Record(found) => {
                    let record = RecordId { coordinator, number };
                    listed.extend(found.listed.keys().map(|&serial| TxnId { record, serial }));
                    not_empty.extend(
                        (!found.listed.is_empty() || broken("delete-empty-record")).then_some(number),
                    );
                }
            }
        }
        let verdicts = self.walker.force(listed.clone()).await?;
        listed
            .iter()
            .filter(|txn| verdicts[txn] == Verdict::Commit)
            .for_each(|txn| committed.insert(txn.serial));
        record::summarize(&self.bucket, coordinator, &Summary { first, last, committed }, &not_empty).await;
        Ok(())
    }
}
