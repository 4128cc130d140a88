//! The windows in a standby's bucket.
//!
//! Shippers and `promote` race to create each number, and the *final* window is the one that `promote` has won. The *mark* says up
//! to which they have all been applied, and those below it are deleted. That frees their numbers, so a sleeper can create one
//! again. What has been read therefore counts only if the mark had not passed it.
//!
//! ```text
//! cluster/standby/window/<number>                newest first. Number 0 is the backup, and is not stored
//! cluster/standby/applied/<number>               newest first; from format 15 each has a copy, .copy
//! cluster/standby/part/<number>-<nonce>-<index>  of what is too large to lie in its window
//! ```

use std::{collections::BTreeMap, time::Duration};

use bucket::{
    Bucket, Created, Listed,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use host::Host;
use pages::PageError;
use protocol::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::rpc::shipping::{Blob, Shipped, has_format_15};

const WINDOWS: &str = "cluster/standby/window/";
const MARKS: &str = "cluster/standby/applied/";
const COPY: &str = ".copy";
const PARTS: &str = "cluster/standby/part/";
pub const POLL_FOR_WINDOW: Duration = Duration::from_millis(200);
/// A follower that works raises the mark more often than this.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// Of one blob. A connection between regions carries about one in a tenth of a second.
const PARTS_AT_ONCE: usize = 16;
/// A follower that is behind applies up to so many windows together, and so many bytes beyond the first.
const WINDOWS_AT_ONCE: u64 = 16;
const BYTES_AT_ONCE: u64 = 32 << 20;

/// Each shard's changes, in order.
pub type Runs = BTreeMap<ShardId, Vec<Shipped>>;

/// It begins where the one before ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub number: u64,
    pub through: Timestamp,
    /// The primary's.
    pub retention: Duration,
    pub is_final: bool,
    /// Each holds [`Runs`]. A shard that is in several has its earlier changes in the earlier.
    /// Format 14 has one at most, as an `Option`, which has the same bytes.
    pub(super) runs: Vec<Blob>,
    /// Whether it is final, and the primary may have committed more. From format 15.
    #[serde(skip)]
    pub is_forced: bool,
}

impl Window {
    fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let (window, is_forced): (Self, _) = envelope::unwrap_with(key, bytes)?;
        let window = Self { is_forced, ..window };
        let fits = numbered(WINDOWS, window.number) == key && window.number < u64::MAX;
        if fits { Ok(window) } else { Err(Corrupt::new(key, "it belongs at another key")) }
    }

    fn encode(&self) -> Bytes {
        if self.is_forced { envelope::wrap_with(self, &true) } else { envelope::wrap_tightly(self) }
    }

    /// One that is not final.
    pub(super) fn new(number: u64, through: Timestamp, retention: Duration, runs: Vec<Blob>) -> Self {
        Self { number, through, retention, is_final: false, runs, is_forced: false }
    }
}

/// Says that every change up to the end of a window is durable in the standby's logs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub number: u64,
    pub through: Timestamp,
    pub is_final: bool,
}

impl From<&Window> for Mark {
    fn from(&Window { number, through, is_final, .. }: &Window) -> Self {
        Self { number, through, is_final }
    }
}

fn numbered(folder: &str, number: u64) -> String {
    format!("{folder}{:020}", u64::MAX - number)
}

fn number_in(folder: &str, key: &str) -> Option<u64> {
    let key = key.strip_suffix(COPY).filter(|_| folder == MARKS).unwrap_or(key);
    let number = u64::MAX - key.strip_prefix(folder)?.parse::<u64>().ok()?;
    (numbered(folder, number) == key).then_some(number)
}

fn part_key(window: u64, nonce: u64, index: u32) -> String {
    format!("{PARTS}{window:016x}-{nonce:016x}-{index:016x}")
}

fn window_of_part(key: &str) -> Option<u64> {
    pages::parse_numbers(key.strip_prefix(PARTS)?).map(|[window, _, _]| window)
}

/// Checks an object by itself. `Ok(false)` if the key is not one of ours.
pub fn check_object(key: &str, body: &Bytes) -> Result<bool, Corrupt> {
    if number_in(WINDOWS, key).is_some() {
        Window::decode(key, body).map(|_| true)
    } else if window_of_part(key).is_some() {
        envelope::unwrap::<Bytes>(key, body).map(|_| true)
    } else if number_in(MARKS, key).is_some() {
        envelope::unwrap::<Mark>(key, body).map(|_| true)
    } else {
        Ok(false)
    }
}

/// For a bucket that may once have been a standby. What a shipper sent before it was killed can land at any time.
pub async fn tidy(host: &Host, bucket: &Bucket) {
    Windows::new(host, bucket, Timestamp::default(), Duration::ZERO).tidy().await
}

/// The bytes of blobs, which any owner may read.
#[derive(Clone)]
pub struct Blobs {
    pub host: Host,
    pub bucket: Bucket,
}

impl Blobs {
    /// For the window of this number, which may be created once this has returned.
    pub async fn store(&self, window: u64, bytes: Bytes, part_bytes: usize) -> Blob {
        if bytes.len() <= part_bytes / 8 {
            return Blob::Inline(bytes);
        }
        let (nonce, parts) =
            (self.host.random(), Vec::from_iter(bytes.chunks(part_bytes).map(|it| bytes.slice_ref(it))));
        let blob = Blob::Stored { window, nonce, parts: parts.len() as u32, bytes: bytes.len() as u64 };
        let store = |(index, part): (u32, Bytes)| async move {
            let body = self.host.offload(move || envelope::wrap_tightly(&part)).await;
            self.bucket.put(&part_key(window, nonce, index), body).await;
        };
        stream::iter((0..).zip(parts)).for_each_concurrent(PARTS_AT_ONCE, store).await;
        blob
    }

    pub async fn read(&self, blob: &Blob) -> Result<Bytes, PageError> {
        let (window, nonce, parts, bytes) = match *blob {
            Blob::Inline(ref bytes) => return Ok(bytes.clone()),
            Blob::Stored { window, nonce, parts, bytes } => (window, nonce, parts, bytes),
        };
        let read = |index| async move {
            let key = part_key(window, nonce, index);
            let body = self.bucket.get_sized(&key, bytes / u64::from(parts)).await;
            let body = body.ok_or_else(|| PageError::Missing(key.clone()))?;
            Ok::<Vec<u8>, PageError>(
                self.host.offload(move || envelope::unwrap::<Bytes>(&key, &body)).await?.into(),
            )
        };
        Ok(stream::iter(0..parts).map(read).buffered(PARTS_AT_ONCE).try_concat().await?.into())
    }
}

/// The window at the mark, and the next few after it.
pub struct Backlog {
    pub applied: Window,
    pub waiting: Vec<Window>,
}

pub struct Windows {
    pub(super) blobs: Blobs,
    backup: Window,
}

impl Windows {
    /// They follow the backup of this moment.
    pub(crate) fn new(host: &Host, bucket: &Bucket, moment: Timestamp, retention: Duration) -> Self {
        let backup = Window::new(0, moment, retention, Vec::new());
        Self { blobs: Blobs { host: host.clone(), bucket: bucket.clone() }, backup }
    }

    fn bucket(&self) -> &Bucket {
        &self.blobs.bucket
    }

    async fn highest(&self, folder: &str) -> u64 {
        let first = self.bucket().first(folder, |key| number_in(folder, key).is_some()).await;
        first.and_then(|it| number_in(folder, &it.key)).unwrap_or(0)
    }

    async fn read(&self, number: u64) -> Result<Window, PageError> {
        if number == 0 {
            return Ok(self.backup.clone());
        }
        let key = numbered(WINDOWS, number);
        let body = self.bucket().get(&key).await.ok_or_else(|| PageError::Missing(key.clone()))?;
        Ok(Window::decode(&key, &body)?)
    }

    pub(super) fn seeded_at(&self) -> Timestamp {
        self.backup.through
    }

    /// The same, through another handle on their bucket.
    pub(super) fn through(&self, bucket: &Bucket) -> Self {
        Self::new(&self.blobs.host, bucket, self.backup.through, self.backup.retention)
    }

    /// It may be a sleeper's.
    pub(super) async fn highest_number(&self) -> u64 {
        self.highest(WINDOWS).await
    }

    /// The number of the highest mark. Windows are deleted only below one, so if the first is gone there must be one.
    async fn marked(&self) -> Result<u64, PageError> {
        let mark = self.highest(MARKS).await;
        if mark > 0 {
            return Ok(mark);
        }
        let (highest, first) = futures::join!(self.highest(WINDOWS), self.has_one_after(0));
        if highest == 0 || first || self.has_one_after(0).await {
            return Ok(0);
        }
        let listed = self.bucket().list(WINDOWS, None).await;
        let lowest = listed.iter().filter_map(|it| number_in(WINDOWS, &it.key)).min().unwrap_or(highest);
        match self.highest(MARKS).await {
            0 => Err(Corrupt::new(
                &numbered(MARKS, lowest),
                format!("it is missing, or else {} is", numbered(WINDOWS, lowest - 1)),
            )
            .into()),
            mark => Ok(mark),
        }
    }

    pub(super) async fn has_one_after(&self, number: u64) -> bool {
        self.bucket().get(&numbered(WINDOWS, number + 1)).await.is_some()
    }

    /// One that was the newest during this call, or else a sleeper's, after which no window can be created that counts.
    pub async fn newest(&self) -> Result<Window, PageError> {
        loop {
            let number = self.highest(WINDOWS).await;
            let found = self.read(number).await;
            let is_harmless = found.as_ref().is_ok_and(|window| !window.is_final);
            if is_harmless || self.highest(WINDOWS).await == number {
                return found;
            }
        }
    }

    /// The same, for one who would build on it. If the bucket has lost one that was applied, its number must not be used again.
    pub(super) async fn newest_to_follow(&self) -> Result<Window, PageError> {
        match futures::join!(self.highest(MARKS), self.newest()) {
            (mark, Ok(newest)) if newest.number < mark => {
                let newest = self.newest().await?;
                if newest.number < mark {
                    Err(PageError::Missing(numbered(WINDOWS, mark)))
                } else {
                    Ok(newest)
                }
            }
            (_, newest) => newest,
        }
    }

    /// Returns the window that has taken its number, if another has.
    pub(super) async fn create(&self, window: Window) -> Result<Option<Window>, Corrupt> {
        let key = numbered(WINDOWS, window.number);
        let body = self.blobs.host.offload(move || window.encode()).await;
        match self.bucket().create(&key, body).await {
            Created::Ours => Ok(None),
            Created::Taken(found) => Window::decode(&key, &found).map(Some),
        }
    }

    /// Creates the final window, unless there is one, and returns it. A primary that has been fenced has its `last_commit` by then.
    pub async fn close(&self, last_commit: Option<Timestamp>) -> Result<Window, PageError> {
        let mut last = self.newest_to_follow().await?;
        while !last.is_final {
            let is_forced = has_format_15() && last_commit.is_none_or(|it| last.through < it);
            let ours =
                Window { number: last.number + 1, is_final: true, runs: Vec::new(), is_forced, ..last };
            last = match self.create(ours).await? {
                // To list first would give a shipper the next number too.
                Some(rival) if !rival.is_final => rival,
                _ => self.newest().await?,
            };
        }
        Ok(last)
    }

    pub async fn backlog(&self) -> Result<Backlog, PageError> {
        loop {
            let (mark, newest) = futures::join!(self.marked(), self.highest(WINDOWS));
            let mark = mark?;
            let numbers = mark..=newest.clamp(mark, mark.saturating_add(WINDOWS_AT_ONCE));
            let found = try_join_all(numbers.map(|number| self.read(number))).await;
            if self.highest(MARKS).await != mark {
                continue;
            }
            let (mut waiting, mut bytes) = (found?, 0);
            let applied = waiting.remove(0);
            waiting.retain(|window| {
                let fits = bytes < BYTES_AT_ONCE;
                bytes += window.runs.iter().map(Blob::size_in_bytes).sum::<u64>();
                fits
            });
            return Ok(Backlog { applied, waiting });
        }
    }

    /// Reads all that has yet to be applied, and fails if a follower would stop at any of it.
    pub async fn check(&self) -> Result<(), PageError> {
        let (mut number, newest) = (self.marked().await?, self.highest(WINDOWS).await);
        let mut is_applied = true;
        while number <= newest || is_applied {
            let check = async {
                let window = self.read(number).await?;
                for blob in window.runs.iter().filter(|_| !is_applied) {
                    self.runs_in(number, blob).await?;
                }
                Ok(())
            };
            (number, is_applied) = match check.await {
                Ok(()) => (number + 1, false),
                // A follower has got there, and deleted it.
                Err(damage) => match self.marked().await? {
                    mark if mark > number || mark == number && !is_applied => (mark, true),
                    _ => return Err(damage),
                },
            };
        }
        Ok(())
    }

    /// Returns once the standby's nodes have applied `moment`. It fails if they never could.
    pub async fn until_applied(&self, moment: Timestamp) -> Result<(), PageError> {
        let applied = async {
            let mut mark = self.mark(None).await?;
            while mark.through < moment {
                self.blobs.host.sleep(POLL_FOR_WINDOW).await;
                mark = self.mark(Some(mark)).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            applied = applied => applied,
            damage = self.until_stuck() => Err(damage),
        }
    }

    /// Returns the damage, if the mark stands still and there is some. To check costs as much as to apply.
    pub async fn until_stuck(&self) -> PageError {
        let mut checked = None;
        loop {
            let mark = self.highest(MARKS).await;
            self.blobs.host.sleep(STUCK_AFTER).await;
            if self.highest(MARKS).await == mark
                && checked.replace(mark) != Some(mark)
                && let Err(damage) = self.check().await
            {
                return damage;
            }
        }
    }

    /// All their changes, in batches that fit in memory. Each must be applied before the next.
    pub(super) fn batches<'w>(
        &'w self,
        windows: &'w [Window],
    ) -> Vec<impl Future<Output = Result<Runs, PageError>> + 'w> {
        let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), BYTES_AT_ONCE);
        for window in windows {
            for blob in &window.runs {
                if bytes >= BYTES_AT_ONCE {
                    batches.push(Vec::new());
                    bytes = 0;
                }
                bytes += blob.size_in_bytes();
                batches.last_mut().expect("one has been pushed").push(self.runs_in(window.number, blob));
            }
        }
        let merge = |batch| async move {
            let mut all = Runs::new();
            for (shard, run) in try_join_all(batch).await?.into_iter().flatten() {
                all.entry(shard).or_default().extend(run);
            }
            Ok(all)
        };
        batches.into_iter().map(merge).collect()
    }

    async fn runs_in(&self, number: u64, blob: &Blob) -> Result<Runs, PageError> {
        let bytes = self.blobs.read(blob).await?;
        let runs = self.blobs.host.offload(move || postcard::from_bytes(&bytes)).await;
        Ok(runs.map_err(|error| Corrupt::new(&numbered(WINDOWS, number), error))?)
    }

    pub(super) async fn mark_applied(&self, window: &Window) {
        let (key, body) = (numbered(MARKS, window.number), envelope::wrap(&Mark::from(window)));
        // With neither, the mark before would pass for the highest, and readers would go back in time.
        let copy = has_format_15().then(|| key.clone() + COPY);
        join_all([key].iter().chain(&copy).map(|key| self.bucket().put(key, body.clone()))).await;
    }

    /// The highest, which takes one listing if that is the `known` one. It is no lower, though the bucket may have lost that.
    pub(super) async fn mark(&self, known: Option<Mark>) -> Result<Mark, PageError> {
        let known = known.unwrap_or(Mark::from(&self.backup));
        loop {
            let number = if known.number == 0 { self.marked().await? } else { self.highest(MARKS).await };
            if number <= known.number {
                return Ok(known);
            }
            // It is deleted only once there is a higher one.
            let read = async |key: String| Some(envelope::unwrap(&key, &self.bucket().get(&key).await?));
            let found = match read(numbered(MARKS, number)).await {
                Some(Ok(mark)) => return Ok(mark),
                first => read(numbered(MARKS, number) + COPY).await.or(first),
            };
            if let Some(found) = found {
                return Ok(found?);
            }
        }
    }

    /// Deletes what has been applied, with whatever shippers that lost a race have left there.
    pub(super) async fn tidy(&self) {
        let mark = self.highest(MARKS).await;
        let below = |folder| async move {
            let listed = self.bucket().list(folder, Some(&numbered(folder, mark))).await;
            listed
                .into_iter()
                .map(|it| it.key)
                .filter(move |key| number_in(folder, key).is_some_and(|it| it < mark))
        };
        let (windows, marks, parts, newest) =
            futures::join!(below(WINDOWS), below(MARKS), self.bucket().list(PARTS, None), self.newest());
        // A shipper may have begun on the window after the final one.
        let is_needed =
            |number| number > mark && !newest.as_ref().is_ok_and(|it| it.is_final && number >= it.number);
        let is_garbage = |Listed { key, .. }: &Listed| window_of_part(key).is_some_and(|it| !is_needed(it));
        let parts = parts.into_iter().filter(is_garbage).map(|it| it.key);
        self.bucket().delete(windows.chain(marks).chain(parts).collect()).await;
    }
}
