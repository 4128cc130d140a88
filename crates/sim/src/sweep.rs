//! Many seeds, on several threads.

use std::{
    ops::{ControlFlow, Range},
    thread,
};

use parking_lot::Mutex;

use crate::{Report, Story};

impl Story {
    /// Runs `seeds` in order, and shows each report to `judge` until it has seen enough.
    pub fn sweep(
        &self,
        seeds: Range<u64>,
        threads: usize,
        judge: impl FnMut(Report) -> ControlFlow<()> + Send,
    ) {
        let (seeds, judge) = (Mutex::new(seeds), Mutex::new(judge));
        let next = || seeds.lock().next();
        let work = || {
            while let Some(seed) = next() {
                let report = self.run(seed);
                if judge.lock()(report).is_break() {
                    *seeds.lock() = 0..0;
                }
            }
        };
        thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(work);
            }
        });
    }
}
