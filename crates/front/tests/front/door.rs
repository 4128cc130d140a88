//! What a stranger can learn or take, and how a role's sessions are seen and ended.

use std::time::{Duration, Instant};

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bytes::BufMut;
use front::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    Server,
    databases::Caller,
    roles::{ask, log_in, platform},
    wire::{Wire, startup},
};

fn config(password: &str, secret: u8) -> Config {
    Config { password: Some(password.into()), secret: [secret; 32], ..Config::default() }
}

/// The salt and the iterations that anyone who names this role is told.
async fn challenge(server: &Server, role: &str) -> String {
    let (mut stream, first) = (server.accept().0, b"n,,n=,r=nonce");
    let mut bytes = startup(&["user", role]);
    bytes.put_u8(b'p');
    bytes.put_u32(4 + 14 + 4 + first.len() as u32);
    bytes.extend(b"SCRAM-SHA-256\0");
    bytes.put_u32(first.len() as u32);
    bytes.extend(first);
    stream.write_all(&bytes).await.unwrap();
    for _offer_then_challenge in 0..2 {
        assert_eq!(stream.read_u8().await.unwrap(), b'R');
        bytes = vec![0; stream.read_u32().await.unwrap() as usize - 4];
        stream.read_exact(&mut bytes).await.unwrap();
    }
    String::from_utf8_lossy(&bytes).split_once(",s=").unwrap().1.into()
}

#[tokio::test]
async fn salts_tell_nothing_of_the_password_or_of_which_roles_exist() {
    for role in ["stranger", "postgres"] {
        let salt = async |password, secret| challenge(&Server::new(config(password, secret)), role).await;
        assert_eq!(salt("one", 1).await, salt("another", 1).await);
        assert_ne!(salt("one", 1).await, salt("one", 2).await);
    }
    let (server, administrator) = platform().await;
    assert_eq!(ask(&administrator, "CREATE USER open; CREATE ROLE shut PASSWORD 'x'").await, "");
    let mut seen = Vec::new();
    for role in ["merchant", "open", "shut", "stranger", "other"] {
        let told = challenge(&server, role).await;
        assert!(told.len() == 31 && told.ends_with("==,i=4096") && !seen.contains(&told), "{role}: {told}");
        assert_eq!(challenge(&server, role).await, told);
        assert_eq!(log_in(&server, role, "guess", "mine").await.err().unwrap(), "28P01");
        seen.push(told);
    }
}

#[tokio::test]
async fn what_a_role_can_store_is_bounded() {
    let (server, _administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let alter = async |change: &str| ask(&merchant, &format!("ALTER ROLE merchant {change}")).await;
    for (iterations, salt_bytes, told) in [
        (4096, 1 << 20, "54000"),
        (4096, 65, "0A000"),
        (4096, 0, "0A000"),
        (1, 16, "0A000"),
        (1 << 30, 16, "0A000"),
    ] {
        let (salt, key) = (BASE64.encode(vec![7; salt_bytes]), BASE64.encode([7; 32]));
        assert_eq!(alter(&format!("PASSWORD 'SCRAM-SHA-256${iterations}:{salt}${key}:{key}'")).await, told);
    }
    assert_eq!(alter(&format!("SET a.b = '{}'", "x".repeat(2000))).await, "54000");
    assert_eq!(alter("IN DATABASE anything SET a.b = 1").await, "42501");
    for number in 0..64 {
        assert_eq!(alter(&format!("SET a.b{number} = 1")).await, "");
    }
    assert_eq!(alter("SET a.more = 1").await, "54000");
    assert_eq!(ask(&merchant, &"ALTER ROLE merchant RESET ALL;".repeat(1000)).await, "53400");
}

#[tokio::test]
async fn strangers_and_roles_leave_seats_for_others() {
    let server = Server::new(Config { max_connections: Some(10), ..config("secret", 0) });
    let mut strangers = Vec::new();
    for number in 0..3000 {
        let mut stranger = Wire::new(server.accept().0);
        if number % 2 == 0 {
            stranger.write(&startup(&["user", "postgres"])).await;
        }
        strangers.push(stranger);
    }
    let administrator = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    strangers[1].expect("closed").await;
    assert_eq!(ask(&administrator, "CREATE USER a PASSWORD 'x'; CREATE USER b PASSWORD 'x'").await, "");

    let mut seated = Vec::new();
    for (role, password, seats) in [("a", "x", 5), ("b", "x", 3), ("postgres", "secret", 1)] {
        for _ in 0..seats {
            seated.push(log_in(&server, role, password, "postgres").await.unwrap());
        }
        assert_eq!(log_in(&server, role, password, "postgres").await.err().unwrap(), "53300");
    }
}

/// Of 40 seats, roles may take 36.
#[tokio::test]
async fn no_roles_keep_the_platform_or_another_merchant_from_its_seats() {
    let server = Server::new(Config { max_connections: Some(40), ..config("secret", 0) });
    let administrator = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let roles = ["a", "b", "c", "platform"].map(|role| format!("CREATE USER {role} PASSWORD 'x';")).concat();
    assert_eq!(ask(&administrator, &format!("{roles} GRANT ALL ON ALL DATABASES TO platform")).await, "");
    let mut seated = Vec::new();
    for (role, seats) in [("a", 18), ("b", 17), ("c", 7), ("platform", 17), ("a", 0)] {
        let before = seated.len();
        while let Ok(session) = log_in(&server, role, "x", "postgres").await {
            seated.push(session);
        }
        assert_eq!(seated.len() - before, seats, "{role}");
    }
    let answers = futures::future::join_all(seated.iter().map(|session| ask(session, "SELECT 1"))).await;
    assert_eq!(answers.iter().filter(|answer| *answer == "1").count(), 35);
}

#[tokio::test]
async fn a_refused_login_costs_no_other_merchant_a_seat() {
    let server = Server::new(Config { max_connections: Some(40), ..config("secret", 0) });
    let administrator = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    let roles = ["a", "b", "c", "d"].map(|role| format!("CREATE USER {role} PASSWORD 'x';")).concat();
    let limits = "ALTER ROLE c CONNECTION LIMIT 0; ALTER ROLE d CONNECTION LIMIT 1";
    assert_eq!(ask(&administrator, &format!("{roles} {limits}; GRANT ALL ON ALL DATABASES TO d")).await, "");
    let mut seated = Vec::new();
    for role in ["a", "b"] {
        while let Ok(session) = log_in(&server, role, "x", "postgres").await {
            seated.push(session);
        }
    }
    assert_eq!(log_in(&server, "c", "x", "postgres").await.err().unwrap(), "53300");
    assert_eq!(log_in(&server, "d", "x", "absent").await.err().unwrap(), "3D000");
    let count_lost = async || {
        let answers = futures::future::join_all(seated.iter().map(|session| ask(session, "SELECT 1"))).await;
        answers.iter().filter(|answer| *answer != "1").count()
    };
    assert_eq!(count_lost().await, 0, "a refused login ended a session");
    let _first = log_in(&server, "d", "x", "postgres").await.unwrap();
    assert_eq!(log_in(&server, "d", "x", "postgres").await.err().unwrap(), "53300");
    assert_eq!(count_lost().await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_login_has_a_deadline_however_it_trickles() {
    let mut stream = Server::new(config("secret", 0)).accept().0;
    let asks_for_gss = [8_u32, 80_877_104].map(u32::to_be_bytes).concat();
    for _second in 0..12 {
        if stream.write_all(&asks_for_gss).await.is_err() {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("it is still open");
}

/// One process with a large pool takes its logins in turn, and the last have been silent for half a minute.
#[tokio::test(start_paused = true)]
async fn a_pool_that_logs_in_slowly_loses_no_connection() {
    let server = Server::new(Config::default());
    let pool = Vec::from_iter((0..3000).map(|_| Wire::new(server.accept().0)));
    for mut connection in pool {
        tokio::time::sleep(Duration::from_millis(10)).await;
        connection.write(&startup(&["user", "postgres"])).await;
        assert!(connection.receive_until_ready(1).await.ends_with("Z(I)"));
    }
}

#[tokio::test]
async fn a_password_is_not_shown_wherever_it_stands() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    for statement in [
        "DO $$ BEGIN CREATE ROLE r PASSWORD 'hush'; END $$",
        "EXPLAIN ALTER ROLE merchant Password 'hush'",
        "ALTR ROLE merchant password 'hush'",
        "ALTER ROLE merchant PASWORD 'hush'",
    ] {
        ask(&merchant, statement).await;
        let shown =
            ask(&administrator, "SELECT query FROM pg_stat_activity WHERE usename = 'merchant'").await;
        assert!(shown.starts_with("<not shown"), "{shown}");
    }
}

#[tokio::test]
async fn guessing_is_slow_and_locks_nobody_out() {
    let (server, _administrator) = platform().await;
    let guesses = (0..30).map(|_| log_in(&server, "merchant", "guess", "mine"));
    let began = Instant::now();
    assert!(futures::future::join_all(guesses).await.iter().all(Result::is_err));
    assert!(began.elapsed() >= Duration::from_secs(2));
    // A right guess must not show sooner than a wrong one would.
    let began = Instant::now();
    log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert!(began.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn a_session_that_has_not_heard_of_a_reset_cannot_undo_it() {
    for change in ["PASSWORD 'new'", "NOLOGIN; ALTER ROLE merchant LOGIN"] {
        let (server, administrator) = platform().await;
        let other = Server::over(server.databases.clone(), config("secret", 0), Caller::MisledDuties);
        let thief = log_in(&other, "merchant", "first", "mine").await.unwrap();
        assert_eq!(ask(&administrator, &format!("ALTER ROLE merchant {change}")).await, "");
        assert_ne!(ask(&thief, "ALTER ROLE merchant PASSWORD 'stolen'").await, "");
        assert_eq!(log_in(&server, "merchant", "stolen", "mine").await.err().unwrap(), "28P01");
        if change.starts_with("PASSWORD") {
            // Nor does it keep its rights for longer if the hints are wrong.
            tokio::time::sleep(Duration::from_secs(4)).await;
            assert!(["57P01", "closed"].contains(&&*ask(&thief, "INSERT INTO t VALUES (1)").await));
        }
    }
}

#[tokio::test]
async fn a_role_sees_and_signals_only_its_own_sessions() {
    let (server, administrator) = platform().await;
    let mut merchants = Vec::new();
    for _ in 0..4 {
        merchants.push(log_in(&server, "merchant", "first", "mine").await.unwrap());
    }
    let merchant = &merchants[0];
    assert_eq!(ask(merchant, "ALTER ROLE CURRENT_USER PASSWORD 'hush'").await, "");
    assert_eq!(ask(&merchants[1], "SET application_name = shop; BEGIN; SELECT 7 FROM t").await, "");
    let shown = "SELECT concat_ws(' ', datname, application_name, state, xact_start <= now(), right(query, 8)) \
                 FROM pg_catalog.pg_stat_activity WHERE query <> '' AND pid <> pg_backend_pid() ORDER BY backend_start";
    assert_eq!(
        ask(&administrator, shown).await,
        "mine  idle assword>,mine shop idle in transaction t 7 FROM t"
    );
    let who = "SELECT DISTINCT usename FROM pg_stat_activity ORDER BY 1";
    assert_eq!([ask(merchant, who).await, ask(&administrator, who).await], ["merchant", "merchant,postgres"]);
    let here = "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()";
    assert_eq!(merchant.query_one(here, &[]).await.unwrap().get::<_, i64>(0), 4);

    for process in [ask(&administrator, "SELECT pg_backend_pid()").await, "1".into()] {
        assert_eq!(ask(merchant, &format!("SELECT pg_terminate_backend({process})")).await, "42501");
    }
    assert_eq!(ask(&administrator, "SELECT pg_cancel_backend(1)").await, "f");
    assert_eq!(
        ask(merchant, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity LEFT JOIN t ON true").await,
        "0A000"
    );
    assert_eq!(ask(merchant, "SELECT pg_cancel_backend(pg_backend_pid())").await, "57014");

    // Each ends exactly the sessions that PostgreSQL would.
    let others = "FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
    let steps = [
        (
            format!("SELECT 1 / (count(*) - count(*)) FROM t; SELECT pg_terminate_backend(pid) {others}"),
            "22012",
            4,
        ),
        (format!("SELECT pg_terminate_backend(pid) {others} ORDER BY backend_start LIMIT 1"), "t", 3),
        (
            format!("SELECT pg_terminate_backend(pid) FROM (SELECT pid {others} ORDER BY pid LIMIT 1) one"),
            "t",
            2,
        ),
        (format!("SELECT count(*) FROM (SELECT pg_terminate_backend(pid) {others}) ended"), "1", 1),
    ];
    for (query, told, left) in steps {
        assert_eq!(ask(merchant, &query).await, told);
        assert_eq!(ask(merchant, "SELECT count(*) FROM pg_stat_activity").await, left.to_string());
    }
    assert!(
        ["57P01", "closed"].contains(&&*ask(merchant, "SELECT pg_terminate_backend(pg_backend_pid())").await)
    );
}
