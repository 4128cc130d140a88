//! Payments that change balances and then draw ids for their entries, in every order and way of sending.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use futures::{future::join_all, join};
use lab::client::{Statement, Style};
use sim::{Cluster, Dice};

use super::{Client, SECOND, behind, function, on_three_nodes, two_after};

/// In the order in which open payments take them, each with the database that has its entries.
const ACCOUNTS: [(&str, &str); 4] = [("", ""), (MILL, MILL), ("", MILL), (MILL, "")];
const MILL: &str = "mill.public.";

async fn open_books(cluster: &Cluster) -> (Client, Client) {
    let tables = ["", MILL].map(|at| {
        format!(
            "CREATE TABLE {at}accounts (id int PRIMARY KEY, trail text); CREATE TABLE {at}plans (name text);
            INSERT INTO {at}accounts SELECT generate_series(0, 3), '';
            CREATE TABLE {at}entries (id bigserial PRIMARY KEY, account int, payment text)"
        )
    });
    two_after(cluster, &tables.join("; ")).await
}

fn change(account: usize, payment: &str) -> String {
    format!("UPDATE {}accounts SET trail = trail || '{payment} ' WHERE id = {account}", ACCOUNTS[account].0)
}

fn enter(account: usize, payment: &str) -> String {
    format!("INSERT INTO {}entries (account, payment) VALUES ({account}, '{payment}')", ACCOUNTS[account].1)
}

/// `told` has the ids that clients were given, with their payments and accounts.
async fn audit(auditor: &mut Client, told: &[(String, usize, String)]) {
    for (account, (at, entries)) in ACCOUNTS.into_iter().enumerate() {
        let of_account = format!("FROM {entries}entries WHERE account = {account} ORDER BY id");
        let trail = auditor.say(&format!("SELECT trail FROM {at}accounts WHERE id = {account}")).await;
        assert_eq!(
            auditor.say(&format!("SELECT payment || ' ' {of_account}")).await,
            trail,
            "account {account}"
        );
        let stored = auditor.say(&format!("SELECT payment || '=' || id || ' ' {of_account}")).await;
        let stored = BTreeMap::from_iter(stored.split(' ').filter_map(|it| it.split_once('=')));
        for (payment, _, id) in told.iter().filter(|it| it.1 == account) {
            assert_eq!(stored.get(&**payment), Some(&&**id), "the id of {payment} for account {account}");
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Open,
    Whole,
    /// It is sent whole, and one of its statements has it run step by step.
    InSteps,
}

struct Mix {
    /// One for each client.
    ways: Vec<Way>,
    /// How many accounts every payment begins with. It may leave out the others.
    busiest: usize,
    may_return_changes: bool,
}

impl Mix {
    fn payment(&self, dice: &Dice, client: usize, name: &str) -> Vec<String> {
        let mut accounts = Vec::from_iter((0..4).filter(|&it| it < self.busiest || dice.chance(0.4)));
        if self.ways[client] != Way::Open {
            accounts.sort_by_cached_key(|_| dice.bits());
        }
        let mut all = Vec::new();
        for &account in &accounts {
            let returning = if self.may_return_changes && dice.chance(0.3) { " RETURNING id" } else { "" };
            all.push(change(account, name) + returning);
        }
        for (at, &account) in accounts.iter().enumerate().rev() {
            let entry = enter(account, name) + dice.pick(&["", " RETURNING account, id"]);
            all.insert(dice.within(at + 1..all.len() + 1), entry);
        }
        for _ in 0..dice.within(0..3) {
            all.insert(0, format!("TABLE {}plans", dice.pick(&["", MILL])));
        }
        if self.ways[client] == Way::InSteps {
            let causes = [
                format!("SELECT pg_advisory_xact_lock({client})"),
                "DECLARE c CURSOR FOR TABLE plans".into(),
            ];
            all.push(dice.pick(&causes));
        }
        [vec!["BEGIN".to_owned()], all, vec!["COMMIT".to_owned()]].concat()
    }

    /// Nobody may get an error. Returns how many payments the slowest client has made, and how many all have.
    async fn pay_for(
        &self,
        cluster: &Cluster,
        time: Duration,
        node_of: impl Fn(usize) -> usize,
    ) -> (usize, usize) {
        let (mut auditor, _) = open_books(cluster).await;
        // Until a table has seen a draw, those who change its rows share them.
        for sql in (0..4).flat_map(|account| [change(account, "first"), enter(account, "first")]) {
            assert_eq!(auditor.say(&format!("BEGIN; {sql}")).await, "");
        }
        assert_eq!(auditor.say("COMMIT").await, "");
        let (end, dice) = (cluster.world.now() + time, &cluster.dice);
        let work = async |number: usize| {
            let (mut client, mut told, mut count) =
                (Client::new(cluster, node_of(number)).await, Vec::new(), 0);
            while cluster.world.now() < end {
                let name = format!("{number}.{count}");
                let all = self.payment(dice, number, &name);
                let together = if self.ways[number] == Way::Open {
                    dice.pick(&[1, 1, 2, all.len() - 1])
                } else {
                    all.len()
                };
                let style = dice.pick(&[Style::Text, Style::Pipeline]);
                for some in all.chunks(together) {
                    let answers =
                        client.0.send(style, &Vec::from_iter(some.iter().map(Statement::new))).await;
                    let answers = answers.unwrap_or_else(|failure| panic!("{some:?} of {all:?}: {failure}"));
                    for row in answers.iter().flat_map(|it| &it.rows).filter(|row| row.text(1).is_some()) {
                        told.push((
                            name.clone(),
                            row.integer(0).unwrap() as usize,
                            row.text(1).unwrap().to_owned(),
                        ));
                    }
                    cluster.sleep(dice.up_to(SECOND / 200)).await;
                }
                count += 1;
            }
            (count, told)
        };
        let (counts, told): (Vec<usize>, Vec<_>) =
            join_all((0..self.ways.len()).map(work)).await.into_iter().unzip();
        audit(&mut Client::new(cluster, node_of(0)).await, &told.concat()).await;
        println!("{:?} made {counts:?}", self.ways);
        (*counts.iter().min().unwrap(), counts.iter().sum())
    }
}

#[test]
fn whole_payments_that_run_step_by_step_wait_for_no_ids() {
    on_three_nodes(async |cluster| {
        let mix = Mix { ways: vec![Way::InSteps; 8], busiest: 2, may_return_changes: true };
        let (least, _) = mix.pay_for(cluster, 10 * SECOND, |number| number).await;
        assert!(least >= 15, "{least}");
    });
}

#[test]
fn open_payments_that_take_rows_in_one_order_take_turns() {
    for busiest in [1, 3] {
        on_three_nodes(async |cluster| {
            let mix = Mix { ways: vec![Way::Open; 8], busiest, may_return_changes: true };
            let (least, all) = mix.pay_for(cluster, 20 * SECOND, |number| number).await;
            assert!(least >= 4 && least >= all / 12, "{least} of {all}");
        });
    }
}

#[test]
fn nobody_starves_among_payments_that_are_sent_in_every_way() {
    for busiest in [0, 1, 2] {
        on_three_nodes(async |cluster| {
            let ways = [Way::Open, Way::Open, Way::Whole, Way::InSteps].repeat(3);
            let mix = Mix { ways, busiest, may_return_changes: true };
            let (least, _) = mix.pay_for(cluster, 20 * SECOND, |number| number).await;
            assert!(least >= 4, "{least}");
        });
    }
}

#[test]
fn payments_go_on_through_handovers() {
    on_three_nodes(async |cluster| {
        let leaver = cluster.owner_of("shop").unwrap();
        let ways = [Way::Open, Way::Open, Way::Whole, Way::InSteps].repeat(2);
        let mix = Mix { ways, busiest: 1, may_return_changes: false };
        let restart = async {
            for _ in 0..3 {
                cluster.sleep(5 * SECOND).await;
                cluster.shut_down(leaver).await;
                cluster.join(leaver).await;
            }
        };
        let ((least, _), ()) = join!(mix.pay_for(cluster, 25 * SECOND, |it| leaver + 1 + it % 2), restart);
        assert!(least >= 4, "{least}");
    });
}

/// All have changed their rows before any draws, so they share those.
#[test]
fn late_locks_are_taken_in_the_order_of_the_changes() {
    let orders: [[&[usize]; 2]; 3] = [[&[0, 1], &[0, 1]], [&[0, 1, 2], &[1, 2]], [&[0, 1, 2, 3], &[1, 2, 3]]];
    for (orders, last_drawn) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        on_three_nodes(async |cluster| {
            let (mut auditor, _) = open_books(cluster).await;
            let mut clients = join_all((0..6).map(|number| Client::new(cluster, number))).await;
            for (number, client) in clients.iter_mut().enumerate() {
                assert_eq!(
                    client.say(&format!("BEGIN; TABLE {}plans", ["", "", MILL][number % 3])).await,
                    ""
                );
                for &account in orders[number % 2] {
                    assert_eq!(client.say(&change(account, &number.to_string())).await, "");
                }
            }
            let finish = async |(number, client): (usize, &mut Client)| {
                let mut accounts = orders[number % 2].to_vec();
                accounts.rotate_right(usize::from(last_drawn));
                let entries = accounts.into_iter().map(|account| enter(account, &number.to_string()));
                for sql in entries.chain(["COMMIT".to_owned()]) {
                    assert_eq!(client.say(&sql).await, "", "{sql} after {orders:?}");
                }
            };
            join_all(clients.iter_mut().enumerate().map(finish)).await;
            audit(&mut auditor, &[]).await;
        });
    }
}

#[test]
fn an_update_does_not_starve_among_those_who_draw() {
    on_three_nodes(async |cluster| {
        open_books(cluster).await;
        let (end, done) = (cluster.world.now() + 15 * SECOND, Cell::new(0));
        let work = async |number: usize| {
            let (mut client, update, entry) =
                (Client::new(cluster, number).await, change(0, ""), enter(0, ""));
            let steps: &[&str] = match number {
                0 => &["BEGIN", "TABLE plans", "TABLE mill.public.plans", &update, "COMMIT"],
                _ => &["BEGIN", &update, &entry, "COMMIT"],
            };
            while cluster.world.now() < end {
                for sql in steps {
                    assert_eq!(client.say(sql).await, "", "{sql}");
                }
                done.set(done.get() + usize::from(number == 0));
            }
        };
        join_all((0..7).map(work)).await;
        assert!(done.get() >= 8, "{}", done.get());
    });
}

/// Its run looks ahead for more values to reserve, and must stop at the row where it has to wait.
#[test]
fn a_step_that_draws_before_and_after_its_change_waits_its_turn() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = open_books(cluster).await;
        for sql in
            [&format!("BEGIN; {}; {}", change(0, "1"), enter(0, "1")), "COMMIT", "BEGIN", &change(0, "2")]
        {
            assert_eq!(first.say(sql).await, "");
        }
        let draw = "INSERT INTO entries DEFAULT VALUES";
        let steps = format!("BEGIN; {draw}; {draw}; {}; {}", change(0, "3"), enter(0, "3"));
        let finish = async {
            cluster.sleep(SECOND).await;
            first.say(&format!("{}; COMMIT", enter(0, "2"))).await
        };
        assert_eq!(join!(second.say(&steps), finish), (String::new(), String::new()));
        assert_eq!(second.say("COMMIT").await, "");
        audit(&mut first, &[]).await;
    });
}

#[test]
fn nobody_fails_for_want_of_a_turn() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = open_books(cluster).await;
        let draw =
            [format!("BEGIN; {}; {}; {}", change(0, ""), change(2, ""), enter(0, "")), "COMMIT".into()];
        let timed = async |client: &mut Client, sql: &str| {
            let began = cluster.world.now();
            assert_eq!(client.say(sql).await, "", "{sql}");
            (cluster.world.now() - began).as_secs()
        };
        let [begin, begin_at_2] = [0, 2].map(|account| format!("BEGIN; {}", change(account, "")));
        for sql in draw.iter().cycle().take(8) {
            timed(&mut first, sql).await;
        }
        // The holder is idle.
        timed(&mut first, &begin).await;
        assert_eq!(timed(&mut second, &format!("SET lock_timeout = 100; {begin}")).await, 0);
        second.say("ROLLBACK; RESET lock_timeout").await;
        assert_eq!(timed(&mut second, &begin).await, 2);
        second.say("ROLLBACK").await;
        first.say("ROLLBACK").await;
        // Each waits for the other.
        timed(&mut first, &begin).await;
        timed(&mut second, &begin_at_2).await;
        let [zero, two] = [0, 2].map(|account| change(account, ""));
        let finish =
            async |client: &mut Client, sql| timed(client, sql).await + timed(client, "COMMIT").await;
        assert_eq!(join!(finish(&mut first, &two), finish(&mut second, &zero)), (0, 0));
        // Draws are no longer the rule.
        for sql in [&begin, "COMMIT"].iter().cycle().take(48) {
            timed(&mut first, sql).await;
        }
        timed(&mut first, &begin).await;
        assert_eq!(timed(&mut second, &begin).await, 0);
    });
}

/// Runs a whole transaction, whose COMMIT waits for an advisory lock while a rival pays into the same account.
async fn overtaken(
    cluster: &Cluster,
    client: &mut Client,
    steps: &str,
    last: &str,
) -> Result<Vec<String>, String> {
    let mut rival = Client::new(cluster, 0).await;
    rival.say("SELECT pg_advisory_lock(1)").await;
    let pay = async {
        cluster.sleep(SECOND).await;
        let payment = format!("{}; {}; {}", change(0, "rival"), enter(0, "rival"), change(2, "rival"));
        assert_eq!(rival.say(&format!("{payment}; {}", enter(2, "rival"))).await, "");
        rival.say("SELECT pg_advisory_unlock(1)").await;
    };
    let whole = format!("BEGIN; {steps}; SELECT pg_advisory_xact_lock(1); {last}; COMMIT");
    let rows = |answers: &[lab::client::Answer]| {
        let texts = answers.iter().flat_map(|it| &it.rows).filter_map(|row| row.text(0));
        Vec::from_iter(texts.filter(|it| !it.is_empty()).map(str::to_owned))
    };
    match join!(client.0.query(&whole), pay).0 {
        Ok(answers) => Ok(rows(&answers)),
        Err(lab::client::Failure::Refused(refusal)) => {
            Err(format!("{} {:?}", refusal.code, rows(&refusal.answers)))
        }
        Err(failure) => panic!("{failure}"),
    }
}

#[test]
fn all_that_rests_on_an_id_follows_when_commit_draws_it_afresh() {
    let current = "currval('entries_id_seq')";
    let note = format!("INSERT INTO noise VALUES ({current}) RETURNING n");
    let set_up = format!(
        "{}; {}; CREATE CONSTRAINT TRIGGER late AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW
        WHEN (NEW.payment = 'own') EXECUTE FUNCTION late()",
        function("late()", "trigger", &format!("INSERT INTO noise VALUES ({current}); RETURN NEW")),
        function("note()", "bigint", "INSERT INTO noise VALUES (lastval()); RETURN lastval()"),
    );
    on_three_nodes(async |cluster| {
        let (mut client, mut auditor) = open_books(cluster).await;
        assert_eq!(client.say(&set_up).await, "");
        let steps = format!("{}; {} RETURNING id; {note}; SELECT note()", change(0, "own"), enter(0, "own"));
        assert_eq!(overtaken(cluster, &mut client, &steps, &note).await, Ok(vec!["3".to_owned(); 4]));
        assert_eq!(client.say(&format!("SELECT {current}")).await, "3");
        assert_eq!(client.say("TABLE noise").await, "3333");
        audit(&mut auditor, &[("own".into(), 0, "3".into())]).await;
    });
}

#[test]
fn a_reading_of_a_sequence_follows_an_id_that_is_drawn_afresh() {
    let read = "INSERT INTO noise SELECT last_value FROM entries_id_seq RETURNING n";
    for between in ["", "SELECT pg_advisory_xact_lock(2);"] {
        on_three_nodes(async |cluster| {
            let (mut client, _) = open_books(cluster).await;
            let steps = format!("{}; {} RETURNING id; {between} {read}", change(0, "own"), enter(0, "own"));
            assert_eq!(
                overtaken(cluster, &mut client, &steps, "TABLE noise").await,
                Ok(vec!["3".to_owned(); 3])
            );
        });
    }
}

#[test]
fn currval_keeps_a_value_that_a_restarted_sequence_has_repeated() {
    let again = "TRUNCATE entries RESTART IDENTITY; INSERT INTO entries DEFAULT VALUES RETURNING id";
    for (early, late) in [(again, "SELECT"), ("SELECT", again)] {
        on_three_nodes(async |cluster| {
            let (mut client, _) = open_books(cluster).await;
            let steps = format!("{}; {}; {early}", change(0, "own"), enter(0, "own"));
            assert_eq!(overtaken(cluster, &mut client, &steps, late).await, Ok(vec!["1".to_owned()]));
            assert_eq!(client.say("SELECT currval('entries_id_seq')").await, "1");
        });
    }
}

#[test]
fn stored_code_that_is_sent_with_commit_runs_with_it() {
    let pay = function(
        "pay()",
        "int",
        "UPDATE balance SET cents = cents + 1; INSERT INTO entries DEFAULT VALUES; RETURN (SELECT cents FROM balance)",
    );
    on_three_nodes(async |cluster| {
        let (mut client, mut other) = open_books(cluster).await;
        let note = function("note(id bigint)", "void", "INSERT INTO noise VALUES (id)");
        assert_eq!(client.say(&format!("{pay}; {note}")).await, "");
        assert_eq!(client.say("SELECT pay()").await, "101");
        assert_eq!(client.say("BEGIN; TABLE plans").await, "");
        assert_eq!(other.say("SELECT pay()").await, "102");
        assert_eq!(client.say("SELECT pay(); SELECT note(currval('entries_id_seq')); COMMIT").await, "");
        assert_eq!(client.say("TABLE noise").await, "3");
    });
}

/// Runs `steps` in a whole transaction that has to run again. A rival pays between the two runs, if there is one.
async fn run_twice(cluster: &Cluster, steps: &str, rival: Option<&str>) -> (Client, String) {
    let (mut client, mut other) = open_books(cluster).await;
    let mut third = Client::new(cluster, 0).await;
    let pay = function("pay()", "int", &format!("{}; RETURN 1", change(0, "own")));
    assert_eq!(other.say(&format!("CREATE SEQUENCE marks; CREATE SEQUENCE {MILL}marks; {pay}")).await, "");
    other.say("SELECT pg_advisory_lock(1)").await;
    let bring = "INSERT INTO noise SELECT cents FROM mill.public.balance";
    let whole = format!("BEGIN; {steps}; {bring}; SELECT pg_advisory_xact_lock(1); COMMIT");
    let overtake = async {
        cluster.sleep(SECOND).await;
        other.say("UPDATE mill.public.balance SET cents = 0").await;
        let unlock = "SELECT pg_advisory_unlock(1)";
        match rival {
            Some(rival) => _ = behind(cluster, (&mut third, rival), (&mut other, unlock)).await,
            None => _ = other.say(unlock).await,
        }
    };
    let said = join!(client.say(&whole), overtake).0;
    (client, said)
}

/// Its `setval` is in each place, and of each kind. It may get 40001 only if that rests on an id that has been overtaken.
#[test]
fn a_transaction_that_runs_again_after_a_setval_keeps_its_ids_in_order() {
    let sets = [
        ("setval('marks', 1)", [false; 3]),
        ("setval('{at}entries_id_seq', 50)", [false, false, true]),
        (
            "setval('{at}marks', (SELECT coalesce(max(id), 1) FROM {at}entries WHERE payment = 'own'))",
            [false, false, true],
        ),
    ];
    let changes = [(0, change(0, "own")), (2, change(2, "own")), (0, "SELECT pay()".into())];
    for ((set, rests_on_id), (account, own)) in
        sets.iter().flat_map(|set| changes.iter().map(move |it| (set, it)))
    {
        let (account, at) = (*account, ACCOUNTS[*account].1);
        let rival = format!("{}; {}", change(account, "rival"), enter(account, "rival"));
        let set = format!("SELECT {}", set.replace("{at}", at));
        for (place, rival) in (0..3).flat_map(|it| [(it, Some(&*rival)), (it, None)]) {
            let mut steps = vec![own.clone(), enter(account, "own")];
            steps.insert(place, set.clone());
            let steps = &steps.join("; ");
            on_three_nodes(async |cluster| {
                let (mut client, said) = run_twice(cluster, steps, rival).await;
                let may_fail = rival.is_some() && rests_on_id[place];
                assert!(said.is_empty() || may_fail && said == "40001", "{steps}: {said}");
                client.say("ROLLBACK").await;
                audit(&mut client, &[]).await;
                if rival.is_none() && !set.contains("50") {
                    assert_eq!(client.say(&format!("SELECT id FROM {at}entries")).await, "1", "{steps}");
                }
            });
        }
    }
}

#[test]
fn an_id_that_nobody_has_overtaken_is_kept() {
    on_three_nodes(async |cluster| {
        let (mut client, _) = open_books(cluster).await;
        let (pay, entry) = (change(0, "own"), enter(0, "own") + " RETURNING id");
        let steps = format!("{pay}; {entry}; SAVEPOINT s; {entry}; ROLLBACK TO s; {entry}");
        assert_eq!(client.say(&format!("BEGIN; {steps}; SELECT pg_advisory_xact_lock(1); COMMIT")).await, "");
        assert_eq!(client.say("SELECT id FROM entries ORDER BY id").await, "13");
        assert_eq!(client.say(&entry).await, "4");
    });
}

#[test]
fn a_later_reservation_does_not_vouch_for_an_earlier_one() {
    on_three_nodes(async |cluster| {
        let (mut client, mut auditor) = open_books(cluster).await;
        let steps = format!("{}; {}", change(2, "own"), enter(2, "own"));
        let last = "INSERT INTO mill.public.entries VALUES (DEFAULT); SELECT pg_advisory_xact_lock(2)";
        assert_eq!(overtaken(cluster, &mut client, &steps, last).await, Ok(Vec::new()));
        audit(&mut auditor, &[]).await;
    });
}

#[test]
fn a_commit_that_fails_gives_nobody_else_the_id_that_it_has_shown() {
    on_three_nodes(async |cluster| {
        let (mut client, _) = open_books(cluster).await;
        let steps = format!("{}; {} RETURNING id", change(0, "own"), enter(0, "own"));
        let failure = "INSERT INTO mill.public.accounts VALUES (1)";
        assert_eq!(overtaken(cluster, &mut client, &steps, failure).await, Err("23505 [\"3\"]".into()));
        assert_eq!(client.say("ROLLBACK; SELECT nextval('entries_id_seq')").await, "4");
    });
}

#[test]
fn a_whole_transaction_whose_session_has_gone_by_an_id_runs_again() {
    on_three_nodes(async |cluster| {
        let (mut client, mut auditor) = open_books(cluster).await;
        let body = format!("{}; PERFORM set_config('app.entry', lastval()::text, false)", enter(0, "own"));
        assert_eq!(client.say(&function("enter()", "void", &body)).await, "");
        let steps = format!("{}; SELECT enter()", change(0, "own"));
        let told = overtaken(cluster, &mut client, &steps, "SHOW app.entry").await.unwrap();
        audit(&mut auditor, &[("own".into(), 0, told.concat())]).await;
    });
}

#[test]
fn an_id_that_a_setval_rests_on_is_not_replaced() {
    let pay = "UPDATE shop.accounts SET trail = ''; INSERT INTO shop.entries (account) VALUES (0)";
    let mark = "SELECT setval('shop.marks', (SELECT id FROM shop.entries))";
    // After the lock, the draw has been made before the `setval` is in sight.
    for steps in [format!("{pay}; {mark}"), format!("{pay}; SELECT pg_advisory_xact_lock(2); {mark}")] {
        on_three_nodes(async |cluster| {
            assert_eq!(open_books(cluster).await.0.say("CREATE SEQUENCE marks").await, "");
            let log_in = async |node| Client(cluster.log_in(node).await.unwrap());
            let (mut client, mut other) = (log_in(1).await, log_in(2).await);
            other.say("SELECT pg_advisory_lock(1)").await;
            let whole = format!("BEGIN; {steps}; SELECT pg_advisory_xact_lock(1); COMMIT");
            let draw = "SELECT nextval('shop.entries_id_seq'); SELECT pg_advisory_unlock(1)";
            assert_eq!(behind(cluster, (&mut client, &whole), (&mut other, draw)).await, ["", "t"]);
            let stored = client.say("SELECT id FROM shop.entries").await;
            assert_eq!(client.say("SELECT last_value FROM shop.marks").await, stored);
        });
    }
}

#[test]
fn a_transaction_that_only_seemed_whole_locks_before_its_client_sees_an_id() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = open_books(cluster).await;
        let pay = |name| format!("{}; {}; SELECT max(id) FROM entries", change(0, name), enter(0, name));
        assert_eq!(
            first.say(&format!("BEGIN; {}; SAVEPOINT s; SELECT 1 / 0; COMMIT", pay("own"))).await,
            "22012"
        );
        let [_, ended] =
            behind(cluster, (&mut second, &pay("rival")), (&mut first, "ROLLBACK TO s; COMMIT")).await;
        assert_eq!(ended, "");
        audit(&mut first, &[]).await;
    });
}

/// PostgreSQL has the second wait at its first UPDATE. No draw has shown yet that these rows are not to be shared.
#[test]
#[should_panic(expected = "they have deadlocked")]
fn known_bug_the_first_payments_of_a_table_can_deadlock_in_one_order() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = open_books(cluster).await;
        first.say(&format!("BEGIN; {}", change(0, "first"))).await;
        second.say(&format!("BEGIN; {}; {} RETURNING id", change(0, "second"), change(2, "second"))).await;
        first.say(&enter(0, "first")).await;
        let (later_row, entry) = (change(2, "first"), enter(0, "second"));
        let told = join!(first.say(&later_row), second.say(&entry));
        assert_eq!(told, (String::new(), String::new()), "they have deadlocked");
    });
}
