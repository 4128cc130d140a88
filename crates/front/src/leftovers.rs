//! Finding out which holds their sessions still want, and dropping the [`Leftovers`] that nobody does.

use std::{collections::BTreeMap, sync::Arc};

use sql::{
    Headway, Leftovers,
    advisory::{Change, Hold},
};
use values::Result;

use crate::{Backend, Cancel, Ending, Front, Inquiry, Routed, Terms, backend::run_it_again};

impl Front {
    /// Those that are held, each with the holds that its session waits for. `None` for one that a silent node may have.
    pub(crate) async fn still_held(
        &self,
        backend: &mut impl Backend,
        database: &str,
        holds: &[Hold],
    ) -> BTreeMap<Hold, Option<Vec<Hold>>> {
        let reports =
            self.inquire(backend, Inquiry::Locks { database: database.into(), holds: holds.into() }).await;
        let is_any_silent = reports.iter().any(Option::is_none);
        let told = Vec::from_iter(reports.into_iter().flatten().flat_map(|report| report.holds));
        let is_in_doubt = |hold: &&Hold| is_any_silent && !told.iter().any(|(own, _)| own == *hold);
        let mut held = BTreeMap::from_iter(holds.iter().filter(is_in_doubt).map(|&hold| (hold, None)));
        held.extend(told.into_iter().filter(|(_, waits_for)| waits_for.is_some()));
        held
    }

    /// After an error that [may pass](crate::may_pass), some that nobody wants may be left.
    pub async fn drop_leftovers(
        &self,
        mut backend: impl Backend,
        database: Arc<str>,
        found: Leftovers,
    ) -> Result<()> {
        let (Leftovers { holds, mut has_jobs }, cancel) = (found, Cancel::default());
        let alone =
            |statement| vec![Routed { database: database.clone(), statement, terms: Terms::default() }];
        while has_jobs {
            let now = backend.now().unwrap_or_else(|| self.host.wall_micros());
            let outcome =
                backend.whole(alone(Leftovers::clearing_of_jobs(now)), Ending::Commit, &cancel).await;
            outcome.error.map_or(Ok(()), Err)?;
            has_jobs = Headway::of(&outcome.answers[0]) == Headway::Unfinished;
        }
        let held = self.still_held(&mut backend, &database, &holds).await;
        for hold in holds {
            if !held.contains_key(&hold) {
                let removal = Change { remove: vec![hold], ..Change::default() }.statement();
                backend.whole(alone(removal), Ending::Commit, &cancel).await.error.map_or(Ok(()), Err)?;
            }
        }
        if held.values().any(Option::is_none) { Err(run_it_again("a node does not answer")) } else { Ok(()) }
    }
}
