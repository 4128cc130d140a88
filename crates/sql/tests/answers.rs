//! Transcripts of PostgreSQL 15, which the engine must repeat.
//!
//! In `answers/*.txt`, a line that starts with `> ` is a transaction, and the lines after it are what
//! PostgreSQL answered. One that starts with `! ` is one that we refuse, with 0A000. To add a case,
//! write its first line and have `answers/record.py` ask a real PostgreSQL for the rest.

mod support;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sql::RunOptions;
use support::Database;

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
    text.replace('(', " ( ")
        .replace(')', " ) ")
        .replace(',', " , ")
        .split_whitespace()
        .map(String::from)
        .collect()
}

/// Beside each transaction, runs damaged copies of it: `MUTANTS` of them, or 100. Whatever they
/// answer, none may panic or meet an internal error.
fn mutate(transcript: &str) {
    let mutants = std::env::var("MUTANTS").map_or(100, |count| count.parse().expect("a number"));
    let texts: Vec<_> =
        transcript.lines().filter_map(|line| line.strip_prefix("> ").or(line.strip_prefix("! "))).collect();
    let donors: Vec<_> = texts.iter().map(|text| words(text)).collect();
    let (mut database, mut random) = (Database::new(), StdRng::seed_from_u64(mutants));
    let options = RunOptions { budget: Some(200_000), ..support::options(true) };
    for (text, original) in texts.iter().zip(&donors) {
        for _ in 0..mutants {
            let mut mutant = original.clone();
            for _ in 0..random.random_range(1..=2) {
                let donor = donors.choose(&mut random).expect("a transcript has statements");
                let [(at, cut), (from, taken)] = [&mutant, donor].map(|words| {
                    let start = random.random_range(0..=words.len());
                    (
                        start,
                        [0, 1, 1, 1, 1, 2, 3, 5]
                            .choose(&mut random)
                            .map_or(0, |&count| count.min(words.len() - start)),
                    )
                });
                mutant.splice(at..at + cut, donor[from..from + taken].iter().cloned());
            }
            let mutant = mutant.join(" ");
            let Ok(statements) = support::statements(&mutant, 0) else { continue };
            let run =
                || database.engine.run(&database.image, &statements.iter().collect::<Vec<_>>(), &options);
            let Ok(run) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)) else {
                panic!("{mutant}")
            };
            // SQLite turns a panic inside a callback into an error.
            let internal = |error: &values::SqlError| {
                error.state.0.starts_with(b"XX") || format!("{error:?}").contains("panic")
            };
            let error = run.ok().and_then(|run| run.result.err()).filter(internal);
            assert!(error.is_none(), "{mutant}: {error:?}");
        }
        database.run(text);
    }
}

macro_rules! transcripts {
    ($($name:ident),+) => {$(
        #[test]
        fn $name() {
            let transcript = include_str!(concat!("answers/", stringify!($name), ".txt"));
            check(transcript);
            mutate(transcript);
        }
    )+};
}

transcripts!(writes, constraints, queries, expressions, definitions, catalogs);
