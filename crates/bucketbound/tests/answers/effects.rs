//! Each thing that stored code can do to its session, or need of it, with each ending of its run and each way to send that.
//!
//! Every case has a new connection, since a session remembers what it has been asked for.

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    pair::{Servers, report},
    wire::Request,
};

/// Its name, its code, and a request that shows it. A transaction that runs again leaves gaps in `s`, so no value of that is shown.
const EFFECTS: [(&str, &str, &str); 11] = [
    ("notice", "RAISE NOTICE 'hello'", "SELECT 1"),
    ("draw", "PERFORM nextval('s')", "SELECT currval('s') - last_value, lastval() - last_value FROM s"),
    ("setting", "PERFORM set_config('app.x', 'set', false)", "SELECT current_setting('app.x', true)"),
    ("local setting", "PERFORM set_config('app.x', 'set', true)", "SELECT current_setting('app.x', true)"),
    ("zone", "SET TIME ZONE 'Asia/Tokyo'", "SELECT timestamptz '2027-01-01 00:00Z'::text"),
    ("cursor", "OPEN c FOR SELECT n FROM t", "FETCH ALL FROM c"),
    ("definition", "CREATE TABLE made (n int)", "SELECT count(*) FROM pg_class WHERE relname = 'made'"),
    ("temporary table", "CREATE TEMP TABLE made (n int)", "SELECT count(*) FROM made"),
    ("currval", "INSERT INTO log VALUES (currval('s'))", "SELECT seen::int - last_value FROM log, s"),
    ("read of a setting", "INSERT INTO log VALUES (current_setting('lock_timeout'))", "TABLE log"),
    ("read of the client", "RAISE NOTICE '%', pg_backend_pid() > 0", "SELECT 1"),
];

/// After an error, the rest of a request is dropped. So each ending also has what its client sends next.
const ENDINGS: [(&str, &[&str], &[&str]); 8] = [
    ("success", &["SELECT effect()"], &[]),
    ("error", &["SELECT fails()"], &[]),
    ("error under a savepoint", &["SAVEPOINT a", "SELECT fails()"], &["ROLLBACK TO a"]),
    ("handled error", &["SELECT handles()"], &[]),
    ("ROLLBACK TO", &["SAVEPOINT a", "SELECT effect()", "ROLLBACK TO a"], &[]),
    ("deferred trigger", &["INSERT INTO late VALUES (1)"], &[]),
    ("failed deferred trigger", &["INSERT INTO late VALUES (-1)"], &[]),
    ("failed COMMIT", &["SELECT effect()", "INSERT INTO child VALUES (9)"], &[]),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sending {
    Whole,
    /// Whole, but a cursor makes it run a step at a time.
    InSteps,
    Interactive,
    /// The ending comes in one request with COMMIT.
    WithCommit,
}

const SCHEMA: &str = "CREATE SEQUENCE s; CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE late (n int); \
    CREATE TABLE log (seen text); CREATE TABLE child (n int REFERENCES t INITIALLY DEFERRED); \
    CREATE FUNCTION effect() RETURNS int LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN EFFECT; RETURN 1; END $$; \
    CREATE FUNCTION fails() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM effect(); RAISE 'failed'; END $$; \
    CREATE FUNCTION handles() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN fails(); EXCEPTION WHEN raise_exception THEN RETURN 0; END $$; \
    CREATE FUNCTION at_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
      IF NEW.n < 0 THEN PERFORM fails(); ELSE PERFORM effect(); END IF; RETURN NULL; END $$; \
    CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION at_commit()";

fn requests(probe: &str, (ending, next): (&[&str], &[&str]), sending: Sending) -> Vec<String> {
    let start = ["BEGIN", "SET LOCAL lock_timeout = '7s'", "INSERT INTO t VALUES (sign(nextval('s')))"];
    let joined = |parts: &[&[&str]]| parts.concat().join("; ");
    let mut all = match sending {
        Sending::Whole => vec![joined(&[&start, ending, &["COMMIT"]])],
        Sending::InSteps => {
            vec![joined(&[&start, &["DECLARE k CURSOR FOR SELECT 1", "FETCH k"], ending, &["COMMIT"]])]
        }
        Sending::Interactive => Vec::from_iter([&start, ending].concat().into_iter().map(String::from)),
        Sending::WithCommit => vec![joined(&[&start]), joined(&[ending, &["COMMIT"]])],
    };
    all.extend([next, &[probe, "COMMIT", probe, "TABLE t"]].concat().into_iter().map(String::from));
    all
}

/// The refusals that docs/functions.md describes.
fn may_be_refused(effect: &str, ending: &str, sending: Sending, state: &str) -> bool {
    match (effect, state) {
        // A definition in the middle of a write.
        ("definition" | "temporary table", "0A000") => ending.ends_with("deferred trigger"),
        // It changes the session, and the client of an open transaction has sent more without waiting.
        ("setting" | "local setting" | "zone" | "temporary table", "40001") => {
            sending == Sending::WithCommit && ["ROLLBACK TO", "failed COMMIT"].contains(&ending)
        }
        _ => false,
    }
}

/// The first request that gets another reply than PostgreSQL's, with our SQLSTATE.
async fn play(
    servers: &Servers,
    number: u64,
    code: &str,
    script: &[String],
) -> Result<Option<(String, String)>> {
    'attempts: for attempt in 0..20 {
        let number = number + (attempt << 20);
        let mut first = servers.in_new_databases(number).await?;
        first.compare_script(number, &[SCHEMA.replace("EFFECT", code)]).await?;
        let mut pair = servers.in_databases(number).await?;
        for request in script.iter().map(|sql| Request::parse(sql)) {
            let (ours, real) = (pair.ours.send(&request).await?, pair.real.send(&request).await?);
            if ours.state == "40001"
                && ours.message.contains("at database")
                && !ours.message.contains("another transaction")
            {
                // A busy machine.
                continue 'attempts;
            } else if ours.lines != real.lines || ours.notices != real.notices {
                let notices = format!("\n    notices {:?}, and {:?}", ours.notices, real.notices);
                return Ok(Some((ours.state.clone(), report(&request, &ours, &real) + &notices)));
            }
        }
        return Ok(None);
    }
    bail!("it got 40001 every time")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_effect_meets_each_ending() -> Result<()> {
    let servers = &Servers::start().await?;
    let sendings = [Sending::Whole, Sending::InSteps, Sending::Interactive, Sending::WithCommit];
    let cases = EFFECTS
        .iter()
        .flat_map(|effect| ENDINGS.iter().flat_map(move |ending| sendings.map(|it| (effect, ending, it))));
    let plays = stream::iter(cases.zip(0..)).map(
        async |((&(effect, code, probe), &(name, ending, next), sending), number)| {
            let difference = play(servers, number, code, &requests(probe, (ending, next), sending)).await?;
            let difference = difference.filter(|(state, _)| !may_be_refused(effect, name, sending, state));
            anyhow::Ok(difference.map(|(_, report)| format!("{effect}, {name}, {sending:?}: {report}")))
        },
    );
    let differences: Vec<_> = plays.buffered(8).try_collect().await?;
    let differences = Vec::from_iter(differences.into_iter().flatten());
    assert!(differences.is_empty(), "{} cases differ:\n{}", differences.len(), differences.join("\n"));
    Ok(())
}

/// Several databases, so that some have their owner at the session's node and some do not.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_error_in_the_clusters_own_words_is_raised_once() -> Result<()> {
    const REFUSE: &str = "CREATE SEQUENCE s; CREATE FUNCTION refuse(words text, code text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN \
        PERFORM nextval('s'); RAISE '%', words USING ERRCODE = code, DETAIL = '1 1 postgres'; END $$";
    let errors = [
        ("sorry: another transaction changed what this one had read", "40001"),
        ("the transaction was not committed: a function or a view needed more of its session", "40001"),
        ("the transaction was not committed: database \"pg_access\" was created meanwhile", "40001"),
        ("a definition in a function whose call is sent with COMMIT is not supported", "0A000"),
    ];
    let servers = Servers::start().await?;
    for number in 0..8 {
        let mut ours = servers.in_new_databases(number).await?.ours;
        ours.run(REFUSE).await?;
        for ((words, code), runs) in errors.into_iter().zip(1..) {
            // It leaves a block behind, so our own client does not send it again.
            let reply = ours
                .send(&Request::parse(&format!("BEGIN; SELECT refuse('{words}', '{code}'); COMMIT")))
                .await?;
            assert_eq!((&*reply.state, &*reply.message), (code, words));
            ours.run("ROLLBACK").await?;
            let drawn = ours.send(&Request::parse("SELECT last_value FROM s")).await?;
            assert_eq!(drawn.lines[1], format!("'{runs}'"), "{words}");
        }
    }
    Ok(())
}
