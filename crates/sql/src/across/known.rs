//! The parts that earlier statements were split into. Finding them takes a parser, and ten times as long as running them on a copy.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use values::Result;

use super::{
    part::{Draft, Part},
    tables::Places,
};

/// Of their text. Their trees take about a hundred times as much. Beyond this all are forgotten.
const MOST_BYTES: usize = 128 << 10;
/// The same for the places of tables, with four more for each text.
const MOST_PLACES: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Parts {
    pub drafts: Vec<Draft>,
    pub parts: Vec<Part>,
    /// False if it is certain that none can be [reduced](super::reduce).
    pub may_reduce: bool,
    pub groups_fleet: bool,
}

/// A key has all that its parts depend on. That leaves out the home's name, so merchants with the same tables share an entry.
#[derive(Default)]
pub struct KnownParts(Mutex<Known>);

#[derive(Default)]
struct Known {
    by_key: BTreeMap<Vec<u8>, Arc<Parts>>,
    bytes: usize,
    /// By the hash of a text.
    places: BTreeMap<[u8; 32], Places>,
    count_of_places: usize,
}

impl KnownParts {
    pub(super) fn places_or(&self, text: &str, find: impl FnOnce() -> Result<Places>) -> Result<Places> {
        let key = *blake3::hash(text.as_bytes()).as_bytes();
        if let Some(known) = self.0.lock().places.get(&key) {
            return Ok(known.clone());
        }
        let (found, mut known) = (find()?, self.0.lock());
        if known.count_of_places > MOST_PLACES {
            (known.places, known.count_of_places) = Default::default();
        }
        known.count_of_places += 4 + found.len();
        known.places.insert(key, found.clone());
        Ok(found)
    }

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
                (known.by_key, known.bytes) = Default::default();
            }
            known.by_key.insert(key, found.clone());
            known.bytes += bytes;
        }
        Ok(found)
    }
}
