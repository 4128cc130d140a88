//! A sequence is drawn from, or set, only once the locks before that call are held.

use futures::future::join_all;

use super::{Client, SECOND, behind, function, on_three_nodes, two_after};

const OPENINGS: [&str; 5] = [
    "BEGIN",
    "BEGIN; TABLE noise",
    "BEGIN; TABLE mill.public.balance",
    "BEGIN; TABLE noise; TABLE mill.public.balance",
    "BEGIN; INSERT INTO scratch VALUES (1)",
];

/// Each entry builds on its account's last, by id.
#[test]
fn ids_are_drawn_in_the_order_of_the_lock() {
    let lock = "FROM accounts WHERE id = $1 FOR UPDATE";
    let insert = "INSERT INTO entries (account, balance) \
        VALUES ($1, 1 + coalesce((SELECT balance FROM entries WHERE account = $1 ORDER BY id DESC LIMIT 1), 0))";
    let set_up = format!(
        "CREATE TABLE scratch (n int); CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
        CREATE TABLE entries (id serial PRIMARY KEY, account int, balance int); {}",
        function("deposit(int)", "void", &format!("PERFORM {lock}; {insert}"))
    );
    let spelt = |account: &str| format!("SELECT {lock}; {insert}").replace("$1", account);
    let forms = [
        "SELECT deposit(1)".into(),
        "SELECT deposit(2)".into(),
        "SELECT deposit(1), deposit(2)".into(),
        "SELECT deposit(1); SELECT deposit(1); SELECT deposit(2)".into(),
        spelt("2"),
        format!("{0}; {0}; {1} RETURNING id", spelt("1"), spelt("2")),
    ];
    on_three_nodes(async |cluster| {
        let ((mut auditor, _), end) = (two_after(cluster, &set_up).await, cluster.world.now() + 20 * SECOND);
        let work = async |number: usize| {
            let mut client = Client::new(cluster, number).await;
            while cluster.world.now() < end {
                let (opening, form) =
                    (OPENINGS[cluster.dice.within(0..5)], &forms[cluster.dice.within(0..6)]);
                let again = if form.contains('2') { "SELECT deposit(2)" } else { form };
                let steps = if number == 0 { vec![&form[..]] } else { vec![opening, form, again, "COMMIT"] };
                for sql in &steps {
                    client
                        .0
                        .query(sql)
                        .await
                        .unwrap_or_else(|failure| panic!("{sql} of {steps:?}: {failure}"));
                }
            }
        };
        join_all((0..6).map(work)).await;
        let wrong = "SELECT count(*) FILTER (WHERE balance <> place) || ' ' || (count(*) > 200) \
            FROM (SELECT balance, row_number() OVER (PARTITION BY account ORDER BY id) place FROM entries) all_of_them";
        assert_eq!(auditor.say(wrong).await, "0 true");
    });
}

const INVOICES: &str =
    "CREATE TABLE scratch (n int); CREATE TABLE invoices (id serial); INSERT INTO invoices DEFAULT VALUES";
const RESYNC: &str = "setval('invoices_id_seq', max(id)) FROM invoices";
const TWO_MORE: &str = "INSERT INTO invoices VALUES (DEFAULT), (DEFAULT)";
const DOUBLES: &str = "SELECT count(*) - count(DISTINCT id) FROM invoices";

#[test]
fn setval_goes_by_the_rows_after_its_lock() {
    let lock = "LOCK invoices IN EXCLUSIVE MODE";
    for (resync, expected) in [
        (format!("{lock}; SELECT {RESYNC}"), "3"),
        (format!("DO $$ BEGIN {lock}; PERFORM {RESYNC}; END $$"), ""),
        (format!("{lock} NOWAIT; SELECT {RESYNC}"), "55P03"),
    ] {
        for opening in OPENINGS {
            on_three_nodes(async |cluster| {
                let (mut setter, mut writer) = two_after(cluster, INVOICES).await;
                setter.say(opening).await;
                writer.say(&format!("BEGIN; {TWO_MORE}")).await;
                let told = behind(cluster, (&mut setter, &resync), (&mut writer, "COMMIT")).await;
                assert_eq!(told, [expected, ""], "{opening}; {resync}");
                setter.say("COMMIT").await;
                assert_eq!(writer.say(&format!("{TWO_MORE}; {DOUBLES}")).await, "0", "{opening}; {resync}");
            });
        }
    }
}

#[test]
fn an_insert_draws_nothing_while_its_table_is_locked() {
    for opening in OPENINGS {
        on_three_nodes(async |cluster| {
            let (mut setter, mut writer) = two_after(cluster, INVOICES).await;
            writer.say(opening).await;
            setter.say("BEGIN; LOCK invoices IN EXCLUSIVE MODE").await;
            let resync = format!("SELECT {RESYNC}; COMMIT");
            assert_eq!(behind(cluster, (&mut writer, TWO_MORE), (&mut setter, &resync)).await, ["", ""]);
            assert_eq!(writer.say(&format!("COMMIT; {TWO_MORE}; {DOUBLES}")).await, "0", "{opening}");
        });
    }
}

#[test]
fn a_step_whose_sequence_is_exhausted_keeps_no_lock() {
    for (opening, end) in [
        ("BEGIN", "ROLLBACK"),
        ("BEGIN; SAVEPOINT s", "ROLLBACK TO s"),
        ("BEGIN; TABLE noise; SAVEPOINT s", "ROLLBACK TO s"),
    ] {
        on_three_nodes(async |cluster| {
            let set_up = "CREATE SEQUENCE s MAXVALUE 2; SELECT setval('s', 2); TABLE noise";
            let (mut first, mut second) = two_after(cluster, set_up).await;
            first.say(opening).await;
            assert_eq!(first.say("SELECT FROM balance FOR UPDATE; SELECT nextval('s')").await, "2200H");
            first.say(end).await;
            assert_eq!(second.say("SELECT cents FROM balance FOR UPDATE NOWAIT").await, "100", "{opening}");
            assert_eq!(first.say("TABLE balance").await, "100");
        });
    }
}

#[test]
fn setval_answers_what_it_has_set() {
    for (set, expected) in [
        ("SELECT setval('s', cents) FROM balance FOR UPDATE", ["500", "500"]),
        ("UPDATE balance SET cents = cents + 1 RETURNING setval('s', cents)", ["501", "501"]),
        ("SELECT setval('s', cents) FROM balance; LOCK balance", ["40001", "100"]),
    ] {
        for opening in OPENINGS {
            on_three_nodes(async |cluster| {
                let (mut setter, mut holder) =
                    two_after(cluster, "CREATE TABLE scratch (n int); CREATE SEQUENCE s").await;
                setter.say(opening).await;
                holder.say(super::LOCK).await;
                let [told, _] = behind(cluster, (&mut setter, set), (&mut holder, super::SET_TO_500)).await;
                assert_eq!(
                    [told, holder.say("SELECT last_value FROM s").await],
                    expected,
                    "{opening}; {set}"
                );
            });
        }
    }
}

#[test]
fn a_lock_that_draws_in_a_second_database_sees_its_last_holder() {
    on_three_nodes(async |cluster| {
        two_after(cluster, "CREATE SEQUENCE mill.public.s").await;
        let work = async |number: usize| {
            let mut client = Client::new(cluster, number).await;
            for _ in 0..30 {
                client.say("BEGIN; INSERT INTO noise VALUES (1) RETURNING n").await;
                let cents = client
                    .say("SELECT cents, nextval('mill.public.s') FROM mill.public.balance FOR UPDATE")
                    .await;
                assert_eq!(
                    client.say(&format!("UPDATE mill.public.balance SET cents = {cents} + 1; COMMIT")).await,
                    ""
                );
            }
        };
        join_all((0..6).map(work)).await;
    });
}
