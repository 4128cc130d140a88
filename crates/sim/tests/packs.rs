//! Snapshots that share a pack: what they cost, and that no promise depends on where an object lies.

#[allow(dead_code)]
mod one_node;

use futures::future::join_all;
use one_node::{SECOND, ask, on_one_node, restart, with_pages};
use sim::{Cluster, Point, SimulatedBucket, Verb, back_up, neighbours_of, restore};

const FORGET: &str = "ALTER SYSTEM SET bucketbound.retention = '2s'";
const ROWS: u32 = 1500;

async fn run(cluster: &Cluster, sql: &str) {
    assert_eq!(ask(cluster, sql).await, "");
}

/// Five databases of one group, each too large for a manifest. Their newest snapshots are in packs, and hold three changes.
fn with_packs(story: impl AsyncFnOnce(&Cluster, &[String])) {
    with_packs_of(pages::Tuning::default(), story);
}

fn with_packs_of(pages: pages::Tuning, story: impl AsyncFnOnce(&Cluster, &[String])) {
    with_pages(pages, 1, 10 * SECOND, async |cluster| {
        let names = Vec::from_iter(neighbours_of("shop").take(5));
        for name in &names {
            let rows = format!("SELECT n, 0 changes, md5(n::text) FROM generate_series(1, {ROWS}) n");
            run(cluster, &format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS {rows}")).await;
        }
        change(cluster, &names, 3).await;
        assert!(names.iter().all(|name| packed(cluster, name).iter().any(|key| key.contains("/pages/"))));
        story(cluster, &names).await;
    });
}

/// Each change gets its own snapshot.
async fn change(cluster: &Cluster, names: &[String], times: u32) {
    for _ in 0..times {
        let change = async |it| {
            run(cluster, &format!("UPDATE {it}.t SET changes = changes + 1 WHERE n % 50 = 0")).await
        };
        join_all(names.iter().map(change)).await;
        cluster.sleep(20 * SECOND).await;
    }
}

fn question(name: &str) -> String {
    format!("SELECT sum(changes) * 50 / {ROWS} FROM {name}.t WHERE md5 = md5(n::text)")
}

async fn expect_changes(cluster: &Cluster, names: &[String], changes: u32) {
    for name in names {
        assert_eq!(ask(cluster, &question(name)).await, changes.to_string());
    }
}

/// The keys of a database's members of any pack.
fn packed(cluster: &Cluster, name: &str) -> Vec<String> {
    let content = cluster.bucket.content();
    let members =
        content.iter().filter_map(|(key, body)| pages::members_in(key, body)).flat_map(Result::unwrap);
    members.map(|(key, _)| key).filter(|key| key.contains(&format!("/db/{name}/"))).collect()
}

async fn let_packs_dissolve(cluster: &Cluster) {
    run(cluster, FORGET).await;
    cluster.sleep(200 * SECOND).await;
    assert_eq!(cluster.bucket.keys("/pack/"), [""; 0]);
}

#[test]
fn a_groups_snapshots_take_one_request_and_a_successor_reads_their_past() {
    // If its old pages happened to leave the cache, a change would be large enough to be staged, by a request of its own.
    let never_staged = pages::Tuning { staged_bytes: 1 << 20, ..pages::Tuning::default() };
    with_packs_of(never_staged, async |cluster, names| {
        let then = ask(cluster, "SELECT now()").await;
        let stored = || cluster.bucket.keys("/pack/").len() + cluster.bucket.keys("/db/").len();
        let before = stored();
        change(cluster, names, 4).await;
        assert_eq!(stored() - before, 4);
        restart(cluster).await;
        expect_changes(cluster, names, 7).await;
        assert_eq!(
            ask(cluster, &format!("SET bucketbound.as_of = '{then}'; {}", question(&names[0]))).await,
            "3"
        );
    });
}

#[test]
fn a_snapshot_counts_only_once_its_pack_is_stored() {
    with_packs(async |cluster, names| {
        let (before, _stall) =
            (cluster.bucket.keys("/pack/"), cluster.traps.stall(Point::before(Verb::Put, "/pack/")));
        change(cluster, names, 1).await;
        restart(cluster).await;
        expect_changes(cluster, names, 4).await;
        assert_eq!(cluster.bucket.keys("/pack/"), before);
    });
}

#[test]
fn only_what_is_needed_outlives_its_pack_whoever_dissolves_that() {
    for restarts in [false, true] {
        with_packs(async |cluster, names| {
            change(cluster, names, 6).await;
            let creates = || cluster.bucket.census()[&(Verb::Create, "/image/")];
            let before = creates();
            if restarts {
                restart(cluster).await;
            }
            let_packs_dissolve(cluster).await;
            assert!(creates() - before <= 3 * names.len() as u64, "{}", creates() - before);
            restart(cluster).await;
            expect_changes(cluster, names, 9).await;
        });
    }
}

#[test]
fn a_pack_stays_while_a_member_has_not_reached_its_own_key() {
    with_packs(async |cluster, names| {
        let stall = cluster.traps.stall(Point::before(Verb::Create, "/pages/"));
        run(cluster, FORGET).await;
        stall.sprung().await;
        cluster.sleep(60 * SECOND).await;
        restart(cluster).await;
        expect_changes(cluster, names, 3).await;
    });
}

/// The neighbour's objects are all there again once the lost one is put back.
#[test]
fn a_dropped_database_is_erased_though_it_shares_packs_with_one_that_cannot_be_opened() {
    with_packs(async |cluster, names| {
        change(cluster, &names[1..2], 1).await;
        run(cluster, &format!("DROP DATABASE {}", names[0])).await;
        let lost = cluster.bucket.keys("/pack/").pop().unwrap();
        let body = cluster.bucket.content()[&lost].clone();
        cluster.bucket.lose(&lost);
        restart(cluster).await;
        let heard = ask(cluster, &question(&names[1])).await;
        assert!(heard.contains("XX001") && heard.contains(&lost), "{heard}");

        let_packs_dissolve(cluster).await;
        assert!(cluster.bucket.stored_bytes(&format!("/db/{}/", names[0])) < 400);
        let mut content = cluster.bucket.content();
        content.insert(lost, body);
        cluster.bucket.restore(&content);
        restart(cluster).await;
        expect_changes(cluster, &names[1..2], 4).await;
        expect_changes(cluster, &names[2..], 3).await;
    });
}

#[test]
fn a_copy_keeps_what_it_has_borrowed_from_a_pack_and_nothing_else() {
    with_packs(async |cluster, names| {
        run(cluster, &format!("CREATE DATABASE branch TEMPLATE {}", names[0])).await;
        let newest =
            packed(cluster, &names[0]).into_iter().filter(|key| key.contains("/image/")).min().unwrap();
        assert_eq!(cluster.bucket.keys(&newest).len(), 1, "a pin names a manifest by its own key");
        change(cluster, names, 6).await;
        let_packs_dissolve(cluster).await;
        assert!(cluster.bucket.keys(&format!("/db/{}/0", names[0])).len() <= 4);
        restart(cluster).await;
        expect_changes(cluster, &["branch".into()], 3).await;
        expect_changes(cluster, names, 9).await;
    });
}

#[test]
fn a_backup_needs_no_pack() {
    with_packs(async |cluster, names| {
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        assert_eq!(target.keys("/pack/"), [""; 0]);
        assert_eq!(restore(cluster, &target, &[question(&names[0])]).await.unwrap(), ["3"]);
    });
}

#[test]
fn a_pack_that_lands_again_is_dissolved_again() {
    with_packs(async |cluster, names| {
        let earlier = cluster.bucket.content();
        let_packs_dissolve(cluster).await;
        let (mut content, tidy) = (cluster.bucket.content(), cluster.bucket.keys("/db/"));
        content.extend(earlier.into_iter().filter(|(key, _)| key.contains("/pack/")));
        cluster.bucket.restore(&content);
        cluster.sleep(400 * SECOND).await;
        assert_eq!((cluster.bucket.keys("/pack/").len(), cluster.bucket.keys("/db/")), (0, tidy));
        expect_changes(cluster, names, 3).await;
    });
}

fn damage_packs(cluster: &Cluster, damage: impl Fn(&mut Vec<u8>)) {
    let mut content = cluster.bucket.content();
    for (_, body) in content.iter_mut().filter(|(key, _)| key.contains("/pack/")) {
        let mut bytes = body.to_vec();
        damage(&mut bytes);
        *body = bytes.into();
    }
    cluster.bucket.restore(&content);
}

fn damage_tables(cluster: &Cluster) {
    damage_packs(cluster, |bytes| *bytes.iter_mut().nth_back(9).unwrap() ^= 1);
}

#[test]
fn a_pack_with_a_damaged_table_is_erased_and_databases_and_copies_keep_their_rows() {
    for restarts in [false, true] {
        with_packs(async |cluster, names| {
            run(cluster, &format!("CREATE DATABASE branch TEMPLATE {}", names[1])).await;
            run(cluster, &format!("DROP DATABASE {}; DROP DATABASE {}", names[0], names[1])).await;
            change(cluster, &names[2..], 2).await;
            damage_tables(cluster);
            if restarts {
                restart(cluster).await;
            }
            let_packs_dissolve(cluster).await;
            assert!(cluster.bucket.stored_bytes(&format!("/db/{}/", names[0])) < 400);
            restart(cluster).await;
            expect_changes(cluster, &["branch".into()], 3).await;
            expect_changes(cluster, &names[2..], 5).await;
        });
    }
}

#[test]
fn the_past_outlives_a_pack_with_a_damaged_table() {
    with_packs(async |cluster, names| {
        let damaged = cluster.bucket.keys("/pack/");
        damage_tables(cluster);
        cluster.sleep(600 * SECOND).await;
        let then = ask(cluster, "SELECT now()").await;
        run(cluster, &format!("DROP DATABASE {}", names[0])).await;
        cluster.sleep(20 * SECOND).await;
        run(cluster, "ALTER SYSTEM SET bucketbound.retention = '400s'").await;
        cluster.sleep(200 * SECOND).await;
        assert!(damaged.iter().all(|key| cluster.bucket.keys(key).is_empty()));
        restart(cluster).await;
        let sql = format!("SET bucketbound.as_of = '{then}'; {}", question(&names[0]));
        assert_eq!(ask(cluster, &sql).await, "3");
    });
}

#[test]
fn packs_that_were_cut_short_are_erased_and_putting_them_back_mends_their_databases() {
    with_packs(async |cluster, names| {
        let earlier = cluster.bucket.content();
        damage_packs(cluster, |bytes| bytes.truncate(bytes.len() / 2));
        restart(cluster).await;
        let_packs_dissolve(cluster).await;
        let answers = join_all(names.iter().map(async |name| ask(cluster, &question(name)).await)).await;
        assert!(answers.iter().all(|it| it == "3" || it.contains("XX001")), "{answers:?}");
        assert!(answers.iter().any(|it| it != "3"));

        let mut content = cluster.bucket.content();
        content.extend(earlier.into_iter().filter(|(key, _)| key.contains("/pack/")));
        cluster.bucket.restore(&content);
        cluster.sleep(400 * SECOND).await;
        restart(cluster).await;
        expect_changes(cluster, names, 3).await;
    });
}

/// No listing shows any of the template's page objects. The copy has only its entry, which names the template's manifest.
#[test]
fn a_copy_outlives_the_packs_that_held_all_of_its_template() {
    on_one_node(60 * SECOND, async |cluster| {
        run(cluster, FORGET).await;
        for name in neighbours_of("shop").take(2) {
            run(cluster, &format!("CREATE DATABASE {name}")).await;
        }
        run(cluster, "CREATE TABLE shop.t (n INT, note TEXT)").await;
        cluster.sleep(100 * SECOND).await;
        for _ in 0..8 {
            let note = "md5(random()::text) || md5(random()::text)";
            run(cluster, &format!("INSERT INTO shop.t SELECT n, {note} FROM generate_series(1, 250) n"))
                .await;
        }
        let has_packed_pages = async || packed(cluster, "shop").iter().any(|key| key.contains("/pages/"));
        assert!(cluster.until(100 * SECOND, has_packed_pages).await);

        let _no_snapshot = cluster.traps.stall(Point::before(Verb::Create, "/branch/image/"));
        for copy in ["earlier", "branch", ""] {
            let packs = cluster.bucket.keys("/pack/");
            run(cluster, "UPDATE shop.balance SET cents = cents + 1").await;
            let has_another = async || cluster.bucket.keys("/pack/").last() > packs.last();
            assert!(cluster.until(100 * SECOND, has_another).await);
            cluster.sleep(SECOND).await;
            assert_eq!(cluster.bucket.keys("/pages/").iter().find(|key| !key.contains(".pin/")), None);
            if !copy.is_empty() {
                run(cluster, &format!("CREATE DATABASE {copy} TEMPLATE shop")).await;
            }
        }
        cluster.sleep(30 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/shop/image/").len(), 2, "each copy has pinned one");
        assert!(cluster.until(600 * SECOND, async || cluster.bucket.keys("/pack/").is_empty()).await);
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(DISTINCT note) FROM branch.t").await, "2000");
        assert_eq!(ask(cluster, "SELECT cents FROM branch.balance").await, "102");
    });
}

/// Without the table, only that neighbour's manifest could say which part of a pack it needs.
#[test]
#[should_panic(expected = "the packs stay")]
fn known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest() {
    with_packs(async |cluster, names| {
        run(cluster, &format!("DROP DATABASE {}", names[0])).await;
        cluster.sleep(20 * SECOND).await;
        damage_tables(cluster);
        cluster.bucket.keys("/shop/image/").iter().for_each(|key| cluster.bucket.plant(key));
        restart(cluster).await;
        run(cluster, FORGET).await;
        cluster.sleep(200 * SECOND).await;
        assert!(cluster.bucket.keys("/pack/").is_empty(), "the packs stay");
    });
}
