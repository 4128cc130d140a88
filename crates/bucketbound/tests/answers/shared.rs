//! Shared databases, where they meet the other features. The simulator has their races.

use anyhow::Result;

use crate::{across::check, pair::Servers, wire::Wire};

const PRICE: &str = "SELECT cents * rate FROM m1.invoices JOIN reference.rates USING (currency) WHERE id = 1";

/// A session on each node, and both nodes have a copy.
async fn begin() -> Result<(Servers, Wire, Wire)> {
    let servers = Servers::start().await?;
    let (mut one, mut other) = (servers.pool(0).await?.ours, servers.pool(1).await?.ours);
    one.run(
        "CREATE SCHEMA reference; CREATE TABLE reference.rates (currency text PRIMARY KEY, rate int, secret int);
         INSERT INTO reference.rates VALUES ('EUR', 1, 7), ('USD', 2, 8);
         CREATE SCHEMA m1; CREATE TABLE m1.invoices (id int PRIMARY KEY, cents int, currency text);
         INSERT INTO m1.invoices VALUES (1, 100, 'USD');
         ALTER DATABASE reference SET bucketbound.shared = on",
    )
    .await?;
    for wire in [&mut one, &mut other] {
        check(wire, &[(PRICE, "200"); 2]).await?;
    }
    Ok((servers, one, other))
}

fn invoice(id: u32, currency: &str) -> String {
    format!(
        "INSERT INTO m1.invoices SELECT {id}, rate, currency FROM reference.rates WHERE currency = '{currency}' RETURNING cents"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_transaction_conflicts_only_with_a_change_to_the_shared_rows_that_it_read() -> Result<()> {
    let (_servers, mut one, mut other) = begin().await?;
    check(&mut one, &[("BEGIN", ""), (&invoice(2, "EUR"), "1")]).await?;
    other.run("UPDATE reference.rates SET rate = 3 WHERE currency = 'USD'").await?;
    check(&mut one, &[("COMMIT", ""), (PRICE, "300"), ("BEGIN", ""), (&invoice(3, "EUR"), "1")]).await?;
    other.run("UPDATE reference.rates SET rate = 4 WHERE currency = 'USD'").await?;
    check(&mut one, &[(PRICE, "400"), ("COMMIT", ""), (PRICE, "400")]).await?;

    // What was rolled back has told the client something too.
    let steps = [("BEGIN", ""), ("SAVEPOINT s", ""), (&*invoice(4, "EUR"), "1"), ("ROLLBACK TO s", "")];
    check(&mut one, &steps).await?;
    one.run("INSERT INTO m1.invoices VALUES (5, 1, 'EUR')").await?;
    other.run("UPDATE reference.rates SET rate = 5 WHERE currency = 'EUR'").await?;
    check(&mut one, &[("COMMIT", "40001"), ("SELECT count(*) FROM m1.invoices", "3")]).await?;

    let look_up =
        "BEGIN; SET LOCAL search_path = m1, reference; SELECT rate FROM rates WHERE currency = 'USD'";
    for (currency, ending) in [("EUR", ""), ("USD", "40001")] {
        check(&mut one, &[(PRICE, "400"), (look_up, "4"), ("UPDATE invoices SET cents = cents", "")]).await?;
        other.run(&format!("UPDATE reference.rates SET rate = 9 WHERE currency = '{currency}'")).await?;
        check(&mut one, &[("COMMIT", ending)]).await?;
    }
    other.run("UPDATE reference.rates SET rate = 4").await?;

    let declare = format!("BEGIN; DECLARE c CURSOR WITH HOLD FOR {PRICE}");
    check(&mut one, &[(PRICE, "400"), (&declare, "")]).await?;
    other.run("UPDATE reference.rates SET rate = 6").await?;
    check(&mut one, &[("COMMIT", ""), ("FETCH c", "400"), (PRICE, "600")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_may_write_the_shared_database_that_it_has_read() -> Result<()> {
    let (_servers, mut one, mut other) = begin().await?;
    let raise = "UPDATE reference.rates SET rate = rate + 1";
    let whole = format!("{}; {raise}; {}", invoice(2, "USD"), invoice(3, "USD"));
    check(&mut one, &[(&whole, "2"), ("SELECT cents FROM m1.invoices WHERE id = 3", "3"), (PRICE, "300")])
        .await?;
    let steps = [
        ("BEGIN", ""),
        (PRICE, "300"),
        ("SAVEPOINT s", ""),
        (raise, ""),
        (PRICE, "400"),
        ("ROLLBACK TO s", ""),
        (PRICE, "300"),
        (&format!("{raise}; {raise}; COMMIT"), ""),
        (PRICE, "500"),
        ("BEGIN", ""),
        (&invoice(4, "USD"), "5"),
        (&format!("{raise}; COMMIT"), ""),
    ];
    check(&mut one, &steps).await?;
    check(&mut other, &[(PRICE, "600")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_shows_a_role_no_more_than_its_database_would() -> Result<()> {
    let (_servers, mut merchant, mut administrator) = begin().await?;
    administrator
        .run(
            "CREATE ROLE shop; CREATE ROLE stranger; GRANT ALL ON DATABASE m1 TO shop, stranger;
             GRANT CONNECT ON DATABASE reference TO shop",
        )
        .await?;
    let (count, secret) = (
        "SELECT count(rate) FROM m1.invoices, reference.rates",
        "SELECT max(secret) FROM m1.invoices, reference.rates",
    );
    check(&mut merchant, &[("SET ROLE stranger", ""), (count, "42501")]).await?;
    administrator.run("GRANT SELECT (currency, rate) ON reference.rates TO shop").await?;
    let steps = [
        ("RESET ROLE; SET ROLE shop", ""),
        (count, "2"),
        (count, "2"),
        (secret, "42501"),
        (&format!("EXPLAIN {secret}"), "42501"),
        ("ALTER DATABASE m1 SET bucketbound.shared = on", "42501"),
        ("UPDATE reference.rates SET rate = 0", "42501"),
    ];
    check(&mut merchant, &steps).await?;
    merchant.run(&format!("EXPLAIN {count}")).await?;
    administrator
        .run("ALTER TABLE reference.rates ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON reference.rates USING (rate > 1)")
        .await?;
    check(&mut merchant, &[(count, "1"), (count, "1"), ("BEGIN", ""), (count, "1")]).await?;
    administrator.run("REVOKE SELECT (rate) ON reference.rates FROM shop").await?;
    check(&mut merchant, &[(count, "40001"), ("ROLLBACK", ""), (count, "42501")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn definitions_in_a_shared_database_reach_every_copy() -> Result<()> {
    let (_servers, mut one, mut other) = begin().await?;
    let doubled = "SELECT sum(twice) FROM m1.invoices, reference.doubled";
    check(&mut other, &[(doubled, "42P01")]).await?;
    one.run(
        "SET search_path = reference;
         CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
         CREATE TABLE parted (n int) PARTITION BY RANGE (n);
         CREATE TABLE small PARTITION OF parted FOR VALUES FROM (0) TO (10);
         INSERT INTO parted VALUES (3), (4);
         CREATE VIEW doubled AS SELECT twice(n) FROM parted;
         CREATE TYPE plan AS ENUM ('gold'); CREATE TABLE plans (plan plan);
         INSERT INTO plans VALUES ('gold');
         CREATE SEQUENCE numbers; RESET search_path",
    )
    .await?;
    let drawn = "SELECT last_value FROM m1.invoices, reference.numbers";
    let steps = [
        (doubled, "14"),
        (doubled, "14"),
        ("SELECT plan FROM reference.plans, m1.invoices", "gold"),
        (drawn, "1"),
        ("SELECT nextval('reference.numbers') + nextval('reference.numbers')", "3"),
        (drawn, "2"),
        ("SELECT nextval('reference.numbers') / 0", "22012"),
        (drawn, "3"),
        ("CREATE TABLE m1.lines (currency text REFERENCES reference.rates)", "0A000"),
        ("SET search_path = m1, reference", ""),
        ("SELECT sum(rate) FROM invoices, rates", "3"),
        ("SELECT plan FROM plans", "gold"),
        ("SELECT rate FROM rates WHERE currency = 'USD' FOR UPDATE", "2"),
        ("SELECT 1 / (rate - 2) FROM rates", "22012"),
    ];
    check(&mut other, &steps).await?;
    one.run("CREATE TABLE m1.rates AS SELECT 9 AS rate").await?;
    check(&mut other, &[("SELECT sum(rate) FROM invoices, rates", "9")]).await?;
    one.run("DROP DATABASE reference").await?;
    check(&mut other, &[(PRICE, "42P01")]).await?;
    one.run("CREATE SCHEMA reference; CREATE TABLE reference.rates AS SELECT 'USD' AS currency, 7 AS rate")
        .await?;
    check(&mut other, &[(PRICE, "700")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shared_database_is_small_and_has_its_own_past() -> Result<()> {
    let (_servers, mut one, mut other) = begin().await?;
    let large = |database| {
        format!(
            "CREATE TABLE {database}.large AS SELECT repeat(md5(n::text), 300) FROM generate_series(1, 1000) n"
        )
    };
    let stored = "SELECT setconfig::text FROM pg_db_role_setting";
    let steps = [
        (stored, "{bucketbound.shared=on}"),
        (&large("reference"), "54000"),
        ("ALTER DATABASE reference SET bucketbound.shared = perhaps", "22023"),
        ("ALTER ROLE ALL SET bucketbound.shared = on", "0A000"),
        ("ALTER DATABASE absent SET bucketbound.shared = on", "3D000"),
        ("CREATE DATABASE m2 TEMPLATE reference", ""),
        (&large("m2"), ""),
        ("ALTER DATABASE m2 SET bucketbound.shared = on", "54000"),
    ];
    check(&mut one, &steps).await?;
    let now = one.send(&crate::wire::Request::parse("SELECT now()::text")).await?;
    let then = now.lines.iter().find(|line| line.starts_with('\'')).cloned().unwrap_or_default();
    one.run("UPDATE reference.rates SET rate = 3").await?;
    let steps = [
        (PRICE, "300"),
        (&format!("SET bucketbound.as_of = {then}"), ""),
        (PRICE, "200"),
        ("RESET bucketbound.as_of", ""),
        ("ALTER DATABASE reference RESET ALL", ""),
        (&large("reference"), ""),
        ("UPDATE reference.rates SET rate = 4", ""),
    ];
    check(&mut other, &steps).await?;
    let users = "SELECT count(*) FROM m1.invoices, public.users";
    let steps = [
        (PRICE, "400"),
        ("ALTER DATABASE postgres SET bucketbound.shared = on", ""),
        ("CREATE TABLE users AS SELECT 1 AS id", ""),
        (users, "1"),
        (users, "1"),
        ("SELECT pg_try_advisory_lock(1)::int", "1"),
        (&format!("{users}; INSERT INTO users VALUES (2)"), "1"),
        (users, "2"),
    ];
    check(&mut one, &steps).await
}

/// A node comes to guess a merchant's tables from the others'.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_merchant_whose_tables_differ_gets_its_own_answers() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    one.run(
        "CREATE SCHEMA wider; CREATE TABLE wider.invoices AS SELECT 1 AS id, 1.5 AS cents, 'USD' AS currency, 0 AS secret;
         CREATE SCHEMA hiding; CREATE TABLE hiding.invoices AS SELECT 1 AS id, 7 AS cents, 'USD' AS currency;
         CREATE TABLE hiding.rates AS SELECT 'USD' AS currency, 10 AS rate; CREATE SCHEMA blank;
         CREATE SCHEMA narrower; CREATE TABLE narrower.invoices (id int)",
    )
    .await?;
    let (join, alone) = (PRICE.replace("m1.", "").replace("reference.", ""), "SELECT max(rate) FROM rates");
    let write = "UPDATE invoices i SET cents = cents * 1 FROM rates r WHERE r.currency = i.currency AND secret = 8 RETURNING rate";
    let cases = [
        ("wider", &*join, "200", "3.0"),
        ("hiding", &join, "200", "70"),
        ("blank", &join, "200", "42P01"),
        ("absent", &join, "200", "42P01"),
        ("narrower", &join, "200", "42703"),
        ("hiding", alone, "2", "10"),
        ("absent", alone, "2", "2"),
        ("wider", write, "2", "42702"),
    ];
    for (merchant, sql, usual, own) in cases {
        let of = |merchant| format!("SET search_path = {merchant}, reference; {sql}");
        check(&mut one, &[(&*of("m1"), usual); 12]).await?;
        check(&mut one, &[(&of(merchant), own), (&of("m1"), usual)]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_is_read_within_its_databases_timeout() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    one.run("CREATE VIEW reference.slow AS SELECT count(*) AS n FROM generate_series(1, 3000000000)").await?;
    one.run("ALTER DATABASE reference SET statement_timeout = 3000").await?;
    let (steps, began) = (
        [
            ("SET search_path = m1, reference", ""),
            (PRICE, "200"),
            ("SELECT n FROM invoices, slow", "57014"),
            ("SELECT n FROM slow", "57014"),
        ],
        std::time::Instant::now(),
    );
    check(&mut one, &steps).await?;
    assert!(began.elapsed().as_secs() < 25);
    one.run("ALTER DATABASE reference SET bucketbound.shared TO DEFAULT").await?;
    check(&mut one, &[("SELECT setconfig::text FROM pg_db_role_setting", "{statement_timeout=3000}")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_role_that_may_write_a_shared_database_stores_an_advisory_lock_there() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    // A lock belongs to the database that its session connected to.
    one.run(
        "CREATE ROLE shop; GRANT CONNECT ON DATABASE postgres TO shop; CREATE TABLE public.plans (name text);
         GRANT SELECT ON public.plans TO shop",
    )
    .await?;
    let (lock, unlock) = ("SELECT pg_try_advisory_lock(1)::int", "SELECT pg_advisory_unlock(1)::int");
    check(&mut one, &[("SET ROLE shop", ""), (lock, "1"), ("RESET ROLE", "")]).await?;
    one.run("ALTER DATABASE postgres SET bucketbound.shared = on").await?;
    one.run("SET ROLE shop").await?;
    check(&mut one, &[(unlock, "1"), (lock, "42501"), ("SELECT pg_advisory_xact_lock(2)", "42501")]).await?;
    one.run("RESET ROLE; GRANT INSERT ON public.plans TO shop; SET ROLE shop").await?;
    check(&mut one, &[(lock, "1"), (unlock, "1")]).await
}
