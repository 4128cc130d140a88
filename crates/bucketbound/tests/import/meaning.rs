//! Whatever is imported means what it did. Each case is a schema of its own, and is refused or else answers as the source does.

use crate::*;

impl Move {
    /// Each case is what to define, with @ for its schema, and whether it must be refused. The rest have a `report` to compare.
    async fn judge(&self, cases: &[(String, bool)]) -> Result<()> {
        let name = |at: usize| format!("{}{at}", if cases[at].1 { "refused" } else { "taken" });
        for (at, (sql, _)) in cases.iter().enumerate() {
            self.there(&format!("CREATE SCHEMA @; SET search_path = @; {sql}").replace('@', &name(at)))
                .await?;
        }
        let report = self.import("--schemas refused* --check --json").await.json();
        self.import("--schemas taken*").await.exits(0);
        for (at, (sql, is_refused)) in cases.iter().enumerate() {
            let (name, query) = (name(at), format!("TABLE {}.report ORDER BY 1", name(at)));
            match is_refused {
                true => assert!(report["databases"][&name]["reasons"].is_array(), "it is not refused: {sql}"),
                false => assert_eq!(self.here("postgres", &query).await?, self.there(&query).await?, "{sql}"),
            }
        }
        Ok(())
    }
}

#[tokio::test]
async fn nothing_that_needs_another_schema_is_taken_without_it() -> Result<()> {
    const SHARED: &str = "CREATE TABLE t (n int PRIMARY KEY); CREATE SEQUENCE s; CREATE TYPE e AS ENUM ('a');
        CREATE FUNCTION f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TABLE parted (n int) PARTITION BY LIST (n);";
    let both = Move::start().await?;
    both.there(&format!("{SHARED} CREATE SCHEMA other; SET search_path = other; {SHARED}")).await?;
    // Each # is the schema that is needed.
    let uses = [
        "CREATE TABLE #.part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1); ALTER TABLE #.part RENAME TO part_@",
        "CREATE TABLE part PARTITION OF #.parted DEFAULT",
        "CREATE TABLE u (n int REFERENCES #.t)",
        "CREATE TABLE u (n bigint DEFAULT nextval('#.s'))",
        "CREATE TABLE u (n #.e[])",
        "CREATE TABLE u (n int CHECK (#.f(n) = 1))",
        "CREATE INDEX ON t (#.f(n))",
        "CREATE DOMAIN d AS int CHECK (#.f(VALUE) = 1)",
        "CREATE TYPE c AS (n #.e, m int)",
        "CREATE VIEW v AS TABLE #.t",
        "CREATE POLICY p ON t USING (n = #.f(n))",
        "CREATE POLICY p ON parted WITH CHECK (n IN (TABLE #.t))",
        "CREATE TRIGGER r BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION #.g()",
        "CREATE FUNCTION h() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('#.s') $$",
        "CREATE FUNCTION h() RETURNS int LANGUAGE sql SET search_path = #, @ AS 'TABLE t'",
        "CREATE FUNCTION h(#.e) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    ];
    let case = |(sql, home): (&str, &str)| {
        (format!("{SHARED} CREATE VIEW report AS TABLE parted; {}", sql.replace('#', home)), home != "@")
    };
    let mut cases =
        Vec::from_iter(uses.iter().flat_map(|&sql| ["public", "other", "@"].map(|home| case((sql, home)))));
    cases.push(case(("CREATE TABLE other.heir () INHERITS (t)", "")));
    both.judge(&cases).await
}

/// A materialized view reads a table with row security through two steps, each of any kind and owner. It must be refused exactly
/// if the source's has rows hidden from it.
#[tokio::test]
async fn no_materialized_view_comes_to_show_hidden_rows() -> Result<()> {
    const STEPS: [&str; 4] = [
        "CREATE VIEW # AS SELECT n FROM ^; ALTER VIEW # OWNER TO %;",
        "CREATE VIEW # WITH (security_invoker) AS SELECT n FROM ^; ALTER VIEW # OWNER TO %;",
        "CREATE FUNCTION #() RETURNS TABLE (n int) LANGUAGE sql AS 'SELECT n FROM @.^'; ALTER FUNCTION # OWNER TO %;",
        "CREATE FUNCTION #() RETURNS TABLE (n int) LANGUAGE sql SECURITY DEFINER AS 'SELECT n FROM @.^'; ALTER FUNCTION # OWNER TO %;",
    ];
    let both = Move::start().await?;
    let source = both.source_client("postgres").await?;
    answer(&source, "CREATE ROLE weak; GRANT pg_read_all_data TO weak").await?;
    let mut cases = Vec::new();
    for choice in 0..128 {
        let owner = |bit: usize| ["postgres", "weak"][choice >> bit & 1];
        let mut sql =
            "CREATE TABLE t AS SELECT generate_series(1, 2) n; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
            CREATE POLICY first ON t USING (n = 1);"
                .to_owned();
        let mut last = "t".to_owned();
        for (name, bit) in [("near", 0), ("far", 3)] {
            let step = STEPS[choice >> (bit + 1) & 3];
            sql += &step.replace('#', name).replace('^', &last).replace('%', owner(bit));
            last = if step.contains("FUNCTION") { format!("{name}()") } else { name.into() };
        }
        sql += &format!(
            "CREATE MATERIALIZED VIEW report AS SELECT n FROM {last}; ALTER TABLE report OWNER TO {}; REFRESH MATERIALIZED VIEW report",
            owner(6)
        );
        let trial =
            format!("BEGIN; CREATE SCHEMA @; SET LOCAL search_path = @; {sql}; TABLE report; ROLLBACK");
        cases.push((sql, answer(&source, &trial.replace('@', "trial")).await? == "1"));
    }
    both.judge(&cases).await
}

#[tokio::test]
async fn a_function_that_is_given_a_tables_name_may_read_any() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE ROLE weak").await?;
    both.there("CREATE DATABASE shop").await?;
    let schema = "CREATE SCHEMA books CREATE TABLE t (n int); ALTER TABLE books.t ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION rows_of(name text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'TABLE ' || name; END $$;
        CREATE MATERIALIZED VIEW report AS SELECT rows_of('books.t'); ALTER TABLE report OWNER TO weak";
    answer(&both.source_client("shop").await?, schema).await?;
    both.import("--databases shop --check").await.exits(1).says("row security hides rows of t from report");
    Ok(())
}

#[tokio::test]
async fn a_materialized_view_keeps_the_days_of_the_sources_zone() -> Result<()> {
    let both = Move::start().await?;
    both.there("ALTER ROLE ALL SET TimeZone = 'America/New_York'").await?;
    let tables = "SET TimeZone = 'America/New_York'; CREATE SCHEMA m1;
        CREATE TABLE m1.paid AS SELECT timestamptz '2027-01-31 22:00' AS at;
        CREATE MATERIALIZED VIEW m1.days AS SELECT at::date FROM m1.paid";
    both.there(tables).await?;
    both.import("--schemas m1").await.exits(0);
    assert_eq!(both.here("postgres", "TABLE m1.days").await?, both.there("TABLE m1.days").await?);
    both.there("ALTER ROLE ALL SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0/3'; ALTER SCHEMA m1 RENAME TO m2")
        .await?;
    both.import("--schemas m2 --check").await.exits(1).says("cannot be refreshed in the time zone");
    Ok(())
}

#[tokio::test]
async fn a_view_that_a_dump_defines_twice_keeps_to_row_security() -> Result<()> {
    let both = Move::start().await?;
    let schema = "CREATE ROLE weak; CREATE SCHEMA m1 CREATE TABLE t (id int PRIMARY KEY, name text)
        CREATE VIEW totals AS SELECT id, name, count(*) FROM t GROUP BY id;
        INSERT INTO m1.t VALUES (1, 'hidden'); ALTER TABLE m1.t ENABLE ROW LEVEL SECURITY; ALTER VIEW m1.totals OWNER TO weak";
    both.there(schema).await?;
    both.import("--schemas m1 --check").await.exits(0).says("totals, so it will use its reader's rights");
    both.import("--schemas m1").await.exits(0);
    let options = both.here("m1", "SELECT reloptions FROM pg_class WHERE relname = 'totals'").await?;
    assert_eq!(options, "{security_invoker=true}");
    Ok(())
}

#[tokio::test]
async fn no_materialized_view_gets_the_importers_rows() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE ROLE weak; GRANT pg_read_all_data TO weak").await?;
    let places = [
        "CREATE MATERIALIZED VIEW report AS SELECT #",
        "CREATE VIEW v AS SELECT #; CREATE MATERIALIZED VIEW report AS TABLE v",
        "CREATE FUNCTION f() RETURNS bool LANGUAGE sql AS $$ SELECT # $$; CREATE MATERIALIZED VIEW report AS SELECT f()",
    ];
    let tests = [
        ("current_user = 'weak'", true),
        ("'weak' = USER", true),
        ("current_role = 'weak'", true),
        ("pg_has_role('postgres', 'member')", true),
        ("has_table_privilege('pg_class', 'UPDATE')", true),
        ("'the user' <> '' /* any user */ AND current_date IS NOT NULL", false),
    ];
    let case = |place: &str, (test, asks): (&str, bool)| {
        (
            place.replace('#', test) + "; ALTER TABLE report OWNER TO weak; REFRESH MATERIALIZED VIEW report",
            asks,
        )
    };
    both.judge(&Vec::from_iter(places.iter().flat_map(|place| tests.map(|test| case(place, test))))).await
}

#[tokio::test]
async fn stored_code_finds_what_it_found_or_is_refused() -> Result<()> {
    const SHARED: &str = "CREATE TABLE t (n int); CREATE TYPE e AS ENUM ('a');
        CREATE FUNCTION fee(numeric) RETURNS int LANGUAGE sql AS 'SELECT 2'; CREATE FUNCTION tax(e) RETURNS int LANGUAGE sql AS 'SELECT 2';
        CREATE FUNCTION y(name text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TABLE ' || name; RETURN true; END $$;
        CREATE FUNCTION x(name text) RETURNS bool LANGUAGE sql AS 'SELECT @.y(name)';
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM @.x(TG_ARGV[0]); RETURN NEW; END $$;
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';";
    let both = Move::start().await?;
    both.there(
        "CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 30'; CREATE TYPE e AS ENUM ('a');
        CREATE FUNCTION tax(e) RETURNS int LANGUAGE sql AS 'SELECT 30'",
    )
    .await?;
    let gives = |value: &str| {
        format!(
            "{SHARED} CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql SET search_path = @, public AS $$ BEGIN RETURN {value}; END $$;
            CREATE MATERIALIZED VIEW report AS SELECT f();"
        )
    };
    let fires =
        |call| gives("1") + "CREATE TRIGGER r BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION " + call;
    both.judge(&[
        (gives("to_regprocedure('@.fee(numeric)') IS NULL"), false),
        (gives("to_regproc('@.tax') IS NULL"), false),
        (gives("to_regtype('@.e') IS NULL"), false),
        (gives("pg_relation_size('@.t') IS NULL"), false),
        (gives("to_regnamespace('@') IS NULL"), true),
        (gives("to_regclass(lower('@.T')) IS NULL"), true),
        (gives("@.x('@.t')"), true),
        (gives("fee(100)"), true),
        (gives("@.fee(100)"), false),
        (gives("tax('a'::e)"), false),
        (fires("note('@.t')"), true),
        (fires("note('t')"), false),
        (fires("pass('@.t')"), false),
    ])
    .await?;
    // On this connection `public` is no schema of the merchant's, but that must not pass for a missing function.
    assert!(both.here("postgres", "SELECT taken0.f()").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_materialized_view_keeps_the_sources_order_of_dates_and_search_path() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE DATABASE shop").await?;
    both.there(
        "ALTER DATABASE shop SET DateStyle = 'DMY, ISO'; ALTER DATABASE shop SET search_path = app, public",
    )
    .await?;
    let schema = r#"CREATE SCHEMA app; CREATE TABLE app.raw AS SELECT '01/02/2027' AS due;
        CREATE TABLE public.raw (due text COLLATE "C", paid text COLLATE "POSIX");
        CREATE FUNCTION due() RETURNS date STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT due::date FROM raw); END';
        CREATE MATERIALIZED VIEW public.report AS SELECT due()"#;
    answer(&both.source_client("shop").await?, schema).await?;
    both.import("--databases shop").await.exits(0);
    assert_eq!(both.here("shop", "TABLE report").await?, "2027-02-01");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_merchant_that_the_source_no_longer_has_is_named() -> Result<()> {
    let both = Move::with_merchants(3).await?;
    for sql in ["CREATE DATABASE d1", "CREATE DATABASE d2"] {
        both.there(sql).await?;
    }
    for flags in ["--schemas m*", "--databases d*"] {
        both.import(flags).await.exits(0);
    }
    for sql in ["CREATE DATABASE mine", "CREATE DATABASE m9 TEMPLATE m1"] {
        both.here("postgres", sql).await?;
    }
    for sql in ["ALTER SCHEMA m3 RENAME TO m4; DROP SCHEMA m2 CASCADE", "ALTER DATABASE d2 RENAME TO d3"] {
        both.there(sql).await?;
    }
    for flags in ["--schemas m*", "--schemas m* --check"] {
        both.import(flags).await.exits(1).says("which no longer has it").says("  m2 m3\n");
    }
    both.import("--databases d*").await.exits(1).says("which no longer has it").says("  d2\n");
    both.here("postgres", "DROP DATABASE m2; DROP DATABASE m3; DROP DATABASE d2").await?;
    for flags in ["--schemas m*", "--databases d*"] {
        both.import(flags).await.exits(0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_function_of_public_that_may_read_a_merchants_namesake_is_refused() -> Result<()> {
    let both = Move::with_merchants(1).await?;
    both.there("CREATE TABLE balances AS SELECT 20 AS cents").await?;
    for (option, first, status) in [
        ("SET search_path = m1, public", "", 1),
        ("", "PERFORM set_config('search_path', $1 || ', public', true);", 1),
        ("SET search_path = public, m1", "", 0),
        ("", "", 0),
    ] {
        let body = format!("BEGIN {first} RETURN (SELECT cents FROM balances); END");
        both.there(&format!(
            "CREATE OR REPLACE FUNCTION owed(text) RETURNS int LANGUAGE plpgsql {option} AS $${body}$$"
        ))
        .await?;
        let ended = both.import("--schemas m* --public reference --check").await.exits(status);
        if status == 1 {
            ended.says("balances may mean m1.balances");
        }
    }
    Ok(())
}
