//! An interactive transaction draws from a sequence only what has been reserved and granted to it.

use pages::Image;
use sql::{Engine, Run, RunOptions, Shortage, Statement, Stop};

use crate::{billing, run, support::*};

/// A statement of an interactive transaction, and what it lacks.
fn without_a_grant(engine: &Engine, image: &Image, text: &str) -> (Vec<Statement>, Shortage) {
    let mut step = statements(text, 2000).unwrap();
    step[0].draw_only_grants(1);
    match attempt(engine, image, &step, &options(false)) {
        Err(Stop::Short(0, shortage)) => (step, shortage),
        _ => panic!("it needed no grant"),
    }
}

fn reserve(engine: &Engine, image: &Image, shortage: &Shortage) -> Run {
    attempt(engine, image, &[shortage.reservation(1)], &options(true)).unwrap()
}

#[test]
fn a_replay_draws_the_values_that_were_granted() {
    let Database { engine, image: pinned, .. } = billing(1);
    let text = "INSERT INTO invoices (cents) SELECT n FROM generate_series(1, 3) n RETURNING id";
    let (mut insert, shortage) = without_a_grant(&engine, &pinned, text);

    let tip = run(&engine, &pinned, "INSERT INTO invoices (cents) VALUES (1)").result.unwrap();
    let reserved = reserve(&engine, &tip, &shortage);
    insert[0].grant(&shortage, &reserved.answers[0]).unwrap();
    let later =
        run(&engine, &reserved.result.unwrap(), "INSERT INTO invoices (cents) VALUES (1) RETURNING id");
    assert_eq!(show(&later), "id\n6\nINSERT 0 1");
    for image in [pinned, later.result.unwrap()] {
        assert_eq!(
            show(&attempt(&engine, &image, &insert, &options(false)).unwrap()),
            "id\n3\n4\n5\nINSERT 0 3"
        );
    }
}

#[test]
fn a_grant_is_void_once_its_sequence_has_restarted() {
    let Database { engine, image: pinned, .. } = billing(1);
    let (mut insert, shortage) = without_a_grant(&engine, &pinned, "INSERT INTO invoices (cents) VALUES (1)");
    let reserved = reserve(&engine, &pinned, &shortage);
    insert[0].grant(&shortage, &reserved.answers[0]).unwrap();

    let truncate = "TRUNCATE invoices RESTART IDENTITY CASCADE";
    let restarted = run(&engine, &reserved.result.unwrap(), truncate).result.unwrap();
    assert!(matches!(attempt(&engine, &restarted, &insert, &options(false)), Err(Stop::Short(0, _))));
    assert_eq!(insert[0].grant(&shortage, &reserve(&engine, &restarted, &shortage).answers[0]), None);
}

#[test]
fn a_sequence_has_no_gaps_within_an_era_and_skips_to_its_ceiling_after() {
    let Database { engine, image, .. } = billing(1);
    let insert = "INSERT INTO invoices (cents) VALUES (1) RETURNING id";
    let (_, shortage) = without_a_grant(&engine, &image, insert);
    let settled = reserve(&engine, &image, &shortage).result.unwrap();
    let cover = [shortage.cover(&reserve(&engine, &settled, &shortage).answers[0]).unwrap()];
    let covers = |image| attempt(&engine, image, &cover, &options(true)).unwrap().answers[0].count == 1;
    assert_eq!([covers(&image), covers(&settled)], [false, true]);

    for (era, id) in [(0, 3), (1, 259)] {
        let drawn =
            attempt(&engine, &settled, &statements(insert, 0).unwrap(), &RunOptions { era, ..options(true) });
        assert_eq!(show(&drawn.unwrap()), format!("id\n{id}\nINSERT 0 1"));
    }
}

#[test]
fn a_transaction_needs_no_grant_for_a_sequence_that_it_made() {
    let Database { engine, mut image, .. } = Database::new();
    for mut statement in statements("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES", 7).unwrap() {
        statement.draw_only_grants(1);
        image = attempt(&engine, &image, &[statement], &options(false)).unwrap().result.unwrap();
    }
    assert_eq!(show(&run(&engine, &image, "TABLE t")), "id\n1");
}
