//! What is left when a COMMIT fails, or is never reached.

use lab::client::{Failure, Statement, Style};

use super::{SECOND, behind, function, on_three_nodes, two_after};

#[test]
fn a_deferred_triggers_draw_is_kept_across_databases() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "CREATE SEQUENCE s; {};
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON noise INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()",
            function("late()", "trigger", "RAISE 'see case %', nextval('s')")
        );
        let (mut client, _) = two_after(cluster, &set_up).await;
        let both = "INSERT INTO noise VALUES (1); UPDATE mill.public.balance SET cents = 0";
        assert_eq!(client.say(both).await, "P0001");
        client.say(&format!("BEGIN; {both}")).await;
        assert_eq!(client.say("COMMIT").await, "P0001");
        assert_eq!(client.say("SELECT nextval('s')").await, "3");
    });
}

#[test]
fn no_id_is_told_that_a_question_takes_back() {
    on_three_nodes(async |cluster| {
        let audit = function("audit()", "void", "DELETE FROM noise; SET work_mem = '1MB'");
        let (mut first, mut second) = two_after(cluster, &format!("CREATE SEQUENCE s; {audit}")).await;
        assert_eq!(first.say("BEGIN; INSERT INTO noise VALUES (nextval('s'))").await, "");
        let rest =
            "INSERT INTO noise VALUES (nextval('s')) RETURNING n; SELECT audit(); SHOW work_mem; COMMIT";
        let Err(Failure::Refused(refusal)) = first.0.query(rest).await else { panic!("it asked nothing") };
        let next = second.say("SELECT nextval('s')").await;
        assert!(
            refusal.answers.iter().all(|answer| answer.rows[0].text(0) != Some(&next)),
            "{next} was given twice"
        );
    });
}

const CLAIM: &str = "UPDATE balance SET cents = 0 WHERE cents > 0 RETURNING cents";

fn claim_before_an_unreached_commit(claim: &str) {
    on_three_nodes(async |cluster| {
        let set_up =
            format!("CREATE SEQUENCE ids; CREATE FUNCTION claim() RETURNS int LANGUAGE sql AS '{CLAIM}'");
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        let stopped = format!("BEGIN; {claim}; SAVEPOINT s; SELECT 1 / cents FROM balance; COMMIT");
        assert_eq!(first.say(&stopped).await, "22012");
        first.say("ROLLBACK TO s").await;
        let told = behind(cluster, (&mut second, CLAIM), (&mut first, "COMMIT")).await;
        assert_eq!(told, ["", ""], "both were given the row: {claim}");
    });
}

#[test]
fn returning_locks_its_row_before_an_unreached_commit() {
    let skipping = "UPDATE balance SET cents = 0 \
        WHERE cents = (SELECT cents FROM balance FOR UPDATE SKIP LOCKED) RETURNING cents";
    for claim in [CLAIM, skipping, "SELECT claim()"] {
        claim_before_an_unreached_commit(claim);
    }
}

#[test]
fn returning_locks_its_row_in_a_pipeline_that_only_seems_whole() {
    let (key, long) = ("SELECT pg_advisory_xact_lock(1)", format!("SELECT 1 -- {}", "x".repeat(70_000)));
    for (before, pipeline) in [
        (&["BEGIN", "COMMIT AND CHAIN"][..], &[CLAIM, key][..]),
        (&["SELECT 1"], &[CLAIM, key, "BEGIN"]),
        (&["SELECT 1"], &["BEGIN", CLAIM, key, &long, "INSERT INTO noise VALUES (1)"]),
    ] {
        on_three_nodes(async |cluster| {
            let (mut first, mut second) = two_after(cluster, "SELECT").await;
            for request in [before, pipeline] {
                let statements = Vec::from_iter(request.iter().copied().map(Statement::new));
                let answers = first.0.send(Style::Pipeline, &statements).await.unwrap();
                assert_eq!(answers.len(), request.len());
            }
            let told = behind(cluster, (&mut second, CLAIM), (&mut first, "COMMIT")).await;
            assert_eq!(told, ["", ""], "both were given the row");
            let inserts = pipeline.iter().filter(|it| it.starts_with("INSERT")).count();
            assert_eq!(first.say("SELECT count(*) FROM noise").await, inserts.to_string());
        });
    }
}

#[test]
fn returning_locks_its_row_beside_a_setval() {
    claim_before_an_unreached_commit(&format!("{CLAIM}; SELECT setval('ids', 5)"));
    claim_before_an_unreached_commit(&format!("SELECT setval('ids', 5); {CLAIM}"));
}

#[test]
fn returning_locks_its_row_before_a_copy_waits_for_rows() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "SELECT").await;
        assert_eq!(second.say(&format!("BEGIN; {CLAIM}")).await, "0");
        let (claim, rows) = (format!("{CLAIM}; COPY noise FROM STDIN"), "1\n".repeat(100_000));
        let commit = async {
            cluster.sleep(3 * SECOND).await;
            second.say("COMMIT").await
        };
        let (answers, committed) = futures::join!(first.0.copy_in(&claim, rows.as_bytes()), commit);
        assert!(answers.expect("both were given the row")[0].rows.is_empty() && committed.is_empty());
        assert_eq!(first.say("SELECT count(*) FROM noise").await, "100000");
    });
}

/// A signal must not be sent twice, and a statement that has been stopped must not run again.
#[test]
fn a_transaction_that_cannot_run_again_for_its_locks_fails() {
    let (step, signal) = ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_cancel_backend(OTHER)");
    for (rest, error) in [
        (format!("{signal}; SAVEPOINT s; SELECT 1 / cents FROM balance"), "22012"),
        (
            format!("{step}; SAVEPOINT s; SET LOCAL statement_timeout = 500; SELECT pg_advisory_lock(2)"),
            "57014",
        ),
        ("SELECT pg_advisory_unlock(3); SAVEPOINT s; SELECT 1 / cents FROM balance".into(), "22012"),
    ] {
        on_three_nodes(async |cluster| {
            let (mut first, mut second) = two_after(cluster, "SELECT").await;
            let other = second.say("SELECT pg_advisory_lock(2); SELECT pg_backend_pid()").await;
            first.say("SELECT pg_advisory_lock(3)").await;
            let stopped = format!("BEGIN; {CLAIM}; {}; COMMIT", rest.replace("OTHER", &other));
            assert_eq!(first.say(&stopped).await, error, "{rest}");
            if first.say("ROLLBACK TO s").await.is_empty() {
                let told = second.say("SELECT cents FROM balance FOR UPDATE NOWAIT").await;
                assert_eq!(told, "55P03", "it went on without its lock: {rest}");
            } else {
                assert_eq!([first.say("ROLLBACK TO s").await, first.say("COMMIT").await], ["40001"; 2]);
                assert_eq!(second.say(CLAIM).await, "0");
                assert_eq!(first.say("TABLE balance").await, "0");
            }
        });
    }
}

#[test]
fn a_pipeline_that_cannot_run_again_for_its_locks_fails() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "SELECT").await;
        let signal = format!("SELECT pg_cancel_backend({})", second.say("SELECT pg_backend_pid()").await);
        let pipeline = [CLAIM, &signal, "BEGIN"].map(Statement::new);
        let failure =
            first.0.send(Style::Pipeline, &pipeline).await.expect_err("it went on without its lock");
        assert_eq!(failure.code(), Some("40001"));
        assert_eq!([first.say("TABLE balance").await, first.say("ROLLBACK").await], ["25P02", ""]);
        assert_eq!(first.say("TABLE balance").await, "100");
    });
}

#[test]
fn a_claim_that_is_undone_owes_no_lock() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "SELECT").await;
        second.say("SELECT pg_advisory_lock(2)").await;
        let wait = "SET LOCAL statement_timeout = 500; SELECT pg_advisory_lock(2)";
        let stopped = format!("BEGIN; INSERT INTO noise VALUES (1); SAVEPOINT s; {CLAIM}; {wait}; COMMIT");
        assert_eq!(first.say(&stopped).await, "57014");
        assert_eq!(first.say("ROLLBACK TO s; COMMIT; SELECT cents + n FROM balance, noise").await, "101");
    });
}
