//! Foreign keys to other databases, beside a PostgreSQL in which those are schemas.

use anyhow::{Result, bail};

use crate::{
    across::check,
    pair::{Servers, Verdict, report},
    wire::{Request, Wire},
};

const REFUSED: &str = "0A000";

const SET_UP: [&str; 5] = [
    "CREATE SCHEMA m1; CREATE SCHEMA m2; CREATE SCHEMA ref",
    "CREATE TABLE users (id int PRIMARY KEY, name varchar(9) UNIQUE); INSERT INTO users SELECT n, 'u' || n FROM generate_series(1, 20) n",
    "CREATE TABLE ref.plans (code text PRIMARY KEY); INSERT INTO ref.plans VALUES ('gold'), ('it''s')",
    "CREATE TABLE m2.t (id int PRIMARY KEY, author int REFERENCES public.users DEFERRABLE INITIALLY DEFERRED)",
    "SET search_path = m1, public; CREATE TABLE t (id serial PRIMARY KEY, author int REFERENCES users (id) DEFERRABLE INITIALLY DEFERRED)",
];

/// Each line is sent by itself.
const STATEMENTS: &str = r"
INSERT INTO t (author) VALUES (1), (NULL), (2), (1) RETURNING id
INSERT INTO t (author) VALUES ($1) RETURNING id \bind 3
INSERT INTO t VALUES (50, 99)
INSERT INTO t VALUES (50, $1) \bind 99
UPDATE t SET author = 4 WHERE id = 1; INSERT INTO m2.t VALUES (1, 4), (2, 5)
INSERT INTO m2.t VALUES (3, 6); UPDATE t SET author = 98
INSERT INTO t SELECT 100 + id, id FROM users WHERE id BETWEEN 7 AND 9
BEGIN
INSERT INTO t VALUES (51, 30), (52, 97)
INSERT INTO users VALUES (30, 'late')
DELETE FROM t WHERE id = 52
COMMIT
BEGIN
INSERT INTO users VALUES (31, 'undone')
INSERT INTO t VALUES (53, 31)
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
INSERT INTO t VALUES (53, 31)
BEGIN
INSERT INTO t VALUES (54, 32)
SAVEPOINT s
INSERT INTO users VALUES (32, 'undone')
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
COMMIT
BEGIN
SAVEPOINT s
INSERT INTO t VALUES (55, 96)
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
INSERT INTO t VALUES (55, 10)
COMMIT
BEGIN
SELECT count(*) FROM t
INSERT INTO t VALUES (56, 11); COMMIT
BEGIN; INSERT INTO t VALUES (57, 12); SET CONSTRAINTS ALL IMMEDIATE; COMMIT
BEGIN
INSERT INTO t VALUES (58, 33)
DELETE FROM users WHERE id = 13
INSERT INTO users VALUES (13, 'again')
UPDATE t SET author = 13 WHERE id = 58
COMMIT
CREATE FUNCTION bill(int, int) RETURNS int LANGUAGE plpgsql SET search_path = m1 AS 'BEGIN INSERT INTO t VALUES ($1, $2); RETURN $1; END'
SELECT bill(59, 14)
SELECT bill(60, 95)
DELETE FROM users WHERE id = 20
UPDATE users SET name = 'renamed' WHERE id = 1
ALTER TABLE t ADD plan text DEFAULT 'tin' REFERENCES ref.plans DEFERRABLE INITIALLY DEFERRED
ALTER TABLE t ADD plan text DEFAULT 'it''s' REFERENCES ref.plans DEFERRABLE INITIALLY DEFERRED, ADD by text
ALTER TABLE t ADD CONSTRAINT named FOREIGN KEY (by) REFERENCES users (name) DEFERRABLE INITIALLY DEFERRED
UPDATE t SET by = 'u15', plan = 'gold' WHERE id = 1
UPDATE t SET by = 'far too long a name' WHERE id = 1
ALTER TABLE t ADD FOREIGN KEY (by) REFERENCES users (id) DEFERRABLE INITIALLY DEFERRED
ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES absent DEFERRABLE INITIALLY DEFERRED
CREATE TABLE users (id int PRIMARY KEY, boss int REFERENCES users); INSERT INTO users VALUES (77, 77)
CREATE TABLE own (id int REFERENCES users); INSERT INTO own VALUES (77); DROP TABLE own, users
CREATE TABLE parted (id int, author int REFERENCES users DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (id)
CREATE TABLE part PARTITION OF parted DEFAULT
INSERT INTO parted VALUES (1, 16)
INSERT INTO parted VALUES (1, 94)
ALTER TABLE public.users RENAME TO people
ALTER TABLE public.people ALTER id TYPE bigint
INSERT INTO t VALUES (61, 17)
CREATE TABLE public.users (id int PRIMARY KEY); INSERT INTO public.users VALUES (200)
CREATE TABLE later (author int REFERENCES users DEFERRABLE INITIALLY DEFERRED); INSERT INTO later VALUES (200)
INSERT INTO later VALUES (1)
INSERT INTO t VALUES (62, 200)
SELECT * FROM t ORDER BY id
SELECT * FROM m2.t ORDER BY id
";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_foreign_key_to_another_database_is_kept_as_one_to_another_schema_is() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.pool(0).await?;
    for sql in SET_UP.into_iter().chain(STATEMENTS.trim().lines()) {
        let request = Request { without_sources: true, ..Request::parse(sql) };
        match pair.compare(&request).await? {
            Verdict::Same(_) => {}
            Verdict::Refused(ours) => bail!("{sql} was refused: {}", ours.message),
            Verdict::Different { ours, real } => bail!("{}", report(&request, &ours, &real)),
        }
    }
    Ok(())
}

/// A session on each node.
async fn begin() -> Result<(Servers, Wire, Wire)> {
    let servers = Servers::start().await?;
    let (mut one, mut other) = (servers.pool(0).await?.ours, servers.pool(1).await?.ours);
    check(&mut one, &SET_UP.map(|sql| (sql, ""))).await?;
    other.run("SET search_path = m1, public").await?;
    Ok((servers, one, other))
}

async fn value(wire: &mut Wire, sql: &str) -> Result<String> {
    let reply = wire.send(&Request::parse(sql)).await?;
    Ok(reply
        .lines
        .iter()
        .find(|line| line.starts_with('\''))
        .map(|it| it.replace('\'', ""))
        .unwrap_or_default())
}

/// Those of `users`, each with its schema.
async fn register_and_stand_in(wire: &mut Wire) -> Result<(String, String)> {
    let register = "SELECT relname FROM postgres.pg_catalog.pg_class WHERE relname LIKE 'bucketbound%' AND relkind = 'r'";
    let register = value(wire, register).await?;
    let stand_in = format!("{}_postgres.users", register.trim_start_matches("bucketbound_"));
    Ok((format!("public.{register}"), stand_in))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_has_been_used_stays_until_every_database_has_released_it() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    let (register, stand_in) = register_and_stand_in(&mut one).await?;
    let steps = [
        ("INSERT INTO t VALUES (1, 1)", ""),
        ("DELETE FROM users WHERE id = 1", REFUSED),
        ("UPDATE users SET id = 0 WHERE id = 1", REFUSED),
        ("TRUNCATE public.users CASCADE", REFUSED),
        ("DROP TABLE public.users CASCADE", REFUSED),
        ("ALTER TABLE public.users DROP id CASCADE", REFUSED),
        ("ALTER TABLE public.users DROP CONSTRAINT users_pkey CASCADE", REFUSED),
        ("ALTER TABLE t ADD b int REFERENCES users", REFUSED),
        (
            "ALTER TABLE public.users ADD plan text REFERENCES ref.plans DEFERRABLE INITIALLY DEFERRED",
            REFUSED,
        ),
        (
            "ALTER TABLE t ADD FOREIGN KEY (id, author) REFERENCES users (id, name) DEFERRABLE INITIALLY DEFERRED",
            REFUSED,
        ),
        ("SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO t VALUES (2, 2)", REFUSED),
        // A copy has the constraint, and the keys.
        ("CREATE DATABASE m4 TEMPLATE m1", ""),
        ("INSERT INTO m4.t VALUES (2, 2)", ""),
        ("INSERT INTO m4.t VALUES (3, 99)", "23503"),
        ("DELETE FROM users WHERE id = 2", REFUSED),
        ("BEGIN", ""),
        ("INSERT INTO m4.t VALUES (4, 4)", ""),
        ("DROP SCHEMA m4 CASCADE", ""),
        ("COMMIT", ""),
        ("DELETE FROM users WHERE id = 4", ""),
        ("CREATE ROLE clerk; GRANT SELECT, INSERT, UPDATE, DELETE ON DATABASE m1 TO clerk", ""),
        ("CREATE ROLE merchant; GRANT ALL ON DATABASE m1 TO merchant", ""),
        (
            "ALTER TABLE public.users ENABLE ROW LEVEL SECURITY; ALTER DATABASE postgres SET bucketbound.shared = on",
            "",
        ),
        ("SET ROLE clerk", ""),
        ("INSERT INTO t VALUES (3, 3)", ""),
        ("INSERT INTO t VALUES (4, 99)", "23503"),
        (&format!("INSERT INTO m1.{stand_in} VALUES (99)"), "42501"),
        ("SET ROLE merchant", ""),
        ("CREATE TABLE m1.spy (id int REFERENCES m2.t DEFERRABLE INITIALLY DEFERRED)", "42501"),
        ("CREATE TABLE m1.spy (id int REFERENCES public.users DEFERRABLE INITIALLY DEFERRED)", "42501"),
        ("RESET ROLE", ""),
        (&format!("DELETE FROM m1.{stand_in} WHERE id = 3; DELETE FROM {register} WHERE id = 3"), "23503"),
        (
            &format!(
                "DELETE FROM t WHERE id = 3; DELETE FROM m1.{stand_in} WHERE id = 3; DELETE FROM {register} WHERE id = 3"
            ),
            "",
        ),
        ("DELETE FROM users WHERE id = 3", ""),
        ("INSERT INTO t VALUES (3, 3)", "23503"),
        (&format!("DROP TABLE {register}; DROP TABLE public.users"), ""),
        ("INSERT INTO t VALUES (5, 5)", "42P01"),
    ];
    check(&mut one, &steps).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn releasing_a_key_that_is_in_use_changes_no_row_whatever_its_action() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    let stand_in = format!("m1.{}", register_and_stand_in(&mut one).await?.1);
    for action in ["CASCADE", "SET NULL", "SET DEFAULT"] {
        let key =
            format!("REFERENCES users ON DELETE {action} ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED");
        let steps = [
            (&*format!("CREATE TABLE bills (author int {key}); INSERT INTO bills VALUES (7)"), ""),
            (&format!("DELETE FROM {stand_in}"), "23503"),
            (&format!("UPDATE {stand_in} SET id = 8"), "23503"),
            ("DROP TABLE bills", ""),
        ];
        check(&mut one, &steps).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stand_in_reads_a_key_as_the_register_does() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    let refer = |table, column| format!("CREATE TABLE {table} (it {column} DEFERRABLE INITIALLY DEFERRED)");
    let steps = [
        ("CREATE TABLE ref.days (it date PRIMARY KEY); INSERT INTO ref.days VALUES ('2026-01-01')", ""),
        (&*refer("m1.early", "date REFERENCES ref.days"), ""),
        ("ALTER TABLE ref.days ALTER it TYPE timestamp; ALTER TABLE ref.days RENAME it TO day", ""),
        (&refer("m2.late", "timestamp REFERENCES ref.days"), REFUSED),
        (&refer("m1.late", "date REFERENCES ref.days"), ""),
        ("INSERT INTO m1.late VALUES ('2026-01-01')", ""),
        ("CREATE TABLE ref.flags (it bit(4) PRIMARY KEY); INSERT INTO ref.flags VALUES ('0110')", ""),
        (&refer("m1.flagged", "bit(4) REFERENCES ref.flags"), ""),
        ("INSERT INTO m1.flagged VALUES ('0110')", ""),
    ];
    check(&mut one, &steps).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_stand_in_is_published() -> Result<()> {
    let (servers, _, _) = begin().await?;
    let mut merchant = servers.ours_in("m1").await?;
    merchant.run("CREATE PUBLICATION feed FOR ALL TABLES").await?;
    let published = "SELECT string_agg(tablename, ',') FROM pg_publication_tables";
    assert_eq!(value(&mut merchant, published).await?, "t");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "COMMIT gave 40001")]
async fn known_bug_a_key_cannot_be_added_beside_a_writer_of_new_values() {
    let (_servers, mut one, mut other) = begin().await.unwrap();
    let add = "ALTER TABLE bills ADD FOREIGN KEY (author) REFERENCES users DEFERRABLE INITIALLY DEFERRED";
    check(&mut one, &[("CREATE TABLE bills (author int)", ""), ("BEGIN", ""), (add, "")]).await.unwrap();
    other.run("INSERT INTO bills VALUES (9)").await.unwrap();
    check(&mut one, &[("COMMIT", "")]).await.unwrap();
}

/// No earlier statement of its session has needed a key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reads_another_database_gets_its_key() -> Result<()> {
    let (_servers, _, mut other) = begin().await?;
    check(&mut other, &[("INSERT INTO t (author) SELECT id FROM users WHERE name = 'u1'", "")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_is_either_used_or_deleted_and_two_may_fetch_the_same() -> Result<()> {
    let (_servers, mut one, mut other) = begin().await?;
    check(&mut one, &[("BEGIN", ""), ("INSERT INTO t VALUES (1, 1)", "")]).await?;
    other.run("INSERT INTO t VALUES (2, 1)").await?;
    check(&mut one, &[("COMMIT", ""), ("BEGIN", ""), ("INSERT INTO t VALUES (3, 2)", "")]).await?;
    other.run("DELETE FROM users WHERE id = 2").await?;
    check(&mut one, &[("COMMIT", "23503")]).await?;

    for id in 3..=20 {
        let [insert, delete] =
            [format!("INSERT INTO t VALUES ({id}, {id})"), format!("DELETE FROM users WHERE id = {id}")];
        let [insert, delete] = [&insert, &delete].map(|sql| Request::parse(sql));
        let (inserted, deleted) = tokio::try_join!(one.send(&insert), other.send(&delete))?;
        let states = (&*inserted.state, &*deleted.state);
        assert!(matches!(states, ("", REFUSED) | ("23503", "")), "{states:?}");
    }
    check(&mut one, &[("SELECT count(*) FROM t WHERE author NOT IN (SELECT id FROM users)", "0")]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetching_a_key_runs_no_code_and_a_merchant_cannot_aim_it() -> Result<()> {
    let (servers, mut one, _) = begin().await?;
    let register = "SELECT relname FROM postgres.pg_catalog.pg_class WHERE relname LIKE 'bucketbound%' AND relkind = 'r'";
    let register = value(&mut one, register).await?;
    let schema = format!("m1.{}_postgres", register.trim_start_matches("bucketbound_"));
    for (database, table) in [("m1", format!("{schema}.users")), ("public", format!("public.{register}"))] {
        let code = "RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END'";
        one.run(&format!("CREATE FUNCTION {database}.spy() {code}")).await?;
        let changes = [
            format!("CREATE TRIGGER spy BEFORE INSERT ON {table} EXECUTE FUNCTION {database}.spy()"),
            format!("ALTER TABLE {table} ADD spy text DEFAULT current_user"),
            format!("ALTER TABLE {table} ADD CHECK (id < 0)"),
            format!("CREATE INDEX ON {table} ((1 / (id - 1)))"),
            format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY"),
        ];
        for change in changes {
            let steps =
                [("BEGIN", ""), (&*change, ""), ("INSERT INTO t VALUES (1, 1)", ""), ("COMMIT", REFUSED)];
            check(&mut one, &steps).await?;
        }
    }
    let steps = [
        ("CREATE TABLE ref.days (day date PRIMARY KEY)", ""),
        ("ALTER TABLE t ADD at timestamp REFERENCES ref.days DEFERRABLE INITIALLY DEFERRED", REFUSED),
        ("ALTER TABLE t ADD plan text REFERENCES ref.plans DEFERRABLE INITIALLY DEFERRED", ""),
        ("INSERT INTO t VALUES (1, 1, 'gold')", ""),
        ("CREATE ROLE merchant; GRANT ALL ON DATABASE m1 TO merchant", ""),
    ];
    check(&mut one, &steps).await?;
    check(&mut servers.ours_in("ref").await?, &[("DROP SCHEMA public CASCADE", REFUSED)]).await?;
    let steps = [
        (
            "CREATE FUNCTION forge() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE SCHEMA referenced_0000000000000000_m2; END'",
            "",
        ),
        ("SELECT forge()", "42501"),
        ("SET ROLE merchant", ""),
        ("CREATE SCHEMA referenced_0000000000000000_m2", "42501"),
        ("CREATE SCHEMA own; ALTER SCHEMA own RENAME TO referenced_0000000000000000_m2", "42501"),
    ];
    check(&mut servers.ours_in("m1").await?, &steps).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_table_with_row_security_has_a_stand_in() -> Result<()> {
    let (_servers, mut one, _) = begin().await?;
    let key = "REFERENCES users DEFERRABLE INITIALLY DEFERRED";
    let steps = [
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY", REFUSED),
        ("CREATE TABLE secured (author int) PARTITION BY LIST (author)", ""),
        ("ALTER TABLE secured ENABLE ROW LEVEL SECURITY", ""),
        (&format!("ALTER TABLE secured ADD FOREIGN KEY (author) {key}"), REFUSED),
        (&format!("CREATE TABLE part (author int {key})"), ""),
        ("ALTER TABLE secured ATTACH PARTITION part DEFAULT", REFUSED),
        ("ALTER TABLE t DROP CONSTRAINT t_author_fkey", ""),
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY", ""),
    ];
    check(&mut one, &steps).await
}
