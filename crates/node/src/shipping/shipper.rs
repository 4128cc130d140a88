//! `ship`: seeds a standby with a backup, and then stores a window there about twice a second.
//!
//! It keeps nothing that the standby's bucket does not say, so it may be killed anywhere. Of several, one works while the others
//! watch.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use bucket::{Class, FORMAT_KEY, envelope};
use futures::{StreamExt, TryStreamExt, stream};
use pages::PageError;
use protocol::{
    Timestamp,
    lacks::Lack,
    pairing::Address,
    upgrade::{self, Unsealed},
};
use tokio::sync::mpsc;

use super::{
    detaching::{Copies, Detacher, Doubts, Stored},
    mending::Mender,
    plan::{Outcome, Plan},
    succession::{Purpose, Succession},
    windows::{Window, Windows},
};
use crate::{
    admin::backup::{Backup, BackupError, Standing},
    rpc::shipping::{Shipment, Slice},
};

/// From the start of one window that reaches the present to the next. Each costs the primary a PUT, two LISTs, and a log write at
/// each idle node.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_IF_EMPTY: Duration = Duration::from_secs(1);
/// A shipper that works stores a window more often than this.
const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
/// About so many make a slice.
const PARTS_IN_A_SLICE: usize = 4;

/// A window that has yet to be created.
struct Fetched {
    /// With those changes that are not stored yet.
    shipment: Shipment,
    stored: Stored,
    /// Of all its changes, as they were logged.
    bytes: usize,
}

pub struct Shipper {
    pub backup: Backup,
    /// The size of the objects in which a large window, change or copy is stored.
    pub part_bytes: usize,
    /// No smaller copy is left out of its window. It would be late only if all else were.
    pub large_copy_bytes: usize,
}

impl Shipper {
    pub const PART_BYTES: usize = 2 << 20;

    pub fn new(backup: Backup) -> Self {
        Self { backup, part_bytes: Self::PART_BYTES, large_copy_bytes: 32 << 20 }
    }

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

    /// As [`Shipper::run`], for a standby that has been registered. It fails if another has become the source's successor.
    pub async fn run_as(
        &self,
        succession: Succession<'_>,
        purpose: Purpose,
        addresses: [Address; 2],
    ) -> Result<Timestamp, BackupError> {
        tokio::select! {
            biased;
            promoted = self.run() => promoted,
            // It may have been promoted too, and must then be stopped.
            beaten = succession.keep_paired(purpose, addresses) => self.backup.target.promoted_as_of().await?.ok_or(beaten),
        }
    }

    /// Ships until the standby is promoted, and returns the moment that it then holds. It outlasts any outage of the primary.
    pub async fn run(&self) -> Result<Timestamp, BackupError> {
        let Backup { host, target, .. } = &self.backup;
        let Some(windows) = target.windows().await? else {
            return target.promoted_as_of().await?.ok_or(BackupError::NoStandby);
        };
        let (mut seen, doubts) = (None, Doubts::default());
        loop {
            let (last, lacks, raised) =
                futures::join!(windows.newest_to_follow(), Lack::all(&target.bucket), self.raise_standby());
            let last = last?;
            if last.is_final {
                windows.tidy().await;
                return Ok(last.through);
            }
            // The primary would do the work of every window twice.
            let has_rival = seen.replace(last.number).is_some_and(|seen| seen != last.number);
            if has_rival || !raised? {
                host.sleep(RIVAL_PATIENCE).await;
                continue;
            }
            let sizes = [self.part_bytes, self.large_copy_bytes];
            let detacher = &Detacher::new(&self.backup.source, &windows.blobs, sizes, &doubts);
            let (ours, mender) = (&AtomicU64::new(last.number), &Mender::new(detacher, lacks));
            let (fetched, to_store) = mpsc::channel(1);
            tokio::select! {
                biased;
                Err(failure) = self.keep_fetching(detacher, &last, fetched) => return Err(failure),
                stored = self.keep_storing(&windows, &last, ours, mender, to_store) => seen = Some(stored?),
                () = self.until_overtaken(&windows, ours, mender) => seen = Some(ours.load(SeqCst)),
                () = self.until_upgraded() => seen = None,
            }
        }
    }

    /// Gives the standby the primary's format, which all that is shipped has. Returns false if some of its nodes cannot read that.
    async fn raise_standby(&self) -> Result<bool, BackupError> {
        let (bucket, format) = (&self.backup.target.bucket, bucket::format::active());
        let found = bucket.get(FORMAT_KEY).await.filter(|it| envelope::is_intact(it));
        if found.is_none_or(|it| envelope::format_of(&it) >= format) {
            return Ok(true);
        }
        let older = upgrade::finish(bucket, format).await.map_err(BackupError::Source)?;
        for Unsealed { address, .. } in &older {
            tracing::error!(%address, format, "the standby is falling behind, until this node can read the primary's format");
        }
        Ok(older.is_empty())
    }

    async fn until_upgraded(&self) {
        let known = bucket::format::active();
        while bucket::format::active() == known && !self.backup.source.has_been_upgraded().await {
            self.backup.host.sleep(RIVAL_PATIENCE).await;
        }
    }

    /// Returns once there is a window beyond `ours`, which a rival or a promotion has made. A create does not show that: it may be
    /// minutes away, and it succeeds if the number has been freed.
    async fn until_overtaken(&self, windows: &Windows, ours: &AtomicU64, mender: &Mender<'_>) {
        // These must not wait behind our uploads.
        let bucket = &self.backup.target.bucket.for_class(Class::Read);
        let windows = windows.through(bucket);
        loop {
            self.backup.host.sleep(RIVAL_PATIENCE).await;
            let (highest, lacks) = futures::join!(windows.highest_number(), Lack::all(bucket));
            if highest > ours.load(SeqCst) {
                return;
            }
            if lacks.is_empty() {
                mender.review(lacks, Timestamp::default());
            } else if let Ok(mark) = windows.mark(None).await {
                mender.review(Lack::all(bucket).await, mark.through);
            }
        }
    }

    /// The next window is fetched while the last is being stored.
    async fn keep_fetching(
        &self,
        detacher: &Detacher<'_>,
        last: &Window,
        fetched: mpsc::Sender<Fetched>,
    ) -> Result<Infallible, BackupError> {
        let (host, mut plan) = (&self.backup.host, Plan::USUAL);
        let (mut number, mut after) = (last.number + 1, last.through);
        loop {
            let (room, began) =
                (fetched.reserve().await.expect("both ends are dropped together"), host.now());
            let next = match self.fetch(detacher, number, after, plan).await {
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
            plan = plan.next(outcome, PARTS_IN_A_SLICE * self.part_bytes);
            if through > after {
                (number, after) = (number + 1, through);
                room.send(next);
            }
            host.sleep_until(began + pause).await;
        }
    }

    async fn fetch(
        &self,
        detacher: &Detacher<'_>,
        number: u64,
        after: Timestamp,
        plan: Plan,
    ) -> Result<Fetched, BackupError> {
        if plan.slices == 1 {
            let shipment = self.backup.source.shipment(after, plan.span, Slice::WHOLE).await?;
            return Ok(Fetched { bytes: shipment.logged_bytes(), shipment, stored: Stored::default() });
        }
        let through = after.plus(plan.span);
        // An owner may cut any answer short, and the window ends at the same moment for all.
        let store_slice = |index| async move {
            let (slice, mut reached) = (Slice { index, count: plan.slices }, after);
            let (mut stored, mut bytes) = (Stored::default(), 0);
            loop {
                let mut shipment =
                    self.backup.source.shipment(reached, through.since(reached), slice).await?;
                bytes += shipment.logged_bytes();
                let changes = std::mem::take(&mut shipment.changes);
                stored.append(detacher.store(number, changes, Copies::GoAlong).await?);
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
        let join = |mut all: Fetched, Fetched { shipment, stored, bytes }| {
            all.stored.append(stored);
            Fetched { shipment, bytes: all.bytes + bytes, ..all }
        };
        Ok(slices.into_iter().reduce(join).expect("there are several"))
    }

    /// Once it is better to begin again from the newest window, this returns the number of our last.
    async fn keep_storing(
        &self,
        windows: &Windows,
        last: &Window,
        ours: &AtomicU64,
        mender: &Mender<'_>,
        mut fetched: mpsc::Receiver<Fetched>,
    ) -> Result<u64, PageError> {
        let (detacher, mut number, mut after) = (mender.detacher, last.number, last.through);
        loop {
            let Fetched { shipment: Shipment { changes, through, retention, .. }, mut stored, .. } =
                fetched.recv().await.expect("both ends are dropped together");
            number += 1;
            match detacher.store(number, changes, Copies::MayFollow).await {
                Ok(rest) => stored.append(rest),
                Err(error) => {
                    tracing::error!(%error, "a change cannot be read, so the standby is falling behind");
                    self.backup.host.sleep(RIVAL_PATIENCE).await;
                    return Ok(number - 1);
                }
            }
            let mended = mender.advance(number, after, &stored.changed).await;
            let runs = mended.into_iter().chain(stored.blobs).collect();
            ours.store(number, SeqCst);
            if windows.create(Window::new(number, through, retention, runs)).await?.is_some() {
                return Ok(number - 1);
            }
            // The follower notes these too, but the standby may have no nodes.
            mender.note(stored.gaps).await;
            after = through;
        }
    }
}
