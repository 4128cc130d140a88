//! psql and pgbench.

use crate::{Platform, attempt, programs, run};

#[tokio::test]
async fn psql_pays_and_retries() {
    let platform = Platform::start().await;
    let mut psql = platform.client(0, "psql");
    psql.args(["--set=key=first", "--set=cents=1999", "--file"]).arg(programs().join("payment.psql"));
    let printed = run(&mut psql).await;
    assert!(printed.contains("retrying"), "{printed}");
    platform.check_paid_once().await;
}

#[tokio::test]
async fn psql_lists_and_describes() {
    let platform = Platform::start().await;
    run(&mut platform.psql(0, "CREATE DATABASE gone")).await;
    run(&mut platform.psql(0, "DROP DATABASE gone; CREATE INDEX by_cents ON payer.balances (cents)")).await;
    let databases = run(&mut platform.psql(1, r"\l")).await;
    assert_eq!(
        Vec::from_iter(databases.lines().flat_map(|line| line.split('|').next())),
        ["payee", "payer", "postgres"]
    );

    let in_payer = async |command| {
        run(platform.psql(1, command).args(["--dbname=payer", "--pset=tuples_only=off"])).await
    };
    let tables = in_payer(r"\dt").await;
    assert!(tables.contains("|balances|table|postgres\n") && tables.contains("|payments|table|"), "{tables}");
    let table = in_payer(r"\d balances").await;
    for line in [
        "account|bigint||not null|",
        "\"balances_pkey\" PRIMARY KEY, btree (account)",
        "\"by_cents\" btree (cents)",
        "\"balances_cents_check\" CHECK (cents >= 0)",
    ] {
        assert!(table.contains(line), "{line} is not in\n{table}");
    }
    let elsewhere = run(&mut platform.psql(1, r"\d payer.payments")).await;
    assert!(elsewhere.contains("amount|numeric(12,2)|"), "{elsewhere}");

    run(&mut platform.psql(0, "CREATE ROLE dormant")).await;
    let roles = run(&mut platform.psql(1, r"\du")).await;
    assert!(roles.contains("dormant|Cannot login|{}") && roles.contains("postgres|Superuser"), "{roles}");
}

#[tokio::test]
async fn tools_find_by_oid_from_postgres() {
    let platform = Platform::start().await;
    let mut psql = platform.psql(0, r"\d payer.balances");
    let set_up = "CREATE TYPE e AS ENUM ('a'); CREATE TYPE pair AS (a e, b e); CREATE DOMAIN d int; CREATE TABLE t (a d DEFAULT 1); \
                  CREATE FUNCTION f(d) RETURNS SETOF t LANGUAGE sql AS 'TABLE t'";
    let printed =
        run(psql.args(["-c", r"\d payee.balances", "-c", r"\d payer.payments", "-c", set_up])).await;
    assert_eq!(
        (printed.matches("cents|bigint").count(), printed.matches("amount|").count()),
        (2, 1),
        "{printed}"
    );
    let dump = run(platform.client(1, "pg_dump").args(["-n", "public"])).await;
    for part in ["public.e AS ENUM", "a public.e", "a public.d DEFAULT 1", "RETURNS SETOF public.t"] {
        assert!(dump.contains(part), "{part} is not in\n{dump}");
    }
    let refusal = attempt(platform.client(1, "pg_dump").args(["-t", "payer.balances"])).await.unwrap_err();
    assert!(refusal.contains("Connect to that database"), "{refusal}");
}

#[tokio::test]
async fn pg_dump_picks_tables_by_pattern() {
    let platform = Platform::start().await;
    for (flag, has_balances, has_payments) in
        [("-t", true, false), ("-T", false, true), ("--exclude-table-data", false, true)]
    {
        let dump = run(platform.client(1, "pg_dump").args([flag, "bal*", "payer"])).await;
        let has_rows_of = |table| dump.contains(&format!("COPY public.{table} "));
        assert_eq!(
            (has_rows_of("balances"), has_rows_of("payments")),
            (has_balances, has_payments),
            "{flag}:\n{dump}"
        );
    }
}

#[tokio::test]
async fn psql_drops_databases_with_their_grants() {
    let platform = Platform::start().await;
    let set_up = "CREATE DATABASE one; CREATE DATABASE two; CREATE DATABASE three; CREATE ROLE tenant; \
                  GRANT ALL ON DATABASE one, two, three, payer TO tenant";
    run(&mut platform.psql(0, set_up)).await;
    run(&mut platform.psql(1, "DROP DATABASE IF EXISTS never; DROP DATABASE one")).await;
    let mut one_by_one = platform.psql(1, "BEGIN");
    for command in [
        "DROP DATABASE two",
        "SAVEPOINT s",
        "DROP DATABASE payer",
        "ROLLBACK TO s",
        "DROP DATABASE three",
        "COMMIT",
    ] {
        one_by_one.args(["--command", command]);
    }
    run(&mut one_by_one).await;
    let grants = "SELECT database FROM pg_access.grants WHERE role = 'tenant'";
    assert_eq!(run(&mut platform.psql(0, grants)).await, "payer");
}

#[tokio::test]
async fn pgbench_loads_and_runs_in_every_mode() {
    let platform = Platform::start().await;
    run(platform.client(0, "pgbench").args(["--initialize", "payer"])).await;
    for mode in ["simple", "extended", "prepared"] {
        let arguments = ["--client=4", "--transactions=5", "--max-tries=100", "--protocol", mode, "payer"];
        let printed = run(platform.client(1, "pgbench").args(arguments)).await;
        assert!(printed.contains("actually processed: 20/20"), "{printed}");
    }
    let sums = "SET search_path = payer;
        SELECT count(*), sum(abalance) = (SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_accounts;
        SELECT count(*) FROM pgbench_history";
    assert_eq!(run(&mut platform.psql(0, sums)).await, "100000|t\n20");
}
