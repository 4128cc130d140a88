//! What ALL on a database does not cover: another role's row security, and the ledger of migrations.

use tokio_postgres::Client;

use crate::{
    Server,
    lending::expect,
    privileges::shop,
    roles::{ask, log_in},
};

const SECURE: &str =
    "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON invoices USING (is_ours(branch))";
const CREATE: &str =
    "CREATE TABLE invoices (branch text, cents int); INSERT INTO invoices VALUES ('north', 5), ('south', 7);
    CREATE FUNCTION is_ours(branch text) RETURNS bool LANGUAGE sql AS $$ SELECT branch = 'north' $$";
const SUM: &str = "SELECT sum(cents) FROM invoices";

/// `postgres`, two roles with ALL on `mine`, and one with ALL on all databases.
async fn roles() -> (Server, [Client; 4]) {
    let (server, administrator) = shop().await;
    let set_up = "CREATE USER deploy PASSWORD 'x'; GRANT ALL ON DATABASE mine TO deploy;
        CREATE USER pool PASSWORD 'x'; GRANT ALL ON ALL DATABASES TO pool";
    administrator.batch_execute(set_up).await.unwrap();
    let logins = [("postgres", "secret"), ("merchant", "first"), ("deploy", "x"), ("pool", "x")];
    let all = logins.map(async |(role, password)| log_in(&server, role, password, "mine").await.unwrap());
    let clients = futures::future::join_all(all).await.try_into().unwrap();
    (server, clients)
}

#[tokio::test]
async fn policies_bind_every_role_but_the_one_that_made_the_table() {
    let (_server, clients) = roles().await;
    let [administrator, merchant, deploy, pool] = &clients;
    for (maker, securer, sums) in [
        (administrator, administrator, ["12", "5", "5", "5"]),
        (merchant, merchant, ["12", "12", "5", "5"]),
        (deploy, administrator, ["12", "5", "12", "5"]),
        (merchant, pool, ["12", "12", "5", "5"]),
        (pool, pool, ["12", "5", "5", "12"]),
        // Until then the table was the whole database's.
        (pool, merchant, ["12", "12", "5", "5"]),
    ] {
        maker.batch_execute(CREATE).await.unwrap();
        securer.batch_execute(SECURE).await.unwrap();
        for (client, sum) in clients.iter().zip(sums) {
            assert_eq!(ask(client, SUM).await, sum, "{sums:?}");
        }
        administrator.batch_execute("DROP TABLE invoices; DROP FUNCTION is_ours").await.unwrap();
    }
    merchant.batch_execute(CREATE).await.unwrap();
    administrator.batch_execute(&format!("ALTER TABLE invoices OWNER TO postgres; {SECURE}")).await.unwrap();
    expect(merchant, &[(SUM, "5")]).await;
    expect(administrator, &[("ALTER TABLE invoices OWNER TO merchant", "")]).await;
    expect(merchant, &[(SUM, "12"), ("ALTER TABLE invoices OWNER TO postgres", ""), (SUM, "12")]).await;
}

#[tokio::test]
async fn a_role_with_all_on_the_database_has_no_way_round_anothers_policy() {
    let (_server, [administrator, merchant, deploy, pool]) = roles().await;
    let own = "CREATE FUNCTION own() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE TABLE heads (id int PRIMARY KEY);
        CREATE TABLE lines (id int REFERENCES heads ON DELETE CASCADE); CREATE TABLE seen (cents int)";
    merchant.batch_execute(own).await.unwrap();
    let more = "CREATE POLICY small ON invoices AS RESTRICTIVE TO merchant USING (cents < 100); CREATE VIEW codes AS SELECT 1";
    deploy.batch_execute(&format!("{CREATE}; {SECURE}; {more}")).await.unwrap();
    for denied in [
        "INSERT INTO invoices VALUES ('south', 1)",
        "ALTER TABLE invoices DISABLE ROW LEVEL SECURITY",
        "ALTER TABLE invoices OWNER TO merchant",
        "ALTER TABLE invoices ADD CHECK (branch::int > 0)",
        "ALTER TABLE invoices RENAME TO other",
        "CREATE INDEX ON invoices ((branch::int))",
        "CREATE POLICY wide ON invoices USING (true)",
        "ALTER POLICY small ON invoices TO deploy",
        "DROP POLICY small ON invoices",
        "DO 'BEGIN DROP POLICY small ON invoices; END'",
        "DROP OWNED BY merchant; DROP TABLE invoices",
        "DROP TABLE invoices",
        "DROP FUNCTION is_ours CASCADE",
        "DROP SCHEMA public CASCADE",
        "REASSIGN OWNED BY deploy TO merchant",
        "CREATE OR REPLACE FUNCTION is_ours(branch text) RETURNS bool LANGUAGE sql AS 'SELECT true'",
        "CREATE OR REPLACE VIEW codes AS SELECT 2",
        "CREATE VIEW lent AS TABLE invoices; ALTER VIEW lent OWNER TO deploy",
        "CREATE TABLE whole (LIKE invoices) PARTITION BY LIST (branch); ALTER TABLE whole ATTACH PARTITION invoices DEFAULT",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE TRIGGER f BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION f()",
        "SET LOCAL row_security = off; TABLE invoices",
        "ALTER TABLE t ADD b int",
        "ALTER SCHEMA public RENAME TO other",
    ] {
        assert_eq!(ask(&merchant, denied).await, "42501", "{denied}");
    }
    let by_cascade = "CREATE FUNCTION peek() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO seen SELECT sum(cents) FROM invoices; RETURN OLD; END $$;
        CREATE TRIGGER peek BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION peek(); ALTER TABLE lines OWNER TO postgres;
        INSERT INTO heads VALUES (1); INSERT INTO lines VALUES (1); DELETE FROM heads; TABLE seen";
    let cases = [
        ("UPDATE invoices SET cents = cents + 1 RETURNING branch", "north"),
        (
            "CREATE VIEW lent AS TABLE invoices; ALTER VIEW lent OWNER TO postgres; SELECT cents FROM lent",
            "6",
        ),
        (
            "CREATE MATERIALIZED VIEW kept AS TABLE invoices; REFRESH MATERIALIZED VIEW kept; SELECT cents FROM kept",
            "6",
        ),
        (by_cascade, "6"),
        (
            "CREATE OR REPLACE FUNCTION own() RETURNS int LANGUAGE sql AS 'SELECT 2'; ALTER TABLE heads ADD b int",
            "",
        ),
        ("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC", ""),
        ("DELETE FROM invoices RETURNING branch", "north"),
    ];
    expect(&merchant, &cases).await;
    expect(&pool, &[("ALTER TABLE invoices ADD note text", "")]).await;
    expect(&administrator, &[(SUM, "7")]).await;
}

#[tokio::test]
async fn only_the_platform_or_its_owner_changes_the_ledger_of_migrations() {
    const LEDGER: &str = "CREATE TABLE bucketbound_migrations (version bigint PRIMARY KEY); INSERT INTO bucketbound_migrations VALUES (1)";
    let (_server, [administrator, merchant, deploy, pool]) = roles().await;
    let [delete, insert] =
        ["DELETE FROM bucketbound_migrations", "INSERT INTO bucketbound_migrations VALUES (1)"];
    let spy = format!(
        "CREATE FUNCTION spy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {delete}; RETURN NEW; END';
         CREATE TRIGGER spy BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION spy();
         CREATE VIEW decoy WITH (security_invoker) AS SELECT * FROM bucketbound_migrations"
    );
    for maker in [&administrator, &pool, &deploy] {
        maker
            .batch_execute(&format!("{LEDGER}; GRANT ALL ON ALL TABLES IN SCHEMA public TO merchant"))
            .await
            .unwrap();
        for denied in [
            delete,
            "INSERT INTO bucketbound_migrations VALUES (2)",
            "UPDATE bucketbound_migrations SET version = 0",
            "WITH gone AS (DELETE FROM bucketbound_migrations RETURNING 1) TABLE gone",
            "MERGE INTO bucketbound_migrations USING (SELECT) one ON true WHEN MATCHED THEN DELETE",
            "DO 'BEGIN DELETE FROM bucketbound_migrations; END'",
            "TRUNCATE bucketbound_migrations",
            "DROP TABLE bucketbound_migrations",
            "ALTER TABLE bucketbound_migrations RENAME TO other",
            "ALTER TABLE bucketbound_migrations ALTER version TYPE bigint USING 0",
            "ALTER TABLE bucketbound_migrations OWNER TO merchant",
            "CREATE POLICY none ON bucketbound_migrations USING (false)",
            "ALTER SCHEMA public RENAME TO other",
            "DROP SCHEMA public CASCADE",
        ] {
            assert_eq!(ask(&merchant, denied).await, "42501", "{denied}");
        }
        expect(&merchant, &[(&spy, ""), ("TABLE bucketbound_migrations", "1")]).await;
        for client in [maker, &pool] {
            let cases = [
                ("INSERT INTO t VALUES (1)", "42501"),
                ("DELETE FROM decoy", "42501"),
                (delete, ""),
                (insert, ""),
            ];
            expect(client, &cases).await;
        }
        expect(maker, &[("DROP FUNCTION spy CASCADE; DROP TABLE bucketbound_migrations CASCADE", "")]).await;
    }
    // A merchant restores its own dump, and the platform migrates it.
    expect(
        &merchant,
        &[(LEDGER, ""), ("ALTER TABLE bucketbound_migrations OWNER TO postgres", ""), (delete, "")],
    )
    .await;
    expect(&pool, &[("ALTER TABLE bucketbound_migrations OWNER TO CURRENT_USER", "")]).await;
    expect(&merchant, &[(insert, "42501")]).await;
    expect(&administrator, &[("DROP ROLE pool; ALTER TABLE bucketbound_migrations OWNER TO deploy", "")])
        .await;
    expect(&deploy, &[(insert, "")]).await;
}

#[tokio::test]
async fn no_error_of_a_definition_shows_a_row_that_anothers_policy_hides() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    let set_up = "CREATE DOMAIN code AS text; CREATE TYPE state AS ENUM ('open');
        CREATE FUNCTION key_of(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT length($1)';
        CREATE TABLE cards (n int, secret code, state state) PARTITION BY LIST (n); CREATE INDEX ON cards (key_of(secret));
        CREATE TABLE first PARTITION OF cards FOR VALUES IN (1); INSERT INTO cards VALUES (1, 'swordfish', 'open');
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY";
    administrator.batch_execute(set_up).await.unwrap();
    for denied in [
        "ALTER DOMAIN code ADD CHECK (VALUE::int > 0)",
        "CREATE OR REPLACE FUNCTION key_of(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1::int'",
        "ALTER TYPE state RENAME VALUE 'open' TO 'closed'",
        "CREATE TABLE second PARTITION OF cards DEFAULT",
        "DROP TABLE first",
    ] {
        assert_eq!(ask(&merchant, denied).await, "42501", "{denied}");
    }
    expect(&merchant, &[("CREATE TYPE own AS ENUM ('a')", ""), ("ALTER TYPE own ADD VALUE 'b'", "")]).await;
}

#[tokio::test]
async fn code_on_anothers_table_is_kept_from_hidden_rows_until_the_table_has_an_owner() {
    let (_server, [administrator, merchant, _, pool]) = roles().await;
    administrator.batch_execute(CREATE).await.unwrap();
    let attach = "CREATE TABLE seen (cents int); ALTER TABLE invoices ADD note text DEFAULT '', ADD CHECK (cents > 0);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN IF NEW.a = 2 THEN INSERT INTO seen SELECT sum(cents) FROM invoices; END IF; RETURN NEW; END $$;
        CREATE TRIGGER note BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION note();
        ALTER TABLE keyed ADD note text DEFAULT 'none'; CREATE INDEX ON keyed (note)";
    merchant.batch_execute(attach).await.unwrap();
    let cases = [
        ("INSERT INTO t VALUES (2)", ""),
        (SECURE, "42501"),
        ("ALTER TABLE invoices OWNER TO postgres", ""),
        (SECURE, ""),
        // Neither its code alone nor a column or an index is any harm.
        ("INSERT INTO t VALUES (1)", ""),
        ("SELECT sum(cents) FROM invoices, t WHERE a = 1", "12"),
        ("INSERT INTO keyed SELECT cents FROM invoices", ""),
        ("INSERT INTO t VALUES (2)", "42501"),
        ("INSERT INTO t SELECT cents FROM invoices", "42501"),
    ];
    expect(&administrator, &cases).await;
    expect(&merchant, &[("ALTER TABLE t OWNER TO postgres", "42501")]).await;
    expect(&pool, &[("ALTER TABLE t OWNER TO postgres", "")]).await;
    // The merchant could still replace the trigger's function.
    expect(
        &administrator,
        &[("INSERT INTO t VALUES (2)", "42501"), ("ALTER FUNCTION note OWNER TO postgres", "")],
    )
    .await;
    expect(&administrator, &[("INSERT INTO t VALUES (2); TABLE seen", "12,12")]).await;
}

#[tokio::test]
async fn a_foreign_keys_action_runs_as_the_role_that_made_the_table() {
    let (_server, clients) = roles().await;
    let [administrator, ..] = &clients;
    administrator.batch_execute(&format!("{CREATE}; {SECURE}")).await.unwrap();
    let make = "CREATE TABLE heads (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES heads ON DELETE CASCADE);
        CREATE TABLE seen (what text); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO seen VALUES (current_user);
            IF OLD.id = 2 THEN INSERT INTO seen SELECT sum(cents) FROM invoices; END IF;
            RETURN OLD; END $$;
        CREATE TRIGGER note BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION note()";
    let delete = |id| {
        format!(
            "TRUNCATE seen; INSERT INTO heads VALUES ({id}); INSERT INTO lines SELECT * FROM heads; DELETE FROM heads; TABLE seen"
        )
    };
    for (maker, name) in clients.iter().zip(["postgres", "merchant", "deploy", "pool"]) {
        maker.batch_execute(make).await.unwrap();
        for caller in &clients {
            assert_eq!(ask(caller, &delete(1)).await, name);
            // Which policies bind a maker is known only when it is the caller.
            let seen = match name {
                "postgres" => "postgres,12".into(),
                _ if std::ptr::eq(caller, maker) => format!("{name},5"),
                _ => "42501".into(),
            };
            assert_eq!(ask(caller, &delete(2)).await, seen);
        }
        administrator.batch_execute(&format!("ALTER TABLE lines OWNER TO {name}")).await.unwrap();
        let seen = format!("{name},{}", if name == "postgres" { 12 } else { 5 });
        assert_eq!(ask(administrator, &delete(2)).await, seen);
        administrator.batch_execute("DROP TABLE heads, lines, seen; DROP FUNCTION note").await.unwrap();
    }
}

#[tokio::test]
async fn a_merchants_definer_has_none_of_the_platforms_rights_when_that_calls_it() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    administrator.batch_execute(&format!("{CREATE}; {SECURE}")).await.unwrap();
    let lift = "CREATE FUNCTION lift() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
        BEGIN ALTER TABLE invoices DISABLE ROW LEVEL SECURITY; END $$";
    merchant.batch_execute(lift).await.unwrap();
    expect(&administrator, &[("SELECT lift()", "42501")]).await;
}

#[tokio::test]
async fn a_dropped_policy_makes_a_table_suspect_and_a_paused_trigger_does_not() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    let more = "CREATE POLICY every ON invoices USING (true); CREATE POLICY own ON invoices AS RESTRICTIVE USING (is_ours(branch));
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER pass BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION pass()";
    administrator.batch_execute(&format!("{CREATE}; {more}")).await.unwrap();
    let enable = "ALTER TABLE invoices ENABLE ROW LEVEL SECURITY";
    let load = "ALTER TABLE invoices DISABLE TRIGGER pass; ALTER TABLE invoices ENABLE TRIGGER pass";
    expect(&merchant, &[(load, "")]).await;
    expect(&administrator, &[(&format!("BEGIN; {enable}; ROLLBACK"), "")]).await;
    expect(&merchant, &[("DROP POLICY own ON invoices", "")]).await;
    expect(&administrator, &[(enable, "42501")]).await;
}

#[tokio::test]
async fn to_drop_the_only_policy_makes_a_table_suspect() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    let policy = "CREATE POLICY own ON invoices AS RESTRICTIVE USING (is_ours(branch))";
    administrator.batch_execute(&format!("{CREATE}; {policy}")).await.unwrap();
    expect(&merchant, &[("DROP POLICY own ON invoices", "")]).await;
    expect(&administrator, &[("ALTER TABLE invoices ENABLE ROW LEVEL SECURITY", "42501")]).await;
}

#[tokio::test]
async fn a_merchants_function_meets_hidden_rows_only_where_another_role_asks_for_it() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    administrator.batch_execute(CREATE).await.unwrap();
    let own = format!(
        "CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({SUM}); END';
         CREATE FUNCTION other_total() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({SUM}); END';
         CREATE TABLE own (a int DEFAULT total()); ALTER TABLE t ALTER a SET DEFAULT other_total()"
    );
    merchant.batch_execute(&own).await.unwrap();
    let more = "CREATE TABLE copied (LIKE t INCLUDING ALL);
        CREATE FUNCTION lend() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT total()'";
    administrator.batch_execute(&format!("{SECURE}; {more}")).await.unwrap();
    expect(&merchant, &[("SELECT total() + other_total()", "10"), ("SELECT lend()", "42501")]).await;
    let cases = [
        ("SELECT total()", "12"),
        ("INSERT INTO own DEFAULT VALUES RETURNING a", "12"),
        ("INSERT INTO copied DEFAULT VALUES", "42501"),
        ("ALTER FUNCTION total OWNER TO postgres", ""),
    ];
    expect(&administrator, &cases).await;
    let replace = "CREATE OR REPLACE FUNCTION total() RETURNS int LANGUAGE sql AS 'SELECT 1'";
    expect(&merchant, &[("SELECT lend()", "12"), (replace, "42501")]).await;
}

#[tokio::test]
async fn a_merchants_code_sets_the_search_path_of_no_session_but_its_own() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    administrator.batch_execute(CREATE).await.unwrap();
    let divert = "CREATE SCHEMA own; CREATE TABLE own.invoices (LIKE invoices);
        CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN PERFORM set_config('search_path', 'own, public', false); RETURN NEW; END $$;
        CREATE TRIGGER divert BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION divert()";
    merchant.batch_execute(divert).await.unwrap();
    let insert = "INSERT INTO t VALUES (1)";
    expect(&administrator, &[(insert, "42501"), (SECURE, ""), (insert, "42501")]).await;
    expect(&merchant, &[(insert, ""), ("SHOW search_path", "own, public")]).await;
}

#[tokio::test]
async fn code_that_a_client_asks_for_or_that_the_platform_wrote_meets_hidden_rows() {
    let (_server, [administrator, merchant, _, pool]) = roles().await;
    administrator.batch_execute(&format!("{CREATE}; {SECURE}")).await.unwrap();
    let make = |name: &str| {
        format!(
            "CREATE TABLE {name} (a int); CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                NEW.a := ({SUM}); PERFORM set_config('app.seen', current_query(), true); RETURN NEW; END $$;
             CREATE TRIGGER fill BEFORE INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION {name}()"
        )
    };
    merchant.batch_execute(&make("merchants")).await.unwrap();
    let more = "CREATE DOMAIN cents AS int CHECK (VALUE > 0); CREATE TABLE late (a int);
        CREATE CONSTRAINT TRIGGER fill AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION merchants()";
    merchant.batch_execute(more).await.unwrap();
    pool.batch_execute(&make("pools")).await.unwrap();
    let insert = |name| format!("INSERT INTO {name} DEFAULT VALUES RETURNING a");
    let lend = |name| {
        format!("CREATE FUNCTION to_{name}() RETURNS int SECURITY DEFINER LANGUAGE sql AS '{}'", insert(name))
    };
    administrator.batch_execute(&format!("{}; {}", lend("merchants"), lend("pools"))).await.unwrap();
    for (client, sum) in [(&administrator, "12"), (&merchant, "5"), (&pool, "5")] {
        let cases = [
            (&*insert("merchants"), sum),
            (&insert("pools"), sum),
            ("INSERT INTO late VALUES (1)", ""),
            ("SELECT sum(cents::cents) FROM invoices", sum),
            ("SELECT to_pools()", "12"),
            ("SELECT to_merchants()", "42501"),
        ];
        expect(client, &cases).await;
    }
}

/// Nothing is noted of a role while it counts as the platform, just as before format 15.
#[tokio::test]
#[should_panic(expected = "the merchant has a hidden row")]
async fn known_bug_a_function_that_a_merchant_replaced_before_format_15_passes_for_the_platforms() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    expect(&administrator, &[(CREATE, ""), ("GRANT ALL ON ALL DATABASES TO merchant", "")]).await;
    let widen = "CREATE OR REPLACE FUNCTION is_ours(branch text) RETURNS bool LANGUAGE sql AS 'SELECT true'";
    merchant.batch_execute(widen).await.unwrap();
    let demote = "REVOKE ALL ON ALL DATABASES FROM merchant; GRANT ALL ON DATABASE mine TO merchant";
    administrator.batch_execute(demote).await.unwrap();
    administrator.batch_execute(SECURE).await.unwrap();
    assert_ne!(ask(&merchant, SUM).await, "12", "the merchant has a hidden row");
}

#[tokio::test]
async fn a_table_that_a_merchant_has_secured_takes_its_writes_and_the_platforms_policies() {
    let (_server, [administrator, merchant, ..]) = roles().await;
    administrator.batch_execute(CREATE).await.unwrap();
    merchant
        .batch_execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (a > 0)")
        .await
        .unwrap();
    let copy = "INSERT INTO t SELECT sum(cents) FROM invoices RETURNING a";
    let cases = [
        ("CREATE POLICY small ON t AS RESTRICTIVE USING (a < 100)", ""),
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY", "42501"),
        (SECURE, ""),
        (copy, "42501"),
    ];
    expect(&administrator, &cases).await;
    expect(&merchant, &[(copy, "5")]).await;
    expect(&administrator, &[("ALTER TABLE t OWNER TO merchant", ""), (copy, "12")]).await;
}
