//! What an owner still has of an interactive transaction's earlier steps, when a part brings them again.

use std::sync::Arc;

use pages::Image;
use sql::{Engine, RunOptions, Stop, locks::Findings};

use super::row_locks::Holder;

#[derive(Default)]
pub struct Earlier {
    /// What they made of the very image that the part is to run on.
    pub overlay: Option<Image>,
    /// If they have looked for free rows: the snapshot on which they last ran, and their locks.
    pub searched: Option<Box<(Image, Arc<Holder>)>>,
}

impl Earlier {
    /// Whether a replay on `image` had the right to pass over its [doubtful](Findings::doubtful) rows.
    pub fn excuses(
        &self,
        findings: &Findings,
        engine: &Engine,
        image: &Image,
        options: &RunOptions,
    ) -> Result<bool, Stop> {
        let Some((snapshot, holder)) = self.searched.as_deref() else {
            return Ok(findings.doubtful.is_empty());
        };
        let known = holder.written_by_others.lock().clone();
        let rows = Vec::from_iter(findings.doubtful.iter().filter(|it| !known.contains(it.0)).map(|it| it.1));
        let are_excused = rows.is_empty() || engine.have_all_changed(&rows, [snapshot, image], options)?;
        if are_excused && !options.last {
            holder.written_by_others.lock().extend(findings.doubtful.keys());
        }
        Ok(are_excused)
    }
}
