//! What a standby's nodes do until it has been promoted. The first in line reads the windows, and hands each shard's changes to its
//! [owner](super::applier). Any number may do that at once, so it needs no election.

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use front::Cancel;
use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use host::{Host, TICK};
use parking_lot::Mutex;
use protocol::{
    IncarnationId, Members, ShardId, Timestamp,
    lacks::{Kind, Lack},
};

use super::{
    applied::Applied,
    windows::{Backlog, POLL_FOR_WINDOW, Runs, Window, Windows},
};
use crate::{
    admin::backup::{BackupError, Target},
    cluster::routes::Router,
    rpc::{
        message::{Reply, Task},
        refusal::{Cause, Refusal},
        shipping::{Follows, Shipped, has_format_15},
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
        let mut knows_retention = false;
        loop {
            while !self.is_first_in_line() {
                self.host.sleep(TICK).await;
                knows_retention = false;
            }
            if !std::mem::replace(&mut knows_retention, true) {
                self.shared.retention.newest().await?;
            }
            let backlog = windows.backlog().await;
            if backlog.is_err() {
                // The lag must show, though we may never have applied anything.
                *self.applied.lock() =
                    Some(windows.mark(None).await.map_or(windows.seeded_at(), |it| it.through));
            }
            let Backlog { applied, waiting } = backlog?;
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
            // A follower may have stored another, and died before it had marked that window.
            let kept = self.shared.retention.known().period;
            if [kept, applied.retention] != [last.retention; 2] {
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
            let (next, sent) = futures::join!(batch, self.send_all(windows, runs));
            runs = sent.and(Ok(next?))?;
        }
        self.send_all(windows, runs).await
    }

    async fn send_all(&self, windows: &Windows, runs: Runs) -> Result<(), BackupError> {
        let sends = stream::iter(runs).map(|(shard, run)| self.apply_run(windows, shard, run.into()));
        let sent = sends.buffer_unordered(SHARDS_AT_ONCE).try_collect().await;
        sent.map_err(|refusal| BackupError::Source(refusal.into_error().message))
    }

    /// A database that cannot take its changes is noted as lacking them, so that the others go on.
    async fn apply_run(&self, windows: &Windows, shard: ShardId, run: Arc<[Shipped]>) -> Result<(), Refusal> {
        let Some(through) = run.last().map(|it| it.stamp) else { return Ok(()) };
        let run = if run.iter().any(Shipped::begins_mending) {
            Box::pin(self.unseating(&shard, &run)).await
        } else {
            run
        };
        let (kind, why) = loop {
            match self.send(&shard, Task::Apply(run.clone())).await {
                Ok(Reply::LeftOut(why)) => break (Kind::LeftOut, why),
                Ok(_) => return self.end_mending(&shard, &run).await,
                Err(damage) if damage.is_damage() && has_format_15() => {
                    // What the standby has of it is given up only for another copy.
                    let first = run.iter().rfind(|it| it.begins_mending());
                    let give_up = first.map(|first| Box::pin(self.give_up(windows, &shard, first.stamp)));
                    if OptionFuture::from(give_up).await.transpose()? != Some(true) {
                        break (Kind::Closed, damage.into_error().message);
                    }
                }
                Err(refusal) => return Err(refusal),
            }
        };
        if Box::pin(Lack { shard: shard.clone(), through, kind }.store(&self.bucket)).await {
            tracing::error!(%shard, why, "the standby goes on without a database, until `ship` can send it again");
        }
        if kind == Kind::Closed {
            // An owner may have opened it just before the note. That one then appends the changes, or a stand-in.
            self.send(&shard, Task::Apply(run))
                .await
                .map(drop)
                .or_else(|it| it.is_damage().then_some(()).ok_or(it))?;
        }
        Ok(())
    }

    /// An owner keeps a database that seems whole. So while that is noted as unsound, a gap goes before its image.
    /// A shipper could not put that there, since a rival's image may have mended it by the time that its own comes.
    async fn unseating(&self, shard: &ShardId, run: &[Shipped]) -> Arc<[Shipped]> {
        let (notes, mut run) = (Lack::of(&self.bucket, shard).await, run.to_vec());
        let is_due = |it: &Shipped| {
            it.begins_mending()
                && notes.iter().any(|note| note.kind == Kind::Unsound && note.through <= it.stamp)
        };
        if let Some(first) = run.iter().position(is_due) {
            run.insert(first, Shipped::gap(run[first].stamp, "the standby's copy is damaged"));
        }
        run.into()
    }

    /// For an image of this moment. Returns false if a rival has applied later windows, or not even a stand-in can be opened.
    async fn give_up(&self, windows: &Windows, shard: &ShardId, moment: Timestamp) -> Result<bool, Refusal> {
        if !windows.mark(None).await.is_ok_and(|mark| mark.through <= moment) {
            return Ok(false);
        }
        match self.send(shard, Task::OpenToDrop).await {
            Err(damage) if damage.is_damage() => Ok(false),
            opened => opened.map(|_| true),
        }
    }

    /// Forgets that a database was lacking, if this run has made it whole.
    async fn end_mending(&self, shard: &ShardId, run: &[Shipped]) -> Result<(), Refusal> {
        let Some(last) = run.iter().rfind(|it| matches!(it.follows, Follows::Mending { is_last: true, .. }))
        else {
            return Ok(());
        };
        // Its next owner must need no object of the damaged one.
        match Box::pin(self.send(shard, Task::SecureDrop)).await {
            Err(damage) if damage.is_damage() => return Ok(()),
            secured => secured?,
        };
        Box::pin(Lack::forget(&self.bucket, shard, last.stamp)).await;
        Ok(())
    }

    /// An owner passes over what it has, so any try may be repeated.
    async fn send(&self, shard: &ShardId, task: Task) -> Result<Reply, Refusal> {
        let (began, cancel) = (self.host.now(), Cancel::default());
        loop {
            match self.router.ask_owner(shard, task.clone(), true, &cancel).await {
                Ok((_, reply)) => return Ok(reply),
                Err(refusal @ Refusal::Failed(_)) => return Err(refusal),
                Err(Refusal::Retry(Cause::Overloaded, _)) => {}
                Err(refusal) if self.host.now() - began > LONGEST_OUTAGE => return Err(refusal),
                Err(_) => {}
            }
            self.host.sleep(self.host.jitter(TICK)).await;
        }
    }
}
