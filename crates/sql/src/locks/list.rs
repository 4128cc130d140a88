//! A list of locks that is cheap to copy, since each step of an open transaction keeps its own.

use std::{mem, sync::Arc};

use super::Wanted;

/// Each copy takes so many at most. Earlier ones are shared.
const MOST_RECENT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct List {
    /// Each is larger than the next.
    earlier: Vec<Arc<[Wanted]>>,
    recent: Vec<Wanted>,
    count: usize,
}

impl List {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = Wanted> {
        self.earlier.iter().flat_map(|some| some.iter()).chain(&self.recent).copied()
    }

    /// Unless it is among the last few.
    pub fn add(&mut self, wanted: Wanted) {
        if !self.recent.iter().rev().take(8).any(|recent| *recent == wanted) {
            self.recent.push(wanted);
            self.count += 1;
        }
    }

    /// Keeps the first so many, and returns the rest.
    pub fn split_off(&mut self, count: usize) -> Self {
        let mut first = Vec::from_iter(self.iter());
        let of = |recent: Vec<Wanted>| Self { earlier: Vec::new(), count: recent.len(), recent };
        let rest = of(first.split_off(count));
        *self = of(first);
        rest
    }

    /// Before it is copied.
    pub fn share(&mut self) {
        if self.recent.len() > MOST_RECENT {
            let mut newest = mem::take(&mut self.recent);
            while let Some(before) = self.earlier.pop_if(|before| before.len() <= 2 * newest.len()) {
                newest.splice(..0, before.iter().copied());
            }
            self.earlier.push(newest.into());
        }
    }
}
