//! Many databases that are idle: closing them, and what they cost a log, a list, a backup and an expiry.

#[allow(dead_code)]
mod one_node;

use std::cell::Cell;

use futures::{FutureExt, future::join_all, join};
use one_node::{SECOND, ask, on_one_node, restart, with_tuning};
use sim::{Cluster, Point, SimulatedBucket, Verb, back_up, leases_of, neighbours_of, restore};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const WITHDRAW: &str = "UPDATE shop.balance SET cents = cents - 30";
const FORGET: &str = "ALTER SYSTEM SET bucketbound.retention = '2s'";
const NOTES: &str = "CREATE TABLE shop.notes AS SELECT n, md5(n::text) note FROM generate_series(1, 5000) n";

fn closing_at_once(story: impl AsyncFnOnce(&Cluster)) {
    let tuning = node::Tuning { most_open: Some(0), ..node::Tuning::default() };
    with_tuning(pages::Tuning::default(), 1, tuning, story);
}

async fn run(cluster: &Cluster, sql: &str) {
    assert_eq!(ask(cluster, sql).await, "");
}

async fn let_it_close(cluster: &Cluster) {
    cluster.sleep(8 * SECOND).await;
    assert!(cluster.until(20 * SECOND, async || cluster.owner_of("shop").is_none()).await);
}

async fn create(cluster: &Cluster, names: &[String]) {
    let create =
        async |it| run(cluster, &format!("CREATE DATABASE {it}; CREATE TABLE {it}.t AS SELECT 7 n")).await;
    join_all(names.iter().map(create)).await;
}

fn requests(cluster: &Cluster, verb: Verb, kind: &'static str) -> u64 {
    cluster.bucket.census().get(&(verb, kind)).copied().unwrap_or(0)
}

#[test]
fn a_write_to_a_database_that_had_been_closed_outlives_its_owner() {
    closing_at_once(async |cluster| {
        let_it_close(cluster).await;
        run(cluster, WITHDRAW).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
        let_it_close(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

#[test]
fn an_open_transaction_keeps_its_database_open() {
    closing_at_once(async |cluster| {
        run(cluster, FORGET).await;
        run(cluster, NOTES).await;
        let_it_close(cluster).await;
        let mut reader = cluster.log_in(0).await.unwrap();
        reader.query("SET idle_in_transaction_session_timeout = 0").await.unwrap();
        reader.query(&format!("BEGIN; {BALANCE}")).await.unwrap();
        cluster.sleep(20 * SECOND).await;
        assert_eq!((cluster.owner_of("shop"), cluster.owner_of("mill")), (Some(0), None));
        run(cluster, &format!("UPDATE shop.notes SET note = ''; {WITHDRAW}")).await;
        cluster.sleep(100 * SECOND).await;
        let answers = reader.query("SELECT sum(length(note)) FROM shop.notes").await.unwrap();
        assert_eq!(answers[0].rows[0].integer(0), Some(32 * 5000));
        reader.query("COMMIT").await.unwrap();
        let_it_close(cluster).await;
    });
}

#[test]
fn a_closed_database_is_purged_and_its_history_expires() {
    closing_at_once(async |cluster| {
        run(cluster, NOTES).await;
        let_it_close(cluster).await;
        let before = cluster.bucket.keys("/pages/");
        assert!(!before.is_empty());
        for sql in ["DELETE FROM shop.notes WHERE n % 2000 = 1", "VACUUM FULL shop.notes"] {
            run(cluster, sql).await;
            let_it_close(cluster).await;
        }
        run(cluster, FORGET).await;
        cluster.sleep(2000 * SECOND).await;
        assert!(cluster.bucket.keys("/pages/").iter().all(|key| !before.contains(key)));
        assert_eq!(cluster.bucket.keys("/shop/image/").len(), 1);
        assert_eq!(ask(cluster, "SELECT count(note) FROM shop.notes").await, "4997");
    });
}

#[test]
fn a_successor_asks_the_bucket_nothing_about_databases_that_have_nothing_to_expire() {
    on_one_node(SECOND, async |cluster| {
        run(cluster, FORGET).await;
        create(cluster, &Vec::from_iter(neighbours_of("shop").take(20))).await;
        // The look after this time is due as much later again.
        cluster.sleep(1200 * SECOND).await;
        let asked = || [Verb::List, Verb::Get].map(|verb| requests(cluster, verb, "/image/"));
        let (before, leases) = (asked(), requests(cluster, Verb::Create, "/lease/"));
        restart(cluster).await;
        cluster.sleep(300 * SECOND).await;
        assert!(requests(cluster, Verb::Create, "/lease/") > leases);
        assert_eq!(asked(), before);
    });
}

#[test]
fn a_backup_opens_only_the_databases_that_have_changed() {
    closing_at_once(async |cluster| {
        let names = Vec::from_iter(neighbours_of("shop").take(20));
        create(cluster, &names).await;
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        run(cluster, WITHDRAW).await;
        let_it_close(cluster).await;
        // The backup itself reads each manifest. The node must read none of these.
        let unopened = names.iter().map(|name| Point::before(Verb::Get, format!("/{name}/image/")).by(0));
        let stalls = Vec::from_iter(unopened.map(|point| cluster.traps.stall(point)));
        let before = requests(cluster, Verb::Get, "/image/");
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        assert!(
            requests(cluster, Verb::Get, "/image/") - before < 5 + 21,
            "one more for each unchanged database"
        );
        assert!(stalls.iter().all(|stall| stall.sprung().now_or_never().is_none()));
        drop(stalls);
        let queries = [BALANCE.into(), format!("TABLE {}.t", names[0])];
        assert_eq!(restore(cluster, &target, &queries).await.unwrap(), ["70", "7"]);
    });
}

#[test]
fn a_list_is_given_while_databases_keep_being_created() {
    on_one_node(150 * SECOND, async |cluster| {
        let is_over = Cell::new(false);
        let creator = async |lane| {
            for number in (0..).take_while(|_| !is_over.get()) {
                run(cluster, &format!("CREATE DATABASE c{lane}_{number}")).await;
            }
        };
        let list = async {
            cluster.sleep(3 * SECOND).await;
            let sql = "SELECT count(*) - max(substr(datname, 4)::int) FROM pg_database WHERE datname LIKE 'c%' \
                       GROUP BY substr(datname, 1, 2)";
            let listed = cluster.log_in(0).await.unwrap().query(sql).await;
            is_over.set(true);
            Vec::from_iter(listed.unwrap()[0].rows.iter().map(|row| row.integer(0)))
        };
        assert_eq!(join!(list, join_all((0..10).map(creator))).0, [Some(1); 10]);
    });
}

#[test]
fn points_stay_small_after_a_burst_and_either_copy_of_a_roll_is_enough() {
    on_one_node(3600 * SECOND, async |cluster| {
        let names = Vec::from_iter((0..100).map(|number| format!("m{number}")));
        create(cluster, &names).await;
        for _ in 0..2 {
            cluster.sleep(5 * SECOND).await;
            assert_eq!(ask(cluster, BALANCE).await, "100");
        }
        cluster.sleep(5 * SECOND).await;
        cluster.kill(0);
        assert!(cluster.bucket.stored_bytes(&cluster.bucket.keys("/truncation/").pop().unwrap()) < 300);
        let (whole, rolls) = (cluster.bucket.content(), cluster.bucket.keys("/roll/"));
        assert_eq!(rolls.len(), 2);
        for lost in [&rolls[..], &rolls[..1], &rolls[1..]] {
            cluster.kill(0);
            cluster.sleep(SECOND).await;
            cluster.bucket.restore(&whole);
            lost.iter().for_each(|key| _ = cluster.bucket.lose(key));
            restart(cluster).await;
            for heard in
                join_all(names.iter().map(async |it| ask(cluster, &format!("TABLE {it}.t")).await)).await
            {
                assert!(if lost.len() == 2 { heard.contains(&rolls[0]) } else { heard == "7" }, "{heard}");
            }
        }
        cluster.sleep(200 * SECOND).await;
        assert!(rolls.iter().all(|key| cluster.bucket.keys(key).is_empty()));
    });
}

#[test]
fn databases_that_are_created_together_share_their_readings_of_the_retention() {
    on_one_node(150 * SECOND, async |cluster| {
        let before = requests(cluster, Verb::List, "");
        create(cluster, &Vec::from_iter(neighbours_of("shop").take(60))).await;
        assert!(requests(cluster, Verb::List, "") - before < 20);
    });
}

#[test]
fn a_list_claims_no_idle_group_and_sees_what_its_next_holder_does() {
    on_one_node(SECOND, async |cluster| {
        let names = Vec::from_iter(neighbours_of("shop").take(3));
        create(cluster, &names).await;
        cluster.sleep(20 * SECOND).await;
        restart(cluster).await;
        let (list, leases) = ("SELECT count(*) FROM pg_database", || cluster.bucket.keys(&leases_of("shop")));
        let before = leases();
        assert_eq!((&*ask(cluster, list).await, leases()), ("6", before));

        // Between the two censuses, one transaction drops a database there and in a group that is held.
        assert_eq!(ask(cluster, "TABLE mill.balance").await, "100");
        let folder = &leases_of("mill")[..9];
        let late = cluster.traps.stall(Point::before(Verb::List, folder));
        let meanwhile = async move {
            cluster.sleep(SECOND).await;
            run(cluster, "DROP SCHEMA shop CASCADE; DROP SCHEMA mill CASCADE").await;
            drop(late);
        };
        assert_eq!(join!(ask(cluster, list), meanwhile).0, "4");
    });
}
