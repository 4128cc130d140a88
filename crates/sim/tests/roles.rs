//! Roles, where they meet what only a node does.

#[allow(dead_code)]
mod one_node;

use lab::client::{Connection, Login};
use one_node::{SECOND, ask, on_one_node, on_the_first_of};

#[test]
fn drop_role_looks_into_a_copy_of_a_database() {
    on_one_node(60 * SECOND, async |cluster| {
        let is_kept = async || ask(cluster, "DROP ROLE staff").await.contains("2BP01");
        let give =
            "CREATE ROLE staff; CREATE TABLE shop.owned (a int); ALTER TABLE shop.owned OWNER TO staff";
        for step in [give, "CREATE DATABASE copied TEMPLATE shop"] {
            assert_eq!(ask(cluster, step).await, "");
        }
        assert!(is_kept().await);
        assert_eq!(ask(cluster, "DROP TABLE shop.owned").await, "");
        assert!(is_kept().await, "the copy has lost its owner");
    });
}

#[test]
fn drop_role_looks_into_a_restored_database() {
    on_one_node(60 * SECOND, async |cluster| {
        let give = "CREATE ROLE staff; CREATE TABLE shop.owned (a int); GRANT SELECT ON shop.owned TO staff";
        assert_eq!(ask(cluster, give).await, "");
        let moment = ask(cluster, "SELECT now()").await;
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        let mut session = cluster.log_in(0).await.unwrap();
        session.query(&format!("SET bucketbound.as_of = '{moment}'")).await.unwrap();
        session.query("CREATE DATABASE restored TEMPLATE shop").await.unwrap();
        assert!(ask(cluster, "DROP ROLE staff").await.contains("2BP01"));
        assert_eq!(ask(cluster, "DROP DATABASE restored").await, "");
        assert_eq!(ask(cluster, "DROP ROLE staff").await, "");
    });
}

#[test]
fn a_grant_and_a_copy_take_no_round_trip_for_each_role() {
    on_one_node(60 * SECOND, async |cluster| {
        let roles = Vec::from_iter((0..60).map(|n| format!("clerk{n}")));
        let create = String::from_iter(roles.iter().map(|role| format!("CREATE ROLE {role};")));
        assert_eq!(ask(cluster, &create).await, "");
        // The copy's name has one of its mentions already.
        for step in [
            "GRANT SELECT ON shop.balance TO clerk7",
            "CREATE DATABASE copied TEMPLATE shop",
            "DROP DATABASE copied",
        ] {
            assert_eq!(ask(cluster, step).await, "");
        }
        let mut times = Vec::new();
        for step in [
            &format!("GRANT SELECT ON shop.balance TO {}", roles.join(", ")),
            "CREATE DATABASE copied TEMPLATE shop",
        ] {
            let began = cluster.world.now();
            assert_eq!(ask(cluster, step).await, "");
            times.push(cluster.world.now() - began);
        }
        assert!(times.iter().all(|&time| time < 2 * SECOND), "{times:?}");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        for role in roles {
            assert!(ask(cluster, &format!("DROP ROLE {role}")).await.contains("2BP01"), "{role}");
        }
    });
}

#[test]
fn an_open_transaction_uses_a_sequence_only_by_rights_that_still_stand() {
    on_one_node(60 * SECOND, async |cluster| {
        let mut owner = cluster.log_in_to(0, "shop").await.unwrap();
        for step in [
            "CREATE ROLE clerk; CREATE ROLE lender; GRANT CONNECT ON DATABASE shop TO clerk",
            "CREATE SEQUENCE ids; CREATE TABLE notes (n int); GRANT ALL ON notes TO clerk",
            "CREATE FUNCTION lent() RETURNS int8 LANGUAGE sql SECURITY DEFINER AS $$SELECT nextval('ids')$$",
            "ALTER FUNCTION lent OWNER TO lender",
        ] {
            owner.query(step).await.unwrap();
        }
        cluster.sleep(5 * SECOND).await;
        let mut clerk = cluster.log_in_to(0, "shop").await.unwrap();
        for (role, query) in [
            ("clerk", "SELECT setval('ids', 1)"),
            ("clerk", "SELECT nextval('ids')"),
            ("clerk", "SELECT last_value FROM ids"),
            ("lender", "SELECT lent()"),
        ] {
            let grant = format!("GRANT ALL ON ids TO {role}");
            // Its own grant counts, though the present lacks it.
            for step in ["BEGIN", &grant, "SET LOCAL ROLE clerk", query, query, "ROLLBACK"] {
                clerk.query(step).await.expect(step);
            }
            for step in [&grant, "BEGIN", "SET LOCAL ROLE clerk", query, "COMMIT"] {
                clerk.query(step).await.expect(step);
            }
            clerk.query("BEGIN; SET LOCAL ROLE clerk; TABLE notes").await.unwrap();
            owner.query(&format!("REVOKE ALL ON ids FROM {role}")).await.unwrap();
            owner.query("SELECT setval('ids', 50)").await.unwrap();
            let refusal = format!("{:?}", clerk.query(query).await.err());
            assert!(refusal.contains("42501"), "{query} gave {refusal}");
            clerk.query("ROLLBACK").await.unwrap();
            assert_eq!(ask(cluster, "SELECT nextval('shop.ids')").await, "51");
        }
    });
}

#[test]
fn an_open_transaction_reads_nothing_that_has_been_revoked_since_it_began() {
    on_one_node(200 * SECOND, async |cluster| {
        let mut owner = cluster.log_in_to(0, "shop").await.unwrap();
        for step in [
            "CREATE ROLE clerk; CREATE ROLE lender; CREATE ROLE app; GRANT CONNECT ON DATABASE shop TO clerk",
            "GRANT ALL ON DATABASE shop TO app",
            "CREATE TABLE notes AS SELECT 1 AS n; CREATE TABLE other (n int); GRANT SELECT ON other TO clerk",
            "CREATE VIEW lent AS TABLE notes; ALTER VIEW lent OWNER TO lender; GRANT SELECT ON lent TO clerk",
            "CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM notes); END'",
        ] {
            owner.query(step).await.unwrap();
        }
        cluster.sleep(5 * SECOND).await;
        let restore = "GRANT SELECT ON notes TO clerk, lender; GRANT EXECUTE ON FUNCTION peek TO PUBLIC;
            GRANT USAGE ON SCHEMA public TO PUBLIC; ALTER TABLE notes DISABLE ROW LEVEL SECURITY";
        let (revoke, secure) =
            ("REVOKE ALL ON notes FROM clerk", "ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
        let mut session = cluster.log_in_to(0, "shop").await.unwrap();
        for (role, query, change, expected) in [
            ("clerk", "TABLE notes", revoke, "42501"),
            ("clerk", "DECLARE later CURSOR FOR TABLE notes; FETCH later; CLOSE later", revoke, "42501"),
            ("clerk", "SELECT peek()", revoke, "42501"),
            ("clerk", "SELECT peek()", "REVOKE ALL ON FUNCTION peek FROM PUBLIC", "42501"),
            ("clerk", "TABLE lent", "REVOKE ALL ON notes FROM lender", "42501"),
            ("clerk", "TABLE public.notes", "REVOKE ALL ON SCHEMA public FROM PUBLIC", "42501"),
            ("clerk", "TABLE notes", secure, "40001"),
            ("app", "TABLE notes", secure, "40001"),
            // These take nothing from it, so it keeps its snapshot.
            ("clerk", "TABLE notes", "REVOKE ALL ON notes FROM lender; UPDATE notes SET n = n + 1", "None"),
            ("clerk", "TABLE notes", "CREATE TABLE later (n int); UPDATE notes SET n = n + 1", "None"),
        ] {
            owner.query(restore).await.unwrap();
            for step in ["BEGIN", &format!("SET LOCAL ROLE {role}"), query, "SAVEPOINT before"] {
                session.query(step).await.expect(step);
            }
            owner.query(change).await.unwrap();
            let outcome = format!("{:?}", session.query(query).await.err());
            assert!(outcome.contains(expected), "after {change}, {query} gave {outcome}");
            if expected == "42501" && !change.contains("SCHEMA") {
                session.query("ROLLBACK TO before; TABLE other").await.expect(change);
            }
            session.query("ROLLBACK").await.unwrap();
        }
    });
}

/// Once `change` is acknowledged, the roles' owner is paused. A session at the other node has logged in as `user` and sent
/// `first`. Its `statement` must then fail, in which `@` is a database of that node.
fn takes_effect_while_the_roles_are_out(user: &str, first: &str, change: &str, statement: &str) {
    on_the_first_of(2, 60 * SECOND, async |cluster| {
        cluster.join(1).await;
        let names = Vec::from_iter((0..12).map(|number| format!("d{number}")));
        for name in &names {
            ask(cluster, &format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 1 AS n")).await;
        }
        let roles = "CREATE USER boss SUPERUSER; CREATE USER clerk; CREATE ROLE suspended; CREATE USER aloof NOINHERIT;
            GRANT suspended TO aloof";
        assert_eq!(ask(cluster, roles).await, "");
        cluster.sleep(30 * SECOND).await;
        let owner = cluster.owner_of("pg_access").unwrap();
        let name = names.iter().find(|name| cluster.owner_of(name) == Some(1 - owner)).unwrap();
        for sql in [
            "GRANT SELECT ON DATABASE @ TO clerk, aloof",
            "ALTER TABLE @.t ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON @.t USING (true)",
            "CREATE POLICY shut ON @.t AS RESTRICTIVE TO suspended USING (false)",
        ] {
            assert_eq!(ask(cluster, &sql.replace('@', name)).await, "");
        }
        let database = if user == "clerk" || user == "aloof" { name } else { "postgres" };
        let login = Login { user: user.into(), database: database.into(), ..Login::default() };
        let mut session = Connection::open(cluster.connect(1 - owner).unwrap(), &login).await.unwrap();
        let statement = statement.replace('@', name);
        for sql in [first, &statement] {
            session.query(sql).await.unwrap();
        }
        let mut administrator = cluster.log_in(owner).await.unwrap();
        // The other node must not hear of the change.
        cluster.wires.set_link_lag(0, 1, 2 * SECOND);
        administrator.query(&change.replace('@', name)).await.unwrap();
        cluster.pause(owner);
        cluster.sleep(5 * SECOND).await;
        assert!(session.query(&statement).await.is_err(), "{statement} passed after {change}");
    });
}

#[test]
fn no_lost_right_is_used_while_the_roles_are_out() {
    const READ: &str = "SELECT 1 / count(*) FROM @.t";
    const OWN: &str = "SELECT 1 / count(*) FROM t";
    for (user, first, change, statement) in [
        ("boss", "SELECT", "ALTER ROLE boss NOSUPERUSER", "ALTER SYSTEM SET bucketbound.retention = '1h'"),
        ("postgres", "SET ROLE clerk", "REVOKE ALL ON DATABASE @ FROM clerk", READ),
        ("postgres", "SET SESSION AUTHORIZATION clerk", "REVOKE ALL ON DATABASE @ FROM clerk", READ),
        ("clerk", "SELECT", "GRANT suspended TO clerk", OWN),
        ("aloof", "SELECT", "ALTER ROLE aloof INHERIT", OWN),
    ] {
        takes_effect_while_the_roles_are_out(user, first, change, statement);
    }
}
