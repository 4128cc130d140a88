//! What is imported, and what is refused.

use crate::*;

#[tokio::test]
async fn each_schema_becomes_a_database_that_answers_as_it_did() -> Result<()> {
    let both = Move::start().await?;
    let names = ["m1", "m \"2\".*'; é\\"];
    both.there("CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE SCHEMA mute; CREATE SCHEMA other")
        .await?;
    let quoted = postgres_protocol::escape::escape_identifier;
    for name in names {
        both.there(&include_str!("merchant.sql").replace('@', &quoted(name))).await?;
    }
    let source = both.source_client("postgres").await?;
    for setting in [
        "DateStyle = German",
        "TimeZone = 'Asia/Tokyo'",
        "extra_float_digits = 0",
        "standard_conforming_strings = off",
    ] {
        answer(&source, &format!("ALTER DATABASE postgres SET {setting}")).await?;
    }

    let report = both.import("--schemas m* --json").await.exits(0).json();
    assert_eq!([&report["imported"], &report["rows"], &report["databases"]["m1"]["sequences"]], [3, 90, 3]);
    let probe = r#"INSERT INTO m1 (email) VALUES ('b') RETURNING *; SELECT id FROM m1 WHERE email = 'a';
        INSERT INTO "In""voices" (customer, total) VALUES (3, 5) RETURNING *; SELECT notes(), nextval('unused');
        SELECT * FROM log ORDER BY 1; SELECT * FROM owed ORDER BY 1; TABLE totals; SELECT * FROM kinds ORDER BY 1;
        SELECT obj_description('log'::regclass, 'pg_class');
        SELECT count(*) FROM pg_index WHERE indrelid = '"In""voices"'::regclass;
        SELECT conname FROM pg_constraint WHERE conrelid = '"In""voices"'::regclass ORDER BY 1"#;
    for name in names {
        let expected =
            answer(&source, &format!("SET search_path = {}, public; {probe}", quoted(name))).await?;
        assert_eq!(both.here(name, probe).await?, expected);
    }
    let seen = both.here(
        "postgres",
        "SELECT count(*) FROM m1.log; SELECT count(*) FROM pg_database WHERE left(datname, 1) IN ('b', 'o')",
    );
    assert_eq!(seen.await?, "21,0");
    Ok(())
}

#[tokio::test]
async fn nothing_comes_to_lend_the_importers_rights() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE DATABASE shop").await?;
    let schema = "CREATE SCHEMA m1; CREATE TYPE m1.kind AS ENUM ('a'); CREATE TABLE m1.t AS SELECT generate_series(1, 2) n;
        ALTER TABLE m1.t ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON m1.t USING (n = 1);
        CREATE VIEW m1.bound AS TABLE m1.t; ALTER VIEW m1.bound OWNER TO weak; CREATE VIEW m1.open AS TABLE m1.t;
        CREATE FUNCTION m1.total(m1.kind) RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT sum(n) FROM m1.t';
        CREATE FUNCTION m1.peek() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN SELECT sum(n) INTO NEW.n FROM m1.t; RETURN NEW; END';
        ALTER FUNCTION m1.peek OWNER TO weak; CREATE TABLE m1.seen (n int);
        CREATE TRIGGER peeks BEFORE INSERT ON m1.seen FOR EACH ROW EXECUTE FUNCTION m1.peek();
        CREATE PROCEDURE m1.closed() LANGUAGE plpgsql AS 'BEGIN END'; REVOKE ALL ON PROCEDURE m1.closed FROM PUBLIC";
    both.there(&format!("CREATE ROLE weak; {schema}")).await?;
    answer(&both.source_client("shop").await?, schema).await?;
    both.import("--schemas m1").await.exits(0);
    both.import("--databases shop").await.exits(0);
    both.here("postgres", "CREATE ROLE clerk; GRANT CONNECT, SELECT, INSERT ON ALL DATABASES TO clerk")
        .await?;
    for database in ["m1", "shop"] {
        let ask = async |sql| {
            both.here(database, &format!("SET ROLE clerk; SET search_path = m1, public; {sql}")).await
        };
        assert_eq!(ask("TABLE bound; TABLE open").await?, "1,1,2");
        assert_eq!(ask("INSERT INTO seen VALUES (0) RETURNING n").await?, "1");
        for sql in ["SELECT total('a')", "CALL closed()"] {
            assert!(format!("{:?}", ask(sql).await).contains("permission denied"), "{sql}");
        }
        assert_eq!(ask("RESET ROLE; SELECT total('a')").await?, "3");
    }
    both.there("CREATE MATERIALIZED VIEW m1.kept AS TABLE m1.t; ALTER TABLE m1.kept OWNER TO weak").await?;
    both.import("--schemas m1 --check").await.exits(1);
    Ok(())
}

#[tokio::test]
async fn whole_databases_are_imported_in_any_encoding_and_in_pieces() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE DATABASE shop").await?;
    both.there(r#"CREATE DATABASE "port=1 x" TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'"#).await?;
    let shop = both.source_client("shop").await?;
    answer(&shop, include_str!("../clients/applications/billing.sql")).await?;
    let large =
        "CREATE TABLE t AS SELECT md5(n::text) AS key, repeat('é', 500) FROM generate_series(1, 20000) n;
                 ALTER TABLE t ADD PRIMARY KEY (key)";
    answer(&both.source_client("port=1 x").await?, large).await?;

    both.import("--databases *").await.exits(0).says("2 imported");
    assert_eq!(both.here("port=1 x", "SELECT count(*), min(left(repeat, 1)) FROM t").await?, "20000|é");
    both.import("--databases *").await.exits(0).says("0 imported, 2 kept");
    let probe =
        "CALL raise_prices(); SELECT * FROM audit.changes ORDER BY 1; SELECT * FROM audit.a_large ORDER BY 1;
                 INSERT INTO invoices (customer, total) VALUES (1, 2) RETURNING *";
    assert_eq!(both.here("shop", probe).await?, answer(&shop, probe).await?);
    Ok(())
}

#[tokio::test]
async fn all_that_would_be_refused_is_listed_and_nothing_is_imported() -> Result<()> {
    let both = Move::with_merchants(7).await?;
    both.there(
        "ALTER TABLE m1.balances ADD FOREIGN KEY (account) REFERENCES m2.balances;
         CREATE TABLE balances (cents int); CREATE VIEW m2.shared AS TABLE public.balances;
         CREATE TABLE m3.places (id int PRIMARY KEY, at point); CREATE TABLE m3.words (w tsvector);
         CREATE FUNCTION m4.f() RETURNS void LANGUAGE sql AS 'DELETE FROM m1.entries';
         CREATE TABLE m5.grids AS SELECT '{{1},{2}}'::int[] AS grid",
    )
    .await?;
    both.here("postgres", "CREATE DATABASE m6; CREATE TABLE m6.precious AS SELECT 1").await?;
    let list = "SELECT datname FROM pg_database ORDER BY 1";
    let before = both.here("postgres", list).await?;

    let report = both.import("--schemas m* --check --json").await.exits(1).json();
    for (name, expected) in [
        ("m1", &["needs table m2.balances"][..]),
        ("m2", &["needs table public.balances"]),
        ("m3", &["CREATE TABLE public.places", "CREATE TABLE public.words"]),
        ("m4", &["function f: its body needs m1.entries"]),
        ("m5", &["grids.grid holds an array"]),
        ("m6", &["not imported from this source"]),
    ] {
        let reasons = report["databases"][name]["reasons"].as_array().expect(name);
        assert_eq!(reasons.len(), expected.len(), "{reasons:?}");
        assert!(
            reasons.iter().zip(expected).all(|(reason, part)| reason.to_string().contains(part)),
            "{reasons:?}"
        );
    }
    both.import("--schemas m7 --check").await.exits(0).says("1 can be imported");
    both.import("--schemas m*").await.exits(1).says("nothing was imported");
    both.import("--schemas x*").await.exits(1).says("no schema matches");
    both.import("--schemas m7 --pg-dump /absent").await.exits(1).says("set --pg-dump");
    assert_eq!(both.here("postgres", list).await?, before);
    assert_eq!(both.here("m6", "TABLE precious").await?, "1");
    Ok(())
}

#[tokio::test]
async fn an_index_that_is_not_built_is_noted_and_shown_as_invalid() -> Result<()> {
    let both = Move::start().await?;
    both.there(
        "CREATE SCHEMA m1; CREATE TABLE m1.t (id int PRIMARY KEY, about jsonb, during int4range, EXCLUDE USING gist (during WITH &&));
         CREATE INDEX by_about ON m1.t USING gin (about); CREATE INDEX by_block ON m1.t USING brin (id);
         CREATE INDEX by_hash ON m1.t USING hash (id)",
    )
    .await?;
    for flags in ["--schemas m1 --check", "--schemas m1"] {
        let ended = both.import(flags).await.exits(0).says("index by_about will be recorded but not built");
        assert!(!ended.says("by_block").stdout.contains("by_hash"));
    }
    let invalid =
        "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid ORDER BY 1";
    assert_eq!(both.here("m1", invalid).await?, "by_about,by_block");
    Ok(())
}

#[tokio::test]
async fn a_finished_import_is_compared_but_never_replaced() -> Result<()> {
    let both = Move::with_merchants(4).await?;
    both.import("--schemas m*").await.exits(0);
    both.here("m1", "UPDATE balances SET cents = 5").await?;
    both.there("INSERT INTO m2.entries VALUES (1, 1); SELECT setval('m3.entries_id_seq', 9)").await?;
    let ended = both.import("--schemas m*").await.exits(1).says("1 kept from an earlier run, 3 failed");
    ended
        .says("1 rows on both sides, but differs")
        .says("0 rows in the cluster, and 1 at")
        .says("and 9 at the source");
    assert_eq!(both.here("postgres", "TABLE m1.balances; TABLE m2.entries").await?, "1|5");
    Ok(())
}
