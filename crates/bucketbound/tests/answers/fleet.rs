//! Fleet tables, beside a PostgreSQL that has a schema for each merchant and a view that unites them.

use anyhow::{Result, bail};

use crate::{
    across::check,
    pair::{Servers, Verdict, report},
    wire::Request,
};

const MERCHANTS: [&str; 4] = ["m1", "m2", "m3", "m_empty"];
const REFUSED: &str = "0A000";

const QUERIES: &str = r"
SELECT * FROM invoices
SELECT count(*), count(note), sum(id), sum(cents), sum(rate), avg(id), avg(cents), avg(rate), min(due), max(note) FROM invoices
SELECT count(*), sum(id), avg(rate), max(due), bool_or(paid) FROM invoices WHERE id < 0
SELECT count(*) FROM invoices WHERE database = 'absent'
SELECT 1 FROM invoices WHERE id < 0 GROUP BY ()
SELECT 1 FROM invoices HAVING true
SELECT database, sum(cents) AS cents FROM invoices WHERE NOT paid GROUP BY 1 ORDER BY cents DESC LIMIT 2
SELECT date_trunc('month', due), currency, count(*) FILTER (WHERE paid), avg(cents) FROM invoices GROUP BY 1, 2 ORDER BY 1, 2
SELECT coalesce(note, 'a') AS n, every(paid), bit_or(id) FROM invoices GROUP BY n HAVING sum(id) > 3 ORDER BY max(id), 1
SELECT id % 2 AS id, count(*) FROM invoices GROUP BY id ORDER BY 1, 2
SELECT id % 2, id % 3, count(DISTINCT note), count(DISTINCT id), sum(id) FROM invoices GROUP BY 1, 2 ORDER BY 1, 2
SELECT id % 2, sum(DISTINCT id) FROM invoices GROUP BY 1 ORDER BY 1
SELECT rate::text, count(*) FROM invoices GROUP BY 1 ORDER BY 1
SELECT count(DISTINCT rate::text), count(DISTINCT rate) FROM invoices
SELECT currency, paid, grouping(paid), sum(cents) FROM invoices GROUP BY ROLLUP (currency, paid) ORDER BY 1, 2, 3
SELECT currency, sum(sum(cents)) OVER (ORDER BY currency), rank() OVER (ORDER BY count(*), currency) FROM invoices GROUP BY 1 ORDER BY 1
SELECT sum(id::float8), avg(id::float8), avg(id::float4), avg(id * interval '1 hour'), sum(id * interval '1 day') FROM invoices
SELECT string_agg(note, ',' ORDER BY note), percentile_disc(0.5) WITHIN GROUP (ORDER BY cents) FROM invoices
SELECT DISTINCT currency, id / 4 FROM invoices ORDER BY 1, 2
SELECT DISTINCT count(*) FROM invoices GROUP BY note ORDER BY count(*)
SELECT database, id, cents FROM invoices ORDER BY cents DESC, 1, 2 LIMIT 3 OFFSET 2
SELECT cents::text FROM invoices ORDER BY cents LIMIT 3
SELECT -id AS id FROM invoices ORDER BY id LIMIT 2
SELECT * FROM invoices WHERE paid ORDER BY note NULLS FIRST, database, id FETCH FIRST ROW ONLY
SELECT id FROM invoices ORDER BY id LIMIT NULL OFFSET 28
SELECT generate_series(3, id) FROM invoices ORDER BY id, 1 LIMIT 2
SELECT id, row_number() OVER (ORDER BY id DESC) / 10 FROM invoices ORDER BY id LIMIT 1
(SELECT sum(cents) FROM invoices GROUP BY currency) ORDER BY max(id) + min(cents), 1
SELECT count(*) FROM invoices WHERE paid UNION ALL SELECT max(id) FROM invoices ORDER BY 1
SELECT i.database, sum(cents * r.factor) FROM invoices i JOIN rates r USING (currency) GROUP BY 1 ORDER BY 1
SELECT currency, total * factor FROM rates JOIN (SELECT currency, sum(cents) AS total FROM invoices GROUP BY 1) t USING (currency)
SELECT currency, (SELECT count(*) FROM invoices i WHERE i.currency = r.currency) FROM rates r
SELECT public.invoices.id, public.rates.factor FROM public.invoices, public.rates WHERE id = 1
SELECT count(*) FROM invoices a JOIN m1.invoices b USING (id) WHERE a.database LIKE '%2'
SELECT sum(cents * $1), count(*) FROM invoices WHERE database = ANY ($2) AND note <> $3 \bind 2|{m1,m3}|b
SELECT id FROM invoices WHERE id > $1 ORDER BY id LIMIT $2 \bind 3|4
SELECT upper(code), upper(note || 'é'), count(*) FROM invoices WHERE code NOT ILIKE 'É1' GROUP BY 1, 2 ORDER BY 1, 2
SELECT upper(min(code)), count(code) FROM invoices WHERE upper(code) <> 'É0'
SELECT sum(note) FROM invoices
SELECT id, count(*) FROM invoices
SELECT sum(cents / (id - 3)) FROM invoices
SELECT count(*) FROM invoices; SELECT count(*) FROM rates; SELECT max(id) FROM invoices
BEGIN; DECLARE c CURSOR FOR SELECT id FROM invoices ORDER BY 1; FETCH 4 FROM c; COMMIT
PREPARE p AS SELECT count(*) FROM invoices WHERE id = $1; EXECUTE p(2)
COPY (SELECT database, count(*) FROM invoices GROUP BY 1 ORDER BY 1) TO STDOUT
";

/// As Apache Superset writes them, but for the order.
const CHARTS: &str = r#"
SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = 'public' AND c.relkind IN ('v', 'f')
SELECT attname, pg_catalog.format_type(atttypid, atttypmod), attnotnull FROM pg_catalog.pg_attribute WHERE attrelid = 'invoices'::regclass AND attnum > 0 ORDER BY attnum
BEGIN; set search_path = "public"; SELECT DISTINCT database AS column_values FROM public.invoices ORDER BY 1 LIMIT 10001; ROLLBACK
SELECT DATE_TRUNC('week', due) AS due, database AS database, sum(cents) AS "SUM(cents)", COUNT(*) AS count FROM public.invoices WHERE due >= TO_DATE('2026-01-25', 'YYYY-MM-DD') AND due < TO_TIMESTAMP('2026-02-15 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('week', due), database ORDER BY "SUM(cents)" DESC, 1, 2 LIMIT 1000
SELECT DATE_TRUNC('month', due) + INTERVAL '30 minutes' * FLOOR(EXTRACT(DAY FROM due) / 7) AS due, sum(cents) AS "SUM(cents)" FROM public.invoices GROUP BY DATE_TRUNC('month', due) + INTERVAL '30 minutes' * FLOOR(EXTRACT(DAY FROM due) / 7) ORDER BY 1 LIMIT 1000
SELECT DATE_TRUNC('month', due) AS due, database AS database, sum(cents) AS "SUM(cents)" FROM public.invoices JOIN (SELECT database AS database__, sum(cents) AS mme_inner__ FROM public.invoices GROUP BY database ORDER BY sum(cents) DESC LIMIT 2) AS series_limit ON database = database__ GROUP BY DATE_TRUNC('month', due), database ORDER BY 1, 2 LIMIT 1000
SELECT currency AS currency, AVG(cents) AS "AVG(cents)", count(DISTINCT database) AS "COUNT_DISTINCT(database)" FROM public.invoices WHERE paid IS false AND database IN ('m1', 'm3') GROUP BY currency ORDER BY 1 LIMIT 1000
SELECT DATE_TRUNC('month', due) AS due, database AS database, sum(cents) AS "SUM(cents)" FROM (SELECT database, due, cents FROM invoices WHERE NOT paid) AS virtual_table GROUP BY DATE_TRUNC('month', due), database ORDER BY 1, 2 LIMIT 1000
"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fleet_table_is_the_union_of_its_merchants() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.pool(0).await?;
    for wire in [&mut pair.ours, &mut pair.real] {
        wire.run("CREATE TABLE rates AS SELECT * FROM (VALUES ('EUR'::char(3), 1.5), ('USD', 2)) r (currency, factor)").await?;
        for (number, name) in (1..).zip(MERCHANTS.into_iter().chain(["other"])) {
            wire.run(&format!("CREATE SCHEMA {name}")).await?;
            wire.run(&format!(
                "CREATE TABLE {name}.invoices (id int PRIMARY KEY, cents bigint, currency char(3), rate numeric, due date, paid bool, note varchar(9), code text COLLATE \"C\");
                 INSERT INTO {name}.invoices SELECT n, n * n * {number} + {number}, (ARRAY['EUR', 'USD'])[1 + n % 2], round(n % 2, n % 3),
                   date '2026-01-20' + n * {number}, n % 3 = 0, nullif(chr(97 + n % 4), 'c'), 'é' || n % 2 FROM generate_series(1, 10) n WHERE {number} <> 4"
            ))
            .await?;
        }
    }
    let arms = MERCHANTS.map(|name| format!("SELECT '{name}'::name AS database, * FROM {name}.invoices"));
    pair.real.run(&format!("CREATE VIEW invoices AS {}", arms.join(" UNION ALL "))).await?;
    pair.ours
        .run("IMPORT FOREIGN SCHEMA public FROM SERVER fleet INTO public OPTIONS (databases 'm*', like 'm1')")
        .await?;
    for sql in QUERIES.trim().lines().chain(CHARTS.trim().lines()) {
        let request = Request { without_sources: true, ..Request::parse(sql) };
        match pair.compare(&request).await? {
            Verdict::Same(_) => {}
            Verdict::Refused(ours) => bail!("{sql} was refused: {}", ours.message),
            Verdict::Different { ours, real } => bail!("{}", report(&request, &ours, &real)),
        }
    }
    Ok(())
}

const SET_UP: [&str; 3] = [
    "CREATE SCHEMA m1; CREATE SCHEMA m2; CREATE SCHEMA bi",
    "CREATE TYPE m1.state AS ENUM ('open'); CREATE TABLE m1.t (a int, s m1.state, database text); INSERT INTO m1.t VALUES (1, 'open', 'x');
     CREATE TABLE m2.t (a bigint, s text, new bool); INSERT INTO m2.t VALUES (2, 'paid', true)",
    "CREATE FOREIGN TABLE bi.t (database name, a bigint, s text, new bool) SERVER fleet OPTIONS (databases 'm?')",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_merchant_is_left_out_silently_and_nothing_is_written() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pool = servers.pool(0).await?.ours;
    check(&mut pool, &SET_UP.map(|sql| (sql, ""))).await?;
    let steps = [
        // The node has yet to learn that this is a fleet table.
        ("BEGIN", ""),
        ("SELECT sum(a) FROM bi.t", "3"),
        ("COMMIT", ""),
        ("SELECT string_agg(database || a || s, ' ' ORDER BY a) FROM bi.t", "m11open m22paid"),
        ("SELECT count(new) FROM bi.t", "42703"),
        ("SELECT count(new) FROM bi.t WHERE database = 'm2'", "1"),
        (
            "CREATE FOREIGN TABLE bi.narrow (a int) SERVER fleet OPTIONS (databases 'm1, m2', table_name 't')",
            "",
        ),
        ("SELECT sum(a) FROM bi.narrow", "42804"),
        ("SELECT s FROM bi.t GROUP BY a", REFUSED),
        ("SELECT t.s FROM bi.t t JOIN m1.t own USING (a) WHERE a = $1 GROUP BY a \\bind 1", REFUSED),
        (
            "CREATE FOREIGN TABLE bi.lax (new bool) SERVER fleet OPTIONS (databases '*', table_name 't', missing 'null')",
            "",
        ),
        ("CREATE SCHEMA m3", ""),
        ("SELECT count(*) FROM bi.t", "42P01"),
        ("SELECT count(*), count(new) FROM bi.lax", "2 1"),
        ("CREATE VIEW m3.t AS SELECT 1::int8 AS a", ""),
        ("SELECT sum(a) FROM bi.t", "42809"),
        ("DROP SCHEMA m3 CASCADE", ""),
        (
            "ALTER FOREIGN TABLE bi.t RENAME TO u; SELECT relkind FROM bi.pg_catalog.pg_class WHERE relname = 'u'",
            "f",
        ),
        ("SELECT sum(a) FROM bi.u", "3"),
        ("DROP VIEW bi.u", "42809"),
        ("DELETE FROM bi.u", REFUSED),
        ("INSERT INTO m2.t (a) SELECT a FROM bi.u", REFUSED),
        ("SELECT count(*) FROM bi.u; DELETE FROM m2.t", REFUSED),
        ("DELETE FROM m2.t; SELECT count(*) FROM bi.u", REFUSED),
        ("CREATE VIEW bi.v AS TABLE bi.u", REFUSED),
        ("CREATE TABLE bi.v AS TABLE bi.u", REFUSED),
        ("SELECT a FROM bi.u FOR UPDATE", REFUSED),
        ("CREATE FOREIGN TABLE bi.v (a int) SERVER fleet", "22023"),
        ("CREATE FOREIGN TABLE bi.v (a int) SERVER other OPTIONS (databases '*')", "42704"),
        // Each merchant's rows fit, but not all together. Their sum does.
        ("UPDATE m2.t SET s = repeat('x', 6000000); CREATE SCHEMA m4; CREATE SCHEMA m5", ""),
        ("CREATE TABLE m4.t (s text); CREATE TABLE m5.t (s text); INSERT INTO m4.t SELECT s FROM m2.t", ""),
        ("INSERT INTO m5.t SELECT s FROM m2.t", ""),
        ("SELECT length(s) FROM bi.u", "54000"),
        ("SELECT sum(length(s)) FROM bi.u", "18000004"),
        ("SELECT sum(floor(length(s)) + ceil(0.5) + position('y' IN s))::int FROM bi.u", "18000008"),
        ("SELECT length(s) FROM bi.u ORDER BY 1 DESC LIMIT 1", "6000000"),
        ("DROP FOREIGN TABLE bi.u; TABLE bi.u", "42P01"),
    ];
    check(&mut pool, &steps).await?;
    let failed = pool.send(&Request::parse("TABLE bi.narrow")).await?;
    assert!(failed.message.starts_with("in database \"m2\": "), "{}", failed.message);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_column_is_read_as_its_fleet_table_declares_it_if_nothing_is_lost() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pool = servers.pool(0).await?.ours;
    pool.run("CREATE SCHEMA m1; CREATE SCHEMA bi; SET search_path = bi; CREATE EXTENSION citext").await?;
    pool.run("CREATE TABLE m1.t (s varchar(4), n numeric(4, 2), i int2, c text COLLATE \"C\", d text)")
        .await?;
    pool.run("INSERT INTO m1.t VALUES ('four', 99.99, 32767, 'é', 'é')").await?;
    for (column, query, expected) in [
        ("s varchar(5)", "s FROM t", "four"),
        ("s varchar(3)", "s FROM t", "42804"),
        ("n numeric(9, 2)", "sum(n) FROM t", "99.99"),
        ("n numeric(5, 3)", "n FROM t", "99.990"),
        ("n numeric(4, 3)", "n FROM t", "42804"),
        ("n numeric(9, 1)", "n FROM t", "42804"),
        ("i numeric(6, 1)", "i FROM t", "32767.0"),
        ("i numeric(5, 1)", "i FROM t", "42804"),
        ("absent citext", "count(*) FROM t WHERE absent IS NULL", "1"),
        ("c text", "ascii(upper(c)) FROM t WHERE upper(c) = 'É'", "201"),
        ("d text COLLATE \"C\"", "ascii(upper(d)) FROM t WHERE upper(d) = 'é'", "233"),
    ] {
        pool.run(&format!(
            "CREATE FOREIGN TABLE t ({column}) SERVER fleet OPTIONS (databases 'm1', missing 'null')"
        ))
        .await?;
        check(&mut pool, &[(&format!("SELECT {query}"), expected), ("DROP FOREIGN TABLE t", "")]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_who_may_read_all_merchants_sees_a_fleet_table() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pool = servers.pool(0).await?.ours;
    check(&mut pool, &SET_UP.map(|sql| (sql, ""))).await?;
    let define =
        "CREATE FOREIGN TABLE bi.own (a bigint) SERVER fleet OPTIONS (databases 'm*', table_name 't')";
    let in_code = format!("DO $$ BEGIN EXECUTE $q${}$q$; END $$", define.replace("bi.", ""));
    let steps = [
        ("CREATE ROLE merchant; GRANT ALL ON DATABASE bi, m1 TO merchant", ""),
        ("CREATE ROLE analyst; GRANT SELECT ON ALL DATABASES TO analyst", ""),
        ("SET ROLE merchant", ""),
        ("SELECT count(*) FROM bi.t", "42501"),
        ("SELECT count(*) FROM bi.t WHERE database = 'm1'", "42501"),
        (define, "42501"),
        (
            "IMPORT FOREIGN SCHEMA public FROM SERVER fleet INTO bi OPTIONS (databases 'm*', like 'm1')",
            "42501",
        ),
        ("ALTER FOREIGN TABLE bi.t RENAME TO invoices", "42501"),
        ("ALTER TABLE bi.t RENAME TO invoices", "42501"),
        ("CREATE VIEW bi.own WITH (databases = 'm*') AS SELECT 1 AS a", REFUSED),
        (
            "CREATE FUNCTION bi.peek() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'",
            "",
        ),
        ("RESET ROLE; SET search_path = bi", ""),
        ("SELECT sum(abs(a) + length(database)) FROM t", "7"),
        ("SELECT peek()", REFUSED),
        (&in_code, REFUSED),
        ("ALTER TABLE m2.t ENABLE ROW LEVEL SECURITY", ""),
        ("SET ROLE analyst", ""),
        ("SELECT sum(a) FROM t", "1"),
        ("BEGIN; SELECT FROM t LIMIT 0; SELECT sum(a) FROM t; COMMIT", "1"),
        ("SET bucketbound.as_of = 'now'", ""),
        ("SELECT sum(a) FROM t", "42501"),
        ("RESET ROLE; SELECT sum(a) FROM t", "3"),
    ];
    check(&mut pool, &steps).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_policy_binds_an_open_transaction_that_reads_a_fleet_table() -> Result<()> {
    let servers = Servers::start().await?;
    let (mut pool, mut analyst) = (servers.pool(0).await?.ours, servers.pool(1).await?.ours);
    check(&mut pool, &SET_UP.map(|sql| (sql, ""))).await?;
    pool.run("CREATE ROLE analyst; GRANT SELECT ON ALL DATABASES TO analyst").await?;
    analyst.run("SET ROLE analyst").await?;
    let sum = "SELECT sum(a) FROM bi.t";
    for (change, before, after) in [
        (
            "UPDATE m2.t SET a = a; CREATE TABLE m2.other (a int); ALTER TABLE m2.other ENABLE ROW LEVEL SECURITY",
            "3",
            "3",
        ),
        ("ALTER TABLE m2.t ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON m2.t USING (true)", "3", "40001"),
        ("ALTER POLICY open ON m2.t USING (a < 2)", "3", "40001"),
        ("ALTER TABLE m2.t DISABLE ROW LEVEL SECURITY", "1", "1"),
    ] {
        check(&mut analyst, &[("BEGIN", ""), (sum, before)]).await?;
        pool.run(change).await?;
        check(&mut analyst, &[(sum, after), ("ROLLBACK", "")]).await?;
    }
    Ok(())
}
