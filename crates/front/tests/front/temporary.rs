//! A session's temporary schema is out of the others' reach, and nothing else goes with it.

use front::Config;
use tokio_postgres::Client;

use crate::{
    Server,
    databases::Caller,
    roles::{ask, log_in, platform},
};

const OWN_SCHEMA: &str = "SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()";

async fn administrator(server: &Server) -> Client {
    log_in(server, "postgres", "secret", "mine").await.unwrap()
}

#[tokio::test]
async fn no_statement_reaches_another_sessions_temporary_relations() {
    let (server, _) = platform().await;
    let (owner, other) = (administrator(&server).await, administrator(&server).await);
    let create = "CREATE TEMP TABLE fees (id serial PRIMARY KEY); INSERT INTO fees DEFAULT VALUES; \
                  CREATE TEMP VIEW shown AS TABLE fees";
    owner.batch_execute(create).await.unwrap();
    let schema = ask(&owner, OWN_SCHEMA).await;
    let sequence = ask(&owner, "SELECT 'fees_id_seq'::regclass::oid").await;
    let statements = [
        "TABLE @.fees",
        "TABLE @.shown",
        "TABLE @.fees_id_seq",
        "COPY @.fees TO STDOUT",
        "COPY @.fees FROM STDIN",
        "INSERT INTO @.fees VALUES (5)",
        "UPDATE @.shown SET id = 5",
        "DELETE FROM @.fees",
        "MERGE INTO @.fees USING t ON true WHEN MATCHED THEN DELETE",
        "TRUNCATE @.fees",
        "DROP TABLE IF EXISTS @.fees CASCADE",
        "ALTER TABLE @.fees ADD more int",
        "ALTER INDEX @.fees_pkey RENAME TO other",
        "ALTER SEQUENCE @.fees_id_seq RESTART",
        "CREATE INDEX ON @.fees (id)",
        "CREATE TABLE @.planted (a int)",
        "CREATE TABLE copied AS TABLE @.fees",
        "CREATE TABLE child (id int REFERENCES @.fees)",
        "CREATE VIEW window_on AS TABLE @.fees",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql SET search_path = ~ AS 'TABLE fees'; SELECT f()",
        "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql SET search_path = ~ AS 'BEGIN DELETE FROM fees; END'; SELECT f()",
        "SELECT nextval(#)",
        "SELECT setval(#, 9)",
    ];
    for statement in statements {
        for qualifier in ["mine.~", "~"] {
            let statement = statement.replace('@', qualifier).replace('~', &schema).replace('#', &sequence);
            assert_eq!(ask(&other, &statement).await, "0A000", "{statement}");
        }
    }
    let last_values = "SELECT pg_sequence_last_value(oid) IS NULL FROM pg_class WHERE relkind = 'S'";
    assert_eq!([ask(&other, last_values).await, ask(&owner, last_values).await], ["t", "f"]);
    assert_eq!(ask(&other, "SELECT count(*) FROM information_schema.sequences").await, "0");
    assert_eq!(ask(&other, "SELECT count(*) FROM pg_sequences").await, "0");
    assert_eq!(ask(&other, "CREATE TABLE u (a int); ALTER TABLE u RENAME TO v").await, "");
    assert_eq!(ask(&owner, &format!("TABLE mine.{schema}.shown; SELECT nextval({sequence})")).await, "1,2");
}

#[tokio::test]
async fn a_session_may_call_its_temporary_schema_what_the_catalog_does() {
    let (server, _) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    merchant.batch_execute("CREATE TEMP TABLE t (id serial)").await.unwrap();
    let uses = "INSERT INTO ~.t DEFAULT VALUES; SELECT ~.t.id FROM ~.t; SELECT nextval('~.t_id_seq'); \
                DROP TABLE ~.t; SELECT count(*) FROM t";
    assert_eq!(ask(&merchant, &uses.replace('~', &ask(&merchant, OWN_SCHEMA).await)).await, "1,2,0");
}

#[tokio::test]
async fn a_temporary_schema_keeps_its_name() {
    let (server, _) = platform().await;
    let session = administrator(&server).await;
    session.batch_execute("CREATE TEMP TABLE scratch (a int)").await.unwrap();
    let rename = format!("ALTER SCHEMA {} RENAME TO \"Public\"", ask(&session, OWN_SCHEMA).await);
    assert_eq!(ask(&session, &rename).await, "0A000");
    assert_eq!(ask(&session, "DISCARD TEMP").await, "");
    assert_eq!(ask(&session, "SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn discarding_temporary_tables_is_undone_with_its_transaction() {
    let (server, _) = platform().await;
    let session = administrator(&server).await;
    for (query, expected) in [
        ("CREATE TEMP TABLE t AS SELECT 7 AS a", ""),
        ("DISCARD TEMP; SELECT 1 / 0", "22012"),
        ("TABLE t", "7"),
        ("BEGIN; DISCARD TEMP; SELECT count(*) FROM t", "0"),
        ("ROLLBACK; TABLE t", "7"),
        ("DISCARD TEMP; CREATE TEMP TABLE t AS SELECT 8 AS a", ""),
        ("TABLE t", "8"),
        ("RESET ALL; DISCARD TEMP", ""),
        ("SELECT count(*) FROM t", "0"),
    ] {
        assert_eq!(ask(&session, query).await, expected, "{query}");
    }
}

/// A commit checks the session's holds, which a role may not do once it has lost its right to write.
#[tokio::test]
async fn a_commit_whose_check_is_refused_ends_its_block() {
    for writes in ["INSERT INTO t VALUES (1); SAVEPOINT s", "SAVEPOINT s; INSERT INTO t VALUES (1)"] {
        let (server, platform) = platform().await;
        let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
        merchant.batch_execute("CREATE TEMP TABLE scratch (a int)").await.unwrap();
        merchant.batch_execute(&format!("BEGIN; {writes}")).await.unwrap();
        platform.batch_execute("REVOKE INSERT, UPDATE, DELETE ON DATABASE mine FROM merchant").await.unwrap();
        assert_eq!(ask(&merchant, "COMMIT").await, "42501");
        assert_eq!(ask(&merchant, "ROLLBACK TO s").await, "25P01");
        assert_eq!(ask(&merchant, "SELECT count(*) FROM t").await, "0");
    }
}

/// The two nodes share their databases, and each takes the other to have left the cluster.
#[tokio::test]
async fn a_session_that_has_lost_its_temporary_table_never_uses_the_lasting_one() {
    const CREATE: &str = "CREATE TEMP TABLE invoices (id serial)";
    for statement in ["SELECT count(*) FROM invoices", "SELECT setval('invoices_id_seq', 9)"] {
        let (server, _) = platform().await;
        let config = Config { password: Some("secret".into()), ..Config::default() };
        let elsewhere = Server::over(server.databases.clone(), config, Caller::Duties);
        let (loser, successor) = (administrator(&server).await, administrator(&elsewhere).await);
        loser.batch_execute(&format!("CREATE TABLE invoices (id serial); {CREATE}")).await.unwrap();
        successor.batch_execute(CREATE).await.unwrap();
        assert_eq!(ask(&loser, statement).await, "57P01");
        assert_eq!(ask(&successor, "SELECT nextval('public.invoices_id_seq')").await, "1");
    }
}
