//! What a standby's nodes do until it has been promoted. The first in line reads the windows, and hands each shard's changes to its
//! [owner](super::applier). Any number may do that at once, so it needs no election.

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use front::Cancel;
use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use host::{Host, TICK};
use parking_lot::Mutex;
use protocol::{IncarnationId, Members, ShardId, Timestamp};

use super::{
    applied::Applied,
    windows::{Backlog, POLL_FOR_WINDOW, Runs, Window, Windows},
};
use crate::{
    admin::backup::{BackupError, Target},
    cluster::routes::Router,
    rpc::{
        message::Task,
        refusal::{Cause, Refusal},
        shipping::Shipped,
    },
    shared::{Context, Shared},
    times::LONGEST_OUTAGE,
};

/// Month-end changes about 10,000 in a window, and each waits for a log write.
const SHARDS_AT_ONCE: usize = 4096;
/// How often the others look whether they are first in line, or have been promoted. That is one GET.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A rival may have applied and deleted the window that we are polling for.
const POLLS: usize = 10;
/// To delete takes four listings.
const TIDY_EVERY: u64 = 16;

pub struct Follower {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    router: Arc<Router>,
    /// The moment that every shard holds, while we are first in line.
    applied: Mutex<Option<Timestamp>>,
}

impl Follower {
    pub fn new(cx: &Context, router: &Arc<Router>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            members: cx.members.clone(),
            router: router.clone(),
            applied: Mutex::default(),
        })
    }

    /// Zero unless we are the one who applies.
    pub fn lag(&self) -> Duration {
        let applied = self.applied.lock().filter(|_| self.shared.is_standby() && self.is_first_in_line());
        applied.map_or(Duration::ZERO, |moment| Timestamp::from_micros(self.host.wall_micros()).since(moment))
    }

    fn is_first_in_line(&self) -> bool {
        self.members.roster().first_in_line(|_| true) == Some(self.me)
    }

    pub async fn follow_until_promoted(self: Arc<Self>) {
        let target = Target::new(&self.host, &self.bucket);
        loop {
            let ended = tokio::select! {
                biased;
                ended = target.until_promoted(LOOK_EVERY) => ended,
                ended = self.follow(&target) => ended,
                never = self.let_the_past_expire() => never,
            };
            // The retention record takes our clock past the promotion.
            let learn = async { Ok::<_, BackupError>((ended?, self.shared.retention.newest().await?)) };
            match learn.await {
                Ok(_) => break,
                Err(error) => tracing::error!(%error, "the standby cannot go on, and is falling behind"),
            }
            self.host.sleep(LOOK_EVERY).await;
        }
        tracing::info!("the standby has been promoted");
        OptionFuture::from(self.shared.applied.as_ref().map(Applied::end)).await;
        self.shared.front.end_standby();
        let _ = self.shared.is_primary.set(());
    }

    /// The retention counts back from the applied moment, which a node without clients would never look at.
    async fn let_the_past_expire<Never>(&self) -> Never {
        loop {
            OptionFuture::from(self.shared.applied.as_ref().map(Applied::newest)).await;
            self.host.sleep(LONGEST_OUTAGE).await;
        }
    }

    /// Returns once the final window has been applied, and the bucket says so.
    async fn follow(&self, target: &Target) -> Result<Timestamp, BackupError> {
        let Some(windows) = target.windows().await? else { return target.until_promoted(LOOK_EVERY).await };
        loop {
            while !self.is_first_in_line() {
                self.host.sleep(TICK).await;
            }
            let Backlog { applied, waiting } = windows.backlog().await?;
            *self.applied.lock() = Some(applied.through);
            if applied.is_final {
                futures::join!(
                    self.shared.retention.note_promotion(applied.through, applied.is_forced),
                    windows.tidy()
                )
                .0?;
                return target.end_standby(applied.through).await;
            }
            let Some(last) = waiting.last() else {
                self.await_window(&windows, applied.number).await;
                continue;
            };
            if last.retention != applied.retention {
                self.shared.retention.set_period(Some(last.retention)).await?;
            }
            if let Err(error) = self.apply(&windows, &waiting).await {
                // A rival has got further, and deleted what we were reading.
                if windows.backlog().await?.applied.number > applied.number {
                    continue;
                }
                return Err(error);
            }
            windows.mark_applied(last).await;
            *self.applied.lock() = Some(last.through);
            if last.number / TIDY_EVERY > applied.number / TIDY_EVERY {
                windows.tidy().await;
            }
            if !last.is_final {
                self.await_window(&windows, last.number).await;
            }
        }
    }

    async fn await_window(&self, windows: &Windows, after: u64) {
        for _ in 0..POLLS {
            if windows.has_one_after(after).await {
                break;
            }
            self.host.sleep(POLL_FOR_WINDOW).await;
        }
    }

    /// Each batch is read while the last is being applied.
    async fn apply(&self, windows: &Windows, waiting: &[Window]) -> Result<(), BackupError> {
        let mut runs = Runs::new();
        for batch in windows.batches(waiting) {
            let (next, sent) = futures::join!(batch, self.send_all(runs));
            runs = sent.and(Ok(next?))?;
        }
        self.send_all(runs).await
    }

    async fn send_all(&self, runs: Runs) -> Result<(), BackupError> {
        let sends = stream::iter(runs).map(|(shard, run)| self.send(shard, run.into()));
        let sent = sends.buffer_unordered(SHARDS_AT_ONCE).try_collect().await;
        sent.map_err(|refusal| BackupError::Source(refusal.into_error().message))
    }

    /// An owner passes over what it has, so any try may be repeated.
    async fn send(&self, shard: ShardId, run: Arc<[Shipped]>) -> Result<(), Refusal> {
        let (began, cancel) = (self.host.now(), Cancel::default());
        loop {
            match self.router.ask_owner(&shard, Task::Apply(run.clone()), true, &cancel).await {
                Ok(_) => return Ok(()),
                Err(refusal @ Refusal::Failed(_)) => return Err(refusal),
                Err(Refusal::Retry(Cause::Overloaded, _)) => {}
                Err(refusal) if self.host.now() - began > LONGEST_OUTAGE => return Err(refusal),
                Err(_) => {}
            }
            self.host.sleep(self.host.jitter(TICK)).await;
        }
    }
}
