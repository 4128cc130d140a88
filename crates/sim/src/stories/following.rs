//! Open transactions follow their databases to the next owner, and keep their snapshots.

use futures::{future::try_join_all, join};
use lab::client::{Connection, Statement, Style};

use super::{Step, watched_trio};
use crate::{Cluster, Halt, Setup, millis, secs};

pub fn prepare(setup: &mut Setup) {
    watched_trio(setup);
    (setup.pages, setup.node.snapshot_after) = (pages::Tuning::tiny(), millis(500));
}

/// What a client sends before the move, and what after, each with the first field of its last answer.
type Script = [&'static [(&'static str, &'static str)]; 2];

const SCRIPTS: [Script; 6] = [
    [&[("SELECT n FROM d0.busy", "0")], &[("SELECT n + 1 FROM d0.busy", "1"), ("COMMIT", "")]],
    [
        &[("SELECT n FROM d0.busy", "0"), ("SELECT n FROM d1.busy", "0")],
        &[("SELECT n + 1 FROM d0.busy", "1"), ("SELECT n + 2 FROM d1.busy", "2"), ("COMMIT", "")],
    ],
    [&[("UPDATE d0.busy SET n = n", "")], &[("INSERT INTO d0.notes VALUES (1)", ""), ("COMMIT", "")]],
    [
        &[
            ("INSERT INTO d0.notes VALUES (2) RETURNING n", "2"),
            ("SAVEPOINT s", ""),
            ("INSERT INTO d0.notes VALUES (2)", ""),
        ],
        &[
            ("SELECT count(*) FROM d0.notes WHERE n = 2", "2"),
            ("ROLLBACK TO s", ""),
            ("SELECT count(*) FROM d0.notes WHERE n = 2", "1"),
            ("COMMIT", ""),
        ],
    ],
    [
        &[("CREATE TABLE d0.own (n int)", "")],
        &[("INSERT INTO d0.own VALUES (3) RETURNING n", "3"), ("COMMIT", "")],
    ],
    // What it has read is out of date, at any owner.
    [&[("SELECT n FROM d0.busy", "0")], &[("INSERT INTO d0.notes VALUES (4)", ""), ("COMMIT", "40001")]],
];

struct Client(Connection<Box<dyn host::Stream>>, Style);

impl Client {
    async fn play(&mut self, lines: &[(&str, &str)]) -> Step {
        for &(sql, expected) in lines {
            let heard = self.0.send(self.1, &[Statement::new(sql)]).await;
            let gist = match &heard {
                Ok(answers) => answers[0].rows.first().and_then(|row| row.text(0)),
                Err(failure) => failure.code().or(Some("no answer")),
            };
            if gist.unwrap_or_default() != expected {
                return Err(Halt::Wrong(format!("{sql} gave {heard:?}, and not {expected:?}")));
            }
        }
        Ok(())
    }
}

/// The owner shuts down or is killed, and payments go on at its successor. Some clients are connected to a node that leaves.
pub async fn open_transactions_outlast_their_owner(cluster: &Cluster) -> Step {
    let ([owner, other, third], is_killed) = (cluster.cast()?, cluster.dice.chance(0.3));
    let send = async |sql| cluster.log_in(other).await?.query(sql).await;
    let create = "CREATE TABLE d0.busy AS SELECT 0 AS n; CREATE TABLE d1.busy AS SELECT 0 AS n; \
                  CREATE TABLE d0.notes (n int, id serial)";
    send(create).await.map_err(|_| Halt::Astray)?;
    let begin = async |[before, _]: Script| {
        let node = cluster.dice.pick(&[other, if is_killed { third } else { owner }]);
        let connection = cluster.log_in(node).await.map_err(|_| Halt::Astray)?;
        let mut client = Client(connection, cluster.dice.pick(&[Style::Text, Style::Prepared]));
        client.play(&[("BEGIN", "")]).await?;
        client.play(before).await.map(|()| client)
    };
    let mut clients = try_join_all(SCRIPTS.map(begin)).await?;

    let leave = async { if is_killed { cluster.kill(owner) } else { cluster.shut_down(owner).await } };
    let go_on = async {
        cluster.expect(async || cluster.serves(other, 0).await && cluster.owner(0) != Some(owner)).await?;
        for _ in 0..cluster.dice.within(1..5) {
            cluster
                .expect(async || {
                    send("UPDATE d0.busy SET n = n + 5; UPDATE d1.busy SET n = n - 5").await.is_ok()
                })
                .await?;
            cluster.sleep(cluster.dice.up_to(secs(2))).await;
        }
        for (client, [_, after]) in clients.iter_mut().zip(SCRIPTS) {
            client.play(after).await?;
        }
        let mut auditor = Client(cluster.log_in(third).await.map_err(|_| Halt::Astray)?, Style::Text);
        auditor
            .play(&[("SELECT array_agg(n ORDER BY n) FROM d0.notes", "{1,2}"), ("TABLE d0.own", "3")])
            .await
    };
    join!(leave, go_on).1
}

/// Each of three workers has a job as its database moves, and a fourth waits for one of those rows.
pub async fn row_locks_are_handed_over(cluster: &Cluster) -> Step {
    const TAKE: &str = "SELECT id FROM d0.jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let [owner, other, third] = cluster.cast()?;
    let begin = async |lines: &[(&str, &str)]| {
        let connection =
            cluster.log_in(cluster.dice.pick(&[other, third])).await.map_err(|_| Halt::Astray)?;
        let mut client = Client(connection, Style::Text);
        client.play(lines).await.map(|()| client)
    };
    begin(&[("CREATE TABLE d0.jobs AS SELECT generate_series(1, 5) AS id, 0 AS tries", "")]).await?;
    let mut finishes = begin(&[("BEGIN", ""), (TAKE, "1")]).await?;
    let mut gives_up = begin(&[("BEGIN", ""), (TAKE, "2")]).await?;
    let mut goes_back = begin(&[("BEGIN", ""), ("SAVEPOINT s", ""), (TAKE, "3")]).await?;
    let waits = begin(&[("BEGIN", ""), ("SELECT tries FROM d0.jobs WHERE id = 1 FOR UPDATE", "1")]);
    let go_on = async {
        cluster.sleep(cluster.dice.up_to(secs(6))).await;
        cluster.shut_down(owner).await;
        let expect_next = async |job| {
            cluster.sleep(millis(50)).await;
            begin(&[("BEGIN", ""), (TAKE, job), ("ROLLBACK", "")]).await
        };
        expect_next("4").await?;
        goes_back.play(&[("ROLLBACK TO s", "")]).await?;
        begin(&[("SET lock_timeout = 200", ""), ("SELECT id FROM d0.jobs WHERE id = 3 FOR UPDATE", "3")])
            .await?;
        gives_up.play(&[("ROLLBACK", "")]).await?;
        expect_next("2").await?;
        finishes.play(&[("UPDATE d0.jobs SET tries = 1 WHERE id = 1", ""), ("COMMIT", "")]).await
    };
    futures::try_join!(waits, go_on).map(drop)
}
