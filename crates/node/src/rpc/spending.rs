//! What a part's time goes on at its owner, for `pg_stat_statements`. It costs one test unless its session counts its statements.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sql::{Answer, Spent};

/// A part's attempts share it. It is not sent with the part.
#[derive(Clone, Debug, Default)]
pub struct Spending(OnceLock<Arc<Mutex<Spent>>>);

impl Spending {
    pub fn change(&self, change: impl FnOnce(&mut Spent)) {
        change(&mut self.0.get_or_init(Arc::default).lock());
    }

    /// Puts the sums so far on the first of the part's answers, in place of any earlier ones.
    pub fn report(&self, answers: &mut [Answer]) {
        if let Some((sums, first)) = self.0.get().zip(answers.first_mut()) {
            let (sums, told) = (*sums.lock(), first.spent.get_or_insert_default());
            // An EXPLAIN has counted its own pages.
            **told = Spent { pages: told.pages, on_pages: told.on_pages.max(sums.on_pages), ..sums };
        }
    }
}
