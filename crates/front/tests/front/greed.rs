//! Short messages that stand for much memory or much work in the session itself, before any owner sees them.

use std::time::Duration;

use bytes::BytesMut;
use front::Config;
use postgres_protocol::{IsNull, message::frontend};

use crate::{
    Server,
    databases::{Caller, Fault},
    wire::{Wire, startup},
};

const MIB: usize = 1 << 20;

/// A merchant's connection to a server that has 32 MiB for requests and results.
async fn merchant() -> (Server, Wire) {
    merchant_with(&["user", "m"]).await
}

async fn merchant_with(parameters: &[&str]) -> (Server, Wire) {
    let server = Server::new(Config { transit_bytes: Some(32 * MIB), ..Config::default() });
    merchant_of(server, parameters).await
}

async fn merchant_of(server: Server, parameters: &[&str]) -> (Server, Wire) {
    let set_up = "Q CREATE DATABASE m; CREATE TABLE m.t (a int); CREATE USER m; GRANT ALL ON DATABASE m TO m";
    let mut administrator = server.connect().await;
    administrator.check(set_up, "C(CREATE DATABASE) C(CREATE TABLE) C(CREATE ROLE) C(GRANT) Z(I)").await;
    let mut merchant = Wire::new(server.accept().0);
    merchant.write(&startup(parameters)).await;
    merchant.receive_until_ready(1).await;
    (server, merchant)
}

#[derive(Default)]
struct Messages(BytesMut);

impl Messages {
    fn query(mut self, text: &str) -> Self {
        frontend::query(text, &mut self.0).unwrap();
        self
    }

    fn parse(mut self, name: &str, text: &str) -> Self {
        frontend::parse(name, text, [], &mut self.0).unwrap();
        self
    }

    fn bind(mut self, portal: &str, name: &str) -> Self {
        let no_values = |(): (), _: &mut BytesMut| Ok(IsNull::Yes);
        assert!(frontend::bind(portal, name, [], [], no_values, [], &mut self.0).is_ok());
        self
    }

    fn run(self, name: &str) -> Self {
        let mut bound = self.bind("", name);
        frontend::execute("", 0, &mut bound.0).unwrap();
        bound
    }

    fn sync(mut self) -> Self {
        frontend::sync(&mut self.0);
        self
    }

    fn times(self, count: usize, add: impl Fn(Self, usize) -> Self) -> Self {
        (0..count).fold(self, add)
    }
}

/// The first error that these requests meet. Each is answered with one ReadyForQuery.
async fn first_error(requests: impl IntoIterator<Item = Messages>) -> String {
    first_error_in(&["user", "m"], requests).await
}

async fn first_error_in(parameters: &[&str], requests: impl IntoIterator<Item = Messages>) -> String {
    let (_server, mut merchant) = merchant_with(parameters).await;
    for Messages(request) in requests {
        merchant.write(&request).await;
        loop {
            match merchant.receive().await {
                reply if reply.starts_with(['E', 'c', 's']) && reply.len() > 1 => return reply,
                reply if reply.starts_with('Z') => break,
                _ => {}
            }
        }
    }
    "none".into()
}

/// Each keeps a copy of something long for every few bytes that it sends.
#[tokio::test]
async fn copies_of_a_sessions_settings_are_counted() {
    let path = format!("SET search_path = public{};", ",a".repeat(5000));
    let zone = format!("SET TimeZone = '<{}>+1';", "A".repeat(16_000));
    let numbered =
        |text: &str, count| String::from_iter((0..count).map(|at| text.replace('#', &at.to_string())));
    let cases = [
        (&path, numbered("BEGIN; SET check_function_bodies = on; SAVEPOINT a;", 500)),
        (&zone, numbered("SET check_function_bodies = on; PREPARE p# AS SELECT 1;", 4000)),
        (&zone, numbered("TABLE t;", 4000)),
    ];
    let trials = cases.map(|(set_up, text)| async move {
        first_error_in(
            &["user", "m", "database", "m"],
            [set_up, &text].map(|it| Messages::default().query(it)),
        )
        .await
    });
    assert_eq!(futures::future::join_all(trials).await, ["E(53200)"; 3]);
}

/// Each would keep several times the 32 MiB, out of sight of any count of what the session can still name.
#[tokio::test]
async fn whatever_a_session_keeps_is_counted() {
    let (new, long) = (Messages::default, "x".repeat(MIB));
    let settings: String = (0..100).map(|at| format!("SET a.x{at} = '{}';", &long[..16_000])).collect();
    let path = format!("SET search_path = m{}", ",m".repeat(5000));
    let after_begin = |each: &dyn Fn(usize) -> Messages| {
        Vec::from_iter([new().query("BEGIN")].into_iter().chain((0..100).map(each)))
    };
    let grants = format!("GRANT ALL ON DATABASE a{0} TO a{0};", ",a".repeat(99));
    let under_savepoints =
        |set: &str| format!("BEGIN;{}", format!("SAVEPOINT a;{set};TABLE t;RELEASE a;").repeat(500));
    let prepare_again = |messages: Messages, _| messages.run("prepare").run("deallocate");
    let cases = [
        (
            "a portal's statement",
            after_begin(&|at| {
                new().parse("", &format!("SET a.b = '{long}'")).bind(&format!("p{at}"), "").sync()
            }),
        ),
        (
            "a portal's name",
            after_begin(&|at| new().parse("", "SHOW jit").bind(&format!("{long}{at}"), "").sync()),
        ),
        (
            "a list of values",
            after_begin(&|at| {
                new().parse(&format!("s{at}"), &format!("SET a.b = 1{}", ",1".repeat(50_000))).sync()
            }),
        ),
        ("small results", vec![new().query(&"SELECT repeat('x', 60000);".repeat(2000))]),
        (
            "small results that were committed",
            vec![new().query(&"SELECT repeat('x', 60000), count(*) FROM t; COMMIT;".repeat(2000))],
        ),
        ("a list of grants", vec![new().query(&grants.repeat(100))]),
        (
            "a released savepoint's settings",
            vec![new().query(&settings), new().query(&under_savepoints("SET a.y = 1"))],
        ),
        ("a released savepoint's path", vec![new().query(&under_savepoints(&path))]),
        ("a catalog query's path", vec![new().query(&path), new().query(&"TABLE pg_class;".repeat(500))]),
        (
            "a deallocated statement",
            vec![
                new()
                    .parse("prepare", &format!("PREPARE x AS SELECT '{long}'"))
                    .parse("deallocate", "DEALLOCATE x")
                    .sync(),
                new().parse("", "TABLE t").run("").times(100, prepare_again).sync(),
            ],
        ),
        (
            "copies of a statement's literals",
            vec![
                new()
                    .parse("", &format!("SELECT '{long}'"))
                    .times(100, |all, at| all.bind(&format!("p{at}"), ""))
                    .bind("", "absent")
                    .sync(),
            ],
        ),
    ];
    // Each waits a few seconds for room.
    let trials = cases.map(|(what, requests)| async move { (what, first_error(requests).await) });
    let mut errors = futures::future::join_all(trials).await;
    errors.retain(|(_, error)| error != "E(53200)");
    assert_eq!(errors, []);
}

#[tokio::test]
async fn the_platforms_prepared_statements_share_one_bound() {
    let server = Server::new(Config { prepared_bytes: Some(3 * MIB), ..Config::default() });
    let (text, mut sessions) = (format!("SELECT 1 -- {}", "x".repeat(MIB)), Vec::new());
    for (name, expected) in [("a", "1"), ("", "1"), ("a", "1"), ("a", "E(53200)"), ("", "E(53200)")] {
        let session = sessions.push_mut(server.connect().await);
        session.write(&Messages::default().parse(name, &text).sync().0).await;
        session.expect(&format!("{expected} Z(I)")).await;
    }
    sessions[4].write(&Messages::default().parse("", "SELECT 1").sync().0).await;
    sessions[4].expect("1 Z(I)").await;
    sessions[0].check("Q DEALLOCATE a", "C(DEALLOCATE) Z(I)").await;
    sessions[4].write(&Messages::default().parse("a", &text).sync().0).await;
    sessions[4].expect("1 Z(I)").await;
}

#[tokio::test]
async fn a_role_that_keeps_what_the_modest_need_loses_its_sessions() {
    let (server, mut merchant) = merchant().await;
    let text = format!("SELECT 1 -- {}", "x".repeat(MIB));
    for name in 0..20 {
        merchant.write(&Messages::default().parse(&format!("s{name}"), &text).sync().0).await;
        merchant.expect("1 Z(I)").await;
    }
    let mut others = Vec::from_iter((0..100).map(|at| server.front.transit.reservation(&at.to_string())));
    others.retain_mut(|other| other.resize(MIB / 2).is_ok());
    merchant.expect("E(57P01) closed").await;
}

#[tokio::test]
async fn a_role_does_not_pay_for_the_platforms_work_on_a_database_of_its_name() {
    let (server, mut merchant) = merchant().await;
    let mut platform = Wire::new(server.accept().0);
    platform.write(&startup(&["user", "postgres", "database", "m"])).await;
    platform.receive_until_ready(1).await;
    platform.check("Q BEGIN", "C(BEGIN) Z(T)").await;
    let text = format!("SELECT '{}'", "x".repeat(MIB));
    for name in 0..8 {
        platform.write(&Messages::default().parse("", &text).bind(&format!("p{name}"), "").sync().0).await;
        platform.expect("1 2 Z(T)").await;
    }
    let mut others = Vec::from_iter((0..100).map(|at| server.front.transit.reservation(&at.to_string())));
    others.retain_mut(|other| other.resize(MIB / 2).is_ok());
    assert_eq!(server.front.transit.debtor().as_deref(), Some("m"));
    tokio::time::sleep(Duration::from_secs(7)).await;
    merchant.check("Q SELECT 1 AS n", "T(n:23) D(1) C(SELECT 1) Z(I)").await;
}

/// To do what they have sent would take minutes of the role's turns.
#[tokio::test]
async fn the_sessions_of_a_role_in_debt_end_when_their_clients_have_gone() {
    let (server, _merchant) = merchant().await;
    let work =
        Messages::default().times(1000, |all, _| all.query("SELECT count(*) FROM generate_series(1, 300)"));
    let mut crowd = Vec::new();
    for _ in 0..300 {
        let wire = crowd.push_mut(Wire::new(server.accept().0));
        wire.write(&startup(&["user", "m"])).await;
        wire.receive_until_ready(1).await;
    }
    for wire in &mut crowd {
        wire.write(&work.0).await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    crowd.clear();
    let (mut administrator, began) = (server.connect().await, std::time::Instant::now());
    loop {
        administrator.send("Q SELECT count(*) FROM pg_stat_activity WHERE usename = 'm'").await;
        let replies = administrator.receive_until_ready(1).await;
        if replies.contains("D(1)") {
            break;
        }
        assert!(began.elapsed() < Duration::from_secs(20), "{replies}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_request_that_has_waited_for_its_roles_debt_is_still_plain_unless_it_was_canceled() {
    let (server, mut merchant) = merchant().await;
    let overspend = || server.front.debts.charge("\0m", Duration::from_secs(1), server.host.now());
    merchant.check("Q INSERT INTO t VALUES (1)", "C(INSERT 0 1) Z(I)").await;
    let (launches, began) = (server.databases.launches(), std::time::Instant::now());
    overspend();
    merchant.check("Q INSERT INTO t VALUES (2)", "C(INSERT 0 1) Z(I)").await;
    assert!(began.elapsed() > Duration::from_millis(800));
    assert_eq!(server.databases.launches(), launches + 1);

    let mut administrator = server.connect().await;
    overspend();
    server.databases.fail_next(Fault::Hang);
    merchant.send("Q INSERT INTO t VALUES (3)").await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let cancel = "Q SELECT pg_cancel_backend(pid) AS sent FROM pg_stat_activity WHERE usename = 'm'";
    administrator.check(cancel, "T(sent:16) D(t) C(SELECT 1) Z(I)").await;
    merchant.expect("E(57014) Z(I)").await;
    assert_eq!(server.databases.launches(), launches + 1);
}

/// Work takes no time on this clock, so only a turn that is used up can be charged.
#[tokio::test(start_paused = true)]
async fn a_driver_that_describes_each_begin_and_commit_runs_into_no_debt() {
    let mut draws = 0..;
    let host = host::Host::paused(move || draws.next().unwrap());
    let server = Server::on(host, Default::default(), Config::default(), Caller::Duties);
    let (server, mut merchant) = merchant_of(server, &["user", "m"]).await;
    let began = server.host.now();
    for (text, status) in [("BEGIN", 'T'), ("COMMIT", 'I')].repeat(200) {
        let request = format!("P - {text} | B - - | DP - | E - | S");
        merchant.check(&request, &format!("1 2 n C({text}) Z({status})")).await;
    }
    assert_eq!(server.host.now() - began, Duration::ZERO);
}

/// Each is charged a quarter of a millisecond, of the fifth of a thread that a role may take.
#[tokio::test]
async fn a_role_that_keeps_logging_in_waits_for_its_turns() {
    let ((server, _merchant), began) = (merchant().await, std::time::Instant::now());
    for _ in 0..1000 {
        let mut again = Wire::new(server.accept().0);
        again.write(&startup(&["user", "m"])).await;
        again.receive_until_ready(1).await;
    }
    assert!(began.elapsed() > Duration::from_secs(1));
}

#[tokio::test]
async fn replies_that_the_session_makes_are_not_much_longer_than_their_request() {
    let (new, long) = (Messages::default, "x".repeat(16_000));
    let copy = format!("COPY (SELECT NULL FROM generate_series(1, 10)) TO STDOUT (NULL '{long}')");
    assert_eq!(first_error([new().query(&copy)]).await, "E(54000)");
    let show = format!("SET a.b = '{long}'; SELECT {}", ["current_setting('a.b')"; 100].join(", "));
    assert_eq!(first_error([new().query(&show)]).await, "E(54000)");
}

/// The test has one thread, so the second session is answered only if the first gives way.
#[tokio::test]
async fn a_long_pipeline_of_cheap_messages_gives_way_and_can_be_terminated() {
    let (server, mut merchant) = merchant().await;
    let mut administrator = server.connect().await;
    let long = format!("SELECT '{}'", "x".repeat(4 * MIB));
    merchant.write(&Messages::default().parse("", &long).sync().0).await;
    merchant.expect("1 Z(I)").await;
    merchant.write(&Messages::default().times(20_000, |all, _| all.bind("", "")).sync().0).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let terminate = "Q SELECT pg_terminate_backend(pid) AS sent FROM pg_stat_activity WHERE usename = 'm'";
    administrator.check(terminate, "T(sent:16) D(t) C(SELECT 1) Z(I)").await;
    let replies = merchant.receive_until_ready(1).await;
    assert!(replies.ends_with("E(57P01) closed"), "{}", &replies[replies.len().saturating_sub(40)..]);
}

#[tokio::test]
async fn a_description_is_timed_out_like_a_statement() {
    let (server, mut merchant) = merchant().await;
    merchant.check("Q SET statement_timeout = 20", "C(SET) Z(I)").await;
    server.databases.fail_next(Fault::Hang);
    merchant.check("Q PREPARE s AS TABLE t", "E(57014) Z(I)").await;
}
