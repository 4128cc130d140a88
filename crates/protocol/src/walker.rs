//! Forces verdicts: reads records, and creates any that is missing empty.
//!
//! The first write wins, so nobody waits out a dead coordinator's lease. Most walks end after a few
//! records. The long ones, after a stall or the death of many nodes, cover the same ground on every
//! node, and would keep the bucket too busy to answer any of them. So those are left to one teller.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, Class, envelope::Corrupt};
use futures::future::BoxFuture;
use host::{Host, Map, broken};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    Incarnation, RecordId, Tuning, TxnId, Verdict, Verdicts,
    record::{self, Ruling},
    walk::Walk,
};

const CHECK_EVERY: Duration = Duration::from_millis(50);
const RECORDS_AT_ONCE: usize = 256;

/// Asks the teller for the verdicts of some transactions. Gives none if we must find them ourselves.
pub type Refer = Box<dyn Fn(Vec<TxnId>) -> BoxFuture<'static, Map<TxnId, Verdict>> + Send + Sync>;

/// How many transactions we went to the bucket for, by cause and coordinator.
type Forced = BTreeMap<(&'static str, Incarnation), u64>;

struct State {
    walk: Walk,
    /// How many records it has wanted since it was last over.
    length: usize,
}

pub struct Walker {
    host: Host,
    bucket: Bucket,
    pub verdicts: Arc<Verdicts>,
    refer: Refer,
    short_walk: usize,
    state: Mutex<State>,
    turns: Semaphore,
    forced: Mutex<Forced>,
}

impl Walker {
    pub fn new(
        host: &Host,
        bucket: &Bucket,
        verdicts: &Arc<Verdicts>,
        tuning: &Tuning,
        refer: Refer,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Recovery),
            verdicts: verdicts.clone(),
            refer,
            short_walk: tuning.short_walk,
            state: Mutex::new(State { walk: Walk::new(verdicts.clone()), length: 0 }),
            turns: Semaphore::new(RECORDS_AT_ONCE),
            forced: Mutex::default(),
        })
    }

    /// Finds the verdicts of `txns`, whatever has become of their coordinators.
    pub async fn force(self: &Arc<Self>, txns: Vec<TxnId>) -> Result<Map<TxnId, Verdict>, Corrupt> {
        let findings: Vec<_> = self.step(|walk| txns.iter().map(|&txn| walk.seek(txn)).collect());
        let mut found = Map::default();
        for (txn, finding) in txns.into_iter().zip(findings) {
            found.insert(txn, finding.wait().await.clone()?);
        }
        Ok(found)
    }

    pub fn is_walking(&self) -> bool {
        !self.state.lock().walk.is_over()
    }

    /// Changes the walk, and sends for whatever it then needs.
    fn step<T>(self: &Arc<Self>, change: impl FnOnce(&mut Walk) -> T) -> T {
        let State { walk, length } = &mut *self.state.lock();
        let changed = change(walk);
        let stopped_at = walk.advance();
        let records: BTreeSet<_> = stopped_at.iter().map(|txn| txn.record).collect();
        *length = if walk.is_over() { 0 } else { *length + records.len() };
        if *length <= self.short_walk || broken("all-walk") {
            self.read_records(walk, stopped_at);
        } else if !stopped_at.is_empty() {
            self.host.duty(self.clone().ask_teller(stopped_at));
        }
        changed
    }

    async fn ask_teller(self: Arc<Self>, mut txns: Vec<TxnId>) {
        let told = (self.refer)(txns.clone()).await;
        txns.retain(|txn| !told.contains_key(txn));
        self.step(|walk| {
            told.into_iter().for_each(|(txn, verdict)| walk.end(txn, Ok(verdict)));
            self.read_records(walk, txns);
        });
    }

    fn read_records(self: &Arc<Self>, walk: &mut Walk, txns: Vec<TxnId>) {
        for TxnId { record: id, .. } in txns.into_iter().filter(|&txn| walk.await_record(txn)) {
            let walker = self.clone();
            self.host.duty(async move {
                let _turn = walker.turns.acquire().await;
                if !walker.step(|walk| walk.spare(id)) {
                    let read = walker.ruling(id).await;
                    walker.step(|walk| walk.take_record(id, read));
                }
            });
        }
    }

    /// Reads or forces a record, unless we have lately.
    pub(crate) async fn ruling(&self, id: RecordId) -> Result<Arc<Ruling>, Corrupt> {
        match self.verdicts.ruling(id) {
            Some(ruling) => Ok(ruling),
            None => Ok(self.verdicts.keep_ruling(id, record::force(&self.bucket, id).await?)),
        }
    }

    /// Forces what we have waited too long for. `is_gone` says which coordinators are not worth any wait.
    pub async fn force_overdue(self: Arc<Self>, is_gone: impl Fn(Incarnation) -> bool) {
        loop {
            self.verdicts.some_in_doubt().await;
            self.host.sleep(CHECK_EVERY).await;
            let overdue = self.verdicts.take_overdue(&is_gone);
            for &txn in &overdue {
                let gone = is_gone(txn.record.coordinator);
                self.note_forced(txn, if gone { "its coordinator is gone" } else { "its record is overdue" });
            }
            if !overdue.is_empty() {
                let walker = self.clone();
                self.host.duty(async move {
                    if let Err(error) = walker.force(overdue).await {
                        tracing::error!(%error, "transactions stay in doubt");
                    }
                });
            }
        }
    }

    /// What has been forced since the last call.
    pub fn take_forced(&self) -> Forced {
        mem::take(&mut self.forced.lock())
    }

    pub(crate) fn note_forced(&self, txn: TxnId, cause: &'static str) {
        *self.forced.lock().entry((cause, txn.record.coordinator)).or_default() += 1;
    }
}
