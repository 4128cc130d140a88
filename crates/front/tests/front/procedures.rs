//! Procedures of `postgres` that use other databases, which PostgreSQL has nothing to compare with.

use tokio_postgres::Client;
use values::SqlState;

use crate::{
    Server,
    databases::{Caller, Fault},
    roles::{ask, log_in, platform},
};

const BALANCES: &str = "TABLE theirs.t; TABLE mine.t";

async fn bank() -> (Server, Client) {
    let (server, administrator) = platform().await;
    let set_up = "INSERT INTO mine.t VALUES (0); ALTER TABLE theirs.t ADD CHECK (a >= 0);
        CREATE PROCEDURE pay(payer text, payee text, cents int) LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE format('UPDATE %I.t SET a = a + $1', payee) USING cents;
          EXECUTE format('UPDATE %I.t SET a = a - $1', payer) USING cents;
          IF cents = 3 THEN RAISE 'unlucky' USING ERRCODE = 'BB003'; END IF; END $$;
        CREATE PROCEDURE sweep(payer text, INOUT moved int DEFAULT 0) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN LOOP
          EXECUTE format('SELECT a FROM %I.t', payer) INTO STRICT r;
          EXIT WHEN r.a < 2;
          EXECUTE format('UPDATE %I.t SET a = a - 2; UPDATE mine.t SET a = a + 2', payer);
          moved := moved + 2;
          IF moved = 4 THEN ROLLBACK; ELSE COMMIT; END IF; END LOOP; END $$";
    administrator.batch_execute(set_up).await.unwrap();
    (server, administrator)
}

#[tokio::test]
async fn a_payment_is_made_whole_or_not_at_all() {
    let (_server, client) = bank().await;
    client.execute("CALL pay($1, $2, $3)", &[&"theirs", &"mine", &2]).await.unwrap();
    for (call, expected) in [
        ("CALL pay('theirs', 'mine', 6)", "23514"),
        ("CALL pay('theirs', 'mine', 3)", "BB003"),
        ("CALL pay('theirs', 'mine')", "42883"),
        ("BEGIN; CALL pay('theirs', cents => 1, payee => 'mine'); TABLE mine.t; ROLLBACK", "3"),
    ] {
        assert_eq!(ask(&client, call).await, expected, "{call}");
        assert_eq!(ask(&client, BALANCES).await, "5,2", "{call}");
    }
}

#[tokio::test]
async fn a_procedure_reads_commits_and_is_replaced() {
    let (_server, client) = bank().await;
    assert_eq!(ask(&client, "SELECT; CALL sweep('theirs')").await, "2D000");
    assert_eq!(client.query_one("CALL sweep($1)", &[&"theirs"]).await.unwrap().get::<_, i32>(0), 8);
    assert_eq!(ask(&client, BALANCES).await, "1,6");
    let replace =
        "CREATE OR REPLACE PROCEDURE sweep(payer text, INOUT moved int DEFAULT 0) LANGUAGE plpgsql AS $$
        BEGIN FOR moved IN EXECUTE 'TABLE mine.t' LOOP END LOOP; END $$";
    client.batch_execute(replace).await.unwrap();
    assert_eq!(ask(&client, "CALL sweep('theirs')").await, "6");
}

#[tokio::test]
async fn a_procedure_has_only_its_callers_rights() {
    let (server, administrator) = bank().await;
    let roles = "CREATE USER clerk PASSWORD 'x'; GRANT SELECT ON DATABASE postgres, theirs TO clerk; GRANT ALL ON DATABASE mine TO clerk";
    administrator.batch_execute(roles).await.unwrap();
    let clerk = log_in(&server, "clerk", "x", "postgres").await.unwrap();
    assert_eq!(ask(&clerk, "CALL pay('mine', 'mine', 1)").await, "");
    assert_eq!(ask(&clerk, "CALL pay('theirs', 'mine', 1)").await, "42501");
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "CALL postgres.public.pay('mine', 'mine', 1)").await, "42501");
    assert_eq!(ask(&administrator, BALANCES).await, "7,0");
}

#[tokio::test]
async fn a_definition_is_in_force_at_once_on_another_node() {
    let (server, administrator) = bank().await;
    let elsewhere = Server::over(server.databases.clone(), Default::default(), Caller::Duties);
    let client = log_in(&elsewhere, "postgres", "", "postgres").await.unwrap();
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 1)").await, "");
    administrator.batch_execute("DROP PROCEDURE pay").await.unwrap();
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 1)").await, "42883");
    assert_eq!(ask(&client, BALANCES).await, "6,1");
}

/// Each makes two payments, and commits between them. The first two run across databases, and the last at its owner.
async fn callers() -> (Server, Vec<(Client, &'static str)>) {
    let (server, administrator) = platform().await;
    let set_up =
        "CREATE PROCEDURE reading() LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FOR round IN 1..2 LOOP
          EXECUTE 'SELECT a FROM theirs.t' INTO n; RAISE NOTICE 'read';
          EXECUTE 'INSERT INTO mine.t VALUES ($1)' USING round; COMMIT; END LOOP; END $$;
        CREATE PROCEDURE blind() LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE 'INSERT INTO mine.t VALUES (1)'; COMMIT; EXECUTE 'INSERT INTO mine.t VALUES (2)'; END $$";
    administrator.batch_execute(set_up).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let own = "CREATE PROCEDURE own() LANGUAGE plpgsql AS
        'BEGIN INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); END'";
    merchant.batch_execute(own).await.unwrap();
    let other = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    (server, vec![(administrator, "CALL reading()"), (other, "CALL blind()"), (merchant, "CALL own()")])
}

/// With this fault at each of the call's trips in turn: what its client is told, and what has been paid.
async fn endings(server: &Server, client: &Client, call: &str, fault: Fault) -> Vec<(String, String)> {
    let take_payments = "WITH paid AS (DELETE FROM mine.public.t RETURNING a) SELECT a FROM paid ORDER BY a";
    let mut trips = 0;
    // A session's first call also looks up its rights.
    for _ in 0..2 {
        server.databases.take_calls();
        assert_eq!(ask(client, call).await, "");
        trips = server.databases.take_calls().matches('(').count();
        assert_eq!(ask(client, take_payments).await, "1,2");
    }
    let mut endings = Vec::new();
    for trip in 0..trips {
        server.databases.fail_call(Some((trip, fault)));
        let told = ask(client, call).await;
        server.databases.fail_call(None);
        endings.push((told, ask(client, take_payments).await));
    }
    endings
}

#[tokio::test]
async fn a_call_that_has_committed_is_never_told_that_it_has_not() {
    use SqlState as S;
    let (server, callers) = callers().await;
    for (client, call) in &callers {
        for state in
            [S::RETRY, S::DEADLOCK, S::LOCK_NOT_AVAILABLE, S::OUT_OF_MEMORY, S::CANCELED, S::INTERNAL]
        {
            let endings = endings(&server, client, call, Fault::Refuse(state)).await;
            assert!(endings.iter().any(|(_, paid)| paid == "1"), "{call}: {endings:?}");
            for (told, paid) in endings {
                assert_eq!(
                    told,
                    if paid.is_empty() { state.as_str() } else { "40003" },
                    "{call} paid {paid}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_conflict_runs_a_call_again_from_its_last_commit() {
    let (server, callers) = callers().await;
    for (client, call) in &callers {
        // A call across databases first reads its definition, which no real backend answers with a conflict.
        for (told, paid) in endings(&server, client, call, Fault::Conflict).await.into_iter().skip(1) {
            assert_eq!((&*told, &*paid), ("", "1,2"), "{call}");
        }
    }
}

#[tokio::test]
async fn a_mistake_after_a_commit_keeps_its_code_and_says_that_work_stays() {
    let (_server, callers) = callers().await;
    let call = "DO 'BEGIN INSERT INTO t VALUES (1); COMMIT; RAISE sqlstate ''BB001''; END'";
    let error = callers[2].0.batch_execute(call).await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert!(
        error.code().code() == "BB001" && error.hint().is_some_and(|it| it.contains("committed")),
        "{error}"
    );
    let error = callers[2].0.batch_execute("SELECT 1 / 0").await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().hint(), None);
}

#[tokio::test]
async fn a_call_across_databases_heeds_advisory_locks() {
    let (server, caller) = bank().await;
    let holder = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let set_up = "CREATE PROCEDURE guarded(waits bool, INOUT has_run bool DEFAULT false) LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_xact_lock(1);
          IF waits THEN PERFORM pg_advisory_xact_lock(7); ELSIF NOT pg_try_advisory_xact_lock(7) THEN RETURN; END IF;
          EXECUTE 'UPDATE mine.t SET a = a + 1'; has_run := true; END $$;
        SET lock_timeout = '50ms'";
    caller.batch_execute(set_up).await.unwrap();
    for (client, query, expected) in [
        (&holder, "SELECT pg_try_advisory_lock(7)", "t"),
        (&caller, "CALL guarded(false)", "f"),
        (&caller, "CALL guarded(true)", "55P03"),
        (&holder, "SELECT pg_advisory_unlock(7)", "t"),
        (&caller, "BEGIN; CALL guarded(true)", "t"),
        (&holder, "SELECT pg_try_advisory_xact_lock(7) OR pg_try_advisory_xact_lock(1)", "f"),
        (&caller, "COMMIT", ""),
        (&holder, "SELECT pg_try_advisory_xact_lock(7) AND pg_try_advisory_xact_lock(1)", "t"),
        (&holder, "TABLE mine.t", "1"),
    ] {
        assert_eq!(ask(client, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_looping_procedure_loses_a_revoked_group() {
    let (server, administrator) = platform().await;
    let roles =
        "CREATE ROLE writers; CREATE USER worker PASSWORD 'x'; GRANT CONNECT ON DATABASE mine TO worker;
        GRANT writers TO worker; GRANT INSERT ON mine.t TO writers";
    administrator.batch_execute(roles).await.unwrap();
    let worker = log_in(&server, "worker", "x", "mine").await.unwrap();
    let owner = log_in(&server, "postgres", "secret", "mine").await.unwrap();
    let set_up = "CREATE PROCEDURE post() LANGUAGE plpgsql AS 'BEGIN LOOP INSERT INTO t VALUES (1); COMMIT; END LOOP; END'";
    owner.batch_execute(set_up).await.unwrap();
    let revoke = async {
        while ask(&administrator, "SELECT count(*) > 1 FROM mine.t").await != "t" {}
        administrator.batch_execute("REVOKE writers FROM worker").await.unwrap();
    };
    assert_eq!(ask(&worker, "SET statement_timeout = '30s'").await, "");
    assert_eq!(tokio::join!(ask(&worker, "CALL post()"), revoke).0, "42501");
    assert_eq!(ask(&worker, "INSERT INTO t VALUES (1)").await, "42501");
}

#[tokio::test]
async fn a_value_of_a_merchants_own_type_is_passed_on_but_not_taken_for_text() {
    let (_server, client) = bank().await;
    let set_up = "CREATE TYPE mine.status AS ENUM ('void', 'draft', 'sent');
        CREATE TABLE mine.invoices (status mine.status, past mine.status[], cents int);
        INSERT INTO mine.invoices VALUES ('void', '{draft}', 5)";
    client.batch_execute(set_up).await.unwrap();
    for (work, expected) in [
        ("told := r.status", "void"),
        ("told := r.status = 'void' AND r.cents > 0 AND 'sent' <> r.status AND r.past IS NOT NULL", "true"),
        ("told := r.status NOT IN ('draft', 'sent') AND 'void' IN (r.status)", "true"),
        (
            "told := format('%s of %s', r.status, r.cents + 1) || upper(r.status::text) || r.status",
            "void of 6VOIDvoid",
        ),
        ("CASE r.status WHEN 'void' THEN told := 'no'; END CASE", "no"),
        ("RAISE NOTICE '% in %', r.status, r; EXECUTE 'SELECT $1' INTO told USING r.status", "void"),
        ("told := r.status >= 'sent'", "0A000"),
        ("told := 'sent' <= r.status", "0A000"),
        ("told := 'draft' BETWEEN r.status AND 'sent'", "0A000"),
        ("told := greatest(r.status, 'draft')", "0A000"),
        ("told := coalesce(r.status, 'draft') < 'sent'", "0A000"),
        ("told := to_jsonb(r)", "0A000"),
        ("copy := r; told := copy.status > 'draft'", "0A000"),
    ] {
        let define = format!(
            "CREATE OR REPLACE PROCEDURE look(INOUT told text DEFAULT '') LANGUAGE plpgsql AS $$
            DECLARE r record; copy record; BEGIN EXECUTE 'TABLE mine.invoices' INTO r; {work}; END $$"
        );
        client.batch_execute(&define).await.unwrap();
        assert_eq!(ask(&client, "CALL look()").await, expected, "{work}");
    }
}

#[tokio::test]
async fn a_statements_error_comes_before_what_the_procedure_raises_later() {
    let (_server, client) = bank().await;
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 3)").await, "BB003");
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 5)").await, "");
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 3)").await, "23514");
    assert_eq!(ask(&client, BALANCES).await, "2,5");
}

#[tokio::test]
async fn a_procedure_across_databases_may_leave_a_cursor_open() {
    let (_server, client) = bank().await;
    let define = "CREATE PROCEDURE list(c refcursor) LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR EXECUTE 'TABLE theirs.t'; END $$";
    client.batch_execute(define).await.unwrap();
    assert_eq!(ask(&client, "BEGIN; CALL list('c'); FETCH c; COMMIT").await, "7");
}
