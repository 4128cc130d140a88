//! The private images of an interactive transaction on one pinned version: the latest, and one for each savepoint.
//!
//! Those of savepoints only save time. If there is no room for one, its steps are run again when it is needed.

use std::sync::Arc;

use pages::Image;
use sql::{Drawn, Pool};

use super::written::Written;
use crate::rpc::{plan::Part, refusal::Refusal};

#[derive(Clone)]
struct Saved {
    steps: usize,
    image: Image,
    /// At most so many of its bytes are the transaction's own.
    own_bytes: usize,
    /// At most so many have been written between it and the next.
    replaced_bytes: usize,
}

#[derive(Clone)]
pub struct Overlay {
    pub latest: Image,
    steps: usize,
    saved: Vec<Saved>,
    /// Where the transaction has left the sequences that it made itself. No rollback takes them back.
    pub drawn: Vec<Drawn>,
    pub written: Written,
}

impl Overlay {
    pub fn new(base: &Image) -> Self {
        Self {
            latest: base.clone(),
            steps: 0,
            saved: Vec::new(),
            drawn: Vec::new(),
            written: Written::default(),
        }
    }

    /// As it would be after so many steps that only read.
    pub fn after_reads(base: &Image, steps: usize) -> Self {
        Self { steps, ..Self::new(base) }
    }

    /// What so many steps made of `base`.
    pub fn after<'a>(&'a self, steps: usize, base: &'a Image) -> Option<&'a Image> {
        let saved = self.saved.iter().map(|saved| (saved.steps, &saved.image));
        [(self.steps, &self.latest), (0, base)]
            .into_iter()
            .chain(saved)
            .find(|it| it.0 == steps)
            .map(|it| it.1)
    }

    /// Notes that the part has turned `before` into `after`.
    pub fn advance(
        &mut self,
        part: &Part,
        [base, before, after]: [&Image; 3],
        pool: &Arc<Pool>,
    ) -> Result<(), Refusal> {
        let (mut saved, course) = (Vec::<Saved>::new(), &part.course);
        let (steps, image) = (self.steps, self.latest.clone());
        let latest = Saved { steps, image, own_bytes: self.written.most_bytes(), replaced_bytes: 0 };
        for earlier in self.saved.drain(..).chain([latest]).filter(|it| it.steps <= course.from) {
            match saved.last_mut() {
                Some(last) if last.steps == earlier.steps => {}
                _ if course.savepoints.binary_search(&earlier.steps).is_ok() => saved.push(earlier),
                Some(last) => last.replaced_bytes += earlier.replaced_bytes,
                None => {}
            }
        }
        let bytes = self.written.add([base, before, after], pool, part.tenant())?;
        if let Some(last) = saved.last_mut() {
            last.replaced_bytes = bytes + if last.steps == course.from { 0 } else { last.replaced_bytes };
        }
        if !self.written.save(
            saved.iter().map(|it| it.own_bytes.min(it.replaced_bytes)).sum(),
            pool,
            part.tenant(),
        ) {
            saved.clear();
        }
        (self.latest, self.steps, self.saved) =
            (after.clone(), course.steps.saturating_add(part.statements.len()), saved);
        Ok(())
    }
}
