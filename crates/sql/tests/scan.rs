//! The scanner: what it makes of statements, and that no text breaks it.

use std::sync::Arc;

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use sql::{
    Effect,
    scan::{Control, Query, Scanned, Scanner},
};

fn scan(text: &str) -> Vec<Result<Scanned, values::SqlError>> {
    let mut statements = Vec::new();
    match Scanner::default().scan(text, 0, &mut statements) {
        Ok(()) => statements,
        Err(error) => vec![Err(error)],
    }
}

/// `database, effect: template [literals]`, for a client of `own` whose search path is `path`.
fn show_query(query: &Query) -> String {
    let (own, path) = (Arc::from("own"), Arc::from("path"));
    let database = match query.names.resolve(&own, &path) {
        Ok(database) => database.map_or("-", |name| name),
        Err(error) => return error.state.as_str().into(),
    };
    let effect = match query.effect {
        Effect::Read => "r",
        Effect::Write => "w",
        Effect::SetSequence => "s",
        Effect::CreateDatabase => "c",
        Effect::CopyDatabase => "t",
    };
    let literals: Vec<_> =
        query.literals.iter().map(|it| String::from_utf8_lossy(it.bytes.unwrap())).collect();
    let literals = if literals.is_empty() { String::new() } else { format!(" [{}]", literals.join("|")) };
    format!("{database} {effect}: {}{literals}", query.template.replace('\n', " "))
}

fn show(text: &str) -> String {
    let shown = scan(text).into_iter().map(|statement| match statement {
        Ok(Scanned::Query(query)) => show_query(&query),
        Ok(Scanned::Copy(copy)) => format!("{:?} {}", copy.options.format, show_query(&copy.query)),
        Ok(Scanned::Control(Control::Role { tag, changes, .. })) => {
            format!("{tag} with {} changes", changes.len())
        }
        Ok(Scanned::Control(control)) => format!("{control:?}").replace('"', ""),
        Err(error) => error.state.as_str().into(),
    });
    shown.collect::<Vec<_>>().join("; ")
}

/// Pairs of lines: a client's text, and what it is scanned into.
fn cases() -> Vec<(&'static str, &'static str)> {
    let lines: Vec<_> =
        include_str!("scan.txt").lines().filter(|it| !it.is_empty() && !it.starts_with('#')).collect();
    lines.chunks(2).map(|pair| (pair[0], pair[1].trim_start())).collect()
}

#[test]
fn statements_become_templates_and_commands() {
    let wrong = cases().into_iter().filter(|(text, expected)| show(text) != *expected);
    let wrong: Vec<_> =
        wrong.map(|(text, expected)| format!("{text}\n  want {expected}\n  got  {}", show(text))).collect();
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
}

#[test]
fn depth_is_bounded() {
    assert_eq!(show(&format!("SELECT {}1", "(".repeat(100_000))), "54001");
}

#[test]
fn mutated_text_is_scanned_or_refused() {
    const PIECES: &[&str] = &[
        "'", "\"", "$", "$1", "$$", "(", ")", "[", "]", ".", ",", ";", "--", "/*", "*/", "\\", "E'", "é",
        " ", "::", "1e",
    ];
    let (cases, mut random) = (cases(), SmallRng::seed_from_u64(fuzz::seed(1)));
    for _ in fuzz::rounds(200_000) {
        let mut text = cases.choose(&mut random).unwrap().0.to_owned();
        for _ in 0..random.random_range(1..5) {
            let start = text.floor_char_boundary(random.random_range(0..=text.len()));
            let end =
                text.floor_char_boundary(start + random.random_range(0..3) * random.random_range(0..12));
            let words: Vec<_> = cases.choose(&mut random).unwrap().0.split_inclusive(' ').collect();
            let pool = [&[""][..], PIECES, &words][random.random_range(0..3)];
            text.replace_range(start..end, pool.choose(&mut random).unwrap());
        }
        let statements = std::panic::catch_unwind(|| scan(&text)).unwrap_or_else(|_| panic!("on {text:?}"));
        for statement in statements {
            // Taking things out must never make a second statement appear.
            if let Ok(Scanned::Query(query)) = statement {
                assert!(scan(&query.template).len() <= 1, "{text:?} became {:?}", query.template);
            }
        }
    }
}
