//! DROP OWNED and DROP ROLE, where they cross databases. `answers/cases/owners.sql` has what they do inside one.

use crate::roles::{ask, log_in, platform};

const HIRE: &str = "CREATE USER clerk PASSWORD 'x'; GRANT SELECT, DELETE ON DATABASE mine, theirs TO clerk";
const GRANTS: &str = "SELECT count(*) FROM pg_access.grants WHERE role = 'clerk'";

#[tokio::test]
async fn drop_owned_revokes_grants_on_databases() {
    for (database, statement, said, left) in [
        ("mine", "DROP OWNED BY clerk", "", "0"),
        ("postgres", "DROP OWNED BY merchant, \"clerk\" CASCADE", "", "0"),
        ("mine", "DO $$ BEGIN EXECUTE 'DROP OWNED BY clerk'; END $$", "", "0"),
        ("mine", "DO $$ BEGIN IF false THEN DROP OWNED BY clerk; END IF; END $$", "", "2"),
        ("mine", "DO $$ BEGIN DROP OWNED BY clerk; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$", "", "2"),
        ("mine", "BEGIN; SAVEPOINT s; DROP OWNED BY clerk; ROLLBACK TO s; COMMIT", "", "2"),
        ("mine", "DROP OWNED BY clerk, nobody", "42704", "2"),
        ("mine", "REASSIGN OWNED BY clerk TO postgres", "", "2"),
        ("mine", "REASSIGN OWNED BY clerk TO postgres; DROP OWNED BY clerk; DROP ROLE clerk", "", "0"),
    ] {
        let (server, administrator) = platform().await;
        administrator.batch_execute(HIRE).await.unwrap();
        let inside = log_in(&server, "postgres", "secret", database).await.unwrap();
        assert_eq!(ask(&inside, statement).await, said, "{statement}");
        assert_eq!(ask(&administrator, GRANTS).await, left, "{statement}");
        assert_eq!(log_in(&server, "clerk", "x", "mine").await.is_ok(), left != "0", "{statement}");
    }
}

#[tokio::test]
async fn a_merchants_drop_owned_takes_only_what_it_could_grant() {
    let (server, administrator) = platform().await;
    administrator.batch_execute(HIRE).await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "GRANT INSERT ON t TO clerk; DROP OWNED BY clerk").await, "");
    assert_eq!(ask(&merchant, "SELECT has_table_privilege('clerk', 't', 'INSERT')").await, "f");
    assert_eq!(ask(&administrator, GRANTS).await, "2");
}

#[tokio::test]
async fn drop_role_looks_into_the_databases_that_the_role_may_use() {
    for cure in ["DROP DATABASE theirs", "DROP TABLE theirs.t", "REVOKE INSERT ON theirs.t FROM clerk"] {
        let (_server, administrator) = platform().await;
        administrator.batch_execute(&format!("{HIRE}; GRANT INSERT ON theirs.t TO clerk")).await.unwrap();
        let error = administrator.batch_execute("DROP ROLE clerk").await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), "2BP01");
        assert!(error.detail().unwrap().contains("theirs"), "{error}");
        assert_eq!(ask(&administrator, "DO $$ BEGIN DROP ROLE clerk; END $$").await, "2BP01");
        assert_eq!(ask(&administrator, &format!("{cure}; DROP ROLE clerk; {GRANTS}")).await, "0", "{cure}");
    }
}

#[tokio::test]
async fn a_merchant_cannot_keep_its_role_from_being_dropped() {
    for leave in [
        "DROP ROLE merchant",
        "DROP ROLE merchant; DROP DATABASE mine",
        "DROP DATABASE mine; DROP ROLE merchant",
    ] {
        let (server, administrator) = platform().await;
        let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
        let cling = "CREATE VIEW v AS TABLE t; ALTER TABLE t OWNER TO merchant; CREATE POLICY p ON t TO merchant USING (true)";
        merchant.batch_execute(cling).await.unwrap();
        assert_eq!(ask(&administrator, leave).await, "", "{leave}");
    }
}

#[tokio::test]
async fn drop_role_looks_into_a_database_that_the_role_has_no_grant_on() {
    for steps in [
        &["CREATE ROLE staff; ALTER TABLE mine.t OWNER TO staff"][..],
        &["CREATE ROLE staff", "GRANT SELECT ON mine.t TO staff"],
        &["CREATE ROLE staff", "BEGIN", "CREATE POLICY p ON mine.t TO staff USING (true)", "COMMIT"],
        &[
            "CREATE ROLE staff; GRANT ALL ON ALL DATABASES TO staff",
            "SET ROLE staff",
            "CREATE VIEW mine.v AS SELECT 1",
            "RESET ROLE",
        ],
    ] {
        let (_server, administrator) = platform().await;
        for step in steps {
            administrator.batch_execute(step).await.unwrap();
        }
        assert_eq!(ask(&administrator, "DROP ROLE staff").await, "2BP01", "{steps:?}");
        assert_eq!(ask(&administrator, "DROP DATABASE mine").await, "");
        assert_eq!(
            ask(&administrator, "DROP ROLE staff; SELECT count(*) FROM pg_access.mentions").await,
            "0"
        );
    }
}

#[tokio::test]
async fn a_role_that_was_rolled_back_is_a_missing_owner_like_any_other() {
    let server = crate::Server::new(Default::default());
    let administrator = log_in(&server, "postgres", "", "postgres").await.unwrap();
    let set_up = "CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS TABLE t";
    administrator.batch_execute(set_up).await.unwrap();
    // The first time, there has never been a role.
    for role in ["first", "second"] {
        let give = "BEGIN; SAVEPOINT s; CREATE ROLE gone; ROLLBACK TO s; ALTER VIEW v OWNER TO gone; COMMIT";
        assert_eq!(ask(&administrator, give).await, "");
        assert_eq!(ask(&administrator, &format!("CREATE ROLE {role}")).await, "");
        assert_eq!(ask(&administrator, "TABLE v").await, "1");
    }
}
