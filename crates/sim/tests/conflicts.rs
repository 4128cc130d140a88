//! Transactions that arrive whole but run a step at a time, beside a writer that keeps a row of `d0` busy.

mod crossed;

use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use lab::{
    client::{Connection, Login, Statement, Style},
    conversation::notation,
};
use sim::{Cluster, Halt, Story};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

type Client = Connection<Box<dyn host::Stream>>;
type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

const SECOND: Duration = Duration::from_secs(1);
const WRITE: &str = "UPDATE d0.public.t SET n = n + 1 RETURNING n";
const READ: &str = "TABLE d0.public.t";
/// It takes as long as [`set_up`] was told.
const SLOW: &str = "SELECT count(*) FROM generate_series(1, 200000)";
/// It makes the statements before it run.
const STEP: &str = "DECLARE c CURSOR FOR TABLE t; FETCH c; CLOSE c";

fn holds(seeds: u64, play: Play) {
    let prepare = |setup: &mut _| {
        (Story::named("a_whole_transaction_never_conflicts").unwrap().prepare)(setup);
        setup.memory_bytes = 4 << 30;
    };
    for seed in 0..seeds {
        let report = Story { name: "a_conflict", prepare, play }.run(seed);
        report.result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// The role `clerk` may write `d1`, and only read `d0`.
async fn set_up(cluster: &Cluster, slow_work: Duration) {
    let create = "CREATE TABLE d0.public.t AS SELECT 0 AS n; CREATE TABLE t (n int); CREATE SEQUENCE d0.public.s; \
                  CREATE USER clerk; GRANT ALL ON DATABASE d1 TO clerk; GRANT SELECT ON DATABASE d0 TO clerk";
    log_in(cluster, "postgres").await.query(create).await.unwrap();
    cluster.sleep(4 * SECOND).await;
    cluster.machines().for_each(|node| cluster.process(node, |process| process.set_long_work(slow_work)));
}

async fn log_in(cluster: &Cluster, user: &str) -> Client {
    let login = Login { user: user.into(), database: "d1".into(), ..Login::default() };
    Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap()
}

/// Runs `work` beside the writer, and says how long each of its writes took. None may be refused.
async fn beside_writer(cluster: &Cluster, work: impl Future<Output = ()>) -> Vec<Duration> {
    let (mut writer, mut times) = (log_in(cluster, "postgres").await, Vec::new());
    let keep_writing = async {
        loop {
            let began = cluster.world.now();
            writer.query(WRITE).await.unwrap_or_else(|failure| panic!("the writer got {failure}"));
            times.push(cluster.world.now() - began);
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        never = keep_writing => never,
    }
    times
}

fn whole(statements: &[&str]) -> String {
    format!("BEGIN; INSERT INTO t VALUES (1); {}; {STEP}; COMMIT", statements.join("; "))
}

async fn commits(cluster: &Cluster, user: &str, statements: &[&str]) -> Result<(), Halt> {
    let mut client = log_in(cluster, user).await;
    let send = async {
        for _ in 0..3 {
            client.query(&whole(statements)).await.unwrap_or_else(|failure| panic!("{failure}"));
        }
    };
    beside_writer(cluster, send).await;
    Ok(())
}

#[test]
fn a_whole_transaction_does_not_conflict_on_a_row_that_its_role_may_only_read() {
    holds(20, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            commits(cluster, "clerk", &[READ]).await
        })
    });
}

/// Any commit that has read its database makes it wait for a decision.
#[test]
fn readers_that_run_step_by_step_cost_a_writer_no_more_than_others() {
    holds(6, |cluster| {
        Box::pin(async move {
            set_up(cluster, SECOND).await;
            let beside = async |kinds: [&[&str]; 2]| {
                let keep_reading = async |index: usize| {
                    let mut reader = log_in(cluster, "clerk").await;
                    loop {
                        let request = format!(
                            "BEGIN; INSERT INTO t VALUES (1); {}; COMMIT",
                            kinds[index % 2].join("; ")
                        );
                        reader.query(&request).await.unwrap_or_else(|failure| panic!("{failure}"));
                    }
                };
                let readers = cluster.world.timeout(20 * SECOND, join_all((0..10).map(keep_reading)));
                beside_writer(cluster, async { drop(readers.await) }).await
            };
            let usual = beside([&[READ], &[READ, SLOW]]).await.len();
            let times = beside([&[READ, STEP], &[READ, STEP, SLOW, STEP]]).await;
            let longest = times.iter().max().unwrap();
            assert!(times.len() >= usual, "{} commits of {usual}", times.len());
            assert!(*longest < SECOND / 4, "a write took {longest:?}");
            Ok(())
        })
    });
}

#[test]
#[should_panic(expected = "the writer has kept only")]
fn known_bug_readers_that_write_elsewhere_halve_a_writers_commits() {
    holds(6, |cluster| {
        Box::pin(async move {
            set_up(cluster, SECOND).await;
            let alone = beside_writer(cluster, cluster.sleep(20 * SECOND)).await.len();
            let keep_reading = async |index: usize| {
                let mut reader = log_in(cluster, "clerk").await;
                loop {
                    reader.query(&whole(&[READ, STEP, SLOW][..1 + index % 2 * 2])).await.unwrap();
                }
            };
            let readers = cluster.world.timeout(20 * SECOND, join_all((0..10).map(keep_reading)));
            let commits = beside_writer(cluster, async { drop(readers.await) }).await.len();
            assert!(commits > alone * 2 / 3, "the writer has kept only {commits} commits of {alone}");
            Ok(())
        })
    });
}

#[test]
fn a_whole_transaction_across_databases_does_not_conflict_for_a_slow_step() {
    holds(20, |cluster| {
        Box::pin(async move {
            set_up(cluster, SECOND * 3 / 2).await;
            // The session itself runs the first, and an owner the second.
            commits(cluster, "postgres", &[WRITE, STEP, SLOW]).await?;
            commits(cluster, "postgres", &[WRITE, STEP, &format!("{SLOW}, t")]).await
        })
    });
}

#[test]
fn a_whole_transaction_that_is_slow_does_not_conflict_on_a_row_that_its_role_may_only_read() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, SECOND).await;
            commits(cluster, "clerk", &[READ, STEP, SLOW]).await
        })
    });
}

#[test]
fn a_whole_transaction_across_databases_does_not_conflict_for_a_step_of_seconds() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, 3 * SECOND).await;
            commits(cluster, "postgres", &[WRITE, STEP, SLOW]).await
        })
    });
}

#[test]
fn many_such_transactions_commit_at_once() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let send = async |_| log_in(cluster, "postgres").await.query(&whole(&[WRITE])).await;
            let began = cluster.world.now();
            for sent in join_all((0..200).map(send)).await {
                sent.unwrap_or_else(|failure| panic!("{failure}"));
            }
            println!("200 commits took {:?}", cluster.world.now() - began);
            assert!(cluster.world.now() - began < SECOND);
            Ok(())
        })
    });
}

/// Those between `<` and `>` in the replies to a transaction, which must commit.
async fn marked_numbers(cluster: &Cluster, request: &str) -> Vec<u32> {
    let start = notation::startup(&["user", "postgres", "database", "d1"]);
    let (bytes, mut replies) = ([start, notation::encode(request)].concat(), Vec::new());
    // The network cuts one write in twenty short, and requests that come in pieces are no whole transaction.
    let mut stream = loop {
        let mut stream = cluster.connect(0).unwrap();
        if stream.write(&bytes).await.unwrap() == bytes.len() {
            break stream;
        }
    };
    stream.read_to_end(&mut replies).await.unwrap();
    let replies = String::from_utf8_lossy(&replies);
    let shown = Vec::from_iter(replies.split('<').filter_map(|it| it.split_once('>')?.0.parse::<u32>().ok()));
    assert!(replies.contains("COMMIT"), "{replies:?}");
    shown
}

/// An error's words, a portal's rows and a COPY's must all be those of the commit's own run.
#[test]
fn every_reply_is_revised() {
    holds(10, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let request = format!(
                "Q BEGIN; {WRITE}; SAVEPOINT a | Q SELECT ('<' || n || '>')::int FROM d0.public.t | Q ROLLBACK TO a | \
                 P - SELECT '<' || n || '>' FROM d0.public.t, generate_series(1, 3) | B p - | E p 1 | E p 1 | E p | S | \
                 Q COPY (SELECT '<' || n || '>' FROM d0.public.t) TO STDOUT | \
                 Q SELECT '<' || n || '>' FROM d0.public.t; RELEASE a; {STEP}; SELECT '<' || n || '>' FROM d0.public.t; COMMIT | X"
            );
            let talk = async {
                let shown = marked_numbers(cluster, &request).await;
                assert_eq!(shown, [shown[0]; 7]);
            };
            beside_writer(cluster, talk).await;
            Ok(())
        })
    });
}

/// Its client has heard the first answers, so it cannot run again.
#[test]
#[should_panic(expected = "another transaction changed")]
fn known_bug_a_whole_transaction_conflicts_after_64_mib_of_replies() {
    holds(1, |cluster| Box::pin(commit_after_64_mib_of_replies(cluster, "SELECT n FROM d0.public.t")));
}

#[test]
fn returning_locks_its_row_before_64_mib_of_replies_leave() {
    holds(1, |cluster| Box::pin(commit_after_64_mib_of_replies(cluster, WRITE)));
}

async fn commit_after_64_mib_of_replies(cluster: &Cluster, first: &str) -> Result<(), Halt> {
    set_up(cluster, Duration::ZERO).await;
    let rows = "SELECT repeat('x', 1048576) FROM generate_series(1, 65)";
    let request = whole(&[first, rows, STEP]);
    let pipeline = Vec::from_iter(request.split("; ").map(Statement::new));
    let mut client = log_in(cluster, "postgres").await;
    let send = async {
        client.send(Style::Pipeline, &pipeline).await.unwrap_or_else(|failure| panic!("{failure}"));
    };
    beside_writer(cluster, send).await;
    Ok(())
}

/// A `setval` must not be done twice, and its argument has changed by the commit.
#[test]
#[should_panic(expected = "another transaction changed")]
fn known_bug_a_whole_transaction_conflicts_if_it_waits_for_a_lock_after_a_setval() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let (mut holder, mut client) =
                (log_in(cluster, "postgres").await, log_in(cluster, "postgres").await);
            holder.query("SELECT pg_advisory_lock(1)").await.unwrap();
            let meanwhile = async {
                cluster.sleep(3 * SECOND).await;
                holder.query(WRITE).await.unwrap();
                holder.query("SELECT pg_advisory_unlock(1)").await.unwrap();
            };
            let set = "SELECT setval('d0.public.s', n + 1) FROM d0.public.t";
            let request = whole(&[set, "SELECT pg_advisory_xact_lock(1)"]);
            futures::join!(client.query(&request), meanwhile).0.unwrap_or_else(|failure| panic!("{failure}"));
            Ok(())
        })
    });
}

/// How many there are changes with the row too. The last statement's are hidden by a setting that ends before COMMIT.
#[test]
fn notices_are_those_of_the_run_that_commits() {
    holds(4, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let tell = "CREATE FUNCTION d0.public.tell(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN \
                FOR i IN 1..n % 3 LOOP RAISE NOTICE '<%>', n; END LOOP; RETURN '<' || n || '>'; END $$";
            log_in(cluster, "postgres").await.query(tell).await.unwrap();
            let call = "SELECT d0.public.tell(n) FROM d0.public.t";
            let request = whole(&[
                call,
                STEP,
                "SET client_min_messages = error",
                call,
                STEP,
                "RESET client_min_messages",
            ]);
            let talk = async {
                for _ in 0..12 {
                    let shown = marked_numbers(cluster, &format!("Q {request} | X")).await;
                    assert_eq!(shown, vec![shown[0]; 2 + shown[0] as usize % 3]);
                }
            };
            beside_writer(cluster, talk).await;
            Ok(())
        })
    });
}

/// A drop that finds no roles has no grants to take away, and commits only if there are still none.
#[test]
fn a_drop_runs_again_if_it_meets_the_first_role() {
    holds(5, |cluster| {
        Box::pin(async move {
            let (mut one, mut other) = (log_in(cluster, "postgres").await, log_in(cluster, "postgres").await);
            one.query("CREATE DATABASE spare").await.unwrap();
            let drop = async {
                cluster.sleep(cluster.dice.up_to(SECOND / 10)).await;
                one.query("DROP DATABASE spare").await
            };
            let (created, dropped) = futures::join!(other.query("CREATE USER clerk"), drop);
            created.unwrap();
            dropped.map(|_| ()).map_err(|failure| Halt::Wrong(format!("the drop got {failure}")))
        })
    });
}

/// `d0` with its busy row, and merchants that have a table each. Returns a connection to `postgres`.
async fn add_merchants(cluster: &Cluster, count: usize) -> Client {
    set_up(cluster, Duration::ZERO).await;
    let mut client = cluster.log_in(0).await.unwrap();
    for name in (0..count).map(|number| format!("m{number}")) {
        client
            .query(&format!("CREATE DATABASE {name}; CREATE TABLE {name}.public.t AS SELECT 0 AS n"))
            .await
            .unwrap();
    }
    client
}

#[test]
fn a_whole_report_does_not_conflict_over_its_joins_and_lists() {
    holds(4, |cluster| {
        Box::pin(async move {
            let (mut client, dice) = (add_merchants(cluster, 24).await, &cluster.dice);
            let statement = |number: usize, kinds| match dice.within(kinds) {
                0 => "SELECT count(*) FROM pg_database".to_owned(),
                1 => format!("SELECT count(*) FROM pg_database WHERE datname = 'm{number}'"),
                2 => READ.to_owned(),
                3..6 => format!("TABLE m{number}.public.t"),
                _ => format!(
                    "SELECT max(busy.n) FROM m{number}.public.t own JOIN d0.public.t busy ON busy.n >= own.n"
                ),
            };
            let report = async {
                // The last has only joins, each of which sends its own statements.
                for (length, first_kind) in [(2, 0), (3, 0), (4, 0), (8, 0), (24, 0), (24, 6)] {
                    let all = Vec::from_iter(
                        (0..length).map(|it| statement(it, first_kind..12)).chain([READ.to_owned()]),
                    );
                    let style = dice.pick(&[Style::Text, Style::Pipeline]);
                    let answers = client.send(style, &Vec::from_iter(all.iter().map(Statement::new))).await;
                    let answers = answers.unwrap_or_else(|failure| panic!("{all:?} got {failure}"));
                    let of_busy_row = all.iter().zip(&answers).filter(|(sql, _)| sql.contains("d0"));
                    let seen = Vec::from_iter(of_busy_row.map(|(_, answer)| answer.rows[0].integer(0)));
                    assert!(seen.iter().all(|it| *it == seen[0]), "{all:?} saw {seen:?}");
                }
            };
            beside_writer(cluster, report).await;
            Ok(())
        })
    });
}

const BRING: &str = "INSERT INTO t SELECT n FROM d0.public.t";

const BRING_BACK: &str = "UPDATE d0.public.t SET n = n + (SELECT count(*) FROM t)";

/// Sends each request a few times, beside the writer and beside open transactions that write both tables. Those two must get
/// no error, and not wait for long. Returns the requests' errors.
async fn join_beside_writers(cluster: &Cluster, requests: &[&str]) -> Vec<String> {
    set_up(cluster, Duration::ZERO).await;
    let send = async |request: &&str| {
        let (mut client, mut errors) = (log_in(cluster, "postgres").await, Vec::new());
        for _ in 0..4 {
            errors
                .extend(client.query(request).await.err().map(|failure| failure.code().unwrap().to_owned()));
        }
        errors
    };
    let open = async {
        let mut client = log_in(cluster, "postgres").await;
        for sql in ["BEGIN", WRITE, "INSERT INTO t VALUES (0)", "COMMIT"].iter().cycle() {
            client.query(sql).await.unwrap_or_else(|failure| panic!("{sql} got {failure}"));
        }
    };
    let mut errors = Vec::new();
    let work = async {
        tokio::select! {
            biased;
            all = join_all(requests.iter().map(send)) => errors = all.concat(),
            () = open => {}
        }
    };
    let longest = beside_writer(cluster, work).await.into_iter().max().unwrap();
    assert!(longest < 3 * SECOND, "a write took {longest:?}");
    errors
}

#[test]
fn a_whole_write_commits_though_it_joins_a_busy_row() {
    holds(6, |cluster| {
        Box::pin(async move {
            let errors = join_beside_writers(cluster, &[BRING, BRING, &format!("{BRING}; {WRITE}")]).await;
            assert!(errors.is_empty(), "{errors:?}");
            Ok(())
        })
    });
}

/// It holds the table that the open transactions write second, and then waits for their row. So it gives way each time.
#[test]
#[should_panic(expected = "it has conflicted")]
fn known_bug_a_whole_write_conflicts_if_it_joins_against_the_order_of_open_ones() {
    holds(40, |cluster| {
        Box::pin(async move {
            let errors = join_beside_writers(cluster, &[BRING_BACK]).await;
            assert!(errors.iter().all(|it| it == "40001"), "{errors:?}");
            assert!(errors.is_empty(), "it has conflicted");
            Ok(())
        })
    });
}

/// It has no right to keep that row's writers waiting.
#[test]
#[should_panic(expected = "another transaction changed")]
fn known_bug_a_whole_write_conflicts_if_it_joins_a_busy_row_that_its_role_may_only_read() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            commits(cluster, "clerk", &[BRING]).await
        })
    });
}

/// A client that has conflicted over a list goes on to another transaction, which moves before it lists.
#[test]
fn a_list_that_was_made_ahead_is_not_given_after_a_move() {
    holds(2, |cluster| {
        Box::pin(async move {
            let (mut client, mut other) =
                (add_merchants(cluster, 1).await, log_in(cluster, "postgres").await);
            let list = "SELECT count(*) FROM pg_database WHERE datname LIKE 'm%'";
            client.query(&format!("BEGIN; {READ}")).await.unwrap();
            other.query(WRITE).await.unwrap();
            assert_eq!(client.query(list).await.unwrap_err().code(), Some("40001"));
            client.query("ROLLBACK").await.unwrap();
            client.query(&format!("BEGIN; {READ}")).await.unwrap();
            other.query("CREATE DATABASE m1; UPDATE m0.public.t SET n = 2").await.unwrap();
            let moved = client.query("TABLE m0.public.t").await.unwrap()[0].rows[0].integer(0);
            let listed = client.query(list).await.unwrap()[0].rows[0].integer(0);
            assert_eq!((moved, listed), (Some(2), Some(2)));
            Ok(())
        })
    });
}

#[test]
fn a_whole_transaction_runs_again_if_a_busy_row_decides_a_key_of_another_database() {
    holds(4, |cluster| {
        Box::pin(async move {
            let mut client = add_merchants(cluster, 1).await;
            let tables = "CREATE TABLE m0.public.users (id int PRIMARY KEY); INSERT INTO m0.public.users SELECT generate_series(0, 999);
                CREATE TABLE d0.public.tickets (assignee int REFERENCES m0.public.users DEFERRABLE INITIALLY DEFERRED)";
            client.query(tables).await.unwrap();
            let assign = async |node| {
                let mut client = cluster.log_in_to(node, "d0").await.unwrap();
                for _ in 0..5 {
                    let request = "UPDATE t SET n = n + 1; INSERT INTO tickets SELECT n FROM t";
                    client.query(request).await.unwrap_or_else(|failure| panic!("{failure}"));
                }
            };
            join_all(cluster.machines().map(assign)).await;
            Ok(())
        })
    });
}
