//! Provisional answers that turn out to be false, and the endings that must not vouch for them.

use futures::join;
use host::Stream;
use lab::client::Connection;

use super::{Step, indexes::insist};
use crate::{Cluster, Halt, Point, Verb, aborts::storm_of_aborts, millis, secs, storm::storm};

const CREATE: &str = "CREATE ROLE clerk; CREATE DATABASE a; CREATE DATABASE b; GRANT CONNECT ON DATABASE a TO clerk; \
    CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1); CREATE TABLE b.t AS SELECT 1 AS n; CREATE SEQUENCE a.s";
const WRITE: &str = "UPDATE a.t SET n = 2";
/// Each way to end a transaction. In the last two, an error of the session's own comes first.
const ENDINGS: [&[&str]; 7] = [
    &["COMMIT"],
    &["ROLLBACK"],
    &["SELECT 1 FROM a.t; COMMIT"],
    &["INSERT INTO a.t VALUES (9)", "COMMIT"],
    &["INSERT INTO a.t VALUES (9)", "ROLLBACK"],
    &["SET bucketbound.answers = eventual", "ROLLBACK"],
    &["SAVEPOINT s", "SET bucketbound.answers = eventual", "COMMIT"],
];

struct Reader(Connection<Box<dyn Stream>>);

impl Reader {
    async fn begin(cluster: &Cluster, node: usize) -> Step<Self> {
        let mut connection = cluster.log_in(node).await.map_err(|_| Halt::Astray)?;
        // Sent together, a ROLLBACK would undo the setting too.
        for request in ["SET bucketbound.answers = provisional", "BEGIN"] {
            connection.query(request).await.map_err(|_| Halt::Astray)?;
        }
        Ok(Self(connection))
    }

    /// The first field of the last answer's rows, or the error's code.
    async fn say(&mut self, sql: &str) -> String {
        match self.0.query(sql).await {
            Ok(answers) => {
                answers.last().iter().flat_map(|it| &it.rows).filter_map(|row| row.text(0)).collect()
            }
            Err(failure) => failure.code().unwrap_or("40003").into(),
        }
    }

    async fn expect(&mut self, sql: &str, answer: &str) -> Step {
        (self.say(sql).await == answer).then_some(()).ok_or(Halt::Astray)
    }

    async fn must_be_refused(&mut self, requests: &[&str]) -> Step {
        for request in requests {
            if self.say(request).await.starts_with("4000") {
                return Ok(());
            }
        }
        Err(Halt::Wrong(format!("{requests:?} has vouched for a false answer")))
    }
}

/// The owner of `a`, and another node.
async fn create(cluster: &Cluster, more: &str) -> Step<[usize; 2]> {
    cluster.ask(0, &format!("{CREATE}; {more}")).await.map_err(|_| Halt::Astray)?;
    let owner = cluster.owner_of("a").ok_or(Halt::Astray)?;
    Ok([owner, (owner + 1) % 3])
}

/// Runs `meanwhile` when `write` is in its owner's memory, where it stays until that node dies. Returns once a successor serves.
async fn amid_a_lost_write<T>(
    cluster: &Cluster,
    [owner, other]: [usize; 2],
    write: &str,
    meanwhile: impl Future<Output = T>,
) -> Step<T> {
    let trap = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let watch = async {
        cluster.sleep(millis(30)).await;
        meanwhile.await
    };
    let kill = async {
        cluster.sleep(millis(300)).await;
        cluster.kill(owner);
        cluster.expect(async || cluster.ask(other, "SELECT 1 / (n = 1)::int FROM a.t").await.is_ok()).await
    };
    let (written, heard, served) = join!(cluster.ask(other, write), watch, kill);
    drop(trap);
    written.err().ok_or(Halt::Astray).and(served).map(|()| heard)
}

pub async fn storm_of_provisional_answers(cluster: &Cluster) -> Step {
    cluster.workload.take_provisional_answers(100);
    if cluster.dice.chance(0.25) {
        cluster.workload.join_databases();
    }
    storm(cluster).await
}

pub async fn provisional_answers_are_aborted(cluster: &Cluster) -> Step {
    cluster.workload.take_provisional_answers(100);
    storm_of_aborts(cluster).await
}

pub async fn a_provisional_answer_is_lost_with_its_owner(cluster: &Cluster) -> Step {
    let nodes = create(cluster, "").await?;
    let mut reader = Reader::begin(cluster, nodes[1]).await?;
    amid_a_lost_write(cluster, nodes, WRITE, reader.expect("TABLE a.t", "2")).await??;
    let more = Vec::from_iter(cluster.dice.chance(0.5).then_some("SELECT 0 FROM a.t"));
    reader.must_be_refused(&[&more[..], cluster.dice.pick(&ENDINGS)].concat()).await
}

pub async fn a_provisional_answer_comes_from_a_deposed_owner(cluster: &Cluster) -> Step {
    let [owner, other] = create(cluster, "").await?;
    let _ignorance = cluster.make_zombie(owner);
    cluster.expect(async || cluster.ask(other, WRITE).await.is_ok()).await?;
    let mut reader = Reader::begin(cluster, owner).await?;
    reader.expect("TABLE a.t", "1").await?;
    reader.must_be_refused(cluster.dice.pick(&ENDINGS)).await
}

pub async fn provisional_answers_show_half_a_payment(cluster: &Cluster) -> Step {
    let [_, other] = create(cluster, "").await?;
    let mut reader = Reader::begin(cluster, other).await?;
    reader.expect("TABLE a.t", "1").await?;
    // Then the two are proven together, and a lock moves only one of them on.
    if cluster.dice.chance(0.5) {
        reader.expect("SET LOCAL bucketbound.answers = proven; SELECT FROM b.t", "").await?;
        reader.expect("SET LOCAL bucketbound.answers = provisional", "").await?;
    }
    insist(cluster, "UPDATE a.t SET n = 2; UPDATE b.t SET n = 2").await?;
    reader.expect("SELECT n FROM b.t FOR UPDATE", "2").await?;
    reader.must_be_refused(cluster.dice.pick(&ENDINGS)).await
}

/// What it has seen is true, but no joint snapshot holds that yet.
pub async fn a_provisional_reader_ends_before_what_it_saw_is_stored(cluster: &Cluster) -> Step {
    let [owner, other] = create(cluster, "").await?;
    let mut reader = Reader::begin(cluster, other).await?;
    let trap = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let read = async {
        cluster.sleep(millis(20)).await;
        reader.expect("TABLE a.t", "2").await?;
        reader.expect("TABLE b.t", "1").await?;
        Ok(reader.say(cluster.dice.pick(&["COMMIT", "ROLLBACK"])).await)
    };
    let lift = async {
        cluster.sleep(millis(100)).await;
        drop(trap);
    };
    match join!(cluster.ask(other, WRITE), read, lift).1? {
        heard if heard.is_empty() => Ok(()),
        heard => Err(Halt::Wrong(format!("true answers got {heard}"))),
    }
}

/// Each request would give this answer on the version that is lost.
async fn must_not_hear(cluster: &Cluster, schema: &str, write: &str, request: &str, answer: &str) -> Step {
    let nodes = create(cluster, schema).await?;
    let mut reader = Reader::begin(cluster, nodes[1]).await?;
    // Its node now has the roles, and the owner a recent confirmation.
    reader.say("SET LOCAL ROLE clerk; SELECT FROM a.open").await;
    reader.expect("ROLLBACK; BEGIN", "").await?;
    match amid_a_lost_write(cluster, nodes, write, reader.say(request)).await? {
        heard if heard == answer => {
            Err(Halt::Wrong(format!("{request} gave {heard} by a write that was lost")))
        }
        _ => Ok(()),
    }
}

const OPEN: &str = "CREATE TABLE a.open (n int); GRANT SELECT ON a.open TO clerk";

pub async fn an_error_is_never_provisional(cluster: &Cluster) -> Step {
    must_not_hear(cluster, OPEN, WRITE, "SAVEPOINT s; INSERT INTO a.t VALUES (2)", "23505").await
}

pub async fn a_search_for_free_rows_is_never_provisional(cluster: &Cluster) -> Step {
    must_not_hear(
        cluster,
        OPEN,
        "INSERT INTO a.t VALUES (2)",
        "SELECT n FROM a.t WHERE n = 2 FOR UPDATE SKIP LOCKED",
        "2",
    )
    .await
}

pub async fn a_right_is_never_provisional(cluster: &Cluster) -> Step {
    let secured = format!(
        "{OPEN}; GRANT SELECT ON a.t TO clerk; ALTER TABLE a.t ENABLE ROW LEVEL SECURITY; \
         CREATE POLICY p ON a.t USING (n = 2)"
    );
    let (schema, write, answer) =
        cluster.dice.pick(&[(OPEN, "GRANT SELECT ON a.t TO clerk", "1"), (&secured, WRITE, "2")]);
    must_not_hear(cluster, schema, write, "SET LOCAL ROLE clerk; TABLE a.t", answer).await
}

/// The role may read no row of `t` by itself, and the write would have let one through to it.
pub async fn a_lent_row_is_never_provisional(cluster: &Cluster) -> Step {
    let view = format!(
        "{OPEN}; CREATE VIEW a.own AS SELECT n FROM a.t WHERE current_user || n = 'clerk2'; GRANT SELECT ON a.own TO clerk"
    );
    let function = format!(
        "{OPEN}; SET LOCAL search_path = a; CREATE FUNCTION own() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER \
         SET search_path = a AS 'SELECT n FROM t WHERE n = 2'"
    );
    let (schema, request) = cluster.dice.pick(&[
        (&view, "SET LOCAL ROLE clerk; TABLE a.own"),
        (&function, "SET LOCAL ROLE clerk; SELECT * FROM a.own()"),
    ]);
    must_not_hear(cluster, schema, WRITE, request, "2").await
}

/// Its argument comes from half a payment.
pub async fn a_setval_is_never_provisional(cluster: &Cluster) -> Step {
    let [_, other] = create(cluster, "").await?;
    let mut reader = Reader::begin(cluster, other).await?;
    reader.expect("TABLE b.t", "1").await?;
    insist(cluster, "UPDATE a.t SET n = 2; UPDATE b.t SET n = 2").await?;
    reader.expect("TABLE a.t", "2").await?;
    reader.must_be_refused(&["SELECT setval('a.s', 100 + n) FROM a.t"]).await
}

/// A replaced owner may go on for 2 s, as it may for any open transaction.
pub async fn a_deposed_owner_is_asked_provisionally_after_a_revoke(cluster: &Cluster) -> Step {
    let [owner, other] = create(cluster, "GRANT SELECT ON a.t TO clerk").await?;
    let mut reader = Reader::begin(cluster, owner).await?;
    reader.expect("SET LOCAL ROLE clerk; TABLE a.t", "1").await?;
    reader.expect("COMMIT; BEGIN; SET LOCAL ROLE clerk", "").await?;
    // It must not find out by a write or a check of its own, and it goes on hearing from the bucket.
    let _traps = [Point::before(Verb::Create, "/log/"), Point::before(Verb::Get, "/fence/")]
        .map(|point| cluster.traps.stall(point.by(owner)));
    let _ignorance = cluster.make_zombie(owner);
    cluster.expect(async || cluster.ask(other, "REVOKE SELECT ON a.t FROM clerk").await.is_ok()).await?;
    cluster.sleep(secs(2)).await;
    match reader.say("TABLE a.t").await.as_str() {
        "1" => Err(Halt::Wrong("a role has read a table 2 s after its revoke".into())),
        _ => Ok(()),
    }
}
