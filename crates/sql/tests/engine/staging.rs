//! A COPY whose rows were set aside stores all of them, or fails.

use std::sync::Arc;

use sql::{
    Arguments, Effect, Format, Piece, Staging, Statement,
    advisory::{Change, Hold, Key, Lock},
};

use crate::support::{Database, attempt, options, show};

const HOLD: Hold =
    Hold { lock: Lock { key: Key::Temporary, is_shared: true }, node: 1, process: 1, token: 1 };

fn run(database: &mut Database, statement: Statement) -> String {
    let run = attempt(&database.engine, &database.image, &[statement], &options(true)).unwrap();
    run.result.iter().for_each(|image| database.image = image.clone());
    show(&run)
}

fn row() -> Arguments {
    let mut fields = Arguments::default();
    fields.push_parameter(0, Format::Text, Some(b"7"));
    fields
}

/// A database in which two rows have been set aside.
fn staged() -> (Database, Staging) {
    let (mut database, mut staging) = (Database::new(), Staging::new(5));
    database.run("CREATE TABLE t (a int)");
    run(&mut database, Change { add: Some(HOLD), ..Change::default() }.statement());
    assert_eq!(run(&mut database, staging.create(HOLD)), "CREATE TABLE");
    for _ in 0..2 {
        assert_eq!(run(&mut database, staging.append(HOLD, &row())), "INSERT 0 1");
    }
    (database, staging)
}

#[test]
fn a_copy_fails_unless_its_batches_are_as_it_left_them() {
    for (change, expected) in [
        ("n = n", "COPY 2"),
        ("n = n + 2", "ERROR 40001"),
        ("fields = NULL", "ERROR 40001"),
        ("fields = ''", "ERROR 40001"),
        ("fields = fields || fields", "ERROR 40001"),
    ] {
        let (mut database, staging) = staged();
        let Statement { settings, naming, .. } = staging.create(HOLD);
        let own = |text: &str| {
            let mut statement = Statement::new(Arc::from(text), Arguments::default(), Effect::Write);
            (statement.settings, statement.naming) = (settings.clone(), naming.clone());
            statement
        };
        assert_eq!(run(&mut database, own(&format!("UPDATE bucketbound_copy_5 SET {change}"))), "UPDATE 2");
        let mut copy = own("COPY t (a) FROM STDIN");
        copy.piece = Piece::Staged(staging);
        assert_eq!(run(&mut database, copy), expected, "{change}");
    }
}

#[test]
fn a_session_that_has_lost_its_hold_sets_nothing_aside() {
    let (mut database, mut staging) = staged();
    run(&mut database, Change { remove: vec![HOLD], ..Change::default() }.statement());
    assert_eq!(run(&mut database, staging.append(HOLD, &row())), "ERROR 57P01");
    assert_eq!(run(&mut database, staging.create(HOLD)), "ERROR 57P01");
}
