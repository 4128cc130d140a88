//! What provisional answers gain on a calm cluster, and how they meet the other features of a session.

use std::{cell::Cell, time::Duration};

use futures::{future::join_all, join};
use lab::client::Connection;
use sim::{Cluster, Executor, Setup, Story};
use stores::Latency;

const SCHEMA: &str = "CREATE DATABASE shop; CREATE DATABASE mill; \
    CREATE TABLE shop.balance AS SELECT 0 AS cents; CREATE TABLE mill.balance AS SELECT 0 AS cents; \
    CREATE TABLE shop.invoices (id serial PRIMARY KEY, number int)";
const PROVISIONAL: &str = "SET bucketbound.answers = provisional";
/// An ORM's time for a statement.
const THINKING: Duration = Duration::from_millis(1);

struct Client<'a>(&'a Cluster, Connection<Box<dyn host::Stream>>);

impl<'a> Client<'a> {
    async fn new(cluster: &'a Cluster, number: usize, setting: &str) -> Self {
        let mut client = Self(cluster, cluster.log_in(number % 3).await.unwrap());
        assert_eq!(client.say(&format!("{setting}; SET search_path = shop")).await, "");
        client
    }

    /// The first field of the last answer's rows, or the error's code.
    async fn say(&mut self, sql: &str) -> String {
        self.0.sleep(THINKING).await;
        match self.1.query(sql).await {
            Ok(answers) => answers.last().unwrap().rows.iter().filter_map(|row| row.text(0)).collect(),
            Err(failure) => failure.code().unwrap().into(),
        }
    }

    /// Each request must get its answer, at once or else only after the bucket has been heard from.
    async fn follow(&mut self, script: &[(&str, &str, bool)]) {
        for &(request, answer, waits) in script {
            let began = self.0.world.now();
            assert_eq!(self.say(request).await, answer, "{request}");
            let took = self.0.world.now() - began;
            assert_eq!(took > Duration::from_millis(15), waits, "{request} took {took:?}");
        }
    }
}

fn on_three_nodes(story: impl AsyncFnOnce(&Cluster)) {
    let executor = Executor::new(lab::fuzz::setting("SEED", 0));
    let mut setup = Setup::draw(&executor.dice);
    (Story::named("an_error_is_never_provisional").unwrap().prepare)(&mut setup);
    (setup.bucket_latency, setup.cache_bytes) = (Latency::millis(20, 80), 64 << 20);
    executor.make_work_free();
    let cluster = Cluster::new(&executor, setup);
    let ended = executor.block_on(async {
        join_all(cluster.machines().map(|node| cluster.join(node))).await;
        cluster.log_in(0).await.unwrap().query(SCHEMA).await.unwrap();
        story(&cluster).await;
    });
    let panic = executor.first_panic();
    executor.clear();
    assert_eq!((ended, panic), (Some(()), None));
}

/// Eight clients run a transaction for 10 s. Gives how many committed, and how many did not.
async fn contend(
    cluster: &Cluster,
    setting: &str,
    transact: impl AsyncFn(&mut Client) -> String,
) -> [u32; 2] {
    let (counts, end) = ([Cell::new(0), Cell::new(0)], cluster.world.now() + Duration::from_secs(10));
    let run = async |number| {
        let mut client = Client::new(cluster, number, setting).await;
        while cluster.world.now() < end {
            client.say("BEGIN").await;
            let heard = transact(&mut client).await;
            assert!(["", "40001"].contains(&&*heard), "{heard}");
            counts[usize::from(!heard.is_empty())].update(|count| count + 1);
        }
    };
    join_all((0..lab::fuzz::setting("CLIENTS", 8) as usize).map(run)).await;
    counts.map(Cell::into_inner)
}

#[test]
fn eight_clients_pay_between_one_pair_at_their_own_pace() {
    on_three_nodes(async |cluster| {
        let pay = async |client: &mut Client| {
            let mut writes = Vec::new();
            for (name, change) in [("shop", -1), ("mill", 1)] {
                let cents = client.say(&format!("SELECT cents FROM {name}.balance FOR UPDATE")).await;
                writes.push(format!("UPDATE {name}.balance SET cents = {cents} + {change}"));
            }
            for write in writes {
                assert_eq!(client.say(&write).await, "");
            }
            client.say("COMMIT").await
        };
        let proven = contend(cluster, "RESET ALL", pay).await;
        let provisional = contend(cluster, PROVISIONAL, pay).await;
        println!("in 10 s, {proven:?} by default and {provisional:?} with provisional answers");
        assert!(provisional[0] > 8 * proven[0] && provisional[1] == 0);
        let sums = "SELECT s.cents || ' ' || m.cents FROM shop.balance s, mill.balance m";
        let paid = proven[0] + provisional[0];
        assert_eq!(Client::new(cluster, 0, "RESET ALL").await.say(sums).await, format!("-{paid} {paid}"));
    });
}

#[test]
fn eight_clients_count_and_then_insert_and_most_commit() {
    on_three_nodes(async |cluster| {
        let add = async |client: &mut Client| {
            let count = client.say("SELECT count(*) FROM invoices").await;
            client.say(&format!("INSERT INTO invoices (number) VALUES ({count})")).await;
            client.say("COMMIT").await
        };
        let [committed, refused] = contend(cluster, PROVISIONAL, add).await;
        println!("{committed} committed, and {refused} got 40001");
        assert!(refused < committed);
        let numbers = "SELECT count(DISTINCT number) || ' ' || max(number) + 1 FROM invoices";
        let mut client = Client::new(cluster, 0, "RESET ALL").await;
        assert_eq!(client.say(numbers).await, format!("{committed} {committed}"));
    });
}

#[test]
fn only_what_must_be_proven_waits() {
    on_three_nodes(async |cluster| {
        let mut client = Client::new(cluster, 0, PROVISIONAL).await;
        let (begin, read) = (("BEGIN", "", false), ("TABLE shop.balance", "0", false));
        client
            .follow(&[("SHOW bucketbound.answers", "provisional", false), ("TABLE balance", "0", true)])
            .await;
        client.follow(&[("SET bucketbound.answers = eventual", "22023", false)]).await;
        for ending in ["COMMIT", "ROLLBACK"] {
            client.follow(&[begin, read, ("TABLE mill.balance", "0", false), (ending, "", true)]).await;
        }
        for (request, answer) in [
            ("SELECT 1 / cents FROM balance", "22012"),
            ("no such statement", "42601"),
            ("SET bucketbound.answers = eventual", "22023"),
            ("SELECT cents FROM balance FOR UPDATE SKIP LOCKED", "0"),
            ("SELECT setval('invoices_id_seq', 7)", "7"),
            ("SELECT s.cents FROM shop.balance s, mill.balance", "0"),
            ("SELECT datname FROM pg_database WHERE datname = 'mill'", "mill"),
            ("DECLARE c CURSOR FOR TABLE balance", ""),
            ("SET LOCAL bucketbound.answers = proven; TABLE balance", "0"),
        ] {
            client.follow(&[begin, read, (request, answer, true), ("ROLLBACK", "", false)]).await;
        }
        client
            .follow(&[begin, read, ("SELECT pg_export_snapshot()", "0A000", true), ("ROLLBACK", "", false)])
            .await;
    });
}

#[test]
fn a_copy_of_a_shared_database_is_read_as_by_default_and_a_fleet_table_comes_first() {
    on_three_nodes(async |cluster| {
        let mut client = Client::new(cluster, 0, PROVISIONAL).await;
        let (read, join) =
            (("BEGIN; TABLE balance", "0", false), "SELECT s.cents FROM shop.balance s, mill.balance");
        client
            .follow(&[("ALTER DATABASE mill SET bucketbound.shared = on", "", true), (join, "0", true)])
            .await;
        cluster.sleep(Duration::from_secs(1)).await;
        client.follow(&[read, (join, "0", true), ("COMMIT", "", false)]).await;

        let mut rival = Client::new(cluster, 1, "RESET ALL").await;
        client.follow(&[read, ("SELECT cents FROM mill.balance", "0", false)]).await;
        rival.say("UPDATE mill.balance SET cents = 1").await;
        assert_eq!([client.say(join).await, client.say("ROLLBACK").await], ["40001", ""]);

        let fleet = "CREATE FOREIGN TABLE postgres.balance (cents int) SERVER fleet OPTIONS (databases 'm*')";
        assert_eq!(rival.say(fleet).await, "");
        let mut client = Client::new(cluster, 0, PROVISIONAL).await;
        let sum = "SELECT sum(cents) FROM postgres.balance";
        client.follow(&[read, (sum, "0A000", true), ("ROLLBACK", "", false)]).await;
        rival.say(read.0).await;
        assert_eq!([rival.say(sum).await, rival.say("ROLLBACK").await], ["0A000", ""]);
        client.follow(&[("BEGIN", "", false), (sum, "1", true), ("COMMIT", "", false)]).await;
    });
}

#[test]
fn stored_code_partitions_and_savepoints_are_answered_at_once() {
    on_three_nodes(async |cluster| {
        let mut client = Client::new(cluster, 0, PROVISIONAL).await;
        let define = "CREATE TABLE log (n int) PARTITION BY LIST (n); CREATE TABLE log1 PARTITION OF log DEFAULT; \
            CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n'";
        client.1 = cluster.log_in_to(0, "shop").await.unwrap();
        client.say(PROVISIONAL).await;
        client.follow(&[(define, "", true), ("SELECT note(0)", "0", true)]).await;
        let script = [
            ("BEGIN", "", false),
            ("SELECT note(1)", "1", false),
            ("SAVEPOINT s", "", false),
            ("SELECT note(2)", "2", false),
            ("ROLLBACK TO s", "", false),
            ("SELECT n FROM log ORDER BY n", "01", false),
            ("COMMIT", "", true),
            ("SELECT n FROM log1 ORDER BY n", "01", true),
        ];
        client.follow(&script).await;
    });
}

#[test]
fn a_held_cursor_keeps_its_rows_though_a_later_lock_moves_its_transaction() {
    on_three_nodes(async |cluster| {
        let (mut client, mut rival) =
            join!(Client::new(cluster, 0, PROVISIONAL), Client::new(cluster, 1, PROVISIONAL));
        let declare =
            "DECLARE c CURSOR WITH HOLD FOR SELECT i + cents FROM balance, generate_series(1, 300000) i";
        client.follow(&[("BEGIN; TABLE balance", "0", false), (declare, "", true)]).await;
        rival.say("UPDATE mill.balance SET cents = 5").await;
        client
            .follow(&[("SELECT cents FROM mill.balance FOR UPDATE", "5", true), ("COMMIT", "", false)])
            .await;
        rival.say("UPDATE balance SET cents = 1").await;
        assert_eq!(client.say("MOVE 299999 c; FETCH c").await, "300000");
    });
}

/// An audit of two busy databases may fail at its end. Its next try takes one snapshot of both at its first read.
#[test]
fn a_reader_of_busy_databases_is_not_refused_for_ever() {
    on_three_nodes(async |cluster| {
        let (mut client, mut payer) =
            join!(Client::new(cluster, 0, PROVISIONAL), Client::new(cluster, 1, "RESET ALL"));
        let mut heard = Vec::new();
        for _ in 0..2 {
            let debit = client.say("BEGIN; TABLE shop.balance").await;
            payer
                .say("UPDATE shop.balance SET cents = cents - 1; UPDATE mill.balance SET cents = cents + 1")
                .await;
            heard.push([debit, client.say("TABLE mill.balance").await, client.say("COMMIT").await]);
        }
        assert_eq!(heard, [["0", "1", "40001"], ["-1", "1", ""]]);
    });
}
