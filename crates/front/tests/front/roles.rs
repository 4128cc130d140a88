//! Passwords, grants, and that a merchant's role learns nothing of another's database.

use std::time::Duration;

use front::Config;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::{Server, databases::Caller};

fn code(error: tokio_postgres::Error) -> String {
    error.code().map_or("closed", |code| code.code()).into()
}

pub async fn log_in(server: &Server, user: &str, password: &str, database: &str) -> Result<Client, String> {
    let mut config = tokio_postgres::Config::new();
    config.user(user).password(password).dbname(database);
    let (client, connection) = config.connect_raw(server.accept().0, NoTls).await.map_err(code)?;
    tokio::spawn(connection);
    Ok(client)
}

/// The first field of each row, or the error's code.
pub async fn ask(client: &Client, query: &str) -> String {
    let field = |message| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    client
        .simple_query(query)
        .await
        .map_or_else(code, |all| Vec::from_iter(all.into_iter().filter_map(field)).join(","))
}

/// The databases `mine` and `theirs`, and the role `merchant`, which may write the first.
pub async fn platform() -> (Server, Client) {
    let server = Server::new(Config { password: Some("secret".into()), ..Config::default() });
    let administrator = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let set_up = "CREATE DATABASE mine; CREATE TABLE mine.t (a int); CREATE DATABASE theirs; \
                  CREATE TABLE theirs.t (a int); INSERT INTO theirs.t VALUES (7); \
                  CREATE USER merchant PASSWORD 'first'; GRANT ALL ON DATABASE mine TO merchant";
    administrator.batch_execute(set_up).await.unwrap();
    (server, administrator)
}

#[tokio::test]
async fn a_login_needs_the_password() {
    let (server, administrator) = platform().await;
    for (user, password) in [("postgres", "first"), ("merchant", "secret"), ("stranger", "secret")] {
        assert_eq!(log_in(&server, user, password, "mine").await.err().unwrap(), "28P01");
    }
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "ALTER ROLE merchant PASSWORD 'second'").await, "");
    assert_eq!(log_in(&server, "merchant", "first", "mine").await.err().unwrap(), "28P01");
    log_in(&server, "merchant", "second", "mine").await.unwrap();
    assert!(
        ask(&administrator, "SELECT verifier FROM pg_access.roles").await.starts_with("SCRAM-SHA-256$4096:")
    );

    assert_eq!(ask(&administrator, "ALTER ROLE merchant NOLOGIN").await, "");
    assert_eq!(log_in(&server, "merchant", "second", "mine").await.err().unwrap(), "28000");
    assert_eq!(ask(&administrator, "CREATE ROLE merchant").await, "42710");
    assert_eq!(ask(&administrator, "GRANT ALL ON DATABASE mine TO nobody").await, "42704");
    assert_eq!(ask(&administrator, "DELETE FROM pg_access.roles").await, "42501");
}

#[tokio::test]
async fn no_route_leads_to_another_database() {
    const ROUTES: &[&str] = &[
        "SELECT * FROM DB.t",
        "SELECT * FROM \"DB\".public.t FOR UPDATE",
        "SELECT DB.t.a",
        "WITH x AS (DELETE FROM DB.t RETURNING a) SELECT * FROM x",
        "SET search_path = DB; SELECT * FROM t",
        "SELECT set_config('search_path', 'DB', true); SELECT relname FROM pg_class",
        "BEGIN; INSERT INTO mine.t VALUES (1); LOCK DB.t; COMMIT",
        "INSERT INTO mine.t SELECT * FROM DB.t",
        "CREATE VIEW mine.v AS SELECT * FROM DB.t",
        "CREATE TABLE mine.u (a int REFERENCES DB.t)",
        "SELECT to_regclass('DB.t')",
        "SELECT nextval('DB.ids')",
        "COPY DB.t TO STDOUT",
        "COPY DB.t FROM STDIN",
        "CREATE DATABASE DB",
        "DROP DATABASE IF EXISTS DB",
        "GRANT ALL ON DATABASE DB TO merchant",
        "SET ROLE postgres; SELECT * FROM DB.t",
        "SET SESSION AUTHORIZATION postgres; SELECT * FROM DB.t",
    ];
    let (server, _administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let pooled = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    // From its own database another is named in three parts, and no search path leads there.
    let in_full = ROUTES
        .iter()
        .filter(|route| !route.contains("search_path"))
        .map(|route| (&merchant, route.replace("DB.", "DB.public.").replace("mine.", "mine.public.")));
    for (merchant, route) in ROUTES.iter().map(|route| (&pooled, route.to_string())).chain(in_full) {
        let mut told = Vec::new();
        for database in ["theirs", "absent", "pg_access"] {
            let query = route.replace("DB", database);
            let error = merchant.batch_execute(&query).await.expect_err(&query);
            told.push(format!("{:?}", error.as_db_error().unwrap()).replace(database, "DB"));
            merchant.batch_execute("ROLLBACK").await.unwrap();
            drop(merchant.prepare(&query).await);
        }
        assert!(told.iter().all(|error| *error == told[0]), "{route}: {told:#?}");
    }
    for database in ["theirs", "absent"] {
        assert_eq!(log_in(&server, "merchant", "first", database).await.err().unwrap(), "42501");
    }
    let calls = server.databases.take_calls();
    let (_set_up, calls) = calls.split_once("exists(mine)").unwrap();
    assert!(!calls.contains("theirs") && !calls.contains("absent"), "{calls}");
    assert_eq!(ask(&merchant, "DROP DATABASE mine").await, "42501");
    assert_eq!(
        ask(&merchant, "INSERT INTO t VALUES (2) RETURNING a; SELECT current_user").await,
        "2,merchant"
    );
}

#[tokio::test]
async fn a_schema_is_never_another_database() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let powerful = log_in(&server, "postgres", "secret", "mine").await.unwrap();
    for client in [&merchant, &powerful] {
        for (statement, expected) in [
            ("TABLE theirs.t", "42P01"),
            ("DROP TABLE theirs.t", "3F000"),
            ("DROP SCHEMA theirs CASCADE", "3F000"),
            ("SET search_path = theirs; DELETE FROM t", "42P01"),
            ("SELECT tablename FROM pg_tables WHERE schemaname = 'theirs'", ""),
            ("CREATE SCHEMA theirs; CREATE TABLE theirs.t AS SELECT 8 AS a; TABLE theirs.t", "8"),
        ] {
            assert_eq!(ask(client, statement).await, expected, "{statement}");
        }
        assert_eq!(ask(&administrator, "TABLE mine.theirs.t; TABLE theirs.t; TABLE mine.t").await, "8,7");
        assert_eq!(ask(client, "DROP SCHEMA theirs CASCADE").await, "");
    }
    assert_eq!(ask(&powerful, "TABLE theirs.public.t").await, "7");
    assert_eq!(ask(&administrator, "ALTER SCHEMA theirs RENAME TO other").await, "0A000");
}

#[tokio::test]
async fn changes_reach_open_sessions_within_seconds() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let change = async |statements| {
        administrator.batch_execute(statements).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2100)).await;
    };
    change("REVOKE ALL ON DATABASE mine FROM merchant; GRANT SELECT ON ALL DATABASES TO merchant").await;
    assert_eq!(ask(&merchant, "SELECT a FROM theirs.public.t").await, "7");
    for write in
        ["DELETE FROM t", "SET transaction_read_only = off; TRUNCATE t", "SELECT 1 INTO u", "DROP TABLE t"]
    {
        assert_eq!(ask(&merchant, write).await, "42501");
    }
    assert_eq!(ask(&merchant, "SELECT * FROM pg_access.roles").await, "42501");

    change(
        "DROP ROLE merchant; CREATE USER merchant PASSWORD 'other'; GRANT ALL ON DATABASE theirs TO merchant",
    )
    .await;
    assert!(["57P01", "closed"].contains(&&*ask(&merchant, "SELECT a FROM theirs.public.t").await));
}

#[tokio::test]
async fn cached_rights_outlast_an_outage_but_not_a_cut() {
    use crate::databases::Outage;
    let (server, _administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "0");
    server.databases.lose_roles(Outage::OfTheirOwner);
    tokio::time::sleep(Duration::from_millis(4500)).await;
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "0");
    server.databases.lose_roles(Outage::CutOff);
    // A look at the marks stands for as long as a copy of the roles does.
    tokio::time::sleep(Duration::from_millis(4500)).await;
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "40001");
}

#[tokio::test]
async fn a_node_that_cannot_read_a_revoke_ends_its_roles_sessions() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    server.databases.lose_roles(crate::databases::Outage::AfterRevoke);
    let began = std::time::Instant::now();
    while !merchant.is_closed() {
        assert!(began.elapsed() < Duration::from_secs(60), "the session has stayed");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(began.elapsed() > Duration::from_secs(15), "a takeover must end no session");
    assert_eq!(ask(&administrator, "SELECT count(*) FROM mine.t").await, "0");
}

#[tokio::test]
async fn grants_go_with_their_database() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let grants = async || ask(&administrator, "SELECT database FROM pg_access.grants ORDER BY 1").await;
    assert_eq!(ask(&administrator, "GRANT SELECT ON DATABASE theirs TO merchant").await, "");
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "0");
    assert_eq!(ask(&administrator, "BEGIN; DROP DATABASE mine; ROLLBACK").await, "");
    assert_eq!(ask(&administrator, "DROP SCHEMA mine").await, "2BP01");
    assert_eq!(grants().await, "mine,theirs");

    // Only the drop can tell the caches now.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "0");
    administrator.execute("DROP DATABASE mine", &[]).await.unwrap();
    assert_eq!(grants().await, "theirs");
    assert_eq!(ask(&administrator, "CREATE DATABASE mine; CREATE TABLE mine.t (a int)").await, "");
    assert_eq!(log_in(&server, "merchant", "first", "mine").await.err().unwrap(), "42501");
    assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "42501");
}

#[tokio::test]
async fn a_drop_makes_no_roles_and_sees_those_of_its_own_transaction() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q DROP DATABASE m1", "C(DROP DATABASE) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(pg_slots) exists(pg_access) whole(pg_access,m1)");
    wire.check(
        "Q CREATE DATABASE m2; CREATE ROLE first; GRANT ALL ON DATABASE m2 TO first; DROP SCHEMA m2",
        "C(CREATE DATABASE) C(CREATE ROLE) C(GRANT) C(DROP SCHEMA) Z(I)",
    )
    .await;
    wire.check("Q SELECT role FROM pg_access.grants", "T(role:25) C(SELECT 0) Z(I)").await;
}

#[tokio::test]
async fn a_role_is_listed_to_itself_and_to_the_administrator() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&administrator, "CREATE ROLE rival").await, "");
    let all = "SELECT rolname || ' ' || rolcanlogin FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1";
    assert_eq!(ask(&administrator, all).await, "merchant true,postgres true,rival false");
    assert_eq!(ask(&merchant, all).await, "merchant true,postgres true");
}

/// A real read costs a bucket round trip, so none is made while the hints say that nothing has changed.
#[tokio::test]
async fn idle_roles_cost_nothing() {
    let (first, _) = platform().await;
    let server = Server::over(first.databases.copy(), Config::default(), Caller::MisledDuties);
    let _merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let before = server.databases.calls_of_duties();
    tokio::time::sleep(Duration::from_millis(4500)).await;
    assert_eq!(server.databases.calls_of_duties(), before);
}

#[tokio::test]
async fn a_database_or_role_keeps_its_oid_whatever_else_is_listed() {
    let (_server, administrator) = platform().await;
    let oids = "SELECT max(oid::bigint) FILTER (WHERE datname = 'theirs') FROM pg_database; \
                SELECT oid FROM pg_roles WHERE rolname = 'merchant'";
    let before = ask(&administrator, oids).await;
    assert_eq!(ask(&administrator, "CREATE DATABASE earlier; CREATE ROLE earlier").await, "");
    assert_eq!(ask(&administrator, oids).await, before);
    let by_name = ask(&administrator, "SELECT oid FROM pg_database WHERE datname = 'theirs'").await;
    assert_eq!(before.split(',').next(), Some(&*by_name));
}

/// A statement whose search path leads to a missing database runs on an empty stand-in, and does not fail.
#[tokio::test]
async fn no_catalog_lists_a_database_only_because_it_is_on_the_search_path() {
    const QUESTIONS: &[&str] = &[
        "SELECT datname FROM pg_database WHERE datname = 'DB'",
        "SELECT datname FROM pg_database WHERE datname LIKE 'DB'",
        "SELECT nspname FROM pg_namespace WHERE nspname = 'DB'",
        "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'DB'",
        "SELECT schema_name FROM information_schema.schemata WHERE schema_name = 'DB'",
        "SELECT schema_name FROM information_schema.schemata WHERE schema_name LIKE 'DB'",
        "SELECT current_schema()",
        "SELECT unnest(current_schemas(false))",
    ];
    let (_server, administrator) = platform().await;
    for (change, name, expected) in [
        ("", "mine", "mine"),
        ("DROP DATABASE mine", "mine", ""),
        ("", "never", ""),
        ("BEGIN; CREATE DATABASE fresh", "fresh", "fresh"),
        ("DROP DATABASE fresh", "fresh", ""),
    ] {
        assert_eq!(ask(&administrator, &format!("SET search_path = {name}; {change}")).await, "");
        for question in QUESTIONS.iter().map(|question| question.replace("DB", name)) {
            assert_eq!(ask(&administrator, &question).await, expected, "{question}, after {change:?}");
        }
    }
}

#[tokio::test]
async fn the_rest_of_the_search_path_counts_only_where_it_exists_and_may_be_read() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    let schemas = "SET search_path = mine, never, theirs, public; SELECT current_schemas(false)";
    assert_eq!(ask(&administrator, schemas).await, "{mine,theirs,public}");
    assert_eq!(ask(&merchant, schemas).await, "{mine,public}");
    let elsewhere = "SET search_path = never; \
                     SELECT coalesce(current_schema(), 'none') FROM pg_namespace WHERE nspname = 'mine'";
    assert_eq!(ask(&administrator, elsewhere).await, "none");
}

#[tokio::test]
async fn the_current_database_is_listed_wherever_the_search_path_leads() {
    let (server, _) = platform().await;
    let administrator = log_in(&server, "postgres", "secret", "mine").await.unwrap();
    for path in ["theirs", "never"] {
        let own = "SELECT datname FROM pg_database WHERE datname = current_database()";
        assert_eq!(ask(&administrator, &format!("SET search_path = {path}; {own}")).await, "mine");
    }
}

/// A statement about a table must never seem to have taken away what a role has on the whole database.
#[tokio::test]
async fn a_privilege_on_a_table_only_adds_to_those_on_its_database() {
    let (server, platform) = platform().await;
    let roles = "CREATE USER reader; GRANT SELECT ON DATABASE mine TO reader; \
                 CREATE USER stranger; GRANT ALL ON DATABASE theirs TO stranger";
    assert_eq!(ask(&platform, roles).await, "");
    let administrator = log_in(&server, "postgres", "secret", "mine").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    for (client, statement, expected) in [
        (&administrator, "GRANT SELECT, INSERT ON TABLE public.t TO merchant", ""),
        (&administrator, "GRANT USAGE, SELECT ON ALL SEQUENCES IN SCHEMA public TO merchant", ""),
        (
            &administrator,
            "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO reader, merchant",
            "",
        ),
        (&administrator, "REVOKE UPDATE, DELETE ON t FROM reader", ""),
        (&administrator, "REVOKE ALL ON t FROM stranger", ""),
        (&administrator, "GRANT ALL ON t TO reader", ""),
        (&administrator, "GRANT SELECT ON t TO stranger", ""),
        (&administrator, "GRANT SELECT ON t TO PUBLIC", ""),
        (&administrator, "REVOKE DELETE ON t FROM merchant", "0A000"),
        (&administrator, "REVOKE ALL ON t FROM reader", "0A000"),
        (&administrator, "GRANT SELECT ON nothing TO reader", "42P01"),
        (&administrator, "GRANT SELECT ON t TO nobody", "42704"),
        (&merchant, "GRANT ALL ON t TO merchant", ""),
        (&merchant, "REVOKE DELETE ON t FROM CURRENT_USER", "0A000"),
        (&merchant, "GRANT SELECT ON t TO reader", ""),
        (&merchant, "GRANT SELECT ON t TO nobody", "42704"),
        (&merchant, "GRANT SELECT ON t TO stranger", "42704"),
    ] {
        assert_eq!(ask(client, statement).await, expected, "{statement}");
    }
}

#[tokio::test]
async fn a_role_sees_only_its_own_grants_and_the_settings_that_bind_it() {
    let (server, administrator) = platform().await;
    let set_up = "CREATE USER rival; GRANT ALL ON DATABASE theirs TO rival; GRANT CONNECT ON DATABASE mine TO rival; \
        CREATE USER auditor; GRANT SELECT ON DATABASE mine TO auditor; ALTER ROLE merchant SET app.of = 'merchant'; \
        ALTER DATABASE mine SET app.of = 'mine'; ALTER DATABASE theirs SET app.of = 'theirs'; \
        ALTER ROLE rival IN DATABASE mine SET app.of = 'rival'; GRANT SELECT ON DATABASE postgres TO merchant";
    administrator.batch_execute(set_up).await.unwrap();
    let grants =
        "SELECT item FROM pg_database, unnest(datacl) item WHERE item NOT LIKE 'postgres%' ORDER BY 1";
    let settings = "SELECT substr(setconfig[1], 8) FROM pg_db_role_setting ORDER BY 1";
    assert_eq!(
        ask(&administrator, grants).await,
        "merchant=CTc/postgres,rival=CTc/postgres,rival=c/postgres"
    );
    assert_eq!(ask(&administrator, settings).await, "merchant,mine,rival,theirs");
    for database in ["mine", "postgres"] {
        let merchant = log_in(&server, "merchant", "first", database).await.unwrap();
        assert_eq!(ask(&merchant, grants).await, "merchant=CTc/postgres");
        assert_eq!(ask(&merchant, settings).await, "merchant,mine");
    }
}
