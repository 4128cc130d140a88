//! The statements of Debezium's incremental snapshots. It gives up the rest of a table at any error.

use std::cell::Cell;

use futures::future::join_all;
use lab::client::{Connection, Login};
use sim::{Cluster, Dice};

use super::{SECOND, ask, ask_as, on_one_node, one_node::on_the_first_of};

const PAY: &str = "INSERT INTO shop.balance VALUES (1)";
const NAME: &str = "SET application_name = 'Debezium General'";

#[test]
fn only_debeziums_watermark_commits_after_its_chunk_has_changed() {
    const OPEN: &str = "INSERT INTO signals VALUES ('7-open', 'snapshot-window-open', '')";
    const CLOSE: &str = "INSERT INTO signals VALUES ('7-close', 'snapshot-window-close', '')";
    const OTHER: &str = "INSERT INTO signals VALUES ('7-close', 'paid', '')";
    on_one_node(100 * SECOND, async |cluster| {
        assert_eq!(ask(cluster, "CREATE TABLE shop.signals (id text, kind text, data text)").await, "");
        for (before, writes, refusal) in [
            (OPEN, &[CLOSE][..], None),
            (OPEN, &["DELETE FROM signals WHERE id = '7-open'"], None),
            (OPEN, &["DELETE FROM signals WHERE id = '8-open'"], Some("40001")),
            (OPEN, &["DELETE FROM signals WHERE data = '7-open'"], Some("40001")),
            (OPEN, &[OTHER], Some("40001")),
            (OPEN, &[OTHER, CLOSE], Some("40001")),
            (OPEN, &[CLOSE, OTHER], Some("0A000")),
            (OPEN, &["SELECT FROM signals FOR UPDATE", CLOSE], Some("40001")),
            (OTHER, &[CLOSE], Some("40001")),
        ] {
            for (application, refusal) in [("ledger", Some("40001")), ("Debezium General", refusal)] {
                let mut client = cluster.log_in_to(0, "shop").await.unwrap();
                let name = format!("SET application_name = '{application}'");
                for sql in [&name, "BEGIN", before, "COMMIT", "BEGIN; SELECT * FROM balance"] {
                    client.query(sql).await.unwrap();
                }
                assert_eq!(ask(cluster, PAY).await, "");
                assert_eq!(
                    ask(cluster, "INSERT INTO shop.signals VALUES ('8-open', '', '7-open')").await,
                    ""
                );
                let closed = async {
                    for write in writes {
                        client.query(write).await?;
                    }
                    client.query("COMMIT").await
                };
                assert_eq!(closed.await.as_ref().err().and_then(|it| it.code()), refusal, "{writes:?}");
                client.query("ROLLBACK").await.unwrap();
            }
        }
        assert_eq!(ask(cluster, "SELECT count(*) FROM shop.signals WHERE kind LIKE '%close'").await, "1");
    });
}

#[test]
fn a_role_that_may_not_replicate_gains_nothing_by_debeziums_name() {
    on_one_node(100 * SECOND, async |cluster| {
        assert_eq!(
            ask(cluster, "CREATE ROLE clerk LOGIN; GRANT CONNECT ON DATABASE shop TO clerk").await,
            ""
        );
        let tables =
            "CREATE TABLE signals (id text, kind text); GRANT SELECT, INSERT ON signals, balance TO clerk";
        assert_eq!(ask_as(cluster, "postgres", "shop", tables).await, "");
        let login = Login { user: "clerk".into(), database: "shop".into(), password: None };
        let mut client = Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap();
        let signal = |edge| format!("INSERT INTO signals VALUES ('7-{edge}', 'snapshot-window-{edge}')");
        for sql in [NAME, "BEGIN", &signal("open"), "COMMIT", "BEGIN; TABLE balance"] {
            client.query(sql).await.unwrap();
        }
        assert_eq!(ask(cluster, PAY).await, "");
        let closed = client.query(&signal("close")).await.and(client.query("COMMIT").await);
        assert_eq!(closed.err().as_ref().and_then(|it| it.code()), Some("40001"));
        assert_eq!(
            ask_as(cluster, "clerk", "shop", &format!("{NAME}; SELECT pg_current_snapshot()")).await,
            "0A000"
        );
    });
}

/// Each of two transactions misses the other's write, so at most one may commit.
fn close_a_window_beside_a_rival(begin: &str) {
    on_one_node(100 * SECOND, async |cluster| {
        let mut client = cluster.log_in_to(0, "shop").await.unwrap();
        let signal = |edge| format!("INSERT INTO signals VALUES ('7-{edge}', 'snapshot-window-{edge}')");
        let table = "CREATE TABLE signals (id text, kind text)";
        let read = &format!("{begin}; TABLE balance");
        for sql in [table, NAME, "BEGIN", &signal("open"), "COMMIT", read] {
            client.query(sql).await.unwrap();
        }
        assert_eq!(ask(cluster, "INSERT INTO shop.balance SELECT count(*) FROM shop.signals").await, "");
        client.query(&signal("close")).await.unwrap();
        assert!(client.query("COMMIT").await.is_err(), "no serial order has both");
    });
}

#[test]
fn a_closing_watermark_is_serializable_if_its_transaction_asks_to_be() {
    close_a_window_beside_a_rival("BEGIN ISOLATION LEVEL SERIALIZABLE");
}

#[test]
#[should_panic(expected = "no serial order has both")]
fn known_bug_debeziums_closing_watermark_is_not_serializable() {
    close_a_window_beside_a_rival("BEGIN");
}

#[test]
fn debeziums_chunk_outlasts_its_owner() {
    on_the_first_of(2, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.sleep(10 * SECOND).await;
        let owner = cluster.owner_of("shop").unwrap();
        let mut client = cluster.log_in_to(1 - owner, "shop").await.unwrap();
        let signal = |edge| format!("INSERT INTO signals VALUES ('7-{edge}', 'snapshot-window-{edge}')");
        let set_up = "CREATE TABLE signals (id text, kind text); SET application_name = 'Debezium General'";
        for sql in [set_up, "BEGIN", &signal("open"), "COMMIT", "BEGIN; TABLE balance"] {
            client.query(sql).await.unwrap();
        }
        cluster.set_isolated(owner, true);
        cluster.kill(owner);
        client.query(&signal("close")).await.expect("the chunk is lost");
    });
}

/// Reads chunks until it `is_over`, and checks that each watermark has been stored once.
async fn read_chunks(cluster: &Cluster, node: usize, (key, deletes): (&str, bool), is_over: &Cell<bool>) {
    let (mut client, mut chunks) = (cluster.log_in_to(node, "shop").await.unwrap(), 0);
    let table = format!("signals_{}_{deletes}", key.len());
    client.query(NAME).await.unwrap();
    client
        .query(&format!("CREATE TABLE {table} (id varchar(42) {key}, kind text, data text)"))
        .await
        .unwrap();
    while !is_over.get() {
        let signal = |edge| {
            format!("INSERT INTO public.{table} VALUES ('{chunks}-{edge}', 'snapshot-window-{edge}', '')")
        };
        let close =
            if deletes { format!("DELETE FROM {table} WHERE id = '{chunks}-open'") } else { signal("close") };
        let reads = ["SELECT relname FROM pg_class", "SELECT max(cents) FROM balance", "TABLE balance"];
        for sql in [&["BEGIN", &signal("open"), "COMMIT", "BEGIN"][..], &reads, &[&close, "COMMIT"]].concat()
        {
            client.query(sql).await.unwrap_or_else(|failure| panic!("{sql} in {table}: {failure}"));
        }
        chunks += 1;
    }
    let stored = client.query(&format!("SELECT count(*) FROM {table}")).await.unwrap();
    assert_eq!(
        stored[0].rows[0].text(0),
        Some(&*if deletes { 0 } else { 2 * chunks }.to_string()),
        "{table}"
    );
}

#[test]
fn debeziums_snapshots_outlast_each_failure_of_their_owner() {
    for seed in 0..25 {
        on_the_first_of(3, 100 * SECOND, async |cluster| {
            cluster.join(1).await;
            cluster.join(2).await;
            cluster.sleep(10 * SECOND).await;
            let (owner, dice, is_over) =
                (cluster.owner_of("shop").unwrap(), Dice::new(seed), Cell::new(false));
            let node = if seed % 5 == 4 { owner } else { (owner + 1) % 3 };
            let kinds = [("PRIMARY KEY", false), ("PRIMARY KEY", true), ("", false), ("", true)];
            let pay = async {
                let mut payer = cluster.log_in((owner + 2) % 3).await.unwrap();
                while !is_over.get() {
                    payer.query(PAY).await.ok();
                    cluster.sleep(SECOND / 20).await;
                }
            };
            let fail = async {
                cluster.sleep(2 * SECOND + dice.up_to(SECOND)).await;
                cluster.set_isolated(owner, [1, 2].contains(&(seed % 5)));
                match seed % 5 {
                    0 | 1 => cluster.kill(owner),
                    2 => {
                        cluster.sleep(dice.up_to(3 * SECOND)).await;
                        cluster.set_isolated(owner, false);
                    }
                    _ => {
                        cluster.pause(owner);
                        cluster.sleep(dice.up_to(4 * SECOND)).await;
                        cluster.wake(owner);
                    }
                }
                cluster.sleep(6 * SECOND).await;
                is_over.set(true);
            };
            futures::join!(join_all(kinds.map(|kind| read_chunks(cluster, node, kind, &is_over))), pay, fail);
        });
    }
}

#[test]
fn only_debezium_is_told_a_snapshot_and_that_is_past_every_transaction_of_the_feed() {
    on_one_node(100 * SECOND, async |cluster| {
        let (query, mut last) = ("SELECT * FROM pg_current_snapshot()", u64::from(u32::MAX));
        assert_eq!(ask_as(cluster, "postgres", "shop", query).await, "0A000");
        for _ in 0..2 {
            let told = ask_as(cluster, "postgres", "shop", &format!("{NAME}; BEGIN; {query}")).await;
            let least: u64 = told.split(':').next().unwrap().parse().expect(&told);
            assert!(least > last && told == format!("{least}:{least}:"), "{told}");
            last = least;
            cluster.sleep(SECOND).await;
        }
    });
}

/// Its node begins to stop between two chunks, and Debezium reads one more before it finds that its stream has ended.
fn read_a_chunk_at_a_stopping_node(is_killed: bool) {
    on_the_first_of(2, 100 * SECOND, async |cluster| {
        cluster.join(1).await;
        let mut client = cluster.log_in_to(1, "shop").await.unwrap();
        client.query(NAME).await.unwrap();
        let mut other = cluster.log_in_to(1, "shop").await.unwrap();
        let read = async {
            cluster.sleep(3 * SECOND).await;
            assert!(other.query("TABLE balance").await.is_err(), "others are sent away");
            if is_killed {
                cluster.kill(1);
            }
            client.query("BEGIN; TABLE balance").await.expect("the chunk is lost");
        };
        futures::join!(cluster.shut_down(1), read);
    });
}

#[test]
fn debezium_may_finish_its_chunk_while_its_node_stops() {
    read_a_chunk_at_a_stopping_node(false);
}

#[test]
#[should_panic(expected = "the chunk is lost")]
fn known_bug_debeziums_chunk_fails_with_its_connection() {
    read_a_chunk_at_a_stopping_node(true);
}
