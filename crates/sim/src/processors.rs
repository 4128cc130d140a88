//! What transactions cost the owners of their merchants, in a [forecast](crate::forecast) whose work is not free.
//!
//! Each node has one processor. A transaction waits for it before it is sent, so a backlog follows its merchant to a new owner,
//! and the node's own tasks never wait. The node is told how busy it has been.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use host::Instant;

use crate::{Cluster, millis};

/// How far ahead a processor is booked, and how often owners are looked up. Others ask again within four times as long.
const HORIZON: Duration = millis(50);

pub struct Processors<'a> {
    cluster: &'a Cluster,
    work: Duration,
    busy_until: RefCell<Vec<Instant>>,
    /// By merchant, with when we last looked.
    owners: RefCell<(BTreeMap<usize, usize>, Instant)>,
}

impl<'a> Processors<'a> {
    pub fn new(cluster: &'a Cluster, work: Duration) -> Self {
        let busy_until = RefCell::new(vec![Instant::default(); cluster.machines().len()]);
        Self { cluster, work, busy_until, owners: RefCell::default() }
    }

    pub async fn work_for(&self, merchant: usize) {
        while !self.work.is_zero()
            && let Some(node) = self.owner(merchant)
        {
            let now = self.cluster.world.now();
            let begins = self.busy_until.borrow()[node].max(now);
            if begins - now < HORIZON {
                self.busy_until.borrow_mut()[node] = begins + self.work;
                self.cluster.process(node, |process| process.charge(self.work));
                return self.cluster.world.sleep_until(begins + self.work).await;
            }
            self.cluster.sleep(self.cluster.dice.up_to(4 * HORIZON)).await;
        }
    }

    fn owner(&self, merchant: usize) -> Option<usize> {
        let ((owners, looked_at), now) = (&mut *self.owners.borrow_mut(), self.cluster.world.now());
        if now - *looked_at > HORIZON {
            *looked_at = now;
            for node in self.cluster.machines() {
                let shards = self.cluster.status(node).into_iter().flat_map(|it| it.busiest);
                owners.extend(shards.filter_map(|it| Some((it.database[1..].parse::<usize>().ok()?, node))));
            }
        }
        owners.get(&merchant).copied()
    }
}
