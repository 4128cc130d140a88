//! An interactive transaction draws from a sequence only what has been reserved and granted to it.

use pages::Image;
use sql::{Engine, Run, RunOptions, Shortage, Statement, Stop};

use crate::{billing, run, support::*};

/// A statement of an interactive transaction, and what it lacks.
fn without_a_grant(engine: &Engine, image: &Image, text: &str) -> (Vec<Statement>, Shortage) {
    let mut step = statements(text, 2000).unwrap();
    step[0].draw_only_grants(1);
    match attempt(engine, image, &step, &options(false)) {
        Err(Stop::Short(0, shortage, _)) => (step, shortage),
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
    shortage.grant(&mut insert, &reserved.answers[0]).unwrap();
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
    shortage.grant(&mut insert, &reserved.answers[0]).unwrap();

    let truncate = "TRUNCATE invoices RESTART IDENTITY CASCADE";
    let restarted = run(&engine, &reserved.result.unwrap(), truncate).result.unwrap();
    assert!(matches!(attempt(&engine, &restarted, &insert, &options(false)), Err(Stop::Short(0, ..))));
    assert_eq!(shortage.grant(&mut insert, &reserve(&engine, &restarted, &shortage).answers[0]), None);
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

#[test]
fn a_batch_needs_a_few_reservations_however_long_it_is() {
    let Database { engine, image: pinned, .. } = billing(1);
    let pair = "INSERT INTO invoices (cents) VALUES (1) RETURNING id; SELECT nextval('receipts');";
    let pinned = run(&engine, &pinned, "CREATE SEQUENCE receipts").result.unwrap();
    let mut batch = statements(&pair.repeat(500), 2000).unwrap();
    batch.iter_mut().for_each(|statement| statement.draw_only_grants(1));

    let (mut tip, mut reservations) = (pinned.clone(), 0);
    let granted = loop {
        match attempt(&engine, &pinned, &batch, &options(false)) {
            Err(Stop::Short(at, shortage, _)) => {
                let reserved = reserve(&engine, &tip, &shortage);
                shortage.grant(&mut batch[at..], &reserved.answers[0]).unwrap();
                (tip, reservations) = (reserved.result.unwrap(), reservations + 1);
            }
            run => break run.unwrap(),
        }
    };
    assert_eq!(reservations, 4, "each sequence takes one for its first statement, and one for the rest");
    assert_eq!(show(&granted), show(&run(&engine, &pinned, &pair.repeat(500))));
    assert_eq!(show(&run(&engine, &tip, "SELECT nextval('receipts')")), "nextval\n501");
}
