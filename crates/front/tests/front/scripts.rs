//! Conversations that must go the same way with us and with PostgreSQL.

use front::Config;
use lab::{fuzz, postgres::Postgres};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::net::TcpStream;

use crate::{Server, wire::Wire};

const SET_UP: &str = "Q CREATE SCHEMA m1; CREATE SCHEMA m2; CREATE TABLE m1.t (a int PRIMARY KEY); \
                      CREATE TABLE m2.t (a int PRIMARY KEY); SET search_path = m1";

pub async fn both() -> (Server, Postgres, [Wire; 2]) {
    let (server, postgres) = (Server::new(Config::default()), Postgres::start(&Default::default()).unwrap());
    let stream = TcpStream::connect(postgres.address()).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let mut wires = [server.connect().await, Wire::log_in(stream).await];
    for wire in &mut wires {
        wire.send(SET_UP).await;
        assert!(wire.receive_until_ready(1).await.ends_with("C(SET) Z(I)"));
    }
    server.databases.take_calls();
    (server, postgres, wires)
}

/// `>` is what the client writes at once, `<` the replies, and `=` our calls to the backend.
#[tokio::test]
async fn written_conversations() {
    let (server, _postgres, mut wires) = both().await;
    let mut requests = "";
    for line in include_str!("conversations.txt").lines() {
        match line.split_at_checked(2) {
            Some(("> ", line)) => {
                requests = line;
                server.databases.take_calls();
                for wire in &mut wires {
                    wire.send(requests).await;
                }
            }
            Some(("< ", expected)) => {
                for (wire, who) in wires.iter_mut().zip(["we", "PostgreSQL"]).rev() {
                    assert_eq!(wire.receive_like(expected).await, expected, "{who}, after {requests}");
                }
            }
            Some(("= ", calls)) => {
                assert_eq!(server.databases.take_calls(), calls.replace("none", ""), "{requests}")
            }
            _ => assert!(line.is_empty() || line.starts_with('#'), "{line}"),
        }
    }
}

/// Each mistake, in each way that drivers arrange their messages. `@` is a statement, and `~` its arguments.
#[tokio::test]
async fn an_error_answers_the_same_message_as_in_postgres() {
    const MISTAKES: [(&str, &str); 12] = [
        ("SELECT a FROM missing", ""),
        ("SELECT a FROM missing.t", ""),
        ("SELECT missing FROM t", ""),
        ("SELECT missing(1)", ""),
        ("SELECT a FROM t WHERE", ""),
        ("SELECT a FROM t WHERE a = 'x'", ""),
        ("SELECT a FROM t WHERE a = $1", " x"),
        (":23 SELECT a FROM t WHERE a = $1", " x"),
        ("SELECT $1::int AS a", " x"),
        ("INSERT INTO t VALUES (1), (1)", ""),
        ("CREATE TABLE u (a int", ""),
        ("DROP TABLE missing", ""),
    ];
    const ARRANGEMENTS: [&str; 8] = [
        "P s @ | B - s~ | E - | S",
        "P s @ | B - s~ | DP - | E - | S",
        "P s @ | B - s~ | DS s | E - | S",
        "P s @ | S",
        "P s @ | B - s~ | S",
        "P s @ | B - s~ | DP - | S",
        "P - INSERT INTO m2.t VALUES (7) | B - - | E - | P s @ | B - s~ | E - | P - SELECT 1 | B - - | E - | S",
        "Q BEGIN; SAVEPOINT p | P s @ | B - s~ | E - | S | Q ROLLBACK TO p; COMMIT",
    ];
    let (_server, _postgres, mut wires) = both().await;
    let mut compare = async |requests: &str| {
        let count = requests.split(" | ").filter(|it| it.starts_with(['Q', 'S'])).count();
        let mut replies = Vec::new();
        for wire in &mut wires {
            wire.send(requests).await;
            replies.push(wire.receive_acknowledged(count).await);
        }
        assert_eq!(replies[0], replies[1], "{requests}");
    };
    for (statement, arguments) in MISTAKES {
        for arrangement in ARRANGEMENTS {
            let requests = arrangement.replace('@', statement).replace('~', arguments);
            // The second Parse shows whether the name was taken.
            compare(&format!("{requests} | P s SELECT 1 | S | CS s | S")).await;
        }
    }
    compare("P - SELECT 1 / 0 FROM t | B - - | E - | S").await;
    compare("P all SELECT * FROM t | B - all | E - | S | Q ALTER TABLE t ADD b int").await;
    compare("B - all | E - | S | B - all | S | Q DROP TABLE t | B - all | E - | S | P all SELECT 1 | S")
        .await;
}

#[tokio::test]
async fn a_time_without_an_offset_is_refused_in_another_zone_than_it_was_prepared_in() {
    let server = Server::new(Config::default());
    let mut wire = server.connect().await;
    for (requests, expected) in [
        ("P bare SELECT timestamptz '2027-01-01 12:00' < '2027-01-01 12:00Z' | S", "1 Z(I)"),
        ("P exact SELECT timestamptz '2027-01-01 12:00Z' = '2027-01-01 12:00Z' | S", "1 Z(I)"),
        ("Q PREPARE grouped AS SELECT 1 GROUP BY timestamptz '2027-01-01 12:00'", "C(PREPARE) Z(I)"),
        ("Q SET TIME ZONE 'Asia/Tokyo'", "C(SET) S(TimeZone=Asia/Tokyo) Z(I)"),
        ("B - bare | E - | S", "E(0A000) Z(I)"),
        ("B - exact | E - | S", "2 D(t) C(SELECT 1) Z(I)"),
        ("Q EXECUTE grouped", "E(0A000) Z(I)"),
        ("Q SET TIME ZONE 'UTC'", "C(SET) S(TimeZone=UTC) Z(I)"),
        ("B - bare | E - | S", "2 D(f) C(SELECT 1) Z(I)"),
    ] {
        wire.send(requests).await;
        assert_eq!(wire.receive_until_ready(1).await, expected, "{requests}");
    }
}

/// With a chance of `control`, it is one of [`transaction_control`].
fn statement(random: &mut impl Rng, control: f64) -> String {
    const TEMPLATES: &[&str] = &[
        "BEGIN",
        "BEGIN",
        "COMMIT",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT s?",
        "ROLLBACK TO s?",
        "RELEASE s?",
        "INSERT INTO t VALUES (?)",
        "INSERT INTO m?.t VALUES (1?)",
        "INSERT INTO t VALUES (2?) RETURNING a",
        "DELETE FROM t WHERE a % 2 = ? - 1",
        "SELECT a FROM t ORDER BY a",
        "SELECT 1 / (? - 1) AS q",
        "SET search_path = m?",
        "SET LOCAL search_path = m?",
        "SET application_name = a?",
        "SHOW search_path",
        "DEALLOCATE p?",
    ];
    let template = if random.random_bool(control) {
        transaction_control(random)
    } else {
        TEMPLATES.choose(random).unwrap().to_string()
    };
    template.replace('?', &random.random_range(1..=2).to_string())
}

/// Modes, what they forbid, and the statements that mind whether they are in a block. In a template,
/// `@` stands for modes and `~` for on or off.
fn transaction_control(random: &mut impl Rng) -> String {
    const MODES: &[&str] = &[
        "READ ONLY",
        "READ ONLY",
        "READ WRITE",
        "READ WRITE",
        "ISOLATION LEVEL SERIALIZABLE",
        "ISOLATION LEVEL REPEATABLE READ, READ ONLY",
        "DEFERRABLE",
        "NOT DEFERRABLE READ WRITE",
    ];
    const TEMPLATES: &[&str] = &[
        "BEGIN @",
        "START TRANSACTION @",
        "SET TRANSACTION @",
        "SET TRANSACTION @",
        "SET SESSION CHARACTERISTICS AS TRANSACTION @",
        "SET transaction_read_only = ~",
        "SET LOCAL default_transaction_read_only = ~",
        "SELECT set_config('transaction_read_only', '~', true)",
        "RESET default_transaction_read_only",
        "COMMIT AND CHAIN",
        "ROLLBACK AND CHAIN",
        "SHOW transaction_read_only",
        "SHOW transaction_isolation",
        "SHOW transaction_deferrable",
        "SELECT 1 AS a",
        "SELECT nextval('s') > 0 AS drawn",
        "SELECT setval('s', ?)",
        "SELECT a FROM t ORDER BY a FOR UPDATE",
        "SELECT a FROM (SELECT a FROM t FOR SHARE) locked ORDER BY a",
        "WITH gone AS (DELETE FROM t WHERE a = ? RETURNING a) SELECT a FROM gone",
        "(SELECT a FROM t ORDER BY a) FOR UPDATE",
        "WITH w AS (SELECT a FROM t) SELECT a FROM w ORDER BY a FOR UPDATE",
        "SELECT a FROM (VALUES (1)) v (a) FOR UPDATE",
        "COPY (DELETE FROM t WHERE a = ? RETURNING a) TO STDOUT",
        "TRUNCATE t",
        "UPDATE t SET a = a WHERE false",
        "COPY (SELECT a FROM t ORDER BY a) TO STDOUT",
        "COMMENT ON TABLE t IS 'c?'",
        "ALTER SEQUENCE s CACHE 1",
        "CREATE TABLE u (a int)",
        "DROP TABLE u",
        "CREATE INDEX CONCURRENTLY i? ON t (a)",
        "DROP INDEX CONCURRENTLY i?",
        "VACUUM t",
        "ANALYZE t",
        "LOCK TABLE t",
        "SET CONSTRAINTS ALL DEFERRED",
        "DISCARD PLANS",
        "CLOSE ALL",
    ];
    let template = TEMPLATES.choose(random).unwrap().replace('@', MODES.choose(random).unwrap());
    template.replace('~', ["on", "off"].choose(random).unwrap())
}

/// A simple query, or a pipeline with its Sync.
fn request(random: &mut impl Rng, control: f64) -> String {
    let count = random.random_range(1..=4);
    if random.random_bool(0.4) {
        return format!("Q {}", Vec::from_iter((0..count).map(|_| statement(random, control))).join("; "));
    }
    let step = |_| {
        let (name, limit) = (random.random_range(1..=2), random.random_range(1..=2));
        match random.random_range(0..10) {
            0 => format!("P p{name} INSERT INTO t VALUES (3{name})"),
            1 => format!("B - p{name} | E -"),
            2 => format!("CS p{name}"),
            3 => format!("P - SELECT a FROM t ORDER BY a | B - - >1 | DP - | E - {limit} | E - {limit}"),
            4 => format!("P - {} | B - - | E - | H", statement(random, control)),
            _ => format!("P - {} | B - - | DP - | E -", statement(random, control)),
        }
    };
    let mut steps = Vec::from_iter((0..count).map(step));
    // An error later in the pipeline would leave PostgreSQL with half an index, which we cannot have.
    steps.truncate(steps.iter().position(|step| step.contains("CONCURRENTLY")).map_or(count, |at| at + 1));
    steps.join(" | ") + " | S"
}

/// Running ahead must not show, wherever an error falls and however much has arrived.
#[tokio::test]
async fn generated_conversations() {
    compare_generated(0.0, 5000).await;
}

#[tokio::test]
async fn generated_transaction_control() {
    compare_generated(0.6, 10_000).await;
}

async fn compare_generated(control: f64, rounds: u64) {
    let (server, _postgres, [mut ours, mut theirs]) = both().await;
    for wire in [&mut ours, &mut theirs] {
        wire.send(
            "Q CREATE SEQUENCE m1.s; CREATE SEQUENCE m2.s; SET default_transaction_isolation = serializable",
        )
        .await;
        assert!(wire.receive_until_ready(1).await.ends_with("C(SET) Z(I)"));
    }
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let mut recent = std::collections::VecDeque::new();
    for _ in fuzz::rounds(rounds) {
        let count = random.random_range(1..=3);
        let requests = Vec::from_iter((0..count).map(|_| request(random, control))).join(" | ");
        ours.send(&requests).await;
        theirs.send(&requests).await;
        let (got, expected) =
            (ours.receive_acknowledged(count).await, theirs.receive_acknowledged(count).await);
        assert_eq!(got, expected, "after {recent:#?}\nand {requests}");
        recent.push_back(format!("{requests} => {expected}"));
        recent.drain(..recent.len().saturating_sub(4));
        server.databases.take_calls();
    }
}

#[tokio::test]
async fn a_named_portal_keeps_its_table_as_in_postgres() {
    let (_server, _postgres, mut wires) = both().await;
    let open = "Q BEGIN | P - SELECT a FROM t | B p - | E p 1";
    for requests in [
        "Q INSERT INTO t VALUES (1), (2)".into(),
        format!("{open} | S | Q TRUNCATE t | Q ROLLBACK"),
        format!("{open} | P - DROP TABLE t | B - - | E - | S | Q ROLLBACK"),
        format!("{open} | E p | S | Q ALTER TABLE t ADD b int | Q ROLLBACK"),
        format!("{open} | S | Q TRUNCATE m2.t | Q ROLLBACK"),
        format!("{open} | CP p | P - TRUNCATE t | B - - | E - | S | Q ROLLBACK"),
        format!("{open} | S | Q COMMIT | Q TRUNCATE t"),
    ] {
        let mut replies = Vec::new();
        for wire in &mut wires {
            wire.send(&requests).await;
            let ends = requests.split(" | ").filter(|it| *it == "S" || it.starts_with("Q ")).count();
            replies.push(wire.receive_until_ready(ends).await);
        }
        assert_eq!(replies[0], replies[1], "{requests}");
    }
}
