//! That a name reaches the merchant it stands for, or none.

use tokio_postgres::Client;

use crate::roles::{ask, log_in, platform};

const REFUSED: &str = "0A000";

async fn check(client: &Client, steps: &[(&str, &str)]) {
    for (query, expected) in steps {
        assert_eq!(ask(client, query).await, *expected, "{query}");
    }
}

#[tokio::test]
async fn only_the_database_that_is_named_is_dropped_or_created() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    check(&merchant, &[("DROP DATABASE if", "42501"), ("DROP DATABASE values", "42501")]).await;
    let pooled = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    check(&pooled, &[("DROP mine.database x", "42601"), ("SELECT count(*) FROM mine.t", "0")]).await;
    let steps = [
        ("SET search_path = theirs; CREATE DATABASE values", ""),
        ("DROP DATABASE values", ""),
        ("CREATE DATABASE exists", ""),
        ("CREATE DATABASE template1", REFUSED),
        ("SELECT datname FROM pg_database ORDER BY 1", "exists,mine,theirs"),
    ];
    check(&administrator, &steps).await;
}

#[tokio::test]
async fn a_role_that_may_only_read_may_lock_as_a_dump_does() {
    let (server, administrator) = platform().await;
    let set_up = "GRANT SELECT ON DATABASE theirs TO merchant; \
                  ALTER TABLE theirs.t ADD update bool";
    check(&administrator, &[(set_up, "")]).await;
    let steps = [
        ("BEGIN READ ONLY; LOCK TABLE public.t IN ACCESS SHARE MODE; COMMIT", ""),
        ("SELECT a FROM t WHERE (update IS NULL)", "7"),
        ("BEGIN; LOCK TABLE t", "42501"),
    ];
    check(&log_in(&server, "merchant", "first", "theirs").await.unwrap(), &steps).await;
}

#[tokio::test]
async fn the_database_of_a_roles_name_is_not_passed_over() {
    let (server, administrator) = platform().await;
    check(&administrator, &[("GRANT ALL ON ALL DATABASES TO merchant", "")]).await;
    let pooled = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    let steps = [
        ("SET search_path = \"$user\", theirs; SELECT a FROM t", "7"),
        ("CREATE DATABASE merchant", ""),
        ("DELETE FROM t", REFUSED),
        ("SELECT current_schema()", "merchant"),
        ("SELECT a FROM theirs.t", "7"),
    ];
    check(&pooled, &steps).await;
}

#[tokio::test]
async fn an_oid_is_read_where_it_was_learnt_and_never_written_through() {
    let (_server, pool) = platform().await;
    check(&pool, &[("CREATE SEQUENCE mine.ours; CREATE SEQUENCE theirs.others; SET search_path = mine", "")])
        .await;
    let learn = "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
                 WHERE nspname = 'theirs' AND relkind = 'S'";
    let oid = ask(&pool, learn).await;
    let by_oid = format!("SELECT relname FROM pg_class WHERE oid = {oid}");
    let steps = [
        (&*by_oid, "others"),
        ("SELECT relname FROM pg_class WHERE relkind = 'S' LIMIT 50000", "ours"),
        (learn, &oid),
        ("DISCARD ALL", ""),
        (&by_oid, ""),
        ("SET search_path = mine; SELECT a FROM theirs.t", "7"),
        (&by_oid, "others"),
        (&format!("SELECT setval({oid}, 50)"), REFUSED),
        (&format!("SELECT setval('{oid}', 50)"), REFUSED),
        (&learn.replace("SELECT c.oid", "SELECT setval(c.oid, 50)"), REFUSED),
        ("SELECT nextval('ours')", "1"),
        (&format!("SET search_path = ''; BEGIN READ ONLY; {learn}"), REFUSED),
    ];
    check(&pool, &steps).await;
}

#[tokio::test]
async fn a_name_for_one_database_is_not_found_in_another() {
    let (server, administrator) = platform().await;
    let theirs = log_in(&server, "postgres", "secret", "theirs").await.unwrap();
    let set_up = "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'; CREATE SEQUENCE s; \
                  CREATE SCHEMA mine; CREATE TABLE mine.t (a int); CREATE TYPE e AS ENUM ()";
    check(&theirs, &[(set_up, "")]).await;
    let steps = [
        ("SELECT fee() FROM theirs.public.t", REFUSED),
        ("SELECT nextval(CAST('public.s' AS regclass)) FROM theirs.public.t", REFUSED),
        ("SELECT theirs.public.fee() FROM theirs.public.t", "2"),
    ];
    check(&log_in(&server, "postgres", "secret", "mine").await.unwrap(), &steps).await;
    let steps = [
        ("DELETE FROM theirs.t u USING (mine.t a CROSS JOIN theirs.t b)", REFUSED),
        ("DELETE FROM theirs.t mine USING (mine.t a CROSS JOIN theirs.t b)", REFUSED),
        ("SELECT mine.a FROM theirs.t mine", "7"),
        ("SELECT count(*) FROM theirs.mine.t", "0"),
        ("ALTER SEQUENCE theirs.s OWNED BY t.a", REFUSED),
        ("ALTER TYPE theirs.e SET SCHEMA public", REFUSED),
        ("SELECT * FROM theirs.absent", "42P01"),
        ("DROP TABLE IF EXISTS theirs.absent", ""),
    ];
    check(&administrator, &steps).await;
}
