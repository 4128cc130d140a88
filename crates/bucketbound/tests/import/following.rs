//! `--follow`, and the cutover.

use crate::*;

const FOLLOW: &str = "--schemas m* --follow";
const LEFT_AT_SOURCE: &str = "SELECT count(*) FROM pg_replication_slots; SELECT count(*) FROM pg_publication";

impl Move {
    async fn follow(&self, flags: &str) -> Run {
        let mut run = self.spawn(flags);
        run.until_it_says("Following.").await;
        run
    }
}

async fn cut_over(run: Run) -> Ended {
    run.signal(Signal::USR1);
    run.ended().await
}

#[tokio::test]
async fn the_schema_public_becomes_a_shared_database() -> Result<()> {
    let both = Move::with_merchants(2).await?;
    both.there(
        "CREATE TABLE rates (id serial PRIMARY KEY, rate int); INSERT INTO rates (rate) VALUES (2);
         CREATE FUNCTION highest() RETURNS int LANGUAGE sql AS 'SELECT max(rate) FROM public.rates';
         CREATE VIEW best AS SELECT highest() AS rate; UPDATE m1.balances SET cents = 10",
    )
    .await?;
    both.there(&for_merchants(2, "ALTER TABLE @.entries REPLICA IDENTITY FULL")).await?;
    let (priced, stored) = (
        "SET search_path = m1, reference; SELECT cents * rate FROM balances, best",
        "SELECT setconfig::text FROM pg_db_role_setting",
    );
    both.import("--schemas m* --public m2").await.exits(1).says("a name that none of the schemas has");
    both.import("--schemas m1 --public once").await.exits(0).says("2 imported");
    assert_eq!(both.here("postgres", stored).await?, "{bucketbound.shared=on}");
    both.here("postgres", "DROP DATABASE m1; DROP DATABASE once").await?;

    let run = both.follow(&format!("{FOLLOW} --public reference")).await;
    both.there("INSERT INTO rates (rate) VALUES (3)").await?;
    cut_over(run).await.exits(0).says("3 imported");
    assert_eq!(both.here("postgres", priced).await?, "30");
    assert_eq!(both.here("postgres", stored).await?, "{bucketbound.shared=on}");
    assert_eq!(both.here("reference", "INSERT INTO rates (rate) VALUES (4) RETURNING id").await?, "3");
    assert_eq!(both.here("postgres", priced).await?, "40");
    Ok(())
}

#[tokio::test]
async fn every_kind_of_change_arrives() -> Result<()> {
    let both = Move::start().await?;
    let schema = r#""m ""1"".'""#;
    let more = "SET search_path = @, public;
        ALTER TABLE log REPLICA IDENTITY FULL; ALTER TABLE kinds REPLICA IDENTITY FULL;
        CREATE TABLE files (a int, b text, place int UNIQUE DEFERRABLE, body text, PRIMARY KEY (b, a));
        CREATE TABLE tags (a int NOT NULL UNIQUE, b text, FOREIGN KEY (b, a) REFERENCES files ON UPDATE CASCADE ON DELETE CASCADE);
        ALTER TABLE tags REPLICA IDENTITY USING INDEX tags_a_key; ALTER TABLE files ALTER body SET STORAGE external;
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY REFERENCES parents);
        ALTER TABLE parents REPLICA IDENTITY FULL; INSERT INTO parents VALUES (1)";
    both.there(
        &["CREATE EXTENSION citext;", include_str!("merchant.sql"), more].concat().replace('@', schema),
    )
    .await?;
    let mut run = both.follow(FOLLOW).await;
    for change in [
        r#"INSERT INTO m1 (email) VALUES (E'it''s\\'); INSERT INTO "In""voices" (customer, total) VALUES (3, 5)"#,
        r#"UPDATE "In""voices" SET state = 'paid', total = 1 WHERE id > 15; DELETE FROM "In""voices" WHERE id < 3"#,
        "INSERT INTO kinds TABLE kinds; UPDATE kinds SET c = 2 WHERE ctid > '(0,3)'; DELETE FROM kinds WHERE e",
        "INSERT INTO log VALUES ('a'), ('a'), (''), (NULL); DELETE FROM log WHERE ctid = '(0,22)' OR what = ''",
        "INSERT INTO files SELECT n, 'x', n, repeat('y', 9000) FROM generate_series(1, 3) n; INSERT INTO tags SELECT a, b FROM files",
        "UPDATE files SET place = 4 - place; UPDATE files SET a = 9 WHERE a = 1; DELETE FROM files WHERE a = 2",
        "INSERT INTO children VALUES (1); TRUNCATE parents CASCADE; INSERT INTO parents VALUES (2); UPDATE parents SET id = id",
        "BEGIN; UPDATE parents SET id = 3; SAVEPOINT s; DELETE FROM log; ROLLBACK TO s; COMMIT",
        "BEGIN; INSERT INTO m1 DEFAULT VALUES; ROLLBACK",
    ] {
        both.there(&format!("SET search_path = {schema}, public; {change}")).await?;
    }
    run.signal(Signal::USR1);
    run.until_it_says("Cut over").await;
    // The comparison is still to come, and must not mind this.
    assert_eq!(both.here("m \"1\".'", "INSERT INTO m1 DEFAULT VALUES RETURNING id").await?, "5");
    run.ended().await.exits(0).says("1 imported").says("54 rows equal");
    assert_eq!(both.there(LEFT_AT_SOURCE).await?, "0,0");
    both.import(FOLLOW).await.exits(1).says("its import has finished");
    Ok(())
}

#[tokio::test]
async fn each_payment_arrives_whole_and_once_whatever_is_killed() -> Result<()> {
    const MERCHANTS: usize = 5;
    let both = Move::with_merchants(MERCHANTS).await?;

    both.there(&for_merchants(MERCHANTS, "ALTER TABLE @.entries REPLICA IDENTITY FULL")).await?;
    both.there("CREATE SCHEMA idle CREATE SEQUENCE entries_id_seq").await?;
    let pay = async |step: usize| -> Result<()> {
        let payer = both.source_client("postgres").await?;
        for n in 0.. {
            // Some are open at every snapshot.
            answer(
                &payer,
                &(payment(1 + n % MERCHANTS, 1 + (n + step) % MERCHANTS, n as i64)
                    + "SELECT pg_sleep(0.005)"),
            )
            .await?;
        }
        unreachable!()
    };
    let books = for_merchants(MERCHANTS, "SELECT count(*), coalesce(sum(cents), 0) FROM @.entries");
    let until_more_arrive = async || {
        let mut first = None;
        let has_more = async || {
            let answers = insist(&mut connect(&both.cluster, 0).await?, &books).await?;
            let total = |at| {
                answers.iter().map(|it| it.rows[0].text(at).unwrap().parse::<i64>().unwrap()).sum::<i64>()
            };
            assert_eq!(total(1), 0, "a payment is torn");
            Ok(total(0) > *first.get_or_insert(total(0)) + 200)
        };
        eventually("payments arrive", has_more).await
    };
    let trouble = async {
        // The new slot waits for the blocker.
        let (run, blocker) = both.stall_at("idle", FOLLOW).await?;
        run.kill().await;
        drop(blocker);
        both.follow(FOLLOW).await.kill().await;
        // So one database is from a later snapshot than the others, and ahead of them until they catch up.
        both.here("postgres", "DROP DATABASE m2").await?;
        let run = both.follow(FOLLOW).await;
        both.there("INSERT INTO m1.balances VALUES (2, 0)").await?;
        eventually("it catches up", async || {
            Ok(both.here("m1", "SELECT count(*) FROM balances").await? == "2")
        })
        .await?;
        until_more_arrive().await?;
        run.kill().await;
        let overtaken = both.follow(FOLLOW).await;
        until_more_arrive().await?;
        let mut run = both.follow(FOLLOW).await;
        overtaken.ended().await.exits(1).says("another run has taken over");
        until_more_arrive().await?;
        both.there("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots").await?;
        until_more_arrive().await?;
        both.cluster.node(1).kill().await;
        until_more_arrive().await?;
        run.signal(Signal::USR1);
        run.until_it_says("is still being written").await;
        anyhow::Ok(run)
    };
    let run = tokio::select! {
        run = trouble => run?,
        paid = futures::future::try_join(pay(1), pay(2)) => return paid.map(drop),
    };
    run.ended().await.exits(0);
    assert_eq!(both.here("postgres", &books).await?, both.there(&books).await?);
    Ok(())
}

/// Each statement is short, and rewrites 2 MB.
#[tokio::test]
async fn a_backlog_that_is_too_much_for_one_transaction_is_applied_in_several() -> Result<()> {
    let both = Move::start().await?;
    both.there(
        "CREATE SCHEMA m1 CREATE TABLE files (id int PRIMARY KEY, name text, body text);
        INSERT INTO m1.files SELECT n, '', repeat(md5(n::text), 65536) FROM generate_series(1, 40) n",
    )
    .await?;
    both.follow(FOLLOW).await.kill().await;
    both.there("DO $$ BEGIN FOR n IN 1..40 LOOP UPDATE m1.files SET name = 'new' WHERE id = n; COMMIT; END LOOP; END $$").await?;
    cut_over(both.follow(FOLLOW).await).await.exits(0).says("40 rows equal");
    Ok(())
}

#[tokio::test]
async fn what_the_slot_cannot_carry_stops_it_before_the_cutover() -> Result<()> {
    let both = Move::with_merchants(2).await?;
    both.there("CREATE UNLOGGED TABLE m1.scratch (id int PRIMARY KEY)").await?;
    both.import(&format!("{FOLLOW} --check")).await.exits(1).says("needs SET LOGGED");
    both.there("DROP TABLE m1.scratch").await?;
    both.import(FOLLOW).await.exits(1).says("needs a primary key");
    assert_eq!(both.there(LEFT_AT_SOURCE).await?, "0,0");
    both.there(&for_merchants(2, "ALTER TABLE @.entries ADD PRIMARY KEY (id)")).await?;

    let run = both.follow(FOLLOW).await;
    both.there("ALTER TABLE m1.balances ADD note text; UPDATE m1.balances SET note = 'x'").await?;
    run.ended().await.exits(1).says("have changed at the source");
    both.here("postgres", "DROP DATABASE m1").await?;

    let run = both.follow(FOLLOW).await;
    both.here("m2", "DELETE FROM balances").await?;
    both.there(&payment(1, 2, 7)).await?;
    run.ended().await.exits(1).says("m2 lacks a row");
    both.import(FOLLOW).await.exits(1).says("written since it was loaded");
    both.here("postgres", "DROP DATABASE m2").await?;

    let run = both.follow(FOLLOW).await;
    both.there("CREATE SCHEMA m3 CREATE TABLE t (id int PRIMARY KEY)").await?;
    cut_over(run).await.exits(1).says("it has not cut over");

    let run = both.follow(FOLLOW).await;
    both.there("INSERT INTO m3.t VALUES (1)").await?;
    cut_over(run).await.exits(0).says("3 imported").says("5 rows equal");
    Ok(())
}

#[tokio::test]
async fn values_that_change_with_no_row_in_the_log_are_not_missed() -> Result<()> {
    let both = Move::start().await?;
    both.there(
        "CREATE SCHEMA m1; CREATE TYPE m1.state AS ENUM ('open');
        CREATE TABLE m1.t (state m1.state PRIMARY KEY, cents int); INSERT INTO m1.t VALUES ('open', 1);
        CREATE MATERIALIZED VIEW m1.counted AS SELECT count(*) FROM m1.t",
    )
    .await?;
    for change in [
        "ALTER TABLE m1.t ALTER cents TYPE int USING cents * 10",
        "ALTER TYPE m1.state RENAME VALUE 'open' TO 'due'",
    ] {
        let run = both.follow(FOLLOW).await;
        both.there(change).await?;
        cut_over(run).await.exits(1).says("it has not cut over");
        both.follow(FOLLOW).await.kill().await;
        let rows = "SELECT t::text FROM m1.t";
        assert_eq!(both.here("postgres", rows).await?, both.there(rows).await?);
    }
    let run = both.follow(FOLLOW).await;
    both.there("DELETE FROM m1.t; REFRESH MATERIALIZED VIEW m1.counted").await?;
    cut_over(run).await.exits(0);
    assert_eq!(both.here("m1", "TABLE counted").await?, "0");
    Ok(())
}

#[tokio::test]
async fn a_grant_on_a_column_stops_neither_a_resumption_nor_the_cutover() -> Result<()> {
    let both = Move::start().await?;
    both.there(
        "CREATE SCHEMA m1 CREATE TABLE t (id int PRIMARY KEY, cents int); INSERT INTO m1.t VALUES (1, 1)",
    )
    .await?;
    for change in ["DROP cents, ADD cents int", "ALTER cents SET DEFAULT 7"] {
        let run = both.follow(FOLLOW).await;
        both.there(&format!("ALTER TABLE m1.t {change}")).await?;
        cut_over(run).await.exits(1).says("it has not cut over");
    }
    let run = both.follow(FOLLOW).await;
    both.there("INSERT INTO m1.t VALUES (2)").await?;
    eventually("it is applied", async || Ok(both.here("m1", "SELECT count(*) FROM t").await? == "2")).await?;
    run.kill().await;
    both.there("GRANT SELECT (cents) ON m1.t TO PUBLIC; INSERT INTO m1.t VALUES (3)").await?;
    let run = both.follow(FOLLOW).await;
    both.there("GRANT SELECT (id) ON m1.t TO PUBLIC").await?;
    cut_over(run).await.exits(0).says("3 rows equal");
    Ok(())
}

#[tokio::test]
async fn a_write_to_the_source_after_the_cutover_is_reported_and_not_applied() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE SCHEMA m1 CREATE TABLE t (id serial PRIMARY KEY)").await?;
    let (mut run, straggler) = (both.follow(FOLLOW).await, both.source_client("postgres").await?);
    // The lock is on a catalog that only pg_dump reads, so it holds up the comparison and not the cutover.
    answer(&straggler, "BEGIN; INSERT INTO m1.t VALUES (7); LOCK pg_transform").await?;
    run.signal(Signal::USR1);
    run.until_it_says("Cut over").await;
    run.kill().await;
    answer(&straggler, "COMMIT").await?;
    both.here("m1", "INSERT INTO t DEFAULT VALUES").await?;
    both.import(FOLLOW)
        .await
        .exits(1)
        .says("written after the cutover")
        .says("0 rows in the cluster, and 1 at");
    assert_eq!(both.here("m1", "INSERT INTO t DEFAULT VALUES; TABLE t").await?, "1,2");
    assert_eq!(both.there(LEFT_AT_SOURCE).await?, "0,0");
    Ok(())
}

#[tokio::test]
async fn databases_are_followed_afresh_once_their_slots_are_gone() -> Result<()> {
    const FOLLOW: &str = "--databases shop? --follow";
    let both = Move::start().await?;
    let in_each = async |sql| {
        answer(&both.source_client("shop1").await?, sql).await?;
        answer(&both.source_client("shop2").await?, sql).await
    };
    both.there("CREATE DATABASE shop1").await?;
    both.there("CREATE DATABASE shop2 TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'").await?;
    in_each("CREATE SCHEMA a CREATE TABLE t (id serial PRIMARY KEY, word text DEFAULT 'é')").await?;
    let insert = "INSERT INTO a.t DEFAULT VALUES";

    both.follow(FOLLOW).await.kill().await;
    both.import(&format!("{FOLLOW} --abandon")).await.exits(0);
    assert_eq!(in_each(LEFT_AT_SOURCE).await?, "0,0");
    in_each(insert).await?;
    both.follow(FOLLOW).await.kill().await;
    let drop_slots = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    eventually("the slots are free", async || Ok(both.there(drop_slots).await.is_ok())).await?;
    in_each(insert).await?;
    let run = both.follow(FOLLOW).await;
    in_each(insert).await?;
    cut_over(run).await.exits(0).says("6 rows equal");
    assert_eq!(both.here("postgres", "SELECT count(*) FROM pg_database WHERE datname LIKE 'b%'").await?, "0");
    Ok(())
}

#[tokio::test]
async fn a_database_that_was_quiet_is_followed_until_all_are() -> Result<()> {
    let both = Move::start().await?;
    let mut shops = Vec::new();
    for name in ["shop1", "shop2"] {
        both.there(&format!("CREATE DATABASE {name}")).await?;
        shops.push(both.source_client(name).await?);
        answer(&shops[shops.len() - 1], "CREATE TABLE t (id serial PRIMARY KEY)").await?;
    }
    let mut run = both.follow("--databases shop? --follow").await;
    let keep_busy = async {
        loop {
            answer(&shops[1], "INSERT INTO t DEFAULT VALUES; SELECT pg_sleep(0.02)").await.unwrap();
        }
    };
    let write_late = async {
        run.signal(Signal::USR1);
        for _ in 0..3 {
            run.until_it_says("shop2 is still being written").await;
        }
        answer(&shops[0], "INSERT INTO t DEFAULT VALUES").await
    };
    tokio::select! {
        biased;
        () = keep_busy => {}
        written = write_late => drop(written?),
    }
    run.ended().await.exits(0);
    assert_eq!(both.here("shop1", "TABLE t").await?, "1");
    Ok(())
}

#[tokio::test]
async fn no_alteration_that_changes_rows_passes_the_cutover() -> Result<()> {
    let both = Move::start().await?;
    let changes = [
        "ALTER TYPE tag RENAME VALUE 'late' TO 'overdue'",
        "ALTER TYPE price ADD ATTRIBUTE currency text",
        "ALTER TABLE t ADD tax int GENERATED ALWAYS AS (id / 5) STORED",
        "CREATE TABLE public.old (id int PRIMARY KEY); ALTER TABLE parted ATTACH PARTITION public.old DEFAULT",
    ];
    let schema = "CREATE SCHEMA @; SET search_path = @; CREATE TYPE tag AS ENUM ('late'); CREATE TYPE price AS (net int, tax int);
        CREATE TABLE t (id int PRIMARY KEY, tags tag[], prices price[]); INSERT INTO t VALUES (1, '{late}', ARRAY[(1, 2)::price]);
        CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id)";
    both.there(&for_merchants(changes.len(), schema)).await?;
    for (n, change) in (1..).zip(changes) {
        let run = both.follow(&format!("--schemas m{n} --follow")).await;
        both.there(&format!("SET search_path = m{n}; {change}")).await?;
        cut_over(run).await.exits(1).says("it has not cut over");
    }
    Ok(())
}

#[tokio::test]
async fn what_the_source_has_accepted_is_applied() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE DATABASE shop").await?;
    let shop = both.source_client("shop").await?;
    let schema = "CREATE FUNCTION unit() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 100';
        CREATE FUNCTION cents(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * unit()';
        CREATE TABLE plans (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, cents int GENERATED ALWAYS AS (cents(id)) STORED);
        CREATE TABLE uses (id int PRIMARY KEY, plan int REFERENCES plans) PARTITION BY RANGE (id);
        CREATE TABLE uses_all PARTITION OF uses DEFAULT PARTITION BY HASH (id);
        CREATE TABLE uses_0 PARTITION OF uses_all FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE many (id int PRIMARY KEY)";
    answer(&shop, schema).await?;
    let run = both.follow("--databases shop --follow").await;
    for change in [
        "INSERT INTO plans VALUES (1, 1), (2, 2); INSERT INTO uses VALUES (1, 1)",
        "UPDATE plans SET rank = 2 WHERE id = 1; TRUNCATE many; UPDATE plans SET rank = 1 WHERE id = 2",
        "SET CONSTRAINTS ALL IMMEDIATE; UPDATE plans SET rank = 3 - rank; TRUNCATE plans CASCADE; INSERT INTO plans VALUES (3, 1)",
        "INSERT INTO many SELECT generate_series(1, 250001)",
    ] {
        answer(&shop, change).await?;
    }
    cut_over(run).await.exits(0).says("250002 rows equal");
    Ok(())
}

#[tokio::test]
async fn changes_that_a_new_snapshot_had_are_not_counted_as_late() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE SCHEMA m1 CREATE TABLE t (id serial PRIMARY KEY)").await?;
    both.follow(FOLLOW).await.kill().await;
    both.there("INSERT INTO m1.t DEFAULT VALUES").await?;
    both.here("postgres", "DROP DATABASE m1").await?;
    cut_over(both.follow(FOLLOW).await).await.exits(0).says("1 rows equal");
    Ok(())
}

/// So it is on a cluster that has been restored from a backup.
#[tokio::test]
async fn a_slot_that_is_ahead_of_the_cluster_is_not_followed() -> Result<()> {
    let both = Move::start().await?;
    both.there("CREATE SCHEMA m1 CREATE TABLE t (id serial PRIMARY KEY)").await?;
    both.follow(FOLLOW).await.kill().await;
    both.there("INSERT INTO m1.t DEFAULT VALUES").await?;
    let advance =
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    eventually("the slot is free", async || Ok(both.there(advance).await.is_ok())).await?;
    cut_over(both.follow(FOLLOW).await).await.exits(0).says("1 rows equal");
    assert_eq!(both.there(LEFT_AT_SOURCE).await?, "0,0");
    Ok(())
}

async fn two_followed_merchants() -> Result<(Move, Run)> {
    let both = Move::with_merchants(2).await?;
    both.there(&for_merchants(2, "ALTER TABLE @.entries ADD PRIMARY KEY (id)")).await?;
    let run = both.follow(FOLLOW).await;
    Ok((both, run))
}

#[tokio::test]
async fn a_resumed_load_says_that_it_follows_only_once_its_databases_agree() -> Result<()> {
    let (both, run) = two_followed_merchants().await?;
    run.kill().await;
    both.there("INSERT INTO m1.balances SELECT generate_series(2, 50000), 0").await?;
    both.there(&payment(1, 2, 7)).await?;
    both.here("postgres", "DROP DATABASE m2").await?;
    both.follow(FOLLOW).await.kill().await;
    assert_eq!(both.here("postgres", &for_merchants(2, "SELECT count(*) FROM @.entries")).await?, "1,1");
    Ok(())
}

#[tokio::test]
async fn no_half_is_applied_of_a_payment_that_misses_a_row() -> Result<()> {
    let (both, run) = two_followed_merchants().await?;
    both.here("m2", "DELETE FROM balances").await?;
    both.there(&payment(1, 2, 7)).await?;
    run.ended().await.exits(1).says("m2 lacks a row");
    assert_eq!(both.here("m1", "SELECT count(*) FROM entries").await?, "0");
    Ok(())
}

#[tokio::test]
async fn no_check_that_the_source_has_passed_is_judged_again() -> Result<()> {
    let both = Move::start().await?;
    let tables = "CREATE SCHEMA m1; SET search_path = m1; CREATE TABLE zones (id int PRIMARY KEY); INSERT INTO zones VALUES (1);
        CREATE FUNCTION known(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (TABLE m1.zones)';
        CREATE DOMAIN cents AS int; CREATE DOMAIN future AS timestamptz CHECK (VALUE >= now());
        CREATE TABLE t (id serial PRIMARY KEY, due timestamptz CHECK (due >= now()), ends future, zone int CHECK (known(zone)), total cents,
            unit cents GENERATED ALWAYS AS (zone) STORED);
        INSERT INTO t VALUES (DEFAULT, now(), now(), 1, -1); ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID;
        INSERT INTO t SELECT n, now(), now(), 1, 1 FROM generate_series(10, 30000) n";
    both.there(tables).await?;
    let run = both.follow(FOLLOW).await;
    both.there(
        "INSERT INTO m1.t VALUES (DEFAULT, now(), now(), 1, 1); UPDATE m1.t SET due = now() WHERE id = 1",
    )
    .await?;
    cut_over(run).await.exits(0);
    // Neither setting does that alone.
    for (setting, row) in [
        ("session_replication_role = replica", "(zone) VALUES (2)"),
        ("bucketbound.replica_checks = off", "(zone) VALUES (2)"),
        ("bucketbound.replica_checks = off", "(total) VALUES (0)"),
    ] {
        let error = both.here("m1", &format!("SET {setting}; INSERT INTO t {row}")).await.unwrap_err();
        assert!(format!("{error:#}").contains("violates check constraint"), "{error:#}");
    }
    Ok(())
}

#[tokio::test]
async fn a_bulk_update_arrives_at_a_small_node_whole_or_not_at_all() -> Result<()> {
    let (mut both, dir) = (Move::start().await?, tempfile::tempdir()?);
    let mut small = without_latency(dir.path(), 2);
    small.nodes.iter_mut().for_each(|node| node.args.push("--memory=512MiB".into()));
    both.cluster = Cluster::start(small).await?;
    let table = "CREATE SCHEMA m1 CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO m1.t SELECT generate_series(1, 100000)";
    both.there(table).await?;
    let mut run = both.follow(FOLLOW).await;
    both.there("UPDATE m1.t SET n = 1").await?;
    run.until_it_says(" 1 transactions applied").await;
    both.here("m1", "DELETE FROM t WHERE id = 15000").await?;
    both.there("UPDATE m1.t SET n = 2 WHERE id <= 30000").await?;
    run.ended().await.exits(1).says("m1 lacks a row");
    assert_eq!(both.here("m1", "SELECT sum(n) FROM t").await?, "99999");
    Ok(())
}
