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
#[should_panic(expected = "the last entry has an old balance")]
fn known_bug_ids_do_not_follow_a_row_that_an_upsert_makes() {
    on_three_nodes(async |cluster| {
        let set_up = format!("{ENTRIES}; CREATE TABLE totals (id int PRIMARY KEY, cents int)");
        let (mut first, mut second) = two_after(cluster, &set_up).await;
        let deposit = "BEGIN; INSERT INTO totals VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET cents = totals.cents + 1; \
            INSERT INTO entries SELECT cents FROM totals";
        assert_eq!(first.say(deposit).await, "");
        behind(cluster, (&mut second, &format!("{deposit}; COMMIT")), (&mut first, "COMMIT")).await;
        assert_ne!(first.say(LEDGER).await, "2 1 ", "the last entry has an old balance");
    });
}

#[test]
#[should_panic(expected = "the last entry has an old balance")]
fn known_bug_ids_do_not_follow_an_update_in_the_with_of_a_whole_transaction() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, ENTRIES).await;
        let mut holder = Client::new(cluster, 0).await;
        holder.say("SELECT pg_advisory_lock(1)").await;
        let quick =
            format!("WITH added AS ({ADD} RETURNING cents) INSERT INTO entries SELECT cents FROM added");
        let slow = format!("BEGIN; {quick}; SELECT pg_advisory_xact_lock(1); COMMIT");
        let overtake = async {
            cluster.sleep(SECOND).await;
            behind(cluster, (&mut second, &quick), (&mut holder, "SELECT pg_advisory_unlock(1)")).await
        };
        futures::join!(first.say(&slow), overtake);
        assert_ne!(first.say(LEDGER).await, "102 101 ", "the last entry has an old balance");
    });
}
