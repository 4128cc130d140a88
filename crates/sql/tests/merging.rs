//! Transactions that run merged give the answers and the rows that they give one at a time.

#[allow(dead_code)]
mod support;

use pages::Image;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sql::{Owed, Statement};

use support::{Database, attempt, options, show, statements};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, cents bigint CHECK (cents >= 0));
    INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 20) n;
    CREATE TABLE invoices (id serial PRIMARY KEY, key int UNIQUE, account int REFERENCES accounts, body text);
    CREATE TABLE lines (invoice int REFERENCES invoices (key) DEFERRABLE INITIALLY DEFERRED, note text);
    CREATE TABLE audit (what text);
    CREATE TABLE watched (n int);
    CREATE TABLE published (id int PRIMARY KEY);
    CREATE PUBLICATION changes FOR TABLE published;
    CREATE FUNCTION count_watched() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit SELECT 'watched ' || count(*) FROM watched; RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER late AFTER INSERT ON watched DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION count_watched();
    CREATE FUNCTION take(who int, much int) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO audit VALUES ('tried ' || who);
            UPDATE accounts SET cents = cents - much WHERE id = who;
            RETURN 'taken';
        EXCEPTION WHEN check_violation THEN RETURN 'declined';
        END $$";
const ROWS: &str = "TABLE accounts; TABLE invoices; TABLE lines; TABLE audit; TABLE watched; TABLE published";

fn statement(dice: &mut StdRng) -> String {
    let (account, key, cents) =
        (dice.random_range(1..22), dice.random_range(0..150), dice.random_range(0..90));
    match dice.random_range(0..60) {
        0..10 => {
            format!("UPDATE accounts SET cents = cents + {cents} - 40 WHERE id = {account} RETURNING cents")
        }
        10..20 => format!(
            "INSERT INTO invoices (key, account, body) VALUES ({key}, {account}, repeat('x', {cents} * 70))
             ON CONFLICT (key) DO UPDATE SET account = excluded.account RETURNING id, random()"
        ),
        20 => format!("INSERT INTO invoices (key) VALUES ({key}), ({account})"),
        21..23 => format!("INSERT INTO invoices (key) VALUES ({key})"),
        23..26 => format!("DELETE FROM invoices WHERE key = {key} RETURNING id"),
        26..29 => format!("INSERT INTO lines VALUES ({key}, 'early')"),
        29..33 => format!(
            "INSERT INTO lines VALUES ({key}, 'first'); INSERT INTO invoices (key) VALUES ({key}) ON CONFLICT DO NOTHING"
        ),
        33..38 => format!("INSERT INTO watched VALUES ({key})"),
        38..44 => format!("INSERT INTO audit VALUES (take({account}, {cents} * 2)) RETURNING what"),
        44..50 => format!("SELECT count(*), sum(cents), now() FROM accounts WHERE id <= {account}"),
        50..53 => format!("SELECT cents FROM accounts WHERE id = {account} FOR UPDATE"),
        53..55 => "SET CONSTRAINTS ALL IMMEDIATE".into(),
        55 => "INSERT INTO audit SELECT clock_timestamp()::text".into(),
        56 => format!("NOTIFY paid, '{key}'"),
        57 => format!("INSERT INTO published VALUES ({key}) ON CONFLICT DO NOTHING"),
        58 => format!("CREATE TABLE IF NOT EXISTS t{account} (a int)"),
        _ => {
            format!("INSERT INTO audit SELECT setval('invoices_id_seq', nextval('invoices_id_seq') + {key})")
        }
    }
}

#[test]
fn merged_transactions_give_the_same_answers_and_rows() {
    let (mut merged_count, mut cut_short, mut kept_before_a_failure) = (0, 0, 0);
    for seed in 0..8 {
        let (mut dice, mut database) = (StdRng::seed_from_u64(seed), Database::new());
        assert!(!database.run(SCHEMA).contains("ERROR"));
        let Database { engine, mut image, .. } = database;
        let alone = |image: &Image, all: &[Statement]| attempt(&engine, image, all, &options(true)).unwrap();
        let rows = |image: &Image| show(&alone(image, &statements(ROWS, 0).unwrap()));
        for round in 1..100 {
            let texts =
                [(); 6].map(|()| [(); 3].map(|()| statement(&mut dice))[..dice.random_range(1..4)].join(";"));
            let numbered = texts.iter().zip(round * 1000..);
            let queue = Vec::from_iter(numbered.map(|(text, at)| statements(text, at * 10).unwrap()));
            let merged =
                engine.run_merged(&image, &Vec::from_iter(queue.iter().map(|it| &it[..])), &options(true));
            let count = merged.as_ref().map_or(0, |it| it.transactions.len());
            (merged_count, cut_short) =
                (merged_count + count, cut_short + usize::from((2..6).contains(&count)));
            for (at, transaction) in queue.iter().enumerate() {
                let run = alone(&image, transaction);
                let has_run_once = merged.as_ref().is_some_and(|it| !it.have_run_twice);
                kept_before_a_failure += usize::from(at == count && has_run_once && run.result.is_err());
                if let Some(merged) = merged.as_ref().filter(|_| at < count) {
                    assert!(run.result.is_ok(), "{texts:?}");
                    let (after, (answers, footprint)) =
                        (run.result.as_ref().unwrap(), &merged.transactions[at]);
                    assert_eq!(*answers, run.answers, "{texts:?}");
                    assert!(footprint.locks().eq(run.footprint.locks()), "{texts:?}");
                    assert!(Owed::of(after).is_none() && run.unanswered.is_none(), "{texts:?}");
                    if at + 1 == count {
                        assert_eq!(rows(&merged.image), rows(after), "{texts:?}");
                        image = merged.image.clone();
                        continue;
                    }
                }
                image = run.result.map_or(image, |after| after.with_note(None));
            }
        }
    }
    assert!(kept_before_a_failure > 5, "{kept_before_a_failure}");
    assert!(
        merged_count > 1000 && cut_short > 100,
        "{merged_count} were merged, and {cut_short} merges cut short"
    );
}
