//! The engine's processor time for each transaction in `workloads.sql`, with that of working out its log entry.
//!
//!     cargo run --release -p sql --example workloads -- [PART-OF-A-NAME [MILLISECONDS-FOR-EACH]]
//!
//! Databases are drawn evenly, so their pages are seldom in the processor's caches. The script `instructions`, beside
//! this file, counts instructions instead, which a busy machine does not change.

use std::{collections::BTreeSet, env, sync::Arc, time::Duration};

use pages::{Image, heap};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use sql::{
    Engine, RunOptions, Statement,
    scan::{Scanned, Scanner},
};

/// Transactions are scanned beforehand, and timed so many at once.
const BATCH: u32 = 16;
/// The first makes the plans.
const LEAST_BATCHES: usize = 2;

struct Bench {
    engine: Engine,
    scanner: Scanner,
    templates: BTreeSet<Arc<str>>,
    random: StdRng,
    count: u64,
}

impl Bench {
    fn scan(&mut self, text: &str) -> Vec<Statement> {
        self.count += 1;
        let text = text.replace(":new", &(1_000_000 + self.count).to_string());
        let text = text.replace(":any", &self.random.random_range(0..100).to_string());
        let mut scanned = Vec::new();
        self.scanner.scan(&text, 0, &mut scanned).unwrap();
        let statement = |scanned| {
            let Ok(Scanned::Query(query)) = scanned else { panic!("{scanned:?}") };
            self.templates.insert(query.template.clone());
            let template = self.templates.get(&query.template).unwrap().clone();
            let mut statement = Statement::new(template, query.literals, query.effect);
            statement.seed = self.random.random();
            if query.names.may_call_stored_code {
                statement.effect = sql::Effect::Write;
            }
            statement
        };
        scanned.into_iter().map(statement).collect()
    }

    fn commit(&self, image: &mut Image, statements: &[Statement]) {
        let run = self.engine.run(image, &Vec::from_iter(statements), &RunOptions::new("m"));
        let after = run.unwrap().result.unwrap();
        std::hint::black_box(after.delta_from(image));
        *image = after;
    }

    /// `instructions` looks for this name.
    #[inline(never)]
    fn commit_batch(&self, images: &mut [Image], batch: &[(usize, Vec<Statement>)]) {
        batch.iter().for_each(|(at, statements)| self.commit(&mut images[*at], statements));
    }

    /// Microseconds for each transaction of each batch, sorted.
    fn measure(&mut self, mut images: Vec<Image>, text: &str, patience: Duration) -> Vec<f64> {
        // Under Valgrind, rustix crashes as it looks for the clock.
        let now = || match patience {
            Duration::ZERO => patience,
            _ => Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap(),
        };
        let (mut spent, mut times) = (Duration::ZERO, Vec::new());
        while spent < patience || times.len() < LEAST_BATCHES {
            let draw = |_| (self.random.random_range(0..images.len()), self.scan(text));
            let (batch, start) = (Vec::from_iter((0..BATCH).map(draw)), now());
            self.commit_batch(&mut images, &batch);
            let took = now() - start;
            spent += took;
            times.push((took / BATCH).as_secs_f64() * 1e6);
        }
        times.sort_by(f64::total_cmp);
        times
    }
}

fn main() {
    heap::start_keeping_blocks(heap::Keep::Much);
    let wanted = env::args().nth(1).unwrap_or_default();
    let patience = Duration::from_millis(env::args().nth(2).map_or(300, |text| text.parse().unwrap()));
    let (engine, scanner, templates, count) = Default::default();
    let mut bench = Bench { engine, scanner, templates, count, random: StdRng::seed_from_u64(1) };
    println!("{:40}{:>10}{:>10}", "microseconds", "median", "tenth");
    for workload in include_str!("workloads.sql").split("\n-- databases: ").skip(1) {
        let mut parts = workload.split("\n-- ").map(|part| part.split_once('\n').unwrap());
        let (databases, setup) = parts.next().unwrap();
        let mut images = Vec::new();
        for (name, text) in parts.filter(|(name, _)| name.contains(&wanted)) {
            let most = if patience.is_zero() { BATCH as usize } else { usize::MAX };
            while images.len() < most.min(databases.parse().unwrap()) {
                let setup = bench.scan(&format!("CREATE DATABASE m; {setup}"));
                bench.commit(images.push_mut(Image::empty()), &setup);
            }
            let times = bench.measure(images.clone(), text, patience);
            println!("{name:40}{:10.1}{:10.1}", times[times.len() / 2], times[times.len() / 10]);
        }
    }
}
