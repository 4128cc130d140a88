//! What COMMIT makes of a search for free rows, when others have committed since it ran.

use super::{JOBS, NEXT_JOB, function, on_three_nodes, two_after};

#[test]
fn a_worker_keeps_its_job_however_it_has_found_it() {
    let claim =
        |from: &str| format!("SELECT id FROM {from} ORDER BY id LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED");
    let pay = "UPDATE balance SET cents = cents + 1";
    for (before, search) in [
        ("NULL", claim("jobs, noise")),
        ("NULL", claim("jobs WHERE NOT EXISTS (SELECT FROM jobs other WHERE other.id = -jobs.id)")),
        ("job := count(*) FROM jobs", claim("jobs WHERE id > -job")),
        ("UPDATE jobs SET id = 10 WHERE id = 9", claim("jobs")),
        ("INSERT INTO jobs VALUES (10)", claim("jobs, noise")),
        ("NULL", "SELECT id FROM jobs, noise WHERE pg_try_advisory_xact_lock(id) LIMIT 1".into()),
    ] {
        on_three_nodes(async |cluster| {
            let body =
                format!("{before}; DELETE FROM jobs WHERE id = ({search}) RETURNING id INTO job; {pay}");
            let claim = function("claim(OUT job int)", "int", &body);
            let set_up =
                format!("{JOBS}; INSERT INTO jobs VALUES (5), (9); INSERT INTO noise VALUES (0); {claim}");
            let (mut worker, mut producer) = two_after(cluster, &set_up).await;
            worker.say("BEGIN").await;
            assert_eq!(worker.say("SELECT claim()").await, "5", "{body}");
            assert_eq!(producer.say("INSERT INTO jobs VALUES (1); UPDATE noise SET n = 1").await, "");
            assert_eq!(worker.say("COMMIT; TABLE balance").await, "101", "{body}");
        });
    }
}

#[test]
fn a_worker_adds_to_a_row_that_others_add_to() {
    let joined = "SELECT id FROM jobs, noise ORDER BY id LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED";
    let pay = "UPDATE balance SET cents = cents + (SELECT n FROM noise)";
    for search in [NEXT_JOB, joined] {
        on_three_nodes(async |cluster| {
            let set_up = format!("{JOBS}; INSERT INTO jobs VALUES (5); INSERT INTO noise VALUES (1)");
            let (mut worker, mut producer) = two_after(cluster, &set_up).await;
            assert_eq!(worker.say(&format!("BEGIN; {search}")).await, "5");
            assert_eq!(producer.say(&format!("INSERT INTO jobs VALUES (1); {pay}")).await, "");
            let end = format!("DELETE FROM jobs WHERE id = 5; {pay}; COMMIT; TABLE balance");
            assert_eq!(worker.say(&end).await, "102", "{search}");
        });
    }
}

/// An urgent job comes or becomes ready, and the total changes. Only what the urgent job has gone into may conflict.
#[test]
fn a_worker_keeps_a_running_total_but_stores_nothing_of_a_job_that_it_passed() {
    let own = "(SELECT id FROM jobs WHERE id = 5)";
    let works = [
        (format!("UPDATE total SET sum = sum + {own} WHERE id = 1"), "6"),
        (format!("INSERT INTO total SELECT 9, sum + {own} FROM total WHERE id = 1"), "6"),
        (format!("INSERT INTO total VALUES (2, {own}) ON CONFLICT (id) DO UPDATE SET sum = total.sum + excluded.sum"), "6"),
        ("INSERT INTO total SELECT 9, count(*) FROM jobs WHERE ready".into(), "40001"),
        ("INSERT INTO total SELECT 9, sum + (SELECT sum(id) FROM jobs WHERE ready) FROM total WHERE id = 1".into(), "40001"),
    ];
    for queue in [
        "(id int PRIMARY KEY, ready bool); CREATE INDEX ON jobs ((id * 2)) WHERE ready",
        "(id int, ready bool)",
        "(id numeric PRIMARY KEY, ready bool) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF jobs DEFAULT",
    ] {
        on_three_nodes(async |cluster| {
            let set_up =
                format!("CREATE TABLE total (id int PRIMARY KEY, sum float8); CREATE TABLE jobs {queue}");
            let (mut worker, mut producer) = two_after(cluster, &set_up).await;
            for urgent in ["INSERT INTO jobs VALUES (1, true)", "UPDATE jobs SET ready = true WHERE id = 2"] {
                for (work, expected) in &works {
                    let reset = "DELETE FROM jobs; DELETE FROM total; INSERT INTO total VALUES (1, 0); \
                        INSERT INTO jobs VALUES (2, false), (5, true)";
                    assert_eq!(producer.say(reset).await, "");
                    let claim =
                        "BEGIN; SELECT id FROM jobs WHERE ready ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
                    assert_eq!([worker.say(claim).await, worker.say(work).await], ["5", ""]);
                    let add = format!("UPDATE total SET sum = 1; INSERT INTO total VALUES (2, 1); {urgent}");
                    assert_eq!(producer.say(&add).await, "");
                    let told = worker.say("COMMIT; SELECT max(sum) FROM total").await;
                    assert_eq!(told, *expected, "{queue}: {urgent}: {work}");
                    assert_eq!(producer.say("SELECT count(*) FROM jobs WHERE ready").await, "2");
                }
            }
        });
    }
}

/// Each way to reserve as many units as are ordered, with each way to bill for them. The order is raised before COMMIT.
#[test]
fn no_search_keeps_to_its_rows_beside_a_bill_for_more() {
    const ORDERED: &str = "(SELECT n FROM noise)";
    let skipping = |rest: &str| format!("SELECT id FROM {rest} FOR UPDATE OF jobs SKIP LOCKED");
    let searches = [
        skipping(&format!("jobs LIMIT {ORDERED}")),
        skipping("jobs LIMIT ordered()"),
        skipping("jobs WHERE id <= ordered()"),
        skipping("jobs JOIN noise ON id <= n"),
        skipping("own jobs"),
        "SELECT k FROM generate_series(1, ordered()) k WHERE pg_try_advisory_xact_lock(k)".into(),
    ];
    let bills = [
        format!("UPDATE balance SET cents = {ORDERED}"),
        "UPDATE balance SET cents = ordered()".into(),
        "INSERT INTO later VALUES (1)".into(),
    ];
    let set_up = format!(
        "{JOBS}; INSERT INTO jobs VALUES (1), (2), (3); INSERT INTO noise VALUES (1); CREATE TABLE later (n int);
        CREATE TABLE own (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF own DEFAULT;
        CREATE TABLE taken (n int, id serial); {}; {};
        CREATE CONSTRAINT TRIGGER bill AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill()",
        function("ordered()", "int STABLE", &format!("RETURN {ORDERED}")),
        function("bill()", "trigger", &format!("{}; RETURN NULL", bills[0])),
    );
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for (search, bill) in searches.iter().flat_map(|search| bills.iter().map(move |bill| (search, bill)))
        {
            let fill =
                search.contains("own").then_some("INSERT INTO part SELECT generate_series(1, n) FROM noise;");
            let reserve = format!("{} INSERT INTO taken {search}", fill.unwrap_or_default());
            for (before, after) in [
                (format!("{reserve} RETURNING n; {bill}"), ""),
                (format!("{bill}; {reserve} RETURNING n"), ""),
                (format!("DO $$ BEGIN {reserve}; {bill}; END $$"), ""),
                (format!("{reserve} RETURNING n"), bill),
            ] {
                second.say("DELETE FROM taken; DELETE FROM own; UPDATE noise SET n = 1; UPDATE balance SET cents = 0").await;
                first.say("BEGIN").await;
                assert_eq!(first.say(&format!("{before}; SELECT 'done'")).await, "done", "{before}");
                assert_eq!(second.say("UPDATE noise SET n = 3").await, "");
                first.say(&format!("{after}; COMMIT")).await;
                let unreserved = "ROLLBACK; SELECT cents - (SELECT count(*) FROM taken) FROM balance";
                assert_eq!(first.say(unreserved).await, "0", "{before}, and then {after}");
            }
        }
    });
}

#[test]
fn a_search_does_not_miss_the_row_that_its_transaction_has_overdrawn() {
    on_three_nodes(async |cluster| {
        let (mut worker, mut other) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO noise VALUES (10)")).await;
        for sql in [
            "BEGIN; SELECT FROM balance FOR UPDATE SKIP LOCKED",
            "UPDATE balance SET cents = cents - (SELECT n FROM noise)",
            "INSERT INTO jobs SELECT 1 FROM balance WHERE cents < 0 FOR UPDATE SKIP LOCKED",
        ] {
            assert_eq!(worker.say(sql).await, "");
        }
        assert_eq!([other.say("UPDATE noise SET n = 150").await, worker.say("COMMIT").await], ["", "40001"]);
    });
}

#[test]
fn a_session_named_as_debezium_keeps_its_locks() {
    on_three_nodes(async |cluster| {
        let (mut worker, mut other) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1)")).await;
        for sql in
            ["SET application_name = 'Debezium General'", "BEGIN", NEXT_JOB, "INSERT INTO noise VALUES (1)"]
        {
            worker.say(sql).await;
        }
        assert_eq!(other.say(NEXT_JOB).await, "");
    });
}

#[test]
fn a_worker_that_has_run_out_of_joined_jobs_does_not_conflict_with_new_ones() {
    let body = "LOOP DELETE FROM jobs WHERE id = (SELECT id FROM jobs, balance LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED) \
        RETURNING id INTO job; EXIT WHEN NOT FOUND; UPDATE balance SET cents = cents + 1; RETURN NEXT; END LOOP";
    for parts in ["", "PARTITION BY LIST (id); CREATE TABLE part PARTITION OF jobs DEFAULT"] {
        on_three_nodes(async |cluster| {
            let claim = function("claim()", "TABLE (job int)", body);
            let (mut worker, mut producer) =
                two_after(cluster, &format!("{JOBS} {parts}; INSERT INTO jobs VALUES (5); {claim}")).await;
            assert_eq!(worker.say("BEGIN; SELECT * FROM claim()").await, "5");
            assert_eq!(producer.say("INSERT INTO jobs VALUES (1), (6)").await, "");
            assert_eq!(worker.say("SELECT 1 FROM mill.public.balance").await, "1");
            assert_eq!(producer.say("INSERT INTO jobs VALUES (7)").await, "");
            assert_eq!(worker.say("COMMIT; TABLE jobs ORDER BY 1").await, "167");
        });
    }
}

#[test]
fn of_two_workers_that_finish_the_last_children_one_finds_the_parent() {
    let release = "UPDATE jobs SET id = -1 WHERE id = (SELECT id FROM jobs WHERE id = 0 \
        AND NOT EXISTS (SELECT FROM jobs WHERE id NOT IN (0, CHILD)) FOR UPDATE SKIP LOCKED) RETURNING id";
    let finish = "DELETE FROM jobs WHERE id = CHILD";
    for work in [[release, finish], [finish, release]] {
        on_three_nodes(async |cluster| {
            let (mut first, mut second) =
                two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (0), (1), (2)")).await;
            for (worker, child) in [(&mut first, "1"), (&mut second, "2")] {
                assert_eq!(
                    worker.say(&format!("BEGIN; {}", work.join("; ").replace("CHILD", child))).await,
                    ""
                );
            }
            assert_eq!([first.say("COMMIT").await, second.say("COMMIT").await], ["", "40001"]);
        });
    }
}

#[test]
fn a_worker_needs_no_key_of_a_job_that_another_has_done() {
    let body = "FOR job IN SELECT id FROM jobs ORDER BY id LOOP CONTINUE WHEN NOT pg_try_advisory_xact_lock(job); \
        PERFORM FROM jobs WHERE id = job FOR UPDATE SKIP LOCKED; EXIT WHEN FOUND; END LOOP; DELETE FROM jobs WHERE id = job";
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "{JOBS}; INSERT INTO jobs VALUES (5), (6); {}",
            function("claim(OUT job int)", "int", body)
        );
        let (mut worker, mut other) = two_after(cluster, &set_up).await;
        assert_eq!(other.say(&format!("BEGIN; {NEXT_JOB}")).await, "5");
        assert_eq!(worker.say("BEGIN; SELECT claim()").await, "6");
        assert_eq!(
            [other.say("UPDATE jobs SET id = 1 WHERE id = 5; COMMIT").await, worker.say("COMMIT").await],
            ["", ""]
        );
    });
}

#[test]
#[should_panic(expected = "40001")]
fn known_bug_a_worker_with_a_running_total_and_a_key_conflicts() {
    on_three_nodes(async |cluster| {
        let (mut worker, mut producer) =
            two_after(cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (5)")).await;
        worker.say("BEGIN; SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) LIMIT 1").await;
        producer.say("INSERT INTO jobs VALUES (1); UPDATE balance SET cents = cents + 1").await;
        worker.say("INSERT INTO noise SELECT cents + id FROM jobs, balance WHERE id = 5").await;
        assert_eq!(worker.say("COMMIT").await, "");
    });
}
