//! Conversations that must go the same way with us and with PostgreSQL.

use front::Config;
use lab::{fuzz, postgres::Postgres};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::net::TcpStream;

use crate::{Server, wire::Wire};

const SET_UP: &str = "Q CREATE SCHEMA m1; CREATE SCHEMA m2; CREATE TABLE m1.t (a int PRIMARY KEY); \
                      CREATE TABLE m2.t (a int PRIMARY KEY); SET search_path = m1";

async fn both() -> (Server, Postgres, [Wire; 2]) {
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

fn statement(random: &mut impl Rng) -> String {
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
    TEMPLATES.choose(random).unwrap().replace('?', &random.random_range(1..=2).to_string())
}

/// A simple query, or a pipeline with its Sync.
fn request(random: &mut impl Rng) -> String {
    let count = random.random_range(1..=4);
    if random.random_bool(0.4) {
        return format!("Q {}", Vec::from_iter((0..count).map(|_| statement(random))).join("; "));
    }
    let step = |_| {
        let (name, limit) = (random.random_range(1..=2), random.random_range(1..=2));
        match random.random_range(0..10) {
            0 => format!("P p{name} INSERT INTO t VALUES (3{name})"),
            1 => format!("B - p{name} | E -"),
            2 => format!("CS p{name}"),
            3 => format!("P - SELECT a FROM t ORDER BY a | B - - >1 | DP - | E - {limit} | E - {limit}"),
            4 => format!("P - {} | B - - | E - | H", statement(random)),
            _ => format!("P - {} | B - - | DP - | E -", statement(random)),
        }
    };
    Vec::from_iter((0..count).map(step)).join(" | ") + " | S"
}

/// Running ahead must not show, wherever an error falls and however much has arrived.
#[tokio::test]
async fn generated_conversations() {
    let (server, _postgres, [mut ours, mut theirs]) = both().await;
    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    let mut recent = std::collections::VecDeque::new();
    for _ in fuzz::rounds(5000) {
        let count = random.random_range(1..=3);
        let requests = Vec::from_iter((0..count).map(|_| request(random))).join(" | ");
        ours.send(&requests).await;
        theirs.send(&requests).await;
        // PostgreSQL warns of SET LOCAL outside a block in some cases, and we never do.
        let [got, expected] =
            [ours.receive_until_ready(count).await, theirs.receive_until_ready(count).await]
                .map(|replies| replies.replace("N(25P01) C(SET)", "C(SET)"));
        assert_eq!(got, expected, "after {recent:#?}\nand {requests}");
        recent.push_back(format!("{requests} => {expected}"));
        recent.drain(..recent.len().saturating_sub(4));
        server.databases.take_calls();
    }
}
