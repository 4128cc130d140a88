//! Databases are copied, restored and dropped, and the publication is altered, while the fleet's feed runs.

use std::{cell::Cell, collections::BTreeMap};

use lab::client::{Change, Consumer, Event, Login};
use sim::{Cluster, Dice};
use sql::feed::Lsn;

use super::{
    CREATE, INSERTS, SECOND, ask, ask_as, consume, fed_to_the_fleet, on_one_node,
    one_node::{on_the_first_of, restart},
};

async fn run(cluster: &Cluster, sql: &str) {
    assert_eq!(ask(cluster, sql).await, "", "{sql}");
}

async fn present(cluster: &Cluster) -> u64 {
    ask(cluster, "SELECT pg_current_wal_lsn()").await.parse::<Lsn>().unwrap().0
}

/// Each transaction up to the present, on a line.
async fn transcript(cluster: &Cluster) -> Vec<String> {
    let (now, mut lines) = (present(cluster).await, Vec::new());
    let mut consumer = consume(cluster, "postgres", "postgres").await;
    loop {
        let spell = |Change { table, kind, row, .. }| {
            format!("{}.{}:{kind}{}", table.schema, table.name, String::from_iter(row.into_iter().flatten()))
        };
        match consumer.next().await.unwrap() {
            Event::Transaction { changes, .. } => {
                lines.push(Vec::from_iter(changes.into_iter().map(spell)).join(" "))
            }
            Event::Reached(position) if position >= now => return lines,
            Event::Reached(position) => consumer.confirm(position).await.unwrap(),
        }
    }
}

#[test]
fn a_copy_that_cannot_be_read_stops_the_feed_until_it_is_passed() {
    on_one_node(SECOND, async |cluster| {
        run(cluster, "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 20000) n").await;
        cluster.sleep(60 * SECOND).await;
        run(cluster, "CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = 'm*')").await;
        assert_eq!(ask(cluster, CREATE).await, "slot");
        let pay = "INSERT INTO mill.balance VALUES (1)";
        for sql in [pay, "CREATE DATABASE m2 TEMPLATE shop", pay, pay] {
            run(cluster, sql).await;
        }
        cluster.sleep(60 * SECOND).await;
        let pages =
            cluster.bucket.keys("/pages/").into_iter().max_by_key(|key| cluster.bucket.stored_bytes(key));
        cluster.kill(0);
        assert!(cluster.bucket.lose(&pages.unwrap()));
        restart(cluster).await;
        assert_eq!(ask(cluster, INSERTS).await, "1");
        let refusal = ask(cluster, INSERTS).await;
        assert!(refusal.contains("XX001") && refusal.contains("\"m2\""), "{refusal}");
        let commit: Lsn = refusal.split(' ').find_map(|word| word.parse().ok()).unwrap();
        let advance =
            format!("SELECT slot_name FROM pg_replication_slot_advance('slot', '{}')", commit.next());
        assert_eq!([ask(cluster, &advance).await, ask(cluster, INSERTS).await], ["slot", "2"]);
    });
}

#[test]
fn a_transaction_that_writes_a_database_and_drops_it_is_fed_whole() {
    on_one_node(100 * SECOND, async |cluster| {
        run(cluster, "CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = '*')").await;
        assert_eq!(ask(cluster, CREATE).await, "slot");
        let mut client = cluster.log_in(0).await.unwrap();
        for sql in [
            "BEGIN; CREATE TABLE mill.notes AS SELECT 3",
            "DROP DATABASE mill",
            "CREATE DATABASE mill; CREATE TABLE mill.balance AS SELECT 4 AS cents",
            "SAVEPOINT kept; DROP DATABASE shop",
            "ROLLBACK TO kept; COMMIT",
            "INSERT INTO mill.balance VALUES (-5); INSERT INTO shop.balance VALUES (5); DROP DATABASE mill",
            "CREATE DATABASE brief; CREATE TABLE brief.notes AS SELECT 6; DROP DATABASE brief",
        ] {
            client.query(sql).await.unwrap();
        }
        restart(cluster).await;
        assert_eq!(
            transcript(cluster).await,
            [
                "mill.notes:I3 mill.notes:T mill.balance:T mill.balance:I4",
                "mill.balance:I-5 mill.balance:T shop.balance:I5",
                "brief.notes:I6 brief.notes:T"
            ]
        );
    });
}

#[test]
fn a_drop_empties_each_name_that_its_transaction_has_known_a_table_by() {
    on_one_node(100 * SECOND, async |cluster| {
        run(cluster, "CREATE TABLE shop.notes AS SELECT 1").await;
        run(cluster, "CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = '*')").await;
        assert_eq!(ask(cluster, CREATE).await, "slot");
        for sql in [
            "ALTER TABLE mill.balance RENAME TO a; INSERT INTO mill.a VALUES (1); ALTER TABLE mill.a RENAME TO b; \
             INSERT INTO mill.b VALUES (2); DROP DATABASE mill",
            "DROP TABLE shop.notes; ALTER TABLE shop.balance RENAME TO notes; INSERT INTO shop.notes VALUES (3); \
             DROP DATABASE shop",
        ] {
            run(cluster, sql).await;
        }
        assert_eq!(
            transcript(cluster).await,
            [
                "mill.a:I1 mill.b:I2 mill.b:T mill.a:T mill.balance:T",
                "shop.notes:I3 shop.notes:T shop.balance:T"
            ]
        );
    });
}

#[test]
fn a_copy_and_a_drop_send_only_what_is_published() {
    on_one_node(100 * SECOND, async |cluster| {
        let tables = "CREATE TYPE mood AS ENUM ('calm'); \
            CREATE TABLE dues (id int, gone int, twice int GENERATED ALWAYS AS (id * 2) STORED, \"Mood\" mood, at timestamptz) \
            PARTITION BY RANGE (id); CREATE SCHEMA old; CREATE TABLE old.\"Dues\" PARTITION OF dues DEFAULT; \
            ALTER TABLE dues DROP gone; INSERT INTO dues VALUES (1, DEFAULT, 'calm', '2027-01-01 01:00+01'); \
            ALTER TABLE old.\"Dues\" ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY";
        assert_eq!(ask_as(cluster, "postgres", "shop", tables).await, "");
        run(cluster, "CREATE PUBLICATION feed FOR TABLE dues WITH (databases = 'm*')").await;
        assert_eq!(ask(cluster, CREATE).await, "slot");
        for (name, publish) in [("m1", "insert"), ("m2", "truncate"), ("other", "insert, truncate")] {
            run(cluster, &format!("ALTER PUBLICATION feed SET (publish = '{publish}')")).await;
            run(cluster, &format!("CREATE DATABASE {name} TEMPLATE shop")).await;
            run(cluster, &format!("DROP DATABASE {name}")).await;
        }
        assert_eq!(transcript(cluster).await, ["m1.old.Dues:I1calm2027-01-01 00:00:00+00", "m2.old.Dues:T"]);
    });
}

#[test]
fn a_large_copy_is_fed_a_window_at_a_time() {
    on_one_node(SECOND, async |cluster| {
        run(
            cluster,
            "CREATE TABLE shop.notes AS SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) n",
        )
        .await;
        cluster.sleep(5 * SECOND).await;
        let changes = ["CREATE DATABASE m2 TEMPLATE shop", "DROP DATABASE shop", "DROP DATABASE m2"];
        assert_eq!(fed_to_the_fleet(cluster, &changes).await, "5001");
    });
}

#[test]
fn each_commit_goes_by_the_publication_of_its_moment() {
    for seed in 0..6 {
        on_one_node(3 * SECOND, async |cluster| {
            let (dice, mut due) = (Dice::new(seed), Vec::new());
            let (mut databases, mut table, mut publish) = ("*", "balance", "insert");
            run(cluster, "CREATE PUBLICATION feed FOR TABLE balance WITH (databases = '*')").await;
            assert_eq!(ask(cluster, CREATE).await, "slot");
            for n in 0..60 {
                let change = match dice.within(0..6) {
                    0 => {
                        databases = dice.pick(&["*", "shop", "mill"]);
                        format!("ALTER PUBLICATION feed SET (databases = '{databases}')")
                    }
                    1 => {
                        table = dice.pick(&["balance", "balance", "other"]);
                        format!("ALTER PUBLICATION feed SET TABLE {table}")
                    }
                    2 => {
                        publish = dice.pick(&["insert", "insert", "delete"]);
                        format!(
                            "DROP PUBLICATION feed; CREATE PUBLICATION feed FOR TABLE {table} \
                             WITH (databases = '{databases}', publish = '{publish}')"
                        )
                    }
                    _ => "RESET ALL".into(),
                };
                run(cluster, &change).await;
                run(
                    cluster,
                    &format!("INSERT INTO mill.balance VALUES ({n}); INSERT INTO shop.balance VALUES ({n})"),
                )
                .await;
                let sent = ["mill", "shop"].into_iter().filter(|&it| [it, "*"].contains(&databases));
                if (table, publish) == ("balance", "insert") {
                    due.push(Vec::from_iter(sent.map(|it| format!("{it}.balance:I{n}"))).join(" "));
                }
            }
            assert_eq!(transcript(cluster).await, due, "seed {seed}");
        });
    }
}

/// Applies the feed until it is past `end`. Gives the keys of each database's rows.
async fn replicate(cluster: &Cluster, end: &Cell<u64>) -> BTreeMap<String, Vec<i32>> {
    let login = Login { user: "postgres".into(), database: "postgres".into(), password: None };
    let (mut replica, mut position) = (BTreeMap::<_, Vec<_>>::new(), 0);
    let mut consumer = Consumer::start(cluster.connect(1).unwrap(), &login, "slot", "feed", 0).await.unwrap();
    while position < end.get() {
        match consumer.next().await.unwrap() {
            Event::Reached(reached) => position = reached,
            Event::Transaction { changes, .. } => {
                for Change { table, kind, row, .. } in changes {
                    let rows = replica.entry(table.schema.to_string()).or_default();
                    match kind {
                        'T' => rows.clear(),
                        _ => rows.push(row[0].as_ref().unwrap().parse().unwrap()),
                    }
                }
            }
        }
        consumer.confirm(position).await.unwrap();
    }
    replica
}

#[test]
fn a_replica_follows_copies_restores_and_drops_while_a_node_fails() {
    const NAMES: [&str; 5] = ["m0", "m1", "m2", "m3", "m4"];
    for seed in 0..6 {
        on_the_first_of(3, 2 * SECOND, async |cluster| {
            cluster.join(1).await;
            cluster.join(2).await;
            run(cluster, "CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = 'm?')").await;
            run(cluster, "INSERT INTO shop.balance SELECT generate_series(1000, 9000)").await;
            assert_eq!(ask(cluster, CREATE).await, "slot");
            let (dice, end) = (Dice::new(seed), Cell::new(u64::MAX));
            let work = async {
                let (mut moment, mut done) = (ask(cluster, "SELECT now()").await, 0);
                for n in 0..120 {
                    let (name, other) = (dice.pick(&NAMES), dice.pick(&NAMES));
                    let insert = |name| format!("INSERT INTO {name}.balance VALUES ({n})");
                    let sql = match dice.within(0..9) {
                        0 | 1 => format!("CREATE DATABASE {name} TEMPLATE shop"),
                        2 => format!("CREATE DATABASE {name} TEMPLATE {other}"),
                        3 => format!(
                            "SET bucketbound.as_of = '{moment}'; CREATE DATABASE {name} TEMPLATE {name}"
                        ),
                        4 => format!("DROP DATABASE {name}"),
                        5 => format!("{}; {}; DROP DATABASE {name}", insert(name), insert(other)),
                        6 => format!(
                            "DROP DATABASE {name}; CREATE DATABASE {name}; CREATE TABLE {name}.balance AS SELECT {n} cents"
                        ),
                        _ => format!("{}; {}", insert(name), insert(other)),
                    };
                    done += usize::from(ask(cluster, &sql).await.is_empty());
                    if n % 20 == 0 {
                        moment = ask(cluster, "SELECT now()").await;
                    } else if n % 50 == 49 {
                        cluster.kill(2);
                        cluster.sleep(SECOND).await;
                        cluster.join(2).await;
                    }
                }
                assert!(done > 30, "only {done} changes were made");
                end.set(present(cluster).await);
            };
            let (mut replica, ()) = futures::join!(replicate(cluster, &end), work);
            for name in NAMES {
                let query = format!("SELECT array_agg(cents ORDER BY cents) FROM {name}.balance");
                let held = ask(cluster, &query).await;
                let held = held.strip_prefix('{').unwrap_or_default().split_terminator([',', '}']);
                let mut fed = replica.remove(name).unwrap_or_default();
                fed.sort();
                assert!(held.eq(fed.iter().map(i32::to_string)), "{name} differs with seed {seed}");
            }
        });
    }
}

#[test]
fn a_table_is_truncated_under_each_name_that_it_was_truncated_by() {
    on_one_node(100 * SECOND, async |cluster| {
        run(
            cluster,
            "CREATE TABLE shop.a (id int PRIMARY KEY); CREATE TABLE shop.child (id int REFERENCES shop.a)",
        )
        .await;
        run(cluster, "CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = 'shop')").await;
        assert_eq!(ask(cluster, CREATE).await, "slot");
        for (change, name) in [("ADD note text", "a"), ("RENAME TO b", "b")] {
            let sql = format!(
                "TRUNCATE shop.child, shop.a; ALTER TABLE shop.a {change}; TRUNCATE shop.child, shop.{name}"
            );
            run(cluster, &sql).await;
        }
        run(
            cluster,
            "CREATE TABLE shop.p (id int PRIMARY KEY); CREATE TABLE shop.q (id int REFERENCES shop.p)",
        )
        .await;
        run(
            cluster,
            "TRUNCATE shop.child; ALTER TABLE shop.child RENAME TO c; TRUNCATE shop.p, shop.c, shop.q",
        )
        .await;
        let (mut consumer, mut sent) =
            (consume(cluster, "postgres", "postgres").await, BTreeMap::<_, Vec<_>>::new());
        let mut transactions = 0;
        while transactions < 3 {
            let Event::Transaction { changes, .. } = consumer.next().await.unwrap() else { continue };
            changes.iter().for_each(|it| sent.entry(it.position).or_default().push(it.table.name.clone()));
            transactions += 1;
        }
        sent.values_mut().for_each(|names| names.sort());
        // A subscriber would refuse a parent without its child.
        let sent = Vec::from_iter(sent.into_values().map(|names| names.join(" ")));
        assert_eq!(sent, ["a child", "a child", "b child", "child p q", "c p q"]);
    });
}
