//! The meetings that have gone wrong, each in its shortest form.

use std::time::Duration;

use super::{connect, exchange, must, say};
use crate::{READ, SECOND, STEP, WRITE, beside_writer, holds, set_up};

#[test]
fn a_rollback_after_a_question_keeps_what_came_before_its_savepoint() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let line = &mut connect(cluster, 0, "d1").await;
            let act =
                "CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.who = ann; END'";
            must(line, act).await;
            must(line, "BEGIN; INSERT INTO t VALUES (1)").await;
            let items = "SAVEPOINT item; INSERT INTO t VALUES (2); RELEASE item; SAVEPOINT item; SELECT act(); SELECT 1";
            let expected = "C(SAVEPOINT) C(INSERT 0 1) C(RELEASE) C(SAVEPOINT) E(40001) Z(E)";
            let replies = say(line, items).await;
            must(line, "ROLLBACK TO item; COMMIT").await;
            assert_eq!(must(line, "TABLE t ORDER BY 1").await, "D(1) D(2) C(SELECT 2) Z(I)");
            assert_eq!(replies, expected);
            Ok(())
        })
    });
}

#[test]
fn a_rollback_in_the_first_query_gives_up_its_locks() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let (line, other) = (&mut connect(cluster, 0, "d0").await, &mut connect(cluster, 1, "d0").await);
            must(line, "BEGIN; SAVEPOINT a; SELECT FROM t FOR UPDATE; ROLLBACK TO a").await;
            cluster.sleep(SECOND).await;
            must(other, "SELECT FROM t FOR UPDATE NOWAIT").await;
            Ok(())
        })
    });
}

/// Only the cursor's last row shows the writer's counter, far beyond its first window.
#[test]
fn a_held_cursor_shows_the_moment_at_which_its_transaction_commits() {
    holds(3, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let line = &mut connect(cluster, 0, "d0").await;
            let declare = "DECLARE held CURSOR WITH HOLD FOR \
                SELECT CASE i WHEN 9 THEN n::text ELSE repeat('x', 30000) END FROM t, generate_series(1, 9) i";
            let talk = async {
                for last in [WRITE.replace("n + 1", "n"), READ.into()] {
                    let committed = must(line, &format!("BEGIN; {declare}; {last}; COMMIT")).await;
                    let fetched = must(line, "MOVE 8 held; FETCH held; CLOSE held").await;
                    let row =
                        |replies: &str| replies.split(' ').find(|it| it.starts_with("D(")).map(String::from);
                    assert_eq!(row(&fetched), row(&committed), "{last}");
                }
            };
            beside_writer(cluster, talk).await;
            Ok(())
        })
    });
}

#[test]
fn a_portal_that_is_read_between_writes_is_revised_whole() {
    holds(3, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let line = &mut connect(cluster, 0, "d1").await;
            let run = |sql| format!("P - {sql} | B - - | E -");
            let [begin, insert, savepoint, commit] =
                ["BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT a", "COMMIT"].map(run);
            let query = "P - SELECT n FROM d0.public.t, generate_series(1, 3) | B p - | E p 1 | E p 1";
            let talk = async {
                for more in [String::new(), format!("{savepoint} | {insert} | ")] {
                    let requests = format!("{begin} | {query} | {insert} | E p | {more}{commit} | S");
                    let replies = cluster.world.timeout(10 * SECOND, exchange(line, &requests)).await;
                    let replies = replies.expect("the replies are messages").concat();
                    let rows = Vec::from_iter(replies.iter().filter(|it| it.starts_with('D')));
                    assert!(rows == [rows[0]; 3] && replies.contains(&"C(COMMIT)".into()), "{replies:?}");
                }
            };
            beside_writer(cluster, talk).await;
            Ok(())
        })
    });
}

/// The owner dies at another moment of the transaction in each seed.
#[test]
fn no_answer_of_a_first_run_comes_with_an_unknown_outcome() {
    static DOUBTS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    holds(12, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let owner = cluster.owner(0).unwrap();
            let bill = async |_| {
                let line = &mut connect(cluster, (owner + 1) % 3, "d0").await;
                loop {
                    let replies = say(line, &format!("BEGIN; {WRITE}; {STEP}; COMMIT")).await;
                    if replies.contains("E(40003)") {
                        assert_eq!(replies, "C(BEGIN) E(40003) Z(E)");
                        assert_eq!(say(line, "COMMIT").await, "E(40003) Z(I)");
                        DOUBTS.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                    }
                    if replies.contains("E(") {
                        return;
                    }
                }
            };
            let kill = async {
                cluster.sleep(SECOND + cluster.dice.up_to(SECOND)).await;
                cluster.kill(owner);
            };
            let billing = cluster.world.timeout(10 * SECOND, futures::future::join_all((0..4).map(bill)));
            futures::join!(billing, kill);
            cluster.join(owner).await;
            Ok(())
        })
    });
    assert!(DOUBTS.load(std::sync::atomic::Ordering::Relaxed) > 0);
}

#[test]
fn a_wait_for_an_advisory_lock_ends_when_its_node_has_been_replaced() {
    holds(2, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let owner = cluster.owner(0).unwrap();
            let sleeper = (owner + 1) % 3;
            let (holder, waiter) =
                (&mut connect(cluster, owner, "d0").await, &mut connect(cluster, sleeper, "d0").await);
            must(holder, "SELECT pg_advisory_lock(1)").await;
            waiter.send("Q SET statement_timeout = 0; SELECT pg_advisory_lock(1)").await.unwrap();
            cluster.sleep(2 * SECOND).await;
            cluster.pause(sleeper);
            cluster.denounce(sleeper);
            cluster.sleep(20 * SECOND).await;
            cluster.wake(sleeper);
            cluster.sleep(10 * SECOND).await;
            must(holder, "SELECT pg_advisory_unlock(1)").await;
            let replies = cluster.world.timeout(5 * SECOND, waiter.read_through("Z")).await;
            assert_eq!(replies.expect("it still waits").unwrap().join(" "), "C(SET) E(40001) Z(I)");
            must(waiter, "SELECT pg_advisory_lock(1)").await;
            Ok(())
        })
    });
}

#[test]
fn a_statement_of_many_steps_has_one_timeout() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, SECOND / 2).await;
            let line = &mut connect(cluster, 0, "postgres").await;
            let define = "CREATE PROCEDURE waits() LANGUAGE plpgsql AS $$ BEGIN FOR round IN 1..40 LOOP \
                EXECUTE 'UPDATE d0.t SET n = 1'; END LOOP; END $$";
            must(line, define).await;
            must(line, "SET statement_timeout = '2s'").await;
            let declare =
                "DECLARE c CURSOR FOR SELECT repeat('x', 100000) FROM d0.t, generate_series(1, 400)";
            must(line, &format!("BEGIN; {declare}")).await;
            assert_eq!(say(line, "MOVE ALL c").await, "E(57014) Z(E)");
            must(line, "ROLLBACK").await;
            let holder = &mut connect(cluster, 1, "d0").await;
            must(holder, "BEGIN; SELECT FROM t FOR UPDATE").await;
            let began = cluster.world.now();
            assert_eq!(say(line, "CALL waits()").await, "E(57014) Z(I)");
            assert!(cluster.world.now() - began < 4 * SECOND, "it took {:?}", cluster.world.now() - began);
            Ok(())
        })
    });
}

#[test]
fn an_error_that_a_function_raises_is_checked_at_commit_whatever_its_code() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let (line, other) = (&mut connect(cluster, 0, "d1").await, &mut connect(cluster, 1, "d1").await);
            let check = "CREATE FUNCTION refuse(code text) RETURNS void LANGUAGE plpgsql AS \
                'BEGIN IF NOT EXISTS (SELECT FROM t WHERE n = 1) THEN RAISE USING ERRCODE = code; END IF; END'";
            must(line, check).await;
            for code in ["55P03", "40P01"] {
                must(line, "DELETE FROM t; COMMIT; BEGIN; SAVEPOINT a").await;
                assert_eq!(say(line, &format!("SELECT refuse('{code}')")).await, format!("E({code}) Z(E)"));
                must(line, "ROLLBACK TO a; INSERT INTO t VALUES (2)").await;
                must(other, "INSERT INTO t VALUES (1)").await;
                assert_eq!(say(line, "COMMIT").await, "E(40001) Z(I)", "{code}");
            }
            Ok(())
        })
    });
}

/// As pg_dump does, in a cluster that has no roles.
#[test]
fn a_reader_that_asks_again_whether_a_database_exists_keeps_its_snapshot() {
    holds(1, |cluster| {
        Box::pin(async move {
            let (line, other) = (&mut connect(cluster, 0, "d1").await, &mut connect(cluster, 1, "d1").await);
            must(line, "BEGIN READ ONLY; SELECT count(*) FROM pg_class").await;
            must(line, "SELECT count(*) FROM pg_roles").await;
            must(other, "CREATE TABLE newer (n int)").await;
            must(line, "SELECT count(*) FROM pg_roles").await;
            Ok(())
        })
    });
}

#[test]
fn a_transaction_that_has_rolled_back_its_only_lock_outlasts_a_handover() {
    holds(2, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let owner = cluster.owner(0).unwrap();
            let line = &mut connect(cluster, (owner + 1) % 3, "d0").await;
            for query in ["BEGIN; SAVEPOINT a", "SELECT FROM t FOR UPDATE", "ROLLBACK TO a"] {
                must(line, query).await;
            }
            cluster.sleep(SECOND).await;
            cluster.shut_down(owner).await;
            must(line, READ).await;
            must(line, "COMMIT").await;
            cluster.join(owner).await;
            Ok(())
        })
    });
}

#[test]
fn a_stable_default_sees_no_row_of_a_copy_that_comes_in_pieces() {
    holds(1, |cluster| {
        Box::pin(async move {
            let line = &mut connect(cluster, 0, "d1").await;
            let define = "CREATE TABLE orders (id serial, note text, batch int); \
                CREATE FUNCTION next_batch() RETURNS int STABLE LANGUAGE plpgsql AS \
                'BEGIN RETURN (SELECT coalesce(max(batch), 0) + 1 FROM orders); END'; \
                ALTER TABLE orders ALTER batch SET DEFAULT next_batch()";
            must(line, define).await;
            let (mut loader, file) =
                (cluster.log_in_to(0, "d1").await.unwrap(), ("x".repeat(30_000) + "\n").repeat(100));
            for (before, after) in [("", ""), ("BEGIN", "COMMIT")] {
                loader.query(before).await.unwrap();
                loader.copy_in("COPY orders (note) FROM STDIN", file.as_bytes()).await.unwrap();
                loader.query(after).await.unwrap();
            }
            let batches =
                must(line, "SELECT batch, count(DISTINCT id) FROM orders GROUP BY 1 ORDER BY 1").await;
            assert_eq!(batches, "D(1,100) D(2,100) C(SELECT 2) Z(I)");
            Ok(())
        })
    });
}

#[test]
fn a_transaction_that_waits_for_a_lock_on_its_schema_reads_what_the_holder_wrote() {
    holds(1, |cluster| {
        Box::pin(async move {
            set_up(cluster, Duration::ZERO).await;
            let (holder, waiter) =
                (&mut connect(cluster, 0, "d0").await, &mut connect(cluster, 1, "d0").await);
            let lock = "BEGIN; SELECT pg_advisory_xact_lock(hashtext(current_schema()))";
            must(holder, lock).await;
            let write = async {
                cluster.sleep(2 * SECOND).await;
                must(holder, &format!("{WRITE}; COMMIT")).await
            };
            let read = async {
                must(waiter, lock).await;
                must(waiter, READ).await
            };
            assert_eq!(futures::join!(write, read).1, "D(1) C(SELECT 1) Z(T)");
            Ok(())
        })
    });
}
