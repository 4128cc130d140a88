//! Plain requests, which a session launches without its usual bookkeeping.

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{Server, databases::Fault, scripts::both};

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

#[tokio::test]
async fn plain_requests_are_answered_as_in_postgres() {
    let (server, _postgres, mut wires) = both().await;
    let (random, mut rounds) = (&mut SmallRng::seed_from_u64(fuzz::seed(1)), 0);
    for _ in fuzz::rounds(3000) {
        let steps = Vec::from_iter((0..random.random_range(1..=3)).map(|_| *STEPS.choose(random).unwrap()));
        let (before, after) = BLOCKS.choose(random).unwrap();
        let requests = format!("{before}{} | {after}", steps.join(" | "));
        let requests = String::from_iter(
            requests.chars().map(|it| if it == '?' { random.random_range('1'..='2') } else { it }),
        );
        let (count, mut replies) =
            (requests.split(" | ").filter(|it| it.starts_with(['Q', 'S'])).count(), Vec::new());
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
