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

#[tokio::test]
async fn a_filter_on_a_schema_reads_its_database_or_is_refused() {
    let (_server, pool) = platform().await;
    check(&pool, &[("CREATE SEQUENCE theirs.s; SET search_path = mine", "")]).await;
    let filters = [
        ("schemaname LIKE 'theirs'", "theirs"),
        ("schemaname = ANY ('{theirs,absent}')", "theirs"),
        ("(t.schemaname)::text = ANY (ARRAY['absent'::name, 'theirs'::name])", "theirs"),
        ("\"schemaname\" = CAST('theirs' AS text)", "theirs"),
        ("lower(schemaname) = 'theirs'", "theirs"),
        ("schemaname = coalesce('theirs', current_schema())", "theirs"),
        ("schemaname ~ '^theirs$'", "theirs"),
        ("schemaname LIKE 'absent'", ""),
        ("schemaname = ANY (current_schemas(false))", "mine"),
        ("NOT schemaname LIKE 'x%' AND (schemaname ~ '^pg_' OR schemaname LIKE '%')", "mine"),
        ("schemaname LIKE 'th%'", REFUSED),
        ("schemaname LIKE 'their_'", REFUSED),
        ("schemaname ~ 'theirs'", REFUSED),
        ("schemaname OPERATOR(pg_catalog.~) '^(th.*)$'", REFUSED),
        ("schemaname = 'the' || 'irs'", REFUSED),
        ("schemaname = ANY ('{mine,theirs}')", REFUSED),
    ];
    for (filter, expected) in filters {
        check(&pool, &[(&format!("SELECT schemaname FROM pg_tables t WHERE {filter}"), expected)]).await;
    }
    let steps = [
        ("SELECT sequence_name FROM information_schema.sequences WHERE sequence_schema = 'theirs'", "s"),
        ("SELECT relname FROM pg_class WHERE relnamespace::regnamespace::text = 'theirs' ORDER BY 1", "s,t"),
    ];
    check(&pool, &steps).await;
    let by_list = "SELECT schemaname FROM pg_tables WHERE schemaname = ANY ($1)";
    assert_eq!(pool.query_one(by_list, &[&vec!["theirs"]]).await.unwrap().get::<_, &str>(0), "theirs");
}

#[tokio::test]
#[should_panic(expected = "only the search path's catalog was read")]
async fn known_bug_a_schema_that_a_subquery_names_is_not_found() {
    let (_server, pool) = platform().await;
    let query = "SELECT tablename FROM pg_tables WHERE schemaname IN (SELECT 'theirs')";
    assert_ne!(ask(&pool, query).await, "", "only the search path's catalog was read");
}

#[tokio::test]
async fn a_large_number_that_is_no_oid_does_not_lead_to_the_last_database() {
    let (_server, pool) = platform().await;
    let set_up =
        "CREATE SEQUENCE mine.ours AS int; CREATE SEQUENCE theirs.others AS int; SET search_path = mine";
    check(&pool, &[(set_up, "")]).await;
    for query in [
        "SELECT sequencename FROM pg_sequences WHERE max_value = 2147483647",
        "SELECT sequencename FROM pg_sequences WHERE start_value BETWEEN 1 AND 50000",
        "SELECT relname FROM pg_class WHERE relkind = 'S' AND oid <= 50000",
    ] {
        check(&pool, &[("SELECT a FROM theirs.t", "7"), (query, "ours")]).await;
    }
    let oid = ask(&pool, "SELECT 'theirs.others'::regclass::oid").await;
    let as_jdbc_asks =
        format!("SELECT relname FROM pg_class JOIN (SELECT {oid} AS oid, 1 AS attnum) o USING (oid)");
    check(&pool, &[(&as_jdbc_asks, "others")]).await;
}

#[tokio::test]
#[should_panic(expected = "the oid was read in another database")]
async fn known_bug_an_oid_is_misread_after_a_statement_on_another_database() {
    let (_server, pool) = platform().await;
    check(&pool, &[("CREATE SEQUENCE mine.ours; CREATE SEQUENCE theirs.others", "")]).await;
    let oid = ask(&pool, "SELECT 'mine.ours'::regclass::oid").await;
    check(&pool, &[("SELECT a FROM theirs.t", "7")]).await;
    let found = ask(&pool, &format!("SELECT relname FROM pg_class WHERE oid = {oid}")).await;
    assert_ne!(found, "others", "the oid was read in another database");
}

#[tokio::test]
async fn a_search_path_of_null_does_not_quietly_keep_the_last_merchant() {
    let (_server, pool) = platform().await;
    let steps = [
        ("SET search_path = theirs", ""),
        ("SELECT set_config('search_path', NULL, false)", REFUSED),
        ("SELECT set_config('search_path', (SELECT NULL), true)", REFUSED),
        ("SELECT count(*) FROM (SELECT set_config('search_path', 'mine', false)) unread", REFUSED),
    ];
    check(&pool, &steps).await;
}

#[tokio::test]
async fn the_sessions_temporary_schema_is_not_taken_for_a_database() {
    let (server, _administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    check(&merchant, &[("CREATE TEMP TABLE scratch AS SELECT 5 AS a", "")]).await;
    let schema = ask(&merchant, "SELECT schemaname FROM pg_tables WHERE tablename = 'scratch'").await;
    check(&merchant, &[(&format!("SELECT a FROM {schema}.scratch"), "5")]).await;
}
