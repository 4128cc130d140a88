//! The promises hold in every story, every deliberate mistake is caught, and a seed replays exactly.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{ControlFlow, Range},
};

use mistakes::Patched;
use sim::{Census, Executor, STORIES, Setup, Story, Verb};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn storm() -> Story {
    Story::named("storm").unwrap()
}

/// Returns what the runs asked of the bucket, and how many of them went astray.
fn holds(story: Story, seeds: Range<u64>) -> (Census, u64) {
    let (mut census, mut astray, mut failures) = (Census::new(), 0, Vec::new());
    story.sweep(seeds, cores(), |report| {
        census.extend(report.census);
        astray += u64::from(report.went_astray);
        let Err(failure) = report.result else { return ControlFlow::Continue(()) };
        failures
            .push(format!("cargo run -p sim -- --story {} --seed {}\n{failure}", story.name, report.seed));
        if failures.len() < 10 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    (census, astray)
}

/// A run that goes astray has not tested what its story is about, so another seed takes its place.
fn holds_at_its_race(story: Story, runs: u64) {
    const MOST_SEEDS_PER_RUN: u64 = 10;
    let mut seeds = 0..runs;
    while !seeds.is_empty() {
        assert!(seeds.end <= MOST_SEEDS_PER_RUN * runs, "{} nearly always goes astray", story.name);
        seeds = seeds.end..seeds.end + holds(story, seeds).1;
    }
}

#[test]
fn the_promises_hold_in_a_storm() {
    let (census, _) = holds(storm(), 0..1000);
    // Or the rules for deleting would not have been tested.
    for kind in ["/log/", "/truncation/", "/segment/", "/decision/", "/image/", "/db/", "nodes/"] {
        assert!(census.contains_key(&(Verb::Delete, kind)), "nothing under {kind} was ever deleted");
    }
    assert!(census.contains_key(&(Verb::Get, "/decision/")), "no sealed term was ever read");
    assert!(census.contains_key(&(Verb::Get, "/fence/")), "no read was ever confirmed by GET");
    assert!(!census.contains_key(&(Verb::Delete, "/fence/")), "a fence was deleted");
}

#[test]
fn pages_are_deleted_in_a_storm_at_the_usual_pace() {
    let (census, _) = holds(Story::named("storm_at_the_usual_pace").unwrap(), 0..150);
    for kind in ["/image/", "/db/"] {
        assert!(census.contains_key(&(Verb::Delete, kind)), "nothing under {kind} was ever deleted");
    }
}

/// Refusing every moment would keep the promises too.
#[test]
fn storms_read_the_past_while_it_is_being_deleted() {
    let (mut answered, mut copies, mut refused, mut census) = (0, 0, 0, Census::new());
    Story::named("storm_of_copies").unwrap().sweep(0..40, cores(), |report| {
        let findings = report.result.unwrap_or_else(|failure| panic!("seed {}: {failure}", report.seed));
        answered += findings.past_reads;
        copies += findings.copies;
        refused += findings.out_of_range;
        census.extend(report.census);
        ControlFlow::Continue(())
    });
    assert!(
        answered > 400 && copies > 40 && refused > 0,
        "{answered} reads, {copies} copies, {refused} refused"
    );
    assert!(census.contains_key(&(Verb::Delete, "/image/")), "no history was ever deleted");
}

/// The promises hold on many more seeds. All of these take about a quarter of an hour on 32 cores.
mod long_storm {
    use std::ops::Range;

    /// `./test seeds` moves every range, to try seeds that CI does not.
    fn moved(seeds: Range<u64>) -> Range<u64> {
        let by: u64 = std::env::var("SEEDS_MOVED_BY").map_or(0, |by| by.parse().expect("it is a number"));
        seeds.start + by..seeds.end + by
    }

    macro_rules! sweeps {
        ($($story:ident: $seeds:expr,)*) => {$(
            #[test]
            #[ignore = "takes every core; ./test runs it"]
            fn $story() {
                super::holds(sim::Story::named(stringify!($story)).unwrap(), moved($seeds));
            }
        )*};
    }

    sweeps! {
        storm: 1_000..45_800,
        storm_of_lasting_faults: 1_000..2_920,
        storm_of_sick_nodes: 1_000..1_320,
        storm_with_chores: 1_000..13_800,
        storm_of_delays: 1_000..20_200,
        storm_of_aborts: 1_000..4_200,
        storm_of_audits: 1_000..4_200,
        storm_with_quick_gets: 1_000..3_400,
        a_storm_is_fed: 1_000..2_600,
        a_storm_is_shipped: 1_000..1_640,
        storm_of_the_past: 1_000..5_800,
        storm_of_past_databases: 1_000..2_600,
        storm_of_copies: 1_000..4_200,
        storm_of_copies_and_large_transactions: 1_000..2_600,
        storm_of_joins: 1_000..2_600,
        storm_of_sums: 1_000..2_600,
        storm_of_references: 1_000..1_400,
        storm_of_shared_reads: 1_000..2_600,
        storm_of_rates: 1_000..1_800,
        storm_of_maps: 1_000..2_600,
        ids_follow_balances_in_a_storm: 1_000..1_800,
        storm_of_lives: 1_000..1_640,
        storm_of_short_terms: 1_000..7_400,
        storm_without_shortcuts: 1_000..2_600,
        storm_at_the_usual_pace: 1_000..7_400,
        storm_of_errands: 1_000..7_400,
        storm_of_large_transactions: 1_000..7_400,
        storm_on_a_finite_bucket: 1_000..1_480,
        aborts_across_terms: 1_000..1_800,
        delays_across_terms: 1_000..4_200,
        successors_share_a_weak_bucket: 16..60,
    }
}

#[test]
fn the_promises_hold_in_every_story() {
    let sweep = |&story: &Story| {
        let mut setup = Setup::draw(&Executor::new(0).dice);
        (story.prepare)(&mut setup);
        // A crowd on twenty nodes takes twenty seconds, and one with its bystanders timed takes five.
        let times_bystanders = ["the_sequencer_", "the_busiest_"].iter().any(|it| story.name.starts_with(it));
        let moves_megabytes = setup.memory_bytes >= 1 << 30;
        holds_at_its_race(
            story,
            if setup.running < 20 && !times_bystanders && !moves_megabytes { 60 } else { 16 },
        );
    };
    // One story has too few seeds to keep every core busy until its slowest has ended.
    const AT_ONCE: usize = 4;
    // A story that fails must not hide those after it.
    let fails = |story: &&Story| std::panic::catch_unwind(|| sweep(story)).is_err();
    std::thread::scope(|scope| {
        for first in 0..AT_ONCE {
            scope.spawn(move || {
                assert_eq!(STORIES.iter().skip(first).step_by(AT_ONCE).filter(fails).count(), 0)
            });
        }
    });
}

#[test]
#[ignore = "a part of the test above, which ./test merge runs in its place"]
fn the_first_seed_of_each_story_holds() {
    let untried = parking_lot::Mutex::new(STORIES.iter());
    let next = || untried.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..cores() {
            scope.spawn(|| std::iter::from_fn(next).for_each(|&story| drop(holds(story, 0..1))));
        }
    });
}

/// Builds the simulator a second time, with the mistakes patched in.
#[test]
fn every_deliberate_mistake_is_caught() {
    let all = mistakes::all().unwrap();
    let programs = Patched::write(&all).unwrap().build().unwrap();
    let is_caught = |mistake: &mistakes::Mistake| {
        if let Some(seed) = programs.catch(mistake)? {
            // It must be the mistake that fails the run.
            holds(Story::named(mistake.catcher()).unwrap(), seed..seed + 1);
        }
        Ok(())
    };
    mistakes::for_each(&all, is_caught).unwrap();
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let traces = |threads| {
        let mut traces = BTreeMap::new();
        storm().sweep(0..60, threads, |report| {
            traces.insert(report.seed, report.trace);
            ControlFlow::Continue(())
        });
        traces
    };
    let alone = traces(1);
    assert_eq!(alone, traces(5));
    assert_eq!(alone.values().collect::<BTreeSet<_>>().len(), alone.len(), "two seeds ran alike");
}

/// Whatever a process makes only once is made in the first pass.
#[test]
fn every_story_replays_exactly_in_a_process_that_has_run_it() {
    let traces = || {
        std::thread::scope(|scope| {
            let share = |first| {
                let stories = STORIES.iter().skip(first).step_by(cores());
                scope.spawn(|| Vec::from_iter(stories.map(|story| (story.name, story.run(0).trace))))
            };
            let shares: Vec<_> = (0..cores()).map(share).collect();
            BTreeSet::from_iter(shares.into_iter().flat_map(|share| share.join().unwrap()))
        })
    };
    let (first, second) = (traces(), traces());
    assert_eq!(Vec::from_iter(first.difference(&second).map(|(name, _)| *name)), [""; 0]);
}

/// Seeds that failed once. Any change to a node changes what a seed does, so each has a story too.
mod once_failed {
    macro_rules! seeds {
        ($($name:ident: $seed:literal,)*) => {$(
            #[test]
            fn $name() {
                super::holds(super::storm(), $seed..$seed + 1);
            }
        )*};
    }

    seeds! {
        a_handover_lost_commits: 127,
        a_node_given_up_by_one_peer_kept_its_shards: 1588,
        a_count_before_a_savepoint_was_not_true: 6122,
    }
}
