//! Appending a change to a shard, which makes it the tip and starts it on its way to the bucket.

use std::{sync::Arc, time::Duration};

use host::{Host, POLL_EVERY};
use pages::{Difference, Image, PAGE_FOOTPRINT, PAGE_SIZE};
use protocol::{Log, Outcome, Ticket, Timestamp, Tip};
use sql::{FREE_BYTES, NEGLIGIBLE_BYTES, Owed, Reservation};

use super::{
    notifier::Notifier,
    run::Change,
    snapshots::Snapshotter,
    state::{Shard, database_in},
    uploads::Uploads,
};
use crate::{
    rpc::{
        plan::Part,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// How long a write waits for a snapshot to make room in memory. That takes a few round trips.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3);

/// The only way for a change to enter a shard's history.
pub struct Writer {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    snapshotter: Arc<Snapshotter>,
    uploads: Arc<Uploads>,
    notifier: Arc<Notifier>,
}

impl Writer {
    pub fn new(
        cx: &Context,
        snapshotter: &Arc<Snapshotter>,
        uploads: &Arc<Uploads>,
        notifier: &Arc<Notifier>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            snapshotter: snapshotter.clone(),
            uploads: uploads.clone(),
            notifier: notifier.clone(),
        })
    }

    /// Makes a change's image the shard's tip. The caller holds its lock.
    pub fn append(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Part,
        base: &Tip<Image>,
        Change { image, mut delta, uploaded, round }: Change,
        prepare: Option<Outcome>,
        stamp: Option<Timestamp>,
    ) -> Result<Ticket, Refusal> {
        // Any entry on a stand-in gives up what it stands for. It depends on nothing, so a vote needs no empty prepare.
        if sql::is_condemned(&image) {
            return Ok(base.read(&self.log));
        }
        // Only the [`Locker`](super::locker::Locker) can recall copies. A purge and a standby have no statements, and need not.
        if shard.sharing.must_recall(&base.state) && !delta.is_empty() && part.may_write() {
            return Err(Cause::Rewound.into());
        }
        // Every part of such a commit hurries, since a database that it has only read waits for all their votes.
        if part.course.stops_writers || part.interactive.is_some() && prepare.is_some() {
            self.log.hurry();
        }
        // A prepare was checked when it took the lock. To refuse it now would abort what stands on its other parts.
        let leaves_out = sql::DatabaseId::of(&image) == sql::DatabaseId::LEFT_OUT;
        if prepare.is_none() && !leaves_out {
            shard.state.lock().check_damage(&image, &delta)?;
        }
        self.shared.expect_in_service()?;
        if stamp.is_none() {
            // The primary's next delta would not fit a page that we had changed ourselves.
            self.shared.expect_primary()?;
            super::capture::leave_positions_for_rows(&self.shared.clock, &image);
        }
        let notified = Owed::notified(&image);
        let image = if image.note().is_some() { image.with_note(None) } else { image };
        let kept = self.reserve_base(part, base, &image, &delta, prepare.is_some())?;
        let written = (delta.len() > FREE_BYTES).then(|| image.bytes_written_since(&base.state));
        part.terms.write_rate.inspect(|&rate| shard.debt.add(delta.len(), rate, self.host.now()));
        // An entry takes room in the log even if its delta is empty.
        let (logged_bytes, mut state) = (delta.len() + 32, shard.state.lock());
        if !round.is_none_or(|round| self.shared.engine.capture.accepts(round)) {
            return Err(Cause::Rewound.into());
        }
        let transaction = delta.set_transaction(|| prepare.as_ref().map_or(0, |it| it.txn().digest()));
        let changes_existence = image.is_empty() != base.state.is_empty();
        let drops = !base.state.is_empty() && database_in(&image) != database_in(&base.state);
        let image = state.published.take().map(|snapshot| snapshot.rebase(&image)).unwrap_or(image);
        let image = state.shrunk.take().map(|shrunk| shrunk.restate(&image)).unwrap_or(image);
        let is_large = self.shared.pages.should_stage(delta.len());
        // A large change that has not been uploaded yet gets a deferred entry, and is uploaded after the lock.
        let (logged, staged) = match &uploaded {
            Some((pointer, _)) => (Some(pages::in_transaction(pointer, transaction)), None),
            None if is_large => (None, Some((image.clone(), delta))),
            None => (Some(delta.into_delta()), None),
        };
        let own_outcome = notified.as_ref().and_then(|_| prepare.clone());
        let append = || {
            state.history.append(&self.log, base, image, logged, prepare, stamp).map_err(|_| Cause::Rewound)
        };
        let ticket = match notified {
            Some(notified) => self.notifier.append(shard, part, notified, own_outcome, append)?,
            None => append()?,
        };
        if changes_existence || leaves_out {
            state.damage = None;
        }
        if changes_existence {
            state.changes_of_existence += 1;
            shard.group.end_edition();
            state.existence_changed_at = state.history.tip().stamp;
        }
        if drops {
            state.dropped_by = Some(state.history.newest());
        }
        if is_large {
            state.staged = Some(state.history.newest());
        }
        if let Some((image, delta)) = staged {
            self.uploads.stage(shard, &mut state, image, delta, ticket.gate.clone());
        }
        self.snapshotter.note_change(shard, &mut state, logged_bytes);
        if let Some(bytes) = written {
            self.charge_overfill(part, bytes);
        }
        if let Some(kept) = kept {
            let (shard, ticket) = (shard.clone(), ticket.clone());
            self.host.duty(async move {
                ticket.wait().await;
                shard.advance();
                drop(kept);
            });
        }
        Ok(ticket)
    }

    /// One write may overfill the node's share for changes by any amount. So much of it stays charged to its tenant
    /// until snapshots have made room, or the next could be as large while this one is still in memory.
    fn charge_overfill(self: &Arc<Self>, part: &Part, written_bytes: usize) {
        let (this, mut reservation) = (self.clone(), self.shared.engine.pool().reservation(part.tenant()));
        let mut charge = move || {
            reservation.insist(written_bytes.min(this.overfill()) / PAGE_SIZE * PAGE_FOOTPRINT);
            reservation.bytes() > 0
        };
        if charge() {
            let host = self.host.clone();
            self.host.duty(async move {
                while charge() {
                    host.sleep(POLL_EVERY).await;
                }
            });
        }
    }

    fn overfill(&self) -> usize {
        self.snapshotter.backlog.dirty_bytes().saturating_sub(self.shared.budget.most_dirty)
    }

    /// Holds back the answer to a large write while that is still charged, or its client's next would be refused for it.
    pub async fn await_room(&self, delta_bytes: usize) {
        let began = self.host.now();
        while delta_bytes > FREE_BYTES && self.overfill() > 0 && self.host.now() - began < SNAPSHOT_PATIENCE {
            self.host.sleep(POLL_EVERY).await;
        }
    }

    /// A run that spills keeps the version that it began from, and pays for that version's changes as soon as a snapshot
    /// has them. One statement may hold half of the pool, and its tenant only a quarter more. So if they would take most of
    /// that quarter, they get their snapshot first. The caller holds the lock.
    pub async fn await_light_tip(&self, shard: &Arc<Shard>) {
        let (began, most_bytes) = (self.host.now(), self.shared.engine.pool().size_in_bytes() / 8);
        let is_heavy = || shard.state.lock().history.tip_state().memory_bytes() > most_bytes;
        while is_heavy() && self.host.now() - began < SNAPSHOT_PATIENCE {
            self.snapshotter.snapshot_soon(shard);
            self.host.sleep(POLL_EVERY).await;
        }
    }

    /// Until a change settles, the pages that it replaced stay in memory. That is usually a few of them for a moment,
    /// but a small delta can replace thousands, and behind an upload it waits for minutes.
    fn reserve_base(
        &self,
        part: &Part,
        base: &Tip<Image>,
        image: &Image,
        delta: &Difference,
        is_prepare: bool,
    ) -> Result<Option<Reservation>, Cause> {
        let bytes = base.state.bytes_kept_beside(image);
        if bytes <= NEGLIGIBLE_BYTES && base.deferred().is_none() {
            return Ok(None);
        }
        let mut reservation = self.shared.engine.pool().reservation(part.tenant());
        // To refuse a prepare would abort what has been built on its other parts.
        if !is_prepare && !reservation.is_within_share() {
            return Err(Cause::Overloaded);
        }
        // A large delta is counted as it is uploaded.
        reservation.insist(bytes + if self.shared.pages.should_stage(delta.len()) { 0 } else { delta.len() });
        Ok(Some(reservation))
    }
}
