//! This node's part of `pg_stat_database`. Sessions count transactions and rows, and owners time and size.

use std::{collections::BTreeMap, sync::Arc};

use host::Map;
use parking_lot::Mutex;
use sql::DatabaseTotals;

use crate::registry::node_hash;

/// So that threads seldom meet.
const STRIPES: usize = 64;
/// 65,536 databases in all, in some 12 MB.
const MOST_IN_A_STRIPE: usize = 1024;

pub type ByDatabase = BTreeMap<Arc<str>, DatabaseTotals>;

pub struct Totals([Mutex<Map<Arc<str>, DatabaseTotals>>; STRIPES]);

impl Default for Totals {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Totals {
    fn stripe(&self, database: &str) -> &Mutex<Map<Arc<str>, DatabaseTotals>> {
        &self.0[node_hash(database) as usize % STRIPES]
    }

    /// To make room, it forgets the databases that were used least.
    pub fn add(&self, database: &Arc<str>, more: &DatabaseTotals) {
        let mut stripe = self.stripe(database).lock();
        if let Some(totals) = stripe.get_mut(database) {
            return totals.add(more);
        } else if stripe.len() == MOST_IN_A_STRIPE {
            let mut all = Vec::from_iter(stripe.drain());
            all.sort_by_key(|(_, it)| u128::from(it.commits + it.rollbacks) + it.processor_time.as_micros());
            stripe.extend(all.drain(MOST_IN_A_STRIPE / 8..));
        }
        stripe.insert(database.clone(), *more);
    }

    /// `None` stands for all databases.
    pub fn list(&self, among: Option<&[String]>) -> ByDatabase {
        let one = |name: &String| Some((name.as_str().into(), *self.stripe(name).lock().get(name.as_str())?));
        match among {
            Some(names) => names.iter().filter_map(one).collect(),
            None => self.0.iter().flat_map(|stripe| stripe.lock().clone()).collect(),
        }
    }

    pub fn forget(&self, database: &str) {
        self.stripe(database).lock().remove(database);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_fits_and_beyond_it_the_least_used_are_forgotten() {
        let totals = Totals::default();
        let commit = |name: String, commits| {
            totals.add(&name.into(), &DatabaseTotals { commits, ..Default::default() })
        };
        (0..50_000).for_each(|number| commit(format!("m{number:05}"), 2));
        assert_eq!(totals.list(None).len(), 50_000);
        (0..200_000).for_each(|number| commit(format!("idle{number}"), 1));
        let all = totals.list(None);
        assert!(all.len() <= STRIPES * MOST_IN_A_STRIPE);
        assert_eq!(all.values().filter(|it| it.commits == 2).count(), 50_000);
    }
}
