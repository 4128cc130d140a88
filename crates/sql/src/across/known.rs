//! The parts that earlier statements were split into. Finding them takes a parser, and ten times as long as running them on a copy.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use values::Result;

use super::part::{Draft, Part};

/// Of their text. Their trees take about a hundred times as much. Beyond this all are forgotten.
const MOST_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Parts {
    pub drafts: Vec<Draft>,
    pub parts: Vec<Part>,
    /// False if it is certain that none can be [reduced](super::reduce).
    pub may_reduce: bool,
}

/// A key has all that its parts depend on. That leaves out the home's name, so merchants with the same tables share an entry.
#[derive(Default)]
pub struct KnownParts(Mutex<Known>);

#[derive(Default)]
struct Known {
    by_key: BTreeMap<Vec<u8>, Arc<Parts>>,
    bytes: usize,
}

impl KnownParts {
    pub(super) fn get_or(&self, key: Vec<u8>, find: impl FnOnce() -> Result<Parts>) -> Result<Arc<Parts>> {
        if let Some(known) = self.0.lock().by_key.get(&key) {
            return Ok(known.clone());
        }
        let found = Arc::new(find()?);
        // Most of a key is headers, which take no more room than that.
        let bytes = key.len() / 16 + found.parts.iter().map(|it| it.rows.query.template.len()).sum::<usize>();
        if bytes <= MOST_BYTES / 16 {
            let mut known = self.0.lock();
            if known.bytes + bytes > MOST_BYTES {
                *known = Default::default();
            }
            known.by_key.insert(key, found.clone());
            known.bytes += bytes;
        }
        Ok(found)
    }
}
