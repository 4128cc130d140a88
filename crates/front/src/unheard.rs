//! The statements of an interactive transaction whose answers have not left for the client.
//!
//! A session and its transaction share this list. When the transaction runs such a statement again and gets another
//! answer, that is no conflict. It leaves the new answer here, and the session puts it in place of the old.

use std::{collections::BTreeMap, sync::Arc};

use host::Set;
use parking_lot::Mutex;
use sql::{Answer, CurrentValues};

/// A statement is known by its seed. Clones are the same list only once something has been added.
#[derive(Clone, Default)]
pub struct Unheard(Option<Arc<Mutex<List>>>);

#[derive(Default)]
struct List {
    queries: Set<u64>,
    revised: BTreeMap<u64, Answer>,
    /// What revised answers had drawn, and what they have instead.
    draws: Vec<(CurrentValues, CurrentValues)>,
}

impl Unheard {
    /// A session's own statements have no seed, and are left out.
    pub fn add(&mut self, query: u64) {
        self.0.get_or_insert_default().lock().queries.extend((query != 0).then_some(query));
    }

    pub fn has(&self, query: u64) -> bool {
        self.0.as_ref().is_some_and(|list| list.lock().queries.contains(&query))
    }

    pub fn revise(&self, query: u64, answer: Answer) {
        self.0.as_ref().expect("only a listed answer is revised").lock().revised.insert(query, answer);
    }

    pub fn revise_draws(&self, old: CurrentValues, new: CurrentValues) {
        self.0.as_ref().expect("only a listed answer is revised").lock().draws.push((old, new));
    }

    /// Brings what a session has learnt from the first answers up to date.
    pub(crate) fn correct(&self, drew: &mut CurrentValues) {
        let draws = self.0.as_ref().map(|list| std::mem::take(&mut list.lock().draws));
        draws.iter().flatten().for_each(|(old, new)| drew.replace(old, new));
    }

    /// From now on its answer must stand. Returns any revision that has not been taken.
    pub fn remove(&self, query: u64) -> Option<Answer> {
        let mut list = self.0.as_ref()?.lock();
        list.queries.remove(&query);
        list.revised.remove(&query)
    }

    pub(crate) fn take_revised(&self) -> BTreeMap<u64, Answer> {
        self.0.as_ref().map(|list| std::mem::take(&mut list.lock().revised)).unwrap_or_default()
    }

    pub(crate) fn clear(&mut self) {
        self.0.take().inspect(|list| list.lock().queries.clear());
    }
}
