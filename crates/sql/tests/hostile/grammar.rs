//! Text that is made for PostgreSQL's grammar, which reads every new statement before anything else does.
//! Its lexer panics on what it does not expect, and it drops and copies its trees by recursion.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};

use crate::{on_a_small_stack, setting};

/// A start, a part that repeats before a `1`, and one that repeats as often after it.
const OPENINGS: &[[&str; 3]] = &[
    ["SELECT ", "(SELECT ", ")"],
    ["SELECT ", "(VALUES (", "))"],
    ["SELECT ", "f(", ")"],
    ["SELECT ", "ARRAY[", "]"],
    ["SELECT ", "a[", "]"],
    ["SELECT ", "CASE ", " WHEN 1 THEN 1 END"],
    ["SELECT ", "CASE WHEN 1 THEN ", " END"],
    ["SELECT ", "NOT ", ""],
    ["SELECT ", "~ ", ""],
    ["SELECT ", "+", ""],
    ["SELECT ", "1,", ""],
    ["CREATE RULE r AS ON INSERT TO t DO (SELECT ", "NOT ", ""],
    ["CREATE RULE r AS ON INSERT TO t DO (SELECT ", "1,", ""],
    ["CREATE RULE r AS ON INSERT TO t DO (SELECT ", "(SELECT ", ")"],
    ["CREATE RULE r AS ON INSERT TO t DO (SELECT ", "+", ""],
    ["", "CREATE FUNCTION f() BEGIN ATOMIC ", ""],
];

const PIECES: &str = "' '' \" \"a\" $ $1 $99999999999 $$ $a$ $a ( ) [ ] { } . .. , ; : :: := => - -- + * / /* */ % ^ \
    < > = ! ~ @ # & | ? ` \\ \\u \\ud800 \\x e E u U b B x X n N u& U&' UESCAPE 0 1 0x 0b1 0o7 1_0 1. .5 1e 1e9 \
    2147483648 é 💶 _ \n \r \t \u{b} \u{c} \0 \u{7f} not nulls with without format json time date first in \
    select from as operator collate";

#[test]
fn deep_and_long_trees_are_dropped_on_a_small_stack() {
    on_a_small_stack(|trial| {
        for [start, opening, closing] in OPENINGS {
            for times in [60, 110, 500, 660, 790, 990, 1320, 1980, 3980] {
                let text = format!("{start}{}1{}", opening.repeat(times), closing.repeat(times));
                trial.inline(&text);
                trial.at_length(&text, Duration::from_secs(5));
            }
        }
    });
}

#[test]
fn any_run_of_odd_pieces_is_answered() {
    on_a_small_stack(|trial| {
        let pieces: Vec<_> = PIECES.split(' ').chain([" "; 12]).collect();
        for _ in 0..20_000 * setting("HOSTILE_ROUNDS", 1) {
            let starts = ["SELECT ", "SELECT 1", "SELECT a", "SELECT 'a'", "CREATE TABLE t (a ", "SET a", ""];
            let mut text = String::from(*starts.choose(&mut trial.random).unwrap());
            for _ in 0..trial.random.random_range(1..8) {
                text += pieces.choose(&mut trial.random).unwrap();
            }
            let run = std::panic::AssertUnwindSafe(|| trial.database.run(&text));
            let answer = std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("on {text:?}"));
            assert!(!answer.contains("ERROR XX"), "{answer} on {text:?}");
        }
    });
}
