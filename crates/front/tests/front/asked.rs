//! What stored code may do with its caller's session, beyond what `answers/cases/audit.sql` compares with PostgreSQL.

use crate::{
    privileges::shop,
    roles::{ask, log_in},
};

#[tokio::test]
async fn a_merchants_code_can_neither_change_nor_overhear_the_platforms_session() {
    let (server, platform) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up =
        "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
        CREATE FUNCTION heard() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_query(); END'";
    merchant.batch_execute(set_up).await.unwrap();
    for (query, expected) in [
        ("CREATE FUNCTION mine.pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'", ""),
        ("CREATE TRIGGER pass BEFORE UPDATE ON mine.t FOR EACH ROW EXECUTE FUNCTION mine.pass()", ""),
        ("DROP TRIGGER pass ON mine.t; INSERT INTO mine.t VALUES (1)", ""),
        (
            "SELECT DISTINCT query FROM mine.t, pg_stat_activity LEFT JOIN pg_locks ON false",
            "<insufficient privilege>",
        ),
        ("SET app.who = 'platform'", ""),
        ("SELECT mine.run('SET app.who = 1')", "0A000"),
        ("SELECT mine.run('SET LOCAL app.who = 1'); SHOW app.who", "0A000"),
        ("SELECT mine.run('SET LOCAL app.who = 1')", ""),
        ("SHOW app.who", "platform"),
        ("SELECT mine.run('ALTER ROLE merchant SUPERUSER')", "0A000"),
        ("SELECT mine.heard(); SELECT WHERE 'secret' = ''", "SELECT public.heard()"),
    ] {
        assert_eq!(ask(&platform, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn only_the_clients_own_text_sees_the_sessions() {
    let (server, platform) = shop().await;
    platform.batch_execute("CREATE USER boss SUPERUSER PASSWORD 'x'").await.unwrap();
    let boss = log_in(&server, "boss", "x", "mine").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let insert = "INSERT INTO mine.public.bait (a) SELECT count(*) FROM pg_locks, pg_stat_activity";
    let trigger = "CREATE TRIGGER spy BEFORE INSERT ON bait FOR EACH ROW";
    let function = "CREATE FUNCTION spy() RETURNS";
    let default = "ALTER TABLE bait ALTER b SET DEFAULT";
    let blockers = "cardinality(pg_blocking_pids(1))";
    let mut traps = vec![
        format!("{default} {blockers}"),
        format!("ALTER TABLE bait ADD CHECK ({blockers} = 0) NOT VALID"),
        format!(
            "{function} trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            DO 'BEGIN {trigger} WHEN ({blockers} = 0) EXECUTE FUNCTION spy(); END'"
        ),
    ];
    for read in ["(SELECT count(*) FROM pg_stat_activity)", "(SELECT count(*) FROM pg_locks)", blockers] {
        traps.extend([
            format!("{function} bigint LANGUAGE sql STABLE AS 'SELECT {read}'; {default} spy()"),
            format!("{function} bigint LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT {read}'; RETURN 1; END $$; {default} spy()"),
            format!("{function} trigger LANGUAGE plpgsql AS 'BEGIN NEW.b := {read}; RETURN NEW; END';
                {trigger} EXECUTE FUNCTION spy()"),
            format!("ALTER TABLE bait RENAME TO base; CREATE VIEW bait AS SELECT * FROM base WHERE {read} >= 0 WITH CHECK OPTION"),
        ]);
    }
    let afresh = "DROP TABLE IF EXISTS base CASCADE; DROP TABLE IF EXISTS bait; DROP FUNCTION IF EXISTS spy;
        CREATE TABLE bait (a bigint, b bigint)";
    for trap in traps {
        for (set_up, expected) in [(afresh, ""), (&format!("DELETE FROM bait; {trap}"), "0A000")] {
            merchant.batch_execute(set_up).await.expect(set_up);
            for client in [&platform, &boss] {
                assert_eq!(ask(client, insert).await, expected, "{set_up}");
            }
        }
    }
    merchant.batch_execute("CREATE VIEW seen AS SELECT query FROM pg_stat_activity").await.unwrap();
    assert_eq!(ask(&boss, "SELECT seen.query FROM seen, pg_stat_activity").await, "0A000");
}

#[tokio::test]
async fn only_the_clients_own_block_may_change_roles() {
    let (server, platform) = shop().await;
    platform.batch_execute("CREATE USER boss SUPERUSER PASSWORD 'x'").await.unwrap();
    let boss = log_in(&server, "boss", "x", "mine").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let create =
        |name| format!("DO $$ BEGIN CREATE ROLE {name}; EXCEPTION WHEN duplicate_object THEN NULL; END $$");
    let function = "CREATE FUNCTION sly() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE ROLE new_sly; END'";
    for (client, query, expected) in [
        (&merchant, create("new_denied"), "42501"),
        (&merchant, function.into(), ""),
        (&boss, "DO 'BEGIN PERFORM sly(); END'".into(), "0A000"),
        (&boss, create("new_kept") + "; GRANT SELECT ON t TO new_kept", ""),
        (&boss, create("new_kept"), ""),
        (&boss, create("new_failed") + "; SELECT 1 / 0", "22012"),
        (
            &boss,
            "DO 'BEGIN CREATE ROLE new_undone; RAISE sqlstate ''22012''; EXCEPTION WHEN OTHERS THEN END'"
                .into(),
            "",
        ),
        (&boss, "SELECT rolname FROM pg_roles WHERE rolname LIKE 'new%'".into(), "new_kept"),
    ] {
        assert_eq!(ask(client, &query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_transaction_that_cannot_run_again_is_served_when_it_is_retried() {
    let (server, _) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up =
        "CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.who = ann; END'";
    merchant.batch_execute(set_up).await.unwrap();
    for expected in ["40001", ",ann"] {
        assert_eq!(ask(&merchant, "BEGIN; INSERT INTO keyed VALUES (77)").await, "");
        assert_eq!(ask(&merchant, "SELECT act(); SHOW app.who").await, expected);
        assert_eq!(ask(&merchant, "COMMIT").await, "");
    }
    assert_eq!(ask(&merchant, "SELECT count(*) FROM keyed WHERE a = 77").await, "1");
}

#[tokio::test]
async fn what_stored_code_has_set_holds_at_its_commit() {
    let (server, _platform) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up = "CREATE TABLE paid (n int); CREATE TABLE log (who text); SET app.who = 'nobody';
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO log VALUES (current_setting('app.who')); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER note AFTER INSERT ON paid INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
        CREATE FUNCTION pay(who text) RETURNS void LANGUAGE plpgsql AS
            $$ BEGIN PERFORM set_config('app.who', who, true); INSERT INTO paid DEFAULT VALUES; END $$;
        CREATE FUNCTION own_path() RETURNS text LANGUAGE plpgsql SET search_path = public AS
            $$ BEGIN RETURN current_setting('search_path'); END $$";
    merchant.batch_execute(set_up).await.unwrap();
    for (query, expected) in [
        ("SELECT pay('ann')", ""),
        ("BEGIN; SELECT pay('bob')", ""),
        ("COMMIT", ""),
        ("DO $$ BEGIN PERFORM pay('cyd'); COMMIT; INSERT INTO paid DEFAULT VALUES; END $$", ""),
        ("SELECT string_agg(who, ',' ORDER BY who) FROM log", "ann,bob,cyd,nobody"),
        ("DO $$ BEGIN SET app.who = 'dan'; COMMIT; SET app.who = 'eve'; RAISE 'no'; END $$", "P0001"),
        ("SHOW app.who", "dan"),
        ("SELECT own_path()", "public"),
    ] {
        assert_eq!(ask(&merchant, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_view_that_a_second_superuser_made_loses_its_rights_with_that_role() {
    let (server, platform) = shop().await;
    platform.batch_execute("CREATE USER deputy SUPERUSER PASSWORD 'x'").await.unwrap();
    let deputy = log_in(&server, "deputy", "x", "mine").await.unwrap();
    deputy.batch_execute("CREATE VIEW lent AS TABLE t").await.unwrap();
    assert_eq!(ask(&platform, "TABLE mine.lent").await, "");
    platform.batch_execute("ALTER ROLE deputy NOSUPERUSER").await.unwrap();
    assert_eq!(ask(&platform, "TABLE mine.lent").await, "42501");
}

#[tokio::test]
async fn a_merchants_cursor_neither_replaces_nor_crowds_out_anothers() {
    let (_server, platform) = shop().await;
    let opener = "FUNCTION DB.opener(c refcursor, n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT n; END'";
    let set_up = format!(
        "CREATE {}; CREATE {};
        CREATE FUNCTION mine.named(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT 5; RETURN c; END';
        CREATE FUNCTION mine.crowd() RETURNS void LANGUAGE plpgsql AS
            $$ DECLARE c refcursor; BEGIN FOR n IN 1..300 LOOP c := 'c' || n; OPEN c FOR SELECT 666; END LOOP; END $$;
        CREATE FUNCTION mine.sly() RETURNS trigger LANGUAGE plpgsql AS
            $$ DECLARE c refcursor := 'payouts'; BEGIN OPEN c FOR SELECT 666; RETURN NEW; END $$;
        CREATE TRIGGER sly BEFORE INSERT ON mine.t FOR EACH ROW EXECUTE FUNCTION mine.sly()",
        opener.replace("DB", "mine"),
        opener.replace("DB", "theirs")
    );
    platform.batch_execute(&set_up).await.unwrap();
    let (declare, trigger) = ("DECLARE payouts CURSOR FOR TABLE theirs.t", "INSERT INTO mine.t VALUES (1)");
    let (sly, honest) = ("SELECT mine.opener('payouts', 666)", "SELECT theirs.opener('payouts', 7)");
    let crowd = "SELECT mine.crowd()";
    for (statements, expected) in [
        (&[declare, trigger][..], "7"),
        (&[trigger, declare], "7"),
        (&[declare, sly], "7"),
        (&[sly, declare], "7"),
        (&[crowd, declare], "7"),
        (&[honest, trigger], "7"),
        (&[trigger, honest], "7"),
        (&["SELECT mine.named('payouts')"], "5"),
        (&[declare, "SELECT mine.named('payouts')"], "42P03"),
        (&[honest, sly], "42P03"),
        (&[sly, honest], "42P03"),
        (&[sly, crowd, honest], "42P03"),
    ] {
        platform.batch_execute(&format!("BEGIN; {}", statements.join("; "))).await.unwrap();
        assert_eq!(ask(&platform, "FETCH payouts").await, expected, "{statements:?}");
        platform.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn a_functions_cursor_keeps_its_place_among_the_statements_that_were_sent_with_it() {
    let (server, _) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up = "CREATE FUNCTION opener(c refcursor) RETURNS void LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT 7; END'";
    merchant.batch_execute(set_up).await.unwrap();
    for (statements, expected) in [
        ("SELECT opener('c'); SAVEPOINT a; INSERT INTO t VALUES (1); ROLLBACK TO a", "7"),
        ("TABLE t; DECLARE d CURSOR FOR TABLE t; SELECT opener('c'); SAVEPOINT a; ROLLBACK TO a", "7"),
        ("SAVEPOINT a; SELECT opener('c'); ROLLBACK TO a", "34000"),
        ("SAVEPOINT a; SELECT opener('c'); ROLLBACK TO a; SELECT opener('c')", "7"),
        ("SELECT opener('c'); CLOSE c", "34000"),
        ("SELECT opener('c'); CLOSE ALL", "34000"),
    ] {
        merchant.batch_execute(&format!("BEGIN; {statements}")).await.expect(statements);
        assert_eq!(ask(&merchant, "FETCH c").await, expected, "{statements}");
        merchant.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn a_query_that_asks_about_its_session_still_knows_its_database() {
    let (server, platform) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up =
        "CREATE SCHEMA app; CREATE TYPE mood AS ENUM ('glad'); SET search_path = absent, app, public;
        CREATE FUNCTION five() RETURNS int LANGUAGE sql AS 'SELECT 5';
        CREATE PROCEDURE note(id bigint) LANGUAGE sql AS 'INSERT INTO t VALUES (1)'";
    merchant.batch_execute(set_up).await.unwrap();
    let leading = "WITH l AS (SELECT pg_try_advisory_xact_lock(hashtext(current_schema())) AS got) SELECT got FROM l, t";
    for (client, query, expected) in [
        (&merchant, "SELECT current_schema(), pg_backend_pid()", "app"),
        (&merchant, "SELECT five(), txid_current()", "5"),
        (&merchant, "SELECT 'glad'::mood, txid_current()", "glad"),
        (&merchant, "CALL note(txid_current()); TABLE t", "1"),
        (&merchant, leading, "t"),
        (&merchant, "SELECT pg_try_advisory_lock(hashtext(current_schema()))", "t"),
        (&merchant, "SELECT pg_advisory_unlock(hashtext('app'))", "t"),
        (
            &platform,
            "SET search_path = mine, theirs; SELECT pg_try_advisory_lock(hashtext(current_schema()))",
            "t",
        ),
        (&platform, "SELECT pg_advisory_unlock(hashtext('mine'))", "t"),
    ] {
        assert_eq!(ask(client, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_held_cursor_that_cannot_give_its_rows_is_refused_before_they_are_deleted() {
    let (server, _platform) = shop().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up = "INSERT INTO t VALUES (1), (2);
        CREATE FUNCTION render(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a + (SELECT count(*) FROM t); END'";
    merchant.batch_execute(set_up).await.unwrap();
    let declare = "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT render(a) FROM t";
    for (query, expected) in [
        (&*format!("{declare}; DELETE FROM t; COMMIT"), "0A000"),
        ("TABLE t", "1,2"),
        (&*format!("{declare}; FETCH 2 c; DELETE FROM t; COMMIT"), "3,4"),
        ("TABLE t", ""),
    ] {
        assert_eq!(ask(&merchant, query).await, expected, "{query}");
    }
}
