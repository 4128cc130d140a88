//! What it costs to own databases by groups, and what a group carries for those that nobody opens.

#[allow(dead_code)]
mod one_node;

use futures::{future::join_all, join};
use one_node::{SECOND, ask, on_one_node, on_the_first_of, restart};
use protocol::keys::DirectoryKey;
use sim::{Cluster, Point, SimulatedBucket, Verb, back_up, leases_of, neighbours_of, restore};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const WITHDRAW: &str = "UPDATE shop.balance SET cents = cents - 30";

async fn create_neighbours(cluster: &Cluster, count: usize) -> Vec<String> {
    let names = Vec::from_iter(neighbours_of("shop").take(count));
    let create = async |name| {
        ask(cluster, &format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 7")).await
    };
    assert_eq!(join_all(names.iter().map(create)).await.concat(), "");
    names
}

async fn read(cluster: &Cluster, name: &str) {
    assert_eq!(ask(cluster, &format!("TABLE {name}.t")).await, "7");
}

fn requests(cluster: &Cluster, verb: Verb, kind: &'static str) -> u64 {
    cluster.bucket.census().get(&(verb, kind)).copied().unwrap_or(0)
}

/// The keys of the directories of `shop`'s group that are leases, or that are later revisions.
fn directories(cluster: &Cluster, are_leases: bool) -> Vec<String> {
    let mut keys = cluster.bucket.keys(&leases_of("shop"));
    keys.retain(|key| (DirectoryKey::parse(key).unwrap().number == 0) == are_leases);
    keys
}

async fn listed(cluster: &Cluster) -> String {
    ask(cluster, "SELECT count(*) FROM pg_database").await
}

#[test]
fn a_group_is_reclaimed_with_two_objects_and_no_listing_of_its_databases() {
    on_one_node(SECOND, async |cluster| {
        let names = create_neighbours(cluster, 30).await;
        cluster.sleep(10 * SECOND).await;
        assert_eq!((directories(cluster, true).len(), directories(cluster, false).len()), (2, 2));
        restart(cluster).await;
        let listings = requests(cluster, Verb::List, "/image/");
        join_all(names.iter().map(|name| read(cluster, name))).await;
        assert_eq!(requests(cluster, Verb::List, "/image/"), listings);
        cluster.sleep(SECOND).await;
        assert_eq!((directories(cluster, true).len(), directories(cluster, false).len()), (4, 0));
        assert_eq!(cluster.bucket.keys("/lease/").len(), 4 + cluster.bucket.keys(&leases_of("mill")).len());
    });
}

#[test]
fn idle_databases_leave_the_truncation_points() {
    on_one_node(SECOND, async |cluster| {
        // So that a read takes a position, and a new point follows.
        cluster.bucket.remember_misses();
        let point_bytes = async || {
            cluster.sleep(15 * SECOND).await;
            assert_eq!(ask(cluster, BALANCE).await, "100");
            cluster.sleep(5 * SECOND).await;
            cluster.bucket.stored_bytes(&cluster.bucket.keys("/truncation/").pop().unwrap())
        };
        let alone = point_bytes().await;
        create_neighbours(cluster, 50).await;
        assert!(point_bytes().await < alone + 10);
    });
}

#[test]
fn a_list_opens_only_the_databases_that_a_sealed_log_has_changed() {
    on_one_node(20 * SECOND, async |cluster| {
        let names = create_neighbours(cluster, 10).await;
        cluster.sleep(40 * SECOND).await;
        let then = ask(cluster, "SELECT now()").await;
        // Its node dies before the drop has a snapshot.
        let (sql, snapshot) = (
            format!("DROP DATABASE {}", names[0]),
            cluster.traps.freeze(Point::before(Verb::Create, "/image/")),
        );
        futures::future::select(Box::pin(ask(cluster, &sql)), Box::pin(snapshot.sprung())).await;
        restart(cluster).await;
        drop(snapshot);
        assert_eq!(listed(cluster).await, "12");
        let past = format!("SET bucketbound.as_of = '{then}'; SELECT count(*) FROM pg_database");
        assert_eq!(ask(cluster, &past).await, "13");
        assert!(names[1..].iter().all(|name| cluster.owner_of(name).is_none()));

        cluster.sleep(100 * SECOND).await;
        restart(cluster).await;
        assert_eq!(listed(cluster).await, "12");
        assert_eq!(cluster.owner_of(&names[0]), None);
        assert_eq!(ask(cluster, &past).await, "13");
    });
}

#[test]
fn a_handover_keeps_the_sealed_logs_of_a_database_that_was_never_opened() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        let names = create_neighbours(cluster, 1).await;
        restart(cluster).await;
        read(cluster, &names[0]).await;
        cluster.join(1).await;
        cluster.sleep(SECOND).await;
        cluster.shut_down(0).await;
        assert_eq!((cluster.owner_of(&names[0]), cluster.owner_of("shop")), (Some(1), None));
        cluster.join(0).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
    });
}

/// Whether the opening outlasts the move depends on the ids that are drawn, so it is played many times.
#[test]
fn a_database_that_is_being_opened_goes_with_its_group() {
    (10..34).for_each(open_while_the_group_moves);
}

fn open_while_the_group_moves(restart_after: u32) {
    on_the_first_of(2, SECOND, async |cluster| {
        let names = create_neighbours(cluster, 1).await;
        cluster.sleep(restart_after * SECOND).await;
        restart(cluster).await;
        let manifest = cluster.traps.stall(Point::after(Verb::Get, "/shop/image/").by(0));
        let moves = async {
            manifest.sprung().await;
            // Each has a new id, and the group hashes to one of them.
            while cluster.owner_of(&names[0]) != Some(1) {
                cluster.kill(1);
                cluster.join(1).await;
                read(cluster, &names[0]).await;
                cluster.sleep(5 * SECOND).await;
            }
        };
        let mut client = cluster.log_in(0).await.unwrap();
        assert!(join!(client.query(BALANCE), moves).0.is_err());
        drop(manifest);
        cluster.sleep(SECOND).await;
        cluster.log_in(1).await.unwrap().query(WITHDRAW).await.unwrap();
        assert!(cluster.status(0).unwrap().busiest.iter().all(|it| it.database != "shop"));
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

#[test]
fn a_backup_has_a_database_that_was_created_just_before() {
    on_one_node(3600 * SECOND, async |cluster| {
        let names = create_neighbours(cluster, 3).await;
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        let queries = Vec::from_iter(names.iter().map(|name| format!("TABLE {name}.t")));
        assert_eq!(restore(cluster, &target, &queries).await.unwrap(), ["7"; 3]);
    });
}

/// Only a later revision than the lease then names the snapshot with the withdrawal.
async fn withdraw_and_die(cluster: &Cluster) {
    assert_eq!(ask(cluster, WITHDRAW).await, "");
    cluster.sleep(15 * SECOND).await;
    assert_eq!(ask(cluster, BALANCE).await, "70");
    cluster.sleep(5 * SECOND).await;
    cluster.kill(0);
    assert_eq!(directories(cluster, false).len(), 2);
}

/// As if its holder had stored it between the successor's first look and the seal.
#[test]
fn a_directory_is_read_again_if_the_sealed_log_relies_on_a_later_one() {
    on_one_node(SECOND, async |cluster| {
        withdraw_and_die(cluster).await;
        let (whole, later) = (cluster.bucket.content(), directories(cluster, false));
        later.iter().for_each(|key| _ = cluster.bucket.lose(key));
        let sealing = cluster.traps.stall(Point::before(Verb::Create, "/truncation/"));
        restart(cluster).await;
        let meanwhile = async {
            cluster.sleep(2 * SECOND).await;
            let mut content = cluster.bucket.content();
            content.extend(later.iter().map(|key| (key.clone(), whole[key].clone())));
            cluster.bucket.restore(&content);
            drop(sealing);
        };
        assert_eq!(join!(ask(cluster, BALANCE), meanwhile).0, "70");
    });
}

#[test]
fn either_copy_of_a_directory_is_enough_and_the_loss_of_both_is_named() {
    on_one_node(SECOND, async |cluster| {
        withdraw_and_die(cluster).await;
        let (whole, copies) = (cluster.bucket.content(), directories(cluster, false));
        for (key, is_lost) in copies.iter().flat_map(|key| [(key, true), (key, false)]) {
            if is_lost {
                _ = cluster.bucket.lose(key)
            } else {
                cluster.bucket.plant(key)
            }
            restart(cluster).await;
            assert_eq!(ask(cluster, BALANCE).await, "70");
            cluster.kill(0);
            cluster.sleep(SECOND).await;
            cluster.bucket.restore(&whole);
        }
        copies.iter().for_each(|key| _ = cluster.bucket.lose(key));
        restart(cluster).await;
        let heard = ask(cluster, BALANCE).await;
        assert!(heard.contains("XX001") && heard.contains(&leases_of("shop")), "{heard}");
    });
}

#[test]
fn a_group_whose_log_is_damaged_is_listed_takes_new_names_and_loses_nothing() {
    on_one_node(3600 * SECOND, async |cluster| {
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, WITHDRAW).await, "");
        let (whole, copy) = (cluster.bucket.content(), cluster.bucket.keys("/log/").pop().unwrap());
        let batch = protocol::keys::original(&copy).to_owned();
        cluster.bucket.plant(&copy);
        cluster.bucket.plant(&batch);
        restart(cluster).await;
        assert_eq!(listed(cluster).await, "3");
        let names = create_neighbours(cluster, 1).await;
        restart(cluster).await;
        read(cluster, &names[0]).await;
        assert!(ask(cluster, BALANCE).await.contains(&batch));
        assert_eq!(listed(cluster).await, "4");

        let mut content = cluster.bucket.content();
        content.insert(batch.clone(), whole[&batch].clone());
        cluster.bucket.restore(&content);
        cluster.sleep(15 * SECOND).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

/// If the group came back to the giver, its log would rely on a revision that the group never reaches.
#[test]
fn no_revision_outnumbers_the_lease_of_a_slow_handover() {
    on_the_first_of(2, SECOND / 5, async |cluster| {
        let lease = cluster.traps.stall(Point::before(Verb::Create, leases_of("shop")).by(0));
        cluster.join(1).await;
        cluster.sleep(2 * SECOND).await;
        assert_eq!(ask(cluster, WITHDRAW).await, "");
        let meanwhile = async move {
            lease.sprung().await;
            let before = directories(cluster, false);
            cluster.sleep(2 * SECOND).await;
            assert_eq!(directories(cluster, false), before);
        };
        join!(cluster.shut_down(0), meanwhile);
    });
}

#[test]
fn a_name_is_listed_though_the_log_that_created_it_is_damaged() {
    on_one_node(3600 * SECOND, async |cluster| {
        create_neighbours(cluster, 3).await;
        cluster.sleep(10 * SECOND).await;
        cluster.bucket.keys("/truncation/").iter().for_each(|key| cluster.bucket.plant(key));
        restart(cluster).await;
        assert_eq!(listed(cluster).await, "6");
    });
}
