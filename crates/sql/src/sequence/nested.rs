//! Counters under stored code, where one statement may draw, define, undo that, and draw again.

use catalog::Catalog;
use values::Result;

use super::Counters;
use crate::sqlite::Connection;

impl Counters {
    /// A definition may store or discard the counters at hand, and may change what an id means.
    pub fn note_definition(&mut self) {
        self.moved.extend(self.loaded.iter().filter(|(counter, stored)| counter != stored).map(|it| it.0));
        self.drew.get_or_insert_default().forget();
    }

    pub fn forget_dropped(&mut self, catalog: &Catalog) {
        self.loaded.retain(|(counter, _)| catalog.sequence(counter.sequence).is_ok());
    }

    /// After definitions have been undone, takes each counter that is left as far as it had got in its present life.
    pub fn survive_rollback(connection: &Connection) -> Result<()> {
        connection.context().counters.note_definition();
        connection.context().counters.loaded.clear();
        Self::load(connection, None)?;
        let Self { loaded, moved, .. } = &mut connection.context().counters;
        for (counter, _) in loaded {
            account::spend(moved.len())?;
            *counter = moved.iter().rfind(|latest| latest.life == counter.life).copied().unwrap_or(*counter);
        }
        Ok(())
    }
}
