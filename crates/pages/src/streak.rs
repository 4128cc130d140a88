//! Fetching the next pages of a long scan while it reads the last.
//!
//! A miss brings many pages, but the run stands still until they are there. So once a run that may wait is going through
//! the file in order, each next stretch is asked for as soon as it has read a fair part of the one before.

use std::{collections::VecDeque, ops::Range};

use host::Set;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Image, Miss,
    cache::Hold,
    fetch::{self, Fetch, Held},
    page::PageNumber,
    store::Urgency,
};

/// A run that reads less of a stretch than one page in so many has left it, or its table is thin there.
const SPARSEST: usize = 4;

pub struct Streak {
    /// The stretch that was asked for last, and those of its pages that have been read.
    last: Range<PageNumber>,
    read: Set<PageNumber>,
    /// Its pages, while they are on their way or until the run misses one.
    coming: Option<Fetch<Stretch>>,
    arrived: VecDeque<Stretch>,
}

type Stretch = Option<(Hold, OwnedSemaphorePermit)>;

impl Streak {
    /// Whether it is the miss of a long scan of neighbouring pages.
    pub fn may_begin(image: &Image, Miss { page, ahead, .. }: &Miss) -> bool {
        ahead.len() >= image.0.base().shelf.store.tuning.read_ahead_pages
            && ahead.is_sorted()
            && ahead.last().is_some_and(|last| (last.wrapping_sub(*page) as usize) < 2 * ahead.len())
    }

    pub fn after(last: Range<PageNumber>) -> Box<Self> {
        Box::new(Self { last, read: Set::default(), coming: None, arrived: VecDeque::new() })
    }

    /// Waits for the stretch that is on its way, if that has the page.
    pub fn await_page(&mut self, page: PageNumber) -> bool {
        let stretch =
            self.coming.take_if(|_| self.last.contains(&page)).and_then(|coming| fetch::wait_for(&coming));
        stretch.is_some_and(|stretch| self.arrived.push_back_mut(stretch).is_some())
    }

    fn go_on(&mut self, image: &Image) {
        self.await_page(self.last.start);
        self.arrived.drain(..self.arrived.len().saturating_sub(1));
        let store = &image.0.base().shelf.store;
        // Half, as for a miss.
        let length = image.longest_read_ahead().min(store.read_ahead.available_permits() / 2) as u32;
        self.read.clear();
        self.last = self.last.end..self.last.end.saturating_add(length);
        let numbers = Vec::from_iter(self.last.clone().filter(|&number| image.is_stored(number)));
        let permit = store.read_ahead.clone().try_acquire_many_owned(numbers.len() as u32);
        self.coming = permit.ok().filter(|_| !numbers.is_empty()).map(|permit| {
            let hold = image.hold(numbers, Urgency::Bulk);
            // A guess that fails is dropped.
            image.begin(self.last.start, async move { Some((hold.await.ok()?, permit)) })
        });
    }
}

impl Held {
    /// Notes that the run has read a page.
    #[inline]
    pub(crate) fn pass(&mut self, image: &Image, number: PageNumber) {
        let Some(streak) = self.streak.as_mut().filter(|it| it.last.contains(&number)) else {
            return;
        };
        streak.read.insert(number);
        if streak.read.len() * SPARSEST >= streak.last.len() && image.0.base.is_some() {
            if streak.coming.is_some() || !streak.arrived.is_empty() {
                self.holds.clear();
                self.pages = 0;
            }
            streak.go_on(image);
        }
    }
}
