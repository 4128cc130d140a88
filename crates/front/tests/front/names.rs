//! That a name reaches the merchant it stands for, or none.

use tokio_postgres::{
    Client,
    types::{FromSql, IsNull, Kind, ToSql, Type, to_sql_checked},
};

use crate::roles::{ask, log_in, platform};

const REFUSED: &str = "0A000";

async fn check(client: &Client, steps: &[(&str, &str)]) {
    for (query, expected) in steps {
        // Every database lists the system's own tables. They count only if the query names their schema.
        let is_systems = |row: &str| {
            ["pg_catalog", "information_schema"]
                .iter()
                .any(|it| row.starts_with(it) && !query.contains(&format!("'{it}'")))
        };
        let answer = ask(client, query).await;
        let rows = answer.split(',').filter(|row| !is_systems(row) || expected.contains(row));
        assert_eq!(Vec::from_iter(rows).join(","), *expected, "{query}");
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
        (&by_oid, "others"),
        ("SET search_path = mine; SELECT count(*) FROM mine.t", "0"),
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
        // The schema of that name has a row, and the merchant has none.
        ("BEGIN; INSERT INTO theirs.mine.t VALUES (1)", ""),
        ("DELETE FROM theirs.t u USING (mine.t a CROSS JOIN theirs.t b) RETURNING a.a", ""),
        ("DELETE FROM theirs.t mine USING (mine.t a CROSS JOIN theirs.t b) RETURNING a.a", ""),
        ("INSERT INTO mine.t VALUES (2)", ""),
        ("DELETE FROM theirs.t mine USING (mine.t a CROSS JOIN theirs.t b) RETURNING a.a; ROLLBACK", "2"),
        ("SELECT mine.a FROM theirs.t mine", "7"),
        ("SELECT count(*) FROM theirs.mine.t", "0"),
        ("ALTER SEQUENCE theirs.s OWNED BY t.a", REFUSED),
        ("ALTER TYPE theirs.e SET SCHEMA public", REFUSED),
        ("SELECT * FROM theirs.absent", "42P01"),
        ("SELECT public.a FROM theirs.t public", "7"),
        ("DELETE FROM theirs.t public USING (public.t a CROSS JOIN theirs.t b)", "42P01"),
        ("DROP TABLE IF EXISTS theirs.absent", ""),
        ("SELECT nextval('theirs.absent') AS not_theirs", "42P01"),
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
        ("lower(schemaname) = lower('theirs')", "theirs"),
        ("lower(schemaname) = lower('Absent')", ""),
        ("lower(schemaname) = lower('THEIRS')", REFUSED),
        ("lower(schemaname) = lower('the') || 'irs'", REFUSED),
        ("schemaname = coalesce('theirs', current_schema())", "theirs"),
        ("schemaname ~ '^theirs$'", "theirs"),
        ("schemaname LIKE 'absent'", ""),
        ("schemaname = ANY (current_schemas(false))", "mine"),
        ("NOT schemaname LIKE 'pg_%' AND (schemaname ~ '^pg_' OR schemaname LIKE '%')", "mine"),
        ("schemaname LIKE 'th%'", REFUSED),
        ("schemaname LIKE 'their_'", REFUSED),
        ("schemaname ~ 'theirs'", REFUSED),
        ("schemaname ~ '^(pg_temp|theirs)$'", REFUSED),
        ("schemaname !~ '^(pg_|information_schema|topology)'", "mine"),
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
async fn a_condition_that_may_admit_other_schemas_is_refused() {
    let (server, pool) = platform().await;
    check(&pool, &[("SET search_path = mine", "")]).await;
    let listed = "SELECT schemaname FROM pg_tables";
    for query in [
        "@ WHERE schemaname IN (SELECT 'theirs')",
        "@ WHERE schemaname IN (SELECT datname FROM pg_database)",
        "@ WHERE schemaname = (VALUES ('theirs'))",
        "@ WHERE schemaname <> 'mine'",
        "@ WHERE 'mine' != schemaname",
        "@ WHERE NOT (schemaname = 'mine')",
        "@ WHERE NOT schemaname LIKE 'm%'",
        "@ WHERE schemaname NOT IN ('pg_catalog', 'public')",
        "@ WHERE schemaname <> ALL ('{mine}')",
        "@ WHERE schemaname <> current_schema()",
        "@ WHERE schemaname > 'mine'",
        "@ WHERE schemaname NOT IN ('absent', 'theirs')",
        "@ WHERE left(schemaname, 2) = 'th'",
        "@ WHERE substr(schemaname, 1, 4) NOT IN ('pg_c', 'mine')",
        "@ WHERE schemaname = 'mine' OR schemaname IN (SELECT 'theirs')",
        "@ WHERE schemaname = 'mine' OR starts_with(schemaname, 'th')",
        "SELECT s FROM pg_tables t (s) WHERE s = 'theirs'",
        "SELECT relname FROM pg_class WHERE oid::regclass::text LIKE 'th%.t'",
        "@ WHERE NOT (tablename = 'x' OR schemaname = 'mine')",
        "@ WHERE (schemaname = 'mine') IS FALSE",
        "@ WHERE NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'mine' AND nspname = schemaname)",
        "@ WHERE schemaname IN (SELECT datname FROM pg_database WHERE datname = 'theirs')",
        "@ WHERE schemaname IN (current_schema(), 'theirs')",
        "@ WHERE schemaname = current_schema() OR schemaname = 'theirs'",
        "@ WHERE schemaname = ANY (current_schemas(false) || '{theirs}')",
        "@ WHERE schemaname = 'mine' || 2",
        "SELECT 'theirs' INTERSECT @",
        "@ t WHERE to_jsonb(t) ->> 'schemaname' = 'theirs'",
        "@ WHERE (schemaname, tablename) = ('theirs', 't')",
        "@ WHERE starts_with(schemaname, 'th')",
        "@ JOIN (VALUES ('theirs')) v (name) ON name = schemaname",
        "@ JOIN (VALUES ('theirs')) v (schemaname) USING (schemaname)",
        "@ NATURAL JOIN (SELECT 'theirs' AS schemaname) v",
        "SELECT 1 WHERE 'theirs' IN (@)",
        "SELECT 'theirs' IN (@)",
        "SELECT s FROM (SELECT schemaname AS s FROM pg_tables) l WHERE s = 'theirs'",
        "SELECT s FROM (@) l (s) WHERE s = 'theirs'",
        "WITH l (s) AS (@) SELECT s FROM l WHERE s = 'theirs'",
        "SELECT relname FROM pg_class WHERE relnamespace <> 'mine'::regnamespace",
    ] {
        check(&pool, &[(&query.replace('@', listed), REFUSED)]).await;
    }
    for (query, expected) in [
        ("@ WHERE schemaname NOT IN ('pg_catalog', 'information_schema')", "mine"),
        ("@ WHERE schemaname NOT IN ('pg_catalog', 'information_schema', 'topology')", "mine"),
        ("@ WHERE schemaname = 'theirs' AND schemaname <> 'mine'", "theirs"),
        ("@ WHERE current_schema() = schemaname AND has_schema_privilege(schemaname, 'USAGE')", "mine"),
        ("@ WHERE schemaname IN (SELECT nspname FROM pg_namespace WHERE nspname = 'theirs')", "theirs"),
        ("SELECT oid::regclass FROM pg_class WHERE oid::regclass::text = 'theirs.t'", "theirs.t"),
        ("@ WHERE schemaname NOT LIKE 'pg/_' || '%' ESCAPE '/'", "mine"),
        (
            "SELECT 1 WHERE NOT EXISTS (@ WHERE schemaname = 'theirs') AND NOT EXISTS (@ WHERE schemaname = 'theirs')",
            "",
        ),
        ("SELECT relname FROM pg_class WHERE CAST(relnamespace::regnamespace AS text) = 'theirs'", "t"),
        (
            "SELECT (SELECT 1 FROM pg_database WHERE datname = 'mine') || tablename FROM pg_tables WHERE schemaname = 'theirs'",
            "1t",
        ),
        ("WITH l AS (@) SELECT * FROM l WHERE schemaname = 'theirs'", "theirs"),
    ] {
        check(&pool, &[(&query.replace('@', listed), expected)]).await;
    }
    // These single out no schema. So they would leave a merchant out, unless the role has only one.
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    check(&merchant, &[("SET search_path = mine", "")]).await;
    for query in [
        "@ WHERE # AND has_schema_privilege(schemaname, 'USAGE')",
        "@ WHERE # AND left(schemaname, 3) <> 'pg_'",
        "@ t WHERE # AND substring(t.schemaname FROM 1 FOR 3) != 'pg_'",
        "@ WHERE # AND NOT starts_with(schemaname, 'pg_')",
        "@ JOIN pg_namespace ON nspname = schemaname WHERE #",
        "SELECT s FROM (SELECT schemaname AS s, tablename FROM pg_tables) l WHERE #",
        "SELECT * FROM (@ WHERE #) l",
    ] {
        for test in ["tablename = 't'", "tablename BETWEEN 't' AND 't'", "length(tablename) = 1"] {
            let query = query.replace('@', listed).replace('#', test);
            check(&pool, &[(&query, REFUSED)]).await;
            check(&merchant, &[(&query, "mine")]).await;
        }
    }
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
        "SELECT relname FROM pg_class WHERE relkind = 'S' AND oid >= 50000",
    ] {
        check(&pool, &[("SELECT a FROM theirs.t", "7"), (query, "ours")]).await;
    }
    let oid = ask(&pool, "SELECT 'theirs.others'::regclass::oid").await;
    let as_jdbc_asks =
        format!("SELECT relname FROM pg_class JOIN (SELECT {oid} AS oid, 1 AS attnum) o USING (oid)");
    check(&pool, &[(&as_jdbc_asks, "others")]).await;
}

#[tokio::test]
async fn an_oid_means_one_merchants_object_whenever_and_wherever_it_is_used() {
    let (server, pool) = platform().await;
    check(&pool, &[("CREATE SEQUENCE mine.ours START 5; CREATE SEQUENCE theirs.others", "")]).await;
    let ours = ask(&pool, "SELECT 'mine.ours'::regclass::oid").await;
    let others = ask(&pool, "SELECT 'theirs.others'::regclass::int").await;
    let schema = ask(&pool, "SELECT 'mine'::regnamespace::oid").await;
    let by_oid = format!("SELECT relname FROM pg_class WHERE oid = {ours}");
    let steps = [
        ("SELECT a FROM theirs.t", "7"),
        (&*by_oid, "ours"),
        ("SET search_path = theirs; SELECT nextval('others'::regclass)", "1"),
        (&format!("{by_oid} OR pg_table_is_visible(0)"), "ours"),
        (&format!("SELECT {ours}::regclass"), "mine.ours"),
        (&format!("SELECT 'others'::regclass::oid = {others}"), "t"),
        (&format!("SELECT pg_sequence_last_value({others})"), "1"),
        (&format!("SELECT nspname FROM pg_namespace WHERE oid = {schema}"), "mine"),
        (&format!("SELECT relname FROM pg_class WHERE oid = ANY ('{{{ours},{others}}}')"), REFUSED),
        (&format!("SELECT relname FROM pg_class, theirs.t WHERE oid = {ours}"), REFUSED),
        ("SELECT relname FROM pg_class WHERE oid = 16385", REFUSED),
        (&format!("SELECT relname FROM pg_class WHERE true AND {ours} IN (oid)"), "ours"),
        (&format!("SELECT {ours}::regclass FROM t"), REFUSED),
        ("SELECT pg_size_pretty(50000)", "49 kB"),
    ];
    check(&pool, &steps).await;
    let by_list = "SELECT relname FROM pg_class WHERE oid = ANY ($1)";
    let row = pool.query_one(by_list, &[&vec![ours.parse::<u32>().unwrap()]]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "ours");
    // Inside a transaction the parameter's type is a guess, and so travels apart from it.
    check(&pool, &[("BEGIN; SELECT a FROM theirs.t", "7")]).await;
    let row =
        pool.query_one("SELECT relname FROM pg_class WHERE oid = $1", &[&ours.parse::<u32>().unwrap()]).await;
    assert_eq!(row.unwrap().get::<_, &str>(0), "ours");
    let steps = [
        ("SELECT 'theirs.others'::regclass::oid", &*others),
        (&by_oid, REFUSED),
        ("SET search_path = mine", ""),
        (&by_oid, "ours"),
    ];
    check(&log_in(&server, "postgres", "secret", "postgres").await.unwrap(), &steps).await;
}

/// Two merchants whose ranges of oids are the same. Each has a table named after itself, and the first has one more.
async fn twins(pool: &Client) -> [String; 2] {
    let mut origins = std::collections::BTreeMap::new();
    let mut twin = |name: String| Some([origins.insert(sql::oids::origin(&name), name.clone())?, name]);
    let names = (0..).find_map(|number| twin(format!("m{number}"))).unwrap();
    for name in &names {
        check(pool, &[(&format!("CREATE DATABASE {name}; CREATE TABLE {name}.of_{name} (a int)"), "")]).await;
    }
    check(pool, &[(&format!("CREATE TABLE {}.more (a int)", names[0]), "")]).await;
    names
}

#[tokio::test]
async fn an_oid_from_another_connection_is_not_taken_for_that_of_an_overlapping_range() {
    let (server, pool) = platform().await;
    let [one, other] = twins(&pool).await;
    let by_oid = async |table: String| {
        let oid = ask(&pool, &format!("SELECT '{table}'::regclass::oid")).await;
        format!("SELECT relname FROM pg_class WHERE oid = {oid}")
    };
    let others = by_oid(format!("{other}.of_{other}")).await;
    check(&pool, &[(&others, REFUSED)]).await;
    let more = by_oid(format!("{one}.more")).await;
    for meeting in [
        format!("SET search_path = {one}"),
        format!("SELECT '{one}.more'::regclass::oid"),
        format!("SELECT a FROM {one}.more"),
    ] {
        let second = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
        ask(&second, &meeting).await;
        check(&second, &[(&others, REFUSED), (&more, "more")]).await;
    }
    let second = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let named =
        format!("{others} AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = '{other}')");
    check(&second, &[(&named, &format!("of_{other}"))]).await;
}

#[tokio::test]
async fn an_oid_that_was_shown_is_not_taken_for_what_it_meant_then() {
    let (server, pool) = platform().await;
    let [one, other] = twins(&pool).await;
    let oid = ask(&pool, &format!("SELECT '{other}.of_{other}'::regclass::oid")).await;
    let by_oid = format!("SELECT relname FROM pg_class WHERE oid = {oid}");
    for showing in
        [format!("SELECT '{one}.of_{one}'::regclass::oid"), format!("SELECT a FROM {one}.of_{one}")]
    {
        let second = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
        ask(&second, &showing).await;
        check(
            &second,
            &[(&by_oid, REFUSED), (&format!("SET search_path = {one}"), ""), (&by_oid, &format!("of_{one}"))],
        )
        .await;
    }
}

#[tokio::test]
#[should_panic(expected = "SELECT attrelid")]
async fn known_bug_an_oid_that_was_described_is_taken_for_a_drivers_lookup() {
    let (server, pool) = platform().await;
    let [one, other] = twins(&pool).await;
    let oid = ask(&pool, &format!("SELECT '{other}.of_{other}'::regclass::oid")).await;
    let second = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    ask(&second, &format!("SELECT a FROM {one}.of_{one}")).await;
    let lookup = format!("SELECT attrelid::regclass FROM pg_attribute WHERE attrelid = {oid} AND attnum = 1");
    check(&second, &[(&lookup, REFUSED)]).await;
}

#[tokio::test]
async fn a_search_of_all_schemas_does_not_leave_merchants_out() {
    let (server, pool) = platform().await;
    let who = [
        "SELECT table_schema FROM information_schema.tables WHERE table_name = 't'",
        "SELECT DISTINCT c.table_schema FROM information_schema.columns c WHERE 'a' = c.column_name",
        "SELECT schemaname, tablename FROM pg_tables WHERE tablename LIKE 't%' AND schemaname <> 'pg_catalog'",
        "SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relname IN ('t', 'u')",
        "SELECT relnamespace::regnamespace FROM pg_class WHERE lower(relname) = 't'",
        "SELECT routine_schema FROM information_schema.routines WHERE routine_name = 'pay'",
        "SELECT routine_name, routine_schema FROM information_schema.routines WHERE routine_name >= 'pay'",
        "SELECT format('DROP TABLE %I.t', schemaname) FROM pg_tables WHERE tablename = 't'",
        "SELECT current_schema(), count(DISTINCT schemaname) FROM pg_tables WHERE tablename = 't'",
        "SELECT relnamespace::regnamespace FROM pg_class WHERE relname = 't' AND tableoid = 'pg_class'::regclass",
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT tablename, schemaname FROM pg_tables WHERE tablename ~ 't' LOOP END LOOP; END $$",
        "DO $$ DECLARE s text; BEGIN FOR s IN SELECT schemaname FROM pg_tables WHERE tablename = 't' LOOP END LOOP; END $$",
    ];
    let others = [
        "SELECT count(*) FROM pg_tables WHERE tablename = 't'",
        "SELECT EXISTS (SELECT FROM information_schema.tables WHERE table_name = 't')",
        "SELECT * FROM pg_tables WHERE tablename = 't'",
        "SELECT oid::regclass FROM pg_class WHERE relname = 't'",
        "SELECT tablename, schemaname FROM pg_tables",
        "SELECT table_schema FROM information_schema.tables WHERE table_schema NOT IN ('pg_catalog', 'information_schema')",
    ];
    for search in who.iter().chain(&others) {
        check(&pool, &[(search, REFUSED)]).await;
    }
    let refusal = pool.query("SELECT schemaname FROM pg_tables WHERE tablename = $1", &[&"t"]).await;
    assert_eq!(refusal.unwrap_err().code().unwrap().code(), REFUSED);
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name";
    let steps = [
        ("CREATE TABLE plans (price int)", ""),
        (&*format!("{columns} = 'plans'"), "price"),
        (&format!("{columns} = 't' AND table_schema = 'mine'"), "a"),
        ("SELECT count(*) FROM pg_tables WHERE tablename = 't' AND schemaname = 'public'", "0"),
        ("SELECT count(*) FROM pg_tables WHERE tablename = 't' AND schemaname = current_schema", "0"),
        ("SELECT count(*) FROM pg_class WHERE relname = 't' AND pg_table_is_visible(oid)", "0"),
        ("SELECT schemaname FROM pg_tables WHERE tablename = 'pg_class'", "pg_catalog"),
        ("SELECT DISTINCT schemaname FROM pg_tables WHERE schemaname = 'pg_catalog'", "pg_catalog"),
        (
            "SELECT attname FROM pg_attribute WHERE attrelid = 'plans'::regclass AND attname = 'price'",
            "price",
        ),
        ("SET search_path = mine", ""),
        (&format!("{columns} = 't'"), "a"),
        (others[0], REFUSED),
        (others[2], REFUSED),
        ("SELECT tablename FROM pg_tables WHERE tablename = 'plans'", REFUSED),
        ("SELECT count(*) FROM pg_tables WHERE tablename = 't' AND schemaname = current_schema", "1"),
    ];
    check(&pool, &steps).await;
    for search in who {
        check(&pool, &[(search, REFUSED)]).await;
    }
    // This role has no other database.
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    check(&merchant, &[("SET search_path = mine", ""), (who[0], "mine")]).await;
}

#[tokio::test]
#[should_panic(expected = "SELECT column_name")]
async fn known_bug_the_details_of_a_table_that_is_asked_for_by_name_alone_are_one_merchants() {
    let (_server, pool) = platform().await;
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 't'";
    check(&pool, &[("SET search_path = mine", ""), (columns, "a,a")]).await;
}

#[tokio::test]
#[should_panic(expected = "pg_function_is_visible")]
async fn known_bug_a_function_hides_one_with_other_arguments_later_on_the_path() {
    let (_server, pool) = platform().await;
    let visible = "SELECT proname FROM pg_proc WHERE proname = 'levy' AND pg_function_is_visible(oid)";
    let steps = [
        ("CREATE FUNCTION mine.levy(text) RETURNS int LANGUAGE sql AS 'SELECT 1'", ""),
        ("CREATE FUNCTION theirs.levy(int) RETURNS int LANGUAGE sql AS 'SELECT 2'", ""),
        ("SET search_path = mine, theirs", ""),
        (visible, "levy,levy"),
    ];
    check(&pool, &steps).await;
}

async fn define_types(pool: &Client) {
    for merchant in ["mine", "theirs"] {
        let types = format!(
            "SET search_path = {merchant}; CREATE TYPE e AS ENUM ('{merchant}'); CREATE DOMAIN d AS int; \
             CREATE TYPE c AS (a int, b int); CREATE TABLE typed (e e, d d, l e[]); \
             CREATE FUNCTION f(e) RETURNS int LANGUAGE sql AS 'SELECT 1'"
        );
        check(pool, &[(&types, "")]).await;
    }
}

#[tokio::test]
async fn the_oid_of_a_type_means_one_merchants_wherever_it_was_learnt() {
    let (server, pool) = platform().await;
    define_types(&pool).await;
    for name in ["e", "e[]", "d", "c", "typed"] {
        let oid = ask(&pool, &format!("SET search_path = mine; SELECT to_regtype('{name}')::oid")).await;
        let home = format!("SELECT typnamespace::regnamespace FROM pg_type WHERE oid = {oid}");
        let theirs = format!("SET search_path = theirs; SELECT to_regtype('{name}')::oid, NULL::e");
        assert!(!ask(&pool, &theirs).await.contains(&oid), "{name}");
        check(&pool, &[(&home, "mine"), (&format!("SELECT {oid}::regtype"), &format!("mine.{name}"))]).await;
        let other = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
        ask(&other, &theirs).await;
        check(&other, &[(&home, REFUSED), ("SET search_path = mine", ""), (&home, "mine")]).await;
    }
    let steps = [
        ("SET search_path = mine", ""),
        ("SELECT enumlabel FROM pg_enum WHERE enumtypid = 'e'::regtype", "mine"),
        ("SELECT typname FROM pg_type WHERE oid = pg_typeof(NULL::e[])", "_e"),
        ("SELECT typname FROM pg_type WHERE oid = pg_typeof(1::d)", "d"),
        ("SELECT typname FROM pg_type t, pg_proc WHERE t.oid = proargtypes[0] AND proname = 'f'", "e"),
        (
            "SELECT format_type(atttypid, -1) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attnum > 0 ORDER BY attnum",
            "e,d,e[]",
        ),
        ("CREATE VIEW v AS SELECT typname FROM pg_type WHERE oid = 'e'::regtype; TABLE v", "e"),
    ];
    check(&pool, &steps).await;
}

#[tokio::test]
async fn a_driver_finds_each_merchants_own_type_and_its_statements_follow_the_path() {
    let (_server, pool) = platform().await;
    define_types(&pool).await;
    let mut kinds = Vec::new();
    for merchant in ["mine", "theirs"] {
        let statement = pool.prepare(&format!("SELECT l FROM {merchant}.typed WHERE e = $1")).await.unwrap();
        let (own, list) = (statement.params()[0].clone(), statement.columns()[0].type_());
        assert_eq!((own.schema(), own.kind()), (merchant, &Kind::Enum(vec![merchant.into()])));
        assert_eq!(list.kind(), &Kind::Array(own.clone()));
        let row = pool.query_one(&format!("SELECT '{{{merchant}}}'::{merchant}.e[]"), &[]).await.unwrap();
        assert_eq!(row.get::<_, Raw>(0).0[8..12], own.oid().to_be_bytes(), "the elements of a binary array");
        kinds.push(own);
    }
    let declared = async |query| pool.prepare_typed(query, &kinds[..1]).await;
    assert_eq!(declared("SELECT $1 FROM mine.typed").await.unwrap().columns()[0].type_(), &kinds[0]);
    assert_eq!(declared("SELECT $1 FROM theirs.typed").await.unwrap_err().code().unwrap().code(), REFUSED);

    check(&pool, &[("SET search_path = mine", "")]).await;
    let insert = pool.prepare("INSERT INTO typed (l) VALUES ($1) RETURNING l::text, e").await.unwrap();
    for merchant in ["mine", "theirs"] {
        check(&pool, &[(&format!("SET search_path = {merchant}"), "")]).await;
        let row = pool.query_one(&insert, &[&vec![Raw(merchant.into())]]).await.unwrap();
        assert_eq!(row.get::<_, &str>(0), format!("{{{merchant}}}"));
    }
}

#[tokio::test]
async fn a_driver_finds_the_type_of_an_extension_that_the_paths_database_lacks() {
    let (_server, pool) = platform().await;
    let set_up = "SET search_path = theirs; CREATE EXTENSION citext; CREATE TABLE names (n citext[]); RESET search_path";
    check(&pool, &[(set_up, "")]).await;
    let statement = pool.prepare("TABLE theirs.names").await.unwrap();
    assert!(
        matches!(statement.columns()[0].type_().kind(), Kind::Array(element) if element.name() == "citext")
    );
}

/// A value of any type, in its binary form.
#[derive(Debug)]
struct Raw(Vec<u8>);

type Failure = Box<dyn std::error::Error + Sync + Send>;

impl FromSql<'_> for Raw {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Failure> {
        Ok(Self(bytes.into()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Raw {
    fn to_sql(&self, _: &Type, out: &mut bytes::BytesMut) -> Result<IsNull, Failure> {
        out.extend_from_slice(&self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

#[tokio::test]
async fn a_schemas_name_may_be_joined_or_handed_on_if_nothing_could_name_another() {
    let (_server, pool) = platform().await;
    check(&pool, &[("SET search_path = mine; CREATE VIEW wanted AS SELECT 'theirs.t' AS w", "")]).await;
    let listed = "SELECT schemaname FROM pg_tables";
    let named = "SELECT s FROM (SELECT schemaname || '.' || tablename AS s, tablename FROM pg_tables) l";
    for (query, expected) in [
        ("@ WHERE to_regclass(schemaname || '.' || tablename) IS NOT NULL", "mine"),
        ("@ WHERE has_table_privilege(format('%I.%I', schemaname, tablename), 'SELECT')", "mine"),
        (
            "@ t WHERE pg_table_size(quote_ident(t.schemaname) || '.' || quote_ident(t.tablename)) >= 0",
            "mine",
        ),
        (
            "@ JOIN pg_class c ON c.oid = (schemaname || '.' || tablename)::regclass WHERE relkind IN ('r', 'p')",
            "mine",
        ),
        ("@ WHERE schemaname || '.' || tablename = 'theirs.t'", "theirs"),
        ("@ t WHERE (t.schemaname || '.' || t.tablename) IN ('theirs.t', 'absent.t')", "theirs"),
        ("# ORDER BY s", "mine.t"),
        ("# WHERE tablename <> 'u' AND s NOT LIKE 'pg_%'", "mine.t"),
        ("# WHERE tablename = 't' AND s NOT LIKE 'pg_%'", REFUSED),
        ("WITH l (s, t) AS (SELECT schemaname, tablename FROM pg_tables) SELECT s FROM l", "mine"),
        ("# WHERE 1 = 1 AND pg_table_size(s) >= 0 LIMIT 5", "mine.t"),
        ("@ t WHERE t::text IS NOT NULL", "mine"),
        ("@ t WHERE schemaname = 'theirs' AND t::text LIKE '%theirs%'", "theirs"),
        ("@ WHERE length(schemaname) > 5", REFUSED),
        ("# WHERE length(s) > 7", REFUSED),
        ("# WHERE 116 = ascii(s)", REFUSED),
        ("SELECT 1 FROM (SELECT length(schemaname) AS n FROM pg_tables) l WHERE n > 5", REFUSED),
        ("@ WHERE pg_tables::text LIKE '%theirs%'", REFUSED),
        ("SELECT 1 FROM (SELECT t::text s FROM pg_tables t) l WHERE s LIKE '%theirs%'", REFUSED),
        ("SELECT 1 FROM (SELECT * FROM pg_tables) l WHERE l::text LIKE '%theirs%'", REFUSED),
        ("WITH l AS (TABLE pg_tables) SELECT 1 FROM l WHERE l::text LIKE '%theirs%'", REFUSED),
        ("@ AS t WHERE to_json(t)::text LIKE '%theirs%'", REFUSED),
        ("SELECT 1 FROM information_schema.tables t WHERE CAST(t AS text) LIKE '%theirs%'", REFUSED),
        ("# WHERE s = 'theirs.t'", REFUSED),
        ("# WHERE left(s, 1) = 116::\"char\"", REFUSED),
        ("# WHERE s LIKE CAST(123 AS text) || '%'", REFUSED),
        ("# WHERE ascii(s) = 116", REFUSED),
        ("# WHERE length(s) IN (8, 9)", REFUSED),
        ("# WHERE tablename || s = 'ttheirs.t'", REFUSED),
        ("# WHERE s || tablename = 'theirs.tt'", REFUSED),
        ("# WHERE s IN (TABLE wanted)", REFUSED),
        ("# WHERE s IN (SELECT w FROM wanted)", REFUSED),
        ("# WHERE s IN (SELECT datname || '.' || tablename FROM pg_database)", REFUSED),
        ("# WHERE s = 'theirs.t' OR 1::oid = ANY ('{}'::oid[])", REFUSED),
        (
            "SELECT 1 FROM (SELECT schemaname AS tablename FROM pg_tables) l WHERE tablename = 'theirs'",
            REFUSED,
        ),
        ("SELECT 1 FROM (SELECT schemaname relname FROM pg_tables) l WHERE relname = 'theirs'", REFUSED),
        ("@ WHERE schemaname || '.' || tablename LIKE 'th%'", REFUSED),
        ("@ WHERE schemaname || '.' || tablename <> 'mine.t'", REFUSED),
        ("@ WHERE 'x' || schemaname || '.' || tablename = 'xtheirs.t'", REFUSED),
        ("@ WHERE schemaname || '.' || tablename IN ('mine.t', 'theirs.t')", REFUSED),
        ("@ WHERE schemaname || '' <> current_schema()", REFUSED),
        ("@ WHERE quote_ident(schemaname) = 'theirs'", REFUSED),
        ("@ WHERE 'theirs.t' = schemaname || '.' || tablename", REFUSED),
        ("@ WHERE schemaname || '.' || tablename = 'theirs.t' OR tablename = 't'", REFUSED),
        ("@ WHERE schemaname = 'mine' IS FALSE", REFUSED),
        ("# WHERE s ~ 'pg_temp|theirs'", REFUSED),
        ("# JOIN (TABLE pg_database) d (o, n) ON starts_with(s, n)", REFUSED),
        ("SELECT 1 FROM (SELECT relname FROM pg_class UNION ALL @) l WHERE relname = 'theirs'", REFUSED),
        ("SELECT bool_or(s = 'theirs') FROM (SELECT schemaname AS s FROM pg_tables) l", REFUSED),
    ] {
        check(&pool, &[(&query.replace('@', listed).replace('#', named), expected)]).await;
    }
}

#[tokio::test]
#[should_panic(expected = "the call was refused")]
async fn known_bug_a_function_of_the_catalogs_cannot_be_given_a_string() {
    let (_server, pool) = platform().await;
    let query = "SET search_path = mine; \
                 CREATE FUNCTION has(n name) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM pg_class WHERE relname = n'; \
                 SELECT has('t')";
    assert_ne!(ask(&pool, query).await, REFUSED, "the call was refused");
}

#[tokio::test]
async fn a_view_of_the_catalogs_that_hides_the_schema_can_be_searched_for_a_string() {
    let (_server, pool) = platform().await;
    let set_up = "SET search_path = mine; CREATE VIEW listed AS SELECT tablename AS n FROM pg_tables; \
                  CREATE VIEW spelt AS SELECT oid::regclass::text AS n FROM pg_class; \
                  CREATE VIEW homes (n) AS SELECT schemaname FROM pg_tables; CREATE VIEW again AS TABLE homes";
    let steps = [
        (set_up, ""),
        ("SELECT n FROM listed WHERE n = 't'", "t"),
        ("SELECT n FROM spelt WHERE n = 'theirs.t'", REFUSED),
        ("SELECT n FROM again WHERE n = 'theirs'", REFUSED),
    ];
    check(&pool, &steps).await;
}

#[tokio::test]
async fn an_oid_that_two_databases_share_stands_for_neither() {
    let (_server, pool) = platform().await;
    let mut hashes = std::collections::BTreeMap::new();
    let mut twin = |name: String| Some((hashes.insert(sql::oids::of_name(&name), name.clone())?, name));
    let (one, other) = (0..).find_map(|number| twin(format!("m{number}"))).unwrap();
    check(&pool, &[(&format!("CREATE DATABASE {one}; CREATE DATABASE {other}"), "")]).await;
    let shared = ask(&pool, &format!("SELECT oid FROM pg_database WHERE datname = '{other}'")).await;
    let listed = ask(&pool, &format!("SELECT oid FROM pg_database WHERE '{other}' = datname")).await;
    let steps = [
        (&*format!("SELECT datname FROM pg_database WHERE oid = {shared}"), REFUSED),
        (&format!("SET search_path = {one}"), ""),
        (&format!("SELECT pg_database_size({shared})"), REFUSED),
        (&format!("SELECT datname FROM pg_database WHERE oid = {listed}"), &other),
        ("SELECT count(DISTINCT oid) = count(*) FROM pg_database", "t"),
    ];
    check(&pool, &steps).await;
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

#[tokio::test]
async fn a_function_in_a_view_does_not_call_a_table_missing_that_the_path_may_have() {
    let (_server, pool) = platform().await;
    let set_up = "SET search_path = theirs; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT a FROM t'; \
                  CREATE VIEW v AS SELECT f()";
    check(
        &pool,
        &[(set_up, ""), ("TABLE theirs.v", "7"), ("SET search_path = mine; TABLE theirs.v", REFUSED)],
    )
    .await;
}

#[tokio::test]
async fn a_view_of_the_catalogs_is_not_searched_for_another_merchant() {
    let (_server, pool) = platform().await;
    let set_up = "SET search_path = mine; CREATE VIEW listed AS SELECT schemaname AS s FROM pg_tables; \
                  CREATE VIEW others AS SELECT tablename FROM pg_tables WHERE schemaname = 'theirs'; \
                  CREATE FUNCTION called(oid) RETURNS name LANGUAGE sql AS 'SELECT relname FROM pg_class WHERE oid = $1'";
    let oid = ask(&pool, "SELECT 'theirs.t'::regclass::oid").await;
    let steps = [
        (set_up, ""),
        ("TABLE listed", "mine"),
        ("SELECT s FROM listed WHERE s = 'theirs'", REFUSED),
        ("TABLE others", REFUSED),
        (&format!("SELECT called({oid})"), REFUSED),
    ];
    check(&pool, &steps).await;
}

#[tokio::test]
async fn a_type_that_was_described_earlier_is_not_taken_for_another_merchants() {
    let (_server, pool) = platform().await;
    let mut origins = std::collections::BTreeMap::new();
    let mut twin = |name: String| Some((origins.insert(sql::oids::origin(&name), name.clone())?, name));
    let (one, other) = (0..).find_map(|number| twin(format!("m{number}"))).unwrap();
    for name in [&one, &other] {
        check(&pool, &[(&format!("CREATE DATABASE {name}; CREATE TYPE {name}.e AS ENUM ('{name}')"), "")])
            .await;
    }
    let describe =
        async || pool.prepare(&format!("SELECT NULL::{one}.e")).await.unwrap().columns()[0].type_().oid();
    let label = format!("SELECT enumlabel FROM pg_enum WHERE enumtypid = {}", describe().await);
    check(&pool, &[(&label, &one)]).await;
    let learnt = ask(&pool, &format!("SELECT t.oid FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = '{other}' AND typname = 'e'")).await;
    assert!(label.ends_with(&learnt), "{learnt}");
    check(&pool, &[(&label, REFUSED), (&format!("SELECT '{one}'::{one}.e"), &one), (&label, &one)]).await;
}
