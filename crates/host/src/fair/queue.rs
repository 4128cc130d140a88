//! A queue in which tenants take turns, however much work each has waiting.
//!
//! This is fair queueing. Work is ranked by its virtual finish time: when it would end if every waiting tenant were
//! served at the same rate. So a tenant's backlog delays only its own work.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Instant, Map};

/// The virtual finish time, with the order of arrival to break ties.
type Rank = (usize, u64);

/// Those who are let in receive a `T`.
pub struct FairQueue<T> {
    waiters: BTreeMap<Rank, Waiter<T>>,
    /// The finish time of each tenant's last waiter, and of the last that was let in.
    ends: Map<Arc<str>, usize>,
    served: usize,
    arrivals: u64,
}

/// Dropping it refuses the work.
pub struct Waiter<T> {
    pub cost: usize,
    pub since: Instant,
    pub admit: oneshot::Sender<T>,
    tenant: Option<Arc<str>>,
}

/// A place in a queue. Work that leaves it unserved, whether it was refused or canceled, costs its tenant nothing.
pub struct Place<'a, T> {
    queue: &'a Mutex<FairQueue<T>>,
    rank: Rank,
    pub admitted: oneshot::Receiver<T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { waiters: BTreeMap::new(), ends: Map::default(), served: 0, arrivals: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Work without a tenant is ranked as if it were a newcomer's.
    pub fn join<'a>(
        queue: &'a Mutex<Self>,
        tenant: Option<&Arc<str>>,
        cost: usize,
        since: Instant,
    ) -> Place<'a, T> {
        let Self { waiters, ends, served, arrivals } = &mut *queue.lock();
        if waiters.is_empty() {
            ends.clear();
        }
        let (mut fresh, (admit, admitted)) = (0, oneshot::channel());
        let end = tenant.map_or(&mut fresh, |tenant| ends.entry(tenant.clone()).or_default());
        (*end, *arrivals) = ((*served).max(*end) + cost, *arrivals + 1);
        waiters.insert((*end, *arrivals), Waiter { cost, since, admit, tenant: tenant.cloned() });
        Place { queue, rank: (*end, *arrivals), admitted }
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Takes out, in turn, the waiters that `fit`. The caller lets them in.
    pub fn serve(&mut self, mut fit: impl FnMut(&Waiter<T>) -> bool) -> impl Iterator<Item = Waiter<T>> {
        let served = &mut self.served;
        self.waiters.extract_if(.., move |_, waiter| fit(waiter)).map(|((end, _), waiter)| {
            *served = end.max(*served);
            waiter
        })
    }

    /// Refuses the newest work of the tenant that has most waiting, and returns its cost.
    pub fn refuse_last(&mut self) -> Option<usize> {
        let (_, waiter) = self.waiters.pop_last()?;
        waiter.refund(&mut self.ends);
        Some(waiter.cost)
    }

    pub fn refuse_all(&mut self, is_refused: impl Fn(&Waiter<T>) -> bool) {
        let refused = self.waiters.extract_if(.., |_, waiter| is_refused(waiter));
        refused.for_each(|(_, waiter)| waiter.refund(&mut self.ends));
    }
}

impl<T> Waiter<T> {
    fn refund(&self, ends: &mut Map<Arc<str>, usize>) {
        if let Some(end) = self.tenant.as_ref().and_then(|tenant| ends.get_mut(tenant)) {
            *end = end.saturating_sub(self.cost);
        }
    }
}

impl<T> Drop for Place<'_, T> {
    fn drop(&mut self) {
        if !self.admitted.is_terminated() {
            let FairQueue { waiters, ends, .. } = &mut *self.queue.lock();
            waiters.remove(&self.rank).inspect(|waiter| waiter.refund(ends));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join<'a>(queue: &'a Mutex<FairQueue<()>>, tenant: &str, cost: usize) -> Place<'a, ()> {
        FairQueue::join(queue, Some(&tenant.into()), cost, Instant::default())
    }

    fn serve(queue: &Mutex<FairQueue<()>>, count: usize) {
        queue.lock().serve(|_| true).take(count).for_each(|waiter| _ = waiter.admit.send(()));
    }

    #[test]
    fn a_quiet_tenant_passes_a_busy_one_and_is_not_refused_for_it() {
        let queue = Mutex::default();
        let mut busy = Vec::from_iter((0..10).map(|_| join(&queue, "busy", 1000)));
        let mut quiet = join(&queue, "quiet", 1500);
        queue.lock().refuse_last();
        serve(&queue, 2);
        assert!(busy[0].admitted.try_recv().is_ok() && quiet.admitted.try_recv().is_ok());
        assert_eq!(busy[9].admitted.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    }

    #[test]
    fn a_tenant_is_charged_only_for_the_work_that_was_let_in() {
        for was_let_in in [false, true] {
            let queue = Mutex::default();
            let (earlier, mut theirs) = (join(&queue, "ours", 1000), join(&queue, "other", 1500));
            serve(&queue, was_let_in.into());
            drop(earlier);

            let mut later = join(&queue, "ours", 1000);
            serve(&queue, 1);
            let served = [&mut later, &mut theirs].map(|it| it.admitted.try_recv().is_ok());
            assert_eq!(served, [!was_let_in, was_let_in]);
        }
    }
}
