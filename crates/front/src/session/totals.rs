//! What a session adds to `pg_stat_database`, and its own queries of that.

use std::sync::Arc;

use sql::DatabaseTotals;

use super::Session;
use crate::{Backend, Inquiry, totals::ByDatabase};

#[derive(Default)]
pub struct Used {
    /// By the transaction that is under way.
    open: ByDatabase,
    /// The database of the last statement.
    pub last: Option<Arc<str>>,
    /// Their totals must not pass to the next databases of these names.
    pub dropped: Vec<String>,
}

impl Used {
    pub fn of(&mut self, database: &Arc<str>) -> &mut DatabaseTotals {
        if !self.last.as_ref().is_some_and(|last| Arc::ptr_eq(last, database)) {
            self.last = Some(database.clone());
        }
        self.open.entry(database.clone()).or_default()
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn count_transaction(&mut self, committed: bool) {
        for (database, used) in std::mem::take(&mut self.used.open) {
            let (commits, rollbacks) = (committed.into(), (!committed).into());
            self.front.totals().add(&database, &DatabaseTotals { commits, rollbacks, ..used });
        }
    }

    pub(super) async fn forget_dropped(&mut self) {
        if !self.used.dropped.is_empty() {
            let inquiry = Inquiry::Dropped(std::mem::take(&mut self.used.dropped));
            Box::pin(self.front.inquire(&mut self.backend, inquiry)).await;
        }
    }

    pub(super) async fn visible_totals(&mut self) -> ByDatabase {
        let sees_all = self.access.may_monitor();
        let (among, mut sums) = (self.access.only_databases().filter(|_| !sees_all), ByDatabase::new());
        for report in self.front.inquire(&mut self.backend, Inquiry::Totals { among }).await {
            match report {
                Some(report) => {
                    report.totals.into_iter().for_each(|(name, it)| sums.entry(name).or_default().add(&it))
                }
                None => self.warn_of_silence(),
            }
        }
        sums.retain(|name, _| {
            !name.starts_with("pg_") && (sees_all || self.access.check_reading(name).is_ok())
        });
        sums
    }
}
