//! Ids that are drawn after an UPDATE follow the order in which that row's updates take effect.

use std::cell::Cell;

use futures::future::join_all;

use super::{Client, SECOND, behind, function, on_three_nodes, two_after};

const ENTRIES: &str = "CREATE TABLE entries (cents int, id serial)";
const ADD: &str = "UPDATE balance SET cents = cents + 1";
const ENTER: &str = "INSERT INTO entries SELECT cents FROM balance";
const LEDGER: &str = "SELECT cents || ' ' FROM entries ORDER BY id";
const PROBE: &str = "SET LOCAL lock_timeout = 100; UPDATE balance SET cents = cents";

#[test]
fn the_last_entry_has_the_newest_balance() {
    let deposit = format!("{ADD}; {ENTER}");
    let caught = |body: &str| format!("DO $$ BEGIN {body}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$");
    let (draw_in_vain, returning) =
        (caught("PERFORM nextval('entries_id_seq')"), format!("{ENTER} RETURNING id"));
    let openings: [&[&str]; 7] = [
        &[&deposit],
        &[ADD, ENTER],
        &[ADD, &returning],
        &["DO $$ BEGIN PERFORM deposit(); END $$"],
        &[ADD, &draw_in_vain, ENTER],
        &[ADD, "SAVEPOINT s", ENTER, "ROLLBACK TO s", ENTER],
        &[
            "UPDATE balance SET cents = cents + 1 WHERE cents < (SELECT 999 FROM generate_series(1, 1))",
            ENTER,
        ],
    ];
    // Each rival sends its first part before the other has begun.
    let rivals = [
        ("SELECT", format!("BEGIN; {deposit}; COMMIT")),
        ("SELECT", format!("BEGIN; {deposit}; SELECT pg_advisory_xact_lock(1); COMMIT")),
        (&format!("BEGIN; {ADD}")[..], format!("{ENTER}; COMMIT")),
        (&format!("BEGIN; {ADD}")[..], format!("{ENTER}; SELECT pg_advisory_xact_lock(1); COMMIT")),
    ]
    .map(|(early, late)| (early.to_owned(), late));
    on_three_nodes(async |cluster| {
        let set_up = format!("{ENTRIES}; {}", function("deposit()", "void", &deposit));
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for (opening, (early, late)) in
            openings.iter().flat_map(|it| rivals.iter().map(move |rival| (it, rival)))
        {
            first.say("DELETE FROM entries; UPDATE balance SET cents = 0").await;
            second.say(early).await;
            for step in ["BEGIN"].iter().chain(*opening) {
                first.0.query(step).await.unwrap();
            }
            let told = behind(cluster, (&mut second, late), (&mut first, "COMMIT")).await;
            assert_eq!(told, ["", ""], "{opening:?} beside {early}; {late}");
            assert_eq!(first.say(LEDGER).await, "1 2 ", "{opening:?} beside {early}; {late}");
        }
    });
}

#[test]
fn a_whole_transaction_that_runs_step_by_step_keeps_its_place() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, ENTRIES).await;
        let mut holder = Client::new(cluster, 0).await;
        holder.say("SELECT pg_advisory_lock(1)").await;
        let (slow, quick) =
            (format!("{ADD}; {ENTER}; SELECT pg_advisory_xact_lock(1)"), format!("{ADD}; {ENTER}"));
        let overtake = async {
            cluster.sleep(SECOND).await;
            behind(cluster, (&mut second, &quick), (&mut holder, "SELECT pg_advisory_unlock(1)")).await
        };
        assert_eq!(futures::join!(first.say(&slow), overtake), (String::new(), ["".into(), "t".into()]));
        assert_eq!(first.say(LEDGER).await, "101 102 ");
    });
}

#[test]
fn a_draw_locks_only_the_changes_that_stand_before_it() {
    let undone = format!("DO $$ BEGIN {ADD}; {ENTER}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$");
    let unseen = format!("DO $$ BEGIN {ADD}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN {ENTER}; END $$");
    let many = "UPDATE noise SET n = n; INSERT INTO noise SELECT generate_series(1, 2000)";
    let cases: [(&[&str], &str); 8] = [
        (&[ADD], ""),
        (&[ENTER, ADD], ""),
        (&["SAVEPOINT s", ADD, "ROLLBACK TO s", ENTER], ""),
        (&[ADD, "SAVEPOINT s", ENTER, "ROLLBACK TO s"], ""),
        (&[&undone, ENTER], ""),
        (&[&unseen], ""),
        (&[many, ADD, ENTER], "55P03"),
        (&[ADD, "INSERT INTO mill.public.entries VALUES (0)"], "55P03"),
    ];
    on_three_nodes(async |cluster| {
        let set_up = format!("{ENTRIES}; {}", ENTRIES.replace("entries", "mill.public.entries"));
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for (steps, expected) in cases {
            for step in ["BEGIN"].iter().chain(steps) {
                first.0.query(step).await.unwrap();
            }
            assert_eq!(second.say(PROBE).await, expected, "{steps:?}");
            first.say("ROLLBACK").await;
        }
    });
}

#[test]
fn a_draw_locks_all_the_rows_of_a_large_update() {
    for rows in [3_000, 60_000] {
        on_three_nodes(async |cluster| {
            let set_up = format!("{ENTRIES}; INSERT INTO noise SELECT generate_series(1, {rows})");
            let (mut first, mut second) = two_after(cluster, &set_up).await;
            for step in ["BEGIN", "UPDATE noise SET n = n", ENTER] {
                assert_eq!(first.say(step).await, "");
            }
            let last = format!("SET LOCAL lock_timeout = 100; UPDATE noise SET n = n WHERE n = {rows}");
            assert_eq!(second.say(&last).await, "55P03");
            assert_eq!(first.say("COMMIT").await, "");
        });
    }
}

#[test]
fn a_holder_that_loses_its_lock_commits_only_if_nobody_has_overtaken_it() {
    for (rival, expected) in [(true, "40001"), (false, "")] {
        on_three_nodes(async |cluster| {
            two_after(cluster, ENTRIES).await;
            let owner = cluster.owner_of("shop").unwrap();
            let (mut first, mut second) =
                (Client::new(cluster, owner + 1).await, Client::new(cluster, owner + 2).await);
            assert_eq!(first.say(&format!("BEGIN; {ADD}; {ENTER}")).await, "");
            cluster.sleep(SECOND).await;
            cluster.kill(owner);
            cluster.sleep(10 * SECOND).await;
            if rival {
                assert_eq!(second.say(&format!("{ADD}; {ENTER}")).await, "");
            }
            assert_eq!(first.say("COMMIT").await, expected);
            assert_eq!(second.say(LEDGER).await, "101 ");
        });
    }
}

/// All change their rows in one order, so PostgreSQL would give none of them an error.
#[test]
fn ledgers_stay_in_order_under_load_and_nobody_starves() {
    let in_mill =
        |sql: &str| sql.replace("balance", "mill.public.balance").replace("entries", "mill.public.entries");
    let (add_mill, enter_mill) = (in_mill(ADD), in_mill(ENTER));
    let (returning, told) = (format!("{ADD} RETURNING cents"), format!("{ENTER} RETURNING id, cents"));
    let forms: [&[&str]; 6] = [
        &[ADD, ENTER],
        &[ADD, &told],
        &[ADD, ENTER, &add_mill, &enter_mill],
        &[ADD, &add_mill, &enter_mill, ENTER],
        &[ADD, &add_mill, ENTER, &enter_mill],
        &[&add_mill, &enter_mill],
    ];
    on_three_nodes(async |cluster| {
        let (mut auditor, _) = two_after(cluster, &format!("{ENTRIES}; {}", in_mill(ENTRIES))).await;
        let (end, longest) = (cluster.world.now() + 30 * SECOND, Cell::default());
        let work = async |number: usize| {
            let mut client = Client::new(cluster, number).await;
            client.say("SET lock_timeout = '10s'").await;
            while cluster.world.now() < end {
                let form = if number < 4 { &[&returning, ENTER] } else { forms[cluster.dice.within(0..6)] };
                let mut steps = [&["BEGIN"], form, &["COMMIT"]].concat();
                let whole = steps.join("; ");
                if number >= 18 {
                    steps = vec![&whole];
                }
                let began = cluster.world.now();
                for sql in &steps {
                    client
                        .0
                        .query(sql)
                        .await
                        .unwrap_or_else(|failure| panic!("{sql} of {steps:?}: {failure}"));
                    cluster.sleep(SECOND / 1000 * cluster.dice.within(0..20) as u32).await;
                }
                longest.set((cluster.world.now() - began).max(longest.get()));
            }
        };
        join_all((0..24).map(work)).await;
        let wrong = "SELECT count(*) FILTER (WHERE cents <> first + place - 1) || ' ' || (count(*) > 100) FROM \
            (SELECT cents, min(cents) OVER () AS first, row_number() OVER (ORDER BY id) AS place FROM entries) all_of_them";
        println!(
            "{} entries, at most {:?}",
            auditor.say("SELECT count(*) FROM entries").await,
            longest.get()
        );
        assert_eq!([auditor.say(wrong).await, auditor.say(&in_mill(wrong)).await], ["0 true"; 2]);
    });
}

#[test]
fn a_commit_that_meets_a_row_which_it_never_locked_keeps_no_earlier_id() {
    let add = "UPDATE totals SET cents = cents + 1 WHERE account = 1";
    let make = "INSERT INTO totals (account, cents) VALUES (1, 1)";
    let forms = [
        format!("{make} ON CONFLICT (account) DO UPDATE SET cents = totals.cents + 1"),
        format!("DO $$ BEGIN {add}; IF NOT FOUND THEN {make}; END IF; END $$"),
        "MERGE INTO totals USING (VALUES (1)) one (account) ON totals.account = one.account \
        WHEN MATCHED THEN UPDATE SET cents = cents + 1 WHEN NOT MATCHED THEN INSERT (account, cents) VALUES (1, 1)"
            .to_owned(),
    ];
    let keys =
        ["account int PRIMARY KEY", "id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account int UNIQUE"];
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "{ENTRIES}; CREATE TABLE totals (n int); {}",
            ENTRIES.replace("entries", "mill.public.entries")
        );
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for (form, key) in forms.iter().flat_map(|it| keys.map(|key| (it, key))) {
            for (entries, is_overtaken) in
                [("entries", true), ("entries", false), ("mill.public.entries", true)]
            {
                let anew =
                    format!("DROP TABLE totals; CREATE TABLE totals ({key}, cents int); DELETE FROM entries");
                assert_eq!(first.say(&anew).await, "");
                let enter = match entries {
                    "entries" => "INSERT INTO entries SELECT cents FROM totals".to_owned(),
                    _ => format!("INSERT INTO {entries} VALUES (0)"),
                };
                let (early, late) = match is_overtaken {
                    true => (&mut first, &mut second),
                    false => (&mut second, &mut first),
                };
                for client in [early, late] {
                    assert_eq!(client.say(&format!("BEGIN; {form}; {enter}")).await, "");
                }
                let told = [second.say("COMMIT").await, first.say("COMMIT").await, first.say(LEDGER).await];
                let expected = match (entries, is_overtaken) {
                    ("entries", true) => ["", "40001", "1 "],
                    ("entries", false) => ["", "", "1 2 "],
                    _ => ["", "40001", ""],
                };
                assert_eq!(told, expected, "{form} with {key}, and {entries}");
            }
        }
    });
}

#[test]
fn a_write_that_draws_as_it_works_out_its_row_locks_that_row() {
    let stamp = "nextval('entries_id_seq')";
    let set_up = format!(
        "{ENTRIES}; CREATE TABLE totals (id int PRIMARY KEY, cents int, stamp int, kind text); {}; {}; \
        CREATE TRIGGER a BEFORE UPDATE ON totals FOR EACH ROW WHEN (NEW.kind = 'early') EXECUTE FUNCTION early(); \
        CREATE TRIGGER b AFTER UPDATE ON totals FOR EACH ROW WHEN (NEW.kind = 'set') EXECUTE FUNCTION late()",
        function("early()", "trigger", "INSERT INTO entries VALUES (NEW.cents); RETURN NEW"),
        function("late()", "trigger", "INSERT INTO entries VALUES (NEW.cents, NEW.stamp); RETURN NEW"),
    );
    let add = "UPDATE totals SET cents = cents + 1";
    let forms = [
        format!("WITH added AS ({add} RETURNING cents) INSERT INTO entries SELECT cents FROM added"),
        format!("{add}, kind = 'early'"),
        format!("{add}, kind = 'set', stamp = {stamp}"),
        format!(
            "INSERT INTO totals VALUES (1) ON CONFLICT (id) DO UPDATE SET cents = totals.cents + 1, kind = 'set', stamp = {stamp}"
        ),
    ];
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        let mut holder = Client::new(cluster, 0).await;
        let anew = "DELETE FROM entries; DELETE FROM totals; INSERT INTO totals VALUES (1, 0)";
        for form in &forms {
            for rival in [form.clone(), format!("BEGIN; {form}; SELECT pg_advisory_xact_lock(2); COMMIT")] {
                assert_eq!(first.say(anew).await, "");
                assert_eq!(first.say(&format!("BEGIN; {form}")).await, "");
                assert_eq!(behind(cluster, (&mut second, &rival), (&mut first, "COMMIT")).await, ["", ""]);
                assert_eq!(first.say(LEDGER).await, "1 2 ", "{rival}, beside an open transaction");

                assert_eq!(first.say(anew).await, "");
                holder.say("SELECT pg_advisory_lock(1)").await;
                let slow = format!("BEGIN; {form}; SELECT pg_advisory_xact_lock(1); COMMIT");
                let overtake = async {
                    cluster.sleep(SECOND).await;
                    behind(cluster, (&mut second, &rival), (&mut holder, "SELECT pg_advisory_unlock(1)"))
                        .await
                };
                assert_eq!(
                    futures::join!(first.say(&slow), overtake),
                    (String::new(), ["".into(), "t".into()])
                );
                assert_eq!(first.say(LEDGER).await, "1 2 ", "{rival}, beside a whole transaction");
            }
        }
    });
}

#[test]
fn a_draw_that_comes_before_a_change_does_not_lock_it() {
    let set_up = format!(
        "{ENTRIES}; CREATE TABLE totals (id serial, account int UNIQUE, cents int); INSERT INTO totals VALUES (0, 1, 0); {}; \
        CREATE TRIGGER add AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add()",
        function("add()", "trigger", "UPDATE totals SET cents = cents + 1; RETURN NEW"),
    );
    let upsert = "INSERT INTO totals (account) VALUES (1) ON CONFLICT (account) DO UPDATE SET cents = totals.cents + 1";
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        for form in ["INSERT INTO entries VALUES (1), (2)", upsert] {
            assert_eq!(first.say(&format!("BEGIN; {form}")).await, "");
            assert_eq!(second.say(&format!("SET LOCAL lock_timeout = 100; {form}")).await, "", "{form}");
            assert_eq!(first.say("COMMIT").await, "", "{form}");
        }
    });
}

#[test]
fn a_step_that_outlasts_its_owner_keeps_no_id_from_before() {
    for killed_after in (0..400).step_by(10) {
        on_three_nodes(async |cluster| {
            two_after(cluster, ENTRIES).await;
            let owner = cluster.owner_of("shop").unwrap();
            let deposit = format!("{ADD}; {ENTER}");
            let mut open = Client::new(cluster, owner + 1).await;
            let rivals = join_all((0..6).map(|at| Client::new(cluster, owner + 1 + at % 2))).await;
            let (wait, stepwise) = (SECOND / 1000 * killed_after, format!("BEGIN; {deposit}"));
            let kill = async {
                cluster.sleep(wait).await;
                cluster.kill(owner);
            };
            let first = async {
                if open.0.query(&stepwise).await.is_ok() {
                    open.0.query("COMMIT").await.ok();
                }
            };
            let rival = async |mut client: Client| {
                cluster.sleep(wait).await;
                for _ in 0..10 {
                    client.0.query(&deposit).await.ok();
                }
            };
            futures::join!(kill, first, join_all(rivals.into_iter().map(rival)));
            let wrong = "SELECT count(*) FILTER (WHERE cents <> 100 + place) || ' ' || (count(*) > 0) FROM \
                (SELECT cents, row_number() OVER (ORDER BY id) AS place FROM entries) all_of_them";
            let mut auditor = Client::new(cluster, owner + 1).await;
            assert_eq!(auditor.say(wrong).await, "0 true", "killed after {killed_after} ms");
        });
    }
}

#[test]
fn a_lock_that_was_lost_after_a_draw_is_not_made_good() {
    // A first read needs no snapshot of the old owner's.
    for again in ["SELECT FROM balance FOR UPDATE".to_owned(), format!("{ADD}; {ENTER}")] {
        on_three_nodes(async |cluster| {
            two_after(cluster, ENTRIES).await;
            let owner = cluster.owner_of("shop").unwrap();
            let (mut first, mut second) =
                (Client::new(cluster, owner + 1).await, Client::new(cluster, owner + 2).await);
            assert_eq!(first.say(&format!("BEGIN; {ADD}; {ENTER}")).await, "");
            cluster.sleep(SECOND).await;
            cluster.kill(owner);
            cluster.sleep(10 * SECOND).await;
            assert_eq!(second.say(&format!("{ADD}; {ENTER}")).await, "");
            first.say(&again).await;
            first.say("COMMIT").await;
            assert_eq!(second.say(LEDGER).await, "101 ", "{again}");
        });
    }
}

#[test]
fn a_later_draw_does_not_vouch_for_an_earlier_one() {
    let deposit = "INSERT INTO totals VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET cents = totals.cents + 1;
        INSERT INTO entries SELECT cents FROM totals";
    on_three_nodes(async |cluster| {
        let set_up = format!("{ENTRIES}; CREATE TABLE totals (id int PRIMARY KEY, cents int)");
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        assert_eq!(first.say(&format!("BEGIN; {deposit}")).await, "");
        assert_eq!(second.say(deposit).await, "");
        assert_eq!(first.say("INSERT INTO entries VALUES (9)").await, "");
        assert_eq!([first.say("COMMIT").await, second.say(LEDGER).await], ["40001", "1 "]);
    });
}

/// A sequence's first reservation waits for the bucket. Meanwhile a rival changes which row the step will update.
#[test]
fn a_step_that_comes_to_another_row_draws_again() {
    let deposit = "UPDATE totals SET cents = cents + 1 WHERE id = (SELECT id FROM chosen);
        INSERT INTO entries SELECT cents FROM totals JOIN chosen USING (id)";
    let set_up = format!(
        "{ENTRIES}; CREATE TABLE chosen AS SELECT 0 AS id;
        CREATE TABLE totals (id int PRIMARY KEY, cents int); INSERT INTO totals VALUES (0, 0), (1, 0)"
    );
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        let (open, whole) = (format!("BEGIN; {deposit}"), format!("UPDATE chosen SET id = 1; {deposit}"));
        let rival = async {
            cluster.sleep(SECOND / 100).await;
            second.say(&whole).await
        };
        assert_eq!(futures::join!(first.say(&open), rival), (String::new(), String::new()));
        assert_eq!([first.say("COMMIT").await, first.say(LEDGER).await], ["", "1 2 "]);
    });
}

/// Both values are reserved together, after a run that has only guessed the first. Others draw in between.
#[test]
fn code_that_picks_its_row_by_a_new_id_keeps_the_order_without_errors() {
    let body = "DECLARE own int := nextval('entries_id_seq') % 3; BEGIN
        UPDATE totals SET cents = cents + 1 WHERE account = own;
        INSERT INTO entries SELECT account, cents FROM totals WHERE account = own; END";
    let set_up = format!(
        "CREATE TABLE entries (account int, cents int, id serial); CREATE TABLE totals (account int PRIMARY KEY, cents int);
        INSERT INTO totals VALUES (0, 0), (1, 0), (2, 0); {}",
        function("deposit()", "void", body)
    );
    on_three_nodes(async |cluster| {
        let (mut auditor, _) = two_after(cluster, &set_up).await;
        let work = async |number: usize| {
            let mut client = Client::new(cluster, number).await;
            for _ in 0..20 {
                client.0.query("BEGIN; SELECT deposit()").await.unwrap();
                client.0.query("COMMIT").await.unwrap();
            }
        };
        join_all((0..9).map(work)).await;
        let wrong = "SELECT count(*) FILTER (WHERE cents <> place) || ' of ' || count(*) FROM \
            (SELECT cents, row_number() OVER (PARTITION BY account ORDER BY id) AS place FROM entries) all_of_them";
        assert_eq!(auditor.say(wrong).await, "0 of 180");
    });
}

#[test]
fn a_handler_draws_after_the_lock_was_refused() {
    let body = "PERFORM FROM balance FOR UPDATE NOWAIT; INSERT INTO entries VALUES (1);
        EXCEPTION WHEN lock_not_available THEN INSERT INTO entries VALUES (2)";
    on_three_nodes(async |cluster| {
        let set_up = format!("{ENTRIES}; {}", function("attempt()", "void", body));
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        second.say("BEGIN; SELECT FROM balance FOR UPDATE").await;
        assert_eq!(first.say("BEGIN; SELECT attempt()").await, "");
        assert_eq!([first.say("COMMIT").await, first.say(LEDGER).await], ["", "2 "]);
    });
}
