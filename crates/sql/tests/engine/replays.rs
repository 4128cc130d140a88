//! Replays of steps whose first run was made by the last release, as happens during an upgrade.

use pages::Image;
use sql::{
    Engine, RunOptions,
    locks::{Listing, Locking, Wanted},
};

use crate::support::{attempt, options, statements};

#[test]
fn a_first_run_of_the_last_release_keeps_to_its_jobs() {
    const NEXT: &str = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let engine = Engine::default();
    let after = |image: &Image, sql: &str| {
        attempt(&engine, image, &statements(sql, 0).unwrap(), &options(true)).unwrap().result.unwrap()
    };
    let set_up = format!(
        "CREATE DATABASE shop; CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE polls (n int); CREATE FUNCTION claim() RETURNS int
        LANGUAGE plpgsql AS $$ BEGIN INSERT INTO polls VALUES (1); RETURN ({NEXT}); END $$"
    );
    let empty = after(&Image::empty(), &set_up);
    for queue in [after(&empty, "INSERT INTO jobs VALUES (5)"), empty] {
        for claim in [NEXT, "INSERT INTO polls VALUES (claim()) RETURNING n"] {
            let mut step = statements(claim, 0).unwrap();
            step[0].draw_only_grants(1);
            let open = RunOptions {
                locking: Locking { listing: Listing::All, ..Locking::default() },
                ..options(false)
            };
            let mut told = attempt(&engine, &queue, &step, &open).unwrap().answers.remove(0);
            told.locks = told.locks.iter().copied().filter(Wanted::is_lock).collect();
            step[0].note_answer(&told);
            let replay =
                attempt(&engine, &after(&queue, "INSERT INTO jobs VALUES (1)"), &step, &options(true))
                    .unwrap();
            assert_eq!(
                Vec::from_iter(replay.answers.iter().map(|it| it.digest())),
                [told.digest()],
                "{claim}"
            );
        }
    }
}
