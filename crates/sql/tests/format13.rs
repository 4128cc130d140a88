//! What an owner answers while format 13 is active, byte for byte. The active format is the process's, so this file has one test.
//!
//! Each line of `format13.txt` was recorded by release 0.2.0: a statement, its answer, and that answer's digest and outline.

#[allow(dead_code)]
mod support;

use sql::{
    Answer, Command, Statement,
    locks::{IfLocked, Mode, Searched, Target, Wanted},
};
use support::{Database, attempt, options};

const SCHEMA: &str = "CREATE TABLE entries (id serial PRIMARY KEY, cents int CHECK (cents > 0)); \
    INSERT INTO entries (cents) VALUES (1), (2); \
    CREATE FUNCTION judge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$; \
    CREATE CONSTRAINT TRIGGER judge AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION judge(); \
    CREATE FUNCTION busy(fails bool) RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN \
      RAISE NOTICE 'drew %', nextval('entries_id_seq'); PERFORM set_config('app.kept', 'yes', false); \
      BEGIN PERFORM set_config('app.undone', 'no', false); RAISE 'undone'; EXCEPTION WHEN OTHERS THEN RAISE WARNING 'caught'; END; \
      OPEN c FOR SELECT id FROM entries ORDER BY id; IF fails THEN RAISE 'failed' USING DETAIL = 'as asked'; END IF; RETURN c; END $$";

#[test]
fn answers_are_those_of_the_last_release() {
    let mut database = Database::new();
    assert!(!database.run(SCHEMA).contains("ERROR"));
    check(&database, false);
    assert!(!spells_searches_as_locks());
    bucket::format::begin_with_the_oldest();
    check(&database, true);
    assert!(spells_searches_as_locks());
}

/// Either form gives them back apart.
fn spells_searches_as_locks() -> bool {
    let lock =
        |target, if_locked| Wanted { table: 9, target, mode: Mode::RowShare, if_locked, timeout: None };
    let mut answer = Answer::counted(Command::Select, 0);
    answer.locks = [lock(Target::Table(9), IfLocked::Wait), lock(Target::Row(7), IfLocked::Skip)].into();
    answer.searches = [Searched::Query(5), Searched::Busy(6)].into();
    let bytes = postcard::to_stdvec(&answer).unwrap();
    assert_eq!(postcard::from_bytes::<Answer>(&bytes).unwrap(), answer);
    // Four locks, each with its table, the kind and number of its target, its mode, and whether it skips.
    let spelt = [&[4][..], &[9, 0, 9, 1, 0], &[9, 1, 7, 1, 1], &[0, 0, 5, 0, 1], &[0, 2, 6, 0, 1]].concat();
    bytes.windows(spelt.len()).any(|it| it == spelt)
}

/// Whichever format is active, an answer means the same, and has the same digest and outline.
fn check(database: &Database, is_format_13: bool) {
    for line in include_str!("format13.txt").lines() {
        let fields = Vec::from_iter(line.split(' ').map(|it| hex::decode(it).unwrap()));
        let [sent, answered, digest, outline] = &fields[..] else { panic!("a line has four fields") };
        let statement: Statement = postcard::from_bytes(sent).unwrap();
        let text = statement.template.clone();
        assert_eq!(postcard::to_stdvec(&statement).unwrap(), *sent, "{text}");
        let mut run = attempt(&database.engine, &database.image, &[statement], &options(false)).unwrap();
        let (ours, theirs) = (run.answers.remove(0), postcard::from_bytes::<Answer>(answered).unwrap());
        assert_eq!(ours.effects().undone_settings, theirs.effects().undone_settings, "{text}");
        assert_eq!(ours.effects().may_have_deferred, theirs.effects().may_have_deferred, "{text}");
        assert_eq!(ours.effects().notices, theirs.effects().notices, "{text}");
        for answer in [ours, theirs] {
            let bytes = postcard::to_stdvec(&answer).unwrap();
            match is_format_13 {
                true => assert_eq!(bytes, *answered, "{text}"),
                false => assert_eq!(postcard::from_bytes::<Answer>(&bytes).unwrap(), answer, "{text}"),
            }
            assert_eq!(answer.digest()[..], *digest, "{text}");
            assert_eq!(answer.outline().unwrap()[..], *outline, "{text}");
        }
    }
}
