//! A transaction that runs again after a conflict leaves no trace of its first run, and nothing is done twice.

use values::SqlState;

use crate::{Server, databases::Fault, wire::Wire};

const BEFORE: &str = "Q CREATE TABLE sums AS SELECT 0 AS n; CREATE SEQUENCE s; INSERT INTO t VALUES (1), (2), (3) | \
    Q PREPARE old AS SELECT 1; DECLARE held SCROLL CURSOR WITH HOLD FOR TABLE t; SELECT pg_advisory_lock(7) | \
    P - SELECT 5 | S";
const PAY: &str = "UPDATE sums SET n = n + 1 RETURNING n";
/// Each shows one thing that a session keeps.
const AFTER: &str = "B - - | E - | S | Q ROLLBACK | Q TABLE sums | Q SHOW TimeZone | Q EXECUTE old | Q EXECUTE new | \
    Q FETCH held | Q FETCH other | Q SELECT pg_advisory_unlock(7) | Q SELECT pg_advisory_unlock(7) | \
    Q SELECT pg_advisory_unlock(8) | Q SELECT pg_advisory_unlock(8)";

async fn converse(wire: &mut Wire, requests: &str) -> String {
    wire.send(requests).await;
    wire.receive_until_ready(requests.split(" | ").filter(|it| it.starts_with(['Q', 'S'])).count()).await
}

/// Gives the replies, and how many calls the requests took.
async fn outcome(requests: &str, fault: Option<(usize, Fault)>) -> (String, usize) {
    let (server, mut wire) = Server::with_table().await;
    assert!(!converse(&mut wire, BEFORE).await.contains("E("));
    server.databases.take_calls();
    server.databases.fail_call(fault);
    let replies = converse(&mut wire, &requests.replace("PAY", PAY)).await;
    let calls = server.databases.take_calls().matches('(').count();
    server.databases.fail_call(None);
    (format!("{replies} and then {}", converse(&mut wire, AFTER).await), calls)
}

#[tokio::test]
async fn a_client_cannot_tell_that_its_transaction_ran_again() {
    for requests in [
        "Q PAY; FETCH held; SET TimeZone = 'Europe/Paris'; DEALLOCATE old; PREPARE new AS SELECT 2; FETCH held",
        "Q PAY; CLOSE held; DECLARE other CURSOR WITH HOLD FOR TABLE t; FETCH other",
        "Q PAY; SELECT pg_advisory_unlock(7), pg_advisory_lock(8); PAY",
        "Q SELECT pg_advisory_unlock(7); SELECT pg_advisory_lock(8); PAY; FETCH held",
        "Q PAY; COMMIT; BEGIN; PAY; FETCH held; COMMIT AND CHAIN; PAY; FETCH held; COMMIT; PAY; FETCH held",
        "Q BEGIN | Q PAY | Q FETCH held | Q SET TimeZone = 'Asia/Tokyo' | Q PAY | Q COMMIT | Q PAY; FETCH held",
        "Q BEGIN | Q PAY | Q SAVEPOINT a | Q PAY; SELECT 1 / (n - n) FROM sums | Q ROLLBACK TO a | Q PAY | Q COMMIT",
        "Q BEGIN; SAVEPOINT a; PAY; FETCH held; ROLLBACK TO a; PAY; ROLLBACK; PAY",
        "Q PAY; FETCH held; SELECT 1 / 0 | Q PAY; FETCH held",
        "B - - | E - | P new PAY | B - new | E - | CS old | P - FETCH held | B - - | E - | B - new | E - | S",
    ] {
        let (expected, calls) = outcome(requests, None).await;
        for call in 0..calls {
            assert_eq!(
                outcome(requests, Some((call, Fault::Conflict))).await.0,
                expected,
                "{requests} at {call}"
            );
        }
    }
}

#[tokio::test]
async fn what_may_have_taken_effect_is_never_run_again() {
    let (replies, calls) = outcome("Q PAY; FETCH held; PAY", Some((1, Fault::LoseReply))).await;
    assert!(replies.contains("E(40003)") && replies.contains("T(n:23) D(2)") && calls == 2, "{replies}");
    let (replies, calls) = outcome("Q PAY; FETCH held", Some((1, Fault::Refuse(SqlState::RETRY)))).await;
    assert!(replies.contains("E(40001)") && calls == 2, "{replies}");
    let (replies, calls) = outcome("Q SELECT setval('s', 9)", Some((0, Fault::Conflict))).await;
    assert!(replies.contains("E(40001)") && calls == 1, "{replies}");
}

#[tokio::test]
async fn a_transaction_whose_client_has_heard_from_it_conflicts() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q BEGIN; INSERT INTO t VALUES (1)", "C(BEGIN) C(INSERT 0 1) Z(T)").await;
    server.databases.fail_next(Fault::Conflict);
    wire.check("Q INSERT INTO t VALUES (2); COMMIT", "E(40001) Z(E)").await;
}

/// The block was never asked to end, so what follows must not commit by itself.
#[tokio::test]
async fn a_setval_in_doubt_leaves_its_block_failed() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q CREATE SEQUENCE s", "C(CREATE SEQUENCE) Z(I)").await;
    server.databases.fail_next(Fault::LoseReply);
    let requests = "Q BEGIN | Q SELECT setval('s', 9) | Q INSERT INTO t VALUES (1)";
    wire.check(requests, "C(BEGIN) Z(T) E(40003) Z(E) E(40003) Z(E)").await;
}
