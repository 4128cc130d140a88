//! Turning the primary's changes into ones that name nothing in its bucket, and storing them for a window.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bucket::envelope::Corrupt;
use futures::{StreamExt, TryStreamExt, stream};
use host::Instant;
use pages::{Detached, Logged, PAGE_SIZE, PageError, Pieces};
use parking_lot::Mutex;
use protocol::{ShardId, Timestamp, keys};
use tokio::sync::Semaphore;

use super::windows::{Blobs, Runs};
use crate::{
    admin::backup::Source,
    rpc::shipping::{Blob, Follows, Shipped, has_format_15},
};

/// Staged changes and pieces that are in memory at once, or so many times as many parts.
const LARGE_AT_ONCE: usize = 16;
const MOST_PIECES_AT_ONCE: usize = 64;
/// More pieces are sent at once while they take less than this. What is on its way cannot be called back.
const BRISK: Duration = Duration::from_millis(750);
/// A window waits so long for a copy, or else until it has come if most of it has.
const COPY_PATIENCE: Duration = Duration::from_secs(4);

/// Whether a large copy that is slow in coming may be left out of its window, so that later commits do not wait for it.
#[derive(Clone, Copy, PartialEq)]
pub enum Copies {
    GoAlong,
    /// Only one that has not changed since, so no payment loses a half.
    MayFollow,
}

/// The changes that we have once failed to read. An object is lost only if we miss it twice.
#[derive(Default)]
pub struct Doubts(Mutex<BTreeSet<(ShardId, u64)>>);

/// Some of a window.
#[derive(Default)]
pub struct Stored {
    pub blobs: Vec<Blob>,
    pub changed: BTreeSet<ShardId>,
    /// The databases that it leaves out, each with the stamp of its last gap.
    pub gaps: BTreeMap<ShardId, Timestamp>,
}

impl Stored {
    pub fn append(&mut self, later: Self) {
        self.blobs.extend(later.blobs);
        self.changed.extend(later.changed);
        self.gaps.extend(later.gaps);
    }
}

/// A file on its way, in pieces.
pub struct Transfer {
    pieces: Pieces,
    lengths: Vec<Range<u32>>,
    sent: usize,
    at_once: usize,
}

impl Transfer {
    pub fn is_over(&self) -> bool {
        self.sent == self.lengths.len()
    }
}

pub struct Detacher<'s> {
    pub source: &'s Source,
    pub blobs: &'s Blobs,
    part_bytes: usize,
    large_copy_bytes: usize,
    doubts: &'s Doubts,
    turns: Semaphore,
}

impl<'s> Detacher<'s> {
    pub fn new(
        source: &'s Source,
        blobs: &'s Blobs,
        [part_bytes, large_copy_bytes]: [usize; 2],
        doubts: &'s Doubts,
    ) -> Self {
        Self {
            source,
            blobs,
            part_bytes,
            large_copy_bytes,
            doubts,
            turns: Semaphore::new(MOST_PIECES_AT_ONCE),
        }
    }

    /// For the window of this number.
    pub async fn store(
        &self,
        window: u64,
        changes: Vec<(ShardId, Logged)>,
        copies: Copies,
    ) -> Result<Stored, PageError> {
        let last_stamps = BTreeMap::from_iter(changes.iter().map(|(shard, it)| (shard.clone(), it.stamp)));
        let (mut runs, mut large) = (Runs::new(), Vec::new());
        for (shard, logged) in changes {
            let stamp = Timestamp(logged.stamp);
            if logged.is_gap() && has_format_15() {
                runs.entry(shard)
                    .or_default()
                    .push(Shipped::gap(stamp, String::from_utf8_lossy(&logged.bytes)));
            } else if logged.previous < logged.stamp && logged.stands_alone() {
                let (follows, delta) =
                    (Follows::Change(Timestamp(logged.previous)), Blob::Inline(logged.bytes));
                runs.entry(shard).or_default().push(Shipped { follows, stamp, delta });
            } else {
                let may_follow =
                    copies == Copies::MayFollow && has_format_15() && last_stamps[&shard] == stamp.0;
                large.push(
                    async move { (self.detach(window, &shard, logged, may_follow).await, shard, stamp) },
                );
            }
        }
        let (mut large, mut doubt) = (stream::iter(large).buffer_unordered(LARGE_AT_ONCE), None);
        while let Some((detached, shard, stamp)) = large.next().await {
            match detached {
                Ok(shipped) => runs.entry(shard).or_default().extend(shipped),
                Err(error) if !has_format_15() || self.doubts.0.lock().insert((shard.clone(), stamp.0)) => {
                    doubt = Some(error)
                }
                Err(error) => runs.entry(shard).or_default().push(Shipped::gap(stamp, error)),
            }
        }
        doubt.map_or(Ok(()), Err)?;
        runs.values_mut().for_each(|run| run.sort_by_key(|change| change.stamp));
        let last_gap = |(shard, run): (&ShardId, &Vec<Shipped>)| {
            Some((shard.clone(), run.iter().rfind(|it| matches!(it.follows, Follows::Gap))?.stamp))
        };
        let (gaps, changed) = (runs.iter().filter_map(last_gap).collect(), last_stamps.into_keys().collect());
        Ok(Stored { blobs: Vec::from_iter(self.store_runs(window, runs).await), changed, gaps })
    }

    /// `None` if there are none.
    pub async fn store_runs(&self, window: u64, runs: Runs) -> Option<Blob> {
        if runs.is_empty() {
            return None;
        }
        let encode = move || postcard::to_stdvec(&runs).expect("stored types serialize");
        let bytes = self.blobs.host.offload(encode).await.into();
        Some(self.blobs.store(window, bytes, self.part_bytes).await)
    }

    async fn detach(
        &self,
        window: u64,
        shard: &ShardId,
        Logged { previous, stamp, bytes }: Logged,
        may_follow: bool,
    ) -> Result<Vec<Shipped>, PageError> {
        if previous >= stamp {
            return Err(Corrupt::new(&keys::shard(shard), "two of its changes have one stamp").into());
        }
        let (first, stamp) = (Follows::Change(Timestamp(previous)), Timestamp(stamp));
        let turn = self.turns.acquire_many((MOST_PIECES_AT_ONCE / LARGE_AT_ONCE) as u32).await;
        let mut copy = match self.source.pages.detach(&keys::shard(shard), bytes).await? {
            Detached::Whole(delta) => {
                let delta = self.blobs.store(window, delta, self.part_bytes).await;
                return Ok(vec![Shipped { follows: first, stamp, delta }]);
            }
            Detached::Fork(pieces) => self.begin(pieces),
        };
        drop(turn);
        let piece = |pages_before, _, delta| Shipped {
            follows: if pages_before == 0 { first } else { Follows::Piece(pages_before) },
            stamp,
            delta,
        };
        let mut shipped = Vec::new();
        if may_follow && copy.lengths.len() * self.part_bytes > self.large_copy_bytes {
            shipped =
                self.send(window, &mut copy, Some(self.blobs.host.now() + COPY_PATIENCE), piece).await?;
            if 2 * copy.sent < copy.lengths.len() {
                return Ok(vec![Shipped::gap(stamp, "it is a large copy, which is on its way")]);
            }
        }
        shipped.extend(self.send(window, &mut copy, None, piece).await?);
        Ok(shipped)
    }

    pub fn begin(&self, pieces: Pieces) -> Transfer {
        let lengths = pieces.lengths(self.part_bytes.div_ceil(PAGE_SIZE) as u32);
        Transfer { pieces, lengths, sent: 0, at_once: 1 }
    }

    /// Stores the next pieces, until they are over or it is time to stop. `piece` hears how many pages come before each, and
    /// whether it is the last.
    pub async fn send(
        &self,
        window: u64,
        transfer: &mut Transfer,
        until: Option<Instant>,
        piece: impl Fn(u32, bool, Blob) -> Shipped,
    ) -> Result<Vec<Shipped>, PageError> {
        let (host, Transfer { pieces, lengths, sent, at_once }) = (&self.blobs.host, transfer);
        let (pieces, lengths, piece, mut shipped) = (&*pieces, &*lengths, &piece, Vec::new());
        let send = |index: usize| async move {
            let _turn = self.turns.acquire().await;
            let delta =
                self.blobs.store(window, pieces.read(lengths[index].clone()).await?, self.part_bytes).await;
            Ok::<_, PageError>(piece(lengths[index].start, index + 1 == lengths.len(), delta))
        };
        while *sent < lengths.len() {
            let (began, end) =
                (host.now(), until.map_or(lengths.len(), |_| lengths.len().min(*sent + *at_once)));
            let batch: Vec<_> =
                stream::iter(*sent..end).map(send).buffered(MOST_PIECES_AT_ONCE).try_collect().await?;
            shipped.extend(batch);
            *sent = end;
            *at_once = (if host.now() - began < BRISK { *at_once * 2 } else { *at_once / 2 })
                .clamp(1, MOST_PIECES_AT_ONCE);
            if until.is_some_and(|until| host.now() >= until) {
                break;
            }
        }
        Ok(shipped)
    }
}
