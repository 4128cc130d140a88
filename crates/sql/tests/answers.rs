//! Transcripts of PostgreSQL 15, which the engine must repeat.
//!
//! In `answers/*.txt`, a line that starts with `> ` is a transaction, and the lines after it are what
//! PostgreSQL answered. One that starts with `! ` is one that we refuse, with 0A000. To add a case,
//! write its first line and have `answers/record.py` ask a real PostgreSQL for the rest.

mod support;

use std::{
    io::Write,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::mpsc::{self, RecvTimeoutError, Sender},
    time::Duration,
};

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sql::RunOptions;
use support::{Database, attempt};

/// For each transaction of a transcript, with each seed.
const MUTANTS: usize = 100;
/// Far above what a mutant's budget of steps allows.
const HUNG_AFTER: Duration = Duration::from_secs(60);
/// Far above the engine's limits on one transaction.
const MOST_MEMORY: u64 = 2 << 30;

fn check(transcript: &str) {
    let mut database = Database::new();
    let mut lines = transcript.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).peekable();
    let mut differences = String::new();
    while let Some(line) = lines.next() {
        let answer =
            std::iter::from_fn(|| lines.next_if(|next| !next.starts_with("> ") && !next.starts_with("! ")));
        let (expected, text) = match line.split_at(2) {
            ("! ", text) => ("ERROR 0A000".into(), text),
            (_, text) => (answer.collect::<Vec<_>>().join("\n"), text),
        };
        let found = database.run(text);
        if found != expected {
            differences += &format!("\n{line}\n-- expected\n{expected}\n-- found\n{found}\n");
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

/// A statement's words, with each bracket and comma as one.
fn words(text: &str) -> Vec<String> {
    let spaced = text.replace('(', " ( ").replace(')', " ) ").replace(',', " , ");
    spaced.split_whitespace().map(String::from).collect()
}

/// Runs `work`, and ends the process if that takes so long that it must be hung.
fn watched<T>(text: &str, watchdog: &Sender<Option<String>>, work: impl FnOnce() -> T) -> T {
    watchdog.send(Some(text.into())).unwrap();
    let done = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| panic!("{text}"));
    watchdog.send(None).unwrap();
    done
}

fn watchdog() -> Sender<Option<String>> {
    let (sender, news) = mpsc::channel::<Option<String>>();
    std::thread::spawn(move || {
        while let Ok(Some(text)) = news.recv() {
            if news.recv_timeout(HUNG_AFTER) == Err(RecvTimeoutError::Timeout) {
                // The test's captured output would be lost.
                std::io::stderr().write_all(format!("hung on {text}\n").as_bytes()).unwrap();
                std::process::abort();
            }
        }
    });
    sender
}

/// The most that this process has ever held, where the system says.
fn peak_memory() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

/// Beside each transaction, runs damaged copies of it, and says how many. Whatever they answer, none
/// may panic, hang or meet an internal error.
fn mutate(transcript: &str, seed: u64) -> usize {
    let texts: Vec<_> =
        transcript.lines().filter_map(|line| line.strip_prefix("> ").or(line.strip_prefix("! "))).collect();
    let donors: Vec<_> = texts.iter().map(|text| words(text)).collect();
    let (mut database, mut random) = (Database::new(), StdRng::seed_from_u64(seed));
    let watchdog = watchdog();
    let options = RunOptions { budget: Some(200_000), ..support::options(true) };
    for (text, original) in texts.iter().zip(&donors) {
        for _ in 0..MUTANTS {
            let mut mutant = original.clone();
            for _ in 0..random.random_range(1..=2) {
                let donor = donors.choose(&mut random).expect("a transcript has statements");
                let [(at, cut), (from, taken)] = [&mutant, donor].map(|words| {
                    let start = random.random_range(0..=words.len());
                    let count = *[0, 1, 1, 1, 1, 2, 3, 5].choose(&mut random).unwrap();
                    (start, (words.len() - start).min(count))
                });
                mutant.splice(at..at + cut, donor[from..from + taken].iter().cloned());
            }
            let mutant = mutant.join(" ");
            let run = watched(&mutant, &watchdog, || {
                let statements = support::statements(&mutant, 0).ok()?;
                attempt(&database.engine, &database.image, &statements, &options).ok()
            });
            // SQLite turns a panic inside a callback into an error.
            let internal = |error: &values::SqlError| {
                error.state.0.starts_with(b"XX") || format!("{error:?}").contains("panic")
            };
            let error = run.and_then(|run| run.result.err()).filter(internal);
            assert!(error.is_none(), "{mutant}: {error:?}");
        }
        database.run(text);
    }
    texts.len() * MUTANTS
}

macro_rules! transcripts {
    ($($name:ident),+) => {
        const TRANSCRIPTS: &[&str] = &[$(include_str!(concat!("answers/", stringify!($name), ".txt"))),+];
        $(
            #[test]
            fn $name() {
                check(include_str!(concat!("answers/", stringify!($name), ".txt")));
            }
        )+
    };
}

transcripts!(writes, constraints, queries, expressions, definitions, catalogs);

#[test]
fn mutated_statements_are_answered_or_refused() {
    let mut mutants = 0;
    for seed in fuzz::rounds(1).map(|round| fuzz::seed(100) + round) {
        mutants += TRANSCRIPTS.iter().map(|transcript| mutate(transcript, seed)).sum::<usize>();
        let peak = peak_memory().unwrap_or(0);
        println!("after seed {seed}: {mutants} mutants, at most {} MiB", peak >> 20);
        assert!(peak < MOST_MEMORY);
    }
}
