//! What a client is told when the cluster fails it, when time runs out, and when limits are hit.

use front::Config;
use values::SqlState;

use crate::{
    Server,
    cancels::cancel,
    databases::Fault,
    wire::{Wire, encode, startup},
};

const PIPELINED: &str = "Q BEGIN | Q INSERT INTO t VALUES (1) | Q INSERT INTO t VALUES (2) | Q COMMIT";

#[tokio::test]
async fn a_retry_error_falls_on_the_first_statement() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Refuse(SqlState::RETRY));
    wire.check(PIPELINED, "C(BEGIN) Z(T) E(40001) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)");
}

#[tokio::test]
async fn an_unknown_outcome_is_never_called_a_rollback() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Refuse(SqlState::OUTCOME_UNKNOWN));
    wire.check(PIPELINED, "C(BEGIN) Z(T) E(40003) Z(E) E(40003) Z(E) E(40003) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)", "and it is never sent again");

    server.databases.fail_next(Fault::Refuse(SqlState::OUTCOME_UNKNOWN));
    wire.check("Q BEGIN; INSERT INTO t VALUES (1); COMMIT", "C(BEGIN) E(40003) Z(E)").await;
    wire.check("Q ROLLBACK", "C(ROLLBACK) Z(I)").await;
}

#[tokio::test]
async fn no_part_of_a_failed_transaction_runs_again_by_itself() {
    const BEGUN_LATE: &str = "Q INSERT INTO t VALUES (1); BEGIN | Q UPDATE t SET a = a + 1 | Q COMMIT";
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Refuse(SqlState::OUTCOME_UNKNOWN));
    wire.check(BEGUN_LATE, "E(40003) Z(E) E(40003) Z(E) E(40003) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)");

    server.databases.fail_next(Fault::Refuse(SqlState::RETRY));
    wire.check(BEGUN_LATE, "E(40001) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)");

    // On a second reading `p` would still be the ROLLBACK, and the UPDATE would be outside any block.
    wire.check("P p ROLLBACK | S", "1 Z(I)").await;
    server.databases.fail_next(Fault::Refuse(SqlState::OUTCOME_UNKNOWN));
    let renamed = "Q BEGIN; DELETE FROM t; DEALLOCATE p | P p SELECT 1 | S | B - p | E - | S | \
                   Q UPDATE t SET a = a + 1 | P - COMMIT | B - - | E - | S";
    wire.check(renamed, &format!("C(BEGIN) {}E(40003) Z(I)", "E(40003) Z(E) ".repeat(4))).await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)");
}

#[tokio::test]
async fn a_failed_commit_ends_the_transaction_and_undoes_its_settings() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q BEGIN; DELETE FROM t; SET search_path = m2", "C(BEGIN) C(DELETE 0) C(SET) Z(T)").await;
    server.databases.fail_next(Fault::Refuse(SqlState::RETRY));
    wire.check("Q COMMIT", "E(40001) Z(I)").await;

    server.databases.fail_next(Fault::FailCommit(SqlState::FOREIGN_KEY_VIOLATION));
    wire.check("Q DELETE FROM t; DELETE FROM t", "C(DELETE 0) E(23503) Z(I)").await;
    server.databases.fail_next(Fault::FailCommit(SqlState::FOREIGN_KEY_VIOLATION));
    wire.check("P - DELETE FROM t | B - - | E - | S", "1 2 C(DELETE 0) E(23503) Z(I)").await;
}

#[tokio::test]
async fn a_cancel_request_needs_the_key_and_a_running_statement() {
    let (server, mut wire) = Server::with_table().await;
    cancel(&server, &wire.cancel_key).await;
    wire.check("Q SET statement_timeout = 0", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::Hang);
    wire.send("Q DELETE FROM t").await;
    server.databases.called().await;
    cancel(&server, &[&wire.cancel_key[..7], &[!wire.cancel_key[7]]].concat()).await;
    assert!(tokio::time::timeout(std::time::Duration::from_millis(50), wire.receive()).await.is_err());
    cancel(&server, &wire.cancel_key).await;
    wire.expect("E(57014) Z(I)").await;
    wire.check("Q DELETE FROM t", "C(DELETE 0) Z(I)").await;
}

#[tokio::test]
async fn a_timeout_stops_a_statement_but_not_a_commit_in_flight() {
    let (server, mut wire) = Server::with_table().await;
    wire.check("Q SET statement_timeout = '20ms'", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::Hang);
    wire.check("Q INSERT INTO t VALUES (1)", "E(57014) Z(I)").await;
    server.databases.fail_next(Fault::CommitLate);
    wire.check("Q INSERT INTO t VALUES (1)", "C(INSERT 0 1) Z(I)").await;
    let endless = "Q WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
    wire.check(endless, "E(57014) Z(I)").await;
}

#[tokio::test]
async fn a_load_outlasts_the_default_timeout_but_not_one_that_was_chosen() {
    for (setting, minutes) in [("RESET statement_timeout", 4), ("SET statement_timeout = '1min'", 1)] {
        let (server, mut wire) = Server::with_table().await;
        wire.check(&format!("Q {setting}"), &format!("C({}) Z(I)", setting.split(' ').next().unwrap())).await;
        server.databases.take_calls();
        server.databases.fail_next(Fault::Hang);
        wire.send(&format!("Q INSERT INTO t VALUES (length('{}'))", "x".repeat(3 << 20))).await;
        server.databases.called().await;
        tokio::time::pause();
        tokio::time::sleep(std::time::Duration::from_secs(60 * minutes - 15)).await;
        tokio::time::resume();
        assert!(tokio::time::timeout(std::time::Duration::from_millis(50), wire.receive()).await.is_err());
        tokio::time::pause();
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
        tokio::time::resume();
        wire.expect("E(57014) Z(I)").await;
    }
}

#[tokio::test]
async fn a_forgotten_transaction_is_closed() {
    let (_server, mut wire) = Server::with_table().await;
    wire.check("Q SET idle_in_transaction_session_timeout = 20; BEGIN", "C(SET) C(BEGIN) Z(T)").await;
    wire.expect("E(25P03) closed").await;
}

#[tokio::test]
async fn draining_lets_open_transactions_finish() {
    let (server, mut busy) = Server::with_table().await;
    let mut idle = server.connect().await;
    busy.check("Q BEGIN; INSERT INTO t VALUES (1)", "C(BEGIN) C(INSERT 0 1) Z(T)").await;
    let clients = async {
        idle.expect("E(57P01) closed").await;
        assert_eq!(refusal(&server, &["user", "postgres"]).await, "E(57P03) closed");
        busy.check("Q COMMIT", "C(COMMIT) Z(I) E(57P01) closed").await;
    };
    tokio::join!(server.front.drain(), clients);
}

#[tokio::test]
async fn clients_that_were_turned_away_can_come_back() {
    let (server, mut idle) = Server::with_table().await;
    server.front.turn_away();
    idle.expect("E(57P01) closed").await;
    assert_eq!(refusal(&server, &["user", "postgres"]).await, "E(57P03) closed");
    server.front.reopen();
    server.connect().await.check("Q BEGIN; COMMIT", "C(BEGIN) C(COMMIT) Z(I)").await;
}

async fn refusal(server: &Server, parameters: &[&str]) -> String {
    let mut wire = Wire::new(server.accept().0);
    wire.write(&startup(parameters)).await;
    wire.receive_until_ready(1).await
}

#[tokio::test]
async fn startup_parameters_are_checked_and_kept() {
    let (server, _) = Server::with_table().await;
    assert_eq!(refusal(&server, &["user", "postgres", "database", "m9"]).await, "E(3D000) closed");
    assert_eq!(refusal(&server, &["user", "postgres", "DateStyle", "German"]).await, "E(0A000) closed");
    assert_eq!(refusal(&server, &["user", "stranger"]).await, "E(28000) closed");

    let mut wire = Wire::new(server.accept().0);
    let options = r"-c search_path=m1,\ public --statement-timeout=2s";
    wire.write(&startup(&["user", "postgres", "options", options, "TimeZone", "europe/paris"])).await;
    assert!(wire.receive_until_ready(1).await.contains("S(TimeZone=Europe/Paris)"));
    wire.check("Q SET search_path = m9; RESET ALL; DELETE FROM t", "C(SET) C(RESET) C(DELETE 0) Z(I)").await;
    wire.check("Q SHOW statement_timeout", "T(statement_timeout:25) D(2s) C(SHOW) Z(I)").await;
}

#[tokio::test]
async fn limits_give_errors() {
    let server = Server::new(Config { max_connections: Some(1), ..Config::default() });
    let mut wire = server.connect().await;
    assert_eq!(refusal(&server, &["user", "postgres"]).await, "E(53300) closed");

    let portals: Vec<_> = (0..300).map(|number| format!("B p{number} -")).collect();
    wire.check(&format!("P - SELECT 1 | {} | S", portals.join(" | ")), "E(54000) Z(I)").await;
    wire.check(&format!("Q {}", "END;".repeat(300_000)), "E(54000) Z(I)").await;
    wire.check(&format!("Q SET search_path = '{}'; TABLE t", "x".repeat(2000)), "C(SET) E(3D000) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "");
    wire.write(b"Q\0\0\0\x06\xff\0").await;
    wire.expect("E(22021) Z(I)").await;
    wire.write(&[&encode("Q COMMIT")[..], b"Q\x7f\xff\xff\xff"].concat()).await;
    wire.expect("N(25P01) C(COMMIT) Z(I) E(54000) closed").await;
}

#[tokio::test]
async fn a_pipeline_cut_into_bytes_is_still_one_call() {
    let (server, mut wire) = Server::with_table().await;
    for byte in encode("P - INSERT INTO t VALUES ($1) | B - - 1 | E - | B - - 2 | E - | S") {
        wire.write(&[byte]).await;
        tokio::task::yield_now().await;
    }
    wire.expect("1 2 C(INSERT 0 1) 2 C(INSERT 0 1) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1,m1)");
}

#[tokio::test]
async fn a_long_query_lets_others_in_and_can_be_cancelled() {
    let (server, mut wire) = Server::with_table().await;
    wire.send(&format!("Q {}", "SELECT 1;".repeat(20_000))).await;
    cancel(&server, &wire.cancel_key).await;
    assert!(wire.receive_until_ready(1).await.ends_with("E(57014) Z(I)"));
}

/// Were it to fall on the BEGIN, the statements after that would each commit by themselves.
#[tokio::test]
async fn a_cancellation_never_takes_a_transaction_out_of_its_block() {
    for begin in ["Q BEGIN", "P - BEGIN | B - - | E - | S", "P - BEGIN | B - - | DP - | E - | S"] {
        // A session looks for a cancellation between its turns, and one of these ends a turn just before BEGIN.
        for before in 250..260 {
            let (server, mut wire) = Server::with_table().await;
            server.databases.fail_next(Fault::Hang);
            let idling = format!("Q {}", "CLOSE ALL;".repeat(before));
            let request =
                [&16_u32.to_be_bytes(), &80_877_102_u32.to_be_bytes(), &wire.cancel_key[..]].concat();
            let mut canceller = Wire::new(server.accept().0);
            tokio::task::yield_now().await;
            wire.send(&format!(
                "Q SET statement_timeout = 20 | {idling} | {begin} | Q DELETE FROM t | Q COMMIT"
            ))
            .await;
            canceller.write(&request).await;
            let replies = wire.receive_until_ready(5).await;
            assert!(
                replies.ends_with("Z(E) C(ROLLBACK) Z(I)"),
                "{}",
                replies.replace("C(CLOSE CURSOR ALL) ", "")
            );
        }
    }
}

#[tokio::test]
async fn a_savepoint_neither_repeats_nor_undoes_an_unknown_outcome() {
    let (server, mut wire) = Server::with_table().await;
    server.databases.fail_next(Fault::Refuse(SqlState::OUTCOME_UNKNOWN));
    wire.check("Q BEGIN; SAVEPOINT s; DELETE FROM t; COMMIT", "C(BEGIN) C(SAVEPOINT) E(40003) Z(E)").await;
    wire.check("Q ROLLBACK TO s | Q COMMIT", "E(3B001) Z(E) E(40003) Z(I)").await;
    assert_eq!(server.databases.take_calls(), "whole(m1)");
}
