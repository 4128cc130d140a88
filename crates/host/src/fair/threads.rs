//! A few threads for tenants' long work, shared out evenly.
//!
//! A free thread goes to the tenant that has the fewest, and among those to the one that has had the
//! least time. No tenant gets them all. But enough tenants with endless statements would, so a tenant
//! that has had far less time than another takes a thread away from it. The work that loses its thread
//! starts again later, which is safe because running a statement changes nothing. The older half of
//! the runs are never stopped, so that the longest honest statement still ends.
//!
//! In the queue, that time counts only until the others have had as much. A tenant that has been loading for a
//! minute would otherwise wait until every newcomer had loaded for a minute too.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Host, Instant, Machine, POLL_EVERY};

/// Most long work is over by then, and stopping it would waste more than waiting does. A tenant whose runs do
/// finish gets twice as long as they took, up to ten times this.
const SHORTEST_TURN: Duration = Duration::from_millis(100);
/// Work that has found no first thread for this long is refused. What has run once is worth finishing.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct TenantThreads {
    host: Host,
    threads: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those with work here. One that has none left is forgotten.
    tenants: BTreeMap<Arc<str>, Tenant>,
    /// Oldest first.
    runs: Vec<Run>,
    tickets: u64,
    looked_at: Instant,
}

#[derive(Default)]
struct Tenant {
    /// Its calls of [`TenantThreads::run`], and its runs, which can outlast them.
    presence: usize,
    /// By ticket.
    waiting: VecDeque<(u64, oneshot::Sender<()>, Arc<AtomicBool>)>,
    running: usize,
    /// The time that its runs have had, up to `State::looked_at`.
    used: Duration,
    /// The part of that by which it is ahead of the last tenant to get a thread.
    lead: Duration,
    /// The longest that one of its runs took to finish. Each that is stopped halves this.
    needs: Duration,
}

struct Run {
    ticket: u64,
    tenant: Arc<str>,
    since: Instant,
    stop: Arc<AtomicBool>,
}

impl TenantThreads {
    pub fn new(host: &Host, threads: usize) -> Arc<Self> {
        Arc::new(Self { host: host.clone(), threads, state: Mutex::default() })
    }

    pub fn count(&self) -> usize {
        self.threads
    }

    /// Whether a tenant has a thread, or is waiting for one.
    pub fn has_work_of(&self, tenant: &str) -> bool {
        self.state.lock().tenants.contains_key(tenant)
    }

    /// Runs `work` on one of the threads. It is given a flag, and should return `None` soon after that is
    /// set, in which case it is run again later. Dropping this future sets the flag too. The result is
    /// `None` if no thread was to be had.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        tenant: &Arc<str>,
        work: impl Fn(Arc<AtomicBool>) -> Option<T> + Send + Sync + 'static,
    ) -> Option<T> {
        // It keeps the tenant's time on record from one turn to the next.
        let _presence = self.claim(tenant, None, Arc::default());
        let work = Arc::new(work);
        let mut thread = self.host.timeout(PATIENCE, self.reserve(tenant)).await?;
        loop {
            let work = work.clone();
            if let Some(value) = thread.run(move |stop| work(stop)).await? {
                return Some(value);
            }
            thread = self.reserve(tenant).await;
        }
    }

    /// Waits for a thread for as long as it takes, for work that must not wait for one later.
    pub async fn reserve(self: &Arc<Self>, tenant: &Arc<str>) -> Thread {
        let (stop, (grant, mut granted)) = (StopOnDrop::default(), oneshot::channel());
        let claim = self.claim(tenant, Some(grant), stop.0.clone());
        while self.host.timeout(POLL_EVERY, &mut granted).await.is_none() {
            let state = &mut *self.state.lock();
            if self.host.now() - state.looked_at >= POLL_EVERY / 2 {
                self.share_out(state);
            }
        }
        Thread { claim, stop, is_urgent: false }
    }

    /// With a `grant`, it joins the queue for a thread.
    fn claim(
        self: &Arc<Self>,
        name: &Arc<str>,
        grant: Option<oneshot::Sender<()>>,
        stop: Arc<AtomicBool>,
    ) -> Claim {
        let state = &mut *self.state.lock();
        state.tickets += 1;
        let (ticket, tenant) = (state.tickets, state.tenants.entry(name.clone()).or_default());
        tenant.presence += 1;
        if let Some(grant) = grant {
            tenant.waiting.push_back((ticket, grant, stop));
            self.share_out(state);
        }
        Claim { threads: self.clone(), tenant: name.clone(), ticket }
    }

    fn share_out(&self, state: &mut State) {
        let now = self.host.now();
        state.keep_time(now);
        while let Some(name) = state.next_in_line((self.threads / 4).max(2)) {
            if state.runs.len() >= self.threads {
                let waiting = state.tenants.values().filter(|it| it.running == 0 && !it.waiting.is_empty());
                return state
                    .make_room(waiting.map(|it| it.used).fold(state.tenants[&name].used, Ord::min), now);
            }
            let lead = state.tenants[&name].lead;
            state.tenants.values_mut().for_each(|it| it.lead = it.lead.saturating_sub(lead));
            let tenant = state.tenants.get_mut(&name).expect("it is in line");
            let (ticket, grant, stop) = tenant.waiting.pop_front().expect("it is in line");
            tenant.running += 1;
            state.runs.push(Run { ticket, tenant: name, since: now, stop });
            let _ = grant.send(());
        }
    }
}

/// A thread that has been granted. Its time counts against its tenant whether or not it is used.
pub struct Thread {
    claim: Claim,
    stop: StopOnDrop,
    /// Its work is short and others wait for it, so it runs at their priority.
    pub is_urgent: bool,
}

impl Thread {
    /// Returns once another tenant is to have the thread. Its holder should then drop it.
    pub async fn taken_away(&self) {
        while !self.stop.0.load(Relaxed) {
            self.claim.threads.host.sleep(POLL_EVERY).await;
        }
    }

    /// Like [`TenantThreads::run`], but gives `Some(None)` if the thread is taken away, and `None` after a panic.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(Arc<AtomicBool>) -> Option<T> + Send + 'static,
    ) -> Option<Option<T>> {
        let Self { claim, stop, is_urgent } = self;
        let offload = if is_urgent { Machine::offload } else { Machine::offload_for_tenant };
        let (host, flag, (done, result)) = (claim.threads.host.clone(), stop.0.clone(), oneshot::channel());
        offload(
            &*host.machine,
            Box::new(move || {
                let outcome = if flag.load(Relaxed) { None } else { work(flag) };
                drop(claim);
                let _ = done.send(outcome);
            }),
        );
        result.await.ok()
    }
}

impl State {
    fn keep_time(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.looked_at, now);
        for run in &self.runs {
            let tenant = self.tenants.get_mut(&run.tenant).expect("a run is a presence");
            (tenant.used, tenant.lead) = (tenant.used + elapsed, tenant.lead + elapsed);
        }
    }

    fn next_in_line(&self, most_threads: usize) -> Option<Arc<str>> {
        let places = self.tenants.iter().filter(|(_, tenant)| tenant.running < most_threads);
        let places = places.filter_map(|(name, it)| Some((it.running, it.lead, it.waiting.front()?.0, name)));
        places.min().map(|(.., name)| name.clone())
    }

    /// Stops a run for the sake of a tenant that has `used` so much, unless one is stopping already. Its
    /// tenant must have had twice as much, so that equals do not take turns at wasting each other's work.
    fn make_room(&self, used: Duration, now: Instant) {
        let younger = &self.runs[self.runs.len() / 2..];
        if younger.iter().any(|run| run.stop.load(Relaxed)) {
            return;
        }
        let victim = younger
            .iter()
            .filter(|run| now - run.since >= SHORTEST_TURN.max(2 * self.tenants[&run.tenant].needs))
            .max_by_key(|run| self.tenants[&run.tenant].used)
            .filter(|run| self.tenants[&run.tenant].used > used * 2);
        victim.inspect(|run| run.stop.store(true, Relaxed));
    }
}

/// A tenant's presence and, if it has one, its place in the queue or its thread.
struct Claim {
    threads: Arc<TenantThreads>,
    tenant: Arc<str>,
    ticket: u64,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let state = &mut *self.threads.state.lock();
        state.keep_time(self.threads.host.now());
        let run = state.runs.extract_if(.., |run| run.ticket == self.ticket).next();
        let had_thread = usize::from(run.is_some());
        let tenant = state.tenants.get_mut(&self.tenant).expect("a claim is a presence");
        if let Some(Run { since, stop, .. }) = run {
            let took = (state.looked_at - since).min(5 * SHORTEST_TURN);
            tenant.needs = if stop.load(Relaxed) { tenant.needs / 2 } else { tenant.needs.max(took) };
        }
        if let Ok(place) = tenant.waiting.binary_search_by_key(&self.ticket, |waiter| waiter.0) {
            tenant.waiting.remove(place);
        }
        (tenant.presence, tenant.running) = (tenant.presence - 1, tenant.running - had_thread);
        if tenant.presence == 0 {
            state.tenants.remove(&self.tenant);
        }
        if had_thread > 0 {
            self.threads.share_out(state);
        }
    }
}

#[derive(Default)]
struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use futures::future::join_all;

    use super::*;

    /// How many threads endless work has, and the most that it has had.
    #[derive(Default)]
    struct Busy(AtomicUsize, AtomicUsize);

    async fn endless(threads: &Arc<TenantThreads>, tenant: String, busy: &Arc<Busy>) {
        let busy = busy.clone();
        let work = move |stop: Arc<AtomicBool>| {
            busy.1.fetch_max(busy.0.fetch_add(1, Relaxed) + 1, Relaxed);
            while !stop.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
            busy.0.fetch_sub(1, Relaxed);
            None::<()>
        };
        threads.run(&tenant.into(), work).await;
    }

    /// Brief work gets through a crowd of endless statements. Returns the most threads that those had.
    async fn get_past(tenants: usize, expected: usize) -> usize {
        let (threads, busy) = (TenantThreads::new(&Host::real(), 4), Arc::<Busy>::default());
        let crowd = join_all((0..70).map(|it| endless(&threads, format!("greedy{}", it % tenants), &busy)));
        let modest = async {
            while busy.1.load(Relaxed) < expected {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            for _ in 0..3 {
                assert_eq!(threads.run(&"modest".into(), |_| Some(7)).await, Some(7));
            }
        };
        tokio::select! {
            _ = crowd => panic!("endless work ended"),
            () = modest => {}
        }
        while !threads.state.lock().tenants.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        busy.1.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_load_does_not_wait_for_newcomers_to_catch_up() {
        let (host, batch) = (&Host::paused(|| 0), Duration::from_millis(50));
        let threads = &TenantThreads::new(host, 2);
        let load = async |number: u32| {
            host.sleep(batch * 150 * number.min(1)).await;
            let (tenant, mut longest_wait) = (number.to_string().into(), Duration::ZERO);
            let _presence = threads.claim(&tenant, None, Arc::default());
            for _ in 0..200 {
                let began = host.now();
                let _thread = threads.reserve(&tenant).await;
                longest_wait = longest_wait.max(host.now() - began);
                host.sleep(batch).await;
            }
            longest_wait
        };
        let waits = join_all((0..9).map(load)).await;
        assert!(waits.iter().all(|&wait| wait < 10 * batch), "{waits:?}");
    }

    #[tokio::test]
    async fn one_tenant_leaves_threads_for_others() {
        assert_eq!(get_past(1, 2).await, 2);
    }

    #[tokio::test]
    async fn many_tenants_that_fill_every_thread_give_one_up() {
        assert_eq!(get_past(35, 4).await, 4);
    }
}
