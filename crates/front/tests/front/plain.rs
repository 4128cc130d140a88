//! Plain requests, which a session launches without its usual bookkeeping.

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    Server,
    databases::Fault,
    scripts::both,
    wire::{Wire, startup},
};

/// `?` is 1 or 2. Many of these fail, or use a statement that an earlier request has left, replaced or closed.
const STEPS: [&str; 14] = [
    "P - INSERT INTO m?.t VALUES ($1) | B - - ?? | DP - | E -",
    "P - :23 INSERT INTO t VALUES ($1) | B - - %?? | E - 1 | B - - %??? | E - 1",
    "P - DELETE FROM m?.t WHERE a % 2 = ? - 1 | B - - | E -",
    "P - DELETE FROM m?.t | B - - | DP - | E -",
    "P - SELECT a, a + ? AS b FROM m?.t ORDER BY a | B - - >0,1 | DP - | E -",
    "P - SELECT a FROM t ORDER BY a | B - - | E - ?",
    "P p? SELECT count(*) FROM m?.t WHERE a > $1 | B - p? ? | E -",
    "P p1 SELECT count(*) FROM m?.t WHERE a < $1 | B - p1 ?? | DP - | E -",
    "B - p? ?? | E -",
    "B - p1 %? | DP - | E -",
    "B - - | E -",
    "CS p?",
    "P - SELECT missing FROM t | B - - | E -",
    "P - UPDATE t SET a = $1 WHERE false | B - - x | E -",
];

/// What comes before the steps and after them.
const BLOCKS: [(&str, &str); 7] = [
    ("", "S"),
    ("", "S"),
    ("CS p1 | ", "S"),
    ("P - BEGIN | B - - | DP - | E - | ", "P - COMMIT | B - - | E - | S"),
    ("Q BEGIN | ", "S | Q COMMIT"),
    ("Q START TRANSACTION READ ONLY; SELECT ? AS a FROM m1.t | ", "S | Q END"),
    ("Q BEGIN; INSERT INTO m?.t VALUES (??); COMMIT | ", "S"),
];

/// A transaction's requests, and how many they are.
fn draw(steps: &[&str], blocks: &[(&str, &str)], random: &mut SmallRng) -> (String, usize) {
    let steps = Vec::from_iter((0..random.random_range(1..=3)).map(|_| *steps.choose(random).unwrap()));
    let (before, after) = blocks.choose(random).unwrap();
    let requests = format!("{before}{} | {after}", steps.join(" | "));
    let requests = String::from_iter(
        requests.chars().map(|it| if it == '?' { random.random_range('1'..='2') } else { it }),
    );
    let count = requests.split(" | ").filter(|it| it.starts_with(['Q', 'S'])).count();
    (requests, count)
}

#[tokio::test]
async fn plain_requests_are_answered_as_in_postgres() {
    let (server, _postgres, mut wires) = both().await;
    let (random, mut rounds) = (&mut SmallRng::seed_from_u64(fuzz::seed(1)), 0);
    for _ in fuzz::rounds(3000) {
        let ((requests, count), mut replies) = (draw(&STEPS, &BLOCKS, random), Vec::new());
        for wire in &mut wires {
            wire.send(&requests).await;
            if replies.push_mut(wire.receive_acknowledged(count).await).ends_with("Z(E)") {
                wire.check("Q ROLLBACK", "C(ROLLBACK) Z(I)").await;
            }
        }
        assert_eq!(replies[0], replies[1], "{requests}");
        rounds += 1;
    }
    assert!(server.databases.launches() > rounds / 2, "only {} were plain", server.databases.launches());
}

#[tokio::test]
async fn a_session_that_is_ended_still_reports_the_commit_that_it_had_launched() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::CommitLate);
    wire.send("Q BEGIN; INSERT INTO t VALUES (1); COMMIT").await;
    server.databases.called().await;
    let terminate = "Q SELECT pg_terminate_backend(pid) AS a FROM pg_stat_activity WHERE query LIKE 'BEGIN%' AND state = 'active'";
    server.connect().await.check(terminate, "T(a:16) D(t) C(SELECT 1) Z(I)").await;
    wire.expect("C(BEGIN) C(INSERT 0 1) C(COMMIT) Z(I)").await;
    assert!(wire.receive().await.contains("57P01"));
    assert_eq!((server.databases.launches(), server.databases.take_calls().matches("whole").count()), (1, 1));
}

/// Their answers have tables of a database's own, its types, notices and sequence values, or are large.
const MORE_STEPS: [&str; 14] = [
    "P - SELECT t.a, u.id, u.a + ? FROM m1.t, m1.u WHERE t.a = u.a ORDER BY 1, 2 LIMIT 3 | B - - | DP - | E -",
    "P - SELECT t.a, u.id, v.b FROM m2.t, m2.u, m2.v ORDER BY 1, 2, 3 LIMIT ? | B - - >1 | DP - | E -",
    "P - SELECT id, mood FROM m?.u ORDER BY id DESC LIMIT ? | B - - | DP - | E -",
    "P - INSERT INTO m?.u (a) VALUES ($1) RETURNING id | B - - ?? | DP - | E -",
    "P - INSERT INTO m?.v VALUES (gen_random_uuid(), ??) | B - - | E - | B - - | E -",
    "P - DELETE FROM m?.v WHERE b < ?? RETURNING 1 | B - - | DP - | E -",
    "P - SELECT m?.loud(a) FROM m1.t ORDER BY a LIMIT ? | B - - | E -",
    "P - SELECT repeat('x', ?000 * ??) FROM m?.u ORDER BY id LIMIT 1 | B - - | E -",
    "P - SELECT a, current_user FROM u ORDER BY id LIMIT ? | B - - | DP - | E -",
    "P - UPDATE u SET a = a + $1 WHERE id = $2 | B - - ? ? | DP - | E -",
    "P p2 UPDATE m?.u SET a = $1 WHERE id = ? RETURNING a | B - p2 ?? | E -",
    "S | Q SELECT count(*) FROM m?.t; SELECT max(a) FROM m?.t; DELETE FROM m?.t WHERE a = ??; SELECT min(a) FROM m?.t",
    "S | Q UPDATE m?.u SET a = a - ? WHERE id = 1; UPDATE m?.u SET a = a + ? WHERE id = 2",
    "S | Q SELECT a FROM t ORDER BY a LIMIT 1; INSERT INTO t VALUES (???); SELECT id FROM u WHERE id = ?",
];

/// Its role is the administrator, a merchant, or one that may write `m1` and only read `m2`.
async fn with_two_merchants(user: &str, database: &str) -> (Server, Wire) {
    let server = Server::new(Default::default());
    let mut administrator = server.connect().await;
    let tables = "Q CREATE DATABASE m?; CREATE TABLE m?.t (a int PRIMARY KEY); CREATE TYPE m?.mood AS ENUM ('calm'); \
        CREATE TABLE m?.u (id serial PRIMARY KEY, a int, mood m?.mood DEFAULT 'calm'); INSERT INTO m?.u (a) VALUES (1), (2); \
        CREATE TABLE m?.v (key uuid PRIMARY KEY, b int); CREATE FUNCTION m?.loud(a int) RETURNS int LANGUAGE plpgsql \
        AS 'BEGIN RAISE NOTICE ''heard''; RETURN a; END'";
    let roles =
        "Q CREATE USER clerk; GRANT ALL ON DATABASE m1 TO clerk; GRANT SELECT ON DATABASE m2 TO clerk";
    for request in [&tables.replace('?', "1"), &tables.replace('?', "2"), roles] {
        administrator.send(request).await;
        let replies = administrator.receive_until_ready(1).await;
        assert!(!replies.contains(" E(") && !replies.starts_with('E'), "{replies}");
    }
    let mut wire = Wire::new(server.accept().0);
    wire.write(&startup(&["user", user, "database", database, "search_path", "m1, public"])).await;
    assert!(wire.receive_until_ready(1).await.ends_with("K Z(I)"));
    (server, wire)
}

/// A request that begins with Flush is not plain, and otherwise means the same.
#[tokio::test]
async fn a_plain_request_gives_the_same_bytes_and_stores_the_same_rows() {
    const ROWS: &str = "Q TABLE m?.t ORDER BY a; TABLE m?.u ORDER BY id; SELECT b FROM m?.v ORDER BY b";
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    for (user, database) in [("postgres", "postgres"), ("clerk", "postgres"), ("clerk", "m1")] {
        let (server, mut quick) = with_two_merchants(user, database).await;
        let (other, mut general) = with_two_merchants(user, database).await;
        // A connection to `m1` takes `m1.` for a schema.
        let steps = [&STEPS[..], &MORE_STEPS].concat().into_iter().map(|step| match database {
            "m1" => step.replace("m?.", "").replace("m1.", "").replace("m2.", "m2.public."),
            _ => step.into(),
        });
        let (steps, mut rounds) = (Vec::from_iter(steps), 0);
        let steps = Vec::from_iter(steps.iter().map(String::as_str));
        for _ in fuzz::rounds(1000) {
            let (requests, count) = draw(&steps, &BLOCKS, random);
            quick.send(&requests).await;
            general.send(&format!("H | {requests}")).await;
            let replies = quick.receive_exactly(count).await;
            assert_eq!(replies, general.receive_exactly(count).await, "{user} on {database}: {requests}");
            for wire in [&mut quick, &mut general].into_iter().filter(|_| replies[replies.len() - 1] != "ZI")
            {
                wire.check("Q ROLLBACK", "C(ROLLBACK) Z(I)").await;
            }
            rounds += 1;
        }
        let launches = server.databases.launches();
        assert!(launches > rounds / 4, "only {launches} were plain");
        let filled = server.databases.filled();
        assert!(filled > launches / 8, "only {filled} of {launches} filled a form");
        for rows in [ROWS.replace('?', "1"), ROWS.replace('?', "2")] {
            let mut wires = [server.connect().await, other.connect().await];
            for wire in &mut wires {
                wire.send(&rows).await;
            }
            assert_eq!(wires[0].receive_exactly(1).await, wires[1].receive_exactly(1).await);
        }
    }
}
