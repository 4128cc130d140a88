//! Where a cancel request or a timeout lands, and what it leaves of the transaction.

use std::time::Duration;

use values::SqlState;

use crate::{Server, databases::Fault, scripts::both, wire::Wire};

pub async fn cancel(server: &Server, key: &[u8]) {
    let mut other = Wire::new(server.accept().0);
    other.write(&request(key)).await;
    other.expect("closed").await;
}

fn request(key: &[u8]) -> Vec<u8> {
    [&16_u32.to_be_bytes(), &80_877_102_u32.to_be_bytes(), key].concat()
}

const NO_ROWS: (&str, &str) = ("Q SELECT a FROM t", "T(a:23) C(SELECT 0) Z(I)");

#[tokio::test]
async fn a_copy_that_waits_for_rows_can_be_cancelled_or_time_out_as_in_postgres() {
    let (server, postgres, mut wires) = both().await;
    for (start, started, rest) in [
        ("Q COPY t FROM STDIN", "G", "d 2⏎ | c"),
        ("Q COPY t FROM STDIN | d 1⏎", "G", "c"),
        ("P - COPY t FROM STDIN | B - - | E - | S | d 1⏎", "1 2 G", "d 2⏎ | d 3⏎ | c | S"),
    ] {
        for timeout in [0, 300] {
            let others = [
                Wire::new(server.accept().0),
                Wire::new(tokio::net::TcpStream::connect(postgres.address()).await.unwrap()),
            ];
            // PostgreSQL asks for rows before it reads the Sync. Cancelled in between, it would answer that too.
            let pauses = [0, 100].map(Duration::from_millis);
            for ((wire, mut other), pause) in wires.iter_mut().zip(others).zip(pauses) {
                wire.check(&format!("Q SET statement_timeout = {timeout}"), "C(SET) Z(I)").await;
                wire.check(start, started).await;
                if timeout == 0 {
                    tokio::time::sleep(pause).await;
                    other.write(&request(&wire.cancel_key)).await;
                    other.expect("closed").await;
                }
                tokio::time::sleep(Duration::from_millis(timeout + 100)).await;
                wire.check(rest, "E(57014) Z(I)").await;
                wire.check("Q RESET statement_timeout", "C(RESET) Z(I)").await;
                wire.check(NO_ROWS.0, NO_ROWS.1).await;
            }
        }
    }
}

#[tokio::test]
async fn a_cancel_that_is_too_late_for_one_commit_stops_the_rest_of_its_query_and_no_more() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::CommitLate);
    let transaction = |a| format!("BEGIN; INSERT INTO t VALUES ({a}); COMMIT");
    wire.send(&format!("Q {}; {}", transaction(1), transaction(2))).await;
    server.databases.called().await;
    cancel(&server, &wire.cancel_key).await;
    wire.expect("C(BEGIN) C(INSERT 0 1) C(COMMIT) C(BEGIN) E(57014) Z(E)").await;
    wire.check("Q ROLLBACK", "C(ROLLBACK) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1)");

    server.databases.fail_next(Fault::CommitLate);
    wire.send("Q INSERT INTO t VALUES (3) | Q INSERT INTO t VALUES (4)").await;
    server.databases.called().await;
    cancel(&server, &wire.cancel_key).await;
    wire.expect("C(INSERT 0 1) Z(I) C(INSERT 0 1) Z(I)").await;

    // Each transaction has a timeout of its own.
    wire.check("Q SET statement_timeout = 20", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::CommitLate);
    let committed = "C(BEGIN) C(INSERT 0 1) C(COMMIT)";
    wire.check(
        &format!("Q {}; {}", transaction(5), transaction(6)),
        &format!("{committed} {committed} Z(I)"),
    )
    .await;
}

#[tokio::test]
async fn a_write_behind_a_cancelled_begin_does_not_commit_alone() {
    let rows = format!("INSERT INTO t VALUES (0){}", ", (0)".repeat(60_000));
    let closes = "CS p | ".repeat(15_000);
    for start in [
        format!("Q BEGIN; {rows}"),
        format!("Q /* A load; of rows */ SET LOCAL application_name = a; START TRANSACTION; {rows}"),
        format!("Q BEGIN | Q {rows}"),
        format!("P - BEGIN | B - - | E - | P - {rows} | B - - | E - | S"),
        format!("P - BEGIN {} | B - - | E - | P - {rows} | B - - | E - | S", " ".repeat(300_000)),
        format!(
            "{closes}CS {} | P - BEGIN | B - - | E - | P - {rows} | B - - | E - | S",
            "p".repeat(100_000)
        ),
    ] {
        let (server, mut wire) = Server::with_table().await;
        // If the cancel request is early, the timeout ends the statement instead.
        wire.check("Q SET statement_timeout = '5s'", "C(SET) Z(I)").await;
        server.databases.fail_next(Fault::Hang);
        wire.send(&format!("{start} | Q INSERT INTO t VALUES (1) | Q COMMIT")).await;
        cancel(&server, &wire.cancel_key).await;
        let replies =
            wire.receive_until_ready(start.matches("Q ").count().max(1) + 2).await.replace("3 ", "");
        assert!(replies.ends_with("E(57014) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)"), "{start:.60}: {replies}");
    }
}

/// The call does not say which statement was slow. It may have been the one in the block.
#[tokio::test]
async fn a_timeout_that_is_reported_before_a_begin_leaves_a_failed_block() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q SET statement_timeout = 20", "C(SET) Z(I)").await;
    let run = |text| format!("P - {text} | B - - | E -");
    for start in [
        "Q DELETE FROM t; BEGIN; DELETE FROM t; COPY t FROM STDIN".into(),
        format!(
            "{} | {} | {} | P - TABLE t | DS - | S",
            run("DROP TABLE t"),
            run("BEGIN"),
            run("CREATE TABLE t ()")
        ),
    ] {
        server.databases.fail_next(Fault::Hang);
        let requests = format!("{start} | Q INSERT INTO t VALUES (1) | Q COMMIT");
        wire.check(&requests, "E(57014) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)").await;
    }
}

#[tokio::test]
async fn a_savepoint_outlasts_a_cancellation_in_a_transaction_that_arrived_whole() {
    const QUERY: &str = "Q BEGIN; INSERT INTO t VALUES (1); SAVEPOINT r; INSERT INTO t VALUES (2); SAVEPOINT s; \
                         INSERT INTO t VALUES (3); RELEASE s; INSERT INTO t VALUES (4); COMMIT";
    for (timeout, savepoint, kept) in [(20, "s", "D(1) D(2) C(SELECT 2)"), (0, "r", "D(1) C(SELECT 1)")] {
        let (server, mut wire) = Server::with_table().await;
        wire.check(&format!("Q SET statement_timeout = {timeout}"), "C(SET) Z(I)").await;
        server.databases.fail_next(Fault::Hang);
        wire.send(QUERY).await;
        if timeout == 0 {
            server.databases.called().await;
            cancel(&server, &wire.cancel_key).await;
        }
        wire.expect("C(BEGIN) C(INSERT 0 1) C(SAVEPOINT) C(INSERT 0 1) C(SAVEPOINT) E(57014) Z(E)").await;
        assert_eq!(server.databases.take_calls(), "whole(m1,m1,m1,m1) run_vouched(m1) run_vouched(m1)");
        wire.check(&format!("Q ROLLBACK TO {savepoint}; COMMIT"), "C(ROLLBACK) C(COMMIT) Z(I)").await;
        wire.check("Q SELECT a FROM t ORDER BY a", &format!("T(a:23) {kept} Z(I)")).await;
    }
}

#[tokio::test]
async fn a_cancel_request_ends_a_slow_statement_before_a_savepoint() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q SET statement_timeout = 0", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::Hang);
    wire.send("Q BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2); COMMIT").await;
    server.databases.called().await;
    server.databases.fail_next(Fault::Hang);
    cancel(&server, &wire.cancel_key).await;
    wire.expect("C(BEGIN) E(57014) Z(E)").await;
    wire.check("Q ROLLBACK TO s | Q COMMIT", "E(3B001) Z(E) C(ROLLBACK) Z(I)").await;
    wire.check(NO_ROWS.0, NO_ROWS.1).await;
}

#[tokio::test]
async fn a_cancel_that_may_have_struck_after_a_late_begin_leaves_a_failed_block() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Hang);
    wire.send("Q DELETE FROM t; BEGIN; DELETE FROM t; COMMIT; BEGIN | Q INSERT INTO t VALUES (1) | Q COMMIT")
        .await;
    server.databases.called().await;
    cancel(&server, &wire.cancel_key).await;
    wire.expect("E(57014) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)").await;
    wire.check(NO_ROWS.0, NO_ROWS.1).await;
}

#[tokio::test]
async fn a_cancel_that_is_too_late_for_the_last_statement_does_not_keep_its_block_open() {
    for end in ["COMMIT", "ROLLBACK"] {
        let (server, mut wire) = Server::with_table().await;
        wire.check("Q BEGIN; SAVEPOINT s", "C(BEGIN) C(SAVEPOINT) Z(T)").await;
        server.databases.fail_next(Fault::CommitLate);
        // Reading the list of databases is a call of its own, and nothing is pending after it.
        wire.send(&format!("Q DELETE FROM t; SELECT 1 FROM pg_database WHERE false; {end}")).await;
        server.databases.called().await;
        cancel(&server, &wire.cancel_key).await;
        let replies = wire.receive_until_ready(1).await;
        assert!(replies.ends_with("Z(I)"), "{replies}");
    }
}

/// It arrived whole, so it must not hear of a conflict that only our running it again has caused.
#[tokio::test]
async fn a_cancellation_is_not_turned_into_a_conflict() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Hang);
    wire.send("Q BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2); COMMIT").await;
    server.databases.called().await;
    server.databases.fail_next(Fault::Refuse(SqlState::RETRY));
    cancel(&server, &wire.cancel_key).await;
    wire.expect("C(BEGIN) E(57014) Z(E)").await;
}
