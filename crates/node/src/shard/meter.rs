//! Measures a node's work and its lateness each second, for [the map](crate::cluster::planner).
//!
//! *Load* is the share of a node's capacity that work needs, so it compares slow machines with fast ones, and a few long
//! statements with thousands of short ones. It passes 100% when long statements queue for threads.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use host::{Host, Instant, TICK, TenantThreads};
use pages::PageStore;
use parking_lot::Mutex;
use protocol::{IncarnationId, Members};
use tokio::sync::Notify;

use super::{group::Group, open::Shards};
use crate::{
    rpc::workload::{GroupLoad, Workload},
    shared::Context,
    times::LATELY,
};

/// With fewer transactions a second, it is not they that keep the serving threads busy.
const LEAST_RATE: f32 = 200.0;

/// A group that is in use.
#[derive(Clone)]
pub struct Active {
    pub group: Arc<Group>,
    /// Transactions a second.
    pub rate: f32,
    pub lock_rate: f32,
    /// How many of its shards have a long statement, running or waiting.
    pub long: usize,
    /// How many of its shards are in use. A handover may need a snapshot of each.
    pub shards: usize,
}

impl Active {
    pub fn idle(group: Arc<Group>) -> Self {
        Self { group, rate: 0.0, lock_rate: 0.0, long: 0, shards: 0 }
    }
}

pub struct Meter {
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    pages: Arc<PageStore>,
    shards: Arc<Shards>,
    threads: Arc<TenantThreads>,
    last: Mutex<(Workload, Vec<Active>)>,
    measured: Notify,
}

impl Meter {
    pub fn new(cx: &Context, shards: &Arc<Shards>) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            members: cx.members.clone(),
            pages: cx.shared.pages.clone(),
            shards: shards.clone(),
            threads: cx.shared.front.threads.clone(),
            last: Mutex::default(),
            measured: Notify::new(),
        })
    }

    /// The transactions per second that our shards serve.
    pub fn rate(&self) -> u32 {
        self.last.lock().0.rate
    }

    /// How busy we are with anything, in percent.
    pub fn strain(&self) -> u16 {
        let (workload, _) = &*self.last.lock();
        workload.load.max(workload.busy)
    }

    /// Returns once there is a measurement that its one caller has not waited for yet.
    pub async fn measured(&self) {
        self.measured.notified().await;
    }

    pub fn last_active(&self) -> Vec<Active> {
        self.last.lock().1.clone()
    }

    /// Takes a second.
    pub async fn measure(&self) -> (Workload, Vec<GroupLoad>) {
        let (began, busy_before, stalled_before) =
            (self.host.now(), self.host.busy_time(), self.host.stalled_time());
        self.host.sleep(Duration::from_secs(1)).await;
        let (now, roster) = (self.host.now(), self.members.roster());
        let (elapsed, busy) = ((now - began).max(TICK), self.host.busy_time() - busy_before);
        let stalled = self.host.stalled_time();
        let Workload { mut lateness, mut stops, .. } = self.last.lock().0;
        lateness.note(stalled.threads - stalled_before.threads, busy * self.host.threads() as u32 + elapsed);
        stops.note(stalled.process - stalled_before.process, elapsed);
        let busy = 100.0 * busy.div_duration_f32(elapsed);
        let (active, open_pages) = self.active_groups(now);
        let rate: f32 = active.iter().map(|it| it.rate).sum();
        let [of_each, of_long] =
            [if rate < LEAST_RATE { 0.0 } else { busy / rate }, 50.0 / self.threads.count() as f32];
        let groups = Vec::from_iter(active.iter().map(|it| GroupLoad {
            id: it.group.id,
            load: it.rate * of_each + it.long as f32 * of_long,
            rate: it.rate,
            lock_rate: it.lock_rate,
        }));
        let is_leaving = |it: &&GroupLoad| roster.home_of(it.id, |_| true) != Some(self.me);
        let workload = Workload {
            load: groups.iter().map(|it| it.load).sum::<f32>() as u16,
            busy: busy as u16,
            fullness: (100.0 * open_pages as f32 / self.pages.cached_pages_at_most().max(1) as f32) as u16,
            rate: rate as u32,
            groups: self.shards.groups.held().len() as u16,
            leaving: groups.iter().filter(is_leaving).count() as u16,
            lateness,
            stops,
            outgrows_memory: open_pages > self.pages.pages_in_memory_at_most(),
        };
        *self.last.lock() = (workload, active);
        self.measured.notify_one();
        (workload, groups)
    }

    /// Also counts the pages of all open shards.
    pub fn active_groups(&self, now: Instant) -> (Vec<Active>, u64) {
        let (mut active, mut pages) = (BTreeMap::new(), 0);
        for shard in self.shards.all() {
            let has_locks = shard.row_locks.get().is_some_and(|locks| locks.has_others_than(None));
            let is_long = self.threads.has_work_of(&shard.id.0);
            let state = shard.state.lock();
            let traffic = &state.traffic;
            let image = state.history.tip_state();
            pages += u64::from(image.page_count().saturating_sub(image.spare_pages()));
            // An idle group is not worth a handover. Whoever next needs it claims it.
            if traffic.idle_for(now) < LATELY || has_locks {
                let active =
                    active.entry(shard.group.id).or_insert_with(|| Active::idle(shard.group.clone()));
                active.rate += traffic.rate(now);
                active.lock_rate = active.lock_rate.max(traffic.lock_rate(now));
                active.long += usize::from(is_long);
                active.shards += 1;
            }
        }
        (active.into_values().collect(), pages)
    }
}
