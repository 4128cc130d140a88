//! What a replication slot may cost, show and keep.

mod debezium;
mod gaps;
mod lives;
mod losses;
mod membership;
#[path = "../one_node/mod.rs"]
mod one_node;
mod slots;

use lab::client::{Consumer, Event, Failure, Login};
use one_node::{SECOND, ask, on_one_node};
use sim::Cluster;

async fn ask_as(cluster: &Cluster, user: &str, database: &str, sql: &str) -> String {
    let login = Login { user: user.into(), database: database.into(), password: None };
    match async { lab::client::Connection::open(cluster.connect(0).unwrap(), &login).await?.query(sql).await }
        .await
    {
        Ok(answers) => {
            Vec::from_iter(answers.last().unwrap().rows.iter().filter_map(|row| row.text(0))).join(" ")
        }
        Err(failure) => failure.code().unwrap().into(),
    }
}

const CREATE: &str = "SELECT slot_name FROM pg_create_logical_replication_slot('slot', 'pgoutput')";
const INSERTS: &str = "SELECT count(*) FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, \
    'proto_version', '1', 'publication_names', 'feed') WHERE get_byte(data, 0) = ascii('I')";

async fn consume(cluster: &Cluster, user: &str, database: &str) -> Consumer<Box<dyn host::Stream>> {
    let login = Login { user: user.into(), database: database.into(), password: None };
    Consumer::start(cluster.connect(0).unwrap(), &login, "slot", "feed", 0).await.unwrap()
}

/// How many rows come before the stream fails, and how it does.
async fn until_it_fails(consumer: &mut Consumer<Box<dyn host::Stream>>) -> (usize, Failure) {
    let mut rows = 0;
    loop {
        match consumer.next().await {
            Ok(Event::Transaction { changes, .. }) => rows += changes.len(),
            Ok(Event::Reached(_)) => {}
            Err(failure) => return (rows, failure),
        }
    }
}

#[test]
fn a_role_is_fed_only_what_it_may_read() {
    on_one_node(100 * SECOND, async |cluster| {
        let roles =
            "CREATE ROLE clerk LOGIN; CREATE ROLE rival LOGIN; GRANT SELECT ON DATABASE shop TO clerk, rival";
        assert_eq!(ask(cluster, roles).await, "");
        let pay = async || {
            assert_eq!(
                ask(cluster, "INSERT INTO shop.balance VALUES (1); INSERT INTO mill.balance VALUES (1)")
                    .await,
                ""
            )
        };
        let clerk = async |sql| ask_as(cluster, "clerk", "shop", sql).await;
        assert_eq!(clerk("CREATE PUBLICATION feed FOR ALL TABLES").await, "42501");
        assert_eq!(
            ask_as(cluster, "postgres", "shop", "CREATE PUBLICATION feed WITH (databases = '*')").await,
            "22023"
        );
        assert_eq!(ask_as(cluster, "postgres", "shop", "CREATE PUBLICATION feed FOR ALL TABLES").await, "");
        assert_eq!(ask_as(cluster, "clerk", "postgres", CREATE).await, "42501");
        assert_eq!(clerk(CREATE).await, "slot");
        pay().await;
        assert_eq!(ask_as(cluster, "rival", "shop", INSERTS).await, "42501");
        assert_eq!(ask_as(cluster, "rival", "shop", "SELECT slot_name FROM pg_replication_slots").await, "");
        assert_eq!(clerk("SELECT * FROM pg_slots.slots").await, "42501");
        assert_eq!([clerk(INSERTS).await, clerk(INSERTS).await], ["1", "0"]);

        assert_eq!(ask(cluster, "ALTER TABLE shop.balance ENABLE ROW LEVEL SECURITY").await, "");
        pay().await;
        assert_eq!(
            [clerk(INSERTS).await, ask_as(cluster, "postgres", "shop", INSERTS).await],
            ["42501", "1"]
        );
        // ALL on the database is not enough, unless the table is the role's own.
        for (change, is_denied) in [
            ("GRANT ALL ON DATABASE shop TO clerk", true),
            ("ALTER TABLE shop.balance OWNER TO clerk", false),
        ] {
            assert_eq!(ask(cluster, change).await, "");
            pay().await;
            assert_eq!(clerk(INSERTS).await == "42501", is_denied, "{change}");
        }
        assert_eq!(ask(cluster, "ALTER TABLE shop.balance DISABLE ROW LEVEL SECURITY").await, "");

        let mut consumer = consume(cluster, "clerk", "shop").await;
        consumer.next().await.unwrap();
        assert_eq!(clerk("SELECT pg_drop_replication_slot('slot')").await, "55006");
        assert_eq!(ask(cluster, "REVOKE ALL ON DATABASE shop FROM clerk").await, "");
        cluster.sleep(10 * SECOND).await;
        pay().await;
        assert_eq!(until_it_fails(&mut consumer).await.0, 0);
    });
}

#[test]
fn a_slot_does_not_pass_to_the_next_database_of_its_name() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!([shop("CREATE PUBLICATION feed FOR ALL TABLES").await, shop(CREATE).await], ["", "slot"]);
        let mut consumer = consume(cluster, "postgres", "shop").await;
        consumer.next().await.unwrap();
        let successor = "DROP DATABASE shop; CREATE DATABASE shop; SET search_path = shop; \
            CREATE PUBLICATION feed FOR ALL TABLES; CREATE TABLE secrets AS SELECT 1";
        assert_eq!(ask(cluster, successor).await, "");
        assert_eq!(until_it_fails(&mut consumer).await.0, 0);
        assert_eq!([shop(INSERTS).await, shop(CREATE).await], ["42704", "slot"]);
    });
}

#[test]
fn a_slot_beyond_the_retention_says_so_and_one_that_is_read_keeps_up() {
    for (database, fleet) in [("shop", ""), ("postgres", "WITH (databases = '*')")] {
        on_one_node(5 * SECOND, async |cluster| {
            let own = async |sql: &str| ask_as(cluster, "postgres", database, sql).await;
            assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '30s'").await, "");
            assert_eq!(
                [own(&format!("CREATE PUBLICATION feed FOR ALL TABLES {fleet}")).await, own(CREATE).await],
                ["", "slot"]
            );
            let (mut consumer, began) = (consume(cluster, "postgres", database).await, cluster.world.now());
            while cluster.world.now() - began < 100 * SECOND {
                let Ok(Event::Reached(position)) = consumer.next().await else {
                    panic!("nothing has changed")
                };
                consumer.confirm(position).await.unwrap();
            }
            drop(consumer);
            for (pause, status, inserts) in [(SECOND, "reserved", "1"), (60 * SECOND, "lost", "55000")] {
                assert_eq!(ask(cluster, "INSERT INTO shop.balance VALUES (1)").await, "");
                cluster.sleep(pause).await;
                assert_eq!(
                    [own("SELECT wal_status FROM pg_replication_slots").await, own(INSERTS).await],
                    [status, inserts]
                );
            }
        });
    }
}

/// The backlog is several windows long, and lies in several manifests.
#[test]
fn a_consumer_that_was_away_gets_its_backlog_a_window_at_a_time() {
    for (database, fleet, cuts) in [("shop", "", 10), ("postgres", "WITH (databases = 'sh*')", 1)] {
        on_one_node(SECOND, async |cluster| {
            let own = async |sql: &str| ask_as(cluster, "postgres", database, sql).await;
            assert_eq!(ask(cluster, "CREATE TABLE shop.notes (id int PRIMARY KEY, note text)").await, "");
            assert_eq!(
                [own(&format!("CREATE PUBLICATION feed FOR ALL TABLES {fleet}")).await, own(CREATE).await],
                ["", "slot"]
            );
            for batch in 0..60 {
                let rows = format!(
                    "SELECT {batch} * 100 + n, repeat('x', 1000 + {batch} % 2 * 4000) FROM generate_series(0, 99) n"
                );
                assert_eq!(
                    ask(
                        cluster,
                        &format!("INSERT INTO shop.notes {rows}; UPDATE mill.balance SET cents = 1")
                    )
                    .await,
                    ""
                );
            }
            let (mut consumer, mut next, mut windows) = (consume(cluster, "postgres", database).await, 0, 0);
            while next < 6000 {
                match consumer.next().await.unwrap() {
                    Event::Reached(_) => windows += 1,
                    Event::Transaction { changes, .. } => {
                        assert!(
                            changes
                                .iter()
                                .map(|it| it.row[0].as_ref().unwrap().parse::<i32>().unwrap())
                                .eq(next..next + 100)
                        );
                        next += 100;
                    }
                }
            }
            assert!((cuts..10 * cuts).contains(&windows), "18 MB of {database} were cut {windows} times");
        });
    }
}

#[test]
fn rows_are_captured_only_while_the_fleet_has_a_slot() {
    on_one_node(1000 * SECOND, async |cluster| {
        // In a page it is a number of eight bytes.
        let is_logged = async |number: &str| {
            assert_eq!(ask(cluster, &format!("INSERT INTO shop.numbers VALUES ({number})")).await, "");
            let plain = |(key, body): (String, bytes::Bytes)| {
                bucket::envelope::inflate(&key, &body).unwrap_or_default()
            };
            cluster
                .bucket
                .content()
                .into_iter()
                .map(plain)
                .any(|body| body.windows(number.len()).any(|it| it == number.as_bytes()))
        };
        assert_eq!(ask(cluster, "CREATE TABLE shop.numbers (n bigint)").await, "");
        assert!(!is_logged("314159265358").await);
        assert_eq!(ask(cluster, CREATE).await, "slot");
        one_node::restart(cluster).await;
        assert!(is_logged("271828182845").await);
        assert_eq!(
            ask(cluster, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").await,
            ""
        );
        assert!(!is_logged("141421356237").await);
    });
}

/// The rows that the fleet's slot gives, or its error, after a publication of all merchants and then `changes`.
async fn fed_to_the_fleet(cluster: &Cluster, changes: &[&str]) -> String {
    for sql in
        ["CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = 'm*')", CREATE].iter().chain(changes)
    {
        assert!(["", "slot"].contains(&&*ask(cluster, sql).await), "{sql}");
    }
    ask_as(cluster, "postgres", "postgres", INSERTS).await
}

#[test]
fn the_fleets_feed_carries_the_rows_of_a_copy() {
    on_one_node(100 * SECOND, async |cluster| {
        let fed = fed_to_the_fleet(cluster, &["CREATE DATABASE m2 TEMPLATE mill"]).await;
        assert_eq!(fed, "1", "the copy's rows are missed in silence");
    });
}

#[test]
fn altering_the_fleets_publication_takes_back_no_earlier_commit() {
    on_one_node(100 * SECOND, async |cluster| {
        let changes =
            ["INSERT INTO mill.balance VALUES (1)", "ALTER PUBLICATION feed SET (publish = 'delete')"];
        assert_eq!(fed_to_the_fleet(cluster, &changes).await, "1", "a published commit was taken back");
    });
}
