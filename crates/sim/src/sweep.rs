//! Many seeds, on several threads.

use std::{
    ops::{ControlFlow, Range},
    panic::resume_unwind,
    thread,
};

use host::STACK_BYTES;
use pages::heap::{self, Keep};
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
                let report = self.run_on_a_new_thread(seed);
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

    /// Work is counted on the simulated clock, and a thread's caches save some. So no seed may find another's.
    fn run_on_a_new_thread(self, seed: u64) -> Report {
        let run = move || {
            heap::start_keeping_blocks(Keep::Much);
            let report = self.run(seed);
            heap::stop_keeping_blocks();
            report
        };
        let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(run).expect("threads start");
        thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }
}
