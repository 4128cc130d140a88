//! Advisory locks between sessions.

use std::time::Duration;

use front::Config;

use crate::{
    Server,
    databases::{Caller, Fault},
    wire::{Wire, startup},
};

async fn try_lock(wire: &mut Wire, call: &str, expected: &str) {
    wire.check(
        &format!("Q SELECT pg_try_advisory_{call} AS a"),
        &format!("T(a:16) D({expected}) C(SELECT 1) Z(I)"),
    )
    .await;
}

#[tokio::test]
async fn a_lock_is_kept_from_others_until_it_is_released_in_any_way() {
    let (server, mut holder) = Server::with_table().await;
    let mut other = server.connect().await;
    for (take, release) in [
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
        ("SELECT pg_advisory_lock_shared(1)", "SELECT pg_advisory_unlock_all()"),
        ("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO t VALUES (1)", "COMMIT"),
        ("BEGIN; SELECT pg_advisory_xact_lock(1)", "SELECT 1 / 0"),
        ("ROLLBACK; BEGIN; SAVEPOINT s; SELECT pg_advisory_xact_lock(1)", "ROLLBACK TO s"),
    ] {
        for (request, is_free) in [(take, "f"), (release, "t")] {
            holder.send(&format!("Q {request}")).await;
            holder.receive_until_ready(1).await;
            try_lock(&mut other, "xact_lock(1)", is_free).await;
            try_lock(&mut other, "xact_lock(0, 1)", "t").await;
        }
    }
    holder.check("Q ROLLBACK", "C(ROLLBACK) Z(I)").await;
    try_lock(&mut holder, "lock_shared(1)", "t").await;
    try_lock(&mut other, "lock_shared(1)", "t").await;
    other.check("Q SET lock_timeout = '50ms'", "C(SET) Z(I)").await;
    other.check("Q SELECT pg_advisory_lock(1)", "E(55P03) Z(I)").await;
    other.check("Q RESET lock_timeout", "C(RESET) Z(I)").await;
    other.send("Q SELECT pg_advisory_lock(1) AS a").await;
    assert!(tokio::time::timeout(Duration::from_millis(100), other.receive()).await.is_err());
    drop(holder);
    other.expect("T(a:2278) D() C(SELECT 1) Z(I)").await;
}

#[tokio::test]
async fn one_of_two_sessions_in_a_deadlock_fails() {
    let server = Server::new(Config::default());
    let mut wires = [server.connect().await, server.connect().await];
    for (key, wire) in wires.iter_mut().enumerate() {
        let request = format!("Q BEGIN; SELECT pg_advisory_xact_lock({key}) AS a");
        wire.check(&request, "C(BEGIN) T(a:2278) D() C(SELECT 1) Z(T)").await;
    }
    for (key, wire) in wires.iter_mut().enumerate() {
        wire.send(&format!("Q SELECT pg_advisory_xact_lock({}) AS a", 1 - key)).await;
    }
    let mut replies = [wires[0].receive_until_ready(1).await, wires[1].receive_until_ready(1).await];
    replies.sort();
    assert_eq!(replies, ["E(40P01) Z(E)", "T(a:2278) D() C(SELECT 1) Z(T)"]);
}

/// The two nodes share their databases, and each takes the other to have left the cluster.
#[tokio::test]
async fn a_holder_that_was_given_up_loses_its_connection_and_commits_nothing() {
    for (before, after) in
        [("SELECT 1", "INSERT INTO t VALUES (1)"), ("BEGIN; INSERT INTO t VALUES (1)", "COMMIT")]
    {
        let (server, mut holder) = Server::with_table().await;
        let elsewhere = Server::over(server.databases.clone(), Config::default(), Caller::Duties);
        let mut successor = elsewhere.connect().await;
        try_lock(&mut holder, "lock(1)", "t").await;
        holder.send(&format!("Q {before}")).await;
        holder.receive_until_ready(1).await;
        try_lock(&mut successor, "lock(1)", "t").await;
        holder.send(&format!("Q {after}")).await;
        assert!(holder.receive_until_ready(2).await.ends_with("(57P01) closed"));
        successor.check("Q SELECT a FROM m1.t", "T(a:23) C(SELECT 0) Z(I)").await;
    }
}

#[tokio::test]
async fn temporary_tables_are_a_sessions_own_and_go_with_it() {
    async fn to_m1(server: &Server) -> Wire {
        let mut wire = Wire::new(server.accept().0);
        wire.write(&startup(&["user", "postgres", "database", "m1"])).await;
        wire.receive_until_ready(1).await;
        wire
    }
    const CREATE: &str = "Q CREATE TEMP TABLE t AS SELECT 7 AS a";
    const COUNT: &str = "Q SELECT count(*) AS a FROM pg_class WHERE relpersistence = 't'";
    let (server, _) = Server::with_table().await;
    let (mut first, mut second) = (to_m1(&server).await, to_m1(&server).await);
    first.check(CREATE, "C(SELECT 1) Z(I)").await;
    second.check("Q TABLE t", "T(a:23) C(SELECT 0) Z(I)").await;
    second.check(CREATE, "C(SELECT 1) Z(I)").await;
    second.check("Q DELETE FROM t", "C(DELETE 1) Z(I)").await;
    first.check("Q TABLE t", "T(a:23) D(7) C(SELECT 1) Z(I)").await;
    drop(second);
    loop {
        first.send(COUNT).await;
        if first.receive_until_ready(1).await.contains("D(1)") {
            break;
        }
    }

    // A node that takes the first to be gone clears its table away. It must not write to the lasting one instead.
    let elsewhere = Server::over(server.databases.clone(), Config::default(), Caller::Duties);
    let mut successor = to_m1(&elsewhere).await;
    successor.check(CREATE, "C(SELECT 1) Z(I)").await;
    successor.check(COUNT, "T(a:20) D(1) C(SELECT 1) Z(I)").await;
    first.send("Q INSERT INTO t VALUES (1)").await;
    assert!(first.receive_until_ready(2).await.ends_with("(57P01) closed"));
    successor.check("Q TABLE public.t", "T(a:23) C(SELECT 0) Z(I)").await;
}

#[tokio::test]
async fn a_holder_that_was_given_up_cannot_get_round_the_check_of_its_commit() {
    for request in [
        "INSERT INTO t VALUES (1); SELECT pg_advisory_unlock(1)",
        "BEGIN; INSERT INTO t VALUES (1); SELECT pg_advisory_unlock_all(); COMMIT",
        "BEGIN; SELECT setval('s', 9)",
        "SELECT pg_try_advisory_lock(1)",
    ] {
        let (server, mut holder) = Server::with_table().await;
        holder.check("Q CREATE SEQUENCE s", "C(CREATE SEQUENCE) Z(I)").await;
        let elsewhere = Server::over(server.databases.clone(), Config::default(), Caller::Duties);
        let mut successor = elsewhere.connect().await;
        try_lock(&mut holder, "lock(1)", "t").await;
        try_lock(&mut successor, "lock(1)", "t").await;
        holder.send(&format!("Q {request}")).await;
        assert!(holder.receive_until_ready(1).await.contains("(57P01)"), "{request}");
        successor.check("Q SELECT a FROM m1.t", "T(a:23) C(SELECT 0) Z(I)").await;
    }
}

#[tokio::test]
async fn a_write_commits_though_its_lock_was_released_and_taken_by_another_before() {
    let (server, mut holder) = Server::with_table().await;
    try_lock(&mut holder, "lock(1)", "t").await;
    holder.send("Q BEGIN; INSERT INTO t VALUES (1); SELECT pg_advisory_unlock(1)").await;
    holder.receive_until_ready(1).await;
    try_lock(&mut server.connect().await, "lock(1)", "t").await;
    holder.check("Q COMMIT", "C(COMMIT) Z(I)").await;
}

#[tokio::test]
async fn a_call_that_times_out_while_its_row_commits_takes_no_lock() {
    let (server, mut late) = Server::with_table().await;
    late.check("Q SET statement_timeout = '50ms'", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::CommitLate);
    late.check("Q SELECT pg_advisory_lock(1)", "E(57014) Z(I)").await;
    try_lock(&mut server.connect().await, "lock(1)", "t").await;
}
