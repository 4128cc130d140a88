//! What was typed under one schema and is used under another.

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    Server,
    scripts::both,
    wire::{Wire, encode},
};

/// A table `v`, a connection that uses it, and one to alter it.
async fn user_and_migrator(columns: &str) -> (Server, Wire, Wire) {
    let (server, mut user) = Server::with_table().await;
    user.check(&format!("Q CREATE TABLE v ({columns})"), "C(CREATE TABLE) Z(I)").await;
    let migrator = server.connect().await;
    (server, user, migrator)
}

/// PostgreSQL would make the ALTER wait. Here it goes first, and the COPY must be run again.
#[tokio::test]
async fn copy_stores_the_rows_that_it_was_sent_or_none() {
    const REFUSED: &str = "E(40001) Z(I)";
    for (columns, change, expected) in [
        ("", "ADD c int", REFUSED),
        ("", "DROP b", REFUSED),
        ("", "DROP a, ADD a int", REFUSED),
        ("", "ALTER a TYPE real", REFUSED),
        ("", "ALTER b TYPE numeric(4, 1)", REFUSED),
        ("", "RENAME a TO c", REFUSED),
        ("", "ALTER a SET NOT NULL", "C(COPY 3) Z(I)"),
        ("(a, b)", "ADD c int", "C(COPY 3) Z(I)"),
    ] {
        let (_server, mut user, mut migrator) = user_and_migrator("a int, b numeric(4, 2)").await;
        user.check(&format!("Q COPY v {columns} FROM STDIN | d 1→2⏎"), "G").await;
        migrator.check(&format!("Q ALTER TABLE m1.v {change}"), "C(ALTER TABLE) Z(I)").await;
        user.check("d 3→4⏎5→6⏎ | c", expected).await;
        let count = if expected == REFUSED { 0 } else { 3 };
        user.check("Q SELECT count(*) FROM v", &format!("T(count:20) D({count}) C(SELECT 1) Z(I)")).await;
    }
}

#[tokio::test]
async fn binary_copy_is_not_read_as_another_type() {
    let (_server, mut user, mut migrator) = user_and_migrator("cents bigint").await;
    user.check("Q COPY v FROM STDIN BINARY", "G").await;
    migrator.check("Q ALTER TABLE m1.v ALTER cents TYPE numeric(12, 2)", "C(ALTER TABLE) Z(I)").await;
    let row = b"d\0\0\0\x27PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x08\0\0\0\0\0\0\x07\xcf\xff\xff";
    user.write(&[&row[..], &encode("c")].concat()).await;
    user.expect("E(40001) Z(I)").await;
}

#[tokio::test]
async fn rows_that_fit_the_altered_table_are_not_blamed() {
    let (_server, mut user, mut migrator) = user_and_migrator("a int").await;
    user.check("Q COPY v FROM STDIN", "G").await;
    migrator.check("Q ALTER TABLE m1.v ADD b int", "C(ALTER TABLE) Z(I)").await;
    user.check("d 1→2⏎ | c", "E(40001) Z(I)").await;
}

#[tokio::test]
async fn a_portal_keeps_the_types_that_it_was_bound_with() {
    let (_server, mut user, mut migrator) = user_and_migrator("a int").await;
    user.check("Q BEGIN | P - INSERT INTO v VALUES ($1) | B c - %1999 | S", "C(BEGIN) Z(T) 1 2 Z(T)").await;
    migrator.check("Q ALTER TABLE m1.v ALTER a TYPE real", "C(ALTER TABLE) Z(I)").await;
    user.check("E c | S | Q TABLE v", "C(INSERT 0 1) Z(T) T(a:700) D(1999) C(SELECT 1) Z(T)").await;
}

#[tokio::test]
async fn a_statement_whose_first_run_fails_has_its_types_all_the_same() {
    let (_server, mut user, mut migrator) = user_and_migrator("a int CHECK (a > 0)").await;
    user.check("P p INSERT INTO v VALUES ($1) | B - p %0 | E - | S", "E(23514) Z(I)").await;
    migrator.check("Q ALTER TABLE m1.v ALTER a TYPE real", "C(ALTER TABLE) Z(I)").await;
    user.check("B - p %1999 | E - | S", "2 C(INSERT 0 1) Z(I)").await;
    user.check("Q TABLE v", "T(a:700) D(1999) C(SELECT 1) Z(I)").await;
}

fn change(random: &mut impl Rng) -> &'static str {
    const CHANGES: &[&str] = &[
        "ALTER TABLE v ALTER a TYPE real",
        "ALTER TABLE v ALTER a TYPE int",
        "ALTER TABLE v ALTER a TYPE bigint",
        "ALTER TABLE v ALTER a TYPE numeric(12, 2)",
        "ALTER TABLE v ADD IF NOT EXISTS b int",
        "ALTER TABLE v DROP IF EXISTS b",
        "SET search_path = m1",
        "SET search_path = m2",
    ];
    CHANGES.choose(random).unwrap()
}

/// The messages that prepare `p`, in one of the ways that drivers do, and those that then use it.
fn life_of_a_statement(random: &mut impl Rng) -> Vec<String> {
    const STATEMENTS: &[&str] = &[
        "INSERT INTO v VALUES ($1)",
        "INSERT INTO v VALUES ($1) RETURNING *",
        "UPDATE v SET a = a + $1 RETURNING a",
        "SELECT * FROM v WHERE a <> $1 ORDER BY a",
        "SELECT count(*) FROM v WHERE a < $1",
    ];
    // Four bytes that are both an int4 and a float4, and as either can be added without rounding.
    const RUNS: &[&str] = &[
        "B - p 7 | E -",
        "B - p %1088421888 | E -",
        "B - p %1088421888 >1 | DP - | E -",
        "B - p 7 | DP - | E -",
    ];
    let statement = STATEMENTS.choose(random).unwrap();
    let mut messages = vec![match random.random_range(0..5) {
        0 => format!("Q PREPARE p AS {statement}"),
        1 => format!("P p {statement}"),
        2 => format!("P p {statement} | DS p"),
        3 => format!("P p :23 {statement} | {}", RUNS.choose(random).unwrap()),
        _ => format!("P p {statement} | {}", RUNS.choose(random).unwrap()),
    }];
    messages.extend((0..random.random_range(2..7)).map(|_| match random.random_range(0..10) {
        0..2 => format!("Q {}", change(random)),
        2..4 => format!("P - {} | B - - | E -", change(random)),
        4 => "Q EXECUTE p ('7')".into(),
        5 => "DS p".into(),
        _ => RUNS.choose(random).unwrap().to_string(),
    }));
    messages
}

/// On one connection nothing waits for a lock, so PostgreSQL can say what each use must give.
#[tokio::test]
async fn a_prepared_statement_meets_changes_as_in_postgres() {
    const FRESH: &str = "Q DEALLOCATE ALL; DROP TABLE IF EXISTS m1.v; DROP TABLE IF EXISTS m2.v; \
                         CREATE TABLE m1.v (a int); CREATE TABLE m2.v (a real); SET search_path = m1; \
                         INSERT INTO m1.v VALUES (1); INSERT INTO m2.v VALUES (2)";
    let (server, _postgres, mut wires) = both().await;
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    for _ in fuzz::rounds(500) {
        let (mut requests, mut count) = (FRESH.to_owned(), 1);
        let mut messages = life_of_a_statement(random).into_iter().peekable();
        while let Some(message) = messages.next() {
            let is_query = |message: &String| message.starts_with('Q');
            let syncs =
                !is_query(&message) && (messages.peek().is_none_or(is_query) || random.random_bool(0.5));
            count += usize::from(syncs || is_query(&message));
            requests += &format!(" | {message}{}", if syncs { " | S" } else { "" });
        }
        requests += " | Q SELECT * FROM m1.v ORDER BY a; SELECT * FROM m2.v ORDER BY a";
        let mut replies = Vec::new();
        for wire in &mut wires {
            wire.send(&requests).await;
            let heard = wire.receive_until_ready(count + 1).await;
            // We send no notices, and nothing of a description that fails.
            let mut words: Vec<_> = heard.split(' ').filter(|word| !word.starts_with("N(")).collect();
            while let Some(at) = words
                .windows(2)
                .position(|it| it[0].starts_with(['1', '2', 't', 'T', 'n']) && it[1].starts_with("E("))
            {
                words.remove(at);
            }
            replies.push(words.join(" "));
        }
        assert_eq!(replies[0], replies[1], "after {requests}");
        server.databases.take_calls();
    }
}
