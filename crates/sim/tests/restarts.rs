//! What keeps the outage short when every node restarts, once or again and again, or when a server of the bucket is slow.

use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use clap::Parser;
use futures::future::{LocalBoxFuture, join_all, try_join_all};
use lab::bucket::Capacity;
use node::NodeId;
use protocol::keys::{DirectoryKey, original};
use sim::{Cluster, Effect, Halt, Requests, Restart, Setup, Story, Timeline, leases_of};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes with default settings and plenty of memory.
fn prepare(setup: &mut Setup) {
    (Story::named("an_owner_is_killed").unwrap().prepare)(setup);
    (setup.cache_bytes, setup.memory_bytes, setup.work_is_free) = (64 << 20, 1 << 30, true);
}

fn with_early_snapshots(setup: &mut Setup) {
    prepare(setup);
    setup.node.snapshot_after = 20 * SECOND;
}

fn holds(prepare: fn(&mut Setup), seeds: u64, play: Play) {
    for seed in 0..seeds {
        let report = Story { name: "a_restart", prepare, play }.run(seed);
        report.result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

fn expect(holds: bool, otherwise: String) -> Result<(), Halt> {
    holds.then_some(()).ok_or(Halt::Wrong(otherwise))
}

async fn ask(cluster: &Cluster, sql: &str) -> Result<(), Halt> {
    let is_done = async || async { cluster.log_in(0).await?.query(sql).await }.await.is_ok();
    expect(cluster.until(20 * SECOND, is_done).await, format!("no answer to {sql}"))
}

/// Gives a new database a table of so many `rows`, with 16 bytes in each that do not compress.
async fn create(cluster: &Cluster, name: &str, rows: u32) -> Result<(), Halt> {
    ask(cluster, &format!("CREATE DATABASE {name}")).await?;
    let rows = format!("SELECT id, md5(id::text) AS note FROM generate_series(1, {rows}) id");
    ask(cluster, &format!("CREATE TABLE {name}.notes AS {rows}")).await
}

async fn restart_all(cluster: &Cluster) {
    cluster.machines().for_each(|node| cluster.kill(node));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
}

/// Fails if an answer is wrong.
fn restart_a_hundredth(flags: &str) -> Timeline {
    Restart::parse_from(format!("restart --percent 1 {flags}").split(' ')).run().unwrap()
}

#[test]
fn the_month_end_gives_nothing_up_when_every_node_restarts() {
    let timeline = restart_a_hundredth("--rounds empty --round-limit 45");
    assert!(timeline.all_answered_by() <= 21 * SECOND && timeline.given_up() == 0, "{timeline}");
}

/// The nodes take 11 s in all to accept connections, as they did when real ones missed the 30 s.
#[test]
fn the_month_end_gives_nothing_up_when_every_node_restarts_twice() {
    for seed in 0..8 {
        let timeline =
            restart_a_hundredth(&format!("--rounds twice --down-millis 4000 --round-limit 48 --seed {seed}"));
        assert_eq!(timeline.given_up(), 0, "in seed {seed}, transactions waited for over 30 s:\n{timeline}");
    }
}

#[test]
#[ignore = "each seed takes two minutes"]
#[should_panic(expected = "a database was out for over 30 s")]
fn known_bug_the_month_end_restarts_on_a_partly_slow_bucket() {
    for seed in 0..30 {
        let restart = Restart::parse_from(format!("restart --rounds twice,slow --seed {seed}").split(' '));
        let timeline = restart.run().unwrap();
        assert!(timeline.longest_outage() <= 30 * SECOND, "a database was out for over 30 s:\n{timeline}");
    }
}

/// One query in four is for a database that is still closed, and the link opens about 40 of those a second. If the
/// whole pool stood in that queue, each would wait 6 s, and be refused after 4. Single runs vary much, so we count
/// over ten. About 185 are then refused in each without pacing, and 145 with it. The limit is far above both.
#[test]
fn a_pool_of_connections_does_not_all_queue_for_takeovers() {
    const DATABASES: u32 = 900;
    const POOL: usize = 240;
    static REFUSED: AtomicUsize = AtomicUsize::new(0);
    holds(prepare, 10, |cluster| {
        Box::pin(async move {
            let names = Vec::from_iter((0..DATABASES).map(|it| format!("m{it}")));
            for names in names.chunks(100) {
                try_join_all(names.iter().map(|name| create(cluster, name, 150))).await?;
            }
            cluster.sleep(5 * SECOND).await;
            restart_all(cluster).await;
            // Logins wait for 10 s, in which hardly any database gets through.
            cluster.bucket.link.resize(Capacity { bandwidth: Some(48_000), ..Capacity::default() });
            cluster.sleep(10 * SECOND).await;
            cluster.bucket.link.resize(Capacity { bandwidth: Some(480_000), ..Capacity::default() });

            let (began, asked) = (cluster.world.now(), Cell::new(0));
            let client = async |number: usize| {
                let mut connection = cluster.log_in(number % 3).await.map_err(|_| Halt::Astray)?;
                while asked.get() + 1 < DATABASES {
                    let is_cold = cluster.dice.chance(0.25);
                    asked.set(asked.get() + u32::from(is_cold));
                    let sql =
                        format!("SELECT count(*) FROM m{}.notes", if is_cold { asked.get() } else { 0 });
                    let is_refused = connection.query(&sql).await.is_err();
                    REFUSED.fetch_add(usize::from(is_refused), Relaxed);
                }
                Ok::<_, Halt>(())
            };
            try_join_all((0..POOL).map(client)).await?;
            let took = cluster.world.now() - began;
            cluster.bucket.link.resize(Capacity::default());
            expect(took < 24 * SECOND, format!("opening them all took {took:?}"))
        })
    });
    assert!(REFUSED.load(Relaxed) < 3000, "{REFUSED:?} were refused");
}

/// Opening them all takes the link about 6 s, and the clients ask for all at once.
#[test]
fn clients_are_let_in_once_the_databases_in_the_logs_are_open() {
    holds(prepare, 3, |cluster| {
        Box::pin(async move {
            let names = Vec::from_iter((0..240).map(|it| format!("m{it}")));
            for names in names.chunks(80) {
                try_join_all(names.iter().map(|name| create(cluster, name, 150))).await?;
            }
            cluster.sleep(5 * SECOND).await;
            cluster.bucket.link.resize(Capacity { bandwidth: Some(480_000), ..Capacity::default() });
            restart_all(cluster).await;
            let client = async |(number, name): (usize, &String)| {
                let mut connection = cluster.log_in(number % 3).await.map_err(|_| Halt::Astray)?;
                let began = cluster.world.now();
                let answer =
                    connection.query(&format!("SELECT 1 / (count(*) = 150)::int FROM {name}.notes")).await;
                let took = cluster.world.now() - began;
                expect(
                    answer.is_ok() && took < 3 * SECOND,
                    format!("{name} took {took:?}: {:?}", answer.err()),
                )
            };
            try_join_all(names.iter().enumerate().map(client)).await?;
            cluster.bucket.link.resize(Capacity::default());
            Ok(())
        })
    });
}

#[test]
fn a_log_that_cannot_be_read_keeps_clients_out_for_only_ten_seconds() {
    holds(prepare, 5, |cluster| {
        Box::pin(async move {
            create(cluster, "m", 10).await?;
            let writer = cluster.status(0).ok_or(Halt::Astray)?.incarnation;
            let log = Requests { about: format!("/log/{writer}/").leak(), ..Requests::default() };
            cluster.machines().for_each(|node| cluster.kill(node));
            let _lost = cluster.bucket.impairments.add(log, Effect::Lose);
            restart_all(cluster).await;
            let began = cluster.world.now();
            drop(cluster.log_in(1).await);
            let took = cluster.world.now() - began;
            expect((5 * SECOND..15 * SECOND).contains(&took), format!("a login was answered after {took:?}"))
        })
    });
}

/// A snapshot is due 10 to 30 s after a change, and no node lives for 10.
#[test]
fn a_restart_does_not_put_a_snapshot_off() {
    holds(with_early_snapshots, 10, |cluster| {
        Box::pin(async move {
            create(cluster, "m", 10).await?;
            for _ in 0..5 {
                restart_all(cluster).await;
                ask(cluster, "SELECT count(*) FROM m.notes").await?;
                cluster.sleep(8 * SECOND).await;
            }
            expect(!cluster.bucket.keys("/m/image/").is_empty(), "its changes are still in a log".into())
        })
    });
}

/// The first client comes before the dead node's log is sealed, and only that log says where the manifest's head ends.
#[test]
fn an_early_takeover_reads_only_the_head_of_its_manifest() {
    holds(with_early_snapshots, 10, |cluster| {
        Box::pin(async move {
            create(cluster, "m", 100).await?;
            for _ in 0..40 {
                ask(cluster, "UPDATE m.notes SET note = md5(note)").await?;
            }
            cluster.sleep(40 * SECOND).await;
            let logs = Requests { about: "/truncation/", ..Requests::default() };
            let _slow = cluster.bucket.impairments.add(logs, Effect::Delay(SECOND / 2));
            let before = cluster.bucket.bytes_read();
            restart_all(cluster).await;
            ask(cluster, "SELECT count(*) FROM m.notes").await?;
            let read = cluster.bucket.bytes_read() - before;
            expect(read < 48 << 10, format!("it read {read} bytes"))
        })
    });
}

fn with_disks(setup: &mut Setup) {
    with_early_snapshots(setup);
    setup.disk_bytes = Some(256 << 20);
}

/// Three nodes write twenty databases and die, and come back with other ids, so that each is home to others' databases.
async fn leave_idle(cluster: &Cluster) -> Result<Vec<String>, Halt> {
    let names = Vec::from_iter((0..20).map(|it| format!("m{it}")));
    try_join_all(names.iter().map(|name| create(cluster, name, 5000))).await?;
    cluster.sleep(40 * SECOND).await;
    restart_all(cluster).await;
    cluster.sleep(180 * SECOND).await;
    Ok(names)
}

#[test]
fn a_quiet_node_has_its_idle_databases_ready() {
    holds(with_disks, 3, |cluster| {
        Box::pin(async move {
            let names = leave_idle(cluster).await?;
            let slow_down = |about| {
                let reads = Requests { about, reads: Some(true), ..Requests::default() };
                cluster.bucket.impairments.add(reads, Effect::Delay(2 * SECOND))
            };
            let _slow = ["/lease/", "/db/m"].map(slow_down);
            for name in &names {
                let began = cluster.world.now();
                ask(cluster, &format!("SELECT 1 / (count(DISTINCT note) = 5000)::int FROM {name}.notes"))
                    .await?;
                let took = cluster.world.now() - began;
                expect(took < 2 * SECOND, format!("{name} took {took:?}, so it waited for the bucket"))?;
            }
            Ok(())
        })
    });
}

/// Each node has a manifest on its disk that it would open without asking, and then a later one is made.
#[test]
fn what_was_fetched_for_an_idle_database_hides_no_later_write() {
    holds(with_disks, 3, |cluster| {
        Box::pin(async move {
            let names = leave_idle(cluster).await?;
            for round in 0..4 {
                for name in &names {
                    let sum = 5000 * 5001 / 2 + 10_000 * round;
                    ask(cluster, &format!("SELECT 1 / (sum(id) = {sum})::int FROM {name}.notes")).await?;
                    let row = round + 1;
                    ask(cluster, &format!("UPDATE {name}.notes SET id = id + 10000 WHERE id = {row}"))
                        .await?;
                }
                cluster.sleep(40 * SECOND * (round % 2)).await;
                cluster.kill(round as usize % 3);
                cluster.sleep(100 * SECOND).await;
                cluster.join(round as usize % 3).await;
                cluster.sleep(100 * SECOND * (round % 2)).await;
            }
            Ok(())
        })
    });
}

/// The newest directory names their logs.
#[test]
fn a_takeover_reads_no_lease_of_the_epochs_that_it_replays() {
    holds(prepare, 10, |cluster| {
        Box::pin(async move {
            create(cluster, "m", 10).await?;
            for restarts in 0..4 {
                cluster.sleep(5 * SECOND).await;
                restart_all(cluster).await;
                cluster.sleep(5 * SECOND).await;
                let mut earlier = cluster.bucket.keys(&leases_of("m"));
                let epoch = |key: &String| DirectoryKey::parse(key).unwrap().epoch;
                let newest = earlier.iter().map(epoch).max();
                earlier.retain(|key| Some(epoch(key)) < newest);
                expect(earlier.len() >= restarts, format!("the earlier epochs have only {earlier:?}"))?;
                let watch = |key: String| {
                    let reads = Requests { about: key.leak(), reads: Some(true), ..Requests::default() };
                    cluster.bucket.impairments.add(reads, Effect::Delay(Duration::ZERO))
                };
                let watched = Vec::from_iter(earlier.into_iter().map(watch));
                ask(cluster, "UPDATE m.notes SET id = id + 1").await?;
                let read: usize = watched.iter().map(|it| it.hits()).sum();
                expect(read == 0, format!("it read {read} leases of earlier epochs"))?;
            }
            Ok(())
        })
    });
}

/// Eight nodes come back on their old disks, a quarter of a second apart. Each log takes seconds to read.
/// If hashes chose who recovers them, the eight would be read about 16 times in a run. It is now about 10.
#[test]
fn nodes_that_start_one_after_another_seldom_read_a_log_twice() {
    static READ: AtomicUsize = AtomicUsize::new(0);
    let eight = |setup: &mut Setup| {
        prepare(setup);
        (setup.running, setup.shape.nodes, setup.shape.databases) = (8, 8, 24);
    };
    holds(eight, 10, |cluster| {
        Box::pin(async move {
            cluster.workload.start();
            cluster.sleep(5 * SECOND).await;
            let statuses = Vec::from_iter(cluster.machines().filter_map(|node| cluster.status(node)));
            cluster.machines().for_each(|node| cluster.kill(node));
            let delay = |about, reads| {
                let requests = Requests { about, reads: Some(reads), ..Requests::default() };
                cluster.bucket.impairments.add(requests, Effect::Delay(SECOND / 2 * u32::from(reads)))
            };
            let _slow = delay("/log/", true);
            // Whoever has read a log stores its tail as a segment.
            let tails =
                statuses.iter().map(|it| delay(format!("/segment/{}/", it.incarnation).leak(), false));
            let tails = Vec::from_iter(tails);
            for (node, status) in statuses.iter().enumerate() {
                cluster.start_as(node, NodeId::parse(&status.id).ok_or(Halt::Astray)?);
                cluster.sleep(SECOND / 4).await;
            }
            cluster.sleep(10 * SECOND).await;
            READ.fetch_add(tails.iter().map(|it| it.hits()).sum(), Relaxed);
            Ok(())
        })
    });
    assert!(READ.load(Relaxed) <= 125, "80 logs were read {READ:?} times");
}

/// A log's segments are spread over four prefixes, so about a quarter of them would go to this one.
#[test]
fn segments_avoid_a_slow_server() {
    holds(prepare, 10, |cluster| {
        Box::pin(async move {
            cluster.workload.start();
            cluster.sleep(5 * SECOND).await;
            let key = cluster.bucket.keys("/segment/").pop().ok_or(Halt::Astray)?;
            let about = &*key[..key.rfind('/').ok_or(Halt::Astray)?].to_owned().leak();
            let uploads = Requests { about, reads: Some(false), least_bytes: 1, ..Requests::default() };
            let _slow = cluster.bucket.impairments.add(uploads, Effect::Delay(SECOND * 4 / 5));
            let mut stored = BTreeSet::from_iter(cluster.bucket.keys(about));
            let before = stored.len();
            for _ in 0..55 {
                cluster.sleep(SECOND).await;
                stored.extend(cluster.bucket.keys(about));
            }
            // One shows that it is slow, and another may have been on its way.
            let more = stored.len() - before;
            expect(more <= 2, format!("{more} more segments went to the slow server"))
        })
    });
}

/// A hundred databases have their rows in a few segments, and the server of one of those becomes very slow. One node
/// stays up, or they would all be open by then.
#[test]
fn takeovers_read_a_spare_in_place_of_a_slow_segment() {
    let with_spares = |setup: &mut Setup| {
        prepare(setup);
        setup.node.protocol.spared_bytes.start = 0;
    };
    holds(with_spares, 10, |cluster| {
        Box::pin(async move {
            let names = Vec::from_iter((0..100).map(|it| format!("m{it}")));
            try_join_all(names.iter().map(|name| create(cluster, name, 20))).await?;
            cluster.sleep(5 * SECOND).await;
            let (mut stored, survivor) = (cluster.bucket.keys("/segment/"), cluster.status(0));
            let survivor = survivor.ok_or(Halt::Astray)?.incarnation.to_string();
            stored.retain(|key| !key.contains(&survivor));
            (1..3).for_each(|node| cluster.kill(node));
            join_all((1..3).map(|node| cluster.join(node))).await;
            cluster.sleep(3 * SECOND).await;

            let (spares, segments): (Vec<_>, Vec<_>) = stored.iter().partition(|&key| original(key) != key);
            let is_beside_its_spare = |key: &str| spares.iter().any(|spare| original(spare) == key);
            let segment = segments.into_iter().find(|key| !is_beside_its_spare(key)).ok_or(Halt::Astray)?;
            let reads = Requests { about: segment.clone().leak(), ..Requests::default() };
            let slow = cluster.bucket.impairments.add(reads, Effect::Delay(10 * SECOND));
            for name in &names {
                let sql = format!("SELECT 1 / (count(*) = 20)::int FROM {name}.notes");
                let began = cluster.world.now();
                ask(cluster, &sql).await?;
                let took = cluster.world.now() - began;
                expect(took < 4 * SECOND, format!("{name} took {took:?} to open"))?;
            }
            expect(slow.hits() > 0, "no takeover needed that segment".into())
        })
    });
}

#[test]
fn a_spare_is_deleted_with_its_segment() {
    let with_spares = |setup: &mut Setup| {
        with_early_snapshots(setup);
        setup.node.protocol.spared_bytes.start = 0;
    };
    holds(with_spares, 5, |cluster| {
        Box::pin(async move {
            create(cluster, "m", 20).await?;
            cluster.sleep(5 * SECOND).await;
            let stored = cluster.bucket.keys("/segment/");
            expect(stored.iter().any(|key| original(key) != key), "there is no spare".into())?;
            cluster.sleep(60 * SECOND).await;
            let left = cluster.bucket.keys("/segment/");
            expect(left.iter().all(|key| !stored.contains(key)), format!("{left:?} are left"))
        })
    });
}

/// No peer does better at that log's keys, so its node is not replaced, though a log elsewhere would be prompt.
#[test]
fn databases_leave_a_log_that_is_on_a_slow_server() {
    holds(Story::named("one_nodes_bucket_is_slow").unwrap().prepare, 40, |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let incarnation = cluster.status(owner).ok_or(Halt::Astray)?.incarnation;
            let log = Requests { about: format!("/log/{incarnation}/").leak(), ..Requests::default() };
            let _slow = cluster.bucket.impairments.add(log, Effect::Delay(Duration::from_secs(11)));
            let serves = async || cluster.serves((owner + 1) % 3, 0).await;
            cluster.workload.start();
            cluster.sleep(Duration::from_secs(8)).await;
            let is_back = cluster.until(Duration::from_secs(30), serves).await;
            is_back.then_some(()).ok_or(Halt::Wrong("its log stays on the slow server".into()))
        })
    });
}

/// The trial of each node's own log is lost in the outage, and that of another prefix comes after it.
#[test]
fn an_outage_of_the_whole_bucket_is_not_taken_for_a_slow_server() {
    holds(Story::named("one_nodes_bucket_is_slow").unwrap().prepare, 20, |cluster| {
        Box::pin(nothing_moves_after_an_outage(cluster, None))
    });
}

/// Writes then take about as long as a prompt one may, so one trial can pass and the next fail.
#[test]
fn nor_is_a_bucket_that_is_sluggish_after_its_outage() {
    holds(Story::named("one_nodes_bucket_is_slow").unwrap().prepare, 20, |cluster| {
        Box::pin(nothing_moves_after_an_outage(cluster, Some(Effect::Delay(SECOND * 9 / 20))))
    });
}

async fn nothing_moves_after_an_outage(cluster: &Cluster, afterwards: Option<Effect>) -> Result<(), Halt> {
    let impair = |effect| cluster.bucket.impairments.add(Requests::default(), effect);
    cluster.workload.start();
    cluster.sleep(5 * SECOND).await;
    let leases = || {
        let mut keys = cluster.bucket.keys("/lease/");
        keys.retain(|key| DirectoryKey::parse(key).unwrap().number == 0);
        keys
    };
    let before = leases();
    let outage = impair(Effect::Lose);
    cluster.sleep(SECOND * 15 / 2).await;
    drop(outage);
    let _aftermath = afterwards.map(impair);
    cluster.sleep(10 * SECOND).await;
    expect(leases() == before, "a database has changed owner".into())
}
