//! Locks where they meet stored code, errors, deferred work and the second run at COMMIT.

mod claims;
mod cycles;
mod failed_commits;
mod leavers;
mod ledgers;
mod new_tables;
mod payments;
mod sequences;
mod slow_writers;

use futures::join;
use lab::client::{Connection, Login};
use sim::Cluster;

use super::{Client, LOCK, SECOND, ask, on_three_nodes};

/// Two connections, once the first has run this.
async fn two_after(cluster: &Cluster, set_up: &str) -> (Client, Client) {
    let (mut first, second) = (Client::new(cluster, 1).await, Client::new(cluster, 2).await);
    assert_eq!(first.say(&format!("CREATE TABLE noise (n int); {set_up}")).await, "");
    (first, second)
}

fn function(head: &str, returns: &str, body: &str) -> String {
    format!("CREATE FUNCTION {head} RETURNS {returns} LANGUAGE plpgsql AS $$ BEGIN {body}; END $$")
}

/// So that COMMIT has to run its statements again.
async fn disturb(cluster: &Cluster) {
    assert_eq!(ask(cluster, "INSERT INTO shop.noise VALUES (1)").await, "");
}

/// The answers of a query that must wait for `holder`, and of the query with which the holder ends.
async fn behind(cluster: &Cluster, waiter: (&mut Client, &str), holder: (&mut Client, &str)) -> [String; 2] {
    let end = async {
        cluster.sleep(3 * SECOND).await;
        holder.0.say(holder.1).await
    };
    join!(waiter.0.say(waiter.1), end).into()
}

const SET_TO_500: &str = "UPDATE balance SET cents = 500; COMMIT";
const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY)";
const NEXT_JOB: &str = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

#[test]
fn a_replay_that_goes_another_way_skips_no_free_row() {
    let by_key = "SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1";
    for (moment, claim) in [("AFTER", NEXT_JOB), ("BEFORE", NEXT_JOB), ("AFTER", by_key)] {
        // The first run takes no row or one, and the replay needs one more.
        for (amounts, other, expected) in [("(60)", 60, "80:2"), ("(110), (60)", 35, "95:1")] {
            on_three_nodes(async |cluster| {
                let top_up = format!(
                    "UPDATE balance SET cents = cents - NEW.cents;
                    IF (SELECT cents FROM balance) < 0 THEN
                        DELETE FROM jobs WHERE id = ({claim});
                        IF FOUND THEN UPDATE balance SET cents = cents + 100; END IF;
                    END IF;
                    RETURN NEW"
                );
                let set_up = format!(
                    "{JOBS}; INSERT INTO jobs VALUES (1), (2), (3); CREATE TABLE spent (cents int); {};
                    CREATE TRIGGER top_up {moment} INSERT ON spent FOR EACH ROW EXECUTE FUNCTION top_up()",
                    function("top_up()", "trigger", &top_up)
                );
                let (mut first, mut second) = two_after(cluster, &set_up).await;
                first.say("BEGIN").await;
                assert_eq!(first.say(&format!("INSERT INTO spent VALUES {amounts}")).await, "");
                assert_eq!(second.say(&format!("INSERT INTO spent VALUES ({other})")).await, "");
                assert_eq!(first.say("COMMIT").await, "", "{moment} {claim} {amounts}");
                let stored = "SELECT cents || ':' || (SELECT count(*) FROM jobs) FROM balance";
                assert_eq!(first.say(stored).await, expected, "{moment} {claim}");
            });
        }
    }
}

#[test]
fn a_function_in_sql_locks_though_its_value_is_not_used() {
    on_three_nodes(async |cluster| {
        let set_up =
            "CREATE FUNCTION hold() RETURNS int LANGUAGE sql AS 'SELECT cents FROM balance FOR UPDATE'";
        let (mut first, mut second) = two_after(cluster, set_up).await;
        for call in [
            "SELECT 1 FROM hold()",
            "DO $$ BEGIN PERFORM 1 FROM hold(); END $$",
            "SELECT count(*) FROM (SELECT hold()) s",
        ] {
            first.say("BEGIN").await;
            first.say(call).await;
            assert!(
                second.say("SELECT cents FROM balance FOR UPDATE NOWAIT").await.contains("55P03"),
                "{call}"
            );
            first.say("COMMIT").await;
        }
    });
}

#[test]
fn one_statement_stores_nothing_that_rests_on_skipping_a_free_row() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await;
        let spend = "WITH spent AS (UPDATE balance SET cents = cents - 60) DELETE FROM jobs WHERE id = \
            (SELECT id FROM jobs WHERE id <= (SELECT count(*) FROM noise) LIMIT 1 FOR UPDATE SKIP LOCKED)";
        first.say("BEGIN").await;
        assert_eq!(first.say(spend).await, "");
        second.say("INSERT INTO noise VALUES (1)").await;
        assert_eq!(first.say("COMMIT").await, "40001");
    });
}

#[test]
fn workers_keep_what_they_were_told_when_jobs_come_and_go() {
    on_three_nodes(async |cluster| {
        let claim = function(
            "claim(key int)",
            "bool",
            "INSERT INTO noise VALUES (key); RETURN pg_try_advisory_xact_lock(key)",
        );
        let (mut worker, mut other) = two_after(cluster, &format!("{JOBS}; {claim}")).await;
        let batch = "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 9 FOR UPDATE SKIP LOCKED) RETURNING id";
        for (told, new_job) in [("", 5), ("5", 4)] {
            assert_eq!(worker.say(&format!("BEGIN; {batch}")).await, told);
            other.say(&format!("INSERT INTO jobs VALUES ({new_job})")).await;
            assert_eq!(worker.say("COMMIT").await, "");
        }
        assert_eq!(other.say("BEGIN; SELECT claim(1)").await, "t");
        assert_eq!(worker.say("BEGIN; SELECT claim(1)").await, "f");
        assert_eq!([other.say("COMMIT").await, worker.say("COMMIT").await], ["", ""]);
    });
}

#[test]
fn a_move_to_a_newer_snapshot_hands_out_no_job_without_its_lock() {
    for next in [NEXT_JOB, "SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1"] {
        on_three_nodes(async |cluster| {
            let body = format!("INSERT INTO noise VALUES (0); INSERT INTO noise {next}");
            let (mut first, mut second) =
                two_after(cluster, &format!("{JOBS}; {}", function("claim()", "void", &body))).await;
            first.say("BEGIN").await;
            assert_eq!(first.say("SELECT claim()").await, "");
            assert_eq!(second.say("INSERT INTO jobs VALUES (1); UPDATE balance SET cents = 1").await, "");
            first.say("SELECT cents FROM balance FOR UPDATE").await;
            let jobs =
                [first.say("SELECT max(n) FROM noise").await, second.say(&format!("BEGIN; {next}")).await];
            assert_ne!(jobs, ["1", "1"], "{next}");
        });
    }
}

#[test]
fn a_job_that_has_failed_can_be_recorded() {
    for claim in [NEXT_JOB, "SELECT 1 WHERE pg_try_advisory_xact_lock(1)"] {
        on_three_nodes(async |cluster| {
            let work =
                function("work()", "void", &format!("IF EXISTS ({claim}) THEN RAISE 'declined'; END IF"));
            let (mut worker, _) =
                two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1); {work}")).await;
            assert_eq!(worker.say("BEGIN; SAVEPOINT s; SELECT work()").await, "P0001");
            assert_eq!(worker.say("ROLLBACK TO s; UPDATE balance SET cents = 0").await, "");
            assert_eq!(ask(cluster, "INSERT INTO shop.jobs VALUES (0)").await, "");
            assert_eq!(worker.say("COMMIT").await, "");
        });
    }
}

#[test]
fn code_raises_no_error_before_it_has_its_lock() {
    let check = "IF (SELECT cents FROM balance FOR UPDATE) < 300 THEN RAISE 'too little'; END IF; \
        INSERT INTO receipts DEFAULT VALUES; RETURN 'paid'";
    for body in [check.into(), format!("{check}; EXCEPTION WHEN raise_exception THEN RETURN 'declined'")] {
        for opening in ["", "BEGIN", "BEGIN; TABLE noise", "BEGIN; TABLE mill.public.balance"] {
            on_three_nodes(async |cluster| {
                let (mut holder, mut payer) = two_after(
                    cluster,
                    &format!("CREATE TABLE receipts (id serial); {}", function("pay()", "text", &body)),
                )
                .await;
                holder.say(LOCK).await;
                payer.say(&format!("SELECT 1; {opening}")).await;
                let told = behind(cluster, (&mut payer, "SELECT pay()"), (&mut holder, SET_TO_500)).await;
                assert_eq!(told, ["paid", ""], "{opening}");
                payer.say("ROLLBACK; UPDATE balance SET cents = 0").await;
                payer.say(&format!("SELECT 1; {opening}")).await;
                holder.say("UPDATE balance SET cents = 500").await;
                assert_eq!(payer.say("SELECT pay()").await, "paid", "{opening}");
            });
        }
    }
}

#[test]
fn what_a_handler_made_of_a_busy_row_stands_at_commit() {
    for wish in ["PERFORM FROM balance FOR UPDATE NOWAIT", "UPDATE balance SET cents = 1", "LOCK balance"] {
        on_three_nodes(async |cluster| {
            let body = format!("{wish}; RETURN 'free'; EXCEPTION WHEN lock_not_available THEN RETURN 'busy'");
            let (mut holder, mut worker) = two_after(cluster, &function("attempt()", "text", &body)).await;
            worker.say("SET lock_timeout = '1s'").await;
            holder.say(LOCK).await;
            assert_eq!(worker.say("SELECT attempt()").await, "busy", "{wish}");
            worker.say("BEGIN").await;
            assert_eq!(worker.say("INSERT INTO noise VALUES (1); SELECT attempt()").await, "busy", "{wish}");
            assert_eq!([holder.say(SET_TO_500).await, worker.say("COMMIT").await], ["", ""], "{wish}");
            assert_eq!(worker.say("TABLE balance").await, "500");
        });
    }
}

#[test]
fn no_kind_of_commit_changes_a_locked_row() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "CREATE TABLE many (id int PRIMARY KEY, n int); INSERT INTO many SELECT generate_series(1, 20000), 0;
            CREATE TABLE entries (n int); {};
            CREATE CONSTRAINT TRIGGER post AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post()",
            function("post()", "trigger", "UPDATE many SET n = n + 1 WHERE id = 20000; RETURN NULL")
        );
        let (mut holder, mut writer) = two_after(cluster, &set_up).await;
        let large =
            format!("BEGIN; UPDATE many SET n = n + 1 WHERE id > 18000 AND '{}' > ''", "x".repeat(40_000));
        for (round, (earlier, last)) in [
            ("SELECT 1", "INSERT INTO entries VALUES (1)"),
            ("BEGIN; INSERT INTO entries VALUES (1)", "COMMIT"),
            ("BEGIN; UPDATE many SET n = n + 1", "COMMIT"),
            (&large, "COMMIT"),
        ]
        .into_iter()
        .enumerate()
        {
            writer.say(earlier).await;
            assert_eq!(
                holder.say("BEGIN; SELECT n FROM many WHERE id = 20000 FOR UPDATE").await,
                (11 * round).to_string()
            );
            let end = "UPDATE many SET n = n + 10 WHERE id = 20000; COMMIT";
            assert_eq!(behind(cluster, (&mut writer, last), (&mut holder, end)).await, ["", ""], "{round}");
        }
    });
}

#[test]
fn a_deferred_key_locks_its_parent_only_at_commit() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "{JOBS}; INSERT INTO jobs VALUES (1); CREATE TABLE logs (job int REFERENCES jobs INITIALLY DEFERRED)"
        );
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for client in [&mut first, &mut second] {
            client.say("BEGIN").await;
            assert_eq!(client.say("INSERT INTO logs VALUES (1)").await, "");
        }
        assert_eq!(first.say("SELECT id FROM jobs FOR UPDATE NOWAIT").await, "1");
        let told = behind(
            cluster,
            (&mut second, "COMMIT"),
            (&mut first, "DELETE FROM logs; DELETE FROM jobs; COMMIT"),
        )
        .await;
        assert_eq!(told, ["23503", ""]);
    });
}

#[test]
fn the_next_holder_of_a_table_sees_what_the_last_has_done() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "").await;
        let lock = "BEGIN; LOCK balance IN SHARE UPDATE EXCLUSIVE MODE";
        first.say(lock).await;
        assert_eq!(behind(cluster, (&mut second, lock), (&mut first, SET_TO_500)).await, ["", ""]);
        assert_eq!(second.say("TABLE balance").await, "500");
    });
}

#[test]
fn a_lock_lasts_as_long_as_its_transaction() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut other) = two_after(cluster, "").await;
        holder.say(&format!("SET idle_in_transaction_session_timeout = 0; {LOCK}")).await;
        cluster.sleep(660 * SECOND).await;
        assert_eq!(other.say("SELECT cents FROM balance FOR UPDATE NOWAIT").await, "55P03");
        assert_eq!(holder.say(SET_TO_500).await, "");
    });
}

#[test]
fn a_cursor_that_takes_advisory_locks_gives_all_its_rows() {
    on_three_nodes(async |cluster| {
        let (mut worker, mut other) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs SELECT generate_series(1, 400)")).await;
        let declare = "BEGIN; DECLARE c CURSOR FOR SELECT 'x', repeat('y', 600) FROM jobs WHERE";
        worker.say(&format!("{declare} pg_try_advisory_xact_lock(id)")).await;
        assert_eq!(worker.say("FETCH ALL c").await.len(), 400);
        assert_eq!(other.say("SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id)").await, "");
        worker
            .say(&format!(
                "ROLLBACK; {declare} CASE WHEN id < 300 THEN true ELSE pg_try_advisory_xact_lock(id) END"
            ))
            .await;
        assert_eq!(worker.say("FETCH ALL c").await, "0A000");
    });
}

#[test]
fn a_read_of_the_past_is_given_no_advisory_lock() {
    on_three_nodes(async |cluster| {
        let (mut reader, _) =
            two_after(cluster, &function("claim()", "bool", "RETURN pg_try_advisory_xact_lock(1)")).await;
        reader.say("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()").await;
        assert_eq!(reader.say("SELECT claim()").await, "0A000");
    });
}

#[test]
fn a_replay_reads_the_same_clock() {
    on_three_nodes(async |cluster| {
        let (mut writer, _) =
            two_after(cluster, "CREATE TABLE events (at timestamptz DEFAULT clock_timestamp())").await;
        let event = "INSERT INTO events DEFAULT VALUES RETURNING at";
        writer.say(&format!("{LOCK}; {event}; SAVEPOINT s; {event}")).await;
        disturb(cluster).await;
        assert_eq!(writer.say("COMMIT; SELECT count(DISTINCT at) FROM events").await, "2");
    });
}

#[test]
fn returning_locks_its_row_before_an_advisory_lock_in_the_first_query() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut writer) = two_after(cluster, "").await;
        holder.say("BEGIN; UPDATE balance SET cents = cents - 1 RETURNING cents; SELECT pg_advisory_xact_lock(1)").await;
        let told =
            behind(cluster, (&mut writer, "UPDATE balance SET cents = 0"), (&mut holder, "COMMIT")).await;
        assert_eq!(told, ["", ""], "the holder has lost its row");
    });
}

#[test]
fn returning_locks_its_row_in_a_pipeline_that_follows_an_unnamed_commit() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut writer) = two_after(cluster, "").await;
        holder.say("BEGIN").await;
        let claim =
            ["UPDATE balance SET cents = cents - 1 RETURNING cents", "SELECT pg_advisory_xact_lock(1)"];
        for pipeline in [&["COMMIT AND CHAIN"][..], &claim] {
            let statements = Vec::from_iter(pipeline.iter().copied().map(lab::client::Statement::new));
            holder.0.send(lab::client::Style::Pipeline, &statements).await.unwrap();
        }
        let told =
            behind(cluster, (&mut writer, "UPDATE balance SET cents = 0"), (&mut holder, "COMMIT")).await;
        assert_eq!(told, ["", ""], "the holder has lost its row");
    });
}

#[test]
fn the_next_holder_sees_what_a_whole_transaction_did_under_the_lock() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "").await;
        second.say("BEGIN; TABLE balance").await;
        first.say(&format!("{LOCK}; INSERT INTO noise VALUES (1); COMMIT")).await;
        second.say("SELECT FROM balance FOR UPDATE").await;
        assert_eq!(second.say("SELECT count(*) FROM noise").await, "1", "it has read from before its lock");
    });
}

#[test]
fn locks_through_a_partition_and_its_parent_meet_without_a_key() {
    on_three_nodes(async |cluster| {
        let set_up = "CREATE TABLE whole (id int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF whole DEFAULT; \
            INSERT INTO whole VALUES (1)";
        let (mut first, mut second) = two_after(cluster, set_up).await;
        assert_eq!(first.say("BEGIN; SELECT id FROM whole FOR UPDATE").await, "1");
        assert_eq!(
            second.say("SELECT id FROM part FOR UPDATE NOWAIT").await,
            "55P03",
            "the row has two holders"
        );
    });
}

#[test]
fn a_role_that_may_only_read_is_refused_a_row_lock() {
    on_three_nodes(async |cluster| {
        let (mut writer, _) = two_after(cluster, "").await;
        assert_eq!(ask(cluster, "CREATE USER clerk; GRANT SELECT ON DATABASE shop TO clerk").await, "");
        cluster.sleep(5 * SECOND).await;
        let login = Login { user: "clerk".into(), database: "shop".into(), ..Login::default() };
        let mut reader = Client(Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap());
        let told = [reader.say(LOCK).await, writer.say("SELECT cents FROM balance FOR UPDATE NOWAIT").await];
        assert_eq!(told, ["42501", "100"]);
    });
}

#[test]
fn a_definition_waits_for_lock_table() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut other) = two_after(cluster, "").await;
        other.say("SET lock_timeout = '1s'").await;
        for definition in [
            "ALTER TABLE noise ADD note text",
            "CREATE INDEX ON noise (n)",
            "TRUNCATE noise",
            "DO $$ BEGIN DROP TABLE noise; END $$",
        ] {
            assert_eq!(holder.say("BEGIN; LOCK noise IN ROW EXCLUSIVE MODE").await, "");
            assert_eq!(other.say(definition).await, "55P03", "{definition}");
            holder.say("COMMIT; TABLE noise").await;
            assert_eq!(other.say(&format!("BEGIN; {definition}")).await, "");
            assert_eq!(holder.say("BEGIN; LOCK noise NOWAIT").await, "55P03", "{definition}");
            join!(holder.say("ROLLBACK"), other.say("ROLLBACK"));
        }
    });
}

#[test]
fn a_worker_whose_code_ran_out_of_jobs_does_not_conflict_with_a_new_one() {
    const WORK: &str = "DELETE FROM jobs WHERE id = job; UPDATE balance SET cents = cents + 1; RETURN NEXT";
    let until_none = |query: &str| format!("LOOP job := ({query}); EXIT WHEN job IS NULL; {WORK}; END LOOP");
    let each = |test: &str| {
        format!("FOR job IN SELECT id FROM jobs ORDER BY id LOOP {test} THEN {WORK}; END IF; END LOOP")
    };
    for body in [
        until_none(NEXT_JOB),
        until_none("SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1"),
        format!(
            "job := (SELECT id FROM jobs WHERE id < 0 FOR UPDATE SKIP LOCKED); IF job IS NULL THEN job := ({NEXT_JOB}); END IF; {WORK}"
        ),
        each("IF pg_try_advisory_xact_lock(job)"),
        each("PERFORM FROM jobs WHERE id = job FOR UPDATE SKIP LOCKED; IF FOUND"),
    ] {
        on_three_nodes(async |cluster| {
            let claim = function("claim()", "TABLE (job int)", &body);
            let (mut worker, mut producer) =
                two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1); {claim}")).await;
            assert_eq!(worker.say("BEGIN; SELECT * FROM claim()").await, "1", "{body}");
            assert_eq!(producer.say("INSERT INTO jobs VALUES (-2), (2)").await, "");
            assert_eq!(worker.say("COMMIT; TABLE balance").await, "101", "{body}");
            assert_eq!(worker.say("TABLE jobs ORDER BY 1").await, "-22");
        });
    }
}

#[test]
fn a_search_that_its_own_writes_have_changed_skips_no_free_row() {
    const SPEND: &str = "DO $$ BEGIN PERFORM spend(60); END $$";
    for search in [
        "DELETE FROM jobs WHERE id = (SELECT id FROM jobs, balance WHERE cents < 0 LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED)",
        "PERFORM FROM balance WHERE cents < 0 FOR UPDATE SKIP LOCKED; IF FOUND THEN DELETE FROM jobs; END IF",
        "FOR debt IN SELECT cents FROM balance WHERE cents < 0 LOOP IF pg_try_advisory_xact_lock(1) THEN DELETE FROM jobs; END IF; END LOOP",
    ] {
        on_three_nodes(async |cluster| {
            let spend = function(
                "spend(debt int)",
                "void",
                &format!("UPDATE balance SET cents = cents - debt; {search}"),
            );
            let (mut first, mut second) =
                two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1); {spend}")).await;
            assert_eq!([first.say(&format!("BEGIN; {SPEND}")).await, second.say(SPEND).await], ["", ""]);
            assert_eq!(first.say("COMMIT; SELECT count(*) FROM jobs").await, "0", "{search}");
        });
    }
}

#[test]
fn a_row_that_a_handler_has_given_up_makes_nobody_fail() {
    on_three_nodes(async |cluster| {
        let (mut idler, mut writer) = two_after(cluster, "").await;
        for (setting, most) in
            [("lock_timeout = '1s'", 2), ("statement_timeout = '2s'", 2), ("lock_timeout = 0", 6)]
        {
            idler.say("ROLLBACK; BEGIN; DO $$ BEGIN PERFORM FROM balance FOR UPDATE; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$").await;
            writer.say(&format!("RESET ALL; SET {setting}")).await;
            let began = cluster.world.now();
            assert_eq!(
                writer
                    .say("SELECT FROM balance FOR UPDATE NOWAIT; UPDATE balance SET cents = cents + 1")
                    .await,
                ""
            );
            assert!(cluster.world.now() - began < most * SECOND, "{setting}");
        }
    });
}

#[test]
fn a_row_that_a_handler_has_given_up_is_not_changed_before_commit() {
    on_three_nodes(async |cluster| {
        let body = "IF (SELECT cents FROM balance FOR UPDATE) < 300 THEN RAISE 'too little'; END IF; RETURN 'paid'; \
            EXCEPTION WHEN raise_exception THEN INSERT INTO noise VALUES (1); RETURN 'declined'";
        let (mut payer, mut depositor) = two_after(cluster, &function("pay()", "text", body)).await;
        assert_eq!(payer.say("BEGIN; SELECT pay()").await, "declined");
        let told =
            behind(cluster, (&mut depositor, "UPDATE balance SET cents = 500"), (&mut payer, "COMMIT")).await;
        assert_eq!(told, ["", ""], "the payer has lost its commit");
    });
}

#[test]
fn a_deferred_key_that_is_checked_early_locks_its_parent() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "{JOBS}; INSERT INTO jobs VALUES (1); CREATE TABLE logs (job int REFERENCES jobs INITIALLY DEFERRED)"
        );
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for sql in ["BEGIN", "INSERT INTO logs VALUES (1)", "SET CONSTRAINTS ALL IMMEDIATE"] {
            assert_eq!(first.say(sql).await, "");
        }
        let told = behind(cluster, (&mut second, "DELETE FROM jobs"), (&mut first, "COMMIT")).await;
        assert_eq!(told, ["23503", ""], "the parent was not locked");
    });
}

#[test]
fn the_next_holder_sees_the_work_of_one_that_has_been_forgotten() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs SELECT generate_series(1, 300)")).await;
        second.say("BEGIN; TABLE balance").await;
        for sql in [LOCK, "INSERT INTO noise SELECT id FROM jobs FOR UPDATE", "COMMIT"] {
            first.say(sql).await;
        }
        second.say("SELECT FROM balance FOR UPDATE").await;
        assert_eq!(second.say("SELECT count(*) FROM noise").await, "300");
    });
}

#[test]
fn a_whole_read_of_two_databases_sees_what_it_has_waited_for() {
    on_three_nodes(async |cluster| {
        let (mut holder, mut reader) = two_after(cluster, "").await;
        holder.say(LOCK).await;
        let read = "TABLE mill.public.balance; SELECT cents FROM balance FOR UPDATE";
        assert_eq!(behind(cluster, (&mut reader, read), (&mut holder, SET_TO_500)).await, ["500", ""]);
    });
}

#[test]
fn a_row_that_has_changed_and_changed_back_makes_no_locker_conflict() {
    on_three_nodes(async |cluster| {
        let end = cluster.world.now() + 60 * SECOND;
        let pay = async |number: usize| {
            let (mut payer, mut cents) = (Client::new(cluster, number).await, 1);
            while cluster.world.now() < end {
                let change = format!("SET cents = cents + {cents}");
                payer.say(&format!("UPDATE balance {change}; UPDATE mill.public.balance {change}")).await;
                cluster.sleep(cluster.dice.up_to(SECOND / 20)).await;
                cents = -cents;
            }
        };
        let lock = async {
            let mut locker = Client::new(cluster, 0).await;
            locker.say("CREATE TABLE mill.public.other AS SELECT 1 AS n").await;
            while cluster.world.now() < end {
                locker.say(LOCK).await;
                assert_eq!(locker.say("SELECT n FROM mill.public.other FOR UPDATE").await, "1");
                locker.say("COMMIT").await;
                cluster.sleep(cluster.dice.up_to(SECOND / 5)).await;
            }
        };
        join!(futures::future::join_all((0..6).map(pay)), lock);
    });
}

#[test]
fn an_idle_cursor_lasts_as_long_as_its_transaction() {
    on_three_nodes(async |cluster| {
        let (mut reader, mut writer) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs SELECT generate_series(1, 400)")).await;
        reader.say("SET idle_in_transaction_session_timeout = 0").await;
        assert_eq!(
            reader.say("BEGIN; DECLARE c CURSOR FOR SELECT 'x', repeat('y', 9000) FROM jobs; FETCH c").await,
            "x"
        );
        writer.say("DELETE FROM jobs").await;
        cluster.sleep(660 * SECOND).await;
        assert_eq!(reader.say("FETCH ALL c").await, "x".repeat(399));
    });
}

#[test]
fn a_claim_that_its_client_has_not_seen_follows_the_data_at_commit() {
    let take = |rest: &str| {
        format!("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs {rest} FOR UPDATE SKIP LOCKED)")
    };
    for (body, left) in [
        (take("WHERE id = (SELECT max(n) FROM noise)"), "13"),
        (take("ORDER BY id LIMIT (SELECT max(n) FROM noise)"), "3"),
        (format!("job := max(n) FROM noise; {}", take("ORDER BY id LIMIT job")), "3"),
        ("DELETE FROM jobs WHERE id IN (SELECT (SELECT id FROM jobs WHERE id = n FOR UPDATE SKIP LOCKED) FROM noise)".into(), "3"),
        ("job := max(n) FROM noise; IF pg_try_advisory_xact_lock(job) THEN DELETE FROM jobs WHERE id = job; END IF".into(), "13"),
    ] {
        on_three_nodes(async |cluster| {
            let book = function("book(job int)", "void", &body);
            let set_up = format!("{JOBS}; INSERT INTO jobs VALUES (1), (2), (3); INSERT INTO noise VALUES (1); {book}");
            let (mut first, mut second) = two_after(cluster, &set_up).await;
            assert_eq!([first.say("BEGIN; SELECT book(0)").await, second.say("INSERT INTO noise VALUES (2)").await], ["", ""]);
            assert_eq!(first.say("COMMIT; TABLE jobs ORDER BY 1").await, left, "{body}");
        });
    }
}

#[test]
fn a_whole_payment_across_databases_gets_its_turn_behind_lockers() {
    on_three_nodes(async |cluster| {
        let rows = Vec::from_iter((0..8).map(|id| (["shop", "mill"][id % 2], id)));
        let create = |name| format!("CREATE TABLE {name}.public.t AS SELECT generate_series(0, 7) id, 0 n");
        let (mut payer, _) = two_after(cluster, &["shop", "mill"].map(create).join("; ")).await;
        let update =
            |(name, id): &(&str, usize)| format!("UPDATE {name}.public.t SET n = n + 1 WHERE id = {id};");
        let keep_locking = async |row @ &(name, id): &(&str, usize)| {
            let mut locker = Client::new(cluster, id).await;
            loop {
                locker.say(&format!("BEGIN; SELECT FROM {name}.public.t WHERE id = {id} FOR UPDATE")).await;
                cluster.sleep(cluster.dice.up_to(SECOND)).await;
                locker.say(&format!("{} COMMIT", update(row))).await;
            }
        };
        let pay = async {
            cluster.sleep(2 * SECOND).await;
            cluster.world.timeout(25 * SECOND, payer.say(&String::from_iter(rows.iter().map(update)))).await
        };
        tokio::select! {
            biased;
            told = pay => assert_eq!(told.as_deref(), Some(""), "the payment has not had its turn"),
            _ = futures::future::join_all(rows.iter().chain(&rows).map(keep_locking)) => {}
        }
    });
}

#[test]
#[should_panic(expected = "a free key was refused")]
fn known_bug_stored_code_is_refused_a_key_that_a_client_has_released() {
    on_three_nodes(async |cluster| {
        let (mut client, mut worker) =
            two_after(cluster, &function("claim()", "bool", "RETURN pg_try_advisory_xact_lock(1)")).await;
        assert_eq!(client.say("SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)").await, "t");
        assert_eq!(worker.say("SELECT claim()").await, "t", "a free key was refused");
    });
}

#[test]
fn a_worker_stores_nothing_that_rests_on_missing_a_free_row() {
    let spend = "UPDATE balance SET cents = cents - 60";
    let add = "INSERT INTO noise VALUES (1)";
    let refuse = |search: &str| {
        format!("PERFORM FROM {search} FOR UPDATE SKIP LOCKED; IF FOUND THEN RAISE 'no'; END IF")
    };
    for (body, other) in [
        (format!("{spend}; {}", refuse("balance WHERE cents < 0")), spend),
        (format!("{add}; {}", refuse("noise WHERE (SELECT count(*) FROM noise) > 1")), add),
        (
            format!(
                "FOR job IN SELECT id FROM jobs LOOP IF NOT pg_try_advisory_xact_lock(job) THEN {add}; END IF; END LOOP; {add}"
            ),
            "INSERT INTO jobs VALUES (2)",
        ),
    ] {
        on_three_nodes(async |cluster| {
            let (mut worker, mut second) =
                two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await;
            assert_eq!(
                worker.say(&format!("BEGIN; {NEXT_JOB}; DO $$ DECLARE job int; BEGIN {body}; END $$")).await,
                ""
            );
            assert_eq!(
                [second.say(other).await, worker.say("COMMIT").await],
                ["", if other.contains("jobs") { "" } else { "40001" }],
                "{body}"
            );
            assert_ne!(worker.say("SELECT count(*) FROM noise").await, "2", "{body}");
        });
    }
}

#[test]
fn lock_table_does_not_deadlock_a_migration_of_that_table() {
    on_three_nodes(async |cluster| {
        let (mut migrator, mut locker) = two_after(cluster, "").await;
        migrator.say("BEGIN; ALTER TABLE balance ADD note text").await;
        assert_eq!(
            behind(cluster, (&mut locker, "BEGIN; LOCK balance"), (&mut migrator, SET_TO_500)).await,
            ["", ""]
        );
    });
}

#[test]
fn a_claim_does_not_keep_to_its_rows_once_its_subquery_wants_more() {
    on_three_nodes(async |cluster| {
        let body = "job := count(*) FROM (SELECT FROM jobs LIMIT (SELECT max(n) FROM noise) FOR UPDATE SKIP LOCKED) s; \
            INSERT INTO taken SELECT 1 FROM generate_series(1, job); UPDATE balance SET cents = (SELECT max(n) FROM noise)";
        let set_up = format!(
            "{JOBS}; INSERT INTO jobs VALUES (1), (2); INSERT INTO noise VALUES (1); CREATE TABLE taken (n int, id serial); {}",
            function("book(job int)", "void", body)
        );
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        assert_eq!(
            [first.say("BEGIN; SELECT book(0)").await, second.say("INSERT INTO noise VALUES (2)").await],
            ["", ""]
        );
        first.say("COMMIT").await;
        assert_ne!(
            first.say("SELECT cents || ':' || (SELECT count(*) FROM taken) FROM balance").await,
            "2:1",
            "it has passed over free rows"
        );
    });
}

#[test]
fn returning_waits_for_a_row_that_a_handler_has_given_up() {
    on_three_nodes(async |cluster| {
        let body = "IF (SELECT cents FROM balance FOR UPDATE) < 300 THEN RAISE 'too little'; END IF; RETURN 'paid'; \
            EXCEPTION WHEN raise_exception THEN INSERT INTO noise VALUES (1); RETURN 'declined'";
        let (mut payer, mut depositor) = two_after(
            cluster,
            &format!("ALTER TABLE balance ADD id serial PRIMARY KEY; {}", function("pay()", "text", body)),
        )
        .await;
        payer.say("BEGIN").await;
        assert_eq!(payer.say("SELECT pay()").await, "declined");
        depositor.say("BEGIN").await;
        let deposit = async {
            let began = cluster.world.now();
            let told = depositor.say("UPDATE balance SET cents = 500 RETURNING cents").await;
            assert!(cluster.world.now() - began >= 3 * SECOND, "the deposit has not waited");
            [told, depositor.say("COMMIT").await]
        };
        let commit = async {
            cluster.sleep(3 * SECOND).await;
            payer.say("COMMIT").await
        };
        assert_eq!(join!(deposit, commit), (["500".into(), "".into()], "".into()));
    });
}

#[test]
fn locks_in_other_tables_do_not_fail_a_reader_that_locks_late() {
    on_three_nodes(async |cluster| {
        let set_up = format!("{JOBS}; INSERT INTO jobs SELECT generate_series(1, 300)");
        let (mut reader, mut worker) = two_after(cluster, &set_up).await;
        reader.say("BEGIN").await;
        assert_eq!(reader.say("SELECT count(*) FROM jobs").await, "300");
        worker.say("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs FOR UPDATE SKIP LOCKED)").await;
        assert_eq!(
            reader.say("SELECT 1 FROM balance FOR UPDATE").await,
            "1",
            "it cannot lock an untouched row"
        );
    });
}

#[test]
fn a_second_lock_finds_a_row_that_has_come_since_the_first() {
    for search in [
        "SELECT id FROM jobs FOR UPDATE",
        "SELECT id FROM jobs FOR KEY SHARE",
        "DELETE FROM jobs RETURNING id",
    ] {
        on_three_nodes(async |cluster| {
            let (mut locker, mut other) = two_after(cluster, JOBS).await;
            assert_eq!([locker.say(LOCK).await, other.say("INSERT INTO jobs VALUES (1)").await], ["100", ""]);
            assert_eq!([locker.say(search).await, locker.say(SET_TO_500).await], ["1", ""], "{search}");
        });
    }
}

#[test]
fn a_query_locks_what_its_offset_skips_and_not_what_its_reader_filters() {
    on_three_nodes(async |cluster| {
        let (mut locker, mut other) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1), (2), (3)")).await;
        for (query, given, free) in [
            ("SELECT id FROM jobs ORDER BY -id OFFSET 1 LIMIT 1 FOR UPDATE", "2", "1"),
            ("SELECT id FROM jobs ORDER BY id OFFSET 1 LIMIT 1 FOR UPDATE SKIP LOCKED", "2", "3"),
            ("SELECT * FROM (SELECT id FROM jobs FOR UPDATE) j WHERE id = 1", "1", "23"),
            ("SELECT * FROM (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE) j WHERE id = 1", "1", "3"),
            ("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) j", "3", ""),
        ] {
            assert_eq!(locker.say(&format!("ROLLBACK; BEGIN; {query}")).await, given, "{query}");
            assert_eq!(
                other.say("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED").await,
                free,
                "{query}"
            );
        }
    });
}

#[test]
fn a_change_of_a_keys_type_waits_for_the_locks_on_its_rows() {
    on_three_nodes(async |cluster| {
        let (mut worker, mut other) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await;
        assert_eq!(worker.say(&format!("BEGIN; {NEXT_JOB}")).await, "1");
        assert_eq!(
            other.say("SET lock_timeout = '1s'; ALTER TABLE jobs ALTER id TYPE numeric").await,
            "55P03"
        );
    });
}

#[test]
fn a_definition_that_renames_rows_waits_for_their_locks() {
    let parent = "CREATE TABLE every (id int PRIMARY KEY) PARTITION BY RANGE (id)";
    let keyed =
        "CREATE TYPE kind AS ENUM ('a'); CREATE TABLE jobs (id int, k kind DEFAULT 'a', PRIMARY KEY (k, id))";
    for (set_up, change) in [
        (
            format!("{parent}; CREATE TABLE jobs PARTITION OF every DEFAULT"),
            "TABLE every DETACH PARTITION jobs",
        ),
        (format!("{parent}; {JOBS}"), "TABLE every ATTACH PARTITION jobs DEFAULT"),
        (keyed.into(), "TYPE kind RENAME VALUE 'a' TO 'b'"),
        (JOBS.into(), "TABLE jobs ALTER id TYPE int USING id + 1"),
    ] {
        on_three_nodes(async |cluster| {
            let (mut worker, mut admin) =
                two_after(cluster, &format!("{set_up}; INSERT INTO jobs VALUES (1)")).await;
            assert_eq!(worker.say(&format!("BEGIN; {NEXT_JOB}")).await, "1");
            let alter = format!("SET lock_timeout = 500; ALTER {change}");
            assert_eq!(admin.say(&alter).await, "55P03", "{change}");
            assert_eq!([worker.say("COMMIT").await, admin.say(&alter).await], ["", ""], "{change}");
        });
    }
}

#[test]
fn a_whole_payment_that_insists_on_its_rows_deadlocks_nobody() {
    on_three_nodes(async |cluster| {
        let (tables, end) =
            (["shop", "mill"].map(|it| format!("{it}.public.balance")), cluster.world.now() + 30 * SECOND);
        let work = async |number: usize| {
            let mut client = Client::new(cluster, number).await;
            let [first, second] =
                tables.each_ref().map(|it| format!("UPDATE {it} SET cents = cents + 1 RETURNING 'ok'"));
            while cluster.world.now() < end {
                if number < 2 {
                    let began = cluster.world.now();
                    assert_eq!(client.say(&format!("{second}; {first}")).await, "ok");
                    assert!(cluster.world.now() - began < 15 * SECOND, "{:?}", cluster.world.now() - began);
                } else {
                    for sql in [format!("BEGIN; {first}"), second.clone()] {
                        assert_eq!(client.say(&sql).await, "ok");
                        cluster.sleep(cluster.dice.up_to(SECOND)).await;
                    }
                    assert_eq!(client.say("COMMIT").await, "");
                }
            }
        };
        futures::future::join_all((0..5).map(work)).await;
    });
}

#[test]
fn a_functions_own_lock_timeout_holds() {
    on_three_nodes(async |cluster| {
        let body = "PERFORM FROM balance FOR UPDATE";
        let functions = [
            function("by_clause()", "void SET lock_timeout = 100", body),
            function("by_statement()", "void", &format!("SET LOCAL lock_timeout = '1s'; {body}")),
        ];
        let (mut holder, mut waiter) = two_after(cluster, &functions.join("; ")).await;
        holder.say(LOCK).await;
        for call in ["SELECT by_clause()", "SELECT by_statement()", "BEGIN; SELECT by_clause()"] {
            assert_eq!(waiter.say(call).await, "55P03", "{call}");
        }
    });
}

#[test]
fn the_order_of_a_tables_queue_makes_no_deadlock() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1), (2)")).await;
        let mut migrator = Client::new(cluster, 0).await;
        assert_eq!([first.say(&format!("BEGIN; {NEXT_JOB}")).await, second.say(LOCK).await], ["1", "100"]);
        let after = async |seconds: u32, client: &mut Client, sql: &str| {
            cluster.sleep(seconds * SECOND).await;
            [client.say(sql).await, client.say("COMMIT").await].concat()
        };
        let told = join!(
            after(0, &mut migrator, "BEGIN; LOCK jobs IN EXCLUSIVE MODE"),
            after(1, &mut second, "SELECT id FROM jobs WHERE id = 2 FOR UPDATE"),
            after(3, &mut first, "SELECT cents FROM balance FOR UPDATE"),
        );
        assert_eq!(<[_; 3]>::from(told), ["", "2", "100"]);
    });
}

#[test]
fn waits_for_a_row_outlast_a_restart_of_its_owner() {
    for restarted in ["shop", "mill"] {
        on_three_nodes(async |cluster| {
            let owner = cluster.owner_of(restarted).unwrap();
            let elsewhere = || Client::new(cluster, owner + 1);
            let (mut holder, mut locker, mut payer) = join!(elsewhere(), elsewhere(), elsewhere());
            holder.say(&format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await;
            assert_eq!(
                [holder.say(LOCK).await, locker.say(&format!("BEGIN; {NEXT_JOB}")).await],
                ["100", "1"]
            );
            let restart = async {
                cluster.sleep(3 * SECOND).await;
                // With its old id, it is handed the same databases again.
                let id = node::NodeId::parse(&cluster.status(owner).unwrap().id).unwrap();
                cluster.shut_down(owner).await;
                cluster.start_as(owner, id);
                cluster.join(owner).await;
                while cluster.owner_of(restarted) != Some(owner) {
                    ask(cluster, "TABLE shop.balance; TABLE mill.balance").await;
                    cluster.sleep(SECOND).await;
                }
                cluster.sleep(2 * SECOND).await;
                holder.say("COMMIT").await
            };
            let lock = locker.say("SET statement_timeout = 0; SELECT cents FROM balance FOR UPDATE");
            assert_eq!(<[_; 2]>::from(join!(lock, restart)), ["100", ""]);

            let pay = payer.say("UPDATE balance SET cents = 0; UPDATE mill.public.balance SET cents = 200");
            let leave = async {
                cluster.sleep(3 * SECOND).await;
                cluster.shut_down(owner).await;
            };
            let release = async {
                cluster.sleep(12 * SECOND).await;
                locker.say("COMMIT").await
            };
            assert_eq!(join!(pay, leave, release), ("".into(), (), "".into()));
        });
    }
}

#[test]
fn locks_on_other_rows_do_not_fail_a_reader_that_locks_late() {
    on_three_nodes(async |cluster| {
        let set_up = format!("{JOBS}; INSERT INTO jobs SELECT generate_series(0, 300)");
        let (mut reader, mut worker) = two_after(cluster, &set_up).await;
        assert_eq!(reader.say("BEGIN; SELECT count(*) FROM jobs").await, "301");
        worker.say("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE id > 0 FOR UPDATE)").await;
        let told = reader.say("SELECT id FROM jobs WHERE id = 0 FOR UPDATE").await;
        assert_eq!(told, "0", "it cannot lock an untouched row");
    });
}

#[test]
fn currval_follows_the_draws_of_a_commit_that_fails() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "CREATE SEQUENCE s; {};
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON noise INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late();
            CREATE TABLE keys (n int UNIQUE INITIALLY DEFERRED); CREATE TABLE mill.public.keys (n int UNIQUE INITIALLY DEFERRED)",
            function(
                "late()",
                "trigger",
                "IF NEW.n > 0 THEN PERFORM nextval('s'); END IF; IF NEW.n < 2 THEN RAISE 'no'; END IF; RETURN NEW"
            )
        );
        let (mut client, _) = two_after(cluster, &set_up).await;
        for (write, error, draws) in [
            ("INSERT INTO keys VALUES (1), (1)", "23505", 0),
            ("INSERT INTO noise VALUES (0)", "P0001", 0),
            ("INSERT INTO noise VALUES (2), (1)", "P0001", 2),
            ("INSERT INTO noise VALUES (2); INSERT INTO keys VALUES (1), (1)", "23505", 1),
            ("INSERT INTO noise VALUES (2); INSERT INTO mill.public.keys VALUES (1), (1)", "23505", 1),
        ] {
            for (earlier, last) in [
                ("", "#"),
                ("", "BEGIN; #; COMMIT"),
                ("BEGIN; #", "COMMIT"),
                ("BEGIN; TABLE noise", "#; COMMIT"),
            ] {
                let before = client.say("SELECT nextval('s')").await.parse::<i64>().unwrap();
                client.say(&format!("SELECT 1; {}", earlier.replace('#', write))).await;
                assert_eq!(client.say(&last.replace('#', write)).await, error);
                let told = client.say("SELECT currval('s')").await;
                assert_eq!(told, (before + draws).to_string(), "{write}, {earlier}, {last}");
            }
        }
        // There it is a statement that fails.
        assert_eq!(client.say("DO $$ BEGIN INSERT INTO noise VALUES (1); COMMIT; END $$").await, "P0001");
        assert_eq!(client.say("SELECT currval('s')").await, "0A000");
    });
}

/// The second count is more than an owner remembers.
#[test]
fn a_late_lock_shows_what_its_last_holder_did_however_many_came_since() {
    for count in [300, 70_000] {
        on_three_nodes(async |cluster| {
            let set_up = format!("{JOBS}; INSERT INTO jobs SELECT generate_series(0, 7000)");
            let (mut reader, mut worker) = two_after(cluster, &set_up).await;
            assert_eq!(reader.say("BEGIN; TABLE noise").await, "");
            worker.say("SELECT FROM jobs WHERE id = 0 FOR UPDATE; UPDATE balance SET cents = 7").await;
            for _ in 0..10 {
                let lock = format!("SELECT FROM jobs WHERE id BETWEEN 1 AND {count} / 10 FOR UPDATE");
                assert_eq!(
                    worker.say(&format!("{lock}; INSERT INTO jobs SELECT max(id) + 1 FROM jobs")).await,
                    ""
                );
            }
            assert_eq!(reader.say("SELECT id FROM jobs WHERE id = 0 FOR UPDATE").await, "0");
            assert_eq!(reader.say("TABLE balance").await, "7");
        });
    }
}

#[test]
#[should_panic(expected = "an untouched row")]
fn known_bug_very_many_locks_fail_a_reader_that_locks_late() {
    on_three_nodes(async |cluster| {
        let set_up = format!("{JOBS}; INSERT INTO jobs SELECT generate_series(0, 7000)");
        let (mut reader, mut worker) = two_after(cluster, &set_up).await;
        assert_eq!(reader.say("BEGIN; SELECT count(*) FROM noise").await, "0");
        for _ in 0..10 {
            worker.say("SELECT FROM jobs WHERE id > 0 FOR UPDATE; INSERT INTO noise VALUES (1)").await;
        }
        let told = reader.say("SELECT id FROM jobs WHERE id = 0 FOR UPDATE").await;
        assert_eq!(told, "0", "it cannot lock an untouched row");
    });
}

#[test]
fn a_row_without_a_key_stays_locked_when_its_table_is_retyped() {
    on_three_nodes(async |cluster| {
        let set_up = "CREATE TABLE jobs (id int, note int); INSERT INTO jobs VALUES (1), (2); DELETE FROM jobs WHERE id = 1";
        let (mut worker, mut other) = two_after(cluster, set_up).await;
        assert_eq!(worker.say(&format!("BEGIN; {NEXT_JOB}")).await, "2");
        assert_eq!(
            [other.say("ALTER TABLE jobs ALTER note TYPE text").await, other.say(NEXT_JOB).await],
            ["", ""]
        );
    });
}

#[test]
fn a_table_is_not_redefined_under_its_sessions_cursor() {
    on_three_nodes(async |cluster| {
        let (mut client, _) = two_after(cluster, "INSERT INTO noise SELECT generate_series(1, 3000)").await;
        let mut told = Vec::new();
        for change in ["TRUNCATE noise", "DROP TABLE noise", "ALTER TABLE noise ALTER n TYPE bigint USING -n"]
        {
            client.say("BEGIN; DECLARE c CURSOR FOR SELECT lpad(n::text, 1000) FROM noise").await;
            told.push(client.say(&format!("SAVEPOINT a; {change}")).await);
            client.say("ROLLBACK TO a; MOVE 2999 IN c").await;
            assert_eq!(client.say("FETCH ALL FROM c").await.trim(), "3000", "{change}");
            client.say("ROLLBACK").await;
        }
        assert_eq!(told, ["55006"; 3], "it was not refused");
    });
}

#[test]
fn a_commit_that_needs_its_session_keeps_its_locks_and_writes_once() {
    for is_disturbed in [false, true] {
        on_three_nodes(async |cluster| {
            let set_up = format!(
                "CREATE SEQUENCE s START 7; {}",
                function("drawn()", "bigint", "RETURN currval('s')")
            );
            let (mut first, mut second) = two_after(cluster, &set_up).await;
            assert_eq!(first.say("BEGIN; SELECT nextval('s')").await, "7");
            assert_eq!(first.say("SELECT cents FROM balance FOR UPDATE").await, "100");
            if is_disturbed {
                disturb(cluster).await;
            }
            let pay =
                "UPDATE balance SET cents = cents + 1; UPDATE balance SET cents = cents + drawn(); COMMIT";
            let double = "UPDATE balance SET cents = cents * 2 RETURNING cents";
            assert_eq!(behind(cluster, (&mut second, double), (&mut first, pay)).await, ["216", ""]);
        });
    }
}
