//! Locks that pass between this release and that of format 12. The active format is the process's, so this file has one test.

#[allow(dead_code)]
mod support;

use std::sync::Arc;

use sql::locks::{Listing, Target};
use support::{Database, attempt, options, show, statements};

#[test]
fn a_keyless_partitions_row_is_locked_by_the_last_releases_name_too() {
    let mut database = Database::new();
    database.run(
        "CREATE TABLE jobs (id int) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF jobs DEFAULT; \
         INSERT INTO jobs VALUES (7), (8)",
    );
    let claim = |held: Option<Target>, clause: &str| {
        let mut options = options(false);
        options.locking.listing = Listing::All;
        options.locking.is_taken = Some(Arc::new(move |wanted| Some(wanted.target) == held));
        let query =
            statements(&format!("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE {clause}"), 9).unwrap();
        let run = attempt(&database.engine, &database.image, &query, &options).unwrap();
        (show(&run), Vec::from_iter(run.answers[0].locks.iter().map(|it| it.target)))
    };
    let Target::Table(jobs) = claim(None, "").1[0] else { panic!("the table is locked first") };
    // That release hashes the parent, the rowid and each column.
    let parts = [&jobs.to_le_bytes()[..], &1i64.to_le_bytes(), &7i64.to_le_bytes()];
    let former =
        Target::Row(parts.iter().fold(0, |hash, part| xxhash_rust::xxh3::xxh3_64_with_seed(part, hash)));
    for is_finished in [true, false] {
        assert_eq!(claim(Some(former), "SKIP LOCKED").0, "id\n8");
        assert!(claim(Some(former), "").1.contains(&former));
        assert_eq!(claim(None, "SKIP LOCKED").1.contains(&former), !is_finished);
        bucket::format::begin_with_the_oldest();
    }
}
