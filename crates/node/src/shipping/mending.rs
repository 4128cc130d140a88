//! Sending a database again whole, since the standby [lacks](protocol::lacks) some of its changes.
//!
//! Its image as of the start of one window goes in pieces, a few with each window, so that the other databases do not wait. The
//! standby refuses to read it until the last has come. That must be before its next change, so the window that has one takes all
//! that is left. A shipper that takes over begins again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use host::Instant;
use pages::Pieces;
use parking_lot::Mutex;
use protocol::{
    ShardId, Timestamp,
    lacks::{Kind, Lack},
};
use sql::DatabaseId;

use super::{
    detaching::{Detacher, Transfer},
    windows::Runs,
};
use crate::{
    admin::backup::BackupError,
    rpc::shipping::{Blob, Follows, Shipped, has_format_15},
};

/// What each window may take longer.
const TURN: Duration = Duration::from_millis(500);
/// Of those that have not changed, and of all.
const IDLE_AT_ONCE: usize = 2;
const AT_ONCE: usize = 16;
/// For the primary to say what a database held.
const SOURCE_PATIENCE: Duration = Duration::from_secs(5);
/// Between tries at one. It doubles.
const RESTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

#[derive(Default)]
struct Case {
    /// An image of this moment or a later one would answer every note that we have seen.
    noted: Timestamp,
    /// Whether one has said that the standby's copy only seems whole.
    is_unsound: bool,
    /// The moment of the last image that we have sent whole, and the start of the window that has its last piece.
    sent: Timestamp,
    sent_after: Timestamp,
    under_way: Option<(Timestamp, Transfer)>,
    rest: Duration,
    rests_until: Instant,
}

impl Case {
    fn rest(&mut self, now: Instant) {
        self.rest = (2 * self.rest).clamp(RESTS[0], RESTS[1]);
        self.rests_until = now + self.rest;
    }
}

pub struct Mender<'s> {
    pub(super) detacher: &'s Detacher<'s>,
    cases: Mutex<BTreeMap<ShardId, Case>>,
}

impl<'s> Mender<'s> {
    pub(super) fn new(detacher: &'s Detacher<'s>, lacks: Vec<Lack>) -> Self {
        let mender = Self { detacher, cases: Mutex::default() };
        mender.hear_of(lacks);
        mender
    }

    fn hear_of(&self, lacks: Vec<Lack>) {
        let mut cases = self.cases.lock();
        for Lack { shard, through, kind } in lacks.into_iter().filter(|_| has_format_15()) {
            let case = cases.entry(shard).or_default();
            case.noted = case.noted.max(through);
            case.is_unsound |= kind == Kind::Unsound;
        }
    }

    /// For all the notes that were there once the standby had `applied` this moment. One that outlasts our image calls for another.
    pub(super) fn review(&self, lacks: Vec<Lack>, applied: Timestamp) {
        let (noted, now) =
            (BTreeSet::from_iter(lacks.iter().map(|it| &it.shard)), self.detacher.blobs.host.now());
        self.cases.lock().retain(|shard, case| {
            let is_answered = case.sent >= case.noted && case.under_way.is_none();
            if is_answered && noted.contains(shard) && case.sent_after < applied {
                case.sent = Timestamp::default();
                case.rest(now);
            }
            !is_answered || noted.contains(shard)
        });
        self.hear_of(lacks);
    }

    /// For the gaps of a window that has been created.
    pub(super) async fn note(&self, gaps: BTreeMap<ShardId, Timestamp>) {
        let lacks = Vec::from_iter(gaps.into_iter().map(|(shard, through)| Lack {
            shard,
            through,
            kind: Kind::LeftOut,
        }));
        let bucket = &self.detacher.blobs.bucket;
        let store = |lack: Lack| async move {
            if lack.store(bucket).await {
                tracing::warn!(shard = %lack.shard, "the standby goes on without a database, until it can be sent again");
            }
        };
        stream::iter(lacks.clone()).for_each_concurrent(AT_ONCE, store).await;
        self.hear_of(lacks);
    }

    /// Stores the pieces that go first in this window, which begins at `after` and has changes to these databases.
    pub(super) async fn advance(
        &self,
        window: u64,
        after: Timestamp,
        changed: &BTreeSet<ShardId>,
    ) -> Option<Blob> {
        let now = self.detacher.blobs.host.now();
        let due = {
            let cases = self.cases.lock();
            let is_due = |it: &Case| it.sent < it.noted && it.noted <= after && it.rests_until <= now;
            let mut due = Vec::from_iter(cases.iter().filter(|(_, it)| it.under_way.is_some() || is_due(it)));
            due.sort_by_key(|(_, it)| (it.under_way.is_none(), it.rests_until));
            let (urgent, idle): (Vec<_>, Vec<_>) =
                due.into_iter().map(|it| it.0.clone()).partition(|it| changed.contains(it));
            let idle = idle.into_iter().take(IDLE_AT_ONCE).map(|shard| (shard, Some(now + TURN)));
            Vec::from_iter(urgent.into_iter().map(|shard| (shard, None)).chain(idle))
        };
        let mend = |(shard, until): (ShardId, _)| async move {
            let sent = self.send_some(window, after, &shard, until).await;
            sent.inspect_err(|error| self.rest(&shard, error)).ok().map(|run| (shard, run))
        };
        let runs: Runs = stream::iter(due)
            .map(mend)
            .buffer_unordered(AT_ONCE)
            .filter_map(std::future::ready)
            .collect()
            .await;
        self.detacher.store_runs(window, runs).await
    }

    fn rest(&self, shard: &ShardId, error: &BackupError) {
        tracing::error!(%shard, %error, "a database cannot be sent again yet, so the standby lacks it");
        self.cases.lock().entry(shard.clone()).or_default().rest(self.detacher.blobs.host.now());
    }

    async fn send_some(
        &self,
        window: u64,
        after: Timestamp,
        shard: &ShardId,
        until: Option<Instant>,
    ) -> Result<Vec<Shipped>, BackupError> {
        let under_way = self.cases.lock().get_mut(shard).and_then(|case| case.under_way.take());
        let (stamp, mut transfer) = match under_way {
            Some(under_way) => under_way,
            None => {
                let image = self.detacher.source.image(shard, after, Timestamp::default());
                let found = self.detacher.blobs.host.timeout(SOURCE_PATIENCE, image).await;
                let (changed_at, image) = found
                    .ok_or(BackupError::NoNodes)??
                    .unwrap_or_else(|| (Timestamp::default(), pages::Image::empty()));
                if changed_at == after && self.cases.lock().get(shard).is_some_and(|case| case.is_unsound) {
                    // The standby would take a gap of that stamp for the change that it has.
                    return Ok(Vec::new());
                }
                (after, self.detacher.begin(Pieces::of(image, DatabaseId::ARRIVING.0)))
            }
        };
        let piece = |pages_before, is_last, delta| Shipped {
            follows: Follows::Mending { pages_before, is_last },
            stamp,
            delta,
        };
        let run = self.detacher.send(window, &mut transfer, until, piece).await?;
        let mut cases = self.cases.lock();
        let case = cases.entry(shard.clone()).or_default();
        if transfer.is_over() {
            (case.sent, case.sent_after) = (stamp, after);
        } else {
            case.under_way = Some((stamp, transfer));
        }
        Ok(run)
    }
}
