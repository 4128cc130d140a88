//! Generated statements that are made to take too long, too much memory or too much stack. Whatever a
//! statement is, an inline run must soon give up, a long run must stop when told, both must stay near
//! their memory, and the engine must be none the worse.
//!
//! By default the values have 1 MiB, and the bounds on time are loose enough for any busy machine. To see
//! the slowest cases at full size, with a hundred times as many of them:
//!
//!     HOSTILE_MIB=60 HOSTILE_ROUNDS=100 cargo test -p sql --test hostile -- --nocapture

mod calls;
mod extremes;
mod grammar;
mod limits;
mod shapes;
mod stopping;
#[allow(dead_code, reason = "it is shared with other tests")]
#[path = "../support/mod.rs"]
mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use pages::Image;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use sql::{Engine, Limits, Run, RunOptions, Statement, Stop};
use support::{Database, attempt, options, show, statements};

/// As a node's owner has it: about 2 ms.
const INLINE_STEPS: u64 = 100_000;
const MOST_INLINE: Duration = Duration::from_millis(300);
const MOST_TO_STOP: Duration = Duration::from_secs(5);
/// Half of what a thread has by default, to leave room for its callers.
const STACK_BYTES: usize = 1 << 20;

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

fn value_bytes() -> usize {
    setting("HOSTILE_MIB", 1) << 20
}

fn on_a_small_stack(test: impl FnOnce(&mut Trial) + Send + 'static) {
    let test = || {
        let mut trial = Trial::new();
        test(&mut trial);
        trial.report();
    };
    thread::Builder::new().stack_size(STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Runs hostile statements on one engine, and keeps the worst that they did.
struct Trial {
    database: Database,
    random: StdRng,
    inline_times: Vec<(Duration, String)>,
    stopping_times: Vec<(Duration, String)>,
    /// As percentages of the limit.
    peaks: Vec<(usize, String)>,
    /// Statements that met an internal error.
    bugs: Vec<String>,
}

impl Trial {
    fn new() -> Self {
        let random = StdRng::seed_from_u64(setting("HOSTILE_SEED", 1) as u64);
        let database = Database::new();
        Self {
            database,
            random,
            inline_times: Vec::new(),
            stopping_times: Vec::new(),
            peaks: Vec::new(),
            bugs: Vec::new(),
        }
    }

    /// Gives `text` the budget of an inline run, and then one that runs out somewhere else.
    fn inline(&mut self, text: &str) {
        let Ok(all) = statements(text, 0) else { return };
        for budget in [INLINE_STEPS, self.random.random_range(0..INLINE_STEPS)] {
            let started = processor_time();
            let run = self.attempt(&all, &RunOptions { budget: Some(budget), ..options(true) });
            self.inline_times.push((processor_time() - started, abridged(text)));
            assert!(matches!(run, Ok(_) | Err(Stop::OverBudget)), "{}", abridged(text));
            self.note_peak(account::FREE_BYTES, text);
        }
    }

    /// Runs `text` with no budget, and stops it at some moment up to `within`.
    fn at_length(&mut self, text: &str, within: Duration) {
        let Ok(all) = statements(text, 0) else { return };
        let (stop, (ended, end)) = (Arc::new(AtomicBool::new(false)), mpsc::channel::<()>());
        let limit = (value_bytes() * 8).max(16 << 20);
        let limits =
            Limits { statement_memory: Some(limit as u64), temp_file_limit: Some(0), max_size: None };
        let options = RunOptions { cancel: Some(stop.clone()), limits, ..options(true) };
        let delay = within.mul_f64(self.random.random());
        let stopper = thread::spawn(move || {
            let _ = end.recv_timeout(delay);
            stop.store(true, Ordering::Relaxed);
            Instant::now()
        });
        drop(self.attempt(&all, &options));
        let ended_at = Instant::now();
        drop(ended);
        self.stopping_times.push((ended_at - stopper.join().unwrap(), abridged(text)));
        self.note_peak(limit, text);
    }

    fn attempt(&self, all: &[Statement], options: &RunOptions) -> Result<Run, Stop> {
        let run = attempt(&self.database.engine, &self.database.image, all, options);
        if let Ok(Run { result: Err(error), .. }) = &run {
            assert!(!error.state.as_str().starts_with("XX"), "{error}: {:.300}", all[0].template);
        }
        assert_eq!(self.database.engine.pool().bytes_held(), 0);
        run
    }

    #[cfg_attr(not(debug_assertions), expect(unused_variables))]
    fn note_peak(&mut self, limit: usize, text: &str) {
        #[cfg(debug_assertions)]
        self.peaks.push((account::peak_bytes() * 100 / limit, abridged(text)));
    }

    fn report(mut self) {
        fn worst<T: Ord + Copy + std::fmt::Debug>(what: &str, found: &mut [(T, String)], most: T) -> bool {
            found.sort_by(|left, right| right.cmp(left));
            println!("The worst of {} {what}:", found.len());
            found
                .iter()
                .take(setting("HOSTILE_SHOWN", 10))
                .for_each(|(by, text)| println!("  {by:.0?}  {text}"));
            found.first().is_none_or(|(by, _)| *by <= most)
        }
        let kept = [
            worst("inline runs", &mut self.inline_times, MOST_INLINE),
            worst("times to stop", &mut self.stopping_times, MOST_TO_STOP),
            // A vector that doubles may pass the limit before anyone looks, and so may SQLite's caches.
            worst("peaks, in percent of the limit", &mut self.peaks, 300),
        ];
        assert_eq!(kept, [true; 3]);
        assert!(self.bugs.is_empty(), "these met a bug:\n{}", self.bugs.join("\n"));
    }
}

fn abridged(text: &str) -> String {
    match text.len() {
        ..300 => text.into(),
        bytes => format!("{text:.200}... ({bytes} bytes)"),
    }
}

/// What a transaction gives on an engine that nothing has ever stopped.
fn on_a_new_engine(image: &Image, all: &[Statement]) -> String {
    show(&attempt(&Engine::default(), image, all, &options(true)).unwrap())
}
