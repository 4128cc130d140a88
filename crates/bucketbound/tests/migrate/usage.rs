//! What an operator sees when nothing is killed.

use anyhow::Result;
use serde_json::json;

use crate::{Fleet, common::*};

const CREDIT: &str = "UPDATE balances SET cents = cents + 1";
const CURRENCY: &str = "ALTER TABLE balances ADD currency text NOT NULL DEFAULT 'USD'";

#[tokio::test]
async fn a_dry_run_then_a_canary_then_the_rest() -> Result<()> {
    let fleet = Fleet::small(4).await?;
    fleet.create("other").await?;
    fleet.write("0001_credit.sql", CREDIT);
    fleet.write("0005_currency.sql", CURRENCY);

    let plan = "Would apply 0001_credit.sql, 0005_currency.sql (4)\n  m01 m02 m03 m04\n";
    fleet.migrate("--dry-run").await.exits(3).says(plan);
    fleet.migrate("--status").await.exits(3).says("0 current, 4 behind");
    assert!(fleet.sql("SELECT FROM m01.bucketbound_migrations").await.is_err(), "neither makes a ledger");

    fleet.migrate("--canary 1").await.exits(3).says("Migrated 1. 1 current, 3 behind");
    fleet.migrate("--canary 2").await.exits(3);
    assert_eq!(fleet.balances().await?, [1, 1, 1, 0]);
    let status = fleet.migrate("--status --json").await.exits(3).json();
    let reason = "it lacks 0001_credit.sql to 0005_currency.sql";
    assert_eq!(
        status["databases"][3],
        json!({"name": "m04", "state": "behind", "applied": 0, "reason": reason})
    );

    fleet.migrate("").await.exits(0).says("Migrated 1. 4 current");
    for flags in ["", "--status", "--dry-run"] {
        assert_eq!(fleet.migrate(&format!("--json {flags}")).await.exits(0).json()["migrated"], 0);
    }
    assert_eq!(fleet.balances().await?, [1; 4]);
    assert_eq!(
        fleet.sql("SELECT currency FROM m04.balances; SELECT cents FROM other.balances").await?,
        "USD,0"
    );
    Ok(())
}

#[tokio::test]
async fn a_file_runs_in_plain_postgresql_and_in_a_session_of_its_own() -> Result<()> {
    let fleet = Fleet::small(2).await?;
    fleet.write(
        "1_schema.sql",
        "-- Here m02 is a schema.
         BEGIN ISOLATION LEVEL REPEATABLE READ;
         CREATE SCHEMA m02; SET search_path = m02; CREATE TABLE balances (cents int);
         INSERT INTO m02.balances VALUES (7); UPDATE public.balances SET cents = cents + 1;
         CREATE TEMP TABLE scratch (a int); PREPARE p AS SELECT 1;
         COMMIT; -- No line break follows",
    );
    fleet
        .write("2_again.sql", &format!("CREATE TEMP TABLE scratch (a int); PREPARE p AS SELECT 1; {CREDIT}"));
    fleet.write("3_empty.sql", "");
    fleet.migrate("--databases postgres").await.exits(0).says("2 current");
    assert_eq!(fleet.balances().await?, [2, 2]);
    assert_eq!(fleet.sql("SELECT cents FROM m01.m02.balances").await?, "7");
    fleet.migrate("--status").await.exits(0);

    fleet.write("4_credit.sql", CREDIT);
    fleet.write("5_halves.sql", &format!("{CREDIT}; COMMIT; {CREDIT}"));
    fleet.migrate("").await.exits(1).says("5_halves.sql: statement 2: a file is one transaction");
    assert_eq!(fleet.balances().await?, [2, 2]);
    Ok(())
}

#[tokio::test]
async fn a_failing_merchant_is_named_keeps_nothing_of_the_file_and_stops_no_other() -> Result<()> {
    let fleet = Fleet::small(3).await?;
    fleet.sql("UPDATE m02.balances SET cents = -50").await?;
    fleet.write(
        "1_positive.sql",
        &format!("{CURRENCY}; {CREDIT}; ALTER TABLE balances ADD CHECK (cents > 0)"),
    );
    fleet.write("2_credit.sql", CREDIT);
    for flags in ["", "--status", ""] {
        let ended = fleet.migrate(flags).await.exits(1).says("2 current, 0 behind, 1 failed");
        ended.says("Failed (1): 1_positive.sql: check constraint").says("(23514)\n  m02\n");
        assert_eq!(fleet.balances().await?, [2, -50, 2]);
    }
    fleet.sql("UPDATE m02.balances SET cents = 0").await?;
    fleet.migrate("").await.exits(0);
    fleet.migrate("--status").await.exits(0);
    assert_eq!(fleet.balances().await?, [2; 3]);
    Ok(())
}

#[tokio::test]
async fn a_changed_file_stops_the_run_until_it_is_accepted() -> Result<()> {
    let fleet = Fleet::small(3).await?;
    fleet.write("10_credit.sql", CREDIT);
    fleet.migrate("--canary 2").await.exits(3);
    fleet.write("10_credit.sql", &format!("{CREDIT}0"));
    fleet.write("20_credit.sql", CREDIT);
    for flags in ["", "--status", "--dry-run"] {
        let drifted = "Drifted (2): 10_credit.sql has changed since it was applied\n  m01 m02\n";
        fleet.migrate(flags).await.exits(1).says(drifted);
        assert_eq!(fleet.balances().await?, [1, 1, 0]);
    }
    fleet.migrate("--accept-changed").await.exits(0);
    assert_eq!(fleet.balances().await?, [2, 2, 11]);

    fleet.write("15_late.sql", CREDIT);
    fleet.migrate("").await.exits(1).says("it has had 20_credit.sql, but not 15_late.sql");
    for name in ["15_late.sql", "20_credit.sql"] {
        std::fs::remove_file(fleet.folder().join(name))?;
    }
    fleet.migrate("").await.exits(1).says("it has had 20_credit.sql, which is not in the folder");
    assert_eq!(fleet.balances().await?, [2, 2, 11]);
    Ok(())
}

/// Has a merchant make its ledger itself, as it does when it restores its own dump.
async fn remake_ledger(fleet: &Fleet, name: &str) -> Result<()> {
    let remake =
        "CREATE TABLE #.lines AS TABLE #.bucketbound_migrations; DROP TABLE #.bucketbound_migrations";
    fleet.sql(&remake.replace('#', name)).await?;
    let restore =
        "SET ROLE mill; CREATE TABLE #.bucketbound_migrations (LIKE #.lines, PRIMARY KEY (version));
        INSERT INTO #.bucketbound_migrations SELECT * FROM #.lines; DROP TABLE #.lines;
        ALTER TABLE #.bucketbound_migrations OWNER TO postgres";
    fleet.sql(&restore.replace('#', name)).await.map(drop)
}

#[tokio::test]
async fn a_merchant_cannot_have_a_file_applied_twice() -> Result<()> {
    let fleet = Fleet::small(3).await?;
    fleet.sql("CREATE ROLE mill; GRANT ALL ON DATABASE m01, m02, m03 TO mill").await?;
    fleet.write("1_credit.sql", CREDIT);
    fleet.write("2_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    remake_ledger(&fleet, "m02").await?;
    remake_ledger(&fleet, "m03").await?;
    fleet.sql("SET ROLE mill; DELETE FROM m03.bucketbound_migrations WHERE version = 2").await?;
    let disguise = "SET ROLE mill; SET search_path = m03; REASSIGN OWNED BY mill TO postgres";
    assert!(format!("{:?}", fleet.sql(disguise).await).contains("permission denied to reassign"));
    for flags in ["--status", "--dry-run", ""] {
        let ended = fleet.migrate(flags).await.exits(1);
        ended.says("its ledger belongs to mill").says("\n  m03\n").says("2 current");
    }
    // The second lacked no file, and so has been taken over.
    for name in ["m01", "m02"] {
        for edit in ["DELETE FROM # WHERE version = 2", "DROP TABLE #"] {
            let edit = edit.replace('#', &format!("{name}.bucketbound_migrations"));
            let refusal = format!("{:?}", fleet.sql(&format!("SET ROLE mill; {edit}")).await);
            assert!(refusal.contains("permission denied for table"), "{edit} gave {refusal}");
        }
    }
    assert_eq!(fleet.balances().await?, [2, 2, 2]);
    let mend = "INSERT INTO m03.bucketbound_migrations SELECT version + 1, name, checksum, applied_at FROM m03.bucketbound_migrations;
        ALTER TABLE m03.bucketbound_migrations OWNER TO postgres";
    fleet.sql(mend).await?;
    fleet.write("3_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    assert_eq!(fleet.balances().await?, [3, 3, 3]);
    Ok(())
}

#[tokio::test]
async fn a_database_whose_merchant_has_lost_its_ledger_is_not_taken_for_a_new_one() -> Result<()> {
    const RESTORE: &str = "CREATE TABLE restored AS TABLE balances; DROP TABLE balances; ALTER TABLE restored RENAME TO balances";
    const DROP: &str = "DROP TABLE bucketbound_migrations";
    let fleet = Fleet::small(6).await?;
    let roles = "CREATE ROLE mill; GRANT ALL ON DATABASE m01, m02, m03, m04, m05 TO mill;
        CREATE ROLE pool; GRANT ALL ON ALL DATABASES TO pool";
    fleet.sql(roles).await?;
    let run =
        async |role, name, sql| fleet.sql(&format!("SET search_path = {name}; SET ROLE {role}; {sql}")).await;
    // Neither a merchant's own table nor one that the platform has made tells of any file.
    run("mill", "m05", "CREATE TABLE balances_seen (a int)").await?;
    run("pool", "m06", RESTORE).await?;
    fleet.write("1_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);

    run("postgres", "m01", DROP).await?;
    run("mill", "m01", RESTORE).await?;
    for name in ["m02", "m03", "m04"] {
        remake_ledger(&fleet, name).await?;
    }
    run("mill", "m02", DROP).await?;
    run("mill", "m03", "CREATE VIEW history AS TABLE bucketbound_migrations").await?;
    run("mill", "m04", "CREATE TABLE bucketbound_migrations_taken (a int)").await?;
    for flags in ["--status", "--dry-run", ""] {
        let ended = fleet.migrate(flags).await.exits(1);
        ended.says("mill has made the table balances, which 1_credit.sql names").says("mill has dropped it");
    }
    for name in ["m03", "m04"] {
        let refusal = format!("{:?}", run("mill", name, "DROP TABLE bucketbound_migrations CASCADE").await);
        assert!(refusal.contains("permission denied for table"), "{name} gave {refusal}");
    }
    assert_eq!(fleet.balances().await?, [1; 6]);
    fleet.migrate("--accept-unrecorded").await.exits(0);
    assert_eq!(fleet.balances().await?, [2, 2, 1, 1, 1, 1]);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the file is missing from a database that passes for current")]
async fn known_bug_a_merchant_restores_older_tables_beside_the_platforms_ledger() {
    let fleet = Fleet::small(1).await.unwrap();
    fleet.sql("CREATE ROLE mill; GRANT ALL ON DATABASE m01 TO mill; CREATE TABLE m01.dumped AS TABLE m01.balances").await.unwrap();
    fleet.write("1_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    let restore = "SET ROLE mill; DROP TABLE m01.balances; CREATE TABLE m01.balances AS TABLE m01.dumped";
    fleet.sql(restore).await.unwrap();
    let is_current = fleet.migrate("").await.stdout.contains("1 current");
    let has_file = fleet.balances().await.unwrap() == [1];
    assert!(has_file || !is_current, "the file is missing from a database that passes for current");
}

#[tokio::test]
async fn no_file_is_applied_by_a_ledger_that_could_lose_a_line() -> Result<()> {
    let attachments = [
        "CREATE FUNCTION swallow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER swallow BEFORE INSERT ON # FOR EACH ROW EXECUTE FUNCTION swallow()",
        "CREATE TABLE kept AS SELECT 1::bigint AS id UNION SELECT 2; ALTER TABLE kept ADD PRIMARY KEY (id);
         ALTER TABLE # ADD FOREIGN KEY (version) REFERENCES kept ON DELETE CASCADE",
        "ALTER TABLE # ENABLE ROW LEVEL SECURITY",
        "CREATE TABLE whole (LIKE #) PARTITION BY LIST (version); ALTER TABLE whole ATTACH PARTITION # DEFAULT",
        "ALTER TABLE # RENAME TO lines; CREATE VIEW # AS TABLE lines",
    ];
    let fleet = Fleet::small(attachments.len()).await?;
    fleet.sql("CREATE ROLE mill").await?;
    fleet.write("1_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    for (name, attachment) in fleet.names().zip(attachments) {
        fleet.sql(&format!("GRANT ALL ON DATABASE {name} TO mill")).await?;
        remake_ledger(&fleet, &name).await?;
        let attach = format!(
            "SET search_path = {name}; SET ROLE mill; {attachment}; RESET ROLE; ALTER TABLE # OWNER TO postgres"
        );
        fleet.sql(&attach.replace('#', "bucketbound_migrations")).await?;
    }
    fleet.write("2_credit.sql", CREDIT);
    for flags in ["--status", ""] {
        fleet.migrate(flags).await.exits(1).says("Drifted (5): its ledger is no plain table");
    }
    assert_eq!(fleet.balances().await?, [1; 5]);
    Ok(())
}

#[tokio::test]
async fn what_an_import_has_left_is_no_part_of_a_schema() -> Result<()> {
    let fleet = Fleet::small(3).await?;
    fleet.sql("CREATE TABLE m01.bucketbound_import (origin text); CREATE TABLE m02.bucketbound_import (origin text)").await?;
    fleet.write("1_currency.sql", CURRENCY);
    fleet.migrate("").await.exits(0);
    fleet.migrate("--status").await.exits(0);
    // What the last release recorded for such a database.
    let recorded = "UPDATE #.bucketbound_migrations SET schema_hash = '5d0593f593d9271d385c3d0b39cb35e7'";
    fleet.sql(&format!("{}; {}", recorded.replace('#', "m01"), recorded.replace('#', "m02"))).await?;
    fleet.migrate("--status").await.exits(0);
    Ok(())
}

#[tokio::test]
async fn a_merchant_that_tampers_with_its_ledger_is_named_and_left_alone() -> Result<()> {
    let fleet = Fleet::small(6).await?;
    fleet.write("1_credit.sql", CREDIT);
    fleet.write("2_credit.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    let tampering = r"DELETE FROM m01.bucketbound_migrations WHERE version = 1;
        UPDATE m02.bucketbound_migrations SET checksum = 'forged';
        INSERT INTO m03.bucketbound_migrations VALUES (9, E'\x1b[2J', '', now());
        ALTER TABLE m04.bucketbound_migrations DROP checksum;
        DELETE FROM m05.bucketbound_migrations";
    fleet.sql(tampering).await?;
    fleet.write("3_credit.sql", CREDIT);
    let ended = fleet.migrate("").await.exits(1).says("1 current, 0 behind, 1 failed, 4 drifted");
    assert!(!ended.stdout.contains('\x1b'));
    ["m01", "m02", "m03", "m04", "m05"]
        .iter()
        .fold(ended, |ended, name| ended.says(&format!("\n  {name}\n")));
    assert_eq!(fleet.balances().await?, [2, 2, 2, 2, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn status_finds_a_schema_that_was_altered_by_hand() -> Result<()> {
    let fleet = Fleet::small(3).await?;
    fleet.write(
        "1_objects.sql",
        "CREATE TYPE kind AS ENUM ('a'); CREATE DOMAIN cents AS bigint CHECK (VALUE > 0);
         CREATE TABLE notes (id serial PRIMARY KEY, kind kind, body varchar(9) CHECK (body <> ''));
         CREATE INDEX by_body ON notes (body); CREATE VIEW one AS SELECT 1 AS a;
         CREATE VIEW rare AS SELECT * FROM balances NATURAL JOIN balances b;
         CREATE FUNCTION two() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    );
    fleet.migrate("").await.exits(0);
    let alterations = [
        (
            "ALTER TABLE notes ADD extra int",
            "has column public.notes.extra integer",
            "ALTER TABLE notes DROP extra",
        ),
        ("DROP INDEX by_body", "lacks CREATE INDEX by_body", "CREATE INDEX by_body ON notes (body)"),
        ("CREATE TABLE own (a int)", "has table public.own", "DROP TABLE own"),
        (
            "ALTER TABLE notes ALTER body SET DEFAULT 'x'",
            "DEFAULT 'x'",
            "ALTER TABLE notes ALTER body DROP DEFAULT",
        ),
        (
            "ALTER TABLE notes DROP CONSTRAINT notes_body_check",
            "lacks constraint notes_body_check",
            "ALTER TABLE notes ADD CHECK (body <> '')",
        ),
        (
            "CREATE OR REPLACE VIEW one AS SELECT 5 AS a",
            "SELECT 5",
            "CREATE OR REPLACE VIEW one AS SELECT 1 AS a",
        ),
        ("ALTER TYPE kind RENAME VALUE 'a' TO 'b'", "has label b", "ALTER TYPE kind RENAME VALUE 'b' TO 'a'"),
        ("ALTER FUNCTION two RENAME TO three", "has function three", "ALTER FUNCTION three RENAME TO two"),
    ];
    for (alter, shown, undo) in alterations {
        fleet.sql(&format!("SET search_path = m02; {alter}")).await?;
        fleet.migrate("--status").await.exits(1).says(shown).says("\n  m02\n").says("2 current");
        fleet.sql(&format!("SET search_path = m02; {undo}")).await?;
    }
    fleet.migrate("--status").await.exits(0);

    // A later file does not hide it, and neither does the same change everywhere.
    fleet.sql("DROP INDEX m02.by_body").await?;
    fleet.write("2_currency.sql", CURRENCY);
    fleet.migrate("").await.exits(0);
    fleet.migrate("--status").await.exits(1).says("lacks CREATE INDEX by_body").says("1 drifted");
    fleet.sql("DROP INDEX m01.by_body; DROP INDEX m03.by_body").await?;
    fleet.migrate("--status").await.exits(1).says("3 drifted");
    Ok(())
}

/// The last to be migrated are given the hash that the first agreed on.
#[tokio::test]
async fn status_finds_drift_beyond_the_sample() -> Result<()> {
    let fleet = Fleet::small(48).await?;
    fleet.sql("ALTER TABLE m01.balances ADD extra int; ALTER TABLE m48.balances ADD extra int").await?;
    fleet.write("1_currency.sql", CURRENCY);
    fleet.migrate("--concurrency 4").await.exits(0);
    let hash =
        async |name| fleet.sql(&format!("SELECT schema_hash FROM {name}.bucketbound_migrations")).await;
    assert_eq!(hash("m48").await?, hash("m02").await?);
    assert_ne!(hash("m01").await?, hash("m02").await?);
    fleet.migrate("--status").await.exits(1).says("extra integer\n  m01 m48\n").says("46 current");
    Ok(())
}

/// Its keys come to 108 MB, and such a node allows a sort in memory 96 MiB.
#[tokio::test]
async fn a_file_builds_an_index_larger_than_memory_allows_once() -> Result<()> {
    let small_node = |dir: &std::path::Path| {
        let mut options = without_latency(dir, 1);
        options.nodes[0].args.push("--memory=256MiB".into());
        options
    };
    let fleet = Fleet::start(1, small_node).await?;
    fleet.sql("CREATE TABLE m01.notes (n int, v text)").await?;
    // A build may take four times the size of its database.
    fleet
        .sql("CREATE TABLE m01.other AS SELECT repeat(md5(n::text), 28) FROM generate_series(1, 20000) n")
        .await?;
    for _ in 0..2 {
        fleet
            .sql("INSERT INTO m01.notes SELECT n, repeat(md5(n::text), 28) FROM generate_series(1, 20000) n")
            .await?;
    }
    // Without a name, a second run would make a second index.
    fleet.write("1_index.sql", "SET statement_timeout = 0; CREATE INDEX ON notes ((v || v || v))");
    // A run with another folder takes the line of the first attempt's failure away, before the second can mark it.
    let gate = crate::gate::Gate::before(fleet.cluster.node(0).sql, 1).await?;
    let run = fleet.spawn(&[gate.address], "");
    gate.await_arrivals(2).await?;
    fleet.sql("UPDATE m01.bucketbound_migrations SET version = 0, applied_at = now()").await?;
    gate.open();
    run.ended().await.exits(1);
    assert_eq!(
        fleet.sql("SELECT count(*) FROM pg_indexes WHERE schemaname = 'm01' AND tablename = 'notes'").await?,
        "0"
    );
    fleet.sql("DROP TABLE m01.bucketbound_migrations").await?;

    let gate = crate::gate::Gate::before(fleet.cluster.node(0).sql, 1).await?;
    let run = fleet.spawn(&[gate.address], "");
    gate.await_arrivals(2).await?;
    gate.answers_to_lose.store(1, std::sync::atomic::Ordering::SeqCst);
    gate.open();
    run.ended().await.exits(0);
    let indexes = "SELECT count(*) FROM pg_indexes WHERE schemaname = 'm01' AND tablename = 'notes'";
    assert_eq!(fleet.sql(indexes).await?, "1");
    fleet.migrate("--status").await.exits(0);
    Ok(())
}

#[tokio::test]
async fn a_database_that_is_replaced_after_its_visit_is_migrated_again() -> Result<()> {
    let fleet = Fleet::small(2).await?;
    fleet.write("1_credit.sql", &format!("SELECT pg_advisory_xact_lock(1); {CREDIT}"));
    let login = lab::client::Login { database: "m02".into(), ..Default::default() };
    let mut holder = lab::client::Connection::connect(&fleet.cluster.node(0).sql.to_string(), &login).await?;
    insist(&mut holder, "SELECT pg_advisory_lock(1)").await?;

    let run = fleet.spawn(&fleet.cluster.sql_addresses(), "");
    let recorded = "SELECT count(schema_hash) FROM m01.bucketbound_migrations";
    eventually("m01 is migrated", async || Ok(fleet.sql(recorded).await.is_ok_and(|it| it == "1"))).await?;
    fleet.sql("DROP DATABASE m01").await?;
    fleet.create("m01").await?;
    drop(holder);
    run.ended().await.exits(0);
    assert_eq!(fleet.balances().await?, [1, 1]);
    Ok(())
}

#[tokio::test]
async fn what_undoes_a_migration_is_not_run() -> Result<()> {
    const UNDO: &str = "UPDATE balances SET cents = 0";
    let fleet = Fleet::small(2).await?;
    fleet.write("1_goose.sql", &format!("-- +goose Up\n{CREDIT};\n-- +goose Down\n{UNDO};\n"));
    fleet.write("2_dbmate.sql", &format!("-- migrate:up\r\n{CREDIT}\r\n-- migrate:down\r\n{UNDO}"));
    fleet.write("3_pair.up.sql", &format!("\\restrict k3y\n{CREDIT};\n\\unrestrict k3y\n"));
    fleet.write("3_pair.down.sql", UNDO);
    let ended = fleet.migrate("").await;
    ended
        .exits(0)
        .says("1_goose.sql: what follows line 3 undoes")
        .says("3_pair.down.sql undoes 3_pair.up.sql");
    assert_eq!(fleet.balances().await?, [3; 2]);

    fleet.write("4_sound.sql", CREDIT);
    fleet.write("5_fees.sql", &format!("-- Upgrade\n{CREDIT};\n-- Downgrade\n{CREDIT};"));
    fleet.migrate("").await.exits(1).says("5_fees.sql: line 3: -- Downgrade");
    assert_eq!(fleet.balances().await?, [3; 2]);
    Ok(())
}

#[tokio::test]
async fn a_file_that_an_earlier_release_applied_stops_only_a_database_that_lacks_it() -> Result<()> {
    use sha2::{Digest, Sha256};
    let (fleet, reverted) = (Fleet::small(1).await?, format!("-- Revert\n{CREDIT}"));
    fleet.write("1_first.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    for (number, name, text) in [(2, "2.revert.fee.sql", CREDIT), (3, "3_fee.sql", &reverted)] {
        fleet.write(name, text);
        let line = format!("{number}, '{name}', '{}', now()", hex::encode(Sha256::digest(text)));
        fleet.sql(&format!("INSERT INTO m01.bucketbound_migrations VALUES ({line})")).await?;
    }
    fleet.write("4_next.sql", CREDIT);
    fleet.migrate("").await.exits(0);
    assert_eq!(fleet.balances().await?, [2]);

    fleet.create("m02").await?;
    fleet.migrate("").await.exits(1).says("To have it run, rename it");
    std::fs::rename(fleet.folder().join("2.revert.fee.sql"), fleet.folder().join("2_fee.sql"))?;
    fleet.migrate("").await.exits(1).says("3_fee.sql: line 1").says("--accept-changed");
    fleet.write("3_fee.sql", CREDIT);
    fleet.migrate("--accept-changed").await.exits(0);
    assert_eq!(fleet.sql("SELECT cents FROM m01.balances; SELECT cents FROM m02.balances").await?, "2,4");
    Ok(())
}

#[tokio::test]
async fn a_file_may_build_an_index_concurrently() -> Result<()> {
    let fleet = Fleet::small(2).await?;
    fleet.sql("INSERT INTO m01.balances SELECT n, n FROM generate_series(2, 20000) n").await?;
    fleet
        .write("1_index.sql", "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_cents ON balances (cents);");
    fleet.migrate("").await.exits(0).says("2 current");
    assert_eq!(
        fleet
            .sql("SELECT count(*) FROM m01.balances, pg_class WHERE relname = 'by_cents' AND cents = 7")
            .await?,
        "1"
    );
    Ok(())
}
