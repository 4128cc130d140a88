//! `ship`: seeds a standby with a backup, and then stores a window there about twice a second.
//!
//! It keeps nothing that the standby's bucket does not say, so it may be killed anywhere. Of several, one works while the others
//! watch.

use std::{convert::Infallible, time::Duration};

use bucket::envelope::Corrupt;
use futures::{StreamExt, TryStreamExt, stream};
use pages::{Detached, Logged, PAGE_SIZE, PageError};
use protocol::{ShardId, Timestamp, keys, retirement};
use tokio::sync::{Semaphore, mpsc};

use super::{
    plan::{Outcome, Plan},
    succession::Purpose,
    windows::{POLL_FOR_WINDOW, Runs, Window, Windows},
};
use crate::{
    admin::backup::{Backup, BackupError, Standing},
    rpc::shipping::{Blob, Follows, Shipment, Shipped, Slice},
};

/// From the start of one window that reaches the present to the next. Each costs the primary a PUT, two LISTs, and a log write at
/// each idle node.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_IF_EMPTY: Duration = Duration::from_secs(1);
/// A shipper that works stores a window more often than this.
const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
/// Staged changes and pieces of copies that are in memory at once.
const LARGE_AT_ONCE: usize = 16;
/// Of a copy, and about as many in a slice.
const PARTS_IN_A_PIECE: usize = 4;

/// A window that has yet to be created.
struct Fetched {
    /// With those changes that are not stored yet.
    shipment: Shipment,
    stored: Vec<Blob>,
    /// Of all its changes, as they were logged.
    bytes: usize,
}

pub struct Shipper {
    pub backup: Backup,
    /// The size of the objects in which a large window, change or copy is stored.
    pub part_bytes: usize,
}

impl Shipper {
    pub const PART_BYTES: usize = 2 << 20;

    /// Makes the target a standby, unless it is one. It has been [reserved](crate::Target::reserve).
    pub async fn seed(&self, purpose: Purpose, progress: impl Fn(u64, u64)) -> Result<(), BackupError> {
        let target = &self.backup.target;
        while matches!(target.standing().await?, Standing::Reserved | Standing::Backup) {
            match self.backup.run(&progress).await {
                Ok(report) => {
                    if let Some((shard, damage)) = report.damaged.left_out.into_iter().next() {
                        return Err(BackupError::Incomplete(shard, damage));
                    }
                    target.make_standby(purpose).await?;
                }
                Err(BackupError::Overtaken | BackupError::Served) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Retires the primary, and promotes the standby with all that it had acknowledged. The caller has checked that the
    /// standby [is to replace it](crate::Target::expect_to_replace). This may be cut short anywhere, and done again.
    ///
    /// Returns the promotion's moment, and whether that is known to lack nothing. It is not if a rival has promoted first.
    pub async fn hand_over(&self) -> Result<(Timestamp, bool), BackupError> {
        let Backup { host, source, target, .. } = &self.backup;
        // The primary serves on until the standby has shown that it can take over.
        let shipped = self.catch_up().await?;
        while let Some(windows) = target.windows().await?
            && windows.backlog().await?.applied.through < shipped
        {
            host.sleep(POLL_FOR_WINDOW).await;
        }
        retirement::retire(host, &source.bucket, shipped).await;
        let (last, _) = source.present().await?;
        self.ship_through(last).await?;
        let moment = match target.windows().await? {
            Some(windows) => windows.close(Some(last)).await?.through,
            None => target.promote().await?,
        };
        Ok((moment, moment >= last))
    }

    async fn catch_up(&self) -> Result<Timestamp, BackupError> {
        self.ship_through(self.backup.source.present().await?.0).await
    }

    /// Returns a moment that has been shipped. It is an earlier one only if the standby has been promoted.
    async fn ship_through(&self, moment: Timestamp) -> Result<Timestamp, BackupError> {
        let Some(windows) = self.backup.target.windows().await? else { return self.run().await };
        let arrived = async {
            while windows.newest().await?.through < moment {
                self.backup.host.sleep(POLL_FOR_WINDOW).await;
            }
            Ok(moment)
        };
        tokio::select! {
            biased;
            arrived = arrived => arrived,
            promoted = self.run() => promoted,
        }
    }

    /// Ships until the standby is promoted, and returns the moment that it then holds. It outlasts any outage of the primary.
    pub async fn run(&self) -> Result<Timestamp, BackupError> {
        let Backup { host, target, .. } = &self.backup;
        let Some(windows) = target.windows().await? else {
            return target.promoted_as_of().await?.ok_or(BackupError::NoStandby);
        };
        let mut seen = None;
        loop {
            let last = windows.newest().await?;
            if last.is_final {
                windows.tidy().await;
                return Ok(last.through);
            }
            // The primary would do the work of every window twice.
            let has_rival = seen.replace(last.number).is_some_and(|seen| seen != last.number);
            if has_rival {
                host.sleep(RIVAL_PATIENCE).await;
                continue;
            }
            let (fetched, to_store) = mpsc::channel(1);
            tokio::select! {
                biased;
                Err(failure) = self.keep_fetching(&windows, &last, fetched) => return Err(failure),
                ours = self.keep_storing(&windows, last.number, to_store) => seen = Some(ours?),
            }
        }
    }

    /// The next window is fetched while the last is being stored.
    async fn keep_fetching(
        &self,
        windows: &Windows,
        last: &Window,
        fetched: mpsc::Sender<Fetched>,
    ) -> Result<Infallible, BackupError> {
        let (host, mut plan) = (&self.backup.host, Plan::USUAL);
        let (mut number, mut after) = (last.number + 1, last.through);
        loop {
            let (room, began) =
                (fetched.reserve().await.expect("both ends are dropped together"), host.now());
            let next = match self.fetch(windows, number, after, plan).await {
                Ok(next) => next,
                Err(BackupError::Expired(why)) => return Err(BackupError::LeftBehind(why)),
                Err(error) => {
                    tracing::error!(%error, "the source gives no window, so the standby is falling behind");
                    host.sleep(RIVAL_PATIENCE).await;
                    plan = Plan::USUAL;
                    continue;
                }
            };
            let Shipment { through, present, .. } = next.shipment;
            let pause = match (through == present, next.bytes) {
                (false, _) => Duration::ZERO,
                (true, 0) => PAUSE_IF_EMPTY,
                (true, _) => PAUSE,
            };
            let outcome =
                Outcome { length: through.since(after), bytes: next.bytes, behind: present.since(through) };
            plan = plan.next(outcome, PARTS_IN_A_PIECE * self.part_bytes);
            if through > after {
                (number, after) = (number + 1, through);
                room.send(next);
            }
            host.sleep_until(began + pause).await;
        }
    }

    async fn fetch(
        &self,
        windows: &Windows,
        number: u64,
        after: Timestamp,
        plan: Plan,
    ) -> Result<Fetched, BackupError> {
        if plan.slices == 1 {
            let shipment = self.backup.source.shipment(after, plan.span, Slice::WHOLE).await?;
            return Ok(Fetched { bytes: shipment.logged_bytes(), shipment, stored: Vec::new() });
        }
        let (through, turns) = (after.plus(plan.span), &Semaphore::new(LARGE_AT_ONCE));
        // An owner may cut any answer short, and the window ends at the same moment for all.
        let store_slice = |index| async move {
            let (slice, mut reached) = (Slice { index, count: plan.slices }, after);
            let (mut stored, mut bytes) = (Vec::new(), 0);
            loop {
                let mut shipment =
                    self.backup.source.shipment(reached, through.since(reached), slice).await?;
                bytes += shipment.logged_bytes();
                stored
                    .extend(self.store(windows, number, std::mem::take(&mut shipment.changes), turns).await?);
                reached = reached.max(shipment.through);
                if reached >= through {
                    return Ok::<_, BackupError>(Fetched { shipment, stored, bytes });
                }
            }
        };
        let slices: Vec<_> = stream::iter(0..plan.slices)
            .map(store_slice)
            .buffer_unordered(Slice::AT_ONCE)
            .try_collect()
            .await?;
        let join = |earlier: Fetched, Fetched { shipment, stored, bytes }| Fetched {
            shipment,
            stored: [earlier.stored, stored].concat(),
            bytes: earlier.bytes + bytes,
        };
        Ok(slices.into_iter().reduce(join).expect("there are several"))
    }

    /// Once it is better to begin again from the newest window, this returns the number of our last.
    async fn keep_storing(
        &self,
        windows: &Windows,
        mut number: u64,
        mut fetched: mpsc::Receiver<Fetched>,
    ) -> Result<u64, PageError> {
        let (host, turns) = (&self.backup.host, &Semaphore::new(LARGE_AT_ONCE));
        loop {
            let Some(next) = host.timeout(RIVAL_PATIENCE, fetched.recv()).await.flatten() else {
                if windows.has_one_after(number).await {
                    return Ok(number);
                }
                continue;
            };
            number += 1;
            let Fetched { shipment: Shipment { changes, through, retention, .. }, stored: mut runs, .. } =
                next;
            match self.store(windows, number, changes, turns).await {
                Ok(blob) => runs.extend(blob),
                Err(error) => {
                    tracing::error!(%error, "a change cannot be read, so the standby is falling behind");
                    host.sleep(RIVAL_PATIENCE).await;
                    return Ok(number - 1);
                }
            }
            if windows.create(Window::new(number, through, retention, runs)).await?.is_some() {
                return Ok(number - 1);
            }
        }
    }

    /// `None` if there are no changes.
    async fn store(
        &self,
        windows: &Windows,
        number: u64,
        changes: Vec<(ShardId, Logged)>,
        turns: &Semaphore,
    ) -> Result<Option<Blob>, PageError> {
        let runs = self.detach_all(windows, number, changes, turns).await?;
        if runs.is_empty() {
            return Ok(None);
        }
        let encode = move || postcard::to_stdvec(&runs).expect("stored types serialize");
        let bytes = self.backup.host.offload(encode).await.into();
        Ok(Some(windows.blobs.store(number, bytes, self.part_bytes).await))
    }

    async fn detach_all(
        &self,
        windows: &Windows,
        number: u64,
        changes: Vec<(ShardId, Logged)>,
        turns: &Semaphore,
    ) -> Result<Runs, PageError> {
        let (mut runs, mut large) = (Runs::new(), Vec::new());
        for (shard, logged) in changes {
            if logged.previous >= logged.stamp {
                return Err(Corrupt::new(&keys::shard(&shard), "two of its changes have one stamp").into());
            } else if logged.stands_alone() {
                let Logged { previous, stamp, bytes } = logged;
                let (follows, delta) = (Follows::Change(Timestamp(previous)), Blob::Inline(bytes));
                runs.entry(shard).or_default().push(Shipped { follows, stamp: Timestamp(stamp), delta });
            } else {
                large.push(async move {
                    Ok::<_, PageError>((self.detach(windows, number, &shard, logged, turns).await?, shard))
                });
            }
        }
        let mut large = stream::iter(large).buffer_unordered(LARGE_AT_ONCE);
        while let Some((shipped, shard)) = large.try_next().await? {
            runs.entry(shard).or_default().extend(shipped);
        }
        runs.values_mut().for_each(|run| run.sort_by_key(|change| change.stamp));
        Ok(runs)
    }

    async fn detach(
        &self,
        windows: &Windows,
        number: u64,
        shard: &ShardId,
        Logged { previous, stamp, bytes }: Logged,
        turns: &Semaphore,
    ) -> Result<Vec<Shipped>, PageError> {
        let ship = |pages_before, delta| async move {
            let follows = if pages_before == 0 {
                Follows::Change(Timestamp(previous))
            } else {
                Follows::Piece(pages_before)
            };
            Shipped {
                follows,
                stamp: Timestamp(stamp),
                delta: windows.blobs.store(number, delta, self.part_bytes).await,
            }
        };
        let turn = turns.acquire().await;
        let pieces = &match self.backup.source.pages.detach(&keys::shard(shard), bytes).await? {
            Detached::Whole(delta) => return Ok(vec![ship(0, delta).await]),
            Detached::Fork(pieces) => pieces,
        };
        drop(turn);
        let ship_piece = |length: std::ops::Range<u32>| async move {
            let _turn = turns.acquire().await;
            Ok(ship(length.start, pieces.read(length).await?).await)
        };
        let lengths = pieces.lengths((PARTS_IN_A_PIECE * self.part_bytes).div_ceil(PAGE_SIZE) as u32);
        stream::iter(lengths).map(ship_piece).buffered(LARGE_AT_ONCE).try_collect().await
    }
}
