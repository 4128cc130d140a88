//! What the bucket still holds of a merchant, long after it was erased as `docs/history.md` says.

mod one_node;

use bucket::envelope;
use one_node::{SECOND, ask, on_one_node, restart, with_pages, with_tuning};
use protocol::{Arrival, Directory, ShardId};
use sim::{Cluster, Point, Verb};

/// It repeats nothing, so compression leaves it as it is.
const SECRET: &str = "Qx7Lm2Vb9Kd4Zr1Tw8Hn5Jc3";
/// What stands for one here.
const DAY: std::time::Duration = SECOND.saturating_mul(3000);
const PAYMENTS: &str = "CREATE TABLE shop.payments (id INT PRIMARY KEY, payer TEXT)";
const DELETION: &str = "DELETE FROM shop.payments WHERE id = 0";
const VACUUM: &str = "VACUUM FULL shop.balance";

fn with_a_short_retention(story: impl AsyncFnOnce(&Cluster)) {
    let tuning = node::Tuning { snapshot_after: 20 * SECOND, purge_after: DAY, ..node::Tuning::default() };
    with_tuning(pages::Tuning::default(), 1, tuning, async |cluster| {
        run(cluster, &["ALTER SYSTEM SET bucketbound.retention = '2s'", PAYMENTS]).await;
        story(cluster).await;
    });
}

async fn run(cluster: &Cluster, transactions: &[&str]) {
    for transaction in transactions {
        assert_eq!(ask(cluster, transaction).await, "");
    }
}

async fn let_history_expire(cluster: &Cluster) {
    cluster.sleep(300 * SECOND).await;
}

/// A purge that is asked for waits twelve times as long as a snapshot does.
async fn let_rows_be_purged(cluster: &Cluster) {
    run(cluster, &[VACUUM]).await;
    cluster.sleep(500 * SECOND).await;
}

fn is_in(cluster: &Cluster, folder: &str) -> bool {
    let holds = |body: &[u8]| body.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    // A manifest begins with the length of its head, whose compression does change single bytes.
    let head = |body: &[u8]| {
        envelope::inflate("", body.get(4..u32::from_le_bytes(*body.first_chunk()?) as usize)?).ok()
    };
    let holds = |body: &[u8]| holds(body) || head(body).is_some_and(|head| holds(&head));
    cluster
        .bucket
        .content()
        .iter()
        .any(|(key, body)| key.contains(folder) && (holds(body) || holds(&pages::pages_in(key, body))))
}

/// The merchant's payment, among so many of others.
fn payments(others: u32) -> String {
    format!(
        "INSERT INTO shop.payments SELECT n, CASE n WHEN 0 THEN '{SECRET}' ELSE md5(n::text) END \
         FROM generate_series(-{others} / 2, {others} / 2) n"
    )
}

#[test]
fn a_dropped_database_is_erased_though_its_name_is_used_again_at_once() {
    for (has_snapshot, restarts) in [(false, false), (true, false), (true, true)] {
        with_a_short_retention(async |cluster| {
            if has_snapshot {
                let_history_expire(cluster).await;
            }
            run(cluster, &[&payments(0), "DROP DATABASE shop", "CREATE DATABASE shop"]).await;
            assert!(is_in(cluster, ""));
            if restarts {
                restart(cluster).await;
            }
            let_history_expire(cluster).await;
            assert!(!is_in(cluster, ""), "{has_snapshot}, {restarts}");
        });
    }
}

#[test]
fn a_deleted_row_leaves_a_database_of_any_size_however_it_was_deleted() {
    for (others, deletion, left) in [
        (2, DELETION, "2"),
        (5000, DELETION, "5000"),
        (5000, "DELETE FROM shop.payments WHERE id BETWEEN -500 AND 500 RETURNING NULL", "4000"),
        (5000, "TRUNCATE shop.payments", "0"),
        (5000, &format!("DROP TABLE shop.payments; {PAYMENTS}"), "0"),
    ] {
        for has_snapshot in [false, true] {
            with_a_short_retention(async |cluster| {
                run(cluster, &["CREATE INDEX ON shop.payments (payer)", &payments(others)]).await;
                if has_snapshot {
                    let_history_expire(cluster).await;
                    assert!(is_in(cluster, ""));
                }
                run(cluster, &[deletion]).await;
                let_rows_be_purged(cluster).await;
                assert!(!is_in(cluster, ""), "{others}, {deletion}, {has_snapshot}");
                restart(cluster).await;
                assert_eq!(ask(cluster, "SELECT count(payer) FROM shop.payments").await, left);
            });
        }
    }
}

#[test]
fn a_purge_drops_the_temporary_tables_of_dead_sessions_and_no_others() {
    for is_asked_for in [true, false] {
        with_a_short_retention(async |cluster| {
            run(cluster, &[&payments(200)]).await;
            let mut dead = cluster.log_in_to(0, "shop").await.unwrap();
            dead.query("CREATE TEMP TABLE report AS TABLE payments").await.unwrap();
            restart(cluster).await;
            run(cluster, &[DELETION]).await;
            match is_asked_for {
                true => let_rows_be_purged(cluster).await,
                false => cluster.sleep(DAY + 500 * SECOND).await,
            }
            assert!(!is_in(cluster, ""), "{is_asked_for}");

            let mut live = cluster.log_in_to(0, "shop").await.unwrap();
            live.query("CREATE TEMP TABLE report AS TABLE payments").await.unwrap();
            let_rows_be_purged(cluster).await;
            assert_eq!(live.query("TABLE report").await.unwrap()[0].rows.len(), 200);
        });
    }
}

#[test]
fn a_purge_drops_an_index_that_was_half_built_when_its_database_was_copied_or_its_node_died() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(40_000)]).await;
        let mut builder = cluster.log_in_to(0, "shop").await.unwrap();
        let mut watcher = cluster.log_in_to(0, "shop").await.unwrap();
        let interrupt = async {
            let progress = "SELECT 1 FROM pg_stat_progress_create_index WHERE tuples_done > 0";
            while watcher.query(progress).await.unwrap()[0].rows.is_empty() {}
            run(cluster, &["CREATE DATABASE staging TEMPLATE shop"]).await;
            restart(cluster).await;
        };
        let build = "CREATE INDEX CONCURRENTLY ON payments (length(payer), payer, repeat(payer, 10))";
        assert!(futures::join!(builder.query(build), interrupt).0.is_err());
        run(cluster, &[DELETION, &DELETION.replace("shop", "staging"), &VACUUM.replace("shop", "staging")])
            .await;
        let_rows_be_purged(cluster).await;
        cluster.sleep(DAY).await;
        assert!(!is_in(cluster, ""));
    });
}

/// Its deletion is logged with the whole row, and the slot is never read.
#[test]
fn a_deleted_row_leaves_the_change_feed() {
    for others in [2, 10_000] {
        with_a_short_retention(async |cluster| {
            let slot = "SELECT FROM pg_create_logical_replication_slot('idle', 'pgoutput')";
            run(cluster, &["ALTER TABLE shop.payments REPLICA IDENTITY FULL", slot, &payments(others)]).await;
            let_history_expire(cluster).await;
            run(cluster, &["DELETE FROM shop.payments"]).await;
            assert!(is_in(cluster, ""));
            let_rows_be_purged(cluster).await;
            assert!(!is_in(cluster, ""), "{others}");
        });
    }
}

/// No restart makes it wait afresh.
#[test]
fn a_purge_that_nobody_asks_for_waits_for_a_day() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000), DELETION]).await;
        for _ in 0..3 {
            cluster.sleep(DAY * 3 / 10).await;
            restart(cluster).await;
        }
        assert!(is_in(cluster, ""));
        cluster.sleep(DAY / 10 + 300 * SECOND).await;
        assert!(!is_in(cluster, ""));
    });
}

/// By then its database has one manifest and nothing in any log, and no client asks for it.
#[test]
fn a_deleted_row_is_purged_though_its_owner_dies_first() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000), DELETION, VACUUM]).await;
        cluster.sleep(200 * SECOND).await;
        assert!(is_in(cluster, "") && cluster.bucket.keys("/shop/image/").len() == 1);
        restart(cluster).await;
        cluster.sleep(500 * SECOND).await;
        assert!(!is_in(cluster, ""));
    });
}

#[test]
fn a_deleted_row_leaves_a_database_that_never_stops_deleting() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000)]).await;
        let_history_expire(cluster).await;
        for id in 0..120 {
            run(cluster, &[&format!("DELETE FROM shop.payments WHERE id = {id} * 20")]).await;
            if id == 0 {
                run(cluster, &[VACUUM]).await;
            }
            cluster.sleep(5 * SECOND).await;
        }
        assert!(!is_in(cluster, ""));
    });
}

/// The copy is made before the purge, so it shares the dead page.
#[test]
fn a_copy_does_not_keep_a_row_that_was_deleted_before_it_was_made() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000)]).await;
        let_history_expire(cluster).await;
        run(cluster, &[DELETION, VACUUM]).await;
        cluster.sleep(60 * SECOND).await;
        run(cluster, &["CREATE DATABASE branch TEMPLATE shop"]).await;
        let_rows_be_purged(cluster).await;
        assert!(!is_in(cluster, ""));
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(payer) FROM branch.payments").await, "5000");
    });
}

#[test]
fn a_purge_takes_nothing_from_the_past_or_from_an_earlier_copy() {
    on_one_node(20 * SECOND, async |cluster| {
        run(cluster, &[PAYMENTS, &payments(5000)]).await;
        let_history_expire(cluster).await;
        let before = ask(cluster, "SELECT now()").await;
        run(cluster, &["CREATE DATABASE branch TEMPLATE shop", "TRUNCATE shop.payments"]).await;
        let_rows_be_purged(cluster).await;
        restart(cluster).await;
        let past =
            format!("SET bucketbound.as_of = '{before}'; SELECT payer FROM shop.payments WHERE id = 0");
        assert_eq!(ask(cluster, &past).await, SECRET);
        run(cluster, &["ALTER SYSTEM SET bucketbound.retention = '2s'"]).await;
        let_rows_be_purged(cluster).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT payer FROM branch.payments WHERE id = 0").await, SECRET);
    });
}

#[test]
fn a_database_is_purged_once_for_a_deletion_and_never_for_a_payment() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000), DELETION]).await;
        let_rows_be_purged(cluster).await;
        let payment =
            "UPDATE shop.payments SET payer = 'paid' WHERE id = 7; DELETE FROM shop.payments WHERE id = 0";
        run(cluster, &[payment]).await;
        cluster.sleep(100 * SECOND).await;
        let manifests = cluster.bucket.keys("/shop/image/");
        cluster.sleep(DAY + 500 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/shop/image/"), manifests);
    });
}

/// The taker starts from the lease's snapshot, so the work of a later one would be lost.
#[test]
fn a_purge_publishes_nothing_after_the_snapshot_of_a_handover() {
    for delay in 0..4 {
        let small = pages::Tuning { object_bytes: 16 << 10, ..pages::Tuning::default() };
        with_pages(small, 2, 20 * SECOND, async |cluster| {
            run(cluster, &[PAYMENTS, &payments(20_000)]).await;
            cluster.sleep(60 * SECOND).await;
            run(cluster, &["DELETE FROM shop.payments WHERE id % 300 = 0", VACUUM]).await;
            cluster.sleep(60 * SECOND).await;
            cluster.join(1).await;
            let purging = cluster.traps.stall(Point::before(Verb::Put, "/pages/"));
            purging.sprung().await;
            // An idle database is not handed over.
            assert_eq!(ask(cluster, "SELECT cents FROM shop.balance").await, "100");
            drop(purging);
            cluster.sleep(delay * SECOND / 20).await;
            cluster.shut_down(0).await;

            let key = cluster.bucket.keys(&sim::leases_of("shop")).remove(0);
            let lease: Directory = envelope::unwrap(&key, &cluster.bucket.content()[&key]).unwrap();
            assert_eq!(lease.lease.arrival, Arrival::HandedOver);
            let (named, manifests) = (
                lease.records[&ShardId("shop".into())].snapshot.unwrap(),
                cluster.bucket.keys("/shop/image/"),
            );
            let mut names = manifests.iter().filter_map(|key| pages::SnapshotName::from_key(key));
            assert_eq!(names.find(|name| name.epoch == named.epoch.0).unwrap().count, named.count);
        });
    }
}

/// The new value takes the pages of the old one, and ends before it did.
fn replace_a_long_value(transactions: impl Fn(&str, &str) -> Vec<String>) {
    with_a_short_retention(async |cluster| {
        let insert = |value| format!("INSERT INTO shop.payments VALUES (0, {value})");
        run(cluster, &[&insert(format!("repeat('{SECRET}', 190)"))]).await;
        for transaction in transactions(DELETION, &insert("repeat('x', 4100)".into())) {
            run(cluster, &[&transaction]).await;
        }
        let_rows_be_purged(cluster).await;
        assert!(!is_in(cluster, ""), "a long value ends with the rest of the deleted one");
    });
}

#[test]
fn a_long_value_keeps_nothing_of_one_that_was_deleted_before() {
    replace_a_long_value(|delete, insert| vec![delete.into(), insert.into()]);
}

/// SQLite does not zero a page that it frees and uses again in one transaction.
#[test]
fn a_long_value_keeps_nothing_of_one_that_its_transaction_deleted() {
    replace_a_long_value(|delete, insert| vec![format!("{delete}; {insert}")]);
}

/// A repeat of the pin's PUT lands after its receipt, by which the copy finds it, has been deleted.
#[test]
fn a_late_pin_does_not_keep_a_dropped_database() {
    for restarts in [false, true] {
        with_a_copy(async |cluster| {
            let pin = cluster.bucket.keys("/pins/").remove(0);
            run(cluster, &["DROP DATABASE branch"]).await;
            let_history_expire(cluster).await;
            assert!(cluster.bucket.keys("/pins/").is_empty());
            cluster.bucket.plant(&pin);
            if restarts {
                restart(cluster).await;
            }
            run(cluster, &["DROP DATABASE shop"]).await;
            let_history_expire(cluster).await;
            assert_eq!([cluster.bucket.keys("/pins/"), cluster.bucket.keys("/pages/")].concat(), [""; 0]);
        });
    }
}

#[test]
fn a_pin_whose_receipt_was_lost_is_not_taken_for_a_late_one() {
    with_a_copy(async |cluster| {
        cluster.bucket.lose(&cluster.bucket.keys(".pin/").remove(0));
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(payer) FROM branch.payments").await, "5001");
        run(cluster, &["DROP DATABASE branch"]).await;
        let_history_expire(cluster).await;
        assert!(!is_in(cluster, ""));
    });
}

/// The second is lost only after the copy's expiry has had its turn.
#[test]
fn a_copy_keeps_its_pages_though_its_pins_are_lost_one_by_one() {
    for losses in [&[0][..], &[1], &[1, 0]] {
        with_a_copy(async |cluster| {
            let pins = cluster.bucket.keys("/pins/");
            for &lost in losses {
                run(cluster, &["UPDATE branch.balance SET cents = cents + 1"]).await;
                let_history_expire(cluster).await;
                assert!(cluster.bucket.lose(&pins[lost]));
            }
            run(cluster, &["DROP DATABASE shop"]).await;
            let_history_expire(cluster).await;
            restart(cluster).await;
            assert_eq!(ask(cluster, "SELECT count(payer) FROM branch.payments").await, "5001");
            run(cluster, &["DROP DATABASE branch"]).await;
            let_history_expire(cluster).await;
            assert_eq!([cluster.bucket.keys("/pins/"), cluster.bucket.keys("/pages/")].concat(), [""; 0]);
        });
    }
}

/// So it is with a copy that was made in format 12. It has no history to expire, and is never opened.
#[test]
fn an_idle_copys_lone_pin_gets_its_twin() {
    with_a_copy(async |cluster| {
        let_history_expire(cluster).await;
        restart(cluster).await;
        let_history_expire(cluster).await;
        let [pin, twin] = cluster.bucket.keys("/pins/").try_into().unwrap();
        cluster.bucket.lose(&twin);
        cluster.sleep(600 * SECOND).await;
        cluster.bucket.lose(&pin);
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(payer) FROM branch.payments").await, "5001");
    });
}

/// While the template's expiry runs, its node tries to close it, stores its directory for a new neighbour, and dies.
#[test]
fn a_dropped_template_is_erased_though_its_node_died_in_the_middle_of_its_expiry() {
    let tuning = node::Tuning { snapshot_after: 20 * SECOND, most_open: Some(0), ..node::Tuning::default() };
    with_tuning(pages::Tuning::default(), 1, tuning, async |cluster| {
        run(cluster, &["ALTER SYSTEM SET bucketbound.retention = '2s'", PAYMENTS, &payments(5000)]).await;
        let_history_expire(cluster).await;
        run(cluster, &["CREATE DATABASE branch TEMPLATE shop", "DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        let pins = format!("/pins/{}", protocol::keys::shard(&ShardId("shop".into())));
        let expiring = cluster.traps.stall(Point::before(Verb::List, pins));
        expiring.sprung().await;
        cluster.sleep(5 * SECOND).await;
        run(cluster, &[&format!("CREATE DATABASE {}", sim::neighbours_of("shop").next().unwrap())]).await;
        restart(cluster).await;
        drop(expiring);
        run(cluster, &["DROP DATABASE branch"]).await;
        cluster.sleep(600 * SECOND).await;
        assert!(!is_in(cluster, ""), "the template's pages stay");
    });
}

/// The last release could store such a record.
#[test]
fn a_dropped_template_is_erased_though_its_record_names_no_time_to_look() {
    with_a_copy(async |cluster| {
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        cluster.kill(0);
        cluster.sleep(SECOND).await;
        let (mut content, leases) = (cluster.bucket.content(), sim::leases_of("shop"));
        for (key, body) in content.iter_mut().filter(|(key, _)| key.contains(&leases)) {
            let mut directory: Directory = envelope::unwrap(key, body).unwrap();
            directory.records.values_mut().for_each(|record| record.chores = Some(Default::default()));
            *body = envelope::wrap(&directory);
        }
        cluster.bucket.restore(&content);
        restart(cluster).await;
        run(cluster, &["DROP DATABASE branch"]).await;
        cluster.sleep(600 * SECOND).await;
        assert!(!is_in(cluster, ""), "the template's pages stay");
    });
}

/// A repeat of the pin's PUT lands after the manifest that it names has expired, so it spares nothing.
#[test]
fn a_pin_that_has_outlived_its_manifest_is_deleted() {
    with_a_copy(async |cluster| {
        let pins = cluster.bucket.keys("/pins/");
        run(cluster, &["DROP DATABASE branch", DELETION]).await;
        let_history_expire(cluster).await;
        pins.iter().for_each(|pin| cluster.bucket.plant(pin));
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        assert_eq!(cluster.bucket.keys("/pins/"), [""; 0]);
    });
}

#[test]
fn a_pin_whose_manifest_was_lost_is_not_taken_for_a_late_one() {
    with_a_copy(async |cluster| {
        let pinned = cluster.bucket.keys("/shop/image/").remove(0);
        run(cluster, &[DELETION]).await;
        let_history_expire(cluster).await;
        assert!(cluster.bucket.lose(&pinned));
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(payer) FROM branch.payments").await, "5001");
    });
}

/// It lands once, and again much later, when it may stay for longer too. Its owner lives on, or dies before or after, and nobody asks for the name.
#[test]
fn a_late_upload_does_not_outlive_its_database() {
    for (folder, restarts) in
        ["/pages/", "/shop/image/"].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
    {
        with_a_short_retention(async |cluster| {
            run(cluster, &[&payments(5000)]).await;
            cluster.sleep(60 * SECOND).await;
            let upload = cluster.bucket.keys(folder).remove(0);
            run(cluster, &["DROP DATABASE shop"]).await;
            let_history_expire(cluster).await;
            assert!(cluster.bucket.keys(&upload).is_empty());
            if restarts == 1 {
                restart(cluster).await;
                cluster.sleep(100 * SECOND).await;
            }
            for patience in [300, 900] {
                cluster.bucket.plant(&upload);
                if restarts == 2 {
                    restart(cluster).await;
                }
                cluster.sleep(patience * SECOND).await;
                assert!(
                    cluster.bucket.keys(&upload).is_empty(),
                    "the late upload stays: {upload}, {restarts}"
                );
            }
        });
    }
}

/// Its writer lives on, or its log has been collected.
#[test]
fn a_late_batch_or_segment_does_not_outlive_its_database() {
    for (folder, restarts) in ["/log/", "/segment/"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        with_a_short_retention(async |cluster| {
            run(cluster, &[&payments(0)]).await;
            assert!(cluster.until(5 * SECOND, async || is_in(cluster, folder)).await);
            let mut late = cluster.bucket.content();
            late.retain(|key, _| key.contains(folder));
            run(cluster, &["DROP DATABASE shop"]).await;
            if restarts {
                restart(cluster).await;
            }
            let_history_expire(cluster).await;
            assert!(!is_in(cluster, ""));
            late.extend(cluster.bucket.content());
            cluster.bucket.restore(&late);
            assert!(is_in(cluster, ""));
            cluster.sleep(3600 * SECOND).await;
            assert!(!is_in(cluster, ""), "the late object stays: {folder}, {restarts}");
            restart(cluster).await;
            assert_eq!(ask(cluster, "SELECT cents FROM mill.balance").await, "100");
        });
    }
}

fn with_a_copy(story: impl AsyncFnOnce(&Cluster)) {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000)]).await;
        let_history_expire(cluster).await;
        run(cluster, &["CREATE DATABASE branch TEMPLATE shop"]).await;
        story(cluster).await;
    });
}

/// Its node dies once the pages are uploaded. No database has that name, so nobody could drop it.
#[test]
fn the_pages_of_a_first_transaction_that_never_commits_are_erased() {
    on_one_node(10 * SECOND, async |cluster| {
        let load = "CREATE DATABASE farm; CREATE TABLE farm.t AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        let uploaded = cluster.traps.freeze(Point::after(Verb::Put, "/db/farm/"));
        futures::future::select(Box::pin(ask(cluster, load)), Box::pin(uploaded.sprung())).await;
        restart(cluster).await;
        assert!(!cluster.bucket.keys("/db/farm/0").is_empty());
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        assert!(
            cluster.until(3600 * SECOND, async || cluster.bucket.keys("/db/farm/0").is_empty()).await,
            "they stay"
        );
    });
}

/// The statement times out during the upload, and its node lives on. The smaller had been logged, so its name gets a snapshot.
#[test]
fn the_pages_of_a_first_transaction_that_was_given_up_are_erased() {
    for rows in [5000, 60_000] {
        with_a_short_retention(async |cluster| {
            let load = format!(
                "UPDATE shop.balance SET cents = 0; CREATE DATABASE farm; \
                 CREATE TABLE farm.t AS SELECT md5(n::text) FROM generate_series(1, {rows}) n"
            );
            let upload = cluster.traps.stall(Point::after(Verb::Put, "/db/farm/"));
            let mut client = cluster.log_in(0).await.unwrap();
            client.query("SET statement_timeout = '1s'").await.unwrap();
            let release = async {
                cluster.sleep(8 * SECOND).await;
                drop(upload);
            };
            assert!(futures::join!(client.query(&load), release).0.is_err());
            assert!(!cluster.bucket.keys("/db/farm/0").is_empty());
            let_history_expire(cluster).await;
            assert_eq!(cluster.bucket.keys("/db/farm/0"), [""; 0]);
        });
    }
}

#[test]
fn a_database_is_erased_though_the_expiry_of_another_never_ends() {
    with_a_short_retention(async |cluster| {
        run(cluster, &[&payments(5000)]).await;
        let_history_expire(cluster).await;
        let never = cluster.traps.stall(Point::before(Verb::List, "/mill/image/"));
        run(cluster, &["UPDATE mill.balance SET cents = 0"]).await;
        never.sprung().await;
        run(cluster, &["DROP DATABASE shop"]).await;
        let_history_expire(cluster).await;
        assert!(!is_in(cluster, ""), "its rows stay");
    });
}

/// With the default retention, each group's history has its turn once an hour.
#[test]
fn the_purge_of_a_closed_database_does_not_wait_for_its_groups_hourly_turn() {
    let tuning = node::Tuning { snapshot_after: 20 * SECOND, most_open: Some(0), ..node::Tuning::default() };
    with_tuning(pages::Tuning::default(), 1, tuning, async |cluster| {
        let names = ["shop", "mill"];
        for name in names {
            for sql in [PAYMENTS, &payments(5000), DELETION, VACUUM] {
                run(cluster, &[&sql.replace("shop", name)]).await;
            }
        }
        cluster.sleep(100 * SECOND).await;
        let manifests = |name| cluster.bucket.keys(&format!("/{name}/image/")).len();
        let before = names.map(|name| (name, manifests(name)));
        cluster.sleep(500 * SECOND).await;
        assert!(before.into_iter().all(|(name, count)| manifests(name) > count), "a purge has not begun");
    });
}
