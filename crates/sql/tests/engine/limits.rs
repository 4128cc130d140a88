//! Hostile statements get errors.

use crate::support::Database;

/// Each shape at every size up to the largest that is taken, and then far beyond.
#[test]
fn no_nesting_overflows_a_small_stack() {
    let shapes = [
        ("SELECT ", "(", "1", ")", ""),
        ("SELECT ", "", "1", " + 1", ""),
        ("SELECT ", "", "1", "::int", ""),
        ("SELECT ", "- ", "1", "", ""),
        ("SELECT 1 WHERE 1 IN (", "", "1", ", 1", ")"),
        ("SELECT ", "NOT ", "true", "", ""),
        ("SELECT ", "", "true", " OR true", ""),
        ("SELECT ", "", "true", " IS NULL", ""),
        ("SELECT ", "", "true", " BETWEEN true AND true", ""),
        ("SELECT ", "abs(", "1", ")", ""),
        ("SELECT ", "CASE WHEN true THEN ", "1", " END", ""),
        ("SELECT ", "(SELECT ", "1", ")", ""),
        ("SELECT ", "", "1", " UNION SELECT 1", ""),
        ("SELECT 1::int", "", "", "[]", ""),
        ("SELECT 1::int", "", "", " ARRAY", ""),
        ("CREATE VIEW v AS SELECT ", "", "1", " UNION SELECT 1", "; DROP VIEW v"),
        ("CREATE TABLE t (a int DEFAULT ", "", "1", " + 1", "); DROP TABLE t"),
        ("EXPLAIN SELECT ", "", "1", " + 1", ""),
        ("", "SELECT * FROM (", "SELECT 1", ") t", ""),
        ("", "WITH t AS (", "SELECT 1", ") SELECT 1 FROM t a, t b", ""),
        ("", "SELECT a + a + a - a - a AS a FROM (", "SELECT 1 AS a", ") t", ""),
        ("SELECT 1 FROM ", "(", "pg_am", ")", ""),
        ("CREATE TABLE t (a int CHECK (0 < ", "", "a", " + 1", ")); INSERT INTO t VALUES (1); DROP TABLE t"),
        ("CREATE TABLE t (a bool CHECK (", "", "a", " OR a", ")); INSERT INTO t VALUES (true); DROP TABLE t"),
        ("CREATE VIEW v AS SELECT ", "", "true", " OR true", "; TABLE v; DROP VIEW v"),
        ("SELECT 1 FROM ", "", "pg_am PIVOT (sum(1", " + 1", ") FOR a IN (1))"),
    ];
    let test = move || {
        let mut database = Database::new();
        for (before, open, middle, close, after) in shapes {
            for depth in [2, 8, 20, 35, 45, 55, 110, 245, 490, 990, 2400, 4900, 9900, 100_000] {
                let (opening, closing) = (open.repeat(depth), close.repeat(depth));
                let answer = database.run(&format!("{before}{opening}{middle}{closing}{after}"));
                assert!(!answer.contains("ERROR XX"), "{before}{open}{middle}{close} at {depth}: {answer}");
            }
        }
        assert_eq!(database.run(&format!("SELECT 1{}", " + 1".repeat(200))), "?column?\n201");
    };
    // Half of what a thread has by default, to leave room for its callers.
    std::thread::Builder::new().stack_size(1 << 20).spawn(test).unwrap().join().unwrap();
}

/// The grammar comes from a library that panics on what it does not expect, so it must meet none of that.
#[test]
fn no_run_of_characters_upsets_the_grammar() {
    let signs = ('\u{1}'..='\u{7f}').filter(|sign| !sign.is_ascii_alphanumeric()).map(String::from);
    let words =
        ["u", "U&", "b", "x", "n", "e", "é", "1", "1.", "$1", "'a'", "\"a\"", "$$a$$", r"E'\udc00'", "::"];
    let pieces: Vec<_> = signs.chain(words.map(String::from)).collect();
    let mut database = Database::new();
    for (first, second) in pieces.iter().flat_map(|first| pieces.iter().map(move |second| (first, second))) {
        for last in ["", "'a'", "\"a\"", ".", "1"] {
            let answer = database.run(&format!("SELECT {first}{second}{last}"));
            assert!(!answer.starts_with("ERROR XX"), "{first}{second}{last}: {answer}");
        }
    }
}
