//! An owner's share of a [fleet table](sql::across::Gather).
//!
//! Each database is read as of one moment, which is [fixed](super::past) as for any reader of the past. A closed one is not
//! opened if its record shows no change since: its snapshot is read into a private image. All of it runs on the tenants' threads,
//! as one tenant, and counts as no use of any shard.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, FuturesUnordered},
};
use host::Host;
use pages::{Head, Held, Image, OnMiss, PageError};
use protocol::{GroupId, Log, ShardId, Ticket, Timestamp, keys};
use sql::{
    ALWAYS_THERE, Engine, Privileges, Reservation, RightsChange, RunOptions, Stop, across::brings_too_much,
};
use tokio::sync::{Mutex, Semaphore};
use values::SqlError;

use super::{
    past::{Past, Recalled},
    rights::Reader,
};
use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        fleet::{Scan, Scanned},
        message::Reply,
        place::LOCK_PATIENCE,
        refusal::{Cause, Refusal},
    },
    shard::{
        open::Shards,
        run::{Effort, Runner},
        state::Shard,
        storage::Snapshotted,
    },
    shared::{Context, Shared},
};

/// For all scans together. A closed database waits about 150 ms for the slowest manifest and page of its batch, so this
/// reads over 3,000 a second, and eight nodes a million in 40 s.
const IMAGES_AT_ONCE: usize = 512;
/// They share one turn on a thread.
const SHARDS_AT_ONCE: usize = 16;
/// For each scan. It is enough to use all the images with eight databases in a group.
const GROUPS_AT_ONCE: usize = 64;
/// No group is begun later than this, so that little is lost with a node.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// After this many fetches a read waits for its pages on its thread, since starting again each time would be quadratic.
const MOST_MISSES: u32 = 4;
/// Fewer rows than this are not worth merging.
const LEAST_MERGED_BYTES: usize = 64 << 10;

/// Rows that are merged as they grow.
pub struct Pile<'a> {
    shared: &'a Arc<Shared>,
    scan: &'a Arc<Scan>,
    state: Mutex<Piled>,
}

#[derive(Default)]
struct Piled {
    rows: Vec<u8>,
    /// How many bytes the last merge left.
    merged: usize,
    reservation: Option<Reservation>,
}

/// A database on its way to being read.
struct Source {
    id: ShardId,
    recalled: Arc<Recalled>,
    /// No shard has this image, so nothing keeps its objects from being deleted.
    is_private: bool,
    held: Held,
    has_lost_before: bool,
    rights_change: Option<Arc<RightsChange>>,
}

pub struct Scanner {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    runner: Arc<Runner>,
    shards: Arc<Shards>,
    past: Arc<Past>,
    images: Semaphore,
    /// For our gateway: every group that had a database at a moment, or before.
    pub listed: parking_lot::Mutex<Option<(Timestamp, Arc<[GroupId]>)>>,
}

/// Does work on one of the scan's threads.
async fn at_length<T: Send + 'static>(
    shared: &Arc<Shared>,
    scan: &Arc<Scan>,
    work: impl Fn(&Scan, &Engine, RunOptions) -> Result<T, Stop> + Send + Sync + 'static,
) -> Result<T, Refusal> {
    let (own, scan, tenant) = (shared.clone(), scan.clone(), scan.tenant());
    let run = move |stop| {
        let (payer, limits) = (scan.tenant(), scan.terms.limits);
        let options = RunOptions {
            is_past: true,
            cancel: Some(stop),
            payer: Some(&payer),
            limits,
            ..RunOptions::new(ALWAYS_THERE)
        };
        Some(work(&scan, &own.engine, options)).filter(|done| !matches!(done, Err(Stop::Canceled)))
    };
    shared.front.threads.run(&tenant, run).await.ok_or(Cause::Overloaded)?.map_err(refusal_for)
}

fn refusal_for(stop: Stop) -> Refusal {
    match stop {
        Stop::OverLimit(error) => Refusal::Failed(error),
        _ => SqlError::unsupported(
            "a policy that needs its session, in a fleet table,",
            "Give the reader BYPASSRLS.",
        )
        .into(),
    }
}

fn naming(id: &ShardId, refusal: Refusal) -> Refusal {
    let Refusal::Failed(mut error) = refusal else { return refusal };
    error.message = format!("in database \"{id}\": {}", error.message);
    Refusal::Failed(error)
}

impl<'a> Pile<'a> {
    pub fn new(shared: &'a Arc<Shared>, scan: &'a Arc<Scan>) -> Self {
        Self { shared, scan, state: Mutex::default() }
    }

    pub async fn add(&self, rows: &[u8]) -> Result<(), Refusal> {
        let (piled, most) = (&mut *self.state.lock().await, self.scan.gather.most_bytes);
        let size = piled.rows.len() + rows.len();
        let covered = self.shared.engine.pool().cover(&mut piled.reservation, &self.scan.tenant(), size);
        covered.map_err(SqlError::from)?;
        piled.rows.extend_from_slice(rows);
        if size > LEAST_MERGED_BYTES.max(2 * piled.merged).min(most) && self.scan.gather.merge.is_some() {
            let rows = Bytes::copy_from_slice(&piled.rows);
            let merge = move |scan: &Scan, engine: &Engine, options: RunOptions| {
                scan.gather.merged(engine, &rows, &options)
            };
            piled.rows = at_length(self.shared, self.scan, merge).await?.into();
            piled.merged = piled.rows.len();
        }
        if piled.rows.len() > most { Err(brings_too_much().into()) } else { Ok(()) }
    }

    pub async fn take(&self) -> Result<Bytes, Refusal> {
        Ok(std::mem::take(&mut self.state.lock().await.rows).into())
    }
}

impl Scanner {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        runner: &Arc<Runner>,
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
            runner: runner.clone(),
            shards: shards.clone(),
            past: past.clone(),
            images: Semaphore::new(IMAGES_AT_ONCE),
            listed: Default::default(),
        }
    }

    pub async fn answer(&self, scan: Arc<Scan>, groups: Vec<(GroupId, bool)>) -> Result<Reply, Refusal> {
        self.health.check()?;
        // Whatever is opened from here on, by us or by a successor, is written after the moment.
        self.shared.clock.observe(scan.moment);
        let proof = self.prover.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false).await?;
        let (scan, ends) = (&scan, self.host.now() + ANSWER_WITHIN);
        let (pile, matches) = (&Pile::new(&self.shared, scan), &scan.gather.matcher());
        // However long it has queued behind other scans, it reads one group.
        let has_begun = &AtomicBool::new(false);
        let may_begin = &|| !has_begun.swap(true, Relaxed) || self.host.now() <= ends;
        let miss = |(id, resolve)| async move {
            if self.host.now() > ends {
                return Ok(vec![(id, None)]);
            }
            match self.read_group(id, resolve, scan, matches, may_begin).await {
                // If this fails, so does the whole answer.
                Ok(rows) => pile.add(&rows).await.map(|()| Vec::new()),
                Err(Refusal::Elsewhere(holder)) => Ok(vec![(id, Some(holder))]),
                Err(Refusal::Retry(..)) => Ok(vec![(id, None)]),
                Err(refusal) => Err(refusal),
            }
        };
        let missed = stream::iter(groups).map(miss).buffer_unordered(GROUPS_AT_ONCE).try_concat().await?;
        Ok(Reply::Scanned(proof.covers(Box::new(Scanned { rows: pile.take().await?, missed }))))
    }

    async fn read_group(
        &self,
        id: GroupId,
        resolve: bool,
        scan: &Arc<Scan>,
        matches: &impl Fn(&str) -> bool,
        may_begin: &impl Fn() -> bool,
    ) -> Result<Bytes, Refusal> {
        let group = self.shards.hold(id, resolve, &self.bucket).await?;
        let mut names = {
            let state = group.state.lock();
            let names = state.directory.records.keys().map(|name| &name.0).filter(|name| matches(name));
            (!state.is_leaving).then(|| Vec::from_iter(names.cloned())).ok_or(Cause::Moving)?
        };
        if scan.gather.names.is_some() && !names.is_empty() {
            let sift = move |scan: &Scan, engine: &Engine, options: RunOptions| {
                scan.gather.sift(engine, &names, &options)
            };
            names = at_length(&self.shared, scan, sift).await?;
        }
        let (pile, group, names) = (&Pile::new(&self.shared, scan), &group, &names);
        // They queue together, so a group ends soon after it has begun.
        let read_batch = |first: usize| async move {
            let names = &names[first..names.len().min(first + SHARDS_AT_ONCE)];
            let _images = self.images.acquire_many(names.len() as u32).await;
            (first > 0 || may_begin()).then_some(()).ok_or(Cause::Overloaded)?;
            let mut found = Vec::new();
            {
                let state = group.state.lock();
                (!state.is_leaving).then_some(()).ok_or(Cause::Moving)?;
                for id in names.iter().cloned().map(ShardId) {
                    // A name is taken out only once it has no past left.
                    let Some(record) = state.directory.records.get(&id) else { continue };
                    let known = record.known().filter(|_| self.shards.get(&id).is_none());
                    match known.filter(|it| it.changed_at <= scan.moment) {
                        Some(summary) if !summary.exists => {}
                        known => found.push(self.find(known.and(Snapshotted::head(&id, record)), id, scan)),
                    }
                }
            }
            self.read(try_join_all(found).await?, scan, pile).await
        };
        let batches = FuturesUnordered::from_iter((0..names.len()).step_by(SHARDS_AT_ONCE).map(read_batch));
        batches.try_collect::<()>().await?;
        pile.take().await
    }

    /// With a `head`, that snapshot is the database at the moment.
    async fn find(&self, head: Option<Head>, id: ShardId, scan: &Scan) -> Result<Source, Refusal> {
        if let Some(head) = head
            && let Ok(image) =
                self.health.within_deadline(self.shared.pages.glance(&keys::shard(&id), head)).await?
        {
            let recalled = Arc::new(Recalled::from(image));
            return Ok(Source {
                id,
                recalled,
                is_private: true,
                held: Held::default(),
                has_lost_before: false,
                rights_change: None,
            });
        }
        self.recall(id, scan, None, false).await
    }

    /// Goes by the shard, which it opens if it must. Only that can tell whether an object that has been `lost` is damage.
    async fn recall(
        &self,
        id: ShardId,
        scan: &Scan,
        mut lost: Option<PageError>,
        mut has_lost_before: bool,
    ) -> Result<Source, Refusal> {
        let recall = async {
            let shard = self.shards.open(&id, false, true, Some(LOCK_PATIENCE)).await?;
            loop {
                if let Some(error) = lost.take() {
                    Box::pin(self.past.judge_loss(&shard, scan.moment, error, &mut has_lost_before)).await?;
                }
                match self.past.glance(&shard, scan.moment, &scan.tenant()).await? {
                    Ok(recalled) => {
                        let change = self.rights_change(&shard, &recalled.image, scan).await?;
                        return Ok((recalled, change));
                    }
                    Err(error) => lost = Some(error),
                }
            }
        };
        let (recalled, rights_change) = match recall.await {
            Err(Refusal::NoSuchShard(_)) => (Arc::new(Recalled::from(Image::empty())), None),
            recalled => recalled.map_err(|refusal| naming(&id, refusal))?,
        };
        Ok(Source { id, recalled, is_private: false, held: Held::default(), has_lost_before, rights_change })
    }

    /// An open transaction keeps its moment, but a policy binds it once that has committed. The platform could lift any policy,
    /// and reads the past under those of its time.
    async fn rights_change(
        &self,
        shard: &Shard,
        image: &Image,
        scan: &Scan,
    ) -> Result<Option<Arc<RightsChange>>, Refusal> {
        let part = &scan.gather.part;
        let is_bound = part.role.as_ref().is_some_and(|it| !it.is_superuser && !it.bypasses_row_security);
        if !is_bound || part.privileges.contains(Privileges::CREATE) {
            return Ok(None);
        }
        let present = shard.state.lock().history.newest_durable();
        if present.stamp <= scan.moment {
            return Ok(None);
        }
        let reader = Reader {
            terms: &scan.terms,
            statements: std::slice::from_ref(part),
            effort: Effort::on_the_past(),
        };
        Box::pin(reader.change(&self.runner, &self.prover, shard, image, &present)).await
    }

    /// They share a thread. Those that miss a page are read again once all have fetched theirs.
    async fn read(&self, mut sources: Vec<Source>, scan: &Arc<Scan>, pile: &Pile<'_>) -> Result<(), Refusal> {
        for misses in 0.. {
            sources.retain(|source| !source.recalled.image.is_empty());
            if sources.is_empty() {
                break;
            }
            let waits = misses >= MOST_MISSES && self.shared.config.tuning.threads_may_block;
            let on_miss = if waits { OnMiss::Wait } else { OnMiss::Stop };
            let images = Vec::from_iter(
                sources.iter().map(|it| (it.id.clone(), it.recalled.clone(), it.rights_change.clone())),
            );
            let read_all = move |scan: &Scan, engine: &Engine, options: RunOptions| {
                let (mut results, mut bytes) = (Vec::new(), 0);
                // The others wait for the next turn.
                for (id, recalled, rights_change) in &images {
                    let (cancel, locking) = (options.cancel.clone(), Default::default());
                    let options = RunOptions {
                        database: &id.0,
                        on_miss,
                        cancel,
                        locking,
                        rights_change: rights_change.as_ref(),
                        ..options
                    };
                    match results.push_mut(scan.gather.read(engine, &recalled.image, &options)) {
                        Err(Stop::Canceled) => return Err(Stop::Canceled),
                        Ok(rows) => bytes += rows.len(),
                        Err(_) => {}
                    }
                    if bytes > scan.gather.most_bytes / SHARDS_AT_ONCE {
                        break;
                    }
                }
                Ok(results)
            };
            let results = at_length(&self.shared, scan, read_all).await?;
            let (later, mut stopped) = (sources.split_off(results.len()), Vec::new());
            for (source, result) in sources.into_iter().zip(results) {
                match result {
                    Ok(rows) => pile.add(&rows).await?,
                    Err(Stop::Miss(_)) if waits => return Err(Cause::BucketSlow.into()),
                    Err(stop) => stopped.push(self.mend(source, stop, scan)),
                }
            }
            sources = try_join_all(stopped).await?;
            sources.extend(later);
        }
        Ok(())
    }

    async fn mend(&self, mut source: Source, stop: Stop, scan: &Scan) -> Result<Source, Refusal> {
        let lost = match stop {
            Stop::Miss(miss) => {
                match self.health.within_deadline(source.recalled.image.fetch(miss, &mut source.held)).await?
                {
                    Ok(()) => return Ok(source),
                    Err(error) => error,
                }
            }
            Stop::Unreadable(error) => error,
            other => return Err(naming(&source.id, refusal_for(other))),
        };
        Box::pin(self.recall(source.id, scan, (!source.is_private).then_some(lost), source.has_lost_before))
            .await
    }
}
