//! A slot passes no change that its consumer has not been given, and belongs to one role and one database.

use std::{cell::Cell, collections::BTreeMap};

use futures::future::join_all;
use lab::client::{Consumer, Event, Login};
use sql::feed::Lsn;

use super::{
    CREATE, INSERTS, SECOND, ask, ask_as, consume, on_one_node, one_node::on_the_first_of, until_it_fails,
};

const PUBLISH: &str = "SET search_path = shop; CREATE PUBLICATION feed FOR ALL TABLES";
const PAY: &str = "INSERT INTO shop.balance VALUES (1)";

#[test]
fn polling_consumers_get_each_change_once_while_the_slots_owner_dies() {
    on_the_first_of(3, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.join(2).await;
        assert_eq!(ask(cluster, PUBLISH).await, "");
        let slots = Vec::from_iter((0..16).map(|it| format!("'slot{it}'")));
        for slot in &slots {
            assert!(
                ask_as(cluster, "postgres", "shop", &CREATE.replace("'slot'", slot))
                    .await
                    .starts_with("slot")
            );
        }
        let login = Login { user: "postgres".into(), database: "shop".into(), password: None };
        let fed = BTreeMap::from_iter(slots.iter().map(|slot| (slot, Cell::new(0))));
        for _ in 0..3 {
            let (owner, is_over) = (cluster.owner_of("pg_slots").unwrap(), Cell::new(false));
            let connect = async || {
                lab::client::Connection::open(cluster.connect((owner + 1) % 3).unwrap(), &login)
                    .await
                    .unwrap()
            };
            let poll = async |slot: &String| {
                let (mut connection, query, mut last_polls) =
                    (connect().await, INSERTS.replace("'slot'", slot), 0);
                while last_polls < 2 {
                    cluster.sleep(cluster.dice.up_to(SECOND / 10)).await;
                    if let Ok(answers) = connection.query(&query).await {
                        let count: usize = answers[0].rows[0].text(0).unwrap().parse().unwrap();
                        fed[slot].update(|earlier| earlier + count);
                        last_polls += usize::from(is_over.get());
                    }
                }
            };
            let pay_and_kill = async {
                let mut connection = connect().await;
                for payment in 0..40 {
                    connection.query(PAY).await.ok();
                    if payment == 30 {
                        cluster.kill(owner);
                    }
                }
                cluster.sleep(10 * SECOND).await;
                is_over.set(true);
            };
            futures::join!(join_all(slots.iter().map(poll)), pay_and_kill);
            cluster.join(owner).await;
            let paid: usize =
                ask(cluster, "SELECT count(*) FROM shop.balance WHERE cents = 1").await.parse().unwrap();
            assert!(fed.values().all(|it| it.get() == paid), "of {paid} payments they got {fed:?}");
        }
    });
}

#[test]
fn a_statement_that_fails_after_its_fetch_leaves_the_slot_where_it_was() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(
            [ask(cluster, PUBLISH).await, shop(CREATE).await, ask(cluster, PAY).await],
            ["", "slot", ""]
        );
        assert_eq!(shop(&INSERTS.replace("count(*)", "1 / (count(*) - 1)")).await, "22012");
        let twice = format!("SELECT ({INSERTS}) + ({})", INSERTS.replace("NULL, NULL", "NULL, 100"));
        assert_eq!([shop(&twice).await, shop(INSERTS).await, shop(INSERTS).await], ["0A000", "1", "0"]);
    });
}

#[test]
fn identical_polls_give_a_change_once() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(
            [ask(cluster, PUBLISH).await, shop(CREATE).await, ask(cluster, PAY).await],
            ["", "slot", ""]
        );
        let twice = format!("SELECT ({INSERTS}) + ({INSERTS})");
        assert_eq!([shop(&twice).await, shop(&twice.replace("slot_get", "slot_peek")).await], ["0A000", "2"]);
        assert_eq!(shop(&format!("{INSERTS} UNION ALL {INSERTS}")).await, "0A000");
        for one_call in [
            INSERTS.replace("FROM", "FROM generate_series(1, 3),"),
            INSERTS.replace("FROM", "FROM generate_series(1, 3) LEFT JOIN").replace("WHERE", "ON"),
            format!("SELECT sum(({INSERTS} AND n > 0)) FROM generate_series(1, 3) n"),
        ] {
            assert_eq!([shop(&one_call).await, ask(cluster, PAY).await], ["3", ""], "{one_call}");
        }
        let counts = join_all([INSERTS; 4].map(shop)).await;
        assert_eq!(counts.iter().filter(|it| *it == "1").count(), 1, "{counts:?}");
    });
}

#[test]
fn a_stream_stops_when_its_publication_is_dropped() {
    on_one_node(100 * SECOND, async |cluster| {
        assert_eq!(
            [ask(cluster, PUBLISH).await, ask_as(cluster, "postgres", "shop", CREATE).await],
            ["", "slot"]
        );
        let mut consumer = consume(cluster, "postgres", "shop").await;
        consumer.next().await.unwrap();
        assert_eq!(ask(cluster, &format!("SET search_path = shop; DROP PUBLICATION feed; {PAY}")).await, "");
        assert_eq!(until_it_fails(&mut consumer).await.1.code(), Some("42704"));
    });
}

#[test]
fn a_name_means_the_publication_that_had_it_at_the_commit() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        let both = "CREATE TABLE notes (n int); CREATE PUBLICATION feed FOR TABLE balance; CREATE PUBLICATION next FOR TABLE notes";
        assert_eq!([shop(both).await, shop(CREATE).await], ["", "slot"]);
        let write = "INSERT INTO balance VALUES (1); INSERT INTO notes SELECT generate_series(1, 10)";
        for sql in [write, "DROP PUBLICATION feed; ALTER PUBLICATION next RENAME TO feed", write] {
            assert_eq!(shop(sql).await, "");
        }
        assert_eq!(shop(INSERTS).await, "11");
    });
}

#[test]
fn a_slot_does_not_pass_to_the_next_role_of_its_name() {
    on_one_node(100 * SECOND, async |cluster| {
        let hire = "CREATE ROLE clerk LOGIN; GRANT SELECT ON DATABASE shop TO clerk";
        let clerk = async |sql: &str| ask_as(cluster, "clerk", "shop", sql).await;
        assert_eq!(
            [ask(cluster, hire).await, ask(cluster, PUBLISH).await, clerk(CREATE).await],
            ["", "", "slot"]
        );
        assert_eq!([ask(cluster, "ALTER ROLE clerk PASSWORD NULL").await, clerk(INSERTS).await], ["", "0"]);
        assert_eq!(ask(cluster, &format!("DROP ROLE clerk; {hire}")).await, "");
        cluster.sleep(5 * SECOND).await;
        assert_eq!(clerk("SELECT slot_name FROM pg_replication_slots").await, "");
        assert_eq!(
            [clerk(INSERTS).await, clerk("SELECT pg_drop_replication_slot('slot')").await],
            ["42501"; 2]
        );
    });
}

#[test]
fn a_merchants_row_of_the_list_does_not_name_the_fleets_slot() {
    on_one_node(100 * SECOND, async |cluster| {
        let fleet = async |sql: &str| ask_as(cluster, "postgres", "postgres", sql).await;
        assert_eq!([fleet(CREATE).await, ask_as(cluster, "postgres", "shop", CREATE).await], ["slot"; 2]);
        let drop =
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'shop'";
        assert_eq!(fleet(drop).await, "55000");
        assert_eq!(fleet("SELECT pg_drop_replication_slot('slot')").await, "");
        assert_eq!(fleet("SELECT database FROM pg_replication_slots").await, "shop");
    });
}

#[test]
fn a_lost_slot_stays_lost_for_a_consumer_that_is_ahead_of_it() {
    on_one_node(5 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '30s'").await, "");
        assert_eq!([ask(cluster, PUBLISH).await, shop(CREATE).await], ["", "slot"]);
        cluster.sleep(60 * SECOND).await;
        let now: Lsn = shop("SELECT pg_current_wal_lsn()").await.parse().unwrap();
        let login = Login { user: "postgres".into(), database: "shop".into(), password: None };
        let mut consumer =
            Consumer::start(cluster.connect(0).unwrap(), &login, "slot", "feed", now.0).await.unwrap();
        assert_eq!(consumer.next().await.unwrap_err().code(), Some("55000"));
        assert_eq!(shop(&format!("SELECT pg_replication_slot_advance('slot', '{now}')")).await, "55000");
    });
}

/// As Debezium does, it confirms only the transaction before its last, and asks for what follows its last row.
#[test]
fn a_slot_is_not_lost_while_its_consumer_has_every_change() {
    on_one_node(5 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '30s'").await, "");
        assert_eq!(
            [ask(cluster, PUBLISH).await, shop("CREATE PUBLICATION other").await, shop(CREATE).await],
            ["", "", "slot"]
        );
        let login = Login { user: "postgres".into(), database: "shop".into(), password: None };
        let start = async |name, from| {
            Consumer::start(cluster.connect(0).unwrap(), &login, "slot", name, from).await.unwrap()
        };
        let (mut last_row, mut last_end, mut confirmed) = (0, 0, 0);
        for payments in [2, 0, 1] {
            for _ in 0..payments {
                assert_eq!(shop("INSERT INTO balance VALUES (1), (2)").await, "");
            }
            // It looks for its place with one stream, and then begins again.
            let mut scout = start("feed", last_row).await;
            while !matches!(scout.next().await.unwrap(), Event::Reached(_)) {}
            drop(scout);
            let (mut consumer, began, mut got) = (start("feed", last_row).await, cluster.world.now(), 0);
            while cluster.world.now() - began < 70 * SECOND {
                if let Event::Transaction { changes, end, .. } = consumer.next().await.unwrap() {
                    (last_row, confirmed, last_end, got) = (changes[1].position, last_end, end, got + 1);
                }
                consumer.confirm(confirmed).await.unwrap();
            }
            assert_eq!(
                (got, &*shop("SELECT wal_status FROM pg_replication_slots").await),
                (payments, "reserved")
            );
        }
        for (name, from) in [("feed", 0), ("feed", last_row - 1), ("other", last_row)] {
            assert_eq!(
                start(name, from).await.next().await.unwrap_err().code(),
                Some("55000"),
                "{name} from {from}"
            );
        }
    });
}

#[test]
fn a_transaction_that_is_told_a_position_then_reads_all_that_is_before_it() {
    on_one_node(100 * SECOND, async |cluster| {
        let login = Login { user: "postgres".into(), database: "shop".into(), password: None };
        let mut copier = lab::client::Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap();
        for (position, count) in [("SELECT pg_current_wal_lsn()", "2"), (CREATE, "3")] {
            copier.query("BEGIN; SELECT relname FROM pg_class WHERE relname = 'balance'").await.unwrap();
            assert_eq!(ask(cluster, PAY).await, "");
            copier.query(position).await.unwrap();
            let counted = copier.query("SELECT count(*) FROM balance").await.unwrap();
            copier.query("COMMIT").await.unwrap();
            assert_eq!(counted[0].rows[0].text(0), Some(count), "{position}");
        }
    });
}

#[test]
fn a_table_is_described_again_after_its_columns_are_altered() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(
            [ask(cluster, PUBLISH).await, shop(CREATE).await, ask(cluster, PAY).await],
            ["", "slot", ""]
        );
        for change in ["SET NOT NULL", "DROP NOT NULL", "SET DEFAULT 1", "SET DEFAULT 2", "DROP DEFAULT"] {
            for sql in [&format!("ALTER TABLE shop.balance ALTER cents {change}"), PAY, PAY] {
                assert_eq!(ask(cluster, sql).await, "");
            }
        }
        assert_eq!(shop(&INSERTS.replace("'I'", "'R'")).await, "6");
    });
}

/// While the wall clock is behind, each stamp is only a microsecond after the last.
#[test]
fn a_large_transactions_rows_come_after_the_transaction_before_it() {
    on_one_node(100 * SECOND, async |cluster| {
        assert_eq!(
            [ask(cluster, PUBLISH).await, ask_as(cluster, "postgres", "shop", CREATE).await],
            ["", "slot"]
        );
        cluster.process(0, |process| process.jump_clocks(Default::default(), -20_000_000));
        let many = "INSERT INTO shop.balance SELECT 1 FROM generate_series(1, 50000)";
        for sql in [PAY, many, &format!("{many}; UPDATE mill.balance SET cents = 0")] {
            assert_eq!(ask(cluster, sql).await, "");
        }
        let (mut consumer, mut ends) = (consume(cluster, "postgres", "shop").await, vec![0]);
        while ends.len() <= 3 {
            if let Event::Transaction { changes, end, .. } = consumer.next().await.unwrap() {
                assert!(changes[0].position > ends[ends.len() - 1], "transaction {} overlaps", ends.len());
                ends.push(end);
            }
        }
    });
}

#[test]
fn a_stream_whose_node_was_replaced_stores_its_position_and_lets_go_of_its_slot() {
    on_the_first_of(3, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.join(2).await;
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!([ask(cluster, PUBLISH).await, shop(CREATE).await], ["", "slot"]);
        let login = Login { user: "postgres".into(), database: "shop".into(), password: None };
        let mut consumer =
            Consumer::start(cluster.connect(1).unwrap(), &login, "slot", "feed", 0).await.unwrap();
        consumer.next().await.unwrap();
        cluster.pause(1);
        cluster.denounce(1);
        cluster.sleep(5 * SECOND).await;
        cluster.wake(1);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(ask(cluster, PAY).await, "");
        let end = loop {
            if let Event::Transaction { end, .. } = consumer.next().await.unwrap() {
                break end;
            }
        };
        consumer.confirm(end).await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert_eq!(shop("SELECT confirmed_flush_lsn FROM pg_replication_slots").await, Lsn(end).to_string());
        drop(consumer);
        cluster.sleep(SECOND).await;
        assert_eq!(shop(INSERTS).await, "0");
    });
}

#[test]
fn a_transaction_that_cannot_move_to_its_position_reads_no_more() {
    on_one_node(100 * SECOND, async |cluster| {
        let mut copier = cluster.log_in_to(0, "shop").await.unwrap();
        for (first, due) in
            [("SELECT count(*) FROM balance", "40001"), ("SELECT datname FROM pg_database", "3")]
        {
            copier.query(&format!("BEGIN; {first}")).await.unwrap();
            assert_eq!(ask(cluster, PAY).await, "");
            copier.query("SELECT pg_current_wal_lsn()").await.unwrap();
            let counted = copier.query("SELECT count(*) FROM balance").await;
            assert_eq!(
                counted.as_ref().map_or_else(|it| it.code(), |it| it[0].rows[0].text(0)),
                Some(due),
                "{first}"
            );
            copier.query("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_databases_slots_go_with_it() {
    on_one_node(100 * SECOND, async |cluster| {
        for database in ["shop", "mill"] {
            assert_eq!(ask_as(cluster, "postgres", database, CREATE).await, "slot");
        }
        assert_eq!(ask(cluster, "BEGIN; DROP DATABASE mill; ROLLBACK; DROP DATABASE shop").await, "");
        assert_eq!(ask(cluster, "SELECT database FROM pg_replication_slots").await, "mill");
    });
}

#[test]
fn a_poll_gets_through_a_backlog_that_is_too_large_for_one_call() {
    on_one_node(SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        let tables = "CREATE TABLE notes (note text); CREATE PUBLICATION feed FOR TABLE balance; \
            CREATE PUBLICATION bulk FOR TABLE notes";
        let of_bulk = |sql: &str| sql.replace("'slot'", "'bulk'").replace("'feed'", "'bulk'");
        assert_eq!(
            [shop(tables).await, shop(CREATE).await, shop(&of_bulk(CREATE)).await],
            ["", "slot", "bulk"]
        );
        for _ in 0..40 {
            assert_eq!(ask(cluster, "INSERT INTO shop.notes VALUES (repeat('x', 1 << 20))").await, "");
        }
        assert_eq!([ask(cluster, PAY).await, shop(INSERTS).await], ["", "1"]);
        let poll = of_bulk(INSERTS);
        let peek = poll.replace("slot_get", "slot_peek");
        assert_eq!([shop(&peek).await, shop(&poll).await, shop(&poll).await], ["54000", "31", "9"]);
    });
}

#[test]
fn a_wait_for_a_slot_ends_though_its_node_was_replaced() {
    on_the_first_of(3, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.join(2).await;
        assert_eq!(
            [ask(cluster, PUBLISH).await, ask_as(cluster, "postgres", "shop", CREATE).await],
            ["", "slot"]
        );
        let mut holder = consume(cluster, "postgres", "shop").await;
        holder.next().await.unwrap();
        let mut waiter = cluster.log_in_to(1, "shop").await.unwrap();
        let replace = async {
            cluster.sleep(SECOND).await;
            cluster.pause(1);
            cluster.denounce(1);
            drop(holder);
            cluster.sleep(5 * SECOND).await;
            cluster.wake(1);
        };
        let wait =
            cluster.world.timeout(15 * SECOND, waiter.query("SELECT pg_drop_replication_slot('slot')"));
        let (dropped, ()) = futures::join!(wait, replace);
        let refusal = dropped.expect("it has an answer").unwrap_err();
        assert!(matches!(refusal.code(), Some("40001" | "55006")), "{refusal}");
    });
}

#[test]
fn a_stream_that_can_read_nothing_says_so() {
    for (database, fleet) in [("shop", ""), ("postgres", "WITH (databases = '*')")] {
        on_one_node(100 * SECOND, async |cluster| {
            let own = async |sql: &str| ask_as(cluster, "postgres", database, sql).await;
            assert_eq!(
                [own(&format!("CREATE PUBLICATION feed FOR ALL TABLES {fleet}")).await, own(CREATE).await],
                ["", "slot"]
            );
            let mut consumer = consume(cluster, "postgres", database).await;
            consumer.next().await.unwrap();
            let _outage = cluster.bucket.impairments.add(Default::default(), sim::Effect::Lose);
            let began = cluster.world.now();
            let failure = loop {
                assert!(cluster.world.now() - began < 150 * SECOND, "it has neither changes nor an error");
                match consumer.next().await {
                    Ok(_) => drop(consumer.confirm(0).await),
                    Err(failure) => break failure,
                }
            };
            assert_eq!(failure.code(), Some("40001"));
        });
    }
}

#[test]
fn a_slot_is_free_once_its_holder_is_idle_though_that_could_not_say_so() {
    on_one_node(100 * SECOND, async |cluster| {
        let shop = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!([ask(cluster, PUBLISH).await, shop(CREATE).await], ["", "slot"]);
        let mut holder = consume(cluster, "postgres", "shop").await;
        cluster.sleep(20 * SECOND).await;
        assert_eq!(shop(INSERTS).await, "55006");
        let outage = cluster.bucket.impairments.add(Default::default(), sim::Effect::Lose);
        while holder.next().await.is_ok() {
            holder.confirm(0).await.unwrap();
        }
        drop(outage);
        cluster.sleep(30 * SECOND).await;
        assert_eq!(ask(cluster, PAY).await, "");
        assert_eq!(ask(cluster, "SELECT state FROM pg_stat_activity WHERE datname = 'shop'").await, "idle");
        assert_eq!([shop("SELECT active FROM pg_replication_slots").await, shop(INSERTS).await], ["f", "1"]);
    });
}

#[test]
fn a_dump_has_no_publication_of_the_fleet() {
    on_one_node(100 * SECOND, async |cluster| {
        let both =
            "CREATE PUBLICATION own; CREATE PUBLICATION fleet FOR TABLE balance WITH (databases = '*')";
        assert_eq!(ask(cluster, both).await, "");
        for (mode, listed) in [("ONLY", "own"), ("WRITE", "own fleet")] {
            let list = format!(
                "SET search_path = ''; BEGIN READ {mode}; SELECT pubname FROM pg_catalog.pg_publication"
            );
            assert_eq!(ask_as(cluster, "postgres", "postgres", &list).await, listed);
        }
    });
}

#[test]
fn a_poll_in_a_with_is_made_once_however_often_it_is_read() {
    const POLL: &str = "pg_logical_slot_get_binary_changes('slot', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')";
    on_one_node(100 * SECOND, async |cluster| {
        let own = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!([ask(cluster, PUBLISH).await, own(CREATE).await], ["", "slot"]);
        for poll in [POLL, &POLL.replace("NULL, NULL", "pg_current_wal_lsn(), (SELECT 100)")] {
            for mode in ["", "MATERIALIZED", "NOT MATERIALIZED"] {
                for (reader, expected) in [
                    ("SELECT count(*) FROM x WHERE lsn IN (SELECT lsn FROM x)", "1"),
                    ("SELECT count(*) FROM x a JOIN x b USING (xid) GROUP BY xid", "1"),
                    ("SELECT count(*) FROM x UNION ALL SELECT count(*) FROM x", "1 1"),
                    ("SELECT count(*) FROM (TABLE x INTERSECT ALL TABLE x) common", "1"),
                    ("SELECT (SELECT count(*) FROM x WHERE xid > n) FROM generate_series(1, 2) n", "1 1"),
                    (", y AS (TABLE x) SELECT count(*) FROM x, y a, y b", "1"),
                ] {
                    let sql = format!(
                        "WITH x AS {mode} (SELECT * FROM {poll} WHERE get_byte(data, 0) = ascii('I')) {reader}"
                    );
                    let answers = [ask(cluster, PAY).await, own(&sql).await, own(INSERTS).await];
                    assert_eq!(answers, ["", expected, "0"], "{sql}");
                }
            }
        }
        // These are several calls.
        let for_each = POLL.replace("NULL, NULL", "NULL, n");
        for sql in [
            format!("SELECT count(*) FROM generate_series(1, 2) n, {for_each}"),
            format!("SELECT (SELECT count(*) FROM {for_each}) FROM generate_series(1, 2) n"),
        ] {
            let answers = [ask(cluster, PAY).await, own(&sql).await, own(INSERTS).await];
            assert_eq!(answers, ["", "0A000", "1"], "{sql}");
        }
    });
}

#[test]
fn a_slot_of_the_fleet_stays_if_its_drop_is_refused() {
    on_the_first_of(3, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.join(2).await;
        for number in 0..30 {
            let name = format!("s{number}");
            assert_eq!(ask(cluster, &CREATE.replace("'slot'", &format!("'{name}'"))).await, name);
        }
        let owner = cluster.owner_of("pg_slots").unwrap();
        let drop = async |number: u32| {
            let mut connection = cluster.log_in((owner + 1) % 3).await.unwrap();
            cluster.sleep(SECOND / 50 * number).await;
            let told = connection.query(&format!("SELECT pg_drop_replication_slot('s{number}')")).await;
            cluster.sleep(20 * SECOND).await;
            let list = format!("SELECT slot_name FROM pg_replication_slots WHERE slot_name = 's{number}'");
            let is_gone = connection.query(&list).await.unwrap()[0].rows.is_empty();
            assert_eq!(is_gone, told.is_ok(), "{:?}", told.err());
        };
        let kill = async {
            cluster.sleep(SECOND / 2).await;
            cluster.kill(owner);
        };
        futures::join!(join_all((0..30).map(drop)), kill);
    });
}
