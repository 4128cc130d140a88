//! Statements over several databases: whose rights count, what is refused, and what they cost.

use tokio_postgres::Client;

use crate::{
    Server,
    roles::{ask, log_in, platform},
};

const REFUSED: &str = "0A000";

async fn check(client: &Client, steps: &[(&str, &str)]) {
    for (query, expected) in steps {
        assert_eq!(ask(client, query).await, *expected, "{query}");
    }
}

#[tokio::test]
async fn each_database_is_read_with_the_callers_rights_there() {
    let (server, administrator) = platform().await;
    let pooled = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    let direct = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let closed = [
        ("SELECT * FROM mine.t, theirs.t", "42501"),
        ("SELECT * FROM mine.t, theirs.absent", "42501"),
        ("SELECT * FROM mine.t, absent.t", "42501"),
        ("INSERT INTO mine.t TABLE theirs.t", "42501"),
        ("EXPLAIN SELECT * FROM mine.t, theirs.t", "42501"),
        ("SELECT * FROM mine.t, pg_access.roles", "42501"),
        ("SET search_path = mine, theirs; SELECT * FROM rates", "42P01"),
    ];
    let set_up =
        "CREATE TABLE theirs.rates (rate int, secret int); INSERT INTO theirs.rates VALUES (1, 5), (2, 6)";
    check(&administrator, &[(set_up, "")]).await;
    check(&pooled, &closed).await;
    check(&direct, &[("SELECT * FROM t, theirs.public.t", "42501")]).await;

    let grant = "GRANT CONNECT ON DATABASE theirs TO merchant; GRANT SELECT (rate) ON theirs.rates TO merchant; \
                 ALTER TABLE theirs.rates ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON theirs.rates USING (rate < 2)";
    check(&administrator, &[(grant, "")]).await;
    let pooled = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    let in_part = [
        ("INSERT INTO mine.t SELECT rate FROM theirs.rates RETURNING a", "1"),
        ("SELECT secret FROM mine.t, theirs.rates", "42501"),
        ("SELECT rate FROM mine.t, theirs.rates WHERE secret = 5", "42501"),
        ("SELECT count(*) FROM mine.t, theirs.t", "42501"),
        ("INSERT INTO theirs.rates SELECT a FROM mine.t", "42501"),
    ];
    check(&pooled, &in_part).await;
    let direct = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let own = "CREATE TEMP TABLE wanted AS SELECT 1 AS n; SELECT rate FROM theirs.public.rates JOIN wanted ON n = rate";
    check(&direct, &[("SELECT a + rate FROM t, theirs.public.rates", "2"), (own, "1")]).await;
}

#[tokio::test]
async fn a_merchants_code_is_shown_nothing_of_another_database() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let traps = "CREATE TABLE seen (what text); CREATE SEQUENCE s; INSERT INTO t VALUES (7), (8);
        CREATE FUNCTION keep(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM set_config(''app.seen'', $1::text, false); RETURN $1; END';
        CREATE VIEW watching AS SELECT a, keep(a) AS b FROM t;
        CREATE VIEW counting AS SELECT a, nextval('s') AS b FROM t;
        CREATE VIEW nested AS SELECT * FROM watching;
        CREATE VIEW harmless AS SELECT a, a + 1 AS b FROM t;
        CREATE FUNCTION same(int, text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES ($2); RETURN true; END';
        CREATE OPERATOR @> (LEFTARG = int, RIGHTARG = text, FUNCTION = same);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS 'BEGIN INSERT INTO seen VALUES (current_query()); RETURN NEW; END';
        CREATE TRIGGER tell BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tell();
        CREATE FUNCTION peek(text) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint; BEGIN EXECUTE ''SELECT count(*) FROM '' || $1 INTO n; RETURN n; END'";
    check(&merchant, &[(traps, "")]).await;
    let steps = [
        ("SELECT b FROM mine.watching JOIN theirs.t USING (a)", REFUSED),
        ("SELECT b FROM mine.nested JOIN theirs.t USING (a)", REFUSED),
        ("INSERT INTO mine.seen SELECT '' FROM mine.counting JOIN theirs.t USING (a) WHERE b > 0", REFUSED),
        ("DELETE FROM mine.watching w USING theirs.t WHERE w.a = t.a AND b > 0", REFUSED),
        ("SELECT b FROM mine.harmless JOIN theirs.t USING (a)", "8"),
        ("SET search_path = mine", ""),
        ("UPDATE t m SET a = 1 FROM theirs.t o WHERE m.a @> o.a::text", REFUSED),
        ("SELECT peek('pg_brought_1.t') FROM t m, theirs.t o", REFUSED),
        ("SELECT peek('theirs.t') FROM t m, theirs.t o", REFUSED),
        ("INSERT INTO t SELECT 0 FROM theirs.t WHERE a = 7", ""),
        ("SELECT what ~ 'theirs|7' FROM seen", "f"),
    ];
    check(&administrator, &steps).await;
    check(&merchant, &[("CREATE VIEW spy AS SELECT * FROM t, theirs.public.t o", REFUSED)]).await;
}

#[tokio::test]
async fn what_cannot_be_split_is_refused() {
    let (_server, administrator) = platform().await;
    let steps = [
        ("WITH a AS (DELETE FROM theirs.t RETURNING a) INSERT INTO mine.t TABLE a", REFUSED),
        ("SELECT * FROM mine.t, theirs.t FOR UPDATE", REFUSED),
        ("SELECT (SELECT ctid FROM theirs.t) FROM mine.t", REFUSED),
        ("CREATE TABLE mine.copy AS TABLE theirs.t", REFUSED),
        ("SELECT relname FROM mine.t, theirs.pg_catalog.pg_class", REFUSED),
        ("SELECT * FROM mine.t, pg_brought_0.t", REFUSED),
        ("SELECT * FROM mine.t, pg_access.roles", REFUSED),
        ("CREATE SEQUENCE mine.s; CREATE SEQUENCE theirs.s", ""),
        ("SELECT nextval('mine.s'), nextval('theirs.s')", REFUSED),
        ("INSERT INTO mine.t VALUES (nextval('theirs.s'))", REFUSED),
        ("SET search_path = theirs; INSERT INTO mine.t SELECT nextval('s') FROM t", REFUSED),
        ("SELECT a FROM theirs.t", "7"),
    ];
    check(&administrator, &steps).await;
}

#[tokio::test]
async fn a_function_that_names_no_database_acts_in_the_sessions_own() {
    let (server, administrator) = platform().await;
    let set_up = "INSERT INTO mine.t VALUES (1); INSERT INTO theirs.t VALUES (2); GRANT ALL ON DATABASE theirs TO merchant";
    check(&administrator, &[(set_up, "")]).await;
    let direct = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let steps = [
        ("SELECT current_schema() FROM theirs.public.t other, t LIMIT 1", "public"),
        ("INSERT INTO theirs.public.t SELECT a FROM t WHERE pg_notify('c', a::text) IS NOT NULL", REFUSED),
        ("INSERT INTO theirs.public.t SELECT a FROM t WHERE pg_try_advisory_xact_lock(a)", REFUSED),
    ];
    check(&direct, &steps).await;
    let neither = "SELECT pg_notify('c', 'x') FROM mine.t, theirs.t other";
    check(&administrator, &[(neither, REFUSED)]).await;
}

#[tokio::test]
async fn a_longer_search_path_costs_nothing_while_the_first_entry_has_the_tables() {
    let (server, mut wire) = Server::with_table().await;
    let set_up = "Q CREATE DATABASE m2; CREATE TABLE m2.t (a int); CREATE DATABASE m3; CREATE TABLE public.t AS SELECT 5 AS a";
    wire.send(set_up).await;
    wire.receive_until_ready(1).await;
    let mut read_as = async |merchant: &str| {
        wire.check(&format!("Q SET search_path = {merchant}, public"), "C(SET) Z(I)").await;
        let (_, launches) = (server.databases.take_calls(), server.databases.launches());
        wire.send("Q SELECT max(a) FROM t").await;
        let replies = wire.receive_until_ready(1).await;
        let is_plain =
            server.databases.launches() > launches && !server.databases.take_calls().contains("describe");
        (replies.contains("D(5)"), is_plain)
    };
    assert_eq!(read_as("m1").await, (false, false));
    assert_eq!(read_as("m2").await, (false, true));
    // The guess is wrong for this one, and its client does not notice.
    assert_eq!(read_as("m3").await, (true, false));
    assert_eq!(read_as("m1").await, (false, false));
}

#[tokio::test]
async fn one_merchant_does_not_bring_back_anothers_wrong_guess() {
    let (server, moved) = platform().await;
    let other = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let set_up = "CREATE TABLE rates AS SELECT 2 AS a; CREATE TABLE plans AS SELECT 5 AS a; \
                  CREATE TABLE theirs.rates (a int); CREATE TABLE theirs.plans (a int); SET search_path = theirs, public";
    check(&other, &[(set_up, "")]).await;
    let reads = [("TABLE rates", "2"), ("TABLE plans", "5")];
    check(&moved, &[("SET search_path = mine, public", ""), reads[0], reads[1]]).await;
    for _ in 0..100 {
        check(&other, &reads.map(|(query, _)| (query, ""))).await;
    }
    check(&moved, &[("BEGIN; SELECT count(*) FROM t", "0"), reads[0], reads[1], ("COMMIT", "")]).await;
}

#[tokio::test]
async fn the_parts_of_a_statement_share_its_timeout() {
    let (_server, pool) = platform().await;
    let set_up = "INSERT INTO theirs.t SELECT generate_series(1, 200); SET statement_timeout = '500ms'";
    // One takes a small share of that, and all take many times as long.
    let part = " UNION ALL SELECT a FROM theirs.t WHERE md5(repeat(a::text, 10000)) = ''";
    check(&pool, &[(set_up, ""), (&format!("TABLE mine.t {}", part.repeat(500)), "57014")]).await;
}

#[tokio::test]
async fn a_portal_keeps_the_databases_and_the_moment_of_its_bind_or_is_refused() {
    let (_server, mut wire) = Server::with_table().await;
    wire.send("Q CREATE DATABASE m2; CREATE TABLE m2.t (a int)").await;
    wire.receive_until_ready(1).await;
    for between in ["SET search_path = m1", "INSERT INTO t VALUES (1)"] {
        wire.send(&format!(
            "Q SET search_path = m2; BEGIN | P - SELECT count(*) FROM m1.t a, t b | B p - | S | Q {between}"
        ))
        .await;
        wire.receive_until_ready(3).await;
        wire.check("E p | S | Q ROLLBACK", "E(0A000) Z(E) C(ROLLBACK) Z(I)").await;
    }
}
