//! A role gets each privilege that was named, and no other.

use std::pin::pin;

use futures::SinkExt;
use tokio_postgres::Client;

use crate::{
    Server,
    roles::{ask, log_in, platform},
};

const OPTIONAL: [&str; 5] = ["INSERT", "UPDATE", "DELETE", "TRUNCATE", "CREATE"];
/// Each with all that it needs besides SELECT.
const STATEMENTS: &[(&str, &[&str])] = &[
    ("SELECT * FROM t", &[]),
    ("EXPLAIN TABLE t", &[]),
    ("INSERT INTO t VALUES (1)", &["INSERT"]),
    ("INSERT INTO keyed VALUES (1) ON CONFLICT DO NOTHING", &["INSERT"]),
    ("INSERT INTO keyed VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 2", &["INSERT", "UPDATE"]),
    ("SELECT a FROM t FOR UPDATE SKIP LOCKED", &["UPDATE"]),
    ("UPDATE t SET a = 1", &["UPDATE"]),
    ("SELECT setval('ids', 5)", &["UPDATE"]),
    ("DELETE FROM t", &["DELETE"]),
    ("DELETE FROM v", &["DELETE"]),
    ("EXPLAIN ANALYZE DELETE FROM t", &["DELETE"]),
    ("WITH gone AS (DELETE FROM t) SELECT 1", &["DELETE"]),
    ("WITH gone AS (DELETE FROM t RETURNING a) INSERT INTO keyed SELECT a FROM gone", &["INSERT", "DELETE"]),
    ("MERGE INTO t USING keyed k ON t.a = k.a WHEN MATCHED THEN DELETE", &["DELETE"]),
    ("SELECT empty()", &["DELETE"]),
    ("DO 'BEGIN PERFORM FROM t; END'", &[]),
    ("DO 'BEGIN INSERT INTO t VALUES (1); PERFORM empty(); END'", &["INSERT", "DELETE"]),
    ("DO $$ BEGIN EXECUTE 'DROP TABLE keyed'; END $$", &["CREATE"]),
    ("TRUNCATE t", &["TRUNCATE"]),
    ("DROP TABLE keyed", &["CREATE"]),
    ("ALTER TABLE t ADD b int", &["CREATE"]),
    ("CREATE TABLE u AS SELECT 1", &["CREATE"]),
    ("COMMENT ON TABLE t IS 'mine'", &["CREATE"]),
    ("ALTER SEQUENCE ids RESTART", &["CREATE"]),
    ("SET session_replication_role = replica; DELETE FROM t", &["DELETE", "CREATE"]),
];

pub async fn shop() -> (Server, Client) {
    let (server, administrator) = platform().await;
    let more = "CREATE TABLE mine.keyed (a int PRIMARY KEY); CREATE SEQUENCE mine.ids; CREATE VIEW mine.v AS SELECT a FROM mine.t;
        CREATE FUNCTION mine.empty() RETURNS void LANGUAGE sql SET search_path = mine AS 'DELETE FROM t'";
    administrator.batch_execute(more).await.unwrap();
    (server, administrator)
}

/// Makes a new role, which `grants` calls WHO, and sees that it can do just what `held` allows.
async fn check(server: &Server, administrator: &Client, role: &str, grants: &str, held: &[&str]) -> Client {
    let set_up = format!("CREATE USER WHO PASSWORD 'x'; {grants}").replace("WHO", role);
    administrator.batch_execute(&set_up).await.expect(&set_up);
    let client = log_in(server, role, "x", "mine").await.unwrap();
    for (statement, needed) in STATEMENTS {
        let outcome = client.batch_execute(&format!("BEGIN; {statement}")).await;
        let expected = needed.iter().any(|it| !held.contains(it)).then_some("42501");
        assert_eq!(
            outcome.as_ref().err().map(|it| it.code().unwrap().code()),
            expected,
            "{grants}: {statement}"
        );
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    for name in OPTIONAL {
        let (kind, object) = if name == "CREATE" { ("schema", "public") } else { ("table", "t") };
        let said = ask(&client, &format!("SELECT has_{kind}_privilege('{object}', '{name}')")).await;
        assert_eq!(said, if held.contains(&name) { "t" } else { "f" }, "{grants}: {name}");
    }
    // This driver cannot go on after a COPY that is refused before its first row.
    let loader = log_in(server, role, "x", "mine").await.unwrap();
    let copied = async {
        let mut sink = pin!(loader.copy_in("COPY t FROM STDIN").await?);
        sink.send(&b"1\n"[..]).await?;
        sink.finish().await
    };
    let copied = copied.await.map_err(|it| it.code().unwrap().code().to_owned());
    assert_eq!(copied, if held.contains(&"INSERT") { Ok(1) } else { Err("42501".into()) }, "{grants}: COPY");
    administrator.batch_execute("DELETE FROM mine.t").await.unwrap();
    client
}

#[tokio::test]
async fn every_set_of_privileges_allows_just_what_it_names() {
    let (server, administrator) = shop().await;
    for set in 0..1 << OPTIONAL.len() {
        let optional = (0..OPTIONAL.len()).filter(|bit| set >> bit & 1 == 1).map(|bit| OPTIONAL[bit]);
        let held = Vec::from_iter(optional.chain(["SELECT"]));
        let grant = format!("GRANT {} ON DATABASE mine TO WHO", held.join(", "));
        check(&server, &administrator, &format!("r{set}"), &grant, &held).await;
    }
}

#[tokio::test]
async fn a_role_that_may_only_add_rows_cannot_keep_writers_waiting() {
    let (server, administrator) = shop().await;
    let client =
        check(&server, &administrator, "adder", "GRANT SELECT, INSERT ON DATABASE mine TO WHO", &["INSERT"])
            .await;
    for (lock, expected) in [
        ("TABLE t FOR SHARE", "42501"),
        ("LOCK t", "42501"),
        ("EXPLAIN DELETE FROM t", "42501"),
        ("LOCK t IN ROW EXCLUSIVE MODE", ""),
    ] {
        assert_eq!(ask(&client, &format!("ROLLBACK; BEGIN; {lock}")).await, expected, "{lock}");
    }
}

#[tokio::test]
async fn row_security_keeps_out_all_but_those_who_could_turn_it_off() {
    let (server, administrator) = shop().await;
    let grant = "GRANT SELECT, INSERT, UPDATE, DELETE ON DATABASE mine TO WHO";
    let clerk = check(&server, &administrator, "clerk", grant, &OPTIONAL[..3]).await;
    let owner = check(&server, &administrator, "owner", "GRANT ALL ON DATABASE mine TO WHO", &OPTIONAL).await;
    owner.batch_execute("INSERT INTO t VALUES (1); ALTER TABLE t ENABLE ROW LEVEL SECURITY").await.unwrap();
    for statement in ["TABLE t", "UPDATE t SET a = 2 RETURNING a", "DELETE FROM t", "SELECT empty()"] {
        assert_eq!(ask(&clerk, statement).await, "", "{statement}");
    }
    assert_eq!(ask(&clerk, "INSERT INTO t VALUES (1)").await, "42501");
    assert_eq!(ask(&owner, "TABLE t").await, "1");
}

#[tokio::test]
async fn a_role_that_may_only_connect_has_what_is_granted_inside() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE ROLE staff; CREATE USER clerk PASSWORD 'x' NOINHERIT IN ROLE staff; GRANT CONNECT ON DATABASE mine TO clerk, staff";
    administrator.batch_execute(set_up).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    merchant
        .batch_execute(
            "INSERT INTO keyed VALUES (5); GRANT SELECT ON keyed TO clerk; GRANT INSERT ON t TO staff",
        )
        .await
        .unwrap();
    let clerk = log_in(&server, "clerk", "x", "mine").await.unwrap();
    for (statement, expected) in [
        ("TABLE keyed", "5"),
        ("TABLE t", "42501"),
        ("INSERT INTO t VALUES (1)", "42501"),
        ("CREATE TABLE more ()", "42501"),
        ("SET ROLE merchant", "42501"),
        ("SET ROLE postgres", "42501"),
        ("SET SESSION AUTHORIZATION merchant", "42501"),
        ("SELECT set_config('role', 'merchant', false)", "42501"),
        ("GRANT merchant TO clerk", "42501"),
        ("ALTER ROLE clerk BYPASSRLS", "42501"),
        ("SELECT current_user", "clerk"),
        ("SET ROLE staff; INSERT INTO t VALUES (1)", ""),
        ("TABLE keyed", "42501"),
    ] {
        assert_eq!(ask(&clerk, statement).await, expected, "{statement}");
    }
    administrator.batch_execute("REVOKE staff FROM clerk").await.unwrap();
    let outside = log_in(&server, "clerk", "x", "postgres").await.unwrap();
    assert_eq!(ask(&clerk, "INSERT INTO t VALUES (1)").await, "42501");
    for (statement, expected) in
        [("TABLE mine.keyed", "5"), ("TABLE mine.t", "42501"), ("TABLE theirs.t", "42501")]
    {
        assert_eq!(ask(&outside, statement).await, expected, "{statement}");
    }

    let again = "GRANT ALL ON DATABASE mine TO clerk; DROP ROLE clerk;
        CREATE USER clerk PASSWORD 'x'; GRANT CONNECT ON DATABASE mine TO clerk";
    administrator.batch_execute(again).await.unwrap();
    let namesake = log_in(&server, "clerk", "x", "mine").await.unwrap();
    assert_eq!(ask(&namesake, "TABLE keyed").await, "42501");
}

#[tokio::test]
async fn views_and_functions_lend_only_what_their_owner_still_has() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE USER clerk PASSWORD 'x'; GRANT CONNECT ON DATABASE mine TO clerk; CREATE ROLE staff;
        GRANT ALL ON DATABASE mine TO staff; INSERT INTO mine.keyed VALUES (5); ALTER TABLE mine.keyed ENABLE ROW LEVEL SECURITY;
        CREATE ROLE seeing; CREATE POLICY whole ON mine.keyed TO staff, seeing USING (true);
        CREATE VIEW mine.lent AS SELECT max(a) FROM mine.keyed; GRANT SELECT ON mine.lent TO PUBLIC;
        CREATE FUNCTION mine.lend() RETURNS int LANGUAGE sql SECURITY DEFINER SET search_path = mine AS 'SELECT max(a) FROM keyed'";
    administrator.batch_execute(set_up).await.unwrap();
    let all = "IN ROLE seeing; GRANT ALL ON DATABASE mine TO lender";
    for (given, taken, left) in [
        (all, "REVOKE ALL ON DATABASE mine FROM lender", "42501"),
        (all, "DROP ROLE lender", "42501"),
        (all, "DROP ROLE lender; CREATE ROLE lender SUPERUSER", "42501"),
        ("SUPERUSER", "ALTER ROLE lender NOSUPERUSER", "42501"),
        ("BYPASSRLS; GRANT SELECT ON DATABASE mine TO lender", "ALTER ROLE lender NOBYPASSRLS", "0"),
        ("IN ROLE staff", "REVOKE staff FROM lender", "42501"),
        ("IN ROLE staff", "REVOKE ALL ON DATABASE mine FROM staff", "42501"),
    ] {
        let make = format!(
            "ALTER VIEW mine.lent OWNER TO postgres; ALTER FUNCTION mine.lend OWNER TO postgres;
             DROP ROLE IF EXISTS lender; CREATE ROLE lender {given};
             ALTER VIEW mine.lent OWNER TO lender; ALTER FUNCTION mine.lend OWNER TO lender"
        );
        for (change, expected) in [(&*make, "5"), (taken, left)] {
            administrator.batch_execute(change).await.unwrap();
            let clerk = log_in(&server, "clerk", "x", "mine").await.unwrap();
            for query in ["SELECT coalesce(max, 0) FROM mine.lent", "SELECT coalesce(mine.lend(), 0)"] {
                // After a definition, the node knows of no lenders until the database asks.
                administrator.batch_execute("COMMENT ON VIEW mine.lent IS NULL").await.unwrap();
                assert_eq!(ask(&administrator, query).await, expected, "{change}: {query}");
            }
            for query in ["SELECT coalesce(max, 0) FROM lent", "SELECT coalesce(lend(), 0)"] {
                assert_eq!(ask(&clerk, query).await, expected, "{change}: {query}");
            }
        }
    }
}

#[tokio::test]
async fn a_refused_update_shows_no_column_that_its_role_may_not_read() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE USER clerk PASSWORD 'x'; GRANT CONNECT ON DATABASE mine TO clerk;
        CREATE TABLE mine.cards (id int PRIMARY KEY, number text, tries int NOT NULL CHECK (tries < 5));
        INSERT INTO mine.cards VALUES (1, 'secret', 0); GRANT UPDATE (tries) ON mine.cards TO clerk";
    administrator.batch_execute(set_up).await.unwrap();
    let clerk = log_in(&server, "clerk", "x", "mine").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    for update in ["UPDATE cards SET tries = 9", "UPDATE cards SET tries = NULL"] {
        let caught = format!(
            "DO $$ DECLARE said text; BEGIN {update};
             EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS said = PG_EXCEPTION_DETAIL; RAISE '%', said; END $$"
        );
        for statement in [update, &caught] {
            for (client, may_read) in [(&clerk, false), (&merchant, true)] {
                let error = format!("{:?}", client.batch_execute(statement).await.unwrap_err());
                assert_eq!(error.contains("secret"), may_read, "{error}");
            }
        }
    }
}

#[tokio::test]
async fn grants_add_up_and_revokes_take_away() {
    let (server, administrator) = shop().await;
    let cases: [(&str, &[&str]); 6] = [
        ("GRANT SELECT, INSERT, UPDATE, DELETE ON ALL DATABASES TO WHO", &OPTIONAL[..3]),
        ("GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA mine TO WHO", &OPTIONAL[..1]),
        ("GRANT SELECT ON DATABASE mine TO WHO; GRANT DELETE ON DATABASE mine TO WHO", &["DELETE"]),
        (
            "GRANT SELECT, INSERT ON ALL DATABASES TO WHO; GRANT SELECT, UPDATE ON DATABASE mine TO WHO",
            &OPTIONAL[..2],
        ),
        ("GRANT ALL ON DATABASE mine TO WHO; REVOKE CREATE ON ALL DATABASES FROM WHO", &OPTIONAL[..4]),
        ("GRANT ALL ON DATABASE mine TO WHO; REVOKE INSERT, UPDATE, DELETE ON DATABASE mine FROM WHO", &[]),
    ];
    for (number, (grants, held)) in cases.into_iter().enumerate() {
        let client = check(&server, &administrator, &format!("r{number}"), grants, held).await;
        assert_eq!(ask(&client, "DROP DATABASE theirs").await, "42501");
        assert_eq!(ask(&client, "CREATE DATABASE another").await, "42501");
    }
    assert_eq!(ask(&administrator, "GRANT INSERT ON DATABASE theirs TO merchant").await, "0A000");
}

#[tokio::test]
async fn grants_that_were_stored_without_a_list_of_privileges_still_hold() {
    let (server, administrator) = shop().await;
    administrator.batch_execute("GRANT SELECT ON DATABASE theirs TO merchant").await.unwrap();
    server
        .databases
        .run_directly("pg_access", "ALTER TABLE grants DROP COLUMN privileges, DROP COLUMN connects")
        .await;
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    assert_eq!(ask(&merchant, "CREATE TABLE mine.more (a int); SELECT a FROM theirs.t").await, "7");
    assert_eq!(ask(&merchant, "DELETE FROM theirs.t").await, "42501");

    administrator.batch_execute("REVOKE CREATE ON DATABASE mine FROM merchant").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "TRUNCATE more").await, "");
    assert_eq!(ask(&merchant, "DROP TABLE more").await, "42501");
}

#[tokio::test]
async fn no_catalog_gives_a_dropped_roles_name() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE ROLE gone; GRANT ALL ON DATABASE mine TO gone; GRANT SELECT ON mine.t TO gone; ALTER TABLE mine.keyed OWNER TO gone;
        CREATE POLICY own ON mine.t TO gone USING (true)";
    administrator.batch_execute(set_up).await.unwrap();
    administrator.batch_execute("DROP ROLE gone; CREATE ROLE gone").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let shown = "SELECT relacl FROM pg_class WHERE relname = 't'; SELECT tableowner FROM pg_tables WHERE tablename = 'keyed';
        SELECT roles FROM pg_policies";
    assert_eq!(ask(&merchant, shown).await, "{postgres=arwdDxt/postgres},pg_dropped_role,{pg_dropped_role}");
    assert_eq!(ask(&merchant, "CREATE POLICY restored ON t TO pg_dropped_role USING (true)").await, "");
}

#[tokio::test]
async fn a_closed_schema_and_a_closed_sequence_give_postgres_errors() {
    let (server, administrator) = shop().await;
    administrator
        .batch_execute("CREATE USER clerk PASSWORD 'x'; GRANT CONNECT ON DATABASE mine TO clerk")
        .await
        .unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let set_up = "CREATE SCHEMA closed; CREATE TABLE closed.own (a int); CREATE TABLE closed.t (a int); GRANT SELECT ON t TO clerk";
    merchant.batch_execute(set_up).await.unwrap();
    let clerk = log_in(&server, "clerk", "x", "mine").await.unwrap();
    for (query, expected) in [
        ("SET search_path = closed, public", ""),
        ("TABLE own", "42P01"),
        ("TABLE closed.own", "42501"),
        ("SELECT count(*) FROM t WHERE false", "0"),
        ("SELECT pg_sequence_last_value('ids')", "42501"),
        ("SELECT count(last_value) FROM pg_sequences", "0"),
    ] {
        assert_eq!(ask(&clerk, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_merchants_code_never_runs_as_the_superuser_who_made_its_function() {
    let (server, administrator) = shop().await;
    administrator.batch_execute("CREATE USER deploy SUPERUSER PASSWORD 'x'").await.unwrap();
    let define =
        "CREATE OR REPLACE FUNCTION who() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_user; END'";
    log_in(&server, "deploy", "x", "mine").await.unwrap().batch_execute(define).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    merchant.batch_execute(&format!("{define} SECURITY DEFINER")).await.unwrap();
    assert_eq!(ask(&merchant, "SELECT who()").await, "merchant");
}
