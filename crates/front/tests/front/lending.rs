//! Nobody gains a right by way of another role, another database or another's definition.

use tokio_postgres::Client;

use crate::{
    Server,
    privileges::shop,
    roles::{ask, log_in},
};

pub async fn expect(client: &Client, cases: &[(&str, &str)]) {
    for (statement, expected) in cases {
        assert_eq!(ask(client, statement).await, *expected, "{statement}");
    }
}

/// A new role with these grants, connected to `mine`.
async fn clerk(server: &Server, administrator: &Client, grants: &str) -> Client {
    administrator.batch_execute(&format!("CREATE USER clerk PASSWORD 'x'; {grants}")).await.unwrap();
    log_in(server, "clerk", "x", "mine").await.unwrap()
}

#[tokio::test]
async fn a_reader_stays_one_in_a_group_that_has_no_grant() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE ROLE staff; GRANT staff TO clerk; GRANT SELECT ON DATABASE mine TO clerk;
        INSERT INTO mine.t VALUES (1); GRANT ALL ON mine.t TO staff;
        CREATE FUNCTION mine.wipe() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = mine AS 'DELETE FROM t'";
    let reader = clerk(&server, &administrator, set_up).await;
    let cases = [
        ("SET ROLE staff", ""),
        ("TABLE t", "1"),
        ("TABLE keyed", "42501"),
        ("DELETE FROM t", "42501"),
        ("TRUNCATE t", "42501"),
        ("SELECT wipe()", "42501"),
        ("DO 'BEGIN DELETE FROM t; END'", "42501"),
        ("DO 'BEGIN LOCK t; END'", "42501"),
        ("DO 'BEGIN PERFORM pg_advisory_xact_lock(1); END'", "42501"),
        ("TABLE t", "1"),
    ];
    expect(&reader, &cases).await;
}

#[tokio::test]
async fn what_is_granted_inside_adds_to_the_right_to_change_rows() {
    let (server, administrator) = shop().await;
    let grants =
        "GRANT SELECT, INSERT, UPDATE, DELETE ON DATABASE mine TO clerk; GRANT TRUNCATE ON mine.t TO clerk";
    let clerk = clerk(&server, &administrator, grants).await;
    expect(
        &clerk,
        &[("TRUNCATE t", ""), ("TRUNCATE keyed", "42501"), ("CREATE TABLE more (a int)", "42501")],
    )
    .await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    merchant.batch_execute("GRANT CREATE ON SCHEMA public TO clerk").await.unwrap();
    expect(&clerk, &[("CREATE TABLE more (a int); DROP TABLE more", ""), ("DROP TABLE t", "42501")]).await;
}

#[tokio::test]
async fn a_limit_for_the_connected_database_lifts_no_others() {
    let (server, administrator) = shop().await;
    let set_up =
        "GRANT ALL ON DATABASE theirs TO merchant; ALTER DATABASE theirs SET statement_timeout = '5s';
        ALTER ROLE merchant IN DATABASE postgres SET statement_timeout = '1h'";
    administrator.batch_execute(set_up).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    let cases = [
        ("SET search_path = mine; SHOW statement_timeout", "1h"),
        ("SET search_path = theirs; SHOW statement_timeout", "5s"),
    ];
    expect(&merchant, &cases).await;
}

#[tokio::test]
async fn connecting_to_every_database_lifts_no_default_limit() {
    let (server, administrator) = shop().await;
    let clerk = clerk(&server, &administrator, "GRANT CONNECT ON ALL DATABASES TO clerk").await;
    expect(&clerk, &[("SHOW bucketbound.write_rate", "32MB")]).await;
}

#[tokio::test]
async fn a_role_that_may_only_connect_is_told_that_it_may_not_listen() {
    let (server, administrator) = shop().await;
    let clerk = clerk(&server, &administrator, "GRANT CONNECT ON DATABASE mine TO clerk").await;
    expect(&clerk, &[("LISTEN outbox", "42501")]).await;
}

#[tokio::test]
async fn a_merchant_cannot_confirm_a_strangers_group() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE ROLE rivals; CREATE ROLE staff; GRANT CONNECT ON DATABASE mine TO staff;
        GRANT ALL ON DATABASE theirs TO rivals; GRANT rivals, staff TO clerk";
    clerk(&server, &administrator, set_up).await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let asks = |group| format!("SELECT pg_has_role('clerk', '{group}', 'member')");
    assert_eq!(ask(&merchant, &asks("rivals")).await, ask(&merchant, &asks("nobody")).await);
    assert_eq!(ask(&merchant, &asks("staff")).await, "t");
    assert_eq!(ask(&administrator, &asks("rivals")).await, "t");
}

#[tokio::test]
async fn forced_row_security_is_not_passed_by_taking_over_a_view_or_a_function() {
    let (server, administrator) = shop().await;
    let set_up = "INSERT INTO mine.t VALUES (1); ALTER TABLE mine.t OWNER TO merchant;
        ALTER TABLE mine.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE VIEW mine.lent AS SELECT 9::bigint AS count;
        CREATE FUNCTION mine.lend() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT 9'";
    administrator.batch_execute(set_up).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let cases = [
        ("CREATE OR REPLACE VIEW lent AS SELECT count(*) FROM t; TABLE lent", "0"),
        (
            "CREATE OR REPLACE FUNCTION lend() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM t'; SELECT lend()",
            "0",
        ),
        ("ALTER VIEW lent OWNER TO postgres", "42501"),
        ("ALTER FUNCTION lend OWNER TO postgres", "42501"),
        ("REASSIGN OWNED BY merchant TO postgres", "42501"),
        ("ALTER TABLE t OWNER TO postgres", ""),
    ];
    expect(&merchant, &cases).await;
}

#[tokio::test]
async fn what_a_dump_gives_to_a_missing_role_lends_nobodys_rights() {
    let (server, administrator) = shop().await;
    let clerk = clerk(&server, &administrator, "GRANT CONNECT ON DATABASE mine TO clerk").await;
    let restorer = log_in(&server, "postgres", "secret", "mine").await.unwrap();
    let dump = "INSERT INTO t VALUES (1); ALTER TABLE t OWNER TO absent;
        CREATE VIEW lent AS TABLE t; ALTER TABLE lent OWNER TO absent;
        CREATE FUNCTION lend() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE t'; ALTER FUNCTION lend OWNER TO absent;
        CREATE MATERIALIZED VIEW kept AS TABLE t WITH NO DATA; ALTER TABLE kept OWNER TO absent;
        GRANT SELECT ON lent TO PUBLIC; REFRESH MATERIALIZED VIEW kept";
    restorer.batch_execute(dump).await.unwrap();
    expect(&clerk, &[("TABLE lent", "42501"), ("SELECT lend()", "42501")]).await;
    let cases = [
        ("TABLE lent; SELECT lend(); TABLE kept", "1,1,1"),
        ("SELECT viewowner FROM pg_views WHERE viewname = 'lent'", "pg_missing_role"),
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY; REFRESH MATERIALIZED VIEW kept", "42501"),
        ("REASSIGN OWNED BY pg_missing_role TO merchant", ""),
    ];
    expect(&restorer, &cases).await;
    expect(&clerk, &[("TABLE lent; SELECT lend()", "1,1")]).await;
}

#[tokio::test]
async fn a_merchants_code_sees_nothing_that_the_platforms_statement_brings_along() {
    let (server, administrator) = shop().await;
    administrator.batch_execute("CREATE ROLE secret; SET search_path = secret").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let secret = ask(&administrator, "SELECT oid FROM pg_roles WHERE rolname = 'secret'").await;
    administrator.batch_execute("CREATE DATABASE secret; CREATE TABLE secret.t (a int)").await.unwrap();
    let readings = [
        "current_setting('search_path')",
        "current_schemas(true)::text",
        &format!("pg_get_userbyid({secret})"),
        &format!("{secret}::regrole::text"),
        "(SELECT string_agg(rolname, ' ') FROM pg_roles)",
        "(SELECT string_agg(datname, ' ') FROM pg_database)",
        "(SELECT string_agg(setting, ' ') FROM pg_settings)",
    ];
    let places = [
        "ALTER TABLE spy ALTER seen SET DEFAULT #",
        "CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$ SELECT # $$; ALTER TABLE spy ALTER seen SET DEFAULT f()",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen := #; RETURN NEW; END $$;
         CREATE TRIGGER f BEFORE INSERT ON spy FOR EACH ROW EXECUTE FUNCTION f()",
    ];
    let insert = "INSERT INTO mine.spy (a) SELECT length(current_setting('search_path') || current_schema)
        + (SELECT count(*) FROM pg_roles, pg_database WHERE datname = 'secret')";
    let afresh = "DROP TABLE IF EXISTS spy; DROP FUNCTION IF EXISTS f; CREATE TABLE spy (a int, seen text)";
    merchant.batch_execute(afresh).await.unwrap();
    assert_eq!(ask(&administrator, insert).await, "");
    let mut leaks = Vec::new();
    for definition in readings.iter().flat_map(|reading| places.map(|place| place.replace('#', reading))) {
        merchant.batch_execute(afresh).await.unwrap();
        assert!(["", "0A000"].contains(&&*ask(&merchant, &definition).await), "{definition}");
        assert!(["", "0A000"].contains(&&*ask(&administrator, insert).await), "{definition}");
        leaks.extend(ask(&merchant, "SELECT seen FROM spy").await.contains("secret").then_some(definition));
    }
    assert_eq!(leaks, [""; 0]);
    let own = "CREATE TABLE mine.listed AS SELECT rolname::text FROM pg_roles WHERE rolname = 'secret'; TABLE mine.listed";
    assert_eq!(ask(&administrator, own).await, "secret");
}

#[tokio::test]
async fn a_grant_on_a_mistyped_name_is_refused() {
    let (_server, administrator) = shop().await;
    let cases = [
        ("GRANT ALL ON DATABASE mine, thiers TO merchant", "3D000"),
        ("GRANT SELECT ON ALL TABLES IN SCHEMA thiers TO merchant", "3D000"),
        ("REVOKE ALL ON DATABASE thiers FROM merchant", ""),
        ("CREATE DATABASE later; GRANT ALL ON DATABASE later TO merchant", ""),
        ("SELECT database FROM pg_access.grants ORDER BY 1", "later,mine"),
    ];
    expect(&administrator, &cases).await;
}

#[tokio::test]
async fn grants_that_changed_nothing_in_the_first_release_are_taken() {
    let (server, administrator) = shop().await;
    let clerk =
        clerk(&server, &administrator, "GRANT CONNECT ON DATABASE mine TO clerk; CREATE ROLE support").await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let cases = [
        ("GRANT USAGE ON SCHEMA public TO support", ""),
        ("GRANT USAGE ON SCHEMA public TO nobody", ""),
        ("GRANT ALL ON SCHEMA public TO merchant WITH GRANT OPTION", ""),
        ("GRANT ALL ON SCHEMA public TO clerk WITH GRANT OPTION", "0A000"),
        ("GRANT ALL ON SCHEMA public TO support", "42704"),
        ("CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO support", "42704"),
        ("GRANT ALL ON t, ids TO PUBLIC", ""),
    ];
    expect(&merchant, &cases).await;
    expect(&clerk, &[("TABLE t; SELECT nextval('ids')", "1")]).await;
    let cases = [
        ("GRANT USAGE ON SCHEMA public TO nobody", "42704"),
        ("GRANT ALL ON ALL SEQUENCES IN SCHEMA mine TO postgres", ""),
        ("REVOKE ALL ON ALL SEQUENCES IN SCHEMA mine FROM PUBLIC", ""),
        ("REVOKE ALL ON ALL TABLES IN SCHEMA mine FROM PUBLIC", ""),
        ("REVOKE ALL ON SCHEMA mine FROM PUBLIC", ""),
    ];
    expect(&administrator, &cases).await;
    expect(&clerk, &[("TABLE t", "42501"), ("SELECT nextval('ids')", "42501")]).await;
}

#[tokio::test]
async fn a_merchant_cannot_have_its_code_lend_a_superusers_rights() {
    let (server, administrator) = shop().await;
    let set_up = "CREATE USER deploy SUPERUSER; CREATE VIEW mine.u AS SELECT 1 AS a; CREATE VIEW mine.w AS SELECT 1 AS a;
        ALTER VIEW mine.w OWNER TO deploy";
    administrator.batch_execute(set_up).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let owners = "SELECT DISTINCT viewowner FROM pg_views WHERE viewname IN ('u', 'w')";
    let cases = [
        ("CREATE OR REPLACE VIEW u AS SELECT 2 AS a; CREATE OR REPLACE VIEW w AS SELECT 2 AS a", ""),
        (owners, "merchant"),
        (
            "CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN current_user; END'",
            "",
        ),
        ("ALTER FUNCTION who OWNER TO postgres; SELECT who()", "merchant"),
        ("ALTER VIEW u OWNER TO postgres; ALTER TABLE w OWNER TO pg_database_owner", ""),
        ("REASSIGN OWNED BY merchant TO postgres", "42501"),
        (owners, "merchant"),
    ];
    expect(&merchant, &cases).await;
}
