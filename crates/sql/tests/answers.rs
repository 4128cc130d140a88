//! Transcripts of PostgreSQL 15, which the engine must repeat.
//!
//! In `answers/*.txt`, a line that starts with `> ` is a transaction, and the lines after it are what
//! PostgreSQL answered. One that starts with `! ` is one that we refuse, with 0A000. To add a case,
//! write its first line and have `answers/record.py` ask a real PostgreSQL for the rest.

mod support;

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

macro_rules! transcripts {
    ($($name:ident),+) => {$(
        #[test]
        fn $name() {
            check(include_str!(concat!("answers/", stringify!($name), ".txt")));
        }
    )+};
}

transcripts!(writes, constraints, queries, expressions, definitions, catalogs);
